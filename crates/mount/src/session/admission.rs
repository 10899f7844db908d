//! Moves changes into the queue, in order, once each has its lease, a current base and room.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, FileHandle};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;
use truckee_client::{Error, LEASE_LIFETIME, Lease, LeaseMode, LeasePurpose};

use super::batch::{Batch, BatchKind};
use super::descriptor::{EmptyOpen, Revision};
use super::event::{Change, ChangeOutcome, Reply, WriteRequest};
use super::job::Job;
use super::page_merges::PageMerge;
use super::rewrite::RewriteState;
use super::state::State;
use super::upload::WritePattern;
use crate::errno::{Failure, Result};
use crate::interrupt::Arrival;
use crate::kernel::{MAX_REQUEST_BYTES, ThreadId, is_maximal_request};
use crate::lock::locked_files::LockError;
use crate::write::attribute_change::AttributeChange;
use crate::write::changes::ChangeSet;
use crate::write::changes::check_file_size;

/// The separate ranges of a rewrite, past which its writes fail with `ENOSPC`.
const MAX_REWRITE_EXTENT_COUNT: usize = 1 << 20;
/// It exceeds the time for which a dead mount's lease lasts.
const MIN_APPEND_TIMEOUT: Duration = LEASE_LIFETIME.saturating_add(Duration::from_secs(3));

pub(super) struct WaitingChange {
    pub(super) handle: FileHandle,
    pub(super) caller: ThreadId,
    pub(super) change: Change,
    pub(super) memory: Option<OwnedSemaphorePermit>,
    pub(super) arrival: Arrival,
    /// Whether it is an append that other clients' leases have refused for long, and that now joins
    /// their queue.
    pub(super) is_starved: bool,
    /// Why the exclusive lease could not be acquired for it.
    pub(super) lease_error: Option<Error>,
    pub(super) reply: Reply<Result<ChangeOutcome>>,
}

impl WaitingChange {
    fn waits_for_lease(&self) -> bool {
        self.change.needs_lease() || self.change.is_large_append() || self.is_starved
    }

    /// Returns whether it is a synchronous append whose lease an outage has refused. Like any synchronous write
    /// that fails with `EIO`, it stays buffered.
    fn is_delayed_append(&self) -> bool {
        matches!(&self.change, Change::Write(it) if it.is_append && it.is_synchronous)
            && self.lease_error.as_ref().is_some_and(Error::is_transient)
    }
}

enum Admission {
    Wait,
    Buffer,
    /// Without a lease, another client may lock or replace the file at any time. So an append is
    /// committed outside the queue, and readers never see one that is refused.
    CommitAppend,
    MergePages,
}

impl Change {
    /// Returns the bytes that it replaces, or `None` if it does not depend on the contents.
    pub(super) fn get_target(&self) -> Option<Range<u64>> {
        match self {
            Self::Claim(target) => target.clone(),
            Self::Write(WriteRequest { offset, data, is_append: false, .. }) => {
                Some(*offset..offset.saturating_add(data.len() as u64))
            }
            Self::Truncate(0) => Some(0..0),
            Self::Truncate(size) => Some(*size..u64::MAX),
            Self::Allocate { zeros, .. } => Some(zeros.clone()),
            Self::Write(_) | Self::Pages { .. } | Self::Rewrite | Self::Attributes(_) => None,
        }
    }

    pub(super) fn is_append(&self) -> bool {
        matches!(self, Self::Write(request) if request.is_append)
    }

    /// Returns whether it is a truncation to 0, or a claim that may precede one.
    fn is_part_of_emptying(&self) -> bool {
        matches!(self, Self::Truncate(0) | Self::Claim(None | Some(Range { start: 0, end: 0 })))
    }

    /// Returns how long it waits for the lease that has caused `error`. A holder without a lock may be a mount
    /// that has died in an append, so another append waits until such a lease has expired.
    pub(super) fn get_lease_timeout(&self, error: &Error, busy_timeout: Duration) -> Duration {
        match error {
            Error::Leased { holder } if self.is_append() && holder.is_unlocked_writer() => {
                busy_timeout.max(MIN_APPEND_TIMEOUT)
            }
            _ => busy_timeout,
        }
    }

    fn is_large_append(&self) -> bool {
        matches!(self, Self::Write(it) if it.is_partial_append())
    }

    /// Returns whether it needs the exclusive lease until its descriptor is closed.
    pub(super) fn needs_lease(&self) -> bool {
        !self.is_append() && !matches!(self, Self::Attributes(_))
    }
}

impl State {
    pub(super) fn admit_changes(&mut self) {
        while !(self.is_preparing
            || self.unsaved_job_count > 0
            || self.commits.has_unqueued_append())
            && let Some(index) = self.find_unblocked_change()
            && let Some(mut waiting) = self.waiting_changes.remove(index)
        {
            let admission = match &waiting.change {
                Change::Pages { offset, data, merge, .. } => {
                    self.admit_pages(&waiting, (*offset, data), *merge)
                }
                _ => self.admit_change(&waiting),
            };
            match admission {
                Ok(Admission::Wait) => return self.waiting_changes.insert(index, waiting),
                Ok(Admission::Buffer)
                    if waiting.is_delayed_append() && self.exclusive_lease.is_none() =>
                {
                    let result = self.buffer_change(&mut waiting);
                    waiting.reply.send(result.and(Err(Errno::EIO.into())));
                }
                Ok(Admission::Buffer) => {
                    let result = self.buffer_change(&mut waiting);
                    waiting.reply.send(result.map(|()| ChangeOutcome::Buffered));
                }
                Ok(Admission::MergePages) => {
                    waiting.reply.send(Ok(ChangeOutcome::Stale(waiting.lease_error)))
                }
                Ok(Admission::CommitAppend) => match self.buffer_change(&mut waiting) {
                    Ok(()) => self.start_append(waiting),
                    Err(failure) => waiting.reply.send(Err(failure)),
                },
                Err(failure) => {
                    drop(self.take_unused_leases());
                    waiting.reply.send(Err(failure));
                }
            }
        }
    }

    /// Fails the waiting changes for which `find_errno` gives an error. Pages have no caller to repeat them.
    pub(super) fn fail_waiting_changes(&mut self, find_errno: impl Fn(&Arrival) -> Option<Errno>) {
        for waiting in std::mem::take(&mut self.waiting_changes) {
            let can_fail = !matches!(waiting.change, Change::Pages { .. });
            match find_errno(&waiting.arrival).filter(|_| can_fail) {
                Some(errno) => waiting.reply.send(Err(errno.into())),
                None => self.waiting_changes.push_back(waiting),
            }
        }
    }

    /// Returns when the busy timeout of `waiting` ends.
    fn get_deadline(&self, waiting: &WaitingChange) -> Instant {
        waiting.arrival.time + self.write_back.directories.get_options().busy_timeout
    }

    fn start_preparation(&mut self, job: Job) -> Admission {
        self.is_preparing = true;
        self.jobs.push(job);
        Admission::Wait
    }

    fn admit_change(&mut self, waiting: &WaitingChange) -> Result<Admission> {
        let WaitingChange { handle, ref change, .. } = *waiting;
        if self.write_back.shutdown.is_cancelled() {
            return Err(Errno::ENOTCONN.into());
        }
        self.check_writer(handle)?;
        if matches!(change, Change::Write(_)) && self.get_descriptor(handle)?.lacks_space {
            return Err(Errno::ENOSPC.into());
        }
        // The `O_TRUNC` of an empty lock file changes only its times.
        if !matches!(change, Change::Attributes(attributes) if !attributes.is_explicit())
            && let Some(reason) = self.find_lost_lock(handle)
        {
            return Err(LockError::Lost(reason).report_refusal(&self.path));
        }
        if self.exclusive_lease.is_none() {
            if let Some(error) = &waiting.lease_error {
                // Full disks can refuse the lease and still take a truncation to 0. Its commit is
                // conditional, and respects other clients' leases.
                let is_emptying =
                    matches!(error, Error::DiskFull { .. }) && change.is_part_of_emptying();
                if !(is_emptying || waiting.is_delayed_append()) {
                    return Err(self.report_refusal("write", error.clone()));
                }
            } else if waiting.waits_for_lease() {
                return Ok(self.start_preparation(Job::AcquireLease(self.get_deadline(waiting))));
            }
        }
        let needs_no_lease = self.exclusive_lease.is_none() && !waiting.is_delayed_append();
        if (needs_no_lease && change.is_append() && self.queue.is_empty())
            || self.is_leased_for_call(change)
        {
            let is_paused = self.commits.is_paused;
            return Ok(if is_paused { Admission::Wait } else { Admission::CommitAppend });
        }
        let descriptor = self.get_descriptor(handle)?;
        self.check_rollback(handle, change)?;
        // A save replaces all bytes, so any unseen growth refuses its first change.
        let replaces_contents = descriptor.empty_open.is_some() && !change.is_part_of_emptying();
        if let Some(target) =
            change.get_target().map(|target| if replaces_contents { 0..u64::MAX } else { target })
            && let Some(comparison) =
                descriptor.build_comparison(target, self.is_current(descriptor.base))
        {
            let job = Job::Compare(handle, comparison.into(), (&self.base).into());
            return Ok(self.start_preparation(job));
        }
        if matches!(change, Change::Claim(_) | Change::Attributes(_)) {
            return Ok(Admission::Buffer);
        }
        let extent_count = self.queue.find_rewrite().map(|batch| batch.changes.count_extents());
        if extent_count >= Some(MAX_REWRITE_EXTENT_COUNT) {
            let reason = format!("the rewrite has {MAX_REWRITE_EXTENT_COUNT} separate ranges");
            self.drop_rewrite(Errno::ENOSPC.into(), &reason);
            return Ok(Admission::Wait);
        }
        if let Change::Write(request) = change {
            self.end_previous_call((descriptor.inode, waiting.caller), request, self.get_size());
        }
        let has_room = !self.start_spill(MAX_REQUEST_BYTES) && self.queue.has_room();
        Ok(if has_room { Admission::Buffer } else { Admission::Wait })
    }

    /// The kernel sends a page through any mapped descriptor, so all of them must be current, or be closed
    /// if `can_merge`.
    fn check_mappings(
        &self,
        lease_error: Option<&Error>,
        can_merge: bool,
    ) -> Result<(), (Failure, String)> {
        let is_temporary =
            |error: &Error| error.is_transient() || matches!(error, Error::Leased { .. });
        if self.write_back.shutdown.is_cancelled() {
            return Err((Errno::ENOTCONN.into(), "the mount was stopped".into()));
        } else if self.are_locks_lost {
            return Err((Errno::ESTALE.into(), "the lease was broken, or expired".into()));
        } else if let Some(error) = lease_error.filter(|error| !is_temporary(error)) {
            return Err((error.clone().into(), error.to_string()));
        }
        for (handle, descriptor) in self.descriptors.iter().filter(|(_, other)| other.can_write) {
            let Some(base) = descriptor.mapped_base else { continue };
            if !(self.is_current(base) || (can_merge && descriptor.is_closed_mapping())) {
                let conflict = Error::Conflict { base: base.version, current: self.base.version };
                return Err((Errno::ESTALE.into(), conflict.to_string()));
            } else if let Some(failure) = descriptor.failure {
                return Err((failure, "an earlier commit failed".into()));
            } else if self
                .write_back
                .bases
                .lock()
                .rewrite_reads
                .refuse_edit(descriptor.process, self.get_file_id())
            {
                let pid = descriptor.process.pid;
                return Err((
                    Errno::ESTALE.into(),
                    format!("process {pid} has read an overwrite that was then dropped"),
                ));
            } else if let Some(reason) = self.find_lost_lock(*handle) {
                return Err((Errno::ESTALE.into(), reason));
            }
        }
        Ok(())
    }

    /// Returns the contents that a dirty page may have been read from.
    fn find_oldest_mapped_base(&self) -> Revision {
        let writers = self.descriptors.values().filter(|descriptor| descriptor.can_write);
        let bases = writers.filter_map(|writer| writer.mapped_base);
        let oldest = bases.filter(|base| !self.is_current(*base)).min_by_key(|base| base.version);
        oldest.unwrap_or((&self.base).into())
    }

    /// In an outage, during a stop, or once another client's lease has outlasted the busy timeout, pages are
    /// buffered without a lease. They still commit only on top of the base.
    fn admit_pages(
        &mut self,
        waiting: &WaitingChange,
        (offset, data): (u64, &Bytes),
        merge: PageMerge,
    ) -> Result<Admission> {
        let mut result =
            self.check_mappings(waiting.lease_error.as_ref(), merge != PageMerge::Failed);
        let inode = self.get_descriptor(waiting.handle)?.inode;
        if self.overwrites.has_conflict(inode, offset..offset + data.len() as u64) {
            let reason = "the same pages were changed under another name of the file";
            result = result.and(Err((Errno::ESTALE.into(), reason.into())));
        }
        if let Err((failure, reason)) = result {
            for (handle, descriptor) in &mut self.descriptors {
                if *handle == waiting.handle || descriptor.has_writable_mapping() {
                    descriptor.failure.get_or_insert(failure);
                }
            }
            let base = self.find_oldest_mapped_base();
            let mut changes = ChangeSet::new(self.get_size().max(base.size));
            changes.write_bytes(offset, data.clone());
            self.write_unsaved_data(base, vec![Batch::from_changes(changes)], failure, reason);
            return Err(failure);
        }
        let can_buffer = self.exclusive_lease.is_some()
            || self.queue.is_positional()
            || waiting.lease_error.is_some()
            || self.write_back.unmounting.is_cancelled();
        if can_buffer {
            return Ok(if self.needs_merge(merge) {
                Admission::MergePages
            } else {
                Admission::Buffer
            });
        }
        Ok(self.start_preparation(Job::AcquireLease(self.get_deadline(waiting))))
    }

    fn buffer_change(&mut self, waiting: &mut WaitingChange) -> Result<()> {
        let (handle, change, size) = (waiting.handle, &waiting.change, self.get_size());
        if let Change::Write(WriteRequest { offset, data, is_append, .. }) = change {
            let start = if *is_append { size } else { *offset };
            check_file_size(start.saturating_add(data.len() as u64))?;
        }
        let has_lease = self.exclusive_lease.is_some() && !self.is_leased_for_call(change);
        let writer = self.descriptors.get_mut(&handle).ok_or(Errno::EBADF)?;
        let result = writer.record_writer(&*self.write_back.kernel, waiting.caller);
        // No caller can repeat the write-back of pages.
        if !matches!(change, Change::Pages { .. }) {
            result?;
        }
        let inode = writer.inode;
        let mut page_ranges = Vec::new();
        if let Change::Pages { offset, data, merge, .. } = change {
            // No store extends a file, and Linux may not know of these truncations yet.
            let may_be_truncated = self.has_rewrite() || *merge != PageMerge::Pending;
            let limit = if may_be_truncated { size } else { u64::MAX };
            let bytes = limit.min(*offset)..limit.min(offset + data.len() as u64);
            page_ranges = self.overwrites.list_current_ranges(inode, bytes);
            if page_ranges.iter().all(Range::is_empty) {
                return Ok(());
            }
        }
        self.update_page_base(change);
        self.record_overwrite(inode, change, size);
        self.remove_unseen_growth(change);
        // Linux holds back the write-back of pages during a truncation, so the reply cannot wait for this.
        if matches!(change, Change::Truncate(_) | Change::Rewrite | Change::Allocate { .. })
            && self.has_stale_pages(inode)
        {
            self.drop_pages_in_background(inode);
        }
        // The end of a write's call must delay no requested commit, and no other for long.
        let needs_own_batch = matches!(change, Change::Write(request) if request.is_partial()
            && has_lease
            && (is_maximal_request(request.data.len() as u64)
                || self.queue.batches.back().is_some_and(|last| last.is_requested)));
        let descriptor = self.descriptors.get_mut(&handle).ok_or(Errno::EBADF)?;
        // The kernel updates only the size of the inode that is written.
        self.size_versions.retain(|inode, _| *inode == descriptor.inode);
        if has_lease && change.needs_lease() {
            self.exclusive_lease.as_ref().inspect(|it| it.add_purpose(LeasePurpose::OpenWriter));
            // The other writer of a merged file needs the lease again.
            let is_merged = matches!(change, Change::Pages { merge: PageMerge::Complete(_), .. });
            descriptor.holds_lease |= !(self.locks.needs_lease(LeaseMode::Exclusive) || is_merged);
            if !matches!(change, Change::Pages { .. }) {
                descriptor.advance_base((&self.base).into(), None);
                descriptor.record_range(change.get_target().unwrap_or_default());
            }
        }
        let starts_rewrite = match change {
            Change::Claim(_) => return Ok(()),
            Change::Truncate(0) => size > 0,
            Change::Rewrite => size > 0 || self.queue.find_rewrite().is_none(),
            _ => {
                size == 0
                    && has_lease
                    && change.needs_lease()
                    && descriptor.empty_open == Some(EmptyOpen::Truncation)
            }
        };
        let batch = self.queue.open_batch(self.base.size, starts_rewrite || needs_own_batch);
        batch.writers.insert(handle, descriptor.node.clone());
        batch.pids.insert(descriptor.process.pid);
        batch.add_memory(waiting.memory.take());
        let (mut kind, mut attributes) =
            (BatchKind::Positional, AttributeChange::from_write(false));
        attributes.is_blind_write = Some(descriptor.is_blind_writer);
        attributes.rewrite_time = attributes.change_time.filter(|_| starts_rewrite && size > 0);
        match change {
            Change::Write(request) => {
                let offset = if request.is_append { size } else { request.offset };
                batch.edit_changes().write_bytes(offset, request.data.clone());
                attributes.drops_privileges = request.drops_privileges;
                kind = if has_lease { kind } else { BatchKind::Append };
            }
            Change::Pages { offset, data, .. } => {
                for Range { start, end } in page_ranges {
                    let part = data.slice((start - offset) as usize..(end - offset) as usize);
                    batch.write_pages(start, part);
                }
                let mapped =
                    self.descriptors.iter().filter(|(_, other)| other.has_writable_mapping());
                batch.pids.extend(mapped.clone().map(|(_, other)| other.process.pid));
                batch.writers.extend(mapped.map(|(handle, other)| (*handle, other.node.clone())));
            }
            Change::Truncate(size) => batch.edit_changes().set_size(*size),
            Change::Rewrite => batch.edit_changes().set_size(0),
            Change::Allocate { min_size, zeros } => {
                batch.edit_changes().set_size(size.max(*min_size));
                batch.edit_changes().zero_range(zeros.clone());
            }
            Change::Attributes(change) => (kind, attributes) = (BatchKind::Attributes, *change),
            Change::Claim(_) => {}
        }
        batch.attributes.merge_change(attributes);
        if attributes.modification_time.is_some() {
            batch.commit_time.reset_state();
        }
        batch.kind = batch.kind.max(kind);
        if starts_rewrite {
            // The rewrite would have replaced the data of an earlier drop.
            self.write_back.unreported_drops.remove_file(self.file.get_capability().get_file_id());
            batch.begin_rewrite(handle, !matches!(change, Change::Truncate(0)));
        }
        if let Some(RewriteState { is_under_lock, .. }) = &mut batch.rewrite {
            *is_under_lock |= self.locks.needs_lease(LeaseMode::Exclusive);
        }
        match change {
            // Without the lease, an append may still move.
            Change::Write(WriteRequest { offset, data, is_append, .. }) if has_lease => {
                let start = if *is_append { size } else { *offset };
                batch.pattern.add_write(start..start + data.len() as u64);
                batch.pattern.feed_upload(
                    (&self.file, &self.write_back),
                    &batch.changes,
                    MAX_REQUEST_BYTES as u64,
                );
            }
            Change::Attributes(_) => {}
            Change::Truncate(0) | Change::Rewrite if starts_rewrite => {}
            _ => batch.pattern = WritePattern::Other,
        }
        self.require_retention(handle, change, size);
        if self.exclusive_lease.is_some() && change.is_large_append() {
            self.large_append = Some((handle, inode));
        }
        if has_lease && let Change::Write(request) = change {
            self.track_split_call((inode, waiting.caller), request, size);
        }
        self.limit_partial_write(false);
        Ok(())
    }

    pub(super) fn finish_acquisition(&mut self, result: Result<Arc<Lease>, Error>) {
        self.is_preparing = false;
        let error = match result {
            Ok(_) if self.waiting_changes.is_empty() => return,
            Ok(lease) => {
                self.exclusive_lease.get_or_insert(lease);
                return;
            }
            Err(error) => error,
        };
        // The failure is that of every change that has waited for it, unless it has time left.
        let busy_timeout = self.write_back.directories.get_options().busy_timeout;
        let is_busy = matches!(error, Error::Leased { .. });
        for waiting in &mut self.waiting_changes {
            let timeout = waiting.change.get_lease_timeout(&error, busy_timeout);
            let has_time_left = is_busy && waiting.arrival.time.elapsed() < timeout;
            if waiting.waits_for_lease() && !has_time_left {
                waiting.lease_error = Some(error.clone());
            }
        }
        if let Some(first) = self.waiting_changes.front()
            && first.change.is_append()
            && first.waits_for_lease()
            && first.lease_error.is_none()
        {
            let timeout = first.change.get_lease_timeout(&error, busy_timeout);
            self.start_preparation(Job::AcquireLease(first.arrival.time + timeout));
        }
    }

    pub(super) fn finish_comparison(
        &mut self,
        handle: FileHandle,
        (current, target): (Revision, Range<u64>),
        is_unchanged: bool,
    ) {
        self.is_preparing = false;
        let is_current = self.get_descriptor(handle).is_ok_and(|it| self.is_current(it.base));
        let Some(descriptor) = self.descriptors.get_mut(&handle) else { return };
        if is_unchanged {
            return descriptor.accept_comparison(current, target, is_current);
        }
        descriptor.is_refused = true;
        let conflict = Error::Conflict { base: descriptor.base.version, current: current.version };
        tracing::error!("cannot write {}: {conflict}", self.path);
    }

    /// Starts to move the data of an incomplete batch to a local file. Returns whether it did.
    ///
    /// A rewrite moves if it is large, or if memory is low and it has `min_bytes`. A partial write is
    /// usually about to end, so it moves only if memory is low and it is large, or `min_bytes` is 1.
    pub(super) fn start_spill(&mut self, min_bytes: usize) -> bool {
        let last = self.queue.batches.back().filter(|batch| batch.is_incomplete());
        let Some(Batch { changes, rewrite, .. }) = last else { return false };
        let is_under_pressure =
            changes.get_byte_count() >= min_bytes && self.write_back.is_memory_low();
        let is_due = !self.is_preparing
            && match rewrite {
                Some(_) => changes.is_memory_full() || is_under_pressure,
                None => is_under_pressure && (changes.is_memory_full() || min_bytes == 1),
            };
        if is_due {
            self.start_preparation(Job::Spill(changes.clone()));
        }
        is_due
    }

    pub(super) fn finish_spill(
        &mut self,
        original: &Arc<ChangeSet>,
        result: io::Result<ChangeSet>,
    ) {
        self.is_preparing = false;
        let is_unchanged =
            |batch: &&mut Batch| batch.is_incomplete() && Arc::ptr_eq(&batch.changes, original);
        let Some(batch) = self.queue.batches.back_mut().filter(is_unchanged) else { return };
        match result {
            Ok(spilled) => {
                (batch.changes, batch.memory) = (Arc::new(spilled), None);
                batch.pattern.feed_upload((&self.file, &self.write_back), &batch.changes, 0);
            }
            Err(error) => {
                let (path, directory) = (&self.path, self.write_back.recovery_directory.display());
                tracing::error!("cannot buffer the new contents of {path} in {directory}: {error}");
                if self.queue.find_rewrite().is_none() {
                    return self.queue.end_partial_write();
                }
                // Until a write needs the room, the data can stay in memory.
                if !self.waiting_changes.is_empty() || self.write_back.is_memory_exhausted() {
                    let reason = "the local disk cannot buffer the new contents";
                    self.drop_rewrite(Errno::ENOSPC.into(), reason);
                }
            }
        }
    }

    /// Converts `error`, and logs the holder if a lease has refused `operation`.
    pub(super) fn report_refusal(&self, operation: &str, error: Error) -> Failure {
        let errno = match error {
            Error::Leased { .. } => Errno::EBUSY,
            Error::Replaced => Errno::ESTALE,
            error => return error.into(),
        };
        tracing::warn!("cannot {operation} {}: {error}", self.path);
        errno.into()
    }
}
