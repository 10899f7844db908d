//! Drives a file's [`LeaseSession`]: runs its renewals and sends its releases.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};
use truckee_format::SigningKey;
use truckee_protocol::machine::lease::{LeaseAction, LeaseEvent, LeaseSession, LeaseTerms};
use truckee_protocol::{BootTime, LeaseClaim, LeaseMode, LeaseRequest, LockedRanges};
use truckee_transport::PendingResponse;

use super::requests::{run_checked_round, send_once};
use crate::client::SharedFile;
use crate::{ContentId, File, Result};

/// How long a release waits for a write quorum.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

/// Holds a file's current session.
#[derive(Default)]
pub(crate) struct LeaseSlot {
    /// The session, and the locked ranges, which outlast it.
    current: Mutex<(Weak<SessionDriver>, LockedRanges)>,
    /// Lets one task at a time ask the servers for a lease.
    pub(super) acquisition_lock: tokio::sync::Mutex<()>,
}

impl LeaseSlot {
    pub(super) fn set_locked_ranges(&self, ranges: LockedRanges) {
        let (driver, current_ranges) = &mut *self.current.lock();
        if let Some(driver) = driver.upgrade() {
            driver.apply_event(LeaseEvent::RangesChanged(ranges.clone()));
        }
        *current_ranges = ranges;
    }
}

pub(super) struct SessionDriver {
    shared: Arc<SharedFile>,
    generation: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    machine: LeaseSession,
    /// The file's key, once a user has it. Every later request proves it.
    key: Option<Arc<SigningKey>>,
    renewal_task: Option<AbortHandle>,
}

impl SessionDriver {
    fn get_time(&self) -> BootTime {
        self.shared.remote.get_pool().get_boot_time()
    }

    pub(super) fn get_key(&self) -> Option<Arc<SigningKey>> {
        self.state.lock().key.clone()
    }

    pub(super) fn get_granted_mode(&self) -> Option<LeaseMode> {
        self.state.lock().machine.get_granted_mode()
    }

    pub(super) fn is_lost(&self) -> bool {
        self.state.lock().machine.is_lost()
    }

    /// Returns whether the lease is held. Unless it is continuous, that takes a renewal.
    pub(super) async fn verify_continuity(self: &Arc<Self>) -> Result<bool> {
        if !self.state.lock().machine.is_continuous(self.get_time()) {
            self.renew_lease().await?;
        }
        Ok(!self.is_lost())
    }

    pub(super) fn begin_acquisition(&self, mode: LeaseMode) -> LeaseTerms {
        self.state.lock().machine.begin_acquisition(mode, self.get_time())
    }

    pub(super) fn build_claim(&self, terms: &LeaseTerms, ticket: u64) -> Result<Arc<LeaseClaim>> {
        let (generation, revision, ranges) =
            (self.generation, terms.revision, terms.ranges.clone());
        let claim = self.shared.identity.build_claim(terms.mode, ticket)?;
        Ok(Arc::new(LeaseClaim { generation, revision, ranges, ..claim }))
    }

    pub(super) fn build_renewal(&self, terms: &LeaseTerms) -> Result<LeaseRequest> {
        self.build_claim(terms, LeaseClaim::FIRST_TICKET)
            .map(|claim| terms.build_renewal_request(claim))
    }

    /// Applies `event`, and returns the responses to any release or downgrade that it causes.
    pub(super) fn apply_event(self: &Arc<Self>, event: LeaseEvent) -> Vec<PendingResponse> {
        let (state, mut actions) = (&mut *self.state.lock(), Vec::new());
        state.machine.handle_event(event, &mut actions);
        let mut request = None;
        for action in actions {
            match action {
                LeaseAction::ScheduleRenewal(time) => {
                    let task = time.map(|time| self.clone().spawn_renewal(time));
                    std::mem::replace(&mut state.renewal_task, task).inspect(AbortHandle::abort);
                }
                LeaseAction::Downgrade => {
                    let terms = state.machine.build_renewal(self.get_time());
                    request = terms.and_then(|terms| self.build_renewal(&terms).ok());
                }
                LeaseAction::Release => {
                    let client_id = self.shared.identity.retain_client_id();
                    request =
                        Some(LeaseRequest::Release { client_id, generation: self.generation });
                }
            }
        }
        let Some(request) = request else { return Vec::new() };
        // The next holder would otherwise have to finish the last write.
        self.shared.remote.publish_root();
        send_once(&self.shared, request, state.key.as_ref())
    }

    fn spawn_renewal(self: Arc<Self>, renewal_time: BootTime) -> AbortHandle {
        let pool = self.shared.remote.get_pool().clone();
        let task = pool.spawn_task(async move {
            sleep(renewal_time.get_duration_since(self.get_time())).await;
            if self.renew_lease().await.is_err() {
                self.apply_event(LeaseEvent::RenewalFailed(self.get_time()));
            }
        });
        task.abort_handle()
    }

    /// Fails if it remains unknown whether the lease is held.
    async fn renew_lease(self: &Arc<Self>) -> Result<()> {
        let Some(terms) = self.state.lock().machine.build_renewal(self.get_time()) else {
            return Ok(());
        };
        let (request, key) = (self.build_renewal(&terms)?, self.get_key());
        let check_reply =
            |reply: &_| self.state.lock().machine.check_renewal_reply(reply, self.get_time());
        let outcome = run_checked_round(&self.shared, request, key.as_ref(), check_reply).await;
        self.apply_event(match outcome {
            (_, Ok(())) if terms.mode == LeaseMode::Shared && self.has_missed_write().await? => {
                LeaseEvent::Lost
            }
            (round, Ok(())) => LeaseEvent::Granted(terms, round.list_rivals()),
            (round, Err(_)) if round.is_lease_lost() => LeaseEvent::Lost,
            (_, Err(error)) => return Err(error),
        });
        Ok(())
    }

    /// Returns whether the contents have changed since a renewal that is no longer continuous. A shared
    /// lease preempts no ballot, so an earlier writer may have needed no new one.
    async fn has_missed_write(&self) -> Result<bool> {
        let leased_content = &self.shared.identity.leased_content;
        if self.state.lock().machine.is_continuous(self.get_time())
            || leased_content.lock().is_none()
        {
            return Ok(false);
        }
        let deadline = Instant::now() + self.shared.timeout;
        let root = Box::pin(self.shared.remote.read_latest(None, deadline)).await?.root;
        let content_id = root.map(|root| ContentId::from_root(&root));
        Ok(leased_content.lock().is_some_and(|leased| Some(leased) != content_id))
    }

    /// Returns whether the lease is held, after renewing it if its grant is old or lacks a range.
    pub(super) async fn verify_held(self: &Arc<Self>) -> Result<bool> {
        loop {
            match &self.state.lock().machine {
                machine if machine.get_granted_mode().is_none() => return Ok(false),
                machine
                    if machine.is_valid(self.get_time()) && !machine.has_unpublished_ranges() =>
                {
                    return Ok(true);
                }
                _ => {}
            }
            self.renew_lease().await?;
        }
    }
}

/// Counts as one user of a session in one mode.
pub(super) struct SessionGuard {
    pub(super) driver: Arc<SessionDriver>,
    pub(super) mode: LeaseMode,
    has_left: bool,
}

impl SessionGuard {
    /// Joins the current session of `file`, or starts one that has no grant yet.
    pub(super) fn join_session(file: &File, mode: LeaseMode) -> Self {
        let (current, ranges) = &mut *file.shared.lease_slot.current.lock();
        let add_user = |state: &mut State| {
            for event in [LeaseEvent::Joined(mode), LeaseEvent::RangesChanged(ranges.clone())] {
                state.machine.handle_event(event, &mut Vec::new());
            }
            state.key = state.key.take().or_else(|| file.find_signing_key().cloned());
        };
        if let Some(driver) = current.upgrade() {
            let state = &mut *driver.state.lock();
            if state.machine.get_needed_mode().is_some() {
                add_user(state);
                return Self { driver: driver.clone(), mode, has_left: false };
            }
        }
        let (shared, mut state) = (file.shared.clone(), State::default());
        add_user(&mut state);
        let generation = shared.identity.allocate_generation();
        let driver = Arc::new(SessionDriver { shared, generation, state: Mutex::new(state) });
        *current = Arc::downgrade(&driver);
        Self { driver, mode, has_left: false }
    }

    pub(super) async fn release(mut self) {
        let needed_count = self.driver.shared.remote.get_placement().quorums.write.into();
        self.has_left = true;
        let answers =
            FuturesUnordered::from_iter(self.driver.apply_event(LeaseEvent::Left(self.mode)))
                .filter(|result| std::future::ready(result.is_ok()));
        // A release that does not arrive only makes other clients wait for the expiry.
        let _ = timeout(RELEASE_TIMEOUT, answers.take(needed_count).count()).await;
    }
}

impl Drop for SessionGuard {
    fn drop(&mut self) {
        // Sending needs a runtime. Without one the process is exiting, and the lease expires.
        if !self.has_left && tokio::runtime::Handle::try_current().is_ok() {
            self.driver.apply_event(LeaseEvent::Left(self.mode));
        }
    }
}
