//! A range with its proof and the records of k shares, as caches keep and send it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Blob, Hash, SegmentRange, ShareIndex, SignedRoot, View};

/// Consecutive segments and the records of k shares.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DecodableRun {
    /// The segments. None of them is a hole.
    pub segments: SegmentRange,
    /// The concatenated records of each share.
    pub records: Vec<(ShareIndex, Blob)>,
}

impl DecodableRun {
    /// Returns the records in the form that the codec takes.
    pub fn get_sources(&self) -> Vec<(ShareIndex, &[u8])> {
        self.records.iter().map(|(index, records)| (*index, &records[..])).collect()
    }
}

/// One range of one tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvenRange {
    /// The segments.
    pub range: SegmentRange,
    /// The hash of each segment.
    pub leaves: Vec<Hash>,
    /// The hashes at `list_siblings(range.list_covering_nodes())`.
    pub siblings: Vec<Hash>,
    /// Ascending runs, with holes between them.
    pub runs: Vec<DecodableRun>,
}

/// What a client asks of a site cache.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CacheRequest {
    /// The tree's name on the servers: a version or a retained version.
    pub view: View,
    /// A root for the shares that have missed its commit.
    pub root: Option<Arc<SignedRoot>>,
    /// The tree's root hash.
    pub tree_root: Hash,
    /// The segments.
    pub range: SegmentRange,
    /// Whether the reply has records, and not only hashes.
    pub needs_records: bool,
    /// Whether the cache refuses, instead of fetching, unless its disk has the whole range.
    pub is_probe: bool,
}
