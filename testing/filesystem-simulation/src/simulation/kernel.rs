//! The part of Linux's state that a mount relies on: inodes, their locks and processes.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use fuser::INodeNo;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::sleep;
use truckee_mount::{InodeGuard, Kernel, ProcessId, ThreadId, Volume};

use super::page_cache::{PageCache, adopt_size};
use crate::workload::Random;

/// Exceeds each timer of the mount's read path.
const MAX_STALL_MS: u64 = 8000;
const MAX_PREEMPTION_MS: u64 = 40;
const FREQUENT_STALL_PERCENT: u64 = 10;
const MAX_FREQUENT_STALL_MS: u64 = 2000;

/// A kernel whose processes are unrelated. By default each has one thread, which is never preempted.
#[derive(Default)]
pub(super) struct SimulatedKernel {
    volume: OnceLock<Weak<Volume>>,
    pub(super) page_cache: Arc<Mutex<PageCache>>,
    inode_locks: Mutex<BTreeMap<INodeNo, Arc<tokio::sync::Mutex<()>>>>,
    /// Generates the delays of [`Self::preempt_thread`].
    pub(super) preemption_random: Mutex<Option<Random>>,
    /// Whether stalls of about a second are common, and delay the invalidations of pages too.
    pub(super) has_frequent_stalls: AtomicBool,
    /// If it is set, all threads belong to this process.
    pub(super) shared_pid: OnceLock<u32>,
}

impl SimulatedKernel {
    /// Delays a thread between two steps of a call, as an overloaded CPU does.
    pub(super) fn preempt_thread(&self) -> impl Future<Output = ()> + use<> {
        let delay = self.preemption_random.lock().as_mut().map(|random| {
            if self.has_frequent_stalls.load(Ordering::Relaxed)
                && random.generate_bool(FREQUENT_STALL_PERCENT)
            {
                return Duration::from_millis(random.generate_in(0..=MAX_FREQUENT_STALL_MS));
            }
            let limit_ms = if random.generate_bool(1) { MAX_STALL_MS } else { MAX_PREEMPTION_MS };
            random.generate_delay(limit_ms)
        });
        async move {
            if let Some(delay) = delay {
                sleep(delay).await;
            }
        }
    }
}

impl Kernel for SimulatedKernel {
    fn invalidate_attributes(&self, number: INodeNo) -> io::Result<()> {
        self.page_cache.lock().invalidate_attributes(number);
        Ok(())
    }

    fn refresh_size(&self, number: INodeNo) -> BoxFuture<'static, io::Result<Option<u64>>> {
        let (cache, volume) = (self.page_cache.clone(), self.volume.get().and_then(Weak::upgrade));
        let Some(volume) = volume.filter(|_| cache.lock().inodes.contains_key(&number)) else {
            return ready(Ok(None)).boxed();
        };
        let [request_delay, reply_delay, truncation_delay] =
            [(); 3].map(|()| self.preempt_thread());
        let look_up_inode = async move {
            let (record, version) = (volume.begin_probe(number)?, cache.lock().attribute_version);
            request_delay.await;
            let size = volume.answer_probe(number, Some(&record)).ok()?.size;
            reply_delay.await;
            adopt_size(&cache, (number, size, version), truncation_delay).await;
            let size = cache.lock().inodes[&number].size;
            record.record_result(size);
            Some(size)
        };
        // The probe's thread continues if the mount stops waiting for it.
        tokio::spawn(look_up_inode).map(|result| result.map_err(io::Error::other)).boxed()
    }

    fn lock_inode(&self, number: INodeNo) -> BoxFuture<'static, io::Result<InodeGuard>> {
        let lock = self.inode_locks.lock().entry(number).or_default().clone();
        lock.lock_owned().map(|guard| Ok(Box::new(guard) as InodeGuard)).boxed()
    }

    fn invalidate_pages(&self, number: INodeNo) -> BoxFuture<'static, io::Result<()>> {
        let cache = self.page_cache.clone();
        let drop_pages = move || {
            tracing::info!("the mount invalidates the pages of {number}");
            if let Some(inode) = cache.lock().invalidate_attributes(number) {
                inode.drop_pages();
            }
            Ok(())
        };
        match self.has_frequent_stalls.load(Ordering::Relaxed) {
            true => self.preempt_thread().map(move |()| drop_pages()).boxed(),
            false => ready(drop_pages()).boxed(),
        }
    }

    fn get_process_id(&self, ThreadId(pid): ThreadId) -> ProcessId {
        ProcessId { pid: self.shared_pid.get().copied().unwrap_or(pid), generation: 0 }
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
