//! Buffers the dirty pages of shared mappings.
//!
//! The kernel marks a page clean before it writes it back, and no caller can repeat the write. So a
//! page is never refused for lack of servers or of room, and one that is in conflict goes to the
//! recovery directory.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FileHandle};
use tokio::time::Instant;
use truckee_client::{Error, Lease, LeaseMode};

use super::Session;
use super::batch::BatchKind;
use super::leasing::WRITE_LEASE_TIMEOUT;
use super::state::State;
use crate::changes::ChangeSet;
use crate::errno::{Failure, Result};

/// Why pages cannot be committed.
struct Refusal(Failure, String);

impl State {
    /// The kernel sends a page through any mapped descriptor, so all of them must be current.
    fn check_mappings(&self) -> Result<(), Refusal> {
        if self.are_locks_lost {
            return Err(Refusal(Errno::ESTALE.into(), "the lease was broken, or expired".into()));
        }
        for descriptor in self.descriptors.values() {
            let Some(base) = descriptor.mapped_base.filter(|_| descriptor.can_write) else {
                continue;
            };
            if !self.is_current(base) {
                let conflict = Error::Conflict { base: base.version, current: self.base.version };
                return Err(Refusal(Errno::ESTALE.into(), conflict.to_string()));
            }
            if let Some(failure) = descriptor.failure {
                return Err(Refusal(failure, "an earlier commit failed".into()));
            }
        }
        Ok(())
    }

    fn list_mapped_writers(&self, sender: FileHandle) -> Vec<FileHandle> {
        let descriptors = self.descriptors.iter();
        let writers = descriptors
            .filter(|(handle, descriptor)| **handle == sender || descriptor.has_writable_mapping());
        writers.map(|(handle, _)| *handle).collect()
    }
}

impl Session {
    pub(crate) async fn write_pages(
        self: &Arc<Self>,
        handle: FileHandle,
        offset: u64,
        data: Bytes,
    ) -> Result<()> {
        let _writer = self.writer.lock().await;
        let Err(Refusal(failure, reason)) = self.buffer_pages(handle, offset, &data).await else {
            return Ok(());
        };
        let mut changes = {
            let mut state = self.state.lock();
            for handle in state.list_mapped_writers(handle) {
                state.get_descriptor(handle)?.failure.get_or_insert(failure);
            }
            ChangeSet::new(state.get_size())
        };
        changes.write_bytes(offset, data);
        self.save_changes(&mut *self.committer.lock().await, vec![changes.into()], &reason).await;
        Err(failure)
    }

    /// Returns a new exclusive lease, if the session needs one and the servers answer. Pages that
    /// are buffered without one are still committed only on top of the base's contents.
    async fn acquire_page_lease(&self) -> Result<Option<Arc<Lease>>, Refusal> {
        {
            let state = self.state.lock();
            state.check_mappings()?;
            if state.exclusive_lease.is_some() || state.queue.is_positional() {
                return Ok(None);
            }
        }
        let deadline = Instant::now() + WRITE_LEASE_TIMEOUT;
        match self.acquire_lease(LeaseMode::Exclusive, Some(deadline)).await {
            Ok(lease) => Ok(Some(lease)),
            Err(error) if error.is_transient() => Ok(None),
            Err(error) => Err(Refusal(error.clone().into(), error.to_string())),
        }
    }

    async fn buffer_pages(
        self: &Arc<Self>,
        handle: FileHandle,
        offset: u64,
        data: &Bytes,
    ) -> Result<(), Refusal> {
        let reserve = self.write_back.reserve_memory(data.len());
        let memory = self.write_back.unmounting.run_until_cancelled(reserve).await;
        let lease = self.acquire_page_lease().await?;
        let state = &mut *self.state.lock();
        state.check_mappings()?;
        state.exclusive_lease = state.exclusive_lease.take().or(lease);
        state.queue.end_partial_write();
        let writers = state.list_mapped_writers(handle);
        let result = self.change_batch(state, false, |batch| {
            batch.edit_changes().write_bytes(offset, data.clone());
            batch.record_write(handle, BatchKind::Positional, false);
            batch.writers.extend(writers);
            batch.add_memory(memory);
            Ok(())
        });
        result.map_err(|failure| Refusal(failure, "the mount was stopped".into()))?;
        let holds_lease =
            state.exclusive_lease.is_some() && !state.locks.needs_lease(LeaseMode::Exclusive);
        state.descriptors.entry(handle).and_modify(|sender| sender.holds_lease |= holds_lease);
        self.record_change(state);
        Ok(())
    }
}
