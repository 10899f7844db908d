//! The production disk: a locked directory on a Linux file system.

mod engine;
mod inline_jobs;
mod kernel;
mod plain_file;
mod ring_driver;
mod scheduler;
mod sector_file;

use std::any::Any;
use std::collections::BTreeSet;
use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use engine::Engine;
use futures::future::BoxFuture;
use inline_jobs::InlineJobs;
use parking_lot::Mutex;
use ring_driver::RingDriver;
use rustix::fs::{IFlags, fstatvfs, ioctl_getflags, ioctl_setflags};
use sector_file::{FileRole, SectorFile};
use tokio::task::JoinHandle;
use truckee_format::Entropy;

use super::{DirectoryEntry, Disk, DiskDirectory, DiskFile, DiskSpace, IoPriority};

/// `st_blocks` counts units of this size on every Linux file system.
const STAT_BLOCK_BYTES: u64 = 512;
/// Every accepted proposal asks for the free space. A sample of at least [`AMPLE_FREE_BYTES`] is
/// reused for this long, in which no disk can fill that much.
const SPACE_SAMPLE_LIFETIME: Duration = Duration::from_millis(50);
const AMPLE_FREE_BYTES: u64 = 4 << 30;
/// The queue depth of `run_concurrently`.
const READ_THREAD_COUNT: usize = 64;

/// A directory that this process has locked.
#[derive(Debug)]
pub struct FileSystemDisk {
    root: PathBuf,
    locked_directory: Arc<File>,
    space_sample: Mutex<Option<(Instant, DiskSpace)>>,
    engine: Arc<Engine>,
    inline_jobs: InlineJobs,
    /// The inodes of the files that `lock_file` has locked.
    locked_inodes: Mutex<BTreeSet<u64>>,
}

impl FileSystemDisk {
    /// Creates the directory at `path` if it is missing, and locks it until the disk is dropped.
    ///
    /// Until [`Self::start_io_uring`], each request takes a thread of the caller's runtime.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let root = std::path::absolute(path)?;
        let missing_count = root.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::create_dir_all(&root)?;
        for parent in root.ancestors().skip(1).take(missing_count) {
            File::open(parent)?.sync_all()?;
        }
        let locked_directory = File::open(&root)?;
        // Otherwise btrfs needs free space to overwrite the log. New files inherit the flag, and file
        // systems that overwrite in place reject it.
        _ = ioctl_getflags(&locked_directory)
            .and_then(|flags| ioctl_setflags(&locked_directory, flags | IFlags::NOCOW));
        match locked_directory.try_lock() {
            Ok(()) => Ok(Self {
                root,
                locked_directory: Arc::new(locked_directory),
                space_sample: Mutex::default(),
                engine: Engine::new(None),
                inline_jobs: InlineJobs::default(),
                locked_inodes: Mutex::default(),
            }),
            Err(TryLockError::Error(error)) => Err(error),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!("directory {} is in use by another server", root.display()),
            )),
        }
    }

    /// Sends later requests through an io_uring that a task of the current runtime drives. It needs
    /// Linux 5.19. If that task returns an error, no request completes any more.
    pub fn start_io_uring(&mut self) -> io::Result<JoinHandle<io::Result<()>>> {
        let (ring, task) = RingDriver::spawn_task()?;
        self.engine = Engine::new(Some(ring));
        Ok(task)
    }

    /// Waits for the writes of a killed process, which io_uring completes after that process has
    /// released the directory. Each such write keeps its descriptor open, and so its shared lock.
    fn lock_file(&self, writer: &File) -> io::Result<()> {
        let mut locked_inodes = self.locked_inodes.lock();
        if locked_inodes.insert(writer.metadata()?.ino()) {
            writer.lock()?;
        }
        writer.lock_shared()
    }

    fn open_sector_file(&self, path: &str, role: FileRole) -> io::Result<Arc<dyn DiskFile>> {
        let (path, locked_directory) = (self.root.join(path), self.locked_directory.clone());
        let file = SectorFile::open(&path, role, locked_directory)?;
        self.lock_file(&file.writer)?;
        Ok(Arc::new(file))
    }

    fn open_with(&self, path: &str, creates: bool) -> io::Result<Arc<dyn DiskFile>> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(creates).truncate(creates);
        Ok(Arc::new(options.open(self.root.join(path))?))
    }
}

impl Disk for FileSystemDisk {
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_with(path, false)
    }

    fn open_log_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_sector_file(path, FileRole::Log)
    }

    fn open_data_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_sector_file(path, FileRole::Data)
    }

    fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_with(path, true)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        match fs::remove_file(self.root.join(path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            Err(error) if error.kind() == io::ErrorKind::IsADirectory => {
                fs::remove_dir(self.root.join(path))
            }
            result => result,
        }
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        fs::rename(self.root.join(source), self.root.join(destination))
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        fs::create_dir_all(self.root.join(path))
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<DirectoryEntry>> {
        let mut entries = Vec::new();
        for entry in fs::read_dir(self.root.join(path))? {
            let entry = entry?;
            let allocated_bytes = match entry.metadata() {
                Ok(metadata) => metadata.blocks() * STAT_BLOCK_BYTES,
                // A checkpoint removed the file during the listing.
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                Err(error) => return Err(error),
            };
            let name = entry.file_name().to_string_lossy().into_owned();
            entries.push(DirectoryEntry { name, allocated_bytes });
        }
        entries.sort_by(|first, second| first.name.cmp(&second.name));
        Ok(entries)
    }

    fn open_directory(&self, path: &str) -> io::Result<Arc<dyn DiskDirectory>> {
        Ok(Arc::new(File::open(self.root.join(path))?))
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        if let Some((time, space)) = *self.space_sample.lock()
            && time.elapsed() < SPACE_SAMPLE_LIFETIME
        {
            return Ok(space);
        }
        let status = fstatvfs(&self.locked_directory)?;
        let space = DiskSpace {
            capacity_bytes: status.f_blocks * status.f_frsize,
            free_bytes: status.f_bavail * status.f_frsize,
        };
        *self.space_sample.lock() =
            (space.free_bytes >= AMPLE_FREE_BYTES).then(|| (Instant::now(), space));
        Ok(space)
    }

    fn generate_salt(&self) -> u64 {
        u64::from_le_bytes(Entropy::from_system().generate_bytes())
    }

    fn run_blocking(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        // A job that panics or is cancelled drops its result channel, which the caller reports.
        Box::pin(async move { drop(tokio::task::spawn_blocking(job).await) })
    }

    fn run_cached(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        match self.inline_jobs.try_run_job(job) {
            Ok(()) => Box::pin(async {}),
            Err(job) => self.run_blocking(job),
        }
    }

    fn run_concurrently(&self, job_count: usize, job: &(dyn Fn(usize) + Sync)) {
        let indexes = Mutex::new(0..job_count);
        let run_jobs = || std::iter::from_fn(|| indexes.lock().next()).for_each(job);
        thread::scope(|scope| {
            for _ in 1..job_count.min(READ_THREAD_COUNT) {
                // If a thread cannot start, the others take its jobs.
                drop(thread::Builder::new().spawn_scoped(scope, run_jobs));
            }
            run_jobs();
        });
    }

    fn submit_read(
        &self,
        file: Arc<dyn DiskFile>,
        offset: u64,
        length: usize,
        priority: IoPriority,
    ) -> BoxFuture<'static, io::Result<Bytes>> {
        let engine = self.engine.clone();
        Box::pin(
            async move { engine.read_bytes(downcast_file(file)?, offset, length, priority).await },
        )
    }

    fn submit_writes(
        &self,
        file: Arc<dyn DiskFile>,
        writes: Vec<(u64, Bytes)>,
        priority: IoPriority,
    ) -> BoxFuture<'static, io::Result<()>> {
        let engine = self.engine.clone();
        Box::pin(async move { engine.write_ranges(downcast_file(file)?, writes, priority).await })
    }

    fn submit_durable_write(
        &self,
        file: Arc<dyn DiskFile>,
        offset: u64,
        bytes: Bytes,
    ) -> BoxFuture<'static, io::Result<()>> {
        let engine = self.engine.clone();
        Box::pin(async move { engine.commit_bytes(downcast_file(file)?, offset, bytes).await })
    }
}

/// Returns `file` if `open_log_file` or `open_data_file` has opened it.
fn downcast_file(file: Arc<dyn DiskFile>) -> io::Result<Arc<SectorFile>> {
    (file as Arc<dyn Any + Send + Sync>).downcast().map_err(|_| {
        io::Error::new(io::ErrorKind::InvalidInput, "file is neither a log nor a data file")
    })
}
