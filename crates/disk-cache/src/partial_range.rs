//! Assembles one range of one tree from the disk, a site cache and the servers.

use truckee_format::{
    Blob, Change, Hash, NodeId, SegmentRange, compute_subtree_hash, list_siblings,
};
use truckee_protocol::{DecodableRun, ProvenRange};
use truckee_quorum::{FetchError, RemoteFile, TreeSource};

use crate::RangeId;
use crate::tree::{Branches, compute_branch_index, compute_branches};

/// After an edit, stored segments are compared in subtrees of this level. With 4 KiB segments, that takes
/// 0.2% of a range's size, and a changed subtree has 32 KiB.
const COMPARISON_LEVEL: u8 = 3;
/// Fewer stored bytes are not worth the round trip of a comparison.
const MIN_COMPARED_BYTES: usize = 64 << 10;
/// More gaps are fetched as one range.
const MAX_GAP_COUNT: usize = 8;

/// What a [`PartialRange`] has gained since it was loaded.
#[derive(Default)]
pub(crate) struct Additions {
    pub(crate) branches: Branches,
    pub(crate) runs: Vec<DecodableRun>,
}

/// The known parts of a range. Its hashes are proven, and a record counts once it matches its leaf.
pub struct PartialRange {
    pub(crate) id: RangeId,
    leaves: Vec<Option<Hash>>,
    siblings: Vec<(NodeId, Option<Hash>)>,
    /// For each segment, the hash that its records yield and their index in `runs`.
    candidates: Vec<Option<(Hash, usize)>>,
    runs: Vec<DecodableRun>,
    pub(crate) additions: Additions,
}

fn list_leaves(first_segment: u64, hashes: &[Hash]) -> impl Iterator<Item = Change> {
    (first_segment..)
        .zip(hashes)
        .map(|(index, &hash)| Change { node: NodeId::from_segment(index), hash })
}

impl PartialRange {
    /// Starts with nothing known.
    pub fn new(id: RangeId) -> Self {
        let segment_count = id.range.count_segments() as usize;
        let siblings = list_siblings(id.range.iterate_covering_nodes());
        Self {
            id,
            leaves: vec![None; segment_count],
            siblings: siblings.into_iter().map(|node| (node, None)).collect(),
            candidates: vec![None; segment_count],
            runs: Vec::new(),
            additions: Additions::default(),
        }
    }

    fn get_offset(&self, segment: u64) -> usize {
        (segment - self.id.range.start) as usize
    }

    /// Descends from `node`, whose proven hash is `hash`. `find_children` returns only proven hashes.
    pub(crate) fn add_subtree(
        &mut self,
        node: NodeId,
        hash: Hash,
        find_children: &mut impl FnMut(NodeId, Hash) -> Option<[Hash; 2]>,
    ) {
        if node.get_segments().intersect(self.id.range).is_none() {
            self.siblings.iter_mut().filter(|it| it.0 == node).for_each(|it| it.1 = Some(hash));
        } else if node.level == 0 {
            let offset = self.get_offset(node.index);
            self.leaves[offset] = Some(hash);
        } else {
            let hashes = if hash.is_hole() { Some([hash; 2]) } else { find_children(node, hash) };
            for (child, hash) in node.get_children().into_iter().zip(hashes.into_iter().flatten()) {
                self.add_subtree(child, hash, find_children);
            }
        }
    }

    fn add_verified_proof(&mut self, subtrees: Vec<Change>, siblings: &[Hash]) {
        let mut branches = compute_branches(subtrees, siblings);
        let mut find_children = |node, _| Some(branches.get(&compute_branch_index(node))?.children);
        self.add_subtree(NodeId::ROOT, self.id.tree_root, &mut find_children);
        self.additions.branches.append(&mut branches);
    }

    fn add_run(&mut self, run: DecodableRun, hashes: impl IntoIterator<Item = Option<Hash>>) {
        let SegmentRange { start, end } = self.id.range;
        for (segment, hash) in (run.segments.start..run.segments.end).zip(hashes) {
            if let Some(hash) = hash.filter(|_| (start..end).contains(&segment)) {
                self.candidates[(segment - start) as usize] = Some((hash, self.runs.len()));
            }
        }
        self.runs.push(run);
    }

    /// Adds `run`, which may be damaged or of another version.
    pub(crate) fn add_stored_run(&mut self, run: DecodableRun) {
        if let Some(hashes) = self.id.hash_run(&run) {
            self.add_run(run, hashes);
        }
    }

    /// Adds a `piece` of the same tree that is already verified. It may extend past the range.
    pub fn add_verified_piece(&mut self, piece: &ProvenRange) {
        let leaves = list_leaves(piece.range.start, &piece.leaves).collect();
        self.add_verified_proof(leaves, &piece.siblings);
        for run in &piece.runs {
            let hashes = &piece.leaves[(run.segments.start - piece.range.start) as usize..];
            self.add_run(run.clone(), hashes.iter().copied().map(Some));
        }
        self.additions.runs.extend_from_slice(&piece.runs);
    }

    /// Returns whether many stored segments lack only their proof, as after an edit.
    pub fn needs_comparison(&self) -> bool {
        let segments = self.leaves.iter().zip(&self.candidates);
        let unproven = segments.filter(|(leaf, candidate)| leaf.is_none() && candidate.is_some());
        unproven.count() * self.id.encoding.segment_bytes() >= MIN_COMPARED_BYTES
    }

    /// Fetches subtree hashes from one server, which prove the stored segments that have not changed.
    pub async fn compare_with_server(
        &mut self,
        remote: &RemoteFile,
        source: &TreeSource,
    ) -> Result<(), FetchError> {
        let changes: Vec<_> = (self.id.range.iterate_covering_nodes())
            .flat_map(|node| node.list_descendants(node.level.saturating_sub(COMPARISON_LEVEL)))
            .map(|node| Change { node, hash: Hash::HOLE })
            .collect();
        let proof = remote.fetch_proof(source, &changes).await?;
        let stored_leaves: Vec<_> =
            self.candidates.iter().map(|it| it.map_or(Hash::HOLE, |(hash, _)| hash)).collect();
        let mut subtrees = Vec::new();
        for (Change { node, .. }, hash) in changes.into_iter().zip(proof.replaced) {
            let start = node.get_segments().start;
            let leaves = &stored_leaves[self.get_offset(start)..][..1 << node.level];
            match compute_subtree_hash(leaves) == hash {
                true => subtrees.extend(list_leaves(start, leaves)),
                false => subtrees.push(Change { node, hash }),
            }
        }
        self.add_verified_proof(subtrees, &proof.siblings);
        Ok(())
    }

    /// Returns the index of the run with the proven records at `offset`, or `Some(None)` for a hole.
    fn find_run(&self, offset: usize) -> Option<Option<usize>> {
        match (self.leaves[offset]?, self.candidates[offset]) {
            (Hash::HOLE, _) => Some(None),
            (leaf, Some((hash, run_index))) if hash == leaf => Some(Some(run_index)),
            _ => None,
        }
    }

    /// Splits the range wherever the result of [`Self::find_run`] changes.
    fn group_segments(&self) -> Vec<(SegmentRange, Option<Option<usize>>)> {
        let states = (0..self.leaves.len()).map(|offset| self.find_run(offset));
        let states = Vec::from_iter((self.id.range.start..).zip(states));
        let groups = states.chunk_by(|first, second| first.1 == second.1);
        groups.map(|it| (SegmentRange::new(it[0].0, it[0].0 + it.len() as u64), it[0].1)).collect()
    }

    /// Returns the ranges whose pieces complete this one.
    pub fn list_gaps(&self) -> Vec<SegmentRange> {
        let groups = self.group_segments().into_iter();
        let gaps = Vec::from_iter(groups.filter(|(_, state)| state.is_none()).map(|(gap, _)| gap));
        match gaps.len() > MAX_GAP_COUNT {
            true => vec![SegmentRange::new(gaps[0].start, gaps[gaps.len() - 1].end)],
            false => gaps,
        }
    }

    /// Returns the whole range, or `None` while it has a gap.
    pub fn build_result(&self) -> Option<ProvenRange> {
        let (record_bytes, mut runs) = (self.id.encoding.record_bytes(), Vec::new());
        for (segments, state) in self.group_segments() {
            let Some(run) = state?.map(|run_index| &self.runs[run_index]) else { continue };
            let [start, end] = [segments.start, segments.end]
                .map(|segment| (segment - run.segments.start) as usize * record_bytes);
            let records =
                run.records.iter().map(|(index, it)| (*index, Blob(it.0.slice(start..end))));
            runs.push(DecodableRun { segments, records: records.collect() });
        }
        Some(ProvenRange {
            range: self.id.range,
            leaves: self.leaves.iter().copied().collect::<Option<_>>()?,
            siblings: self.siblings.iter().map(|(_, hash)| *hash).collect::<Option<_>>()?,
            runs,
        })
    }
}
