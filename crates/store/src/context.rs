//! What all shares of a store have in common: the files, the log, caches and space accounting.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use tokio::time::Instant;
use truckee_format::{FileId, SegmentRange};

use crate::cache::Cache;
use crate::checkpoint::{Catalog, Leaks};
use crate::counter::Counter;
use crate::direct_writer::RecentActivity;
use crate::disk::{Disk, DiskSpace};
use crate::fill::CheckpointProgress;
use crate::group_reader::GroupPart;
use crate::log::Log;
use crate::reader::ReadEpoch;
use crate::space::{AWAITING_CHECKPOINT, ReserveFile, Volume};
use crate::tree::{GroupLeaves, GroupMap};
use crate::{Result, StoreError, StoreOptions};

pub(crate) const RECORD_VOLUME_NAME: &str = "records";
pub(crate) const METADATA_VOLUME_NAME: &str = "metadata";

/// The most disk space that one write may take from the headroom.
const MAX_RESERVE_WRITE_BYTES: u64 = 1 << 20;

/// When the mutations since the last snapshot began, and when their checkpoint is due.
#[derive(Clone, Copy)]
pub(crate) struct Schedule {
    pub first_time: Instant,
    pub due_time: Instant,
}

pub(crate) struct Context {
    pub disk: Arc<dyn Disk>,
    pub options: StoreOptions,
    pub log: Log,
    /// Holds groups, and caches their bytes.
    pub records: Volume<GroupPart>,
    /// Holds blocks, and caches their decoded content.
    pub metadata: Volume<Arc<dyn Any + Send + Sync>>,
    /// The leaf hashes of groups, by address. Readers verify an entry, so it needs no invalidation.
    pub leaf_cache: Cache<GroupLeaves>,
    /// The tables of the latest checkpoint.
    pub catalog: Mutex<Arc<Catalog>>,
    /// Every share guard holds it shared, so that a checkpoint can snapshot all shares at one position.
    pub snapshot_lock: RwLock<()>,
    /// The number of cuts since the store was opened.
    pub generation: AtomicU64,
    /// A checkpoint may be writing the dirty groups of the generations below this one.
    pub frozen_generation: AtomicU64,
    pub read_epoch: Mutex<Arc<ReadEpoch>>,
    /// It is held while a block is repaired in place.
    pub repair_lock: Mutex<()>,
    /// While a search for leaks reads an earlier checkpoint, blocks that are freed below this address
    /// are not reused. It is 0 otherwise.
    pub frozen_metadata_end: Counter,
    /// What a search has found, until a checkpoint has freed it.
    pub leaks: Mutex<Option<Arc<Leaks>>>,
    pub reserve_file: ReserveFile,
    pub schedule: Mutex<Option<Schedule>>,
    pub open_time: Instant,
    /// The lowest result of [`Context::get_used_bytes`] since the log was replayed.
    pub lowest_used_bytes: AtomicU64,
    pub share_count: Counter,
    pub staging_count: Counter,
    pub reader_pin_count: Counter,
    /// The disk space that checkpoints of logged records will need.
    pub reserved_bytes: Counter,
    /// The disk space that the next checkpoint needs for what it writes anew, apart from records.
    pub rewrite_bytes: Counter,
    /// What applying the accepted proposals would add to `rewrite_bytes`.
    pub accepted_rewrite_bytes: Counter,
    /// The tiles that shares with retained versions have copied since the last snapshot.
    pub copied_tile_count: Counter,
    /// An upper bound of the pages in the table of reference counts.
    pub reference_page_count: Counter,
    /// The memory that only a checkpoint releases.
    pub dirty_bytes: Counter,
    /// The runs of records in `dirty_bytes`.
    pub dirty_run_count: Counter,
    pub checkpoint_progress: Mutex<CheckpointProgress>,
    /// The memory of recently replaced versions.
    pub replaced_tree_bytes: Counter,
    /// The records of direct writes whose entries are not committed yet.
    pub unwritten_bytes: Counter,
    pub direct_writes: RecentActivity,
    pub share_cache_bytes: Counter,
    pub blocking_read_count: Counter,
    pub checkpoint_count: Counter,
    pub running_checkpoint_count: Counter,
    /// Whether a write was refused for lack of space since the last tick.
    pub was_disk_full: AtomicBool,
    /// The error of the latest checkpoint.
    pub checkpoint_error: Mutex<Option<StoreError>>,
    /// Each checkpoint that fails for lack of space raises it, and so frees less garbage in the next.
    pub garbage_backoff: Counter,
    /// Wakes the checkpoint loop.
    pub maintenance_requested: Notify,
    /// Wakes the tick loop of an idle store.
    pub share_activated: Notify,
    /// The shares whose retained versions' space awaits a measurement.
    pub unmeasured_shares: Mutex<BTreeSet<FileId>>,
    pub measurement_requested: Notify,
    /// For each file, one range that covers the groups whose copies a checkpoint has filled with zeros.
    pub damaged_ranges: Mutex<BTreeMap<FileId, SegmentRange>>,
    pub damage_found: Notify,
}

impl Context {
    pub fn open(disk: Arc<dyn Disk>, options: StoreOptions, log: Log) -> Result<Self> {
        let file_bytes = log.get_data_file_bytes();
        let leaf_bytes = options.get_min_leaf_cache_bytes();
        let record_cache = Cache::new(options.record_cache_bytes - leaf_bytes, |_| None);
        let metadata_cache = Cache::new(options.metadata_cache_bytes, GroupMap::summarize_block);
        Ok(Self {
            records: Volume::open(&disk, RECORD_VOLUME_NAME, file_bytes, record_cache)?,
            metadata: Volume::open(&disk, METADATA_VOLUME_NAME, file_bytes, metadata_cache)?,
            leaf_cache: Cache::new(leaf_bytes, |_| None),
            reserve_file: ReserveFile::open(&*disk),
            disk,
            options,
            log,
            catalog: Mutex::default(),
            snapshot_lock: RwLock::default(),
            generation: AtomicU64::new(0),
            frozen_generation: AtomicU64::new(0),
            read_epoch: Mutex::default(),
            repair_lock: Mutex::default(),
            frozen_metadata_end: Counter::default(),
            leaks: Mutex::default(),
            schedule: Mutex::default(),
            open_time: Instant::now(),
            lowest_used_bytes: AtomicU64::new(0),
            share_count: Counter::default(),
            staging_count: Counter::default(),
            reader_pin_count: Counter::default(),
            reserved_bytes: Counter::default(),
            rewrite_bytes: Counter::default(),
            accepted_rewrite_bytes: Counter::default(),
            copied_tile_count: Counter::default(),
            reference_page_count: Counter::default(),
            dirty_bytes: Counter::default(),
            dirty_run_count: Counter::default(),
            checkpoint_progress: Mutex::default(),
            replaced_tree_bytes: Counter::default(),
            unwritten_bytes: Counter::default(),
            direct_writes: RecentActivity::default(),
            share_cache_bytes: Counter::default(),
            blocking_read_count: Counter::default(),
            checkpoint_count: Counter::default(),
            running_checkpoint_count: Counter::default(),
            was_disk_full: AtomicBool::new(false),
            checkpoint_error: Mutex::default(),
            garbage_backoff: Counter::default(),
            maintenance_requested: Notify::new(),
            share_activated: Notify::new(),
            unmeasured_shares: Mutex::default(),
            measurement_requested: Notify::new(),
            damaged_ranges: Mutex::default(),
            damage_found: Notify::new(),
        })
    }

    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.catalog.lock().clone()
    }

    /// Makes sure that a checkpoint starts within `delay`.
    pub fn schedule_checkpoint(&self, delay: Duration) {
        let (now, mut schedule) = (Instant::now(), self.schedule.lock());
        if schedule.is_none_or(|schedule| now + delay < schedule.due_time) {
            let first_time = schedule.map_or(now, |schedule| schedule.first_time);
            *schedule = Some(Schedule { first_time, due_time: now + delay });
            self.maintenance_requested.notify_one();
        }
    }

    /// Starts the scheduled checkpoint now, if there is one.
    pub fn expedite_checkpoint(&self) {
        if self.schedule.lock().is_some() {
            self.schedule_checkpoint(Duration::ZERO);
        }
    }

    /// Returns the size of the log and of all allocated extents.
    pub fn get_used_bytes(&self) -> u64 {
        let record_bytes = self.records.allocator.lock().get_used_bytes();
        let metadata_bytes = self.metadata.allocator.lock().get_used_bytes();
        self.log.get_capacity_bytes() + record_bytes + metadata_bytes
    }

    /// Returns the capacity and the space left for new records, within both disk and quota.
    pub fn get_space(&self) -> Result<DiskSpace> {
        self.get_space_using_reserve(0)
    }

    fn get_space_using_reserve(&self, usable_reserve_bytes: u64) -> Result<DiskSpace> {
        let disk = self.disk.get_space()?;
        let quota_bytes = self.options.capacity_bytes.unwrap_or(u64::MAX);
        let withheld_bytes =
            self.options.headroom_bytes - usable_reserve_bytes + self.unwritten_bytes.get_total();
        let available_bytes = disk.free_bytes + self.reserve_file.get_allocated_bytes();
        // Removals must also work if the quota was lowered below what the store holds.
        let used_bytes = self.get_used_bytes();
        let lowest_bytes = self.lowest_used_bytes.fetch_min(used_bytes, Ordering::Relaxed);
        let limit_bytes =
            quota_bytes.max(lowest_bytes.min(used_bytes)).saturating_add(usable_reserve_bytes);
        let free_bytes = (available_bytes.saturating_sub(withheld_bytes))
            .min(limit_bytes.saturating_sub(used_bytes))
            .saturating_sub(self.reserved_bytes.get_total());
        Ok(DiskSpace { capacity_bytes: disk.capacity_bytes.min(quota_bytes), free_bytes })
    }

    /// Returns the reservations of records or of rewrites, whichever are larger. Both count the group
    /// that an edit copies.
    pub fn get_reservation_bytes(&self) -> u64 {
        self.reserved_bytes.get_total().max(self.rewrite_bytes.get_total())
    }

    /// Returns the length for the reserve file: the half of the headroom that no write may take, and the
    /// reservations in multiples of that, and `removal_reserve_bytes`. It grows only
    /// while that leaves a quarter of the headroom.
    pub fn compute_reserve_length(&self) -> u64 {
        let step_bytes = self.options.headroom_bytes / 2;
        let free_bytes = self.disk.get_space().map_or(0, |space| space.free_bytes);
        let max_bytes =
            self.reserve_file.get_allocated_bytes() + free_bytes.saturating_sub(step_bytes / 2);
        let length = max_bytes.min(step_bytes + self.get_reservation_bytes());
        let length = length.checked_div(step_bytes).unwrap_or(0) * step_bytes;
        let removal_bytes = self.options.removal_reserve_bytes.min(step_bytes / 4);
        let is_extended = length > 0 && length + removal_bytes <= max_bytes;
        let min_length = self.reserve_file.get_allocated_bytes().min(step_bytes + removal_bytes);
        min_length.max(if is_extended { length + removal_bytes } else { length })
    }

    /// Returns the length for the reserve file after a checkpoint for which it has released
    /// `released_bytes`. That leaves 1/64 of the headroom for the server's state files.
    pub fn compute_restored_reserve_length(&self, released_bytes: u64) -> u64 {
        let free_bytes = self.disk.get_space().map_or(0, |space| space.free_bytes);
        released_bytes.min(free_bytes.saturating_sub(self.options.headroom_bytes / 64))
    }

    /// Fails unless `byte_count` more bytes fit.
    pub fn check_space(&self, byte_count: u64) -> Result<()> {
        if byte_count == 0 {
            return Ok(());
        }
        let Some(remaining_bytes) = self.get_space()?.free_bytes.checked_sub(byte_count) else {
            self.was_disk_full.store(true, Ordering::Relaxed);
            return Err(StoreError::DiskFull);
        };
        if self.is_short_of_space(remaining_bytes) {
            self.expedite_checkpoint();
        }
        Ok(())
    }

    /// Like [`Context::check_space`], but a few bytes may take half of the headroom, also beyond the
    /// quota. Removing a file from a directory takes such writes, and must work on a full store.
    pub fn check_space_using_reserve(&self, byte_count: u64) -> Result<()> {
        let result = self.check_space(byte_count);
        if !matches!(result, Err(StoreError::DiskFull)) || byte_count > MAX_RESERVE_WRITE_BYTES {
            return result;
        }
        let space = self.get_space_using_reserve(self.options.headroom_bytes / 2)?;
        if byte_count <= space.free_bytes {
            return Ok(());
        }
        // The running checkpoint may have taken that half, and frees as much when it ends.
        let rewrite_bytes = self.checkpoint_progress.lock().rewrite_bytes;
        let is_transient =
            rewrite_bytes > self.options.headroom_bytes / 4 && !self.is_checkpoint_failing();
        if is_transient { Err(AWAITING_CHECKPOINT) } else { result }
    }

    /// Returns whether over a quarter is left of what [`Context::check_space_using_reserve`] allows.
    pub fn has_spare_headroom(&self) -> bool {
        let space = self.get_space_using_reserve(self.options.headroom_bytes / 8 * 3);
        space.is_ok_and(|space| space.free_bytes > 0)
    }

    /// Returns whether `free_bytes` is less than what a checkpoint may free: the reservations, and
    /// the groups that direct writes have replaced.
    pub fn is_short_of_space(&self, free_bytes: u64) -> bool {
        free_bytes
            < self.reserved_bytes.get_total() + self.records.allocator.lock().get_logged_bytes()
    }

    pub fn is_checkpoint_failing(&self) -> bool {
        self.checkpoint_error.lock().is_some()
    }

    /// Returns whether no checkpoint is running or scheduled.
    pub fn is_checkpointed(&self) -> bool {
        let schedule = self.schedule.lock();
        schedule.is_none() && self.running_checkpoint_count.get_total() == 0
    }

    /// Returns the memory of everything that is neither cached nor checkpointed.
    pub fn get_overlay_bytes(&self) -> u64 {
        let counters = [&self.dirty_bytes, &self.replaced_tree_bytes, &self.unwritten_bytes];
        counters.into_iter().map(Counter::get_total).sum()
    }
}
