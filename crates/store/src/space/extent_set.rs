//! A set of addresses, indexed by address and by the length of each contiguous part.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

/// A range of byte addresses in a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extent {
    pub address: u64,
    pub length: u64,
}

impl Extent {
    /// Returns `start..end`, unless that is empty.
    pub fn from_bounds(start: u64, end: u64) -> Option<Self> {
        (start < end).then(|| Self { address: start, length: end - start })
    }

    pub fn get_end(self) -> u64 {
        self.address.saturating_add(self.length)
    }

    pub fn intersect(self, other: Self) -> Option<Self> {
        Self::from_bounds(self.address.max(other.address), self.get_end().min(other.get_end()))
    }
}

/// Its extents are disjoint and never adjacent.
#[derive(Clone, Default)]
pub(crate) struct ExtentSet {
    lengths: BTreeMap<u64, u64>,
    /// The length and the address of each extent.
    by_length: BTreeSet<(u64, u64)>,
    total_bytes: u64,
}

impl ExtentSet {
    pub fn count_extents(&self) -> usize {
        self.lengths.len()
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// Iterates in ascending order of address.
    pub fn list_extents(&self) -> impl Iterator<Item = Extent> {
        self.lengths.iter().map(|(&address, &length)| Extent { address, length })
    }

    /// Iterates over the extents of at least `min_length`, shortest first.
    pub fn list_by_length(&self, min_length: u64) -> impl DoubleEndedIterator<Item = Extent> {
        self.by_length.range((min_length, 0)..).map(|&(length, address)| Extent { address, length })
    }

    /// Returns the last extent that starts at or before `address`.
    fn find_previous(&self, address: u64) -> Option<Extent> {
        let (&address, &length) = self.lengths.range(..=address).next_back()?;
        Some(Extent { address, length })
    }

    pub fn find_containing(&self, address: u64) -> Option<Extent> {
        self.find_previous(address).filter(|extent| address < extent.get_end())
    }

    fn add_entry(&mut self, start: u64, end: u64) {
        if let Some(Extent { address, length }) = Extent::from_bounds(start, end) {
            self.lengths.insert(address, length);
            self.by_length.insert((length, address));
            self.total_bytes += length;
        }
    }

    fn remove_entry(&mut self, Extent { address, length }: Extent) {
        self.lengths.remove(&address);
        self.by_length.remove(&(length, address));
        self.total_bytes -= length;
    }

    pub fn insert_extent(&mut self, extent: Extent) {
        let (mut start, mut end) = (extent.address, extent.get_end());
        while let Some(other) = self.find_previous(end).filter(|other| other.get_end() >= start) {
            self.remove_entry(other);
            (start, end) = (start.min(other.address), end.max(other.get_end()));
        }
        self.add_entry(start, end);
    }

    /// Returns the parts of `extent` that were in the set.
    pub fn remove_extent(&mut self, extent: Extent) -> Vec<Extent> {
        let mut removed = Vec::new();
        while let Some(other) = self.find_previous(extent.get_end().saturating_sub(1))
            && let Some(common) = other.intersect(extent)
        {
            self.remove_entry(other);
            self.add_entry(other.address, common.address);
            self.add_entry(common.get_end(), other.get_end());
            removed.push(common);
        }
        removed
    }
}

impl Extend<Extent> for ExtentSet {
    fn extend<I: IntoIterator<Item = Extent>>(&mut self, extents: I) {
        extents.into_iter().for_each(|extent| self.insert_extent(extent));
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::ChaCha8Rng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn set_matches_a_set_of_addresses() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let (mut set, mut expected) = (ExtentSet::default(), BTreeSet::new());
        let list_addresses = |extent: Extent| extent.address..extent.get_end();
        for _ in 0..5000 {
            let (address, length) = (random.random_range(0..200), random.random_range(0..12));
            let extent = Extent { address, length };
            if random.random() {
                set.insert_extent(extent);
                expected.extend(list_addresses(extent));
            } else {
                let removed = set.remove_extent(extent).into_iter().rev().flat_map(list_addresses);
                assert!(removed.eq(list_addresses(extent).filter(|next| expected.remove(next))));
            }
            assert!(set.list_extents().flat_map(list_addresses).eq(expected.iter().copied()));
            assert!(set.list_extents().is_sorted_by(|left, right| left.get_end() < right.address));
            assert_eq!(set.get_total_bytes(), expected.len() as u64);
            assert_eq!(set.list_by_length(0).count(), set.count_extents());
        }
    }
}
