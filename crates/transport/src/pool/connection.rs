//! The task that owns one connection to a server.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, timeout};
use truckee_protocol::{Reply, Response, ServerEntry};

use super::peer::{Call, LaneGuard, Peer, QueuedCall};
use super::{CallError, Direction, Lane, Traffic};
use crate::roster_cell::RosterListener;
use crate::wire::{
    Channel, DeltaCoder, Frame, HEARTBEAT_INTERVAL, MAX_FRAMES_PER_POLL, MAX_HELLO_BYTES,
    MIN_ADVANCE_BYTES, ProofCache, WIRE_VERSION,
};

/// How often a connection checks its timeouts.
const TICK_INTERVAL: Duration = HEARTBEAT_INTERVAL;
/// The least time between two records that requests advance, and the least age of such a request.
const ADVANCE_INTERVAL: Duration = Duration::from_millis(50);

/// Why a connection has ended without an error.
enum Closure {
    /// The lane is closed.
    Idle,
    /// It has carried `replacement_bytes`. The lane keeps its queue for the next connection.
    Replacement,
}

/// Connects, then carries the lane's requests until it fails or is idle.
pub(super) async fn run_connection(mut guard: LaneGuard) {
    loop {
        let (channel, proofs, round_trip) = match Box::pin(connect_peer(&guard.peer)).await {
            Ok(opened) => opened,
            Err(error) => return guard.close_with_error(&error),
        };
        guard.record_connected(round_trip);
        let mut connection = Connection::new(&mut guard, channel, proofs);
        let result = poll_fn(|context| connection.poll_until_closed(context)).await;
        connection.report_traffic();
        match result {
            Ok(Closure::Replacement) => {}
            Ok(Closure::Idle) => return,
            Err(error) => {
                tracing::debug!(server = ?connection.guard.peer.id, %error, "connection closed");
                connection.guard.close_with_error(&error);
                for call in std::mem::take(&mut connection.written_calls).into_values() {
                    call.complete_with(Err(error.clone()));
                }
                return;
            }
        }
    }
}

/// An admitted channel, and the round trip of its hello.
type OpenChannel = (Channel, ProofCache, Duration);

fn convert_connect_error(error: std::io::Error) -> CallError {
    CallError::Unreachable(error.to_string().into())
}

async fn connect_peer(peer: &Peer) -> Result<OpenChannel, CallError> {
    let shared = &peer.shared;
    let roster = shared.roster.get();
    let entry = shared.find_entry(&roster, peer.id).ok_or(CallError::RevokedServer)?;
    // The resolver's failover to a second name server takes longer than `connect_timeout`.
    shared.network.resolve_address(&entry.address).await.map_err(convert_connect_error)?;
    let opened = timeout(shared.options.connect_timeout, open_channel(peer, entry)).await;
    opened.unwrap_or(Err(CallError::TimedOut))
}

async fn open_channel(peer: &Peer, entry: &ServerEntry) -> Result<OpenChannel, CallError> {
    let shared = &peer.shared;
    let link = shared.network.connect(entry).await.map_err(convert_connect_error)?;
    if link.peer_key != peer.id.0 {
        return Err(CallError::WrongServerKey);
    }
    let start_time = Instant::now();
    let mut channel = Channel::new(link.stream, shared.roster.clone());
    channel.writer.push_frame(Frame::Hello {
        wire_version: WIRE_VERSION,
        roster_serial: shared.roster.get_serial(),
        credential: shared.credential.get_credential(),
    });
    let mut answer = channel.exchange_frames(MAX_HELLO_BYTES).await?;
    if let Frame::RosterNeeded = answer {
        channel.push_roster();
        answer = channel.exchange_frames(MAX_HELLO_BYTES).await?;
    }
    match answer {
        Frame::Welcome { roster_serial } => channel.peer_serial = roster_serial,
        Frame::Rejected(rejection) => return Err(shared.credential.convert_rejection(rejection)),
        _ => return Err(CallError::MalformedReply),
    }
    Ok((channel, ProofCache::new(link.channel_binding), start_time.elapsed()))
}

struct Connection<'a> {
    guard: &'a mut LaneGuard,
    channel: Channel,
    proofs: ProofCache,
    delta_coder: DeltaCoder,
    roster_listener: RosterListener,
    /// Requests that await a response, by identifier and therefore by age.
    written_calls: BTreeMap<u64, Call>,
    next_request_id: u64,
    ticks: Interval,
    /// The time, counted in ticks, since the server sent a byte while requests were outstanding. A
    /// pause of this process counts as one tick, so it is not blamed on the server.
    stall_time: Duration,
    /// Whether the next tick is the idle timeout, so that an unused connection costs no CPU.
    is_idle: bool,
    received_bytes_at_tick: u64,
    last_response_time: Instant,
    /// For each [`Direction`], when requests were last recorded as advancing.
    advance_times: [Instant; 2],
    received_bytes_at_advance: u64,
    reported_traffic: Traffic,
}

impl Drop for Connection<'_> {
    /// When the runtime shuts down, writes as many queued requests as the stream takes at once.
    fn drop(&mut self) {
        if self.guard.is_open && !std::thread::panicking() {
            let _ = self.write_requests(&mut Context::from_waker(Waker::noop()));
        }
    }
}

impl<'a> Connection<'a> {
    fn new(guard: &'a mut LaneGuard, channel: Channel, proofs: ProofCache) -> Self {
        let mut ticks = interval_at(Instant::now() + TICK_INTERVAL, TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            roster_listener: channel.roster.create_listener(),
            received_bytes_at_tick: channel.reader.total_bytes,
            guard,
            channel,
            proofs,
            delta_coder: DeltaCoder::default(),
            written_calls: BTreeMap::new(),
            next_request_id: 0,
            ticks,
            stall_time: Duration::ZERO,
            is_idle: false,
            last_response_time: Instant::now(),
            advance_times: [Instant::now(); 2],
            received_bytes_at_advance: 0,
            reported_traffic: Traffic::default(),
        }
    }

    fn poll_until_closed(&mut self, context: &mut Context<'_>) -> Poll<Result<Closure, CallError>> {
        self.roster_listener.register_waker(context);
        // Reading comes first, so that a rejection is reported in place of the write error after it.
        self.read_responses(context)?;
        let reader = &self.channel.reader;
        if let Some(id) = reader.get_partial_response_id()
            && reader.total_bytes >= self.received_bytes_at_advance + MIN_ADVANCE_BYTES
        {
            self.received_bytes_at_advance = reader.total_bytes;
            self.record_advance(Direction::Download, id);
        }
        let mut is_unused = self.write_requests(context)?;
        while self.ticks.poll_tick(context).is_ready() {
            is_unused |= self.is_idle;
            self.check_timeouts()?;
        }
        self.report_traffic();
        if is_unused && self.guard.close_if_idle() {
            Poll::Ready(Ok(Closure::Idle))
        } else if self.is_draining()
            && self.written_calls.is_empty()
            && self.channel.writer.is_flushed()
        {
            Poll::Ready(Ok(Closure::Replacement))
        } else {
            Poll::Pending
        }
    }

    /// Returns whether queued requests must wait for the next connection. A written request may depend on a
    /// later one, so they wait behind it only from twice `replacement_bytes`.
    fn is_draining(&self) -> bool {
        let limit = self.guard.peer.shared.options.replacement_bytes;
        let total_bytes = self.channel.writer.total_bytes + self.channel.reader.total_bytes;
        total_bytes >= limit && (self.written_calls.is_empty() || total_bytes / 2 >= limit)
    }

    fn read_responses(&mut self, context: &mut Context<'_>) -> Result<(), CallError> {
        for _ in 0..MAX_FRAMES_PER_POLL {
            let Poll::Ready(frame) = self.channel.poll_frame(context)? else { return Ok(()) };
            match frame {
                Frame::Response { id, response } if id < self.next_request_id => {
                    self.deliver_response(id, response)?;
                }
                Frame::Roster(signed) => {
                    self.channel.receive_roster(signed)?.map_err(CallError::Rejected)?
                }
                Frame::RosterSerial(serial) => self.channel.receive_serial(serial),
                Frame::Catalog(signed) => self.channel.receive_catalog(signed)?,
                Frame::CatalogSerial(serial) => self.channel.receive_catalog_serial(serial),
                Frame::Notice(file_id, notice) => self.guard.peer.deliver_notice(file_id, notice),
                Frame::Heartbeat => {}
                Frame::Receiving(id) => self.record_advance(Direction::Upload, id),
                Frame::Busy(stall_ms) => self.guard.peer.record_busy_report(stall_ms),
                Frame::Rejected(rejection) => {
                    return Err(self.guard.peer.shared.credential.convert_rejection(rejection));
                }
                _ => return Err(CallError::MalformedReply),
            }
        }
        context.waker().wake_by_ref();
        Ok(())
    }

    /// Records that the request `first_id` has advanced, and so all that wait behind it.
    fn record_advance(&mut self, direction: Direction, first_id: u64) {
        let (now, peer) = (Instant::now(), &self.guard.peer);
        if now < self.advance_times[direction as usize] + ADVANCE_INTERVAL {
            return;
        }
        self.advance_times[direction as usize] = now;
        let mut state = peer.state.lock();
        let queued_calls = state.get_lane(self.guard.lane).queue.iter_mut().map(|it| &mut it.call);
        let calls =
            self.written_calls.range_mut(first_id..).map(|(_, call)| call).chain(queued_calls);
        let mut min_hedge_time = None;
        let progress_times =
            calls.take_while(|call| now >= call.start_time + ADVANCE_INTERVAL).filter_map(|call| {
                call.advance_time = now;
                let transfer = call.transfer.as_ref()?;
                let progress_time = transfer.record_advance(peer.id, now);
                if let Direction::Download = direction {
                    min_hedge_time =
                        min_hedge_time.max(transfer.get_min_hedge_time(Duration::ZERO));
                }
                progress_time
            });
        if let Some(time) = progress_times.max() {
            peer.shared.windows[direction as usize].record_progress(time);
            let mut progress_time = peer.shared.progress_time.lock();
            *progress_time = progress_time.max(Some(time));
            let mut shared_hedge_time = peer.shared.min_hedge_time.lock();
            *shared_hedge_time = shared_hedge_time.max(min_hedge_time);
        }
    }

    fn deliver_response(&mut self, id: u64, response: Response) -> Result<(), CallError> {
        self.report_traffic();
        let mut state = self.guard.peer.state.lock();
        self.guard.peer.check_roster(&mut state)?;
        // An expired request has no entry.
        if let Some(call) = self.written_calls.remove(&id) {
            let now = Instant::now();
            self.last_response_time = now;
            state.get_lane(self.guard.lane).record_completion(now - call.start_time, now);
            drop(state);
            call.complete_with(Ok(response));
        }
        Ok(())
    }

    /// Encodes and writes queued requests until none is left or the stream is full. Returns whether
    /// the pool is dropped.
    fn write_requests(&mut self, context: &mut Context<'_>) -> Result<bool, CallError> {
        loop {
            if self.channel.writer.has_full_chunk() {
                self.channel.write_available(context)?;
            }
            let is_blocked = self.channel.writer.has_full_chunk();
            let mut state = self.guard.peer.state.lock();
            self.guard.peer.check_roster(&mut state)?;
            let is_pool_dropped = state.is_pool_dropped;
            let lane_state = state.get_lane(self.guard.lane);
            if std::mem::take(&mut lane_state.is_suspect)
                && self.last_response_time.elapsed() >= self.guard.peer.shared.options.stall_timeout
            {
                return Err(CallError::TimedOut);
            }
            if self.is_idle && lane_state.outstanding_count > 0 {
                self.is_idle = false;
                self.ticks.reset();
            }
            let queued = lane_state.queue.pop_front_if(|_| !is_blocked && !self.is_draining());
            match &queued {
                Some(queued) => lane_state.queued_bytes -= queued.request_bytes,
                None => lane_state.waker = Some(context.waker().clone()),
            }
            drop(state);
            self.channel.announce_roster(self.guard.peer.shared.credential.0.read().is_none());
            match queued {
                Some(queued) => self.encode_request(queued),
                None if is_blocked => return Ok(is_pool_dropped),
                None => {
                    return Ok(self.channel.write_available(context).map(|()| is_pool_dropped)?);
                }
            }
        }
    }

    fn encode_request(&mut self, QueuedCall { call, request, writer_key, .. }: QueuedCall) {
        // The serial is read after the dequeue, so a request never overtakes a roster that its caller
        // had seen.
        self.channel.share_roster();
        self.channel.share_catalog();
        let id = self.next_request_id;
        self.next_request_id += 1;
        let writer_proof = writer_key.map(|key| self.proofs.sign_proof(&key));
        let expects_response = request.expects_response();
        let frame = self.delta_coder.compress_frame(Frame::Request { id, writer_proof, request });
        self.channel.writer.push_frame(frame);
        if expects_response {
            self.written_calls.insert(id, call);
        } else {
            self.guard.peer.state.lock().get_lane(self.guard.lane).record_no_response();
            call.complete_with(Ok(Ok(Reply::Done)));
        }
    }

    fn check_timeouts(&mut self) -> Result<(), CallError> {
        let (now, options) = (Instant::now(), &self.guard.peer.shared.options);
        let lifetime = match self.guard.lane {
            Lane::Interactive | Lane::Urgent if !self.guard.peer.is_busy() => {
                options.interactive_timeout
            }
            _ => options.bulk_timeout,
        };
        let is_expired = |call: &Call| now - call.advance_time >= lifetime;
        let mut state = self.guard.peer.state.lock();
        let lane_state = state.get_lane(self.guard.lane);

        let received_bytes = self.channel.reader.total_bytes;
        self.is_idle = lane_state.outstanding_count == 0;
        let is_stalled = !self.is_idle && received_bytes == self.received_bytes_at_tick;
        self.received_bytes_at_tick = received_bytes;
        self.stall_time = if is_stalled { self.stall_time + TICK_INTERVAL } else { Duration::ZERO };
        if self.is_idle {
            self.ticks.reset_after(options.idle_timeout.max(TICK_INTERVAL));
        }
        if self.stall_time >= options.stall_timeout {
            self.guard.report_stall(&mut state);
            return Err(CallError::TimedOut);
        }
        // Skipping an unsent request would leave a gap in the order, so the connection fails.
        if lane_state.queue.front().is_some_and(|queued| is_expired(&queued.call)) {
            return Err(CallError::TimedOut);
        }
        while let Some(oldest) = self.written_calls.first_entry()
            && is_expired(oldest.get())
        {
            lane_state.record_completion(lifetime, now);
            oldest.remove().complete_with(Err(CallError::TimedOut));
        }
        Ok(())
    }

    fn report_traffic(&mut self) {
        let (shared, reported) = (&self.guard.peer.shared, &mut self.reported_traffic);
        for (counter, reported, total) in [
            (&shared.bytes_sent, &mut reported.bytes_sent, self.channel.writer.total_bytes),
            (&shared.bytes_received, &mut reported.bytes_received, self.channel.reader.total_bytes),
            (&shared.request_count, &mut reported.request_count, self.next_request_id),
        ] {
            if total > *reported {
                counter.fetch_add(total - *reported, Ordering::Relaxed);
                *reported = total;
            }
        }
    }
}
