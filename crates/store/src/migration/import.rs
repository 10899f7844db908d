//! Copies format 1 shares into the new store, and frees their old space as it goes.
//!
//! Every step checks what the new store already has, so a share can be imported again after a crash.

use std::sync::Arc;

use truckee_format::{
    Change, FileId, NodeId, Payload, RecordRun, SegmentRange, StagingId, compute_segment_hashes,
};

use super::old_layers::{Layers, REGION_LEVEL};
use super::old_share::{OldShare, ShareState};
use super::old_tree::{Content, Subtree};
use crate::disk::{PAGE_BYTES, SECTOR_BYTES};
use crate::share::Entry;
use crate::tree::MAX_GROUP_LEVEL;
use crate::{Disk, Result, Share, StagingBase, Store, StoreError};

/// Old space is freed in units of at most this many record bytes, or one group.
const MAX_UNIT_BYTES: usize = 8 << 20;
/// One read takes at most this many record bytes, or one group.
const MAX_RUN_BYTES: usize = 2 << 20;
/// Old space is freed once this many bytes, or as many as are free, are stored twice.
const MAX_DUPLICATE_BYTES: u64 = 1 << 30;
/// With less free space than this, old space is freed after every unit and share.
const MIN_FREE_BYTES: u64 = 24 << 20;
const HISTORY_CHUNK_LENGTH: usize = 1024;

pub(super) fn is_share_lost(store: &Store, file_id: FileId) -> Result<bool> {
    match store.get_share(file_id) {
        Err(StoreError::StateLost { .. }) => Ok(true),
        result => result.map(|_| false),
    }
}

/// Returns the highest level, from a group to a region, whose records fit in `max_bytes`.
fn find_fitting_level(layers: &Layers, max_bytes: usize) -> u8 {
    let level = (max_bytes / layers.encoding.record_bytes()).max(1).ilog2() as u8;
    level.clamp(MAX_GROUP_LEVEL, REGION_LEVEL)
}

/// Returns the most records that are copied before their old space is freed.
pub(super) fn count_unit_records(layers: &Layers) -> u64 {
    1 << find_fitting_level(layers, MAX_UNIT_BYTES)
}

pub(super) struct Importer<'a> {
    disk: &'a dyn Disk,
    store: &'a Store,
    /// The old files of imported shares.
    obsolete_paths: Vec<String>,
    /// The bytes that were imported since old space was last freed.
    duplicate_bytes: u64,
    /// The expected record bytes of the new store at the end.
    total_bytes: u64,
}

impl<'a> Importer<'a> {
    pub fn new(disk: &'a dyn Disk, store: &'a Store, remaining_bytes: u64) -> Self {
        let total_bytes = store.get_usage().record_bytes + remaining_bytes;
        Self { disk, store, obsolete_paths: Vec::new(), duplicate_bytes: 0, total_bytes }
    }

    pub fn log_progress(&self) {
        let copied_bytes = self.store.get_usage().record_bytes;
        let total_bytes = self.total_bytes.max(copied_bytes);
        tracing::info!(
            "migrating the store to storage format 2: {} of about {} MiB ({}%)",
            copied_bytes >> 20,
            total_bytes >> 20,
            copied_bytes * 100 / total_bytes.max(1)
        );
    }

    /// Removes `paths` once a later share is durable, unless the state of `file_id` is lost.
    pub fn schedule_removal(&mut self, file_id: FileId, paths: Vec<String>) -> Result<()> {
        if !is_share_lost(self.store, file_id)? {
            self.obsolete_paths.extend(paths);
        }
        Ok(())
    }

    /// Accounts for a mutation of about `byte_count` bytes, and makes room in the log for the next.
    fn finish_mutation(&mut self, byte_count: usize) -> Result<()> {
        self.duplicate_bytes += byte_count as u64;
        if self.store.has_log_space() { Ok(()) } else { self.store.flush_blocking() }
    }

    /// If too much is stored twice, makes the import durable, removes the files of earlier shares and
    /// returns `true`. The current share must exist in the new store.
    fn reclaim_space(&mut self) -> Result<bool> {
        let spare_bytes = self.store.get_usage().free_bytes.saturating_sub(MIN_FREE_BYTES);
        if self.duplicate_bytes < MAX_DUPLICATE_BYTES.min(spare_bytes) {
            return Ok(false);
        }
        self.store.flush_blocking()?;
        self.obsolete_paths.drain(..).try_for_each(|path| self.disk.remove_file(&path))?;
        self.duplicate_bytes = 0;
        self.log_progress();
        Ok(true)
    }

    pub fn import_share(&mut self, file_id: FileId, old_share: OldShare) -> Result<()> {
        if is_share_lost(self.store, file_id)? {
            return Ok(());
        }
        let result = match old_share {
            OldShare::Absent => Ok(()),
            OldShare::Lost => Err(StoreError::StateLost { file_id }),
            OldShare::Intact(state) => self.import_state(*state),
        };
        // `Damaged` means that the accepted proposal cannot be restored, so a vote is lost.
        let Err(error @ (StoreError::StateLost { .. } | StoreError::Damaged { .. })) = result
        else {
            return result;
        };
        tracing::warn!(%file_id, %error, "migrating a share with lost state");
        match self.store.get_share(file_id)? {
            Some(share) => share.lock().submit_entry(Entry::MarkLost)?,
            None => self.store.create_lost_share(file_id)?,
        }
        self.finish_mutation(PAGE_BYTES)
    }

    fn open_share(&mut self, state: &ShareState) -> Result<Arc<Share>> {
        let Layers { file_id, encoding, share_index, .. } = state.layers;
        let share = match self.store.get_share(file_id)? {
            Some(share) => share,
            None => {
                self.store.create_share(file_id, encoding, share_index, state.control.0.clone())?
            }
        };
        self.finish_mutation(PAGE_BYTES + state.control.len())?;
        self.reclaim_space().map(|_| share)
    }

    fn import_state(&mut self, mut state: ShareState) -> Result<()> {
        let share = self.open_share(&state)?;
        if share.lock().get_accepted().is_some() {
            // Accepting is the last step. Recording the latest root again could apply the proposal.
            return Ok(());
        }
        let mut payload = Payload { staging: None, runs: Vec::new() };
        // The payload is first, since it may refer to layers that copying the applied tree punches.
        if let Some(accepted) = &state.accepted
            && let Some(graft) = &accepted.edit.graft
        {
            let layer_set = graft.root.layer_set & !state.layer_set;
            TreeCopy::new(self, &share, &mut state.layers, graft.staging_id, layer_set)
                .copy_tree(&accepted.payload)?;
            payload.staging = Some(graft.staging_id);
        }
        let applied_version = share.lock().get_applied_version();
        if let Some(root) = state.applied_root.clone().filter(|root| root.version > applied_version)
        {
            let staging_id = StagingId(payload.staging.map_or(0, |taken_id| !taken_id.0));
            TreeCopy::new(self, &share, &mut state.layers, staging_id, state.layer_set)
                .copy_tree(&state.tree)?;
            share.lock().install_staging(root, staging_id)?;
        }
        if let Some(root) = state.latest_root.clone() {
            share.lock().record_root(root)?;
        }
        for roots in state.read_history()?.chunks(HISTORY_CHUNK_LENGTH) {
            share.lock().add_historic_roots(roots)?;
            self.finish_mutation(roots.len() * SECTOR_BYTES)?;
        }
        if let Some(accepted) = state.accepted {
            payload.runs = accepted.edit.runs;
            share.lock().accept(accepted.proposal, &payload)?;
        }
        self.finish_mutation(payload.runs.iter().map(|run| run.records.len()).sum())
    }
}

/// The copy of one old tree into a staging.
struct TreeCopy<'a, 'i, 'l> {
    importer: &'a mut Importer<'i>,
    share: &'a Share,
    layers: &'a mut Layers<'l>,
    staging_id: StagingId,
    /// The layers in which copied units are punched.
    layer_set: u64,
    unpunched_units: Vec<NodeId>,
    /// The segment and the subtree of each leaf of the current unit.
    leaves: Vec<(u64, Subtree)>,
}

impl<'a, 'i, 'l> TreeCopy<'a, 'i, 'l> {
    fn new(
        importer: &'a mut Importer<'i>,
        share: &'a Share,
        layers: &'a mut Layers<'l>,
        staging_id: StagingId,
        layer_set: u64,
    ) -> Self {
        let (unpunched_units, leaves) = Default::default();
        Self { importer, share, layers, staging_id, layer_set, unpunched_units, leaves }
    }

    fn copy_tree(mut self, tree: &Subtree) -> Result<()> {
        if !self.share.lock().has_staging(self.staging_id) {
            self.share.lock().create_staging(self.staging_id, StagingBase::Empty)?;
        }
        self.copy_units(NodeId::ROOT, tree)?;
        self.share.lock().close_staging(self.staging_id)
    }

    /// Returns the children of `node`. If it is damaged, stages its hash alone and returns none.
    fn split_node(&mut self, node: NodeId, subtree: &Subtree) -> Result<Vec<(NodeId, Subtree)>> {
        match subtree.load_children(self.layers, node) {
            Err(StoreError::Damaged { .. }) => {
                self.stage_damage(node, subtree).map(|()| Vec::new())
            }
            result => {
                let children = node.get_children().into_iter().zip(result?);
                Ok(children.filter(|(_, child)| !child.hash.is_hole()).collect())
            }
        }
    }

    fn copy_units(&mut self, node: NodeId, subtree: &Subtree) -> Result<()> {
        if node.level > find_fitting_level(self.layers, MAX_UNIT_BYTES) {
            let children = self.split_node(node, subtree)?;
            return children.iter().try_for_each(|(node, child)| self.copy_units(*node, child));
        }
        // A unit that the staging has whole may be punched already, so it must not be read.
        if self.share.lock().get_staged_hash(self.staging_id, node)? != subtree.hash {
            self.collect_leaves(node, subtree)?;
            let run_level = find_fitting_level(self.layers, MAX_RUN_BYTES);
            for run in std::mem::take(&mut self.leaves).chunk_by(|(first, _), (second, _)| {
                first + 1 == *second && first >> run_level == second >> run_level
            }) {
                self.copy_run(run)?;
            }
        }
        self.unpunched_units.push(node);
        if self.importer.reclaim_space()? {
            self.layers.punch_nodes(self.layer_set, &std::mem::take(&mut self.unpunched_units))?;
        }
        Ok(())
    }

    fn collect_leaves(&mut self, node: NodeId, subtree: &Subtree) -> Result<()> {
        if node.level > MAX_GROUP_LEVEL {
            let children = self.split_node(node, subtree)?;
            return children.iter().try_for_each(|(node, child)| self.collect_leaves(*node, child));
        }
        let leaf_count = self.leaves.len();
        match subtree.collect_leaves(self.layers, node, &mut self.leaves) {
            Err(StoreError::Damaged { .. }) => {
                self.leaves.truncate(leaf_count);
                self.stage_damage(node, subtree)
            }
            result => result,
        }
    }

    fn read_records(&mut self, leaves: &[(u64, Subtree)]) -> Result<Vec<u8>> {
        let record_bytes = self.layers.encoding.record_bytes();
        let mut records = Vec::with_capacity(leaves.len() * record_bytes);
        let get_location = |leaf: &(u64, Subtree)| match leaf.1.content {
            Content::Stored { location } => Some(location),
            _ => None,
        };
        for extent in leaves.chunk_by(|first, second| {
            get_location(first).is_some() && get_location(first) == get_location(second)
        }) {
            let (start, Subtree { content, .. }) = &extent[0];
            match content {
                Content::Stored { location } => {
                    let segments = SegmentRange::new(*start, start + extent.len() as u64);
                    self.layers.read_records(segments, *location, &mut records)?;
                }
                Content::LoggedRecord(record) => records.extend_from_slice(record),
                Content::Absent | Content::Branch(_) => {
                    records.resize(records.len() + record_bytes, 0)
                }
            }
        }
        Ok(records)
    }

    /// Copies consecutive `leaves`. A rotten record keeps its hash, so that scrubbing repairs it.
    fn copy_run(&mut self, leaves: &[(u64, Subtree)]) -> Result<()> {
        let run =
            RecordRun { first_segment: leaves[0].0, records: self.read_records(leaves)?.into() };
        let (encoding, share_index) = (self.layers.encoding, self.layers.share_index);
        let hashes =
            compute_segment_hashes(&encoding, share_index, run.first_segment, &run.records);
        self.share.lock().stage_records(self.staging_id, &run)?;
        self.importer.finish_mutation(run.records.len())?;
        for ((segment, leaf), hash) in leaves.iter().zip(hashes) {
            if leaf.hash != hash {
                self.stage_damage(NodeId::from_segment(*segment), leaf)?;
            }
        }
        Ok(())
    }

    fn stage_damage(&mut self, node: NodeId, subtree: &Subtree) -> Result<()> {
        self.share.lock().stage_damage(self.staging_id, Change { node, hash: subtree.hash })?;
        self.importer.finish_mutation(0)
    }
}
