//! Runs loads and stores on blocking threads, so that a slow or failed disk costs only bounded time.

use std::io;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, timeout};
use truckee_format::{Encoding, Hash, NodeId};
use truckee_protocol::ProvenRange;

use crate::partial_range::Additions;
use crate::records::{compute_slot_bytes, has_sampled_slot, read_runs, write_run};
use crate::space::{MIN_EXTENT_BYTES, SpaceLimit};
use crate::sparse_file::SparseFile;
use crate::tree::{BranchReader, write_branches};
use crate::{PartialRange, RangeId};

/// The subdirectory with all files. Another layout gets another name.
const LAYOUT_NAME: &str = "ranges-1";
const TREE_ARRAY: &str = "tree";
const RECORD_ARRAY: &str = "records";

const MAX_CONCURRENT_LOADS: usize = 16;
const MAX_CONCURRENT_STORES: usize = 4;
/// The memory of the stores that have not finished. Further ones are dropped.
const MAX_PENDING_BYTES: u32 = 128 << 20;
/// A load that takes longer is a miss.
const LOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// How long loads are skipped after a timeout, and stores after an error.
const SUSPENSION_DURATION: Duration = Duration::from_secs(10);

/// The branches from this level up are also kept in memory, about 5 MiB of them.
const MIN_MEMORY_LEVEL: u8 = 7;
const MAX_MEMORY_BRANCHES: NonZero<usize> = NonZero::new(32_768).unwrap();

/// The threads and the health of loads, or of stores.
struct DiskQueue {
    threads: Arc<Semaphore>,
    /// The end of the last suspension, unless an operation has succeeded since.
    resume_time: Mutex<Option<Instant>>,
}

impl DiskQueue {
    fn new(thread_count: usize) -> Self {
        Self { threads: Arc::new(Semaphore::new(thread_count)), resume_time: Mutex::default() }
    }

    fn is_suspended(&self) -> bool {
        self.resume_time.lock().is_some_and(|time| Instant::now() < time)
    }

    /// Records the outcome of an operation, and returns whether it is the first of a series of failures.
    fn record_outcome(&self, has_failed: bool) -> bool {
        let (mut resume_time, now) = (self.resume_time.lock(), Instant::now());
        resume_time.take_if(|time| !has_failed && *time <= now);
        has_failed && resume_time.replace(now + SUSPENSION_DURATION).is_none()
    }

    /// Returns `None` if the runtime is shutting down.
    async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let permit = self.threads.clone().acquire_owned().await;
        let task = spawn_blocking(move || {
            let _permit = permit;
            job()
        });
        task.await.ok()
    }
}

/// One process's handle to a cache directory. Its methods need a tokio runtime.
pub struct DiskCache {
    directory: PathBuf,
    space: SpaceLimit,
    loads: DiskQueue,
    stores: DiskQueue,
    pending_bytes: Arc<Semaphore>,
    /// Children by their parent's hash. Readers of two versions overwrite each other's path on the disk.
    upper_branches: Mutex<LruCache<Hash, [Hash; 2]>>,
    dropped_store_count: AtomicU64,
}

impl DiskCache {
    /// Opens or creates the cache in `directory`. Without `capacity_bytes`, it follows the last size
    /// that any process has given.
    pub fn open(directory: &Path, capacity_bytes: Option<u64>) -> io::Result<Arc<Self>> {
        let directory = std::path::absolute(directory)?.join(LAYOUT_NAME);
        Ok(Arc::new(Self {
            space: SpaceLimit::open(directory.clone(), capacity_bytes)?,
            directory,
            loads: DiskQueue::new(MAX_CONCURRENT_LOADS),
            stores: DiskQueue::new(MAX_CONCURRENT_STORES),
            pending_bytes: Arc::new(Semaphore::new(MAX_PENDING_BYTES as usize)),
            upper_branches: Mutex::new(LruCache::new(MAX_MEMORY_BRANCHES)),
            dropped_store_count: AtomicU64::default(),
        }))
    }

    /// Returns the size limit.
    pub fn get_capacity_bytes(&self) -> u64 {
        self.space.get_capacity_bytes()
    }

    /// Returns the disk space that data can take before the cache evicts a part of it. It blocks.
    pub fn measure_usable_bytes(&self) -> io::Result<u64> {
        self.space.measure_usable_bytes()
    }

    /// Evicts about `needed_bytes` for another use of the file system `device`, if the cache is on it.
    /// Returns the freed bytes. It blocks.
    pub fn free_device_space(&self, device: u64, needed_bytes: u64) -> io::Result<u64> {
        self.space.free_device_space(device, needed_bytes)
    }

    /// Returns the most disk space that `segment_count` consecutive segments and their proof take.
    pub fn estimate_stored_bytes(encoding: &Encoding, segment_count: u64) -> u64 {
        let segment_bytes = compute_slot_bytes(encoding) + size_of::<[Hash; 2]>();
        segment_count * segment_bytes as u64 + 2 * MIN_EXTENT_BYTES
    }

    /// Returns the number of ranges that were not stored, because the disk was slow, full or failing.
    pub fn count_dropped_stores(&self) -> u64 {
        self.dropped_store_count.load(Ordering::Relaxed)
    }

    fn open_array(&self, id: &RangeId, array_name: &str, is_writable: bool) -> SparseFile {
        SparseFile::new(&self.directory, &id.file_id, array_name, is_writable)
    }

    async fn run_load<T: Send + 'static>(
        self: &Arc<Self>,
        load: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Option<T> {
        let cache = (!self.loads.is_suspended()).then(|| self.clone())?;
        let result = timeout(LOAD_TIMEOUT, self.loads.run_job(move || load(&cache))).await;
        if self.loads.record_outcome(result.is_err()) {
            let directory = self.directory.display();
            tracing::warn!(%directory, timeout = ?LOAD_TIMEOUT, "a read of the disk cache timed out");
        }
        result.ok()?
    }

    /// Returns whether the cache probably has a part of the range, in some version.
    pub async fn probe_range(self: &Arc<Self>, id: RangeId) -> bool {
        let probe = move |cache: &Self| {
            has_sampled_slot(cache.open_array(&id, RECORD_ARRAY, false), &id.encoding, id.range)
        };
        self.run_load(probe).await == Some(true)
    }

    /// Returns whether the disk has the whole range, at the latest after the pending stores.
    pub async fn contains_range(self: &Arc<Self>, id: RangeId) -> bool {
        if self.load_range(id).await.list_gaps().is_empty() {
            return true;
        }
        self.flush_stores().await;
        self.load_range(id).await.list_gaps().is_empty()
    }

    /// Returns what the cache has of the range.
    pub async fn load_range(self: &Arc<Self>, id: RangeId) -> PartialRange {
        self.run_load(move |cache| cache.read_range(id))
            .await
            .unwrap_or_else(|| PartialRange::new(id))
    }

    fn read_range(&self, id: RangeId) -> PartialRange {
        let mut partial = PartialRange::new(id);
        let mut branches = BranchReader::new(self.open_array(&id, TREE_ARRAY, false));
        partial.add_subtree(NodeId::ROOT, id.tree_root, &mut |node, hash| {
            let children = branches.find_children(node, hash);
            children.or_else(|| self.upper_branches.lock().get(&hash).copied())
        });
        for run in read_runs(self.open_array(&id, RECORD_ARRAY, false), &id.encoding, id.range) {
            partial.add_stored_run(run);
        }
        partial
    }

    /// Like [`Self::store_additions`], for the verified `piece` that `id` names.
    pub fn store_piece(
        self: &Arc<Self>,
        id: RangeId,
        piece: &ProvenRange,
    ) -> Option<JoinHandle<()>> {
        let mut partial = PartialRange::new(id);
        partial.add_verified_piece(piece);
        self.store_additions(&mut partial)
    }

    /// Starts a task that stores what `partial` has gained since its load. It never waits for the disk.
    pub fn store_additions(self: &Arc<Self>, partial: &mut PartialRange) -> Option<JoinHandle<()>> {
        let (id, additions) = (partial.id, std::mem::take(&mut partial.additions));
        if additions.branches.is_empty() {
            return None;
        }
        for branch in additions.branches.values().filter(|it| it.level >= MIN_MEMORY_LEVEL) {
            self.upper_branches.lock().put(branch.hash, branch.children);
        }
        let segment_count = additions.runs.iter().map(|run| run.segments.count_segments()).sum();
        let byte_count = Self::estimate_stored_bytes(&id.encoding, segment_count);
        let permit = self.pending_bytes.clone().try_acquire_many_owned(byte_count as u32);
        let Some(permit) = permit.ok().filter(|_| !self.stores.is_suspended()) else {
            self.dropped_store_count.fetch_add(1, Ordering::Relaxed);
            return None;
        };
        let (cache, writer) = (self.clone(), self.clone());
        let write =
            move || writer.space.run_write(byte_count, || writer.write_range(&id, &additions));
        Some(tokio::spawn(async move {
            let error = cache.stores.run_job(write).await.and_then(Result::err);
            cache.dropped_store_count.fetch_add(error.is_some().into(), Ordering::Relaxed);
            if cache.stores.record_outcome(error.is_some())
                && let Some(error) = error
            {
                let directory = cache.directory.display();
                tracing::warn!(%directory, %error, "cannot write to the disk cache");
            }
            drop(permit);
        }))
    }

    fn write_range(&self, id: &RangeId, additions: &Additions) -> io::Result<()> {
        let mut records = self.open_array(id, RECORD_ARRAY, true);
        additions.runs.iter().try_for_each(|run| write_run(&mut records, &id.encoding, run))?;
        write_branches(self.open_array(id, TREE_ARRAY, true), &additions.branches)
    }

    /// Waits until three quarters of the memory for stores are free.
    pub async fn wait_for_store_capacity(&self) {
        self.wait_for_free_bytes(MAX_PENDING_BYTES / 4 * 3).await;
    }

    /// Waits until all stores have finished.
    pub async fn flush_stores(&self) {
        self.wait_for_free_bytes(MAX_PENDING_BYTES).await;
    }

    /// It polls, because a waiter in the semaphore's queue would make new stores fail.
    async fn wait_for_free_bytes(&self, byte_count: u32) {
        while self.pending_bytes.available_permits() < byte_count as usize {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }
}
