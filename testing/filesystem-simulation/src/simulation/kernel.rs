//! The part of Linux's state that a mount relies on: inode references and processes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use fuser::INodeNo;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use truckee_mount::{Kernel, ProcessId, ThreadId, Volume};

/// A kernel without a page cache, whose processes have one thread each and are unrelated.
pub(super) struct SimulatedKernel;

impl Kernel for SimulatedKernel {
    fn invalidate_attributes(&self, _: INodeNo) -> io::Result<()> {
        Ok(())
    }

    fn extend_size(&self, _: INodeNo, _: u64, _: u8) -> BoxFuture<'static, io::Result<()>> {
        ready(Ok(())).boxed()
    }

    fn refresh_size(&self, _: INodeNo) -> BoxFuture<'static, io::Result<Option<u64>>> {
        ready(Ok(None)).boxed()
    }

    fn invalidate_pages(&self, _: INodeNo) -> BoxFuture<'static, io::Result<()>> {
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
    inode_locks: Mutex<BTreeMap<INodeNo, Arc<tokio::sync::Mutex<()>>>>,
}

impl Superblock {
    pub(super) fn new(volume: Arc<Volume>) -> Self {
        Self { volume, inode_locks: Mutex::default() }
    }

    /// Takes the lock that Linux holds while it changes the directory `number`.
    pub(super) async fn lock_inode(&self, number: INodeNo) -> OwnedMutexGuard<()> {
        let lock = self.inode_locks.lock().entry(number).or_default().clone();
        lock.lock_owned().await
    }
}
