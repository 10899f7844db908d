//! Runs rounds of faults under the workload, and checks the record.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::random_range;
use rand::seq::SliceRandom;
use truckee_client::{CheckReport, Error, ShareState};

use crate::availability::{Expectation, Round, check_availability};
use crate::checker::check_file;
use crate::common::{build_command, run_command, wait_until};
use crate::faults::Fault;
use crate::grid::{ProxiedGrid, SERVER_COUNT, get_server_name};
use crate::history::{
    Action, Operation, WriteOutcome, count_categories, count_observed_killed_writes,
};
use crate::interfaces::{ClientSettings, Library};
use crate::proxy::Node;
use crate::workload::{
    CLIENTS, FILE_COUNT, FILE_SECTOR_COUNT, LONG_TIMEOUT, RecordingClient, Workload,
};

/// Longer than the short timeout, so that operations fail during an outage.
const MIN_FAULT_DURATION: Duration = Duration::from_millis(500);
const SLOW_REPAIR_INTERVAL: Duration = Duration::from_secs(5);

/// A rack count with the share count and the quorums of its default encoding.
#[derive(Clone, Copy)]
pub struct Topology {
    pub rack_count: usize,
    pub share_count: usize,
    pub write_quorum: usize,
    pub read_quorum: usize,
}

pub struct Scenario {
    pub topology: Topology,
    pub workload: Workload,
    pub grid: ProxiedGrid,
    /// It bypasses the proxy, and checks the shares.
    pub inspector: Library,
    direct_settings: ClientSettings,
    history: Arc<Mutex<Vec<Operation>>>,
    rounds: Vec<Round>,
}

/// Returns a new client that bypasses the proxy.
fn connect_direct_client(
    settings: &ClientSettings,
    history: &Arc<Mutex<Vec<Operation>>>,
) -> RecordingClient {
    let interface = Arc::new(Library::connect(settings.clone()));
    RecordingClient { client_index: CLIENTS.len(), interface, history: history.clone() }
}

/// Returns whether each load with the long timeout has its results among `operations`: a successful
/// read or, if it writes, a decided write of its own and an applied write on its file.
fn has_progress(operations: &[&Operation], requires_writes: bool) -> bool {
    let clients = CLIENTS.iter().enumerate().filter(|(_, spec)| spec.timeout == LONG_TIMEOUT);
    let mut loads = clients.flat_map(|(index, spec)| spec.loads.iter().map(move |it| (index, it)));
    loads.all(|(client_index, load)| {
        let file_operations = || operations.iter().filter(|it| it.file_index == load.file_index);
        let mut own_operations = file_operations().filter(|it| it.client_index == client_index);
        if load.write_ratio == 0.0 {
            return own_operations.any(|it| it.is_success());
        }
        !requires_writes
            || (own_operations.any(|it| it.is_write() && it.failure.is_none())
                && file_operations().any(|it| it.is_write() && it.is_success()))
    })
}

fn describe_slowest_operation(operations: &[Operation]) -> String {
    let get_latency = |operation: &Operation| operation.end_time - operation.start_time;
    let slowest =
        operations.iter().max_by_key(|it| get_latency(it)).expect("clients made progress");
    let Operation { client_index, file_index, .. } = slowest;
    let (category, latency) = (slowest.get_category(), get_latency(slowest));
    format!("slowest: {latency:.1?} (client {client_index}, file {file_index}, {category})")
}

impl Scenario {
    pub fn start(topology: Topology, racer_count: usize) -> Self {
        let grid = ProxiedGrid::start(topology.rack_count);
        let config_path = grid.layout.get_client_path();
        let create_file = |_| {
            let mut command = build_command(&["create", "--timeout=60s", "--config"]);
            run_command(command.arg(&config_path), &[]).expect_text()
        };
        let capabilities: Vec<_> = (0..FILE_COUNT).map(create_file).collect();
        let direct_settings = ClientSettings { config_path, capabilities, timeout: LONG_TIMEOUT };
        let history = Arc::default();
        let client = connect_direct_client(&direct_settings, &history);
        (0..FILE_COUNT).for_each(|file_index| client.fill_file(file_index));
        let workload = Workload::start(&grid, &direct_settings.capabilities, &history, racer_count);
        let (inspector, rounds) = (Library::connect(direct_settings.clone()), Vec::new());
        let mut scenario =
            Self { topology, workload, grid, inspector, direct_settings, history, rounds };
        scenario.wait_until_repaired(false);
        scenario
    }

    /// Polls `condition`, and fails at once if a process or a client thread has ended.
    #[track_caller]
    fn wait_under_load(&mut self, description: &str, mut condition: impl FnMut(&Self) -> bool) {
        wait_until(description, || {
            self.grid.assert_processes_running();
            self.workload.assert_threads_running();
            condition(self)
        });
    }

    /// Waits until the operations that start from now on satisfy `condition`.
    #[track_caller]
    pub fn wait_for_operations(
        &mut self,
        description: &str,
        condition: impl Fn(&[&Operation]) -> bool,
    ) {
        let (start_time, first_index) = (Instant::now(), self.history.lock().len());
        self.wait_under_load(description, |scenario| {
            let history = scenario.history.lock();
            let operations = history[first_index..].iter().filter(|it| it.start_time > start_time);
            condition(&operations.collect::<Vec<_>>())
        });
    }

    /// Waits for the successes, or in an outage the failures, that `expectation` implies.
    pub fn wait_for_progress(&mut self, expectation: &Expectation) {
        match expectation {
            Expectation::Available | Expectation::ReadsAvailable => {
                let requires_writes = *expectation == Expectation::Available;
                self.wait_for_operations("every client makes progress", |operations| {
                    has_progress(operations, requires_writes)
                });
            }
            Expectation::Outage { client_indexes, .. } => {
                self.wait_for_operations("operations fail for lack of a quorum", |operations| {
                    let mut failures = operations.iter().filter(|it| it.failure.is_some());
                    failures.any(|it| client_indexes.contains(&it.client_index))
                });
            }
            Expectation::Unspecified => {}
        }
    }

    fn check_shares(&self, file_index: usize, verifies_blocks: bool) -> Result<CheckReport, Error> {
        self.inspector.run_on_file(file_index, async |file| match verifies_blocks {
            true => file.verify(|_, _| {}).await,
            false => file.check().await,
        })
    }

    /// Waits until all shares of all files are current, and prints what takes long.
    fn wait_until_repaired(&mut self, verifies_blocks: bool) {
        let mut print_time = Instant::now() + SLOW_REPAIR_INTERVAL;
        for file_index in 0..FILE_COUNT {
            self.wait_under_load("all shares are current", |scenario| {
                let report = scenario.check_shares(file_index, verifies_blocks);
                let defects = report.map(|mut report| {
                    report.shares.retain(|share| share.state != ShareState::Current);
                    report.shares
                });
                if Instant::now() >= print_time {
                    print_time = Instant::now() + SLOW_REPAIR_INTERVAL;
                    println!("  waiting for file {file_index}: {defects:?}");
                }
                defects.is_ok_and(|shares| shares.is_empty())
            });
        }
    }

    /// Returns all servers in random order, with the holders of a random file first.
    fn shuffle_servers(&self) -> Vec<Node> {
        let list_shares = async |file: truckee_client::File| Ok(file.list_shares());
        let shares = self.inspector.run_on_file(random_range(0..FILE_COUNT), list_shares).unwrap();
        let mut servers: Vec<_> = (0..SERVER_COUNT).collect();
        servers.shuffle(&mut rand::rng());
        servers.sort_by_key(|it| !shares.iter().any(|share| share.server == get_server_name(*it)));
        servers
    }

    /// Injects `fault` on random servers, removes it, and waits until the grid has repaired itself.
    pub fn run_round(&mut self, fault: Fault) {
        let (servers, start_time) = (self.shuffle_servers(), Instant::now());
        let description = format!("round {} ({fault:?}, servers {servers:?})", self.rounds.len());
        println!("{description}");
        let first_index = self.history.lock().len();
        let expectation = self.inject_fault(fault, &servers);
        let injection_time = Instant::now();
        std::thread::sleep(MIN_FAULT_DURATION);
        if fault == Fault::KilledServers {
            // Making all shares current needs `share_count` servers, so with 11 shares the second
            // server is killed after the repair.
            self.wait_until_repaired(false);
            self.grid.kill_servers(&servers[SERVER_COUNT - self.topology.share_count..2]);
        }
        self.wait_for_progress(&expectation);
        let fault_period = injection_time..Instant::now();

        self.grid.proxy.unblock_all_directions();
        self.grid.resume_servers();
        self.grid.start_stopped_servers();
        self.grid.restart_manager();
        self.wait_until_repaired(fault == Fault::CorruptDisks);
        self.wait_for_progress(&Expectation::Available);
        let degraded_period = start_time..Instant::now();
        println!(
            "  the fault lasted {:.1?} and the recovery {:.1?}; {}",
            fault_period.end - start_time,
            degraded_period.end - fault_period.end,
            describe_slowest_operation(&self.history.lock()[first_index..])
        );
        self.rounds.push(Round { description, expectation, degraded_period, fault_period });
        if self.grid.has_quarantine {
            // Later rounds need all servers as targets of moves.
            self.run_round(Fault::KilledGrid);
        }
    }

    fn print_counts(&self, operations: &[Operation]) {
        println!("{} rounds, {} operations", self.rounds.len(), operations.len());
        println!("all clients: {:?}", count_categories(operations));
        for (client_index, spec) in CLIENTS.iter().enumerate() {
            let own_operations = operations.iter().filter(|it| it.client_index == client_index);
            println!("{:?}, {:?}: {:?}", spec.kind, spec.timeout, count_categories(own_operations));
        }
        println!(
            "killed writers whose data was read: {}",
            count_observed_killed_writes(operations)
        );
        println!("moved shares: {:?}", self.grid.move_counts);
    }

    /// Stops the load, verifies every block, destroys two racks, and has a new client read all files
    /// after a restart of the other servers.
    fn read_files_after_rack_loss(&mut self) {
        self.workload.stop_threads();
        self.wait_until_repaired(true);
        self.grid.kill_manager();
        let servers = self.shuffle_servers();
        let victims = self.select_two_racks(&servers);
        self.destroy_servers(&victims);
        let survivors: Vec<_> = servers.into_iter().filter(|it| !victims.contains(it)).collect();
        self.grid.kill_servers(&survivors);
        self.grid.start_stopped_servers();
        let client = connect_direct_client(&self.direct_settings, &self.history);
        for file_index in 0..FILE_COUNT {
            client.read_sectors(file_index, 0..FILE_SECTOR_COUNT);
        }
    }

    /// Checks the record against every promise, and that the run has exercised the rare outcomes.
    pub fn finish_and_check(mut self) {
        self.read_files_after_rack_loss();
        let operations = std::mem::take(&mut *self.history.lock());
        self.print_counts(&operations);
        let verdicts = (0..FILE_COUNT).map(|file_index| {
            let operations: Vec<_> =
                operations.iter().filter(|it| it.file_index == file_index).collect();
            check_file(&operations)
        });
        let verdicts = verdicts.chain([check_availability(&operations, &self.rounds)]);
        let violations: Vec<_> = verdicts.filter_map(Result::err).collect();
        assert!(violations.is_empty(), "{}", violations.join("\n"));

        let has_action = |predicate: fn(&Action) -> bool| {
            operations.iter().any(|operation| predicate(&operation.action))
        };
        assert!(has_action(|it| matches!(it, Action::Write { was_indeterminate: true, .. })));
        assert!(has_action(|it| matches!(
            it,
            Action::Write { outcome: WriteOutcome::Conflict, .. }
        )));
        assert!(self.grid.move_counts.values().sum::<usize>() > 0, "no share has moved");
    }
}
