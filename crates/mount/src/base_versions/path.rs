//! Names a file relative to each of its ancestors, so that a base still applies after another client
//! has replaced a directory on the path.

use fuser::INodeNo;
use truckee_client::{FileId, Version};

use crate::nodes::{EntryKey, Location};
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
    pub(crate) fn build_base_path(&self, location: &Location) -> BasePath {
        let (mut ancestors, mut number) = (Vec::<AncestorPath>::new(), location.parent);
        while number != INodeNo::ROOT
            && ancestors.len() < MAX_ANCESTOR_COUNT
            && let Ok(directory) = self.get_node(number)
        {
            let Location { entry: (ancestor_id, name), parent, .. } = &*directory.get_location();
            let below = ancestors.last().map_or(&location.entry, |path| &path.key);
            ancestors.push(AncestorPath {
                key: (*ancestor_id, [name, &b"/"[..], &below.1].concat()),
                child_id: directory.get_file_id(),
            });
            number = *parent;
        }
        let directory_version = location.directory_version;
        BasePath { entry: location.entry.clone(), directory_version, ancestors }
    }
}
