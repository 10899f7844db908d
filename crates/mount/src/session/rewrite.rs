//! A *rewrite* is a truncation to 0 bytes and the writes that follow it. It becomes one version at its
//! first acknowledgement, and is dropped if a write fails or, after `O_TRUNC`, if its process is killed.

use std::collections::BTreeSet;
use std::sync::Arc;

use fuser::{Errno, FileHandle};

use super::Session;
use super::batch::Batch;
use super::batch::BatchKind;
use super::event::Event;
use super::event::FlushScope;
use super::state::State;
use super::upload::WritePattern;
use crate::errno::Failure;
use crate::kernel::CloseCause;
use crate::kernel::{ThreadId, list_ancestor_pids};

/// An unfinished rewrite, which is the last batch of its queue.
pub(super) struct RewriteState {
    /// The descriptor that has last truncated the file.
    pub(super) handle: FileHandle,
    /// Whether its `O_TRUNC` did so. A database empties its log with `ftruncate`, and relies on that at once.
    is_from_open: bool,
    /// The writable descriptors that have read the new contents, and that a drop makes stale.
    readers: BTreeSet<FileHandle>,
    /// Whether it was begun or changed under a write lock on its file.
    pub(super) is_under_lock: bool,
}

impl Batch {
    /// Makes the batch a rewrite through `handle`, by its `O_TRUNC` if `is_from_open`.
    pub(super) fn begin_rewrite(&mut self, handle: FileHandle, is_from_open: bool) {
        let rewrite = self.rewrite.get_or_insert(RewriteState {
            handle,
            is_from_open,
            readers: BTreeSet::new(),
            is_under_lock: false,
        });
        rewrite.is_from_open = is_from_open || (rewrite.is_from_open && rewrite.handle == handle);
        (rewrite.handle, self.kind) = (handle, BatchKind::Replacement);
        self.pattern = WritePattern::Consecutive(0..0, None);
    }
}

impl State {
    pub(super) fn find_rewrite_state(&self) -> Option<&RewriteState> {
        self.queue.batches.back()?.rewrite.as_ref()
    }

    /// Returns whether `handle` takes part in an unfinished rewrite.
    pub(super) fn is_rewritten_through(&self, handle: FileHandle) -> bool {
        self.queue.find_rewrite().is_some_and(|batch| batch.writers.contains_key(&handle))
    }

    /// Adds `handle` to the readers of any unfinished rewrite if `is_reader`, and otherwise removes it.
    pub(super) fn set_rewrite_reader(&mut self, handle: FileHandle, is_reader: bool) {
        if let Some(rewrite) = self.queue.batches.back_mut().and_then(|last| last.rewrite.as_mut())
        {
            match is_reader {
                true => rewrite.readers.insert(handle),
                false => rewrite.readers.remove(&handle),
            };
        }
    }

    /// Declares the rewrite complete if `predicate` holds for its batch. During an unmount it is dropped
    /// instead, because its program may be closing the file after a failure of any other call.
    pub(super) fn end_rewrite(&mut self, predicate: impl FnOnce(&Batch) -> bool) {
        if !self.queue.find_rewrite().is_some_and(predicate) {
            return;
        }
        if self.write_back.unmounting.is_cancelled() {
            self.drop_rewrite(Errno::ENOTCONN.into(), "the mount was stopped");
        } else if let Some(batch) = self.queue.batches.back_mut() {
            batch.rewrite = None;
        }
    }

    /// Fails the rewrite, so that the file keeps its old contents.
    pub(super) fn drop_rewrite(&mut self, failure: Failure, reason: &str) {
        let rewrite = self.queue.batches.back().and_then(|last| last.rewrite.as_ref());
        for handle in rewrite.into_iter().flat_map(|rewrite| &rewrite.readers) {
            self.descriptors.entry(*handle).and_modify(|reader| reader.is_refused = true);
        }
        self.drop_batches(self.queue.batches.len() - 1, failure, reason);
    }

    /// Drops a rewrite that process `pid` has taken part in through `handle`, unless an `ftruncate` has begun it.
    pub(super) fn drop_killed_rewrite(&mut self, handle: FileHandle, pid: u32) {
        if self.find_rewrite_state().is_some_and(|rewrite| rewrite.is_from_open)
            && self.is_rewritten_through(handle)
            && self.is_descriptor_used_by(handle, pid)
        {
            let reason =
                format!("process {pid} was killed before it had finished the new contents");
            self.discard_rewrite(&reason);
        }
    }

    /// Precedes the release of `handle`. Linux sends no flush before it if the `open` has failed after the
    /// mount's reply, as it does for a killed caller. The truncation is then undone.
    pub(super) fn drop_failed_truncation(&mut self, handle: FileHandle) {
        if self.get_descriptor(handle).is_ok_and(|it| it.close_time.is_none())
            && self.find_rewrite_state().is_some_and(|it| it.is_from_open && it.handle == handle)
            && self.queue.find_rewrite().is_some_and(|batch| batch.writers.len() == 1)
            && self.get_size() == 0
        {
            self.discard_rewrite("the `open` that has emptied it has failed");
        }
    }

    /// Drops a rewrite whose program has gone. The file is whole, so a later rename of it loses nothing.
    fn discard_rewrite(&mut self, reason: &str) {
        self.drop_rewrite(Errno::EIO.into(), reason);
        self.write_back.unreported_drops.remove_file(self.get_file_id());
    }

    /// Returns what the unlock of `holders` commits, each the descriptor and the PID of a lock. That includes
    /// a rewrite under the lock only if a holder takes part in it, or a descendant of one that was not killed.
    pub(super) fn choose_unlock_scope(&self, holders: &[(FileHandle, u32)]) -> FlushScope {
        let Some(batch) = self.queue.find_rewrite() else {
            let has_unlocked_writer = self.descriptors.values().any(|writer| writer.holds_lease);
            return if has_unlocked_writer { FlushScope::Ready } else { FlushScope::All };
        };
        if !self.find_rewrite_state().is_some_and(|it| it.is_under_lock) {
            return FlushScope::Ready;
        }
        let kernel = &*self.write_back.kernel;
        let mut writers = self.descriptors.iter().filter(|it| batch.writers.contains_key(it.0));
        let is_related = writers.any(|(handle, writer)| {
            let has_ancestor =
                |pid| list_ancestor_pids(kernel, writer.process.pid).any(|it| it == pid);
            holders.iter().any(|(lock_handle, pid)| {
                let locked = self.get_descriptor(*lock_handle);
                let is_killed = locked.is_ok_and(|it| it.killed_holder_pid == Some(*pid));
                writer.is_used_by(*pid)
                    || lock_handle == handle
                    || (!is_killed && has_ancestor(*pid))
            })
        });
        if is_related { FlushScope::All } else { FlushScope::Ready }
    }

    /// Precedes a `close` by the killed process `pid`, whose unlocks then end no descendant's rewrite.
    fn record_killed_holder(&mut self, pid: u32) {
        for held in self.locks.list_locks().filter(|held| held.lock.pid == pid) {
            self.descriptors.entry(held.handle).and_modify(|it| it.killed_holder_pid = Some(pid));
        }
    }
}

impl Session {
    /// Precedes a `close` by `caller`. That removes its process's `fcntl` locks through any descriptor,
    /// which must not end a rewrite if the process was killed.
    pub(super) fn detect_killed_holder(self: &Arc<Self>, caller: ThreadId) {
        let find_rewriter =
            |state: &State| Some(state.find_rewrite_state().filter(|_| state.has_locks())?.handle);
        let Some(rewriter) = self.inspect_state(find_rewriter) else { return };
        let kernel = &self.write_back.kernel;
        let (cause, pid) = (kernel.find_close_cause(caller), kernel.get_process_id(caller).pid);
        if matches!(cause, CloseCause::Signal | CloseCause::PossibleSignal) {
            self.state.lock().record_killed_holder(pid);
        }
        if cause == CloseCause::Signal
            && self.inspect_state(|state| state.is_descriptor_used_by(rewriter, pid))
        {
            self.record_kill(rewriter, pid);
        }
    }

    /// Records that process `pid`, which may have written `handle`, was killed. Returns `false` if an opener
    /// still has the descriptor, and so decides what its child has left.
    pub(super) fn record_kill(self: &Arc<Self>, handle: FileHandle, pid: u32) -> bool {
        let has_other_opener = self.inspect_state(|state| {
            state.get_descriptor(handle).is_ok_and(|descriptor| {
                descriptor.process.pid != pid && !descriptor.is_closed_by_opener
            })
        });
        if !has_other_opener {
            self.send_event(Event::Killed(handle, pid));
        }
        !has_other_opener
    }

    /// Follows a change through `handle` that has failed. A rewrite would lack it, and is dropped.
    pub(crate) async fn abandon_rewrite(self: &Arc<Self>, handle: FileHandle, failure: Failure) {
        // A program repeats a call after `EINTR`, and the descriptor's failure is final.
        let failure = if failure.0 == Errno::EINTR { Errno::EIO.into() } else { failure };
        self.send_event(Event::ChangeRefused(handle, failure));
        self.wait_for_unsaved_data().await;
    }
}
