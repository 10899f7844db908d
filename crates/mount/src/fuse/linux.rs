//! The [`Kernel`] of a real mount.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use fuser::{INodeNo, Notifier};
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use tokio::task::spawn_blocking;

use crate::caller;
use crate::fuse::size_probe::SizeProbe;
use crate::kernel::{CloseCause, InodeGuard, Kernel, ProcessId, ThreadId};
use crate::volume::Volume;

pub(crate) struct LinuxKernel {
    /// It is set before the first request is read.
    pub(crate) notifier: OnceLock<Notifier>,
    pub(crate) volume: OnceLock<Weak<Volume>>,
    pub(crate) size_probe: Arc<SizeProbe>,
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
        match self.volume.wait().upgrade().and_then(|volume| volume.begin_probe(number)) {
            Some(record) => self.size_probe.clone().refresh_size(number, Some(record)).boxed(),
            None => ready(Ok(None)).boxed(),
        }
    }

    fn lock_inode(&self, number: INodeNo) -> BoxFuture<'static, io::Result<InodeGuard>> {
        self.size_probe.clone().lock_inode(number).boxed()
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

    fn write_back_pages(&self, number: INodeNo) -> BoxFuture<'static, io::Result<()>> {
        self.size_probe.clone().write_back_pages(number).boxed()
    }

    fn get_parent_pid(&self, pid: u32) -> Option<u32> {
        caller::get_parent_pid(pid)
    }

    fn get_process_id(&self, thread_id: ThreadId) -> ProcessId {
        self.identify_process(thread_id).unwrap_or(ProcessId { pid: thread_id.0, generation: 0 })
    }

    fn identify_process(&self, thread_id: ThreadId) -> io::Result<ProcessId> {
        caller::identify_process(thread_id).map_err(|error| {
            tracing::warn!("cannot identify thread {}: {error}", thread_id.0);
            io::Error::from_raw_os_error(libc::EIO)
        })
    }

    fn find_close_cause(&self, thread_id: ThreadId) -> CloseCause {
        // That keeps the old contents, and fails the `close`.
        caller::find_close_cause(thread_id).unwrap_or_else(|error| {
            tracing::warn!("cannot tell whether thread {} was killed: {error}", thread_id.0);
            CloseCause::Signal
        })
    }
}
