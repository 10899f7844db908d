//! A tile: up to six levels of the hash tree, with the location of each of its 64 children.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Hash, hash_level};

use super::{Content, Link, Location};

/// The content of a tile's block. The inner hashes are recomputed when it is loaded.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredTile {
    /// One bit for each child that is not a hole.
    child_mask: u64,
    children: Vec<(Hash, Location)>,
    /// Empty if the children are groups, whose locations give their counts.
    record_counts: Vec<u32>,
    /// The heap index and the hash of each inner node whose content is lost.
    lost_nodes: Vec<(u8, Hash)>,
}

pub(crate) struct Tile {
    /// In heap order: the top is at 1, and the children of `i` are `2i` and `2i + 1`.
    hashes: Box<[Hash]>,
    pub locations: Box<[Location]>,
    record_counts: Box<[u32]>,
    /// One bit for the heap index of each inner node whose content is lost.
    lost_mask: u64,
}

impl Tile {
    fn new(height: u8) -> Self {
        Self {
            hashes: vec![Hash::HOLE; 2 << height].into(),
            locations: vec![Location::NONE; 1 << height].into(),
            record_counts: vec![0; 1 << height].into(),
            lost_mask: 0,
        }
    }

    /// Builds the tile of a branch in memory, without locations. Returns its children that are not
    /// holes, by index.
    pub fn from_branch(height: u8, branch: &Link) -> (Self, Vec<(usize, Link)>) {
        let (mut tile, mut children) = (Self::new(height), Vec::with_capacity(1 << height));
        let mut stack = vec![(1usize, branch.clone())];
        while let Some((heap_index, link)) = stack.pop() {
            tile.hashes[heap_index] = link.hash;
            if link.hash.is_hole() {
                continue;
            }
            if let Some(index) = heap_index.checked_sub(1 << height) {
                tile.record_counts[index] = link.record_count;
                children.push((index, link));
                continue;
            }
            let [left, right] = match link.get_content() {
                Content::Branch(children) => children,
                Content::InTile(old, index) => old.get_children(index),
                Content::Lost => {
                    tile.lost_mask |= 1 << heap_index;
                    continue;
                }
                _ => unreachable!("an inner node of a tile is neither a group nor a tile"),
            };
            stack.extend([(2 * heap_index + 1, right), (2 * heap_index, left)]);
        }
        (tile, children)
    }

    pub fn from_stored(height: u8, stored: StoredTile) -> Self {
        let (mut tile, width) = (Self::new(height), 1usize << height);
        let indexes = (0..width).filter(|index| stored.child_mask >> index & 1 == 1);
        let mut record_counts = stored.record_counts.into_iter();
        for (index, (hash, location)) in indexes.zip(stored.children) {
            (tile.hashes[width + index], tile.locations[index]) = (hash, location);
            tile.record_counts[index] =
                record_counts.next().unwrap_or(location.get_slot_mask().count_ones());
        }
        for row_start in (0..height).rev().map(|depth| 1usize << depth) {
            let (upper, lower) = tile.hashes.split_at_mut(2 * row_start);
            hash_level(&lower[..2 * row_start], &mut upper[row_start..]);
            for &(index, hash) in &stored.lost_nodes {
                if (row_start..2 * row_start).contains(&usize::from(index)) {
                    upper[usize::from(index)] = hash;
                    tile.lost_mask |= 1 << index;
                }
            }
        }
        tile
    }

    pub fn to_stored(&self, has_group_children: bool) -> StoredTile {
        let width = self.locations.len();
        let indexes = (0..width).filter(|index| !self.hashes[width + index].is_hole());
        let counted = indexes.clone().filter(|_| !has_group_children);
        let lost = (1..width).filter(|index| self.lost_mask >> index & 1 == 1);
        StoredTile {
            child_mask: indexes.clone().fold(0, |mask, index| mask | 1 << index),
            record_counts: counted.map(|index| self.record_counts[index]).collect(),
            children: (indexes.map(|index| (self.hashes[width + index], self.locations[index])))
                .collect(),
            lost_nodes: lost.map(|index| (index as u8, self.hashes[index])).collect(),
        }
    }

    pub fn get_top_hash(&self) -> Hash {
        self.hashes[1]
    }

    pub fn measure_memory(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&*self.hashes)
            + size_of_val(&*self.locations)
            + size_of_val(&*self.record_counts)
    }

    /// Iterates over the index, hash and location of each child that occupies disk space.
    pub fn list_stored_children(&self) -> impl Iterator<Item = (u64, Hash, Location)> {
        let hashes = &self.hashes[self.locations.len()..];
        (self.locations.iter().zip(hashes).enumerate())
            .filter(|(_, (location, _))| **location != Location::NONE)
            .map(|(index, (location, hash))| (index as u64, *hash, *location))
    }

    fn get_link(self: &Arc<Self>, heap_index: usize) -> Link {
        let (hash, width) = (self.hashes[heap_index], self.locations.len());
        if let Some(index) = heap_index.checked_sub(width) {
            return Link::from_location(hash, self.record_counts[index], self.locations[index]);
        }
        if hash.is_hole() || self.lost_mask >> heap_index & 1 == 1 {
            return Link::from_hash(hash);
        }
        let height = width.ilog2() - heap_index.ilog2();
        let counts = &self.record_counts[(heap_index << height) - width..][..1 << height];
        let record_count = counts.iter().fold(0, |sum: u32, count| sum.wrapping_add(*count));
        Link::from_tile(hash, record_count, self.clone(), heap_index as u8)
    }

    /// Returns the links to the two children of an inner node.
    pub fn get_children(self: &Arc<Self>, heap_index: u8) -> [Link; 2] {
        [0, 1].map(|side| self.get_link(2 * usize::from(heap_index) + side))
    }
}
