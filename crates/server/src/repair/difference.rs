//! Finds the subtrees of another version that a share must fetch.

use std::collections::BTreeSet;

use truckee_format::{Change, NodeId, View};
use truckee_store::{IoPriority, StoreError};

use super::sink::Sink;
use super::{RepairError, RepairResult};
use crate::damage_record::RangeCover;

/// Damage makes a comparison start again, so one covers at most this many nodes.
const COMPARED_NODE_COUNT: usize = 512;
/// A search for released nodes reads the tiles of a subtree of at most this level.
const MAX_SEARCHED_LEVEL: u8 = 14;

fn are_overlapping(first: NodeId, second: NodeId) -> bool {
    first.get_segments().intersect(second.get_segments()).is_some()
}

pub(super) struct Difference<'a> {
    /// The tree that the copy starts from.
    base: View,
    /// Nodes to fetch even if their hashes match.
    reported_damage: &'a [NodeId],
    /// The damaged nodes that are holes in the staging.
    cleared_nodes: BTreeSet<NodeId>,
    /// Where an earlier copy has left hashes without content.
    released_ranges: RangeCover,
}

impl<'a> Difference<'a> {
    pub(super) async fn new(
        sink: &mut Sink<'_>,
        base: View,
        reported_damage: &'a [NodeId],
    ) -> RepairResult<Self> {
        let cleared_nodes: BTreeSet<NodeId> = reported_damage.iter().copied().collect();
        // An ancestor goes first, because clearing a node reads the tiles above it.
        for node in cleared_nodes.iter().rev() {
            sink.clear_node(*node).await?;
        }
        let released_ranges = sink.get_released_ranges();
        Ok(Self { base, reported_damage, cleared_nodes, released_ranges })
    }

    /// Returns whether the base may have only hashes for a part of `node`.
    async fn may_be_released(&self, sink: &Sink<'_>, node: NodeId) -> RepairResult<bool> {
        if !self.released_ranges.overlaps_range(node.get_segments()) {
            return Ok(false);
        }
        let view = sink.get_share().lock().get_view(self.base, IoPriority::Bulk)?;
        Ok(node.level > MAX_SEARCHED_LEVEL || Box::pin(view.has_lost_content(node)).await?)
    }

    /// Returns those of `subtrees` that the base lacks or has only damaged, and that no other version supplies.
    pub(super) async fn select_missing(
        &mut self,
        sink: &mut Sink<'_>,
        subtrees: &[Change],
    ) -> RepairResult<Vec<Change>> {
        let (mut missing, mut released_groups) = (Vec::new(), BTreeSet::new());
        let group_level = sink.get_share().get_group_length().ilog2() as u8;
        for chunk in subtrees.chunks(COMPARED_NODE_COUNT) {
            let mut nodes: Vec<NodeId> = chunk.iter().map(|subtree| subtree.node).collect();
            nodes.retain(|node| {
                !self.reported_damage.iter().any(|next| are_overlapping(*node, *next))
            });
            let hashes = loop {
                let view = sink.get_share().lock().get_view(self.base, IoPriority::Bulk)?;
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
            for subtree in chunk {
                let Some((node, hash)) = own.next_if(|(node, _)| *node == subtree.node) else {
                    missing.push(*subtree);
                    continue;
                };
                let is_released = !hash.is_hole()
                    && (hash == subtree.hash || node.level == group_level)
                    && self.may_be_released(sink, node).await?;
                missing.extend((is_released || hash != subtree.hash).then_some(*subtree));
                released_groups.extend((is_released && node.level == group_level).then_some(node));
            }
        }
        self.share_local_subtrees(sink, &mut missing).await?;
        // Staging a part of a group reads the rest of it.
        for subtree in missing.iter().filter(|subtree| released_groups.contains(&subtree.node)) {
            sink.clear_node(subtree.node).await?;
        }
        Ok(missing)
    }

    /// Removes from `missing` the subtrees that the share has in other versions, and stages those. So
    /// versions share what they share on the peers, also after a restore.
    async fn share_local_subtrees(
        &self,
        sink: &mut Sink<'_>,
        missing: &mut Vec<Change>,
    ) -> RepairResult {
        let group_level = sink.get_share().get_group_length().ilog2() as u8;
        // Another version probably shares any damage of the base.
        let is_shareable = |Change { node, hash }: &Change| {
            node.level >= group_level
                && !hash.is_hole()
                && !self.cleared_nodes.iter().any(|cleared| are_overlapping(*node, *cleared))
        };
        let mut candidates: Vec<_> = missing.iter().copied().filter(is_shareable).collect();
        for version in sink.list_local_versions() {
            let nodes: Vec<_> = candidates.iter().map(|subtree| subtree.node).collect();
            let view = sink.get_share().lock().get_view(View::Retained(version), IoPriority::Bulk);
            let Ok(hashes) = async { view?.get_node_hashes(&nodes).await }.await else { continue };
            let matches =
                candidates.iter().zip(hashes).filter(|(subtree, hash)| subtree.hash == *hash);
            let nodes: Vec<_> = matches.map(|(subtree, _)| subtree.node).collect();
            if nodes.is_empty() {
                continue;
            }
            match sink.share_subtrees(version, &nodes).await {
                Err(RepairError::Outdated) => continue,
                result => result?,
            }
            let shared_nodes = BTreeSet::from_iter(nodes);
            candidates.retain(|subtree| !shared_nodes.contains(&subtree.node));
            missing.retain(|subtree| !shared_nodes.contains(&subtree.node));
        }
        Ok(())
    }
}
