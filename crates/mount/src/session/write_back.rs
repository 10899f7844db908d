//! What the sessions of one mount share: their table, memory budget and shutdown.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::Errno;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;
use truckee_client::{Expiry, FileId, PrefetchBudget};
use truckee_directory::Directories;

use super::barriers::MountBarriers;
use super::inode_queue::InodeQueues;
use super::name_check::EntryChanges;
use super::{FlushScope, Session};
use crate::conflict::BaseTable;
use crate::errno::Result;
use crate::interrupt::Arrival;
use crate::kernel::{Kernel, ProcessId};
use crate::lock::locked_files::{ChangeScope, LockedFiles, Renewal, build_expiry, verify_locks};
use crate::lock::waits::LockWaits;
use crate::unsaved::unreported_drops::UnreportedDrops;
use crate::unsaved::writer::{create_directories, raise_descriptor};

/// The uncommitted data of all files that is in memory, past which writes wait.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
/// With less free memory than this, data that cannot be committed yet goes to the local disk.
const MIN_FREE_BYTES: usize = 64 << 20;
/// The invalidations that run at once. Each blocks one of the runtime's 512 blocking threads until its
/// dirty pages are buffered or refused, which may need another for the local disk.
const MAX_INVALIDATION_COUNT: usize = 128;
/// The uploads that run ahead of their commit. Each takes about 20 MiB, and one of the credential's uploads.
const MAX_EARLY_UPLOAD_COUNT: usize = 8;
/// The commits that stream their data at once, at the same cost.
const MAX_STREAMED_COMMIT_COUNT: usize = 32;
/// What the disk cache frees each time that the disk is full.
const CACHE_EVICTION_BYTES: u64 = 64 << 20;
/// How long a write waits through failed commits before it fails too.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct WriteBack {
    /// A session removes itself when it is dropped.
    sessions: Mutex<BTreeMap<FileId, Weak<Session>>>,
    pub(crate) barriers: MountBarriers,
    pub(crate) bases: Arc<Mutex<BaseTable>>,
    pub(crate) directories: Directories,
    pub(crate) kernel: Arc<dyn Kernel>,
    pub(crate) inode_queues: InodeQueues,
    pub(crate) lock_waits: LockWaits,
    pub(crate) locked_files: LockedFiles,
    pub(crate) is_read_only: bool,
    pub(crate) entry_changes: EntryChanges,
    pub(super) invalidations: Semaphore,
    pub(crate) recovery_directory: PathBuf,
    pub(crate) unreported_drops: UnreportedDrops,
    pub(crate) prefetch_budget: PrefetchBudget,
    /// Once it is cancelled, no rewrite is completed, and mapped pages may exceed the budget.
    pub(crate) unmounting: CancellationToken,
    pub(crate) shutdown: CancellationToken,
    /// Signals each failure that will be tried again.
    transient_failure: Notify,
    budget: Arc<Semaphore>,
    pub(super) early_uploads: Arc<Semaphore>,
    pub(super) streamed_commits: Semaphore,
}

impl WriteBack {
    pub(crate) fn new(
        recovery_directory: PathBuf,
        directories: Directories,
        kernel: Arc<dyn Kernel>,
        is_read_only: bool,
    ) -> Self {
        Self {
            sessions: Mutex::default(),
            barriers: MountBarriers::default(),
            bases: Arc::new(BaseTable::new().into()),
            directories,
            kernel,
            inode_queues: InodeQueues::default(),
            lock_waits: LockWaits::default(),
            entry_changes: EntryChanges::default(),
            locked_files: LockedFiles::default(),
            is_read_only,
            invalidations: Semaphore::new(MAX_INVALIDATION_COUNT),
            recovery_directory,
            unreported_drops: UnreportedDrops::new(),
            prefetch_budget: PrefetchBudget::default(),
            unmounting: CancellationToken::new(),
            shutdown: CancellationToken::new(),
            transient_failure: Notify::new(),
            budget: Arc::new(Semaphore::new(MAX_BUFFERED_BYTES)),
            early_uploads: Arc::new(Semaphore::new(MAX_EARLY_UPLOAD_COUNT)),
            streamed_commits: Semaphore::new(MAX_STREAMED_COMMIT_COUNT),
        }
    }

    pub(crate) fn find_session(&self, file_id: FileId) -> Option<Arc<Session>> {
        self.sessions.lock().get(&file_id)?.upgrade()
    }

    pub(crate) fn find_or_insert_session(
        &self,
        file_id: FileId,
        build_session: impl FnOnce() -> Session,
    ) -> Arc<Session> {
        let mut sessions = self.sessions.lock();
        let entry = sessions.entry(file_id).or_default();
        let session = entry.upgrade().unwrap_or_else(|| Arc::new(build_session()));
        *entry = Arc::downgrade(&session);
        session
    }

    pub(crate) fn remove_session(&self, file_id: FileId) {
        let mut sessions = self.sessions.lock();
        if sessions.get(&file_id).is_some_and(|newest| newest.strong_count() == 0) {
            sessions.remove(&file_id);
        }
    }

    pub(super) fn list_sessions(&self) -> Vec<Arc<Session>> {
        self.sessions.lock().values().filter_map(Weak::upgrade).collect()
    }

    /// Checks a rename, a removal or a change of attributes by `process` of `files`, each given by its path and, if known, its ID.
    /// It fails if a lock that may protect them is lost, or cannot be renewed. Returns the change's expiry.
    pub(crate) async fn check_lost_locks(
        &self,
        process: ProcessId,
        files: &[(&str, Option<FileId>)],
    ) -> Result<Option<Expiry>> {
        let scope = ChangeScope { pids: &[process.pid].into(), files, own_file_id: None };
        let locked_files = self.locked_files.select_files(scope);
        let result = verify_locks(locked_files.clone(), Renewal::Always).await;
        result.map_err(|error| error.report_refusal(files[0].0))?;
        Ok(build_expiry(&locked_files))
    }

    /// Returns the expiry of the creation of `path` by `process`. A lost lock forbids no creation, so that a
    /// program can save a copy.
    pub(crate) async fn find_creation_expiry(
        &self,
        process: ProcessId,
        path: &str,
    ) -> Option<Expiry> {
        let scope =
            ChangeScope { pids: &[process.pid].into(), files: &[(path, None)], own_file_id: None };
        let mut locked_files = self.locked_files.select_files(scope);
        _ = verify_locks(locked_files.clone(), Renewal::IfInvalid).await;
        locked_files.retain(|file| file.has_valid_lease());
        build_expiry(&locked_files)
    }

    pub(crate) async fn reserve_memory(&self, byte_count: usize) -> OwnedSemaphorePermit {
        let permit = self.budget.clone().acquire_many_owned(byte_count as u32).await;
        permit.expect("the semaphore is never closed")
    }

    pub(crate) fn is_memory_low(&self) -> bool {
        self.budget.available_permits() < MIN_FREE_BYTES
    }

    /// Returns the uncommitted data of all files that is in memory.
    pub(super) fn count_buffered_bytes(&self) -> usize {
        MAX_BUFFERED_BYTES.saturating_sub(self.budget.available_permits())
    }

    /// Returns whether a write may be waiting for memory.
    pub(crate) fn is_memory_exhausted(&self) -> bool {
        self.budget.available_permits() == 0
    }

    /// Creates a file that has no name, so that it never outlives the mount. It blocks.
    pub(crate) fn create_spill_file(&self) -> io::Result<File> {
        create_directories(&self.recovery_directory)?;
        tempfile::tempfile_in(&self.recovery_directory).map(raise_descriptor)
    }

    /// Runs `write` to the recovery directory, and repeats it while the disk cache can free space. It blocks.
    pub(crate) fn run_local_write<T>(&self, write: impl Fn() -> io::Result<T>) -> io::Result<T> {
        loop {
            match write() {
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                    ) && self.shrink_disk_cache() => {}
                result => return result,
            }
        }
    }

    /// Returns whether that has freed space on the disk of the recovery directory.
    fn shrink_disk_cache(&self) -> bool {
        let cache = self.directories.get_client().get_disk_cache();
        let status = self.recovery_directory.ancestors().find_map(|path| path.metadata().ok());
        cache.zip(status).is_some_and(|(cache, status)| {
            cache.free_device_space(status.dev(), CACHE_EVICTION_BYTES).is_ok_and(|bytes| bytes > 0)
        })
    }

    pub(crate) fn record_failure(&self) {
        self.transient_failure.notify_waiters();
    }

    /// Waits for `progress`. It fails at the first failed commit after [`STALL_TIMEOUT`] or a signal.
    pub(crate) async fn wait_for_progress<T>(
        &self,
        arrival: &Arrival,
        progress: impl Future<Output = T>,
    ) -> Result<T> {
        let wait_for_failure = async {
            loop {
                self.transient_failure.notified().await;
                if arrival.is_interrupted() {
                    return Errno::EINTR;
                } else if arrival.time.elapsed() > STALL_TIMEOUT {
                    return Errno::EIO;
                }
            }
        };
        tokio::select! {
            biased;
            value = progress => Ok(value),
            errno = wait_for_failure => Err(errno.into()),
        }
    }

    /// Commits the buffered changes to all files, but no unfinished rewrite.
    pub(crate) async fn flush_sessions(&self) -> Result<()> {
        let sessions = self.list_sessions();
        let flushes = sessions.iter().map(|session| session.flush_changes(FlushScope::Ready));
        let result = join_all(flushes).await.into_iter().collect();
        self.unreported_drops.take_volume_failure().map_or(result, Err)
    }

    /// Commits the changes to `file_id` that a rename by process `pid` acknowledges.
    pub(crate) async fn flush_for_rename(&self, file_id: FileId, pid: u32) -> Result<()> {
        if let Some(session) = self.find_session(file_id) {
            session.flush_for_rename(pid, FlushScope::Process(pid)).await?;
        }
        match self.unreported_drops.remove_file(file_id) {
            None => Ok(()),
            // Linux would repeat the rename after `ESTALE`, which would then succeed.
            Some(failure) if failure.0 == Errno::ESTALE => Err(Errno::EIO.into()),
            Some(failure) => Err(failure),
        }
    }

    pub(crate) fn begin_unmount(&self) {
        self.unreported_drops.keep_records();
        self.unmounting.cancel();
    }

    /// Refuses further changes, commits the buffered ones and releases all leases. Returns the
    /// number of files whose changes went to the recovery directory instead, either now or earlier
    /// without a call that reported it.
    pub(crate) async fn shut_down(&self) -> usize {
        self.begin_unmount();
        self.shutdown.cancel();
        // Each lock is kept until the files that it may protect are committed.
        _ = self.flush_sessions().await;
        join_all(self.list_sessions().iter().map(Session::shut_down)).await;
        self.unreported_drops.count_files()
    }
}
