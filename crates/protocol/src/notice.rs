//! The messages that a server sends without a request.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::CacheLeaseId;

/// Names one incoming connection of a server process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// A server's message about one file. One that is lost or false only costs time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Notice {
    /// The lease for which the client waits is available.
    LeaseAvailable,
    /// A writer waits for this lease. The client drops it, and then releases it.
    CacheLeaseRecalled(CacheLeaseId),
    /// Another client uses the file whose last proposal this one sent, and needs each root at once.
    RootsRequested,
}
