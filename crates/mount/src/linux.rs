//! The [`Kernel`] of a real mount.

use std::io;
use std::sync::OnceLock;

use fuser::{INodeNo, Notifier};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::task::spawn_blocking;

use crate::kernel::{Kernel, Process, ProcessId, ThreadId};

#[derive(Default)]
pub(crate) struct LinuxKernel {
    /// It is set before the first request is read.
    pub(crate) notifier: OnceLock<Notifier>,
}

impl Kernel for LinuxKernel {
    fn invalidate_attributes(&self, number: INodeNo) -> io::Result<()> {
        // A negative offset leaves the page cache alone.
        self.notifier.wait().inval_inode(number, -1, 0)
    }

    fn extend_size(&self, number: INodeNo, size: u64) -> io::Result<()> {
        // Storing no bytes locks no page.
        self.notifier.wait().store(number, size, &[])
    }

    fn invalidate_pages(&self, number: INodeNo) -> BoxFuture<'static, io::Result<()>> {
        let notifier = self.notifier.wait().clone();
        async move { spawn_blocking(move || notifier.inval_inode(number, 0, 0)).await? }.boxed()
    }

    fn find_process(&self, thread_id: ThreadId) -> Option<Process> {
        let thread = procfs::process::Process::new(thread_id.0.try_into().ok()?).ok()?;
        let stat = procfs::process::Process::new(thread.status().ok()?.tgid).ok()?.stat().ok()?;
        Some(Process {
            id: ProcessId { pid: stat.pid as u32, start_time: stat.starttime },
            parent_pid: stat.ppid as u32,
            group_id: stat.pgrp as u32,
        })
    }
}
