//! Grants locks: among this mount's processes by range, and against other clients by lease.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileHandle, LockOwner, LockType};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;
use truckee_client::{Lease, LeaseMode};

use super::state::{Revision, State};
use super::{FlushScope, Session};
use crate::errno::Result;
use crate::lock_table::{HeldLock, LockKind, LockRequest, LockTable, MAX_LOCK_COUNT};

/// How long a request that must not block waits for a holder that may already have closed its
/// descriptor. The kernel reports the last close only after `close` has returned.
pub(super) const RELEASE_DELAY: Duration = Duration::from_millis(100);

/// What keeps a lock from being granted.
enum Obstacle {
    LocalLock(HeldLock),
    MissingLease,
}

impl State {
    /// Any lock through a writable descriptor excludes other clients, because programs that hold
    /// such locks may also share memory. A read capability allows only a shared lease.
    fn choose_lease_mode(&mut self, handle: FileHandle, lock_type: LockType) -> Result<LeaseMode> {
        let is_exclusive = self.get_descriptor(handle)?.can_write || lock_type == LockType::Write;
        let is_writable = self.file.get_capability().get_write_key().is_some();
        Ok(if is_exclusive && is_writable { LeaseMode::Exclusive } else { LeaseMode::Shared })
    }

    fn try_lock(&mut self, new: HeldLock, lease: Option<Arc<Lease>>) -> Result<Option<Obstacle>> {
        let locks = self.locks.list_locks();
        let has_lock = locks.iter().any(|held| held.lock.owner == new.lock.owner);
        if locks.len() >= MAX_LOCK_COUNT || (self.are_locks_lost && has_lock) {
            return Err(Errno::ENOLCK.into());
        }
        // Writes are refused until every lost lock is removed.
        let lost_lock = locks.first().copied().filter(|_| self.are_locks_lost);
        if let Some(held) = lost_lock.or_else(|| self.locks.find_conflict(&new.lock)) {
            return Ok(Some(Obstacle::LocalLock(held)));
        }
        self.get_descriptor(new.handle)?.has_locked = true;
        let slot = self.get_lease_slot(new.lease_mode);
        *slot = slot.take().or(lease);
        if slot.is_none() {
            return Ok(Some(Obstacle::MissingLease));
        }
        self.locks.insert_lock(new);
        Ok(None)
    }
}

impl Session {
    /// Sets or removes a lock. With `waits`, it waits for other holders until `interrupt`.
    pub(crate) async fn set_lock(
        &self,
        handle: FileHandle,
        request: LockRequest,
        waits: bool,
        interrupt: &CancellationToken,
    ) -> Result<()> {
        let is_conversion = request.kind == LockKind::Flock
            && self.state.lock().locks.list_locks().iter().any(|HeldLock { lock, .. }| {
                (lock.kind, lock.owner) == (request.kind, request.owner)
                    && (lock.lock_type, request.lock_type) == (LockType::Read, LockType::Write)
            });
        // As in Linux, an upgrade of a `flock` removes the lock first, so two upgrades cannot deadlock.
        if is_conversion || request.lock_type == LockType::Unlock {
            self.write_back.lock_waits.end_waits(request.owner, self.file_id);
            let holder = (self.state.lock().locks.list_locks().iter())
                .find_map(|held| (held.lock.owner == request.owner).then_some(held.lock.pid));
            self.remove_locks(|locks| locks.remove_range(&request)).await?;
            if !is_conversion {
                let Some(pid) = holder else { return Ok(()) };
                return self.acknowledge_writes(handle, pid).await;
            }
        }
        let lease_mode = self.state.lock().choose_lease_mode(handle, request.lock_type)?;
        let (new, mut lease) = (HeldLock { lock: request, handle, lease_mode }, None);
        loop {
            self.verify_leases().await?;
            let locks_changed = pin!(self.locks_changed.notified());
            let obstacle = self.state.lock().try_lock(new, lease.take())?;
            match obstacle {
                None => break,
                Some(Obstacle::MissingLease) => {
                    lease = Some(self.acquire_lock_lease(lease_mode, waits, interrupt).await?);
                }
                Some(Obstacle::LocalLock(held)) if waits => {
                    let lock_waits = &self.write_back.lock_waits;
                    let _wait = lock_waits.begin_wait(&request, held.lock.owner, self.file_id)?;
                    interrupt.run_until_cancelled(locks_changed).await.ok_or(Errno::EINTR)?;
                }
                Some(Obstacle::LocalLock(held)) => {
                    let deadline = self.find_release_deadline(&held).ok_or(Errno::EAGAIN)?;
                    timeout_at(deadline, locks_changed).await.map_err(|_| Errno::EAGAIN)?;
                }
            }
        }
        // The new lock may have replaced a stronger one.
        self.locks_changed.notify_waiters();
        self.refresh_descriptors(handle, request.pid);
        self.refresh_mappings().await;
        if lease_mode == LeaseMode::Shared && self.state.lock().exclusive_lease.is_some() {
            self.release_unused_leases().await;
        }
        Ok(())
    }

    /// Returns the time by which `held` is removed, if its descriptor was just closed for good.
    fn find_release_deadline(&self, held: &HeldLock) -> Option<Instant> {
        let close_time = self.state.lock().descriptors.get(&held.handle)?.close_time?;
        Some(close_time + RELEASE_DELAY).filter(|deadline| *deadline > Instant::now())
    }

    async fn acquire_lock_lease(
        &self,
        mode: LeaseMode,
        waits: bool,
        interrupt: &CancellationToken,
    ) -> Result<Arc<Lease>> {
        let file = self.state.lock().file.clone();
        let result = match waits {
            true => {
                let acquire = file.wait_for_lease(mode, None);
                interrupt.run_until_cancelled(acquire).await.ok_or(Errno::EINTR)?
            }
            false => file.wait_for_lease(mode, Some(Instant::now() + RELEASE_DELAY)).await,
        };
        match result.map_err(|error| self.report_refusal("lock", error)) {
            Ok(lease) => Ok(self.accept_lease(lease).await?),
            Err(failure) if failure.0 == Errno::EBUSY => Err(Errno::EAGAIN.into()),
            Err(failure) => Err(failure),
        }
    }

    /// Bases `handle`, and the other descriptors of the process that locked it, on the newest version.
    fn refresh_descriptors(&self, handle: FileHandle, pid: u32) {
        let state = &mut *self.state.lock();
        let (base, lineage_start) = (Revision::from(&state.base), state.lineage_start.version);
        for (other_handle, descriptor) in &mut state.descriptors {
            if (descriptor.is_refused || descriptor.base.version < lineage_start)
                && (*other_handle == handle || descriptor.process.pid == pid)
            {
                descriptor.reset_base(base);
            }
        }
    }

    /// Applies `remove` to the locks. If that ends the last one that needs the exclusive lease, it
    /// first commits the changes, so that the next holder on any client sees them.
    pub(super) async fn remove_locks(&self, remove: impl Fn(&mut LockTable)) -> Result<()> {
        let is_last = |state: &State| {
            let mut remaining = state.locks.clone();
            remove(&mut remaining);
            state.locks.needs_lease(LeaseMode::Exclusive)
                && !remaining.needs_lease(LeaseMode::Exclusive)
        };
        let inodes = {
            let state = self.state.lock();
            if state.locks.list_locks().is_empty() {
                return Ok(());
            }
            Some(state.list_writable_mappings()).filter(|_| is_last(&state))
        };
        self.invalidate_inodes(inodes.unwrap_or_default()).await;
        let (scope, was_lost) = {
            let state = &mut *self.state.lock();
            // A rewrite that began outside the lock keeps the lease, and stays incomplete.
            let has_holder = state.descriptors.values().any(|descriptor| descriptor.holds_lease);
            let scope = if has_holder { FlushScope::Ready } else { FlushScope::All };
            let scope = is_last(state).then_some(scope);
            remove(&mut state.locks);
            let is_empty = state.locks.list_locks().is_empty();
            (scope, is_empty && std::mem::take(&mut state.are_locks_lost))
        };
        self.locks_changed.notify_waiters();
        let result = match scope {
            _ if was_lost => Err(Errno::ESTALE.into()),
            Some(scope) => self.flush_changes(scope).await,
            None => Ok(()),
        };
        self.release_unused_leases().await;
        result
    }

    /// Removes the `fcntl` locks of `owner`, a process that has closed `handle`.
    pub(crate) async fn remove_owner(&self, handle: FileHandle, owner: LockOwner) -> Result<()> {
        let request = LockRequest::for_whole_file(LockKind::Posix, owner, LockType::Unlock, 0);
        let result = self.remove_locks(|locks| locks.remove_range(&request)).await;
        self.state.lock().get_descriptor(handle)?.close_time = Some(Instant::now());
        result
    }

    /// Returns the processes whose locks on the file are lost.
    pub(crate) async fn list_lost_holders(&self) -> Vec<u32> {
        self.verify_leases_for_write().await;
        let state = self.state.lock();
        let locks = state.locks.list_locks().iter().filter(|_| state.are_locks_lost);
        let find_opener = |held: &HeldLock| Some(state.descriptors.get(&held.handle)?.process.pid);
        locks.flat_map(|held| [Some(held.lock.pid), find_opener(held)]).flatten().collect()
    }

    pub(crate) fn has_locks(&self) -> bool {
        !self.state.lock().locks.list_locks().is_empty()
    }

    /// Returns a lock that conflicts with `request`. Another client's lease covers the whole file.
    pub(crate) async fn find_lock(
        &self,
        handle: FileHandle,
        request: LockRequest,
    ) -> Result<Option<LockRequest>> {
        self.verify_leases().await?;
        loop {
            let locks_changed = pin!(self.locks_changed.notified());
            let Some(held) = self.state.lock().locks.find_conflict(&request) else { break };
            match self.find_release_deadline(&held) {
                Some(deadline) => _ = timeout_at(deadline, locks_changed).await,
                None => return Ok(Some(held.lock)),
            }
        }
        let (file, mode) = {
            let mut state = self.state.lock();
            if state.exclusive_lease.is_some() {
                return Ok(None);
            }
            (state.file.clone(), state.choose_lease_mode(handle, request.lock_type)?)
        };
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
