//! A group: the records of up to 16 consecutive segments, each stored beside its leaf hash.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use truckee_format::{Hash, NodeId, hash_level};

use super::{Content, Geometry, Link, Location, MAX_GROUP_LEVEL};
use crate::context::Context;
use crate::group_reader::GroupContents;
use crate::space::Extent;

const MAX_SLOT_COUNT: usize = 1 << MAX_GROUP_LEVEL;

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
fn fill_heap_hashes(hashes: &mut [Hash], height: u8) {
    for row_start in (0..height).rev().map(|depth| 1usize << depth) {
        let (upper, lower) = hashes.split_at_mut(2 * row_start);
        hash_level(&lower[..2 * row_start], &mut upper[row_start..]);
    }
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
        let (mut hashes, count) = ([Hash::HOLE; 2 * MAX_SLOT_COUNT], 1 << node.level);
        let start = node.get_segments().start as usize % self.slots.len();
        for (index, leaf) in (start..).zip(&mut hashes[count..2 * count]) {
            if let Slot::Memory(records) = &self.slots[index] {
                *leaf = records.get_leaf(index);
            }
        }
        fill_heap_hashes(&mut hashes, node.level);
        hashes[1]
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

/// Groups that were read together.
pub(super) struct GroupBatch {
    pub geometry: Geometry,
    /// The expected hash and the resolved slots of each group.
    pub groups: Vec<(Hash, Option<Vec<Slot>>)>,
    pub contents: GroupContents,
}

impl GroupBatch {
    /// Checks each group's leaves. A damaged group gives `None`.
    pub fn verify_groups(&self) -> impl Iterator<Item = Option<LoadedGroup<'_>>> {
        self.groups.iter().map(|(hash, slots)| {
            LoadedGroup::from_slots(self.geometry, slots.as_ref()?, &self.contents, *hash)
        })
    }
}

/// A group whose leaf hashes have been checked against its link.
pub(super) struct LoadedGroup<'a> {
    level: u8,
    /// In heap order.
    hashes: [Hash; 2 * MAX_SLOT_COUNT],
    /// Empty for a hole.
    records: [&'a [u8]; MAX_SLOT_COUNT],
}

impl<'a> LoadedGroup<'a> {
    /// Returns `None` if a slot is unreadable, or the leaves do not hash to `expected_hash`.
    fn from_slots(
        geometry: Geometry,
        slots: &'a [Slot],
        contents: &'a GroupContents,
        expected_hash: Hash,
    ) -> Option<Self> {
        let (level, (hashes, records)) = (geometry.get_group_level(), Default::default());
        let mut group = Self { level, hashes, records };
        for (index, slot) in slots.iter().enumerate().filter(|(_, slot)| !slot.is_hole()) {
            let content = slot.read_content(geometry, index, contents);
            (group.hashes[slots.len() + index], group.records[index]) =
                content.filter(|(hash, _)| !hash.is_hole())?;
        }
        fill_heap_hashes(&mut group.hashes, level);
        (group.hashes[1] == expected_hash).then_some(group)
    }

    /// Returns the hash of a node within the group.
    pub fn get_hash(&self, node: NodeId) -> Hash {
        let width = 1 << (self.level - node.level);
        self.hashes[width + node.index as usize % width]
    }

    pub fn get_record(&self, segment: u64) -> &[u8] {
        self.records[segment as usize % (1 << self.level)]
    }
}
