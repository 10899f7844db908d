//! Compares the bytes of two files, and lists the ranges that one version must replace.

use std::ops::Range;

use anyhow::Result;
use bytes::Bytes;
use futures::TryStreamExt;
use truckee_format::{MAX_CHANGE_COUNT, SegmentRange};

use crate::copy::open_file::{BLOCK_BYTES, Extent, OpenFile};

/// Leaves room in a proposal for the last range, a truncation and the extended attributes.
const MAX_NODE_COUNT: usize = MAX_CHANGE_COUNT - 256;

/// Ascending ranges of whole blocks that fit one proposal. Past its limit, the block size doubles.
struct RangeList {
    ranges: Vec<Range<u64>>,
    block_bytes: u64,
    /// The subtrees that cover all ranges but the last.
    node_count: usize,
}

impl RangeList {
    fn new(block_bytes: u64) -> Self {
        Self { ranges: Vec::new(), block_bytes, node_count: 0 }
    }

    fn append_range(&mut self, range: Range<u64>) {
        let block_bytes = self.block_bytes;
        let range =
            range.start / block_bytes * block_bytes..range.end.next_multiple_of(block_bytes);
        match self.ranges.last_mut() {
            Some(last) if last.end >= range.start => last.end = range.end,
            Some(last) => {
                let blocks = SegmentRange::new(last.start / block_bytes, last.end / block_bytes);
                self.node_count += blocks.iterate_covering_nodes().count();
                self.ranges.push(range);
            }
            None => self.ranges.push(range),
        }
        if self.node_count > MAX_NODE_COUNT {
            let ranges = std::mem::replace(self, Self::new(2 * block_bytes)).ranges;
            ranges.into_iter().for_each(|range| self.append_range(range));
        }
    }
}

/// Removes the first `length` bytes of `extent`, and returns their data.
fn split_extent((range, data): &mut Extent, length: u64) -> Option<Bytes> {
    range.start += length;
    data.as_mut().map(|data| data.split_to(length as usize))
}

/// Returns the ranges of `source` to write over `existing`, which can differ only in the ascending
/// `candidates`. Unless `is_exact`, all candidates from the first difference on count as different.
pub async fn list_differences(
    source: &OpenFile,
    existing: &OpenFile,
    candidates: &[Range<u64>],
    is_exact: bool,
    add_compared_bytes: impl Fn(u64),
) -> Result<Vec<Range<u64>>> {
    const ZEROS: &[u8] = &[0; BLOCK_BYTES];
    let clip_ranges = |ranges: &[Range<u64>], start: u64, end: u64| -> Vec<_> {
        let clipped = ranges.iter().map(|range| range.start.max(start)..range.end.min(end));
        clipped.filter(|range| !range.is_empty()).collect()
    };
    let size = source.description.size;
    let mut compared_end = size.min(existing.description.size);
    let compared_ranges = clip_ranges(candidates, 0, compared_end);
    let mut streams = [source, existing].map(|file| file.data.stream_ranges(&compared_ranges));
    let mut extents = [Extent::default(), Extent::default()];
    let mut differences = RangeList::new(BLOCK_BYTES as u64);
    loop {
        for index in 0..2 {
            if extents[index].0.is_empty() {
                extents[index] = streams[index].try_next().await?.unwrap_or_default();
            }
        }
        let (start, end) = (extents[0].0.start, extents[0].0.end.min(extents[1].0.end));
        if start >= end {
            break;
        }
        let chunks = extents.each_mut().map(|extent| split_extent(extent, end - start));
        add_compared_bytes(end - start);
        if chunks[0] == chunks[1] {
            continue;
        }
        for offset in (0..(end - start) as usize).step_by(BLOCK_BYTES) {
            let block = offset..(offset + BLOCK_BYTES).min((end - start) as usize);
            let blocks = chunks.each_ref().map(|chunk| match chunk {
                Some(data) => &data[block.clone()],
                None => &ZEROS[..block.len()],
            });
            if blocks[0] != blocks[1] {
                differences.append_range(start + block.start as u64..start + block.end as u64);
            }
        }
        if !is_exact && !differences.ranges.is_empty() {
            compared_end = end;
            break;
        }
    }
    for range in clip_ranges(candidates, compared_end, size) {
        differences.append_range(range);
    }
    Ok(clip_ranges(&differences.ranges, 0, size))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scattered_ranges_are_covered_within_the_limit_of_a_proposal() {
        for (range_count, is_exact) in [(1000, true), (20_000, false)] {
            let mut list = RangeList::new(1);
            let offsets = (0..range_count).map(|index: u64| index * index + index);
            offsets.clone().for_each(|offset| list.append_range(offset..offset + 1));
            let count_nodes =
                |it: &Range<u64>| SegmentRange::new(it.start, it.end).list_covering_nodes().len();
            assert!(list.ranges.iter().map(count_nodes).sum::<usize>() < MAX_CHANGE_COUNT);
            assert_eq!(list.block_bytes == 1, is_exact);
            for offset in offsets {
                assert!(list.ranges.iter().any(|range| range.contains(&offset)));
            }
        }
    }
}
