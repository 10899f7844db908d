//! Drives a file's [`LeaseSession`]: runs its renewals and sends its releases.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::task::{AbortHandle, JoinHandle};
use tokio::time::{Instant, sleep, timeout};
use truckee_format::{SignedRoot, SigningKey};
use truckee_protocol::machine::lease::{
    LeaseAction, LeaseEvent, LeaseRound, LeaseSession, LeaseTerms, RenewalVerdict,
};
use truckee_protocol::{
    BootTime, LEASE_LIFETIME, LeaseClaim, LeaseMode, LeaseRequest, LeaseRevision, LockedRanges,
    get_root_version,
};

use super::fence::build_fence_error;
use super::protected_versions::ProtectedVersions;
use super::requests::{run_judged_round, run_round, send_once};
use crate::client::SharedFile;
use crate::{ContentId, File, Result};

/// How long a release waits for a write quorum.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a delayed release checks whether the protected versions are decided.
const DECISION_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The pause before each attempt of a delayed downgrade to decide them, and its longest polling interval.
const DECISION_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Holds a file's current session.
#[derive(Default)]
pub(crate) struct LeaseSlot {
    /// The session, and the locked ranges, which outlast it.
    current: Mutex<(Weak<SessionDriver>, LockedRanges)>,
    /// Lets one task at a time ask the servers for a lease.
    pub(super) acquisition_lock: tokio::sync::Mutex<()>,
}

impl LeaseSlot {
    /// Returns whether the servers have granted or renewed a lease lately.
    pub(crate) fn has_valid_lease(&self) -> bool {
        let driver = self.current.lock().0.upgrade();
        driver.is_some_and(|driver| driver.is_valid())
    }

    /// Returns whether the client holds a lease, or is acquiring one.
    pub(crate) fn has_session(&self) -> bool {
        let driver = self.current.lock().0.upgrade();
        driver.is_some_and(|driver| driver.state.lock().machine.get_needed_mode().is_some())
    }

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
    /// The result of the last shared renewal, and the `verification_count` up to which it serves.
    shared_renewal: tokio::sync::Mutex<(u64, Result<()>)>,
}

#[derive(Default)]
struct State {
    machine: LeaseSession,
    /// The file's key, once a user has it. Every later request proves it.
    key: Option<Arc<SigningKey>>,
    renewal_task: Option<AbortHandle>,
    /// The calls of [`SessionDriver::share_renewal`] so far.
    verification_count: u64,
    protected_versions: ProtectedVersions,
    /// Those of `protected_versions` that precede the end of the last exclusive claim.
    exclusive_versions: ProtectedVersions,
    /// Whether a task counts as an exclusive user until `exclusive_versions` are decided.
    is_downgrade_delayed: bool,
}

impl State {
    fn must_delay_downgrade(&mut self) -> bool {
        self.exclusive_versions.retain_undecided() && self.machine.may_downgrade()
    }
}

impl SessionDriver {
    fn get_time(&self) -> BootTime {
        self.shared.remote.get_pool().get_boot_time()
    }

    pub(super) fn get_shared_file(&self) -> &SharedFile {
        &self.shared
    }

    pub(super) fn access_protected_versions<T>(
        &self,
        access: impl FnOnce(&mut ProtectedVersions) -> T,
    ) -> T {
        access(&mut self.state.lock().protected_versions)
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

    pub(super) fn is_valid(&self) -> bool {
        self.state.lock().machine.is_valid(self.get_time())
    }

    pub(super) fn get_expiry_time(&self) -> crate::BootTime {
        self.state.lock().machine.get_expiry_time()
    }

    /// Returns whether the lease is held. Unless it is valid, that takes a renewal.
    pub(super) async fn verify_continuity(self: &Arc<Self>) -> Result<bool> {
        if !self.is_valid() {
            self.renew_lease().await?;
        }
        Ok(!self.is_lost())
    }

    pub(super) fn begin_acquisition(&self, mode: LeaseMode) -> LeaseTerms {
        self.state.lock().machine.begin_acquisition(mode, self.get_time())
    }

    pub(super) fn build_claim(&self, terms: &LeaseTerms, ticket: u64) -> Result<Arc<LeaseClaim>> {
        let (generation, mut revision, ranges) =
            (self.generation, terms.revision, terms.ranges.clone());
        if self.shared.identity.holds_version_fence() {
            revision.range_serial |= LeaseRevision::VERSION_FENCE_BIT;
        }
        let claim = self.shared.identity.build_claim(terms.mode, ticket)?;
        let fence_version = terms.fence_version;
        Ok(Arc::new(LeaseClaim { generation, revision, ranges, fence_version, ..claim }))
    }

    pub(super) fn build_renewal(&self, terms: &LeaseTerms) -> Result<LeaseRequest> {
        self.build_claim(terms, LeaseClaim::FIRST_TICKET)
            .map(|claim| terms.build_renewal_request(claim))
    }

    /// Applies `event`, and returns the task that delivers any release or downgrade that it causes.
    pub(super) fn apply_event(self: &Arc<Self>, event: LeaseEvent) -> Option<JoinHandle<()>> {
        self.apply_event_to_state(&mut self.state.lock(), event)
    }

    fn apply_event_to_state(
        self: &Arc<Self>,
        state: &mut State,
        event: LeaseEvent,
    ) -> Option<JoinHandle<()>> {
        let mut actions = Vec::new();
        state.machine.handle_event(event, &mut actions);
        self.shared.identity.set_fence_version(self.generation, state.machine.get_fence_version());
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
        let request = request?;
        // The next holder would otherwise have to finish the last write.
        self.shared.remote.publish_root();
        let key = state.key.clone();
        if matches!(request, LeaseRequest::Release { .. })
            && state.protected_versions.retain_undecided()
        {
            let versions = std::mem::take(&mut state.protected_versions);
            let release = self.clone().release_after_decisions(versions, request, key);
            return Some(self.shared.remote.get_pool().spawn_task(release));
        }
        Some(self.deliver_request(request, key))
    }

    /// Removes a user in `mode`, and returns the task that delivers any release or downgrade.
    fn remove_user(self: &Arc<Self>, mode: LeaseMode) -> Option<JoinHandle<()>> {
        let state = &mut *self.state.lock();
        if mode == LeaseMode::Exclusive {
            state.exclusive_versions = state.protected_versions.select_fenceable();
            if state.must_delay_downgrade() && !state.is_downgrade_delayed {
                state.is_downgrade_delayed = true;
                let downgrade = self.clone().downgrade_after_decisions();
                return Some(self.shared.remote.get_pool().spawn_task(downgrade));
            }
        }
        self.apply_event_to_state(state, LeaseEvent::Left(mode))
    }

    /// Keeps the lease exclusive until `exclusive_versions` are decided, or it has no shared user. Shares count
    /// no downgrade, so another client's shared lock would not fence them.
    async fn downgrade_after_decisions(self: Arc<Self>) {
        let decide_versions = async {
            loop {
                sleep(DECISION_RETRY_DELAY).await;
                let versions = self.state.lock().exclusive_versions.clone();
                versions.decide_versions().await;
            }
        };
        let remove_user = async {
            let mut poll_interval = DECISION_POLL_INTERVAL;
            loop {
                sleep(poll_interval).await;
                poll_interval = DECISION_RETRY_DELAY.min(poll_interval + DECISION_POLL_INTERVAL);
                let state = &mut *self.state.lock();
                if !state.must_delay_downgrade() {
                    state.is_downgrade_delayed = false;
                    return self
                        .apply_event_to_state(state, LeaseEvent::Left(LeaseMode::Exclusive));
                }
            }
        };
        let delivery =
            tokio::select! { biased; task = remove_user => task, task = decide_versions => task };
        if let Some(task) = delivery {
            _ = task.await;
        }
    }

    /// Sends the release `request` once `versions` are decided. Otherwise the lease expires, so that later
    /// holders fence the files that they read.
    async fn release_after_decisions(
        self: Arc<Self>,
        mut versions: ProtectedVersions,
        request: LeaseRequest,
        key: Option<Arc<SigningKey>>,
    ) {
        let deadline = Instant::now() + LEASE_LIFETIME;
        while versions.retain_undecided() {
            if Instant::now() > deadline {
                return;
            }
            sleep(DECISION_POLL_INTERVAL).await;
        }
        _ = self.deliver_request(request, key).await;
    }

    /// Sends a release or a downgrade. Shares keep a lease through restarts and moves, so a release that
    /// has no write quorum is repeated.
    fn deliver_request(
        &self,
        request: LeaseRequest,
        key: Option<Arc<SigningKey>>,
    ) -> JoinHandle<()> {
        let (shared, remote) = (self.shared.clone(), &self.shared.remote);
        let needed_count = remote.get_placement().quorums.write.into();
        let answers =
            FuturesUnordered::from_iter(send_once(&shared, request.clone(), key.as_ref()))
                .filter(|result| std::future::ready(matches!(result, Ok(Ok(_)))));
        remote.get_pool().spawn_task(async move {
            let answer_count = timeout(RELEASE_TIMEOUT, answers.take(needed_count).count()).await;
            if answer_count != Ok(needed_count) && matches!(request, LeaseRequest::Release { .. }) {
                // A release that does not arrive only makes other clients wait for the expiry.
                _ = Box::pin(run_round(&shared, request, key.as_ref())).await;
            }
        })
    }

    fn spawn_renewal(self: Arc<Self>, renewal_time: BootTime) -> AbortHandle {
        let pool = self.shared.remote.get_pool().clone();
        let delay = renewal_time.get_duration_since(self.get_time());
        let task = pool.spawn_task(async move {
            sleep(delay).await;
            if self.renew_lease().await.is_err() {
                self.apply_event(LeaseEvent::RenewalFailed(self.get_time()));
            }
        });
        task.abort_handle()
    }

    /// Waits for a renewal that starts after this call. Concurrent callers share it, so that their
    /// requests do not fill the servers' queues.
    pub(super) async fn share_renewal(self: &Arc<Self>) -> Result<()> {
        let number = {
            let count = &mut self.state.lock().verification_count;
            *count += 1;
            *count
        };
        let last = &mut *self.shared_renewal.lock().await;
        if last.0 < number {
            let start_count = self.state.lock().verification_count;
            *last = match self.renew_lease().await {
                Ok(()) => (start_count, Ok(())),
                // Later callers fail too, instead of waiting for a second timeout.
                Err(error) => (self.state.lock().verification_count, Err(error)),
            };
        }
        last.1.clone()
    }

    /// Fails if it remains unknown whether the lease is held.
    pub(super) async fn renew_lease(self: &Arc<Self>) -> Result<()> {
        let Some(terms) = self.state.lock().machine.build_renewal(self.get_time()) else {
            return Ok(());
        };
        let (request, key) = (self.build_renewal(&terms)?, self.get_key());
        let judge_reply = |reply: &_| match self.shared.identity.holds_version_fence() {
            // Other clients may use the file beside a version fence.
            true => RenewalVerdict::Unused,
            false => self.state.lock().machine.judge_renewal_reply(reply),
        };
        let outcome =
            run_judged_round(&self.shared, request, key.as_ref(), Duration::ZERO, judge_reply)
                .await;
        if outcome.0.confirms_latest_version(self.shared.remote.get_highest_version()) {
            self.shared.remote.record_head_check(terms.request_time);
        }
        self.apply_event(match outcome {
            (round, Ok(())) if self.has_missed_write(&terms, &round).await? => LeaseEvent::Lost,
            (round, Ok(())) => LeaseEvent::Granted(terms, round.list_rivals()),
            (round, Err(_)) if round.is_lease_lost() || self.is_lost() => LeaseEvent::Lost,
            (_, Err(error)) => return Err(error),
        });
        Ok(())
    }

    /// Returns whether the contents have changed since a shared lease was last valid, or may still change
    /// despite `round`. A shared lease preempts no ballot, so an earlier writer may have needed no new one.
    async fn has_missed_write(&self, terms: &LeaseTerms, round: &LeaseRound) -> Result<bool> {
        let leased_content = &self.shared.identity.leased_content;
        if terms.mode != LeaseMode::Shared || leased_content.lock().content_id.is_none() {
            return Ok(false);
        }
        let (remote, deadline) = (&self.shared.remote, Instant::now() + self.shared.timeout);
        let has_other_content = |root: Option<Arc<SignedRoot>>| {
            let content_id = root.map(|root| ContentId::from_root(&root));
            leased_content.lock().content_id.is_some_and(|leased| Some(leased) != content_id)
        };
        if self.is_valid() {
            // The clock may have stopped. Other clients may write beside a version fence.
            if self.shared.identity.holds_version_fence() {
                return Ok(false);
            } else if round.has_root_above(remote.get_highest_version()) {
                Box::pin(remote.refresh_highest_root(deadline)).await?;
            }
            return Ok(has_other_content(remote.get_highest_root()));
        }
        let fence_version = round.get_fence_version();
        let mut proposals = round.list_open_proposals(fence_version);
        if fence_version > terms.fence_version
            && proposals.any(|(_, proposal)| self.shared.remote.authenticate_proposal(proposal))
        {
            return Ok(true);
        }
        let root = Box::pin(remote.read_latest(None, deadline)).await?.root;
        if get_root_version(root.as_ref()) < fence_version
            && terms.fence_version != LeaseClaim::NO_FENCE
        {
            return Err(build_fence_error(round));
        }
        Ok(has_other_content(root))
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
            if mode == LeaseMode::Exclusive {
                let event = LeaseEvent::PurposeAdded(file.lease_purpose);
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
        let (state, shared_renewal) = (Mutex::new(state), (0, Ok(())).into());
        let driver = Arc::new(SessionDriver { shared, generation, state, shared_renewal });
        *current = Arc::downgrade(&driver);
        Self { driver, mode, has_left: false }
    }

    pub(super) async fn release(mut self) {
        self.has_left = true;
        if let Some(task) = self.driver.remove_user(self.mode) {
            _ = timeout(RELEASE_TIMEOUT, task).await;
        }
    }
}

impl Drop for SessionGuard {
    fn drop(&mut self) {
        // Sending needs a runtime. Without one the process is exiting, and the lease expires.
        if !self.has_left && tokio::runtime::Handle::try_current().is_ok() {
            self.driver.remove_user(self.mode);
        }
    }
}
