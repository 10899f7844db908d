//! Rule 2: nothing that the mount has read or pinned before a *barrier* answers a read after it.
//!
//! | Barrier | It applies to |
//! |---|---|
//! | A lock | Each descriptor of its file, and each that its process may have |
//! | A write | Each descriptor of its file |
//! | An `fstat` of a newer version | Each pass without data that its process may have |
//!
//! A barrier only records its [`Epoch`]. Each read takes an epoch before it asks the servers, and whatever
//! keeps its version asks [`Session::find_barrier`] before it answers from that. So a barrier visits no
//! descriptor, and a read in flight cannot store a version behind it. The kernel's pages need a notification,
//! which `lock_refresh` sends.

use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicU64, Ordering};

use fuser::FileHandle;
use lru::LruCache;
use parking_lot::Mutex;
use truckee_client::{FileId, Version};

use super::Session;
use crate::kernel::{ThreadId, list_ancestor_pids};

/// The processes or threads whose last barrier one table remembers.
const MAX_TABLE_ENTRY_COUNT: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

/// The number of barriers that the mount has had.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(crate) struct Epoch(u64);

/// The last barrier of each recent process or thread.
struct EpochTable<T = ()>(LruCache<u32, (Epoch, T)>);

impl<T> Default for EpochTable<T> {
    fn default() -> Self {
        Self(LruCache::sparse(MAX_TABLE_ENTRY_COUNT))
    }
}

impl<T> EpochTable<T> {
    /// Returns the IDs with a barrier after `epoch` that `applies`, or `None` if one may have been evicted.
    fn list_later_ids(&self, epoch: Epoch, applies: impl Fn(&T) -> bool) -> Option<Vec<u32>> {
        let later = self.0.iter().take_while(|(_, barrier)| barrier.0 > epoch);
        let is_complete = later.clone().count() < MAX_TABLE_ENTRY_COUNT.get();
        is_complete
            .then(|| later.filter(|(_, barrier)| applies(&barrier.1)).map(|it| *it.0).collect())
    }
}

/// The barriers that apply to all files of a mount.
pub(crate) struct MountBarriers {
    count: AtomicU64,
    /// The recent pairs of a process and a file that it has locked.
    locked_files: Mutex<LruCache<(u32, FileId), ()>>,
    locking_processes: Mutex<EpochTable>,
    locking_threads: Mutex<EpochTable>,
}

impl Default for MountBarriers {
    fn default() -> Self {
        Self {
            count: AtomicU64::new(0),
            locked_files: Mutex::new(LruCache::sparse(MAX_TABLE_ENTRY_COUNT)),
            locking_processes: Mutex::default(),
            locking_threads: Mutex::default(),
        }
    }
}

impl MountBarriers {
    /// Returns whether process `pid` is known to have locked `file_id`.
    pub(super) fn has_locked_file(&self, pid: u32, file_id: FileId) -> bool {
        self.locked_files.lock().contains(&(pid, file_id))
    }

    pub(crate) fn get_epoch(&self) -> Epoch {
        Epoch(self.count.load(Ordering::SeqCst))
    }

    /// Returns whether process `pid` is known to have locked any file.
    pub(crate) fn is_locking_process(&self, pid: u32) -> bool {
        self.locking_processes.lock().0.contains(&pid)
    }

    /// Returns whether process `pid` is known to have locked or unlocked any file after `epoch`.
    pub(crate) fn has_lock_after(&self, epoch: Epoch, pid: u32) -> bool {
        self.locking_processes.lock().0.peek(&pid).is_some_and(|it| it.0 > epoch)
    }

    fn advance_epoch(&self) -> Epoch {
        Epoch(self.count.fetch_add(1, Ordering::SeqCst) + 1)
    }
}

/// The barriers of one file.
#[derive(Default)]
pub(super) struct FileBarriers {
    last_lock: Epoch,
    last_write: Epoch,
    writing_threads: EpochTable,
    /// The openers of the descriptors that have emptied the file, each with the last such descriptor.
    rewriting_processes: EpochTable<FileHandle>,
    /// Each has the newest version that its process's barriers have shown.
    status_processes: EpochTable<Version>,
}

/// Who has set a barrier.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum BarrierSource {
    /// A writer, or a locking process that is known to have the reading descriptor.
    Participant,
    /// Any other locking process, or a thread whose `fstat` may have used another descriptor.
    Bystander,
}

impl Session {
    /// Follows a lock or an unlock by `caller` on behalf of the processes `pids`.
    pub(crate) fn add_lock_barrier(&self, caller: ThreadId, pids: impl IntoIterator<Item = u32>) {
        let (file, mount) = (&mut *self.barriers.lock(), &self.write_back.barriers);
        let processes = &mut mount.locking_processes.lock().0;
        file.last_lock = mount.advance_epoch();
        mount.locking_threads.lock().0.put(caller.0, (file.last_lock, ()));
        for pid in pids {
            processes.put(pid, (file.last_lock, ()));
            mount.locked_files.lock().put((pid, self.file_id), ());
        }
    }

    /// Follows a change of the contents by `caller`.
    pub(crate) fn add_write_barrier(&self, caller: ThreadId) {
        let file = &mut *self.barriers.lock();
        file.last_write = self.write_back.barriers.advance_epoch();
        file.writing_threads.0.put(caller.0, (file.last_write, ()));
    }

    /// Precedes and follows a truncation to 0 through `handle`, which process `opener_pid` has opened.
    pub(crate) fn add_rewrite_barrier(&self, handle: FileHandle, opener_pid: u32) {
        let processes = &mut self.barriers.lock().rewriting_processes.0;
        processes.put(opener_pid, (self.write_back.barriers.advance_epoch(), handle));
    }

    /// Returns whether a process other than `pid` has begun a rewrite on this mount after `epoch`.
    pub(crate) fn has_other_rewrite(&self, epoch: Epoch, pid: u32) -> bool {
        let pids = self.barriers.lock().rewriting_processes.list_later_ids(epoch, |_| true);
        pids.is_none_or(|pids| pids.iter().any(|it| *it != pid))
    }

    /// Returns whether a descriptor other than `handle` has begun a rewrite on this mount after `epoch`.
    pub(crate) fn has_rewrite_through_other_handle(
        &self,
        epoch: Epoch,
        handle: FileHandle,
    ) -> bool {
        let table = &self.barriers.lock().rewriting_processes;
        table.list_later_ids(epoch, |it| *it != handle).is_none_or(|pids| !pids.is_empty())
    }

    /// Returns whether process `pid` has locked the file, and it was locked or unlocked after `epoch`.
    pub(crate) fn has_own_lock_after(&self, epoch: Epoch, pid: u32) -> bool {
        self.get_lock_epoch() > epoch && self.write_back.barriers.has_locked_file(pid, self.file_id)
    }

    /// Follows an `fstat` by `caller` that may have outdated a pass without data, in a descriptor of `opener_pid`.
    /// It has shown `version`, or else buffered changes.
    pub(crate) fn add_status_barrier(
        &self,
        caller: ThreadId,
        opener_pid: u32,
        version: Option<Version>,
    ) {
        // The caller may exit before the read, and then has no known ancestors.
        let kernel = &*self.write_back.kernel;
        let pid = kernel.get_process_id(caller).pid;
        let pid = list_ancestor_pids(kernel, pid).find(|it| *it == opener_pid).unwrap_or(pid);
        let version = version.unwrap_or_else(|| self.get_base().version.get_next());
        let processes = &mut self.barriers.lock().status_processes.0;
        let version = processes.peek(&pid).map_or(version, |it| it.1.max(version));
        processes.put(pid, (self.write_back.barriers.advance_epoch(), version));
    }

    /// Returns whether the file has been locked since it was last closed on this mount.
    pub(super) fn was_locked(&self) -> bool {
        self.get_lock_epoch() > Epoch::default()
    }

    /// Returns the epoch of the file's last lock or unlock.
    pub(crate) fn get_lock_epoch(&self) -> Epoch {
        self.barriers.lock().last_lock
    }

    pub(crate) fn has_write_after(&self, epoch: Epoch) -> bool {
        self.barriers.lock().last_write > epoch
    }

    /// Returns whether the file was written after `epoch`, and only by processes that cannot have a descriptor which
    /// process `opener_pid` has opened and `reader` uses.
    pub(crate) fn has_bystander_write(
        &self,
        epoch: Epoch,
        (opener_pid, reader): (u32, Option<ThreadId>),
    ) -> bool {
        let kernel = &*self.write_back.kernel;
        let is_bystander = |thread: ThreadId| {
            Some(thread) != reader
                && list_ancestor_pids(kernel, kernel.get_process_id(thread).pid)
                    .all(|it| it != opener_pid)
        };
        let thread_ids = self.barriers.lock().writing_threads.list_later_ids(epoch, |()| true);
        thread_ids
            .is_none_or(|ids| !ids.is_empty() && ids.into_iter().map(ThreadId).all(is_bystander))
    }

    /// Returns whether a barrier by `thread` itself shows that its read call of `epoch` has returned.
    pub(crate) fn has_call_ended(&self, thread: ThreadId, epoch: Epoch) -> bool {
        let is_later = |table: &EpochTable| table.0.peek(&thread.0).is_some_and(|it| it.0 > epoch);
        // All threads outside the mount's PID namespace share one ID.
        thread != ThreadId::UNMAPPED
            && (is_later(&self.barriers.lock().writing_threads)
                || is_later(&self.write_back.barriers.locking_threads.lock()))
    }

    /// Returns the source of any barrier after `epoch` that applies to a descriptor which process
    /// `opener_pid` has opened and `reader` uses. `unread_version` is that of its pass, if no read has returned data.
    pub(crate) fn find_barrier(
        &self,
        epoch: Epoch,
        (opener_pid, reader): (u32, Option<ThreadId>),
        unread_version: Option<Version>,
    ) -> Option<BarrierSource> {
        let lockers =
            self.write_back.barriers.locking_processes.lock().list_later_ids(epoch, |()| true);
        let observers = match unread_version {
            None => Some(Vec::new()),
            Some(version) => {
                self.barriers.lock().status_processes.list_later_ids(epoch, |it| *it > version)
            }
        };
        let Some((lockers, observers)) =
            lockers.zip(observers).filter(|_| !self.has_write_after(epoch))
        else {
            return Some(BarrierSource::Participant);
        };
        let kernel = &*self.write_back.kernel;
        // The reader has inherited it through each ancestor below the opener.
        let has_descriptor = |pid: &u32| {
            *pid == opener_pid
                || reader.is_some_and(|reader| {
                    let ancestors = list_ancestor_pids(kernel, kernel.get_process_id(reader).pid);
                    ancestors.take_while(|it| *it != opener_pid).any(|it| it == *pid)
                })
        };
        if lockers.iter().any(has_descriptor) {
            return Some(BarrierSource::Participant);
        }
        let may_have_descriptor = |pid: &u32| {
            has_descriptor(pid) || list_ancestor_pids(kernel, *pid).any(|it| it == opener_pid)
        };
        let is_locked = self.barriers.lock().last_lock > epoch;
        (is_locked || lockers.iter().chain(&observers).any(may_have_descriptor))
            .then_some(BarrierSource::Bystander)
    }
}
