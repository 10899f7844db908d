//! A tile: six levels of the hash tree in one page, with a pointer to each of its 64 children.

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{FileId, Hash, NodeId, hash_level};

use super::LayerSet;
use crate::Result;
use crate::checksum::{decode_frame, encode_frame};
use crate::disk::PAGE_BYTES;

pub(super) const TILE_HEIGHT: u8 = 6;
pub(super) const TILE_WIDTH: usize = 1 << TILE_HEIGHT;

/// Which layer holds a record or a tile, and which of the two slots holds a tile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Location(u8);

impl Location {
    /// The subtree's hash is known, but a checkpoint found its content damaged.
    pub const LOST: Self = Self(0x80);

    pub fn new(layer: u8, slot: u8) -> Self {
        Self(slot << 6 | layer)
    }

    pub fn get_layer(self) -> u8 {
        self.0 & 0x3f
    }

    pub fn get_slot(self) -> u8 {
        self.0 >> 6 & 1
    }
}

/// Refers to a stored subtree whose level is a multiple of [`TILE_HEIGHT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pointer {
    pub hash: Hash,
    pub location: Location,
    /// Every layer that holds part of the subtree.
    pub layers: LayerSet,
}

impl Pointer {
    pub const HOLE: Self =
        Self { hash: Hash::HOLE, location: Location(0), layers: LayerSet::EMPTY };
}

/// The hashes that a page stores above its pointers. The lowest inner level does not fit.
type StoredHashes = [Hash; TILE_WIDTH / 2 - 1];

pub(crate) struct Tile {
    /// Inner nodes in heap order: the top is at 1, and the children of `i` are `2i` and `2i + 1`.
    pub(super) hashes: [Hash; TILE_WIDTH],
    pub(super) pointers: [Pointer; TILE_WIDTH],
}

impl Tile {
    pub(super) const EMPTY: Self =
        Self { hashes: [Hash::HOLE; TILE_WIDTH], pointers: [Pointer::HOLE; TILE_WIDTH] };

    /// Returns the node of the tile that holds the children of `node`.
    pub(super) fn find_enclosing(node: NodeId) -> NodeId {
        let level = node.level.next_multiple_of(TILE_HEIGHT);
        NodeId { level, index: node.index >> (level - node.level) }
    }

    /// Returns the heap index of `node` in its enclosing tile.
    pub(super) fn locate_node(node: NodeId) -> usize {
        let width = 1 << (node.level.next_multiple_of(TILE_HEIGHT) - node.level);
        width + node.index as usize % width
    }

    pub(super) fn get_hash(&self, heap_index: usize) -> Hash {
        match heap_index.checked_sub(TILE_WIDTH) {
            Some(child_index) => self.pointers[child_index].hash,
            None => self.hashes[heap_index],
        }
    }

    /// The checksum is seeded with `offset`, which detects a misdirected write.
    pub(super) fn encode_page(&self, offset: u64) -> Vec<u8> {
        let hashes: &StoredHashes = self.hashes[1..].first_chunk().expect("the array is longer");
        let mut page = encode_frame(&(hashes, &self.pointers), offset);
        page.resize(PAGE_BYTES, 0);
        page
    }

    pub(super) fn decode_page(page: &[u8], offset: u64, file_id: FileId) -> Result<Option<Self>> {
        let content: Option<(StoredHashes, [Pointer; TILE_WIDTH])> =
            decode_frame(page, offset, format_args!("a tile of file {file_id}"))?;
        let Some((stored, pointers)) = content else { return Ok(None) };
        let mut hashes = [Hash::HOLE; TILE_WIDTH];
        hashes[1..TILE_WIDTH / 2].copy_from_slice(&stored);
        hash_level(&pointers.map(|pointer| pointer.hash), &mut hashes[TILE_WIDTH / 2..]);
        Ok(Some(Self { hashes, pointers }))
    }
}
