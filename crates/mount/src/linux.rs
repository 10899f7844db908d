//! The [`Kernel`] of a real mount.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fs, io};

use fuser::{INodeNo, Notifier};
use futures::FutureExt;
use futures::future::BoxFuture;
use hashlink::LruCache;
use parking_lot::Mutex;
use procfs::process::{StatFlags, Syscall};
use tokio::task::spawn_blocking;

use crate::kernel::{IoCounters, Kernel, Process, ProcessId, ThreadId};

const STANDARD_INPUT: u32 = 0;
const STANDARD_OUTPUT: u32 = 1;
/// A thread may still be running just after it has sent its request, and then shows no system call.
const SYSCALL_POLL_INTERVAL: Duration = Duration::from_micros(20);
const MAX_SYSCALL_POLL_COUNT: usize = 10_000;
const VECTORED_SYSCALLS: [libc::c_long; 6] = [
    libc::SYS_readv,
    libc::SYS_preadv,
    libc::SYS_preadv2,
    libc::SYS_writev,
    libc::SYS_pwritev,
    libc::SYS_pwritev2,
];
/// Linux shortens a longer read or write to this.
const MAX_CALL_BYTES: u64 = 0x7fff_f000;
const MAX_COUNTER_FILE_COUNT: usize = 64;

pub(crate) struct LinuxKernel {
    mount_point: PathBuf,
    /// It is set before the first request is read.
    pub(crate) notifier: OnceLock<Notifier>,
    /// The open `io` files of recent callers, so that a sample takes one system call.
    counter_files: Mutex<LruCache<u32, Arc<fs::File>>>,
}

impl LinuxKernel {
    pub(crate) fn new(mount_point: PathBuf) -> Self {
        let counter_files = Mutex::new(LruCache::new(MAX_COUNTER_FILE_COUNT));
        Self { mount_point, notifier: OnceLock::new(), counter_files }
    }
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

    fn find_pid(&self, thread_id: ThreadId) -> Option<u32> {
        let thread = procfs::process::Process::new(thread_id.0.try_into().ok()?).ok()?;
        Some(thread.status().ok()?.tgid as u32)
    }

    fn has_writable_descriptor(&self, thread_id: ThreadId, number: INodeNo) -> bool {
        let descriptors = format!("/proc/{}/fd", thread_id.0);
        // Unlike a `stat` of the descriptor, reading its `fdinfo` sends no request to the mount.
        let is_match = |entry: fs::DirEntry| {
            let text = fs::read_to_string(entry.path()).ok()?;
            let find_field = |name| text.lines().find_map(|line| line.strip_prefix(name));
            let flags = i32::from_str_radix(find_field("flags:")?.trim(), 8).ok()?;
            let is_same_inode = find_field("ino:")?.trim().parse() == Ok(number.0)
                && fs::read_link(Path::new(&descriptors).join(entry.file_name()))
                    .ok()?
                    .starts_with(&self.mount_point);
            Some(is_same_inode && flags & libc::O_ACCMODE != libc::O_RDONLY)
        };
        let entries = fs::read_dir(format!("/proc/{}/fdinfo", thread_id.0));
        entries.into_iter().flatten().flatten().any(|entry| is_match(entry) == Some(true))
    }

    fn get_call_length(&self, thread_id: ThreadId) -> Option<u64> {
        let thread = procfs::process::Process::new(thread_id.0.try_into().ok()?).ok()?;
        for _ in 0..MAX_SYSCALL_POLL_COUNT {
            if let Syscall::Blocked { syscall_number, argument_registers, .. } =
                thread.syscall().ok()?
            {
                let [_, address, count, ..] = argument_registers;
                let length = match syscall_number as libc::c_long {
                    libc::SYS_read | libc::SYS_pread64 | libc::SYS_write | libc::SYS_pwrite64 => {
                        count
                    }
                    number if VECTORED_SYSCALLS.contains(&number) => {
                        sum_buffer_lengths(thread_id, address, count)?
                    }
                    _ => return None,
                };
                return Some(length.min(MAX_CALL_BYTES));
            }
            std::thread::sleep(SYSCALL_POLL_INTERVAL);
        }
        None
    }

    fn get_io_counters(&self, ThreadId(id): ThreadId) -> Option<IoCounters> {
        let cached_file = self.counter_files.lock().get(&id).cloned();
        // The cached file fails if its thread has exited and `id` is reused.
        cached_file.and_then(|file| read_io_counters(&file)).or_else(|| {
            let file = Arc::new(fs::File::open(format!("/proc/{id}/task/{id}/io")).ok()?);
            self.counter_files.lock().insert(id, file.clone());
            read_io_counters(&file)
        })
    }
}

fn read_io_counters(file: &fs::File) -> Option<IoCounters> {
    let mut buffer = [0; 256];
    let length = file.read_at(&mut buffer, 0).ok()?;
    let text = str::from_utf8(&buffer[..length]).ok()?;
    let parse_field = |name| text.lines().find_map(|line| line.strip_prefix(name))?.parse().ok();
    Some(IoCounters {
        read_call_count: parse_field("syscr: ")?,
        write_call_count: parse_field("syscw: ")?,
        written_bytes: parse_field("write_bytes: ")?,
    })
}

/// Returns the total length of the `count` `iovec`s at `address` in the memory of `thread_id`.
fn sum_buffer_lengths(thread_id: ThreadId, address: u64, count: u64) -> Option<u64> {
    let mut bytes = vec![0; count.min(libc::UIO_MAXIOV as u64) as usize * size_of::<libc::iovec>()];
    let memory = fs::File::open(format!("/proc/{}/mem", thread_id.0)).ok()?;
    memory.read_exact_at(&mut bytes, address).ok()?;
    let lengths = bytes.as_chunks().0.iter().skip(1).step_by(2);
    Some(lengths.map(|word| usize::from_ne_bytes(*word) as u64).fold(0, u64::saturating_add))
}

pub(crate) fn is_sync_command(thread_id: ThreadId) -> bool {
    fs::read(format!("/proc/{}/comm", thread_id.0)).is_ok_and(|name| name == b"sync\n")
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
