//! A sparse byte array that is stored as extent files, which are the units of eviction.

use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use data_encoding::HEXLOWER;
use rustix::fs::OFlags;
use truckee_format::{FileId, hash_record};

const EXTENT_BYTES: u64 = 4 << 20;
/// Only files with this extension are counted and evicted.
pub(crate) const EXTENT_EXTENSION: &str = "extent";
/// A read renews an extent's modification time, which orders evictions, if it is older than this.
const TOUCH_INTERVAL: Duration = Duration::from_secs(10);

/// Creates `directory` and its parents for this user alone.
pub(crate) fn create_private_directory(directory: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)
}

/// Opens `path` without following a link or waiting for a FIFO. With `is_writable`, it creates the file,
/// and also its directory if the user has deleted that.
pub(crate) fn open_cache_file(path: &Path, is_writable: bool) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(is_writable).create(is_writable).mode(0o600);
    options.custom_flags((OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed());
    match (options.open(path), path.parent()) {
        (Err(error), Some(directory)) if is_writable && error.kind() == ErrorKind::NotFound => {
            create_private_directory(directory)?;
            options.open(path)
        }
        (result, _) => result,
    }
}

fn touch_extent(file: &File) -> io::Result<()> {
    let is_recent = file.metadata()?.modified()?.elapsed().is_ok_and(|age| age < TOUCH_INTERVAL);
    if is_recent { Ok(()) } else { file.set_modified(SystemTime::now()) }
}

fn clip_to_extent(offset: u64, length: usize) -> usize {
    length.min((EXTENT_BYTES - offset % EXTENT_BYTES) as usize)
}

/// One array of one grid file.
pub(crate) struct SparseFile {
    path_prefix: PathBuf,
    is_writable: bool,
    /// The last used extent and its index.
    open_extent: Option<(u64, File)>,
}

impl SparseFile {
    /// Refers to the array `array_name` of `file_id`. The path does not reveal `file_id`.
    pub(crate) fn new(
        directory: &Path,
        file_id: &FileId,
        array_name: &str,
        is_writable: bool,
    ) -> Self {
        let digest = hash_record("disk-cache", &(file_id, array_name));
        let path_prefix = directory.join(HEXLOWER.encode(&digest.0[..16]));
        Self { path_prefix, is_writable, open_extent: None }
    }

    fn open_extent(&mut self, offset: u64) -> io::Result<&File> {
        let index = offset / EXTENT_BYTES;
        let extent = match self.open_extent.take() {
            Some(extent) if extent.0 == index => extent,
            _ => {
                let path = self.path_prefix.with_extension(format!("{index}.{EXTENT_EXTENSION}"));
                let file = open_cache_file(&path, self.is_writable)?;
                // XFS keeps the space that it preallocates for a file that grows in several opens.
                if self.is_writable && file.metadata()?.len() < EXTENT_BYTES {
                    file.set_len(EXTENT_BYTES)?;
                }
                // A read-only cache is still useful.
                let _ = touch_extent(&file);
                (index, file)
            }
        };
        Ok(&self.open_extent.insert(extent).1)
    }

    /// Returns `length` bytes from `offset`, with zeros for those that are absent or unreadable.
    pub(crate) fn read_bytes(&mut self, mut offset: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        let mut remainder = &mut bytes[..];
        while !remainder.is_empty() {
            let (part, rest) = remainder.split_at_mut(clip_to_extent(offset, remainder.len()));
            let _ = self.open_extent(offset).and_then(|it| it.read_at(part, offset % EXTENT_BYTES));
            (offset, remainder) = (offset + part.len() as u64, rest);
        }
        bytes
    }

    pub(crate) fn write_bytes(&mut self, mut offset: u64, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let (part, rest) = bytes.split_at(clip_to_extent(offset, bytes.len()));
            self.open_extent(offset)?.write_all_at(part, offset % EXTENT_BYTES)?;
            (offset, bytes) = (offset + part.len() as u64, rest);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_write_extends_an_extent() {
        let directory = tempfile::tempdir().unwrap();
        let file_id = FileId(truckee_format::PublicKey([1; 32]));
        SparseFile::new(directory.path(), &file_id, "records", true).write_bytes(0, b"1").unwrap();
        let extent = std::fs::read_dir(&directory).unwrap().next().unwrap().unwrap();
        assert_eq!(extent.metadata().unwrap().len(), EXTENT_BYTES);
    }
}
