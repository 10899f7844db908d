//! Remembers the files whose creators could not reach a member, until a sweep has compared them.

use std::collections::BTreeSet;

use truckee_format::FileId;

/// Further files are only counted. The listed ones already show the managers that shares are missing.
const MAX_FILE_COUNT: usize = 65_536;

#[derive(Default)]
pub(crate) struct IncompleteFiles {
    pub(crate) file_ids: BTreeSet<FileId>,
    /// The reports since the server's start.
    pub(crate) report_count: u64,
}

impl IncompleteFiles {
    pub(crate) fn insert_file(&mut self, file_id: FileId) {
        self.report_count += 1;
        if self.file_ids.len() < MAX_FILE_COUNT {
            self.file_ids.insert(file_id);
        }
    }
}
