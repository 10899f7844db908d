//! The hash tree nodes that a client has seen.

use lru::LruCache;
use truckee_format::{Change, FileId, Hash, NodeId, Root, SegmentRange, hash_children};
use truckee_protocol::PartialTreeProof;

/// The tree levels in one entry. A path from the root then takes 8 lookups instead of 30.
const BLOCK_HEIGHT: u8 = 4;
/// The memory of one entry, with its key and its links.
const ENTRY_BYTES: usize = size_of::<Block>() + 96;

#[derive(Clone, Copy)]
struct Branch {
    hash: Hash,
    children: [Hash; 2],
}

/// The branches of one subtree, in heap order.
type Block = [Branch; (1 << BLOCK_HEIGHT) - 1];

/// Files may collide in their prefix, which costs only hits.
type BlockKey = (u64, NodeId);

/// Returns the key of the block with `node`, which is no leaf, and the node's index in it.
fn locate_node(file_id: &FileId, node: NodeId) -> (BlockKey, usize) {
    let level = node.level.next_multiple_of(BLOCK_HEIGHT);
    let row_length = 1 << (level - node.level);
    let prefix = u64::from_le_bytes(*file_id.0.0.first_chunk().expect("a file id has 32 bytes"));
    let top = NodeId { level, index: node.index / row_length };
    ((prefix, top), (row_length - 1 + node.index % row_length) as usize)
}

/// Returns `block_index` if the children of `node` are in the same block.
fn inherit_block(node: NodeId, block_index: usize) -> Option<usize> {
    (node.level % BLOCK_HEIGHT != 1).then_some(block_index)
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
/// A branch's hash is computed from its children, and it is used only where its parent has that hash.
/// So none is ever stale, a reused block needs no clearing, and an edit invalidates only its own path.
pub(super) struct TreeCache {
    block_indexes: LruCache<BlockKey, usize>,
    blocks: Vec<Block>,
    max_block_count: usize,
}

impl TreeCache {
    pub(super) fn new(capacity_bytes: usize) -> Self {
        let max_block_count = capacity_bytes / ENTRY_BYTES;
        Self { block_indexes: LruCache::unbounded(), blocks: Vec::new(), max_block_count }
    }

    fn find_or_add_block(&mut self, key: BlockKey) -> usize {
        if let Some(block_index) = self.block_indexes.get(&key) {
            return *block_index;
        }
        let is_full = self.blocks.len() >= self.max_block_count;
        let evicted = if is_full { self.block_indexes.pop_lru() } else { None };
        let block_index = evicted.map_or(self.blocks.len(), |(_, block_index)| block_index);
        if evicted.is_none() {
            self.blocks.push([Branch { hash: Hash::HOLE, children: [Hash::HOLE; 2] }; _]);
        }
        self.block_indexes.put(key, block_index);
        block_index
    }

    /// Records the nodes from `node` down to the next of the ascending `subtrees`, which must cover it.
    /// They replace no cached node of the tree in which `node` has `kept_hash`.
    pub(super) fn insert_nodes(
        &mut self,
        file_id: &FileId,
        (node, kept_hash): (NodeId, Option<Hash>),
        subtrees: &mut &[Change],
    ) {
        self.insert_subtree(file_id, (node, kept_hash), None, subtrees);
    }

    /// Returns the hash of `node`. `block_index` is its block, if the caller has found that.
    fn insert_subtree(
        &mut self,
        file_id: &FileId,
        (node, kept_hash): (NodeId, Option<Hash>),
        block_index: Option<usize>,
        subtrees: &mut &[Change],
    ) -> Hash {
        if let [first, rest @ ..] = *subtrees
            && first.node == node
        {
            *subtrees = rest;
            return first.hash;
        }
        let (key, branch_index) = locate_node(file_id, node);
        let block_index = block_index.unwrap_or_else(|| self.find_or_add_block(key));
        let child_block = inherit_block(node, block_index);
        let branch = &self.blocks[block_index][branch_index];
        let kept_children = (Some(branch.hash) == kept_hash).then_some(branch.children);
        let children = [0, 1].map(|side| {
            let child = (node.get_children()[side], kept_children.map(|hashes| hashes[side]));
            self.insert_subtree(file_id, child, child_block, subtrees)
        });
        let branch = &mut self.blocks[block_index][branch_index];
        if branch.children == children {
            return branch.hash;
        }
        let hash = hash_children(&children[0], &children[1]);
        if kept_children.is_none() {
            *branch = Branch { hash, children };
        }
        hash
    }

    pub(super) fn find_proof(&mut self, root: &Root, range: SegmentRange) -> PartialProof {
        let mut proof = PartialProof {
            siblings: Vec::with_capacity(range.count_siblings()),
            level: 0,
            leaves: Vec::with_capacity(range.count_segments() as usize),
        };
        self.collect_proof(
            &root.file_id,
            (NodeId::ROOT, Some(root.tree_root)),
            None,
            range,
            &mut proof,
        );
        proof
    }

    /// Adds to `proof` what is known under `node` of `range` and its siblings.
    fn collect_proof(
        &mut self,
        file_id: &FileId,
        (node, hash): (NodeId, Option<Hash>),
        block_index: Option<usize>,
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
            let found = hash.and_then(|hash| self.find_children(file_id, node, hash, block_index));
            let (children, child_block) = found.unzip();
            for (side, child) in node.get_children().into_iter().enumerate() {
                let child = (child, children.map(|hashes| hashes[side]));
                self.collect_proof(file_id, child, child_block.flatten(), range, proof);
            }
        }
    }

    /// Adds the hashes under `node` of the ascending `changes` and of their siblings to `proof`, and
    /// removes those changes.
    pub(super) fn prove_changes(
        &mut self,
        file_id: &FileId,
        (node, hash): (NodeId, Hash),
        block_index: Option<usize>,
        changes: &mut &[Change],
        proof: &mut PartialTreeProof,
    ) {
        let is_below = |change: &Change| change.node.get_segments().start < node.get_segments().end;
        match changes.split_first() {
            Some((change, rest)) if change.node == node => {
                proof.known.replaced.push(hash);
                *changes = rest;
            }
            Some((change, _)) if is_below(change) => {
                let Some((hashes, child_block)) =
                    self.find_children(file_id, node, hash, block_index)
                else {
                    proof.missing_subtrees.push(node);
                    *changes = &changes[changes.partition_point(is_below)..];
                    return;
                };
                for child in node.get_children().into_iter().zip(hashes) {
                    self.prove_changes(file_id, child, child_block, changes, proof);
                }
            }
            _ => proof.known.siblings.push(hash),
        }
    }

    /// Returns the hashes of the children of `node`, and their block if it is the same.
    fn find_children(
        &mut self,
        file_id: &FileId,
        node: NodeId,
        hash: Hash,
        block_index: Option<usize>,
    ) -> Option<([Hash; 2], Option<usize>)> {
        if hash.is_hole() {
            return Some(([Hash::HOLE; 2], None));
        }
        let (key, branch_index) = locate_node(file_id, node);
        let block_index = block_index.or_else(|| self.block_indexes.get(&key).copied())?;
        let branch = &self.blocks[block_index][branch_index];
        (branch.hash == hash).then(|| (branch.children, inherit_block(node, block_index)))
    }
}
