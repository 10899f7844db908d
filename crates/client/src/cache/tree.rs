//! The hash tree nodes that a client has seen.

use std::num::NonZeroUsize;

use lru::LruCache;
use truckee_format::{Change, FileId, Hash, NodeId, Root, SegmentRange, hash_children};

/// The memory of one node, with its key and its links in the cache.
const NODE_BYTES: usize = 176;

struct Branch {
    hash: Hash,
    children: [Hash; 2],
}

/// Files may collide in their prefix, which costs only hits.
type NodeKey = (u64, NodeId);

fn build_key(file_id: &FileId, node: NodeId) -> NodeKey {
    (u64::from_le_bytes(*file_id.0.0.first_chunk().expect("a file id has 32 bytes")), node)
}

/// What the cache has of one tree around a range.
pub(super) struct PartialProof {
    /// The known siblings, in ascending order of their segments.
    pub(super) siblings: Vec<(NodeId, Hash)>,
    /// Every sibling of this level and above is known.
    pub(super) level: u8,
    /// The known hashes of the range's segments.
    pub(super) leaves: Vec<Option<Hash>>,
}

/// The last seen content of each position in a file's tree.
///
/// An entry's hash is computed from its children, and it is used only where its parent has that hash.
/// So no entry is ever stale, and an edit invalidates only the nodes above its range.
pub(super) struct TreeCache(LruCache<NodeKey, Branch>);

impl TreeCache {
    pub(super) fn new() -> Self {
        Self(LruCache::unbounded())
    }

    /// A full cache reuses the allocation of the node that it evicts.
    pub(super) fn set_capacity(&mut self, capacity_bytes: usize) {
        self.0.resize(NonZeroUsize::MIN.saturating_add(capacity_bytes / NODE_BYTES));
    }

    /// Records the nodes from `node` down to the next of the ascending `subtrees`, which must cover it.
    /// Returns its hash.
    pub(super) fn insert_nodes(
        &mut self,
        file_id: &FileId,
        node: NodeId,
        subtrees: &mut &[Change],
    ) -> Hash {
        if let [first, rest @ ..] = *subtrees
            && first.node == node
        {
            *subtrees = rest;
            return first.hash;
        }
        let children = node.get_children().map(|child| self.insert_nodes(file_id, child, subtrees));
        let hash = hash_children(&children[0], &children[1]);
        if !hash.is_hole() {
            self.0.put(build_key(file_id, node), Branch { hash, children });
        }
        hash
    }

    pub(super) fn find_proof(&mut self, root: &Root, range: SegmentRange) -> PartialProof {
        let mut proof = PartialProof {
            siblings: Vec::with_capacity(range.count_siblings()),
            level: 0,
            leaves: Vec::with_capacity(range.count_segments() as usize),
        };
        self.collect_proof(&root.file_id, NodeId::ROOT, Some(root.tree_root), range, &mut proof);
        proof
    }

    /// Adds to `proof` what is known under `node` of `range` and its siblings.
    fn collect_proof(
        &mut self,
        file_id: &FileId,
        node: NodeId,
        hash: Option<Hash>,
        range: SegmentRange,
        proof: &mut PartialProof,
    ) {
        if node.get_segments().intersect(range).is_none() {
            match hash {
                Some(hash) => proof.siblings.push((node, hash)),
                None => proof.level = proof.level.max(node.level + 1),
            }
        } else if node.level == 0 {
            proof.leaves.push(hash);
        } else {
            let children = hash.and_then(|hash| self.find_children(file_id, node, hash));
            for (side, child) in node.get_children().into_iter().enumerate() {
                self.collect_proof(
                    file_id,
                    child,
                    children.map(|hashes| hashes[side]),
                    range,
                    proof,
                );
            }
        }
    }

    fn find_children(&mut self, file_id: &FileId, node: NodeId, hash: Hash) -> Option<[Hash; 2]> {
        if hash.is_hole() {
            return Some([Hash::HOLE; 2]);
        }
        let branch = self.0.get(&build_key(file_id, node))?;
        (branch.hash == hash).then_some(branch.children)
    }
}
