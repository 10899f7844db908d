//! The sizes and levels at which a tree is stored, and the addresses of its parts.

use std::io::{self, Read, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Encoding, NodeId, TREE_HEIGHT};

use crate::block::{BlockKind, BlockPointer};
use crate::disk::SECTOR_BYTES;
use crate::space::Extent;

/// A group has at most 2 to this power slots.
pub(crate) const MAX_GROUP_LEVEL: u8 = 4;
/// A group is read whole, so it has fewer slots if it would be longer than this.
const MAX_GROUP_BYTES: usize = 40 << 10;
/// Exceeds the record of every encoding.
const MAX_RECORD_BYTES: u32 = 1025 << 10;
const TILE_HEIGHT: u8 = 6;
/// The length of one copy of a full tile.
const MAX_TILE_SECTOR_COUNT: u16 = 6;

/// Follows from the length of a record.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Geometry {
    record_bytes: u32,
}

impl Geometry {
    pub fn from_encoding(encoding: &Encoding) -> Self {
        Self { record_bytes: encoding.record_bytes() as u32 }
    }

    pub fn get_record_bytes(self) -> usize {
        self.record_bytes.min(MAX_RECORD_BYTES) as usize
    }

    /// A slot is a leaf hash and a record in whole sectors, so writing it needs no read.
    pub fn get_slot_bytes(self) -> usize {
        Encoding::compute_slot_bytes(self.get_record_bytes())
    }

    pub fn get_group_level(self) -> u8 {
        let max_slot_count = MAX_GROUP_BYTES as u32 / self.get_slot_bytes() as u32;
        MAX_GROUP_LEVEL.min(max_slot_count.max(1).ilog2() as u8)
    }

    pub fn get_slot_count(self) -> usize {
        1 << self.get_group_level()
    }

    /// Returns the length of a group without holes.
    pub fn get_group_bytes(self) -> usize {
        self.get_slot_bytes() << self.get_group_level()
    }

    /// Returns the group that contains `node`, whose level is at most the group level.
    pub fn find_group(self, node: NodeId) -> NodeId {
        let level = self.get_group_level();
        NodeId { level, index: node.index >> (level - node.level) }
    }

    /// Returns the lowest level from `level` on whose nodes are groups or tiles.
    pub fn find_stored_level(self, level: u8) -> u8 {
        let group_level = self.get_group_level();
        let height = level.min(TREE_HEIGHT).saturating_sub(group_level);
        (group_level + height.next_multiple_of(TILE_HEIGHT)).min(TREE_HEIGHT)
    }

    /// Returns the number of levels between a tile of `level` and its children.
    pub fn get_tile_height(self, level: u8) -> u8 {
        (level - self.get_group_level() - 1) % TILE_HEIGHT + 1
    }

    pub fn get_tile_kind(self, level: u8) -> BlockKind {
        let is_upper = level > self.get_group_level() + 2 * TILE_HEIGHT;
        if is_upper { BlockKind::UpperTile } else { BlockKind::Tile }
    }

    /// Returns the most tiles whose parent survives the replacement of a node of `level`.
    pub fn count_orphaned_tiles(self, level: u8) -> u32 {
        let height = level.checked_sub(self.get_group_level() + TILE_HEIGHT);
        height.map_or(0, |height| 1 << (height % TILE_HEIGHT))
    }

    /// Iterates over the levels of groups and tiles in a tree whose top has `top_level`, each with its
    /// number of ancestors of the ascending `nodes`. Replacing the nodes rewrites those.
    fn count_ancestors(self, nodes: &[NodeId], top_level: u8) -> impl Iterator<Item = (u8, u64)> {
        let nodes = &nodes[..nodes.partition_point(|it| it.get_segments().start >> top_level == 0)];
        let levels = (0..=top_level).filter(move |level| self.find_stored_level(*level) == *level);
        levels.map(move |level| {
            let mut previous_index = None;
            let descendants = nodes.iter().filter(|node| node.level < level);
            let indexes = descendants.map(|node| node.index >> (level - node.level));
            (level, indexes.filter(|it| previous_index.replace(*it) != Some(*it)).count() as u64)
        })
    }

    /// Returns the number of tiles above the ascending `nodes`.
    pub fn count_rewritten_tiles(self, nodes: &[NodeId], top_level: u8) -> u64 {
        self.count_ancestors(nodes, top_level).skip(1).map(|(_, count)| count).sum()
    }

    /// Returns the most disk space of the groups and tiles above the ascending `nodes`.
    pub fn estimate_rewrite_bytes(self, nodes: &[NodeId], top_level: u8) -> u64 {
        let tile = BlockPointer { address: 0, sector_count: MAX_TILE_SECTOR_COUNT, stamp: 0 };
        let get_length = |level| match level == self.get_group_level() {
            true => self.get_group_bytes() as u64,
            false => tile.get_extent(self.get_tile_kind(level)).length,
        };
        self.count_ancestors(nodes, top_level).map(|(level, count)| count * get_length(level)).sum()
    }
}

/// Where a group or a tile is stored: a 40-bit sector number and 16 bits that give its length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location(u64);

impl Location {
    /// The location of a hole, and of a subtree whose content is lost.
    pub const NONE: Self = Self(0);
    const STORED_BYTES: usize = 7;

    /// `slot_mask` has a bit for each slot that is not a hole. Only those are stored.
    pub fn from_group(address: u64, slot_mask: u16) -> Self {
        Self((address / SECTOR_BYTES as u64) << 16 | u64::from(slot_mask))
    }

    pub fn from_tile(pointer: BlockPointer) -> Self {
        Self::from_group(pointer.address, pointer.sector_count)
    }

    pub fn get_address(self) -> u64 {
        (self.0 >> 16) * SECTOR_BYTES as u64
    }

    pub fn get_slot_mask(self) -> u16 {
        self.0 as u16
    }

    /// Returns the offset of the slot `index` within the group.
    pub fn locate_slot(self, geometry: Geometry, index: usize) -> usize {
        let earlier_slots = u32::from(self.get_slot_mask()) & ((1 << index) - 1);
        earlier_slots.count_ones() as usize * geometry.get_slot_bytes()
    }

    /// Returns the addresses of those of the slots `indexes` that are not holes.
    pub fn locate_slots(self, geometry: Geometry, indexes: Range<usize>) -> Extent {
        let [start, end] =
            [indexes.start, indexes.end].map(|index| self.locate_slot(geometry, index) as u64);
        Extent { address: self.get_address() + start, length: end - start }
    }

    pub fn get_group_extent(self, geometry: Geometry) -> Extent {
        let length = self.get_slot_mask().count_ones() as usize * geometry.get_slot_bytes();
        Extent { address: self.get_address(), length: length as u64 }
    }

    pub fn get_tile_pointer(self) -> BlockPointer {
        BlockPointer { address: self.get_address(), sector_count: self.0 as u16, stamp: 0 }
    }
}

impl BorshSerialize for Location {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0.to_le_bytes()[..Self::STORED_BYTES])
    }
}

impl BorshDeserialize for Location {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = [0; 8];
        reader.read_exact(&mut bytes[..Self::STORED_BYTES])?;
        Ok(Self(u64::from_le_bytes(bytes)))
    }
}
