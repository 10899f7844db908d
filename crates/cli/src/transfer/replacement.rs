//! Replaces a local regular file atomically and durably, without widening access to its data.

use std::fs::{File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{self, Path, PathBuf};
use std::sync::Arc;

use rustix::buffer::spare_capacity;
use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr, sync};
use rustix::io::Errno;
use tempfile::TempPath;
use tokio::task::spawn_blocking;
use truckee_directory::{Attributes, is_read_only_mode};

use super::mode::{GROUP_BITS, OWNER_READ_WRITE, PERMISSION_BITS, restrict_mode};

const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
/// The kernel's limit for the value of an extended attribute.
const MAX_ACL_BYTES: usize = 64 << 10;

/// Decides the attributes of a downloaded file.
#[derive(Clone, Copy)]
pub enum AttributePolicy {
    /// A new file gets `source_mode` less the umask, and is writable by its owner. An existing file
    /// keeps its owner and its permissions, as far as [`restrict_mode`] allows.
    Restrict { source_mode: u16 },
    /// The file gets the mode and the modification time of `attributes`.
    Preserve { attributes: Attributes, replaces_read_only: bool },
}

/// A temporary file that takes another's name. Dropping it removes the temporary file.
pub struct Replacement {
    temporary_path: TempPath,
    final_path: PathBuf,
    policy: AttributePolicy,
}

/// Makes the entry of `path` durable.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    let mut directory = path::absolute(path)?;
    directory.pop();
    match File::open(directory).and_then(|directory| directory.sync_all()) {
        // The file system does not sync directories.
        Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
        // A directory that is writable but not readable cannot be opened.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            sync();
            Ok(())
        }
        result => result,
    }
}

/// Gives `file` the access control list of `path`, in place of one that it has inherited.
fn copy_acl(path: &Path, file: &File) -> io::Result<()> {
    let mut acl = Vec::with_capacity(MAX_ACL_BYTES);
    let result = match getxattr(path, ACL_ATTRIBUTE, spare_capacity(&mut acl)) {
        Ok(_) => fsetxattr(file, ACL_ATTRIBUTE, &acl, XattrFlags::empty()),
        Err(Errno::NODATA) => fremovexattr(file, ACL_ATTRIBUTE),
        Err(errno) => Err(errno),
    };
    match result {
        Err(Errno::NODATA | Errno::NOTSUP) => Ok(()),
        result => Ok(result?),
    }
}

/// Gives `file` the owner and the permissions of the file at `path`, whose status is `old`.
fn inherit_access(file: &File, path: &Path, old: &Metadata, source_mode: u16) -> io::Result<()> {
    let mut mode = restrict_mode(old.mode() as u16 & PERMISSION_BITS, source_mode);
    // Only root can set the owner, and only a member the group.
    let _ = fchown(file, Some(old.uid()), Some(old.gid()))
        .or_else(|_| fchown(file, None, Some(old.gid())));
    if file.metadata()?.gid() != old.gid() {
        // The members of the new group had the permissions of others.
        mode &= !GROUP_BITS | (mode << 3);
    }
    // The group's bits are an ACL's mask, so without them it grants nothing.
    if mode & GROUP_BITS != 0 {
        copy_acl(path, file)?;
    }
    file.set_permissions(Permissions::from_mode(mode.into()))
}

impl Replacement {
    /// Creates a temporary file beside the absolute `final_path`, whose status is `old` if it exists.
    pub fn create(
        final_path: PathBuf,
        old: Option<&Metadata>,
        policy: AttributePolicy,
    ) -> io::Result<(File, Self)> {
        if old.is_some_and(|old| is_read_only_mode(old.mode() as u16))
            && !matches!(policy, AttributePolicy::Preserve { replaces_read_only: true, .. })
        {
            return Err(io::Error::new(ErrorKind::PermissionDenied, "its mode is read-only"));
        }
        // A descriptor outlasts a later `chmod`, so the mode is never wider than the final one.
        let initial_mode = match (policy, old) {
            (AttributePolicy::Restrict { source_mode }, None) => {
                source_mode & PERMISSION_BITS | OWNER_READ_WRITE
            }
            _ => OWNER_READ_WRITE,
        };
        let (file, temporary_path) = tempfile::Builder::new()
            .prefix(".truckee-")
            .permissions(Permissions::from_mode(initial_mode.into()))
            .tempfile_in(final_path.parent().ok_or(ErrorKind::IsADirectory)?)?
            .into_parts();
        if let (AttributePolicy::Restrict { source_mode }, Some(old)) = (policy, old) {
            inherit_access(&file, &final_path, old, source_mode)?;
        }
        Ok((file, Self { temporary_path, final_path, policy }))
    }

    /// Syncs the complete `file`, renames it and syncs its directory.
    pub async fn commit_file(self, file: Arc<File>) -> io::Result<()> {
        if let AttributePolicy::Preserve { attributes, .. } = &self.policy {
            apply_attributes(&file, attributes)?;
        }
        // `self` stays in this future, so that a signal during the sync removes the temporary file.
        spawn_blocking(move || file.sync_all()).await??;
        self.temporary_path.persist(&self.final_path)?;
        spawn_blocking(move || sync_parent(&self.final_path)).await?
    }
}

/// Sets the mode and the modification time. Set-ID bits from the grid are dropped.
pub fn apply_attributes(file: &File, attributes: &Attributes) -> io::Result<()> {
    const STICKY_BIT: u16 = 0o1000;
    file.set_modified(attributes.modification_time)?;
    let mode = attributes.mode & (PERMISSION_BITS | STICKY_BIT);
    file.set_permissions(Permissions::from_mode(mode.into()))
}
