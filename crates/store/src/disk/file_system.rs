//! The production disk: a locked directory on a Linux file system.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use truckee_format::Entropy;

use super::log_file::LogFile;
use super::{DirectoryEntry, Disk, DiskDirectory, DiskFile, DiskSpace, PAGE_BYTES};

/// `st_blocks` counts units of this size on every Linux file system.
const STAT_BLOCK_BYTES: u64 = 512;
/// Every accepted proposal asks for the free space. A sample of at least [`AMPLE_FREE_BYTES`] is
/// reused for this long, in which no disk can fill that much.
const SPACE_SAMPLE_LIFETIME: Duration = Duration::from_millis(50);
const AMPLE_FREE_BYTES: u64 = 4 << 30;

/// A directory that this process has locked.
#[derive(Debug)]
pub struct FileSystemDisk {
    root: PathBuf,
    locked_directory: File,
    space_sample: Mutex<Option<(Instant, DiskSpace)>>,
    inline_sync_limit: Duration,
}

impl FileSystemDisk {
    /// Creates the directory at `path` if it is missing, and locks it until the disk is dropped.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let root = std::path::absolute(path)?;
        let missing_count = root.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::create_dir_all(&root)?;
        for parent in root.ancestors().skip(1).take(missing_count) {
            File::open(parent)?.sync_all()?;
        }
        let locked_directory = File::open(&root)?;
        match locked_directory.try_lock() {
            Ok(()) => Ok(Self {
                root,
                locked_directory,
                space_sample: Mutex::default(),
                inline_sync_limit: Duration::ZERO,
            }),
            Err(TryLockError::Error(error)) => Err(error),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!("directory {} is in use by another server", root.display()),
            )),
        }
    }

    /// Commits small batches on the event loop while the log's syncs average less than
    /// `inline_sync_limit`. That saves two thread wake-ups: see journal/threading-model.md.
    pub fn with_inline_sync_limit(self, inline_sync_limit: Duration) -> Self {
        Self { inline_sync_limit, ..self }
    }

    fn open_with(&self, path: &str, creates: bool) -> io::Result<Arc<dyn DiskFile>> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(creates).truncate(creates);
        Ok(Arc::new(FileSystemFile(options.open(self.root.join(path))?)))
    }
}

impl Disk for FileSystemDisk {
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_with(path, false)
    }

    fn open_log_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(LogFile::new(self.open_file(path)?, self.inline_sync_limit)))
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
        Ok(Arc::new(FileSystemFile(File::open(self.root.join(path))?)))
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
}

struct FileSystemFile(File);

impl DiskDirectory for FileSystemFile {
    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_all()
    }
}

impl DiskFile for FileSystemFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut filled = 0;
        while filled < buffer.len() {
            match self.0.read_at(&mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        buffer[filled..].fill(0);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    #[expect(unsafe_code, reason = "rustix has no sync_file_range")]
    fn start_writeback(&self, offset: u64, length: u64) -> io::Result<()> {
        // Without a wait flag, the call consumes no writeback error that `sync_data` must see.
        let (offset, length) = (offset.cast_signed(), length.cast_signed());
        let flags = libc::SYNC_FILE_RANGE_WRITE;
        // SAFETY: the call takes no pointer, and `self` keeps the descriptor open.
        match unsafe { libc::sync_file_range(self.0.as_raw_fd(), offset, length, flags) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        // fallocate rejects an empty range and one that ends past the largest file size.
        let end = self.get_length()?.next_multiple_of(PAGE_BYTES as u64);
        let length = length.min(end.saturating_sub(offset));
        if length > 0 {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            fallocate(&self.0, flags, offset, length)?;
        }
        Ok(())
    }

    fn preallocate_zeros(&self, length: u64) -> io::Result<()> {
        // fallocate would leave unwritten extents, whose first write needs a metadata commit.
        // Page-sized writes keep the page cache from using large folios, which a later small write
        // would dirty whole.
        let zeros = [0; PAGE_BYTES];
        (0..length).step_by(PAGE_BYTES).try_for_each(|offset| {
            self.write_at(offset, &zeros[..PAGE_BYTES.min((length - offset) as usize)])
        })
    }

    fn get_creation_time(&self) -> Option<std::time::SystemTime> {
        self.0.metadata().ok()?.created().ok()
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn get_allocated_bytes(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.blocks() * STAT_BLOCK_BYTES)
    }
}
