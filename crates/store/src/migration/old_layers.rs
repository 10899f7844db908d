//! The layer files of a format 1 share, which hold every tile and record at a fixed offset.
//!
//! A subtree of level 18, 24 or 30 is two slots for its tile, then its 64 children. A subtree of
//! level 12, a region, is two slots for its tile, slot 0 of its 64 leaf tiles, their slot 1, and then
//! its 4096 records.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use truckee_format::{Encoding, FileId, Hash, NodeId, SegmentRange, ShareIndex, TREE_HEIGHT};

use super::old_files::{build_share_path, decode_old_frame, open_existing, read_surviving_bytes};
use super::old_tree::Pointer;
use crate::disk::PAGE_BYTES;
use crate::{Disk, DiskFile, Result};

pub(super) const REGION_LEVEL: u8 = 2 * TILE_HEIGHT;
pub(super) const TILE_WIDTH: usize = 1 << TILE_HEIGHT;
const TILE_HEIGHT: u8 = 6;
const PAGE: u64 = PAGE_BYTES as u64;
const WIDTH: u64 = TILE_WIDTH as u64;
const REGION_TILES_BYTES: u64 = 2 * PAGE * (1 + WIDTH);
/// The bits of a location that name its layer. The next bit is a tile's slot.
const LAYER_MASK: u8 = 0x3f;

pub(super) struct Layers<'a> {
    disk: &'a dyn Disk,
    pub file_id: FileId,
    pub incarnation: u64,
    pub encoding: Encoding,
    pub share_index: ShareIndex,
    /// `None` for a missing file.
    files: BTreeMap<u8, Option<Arc<dyn DiskFile>>>,
    /// The offsets of the tiles that replay has read. A resumed migration reads them again.
    replayed_tiles: BTreeSet<u64>,
    pub is_replaying: bool,
}

impl<'a> Layers<'a> {
    pub fn new(
        disk: &'a dyn Disk,
        file_id: FileId,
        incarnation: u64,
        encoding: Encoding,
        share_index: ShareIndex,
    ) -> Self {
        let ((files, replayed_tiles), is_replaying) = (Default::default(), true);
        Self {
            disk,
            file_id,
            incarnation,
            encoding,
            share_index,
            files,
            replayed_tiles,
            is_replaying,
        }
    }

    fn get_subtree_bytes(&self, level: u8) -> u64 {
        match level {
            REGION_LEVEL => REGION_TILES_BYTES + ((self.encoding.record_bytes() as u64) << level),
            _ => 2 * PAGE + WIDTH * self.get_subtree_bytes(level - TILE_HEIGHT),
        }
    }

    /// Returns the offset of the subtree of `level` that contains `segment`.
    fn locate_subtree(&self, level: u8, segment: u64) -> u64 {
        (level..TREE_HEIGHT)
            .step_by(TILE_HEIGHT.into())
            .map(|level| 2 * PAGE + (segment >> level) % WIDTH * self.get_subtree_bytes(level))
            .sum()
    }

    /// Returns the offset and the length of `segments`, which lie in one region.
    fn locate_records(&self, segments: SegmentRange) -> (u64, u64) {
        let record_bytes = self.encoding.record_bytes() as u64;
        let first_offset = self.locate_subtree(REGION_LEVEL, segments.start) + REGION_TILES_BYTES;
        let index = segments.start % (1 << REGION_LEVEL);
        (first_offset + index * record_bytes, segments.count_segments() * record_bytes)
    }

    /// Opens the share's file that has `suffix` after the incarnation.
    pub fn open_share_file(&self, suffix: &str) -> Result<Option<Arc<dyn DiskFile>>> {
        let path = build_share_path(self.file_id, format_args!("{}.{suffix}", self.incarnation));
        open_existing(self.disk, &path)
    }

    fn open_layer(&mut self, layer: u8) -> Result<Option<Arc<dyn DiskFile>>> {
        if let Some(file) = self.files.get(&layer) {
            return Ok(file.clone());
        }
        let file = self.open_share_file(&format!("{layer}.layer"))?;
        Ok(self.files.entry(layer).or_insert(file).clone())
    }

    /// Returns the pointers in the tile of `node`, or `None` if it is damaged.
    pub fn read_tile(
        &mut self,
        node: NodeId,
        location: u8,
    ) -> Result<Option<[Pointer; TILE_WIDTH]>> {
        let slot = u64::from(location >> 6 & 1);
        let page_index =
            if node.level == TILE_HEIGHT { 2 + slot * WIDTH + node.index % WIDTH } else { slot };
        let offset = self.locate_subtree(node.level.max(REGION_LEVEL), node.get_segments().start)
            + page_index * PAGE;
        self.replayed_tiles.extend(self.is_replaying.then_some(offset));
        let Some(file) = self.open_layer(location & LAYER_MASK)? else { return Ok(None) };
        let mut page = [0; PAGE_BYTES];
        read_surviving_bytes(&*file, offset, &mut page, PAGE_BYTES)?;
        let tile: Option<([Hash; TILE_WIDTH / 2 - 1], _)> =
            decode_old_frame(&page, offset, format_args!("a tile of file {}", self.file_id))?;
        Ok(tile.map(|(_inner_hashes, pointers)| pointers))
    }

    /// Appends the records of `segments`, which lie in one region. Unreadable ones are zeros.
    pub fn read_records(
        &mut self,
        segments: SegmentRange,
        location: u8,
        output: &mut Vec<u8>,
    ) -> Result<()> {
        let ((offset, length), start) = (self.locate_records(segments), output.len());
        output.resize(start + length as usize, 0);
        let Some(file) = self.open_layer(location & LAYER_MASK)? else { return Ok(()) };
        read_surviving_bytes(&*file, offset, &mut output[start..], self.encoding.record_bytes())
    }

    /// Durably frees the space of `nodes`, which are regions or smaller, in each layer of `layer_set`.
    pub fn punch_nodes(&mut self, layer_set: u64, nodes: &[NodeId]) -> Result<()> {
        for layer in (0..64).filter(|layer| layer_set >> layer & 1 == 1 && !nodes.is_empty()) {
            let Some(file) = self.open_layer(layer)? else { continue };
            for node in nodes {
                let (offset, length) = self.locate_records(node.get_segments());
                let tile_bytes = if node.level == REGION_LEVEL { REGION_TILES_BYTES } else { 0 };
                let (mut start, end) = (offset - tile_bytes, offset + length);
                for &kept_offset in self.replayed_tiles.range(start..end).chain([&end]) {
                    file.punch_hole(start, kept_offset - start)?;
                    start = kept_offset + PAGE;
                }
            }
            file.sync_data()?;
        }
        Ok(())
    }
}
