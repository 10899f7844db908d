//! Finds the space and the references that a damaged tile has left behind.
//!
//! A checkpoint that frees an unreadable tile cannot release its children. A search compares
//! everything that one checkpoint can reach with what it has allocated. A leak never ends by itself, so
//! any later checkpoint can correct what the search has found.

use std::ops::Range;

use super::catalog::{Catalog, CheckpointBlock, IndexEntry};
use super::references::{build_key, is_tile_key};
use crate::block::{BlockKind, BlockPointer};
use crate::btree::{BTree, Item};
use crate::reader::Reader;
use crate::space::{Extent, ExtentSet};
use crate::tree::{Geometry, StoredTree, TreeReader};
use crate::{Result, StoreError};

/// The first pass counts the bytes in this many regions of each volume.
const REGION_COUNT: u64 = 1 << 18;
const MIN_REGION_BYTES: u64 = 1 << 20;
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

    /// Returns the parts within `addresses` of the regions with unaccounted bytes.
    fn select_incomplete_regions(self, addresses: &Range<u64>) -> ExtentSet {
        let bounds = Extent { address: addresses.start, length: addresses.end - addresses.start };
        let mut regions = ExtentSet::default();
        for (index, &byte_count) in (0..).zip(&self.accounted_bytes) {
            let region = self.get_region(index);
            regions.extend(region.intersect(bounds).filter(|_| region.length != byte_count));
        }
        regions
    }
}

struct SharedNode {
    key: u64,
    /// The stored count. The first pass subtracts the references that it finds.
    excess_count: u32,
    /// Whether the current pass has found a reference.
    is_reached: bool,
}

/// The part of a checkpoint that two passes search: all blocks, and the groups in `addresses`.
struct Window {
    addresses: Range<u64>,
    /// Its nodes with several references, in ascending order of key.
    shared_nodes: Vec<SharedNode>,
}

impl Window {
    /// Loads the longest window from `start_address` with at most `leak_search_group_count` shared
    /// groups. Both of its bounds lie between groups.
    async fn load_from(reader: &Reader, catalog: &Catalog, start_address: u64) -> Result<Self> {
        let mut window = Self { addresses: start_address..u64::MAX, shared_nodes: Vec::new() };
        let mut remaining_count = reader.context.options.leak_search_group_count.max(1);
        let mut cursor = catalog.reference_counts.open_cursor(None);
        while let Some((_, entries)) = cursor.read_next_page(reader).await? {
            for (key, excess_count) in entries {
                if !is_tile_key(key) && window.contains_key(key) {
                    match remaining_count {
                        0 => window.addresses.end = key,
                        _ => remaining_count -= 1,
                    }
                }
                if window.contains_key(key) {
                    window.shared_nodes.push(SharedNode { key, excess_count, is_reached: false });
                }
            }
        }
        Ok(window)
    }

    fn contains_key(&self, key: u64) -> bool {
        is_tile_key(key) || self.addresses.contains(&key)
    }

    /// Every window contains the tiles, and only the first corrects their counts.
    fn corrects_key(&self, key: u64) -> bool {
        !is_tile_key(key) || self.addresses.start == 0
    }
}

/// One pass over a window. It reports each used or free extent once, with its volume's index.
struct Traversal<'a, F> {
    reader: &'a Reader,
    window: &'a mut Window,
    /// The second pass adds a reachable node to it for each excess reference.
    garbage: Option<&'a mut Vec<(Geometry, StoredTree)>>,
    report_extent: F,
}

impl<F: FnMut(usize, Extent)> Traversal<'_, F> {
    async fn visit_checkpoint(
        mut self,
        pointer: BlockPointer,
        CheckpointBlock { catalog, records, metadata }: &CheckpointBlock,
    ) -> Result<()> {
        self.window.shared_nodes.iter_mut().for_each(|node| node.is_reached = false);
        self.report_block(BlockKind::Checkpoint, pointer);
        let volumes = [
            (RECORDS, records, &catalog.free_records),
            (METADATA, metadata, &catalog.free_metadata),
        ];
        for (volume, allocator, table) in volumes {
            for extent in
                allocator.list_unused_extents(self.reader.context.log.get_data_file_bytes())
            {
                (self.report_extent)(volume, extent);
            }
            let report_free = |this: &mut Self, address, length| {
                (this.report_extent)(volume, Extent { address, length });
                Ok(Vec::new())
            };
            self.visit_table(&table.lengths, report_free).await?;
        }
        self.visit_table(&catalog.reference_counts, |_, _, _| Ok(Vec::new())).await?;
        self.visit_table(&catalog.shares, |this, _, entry| Ok(this.report_share(entry))).await?;
        self.visit_trees(catalog.garbage.clone()).await
    }

    fn report_block(&mut self, kind: BlockKind, pointer: BlockPointer) {
        (self.report_extent)(METADATA, pointer.get_extent(kind));
    }

    /// Counts a reference to `node`, which has `key`. Returns whether the node must be visited.
    fn count_reference(&mut self, key: u64, node: (Geometry, StoredTree)) -> Result<bool> {
        let Ok(index) = self.window.shared_nodes.binary_search_by_key(&key, |node| node.key) else {
            return Ok(self.window.contains_key(key));
        };
        let (is_corrected, shared) =
            (self.window.corrects_key(key), &mut self.window.shared_nodes[index]);
        let is_first = !std::mem::replace(&mut shared.is_reached, true);
        match &mut self.garbage {
            None => {
                shared.excess_count = (shared.excess_count.checked_sub(1))
                    .ok_or(StoreError::Corrupt("a reference count is too low"))?;
            }
            Some(garbage) if is_first && is_corrected => {
                let max_count = MAX_RELEASED_REFERENCE_COUNT - garbage.len();
                garbage.extend((0..shared.excess_count).map(|_| node).take(max_count));
            }
            Some(_) => {}
        }
        Ok(is_first)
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
            if !self
                .count_reference(build_key(location.get_address(), is_tile), (geometry, tree))?
            {
                continue;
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
/// In each window, the first pass finds the regions with a leak, so that the second needs little memory.
pub(crate) async fn find_leaks(
    reader: &Reader,
    pointer: BlockPointer,
    tile_count: u64,
) -> Result<Leaks> {
    let block = CheckpointBlock::read_from(reader, pointer).await?;
    let (mut leaks, mut start_address) = (Leaks { tile_count, ..Leaks::default() }, 0);
    while start_address < u64::MAX {
        let window = &mut Window::load_from(reader, &block.catalog, start_address).await?;
        let mut totals = [block.records.end, block.metadata.end].map(RegionTotals::new);
        let report_extent = |volume: usize, extent| totals[volume].add_extent(extent);
        let first_pass = Traversal { reader, window, garbage: None, report_extent };
        first_pass.visit_checkpoint(pointer, &block).await?;
        let [records, metadata] = totals;
        let mut leaked = [
            records.select_incomplete_regions(&window.addresses),
            metadata.select_incomplete_regions(&(0..u64::MAX)),
        ];
        let report_extent = |volume: usize, extent| drop(leaked[volume].remove_extent(extent));
        let garbage = Some(&mut leaks.garbage);
        let second_pass = Traversal { reader, window, garbage, report_extent };
        second_pass.visit_checkpoint(pointer, &block).await?;
        let [records, metadata] = leaked;
        leaks.records.extend(records.list_extents());
        leaks.metadata = metadata;
        let unreachable = window.shared_nodes.iter().filter(|node| !node.is_reached);
        let keys = unreachable.map(|node| node.key).filter(|key| window.corrects_key(*key));
        leaks.unreachable_keys.extend(keys);
        start_address = window.addresses.end;
    }
    if leaks.garbage.len() == MAX_RELEASED_REFERENCE_COUNT {
        leaks.tile_count = 0;
    }
    Ok(leaks)
}
