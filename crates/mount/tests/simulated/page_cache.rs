//! A kernel with dirty pages, and the setup of the tests that use it.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, FileHandle, INodeNo, LockOwner, LockType, OpenFlags, WriteFlags};
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use libc::{O_RDONLY, O_RDWR};
use parking_lot::Mutex;
use tokio::time::sleep;
use truckee_client::File;
use truckee_directory::Directories;
use truckee_mount::{InodeGuard, Kernel, LockKind, LockRequest, ProcessId, ThreadId, Volume};
use truckee_testkit::{GridOptions, run_simulation};

use crate::support::{Descriptor, Fixture};

pub const SECOND: Duration = Duration::from_secs(1);
/// How long an invalidation takes after its write-back.
pub const INVALIDATION_DURATION: Duration = Duration::from_millis(10);

/// It treats all stores as belonging to each inode, so a test maps only one file.
#[derive(Default)]
pub struct PageCache {
    volume: OnceLock<Weak<Volume>>,
    dirty_bytes: Mutex<BTreeMap<u64, (FileHandle, Bytes)>>,
    pub invalidation_count: AtomicUsize,
    /// A test holds it to delay the end of the invalidations.
    pub invalidation_lock: Arc<tokio::sync::Mutex<()>>,
    /// Each invalidation holds a clone.
    running_invalidations: Arc<()>,
    pub max_running_invalidation_count: AtomicUsize,
    /// Whether `lock_inode` fails as after a lazy unmount.
    pub is_unreachable: AtomicBool,
    /// A test holds it for a call that has several requests.
    pub inode_lock: Arc<tokio::sync::Mutex<()>>,
    /// Whether `lock_inode` fails as if it could not start its thread.
    pub is_at_thread_limit: AtomicBool,
    /// The size that the kernel keeps during a write, in which it adopts no probe.
    pub fixed_size: Mutex<Option<u64>>,
    /// The parent of each process that has one.
    pub parent_pids: Mutex<BTreeMap<u32, u32>>,
}

async fn send_pages(volume: &Volume, dirty_bytes: BTreeMap<u64, (FileHandle, Bytes)>) {
    for (offset, (handle, data)) in dirty_bytes {
        let flags = (OpenFlags(0), WriteFlags::FUSE_WRITE_CACHE);
        // Linux does not pass the error of a write-back on to an invalidation or a store.
        _ = volume.write_file(handle, offset, data, flags, ThreadId::UNMAPPED).await;
    }
}

impl PageCache {
    /// Faults in the first page of `file`, and dirties the bytes at `offset`.
    pub async fn store_bytes(&self, file: &Descriptor<'_>, offset: u64, data: &'static str) {
        file.volume.read_pages(file.handle, 0, 4096, ThreadId(1)).await.unwrap();
        self.dirty_bytes.lock().insert(offset, (file.handle, data.into()));
    }

    /// Dirties the bytes at `offset` of a cached page.
    pub fn store_cached_bytes(&self, file: &Descriptor<'_>, offset: u64, data: Bytes) {
        self.dirty_bytes.lock().insert(offset, (file.handle, data));
    }

    /// Writes the dirty pages back and keeps them cached, as the kernel does periodically.
    pub async fn write_dirty_pages(&self, volume: &Volume) {
        let dirty_bytes = std::mem::take(&mut *self.dirty_bytes.lock());
        send_pages(volume, dirty_bytes).await;
    }

    /// Linux makes a store and the last `munmap` wait for the write-back of their pages.
    pub async fn wait_for_invalidations(&self) {
        while Arc::strong_count(&self.running_invalidations) > 1 {
            sleep(INVALIDATION_DURATION).await;
        }
    }

    pub async fn write_back(&self) {
        self.invalidate_pages(INodeNo(0)).await.unwrap();
    }
}

impl Kernel for PageCache {
    fn invalidate_attributes(&self, _: INodeNo) -> io::Result<()> {
        Ok(())
    }

    fn refresh_size(&self, _: INodeNo) -> BoxFuture<'static, io::Result<Option<u64>>> {
        ready(Ok(*self.fixed_size.lock())).boxed()
    }

    fn lock_inode(&self, _: INodeNo) -> BoxFuture<'static, io::Result<InodeGuard>> {
        if self.is_at_thread_limit.load(Ordering::Relaxed) {
            return ready(Err(io::Error::from_raw_os_error(libc::EAGAIN))).boxed();
        }
        if self.is_unreachable.load(Ordering::Relaxed) {
            return ready(Err(io::ErrorKind::NotFound.into())).boxed();
        }
        self.inode_lock.clone().lock_owned().map(|guard| Ok(Box::new(guard) as InodeGuard)).boxed()
    }

    fn invalidate_pages(&self, _: INodeNo) -> BoxFuture<'static, io::Result<()>> {
        let volume = self.volume.get().and_then(Weak::upgrade).unwrap();
        self.invalidation_count.fetch_add(1, Ordering::Relaxed);
        let dirty_bytes = std::mem::take(&mut *self.dirty_bytes.lock());
        let running_count = Arc::strong_count(&self.running_invalidations);
        self.max_running_invalidation_count.fetch_max(running_count, Ordering::Relaxed);
        let invalidation = self.running_invalidations.clone();
        let invalidation_lock = self.invalidation_lock.clone();
        Box::pin(async move {
            let _invalidation = invalidation;
            send_pages(&volume, dirty_bytes).await;
            sleep(INVALIDATION_DURATION).await;
            drop(invalidation_lock.lock().await);
            Ok(())
        })
    }

    fn get_parent_pid(&self, pid: u32) -> Option<u32> {
        self.parent_pids.lock().get(&pid).copied()
    }

    fn get_process_id(&self, ThreadId(pid): ThreadId) -> ProcessId {
        ProcessId { pid, generation: 0 }
    }
}

/// Two mounts of a directory in which `file` contains "old". Only `local` has a page cache.
pub struct TwoMounts {
    pub fixture: Fixture,
    pub pages: Arc<PageCache>,
    pub local: Arc<Volume>,
    pub remote: Volume,
}

async fn start_cached_volume(fixture: &Fixture, has_pins: bool) -> (Arc<PageCache>, Arc<Volume>) {
    let pages = Arc::new(PageCache::default());
    let volume = fixture.start_configured_volume(pages.clone(), |it| it.pins_open_files = has_pins);
    let volume = Arc::new(volume.await);
    pages.volume.get_or_init(|| Arc::downgrade(&volume));
    (pages, volume)
}

pub fn run_with_page_cache(test: impl AsyncFnOnce(&TwoMounts)) {
    run_simulation(async { run_on_fixture(Fixture::start().await, test).await });
}

/// Like [`run_with_page_cache`] at feature level 0, where five whole replacements cause an eviction.
pub fn run_with_short_version_lists(test: impl AsyncFnOnce(&TwoMounts)) {
    run_simulation(async {
        let fixture =
            Fixture::start_with_options(GridOptions { feature_level: 0, ..GridOptions::default() })
                .await;
        run_on_fixture(fixture, test).await;
    });
}

async fn run_on_fixture(fixture: Fixture, test: impl AsyncFnOnce(&TwoMounts)) {
    let (pages, local) = start_cached_volume(&fixture, false).await;
    let remote = fixture.start_volume().await;
    let mounts = TwoMounts { fixture, pages, local, remote };
    mounts.create_file("file", "old").await;
    Box::pin(test(&mounts)).await;
}

impl TwoMounts {
    /// Starts a further mount that has a page cache.
    pub async fn start_volume(&self) -> (Arc<PageCache>, Arc<Volume>) {
        start_cached_volume(&self.fixture, false).await
    }

    /// Like [`Self::start_volume`], with `--pin`.
    pub async fn start_pinning_volume(&self) -> (Arc<PageCache>, Arc<Volume>) {
        start_cached_volume(&self.fixture, true).await
    }

    /// Creates `name` through the remote mount.
    pub async fn create_file(&self, name: &str, contents: &'static str) {
        let file = Descriptor::create_file(&self.remote, name, O_RDWR).await;
        file.write_bytes(0, contents).await.unwrap();
        file.close_file().await;
        file.release_file().await;
    }

    /// Opens `name` on the local mount.
    pub async fn open_file(&self, name: &str, flags: i32) -> Descriptor<'_> {
        Descriptor::open_file(&self.local, name, flags).await
    }

    pub async fn write_remotely(&self, name: &str, offset: u64, data: &'static str) {
        let file = Descriptor::open_file(&self.remote, name, O_RDWR).await;
        file.write_bytes(offset, data).await.unwrap();
        file.close_file().await;
        file.release_file().await;
    }

    pub async fn read_remotely(&self, name: &str) -> Bytes {
        let file = Descriptor::open_file(&self.remote, name, O_RDONLY).await;
        let contents = file.read_bytes(0, 4096).await;
        file.release_file().await;
        contents
    }

    /// Opens `name` through a new client of the library.
    pub async fn open_with_library(&self, name: &str) -> File {
        let client = (*self.fixture.grid.create_client()).clone();
        let directories = Directories::new(client, Default::default());
        let root = directories.open_root(&self.fixture.root).await.unwrap();
        root.open_file(&root.get_entry(name.as_bytes()).await.unwrap()).await.unwrap()
    }

    pub fn fill_disks(&self) {
        for server in self.fixture.grid.list_servers() {
            let disk = self.fixture.grid.get_disk(server);
            disk.set_capacity(disk.get_allocated_bytes());
        }
    }

    pub fn list_recovery_directories(&self) -> Vec<PathBuf> {
        let entries = self.fixture.recovery_directory.path().read_dir().unwrap();
        entries.map(|entry| entry.unwrap().path()).collect()
    }
}

/// Waits for a lock of process 1 on the byte at `owner`, or for a `flock`.
pub async fn set_lock(
    file: &Descriptor<'_>,
    (kind, owner): (LockKind, u64),
    lock_type: LockType,
) -> Result<(), Errno> {
    let mut request = LockRequest::for_whole_file(kind, LockOwner(owner), lock_type, 1);
    if kind == LockKind::Posix {
        (request.start, request.end) = (owner, owner);
    }
    let result = file.volume.set_lock(file.handle, request, true, Default::default()).await;
    result.map_err(|failure| failure.0)
}

/// Returns the result of `close`.
pub async fn try_close(file: &Descriptor<'_>) -> Result<(), Errno> {
    let result = file.volume.flush_handle(file.handle, LockOwner(0), ThreadId(1)).await;
    result.map_err(|failure| failure.0)
}
