//! Keeps the holder of a lock from reading a file whose rewrite a mount has left unfinished at its unlock.
//!
//! That mount has [marked](LockedRanges::compute_mark) the file's lease before its unlock. So one listing serves
//! for as long as the lock lasts.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_protocol::LockedRanges;

use super::lock_fence::HeldLock;
use crate::{Error, File, Lease, LeaseHolder, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Lease {
    /// Precedes [`Self::protect_reads`], for a caller that waits for marked rewrites itself.
    pub fn skip_rewrite_waits(&self) {
        self.skips_rewrite_waits.store(true, Ordering::SeqCst);
    }
}

impl File {
    /// Returns the locks on other files for whose marks this file's leases have not been listed.
    pub(super) fn list_unchecked_locks(&self) -> Vec<Arc<HeldLock>> {
        let mut locks = self.list_other_locks(|lock| lock.waits_for_rewrites);
        if !locks.is_empty() {
            let checked_locks = self.shared.lock_fence.checked_locks.lock();
            locks.retain(|lock| checked_locks.iter().all(|it| it.as_ptr() != Arc::as_ptr(lock)));
        }
        locks
    }

    /// Returns once no other client's lease has the mark of one of this client's locks, and fails with
    /// [`Error::Leased`] after the client's timeout.
    pub(super) async fn wait_for_marked_rewrite(&self) -> Result<()> {
        let deadline = self.get_deadline();
        loop {
            let mut marks = Vec::new();
            // The wait must not keep a lock that ends meanwhile.
            let locks = Vec::from_iter(self.list_unchecked_locks().iter().map(|lock| {
                marks.push(LockedRanges::compute_mark(lock.get_file_id(), b""));
                Arc::downgrade(lock)
            }));
            if locks.is_empty() {
                return Ok(());
            }
            let is_marked = |holder: &LeaseHolder| {
                !holder.is_own && marks.iter().any(|mark| holder.ranges.has_overlap(mark))
            };
            let holders = match self.list_leases().await {
                Err(Error::Deleted | Error::NoVersion) => Vec::new(),
                result => result?,
            };
            match holders.into_iter().find(is_marked) {
                Some(holder) if Instant::now() >= deadline => return Err(Error::Leased { holder }),
                Some(_) => sleep(POLL_INTERVAL).await,
                None => {
                    let checked_locks = &mut *self.shared.lock_fence.checked_locks.lock();
                    let is_other = |old: &Weak<HeldLock>| !locks.iter().any(|it| it.ptr_eq(old));
                    checked_locks.retain(|old| old.strong_count() > 0 && is_other(old));
                    checked_locks.extend(locks);
                    return Ok(());
                }
            }
        }
    }
}
