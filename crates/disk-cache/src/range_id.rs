//! Names a range of a trusted tree, and checks untrusted data against it.

use truckee_format::{
    Encoding, FileId, Hash, SegmentRange, compute_changes, compute_source_hashes, fold_tree,
};
use truckee_protocol::{DecodableRun, ProvenRange, ShareSet};
use truckee_quorum::{RemoteFile, TreeSource};

/// Names one range of one tree.
#[derive(Clone, Copy, Debug)]
pub struct RangeId {
    /// The file.
    pub file_id: FileId,
    /// Its coding parameters.
    pub encoding: Encoding,
    /// The trusted root hash.
    pub tree_root: Hash,
    /// The segments. They are at least one, and fit one request.
    pub range: SegmentRange,
}

impl RangeId {
    /// Names `range` in the tree of `source`.
    pub fn new(remote: &RemoteFile, source: &TreeSource, range: SegmentRange) -> Self {
        let (file_id, encoding) = (remote.get_file_id(), remote.get_encoding());
        Self { file_id, encoding, tree_root: source.tree_root, range }
    }

    /// Returns the hash of each segment of the untrusted `run` on which its k shares agree, or `None` if
    /// `run` is malformed.
    pub(crate) fn hash_run(&self, run: &DecodableRun) -> Option<Vec<Option<Hash>>> {
        let (encoding, segment_count) = (&self.encoding, run.segments.count_segments() as usize);
        let sources = run.get_sources();
        let valid_sources = sources.iter().filter(|(index, records)| {
            index.as_usize() < encoding.total_shares()
                && records.len() == segment_count * encoding.record_bytes()
        });
        let shares = ShareSet::from_iter(valid_sources.map(|(index, _)| *index));
        if [sources.len(), shares.count_shares()] != [encoding.needed_shares(); 2] {
            return None;
        }
        let hashes = compute_source_hashes(encoding, run.segments.start, &sources);
        let find_common_hash = |offset: usize| {
            let hash = hashes[offset];
            hashes[offset..].iter().step_by(segment_count).all(|it| *it == hash).then_some(hash)
        };
        Some((0..segment_count).map(find_common_hash).collect())
    }

    /// Returns whether the untrusted `proven` is this range: with all records if `has_records`, else with none.
    pub fn verify_range(&self, proven: &ProvenRange, has_records: bool) -> bool {
        let ProvenRange { range, leaves, siblings, runs } = proven;
        let is_valid_run = |run: &DecodableRun| {
            range.intersect(run.segments) == Some(run.segments)
                && self.hash_run(run).is_some_and(|hashes| {
                    let expected = &leaves[(run.segments.start - range.start) as usize..];
                    hashes.iter().zip(expected).all(|(hash, leaf)| *hash == Some(*leaf))
                })
        };
        let record_count: u64 = runs.iter().map(|run| run.segments.count_segments()).sum();
        *range == self.range
            && leaves.len() as u64 == range.count_segments()
            && fold_tree(&compute_changes(range.start, leaves), siblings) == Some(self.tree_root)
            && record_count
                == leaves.iter().filter(|leaf| has_records && !leaf.is_hole()).count() as u64
            && runs.is_sorted_by(|first, second| first.segments.end <= second.segments.start)
            && runs.iter().all(is_valid_run)
    }
}
