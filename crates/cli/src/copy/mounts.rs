//! What a copy must know of a local path that is in a mount of a grid.

use std::fs::{File, TryLockError};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Result, bail};
use nix::sys::statfs::{FUSE_SUPER_MAGIC, statfs};
use rustix::fs::OFlags;

/// The starts of the targets with which a mount shows a link to a directory, and a deleted file.
const PLACEHOLDER_PREFIXES: [&[u8]; 2] = [b".truckee-link.", b".truckee-deleted/"];

/// Returns whether the entry `path` is in a FUSE file system.
pub fn is_in_mount(path: &Path) -> bool {
    statfs(&path.with_file_name(".")).is_ok_and(|it| it.filesystem_type() == FUSE_SUPER_MAGIC)
}

/// Returns whether the symbolic link `path`, which has `target`, only stands for another kind of entry.
pub fn is_placeholder(path: &Path, target: &[u8]) -> bool {
    PLACEHOLDER_PREFIXES.iter().any(|prefix| target.starts_with(prefix)) && is_in_mount(path)
}

/// Locks the regular file `path` if it is in a mount, and fails if another program has locked it.
pub fn lock_mounted_file(path: &Path) -> Result<Option<File>> {
    if !is_in_mount(path) || !path.symlink_metadata().is_ok_and(|it| it.is_file()) {
        return Ok(None);
    }
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
    let Ok(file) = File::options().read(true).custom_flags(flags).open(path) else {
        return Ok(None);
    };
    if let Err(TryLockError::WouldBlock) = file.try_lock() {
        bail!("another program has locked the destination's file");
    }
    Ok(Some(file))
}
