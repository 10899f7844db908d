//! Identifies the bytes of a file.

use std::time::SystemTime;

use truckee_client::{ContentId, FileId, FileStatus};
use truckee_directory::Attributes;

/// Identifies the bytes of one file. Versions that differ only in their attributes are equal.
#[derive(Clone, Copy, Eq)]
pub(crate) struct Contents {
    pub(crate) file_id: FileId,
    pub(crate) content_id: ContentId,
    pub(crate) size: u64,
    /// [`Attributes::rewrite_time`] of a version with these bytes.
    pub(crate) rewrite_time: Option<SystemTime>,
}

impl PartialEq for Contents {
    fn eq(&self, other: &Self) -> bool {
        self.to_ids() == other.to_ids()
    }
}

impl Contents {
    pub(crate) fn new(file_id: FileId, status: &FileStatus) -> Self {
        let rewrite_time = Attributes::from_metadata(&status.metadata).rewrite_time;
        Self { file_id, content_id: status.content_id, size: status.size, rewrite_time }
    }

    /// Returns the form that the conditions of the directory layer take.
    pub(crate) fn to_ids(self) -> (FileId, ContentId) {
        (self.file_id, self.content_id)
    }
}
