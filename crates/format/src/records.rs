//! Proposals and roots. `record_encoding` has their bytes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::cipher::MAX_SEALED_METADATA_BYTES;
use crate::record_encoding::is_v1_withdrawal;
use crate::{
    Change, Encoding, EncryptedMetadata, FileId, Hash, MAX_FILE_BYTES, RetainedList,
    RetainedListError, SealedName, Signable, Signed, SignedBallot, SignedRoot, Stamp, Version,
    WriteId,
};

/// The most changes in one proposal.
pub const MAX_CHANGE_COUNT: usize = 2048;
/// Where a file's extended attributes start in its hash tree. Every segment size divides it. A file
/// that has any ends at or before this offset.
pub const EXTENDED_ATTRIBUTE_OFFSET: u64 = MAX_FILE_BYTES - (1 << 20);
/// The most bytes of a file's encoded extended attributes.
pub const MAX_EXTENDED_ATTRIBUTE_BYTES: u32 = 128 << 10;

/// The rules by which a proposal is decided, under every ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum ProposalKind {
    /// One round.
    Fast,
    /// Two rounds.
    Classic,
    /// A classic proposal of an earlier release, which W acceptances decided.
    Legacy,
    /// Three rounds. Its writer signs the root only after W confirmations, for which readers wait.
    Confirmed,
}

/// The retained list of a proposed version.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum RetainedUpdate {
    /// It is the parent's list, which has this digest.
    Unchanged(Hash),
    /// It is this list.
    Replaced(Arc<RetainedList>),
}

impl RetainedUpdate {
    /// Returns the list's digest.
    pub fn compute_digest(&self) -> Hash {
        match self {
            Self::Unchanged(digest) => *digest,
            Self::Replaced(list) => list.compute_digest(),
        }
    }
}

/// One candidate for a version. It is the same under every ballot that proposes it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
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
    /// The rules that decide it.
    pub kind: ProposalKind,
    /// The digest of its writer's own proposal that this empty version replaces. In a lock's fence, it instead
    /// identifies the unreleased leases whose proposals that version ends.
    pub withdrawn_digest: Option<Hash>,
    /// The highest snapshot serial that its writer has seen.
    pub stamp: Stamp,
    /// The earlier versions that shares keep.
    pub retained: RetainedUpdate,
    /// Who wrote the contents, by that writer's own statement.
    pub writer_name: Option<SealedName>,
    /// The length of the extended attributes at [`EXTENDED_ATTRIBUTE_OFFSET`].
    pub extended_attribute_bytes: u32,
    /// The tree root of the last version that changed the contents, if only extended attributes have
    /// changed the tree since. A writer that changes the contents must clear it.
    pub content_root: Option<Hash>,
    /// The end of the last written byte, if the file was extended past it. Only thinning reads it.
    pub written_size: Option<u64>,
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
    /// The extended attributes are too long, or overlap the contents.
    #[error(
        "the file has size {size} and {byte_count} bytes of extended attributes; with those, the limits are \
         {EXTENDED_ATTRIBUTE_OFFSET} and {MAX_EXTENDED_ATTRIBUTE_BYTES}"
    )]
    ExtendedAttributesTooLarge {
        /// The proposed file size.
        size: u64,
        /// The proposed `extended_attribute_bytes`.
        byte_count: u32,
    },
    /// The stamp is below the parent's.
    #[error("the proposal's stamp is below its parent's")]
    DecreasingStamp,
    /// [`RetainedUpdate::Unchanged`] has another digest than the parent.
    #[error("the proposal omits a retained list that differs from its parent's")]
    MissingRetainedList,
    /// The new retained list has a wrong entry.
    #[error(transparent)]
    RetainedList(#[from] RetainedListError),
}

fn check_limits(
    size: u64,
    metadata: &EncryptedMetadata,
    extended_attribute_bytes: u32,
) -> Result<(), ProposalError> {
    let (metadata_bytes, byte_count) = (metadata.0.len(), extended_attribute_bytes);
    if size > MAX_FILE_BYTES || metadata_bytes > MAX_SEALED_METADATA_BYTES {
        return Err(ProposalError::TooLarge { size, metadata_bytes });
    }
    if byte_count > MAX_EXTENDED_ATTRIBUTE_BYTES
        || (byte_count > 0 && size > EXTENDED_ATTRIBUTE_OFFSET)
    {
        return Err(ProposalError::ExtendedAttributesTooLarge { size, byte_count });
    }
    Ok(())
}

impl ProposalBody {
    /// Returns a candidate that follows `parent` and changes nothing. Without a parent, the caller must
    /// set `metadata`.
    pub fn from_parent(
        file_id: FileId,
        parent: Option<&SignedRoot>,
        write_id: WriteId,
        kind: ProposalKind,
    ) -> Self {
        Self {
            file_id,
            version: parent.map_or(Version(1), |root| root.version.get_next()),
            parent: parent.map_or(Hash::HOLE, SignedRoot::compute_digest),
            write_id,
            size: parent.map_or(0, |root| root.size),
            deleted: false,
            metadata: parent.map(|root| root.metadata.clone()).unwrap_or_default(),
            changes: Vec::new(),
            kind,
            withdrawn_digest: None,
            stamp: parent.map_or(Stamp(0), |root| root.stamp),
            retained: RetainedUpdate::Unchanged(
                parent.map_or(Hash::HOLE, |root| root.retained_digest),
            ),
            writer_name: parent.and_then(|root| root.writer_name.clone()),
            extended_attribute_bytes: parent.map_or(0, |root| root.extended_attribute_bytes),
            content_root: parent.and_then(|root| root.content_root),
            written_size: parent.and_then(|root| root.written_size),
        }
    }

    /// Returns whether the candidate follows the one-round rules, under every ballot.
    pub fn is_fast(&self) -> bool {
        self.kind == ProposalKind::Fast
    }

    /// Returns whether it replaces its writer's own proposal with `digest`.
    pub fn is_withdrawal_of(&self, digest: &Hash) -> bool {
        self.withdrawn_digest == Some(*digest) || is_v1_withdrawal(self.write_id, digest)
    }

    /// Returns the retained list, unless it is the parent's.
    pub fn get_new_retained_list(&self) -> Option<&Arc<RetainedList>> {
        match &self.retained {
            RetainedUpdate::Unchanged(_) => None,
            RetainedUpdate::Replaced(list) => Some(list),
        }
    }

    /// Returns whether it adds its parent to the retained list.
    pub fn retains_parent(&self) -> bool {
        let newest = self.get_new_retained_list().and_then(|list| list.get_entries().last());
        newest.is_some_and(|entry| entry.version.get_next() == self.version)
    }

    /// Returns whether it deletes the file or empties its tree without retaining the parent, and so
    /// needs none of its parent's blocks.
    pub fn discards_contents(&self) -> bool {
        let empties_tree =
            self.size == 0 && self.extended_attribute_bytes == 0 && !self.changes.is_empty();
        (self.deleted || empties_tree) && !self.retains_parent()
    }

    /// Checks the stamp and the retained list against `parent`, the root whose digest is `self.parent`.
    /// The list's older entries need [`RetainedList::check_successor`].
    pub fn check_against_parent(&self, parent: Option<&SignedRoot>) -> Result<(), ProposalError> {
        if parent.is_some_and(|root| self.stamp < root.stamp) {
            return Err(ProposalError::DecreasingStamp);
        }
        let parent_digest = parent.map_or(Hash::HOLE, |root| root.retained_digest);
        let list = match &self.retained {
            RetainedUpdate::Unchanged(digest) if *digest == parent_digest => return Ok(()),
            RetainedUpdate::Unchanged(_) => return Err(ProposalError::MissingRetainedList),
            RetainedUpdate::Replaced(list) => list,
        };
        let Some(newest) = list.get_entries().last() else { return Ok(()) };
        let is_valid = parent.is_some_and(|root| {
            newest.version < root.version
                || (newest.version, newest.root_digest, newest.size)
                    == (root.version, self.parent, root.size)
        });
        if is_valid {
            Ok(())
        } else {
            Err(RetainedListError::UnknownVersion(newest.version).into())
        }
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
        check_limits(self.size, &self.metadata, self.extended_attribute_bytes)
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
            kind: self.kind,
            withdrawn_digest: self.withdrawn_digest,
            stamp: self.stamp,
            retained_digest: self.retained.compute_digest(),
            writer_name: self.writer_name.clone(),
            extended_attribute_bytes: self.extended_attribute_bytes,
            content_root: self.content_root,
            written_size: self.written_size,
        }
    }
}

/// A candidate under one ballot.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Proposal {
    /// The proposer's ballot.
    pub ballot: SignedBallot,
    /// The candidate.
    pub body: ProposalBody,
    /// Whether a takeover found that the candidate may be decided, and so had to propose it again.
    pub is_repeated: bool,
}

impl Signable for Proposal {
    const DOMAIN: &'static str = "proposal";
    const IS_VERSIONED: bool = true;
}

/// A proposal signed by the file's key.
pub type SignedProposal = Signed<Proposal>;

/// One version of a file. A writer signs it only after its proposal is decided.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Root {
    /// The file.
    pub file_id: FileId,
    /// The version number.
    pub version: Version,
    /// The root of the hash tree. Past `size`, it holds only zeros and the extended attributes.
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
    /// The rules that decided the proposal.
    pub kind: ProposalKind,
    /// See [`ProposalBody::withdrawn_digest`].
    pub withdrawn_digest: Option<Hash>,
    /// The highest snapshot serial that its writer had seen.
    pub stamp: Stamp,
    /// The result of [`RetainedList::compute_digest`] for the earlier versions that shares keep.
    pub retained_digest: Hash,
    /// Who wrote the contents, by that writer's own statement.
    pub writer_name: Option<SealedName>,
    /// The length of the extended attributes at [`EXTENDED_ATTRIBUTE_OFFSET`].
    pub extended_attribute_bytes: u32,
    /// See [`ProposalBody::content_root`].
    pub content_root: Option<Hash>,
    /// See [`ProposalBody::written_size`].
    pub written_size: Option<u64>,
}

impl Signable for Root {
    const DOMAIN: &'static str = "root";
    const IS_VERSIONED: bool = true;
}

impl Root {
    /// Returns whether this root belongs to `file_id` and is within the limits.
    ///
    /// Any client can sign roots for a file of its own, so a signature does not bound `size`.
    pub fn is_well_formed_for(&self, file_id: &FileId) -> bool {
        self.file_id == *file_id
            && self.version > Version(0)
            && check_limits(self.size, &self.metadata, self.extended_attribute_bytes).is_ok()
    }

    /// Returns whether the snapshot with `serial` can show no later version.
    pub fn is_final_in_snapshot(&self, serial: Stamp) -> bool {
        self.deleted || self.stamp >= serial
    }

    /// Returns whether the one-round rules decided the version.
    pub fn is_fast(&self) -> bool {
        self.kind == ProposalKind::Fast
    }

    /// Returns whether this version replaced its writer's own proposal with `digest`.
    pub fn is_withdrawal_of(&self, digest: &Hash) -> bool {
        self.withdrawn_digest == Some(*digest) || is_v1_withdrawal(self.write_id, digest)
    }
}
