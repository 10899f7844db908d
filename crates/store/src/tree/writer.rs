//! Writes the in-memory part of a tree into one layer. Checkpoints, merges and stagings use it.
//!
//! A record is overwritten in place, because the log can restore it. A tile goes to the slot that
//! the base does not use, so the base's tiles stay intact until a new header replaces it.

use std::sync::Arc;

use truckee_format::NodeId;

use super::reader::ReadAhead;
use super::tile::{TILE_HEIGHT, TILE_WIDTH};
use super::walker::Source;
use super::{FileUpdate, LayerSet, Link, Location, Pointer, Tile, Walker};
use crate::disk::PAGE_BYTES;
use crate::{Result, StoreError};

/// Contiguous records are coalesced into writes of about this size.
const WRITE_BUFFER_BYTES: usize = 1 << 20;
/// No write crosses a multiple of this. Linux sizes a folio of the page cache by the write that
/// creates it, and a later edit of one record dirties the whole folio.
const MAX_FOLIO_BYTES: u64 = 32 << 10;
/// Writeback is started only for a write of at least this size.
const MIN_WRITEBACK_BYTES: usize = 128 << 10;

/// Stored data to copy into the target layer as well.
#[derive(Clone, Copy, Default)]
pub(crate) struct Relocation {
    pub layers: LayerSet,
    /// Copying stops once this many bytes have been written.
    pub budget_bytes: usize,
}

pub(crate) struct TreeWriter<'a> {
    walker: Walker<'a>,
    layer: u8,
    file: &'a FileUpdate<'a>,
    relocation: Relocation,
    buffer: Vec<u8>,
    buffer_offset: u64,
    starts_writeback: bool,
    read_ahead: ReadAhead,
}

impl<'a> TreeWriter<'a> {
    pub fn new(
        walker: Walker<'a>,
        layer: u8,
        file: &'a FileUpdate<'a>,
        relocation: Relocation,
    ) -> Self {
        let (buffer, buffer_offset, starts_writeback, read_ahead) = Default::default();
        Self {
            walker,
            layer,
            file,
            relocation,
            buffer,
            buffer_offset,
            starts_writeback,
            read_ahead,
        }
    }

    /// Sends large writes to the device at once, so that a later sync has little left to write.
    pub fn enable_writeback(self) -> Self {
        Self { starts_writeback: true, ..self }
    }

    /// Writes the tree of `root` in ascending order, without syncing, and returns its pointer.
    pub fn write_tree(mut self, root: Link) -> Result<Pointer> {
        let pointer = self.write_node(NodeId::ROOT, root)?;
        self.flush_records()?;
        Ok(pointer)
    }

    fn flush_records(&mut self) -> Result<()> {
        if !self.buffer.is_empty() {
            let first_length = MAX_FOLIO_BYTES - self.buffer_offset % MAX_FOLIO_BYTES;
            let (first, rest) = self.buffer.split_at(self.buffer.len().min(first_length as usize));
            let mut offset = self.buffer_offset;
            for chunk in std::iter::once(first).chain(rest.chunks(MAX_FOLIO_BYTES as usize)) {
                self.file.write_at(offset, chunk)?;
                offset += chunk.len() as u64;
            }
            if self.starts_writeback && self.buffer.len() >= MIN_WRITEBACK_BYTES {
                self.file.start_writeback(self.buffer_offset, self.buffer.len() as u64)?;
            }
            self.buffer.clear();
        }
        Ok(())
    }

    /// Damage must not block a checkpoint, so a damaged subtree keeps only its hash.
    fn write_node(&mut self, node: NodeId, link: Link) -> Result<Pointer> {
        match self.write_intact_node(node, link) {
            Err(StoreError::Damaged { node: damaged }) if damaged == node => {
                Ok(Pointer { hash: link.hash, location: Location::LOST, layers: LayerSet::EMPTY })
            }
            result => result,
        }
    }

    fn write_intact_node(&mut self, node: NodeId, link: Link) -> Result<Pointer> {
        if link.hash.is_hole() {
            return Ok(Pointer::HOLE);
        }
        let source = self.walker.get_source(link);
        if let Source::Disk(tree) = source {
            let pointer = self.walker.get_pointer(tree, node)?;
            let Relocation { layers, budget_bytes } = self.relocation;
            if (pointer.layers & layers).is_empty() || budget_bytes == 0 {
                return Ok(pointer);
            }
        }
        let (pointer, byte_count) = match node.level {
            0 => (self.write_record(node, link)?, self.walker.files.encoding.record_bytes()),
            _ => (self.write_tile(node, link)?, PAGE_BYTES),
        };
        if let Source::Disk(_) = source {
            self.relocation.budget_bytes = self.relocation.budget_bytes.saturating_sub(byte_count);
        }
        Ok(pointer)
    }

    fn write_record(&mut self, leaf: NodeId, link: Link) -> Result<Pointer> {
        let offset = self.walker.files.get_layout().locate_record(leaf.index);
        let is_contiguous = offset == self.buffer_offset + self.buffer.len() as u64;
        if !is_contiguous || self.buffer.len() >= WRITE_BUFFER_BYTES {
            self.flush_records()?;
            self.buffer_offset = offset;
        }
        let length = self.buffer.len();
        let result = self.walker.read_record(leaf, link, &mut self.read_ahead, &mut self.buffer);
        result.inspect_err(|_| self.buffer.truncate(length))?;
        let location = Location::new(self.layer, 0);
        Ok(Pointer { hash: link.hash, location, layers: LayerSet::from_layer(self.layer) })
    }

    fn write_tile(&mut self, node: NodeId, link: Link) -> Result<Pointer> {
        let slot = match self.walker.get_pointer(self.walker.get_base(), node) {
            Ok(old) => {
                u8::from(!old.hash.is_hole() && old.location == Location::new(self.layer, 0))
            }
            Err(StoreError::Damaged { .. }) => 0,
            Err(error) => return Err(error),
        };
        let mut tile = Box::new(Tile::EMPTY);
        self.fill_tile(&mut tile, 1, node, link)?;
        let files = self.walker.files;
        let (location, offset) =
            (Location::new(self.layer, slot), files.get_layout().locate_tile(node, slot));
        self.file.write_at(offset, &tile.encode_page(offset))?;
        let child_layers: LayerSet = tile.pointers.iter().map(|child| child.layers).collect();
        files.context.tiles.insert_value((files.serial, node, location), Arc::from(tile));
        let layers = child_layers | LayerSet::from_layer(self.layer);
        Ok(Pointer { hash: link.hash, location, layers })
    }

    fn fill_tile(
        &mut self,
        tile: &mut Tile,
        heap_index: usize,
        node: NodeId,
        link: Link,
    ) -> Result<()> {
        if let Some(child_index) = heap_index.checked_sub(TILE_WIDTH) {
            debug_assert!(node.level.is_multiple_of(TILE_HEIGHT));
            tile.pointers[child_index] = self.write_node(node, link)?;
        } else if !link.hash.is_hole() {
            tile.hashes[heap_index] = link.hash;
            let [left, right] = node.get_children();
            let [left_link, right_link] = self.walker.get_children(node, link)?;
            self.fill_tile(tile, 2 * heap_index, left, left_link)?;
            self.fill_tile(tile, 2 * heap_index + 1, right, right_link)?;
        }
        Ok(())
    }
}
