//! Lets the versions that shared a damaged subtree share its replacement.

use std::cmp::Reverse;

use truckee_format::{Hash, NodeId, Version, View};
use truckee_store::{IoPriority, RetainedState};

use crate::repair::{Repair, RepairResult};

/// The subtrees in one log entry.
const SHARED_NODE_COUNT: usize = 64;

impl Repair<'_> {
    /// Gives the groups with `healed_nodes` of `source` to each retained version that has the same hashes
    /// there, whether or not its damage is known yet.
    pub(in crate::repair) async fn share_healed_subtrees(
        &self,
        source: Version,
        healed_nodes: &[NodeId],
    ) {
        let group_level = self.hosted.store_share.get_group_length().ilog2() as u8;
        let widen_to_group = |node: &NodeId| {
            let level = node.level.max(group_level);
            NodeId { level, index: node.index >> (level - node.level) }
        };
        let mut subtrees: Vec<_> = healed_nodes.iter().map(widen_to_group).collect();
        subtrees.sort_by_key(|node| (node.get_segments().start, Reverse(node.level)));
        subtrees.dedup_by(|next, kept| next.get_segments().start < kept.get_segments().end);
        let versions = self.hosted.store_share.lock().list_retained_versions(RetainedState::Stored);
        for target in versions.into_iter().filter(|target| *target != source) {
            for nodes in subtrees.chunks(SHARED_NODE_COUNT) {
                // After a failure, `target` fetches its own copy.
                let shared =
                    self.share_equal_subtrees(source, target, nodes).await.unwrap_or_default();
                let mut nodes = healed_nodes.to_vec();
                nodes.retain(|node| shared.contains(&widen_to_group(node)));
                self.hosted.lock(self.server).state.retention.record_healing(target, &nodes);
            }
        }
    }

    async fn read_node_hashes(
        &self,
        version: Version,
        nodes: &[NodeId],
    ) -> RepairResult<Vec<Hash>> {
        let view =
            self.hosted.store_share.lock().get_view(View::Retained(version), IoPriority::Bulk)?;
        Ok(view.get_node_hashes(nodes).await?)
    }

    /// Returns those of `nodes` at which both versions have the same hash, and which they now share.
    async fn share_equal_subtrees(
        &self,
        source: Version,
        target: Version,
        nodes: &[NodeId],
    ) -> RepairResult<Vec<NodeId>> {
        let source_hashes = self.read_node_hashes(source, nodes).await?;
        let target_hashes = self.read_node_hashes(target, nodes).await?;
        let indexes =
            (0..nodes.len()).filter(|index| source_hashes[*index] == target_hashes[*index]);
        let equal_nodes: Vec<_> = indexes.map(|index| nodes[index]).collect();
        self.server.store.wait_for_log_space().await?;
        self.hosted.store_share.lock().heal_subtrees(target, source, &equal_nodes)?;
        Ok(equal_nodes)
    }
}
