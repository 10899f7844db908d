//! Buffers writes, truncations and changes of attributes.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FileHandle, LockType};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;
use truckee_client::FileStatus;

use super::batch::{Batch, BatchKind, Rewrite};
use super::local_disk::run_disk_operation;
use super::state::State;
use super::{FlushScope, Session};
use crate::attribute_change::AttributeChange;
use crate::attributes::check_file_size;
use crate::changes::ChangeSet;
use crate::errno::Result;
use crate::kernel::{MAX_REQUEST_BYTES, ThreadId, is_maximal_request};

/// The separate ranges of a rewrite, past which its writes fail with `ENOSPC`.
const MAX_REWRITE_EXTENT_COUNT: usize = 1 << 20;

/// When a change of extents starts a rewrite.
#[derive(Clone, Copy)]
pub(crate) enum RewriteStart {
    Never,
    /// The change truncates the file to 0.
    IfNotEmpty,
    /// The change truncates a file that had data when the call began. Another client may have
    /// emptied it while the call waited for the lease.
    EvenIfEmpty,
}

/// One request of a `write` call.
pub(crate) struct WriteRequest {
    pub(crate) handle: FileHandle,
    pub(crate) caller: ThreadId,
    /// For an append, it comes from a size that may be stale.
    pub(crate) offset: u64,
    pub(crate) data: Bytes,
    pub(crate) is_append: bool,
    pub(crate) is_synchronous: bool,
    pub(crate) drops_privileges: bool,
}

impl WriteRequest {
    /// Adds the data to `batch`, and makes the batch at least of `kind`.
    pub(super) fn extend_batch(&self, batch: &mut Batch, kind: BatchKind) -> Result<()> {
        let offset = if self.is_append { batch.changes.get_size() } else { self.offset };
        check_file_size(offset.saturating_add(self.data.len() as u64))?;
        batch.edit_changes().write_bytes(offset, self.data.clone());
        batch.record_write(self.handle, kind, self.drops_privileges);
        Ok(())
    }
}

impl Batch {
    pub(super) fn record_write(
        &mut self,
        writer: FileHandle,
        kind: BatchKind,
        drops_privileges: bool,
    ) {
        self.kind = self.kind.max(kind);
        self.attributes.merge_change(AttributeChange::from_write(drops_privileges));
        self.writers.insert(writer);
    }
}

impl Session {
    pub(crate) fn get_base(&self) -> FileStatus {
        self.state.lock().base.clone()
    }

    /// Returns the size of the base with all buffered changes.
    pub(crate) fn get_size(&self) -> u64 {
        self.state.lock().get_size()
    }

    /// Calls `change` on the batch that takes the next change.
    pub(super) fn change_batch(
        self: &Arc<Self>,
        state: &mut State,
        needs_own_batch: bool,
        change: impl FnOnce(&mut Batch) -> Result<()>,
    ) -> Result<()> {
        self.start_background_task(state)?;
        change(state.queue.open_batch(state.base.size, needs_own_batch))
    }

    /// Completes a change of the data.
    pub(super) fn record_change(&self, state: &State) {
        self.queue_advanced.notify_waiters();
        if state.queue.is_commit_due() {
            self.commit_due.notify_one();
        }
    }

    /// Waits until the queue and the mount have room for `byte_count` bytes.
    async fn reserve_room(&self, byte_count: usize) -> Result<OwnedSemaphorePermit> {
        let reserve = async {
            loop {
                let queue_advanced = pin!(self.queue_advanced.notified());
                if self.state.lock().queue.has_room() {
                    return self.write_back.reserve_memory(byte_count).await;
                }
                self.commit_due.notify_one();
                queue_advanced.await;
            }
        };
        self.write_back.wait_for_progress(reserve).await
    }

    /// Returns the changes of the incomplete batch, if they must leave memory.
    fn find_changes_to_spill(&self, state: &mut State) -> Option<Arc<ChangeSet>> {
        let changes = &state.queue.find_incomplete().filter(|it| it.rewrite.is_some())?.changes;
        let is_under_pressure =
            changes.get_byte_count() >= MAX_REQUEST_BYTES && self.write_back.is_memory_low();
        (changes.is_memory_full() || is_under_pressure).then(|| changes.clone())
    }

    /// Moves the data of the incomplete batch to a local file, if it is large. Spilled data cannot
    /// be rebased, so this needs the exclusive lease. The caller holds `writer`.
    pub(super) async fn spill_if_needed(&self) -> Result<()> {
        let changes = {
            let state = &mut *self.state.lock();
            let changes = self.find_changes_to_spill(state);
            let Some(changes) = changes.filter(|_| state.exclusive_lease.is_some()) else {
                return Ok(());
            };
            if let Some(batch) = state.queue.find_incomplete() {
                batch.kind = batch.kind.max(BatchKind::Positional);
            }
            changes
        };
        let write_back = self.write_back.clone();
        let spill = move || match changes.get_spill_file() {
            Some(file) => changes.spill_data(file.clone()),
            None => changes.spill_data(Arc::new(write_back.create_spill_file()?)),
        };
        let result = run_disk_operation(spill).await;
        let state = &mut *self.state.lock();
        match (result, state.queue.find_incomplete()) {
            (Ok(spilled), Some(batch)) => (batch.changes, batch.memory) = (Arc::new(spilled), None),
            (Ok(_), None) => {}
            (Err(error), _) => {
                let (path, directory) = (&state.path, self.write_back.recovery_directory.display());
                tracing::error!("cannot buffer the new contents of {path} in {directory}: {error}");
                return Err(Errno::ENOSPC.into());
            }
        }
        Ok(())
    }

    /// Makes room in the incomplete batch. If that fails it drops the batch, so that the file keeps
    /// its old contents. The caller holds `writer`.
    async fn limit_incomplete_batch(&self) -> Result<()> {
        let is_fragmented = (self.state.lock().queue.find_incomplete())
            .is_some_and(|batch| batch.changes.count_extents() >= MAX_REWRITE_EXTENT_COUNT);
        let reason = if is_fragmented {
            format!("the rewrite has {MAX_REWRITE_EXTENT_COUNT} separate ranges")
        } else if self.spill_if_needed().await.is_err() {
            "the local disk cannot buffer the new contents".into()
        } else {
            return Ok(());
        };
        _ = self.flush_changes(FlushScope::Ready).await;
        self.drop_batches(&mut *self.committer.lock().await, Errno::ENOSPC.into(), &reason).await;
        Err(Errno::ENOSPC.into())
    }

    fn has_exclusive_lock(&self, caller: ThreadId) -> bool {
        let state = self.state.lock();
        let locks = state.locks.list_locks().iter().map(|held| held.lock);
        let pid = std::cell::LazyCell::new(|| self.write_back.kernel.get_process_id(caller).pid);
        locks.filter(|lock| lock.lock_type == LockType::Write).any(|lock| lock.pid == *pid)
    }

    pub(crate) async fn write_data(self: &Arc<Self>, request: WriteRequest) -> Result<()> {
        let writer = self.writer.lock().await;
        let is_durable_append = request.is_append && !self.has_exclusive_lock(request.caller);
        if is_durable_append && self.begin_append(&request).await? {
            return Ok(());
        }
        while !self.buffer_request(&request).await? {}
        drop(writer);
        if request.is_synchronous || is_durable_append {
            self.sync_descriptor(request.handle).await?;
        }
        Ok(())
    }

    /// Returns `false` if the lease ended while the request waited for room.
    async fn buffer_request(self: &Arc<Self>, request: &WriteRequest) -> Result<bool> {
        let needs_lease =
            !request.is_append || self.find_changes_to_spill(&mut self.state.lock()).is_some();
        match needs_lease {
            true => self.prepare_change(request.handle, request.is_append).await?,
            false => self.verify_leases_for_write().await,
        }
        self.limit_incomplete_batch().await?;
        let memory = self.reserve_room(request.data.len()).await?;
        let state = &mut *self.state.lock();
        state.check_writer(request.handle)?;
        let kind = match state.exclusive_lease {
            Some(_) => BatchKind::Positional,
            None if needs_lease => return Ok(false),
            None => BatchKind::Append,
        };
        let mut may_continue = is_maximal_request(request.data.len() as u64);
        self.change_batch(state, may_continue, |batch| {
            request.extend_batch(batch, kind)?;
            batch.add_memory(Some(memory));
            self.record_rewriter(batch, request.caller);
            if may_continue {
                batch.partial_write.get_or_insert_with(Instant::now);
            }
            may_continue &= !batch.changes.is_full() && !self.write_back.is_memory_low();
            Ok(())
        })?;
        if !may_continue {
            state.queue.end_partial_write();
        }
        self.record_change(state);
        Ok(true)
    }

    fn record_rewriter(&self, batch: &mut Batch, caller: ThreadId) {
        if let Some(rewrite) = &mut batch.rewrite
            && (rewrite.last_thread != caller || rewrite.processes.is_empty())
        {
            rewrite.processes.insert(self.write_back.kernel.get_process_id(caller).pid);
            rewrite.last_thread = caller;
        }
    }

    /// Buffers a change that adds no data.
    pub(crate) async fn change_extents(
        self: &Arc<Self>,
        (handle, caller): (FileHandle, ThreadId),
        rewrite_start: RewriteStart,
        change: impl FnOnce(&mut ChangeSet),
    ) -> Result<()> {
        let _writer = self.writer.lock().await;
        self.state.lock().queue.end_partial_write();
        self.limit_incomplete_batch().await?;
        drop(self.reserve_room(0).await?);
        let mut state = loop {
            self.prepare_change(handle, false).await?;
            let state = self.state.lock();
            if state.exclusive_lease.is_some() {
                break state;
            }
        };
        let starts_rewrite = match rewrite_start {
            RewriteStart::Never => false,
            RewriteStart::IfNotEmpty => state.get_size() > 0,
            RewriteStart::EvenIfEmpty => {
                state.get_size() > 0
                    || state.queue.find_incomplete().is_none_or(|batch| batch.rewrite.is_none())
            }
        };
        self.change_batch(&mut state, starts_rewrite, |batch| {
            change(batch.edit_changes());
            batch.record_write(handle, BatchKind::Positional, false);
            if starts_rewrite {
                batch.kind = BatchKind::Replacement;
                let processes = Default::default();
                batch.rewrite = Some(Rewrite { handle, processes, last_thread: caller });
            }
            self.record_rewriter(batch, caller);
            Ok(())
        })?;
        self.record_change(&state);
        Ok(())
    }

    /// Returns a descriptor through which the process of `caller` can write. It fails if all of them
    /// have failed, because the kernel does not say which descriptor an `fchmod` has used.
    pub(crate) async fn find_writer(&self, caller: ThreadId) -> Result<Option<FileHandle>> {
        self.verify_leases_for_write().await;
        let process = self.write_back.kernel.get_process_id(caller);
        let state = self.state.lock();
        let writers = state.descriptors.iter().filter(|(_, descriptor)| {
            // The release of a closed descriptor may arrive after the process's next request.
            descriptor.can_write && descriptor.process == process && !descriptor.is_closed_by_opener
        });
        let results =
            writers.map(|(handle, descriptor)| descriptor.check_health().map(|()| *handle));
        results.reduce(Result::or).transpose()
    }

    /// Buffers `change` with the writes of `handle`.
    pub(crate) fn buffer_attributes(
        self: &Arc<Self>,
        handle: FileHandle,
        change: AttributeChange,
    ) -> Result<()> {
        let state = &mut *self.state.lock();
        state.check_writer(handle)?;
        self.change_batch(state, false, |batch| {
            batch.attributes.merge_change(change);
            batch.writers.insert(handle);
            Ok(())
        })
    }

    /// Commits `change` ahead of the buffered changes, which then no longer override it.
    pub(crate) async fn commit_attributes(&self, change: AttributeChange) -> Result<()> {
        let _committer = self.committer.lock().await;
        let file = self.state.lock().file.clone();
        change.commit_alone(&file).await?;
        for batch in &mut self.state.lock().queue.batches {
            batch.attributes.merge_change(change);
        }
        Ok(())
    }
}
