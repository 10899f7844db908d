//! The reasons for which a request has no response.

use std::io;
use std::sync::Arc;

use truckee_protocol::MAX_MESSAGE_BYTES;

use crate::Rejection;

/// Why a request has no response. Each message follows a server's name.
///
/// After any error but [`QueueFull`](Self::QueueFull) and [`TooLarge`](Self::TooLarge), assume that
/// the server may have carried out the request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The last connection attempt failed with this cause.
    #[error("is unreachable: {0}")]
    Unreachable(Arc<str>),
    /// The connection closed before the reply.
    #[error("lost the connection")]
    ConnectionLost,
    /// The handshake, the connection or the request timed out.
    #[error("timed out")]
    TimedOut,
    /// The connection has its maximum of queued bytes or outstanding requests.
    #[error("has a full request queue")]
    QueueFull,
    /// The request is over [`MAX_MESSAGE_BYTES`].
    #[error("cannot take a request of over {MAX_MESSAGE_BYTES} bytes")]
    TooLarge,
    /// The server does not admit this caller.
    #[error("rejects the connection: {0}")]
    Rejected(Rejection),
    /// The peer at the server's address proved another key.
    #[error("does not have the key that the roster lists")]
    WrongServerKey,
    /// The roster omits the server or marks it lost.
    #[error("is revoked or not in the roster")]
    RevokedServer,
    /// The server broke the wire format.
    #[error("sent a malformed reply")]
    MalformedReply,
}

impl From<io::Error> for CallError {
    /// Classifies an error on an established link.
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::InvalidData => Self::MalformedReply,
            _ => Self::ConnectionLost,
        }
    }
}
