//! One server's request queues, health and reconnection backoff.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;
use truckee_format::SigningKey;
use truckee_protocol::{MAX_MESSAGE_BYTES, Request, Response, ServerId};

use super::connection::run_connection;
use super::{CallError, Lane, PendingResponse, Shared, Transfer};

const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(250);
/// The backoff after an error that a restart of the server does not cure.
const REJECTION_BACKOFF: Duration = Duration::from_secs(1);
/// The most requests that wait for a connection to a server whose last one timed out.
const MAX_REQUESTS_AFTER_TIMEOUT: usize = 16;
/// The smoothed round trip moves this fraction of the way to each sample, as TCP's does.
const SMOOTHING_DIVISOR: u32 = 8;

/// How long a server counts as busy after it has said so. It repeats that every second.
const BUSY_LIFETIME: Duration = Duration::from_secs(3);

/// A server's statement that requests are waiting for their turn or for its disk.
#[derive(Clone, Copy, Debug)]
pub struct BusyReport {
    /// When it arrived.
    pub time: Instant,
    /// How long the disk had then finished none of them.
    pub stall_duration: Duration,
}

/// A caller that waits for a response.
pub(super) struct Call {
    sender: oneshot::Sender<Result<Response, CallError>>,
    pub(super) start_time: Instant,
    /// When the request last advanced, or `start_time`. Its lifetime counts from then.
    pub(super) advance_time: Instant,
    pub(super) transfer: Option<Transfer>,
}

impl Call {
    pub(super) fn new(transfer: Option<Transfer>) -> (Self, PendingResponse) {
        let ((sender, receiver), start_time) = (oneshot::channel(), Instant::now());
        (Self { sender, start_time, advance_time: start_time, transfer }, PendingResponse(receiver))
    }

    pub(super) fn complete_with(self, result: Result<Response, CallError>) {
        self.transfer.inspect(Transfer::record_call_end);
        // The caller may have dropped its `PendingResponse`.
        let _ = self.sender.send(result);
    }
}

/// The connection task encodes the request, because its proof depends on the link.
pub(super) struct QueuedCall {
    pub(super) call: Call,
    pub(super) request: Request,
    pub(super) request_bytes: usize,
    pub(super) writer_key: Option<Arc<SigningKey>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    /// No task exists, and the queue is empty.
    #[default]
    Closed,
    Connecting,
    Connected,
}

#[derive(Default)]
pub(super) struct LaneState {
    phase: Phase,
    pub(super) queue: VecDeque<QueuedCall>,
    pub(super) queued_bytes: usize,
    /// Counts queued and written requests.
    pub(super) outstanding_count: usize,
    /// The start of the current wait for a connection or for the next response.
    pub(super) waiting_since: Option<Instant>,
    pub(super) waker: Option<Waker>,
    /// Whether another lane has just stalled.
    pub(super) is_suspect: bool,
    smoothed_round_trip: Duration,
}

impl LaneState {
    /// Records a response, which took `round_trip`, or an expired request.
    pub(super) fn record_completion(&mut self, round_trip: Duration, now: Instant) {
        self.smoothed_round_trip =
            (self.smoothed_round_trip * (SMOOTHING_DIVISOR - 1) + round_trip) / SMOOTHING_DIVISOR;
        self.outstanding_count -= 1;
        self.waiting_since = (self.outstanding_count > 0).then_some(now);
    }

    /// Records a request that gets no response, and so is no sample of the round trip.
    pub(super) fn record_no_response(&mut self) {
        self.outstanding_count -= 1;
        self.waiting_since = self.waiting_since.filter(|_| self.outstanding_count > 0);
    }
}

struct Failure {
    error: CallError,
    backoff: Duration,
    retry_time: Instant,
}

#[derive(Default)]
pub(super) struct PeerState {
    lanes: [LaneState; 3],
    /// The last failure of any lane, unless a connection has succeeded since.
    failure: Option<Failure>,
    /// The serial of the last roster in which the server was live.
    live_serial: Option<u64>,
    pub(super) is_pool_dropped: bool,
    pub(super) busy_report: Option<BusyReport>,
}

impl PeerState {
    pub(super) fn get_lane(&mut self, lane: Lane) -> &mut LaneState {
        &mut self.lanes[lane as usize]
    }
}

pub(super) struct Peer {
    pub(super) id: ServerId,
    pub(super) shared: Arc<Shared>,
    pub(super) state: Mutex<PeerState>,
}

impl Peer {
    pub(super) fn new(id: ServerId, shared: Arc<Shared>) -> Self {
        Self { id, shared, state: Mutex::default() }
    }

    pub(super) fn is_busy(&self) -> bool {
        self.state.lock().busy_report.is_some_and(|report| report.time.elapsed() < BUSY_LIFETIME)
    }

    pub(super) fn record_busy_report(&self, stall_ms: u32) {
        let stall_duration = Duration::from_millis(stall_ms.into());
        self.state.lock().busy_report = Some(BusyReport { time: Instant::now(), stall_duration });
    }

    pub(super) fn check_roster(&self, state: &mut PeerState) -> Result<(), CallError> {
        if state.live_serial != Some(self.shared.roster.get_serial()) {
            let roster = self.shared.roster.get();
            self.shared.find_entry(&roster, self.id).ok_or(CallError::RevokedServer)?;
            state.live_serial = Some(roster.serial);
        }
        Ok(())
    }

    pub(super) fn enqueue_call(self: &Arc<Self>, lane: Lane, queued: QueuedCall) {
        let now = queued.call.start_time;
        let mut state = self.state.lock();
        if let Err(error) = self.check_admission(&mut state, lane, &queued) {
            drop(state);
            return queued.call.complete_with(Err(error));
        }
        let lane_state = state.get_lane(lane);
        lane_state.queued_bytes += queued.request_bytes;
        lane_state.outstanding_count += 1;
        lane_state.waiting_since.get_or_insert(now);
        lane_state.queue.push_back(queued);
        let waker = lane_state.waker.take();
        let is_opening = begin_connecting(lane_state, now);
        drop(state);
        if is_opening {
            self.spawn_connection(lane);
        } else if let Some(waker) = waker {
            waker.wake();
        }
    }

    fn check_admission(
        &self,
        state: &mut PeerState,
        lane: Lane,
        queued: &QueuedCall,
    ) -> Result<(), CallError> {
        self.check_roster(state)?;
        let (options, lane_state) = (&self.shared.options, &state.lanes[lane as usize]);
        if let Some(failure) = &state.failure
            && lane_state.phase != Phase::Connected
            && (queued.call.start_time < failure.retry_time
                || failure.error == CallError::TimedOut
                    && lane_state.outstanding_count >= MAX_REQUESTS_AFTER_TIMEOUT)
        {
            Err(failure.error.clone())
        } else if queued.request_bytes > MAX_MESSAGE_BYTES {
            Err(CallError::TooLarge)
        } else if lane_state.outstanding_count >= options.max_outstanding_requests
            || lane_state.queued_bytes + queued.request_bytes > options.max_queued_bytes
        {
            Err(CallError::QueueFull)
        } else {
            Ok(())
        }
    }

    pub(super) fn estimate_latency(self: &Arc<Self>) -> Option<Duration> {
        let mut state = self.state.lock();
        self.check_roster(&mut state).ok()?;
        let retry_time = state.failure.as_ref().map(|failure| failure.retry_time);
        let lane_state = state.get_lane(Lane::Interactive);
        if let Some(retry_time) = retry_time
            && lane_state.phase != Phase::Connected
        {
            let now = Instant::now();
            if now >= retry_time && begin_connecting(lane_state, now) {
                drop(state);
                self.spawn_connection(Lane::Interactive);
            }
            return None;
        }
        let waiting_time = lane_state.waiting_since.map(|since| since.elapsed());
        Some(lane_state.smoothed_round_trip.max(waiting_time.unwrap_or_default()))
    }

    fn spawn_connection(self: &Arc<Self>, lane: Lane) {
        let guard = LaneGuard { peer: self.clone(), lane, is_open: true };
        self.shared.get_runtime(lane).spawn(run_connection(guard));
    }

    pub(super) fn close_lanes(&self) {
        let mut state = self.state.lock();
        state.is_pool_dropped = true;
        let wakers = state.lanes.each_mut().map(|lane_state| lane_state.waker.take());
        drop(state);
        wakers.into_iter().flatten().for_each(Waker::wake);
    }
}

/// Returns whether the lane was closed, in which case the caller must spawn its task.
fn begin_connecting(lane_state: &mut LaneState, now: Instant) -> bool {
    let is_closed = lane_state.phase == Phase::Closed;
    if is_closed {
        lane_state.phase = Phase::Connecting;
        lane_state.waiting_since = Some(now);
    }
    is_closed
}

/// A task's ownership of a lane. It closes the lane even if the task's runtime shuts down.
pub(super) struct LaneGuard {
    pub(super) peer: Arc<Peer>,
    pub(super) lane: Lane,
    pub(super) is_open: bool,
}

impl LaneGuard {
    /// Records a completed handshake whose hello took `round_trip`.
    pub(super) fn record_connected(&self, round_trip: Duration) {
        let mut state = self.peer.state.lock();
        state.failure = None;
        let lane_state = state.get_lane(self.lane);
        lane_state.phase = Phase::Connected;
        lane_state.smoothed_round_trip = round_trip;
        lane_state.waiting_since = (lane_state.outstanding_count > 0).then(Instant::now);
    }

    /// Closes the lane unless it has outstanding requests, and returns whether it did.
    pub(super) fn close_if_idle(&mut self) -> bool {
        let mut state = self.peer.state.lock();
        let lane_state = state.get_lane(self.lane);
        if lane_state.outstanding_count == 0 {
            *lane_state = LaneState::default();
            self.is_open = false;
        }
        !self.is_open
    }

    /// Makes the other lanes check their connections. A NAT or a network change drops all silently, and
    /// a second stall would outlast the timeout of the operation.
    pub(super) fn report_stall(&self, state: &mut PeerState) {
        for (index, other) in state.lanes.iter_mut().enumerate() {
            if index != self.lane as usize {
                other.is_suspect = other.phase == Phase::Connected;
                other.waker.take().into_iter().for_each(Waker::wake);
            }
        }
    }

    /// Closes the lane, starts the backoff and fails the queued requests.
    pub(super) fn close_with_error(&mut self, error: &CallError) {
        self.is_open = false;
        let mut state = self.peer.state.lock();
        let closed = mem::take(state.get_lane(self.lane));
        let backoff = match (error, &state.failure) {
            (CallError::Rejected(_) | CallError::WrongServerKey | CallError::MalformedReply, _) => {
                REJECTION_BACKOFF
            }
            (_, Some(failure)) => (failure.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF),
            (_, None) if closed.phase == Phase::Connected => Duration::ZERO,
            (_, None) => MIN_BACKOFF,
        };
        let retry_time = Instant::now() + backoff;
        state.failure = Some(Failure { error: error.clone(), backoff, retry_time });
        drop(state);
        for queued in closed.queue {
            queued.call.complete_with(Err(error.clone()));
        }
    }
}

impl Drop for LaneGuard {
    fn drop(&mut self) {
        if self.is_open {
            self.close_with_error(&CallError::ConnectionLost);
        }
    }
}
