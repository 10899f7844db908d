//! The production log file, which measures its own syncs.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::DiskFile;

/// The smoothed sync time moves this fraction of the way to each sample.
const SMOOTHING_DIVISOR: u32 = 8;

pub(super) struct LogFile {
    inner: Arc<dyn DiskFile>,
    inline_sync_limit: Duration,
    smoothed_sync_time: Mutex<Duration>,
}

impl LogFile {
    /// The file counts as slow until a sync has taken less than `inline_sync_limit`.
    pub fn new(inner: Arc<dyn DiskFile>, inline_sync_limit: Duration) -> Self {
        Self { inner, inline_sync_limit, smoothed_sync_time: Mutex::new(inline_sync_limit) }
    }

    fn record_sync_time(&self, sync_time: Duration) {
        let mut smoothed = self.smoothed_sync_time.lock();
        *smoothed = *smoothed - *smoothed / SMOOTHING_DIVISOR + sync_time / SMOOTHING_DIVISOR;
    }
}

impl DiskFile for LogFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.inner.write_at(offset, bytes)
    }

    fn sync_data(&self) -> io::Result<()> {
        let start_time = Instant::now();
        self.inner.sync_data().inspect(|()| self.record_sync_time(start_time.elapsed()))
    }

    fn is_sync_fast(&self) -> bool {
        *self.smoothed_sync_time.lock() < self.inline_sync_limit
    }

    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        self.inner.punch_hole(offset, length)
    }

    fn preallocate_zeros(&self, length: u64) -> io::Result<()> {
        self.inner.preallocate_zeros(length)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn get_allocated_bytes(&self) -> io::Result<u64> {
        self.inner.get_allocated_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, FileSystemDisk};

    #[test]
    fn one_slow_sync_moves_commits_off_the_event_loop_until_syncs_are_fast_again() {
        let directory = tempfile::tempdir().unwrap();
        let inner = FileSystemDisk::open(directory.path()).unwrap().create_file("log").unwrap();
        let file = LogFile::new(inner, Duration::from_millis(1));
        assert!(!file.is_sync_fast());
        file.record_sync_time(Duration::from_micros(100));
        assert!(file.is_sync_fast());
        file.record_sync_time(Duration::from_millis(20));
        assert!(!file.is_sync_fast());
        (0..20).for_each(|_| file.record_sync_time(Duration::from_micros(100)));
        assert!(file.is_sync_fast());
    }
}
