//! The parts of a range that a reader already has, and that a share leaves out of its answer.

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{
    Hash, RangeData, SegmentRange, TREE_HEIGHT, Version, compute_subtree_hash, list_siblings,
};

/// What a reader has of one version's proof of a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CachedProof {
    /// The version.
    pub version: Version,
    /// The reader has every sibling of this tree level and above.
    pub level: u8,
    /// Whether its cached records are that version's.
    pub has_records: bool,
}

/// What a share leaves out of a [`RangeData`]. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Omissions {
    /// Leaves out all siblings, because another share supplies them.
    pub omits_proof: bool,
    /// Leaves out the cached siblings, if the share reads that version.
    pub cached_proof: Option<CachedProof>,
    /// Leaves out the leaves and the records, if this is the [`compute_subtree_hash`] of the leaves.
    pub cached_records: Option<Hash>,
    /// Leaves the server's caches unused, so that the answer shows what its disk holds.
    pub skips_server_cache: bool,
}

impl Omissions {
    fn get_cached_proof(&self, version: Version) -> Option<CachedProof> {
        self.cached_proof.filter(|proof| proof.version == version)
    }

    /// Returns whether an answer from `version` is empty, so that the share need not read it.
    pub fn omits_everything(&self, version: Version) -> bool {
        self.get_cached_proof(version).is_some_and(|proof| proof.has_records)
    }

    /// Returns the tree level below which an answer from `version` has siblings.
    pub fn get_proof_level(&self, version: Version) -> u8 {
        let cached_level = self.get_cached_proof(version).map_or(TREE_HEIGHT, |proof| proof.level);
        if self.omits_proof { 0 } else { cached_level }
    }

    /// Removes the omitted parts from `data`, which is `range` of `version`.
    pub fn trim_answer(&self, version: Version, range: SegmentRange, data: &mut RangeData) {
        match self.get_proof_level(version) {
            0 => data.siblings.clear(),
            TREE_HEIGHT.. => {}
            level => {
                let mut nodes = list_siblings(range.list_covering_nodes()).into_iter();
                data.siblings.retain(|_| nodes.next().is_some_and(|node| node.level < level));
            }
        }
        if self.cached_records.is_some_and(|digest| digest == compute_subtree_hash(&data.leaves)) {
            (data.leaves, data.records) = Default::default();
        }
    }
}
