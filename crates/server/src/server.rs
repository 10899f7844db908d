//! The state that all of a server's requests and background tasks share.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;
use truckee_format::{Entropy, FileId, ShareIndex, SigningKey, encode_to_vec};
use truckee_protocol::machine::share::{Control, ShareHost};
use truckee_protocol::{ServerId, ServerStatus, SignedPlacement, SignedTombstone};
use truckee_quorum::RemoteFile;
use truckee_store::{Disk, Store, StoreError, StoreUsage};
use truckee_transport::{Handler, Pool};

use crate::backlog::BACKLOG_BYTES;
use crate::digests::Digests;
use crate::disk_watchdog::DiskWatchdog;
use crate::empty_servers::EmptyServers;
use crate::forks::{SuspectedForks, run_fork_checks};
use crate::health::CatchUpFailures;
use crate::hosted_share::HostedShare;
use crate::metrics::{RepairMetrics, RequestMetrics};
use crate::read_quorums::ReadQuorums;
use crate::recovery::{AuditSchedule, WatchList, run_audits, run_recoveries};
use crate::repair::{self, FailedComparisons, RepairLimits, RetainedRepairs};
use crate::requests::{
    Announcements, DelayBudget, Leases, PublishedStatuses, RequestHandler, RequestQueues, Uploads,
};
use crate::rollback::{
    BlockedFiles, DirectoryCheck, MemberWait, RollbackDetector, StoreStatus, WitnessTable,
    run_rollback_detection,
};
use crate::scheduler::Scheduler;
use crate::share_host::read_control;
use crate::snapshots::Snapshots;
use crate::state_lock::{LockingHandler, StateLock};
use crate::{ServerError, ServerOptions};

/// How long after it has lacked room a server can count as nearly full.
const NEARLY_FULL_DURATION: Duration = Duration::from_hours(1);

/// The idle shares whose control records stay decoded.
const MAX_IDLE_SHARES: usize = 2048;
/// The shares that may wait for a repair task.
const MAX_QUEUED_REPAIRS: usize = 1024;

/// One storage server. Run it on a current-thread runtime: a request then crosses no thread.
pub struct Server {
    pub(crate) id: ServerId,
    pub(crate) key: Arc<SigningKey>,
    pub(crate) watch_list: WatchList,
    pub(crate) rollback_detector: RollbackDetector,
    pub(crate) member_wait: MemberWait,
    pub(crate) witness_table: WitnessTable,
    pub(crate) read_quorums: ReadQuorums,
    pub(crate) empty_servers: EmptyServers,
    pub(crate) blocked_files: BlockedFiles,
    pub(crate) audit_schedule: AuditSchedule,
    pub(crate) suspected_forks: SuspectedForks,
    pub(crate) state_lock: StateLock,
    pub(crate) store: Store,
    pub(crate) pool: Pool,
    pub(crate) entropy: Entropy,
    pub(crate) options: ServerOptions,
    pub(crate) backlog_budget: Arc<Semaphore>,
    pub(crate) request_metrics: RequestMetrics,
    pub(crate) repair_metrics: RepairMetrics,
    pub(crate) catch_up_failures: CatchUpFailures,
    pub(crate) disk_watchdog: DiskWatchdog,
    pub(crate) repair_limits: RepairLimits,
    pub(crate) digests: Digests,
    pub(crate) failed_comparisons: FailedComparisons,
    pub(crate) repair_queue: mpsc::Sender<Arc<HostedShare>>,
    pub(crate) retained_repairs: RetainedRepairs,
    pub(crate) announcements: Announcements,
    pub(crate) published_statuses: PublishedStatuses,
    pub(crate) snapshots: Snapshots,
    /// When a request last lacked room.
    last_full_time: Mutex<Option<Instant>>,
    pub(crate) leases: Leases,
    pub(crate) request_queues: RequestQueues,
    pub(crate) delay_budget: DelayBudget,
    pub(crate) scheduler: Scheduler,
    pub(crate) uploads: Uploads,
    repair_receiver: Mutex<Option<mpsc::Receiver<Arc<HostedShare>>>>,
    shares: Mutex<ShareTable>,
}

#[derive(Default)]
struct ShareTable {
    entries: BTreeMap<FileId, Arc<HostedShare>>,
    /// The entry count at which idle shares are dropped.
    eviction_threshold: usize,
}

impl ShareTable {
    fn insert_share(&mut self, server: &Server, share: Arc<HostedShare>) {
        if self.entries.len() >= self.eviction_threshold {
            let idle = self.entries.iter().filter(|(_, share)| Arc::strong_count(share) == 1);
            let mut idle: Vec<_> =
                idle.map(|(file_id, share)| (share.get_last_request(), *file_id)).collect();
            idle.sort_unstable();
            for (_, file_id) in &idle[..idle.len().saturating_sub(MAX_IDLE_SHARES / 2)] {
                if self
                    .entries
                    .remove(file_id)
                    .is_some_and(|it| it.lock(server).has_outdated_digest())
                {
                    server.digests.invalidate_entry(*file_id);
                }
            }
            self.eviction_threshold = self.entries.len() + MAX_IDLE_SHARES / 2;
        }
        self.entries.insert(share.get_file_id(), share);
    }
}

impl Server {
    /// Opens or creates the store on `disk`. `pool` reaches the other servers.
    pub fn open(
        key: Arc<SigningKey>,
        disk: Arc<dyn Disk>,
        pool: Pool,
        entropy: Entropy,
        options: ServerOptions,
    ) -> Result<Arc<Self>, ServerError> {
        let (repair_queue, repair_receiver) = mpsc::channel(MAX_QUEUED_REPAIRS);
        let id = ServerId(key.get_public_key());
        let directory_check = DirectoryCheck::examine_directory(&*disk, id)?;
        let store = Store::open(disk.clone(), options.store.clone())?;
        let witness_table = WitnessTable::open(disk.clone())?;
        Ok(Arc::new(Self {
            id,
            scheduler: Scheduler::new(store.clone(), key.get_public_key()),
            key: key.clone(),
            watch_list: WatchList::default(),
            disk_watchdog: DiskWatchdog::new(disk.clone()),
            announcements: Announcements::open(disk.clone())?,
            snapshots: Snapshots::open(disk.clone(), pool.get_catalog_cell())?,
            last_full_time: Mutex::default(),
            read_quorums: ReadQuorums::open(disk.clone(), &witness_table)?,
            witness_table,
            empty_servers: EmptyServers::open(disk.clone())?,
            member_wait: MemberWait::open(disk.clone(), options.member_wait_timeout)?,
            rollback_detector: RollbackDetector::open(
                key,
                disk,
                store.clone(),
                entropy.clone(),
                directory_check,
            )?,
            blocked_files: BlockedFiles::default(),
            audit_schedule: AuditSchedule::default(),
            suspected_forks: SuspectedForks::default(),
            leases: Leases::new(pool.clone(), store.get_usage().share_count > 0),
            store,
            pool,
            entropy,
            repair_limits: RepairLimits::new(options.move_bytes_per_second),
            options,
            backlog_budget: Arc::new(Semaphore::new(BACKLOG_BYTES)),
            request_metrics: RequestMetrics::default(),
            repair_metrics: RepairMetrics::default(),
            catch_up_failures: CatchUpFailures::default(),
            request_queues: RequestQueues::new(),
            delay_budget: DelayBudget::default(),
            uploads: Uploads::default(),
            state_lock: StateLock::default(),
            repair_queue,
            published_statuses: PublishedStatuses::default(),
            digests: Digests::default(),
            failed_comparisons: FailedComparisons::default(),
            retained_repairs: RetainedRepairs::new(),
            repair_receiver: Mutex::new(Some(repair_receiver)),
            shares: Mutex::default(),
        }))
    }

    /// Makes a store without shares provisional. Call it before the server runs or listens, if the host has
    /// no record of a store.
    pub fn mark_first_start(&self) {
        if self.store.get_usage().share_count == 0 {
            self.rollback_detector.set_store_status(StoreStatus::Provisional);
        }
    }

    /// Waits until the store is established or rejected, and returns which.
    pub async fn wait_for_store_status(&self) -> StoreStatus {
        self.rollback_detector.wait_for_store_status().await
    }

    /// Returns the handler that answers this server's connections.
    pub fn get_handler(self: &Arc<Self>) -> Arc<dyn Handler> {
        Arc::new(LockingHandler(RequestHandler(self.clone())))
    }

    /// Runs all background work. Call it once. It returns only if the store has failed, and
    /// dropping it is as safe as a crash.
    pub async fn run(&self) -> ServerError {
        let receiver = self.repair_receiver.lock().take().expect("run is called once");
        let background = async {
            tokio::join!(biased; repair::run_repairs(self, receiver), self.retained_repairs.run_tasks(self), repair::run_sweeps(self), repair::run_scrubber(self), self.run_damage_reports(), run_rollback_detection(self), run_recoveries(self), run_fork_checks(self), run_audits(self), self.disk_watchdog.watch_store(&self.store), self.announcements.run_saves(), self.run_quorum_reports(), self.run_lease_expiry(), self.run_snapshot_tasks(), self.run_member_checks());
            std::future::pending().await
        };
        let requests = self.request_queues.run_tasks().then(|()| std::future::pending());
        let polls = self.scheduler.run_polls().then(|()| std::future::pending());
        // Each part is polled only when it is woken, since group commit wakes the store very often.
        let mut parts: FuturesUnordered<_> =
            [self.store.run().boxed(), requests.boxed(), polls.boxed(), background.boxed()]
                .into_iter()
                .map(|part| self.state_lock.run_locked(part))
                .collect();
        parts.next().await.expect("there are three futures").into()
    }

    pub(crate) fn open_remote_file(&self, placement: Arc<SignedPlacement>) -> RemoteFile {
        RemoteFile::new(self.pool.clone(), self.entropy.clone(), placement)
    }

    /// Records a clean stop and empties the log. Call it while [`Self::run`] runs, after the last request.
    pub async fn prepare_shutdown(&self) {
        self.member_wait.record_clean_stop(self.rollback_detector.get_boot_id()).await;
        drop(self.store.prepare_shutdown().await);
    }

    pub(crate) fn is_share_loaded(&self, file_id: FileId) -> bool {
        self.shares.lock().entries.contains_key(&file_id)
    }

    pub(crate) fn list_loaded_shares(
        &self,
        file_ids: RangeInclusive<FileId>,
    ) -> Vec<Arc<HostedShare>> {
        self.shares.lock().entries.range(file_ids).map(|(_, share)| share.clone()).collect()
    }

    /// Like [`Self::find_share`], without blocking.
    pub(crate) async fn load_share(
        &self,
        file_id: FileId,
    ) -> Result<Option<Arc<HostedShare>>, StoreError> {
        if self.is_share_loaded(file_id) {
            return self.find_share(file_id);
        }
        match Box::pin(self.store.load_share(file_id)).await {
            Ok(_) | Err(StoreError::StateLost { .. }) => self.find_share(file_id),
            Err(error) => Err(error),
        }
    }

    /// Returns the intact share of `file_id`. A share that has lost its state counts as absent.
    /// It blocks unless the share, or its absence, is cached.
    pub(crate) fn find_share(
        &self,
        file_id: FileId,
    ) -> Result<Option<Arc<HostedShare>>, StoreError> {
        let mut table = self.shares.lock();
        let stored = match self.store.get_share(file_id) {
            Err(StoreError::StateLost { .. }) => {
                self.digests.invalidate_entry(file_id);
                self.schedule_loss_report(file_id);
                None
            }
            result => result?,
        };
        let Some(stored) = stored else {
            if table.entries.remove(&file_id).is_some() {
                self.digests.invalidate_entry(file_id);
            }
            return Ok(None);
        };
        if let Some(share) =
            table.entries.get(&file_id).filter(|share| Arc::ptr_eq(&share.store_share, &stored))
        {
            return Ok(Some(share.clone()));
        }
        let (control, damage_record) =
            read_control(&stored).map_err(|error| self.store.stop_with_error(error))?;
        let share = HostedShare::from_control(stored, control, damage_record);
        if let Some(share) = &share {
            table.insert_share(self, share.clone());
            let mut share = share.lock(self);
            share.state.damage.get_fork().cloned().inspect(|fork| share.record_fork(fork));
            share.apply_audit_state();
            share.restore_leases();
            // A proposal that survived a restart may be acknowledged.
            share.restart_recovery_timer();
            share.schedule_finality_inspections();
            if share.is_damage_scan_due() {
                share.start_repair();
            }
        }
        Ok(share)
    }

    /// Returns whether the store has data of `file_id` whose voting state is lost.
    pub(crate) fn has_lost_share(&self, file_id: FileId) -> Result<bool, StoreError> {
        Ok(self.find_share(file_id)?.is_none()
            && !matches!(self.store.get_share(file_id), Ok(None)))
    }

    /// Creates an empty share in place of `expected`, which is `None` if no intact share exists.
    ///
    /// Fails with `ShareExists` if another share has appeared meanwhile.
    pub(crate) fn replace_share(
        &self,
        expected: Option<&Arc<HostedShare>>,
        index: ShareIndex,
        control: &Control,
    ) -> Result<Arc<HostedShare>, StoreError> {
        let placement = &control.placement;
        self.remove_share(placement.file_id, expected)?;
        self.store.create_share(
            placement.file_id,
            placement.encoding,
            index,
            encode_to_vec(control).into(),
        )?;
        self.find_share(placement.file_id)?.ok_or(StoreError::ShareRemoved)
    }

    /// Frees the data and votes of `hosted`, and keeps only the verified `tombstone`.
    pub(crate) fn install_tombstone(
        &self,
        hosted: &Arc<HostedShare>,
        tombstone: &Arc<SignedTombstone>,
    ) -> Result<Arc<HostedShare>, StoreError> {
        let mut control = hosted.lock(self).get_control().clone();
        if control.tombstone.replace(tombstone.clone()).is_some() {
            return Ok(hosted.clone());
        }
        (control.is_released, control.voted_epoch) = (true, None);
        tracing::info!(file_id = %tombstone.file_id, "installing the administrator's tombstone");
        self.replace_share(Some(hosted), hosted.store_share.get_share_index(), &control)
    }

    /// Forgets the share of `file_id`, if it is still `expected`.
    pub(crate) fn remove_share(
        &self,
        file_id: FileId,
        expected: Option<&Arc<HostedShare>>,
    ) -> Result<(), StoreError> {
        if self.find_share(file_id)?.as_ref().map(Arc::as_ptr) != expected.map(Arc::as_ptr) {
            return Err(StoreError::ShareExists);
        }
        self.shares.lock().entries.remove(&file_id);
        self.blocked_files.remove_file(&file_id);
        self.clear_loss_report(file_id);
        self.digests.invalidate_entry(file_id);
        self.store.remove_share(file_id).map(drop)
    }

    /// Returns the server's account of its capacity.
    pub fn get_status(&self) -> ServerStatus {
        let usage = self.store.get_usage();
        // Without checkpoints, more writes would fill the log, and then reads would fail too.
        let can_checkpoint =
            !matches!(self.store.get_checkpoint_error(), Some(StoreError::DiskFull));
        ServerStatus {
            capacity_bytes: usage.capacity_bytes,
            free_bytes: usage.free_bytes,
            share_count: usage.share_count,
            has_quarantines: self.announcements.has_quarantines(),
            accepts_new_shares: can_checkpoint
                && usage.free_bytes > ServerStatus::compute_reserve(usage.capacity_bytes),
        }
    }

    /// Returns the store's space and counters.
    pub fn get_store_usage(&self) -> StoreUsage {
        self.store.get_usage()
    }

    pub(crate) fn has_space(&self) -> bool {
        let has_space = self.get_status().accepts_new_shares;
        if !has_space {
            self.record_full_disk();
        }
        has_space
    }

    pub(crate) fn record_full_disk(&self) {
        *self.last_full_time.lock() = Some(Instant::now());
    }

    /// A refused upload is discarded, so the server has room again when its user empties a file.
    pub(crate) fn is_nearly_full(&self) -> bool {
        let was_full =
            self.last_full_time.lock().is_some_and(|time| time.elapsed() < NEARLY_FULL_DURATION);
        was_full && {
            let StoreUsage { capacity_bytes, free_bytes, .. } = self.store.get_usage();
            free_bytes <= ServerStatus::compute_reserve(capacity_bytes) + capacity_bytes / 10
        }
    }
}
