//! One level of a version's hash tree. Comparing two finds a file's changes without reading its data.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, TryStreamExt, stream};
use rangemap::RangeSet;
use truckee_format::{Change, Hash, NodeId, hash_children};
use truckee_transport::Lane;

use crate::{Result, VersionView};

/// The bytes below one node of the level, unless a segment has more.
const NODE_BYTES: u64 = 128 << 10;
/// The levels that one round of requests descends.
const STEP_DEPTH: u8 = 5;
const PARENTS_PER_REQUEST: usize = 8;
const MAX_CONCURRENT_REQUESTS: usize = 16;

/// The verified hashes of a version's aligned ranges of 128 KiB. It has 40 bytes for each that is not a hole.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct TreeLevel {
    segment_bytes: u64,
    /// The index and the hash of each node, in ascending order.
    nodes: Vec<(u64, Hash)>,
}

impl TreeLevel {
    fn get_node_bytes(&self) -> u64 {
        NODE_BYTES.max(self.segment_bytes)
    }

    fn get_level(&self) -> u8 {
        (self.get_node_bytes() / self.segment_bytes).ilog2() as u8
    }

    fn get_descendants(&self, node: NodeId) -> &[(u64, Hash)] {
        let depth = node.level - self.get_level();
        let [start, end] = [node.index, node.index + 1]
            .map(|bound| self.nodes.partition_point(|(index, _)| index >> depth < bound));
        &self.nodes[start..end.max(start)]
    }

    fn compute_hash(&self, node: NodeId) -> Hash {
        match self.get_descendants(node) {
            [] => Hash::HOLE,
            [(_, hash), ..] if node.level == self.get_level() => *hash,
            _ => {
                let [left, right] = node.get_children().map(|child| self.compute_hash(child));
                hash_children(&left, &right)
            }
        }
    }

    /// Returns the ascending ranges in the first `size` bytes outside which `other` has the same data.
    pub fn list_changed_ranges(&self, other: &Self, size: u64) -> Vec<Range<u64>> {
        if self.segment_bytes != other.segment_bytes {
            return Vec::from_iter((size > 0).then_some(0..size));
        }
        let node_bytes = self.get_node_bytes();
        let unmatched_nodes =
            [(self, other), (other, self)].into_iter().flat_map(|(left, right)| {
                left.nodes.iter().filter(|node| right.nodes.binary_search(node).is_err())
            });
        let starts = unmatched_nodes.map(|(index, _)| index.saturating_mul(node_bytes));
        let ranges =
            starts.filter(|start| *start < size).map(|start| start..size.min(start + node_bytes));
        RangeSet::from_iter(ranges).into_iter().collect()
    }
}

impl VersionView {
    /// Fetches this version's [`TreeLevel`]. It skips the subtrees that equal those of `previous`, so the
    /// cost follows the changes.
    pub async fn fetch_tree_level(&self, previous: Option<&TreeLevel>) -> Result<TreeLevel> {
        let segment_bytes = self.file.get_encoding().segment_bytes() as u64;
        let previous = previous.filter(|previous| previous.segment_bytes == segment_bytes);
        let mut result = TreeLevel { segment_bytes, nodes: Vec::new() };
        let level = result.get_level();
        let mut subtrees = vec![Change { node: NodeId::ROOT, hash: self.root.tree_root }];
        while !subtrees.is_empty() {
            let mut parents = Vec::new();
            for Change { node, hash } in subtrees.into_iter().filter(|it| !it.hash.is_hole()) {
                match previous.filter(|previous| previous.compute_hash(node) == hash) {
                    Some(previous) => result.nodes.extend(previous.get_descendants(node)),
                    None if node.level == level => result.nodes.push((node.index, hash)),
                    None => parents.push(node),
                }
            }
            let chunks = parents.chunks(PARENTS_PER_REQUEST);
            let requests = Vec::from_iter(chunks.map(|chunk| self.fetch_descendants(chunk, level)));
            subtrees =
                stream::iter(requests).buffered(MAX_CONCURRENT_REQUESTS).try_concat().await?;
        }
        result.nodes.sort();
        Ok(result)
    }

    /// Returns the subtrees one step below `parents`, but not below `min_level`.
    async fn fetch_descendants(&self, parents: &[NodeId], min_level: u8) -> Result<Vec<Change>> {
        let mut subtrees = Vec::new();
        for parent in parents {
            let nodes = parent.list_descendants(STEP_DEPTH.min(parent.level - min_level));
            subtrees.extend(nodes.map(|node| Change { node, hash: Hash::HOLE }));
        }
        let source = self.build_source(Lane::Interactive);
        let result = self.file.shared.remote.fetch_proof(&source, &subtrees).await;
        let proof = self.file.explain_fetch_result(&source, result).await?;
        subtrees.iter_mut().zip(proof.replaced).for_each(|(subtree, hash)| subtree.hash = hash);
        Ok(subtrees)
    }
}
