//! Names a file relative to each of its ancestors, so that a base still applies after another client
//! has replaced a directory on the path.

use truckee_client::{FileId, Version};

use crate::inode::EntryKey;

/// A path from an ancestor above the file's parent.
pub(crate) struct AncestorPath {
    /// The ancestor, and the names below it joined by slashes.
    pub(crate) key: EntryKey,
    /// The directory that the first of those names leads to.
    pub(crate) child_id: FileId,
}

/// The keys under which a base of one name may be recorded.
pub(crate) struct BasePath {
    pub(crate) entry: EntryKey,
    pub(crate) directory_version: Version,
    /// The shortest path first.
    pub(crate) ancestors: Vec<AncestorPath>,
}

impl BasePath {
    /// Iterates over the keys that a read is recorded under: the entry, and the longest path.
    pub(crate) fn list_read_keys(&self) -> impl Iterator<Item = &EntryKey> {
        std::iter::once(&self.entry).chain(self.ancestors.last().map(|path| &path.key))
    }
}
