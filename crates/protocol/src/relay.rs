//! The messages with which the writers of a file reach its *committer*: the one that commits for all.
//!
//! A server passes them on unread and stores none. No safety property depends on it.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::ShareIndex;

use crate::ConnectionId;

/// The largest relayed message.
pub const MAX_RELAYED_BYTES: usize = 16 << 10;
/// How long a server forwards to a committer after its election or announcement.
pub const COMMITTER_TERM: Duration = Duration::from_secs(1);

/// A writer's request to one member of its file.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RelayRequest {
    /// Forwards a message to the committer, and asks for [`crate::Reply::Submitted`]. If there is none,
    /// a recent proposer or the caller is elected.
    Submit(Vec<u8>),
    /// Returns a message to a connection that has submitted one. It gets no reply.
    Answer(ConnectionId, Vec<u8>),
    /// Makes the caller the committer. It gets no reply.
    Announce,
}

/// What a member tells a writer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RelayNotice {
    /// Another client is the committer. It accompanies a read.
    HasCommitter,
    /// This share forwards a message from this connection.
    Submitted(ShareIndex, ConnectionId, Vec<u8>),
    /// This share returns a committer's message.
    Answered(ShareIndex, Vec<u8>),
}
