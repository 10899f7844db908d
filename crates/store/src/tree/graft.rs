//! Builds a tree from another by taking some subtrees from a third. Every edit is such a graft.

use truckee_format::{
    Change, Hash, NodeId, SEGMENT_LIMIT, SegmentRange, compute_subtree_hash, hash_children,
};

use super::link::{find_covering_level, split_descendants};
use super::{
    Content, DirtyGroup, Fragment, Geometry, Link, MAX_GROUP_LEVEL, PayloadTree, Slot, Tree,
    TreeReader,
};
use crate::reader::run_inline;
use crate::{Result, StoreError};

/// The memory of a full tile that a changed tree holds, and of the tile and the block that its
/// checkpoint builds.
const TILE_MEMORY_BYTES: usize = 9600;
/// The memory of a dirty group, apart from its records.
pub(crate) const GROUP_MEMORY_BYTES: usize = 512;

/// The memory with which a checkpoint releases a tile that a graft has orphaned, and its groups.
const GARBAGE_MEMORY_BYTES: usize = 2048;
/// The disk space of that tile's entry in both copies of the checkpoint block.
const GARBAGE_DISK_BYTES: u64 = 96;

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

/// Iterates over those covering nodes of `range` that are below [`MAX_GROUP_LEVEL`].
fn list_low_nodes(SegmentRange { start, end }: SegmentRange) -> impl Iterator<Item = NodeId> {
    let head_end = start.next_multiple_of(1 << MAX_GROUP_LEVEL).min(end);
    let tail_start = head_end.max(end >> MAX_GROUP_LEVEL << MAX_GROUP_LEVEL);
    [SegmentRange { start, end: head_end }, SegmentRange { start: tail_start, end }]
        .into_iter()
        .flat_map(SegmentRange::iterate_covering_nodes)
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
        let (group_level, mut siblings, mut start) =
            (geometry.get_group_level(), siblings.iter(), 0);
        let mut group_hashes = Vec::with_capacity(changes.len());
        // The subtrees ascend and cover whole groups, so each right child follows its left one.
        let mut left_hashes = [Hash::HOLE; MAX_GROUP_LEVEL as usize];
        let mut add_subtree = |NodeId { level, mut index }, mut hash| {
            let Some(left_hashes @ [_, ..]) = left_hashes.get_mut(level.into()..group_level.into())
            else {
                return;
            };
            for left_hash in left_hashes {
                if index % 2 == 0 {
                    *left_hash = hash;
                    return;
                }
                (index, hash) = (index / 2, hash_children(left_hash, &hash));
            }
            group_hashes.push(hash);
        };
        for change in changes.iter().map(Some).chain([None]) {
            let end = change.map_or(SEGMENT_LIMIT, |change| change.node.get_segments().start);
            for node in list_low_nodes(SegmentRange { start, end }) {
                add_subtree(node, *siblings.next()?);
            }
            let Some(change) = change else { break };
            add_subtree(change.node, change.hash);
            start = change.node.get_segments().end;
        }
        siblings.next().is_none().then_some(group_hashes)
    }

    pub fn is_computed(&self) -> bool {
        matches!(self, Self::Computed(_))
    }

    pub fn count_hashes(&self) -> usize {
        let (Self::Computed(hashes) | Self::Given { hashes, .. }) = self;
        hashes.len()
    }

    pub fn into_hashes(self) -> Vec<Hash> {
        let (Self::Computed(hashes) | Self::Given { hashes, .. }) = self;
        hashes
    }
}

/// The nodes to replace under one node, and their new content. All three lists ascend.
#[derive(Clone, Copy)]
struct Source<'a> {
    subtrees: &'a [(NodeId, Link)],
    /// They lie in those of `nodes` that are smaller than a group.
    fragments: &'a [Fragment],
    nodes: &'a [NodeId],
}

/// Makes the grafts of one mutation. Its reader blocks.
pub(crate) struct Editor {
    pub reader: TreeReader,
    pub group_hashes: GroupHashes,
    /// The memory that the new trees hold until a checkpoint.
    pub dirty_bytes: usize,
    /// The most disk space that their checkpoint takes for what they copy.
    pub rewrite_bytes: u64,
    /// The most tiles that they copy.
    pub rewritten_tile_count: u64,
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
            PayloadTree::Parts(_, parts) => self.graft_source(
                target,
                Source { subtrees: &parts.subtrees, fragments: &parts.fragments, nodes },
            ),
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
        self.graft_source(target, Source { subtrees: source, fragments: &[], nodes })
    }

    fn graft_source(&mut self, target: &Tree, source: Source) -> Result<Tree> {
        let Some(last) = source.nodes.last() else { return Ok(target.clone()) };
        let geometry = self.reader.geometry;
        let source_end = source.subtrees.last().map_or(0, |(node, _)| node.get_segments().end);
        let level = find_covering_level(last.get_segments().end.max(source_end));
        let level = geometry.find_stored_level(level.max(target.level));
        let top =
            self.graft_node(NodeId { level, index: 0 }, &target.build_ancestor(level), source)?;
        let tree = Tree { level, top }.lower_top(geometry);
        self.rewrite_bytes += geometry.estimate_rewrite_bytes(source.nodes, tree.level);
        self.rewritten_tile_count += geometry.count_rewritten_tiles(source.nodes, tree.level);
        Ok(tree)
    }

    fn graft_node(&mut self, node: NodeId, target: &Link, source: Source) -> Result<Link> {
        match source.nodes.first() {
            None => return Ok(target.clone()),
            Some(first) if *first == node => {
                let geometry = self.reader.geometry;
                let tile_count = geometry.count_orphaned_tiles(node.level).min(target.record_count);
                self.dirty_bytes += tile_count as usize * GARBAGE_MEMORY_BYTES;
                self.rewrite_bytes += u64::from(tile_count) * GARBAGE_DISK_BYTES;
                return Ok(Link::from_subtrees(node, source.subtrees));
            }
            Some(_) if node.level == self.reader.geometry.get_group_level() => {
                return self.merge_groups(node, target, source);
            }
            Some(_) => {}
        }
        // The source may share its branch with `target`, so it is split before that is locked.
        let children;
        let source = match source.subtrees {
            [(first, link)] if *first == node => {
                let [left, right] = node.get_children();
                let [left_link, right_link] = run_inline(self.reader.get_children(node, link))?;
                children = [(left, left_link), (right, right_link)];
                Source { subtrees: &children, ..source }
            }
            _ => source,
        };
        match target.visit_branch(|children| self.graft_children(node, children, source)) {
            Ok(result) => result,
            Err(content) => {
                let is_tile = matches!(content, Content::Stored(_));
                self.dirty_bytes += if is_tile { TILE_MEMORY_BYTES } else { Link::NODE_BYTES };
                let children = run_inline(self.reader.split_content(node, target.hash, content))?;
                self.graft_children(node, &children, source)
            }
        }
    }

    fn graft_children(
        &mut self,
        node: NodeId,
        targets: &[Link; 2],
        source: Source,
    ) -> Result<Link> {
        let [left, right] = node.get_children();
        let subtrees = split_descendants(node, source.subtrees, |subtree| subtree.0);
        let fragments = split_descendants(node, source.fragments, |fragment| fragment.group);
        let nodes = split_descendants(node, source.nodes, |node| *node);
        let select_side = |side: usize| Source {
            subtrees: subtrees[side],
            fragments: fragments[side],
            nodes: nodes[side],
        };
        Ok(Link::from_children([
            self.graft_node(left, &targets[0], select_side(0))?,
            self.graft_node(right, &targets[1], select_side(1))?,
        ]))
    }

    /// Returns the slots of the group `link`, with holes outside `mask`. If the group's hash is to be
    /// computed, it also sets their `leaves`.
    fn take_slots(
        &self,
        node: NodeId,
        link: &Link,
        mask: u32,
        leaves: &mut [Hash],
    ) -> Result<Vec<Slot>> {
        let (context, geometry) = (&self.reader.reader.context, self.reader.geometry);
        if mask == 0 {
            return Ok(vec![Slot::Hole; geometry.get_slot_count()]);
        }
        let mut slots = link.derive_slots(context, geometry).ok_or(StoreError::Damaged { node })?;
        // The slots whose leaf hashes must be loaded.
        let mut indexes = Vec::new();
        for (index, slot) in slots.iter_mut().enumerate() {
            match slot {
                _ if mask >> index & 1 == 0 => *slot = Slot::Hole,
                _ if !self.group_hashes.is_computed() => {}
                Slot::Hole => {}
                Slot::Memory(records) => leaves[index] = records.get_leaf(index),
                Slot::Stored(_) | Slot::Inherited(_) => indexes.push(index),
            }
        }
        if !indexes.is_empty() {
            let loaded = run_inline(self.reader.load_groups(&[(node, link.clone())], None))?;
            let group =
                loaded.verify_groups().next().flatten().ok_or(StoreError::Damaged { node })?;
            for index in indexes {
                leaves[index] = group.get_hash(NodeId::from_segment(index as u64));
            }
        }
        Ok(slots)
    }

    /// Builds the group `node` from `source` at its nodes, and from `target` elsewhere.
    #[inline(never)] // Keeps its buffers out of each stack frame of the recursion.
    fn merge_groups(&mut self, node: NodeId, target: &Link, source: Source) -> Result<Link> {
        let (context, slot_count) =
            (&self.reader.reader.context, self.reader.geometry.get_slot_count());
        let source_mask =
            source.nodes.iter().map(NodeId::get_segments).fold(0u32, |mask, range| {
                mask | ((1 << range.count_segments()) - 1)
                    << (range.start - node.get_segments().start)
            });
        let mut leaves = [Hash::HOLE; 1 << MAX_GROUP_LEVEL];
        let target_mask = source_mask ^ ((1 << slot_count) - 1);
        let mut slots = self.take_slots(node, target, target_mask, &mut leaves)?;
        if let [(_, link), ..] = source.subtrees {
            let taken = self.take_slots(node, link, source_mask, &mut leaves)?;
            let pairs = slots.iter_mut().zip(taken).filter(|(_, taken)| !taken.is_hole());
            pairs.for_each(|(slot, taken)| *slot = taken);
        }
        for fragment in source.fragments {
            slots[fragment.get_slot_indexes()].fill(Slot::Memory(fragment.records.clone()));
            leaves[fragment.get_slot_indexes()].copy_from_slice(&fragment.records.leaves);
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
