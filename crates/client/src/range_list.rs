//! Joins changed ranges until one version can replace them.

use std::ops::Range;

use truckee_format::{MAX_CHANGE_COUNT, SegmentRange};

/// Leaves room in a proposal for the last range, a truncation and the extended attributes.
const MAX_NODE_COUNT: usize = MAX_CHANGE_COUNT - 256;

/// Ascending ranges of whole blocks that fit one proposal. Past its limit, the block size doubles.
pub struct RangeList {
    /// The ranges.
    pub ranges: Vec<Range<u64>>,
    block_bytes: u64,
    /// The subtrees that cover all ranges but the last.
    node_count: usize,
}

impl RangeList {
    /// Starts an empty list. `block_bytes` is a power of two.
    pub fn new(block_bytes: u64) -> Self {
        Self { ranges: Vec::new(), block_bytes, node_count: 0 }
    }

    /// Covers `range`, which follows all earlier ones.
    pub fn append_range(&mut self, range: Range<u64>) {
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
