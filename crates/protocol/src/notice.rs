//! The messages that a server sends without a request.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{CacheLeaseId, RelayNotice};

/// Names one incoming connection of a server process.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct ConnectionId(pub u64);

/// A server's message about one file. One that is lost or false only costs time.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Notice {
    /// The lease for which the client waits is available.
    LeaseAvailable,
    /// A writer waits for this lease. The client drops it, and then releases it.
    CacheLeaseRecalled(CacheLeaseId),
    /// Another client uses the file whose last proposal this one sent, and needs each root at once.
    RootsRequested,
    /// A message for a writer about the file's committer, or from another writer.
    Relay(RelayNotice),
}

impl Notice {
    /// Returns the length of the relayed message in the notice, or 0.
    pub fn count_relayed_bytes(&self) -> usize {
        match self {
            Self::Relay(
                RelayNotice::Submitted(.., message) | RelayNotice::Answered(_, message),
            ) => message.len(),
            _ => 0,
        }
    }
}
