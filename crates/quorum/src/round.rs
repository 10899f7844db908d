//! Requests to several shares of one placement, and their replies as a stream of events.

use std::collections::BTreeMap;
use std::future::{Future, poll_fn};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::time::{Instant, Sleep, sleep_until};
use truckee_format::{ShareIndex, SignedRoot, SigningKey};
use truckee_protocol::{
    FileRequest, Quorums, Refusal, Reply, Request, Response, ShareSet, SignedPlacement,
    get_reported_root,
};
use truckee_transport::{Lane, PAUSE_CHECK_INTERVAL, PauseDetector, PendingResponse, Transfer};

use crate::ranking::{INVALID_REPLY_PENALTY, LATE_REPLY_PENALTY};
use crate::{Failure, MAX_BUSY_WAIT, RemoteFile, STALL_TIMEOUT, Unavailable, corroborate_root};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(4);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);
/// How long a round runs before it looks for a newer placement on other servers.
const RELOCATION_DELAY: Duration = Duration::from_secs(1);

/// The step by which a busy server extends a deadline.
const BUSY_EXTENSION: Duration = Duration::from_secs(2);
/// A round that starts on a full link has this long to advance, since the link may have made the
/// earlier steps of its operation use up the deadline.
const LINK_GRACE_PERIOD: Duration = Duration::from_secs(3);
/// This many requests for each share may extend the deadline, so that polling on a full link ends.
const MAX_ADVANCING_REQUESTS: usize = 3;

/// What happened next in a [`Round`].
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "nearly every event is a reply")]
pub enum Event {
    /// A share answered.
    Reply(ShareIndex, Reply),
    /// A share refused or could not be reached. If that is transient, the round asks it again.
    Failed(ShareIndex, Failure),
    /// The file has a newer placement. No quorum may mix epochs, so start a new round.
    Moved,
    /// The time given to [`Round::receive_event`] has come.
    Timer,
    /// The deadline has passed, no request is outstanding, or the file is forked.
    Ended,
}

/// Whether the members corroborate a certified root.
type RootVerdict = Shared<BoxFuture<'static, bool>>;

enum CallState {
    Sent(PendingResponse),
    Scheduled(Instant),
    /// The response has another placement's certified root, and is withheld until the verdict.
    Corroborating(RootVerdict, Box<Response>),
}

struct Call {
    index: ShareIndex,
    request: FileRequest,
    retry_delay: Duration,
    state: CallState,
}

/// One step of the protocol in one epoch.
///
/// Dropping a round abandons its replies and retries. Requests that it has queued are still sent.
pub struct Round {
    file: RemoteFile,
    placement: Arc<SignedPlacement>,
    lane: Lane,
    writer_key: Option<Arc<SigningKey>>,
    retries_enabled: bool,
    follows_moves: bool,
    start_time: Instant,
    deadline: Instant,
    /// The shares that the round needs, and the time until which busy servers may extend its deadline.
    busy_wait: Option<(usize, Instant)>,
    stall_timeout: Duration,
    transfer: Transfer,
    /// `deadline` before any wait for the link, unless [`Self::set_deadline`] has fixed it.
    base_deadline: Option<Instant>,
    /// When the link last made progress before the round.
    link_progress_time: Option<Instant>,
    sent_count: usize,
    pauses: PauseDetector,
    pause_check_time: Instant,
    calls: Vec<Call>,
    failures: BTreeMap<ShareIndex, Failure>,
    timer: Pin<Box<Sleep>>,
    relocation_time: Instant,
    relocation: Option<BoxFuture<'static, ()>>,
    /// Whether the round has begun the search that it awaits once no request is outstanding.
    has_final_relocation: bool,
    /// The last corroboration. Most shares report the same root.
    corroboration: Option<(Arc<SignedRoot>, RootVerdict)>,
    /// The shares that refuse because of a fork that is not proven.
    fork_reporters: ShareSet,
}

impl Round {
    /// Starts a round on the file's current placement that ends at `deadline`. Waits for the link of
    /// this process, and its pauses, postpone that.
    pub fn new(file: &RemoteFile, lane: Lane, deadline: Instant) -> Self {
        let now = Instant::now();
        Self {
            file: file.clone(),
            placement: file.get_placement(),
            lane,
            writer_key: None,
            retries_enabled: true,
            follows_moves: true,
            start_time: now,
            deadline,
            busy_wait: None,
            stall_timeout: STALL_TIMEOUT,
            transfer: Transfer::new(file.get_encoding().tolerated_liars()),
            base_deadline: Some(deadline),
            link_progress_time: file.get_pool().get_progress_time(),
            sent_count: 0,
            pauses: PauseDetector::default(),
            pause_check_time: now + PAUSE_CHECK_INTERVAL,
            calls: Vec::with_capacity(file.get_encoding().total_shares()),
            failures: BTreeMap::new(),
            timer: Box::pin(sleep_until(deadline)),
            relocation_time: now + RELOCATION_DELAY,
            relocation: None,
            has_final_relocation: false,
            corroboration: None,
            fork_reporters: ShareSet::default(),
        }
    }

    /// Proves the file's key with each request.
    pub fn with_writer_key(mut self, key: &Arc<SigningKey>) -> Self {
        self.writer_key = Some(key.clone());
        self
    }

    /// Addresses the members of `placement`, even if the file has moved since.
    pub fn with_placement(mut self, placement: Arc<SignedPlacement>) -> Self {
        self.placement = placement;
        self
    }

    /// Sends each request once, to the members of `placement`, and never reports [`Event::Moved`].
    pub fn with_single_attempt(self, placement: &Arc<SignedPlacement>) -> Self {
        Self { retries_enabled: false, ..self.with_fixed_placement(placement) }
    }

    /// Addresses the members of `placement`, and never reports [`Event::Moved`].
    pub(crate) fn with_fixed_placement(self, placement: &Arc<SignedPlacement>) -> Self {
        Self { placement: placement.clone(), follows_moves: false, ..self }
    }

    /// Replaces [`STALL_TIMEOUT`] in [`Self::wait_for_busy_servers`].
    pub fn with_stall_timeout(mut self, stall_timeout: Duration) -> Self {
        self.stall_timeout = stall_timeout;
        self
    }

    /// Returns the placement that the round addresses.
    pub fn get_placement(&self) -> Arc<SignedPlacement> {
        self.placement.clone()
    }

    /// Returns the record of the round's waits for the link.
    pub fn get_transfer(&self) -> &Transfer {
        &self.transfer
    }

    /// Declares that the time since the last event was spent on other work, and was no pause.
    pub fn resume_polling(&mut self) {
        self.pauses = PauseDetector::default();
    }

    /// Moves the round's deadline, which nothing extends from then on.
    pub fn set_deadline(&mut self, deadline: Instant) {
        (self.deadline, self.base_deadline, self.busy_wait) = (deadline, None, None);
    }

    /// Makes the round end by `deadline`, besides its waits for the link, and cancels
    /// [`Self::wait_for_busy_servers`].
    pub fn shorten_deadline(&mut self, deadline: Instant) {
        self.base_deadline = self.base_deadline.map(|base_deadline| base_deadline.min(deadline));
        (self.deadline, self.busy_wait) = (self.deadline.min(deadline), None);
    }

    /// Returns the deadline, which may have been extended.
    pub fn get_deadline(&self) -> Instant {
        self.deadline
    }

    /// Extends the deadline by up to [`MAX_BUSY_WAIT`] while the round waits for a busy server that
    /// makes progress, and `needed_count` shares can still answer. Use it only where the
    /// deadline means failure.
    pub fn wait_for_busy_servers(&mut self, needed_count: usize) {
        self.busy_wait = Some((needed_count, self.deadline + MAX_BUSY_WAIT));
    }

    /// Raises the deadline to `time` plus the process's pauses, also those in the operation's earlier
    /// rounds. A single attempt that waits for no busy server is only a probe, and keeps its own time.
    fn raise_deadline(&mut self, time: Instant) {
        let is_probe = !self.retries_enabled && self.busy_wait.is_none();
        let time = if is_probe { time } else { self.file.get_pool().postpone_deadline(time) };
        self.deadline = self.deadline.max(time);
    }

    fn extend_deadline(&mut self, now: Instant) {
        let Some(base_deadline) = self.base_deadline else { return };
        self.raise_deadline(base_deadline);
        let outstanding = self.get_outstanding_shares();
        let failed = self.failures.keys().copied().collect::<ShareSet>().difference(outstanding);
        let candidates = self.file.get_reachable_shares(&self.placement).difference(failed);
        if self.busy_wait.is_some_and(|(needed_count, _)| candidates.count_shares() < needed_count)
        {
            return;
        }
        let link_wait = self.transfer.get_link_wait();
        self.raise_deadline(base_deadline + link_wait);
        let Some((_, max_deadline)) = self.busy_wait else { return };
        let grace_deadline =
            self.link_progress_time.map(|time| time + LINK_GRACE_PERIOD + link_wait);
        let busy_deadline = (self.file)
            .get_last_busy_deadline(&self.placement, outstanding, self.stall_timeout)
            .map(|time| time.min(max_deadline + link_wait).min(now + BUSY_EXTENSION));
        self.deadline =
            grace_deadline.into_iter().chain(busy_deadline).fold(self.deadline, Ord::max);
    }

    /// Subtracts any pause of the process, and tells the reads that wait behind the round of its progress.
    fn track_time(&mut self, now: Instant) {
        let pause = self.pauses.measure_pause(now);
        if let Some(base_deadline) = self.base_deadline.as_mut().filter(|_| !pause.is_zero()) {
            *base_deadline += pause;
            self.deadline += pause;
            self.file.get_pool().record_resumption();
        }
        if now >= self.pause_check_time {
            self.pause_check_time = now + PAUSE_CHECK_INTERVAL;
            self.file.0.read_window.record_progress(self.transfer.get_progress_time());
        }
    }

    /// Queues `request` for the share `index`.
    pub fn send_request(&mut self, index: ShareIndex, request: FileRequest) {
        let state = self.transmit_request(index, request.clone());
        self.calls.push(Call { index, request, retry_delay: FIRST_RETRY_DELAY, state });
    }

    /// Queues `request` for each of `shares`.
    pub fn send_to_shares(&mut self, shares: ShareSet, request: &FileRequest) {
        for index in shares.iter() {
            self.send_request(index, request.clone());
        }
    }

    /// Sends `request` to the share `index` after `delay`.
    pub fn schedule_request(&mut self, index: ShareIndex, request: FileRequest, delay: Duration) {
        let state = CallState::Scheduled(Instant::now() + delay);
        self.calls.push(Call { index, request, retry_delay: FIRST_RETRY_DELAY, state });
    }

    fn transmit_request(&mut self, index: ShareIndex, mut request: FileRequest) -> CallState {
        let root_key = match &mut request {
            FileRequest::ReadHead(request) => self.file.attach_root(index, request),
            _ => None,
        };
        let request = Request::File(self.placement.file_id, request);
        let server = self.placement.get_member(index).server;
        self.sent_count += 1;
        let may_advance = self.sent_count <= MAX_ADVANCING_REQUESTS * self.placement.members.len();
        CallState::Sent(self.file.get_pool().send_in_transfer(
            server,
            self.lane,
            request,
            self.writer_key.as_ref().or(root_key.as_ref()),
            may_advance.then_some(&self.transfer),
        ))
    }

    /// Returns the shares that have a request in flight or scheduled.
    pub fn get_outstanding_shares(&self) -> ShareSet {
        self.calls.iter().map(|call| call.index).collect()
    }

    /// Returns the outstanding shares that have not failed so far.
    pub fn get_awaited_shares(&self) -> ShareSet {
        self.get_outstanding_shares().difference(self.failures.keys().copied().collect())
    }

    /// Records that a reply of the share `index` does not count, and why.
    pub fn record_failure(&mut self, index: ShareIndex, failure: Failure) {
        match failure {
            Failure::InvalidReply => {
                let server = self.placement.get_member(index).server;
                tracing::debug!(%server, share = index.0, "a reply failed verification");
                self.file.penalize_server(&self.placement, index, INVALID_REPLY_PENALTY);
            }
            _ => self.file.penalize_share(index, LATE_REPLY_PENALTY),
        }
        self.failures.insert(index, failure);
    }

    /// Describes the round's failure, given the shares that did count.
    pub fn build_error(
        &self,
        operation: &'static str,
        needed_count: usize,
        usable: ShareSet,
    ) -> Unavailable {
        if let Err(error) = self.file.check_fork() {
            return error;
        }
        let roster = self.file.get_pool().get_roster();
        let asked = self.get_outstanding_shares().union(self.failures.keys().copied().collect());
        let describe_share = |index: ShareIndex| {
            let failure = self.failures.get(&index).cloned().unwrap_or(Failure::Silent);
            (roster.get_server_name(&self.placement.get_member(index).server), failure)
        };
        let failures = asked.difference(usable).iter().map(describe_share).collect();
        Unavailable { operation, needed_count, usable_count: usable.count_shares(), failures }
    }

    /// Waits for the next event. With a `timer`, that is [`Event::Timer`] at the latest.
    pub async fn receive_event(&mut self, timer: Option<Instant>) -> Event {
        poll_fn(|context| self.poll_event(context, timer)).await
    }

    /// Like [`Self::receive_event`] with the timer of a hedge, which a full link postpones.
    pub(crate) async fn receive_event_or_hedge(
        &mut self,
        mut hedge_time: Option<Instant>,
        hedge_delay: Duration,
    ) -> Event {
        loop {
            let event = self.receive_event(hedge_time).await;
            let mut min_time = self.transfer.get_min_hedge_time(hedge_delay);
            if self.lane == Lane::Bulk {
                let pool = self.file.get_pool();
                min_time = min_time.max(pool.get_min_hedge_time(self.start_time, hedge_delay));
            }
            if !matches!(event, Event::Timer) || min_time <= Some(Instant::now()) {
                return event;
            }
            hedge_time = min_time;
        }
    }

    fn poll_event(&mut self, context: &mut Context<'_>, timer: Option<Instant>) -> Poll<Event> {
        if self.file.get_fork().is_some() {
            return Poll::Ready(Event::Ended);
        }
        loop {
            let now = Instant::now();
            self.track_time(now);
            if now >= self.deadline {
                self.extend_deadline(now);
            }
            let mut wake_time =
                timer.unwrap_or(self.deadline).min(self.deadline).min(self.pause_check_time);
            for position in 0..self.calls.len() {
                let call = &self.calls[position];
                if matches!(call.state, CallState::Scheduled(time) if time <= now && now < self.deadline)
                {
                    self.calls[position].state =
                        self.transmit_request(call.index, call.request.clone());
                }
                if let CallState::Scheduled(time) = self.calls[position].state {
                    wake_time = wake_time.min(time);
                } else if let Poll::Ready(result) = self.poll_call(position, context) {
                    return Poll::Ready(self.handle_result(position, result));
                }
            }
            let mut is_finished = self.calls.is_empty() && timer.is_none();
            if self.follows_moves {
                // Calls to servers that have left the roster fail long before `relocation_time`.
                if is_finished && self.has_lost_its_members() {
                    if !std::mem::replace(&mut self.has_final_relocation, true) {
                        self.relocation = Some(self.file.clone().refresh_placement().boxed());
                    }
                } else if now >= self.relocation_time {
                    self.relocation_time = now + RELOCATION_DELAY / 4;
                    if self.relocation.is_none() && self.may_miss_redirect() {
                        self.relocation = Some(self.file.clone().refresh_placement().boxed());
                    }
                }
                if !(is_finished && self.has_final_relocation) {
                    wake_time = wake_time.min(self.relocation_time);
                }
                self.relocation.take_if(|lookup| lookup.poll_unpin(context).is_ready());
                is_finished &= !self.has_final_relocation || self.relocation.is_none();
                if self.file.get_placement().epoch > self.placement.epoch {
                    return Poll::Ready(Event::Moved);
                }
            }
            if now >= self.deadline || is_finished {
                return Poll::Ready(Event::Ended);
            }
            if timer.is_some_and(|time| now >= time) {
                return Poll::Ready(Event::Timer);
            }
            if self.timer.deadline() != wake_time {
                self.timer.as_mut().reset(wake_time);
            }
            ready!(self.timer.as_mut().poll(context));
        }
    }

    /// Returns whether the roster has too few of the members for a read quorum, or for k honest shares.
    fn has_lost_its_members(&self) -> bool {
        let live = self.placement.get_live_shares(&self.file.get_pool().get_roster());
        !self.placement.quorums.is_read_quorum(live)
            || live.count_shares() < Quorums::get_block_quorum(&self.placement.encoding)
    }

    /// Returns whether the members that know of a move may all be gone. Otherwise a slow round means
    /// overload, which a search of up to 128 servers over new connections would make worse.
    fn may_miss_redirect(&self) -> bool {
        let is_holder = |index: &ShareIndex| {
            !matches!(self.failures.get(index), Some(Failure::Refused(Refusal::NoSuchShare)))
        };
        let holders = self.file.get_reachable_shares(&self.placement).iter().filter(is_holder);
        !self.placement.quorums.is_read_quorum(holders.collect())
    }

    fn poll_call(
        &mut self,
        position: usize,
        context: &mut Context<'_>,
    ) -> Poll<Result<Reply, Failure>> {
        let response = match &mut self.calls[position].state {
            CallState::Scheduled(_) => return Poll::Pending,
            CallState::Sent(pending) => {
                let response = ready!(pending.poll_unpin(context)).map_err(Failure::Call)?;
                if let Some(verdict) = self.start_corroboration(&response) {
                    self.calls[position].state =
                        CallState::Corroborating(verdict, Box::new(response));
                    return self.poll_call(position, context);
                }
                response
            }
            CallState::Corroborating(verdict, response) => {
                let is_corroborated = ready!(verdict.poll_unpin(context));
                is_corroborated.then(|| Response::clone(response)).ok_or(Failure::Uncorroborated)?
            }
        };
        Poll::Ready(
            response.map_err(|refusal| self.classify_refusal(self.calls[position].index, refusal)),
        )
    }

    /// Returns `None` if `response` has no root that needs corroboration.
    fn start_corroboration(&mut self, response: &Response) -> Option<RootVerdict> {
        let root = get_reported_root(response).filter(|root| root.is_certified())?;
        let pool = self.file.get_pool().clone();
        // A round that follows moves shares its handle with the rounds of the newest placement.
        let placement =
            if self.follows_moves { self.file.get_placement() } else { self.get_placement() };
        if self.file.get_readable_root().is_some_and(|known| known.content == root.content)
            || !pool.get_roster().needs_corroboration(&placement, root)
        {
            return None;
        }
        self.corroboration
            .take_if(|(last_root, verdict)| last_root != root || verdict.peek() == Some(&false));
        let (_, verdict) = self.corroboration.get_or_insert_with(|| {
            let subject = root.clone();
            let verdict = async move { corroborate_root(&pool, &placement, &subject).await };
            (root.clone(), verdict.boxed().shared())
        });
        Some(verdict.clone())
    }

    fn classify_refusal(&mut self, index: ShareIndex, refusal: Refusal) -> Failure {
        let roster = self.file.get_pool().get_roster();
        let failure = Failure::from_refusal(refusal.clone(), &roster, &self.placement.file_id);
        if matches!(failure, Failure::Uncorroborated) {
            self.fork_reporters.insert(index);
            if self.fork_reporters.count_shares() > self.placement.encoding.tolerated_liars() {
                return Failure::Refused(refusal);
            }
        }
        failure
    }

    fn handle_result(&mut self, position: usize, result: Result<Reply, Failure>) -> Event {
        let mut call = self.calls.swap_remove(position);
        let index = call.index;
        let failure = match result {
            Ok(reply) => {
                self.failures.remove(&index);
                return Event::Reply(index, reply);
            }
            Err(failure) => failure,
        };
        match &failure {
            Failure::Refused(Refusal::Forked(fork)) if fork.is_proven() => {
                self.file.report_fork(fork)
            }
            // No other reply can change the outcome.
            Failure::Refused(Refusal::Forked(_) | Refusal::Tombstoned(_)) => {
                self.set_deadline(Instant::now())
            }
            _ => {}
        }
        if let Failure::Refused(Refusal::Moved(placement)) = &failure
            && self.file.follow_move(placement)
            && self.follows_moves
        {
            return Event::Moved;
        }
        if self.retries_enabled && failure.is_transient() {
            call.state = CallState::Scheduled(Instant::now() + call.retry_delay);
            // A handover ends within a few round trips, and a doubled delay would overshoot it.
            let is_syncing =
                matches!(failure, Failure::Refused(Refusal::Syncing | Refusal::CacheLeased));
            let increase = if is_syncing { call.retry_delay / 4 } else { call.retry_delay };
            call.retry_delay = MAX_RETRY_DELAY.min(call.retry_delay + increase);
            self.calls.push(call);
        }
        self.record_failure(index, failure.clone());
        Event::Failed(index, failure)
    }
}
