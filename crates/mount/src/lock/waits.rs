//! Detects a deadlock among the processes on one mount that wait for `fcntl` locks.

use std::sync::{Arc, Weak};

use fuser::{Errno, LockOwner};
use parking_lot::Mutex;

use crate::errno::Result;
use crate::lock::table::{LockKind, LockRequest};

/// The longest cycle that is detected, as in Linux.
const MAX_CYCLE_LENGTH: usize = 10;

/// The wait ends when it is dropped.
pub(crate) struct Wait {
    waiter: LockOwner,
    holder: LockOwner,
    /// Dies when the file's locks change. A waiter that remains blocked then begins a new wait.
    table_revision: Weak<()>,
}

#[derive(Default)]
pub(crate) struct LockWaits(Mutex<Vec<Weak<Wait>>>);

impl LockWaits {
    /// Records that `request` waits for `holder`, or fails with `EDEADLK` if that closes a cycle.
    pub(crate) fn begin_wait(
        &self,
        request: &LockRequest,
        holder: LockOwner,
        table_revision: Weak<()>,
    ) -> Result<Option<Arc<Wait>>> {
        if request.kind == LockKind::Flock {
            return Ok(None);
        }
        let mut waits = self.0.lock();
        waits.retain(|wait| wait.strong_count() > 0);
        let find_holder = |owner: &LockOwner| {
            let is_current = |wait: &Arc<Wait>| wait.table_revision.strong_count() > 0;
            let mut waits = waits.iter().filter_map(Weak::upgrade).filter(is_current);
            Some(waits.find(|wait| wait.waiter == *owner)?.holder)
        };
        let chain = std::iter::successors(Some(holder), find_holder);
        if chain.take(MAX_CYCLE_LENGTH).any(|owner| owner == request.owner)
            && table_revision.strong_count() > 0
        {
            return Err(Errno::EDEADLK.into());
        }
        let wait = Arc::new(Wait { waiter: request.owner, holder, table_revision });
        waits.push(Arc::downgrade(&wait));
        Ok(Some(wait))
    }
}
