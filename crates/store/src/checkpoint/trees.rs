//! Gives the dirty groups and tiles of all shares their locations, and releases the old ones.
//!
//! A group is overwritten in place only if the checkpoint ends every reference to its old content.
//! Replay then never needs the overwritten slots. Everything else goes to free extents.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use truckee_format::{FileId, Hash, NodeId};

use super::catalog::Catalog;
use super::references::{References, build_key};
use super::{Leaks, Transaction};
use crate::Result;
use crate::reader::run_inline;
use crate::space::Extent;
use crate::tree::{
    Content, Geometry, Link, Location, Slot, StoredTree, Tile, Tree, TreeReader,
    list_source_extents,
};

/// Consecutive new groups get one extent of up to this length, so that one read covers them.
const MAX_EXTENT_BYTES: usize = 2 << 20;
/// The checkpoint block holds the list of garbage, in 48 bytes for each entry.
const MAX_GARBAGE_LENGTH: usize = 32768;

struct NewGroup {
    index: u64,
    link: Link,
    slot_mask: u16,
    slots: Vec<Slot>,
}

struct NewTile {
    level: u8,
    link: Link,
    tile: Box<Tile>,
    /// The index and the node identity of each child that is new too.
    new_children: Vec<(usize, usize)>,
    /// One bit for the index of each stored child whose reference has not been added yet.
    deferred_mask: u64,
}

#[derive(Default)]
struct NewNode {
    reference_count: u32,
    location: Location,
}

/// The dirty nodes of one share.
#[derive(Default)]
pub(super) struct DirtyNodes {
    geometry: Geometry,
    groups: Vec<NewGroup>,
    /// Children precede their parents.
    tiles: Vec<NewTile>,
    /// The index in `tiles` of each node's first new tile.
    tile_indexes: BTreeMap<NodeId, usize>,
    /// The groups of the previous checkpoint that are dead, by index.
    replaced_groups: BTreeMap<u64, Location>,
}

impl DirtyNodes {
    pub fn new(geometry: Geometry) -> Self {
        Self { geometry, ..Self::default() }
    }

    pub fn count_tiles(&self) -> usize {
        self.tiles.len()
    }
}

/// Call `add_trees` for all shares first, then `release_trees`, `release_group` and `place_nodes`.
///
/// Most children of a new tile are those of the tile that it replaces, so their counts do not change.
/// Their additions are deferred until the share's old trees are released, and cancelled there. That is
/// safe because a stored node has one position, and a share gets it only from its own old trees or from
/// the log.
pub(super) struct TreePlanner<'a> {
    pub transaction: &'a mut Transaction,
    references: References,
    garbage: Vec<(Geometry, StoredTree)>,
    /// By node identity. It is never iterated.
    new_nodes: HashMap<usize, NewNode>,
    /// The number of new groups that take slots from each stored group.
    user_counts: BTreeMap<Extent, u32>,
    dead_groups: BTreeSet<Extent>,
}

impl<'a> TreePlanner<'a> {
    pub fn new(transaction: &'a mut Transaction, catalog: &Catalog) -> Self {
        let references =
            References::new(transaction.reader.clone(), catalog.reference_counts.clone());
        let (garbage, (new_nodes, user_counts, dead_groups)) =
            (catalog.garbage.clone(), Default::default());
        Self { transaction, references, garbage, new_nodes, user_counts, dead_groups }
    }

    /// Adds one reference to each distinct one of `trees`, and collects their dirty nodes.
    pub fn add_trees(&mut self, nodes: &mut DirtyNodes, trees: &[Tree]) {
        let mut added = BTreeSet::new();
        for tree in trees {
            let identity = match tree.top.get_content() {
                Content::Stored(location) => (tree.level, location, 0),
                _ => (tree.level, Location::NONE, tree.top.get_node_identity()),
            };
            if added.insert(identity) {
                self.add_node(nodes, tree.get_top_node(), &tree.top);
            }
        }
    }

    /// Adds a reference to a group or a tile. Returns its location, unless it is new.
    fn add_node(&mut self, nodes: &mut DirtyNodes, node: NodeId, link: &Link) -> Option<Location> {
        let (geometry, content) = (nodes.geometry, link.get_content());
        match content {
            Content::Hole | Content::Lost => return Some(Location::NONE),
            Content::Stored(location) => {
                let is_tile = node.level > geometry.get_group_level();
                self.references.add_reference(build_key(location.get_address(), is_tile));
                return Some(location);
            }
            Content::InTile(..) | Content::Branch(_) | Content::Group(_) => {}
        }
        let new_node = self.new_nodes.entry(link.get_node_identity()).or_default();
        new_node.reference_count += 1;
        if new_node.reference_count > 1 {
            return None;
        }
        if let Content::Group(group) = content {
            let (slot_mask, slots) = (group.get_slot_mask(), group.resolve_slots());
            for source in BTreeSet::from_iter(list_source_extents(geometry, &slots)) {
                *self.user_counts.entry(source).or_default() += 1;
            }
            nodes.groups.push(NewGroup { index: node.index, link: link.clone(), slot_mask, slots });
            return None;
        }
        let height = geometry.get_tile_height(node.level);
        let ((tile, dirty_children), mut new_children) =
            (Tile::from_branch(geometry, node.level, link), Vec::new());
        let stored_mask = tile.list_stored_children().fold(0, |mask, child| mask | 1 << child.0);
        let mut tile = Box::new(tile);
        for (index, child) in dirty_children {
            let child_node =
                NodeId { level: node.level - height, index: (node.index << height) + index as u64 };
            match self.add_node(nodes, child_node, &child) {
                Some(location) => tile.set_location(index, location),
                None => new_children.push((index, child.get_node_identity())),
            }
        }
        let (level, link) = (node.level, link.clone());
        let mut new_tile = NewTile { level, link, tile, new_children, deferred_mask: stored_mask };
        let first_index = *nodes.tile_indexes.entry(node).or_insert(nodes.tiles.len());
        // A child with index 0 may be the top of an old tree, which is released without its parent.
        if first_index != nodes.tiles.len() || node.index == 0 {
            self.add_deferred_references(&mut new_tile);
        }
        nodes.tiles.push(new_tile);
        None
    }

    fn add_deferred_references(&mut self, NewTile { tile, deferred_mask, .. }: &mut NewTile) {
        let (mask, is_tile) = (std::mem::take(deferred_mask), tile.group_geometry.is_none());
        for (_, _, location) in tile.list_stored_children().filter(|next| mask >> next.0 & 1 == 1) {
            self.references.add_reference(build_key(location.get_address(), is_tile));
        }
    }

    /// Releases one reference to a group. Returns whether the group is dead.
    pub fn release_group(&mut self, extent: Extent) -> Result<bool> {
        let is_dead = self.references.release_reference(build_key(extent.address, false))?;
        self.dead_groups.extend(is_dead.then_some(extent));
        Ok(is_dead)
    }

    /// Releases the references of the previous checkpoint to a share's trees.
    ///
    /// It descends only through the tiles that `nodes` replaces. Any other tile becomes garbage, so
    /// that the work follows the share's changes and not its size.
    pub fn release_trees(
        &mut self,
        nodes: &mut DirtyNodes,
        geometry: Geometry,
        trees: &[StoredTree],
    ) -> Result<()> {
        for tree in trees {
            let node = NodeId { level: geometry.find_stored_level(tree.level), index: 0 };
            self.release_node(nodes, geometry, node, (tree.hash, tree.location))?;
        }
        nodes.tiles.iter_mut().for_each(|tile| self.add_deferred_references(tile));
        Ok(())
    }

    fn release_node(
        &mut self,
        nodes: &mut DirtyNodes,
        geometry: Geometry,
        node: NodeId,
        (hash, location): (Hash, Location),
    ) -> Result<()> {
        if node.level == geometry.get_group_level() {
            if self.release_group(location.get_group_extent(geometry))? {
                nodes.replaced_groups.insert(node.index, location);
            }
            return Ok(());
        }
        let key = build_key(location.get_address(), true);
        if self.references.cancel_addition(key) {
            return Ok(());
        }
        let Some(&tile_index) = nodes.tile_indexes.get(&node) else {
            self.garbage.push((
                geometry,
                StoredTree { level: node.level, location, hash, record_count: 0 },
            ));
            return Ok(());
        };
        if !self.references.release_reference(key)? {
            return Ok(());
        }
        self.transaction
            .free_block(geometry.get_tile_kind(node.level), location.get_tile_pointer());
        let reader = TreeReader { reader: self.transaction.reader.clone(), geometry };
        let Some(tile) = run_inline(reader.load_tile(node.level, hash, location))? else {
            self.transaction.lost_tile_count = self.transaction.lost_tile_count.saturating_add(1);
            return Ok(());
        };
        let height = geometry.get_tile_height(node.level);
        tile.list_stored_children().try_for_each(|(index, hash, location)| {
            if let Some(NewTile { tile, deferred_mask, .. }) = nodes.tiles.get_mut(tile_index)
                && *deferred_mask >> index & 1 == 1
                && tile.get_child(index).is_some_and(|child| child.1 == location)
            {
                *deferred_mask ^= 1 << index;
                return Ok(());
            }
            let child =
                NodeId { level: node.level - height, index: (node.index << height) + index as u64 };
            self.release_node(nodes, geometry, child, (hash, location))
        })
    }

    /// Frees what is unreachable, and adds the references that it held to the garbage.
    pub fn release_leaks(&mut self, leaks: &Leaks) {
        self.transaction.free_leaked_space(leaks);
        leaks.unreachable_keys.iter().for_each(|key| self.references.remove_count(*key));
        self.garbage.extend(&leaks.garbage);
    }

    /// Releases `tile_count` tiles of the garbage, depth first, and then more until the list has at most
    /// [`MAX_GARBAGE_LENGTH`] entries.
    pub fn collect_garbage(&mut self, mut tile_count: usize) -> Result<()> {
        if self.garbage.len() > MAX_GARBAGE_LENGTH {
            // The lowest subtrees shorten the list with the fewest reads.
            self.garbage.sort_by_key(|(geometry, tree)| {
                Reverse(tree.level.saturating_sub(geometry.get_group_level()))
            });
        }
        while (tile_count > 0 || self.garbage.len() > MAX_GARBAGE_LENGTH)
            && let Some((geometry, tree)) = self.garbage.pop()
        {
            tile_count = tile_count.saturating_sub(1);
            let mut nodes = DirtyNodes::new(geometry);
            // The top counts as replaced, by a tile that does not exist.
            let top = NodeId { level: geometry.find_stored_level(tree.level), index: 0 };
            nodes.tile_indexes.insert(top, 0);
            self.release_trees(&mut nodes, geometry, &[tree])?;
        }
        Ok(())
    }

    fn set_location(&mut self, link: Link, location: Location, is_tile: bool) {
        let new_node = self.new_nodes.entry(link.get_node_identity()).or_default();
        new_node.location = location;
        self.references
            .set_new_count(build_key(location.get_address(), is_tile), new_node.reference_count);
        self.transaction.written_nodes.push((link, location));
    }

    /// Takes a dead group that has the slots of `group`, and that no other new group copies from.
    fn claim_dead_group(&mut self, nodes: &DirtyNodes, group: &NewGroup) -> Option<Location> {
        let sources = group.slots.iter().filter_map(|slot| match slot {
            Slot::Stored(location) => Some((*location, 1)),
            _ => None,
        });
        let replaced = nodes.replaced_groups.get(&group.index).map(|location| (*location, 0));
        let claimed = sources.chain(replaced).find(|(location, own_use_count)| {
            let extent = location.get_group_extent(nodes.geometry);
            location.get_slot_mask() == group.slot_mask
                && self.user_counts.get(&extent).unwrap_or(&0) == own_use_count
                && self.transaction.reader.context.records.allocator.lock().contains_extent(extent)
                && self.dead_groups.remove(&extent)
        });
        claimed.map(|(location, _)| location)
    }

    fn write_group(
        &mut self,
        file_id: FileId,
        geometry: Geometry,
        group: NewGroup,
        location: Location,
        is_in_place: bool,
    ) {
        let node = NodeId { level: geometry.get_group_level(), index: group.index };
        let owner = (file_id, node.get_segments());
        self.transaction.writes.add_group(geometry, location, group.slots, is_in_place, owner);
        self.set_location(group.link, location, false);
    }

    /// Chooses the locations of a share's dirty nodes, and adds their writes to the transaction.
    pub fn place_nodes(&mut self, file_id: FileId, mut nodes: DirtyNodes) -> Result<()> {
        let (geometry, mut groups, mut moved) =
            (nodes.geometry, std::mem::take(&mut nodes.groups), Vec::new());
        groups.sort_by_key(|group| group.index);
        for group in groups {
            match self.claim_dead_group(&nodes, &group) {
                Some(location) => self.write_group(file_id, geometry, group, location, true),
                None => moved.push(group),
            }
        }
        let mut locations = Vec::with_capacity(moved.len());
        let runs = moved.chunk_by(|left, right| left.index + 1 == right.index);
        for run in
            runs.flat_map(|run| run.chunks((MAX_EXTENT_BYTES / geometry.get_group_bytes()).max(1)))
        {
            let slot_count: u32 = run.iter().map(|group| group.slot_mask.count_ones()).sum();
            let length = u64::from(slot_count) * geometry.get_slot_bytes() as u64;
            let mut address = self.transaction.allocate_groups(length)?.address;
            for group in run {
                let location = Location::from_group(address, group.slot_mask);
                address = location.get_group_extent(geometry).get_end();
                locations.push(location);
            }
        }
        for (group, location) in moved.into_iter().zip(locations) {
            self.write_group(file_id, geometry, group, location, false);
        }
        for NewTile { level, link, mut tile, new_children, .. } in nodes.tiles {
            for (index, identity) in new_children {
                tile.set_location(index, self.new_nodes[&identity].location);
            }
            let pointer =
                self.transaction.write_block(geometry.get_tile_kind(level), tile.get_stored())?;
            let byte_count = tile.measure_memory();
            self.transaction.cached_blocks.push((pointer.address, Arc::new(*tile), byte_count));
            self.set_location(link, Location::from_tile(pointer), true);
        }
        Ok(())
    }

    /// Returns the stored form of a tree whose nodes have been placed.
    pub fn get_stored_tree(&self, Tree { level, top }: &Tree) -> StoredTree {
        let location = match top.get_content() {
            Content::Hole | Content::Lost => Location::NONE,
            Content::Stored(location) => location,
            _ => self.new_nodes[&top.get_node_identity()].location,
        };
        StoredTree { level: *level, location, hash: top.hash, record_count: top.record_count }
    }

    /// Frees the dead groups, so that no new group overwrites them.
    pub fn free_dead_groups(&mut self) {
        let dead_groups = std::mem::take(&mut self.dead_groups);
        dead_groups.into_iter().for_each(|extent| self.transaction.free_group(extent));
    }

    /// Records the reference counts and the remaining garbage in `catalog`.
    pub fn finish_plan(mut self, catalog: &mut Catalog) -> Result<()> {
        self.free_dead_groups();
        catalog.garbage = self.garbage;
        catalog.reference_counts = self.references.write_table(self.transaction)?;
        Ok(())
    }
}
