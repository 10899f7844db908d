//! The size and attributes of an inode.

use truckee_client::{FileStatus, Version};
use truckee_directory::Attributes;

/// A file's size and attributes, as programs on this mount see them.
#[derive(Clone, Copy, Default)]
pub(crate) struct InodeAttributes {
    /// It is `None` if the snapshot includes buffered changes.
    pub(crate) version: Option<Version>,
    pub(crate) size: u64,
    pub(crate) attributes: Attributes,
    /// Whether it stands in for a deleted file, whose link must stay visible so that it can be removed.
    pub(crate) is_deleted: bool,
}

impl From<&FileStatus> for InodeAttributes {
    fn from(status: &FileStatus) -> Self {
        let attributes = Attributes::from_metadata(&status.metadata);
        Self { version: Some(status.version), size: status.size, attributes, is_deleted: false }
    }
}
