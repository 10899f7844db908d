//! Blocking access to an open file or directory.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::fs::{FallocateFlags, fallocate};

use super::STAT_BLOCK_BYTES;
use crate::disk::{DiskDirectory, DiskFile, FileTimes, PAGE_BYTES};

impl DiskDirectory for File {
    fn sync_names(&self) -> io::Result<()> {
        self.sync_all()
    }
}

impl DiskFile for File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut filled = 0;
        while filled < buffer.len() {
            match FileExt::read_at(self, &mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        buffer[filled..].fill(0);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync_data(&self) -> io::Result<()> {
        File::sync_data(self)
    }

    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        // fallocate rejects an empty range and one that ends past the largest file size.
        let end = self.get_length()?.next_multiple_of(PAGE_BYTES as u64);
        let length = length.min(end.saturating_sub(offset));
        if length > 0 {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            fallocate(self, flags, offset, length)?;
        }
        Ok(())
    }

    fn get_times(&self) -> Option<FileTimes> {
        let metadata = self.metadata().ok()?;
        let (seconds, nanoseconds) =
            (metadata.ctime().try_into().ok()?, metadata.ctime_nsec() as u32);
        Some(FileTimes {
            creation_time: metadata.created().ok(),
            modification_time: metadata.modified().ok()?,
            change_time: UNIX_EPOCH + Duration::new(seconds, nanoseconds),
        })
    }

    fn set_modification_time(&self, time: SystemTime) -> io::Result<()> {
        self.set_modified(time)
    }

    fn resize_allocation(&self, length: u64) -> io::Result<()> {
        self.set_len(length)?;
        if length > 0 {
            fallocate(self, FallocateFlags::empty(), 0, length)?;
        }
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn get_allocated_bytes(&self) -> io::Result<u64> {
        Ok(self.metadata()?.blocks() * STAT_BLOCK_BYTES)
    }
}
