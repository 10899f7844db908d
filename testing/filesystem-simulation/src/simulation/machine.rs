//! A client machine, which runs a mount or commands until it is killed.

use std::path::Path;
use std::sync::Arc;

use tokio_util::sync::CancellationToken;
use truckee_client::Capability;
use truckee_directory::{Directories, DirectoryOptions};
use truckee_format::PublicKey;
use truckee_mount::{LockKind, MountOptions, ThreadId, Volume};
use truckee_testkit::{SimulatedGrid, WallClock};

use super::commands::CommandClient;
use super::kernel::{SimulatedKernel, Superblock};
use super::system_calls::SystemCalls;
use crate::checker::Id;
use crate::workload::{Client, Process, Random, Recorder};

pub(super) struct Machine {
    pub(super) process: truckee_testkit::Process,
    pub(super) key: PublicKey,
    pub(super) commands: CommandClient,
    client: Arc<Client>,
    pub(super) superblock: Arc<Superblock>,
    killed: CancellationToken,
}

impl Machine {
    /// Starts a client of `grid`, and mounts the root directory `root_id` as the command does.
    pub(super) async fn start(
        grid: &SimulatedGrid,
        recorder: &Recorder,
        root: (Id, &Capability),
        recovery_directory: &Path,
    ) -> anyhow::Result<Self> {
        Self::start_with_pins(grid, recorder, root, recovery_directory, false).await
    }

    /// Like [`Self::start`], with `--pin` if `pins_open_files`.
    pub(super) async fn start_with_pins(
        grid: &SimulatedGrid,
        recorder: &Recorder,
        (root_id, capability): (Id, &Capability),
        recovery_directory: &Path,
        pins_open_files: bool,
    ) -> anyhow::Result<Self> {
        let grid_client = grid.create_client();
        let clock = grid.get_wall_clock().clone();
        let clock = Arc::new(move || clock.get_time());
        // Half of the mounts use cache leases.
        let client = (*grid_client)
            .clone()
            .with_read_leases(grid_client.key.get_public_key().0[0].is_multiple_of(2));
        let directories = Directories::with_clock(client, DirectoryOptions::default(), clock);
        let root = directories.open_root(capability).await?;
        let options = MountOptions {
            recovery_directory: recovery_directory.into(),
            pins_open_files,
            is_read_only: false,
            allows_other_users: false,
            hides_versions: false,
        };
        let kernel = Arc::<SimulatedKernel>::default();
        let volume = Volume::new(root.clone(), "/mount".into(), options, kernel.clone());
        let key = grid_client.key.get_public_key();
        let (process, killed) = (grid_client.process, CancellationToken::new());
        let (collector, kill_guard) =
            (root.clone().run_trash_collector(), killed.clone().drop_guard());
        process.spawn_task(async move {
            let _kill_guard = kill_guard;
            collector.await;
        });
        let client = Client::new(recorder, root_id);
        let commands = CommandClient {
            id: client.get_id(),
            recorder: recorder.clone(),
            root: (root_id, root),
        };
        let superblock = Arc::new(Superblock::new(volume.into(), kernel));
        Ok(Self { process, key, commands, client, superblock, killed })
    }

    pub(super) fn create_process(&self, random: &mut Random) -> Process<SystemCalls> {
        let caller = ThreadId(self.commands.recorder.allocate_number());
        let lock_kind =
            if self.commands.id.is_multiple_of(2) { LockKind::Flock } else { LockKind::Posix };
        let file_system = SystemCalls { superblock: self.superblock.clone(), caller, lock_kind };
        Process { file_system, client: self.client.clone(), random: random.fork_generator() }
    }

    /// Runs `future` while the machine is not paused, until it completes or the machine is killed.
    pub(super) async fn run_until_killed(&self, future: impl Future<Output = ()>) {
        self.killed.run_until_cancelled(self.process.guard_future(future)).await;
    }
}
