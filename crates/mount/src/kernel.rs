//! What a [`Volume`](crate::Volume) needs from the operating system.

use std::io;
use std::ops::Range;

use fuser::INodeNo;
use futures::future::BoxFuture;

/// The largest read request: 256 pages. It also limits writes at the default `fs.fuse.max_pages_limit`.
pub const MAX_REQUEST_BYTES: usize = 1 << 20;
/// The largest write request, if `fs.fuse.max_pages_limit` is at least 4,096. It is fuser's maximum.
pub const MAX_WRITE_BYTES: usize = 16 << 20;

/// The most ancestors of a process from which it may have inherited a lock or a mapping.
const MAX_ANCESTOR_COUNT: usize = 64;

/// Iterates over `pid` and its ancestors.
pub(crate) fn list_ancestor_pids(kernel: &dyn Kernel, pid: u32) -> impl Iterator<Item = u32> {
    std::iter::successors(Some(pid), |pid| kernel.get_parent_pid(*pid)).take(MAX_ANCESTOR_COUNT)
}

/// Returns whether a request of `byte_count` bytes spans at least 256 pages, so that its call may be longer.
pub(crate) fn is_maximal_request(byte_count: u64) -> bool {
    byte_count > MAX_REQUEST_BYTES as u64 - 4096
}

/// Returns whether a request of `byte_count` bytes may not be the last of its call. Linux also ends a
/// request at 256 buffers of a `writev`, which may have one byte each.
pub(crate) fn may_have_successor(byte_count: usize) -> bool {
    byte_count >= 256
}

/// The thread that made a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ThreadId(pub u32);

impl ThreadId {
    /// The ID of every thread outside the mount's PID namespace.
    pub const UNMAPPED: Self = Self(0);
}

/// Identifies a thread group, even after its ID has been reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProcessId {
    /// The thread group ID.
    pub pid: u32,
    /// It is larger for a later process with the same `pid`.
    pub generation: u64,
}

/// Why a thread closes a descriptor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseCause {
    /// A system call, whose result the program gets.
    Call,
    /// Its process is exiting.
    Exit,
    /// A signal has killed its process.
    Signal,
    /// Its process is exiting, and a signal may have killed it.
    PossibleSignal,
    /// The mount cannot see the thread.
    Unknown,
}

/// Holds the kernel's lock of an inode until it is dropped.
pub type InodeGuard = Box<dyn Send>;

/// The kernel's caches and process table. A simulation supplies its own.
pub trait Kernel: Send + Sync {
    /// Drops the cached attributes of inode `number`, and makes the kernel ignore the attributes
    /// in the reply to each request that is in flight. It does not block.
    fn invalidate_attributes(&self, number: INodeNo) -> io::Result<()>;

    /// Raises the kernel's size of inode `number` to `size`, if it is smaller, by writing the file's `last_byte`
    /// into whichever page is cached. Unlike a probe, that works during a truncation.
    fn extend_size(
        &self,
        _number: INodeNo,
        _size: u64,
        _last_byte: u8,
    ) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(async { Ok(()) })
    }

    /// Makes the kernel request the size of inode `number`, and returns the size that it keeps
    /// afterwards, if any. It ignores the reply if another has overtaken it. The probe holds the
    /// result of `Volume::begin_probe` until its thread has returned, even if the future is dropped.
    fn refresh_size(&self, number: INodeNo) -> BoxFuture<'static, io::Result<Option<u64>>>;

    /// Takes the lock of inode `number`, which each `write` call and truncation holds from its first
    /// request to its last. Waiters get it in the order of their arrival.
    fn lock_inode(&self, _number: INodeNo) -> BoxFuture<'static, io::Result<InodeGuard>> {
        Box::pin(async { Ok(Box::new(()) as InodeGuard) })
    }

    /// Writes back and drops the cached pages of inode `number`, and drops its attributes. It
    /// completes only after the reads and writes of those pages have been answered.
    fn invalidate_pages(&self, number: INodeNo) -> BoxFuture<'static, io::Result<()>>;

    /// Like [`Self::invalidate_pages`], for at least the pages in `bytes`.
    fn invalidate_range(
        &self,
        number: INodeNo,
        _bytes: Range<u64>,
    ) -> BoxFuture<'static, io::Result<()>> {
        self.invalidate_pages(number)
    }

    /// Writes back the dirty pages of inode `number`, and keeps them cached. It takes the inode's lock, and fails if
    /// the mount cannot open the inode.
    fn write_back_pages(&self, number: INodeNo) -> BoxFuture<'static, io::Result<()>> {
        self.invalidate_pages(number)
    }

    /// Returns the parent of the process `pid`, if the mount can see it. It never waits for either.
    fn get_parent_pid(&self, _pid: u32) -> Option<u32> {
        None
    }

    /// Returns the thread group of `thread_id`.
    /// A thread that is hidden from the mount counts as a process. It never waits for the caller.
    fn get_process_id(&self, thread_id: ThreadId) -> ProcessId;

    /// Like [`Self::get_process_id`], for a call on which a save depends. It fails if the mount lacks the
    /// descriptors or the memory to tell.
    fn identify_process(&self, thread_id: ThreadId) -> io::Result<ProcessId> {
        Ok(self.get_process_id(thread_id))
    }

    /// Returns why `thread_id`, which waits in a `close`, makes it. It never waits for the caller.
    fn find_close_cause(&self, _thread_id: ThreadId) -> CloseCause {
        CloseCause::Call
    }
}
