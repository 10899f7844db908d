//! The records of a mutation: inline in its log entry, or written directly to new extents.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::MutexGuard;
use truckee_format::{
    Blob, Hash, MAX_FILE_BYTES, NodeId, RecordRun, SegmentRange, compute_run_hashes,
};

use super::Share;
use crate::cache::AccessPattern;
use crate::context::Context;
use crate::counter::Charge;
use crate::disk::{AlignedBuffer, PAGE_BYTES};
use crate::group_reader::GroupPart;
use crate::space::{Allocator, Extent};
use crate::tree::{
    DirtyGroup, Fragment, GROUP_MEMORY_BYTES, Geometry, GroupLeaves, LEAVES_MEMORY_BYTES, Link,
    Location, MemoryRecords, PayloadParts, Slot,
};
use crate::{Result, StoreError};

/// The memory of a slot apart from its record.
const SLOT_MEMORY_BYTES: usize = 64;
const INVALID_RUN: StoreError = StoreError::InvalidArgument(
    "runs must be whole records, ascending, disjoint and within a file",
);

type Groups = Vec<(NodeId, Link)>;

/// Whole groups that lie consecutively at `address`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredRun {
    first_segment: u64,
    address: u64,
    group_hashes: Vec<Hash>,
}

/// Whole groups that are written and synced before their log entry.
pub(crate) struct DirectWrite {
    geometry: Geometry,
    inline: RecordRun,
    stored: StoredRun,
    groups: Groups,
    is_written: AtomicBool,
    _unwritten_bytes: Charge,
}

pub(crate) enum LoggedRun {
    Inline(RecordRun),
    Stored(StoredRun),
    /// It is encoded as `Stored` once it is written, and as `Inline` otherwise.
    Direct(Arc<DirectWrite>),
}

impl BorshSerialize for LoggedRun {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Inline(run) => (false, run).serialize(writer),
            Self::Stored(run) => (true, run).serialize(writer),
            Self::Direct(write) if write.is_written.load(Ordering::Acquire) => {
                (true, &write.stored).serialize(writer)
            }
            Self::Direct(write) => (false, &write.inline).serialize(writer),
        }
    }
}

impl BorshDeserialize for LoggedRun {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        match bool::deserialize_reader(reader)? {
            false => RecordRun::deserialize_reader(reader).map(Self::Inline),
            true => StoredRun::deserialize_reader(reader).map(Self::Stored),
        }
    }
}

impl StoredRun {
    pub(super) fn get_extent(&self, geometry: Geometry) -> Extent {
        let length = self.group_hashes.len() as u64 * geometry.get_group_bytes() as u64;
        Extent { address: self.address, length }
    }

    fn locate_group(&self, geometry: Geometry, index: usize) -> Location {
        let address = self.address + (index * geometry.get_group_bytes()) as u64;
        Location::from_group(address, u16::MAX >> (16 - geometry.get_slot_count()))
    }

    /// Gives the log one reference to each group. `allocator` has been locked since it allocated them,
    /// so that no checkpoint records them as allocated without a reference.
    fn register_groups(
        &self,
        context: &Context,
        mut allocator: MutexGuard<Allocator>,
        geometry: Geometry,
    ) {
        for index in 0..self.group_hashes.len() {
            allocator
                .add_logged_group(self.locate_group(geometry, index).get_group_extent(geometry));
        }
        drop(allocator);
        context.schedule_checkpoint(context.options.checkpoint_interval);
    }
}

/// Returns the disk space of the records, of one group that is copied for them, and of their tiles.
///
/// The store's headroom covers the rare case that needs more.
pub(super) fn estimate_disk_bytes(geometry: Geometry, run: &RecordRun) -> u64 {
    let slot_bytes = run.records.len() / geometry.get_record_bytes() * geometry.get_slot_bytes();
    let copied_bytes = geometry.get_group_bytes() - geometry.get_slot_bytes();
    (slot_bytes + slot_bytes / 256 + copied_bytes + PAGE_BYTES) as u64
}

/// Accounts for records that stay in memory until a checkpoint.
fn charge_inline_run(context: &Context, geometry: Geometry, run: &RecordRun) {
    let slot_count = run.records.len() / geometry.get_record_bytes();
    context.dirty_bytes.add_amount((run.records.len() + slot_count * SLOT_MEMORY_BYTES) as u64);
    context.dirty_run_count.add_amount(1);
    context.reserved_bytes.add_amount(estimate_disk_bytes(geometry, run));
}

impl DirectWrite {
    pub fn get_length(&self) -> usize {
        self.groups.len() * self.geometry.get_group_bytes()
    }

    pub fn encode_groups(&self) -> (u64, Bytes) {
        let buffer = AlignedBuffer::build_with(self.get_length(), |output| {
            for (_, link) in &self.groups {
                for (index, slot) in link.resolve_slots(self.geometry).iter().flatten().enumerate()
                {
                    slot.encode_slot(self.geometry, index, &Default::default(), output);
                }
            }
        });
        (self.stored.address, buffer.into_bytes())
    }

    /// Offers the written groups, whose stored form is `bytes`, and their leaves to the caches.
    pub fn cache_groups(&self, context: &Context, mut bytes: Bytes) {
        let (geometry, access) = (self.geometry, AccessPattern::Sequential);
        for index in 0..self.groups.len() {
            let address = self.stored.locate_group(geometry, index).get_address();
            let part = GroupPart { address, bytes: bytes.split_to(geometry.get_group_bytes()) };
            if geometry.get_slot_count() > 1 {
                let mut leaves = GroupLeaves::default();
                for (leaf, slot) in
                    leaves.iter_mut().zip(part.bytes.chunks(geometry.get_slot_bytes()))
                {
                    *leaf = Hash(*slot.first_chunk().expect("a slot starts with its leaf hash"));
                }
                context.leaf_cache.insert_by_access(address, leaves, LEAVES_MEMORY_BYTES, access);
            }
            let byte_count = part.measure_memory();
            context.records.cache.insert_by_access(address, part, byte_count, access);
        }
    }

    /// Makes the groups refer to their extent if `is_written`. Otherwise the log takes the records.
    pub fn record_result(&self, context: &Context, is_written: bool) {
        if !is_written {
            charge_inline_run(context, self.geometry, &self.inline);
            // A checkpoint that has already taken its snapshot does not release this charge.
            return context.schedule_checkpoint(context.options.checkpoint_interval);
        }
        self.is_written.store(true, Ordering::Release);
        for (index, (_, link)) in self.groups.iter().enumerate() {
            link.mark_written(self.stored.locate_group(self.geometry, index));
        }
    }
}

impl Share {
    fn check_segments(&self, start: u64, count: u64) -> Result<SegmentRange> {
        let end = start.checked_add(count);
        let end = end.filter(|end| *end <= self.encoding.count_segments(MAX_FILE_BYTES));
        Ok(SegmentRange::new(start, end.ok_or(INVALID_RUN)?))
    }

    pub(super) fn get_run_segments(&self, run: &RecordRun) -> Result<SegmentRange> {
        let segments = run.get_segments(&self.encoding).ok_or(INVALID_RUN)?;
        self.check_segments(segments.start, segments.count_segments())
    }

    /// Returns the records of `segments`, which lie within `run`, without copying them.
    pub(super) fn slice_run(&self, run: &RecordRun, segments: SegmentRange) -> RecordRun {
        let [start, end] = [segments.start, segments.end]
            .map(|segment| (segment - run.first_segment) as usize * self.encoding.record_bytes());
        RecordRun { first_segment: segments.start, records: Blob(run.records.0.slice(start..end)) }
    }

    /// Adds the whole groups and the fragments of a valid `run`, whose leaves are `hashes`, to `parts`.
    pub(super) fn index_run(
        &self,
        run: &RecordRun,
        mut hashes: &[Hash],
        is_direct: bool,
        parts: &mut PayloadParts,
    ) {
        let (slot_count, mut segment) = (self.geometry.get_slot_count(), run.first_segment);
        let mut records = run.records.0.clone();
        while !hashes.is_empty() {
            let first_index = segment as usize % slot_count;
            let (own, rest) = hashes.split_at(hashes.len().min(slot_count - first_index));
            let records = records.split_to(own.len() * self.geometry.get_record_bytes());
            let records = Arc::new(MemoryRecords { first_index, leaves: own.into(), records });
            let node = self.geometry.find_group(NodeId::from_segment(segment));
            if own.len() < slot_count {
                parts.fragments.push(Fragment { group: node, records });
            } else {
                let slots = vec![Slot::Memory(records); slot_count];
                let group = DirtyGroup::new(&self.context, slots, is_direct);
                parts.subtrees.push((node, Link::from_group(group.compute_hash(node), group)));
            }
            (hashes, segment) = (rest, segment + own.len() as u64);
        }
    }

    fn prepare_direct_write(&self, inline: RecordRun) -> Result<LoggedRun> {
        let (context, geometry) = (&self.context, self.geometry);
        let hashes = compute_run_hashes(&self.encoding, self.share_index, [&inline].into_iter());
        let mut parts = PayloadParts::default();
        self.index_run(&inline, &hashes, true, &mut parts);
        let groups = parts.subtrees;
        let length = (groups.len() * geometry.get_group_bytes()) as u64;
        let mut allocator = context.records.allocator.lock();
        let address = allocator.allocate_best_fit(length)?.address;
        let group_hashes = groups.iter().map(|(_, link)| link.hash).collect();
        let stored = StoredRun { first_segment: inline.first_segment, address, group_hashes };
        stored.register_groups(context, allocator, geometry);
        Ok(LoggedRun::Direct(Arc::new(DirectWrite {
            geometry,
            inline,
            stored,
            groups,
            is_written: AtomicBool::new(false),
            _unwritten_bytes: context.unwritten_bytes.charge_amount(length),
        })))
    }

    /// Turns the whole groups of each long run into a direct write.
    pub(super) fn prepare_runs(&self, runs: &[RecordRun]) -> Result<Vec<LoggedRun>> {
        let (slot_count, mut logged) = (self.geometry.get_slot_count() as u64, Vec::new());
        for run in runs {
            let SegmentRange { start, end } = self.get_run_segments(run)?;
            let (whole_start, whole_end) =
                (start.next_multiple_of(slot_count), end - end % slot_count);
            let whole_bytes =
                whole_end.saturating_sub(whole_start) as usize * self.geometry.get_slot_bytes();
            if whole_bytes < self.context.options.direct_write_bytes.max(1) {
                logged.push(LoggedRun::Inline(run.clone()));
                continue;
            }
            // A slice would keep the whole run in memory until the checkpoint.
            let copy_part = |start, end| {
                let records = self.slice_run(run, SegmentRange::new(start, end)).records.to_vec();
                let part = RecordRun { first_segment: start, records: records.into() };
                (start < end).then_some(LoggedRun::Inline(part))
            };
            let whole = self.slice_run(run, SegmentRange::new(whole_start, whole_end));
            logged.extend(copy_part(start, whole_start));
            logged.push(self.prepare_direct_write(whole)?);
            logged.extend(copy_part(whole_end, end));
        }
        Ok(logged)
    }

    /// Takes the extent of a replayed `run` from the allocator. Returns its segments and groups.
    fn claim_stored_run(&self, run: &StoredRun) -> Result<(SegmentRange, Groups)> {
        let (geometry, group_count) = (self.geometry, run.group_hashes.len() as u64);
        let slot_count = geometry.get_slot_count() as u64;
        let segments = self.check_segments(run.first_segment, group_count * slot_count)?;
        let (extent, mut allocator) =
            (run.get_extent(geometry), self.context.records.allocator.lock());
        if !segments.start.is_multiple_of(slot_count) || !allocator.is_valid_extent(extent) {
            return Err(INVALID_RUN);
        }
        allocator.claim_extent(extent);
        run.register_groups(&self.context, allocator, geometry);
        let first = geometry.find_group(NodeId::from_segment(segments.start));
        let groups = run.group_hashes.iter().enumerate().map(|(index, &hash)| {
            let link =
                Link::from_location(hash, slot_count as u32, run.locate_group(geometry, index));
            (NodeId { index: first.index + index as u64, ..first }, link)
        });
        Ok((segments, groups.collect()))
    }

    /// Returns the whole groups and the fragments of `runs`, and their maximal ranges.
    pub(super) fn index_runs(
        &self,
        runs: &[LoggedRun],
    ) -> Result<(PayloadParts, Vec<SegmentRange>)> {
        let inline_runs = runs.iter().filter_map(|run| match run {
            LoggedRun::Inline(run) => Some(run),
            LoggedRun::Direct(_) | LoggedRun::Stored(_) => None,
        });
        let mut hashes = &compute_run_hashes(&self.encoding, self.share_index, inline_runs)[..];
        let mut parts = PayloadParts::default();
        let mut ranges = Vec::<SegmentRange>::with_capacity(runs.len());
        parts.fragments.reserve(runs.len());
        for run in runs {
            let segments = match run {
                LoggedRun::Inline(run) => {
                    let segments = self.get_run_segments(run)?;
                    let (own, rest) = hashes.split_at(segments.count_segments() as usize);
                    self.index_run(run, own, false, &mut parts);
                    hashes = rest;
                    segments
                }
                LoggedRun::Direct(write) => {
                    parts.subtrees.extend_from_slice(&write.groups);
                    self.get_run_segments(&write.inline)?
                }
                LoggedRun::Stored(run) => {
                    let (segments, groups) = self.claim_stored_run(run)?;
                    parts.subtrees.extend(groups);
                    segments
                }
            };
            match ranges.last_mut() {
                Some(last) if last.end > segments.start => return Err(INVALID_RUN),
                _ if segments.is_empty() => {}
                Some(last) if last.end == segments.start => last.end = segments.end,
                _ => ranges.push(segments),
            }
        }
        Ok((parts, ranges))
    }

    /// Accounts for the memory and the disk space that logged `runs` need until a checkpoint.
    pub(super) fn charge_runs(&self, runs: &[LoggedRun]) {
        for run in runs {
            let group_count = match run {
                LoggedRun::Direct(write) => write.groups.len(),
                LoggedRun::Stored(run) => run.group_hashes.len(),
                LoggedRun::Inline(run) => {
                    charge_inline_run(&self.context, self.geometry, run);
                    run.records.len() / self.geometry.get_group_bytes()
                }
            };
            self.context.dirty_bytes.add_amount((group_count * GROUP_MEMORY_BYTES) as u64);
        }
    }
}
