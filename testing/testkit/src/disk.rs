//! A disk as one process sees it.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use truckee_store::{DirectoryEntry, Disk, DiskDirectory, DiskFile, DiskSpace, IoPriority};

use crate::Process;
use crate::rot::RotTracker;

/// Fails every operation once `process` is dead, so that no destructor or leftover task changes
/// the disk after a kill.
pub(crate) struct Fenced<T: ?Sized> {
    pub(crate) process: Process,
    pub(crate) inner: Arc<T>,
    /// The path of a file. It is empty for the disk.
    pub(crate) path: String,
    pub(crate) rot: RotTracker,
}

impl<T: ?Sized> Fenced<T> {
    fn get_inner(&self) -> io::Result<&T> {
        let inner = self.process.is_alive().then_some(&*self.inner);
        inner.ok_or_else(|| io::Error::other("the simulated process is dead"))
    }

    fn fence_file<F: ?Sized>(&self, path: &str, inner: Arc<F>) -> Arc<Fenced<F>> {
        let (process, rot) = (self.process.clone(), self.rot.clone());
        Arc::new(Fenced { process, inner, path: path.into(), rot })
    }
}

impl Disk for Fenced<dyn Disk> {
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.fence_file(path, self.get_inner()?.open_file(path)?))
    }

    fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.fence_file(path, self.get_inner()?.create_file(path)?))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.get_inner()?.remove_file(path)
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        self.get_inner()?.rename_file(source, destination)
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.get_inner()?.create_directory(path)
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<DirectoryEntry>> {
        self.get_inner()?.list_directory(path)
    }

    fn open_directory(&self, path: &str) -> io::Result<Arc<dyn DiskDirectory>> {
        Ok(self.fence_file(path, self.get_inner()?.open_directory(path)?))
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        self.get_inner()?.get_space()
    }

    fn generate_salt(&self) -> u64 {
        self.inner.generate_salt()
    }

    fn submit_read(
        &self,
        file: Arc<dyn DiskFile>,
        offset: u64,
        length: usize,
        priority: IoPriority,
    ) -> BoxFuture<'static, io::Result<Bytes>> {
        self.process.guard_future(self.inner.submit_read(file, offset, length, priority)).boxed()
    }

    fn submit_writes(
        &self,
        file: Arc<dyn DiskFile>,
        writes: Vec<(u64, Bytes)>,
        priority: IoPriority,
    ) -> BoxFuture<'static, io::Result<()>> {
        self.inner.submit_writes(file, writes, priority)
    }

    fn wait_for_write_capacity(&self, write_count: usize) -> BoxFuture<'static, ()> {
        self.inner.wait_for_write_capacity(write_count)
    }

    fn run_cached(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        self.process.guard_future(self.inner.run_cached(job)).boxed()
    }

    fn run_blocking(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        self.process.guard_future(self.inner.run_blocking(job)).boxed()
    }
}

impl DiskDirectory for Fenced<dyn DiskDirectory> {
    fn sync_names(&self) -> io::Result<()> {
        self.get_inner()?.sync_names()
    }
}

impl DiskFile for Fenced<dyn DiskFile> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.get_inner()?.read_at(offset, buffer)?;
        self.rot.observe_read(&self.path, offset, buffer);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.get_inner()?.write_at(offset, bytes)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.get_inner()?.sync_data()
    }

    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        self.get_inner()?.punch_hole(offset, length)
    }

    fn resize_allocation(&self, length: u64) -> io::Result<()> {
        self.get_inner()?.resize_allocation(length)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.get_inner()?.get_length()
    }

    fn get_allocated_bytes(&self) -> io::Result<u64> {
        self.get_inner()?.get_allocated_bytes()
    }
}
