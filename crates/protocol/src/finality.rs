//! Evidence that a root which needs a write-back has been durable on W shares.
//!
//! Every later read finds such a root or a newer one, in any epoch. So a reader with this evidence may
//! return it although fewer than W shares answer.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Encoding, FileId, ProposalKind, Signable, Signed, SignedRoot, Version};

use crate::Placement;

/// The feature level from which every process decodes [`ProposalKind::Confirmed`].
const CONFIRMED_KIND_FEATURE_LEVEL: u32 = 1;

/// A writer's statement that W shares have had the root of `version` durably.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct FinalVersion {
    /// The file.
    pub file_id: FileId,
    /// The version.
    pub version: Version,
}

impl Signable for FinalVersion {
    const DOMAIN: &'static str = "final-version";
}

/// One share's evidence that a version is final, and so is each earlier one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Finality {
    /// The share has concluded it from its peers' reports. Others need over f such records.
    Observed(Version),
    /// The statement, signed with the file's key. One is enough.
    Signed(Arc<Signed<FinalVersion>>),
}

impl Finality {
    /// Returns the version that is final.
    pub fn get_version(&self) -> Version {
        match self {
            Self::Observed(version) => *version,
            Self::Signed(statement) => statement.version,
        }
    }

    /// Returns whether any statement names `file_id` and has the signature of its key.
    pub fn is_valid_for(&self, file_id: &FileId) -> bool {
        match self {
            Self::Observed(_) => true,
            Self::Signed(it) => it.file_id == *file_id && it.is_signed_by(&file_id.0),
        }
    }

    /// Returns the evidence for `version` that the valid `records` of different members add up to.
    pub fn from_records<'a>(
        encoding: &Encoding,
        version: Version,
        records: impl IntoIterator<Item = &'a Self>,
    ) -> Option<Self> {
        let mut observer_count = 0;
        for record in records.into_iter().filter(|record| record.get_version() >= version) {
            match record {
                Self::Signed(_) => return Some(record.clone()),
                Self::Observed(_) => observer_count += 1,
            }
        }
        (observer_count > encoding.tolerated_liars()).then_some(Self::Observed(version))
    }
}

impl Placement {
    /// Returns whether two racks can leave fewer than W members, and so too few for a write-back.
    pub fn can_two_racks_block_writes(&self) -> bool {
        self.quorums.count_shares_outside_two_racks(&self.encoding) < self.quorums.write.into()
    }

    /// Returns the kind of a new proposal in a grid at `feature_level`.
    pub fn select_proposal_kind(&self, feature_level: u32) -> ProposalKind {
        if self.quorums.supports_fast_proposals(&self.encoding) {
            ProposalKind::Fast
        } else if self.can_two_racks_block_writes() && feature_level >= CONFIRMED_KIND_FEATURE_LEVEL
        {
            ProposalKind::Confirmed
        } else {
            ProposalKind::Classic
        }
    }

    /// Returns whether the members need evidence to keep `root` readable without two racks.
    pub fn needs_finality(&self, root: &SignedRoot) -> bool {
        root.needs_write_back() && self.can_two_racks_block_writes()
    }
}
