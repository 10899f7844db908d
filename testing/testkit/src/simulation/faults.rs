//! Faults, each a task that starts shortly after some operation and later undoes itself.
//!
//! Any number of servers may crash, pause, lose power or be cut off. Only the plan's unreliable
//! servers lie or lose synced data, since the promises count both against f.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::sleep;
use truckee_client::CACHE_LEASE_TERM;

use super::observer::Phase;
use super::old_disks::roll_back_disks;
use super::workload::probe_version;
use super::{Event, Profile, World};
use crate::rot::RECORDS_PATH;
use crate::{Coalition, Liar, Lie, Node, PowerLoss, Random, Strategy};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum Fault {
    KillServers,
    CutPower,
    HaltDisk,
    FailSync,
    FillDisks,
    PauseServers,
    SlowServers,
    ResetConnections,
    Partition,
    DenyQuorum,
    InterruptPhase,
    KillClient,
    KillAtAcknowledgement,
    PauseClient,
    Lie,
    RollBackDisk,
    RotData,
    RotState,
    WipeDisk,
    /// Only [`super::Plan::add_old_disks`] enables it.
    #[value(skip)]
    RollBackDisks,
}

impl Fault {
    /// Returns whether its servers may fail to answer their peers although they run.
    fn impairs_servers(self) -> bool {
        use Fault::{FailSync, HaltDisk, Partition, PauseServers, ResetConnections, SlowServers};
        matches!(
            self,
            HaltDisk | FailSync | PauseServers | SlowServers | ResetConnections | Partition
        )
    }
}

/// Starts a random fault of the plan, with the plan's probability.
pub(super) fn trigger_fault(world: &Arc<World>, client: (u64, Node), random: &mut Random) {
    if !random.generate_bool(world.plan.fault_percent) {
        return;
    }
    let (fault, random) = (random.choose_item(&world.plan.faults), random.fork_generator());
    let mut injection = Injection { world: world.clone(), client, random };
    let task = tokio::spawn(async move {
        let latency = injection.world.plan.grid.latency;
        let delay =
            injection.random.generate_delay(8 * (latency.base + latency.jitter).as_millis() as u64);
        if !delay.is_zero()
            && !matches!(fault, Fault::InterruptPhase | Fault::KillAtAcknowledgement)
        {
            sleep(delay).await;
        }
        injection.inject_fault(fault).await;
    });
    world.state.lock().fault_tasks.push(task.abort_handle());
}

struct Injection {
    world: Arc<World>,
    /// The number and node of the client whose operation triggered the fault.
    client: (u64, Node),
    random: Random,
}

impl Injection {
    /// Returns one server, a few, two racks or all holders of a file.
    fn choose_servers(&mut self) -> Vec<usize> {
        if self.world.plan.profile == Profile::Tolerable {
            let count = self.random.generate_in(1..=2) as usize;
            return self.random.choose_subset(&self.world.unreliable_servers, count);
        }
        let grid = &self.world.grid;
        let holders = &self.world.files[self.random.generate_index(self.world.files.len())].holders;
        let count = match self.random.generate_index(10) {
            0..4 => 1,
            4..8 => self.random.generate_in(2..=5) as usize,
            8 => holders.len(),
            _ => {
                let list_rack = |server| grid.list_rack_servers(&grid.get_rack(server));
                return self
                    .random
                    .choose_subset(holders, 2)
                    .into_iter()
                    .flat_map(list_rack)
                    .collect();
            }
        };
        self.random.choose_subset(holders, count)
    }

    fn list_nodes(&self, servers: &[usize]) -> Vec<Node> {
        servers.iter().map(|server| self.world.grid.get_node(*server)).collect()
    }

    fn choose_power_loss(&mut self) -> PowerLoss {
        use PowerLoss::{DropUnsynced, KeepUnsynced, TearUnsynced};
        self.random.choose_item(&[DropUnsynced, KeepUnsynced, TearUnsynced, TearUnsynced])
    }

    fn start_servers(&self, servers: &[usize]) {
        let grid = &self.world.grid;
        for server in servers.iter().filter(|server| !grid.is_running(**server)) {
            tracing::info!(server, "starting");
            grid.start_server(*server);
        }
    }

    async fn inject_fault(mut self, fault: Fault) {
        let world = self.world.clone();
        let (grid, network) = (&world.grid, world.grid.get_network());
        let limit_ms = world.plan.max_fault_ms;
        let duration = match self.random.generate_bool(30) {
            true => Duration::from_millis(self.random.generate_in(0..=limit_ms)),
            false => self.random.generate_delay(limit_ms),
        };
        let servers = match fault {
            Fault::RollBackDisk => self.random.choose_subset(&world.unreliable_servers, 1),
            // Without a manager a lost share never returns, so a write quorum must remain.
            Fault::RotData | Fault::RotState | Fault::WipeDisk => {
                let count = world.count_spare_servers().min(world.unreliable_servers.len());
                self.random.choose_subset(&world.unreliable_servers[..count], 1)
            }
            _ => self.choose_servers(),
        };
        let nodes = self.list_nodes(&servers);
        tracing::info!(?fault, ?servers, client = self.client.0, ?duration);
        world.count_event(Event::FaultInjected);
        let impairment_index = world.state.lock().impaired_servers.len();
        let impaired_servers = if fault.impairs_servers() { servers.clone() } else { Vec::new() };
        world.state.lock().impaired_servers.push(impaired_servers);
        match fault {
            Fault::KillServers | Fault::CutPower | Fault::HaltDisk | Fault::FailSync => {
                self.crash_servers(fault, &servers, duration).await;
            }
            Fault::FillDisks => {
                world.state.lock().filled_servers.extend(&servers);
                for disk in servers.iter().map(|server| grid.get_disk(*server)) {
                    disk.set_capacity(
                        disk.get_allocated_bytes() + self.random.generate_skewed(1 << 20),
                    );
                }
                sleep(duration).await;
                servers.iter().for_each(|server| grid.get_disk(*server).set_capacity(1 << 40));
            }
            Fault::PauseServers | Fault::PauseClient => {
                let nodes = if fault == Fault::PauseClient { vec![self.client.1] } else { nodes };
                nodes.iter().for_each(|node| network.set_paused(*node, true));
                if world.plan.uses_cache_leases && self.random.generate_bool(30) {
                    network.suspend_machines(duration);
                }
                sleep(duration * self.random.choose_item(&[1, 1, 1, 5])).await;
                nodes.iter().for_each(|node| network.set_paused(*node, false));
            }
            Fault::SlowServers => {
                nodes.iter().for_each(|node| {
                    network.set_extra_delay(*node, self.random.generate_delay(800))
                });
                sleep(duration).await;
                nodes.iter().for_each(|node| network.set_extra_delay(*node, Duration::ZERO));
            }
            Fault::ResetConnections => {
                let nodes = if self.random.generate_bool(50) { vec![self.client.1] } else { nodes };
                nodes.iter().for_each(|node| network.reset_connections(*node, 60));
                sleep(2 * (world.plan.grid.latency.base + world.plan.grid.latency.jitter)).await;
            }
            Fault::Partition => self.partition_nodes(nodes, duration).await,
            Fault::InterruptPhase => self.interrupt_phase(duration).await,
            Fault::DenyQuorum => self.deny_quorum(duration).await,
            Fault::KillClient => {
                network.kill_after_writes(self.client.1, self.random.generate_in(0..=30))
            }
            Fault::KillAtAcknowledgement => self.kill_at_acknowledgement(&servers, duration).await,
            Fault::Lie => install_liars(&world, &mut self.random),
            Fault::RollBackDisk => self.roll_back_disk(servers[0], duration).await,
            Fault::RollBackDisks => roll_back_disks(&world, &mut self.random, duration).await,
            Fault::RotData | Fault::RotState => {
                rot_disk(&world, servers[0], fault == Fault::RotState, &mut self.random);
                if self.random.generate_bool(15) {
                    grid.start_server(servers[0]);
                }
            }
            Fault::WipeDisk => world.restore_disk(servers[0], None),
        }
        world.state.lock().impaired_servers[impairment_index].clear();
    }

    async fn crash_servers(&mut self, fault: Fault, servers: &[usize], duration: Duration) {
        let world = self.world.clone();
        if let Fault::HaltDisk | Fault::FailSync = fault {
            world.state.lock().failing_servers.extend(servers);
            for disk in servers.iter().map(|server| world.grid.get_disk(*server)) {
                match fault {
                    Fault::HaltDisk => disk.halt_after(self.random.generate_skewed(40)),
                    _ => disk.fail_sync_after(self.random.generate_skewed(8)),
                }
            }
            sleep(self.random.generate_delay(3000)).await;
        }
        for server in servers {
            match fault {
                Fault::CutPower | Fault::HaltDisk => {
                    world.grid.cut_power(*server, self.choose_power_loss())
                }
                Fault::KillServers => world.grid.kill_server(*server),
                _ => {}
            }
        }
        sleep(duration).await;
        self.start_servers(servers);
    }

    /// Cuts `side` and some clients off from the rest, in one direction or both.
    async fn partition_nodes(&mut self, mut side: Vec<Node>, duration: Duration) {
        let network = self.world.grid.get_network();
        let mut clients = self.world.state.lock().clients.clone();
        clients.retain(|_| self.world.plan.profile != Profile::Tolerable);
        side.extend(
            clients.iter().map(|client| client.1).filter(|_| self.random.generate_bool(30)),
        );
        let mut others = network.list_nodes();
        others.retain(|node| !side.contains(node));
        if self.random.generate_bool(30) {
            others = vec![self.client.1];
        }
        let count = self.random.generate_in(1..=2) as usize;
        let directions = self.random.choose_subset(&[(&side, &others), (&others, &side)], count);
        directions.iter().for_each(|(from, to)| network.block_direction(from, to));
        sleep(duration).await;
        directions.iter().for_each(|(from, to)| network.unblock_direction(from, to));
    }

    /// Leaves the client one server short of a quorum, and tells the checker so.
    async fn deny_quorum(&mut self, duration: Duration) {
        let (world, prevents_reads) = (self.world.clone(), self.random.generate_bool(40));
        let (network, file) = (world.grid.get_network(), &world.files[0]);
        let quorum = if prevents_reads { file.quorums.read } else { file.quorums.write };
        let blocked_count = file.holders.len() + 1 - usize::from(quorum);
        let blocked = self.random.choose_subset(&file.holders, blocked_count);
        let blocked = self.list_nodes(&blocked);
        let start_time = world.advance_clock();
        network.block_direction(&blocked, &[self.client.1]);
        // Reads are exempt only up to the last one that began under an earlier cache lease.
        let (mut lease_duration, mut lease_end_time) = (Duration::ZERO, start_time);
        if world.plan.uses_cache_leases {
            lease_duration = duration.min(CACHE_LEASE_TERM);
            sleep(lease_duration).await;
            let read_time = world.state.lock().leased_read_times.get(&(self.client.0, 0)).copied();
            lease_end_time = start_time.max(read_time.unwrap_or(0));
        }
        sleep(duration - lease_duration).await;
        network.unblock_direction(&blocked, &[self.client.1]);
        // The client's proposals still arrive, so a party that has a quorum can decide one, and the
        // client then learns the root. The outage is recorded in parts that overlap during such a
        // write, so that none contains it, and concurrent operations are still judged.
        let (client, end_time) = (self.client.0, world.advance_clock());
        let state = world.state.lock();
        let writes = state.recovered_writes.range((client, 0, start_time)..(client, 0, end_time));
        let writes: Vec<_> = writes.map(|((.., start), end)| (*start, *end)).collect();
        for part_start in writes.iter().map(|(start, _)| *start).chain([start_time]) {
            let later_writes = writes.iter().filter(|(start, _)| *start > part_start);
            let part_end = later_writes.map(|(_, end)| *end).min().unwrap_or(end_time);
            world.recorder.record_outage(client, 0, part_start, part_end, false);
            if prevents_reads && lease_end_time < part_end {
                world.recorder.record_outage(
                    client,
                    0,
                    part_start.max(lease_end_time),
                    part_end,
                    true,
                );
            }
        }
    }

    /// Holds back the client's next phase from some servers, until it arrives late or never.
    async fn interrupt_phase(&mut self, duration: Duration) {
        let (network, node) = (self.world.grid.get_network().clone(), self.client.1);
        let holders = &self.world.files[0].holders;
        let random_count = self.random.generate_index(holders.len());
        let blocked_count = self.random.choose_item(&[random_count, holders.len()]);
        let blocked = self.random.choose_subset(holders, blocked_count);
        let blocked_nodes = self.list_nodes(&blocked);
        let phase = self.random.choose_item(&[
            Phase::Promise,
            Phase::Propose,
            Phase::Propose,
            Phase::Confirm,
            Phase::Commit,
            Phase::Commit,
        ]);
        let (sender, receiver) = oneshot::channel();
        let trigger_network = network.clone();
        self.world.observer.add_trigger(node, phase, move || {
            trigger_network.block_direction(&[node], &blocked_nodes);
            let _ = sender.send(blocked_nodes);
        });
        let Ok(blocked_nodes) = receiver.await else { return };
        let is_fatal = self.random.generate_bool(50);
        tracing::info!(?phase, ?blocked, client = self.client.0, is_fatal, "interrupted");
        if is_fatal {
            let latency = self.world.plan.grid.latency;
            sleep(latency.base + latency.jitter).await;
            network.kill_process(node);
        }
        let unblock = async {
            sleep(duration).await;
            network.unblock_direction(&[node], &blocked_nodes);
        };
        if phase != Phase::Promise && self.random.generate_bool(50) {
            futures::future::join(unblock, probe_version(&self.world)).await;
        } else {
            unblock.await;
        }
    }

    /// Kills the client before it can publish its next acknowledged version. Then `servers` may fail.
    async fn kill_at_acknowledgement(&mut self, servers: &[usize], duration: Duration) {
        let (world, (sender, receiver)) = (self.world.clone(), oneshot::channel());
        world.state.lock().acknowledgement_triggers.insert(self.client.0, sender);
        let Ok(()) = receiver.await else { return };
        let crashed_servers = self.random.choose_item(&[servers, &[]]);
        let crash = self.crash_servers(Fault::CutPower, crashed_servers, duration);
        if world.plan.profile == Profile::Tolerable {
            crash.await;
        } else {
            futures::future::join(crash, probe_version(&world)).await;
        }
    }

    async fn roll_back_disk(&mut self, server: usize, duration: Duration) {
        self.world.take_snapshot(server);
        sleep(duration).await;
        self.world.restore_snapshot(server, &mut self.random);
    }
}

/// Flips a few bits in the records and hash tiles of `server`, or anywhere on its disk.
pub(super) fn rot_disk(world: &World, server: usize, includes_state: bool, random: &mut Random) {
    let (disk, tracker) = (world.grid.get_disk(server), world.grid.get_rot_tracker(server));
    for _ in 0..random.generate_in(1..=6) {
        let flip = if !includes_state && random.generate_bool(70) {
            let choice = random.generate_in(0..=u32::MAX.into());
            let tile_flip = random.generate_bool(50).then(|| tracker.flip_tile_bit(&disk, choice));
            tile_flip.flatten().or_else(|| tracker.flip_sector_start(&disk))
        } else {
            tracker.flip_random_bit(&disk, |path| includes_state || path == RECORDS_PATH)
        };
        tracing::info!(server, ?flip, "flipping a bit");
    }
}

/// Makes the unreliable servers lie from now on.
pub(super) fn install_liars(world: &World, random: &mut Random) {
    let lie_count = random.choose_item(&[1, 1, 2, 3, 6, usize::MAX]);
    let mut strategy = Strategy {
        lies: random.choose_subset(Lie::list_all(), lie_count),
        percent: random.choose_item(&[30, 70, 100, 100]),
        is_per_caller: random.generate_bool(30),
    };
    if world.plan.profile == Profile::MinimalQuorums && random.generate_bool(70) {
        strategy = Strategy::from_lie(Lie::DenyHistory);
    }
    if random.generate_bool(25) {
        strategy.lies.push(Lie::CoordinateRecoveries);
    }
    let colludes = random.generate_bool(70);
    tracing::info!(servers = ?world.unreliable_servers, ?strategy, colludes);
    for server in &world.unreliable_servers {
        let coalition = if colludes { world.coalition.clone() } else { Coalition::default() };
        let liar = Liar::new(strategy.clone(), &coalition, random.fork_generator());
        world.observer.observe_server(&world.grid, *server, Some(liar));
        world.grid.get_network().reset_connections(world.grid.get_node(*server), 30);
    }
}

/// Lets `node` reach only a write quorum, which includes the unreliable servers, until the healing.
pub(super) fn restrict_client(world: &World, node: Node, random: &mut Random) {
    let mut candidates = world.files[0].holders.clone();
    candidates.retain(|server| !world.unreliable_servers.contains(server));
    let blocked = random.choose_subset(&candidates, world.count_spare_servers());
    tracing::info!(?blocked, "restricting the client");
    let nodes: Vec<_> = blocked.iter().map(|server| world.grid.get_node(*server)).collect();
    world.grid.get_network().block_direction(&[node], &nodes);
}
