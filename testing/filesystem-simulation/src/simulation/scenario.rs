//! The course of one seed: rounds of concurrent programs, then recovery and the audit.

use std::time::Duration;

use futures::future::{join_all, join4};
use strum::VariantArray;
use tempfile::TempDir;
use tokio::time::sleep;
use truckee_client::Capability;
use truckee_directory::{Attributes, Directories, DirectoryOptions, FileKind};
use truckee_testkit::{GridOptions, Latency, SimulatedGrid};

use super::audit::{check_ownership, record_trash};
use super::faults::{Fault, expire_creations, inject_fault};
use super::forwarding::{FIRST_FORWARDING_FAULT_SEED, ForwardingMonitor};
use super::machine::Machine;
use super::snapshots::{FIRST_SNAPSHOT_SEED, Snapshots};
use crate::checker::{Conditions, Id, ROOTS};
use crate::workload::{COUNTER_NAME, Mix, Random, Recorder, SHARED_NAME};

const ROUND_COUNT: usize = 4;
const PROGRAMS_PER_ROUND: usize = 5;
const SNAPSHOTS_PER_ROUND: usize = 2;
/// The root of each machine. The first `MOUNT_COUNT` run programs, and the others run commands.
const MACHINE_ROOTS: [Id; 5] = [ROOTS[0], ROOTS[1], ROOTS[0], ROOTS[0], ROOTS[1]];
const MOUNT_COUNT: usize = 3;
/// The machine of each concurrent series of programs or commands.
const WORKER_MACHINES: [usize; 8] = [0, 0, 1, 1, 2, 2, 3, 4];
/// A dead client's lease has expired after this time, and the longest faults have not ended.
const LEASE_EXPIRY_DELAY: Duration = Duration::from_secs(17);
/// How long after the last fault every call must work again.
const RECOVERY_DELAY: Duration = Duration::from_secs(30);
/// Each mount's trash collector runs once in this time.
const COLLECTION_DELAY: Duration = Duration::from_secs(75);

/// What a seed tests.
#[derive(Clone, Copy, Debug)]
pub(super) struct Plan {
    pub(super) mix: Mix,
    pub(super) has_faults: bool,
    pub(super) has_snapshots: bool,
    has_forwarding_faults: bool,
}

impl Plan {
    /// Consecutive seeds take the mixes in turn. Every third such series has no fault.
    pub(super) fn from_seed(seed: u64) -> Self {
        let mix_count = Mix::VARIANTS.len() as u64;
        let mix = Mix::VARIANTS[(seed % mix_count) as usize];
        let has_faults = !(seed / mix_count).is_multiple_of(3);
        Self {
            mix,
            has_faults,
            has_forwarding_faults: has_faults && seed >= FIRST_FORWARDING_FAULT_SEED,
            has_snapshots: seed >= FIRST_SNAPSHOT_SEED,
        }
    }
}

pub(super) struct Scenario {
    plan: Plan,
    pub(super) grid: SimulatedGrid,
    pub(super) recorder: Recorder,
    pub(super) faults: Vec<Fault>,
    pub(super) checked_snapshot_count: usize,
    pub(super) forwarding: ForwardingMonitor,
    pub(super) forwarding_fault_count: usize,
    snapshots: Snapshots,
    roots: Vec<Capability>,
    machines: Vec<Machine>,
    recovery_directory: TempDir,
}

impl Scenario {
    pub(super) fn new(seed: u64) -> anyhow::Result<Self> {
        let jitter = Duration::from_millis(Random::from_seed(seed).choose_item(&[1, 1, 3, 8]));
        let latency = Latency { jitter, ..Latency::default() };
        let mut options = GridOptions { seed, latency, ..GridOptions::default() };
        // No disk fills here, and the pinned seeds were found with this value.
        options.server.store.removal_reserve_bytes = 0;
        let grid = SimulatedGrid::start(options);
        Ok(Self {
            plan: Plan::from_seed(seed),
            forwarding: ForwardingMonitor::install_interceptors(&grid),
            forwarding_fault_count: 0,
            grid,
            recorder: Recorder::default(),
            faults: Vec::new(),
            checked_snapshot_count: 0,
            snapshots: Snapshots::default(),
            roots: Vec::new(),
            machines: Vec::new(),
            recovery_directory: TempDir::with_prefix("truckee-recovery-")?,
        })
    }

    async fn start_machine(&self, root_id: Id) -> anyhow::Result<Machine> {
        let root = (root_id, &self.roots[root_id as usize]);
        Machine::start(&self.grid, &self.recorder, root, self.recovery_directory.path()).await
    }

    async fn create_trees(&mut self) -> anyhow::Result<()> {
        let client = self.grid.create_client();
        let directories = Directories::new((*client).clone(), DirectoryOptions::default());
        for _ in ROOTS {
            let root = directories.create_root(Attributes::new(FileKind::Directory)).await?;
            self.roots.push(root.get_capability().clone());
        }
        for root_id in MACHINE_ROOTS {
            self.machines.push(self.start_machine(root_id).await?);
        }
        let process = self.machines[0].create_process(&mut self.grid.fork_generator());
        process.create_initial_tree().await?;
        let [first, second] = [0, 1].map(|index| &self.machines[MOUNT_COUNT + index].commands);
        for name in [SHARED_NAME, COUNTER_NAME] {
            second.link_entry((&first.root, name), (&second.root, name)).await?;
        }
        Ok(())
    }

    /// Runs a series of programs or commands on the machine `index`.
    async fn run_worker(&self, index: usize, may_outlast_leases: bool) {
        let (machine, mix, mut random) =
            (&self.machines[index], self.plan.mix, self.grid.fork_generator());
        let run_series = async {
            for _ in 0..PROGRAMS_PER_ROUND {
                let is_late = may_outlast_leases && random.generate_bool(8);
                sleep(if is_late { LEASE_EXPIRY_DELAY } else { random.generate_delay(60) }).await;
                if index < MOUNT_COUNT {
                    machine.create_process(&mut random).run_program(mix).await;
                } else if mix.uses_whole_tree() || mix == Mix::Saves {
                    // The history has the failure.
                    let _ = Box::pin(machine.commands.run_command(mix, &mut random)).await;
                }
            }
        };
        machine.run_until_killed(run_series).await;
    }

    async fn run_round(&mut self, round_index: usize) -> anyhow::Result<()> {
        let (grid, mut random) = (&self.grid, self.grid.fork_generator());
        let fault_count = if self.plan.has_faults { random.generate_in(1..=2) } else { 0 };
        let faults =
            (0..fault_count).map(|_| inject_fault(grid, &self.machines, grid.fork_generator()));
        let may_outlast_leases = self.plan.has_faults && random.generate_bool(50);
        let workers = WORKER_MACHINES.map(|index| self.run_worker(index, may_outlast_leases));
        let snapshots = (0..SNAPSHOTS_PER_ROUND).filter(|_| self.plan.has_snapshots).map(|index| {
            let name = format!("{round_index}-{index}");
            self.snapshots.create_concurrent_snapshot(grid, name, grid.fork_generator())
        });
        let interrupt_submission = async {
            self.plan.has_forwarding_faults.then_some(())?;
            self.forwarding.interrupt_submission(grid, &self.machines, grid.fork_generator()).await
        };
        let (faults, _, _, forwarding_fault) =
            join4(join_all(faults), join_all(workers), join_all(snapshots), interrupt_submission)
                .await;
        self.forwarding_fault_count += usize::from(forwarding_fault.is_some());
        self.faults.extend(faults.into_iter().chain(forwarding_fault));
        for (index, root_id) in MACHINE_ROOTS.into_iter().enumerate() {
            if !self.machines[index].process.is_alive() {
                self.machines[index] = self.start_machine(root_id).await?;
            }
        }
        for machine in &self.machines[..ROOTS.len()] {
            machine.create_process(&mut random).read_tree().await;
        }
        Ok(())
    }

    pub(super) async fn run_workload(&mut self) -> anyhow::Result<()> {
        self.create_trees().await?;
        let conditions =
            if self.plan.has_faults { Conditions::Faulty } else { Conditions::Concurrent };
        self.recorder.set_conditions(conditions);
        for round_index in 0..ROUND_COUNT {
            Box::pin(self.run_round(round_index)).await?;
        }
        sleep(RECOVERY_DELAY).await;
        if self.plan.has_snapshots {
            Box::pin(self.snapshots.create_sequential_snapshot(&self.grid, &self.roots)).await?;
        }
        tracing::info!("running sequentially");
        self.recorder.set_conditions(Conditions::Sequential);
        for index in 0..self.machines.len() {
            self.run_worker(index, false).await;
        }
        Ok(())
    }

    /// Reads everything through new clients, and compares it with the servers' files.
    pub(super) async fn audit_grid(&mut self) -> anyhow::Result<()> {
        expire_creations(&self.grid);
        sleep(COLLECTION_DELAY).await;
        let mut auditors = Vec::new();
        for root_id in ROOTS {
            let auditor = self.start_machine(root_id).await?;
            auditor.create_process(&mut self.grid.fork_generator()).read_tree().await;
            auditors.push(auditor.commands);
        }
        let roots: Vec<_> = auditors.iter().map(|auditor| auditor.root.1.clone()).collect();
        let mut trash = check_ownership(&self.grid, &roots).await?;
        for auditor in &auditors {
            record_trash(auditor).await?;
        }
        // Only an entry that was unconfirmed before a period may outlast it, and it must then be confirmed.
        loop {
            self.grid.get_wall_clock().advance_time(DirectoryOptions::default().trash_retention);
            sleep(2 * COLLECTION_DELAY).await;
            let remaining = check_ownership(&self.grid, &roots).await?;
            let is_restamped = |(path, is_unconfirmed): (_, &bool)| {
                trash.get(path) == Some(&true) && !is_unconfirmed
            };
            anyhow::ensure!(
                remaining.iter().all(is_restamped),
                "audit: expired trash is not purged: {remaining:?}"
            );
            if remaining.is_empty() {
                break;
            }
            trash = remaining;
        }
        let exit_errors = self.grid.take_exit_errors();
        anyhow::ensure!(exit_errors.is_empty(), "servers have exited: {exit_errors:?}");
        if self.plan.has_snapshots {
            self.checked_snapshot_count =
                Box::pin(self.snapshots.check_snapshots(&self.grid, &self.roots)).await?;
        }
        Ok(())
    }
}
