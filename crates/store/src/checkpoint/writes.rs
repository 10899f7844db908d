//! The writes of one checkpoint, merged where they are adjacent and spread over time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::Instant;

use crate::context::Context;
use crate::reader::{IoMode, Reader};
use crate::space::Extent;
use crate::tree::{Geometry, Location, Slot, list_source_extents};
use crate::{IoPriority, Result};

/// Adjacent writes are merged until they are this long.
const MERGED_WRITE_BYTES: usize = 256 << 10;
const MAX_CONCURRENT_WRITES: usize = 16;
/// The longest interval between two paced writes.
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(2);

/// Consecutive slots of one group. They are encoded only when they are written, because that may
/// read the group that they are copied from.
struct SlotWrite {
    geometry: Geometry,
    location: Location,
    slots: Arc<[Slot]>,
    indexes: Range<usize>,
    is_in_place: bool,
}

impl SlotWrite {
    fn list_slots(&self) -> impl Iterator<Item = (usize, &Slot)> {
        self.indexes
            .clone()
            .zip(&self.slots[self.indexes.clone()])
            .filter(|(_, slot)| !slot.is_hole())
    }

    fn get_offset(&self) -> usize {
        self.location.locate_slot(self.geometry, self.indexes.start)
    }

    fn get_extent(&self) -> Extent {
        let length = (self.list_slots().count() * self.geometry.get_slot_bytes()) as u64;
        Extent { address: self.location.get_address() + self.get_offset() as u64, length }
    }

    fn list_sources(&self) -> impl Iterator<Item = Extent> {
        list_source_extents(self.geometry, &self.slots[self.indexes.clone()])
    }

    fn encode_slots(&self, contents: &BTreeMap<Extent, bytes::Bytes>, output: &mut Vec<u8>) {
        self.list_slots()
            .for_each(|(index, slot)| slot.encode_slot(self.geometry, index, contents, output));
    }
}

enum Request<'a> {
    Slots(&'a [SlotWrite]),
    Blocks(u64, Vec<u8>),
}

/// How a checkpoint shares the disk with requests.
pub(crate) struct Pacing<'a> {
    /// The longest time over which the writes are spread.
    pub window: Duration,
    /// Returns whether something waits for the checkpoint.
    pub is_urgent: &'a (dyn Fn() -> bool + Sync),
    /// Receives the fraction of the writes that has been made.
    pub report_progress: &'a (dyn Fn(f64) + Sync),
}

#[derive(Default)]
pub(super) struct Writes {
    slots: Vec<SlotWrite>,
    /// The address and bytes of each run of blocks.
    blocks: Vec<(u64, Vec<u8>)>,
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
        let mut requests = Vec::new();
        for run in self
            .slots
            .chunk_by(|left, right| left.get_extent().get_end() == right.get_extent().address)
        {
            let max_bytes = run.iter().map(|write| write.get_extent().length).max().unwrap_or(1);
            requests.extend(
                run.chunks((MERGED_WRITE_BYTES / max_bytes as usize).max(1)).map(Request::Slots),
            );
        }
        requests
            .extend(self.blocks.drain(..).map(|(address, bytes)| Request::Blocks(address, bytes)));
        let request_count = requests.len();
        let interval = (pacing.window / requests.len().max(1) as u32).min(MAX_WRITE_INTERVAL);
        let (reader, mut requests) = (Reader::for_store(context, mode), requests.into_iter());
        let (mut in_flight, mut result, mut next_time) =
            (FuturesUnordered::new(), Ok(()), Instant::now());
        while result.is_ok()
            && let Some(request) = requests.next()
        {
            if mode == IoMode::Blocking {
                result = write_request(&reader, request, mode).await;
                continue;
            }
            (pacing.report_progress)(1.0 - requests.len() as f64 / request_count as f64);
            // Writers wait for an urgent checkpoint, so it gets a larger part of the disk.
            let is_urgent = (pacing.is_urgent)();
            let mode = if is_urgent { IoMode::Async(IoPriority::Bulk) } else { mode };
            in_flight.push(write_request(&reader, request, mode));
            next_time = if is_urgent { Instant::now() } else { next_time + interval };
            while in_flight.len() >= MAX_CONCURRENT_WRITES || Instant::now() < next_time {
                tokio::select! {
                    biased;
                    Some(outcome) = in_flight.next() => result = result.and(outcome),
                    () = tokio::time::sleep_until(next_time), if in_flight.len() < MAX_CONCURRENT_WRITES => {}
                }
            }
        }
        while let Some(outcome) = in_flight.next().await {
            result = result.and(outcome);
        }
        result
    }

    /// Brings the cached copies of overwritten groups up to date.
    pub fn patch_cached_groups(self, context: &Context) {
        for write in self.slots.iter().filter(|write| write.is_in_place) {
            let extent = write.location.get_group_extent(write.geometry);
            if let Some(cached) = context.records.cache.remove_value(extent.address)
                && cached.len() as u64 == extent.length
                && write.list_sources().next().is_none()
            {
                let mut bytes = Vec::with_capacity(cached.len());
                bytes.extend_from_slice(&cached[..write.get_offset()]);
                write.encode_slots(&BTreeMap::new(), &mut bytes);
                bytes.extend_from_slice(&cached[bytes.len()..]);
                context.records.cache.insert_value(extent.address, bytes.into(), cached.len());
            }
        }
    }

    pub fn evict_new_groups(&self, context: &Context) {
        for write in self.slots.iter().filter(|write| !write.is_in_place) {
            context.records.cache.remove_value(write.location.get_address());
        }
    }
}

async fn write_request(reader: &Reader, request: Request<'_>, mode: IoMode) -> Result<()> {
    let context = &reader.context;
    let writes = match request {
        Request::Slots(writes) => writes,
        Request::Blocks(address, bytes) => {
            return context.metadata.write_bytes(address, bytes.into(), mode).await;
        }
    };
    let sources: Vec<Extent> = writes.iter().flat_map(SlotWrite::list_sources).collect();
    let contents = reader.read_groups(sources).await?;
    let mut bytes =
        Vec::with_capacity(writes.iter().map(|write| write.get_extent().length as usize).sum());
    for write in writes {
        let start = bytes.len();
        write.encode_slots(&contents, &mut bytes);
        if !write.is_in_place {
            let (address, group) = (write.location.get_address(), &bytes[start..]);
            context.records.cache.insert_value(address, group.to_vec().into(), group.len());
        }
    }
    context.records.write_bytes(writes[0].get_extent().address, bytes.into(), mode).await
}
