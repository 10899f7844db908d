//! Navigation of a tree that is partly in deltas and partly in tiles.

use std::sync::Arc;

use truckee_format::{Hash, NodeId, TREE_HEIGHT};

use super::tile::{TILE_HEIGHT, TILE_WIDTH};
use super::{Delta, Link, Pointer, ShareFiles, Tile};
use crate::{Result, StoreError};

const TIER_COUNT: usize = (TREE_HEIGHT / TILE_HEIGHT) as usize;

/// A stored tree and the deltas that are not yet checkpointed into it.
///
/// A link whose stamp is at most `base_stamp` has not changed since the base, so it is looked up
/// there by position. That lets a checkpoint drop deltas without rewriting later ones.
#[derive(Clone)]
pub(crate) struct Overlay {
    pub base: Pointer,
    pub base_stamp: u64,
    /// The deltas with the stamps from `base_stamp + 1` on.
    pub deltas: Vec<Arc<Delta>>,
}

impl Overlay {
    pub fn new(base: Pointer) -> Self {
        Self { base, base_stamp: 0, deltas: Vec::new() }
    }

    pub fn get_next_stamp(&self) -> u64 {
        self.base_stamp + self.deltas.len() as u64 + 1
    }
}

/// A stored tree: the base, or the graft of the delta with `stamp`.
#[derive(Clone, Copy)]
pub(super) struct StoredTree {
    stamp: u64,
    root: Pointer,
}

/// Where the content of a link is.
pub(super) enum Source<'a> {
    Memory(&'a Delta),
    Disk(StoredTree),
}

struct VisitedTile {
    stamp: u64,
    index: u64,
    tile: Arc<Tile>,
}

pub(crate) struct Walker<'a> {
    pub(super) files: &'a ShareFiles,
    pub(super) overlay: &'a Overlay,
    /// The accepted proposal's delta, which follows the overlay's last.
    accepted: Option<&'a Delta>,
    pub(super) skips_cache: bool,
    /// The latest tile of each tier, which saves cache lookups on an ascending walk.
    visited: [Option<VisitedTile>; TIER_COUNT],
}

impl<'a> Walker<'a> {
    pub fn new(files: &'a ShareFiles, overlay: &'a Overlay, accepted: Option<&'a Delta>) -> Self {
        Self { files, overlay, accepted, skips_cache: false, visited: Default::default() }
    }

    pub(super) fn get_base(&self) -> StoredTree {
        StoredTree { stamp: 0, root: self.overlay.base }
    }

    pub(super) fn get_source(&self, link: Link) -> Source<'a> {
        let Some(index) = link.stamp.checked_sub(self.overlay.base_stamp + 1) else {
            return Source::Disk(self.get_base());
        };
        let delta = self.overlay.deltas.get(index as usize).map(Arc::as_ref).or(self.accepted);
        let delta = delta.expect("a link's stamp names a delta");
        match &delta.edit.graft {
            Some(graft) if link.is_grafted() => {
                Source::Disk(StoredTree { stamp: link.stamp, root: graft.root })
            }
            _ => Source::Memory(delta),
        }
    }

    fn get_tile(&mut self, tree: StoredTree, node: NodeId) -> Result<&Tile> {
        let tier = usize::from(node.level / TILE_HEIGHT) - 1;
        let is_visited = self.visited[tier]
            .as_ref()
            .is_some_and(|visited| (visited.stamp, visited.index) == (tree.stamp, node.index));
        if !is_visited {
            let pointer = self.get_pointer(tree, node)?;
            if pointer.hash.is_hole() {
                return Ok(&Tile::EMPTY);
            }
            let tile = self.files.load_tile(node, pointer, self.skips_cache)?;
            self.visited[tier] = Some(VisitedTile { stamp: tree.stamp, index: node.index, tile });
        }
        Ok(&self.visited[tier].as_ref().expect("the tile was just visited").tile)
    }

    /// Returns the pointer to `node`, whose level is a multiple of the tile height.
    pub(super) fn get_pointer(&mut self, tree: StoredTree, node: NodeId) -> Result<Pointer> {
        if node == NodeId::ROOT {
            return Ok(tree.root);
        }
        let parent = NodeId { level: node.level + TILE_HEIGHT, index: node.index >> TILE_HEIGHT };
        Ok(self.get_tile(tree, parent)?.pointers[node.index as usize % TILE_WIDTH])
    }

    /// Returns the links to the two children of `node`, to which `link` refers.
    pub(super) fn get_children(&mut self, node: NodeId, link: Link) -> Result<[Link; 2]> {
        if link.hash.is_hole() {
            return Ok([Link::HOLE; 2]);
        }
        match self.get_source(link) {
            Source::Memory(delta) => Ok(delta.get_branch(link)),
            Source::Disk(tree) => {
                let tile_node = Tile::find_enclosing(node);
                let (tile, index) = (self.get_tile(tree, tile_node)?, Tile::locate_node(node));
                if tile.get_hash(index) != link.hash {
                    return Err(StoreError::Damaged { node: tile_node });
                }
                Ok([0, 1].map(|side| link.with_hash(tile.get_hash(2 * index + side))))
            }
        }
    }

    /// Returns the hashes of `targets` in the tree of `root`. It reads nothing under a target.
    pub fn find_hashes(&mut self, root: Link, targets: &[NodeId]) -> Result<Vec<Hash>> {
        // The index and children of the last node visited at each level. Neighbours share a path.
        let mut path = [(u64::MAX, [Link::HOLE; 2]); TREE_HEIGHT as usize + 1];
        let find_hash = |target: &NodeId| {
            let get_index = |level: u8| target.index >> (level - target.level);
            let mut levels = target.level + 1..=TREE_HEIGHT;
            let known = levels.find(|level| path[usize::from(*level)].0 == get_index(*level));
            let mut link = root;
            for level in (target.level + 1..=known.unwrap_or(TREE_HEIGHT)).rev() {
                let node = NodeId { level, index: get_index(level) };
                let step = &mut path[usize::from(level)];
                if step.0 != node.index {
                    *step = (node.index, self.get_children(node, link)?);
                }
                link = step.1[get_index(level - 1) as usize % 2];
            }
            Ok(link.hash)
        };
        targets.iter().map(find_hash).collect()
    }

    /// Returns the link to `target` in the tree of `root`. It reads nothing under `target`.
    pub fn find_node(&mut self, root: Link, target: NodeId) -> Result<Link> {
        let mut link = root;
        for level in (target.level + 1..=TREE_HEIGHT).rev() {
            let child_index = target.index >> (level - 1 - target.level);
            let node = NodeId { level, index: child_index / 2 };
            link = self.get_children(node, link)?[child_index as usize % 2];
        }
        Ok(link)
    }
}
