//! The stored format: capabilities, the segment codec, the hash tree and signed records.
//!
//! Only [`Entropy::from_system`] does I/O or reads a clock. `docs/format.md` specifies every byte.

mod ballot;
mod batch;
mod blob;
mod block_tree;
mod capability;
mod cipher;
mod encoding;
mod entropy;
mod erasure;
mod extension;
mod hash;
mod identifiers;
mod keys;
mod range;
mod record_encoding;
mod record_version;
mod records;
mod retained;
mod segment;
mod signed_root;
mod tree;
mod version_byte;

pub use ballot::{Ballot, BallotRecord, SignedBallot};
pub use blob::Blob;
pub use block_tree::{compute_run_hashes, compute_segment_hashes, compute_source_hashes};
pub use capability::{Capability, CapabilityError, WriteKey};
pub use cipher::{
    DecryptionError, EncryptedMetadata, MAX_METADATA_BYTES, MAX_NAME_BYTES, NameLengthError,
    ReadKey, SealedName,
};
pub use encoding::{Encoding, EncodingError, MAX_FILE_BYTES, MAX_SHARE_COUNT};
pub use entropy::Entropy;
pub use extension::{read_extension, write_extension};
pub use hash::{Hash, hash_children, hash_level, hash_record};
pub use identifiers::{FileId, ShareIndex, StagingId, Stamp, Version, WriteId};
pub use keys::{KeyParseError, PublicKey, Signable, Signature, Signed, SigningKey};
pub use range::{Payload, RangeData, RecordRun, View};
pub use record_version::RecordVersion;
pub use records::{
    EXTENDED_ATTRIBUTE_OFFSET, MAX_CHANGE_COUNT, MAX_EXTENDED_ATTRIBUTE_BYTES, Proposal,
    ProposalBody, ProposalError, ProposalKind, RetainedUpdate, Root, SignedProposal,
};
pub use retained::{
    AutomaticRetention, MAX_AUTOMATIC_VERSIONS, MAX_NAMED_VERSIONS, MAX_RETAINED_VERSIONS,
    MAX_SNAPSHOT_VERSIONS, MAX_WHOLE_REPLACEMENTS, RetainedEntry, RetainedList, RetainedListError,
    StampRange,
};
pub use segment::{DecodeError, EncodedSegments, SegmentCodec};
pub use signed_root::{
    DELETED_HISTORY_LENGTH, DataEffect, HISTORY_LENGTH, MAX_CERTIFICATE_BYTES, MAX_ROOT_BYTES,
    RootEffect, RootProof, SignedRoot,
};
pub use tree::{
    Change, NodeId, SEGMENT_LIMIT, SegmentRange, TREE_HEIGHT, compute_changes,
    compute_subtree_hash, fold_tree, list_siblings,
};
pub use version_byte::VersionByte;

/// Serializes `value` into its canonical bytes.
pub fn encode_to_vec(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("serializing into a Vec cannot fail")
}
