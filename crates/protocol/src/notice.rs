//! The messages that a server sends without a request.

use borsh::{BorshDeserialize, BorshSerialize};

/// Names one incoming connection of a server process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// A server's message about one file. One that is lost or false only costs time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Notice {
    /// The lease for which the client waits is available.
    LeaseAvailable,
}
