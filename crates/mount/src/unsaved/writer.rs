//! Keeps changes that cannot be committed on the local disk.

use std::fs::{DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rangemap::RangeSet;
use truckee_client::{ContentId, FileId, MAX_FILE_BYTES, Version};

use crate::write::changes::ChangeSet;

/// The version that unsaved changes apply to.
pub(crate) struct RecoveryOrigin {
    pub(crate) path: String,
    pub(crate) file_id: FileId,
    pub(crate) version: Version,
    pub(crate) content_id: ContentId,
}

/// Creates the private directory `path` and its missing ancestors, and makes their names durable.
pub(crate) fn create_directories(path: &Path) -> io::Result<()> {
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    path.ancestors()
        .skip(1)
        .take(missing_count)
        .try_for_each(|parent| File::open(parent)?.sync_all())
}

/// A private directory with a sparse file `data`, which has the unsaved bytes at their offsets,
/// and a text file `changes`, which lists the ranges in the order in which they apply.
pub(crate) struct RecoveryFiles {
    directory: PathBuf,
    data: File,
    changes: File,
    /// The contents that the changes apply to.
    content_id: ContentId,
    written_ranges: RangeSet<u64>,
    /// The size after the last changes.
    size: u64,
}

impl RecoveryFiles {
    /// Creates the files in a new directory under `parent`.
    pub(crate) fn create(parent: &Path, origin: &RecoveryOrigin) -> io::Result<Self> {
        create_directories(parent)?;
        let directory = tempfile::Builder::new()
            .prefix(&format!("{}-", humantime::format_rfc3339_seconds(SystemTime::now())))
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(parent)?
            .keep();
        let create_file = |name: &str| {
            OpenOptions::new().write(true).create_new(true).mode(0o600).open(directory.join(name))
        };
        let (data, mut changes) = (create_file("data")?, create_file("changes")?);
        let RecoveryOrigin { path, file_id, version, content_id } = origin;
        writeln!(changes, "# file {file_id} with contents {content_id}")?;
        writeln!(changes, "# changes to version {version} of {path}")?;
        File::open(&directory)?.sync_all()?;
        File::open(parent)?.sync_all()?;
        let (content_id, written_ranges) = (*content_id, RangeSet::new());
        Ok(Self { directory, data, changes, content_id, written_ranges, size: 0 })
    }

    pub(crate) fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns whether the files still exist, are based on `origin`, and would lose nothing by
    /// `changes`, which are of a later failure. It blocks.
    pub(crate) fn can_add_changes(&self, origin: &RecoveryOrigin, changes: &ChangeSet) -> bool {
        let is_linked = |file: &File| file.metadata().is_ok_and(|status| status.nlink() > 0);
        self.content_id == origin.content_id
            && self.size <= changes.get_size()
            && !changes.list_chunks().any(|chunk| self.written_ranges.overlaps(&chunk.range))
            && is_linked(&self.data)
            && is_linked(&self.changes)
    }

    /// Adds `changes`, and returns once they are durable. A replacement keeps no byte of any file that
    /// it is applied to.
    pub(crate) fn save_changes(
        &mut self,
        changes: &ChangeSet,
        is_replacement: bool,
    ) -> io::Result<()> {
        let mut lines = Vec::new();
        if is_replacement {
            writeln!(lines, "zero 0 {MAX_FILE_BYTES}")?;
        }
        for chunk in changes.list_chunks() {
            let (data, range) = (chunk.load_data()?, chunk.range);
            let operation = if data.is_some() { "write" } else { "zero" };
            writeln!(lines, "{operation} {} {}", range.start, range.end - range.start)?;
            if let Some(data) = data {
                self.data.write_all_at(&data, range.start)?;
                self.written_ranges.insert(range);
            }
        }
        self.size = changes.get_size();
        writeln!(lines, "size {}", changes.get_size())?;
        self.data.sync_all()?;
        self.changes.write_all(&lines)?;
        self.changes.sync_all()
    }
}
