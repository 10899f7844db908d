//! The state of an open directory stream.

use std::sync::Arc;

use fuser::{FileType, INodeNo};
use tokio::sync::Mutex;

use crate::inode::Node;
use crate::versions::node::VersionNode;

/// One result of [`Volume::read_listing`](super::Volume::read_listing).
#[derive(Clone, Debug)]
pub struct ListedEntry {
    /// The inode number.
    pub number: INodeNo,
    /// The type of the file.
    pub file_type: FileType,
    /// The name in the directory.
    pub name: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Entries {
    /// The entries read so far. The kernel's offset is an index, which `seekdir` may return to.
    pub(crate) entries: Vec<ListedEntry>,
    pub(crate) is_complete: bool,
}

pub(crate) enum ListedDirectory {
    Stored(Arc<Node>),
    Versions(INodeNo, Arc<VersionNode>),
}

pub(crate) struct Listing {
    pub(crate) directory: ListedDirectory,
    pub(crate) entries: Mutex<Entries>,
}
