//! A proof of a proposal's changes, of which the writer has one part and a share sends the other.

use truckee_format::{Change, Hash, NodeId, list_siblings};

use crate::TreeProof;

/// The part of a [`TreeProof`] that a writer knows.
#[derive(Clone, Debug, Default)]
pub struct PartialTreeProof {
    /// The hashes of the nodes outside `missing_subtrees`.
    pub known: TreeProof,
    /// Ascending and disjoint.
    pub missing_subtrees: Vec<NodeId>,
}

/// Returns whether `node` is one of the ascending `subtrees` or lies under one.
fn is_within(subtrees: &[NodeId], node: &NodeId) -> bool {
    let segments = node.get_segments();
    let index = subtrees.partition_point(|subtree| subtree.get_segments().end < segments.end);
    subtrees.get(index).is_some_and(|subtree| subtree.get_segments().start <= segments.start)
}

/// Returns the nodes of a proof's `replaced` and `siblings`.
fn list_all_nodes(changes: &[Change]) -> [Vec<NodeId>; 2] {
    let nodes = changes.iter().map(|change| change.node);
    [nodes.clone().collect(), list_siblings(nodes)]
}

impl TreeProof {
    /// Returns the nodes of `replaced` and of `siblings` in the proof of `changes` within `subtrees`.
    pub fn list_nodes(changes: &[Change], subtrees: &[NodeId]) -> [Vec<NodeId>; 2] {
        let mut lists = list_all_nodes(changes);
        lists.iter_mut().for_each(|nodes| nodes.retain(|node| is_within(subtrees, node)));
        lists
    }
}

impl PartialTreeProof {
    /// Returns the proof of a writer that knows no node.
    pub fn build_empty() -> Self {
        Self { known: TreeProof::default(), missing_subtrees: vec![NodeId::ROOT] }
    }

    /// Returns the whole, unverified proof of `changes`, given `received` for the missing subtrees.
    /// Returns `None` if that has the wrong length.
    pub fn complete_proof(&self, changes: &[Change], received: &TreeProof) -> Option<TreeProof> {
        let merge_hashes = |nodes: Vec<NodeId>, sources: [&Vec<Hash>; 2]| {
            let mut sources = sources.map(|hashes| hashes.iter().copied());
            let take_hash =
                |node| sources[usize::from(is_within(&self.missing_subtrees, node))].next();
            let hashes = nodes.iter().map(take_hash).collect::<Option<_>>()?;
            sources.iter().all(|source| source.len() == 0).then_some(hashes)
        };
        let [changed_nodes, sibling_nodes] = list_all_nodes(changes);
        Some(TreeProof {
            replaced: merge_hashes(changed_nodes, [&self.known.replaced, &received.replaced])?,
            siblings: merge_hashes(sibling_nodes, [&self.known.siblings, &received.siblings])?,
        })
    }
}

#[cfg(test)]
mod tests {
    use truckee_format::hash_record;

    use super::*;

    fn build_proof(lists: [Vec<NodeId>; 2]) -> TreeProof {
        let [replaced, siblings] =
            lists.map(|nodes| nodes.iter().map(|node| hash_record("test", node)).collect());
        TreeProof { replaced, siblings }
    }

    #[test]
    fn received_hashes_complete_the_proof_only_if_their_count_is_exact() {
        let changes = [(0, 3), (1, 10), (0, 23), (2, 100), (0, 5000)]
            .map(|(level, index)| Change { node: NodeId { level, index }, hash: Hash::HOLE });
        let missing_subtrees =
            vec![NodeId { level: 4, index: 1 }, NodeId { level: 1, index: 2500 }];
        let missing_nodes = TreeProof::list_nodes(&changes, &missing_subtrees);
        assert_eq!(missing_nodes.each_ref().map(Vec::len), [3, 4]);
        let mut known_nodes = list_all_nodes(&changes);
        for (nodes, missing) in known_nodes.iter_mut().zip(&missing_nodes) {
            nodes.retain(|node| !missing.contains(node));
        }
        let partial = PartialTreeProof { known: build_proof(known_nodes), missing_subtrees };
        let (mut received, expected) =
            (build_proof(missing_nodes), build_proof(list_all_nodes(&changes)));
        assert_eq!(partial.complete_proof(&changes, &received), Some(expected));
        for sibling_count in [3, 5] {
            received.siblings.resize(sibling_count, Hash::HOLE);
            assert_eq!(partial.complete_proof(&changes, &received), None);
        }
    }
}
