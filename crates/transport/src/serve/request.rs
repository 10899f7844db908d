//! A request between its arrival and its reply.

use std::pin::Pin;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::BoxFuture;
use truckee_format::Signature;
use truckee_protocol::{Request, Response};

use super::RequestPermit;
use super::budget::Reservation;

/// The least estimate for a pending reply. It limits a connection to 4,096 of them.
const MIN_REPLY_ESTIMATE_BYTES: usize = 512;
const MAX_REPLY_ESTIMATE_BYTES: usize = 2 << 20;
/// A read with a larger estimate reserves memory before its dispatch.
const MAX_UNRESERVED_READ_BYTES: usize = 128 << 10;

pub(super) struct ReceivedRequest {
    pub(super) id: u64,
    pub(super) writer_proof: Option<Signature>,
    pub(super) request: Request,
    pub(super) estimated_reply_bytes: usize,
    /// The memory for the reply to a large read.
    pub(super) reservation: Option<Reservation>,
}

impl ReceivedRequest {
    pub(super) fn new(id: u64, writer_proof: Option<Signature>, request: Request) -> Self {
        let estimated_reply_bytes = request
            .estimate_reply_bytes()
            .clamp(MIN_REPLY_ESTIMATE_BYTES, MAX_REPLY_ESTIMATE_BYTES);
        Self { id, writer_proof, request, estimated_reply_bytes, reservation: None }
    }

    pub(super) fn is_large_read(&self) -> bool {
        self.estimated_reply_bytes > MAX_UNRESERVED_READ_BYTES
    }
}

/// What a received request waits for. Memory comes first, so that a caller which does not read its
/// replies holds no turn at the disk.
pub(super) enum Wait {
    Memory(BoxFuture<'static, Reservation>),
    Turn(BoxFuture<'static, Option<RequestPermit>>),
}

/// What a connection keeps of a dispatched request.
pub(super) struct ReplySlot {
    pub(super) id: u64,
    pub(super) estimated_bytes: usize,
    pub(super) reservation: Option<Reservation>,
}

/// A pending outcome. Unlike an `async` block, its type has a name, so it needs no second box.
pub(super) struct PendingReply {
    pub(super) slot: Option<ReplySlot>,
    pub(super) _permit: Option<RequestPermit>,
    pub(super) future: BoxFuture<'static, Response>,
}

impl Future for PendingReply {
    type Output = (ReplySlot, Response);

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let polled = self.future.poll_unpin(context);
        polled.map(|response| (self.slot.take().expect("a future completes once"), response))
    }
}
