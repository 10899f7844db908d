//! The voting and catch-up operations of a locked share.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use truckee_format::{
    Blob, Change, Hash, NodeId, Payload, RecordRun, SegmentRange, SignedProposal, SignedRoot,
    Version, View,
};

use super::history::check_root_size;
use super::runs::estimate_disk_bytes;
use super::{Entry, ShareGuard};
use crate::context::Context;
use crate::error::{check_limit, check_node};
use crate::tree::GroupHashes;
use crate::{LogPosition, MAX_CONTROL_BYTES, MAX_INLINE_BYTES, MAX_NODE_COUNT, Result, StoreError};

type SpaceCheck = fn(&Context, u64) -> Result<()>;

impl ShareGuard<'_> {
    /// Returns the disk space of the records of the applied and the retained versions.
    pub fn measure_stored_bytes(&self) -> u64 {
        self.core.state.tree.count_records() * self.share.geometry.get_slot_bytes() as u64
            + self.get_retained_bytes()
    }

    /// Returns the number of records in the applied version.
    pub fn count_applied_records(&self) -> u64 {
        self.core.state.tree.count_records()
    }

    /// Returns the server's opaque record.
    pub fn get_control(&self) -> &Bytes {
        &self.core.state.control.0
    }

    /// Returns the accepted proposal. Its version always follows the applied one.
    pub fn get_accepted(&self) -> Option<&Arc<SignedProposal>> {
        self.core.state.accepted.as_ref().map(|accepted| &accepted.proposal)
    }

    /// Returns the digest of the accepted proposal's body.
    pub fn get_accepted_digest(&self) -> Option<Hash> {
        self.core.state.accepted.as_ref().map(|accepted| accepted.digest)
    }

    /// Returns the highest root that was recorded or installed.
    pub fn get_latest_root(&self) -> Option<&Arc<SignedRoot>> {
        self.core.state.latest_root.as_ref()
    }

    /// Returns the root of the share's data.
    pub fn get_applied_root(&self) -> Option<&Arc<SignedRoot>> {
        self.core.state.applied_root.as_ref()
    }

    /// Returns the version of the share's data, which is 0 before the first root.
    pub fn get_applied_version(&self) -> Version {
        self.core.state.get_applied_version()
    }

    /// Returns the position of the share's last mutation.
    pub fn get_log_position(&self) -> LogPosition {
        self.core.state.position
    }

    /// Returns the position of the share's last mutation of a root, retained or not, or the control record.
    pub fn get_root_log_position(&self) -> LogPosition {
        self.core.state.root_position
    }

    /// Replaces the server's opaque record. It works on a full disk and on a deleted file.
    pub fn set_control(&mut self, control: Bytes) -> Result<()> {
        self.check_intact()?;
        check_limit("the control record's byte count", control.len() as u64, MAX_CONTROL_BYTES)?;
        // A deletion needs a promise, and may end the failure.
        self.share.context.check_overlay_limit(2)?;
        self.submit_entry(Entry::SetControl(Blob(control)))
    }

    /// Checks that `runs` are within the limits and fit on the disk.
    fn admit_runs(&self, runs: &[RecordRun], check_space: SpaceCheck) -> Result<()> {
        let byte_count = runs.iter().map(|run| run.records.len() as u64).sum();
        check_limit("the inline record byte count", byte_count, MAX_INLINE_BYTES)?;
        check_limit("the run count", runs.len() as u64, MAX_NODE_COUNT)?;
        let disk_bytes = runs.iter().map(|run| estimate_disk_bytes(self.share.geometry, run)).sum();
        check_space(&self.share.context, disk_bytes)
    }

    /// Replaces the accepted proposal, whose version must follow the applied one.
    ///
    /// If the accepted proposal has the same body, `payload` is ignored. The proposal's root may
    /// already be known: pass it to [`ShareGuard::record_root`] again to apply the proposal.
    pub fn accept(&mut self, proposal: Arc<SignedProposal>, payload: &Payload) -> Result<()> {
        self.accept_proposal(proposal, payload, Context::check_space)
    }

    /// Like [`ShareGuard::accept`], but a small proposal may use half of `headroom_bytes`.
    pub fn accept_using_reserve(
        &mut self,
        proposal: Arc<SignedProposal>,
        payload: &Payload,
    ) -> Result<()> {
        self.accept_proposal(proposal, payload, Context::check_space_using_reserve)
    }

    fn accept_proposal(
        &mut self,
        proposal: Arc<SignedProposal>,
        payload: &Payload,
        check_space: SpaceCheck,
    ) -> Result<()> {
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
        if proposal.body.file_id != self.share.file_id {
            return Err(StoreError::InvalidArgument("the proposal belongs to another file"));
        }
        let changes = &proposal.body.changes;
        changes.iter().try_for_each(|change| check_node(change.node))?;
        if proposal.body.validate().is_err() {
            return Err(StoreError::InvalidArgument("the proposal is unordered or too large"));
        }
        self.admit_runs(&payload.runs, check_space)?;
        self.check_proposal_space(&proposal.body, &payload.runs)?;
        let runs = self.share.prepare_runs(&payload.runs)?;
        self.submit_entry(Entry::Accept { proposal, runs, staging_id: payload.staging })?;
        self.renew_accepted_staging();
        Ok(())
    }

    /// Offers the hashes of the accepted proposal's siblings below level 4, in ascending order.
    ///
    /// Applying the proposal then reads no records. Hashes that do not give its root are ignored.
    pub fn offer_siblings(&mut self, proposal_digest: Hash, siblings: &[Hash]) {
        let accepted = self.core.state.accepted.as_ref();
        if let Some(accepted) = accepted.filter(|accepted| accepted.digest == proposal_digest) {
            let changes = &accepted.proposal.body.changes;
            let hashes = GroupHashes::compute_from_siblings(self.share.geometry, changes, siblings);
            self.core.offered_hashes = hashes.map(|hashes| (proposal_digest, hashes));
        }
    }

    pub(super) fn get_offered_hashes(&self) -> Option<&[Hash]> {
        let (digest, hashes) = self.core.offered_hashes.as_ref()?;
        (self.get_accepted_digest() == Some(*digest)).then_some(hashes)
    }

    pub(super) fn check_root(&self, root: &SignedRoot) -> Result<()> {
        self.check_intact()?;
        if root.file_id != self.share.file_id || root.version == Version(0) {
            return Err(StoreError::InvalidArgument("the root has another file id or version 0"));
        }
        check_root_size(root)
    }

    /// Raises the latest root, and applies or drops an accepted proposal of the same version.
    ///
    /// A `deleted` root is applied whatever was accepted, and frees all data that it does not retain.
    /// It is only recorded until [`ShareGuard::find_retained_list`] has its list. A root that changes
    /// nothing is not logged, and no root starts a sync by itself. [`StoreError::Damaged`] means that
    /// the root was recorded, and the proposal could not be applied.
    pub fn record_root(&mut self, root: Arc<SignedRoot>) -> Result<()> {
        self.check_root(&root)?;
        self.log_reader_pin();
        let entry = Entry::RecordRoot(root.clone());
        let offered = self.core.offered_hashes.take_if(|offered| offered.0 == root.proposal_digest);
        if let Some((_, hashes)) = offered {
            let next = self.begin_live_transition(GroupHashes::from_hashes(hashes));
            if let Ok(Some(next)) = self.prepare_transition(next, &entry)
                && next.state.get_applied_version() == root.version
            {
                return self.commit_entry(entry, next, None);
            }
        }
        let result = self.submit_entry(entry);
        if matches!(result, Err(StoreError::Damaged { .. })) {
            self.raise_root(root)?;
        }
        result
    }

    /// Makes `root` the latest root if it supersedes that, and applies nothing.
    pub fn raise_root(&mut self, root: Arc<SignedRoot>) -> Result<()> {
        self.check_root(&root)?;
        if root.supersedes_root(self.core.state.latest_root.as_deref()) {
            self.submit_entry(Entry::RaiseRoot(root))?;
        }
        Ok(())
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
        self.install_root(root, changes, runs, Context::check_space)
    }

    /// Like [`ShareGuard::install`], but small `runs` may use half of `headroom_bytes`.
    pub fn install_using_reserve(
        &mut self,
        root: Arc<SignedRoot>,
        changes: &[Change],
        runs: &[RecordRun],
    ) -> Result<()> {
        self.install_root(root, changes, runs, Context::check_space_using_reserve)
    }

    fn install_root(
        &mut self,
        root: Arc<SignedRoot>,
        changes: &[Change],
        runs: &[RecordRun],
        check_space: SpaceCheck,
    ) -> Result<()> {
        check_limit("the change count", changes.len() as u64, MAX_NODE_COUNT)?;
        if root.deleted {
            return self.record_root(root);
        }
        self.check_root(&root)?;
        self.check_writable()?;
        self.admit_runs(runs, check_space)?;
        let copied_bytes = self.estimate_copied_bytes(changes, !root.retained_digest.is_hole());
        check_space(&self.share.context, copied_bytes)?;
        self.check_install_space(changes, runs)?;
        let runs = self.share.prepare_runs(runs)?;
        self.submit_entry(Entry::Install { root, changes: changes.to_vec(), runs })
    }

    /// Frees the applied version's whole groups in `range`, and keeps the hashes of the nodes that
    /// cover them. Those nodes are damaged from then on.
    ///
    /// A share that is behind can so catch up without room for both versions.
    pub fn release_range(&mut self, range: SegmentRange) -> Result<()> {
        self.check_writable()?;
        let Some(range) = range.intersect(NodeId::ROOT.get_segments()) else { return Ok(()) };
        let view = View::Version(self.get_applied_version());
        let (mut nodes, mut changes) = (range.list_covering_nodes(), Vec::new());
        nodes.retain(|node| node.level >= self.share.geometry.get_group_level());
        for node in nodes {
            match self.get_node_hashes(view, &[node]) {
                Ok(hashes) => changes.push(Change { node, hash: hashes[0] }),
                Err(StoreError::Damaged { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        self.submit_entry(Entry::Release(changes))?;
        self.share.context.schedule_checkpoint(Duration::ZERO);
        Ok(())
    }
}
