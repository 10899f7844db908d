//! Keeps a directory that several processes write within its size and the disk's free space.
//!
//! A locked file holds an upper bound of the used bytes. A process raises it before it writes. If that
//! would pass the limit, the process measures the extents, and deletes the least recently used.

use std::fs;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::sparse_file::{EXTENT_EXTENSION, open_cache_file};

/// The size of a cache directory for which none was ever given.
pub const DEFAULT_DISK_CACHE_BYTES: u64 = 10 << 30;

const SIZE_FILE_NAME: &str = "size";
const USAGE_FILE_NAME: &str = "usage";
/// The cache leaves a tenth of its file system free, up to this much.
const MAX_FREE_RESERVE_BYTES: u64 = 10 << 30;
/// A process reserves 1/64 of the capacity ahead, up to this much.
const MAX_BATCH_BYTES: u64 = 16 << 20;
/// An extent counts as at least this, which bounds the number of files.
pub(crate) const MIN_EXTENT_BYTES: u64 = 32 << 10;

#[derive(Default)]
struct Reservations {
    /// Counted in the usage file, and not yet given to a write.
    unused_bytes: u64,
    /// Given to the writes in progress.
    active_bytes: u64,
    /// The usage file may be stale after a power loss, so each process measures once.
    has_measured: bool,
}

pub(crate) struct SpaceLimit {
    directory: PathBuf,
    capacity_bytes: AtomicU64,
    /// Whether this process was given no size, so that the size file decides.
    follows_size_file: bool,
    reservations: Mutex<Reservations>,
}

impl SpaceLimit {
    pub(crate) fn open(directory: PathBuf, capacity_bytes: Option<u64>) -> io::Result<Self> {
        let size_file = open_cache_file(&directory.join(SIZE_FILE_NAME), true)?;
        if let Some(byte_count) = capacity_bytes {
            // A full disk must not prevent the start.
            let _ = size_file.write_at(format!("{byte_count:20}\n").as_bytes(), 0);
        }
        let limit = Self {
            directory,
            capacity_bytes: capacity_bytes.unwrap_or(DEFAULT_DISK_CACHE_BYTES).into(),
            follows_size_file: capacity_bytes.is_none(),
            reservations: Mutex::default(),
        };
        limit.reload_capacity();
        Ok(limit)
    }

    /// A damaged size file changes nothing.
    fn reload_capacity(&self) {
        if self.follows_size_file
            && let Ok(file) = open_cache_file(&self.directory.join(SIZE_FILE_NAME), false)
            && let Ok(text) = io::read_to_string(file.take(20))
            && let Ok(byte_count) = text.trim().parse()
        {
            self.capacity_bytes.store(byte_count, Ordering::Relaxed);
        }
    }

    pub(crate) fn get_capacity_bytes(&self) -> u64 {
        self.capacity_bytes.load(Ordering::Relaxed)
    }

    /// Frees space for `byte_count` bytes, and calls `write`.
    pub(crate) fn run_write(
        &self,
        byte_count: u64,
        write: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let mut reservations = self.reservations.lock();
        if reservations.unused_bytes < byte_count || !reservations.has_measured {
            let batch_bytes = byte_count + MAX_BATCH_BYTES.min(self.get_capacity_bytes() / 64);
            self.reserve_batch(&mut reservations, batch_bytes)?;
        }
        reservations.unused_bytes -= byte_count;
        reservations.active_bytes += byte_count;
        drop(reservations);
        let result = write();
        self.reservations.lock().active_bytes -= byte_count;
        result
    }

    fn reserve_batch(&self, reservations: &mut Reservations, batch_bytes: u64) -> io::Result<()> {
        let usage_file = open_cache_file(&self.directory.join(USAGE_FILE_NAME), true)?;
        usage_file.lock()?;
        self.reload_capacity();
        // The count is followed by its complement, so that damage causes a measurement.
        let mut words = [[0; 8]; 2];
        usage_file.read_at(words.as_flattened_mut(), 0)?;
        let [mut used_bytes, complement] = words.map(u64::from_le_bytes);
        if !reservations.has_measured
            || used_bytes != !complement
            || used_bytes.saturating_add(batch_bytes) > self.compute_limit(used_bytes)?
        {
            let active_bytes = reservations.active_bytes;
            used_bytes = self.evict_extents(batch_bytes + active_bytes)? + active_bytes;
            reservations.has_measured = true;
        }
        let limit_bytes = self.compute_limit(used_bytes)?;
        let has_space = used_bytes + batch_bytes <= limit_bytes;
        reservations.unused_bytes = if has_space { batch_bytes } else { 0 };
        used_bytes += reservations.unused_bytes;
        usage_file
            .write_all_at([used_bytes, !used_bytes].map(u64::to_le_bytes).as_flattened(), 0)?;
        has_space.then_some(()).ok_or_else(|| {
            let message =
                format!("its size and the free disk space allow only {limit_bytes} bytes");
            io::Error::new(ErrorKind::StorageFull, message)
        })
    }

    /// Returns the most bytes for a cache that now has `used_bytes`.
    fn compute_limit(&self, used_bytes: u64) -> io::Result<u64> {
        let status = rustix::fs::statvfs(&self.directory)?;
        let [total_bytes, free_bytes] =
            [status.f_blocks, status.f_bavail].map(|count| count.saturating_mul(status.f_frsize));
        let reserve_bytes = MAX_FREE_RESERVE_BYTES.min(total_bytes / 10);
        let usable_bytes = used_bytes.saturating_add(free_bytes).saturating_sub(reserve_bytes);
        Ok(self.get_capacity_bytes().min(usable_bytes))
    }

    /// Returns the extents, the least recently used first, with their sizes.
    fn list_extents(&self) -> io::Result<Vec<(PathBuf, u64)>> {
        let mut extents = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            let name = entry.file_name();
            if Path::new(&name).extension().is_some_and(|it| it == EXTENT_EXTENSION)
                && let Ok(metadata) = entry.metadata()
            {
                let byte_count = MIN_EXTENT_BYTES.max(metadata.blocks() * 512);
                extents.push((metadata.modified()?, (name.into(), byte_count)));
            }
        }
        extents.sort_unstable();
        Ok(extents.into_iter().map(|(_, extent)| extent).collect())
    }

    /// Returns what an eviction leaves of the limit. The rest makes measurements rare.
    fn compute_target(&self, used_bytes: u64) -> io::Result<u64> {
        Ok(self.compute_limit(used_bytes)? / 10 * 9)
    }

    /// Returns how many of the most recently used bytes survive an eviction.
    pub(crate) fn measure_usable_bytes(&self) -> io::Result<u64> {
        self.compute_target(self.list_extents()?.iter().map(|(_, byte_count)| byte_count).sum())
    }

    /// Deletes about `needed_bytes` of extents if they are on `device`, and returns their size.
    pub(crate) fn free_device_space(&self, device: u64, needed_bytes: u64) -> io::Result<u64> {
        let mut freed_bytes = 0;
        if self.directory.metadata()?.dev() == device {
            for (name, byte_count) in self.list_extents()? {
                if freed_bytes < needed_bytes && fs::remove_file(self.directory.join(name)).is_ok()
                {
                    freed_bytes += byte_count;
                }
            }
        }
        Ok(freed_bytes)
    }

    /// Deletes extents unless `needed_bytes` more fit, and returns the size of the others.
    fn evict_extents(&self, needed_bytes: u64) -> io::Result<u64> {
        let extents = self.list_extents()?;
        let mut used_bytes = extents.iter().map(|(_, byte_count)| byte_count).sum();
        let target_bytes = self.compute_target(used_bytes)?.saturating_sub(needed_bytes);
        for (name, byte_count) in extents {
            if used_bytes > target_bytes && fs::remove_file(self.directory.join(name)).is_ok() {
                used_bytes -= byte_count;
            }
        }
        Ok(used_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_process_without_a_size_follows_a_later_one() {
        let directory = tempfile::tempdir().unwrap();
        let [fixed, following, _later] = [Some(1 << 20), None, Some(8 << 20)]
            .map(|size| SpaceLimit::open(directory.path().into(), size).unwrap());
        assert!(fixed.run_write(2 << 20, || Ok(())).is_err());
        following.run_write(2 << 20, || Ok(())).unwrap();
    }
}
