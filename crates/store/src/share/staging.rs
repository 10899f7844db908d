//! Stagings: durable trees of any size that become part of the share in one step.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::Instant;
use truckee_format::{
    Change, Hash, NodeId, RecordRun, SegmentRange, SignedRoot, StagingId, Version,
};

use super::runs::{LoggedRun, estimate_disk_bytes};
use super::state::State;
use super::transition::Transition;
use super::{Entry, Share, ShareGuard};
use crate::error::{check_limit, check_node};
use crate::space::Margin;
use crate::tree::{PayloadParts, Tree};
use crate::{MAX_READ_BYTES, MAX_SHARE_STAGING_COUNT, Result, StoreError};

/// How long a staging of the applied tree waits for a use after a restart, which has ended its catch-up.
const RESTART_TIMEOUT: Duration = Duration::from_secs(60);
/// A longer run is logged as several entries.
const MAX_ENTRY_RECORD_BYTES: u64 = 2 << 20;

/// What a new staging contains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StagingBase {
    /// Only holes. The staging is independent of the share's versions.
    Empty,
    /// The applied tree. The staging can be installed only while that tree is applied.
    Applied,
    /// The tree of this version, which is retained or applied.
    Retained(Version),
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Staging {
    pub is_sealed: bool,
    /// The stamp and version of the applied tree, if the staging started from it.
    base: Option<(u64, Version)>,
    /// The segment after the most recently staged run.
    end_segment: u64,
    #[borsh(skip)]
    pub tree: Tree,
}

impl Staging {
    pub fn has_sealed(&self, top_hash: Hash) -> bool {
        self.is_sealed && self.tree.top.hash == top_hash
    }
}

impl State {
    pub fn create_staging(&mut self, staging_id: StagingId, base: StagingBase) -> Result<()> {
        let mut staging = Staging::default();
        match base {
            StagingBase::Empty => {}
            StagingBase::Applied => {
                staging.tree = self.tree.clone();
                staging.base = Some((self.stamp, self.get_applied_version()));
            }
            StagingBase::Retained(version) => {
                staging.tree = self.get_durable_tree(version)?.clone()
            }
        }
        Arc::make_mut(&mut self.stagings).insert(staging_id, staging);
        Ok(())
    }

    pub fn get_staging(&self, staging_id: StagingId) -> Result<&Staging> {
        self.stagings.get(&staging_id).ok_or(StoreError::StagingNotFound)
    }

    pub fn get_open_staging(&mut self, staging_id: StagingId) -> Result<&mut Staging> {
        if self.get_staging(staging_id)?.is_sealed {
            return Err(StoreError::InvalidArgument("the staging is sealed"));
        }
        Ok(Arc::make_mut(&mut self.stagings).get_mut(&staging_id).expect("the staging exists"))
    }

    pub fn get_sealed_staging(&self, staging_id: StagingId) -> Result<&Staging> {
        let staging = Some(self.get_staging(staging_id)?).filter(|staging| staging.is_sealed);
        staging.ok_or(StoreError::InvalidArgument("the staging is not sealed"))
    }
}

impl Transition {
    pub fn install_staging(&mut self, staging_id: StagingId, root: &Arc<SignedRoot>) -> Result<()> {
        let Staging { base, tree, .. } = self.state.get_sealed_staging(staging_id)?.clone();
        if let Some((_, version)) = base.filter(|(stamp, _)| *stamp != self.state.stamp) {
            let applied = self.state.get_applied_version();
            return Err(StoreError::VersionMismatch { version, applied });
        }
        Arc::make_mut(&mut self.state.stagings).remove(&staging_id);
        self.install_tree(root, tree)
    }
}

impl Share {
    /// Like [`ShareGuard::close_staging`], and waits until the staging is durable.
    pub async fn seal_staging(&self, staging_id: StagingId) -> Result<()> {
        self.lock().close_staging(staging_id)?;
        let position = self.lock().get_log_position();
        self.context.log.wait_until_durable(position).await
    }
}

impl ShareGuard<'_> {
    /// Restarts the idle timeout of a staging.
    pub(super) fn renew_staging(&mut self, staging_id: StagingId) -> Result<()> {
        self.core.state.get_staging(staging_id)?;
        let count = self.share.context.staging_count.charge_amount(1);
        self.core.staging_uses.insert(staging_id, (Instant::now(), count));
        Ok(())
    }

    /// The staging behind the accepted proposal does not time out, in case it is proposed again.
    pub(super) fn renew_accepted_staging(&mut self) {
        if let Some(staging_id) = self.core.state.get_accepted_staging_id() {
            drop(self.renew_staging(staging_id));
        }
    }

    pub(super) fn expire_stagings(&mut self, now: Instant) {
        self.renew_accepted_staging();
        let (context, stagings) = (&self.share.context, self.core.state.stagings.clone());
        let timeout = context.options.staging_timeout;
        for (staging_id, staging) in stagings.iter() {
            let deadline = match self.core.staging_uses.get(staging_id) {
                Some((last_use, _)) => *last_use + timeout,
                None if staging.base.is_some() => context.open_time + timeout.min(RESTART_TIMEOUT),
                None => context.open_time + timeout,
            };
            if deadline <= now {
                self.discard_staging(*staging_id);
            }
        }
    }

    /// Returns whether the staging exists.
    pub fn has_staging(&self, staging_id: StagingId) -> bool {
        self.core.state.stagings.contains_key(&staging_id)
    }

    /// Starts a staging, replacing any with the same `staging_id`.
    pub fn create_staging(&mut self, staging_id: StagingId, base: StagingBase) -> Result<()> {
        self.check_stageable()?;
        let (context, stagings) = (&self.share.context, self.core.state.stagings.clone());
        let uses = &self.core.staging_uses;
        if !stagings.contains_key(&staging_id) {
            if uses.len() >= MAX_SHARE_STAGING_COUNT
                || context.staging_count.get_total() >= context.options.staging_count as u64
            {
                return Err(StoreError::Busy("stagings"));
            }
            // A staging that nobody has used since the restart makes room for the new one.
            if stagings.len() >= MAX_SHARE_STAGING_COUNT
                && let Some(unused_id) = stagings.keys().find(|next| !uses.contains_key(next))
            {
                self.discard_staging(*unused_id);
            }
        }
        self.submit_entry(Entry::CreateStaging(staging_id, base))?;
        self.renew_staging(staging_id)
    }

    pub(super) fn stage_runs(
        &self,
        next: &mut Transition,
        staging_id: StagingId,
        runs: &[LoggedRun],
    ) -> Result<()> {
        let (parts, ranges) = self.share.index_runs(runs)?;
        let source = parts.into_subtrees(&self.share.context, self.share.geometry);
        let nodes: Vec<_> = ranges.iter().flat_map(SegmentRange::list_covering_nodes).collect();
        let staging = next.state.get_open_staging(staging_id)?;
        staging.tree = next.editor.graft_subtrees(&staging.tree, &source, &nodes)?;
        staging.end_segment = ranges.last().map_or(0, |range| range.end);
        Ok(())
    }

    /// Writes `run` into a staging. An empty run only renews the idle timeout.
    ///
    /// Runs may come in any order; ascending order is the fastest. To refill a damaged node in
    /// pieces, pass it to [`ShareGuard::stage_hole`] first. An error may leave a prefix staged.
    pub fn stage_records(&mut self, staging_id: StagingId, run: &RecordRun) -> Result<()> {
        self.check_stageable()?;
        self.renew_staging(staging_id)?;
        if run.records.is_empty() {
            return Ok(());
        }
        check_limit("the run's byte count", run.records.len() as u64, MAX_READ_BYTES)?;
        let (share, geometry) = (self.share, self.share.geometry);
        let SegmentRange { mut start, end } = share.get_run_segments(run)?;
        share.context.check_space(estimate_disk_bytes(geometry, run))?;
        self.check_install_space(&[], std::slice::from_ref(run))?;
        let entry_bytes = MAX_ENTRY_RECORD_BYTES.min(share.context.log.get_capacity_bytes() / 4);
        let group_count = (entry_bytes / geometry.get_group_bytes() as u64).max(1);
        let slot_count = geometry.get_slot_count() as u64;
        while start < end {
            let part_end = end.min((start / slot_count + group_count) * slot_count);
            let part = share.slice_run(run, SegmentRange::new(start, part_end));
            self.submit_entry(Entry::StageRecords(staging_id, share.prepare_runs(&[part])?))?;
            start = part_end;
        }
        Ok(())
    }

    pub(super) fn stage_hash(
        &self,
        next: &mut Transition,
        staging_id: StagingId,
        change: Change,
    ) -> Result<()> {
        let (share, staging) = (self.share, next.state.get_open_staging(staging_id)?);
        staging.tree = if change.node.level > 0 || change.hash.is_hole() {
            self.graft_hashes(&mut next.editor, &staging.tree, &[change])?
        } else {
            // A record of zeros does not have the leaf's hash, so scrubbing finds it.
            let records = vec![0; share.encoding.record_bytes()].into();
            let run = RecordRun { first_segment: change.node.index, records };
            let mut parts = PayloadParts::default();
            share.index_run(&run, &[change.hash], false, &mut parts);
            let groups = parts.into_subtrees(&share.context, share.geometry);
            next.editor.graft_subtrees(&staging.tree, &groups, &[change.node])?
        };
        Ok(())
    }

    /// Stages a node whose hash is known and whose content is not: a leaf, or one of level 4 or more.
    pub fn stage_damage(&mut self, staging_id: StagingId, change: Change) -> Result<()> {
        self.check_stageable()?;
        check_node(change.node)?;
        self.renew_staging(staging_id)?;
        let copied_bytes = self.estimate_copied_bytes(&[change], self.has_retained_trees());
        self.share.context.check_space(copied_bytes)?;
        // The applied tree keeps what the staging copies, so this space does not come back.
        self.check_rewrites(&[change], &[], Margin::Half)?;
        self.submit_entry(Entry::StageHash(staging_id, change))
    }

    /// Replaces `node` with a hole in a staging. It reads nothing under `node`.
    pub fn stage_hole(&mut self, staging_id: StagingId, node: NodeId) -> Result<()> {
        self.stage_damage(staging_id, Change { node, hash: Hash::HOLE })
    }

    /// Forgets a staging, if it exists. An accepted proposal keeps the records that it needs.
    pub fn discard_staging(&mut self, staging_id: StagingId) {
        self.core.staging_uses.remove(&staging_id);
        if self.has_staging(staging_id) {
            // Only a store that has stopped refuses the entry.
            drop(self.submit_entry(Entry::DiscardStaging(staging_id)));
        }
    }

    /// Makes a staging read-only, so that it can be accepted or installed.
    ///
    /// For a sealed staging it only renews the idle timeout.
    pub fn close_staging(&mut self, staging_id: StagingId) -> Result<()> {
        self.check_stageable()?;
        self.renew_staging(staging_id)?;
        if self.core.state.get_staging(staging_id)?.is_sealed {
            return Ok(());
        }
        self.submit_entry(Entry::SealStaging(staging_id))
    }

    /// Atomically applies `root`, whose tree is the whole of a sealed staging, and ends the staging.
    ///
    /// It fails with `VersionMismatch` if the staging's base is no longer the applied tree.
    pub fn install_staging(&mut self, root: Arc<SignedRoot>, staging_id: StagingId) -> Result<()> {
        self.check_writable()?;
        if root.deleted {
            return self.record_root(root);
        }
        self.check_root(&root)?;
        self.submit_entry(Entry::InstallStaging(staging_id, root))
    }
}
