//! Grants locks: among this mount's processes by range, and against other clients by lease.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileHandle, LockOwner, LockType};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;
use truckee_client::{Lease, LeaseMode};

use super::event::Event;
use super::state::State;
use super::{FlushScope, Session};
use crate::errno::Result;
use crate::kernel::ThreadId;
use crate::lock_table::{HeldLock, LockKind, LockRequest, LockTable, MAX_LOCK_COUNT};

/// How long a request that must not block waits for a holder that may already have closed its
/// descriptor. The kernel reports the last close only after `close` has returned.
pub(super) const RELEASE_DELAY: Duration = Duration::from_millis(100);

/// What keeps a lock from being granted.
pub(super) enum LockBlocker {
    LocalLock(HeldLock),
    MissingLease,
}

/// The locks that a call removes.
#[derive(Clone, Copy)]
pub(super) enum LockSelector {
    Range(LockRequest),
    Descriptor(FileHandle),
}

impl LockSelector {
    /// Returns whether that ends the last lock that needs the exclusive lease.
    fn remove_from(self, locks: &mut LockTable) -> bool {
        let was_exclusive = locks.needs_lease(LeaseMode::Exclusive);
        match self {
            Self::Range(request) => locks.remove_range(&request),
            Self::Descriptor(handle) => locks.remove_handle(handle),
        }
        was_exclusive && !locks.needs_lease(LeaseMode::Exclusive)
    }
}

impl State {
    /// Any lock through a writable descriptor excludes other clients, because programs that hold
    /// such locks may also share memory. A read capability allows only a shared lease.
    fn choose_lease_mode(&self, handle: FileHandle, lock_type: LockType) -> Result<LeaseMode> {
        let is_exclusive = self.get_descriptor(handle)?.can_write || lock_type == LockType::Write;
        let is_writable = self.file.get_capability().get_write_key().is_some();
        Ok(if is_exclusive && is_writable { LeaseMode::Exclusive } else { LeaseMode::Shared })
    }

    pub(super) fn try_lock(
        &mut self,
        new: HeldLock,
        lease: Option<Arc<Lease>>,
    ) -> Result<Option<LockBlocker>> {
        let locks = self.locks.list_locks();
        let has_lock = locks.iter().any(|held| held.lock.owner == new.lock.owner);
        if locks.len() >= MAX_LOCK_COUNT || (self.are_locks_lost && has_lock) {
            return Err(Errno::ENOLCK.into());
        }
        // Writes are refused until every lost lock is removed.
        let lost_lock = locks.first().copied().filter(|_| self.are_locks_lost);
        if let Some(held) = lost_lock.or_else(|| self.locks.find_conflict(&new.lock)) {
            return Ok(Some(LockBlocker::LocalLock(held)));
        }
        self.edit_descriptor(new.handle)?.has_locked = true;
        let slot = match new.lease_mode {
            LeaseMode::Exclusive => &mut self.exclusive_lease,
            LeaseMode::Shared => &mut self.shared_lease,
        };
        *slot = slot.take().or(lease);
        if slot.is_none() {
            return Ok(Some(LockBlocker::MissingLease));
        }
        self.locks.insert_lock(new);
        // The descriptors of the holder start again from the newest version.
        for (handle, descriptor) in &mut self.descriptors {
            if (descriptor.is_refused || descriptor.base.version < self.last_foreign_change.version)
                && (*handle == new.handle || descriptor.process.pid == new.lock.pid)
            {
                descriptor.reset_base((&self.base).into());
            }
        }
        Ok(None)
    }

    pub(super) fn remove_locks(&mut self, selector: LockSelector) -> Result<bool> {
        let is_last = selector.remove_from(&mut self.locks);
        let was_lost =
            self.locks.list_locks().is_empty() && std::mem::take(&mut self.are_locks_lost);
        if was_lost { Err(Errno::ESTALE.into()) } else { Ok(is_last) }
    }
}

impl Session {
    /// Sets or removes a lock. With `waits`, it waits for other holders until `interrupt`.
    pub(crate) async fn set_lock(
        self: &Arc<Self>,
        handle: FileHandle,
        request: LockRequest,
        waits: bool,
        interrupt: &CancellationToken,
    ) -> Result<()> {
        let held = self.inspect_state(|state| {
            let mut locks = state.locks.list_locks().iter().map(|held| held.lock);
            locks.find(|lock| (lock.kind, lock.owner) == (request.kind, request.owner))
        });
        let is_conversion = (request.kind, request.lock_type) == (LockKind::Flock, LockType::Write)
            && held.is_some_and(|lock| lock.lock_type == LockType::Read);
        // As in Linux, an upgrade of a `flock` removes the lock first, so two upgrades cannot deadlock.
        if is_conversion || request.lock_type == LockType::Unlock {
            self.write_back.lock_waits.end_waits(request.owner, self.file_id);
            self.remove_locks(LockSelector::Range(request)).await?;
            if !is_conversion {
                let Some(LockRequest { pid, .. }) = held else { return Ok(()) };
                self.flush_changes(FlushScope::Descriptor { handle, pid }).await?;
                return self.flush_changes(FlushScope::Ready).await;
            }
        }
        let lease_mode =
            self.inspect_state(|state| state.choose_lease_mode(handle, request.lock_type))?;
        let (new, mut lease) = (HeldLock { lock: request, handle, lease_mode }, None);
        loop {
            self.verify_leases().await?;
            let locks_changed = pin!(self.locks_changed.notified());
            match self.send_request(|reply| Event::Lock(new, lease.take(), reply)).await? {
                None => break,
                Some(LockBlocker::MissingLease) => {
                    lease = Some(self.acquire_lock_lease(lease_mode, waits, interrupt).await?);
                }
                Some(LockBlocker::LocalLock(held)) if waits => {
                    let lock_waits = &self.write_back.lock_waits;
                    let _wait = lock_waits.begin_wait(&request, held.lock.owner, self.file_id)?;
                    interrupt.run_until_cancelled(locks_changed).await.ok_or(Errno::EINTR)?;
                }
                Some(LockBlocker::LocalLock(held)) => {
                    let deadline = self.find_release_deadline(&held).ok_or(Errno::EAGAIN)?;
                    timeout_at(deadline, locks_changed).await.map_err(|_| Errno::EAGAIN)?;
                }
            }
        }
        // The new lock may have replaced a stronger one.
        self.locks_changed.notify_waiters();
        self.refresh_mappings().await;
        if lease_mode == LeaseMode::Shared {
            self.release_unused_leases().await;
        }
        Ok(())
    }

    /// Returns the time by which `held` is removed, if its descriptor was just closed for good.
    fn find_release_deadline(&self, held: &HeldLock) -> Option<Instant> {
        let close_time =
            self.inspect_state(|state| state.descriptors.get(&held.handle)?.close_time)?;
        Some(close_time + RELEASE_DELAY).filter(|deadline| *deadline > Instant::now())
    }

    async fn acquire_lock_lease(
        self: &Arc<Self>,
        mode: LeaseMode,
        waits: bool,
        interrupt: &CancellationToken,
    ) -> Result<Arc<Lease>> {
        let file = self.inspect_state(|state| state.file.clone());
        let result = match waits {
            true => {
                let acquire = file.wait_for_lease(mode, None);
                interrupt.run_until_cancelled(acquire).await.ok_or(Errno::EINTR)?
            }
            false => file.wait_for_lease(mode, Some(Instant::now() + RELEASE_DELAY)).await,
        };
        match result
            .map_err(|error| self.inspect_state(|state| state.report_refusal("lock", error)))
        {
            Ok(lease) => {
                self.observe_status(lease.get_status()).await?;
                Ok(Arc::new(lease))
            }
            Err(failure) if failure.0 == Errno::EBUSY => Err(Errno::EAGAIN.into()),
            Err(failure) => Err(failure),
        }
    }

    /// Removes the locks of `selector`. If that ends the last one that needs the exclusive lease, it
    /// commits the changes, so that the next holder on any client sees them.
    async fn remove_locks(self: &Arc<Self>, selector: LockSelector) -> Result<()> {
        if !self.has_locks() {
            return Ok(());
        }
        let dirty_inodes: BTreeSet<_> = self.inspect_state(|state| {
            let is_last = selector.remove_from(&mut state.locks.clone());
            let mapped = state
                .descriptors
                .values()
                .filter(|descriptor| is_last && descriptor.has_writable_mapping());
            mapped.map(|descriptor| descriptor.inode).collect()
        });
        self.invalidate_inodes(dirty_inodes).await;
        let is_last = self.send_request(|reply| Event::Unlock(selector, reply)).await;
        self.locks_changed.notify_waiters();
        // A rewrite that began outside the lock keeps the lease, and stays incomplete.
        let has_holder =
            |state: &State| state.descriptors.values().any(|writer| writer.holds_lease);
        let result = match is_last {
            Ok(true) if self.inspect_state(has_holder) => {
                self.flush_changes(FlushScope::Ready).await
            }
            Ok(true) => self.flush_changes(FlushScope::All).await,
            result => result.map(drop),
        };
        self.release_unused_leases().await;
        result
    }

    /// Serves a `close` of `handle`, which removes the `fcntl` locks of `owner`. It commits only if
    /// the descriptor can write.
    pub(crate) async fn close_descriptor(
        self: &Arc<Self>,
        (handle, caller): (FileHandle, ThreadId),
        owner: LockOwner,
    ) -> Result<()> {
        let can_write = self
            .inspect_state(|state| state.get_descriptor(handle).map(|closed| closed.can_write))?;
        let process = can_write.then(|| self.write_back.kernel.get_process_id(caller));
        let mut result = Ok(());
        if let Some(process) = process {
            result = self.flush_changes(FlushScope::Descriptor { handle, pid: process.pid }).await;
            result = result
                .and(self.inspect_state(|state| state.get_descriptor(handle)?.check_health()));
        }
        let request = LockRequest::for_whole_file(LockKind::Posix, owner, LockType::Unlock, 0);
        result = result.and(self.remove_locks(LockSelector::Range(request)).await);
        self.send_event(Event::Close { handle, process });
        result
    }

    /// Forgets `handle`, and releases the locks and leases that only it needed.
    pub(crate) async fn release_descriptor(self: &Arc<Self>, handle: FileHandle) {
        // No caller waits for the result, and a failed commit is logged.
        _ = self.remove_locks(LockSelector::Descriptor(handle)).await;
        self.send_event(Event::Release(handle));
        self.release_unused_leases().await;
    }

    /// Returns the processes whose locks on the file are lost.
    pub(crate) async fn list_lost_holders(self: &Arc<Self>) -> Vec<u32> {
        self.verify_leases_for_write().await;
        self.inspect_state(|state| {
            let locks = state.locks.list_locks().iter().filter(|_| state.are_locks_lost);
            let find_opener =
                |held: &HeldLock| Some(state.descriptors.get(&held.handle)?.process.pid);
            locks.flat_map(|held| [Some(held.lock.pid), find_opener(held)]).flatten().collect()
        })
    }

    pub(crate) fn has_locks(&self) -> bool {
        self.inspect_state(|state| !state.locks.list_locks().is_empty())
    }

    /// Returns a lock that conflicts with `request`. Another client's lease covers the whole file.
    pub(crate) async fn find_lock(
        self: &Arc<Self>,
        handle: FileHandle,
        request: LockRequest,
    ) -> Result<Option<LockRequest>> {
        self.verify_leases().await?;
        loop {
            let locks_changed = pin!(self.locks_changed.notified());
            let Some(held) = self.inspect_state(|state| state.locks.find_conflict(&request)) else {
                break;
            };
            match self.find_release_deadline(&held) {
                Some(deadline) => _ = timeout_at(deadline, locks_changed).await,
                None => return Ok(Some(held.lock)),
            }
        }
        if self.inspect_state(|state| state.exclusive_lease.is_some()) {
            return Ok(None);
        }
        let file = self.inspect_state(|state| state.file.clone());
        let mode =
            self.inspect_state(|state| state.choose_lease_mode(handle, request.lock_type))?;
        let mut holders = file.list_leases().await?.into_iter().filter(|holder| !holder.is_own);
        let lock_type =
            match holders.find(|holder| [holder.mode, mode].contains(&LeaseMode::Exclusive)) {
                None => return Ok(None),
                Some(holder) if holder.mode == LeaseMode::Shared => LockType::Read,
                Some(_) => LockType::Write,
            };
        Ok(Some(LockRequest::for_whole_file(request.kind, LockOwner(0), lock_type, 0)))
    }
}
