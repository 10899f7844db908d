//! Checkpoints: each writes the state of all shares at one log position, with three syncs.

mod catalog;
mod free_space;
mod leaks;
mod pacing;
mod references;
mod transaction;
mod trees;
mod writes;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

pub(crate) use catalog::{
    Catalog, CheckpointBlock, IndexEntry, punch_abandoned_writes, restore_checkpoint,
};
pub(crate) use leaks::{Leaks, find_leaks};
pub(crate) use pacing::Pacing;
use pacing::Phase;
pub(crate) use transaction::Transaction;
use trees::{DirtyNodes, TreePlanner};

use crate::block::{BlockKind, BlockPointer};
use crate::context::Context;
use crate::fill::CheckpointProgress;
use crate::reader::{IoMode, Reader, drain_readers, run_inline};
use crate::registry::Registry;
use crate::share::{HistoryBlocks, Snapshot, Status};
use crate::space::{Extent, update_reference_page_count};
use crate::tree::{Location, Tree};
use crate::{LogPosition, Result, StoreError};

/// The tiles of garbage that a checkpoint releases beyond what its own changes can add.
const GARBAGE_TILE_COUNT: usize = 512;
/// Releasing garbage rewrites index pages, so each step of this backoff halves it.
const MAX_GARBAGE_BACKOFF: u64 = 20;

/// The changes of all shares up to one log position.
pub(crate) struct CheckpointSnapshot {
    position: LogPosition,
    /// In ascending order of file id.
    snapshots: Vec<Snapshot>,
    logged_groups: Vec<Extent>,
    share_count: u64,
    reserved_bytes: u64,
    leaks: Option<Arc<Leaks>>,
}

struct Plan {
    catalog: Catalog,
    pointer: BlockPointer,
    /// The history of each snapshot.
    history_blocks: Vec<HistoryBlocks>,
}

impl CheckpointSnapshot {
    /// Takes a snapshot of each share that has changed after `checkpointed_position`.
    pub fn take_from(registry: &Registry, checkpointed_position: LogPosition) -> Self {
        let context = &registry.context;
        let _snapshot_lock = context.snapshot_lock.write();
        let generation = context.generation.fetch_add(1, Ordering::Relaxed) + 1;
        context.frozen_generation.store(generation, Ordering::Relaxed);
        *context.schedule.lock() = None;
        context.copied_tile_count.set_total(0);
        *context.checkpoint_progress.lock() = CheckpointProgress {
            log_bytes: context.log.get_used_bytes(),
            dirty_bytes: context.dirty_bytes.get_total(),
            dirty_run_count: context.dirty_run_count.get_total(),
            rewrite_bytes: context.rewrite_bytes.get_total(),
            written_fraction: 0.0,
        };
        let shares = registry.list_active().into_iter();
        Self {
            position: context.log.close_batch(),
            snapshots: shares
                .filter_map(|share| Snapshot::take_after(share, checkpointed_position))
                .collect(),
            logged_groups: context.records.allocator.lock().get_logged_groups().to_vec(),
            share_count: context.share_count.get_total(),
            reserved_bytes: context.reserved_bytes.get_total(),
            leaks: context.leaks.lock().clone(),
        }
    }

    /// Makes the checkpoint cover the log only up to `position`, the last that replay has applied.
    pub fn limit_to(self, position: LogPosition) -> Self {
        Self { position, ..self }
    }

    /// Returns whether the checkpoint would end the retention of a version.
    pub fn has_replaced_trees(&self) -> bool {
        self.snapshots.iter().any(|snapshot| snapshot.has_replaced_trees)
    }

    /// Writes the checkpoint and returns its position. After an error, a new snapshot can be written.
    pub async fn write_checkpoint(
        mut self,
        context: &Arc<Context>,
        mode: IoMode,
        pacing: &Pacing<'_>,
    ) -> Result<LogPosition> {
        self.snapshots.iter_mut().for_each(Snapshot::end_retention);
        // Overwriting is safe only if replay reaches this moment. If the ring is too full for that,
        // the checkpoint writes only to free extents, and itself makes the entries durable.
        let may_overwrite = context.log.wait_for_all_entries().await?;
        drain_readers(context, mode).await;
        pacing.report_phase(Phase::Planning);
        let position = self.position;
        let build_plan = move |context: &Arc<Context>| {
            let mut transaction = Transaction::new(context, position);
            let plan = self.build_plan(&mut transaction, may_overwrite);
            Ok((self, transaction, plan))
        };
        let (snapshot, mut transaction, mut plan) = mode.run_job(context, build_plan).await?;
        if plan.is_ok() {
            pacing.report_phase(Phase::Writing(0.0));
            plan = transaction.writes.write_all(context, mode, pacing).await.and(plan);
        }
        let plan = match plan {
            Ok(plan) => plan,
            Err(error) => {
                *context.checkpoint_progress.lock() = CheckpointProgress::default();
                context.frozen_generation.store(0, Ordering::Relaxed);
                context.schedule_checkpoint(Duration::ZERO);
                if matches!(error, StoreError::DiskFull)
                    && context.reserve_file.get_allocated_bytes() == 0
                    && context.garbage_backoff.get_total() < MAX_GARBAGE_BACKOFF
                {
                    context.garbage_backoff.add_amount(2);
                }
                let abort = move |_: &Arc<Context>| {
                    transaction.abort_space();
                    Err(error)
                };
                return mode.run_job(context, abort).await;
            }
        };
        let (has_records, pointer) = (transaction.writes.has_records(), plan.pointer);
        let lost_tile_count = transaction.lost_tile_count;
        if has_records {
            mode.run_job(context, |context| context.records.sync_files(&context.log)).await?;
        }
        pacing.report_phase(Phase::SyncingMetadata);
        let install = move |context: &Arc<Context>| {
            context.metadata.sync_files(&context.log)?;
            context.log.install_checkpoint(position, pointer, lost_tile_count)?;
            context.checkpoint_progress.lock().log_bytes = 0;
            Ok(())
        };
        mode.run_job(context, install).await?;
        pacing.report_phase(Phase::Publishing);
        // A reader that overlapped the writes must not cache what it has read after the patches.
        drain_readers(context, mode).await;
        let publish = move |context: &Arc<Context>| {
            transaction.publish_locations();
            snapshot.publish_plan(context, plan);
            Ok(transaction)
        };
        let transaction = mode.run_job(context, publish).await?;
        drain_readers(context, mode).await;
        let commit = move |context: &Arc<Context>| {
            transaction.commit_space();
            update_reference_page_count(&Reader::for_store(context, IoMode::Blocking));
            Ok(position)
        };
        mode.run_job(context, commit).await
    }

    /// Decides every write of the checkpoint. Blocks.
    fn build_plan(&mut self, transaction: &mut Transaction, may_overwrite: bool) -> Result<Plan> {
        let reader = transaction.reader.clone();
        let mut catalog = Catalog::clone(&reader.context.get_catalog());
        let (mut planner, mut shares) = (TreePlanner::new(transaction, &catalog), Vec::new());
        for snapshot in &mut self.snapshots {
            let previous = run_inline(catalog.shares.get_value(&reader, snapshot.get_file_id()))?;
            let (mut nodes, trees) =
                (DirtyNodes::new(snapshot.get_geometry()), snapshot.list_trees());
            planner.add_trees(&mut nodes, &trees);
            shares.push((&*snapshot, previous.unwrap_or_default(), nodes, trees));
        }
        let mut garbage_tile_count = GARBAGE_TILE_COUNT;
        for (_, previous, nodes, _) in
            shares.iter_mut().filter(|share| share.0.get_status() != Status::Lost)
        {
            garbage_tile_count += previous.trees.len() + nodes.count_tiles();
            planner.release_trees(nodes, previous.geometry, &previous.trees)?;
        }
        self.logged_groups
            .iter()
            .try_for_each(|extent| planner.release_group(*extent).map(drop))?;
        if !may_overwrite {
            planner.free_dead_groups();
        }
        let (mut changes, mut history_blocks) = (Vec::new(), Vec::new());
        let history_limit = reader.context.compute_history_block_limit()?;
        for (snapshot, previous, nodes, trees) in shares {
            planner.place_nodes(snapshot.get_file_id(), nodes)?;
            let entry = write_share(&mut planner, snapshot, previous, &trees, history_limit)?;
            history_blocks
                .push(entry.as_ref().map(|entry| entry.history_blocks.clone()).unwrap_or_default());
            changes.push((snapshot.get_file_id(), entry));
        }
        self.leaks.iter().for_each(|leaks| planner.release_leaks(leaks));
        let backoff = reader.context.garbage_backoff.get_total();
        planner.collect_garbage((garbage_tile_count >> backoff).max(1))?;
        planner.finish_plan(&mut catalog)?;
        catalog.shares.apply_changes(transaction, &changes)?;
        catalog.share_count = self.share_count;
        let (catalog, pointer) = transaction.write_catalog(catalog, self.logged_groups.len())?;
        Ok(Plan { catalog, pointer, history_blocks })
    }

    fn publish_plan(self, context: &Context, plan: Plan) {
        *context.catalog.lock() = Arc::new(plan.catalog);
        for (snapshot, history_blocks) in self.snapshots.into_iter().zip(plan.history_blocks) {
            snapshot.finish_checkpoint(history_blocks);
        }
        context.records.allocator.lock().remove_logged_groups(self.logged_groups.len());
        context.leaks.lock().take_if(|_| self.leaks.is_some());
        let progress = std::mem::take(&mut *context.checkpoint_progress.lock());
        context.dirty_bytes.subtract_amount(progress.dirty_bytes);
        context.dirty_run_count.subtract_amount(progress.dirty_run_count);
        context.reserved_bytes.subtract_amount(self.reserved_bytes);
        context.rewrite_bytes.subtract_amount(progress.rewrite_bytes);
        context.garbage_backoff.subtract_amount(1);
        context.checkpoint_count.add_amount(1);
    }
}

/// Writes the header and the history of a share whose `trees` have been placed. Returns the entry
/// that replaces `previous` in the index.
fn write_share(
    planner: &mut TreePlanner,
    snapshot: &Snapshot,
    previous: IndexEntry,
    trees: &[Tree],
    history_limit: usize,
) -> Result<Option<IndexEntry>> {
    let (status, incarnation) = (snapshot.get_status(), snapshot.get_incarnation());
    if status == Status::Lost {
        return Ok(Some(IndexEntry { is_lost: true, ..previous }));
    }
    let trees: Vec<_> = trees.iter().map(|tree| planner.get_stored_tree(tree)).collect();
    let (transaction, mut history_blocks) = (&mut *planner.transaction, previous.history_blocks);
    previous
        .header
        .into_iter()
        .for_each(|header| transaction.free_block(BlockKind::Header, header));
    if status == Status::Removed || incarnation != previous.incarnation {
        for pointer in std::mem::take(&mut history_blocks).into_values() {
            transaction.free_block(BlockKind::History, pointer);
        }
    }
    if status == Status::Removed {
        return Ok(None);
    }
    snapshot.write_history(transaction, &mut history_blocks, history_limit)?;
    let owned: BTreeSet<_> =
        trees.iter().filter(|tree| tree.location != Location::NONE).copied().collect();
    Ok(Some(IndexEntry {
        header: Some(transaction.write_block(BlockKind::Header, &snapshot.build_header(trees))?),
        is_lost: false,
        incarnation,
        geometry: snapshot.get_geometry(),
        trees: owned.into_iter().collect(),
        history_blocks,
    }))
}
