//! The state of a session, and the dispatch of its events.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::sync::Arc;
use std::time::SystemTime;

use fuser::{Errno, FileHandle, INodeNo};
use rangemap::RangeMap;
use tokio::sync::oneshot;
use tokio::time::Instant;
use truckee_client::{
    Error, File, FileId, FileStatus, Lease, LeaseMode, PinnedReader, Version, VersionView,
};
use truckee_directory::Attributes;

use super::admission::WaitingChange;
use super::barriers::Epoch;
use super::batch::{Batch, BatchKind, BatchQueue};
use super::commits::CommitState;
use super::descriptor::{Descriptor, Revision};
use super::drops::Drops;
use super::event::Event;
use super::job::Job;
use super::page_merges::PageOrigin;
use super::pages::CachedPages;
use super::rewrite_marks::RewriteMarks;
use super::split_calls::EndedCalls;
use super::write_back::WriteBack;
use crate::errno::Result;
use crate::kernel::ThreadId;
use crate::lock::contention::RELEASE_DELAY;
use crate::lock::table::LockTable;
use crate::page_cache::overwrites::Overwrites;
use crate::unsaved::writer::RecoveryFiles;
use crate::write::attribute_change::TimeChange;

pub(crate) struct State {
    pub(super) write_back: Arc<WriteBack>,
    /// It has the write capability if any descriptor's inode does.
    pub(super) file: File,
    /// The file's path, for messages.
    pub(super) path: String,
    /// The version under the queue. Its metadata may be older.
    pub(super) base: FileStatus,
    /// The modification time of `base`, unless another client has set it under the queue.
    pub(super) base_time: SystemTime,
    /// From this version up to `base`, only this mount has changed the contents.
    pub(super) last_foreign_change: Revision,
    /// The version with which this session has created the file, while [`Self::is_new_file`] may hold.
    pub(super) creation_version: Option<Version>,
    /// Whether a lock that may protect the file was known to be lost at that creation.
    pub(super) is_created_after_loss: bool,
    pub(super) descriptors: BTreeMap<FileHandle, Descriptor>,
    /// The changes that are not in `queue` yet, in order of arrival.
    pub(super) waiting_changes: VecDeque<WaitingChange>,
    /// Whether they wait for a job: an acquisition, a comparison or a spill.
    pub(super) is_preparing: bool,
    /// The descriptor and inode of an append that may have further requests, and keeps the lease.
    pub(super) large_append: Option<(FileHandle, INodeNo)>,
    /// The inodes whose lock a job waits for.
    pub(super) awaited_inodes: BTreeSet<INodeNo>,
    pub(super) queue: BatchQueue,
    pub(super) commits: CommitState,
    pub(super) drops: Drops,
    /// The start and the holders of the last unlock of another file that has failed with `EBUSY` for this one.
    pub(super) busy_unlock: Option<(Epoch, BTreeSet<u32>)>,
    /// The running jobs that write to the recovery directory.
    pub(super) unsaved_job_count: usize,
    /// The files of the last permanent failure, which also take the mapped pages that follow it.
    pub(super) recovery: Option<RecoveryFiles>,
    pub(super) exclusive_lease: Option<Arc<Lease>>,
    pub(super) shared_lease: Option<Arc<Lease>>,
    pub(super) locks: LockTable,
    pub(super) rewrite_marks: RewriteMarks,
    /// Whether the lease under `locks` was lost. It is cleared with the last of them.
    pub(super) are_locks_lost: bool,
    pub(super) pages: BTreeMap<INodeNo, CachedPages>,
    /// What was last removed from `pages` for each inode, until an invalidation has dropped those pages.
    pub(super) forgotten_pages: BTreeMap<INodeNo, Revision>,
    pub(super) page_origins: BTreeMap<INodeNo, RangeMap<u64, PageOrigin>>,
    /// The version under the queue, while that has only pages that were buffered without the lease.
    pub(super) page_base: Option<PinnedReader>,
    pub(super) is_rebasing_pages: bool,
    /// The descriptors whose pages must be current until the last of `locks` is removed.
    pub(super) lock_followers: BTreeSet<FileHandle>,
    /// When each descriptor was opened, until its thread's first `fstat`.
    pub(super) open_times: BTreeMap<FileHandle, Instant>,
    /// The threads that repeat an `open`, each writer with the inode that its lookup must find.
    pub(super) redirected_opens: BTreeMap<u32, Option<INodeNo>>,
    /// For each inode whose size in the kernel has been current, `last_foreign_change` at that time.
    pub(super) size_versions: BTreeMap<INodeNo, Version>,
    pub(super) overwrites: Overwrites,
    /// The events for which [`Self::must_defer`] held.
    deferred_events: Vec<Event>,
    /// The jobs that the current event has started.
    pub(super) jobs: Vec<Job>,
    has_timer: bool,
    is_stopped: bool,
}

impl State {
    /// Returns the newest known version that another client may have made.
    pub(crate) fn get_foreign_version(&self) -> Version {
        self.last_foreign_change.version
    }

    pub(super) fn new(write_back: Arc<WriteBack>, file: File, base: FileStatus) -> Self {
        Self {
            write_back,
            file,
            path: String::new(),
            base_time: Attributes::from_metadata(&base.metadata).modification_time,
            last_foreign_change: (&base).into(),
            base,
            creation_version: None,
            is_created_after_loss: false,
            descriptors: BTreeMap::new(),
            waiting_changes: VecDeque::new(),
            is_preparing: false,
            large_append: None,
            awaited_inodes: BTreeSet::new(),
            queue: BatchQueue::default(),
            commits: CommitState::default(),
            drops: Drops::default(),
            busy_unlock: None,
            unsaved_job_count: 0,
            recovery: None,
            exclusive_lease: None,
            shared_lease: None,
            locks: LockTable::default(),
            rewrite_marks: RewriteMarks::default(),
            are_locks_lost: false,
            pages: BTreeMap::new(),
            forgotten_pages: BTreeMap::new(),
            page_origins: BTreeMap::new(),
            page_base: None,
            is_rebasing_pages: false,
            lock_followers: BTreeSet::new(),
            open_times: BTreeMap::new(),
            redirected_opens: BTreeMap::new(),
            size_versions: BTreeMap::new(),
            overwrites: Overwrites::default(),
            deferred_events: Vec::new(),
            jobs: Vec::new(),
            has_timer: false,
            is_stopped: false,
        }
    }

    /// Applies `event` and all that it unblocks, and returns the jobs to start.
    pub(super) fn handle_event(&mut self, event: Event) -> Vec<Job> {
        self.apply_event(event);
        take(&mut self.deferred_events).into_iter().for_each(|event| self.apply_event(event));
        if self.deferred_events.iter().any(|event| matches!(event, Event::Observe(..))) {
            self.start_page_rebase();
        }
        self.admit_changes();
        self.start_commit(self.commits.is_in_doubt() && !self.deferred_events.is_empty());
        self.limit_large_append();
        self.remove_rewrite_marks();
        self.upload_next_batch();
        self.advance_page_base();
        self.pin_pages();
        self.invalidate_dropped_pages();
        if self.queue.batches.iter().all(Batch::is_incomplete) {
            self.commits.retained_locks.clear();
        }
        let needs_pin =
            || !self.has_lease() && self.descriptors.values().any(Descriptor::needs_pin);
        let is_writing = !self.queue.is_empty() || self.is_preparing;
        if !self.has_timer && (is_writing || needs_pin()) {
            self.has_timer = true;
            self.jobs.push(Job::Sleep);
        }
        take(&mut self.jobs)
    }

    /// While a commit is in doubt, a newer version may be this mount's own, and its batch must stay.
    /// A failure is reported only once the unsaved data is durable.
    fn must_defer(&self, event: &Event) -> bool {
        match event {
            Event::Observe(status, _) => {
                (self.commits.is_in_doubt() || self.find_page_base().is_some())
                    && Revision::from(&self.base).is_superseded(status)
            }
            Event::LeaseLost(..) => self.commits.is_in_doubt(),
            Event::Pause(_) => self.commits.is_in_doubt() || self.commits.is_paused,
            Event::Flush(..) | Event::WaitForUnsavedData(_) => self.unsaved_job_count > 0,
            Event::Stop(_) => self.commits.is_running,
            _ => false,
        }
    }

    /// Fails the events that wait for the outcome of a commit, which `error` keeps unknown.
    pub(super) fn fail_deferred_events(&mut self, error: &Error) {
        for event in take(&mut self.deferred_events) {
            match event {
                Event::Observe(_, reply) | Event::LeaseLost(_, reply) => {
                    reply.send(Err(error.clone()))
                }
                Event::Pause(reply) => reply.send(Err(error.clone())),
                event => self.deferred_events.push(event),
            }
        }
    }

    fn apply_event(&mut self, event: Event) {
        if self.must_defer(&event) {
            return self.deferred_events.push(event);
        }
        match event {
            Event::Open(handle, descriptor, status) => {
                if self.queue.is_empty() && !self.commits.is_in_doubt() && !self.has_lease() {
                    self.observe_status(&status);
                }
                if descriptor.node.is_writable() {
                    self.file = descriptor.node.file.clone();
                }
                self.path.clone_from(&descriptor.node.get_location().path);
                self.record_opened_size(&descriptor);
                self.open_times.insert(handle, Instant::now());
                self.cancel_revalidations(descriptor.thread);
                self.descriptors.insert(handle, *descriptor);
                self.drops.add_descriptor(handle);
            }
            Event::Read { handle, bytes, view, is_explicit } => {
                let is_current =
                    self.get_descriptor(handle).is_ok_and(|it| self.is_current(it.base));
                if let Ok(reader) = self.edit_descriptor(handle)
                    && (is_explicit || !reader.is_refused)
                {
                    reader.record_read(bytes, view, is_current);
                }
            }
            Event::Close { handle, process } => {
                self.descriptors.entry(handle).and_modify(|descriptor| {
                    descriptor.record_close(process);
                });
            }
            Event::Release(handle) => self.remove_descriptor(handle),
            Event::OpenEmpty(handle, kind) => {
                self.descriptors.entry(handle).and_modify(|writer| writer.empty_open = Some(kind));
            }

            Event::Change(change) => {
                self.end_displaced_calls(&change);
                self.waiting_changes.push_back(change);
            }
            Event::ChangeRefused(handle, failure) => {
                if self.is_rewritten_through(handle) {
                    self.drop_rewrite(failure, "a write of the new contents has failed");
                }
            }
            Event::Killed(handle, pid) => self.drop_killed_rewrite(handle, pid),
            Event::EndLargeAppend(handle) => self.end_large_append(handle),
            Event::EndCalls(ended) => self.end_calls(ended),
            Event::Flush(scope, lock_holder, reply) => {
                if let Some(holder) = lock_holder.and_then(|it| self.descriptors.get(&it)) {
                    self.end_calls(EndedCalls::Inode(holder.inode));
                }
                self.begin_flush(scope, reply);
            }
            Event::Observe(status, reply) => {
                self.observe_status(&status);
                reply.send(Ok(()));
            }
            Event::Pause(reply) => {
                let (pause, receiver) = oneshot::channel();
                self.commits.is_paused = true;
                self.jobs.push(Job::WaitForResume(receiver));
                reply.send(Ok(pause));
            }
            Event::AttributesCommitted(change) => {
                // A later write must not take this time for another client's.
                if let Some(TimeChange::Explicit(time)) = change.modification_time {
                    self.base_time = time;
                }
                self.queue
                    .batches
                    .iter_mut()
                    .for_each(|batch| batch.attributes.remove_fields(change));
            }
            Event::WaitForUnsavedData(reply) => reply.send(()),
            Event::Stop(reply) => {
                reply.send(());
                self.drop_batches(0, Errno::ENOTCONN.into(), "the mount was stopped");
                (self.is_stopped, self.are_locks_lost) = (true, true);
                self.publish_locks();
            }

            Event::Created(lease) => {
                self.begin_new_file();
                self.exclusive_lease = self.exclusive_lease.take().or(lease);
            }
            Event::LeaseLost(lease, reply) => {
                if self.get_lease().is_some_and(|current| Arc::ptr_eq(&current, &lease)) {
                    self.mark_leases_lost("the lease was broken, or expired");
                }
                reply.send(Ok(()));
            }
            Event::TakeUnusedLeases(reply) => reply.send(self.take_unused_leases()),
            Event::Lock(new, lease, reply) => reply.send(self.try_lock(new, lease)),
            Event::Unlock(removal, reply) => reply.send(self.remove_locks(removal)),

            Event::Tick => {
                self.has_timer = false;
                self.handle_tick();
            }
            Event::Resumed => {
                // Waiting commits go before the next pause.
                self.commits.is_paused = false;
                self.admit_changes();
                self.start_commit(false);
            }
            Event::InodeLocked(inode) => self.end_split_calls(inode),
            Event::InodeLockFailed(inode) => self.end_idle_calls(inode),
            Event::LeaseAcquired(result) => self.finish_acquisition(result),
            Event::Compared { handle, current, target, is_unchanged } => {
                self.finish_comparison(handle, (current, target), is_unchanged);
            }
            Event::Committed(attempt, result) => self.finish_commit(&attempt, result),
            Event::PagesRebased(result) => self.finish_page_rebase(result),
            Event::Spilled { original, result } => self.finish_spill(&original, result),
            Event::UnsavedDataWritten(files) => {
                (self.recovery, self.unsaved_job_count) = (files, self.unsaved_job_count - 1)
            }
        }
    }

    fn handle_tick(&mut self) {
        // A wait for commits that succeed is the write's normal progress, which no signal ends.
        if self.commits.is_delayed || (self.is_preparing && self.exclusive_lease.is_none()) {
            self.fail_waiting_changes(|arrival| arrival.is_interrupted().then_some(Errno::EINTR));
        }
        self.fail_stalled_waiters();
        if !self.limit_partial_write(true) {
            self.queue.request_commit();
        }
        // No commit frees the memory of an incomplete batch, so many small ones could keep all of it.
        self.start_spill(1);
        drop(self.take_unused_leases());
        if !self.has_lease() {
            self.descriptors.values_mut().for_each(Descriptor::pin_base);
        }
    }

    fn remove_descriptor(&mut self, handle: FileHandle) {
        self.drop_failed_truncation(handle);
        self.end_rewrite(|batch| batch.rewrite.as_ref().is_some_and(|it| it.handle == handle));
        self.set_rewrite_reader(handle, false);
        let Some(Descriptor { inode, .. }) = self.descriptors.remove(&handle) else { return };
        // The kernel drops the pages at the next open.
        if self.list_descriptors(inode).next().is_none() {
            self.pages.remove(&inode);
            self.forgotten_pages.remove(&inode);
            self.page_origins.remove(&inode);
            self.overwrites.remove_ranges(inode, u64::MAX);
            self.size_versions.remove(&inode);
        }
        self.open_times.remove(&handle);
        self.lock_followers.remove(&handle);
        self.drops.remove_descriptor(handle);
        self.end_large_append(handle);
        if self.queue.batches.iter().any(|batch| batch.writers.contains_key(&handle)) {
            self.queue.request_commit();
        }
    }

    /// Moves the base to `status`, if that is newer. Other contents are another client's.
    pub(super) fn observe_status(&mut self, status: &FileStatus) {
        if status.version <= self.base.version {
            return;
        }
        if status.content_id != self.base.content_id {
            if self.has_lease() || self.queue.is_positional() {
                let conflict = Error::Conflict { base: self.base.version, current: status.version };
                self.mark_leases_lost(&conflict.to_string());
            }
            self.last_foreign_change = status.into();
            self.queue.rebase_appends(status.size);
        }
        if self.queue.is_empty() {
            self.base_time = Attributes::from_metadata(&status.metadata).modification_time;
        }
        self.base = status.clone();
    }

    pub(super) fn take_unused_leases(&mut self) -> Vec<Arc<Lease>> {
        let is_writing = self.queue.is_positional()
            || !self.waiting_changes.is_empty()
            || self.large_append.is_some()
            || self.descriptors.values().any(|descriptor| descriptor.holds_lease);
        let needs_exclusive = is_writing || self.locks.needs_lease(LeaseMode::Exclusive);
        let needs_shared = self.locks.needs_lease(LeaseMode::Shared);
        let shared = self.shared_lease.take_if(|_| self.is_stopped || !needs_shared);
        let exclusive = self.exclusive_lease.take_if(|_| self.is_stopped || !needs_exclusive);
        if exclusive.is_some() {
            self.advance_descriptors();
        }
        shared.into_iter().chain(exclusive).collect()
    }

    /// Moves each current descriptor past this mount's changes, so that a later comparison finds only
    /// those of other clients.
    fn advance_descriptors(&mut self) {
        let (base, start) = (Revision::from(&self.base), self.last_foreign_change.version);
        for descriptor in self.descriptors.values_mut() {
            if descriptor.can_write && descriptor.base.version >= start {
                let is_base = |view: &VersionView| view.get_status().content_id == base.content_id;
                descriptor.advance_base(base, self.file.get_newest_view().filter(is_base));
            }
        }
    }

    pub(super) fn get_file_id(&self) -> FileId {
        self.file.get_capability().get_file_id()
    }

    pub(super) fn get_descriptor(&self, handle: FileHandle) -> Result<&Descriptor> {
        Ok(self.descriptors.get(&handle).ok_or(Errno::EBADF)?)
    }

    pub(super) fn edit_descriptor(&mut self, handle: FileHandle) -> Result<&mut Descriptor> {
        Ok(self.descriptors.get_mut(&handle).ok_or(Errno::EBADF)?)
    }

    pub(super) fn list_descriptors(&self, inode: INodeNo) -> impl Iterator<Item = &Descriptor> {
        self.descriptors.values().filter(move |descriptor| descriptor.inode == inode)
    }

    pub(crate) fn has_writers(&self) -> bool {
        self.descriptors.values().any(|descriptor| descriptor.can_write)
    }

    pub(crate) fn has_writable_mapping(&self) -> bool {
        self.descriptors.values().any(Descriptor::has_writable_mapping)
    }

    /// Returns whether the newest known contents, with all buffered changes, are those of `status`.
    pub(crate) fn has_contents(&self, status: &FileStatus) -> bool {
        self.base.content_id == status.content_id
            && self.queue.batches.iter().all(|batch| batch.kind == BatchKind::Attributes)
    }

    /// Returns the descriptors that process `pid` has opened.
    pub(crate) fn list_process_handles(&self, pid: u32) -> Vec<FileHandle> {
        self.descriptors.iter().filter(|(_, it)| it.process.pid == pid).map(|it| *it.0).collect()
    }

    /// Returns whether the last close of a writing descriptor may not have been reported yet.
    pub(crate) fn has_closing_writer(&self) -> bool {
        let mut writers = self.descriptors.values().filter(|descriptor| descriptor.can_write);
        writers.any(|writer| writer.close_time.is_some_and(|time| time.elapsed() < RELEASE_DELAY))
    }

    /// Returns the descriptors of `inode`, each with whether it can read and whether it can write.
    pub(crate) fn list_access_modes(&self, inode: INodeNo) -> Vec<(FileHandle, bool, bool)> {
        let descriptors = self.descriptors.iter().filter(|(_, other)| other.inode == inode);
        descriptors.map(|(handle, other)| (*handle, other.can_read, other.can_write)).collect()
    }

    pub(crate) fn is_opened_by(&self, handle: FileHandle, thread: ThreadId) -> bool {
        thread != ThreadId::UNMAPPED
            && self.get_descriptor(handle).is_ok_and(|it| it.thread == thread)
    }

    /// Returns the descriptors that were opened before another client's last change.
    pub(crate) fn list_outdated_handles(&self) -> Vec<FileHandle> {
        let descriptors = self.descriptors.iter();
        descriptors
            .filter(|(_, it)| it.opened_version < self.last_foreign_change.version)
            .map(|it| *it.0)
            .collect()
    }

    /// Returns the descriptors of `inode` that `thread` has opened.
    pub(crate) fn list_thread_handles(&self, inode: INodeNo, thread: ThreadId) -> Vec<FileHandle> {
        let descriptors = self.descriptors.iter();
        descriptors
            .filter(|(_, it)| (it.inode, it.thread) == (inode, thread))
            .map(|it| *it.0)
            .collect()
    }

    pub(super) fn get_lease(&self) -> Option<Arc<Lease>> {
        self.exclusive_lease.as_ref().or(self.shared_lease.as_ref()).cloned()
    }

    pub(crate) fn has_lease(&self) -> bool {
        self.exclusive_lease.is_some() || self.shared_lease.is_some()
    }

    pub(crate) fn has_locks(&self) -> bool {
        self.locks.count_locks() > 0
    }

    pub(crate) fn has_rewrite(&self) -> bool {
        self.queue.find_rewrite().is_some()
    }

    /// Returns the size with all buffered changes.
    pub(super) fn get_size(&self) -> u64 {
        self.queue.batches.back().map_or(self.base.size, |last| last.changes.get_size())
    }

    /// Returns whether `base` differs from `revision` only by this mount's changes.
    pub(super) fn is_current(&self, revision: Revision) -> bool {
        let start = self.last_foreign_change;
        revision.version >= start.version
            || [start.content_id, self.base.content_id].contains(&revision.content_id)
    }

    /// Fails if the writes of `handle` cannot succeed, whatever the grid holds.
    pub(super) fn check_writer(&self, handle: FileHandle) -> Result<()> {
        if self.are_locks_lost {
            return Err(Errno::ESTALE.into());
        }
        self.get_descriptor(handle)?.check_health()
    }

    /// Fails if `handle` has a lock whose lease is lost or, with `needs_base`, if another client is
    /// known to have changed the file since its base.
    pub(crate) fn check_reader(&self, handle: FileHandle, needs_base: bool) -> Result<()> {
        let has_lock = || self.locks.list_locks().any(|held| held.handle == handle);
        let is_stale = needs_base && !self.is_current(self.get_descriptor(handle)?.base);
        let is_lost = self.are_locks_lost || self.get_lease().is_some_and(|lease| lease.is_lost());
        if is_stale || (is_lost && has_lock()) {
            return Err(Errno::ESTALE.into());
        }
        Ok(())
    }
}
