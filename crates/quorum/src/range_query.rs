//! A range to read, and what the reader already has of it.

use truckee_format::{Hash, RangeData, SegmentRange, compute_subtree_hash};
use truckee_protocol::{CachedProof, Omissions};

/// The verified upper part of one version's proof of a range.
#[derive(Clone, Debug)]
pub struct KnownProof {
    /// The version, and how much of its proof this is.
    pub summary: CachedProof,
    /// That version's tree root.
    pub tree_root: Hash,
    /// The hashes of the known siblings, in ascending order of their segments.
    pub siblings: Vec<Hash>,
    /// How many of them precede the range.
    pub left_count: usize,
}

/// A range to read. Shares leave out what the reader has, and the collector restores that.
#[derive(Clone, Debug)]
pub struct RangeQuery {
    /// The segments.
    pub range: SegmentRange,
    /// The known part of their proof.
    pub proof: Option<KnownProof>,
    /// The hashes of the segments whose contents the reader has, if it has all, of any version.
    pub cached_leaves: Option<Vec<Hash>>,
    /// Whether a freshness round asks one share more than it needs, unless the client or the
    /// servers are busy.
    pub asks_spare_share: bool,
}

impl From<SegmentRange> for RangeQuery {
    fn from(range: SegmentRange) -> Self {
        Self { range, proof: None, cached_leaves: None, asks_spare_share: false }
    }
}

impl RangeQuery {
    /// Returns whether the cached segments are known to be those of the tree with `tree_root`.
    pub fn is_cached_in(&self, tree_root: &Hash) -> bool {
        self.proof.iter().any(|proof| proof.summary.has_records && proof.tree_root == *tree_root)
    }

    /// Returns whether the cached segments are those of the newest version that the reader knew.
    pub(crate) fn is_fully_cached(&self) -> bool {
        self.proof.iter().any(|proof| proof.summary.has_records)
    }

    pub(crate) fn build_omissions(&self) -> Omissions {
        Omissions {
            cached_proof: self.proof.as_ref().map(|proof| proof.summary),
            cached_records: self.cached_leaves.as_deref().map(compute_subtree_hash),
            ..Omissions::default()
        }
    }

    /// Adds the known siblings to `data` if they complete its proof. The result is still unverified.
    pub(crate) fn restore_proof(&self, data: &mut RangeData) {
        if let Some(KnownProof { siblings, left_count, .. }) = &self.proof
            && data.siblings.len() + siblings.len() == self.range.count_siblings()
        {
            let (left, right) = siblings.split_at(*left_count);
            data.siblings = [left, &data.siblings, right].concat();
        }
    }
}
