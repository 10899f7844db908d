//! Safe interfaces to io_uring and `sync_file_range`. All unsafe code of the store is here.

#![expect(unsafe_code, reason = "the kernel uses a request's buffer after the submission returns")]

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use io_uring::squeue::Flags;
use io_uring::{IoUring, opcode, types};
use slab::Slab;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::sector_file::SectorFile;
use crate::disk::AlignedBuffer;

/// More than the scheduler admits.
const RING_ENTRY_COUNT: u32 = 256;
const WRITE_RING_ENTRY_COUNT: u32 = 64;
/// The delay before a failed wait for writes is repeated.
const RETRY_DELAY: Duration = Duration::from_millis(1);
/// If a commit's write completes before its submission returns, the submitting thread also waits for
/// the flush. Once that has taken this long, a kernel worker starts the next [`OFFLOADED_COMMIT_COUNT`]
/// commits. Doing so always costs 7 to 10% of the CPU of a lone edit: see journal/commit-isolation.md.
const MAX_SUBMISSION_TIME: Duration = Duration::from_millis(1);
const OFFLOADED_COMMIT_COUNT: u32 = 2048;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Operation {
    Read,
    DurableWrite,
}

pub(super) struct Request {
    pub operation: Operation,
    pub file: Arc<SectorFile>,
    pub offset: u64,
    pub buffer: AlignedBuffer,
}

/// An io_uring that owns each request, and a `T` for it, until the kernel has completed it.
pub(super) struct Ring<T> {
    ring: IoUring,
    in_flight: Slab<(Request, T)>,
    /// Whether the next submission starts a commit on this thread.
    has_inline_commit: bool,
    /// The number of further commits that a kernel worker starts.
    offloaded_commit_count: u32,
}

impl<T> Ring<T> {
    /// Creates a ring that is readable while it has completions. It needs Linux 5.19.
    pub fn create_registered() -> io::Result<AsyncFd<Self>> {
        let ring = IoUring::builder().setup_coop_taskrun().build(RING_ENTRY_COUNT)?;
        let ring = Self {
            ring,
            in_flight: Slab::new(),
            has_inline_commit: false,
            offloaded_commit_count: 0,
        };
        // SAFETY: a `Ring` owns one descriptor until it is dropped, and its driver never replaces it.
        Ok(unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?)
    }

    pub fn is_full(&self) -> bool {
        self.in_flight.len() == RING_ENTRY_COUNT as usize
    }

    /// Queues `request` for `submit_requests`. The ring must not be full.
    pub fn push_request(&mut self, request: Request, attachment: T) {
        let key = self.in_flight.insert((request, attachment));
        let Request { operation, file, offset, buffer } = &mut self.in_flight[key].0;
        let (pointer, length) = (buffer.as_mut_ptr(), buffer.len() as u32);
        let [reader, writer] = [&file.reader, &file.writer].map(|file| types::Fd(file.as_raw_fd()));
        let write = opcode::Write::new(writer, pointer, length).offset(*offset);
        let entry = match operation {
            Operation::Read => opcode::Read::new(reader, pointer, length).offset(*offset).build(),
            Operation::DurableWrite => {
                let flags =
                    if self.offloaded_commit_count > 0 { Flags::ASYNC } else { Flags::empty() };
                self.offloaded_commit_count = self.offloaded_commit_count.saturating_sub(1);
                self.has_inline_commit |= flags.is_empty();
                write.rw_flags(libc::RWF_DSYNC).build().flags(flags)
            }
        };
        // SAFETY: `in_flight` owns the descriptor and the heap buffer, and nothing accesses or drops
        // them until `pop_completion` has seen this entry's completion. `drop` waits for that too.
        let result = unsafe { self.ring.submission().push(&entry.user_data(key as u64)) };
        result.expect("the submission queue has an entry for each request in flight");
    }

    /// Starts queued requests without waiting for them. Returns whether the kernel took them all.
    pub fn submit_requests(&mut self) -> io::Result<bool> {
        if !self.ring.submission().is_empty() {
            let start_time = std::mem::take(&mut self.has_inline_commit).then(Instant::now);
            ignore_transient_error(self.ring.submit())?;
            if start_time.is_some_and(|time| time.elapsed() > MAX_SUBMISSION_TIME) {
                self.offloaded_commit_count = OFFLOADED_COMMIT_COUNT;
            }
        }
        Ok(self.ring.submission().is_empty())
    }

    /// Returns a completed request and the number of bytes that it transferred.
    pub fn pop_completion(&mut self) -> Option<(Request, T, io::Result<usize>)> {
        let entry = self.ring.completion().next()?;
        let (request, attachment) = self.in_flight.remove(entry.user_data() as usize);
        let result = usize::try_from(entry.result());
        Some((
            request,
            attachment,
            result.map_err(|_| io::Error::from_raw_os_error(-entry.result())),
        ))
    }
}

fn ignore_transient_error(result: io::Result<usize>) -> io::Result<()> {
    match result.as_ref().map_err(io::Error::raw_os_error) {
        Err(Some(libc::EINTR | libc::EAGAIN | libc::EBUSY)) => Ok(()),
        _ => result.map(drop),
    }
}

impl<T> AsRawFd for Ring<T> {
    fn as_raw_fd(&self) -> RawFd {
        self.ring.as_raw_fd()
    }
}

impl<T> Drop for Ring<T> {
    fn drop(&mut self) {
        while !self.in_flight.is_empty() {
            if self.pop_completion().is_none()
                && ignore_transient_error(self.ring.submit_and_wait(1)).is_err()
            {
                // The kernel may still use the buffers.
                std::mem::forget(std::mem::take(&mut self.in_flight));
            }
        }
    }
}

thread_local! {
    /// The ring of `write_concurrently`. It has no request between two calls.
    static WRITE_RING: Cell<Option<IoUring>> = const { Cell::new(None) };
}

/// Submits `writes` together and waits for them. Returns whether all have succeeded whole.
///
/// It needs Linux 6.1, which wakes the thread only for the last completion.
pub(super) fn write_concurrently(file: &File, writes: &[(u64, Bytes)]) -> bool {
    let create_ring = || {
        IoUring::builder()
            .setup_single_issuer()
            .setup_defer_taskrun()
            .build(WRITE_RING_ENTRY_COUNT)
            .ok()
    };
    let Some(mut ring) = WRITE_RING.take().or_else(create_ring) else { return false };
    for (offset, bytes) in writes {
        let write =
            opcode::Write::new(types::Fd(file.as_raw_fd()), bytes.as_ptr(), bytes.len() as u32);
        let entry = write.offset(*offset).build().user_data(bytes.len() as u64);
        // SAFETY: `writes` and `file` are borrowed until this function returns. It does so only when
        // every submitted entry has completed, and it drops a ring that has unsubmitted ones.
        if unsafe { ring.submission().push(&entry) }.is_err() {
            return false;
        }
    }
    let mut completed_count = 0;
    let mut succeeded_count = 0;
    while completed_count < writes.len() {
        let result = ring.submit_and_wait(writes.len() - completed_count);
        for entry in ring.completion() {
            completed_count += 1;
            succeeded_count += usize::from(u64::try_from(entry.result()) == Ok(entry.user_data()));
        }
        if result.is_err() {
            if completed_count + ring.submission().len() == writes.len() {
                return false;
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }
    WRITE_RING.set(Some(ring));
    succeeded_count == writes.len()
}

/// Writes the dirty pages of a range to the device and waits for them. It makes nothing durable.
pub(super) fn write_back_range(file: &File, offset: u64, length: usize) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call takes no pointer, and `file` keeps the descriptor open.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), offset as i64, length as i64, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
