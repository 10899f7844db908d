//! The durable record of the ranges in which a share may lack blocks that its trees name, and of a fork.
//!
//! It precedes the control record, so it is logged in order with the share's data, also on a full disk.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{SEGMENT_LIMIT, SegmentRange, Version, VersionByte, encode_to_vec};
use truckee_protocol::Fork;

/// The feature level from which a server stores the record.
pub(crate) const DAMAGE_RECORD_FEATURE_LEVEL: u32 = 1;
/// The record's first byte. No version of a control record starts with it.
const RECORD_TAG: u8 = 0x40;
const MAX_RANGE_COUNT: usize = 64;
/// Ranges are widened to multiples of this many segments, so that adjacent damage is logged once.
const ALIGNMENT_SEGMENTS: u64 = 256;

/// Ascending, disjoint ranges that cover every added one. Beyond the limit, the closest two merge.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RangeCover(Vec<SegmentRange>);

impl RangeCover {
    pub(crate) fn add_range(&mut self, SegmentRange { start, end }: SegmentRange) {
        let (ranges, start) = (&mut self.0, start - start % ALIGNMENT_SEGMENTS);
        let end = end.next_multiple_of(ALIGNMENT_SEGMENTS).min(SEGMENT_LIMIT);
        ranges.insert(ranges.partition_point(|it| it.start < start), SegmentRange { start, end });
        while let Some((gap, index)) = (1..ranges.len())
            .map(|index| (ranges[index].start.saturating_sub(ranges[index - 1].end), index))
            .min()
            && (gap == 0 || ranges.len() > MAX_RANGE_COUNT)
        {
            let merged = ranges.remove(index);
            ranges[index - 1].end = ranges[index - 1].end.max(merged.end);
        }
    }

    pub(crate) fn get_ranges(&self) -> &[SegmentRange] {
        &self.0
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn overlaps_range(&self, range: SegmentRange) -> bool {
        self.0.iter().any(|it| it.intersect(range).is_some())
    }
}

/// A subtree keeps its position in every version, so the ranges stay valid when roots are applied.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DamageRecord {
    /// Covers the damage that any version is known to have. Reading the ranges tells which has it.
    pub(crate) damaged_ranges: RangeCover,
    /// The first applied version of which a catch-up has freed records, and the cover of those.
    pub(crate) released_ranges: Option<(Version, RangeCover)>,
    /// The proof that the file has two histories, which only the other branch's servers could repeat.
    pub(crate) fork: Option<Fork>,
}

impl DamageRecord {
    pub(crate) fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the bytes that precede the control record. An empty record has none.
    pub(crate) fn encode_prefix(&self) -> Vec<u8> {
        if self.is_empty() { Vec::new() } else { encode_to_vec(&(RECORD_TAG, self)) }
    }

    /// Decodes the record at the start of `bytes`, and advances them to the control record.
    pub(crate) fn decode_prefix(bytes: &mut &[u8]) -> io::Result<Self> {
        match bytes.first() {
            Some(&RECORD_TAG) => Ok(<(VersionByte<RECORD_TAG>, Self)>::deserialize(bytes)?.1),
            _ => Ok(Self::default()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cover_contains_every_added_range_within_its_limit() {
        let (mut cover, mut segments) = (RangeCover::default(), Vec::new());
        for index in 0..1000_u64 {
            segments.push(index * index * 7919 % 10_000_019);
            let segment = segments[index as usize];
            cover.add_range(SegmentRange::new(segment, segment + 1));
        }
        assert_eq!(cover.get_ranges().len(), MAX_RANGE_COUNT);
        assert!(cover.get_ranges().is_sorted_by(|first, second| first.end < second.start));
        assert!(segments.iter().all(|it| cover.overlaps_range(SegmentRange::new(*it, it + 1))));
    }
}
