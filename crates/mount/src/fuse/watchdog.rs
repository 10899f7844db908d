//! A child process that answers the kernel's requests while a killed mount exits.
//!
//! A notification waits uninterruptibly for the reads and write-backs of its pages. Its thread keeps
//! `/dev/fuse` open meanwhile, so after `SIGKILL` Linux would never abort those requests.

#![expect(unsafe_code, reason = "the standard library has no fork")]

use std::io::{self, PipeWriter};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::mpsc;

use rustix::process::{Pid, PidfdFlags, WaitOptions, pidfd_open, waitpid};

use crate::kernel::MAX_WRITE_BYTES;

/// The notification that queues each unanswered request again. It needs Linux 6.9, as does `PIDFD_THREAD`.
const FUSE_NOTIFY_RESEND: i32 = 7;
/// A dying thread of the mount can still take a request after that notification.
const RESEND_INTERVAL_MILLISECONDS: i32 = 100;

/// The child exits when this is dropped, or when Linux closes the mount's descriptors.
pub(crate) struct Watchdog {
    _pipe: PipeWriter,
}

impl Watchdog {
    /// Starts the child for the connection of `device`.
    pub(crate) fn start_process(device: OwnedFd) -> io::Result<Self> {
        let ((reader, writer), (sender, receiver)) = (io::pipe()?, mpsc::channel());
        // This thread ends before the child only if the mount's process is ending.
        std::thread::Builder::new().spawn(move || {
            let result = fork_child(device, reader.into());
            let pid = result.as_ref().ok().copied();
            _ = sender.send(result);
            if pid.is_some() {
                _ = rustix::io::retry_on_intr(|| waitpid(pid, WaitOptions::empty()));
            }
        })?;
        receiver.recv().map_err(io::Error::other)??;
        Ok(Self { _pipe: writer })
    }
}

/// Forks a child that watches the calling thread.
fn fork_child(device: OwnedFd, pipe: OwnedFd) -> io::Result<Pid> {
    // SAFETY: the call has no precondition.
    let thread_id = Pid::from_raw(unsafe { libc::gettid() }).expect("a thread ID is positive");
    let thread = pidfd_open(thread_id, PidfdFlags::from_bits_retain(libc::PIDFD_THREAD))?;
    // Linux refuses a buffer that cannot hold the largest write with its headers.
    let mut buffer = vec![0; MAX_WRITE_BYTES + 4096];
    // SAFETY: the child makes only system calls, so it needs no lock of another thread.
    match unsafe { libc::fork() } {
        -1 => Err(io::Error::last_os_error()),
        0 => run_child([&device, &pipe, &thread].map(AsRawFd::as_raw_fd), &mut buffer),
        pid => Ok(Pid::from_raw(pid).expect("a process ID is positive")),
    }
}

/// It must not allocate.
fn run_child(descriptors: [RawFd; 3], buffer: &mut [u8]) -> ! {
    let [device, pipe, thread] = descriptors;
    close_other_descriptors(descriptors);
    // SAFETY: `signals` is initialized before its use, and the name is a terminated string.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigfillset(&mut signals);
        libc::sigprocmask(libc::SIG_SETMASK, &signals, std::ptr::null_mut());
        // A signal to the mount's process group, or to each process with its name, must spare the child.
        libc::setsid();
        libc::prctl(libc::PR_SET_NAME, c"fuse-watchdog".as_ptr());
    }
    while !poll_or_exit(thread, pipe, -1) {}
    // SAFETY: the call takes no pointer.
    unsafe { libc::fcntl(device, libc::F_SETFL, libc::O_NONBLOCK) };
    loop {
        if !poll_or_exit(device, pipe, RESEND_INTERVAL_MILLISECONDS) {
            write_header(device, FUSE_NOTIFY_RESEND, &[0; 8]);
        }
        // SAFETY: the pointer and the length are those of `buffer`.
        if unsafe { libc::read(device, buffer.as_mut_ptr().cast(), buffer.len()) } > 0 {
            write_header(device, -libc::ENOTCONN, &buffer[8..16]);
        } else if io::Error::last_os_error().raw_os_error() == Some(libc::ENODEV) {
            exit_child();
        }
    }
}

fn close_other_descriptors(mut kept: [RawFd; 3]) {
    kept.sort_unstable();
    let mut first = 0;
    for end in kept.into_iter().chain([RawFd::MAX]) {
        if first < end {
            // SAFETY: the child never uses or drops the owners of these descriptors.
            unsafe { libc::syscall(libc::SYS_close_range, first, end - 1, 0) };
        }
        first = end.saturating_add(1);
    }
}

/// Returns whether `descriptor` is ready within `timeout` milliseconds. Exits if `pipe` has no writer.
fn poll_or_exit(descriptor: RawFd, pipe: RawFd, timeout: i32) -> bool {
    let mut entries =
        [descriptor, pipe].map(|fd| libc::pollfd { fd, events: libc::POLLIN, revents: 0 });
    // SAFETY: `entries` has two elements.
    unsafe { libc::poll(entries.as_mut_ptr(), 2, timeout) };
    if entries[1].revents != 0 {
        exit_child();
    }
    entries[0].revents != 0
}

/// Writes a `fuse_out_header` with `code`, which is a negative error or a notification.
fn write_header(device: RawFd, code: i32, request_id: &[u8]) {
    let mut header = [0; 16];
    header[..4].copy_from_slice(&16u32.to_ne_bytes());
    header[4..8].copy_from_slice(&code.to_ne_bytes());
    header[8..].copy_from_slice(request_id);
    // SAFETY: the pointer and the length are those of `header`.
    unsafe { libc::write(device, header.as_ptr().cast(), header.len()) };
}

fn exit_child() -> ! {
    // SAFETY: the call has no precondition.
    unsafe { libc::_exit(0) }
}
