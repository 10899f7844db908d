//! The fixed offset of every tile and record in a layer file.
//!
//! A subtree of level 18 or more is its two tile slots followed by its 64 children. A subtree of
//! level 12, a group, is its two tile slots, slot 0 of its 64 leaf tiles, their slot 1, and then
//! its 4096 records. So a small file is short, and a large subtree is one byte range.

use std::ops::Range;

use truckee_format::{NodeId, SegmentRange, TREE_HEIGHT};

use super::tile::{TILE_HEIGHT, TILE_WIDTH};
use crate::disk::PAGE_BYTES;

const PAGE: u64 = PAGE_BYTES as u64;
const WIDTH: u64 = TILE_WIDTH as u64;
const GROUP_LEVEL: u8 = 2 * TILE_HEIGHT;
const GROUP_SEGMENTS: u64 = 1 << GROUP_LEVEL;
const SLOTS_BYTES: u64 = 2 * PAGE;
const GROUP_TILES_BYTES: u64 = SLOTS_BYTES * (1 + WIDTH);

#[derive(Clone, Copy)]
pub(super) struct Layout {
    pub record_bytes: usize,
}

impl Layout {
    fn get_subtree_bytes(self, level: u8) -> u64 {
        match level {
            GROUP_LEVEL => GROUP_TILES_BYTES + GROUP_SEGMENTS * self.record_bytes as u64,
            _ => SLOTS_BYTES + WIDTH * self.get_subtree_bytes(level - TILE_HEIGHT),
        }
    }

    /// Returns the offset of the subtree of `level` that contains `segment`.
    fn locate_subtree(self, level: u8, segment: u64) -> u64 {
        (level..TREE_HEIGHT)
            .step_by(TILE_HEIGHT.into())
            .map(|level| SLOTS_BYTES + (segment >> level) % WIDTH * self.get_subtree_bytes(level))
            .sum()
    }

    pub fn locate_tile(self, node: NodeId, slot: u8) -> u64 {
        let start = self.locate_subtree(node.level.max(GROUP_LEVEL), node.get_segments().start);
        match node.level {
            TILE_HEIGHT => {
                start + SLOTS_BYTES + (u64::from(slot) * WIDTH + node.index % WIDTH) * PAGE
            }
            _ => start + u64::from(slot) * PAGE,
        }
    }

    pub fn locate_record(self, segment: u64) -> u64 {
        self.locate_subtree(GROUP_LEVEL, segment)
            + GROUP_TILES_BYTES
            + segment % GROUP_SEGMENTS * self.record_bytes as u64
    }

    /// Returns whether the record of `segment` directly follows that of the previous segment.
    pub fn follows_previous(segment: u64) -> bool {
        !segment.is_multiple_of(GROUP_SEGMENTS)
    }

    /// Returns the bytes of `segments`, which lie in one group.
    pub fn locate_records(self, segments: SegmentRange) -> Range<u64> {
        let start = self.locate_record(segments.start);
        start..start + segments.count_segments() * self.record_bytes as u64
    }

    /// Returns the bytes of every tile and record under `node`, whose level is at least 6.
    pub fn locate_node(self, node: NodeId) -> Vec<Range<u64>> {
        let depth = node.level % TILE_HEIGHT;
        let first = NodeId { level: node.level - depth, index: node.index << depth };
        let locate_tiles = |slot, tile_bytes: u64| {
            let start = self.locate_tile(first, slot);
            start..start + (tile_bytes << depth)
        };
        if node.level >= GROUP_LEVEL {
            return vec![locate_tiles(0, self.get_subtree_bytes(first.level))];
        }
        vec![locate_tiles(0, PAGE), locate_tiles(1, PAGE), self.locate_records(node.get_segments())]
    }
}
