//! The production log file, which bypasses the page cache and measures its own syncs.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use io_uring::{IoUring, opcode, types};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, OFlags, StatxFlags, statx};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::{DiskFile, PAGE_BYTES, SECTOR_BYTES};

/// The smoothed sync time moves this fraction of the way to each sample.
const SMOOTHING_DIVISOR: u32 = 8;

/// How the log reaches the disk. journal/threading-model.md compares the methods.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, strum::EnumString)]
#[strum(serialize_all = "kebab-case")]
pub enum LogWriteMethod {
    /// `pwrite` into the page cache, then `fdatasync`.
    #[default]
    Buffered,
    /// `pwrite` with `O_DIRECT`, then `fdatasync`.
    Direct,
    /// One io_uring write with `O_DIRECT` and `RWF_DSYNC`.
    IoUring,
}

/// Settings of the log file.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogFileOptions {
    /// How batches are written.
    pub write_method: LogWriteMethod,
    /// Small batches are committed on the event loop while syncs take less than this.
    pub inline_sync_limit: Duration,
}

pub(super) struct LogFile {
    buffered: Arc<dyn DiskFile>,
    direct: Option<Arc<File>>,
    ring: Option<Arc<tokio::sync::Mutex<AsyncFd<IoUring>>>>,
    inline_sync_limit: Duration,
    smoothed_sync_time: Mutex<Duration>,
}

/// Copies `bytes` to a page boundary. Returns the buffer and the index of the copy in it.
fn copy_aligned(bytes: &[u8]) -> (Vec<u8>, usize) {
    let mut buffer = Vec::<u8>::with_capacity(bytes.len() + PAGE_BYTES);
    let start = buffer.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
    buffer.resize(start, 0);
    buffer.extend_from_slice(bytes);
    (buffer, start)
}

#[allow(unsafe_code)]
fn open_ring() -> io::Result<AsyncFd<IoUring>> {
    // SAFETY: an `IoUring` owns its descriptor and never replaces it.
    Ok(unsafe { AsyncFd::register_with_interest(IoUring::new(2)?, Interest::READABLE) }?)
}

impl LogFile {
    pub fn open(
        path: &Path,
        buffered: Arc<dyn DiskFile>,
        options: LogFileOptions,
    ) -> io::Result<Self> {
        let alignment = statx(rustix::fs::CWD, path, AtFlags::empty(), StatxFlags::DIOALIGN)?
            .stx_dio_offset_align as usize;
        let is_direct = options.write_method != LogWriteMethod::Buffered
            && (1..=SECTOR_BYTES).contains(&alignment);
        let flags = OFlags::DIRECT.bits().cast_signed();
        let open_direct = || OpenOptions::new().write(true).custom_flags(flags).open(path);
        let ring = (options.write_method == LogWriteMethod::IoUring).then(open_ring).transpose()?;
        Ok(Self {
            buffered,
            direct: is_direct.then(open_direct).transpose()?.map(Arc::new),
            ring: ring.map(|ring| Arc::new(ring.into())),
            inline_sync_limit: options.inline_sync_limit,
            smoothed_sync_time: Mutex::new(options.inline_sync_limit),
        })
    }
}

impl DiskFile for LogFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.buffered.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match &self.direct {
            Some(file) if (offset as usize | bytes.len()).is_multiple_of(SECTOR_BYTES) => {
                let (buffer, start) = copy_aligned(bytes);
                file.write_all_at(&buffer[start..], offset)
            }
            _ => self.buffered.write_at(offset, bytes),
        }
    }

    fn sync_data(&self) -> io::Result<()> {
        let start_time = Instant::now();
        self.buffered.sync_data()?;
        let mut smoothed = self.smoothed_sync_time.lock();
        *smoothed =
            (*smoothed * (SMOOTHING_DIVISOR - 1) + start_time.elapsed()) / SMOOTHING_DIVISOR;
        Ok(())
    }

    fn is_sync_fast(&self) -> bool {
        *self.smoothed_sync_time.lock() < self.inline_sync_limit
    }

    fn is_write_buffered(&self) -> bool {
        self.direct.is_none()
    }

    #[allow(unsafe_code)]
    fn submit_synced_write(
        &self,
        offset: u64,
        bytes: &[u8],
    ) -> Option<BoxFuture<'static, io::Result<()>>> {
        let (file, ring) = self.direct.clone().zip(self.ring.clone())?;
        let (buffer, start) = copy_aligned(bytes);
        Some(Box::pin(async move {
            // If this future is dropped, the buffer leaks, because the kernel may still read it.
            let buffer = std::mem::ManuallyDrop::new(buffer);
            let (descriptor, bytes) = (types::Fd(file.as_raw_fd()), &buffer[start..]);
            let byte_count = bytes.len();
            let write = opcode::Write::new(descriptor, bytes.as_ptr(), byte_count as u32)
                .offset(offset)
                .rw_flags(rustix::io::ReadWriteFlags::DSYNC.bits() as _)
                .build();
            let mut ring = ring.lock().await;
            // SAFETY: the buffer is freed only after the completion.
            unsafe { ring.get_mut().submission().push(&write) }.map_err(io::Error::other)?;
            ring.get_mut().submit()?;
            let result = loop {
                if let Some(completion) = ring.get_mut().completion().next() {
                    break completion.result();
                }
                ring.readable_mut().await?.clear_ready();
            };
            drop(std::mem::ManuallyDrop::into_inner(buffer));
            match usize::try_from(result) {
                Ok(count) if count == byte_count => Ok(()),
                Ok(_) => Err(io::ErrorKind::WriteZero.into()),
                Err(_) => Err(io::Error::from_raw_os_error(-result)),
            }
        }))
    }

    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        self.buffered.punch_hole(offset, length)
    }

    fn preallocate_zeros(&self, length: u64) -> io::Result<()> {
        self.buffered.preallocate_zeros(length)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.buffered.get_length()
    }

    fn get_allocated_bytes(&self) -> io::Result<u64> {
        self.buffered.get_allocated_bytes()
    }
}
