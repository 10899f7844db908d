//! Allocates the addresses of one volume, from a bounded pool of free extents or from its end.
//!
//! Checkpoints save the pool, and exchange extents between it and a B-tree on the disk.

use borsh::{BorshDeserialize, BorshSerialize};

use super::deferred_punches::DeferredPunches;
use super::{Extent, ExtentSet, MAX_FILE_COUNT};
use crate::disk::{PAGE_BYTES, SECTOR_BYTES};
use crate::error::check_limit;
use crate::{Result, StoreError};

/// The start of each file is unused, so that no extent spans two files or has the address 0.
const FILE_GAP_BYTES: u64 = PAGE_BYTES as u64;

/// An allocator as of one checkpoint.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SavedAllocator {
    pub end: u64,
    pub spilled_bytes: u64,
    pub pool: Vec<Extent>,
}

impl SavedAllocator {
    /// Iterates over the pool and the unused start of each file.
    pub fn list_unused_extents(&self, file_bytes: u64) -> impl Iterator<Item = Extent> {
        let starts = (0..self.end).step_by(file_bytes as usize);
        starts.map(|address| Extent { address, length: FILE_GAP_BYTES }).chain(self.pool.clone())
    }
}

#[derive(Default)]
pub(crate) struct Allocator {
    file_bytes: u64,
    /// The free extents that are in memory. A checkpoint has recorded each of them as free.
    pub pool: ExtentSet,
    /// Free extents of the saved pool that a search for leaks may still read.
    pub frozen: Vec<Extent>,
    /// Free extents that have left the pool for the duration of their punch.
    pub punching: ExtentSet,
    /// Free extents that have left the pool because a log entry that is not replayed yet refers to them.
    pub withheld: ExtentSet,
    pub deferred_punches: DeferredPunches,
    /// No address from this one on was ever allocated.
    pub end: u64,
    /// The size of the free extents in the B-tree.
    pub spilled_bytes: u64,
    /// Whether the pool has failed a request since the last checkpoint.
    pub has_grown: bool,
    /// The groups of direct writes since the last checkpoint. The log holds one reference to each.
    logged_groups: Vec<Extent>,
    logged_bytes: u64,
    /// The end of the previous allocation.
    next_address: u64,
}

impl Allocator {
    pub fn new(file_bytes: u64) -> Self {
        Self { file_bytes, ..Self::default() }
    }

    /// Returns whether the allocator could have returned `extent`.
    pub fn is_valid_extent(&self, extent: Extent) -> bool {
        let (file_number, offset) =
            (extent.address / self.file_bytes, extent.address % self.file_bytes);
        file_number < MAX_FILE_COUNT
            && offset >= FILE_GAP_BYTES
            && (1..=self.file_bytes - offset).contains(&extent.length)
            && (offset | extent.length).is_multiple_of(SECTOR_BYTES as u64)
    }

    /// Returns whether `extent` is valid and below the end.
    pub fn contains_extent(&self, extent: Extent) -> bool {
        self.is_valid_extent(extent) && extent.get_end() <= self.end
    }

    pub fn restore_state(&mut self, saved: SavedAllocator) -> Result<()> {
        (self.end, self.spilled_bytes) = (saved.end, saved.spilled_bytes);
        if saved.end > MAX_FILE_COUNT * self.file_bytes
            || !saved.end.is_multiple_of(SECTOR_BYTES as u64)
            || saved.spilled_bytes > saved.end
            || !saved.pool.iter().all(|extent| self.contains_extent(*extent))
        {
            return Err(StoreError::Corrupt("the checkpoint has an invalid free extent"));
        }
        self.pool.extend(saved.pool);
        Ok(())
    }

    pub fn count_files(&self) -> u64 {
        self.end.div_ceil(self.file_bytes)
    }

    pub fn get_free_bytes(&self) -> u64 {
        let frozen_bytes: u64 = self.frozen.iter().map(|extent| extent.length).sum();
        self.pool.get_total_bytes()
            + self.punching.get_total_bytes()
            + self.withheld.get_total_bytes()
            + self.spilled_bytes
            + frozen_bytes
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.end.saturating_sub(self.get_free_bytes() + self.count_files() * FILE_GAP_BYTES)
    }

    /// Adds the addresses up to `new_end` to the pool.
    pub fn grow_to(&mut self, new_end: u64) {
        while self.end < new_end {
            let file_start = self.end - self.end % self.file_bytes;
            let end = new_end.min(file_start + self.file_bytes);
            self.pool.extend(Extent::from_bounds(self.end.max(file_start + FILE_GAP_BYTES), end));
            self.end = end;
        }
    }

    /// Allocates the start of `source`, or else new addresses.
    fn allocate_from(&mut self, source: Option<Extent>, length: u64) -> Result<Extent> {
        let max_length = (self.file_bytes - FILE_GAP_BYTES) as usize;
        check_limit("the extent's byte count", length, max_length)?;
        let file_start = self.end - self.end % self.file_bytes;
        let address = match (source, self.end.max(file_start + FILE_GAP_BYTES)) {
            (Some(source), _) => source.address,
            (None, end) if end + length <= file_start + self.file_bytes => end,
            (None, _) => file_start + self.file_bytes + FILE_GAP_BYTES,
        };
        let extent = Extent { address, length };
        if !self.is_valid_extent(extent) {
            return Err(StoreError::DiskFull);
        }
        self.has_grown |= source.is_none();
        self.claim_extent(extent);
        Ok(extent)
    }

    /// Marks a valid extent as allocated.
    pub fn claim_extent(&mut self, extent: Extent) {
        self.grow_to(extent.get_end());
        self.pool.remove_extent(extent);
        self.withheld.remove_extent(extent);
        self.deferred_punches.remove_extent(extent);
        self.next_address = extent.get_end();
    }

    /// Keeps the free parts of `extent` for [`Allocator::claim_extent`].
    pub fn withhold_extent(&mut self, extent: Extent) {
        if self.is_valid_extent(extent) {
            self.grow_to(extent.get_end());
            self.withheld.extend(self.pool.remove_extent(extent));
        }
    }

    pub fn release_withheld_extents(&mut self) {
        self.pool.extend(std::mem::take(&mut self.withheld).list_extents());
    }

    /// Allocates from the shortest free extent that is long enough.
    pub fn allocate_best_fit(&mut self, length: u64) -> Result<Extent> {
        let source = self.pool.list_by_length(length).next();
        self.allocate_from(source, length)
    }

    /// Allocates directly after the previous allocation if possible, so that their writes merge.
    /// Otherwise it continues in the longest free extent, if that has `min_run_bytes`.
    pub fn allocate_next_fit(&mut self, length: u64, min_run_bytes: u64) -> Result<Extent> {
        let next = self.pool.find_containing(self.next_address);
        let source = (next.filter(|next| next.length >= length))
            .or_else(|| self.pool.list_by_length(length.max(min_run_bytes)).next_back());
        self.allocate_from(source, length)
    }

    pub fn add_logged_group(&mut self, extent: Extent) {
        self.logged_groups.push(extent);
        self.logged_bytes += extent.length;
    }

    pub fn get_logged_groups(&self) -> &[Extent] {
        &self.logged_groups
    }

    pub fn get_logged_bytes(&self) -> u64 {
        self.logged_bytes
    }

    /// Forgets the oldest `group_count` logged groups, whose references a checkpoint has released.
    pub fn remove_logged_groups(&mut self, group_count: usize) {
        let removed = self.logged_groups.drain(..group_count);
        self.logged_bytes -= removed.map(|extent| extent.length).sum::<u64>();
    }
}
