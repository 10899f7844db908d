//! Keeps the requests of one large `write` call together: in one version, or for an append, whose requests
//! are each acknowledged, under one lease.
//!
//! Linux marks no request as the last of its call. Only a maximal one can have a successor, and the call
//! has ended at the latest when the mount gets the kernel's lock of the inode.

use std::sync::Arc;
use std::time::Duration;

use fuser::{FileHandle, INodeNo};
use tokio::time::Instant;

use super::Session;
use super::event::{Change, Event, WriteRequest};
use super::job::Job;
use super::state::State;
use crate::kernel::{ThreadId, is_maximal_request};

/// How long a series of maximal requests delays its background commit, before that asks for their end.
const PARTIAL_WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// A call whose last request so far was maximal.
#[derive(Clone, Copy)]
pub(super) struct SplitCall {
    caller: ThreadId,
    inode: INodeNo,
    /// The offset of its next request.
    end: u64,
}

impl State {
    /// Precedes the buffering of `change` by `caller`. Ends the partial write if that shows the end of its
    /// calls, or if one version could not hold both.
    pub(super) fn end_previous_calls(&mut self, caller: ThreadId, change: &Change) {
        let Some(last) = self.queue.batches.back_mut().filter(|it| it.partial_write.is_some())
        else {
            return;
        };
        let offset = match change {
            Change::Write(request) if request.is_append => Some(last.changes.get_size()),
            Change::Write(request) => Some(request.offset),
            Change::Pages { .. } => None,
            // Linux holds the lock of the inode for these.
            _ => return self.queue.end_partial_write(),
        };
        let calls = &mut last.split_calls;
        let is_continuation = calls.iter().any(|it| (it.caller, Some(it.end)) == (caller, offset));
        // All threads outside the mount's PID namespace share one ID.
        let is_own = |call: &SplitCall| {
            call.caller == caller
                && offset.is_some_and(|it| it == call.end || caller != ThreadId::UNMAPPED)
        };
        calls.retain(|call| !is_own(call));
        if !is_continuation && (calls.is_empty() || last.changes.is_full()) {
            self.queue.end_partial_write();
        }
    }

    /// Follows the buffering of `request` by `caller` through `handle` of `inode`, in a file of `size` bytes.
    pub(super) fn track_split_call(
        &mut self,
        (handle, inode, caller): (FileHandle, INodeNo, ThreadId),
        request: &WriteRequest,
        size: u64,
    ) {
        let Some(last) = self.queue.batches.back_mut() else { return };
        if is_maximal_request(request.data.len() as u64) {
            let end =
                request.data.len() as u64 + if request.is_append { size } else { request.offset };
            last.split_calls.push(SplitCall { caller, inode, end });
            last.partial_write.get_or_insert_with(Instant::now);
            if request.is_append {
                self.large_append = Some((handle, inode));
                self.request_inode_lock(inode);
            }
        }
        self.limit_partial_write();
    }

    fn request_inode_lock(&mut self, inode: INodeNo) {
        if self.awaited_inodes.insert(inode) {
            self.jobs.push(Job::LockInode(inode));
        }
    }

    /// Ends the partial write once its calls have ended. If it is large or old, this asks for their end.
    pub(super) fn limit_partial_write(&mut self) {
        let mut batches = self.queue.batches.iter().rev();
        let Some((last, start_time)) = batches.next().and_then(|it| Some((it, it.partial_write?)))
        else {
            return;
        };
        let old_size = batches.next().map_or(self.base.size, |it| it.changes.get_size());
        let is_full = last.changes.is_full();
        let is_due = is_full
            || start_time.elapsed() > PARTIAL_WRITE_TIMEOUT
            || self.write_back.is_memory_low();
        // A rewrite stays whole anyway. Only a single write can exceed the limits of an edit.
        if last.split_calls.is_empty()
            || (is_due && last.rewriter.is_some())
            || (is_full && last.changes.find_single_write(old_size).is_none())
        {
            self.queue.end_partial_write();
        } else if is_due {
            for call in last.split_calls.clone() {
                self.request_inode_lock(call.inode);
            }
        }
    }

    /// Follows the mount's locking of `inode`, through which no call is therefore in progress.
    pub(super) fn end_split_calls(&mut self, inode: INodeNo) {
        self.awaited_inodes.remove(&inode);
        if let Some(last) = self.queue.batches.back_mut()
            && last.partial_write.is_some()
        {
            last.split_calls.retain(|call| call.inode != inode);
            if last.split_calls.is_empty() {
                self.queue.end_partial_write();
                self.queue.request_commit();
            }
        }
        if self.large_append.take_if(|(_, appended)| *appended == inode).is_some() {
            drop(self.take_unused_leases());
        }
    }

    pub(super) fn end_large_append(&mut self, handle: FileHandle) {
        self.large_append.take_if(|(appender, _)| *appender == handle);
    }
}

impl Session {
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
