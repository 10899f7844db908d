//! Writes into pages that have an unreadable sector.
//!
//! The page cache reads a page before it overwrites a part of it. So one bad sector fails every read
//! and every partial write of its page, until the whole page is overwritten.

use std::io;

use parking_lot::Mutex;

use super::{DiskFile, PAGE_BYTES, SECTOR_BYTES};
use crate::error::is_data_loss;

/// Keeps one repair from zeroing a page that another has just repaired and written.
static REPAIR_LOCK: Mutex<()> = Mutex::new(());

/// Sectors past the end of the file always read as zeros, so they do not count.
fn is_page_unreadable(file: &dyn DiskFile, page_offset: u64) -> io::Result<bool> {
    let end = file.get_length()?.min(page_offset + PAGE_BYTES as u64);
    let is_unreadable = |offset| {
        file.read_at(offset, &mut [0; SECTOR_BYTES]).is_err_and(|error| is_data_loss(&error))
    };
    Ok(page_offset < end && (page_offset..end).step_by(SECTOR_BYTES).all(is_unreadable))
}

/// Calls `write`, which writes `length` bytes at `offset` of `file` and does not sync. If it fails with
/// `EIO`, this zeroes its first and last page where none of their sectors is readable, and calls it
/// again. Checksums and hashes then report the rest of such a page as damaged. Blocks.
pub(super) fn write_with_repair(
    file: &dyn DiskFile,
    offset: u64,
    length: usize,
    write: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    match write() {
        Err(error) if is_data_loss(&error) => {}
        result => return result,
    }
    for bound in [offset, offset + length as u64] {
        let page_offset = bound - bound % PAGE_BYTES as u64;
        if page_offset < bound {
            let _repair_lock = REPAIR_LOCK.lock();
            if is_page_unreadable(file, page_offset)? {
                tracing::warn!(page_offset, "overwriting an unreadable page");
                file.write_at(page_offset, &[0; PAGE_BYTES])?;
            }
        }
    }
    write()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, MemoryDisk};

    #[test]
    fn write_zeroes_only_the_unreadable_page() {
        let disk = MemoryDisk::new(1);
        let file = disk.create_file("file").unwrap();
        file.write_at(0, &[1; 2 * PAGE_BYTES]).unwrap();
        disk.mark_unreadable("file", 7000);
        let mut bytes = [0; 2 * PAGE_BYTES];
        assert!(file.read_at(0, &mut bytes).is_err());
        file.write_at(3584, &[2; 1024]).unwrap();
        file.read_at(0, &mut bytes).unwrap();
        assert!(bytes[..] == [&[1; 3584][..], &[2; 1024], &[0; 3584]].concat());
    }
}
