//! The boundary between the store and a file system.

mod buffer;
mod file_system;
#[cfg(feature = "memory-disk")]
mod memory;
#[cfg(feature = "memory-disk")]
mod memory_file;
mod unreadable_pages;

use std::any::Any;
use std::io;
use std::sync::Arc;
use std::time::SystemTime;

pub(crate) use buffer::AlignedBuffer;
use bytes::Bytes;
pub use file_system::FileSystemDisk;
use futures::future::BoxFuture;
#[cfg(feature = "memory-disk")]
pub use memory::{DiskCounters, DiskSnapshot, MemoryDisk, PowerLoss};

/// The unit that a power loss keeps or drops whole.
pub(crate) const SECTOR_BYTES: usize = truckee_format::Encoding::SECTOR_BYTES;
/// The unit of allocation.
pub(crate) const PAGE_BYTES: usize = 4096;

/// One name in a directory.
#[derive(Clone, Debug)]
pub struct DirectoryEntry {
    /// The name, without its directory.
    pub name: String,
    /// The disk space that the file occupies.
    pub allocated_bytes: u64,
}

/// The size of a file system.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    /// The total size.
    pub capacity_bytes: u64,
    /// The space that this process can still allocate.
    pub free_bytes: u64,
}

/// The class of a disk request, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum IoPriority {
    /// A client waits for the request.
    Foreground,
    /// Large writes and repair.
    Bulk,
    /// Checkpoints and scrubbing.
    Background,
}

/// A directory tree. Paths are relative and use `/`; the top directory is the empty path.
///
/// A created, removed or renamed name is durable only after [`DiskDirectory::sync_names`].
pub trait Disk: Send + Sync + 'static {
    /// Opens an existing file for reading and writing.
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Opens an existing file for small writes that are each synced at once.
    fn open_log_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_file(path)
    }
    /// Opens an existing file for random reads and writes of whole sectors.
    fn open_data_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_file(path)
    }
    /// Creates an empty file, replacing any file at `path`.
    fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Removes a file or an empty directory. A missing one is not an error.
    fn remove_file(&self, path: &str) -> io::Result<()>;
    /// Renames a file within its directory, atomically replacing `destination`.
    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()>;
    /// Creates a directory unless it exists.
    fn create_directory(&self, path: &str) -> io::Result<()>;
    /// Lists a directory in ascending order of name.
    fn list_directory(&self, path: &str) -> io::Result<Vec<DirectoryEntry>>;
    /// Opens an existing directory.
    fn open_directory(&self, path: &str) -> io::Result<Arc<dyn DiskDirectory>>;
    /// Opens a directory and makes its names durable.
    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.open_directory(path)?.sync_names()
    }
    /// Returns the size of the file system.
    fn get_space(&self) -> io::Result<DiskSpace>;
    /// Returns a number that clients cannot predict.
    fn generate_salt(&self) -> u64;
    /// Runs `job` where it may block, and resolves when it has returned.
    fn run_blocking(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()>;
    /// Like [`Disk::run_blocking`], for a job that normally needs only the page cache.
    fn run_cached(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        self.run_blocking(job)
    }
    /// Calls `job`, which reads the disk, with each index below `job_count`. Blocks.
    fn run_concurrently(&self, job_count: usize, job: &(dyn Fn(usize) + Sync)) {
        (0..job_count).for_each(job);
    }
    /// Reads `length` bytes of `file` at `offset` without blocking the caller.
    fn submit_read(
        &self,
        file: Arc<dyn DiskFile>,
        offset: u64,
        length: usize,
        _priority: IoPriority,
    ) -> BoxFuture<'static, io::Result<Bytes>> {
        submit_job(self, move || {
            let mut buffer = vec![0; length];
            file.read_at(offset, &mut buffer).map(|()| buffer.into())
        })
    }
    /// Resolves when a job may make `write_count` writes. Only a simulated disk delays that.
    fn wait_for_write_capacity(&self, _write_count: usize) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }
    /// Makes `writes`, the offsets and bytes of disjoint ranges of `file`, without blocking the caller.
    /// None is in flight when the future resolves, even with an error.
    fn submit_writes(
        &self,
        file: Arc<dyn DiskFile>,
        writes: Vec<(u64, Bytes)>,
        _priority: IoPriority,
    ) -> BoxFuture<'static, io::Result<()>> {
        submit_job(self, move || write_ranges(&*file, &writes))
    }
    /// Writes `bytes` to the log `file` at `offset` and makes them durable, before all queued
    /// requests and without blocking the caller. Other writes to `file` may stay volatile.
    fn submit_durable_write(
        &self,
        file: Arc<dyn DiskFile>,
        offset: u64,
        bytes: Bytes,
    ) -> BoxFuture<'static, io::Result<()>> {
        submit_job(self, move || file.write_at(offset, &bytes).and_then(|()| file.sync_data()))
    }
}

/// Makes `writes` one after another. Blocks.
pub(crate) fn write_ranges(file: &dyn DiskFile, writes: &[(u64, Bytes)]) -> io::Result<()> {
    writes.iter().try_for_each(|(offset, bytes)| file.write_at(*offset, bytes))
}

pub(crate) fn submit_job<T: Send + 'static>(
    disk: &(impl Disk + ?Sized),
    job: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> BoxFuture<'static, io::Result<T>> {
    submit_with(|job| disk.run_blocking(job), job)
}

/// Runs `job` through [`Disk::run_cached`] and returns its result.
pub(crate) fn submit_cached_job(
    disk: &dyn Disk,
    job: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> BoxFuture<'static, io::Result<()>> {
    submit_with(|job| disk.run_cached(job), job)
}

fn submit_with<T: Send + 'static>(
    start_job: impl FnOnce(Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()>,
    job: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> BoxFuture<'static, io::Result<T>> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let completion = start_job(Box::new(move || drop(sender.send(job()))));
    Box::pin(async move {
        completion.await;
        receiver.await.unwrap_or_else(|_| Err(io::Error::other("a disk job did not finish")))
    })
}

/// An open directory.
pub trait DiskDirectory: Send + Sync + 'static {
    /// Makes the directory's names durable.
    fn sync_names(&self) -> io::Result<()>;
}

/// The times of an inode.
#[derive(Clone, Copy, Debug)]
pub struct FileTimes {
    /// When the file was created, if the file system records it.
    pub creation_time: Option<SystemTime>,
    /// When it was last written, unless a program has set another time.
    pub modification_time: SystemTime,
    /// When its content or its attributes last changed. No program can set it.
    pub change_time: SystemTime,
}

/// An open sparse file.
pub trait DiskFile: Any + Send + Sync {
    /// Fills `buffer` from `offset`. Holes and bytes past the end read as zeros.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `bytes` at `offset`.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes the file's bytes and length durable.
    fn sync_data(&self) -> io::Result<()>;
    /// Zeroes a range and frees its whole pages. The length does not change.
    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()>;
    /// Sets the length of the file, and allocates all of it without writing.
    fn resize_allocation(&self, length: u64) -> io::Result<()>;
    /// Returns the file's times, if the disk records them.
    fn get_times(&self) -> Option<FileTimes> {
        None
    }
    /// Sets the modification time that [`DiskFile::get_times`] returns.
    fn set_modification_time(&self, _time: SystemTime) -> io::Result<()> {
        Ok(())
    }
    /// Returns the file's length.
    fn get_length(&self) -> io::Result<u64>;
    /// Returns the disk space that the file occupies.
    fn get_allocated_bytes(&self) -> io::Result<u64>;
}

/// Runs `job` through [`Disk::run_blocking`] and returns its result.
pub(crate) async fn run_job<T: Send + 'static>(
    disk: &dyn Disk,
    job: impl FnOnce() -> crate::Result<T> + Send + 'static,
) -> crate::Result<T> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    disk.run_blocking(Box::new(move || drop(sender.send(job())))).await;
    receiver.await.unwrap_or_else(|_| {
        Err(crate::StoreError::Failed(Arc::new(io::Error::other("a disk job did not finish"))))
    })
}
