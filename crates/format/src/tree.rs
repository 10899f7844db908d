//! The sparse binary hash tree over a file's segment hashes.
//!
//! The tree has a fixed height, so a node keeps its address when the file grows or shrinks.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, hash_level};

/// The level of the root. Leaves are at level 0.
pub const TREE_HEIGHT: u8 = 30;
/// The number of leaves.
pub const SEGMENT_LIMIT: u64 = 1 << TREE_HEIGHT;

fn reject_input<T>(message: String) -> io::Result<T> {
    Err(io::Error::new(io::ErrorKind::InvalidData, message))
}

/// The segments `start..end`. Decoding rejects a reversed range and one that leaves the tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize)]
pub struct SegmentRange {
    /// The first segment index.
    pub start: u64,
    /// The segment index after the last.
    pub end: u64,
}

impl SegmentRange {
    /// Builds the range `start..end`.
    pub fn new(start: u64, end: u64) -> Self {
        debug_assert!(start <= end && end <= SEGMENT_LIMIT, "invalid range {start}..{end}");
        Self { start, end }
    }

    /// Returns the number of segments.
    #[inline]
    pub fn count_segments(&self) -> u64 {
        self.end - self.start
    }

    /// Returns whether the range has no segment.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }

    /// Returns the segments that both ranges contain, if there are any.
    #[inline]
    pub fn intersect(&self, other: Self) -> Option<Self> {
        let common = Self { start: self.start.max(other.start), end: self.end.min(other.end) };
        (!common.is_empty()).then_some(common)
    }

    /// Returns the fewest nodes that cover exactly this range, in ascending order.
    pub fn list_covering_nodes(&self) -> Vec<NodeId> {
        self.iterate_covering_nodes().collect()
    }

    /// Like [`Self::list_covering_nodes`], without an allocation.
    #[inline]
    pub fn iterate_covering_nodes(self) -> impl Iterator<Item = NodeId> {
        let Self { mut start, end } = self;
        std::iter::from_fn(move || {
            let level = start.trailing_zeros().min(end.checked_sub(start)?.checked_ilog2()?) as u8;
            let node = NodeId { level, index: start >> level };
            start += 1 << level;
            Some(node)
        })
    }

    /// Returns the number of hashes that prove this range, which is not empty.
    pub fn count_siblings(&self) -> usize {
        (self.start.count_ones() + (SEGMENT_LIMIT - self.end).count_ones()) as usize
    }

    /// Splits the range before each segment whose index is a multiple of `alignment`.
    pub fn split_at_multiples(self, alignment: u64) -> impl Iterator<Item = Self> {
        let aligned = Self { start: self.start - self.start % alignment, end: self.end };
        aligned.split_into_chunks(alignment).filter_map(move |chunk| chunk.intersect(self))
    }

    /// Splits the range into pieces of at most `max_count` segments.
    pub fn split_into_chunks(self, max_count: u64) -> impl Iterator<Item = Self> {
        (self.start..self.end)
            .step_by(max_count as usize)
            .map(move |start| Self { start, end: self.end.min(start.saturating_add(max_count)) })
    }
}

impl BorshDeserialize for SegmentRange {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (start, end) = <(u64, u64)>::deserialize_reader(reader)?;
        if start > end || end > SEGMENT_LIMIT {
            return reject_input(format!("invalid segment range {start}..{end}"));
        }
        Ok(Self { start, end })
    }
}

/// The subtree over the segments `index << level .. (index + 1) << level`.
///
/// Decoding rejects a node outside the tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct NodeId {
    /// The height above the leaves.
    pub level: u8,
    /// The position within the level.
    pub index: u64,
}

impl NodeId {
    /// The whole tree.
    pub const ROOT: Self = Self { level: TREE_HEIGHT, index: 0 };

    /// Returns the leaf of one segment.
    #[inline]
    pub fn from_segment(index: u64) -> Self {
        Self { level: 0, index }
    }

    /// Returns the segments under this node.
    #[inline]
    pub fn get_segments(&self) -> SegmentRange {
        SegmentRange { start: self.index << self.level, end: (self.index + 1) << self.level }
    }

    /// Returns the two children of a node above level 0.
    #[inline]
    pub fn get_children(&self) -> [Self; 2] {
        [0, 1].map(|side| Self { level: self.level - 1, index: 2 * self.index + side })
    }

    /// Iterates over the nodes `depth` levels below this one, in ascending order.
    ///
    /// A `depth` above the node's level gives its leaves.
    pub fn list_descendants(self, depth: u8) -> impl Iterator<Item = Self> {
        let depth = depth.min(self.level);
        let level = self.level - depth;
        (self.index << depth..(self.index + 1) << depth).map(move |index| Self { level, index })
    }
}

impl BorshDeserialize for NodeId {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (level, index) = <(u8, u64)>::deserialize_reader(reader)?;
        if level > TREE_HEIGHT || index >= SEGMENT_LIMIT >> level {
            return reject_input(format!("node {index} of level {level} is outside the tree"));
        }
        Ok(Self { level, index })
    }
}

/// A subtree and its hash. In a proposal, the subtree is replaced whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Change {
    /// The subtree.
    pub node: NodeId,
    /// Its hash.
    pub hash: Hash,
}

/// Returns the root hash over `leaves`. Holes pad their count to a power of two.
pub fn compute_subtree_hash(leaves: &[Hash]) -> Hash {
    if let [leaf] = leaves {
        return *leaf;
    }
    let mut children = leaves.to_vec();
    children.resize(leaves.len().next_power_of_two(), Hash::HOLE);
    let mut parents = Vec::new();
    while children.len() > 1 {
        parents.resize(children.len() / 2, Hash::HOLE);
        hash_level(&children, &mut parents);
        std::mem::swap(&mut children, &mut parents);
    }
    children[0]
}

/// Returns the fewest changes that set the segments from `first_segment` on to `leaves`.
pub fn compute_changes(first_segment: u64, leaves: &[Hash]) -> Vec<Change> {
    let range = SegmentRange::new(first_segment, first_segment + leaves.len() as u64);
    let compute_change = |node: NodeId| {
        let start = (node.get_segments().start - first_segment) as usize;
        Change { node, hash: compute_subtree_hash(&leaves[start..][..1 << node.level]) }
    };
    range.iterate_covering_nodes().map(compute_change).collect()
}

/// Returns the largest subtrees that overlap none of `nodes`, in ascending order.
///
/// Their hashes prove `nodes`. `nodes` must be ascending and disjoint.
pub fn list_siblings(nodes: impl IntoIterator<Item = NodeId>) -> Vec<NodeId> {
    let mut siblings = Vec::with_capacity(2 * usize::from(TREE_HEIGHT));
    let mut start = 0;
    for segments in nodes.into_iter().map(|node| node.get_segments()) {
        siblings.extend(SegmentRange { start, end: segments.start }.iterate_covering_nodes());
        start = segments.end;
    }
    siblings.extend(SegmentRange { start, end: SEGMENT_LIMIT }.iterate_covering_nodes());
    siblings
}

/// Returns the root of the tree that has `changes`, and `siblings` at the nodes that
/// [`list_siblings`] gives for them.
///
/// Returns `None` if `changes` is not ascending and disjoint, or `siblings` has the wrong length.
pub fn fold_tree(changes: &[Change], siblings: &[Hash]) -> Option<Hash> {
    // The proof is a full binary tree whose leaves are the changes and the siblings.
    let mut proof = ProofTree {
        changes,
        siblings,
        hashes: Vec::with_capacity(2 * (changes.len() + siblings.len())),
        branches: Vec::with_capacity(changes.len() + siblings.len()),
    };
    proof.hashes.push(Hash::HOLE);
    proof.add_node(NodeId::ROOT, 0)?;
    (proof.changes.is_empty() && proof.siblings.is_empty()).then(|| proof.compute_root())
}

/// A node whose hash follows from its children. Both indexes address [`ProofTree::hashes`].
struct Branch {
    level: u8,
    hash_index: usize,
    left_child_index: usize,
}

/// The nodes of a proof, collected first so that each level is hashed as one batch.
struct ProofTree<'a> {
    /// The changes that no node has consumed yet.
    changes: &'a [Change],
    /// The siblings that no node has consumed yet.
    siblings: &'a [Hash],
    hashes: Vec<Hash>,
    branches: Vec<Branch>,
}

impl ProofTree<'_> {
    /// Consumes the changes and siblings under `node`. Returns `None` if a sibling is missing.
    fn add_node(&mut self, node: NodeId, hash_index: usize) -> Option<()> {
        match self.changes.first() {
            Some(change) if change.node == node => {
                self.hashes[hash_index] = self.changes.split_off_first()?.hash;
            }
            Some(change)
                if change.node.level < node.level
                    && change.node.index >> (node.level - change.node.level) == node.index =>
            {
                let left_child_index = self.hashes.len();
                self.hashes.extend([Hash::HOLE; 2]);
                let [left, right] = node.get_children();
                self.add_node(left, left_child_index)?;
                self.add_node(right, left_child_index + 1)?;
                self.branches.push(Branch { level: node.level, hash_index, left_child_index });
            }
            _ => self.hashes[hash_index] = *self.siblings.split_off_first()?,
        }
        Some(())
    }

    fn compute_root(mut self) -> Hash {
        self.branches.sort_unstable_by_key(|branch| branch.level);
        let (mut children, mut parents) = (Vec::new(), Vec::new());
        for branches in self.branches.chunk_by(|first, second| first.level == second.level) {
            children.clear();
            for branch in branches {
                children.extend_from_slice(&self.hashes[branch.left_child_index..][..2]);
            }
            parents.resize(branches.len(), Hash::HOLE);
            hash_level(&children, &mut parents);
            for (branch, parent) in branches.iter().zip(&parents) {
                self.hashes[branch.hash_index] = *parent;
            }
        }
        self.hashes[0]
    }
}
