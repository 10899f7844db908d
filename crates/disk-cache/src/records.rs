//! The stored records: one slot for each segment, in the order of the segments.
//!
//! A slot has k entries. Each is a byte with the share index plus one, and then that share's record.

use std::io;

use truckee_format::{Encoding, SegmentRange, ShareIndex};
use truckee_protocol::DecodableRun;

use crate::sparse_file::SparseFile;

/// The slots that [`has_sampled_slot`] examines.
const SAMPLE_COUNT: u64 = 8;

pub(crate) fn compute_slot_bytes(encoding: &Encoding) -> usize {
    encoding.needed_shares() * (1 + encoding.record_bytes())
}

pub(crate) fn write_run(
    file: &mut SparseFile,
    encoding: &Encoding,
    run: &DecodableRun,
) -> io::Result<()> {
    let (slot_bytes, record_bytes) = (compute_slot_bytes(encoding), encoding.record_bytes());
    let segment_count = run.segments.count_segments() as usize;
    let mut slots = Vec::with_capacity(segment_count * slot_bytes);
    for offset in 0..segment_count {
        for (index, records) in &run.records {
            slots.push(index.0 + 1);
            slots.extend_from_slice(&records[offset * record_bytes..][..record_bytes]);
        }
    }
    file.write_bytes(run.segments.start * slot_bytes as u64, &slots)
}

/// Returns the unverified contents of the occupied slots in `range`.
pub(crate) fn read_runs(
    mut file: SparseFile,
    encoding: &Encoding,
    range: SegmentRange,
) -> Vec<DecodableRun> {
    let (slot_bytes, record_bytes) = (compute_slot_bytes(encoding), encoding.record_bytes());
    let byte_count = range.count_segments() as usize * slot_bytes;
    let bytes = file.read_bytes(range.start * slot_bytes as u64, byte_count);
    let slots = Vec::from_iter((range.start..).zip(bytes.chunks(slot_bytes)));
    let entry_offsets = (0..slot_bytes).step_by(1 + record_bytes);
    let build_run = |slots: &[(u64, &[u8])]| {
        let (start, first_slot) = slots[0];
        let collect_records = |offset: usize| {
            let index = ShareIndex(first_slot[offset].checked_sub(1)?);
            let records = slots.iter().map(|(_, slot)| &slot[offset + 1..][..record_bytes]);
            Some((index, Vec::from_iter(records).concat().into()))
        };
        let records = entry_offsets.clone().map(collect_records).collect::<Option<_>>()?;
        Some(DecodableRun {
            segments: SegmentRange::new(start, start + slots.len() as u64),
            records,
        })
    };
    slots
        .chunk_by(|first, second| entry_offsets.clone().all(|it| first.1[it] == second.1[it]))
        .filter_map(build_run)
        .collect()
}

/// Returns whether one of a few slots in `range` is occupied. It skips the first and the last, which
/// an unaligned range shares with its neighbors.
pub(crate) fn has_sampled_slot(
    mut file: SparseFile,
    encoding: &Encoding,
    range: SegmentRange,
) -> bool {
    (0..SAMPLE_COUNT).any(|index| {
        let segment = range.start + range.count_segments() * (2 * index + 1) / (2 * SAMPLE_COUNT);
        file.read_bytes(segment * compute_slot_bytes(encoding) as u64, 1) != [0]
    })
}
