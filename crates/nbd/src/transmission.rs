//! One connection's transmission phase.
//!
//! A single task reads requests, polls all of them and writes their replies, so a request costs no
//! task and no hand-off between threads. Replies that are ready together leave in one system call,
//! and payloads are passed on by reference in both directions.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::poll_read_buf;
use tokio_util::sync::CancellationToken;

use crate::Export;
use crate::export::ZERO_CHUNK_BYTES;
use crate::wire::{
    Command, Failure, MAX_PAYLOAD_BYTES, REQUEST_HEADER_BYTES, Request, Response, Session,
    encode_reply,
};

/// The most requests of a connection that are running or whose replies are unsent.
const MAX_REQUEST_COUNT: usize = 256;
/// The most data that those requests hold. At either limit, the socket is not read.
const MAX_HELD_BYTES: usize = MAX_PAYLOAD_BYTES as usize;
const READ_BUFFER_BYTES: usize = 128 << 10;
/// The least free space for which the read buffer is used again.
const MIN_READ_BYTES: usize = 8 << 10;
const MAX_SLICES_PER_WRITE: usize = 64;

/// The load of the requests that were admitted and are not fully answered.
#[derive(Default)]
struct Budget {
    request_count: usize,
    held_bytes: usize,
}

/// A request that has arrived with all of its payload.
struct AdmittedRequest {
    request: Request,
    command: Result<Command, Failure>,
    payload: Bytes,
    held_bytes: usize,
}

enum Input {
    Request(AdmittedRequest),
    /// The client asks to finish the running requests and close.
    Disconnect,
    /// The client has closed its end.
    EndOfStream,
}

struct QueuedReply {
    header: Bytes,
    data: Bytes,
    held_bytes: usize,
}

struct Connection<S> {
    stream: S,
    session: Session,
    read_buffer: BytesMut,
    header_buffer: BytesMut,
    replies: VecDeque<QueuedReply>,
    budget: Budget,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    /// Returns the next request. While the budget has no room for it, this is pending without a
    /// waker, and the caller polls again after it has sent a reply.
    fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Input>> {
        loop {
            let mut missing_bytes = 0;
            if let Some(header) = self.read_buffer.first_chunk() {
                let request = Request::parse(header)?;
                if request.is_disconnect() {
                    return Poll::Ready(Ok(Input::Disconnect));
                }
                let command = request.validate(&self.session);
                let payload_bytes = request.count_payload_bytes();
                let held_bytes = match command {
                    Ok(Command::Read) => request.length as usize,
                    Ok(Command::FillWithZeros) => ZERO_CHUNK_BYTES.min(request.length.into()) as _,
                    _ => payload_bytes,
                };
                if self.budget.request_count == MAX_REQUEST_COUNT
                    || self.budget.held_bytes + held_bytes > MAX_HELD_BYTES
                {
                    return Poll::Pending;
                }
                missing_bytes =
                    (REQUEST_HEADER_BYTES + payload_bytes).saturating_sub(self.read_buffer.len());
                if missing_bytes == 0 {
                    self.read_buffer.advance(REQUEST_HEADER_BYTES);
                    let payload = self.read_buffer.split_to(payload_bytes).freeze();
                    self.budget.request_count += 1;
                    self.budget.held_bytes += held_bytes;
                    let admitted = AdmittedRequest { request, command, payload, held_bytes };
                    return Poll::Ready(Ok(Input::Request(admitted)));
                }
            }
            // Growing the buffer copies its bytes, so a payload that fits is never moved.
            let needed_bytes = if missing_bytes > 0 { missing_bytes } else { MIN_READ_BYTES };
            if self.read_buffer.capacity() - self.read_buffer.len() < needed_bytes {
                self.read_buffer.reserve(missing_bytes.max(READ_BUFFER_BYTES));
            }
            let stream = Pin::new(&mut self.stream);
            if ready!(poll_read_buf(stream, context, &mut self.read_buffer))? == 0 {
                return Poll::Ready(Ok(Input::EndOfStream));
            }
        }
    }

    fn queue_reply(
        &mut self,
        request: &Request,
        result: Result<Response, Failure>,
        held_bytes: usize,
    ) {
        self.header_buffer.reserve(REQUEST_HEADER_BYTES);
        let data = encode_reply(&self.session, request, result, &mut self.header_buffer);
        let header = self.header_buffer.split().freeze();
        self.replies.push_back(QueuedReply { header, data, held_bytes });
    }

    /// Writes queued replies with one system call.
    fn poll_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut slices = [IoSlice::new(&[]); MAX_SLICES_PER_WRITE];
        let parts = self.replies.iter().flat_map(|reply| [&reply.header, &reply.data]);
        let mut slice_count = 0;
        for (slice, part) in slices.iter_mut().zip(parts.filter(|part| !part.is_empty())) {
            *slice = IoSlice::new(part);
            slice_count += 1;
        }
        let stream = Pin::new(&mut self.stream);
        let mut written_bytes =
            ready!(stream.poll_write_vectored(context, &slices[..slice_count]))?;
        if written_bytes == 0 {
            return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
        }
        while let Some(reply) = self.replies.front_mut() {
            for part in [&mut reply.header, &mut reply.data] {
                let count = part.len().min(written_bytes);
                part.advance(count);
                written_bytes -= count;
            }
            if !reply.header.is_empty() || !reply.data.is_empty() {
                break;
            }
            self.budget.request_count -= 1;
            self.budget.held_bytes -= reply.held_bytes;
            self.replies.pop_front();
        }
        Poll::Ready(Ok(()))
    }
}

/// Answers requests until the client disconnects or `shutdown` is cancelled.
///
/// When the socket closes, running requests are dropped. Their writes may still be applied, but are
/// never retried, so they cannot overtake the writes of a client that reconnects.
pub(crate) async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    export: &Export,
    session: Session,
    shutdown: &CancellationToken,
) -> io::Result<()> {
    let mut connection = Connection {
        stream,
        session,
        read_buffer: BytesMut::new(),
        header_buffer: BytesMut::with_capacity(MAX_REQUEST_COUNT * REQUEST_HEADER_BYTES),
        replies: VecDeque::new(),
        budget: Budget::default(),
    };
    let (mut running, mut cancelled) = (FuturesUnordered::new(), pin!(shutdown.cancelled()));
    let mut is_closing = false;
    poll_fn(|context| {
        is_closing = is_closing || cancelled.as_mut().poll(context).is_ready();
        loop {
            while !is_closing && let Poll::Ready(input) = connection.poll_input(context)? {
                match input {
                    Input::Request(AdmittedRequest { request, command, payload, held_bytes }) => {
                        match command {
                            Ok(command) => running.push(async move {
                                let result = export.execute_command(command, request, payload);
                                (result.await, request, held_bytes)
                            }),
                            Err(failure) => {
                                tracing::debug!(?request, "refused: {}", failure.message);
                                connection.queue_reply(&request, Err(failure), held_bytes);
                            }
                        }
                    }
                    Input::Disconnect => is_closing = true,
                    Input::EndOfStream => return Poll::Ready(Ok(())),
                }
            }
            while let Poll::Ready(Some((result, request, held_bytes))) =
                running.poll_next_unpin(context)
            {
                connection.queue_reply(&request, result, held_bytes);
            }
            if connection.replies.is_empty() {
                let is_finished = is_closing && running.is_empty();
                return if is_finished { Poll::Ready(Ok(())) } else { Poll::Pending };
            }
            ready!(connection.poll_output(context))?;
        }
    })
    .await
}
