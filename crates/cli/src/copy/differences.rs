//! Compares the bytes of two files, and lists the ranges that one version must replace.

use std::ops::Range;

use anyhow::Result;
use bytes::Bytes;
use futures::TryStreamExt;
use truckee_client::RangeList;

use crate::copy::open_file::{BLOCK_BYTES, Extent, OpenFile};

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
