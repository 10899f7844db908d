//! Decides when a share coordinates the recovery of a fast proposal whose root has not arrived.

mod audit;
mod coordinator;
mod finality;
mod pinned_parent;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};
use truckee_format::{Ballot, FileId, SignedProposal, Version};
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::recovery::RecoveryOutcome;
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{Epoch, MembershipState, Rank, RecoveryBallot, ShareSet, get_root_version};

use crate::Server;
use crate::hosted_share::{HostedShare, LockedShare};
use crate::prefetch::Prefetch;
pub(crate) use audit::{AuditSchedule, run_audits};
use coordinator::Coordinator;

/// The recoveries that one server coordinates at once.
const MAX_ACTIVE_RECOVERIES: usize = 64;
/// How often the watched shares are checked. One scan costs less than a timer for each proposal.
const SCAN_INTERVAL: Duration = Duration::from_millis(50);
/// A busy server waits this long before a recovery that no reader needs. The writer is probably queued
/// at other servers, and a recovery would preempt it and add to their load.
const BUSY_RECOVERY_DELAY: Duration = Duration::from_secs(60);

/// The shares that hold a fast proposal, a retained parent or a root that may not be final, or at which a
/// reader awaits a root.
#[derive(Default)]
pub(crate) struct WatchList {
    shares: Mutex<BTreeMap<FileId, Arc<HostedShare>>>,
    share_added: Notify,
}

/// One share's timers for recovery. None of it is durable.
#[derive(Default)]
pub(crate) struct RecoveryState {
    is_watched: bool,
    is_running: bool,
    /// When the share last promised a writer's ballot.
    pub(crate) last_promise_time: Option<Instant>,
    /// The promised ballot and the end of its turn, if it has a priority and has not proposed a new body.
    pub(crate) turn: Option<(Ballot, Instant)>,
    /// When the share last accepted or confirmed a writer's fast proposal.
    last_writer_time: Option<Instant>,
    /// The promised recovery ballot, and when the share first saw a writer's ballot above it.
    preemption: Option<(Rank, Instant)>,
    /// The start of the wait for the next attempt.
    wait_start_time: Option<Instant>,
    /// The consecutive failed attempts.
    failure_count: u32,
    /// When the share asks its peers whether its latest root is final.
    inspection_schedule: Option<finality::InspectionSchedule>,
    /// The members of that epoch that have served invalid blocks for that proposal.
    false_holders: Option<(Epoch, Arc<SignedProposal>, ShareSet)>,
    /// The version for which a reader has started to wait since the last attempt began.
    requested_version: Version,
}

impl RecoveryState {
    fn finish_attempt(&mut self, has_failed: bool) {
        self.is_running = false;
        self.failure_count = if has_failed { self.failure_count.saturating_add(1) } else { 0 };
        if has_failed {
            self.wait_start_time = Some(Instant::now());
        }
    }
}

impl LockedShare<'_> {
    /// Returns whether the share may promise `ballot` without preempting a live writer.
    pub(crate) fn is_writer_silent(&mut self, ballot: &RecoveryBallot) -> bool {
        let preemption_time = self.update_preemption_time(ballot);
        let (state, silence) =
            (&self.state.recovery, Timer::WriterSilence.get_duration(Duration::ZERO, 0));
        // A promise counts only if its ballot has a proposal, so a writer that reaches only a minority
        // cannot postpone a recovery.
        let promise_time = state
            .last_promise_time
            .filter(|_| ballot.origin.ballot.content == ballot.promised.content);
        let last_time = state.last_writer_time.max(promise_time).max(preemption_time);
        last_time.is_none_or(|time| time.elapsed() >= silence)
    }

    /// Returns when a writer preempted the promised recovery ballot, if `ballot` shows that one has.
    ///
    /// That counts once for each promise. So writers and coordinators alternate, and a liar cannot
    /// preempt every takeover before its proposal.
    fn update_preemption_time(&mut self, ballot: &RecoveryBallot) -> Option<Instant> {
        let control = self.get_control();
        let rank = control.fast_votes.recovery_promise.as_ref()?.get_rank();
        if rank.ballot >= ballot.promised.content {
            return None;
        }
        let is_promised = control.promised.as_ref() == Some(&ballot.promised);
        let state = &mut self.state.recovery;
        let time = if is_promised { state.last_promise_time? } else { Instant::now() };
        state.preemption.take_if(|(preempted, _)| *preempted != rank);
        Some(state.preemption.get_or_insert((rank, time)).1)
    }

    fn watch_share(&mut self) {
        if !std::mem::replace(&mut self.state.recovery.is_watched, true) {
            let list = &self.server.watch_list;
            let mut shares = list.shares.lock();
            if shares.is_empty() {
                list.share_added.notify_one();
            }
            shares.insert(self.hosted.get_file_id(), self.hosted.clone());
        }
    }

    /// Restarts the wait after which the share recovers its pending proposal, or tries to free its
    /// pinned parent.
    pub(crate) fn restart_recovery_timer(&mut self) {
        if self.get_pending_proposal().is_some() || self.has_pinned_parent() {
            self.state.recovery.wait_start_time = Some(Instant::now());
            self.watch_share();
        }
    }

    /// Records that a writer has just obtained a vote on the pending proposal, if there is one.
    pub(crate) fn record_writer_activity(&mut self) {
        self.restart_recovery_timer();
        let state = &mut self.state.recovery;
        (state.last_writer_time, state.failure_count) = (state.wait_start_time, 0);
    }

    /// Records that a reader waits for the next version's root, so an exclusion does not end the attempt.
    pub(crate) fn request_recovery(&mut self) {
        self.state.recovery.requested_version =
            get_root_version(self.store.get_latest_root()).get_next();
        self.watch_share();
    }

    fn is_recovery_forced(&self) -> bool {
        self.state.recovery.requested_version > get_root_version(self.store.get_latest_root())
    }

    fn needs_recovery(&self) -> bool {
        self.get_pending_proposal().is_some() || self.is_recovery_forced()
    }

    /// Returns whether an attempt starts now, and stops watching a share that needs none.
    fn poll_recovery(&mut self, is_busy: bool) -> bool {
        if self.state.recovery.is_running {
            return false;
        }
        let membership_state = self.get_membership_state();
        let needs_attempt = self.needs_recovery() || self.has_pinned_parent();
        let has_inspections = self.poll_finality_inspections(is_busy);
        if (!needs_attempt && !has_inspections)
            || !matches!(membership_state, MembershipState::Voting | MembershipState::Joining)
            || self.hosted.store_share.is_removed()
            || self.check_fork().is_err()
        {
            self.state.recovery.is_watched = false;
            self.server.watch_list.shares.lock().remove(&self.hosted.get_file_id());
            return false;
        }
        if !needs_attempt {
            return false;
        }
        let can_vote = membership_state == MembershipState::Voting && self.is_synced();
        let is_forced = self.is_recovery_forced();
        let (index, state) = (self.get_identity().1, &mut self.state.recovery);
        let delay = if is_forced {
            Timer::RecoveryStart.get_duration(Duration::ZERO, 0)
        } else {
            let min_delay = if is_busy { BUSY_RECOVERY_DELAY } else { Duration::ZERO };
            Timer::RecoveryStart.get_duration(Duration::ZERO, state.failure_count).max(min_delay)
                + Timer::RecoveryStagger.get_duration(Duration::ZERO, 0) * index.0.into()
        };
        state.is_running =
            can_vote && state.wait_start_time.is_none_or(|time| time.elapsed() >= delay);
        state.is_running
    }
}

/// Starts an attempt for each watched share whose wait has ended.
pub(crate) async fn run_recoveries(server: &Server) {
    let (list, mut attempts) = (&server.watch_list, FuturesUnordered::new());
    loop {
        if attempts.is_empty() && list.shares.lock().is_empty() {
            list.share_added.notified().await;
        }
        let scan_time = Instant::now() + SCAN_INTERVAL;
        while Instant::now() < scan_time {
            tokio::select! {
                biased;
                Some(()) = attempts.next() => {}
                () = sleep_until(scan_time) => {}
            }
        }
        let is_busy = server.scheduler.is_busy();
        let watched: Vec<_> = list.shares.lock().values().cloned().collect();
        for hosted in watched {
            if attempts.len() < MAX_ACTIVE_RECOVERIES && hosted.lock(server).poll_recovery(is_busy)
            {
                attempts.push(run_attempt(server, hosted));
            }
        }
    }
}

async fn run_attempt(server: &Server, hosted: Arc<HostedShare>) {
    let has_pinned_parent = hosted.lock(server).has_pinned_parent();
    let is_released =
        !has_pinned_parent || Box::pin(pinned_parent::release_parent(server, &hosted)).await;
    if !hosted.lock(server).needs_recovery() {
        return hosted.lock(server).state.recovery.finish_attempt(!is_released);
    }
    let (coordinator, is_forced, last_writer_time) = {
        let mut share = hosted.lock(server);
        let is_forced = share.is_recovery_forced();
        share.state.recovery.requested_version = Version(0);
        (Coordinator::new(&share), is_forced, share.state.recovery.last_writer_time)
    };
    let outcome = Box::pin(coordinator.run_machine(is_forced)).await;
    if let RecoveryOutcome::Root(root) = &outcome {
        Box::pin(Prefetch::from_root(root).fill_caches(&hosted)).await;
    }
    let mut share = hosted.lock(server);
    let has_failed = match &outcome {
        RecoveryOutcome::Root(root) => share.record_root(root).is_err(),
        // This starts an audit. The share keeps the blocks if its alarm precedes the next write.
        RecoveryOutcome::Excluded => share.get_machine().retain_current_vote().is_err(),
        RecoveryOutcome::Failed => true,
    };
    server.repair_metrics.failed_recoveries.inc_by(has_failed.into());
    let has_new_reader = share.is_recovery_forced();
    let state = &mut share.state.recovery;
    state.finish_attempt(has_failed);
    // Any reader can force an attempt, so those are rate-limited like failures.
    if is_forced && outcome == RecoveryOutcome::Excluded {
        state.wait_start_time = Some(Instant::now());
    }
    // A later vote that could decide the proposal makes its voter watch again.
    if outcome == RecoveryOutcome::Excluded
        && !has_new_reader
        && state.last_writer_time == last_writer_time
        && state.inspection_schedule.is_none()
    {
        state.is_watched = false;
        let mut shares = server.watch_list.shares.lock();
        if shares.get(&hosted.get_file_id()).is_some_and(|watched| Arc::ptr_eq(watched, &hosted)) {
            shares.remove(&hosted.get_file_id());
        }
    }
}
