//! Locks on whole files. A lease excludes other clients, and a local lock this client's threads.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use pyo3::prelude::*;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};
use truckee_client::{File, FileId, FileStatus, Lease, LeaseMode};

use crate::error::{LockedError, Result};
use crate::runtime::ProcessBound;

/// A shared lock takes one permit, and an exclusive lock takes all.
const PERMIT_COUNT: u32 = 1 << 20;

/// What a client's commits check while it has an exclusive lock.
pub(crate) struct Fence {
    pub(crate) lease: Arc<Lease>,
    /// The contents at the lock, or after the client's last commit under it.
    pub(crate) base: Mutex<FileStatus>,
}

struct FileLock {
    permits: Arc<Semaphore>,
    fence: parking_lot::Mutex<Option<Arc<Fence>>>,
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
}

impl LockTable {
    pub(crate) fn find_fence(&self, file: &File) -> Option<Arc<Fence>> {
        self.0.lock().get(&file.get_capability().get_file_id())?.fence.lock().clone()
    }

    fn get_file_lock(&self, file: &File) -> Arc<FileLock> {
        let mut locks = self.0.lock();
        locks.retain(|_, lock| Arc::strong_count(lock) > 1);
        let build_lock = || {
            let permits = Arc::new(Semaphore::new(PERMIT_COUNT as usize));
            Arc::new(FileLock { permits, fence: Default::default() })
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
        if mode == LeaseMode::Exclusive {
            let fence = Fence { base: lease.get_status().clone().into(), lease: lease.clone() };
            *local_guard.file_lock.fence.lock() = Some(Arc::new(fence));
        }
        Ok(HeldLock { lease, local_guard })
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
            if let Some(HeldLock { lease, local_guard }) = lock.lock().await.take() {
                drop(local_guard);
                // If another thread's commit still has the lease, its end releases it.
                if let Some(lease) = Arc::into_inner(lease) {
                    lease.release().await;
                }
            }
            Ok(())
        })
    }
}
