//! The workload and checker of the file system simulation, on real mounts of two roots.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::thread;

use futures::executor::block_on;
use rustix::process::Signal;
use strum::VariantArray;
use truckee_filesystem_simulation::checker::{Call, Conditions, Id, Outcome, ROOTS, check_history};
use truckee_filesystem_simulation::workload::{
    COUNTER_NAME, Client, Mix, Process, Random, Recorder, SHARED_NAME, Statistics,
};

use crate::common::{Grid, wait_until};
use crate::harness::{Mount, is_long_run};
use crate::system_calls::SystemCalls;

const THREADS_PER_MOUNT: usize = 2;

struct Machine {
    root: Arc<OwnedFd>,
    client: Arc<Client>,
    mount: Mount,
}

impl Machine {
    fn start(grid: &Grid, recorder: &Recorder, capabilities: &[String], root_id: Id) -> Self {
        // The checker accepts `EBUSY`, which ends the waits of two programs for each other.
        let mount = Mount::start(grid, &capabilities[root_id as usize], &["--busy-timeout", "5s"]);
        let root = Arc::new(File::open(mount.get_path("")).unwrap().into());
        Self { root, client: Client::new(recorder, root_id), mount }
    }

    fn create_process(&self, random: &mut Random) -> Process<SystemCalls> {
        let file_system = SystemCalls { root: self.root.clone() };
        Process { file_system, client: self.client.clone(), random: random.fork_generator() }
    }
}

struct Scenario {
    machines: [Machine; 2],
    capabilities: [String; 2],
    grid: Grid,
    recorder: Recorder,
    random: Random,
}

impl Scenario {
    /// Mounts two roots, of which the second has links into the first.
    fn start(conditions: Conditions) -> Self {
        let (grid, recorder) = (Grid::start(), Recorder::default());
        let mut random = Random::from_seed(if is_long_run() { rand::random() } else { 0 });
        let capabilities = ROOTS.map(|_| grid.run(&["mkdir"]).expect_text());
        let machines =
            ROOTS.map(|root_id| Machine::start(&grid, &recorder, &capabilities, root_id));
        let sources = block_on(machines[0].create_process(&mut random).create_initial_tree());
        for (source, name) in sources.unwrap().into_iter().zip([SHARED_NAME, COUNTER_NAME]) {
            let id = recorder.begin_operation(0, Call::Link(source, (ROOTS[1], name)));
            let [original, link] = capabilities.each_ref().map(|root| format!("{root}/{name}"));
            grid.run(&["ln", &original, &link]).expect_text();
            recorder.finish_operation(id, Outcome::Done);
        }
        recorder.set_conditions(conditions);
        Self { machines, capabilities, grid, recorder, random }
    }

    /// Runs programs of `mix` on both mounts, and calls `inject_fault` after a part of them.
    fn run_round(&mut self, mix: Mix, inject_fault: impl FnOnce(&mut Self)) {
        let program_count = if is_long_run() { 40 } else { 8 };
        let fault_index = self.recorder.get_history().len() + THREADS_PER_MOUNT * program_count;
        thread::scope(|scope| {
            for machine in self.machines.iter().flat_map(|machine| [machine; THREADS_PER_MOUNT]) {
                let processes: Vec<_> =
                    (0..program_count).map(|_| machine.create_process(&mut self.random)).collect();
                scope.spawn(move || {
                    processes.into_iter().for_each(|it| block_on(it.run_program(mix)))
                });
            }
            wait_until("the programs have begun", || {
                self.recorder.get_history().len() >= fault_index
            });
            inject_fault(self);
        });
    }

    fn read_trees(&mut self) {
        for machine in &self.machines {
            block_on(machine.create_process(&mut self.random).read_tree());
        }
    }

    fn assert_linearizable(&self) {
        let (history, mut statistics) = (self.recorder.get_history(), Statistics::default());
        if let Err(violation) = check_history(&history) {
            history.iter().for_each(|operation| eprintln!("{operation}"));
            panic!("{violation}");
        }
        statistics.add_history(&history);
        eprintln!("{statistics}");
        for category in ["Append", "Increment", "Rename", "Read"] {
            assert!(statistics.0[category].success_count > 0, "no call of {category} succeeded");
        }
    }
}

/// Returns every mix. Those that need the shared directory come before those that may move it.
fn list_mixes() -> Vec<Mix> {
    let mut mixes = Mix::VARIANTS.to_vec();
    mixes.sort_by_key(|mix| mix.uses_whole_tree());
    mixes
}

#[test]
fn concurrent_mounts_are_linearizable_and_drop_no_accepted_write() {
    let mut scenario = Scenario::start(Conditions::SharedProcess);
    for mix in list_mixes() {
        scenario.run_round(mix, |_| {});
        scenario.read_trees();
    }
    scenario.assert_linearizable();
}

#[test]
fn killed_mounts_are_linearizable_without_two_racks() {
    let mut scenario = Scenario::start(Conditions::Faulty);
    for (mix, root_id) in list_mixes().into_iter().zip(ROOTS.into_iter().cycle()) {
        // A kill can delay the other mount until a lease expires, so the short run has only a few.
        let kills_mount =
            is_long_run() || matches!(mix, Mix::Contents | Mix::FileNames | Mix::Moves);
        scenario.run_round(mix, |Scenario { machines, grid, .. }| {
            if kills_mount {
                machines[root_id as usize].mount.stop_process(Signal::KILL);
            }
            if mix == Mix::Appends {
                let mut servers = grid.list_servers();
                let racks = [servers[0].rack.clone(), servers[servers.len() - 1].rack.clone()];
                assert_ne!(racks[0], racks[1]);
                servers.retain(|server| racks.contains(&server.rack));
                grid.kill_servers(&servers);
            }
        });
        if kills_mount {
            let Scenario { machines, grid, recorder, capabilities, .. } = &mut scenario;
            machines[root_id as usize] = Machine::start(grid, recorder, capabilities, root_id);
        }
        scenario.read_trees();
    }
    scenario.assert_linearizable();
}
