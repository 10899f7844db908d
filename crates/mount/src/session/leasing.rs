//! Acquires, verifies and releases the leases of a session.

use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileHandle};
use tokio::time::{Instant, sleep, sleep_until};
use truckee_client::{Error, FileStatus, Lease, LeaseMode};

use super::Session;
use super::committer::Committer;
use super::state::{Revision, State};
use crate::errno::{Failure, Result};

/// How long a write waits for another client's lease before it fails with `EBUSY`.
pub(super) const WRITE_LEASE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the lease that came with a file's creation waits for a write or a lock.
const CREATION_LEASE_DURATION: Duration = Duration::from_millis(50);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Paces the attempts of an append that meets another client's lease.
pub(super) struct LeasePoller {
    deadline: Instant,
    interval: Duration,
}

impl LeasePoller {
    pub(super) fn new(timeout: Duration) -> Self {
        Self { deadline: Instant::now() + timeout, interval: MIN_POLL_INTERVAL }
    }

    pub(super) fn for_write() -> Self {
        Self::new(WRITE_LEASE_TIMEOUT)
    }

    /// Returns `false` at once if the deadline has passed.
    pub(super) async fn wait_for_retry(&mut self) -> bool {
        if Instant::now() >= self.deadline {
            return false;
        }
        sleep_until(self.deadline.min(Instant::now() + self.interval)).await;
        self.interval = MAX_POLL_INTERVAL.min(self.interval * 3 / 2);
        true
    }
}

impl State {
    fn needs_lease(&self, mode: LeaseMode) -> bool {
        self.locks.needs_lease(mode)
            || (mode == LeaseMode::Exclusive
                && (self.queue.is_positional()
                    || self.descriptors.values().any(|descriptor| descriptor.holds_lease)))
    }
}

async fn release_lease(lease: Option<Arc<Lease>>) {
    // If another task is verifying the lease, it is released when that task drops it.
    if let Some(lease) = lease.and_then(Arc::into_inner) {
        lease.release().await;
    }
}

impl Session {
    /// Takes note of `status`, which a quorum has reported.
    pub(super) async fn observe_status(&self, status: &FileStatus) -> Result<(), Error> {
        {
            let mut state = self.state.lock();
            if !Revision::from(&state.base).is_superseded(status) {
                state.advance_base(status);
                return Ok(());
            }
        }
        let committer = &mut *self.committer.lock().await;
        self.resolve_pending(committer).await?;
        self.adopt_status(committer, status).await;
        Ok(())
    }

    /// Moves the base to `status`, if that is newer. No commit of this mount is in doubt.
    pub(super) async fn adopt_status(&self, committer: &mut Committer, status: &FileStatus) {
        loop {
            let conflict = {
                let mut state = self.state.lock();
                let is_exclusive = state.has_lease() || state.queue.is_positional();
                if !(is_exclusive && Revision::from(&state.base).is_superseded(status)) {
                    return state.advance_base(status);
                }
                Error::Conflict { base: state.base.version, current: status.version }
            };
            self.forfeit_leases(committer, &conflict.to_string()).await;
        }
    }

    /// Like [`Self::verify_leases`], but an outage is no failure: the write is then buffered, and its
    /// commit tells.
    pub(super) async fn verify_leases_for_write(&self) {
        let is_retrying = {
            let state = self.state.lock();
            state.is_in_outage && !state.queue.is_empty()
        };
        if !is_retrying && self.verify_leases().await.is_err() {
            self.state.lock().is_in_outage = true;
        }
    }

    /// Forfeits the session's leases if they are lost. It asks the servers only after a pause or an
    /// outage.
    pub(super) async fn verify_leases(&self) -> Result<(), Error> {
        let get_lease = || {
            let state = self.state.lock();
            state.exclusive_lease.clone().or_else(|| state.shared_lease.clone())
        };
        let Some(lease) = get_lease() else { return Ok(()) };
        if !lease.verify_held().await? {
            let committer = &mut *self.committer.lock().await;
            self.resolve_pending(committer).await?;
            if get_lease().is_some_and(|current| Arc::ptr_eq(&current, &lease)) {
                self.forfeit_leases(committer, "the lease was broken, or expired").await;
            }
        }
        Ok(())
    }

    /// Acquires a lease and moves the base to the version at its grant. The caller stores it.
    pub(super) async fn acquire_lease(
        &self,
        mode: LeaseMode,
        deadline: Option<Instant>,
    ) -> Result<Arc<Lease>, Error> {
        let file = self.state.lock().file.clone();
        self.accept_lease(file.wait_for_lease(mode, deadline).await?).await
    }

    pub(super) async fn accept_lease(&self, lease: Lease) -> Result<Arc<Lease>, Error> {
        // An append that is in flight has no condition, so it must not precede positional changes.
        let committer = &mut *self.committer.lock().await;
        self.resolve_pending(committer).await?;
        self.adopt_status(committer, lease.get_status()).await;
        Ok(Arc::new(lease))
    }

    /// Converts `error`, and logs the holder if a lease has refused `operation`.
    pub(super) fn report_refusal(&self, operation: &str, error: Error) -> Failure {
        let errno = match error {
            Error::Leased { .. } => Errno::EBUSY,
            Error::Replaced => Errno::ESTALE,
            error => return error.into(),
        };
        tracing::warn!("cannot {operation} {}: {error}", self.state.lock().path);
        errno.into()
    }

    /// Returns once the session has the exclusive lease, and `handle` may change the contents.
    ///
    /// Unless `replaces_contents`, it fails with `ESTALE` if another client has changed the file
    /// since the descriptor's base.
    pub(crate) async fn prepare_change(
        &self,
        handle: FileHandle,
        replaces_contents: bool,
    ) -> Result<()> {
        self.verify_leases_for_write().await;
        let (mut lease, mut is_queued) = (None, false);
        loop {
            let (file, path, overwriter) = {
                let state = &mut *self.state.lock();
                state.check_writer(handle)?;
                if let Some(lease) = state.exclusive_lease.clone().or(lease.take()) {
                    return Self::claim_lease(state, handle, lease, replaces_contents, is_queued);
                }
                let process =
                    Some(state.get_descriptor(handle)?.process).filter(|_| state.base.size > 0);
                (state.file.clone(), state.path.clone(), process)
            };
            if let Some(process) = overwriter {
                Box::pin(self.write_back.check_lost_locks(process, &path)).await?;
            }
            let (start_time, mode) = (Instant::now(), LeaseMode::Exclusive);
            let acquire = async {
                let lease = match self.acquire_lease(mode, Some(start_time)).await {
                    Err(Error::Leased { .. }) => {
                        let deadline = start_time + WRITE_LEASE_TIMEOUT;
                        is_queued = true;
                        self.acquire_lease(mode, Some(deadline)).await?
                    }
                    result => result?,
                };
                self.write_back.directories.check_writable(&file, lease.get_status()).await?;
                Ok(lease)
            };
            lease = Some(acquire.await.map_err(|error| self.report_refusal("write", error))?);
        }
    }

    /// `is_queued` says that the write has waited for another client. If that client has kept the
    /// size, a descriptor that has neither read nor written cannot depend on what it changed.
    fn claim_lease(
        state: &mut State,
        handle: FileHandle,
        lease: Arc<Lease>,
        replaces_contents: bool,
        is_queued: bool,
    ) -> Result<()> {
        let (current, base) = (Revision::from(&state.base), state.get_descriptor(handle)?.base);
        let is_current = state.is_current(base);
        let is_locked = state.locks.needs_lease(LeaseMode::Exclusive);
        let descriptor = state.get_descriptor(handle)?;
        let is_independent = is_queued && !descriptor.is_used && base.size == current.size;
        if !(is_current || replaces_contents || is_independent) {
            descriptor.is_refused = true;
            let conflict = Error::Conflict { base: base.version, current: current.version };
            tracing::error!("cannot write {}: {conflict}", state.path);
            return Err(Errno::ESTALE.into());
        }
        descriptor.base = current;
        descriptor.is_used = true;
        descriptor.holds_lease |= !is_locked;
        state.exclusive_lease = Some(lease);
        Ok(())
    }

    /// Keeps `lease`, which came with the file's creation, just long enough for the first write.
    pub(crate) fn adopt_creation_lease(self: &Arc<Self>, lease: Lease) {
        self.state.lock().exclusive_lease.get_or_insert(Arc::new(lease));
        let session = Arc::downgrade(self);
        tokio::spawn(async move {
            sleep(CREATION_LEASE_DURATION).await;
            if let Some(session) = session.upgrade() {
                session.release_unused_leases().await;
            }
        });
    }

    pub(crate) async fn release_unused_leases(&self) {
        for mode in [LeaseMode::Shared, LeaseMode::Exclusive] {
            let lease = {
                let mut state = self.state.lock();
                let is_needed = state.needs_lease(mode);
                state.get_lease_slot(mode).take_if(|_| !is_needed)
            };
            release_lease(lease).await;
        }
    }

    /// Releases the leases of a mount that has stopped, so that other clients need not wait.
    pub(crate) async fn release_all_leases(&self) {
        for mode in [LeaseMode::Shared, LeaseMode::Exclusive] {
            let lease = {
                let mut state = self.state.lock();
                state.are_locks_lost = true;
                state.get_lease_slot(mode).take()
            };
            release_lease(lease).await;
        }
    }
}
