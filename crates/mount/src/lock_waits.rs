//! Detects a deadlock among the processes on one mount that wait for `fcntl` locks.

use std::sync::{Arc, Weak};

use fuser::{Errno, LockOwner};
use parking_lot::Mutex;
use truckee_client::FileId;

use crate::errno::Result;
use crate::lock_table::{LockKind, LockRequest};

/// The longest cycle that is detected, as in Linux.
const MAX_CYCLE_LENGTH: usize = 10;

struct Wait {
    waiter: LockOwner,
    holder: LockOwner,
    file_id: FileId,
}

#[derive(Default)]
pub(crate) struct LockWaits(Mutex<Vec<Weak<Wait>>>);

/// Ends a wait when it is dropped.
pub(crate) struct WaitGuard {
    _wait: Arc<Wait>,
}

impl LockWaits {
    /// Records that `request` waits for `holder`, or fails with `EDEADLK` if that closes a cycle.
    pub(crate) fn begin_wait(
        &self,
        request: &LockRequest,
        holder: LockOwner,
        file_id: FileId,
    ) -> Result<Option<WaitGuard>> {
        if request.kind == LockKind::Flock {
            return Ok(None);
        }
        let mut waits = self.0.lock();
        waits.retain(|wait| wait.strong_count() > 0);
        let find_holder = |owner: &LockOwner| {
            Some(waits.iter().filter_map(Weak::upgrade).find(|wait| wait.waiter == *owner)?.holder)
        };
        let chain = std::iter::successors(Some(holder), find_holder);
        if chain.take(MAX_CYCLE_LENGTH).any(|owner| owner == request.owner) {
            return Err(Errno::EDEADLK.into());
        }
        let wait = Arc::new(Wait { waiter: request.owner, holder, file_id });
        waits.push(Arc::downgrade(&wait));
        Ok(Some(WaitGuard { _wait: wait }))
    }

    /// Ends the waits for `holder`, which unlocks a range of `file_id`. Each waiter that remains
    /// blocked begins a new wait.
    pub(crate) fn end_waits(&self, holder: LockOwner, file_id: FileId) {
        let is_unaffected = |wait: Arc<Wait>| (wait.holder, wait.file_id) != (holder, file_id);
        self.0.lock().retain(|wait| wait.upgrade().is_some_and(is_unaffected));
    }
}
