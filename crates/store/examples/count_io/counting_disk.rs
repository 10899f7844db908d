//! A disk that counts its requests, as a device would under direct I/O, and runs jobs inline.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use truckee_store::{DirectoryEntry, Disk, DiskDirectory, DiskFile, DiskSpace, FileSystemDisk};

#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub written_bytes: u64,
    pub write_count: u64,
    pub log_write_count: u64,
    pub sync_count: u64,
    pub read_bytes: u64,
    pub read_count: u64,
}

pub struct CountingDisk {
    pub inner: FileSystemDisk,
    pub counts: Arc<Mutex<Counts>>,
}

struct CountingFile {
    inner: Arc<dyn DiskFile>,
    counts: Arc<Mutex<Counts>>,
    is_log: bool,
}

impl CountingDisk {
    /// Returns the counts since the previous call.
    pub fn take_counts(&self) -> Counts {
        std::mem::take(&mut self.counts.lock())
    }

    fn wrap_file(&self, path: &str, inner: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(CountingFile { inner, counts: self.counts.clone(), is_log: path == "log" })
    }
}

impl Disk for CountingDisk {
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(path, self.inner.open_file(path)?))
    }

    fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(path, self.inner.create_file(path)?))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.inner.remove_file(path)
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        self.inner.rename_file(source, destination)
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.inner.create_directory(path)
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<DirectoryEntry>> {
        self.inner.list_directory(path)
    }

    fn open_directory(&self, path: &str) -> io::Result<Arc<dyn DiskDirectory>> {
        let inner = self.inner.open_directory(path)?;
        Ok(Arc::new(CountingDirectory { inner, counts: self.counts.clone() }))
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        self.inner.get_space()
    }

    fn generate_salt(&self) -> u64 {
        self.inner.generate_salt()
    }

    fn run_blocking(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        Box::pin(async move { job() })
    }
}

impl DiskFile for CountingFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut counts = self.counts.lock();
        counts.read_count += 1;
        counts.read_bytes += buffer.len() as u64;
        self.inner.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut counts = self.counts.lock();
        counts.write_count += 1;
        counts.log_write_count += u64::from(self.is_log);
        counts.written_bytes += bytes.len() as u64;
        self.inner.write_at(offset, bytes)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.counts.lock().sync_count += 1;
        self.inner.sync_data()
    }

    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        self.inner.punch_hole(offset, length)
    }

    fn resize_allocation(&self, length: u64) -> io::Result<()> {
        self.inner.resize_allocation(length)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn get_allocated_bytes(&self) -> io::Result<u64> {
        self.inner.get_allocated_bytes()
    }
}

struct CountingDirectory {
    inner: Arc<dyn DiskDirectory>,
    counts: Arc<Mutex<Counts>>,
}

impl DiskDirectory for CountingDirectory {
    fn sync_names(&self) -> io::Result<()> {
        self.counts.lock().sync_count += 1;
        self.inner.sync_names()
    }
}
