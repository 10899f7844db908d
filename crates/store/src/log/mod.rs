//! The write-ahead log: a preallocated ring of checksummed batches, with group commit.

mod batch;
mod recovery;
mod superblock;

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use batch::{Batch, FILE_ID_BYTES, Ring};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
pub(crate) use recovery::Replayed;
use superblock::Superblock;
use tokio::sync::Notify;
use truckee_format::FileId;

use crate::disk::{DiskFile, SECTOR_BYTES};
use crate::error::check_limit;
use crate::{Result, StoreError};

/// A batch takes no further entry once that would grow it past this size.
const TARGET_BATCH_BYTES: usize = 4 << 20;
/// A larger batch takes too long to commit on the event loop.
const MAX_INLINE_COMMIT_BYTES: usize = 256 << 10;

/// No log reaches this offset or position. Recovery rejects more, so that no sum overflows.
const MAX_STORED_COUNTER: u64 = 1 << 63;

/// The sequence number of a mutation. Mutations become durable in ascending order.
///
/// The default position is always durable.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct LogPosition(pub(crate) u64);

impl LogPosition {
    pub(crate) fn get_previous(self) -> Self {
        Self(self.0 - 1)
    }
}

struct WrittenBatch {
    end_offset: u64,
    /// The position after the batch's last entry.
    end_position: LogPosition,
}

struct LogState {
    superblock: Superblock,
    /// The first position that was assigned after this open.
    open_position: LogPosition,
    next_position: LogPosition,
    pending: VecDeque<Batch>,
    /// The stream offset of the next batch.
    end_offset: u64,
    written: VecDeque<WrittenBatch>,
    has_unsynced_mark: bool,
    is_mark_sync_requested: bool,
}

impl LogState {
    fn new(superblock: Superblock) -> Self {
        Self {
            superblock,
            open_position: superblock.min_next_position,
            next_position: superblock.min_next_position,
            pending: VecDeque::new(),
            end_offset: superblock.start_offset,
            written: VecDeque::new(),
            has_unsynced_mark: false,
            is_mark_sync_requested: false,
        }
    }

    fn get_written_bytes(&self) -> u64 {
        self.end_offset - self.superblock.start_offset
    }

    /// Returns whether the ring has room for the first pending batch and an end mark.
    fn can_write_batch(&self) -> bool {
        self.pending.front().is_some_and(|batch| {
            let needed_bytes = (batch.get_max_bytes() + SECTOR_BYTES) as u64;
            self.get_written_bytes() + needed_bytes <= self.superblock.ring_bytes
        })
    }
}

pub(crate) struct Log {
    ring: Ring,
    /// A second descriptor of the log file. Linux reports a writeback error once per descriptor,
    /// so a superblock sync cannot consume the error that a group commit must see.
    superblock_file: Arc<dyn DiskFile>,
    state: Mutex<LogState>,
    durable_position: AtomicU64,
    failure: OnceLock<StoreError>,
    /// Wakes the group commit loop.
    pub work_added: Notify,
    /// Wakes all waiters when the durable position advances or the log fails.
    durability_changed: Notify,
    pub written_bytes: AtomicU64,
    pub commit_count: AtomicU64,
}

impl Log {
    fn new(ring: Ring, superblock_file: Arc<dyn DiskFile>, superblock: Superblock) -> Self {
        Self {
            ring,
            superblock_file,
            state: Mutex::new(LogState::new(superblock)),
            durable_position: AtomicU64::new(0),
            failure: OnceLock::new(),
            work_added: Notify::new(),
            durability_changed: Notify::new(),
            written_bytes: AtomicU64::new(0),
            commit_count: AtomicU64::new(0),
        }
    }

    /// Queues `entry` for the next group commit. Returns its position and length.
    pub fn append_entry(
        &self,
        file_id: FileId,
        entry: &impl BorshSerialize,
    ) -> Result<(LogPosition, usize)> {
        self.check_health()?;
        let entry_bytes = borsh::object_length(entry)? + 2 * FILE_ID_BYTES;
        let max_batch_bytes = self.ring.capacity_bytes as usize / 2;
        check_limit("the log entry's byte count", entry_bytes as u64, max_batch_bytes)?;
        let mut state = self.state.lock();
        let position = state.next_position;
        state.next_position.0 += 1;
        let was_empty = state.pending.is_empty();
        let batch_bytes = state.pending.back().map(|batch| batch.get_max_bytes() + entry_bytes);
        if batch_bytes.is_none_or(|bytes| bytes > TARGET_BATCH_BYTES.min(max_batch_bytes)) {
            state.pending.push_back(Batch::new(position, entry_bytes));
        }
        state.pending.back_mut().expect("a batch is pending").push_entry(file_id, entry);
        drop(state);
        if was_empty {
            self.work_added.notify_one();
        }
        Ok((position, entry_bytes))
    }

    pub fn has_commit_work(&self) -> bool {
        let state = self.state.lock();
        state.can_write_batch() || state.is_mark_sync_requested
    }

    /// Returns whether the pending entries can be committed without blocking for long.
    pub fn is_commit_short(&self) -> bool {
        let pending_bytes: usize = self.state.lock().pending.iter().map(Batch::get_max_bytes).sum();
        pending_bytes <= MAX_INLINE_COMMIT_BYTES && self.ring.file.is_sync_fast()
    }

    /// Writes and syncs batches until none is pending or the ring is full. Blocks.
    ///
    /// Only one call runs at a time. `on_commit` runs after each batch has become durable.
    pub fn commit_batches(&self, on_commit: impl Fn()) -> Result<()> {
        let mut mark = None;
        loop {
            self.check_health()?;
            let mut state = self.state.lock();
            if !state.can_write_batch() {
                break;
            }
            let batch = state.pending.pop_front().expect("can_write_batch found a batch");
            let offset = state.end_offset;
            drop(state);
            let (header, bytes) = batch.encode_at(offset, self.ring.salt);
            self.require_success(self.ring.write_at(offset, &bytes))?;
            self.require_success(self.ring.file.sync_data())?;
            let (end_offset, end_position) =
                (offset + bytes.len() as u64, header.get_end_position());
            let mut state = self.state.lock();
            state.end_offset = end_offset;
            state.written.push_back(WrittenBatch { end_offset, end_position });
            state.has_unsynced_mark = true;
            state.is_mark_sync_requested = false;
            drop(state);
            self.written_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
            self.commit_count.fetch_add(1, Ordering::Relaxed);
            self.check_health()?;
            self.publish_durable(end_position.get_previous());
            on_commit();
            mark = Some((end_offset, end_position));
        }
        if let Some((offset, position)) = mark {
            return self.require_success(self.ring.write_end_mark(offset, position));
        }
        let mut state = self.state.lock();
        (state.has_unsynced_mark, state.is_mark_sync_requested) = (false, false);
        drop(state);
        self.require_success(self.ring.file.sync_data())
    }

    /// Asks the group commit loop to sync the end mark, unless a batch replaces the mark first.
    pub fn request_mark_sync(&self) {
        let mut state = self.state.lock();
        if state.has_unsynced_mark {
            state.is_mark_sync_requested = true;
            self.work_added.notify_one();
        }
    }

    /// Returns whether a written batch lies wholly at or before `position`.
    pub fn can_release(&self, position: LogPosition) -> bool {
        let state = self.state.lock();
        state.written.front().is_some_and(|batch| batch.end_position.get_previous() <= position)
    }

    /// Frees the batches up to `position`, all of whose entries are checkpointed. Blocks.
    pub fn release_through(&self, position: LogPosition) -> Result<()> {
        let state = self.state.lock();
        let count =
            state.written.partition_point(|batch| batch.end_position.get_previous() <= position);
        let Some(last_index) = count.checked_sub(1) else { return Ok(()) };
        let WrittenBatch { end_offset: start_offset, end_position } = state.written[last_index];
        let min_next_position = end_position.max(state.superblock.min_next_position);
        let superblock = Superblock { start_offset, min_next_position, ..state.superblock };
        drop(state);
        self.require_success(superblock.write_to(&*self.superblock_file))?;
        let mut state = self.state.lock();
        state.superblock = superblock;
        state.written.drain(..count);
        self.work_added.notify_one();
        Ok(())
    }

    /// Returns the bytes of the written and pending batches.
    pub fn get_used_bytes(&self) -> u64 {
        let state = self.state.lock();
        let pending_bytes: usize = state.pending.iter().map(Batch::get_max_bytes).sum();
        state.get_written_bytes() + pending_bytes as u64
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        self.ring.capacity_bytes
    }

    /// Returns the first position that was assigned after this open.
    pub fn get_open_position(&self) -> LogPosition {
        self.state.lock().open_position
    }

    /// Returns the position before which every created share has lost state.
    pub fn get_lost_before(&self) -> LogPosition {
        self.state.lock().superblock.lost_before
    }

    pub fn get_durable_position(&self) -> LogPosition {
        LogPosition(self.durable_position.load(Ordering::Acquire))
    }

    fn publish_durable(&self, position: LogPosition) {
        self.durable_position.store(position.0, Ordering::Release);
        self.durability_changed.notify_waiters();
    }

    pub async fn wait_until_durable(&self, position: LogPosition) -> Result<()> {
        loop {
            let changed = self.durability_changed.notified();
            self.check_health()?;
            if position <= self.get_durable_position() {
                return Ok(());
            }
            changed.await;
        }
    }

    pub fn check_health(&self) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    /// Stops the store if `result`, of a sync or a log write, is an error.
    pub fn require_success(&self, result: io::Result<()>) -> Result<()> {
        result.map_err(|error| self.record_failure(StoreError::Failed(Arc::new(error))))
    }

    /// Stops the store. Returns the first failure.
    pub fn record_failure(&self, error: StoreError) -> StoreError {
        let failure = self.failure.get_or_init(|| error).clone();
        self.durability_changed.notify_waiters();
        self.work_added.notify_one();
        failure
    }
}
