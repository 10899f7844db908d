//! The checkpoint block, from which everything outside the log is reachable.

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::FileId;

use super::free_space::{FreeExtentTable, METADATA_PUNCH_BYTES, RECORD_PUNCH_BYTES};
use crate::block::{BlockKind, BlockPointer};
use crate::btree::BTree;
use crate::reader::{Reader, run_inline};
use crate::share::HistoryBlocks;
use crate::space::{SavedAllocator, update_reference_page_count};
use crate::tree::{Geometry, StoredTree};
use crate::{LogPosition, Result, StoreError};

/// Everything that one share owns, so that it can be removed even if its header is corrupt.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct IndexEntry {
    pub header: Option<BlockPointer>,
    pub is_lost: bool,
    pub incarnation: LogPosition,
    pub geometry: Geometry,
    /// The share holds one reference to each.
    pub trees: Vec<StoredTree>,
    pub history_blocks: HistoryBlocks,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Catalog {
    pub share_count: u64,
    pub shares: BTree<FileId, IndexEntry>,
    /// The groups and tiles with more than one reference.
    pub reference_counts: BTree<u64, u32>,
    /// Trees that are no longer used, each with a reference that a later checkpoint releases.
    pub garbage: Vec<(Geometry, StoredTree)>,
    pub free_records: FreeExtentTable,
    pub free_metadata: FreeExtentTable,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct CheckpointBlock {
    pub catalog: Catalog,
    pub records: SavedAllocator,
    pub metadata: SavedAllocator,
}

impl CheckpointBlock {
    pub async fn read_from(reader: &Reader, pointer: BlockPointer) -> Result<Self> {
        let block = reader.read_block(BlockKind::Checkpoint, pointer).await?;
        block.ok_or(StoreError::Corrupt("both copies of the checkpoint block are invalid"))
    }
}

/// Loads the checkpoint that the superblock names. Blocks.
pub(crate) fn restore_checkpoint(reader: &Reader) -> Result<()> {
    let (context, mut block) = (&reader.context, CheckpointBlock::default());
    if let Some(pointer) = context.log.get_checkpoint() {
        block = run_inline(CheckpointBlock::read_from(reader, pointer))?;
    }
    context.records.restore_allocator(block.records)?;
    context.metadata.restore_allocator(block.metadata)?;
    context.share_count.add_amount(block.catalog.share_count);
    *context.catalog.lock() = block.catalog.into();
    update_reference_page_count(&reader.clone().skip_cache());
    Ok(())
}

/// Frees the disk space of writes that a crash has left without a reference. Blocks.
pub(crate) fn punch_abandoned_writes(context: &crate::context::Context) {
    context.records.punch_abandoned_writes(RECORD_PUNCH_BYTES);
    context.metadata.punch_abandoned_writes(METADATA_PUNCH_BYTES);
}
