//! The task that serves one admitted connection.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use std::{io, mem};

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Sleep, sleep, timeout};
use truckee_protocol::{MAX_MESSAGE_BYTES, Refusal, Request, Response, Role};

use super::admission::{check_expiry, check_feature_level, check_revocation, reject_caller};
use super::budget::{ConnectionBudget, Reservation};
use super::monitor::TransferMonitor;
use super::notices::NoticeReceiver;
use super::request::{PendingReply, ReceivedRequest, ReplySlot, Wait};
use super::{Admission, Caller, Handler, Outcome, RequestPermit};
use crate::Rejection;
use crate::roster_cell::RosterListener;
use crate::wire::{
    Channel, DeltaCoder, Frame, HEARTBEAT_INTERVAL, MIN_ADVANCE_BYTES, ProofCache,
    READ_BUFFER_BYTES, create_format_error, measure_bytes,
};

/// Dispatch pauses while unsent replies and the estimates for pending ones reach this size.
const MAX_REPLY_BACKLOG_BYTES: usize = 2 << 20;
/// The unsent bytes that a connection may hold outside the budget, so that small replies always go.
const UNCHARGED_REPLY_BYTES: usize = 16 << 10;
/// A connection yields the event loop after requests and estimated replies of this size.
const TIME_SLICE_BYTES: usize = 256 << 10;
const MIN_FRAME_CHARGE_BYTES: usize = 2 << 10;
/// Longer than a pool's idle timeout, so that it only removes callers that have disappeared.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// How long pending outcomes are polled after the connection has closed.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, thiserror::Error)]
enum CloseReason {
    #[error(transparent)]
    Failed(#[from] io::Error),
    #[error(transparent)]
    Revoked(#[from] Rejection),
    #[error("the caller is idle")]
    Idle,
}

pub(super) struct Connection {
    channel: Channel,
    caller: Caller,
    proofs: ProofCache,
    delta_coder: DeltaCoder,
    handler: Arc<dyn Handler>,
    notices: NoticeReceiver,
    budget: ConnectionBudget,
    roster_listener: RosterListener,
    /// The serial of the last roster that was checked for the caller's revocation.
    checked_serial: Option<u64>,
    /// The expiry of the caller's credential.
    expiry_unix_seconds: Option<u64>,
    awaited_reservation: Option<BoxFuture<'static, Reservation>>,
    /// Covers a large frame from its header until its dispatch.
    reservation: Option<Reservation>,
    /// A request that waits for the handler's capacity, or for the memory of its reply.
    blocked_request: Option<(Wait, ReceivedRequest)>,
    /// The reservation of each unsent reply to a large read, with the stream offset of its end.
    read_reservations: VecDeque<(u64, Reservation)>,
    pending_replies: FuturesUnordered<PendingReply>,
    pending_estimate_bytes: usize,
    /// Fires after a heartbeat interval if `is_ticking`, and otherwise after the idle timeout.
    timer: Pin<Box<Sleep>>,
    is_ticking: bool,
    /// Whether the caller has been told since the last tick that the server is busy.
    has_sent_busy: bool,
    next_request_id: u64,
    time_slice_bytes: usize,
    input_monitor: TransferMonitor,
    output_monitor: TransferMonitor,
}

impl Connection {
    pub(super) fn new(
        channel: Channel,
        caller: Caller,
        proofs: ProofCache,
        handler: Arc<dyn Handler>,
        notices: NoticeReceiver,
        budget: ConnectionBudget,
    ) -> Self {
        Self {
            roster_listener: channel.roster.create_listener(),
            channel,
            caller,
            proofs,
            delta_coder: DeltaCoder::default(),
            handler,
            notices,
            budget,
            checked_serial: None,
            expiry_unix_seconds: None,
            awaited_reservation: None,
            reservation: None,
            blocked_request: None,
            read_reservations: VecDeque::new(),
            pending_replies: FuturesUnordered::new(),
            pending_estimate_bytes: 0,
            timer: Box::pin(sleep(IDLE_TIMEOUT)),
            is_ticking: false,
            has_sent_busy: false,
            next_request_id: 0,
            time_slice_bytes: 0,
            input_monitor: TransferMonitor::default(),
            output_monitor: TransferMonitor::default(),
        }
    }

    pub(super) fn with_expiry(mut self, expiry_unix_seconds: Option<u64>) -> Self {
        self.expiry_unix_seconds = expiry_unix_seconds;
        self
    }

    pub(super) async fn run_until_closed(mut self) {
        let reason = loop {
            match poll_fn(|context| self.poll_time_slice(context)).await {
                // Unlike a plain wake, this lets the runtime look for other connections' input first.
                Ok(()) => tokio::task::yield_now().await,
                Err(reason) => break reason,
            }
        };
        tracing::debug!(caller = ?self.caller.key, %reason, "connection closed");
        self.handler.close_connection(&self.caller);
        let pending_replies = mem::take(&mut self.pending_replies);
        let close = async move {
            if let CloseReason::Revoked(rejection) = reason {
                reject_caller(&mut self.channel, rejection).await;
            }
            drop(self);
        };
        // A disconnect does not cancel a handler in the middle of a state change.
        let drain = timeout(DRAIN_TIMEOUT, pending_replies.count());
        let _ = Box::pin(futures::future::join(close, drain)).await;
    }

    /// Is ready if the connection has used up its time slice.
    fn poll_time_slice(&mut self, context: &mut Context<'_>) -> Poll<Result<(), CloseReason>> {
        self.roster_listener.register_waker(context);
        check_expiry(self.expiry_unix_seconds)?;
        self.check_roster()?;
        let mut is_paused = false;
        self.time_slice_bytes = 0;
        while self.time_slice_bytes < TIME_SLICE_BYTES {
            // A blocked request may have been given a turn, which others are waiting for.
            is_paused = self.blocked_request.is_none() && self.is_backlogged();
            if is_paused || self.poll_next_frame(context)?.is_pending() {
                break;
            }
        }
        while let Poll::Ready(Some((slot, response))) =
            self.pending_replies.poll_next_unpin(context)
        {
            self.pending_estimate_bytes -= slot.estimated_bytes;
            self.queue_response(context, slot, response)?;
        }
        let is_output_full = self.is_output_full();
        if !is_output_full {
            for (file_id, notice) in self.notices.take_notices(context) {
                self.channel.share_catalog();
                self.channel.writer.push_frame(Frame::Notice(file_id, notice));
            }
        }
        self.check_timer(context)?;
        self.write_replies(context)?;
        if is_paused && !self.is_backlogged() || is_output_full && !self.is_output_full() {
            context.waker().wake_by_ref();
        }
        if self.time_slice_bytes < TIME_SLICE_BYTES { Poll::Pending } else { Poll::Ready(Ok(())) }
    }

    /// Checks for a revocation, and tells the caller of a newer roster.
    fn check_roster(&mut self) -> Result<(), Rejection> {
        if self.checked_serial != Some(self.channel.roster.get_serial()) {
            let roster = self.channel.roster.get();
            check_revocation(&roster, self.caller.role, self.caller.key)?;
            check_feature_level(&roster, Some(self.channel.caller_level))?;
            self.checked_serial = Some(roster.serial);
            self.channel.announce_roster(self.caller.role == Role::Server);
        }
        Ok(())
    }

    fn is_output_full(&self) -> bool {
        self.channel.writer.get_queued_bytes() >= MAX_REPLY_BACKLOG_BYTES
    }

    /// Returns whether dispatch must wait for this connection's own replies to drain.
    fn is_backlogged(&self) -> bool {
        let backlog_bytes = self.channel.writer.get_queued_bytes() + self.pending_estimate_bytes;
        backlog_bytes >= MAX_REPLY_BACKLOG_BYTES
            || backlog_bytes > UNCHARGED_REPLY_BYTES && self.budget.is_reply_memory_low()
    }

    /// Returns whether the next request waits for memory or for the handler's capacity.
    fn is_waiting_for_turn(&self) -> bool {
        self.blocked_request.is_some() || self.awaited_reservation.is_some()
    }

    fn build_busy_frame(&self) -> Frame {
        Frame::Busy(self.handler.get_stall_duration().as_millis().try_into().unwrap_or(u32::MAX))
    }

    /// Receives and handles one frame.
    fn poll_next_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<(), CloseReason>> {
        if self.blocked_request.is_none() {
            match ready!(self.poll_reserved_frame(context))? {
                Frame::Request { id, writer_proof, request } => {
                    self.next_request_id = id.wrapping_add(1);
                    let received = ReceivedRequest::new(id, writer_proof, request);
                    if received.is_large_read() {
                        let memory = self.budget.reserve_read(received.estimated_reply_bytes);
                        self.blocked_request = Some((Wait::Memory(memory), received));
                    } else {
                        self.start_request(context, received)?;
                    }
                }
                Frame::Roster(signed) => self.channel.receive_roster(signed)??,
                Frame::RosterSerial(serial) => self.channel.receive_serial(serial),
                Frame::Catalog(signed) => self.channel.receive_catalog(signed)?,
                Frame::CatalogSerial(serial) => self.channel.receive_catalog_serial(serial),
                _ => Err(create_format_error("expected a request or roster frame"))?,
            }
        }
        if let Some((Wait::Memory(memory), received)) = &mut self.blocked_request {
            received.reservation = Some(ready!(memory.poll_unpin(context)));
            let (_, received) = self.blocked_request.take().expect("the request was just polled");
            self.start_request(context, received)?;
        }
        if let Some((Wait::Turn(turn), _)) = &mut self.blocked_request {
            let permit = ready!(turn.poll_unpin(context));
            let (_, received) = self.blocked_request.take().expect("the request was just polled");
            self.dispatch_request(context, received, permit)?;
        }
        self.reservation = None;
        Poll::Ready(Ok(()))
    }

    fn poll_reserved_frame(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Frame>> {
        let frame_bytes = ready!(self.channel.poll_size(context))?;
        if frame_bytes > READ_BUFFER_BYTES && self.reservation.is_none() {
            let awaited = (self.awaited_reservation)
                .get_or_insert_with(|| self.budget.reserve_frame(frame_bytes));
            self.reservation = Some(ready!(awaited.poll_unpin(context)));
            self.awaited_reservation = None;
        }
        let frame = ready!(self.channel.poll_frame(context));
        self.time_slice_bytes += frame_bytes.max(MIN_FRAME_CHARGE_BYTES);
        Poll::Ready(self.delta_coder.expand_frame(frame?))
    }

    /// Asks the handler to admit `received`. Then dispatches it, or makes it the blocked request.
    fn start_request(
        &mut self,
        context: &mut Context<'_>,
        received: ReceivedRequest,
    ) -> Result<(), CloseReason> {
        match self.handler.admit_request(&self.caller, &received.request) {
            Admission::Granted(permit) => return self.dispatch_request(context, received, permit),
            Admission::Queued(turn) => self.blocked_request = Some((Wait::Turn(turn), received)),
        }
        Ok(())
    }

    fn dispatch_request(
        &mut self,
        context: &mut Context<'_>,
        ReceivedRequest { id, writer_proof, request, estimated_reply_bytes, reservation }: ReceivedRequest,
        permit: Option<RequestPermit>,
    ) -> Result<(), CloseReason> {
        self.check_roster()?;
        let is_writer = match (&request, writer_proof) {
            (Request::File(file_id, _), Some(proof)) => self.proofs.verify_proof(*file_id, proof),
            _ => false,
        };
        let slot = ReplySlot { id, estimated_bytes: estimated_reply_bytes, reservation };
        self.time_slice_bytes += estimated_reply_bytes;
        if !self.has_sent_busy && self.handler.is_busy() {
            self.has_sent_busy = true;
            self.channel.writer.push_frame(self.build_busy_frame());
        }
        let expects_response = request.expects_response();
        match self.handler.handle_request(&Caller { is_writer, ..self.caller }, request) {
            _ if !expects_response => {}
            Outcome::Ready(response) => self.queue_response(context, slot, response)?,
            Outcome::Pending(future) => {
                self.pending_estimate_bytes += slot.estimated_bytes;
                self.pending_replies.push(PendingReply {
                    slot: Some(slot),
                    _permit: permit,
                    future,
                });
            }
        }
        Ok(())
    }

    fn queue_response(
        &mut self,
        context: &mut Context<'_>,
        slot: ReplySlot,
        mut response: Response,
    ) -> Result<(), CloseReason> {
        self.check_roster()?;
        self.channel.share_roster();
        self.channel.share_catalog();
        let response_bytes = measure_bytes(&response);
        if response_bytes > MAX_MESSAGE_BYTES {
            let text = format!("reply of {response_bytes} bytes, limit {MAX_MESSAGE_BYTES}");
            response = Err(Refusal::Invalid(text));
        } else if response_bytes > UNCHARGED_REPLY_BYTES
            && response_bytes > self.budget.get_free_reply_bytes()
        {
            response = Err(Refusal::Overloaded(self.budget.describe_reply_limit()));
        }
        let writer = &mut self.channel.writer;
        writer.push_frame(Frame::Response { id: slot.id, response });
        if let Some(reservation) = slot.reservation {
            let end_offset = writer.total_bytes + writer.get_queued_bytes() as u64;
            self.read_reservations.push_back((end_offset, reservation));
        }
        if self.channel.writer.has_full_chunk() {
            self.write_replies(context)?;
        }
        Ok(())
    }

    fn write_replies(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        self.channel.write_available(context)?;
        let written_bytes = self.channel.writer.total_bytes;
        while self.read_reservations.pop_front_if(|(end, _)| *end <= written_bytes).is_some() {}
        let queued_bytes = self.channel.writer.get_queued_bytes();
        self.budget.set_reply_bytes(queued_bytes.saturating_sub(UNCHARGED_REPLY_BYTES));
        Ok(())
    }

    /// Ticks only while the connection is in use, so that thousands of idle ones cost no CPU.
    fn check_timer(&mut self, context: &mut Context<'_>) -> Result<(), CloseReason> {
        loop {
            let (reader, writer) = (&self.channel.reader, &self.channel.writer);
            let has_unanswered_requests = !self.pending_replies.is_empty()
                || self.blocked_request.is_some()
                || reader.has_unread_bytes();
            let is_active = has_unanswered_requests
                || !writer.is_flushed()
                || reader.total_bytes != self.input_monitor.total_bytes;
            if self.is_ticking || !is_active {
                if self.timer.as_mut().poll(context).is_pending() {
                    return Ok(());
                } else if !self.is_ticking {
                    return Err(CloseReason::Idle);
                }
                let is_receiving = reader.has_unread_bytes()
                    && reader.total_bytes >= self.input_monitor.total_bytes + MIN_ADVANCE_BYTES;
                self.check_transfers(context)?;
                self.has_sent_busy = false;
                if has_unanswered_requests && self.channel.writer.is_flushed() {
                    if is_receiving {
                        self.channel.writer.push_frame(Frame::Receiving(self.next_request_id));
                    }
                    if self.is_waiting_for_turn() || self.handler.is_busy() {
                        self.channel.writer.push_frame(self.build_busy_frame());
                    } else if !is_receiving {
                        self.channel.writer.push_frame(Frame::Heartbeat);
                    }
                }
            }
            self.is_ticking = is_active;
            let delay = if is_active { HEARTBEAT_INTERVAL } else { IDLE_TIMEOUT };
            self.timer.as_mut().reset(self.budget.get_tick_grid().compute_deadline(delay));
        }
    }

    fn check_transfers(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        let is_reading = !self.is_waiting_for_turn() && !self.is_backlogged();
        self.write_replies(context)?;
        let (reader, writer) = (&self.channel.reader, &self.channel.writer);
        self.input_monitor.check_progress(
            reader.total_bytes,
            is_reading && reader.has_unread_bytes(),
            self.reservation.is_some() && self.budget.is_request_memory_low(),
        )?;
        self.output_monitor.check_progress(
            writer.total_bytes,
            !writer.is_flushed(),
            writer.get_queued_bytes() > UNCHARGED_REPLY_BYTES && self.budget.is_reply_memory_low()
                || !self.read_reservations.is_empty() && self.budget.is_read_memory_low(),
        )
    }
}
