//! Decides which descriptors' writes share the kernel's lock of their inode.
//!
//! An `fsync` holds that lock. Parallel writes share it, so all that have waited for one commit enter the
//! next together. But a synchronous write that shares it with a buffered call can neither wait for the end
//! of that call nor commit without its start. So only descriptors of one of these two kinds share it.

use std::collections::BTreeSet;

use fuser::{FileHandle, FopenFlags, INodeNo, OpenFlags};
use parking_lot::Mutex;
use rustix::fs::OFlags;

use crate::open_file::has_flag;

/// The inode of each descriptor with parallel writes, whether it is synchronous, and its handle.
#[derive(Default)]
pub(crate) struct ParallelWriters(Mutex<BTreeSet<(INodeNo, bool, FileHandle)>>);

impl ParallelWriters {
    /// Records the `open` of inode `number` with `flags`, and returns the flags of its reply.
    pub(crate) fn add_descriptor(
        &self,
        number: INodeNo,
        handle: FileHandle,
        flags: OpenFlags,
    ) -> FopenFlags {
        let (writers, is_synchronous) = (&mut *self.0.lock(), has_flag(flags, OFlags::SYNC));
        let [first, last] = [0, u64::MAX].map(|it| (number, !is_synchronous, FileHandle(it)));
        // Every `read` and `write` reaches the mount, whatever the page cache and the cached size say.
        let mut reply_flags = FopenFlags::FOPEN_DIRECT_IO;
        if has_flag(flags, OFlags::WRONLY | OFlags::RDWR)
            && writers.range(first..=last).next().is_none()
        {
            writers.insert((number, is_synchronous, handle));
            reply_flags |= FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES;
        }
        reply_flags
    }

    pub(crate) fn has_descriptor(&self, number: INodeNo, handle: FileHandle) -> bool {
        let writers = self.0.lock();
        writers.contains(&(number, false, handle)) || writers.contains(&(number, true, handle))
    }

    pub(crate) fn remove_descriptor(&self, number: INodeNo, handle: FileHandle) {
        for is_synchronous in [false, true] {
            self.0.lock().remove(&(number, is_synchronous, handle));
        }
    }
}
