//! Builds a tree from another by taking some subtrees from a third. Every edit is such a graft.

use truckee_format::{Change, Hash, NodeId, compute_subtree_hash, hash_children, list_siblings};

use super::link::find_covering_level;
use super::{Content, DirtyGroup, Geometry, Link, MAX_GROUP_LEVEL, Slot, Tree, TreeReader};
use crate::reader::run_inline;
use crate::{Result, StoreError};

/// The memory of a full tile that a changed tree holds, and of the tile and the block that its
/// checkpoint builds.
const TILE_MEMORY_BYTES: usize = 9600;
/// The memory of a dirty group, apart from its records.
pub(crate) const GROUP_MEMORY_BYTES: usize = 512;

/// The new hash of each group that a mutation changes in part, in the order of the changes.
///
/// The log entry repeats them, so replay reads no group. It could not: an interrupted checkpoint
/// may have overwritten some of the group's slots with those of a later version.
pub(crate) enum GroupHashes {
    /// Each is computed from the group's leaves, and appended.
    Computed(Vec<Hash>),
    Given {
        hashes: Vec<Hash>,
        used_count: usize,
    },
}

impl GroupHashes {
    pub fn from_hashes(hashes: Vec<Hash>) -> Self {
        Self::Given { hashes, used_count: 0 }
    }

    /// Derives the hashes from `changes` and their `siblings` below [`MAX_GROUP_LEVEL`].
    ///
    /// Returns `None` if `siblings` has the wrong length.
    pub fn compute_from_siblings(
        geometry: Geometry,
        changes: &[Change],
        siblings: &[Hash],
    ) -> Option<Vec<Hash>> {
        let mut nodes = list_siblings(changes.iter().map(|change| change.node));
        nodes.retain(|node| node.level < MAX_GROUP_LEVEL);
        if nodes.len() != siblings.len() {
            return None;
        }
        let group_level = geometry.get_group_level();
        let siblings = nodes.into_iter().zip(siblings).map(|(node, &hash)| Change { node, hash });
        let mut subtrees: Vec<Change> = siblings.chain(changes.iter().copied()).collect();
        subtrees.retain(|subtree| subtree.node.level < group_level);
        subtrees.sort_unstable_by_key(|subtree| subtree.node.get_segments().start);
        // The subtrees cover whole groups, so merging each pair of neighbours leaves only groups.
        let mut stack: Vec<(u8, Hash)> = Vec::new();
        for Change { node, mut hash } in subtrees {
            let mut level = node.level;
            while let Some((_, left)) = stack.pop_if(|left| left.0 == level && level < group_level)
            {
                (level, hash) = (level + 1, hash_children(&left, &hash));
            }
            stack.push((level, hash));
        }
        Some(stack.into_iter().map(|(_, hash)| hash).collect())
    }

    pub fn is_computed(&self) -> bool {
        matches!(self, Self::Computed(_))
    }

    pub fn into_hashes(self) -> Vec<Hash> {
        let (Self::Computed(hashes) | Self::Given { hashes, .. }) = self;
        hashes
    }
}

/// Makes the grafts of one mutation. Its reader blocks.
pub(crate) struct Editor {
    pub reader: TreeReader,
    pub group_hashes: GroupHashes,
    /// The memory that the new trees hold until a checkpoint.
    pub dirty_bytes: usize,
}

impl Editor {
    /// Returns `target` with the subtrees of `source` at `nodes`, which ascend and are disjoint.
    ///
    /// It reads nothing under a node that is a group or larger, so it can replace a damaged one.
    pub fn graft_nodes(&mut self, target: &Tree, source: &Tree, nodes: &[NodeId]) -> Result<Tree> {
        let Some(last) = nodes.last() else { return Ok(target.clone()) };
        let geometry = self.reader.geometry;
        let level =
            find_covering_level(last.get_segments().end).max(target.level.max(source.level));
        let level = geometry.find_stored_level(level);
        let links = [target, source].map(|tree| tree.build_ancestor(level));
        let top = self.graft_node(NodeId { level, index: 0 }, links, nodes)?;
        Ok(Tree { level, top }.lower_top(geometry))
    }

    fn graft_node(&mut self, node: NodeId, links: [Link; 2], nodes: &[NodeId]) -> Result<Link> {
        let [target, source] = links;
        match nodes.first() {
            None => return Ok(target),
            Some(first) if *first == node => return Ok(source),
            Some(_) if node.level == self.reader.geometry.get_group_level() => {
                return self.merge_groups(node, [target, source], nodes);
            }
            Some(_) => {}
        }
        self.dirty_bytes += match target.get_content() {
            Content::Branch(_) => 0,
            Content::Stored(_) => TILE_MEMORY_BYTES,
            _ => Link::NODE_BYTES,
        };
        let [left_target, right_target] = run_inline(self.reader.get_children(node, &target))?;
        let [left_source, right_source] = run_inline(self.reader.get_children(node, &source))?;
        let [left, right] = node.get_children();
        let middle = right.get_segments().start;
        let count = nodes.partition_point(|next| next.get_segments().start < middle);
        Ok(Link::from_children([
            self.graft_node(left, [left_target, left_source], &nodes[..count])?,
            self.graft_node(right, [right_target, right_source], &nodes[count..])?,
        ]))
    }

    /// Builds the group `node` from `links[1]` at `nodes`, and from `links[0]` elsewhere.
    fn merge_groups(&mut self, node: NodeId, links: [Link; 2], nodes: &[NodeId]) -> Result<Link> {
        let (context, geometry) = (&self.reader.reader.context, self.reader.geometry);
        let (slot_count, first_segment) = (geometry.get_slot_count(), node.get_segments().start);
        let mut sides = [0; 1 << MAX_GROUP_LEVEL];
        for segments in nodes.iter().map(NodeId::get_segments) {
            let start = (segments.start - first_segment) as usize;
            sides[start..][..segments.count_segments() as usize].fill(1);
        }
        let mut slots = vec![Slot::Hole; slot_count];
        let mut leaves = [Hash::HOLE; 1 << MAX_GROUP_LEVEL];
        for (side, link) in links.into_iter().enumerate() {
            if !sides[..slot_count].contains(&side) {
                continue;
            }
            let derived =
                link.derive_slots(context, geometry).ok_or(StoreError::Damaged { node })?;
            // The slots whose leaf hashes must be loaded.
            let mut indexes = Vec::new();
            for (index, slot) in derived.into_iter().enumerate() {
                if sides[index] == side && !slot.is_hole() {
                    match &slot {
                        Slot::Memory(content) => leaves[index] = content.0,
                        _ => indexes.push(index),
                    }
                    slots[index] = slot;
                }
            }
            if self.group_hashes.is_computed() && !indexes.is_empty() {
                let loaded = run_inline(self.reader.load_groups(&[(node, link)]))?;
                let group =
                    loaded.verify_groups().next().flatten().ok_or(StoreError::Damaged { node })?;
                for index in indexes {
                    leaves[index] = group.get_hash(NodeId::from_segment(index as u64));
                }
            }
        }
        let hash = match &mut self.group_hashes {
            GroupHashes::Computed(hashes) => {
                hashes.push(compute_subtree_hash(&leaves[..slot_count]));
                hashes[hashes.len() - 1]
            }
            GroupHashes::Given { hashes, used_count } => {
                *used_count += 1;
                *hashes.get(*used_count - 1).ok_or(StoreError::PayloadMismatch { node })?
            }
        };
        self.dirty_bytes += GROUP_MEMORY_BYTES;
        Ok(Link::from_group(hash, DirtyGroup::new(context, slots, false)))
    }
}
