//! The hash tree of a format 1 share: its stored tiles, with the logged edits applied in memory.

use std::rc::Rc;

use borsh::BorshDeserialize;
use bytes::Bytes;
use truckee_format::{
    Change, Hash, NodeId, RecordRun, StagingId, compute_segment_hashes, hash_children,
};

use super::old_layers::Layers;
use crate::error::check_node;
use crate::{Result, StoreError};

/// The location of a subtree that a checkpoint found damaged.
const LOST_LOCATION: u8 = 0x80;

/// Refers to a stored record or tile.
#[derive(Clone, Copy, BorshDeserialize)]
pub(super) struct Pointer {
    hash: Hash,
    location: u8,
    /// One bit for each layer that holds part of the subtree.
    pub layer_set: u64,
}

/// A sealed staging whose subtrees an edit takes.
#[derive(BorshDeserialize)]
pub(super) struct Graft {
    pub staging_id: StagingId,
    pub root: Pointer,
    _trim_list: Vec<NodeId>,
}

/// Replaced subtrees and their content.
#[derive(BorshDeserialize)]
pub(super) struct Edit {
    pub changes: Vec<Change>,
    pub runs: Vec<RecordRun>,
    pub graft: Option<Graft>,
}

#[derive(Clone)]
pub(super) enum Content {
    /// A hole, or a damaged subtree.
    Absent,
    Branch(Rc<[Subtree; 2]>),
    LoggedRecord(Bytes),
    /// A record or a tile in a layer.
    Stored {
        location: u8,
    },
}

#[derive(Clone)]
pub(super) struct Subtree {
    pub hash: Hash,
    pub content: Content,
}

impl Subtree {
    pub const HOLE: Self = Self { hash: Hash::HOLE, content: Content::Absent };

    pub fn from_pointer(Pointer { hash, location, .. }: Pointer) -> Self {
        let is_absent = hash.is_hole() || location == LOST_LOCATION;
        Self {
            hash,
            content: if is_absent { Content::Absent } else { Content::Stored { location } },
        }
    }

    fn from_children(children: [Self; 2]) -> Self {
        let hash = hash_children(&children[0].hash, &children[1].hash);
        if hash.is_hole() {
            Self::HOLE
        } else {
            Self { hash, content: Content::Branch(children.into()) }
        }
    }

    fn from_pointers(pointers: &[Pointer]) -> Self {
        if let [pointer] = pointers {
            return Self::from_pointer(*pointer);
        }
        let (left, right) = pointers.split_at(pointers.len() / 2);
        Self::from_children([left, right].map(Self::from_pointers))
    }

    /// Returns the children of this subtree, whose top is `node`.
    pub fn load_children(&self, layers: &mut Layers, node: NodeId) -> Result<[Self; 2]> {
        match &self.content {
            _ if self.hash.is_hole() => Ok([Self::HOLE; 2]),
            Content::Branch(children) => Ok((**children).clone()),
            Content::Stored { location } => {
                let tile =
                    layers.read_tile(node, *location)?.map(|tile| Self::from_pointers(&tile));
                let tile = tile.filter(|tile| tile.hash == self.hash);
                tile.ok_or(StoreError::Damaged { node })?.load_children(layers, node)
            }
            Content::Absent | Content::LoggedRecord(_) => Err(StoreError::Damaged { node }),
        }
    }

    /// Returns the subtree of `target` in this whole tree.
    fn find_subtree(&self, layers: &mut Layers, target: NodeId) -> Result<Self> {
        let (mut node, mut subtree) = (NodeId::ROOT, self.clone());
        while node.level > target.level {
            let side = (target.index >> (node.level - 1 - target.level)) as usize % 2;
            subtree = subtree.load_children(layers, node)?[side].clone();
            node = node.get_children()[side];
        }
        Ok(subtree)
    }

    /// Returns this subtree of `node` with `replacements`, which ascend and lie under `node`.
    fn replace_subtrees(
        &self,
        layers: &mut Layers,
        node: NodeId,
        replacements: &[(NodeId, Self)],
    ) -> Result<Self> {
        match replacements.first() {
            None => return Ok(self.clone()),
            Some((first, subtree)) if first.level >= node.level => return Ok(subtree.clone()),
            Some(_) => {}
        }
        let ([left, right], children) = (node.get_children(), self.load_children(layers, node)?);
        let middle = right.get_segments().start;
        let count = replacements.partition_point(|(next, _)| next.get_segments().start < middle);
        Ok(Self::from_children([
            children[0].replace_subtrees(layers, left, &replacements[..count])?,
            children[1].replace_subtrees(layers, right, &replacements[count..])?,
        ]))
    }

    /// Returns the tree that has only the records of `runs`.
    fn from_runs(layers: &mut Layers, runs: &[RecordRun]) -> Result<Self> {
        let (encoding, mut leaves) = (layers.encoding, Vec::new());
        for run in runs {
            let segments = run.get_segments(&encoding);
            let start = segments.ok_or(StoreError::Corrupt("a logged run is invalid"))?.start;
            let hashes = compute_segment_hashes(&encoding, layers.share_index, start, &run.records);
            let mut records = run.records.0.clone();
            for (segment, hash) in (start..).zip(hashes) {
                let content = Content::LoggedRecord(records.split_to(encoding.record_bytes()));
                leaves.push((NodeId::from_segment(segment), Self { hash, content }));
            }
        }
        Self::HOLE.replace_subtrees(layers, NodeId::ROOT, &leaves)
    }

    /// Returns this whole tree after `edit`. A change that no run touches comes from the graft.
    pub fn apply_edit(&self, layers: &mut Layers, edit: &Edit) -> Result<Self> {
        let (inline, mut replacements) = (Self::from_runs(layers, &edit.runs)?, Vec::new());
        for &Change { node, hash } in &edit.changes {
            check_node(node)?;
            let mut subtree = inline.find_subtree(layers, node)?;
            if let Some(graft) = &edit.graft
                && subtree.hash.is_hole()
                && !hash.is_hole()
            {
                subtree = match Self::from_pointer(graft.root).find_subtree(layers, node) {
                    Err(StoreError::Damaged { .. }) => Self { hash, content: Content::Absent },
                    result => result?,
                };
            }
            if subtree.hash != hash {
                return Err(StoreError::PayloadMismatch { node });
            }
            replacements.push((node, subtree));
        }
        self.replace_subtrees(layers, NodeId::ROOT, &replacements)
    }

    /// Appends the segment and the subtree of each leaf under `node` that is not a hole.
    pub fn collect_leaves(
        &self,
        layers: &mut Layers,
        node: NodeId,
        leaves: &mut Vec<(u64, Self)>,
    ) -> Result<()> {
        if self.hash.is_hole() {
            return Ok(());
        }
        if node.level == 0 {
            leaves.push((node.index, self.clone()));
            return Ok(());
        }
        (node.get_children().into_iter().zip(self.load_children(layers, node)?))
            .try_for_each(|(child, subtree)| subtree.collect_leaves(layers, child, leaves))
    }
}
