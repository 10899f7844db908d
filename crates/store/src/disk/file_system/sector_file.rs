//! The log and the data files, which are read and written in whole sectors.

use std::fs::{File, OpenOptions};
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::io::{self, IoSliceMut};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{Advice, AtFlags, StatxFlags, fadvise, statx};
use rustix::io::{ReadWriteFlags, preadv2};

use super::kernel::{write_back_range, write_concurrently};
use crate::disk::AlignedBuffer;
use crate::disk::unreadable_pages::write_with_repair;
use crate::disk::{DiskFile, PAGE_BYTES, SECTOR_BYTES};

/// A file of at least this length grows by multiples of it.
const GROWTH_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FileRole {
    Log,
    Data,
}

pub(super) struct SectorFile {
    pub reader: File,
    pub writer: File,
    is_direct: bool,
    /// A lower bound on the file's length.
    known_length: AtomicU64,
    growth_lock: Mutex<()>,
    /// Keeps the directory locked while a request is in flight.
    _locked_directory: Arc<File>,
}

/// Returns false for tmpfs, for disks with 4 KiB logical sectors, and before Linux 6.1. Also for
/// blocks over `PAGE_BYTES`, of which growth and hole punching would zero a part in the page cache.
fn supports_direct_sectors(path: &Path) -> bool {
    statx(rustix::fs::CWD, path, AtFlags::empty(), StatxFlags::DIOALIGN).is_ok_and(|status| {
        [status.stx_dio_offset_align, status.stx_dio_mem_align]
            .iter()
            .all(|alignment| (1..=SECTOR_BYTES as u32).contains(alignment))
            && status.stx_blksize as usize <= PAGE_BYTES
    })
}

/// Extends a data file to a whole page, which direct writes need and buffered ones do not leave.
/// Returns false if the file system has no space for that.
fn align_length(path: &Path) -> io::Result<bool> {
    let file = OpenOptions::new().write(true).open(path)?;
    let length = file.get_length()?;
    if length.is_multiple_of(PAGE_BYTES as u64) {
        return Ok(true);
    }
    match file.set_len(length.next_multiple_of(PAGE_BYTES as u64)) {
        Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => Ok(false),
        // The sync cleans the page before any direct write.
        result => result.and_then(|()| file.sync_data()).map(|()| true),
    }
}

impl SectorFile {
    pub fn open(path: &Path, role: FileRole, locked_directory: Arc<File>) -> io::Result<Self> {
        let is_direct =
            supports_direct_sectors(path) && (role == FileRole::Log || align_length(path)?);
        let flags = if is_direct { libc::O_DIRECT } else { 0 };
        let reader = OpenOptions::new().read(true).custom_flags(flags).open(path)?;
        let writer = OpenOptions::new().write(true).custom_flags(flags).open(path)?;
        // Updating the access time can wait for the journal. Only the file's owner may disable it.
        let flags = rustix::fs::fcntl_getfl(&reader)? | rustix::fs::OFlags::NOATIME;
        let _ = rustix::fs::fcntl_setfl(&reader, flags);
        // Readahead uses large folios, of which one bad sector makes every page unreadable.
        fadvise(&reader, 0, None, Advice::Random)?;
        Ok(Self {
            known_length: AtomicU64::new(writer.get_length()?),
            reader,
            writer,
            is_direct,
            growth_lock: Mutex::default(),
            _locked_directory: locked_directory,
        })
    }

    /// Returns whether the page cache has filled all of `buffer`. It does not wait for the device.
    pub fn try_read_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        let length = buffer.len();
        !self.is_direct
            && preadv2(&self.reader, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT)
                == Ok(length)
    }

    /// Blocks.
    pub fn read_sectors(&self, offset: u64, buffer: &mut AlignedBuffer) -> io::Result<()> {
        DiskFile::read_at(&self.reader, offset, buffer)
    }

    /// Extends the file with a hole. A direct write past the end would lock out all other requests
    /// for the file until the device has completed it.
    ///
    /// The length is always a multiple of the page size. Extending a file that ends inside a page
    /// dirties that page in the cache, and its write-back can undo a concurrent direct write.
    fn grow_file(&self, end: u64) -> io::Result<()> {
        if !self.is_direct || end <= self.known_length.load(Ordering::Acquire) {
            return Ok(());
        }
        let _growth_lock = self.growth_lock.lock();
        let mut length = self.get_length()?;
        if length < end {
            let step_bytes = if end < GROWTH_BYTES { PAGE_BYTES as u64 } else { GROWTH_BYTES };
            length = end.next_multiple_of(step_bytes);
            self.writer.set_len(length)?;
        }
        self.known_length.store(length, Ordering::Release);
        Ok(())
    }

    /// `buffer` is aligned.
    fn write_sectors(&self, offset: u64, buffer: &[u8]) -> io::Result<()> {
        self.grow_file(offset + buffer.len() as u64)?;
        write_with_repair(self, offset, buffer.len(), || self.writer.write_all_at(buffer, offset))
    }

    /// Makes `writes`, whose bytes are aligned. It leaves no dirty page, so that the next sync does not
    /// flood the device queue. Blocks.
    pub fn write_to_device(&self, writes: &[(u64, Bytes)], has_io_uring: bool) -> io::Result<()> {
        let ends = writes.iter().map(|(offset, bytes)| offset + bytes.len() as u64);
        let end = ends.max().unwrap_or(0);
        self.grow_file(end)?;
        // After a failure, the blocking calls repeat the writes and report the cause.
        if self.is_direct
            && has_io_uring
            && writes.len() > 1
            && write_concurrently(&self.writer, writes)
        {
            return Ok(());
        }
        writes.iter().try_for_each(|(offset, bytes)| self.write_sectors(*offset, bytes))?;
        if self.is_direct {
            return Ok(());
        }
        let start = writes.iter().map(|write| write.0).min().unwrap_or(end);
        // Linux reports a writeback error once to each descriptor, and `writer` must still see it.
        write_back_range(&self.reader, start, (end - start) as usize)
    }

    /// Blocks.
    pub fn write_and_sync(&self, offset: u64, buffer: &AlignedBuffer) -> io::Result<()> {
        self.write_sectors(offset, buffer)?;
        self.writer.sync_data()
    }
}

impl DiskFile for SectorFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut aligned = AlignedBuffer::from_zeros(buffer.len());
        self.read_sectors(offset, &mut aligned).map(|()| buffer.copy_from_slice(&aligned))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if AlignedBuffer::is_aligned(bytes) {
            return self.write_sectors(offset, bytes);
        }
        self.write_sectors(offset, &AlignedBuffer::from_slice(bytes))
    }

    fn sync_data(&self) -> io::Result<()> {
        self.writer.sync_data()
    }

    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        self.writer.punch_hole(offset, length)
    }

    fn get_times(&self) -> Option<crate::FileTimes> {
        self.writer.get_times()
    }

    fn resize_allocation(&self, length: u64) -> io::Result<()> {
        self.writer.resize_allocation(length)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.writer.get_length()
    }

    fn get_allocated_bytes(&self) -> io::Result<u64> {
        self.writer.get_allocated_bytes()
    }
}
