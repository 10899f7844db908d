//! The steps of an upload that are in flight, and the shares that have taken all earlier ones.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::FutureExt;
use tokio::time::Instant;
use truckee_format::ShareIndex;
use truckee_protocol::{FileRequest, Refusal, Reply, ShareSet};
use truckee_quorum::{Event, Failure, MAX_BUSY_WAIT, Round, STALL_TIMEOUT};
use truckee_transport::{
    CallError, Direction, Lane, PAUSE_CHECK_INTERVAL, PauseDetector, WindowPermit,
};

use super::staged_blocks::{INCOMPLETE_STAGING, StagedBlocks};
use super::stager::StagingQuorum;
use super::straggler_budget::StragglerBudget;

/// The most record bytes in flight to one share.
const WINDOW_BYTES: usize = 4 << 20;
const MAX_WINDOW_REQUESTS: usize = 256;
/// A share that keeps an idle quorum waiting this long for one step has stalled, unless it says that
/// it is busy or the step advances.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(3);
/// The pause before a step is sent again on a new connection, or to a full queue.
const RESEND_DELAY: Duration = Duration::from_millis(10);

/// One step that is on its way to every live share.
struct PendingStep {
    round: Round,
    /// The request for each share index.
    requests: Vec<FileRequest>,
    expected_reply: Reply,
    /// The size for one share.
    byte_count: usize,
    done_shares: ShareSet,
    /// Whether it was sent after a stall, so that its completion shows the end of that.
    ends_stall: bool,
}

pub(super) struct StagingWindow {
    pub(super) staged: StagedBlocks,
    quorum: StagingQuorum,
    /// How long a step may take to reach a quorum.
    pub(super) timeout: Duration,
    pub(super) straggler_timeout: Duration,
    /// Until then the servers may be syncing, so a quorum of live connections counts as progress.
    pub(super) sync_grace_end: Instant,
    /// Why each of the shares that get no steps was dropped.
    pub(super) failures: BTreeMap<ShareIndex, Failure>,
    /// Whether a step was sent again, so that its server may have restarted.
    pub(super) has_resent_step: bool,
    /// For each share index, how often it was dropped with no credit left.
    pub(super) slow_drop_counts: Vec<u32>,
    /// When a quorum last completed a step, or the upload last resumed waiting for one.
    pub(super) progress_time: Instant,
    /// Whether a share was dropped at the timeout, with no reply since. A step that ends so is no progress.
    has_timed_out: bool,
    /// How long the steps in flight had stalled when the newest one was admitted.
    stall_duration: Duration,
    answered_shares: ShareSet,
    /// The live shares whose servers refuse connections. They get their steps again until a quorum has
    /// them, because the window may hold the only copy.
    connection_errors: BTreeMap<ShareIndex, CallError>,
    steps: VecDeque<PendingStep>,
    budget: StragglerBudget,
}

impl StagingWindow {
    pub(super) fn new(staged: StagedBlocks, quorum: StagingQuorum, timeout: Duration) -> Self {
        Self {
            slow_drop_counts: vec![0; staged.placement.members.len()],
            budget: StragglerBudget::new(staged.placement.members.len()),
            staged,
            quorum,
            timeout,
            straggler_timeout: STRAGGLER_TIMEOUT,
            sync_grace_end: Instant::now(),
            failures: BTreeMap::new(),
            has_resent_step: false,
            progress_time: Instant::now(),
            has_timed_out: false,
            stall_duration: Duration::ZERO,
            answered_shares: ShareSet::default(),
            connection_errors: BTreeMap::new(),
            steps: VecDeque::new(),
        }
    }

    pub(super) fn get_live_shares(&self) -> ShareSet {
        self.staged.placement.get_all_shares().difference(self.failures.keys().copied().collect())
    }

    pub(super) fn get_full_shares(&self) -> ShareSet {
        self.select_dropped_shares(|failure| matches!(failure, Failure::Refused(Refusal::DiskFull)))
    }

    pub(super) fn select_dropped_shares(&self, predicate: fn(&Failure) -> bool) -> ShareSet {
        let selected = self.failures.iter().filter(|(_, failure)| predicate(failure));
        selected.map(|(index, _)| *index).collect()
    }

    pub(super) fn is_quorum(&self, shares: ShareSet) -> bool {
        self.staged.placement.quorums.is_write_quorum(match self.quorum {
            StagingQuorum::Stored => shares,
            StagingQuorum::IncludingFullDisks => shares.union(self.get_full_shares()),
        })
    }

    pub(super) fn start_round(&self, deadline: Instant) -> Round {
        let round = Round::new(&self.staged.remote, Lane::Bulk, deadline);
        round.with_writer_key(&self.staged.key).with_single_attempt(&self.staged.placement)
    }

    /// Waits until the link has room for a step of `byte_count` for each share.
    pub(super) async fn acquire_permit(&mut self, byte_count: usize) -> WindowPermit {
        let pool = self.staged.remote.get_pool();
        let permit = pool.acquire_permit(Direction::Upload, byte_count as u64).await;
        self.stall_duration = self.stall_duration.max(permit.get_stall_duration());
        permit
    }

    pub(super) fn send_step(
        &mut self,
        byte_count: usize,
        permit: WindowPermit,
        expected_reply: Reply,
        build_request: impl Fn(&StagedBlocks, ShareIndex) -> FileRequest,
    ) {
        self.connection_errors.retain(|index, _| !self.failures.contains_key(index));
        let mut round = self.start_round(Instant::now() + self.timeout);
        let quorum_size = usize::from(self.staged.placement.quorums.write);
        round
            .get_transfer()
            .hold_permit(permit, quorum_size.min(self.get_live_shares().count_shares()));
        let indexes = self.staged.placement.encoding.list_share_indexes();
        let requests: Vec<_> = indexes.map(|index| build_request(&self.staged, index)).collect();
        for index in self.get_live_shares().iter() {
            round.send_request(index, requests[index.as_usize()].clone());
        }
        let done_shares = ShareSet::default();
        self.steps.push_back(PendingStep {
            round,
            requests,
            expected_reply,
            byte_count,
            done_shares,
            ends_stall: !self.stall_duration.is_zero(),
        });
    }

    /// Waits until another step fits.
    pub(super) async fn wait_for_room(&mut self) {
        self.wait_until(|window| {
            window.steps.len() <= MAX_WINDOW_REQUESTS
                && window.steps.iter().map(|step| step.byte_count).sum::<usize>() <= WINDOW_BYTES
        })
        .await;
    }

    /// Waits until a quorum has taken the newest step, or every live share has.
    pub(super) async fn wait_for_quorum(&mut self) {
        self.wait_until(Self::is_quorum_idle).await;
    }

    pub(super) async fn wait_for_all_steps(&mut self) {
        self.wait_until(|_| false).await;
    }

    fn is_quorum_idle(&self) -> bool {
        let ends = self.steps.front().into_iter().chain(self.steps.back());
        let done_shares = ends.map(|step| step.done_shares);
        self.is_quorum(done_shares.fold(self.get_live_shares(), ShareSet::intersection))
    }

    fn record_progress(&mut self) {
        if !self.has_timed_out && self.is_quorum(self.get_live_shares()) {
            self.progress_time = Instant::now() - self.stall_duration.min(self.timeout / 3);
        }
    }

    /// Completes steps, oldest first, until `is_done` holds or none is left.
    async fn wait_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let (mut straggler_deadline, mut pauses) = (None, PauseDetector::default());
        self.record_progress();
        while let Some(oldest) = self.steps.front().filter(|_| !is_done(self)) {
            let late_shares = self.get_live_shares().difference(oldest.done_shares);
            let now = Instant::now();
            let pause = pauses.measure_pause(now);
            if !pause.is_zero() {
                (self.progress_time, straggler_deadline) = (self.progress_time + pause, None);
                self.sync_grace_end += pause;
                self.budget.discount_pause(pause);
            }
            if late_shares.is_empty() {
                if self.steps.pop_front().is_some_and(|step| step.ends_stall) {
                    self.stall_duration = Duration::ZERO;
                }
                straggler_deadline = None;
                self.record_progress();
                continue;
            }
            let may_succeed = self.is_quorum(self.get_live_shares());
            if (!may_succeed || self.is_quorum(self.get_live_shares().difference(late_shares)))
                && let Some((index, error)) =
                    late_shares.iter().find_map(|it| self.connection_errors.remove_entry(&it))
            {
                self.failures.insert(index, Failure::Call(error));
                continue;
            }
            let stragglers = if self.is_quorum_idle() { late_shares } else { ShareSet::default() };
            self.budget.set_stragglers(stragglers);
            if !stragglers.is_empty() {
                straggler_deadline.get_or_insert(now + self.straggler_timeout);
            }
            let StagedBlocks { remote, placement, .. } = &self.staged;
            let transfer = oldest.round.get_transfer();
            if may_succeed {
                self.progress_time = self.progress_time.max(transfer.get_link_wait_end());
            }
            if self.progress_time < self.sync_grace_end {
                let reachable = remote.get_reachable_shares(placement).intersection(late_shares);
                if self.is_quorum(reachable.union(oldest.done_shares)) {
                    let heartbeat_time = now - remote.get_pool().get_stall_timeout();
                    self.progress_time =
                        heartbeat_time.clamp(self.progress_time, self.sync_grace_end);
                }
            }
            let step_deadline =
                remote.get_pool().postpone_deadline(self.progress_time + self.timeout);
            let get_drop_time = |index| {
                let busy_deadline = remote.get_busy_deadline(placement, index, STALL_TIMEOUT);
                let busy_deadline = busy_deadline.filter(|_| may_succeed).unwrap_or(now);
                match straggler_deadline.filter(|_| stragglers.contains(index)) {
                    Some(time) => {
                        let advance_time =
                            transfer.get_advance_time(placement.get_member(index).server);
                        let time =
                            advance_time.map_or(time, |it| time.max(it + self.straggler_timeout));
                        time.max(busy_deadline).min(now + self.budget.get_credit(index))
                    }
                    None => busy_deadline.clamp(step_deadline, step_deadline + MAX_BUSY_WAIT),
                }
            };
            let drop_times = late_shares.iter().map(|index| (get_drop_time(index), index));
            let (drop_time, index) = drop_times.min().expect("a share is late");
            // A server may become busy or stop being so during the wait.
            let deadline = drop_time.min(now + PAUSE_CHECK_INTERVAL);
            let has_response = self.receive_response(deadline).await || self.drain_responses();
            if !has_response && (drop_time <= now || self.staged.remote.get_fork().is_some()) {
                self.has_timed_out |= !stragglers.contains(index);
                let error = self.connection_errors.remove(&index);
                self.failures.insert(index, error.map_or(Failure::Silent, Failure::Call));
                self.slow_drop_counts[index.as_usize()] +=
                    u32::from(self.budget.get_credit(index).is_zero());
            }
        }
        self.budget.set_stragglers(ShareSet::default());
    }

    /// Handles one response to the oldest or the newest step. Returns `false` if none comes in time.
    async fn receive_response(&mut self, deadline: Instant) -> bool {
        let last_index = self.steps.len() - 1;
        let mut steps = self.steps.iter_mut();
        let [oldest, newest] = [steps.next(), steps.next_back()].map(|step| async move {
            let Some(step) = step else { return std::future::pending().await };
            step.round.set_deadline(deadline);
            step.round.receive_event(Some(deadline)).await
        });
        let (event, step_index) = tokio::select! {
            biased;
            event = oldest => (event, 0),
            event = newest => (event, last_index),
        };
        self.handle_event(step_index, event)
    }

    /// Handles the responses that have arrived for any step, so that none is later taken for a new one.
    /// Returns whether any was a reply.
    fn drain_responses(&mut self) -> bool {
        let (mut has_response, deadline) = (false, Instant::now() + PAUSE_CHECK_INTERVAL);
        for step_index in 0..self.steps.len() {
            self.steps[step_index].round.set_deadline(deadline);
            while let Some(event) = self.steps[step_index].round.receive_event(None).now_or_never()
                && let is_reply = matches!(event, Event::Reply(..))
                && self.handle_event(step_index, event)
            {
                has_response |= is_reply;
            }
        }
        has_response
    }

    /// Returns whether `event` is a response.
    fn handle_event(&mut self, step_index: usize, event: Event) -> bool {
        let step = &mut self.steps[step_index];
        match event {
            Event::Reply(index, reply) if reply == step.expected_reply => {
                let previous_shares = step.done_shares;
                step.done_shares.insert(index);
                let done_shares = step.done_shares;
                self.answered_shares.insert(index);
                self.connection_errors.remove(&index);
                self.has_timed_out = false;
                if self.is_quorum(done_shares) && !self.is_quorum(previous_shares) {
                    self.record_progress();
                }
            }
            Event::Reply(index, _) | Event::Failed(index, _)
                if self.failures.contains_key(&index) => {}
            Event::Reply(index, _) => _ = self.failures.insert(index, INCOMPLETE_STAGING),
            // A staging outlives a connection, and takes its appends twice and in any order.
            Event::Failed(index, Failure::Call(error))
                if error == CallError::ConnectionLost
                    || (matches!(error, CallError::TimedOut | CallError::Unreachable(_))
                        && self.answered_shares.contains(index)) =>
            {
                if matches!(error, CallError::Unreachable(_)) {
                    self.connection_errors.insert(index, error);
                }
                let request = step.requests[index.as_usize()].clone();
                step.round.schedule_request(index, request, RESEND_DELAY);
                self.has_resent_step = true;
            }
            Event::Failed(index, Failure::Call(CallError::QueueFull)) => {
                let request = step.requests[index.as_usize()].clone();
                step.round.schedule_request(index, request, RESEND_DELAY);
            }
            Event::Failed(index, failure) => _ = self.failures.insert(index, failure),
            Event::Moved | Event::Timer | Event::Ended => return false,
        }
        true
    }
}
