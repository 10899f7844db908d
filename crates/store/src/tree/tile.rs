//! A tile: up to six levels of the hash tree, with the location of each of its 64 children.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Hash, hash_children, hash_level};

use super::{Content, Geometry, Link, Location};

const MAX_CHILD_COUNT: usize = 64;
/// A tile keeps the hashes of the heap indexes below this. A path through it recomputes eight others,
/// which saves a third of its memory.
const KEPT_HASH_COUNT: usize = 16;
/// A tile with at most this many children keeps only its top hash.
const SPARSE_CHILD_COUNT: usize = 4;

/// The content of a tile's block.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredTile {
    /// One bit for each child that is not a hole.
    child_mask: u64,
    children: Vec<(Hash, Location)>,
    /// Empty if the children are groups, whose locations give their counts.
    record_counts: Vec<u32>,
    /// The heap index and the hash of each inner node whose content is lost.
    lost_nodes: Vec<(u8, Hash)>,
}

/// Its nodes have heap indexes: the top is 1, and the children of `i` are `2i` and `2i + 1`.
pub(crate) struct Tile {
    stored: StoredTile,
    height: u8,
    /// `None` unless the children are groups.
    pub group_geometry: Option<Geometry>,
    upper_hashes: Box<[Hash]>,
}

impl Tile {
    fn new(geometry: Geometry, level: u8, stored: StoredTile) -> Self {
        let height = geometry.get_tile_height(level);
        let group_geometry = (level - height == geometry.get_group_level()).then_some(geometry);
        Self { stored, height, group_geometry, upper_hashes: Default::default() }
    }

    /// Builds the tile of a branch in memory. Also returns, by index, the children that have no
    /// location yet.
    pub fn from_branch(geometry: Geometry, level: u8, branch: &Link) -> (Self, Vec<(usize, Link)>) {
        let children = Vec::with_capacity(MAX_CHILD_COUNT);
        let mut tile = Self::new(geometry, level, StoredTile { children, ..StoredTile::default() });
        let mut dirty_children = Vec::new();
        tile.upper_hashes = [Hash::HOLE; KEPT_HASH_COUNT].into();
        tile.add_subtree(1, branch, &mut dirty_children);
        if tile.stored.children.len() < MAX_CHILD_COUNT {
            tile.stored.children = tile.stored.children.to_vec();
            tile.upper_hashes = tile.upper_hashes[..tile.count_kept_hashes()].into();
        }
        (tile, dirty_children)
    }

    fn count_kept_hashes(&self) -> usize {
        if self.stored.children.len() <= SPARSE_CHILD_COUNT { 2 } else { KEPT_HASH_COUNT }
    }

    fn add_subtree(
        &mut self,
        heap_index: usize,
        link: &Link,
        dirty_children: &mut Vec<(usize, Link)>,
    ) {
        if let Some(hash) = self.upper_hashes.get_mut(heap_index) {
            *hash = link.hash;
        }
        match (link.get_content(), heap_index.checked_sub(self.count_children())) {
            (Content::Hole, _) => {}
            (Content::Stored(location), Some(index)) => {
                self.push_child(index, (link.hash, location, link.record_count));
            }
            (content, Some(index)) => {
                self.push_child(index, (link.hash, Location::NONE, link.record_count));
                if !matches!(content, Content::Lost) {
                    dirty_children.push((index, link.clone()));
                }
            }
            (Content::Lost, None) => self.stored.lost_nodes.push((heap_index as u8, link.hash)),
            (Content::InTile(source, _), None) => self.copy_subtree(heap_index, &source),
            (Content::Branch([left, right]), None) => {
                self.add_subtree(2 * heap_index, &left, dirty_children);
                self.add_subtree(2 * heap_index + 1, &right, dirty_children);
            }
            _ => unreachable!("an inner node of a tile is neither a group nor a tile"),
        }
    }

    fn copy_subtree(&mut self, heap_index: usize, source: &Self) {
        if let Some(hash) = self.upper_hashes.get_mut(heap_index) {
            *hash = source.compute_hash(heap_index);
        }
        if let Some(index) = heap_index.checked_sub(self.count_children()) {
            source.get_child(index).into_iter().for_each(|child| self.push_child(index, child));
        } else if let Some(hash) = source.find_lost_hash(heap_index) {
            self.stored.lost_nodes.push((heap_index as u8, hash));
        } else {
            self.copy_subtree(2 * heap_index, source);
            self.copy_subtree(2 * heap_index + 1, source);
        }
    }

    /// `index` exceeds that of every earlier child.
    fn push_child(&mut self, index: usize, (hash, location, record_count): (Hash, Location, u32)) {
        self.stored.child_mask |= 1 << index;
        self.stored.children.push((hash, location));
        self.stored.record_counts.extend(self.group_geometry.is_none().then_some(record_count));
    }

    pub fn from_stored(geometry: Geometry, level: u8, stored: StoredTile) -> Self {
        let mut tile = Self::new(geometry, level, stored);
        tile.upper_hashes =
            tile.stored.compute_upper_hashes(tile.height)[..tile.count_kept_hashes()].into();
        tile
    }

    pub fn get_stored(&self) -> &StoredTile {
        &self.stored
    }

    pub fn get_top_hash(&self) -> Hash {
        self.upper_hashes[1]
    }

    pub fn count_children(&self) -> usize {
        1 << self.height
    }

    pub fn measure_memory(&self) -> usize {
        let StoredTile { children, record_counts, lost_nodes, .. } = &self.stored;
        size_of::<Self>()
            + size_of_val(&*self.upper_hashes)
            + size_of_val(&children[..])
            + size_of_val(&record_counts[..])
            + size_of_val(&lost_nodes[..])
    }

    /// Returns the number of children before `index` that are not holes.
    fn compute_rank(&self, index: usize) -> usize {
        (self.stored.child_mask & !u64::MAX.unbounded_shl(index as u32)).count_ones() as usize
    }

    /// Returns the hash, the location and the record count of a child that is not a hole.
    pub fn get_child(&self, index: usize) -> Option<(Hash, Location, u32)> {
        let rank = (self.stored.child_mask >> index & 1 == 1).then(|| self.compute_rank(index))?;
        let (hash, location) = *self.stored.children.get(rank)?;
        Some((hash, location, self.count_records(rank..rank + 1)))
    }

    fn count_records(&self, ranks: Range<usize>) -> u32 {
        if let Some(counts) = self.stored.record_counts.get(ranks.clone()) {
            return counts.iter().fold(0, |sum, count| sum.wrapping_add(*count));
        }
        let children = self.stored.children.get(ranks).unwrap_or_default();
        children.iter().map(|(_, location)| location.get_slot_mask().count_ones()).sum()
    }

    pub fn set_location(&mut self, index: usize, location: Location) {
        let rank = self.compute_rank(index);
        self.stored.children[rank].1 = location;
    }

    /// Iterates over the index, hash and location of each child that occupies disk space.
    pub fn list_stored_children(&self) -> impl Iterator<Item = (usize, Hash, Location)> {
        self.stored.list_children(self.height).filter(|child| child.2 != Location::NONE)
    }

    /// Returns whether an inner node has a hash but no content.
    pub fn has_lost_nodes(&self) -> bool {
        !self.stored.lost_nodes.is_empty()
    }

    /// Returns whether any node has a hash but no content.
    pub fn has_lost_content(&self) -> bool {
        self.has_lost_nodes() || self.stored.children.iter().any(|child| child.1 == Location::NONE)
    }

    fn find_lost_hash(&self, heap_index: usize) -> Option<Hash> {
        let mut lost_nodes = self.stored.lost_nodes.iter();
        lost_nodes.rfind(|node| usize::from(node.0) == heap_index).map(|node| node.1)
    }

    fn compute_hash(&self, heap_index: usize) -> Hash {
        if let Some(hash) = self.upper_hashes.get(heap_index) {
            return *hash;
        }
        if let Some(index) = heap_index.checked_sub(self.count_children()) {
            return self.get_child(index).map_or(Hash::HOLE, |child| child.0);
        }
        self.find_lost_hash(heap_index).unwrap_or_else(|| {
            hash_children(
                &self.compute_hash(2 * heap_index),
                &self.compute_hash(2 * heap_index + 1),
            )
        })
    }

    pub fn get_child_link(&self, index: usize) -> Link {
        let (hash, location, record_count) = self.get_child(index).unwrap_or_default();
        Link::from_location(hash, record_count, location)
    }

    fn get_link(self: &Arc<Self>, heap_index: usize) -> Link {
        if let Some(index) = heap_index.checked_sub(self.count_children()) {
            return self.get_child_link(index);
        }
        let hash = self.compute_hash(heap_index);
        if hash.is_hole() || self.find_lost_hash(heap_index).is_some() {
            return Link::from_hash(hash);
        }
        let height = u32::from(self.height) - heap_index.ilog2();
        let [start, end] = [heap_index, heap_index + 1]
            .map(|bound| self.compute_rank((bound << height) - self.count_children()));
        Link::from_tile(hash, self.count_records(start..end), self.clone(), heap_index as u8)
    }

    /// Returns the links to the two children of an inner node.
    pub fn get_children(self: &Arc<Self>, heap_index: u8) -> [Link; 2] {
        [0, 1].map(|side| self.get_link(2 * usize::from(heap_index) + side))
    }
}

impl StoredTile {
    fn list_children(&self, height: u8) -> impl Iterator<Item = (usize, Hash, Location)> {
        let indexes = (0..1 << height).filter(|index| self.child_mask >> index & 1 == 1);
        indexes.zip(&self.children).map(|(index, child)| (index, child.0, child.1))
    }

    /// Returns the hashes of the lowest heap indexes. The top's is at 1.
    pub fn compute_upper_hashes(&self, height: u8) -> [Hash; KEPT_HASH_COUNT] {
        let mut hashes = [Hash::HOLE; 2 * MAX_CHILD_COUNT];
        self.list_children(height)
            .for_each(|(index, hash, _)| hashes[(1 << height) + index] = hash);
        for row_start in (0..height).rev().map(|depth| 1usize << depth) {
            let (upper, lower) = hashes.split_at_mut(2 * row_start);
            hash_level(&lower[..2 * row_start], &mut upper[row_start..]);
            for &(index, hash) in &self.lost_nodes {
                if (row_start..2 * row_start).contains(&usize::from(index)) {
                    upper[usize::from(index)] = hash;
                }
            }
        }
        std::array::from_fn(|heap_index| hashes[heap_index])
    }
}
