//! Builds a tree from another by taking some subtrees from a third. Every edit is such a graft.

use truckee_format::{Change, Hash, NodeId, compute_subtree_hash, hash_children, list_siblings};

use super::link::{find_covering_level, split_subtrees};
use super::{
    Content, DirtyGroup, Geometry, Link, MAX_GROUP_LEVEL, PayloadTree, Slot, Tree, TreeReader,
};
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
        self.graft_subtrees(target, &[(source.get_top_node(), source.top.clone())], nodes)
    }

    /// Like [`Self::graft_nodes`], from `payload`.
    pub fn graft_payload(
        &mut self,
        target: &Tree,
        payload: &PayloadTree,
        nodes: &[NodeId],
    ) -> Result<Tree> {
        match payload {
            PayloadTree::Subtrees(_, subtrees) => self.graft_subtrees(target, subtrees, nodes),
            PayloadTree::Whole(source) => self.graft_nodes(target, source, nodes),
        }
    }

    /// Like [`Self::graft_nodes`], from the tree that has only the ascending subtrees `source`.
    pub fn graft_subtrees(
        &mut self,
        target: &Tree,
        source: &[(NodeId, Link)],
        nodes: &[NodeId],
    ) -> Result<Tree> {
        let Some(last) = nodes.last() else { return Ok(target.clone()) };
        let geometry = self.reader.geometry;
        let source_end = source.last().map_or(0, |(node, _)| node.get_segments().end);
        let level = find_covering_level(last.get_segments().end.max(source_end));
        let level = geometry.find_stored_level(level.max(target.level));
        let top = self.graft_node(
            NodeId { level, index: 0 },
            target.build_ancestor(level),
            source,
            nodes,
        )?;
        Ok(Tree { level, top }.lower_top(geometry))
    }

    fn graft_node(
        &mut self,
        node: NodeId,
        target: Link,
        source: &[(NodeId, Link)],
        nodes: &[NodeId],
    ) -> Result<Link> {
        match nodes.first() {
            None => return Ok(target),
            Some(first) if *first == node => return Ok(Link::from_subtrees(node, source)),
            Some(_) if node.level == self.reader.geometry.get_group_level() => {
                return self.merge_groups(node, [target, Link::from_subtrees(node, source)], nodes);
            }
            Some(_) => {}
        }
        let [left_target, right_target] = match target.get_content() {
            Content::Branch(children) => children,
            content => {
                let is_tile = matches!(content, Content::Stored(_));
                self.dirty_bytes += if is_tile { TILE_MEMORY_BYTES } else { Link::NODE_BYTES };
                run_inline(self.reader.split_content(node, target.hash, content))?
            }
        };
        let [left, right] = node.get_children();
        let children;
        let [left_source, right_source] = match source {
            [(first, link)] if *first == node => {
                let [left_link, right_link] = run_inline(self.reader.get_children(node, link))?;
                children = [(left, left_link), (right, right_link)];
                [&children[..1], &children[1..]]
            }
            _ => split_subtrees(node, source),
        };
        let middle = right.get_segments().start;
        let count = nodes.partition_point(|next| next.get_segments().start < middle);
        Ok(Link::from_children([
            self.graft_node(left, left_target, left_source, &nodes[..count])?,
            self.graft_node(right, right_target, right_source, &nodes[count..])?,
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
                        _ if !self.group_hashes.is_computed() => {}
                        Slot::Memory(records) => leaves[index] = records.get_leaf(index),
                        _ => indexes.push(index),
                    }
                    slots[index] = slot;
                }
            }
            if self.group_hashes.is_computed() && !indexes.is_empty() {
                let loaded = run_inline(self.reader.load_groups(&[(node, link)], None))?;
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
