//! Grants locks: among this mount's processes by range, and against other clients by lease.

use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::{Errno, FileHandle, LockOwner, LockType};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;
use truckee_client::{Error, Lease, LeaseHolder, LeaseMode, LeasePurpose};

use super::event::Event;
use super::state::State;
use super::{FlushScope, Session};
use crate::errno::Result;
use crate::kernel::{ProcessId, ThreadId};
use crate::lock::contention::{RELEASE_DELAY, acquire_with_blocking};
use crate::lock::table::{HeldLock, LockKind, LockRemoval, LockRequest, MAX_LOCK_COUNT};

const OUTAGE_RETRY_DELAY: Duration = Duration::from_millis(100);

/// What keeps a lock from being granted.
pub(super) enum LockBlocker {
    /// A lock in this revision of the table.
    LocalLock(HeldLock, Weak<()>),
    MissingLease(LeaseMode),
}

impl State {
    /// A read capability allows only a shared lease.
    fn choose_lease_mode(&self, request: &LockRequest) -> LeaseMode {
        let is_exclusive = request.lock_type == LockType::Write
            || (request.kind == LockKind::Posix && self.locks.has_exclusive_range());
        let is_writable = self.file.get_capability().get_write_key().is_some();
        if is_exclusive && is_writable { LeaseMode::Exclusive } else { LeaseMode::Shared }
    }

    pub(super) fn try_lock(
        &mut self,
        (handle, lock): (FileHandle, LockRequest),
        lease: Option<Arc<Lease>>,
    ) -> Result<Option<LockBlocker>> {
        let new = HeldLock { lock, handle, lease_mode: self.choose_lease_mode(&lock) };
        let has_lock = || self.locks.list_locks().any(|held| held.lock.owner == lock.owner);
        if self.locks.count_locks() >= MAX_LOCK_COUNT || (self.are_locks_lost && has_lock()) {
            return Err(Errno::ENOLCK.into());
        }
        // Writes are refused until every lost lock is removed.
        let lost_lock = self.locks.list_locks().next().filter(|_| self.are_locks_lost);
        if let Some(held) = lost_lock.or_else(|| self.locks.find_conflict(&new.lock)) {
            return Ok(Some(LockBlocker::LocalLock(held, self.locks.get_revision())));
        }
        self.edit_descriptor(new.handle)?.has_locked = true;
        let slot = match new.lease_mode {
            LeaseMode::Exclusive => &mut self.exclusive_lease,
            LeaseMode::Shared => &mut self.shared_lease,
        };
        *slot = slot.take().or(lease.filter(|lease| lease.get_mode() == new.lease_mode));
        if slot.is_none() {
            return Ok(Some(LockBlocker::MissingLease(new.lease_mode)));
        }
        self.locks.insert_lock(new);
        self.lock_followers.insert(new.handle);
        self.drops.add_lock(&lock);
        self.publish_locks();
        // The descriptors of the holder start again from the newest version.
        for (handle, descriptor) in &mut self.descriptors {
            let is_outdated = descriptor.base.version < self.last_foreign_change.version
                || !descriptor.unseen_growth.is_empty();
            if (descriptor.is_refused || is_outdated)
                && (*handle == new.handle || descriptor.process.pid == new.lock.pid)
            {
                descriptor.reset_base((&self.base).into());
            }
        }
        Ok(None)
    }

    pub(super) fn update_locked_ranges(&self, pending: Option<LockRequest>) {
        let (ranges, marks) = (self.locks.list_ranges(pending), &self.rewrite_marks.ranges);
        self.file.set_locked_ranges(ranges.list_ranges().chain(marks.list_ranges()).collect());
    }

    pub(super) fn remove_locks(&mut self, removal: LockRemoval) -> Result<bool> {
        let is_last = self.locks.remove_locks(&self.locks.plan_removal(removal));
        self.drops.retain_owners(&self.locks);
        self.update_locked_ranges(None);
        let was_lost = self.locks.count_locks() == 0 && std::mem::take(&mut self.are_locks_lost);
        if self.locks.count_locks() == 0 {
            self.lock_followers.clear();
        }
        self.publish_locks();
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
        if request.lock_type == LockType::Unlock {
            return self.unlock_range(handle, request).await;
        }
        let held = self.inspect_state(|state| state.locks.find_owner_lock(&request));
        // As in Linux, an upgrade of a `flock` removes the lock first, so two upgrades cannot deadlock.
        if (request.kind, request.lock_type) == (LockKind::Flock, LockType::Write)
            && held.is_some_and(|lock| lock.lock_type == LockType::Read)
        {
            self.remove_locks(LockRemoval::Range(request)).await?;
        }
        let downgraded = self.inspect_state(|state| {
            let mut locks = state.locks.list_own_locks(&request).into_iter();
            locks.find(|lock| {
                (lock.lock_type, request.lock_type) == (LockType::Write, LockType::Read)
            })
        });
        // A downgrade that fails keeps the write lock.
        if let Some(held) = downgraded {
            let reported_count = self.inspect_state(|state| state.drops.get_owner_count(&held));
            self.write_back_mappings().await;
            let result = Box::pin(self.publish_protected_files(&[(handle, held.pid)])).await;
            let result = result.and(self.commit_holder_changes(handle, held).await);
            self.acknowledge_unlock((handle, held), reported_count, result).await?;
        }
        let is_upgrade = request.kind == LockKind::Posix && held.is_some();
        let shown_size = self.inspect_state(|state| state.find_size_before_lock(handle, &request));
        let result = self.add_lock((handle, request), is_upgrade, waits.then_some(interrupt)).await;
        self.inspect_state(|state| state.update_locked_ranges(None));
        result?;
        if let Some(size) = shown_size.filter(|_| !waits && held.is_none())
            && self.inspect_state(|state| state.is_size_outdated(handle, size))
        {
            _ = self.remove_locks(LockRemoval::Range(request)).await;
            return Err(Errno::EAGAIN.into());
        }
        // The new lock may have replaced a stronger one.
        self.locks_changed.notify_waiters();
        self.extend_lock_to_mappings(handle, request.pid);
        self.refresh_mappings().await;
        if (held.is_none() || request.kind == LockKind::Flock && downgraded.is_none())
            && let Err(failure) =
                self.refresh_holder(handle, request.pid, waits.then_some(interrupt)).await
        {
            _ = self.remove_locks(LockRemoval::Range(request)).await;
            return Err(failure);
        }
        if request.lock_type == LockType::Write {
            // This publishes a lock under the lease of an unlocked writer, unless its grant has.
            _ = self.verify_leases().await;
            return Ok(());
        }
        let ends_exclusion = downgraded.is_some()
            && !self.inspect_state(|state| state.locks.needs_lease(LeaseMode::Exclusive));
        let result = match ends_exclusion {
            true => self.commit_locked_changes(&[(handle, request.pid)]).await,
            false => Ok(()),
        };
        self.release_unused_leases().await;
        // This publishes the range. The lock holds even if that fails, and a renewal repeats it.
        _ = self.verify_leases().await;
        result
    }

    /// Removes the range of `request` from its owner's locks, and acknowledges the holder's changes.
    async fn unlock_range(
        self: &Arc<Self>,
        handle: FileHandle,
        request: LockRequest,
    ) -> Result<()> {
        let (held, reported_count) = self.inspect_state(|state| {
            (state.locks.find_owner_lock(&request), state.drops.get_owner_count(&request))
        });
        let Some(held) = held else { return Ok(()) };
        let mut result = self.remove_locks(LockRemoval::Range(request)).await;
        if result.is_ok() {
            result = self.commit_holder_changes(handle, held).await;
        }
        self.acknowledge_unlock((handle, held), reported_count, result).await
    }

    /// Commits what the holder of `held` acknowledges by an unlock or a downgrade through `handle`.
    async fn commit_holder_changes(
        self: &Arc<Self>,
        handle: FileHandle,
        held: LockRequest,
    ) -> Result<()> {
        self.flush_changes(FlushScope::Descriptor { handle, pid: Some(held.pid) }).await?;
        self.flush_changes(FlushScope::Ready).await
    }

    /// Follows the end of a lock that needs the exclusive lease. Commits the changes, so that the next
    /// holder on any client sees them. `holders` has the descriptor and the PID of each lock.
    async fn commit_locked_changes(self: &Arc<Self>, holders: &[(FileHandle, u32)]) -> Result<()> {
        self.flush_changes(self.inspect_state(|state| state.choose_unlock_scope(holders))).await
    }

    /// Returns once the queue has every earlier store into a shared mapping, or it was refused.
    pub(crate) async fn write_back_mappings(&self) {
        self.invalidate_inodes(self.inspect_state(State::list_mapped_inodes)).await;
    }

    /// Like [`Self::verify_leases`], but first renews a lease from an earlier call that would grant `request`.
    /// Its age proves nothing if a hypervisor has stopped this machine's clock.
    async fn verify_leases_for_lock(
        self: &Arc<Self>,
        request: &LockRequest,
        has_new_lease: bool,
    ) -> Result<(), Error> {
        let lease = self.inspect_state(|state| match state.choose_lease_mode(request) {
            _ if has_new_lease || state.locks.find_conflict(request).is_some() => None,
            LeaseMode::Exclusive => state
                .exclusive_lease
                .clone()
                .inspect(|_| state.update_locked_ranges(Some(*request))),
            LeaseMode::Shared => state.shared_lease.clone(),
        });
        if let Some(lease) = lease {
            Box::pin(lease.verify_with_renewal()).await?;
        }
        self.verify_leases().await
    }

    /// Without `interrupt`, it waits for no holder.
    async fn add_lock(
        self: &Arc<Self>,
        new: (FileHandle, LockRequest),
        is_upgrade: bool,
        interrupt: Option<&CancellationToken>,
    ) -> Result<()> {
        let (mut lease, mut has_waited) = (None, false);
        loop {
            let locks_changed = pin!(self.locks_changed.notified());
            let mut result = self.verify_leases_for_lock(&new.1, lease.is_some()).await;
            if result.is_ok() {
                let unlock_guard = self.unlock_mutex.lock().await;
                let blocker =
                    self.send_request(|reply| Event::Lock(new, lease.take(), reply)).await?;
                drop(unlock_guard);
                match (blocker, interrupt) {
                    (None, _) => return Ok(()),
                    (Some(LockBlocker::MissingLease(mode)), _) => {
                        self.inspect_state(|state| state.update_locked_ranges(Some(new.1)));
                        let acquired = self
                            .acquire_lock_lease((new.1.owner, mode), is_upgrade, interrupt)
                            .await;
                        result = acquired.map(|acquired| lease = Some(acquired));
                    }
                    (Some(LockBlocker::LocalLock(held, revision)), Some(interrupt)) => {
                        let _wait = self.write_back.lock_waits.begin_wait(
                            &new.1,
                            held.lock.owner,
                            revision,
                        )?;
                        interrupt.run_until_cancelled(locks_changed).await.ok_or(Errno::EINTR)?;
                        has_waited = true;
                    }
                    (Some(LockBlocker::LocalLock(held, _)), None) => {
                        let deadline = self.find_release_deadline(&held).ok_or(Errno::EAGAIN)?;
                        timeout_at(deadline, locks_changed).await.map_err(|_| Errno::EAGAIN)?;
                    }
                }
            }
            match (result, interrupt) {
                (Ok(()), _) => {}
                (Err(Error::Leased { .. }), Some(interrupt)) if interrupt.is_cancelled() => {
                    return Err(Errno::EINTR.into());
                }
                (Err(Error::Unavailable(_)), Some(interrupt)) if has_waited => {
                    interrupt
                        .run_until_cancelled(sleep(OUTAGE_RETRY_DELAY))
                        .await
                        .ok_or(Errno::EINTR)?;
                }
                (Err(error @ Error::Leased { .. }), _) => {
                    self.inspect_state(|state| state.report_refusal("lock", error));
                    return Err(interrupt.map_or(Errno::EAGAIN, |_| Errno::EDEADLK).into());
                }
                (Err(error), _) => return Err(error.into()),
            }
        }
    }

    /// Returns the time by which `held` is removed, if its descriptor was just closed for good.
    fn find_release_deadline(&self, held: &HeldLock) -> Option<Instant> {
        let close_time =
            self.inspect_state(|state| state.descriptors.get(&held.handle)?.close_time)?;
        Some(close_time + RELEASE_DELAY).filter(|deadline| *deadline > Instant::now())
    }

    async fn acquire_lock_lease(
        self: &Arc<Self>,
        (owner, mode): (LockOwner, LeaseMode),
        is_upgrade: bool,
        interrupt: Option<&CancellationToken>,
    ) -> Result<Arc<Lease>, Error> {
        // The locked ranges show the lock, and the lease may outlast it.
        let file = self.get_file().to_lease_purpose(LeasePurpose::OpenWriter);
        let lease = match interrupt {
            Some(interrupt) => acquire_with_blocking(&file, mode, is_upgrade, interrupt).await?,
            None => self.lock_reservations.acquire_lease(&file, (owner, mode), is_upgrade).await?,
        };
        self.observe_status(lease.get_status()).await?;
        self.write_back.directories.check_lockable(&file, lease.get_status()).await?;
        Ok(Arc::new(lease))
    }

    /// Carries out `removal`. Each holder's stores are buffered while it still has its lock, so no
    /// order of unlocks releases the lease before them.
    async fn remove_locks(self: &Arc<Self>, removal: LockRemoval) -> Result<()> {
        if self.inspect_state(|state| state.locks.plan_removal(removal).is_empty()) {
            return Ok(());
        }
        let is_removed = |held: &HeldLock| match removal {
            LockRemoval::Range(it) => (it.kind, it.owner) == (held.lock.kind, held.lock.owner),
            LockRemoval::Descriptor(handle) => held.handle == handle,
        };
        let holders: Vec<_> = self.inspect_state(|state| {
            let locks = state.locks.list_locks().filter(is_removed);
            locks.map(|held| (held.handle, held.lock.pid)).collect()
        });
        let has_write_lock = self.inspect_state(|state| state.locks.has_write_lock(removal));
        self.write_back_mappings().await;
        let _unlock_guard = self.unlock_mutex.lock().await;
        let protected_result = match has_write_lock {
            true => Box::pin(self.publish_protected_files(&holders)).await,
            false => Ok(()),
        };
        let is_last = self.send_request(|reply| Event::Unlock(removal, reply)).await;
        self.locks_changed.notify_waiters();
        let result = match is_last {
            Ok(is_last)
                if is_last || (has_write_lock && self.inspect_state(State::has_rewrite)) =>
            {
                self.commit_locked_changes(&holders).await
            }
            result => result.map(drop),
        };
        self.release_unused_leases().await;
        result.and(protected_result)
    }

    /// Serves a `close` of `handle`, which removes the `fcntl` locks of `owner`. It commits only if
    /// the descriptor can write. `process` is `None` if it has neither opened nor written it.
    pub(crate) async fn close_descriptor(
        self: &Arc<Self>,
        (handle, caller): (FileHandle, ThreadId),
        process: Option<ProcessId>,
        owner: LockOwner,
    ) -> Result<()> {
        let (can_write, opener) = self.inspect_state(|state| {
            let closed = state.get_descriptor(handle)?;
            let is_opener = !closed.can_write && closed.thread == caller;
            Result::<_>::Ok((closed.can_write, is_opener.then_some(closed.process)))
        })?;
        self.detect_killed_holder(caller);
        let mut result = Ok(());
        if can_write {
            let pid = process.map(|process| process.pid);
            result = self.acknowledge_close((handle, caller), pid).await;
        }
        let request = LockRequest::for_whole_file(LockKind::Posix, owner, LockType::Unlock, 0);
        result = result.and(self.unlock_range(handle, request).await);
        let process = process.or(opener);
        // The release that may follow removes the descriptor's other locks, and no caller waits for it.
        if let Some(closer) = process
            && self.inspect_state(|state| {
                state.locks.has_write_lock(LockRemoval::Descriptor(handle))
                    && state.get_descriptor(handle).is_ok_and(|it| it.process == closer)
            })
        {
            let holders = [(handle, closer.pid)];
            result = result.and(Box::pin(self.publish_protected_files(&holders)).await);
        }
        self.send_event(Event::Close { handle, process });
        result
    }

    /// Forgets `handle`, and releases the locks and leases that only it needed.
    pub(crate) async fn release_descriptor(self: &Arc<Self>, handle: FileHandle) {
        // The kernel sends no request to unlock an open file description that it releases.
        // No caller waits for the result, and a failed commit is logged.
        _ = self.remove_locks(LockRemoval::Descriptor(handle)).await;
        self.send_event(Event::Release(handle));
        self.release_unused_leases().await;
    }

    /// Returns a lock that conflicts with `request`. It reports another client's as covering the whole file.
    pub(crate) async fn find_lock(
        self: &Arc<Self>,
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
        let file = self.get_file();
        let is_conflict = |holder: &LeaseHolder| match (holder.mode, request.lock_type) {
            (LeaseMode::Exclusive, LockType::Write) => true,
            // Samba tests a read lock before each read, which a writer without a lock must not refuse.
            (LeaseMode::Exclusive, _) => holder.purpose.is_none_or(|it| it == LeasePurpose::Lock),
            (LeaseMode::Shared, lock_type) => {
                lock_type == LockType::Write
                    && holder.ranges.has_overlap(&(request.start..=request.end))
            }
        };
        let mut holders = file.list_leases().await?.into_iter().filter(|holder| !holder.is_own);
        Ok(holders.find(is_conflict).map(|holder| {
            let lock_type = match holder.mode {
                LeaseMode::Shared => LockType::Read,
                LeaseMode::Exclusive => LockType::Write,
            };
            LockRequest::for_whole_file(request.kind, LockOwner(0), lock_type, 0)
        }))
    }
}
