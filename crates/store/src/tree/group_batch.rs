//! Loads groups and checks their leaf hashes.
//!
//! A proof needs all leaves of a group, and each is stored beside its record. The leaf cache spares a
//! short read the other slots. An entry counts only if it yields the group's hash, so none is ever stale.

use std::ops::Range;

use truckee_format::{Hash, NodeId, SegmentRange};

use super::group::{MAX_SLOT_COUNT, fill_heap_hashes};
use super::{Link, Slot, TreeReader, list_source_extents};
use crate::Result;
use crate::group_reader::{GroupContents, GroupRead};

/// The leaf hash of each slot of a group.
pub(crate) type GroupLeaves = [Hash; MAX_SLOT_COUNT];
/// Includes the allocator's rounding.
pub(crate) const LEAVES_MEMORY_BYTES: usize = size_of::<GroupLeaves>() + 64;

/// The hashes of a group's nodes, in heap order.
type HeapHashes = [Hash; 2 * MAX_SLOT_COUNT];

struct GroupRequest {
    expected_hash: Hash,
    /// The resolved slots.
    slots: Vec<Slot>,
    /// The slots that are read.
    indexes: Range<usize>,
    /// The verified hashes, if the leaf cache has supplied them.
    hashes: Option<Box<HeapHashes>>,
}

/// Groups that were read together.
pub(super) struct GroupBatch<'a> {
    reader: &'a TreeReader,
    /// `None` for a group whose content is lost.
    requests: Vec<Option<GroupRequest>>,
    contents: GroupContents,
}

impl TreeReader {
    /// Loads all hashes of `groups`, and their records in `record_range`.
    pub(super) async fn load_groups(
        &self,
        groups: &[(NodeId, Link)],
        record_range: Option<SegmentRange>,
    ) -> Result<GroupBatch<'_>> {
        let requests: Vec<_> =
            groups.iter().map(|(node, link)| self.plan_group(*node, link, record_range)).collect();
        let mut reads = Vec::<GroupRead>::with_capacity(groups.len());
        for GroupRequest { slots, indexes, .. } in requests.iter().flatten() {
            for slot in &slots[indexes.clone()] {
                slot.push_group_read(self.geometry, indexes, &mut reads);
            }
        }
        let contents = self.reader.read_group_parts(reads).await?;
        Ok(GroupBatch { reader: self, requests, contents })
    }

    fn plan_group(
        &self,
        node: NodeId,
        link: &Link,
        record_range: Option<SegmentRange>,
    ) -> Option<GroupRequest> {
        let (slots, whole) = (link.resolve_slots(self.geometry)?, node.get_segments());
        let part = record_range.and_then(|range| range.intersect(whole));
        let indexes = part.map_or(0..0, |part| {
            (part.start - whole.start) as usize..(part.end - whole.start) as usize
        });
        let uses_cache = indexes.len() < slots.len() && !self.reader.skips_cache;
        let hashes = uses_cache.then(|| self.find_cached_hashes(&slots, link.hash)).flatten();
        let indexes = if hashes.is_some() { indexes } else { 0..slots.len() };
        Some(GroupRequest { expected_hash: link.hash, slots, indexes, hashes })
    }

    /// Returns the key of a group in the leaf cache, unless it is entirely in memory.
    fn find_leaves_address(&self, slots: &[Slot]) -> Option<u64> {
        list_source_extents(self.geometry, slots).next().map(|extent| extent.address)
    }

    fn find_cached_hashes(&self, slots: &[Slot], expected_hash: Hash) -> Option<Box<HeapHashes>> {
        let leaves = self.reader.context.leaf_cache.get_value(self.find_leaves_address(slots)?)?;
        let mut hashes = Box::<HeapHashes>::default();
        for (index, slot) in slots.iter().enumerate() {
            hashes[slots.len() + index] = slot.get_known_leaf(index).unwrap_or(leaves[index]);
        }
        fill_heap_hashes(&mut *hashes, self.geometry.get_group_level());
        (hashes[1] == expected_hash).then_some(hashes)
    }
}

impl GroupBatch<'_> {
    /// Checks the leaves of each group's slots that were read. A damaged group gives `None`.
    pub fn verify_groups(&self) -> impl Iterator<Item = Option<LoadedGroup<'_>>> {
        self.requests.iter().map(|request| {
            let request = request.as_ref()?;
            let group = self.verify_group(request);
            self.update_leaf_cache(request, group.as_ref());
            group
        })
    }

    /// Returns `None` if a slot is unreadable, or its leaf is not that of the group's hash.
    fn verify_group<'a>(&'a self, request: &'a GroupRequest) -> Option<LoadedGroup<'a>> {
        let (GroupRequest { slots, hashes, .. }, geometry) = (request, self.reader.geometry);
        let mut group = LoadedGroup {
            level: geometry.get_group_level(),
            hashes: hashes.as_deref().copied().unwrap_or_default(),
            records: Default::default(),
        };
        for index in request.indexes.clone().filter(|index| !slots[*index].is_hole()) {
            let (leaf, record) = slots[index].read_content(geometry, index, &self.contents)?;
            let cached_leaf = std::mem::replace(&mut group.hashes[slots.len() + index], leaf);
            if leaf.is_hole() || hashes.is_some() && leaf != cached_leaf {
                return None;
            }
            group.records[index] = record;
        }
        if hashes.is_none() {
            fill_heap_hashes(&mut group.hashes, group.level);
        }
        (group.hashes[1] == request.expected_hash).then_some(group)
    }

    fn update_leaf_cache(&self, request: &GroupRequest, group: Option<&LoadedGroup>) {
        let (reader, slot_count) = (&self.reader.reader, request.slots.len());
        let Some(address) = self.reader.find_leaves_address(&request.slots) else { return };
        let cache = &reader.context.leaf_cache;
        match group {
            None => drop(cache.remove_value(address)),
            Some(_) if request.hashes.is_some() || reader.skips_cache || slot_count == 1 => {}
            Some(group) => {
                let mut leaves = GroupLeaves::default();
                leaves[..slot_count].copy_from_slice(&group.hashes[slot_count..][..slot_count]);
                cache.insert_by_access(address, leaves, LEAVES_MEMORY_BYTES, self.contents.access);
            }
        }
    }
}

/// A group whose leaf hashes have been checked against its link.
pub(super) struct LoadedGroup<'a> {
    level: u8,
    hashes: HeapHashes,
    /// Empty for a hole, and for a slot that was not read.
    records: [&'a [u8]; MAX_SLOT_COUNT],
}

impl LoadedGroup<'_> {
    /// Returns the hash of a node within the group.
    pub fn get_hash(&self, node: NodeId) -> Hash {
        let width = 1 << (self.level - node.level);
        self.hashes[width + node.index as usize % width]
    }

    pub fn get_record(&self, segment: u64) -> &[u8] {
        self.records[segment as usize % (1 << self.level)]
    }
}
