//! A volume: one address space in a few sparse files, with its allocator and its cache.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use super::{Allocator, Extent, ExtentSet, MAX_FILE_COUNT, SavedAllocator};
use crate::cache::Cache;
use crate::counter::Counter;
use crate::direct_writer::RecentActivity;
use crate::disk::{Disk, DiskFile, PAGE_BYTES, write_ranges};
use crate::log::Log;
use crate::reader::IoMode;
use crate::{IoPriority, Result, StoreError};

const PAGE: u64 = PAGE_BYTES as u64;
/// Punching excludes all reads of the file, for about 0.2 ms for each MiB.
const MAX_PUNCH_BYTES: u64 = 8 << 20;
/// Further refused punches wait for the extent's reuse or for the next start.
const MAX_REFUSED_PUNCH_COUNT: usize = 16384;

fn build_path(name: &str, file_number: usize) -> String {
    format!("{name}.{file_number}")
}

/// Creates the volume `name` for a store that has no log. The caller syncs the directory.
pub(crate) fn create_first_file(disk: &dyn Disk, name: &str) -> Result<()> {
    let path = build_path(name, 0);
    match disk.open_file(&path).and_then(|file| file.get_length()) {
        Ok(0) => Ok(()),
        Ok(_) => Err(StoreError::Corrupt("the log file is missing")),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            Ok(disk.create_file(&path).map(drop)?)
        }
        Err(error) => Err(error.into()),
    }
}

/// Returns the whole pages within `extent`.
fn find_whole_pages(extent: Extent) -> Option<Extent> {
    Extent::from_bounds(extent.address.next_multiple_of(PAGE), extent.get_end() / PAGE * PAGE)
}

pub(crate) struct Volume<V> {
    disk: Arc<dyn Disk>,
    name: &'static str,
    file_bytes: u64,
    files: RwLock<Vec<Arc<dyn DiskFile>>>,
    /// Serializes syncs and the creation of files. Linux reports a writeback error to only one of
    /// several concurrent syncs of a descriptor.
    sync_lock: Mutex<()>,
    pub allocator: Mutex<Allocator>,
    pub punch_deferred: Notify,
    /// The extents whose punch has failed for lack of space.
    refused_punches: Mutex<ExtentSet>,
    pub cache: Cache<V>,
    pub written_bytes: Counter,
    pub foreground_reads: RecentActivity,
}

impl<V: Clone> Volume<V> {
    pub fn open(
        disk: &Arc<dyn Disk>,
        name: &'static str,
        file_bytes: u64,
        cache: Cache<V>,
    ) -> Result<Self> {
        let mut files = Vec::new();
        while files.len() < MAX_FILE_COUNT as usize {
            match disk.open_data_file(&build_path(name, files.len())) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => break,
                result => files.push(result?),
            }
        }
        Ok(Self {
            disk: disk.clone(),
            name,
            file_bytes,
            files: RwLock::new(files),
            sync_lock: Mutex::default(),
            allocator: Mutex::new(Allocator::new(file_bytes)),
            punch_deferred: Notify::new(),
            refused_punches: Mutex::default(),
            cache,
            written_bytes: Counter::default(),
            foreground_reads: RecentActivity::default(),
        })
    }

    pub fn restore_allocator(&self, saved: SavedAllocator) -> Result<()> {
        let mut allocator = self.allocator.lock();
        allocator.restore_state(saved)?;
        if allocator.count_files().max(1) > self.files.read().len() as u64 {
            return Err(StoreError::Corrupt("a records file or a metadata file is missing"));
        }
        Ok(())
    }

    /// Returns whether an allocated address lies in a file that does not exist yet.
    pub fn lacks_file(&self) -> bool {
        let file_count = self.allocator.lock().count_files();
        file_count > self.files.read().len() as u64
    }

    /// Durably creates the files of all allocated addresses. Blocks.
    pub fn create_files(&self, log: &Log) -> Result<()> {
        let _sync_lock = self.sync_lock.lock();
        while self.lacks_file() {
            let path = build_path(self.name, self.files.read().len());
            self.disk.create_file(&path)?;
            let (file, directory) =
                (self.disk.open_data_file(&path)?, self.disk.open_directory("")?);
            log.require_success(directory.sync_names())?;
            self.files.write().push(file);
        }
        Ok(())
    }

    fn locate_address(&self, address: u64) -> io::Result<(Arc<dyn DiskFile>, u64)> {
        let file = self.files.read().get((address / self.file_bytes) as usize).cloned();
        Ok((file.ok_or(io::ErrorKind::NotFound)?, address % self.file_bytes))
    }

    pub async fn read_extent(&self, extent: Extent, mode: IoMode) -> io::Result<Bytes> {
        let (file, offset) = self.locate_address(extent.address)?;
        match mode {
            IoMode::Async(priority) => {
                if priority == IoPriority::Foreground {
                    self.foreground_reads.record_request();
                }
                self.disk.submit_read(file, offset, extent.length as usize, priority).await
            }
            IoMode::Blocking => {
                let mut buffer = vec![0; extent.length as usize];
                file.read_at(offset, &mut buffer).map(|()| buffer.into())
            }
        }
    }

    /// Makes `writes`, the addresses and bytes of disjoint extents.
    pub async fn write_extents(&self, writes: Vec<(u64, Bytes)>, mode: IoMode) -> Result<()> {
        let mut remaining = &writes[..];
        while let Some(&(address, _)) = remaining.first() {
            let (file, offset) = self.locate_address(address)?;
            let (file_start, mut ranges) = (address - offset, Vec::with_capacity(remaining.len()));
            while let [(address, bytes), rest @ ..] = remaining
                && (file_start..file_start + self.file_bytes).contains(address)
            {
                ranges.push((address - file_start, bytes.clone()));
                remaining = rest;
            }
            match mode {
                IoMode::Async(priority) => self.disk.submit_writes(file, ranges, priority).await?,
                IoMode::Blocking => write_ranges(&*file, &ranges)?,
            }
        }
        self.written_bytes.add_amount(writes.iter().map(|write| write.1.len() as u64).sum());
        Ok(())
    }

    /// Makes all completed writes durable, or stops the store. Blocks.
    pub fn sync_files(&self, log: &Log) -> Result<()> {
        let _sync_lock = self.sync_lock.lock();
        log.check_health()?;
        let files = self.files.read().clone();
        files.iter().try_for_each(|file| log.require_success(file.sync_data()))
    }

    /// Returns the whole pages of `extent`, which nobody can allocate, to the file system. Blocks.
    pub fn punch_extent(&self, extent: Extent) {
        let Some(pages) = find_whole_pages(extent) else { return };
        if let Ok((file, offset)) = self.locate_address(pages.address)
            && let Err(error) = file.punch_hole(offset, pages.length)
        {
            let mut refused = self.refused_punches.lock();
            if refused.count_extents() == 0 {
                tracing::warn!(volume = self.name, %error, "cannot return free space to the file system");
            }
            if error.kind() == io::ErrorKind::StorageFull
                && refused.count_extents() < MAX_REFUSED_PUNCH_COUNT
            {
                refused.insert_extent(pages);
            }
        }
    }

    pub fn has_refused_punches(&self) -> bool {
        self.refused_punches.lock().count_extents() > 0
    }

    /// Repeats the refused punches of extents that are still in the pool. Blocks.
    pub fn repeat_refused_punches(&self) {
        let refused = std::mem::take(&mut *self.refused_punches.lock());
        refused.list_extents().for_each(|extent| self.punch_free_pages(extent, PAGE));
    }

    /// Punches the free pages that `extent` touches, if they are part of a free extent of at least
    /// `min_free_bytes`. It includes the neighbours, which may have been too short until now. Blocks.
    pub fn punch_free_pages(&self, extent: Extent, min_free_bytes: u64) {
        let (start, end) = (extent.address / PAGE * PAGE, extent.get_end().next_multiple_of(PAGE));
        let mut allocator = self.allocator.lock();
        allocator.grow_to(end);
        let margin_bytes = if min_free_bytes > PAGE { min_free_bytes } else { 0 };
        let (start, end) = (start.saturating_sub(margin_bytes), end + margin_bytes);
        // A concurrent allocation takes the start of a free extent, so its end is looked up.
        let pages = (allocator.pool.find_containing(extent.get_end() - 1))
            .filter(|free| free.length >= min_free_bytes)
            .and_then(|free| find_whole_pages(free.intersect(Extent::from_bounds(start, end)?)?));
        let Some(pages) = pages else { return };
        // The pages leave the pool meanwhile, so that no concurrent write is punched.
        allocator.pool.remove_extent(pages);
        allocator.punching.insert_extent(pages);
        drop(allocator);
        for address in (pages.address..pages.get_end()).step_by(MAX_PUNCH_BYTES as usize) {
            self.punch_extent(Extent {
                address,
                length: MAX_PUNCH_BYTES.min(pages.get_end() - address),
            });
        }
        let mut allocator = self.allocator.lock();
        allocator.punching.remove_extent(pages);
        allocator.pool.insert_extent(pages);
    }

    /// Leaves the punch of the free `extent` to the background task, and returns whether it did.
    pub fn defer_punch(&self, extent: Extent) -> bool {
        let is_deferred = self.allocator.lock().deferred_punches.add_extent(extent);
        if is_deferred {
            self.punch_deferred.notify_one();
        }
        is_deferred
    }

    /// Punches what an earlier process wrote to addresses that are free. Blocks.
    pub fn punch_abandoned_writes(&self, min_free_bytes: u64) {
        let mut allocator = self.allocator.lock();
        let page_end = allocator.end.next_multiple_of(PAGE);
        allocator.grow_to(page_end);
        allocator.pool.list_by_length(min_free_bytes).for_each(|free| self.punch_extent(free));
        let file_count = self.files.read().len() as u64;
        for start in (0..file_count).map(|file_number| file_number * self.file_bytes) {
            let unused = Extent::from_bounds(start.max(allocator.end), start + self.file_bytes);
            unused.into_iter().for_each(|unused| self.punch_extent(unused));
        }
    }
}
