//! Verifies shares' answers for a range until each segment has k sound records.

use bytes::Bytes;
use truckee_format::{
    Blob, Encoding, Hash, RangeData, SegmentRange, ShareIndex, compute_source_hashes,
};
use truckee_protocol::{DecodableRun, Omissions, ProvenRange, ShareSet};

use crate::RangeQuery;

/// A run whose records are verified.
pub type VerifiedRun = DecodableRun;

/// The verified contents of a range: ascending runs, with holes between them.
pub type VerifiedRange = Vec<VerifiedRun>;

struct Source {
    index: ShareIndex,
    records: Bytes,
    /// For each segment of the range, the position of its record, if that record is sound.
    positions: Vec<Option<usize>>,
}

/// Collects answers for one range of one tree.
///
/// An answer from another version helps for each segment that the two versions have in common.
pub struct RangeCollector {
    encoding: Encoding,
    query: RangeQuery,
    tree_root: Hash,
    /// Other trees that are known to have the same segments in the range.
    equivalent_trees: Vec<Hash>,
    /// The range's segment hashes, once some answer has proved them.
    leaves: Option<Vec<Hash>>,
    /// The siblings that proved them.
    siblings: Vec<Hash>,
    unchecked: Vec<(ShareIndex, RangeData)>,
    sources: Vec<Source>,
    /// The result, if the caller has supplied it.
    supplied_runs: Option<VerifiedRange>,
    is_cached: bool,
    missing_count: usize,
    complete_shares: ShareSet,
    corrupt_shares: ShareSet,
    /// The shares whose proof or records are not those of the tree.
    mismatched_shares: ShareSet,
    /// The shares that claim the tree's root.
    pub(crate) current_shares: ShareSet,
}

impl RangeCollector {
    /// Starts collecting the range of `query` in the tree with `tree_root`.
    pub fn new(encoding: Encoding, query: impl Into<RangeQuery>, tree_root: Hash) -> Self {
        Self::with_equivalent_trees(encoding, query.into(), tree_root, Vec::new())
    }

    pub(crate) fn with_equivalent_trees(
        encoding: Encoding,
        query: RangeQuery,
        tree_root: Hash,
        equivalent_trees: Vec<Hash>,
    ) -> Self {
        let is_cached =
            equivalent_trees.iter().chain([&tree_root]).any(|tree| query.is_cached_in(tree));
        Self {
            encoding,
            query,
            is_cached,
            siblings: Vec::new(),
            tree_root,
            equivalent_trees,
            leaves: None,
            unchecked: Vec::new(),
            sources: Vec::new(),
            supplied_runs: None,
            missing_count: encoding.needed_shares(),
            complete_shares: ShareSet::default(),
            corrupt_shares: ShareSet::default(),
            mismatched_shares: ShareSet::default(),
            current_shares: ShareSet::default(),
        }
    }

    /// Returns whether the tree has the query's cached segments, so that no record is needed.
    pub fn is_cached(&self) -> bool {
        self.is_cached
    }

    /// Returns whether the query is for another tree, and no answer has supplied anything.
    pub fn has_outdated_query(&self) -> bool {
        let is_empty = !self.is_cached && self.leaves.is_none() && self.unchecked.is_empty();
        is_empty && self.query.proof.iter().any(|proof| proof.tree_root != self.tree_root)
    }

    /// Returns the range's segment hashes and their siblings, once some answer has proved them.
    pub fn get_proof(&self) -> Option<(&[Hash], &[Hash])> {
        Some((self.leaves.as_ref()?, &self.siblings))
    }

    /// Returns what further answers may leave out.
    pub(crate) fn build_omissions(&self) -> Omissions {
        match self.leaves {
            Some(_) => Omissions { omits_proof: true, ..Omissions::default() },
            None => self.query.build_omissions(),
        }
    }

    /// Returns the range.
    pub fn get_range(&self) -> SegmentRange {
        self.query.range
    }

    /// Returns how many more sound answers the range needs.
    pub fn count_missing_shares(&self) -> usize {
        match self.leaves {
            _ if self.is_cached => 0,
            Some(_) => self.missing_count,
            None => self.missing_count.saturating_sub(self.unchecked.len()).max(1),
        }
    }

    /// Returns the shares that have supplied a sound record for every segment.
    pub fn get_complete_shares(&self) -> ShareSet {
        self.complete_shares
    }

    /// Returns the shares whose records contradict their own segment hashes.
    pub fn get_corrupt_shares(&self) -> ShareSet {
        self.corrupt_shares
    }

    /// Returns the shares that claim the tree's root, and have answered from another tree.
    pub(crate) fn get_stale_shares(&self) -> ShareSet {
        self.mismatched_shares.intersection(self.current_shares)
    }

    /// Records that `provers` have answered, and that none of their proofs is valid.
    pub(crate) fn reject_provers(&mut self, provers: ShareSet) {
        self.mismatched_shares = self.mismatched_shares.union(provers);
    }

    /// Verifies one share's answer.
    pub fn add_answer(&mut self, index: ShareIndex, data: RangeData) {
        self.add_answers([(index, data)]);
    }

    /// Verifies several answers. For a short range that is faster than one at a time.
    pub fn add_answers(&mut self, answers: impl IntoIterator<Item = (ShareIndex, RangeData)>) {
        for (index, mut data) in answers {
            let cached_leaves =
                self.query.cached_leaves.as_ref().filter(|_| data.leaves.is_empty());
            if let Some(leaves) = cached_leaves {
                data.leaves.clone_from(leaves);
            }
            if self.leaves.is_none() {
                self.query.restore_proof(&mut data);
                let mut trees = [&self.tree_root].into_iter().chain(&self.equivalent_trees);
                if trees.any(|tree| data.proves_leaves(self.query.range, tree)) {
                    self.leaves = Some(data.leaves.clone());
                    self.siblings = std::mem::take(&mut data.siblings);
                    self.is_cached |= self.leaves == self.query.cached_leaves;
                }
            }
            if cached_leaves.is_none() {
                self.unchecked.push((index, data));
            }
        }
        let Some(leaves) = self.leaves.take_if(|_| !self.is_cached) else { return };
        let unchecked = std::mem::take(&mut self.unchecked);
        if self.are_answers_complete(&leaves, &unchecked) {
            for (index, data) in unchecked {
                let positions = (0..leaves.len()).map(Some).collect();
                self.complete_shares.insert(index);
                self.sources.push(Source { index, records: data.records.0, positions });
            }
        } else {
            for (index, data) in unchecked {
                self.check_records(&leaves, index, data);
            }
        }
        let sound_counts = (0..leaves.len())
            .filter(|offset| !leaves[*offset].is_hole())
            .map(|offset| self.list_sources(offset).count());
        let needed = self.encoding.needed_shares();
        self.missing_count = needed.saturating_sub(sound_counts.min().unwrap_or(needed));
        self.leaves = Some(leaves);
    }

    /// Returns whether each answer has a sound record for each of `leaves`, which is the usual
    /// case. All records share SIMD batches.
    fn are_answers_complete(&self, leaves: &[Hash], answers: &[(ShareIndex, RangeData)]) -> bool {
        let byte_count = leaves.len() * self.encoding.record_bytes();
        let is_plausible =
            |data: &RangeData| data.leaves == leaves && data.records.len() == byte_count;
        if leaves.is_empty() || !answers.iter().all(|(_, data)| is_plausible(data)) {
            return false;
        }
        let sources: Vec<_> =
            answers.iter().map(|(index, data)| (*index, &data.records[..])).collect();
        let computed = compute_source_hashes(&self.encoding, self.query.range.start, &sources);
        computed.chunks(leaves.len()).all(|hashes| hashes == leaves)
    }

    fn check_records(&mut self, leaves: &[Hash], index: ShareIndex, data: RangeData) {
        let Some(computed) = data.compute_leaves(&self.encoding, index, self.query.range) else {
            self.corrupt_shares.insert(index);
            return;
        };
        if computed != data.leaves {
            self.corrupt_shares.insert(index);
        }
        let mut positions = vec![None; leaves.len()];
        let records = computed.iter().enumerate().filter(|(_, hash)| !hash.is_hole());
        for (position, (offset, hash)) in records.enumerate() {
            positions[offset] = (*hash == leaves[offset]).then_some(position);
        }
        if positions.iter().zip(leaves).all(|(position, leaf)| position.is_some() || leaf.is_hole())
        {
            self.complete_shares.insert(index);
        } else {
            self.mismatched_shares.insert(index);
        }
        self.sources.push(Source { index, records: data.records.0, positions });
    }

    /// Iterates over the sources that have a sound record at `offset`, one for each share.
    fn list_sources(&self, offset: usize) -> impl Iterator<Item = (usize, usize)> {
        let mut seen = ShareSet::default();
        self.sources.iter().enumerate().filter_map(move |(source_index, source)| {
            let position = source.positions[offset].filter(|_| !seen.contains(source.index))?;
            seen.insert(source.index);
            Some((source_index, position))
        })
    }

    /// Completes the range with `proven`, which the caller has verified against the tree.
    pub fn set_verified_range(&mut self, proven: ProvenRange) {
        (self.leaves, self.siblings) = (Some(proven.leaves), proven.siblings);
        (self.supplied_runs, self.missing_count) = (Some(proven.runs), 0);
    }

    /// Like [`Self::build_result`], with the proof. It is also `None` if that may be another tree's.
    pub fn build_proven_range(&self) -> Option<ProvenRange> {
        let runs = self.build_result().filter(|_| self.equivalent_trees.is_empty())?;
        let (leaves, siblings) = (self.leaves.clone()?, self.siblings.clone());
        Some(ProvenRange { range: self.query.range, leaves, siblings, runs })
    }

    /// Returns the verified records, or `None` while shares are missing or if the range is cached.
    pub fn build_result(&self) -> Option<VerifiedRange> {
        if self.supplied_runs.is_some() {
            return self.supplied_runs.clone();
        }
        let leaves = self.leaves.as_ref().filter(|_| self.missing_count == 0)?;
        let record_bytes = self.encoding.record_bytes();
        let mut runs = Vec::new();
        let mut offset = 0;
        while offset < leaves.len() {
            if leaves[offset].is_hole() {
                offset += 1;
                continue;
            }
            let chosen: Vec<_> =
                self.list_sources(offset).take(self.encoding.needed_shares()).collect();
            let is_sound = |next: &usize| {
                chosen.iter().all(|(source, _)| self.sources[*source].positions[*next].is_some())
            };
            let length = (offset..leaves.len()).take_while(is_sound).count();
            let slice_records = |(source, position): &(usize, usize)| {
                let source = &self.sources[*source];
                (
                    source.index,
                    Blob(
                        source
                            .records
                            .slice(position * record_bytes..(position + length) * record_bytes),
                    ),
                )
            };
            let start = self.query.range.start + offset as u64;
            let segments = SegmentRange::new(start, start + length as u64);
            runs.push(VerifiedRun {
                segments,
                records: chosen.iter().map(slice_records).collect(),
            });
            offset += length;
        }
        Some(runs)
    }
}
