//! The records and requests with which clients lease a file.
//!
//! A shared or exclusive lease decides only which client waits. The version condition of each commit
//! remains the fence, so no safety property depends on the lifetimes here.

mod cache;
mod inherited;
mod purpose;
mod queue;
mod ranges;
mod record;
mod refusals;
mod rivals;
mod table;
mod unreleased;
mod version_fence;

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Ballot, ProposalBody, Root, SignedBallot, Version};

pub use self::cache::{CACHE_LEASE_TERM, CacheGrants, CacheLeaseId, CacheLeaseRequest};
pub use self::purpose::LeasePurpose;
pub use self::ranges::{LockedRanges, MAX_LOCKED_RANGES};
pub use self::record::{LeaseRecord, MAX_RECORDED_LEASES, RecordedBreak, RecordedLease};
pub use self::refusals::LeaseRefusals;
pub use self::rivals::{DisplacedBallots, KnownRivals};
pub use self::table::{LeaseCaller, LeaseTable, MAX_FILE_LEASES, MIN_READER_EXCLUSION};
pub use self::version_fence::FENCED_VERSION_COUNT;
use crate::{Refusal, SignedCredential};

/// How long a lease excludes other clients after a server last heard from its holder.
pub const LEASE_LIFETIME: Duration = Duration::from_secs(12);
/// How long after a successful request was sent the holder relies on its lease. The rest of
/// [`LEASE_LIFETIME`] is for the work that it then starts.
pub const LEASE_VALIDITY: Duration = LEASE_LIFETIME.checked_div(2).expect("the divisor is not 0");
/// How often a holder renews its lease.
pub const LEASE_RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// The longest host name in a [`LeaseClaim`].
pub const MAX_HOST_NAME_BYTES: usize = 255;
/// The longest credential name in a claim. The hello frame that admitted the caller is no longer.
const MAX_CREDENTIAL_NAME_BYTES: usize = 4096;

/// Returns whether `body`, which follows `parent`, changes more than attributes.
pub fn changes_contents(body: &ProposalBody, parent: Option<&Root>) -> bool {
    body.deleted || !body.changes.is_empty() || body.size != parent.map_or(0, |root| root.size)
}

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

/// Orders the requests of one lease, so that a late one changes nothing.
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
pub struct LeaseRevision {
    /// Rises with each acquisition and downgrade.
    pub mode_serial: u64,
    /// Rises with each change of the locked ranges, with [`Self::PROTECTION_BIT`], and with the bit of a
    /// [`LeasePurpose`]. It also has [`Self::VERSION_FENCE_BIT`].
    pub range_serial: u64,
}

/// What a share tells a client that waits for a lease. The order is by severity.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum WaitState {
    /// It would grant the lease now.
    #[default]
    Available,
    /// A holder or an earlier waiter conflicts.
    Blocked,
    /// An earlier waiter and this one each keep a shared lease until they get the exclusive one.
    Deadlocked,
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
    /// Orders the claims of one generation.
    pub revision: LeaseRevision,
    /// The bytes that the holder has locked.
    pub ranges: LockedRanges,
    /// The position among the file's waiters. An acquisition yields to those with a lower ticket.
    pub ticket: u64,
    /// The last version whose contents another client may change. Shares accept no later change.
    pub fence_version: Version,
    /// The credential of the holder's connection.
    pub credential: SignedCredential,
    /// The name that the holder gives for its machine.
    pub host: String,
}

impl LeaseClaim {
    /// The ticket that precedes all waiters.
    pub const FIRST_TICKET: u64 = 0;
    /// The ticket that follows all waiters.
    pub const LAST_TICKET: u64 = u64::MAX;
    /// The `fence_version` of a holder whose ballot has ended all earlier proposals.
    pub const NO_FENCE: Version = Version(u64::MAX);

    /// Fails if a name or the list of ranges is over its limit.
    pub fn check_size(&self) -> Result<(), Refusal> {
        let (host_bytes, name_bytes) = (self.host.len(), self.credential.name.len());
        if host_bytes > MAX_HOST_NAME_BYTES || name_bytes > MAX_CREDENTIAL_NAME_BYTES {
            return Err(Refusal::Invalid(format!(
                "the lease's host and credential names have {host_bytes} and {name_bytes} bytes; the \
                 limits are {MAX_HOST_NAME_BYTES} and {MAX_CREDENTIAL_NAME_BYTES}"
            )));
        }
        let range_count = self.ranges.count_ranges();
        if range_count > MAX_LOCKED_RANGES {
            return Err(Refusal::Invalid(format!(
                "the lease has {range_count} locked ranges; the limit is {MAX_LOCKED_RANGES}"
            )));
        }
        Ok(())
    }

    fn excludes_client(&self, client_id: ClientId, mode: LeaseMode) -> bool {
        self.client_id != client_id
            && self.mode.max(mode) == LeaseMode::Exclusive
            && !self.is_version_fence()
    }
}

/// A request about the leases of one file.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LeaseRequest {
    /// Starts or strengthens a lease. An exclusive one needs the file's key.
    Acquire(Arc<LeaseClaim>),
    /// Extends or downgrades a lease, also on a server that does not know it. An exclusive one needs
    /// the file's key.
    Renew(Arc<LeaseClaim>),
    /// Ends the caller's lease.
    Release {
        /// The holder.
        client_id: ClientId,
        /// The lease's generation.
        generation: u64,
    },
    /// Takes or keeps the position of the claim's ticket, and asks for [`crate::Reply::LeaseQueued`].
    /// [`LeaseClaim::LAST_TICKET`] takes none.
    Wait {
        /// The lease for which the caller waits.
        claim: Arc<LeaseClaim>,
        /// Whether it keeps a shared lease meanwhile.
        is_upgrade: bool,
    },
    /// Gives that position up.
    EndWait(Arc<LeaseClaim>),
    /// Revokes all leases. Needs the file's key. For a while, clients without that key are refused
    /// with this claim.
    Break(Arc<LeaseClaim>),
    /// Recalls the cache leases of all other clients, and succeeds once they have ended. Needs the
    /// file's key.
    RecallCached(ClientId),
    /// Asks for [`crate::Reply::Leases`].
    List,
    /// Like [`LeaseRequest::Renew`], for a lease that cannot have expired. A share that the holder could
    /// not reach for a while withdraws its own revocation. The fence also covers a held proposal.
    /// The reply's fence version is not below the latest root's, or that of a confirmed change.
    Extend {
        /// The lease.
        claim: Arc<LeaseClaim>,
        /// How often a quorum has granted it.
        grant_count: u64,
    },
    /// Durably records that a shared lease has followed every exclusive one up to `ballot`.
    RecordSharedUse {
        /// The holder of the shared lease.
        client_id: ClientId,
        /// The highest ballot of another client that its grants have reported.
        ballot: SignedBallot,
    },
}

impl LeaseRequest {
    /// Returns whether only a holder of the file's key may send the request.
    pub fn needs_writer_key(&self) -> bool {
        match self {
            Self::Acquire(claim) | Self::Renew(claim) | Self::Extend { claim, .. } => {
                claim.mode == LeaseMode::Exclusive
            }
            Self::Break(_) | Self::RecallCached(_) => true,
            Self::Release { .. }
            | Self::Wait { .. }
            | Self::EndWait(_)
            | Self::List
            | Self::RecordSharedUse { .. } => false,
        }
    }
}
