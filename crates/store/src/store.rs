//! The public handle to a store.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::Instant;
use truckee_format::{Blob, Encoding, FileId, SegmentRange, ShareIndex};

use crate::checkpoint::restore_checkpoint;
use crate::context::Context;
use crate::direct_writer::run_direct_writes;
use crate::disk::PAGE_BYTES;
use crate::error::check_limit;
use crate::log::Log;
use crate::maintenance::Maintenance;
use crate::reader::{IoMode, Reader, run_inline};
use crate::registry::Registry;
use crate::replay::replay_log;
use crate::share::{Entry, Status, run_space_measurements};
use crate::space::{Margin, run_deferred_punches};
use crate::{
    Disk, IoPriority, LogPosition, MAX_CONTROL_BYTES, Result, Share, StoreError, StoreOptions,
};

/// A store's space and activity. The counters start at zero when it is opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreUsage {
    /// The size of the disk, or the quota if that is less.
    pub capacity_bytes: u64,
    /// The space left for new records. It is 0 if the disk cannot be queried.
    pub free_bytes: u64,
    /// The size of the log and of all allocated extents.
    pub used_bytes: u64,
    /// The part of `used_bytes` that holds records.
    pub record_bytes: u64,
    /// The number of shares, including tombstones and lost shares.
    pub share_count: u64,
    /// The memory of mutations that await a checkpoint.
    pub overlay_bytes: u64,
    /// The bytes written to the log.
    pub log_written_bytes: u64,
    /// The bytes written by checkpoints and direct writes.
    pub data_written_bytes: u64,
    /// The number of group commits.
    pub commit_count: u64,
    /// The number of finished checkpoints.
    pub checkpoint_count: u64,
    /// The disk reads that a synchronous call has made on its caller's thread.
    pub blocking_read_count: u64,
    /// The reads of a corrupt log batch, superblock, header, index page or tile since the store was opened.
    pub failed_checksum_count: u64,
}

/// All shares on one disk. Clones are handles to the same store.
#[derive(Clone)]
pub struct Store(Arc<Maintenance>);

impl Store {
    /// Opens or creates a store and replays its log. Blocks.
    ///
    /// The work follows the log size, not the bytes or the shares stored. The exception is the
    /// first open of a store of format 1, which rewrites it.
    pub fn open(disk: Arc<dyn Disk>, options: StoreOptions) -> Result<Self> {
        crate::migration::open_store(disk, options)
    }

    /// Opens a store of the current format. A new one assigns positions above `first_position`.
    pub(crate) fn open_current(
        disk: Arc<dyn Disk>,
        options: StoreOptions,
        first_position: u64,
    ) -> Result<Self> {
        let log = Log::open(&*disk, &options, first_position)?;
        let context = Arc::new(Context::open(disk, options, log)?);
        restore_checkpoint(&Reader::for_store(&context, IoMode::Blocking))?;
        let registry = Registry::new(context);
        replay_log(&registry)?;
        let context = &registry.context;
        context.lowest_used_bytes.store(context.get_used_bytes(), Ordering::Relaxed);
        context.reserve_file.set_length(&*context.disk, context.compute_reserve_length());
        Ok(Self(Arc::new(Maintenance::new(registry))))
    }

    /// Commits and checkpoints everything on the calling thread, in place of [`Store::run`]. Blocks.
    pub fn flush_blocking(&self) -> Result<()> {
        self.0.flush_blocking()
    }

    pub(crate) fn get_context(&self) -> &Context {
        &self.0.registry.context
    }

    /// Runs group commit, checkpoints and expiry. Run exactly one such future.
    ///
    /// It resolves only on a fatal error, after which nothing is reported durable. Dropping it is
    /// as safe as a crash; a disk job that has started still runs to its end.
    pub fn run(&self) -> impl Future<Output = StoreError> + Send + use<> {
        let maintenance = self.0.clone();
        async move {
            let context = &maintenance.registry.context;
            // Each loop is polled only when it is woken, since group commit wakes very often.
            let mut loops = FuturesUnordered::from_iter([
                maintenance.run_group_commit().boxed(),
                run_direct_writes(context).boxed(),
                run_deferred_punches(context).boxed(),
                maintenance.run_checkpoints().boxed(),
                maintenance.run_ticks().boxed(),
                maintenance.run_leak_searches().boxed(),
                run_space_measurements(&maintenance.registry).boxed(),
                maintenance.run_log_growth().boxed(),
                context.log.run_end_syncs(&*context.disk).boxed(),
                context.log.run_zero_fill(&*context.disk).boxed(),
            ]);
            let Err(error) = loops.next().await.expect("the set of loops is not empty");
            let error = context.log.record_failure(error);
            maintenance.checkpoint_finished.notify_waiters();
            error
        }
    }

    /// Waits until the mutation at `position`, and every earlier one of its share, is durable.
    pub async fn wait_until_durable(&self, position: LogPosition) -> Result<()> {
        self.get_context().log.wait_until_durable(position).await
    }

    /// Returns whether small writes have left a quarter of the headroom that they may take.
    pub fn has_spare_headroom(&self) -> bool {
        self.get_context().has_spare_headroom()
    }

    /// Frees what can be freed, as after a write that the store itself has refused for lack of space.
    pub fn report_space_shortage(&self) {
        self.get_context().was_disk_full.store(true, Ordering::Relaxed);
    }

    /// Returns whether [`Store::wait_until_durable`] would succeed at once.
    pub fn is_durable(&self, position: LogPosition) -> bool {
        let log = &self.get_context().log;
        log.is_durable(position) && log.check_health().is_ok()
    }

    /// Waits for checkpoints until `is_done`, or fails with the error that stalls them.
    async fn wait_for_checkpoints(&self, is_done: impl Fn() -> bool) -> Result<()> {
        let context = self.get_context();
        let mut has_waited = false;
        loop {
            let checkpoint_finished = self.0.checkpoint_finished.notified();
            context.log.check_health()?;
            if is_done() {
                return Ok(());
            }
            if let Some(error) = context.checkpoint_error.lock().clone().filter(|_| has_waited) {
                return Err(error);
            }
            // Later checkpoints are requested by group commits, so this cannot spin.
            if !has_waited {
                context.maintenance_requested.notify_one();
            }
            has_waited = true;
            checkpoint_finished.await;
        }
    }

    /// Returns how far mutations are ahead of checkpoints. A checkpoint starts at 0.5 and runs unpaced
    /// from 0.7, and flow control keeps it below 1. It falls steadily while a checkpoint writes.
    pub fn get_fill(&self) -> f64 {
        self.get_context().get_fill()
    }

    /// Like [`Store::get_fill`], for space and memory alone and not for the number of writes that a
    /// checkpoint needs. Mutations must wait above 1.
    pub fn get_space_fill(&self) -> f64 {
        self.get_context().get_fills().0
    }

    /// Returns when a checkpoint last made progress.
    pub fn get_checkpoint_progress_time(&self) -> Option<Instant> {
        *self.0.checkpoint_progress_time.lock()
    }

    /// Returns whether [`Store::wait_for_log_space`] would return at once.
    pub fn has_log_space(&self) -> bool {
        !self.get_context().is_overlay_full()
    }

    /// Waits until the overlay and the log have room. Call it before each mutation with records.
    ///
    /// It is normally ready at once. It fails if checkpoints are failing and there is no room.
    pub async fn wait_for_log_space(&self) -> Result<()> {
        let wait_for_progress = async {
            while !self.has_log_space() {
                self.0.checkpoint_advanced.notified().await;
            }
        };
        tokio::select! {
            biased;
            result = self.wait_for_checkpoints(|| self.has_log_space()) => result,
            () = wait_for_progress => Ok(()),
        }
    }

    /// Waits for checkpoints while `check_space` fails with [`StoreError::Busy`] and one is due.
    pub async fn wait_for_disk_space(&self, check_space: impl Fn() -> Result<()>) {
        let is_done = || {
            !matches!(check_space(), Err(StoreError::Busy(_)))
                || self.get_context().is_checkpointed()
        };
        if !is_done() {
            let _request = self.0.flush_count.charge_amount(1);
            // The mutation itself reports any error.
            drop(self.wait_for_checkpoints(is_done).await);
        }
    }

    /// Checkpoints everything, ignoring retention, and waits until no background work is left.
    ///
    /// Durability never requires this. It does not return while mutations keep arriving.
    pub async fn wait_until_checkpointed(&self) -> Result<()> {
        let _request = self.0.flush_count.charge_amount(1);
        self.wait_for_checkpoints(|| self.get_context().is_checkpointed()).await
    }

    /// Checkpoints the mutations that precede the call and writes the end mark, so that the next start
    /// needs no batch of the log. Durability never requires this.
    pub async fn prepare_shutdown(&self) -> Result<()> {
        let (context, request) = (self.get_context(), self.0.flush_count.charge_amount(1));
        self.0.registry.list_active().iter().for_each(|share| share.lock().log_reader_pin());
        let position = context.log.get_last_position();
        let is_done =
            || context.is_checkpointed() || *self.0.checkpointed_position.lock() >= position;
        let result = self.wait_for_checkpoints(is_done).await;
        drop(request);
        context.log.write_end_mark().await.and(result)
    }

    /// Reads both copies of the superblock, the checkpoint block and each index page at a bounded rate,
    /// and rewrites a corrupt one.
    pub async fn scrub_tables(&self) -> Result<()> {
        crate::scrubbing::scrub_tables(&self.0.registry.context).await
    }

    /// Waits until a checkpoint has copied a group that it could not read, and returns the file and a
    /// range that covers such groups. Any of the share's trees may refer to them.
    pub async fn receive_damaged_range(&self) -> (FileId, SegmentRange) {
        let context = self.get_context();
        loop {
            let next = context.damaged_ranges.lock().pop_first();
            match next {
                Some(damage) => return damage,
                None => context.damage_found.notified().await,
            }
        }
    }

    /// Reads every tile twice, to find allocated space and references that nothing holds. Returns
    /// whether it found any; the next checkpoint frees them.
    ///
    /// [`Store::run`] calls this after a checkpoint has freed a damaged tile.
    pub async fn collect_leaks(&self) -> Result<bool> {
        self.0.collect_leaks().await
    }

    /// Returns the error of the latest checkpoint, if it had one.
    pub fn get_checkpoint_error(&self) -> Option<StoreError> {
        self.get_context().checkpoint_error.lock().clone()
    }

    /// Stops the store: mutations fail and [`Store::run`] resolves. Returns its first failure.
    pub fn stop_with_error(&self, error: StoreError) -> StoreError {
        self.get_context().log.record_failure(error)
    }

    /// Returns the store's space and counters.
    pub fn get_usage(&self) -> StoreUsage {
        let context = self.get_context();
        let space = context.get_space().ok();
        StoreUsage {
            capacity_bytes: space.map_or(0, |space| space.capacity_bytes),
            free_bytes: space.map_or(0, |space| space.free_bytes),
            used_bytes: context.get_used_bytes(),
            record_bytes: context.records.allocator.lock().get_used_bytes(),
            share_count: context.share_count.get_total(),
            overlay_bytes: context.get_overlay_bytes(),
            log_written_bytes: context.log.written_bytes.load(Ordering::Relaxed),
            data_written_bytes: context.records.written_bytes.get_total()
                + context.metadata.written_bytes.get_total(),
            checkpoint_count: context.checkpoint_count.get_total(),
            failed_checksum_count: context.log.failed_checksum_count.get_total(),
            blocking_read_count: context.blocking_read_count.get_total(),
            commit_count: context.log.commit_count.load(Ordering::Relaxed),
        }
    }

    /// Returns up to `limit` file ids above `after`, ascending, including those of lost shares.
    pub fn list_shares(&self, after: Option<FileId>, limit: usize) -> Result<Vec<FileId>> {
        run_inline(self.0.registry.list_shares(after, limit, IoMode::Blocking))
    }

    /// Like [`Store::list_shares`], without blocking.
    pub async fn load_share_list(
        &self,
        after: Option<FileId>,
        limit: usize,
    ) -> Result<Vec<FileId>> {
        self.0.registry.list_shares(after, limit, IoMode::Async(IoPriority::Bulk)).await
    }

    fn check_share(&self, share: Option<Arc<Share>>) -> Result<Option<Arc<Share>>> {
        let Some(share) = share else { return Ok(None) };
        let is_after_loss = share.get_incarnation() >= self.get_context().log.get_lost_before();
        match share.get_status() {
            Status::Removed => Ok(None),
            Status::Intact if is_after_loss => Ok(Some(share)),
            Status::Intact | Status::Lost => {
                Err(StoreError::StateLost { file_id: share.get_file_id() })
            }
        }
    }

    /// Returns the share of `file_id`. It blocks if the share is not loaded.
    ///
    /// It fails with [`StoreError::StateLost`] if the share's voting state cannot be trusted.
    pub fn get_share(&self, file_id: FileId) -> Result<Option<Arc<Share>>> {
        self.check_share(self.0.registry.get_share(file_id)?)
    }

    /// Like [`Store::get_share`], without blocking.
    pub async fn load_share(&self, file_id: FileId) -> Result<Option<Arc<Share>>> {
        let registry = &self.0.registry;
        let reader = Reader::for_request(&registry.context, IoMode::Async(IoPriority::Foreground));
        self.check_share(registry.load_share(file_id, reader).await?)
    }

    /// Creates a share that has lost its state.
    pub fn create_lost_share(&self, file_id: FileId) -> Result<()> {
        let (encoding, control) = Default::default();
        let share = self.0.registry.create_share(file_id, encoding, ShareIndex(0), control)?;
        share.lock().submit_entry(Entry::MarkLost)
    }

    /// Creates an empty share. It is durable at its `get_log_position`.
    ///
    /// It fails with [`StoreError::ShareExists`] if the file has a share, even a lost one.
    pub fn create_share(
        &self,
        file_id: FileId,
        encoding: Encoding,
        share_index: ShareIndex,
        control: Bytes,
    ) -> Result<Arc<Share>> {
        check_limit("the control record's byte count", control.len() as u64, MAX_CONTROL_BYTES)?;
        if share_index.as_usize() >= encoding.total_shares() {
            return Err(StoreError::InvalidArgument("share_index is not below the share count"));
        }
        let byte_count = (PAGE_BYTES + control.len()) as u64;
        self.get_context().check_space_using_reserve(byte_count)?;
        self.get_context().check_rewrite_space(byte_count, 0, Margin::Quarter)?;
        self.0.registry.create_share(file_id, encoding, share_index, Blob(control))
    }

    /// Forgets a share entirely, if it exists. Returns the position at which that is durable.
    ///
    /// It locks the share, so the caller must not hold its guard.
    pub fn remove_share(&self, file_id: FileId) -> Result<LogPosition> {
        self.0.registry.remove_share(file_id)
    }
}
