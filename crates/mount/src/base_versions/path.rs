//! Names a file relative to each of its ancestors, so that a base still applies after another client
//! has replaced a directory on the path.

use std::sync::Arc;

use fuser::INodeNo;
use truckee_client::{FileId, Version};

use crate::kernel::ProcessId;
use crate::nodes::{EntryKey, Location, Node};
use crate::volume::Volume;

const MAX_ANCESTOR_COUNT: usize = 64;

/// A path from an ancestor above the file's parent.
pub(super) struct AncestorPath {
    /// The ancestor, and the names below it joined by slashes.
    pub(super) key: EntryKey,
    /// The directory that the first of those names leads to.
    pub(super) child_id: FileId,
}

/// The keys under which a base of one name may be recorded.
pub(crate) struct BasePath {
    pub(super) entry: EntryKey,
    pub(super) directory_version: Version,
    /// The shortest path first.
    pub(super) ancestors: Vec<AncestorPath>,
}

impl BasePath {
    /// Iterates over the keys that a read is recorded under: the entry, and the longest path.
    pub(super) fn list_read_keys(&self) -> impl Iterator<Item = &EntryKey> {
        std::iter::once(&self.entry).chain(self.ancestors.last().map(|path| &path.key))
    }
}

impl Volume {
    /// Returns the directories above `location` and below the root, the nearest first.
    pub(crate) fn list_ancestors(&self, location: &Location) -> Vec<Arc<Node>> {
        let find_node = |number| self.get_node(number).ok().filter(|_| number != INodeNo::ROOT);
        let find_parent = |node: &Arc<Node>| find_node(node.get_location().parent);
        std::iter::successors(find_node(location.parent), find_parent)
            .take(MAX_ANCESTOR_COUNT)
            .collect()
    }

    /// Returns the path of a creation or a rename by `saver`, without the old name of a moved directory.
    pub(crate) fn build_save_path(&self, location: &Location, saver: ProcessId) -> BasePath {
        let mut path = self.build_base_path(location);
        let max_depth = self.moved_depths.lock().peek(&(saver, location.parent)).copied();
        path.ancestors.truncate(max_depth.unwrap_or(usize::MAX));
        path
    }

    pub(crate) fn build_base_path(&self, location: &Location) -> BasePath {
        let mut ancestors = Vec::<AncestorPath>::new();
        for directory in self.list_ancestors(location) {
            let (ancestor_id, name) = &directory.get_location().entry;
            let below = ancestors.last().map_or(&location.entry, |path| &path.key);
            ancestors.push(AncestorPath {
                key: (*ancestor_id, [name, &b"/"[..], &below.1].concat()),
                child_id: directory.get_file_id(),
            });
        }
        let directory_version = location.directory_version;
        BasePath { entry: location.entry.clone(), directory_version, ancestors }
    }
}
