//! Reserves the pages of reference counts that a checkpoint rewrites.
//!
//! The copy of a shared tile adds a reference to each of its children. After scattered edits, their
//! counts can all be in different pages.

use crate::context::Context;
use crate::reader::Reader;

/// Both copies of an index page, and the gap between them.
const PAGE_DISK_BYTES: u64 = 12 << 10;
const TILE_CHILD_COUNT: u64 = 64;
/// What the counts of one tile's children add to the table.
const TILE_GROWTH_BYTES: u64 = 3 << 10;

impl Context {
    fn estimate_reference_pages(&self, tile_count: u64) -> u64 {
        (tile_count * TILE_CHILD_COUNT).min(self.reference_page_count.get_total().max(1))
    }

    /// Returns the most disk space that the reference counts take if `tile_count` tiles are copied.
    pub fn estimate_reference_bytes(&self, tile_count: u64) -> u64 {
        self.estimate_reference_pages(tile_count) * PAGE_DISK_BYTES + tile_count * TILE_GROWTH_BYTES
    }

    /// Reserves that space. A checkpoint writes each page once, so the table's size limits the total.
    pub fn charge_copied_tiles(&self, tile_count: u64) {
        let previous_count = self.copied_tile_count.add_amount(tile_count);
        let [previous_bytes, total_bytes] = [previous_count, previous_count + tile_count]
            .map(|count| self.estimate_reference_bytes(count));
        self.rewrite_bytes.add_amount(total_bytes.saturating_sub(previous_bytes));
    }
}

/// Estimates the size of the latest checkpoint's table. That of an unreadable one has no bound. Blocks.
pub(crate) fn update_reference_page_count(reader: &Reader) {
    let page_count = reader.context.get_catalog().reference_counts.estimate_page_count(reader);
    reader.context.reference_page_count.set_total(page_count.unwrap_or(u64::MAX));
}
