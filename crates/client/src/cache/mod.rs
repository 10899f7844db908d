//! The verified tree nodes and the plaintext that a client has read or written.
//!
//! Every entry is tied to a hash, so the cache says nothing about freshness. A read still finds the
//! latest root, and the cache spares it what that root's tree has in common with earlier ones.

mod segments;
mod tree;

use parking_lot::{Mutex, MutexGuard};
use truckee_format::{
    Change, Encoding, FileId, Hash, NodeId, Root, SegmentRange, TREE_HEIGHT, list_siblings,
};
use truckee_protocol::CachedProof;
use truckee_protocol::PartialTreeProof;
use truckee_quorum::{KnownProof, RangeQuery};

pub(crate) use self::segments::CachedSegments;
use self::segments::SegmentCache;
use self::tree::TreeCache;

/// The default memory of a client's cache. A quarter of it holds tree nodes.
pub const DEFAULT_CACHE_BYTES: usize = 32 << 20;
/// The most memory of a client's cache. A larger setting counts as this.
pub const MAX_CACHE_BYTES: usize = 64 << 30;
/// A longer range is part of a transfer, which would only evict what small reads use.
const MAX_RANGE_BYTES: usize = 256 << 10;

/// The cache of all files of one client. The caller checks that its read key is the file's.
pub(crate) struct ReadCache(Mutex<State>);

struct State {
    is_enabled: bool,
    tree: TreeCache,
    segments: SegmentCache,
}

/// An unaligned read spans one more segment.
fn is_cacheable(encoding: &Encoding, range: SegmentRange) -> bool {
    range.count_segments() as usize <= MAX_RANGE_BYTES / encoding.segment_bytes() + 1
}

fn list_leaves(first_segment: u64, hashes: &[Hash]) -> Vec<Change> {
    let nodes = (first_segment..).map(NodeId::from_segment);
    nodes.zip(hashes).map(|(node, hash)| Change { node, hash: *hash }).collect()
}

impl State {
    fn new(capacity_bytes: usize) -> Self {
        let capacity_bytes = capacity_bytes.min(MAX_CACHE_BYTES);
        let (tree, segments) =
            (TreeCache::new(capacity_bytes / 4), SegmentCache::new(capacity_bytes / 4 * 3));
        Self { is_enabled: capacity_bytes > 0, tree, segments }
    }
}

impl Default for ReadCache {
    fn default() -> Self {
        Self(Mutex::new(State::new(DEFAULT_CACHE_BYTES)))
    }
}

impl ReadCache {
    /// Also empties the cache.
    pub(crate) fn set_capacity(&self, capacity_bytes: usize) {
        *self.0.lock() = State::new(capacity_bytes);
    }

    fn lock_if_enabled(&self) -> Option<MutexGuard<'_, State>> {
        Some(self.0.lock()).filter(|state| state.is_enabled)
    }

    /// Describes what the cache has of `range`, given the newest known `root`. The segments are the
    /// range's contents if a collector of the query says that it is cached.
    pub(crate) fn build_query(
        &self,
        root: Option<&Root>,
        range: SegmentRange,
    ) -> (RangeQuery, CachedSegments) {
        let root = root.filter(|root| is_cacheable(&root.encoding, range));
        let Some((root, mut state)) = root.zip(self.lock_if_enabled()) else {
            return (range.into(), CachedSegments::default());
        };
        let mut known = state.tree.find_proof(root, range);
        let (cached_leaves, segments) =
            state.segments.find_segments(root.file_id, range.start, &known.leaves).unzip();
        drop(state);
        known.siblings.retain(|(node, _)| node.level >= known.level);
        let has_records = cached_leaves.is_some() && known.leaves.iter().all(Option::is_some);
        let proof = KnownProof {
            summary: CachedProof { version: root.version, level: known.level, has_records },
            tree_root: root.tree_root,
            siblings: known.siblings.iter().map(|(_, hash)| *hash).collect(),
            left_count: known
                .siblings
                .partition_point(|(node, _)| node.get_segments().end <= range.start),
        };
        (
            RangeQuery { range, proof: Some(proof), cached_leaves, asks_spare_share: false },
            segments.unwrap_or_default(),
        )
    }

    /// Returns what the cache has of the proof of `changes` in the tree with `tree_root`.
    pub(crate) fn find_tree_proof(
        &self,
        file_id: &FileId,
        tree_root: Hash,
        mut changes: &[Change],
    ) -> PartialTreeProof {
        let Some(mut state) = self.lock_if_enabled() else {
            return PartialTreeProof::build_empty();
        };
        let mut proof = PartialTreeProof::default();
        proof.known.siblings.reserve(2 * usize::from(TREE_HEIGHT));
        state.tree.prove_changes(
            file_id,
            (NodeId::ROOT, tree_root),
            None,
            &mut changes,
            &mut proof,
        );
        proof
    }

    /// Records the tree that has the ascending `subtrees`, and `siblings` around them.
    pub(crate) fn record_tree(&self, file_id: &FileId, subtrees: Vec<Change>, siblings: &[Hash]) {
        self.insert_tree(file_id, subtrees, siblings, None);
    }

    /// Like [`Self::record_tree`], but it replaces no node of the tree with `kept_tree_root`.
    fn insert_tree(
        &self,
        file_id: &FileId,
        mut subtrees: Vec<Change>,
        siblings: &[Hash],
        kept_tree_root: Option<Hash>,
    ) {
        let Some(mut state) = self.lock_if_enabled() else { return };
        let nodes = list_siblings(subtrees.iter().map(|subtree| subtree.node));
        subtrees.extend(
            nodes.into_iter().zip(siblings).map(|(node, hash)| Change { node, hash: *hash }),
        );
        subtrees.sort_by_key(|subtree| subtree.node.get_segments().start);
        state.tree.insert_nodes(file_id, (NodeId::ROOT, kept_tree_root), &mut &subtrees[..]);
    }

    /// Records the `plaintext` that a read of `range` has decrypted, and the proof that verified it.
    /// If a commit has overtaken the read, the nodes of `newest_tree_root` stay cached.
    pub(crate) fn record_read(
        &self,
        (root, newest_tree_root): (&Root, Option<Hash>),
        range: SegmentRange,
        (leaves, siblings): (&[Hash], &[Hash]),
        plaintext: &[u8],
    ) {
        if is_cacheable(&root.encoding, range)
            && let Some(mut state) = self.lock_if_enabled()
        {
            if state.segments.admit_read(root.file_id, range.start, plaintext.len()) {
                state.segments.insert_segments(root.file_id, range.start, leaves, plaintext);
            }
            drop(state);
            let kept_tree_root = newest_tree_root.filter(|hash| *hash != root.tree_root);
            self.insert_tree(
                &root.file_id,
                list_leaves(range.start, leaves),
                siblings,
                kept_tree_root,
            );
        }
    }

    /// Records that `plaintext` was encoded into `leaves` for `range`. Of a long range it keeps the last
    /// segment, which an append rewrites.
    pub(crate) fn record_encoding(
        &self,
        file_id: FileId,
        encoding: &Encoding,
        range: SegmentRange,
        leaves: &[Hash],
        plaintext: &[u8],
    ) {
        let Some(mut state) = self.lock_if_enabled() else { return };
        let skipped_count = if is_cacheable(encoding, range) { 0 } else { leaves.len() - 1 };
        let (first_segment, leaves) =
            (range.start + skipped_count as u64, &leaves[skipped_count..]);
        let plaintext = &plaintext[skipped_count * encoding.segment_bytes()..];
        state.segments.insert_segments(file_id, first_segment, leaves, plaintext);
        let mut subtrees = &list_leaves(first_segment, leaves)[..];
        for node in SegmentRange::new(first_segment, range.end).list_covering_nodes() {
            state.tree.insert_nodes(&file_id, (node, None), &mut subtrees);
        }
    }
}
