//! Reads requests from one connection's socket and writes their replies.
//!
//! Replies that are ready together leave in one system call, and payloads are passed on by
//! reference in both directions.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::SemaphorePermit;
use tokio::task::coop::has_budget_remaining;
use tokio::time::Instant;
use tokio_util::io::poll_read_buf;

use crate::liveness::{Liveness, SendQueueProbe};
use crate::receive_queue::ReceiveQueue;
use crate::wire::{
    Failure, REQUEST_HEADER_BYTES, Request, Response, Session, encode_reply, encode_reply_as,
    get_reply_magic,
};

const READ_BUFFER_BYTES: usize = 128 << 10;
/// The least free space for which the read buffer is used again.
const MIN_READ_BYTES: usize = 8 << 10;
const HEADER_BUFFER_BYTES: usize = 8 << 10;
const MAX_SLICES_PER_WRITE: usize = 64;

pub(crate) enum Input {
    /// A request with all of its payload.
    Request(Request, Bytes),
    /// The header of a request whose payload is incomplete. [`Input::Request`] follows.
    Header(Request),
    /// The next request stays unread, because the caller has no room for it.
    Backlog,
    /// The client asks to finish the running requests and close.
    Disconnect,
    /// The client has closed its end.
    EndOfStream,
}

/// A finished request.
pub(crate) struct Reply<'a> {
    pub(crate) request: Request,
    pub(crate) result: Result<Response, Failure>,
    /// Accounts for the data in `result` until it is sent.
    pub(crate) permit: Option<SemaphorePermit<'a>>,
}

struct QueuedReply<'a> {
    header: Bytes,
    data: Bytes,
    _permit: Option<SemaphorePermit<'a>>,
}

pub(crate) struct FramedStream<'a, S> {
    stream: S,
    receive_queue: &'a ReceiveQueue,
    session: Session,
    read_buffer: BytesMut,
    /// Whether [`Input::Header`] was returned for the request at the start of `read_buffer`.
    is_header_reported: bool,
    header_buffer: BytesMut,
    replies: VecDeque<QueuedReply<'a>>,
    is_output_closed: bool,
    /// When a write to the socket last succeeded or had to wait.
    last_output_time: Option<Instant>,
    /// It is `None` for a stream that cannot delay requests.
    liveness: Option<Liveness>,
    /// How many bytes of the next reply's magic number are already queued or sent.
    early_byte_count: usize,
}

impl<'a, S: AsyncRead + AsyncWrite + Unpin> FramedStream<'a, S> {
    pub(crate) fn new(
        stream: S,
        probe: Option<SendQueueProbe>,
        receive_queue: &'a ReceiveQueue,
        session: Session,
    ) -> Self {
        Self {
            stream,
            receive_queue,
            session,
            read_buffer: BytesMut::new(),
            is_header_reported: false,
            header_buffer: BytesMut::with_capacity(HEADER_BUFFER_BYTES),
            replies: VecDeque::new(),
            is_output_closed: false,
            last_output_time: None,
            liveness: probe.map(Liveness::new),
            early_byte_count: 0,
        }
    }

    /// Returns the next input. It reads a request's payload only if `has_room` accepts its header.
    pub(crate) fn poll_input(
        &mut self,
        context: &mut Context<'_>,
        has_room: impl Fn(&Request) -> bool,
    ) -> Poll<io::Result<Input>> {
        loop {
            let mut missing_bytes = 0;
            if let Some(header) = self.read_buffer.first_chunk() {
                let request = Request::parse(header)?;
                if request.is_disconnect() {
                    return Poll::Ready(Ok(Input::Disconnect));
                }
                if !has_room(&request) {
                    return Poll::Ready(Ok(Input::Backlog));
                }
                let payload_bytes = request.count_payload_bytes();
                missing_bytes =
                    (REQUEST_HEADER_BYTES + payload_bytes).saturating_sub(self.read_buffer.len());
                if missing_bytes == 0 {
                    self.read_buffer.advance(REQUEST_HEADER_BYTES);
                    let payload = self.read_buffer.split_to(payload_bytes).freeze();
                    self.is_header_reported = false;
                    return Poll::Ready(Ok(Input::Request(request, payload)));
                }
                if !std::mem::replace(&mut self.is_header_reported, true) {
                    return Poll::Ready(Ok(Input::Header(request)));
                }
            }
            // Growing the buffer copies its bytes, so a payload that fits is never moved.
            let needed_bytes = if missing_bytes > 0 { missing_bytes } else { MIN_READ_BYTES };
            if self.read_buffer.capacity() - self.read_buffer.len() < needed_bytes {
                self.read_buffer.reserve(missing_bytes.max(READ_BUFFER_BYTES));
            }
            let stream = Pin::new(&mut self.stream);
            let mut read_bytes = self.receive_queue.read_bytes.lock();
            match ready!(poll_read_buf(stream, context, &mut self.read_buffer))? {
                0 => return Poll::Ready(Ok(Input::EndOfStream)),
                byte_count => *read_bytes += byte_count as u64,
            }
        }
    }

    /// Returns the stream offset after the last request that [`Self::poll_input`] has returned.
    pub(crate) fn get_input_offset(&self) -> u64 {
        *self.receive_queue.read_bytes.lock() - self.read_buffer.len() as u64
    }

    pub(crate) fn count_queued_replies(&self) -> usize {
        self.replies.len()
    }

    pub(crate) fn queue_reply(&mut self, Reply { request, result, permit }: Reply<'a>) {
        self.header_buffer.reserve(REQUEST_HEADER_BYTES);
        let (session, output) = (&self.session, &mut self.header_buffer);
        let data = match self.early_byte_count {
            0 => encode_reply(session, &request, result, output),
            _ => encode_reply_as(session.has_structured_replies, &request, result, output),
        };
        let header = output.split().freeze().slice(std::mem::take(&mut self.early_byte_count)..);
        self.replies.push_back(QueuedReply { header, data, _permit: permit });
    }

    /// Like [`Liveness::find_required_time`].
    pub(crate) fn find_required_time(
        &self,
        rival_time: Option<Instant>,
        overlap_time: Option<Instant>,
    ) -> Option<Instant> {
        self.liveness.as_ref()?.find_required_time(rival_time?, overlap_time)
    }

    /// Like [`Liveness::get_silence_duration`].
    pub(crate) fn get_silence_duration(&self) -> Duration {
        self.liveness.as_ref().map_or(Duration::ZERO, Liveness::get_silence_duration)
    }

    /// Waits for a proof that the client's socket was open from `required_time` on. NBD has no message
    /// for that, so without other output it queues one byte of the next reply in advance. It leaves
    /// `reserved_byte_count` of the four bytes that are known in advance.
    pub(crate) fn poll_liveness(
        &mut self,
        context: &mut Context<'_>,
        required_time: Instant,
        reserved_byte_count: usize,
    ) -> Poll<io::Result<()>> {
        let needs_output = match &self.liveness {
            Some(liveness) => liveness.needs_output(required_time),
            // A write to a local socket fails at once if the client has closed it.
            None if self.is_output_closed => {
                return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
            }
            None if self.last_output_time >= Some(required_time) => return Poll::Ready(Ok(())),
            None => true,
        };
        let magic = get_reply_magic(self.session.has_structured_replies);
        if self.replies.is_empty()
            && needs_output
            && let Some(byte) =
                magic[..magic.len() - reserved_byte_count].get(self.early_byte_count)
        {
            self.early_byte_count += 1;
            let header = Bytes::copy_from_slice(&[*byte]);
            self.replies.push_back(QueuedReply { header, data: Bytes::new(), _permit: None });
        }
        let Some(liveness) = &mut self.liveness else {
            // The caller's next `poll_output` decides.
            context.waker().wake_by_ref();
            return Poll::Pending;
        };
        liveness.poll_proof(context, required_time)
    }

    /// Sends queued replies. After a write error it discards them instead: the socket may still
    /// hold requests and an `NBD_CMD_DISC`, which obliges the server to carry them out.
    pub(crate) fn poll_output(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if self.is_output_closed || ready!(self.poll_write_replies(context)).is_err() {
            self.is_output_closed = true;
            self.replies.clear();
        }
        Poll::Ready(())
    }

    /// Writes queued replies with one system call.
    fn poll_write_replies(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut slices = [IoSlice::new(&[]); MAX_SLICES_PER_WRITE];
        let parts = self.replies.iter().flat_map(|reply| [&reply.header, &reply.data]);
        let mut slice_count = 0;
        for (slice, part) in slices.iter_mut().zip(parts.filter(|part| !part.is_empty())) {
            *slice = IoSlice::new(part);
            slice_count += 1;
        }
        let (stream, time) = (Pin::new(&mut self.stream), Instant::now());
        let result = stream.poll_write_vectored(context, &slices[..slice_count]);
        // Without budget, tokio reports a socket as pending and does not try it.
        if result.is_ready() || has_budget_remaining() {
            self.last_output_time = Some(time);
        }
        let mut written_bytes = ready!(result)?;
        if written_bytes == 0 {
            return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
        }
        if let Some(liveness) = &mut self.liveness {
            liveness.record_output(written_bytes, time);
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
            self.replies.pop_front();
        }
        Poll::Ready(Ok(()))
    }
}
