//! A delta: the tree nodes and records that one edit adds, sharing all others with its parent.

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{
    Change, Encoding, Hash, MAX_FILE_BYTES, NodeId, RecordRun, SEGMENT_LIMIT, StagingId,
    TREE_HEIGHT, compute_segment_hashes, hash_children,
};

use super::{LayerSet, Pointer, TrimList, Walker};
use crate::context::Charge;
use crate::disk::PAGE_BYTES;
use crate::{Result, StoreError};

/// Refers to a subtree in a delta or in a stored tree.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Link {
    pub hash: Hash,
    /// The delta that created the subtree.
    pub(super) stamp: u64,
    /// The index of the branch, or at level 0 of the run, in that delta.
    index: u32,
}

impl Link {
    pub const HOLE: Self = Self::from_base(Hash::HOLE);
    const GRAFT_INDEX: u32 = u32::MAX;

    /// Returns a link into the overlay's base.
    pub const fn from_base(hash: Hash) -> Self {
        Self { hash, stamp: 0, index: 0 }
    }

    pub(super) fn with_hash(self, hash: Hash) -> Self {
        Self { hash, ..self }
    }

    pub(super) fn is_grafted(self) -> bool {
        self.index == Self::GRAFT_INDEX
    }
}

/// A sealed staging whose subtrees an edit takes without copying them.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Graft {
    pub staging_id: StagingId,
    pub root: Pointer,
    /// Where the staging may have holes over older records.
    pub trims: TrimList,
}

/// Replaced subtrees and their content.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Edit {
    pub changes: Vec<Change>,
    pub runs: Vec<RecordRun>,
    pub graft: Option<Graft>,
}

impl Edit {
    pub fn get_graft_layers(&self) -> LayerSet {
        self.graft.as_ref().map_or(LayerSet::EMPTY, |graft| graft.root.layers)
    }

    pub fn count_record_bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.records.len() as u64).sum()
    }

    /// Returns an upper bound on the disk space of the records and their lowest two tiles.
    ///
    /// Higher tiles are rare, and the store's headroom covers them.
    pub fn estimate_disk_bytes(&self) -> u64 {
        let record_bytes = self.count_record_bytes();
        record_bytes + record_bytes / 8 + (self.runs.len() * 4 * PAGE_BYTES) as u64
    }

    fn validate(&self, encoding: &Encoding) -> Result<()> {
        let is_in_tree = |Change { node, .. }: &Change| {
            node.level <= TREE_HEIGHT && node.index < SEGMENT_LIMIT >> node.level
        };
        let precedes = |first: &Change, second: &Change| {
            first.node.get_segments().end <= second.node.get_segments().start
        };
        if !self.changes.iter().all(is_in_tree) || !self.changes.is_sorted_by(precedes) {
            return Err(StoreError::InvalidArgument("changes must be ascending, disjoint nodes"));
        }
        let mut previous_end = 0;
        for run in &self.runs {
            let segments = run.get_segments(encoding).filter(|segments| {
                segments.start >= previous_end
                    && segments.end <= encoding.count_segments(MAX_FILE_BYTES)
            });
            let message = "runs must be whole records, ascending, disjoint and within a file";
            previous_end = segments.ok_or(StoreError::InvalidArgument(message))?.end;
        }
        Ok(())
    }
}

pub(crate) struct Delta {
    pub edit: Edit,
    pub root: Link,
    branches: Vec<[Link; 2]>,
    /// Where the edit may have replaced records with holes.
    pub trims: TrimList,
    _reservation: Charge,
}

/// An inline record that the builder has not placed yet.
struct Leaf {
    segment: u64,
    link: Link,
}

struct DeltaBuilder<'a, 'w> {
    walker: &'a mut Walker<'w>,
    stamp: u64,
    changes: &'a [Change],
    leaves: &'a [Leaf],
    has_graft: bool,
    branches: Vec<[Link; 2]>,
    trims: TrimList,
}

impl Delta {
    /// Applies `edit` to the tree of `parent`, checking the inline records against the changes.
    ///
    /// It reads nothing under a changed node, so it can replace a damaged one.
    pub fn build(walker: &mut Walker, parent: Link, edit: Edit) -> Result<Self> {
        edit.validate(&walker.files.encoding)?;
        let files = walker.files;
        let hashes: Vec<Hash> = (edit.runs.iter())
            .flat_map(|run| {
                let (encoding, share_index) = (&files.encoding, files.share_index);
                compute_segment_hashes(encoding, share_index, run.first_segment, &run.records)
            })
            .collect();
        Self::build_from_hashes(walker, parent, edit, &hashes)
    }

    /// Like [`Delta::build`], given the segment hash of every record of `edit`.
    pub fn build_from_hashes(
        walker: &mut Walker,
        parent: Link,
        edit: Edit,
        hashes: &[Hash],
    ) -> Result<Self> {
        let files = walker.files;
        edit.validate(&files.encoding)?;
        let stamp = walker.overlay.get_next_stamp();
        let segments = edit.runs.iter().zip(0..).flat_map(|(run, index)| {
            let count = run.records.len() / files.encoding.record_bytes();
            (run.first_segment..).take(count).map(move |segment| (segment, index))
        });
        let leaves: Vec<Leaf> = (segments.zip(hashes))
            .map(|((segment, index), &hash)| Leaf { segment, link: Link { hash, stamp, index } })
            .collect();
        let mut builder = DeltaBuilder {
            walker,
            stamp,
            changes: &edit.changes,
            leaves: &leaves,
            has_graft: edit.graft.is_some(),
            branches: Vec::with_capacity(leaves.len() + usize::from(TREE_HEIGHT)),
            trims: edit.graft.as_ref().map(|graft| graft.trims.clone()).unwrap_or_default(),
        };
        let root = builder.edit_node(NodeId::ROOT, parent)?;
        if let Some(leaf) = builder.leaves.first() {
            return Err(StoreError::PayloadMismatch { node: NodeId::from_segment(leaf.segment) });
        }
        let (branches, trims) = (builder.branches, builder.trims);
        let reservation = files.context.reserved_bytes.charge_amount(edit.estimate_disk_bytes());
        Ok(Self { edit, root, branches, trims, _reservation: reservation })
    }

    /// Returns the memory of the delta, apart from its records.
    pub fn count_index_bytes(&self) -> usize {
        size_of::<Self>() + self.branches.capacity() * size_of::<[Link; 2]>()
    }

    /// Returns whether a checkpoint of this delta may free disk space or a layer.
    pub fn frees_space(&self) -> bool {
        self.edit.graft.is_some() || !self.trims.is_empty()
    }

    pub(super) fn get_branch(&self, link: Link) -> [Link; 2] {
        self.branches[link.index as usize]
    }

    pub(super) fn get_record(&self, link: Link, segment: u64, record_bytes: usize) -> &[u8] {
        let run = &self.edit.runs[link.index as usize];
        &run.records[(segment - run.first_segment) as usize * record_bytes..][..record_bytes]
    }
}

impl DeltaBuilder<'_, '_> {
    fn add_branch(&mut self, children: [Link; 2]) -> Link {
        let hash = hash_children(&children[0].hash, &children[1].hash);
        if hash.is_hole() {
            return Link::HOLE;
        }
        self.branches.push(children);
        Link { hash, stamp: self.stamp, index: self.branches.len() as u32 - 1 }
    }

    /// Consumes the changes under `node`.
    fn edit_node(&mut self, node: NodeId, old: Link) -> Result<Link> {
        let end = node.get_segments().end;
        let Some(&change) = self.changes.first().filter(|change| {
            change.node.level <= node.level && change.node.get_segments().start < end
        }) else {
            return Ok(old);
        };
        if change.node == node {
            self.changes = &self.changes[1..];
            return self.replace_node(change, old);
        }
        let [left, right] = node.get_children();
        let [old_left, old_right] = self.walker.get_children(node, old)?;
        let children = [self.edit_node(left, old_left)?, self.edit_node(right, old_right)?];
        if children.iter().all(|child| child.hash.is_hole()) && !old.hash.is_hole() {
            self.trims.add_node(node);
        }
        Ok(self.add_branch(children))
    }

    fn replace_node(&mut self, Change { node, hash }: Change, old: Link) -> Result<Link> {
        let leaf_count = self.leaves.len();
        let link = self.build_subtree(node);
        let used_count = (leaf_count - self.leaves.len()) as u64;
        if used_count == 0 && !hash.is_hole() && self.has_graft {
            return Ok(Link { hash, stamp: self.stamp, index: Link::GRAFT_INDEX });
        }
        if link.hash != hash {
            return Err(StoreError::PayloadMismatch { node });
        }
        if !old.hash.is_hole() && used_count < node.get_segments().count_segments() {
            self.trims.add_node(node);
        }
        Ok(link)
    }

    /// Consumes the leaves under `node`.
    fn build_subtree(&mut self, node: NodeId) -> Link {
        match self.leaves.first() {
            Some(leaf) if leaf.segment >> node.level != node.index => Link::HOLE,
            Some(leaf) if node.level == 0 => {
                self.leaves = &self.leaves[1..];
                leaf.link
            }
            Some(_) => {
                let children = node.get_children().map(|child| self.build_subtree(child));
                self.add_branch(children)
            }
            None => Link::HOLE,
        }
    }
}
