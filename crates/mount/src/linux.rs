//! The [`Kernel`] of a real mount.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use fuser::{INodeNo, Notifier};
use futures::FutureExt;
use futures::future::BoxFuture;
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use tokio::task::spawn_blocking;

use crate::kernel::{CloseCause, Kernel, ProcessId, ThreadId};
use crate::size_probe::SizeProbe;

pub(crate) struct LinuxKernel {
    /// It is set before the first request is read.
    pub(crate) notifier: OnceLock<Notifier>,
    pub(crate) size_probe: Arc<SizeProbe>,
}

/// Returns the value of the line that starts with `key` in the `/proc` status of `thread_id`.
///
/// The file has the thread's name, which need not be UTF-8. Linux escapes its line breaks.
fn read_status_field(thread_id: u32, key: &str) -> Option<String> {
    let status = std::fs::read(format!("/proc/{thread_id}/status")).ok()?;
    let status = String::from_utf8_lossy(&status);
    Some(status.lines().find_map(|line| line.strip_prefix(key))?.trim().into())
}

/// Linux turns a signal that ends a process into a pending `SIGKILL` of each of its threads.
pub(crate) fn has_fatal_signal(ThreadId(thread_id): ThreadId) -> bool {
    let mask =
        read_status_field(thread_id, "SigPnd:").and_then(|it| u64::from_str_radix(&it, 16).ok());
    mask.is_some_and(|mask| mask & (1 << (libc::SIGKILL - 1)) != 0)
}

impl Kernel for LinuxKernel {
    fn invalidate_attributes(&self, number: INodeNo) -> io::Result<()> {
        // A negative offset leaves the page cache alone.
        self.notifier.wait().inval_inode(number, -1, 0)
    }

    fn extend_size(
        &self,
        number: INodeNo,
        size: u64,
        last_byte: u8,
    ) -> BoxFuture<'static, io::Result<()>> {
        let notifier = self.notifier.wait().clone();
        async move { spawn_blocking(move || notifier.store(number, size - 1, &[last_byte])).await? }
            .boxed()
    }

    fn refresh_size(&self, number: INodeNo) -> BoxFuture<'static, io::Result<Option<u64>>> {
        self.size_probe.clone().refresh_size(number).map(|size| size.map(Some)).boxed()
    }

    fn invalidate_pages(&self, number: INodeNo) -> BoxFuture<'static, io::Result<()>> {
        // A length of 0 reaches the end of the file.
        self.invalidate_range(number, 0..0)
    }

    fn invalidate_range(
        &self,
        number: INodeNo,
        bytes: Range<u64>,
    ) -> BoxFuture<'static, io::Result<()>> {
        let (notifier, offset) = (self.notifier.wait().clone(), bytes.start as i64);
        let length = bytes.end.min(i64::MAX as u64) as i64 - offset;
        async move { spawn_blocking(move || notifier.inval_inode(number, offset, length)).await? }
            .boxed()
    }

    fn get_parent_pid(&self, pid: u32) -> Option<u32> {
        read_status_field(pid, "PPid:")?.parse().ok().filter(|parent_pid| *parent_pid != 0)
    }

    fn get_process_id(&self, ThreadId(thread_id): ThreadId) -> ProcessId {
        let pid = read_status_field(thread_id, "Tgid:").and_then(|value| value.parse().ok());
        let pid = pid.unwrap_or(thread_id as i32);
        // From Linux 6.9, the inode number of a pidfd is never reused. Before, it is a constant.
        let pidfd = Pid::from_raw(pid).and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok());
        let stat = pidfd.and_then(|pidfd| rustix::fs::fstat(pidfd).ok());
        ProcessId { pid: pid as u32, generation: stat.map_or(0, |stat| stat.st_ino) }
    }

    fn find_close_cause(&self, ThreadId(thread_id): ThreadId) -> CloseCause {
        // An exiting thread gives up its memory before its descriptors. Until then, reading `stat`
        // could wait for an `exec` that waits for this `close`.
        if read_status_field(thread_id, "VmSize:").is_some() {
            return CloseCause::Call;
        }
        // The last field is the status that `wait` will report.
        let stat = std::fs::read(format!("/proc/{thread_id}/stat")).unwrap_or_default();
        let status = String::from_utf8_lossy(&stat).split_whitespace().next_back().map(str::parse);
        match status {
            Some(Ok(status)) if libc::WIFSIGNALED(status) => CloseCause::Signal,
            Some(Ok(_)) => CloseCause::Exit,
            _ => CloseCause::Call,
        }
    }
}
