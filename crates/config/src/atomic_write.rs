//! Replaces or creates a file atomically and durably.

use std::fmt::Display;
use std::fs::{DirBuilder, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{self, Path, PathBuf};

use crate::ConfigError;

/// Decides a file's permissions, and whether it may replace another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FileKind {
    Public,
    Secret,
    /// A secret that cannot be reissued. It never replaces a file, and new directories above it
    /// have mode 0700.
    Irreplaceable,
}

/// Writes the line `secret` to a file of mode 0600 at `path`, which must not exist.
pub fn create_secret_file(path: &Path, secret: &str) -> Result<(), ConfigError> {
    write_atomically(path, format_args!("{secret}\n"), FileKind::Irreplaceable)
}

/// Replaces or creates the file at `path`, with mode 0644 less the umask.
pub fn replace_public_file(path: &Path, content: &str) -> Result<(), ConfigError> {
    write_atomically(path, content, FileKind::Public)
}

/// Writes `content` to `path`, and creates missing directories.
pub(crate) fn write_atomically(
    path: &Path,
    content: impl Display,
    kind: FileKind,
) -> Result<(), ConfigError> {
    let (file_mode, directory_mode) = match kind {
        FileKind::Public => (0o644, 0o777),
        FileKind::Secret => (0o600, 0o777),
        FileKind::Irreplaceable => (0o600, 0o700),
    };
    let write_file = || {
        let directory = get_directory(path)?;
        create_synced_directory(&directory, directory_mode)?;
        let mut file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(file_mode))
            .tempfile_in(&directory)?;
        write!(file, "{content}")?;
        file.as_file().sync_all()?;
        match kind {
            FileKind::Irreplaceable => file.persist_noclobber(path)?,
            FileKind::Public | FileKind::Secret => file.persist(path)?,
        };
        File::open(directory)?.sync_all()
    };
    write_file().map_err(|cause| ConfigError::from_write(path, cause))
}

fn create_synced_directory(directory: &Path, mode: u32) -> io::Result<()> {
    let missing_count = directory.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(mode).create(directory)?;
    let mut parents = directory.ancestors().skip(1).take(missing_count);
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}

/// Returns the absolute directory of the file at `path`.
pub(crate) fn get_directory(path: &Path) -> io::Result<PathBuf> {
    let mut directory = path::absolute(path)?;
    directory.pop();
    Ok(directory)
}
