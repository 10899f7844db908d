//! The bodies of the messages that read and recover fast proposals.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Hash, RangeData, SegmentRange, SignedRoot, Version};

use crate::{
    AcceptorReport, Epoch, Omissions, RecoveryBallot, ServerVote, VoteCertificate, VotePhase,
};

/// Asks a voting share for its latest root and its pending proposal.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeadRequest {
    /// The placement that the reader uses.
    pub epoch: Epoch,
    /// The version of the highest root that the reader has.
    pub known_version: Version,
    /// The segments to return from the applied version.
    pub range: Option<SegmentRange>,
    /// The parts of the range to leave out.
    pub omissions: Omissions,
    /// Delays the reply until the share has a root of this version or above, or until
    /// [`crate::machine::Timer::RootWait`] expires. The share recovers that version if its writer
    /// stays silent.
    pub awaited_version: Option<Version>,
    /// The cache lease to grant with the answer.
    pub cache_lease: Option<crate::CacheLeaseRequest>,
    /// Delays the reply like `awaited_version` for the version of the share's pending proposal, if it
    /// has one. It starts no recovery.
    pub awaits_pending_root: bool,
    /// What the reader needs for a snapshot.
    pub snapshot_access: crate::SnapshotAccess,
    /// A root to record first, with its siblings as in [`crate::FileRequest::PublishRoot`].
    pub carried_root: Option<(Arc<SignedRoot>, Arc<[Hash]>)>,
}

/// A share's answer to a read. It waits for no sync.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeadReply {
    /// The version of the share's latest root.
    pub version: Version,
    /// Whether that root is durable or known to be final, so that the share counts toward its write-back.
    pub is_root_durable: bool,
    /// Whether the share grants the request's cache lease.
    pub grants_cache_lease: bool,
    /// The server's boot clock, by which a client detects that its own has stopped.
    pub boot_time_ms: u64,
    /// How many segments of that version are not holes, if the share has applied it. It is unproven.
    pub segment_count: Option<u32>,
    /// The counter of the promised ballot, if the reply has a root and that ballot has no priority. It is
    /// unproven.
    pub ballot_counter: Option<u64>,
    /// The share's votes. It omits `promised`, a root that is not above the request's `known_version`,
    /// and `fast_votes.acceptance` while any vote is not durable.
    pub report: AcceptorReport,
    /// The requested segments of the applied version, which may be older than the root.
    pub data: Option<RangeData>,
}

/// Asks a member for one signed vote under a recovery ballot.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RecoveryRequest {
    /// The placement that the coordinator uses.
    pub epoch: Epoch,
    /// The root that the ballot's origin follows.
    pub parent: Option<Arc<SignedRoot>>,
    /// The ballot.
    pub ballot: Arc<RecoveryBallot>,
    /// The vote to cast.
    pub step: RecoveryStep,
}

/// One vote of a recovery, with the votes of the step before it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum RecoveryStep {
    /// Promises the ballot.
    Promise,
    /// Accepts the origin's body, given W promises. The share fetches the blocks if it lacks them.
    Accept(Arc<VoteCertificate>),
    /// Records W acceptances as a confirmation.
    Confirm(Arc<VoteCertificate>),
    /// Like [`RecoveryStep::Accept`], and a share without space for the blocks votes without them.
    AcceptHashes {
        /// W promises.
        promises: Arc<VoteCertificate>,
        /// k + f acceptances.
        acceptances: Arc<VoteCertificate>,
    },
}

impl RecoveryStep {
    /// Returns the certificate that authorizes the step, and the phase of its votes.
    pub fn get_certificate(&self) -> Option<(VotePhase, &VoteCertificate)> {
        match self {
            Self::Promise => None,
            Self::Accept(promises) | Self::AcceptHashes { promises, .. } => {
                Some((VotePhase::Promise, promises))
            }
            Self::Confirm(acceptances) => Some((VotePhase::Accept, acceptances)),
        }
    }
}

impl RecoveryRequest {
    /// Returns what a member signs if it grants the request.
    pub fn build_vote(&self) -> ServerVote {
        let phase = match self.step {
            RecoveryStep::Promise => VotePhase::Promise,
            RecoveryStep::Accept(_) | RecoveryStep::AcceptHashes { .. } => VotePhase::Accept,
            RecoveryStep::Confirm(_) => VotePhase::Confirm,
        };
        ServerVote { phase, subject: self.ballot.build_subject(self.epoch) }
    }
}
