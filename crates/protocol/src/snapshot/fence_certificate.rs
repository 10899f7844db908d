//! The proof that a snapshot read has fenced enough members, so that no stale body can be decided.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{
    FileId, MAX_SHARE_COUNT, ProposalBody, Signable, Signature, Signed, Stamp, Version,
};

use crate::{Catalog, Epoch, Placement, ServerId, ShareSet};

/// A voter's statement that it has a durable fence of `serial`, and holds no proposal for `version`.
///
/// The holder of a newer body does not sign either: it may have held a stale one, which a peer has exempted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct FenceVote {
    /// The file.
    pub file_id: FileId,
    /// The epoch in which the share votes.
    pub epoch: Epoch,
    /// The version after the share's latest root.
    pub version: Version,
    /// The serial that the reader has requested.
    pub serial: Stamp,
}

impl Signable for FenceVote {
    const DOMAIN: &'static str = "snapshot-fence-vote";
}

/// The signatures of several servers on one vote. It proves nothing unless it [is complete](Self::is_complete).
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct FenceCertificate {
    /// The vote.
    pub vote: FenceVote,
    /// The signature of each server.
    pub signatures: BTreeMap<ServerId, Signature>,
}

impl FenceCertificate {
    /// Returns whether each of the listed servers has signed the vote.
    pub fn has_valid_signatures(&self) -> bool {
        self.signatures.len() <= MAX_SHARE_COUNT.into()
            && self.signatures.iter().all(|(server, signature)| {
                Signed::from_parts(self.vote, *signature).is_signed_by(&server.0)
            })
    }

    /// Returns whether the vote is for `placement`, and all but U of its members are listed.
    pub fn is_complete(&self, placement: &Placement) -> bool {
        let signers = self.signatures.keys().filter_map(|it| placement.find_share_index(it));
        (self.vote.file_id, self.vote.epoch) == (placement.file_id, placement.epoch)
            && placement.quorums.is_fence_quorum(&placement.encoding, ShareSet::from_iter(signers))
    }

    /// Returns whether the signers refuse `body` while they have `catalog` or an earlier one.
    pub fn covers_body(&self, body: &ProposalBody, catalog: &Catalog) -> bool {
        body.version == self.vote.version && catalog.is_fenced_body(body, self.vote.serial)
    }
}

/// What an [`crate::AcceptorReport`] says of the share's snapshot fence.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum FenceReport {
    /// The unproven serial of the fence, in reply to [`crate::SnapshotAccess::Read`].
    Serial(Stamp),
    /// The share's own vote, in reply to [`crate::SnapshotAccess::Fence`].
    Vote(Signed<FenceVote>),
    /// The certificate that the share stores for a version without a root.
    Certificate(Arc<FenceCertificate>),
}

impl FenceReport {
    /// Returns the serial of the fence.
    pub fn get_serial(&self) -> Stamp {
        match self {
            Self::Serial(serial) => *serial,
            Self::Vote(vote) => vote.serial,
            Self::Certificate(certificate) => certificate.vote.serial,
        }
    }
}
