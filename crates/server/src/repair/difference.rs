//! Finds the subtrees of a newer version that a share must fetch.

use std::collections::BTreeSet;

use truckee_format::{Change, NodeId, Version, View};
use truckee_store::{IoPriority, StoreError};

use super::RepairResult;
use super::sink::Sink;

/// Damage makes a comparison start again, so one covers at most this many nodes.
const COMPARED_NODE_COUNT: usize = 512;

fn are_overlapping(first: NodeId, second: NodeId) -> bool {
    first.get_segments().intersect(second.get_segments()).is_some()
}

pub(super) struct Difference<'a> {
    applied_version: Version,
    /// Nodes to fetch even if their hashes match.
    reported_damage: &'a [NodeId],
    /// The damaged nodes that are holes in the staging.
    cleared_nodes: BTreeSet<NodeId>,
}

impl<'a> Difference<'a> {
    pub(super) async fn new(
        sink: &mut Sink<'_>,
        applied_version: Version,
        reported_damage: &'a [NodeId],
    ) -> RepairResult<Self> {
        let cleared_nodes: BTreeSet<NodeId> = reported_damage.iter().copied().collect();
        // An ancestor goes first, because clearing a node reads the tiles above it.
        for node in cleared_nodes.iter().rev() {
            sink.clear_node(*node).await?;
        }
        Ok(Self { applied_version, reported_damage, cleared_nodes })
    }

    /// Returns those of `subtrees` that the applied version lacks, or has only damaged.
    pub(super) async fn select_missing(
        &mut self,
        sink: &mut Sink<'_>,
        subtrees: &[Change],
    ) -> RepairResult<Vec<Change>> {
        let mut missing = Vec::new();
        for chunk in subtrees.chunks(COMPARED_NODE_COUNT) {
            let mut nodes: Vec<NodeId> = chunk.iter().map(|subtree| subtree.node).collect();
            nodes.retain(|node| {
                !self.reported_damage.iter().any(|next| are_overlapping(*node, *next))
            });
            let hashes = loop {
                let view = View::Version(self.applied_version);
                let view = sink.get_share().lock().get_view(view, IoPriority::Bulk)?;
                let damaged = match view.get_node_hashes(&nodes).await {
                    Err(StoreError::Damaged { node }) => node,
                    result => break result?,
                };
                nodes.retain(|node| !are_overlapping(*node, damaged));
                if self.cleared_nodes.insert(damaged) {
                    sink.clear_node(damaged).await?;
                }
            };
            let mut own = nodes.into_iter().zip(hashes).peekable();
            missing.extend(chunk.iter().filter(|subtree| {
                own.next_if(|(node, _)| *node == subtree.node)
                    .is_none_or(|own| own.1 != subtree.hash)
            }));
        }
        Ok(missing)
    }
}
