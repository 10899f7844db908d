//! A share's hash tree and records: tiles in layer files, and deltas in memory on top of them.

mod delta;
mod layers;
mod layout;
mod reader;
mod tile;
mod trim;
mod walker;
mod writer;

pub(crate) use delta::{Delta, Edit, Graft, Link};
pub(crate) use layers::{FileUpdate, LayerSet, ShareFiles, parse_file_name};
pub(crate) use tile::{Location, Pointer, Tile};
pub(crate) use trim::TrimList;
pub(crate) use walker::{Overlay, Walker};
pub(crate) use writer::{Relocation, TreeWriter};
