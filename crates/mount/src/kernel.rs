//! What a [`Volume`](crate::Volume) needs from the operating system.

use std::io;

use fuser::INodeNo;
use futures::future::BoxFuture;

/// The thread that made a request. It is 0 if the thread is outside the mount's PID namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ThreadId(pub u32);

/// Identifies a process, even after its PID has been reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProcessId {
    /// The thread group ID, which is also the ID of the first thread.
    pub pid: u32,
    /// When the process started, in clock ticks since boot.
    pub start_time: u64,
}

/// A running process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process {
    /// The process itself.
    pub id: ProcessId,
    /// The PID of its parent, or 0 if it has none.
    pub parent_pid: u32,
    /// Its process group ID. An interactive shell starts a new group for each command line.
    pub group_id: u32,
    /// Whether its parent has redirected its standard output to a pipe, a socket or a file.
    pub sends_to_parent: bool,
    /// Whether its parent has redirected its standard input likewise, or has forked it and it has
    /// not called `exec`.
    pub receives_from_parent: bool,
}

/// The I/O statistics of a thread. Unlike its system call, they are visible to its user whatever the
/// ptrace scope is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IoCounters {
    /// The finished read calls. AIO and io_uring are not counted.
    pub read_call_count: u64,
    /// The same for write calls.
    pub write_call_count: u64,
    /// From Linux 6.9, the whole length of a write to the mount is added before its first request.
    /// I/O to a local file system adds whole sectors.
    pub written_bytes: u64,
}

/// The kernel's caches and process table. A simulation supplies its own.
pub trait Kernel: Send + Sync {
    /// Drops the cached attributes of inode `number`, and makes the kernel ignore the attributes
    /// in the reply to each request that is in flight. It does not block.
    fn invalidate_attributes(&self, number: INodeNo) -> io::Result<()>;

    /// Raises the kernel's size of inode `number` to `size`, if it is smaller, by caching the file's
    /// `last_byte`. It then waits for any read of that byte's page.
    fn extend_size(
        &self,
        number: INodeNo,
        size: u64,
        last_byte: u8,
    ) -> BoxFuture<'static, io::Result<()>>;

    /// Writes back and drops the cached pages of inode `number`, and drops its attributes. It
    /// completes only after the reads and writes of those pages have been answered.
    fn invalidate_pages(&self, number: INodeNo) -> BoxFuture<'static, io::Result<()>>;

    /// Returns the process of `thread_id`, unless it has exited or is hidden from the mount.
    fn find_process(&self, thread_id: ThreadId) -> BoxFuture<'static, Option<Process>>;

    /// Returns the PID of the process of `thread_id`. Unlike `find_process`, it never waits for a
    /// process that is in `execve`, and may thus be closing a file of the mount.
    fn find_pid(&self, thread_id: ThreadId) -> Option<u32>;

    /// Returns whether the process of `thread_id` is known to have inode `number` open for writing.
    fn has_writable_descriptor(&self, thread_id: ThreadId, number: INodeNo) -> bool;

    /// Returns the byte count of the read or write call in which `thread_id` waits, if the
    /// mount may inspect that thread.
    fn get_call_length(&self, thread_id: ThreadId) -> Option<u64>;

    /// Returns the counters of `thread_id`, unless it has exited or is hidden from the mount.
    fn get_io_counters(&self, thread_id: ThreadId) -> Option<IoCounters>;
}
