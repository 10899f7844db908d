//! The file that holds disk space for checkpoints, so that no other program can take it.
//!
//! Even a checkpoint that frees a deleted share must first write new blocks.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::disk::{Disk, DiskFile};

const RESERVE_PATH: &str = "reserve";

pub(crate) struct ReserveFile {
    /// `None` until the file exists.
    file: Mutex<Option<Arc<dyn DiskFile>>>,
    allocated_bytes: AtomicU64,
}

impl ReserveFile {
    pub fn open(disk: &dyn Disk) -> Self {
        let file = disk.open_file(RESERVE_PATH).ok();
        let measure_file = |file: &Arc<dyn DiskFile>| {
            Some(file.get_allocated_bytes().ok()?.min(file.get_length().ok()?))
        };
        let allocated_bytes = file.as_ref().and_then(measure_file).unwrap_or(0).into();
        Self { file: Mutex::new(file), allocated_bytes }
    }

    pub fn get_allocated_bytes(&self) -> u64 {
        self.allocated_bytes.load(Ordering::Relaxed)
    }

    /// Makes the file occupy `length` bytes. The store works without it, so an error is only logged.
    /// Blocks.
    pub fn set_length(&self, disk: &dyn Disk, length: u64) {
        if let Err(error) = self.resize_file(disk, length) {
            tracing::debug!(%error, length, "cannot resize the reserve file");
        }
    }

    fn resize_file(&self, disk: &dyn Disk, length: u64) -> io::Result<()> {
        let mut opened = self.file.lock();
        let file = opened.clone().map_or_else(|| disk.create_file(RESERVE_PATH), Ok)?;
        let result = opened.insert(file.clone()).resize_allocation(length);
        self.allocated_bytes.store(file.get_allocated_bytes()?.min(length), Ordering::Relaxed);
        result
    }
}
