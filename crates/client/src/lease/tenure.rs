//! One uninterrupted lease of this client on one file: its claims, its renewal and its release.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use truckee_format::SigningKey;
use truckee_protocol::{
    BootTime, FileRequest, LEASE_LIFETIME, LEASE_RENEWAL_INTERVAL, LeaseClaim, LeaseMode,
    LeaseRequest, Request,
};
use truckee_transport::{Lane, PendingResponse};

use super::{LeaseRefusals, requests};
use crate::client::SharedFile;
use crate::{File, Result};

/// The pause after a renewal that failed.
const RENEWAL_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a release waits for a write quorum.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

/// Holds a file's current tenure.
#[derive(Default)]
pub(crate) struct TenureSlot {
    current: Mutex<Weak<Tenure>>,
    /// Lets one task at a time ask the servers for a lease.
    pub(super) acquisition_lock: tokio::sync::Mutex<()>,
}

struct Tenure {
    shared: Arc<SharedFile>,
    generation: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The guards of each mode, including those whose acquisition is in progress.
    guard_counts: [usize; 2],
    /// The mode that a quorum has granted, and when the request for that left.
    grant: Option<(LeaseMode, BootTime)>,
    is_lost: bool,
    key: Option<Arc<SigningKey>>,
    renewal_task: Option<AbortHandle>,
}

impl State {
    fn get_requested_mode(&self) -> Option<LeaseMode> {
        [LeaseMode::Exclusive, LeaseMode::Shared]
            .into_iter()
            .find(|mode| self.guard_counts[*mode as usize] > 0)
    }
}

impl Tenure {
    fn get_time(&self) -> BootTime {
        self.shared.remote.get_pool().get_boot_time()
    }

    /// Queues `request` for every share, once.
    fn send_request(
        &self,
        request: &LeaseRequest,
        key: Option<&Arc<SigningKey>>,
    ) -> Vec<PendingResponse> {
        let (pool, placement) = (self.shared.remote.get_pool(), self.shared.remote.get_placement());
        let request = FileRequest::Lease { epoch: placement.epoch, request: request.clone() };
        let request = Request::File(placement.file_id, request);
        let members = placement.members.iter();
        members
            .map(|member| pool.send(member.server, Lane::Interactive, request.clone(), key))
            .collect()
    }

    /// Records `grant`, and replaces the renewal task, whose round may repeat an older mode.
    fn set_grant(self: &Arc<Self>, state: &mut State, grant: Option<(LeaseMode, BootTime)>) {
        state.grant = grant.filter(|_| !state.is_lost);
        let start_renewals =
            |(_, time)| tokio::spawn(self.clone().run_renewals(time)).abort_handle();
        let previous = std::mem::replace(&mut state.renewal_task, state.grant.map(start_renewals));
        previous.inspect(AbortHandle::abort);
    }

    /// Tells the servers that the client needs at most `mode` from now on.
    fn weaken_lease(
        self: &Arc<Self>,
        state: &mut State,
        mode: Option<LeaseMode>,
    ) -> Vec<PendingResponse> {
        let grant = mode.zip(state.grant.map(|(_, time)| time));
        if grant != state.grant {
            self.set_grant(state, grant);
        }
        let (client_id, generation) = (self.shared.identity.retain_client_id(), self.generation);
        let keeps_shared = mode.is_some();
        // The next holder would otherwise have to finish the last write.
        self.shared.remote.publish_root();
        self.send_request(
            &LeaseRequest::Release { client_id, generation, keeps_shared },
            state.key.as_ref(),
        )
    }

    fn mark_lost(self: &Arc<Self>) {
        let state = &mut *self.state.lock();
        if !std::mem::replace(&mut state.is_lost, true) {
            self.weaken_lease(state, None);
        }
    }

    async fn run_renewals(self: Arc<Self>, grant_time: BootTime) {
        let mut renewal_time = grant_time + LEASE_RENEWAL_INTERVAL;
        loop {
            sleep(renewal_time.get_duration_since(self.get_time())).await;
            renewal_time = self.get_time() + LEASE_RENEWAL_INTERVAL;
            if self.renew_lease().await.is_err() {
                renewal_time = self.get_time() + RENEWAL_RETRY_DELAY;
            }
        }
    }

    /// Returns whether the lease is still held.
    async fn renew_lease(self: &Arc<Self>) -> Result<bool> {
        let (grant, key) = {
            let state = self.state.lock();
            (state.grant, state.key.clone())
        };
        let Some((mode, _)) = grant else { return Ok(false) };
        let request = LeaseRequest::Renew(self.shared.identity.build_claim(self.generation, mode)?);
        let (start_time, mut refusals) = (self.get_time(), LeaseRefusals::default());
        let result = requests::update_leases(&self.shared, request, key.as_ref(), &mut refusals);
        let Err(error) = result.await else {
            let grant = &mut self.state.lock().grant;
            grant.iter_mut().for_each(|(_, time)| *time = start_time.max(*time));
            return Ok(grant.is_some());
        };
        let placement = self.shared.remote.get_placement();
        let remaining = placement.get_all_shares().difference(refusals.get_refusing_shares());
        if placement.quorums.is_write_quorum(remaining)
            || !refusals.is_credible(&placement.encoding)
        {
            return Err(error);
        }
        self.mark_lost();
        Ok(false)
    }
}

/// Counts as one user of a tenure in one mode.
pub(super) struct TenureGuard {
    tenure: Arc<Tenure>,
    mode: LeaseMode,
    is_counted: bool,
}

impl TenureGuard {
    /// Joins the current tenure of `file`, or starts one that has no grant yet.
    pub(super) fn join_tenure(file: &File, mode: LeaseMode) -> Self {
        let mut current = file.shared.tenure.current.lock();
        let add_guard = |state: &mut State| {
            state.guard_counts[mode as usize] += 1;
            if let Ok(key) = file.get_write_key() {
                state.key = Some(key.get_signing_key().clone());
            }
        };
        if let Some(tenure) = current.upgrade() {
            let state = &mut *tenure.state.lock();
            if !state.is_lost && state.get_requested_mode().is_some() {
                add_guard(state);
                return Self { tenure: tenure.clone(), mode, is_counted: true };
            }
        }
        let (shared, mut state) = (file.shared.clone(), State::default());
        add_guard(&mut state);
        let generation = shared.identity.allocate_generation();
        let tenure = Arc::new(Tenure { shared, generation, state: Mutex::new(state) });
        *current = Arc::downgrade(&tenure);
        Self { tenure, mode, is_counted: true }
    }

    pub(super) fn get_mode(&self) -> LeaseMode {
        self.mode
    }

    pub(super) fn get_key(&self) -> Option<Arc<SigningKey>> {
        self.tenure.state.lock().key.clone()
    }

    pub(super) fn build_claim(&self) -> Result<Arc<LeaseClaim>> {
        self.tenure.shared.identity.build_claim(self.tenure.generation, self.mode)
    }

    /// Returns whether the tenure already has the guard's mode or a stronger one.
    pub(super) fn is_granted(&self) -> bool {
        self.tenure.state.lock().grant.is_some_and(|(mode, _)| mode >= self.mode)
    }

    /// Records that a quorum has granted a request that left at `request_time`.
    pub(super) fn record_grant(&self, request_time: BootTime) {
        self.tenure.set_grant(&mut self.tenure.state.lock(), Some((self.mode, request_time)));
    }

    /// Takes a lease that no rival can hold. A renewal passes a restarted server's grace period.
    pub(super) fn assume_grant(&self) {
        if let Ok(claim) = self.build_claim() {
            let key = self.tenure.state.lock().key.clone();
            self.tenure.send_request(&LeaseRequest::Renew(claim), key.as_ref());
            self.record_grant(self.tenure.get_time());
        }
    }

    pub(super) fn mark_lost(&self) {
        self.tenure.mark_lost();
    }

    pub(super) fn is_lost(&self) -> bool {
        self.tenure.state.lock().is_lost
    }

    pub(super) async fn verify_held(&self) -> Result<bool> {
        let grant = self.tenure.state.lock().grant;
        match grant {
            Some((_, time)) if self.tenure.get_time() < time + LEASE_LIFETIME / 2 => Ok(true),
            _ => self.tenure.renew_lease().await,
        }
    }

    /// Stops counting, and returns the responses to the release that this causes, if any.
    fn leave_tenure(&mut self) -> Vec<PendingResponse> {
        let state = &mut *self.tenure.state.lock();
        let previous_mode = state.get_requested_mode();
        state.guard_counts[self.mode as usize] -= usize::from(std::mem::take(&mut self.is_counted));
        match state.get_requested_mode() {
            mode if mode < previous_mode && !state.is_lost => self.tenure.weaken_lease(state, mode),
            _ => Vec::new(),
        }
    }

    pub(super) async fn release(mut self) {
        let needed_count = self.tenure.shared.remote.get_placement().quorums.write.into();
        let answers = FuturesUnordered::from_iter(self.leave_tenure())
            .filter(|result| std::future::ready(result.is_ok()));
        // A release that does not arrive only makes other clients wait for the expiry.
        let _ = timeout(RELEASE_TIMEOUT, answers.take(needed_count).count()).await;
    }
}

impl Drop for TenureGuard {
    fn drop(&mut self) {
        // Sending needs a runtime. Without one the process is exiting, and the lease expires.
        if tokio::runtime::Handle::try_current().is_ok() {
            self.leave_tenure();
        }
    }
}
