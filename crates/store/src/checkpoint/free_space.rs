//! What one checkpoint allocates and frees in one volume.
//!
//! The pool is saved whole in the checkpoint block. The pages of the B-tree of further free extents
//! therefore come from the pool, and writing that tree never changes it again.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Result;
use crate::btree::BTree;
use crate::disk::PAGE_BYTES;
use crate::reader::{Reader, run_inline};
use crate::space::{Extent, ExtentSet, SavedAllocator, Volume};

/// The shortest free extent of records that is returned to the file system.
pub(super) const RECORD_PUNCH_BYTES: u64 = PAGE_BYTES as u64;
/// The same for metadata, whose free extents the next checkpoints reuse.
pub(super) const METADATA_PUNCH_BYTES: u64 = 256 << 10;
/// A checkpoint that frees at most this many extents returns all their pages, which costs little.
const FEW_EXTENT_COUNT: usize = 16;

/// The free extents that do not fit in the pool.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FreeExtentTable {
    /// The length of each extent, by address.
    pub lengths: BTree<u64, u64>,
    /// The pool is refilled from the extents after this address.
    refill_cursor: Option<u64>,
}

#[derive(Default)]
pub(super) struct SpaceChanges {
    pub allocated: ExtentSet,
    /// The previous checkpoint may still refer to these.
    freed: ExtentSet,
    /// The address of each freed block or group.
    freed_addresses: Vec<u64>,
    /// What joins the pool once the checkpoint is durable.
    incoming: ExtentSet,
    /// Nothing that is freed below this address may be reused or punched.
    pub frozen_end: u64,
    /// The length of each extent that moves from the B-tree to the pool, by address.
    refilled: BTreeMap<u64, u64>,
    /// What has moved from the pool to the B-tree.
    withdrawn: Vec<Extent>,
    /// The extents that are new in the B-tree.
    spilled: Vec<Extent>,
    /// The size of all extents in the B-tree.
    spilled_bytes: u64,
}

impl SpaceChanges {
    pub fn free_extent<V>(&mut self, volume: &Volume<V>, extent: Extent) {
        if volume.allocator.lock().contains_extent(extent) {
            self.freed.insert_extent(extent);
            self.incoming.insert_extent(extent);
            self.freed_addresses.push(extent.address);
        }
    }

    /// Frees `extents`, each of which may hold several blocks or groups.
    pub fn free_unreachable<V: Clone>(&mut self, volume: &Volume<V>, extents: &ExtentSet) {
        extents.list_extents().for_each(|extent| self.free_extent(volume, extent));
        let cached = volume.cache.list_addresses().into_iter();
        self.freed_addresses.extend(cached.filter(|next| extents.find_containing(*next).is_some()));
    }

    /// Takes from `table` the extents that share a page with a freed one. They then merge, so that the
    /// page is punched if it is free. Blocks.
    pub fn refill_neighbors(&mut self, reader: &Reader, table: &FreeExtentTable) -> Result<()> {
        let bounds = self.freed.list_extents().flat_map(|freed| [freed.address, freed.get_end()]);
        for bound in bounds.filter(|bound| !bound.is_multiple_of(PAGE_BYTES as u64)) {
            let page_end = bound.next_multiple_of(PAGE_BYTES as u64);
            let mut end = page_end;
            while let Some(last) = end.checked_sub(1)
                && let Some((address, length)) =
                    run_inline(table.lengths.find_floor_entry(reader, last))?
                && address.saturating_add(length) > page_end - PAGE_BYTES as u64
            {
                self.refilled.insert(address, length);
                end = address;
            }
        }
        Ok(())
    }

    fn take_frozen_extents(&mut self) -> Vec<Extent> {
        self.incoming.remove_extent(Extent { address: 0, length: self.frozen_end })
    }

    /// Refills the pool from `table`, and spills its shortest extents. Returns the changes to
    /// `table.lengths`. Blocks.
    pub fn balance_pool<V>(
        &mut self,
        reader: &Reader,
        volume: &Volume<V>,
        table: &mut FreeExtentTable,
    ) -> Result<Vec<(u64, Option<u64>)>> {
        let max_count = reader.context.options.free_extent_count.max(1);
        let needs_refill = {
            let mut allocator = volume.allocator.lock();
            std::mem::take(&mut allocator.has_grown)
                || allocator.pool.count_extents() < max_count / 2
        };
        let mut refilled = std::mem::take(&mut self.refilled);
        if needs_refill && self.frozen_end == 0 {
            // Neighbours in the B-tree merge only here, so it is read faster than it can grow.
            let count = max_count + 2 * self.freed.count_extents();
            let entries =
                run_inline(table.lengths.list_entries(reader, table.refill_cursor, count))?;
            table.refill_cursor = entries.get(count - 1).map(|entry| entry.0);
            refilled.extend(entries);
        }
        let mut changes: BTreeMap<_, _> = refilled.keys().map(|address| (*address, None)).collect();
        let mut allocator = volume.allocator.lock();
        self.spilled_bytes = allocator.spilled_bytes;
        self.incoming.extend(allocator.frozen.iter().copied());
        if let Some(last) = self.freed.list_extents().last() {
            allocator.grow_to(last.get_end().next_multiple_of(PAGE_BYTES as u64));
        }
        for extent in refilled.iter().map(|(&address, &length)| Extent { address, length }) {
            self.spilled_bytes = self.spilled_bytes.saturating_sub(extent.length);
            self.incoming.extend(allocator.contains_extent(extent).then_some(extent));
        }
        for frozen in self.take_frozen_extents() {
            self.spilled_bytes += frozen.length;
            changes.insert(frozen.address, Some(frozen.length));
        }
        let mut merged = allocator.pool.clone();
        merged.extend(self.incoming.list_extents());
        for extent in
            merged.list_by_length(0).take(merged.count_extents().saturating_sub(max_count))
        {
            self.withdrawn.extend(allocator.pool.remove_extent(extent));
            self.incoming.remove_extent(extent);
            self.spilled_bytes += extent.length;
            if refilled.get(&extent.address) == Some(&extent.length) {
                changes.remove(&extent.address);
            } else {
                changes.insert(extent.address, Some(extent.length));
                self.spilled.push(extent);
            }
        }
        Ok(changes.into_iter().collect())
    }

    /// Returns the allocator as the checkpoint records it. The logged groups after the first
    /// `covered_group_count` are free there, and replay claims them again.
    pub fn save_allocator<V>(
        &self,
        volume: &Volume<V>,
        covered_group_count: usize,
    ) -> SavedAllocator {
        let allocator = volume.allocator.lock();
        let mut pool = allocator.pool.clone();
        pool.extend(self.incoming.list_extents().chain(allocator.punching.list_extents()));
        pool.extend(allocator.withheld.list_extents());
        pool.extend(allocator.get_logged_groups()[covered_group_count..].iter().copied());
        let (end, spilled_bytes) = (allocator.end, self.spilled_bytes);
        SavedAllocator { end, spilled_bytes, pool: pool.list_extents().collect() }
    }

    /// Makes the freed extents available, once no checkpoint and no reader refers to them. Blocks.
    pub fn commit_changes<V: Clone>(
        mut self,
        volume: &Volume<V>,
        min_punch_bytes: u64,
        may_defer: bool,
    ) {
        let has_few_extents = self.freed.count_extents() <= FEW_EXTENT_COUNT;
        let min_punch_bytes = if has_few_extents { RECORD_PUNCH_BYTES } else { min_punch_bytes };
        self.freed_addresses.iter().for_each(|address| drop(volume.cache.remove_value(*address)));
        let mut allocator = volume.allocator.lock();
        allocator.frozen = self.take_frozen_extents();
        allocator.pool.extend(self.incoming.list_extents());
        allocator.spilled_bytes = self.spilled_bytes;
        drop(allocator);
        self.freed
            .list_extents()
            .filter(|freed| !(may_defer && volume.defer_punch(*freed)))
            .for_each(|freed| volume.punch_free_pages(freed, min_punch_bytes));
        let spilled = self.spilled.into_iter().filter(|extent| extent.length >= min_punch_bytes);
        spilled.for_each(|extent| volume.punch_extent(extent));
    }

    /// Undoes the changes of a checkpoint that has failed. Blocks.
    pub fn abort_changes<V: Clone>(self, volume: &Volume<V>, min_punch_bytes: u64) {
        volume.allocator.lock().pool.extend(self.allocated.list_extents().chain(self.withdrawn));
        self.allocated
            .list_extents()
            .for_each(|next| volume.punch_free_pages(next, min_punch_bytes));
    }
}
