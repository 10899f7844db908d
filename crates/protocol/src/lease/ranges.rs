//! The byte ranges that the holder of a lease has locked.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{FileId, hash_record};

/// The most ranges in [`LockedRanges`].
pub const MAX_LOCKED_RANGES: usize = 16;
/// No lock reaches this offset. Each offset from it on is a mark of [`LockedRanges::compute_mark`].
const MIN_MARK_OFFSET: u64 = 1 << 63;

/// Ascending, disjoint ranges with inclusive ends. They only inform other clients: a
/// lease always excludes writers from the whole file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LockedRanges(Vec<(u64, u64)>);

impl FromIterator<RangeInclusive<u64>> for LockedRanges {
    /// Joins the ranges past [`MAX_LOCKED_RANGES`] into one.
    fn from_iter<I: IntoIterator<Item = RangeInclusive<u64>>>(ranges: I) -> Self {
        let mut ranges: Vec<_> = ranges.into_iter().map(RangeInclusive::into_inner).collect();
        ranges.sort_unstable();
        let mut joined: Vec<(u64, u64)> = Vec::new();
        for (start, end) in ranges {
            let is_full = joined.len() == MAX_LOCKED_RANGES;
            match joined.last_mut() {
                Some(last) if is_full || start <= last.1.saturating_add(1) => {
                    last.1 = last.1.max(end)
                }
                _ => joined.push((start, end)),
            }
        }
        Self(joined)
    }
}

impl LockedRanges {
    /// Returns the number of ranges.
    pub fn count_ranges(&self) -> usize {
        self.0.len()
    }

    /// Returns whether any byte is locked.
    pub fn has_lock(&self) -> bool {
        self.has_overlap(&(0..=MIN_MARK_OFFSET - 1))
    }

    /// Returns the range that stands for the file `file_id`, or for its entry `name` unless that is empty. With it,
    /// the holder states that it has ended a lock of that file or entry, and has not yet committed an earlier
    /// rewrite of the leased file.
    pub fn compute_mark(file_id: FileId, name: &[u8]) -> RangeInclusive<u64> {
        let hash = hash_record("rewrite-mark", &(file_id, name)).0;
        let offset = MIN_MARK_OFFSET | u64::from_le_bytes(std::array::from_fn(|index| hash[index]));
        offset..=offset
    }

    /// Returns the ranges in ascending order.
    pub fn list_ranges(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.0.iter().map(|(start, end)| *start..=*end)
    }

    /// Returns whether any byte of `range` is locked.
    pub fn has_overlap(&self, range: &RangeInclusive<u64>) -> bool {
        self.0.iter().any(|(start, end)| start <= range.end() && range.start() <= end)
    }

    /// Returns whether every byte of `other` is locked.
    pub fn contains_ranges(&self, other: &Self) -> bool {
        other
            .0
            .iter()
            .all(|inner| self.0.iter().any(|outer| outer.0 <= inner.0 && inner.1 <= outer.1))
    }
}
