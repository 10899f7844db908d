//! A deterministic in-memory disk that can lose power, rot, fill up and fail a sync.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

use super::memory_file::FileContent;
use super::unreadable_pages::write_with_repair;
use super::{
    DirectoryEntry, Disk, DiskDirectory, DiskFile, DiskSpace, IoPriority, PAGE_BYTES, submit_job,
    write_ranges,
};

const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;

/// What a power loss does to changes that were not synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PowerLoss {
    /// Every change is lost.
    DropUnsynced,
    /// Every change survives.
    KeepUnsynced,
    /// Each sector, file length and directory change survives with probability one half.
    TearUnsynced,
}

/// Totals since the disk was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskCounters {
    /// Bytes passed to `read_at`.
    pub read_bytes: u64,
    /// Bytes passed to `write_at`.
    pub written_bytes: u64,
    /// File and directory syncs.
    pub sync_count: u64,
    /// Operations that change or sync the disk.
    pub operation_count: u64,
}

/// Splits a path into its directory and its name.
fn split_path(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

/// One atomic change to a directory.
#[derive(Clone)]
struct NameChange {
    removed: Option<String>,
    added: Option<(String, u64)>,
}

impl NameChange {
    fn apply_to(&self, names: &mut BTreeMap<String, u64>) {
        if let Some(path) = &self.removed {
            names.remove(path);
        }
        names.extend(self.added.clone());
    }

    fn is_in_directory(&self, directory: &str) -> bool {
        let path = self.removed.as_ref().or(self.added.as_ref().map(|(path, _)| path));
        path.is_some_and(|path| split_path(path).0 == directory)
    }
}

/// The whole content of a [`MemoryDisk`], synced and unsynced. Snapshots share unchanged pages.
#[derive(Clone, Default)]
pub struct DiskSnapshot {
    files: BTreeMap<u64, FileContent>,
    /// Directories are durable as soon as they are created.
    directories: BTreeSet<String>,
    names: BTreeMap<String, u64>,
    synced_names: BTreeMap<String, u64>,
    unsynced_changes: Vec<NameChange>,
    next_inode: u64,
    /// The space of the files in `names`.
    allocated_bytes: u64,
}

impl DiskSnapshot {
    fn change_names(&mut self, change: NameChange) {
        change.apply_to(&mut self.names);
        self.unsynced_changes.push(change);
        self.recount_space();
    }

    fn recount_space(&mut self) {
        let sizes = self.names.values().map(|inode| self.files[inode].get_allocated_bytes());
        self.allocated_bytes = sizes.sum();
    }

    fn drop_unnamed_files(&mut self) {
        let added = self.unsynced_changes.iter().flat_map(|change| &change.added);
        let named = self.names.values().chain(self.synced_names.values());
        let inodes: BTreeSet<u64> = named.chain(added.map(|(_, inode)| inode)).copied().collect();
        self.files.retain(|inode, _| inodes.contains(inode));
    }
}

struct DiskState {
    content: DiskSnapshot,
    random: ChaCha8Rng,
    /// Files opened in an earlier epoch fail, so a store cannot outlive a power loss.
    epoch: u64,
    capacity_bytes: u64,
    file_limit: usize,
    refuses_punches: bool,
    max_delay: Duration,
    read_latency: Duration,
    write_interval: Duration,
    /// When the last write completes, if `write_interval` is set.
    write_end_time: Option<Instant>,
    remaining_operation_count: Option<u64>,
    remaining_sync_count: Option<u64>,
    remaining_open_count: Option<u64>,
    counters: DiskCounters,
    /// The syncs of each inode.
    sync_counts: BTreeMap<u64, u64>,
}

impl DiskState {
    fn begin_operation(&mut self) -> io::Result<()> {
        match &mut self.remaining_operation_count {
            Some(0) => return Err(io::Error::other("the simulated disk has no power")),
            Some(count) => *count -= 1,
            None => {}
        }
        self.counters.operation_count += 1;
        Ok(())
    }

    fn begin_open(&mut self) -> io::Result<()> {
        if let Some(count) = &mut self.remaining_open_count {
            *count = count.checked_sub(1).ok_or(rustix::io::Errno::MFILE)?;
        }
        Ok(())
    }

    fn begin_sync(&mut self) -> io::Result<()> {
        self.counters.sync_count += 1;
        let fails = self.remaining_sync_count == Some(0);
        self.remaining_sync_count =
            self.remaining_sync_count.and_then(|count| count.checked_sub(1));
        if fails { Err(io::Error::other("simulated sync failure")) } else { Ok(()) }
    }

    fn allocate_space(&mut self, byte_count: u64) -> io::Result<()> {
        if byte_count > self.capacity_bytes.saturating_sub(self.content.allocated_bytes) {
            return Err(ErrorKind::StorageFull.into());
        }
        self.content.allocated_bytes += byte_count;
        Ok(())
    }

    fn get_file(&mut self, inode: u64) -> &mut FileContent {
        self.content.files.entry(inode).or_default()
    }

    fn find_inode(&self, path: &str) -> io::Result<u64> {
        self.content.names.get(path).copied().ok_or_else(|| ErrorKind::NotFound.into())
    }
}

/// A seeded disk in memory. Clones are handles to the same disk. Jobs run inline.
///
/// Drop the `Store` and its `run` future before calling [`MemoryDisk::lose_power`] or
/// [`MemoryDisk::restore_snapshot`]. Dropping them alone simulates a killed process.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

impl MemoryDisk {
    /// Creates an empty disk of 1 TiB whose random choices follow from `seed`.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(DiskState {
            content: DiskSnapshot::default(),
            random: ChaCha8Rng::seed_from_u64(seed),
            epoch: 0,
            capacity_bytes: DEFAULT_CAPACITY_BYTES,
            file_limit: usize::MAX,
            refuses_punches: false,
            max_delay: Duration::ZERO,
            read_latency: Duration::ZERO,
            write_interval: Duration::ZERO,
            write_end_time: None,
            remaining_operation_count: None,
            remaining_sync_count: None,
            remaining_open_count: None,
            counters: DiskCounters::default(),
            sync_counts: BTreeMap::new(),
        })))
    }

    /// Cuts and restores the power. Open files become unusable and scheduled faults are cancelled.
    pub fn lose_power(&self, mode: PowerLoss) {
        let state = &mut *self.0.lock();
        let mut keeps_change = || match mode {
            PowerLoss::DropUnsynced => false,
            PowerLoss::KeepUnsynced => true,
            PowerLoss::TearUnsynced => state.random.random(),
        };
        let content = &mut state.content;
        for change in std::mem::take(&mut content.unsynced_changes) {
            if keeps_change() {
                change.apply_to(&mut content.synced_names);
            }
        }
        content.names = content.synced_names.clone();
        content.drop_unnamed_files();
        content.files.values_mut().for_each(|file| file.lose_power(&mut keeps_change));
        content.recount_space();
        state.epoch += 1;
        state.remaining_open_count = None;
        state.remaining_operation_count = None;
        state.remaining_sync_count = None;
    }

    /// Fails every change and sync after the next `operation_count`, until the next power loss or
    /// [`MemoryDisk::cancel_faults`]. This places a crash in the middle of a job.
    pub fn halt_after(&self, operation_count: u64) {
        self.0.lock().remaining_operation_count = Some(operation_count);
    }

    /// Fails one sync, after `sync_count` more have succeeded. Its pages stay readable but are
    /// never written.
    pub fn fail_sync_after(&self, sync_count: u64) {
        self.0.lock().remaining_sync_count = Some(sync_count);
    }

    /// Fails with `EMFILE` every open of a file or directory after the next `open_count`.
    pub fn exhaust_descriptors_after(&self, open_count: u64) {
        self.0.lock().remaining_open_count = Some(open_count);
    }

    /// Sets whether punching a hole fails with `ENOSPC`, as it can on a full XFS.
    pub fn set_punch_refusal(&self, refuses_punches: bool) {
        self.0.lock().refuses_punches = refuses_punches;
    }

    /// Cancels all scheduled faults.
    pub fn cancel_faults(&self) {
        let mut state = self.0.lock();
        state.remaining_open_count = None;
        state.remaining_operation_count = None;
        state.remaining_sync_count = None;
    }

    /// Sets the size of the disk. It may be less than the allocated space.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Makes creating a file fail once `file_limit` exist, as on a file system without free inodes.
    pub fn set_file_limit(&self, file_limit: usize) {
        self.0.lock().file_limit = file_limit;
    }

    /// Delays each job by a random time of at most `max_delay`.
    pub fn set_max_delay(&self, max_delay: Duration) {
        self.0.lock().max_delay = max_delay;
    }

    /// Adds `read_latency` to the delay of each read that does not block its caller.
    pub fn set_read_latency(&self, read_latency: Duration) {
        self.0.lock().read_latency = read_latency;
    }

    /// Completes one submitted write of records or metadata in each `write_interval`.
    pub fn set_write_interval(&self, write_interval: Duration) {
        self.0.lock().write_interval = write_interval;
    }

    /// Returns the path of every file, in ascending order.
    pub fn list_paths(&self) -> Vec<String> {
        self.0.lock().content.names.keys().cloned().collect()
    }

    /// Flips one bit of the byte at `offset`. Returns false if that page was never written.
    pub fn corrupt_byte(&self, path: &str, offset: u64) -> bool {
        let mut state = self.0.lock();
        state.find_inode(path).is_ok_and(|inode| state.get_file(inode).corrupt_byte(offset))
    }

    /// Fails with `EIO` every read of the page that contains `offset`, until it is overwritten.
    pub fn mark_unreadable(&self, path: &str, offset: u64) {
        let mut state = self.0.lock();
        let inode = state.find_inode(path).expect("the file exists");
        state.get_file(inode).unreadable_pages.insert(offset / PAGE_BYTES as u64);
    }

    /// Fails with `EIO` the next `read_count` reads of the file, whose content stays intact.
    pub fn fail_reads(&self, path: &str, read_count: u64) {
        let mut state = self.0.lock();
        let inode = state.find_inode(path).expect("the file exists");
        state.get_file(inode).failing_read_count = read_count;
    }

    /// Flips one bit in a random written page of the files whose path `selects_path` accepts.
    ///
    /// Returns the path and offset. Records are in the file `records.0`.
    pub fn corrupt_random_byte(
        &self,
        selects_path: impl Fn(&str) -> bool,
    ) -> Option<(String, u64)> {
        let state = &mut *self.0.lock();
        let content = &state.content;
        let pages: Vec<_> = (content.names.iter())
            .filter(|(path, _)| selects_path(path))
            .flat_map(|name| content.files[name.1].list_pages().map(move |index| (name, index)))
            .collect();
        let ((path, &inode), index) =
            *pages.get(state.random.random_range(0..pages.len().max(1)))?;
        let start = index * PAGE_BYTES as u64;
        let end = content.files[&inode].length.clamp(start + 1, start + PAGE_BYTES as u64);
        let (path, offset) = (path.clone(), state.random.random_range(start..end));
        state.get_file(inode).corrupt_byte(offset);
        Some((path, offset))
    }

    /// Returns the disk's content.
    pub fn take_snapshot(&self) -> DiskSnapshot {
        self.0.lock().content.clone()
    }

    /// Replaces the disk's content; a default snapshot wipes it. Open files become unusable.
    pub fn restore_snapshot(&self, snapshot: &DiskSnapshot) {
        let mut state = self.0.lock();
        state.content = snapshot.clone();
        state.epoch += 1;
    }

    /// Returns the I/O totals.
    pub fn get_counters(&self) -> DiskCounters {
        self.0.lock().counters
    }

    /// Returns the number of syncs of the file at `path`.
    pub fn count_file_syncs(&self, path: &str) -> u64 {
        let state = self.0.lock();
        state
            .find_inode(path)
            .ok()
            .and_then(|inode| state.sync_counts.get(&inode))
            .copied()
            .unwrap_or(0)
    }

    /// Returns the space that all files occupy.
    pub fn get_allocated_bytes(&self) -> u64 {
        self.0.lock().content.allocated_bytes
    }

    fn begin_operation(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        Ok(state)
    }
}

impl Disk for MemoryDisk {
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = self.0.lock();
        state.begin_open()?;
        let inode = state.find_inode(path)?;
        Ok(Arc::new(MemoryFile { disk: self.clone(), inode, epoch: state.epoch }))
    }

    fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = self.begin_operation()?;
        state.begin_open()?;
        if state.content.names.len() >= state.file_limit {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let inode = state.content.next_inode;
        state.content.next_inode += 1;
        state.content.files.insert(inode, FileContent::default());
        state.content.change_names(NameChange { removed: None, added: Some((path.into(), inode)) });
        Ok(Arc::new(MemoryFile { disk: self.clone(), inode, epoch: state.epoch }))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        let change = NameChange { removed: Some(path.into()), added: None };
        let content = &mut self.begin_operation()?.content;
        content.directories.remove(path);
        content.change_names(change);
        Ok(())
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        let added = Some((destination.into(), state.find_inode(source)?));
        state.content.change_names(NameChange { removed: Some(source.into()), added });
        Ok(())
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.begin_operation()?.content.directories.insert(path.into());
        Ok(())
    }

    fn list_directory(&self, directory: &str) -> io::Result<Vec<DirectoryEntry>> {
        let content = &self.0.lock().content;
        let get_size = |inode| content.files[inode].get_allocated_bytes();
        let files = content.names.iter().map(|(path, inode)| (path, get_size(inode)));
        let mut entries: Vec<_> = (files.chain(content.directories.iter().map(|path| (path, 0))))
            .map(|(path, allocated_bytes)| (split_path(path), allocated_bytes))
            .filter(|((parent, _), _)| *parent == directory)
            .map(|((_, name), allocated_bytes)| DirectoryEntry {
                name: name.into(),
                allocated_bytes,
            })
            .collect();
        entries.sort_by(|first, second| first.name.cmp(&second.name));
        Ok(entries)
    }

    fn open_directory(&self, path: &str) -> io::Result<Arc<dyn DiskDirectory>> {
        self.0.lock().begin_open()?;
        Ok(Arc::new(MemoryDirectory { disk: self.clone(), path: path.into() }))
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        let state = self.0.lock();
        let free_bytes = state.capacity_bytes.saturating_sub(state.content.allocated_bytes);
        Ok(DiskSpace { capacity_bytes: state.capacity_bytes, free_bytes })
    }

    fn generate_salt(&self) -> u64 {
        self.0.lock().random.random()
    }

    fn submit_read(
        &self,
        file: Arc<dyn DiskFile>,
        offset: u64,
        length: usize,
        _priority: IoPriority,
    ) -> BoxFuture<'static, io::Result<Bytes>> {
        let read_latency = self.0.lock().read_latency;
        let read = submit_job(self, move || {
            let mut buffer = vec![0; length];
            file.read_at(offset, &mut buffer).map(|()| buffer.into())
        });
        Box::pin(async move {
            if !read_latency.is_zero() {
                tokio::time::sleep(read_latency).await;
            }
            read.await
        })
    }

    fn submit_writes(
        &self,
        file: Arc<dyn DiskFile>,
        writes: Vec<(u64, Bytes)>,
        _priority: IoPriority,
    ) -> BoxFuture<'static, io::Result<()>> {
        let capacity = self.wait_for_write_capacity(writes.len());
        let write = submit_job(self, move || write_ranges(&*file, &writes));
        Box::pin(async move {
            capacity.await;
            write.await
        })
    }

    fn wait_for_write_capacity(&self, write_count: usize) -> BoxFuture<'static, ()> {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let end_time = state.write_end_time.unwrap_or(now).max(now)
            + state.write_interval * write_count as u32;
        state.write_end_time = Some(end_time);
        Box::pin(async move {
            if end_time > now {
                tokio::time::sleep_until(end_time).await;
            }
        })
    }

    fn run_cached(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        Box::pin(async move { job() })
    }

    fn run_blocking(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        let mut state = self.0.lock();
        let max_delay_us = state.max_delay.as_micros() as u64;
        let delay = Duration::from_micros(state.random.random_range(0..=max_delay_us));
        Box::pin(async move {
            if delay.is_zero() {
                tokio::task::yield_now().await;
            } else {
                tokio::time::sleep(delay).await;
            }
            job();
        })
    }
}

struct MemoryDirectory {
    disk: MemoryDisk,
    path: String,
}

impl DiskDirectory for MemoryDirectory {
    fn sync_names(&self) -> io::Result<()> {
        let mut state = self.disk.begin_operation()?;
        state.begin_sync()?;
        let content = &mut state.content;
        for change in
            content.unsynced_changes.extract_if(.., |change| change.is_in_directory(&self.path))
        {
            change.apply_to(&mut content.synced_names);
        }
        content.drop_unnamed_files();
        Ok(())
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: u64,
    epoch: u64,
}

impl MemoryFile {
    fn lock_disk(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let state = self.disk.0.lock();
        if state.epoch != self.epoch {
            return Err(io::Error::other("the file was opened before a simulated power loss"));
        }
        Ok(state)
    }

    fn begin_operation(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.lock_disk()?;
        state.begin_operation()?;
        Ok(state)
    }
}

impl DiskFile for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.lock_disk()?;
        state.counters.read_bytes += buffer.len() as u64;
        let file = state.get_file(self.inode);
        if file.failing_read_count > 0 {
            file.failing_read_count -= 1;
            return Err(rustix::io::Errno::IO.into());
        }
        file.check_access(offset, buffer.len(), false)?;
        file.read_bytes(offset, buffer);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        write_with_repair(self, offset, bytes.len(), || {
            let mut state = self.begin_operation()?;
            state.get_file(self.inode).check_access(offset, bytes.len(), true)?;
            let growth = state.get_file(self.inode).compute_growth(offset, bytes.len());
            state.allocate_space(growth)?;
            state.counters.written_bytes += bytes.len() as u64;
            state.get_file(self.inode).write_bytes(offset, bytes);
            Ok(())
        })
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        *state.sync_counts.entry(self.inode).or_default() += 1;
        let result = state.begin_sync();
        match result {
            Ok(()) => state.get_file(self.inode).sync_pages(),
            Err(_) => state.get_file(self.inode).fail_sync(),
        }
        result
    }

    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        if state.refuses_punches {
            return Err(ErrorKind::StorageFull.into());
        }
        state.get_file(self.inode).punch_hole(offset, length);
        state.content.recount_space();
        Ok(())
    }

    fn resize_allocation(&self, length: u64) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        let old_bytes = state.get_file(self.inode).get_allocated_bytes();
        state.allocate_space(length.saturating_sub(old_bytes))?;
        state.get_file(self.inode).preallocate_zeros(length);
        state.content.recount_space();
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.lock_disk()?.get_file(self.inode).length)
    }

    fn get_allocated_bytes(&self) -> io::Result<u64> {
        Ok(self.lock_disk()?.get_file(self.inode).get_allocated_bytes())
    }
}
