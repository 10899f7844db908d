//! Locks on whole files. A lease excludes other clients, and a local lock this client's threads.

use std::collections::{HashMap, HashSet};
use std::iter::repeat;
use std::sync::{Arc, OnceLock, Weak};
use std::thread::{self, ThreadId};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use truckee_client::{
    Error as ClientError, Expiry, File, FileId, FileStatus, Lease, LeaseMode, WriteReceipt,
};

use crate::client::Connection;
use crate::commit::describe_contents;
use crate::error::{ConflictError, LockedError, Result};
use crate::runtime::ProcessBound;

/// A shared lock takes one permit, and an exclusive lock takes all.
const PERMIT_COUNT: u32 = 1 << 20;

/// What a client's commits check while it has an exclusive lock.
pub(crate) struct Fence {
    lease: Arc<Lease>,
    /// The contents at the lock, or after the client's last commit under it. It is `None` after a
    /// failed or interrupted commit, which may be applied.
    base: Mutex<Option<FileStatus>>,
    committing_threads: parking_lot::Mutex<HashSet<ThreadId>>,
}

/// Refuses a signal handler's commit, which would wait forever for the one that it has suspended.
struct ReentrancyGuard<'a>(&'a Fence, ThreadId);

impl<'a> ReentrancyGuard<'a> {
    fn register_thread(fence: &'a Fence) -> Result<Self> {
        let thread_id = thread::current().id();
        if !fence.committing_threads.lock().insert(thread_id) {
            return Err(
                PyRuntimeError::new_err("reentrant call inside a write of a locked file").into()
            );
        }
        Ok(Self(fence, thread_id))
    }
}

impl Drop for ReentrancyGuard<'_> {
    fn drop(&mut self) {
        self.0.committing_threads.lock().remove(&self.1);
    }
}

fn check_held(is_held: bool) -> Result<()> {
    let message = "conflict: a lock of this client was broken or has expired; nothing was written";
    is_held.then_some(()).ok_or_else(|| ConflictError::new_err(message).into())
}

pub(crate) fn check_unlocked(is_locked: bool) -> Result<()> {
    let message = "conflict: another thread has locked the file; nothing was written";
    (!is_locked).then_some(()).ok_or_else(|| LockedError::new_err(message).into())
}

impl Fence {
    /// Runs one `commit` at a time, and passes it the contents that `file` must still have.
    pub(crate) async fn run_commit<F: Future<Output = Result<WriteReceipt>>>(
        &self,
        file: &File,
        commit: impl FnOnce(FileStatus) -> F,
    ) -> Result<WriteReceipt> {
        let _guard = ReentrancyGuard::register_thread(self)?;
        let mut base = self.base.lock().await;
        check_held(self.lease.verify_held().await?)?;
        let status = match base.take() {
            Some(status) => status,
            None => {
                let status = file.settle_writes().await.map_err(ClientError::into_definite)?;
                // A renewal after the read proves that no other client has written these contents.
                check_held(self.lease.verify_with_renewal().await?)?;
                status
            }
        };
        let receipt = commit(status).await?;
        *base = Some(describe_contents(&receipt));
        Ok(receipt)
    }
}

struct FileLock {
    permits: Arc<Semaphore>,
    fence: parking_lot::Mutex<Option<Arc<Fence>>>,
    holders: parking_lot::Mutex<Vec<Weak<Holder>>>,
}

impl FileLock {
    fn list_holders(&self) -> Vec<Arc<Holder>> {
        self.holders.lock().iter().filter_map(Weak::upgrade).collect()
    }
}

/// It lasts from before the request for the lease until the release.
struct Holder {
    thread_id: ThreadId,
    mode: LeaseMode,
    claim: OnceLock<(Weak<Lease>, Weak<LocalGuard>)>,
}

/// A call that may change a file, whose lock it has found free.
struct RunningChange {
    thread_id: ThreadId,
    /// It is `None` for a change of a directory, which may move any file.
    file_id: Option<FileId>,
    end: CancellationToken,
}

#[derive(Default)]
pub(crate) struct LockTable {
    /// It has an entry for each file on which a lock is held or awaited.
    locks: parking_lot::Mutex<HashMap<FileId, Arc<FileLock>>>,
    changes: parking_lot::Mutex<Vec<RunningChange>>,
}

/// The local part of a held lock.
pub(crate) struct LocalGuard {
    file_lock: Arc<FileLock>,
    _permits: OwnedSemaphorePermit,
}

impl Drop for LocalGuard {
    fn drop(&mut self) {
        *self.file_lock.fence.lock() = None;
    }
}

pub(crate) struct HeldLock {
    connection: Arc<Connection>,
    lease: Arc<Lease>,
    local_guard: Arc<LocalGuard>,
    holder: Arc<Holder>,
}

impl HeldLock {
    /// Returns the attributes of the version that was latest when the lock was acquired.
    pub(crate) fn get_status(&self) -> &FileStatus {
        self.lease.get_status()
    }
}

impl LockTable {
    pub(crate) fn find_fence(&self, file: &File) -> Option<Arc<Fence>> {
        self.locks.lock().get(&file.get_capability().get_file_id())?.fence.lock().clone()
    }

    /// Returns the files that other threads have locked, with the mode of each lock.
    pub(crate) fn list_other_threads_locks(&self) -> Vec<(FileId, LeaseMode)> {
        let holders = self.list_holders().into_iter();
        let others = holders.filter(|(_, holder)| holder.thread_id != thread::current().id());
        others.map(|(file_id, holder)| (file_id, holder.mode)).collect()
    }

    /// Fails if another thread has locked `file_id`. Otherwise its lock waits until the guard drops.
    /// `None` delays the locks of all files, which the caller must then check.
    pub(crate) fn begin_change(&self, file_id: Option<FileId>) -> Result<DropGuard> {
        let (thread_id, end) = (thread::current().id(), CancellationToken::new());
        let guard = end.clone().drop_guard();
        let mut changes = self.changes.lock();
        changes.retain(|change| !change.end.is_cancelled());
        changes.push(RunningChange { thread_id, file_id, end });
        check_unlocked(self.list_other_threads_locks().iter().any(|it| Some(it.0) == file_id))?;
        Ok(guard)
    }

    async fn wait_for_other_threads_changes(&self, file_id: FileId) {
        let ends: Vec<_> = (self.changes.lock().iter())
            .filter(|change| change.thread_id != thread::current().id())
            .filter(|change| change.file_id.is_none_or(|it| it == file_id))
            .map(|change| change.end.clone().cancelled_owned())
            .collect();
        join_all(ends).await;
    }

    fn list_holders(&self) -> Vec<(FileId, Arc<Holder>)> {
        let locks = self.locks.lock();
        let holders = locks.iter().map(|(id, lock)| repeat(*id).zip(lock.list_holders()));
        holders.flatten().collect()
    }

    /// Returns references that keep every held lock past its release.
    pub(crate) fn extend_locks(&self) -> Vec<(Arc<Lease>, Arc<LocalGuard>)> {
        let upgrade_claim = |(_, holder): (FileId, Arc<Holder>)| {
            let (lease, local_guard) = holder.claim.get()?;
            lease.upgrade().zip(local_guard.upgrade())
        };
        self.list_holders().into_iter().filter_map(upgrade_claim).collect()
    }

    /// Fails if the client has lost a lock, since any lock may protect any file. Otherwise returns the
    /// expiry of a change. It skips the lock of `fenced_id`, which its [`Fence`] checks.
    pub(crate) async fn verify_locks(&self, fenced_id: Option<FileId>) -> Result<Option<Expiry>> {
        let leases: Vec<_> = (self.list_holders().into_iter())
            .filter(|(file_id, _)| Some(*file_id) != fenced_id)
            .filter_map(|(_, holder)| holder.claim.get()?.0.upgrade())
            .collect();
        let results = try_join_all(leases.iter().map(|lease| lease.verify_with_renewal())).await;
        check_held(!results.map_err(ClientError::into_definite)?.contains(&false))?;
        Ok(Expiry::from_leases(leases.iter()))
    }

    fn get_file_lock(&self, file: &File) -> Arc<FileLock> {
        let mut locks = self.locks.lock();
        locks.retain(|_, lock| Arc::strong_count(lock) > 1);
        let build_lock = || {
            let permits = Arc::new(Semaphore::new(PERMIT_COUNT as usize));
            Arc::new(FileLock { permits, fence: Default::default(), holders: Default::default() })
        };
        locks.entry(file.get_capability().get_file_id()).or_insert_with(build_lock).clone()
    }
}

impl Connection {
    pub(crate) async fn acquire_lock(
        self: &Arc<Self>,
        file: &File,
        mode: LeaseMode,
        wait_timeout: Duration,
    ) -> Result<HeldLock> {
        let deadline = Instant::now().checked_add(wait_timeout);
        let file_lock = self.locks.get_file_lock(file);
        let permit_count = if mode == LeaseMode::Shared { 1 } else { PERMIT_COUNT };
        let acquire_permits = file_lock.permits.clone().acquire_many_owned(permit_count);
        let Ok(Ok(permits)) = timeout(wait_timeout, acquire_permits).await else {
            return Err(LockedError::new_err("conflict: this client has locked the file").into());
        };
        let local_guard = Arc::new(LocalGuard { file_lock, _permits: permits });
        let holder =
            Arc::new(Holder { thread_id: thread::current().id(), mode, claim: OnceLock::new() });
        {
            let mut holders = local_guard.file_lock.holders.lock();
            holders.retain(|holder| holder.strong_count() > 0);
            holders.push(Arc::downgrade(&holder));
        }
        // Servers admit this client's earlier changes under its lease.
        let file_id = file.get_capability().get_file_id();
        self.locks.wait_for_other_threads_changes(file_id).await;
        self.unsettled.wait_for_interrupted_changes().await;
        self.unsettled.settle_changes(file_id).await?;
        let lease = Arc::new(file.wait_for_lease(mode, deadline).await?);
        lease.protect_reads();
        if mode == LeaseMode::Exclusive {
            let fence = Fence {
                base: Some(lease.get_status().clone()).into(),
                lease: lease.clone(),
                committing_threads: Default::default(),
            };
            *local_guard.file_lock.fence.lock() = Some(Arc::new(fence));
        }
        holder.claim.get_or_init(|| (Arc::downgrade(&lease), Arc::downgrade(&local_guard)));
        Ok(HeldLock { connection: self.clone(), lease, local_guard, holder })
    }
}

#[pyclass(frozen, module = "truckee._native")]
pub(crate) struct Lock(pub(crate) ProcessBound<Mutex<Option<HeldLock>>>);

#[pymethods]
impl Lock {
    fn is_held(&self, python: Python) -> Result<bool> {
        self.0.run_operation(python, |lock| async {
            match &*lock.lock().await {
                Some(held) => Ok(held.lease.verify_with_renewal().await?),
                None => Ok(false),
            }
        })
    }

    fn release_lock(&self, python: Python) -> Result<()> {
        self.0.run_operation(python, |lock| async {
            if let Some(HeldLock { connection, lease, local_guard, holder }) =
                lock.lock().await.take()
            {
                connection.unsettled.wait_for_interrupted_changes().await;
                drop((holder, local_guard));
                // If another thread's commit still has the lease, its end releases it.
                if let Some(lease) = Arc::into_inner(lease) {
                    lease.release().await;
                }
            }
            Ok(())
        })
    }
}
