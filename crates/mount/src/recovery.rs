//! Keeps changes that cannot be committed on the local disk.

use std::fs::{DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use truckee_client::{ContentId, FileId, Version};

use crate::changes::ChangeSet;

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
        Ok(Self { directory, data, changes })
    }

    pub(crate) fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Adds `changes`, and returns once they are durable.
    pub(crate) fn save_changes(&mut self, changes: &ChangeSet) -> io::Result<()> {
        let mut lines = Vec::new();
        for chunk in changes.list_chunks() {
            let (data, range) = (chunk.load_data()?, chunk.range);
            let operation = if data.is_some() { "write" } else { "zero" };
            writeln!(lines, "{operation} {} {}", range.start, range.end - range.start)?;
            if let Some(data) = data {
                self.data.write_all_at(&data, range.start)?;
            }
        }
        writeln!(lines, "size {}", changes.get_size())?;
        self.data.sync_all()?;
        self.changes.write_all(&lines)?;
        self.changes.sync_all()
    }
}
