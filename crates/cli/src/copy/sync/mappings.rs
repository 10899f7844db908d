//! Makes `sync` notice stores through a mapping of a local file.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;

use anyhow::Result;
use nix::libc;
use nix::sys::statfs::{
    FUSE_SUPER_MAGIC, FsType, HUGETLBFS_MAGIC, OVERLAYFS_SUPER_MAGIC, TMPFS_MAGIC, fstatfs, statfs,
};
use rustix::fs::{SeekFrom, seek};
use tokio::task::spawn_blocking;

use super::content_digest::{ContentDigest, compute_content_digest};
use crate::copy::Node;

const RAMFS_MAGIC: FsType = FsType(0x8584_58f6_u32 as _);

/// Returns the digest of the contents of a regular file in memory, as on tmpfs, where a store need never set the times,
/// or on an overlay, which does not show whether its upper directory is on tmpfs.
pub async fn compute_tmpfs_digest(node: &Node) -> Result<Option<ContentDigest>> {
    match node {
        Node::Local(path, metadata)
            if metadata.is_file()
                && statfs(&**path).is_ok_and(|it| {
                    [TMPFS_MAGIC, RAMFS_MAGIC, HUGETLBFS_MAGIC, OVERLAYFS_SUPER_MAGIC]
                        .contains(&it.filesystem_type())
                }) =>
        {
            Ok(Some(compute_content_digest(&node.open_file(metadata.len()).await?).await?))
        }
        _ => Ok(None),
    }
}

/// Writes back the dirty pages of a local regular file. Only the first store to a clean page sets the times.
/// It first waits for a buffered write in progress, which has set them at its start.
///
/// Unlike `fdatasync`, it neither flushes the disk's cache nor makes a mount commit an unfinished save.
pub async fn write_protect_mappings(node: &Node) -> Result<()> {
    const FLAGS: u32 = libc::SYNC_FILE_RANGE_WAIT_BEFORE
        | libc::SYNC_FILE_RANGE_WRITE
        | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    let path = match node {
        Node::Local(path, metadata) if metadata.is_file() => path.clone(),
        _ => return Ok(()),
    };
    // The read that follows reports a file that cannot be opened, and needs no successful writeback.
    let write_pages = move || {
        if let Ok(file) = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path) {
            let file_system_type = fstatfs(&file).map(|it| it.filesystem_type());
            // Unlike a read on ext4, this takes the inode's lock. A mount sets the times when it gets the data.
            if file_system_type != Ok(FUSE_SUPER_MAGIC) {
                let _ = seek(&file, SeekFrom::Data(0));
            }
            // Only a flush reaches the pages of an overlay's upper file.
            if file_system_type == Ok(OVERLAYFS_SUPER_MAGIC) {
                let _ = file.sync_data();
            }
            #[expect(unsafe_code, reason = "neither rustix nor nix wraps `sync_file_range`")]
            // SAFETY: the call takes no pointer, and `file` keeps the descriptor open.
            unsafe {
                libc::sync_file_range(file.as_raw_fd(), 0, 0, FLAGS)
            };
        }
    };
    Ok(spawn_blocking(write_pages).await?)
}
