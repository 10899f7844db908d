//! The read operations of a locked share, and the prefetches that keep mutations from blocking.

use truckee_format::{Hash, NodeId, RangeData, SegmentRange, StagingId, View};

use super::ShareGuard;
use crate::reader::{IoMode, Reader, run_inline};
use crate::tree::{GroupHashes, PayloadTree, Tree, TreeReader};
use crate::{IoPriority, Result, StoreError, TreeView, VersionSetView};

impl ShareGuard<'_> {
    fn build_view(&self, tree: Tree, mode: IoMode) -> TreeView {
        let share = self.share;
        let reader = Reader::for_request(&share.context, mode);
        let reader = TreeReader { reader, geometry: share.geometry };
        TreeView { reader, tree, encoding: share.encoding, share_index: share.share_index }
    }

    fn open_view(&self, view: View, mode: IoMode) -> Result<TreeView> {
        self.check_intact()?;
        let tree = match view {
            View::Retained(version) if self.get_retained_root(version).is_some() => {
                self.core.state.get_durable_tree(version)?.clone()
            }
            View::Version(version) | View::Retained(version) => {
                let applied = self.get_applied_version();
                self.core
                    .find_tree(version)
                    .ok_or(StoreError::VersionUnavailable { version, applied })?
            }
            View::Accepted(digest) if self.get_accepted_digest() == Some(digest) => self
                .begin_live_transition(GroupHashes::Computed(Vec::new()))
                .build_accepted_tree()?,
            View::Staged(staging_id) => self.core.state.get_staging(staging_id)?.tree.clone(),
            View::Accepted(_) => return Err(StoreError::ProposalUnavailable),
        };
        Ok(self.build_view(tree, mode))
    }

    /// Returns `view` for reads that do not block.
    pub fn get_view(&self, view: View, priority: IoPriority) -> Result<TreeView> {
        self.open_view(view, IoMode::Async(priority))
    }

    /// Returns the applied and the retained versions, for reads that do not block.
    pub fn get_version_set_view(&self, priority: IoPriority) -> Result<VersionSetView> {
        let (applied_version, retained) = (self.get_applied_version(), &self.core.state.retained);
        Ok(VersionSetView {
            applied_version,
            applied: self.get_view(View::Version(applied_version), priority)?,
            retained: retained
                .stored
                .iter()
                .map(|(version, it)| (*version, it.tree.clone()))
                .collect(),
        })
    }

    /// Returns the stagings that a proposal may name.
    pub fn list_sealed_stagings(&self) -> Vec<StagingId> {
        let stagings = self.core.state.stagings.iter();
        stagings.filter(|(_, staging)| staging.is_sealed).map(|(id, _)| *id).collect()
    }

    /// Returns the hash of `node` in a staging. Blocks.
    pub(crate) fn get_staged_hash(&self, staging_id: StagingId, node: NodeId) -> Result<Hash> {
        let tree = self.core.state.get_staging(staging_id)?.tree.clone();
        Ok(run_inline(self.build_view(tree, IoMode::Blocking).get_node_hashes(&[node]))?[0])
    }

    /// Like [`TreeView::read_range`], but it blocks on a cache miss.
    pub fn read_range(
        &self,
        view: View,
        range: SegmentRange,
        include_records: bool,
    ) -> Result<RangeData> {
        run_inline(self.open_view(view, IoMode::Blocking)?.read_range(range, include_records))
    }

    /// Like [`TreeView::read_records`], but it blocks on a cache miss.
    pub fn read_records(&self, view: View, range: SegmentRange) -> Result<RangeData> {
        run_inline(self.open_view(view, IoMode::Blocking)?.read_records(range))
    }

    /// Like [`TreeView::get_node_hashes`], but it blocks on a cache miss.
    pub fn get_node_hashes(&self, view: View, nodes: &[NodeId]) -> Result<Vec<Hash>> {
        run_inline(self.open_view(view, IoMode::Blocking)?.get_node_hashes(nodes))
    }

    /// Like [`TreeView::find_damage`] in the applied version, but it blocks.
    pub fn find_damage(&self, range: SegmentRange) -> Result<Vec<NodeId>> {
        let view = View::Version(self.get_applied_version());
        run_inline(self.open_view(view, IoMode::Blocking)?.find_damage(range))
    }

    /// Caches what replacing or taking `nodes` reads in a staging, or else in the applied tree.
    pub fn prefetch_nodes(
        &self,
        staging_id: Option<StagingId>,
        nodes: Vec<NodeId>,
    ) -> impl Future<Output = ()> + Send + use<> {
        let tree = match staging_id.map(|staging_id| self.core.state.get_staging(staging_id)) {
            Some(staging) => staging.map(|staging| staging.tree.clone()).unwrap_or_default(),
            None => self.core.state.tree.clone(),
        };
        self.build_view(tree, IoMode::Async(IoPriority::Foreground)).prefetch_nodes(nodes, true)
    }

    /// Returns whether the tiles that applying the accepted proposal reads in the applied tree are cached.
    pub fn has_accepted_tiles(&self) -> bool {
        let reader = Reader::for_store(&self.share.context, IoMode::Blocking);
        self.get_accepted().is_none_or(|proposal| {
            self.core.state.tree.has_cached_tiles(
                &reader,
                self.share.geometry,
                &proposal.body.changes,
            )
        })
    }

    /// Returns false if [`Self::prefetch_accepted`] is known to have nothing to read.
    pub fn needs_accepted_prefetch(&self) -> bool {
        self.core.state.accepted.as_ref().is_some_and(|accepted| {
            matches!(accepted.payload, PayloadTree::Whole(_))
                || self.get_offered_hashes().is_none()
                || !self.has_accepted_tiles()
        })
    }

    /// Makes [`Self::has_accepted_tiles`] true.
    pub fn prefetch_accepted_tiles(&self) -> impl Future<Output = ()> + Send + use<> {
        let changes = self.get_accepted().into_iter().flat_map(|proposal| &proposal.body.changes);
        self.build_view(self.core.state.tree.clone(), IoMode::Async(IoPriority::Foreground))
            .prefetch_nodes(changes.map(|change| change.node).collect(), false)
    }

    /// Caches what applying the accepted proposal reads.
    pub fn prefetch_accepted(&self) -> impl Future<Output = ()> + Send + use<> {
        let mut prefetches = Vec::new();
        if let Some(accepted) = &self.core.state.accepted {
            let includes_groups = self.get_offered_hashes().is_none();
            let payload = match &accepted.payload {
                PayloadTree::Whole(tree) => Some(tree),
                PayloadTree::Parts(..) => None,
            };
            for tree in [&self.core.state.tree].into_iter().chain(payload) {
                let nodes =
                    accepted.proposal.body.changes.iter().map(|change| change.node).collect();
                let view = self.build_view(tree.clone(), IoMode::Async(IoPriority::Foreground));
                prefetches.push(view.prefetch_nodes(nodes, includes_groups));
            }
        }
        async move {
            for prefetch in prefetches {
                prefetch.await;
            }
        }
    }
}
