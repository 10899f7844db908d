//! The part of Linux's state that a mount relies on: inodes, their locks and processes.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock, Weak};

use fuser::INodeNo;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use truckee_mount::{InodeGuard, Kernel, ProcessId, ThreadId, Volume};

use super::page_cache::PageCache;

/// A kernel whose processes have one thread each and are unrelated.
#[derive(Default)]
pub(super) struct SimulatedKernel {
    volume: OnceLock<Weak<Volume>>,
    pub(super) page_cache: Mutex<PageCache>,
    inode_locks: Mutex<BTreeMap<INodeNo, Arc<tokio::sync::Mutex<()>>>>,
}

impl Kernel for SimulatedKernel {
    fn invalidate_attributes(&self, number: INodeNo) -> io::Result<()> {
        self.page_cache.lock().invalidate_attributes(number);
        Ok(())
    }

    fn extend_size(&self, number: INodeNo, size: u64, _: u8) -> BoxFuture<'static, io::Result<()>> {
        if let Some(inode) = self.page_cache.lock().invalidate_attributes(number) {
            inode.size = inode.size.max(size);
        }
        ready(Ok(())).boxed()
    }

    fn refresh_size(&self, number: INodeNo) -> BoxFuture<'static, io::Result<Option<u64>>> {
        let cache = &mut *self.page_cache.lock();
        let volume = self
            .volume
            .get()
            .and_then(Weak::upgrade)
            .filter(|_| cache.inodes.contains_key(&number));
        let size = volume.and_then(|volume| Some(volume.describe_node(number).ok()?.size));
        size.inspect(|size| cache.adopt_size(number, *size, cache.attribute_version));
        ready(Ok(size)).boxed()
    }

    fn lock_inode(&self, number: INodeNo) -> BoxFuture<'static, io::Result<InodeGuard>> {
        let lock = self.inode_locks.lock().entry(number).or_default().clone();
        lock.lock_owned().map(|guard| Ok(Box::new(guard) as InodeGuard)).boxed()
    }

    fn invalidate_pages(&self, number: INodeNo) -> BoxFuture<'static, io::Result<()>> {
        if let Some(inode) = self.page_cache.lock().invalidate_attributes(number) {
            inode.drop_pages();
        }
        ready(Ok(())).boxed()
    }

    fn get_process_id(&self, ThreadId(pid): ThreadId) -> ProcessId {
        ProcessId { pid, generation: 0 }
    }
}

/// One lookup count of an inode. Like a dentry, it keeps its parent in memory.
pub(super) struct InodeReference {
    pub(super) volume: Arc<Volume>,
    pub(super) number: INodeNo,
    pub(super) parent: Option<Arc<Self>>,
}

impl Drop for InodeReference {
    fn drop(&mut self) {
        if self.parent.is_some() {
            self.volume.forget_lookups(self.number, 1);
        }
    }
}

/// The kernel's state for one mount.
pub(super) struct Superblock {
    pub(super) volume: Arc<Volume>,
    pub(super) kernel: Arc<SimulatedKernel>,
}

impl Superblock {
    pub(super) fn new(volume: Arc<Volume>, kernel: Arc<SimulatedKernel>) -> Self {
        kernel.volume.get_or_init(|| Arc::downgrade(&volume));
        Self { volume, kernel }
    }

    /// Takes the lock that Linux holds while it changes the directory or writes the file `number`.
    pub(super) async fn lock_inode(&self, number: INodeNo) -> OwnedMutexGuard<()> {
        let lock = self.kernel.inode_locks.lock().entry(number).or_default().clone();
        lock.lock_owned().await
    }
}
