//! Runs the programs of [`crate::large_files`] on simulated mounts. Odd seeds have faults.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result};
use futures::future::{join, try_join_all};
use rustix::io::Errno;
use tempfile::TempDir;
use tokio::time::sleep;
use truckee_directory::{Attributes, Directories, DirectoryOptions, FileKind};
use truckee_mount::ThreadId;
use truckee_testkit::{GridOptions, SimulatedGrid, run_simulation};

use super::data_calls::SimulatedDataCalls;
use super::faults::inject_fault;
use super::machine::Machine;
use crate::checker::ROOTS;
use crate::large_files::{Ledger, Program, Role};
use crate::workload::Recorder;

const ROUND_COUNT: usize = 3;
const STEPS_PER_ROUND: usize = 6;

/// What a seed runs.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum LargeFileScenario {
    /// All programs, each in its own process.
    AllPrograms,
    /// Like `AllPrograms`, on servers whose overlay has no room for a replaced version.
    SmallOverlay,
    /// Only the saves and copies of the asset, by threads that are preempted within their calls. A mount's
    /// threads share one process in every second pair of seeds.
    PreemptedCopies,
    /// Like `PreemptedCopies`, but threads often stall for a second, and some copies call no `fstat`. The mounts
    /// have `--pin` in every third group of four seeds.
    StalledCopies,
}

impl LargeFileScenario {
    /// Returns the programs, each with the index of its mount.
    fn list_assignments(self) -> Vec<(Role, usize)> {
        match self {
            Self::AllPrograms | Self::SmallOverlay => Role::ASSIGNMENTS.into(),
            Self::PreemptedCopies => {
                let copiers = [(Role::Copier, 2), (Role::AsynchronousCopier, 3)].repeat(3);
                [vec![(Role::Saver, 0)], copiers].concat()
            }
            Self::StalledCopies => {
                let copiers = [(Role::CopierWithoutStatus, 1), (Role::Copier, 2)].repeat(3);
                [vec![(Role::Saver, 0), (Role::Copier, 1)], copiers].concat()
            }
        }
    }
}

async fn simulate_programs(
    scenario: LargeFileScenario,
    seed: u64,
    ledger: &Arc<Ledger>,
) -> Result<()> {
    let mut options = GridOptions { seed, ..GridOptions::default() };
    // One record would fill a simulated store's overlay, which then keeps no replaced version until it is pinned.
    if scenario != LargeFileScenario::SmallOverlay {
        (options.server.store.overlay_bytes, options.server.store.log_bytes) =
            (192 << 20, 64 << 20);
    }
    let is_preempted =
        !matches!(scenario, LargeFileScenario::AllPrograms | LargeFileScenario::SmallOverlay);
    let grid = SimulatedGrid::start(options);
    let directories =
        Directories::new((*grid.create_client()).clone(), DirectoryOptions::default());
    let root = directories.create_root(Attributes::new(FileKind::Directory)).await?;
    let (recorder, recovery_directory) =
        (Recorder::default(), TempDir::with_prefix("truckee-recovery-")?);
    let has_frequent_stalls = scenario == LargeFileScenario::StalledCopies;
    let start_machine = || {
        Machine::start_with_pins(
            &grid,
            &recorder,
            (ROOTS[0], root.get_capability()),
            recovery_directory.path(),
            has_frequent_stalls && seed / 4 % 3 == 2,
        )
    };
    let create_program = |machine: &Machine| {
        let calls = SimulatedDataCalls {
            superblock: machine.superblock.clone(),
            caller: ThreadId(recorder.allocate_number()),
        };
        let mut program = Program::new(calls, ledger.clone(), grid.fork_generator());
        program.checks_unclosed_copies = true;
        program
    };
    let mut machines = try_join_all((0..Role::MOUNT_COUNT).map(|_| start_machine())).await?;
    Box::pin(create_program(&machines[0]).create_files()).await?;
    let has_faults = seed % 2 == 1;
    for _ in 0..ROUND_COUNT {
        for machine in machines[1..].iter().filter(|_| is_preempted) {
            let kernel = &machine.superblock.kernel;
            *kernel.preemption_random.lock() = Some(grid.fork_generator());
            kernel.has_frequent_stalls.store(has_frequent_stalls, Ordering::Relaxed);
            if seed % 4 >= 2 {
                kernel.shared_pid.get_or_init(|| recorder.allocate_number());
            }
        }
        let run_program = async |(role, index): (Role, usize)| {
            let (mut program, mut random, mut result) =
                (create_program(&machines[index]), grid.fork_generator(), Ok(()));
            let run_steps = async {
                let (step_count, max_delay_ms) = match (role, scenario) {
                    (Role::Updater, _) => (STEPS_PER_ROUND, 10),
                    // The saves last about as long as the copies.
                    (Role::Saver, LargeFileScenario::PreemptedCopies) => {
                        (16 * STEPS_PER_ROUND, 600)
                    }
                    (Role::Saver, LargeFileScenario::StalledCopies) => (16 * STEPS_PER_ROUND, 6000),
                    _ => (4 * STEPS_PER_ROUND, 10),
                };
                for _ in 0..step_count {
                    sleep(random.generate_delay(max_delay_ms)).await;
                    match (role, Box::pin(program.run_step(role)).await) {
                        // A save between a listing of extents and the first page read refuses that read.
                        (Role::Reader, Err(Errno::STALE)) => ledger.record_refusal(),
                        // A stall can also outlast the wait of an `fstat`, or the gap that a call's requests may have.
                        (
                            Role::Copier | Role::CopierWithoutStatus | Role::AsynchronousCopier,
                            Err(Errno::STALE | Errno::INTR),
                        ) => ledger.record_refusal(),
                        (_, step_result) => result = result.and(step_result),
                    }
                }
            };
            machines[index].run_until_killed(run_steps).await;
            if has_faults {
                Ok(())
            } else {
                result.with_context(|| format!("a step of {role:?} has failed without a fault"))
            }
        };
        let run_fault = async {
            if has_faults {
                inject_fault(&grid, &machines, grid.fork_generator()).await;
            }
        };
        let programs = scenario.list_assignments().into_iter().map(|it| Box::pin(run_program(it)));
        join(try_join_all(programs), run_fault).await.0?;
        for machine in machines.iter_mut().filter(|machine| !machine.process.is_alive()) {
            *machine = start_machine().await?;
        }
    }
    Ok(())
}

/// Runs and checks the programs of `seed`. Returns the number of checked reads of each category.
pub fn run_large_file_seed(
    scenario: LargeFileScenario,
    seed: u64,
) -> Result<BTreeMap<String, usize>> {
    let ledger = Arc::default();
    let result = run_simulation(Box::pin(simulate_programs(scenario, seed, &ledger)));
    let check_counts = ledger.get_check_counts()?;
    result.map(|()| check_counts)
}
