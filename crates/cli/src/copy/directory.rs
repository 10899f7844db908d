//! Creates the directories of a copy, so that nothing in them is readable by users whom the source's
//! mode excludes.

use std::fs::{self, Permissions};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result};
use truckee_client::Edit;
use truckee_directory::{Attributes, Directory};

use crate::output::escape_path;
use crate::transfer::mode::{OWNER_BITS, PERMISSION_BITS, restrict_mode};

/// Like [`restrict_mode`], but it never changes a mode that equals `source_mode`.
pub fn restrict_directory_mode(mode: u16, source_mode: u16) -> u16 {
    if mode & 0o7777 == source_mode { mode } else { restrict_mode(mode, source_mode) }
}

/// Creates the directory `path`, or restricts an existing one. `is_forced` also makes that writable.
pub fn prepare_local_directory(path: &Path, source_mode: u16, is_forced: bool) -> Result<()> {
    let prepare_directory = || {
        if !path.is_dir() {
            let mode = source_mode & PERMISSION_BITS | OWNER_BITS;
            return fs::DirBuilder::new().mode(mode.into()).create(path);
        }
        let old_mode = fs::metadata(path)?.mode() as u16;
        match restrict_directory_mode(old_mode, source_mode)
            | if is_forced { OWNER_BITS } else { 0 }
        {
            mode if mode == old_mode => Ok(()),
            mode => fs::set_permissions(path, Permissions::from_mode(mode.into())),
        }
    };
    prepare_directory().with_context(|| format!("cannot write to {}", escape_path(path)))
}

/// Restricts the mode of `directory`, and returns whether that has changed it.
pub async fn restrict_grid_directory(directory: &Directory, source_mode: u16) -> Result<bool> {
    let restrict = move |mode| restrict_directory_mode(mode, source_mode);
    if restrict(PERMISSION_BITS) == PERMISSION_BITS {
        return Ok(false);
    }
    let old_mode =
        Attributes::from_metadata(&directory.get_file().get_status().await?.metadata).mode;
    if restrict(old_mode) == old_mode {
        return Ok(false);
    }
    let edit = Attributes::update_in_edit(Edit::new(), move |it| it.mode = restrict(it.mode));
    #[expect(
        clippy::disallowed_methods,
        reason = "a directory has no versions, and is never marked as replaced"
    )]
    directory.get_file().commit(edit.retry_on_conflict()).await?;
    Ok(true)
}
