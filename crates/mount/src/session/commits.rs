//! Decides when a batch is committed, and applies the outcome.

use std::collections::VecDeque;
use std::mem::take;
use std::sync::atomic::Ordering;

use fuser::{Errno, FileHandle};
use truckee_client::{Error, Version};
use truckee_directory::Attributes;

use super::admission::WaitingChange;
use super::attempt::{Attempt, AttemptError, Commit, PendingAttempt};
use super::batch::{Batch, BatchKind};
use super::descriptor::{Descriptor, Revision};
use super::event::{Change, ChangeOutcome, FlushScope, Reply};
use super::job::{Job, UnsavedData};
use super::protection::RetainedLocks;
use super::state::State;
use super::write_back::STALL_TIMEOUT;
use crate::errno::{Failure, Result};
use crate::inode::contents::Contents;
use crate::lock::locked_files::LockError;
use crate::unsaved::writer::RecoveryOrigin;

const RECENT_VERSION_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct CommitState {
    pub(super) is_running: bool,
    /// Whether the last attempt has had mapped pages that were buffered without the exclusive lease.
    has_unleased_pages: bool,
    pub(super) is_paused: bool,
    /// Whether the last attempt has left the first batch in the queue. It is repeated only on request.
    pub(super) is_delayed: bool,
    /// The attempt at the first batch whose outcome is unknown.
    pub(super) pending: Option<PendingAttempt>,
    pub(super) retained_locks: RetainedLocks,
    /// The subject of the running attempt, unless that is the first batch. The queue is then empty.
    unqueued_append: Option<(Batch, WaitingChange)>,
    /// The versions of the last committed batches, the newest first.
    recent_versions: VecDeque<Version>,
}

impl CommitState {
    pub(super) fn is_in_doubt(&self) -> bool {
        self.is_running || self.pending.is_some()
    }

    pub(super) fn has_unqueued_append(&self) -> bool {
        self.unqueued_append.is_some()
    }

    /// Returns how many batches became a version after `start` and up to `end`, if that is known.
    pub(super) fn count_batches(&self, start: Version, end: Version) -> Option<usize> {
        let later = self.recent_versions.iter().filter(|version| **version > start);
        let is_known = later.clone().count() < RECENT_VERSION_COUNT;
        is_known.then(|| later.filter(|version| **version <= end).count())
    }
}

impl State {
    pub(super) fn begin_flush(&mut self, scope: FlushScope, reply: Reply<Result<()>>) {
        let is_in_scope = |handle: &FileHandle, descriptor: &Descriptor| match scope {
            FlushScope::Ready => false,
            FlushScope::All => true,
            FlushScope::Process(pid) => descriptor.is_used_by(pid),
            FlushScope::Descriptor { handle: flushed, pid } => {
                *handle == flushed && pid.is_some_and(|pid| descriptor.is_used_by(pid))
            }
        };
        let mut handles = Vec::new();
        for (handle, descriptor) in &mut self.descriptors {
            if is_in_scope(handle, descriptor) {
                descriptor.empty_open = None;
                handles.push(*handle);
            }
        }
        self.end_rewrite(|batch| handles.iter().any(|it| batch.writers.contains_key(it)));
        if !(handles.is_empty() && matches!(scope, FlushScope::Descriptor { .. }))
            && let Some(last) = self.queue.batches.back_mut().filter(|it| it.is_waiting_for_calls())
        {
            last.waiters.push(reply);
            self.limit_partial_write(false);
            return;
        }
        match self.queue.request_commit() {
            Some(batch) => batch.waiters.push(reply),
            None => reply.send(Ok(())),
        }
    }

    /// Starts an attempt at the first batch, if one is due or `is_forced`.
    pub(super) fn start_commit(&mut self, is_forced: bool) {
        let CommitState { is_running, is_paused, is_delayed, .. } = self.commits;
        let is_requested = self.queue.batches.iter().any(|batch| batch.is_requested);
        if !(is_running || is_paused)
            && (is_forced || is_requested || (!is_delayed && self.queue.is_commit_due()))
        {
            (self.queue.batches[0].is_sealed, self.commits.is_running) = (true, true);
            self.commits.has_unleased_pages = self.exclusive_lease.is_none()
                && self.queue.is_positional()
                && self.queue.batches.iter().all(|batch| batch.kind != BatchKind::Replacement);
            let pattern = take(&mut self.queue.batches[0].pattern);
            self.jobs.push(Job::Commit(Attempt::new(self, &self.queue.batches[0], pattern).into()));
        }
    }

    /// Takes the only batch, which has just the append `waiting`, out of the queue and commits it.
    pub(super) fn start_append(&mut self, waiting: WaitingChange) {
        self.start_commit(true);
        self.commits.unqueued_append = self.queue.batches.pop_front().zip(Some(waiting));
    }

    pub(super) fn finish_commit(
        &mut self,
        attempt: &Attempt,
        result: Result<Commit, AttemptError>,
    ) {
        let commits = &mut self.commits;
        (commits.is_running, commits.is_delayed, commits.pending) = (false, false, attempt.pending);
        let is_transient = match &result {
            Err(AttemptError::Client(error)) => error.is_transient(),
            Err(AttemptError::Lock(error)) => matches!(error, LockError::Unverified(_)),
            Ok(_) => false,
        };
        if let Some((batch, WaitingChange { change, reply, .. })) = commits.unqueued_append.take() {
            let is_synchronous = matches!(change, Change::Write(request) if request.is_synchronous);
            let outcome = match result {
                Ok(_) => Ok(ChangeOutcome::Committed),
                Err(_) if is_transient && (is_synchronous || commits.is_in_doubt()) => {
                    Err(Errno::EIO.into())
                }
                Err(AttemptError::Client(error)) => {
                    return reply.send(Ok(ChangeOutcome::Refused(error)));
                }
                Err(AttemptError::Lock(error)) => {
                    return reply.send(Err(error.report_refusal(&self.path)));
                }
            };
            reply.send(outcome);
            self.queue.batches.push_front(batch);
        }
        if attempt.has_verified_locks {
            self.release_old_locks();
        }
        let error = match result {
            Ok(commit) => return self.record_commit(attempt, commit),
            Err(AttemptError::Lock(LockError::Lost(reason))) => {
                return self.drop_batches(0, Errno::ESTALE.into(), &reason);
            }
            Err(AttemptError::Client(error) | AttemptError::Lock(LockError::Unverified(error))) => {
                error
            }
        };
        match error {
            error if is_transient => {
                attempt.protection.as_ref().inspect(|protection| self.retain_locks(protection));
                self.delay_batch(&error, Errno::EIO);
            }
            Error::Leased { .. } if !attempt.is_conditional || self.commits.has_unleased_pages => {
                self.delay_batch(&error, Errno::EBUSY);
            }
            Error::Conflict { .. } if self.find_page_base().is_some() => {
                self.start_page_rebase();
                self.delay_batch(&error, Errno::EBUSY);
            }
            Error::Leased { .. } | Error::Conflict { .. } if attempt.is_conditional => {
                self.mark_leases_lost(&error.to_string());
            }
            // Other clients have written the file for long. The batch may be applied, so it is not sent again.
            Error::OutcomeUnknown { .. } => {
                self.drop_batches(0, Errno::ESTALE.into(), &error.to_string());
            }
            error => self.drop_batches(0, error.clone().into(), &error.to_string()),
        }
    }

    /// Moves the base to `commit`, the result of the first batch.
    fn record_commit(&mut self, attempt: &Attempt, commit: Commit) {
        let Commit { mut status, parent, has_full_servers } = commit;
        let mut batch = self.queue.batches.pop_front().expect("an attempt keeps its batch");
        // `status` has the parent's metadata, by which this rewrite would count as another client's.
        if let rewrite_time @ Some(_) = batch.attributes.rewrite_time {
            let attributes = Attributes::from_metadata(&status.metadata);
            status.metadata =
                Attributes { rewrite_time, ..attributes }.store_in_metadata(&status.metadata);
        }
        let (fill, duration) = (batch.changes.get_fill(), attempt.start_time.elapsed());
        self.queue.limit.record_commit(fill, duration, self.file.are_servers_busy());
        let file_id = self.get_file_id();
        if let Some(parent) = parent {
            self.write_back.bases.lock().record_commit(parent, Contents::new(file_id, &status));
        }
        self.base_time = batch.commit_time.get_time(&batch.attributes).unwrap_or(self.base_time);
        if status.size > 0 {
            self.end_new_file(&batch.pids);
        }
        self.commits.recent_versions.truncate(RECENT_VERSION_COUNT - 1);
        self.commits.recent_versions.push_front(status.version);
        let has_own_parent = parent == Some(attempt.base.content_id);
        // The remaining batches are based on the old version, which their recovery directory names.
        if !has_own_parent && self.queue.is_positional() {
            self.mark_leases_lost("conflict: another client has changed the file");
        }
        self.base = status;
        self.record_saved_version(&batch, has_full_servers);
        if has_own_parent {
            self.advance_pages(attempt.base.content_id, &batch);
        } else {
            self.last_foreign_change = (&self.base).into();
            self.queue.rebase_appends(self.base.size);
        }
        batch.report_outcome(Ok(()));
    }

    /// Fails the waiting calls with `errno`, and keeps the batches for a later attempt.
    fn delay_batch(&mut self, error: &Error, errno: Errno) {
        tracing::warn!("cannot commit {} yet, and will try again: {error}", self.path);
        self.write_back.record_failure();
        self.commits.is_delayed = true;
        self.queue.batches.iter_mut().for_each(|batch| batch.report_outcome(Err(errno.into())));
        if self.commits.is_in_doubt() {
            self.fail_deferred_events(error);
        }
        self.fail_waiting_changes(|arrival| match arrival.is_interrupted() {
            true => Some(Errno::EINTR),
            false => (arrival.time.elapsed() > STALL_TIMEOUT).then_some(Errno::EIO),
        });
    }

    /// Fails everything that relied on excluding other clients. Buffered appends do not.
    pub(super) fn mark_leases_lost(&mut self, reason: &str) {
        (self.exclusive_lease, self.shared_lease) = (None, None);
        self.are_locks_lost = self.locks.count_locks() > 0;
        self.publish_locks();
        let mut has_holders = self.are_locks_lost;
        for descriptor in self.descriptors.values_mut() {
            if take(&mut descriptor.holds_lease) {
                (descriptor.is_refused, has_holders) = (true, true);
            }
        }
        if has_holders {
            tracing::error!("this mount has lost its lease on {}: {reason}", self.path);
        }
        if self.queue.is_positional() {
            self.drop_batches(0, Errno::ESTALE.into(), reason);
        }
    }

    /// Moves the batches from `start_index` on to a new recovery directory, and fails their writers.
    pub(super) fn drop_batches(&mut self, start_index: usize, failure: Failure, reason: &str) {
        let batches: Vec<_> = self.queue.batches.drain(start_index..).collect();
        if batches.is_empty() {
            return;
        }
        batches.iter().for_each(|batch| batch.is_dropped.store(true, Ordering::Relaxed));
        let has_rewrite = batches.iter().any(|batch| batch.kind == BatchKind::Replacement);
        for (handle, descriptor) in &mut self.descriptors {
            if batches.iter().any(|batch| batch.writers.contains_key(handle)) {
                (descriptor.failure, descriptor.holds_lease) = (Some(failure), false);
            } else if has_rewrite && descriptor.has_writable_mapping() {
                // Its stores may derive from the dropped contents.
                descriptor.failure.get_or_insert(Errno::ESTALE.into());
            }
        }
        let reason = match self.commits.pending.take_if(|_| start_index == 0) {
            Some((pending, _)) => format!("{reason}; the earlier write {pending} may be applied"),
            None => reason.into(),
        };
        self.commits.is_delayed &= start_index > 0;
        (self.recovery, self.queue.drop_count) = (None, self.queue.drop_count + 1);
        self.write_unsaved_data((&self.base).into(), batches, failure, reason);
    }

    /// Adds `batches`, which change `base`, to a recovery directory, and then fails their waiters.
    pub(super) fn write_unsaved_data(
        &mut self,
        base: Revision,
        batches: Vec<Batch>,
        failure: Failure,
        reason: String,
    ) {
        let (Revision { version, content_id, .. }, path) = (base, self.path.clone());
        let file_id = self.get_file_id();
        let origin = RecoveryOrigin { path, file_id, version, content_id };
        self.drops.add_drop(failure);
        // The next lock drops the pages, even if a failed mapping remains.
        self.size_versions.clear();
        self.write_back.unreported_drops.insert_file(file_id, failure);
        self.unsaved_job_count += 1;
        self.jobs.push(Job::WriteUnsavedData(UnsavedData {
            origin,
            files: self.recovery.take(),
            batches,
            failure,
            reason,
        }));
    }
}
