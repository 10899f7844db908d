//! The voting, catch-up and read operations of a locked share.

use std::sync::Arc;

use bytes::Bytes;
use truckee_format::{
    Blob, Change, Hash, NodeId, Payload, RangeData, RecordRun, SEGMENT_LIMIT, SegmentRange,
    SignedProposal, SignedRoot, TREE_HEIGHT, Version, View,
};

use super::history::check_root_size;
use super::{Entry, ShareGuard};
use crate::error::check_limit;
use crate::tree::{Edit, Link, Overlay, Walker};
use crate::{LogPosition, MAX_CONTROL_BYTES, MAX_INLINE_BYTES, MAX_NODE_COUNT, Result, StoreError};

pub(super) fn check_node(node: NodeId) -> Result<()> {
    if node.level > TREE_HEIGHT || node.index >= SEGMENT_LIMIT >> node.level {
        return Err(StoreError::InvalidArgument("the node is outside the tree"));
    }
    Ok(())
}

impl ShareGuard<'_> {
    /// Returns the disk space of the share's layers. A layer that cannot be opened counts as empty.
    pub fn measure_stored_bytes(&self) -> u64 {
        let layers = self.core.existing_layers.list_layers();
        layers.filter_map(|layer| self.share.files.get_layer_bytes(layer).ok().flatten()).sum()
    }

    /// Returns the server's opaque record.
    pub fn get_control(&self) -> &Bytes {
        &self.core.get_state().control.0
    }

    /// Returns the accepted proposal. Its version always follows the applied one.
    pub fn get_accepted(&self) -> Option<&Arc<SignedProposal>> {
        self.core.get_state().accepted.as_ref().map(|accepted| &accepted.proposal)
    }

    /// Returns the digest of the accepted proposal's body.
    pub fn get_accepted_digest(&self) -> Option<Hash> {
        self.core.get_state().accepted.as_ref().map(|accepted| accepted.digest)
    }

    /// Returns the highest root that was recorded or installed.
    pub fn get_latest_root(&self) -> Option<&Arc<SignedRoot>> {
        self.core.get_state().latest_root.as_ref()
    }

    /// Returns the root of the share's data.
    pub fn get_applied_root(&self) -> Option<&Arc<SignedRoot>> {
        self.core.get_state().applied_root.as_ref()
    }

    /// Returns the version of the share's data, which is 0 before the first root.
    pub fn get_applied_version(&self) -> Version {
        self.core.get_state().get_applied_version()
    }

    /// Returns the position of the share's last mutation.
    pub fn get_log_position(&self) -> LogPosition {
        self.core.get_state().position
    }

    /// Returns the position of the share's last mutation other than `accept`.
    pub fn get_root_log_position(&self) -> LogPosition {
        self.core.get_state().root_position
    }

    /// Replaces the server's opaque record. It works on a full disk and on a deleted file.
    pub fn set_control(&mut self, control: Bytes) -> Result<()> {
        self.check_intact()?;
        check_limit("the control record's byte count", control.len() as u64, MAX_CONTROL_BYTES)?;
        self.submit_entry(Entry::SetControl(Blob(control)))
    }

    /// Checks that the inline records of `edit` are within the limit and fit on the disk.
    fn check_inline_records(&self, edit: &Edit) -> Result<()> {
        check_limit("the inline record byte count", edit.count_record_bytes(), MAX_INLINE_BYTES)?;
        check_limit("the run count", edit.runs.len() as u64, MAX_NODE_COUNT)?;
        self.get_files().context.check_space(edit.estimate_disk_bytes())
    }

    /// Replaces the accepted proposal, whose version must follow the applied one.
    ///
    /// If the accepted proposal has the same body, `payload` is ignored. The proposal's root may
    /// already be known: pass it to [`ShareGuard::record_root`] again to apply the proposal.
    pub fn accept(&mut self, proposal: Arc<SignedProposal>, payload: &Payload) -> Result<()> {
        self.check_writable()?;
        match self.get_accepted() {
            Some(accepted) if *accepted == proposal => return Ok(()),
            Some(accepted) if accepted.body == proposal.body => {
                return self.submit_entry(Entry::Reaccept(proposal));
            }
            _ => {}
        }
        let (version, applied) = (proposal.body.version, self.get_applied_version());
        if version != applied.get_next() {
            return Err(StoreError::VersionMismatch { version, applied });
        }
        if proposal.body.file_id != self.get_files().file_id {
            return Err(StoreError::InvalidArgument("the proposal belongs to another file"));
        }
        let changes = &proposal.body.changes;
        changes.iter().try_for_each(|change| check_node(change.node))?;
        if proposal.body.validate().is_err() {
            return Err(StoreError::InvalidArgument("the proposal is unordered or too large"));
        }
        let edit = Edit { runs: payload.runs.clone(), ..Edit::default() };
        self.check_inline_records(&edit)?;
        let graft = match payload.staging {
            Some(staging_id) => self.build_proposal_graft(staging_id, changes, &edit.runs)?,
            None => None,
        };
        self.submit_entry(Entry::Accept { proposal, runs: edit.runs, graft })
    }

    pub(super) fn check_root(&self, root: &SignedRoot) -> Result<()> {
        self.check_intact()?;
        if root.file_id != self.get_files().file_id || root.version == Version(0) {
            return Err(StoreError::InvalidArgument("the root has another file id or version 0"));
        }
        check_root_size(root)
    }

    /// Raises the latest root, and applies or drops an accepted proposal of the same version.
    ///
    /// A `deleted` root is applied whatever was accepted, and frees all data. A root that changes
    /// nothing is not logged.
    pub fn record_root(&mut self, root: Arc<SignedRoot>) -> Result<()> {
        self.check_root(&root)?;
        self.submit_entry(Entry::RecordRoot(root))
    }

    /// Atomically applies `root`, given every subtree in which it differs from the applied tree.
    ///
    /// `root` may be the applied root, with `changes` that replace damaged nodes. The accepted
    /// proposal survives only in that case.
    pub fn install(
        &mut self,
        root: Arc<SignedRoot>,
        changes: &[Change],
        runs: &[RecordRun],
    ) -> Result<()> {
        check_limit("the change count", changes.len() as u64, MAX_NODE_COUNT)?;
        let edit = Edit { changes: changes.to_vec(), runs: runs.to_vec(), graft: None };
        self.check_inline_records(&edit)?;
        self.install_edit(root, edit)
    }

    pub(super) fn install_edit(&mut self, root: Arc<SignedRoot>, edit: Edit) -> Result<()> {
        if root.deleted {
            return self.record_root(root);
        }
        self.check_root(&root)?;
        self.check_writable()?;
        self.submit_entry(Entry::Install { root, edit })
    }

    fn walk_view<T>(
        &self,
        view: View,
        visit_tree: impl FnOnce(&mut Walker, Link) -> Result<T>,
    ) -> Result<T> {
        self.check_intact()?;
        let (files, core) = (self.get_files(), &*self.core);
        let version = match view {
            View::Version(version) => version,
            View::Accepted(digest) => {
                let accepted = core.get_state().accepted.as_ref();
                let accepted = accepted.filter(|accepted| accepted.digest == digest);
                let delta = &accepted.ok_or(StoreError::ProposalUnavailable)?.delta;
                return visit_tree(&mut Walker::new(files, &core.overlay, Some(delta)), delta.root);
            }
        };
        if let Some(state) = core.find_retained(version) {
            return visit_tree(&mut Walker::new(files, &core.overlay, None), state.tree);
        }
        let applied = self.get_applied_version();
        let pointer = core.find_pinned_tree(version);
        let pointer = pointer.ok_or(StoreError::VersionUnavailable { version, applied })?;
        let overlay = Overlay::new(pointer);
        visit_tree(&mut Walker::new(files, &overlay, None), Link::from_base(pointer.hash))
    }

    /// Returns the leaves of `range` and their proof, and the records if `include_records`.
    ///
    /// Records are not rehashed: the reader verifies them, and `find_damage` finds rot.
    pub fn read_range(
        &self,
        view: View,
        range: SegmentRange,
        include_records: bool,
    ) -> Result<RangeData> {
        self.walk_view(view, |walker, root| walker.read_range(root, range, include_records))
    }

    /// Returns the hash of each of `nodes`. The hash of a damaged node itself is readable.
    pub fn get_node_hashes(&self, view: View, nodes: &[NodeId]) -> Result<Vec<Hash>> {
        check_limit("the node count", nodes.len() as u64, MAX_NODE_COUNT)?;
        nodes.iter().try_for_each(|node| check_node(*node))?;
        self.walk_view(view, |walker, root| walker.find_hashes(root, nodes))
    }

    /// Rereads and checks the tiles and records of `range` in the applied version.
    ///
    /// Returns the damaged nodes, ascending and disjoint; they can extend beyond `range`. The
    /// cost follows the data in `range`, and the share stays locked, so scrub in small ranges.
    pub fn find_damage(&self, range: SegmentRange) -> Result<Vec<NodeId>> {
        let view = View::Version(self.get_applied_version());
        self.walk_view(view, |walker, root| walker.find_damage(root, range))
    }
}
