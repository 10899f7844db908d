//! The faults, and what the docs promise during each.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use rand::random_range;
use rand::seq::IndexedRandom;
use truckee_protocol::ShareReport;
use truckee_store::{BlockKind, find_blocks};

use crate::availability::Expectation;
use crate::grid::{SERVER_COUNT, get_client_node, get_server_name};
use crate::proxy::Node;
use crate::scenario::Scenario;
use crate::workload::{CLIENTS, FILE_COUNT};

/// The time in which a writer that has lost its write quorum sends its root or its retraction.
const RETRACTION_DURATION: Duration = Duration::from_secs(3);

/// A victim count of 2 is the most that every page promises availability for.
#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
pub enum Fault {
    /// The manager must move all shares off the two servers.
    KilledServers,
    KilledRacks,
    /// Below ten racks, reads may then wait for an unfinished takeover, and must succeed otherwise.
    KilledRacksDuringCommits,
    PausedServers,
    IsolatedServers,
    /// One server can only send, and another can only receive.
    OneWayPartitions,
    /// Each client is cut off from another pair of servers.
    DifferentPartitions,
    ConnectionResets,
    RollingRestarts,
    EmptyDisks,
    OldDisks,
    CorruptDisks,
    Liars,
    /// Two servers lie, and two others lose their disks.
    LiarsAndDestroyedServers,
    /// One server lies, one is paused, one restarts on an old disk, and the manager is down.
    MixedFaults,
    /// W - 1 servers remain.
    NoWriteQuorum,
    /// R - 1 servers remain.
    NoReadQuorum,
    /// All requests arrive, and only R - 1 servers' replies reach the clients.
    BlockedReplies,
    /// Half of the clients are with R - 1 servers, and the others with the rest and the manager.
    SplitNetwork,
    /// All servers get SIGKILL at once, and then the manager.
    KilledGrid,
    KilledNbdExport,
}

/// Each member of the coalition uses these arguments of `truckee-lying-server`.
const LIAR_STRATEGIES: [&str; 6] = [
    "--percent=100",
    "--percent=30",
    "--per-caller",
    "--lies=deny-history",
    "--lies=acknowledge-without-storing,promise-every-writer,replay-versions",
    "--lies=leak-roots,claim-proposals,forge-segments,swap-shares",
];

fn list_client_nodes() -> Vec<Node> {
    (0..CLIENTS.len()).map(get_client_node).collect()
}

fn list_other_nodes(nodes: &[Node]) -> Vec<Node> {
    (0..get_client_node(CLIENTS.len())).filter(|node| !nodes.contains(node)).collect()
}

fn build_outage(prevents_reads: bool) -> Expectation {
    Expectation::Outage { client_indexes: 0..CLIENTS.len(), prevents_reads }
}

/// Inverts about one byte in 64 KiB of the records file.
fn corrupt_records(data_directory: &Path) {
    let path = data_directory.join("records.0");
    let mut bytes = fs::read(&path).unwrap();
    for chunk in bytes.chunks_mut(64 << 10) {
        chunk[random_range(0..chunk.len())] ^= 0xff;
    }
    fs::write(path, bytes).unwrap();
}

/// Inverts one byte of the first block of `kind`, and of every `interval`-th after it.
fn corrupt_blocks(data_directory: &Path, kind: BlockKind, interval: usize) {
    let path = data_directory.join("metadata.0");
    let mut bytes = fs::read(&path).unwrap();
    for block in find_blocks(&bytes).iter().filter(|block| block.kind == kind).step_by(interval) {
        bytes[(block.offset + random_range(0..block.length)) as usize] ^= 0xff;
    }
    fs::write(path, bytes).unwrap();
}

impl Scenario {
    fn start_liars(&mut self, servers: &[Node]) {
        let strategy = LIAR_STRATEGIES.choose(&mut rand::rng()).unwrap();
        println!("  servers {servers:?} lie with {strategy}");
        self.grid.start_liars(servers, strategy);
    }

    pub fn destroy_servers(&mut self, servers: &[Node]) {
        self.grid.kill_servers(servers);
        for server in servers {
            self.grid.replace_disk(*server);
        }
    }

    /// Copies the disks, lets the clients write, and restarts `servers` on the copies.
    fn roll_back_disks(&mut self, servers: &[Node]) {
        let directories: Vec<_> =
            servers.iter().map(|it| self.grid.get_data_directory(*it)).collect();
        for (server, directory) in servers.iter().zip(&directories) {
            self.grid.get_server(*server).pause_threads();
            let paths = [directory, &directory.with_extension("old")];
            assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
            self.grid.get_server(*server).resume_threads();
        }
        self.wait_for_progress(&Expectation::Available);
        self.destroy_servers(servers);
        directories.iter().for_each(|path| fs::rename(path.with_extension("old"), path).unwrap());
        self.grid.start_stopped_servers();
    }

    /// Cuts the clients off from `victims`, and waits until every file is read without them.
    fn stop_commits(&mut self, victims: &[Node]) {
        let clients = list_other_nodes(&Vec::from_iter(0..SERVER_COUNT));
        self.grid.proxy.block_both_directions(victims, &clients);
        sleep(RETRACTION_DURATION);
        self.wait_for_operations("every file is read without a write quorum", |operations| {
            (0..FILE_COUNT).all(|file_index| {
                let mut reads = operations.iter().filter(|it| !it.is_write() && it.is_success());
                reads.any(|read| read.file_index == file_index)
            })
        });
    }

    /// Returns whether a server outside `victims` shows a state in which reads wait for a write quorum
    /// although the writers run: the confirmation of a takeover, or a certified root without evidence.
    fn has_unfinished_takeover(&self, victims: &[Node]) -> bool {
        let survivors = (0..SERVER_COUNT).filter(|server| !victims.contains(server));
        let mut reports =
            survivors.flat_map(|it| self.inspector.inspect_shares(&get_server_name(it)));
        reports.any(|ShareReport { acceptor, finality, .. }| {
            let is_recovered = acceptor.fast_votes.list_certificates().next().is_some();
            acceptor.get_pending_proposal().is_some_and(|held| held.is_repeated || is_recovered)
                || acceptor.latest_root.is_some_and(|root| {
                    root.is_certified() && finality.is_none_or(|it| it.get_version() < root.version)
                })
        })
    }

    /// Kills, pauses or isolates each of `servers`.
    fn disable_servers(&mut self, servers: &[Node]) {
        for server in servers.chunks(1) {
            match random_range(0..3) {
                0 => self.grid.kill_servers(server),
                1 => self.grid.get_server(server[0]).pause_threads(),
                _ => self.grid.proxy.block_both_directions(server, &list_other_nodes(server)),
            }
        }
    }

    /// Returns the servers in the racks of the first two of `servers` that differ in their rack.
    pub fn select_two_racks(&self, servers: &[Node]) -> Vec<Node> {
        let mut racks: Vec<_> = servers.iter().map(|it| it % self.topology.rack_count).collect();
        racks.dedup();
        (0..SERVER_COUNT)
            .filter(|it| racks[..2].contains(&(it % self.topology.rack_count)))
            .collect()
    }

    /// Injects `fault`. `servers` lists all servers, starting with the holders of one file.
    pub fn inject_fault(&mut self, fault: Fault, servers: &[Node]) -> Expectation {
        let (victims, topology) = (&servers[..2], self.topology);
        let (minority, majority) = servers.split_at(topology.read_quorum - 1);
        match fault {
            Fault::KilledServers => {
                self.grid.kill_servers(&victims[..SERVER_COUNT - topology.share_count]);
            }
            Fault::KilledRacks => {
                let victims = self.select_two_racks(servers);
                if victims.len() > 2 {
                    self.stop_commits(&victims);
                }
                self.grid.kill_servers(&victims);
                if victims.len() > 2 {
                    // The victims' delayed acceptances would start a new commit.
                    self.grid.proxy.reset_connections_to(&victims);
                    self.grid.proxy.unblock_all_directions();
                    return Expectation::ReadsAvailable;
                }
            }
            Fault::KilledRacksDuringCommits => {
                let victims = self.select_two_racks(servers);
                self.grid.kill_servers(&victims);
                if victims.len() > 2 {
                    sleep(RETRACTION_DURATION);
                    return match self.has_unfinished_takeover(&victims) {
                        true => Expectation::Unspecified,
                        false => Expectation::ReadsAvailable,
                    };
                }
            }
            Fault::PausedServers => {
                victims.iter().for_each(|server| self.grid.get_server(*server).pause_threads());
            }
            Fault::IsolatedServers => {
                self.grid.proxy.block_both_directions(victims, &list_other_nodes(victims));
            }
            Fault::OneWayPartitions => {
                self.grid.proxy.block_direction(&victims[..1], &list_other_nodes(&[]));
                self.grid.proxy.block_direction(&list_other_nodes(&[]), &victims[1..]);
            }
            Fault::DifferentPartitions => {
                for (client, pair) in list_client_nodes().into_iter().zip(servers.chunks(2).cycle())
                {
                    self.grid.proxy.block_both_directions(&[client], pair);
                }
            }
            Fault::ConnectionResets => {
                for _ in 0..5 {
                    self.grid.proxy.reset_connections();
                    sleep(Duration::from_millis(random_range(0..200)));
                }
                return Expectation::Unspecified;
            }
            Fault::RollingRestarts => {
                for pair in servers.chunks(2) {
                    self.grid.kill_servers(pair);
                    self.grid.start_stopped_servers();
                    sleep(Duration::from_millis(random_range(0..200)));
                }
                return Expectation::Unspecified;
            }
            Fault::EmptyDisks => {
                self.destroy_servers(victims);
                self.grid.start_stopped_servers();
            }
            Fault::OldDisks => self.roll_back_disks(victims),
            Fault::CorruptDisks => {
                self.grid.kill_servers(victims);
                corrupt_records(&self.grid.get_data_directory(victims[0]));
                corrupt_blocks(&self.grid.get_data_directory(victims[0]), BlockKind::Tile, 8);
                corrupt_blocks(&self.grid.get_data_directory(victims[1]), BlockKind::Header, 1);
                self.grid.start_stopped_servers();
            }
            Fault::Liars => self.start_liars(victims),
            Fault::LiarsAndDestroyedServers => {
                self.start_liars(victims);
                self.wait_for_progress(&Expectation::Available);
                self.destroy_servers(&servers[2..4]);
                return Expectation::Unspecified;
            }
            Fault::MixedFaults => {
                self.grid.kill_manager();
                self.roll_back_disks(&servers[..1]);
                self.start_liars(&servers[1..2]);
                self.grid.get_server(servers[2]).pause_threads();
                // The old disk catches up, and then 8 servers cooperate.
                return Expectation::Available;
            }
            Fault::NoWriteQuorum => {
                self.disable_servers(&servers[topology.write_quorum - 1..]);
                return build_outage(false);
            }
            Fault::NoReadQuorum => {
                self.disable_servers(majority);
                return build_outage(true);
            }
            Fault::BlockedReplies => {
                self.grid.proxy.block_direction(majority, &list_client_nodes());
                return build_outage(true);
            }
            Fault::SplitNetwork => {
                let client_indexes = if rand::random() { 0..4 } else { 4..CLIENTS.len() };
                let mut nodes = minority.to_vec();
                nodes.extend(client_indexes.clone().map(get_client_node));
                self.grid.proxy.block_both_directions(&nodes, &list_other_nodes(&nodes));
                return Expectation::Outage { client_indexes, prevents_reads: true };
            }
            Fault::KilledGrid => {
                self.grid.kill_servers(servers);
                self.grid.kill_manager();
                self.grid.has_quarantine = false;
                return build_outage(true);
            }
            Fault::KilledNbdExport => {
                self.workload.nbd_export.restart_process();
                return Expectation::Unspecified;
            }
        }
        Expectation::Available
    }
}
