//! The records that a file's key signs: ballots, proposals and roots.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::cipher::MAX_SEALED_METADATA_BYTES;
use crate::{
    Change, Encoding, EncryptedMetadata, FileId, Hash, MAX_FILE_BYTES, Signable, Signed, Version,
    WriteId, hash_record,
};

/// The most changes in one proposal.
pub const MAX_CHANGE_COUNT: usize = 2048;

/// Orders competing writers: first by counter, then by writer id.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Ballot {
    /// Higher than any counter that the writer has seen.
    pub counter: u64,
    /// Random, so that no two writers use the same ballot.
    pub writer_id: u128,
}

impl Signable for Ballot {
    const DOMAIN: &'static str = "ballot";
}

/// A ballot signed by the file's key.
pub type SignedBallot = Signed<Ballot>;

/// One candidate for a version. It is the same under every ballot that proposes it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ProposalBody {
    /// The file.
    pub file_id: FileId,
    /// The version to decide.
    pub version: Version,
    /// The digest of the previous version's root, or zero for version 1.
    pub parent: Hash,
    /// Names this candidate.
    pub write_id: WriteId,
    /// The file's new size in bytes.
    pub size: u64,
    /// Whether this is the final version, which deletes the file.
    pub deleted: bool,
    /// The file's new metadata.
    pub metadata: EncryptedMetadata,
    /// The replaced subtrees, ascending and disjoint.
    pub changes: Vec<Change>,
}

/// Why a proposal is malformed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposalError {
    /// There are too many changes.
    #[error("the proposal has {0} changes; the limit is {MAX_CHANGE_COUNT}")]
    TooManyChanges(usize),
    /// The changes overlap or descend.
    #[error("the proposal's changes are not ascending and disjoint")]
    UnorderedChanges,
    /// The size or the metadata is over its limit.
    #[error(
        "the proposal has size {size} and {metadata_bytes} bytes of metadata; the limits are \
         {MAX_FILE_BYTES} and {MAX_SEALED_METADATA_BYTES}"
    )]
    TooLarge {
        /// The proposed file size.
        size: u64,
        /// The length of the sealed metadata.
        metadata_bytes: usize,
    },
}

fn is_within_limits(size: u64, metadata: &EncryptedMetadata) -> bool {
    size <= MAX_FILE_BYTES && metadata.0.len() <= MAX_SEALED_METADATA_BYTES
}

impl ProposalBody {
    /// Returns whether the candidate follows the one-round rules, under every ballot.
    pub fn is_fast(&self) -> bool {
        self.write_id.is_fast()
    }

    /// Returns whether it deletes the file or truncates it to size 0, and so needs none of its parent's blocks.
    pub fn discards_contents(&self) -> bool {
        self.deleted || (self.size == 0 && !self.changes.is_empty())
    }

    /// Returns the digest that the version's root repeats.
    pub fn compute_digest(&self) -> Hash {
        hash_record("proposal-digest", self)
    }

    /// Checks the limits and the order of the changes.
    pub fn validate(&self) -> Result<(), ProposalError> {
        if self.changes.len() > MAX_CHANGE_COUNT {
            return Err(ProposalError::TooManyChanges(self.changes.len()));
        }
        if !self.changes.is_sorted_by(|first, second| {
            first.node.get_segments().end <= second.node.get_segments().start
        }) {
            return Err(ProposalError::UnorderedChanges);
        }
        if !is_within_limits(self.size, &self.metadata) {
            let metadata_bytes = self.metadata.0.len();
            return Err(ProposalError::TooLarge { size: self.size, metadata_bytes });
        }
        Ok(())
    }

    /// Builds the root that commits this proposal, given the tree root after its changes.
    pub fn build_root(&self, encoding: Encoding, tree_root: Hash) -> Root {
        Root {
            file_id: self.file_id,
            version: self.version,
            tree_root,
            size: self.size,
            encoding,
            proposal_digest: self.compute_digest(),
            write_id: self.write_id,
            parent: self.parent,
            deleted: self.deleted,
            metadata: self.metadata.clone(),
        }
    }
}

/// A candidate under one ballot.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The proposer's ballot.
    pub ballot: SignedBallot,
    /// The candidate.
    pub body: ProposalBody,
}

impl Signable for Proposal {
    const DOMAIN: &'static str = "proposal";
}

/// A proposal signed by the file's key.
pub type SignedProposal = Signed<Proposal>;

/// One version of a file. A writer signs it only after its proposal is decided.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Root {
    /// The file.
    pub file_id: FileId,
    /// The version number.
    pub version: Version,
    /// The root of the hash tree. Every byte of the tree past `size` is zero.
    pub tree_root: Hash,
    /// The file's size in bytes.
    pub size: u64,
    /// The file's coding parameters.
    pub encoding: Encoding,
    /// The digest of the proposal that won this version.
    pub proposal_digest: Hash,
    /// That proposal's write id.
    pub write_id: WriteId,
    /// The digest of the previous version's root, or zero for version 1.
    pub parent: Hash,
    /// Whether this is the final version, which deletes the file.
    pub deleted: bool,
    /// The file's metadata.
    pub metadata: EncryptedMetadata,
}

impl Signable for Root {
    const DOMAIN: &'static str = "root";
}

impl Root {
    /// Returns whether this root belongs to `file_id` and is within the limits.
    ///
    /// Any client can sign roots for a file of its own, so a signature does not bound `size`.
    pub fn is_well_formed_for(&self, file_id: &FileId) -> bool {
        self.file_id == *file_id
            && self.version > Version(0)
            && is_within_limits(self.size, &self.metadata)
    }
}
