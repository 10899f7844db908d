//! One connection's transmission phase.
//!
//! A single task reads requests, polls all of them and writes their replies, so a request costs no
//! task and no hand-off between threads. It reads as early as its limits allow, because a write
//! enters the export's order when it is read.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::coop::has_budget_remaining;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::export::ReadState;
use crate::framing::{FramedStream, Input, Reply};
use crate::receive_queue::ReceiveQueue;
use crate::wire::{
    Command, Errno, Failure, MAX_PAYLOAD_BYTES, REQUEST_HEADER_BYTES, Request, Response, Session,
};
use crate::write_order::{Backlog, ConnectionId, Passing, Reservation};
use crate::write_runs::{MIN_JOINED_BYTES, WriteRuns};
use crate::{Export, ReceiveQueueProbe, SendQueueProbe};

/// The most requests of a connection that are running or whose replies are unsent.
const MAX_REQUEST_COUNT: usize = 4096;
/// The most data in a connection's running writes. At either limit, the socket is not read.
const MAX_WRITE_BYTES: usize = 2 * MAX_PAYLOAD_BYTES as usize;
/// The most data in a connection's started reads and unsent replies. Further reads wait.
const MAX_READ_BYTES: u32 = MAX_PAYLOAD_BYTES;
/// The most reads and block status requests that a connection has started and not answered.
const MAX_READ_COUNT: u32 = 256;
/// How often arrivals are recorded while several connections have a backlog.
const ARRIVAL_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// How long a connection may acknowledge nothing while its held write delays other connections' writes.
const PROOF_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a write with an incomplete payload delays the overlapping writes of other connections.
const PAYLOAD_TIMEOUT: Duration = Duration::from_secs(4);

/// Asks for a proof that the connection was open from `required_time` on. Dropping it denies that.
struct ProofRequest {
    required_time: Instant,
    sender: oneshot::Sender<()>,
}

type ProofRequests = Mutex<VecDeque<ProofRequest>>;

async fn request_proof(requests: &ProofRequests, required_time: Instant) -> bool {
    let (sender, receiver) = oneshot::channel();
    requests.lock().push_back(ProofRequest { required_time, sender });
    receiver.await.is_ok()
}

/// Why a write has not started.
struct Hold {
    /// The time from which it needs a proof that its connection was open.
    required_time: Instant,
    arrival_time: Instant,
}

async fn run_request<'a, 'export>(
    (export, runs, read_state): (&'export Export, &WriteRuns<'export>, &ReadState),
    (request, command, payload, arrival_time): (Request, Command, Bytes, Instant),
    mut reservation: Option<Reservation<'_>>,
    read_permits: &'a Semaphore,
    proof_requests: &ProofRequests,
) -> Reply<'a> {
    let (mut permit, mut early_result) = (None, None);
    if let Some(reservation) = &reservation {
        reservation.wait_for_predecessors().await;
        // A passed write is applied whole or not at all, since a read may have seen the other one alone.
        // Unanswered writes of open connections have no order, but a closed one's may be obsolete.
        early_result = match reservation.find_passing() {
            // Behind a proxy, nothing else tells that the client has left this connection.
            _ if export.get_info().has_single_writer && reservation.has_newer_writer() => {
                let message = "not applied: a later connection has written; several connections \
                               can write only with --shared";
                Some(Err(Failure::new(Errno::InputOutput, message)))
            }
            Some(Passing::Overwritten) => Some(Ok(Response::Empty)),
            Some(Passing::Overlapped { read_time })
                if !Box::pin(request_proof(proof_requests, read_time)).await =>
            {
                let message = "not applied: another connection's write has passed this write of \
                               a closed or silent connection";
                Some(Err(Failure::new(Errno::InputOutput, message)))
            }
            _ => None,
        };
    } else if request.returns_content() {
        let data_bytes = if command == Command::Read { request.length } else { 0 };
        let permit_count = data_bytes.max(MAX_READ_BYTES / MAX_READ_COUNT);
        permit = read_permits.acquire_many(permit_count).await.ok();
    }
    let result = if let Some(result) = early_result {
        reservation = None;
        result
    } else if command == Command::Write && payload.len() >= MIN_JOINED_BYTES {
        let commit = runs.add_write(export, request.offset, payload, arrival_time);
        commit.await.map(|()| Response::Empty)
    } else {
        export.execute_command(command, request, payload, read_state, arrival_time).await
    };
    if let Some(reservation) = reservation.filter(|_| result.is_ok()) {
        reservation.record_success();
    }
    let result = result.inspect_err(|failure| export.log_failure(command, &request, failure));
    Reply { request, result, permit }
}

/// Answers requests until the client disconnects or `shutdown` is cancelled.
///
/// Every request before an `NBD_CMD_DISC` is carried out, even if the client has closed its socket.
/// If the socket closes without one, running requests are dropped. Those already in the file's write
/// queue may still be applied, but only before the writes that enter it later.
pub(crate) async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    probe: Option<SendQueueProbe>,
    receive_probe: ReceiveQueueProbe,
    export: &Export,
    (connection, session): (ConnectionId, Session),
    shutdown: &CancellationToken,
) -> io::Result<()> {
    let (order, read_permits) = (&export.write_order, Semaphore::new(MAX_READ_BYTES as usize));
    let (runs, read_state) = (WriteRuns::default(), export.create_read_state());
    let receive_queue = Arc::new(ReceiveQueue::new(receive_probe));
    let mut arrival_timer = pin!(sleep(Duration::ZERO));
    let proof_requests = ProofRequests::default();
    // The reservation of a write whose payload is incomplete. It ends with `payload_timer`.
    let (mut header_reservation, mut payload_timer) = (None, pin!(sleep(Duration::ZERO)));
    let mut stream = FramedStream::new(stream, probe, &receive_queue, session);
    let (mut running, mut cancelled) = (FuturesUnordered::new(), pin!(shutdown.cancelled()));
    let (mut backlog, mut write_bytes, mut is_closing) = (None::<Backlog>, 0, false);
    // Writes that wait for a proof that the client has not closed the connection.
    let mut held = VecDeque::<(Hold, _)>::new();
    let (mut has_disconnected, mut is_reset) = (false, false);
    poll_fn(|context| {
        'poll: loop {
            if backlog.is_some() {
                // Reading the socket would hide that flow control has blocked its peer.
                order.record_arrivals();
            }
            while !is_closing {
                let request_count = running.len() + held.len() + stream.count_queued_replies();
                let has_room = |request: &Request| {
                    is_reset
                        || request_count < MAX_REQUEST_COUNT
                            && write_bytes + request.count_payload_bytes() <= MAX_WRITE_BYTES
                };
                let Poll::Ready(input) = stream.poll_input(context, has_room)? else {
                    // Without budget, tokio reports a socket as pending although it is ready.
                    backlog.take_if(|_| has_budget_remaining());
                    break;
                };
                let (request, payload) = match input {
                    Input::Request(request, payload) => (request, payload),
                    Input::Header(request) => {
                        let offset = stream.get_input_offset() + REQUEST_HEADER_BYTES as u64;
                        header_reservation = (request.validate(&session).ok())
                            .map(|_| order.reserve_range(connection, request.get_range(), offset));
                        payload_timer.as_mut().reset(Instant::now() + PAYLOAD_TIMEOUT);
                        continue;
                    }
                    Input::Backlog => {
                        backlog
                            .get_or_insert_with(|| {
                                order.reserve_backlog(connection, receive_queue.clone())
                            })
                            .set_suspended(false);
                        break;
                    }
                    Input::Disconnect => {
                        (backlog, is_closing, has_disconnected) = (None, true, true);
                        break;
                    }
                    Input::EndOfStream => return Poll::Ready(Ok(())),
                };
                let end_offset = stream.get_input_offset();
                match request.validate(&session) {
                    Ok(command) => {
                        let reservation = command.changes_data().then(|| {
                            let offset = end_offset - payload.len() as u64;
                            header_reservation.take().unwrap_or_else(|| {
                                order.reserve_range(connection, request.get_range(), offset)
                            })
                        });
                        write_bytes += payload.len();
                        let rival_time =
                            reservation.as_ref().and_then(|_| order.find_rival_time(connection));
                        let overlap_time = reservation.as_ref().and_then(|it| it.overlap_time);
                        let arrival_time = Instant::now();
                        let input = (request, command, payload, arrival_time);
                        let future = run_request(
                            (export, &runs, &read_state),
                            input,
                            reservation,
                            &read_permits,
                            &proof_requests,
                        );
                        match stream.find_required_time(rival_time, overlap_time) {
                            Some(required_time) => {
                                held.push_back((Hold { required_time, arrival_time }, future))
                            }
                            None => running.push(future),
                        }
                    }
                    Err(failure) => {
                        tracing::debug!(?request, "refused: {}", failure.message);
                        stream.queue_reply(Reply { request, result: Err(failure), permit: None });
                    }
                }
                if let Some(backlog) = &mut backlog {
                    backlog.release_request(end_offset, request.count_payload_bytes());
                }
            }
            header_reservation.take_if(|_| payload_timer.as_mut().poll(context).is_ready());
            while backlog.is_some()
                && order.count_backlogs() > 1
                && arrival_timer.as_mut().poll(context).is_ready()
            {
                arrival_timer.as_mut().reset(Instant::now() + ARRIVAL_POLL_INTERVAL);
            }
            is_closing =
                is_closing || (backlog.is_none() && cancelled.as_mut().poll(context).is_ready());
            while let Some((hold, _)) = held.front() {
                // One byte remains for a `ProofRequest`, whose write then produces a reply.
                match stream.poll_liveness(context, hold.required_time, 1) {
                    _ if has_disconnected => {}
                    Poll::Ready(Ok(())) => {}
                    // What the socket still holds is read past the limits, since it may end with
                    // `NBD_CMD_DISC`.
                    Poll::Ready(Err(_)) if !is_reset => {
                        is_reset = true;
                        continue 'poll;
                    }
                    Poll::Ready(Err(error)) if has_budget_remaining() => {
                        return Poll::Ready(Err(error));
                    }
                    Poll::Pending
                        if hold.arrival_time.elapsed() > PROOF_TIMEOUT
                            && stream.get_silence_duration() > PROOF_TIMEOUT
                            && order.find_rival_time(connection) > Some(hold.arrival_time) =>
                    {
                        let message =
                            format!("the client has acknowledged nothing for {PROOF_TIMEOUT:?}");
                        return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, message)));
                    }
                    _ => break,
                }
                running.extend(held.pop_front().map(|(_, future)| future));
            }
            while let Poll::Ready(Some(reply)) = running.poll_next_unpin(context) {
                write_bytes -= reply.request.count_payload_bytes();
                stream.queue_reply(reply);
            }
            let mut requests = proof_requests.lock();
            while let Some(request) = requests.pop_front() {
                match stream.poll_liveness(context, request.required_time, 0) {
                    Poll::Ready(Ok(())) => _ = request.sender.send(()),
                    Poll::Pending if stream.get_silence_duration() <= PROOF_TIMEOUT => {
                        requests.push_front(request);
                        break;
                    }
                    _ => {}
                }
            }
            drop(requests);
            if stream.count_queued_replies() == 0 {
                let is_finished = is_closing && running.is_empty() && held.is_empty();
                return if is_finished { Poll::Ready(Ok(())) } else { Poll::Pending };
            }
            if stream.poll_output(context).is_pending() {
                // A client that reads no replies must not block the other connections.
                if let Some(backlog) = backlog.as_ref().filter(|_| has_budget_remaining()) {
                    backlog.set_suspended(true);
                }
                return Poll::Pending;
            }
        }
    })
    .await
}
