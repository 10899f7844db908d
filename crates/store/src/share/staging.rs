//! Stagings: trees of any size that are built in a layer of their own, outside the log.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::time::Instant;
use truckee_format::{
    Change, Hash, NodeId, RecordRun, SegmentRange, SignedRoot, StagingId, Version, compute_changes,
    compute_segment_hashes,
};

use super::guard::check_node;
use super::state::Core;
use super::{Share, ShareGuard};
use crate::context::Charge;
use crate::disk::{DiskFile, run_job};
use crate::error::check_limit;
use crate::tree::{
    Delta, Edit, FileUpdate, Graft, LayerSet, Link, Overlay, Pointer, Relocation, TreeWriter,
    TrimList, Walker,
};
use crate::{MAX_READ_BYTES, MAX_SHARE_STAGING_COUNT, Result, StoreError};

/// The layer demand at which a new staging is refused. Checkpoints need the other layers.
const MAX_STAGING_LAYER_DEMAND: usize = 48;

/// What a new staging contains.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StagingBase {
    /// Only holes. The staging is independent of the share's versions.
    Empty,
    /// The applied tree. The staging can be installed only while that tree is applied.
    Applied,
}

enum Phase {
    Open {
        layer: u8,
        file: Arc<dyn DiskFile>,
    },
    /// No more writes are taken, but the layer is not known to be synced.
    Sealing {
        layer: u8,
        file: Arc<dyn DiskFile>,
    },
    Sealed,
}

pub(super) struct Staging {
    phase: Phase,
    root: Pointer,
    /// The stamp and version of the applied tree, if the staging started from it.
    base: Option<(u64, Version)>,
    /// Where the staging replaced records of its base with holes.
    trims: TrimList,
    /// Segments that are known to contain no hole.
    dense_range: SegmentRange,
    pub last_use: Instant,
    _count: Charge,
}

impl Staging {
    pub fn get_layers(&self) -> LayerSet {
        match self.phase {
            Phase::Open { layer, .. } | Phase::Sealing { layer, .. } => {
                self.root.layers | LayerSet::from_layer(layer)
            }
            Phase::Sealed => self.root.layers,
        }
    }
}

impl Core {
    /// Forgets the staging of an applied graft, whose layer now belongs to the share's tree.
    pub(super) fn consume_staging(&mut self, graft: &Graft) {
        self.stagings.retain(|_, staging| {
            !matches!(staging.phase, Phase::Sealed) || staging.root != graft.root
        });
    }

    fn get_staging(&mut self, staging_id: StagingId) -> Result<&mut Staging> {
        let staging = self.stagings.get_mut(&staging_id).ok_or(StoreError::StagingNotFound)?;
        staging.last_use = Instant::now();
        Ok(staging)
    }

    fn get_sealed_staging(&mut self, staging_id: StagingId) -> Result<&Staging> {
        match self.get_staging(staging_id)? {
            staging @ Staging { phase: Phase::Sealed, .. } => Ok(staging),
            _ => Err(StoreError::InvalidArgument("the staging is not sealed")),
        }
    }
}

impl Share {
    /// Syncs a staging and makes it read-only, so that it can be accepted or installed.
    ///
    /// Sealing a sealed staging only renews its idle timeout.
    pub async fn seal_staging(&self, staging_id: StagingId) -> Result<()> {
        let Some(file) = self.lock().begin_seal(staging_id)? else { return Ok(()) };
        let share = self.this.upgrade().expect("the caller holds the share");
        run_job(&*self.files.context.disk, move || {
            share.files.context.log.require_success(file.sync_data())?;
            share.files.open_directory()?.sync_names()?;
            // A concurrent seal may have consumed the file's writeback error.
            share.files.context.log.check_health()?;
            let mut core = share.core.lock();
            let staging = core.get_staging(staging_id)?;
            match &staging.phase {
                Phase::Sealing { file: current, .. } if Arc::ptr_eq(current, &file) => {
                    staging.phase = Phase::Sealed;
                }
                Phase::Sealed => {}
                _ => return Err(StoreError::StagingNotFound),
            }
            Ok(())
        })
        .await
    }
}

impl ShareGuard<'_> {
    fn build_staging(&self, phase: Phase, root: Pointer) -> Staging {
        Staging {
            phase,
            root,
            base: None,
            trims: TrimList::default(),
            dense_range: SegmentRange::new(0, 0),
            last_use: Instant::now(),
            _count: self.get_files().context.staging_count.charge_amount(1),
        }
    }

    /// Registers the staging behind the accepted proposal again after a restart.
    pub(super) fn restore_staging(&mut self) {
        if let Some(graft) = self.core.get_state().get_accepted_graft() {
            let (staging_id, staging) =
                (graft.staging_id, self.build_staging(Phase::Sealed, graft.root));
            self.core.stagings.insert(staging_id, staging);
        }
    }

    /// Returns whether the staging exists.
    pub fn has_staging(&self, staging_id: StagingId) -> bool {
        self.core.stagings.contains_key(&staging_id)
    }

    /// Starts a staging, replacing any with the same `staging_id`.
    pub fn create_staging(&mut self, staging_id: StagingId, base: StagingBase) -> Result<()> {
        self.check_writable()?;
        let files = self.get_files();
        let context = &files.context;
        if !self.has_staging(staging_id)
            && (self.core.stagings.len() >= MAX_SHARE_STAGING_COUNT
                || context.staging_count.get_total() >= context.options.staging_count as u64)
        {
            return Err(StoreError::Busy("stagings"));
        }
        self.activate_share();
        if self.core.is_short_of_layers() {
            context.was_short_of_layers.store(true, Ordering::Relaxed);
            context.maintenance_requested.notify_one();
        }
        self.core.check_spare_layer(MAX_STAGING_LAYER_DEMAND)?;
        let layer = self.core.allocate_layer()?;
        let file = files.create_layer(layer)?;
        let mut staging =
            self.build_staging(Phase::Open { layer, file: file.clone() }, Pointer::HOLE);
        if base == StagingBase::Applied {
            // Only the part of the tree that is in memory is copied; the rest is shared.
            let (state, overlay) = (self.core.get_state(), &self.core.overlay);
            let update = FileUpdate::begin(context, file)?;
            let walker = Walker::new(files, overlay, None);
            let writer = TreeWriter::new(walker, layer, &update, Relocation::default());
            staging.root = writer.write_tree(state.tree)?;
            staging.base = Some((state.stamp, state.get_applied_version()));
        }
        self.core.stagings.insert(staging_id, staging);
        Ok(())
    }

    fn stage_edit(&mut self, staging_id: StagingId, edit: Edit, hashes: &[Hash]) -> Result<()> {
        let files = self.get_files();
        let staging = self.core.get_staging(staging_id)?;
        let Phase::Open { layer, file } = &staging.phase else {
            return Err(StoreError::InvalidArgument("the staging is sealed"));
        };
        files.context.check_space(edit.estimate_disk_bytes())?;
        let overlay = Overlay::new(staging.root);
        let parent = Link::from_base(staging.root.hash);
        let delta = Delta::build_from_hashes(
            &mut Walker::new(files, &overlay, None),
            parent,
            edit,
            hashes,
        )?;
        let update = FileUpdate::begin(&files.context, file.clone())?;
        let walker = Walker::new(files, &overlay, Some(&delta));
        let writer = TreeWriter::new(walker, *layer, &update, Relocation::default());
        match writer.enable_writeback().write_tree(delta.root) {
            Ok(root) => {
                staging.root = root;
                staging.trims.add_list(&delta.trims);
                Ok(())
            }
            Err(error) => {
                // The failed write may have overwritten records that the old root refers to.
                self.discard_staging(staging_id);
                Err(error)
            }
        }
    }

    /// Writes `run` into a staging. An empty run only renews the idle timeout.
    ///
    /// Runs may come in any order; ascending order is the fastest. To refill a damaged node in
    /// pieces, pass it to [`ShareGuard::stage_hole`] first.
    pub fn stage_records(&mut self, staging_id: StagingId, run: &RecordRun) -> Result<()> {
        self.check_writable()?;
        self.core.get_staging(staging_id)?;
        if run.records.is_empty() {
            return Ok(());
        }
        check_limit("the run's byte count", run.records.len() as u64, MAX_READ_BYTES)?;
        let (encoding, share_index) = (&self.get_files().encoding, self.get_files().share_index);
        let message = "the run has a partial record or leaves the tree";
        let segments = run.get_segments(encoding).ok_or(StoreError::InvalidArgument(message))?;
        let hashes = compute_segment_hashes(encoding, share_index, segments.start, &run.records);
        let changes = compute_changes(segments.start, &hashes);
        self.stage_edit(
            staging_id,
            Edit { changes, runs: vec![run.clone()], graft: None },
            &hashes,
        )?;
        let dense_range = &mut self.core.get_staging(staging_id)?.dense_range;
        let start =
            if dense_range.end == segments.start { dense_range.start } else { segments.start };
        *dense_range = SegmentRange::new(start, segments.end);
        Ok(())
    }

    /// Replaces `node` with a hole in a staging. It reads nothing under `node`.
    pub fn stage_hole(&mut self, staging_id: StagingId, node: NodeId) -> Result<()> {
        self.check_writable()?;
        check_node(node)?;
        let edit = Edit { changes: vec![Change { node, hash: Hash::HOLE }], ..Edit::default() };
        self.stage_edit(staging_id, edit, &[])?;
        self.core.get_staging(staging_id)?.dense_range = SegmentRange::new(0, 0);
        Ok(())
    }

    /// Forgets a staging, if it exists. An accepted proposal keeps the records that it needs.
    pub fn discard_staging(&mut self, staging_id: StagingId) {
        self.core.stagings.remove(&staging_id);
    }

    /// Returns the file to sync, or `None` if the staging is sealed already.
    fn begin_seal(&mut self, staging_id: StagingId) -> Result<Option<Arc<dyn DiskFile>>> {
        self.check_writable()?;
        let staging = self.core.get_staging(staging_id)?;
        let (Phase::Open { layer, file } | Phase::Sealing { layer, file }) = &staging.phase else {
            return Ok(None);
        };
        let file = file.clone();
        staging.phase = Phase::Sealing { layer: *layer, file: file.clone() };
        Ok(Some(file))
    }

    /// Checks the staging against the changes that no run touches. `None` means that none needs it.
    pub(super) fn build_proposal_graft(
        &mut self,
        staging_id: StagingId,
        changes: &[Change],
        runs: &[RecordRun],
    ) -> Result<Option<Graft>> {
        let files = self.get_files();
        let inline_ranges: Vec<SegmentRange> = (runs.iter())
            .filter_map(|run| run.get_segments(&files.encoding))
            .filter(|range| !range.is_empty())
            .collect();
        let is_staged = |change: &&Change| {
            let segments = change.node.get_segments();
            let index = inline_ranges.partition_point(|range| range.end <= segments.start);
            let range = inline_ranges.get(index);
            !change.hash.is_hole() && range.is_none_or(|range| range.intersect(segments).is_none())
        };
        if !changes.iter().any(|change| is_staged(&change)) {
            return Ok(None);
        }
        let staging = self.core.get_sealed_staging(staging_id)?;
        let overlay = Overlay::new(staging.root);
        let mut walker = Walker::new(files, &overlay, None);
        let mut trims = TrimList::default();
        for &Change { node, hash } in changes.iter().filter(is_staged) {
            if walker.find_node(Link::from_base(staging.root.hash), node)?.hash != hash {
                return Err(StoreError::PayloadMismatch { node });
            }
            if staging.dense_range.intersect(node.get_segments()) != Some(node.get_segments()) {
                trims.add_node(node);
            }
        }
        Ok(Some(Graft { staging_id, root: staging.root, trims }))
    }

    /// Atomically applies `root`, whose tree is the whole of a sealed staging, and ends the staging.
    ///
    /// It fails with `VersionMismatch` if the staging's base is no longer the applied tree.
    pub fn install_staging(&mut self, root: Arc<SignedRoot>, staging_id: StagingId) -> Result<()> {
        self.check_writable()?;
        let (applied_stamp, applied) = (self.core.get_state().stamp, self.get_applied_version());
        let staging = self.core.get_sealed_staging(staging_id)?;
        let mut trims = staging.trims.clone();
        match staging.base {
            Some((stamp, version)) if stamp != applied_stamp => {
                return Err(StoreError::VersionMismatch { version, applied });
            }
            Some(_) => {}
            None => trims.add_node(NodeId::ROOT),
        }
        let changes = vec![Change { node: NodeId::ROOT, hash: staging.root.hash }];
        let graft = Some(Graft { staging_id, root: staging.root, trims });
        self.install_edit(root, Edit { changes, runs: Vec::new(), graft })
    }
}
