//! The state of a session, and the rule for which descriptors may write.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::SystemTime;

use fuser::{Errno, FileHandle, INodeNo, OpenAccMode};
use tokio::time::Instant;
use truckee_client::{ContentId, File, FileStatus, Lease, LeaseMode, Version};
use truckee_directory::Attributes;

use super::batch::BatchQueue;
use super::pages::CachedPages;
use crate::errno::{Failure, Result};
use crate::kernel::{ProcessId, ThreadId};
use crate::lock_table::LockTable;

/// The contents of one version.
#[derive(Clone, Copy)]
pub(super) struct Revision {
    pub(super) version: Version,
    pub(super) size: u64,
    pub(super) content_id: ContentId,
}

impl From<&FileStatus> for Revision {
    fn from(status: &FileStatus) -> Self {
        Self { version: status.version, size: status.size, content_id: status.content_id }
    }
}

impl Revision {
    /// Returns whether `status` is newer and has other contents.
    pub(super) fn is_superseded(&self, status: &FileStatus) -> bool {
        status.version > self.version && status.content_id != self.content_id
    }
}

/// One open file description.
pub(crate) struct Descriptor {
    pub(super) inode: INodeNo,
    /// The thread and the process that opened it.
    pub(super) thread: ThreadId,
    pub(super) process: ProcessId,
    pub(super) can_read: bool,
    pub(super) can_write: bool,
    /// The contents on which its writes are based.
    pub(super) base: Revision,
    /// Whether it has read or written.
    pub(super) is_used: bool,
    /// Whether a write was refused because `base` is stale. A read or a lock clears that.
    pub(super) is_refused: bool,
    /// Why writes that it had buffered were dropped. That is final.
    pub(super) failure: Option<Failure>,
    /// Whether it has written outside any lock, and keeps the exclusive lease until it is closed.
    pub(super) holds_lease: bool,
    pub(super) has_locked: bool,
    pub(super) is_closed_by_opener: bool,
    /// When a process last closed it. The kernel reports the last close only some time afterwards.
    pub(super) close_time: Option<Instant>,
    /// The oldest contents that a mapping of it may have shown.
    pub(super) mapped_base: Option<Revision>,
    /// The thread and the offset of its first read into the page cache.
    pub(super) first_page_read: Option<(ThreadId, u64)>,
}

impl Descriptor {
    pub(crate) fn new(
        inode: INodeNo,
        (thread, process): (ThreadId, ProcessId),
        access: OpenAccMode,
        status: &FileStatus,
    ) -> Self {
        Self {
            inode,
            thread,
            process,
            can_read: access != OpenAccMode::O_WRONLY,
            can_write: access != OpenAccMode::O_RDONLY,
            base: status.into(),
            is_used: false,
            is_refused: false,
            failure: None,
            holds_lease: false,
            has_locked: false,
            is_closed_by_opener: false,
            close_time: None,
            mapped_base: None,
            first_page_read: None,
        }
    }

    pub(super) fn reset_base(&mut self, base: Revision) {
        (self.base, self.is_refused) = (base, false);
    }

    /// A read moves the base only after a refusal. Until then, the program may rely on a size or on
    /// bytes of the old one.
    pub(super) fn record_read(&mut self, status: &FileStatus) {
        self.is_used = true;
        if self.is_refused {
            self.reset_base(status.into());
        }
    }

    pub(super) fn check_health(&self) -> Result<()> {
        self.failure.or(self.is_refused.then_some(Errno::ESTALE.into())).map_or(Ok(()), Err)
    }
}

pub(super) struct State {
    /// It has the write capability if any descriptor's inode does.
    pub(super) file: File,
    /// The file's path, for messages.
    pub(super) path: String,
    /// The version under the queue. Its metadata may be older.
    pub(super) base: FileStatus,
    /// The modification time of `base`, unless another client has set it under the queue.
    pub(super) base_time: SystemTime,
    /// From this version up to `base`, only this mount has changed the contents.
    pub(super) lineage_start: Revision,
    pub(super) queue: BatchQueue,
    pub(super) has_background_task: bool,
    /// Whether too few servers have answered since the queue was last empty or advanced.
    pub(super) is_in_outage: bool,
    pub(super) descriptors: BTreeMap<FileHandle, Descriptor>,
    pub(super) exclusive_lease: Option<Arc<Lease>>,
    pub(super) shared_lease: Option<Arc<Lease>>,
    pub(super) locks: LockTable,
    /// Whether the lease under `locks` was lost. It is cleared with the last of them.
    pub(super) are_locks_lost: bool,
    pub(super) pages: BTreeMap<INodeNo, CachedPages>,
    /// The inodes that lookups no longer return, whose pages miss this mount's writes too.
    pub(super) detached_inodes: BTreeSet<INodeNo>,
    /// The last replies with attributes to two different threads, the newest first.
    pub(super) size_replies: Vec<(ThreadId, Instant)>,
}

impl State {
    pub(super) fn new(file: File, base: FileStatus) -> Self {
        Self {
            file,
            path: String::new(),
            base_time: Attributes::from_metadata(&base.metadata).modification_time,
            lineage_start: (&base).into(),
            base,
            queue: BatchQueue::default(),
            has_background_task: false,
            is_in_outage: false,
            descriptors: BTreeMap::new(),
            exclusive_lease: None,
            shared_lease: None,
            locks: LockTable::default(),
            are_locks_lost: false,
            pages: BTreeMap::new(),
            detached_inodes: BTreeSet::new(),
            size_replies: Vec::new(),
        }
    }

    pub(super) fn get_descriptor(&mut self, handle: FileHandle) -> Result<&mut Descriptor> {
        Ok(self.descriptors.get_mut(&handle).ok_or(Errno::EBADF)?)
    }

    pub(super) fn get_lease_slot(&mut self, mode: LeaseMode) -> &mut Option<Arc<Lease>> {
        match mode {
            LeaseMode::Exclusive => &mut self.exclusive_lease,
            LeaseMode::Shared => &mut self.shared_lease,
        }
    }

    pub(super) fn has_lease(&self) -> bool {
        self.exclusive_lease.is_some() || self.shared_lease.is_some()
    }

    /// Returns the size with all buffered changes.
    pub(super) fn get_size(&self) -> u64 {
        self.queue.batches.back().map_or(self.base.size, |last| last.changes.get_size())
    }

    /// Returns whether `base` differs from `revision` only by this mount's changes.
    pub(super) fn is_current(&self, revision: Revision) -> bool {
        revision.version >= self.lineage_start.version
            || [self.lineage_start.content_id, self.base.content_id].contains(&revision.content_id)
    }

    /// Fails if the writes of `handle` cannot succeed, whatever the grid holds.
    pub(super) fn check_writer(&mut self, handle: FileHandle) -> Result<()> {
        if self.are_locks_lost {
            return Err(Errno::ESTALE.into());
        }
        self.get_descriptor(handle)?.check_health()
    }

    /// Moves the base to `status`, if that is newer. Other contents count as another client's, and
    /// require that the queue is not positional.
    pub(super) fn advance_base(&mut self, status: &FileStatus) {
        if status.version <= self.base.version {
            return;
        }
        if status.content_id != self.base.content_id {
            self.lineage_start = status.into();
            self.queue.rebase_appends(status.size);
        }
        if self.queue.is_empty() {
            self.base_time = Attributes::from_metadata(&status.metadata).modification_time;
        }
        self.base = status.clone();
    }
}
