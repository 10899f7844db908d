//! The write-ahead log: a preallocated ring of checksummed batches, with group commit.

mod batch;
mod deferred;
mod durability;
mod end_record;
mod file_list;
mod growth;
mod recovery;
mod replayed_prefix;
mod scanner;
mod superblock;
mod write_stamp;
mod zero_fill;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use batch::{Batch, PendingEntry, Ring};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use deferred::DeferredEntries;
pub(crate) use deferred::EntryWrites;
use end_record::EndRecord;
pub use end_record::is_log_end_current;
use file_list::EarlierFiles;
use parking_lot::Mutex;
pub use recovery::LOG_PATH;
pub(crate) use recovery::Replayed;
use replayed_prefix::ReplayedPrefix;
use superblock::Superblock;
use tokio::sync::Notify;
use truckee_format::{FileId, encode_to_vec};

use crate::block::BlockPointer;
use crate::counter::Counter;
use crate::direct_writer::RecentActivity;
use crate::disk::{Disk, DiskFile, SECTOR_BYTES};
use crate::error::check_limit;
use crate::reader::IoMode;
use crate::share::{Entry, LoggedEntry};
use crate::{Result, StoreError};

/// A batch takes no further entry once that would grow it past this size.
const TARGET_BATCH_BYTES: usize = 4 << 20;

/// No log reaches this offset or position. Recovery rejects more, so that no sum overflows.
const MAX_STORED_COUNTER: u64 = 1 << 63;

/// The sequence number of a mutation. The mutations of one share become durable in ascending order.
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
    /// The position after the highest in this batch and all earlier ones.
    end_position: LogPosition,
}

struct LogState {
    superblock: Superblock,
    replayed_prefix: ReplayedPrefix,
    next_position: LogPosition,
    /// No commit starts for the entries after this position alone.
    requested_position: LogPosition,
    deferred: DeferredEntries,
    pending: VecDeque<Batch>,
    is_writing_batch: bool,
    /// The position after the highest durable one.
    end_position: LogPosition,
    /// The stream offset of the next batch.
    end_offset: u64,
    /// No write that has started ends after this stream offset.
    claimed_offset: u64,
    /// The length of ring for which the file has been extended since the store was opened.
    allocated_ring_bytes: u64,
    /// The ring's space before this stream offset needs no zeros.
    zeroed_offset: u64,
    /// The stream offset of the write of zeros that is in flight.
    zero_fill_offset: Option<u64>,
    /// No write may end after this stream offset, because the ring is being lengthened.
    lap_end_offset: Option<u64>,
    written: VecDeque<WrittenBatch>,
    /// The file list of the next batch.
    earlier_files: EarlierFiles,
    lacks_mark: bool,
    is_mark_requested: bool,
}

impl LogState {
    fn new(superblock: Superblock) -> Self {
        Self {
            superblock,
            replayed_prefix: ReplayedPrefix::new(superblock.min_next_position),
            next_position: superblock.min_next_position,
            requested_position: LogPosition::default(),
            deferred: DeferredEntries::default(),
            pending: VecDeque::new(),
            is_writing_batch: false,
            end_position: superblock.min_next_position,
            end_offset: superblock.start_offset,
            claimed_offset: 0,
            allocated_ring_bytes: 0,
            zeroed_offset: 0,
            zero_fill_offset: None,
            lap_end_offset: None,
            written: VecDeque::new(),
            earlier_files: EarlierFiles::new(superblock.start_offset),
            lacks_mark: false,
            is_mark_requested: false,
        }
    }

    fn get_written_bytes(&self) -> u64 {
        self.end_offset - self.superblock.start_offset
    }

    fn get_free_bytes(&self) -> u64 {
        let end_offset = self.superblock.start_offset + self.superblock.ring_bytes;
        end_offset.min(self.lap_end_offset.unwrap_or(u64::MAX)) - self.end_offset
    }

    /// Records the start of a write of `byte_count` bytes at the end offset.
    fn claim_bytes(&mut self, byte_count: usize) {
        self.claimed_offset = self.claimed_offset.max(self.end_offset + byte_count as u64);
    }

    /// Returns whether the ring has room for `batch` and the shortest end mark.
    fn has_room_for(&self, batch: &Batch) -> bool {
        let list_bytes = self.earlier_files.get_encoded_bytes().next_multiple_of(SECTOR_BYTES);
        (batch.get_max_bytes() + list_bytes + SECTOR_BYTES) as u64 <= self.get_free_bytes()
    }

    fn encode_end_mark(&self, ring: &Ring) -> Bytes {
        let (offset, position) = (self.end_offset, self.end_position);
        ring.encode_end_mark(offset, position, &self.earlier_files, self.get_free_bytes())
    }

    /// Adds `entry`, which takes `entry_bytes`, to the last pending batch or to a new one.
    fn push_pending(&mut self, entry_bytes: usize, entry: PendingEntry) {
        let max_bytes = TARGET_BATCH_BYTES.min(self.superblock.ring_bytes as usize / 2);
        let has_room =
            |batch: &Batch| !batch.is_closed && batch.get_max_bytes() + entry_bytes <= max_bytes;
        if !self.pending.back().is_some_and(has_room) {
            self.pending.push_back(Batch::default());
        }
        self.pending.back_mut().expect("a batch is pending").push_entry(entry, entry_bytes);
    }

    fn can_write_batch(&self) -> bool {
        self.pending.front().is_some_and(|batch| {
            batch.list_positions().next() <= Some(self.requested_position)
                && self.has_room_for(batch)
        })
    }
}

pub(crate) struct Log {
    file: Arc<dyn DiskFile>,
    /// A second descriptor of the log file. Linux reports a writeback error once per descriptor,
    /// so a superblock sync cannot consume the error that a group commit must see.
    superblock_file: Mutex<Arc<dyn DiskFile>>,
    /// It is set by replay, unless the disk has no space for it.
    end_record: OnceLock<Arc<EndRecord>>,
    state: Mutex<LogState>,
    durable_position: AtomicU64,
    failure: OnceLock<StoreError>,
    /// Wakes the group commit loop.
    pub work_added: Notify,
    /// Wakes the loop of direct writes.
    pub entry_deferred: Notify,
    /// Proposals whose records are all in the log.
    pub small_edits: RecentActivity,
    /// Wakes all waiters when the durable position advances, an end mark is durable or the log fails.
    durability_changed: Notify,
    zero_fill_requested: Notify,
    zero_fill_finished: Notify,
    pub written_bytes: AtomicU64,
    pub commit_count: AtomicU64,
    /// The corrupt log batches, superblocks and blocks that the store has read since it was opened.
    pub failed_checksum_count: Counter,
}

impl Log {
    fn new(
        file: Arc<dyn DiskFile>,
        superblock_file: Arc<dyn DiskFile>,
        superblock: Superblock,
    ) -> Self {
        Self {
            file,
            superblock_file: Mutex::new(superblock_file),
            end_record: OnceLock::new(),
            state: Mutex::new(LogState::new(superblock)),
            durable_position: AtomicU64::new(0),
            failure: OnceLock::new(),
            work_added: Notify::new(),
            entry_deferred: Notify::new(),
            small_edits: RecentActivity::default(),
            durability_changed: Notify::new(),
            zero_fill_requested: Notify::new(),
            zero_fill_finished: Notify::new(),
            written_bytes: AtomicU64::new(0),
            commit_count: AtomicU64::new(0),
            failed_checksum_count: Counter::default(),
        }
    }

    fn build_ring(&self, state: &LogState) -> Ring {
        let Superblock { ring_bytes, ring_origin, salt, .. } = state.superblock;
        Ring { file: self.file.clone(), capacity_bytes: ring_bytes, origin: ring_origin, salt }
    }

    /// Queues `logged` for the next group commit. Returns its position.
    pub fn append_entry(&self, file_id: FileId, logged: LoggedEntry) -> Result<LogPosition> {
        self.check_health()?;
        let mut entry = PendingEntry { position: LogPosition::default(), file_id, logged };
        let (entry_bytes, starts_commit) =
            (entry.measure_bytes(), entry.logged.entry.starts_commit());
        let mut state = self.state.lock();
        let (position, max_bytes) = (state.next_position, state.superblock.ring_bytes as usize / 2);
        check_limit("the log entry's byte count", entry_bytes as u64, max_bytes)?;
        (entry.position, state.next_position.0) = (position, position.0 + 1);
        let Some(entry) = state.deferred.defer_entry(entry) else {
            self.entry_deferred.notify_one();
            return Ok(position);
        };
        if matches!(entry.logged.entry, Entry::Accept { staging_id: None, .. }) {
            self.small_edits.record_request();
        }
        state.push_pending(entry_bytes, entry);
        drop(state);
        if starts_commit {
            self.request_commit(position);
        }
        Ok(position)
    }

    /// Has the group commit loop make the entries up to `position` durable.
    pub fn request_commit(&self, position: LogPosition) {
        let mut state = self.state.lock();
        let wakes_loop = position > state.requested_position && !state.can_write_batch();
        state.requested_position = state.requested_position.max(position);
        drop(state);
        if wakes_loop {
            self.work_added.notify_one();
        }
    }

    pub fn get_last_position(&self) -> LogPosition {
        self.state.lock().next_position.get_previous()
    }

    /// Ends the current batch, so that replay can start after it. Returns its last position.
    pub fn close_batch(&self) -> LogPosition {
        let mut state = self.state.lock();
        if let Some(batch) = state.pending.back_mut() {
            batch.is_closed = true;
        }
        state.next_position.get_previous()
    }

    pub fn has_commit_work(&self) -> bool {
        let state = self.state.lock();
        state.can_write_batch() || state.is_mark_requested
    }

    /// Removes the next batch if it can be written now. Returns it with its stream offset, its
    /// file list and the ring.
    fn take_batch(&self) -> Option<(Batch, u64, Vec<u8>, Ring)> {
        let mut state = self.state.lock();
        if !state.can_write_batch() {
            return None;
        }
        let (mut batch, file_list) =
            (state.pending.pop_front()?, encode_to_vec(&state.earlier_files));
        batch.end_position = batch.end_position.max(state.end_position);
        state.is_writing_batch = true;
        let max_bytes = (batch.get_max_bytes() + file_list.len()).next_multiple_of(SECTOR_BYTES);
        state.claim_bytes(max_bytes);
        Some((batch, state.end_offset, file_list, self.build_ring(&state)))
    }

    fn record_commit(&self, batch: WrittenBatch, file_ids: impl Iterator<Item = FileId>) {
        let state = &mut *self.state.lock();
        state.earlier_files.add_batch(state.end_offset..batch.end_offset, file_ids);
        self.written_bytes.fetch_add(batch.end_offset - state.end_offset, Ordering::Relaxed);
        self.commit_count.fetch_add(1, Ordering::Relaxed);
        state.end_offset = batch.end_offset;
        state.written.push_back(batch);
        state.is_writing_batch = false;
        state.lacks_mark = true;
        state.is_mark_requested = false;
        if state.plan_zero_fill().is_some() {
            self.zero_fill_requested.notify_one();
        }
    }

    /// Returns the stream offset and the bytes of the end mark, and the ring, if one is requested.
    fn take_mark_request(&self) -> Option<(u64, Bytes, Ring)> {
        let mut state = self.state.lock();
        if !std::mem::take(&mut state.is_mark_requested) {
            return None;
        }
        let ring = self.build_ring(&state);
        let end_mark = state.encode_end_mark(&ring);
        state.claim_bytes(end_mark.len());
        Some((state.end_offset, end_mark, ring))
    }

    /// Writes and syncs batches until none is requested or the ring is full.
    ///
    /// Only one call runs at a time. `on_commit` runs after each batch has become durable.
    pub async fn commit_batches(
        &self,
        disk: &dyn Disk,
        mode: IoMode,
        on_commit: impl Fn(),
    ) -> Result<()> {
        self.check_health()?;
        while let Some((batch, offset, file_list, ring)) = self.take_batch() {
            let (header, bytes) = batch.encode_at(offset, &file_list, ring.salt);
            let (end_offset, end_position) =
                (offset + bytes.len() as u64, header.get_end_position());
            self.wait_for_zero_fill().await;
            self.require_success(ring.commit_bytes(disk, offset, bytes.into(), mode).await)?;
            if let Some(record) = self.end_record.get() {
                self.require_success(record.record_offset(disk, end_offset, mode).await)?;
            }
            self.record_commit(WrittenBatch { end_offset, end_position }, batch.list_file_ids());
            self.check_health()?;
            self.publish_durable(end_position, |position| batch.contains_position(position));
            on_commit();
        }
        let Some((offset, end_mark, ring)) = self.take_mark_request() else { return Ok(()) };
        self.wait_for_zero_fill().await;
        self.require_success(ring.commit_bytes(disk, offset, end_mark, mode).await)?;
        self.state.lock().lacks_mark = false;
        self.durability_changed.notify_waiters();
        Ok(())
    }

    /// Waits until an end mark or another batch follows the last batch.
    pub async fn write_end_mark(&self) -> Result<()> {
        let changed = self.durability_changed.notified();
        self.check_health()?;
        if self.state.lock().lacks_mark {
            self.request_flush();
            changed.await;
        }
        self.check_health()
    }

    /// Has the pending entries committed, or else the end mark written. Returns whether either was
    /// needed.
    pub fn request_flush(&self) -> bool {
        let mut state = self.state.lock();
        state.requested_position = state.next_position.get_previous();
        state.is_mark_requested = state.lacks_mark && !state.can_write_batch();
        let is_needed = state.lacks_mark || state.requested_position > self.get_durable_position();
        if is_needed {
            self.work_added.notify_one();
        }
        is_needed
    }

    /// Durably makes `checkpoint` replace the entries up to `position`. Blocks.
    ///
    /// Those that are still pending become durable through the checkpoint. A batch that also has a later
    /// entry stays in the log, and replay skips the replaced ones.
    pub fn install_checkpoint(
        &self,
        position: LogPosition,
        checkpoint: BlockPointer,
        lost_tile_count: u64,
    ) -> Result<()> {
        self.check_health()?;
        let mut state = self.state.lock();
        let count =
            state.written.partition_point(|batch| batch.end_position.get_previous() <= position);
        let mut superblock =
            Superblock { checkpoint: Some(checkpoint), lost_tile_count, ..state.superblock };
        superblock.min_next_position =
            superblock.min_next_position.max(LogPosition(position.0 + 1));
        if let Some(last_index) = count.checked_sub(1) {
            superblock.start_offset = state.written[last_index].end_offset;
        }
        state.extend_ring(&mut superblock);
        drop(state);
        self.require_success(superblock.write_to(&**self.superblock_file.lock()))?;
        self.check_health()?;
        let mut state = self.state.lock();
        (state.superblock, state.lap_end_offset) = (superblock, None);
        state.written.drain(..count);
        state.pending.retain(|batch| batch.end_position.get_previous() > position);
        drop(state);
        self.publish_durable(LogPosition(position.0 + 1), |deferred| deferred <= position);
        self.work_added.notify_one();
        Ok(())
    }

    pub fn get_checkpoint(&self) -> Option<BlockPointer> {
        self.state.lock().superblock.checkpoint
    }

    /// Returns the number of damaged tiles whose subtrees are still allocated.
    pub fn get_lost_tile_count(&self) -> u64 {
        self.state.lock().superblock.lost_tile_count
    }

    /// Returns whether both copies of the superblock are valid. Blocks.
    pub fn verify_superblocks(&self) -> Result<bool> {
        // A concurrent write would look like a corrupt copy.
        let copies = Superblock::read_copies(&**self.superblock_file.lock())?;
        Ok(self.record_corrupt_superblocks(&copies) == 0)
    }

    /// Adds the invalid `copies` to `failed_checksum_count`, and returns their number.
    fn record_corrupt_superblocks(&self, copies: &[Option<Superblock>]) -> u64 {
        let corrupt_count = copies.iter().filter(|copy| copy.is_none()).count() as u64;
        self.failed_checksum_count.add_amount(corrupt_count);
        corrupt_count
    }

    pub fn get_data_file_bytes(&self) -> u64 {
        self.state.lock().superblock.data_file_bytes
    }

    /// Returns the bytes of the written and pending batches.
    pub fn get_used_bytes(&self) -> u64 {
        let state = self.state.lock();
        let pending_bytes: usize = state.pending.iter().map(Batch::get_max_bytes).sum();
        state.get_written_bytes() + pending_bytes as u64
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        self.state.lock().superblock.ring_bytes
    }

    /// Returns the position before which every created share has lost state.
    pub fn get_lost_before(&self) -> LogPosition {
        self.state.lock().superblock.lost_before
    }
}
