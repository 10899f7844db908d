//! Collects the allocations and writes of one checkpoint, and publishes or undoes them.

use std::any::Any;
use std::sync::Arc;

use borsh::BorshSerialize;

use super::Leaks;
use super::catalog::{Catalog, CheckpointBlock};
use super::free_space::{METADATA_PUNCH_BYTES, RECORD_PUNCH_BYTES, SpaceChanges};
use super::writes::Writes;
use crate::block::{BlockKind, BlockPointer, MAX_BLOCK_BYTES};
use crate::context::Context;
use crate::disk::SECTOR_BYTES;
use crate::error::check_limit;
use crate::reader::{IoMode, Reader};
use crate::space::Extent;
use crate::tree::{Link, Location};
use crate::{LogPosition, Result};

/// Blocks go to free extents of at least this length, so that their writes merge...
const MIN_METADATA_RUN_BYTES: u64 = 32 << 10;
/// ...while the free metadata extents are smaller than the records divided by this.
const METADATA_SLACK_DIVISOR: u64 = 200;
/// Allocating the checkpoint block adds at most this many extents to the pool that it records.
const SPARE_EXTENT_COUNT: usize = 4;

pub(crate) struct Transaction {
    pub reader: Reader,
    position: LogPosition,
    min_run_bytes: u64,
    /// The damaged tiles whose subtrees stay allocated after this checkpoint.
    pub(super) lost_tile_count: u64,
    pub(super) record_space: SpaceChanges,
    metadata_space: SpaceChanges,
    pub(super) writes: Writes,
    /// The new location of each node that the checkpoint writes.
    pub(super) written_nodes: Vec<(Link, Location)>,
    /// The address, decoded content and memory of each block to cache.
    pub(super) cached_blocks: Vec<(u64, Arc<dyn Any + Send + Sync>, usize)>,
}

impl Transaction {
    pub(super) fn new(context: &Arc<Context>, position: LogPosition) -> Self {
        let slack_bytes =
            context.records.allocator.lock().get_used_bytes() / METADATA_SLACK_DIVISOR;
        let has_slack = context.metadata.allocator.lock().get_free_bytes() < slack_bytes;
        Self {
            reader: Reader::for_store(context, IoMode::Blocking),
            position,
            min_run_bytes: if has_slack { MIN_METADATA_RUN_BYTES } else { 0 },
            lost_tile_count: context.log.get_lost_tile_count(),
            record_space: SpaceChanges::default(),
            metadata_space: SpaceChanges::default(),
            writes: Writes::default(),
            written_nodes: Vec::new(),
            cached_blocks: Vec::new(),
        }
    }

    fn allocate_block(&mut self, kind: BlockKind, content_bytes: usize) -> Result<BlockPointer> {
        let copy_bytes = BlockPointer::compute_copy_bytes(content_bytes);
        check_limit("the block's byte count", copy_bytes as u64, MAX_BLOCK_BYTES)?;
        let is_tile = matches!(kind, BlockKind::Tile | BlockKind::UpperTile);
        let stamp = if is_tile { 0 } else { self.position.0 };
        let pointer =
            BlockPointer { address: 0, sector_count: (copy_bytes / SECTOR_BYTES) as u16, stamp };
        let mut allocator = self.reader.context.metadata.allocator.lock();
        let extent =
            allocator.allocate_next_fit(pointer.get_extent(kind).length, self.min_run_bytes)?;
        self.metadata_space.allocated.insert_extent(extent);
        Ok(BlockPointer { address: extent.address, ..pointer })
    }

    pub fn write_block(
        &mut self,
        kind: BlockKind,
        content: &impl BorshSerialize,
    ) -> Result<BlockPointer> {
        let pointer = self.allocate_block(kind, borsh::object_length(content)?)?;
        self.writes.add_copies(pointer.encode_copies(kind, content));
        Ok(pointer)
    }

    /// Also caches `content`, once the checkpoint is durable.
    pub fn write_cached_block<T: BorshSerialize + Send + Sync + 'static>(
        &mut self,
        kind: BlockKind,
        content: T,
    ) -> Result<BlockPointer> {
        let pointer = self.write_block(kind, &content)?;
        self.cached_blocks.push((pointer.address, Arc::new(content), 2 * pointer.get_copy_bytes()));
        Ok(pointer)
    }

    pub fn free_block(&mut self, kind: BlockKind, pointer: BlockPointer) {
        self.metadata_space.free_extent(&self.reader.context.metadata, pointer.get_extent(kind));
    }

    pub(super) fn allocate_groups(&mut self, length: u64) -> Result<Extent> {
        let extent = self.reader.context.records.allocator.lock().allocate_best_fit(length)?;
        self.record_space.allocated.insert_extent(extent);
        Ok(extent)
    }

    pub(super) fn free_group(&mut self, extent: Extent) {
        self.record_space.free_extent(&self.reader.context.records, extent);
    }

    pub(super) fn free_leaked_space(&mut self, leaks: &Leaks) {
        let context = &self.reader.context;
        self.record_space.free_unreachable(&context.records, &leaks.records);
        self.metadata_space.free_unreachable(&context.metadata, &leaks.metadata);
        self.lost_tile_count -= leaks.tile_count;
    }

    /// Adds the free space and the checkpoint block, which are written last. Blocks.
    pub(super) fn write_catalog(
        &mut self,
        mut catalog: Catalog,
        logged_group_count: usize,
    ) -> Result<(Catalog, BlockPointer)> {
        let (reader, context) = (self.reader.clone(), self.reader.context.clone());
        if let Some(previous) = context.log.get_checkpoint() {
            self.free_block(BlockKind::Checkpoint, previous);
        }
        self.record_space.refill_neighbors(&reader, &catalog.free_records)?;
        self.metadata_space.frozen_end = context.frozen_metadata_end.get_total();
        let changes =
            self.record_space.balance_pool(&reader, &context.records, &mut catalog.free_records)?;
        catalog.free_records.lengths.apply_changes(self, &changes)?;
        let changes = self.metadata_space.balance_pool(
            &reader,
            &context.metadata,
            &mut catalog.free_metadata,
        )?;
        catalog.free_metadata.lengths.apply_changes(self, &changes)?;
        let records = self.record_space.save_allocator(&context.records, logged_group_count);
        let metadata = self.metadata_space.save_allocator(&context.metadata, 0);
        let mut block = CheckpointBlock { catalog, records, metadata };
        let max_bytes = borsh::object_length(&block)? + SPARE_EXTENT_COUNT * size_of::<Extent>();
        let pointer = self.allocate_block(BlockKind::Checkpoint, max_bytes)?;
        block.metadata = self.metadata_space.save_allocator(&context.metadata, 0);
        self.writes.add_copies(pointer.encode_copies(BlockKind::Checkpoint, &block));
        context.records.create_files(&context.log)?;
        context.metadata.create_files(&context.log)?;
        Ok((block.catalog, pointer))
    }

    /// Makes the trees in memory refer to what the durable checkpoint has written.
    pub(super) fn publish_locations(&mut self) {
        let context = &self.reader.context;
        let damaged_groups = std::mem::take(&mut self.writes.damaged_groups);
        std::mem::take(&mut self.writes).patch_cached_groups(context);
        for (address, content, byte_count) in self.cached_blocks.drain(..) {
            context.metadata.cache.insert_value(address, content, byte_count);
        }
        self.written_nodes.drain(..).for_each(|(link, location)| link.mark_written(location));
        for (file_id, segments) in damaged_groups {
            tracing::warn!(%file_id, segments.start, "a checkpoint could not read a group that it copies");
            let mut ranges = context.damaged_ranges.lock();
            let range = ranges.entry(file_id).or_insert(segments);
            (range.start, range.end) =
                (range.start.min(segments.start), range.end.max(segments.end));
            context.damage_found.notify_one();
        }
    }

    /// Frees what only the previous checkpoint refers to. Blocks.
    pub(super) fn commit_space(self) {
        // A repair that takes the lock later finds its epoch expired.
        drop(self.reader.context.repair_lock.lock());
        let context = &self.reader.context;
        self.record_space.commit_changes(
            &context.records,
            RECORD_PUNCH_BYTES,
            context.may_defer_punches(),
        );
        self.metadata_space.commit_changes(&context.metadata, METADATA_PUNCH_BYTES, false);
    }

    /// Frees what a failed checkpoint has allocated. Blocks.
    pub(super) fn abort_space(self) {
        self.writes.evict_new_groups(&self.reader.context);
        self.record_space.abort_changes(&self.reader.context.records, RECORD_PUNCH_BYTES);
        self.metadata_space.abort_changes(&self.reader.context.metadata, METADATA_PUNCH_BYTES);
    }
}

#[cfg(test)]
impl Transaction {
    /// Writes and frees the blocks that `plan` chooses, without a catalog.
    pub fn write_blocks(context: &Arc<Context>, plan: impl FnOnce(&mut Self)) {
        let mut transaction = Self::new(context, LogPosition::default());
        plan(&mut transaction);
        let write =
            transaction.writes.write_all(context, IoMode::Blocking, &super::Pacing::UNPACED);
        crate::reader::run_inline(write).unwrap();
        transaction.publish_locations();
        transaction.commit_space();
    }
}
