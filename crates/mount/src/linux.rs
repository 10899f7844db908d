//! The [`Kernel`] of a real mount.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use fuser::{INodeNo, Notifier};
use futures::FutureExt;
use futures::future::BoxFuture;
use procfs::process::StatFlags;
use tokio::task::spawn_blocking;

use crate::kernel::{Kernel, Process, ProcessId, ThreadId};

const STANDARD_INPUT: u32 = 0;
const STANDARD_OUTPUT: u32 = 1;

pub(crate) struct LinuxKernel {
    pub(crate) mount_point: PathBuf,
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

    fn find_process(&self, thread_id: ThreadId) -> BoxFuture<'static, Option<Process>> {
        // Reading /proc blocks while that process is in `exec`, which may be waiting for the mount
        // to close a file.
        let mount_point = self.mount_point.clone();
        spawn_blocking(move || read_process(thread_id, &mount_point))
            .map(|result| result.ok()?)
            .boxed()
    }
}

/// Returns the path or pipe that `descriptor` of `pid` refers to, unless it is a device.
fn read_descriptor_target(pid: i32, descriptor: u32) -> Option<PathBuf> {
    let target = std::fs::read_link(format!("/proc/{pid}/fd/{descriptor}")).ok()?;
    (!target.starts_with("/dev") || target.starts_with("/dev/shm")).then_some(target)
}

fn read_process(thread_id: ThreadId, mount_point: &Path) -> Option<Process> {
    let thread = procfs::process::Process::new(thread_id.0.try_into().ok()?).ok()?;
    let stat = procfs::process::Process::new(thread.status().ok()?.tgid).ok()?.stat().ok()?;
    let is_redirected = |descriptor| {
        read_descriptor_target(stat.pid, descriptor).is_some_and(|target| {
            // Some shells redirect their own descriptor to a file while the command runs.
            target.starts_with(mount_point)
                || read_descriptor_target(stat.ppid, descriptor) != Some(target)
        })
    };
    let is_fork = StatFlags::from_bits_retain(stat.flags).contains(StatFlags::PF_FORKNOEXEC);
    Some(Process {
        id: ProcessId { pid: stat.pid as u32, start_time: stat.starttime },
        parent_pid: stat.ppid as u32,
        group_id: stat.pgrp as u32,
        sends_to_parent: is_redirected(STANDARD_OUTPUT),
        receives_from_parent: is_fork || is_redirected(STANDARD_INPUT),
    })
}
