//! Exchanges messages with a file's other writers, through its servers.
//!
//! A server can read, drop, delay, repeat or forge any message, so callers seal and deduplicate them.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use truckee_format::{FileId, ShareIndex};
pub use truckee_protocol::{COMMITTER_TERM, MAX_RELAYED_BYTES};
use truckee_protocol::{
    ConnectionId, FileRequest, Notice, RelayNotice, RelayRequest, Reply, Request,
};
pub use truckee_transport::NoticeSubscription;
use truckee_transport::{Lane, PendingResponse};

use crate::{Client, File};

/// The most submissions that one client holds. It ignores further ones, and their senders repeat them.
const MAX_SUBMISSION_COUNT: u32 = 4096;

/// What a server tells a writer.
pub enum RelayEvent {
    /// Another client is the file's committer.
    HasCommitter,
    /// This client is the committer, and another one has submitted a message.
    Submitted(Submission),
    /// The server of this share has returned a committer's message.
    Answered(ShareIndex, Vec<u8>),
}

/// Identifies a submitter at one server.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RelayAddress(ShareIndex, ConnectionId);

/// Another writer's message. [`Client::flush_requests`] waits until it is dropped.
pub struct Submission {
    /// Where the answer goes.
    pub sender: RelayAddress,
    /// The unauthenticated bytes.
    pub message: Vec<u8>,
    _permit: OwnedSemaphorePermit,
}

/// Counts a client's submissions.
pub(crate) struct SubmissionLimit(Arc<Semaphore>);

impl Default for SubmissionLimit {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_SUBMISSION_COUNT as usize)))
    }
}

impl SubmissionLimit {
    /// Waits for all submissions, and admits none until the result is dropped.
    pub(crate) async fn drain_submissions(&self) -> impl Sized {
        self.0.acquire_many(MAX_SUBMISSION_COUNT).await
    }
}

impl Client {
    /// Calls `callback` with each event of `file_id`, as [`truckee_transport::Pool::subscribe_notices`] does.
    pub fn subscribe_relay(
        &self,
        file_id: FileId,
        callback: impl Fn(RelayEvent) + Send + Sync + 'static,
    ) -> NoticeSubscription {
        let permits = self.0.submission_limit.0.clone();
        self.get_pool().subscribe_notices(file_id, move |notice| match notice {
            _ if notice.count_relayed_bytes() > MAX_RELAYED_BYTES => {}
            Notice::Relay(RelayNotice::HasCommitter) => callback(RelayEvent::HasCommitter),
            Notice::Relay(RelayNotice::Answered(index, message)) => {
                callback(RelayEvent::Answered(index, message))
            }
            Notice::Relay(RelayNotice::Submitted(index, connection_id, message)) => {
                if let Ok(_permit) = permits.clone().try_acquire_owned() {
                    let sender = RelayAddress(index, connection_id);
                    callback(RelayEvent::Submitted(Submission { sender, message, _permit }));
                }
            }
            _ => {}
        })
    }
}

impl File {
    /// Returns `None` without a write capability, or if a server has made up `index`.
    fn send_relay_request(
        &self,
        index: ShareIndex,
        request: RelayRequest,
    ) -> Option<PendingResponse> {
        let (remote, key) = (&self.shared.remote, self.get_write_key().ok()?.get_signing_key());
        let server = remote.get_placement().members.get(index.as_usize())?.server;
        let request = Request::File(remote.get_file_id(), FileRequest::Relay(request));
        Some(remote.get_pool().send(server, Lane::Interactive, request, Some(key)))
    }

    /// Returns the first share from `start` on, cyclically, whose server is not known to be unreachable.
    pub fn choose_relay(&self, start: usize) -> ShareIndex {
        let placement = self.shared.remote.get_placement();
        let reachable = self.shared.remote.get_reachable_shares(&placement);
        let get_rank = |index: &ShareIndex| (!reachable.contains(*index), index.as_usize() < start);
        placement.encoding.list_share_indexes().min_by_key(get_rank).expect("a file has shares")
    }

    /// Sends `message` to the committer that the server of share `relay` knows. The output is whether
    /// that server says that this client is the committer, or `None` if the request failed.
    pub fn submit_message(
        &self,
        relay: ShareIndex,
        message: Vec<u8>,
    ) -> impl Future<Output = Option<bool>> + use<> {
        let response = self.send_relay_request(relay, RelayRequest::Submit(message));
        async {
            match response?.await {
                Ok(Ok(Reply::Submitted { is_committer })) => Some(is_committer),
                _ => None,
            }
        }
    }

    /// Sends `message` to the sender of `submission`, without a reply.
    pub fn answer_submission(&self, submission: Submission, message: Vec<u8>) {
        let RelayAddress(index, recipient) = submission.sender;
        self.send_relay_request(index, RelayRequest::Answer(recipient, message));
    }

    /// Makes this client the committer on all servers for [`COMMITTER_TERM`], without a reply.
    pub fn announce_committer(&self) {
        for index in self.get_encoding().list_share_indexes() {
            self.send_relay_request(index, RelayRequest::Announce);
        }
    }
}
