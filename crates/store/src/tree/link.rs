//! Links to immutable subtrees, and whole trees.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use truckee_format::{Hash, NodeId, TREE_HEIGHT, hash_children};

use super::{DirtyGroup, Geometry, Location, Tile};

/// Where the children or the records of a node are.
#[derive(Clone)]
pub(crate) enum Content {
    Hole,
    /// Only the node's hash is known.
    Lost,
    /// The node is a group or a tile on the disk.
    Stored(Location),
    /// The node is the inner node of this tile with this heap index.
    InTile(Arc<Tile>, u8),
    Branch([Link; 2]),
    Group(Arc<DirtyGroup>),
}

#[derive(Clone, Default)]
enum Source {
    /// A hole, or lost content.
    #[default]
    None,
    Stored(Location),
    /// It holds the tile itself, so it stays valid after a checkpoint has replaced the tile.
    InTile(Arc<Tile>, u8),
    /// Writing the node changes its content to `Stored` for every tree that shares it.
    Dirty(Arc<Mutex<Content>>),
}

/// Refers to a subtree. The default is a hole.
#[derive(Clone, Default)]
pub(crate) struct Link {
    pub hash: Hash,
    pub record_count: u32,
    source: Source,
}

impl Link {
    /// The memory of a node that a link refers to.
    pub const NODE_BYTES: usize = size_of::<Mutex<Content>>() + 32;

    /// Returns a hole, or a subtree whose content is lost.
    pub fn from_hash(hash: Hash) -> Self {
        Self { hash, ..Self::default() }
    }

    pub fn from_location(hash: Hash, record_count: u32, location: Location) -> Self {
        if location == Location::NONE || hash.is_hole() {
            return Self::from_hash(hash);
        }
        Self { hash, record_count, source: Source::Stored(location) }
    }

    pub(super) fn from_tile(hash: Hash, record_count: u32, tile: Arc<Tile>, index: u8) -> Self {
        Self { hash, record_count, source: Source::InTile(tile, index) }
    }

    fn from_content(hash: Hash, record_count: u32, content: Content) -> Self {
        if hash.is_hole() {
            return Self::default();
        }
        Self { hash, record_count, source: Source::Dirty(Arc::new(Mutex::new(content))) }
    }

    pub fn from_children(children: [Self; 2]) -> Self {
        let [left, right] = &children;
        let record_count = left.record_count.saturating_add(right.record_count);
        let hash = hash_children(&left.hash, &right.hash);
        Self::from_content(hash, record_count, Content::Branch(children))
    }

    /// Builds `node` from `subtrees`, which ascend and lie under it. Everything else is a hole.
    pub fn from_subtrees(node: NodeId, subtrees: &[(NodeId, Self)]) -> Self {
        match subtrees {
            [] => Self::default(),
            [(first, link), ..] if *first == node => link.clone(),
            _ => {
                let ([left, right], [first, second]) =
                    (node.get_children(), split_descendants(node, subtrees, |subtree| subtree.0));
                Self::from_children([
                    Self::from_subtrees(left, first),
                    Self::from_subtrees(right, second),
                ])
            }
        }
    }

    pub fn from_group(hash: Hash, group: DirtyGroup) -> Self {
        match group.get_slot_mask().count_ones() {
            0 => Self::from_hash(hash),
            record_count => Self::from_content(hash, record_count, Content::Group(Arc::new(group))),
        }
    }

    pub fn get_content(&self) -> Content {
        self.select_content(|_| true)
    }

    /// Calls `visit` with the children of a branch in memory, which stays locked meanwhile. Returns any
    /// other content as the error.
    pub(super) fn visit_branch<T>(
        &self,
        visit: impl FnOnce(&[Self; 2]) -> T,
    ) -> Result<T, Content> {
        let Source::Dirty(content) = &self.source else { return Err(self.get_content()) };
        match &*content.lock() {
            Content::Branch(children) => Ok(visit(children)),
            content => Err(content.clone()),
        }
    }

    /// Returns the content. Of a branch's child whose side `is_selected` rejects, it returns only the
    /// hash, which does not touch that child's memory.
    pub(super) fn select_content(&self, is_selected: impl Fn(usize) -> bool) -> Content {
        match &self.source {
            Source::None if self.hash.is_hole() => Content::Hole,
            Source::None => Content::Lost,
            Source::Stored(location) => Content::Stored(*location),
            Source::InTile(tile, index) => Content::InTile(tile.clone(), *index),
            Source::Dirty(content) => match &*content.lock() {
                Content::Branch([left, right]) => Content::Branch([
                    if is_selected(0) { left.clone() } else { Self::from_hash(left.hash) },
                    if is_selected(1) { right.clone() } else { Self::from_hash(right.hash) },
                ]),
                content => content.clone(),
            },
        }
    }

    /// Identifies a node that was built in memory, for as long as it has a link. It is 0 for others.
    pub fn get_node_identity(&self) -> usize {
        let Source::Dirty(content) = &self.source else { return 0 };
        Arc::as_ptr(content).addr()
    }

    /// Returns whether both links refer to one copy of a subtree.
    pub(super) fn has_same_storage(&self, other: &Self) -> bool {
        self.hash == other.hash
            && match (self.get_content(), other.get_content()) {
                (Content::Stored(first), Content::Stored(second)) => first == second,
                (Content::Branch(_) | Content::Group(_), _) => {
                    self.get_node_identity() == other.get_node_identity()
                }
                _ => false,
            }
    }

    /// Releases the memory of a node that is now durable at `location`.
    pub fn mark_written(&self, location: Location) {
        if let Source::Dirty(content) = &self.source {
            let _replaced = std::mem::replace(&mut *content.lock(), Content::Stored(location));
        }
    }
}

/// Divides the ascending `items`, whose nodes are below `node`, between its children.
pub(super) fn split_descendants<T>(
    node: NodeId,
    items: &[T],
    get_node: impl Fn(&T) -> NodeId,
) -> [&[T]; 2] {
    let middle = node.get_children()[1].get_segments().start;
    items
        .split_at(items.partition_point(|item| get_node(item).get_segments().start < middle))
        .into()
}

/// A tree as a checkpoint records it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredTree {
    pub level: u8,
    pub location: Location,
    pub hash: Hash,
    pub record_count: u32,
}

/// A whole tree. Everything outside its top node is a hole, so a small file needs no tile.
#[derive(Clone, Default)]
pub(crate) struct Tree {
    /// The level of `top`, whose index is 0. Unless `top` is a hole, it is a group or a tile.
    pub level: u8,
    pub top: Link,
}

/// Returns the level of the lowest node with index 0 that contains the segments below `end`.
pub(crate) fn find_covering_level(end: u64) -> u8 {
    end.next_power_of_two().ilog2() as u8
}

impl Tree {
    pub fn from_stored(geometry: Geometry, stored: StoredTree) -> Self {
        let top = Link::from_location(stored.hash, stored.record_count, stored.location);
        Self { level: geometry.find_stored_level(stored.level), top }
    }

    /// Builds the tree that has only `subtrees`, which ascend and are groups or larger.
    pub fn from_subtrees(geometry: Geometry, subtrees: &[(NodeId, Link)]) -> Self {
        let end = subtrees.last().map_or(0, |(node, _)| node.get_segments().end);
        let level = geometry.find_stored_level(find_covering_level(end));
        Self { level, top: Link::from_subtrees(NodeId { level, index: 0 }, subtrees) }
    }

    pub fn get_top_node(&self) -> NodeId {
        NodeId { level: self.level, index: 0 }
    }

    pub fn count_records(&self) -> u64 {
        self.top.record_count.into()
    }

    pub fn compute_root_hash(&self) -> Hash {
        (self.level..TREE_HEIGHT).fold(self.top.hash, |hash, _| hash_children(&hash, &Hash::HOLE))
    }

    /// Returns the link to the node with index 0 of `level`, which is at least the tree's level.
    pub(super) fn build_ancestor(&self, level: u8) -> Link {
        let add_parent = |link, _| Link::from_children([link, Link::default()]);
        (self.level..level).fold(self.top.clone(), add_parent)
    }

    /// Lowers the top through branches in memory whose right child is a hole.
    pub(super) fn lower_top(mut self, geometry: Geometry) -> Self {
        let (mut level, mut content) = (self.level, self.top.get_content());
        while let Content::Branch([left, right]) = content
            && right.hash.is_hole()
        {
            (level, content) = (level - 1, left.get_content());
            if geometry.find_stored_level(level) == level {
                self = Self { level, top: left };
            }
        }
        if self.top.hash.is_hole() { Self::default() } else { self }
    }
}
