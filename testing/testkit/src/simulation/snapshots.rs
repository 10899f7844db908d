//! The workload's operations on the grid's snapshots, and the checks of the versions that those show.
//!
//! The checker verifies their bytes.

use anyhow::{Context, Result, bail, ensure};
use truckee_checker::{Action, Level, Write, WriteOutcome};
use truckee_client::Error;
use truckee_manager::SnapshotError;

use super::workload::RecordedFile;
use super::{Event, Profile, World};
use crate::Random;

/// The version that stands for a deletion, which follows every other one.
const DELETED_VERSION: u64 = u64::MAX;

/// One call of `create_snapshot`. Times are those of the history.
#[derive(Default)]
pub(super) struct GridSnapshot {
    start_time: u64,
    /// When the call succeeded, and the number of servers that had not confirmed it.
    result: Option<(u64, usize)>,
    may_be_deleted: bool,
    reads: Vec<SnapshotRead>,
}

struct SnapshotRead {
    file_index: usize,
    version: u64,
}

impl World {
    /// Returns `None` for an error that the plan's faults or the other clients explain.
    fn filter_snapshot_error<T>(&self, result: Result<T, SnapshotError>) -> Result<Option<T>> {
        match result {
            Ok(value) => Ok(Some(value)),
            Err(_) if self.get_level() == Level::Integrity => Ok(None),
            Err(error @ (SnapshotError::Invalid(_) | SnapshotError::NotFound(_))) => {
                bail!("unexpected error for a snapshot: {error}")
            }
            Err(error) if self.plan.profile == Profile::Tolerable => {
                bail!("failed under tolerable faults: {error}")
            }
            Err(_) => Ok(None),
        }
    }

    async fn create_grid_snapshot(&self) -> Result<()> {
        let index = {
            let snapshots = &mut self.state.lock().grid_snapshots;
            snapshots.push(GridSnapshot { start_time: self.advance_clock(), ..Default::default() });
            snapshots.len() - 1
        };
        tracing::info!(index, "creating a snapshot");
        let result = self.grid.create_manager().0.create_snapshot(&index.to_string()).await;
        tracing::info!(index, ?result, "created a snapshot");
        if let Some(unconfirmed_servers) = self.filter_snapshot_error(result)? {
            self.count_event(Event::SnapshotCreated);
            self.state.lock().grid_snapshots[index].result =
                Some((self.advance_clock(), unconfirmed_servers.len()));
        }
        Ok(())
    }

    async fn delete_grid_snapshot(&self, index: usize) -> Result<()> {
        self.state.lock().grid_snapshots[index].may_be_deleted = true;
        tracing::info!(index, "deleting a snapshot");
        let result = self.grid.create_manager().0.delete_snapshot(&index.to_string()).await;
        if self.filter_snapshot_error(result)?.is_some() {
            self.count_event(Event::SnapshotDeleted);
        }
        Ok(())
    }

    /// Returns the indexes of the snapshots that must exist.
    fn list_grid_snapshots(&self) -> Vec<usize> {
        let snapshots = &self.state.lock().grid_snapshots;
        let must_exist = |it: &GridSnapshot| it.result.is_some() && !it.may_be_deleted;
        (0..snapshots.len()).filter(|index| must_exist(&snapshots[*index])).collect()
    }

    /// Checks that each read of a snapshot has the earlier writes and lacks the later ones, and that all
    /// reads agree.
    pub(super) fn check_snapshot_reads(&self) -> Result<()> {
        if self.get_level() == Level::Integrity {
            return Ok(());
        }
        let history = self.build_history();
        for (index, snapshot) in self.state.lock().grid_snapshots.iter().enumerate() {
            let Some((end_time, unconfirmed_count)) = snapshot.result else { continue };
            for &SnapshotRead { file_index, version: shown } in &snapshot.reads {
                let has_cutoff = unconfirmed_count + self.plan.encoding.tolerated_liars()
                    < self.files[file_index].quorums.read.into();
                let reads = snapshot.reads.iter().filter(|read| read.file_index == file_index);
                let highest = reads.map(|read| read.version).max().unwrap_or(shown);
                let prefix = format!("snapshot {index} shows version {shown} of file {file_index}");
                ensure!(shown == highest, "{prefix}, and also {highest}");
                for operation in history.operations.iter().filter(|it| it.file == file_index as u64)
                {
                    let Action::Write(Write {
                        outcome: WriteOutcome::Acknowledged { version, .. },
                        ..
                    }) = operation.action
                    else {
                        continue;
                    };
                    if operation.end_ns < snapshot.start_time {
                        ensure!(version <= shown, "{prefix}, and lacks the earlier {version}");
                    } else if has_cutoff && operation.start_ns > end_time {
                        ensure!(version > shown, "{prefix}, and has the later {version}");
                    }
                }
            }
        }
        Ok(())
    }
}

impl RecordedFile<'_> {
    /// Reads the file in the snapshot `index`. The outer error is one that no fault should cause.
    async fn read_snapshot(&self, index: usize) -> Result<Result<(), Error>> {
        let world = self.get_world();
        let (start_time, length) = (world.advance_clock(), world.plan.hot_bytes.min(48 << 10));
        tracing::info!(index, start_time, "reading a snapshot");
        let capability = self.file.get_capability();
        let read_capability = capability.to_read().context("the file has a write capability")?;
        let result = async {
            let client = self.get_client().open_snapshot(&index.to_string()).await?;
            let is_undecided = match client.open_file(&read_capability).await {
                Err(Error::Unavailable(cause)) if cause.has_undecided_snapshot_write() => true,
                result => result.map(|_| false)?,
            };
            if is_undecided {
                self.record_possible_empty_version();
            }
            let file = client.open_file(capability).await?;
            if is_undecided {
                world.count_event(Event::SnapshotWriteDecided);
            }
            file.read(0, length).await
        };
        let result = result.await;
        let is_scratch = world.plan.scratch_file_index == Some(self.index);
        let version = match result {
            Ok(read) if is_scratch => {
                bail!("snapshot {index} shows version {} of the scratch file", read.version)
            }
            Err(Error::NotInSnapshot { .. }) if is_scratch => {
                world.count_event(Event::ScratchFileOmitted);
                return Ok(Ok(()));
            }
            _ if world.state.lock().grid_snapshots[index].may_be_deleted => return Ok(Ok(())),
            Ok(read) => {
                let version = read.version;
                self.record_read(0, length, Some(version), async { Ok(read) }).await??;
                version.0
            }
            Err(Error::Deleted) if !is_scratch => DELETED_VERSION,
            Err(error) if world.get_level() == Level::Integrity => return Ok(Err(error)),
            result @ Err(Error::Unavailable(_)) => {
                world.check_availability(&result)?;
                return Ok(result.map(drop));
            }
            Err(error) => bail!("unexpected error for snapshot {index}: {error}"),
        };
        world.count_event(Event::SnapshotRead);
        let read = SnapshotRead { file_index: self.index, version };
        world.state.lock().grid_snapshots[index].reads.push(read);
        Ok(Ok(()))
    }

    pub(super) async fn run_snapshot_operation(&self, random: &mut Random) -> Result<()> {
        let world = self.get_world();
        match (random.find_item(&world.list_grid_snapshots()), random.generate_index(10)) {
            (None, _) | (_, 0..3) => world.create_grid_snapshot().await,
            (Some(index), 3) => world.delete_grid_snapshot(index).await,
            (Some(index), _) => self.read_snapshot(index).await.map(drop),
        }
    }

    /// Checks that no write has changed whether the file is a scratch file, and reads it in every
    /// snapshot that must exist.
    pub(super) async fn check_snapshots(&self) -> Result<()> {
        let is_scratch = self.get_world().plan.scratch_file_index == Some(self.index);
        ensure!(
            self.file.is_scratch() == is_scratch,
            "file {}: expected is_scratch = {is_scratch} in its latest root",
            self.index
        );
        for index in self.get_world().list_grid_snapshots() {
            let result = self.read_snapshot(index).await?;
            result.with_context(|| format!("reading snapshot {index} after the faults"))?;
        }
        Ok(())
    }
}
