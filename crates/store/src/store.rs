//! The public handle to a store.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use truckee_format::{Blob, Encoding, FileId, ShareIndex};

use crate::context::{Context, SHARES_DIRECTORY, build_shard_path};
use crate::disk::PAGE_BYTES;
use crate::error::check_limit;
use crate::log::Log;
use crate::maintenance::Maintenance;
use crate::registry::{Registry, parse_header_name};
use crate::share::Status;
use crate::tree::parse_file_name;
use crate::{Disk, LogPosition, MAX_CONTROL_BYTES, Result, Share, StoreError, StoreOptions};

/// A store's space and activity. The counters start at zero when it is opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreUsage {
    /// The size of the disk, or the quota if that is less.
    pub capacity_bytes: u64,
    /// The space left for new records. It is 0 if the disk cannot be queried.
    pub free_bytes: u64,
    /// The disk space of the store's files.
    pub used_bytes: u64,
    /// The number of shares, including tombstones and lost shares.
    pub share_count: u64,
    /// The memory of mutations that await a checkpoint.
    pub overlay_bytes: u64,
    /// The bytes written to the log.
    pub log_written_bytes: u64,
    /// The bytes written by checkpoints, merges and stagings.
    pub data_written_bytes: u64,
    /// The number of group commits.
    pub commit_count: u64,
}

/// All shares on one disk. Clones are handles to the same store.
#[derive(Clone)]
pub struct Store(Arc<Maintenance>);

impl Store {
    /// Opens or creates a store and replays its log. Blocks.
    ///
    /// The work follows the log size and the number of files, not the bytes stored.
    pub fn open(disk: Arc<dyn Disk>, options: StoreOptions) -> Result<Self> {
        // A killed process may have left names that are visible but not durable.
        disk.create_directory(SHARES_DIRECTORY)?;
        disk.sync_directory(SHARES_DIRECTORY)?;
        let shards: BTreeSet<u8> = (disk.list_directory(SHARES_DIRECTORY)?.iter())
            .filter_map(|entry| u8::from_str_radix(&entry.name, 16).ok())
            .collect();
        let (mut share_count, mut data_bytes) = (0, 0);
        for path in shards.iter().map(|shard| build_shard_path(*shard)) {
            disk.sync_directory(&path)?;
            for entry in disk.list_directory(&path)? {
                share_count += u64::from(parse_header_name(&entry.name).is_some());
                data_bytes += parse_file_name(&entry.name).map_or(0, |_| entry.allocated_bytes);
            }
        }
        let log = Log::open(&*disk, options.log_bytes, share_count > 0)?;
        let context = Context::new(disk, options, log, shards);
        context.share_count.add_amount(share_count);
        context.data_bytes.add_amount(data_bytes);
        let registry = Registry::new(context);
        registry.replay_log()?;
        Ok(Self(Arc::new(Maintenance::new(registry))))
    }

    pub(crate) fn get_context(&self) -> &Context {
        &self.0.registry.context
    }

    /// Runs group commit, checkpoints, merges and expiry. Run exactly one such future.
    ///
    /// It resolves only on a fatal error, after which nothing is reported durable. Dropping it is
    /// as safe as a crash; a disk job that has started still runs to its end.
    pub fn run(&self) -> impl Future<Output = StoreError> + Send + use<> {
        let maintenance = self.0.clone();
        async move {
            let Err(error) = tokio::select! {
                biased;
                result = maintenance.run_group_commit() => result,
                result = maintenance.run_rounds() => result,
            };
            let error = maintenance.registry.context.log.record_failure(error);
            maintenance.round_finished.notify_waiters();
            error
        }
    }

    /// Waits until every mutation up to `position` is durable.
    pub async fn wait_until_durable(&self, position: LogPosition) -> Result<()> {
        self.get_context().log.wait_until_durable(position).await
    }

    /// Returns whether [`Store::wait_until_durable`] would succeed at once.
    pub fn is_durable(&self, position: LogPosition) -> bool {
        let log = &self.get_context().log;
        position <= log.get_durable_position() && log.check_health().is_ok()
    }

    /// Waits for rounds of checkpoints until `is_done`, or fails with the error that stalls them.
    async fn wait_for_rounds(&self, is_done: impl Fn() -> bool) -> Result<()> {
        let context = self.get_context();
        let mut has_waited = false;
        loop {
            let round_finished = self.0.round_finished.notified();
            context.log.check_health()?;
            if is_done() {
                return Ok(());
            }
            if let Some(error) = self.0.round_error.lock().clone().filter(|_| has_waited) {
                return Err(error);
            }
            // Later rounds are requested by group commits, so this cannot spin.
            if !has_waited {
                context.maintenance_requested.notify_one();
            }
            has_waited = true;
            round_finished.await;
        }
    }

    /// Returns whether [`Store::wait_for_log_space`] would return at once.
    pub fn has_log_space(&self) -> bool {
        !self.get_context().is_overlay_full()
    }

    /// Waits until the overlay and the log have room. Call it before each mutation with records.
    ///
    /// It is normally ready at once. It fails if checkpoints are failing and there is no room.
    pub async fn wait_for_log_space(&self) -> Result<()> {
        self.wait_for_rounds(|| !self.get_context().is_overlay_full()).await
    }

    /// Waits briefly while checkpoints are not keeping up. Delaying each writer's reply by this
    /// spreads the wait for a round over many writes, instead of stopping all at a full log.
    pub async fn throttle_writer(&self) {
        let delay = self.get_context().get_write_delay();
        if !delay.is_zero() {
            let _ = tokio::time::timeout(delay, self.0.round_finished.notified()).await;
        }
    }

    /// Checkpoints everything, ignoring retention, and waits until no background work is left.
    ///
    /// Durability never requires this. It does not return while mutations keep arriving.
    pub async fn wait_until_checkpointed(&self) -> Result<()> {
        let _request = self.0.flush_count.charge_amount(1);
        self.wait_for_rounds(|| !self.0.has_pending_work()).await
    }

    /// Returns the first error of the latest round of checkpoints, if it had one.
    pub fn get_checkpoint_error(&self) -> Option<StoreError> {
        self.0.round_error.lock().clone()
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
            share_count: context.share_count.get_total(),
            overlay_bytes: context.overlay_bytes.get_total(),
            log_written_bytes: context.log.written_bytes.load(Ordering::Relaxed),
            data_written_bytes: context.data_written_bytes.get_total(),
            commit_count: context.log.commit_count.load(Ordering::Relaxed),
        }
    }

    /// Returns up to `limit` file ids above `after`, ascending, including those of lost shares.
    pub fn list_shares(&self, after: Option<FileId>, limit: usize) -> Result<Vec<FileId>> {
        self.0.registry.list_shares(after, limit)
    }

    /// Returns the share of `file_id`, loading it if necessary.
    ///
    /// It fails with [`StoreError::StateLost`] if the share's voting state cannot be trusted.
    pub fn get_share(&self, file_id: FileId) -> Result<Option<Arc<Share>>> {
        let Some(share) = self.0.registry.load_share(file_id)? else { return Ok(None) };
        let is_after_loss = share.get_incarnation() >= self.get_context().log.get_lost_before();
        match share.get_status() {
            Status::Removed => Ok(None),
            Status::Intact if is_after_loss => Ok(Some(share)),
            Status::Intact | Status::Lost => Err(StoreError::StateLost { file_id }),
        }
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
        self.get_context().check_space((PAGE_BYTES + control.len()) as u64)?;
        self.0.registry.create_share(file_id, encoding, share_index, Blob(control))
    }

    /// Forgets a share entirely, if it exists. Returns the position at which that is durable.
    ///
    /// It locks the share, so the caller must not hold its guard.
    pub fn remove_share(&self, file_id: FileId) -> Result<LogPosition> {
        self.0.registry.remove_share(file_id)
    }
}
