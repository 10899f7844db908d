//! What a copy must know of a local path that is in a mount of a grid.

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata, TryLockError};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::LazyLock;

use anyhow::{Context, Result, anyhow, ensure};
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use nix::sys::statfs::{FUSE_SUPER_MAGIC, FsType, statfs};
use rustix::fs::{OFlags, major, minor};
use truckee_directory::list_main_names;
use truckee_mount::LINK_ATTRIBUTE_PREFIX;

use crate::output::escape_path;

/// The starts of the targets with which a mount shows a link to a directory, and a deleted file.
const PLACEHOLDER_PREFIXES: [&[u8]; 2] = [b".truckee-link.", b".truckee-deleted/"];

/// The `statfs` types of FUSE, NFS, CIFS and SMB2.
const EXPORT_TYPES: [u32; 4] = [0x6573_5546, 0x6969, 0xFF53_4D42, 0xFE53_4D42];

/// Returns whether the entry `path` is in a FUSE file system.
pub fn is_in_mount(path: &Path) -> bool {
    statfs(&path.with_file_name(".")).is_ok_and(|it| it.filesystem_type() == FUSE_SUPER_MAGIC)
}

/// Returns whether the file `path`, which has `metadata`, is in a mount of a grid or an export of one. Its link
/// count then does not show whether it is a link.
pub fn is_in_grid_mount(path: &Path, metadata: &Metadata) -> bool {
    static DEVICES: LazyLock<HashSet<String>> = LazyLock::new(|| {
        let table = std::fs::read("/proc/self/mountinfo").unwrap_or_default();
        let table = String::from_utf8_lossy(&table);
        let lines = table.lines().filter(|line| line.contains(" - fuse.truckee "));
        lines.filter_map(|line| Some(line.split(' ').nth(2)?.to_owned())).collect()
    });
    DEVICES.contains(&format!("{}:{}", major(metadata.dev()), minor(metadata.dev())))
        || is_in_export(path)
}

/// Returns whether the entry `path` is in a network or FUSE file system that has a mount's `.versions`.
fn is_in_export(path: &Path) -> bool {
    let has_export_type = |type_id: FsType| EXPORT_TYPES.contains(&(type_id.0 as u32));
    statfs(&path.with_file_name(".")).is_ok_and(|it| has_export_type(it.filesystem_type()))
        && path.with_file_name(".versions").is_dir()
}

/// Returns whether a mount reports the entry `path`, which has `metadata`, as a link, or fails to answer.
pub fn is_mounted_link(path: &Path, metadata: &Metadata) -> bool {
    let Some(name) = path.file_name().filter(|_| is_in_grid_mount(path, metadata)) else {
        return false;
    };
    let attribute_name = OsString::from_iter([OsStr::new(LINK_ATTRIBUTE_PREFIX), name]);
    match xattr::get_deref(path.with_file_name("."), attribute_name) {
        Ok(value) => value.is_some(),
        Err(error) => error.kind() != ErrorKind::Unsupported,
    }
}

/// Returns whether the entry `path` is a symbolic link that only stands for another kind of entry.
pub fn is_placeholder(path: &Path, metadata: &Metadata) -> bool {
    let has_prefix = |target: &[u8]| PLACEHOLDER_PREFIXES.iter().any(|it| target.starts_with(it));
    metadata.is_symlink()
        && path.read_link().is_ok_and(|target| has_prefix(target.as_os_str().as_bytes()))
        && is_in_mount(path)
}

/// Fails if the entry `path` is such a placeholder.
pub fn check_not_placeholder(path: &Path, metadata: &Metadata) -> Result<()> {
    ensure!(
        !is_placeholder(path, metadata),
        "it is a mount's placeholder for a linked directory or a deleted file; name the source as ALIAS:path"
    );
    Ok(())
}

/// Opens `path` if it is a readable regular file.
fn open_regular_file(path: &Path) -> Option<File> {
    path.symlink_metadata().ok().filter(Metadata::is_file)?;
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
    File::options().read(true).custom_flags(flags).open(path).ok()
}

fn build_lock_error(path: &Path) -> anyhow::Error {
    anyhow!("another program has locked '{}'", escape_path(path))
}

/// Fails if `path` has a record lock, or any lock of another mount. It takes no lock itself.
fn check_unlocked(path: &Path) -> Result<()> {
    let Some(file) = open_regular_file(path) else { return Ok(()) };
    let (l_type, l_whence) = (libc::F_WRLCK as _, libc::SEEK_SET as _);
    let mut lock = libc::flock { l_type, l_whence, l_start: 0, l_len: 0, l_pid: 0 };
    fcntl(&file, FcntlArg::F_OFD_GETLK(&mut lock))
        .with_context(|| format!("cannot query the locks of '{}'", escape_path(path)))?;
    ensure!(i32::from(lock.l_type) == libc::F_UNLCK, build_lock_error(path));
    Ok(())
}

/// Fails if the entry `path` is in a mount, and it or a file whose name it extends is locked.
pub fn check_mounted_file(path: &Path) -> Result<()> {
    let Some(name) = path.file_name().filter(|_| is_in_mount(path)) else { return Ok(()) };
    let mut names = list_main_names(name.as_bytes()).chain([name.as_bytes()]);
    names.try_for_each(|name| check_unlocked(&path.with_file_name(OsStr::from_bytes(name))))
}

/// Fails if `directory` is in a mount, and has a locked file.
pub fn check_mounted_directory(directory: &Path) -> Result<()> {
    if is_in_mount(&directory.join("entry")) {
        for entry in directory.read_dir()? {
            check_unlocked(&entry?.path())?;
        }
    }
    Ok(())
}

/// Like [`check_mounted_file`], and locks a regular file in a mount. That also detects a `flock` on the same mount.
pub fn lock_mounted_file(path: &Path) -> Result<Option<File>> {
    check_mounted_file(path)?;
    let file = is_in_mount(path).then(|| open_regular_file(path)).flatten();
    match file.as_ref().map(File::try_lock) {
        Some(Err(TryLockError::WouldBlock)) => Err(build_lock_error(path)),
        _ => Ok(file),
    }
}
