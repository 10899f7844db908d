//! The records and requests with which clients lease a file.
//!
//! A lease decides only which client waits. The version condition of each commit remains the fence,
//! so no safety property depends on the lifetimes here.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::Ballot;

use crate::SignedCredential;

/// How long a lease excludes other clients after a server last heard from its holder.
pub const LEASE_LIFETIME: Duration = Duration::from_secs(12);
/// How often a holder renews its lease.
pub const LEASE_RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// The longest host name in a [`LeaseClaim`].
pub const MAX_HOST_NAME_BYTES: usize = 255;

/// A random number that names one client process. It is the low half of each ballot's `writer_id`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ClientId(pub u64);

impl ClientId {
    /// Marks a ballot that no lease blocks. Its writer changes no byte of the file under it, except
    /// to finish a proposal that may be complete.
    pub const LEASE_EXEMPT: Self = Self(0);

    /// Returns the client that uses `ballot`.
    pub fn from_ballot(ballot: &Ballot) -> Self {
        Self(ballot.writer_id as u64)
    }

    /// Builds a ballot of this client. `nonce` must be random.
    pub fn build_ballot(self, counter: u64, nonce: u64) -> Ballot {
        Ballot { counter, writer_id: u128::from(nonce) << 64 | u128::from(self.0) }
    }
}

/// What a lease excludes. The order is by strength.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    strum::Display,
)]
#[strum(serialize_all = "snake_case")]
pub enum LeaseMode {
    /// Excludes other clients' writes and exclusive leases.
    Shared,
    /// Excludes other clients' writes and all their leases.
    Exclusive,
}

/// One client's lease on one file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LeaseClaim {
    /// The holder.
    pub client_id: ClientId,
    /// Rises each time that the holder starts a lease, so that a late message cannot affect a newer one.
    pub generation: u64,
    /// The lease's mode.
    pub mode: LeaseMode,
    /// The credential of the holder's connection.
    pub credential: SignedCredential,
    /// The name that the holder gives for its machine.
    pub host: String,
}

/// A request about the leases of one file.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LeaseRequest {
    /// Starts or strengthens a lease. An exclusive one needs the file's key.
    Acquire(Arc<LeaseClaim>),
    /// Extends a lease, also on a server that does not know it. An exclusive one needs the file's key.
    Renew(Arc<LeaseClaim>),
    /// Ends or weakens the caller's lease.
    Release {
        /// The holder.
        client_id: ClientId,
        /// The lease's generation.
        generation: u64,
        /// Whether a shared lease remains.
        keeps_shared: bool,
    },
    /// Revokes all leases. Needs the file's key. For a while, clients without that key are refused
    /// with this claim.
    Break(Arc<LeaseClaim>),
    /// Asks for [`crate::Reply::Leases`].
    List,
}

impl LeaseRequest {
    /// Returns whether only a holder of the file's key may send the request.
    pub fn needs_writer_key(&self) -> bool {
        match self {
            Self::Acquire(claim) | Self::Renew(claim) => claim.mode == LeaseMode::Exclusive,
            Self::Break(_) => true,
            Self::Release { .. } | Self::List => false,
        }
    }
}
