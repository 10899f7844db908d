//! Identifies the bytes of a file.

use truckee_client::{ContentId, FileId, FileStatus};

/// Identifies the bytes of one file. Versions that differ only in their attributes are equal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Contents {
    pub(crate) file_id: FileId,
    pub(crate) content_id: ContentId,
    pub(crate) size: u64,
}

impl Contents {
    pub(crate) fn new(file_id: FileId, status: &FileStatus) -> Self {
        Self { file_id, content_id: status.content_id, size: status.size }
    }

    /// Returns the form that the conditions of the directory layer take.
    pub(crate) fn to_ids(self) -> (FileId, ContentId) {
        (self.file_id, self.content_id)
    }
}
