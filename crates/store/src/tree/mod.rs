//! A share's hash tree and records: a persistent tree whose nodes are in memory or on the disk.
//!
//! Versions, stagings, pins and accepted payloads are all a [`Tree`], and share their subtrees.

mod geometry;
mod graft;
mod group;
mod group_batch;
mod group_map;
mod link;
mod payload;
mod prefetch;
mod records;
mod tile;
mod version_set;
mod view;

pub(crate) use geometry::{Geometry, Location, MAX_GROUP_LEVEL};
pub(crate) use graft::{Editor, GROUP_MEMORY_BYTES, GroupHashes};
pub(crate) use group::{DirtyGroup, Fragment, MemoryRecords, Slot, list_source_extents};
pub(crate) use group_batch::{GroupLeaves, LEAVES_MEMORY_BYTES};
pub(crate) use group_map::GroupMap;
pub(crate) use link::{Content, Link, StoredTree, Tree, find_covering_level};
pub(crate) use payload::{PayloadParts, PayloadTree};
pub(crate) use tile::{StoredTile, Tile};
pub use version_set::{ScrubStep, VersionSetView};
pub(crate) use view::TreeReader;
pub use view::TreeView;
