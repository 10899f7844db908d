//! A group: the records of up to 16 consecutive segments, each stored beside its leaf hash.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use truckee_format::{Hash, NodeId, hash_level};

use super::{Content, Geometry, Link, Location, MAX_GROUP_LEVEL};
use crate::context::Context;
use crate::group_reader::{GroupContents, GroupRead};
use crate::space::Extent;

pub(super) const MAX_SLOT_COUNT: usize = 1 << MAX_GROUP_LEVEL;

/// Consecutive records of one group, as they were received, and their leaf hashes.
pub(crate) struct MemoryRecords {
    /// The slot index of the first record.
    pub first_index: usize,
    pub leaves: Box<[Hash]>,
    pub records: Bytes,
}

impl MemoryRecords {
    pub fn get_leaf(&self, index: usize) -> Hash {
        self.leaves[index - self.first_index]
    }
}

/// Received records that do not fill their group.
#[derive(Clone)]
pub(crate) struct Fragment {
    pub group: NodeId,
    pub records: Arc<MemoryRecords>,
}

impl Fragment {
    pub(super) fn get_slot_indexes(&self) -> Range<usize> {
        self.records.first_index..self.records.first_index + self.records.leaves.len()
    }

    /// Returns the hash of `node`, in a group that has only `fragments`.
    pub(super) fn compute_hash(fragments: &[Self], geometry: Geometry, node: NodeId) -> Hash {
        compute_node_hash(node, geometry.get_slot_count(), |index| {
            let fragment = fragments.iter().find(|next| next.get_slot_indexes().contains(&index));
            fragment.map_or(Hash::HOLE, |fragment| fragment.records.get_leaf(index))
        })
    }

    /// Builds the groups of the ascending `fragments`. Their other slots are holes.
    pub(super) fn build_groups(
        fragments: &[Self],
        geometry: Geometry,
        generation: u64,
    ) -> impl Iterator<Item = (NodeId, Link)> {
        fragments.chunk_by(|first, second| first.group == second.group).map(move |own| {
            let (node, mut slots) = (own[0].group, vec![Slot::Hole; geometry.get_slot_count()]);
            for fragment in own {
                slots[fragment.get_slot_indexes()].fill(Slot::Memory(fragment.records.clone()));
            }
            let group = DirtyGroup { slots, generation: Some(generation) };
            (node, Link::from_group(group.compute_hash(node), group))
        })
    }
}

/// Where the leaf hash and the record of one segment are.
#[derive(Clone)]
pub(crate) enum Slot {
    Hole,
    Memory(Arc<MemoryRecords>),
    /// In the slot with the same index of this stored group.
    Stored(Location),
    /// In the slot with the same index of this group, which may be written to a new location.
    Inherited(Arc<Link>),
}

impl Slot {
    pub fn is_hole(&self) -> bool {
        matches!(self, Self::Hole)
    }

    /// Returns the leaf hash of a resolved slot, if that needs no read.
    pub fn get_known_leaf(&self, index: usize) -> Option<Hash> {
        match self {
            Self::Hole => Some(Hash::HOLE),
            Self::Memory(records) => Some(records.get_leaf(index)),
            Self::Stored(_) | Self::Inherited(_) => None,
        }
    }

    /// Appends a read of the slots `indexes` of this slot's stored group, unless that is the last one.
    pub(super) fn push_group_read(
        &self,
        geometry: Geometry,
        indexes: &Range<usize>,
        reads: &mut Vec<GroupRead>,
    ) {
        if let Self::Stored(location) = self
            && reads.last().is_none_or(|read| read.group.address != location.get_address())
        {
            let part = location.locate_slots(geometry, indexes.clone());
            reads.push(GroupRead { group: location.get_group_extent(geometry), part });
        }
    }

    /// Returns this slot, whose index is `index`, without inheritance.
    fn resolve_slot(&self, index: usize) -> Self {
        let mut slot = self.clone();
        while let Self::Inherited(link) = &slot {
            slot = match link.get_content() {
                Content::Stored(location) => Self::Stored(location),
                Content::Group(group) => group.slots[index].clone(),
                _ => unreachable!("slots are inherited only from groups"),
            };
        }
        slot
    }

    /// Returns the leaf hash and the record of a resolved slot, given its group in `contents`.
    pub(super) fn read_content<'a>(
        &'a self,
        geometry: Geometry,
        index: usize,
        contents: &'a GroupContents,
    ) -> Option<(Hash, &'a [u8])> {
        match self {
            Self::Memory(memory) => {
                let record = memory
                    .records
                    .chunks(geometry.get_record_bytes())
                    .nth(index - memory.first_index);
                Some((memory.get_leaf(index), record?))
            }
            Self::Stored(location) => {
                let slot = contents.get_bytes(location.locate_slots(geometry, index..index + 1))?;
                let (hash, rest) = slot.split_first_chunk()?;
                Some((Hash(*hash), rest.get(..geometry.get_record_bytes())?))
            }
            Self::Hole | Self::Inherited(_) => None,
        }
    }

    /// Appends the stored form of a resolved slot. One that the disk has lost becomes zeros, which
    /// leaves its group damaged.
    pub fn encode_slot(
        &self,
        geometry: Geometry,
        index: usize,
        contents: &GroupContents,
        output: &mut Vec<u8>,
    ) {
        let end = output.len() + geometry.get_slot_bytes();
        if let Some((hash, record)) = self.read_content(geometry, index, contents) {
            output.extend_from_slice(&hash.0);
            output.extend_from_slice(record);
        }
        output.resize(end, 0);
    }
}

/// Iterates over the stored groups that resolved `slots` refer to, with repetitions.
pub(crate) fn list_source_extents(
    geometry: Geometry,
    slots: &[Slot],
) -> impl Iterator<Item = Extent> {
    let mut previous = Location::NONE;
    slots.iter().filter_map(move |slot| match *slot {
        Slot::Stored(location) if location != std::mem::replace(&mut previous, location) => {
            Some(location.get_group_extent(geometry))
        }
        _ => None,
    })
}

/// Computes the inner nodes of a tree of `height` in heap order, from its leaves.
pub(super) fn fill_heap_hashes(hashes: &mut [Hash], height: u8) {
    for row_start in (0..height).rev().map(|depth| 1usize << depth) {
        let (upper, lower) = hashes.split_at_mut(2 * row_start);
        hash_level(&lower[..2 * row_start], &mut upper[row_start..]);
    }
}

/// Returns the hash of `node`, which lies within a group whose slot `index` has `get_leaf(index)`.
fn compute_node_hash(node: NodeId, slot_count: usize, get_leaf: impl Fn(usize) -> Hash) -> Hash {
    let start = node.get_segments().start as usize % slot_count;
    if node.level == 0 {
        return get_leaf(start);
    }
    let (mut hashes, count) = ([Hash::HOLE; 2 * MAX_SLOT_COUNT], 1 << node.level);
    (start..).zip(&mut hashes[count..2 * count]).for_each(|(index, leaf)| *leaf = get_leaf(index));
    fill_heap_hashes(&mut hashes, node.level);
    hashes[1]
}

/// A group that is not written yet.
pub(crate) struct DirtyGroup {
    slots: Vec<Slot>,
    /// The store's generation when the group was built, or `None` if a direct write stores it.
    generation: Option<u64>,
}

impl DirtyGroup {
    pub fn new(context: &Context, slots: Vec<Slot>, is_direct: bool) -> Self {
        Self { slots, generation: (!is_direct).then(|| context.generation.load(Ordering::Relaxed)) }
    }

    pub fn get_slot_mask(&self) -> u16 {
        self.slots.iter().rev().fold(0, |mask, slot| mask << 1 | u16::from(!slot.is_hole()))
    }

    /// Returns the hash of the group or a node within it, if all its records are in memory.
    pub fn compute_hash(&self, node: NodeId) -> Hash {
        compute_node_hash(node, self.slots.len(), |index| match &self.slots[index] {
            Slot::Memory(records) => records.get_leaf(index),
            _ => Hash::HOLE,
        })
    }

    pub fn resolve_slots(&self) -> Vec<Slot> {
        self.slots.iter().enumerate().map(|(index, slot)| slot.resolve_slot(index)).collect()
    }
}

impl Content {
    /// Returns the resolved slot `index` of a group, or `None` if its content is lost.
    pub(super) fn resolve_slot(&self, index: usize) -> Option<Slot> {
        match self {
            Self::Stored(location) if location.get_slot_mask() >> index & 1 == 1 => {
                Some(Slot::Stored(*location))
            }
            Self::Hole | Self::Stored(_) => Some(Slot::Hole),
            Self::Group(group) => Some(group.slots[index].resolve_slot(index)),
            Self::Lost | Self::InTile(..) | Self::Branch(_) => None,
        }
    }
}

impl Link {
    /// Returns the resolved slots of a group, or `None` if its content is lost.
    pub fn resolve_slots(&self, geometry: Geometry) -> Option<Vec<Slot>> {
        let (content, mut slots) =
            (self.get_content(), Vec::with_capacity(geometry.get_slot_count()));
        for index in 0..geometry.get_slot_count() {
            slots.push(content.resolve_slot(index)?);
        }
        Some(slots)
    }

    /// Returns the slots of a group for use in a new group.
    ///
    /// A group that is being written may move, and what it refers to may then be freed. So its slots
    /// are inherited. All others are copied, which keeps the chain short however often they change.
    pub(super) fn derive_slots(&self, context: &Context, geometry: Geometry) -> Option<Vec<Slot>> {
        let Content::Group(group) = self.get_content() else { return self.resolve_slots(geometry) };
        if group.generation >= Some(context.frozen_generation.load(Ordering::Relaxed)) {
            return Some(group.slots.clone());
        }
        let inherited = Slot::Inherited(Arc::new(self.clone()));
        let derive_slot = |slot: &Slot| if slot.is_hole() { Slot::Hole } else { inherited.clone() };
        Some(group.slots.iter().map(derive_slot).collect())
    }
}
