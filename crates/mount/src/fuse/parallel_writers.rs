//! Decides which descriptors' writes share the kernel's lock of their inode.
//!
//! Synchronous writes that share it also share commits. But one that shared it with a buffered call could
//! neither wait for the end of that call nor commit without its start. `RWF_SYNC` makes a synchronous
//! write through any descriptor, so only descriptors that make no buffered call share the lock.

use std::collections::BTreeSet;

use fuser::{FileHandle, FopenFlags, OpenFlags};
use parking_lot::Mutex;
use rustix::fs::OFlags;

use crate::open_file::has_flag;

/// The descriptors with parallel writes.
#[derive(Default)]
pub(crate) struct ParallelWriters(Mutex<BTreeSet<FileHandle>>);

impl ParallelWriters {
    /// Records the `open` of `handle` with `flags`, and returns the flags of its reply.
    pub(crate) fn add_descriptor(&self, handle: FileHandle, flags: OpenFlags) -> FopenFlags {
        // Every `read` and `write` reaches the mount, whatever the page cache and the cached size say.
        let mut reply_flags = FopenFlags::FOPEN_DIRECT_IO;
        // `O_SYNC` includes the bit of `O_DSYNC`, and `F_SETFL` changes neither.
        if has_flag(flags, OFlags::SYNC) {
            self.0.lock().insert(handle);
            reply_flags |= FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES;
        }
        reply_flags
    }

    pub(crate) fn has_descriptor(&self, handle: FileHandle) -> bool {
        self.0.lock().contains(&handle)
    }

    pub(crate) fn remove_descriptor(&self, handle: FileHandle) {
        self.0.lock().remove(&handle);
    }
}
