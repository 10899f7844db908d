//! Finds the space and the references that a damaged tile has left behind.
//!
//! A checkpoint that frees an unreadable tile cannot release its children. A search compares
//! everything that one checkpoint can reach with what it has allocated. A leak never ends by itself, so
//! any later checkpoint can correct what the search has found.

use std::collections::BTreeMap;

use super::catalog::{CheckpointBlock, IndexEntry};
use super::references::build_key;
use crate::block::{BlockKind, BlockPointer};
use crate::btree::{BTree, Item};
use crate::error::check_limit;
use crate::reader::Reader;
use crate::space::{Extent, ExtentSet};
use crate::tree::{Geometry, StoredTree, TreeReader};
use crate::{Result, StoreError};

/// The first pass counts the bytes in this many regions of each volume.
const REGION_COUNT: u64 = 1 << 18;
const MIN_REGION_BYTES: u64 = 1 << 20;
/// A search keeps each node with several references in memory, in about 130 bytes.
const MAX_SHARED_NODE_COUNT: usize = 1 << 20;
/// A search releases at most this many references, and leaves the rest to the next.
const MAX_RELEASED_REFERENCE_COUNT: usize = 16384;
const RECORDS: usize = 0;
const METADATA: usize = 1;

#[derive(Default)]
pub(crate) struct Leaks {
    /// The lost tiles whose leaks are all included.
    pub tile_count: u64,
    pub records: ExtentSet,
    pub metadata: ExtentSet,
    /// The keys of the reference counts of unreachable nodes.
    pub unreachable_keys: Vec<u64>,
    /// A reachable node for each of its references that nothing reachable holds.
    pub garbage: Vec<(Geometry, StoredTree)>,
}

impl Leaks {
    pub fn is_empty(&self) -> bool {
        self.records.count_extents() + self.metadata.count_extents() == 0
            && self.unreachable_keys.is_empty()
            && self.garbage.is_empty()
    }
}

/// The bytes of each region of a volume that are known to be used or free.
struct RegionTotals {
    region_bytes: u64,
    end: u64,
    accounted_bytes: Vec<u64>,
}

impl RegionTotals {
    fn new(end: u64) -> Self {
        let region_bytes = end.div_ceil(REGION_COUNT).next_power_of_two().max(MIN_REGION_BYTES);
        Self { region_bytes, end, accounted_bytes: vec![0; end.div_ceil(region_bytes) as usize] }
    }

    fn get_region(&self, index: u64) -> Extent {
        let address = index * self.region_bytes;
        Extent { address, length: self.region_bytes.min(self.end - address) }
    }

    fn add_extent(&mut self, extent: Extent) {
        let end_index = extent.get_end().min(self.end).div_ceil(self.region_bytes);
        for index in extent.address / self.region_bytes..end_index {
            let part = extent.intersect(self.get_region(index));
            self.accounted_bytes[index as usize] += part.map_or(0, |part| part.length);
        }
    }

    fn select_incomplete_regions(self) -> ExtentSet {
        let mut regions = ExtentSet::default();
        for (index, &byte_count) in (0..).zip(&self.accounted_bytes) {
            regions.extend(Some(self.get_region(index)).filter(|next| next.length != byte_count));
        }
        regions
    }
}

struct SharedNode {
    /// The stored count, less the references that were found.
    excess_count: u32,
    /// `None` until a reference is found.
    tree: Option<(Geometry, StoredTree)>,
}

/// One pass over a checkpoint. It reports each used or free extent once, with its volume's index.
struct Traversal<'a, F> {
    reader: &'a Reader,
    shared_nodes: BTreeMap<u64, SharedNode>,
    report_extent: F,
}

impl<'a, F: FnMut(usize, Extent)> Traversal<'a, F> {
    async fn visit_checkpoint(
        reader: &'a Reader,
        pointer: BlockPointer,
        CheckpointBlock { catalog, records, metadata }: &CheckpointBlock,
        report_extent: F,
    ) -> Result<BTreeMap<u64, SharedNode>> {
        let mut this = Self { reader, shared_nodes: BTreeMap::new(), report_extent };
        this.report_block(BlockKind::Checkpoint, pointer);
        let volumes = [
            (RECORDS, records, &catalog.free_records),
            (METADATA, metadata, &catalog.free_metadata),
        ];
        for (volume, allocator, table) in volumes {
            for extent in allocator.list_unused_extents(reader.context.log.get_data_file_bytes()) {
                (this.report_extent)(volume, extent);
            }
            let report_free = |this: &mut Self, address, length| {
                (this.report_extent)(volume, Extent { address, length });
                Ok(Vec::new())
            };
            this.visit_table(&table.lengths, report_free).await?;
        }
        this.visit_table(&catalog.reference_counts, Self::add_shared_node).await?;
        this.visit_table(&catalog.shares, |this, _, entry| Ok(this.report_share(entry))).await?;
        this.visit_trees(catalog.garbage.clone()).await?;
        Ok(this.shared_nodes)
    }

    fn report_block(&mut self, kind: BlockKind, pointer: BlockPointer) {
        (self.report_extent)(METADATA, pointer.get_extent(kind));
    }

    fn add_shared_node(&mut self, key: u64, count: u32) -> Result<Vec<(Geometry, StoredTree)>> {
        self.shared_nodes.insert(key, SharedNode { excess_count: count, tree: None });
        let node_count = self.shared_nodes.len() as u64;
        check_limit("the shared node count", node_count, MAX_SHARED_NODE_COUNT).map(|()| Vec::new())
    }

    fn report_share(&mut self, entry: IndexEntry) -> Vec<(Geometry, StoredTree)> {
        entry.header.into_iter().for_each(|header| self.report_block(BlockKind::Header, header));
        for pointer in entry.history_blocks.into_values() {
            self.report_block(BlockKind::History, pointer);
        }
        entry.trees.into_iter().map(|tree| (entry.geometry, tree)).collect()
    }

    /// `visit_entry` returns the trees that an entry refers to.
    async fn visit_table<K: Item + Ord + Copy, V: Item>(
        &mut self,
        table: &BTree<K, V>,
        visit_entry: impl Fn(&mut Self, K, V) -> Result<Vec<(Geometry, StoredTree)>>,
    ) -> Result<()> {
        let mut cursor = table.open_cursor(None);
        while let Some((pointer, entries)) = cursor.read_next_page(self.reader).await? {
            self.report_block(BlockKind::IndexPage, pointer);
            for (key, value) in entries {
                let trees = visit_entry(self, key, value)?;
                self.visit_trees(trees).await?;
            }
        }
        Ok(())
    }

    /// Fails at a damaged tile that is still in use: it may become readable again, so its children
    /// must not count as leaked.
    async fn visit_trees(&mut self, mut stack: Vec<(Geometry, StoredTree)>) -> Result<()> {
        while let Some((geometry, tree)) = stack.pop() {
            let (level, location) = (geometry.find_stored_level(tree.level), tree.location);
            let is_tile = level > geometry.get_group_level();
            let key = build_key(location.get_address(), is_tile);
            if let Some(shared) = self.shared_nodes.get_mut(&key) {
                shared.excess_count = (shared.excess_count.checked_sub(1))
                    .ok_or(StoreError::Corrupt("a reference count is too low"))?;
                if shared.tree.replace((geometry, tree)).is_some() {
                    continue;
                }
            }
            if !is_tile {
                (self.report_extent)(RECORDS, location.get_group_extent(geometry));
                continue;
            }
            self.report_block(geometry.get_tile_kind(level), location.get_tile_pointer());
            let reader = TreeReader { reader: self.reader.clone(), geometry };
            let tile = (reader.load_tile(level, tree.hash, location).await?)
                .ok_or(StoreError::Corrupt("a share still refers to a damaged tile"))?;
            let level = level - geometry.get_tile_height(level);
            stack.extend(tile.list_stored_children().map(|(_, hash, location)| {
                (geometry, StoredTree { level, location, hash, record_count: 0 })
            }));
        }
        Ok(())
    }
}

/// Searches the checkpoint at `pointer`, which has `tile_count` lost tiles. The caller keeps its blocks
/// from being reused.
///
/// The first pass finds the regions with a leak, so that the second needs little memory.
pub(crate) async fn find_leaks(
    reader: &Reader,
    pointer: BlockPointer,
    tile_count: u64,
) -> Result<Leaks> {
    let block = CheckpointBlock::read_from(reader, pointer).await?;
    let mut totals = [block.records.end, block.metadata.end].map(RegionTotals::new);
    let add_extent = |volume: usize, extent| totals[volume].add_extent(extent);
    Traversal::visit_checkpoint(reader, pointer, &block, add_extent).await?;
    let mut leaked = totals.map(RegionTotals::select_incomplete_regions);
    let remove_extent = |volume: usize, extent| drop(leaked[volume].remove_extent(extent));
    let shared_nodes = Traversal::visit_checkpoint(reader, pointer, &block, remove_extent).await?;
    let [records, metadata] = leaked;
    let mut leaks = Leaks { tile_count, records, metadata, ..Leaks::default() };
    for (key, SharedNode { excess_count, tree }) in shared_nodes {
        let max_count = MAX_RELEASED_REFERENCE_COUNT - leaks.garbage.len();
        match tree {
            Some(tree) => leaks.garbage.extend((0..excess_count).map(|_| tree).take(max_count)),
            None => leaks.unreachable_keys.push(key),
        }
    }
    if leaks.garbage.len() == MAX_RELEASED_REFERENCE_COUNT {
        leaks.tile_count = 0;
    }
    Ok(leaks)
}
