//! Makes one of a share's trees refer to subtrees of another. No record is read or written.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Change, NodeId, StagingId, Version, View};

use super::transition::{Transition, check_nodes};
use super::{Entry, ShareGuard};
use crate::{Result, StoreError};

/// The tree that takes the subtrees.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum SharingTarget {
    Staging(StagingId),
    /// An applied or retained version. Its hashes must not change.
    Version(Version),
}

impl Transition {
    pub fn share_subtrees(
        &mut self,
        source: Version,
        target: SharingTarget,
        nodes: &[NodeId],
    ) -> Result<()> {
        let (source, state) = (self.state.get_durable_tree(source)?.clone(), &mut self.state);
        match target {
            SharingTarget::Staging(staging_id) => {
                let staging = state.get_open_staging(staging_id)?;
                staging.tree = self.editor.graft_nodes(&staging.tree, &source, nodes)?;
            }
            SharingTarget::Version(version) => {
                let previous = state.get_durable_tree(version)?;
                let tree = self.editor.graft_nodes(previous, &source, nodes)?;
                if tree.compute_root_hash() != previous.compute_root_hash() {
                    return Err(StoreError::PayloadMismatch { node: NodeId::ROOT });
                }
                match Arc::make_mut(&mut state.retained).stored.get_mut(&version) {
                    Some(retained) => retained.tree = tree,
                    None => state.heal_applied_tree(tree),
                }
            }
        }
        Ok(())
    }
}

impl ShareGuard<'_> {
    fn share_subtrees(
        &mut self,
        source: Version,
        target: SharingTarget,
        nodes: &[NodeId],
    ) -> Result<()> {
        check_nodes(nodes)?;
        if nodes.iter().any(|node| node.level < self.share.geometry.get_group_level()) {
            return Err(StoreError::InvalidArgument("a shared node is smaller than a group"));
        }
        if nodes.is_empty() {
            return Ok(());
        }
        let hashes = self.get_node_hashes(View::Retained(source), nodes)?;
        let changes: Vec<_> =
            nodes.iter().zip(hashes).map(|(&node, hash)| Change { node, hash }).collect();
        self.check_install_space(&changes, &[])?;
        self.submit_entry(Entry::ShareSubtrees { source, target, nodes: nodes.to_vec() })
    }

    /// Stages the subtrees at `nodes` of the applied or retained version `source`. The nodes are
    /// ascending, disjoint, and groups or larger.
    pub fn stage_subtrees(
        &mut self,
        staging_id: StagingId,
        source: Version,
        nodes: &[NodeId],
    ) -> Result<()> {
        self.check_stageable()?;
        self.renew_staging(staging_id)?;
        self.share_subtrees(source, SharingTarget::Staging(staging_id), nodes)
    }

    /// Replaces the subtrees at `nodes` of `target` with those of `source`, which have the same hashes.
    /// Both versions are applied or retained, and `nodes` is as for [`Self::stage_subtrees`].
    pub fn heal_subtrees(
        &mut self,
        target: Version,
        source: Version,
        nodes: &[NodeId],
    ) -> Result<()> {
        self.share_subtrees(source, SharingTarget::Version(target), nodes)
    }
}
