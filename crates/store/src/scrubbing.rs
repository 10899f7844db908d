//! Checks the structures that belong to no share: superblocks, tables and allocated space.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::block::BlockKind;
use crate::btree::{BTree, Item};
use crate::checkpoint::{Catalog, CheckpointBlock, find_leaks};
use crate::context::Context;
use crate::maintenance::Maintenance;
use crate::reader::{IoMode, Reader};
use crate::{IoPriority, Result, StoreError};

const MODE: IoMode = IoMode::Async(IoPriority::Background);
/// The entries of a table that one reader checks.
const STEP_ENTRY_COUNT: usize = 512;
/// The pause after each step, which limits scrubbing to about 300 pages a second.
const STEP_PAUSE: Duration = Duration::from_millis(50);
/// The pause after a search for leaks. It doubles after each failure.
const MIN_SEARCH_PAUSE: Duration = Duration::from_secs(10);
const MAX_SEARCH_PAUSE: Duration = Duration::from_secs(24 * 3600);

async fn scrub_table<K: Item + Ord + Copy, V: Item>(
    context: &Arc<Context>,
    get_table: fn(&Catalog) -> &BTree<K, V>,
) -> Result<()> {
    let mut after = None;
    loop {
        let (reader, catalog) =
            (Reader::for_request(context, MODE).skip_cache(), context.get_catalog());
        match get_table(&catalog).list_entries(&reader, after, STEP_ENTRY_COUNT).await {
            Ok(entries) if entries.len() < STEP_ENTRY_COUNT => return Ok(()),
            Ok(entries) => after = entries.last().map(|entry| entry.0),
            Err(StoreError::Busy(_)) => {}
            Err(error) => return Err(error),
        }
        drop(reader);
        sleep(STEP_PAUSE).await;
    }
}

/// Reads both copies of each superblock, checkpoint block and index page, and repairs a corrupt one.
pub(crate) async fn scrub_tables(context: &Arc<Context>) -> Result<()> {
    let mut is_intact = MODE.run_job(context, |context| context.log.verify_superblocks()).await?;
    let reader = Reader::for_request(context, MODE).skip_cache();
    if let Some(pointer) = context.log.get_checkpoint() {
        let block = reader.read_block::<CheckpointBlock>(BlockKind::Checkpoint, pointer).await;
        is_intact &= !matches!(block, Ok(None));
    }
    drop(reader);
    if !is_intact {
        context.schedule_checkpoint(Duration::ZERO);
    }
    scrub_table(context, |catalog| &catalog.shares).await?;
    scrub_table(context, |catalog| &catalog.reference_counts).await?;
    scrub_table(context, |catalog| &catalog.free_records.lengths).await?;
    scrub_table(context, |catalog| &catalog.free_metadata.lengths).await
}

impl Maintenance {
    /// Resolves when a checkpoint fails for lack of space.
    async fn wait_for_full_disk(&self) {
        loop {
            self.checkpoint_finished.notified().await;
            if matches!(*self.registry.context.checkpoint_error.lock(), Some(StoreError::DiskFull))
            {
                return;
            }
        }
    }

    /// Searches the latest checkpoint for leaks, which the next one frees. Returns whether it found any.
    pub async fn collect_leaks(&self) -> Result<bool> {
        let (context, checkpoint_lock) =
            (&self.registry.context, self.checkpoint_lock.lock().await);
        let Some(pointer) = context.log.get_checkpoint() else { return Ok(false) };
        if context.frozen_metadata_end.get_total() > 0 || context.leaks.lock().is_some() {
            return Err(StoreError::Busy("searches for leaks"));
        }
        let metadata_end = context.metadata.allocator.lock().end;
        let _frozen = context.frozen_metadata_end.charge_amount(metadata_end);
        let tile_count = context.log.get_lost_tile_count();
        drop(checkpoint_lock);
        let reader = Reader::for_store(context, MODE).skip_cache();
        let leaks = tokio::select! {
            biased;
            leaks = Box::pin(find_leaks(&reader, pointer, tile_count)) => leaks?,
            () = self.wait_for_full_disk() => return Err(StoreError::DiskFull),
        };
        let has_leaks = !leaks.is_empty();
        if has_leaks || tile_count > 0 {
            let record_bytes = leaks.records.get_total_bytes();
            tracing::info!(record_bytes, "freeing the space under damaged tiles");
            *context.leaks.lock() = Some(Arc::new(leaks));
            context.schedule_checkpoint(Duration::ZERO);
        }
        Ok(has_leaks)
    }

    pub async fn run_leak_searches(&self) -> Result<Infallible> {
        let (context, mut pause) = (&self.registry.context, MIN_SEARCH_PAUSE);
        loop {
            let checkpoint_finished = self.checkpoint_finished.notified();
            if context.log.get_lost_tile_count() == 0 || context.leaks.lock().is_some() {
                checkpoint_finished.await;
                continue;
            }
            pause = match self.collect_leaks().await {
                Ok(_) => MIN_SEARCH_PAUSE,
                Err(error) => {
                    tracing::warn!(%error, "cannot free the space under a damaged tile yet");
                    MAX_SEARCH_PAUSE.min(2 * pause)
                }
            };
            sleep(pause).await;
        }
    }
}
