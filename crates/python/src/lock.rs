//! Locks on whole files. A lease excludes other clients, and a local lock this client's threads.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::thread::{self, ThreadId};
use std::time::Duration;

use futures::future::try_join_all;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};
use truckee_client::{
    Error as ClientError, Expiry, File, FileId, FileStatus, Lease, LeaseMode, WriteReceipt,
};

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

/// It lasts as long as its [`HeldLock`].
struct Holder {
    thread_id: ThreadId,
    lease: Weak<Lease>,
}

/// It has an entry for each file on which a lock is held or awaited.
#[derive(Default)]
pub(crate) struct LockTable(parking_lot::Mutex<HashMap<FileId, Arc<FileLock>>>);

/// The local part of a held lock.
struct LocalGuard {
    file_lock: Arc<FileLock>,
    _permits: OwnedSemaphorePermit,
}

impl Drop for LocalGuard {
    fn drop(&mut self) {
        *self.file_lock.fence.lock() = None;
    }
}

pub(crate) struct HeldLock {
    lease: Arc<Lease>,
    local_guard: LocalGuard,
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
        self.0.lock().get(&file.get_capability().get_file_id())?.fence.lock().clone()
    }

    /// Fails if another thread has locked `file`.
    pub(crate) fn check_other_threads(&self, file: &File) -> Result<()> {
        let file_lock = self.0.lock().get(&file.get_capability().get_file_id()).cloned();
        let holders = file_lock.map_or(Vec::new(), |lock| lock.list_holders());
        if holders.iter().any(|holder| holder.thread_id != thread::current().id()) {
            let message = "conflict: another thread has locked the file; nothing was written";
            return Err(LockedError::new_err(message).into());
        }
        Ok(())
    }

    /// Fails if the client has lost a lock, since any lock may protect any file. Otherwise returns the
    /// expiry of a change. It skips the lock of `fenced_id`, which its [`Fence`] checks.
    pub(crate) async fn verify_locks(&self, fenced_id: Option<FileId>) -> Result<Option<Expiry>> {
        let leases: Vec<_> = (self.0.lock().iter())
            .filter(|(file_id, _)| Some(**file_id) != fenced_id)
            .flat_map(|(_, file_lock)| file_lock.list_holders())
            .filter_map(|holder| holder.lease.upgrade())
            .collect();
        let results = try_join_all(leases.iter().map(|lease| lease.verify_with_renewal())).await;
        check_held(!results.map_err(ClientError::into_definite)?.contains(&false))?;
        Ok(Expiry::from_leases(leases.iter()))
    }

    fn get_file_lock(&self, file: &File) -> Arc<FileLock> {
        let mut locks = self.0.lock();
        locks.retain(|_, lock| Arc::strong_count(lock) > 1);
        let build_lock = || {
            let permits = Arc::new(Semaphore::new(PERMIT_COUNT as usize));
            Arc::new(FileLock { permits, fence: Default::default(), holders: Default::default() })
        };
        locks.entry(file.get_capability().get_file_id()).or_insert_with(build_lock).clone()
    }

    pub(crate) async fn acquire_lock(
        &self,
        file: &File,
        mode: LeaseMode,
        wait_timeout: Duration,
    ) -> Result<HeldLock> {
        let deadline = Instant::now().checked_add(wait_timeout);
        let file_lock = self.get_file_lock(file);
        let permit_count = if mode == LeaseMode::Shared { 1 } else { PERMIT_COUNT };
        let acquire_permits = file_lock.permits.clone().acquire_many_owned(permit_count);
        let Ok(Ok(permits)) = timeout(wait_timeout, acquire_permits).await else {
            return Err(LockedError::new_err("conflict: this client has locked the file").into());
        };
        let local_guard = LocalGuard { file_lock, _permits: permits };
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
        let holder =
            Arc::new(Holder { thread_id: thread::current().id(), lease: Arc::downgrade(&lease) });
        {
            let mut holders = local_guard.file_lock.holders.lock();
            holders.retain(|holder| holder.strong_count() > 0);
            holders.push(Arc::downgrade(&holder));
        }
        Ok(HeldLock { lease, local_guard, holder })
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
            if let Some(HeldLock { lease, local_guard, holder }) = lock.lock().await.take() {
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
