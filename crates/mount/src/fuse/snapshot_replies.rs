//! The replies with which a mount of a snapshot lets the kernel keep names, attributes and bytes.

use std::io;
use std::time::Duration;

use fuser::{
    Errno, FileAttr, FopenFlags, Generation, INodeNo, InitFlags, KernelConfig, ReplyAttr,
    ReplyEntry,
};
use truckee_directory::FileKind;

use crate::errno::{Failure, Result};
use crate::volume::Volume;

/// Nothing in a snapshot changes. The kernel still evicts under memory pressure.
const CACHE_TIMEOUT: Duration = Duration::from_hours(365 * 24);

pub(super) const FILE_FLAGS: FopenFlags =
    FopenFlags::FOPEN_KEEP_CACHE.union(FopenFlags::FOPEN_NOFLUSH);
pub(super) const DIRECTORY_FLAGS: FopenFlags =
    FopenFlags::FOPEN_KEEP_CACHE.union(FopenFlags::FOPEN_CACHE_DIR);

/// Makes the kernel cache the targets of symbolic links, and keep locks to itself.
pub(super) fn configure_kernel(config: &mut KernelConfig) -> io::Result<()> {
    config.remove_capabilities(InitFlags::FUSE_FLOCK_LOCKS | InitFlags::FUSE_POSIX_LOCKS);
    config.add_capabilities(InitFlags::FUSE_CACHE_SYMLINKS).map_err(|missing| {
        io::Error::other(format!("the kernel lacks the FUSE capabilities {missing:?}"))
    })
}

pub(super) fn send_entry(volume: &Volume, reply: ReplyEntry, result: Result<FileAttr>) {
    let file_attr = match result {
        Ok(file_attr) => file_attr,
        // Inode 0 makes the kernel cache the absence of the name.
        Err(Failure(Errno::ENOENT)) => {
            volume.convert_attributes(INodeNo(0), FileKind::File, Default::default())
        }
        Err(Failure(errno)) => return reply.error(errno),
    };
    reply.entry(&CACHE_TIMEOUT, &file_attr, Generation(0));
}

pub(super) fn send_attributes(reply: ReplyAttr, result: Result<FileAttr>) {
    match result {
        Ok(file_attr) => reply.attr(&CACHE_TIMEOUT, &file_attr),
        Err(Failure(errno)) => reply.error(errno),
    }
}
