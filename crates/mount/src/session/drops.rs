//! Keeps every acknowledging call from succeeding after a drop of the data that it covers.
//!
//! A drop leaves the queue as empty as a commit does. So the session counts its drops, and each
//! descriptor and write lock remembers the count up to which it has reported them.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use fuser::{FileHandle, LockOwner, LockType};

use super::Session;
use super::descriptor::Descriptor;
use super::event::FlushScope;
use super::job::Job;
use super::state::State;
use crate::errno::{Failure, Result};
use crate::kernel::{CloseCause, ThreadId};
use crate::lock::table::{LockKind, LockRequest, LockTable};

#[derive(Default)]
pub(super) struct Drops {
    count: u64,
    last_failure: Option<Failure>,
    /// `count` at the last unlock of another file that has covered this one.
    published_count: u64,
    /// Whether the kernel may still cache dropped bytes.
    has_cached_bytes: bool,
    /// For each descriptor, `count` at its open or its last `fsync`.
    descriptor_counts: BTreeMap<FileHandle, u64>,
    /// For each owner that has set a write lock, `count` at that time or at its last unlock.
    owner_counts: BTreeMap<(LockKind, LockOwner), u64>,
}

impl Drops {
    pub(super) fn add_drop(&mut self, failure: Failure) {
        (self.count, self.last_failure) = (self.count + 1, Some(failure));
        self.has_cached_bytes = true;
    }

    pub(super) fn add_descriptor(&mut self, handle: FileHandle) {
        self.descriptor_counts.insert(handle, self.count);
    }

    pub(super) fn remove_descriptor(&mut self, handle: FileHandle) {
        self.descriptor_counts.remove(&handle);
    }

    pub(super) fn add_lock(&mut self, lock: &LockRequest) {
        if lock.lock_type == LockType::Write {
            self.owner_counts.entry((lock.kind, lock.owner)).or_insert(self.count);
        }
    }

    /// Forgets the owners that have no lock in `locks`.
    pub(super) fn retain_owners(&mut self, locks: &LockTable) {
        self.owner_counts.retain(|owner, _| locks.has_owner(*owner));
    }

    /// Returns the count up to which the owner of `lock` has reported the drops.
    pub(super) fn get_owner_count(&self, lock: &LockRequest) -> Option<u64> {
        self.owner_counts.get(&(lock.kind, lock.owner)).copied()
    }

    fn find_failure(&self, reported_count: Option<u64>) -> Option<Failure> {
        self.last_failure.filter(|_| reported_count.is_some_and(|count| count < self.count))
    }
}

impl State {
    /// Removes dropped bytes from the page cache, once no failed mapping can still have dirty pages.
    /// Each of those would be refused by itself, and start another invalidation.
    pub(super) fn invalidate_dropped_pages(&mut self) {
        let has_failed =
            |writer: &Descriptor| writer.failure.is_some() && writer.has_writable_mapping();
        if self.drops.has_cached_bytes && !self.descriptors.values().any(has_failed) {
            self.drops.has_cached_bytes = false;
            let inodes = self.pages.keys().copied();
            let inodes: Vec<_> =
                inodes.filter(|inode| !self.keeps_other_version(*inode, self.get_size())).collect();
            self.jobs.extend(inodes.into_iter().map(Job::InvalidatePages));
        }
    }

    /// Fails the call with `failure`, which thereby counts as reported.
    fn report_drop(&self, failure: Option<Failure>) -> Result<()> {
        let Some(failure) = failure else { return Ok(()) };
        self.write_back.unreported_drops.remove_file(self.get_file_id());
        Err(failure)
    }

    /// Returns whether a drop of a write through `handle` may reach no program, and the servers
    /// may answer now. The last `close` of a redirection is usually that of an exit.
    pub(super) fn may_hide_write_error(&self, handle: FileHandle) -> bool {
        self.get_descriptor(handle).is_ok_and(|descriptor| descriptor.is_redirection)
            && !(self.has_rewrite() || self.commits.is_delayed)
    }

    /// Fails if writes through `handle` were dropped.
    pub(super) fn report_writer_failure(&self, handle: FileHandle) -> Result<()> {
        self.report_drop(self.get_descriptor(handle)?.failure)
    }
}

impl Session {
    /// Serves `fsync`, which covers the writes through every descriptor of the file. As in Linux, it
    /// reports a drop once through each descriptor that was open, and through a later one if no call has.
    pub(crate) async fn sync_descriptor(self: &Arc<Self>, handle: FileHandle) -> Result<()> {
        let result = self.flush_under_inode_lock(handle, FlushScope::All).await;
        self.wait_for_unsaved_data().await;
        let state = &mut *self.state.lock();
        let count = state.drops.count;
        let reported_count =
            state.drops.descriptor_counts.get_mut(&handle).map(|old| std::mem::replace(old, count));
        let unreported = self.write_back.unreported_drops.remove_file(self.file_id);
        let failure = state.drops.find_failure(reported_count).or(unreported);
        state.report_drop(failure).and(result).and(state.check_writer(handle))
    }

    /// Commits what a `close` of `handle` by `caller` acknowledges. `pid` is that of a process that may
    /// have opened or written it.
    pub(super) async fn acknowledge_close(
        self: &Arc<Self>,
        (handle, caller): (FileHandle, ThreadId),
        mut pid: Option<u32>,
    ) -> Result<()> {
        let cause = LazyLock::new(|| self.write_back.kernel.find_close_cause(caller));
        if let Some(killed_pid) = pid
            && self.inspect_state(State::has_rewrite)
            && *cause == CloseCause::Signal
            && !self.record_kill(handle, killed_pid)
        {
            pid = None;
        }
        let result = self.flush_changes(FlushScope::Descriptor { handle, pid }).await;
        self.wait_for_unsaved_data().await;
        let failure =
            self.inspect_state(|state| state.get_descriptor(handle).map(|it| it.failure))?;
        if let Some(receipt) = self.inspect_state(|state| state.find_current_save(handle))
            && result.is_ok()
            && *cause == CloseCause::Signal
        {
            Box::pin(self.record_failed_save(handle, receipt)).await;
        }
        // No program gets the result of a `close` at its exit.
        if failure.is_some() && matches!(*cause, CloseCause::Call | CloseCause::Unknown) {
            self.write_back.unreported_drops.remove_file(self.file_id);
        }
        let health = self.inspect_state(|state| state.get_descriptor(handle)?.check_health());
        failure.map_or(result.and(health), Err)
    }

    /// Ends an unlock or a downgrade of `held` through `handle`, whose commit has had `result`.
    /// `reported_count` is that of the owner before the call.
    pub(super) async fn acknowledge_unlock(
        self: &Arc<Self>,
        (handle, held): (FileHandle, LockRequest),
        reported_count: Option<u64>,
        result: Result<()>,
    ) -> Result<()> {
        self.wait_for_unsaved_data().await;
        let state = &mut *self.state.lock();
        let count = state.drops.count;
        state.drops.owner_counts.entry((held.kind, held.owner)).and_modify(|old| *old = count);
        let failure = state.drops.find_failure(reported_count);
        state.report_drop(failure).and(state.report_writer_failure(handle)).and(result)
    }

    /// Ends an unlock of another file, whose commit of this one has had `result`. It fails once for a drop that
    /// no call on this file has reported.
    pub(super) async fn acknowledge_publication(
        self: &Arc<Self>,
        result: Result<()>,
    ) -> Result<()> {
        self.wait_for_unsaved_data().await;
        let drops = &mut self.state.lock().drops;
        let is_new = std::mem::replace(&mut drops.published_count, drops.count) < drops.count;
        let unreported = self.write_back.unreported_drops.find_failure(self.file_id);
        unreported.filter(|_| is_new).map_or(result, Err)
    }

    /// Commits the changes in `scope`, for a rename by process `pid`. It fails for as long as that
    /// process has a descriptor whose writes were dropped.
    pub(crate) async fn flush_for_rename(
        self: &Arc<Self>,
        pid: u32,
        scope: FlushScope,
    ) -> Result<()> {
        let result = self.publish_changes(scope).await;
        self.wait_for_unsaved_data().await;
        self.inspect_state(|state| {
            // The release of a closed descriptor may arrive after the process's next request.
            let mut descriptors = (state.descriptors.values())
                .filter(|descriptor| descriptor.is_used_by(pid) && !descriptor.is_closed_by_opener);
            state.report_drop(descriptors.find_map(|descriptor| descriptor.failure)).and(result)
        })
    }
}
