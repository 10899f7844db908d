//! The writes of one checkpoint, merged where they are adjacent.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use truckee_format::{FileId, SegmentRange};

use super::pacing::{Pacer, Pacing};
use crate::Result;
use crate::cache::AccessPattern;
use crate::context::Context;
use crate::disk::AlignedBuffer;
use crate::group_reader::{GroupContents, GroupPart};
use crate::reader::{IoMode, Reader};
use crate::space::Extent;
use crate::tree::{
    Geometry, GroupLeaves, LEAVES_MEMORY_BYTES, Location, Slot, list_source_extents,
};

/// Adjacent writes are merged until they are this long.
const MERGED_WRITE_BYTES: usize = 256 << 10;

/// Consecutive slots of one group. They are encoded only when they are written, because that may
/// read the group that they are copied from.
struct SlotWrite {
    geometry: Geometry,
    location: Location,
    slots: Arc<[Slot]>,
    indexes: Range<usize>,
    is_in_place: bool,
    /// The file and the segments of the group.
    owner: (FileId, SegmentRange),
}

impl SlotWrite {
    fn list_slots(&self) -> impl Iterator<Item = (usize, &Slot)> {
        self.indexes
            .clone()
            .zip(&self.slots[self.indexes.clone()])
            .filter(|(_, slot)| !slot.is_hole())
    }

    fn get_extent(&self) -> Extent {
        self.location.locate_slots(self.geometry, self.indexes.clone())
    }

    fn list_sources(&self) -> impl Iterator<Item = Extent> {
        list_source_extents(self.geometry, &self.slots[self.indexes.clone()])
    }

    /// Updates the group's entry in the leaf cache. A moved group takes over that of its source.
    fn update_cached_leaves(&self, context: &Context) {
        let (cache, address) = (&context.leaf_cache, self.location.get_address());
        let set_leaves = |leaves: &mut GroupLeaves| {
            for (index, slot) in self.slots.iter().enumerate() {
                leaves[index] = slot.get_known_leaf(index).unwrap_or(leaves[index]);
            }
        };
        if self.is_in_place {
            cache.visit_value(address, set_leaves);
        } else if let Some(mut leaves) = match self.list_sources().next() {
            Some(source) => cache.remove_value(source.address),
            None => (self.slots.len() > 1).then(GroupLeaves::default),
        } {
            set_leaves(&mut leaves);
            cache.insert_by_access(address, leaves, LEAVES_MEMORY_BYTES, AccessPattern::Sequential);
        }
    }

    fn encode_slots(&self, contents: &GroupContents, output: &mut Vec<u8>) {
        self.list_slots()
            .for_each(|(index, slot)| slot.encode_slot(self.geometry, index, contents, output));
    }
}

#[derive(Default)]
pub(super) struct Writes {
    slots: Vec<SlotWrite>,
    /// The address and bytes of each run of blocks.
    blocks: Vec<(u64, Vec<u8>)>,
    /// The groups that were written with zeros in place of unreadable slots.
    pub damaged_groups: Vec<(FileId, SegmentRange)>,
}

impl Writes {
    pub fn add_copies(&mut self, copies: impl Iterator<Item = (u64, Vec<u8>)>) {
        copies.for_each(|(address, bytes)| self.add_block(address, bytes));
    }

    fn add_block(&mut self, address: u64, bytes: Vec<u8>) {
        match self.blocks.last_mut() {
            Some((start, run))
                if *start + run.len() as u64 == address && run.len() < MERGED_WRITE_BYTES =>
            {
                run.extend_from_slice(&bytes);
            }
            _ => self.blocks.push((address, bytes)),
        }
    }

    /// Writes those of the resolved `slots` that `location` does not hold already.
    pub fn add_group(
        &mut self,
        geometry: Geometry,
        location: Location,
        slots: Vec<Slot>,
        is_in_place: bool,
        owner: (FileId, SegmentRange),
    ) {
        let is_present = |slot: &Slot| matches!(slot, Slot::Stored(source) if *source == location);
        let (slots, mut start): (Arc<[Slot]>, _) = (slots.into(), 0);
        for run in slots.chunk_by(|left, right| is_present(left) == is_present(right)) {
            let indexes = start..start + run.len();
            start = indexes.end;
            if !is_present(&run[0]) && !run.iter().all(Slot::is_hole) {
                self.slots.push(SlotWrite {
                    geometry,
                    location,
                    slots: slots.clone(),
                    indexes,
                    is_in_place,
                    owner,
                });
            }
        }
    }

    pub fn has_records(&self) -> bool {
        !self.slots.is_empty()
    }

    /// Makes all writes, without syncing them. None is in flight when it returns, even after an error.
    pub async fn write_all(
        &mut self,
        context: &Arc<Context>,
        mode: IoMode,
        pacing: &Pacing<'_>,
    ) -> Result<()> {
        self.slots.sort_unstable_by_key(|write| (write.location, write.indexes.start));
        let mut merged = Vec::new();
        for run in self
            .slots
            .chunk_by(|left, right| left.get_extent().get_end() == right.get_extent().address)
        {
            let max_bytes = run.iter().map(|write| write.get_extent().length).max().unwrap_or(1);
            merged.extend(run.chunks((MERGED_WRITE_BYTES / max_bytes as usize).max(1)));
        }
        let mut pacer = Pacer::new(pacing, mode, merged.len() + self.blocks.len());
        let mut merged = merged.into_iter();
        while let Some((batch, mode)) = pacer.take_batch(&mut merged, |run| measure_slots(run)) {
            let reader = Reader::for_store(context, mode);
            let extents = encode_slot_writes(&reader, &batch, &mut self.damaged_groups).await?;
            context.records.write_extents(extents, mode).await?;
            pacer.finish_batch().await;
        }
        let mut blocks = std::mem::take(&mut self.blocks).into_iter();
        while let Some((batch, mode)) = pacer.take_batch(&mut blocks, |run| run.1.len()) {
            let extents = batch.into_iter().map(|(address, run)| (address, run.into())).collect();
            context.metadata.write_extents(extents, mode).await?;
            pacer.finish_batch().await;
        }
        Ok(())
    }

    /// Brings the cached copies of overwritten groups up to date.
    pub fn patch_cached_groups(self, context: &Context) {
        self.slots.iter().for_each(|write| write.update_cached_leaves(context));
        let (cache, mut slots) = (&context.records.cache, Vec::new());
        for write in self.slots.iter().filter(|write| write.is_in_place) {
            let (group_address, extent) = (write.location.get_address(), write.get_extent());
            if write.list_sources().next().is_some() {
                cache.remove_value(group_address);
                continue;
            }
            cache.patch_group(group_address, extent, || {
                slots.clear();
                write.encode_slots(&GroupContents::default(), &mut slots);
                &slots
            });
        }
    }

    pub fn evict_new_groups(&self, context: &Context) {
        for write in self.slots.iter().filter(|write| !write.is_in_place) {
            context.records.cache.remove_value(write.location.get_address());
        }
    }
}

fn measure_slots(writes: &[SlotWrite]) -> usize {
    writes.iter().map(|write| write.get_extent().length as usize).sum()
}

/// Returns the address and the bytes of each of `runs`, whose writes are adjacent. Adds each group
/// whose source is unreadable to `damaged_groups`.
async fn encode_slot_writes(
    reader: &Reader,
    runs: &[&[SlotWrite]],
    damaged_groups: &mut Vec<(FileId, SegmentRange)>,
) -> Result<Vec<(u64, Bytes)>> {
    let sources: Vec<_> =
        runs.iter().copied().flatten().flat_map(SlotWrite::list_sources).collect();
    let contents = reader.read_groups(sources).await?;
    let damaged = (runs.iter().copied().flatten())
        .filter(|write| write.list_sources().any(|source| contents.get_bytes(source).is_none()));
    damaged_groups.extend(damaged.map(|write| write.owner));
    let length = runs.iter().copied().map(measure_slots).sum();
    let buffer = AlignedBuffer::build_with(length, |output| {
        for write in runs.iter().copied().flatten() {
            let start = output.len();
            write.encode_slots(&contents, output);
            // A moved group stays cached. One that is new as a whole may never be read.
            if !write.is_in_place && write.list_sources().next().is_some() {
                let address = write.location.get_address();
                let part = GroupPart { address, bytes: Bytes::copy_from_slice(&output[start..]) };
                let byte_count = part.measure_memory();
                reader.context.records.cache.insert_value(address, part, byte_count);
            }
        }
    });
    let mut bytes = buffer.into_bytes();
    let split_run =
        |run: &&[SlotWrite]| (run[0].get_extent().address, bytes.split_to(measure_slots(run)));
    Ok(runs.iter().map(split_run).collect())
}
