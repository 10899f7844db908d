//! Runs of records, as writers send them and as shares return them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Blob, Encoding, Hash, SEGMENT_LIMIT, SegmentRange, ShareIndex, StagingId, Version,
    compute_changes, compute_segment_hashes, fold_tree,
};

/// One share's records of consecutive segments.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordRun {
    /// The index of the first record's segment.
    pub first_segment: u64,
    /// The concatenated records.
    pub records: Blob,
}

impl RecordRun {
    /// Returns the run's segments, or `None` if it has a partial record or leaves the tree.
    pub fn get_segments(&self, encoding: &Encoding) -> Option<SegmentRange> {
        let count = self.records.len() / encoding.record_bytes();
        let end = self.first_segment.checked_add(count as u64)?;
        (count * encoding.record_bytes() == self.records.len() && end <= SEGMENT_LIMIT)
            .then_some(SegmentRange { start: self.first_segment, end })
    }
}

/// Where a share finds its records for a proposal.
///
/// A change that a run touches is built from the runs, with holes between them. Any other change
/// that is not a hole is taken from the staging.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payload {
    /// Records that were streamed earlier.
    pub staging: Option<StagingId>,
    /// Inline records, ascending and disjoint.
    pub runs: Vec<RecordRun>,
}

impl Payload {
    /// Returns the length of the inline records.
    pub fn count_record_bytes(&self) -> usize {
        self.runs.iter().map(|run| run.records.len()).sum()
    }
}

/// Which of a share's trees a read addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum View {
    /// A committed version.
    Version(Version),
    /// The applied version plus the accepted proposal with this digest.
    Accepted(Hash),
    /// The records that an upload has sent so far, and holes elsewhere.
    Staged(StagingId),
    /// A version in the file's retained list. A plain reader may not address it.
    Retained(Version),
}

/// One share's answer for a range of segments.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RangeData {
    /// The segment hash of each segment in the range.
    pub leaves: Vec<Hash>,
    /// The hashes at `list_siblings(range.list_covering_nodes())`.
    pub siblings: Vec<Hash>,
    /// The concatenated records of the segments that are not holes.
    pub records: Blob,
}

impl RangeData {
    /// Returns whether `leaves` are the segment hashes of `range` in the tree with `tree_root`.
    pub fn proves_leaves(&self, range: SegmentRange, tree_root: &Hash) -> bool {
        self.leaves.len() as u64 == range.count_segments()
            && (range.is_empty() || self.siblings.len() == range.count_siblings())
            && fold_tree(&compute_changes(range.start, &self.leaves), &self.siblings)
                == Some(*tree_root)
    }

    /// Returns the segment hashes that the records of the share `index` yield, with the holes of
    /// `leaves`. Returns `None` if the leaves or the records have the wrong length for `range`.
    pub fn compute_leaves(
        &self,
        encoding: &Encoding,
        index: ShareIndex,
        range: SegmentRange,
    ) -> Option<Vec<Hash>> {
        if self.leaves.len() as u64 != range.count_segments() {
            return None;
        }
        let (mut computed, mut remaining) =
            (Vec::with_capacity(self.leaves.len()), &self.records[..]);
        for run in self.leaves.chunk_by(|first, second| first.is_hole() == second.is_hole()) {
            if run[0].is_hole() {
                computed.extend(run);
            } else {
                let records = remaining.split_off(..run.len() * encoding.record_bytes())?;
                let first_segment = range.start + computed.len() as u64;
                computed.extend(compute_segment_hashes(encoding, index, first_segment, records));
            }
        }
        remaining.is_empty().then_some(computed)
    }
}
