//! Keeps the requests of one `write` call together: in one version, or for an append, whose requests
//! are each acknowledged, under one lease.
//!
//! Linux marks no request as the last of its call. The call has ended once its thread makes another, or
//! once a request or the mount holds the kernel's lock of the inode exclusively.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, FileHandle, INodeNo};
use tokio::time::{Instant, sleep};
use truckee_client::LeaseMode;

use super::Session;
use super::admission::WaitingChange;
use super::batch::{Batch, BatchKind, COMMIT_THRESHOLD_BYTES};
use super::descriptor::Descriptor;
use super::event::{Change, Event, WriteRequest};
use super::job::{Job, TICK_INTERVAL};
use super::state::State;
use super::write_back::STALL_TIMEOUT;
use crate::inode::Location;
use crate::kernel::{ThreadId, is_maximal_request, may_have_successor};
use crate::write::changes::MAX_NODE_COUNT;

/// How long a series of maximal requests delays its background commit, before that asks for their end.
const PARTIAL_WRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// The tree nodes of a partial write at which the mount asks for the end of its calls.
const SOFT_NODE_LIMIT: u32 = 1200;
/// The tree nodes at which a partial write is cut. A call that joins a nearly full batch stays below it.
const HARD_NODE_LIMIT: u32 = MAX_NODE_COUNT + 100;
/// Past [`SOFT_NODE_LIMIT`] each write waits this long, so that the request for the inode's lock
/// blocks new calls before they fill the version.
const THROTTLE_DELAY: Duration = Duration::from_millis(10);

/// The last request of a call that may have further ones.
struct SplitCall {
    /// The offset of the next request.
    end: u64,
    is_maximal: bool,
    time: Instant,
}

/// The calls that keep a batch incomplete.
pub(super) struct PartialWrite {
    /// The key is the thread ID and the inode.
    calls: BTreeMap<(u32, INodeNo), SplitCall>,
    start_time: Instant,
    /// The ticks with a waiter since the last request. Unlike a clock, they stop while the mount is paused.
    idle_tick_count: u32,
}

/// Selects the calls that are known to have ended.
pub(crate) enum EndedCalls {
    /// This thread has made another call.
    Thread(ThreadId),
    /// The kernel's lock of this inode has another holder.
    Inode(INodeNo),
}

impl WriteRequest {
    /// Returns whether it is an append that acquires the exclusive lease, and keeps it until its call has ended.
    pub(super) fn is_partial_append(&self) -> bool {
        self.is_append && may_have_successor(self.data.len())
    }

    /// Returns whether its batch stays incomplete until its call has ended.
    pub(super) fn is_partial(&self) -> bool {
        !self.is_synchronous && may_have_successor(self.data.len())
    }
}

impl Batch {
    /// Buffers mapped pages. They cannot wait for the end of a call, because Linux makes the next call
    /// wait for them under the inode's lock. So those that would fill its version are deferred.
    pub(super) fn write_pages(&mut self, offset: u64, data: Bytes) {
        let is_deferred = self.partial_write.is_some()
            && self.kind != BatchKind::Replacement
            && self.changes.needs_node_count(SOFT_NODE_LIMIT);
        match self.changes.has_deferred_pages() || is_deferred {
            true => self.edit_changes().defer_pages(offset, data),
            false => self.edit_changes().write_bytes(offset, data),
        }
    }
}

impl State {
    /// Returns whether `change` is an append for whose call alone the session has the exclusive lease. It is
    /// committed like one without a lease, so that a loss of that lease does not fail its descriptor.
    pub(super) fn is_leased_for_call(&self, change: &Change) -> bool {
        let Change::Write(request @ WriteRequest { is_append: true, .. }) = change else {
            return false;
        };
        self.exclusive_lease.is_some()
            && !is_maximal_request(request.data.len() as u64)
            && self.queue.is_empty()
            && !self.has_lease_holder()
    }

    /// Returns whether a lock or a descriptor relies on the exclusive lease beyond one call.
    pub(super) fn has_lease_holder(&self) -> bool {
        self.locks.needs_lease(LeaseMode::Exclusive)
            || self.descriptors.values().any(|descriptor| descriptor.holds_lease)
    }

    /// Precedes the buffering of `request` by `caller`, in a file of `size` bytes. Unless it continues the
    /// thread's previous call, that has ended.
    pub(super) fn end_previous_call(
        &mut self,
        (inode, caller): (INodeNo, ThreadId),
        request: &WriteRequest,
        size: u64,
    ) {
        let offset = if request.is_append { size } else { request.offset };
        let call = self.find_partial_write().and_then(|it| it.calls.get(&(caller.0, inode)));
        if call.is_some_and(|call| call.end != offset) {
            self.end_calls(EndedCalls::Thread(caller));
        }
    }

    /// Follows the buffering of `request` under the exclusive lease, in a file of `size` bytes.
    pub(super) fn track_split_call(
        &mut self,
        (inode, caller): (INodeNo, ThreadId),
        request: &WriteRequest,
        size: u64,
    ) {
        if !request.is_partial() {
            return self.end_calls(EndedCalls::Thread(caller));
        }
        let Some(last) = self.queue.batches.back_mut() else { return };
        let (now, length) = (Instant::now(), request.data.len() as u64);
        let partial_write = last.partial_write.get_or_insert(PartialWrite {
            calls: BTreeMap::new(),
            start_time: now,
            idle_tick_count: 0,
        });
        let end = length + if request.is_append { size } else { request.offset };
        let call = SplitCall { end, is_maximal: is_maximal_request(length), time: now };
        partial_write.calls.insert((caller.0, inode), call);
        partial_write.idle_tick_count = 0;
    }

    fn find_partial_write(&self) -> Option<&PartialWrite> {
        self.queue.batches.back()?.partial_write.as_ref()
    }

    fn list_call_inodes(&self) -> BTreeSet<INodeNo> {
        let calls = self.find_partial_write().into_iter().flat_map(|it| it.calls.keys());
        calls.map(|(_, inode)| *inode).collect()
    }

    /// Returns whether that has started a job.
    fn request_inode_locks(&mut self, inodes: impl IntoIterator<Item = INodeNo>) -> bool {
        let job_count = self.jobs.len();
        let new_inodes = inodes.into_iter().filter(|inode| self.awaited_inodes.insert(*inode));
        self.jobs.extend(new_inodes.map(|inode| Job::LockInode(inode, Duration::ZERO)));
        self.jobs.len() > job_count
    }

    /// Follows the arrival of `waiting`. If it holds the lock of its inode, no write through that is in progress,
    /// and a change through another inode must not wait for that lock.
    pub(super) fn end_displaced_calls(&mut self, waiting: &WaitingChange) {
        if matches!(waiting.change, Change::Truncate(_) | Change::Allocate { .. })
            && let Ok(&Descriptor { inode, .. }) = self.get_descriptor(waiting.handle)
        {
            self.end_calls(EndedCalls::Inode(inode));
            self.large_append.take_if(|(_, appended)| *appended == inode);
        }
    }

    /// Returns the inodes whose calls `waiting` would split, and which its own call has not locked.
    fn list_blocking_inodes(&self, waiting: &WaitingChange) -> BTreeSet<INodeNo> {
        let mut inodes = match &waiting.change {
            Change::Truncate(0) | Change::Rewrite => self.list_call_inodes(),
            change if change.is_append() => BTreeSet::new(),
            _ => return BTreeSet::new(),
        };
        inodes.extend(self.large_append.map(|(_, inode)| inode));
        // An `open` with `O_TRUNC` locks no inode.
        if !matches!(waiting.change, Change::Rewrite)
            && let Ok(descriptor) = self.get_descriptor(waiting.handle)
        {
            inodes.remove(&descriptor.inode);
        }
        inodes
    }

    /// Returns the index of the first waiting change that splits no call, and asks for the end of the
    /// calls that block those before it.
    pub(super) fn find_unblocked_change(&mut self) -> Option<usize> {
        (0..self.waiting_changes.len()).find(|index| {
            let inodes = self.list_blocking_inodes(&self.waiting_changes[*index]);
            self.request_inode_locks(inodes.iter().copied());
            inodes.is_empty()
        })
    }

    /// Asks for the end of the partial write's calls if its commit is due. Returns whether that has
    /// started a job, whose result requests the commit.
    pub(super) fn limit_partial_write(&mut self, is_tick: bool) -> bool {
        // A rewrite stays whole anyway.
        let Some(Batch {
            partial_write: Some(partial_write),
            rewrite: None,
            kind,
            changes,
            waiters,
            ..
        }) = self.queue.batches.back()
        else {
            return false;
        };
        // A replacement is staged as one range, however many extents it has.
        if *kind != BatchKind::Replacement && changes.needs_node_count(HARD_NODE_LIMIT) {
            self.queue.end_partial_write();
            return false;
        }
        let is_due = !waiters.is_empty()
            || changes.is_full()
            || changes.needs_node_count(SOFT_NODE_LIMIT)
            || self.write_back.is_memory_low()
            || partial_write.start_time.elapsed() > PARTIAL_WRITE_TIMEOUT
            || ((is_tick || changes.get_byte_count() >= COMMIT_THRESHOLD_BYTES)
                && partial_write.calls.values().any(|call| !call.is_maximal));
        is_due && self.request_inode_locks(self.list_call_inodes())
    }

    /// Handles a tick. After [`STALL_TIMEOUT`] without a request of the partial write, its waiters fail
    /// with `EIO`, and it stays buffered. A rename names no inode, so a waiter may hold the awaited lock.
    pub(super) fn fail_stalled_waiters(&mut self) {
        let is_blocked = !self.waiting_changes.is_empty() || self.write_back.is_memory_exhausted();
        let Some(last) = self.queue.batches.back_mut().filter(|_| !is_blocked) else { return };
        let Some(partial_write) = &mut last.partial_write else { return };
        partial_write.idle_tick_count += u32::from(!last.waiters.is_empty());
        if partial_write.idle_tick_count * TICK_INTERVAL > STALL_TIMEOUT {
            partial_write.idle_tick_count = 0;
            tracing::warn!("cannot commit {} yet: a write call has not returned", self.path);
            last.report_outcome(Err(Errno::EIO.into()));
        }
    }

    /// Ends the partial write if it has no other calls than `ended`.
    pub(super) fn end_calls(&mut self, ended: EndedCalls) {
        let last = self.queue.batches.back_mut();
        let Some(partial_write) = last.and_then(|last| last.partial_write.as_mut()) else { return };
        partial_write.calls.retain(|(thread_id, inode), _| match ended {
            // All threads outside the mount's PID namespace share one ID.
            EndedCalls::Thread(caller) => caller.0 != *thread_id || caller == ThreadId::UNMAPPED,
            EndedCalls::Inode(locked) => locked != *inode,
        });
        if partial_write.calls.is_empty() {
            self.queue.end_partial_write();
        }
    }

    /// Follows the mount's locking of `inode`, through which no call is therefore in progress.
    pub(super) fn end_split_calls(&mut self, inode: INodeNo) {
        self.awaited_inodes.remove(&inode);
        self.end_calls(EndedCalls::Inode(inode));
        self.queue.request_commit();
        if self.large_append.take_if(|(_, appended)| *appended == inode).is_some() {
            drop(self.take_unused_leases());
        }
    }

    /// Follows a failure to lock `inode`, as after a lazy unmount. A maximal request then ends its call only once
    /// no other has followed it for [`TICK_INTERVAL`].
    pub(super) fn end_idle_calls(&mut self, inode: INodeNo) {
        let is_blocked = !self.waiting_changes.is_empty() || self.write_back.is_memory_exhausted();
        let has_waiting_write = is_blocked
            && self
                .waiting_changes
                .iter()
                .all(|it| matches!(it.change, Change::Write(_)) && !it.change.is_append());
        let mut calls = self.find_partial_write().into_iter().flat_map(|it| &it.calls);
        let may_continue = calls.any(|((_, written), call)| {
            *written == inode
                && call.is_maximal
                && (has_waiting_write || call.time.elapsed() < TICK_INTERVAL)
        });
        match may_continue {
            true => self.jobs.push(Job::LockInode(inode, TICK_INTERVAL)),
            false => self.end_split_calls(inode),
        }
    }

    /// Asks for the end of a large append, unless a lock keeps the lease anyway.
    pub(super) fn limit_large_append(&mut self) {
        if let Some((_, inode)) = self.large_append
            && !self.locks.needs_lease(LeaseMode::Exclusive)
        {
            self.request_inode_locks([inode]);
        }
    }

    pub(super) fn end_large_append(&mut self, handle: FileHandle) {
        self.large_append.take_if(|(appender, _)| *appender == handle);
    }
}

impl Session {
    pub(crate) fn end_calls(self: &Arc<Self>, ended: EndedCalls) {
        self.send_event(Event::EndCalls(ended));
    }

    /// Precedes a rename, for which Linux has locked each inode whose entry `is_renamed`.
    pub(crate) fn end_renamed_calls(self: &Arc<Self>, is_renamed: impl Fn(&Location) -> bool) {
        let nodes = self.inspect_state(|state| {
            Vec::from_iter(state.descriptors.values().map(|it| it.node.clone()))
        });
        for node in nodes.iter().filter(|node| is_renamed(&node.get_location())) {
            self.end_calls(EndedCalls::Inode(node.number));
        }
    }

    /// Delays a write while the partial write exceeds [`SOFT_NODE_LIMIT`].
    pub(super) async fn throttle_write(&self) {
        let exceeds_limit = |last: &Batch| {
            last.is_waiting_for_calls() && last.changes.needs_node_count(SOFT_NODE_LIMIT)
        };
        if self.inspect_state(|state| state.queue.batches.back().is_some_and(exceeds_limit)) {
            sleep(THROTTLE_DELAY).await;
        }
    }

    /// Follows an append through `handle`. Releases any lease of its call, unless that `may_continue`.
    pub(super) async fn finish_append(self: &Arc<Self>, handle: FileHandle, may_continue: bool) {
        if self.inspect_state(|state| state.has_lease() || state.large_append.is_some()) {
            if !may_continue {
                self.send_event(Event::EndLargeAppend(handle));
            }
            self.release_unused_leases().await;
        }
    }
}
