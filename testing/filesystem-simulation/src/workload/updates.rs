//! Makes and records the changes of files, each from `open` until `fsync` or `close`.

use std::time::Duration;

use rustix::fs::OFlags;
use rustix::io::Errno;
use tokio::sync::Mutex;

use super::blocks::{BLOCK_BYTES, decode_blocks};
use super::calls::{Descriptor, READ_BYTES};
use super::{FileSystem, Process, Result, classify_result, encode_blocks};
use crate::checker::{Block, Call, Change, Id, Kind, Name, Outcome, Refusal};

/// It exceeds the delay after which a mount commits in the background.
const SLOW_WRITER_DELAY: Duration = Duration::from_millis(1200);

#[derive(Default)]
struct UpdateState {
    update_count: u64,
    /// Whether the mount may still buffer an update whose outcome is unknown.
    is_dirty: bool,
}

/// One mount's updates of one file. They take turns, because processes on a mount share a buffer, so
/// the `fsync` of one would commit a part of another's update.
#[derive(Default)]
pub(super) struct LocalFile(Mutex<UpdateState>);

impl LocalFile {
    /// Returns a number that each update changes, or `None` if the mount may buffer an update.
    pub(super) fn get_clean_generation(&self) -> Option<u64> {
        self.0.try_lock().ok().filter(|state| !state.is_dirty).map(|state| state.update_count)
    }
}

impl<F: FileSystem> Process<F> {
    fn begin_update(&self, descriptor: Id, change: &Change) -> Id {
        let call = Call::Update(descriptor, change.clone());
        self.client.recorder.begin_operation(self.client.id, call)
    }

    fn finish_update(&self, id: Id, change: &Change, outcome: Outcome, state: &mut UpdateState) {
        state.update_count += 1;
        match outcome {
            Outcome::Unknown => state.is_dirty = true,
            Outcome::Done if !matches!(change, Change::SetMode(_)) => state.is_dirty = false,
            _ => {}
        }
        self.client.recorder.finish_operation(id, outcome);
    }

    async fn sleep_randomly(&mut self) {
        let is_slow = self.random.generate_bool(5);
        let delay = if is_slow { SLOW_WRITER_DELAY } else { self.random.generate_delay(20) };
        self.file_system.sleep_for(delay).await;
    }

    async fn write_block(&self, file: &F::File, index: usize, block: Block) -> Result<()> {
        let offset = (index * BLOCK_BYTES) as u64;
        self.file_system.write_file(file, offset, encode_blocks(&[block])).await
    }

    /// Makes the calls of an update between `open` and `fsync`.
    async fn write_change(&mut self, file: &F::File, change: &Change) -> Result<()> {
        match *change {
            Change::Write(index, block) => self.write_block(file, index, block).await,
            Change::Append(block) | Change::Increment(_, block) => {
                self.write_block(file, 0, block).await
            }
            Change::Truncate(block_count) => {
                self.file_system.truncate_file(file, (block_count * BLOCK_BYTES) as u64).await
            }
            Change::Rewrite(ref blocks) => {
                for (index, block) in blocks.iter().enumerate() {
                    self.sleep_randomly().await;
                    self.write_block(file, index, *block).await?;
                }
                Ok(())
            }
            Change::SetMode(_) => unreachable!("a change of mode opens no file"),
        }
    }

    /// Writes `change` through `file`, commits it with `fsync` or `close`, and closes `file`.
    async fn commit_change(&mut self, file: F::File, change: &Change) -> Outcome {
        let write_result = self.write_change(&file, change).await;
        self.sleep_randomly().await;
        let sync_result = match self.random.generate_bool(50) {
            true => Some(self.file_system.sync_file(&file).await),
            false => None,
        };
        match (write_result, sync_result, self.file_system.close_file(file).await) {
            // A rewrite with a failed write commits nothing either, so the checker accepts no prefix.
            (Err(_), _, _) => classify_result(&write_result, |()| Outcome::Done),
            // An `fsync` also reports another descriptor's drop. After its own, the `close` fails too.
            (_, Some(Ok(())), _) | (_, _, Ok(())) => Outcome::Done,
            (_, Some(Err(Errno::STALE)), _) | (_, _, Err(Errno::STALE)) => {
                Outcome::Refused(Refusal::Dropped)
            }
            (_, _, Err(_)) => Outcome::Unknown,
        }
    }

    pub(super) async fn update_file(&mut self, target: &Descriptor<F>, change: Change) {
        let client = self.client.clone();
        let excludes_renames = F::IS_SHARED_PROCESS && matches!(change, Change::Rewrite(_));
        let _guard = if excludes_renames { Some(client.rewrite_lock.read().await) } else { None };
        let local_file = self.client.get_local_file(target.inode.number);
        let mut state = local_file.0.lock().await;
        let id = self.begin_update(target.id, &change);
        let flags = match change {
            Change::Append(_) => OFlags::WRONLY | OFlags::APPEND,
            Change::Rewrite(_) => OFlags::WRONLY | OFlags::TRUNC,
            _ => OFlags::WRONLY,
        };
        let result = match change {
            Change::SetMode(mode) => {
                self.file_system.set_mode(&target.path, mode).await.map(|()| Outcome::Done)
            }
            _ => match self.file_system.open_file(&target.path, flags).await {
                Ok(file) => Ok(self.commit_change(file, &change).await),
                Err(errno) => Err(errno),
            },
        };
        self.finish_update(id, &change, classify_result(&result, Outcome::clone), &mut state);
    }

    /// Creates a file with one block, and returns its descriptor.
    pub(super) async fn create_file(&mut self, parent: &Descriptor<F>, name: Name) -> Result<Id> {
        let request = |id| self.file_system.create_file(&parent.path, name, id);
        let call = Call::Create((parent.id, name), Kind::File);
        let (descriptor, (file, inode_number)) = self.record_change(call, request).await?;
        let change = Change::Write(0, self.client.recorder.allocate_number());
        self.update_open_file((descriptor, inode_number), file, change).await;
        Ok(descriptor)
    }

    async fn update_open_file(
        &mut self,
        (descriptor, inode_number): (Id, u64),
        file: F::File,
        change: Change,
    ) {
        let local_file = self.client.get_local_file(inode_number);
        let mut state = local_file.0.lock().await;
        let id = self.begin_update(descriptor, &change);
        let outcome = self.commit_change(file, &change).await;
        self.finish_update(id, &change, outcome, &mut state);
    }

    /// Locks `counter`, reads its block and replaces that.
    pub(super) async fn increment_counter(&mut self, counter: &Descriptor<F>) -> Result<()> {
        let (file_system, recorder) = (&self.file_system, self.client.recorder.clone());
        let read_id = recorder.begin_operation(self.client.id, Call::Read(counter.id));
        let result = async {
            let file = file_system.open_file(&counter.path, OFlags::RDWR).await?;
            let read_locked = async {
                file_system.lock_file(&file).await?;
                file_system.read_file(&file, READ_BYTES).await
            };
            match read_locked.await {
                Ok(bytes) => Ok((file, decode_blocks(&bytes))),
                Err(errno) => file_system.close_file(file).await.and(Err(errno)),
            }
        };
        let result = Box::pin(result).await;
        match result {
            // The increment states the value, which may include this mount's buffered increment.
            Ok(_) => recorder.discard_read(read_id),
            Err(_) => {
                recorder.finish_operation(read_id, classify_result(&result, |_| Outcome::Done))
            }
        }
        let (file, blocks) = result?;
        let old_block = blocks.first().copied().unwrap_or_default();
        let change = Change::Increment(old_block, recorder.allocate_number());
        self.update_open_file((counter.id, counter.inode.number), file, change).await;
        Ok(())
    }
}
