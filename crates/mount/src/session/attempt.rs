//! Commits one batch, and finds the outcome of an attempt that is in doubt.

use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tokio::time::Instant;
use tokio_util::io::StreamReader;
use truckee_client::{
    ContentId, Edit, Error, Expiry, File, FileStatus, PendingWrite, Result, StreamPosition,
    Version, WriteReceipt,
};
use truckee_directory::Attributes;

use super::batch::{Batch, BatchKind};
use super::commit_time::CommitTime;
use super::job::run_disk_operation;
use super::name_check::commit_through_nodes;
use super::protection::{INVALID_LOCK_REASON, Protection};
use super::state::State;
use super::upload::WritePattern;
use super::write_back::WriteBack;
use crate::inode::Node;
use crate::lock::locked_files::{LockError, Renewal};
use crate::write::attribute_change::AttributeChange;
use crate::write::changes::{ChangeSet, Chunk};
use crate::write::extended_attributes::ExtendedAttributeChanges;
use crate::write::retention::ParentRetention;

/// A contiguous batch of this size is streamed, which codes it on several threads.
pub(super) const MIN_STREAMED_BYTES: usize = 4 << 20;

/// An attempt whose outcome is unknown, and whether it was conditional.
pub(super) type PendingAttempt = (PendingWrite, bool);

/// The version that has a batch.
pub(super) struct Commit {
    pub(super) status: FileStatus,
    /// The contents that the batch was applied to, if they are known.
    pub(super) parent: Option<ContentId>,
    pub(super) has_full_servers: bool,
}

pub(super) enum AttemptError {
    Client(Error),
    /// Nothing was sent, because of a lock on another file.
    Lock(LockError),
}

impl From<Error> for AttemptError {
    fn from(error: Error) -> Self {
        Self::Client(error)
    }
}

/// What a commit needs of a batch and its session.
pub(super) struct Attempt {
    file: File,
    nodes: Vec<Arc<Node>>,
    pub(super) base: FileStatus,
    kind: BatchKind,
    changes: Arc<ChangeSet>,
    attributes: AttributeChange,
    extended_attributes: ExtendedAttributeChanges,
    base_time: SystemTime,
    commit_time: CommitTime,
    pattern: WritePattern,
    retention: ParentRetention,
    continues_save: bool,
    /// Whether the commit requires the contents of `base`.
    pub(super) is_conditional: bool,
    pub(super) pending: Option<PendingAttempt>,
    pub(super) protection: Option<Protection>,
    pub(super) has_verified_locks: bool,
    pub(super) start_time: Instant,
}

pub(super) fn to_source_error(error: io::Error) -> Error {
    Error::Source(Arc::new(error))
}

/// Returns the offset and the bytes of `chunk`, if it has data.
pub(super) async fn load_chunk(chunk: Chunk) -> io::Result<Option<(u64, Bytes)>> {
    let offset = chunk.range.start;
    let data = match chunk.is_spilled() {
        true => run_disk_operation(move || chunk.load_data()).await?,
        false => chunk.load_data()?,
    };
    Ok(data.map(|data| (offset, data)))
}

/// Yields the offset and the bytes of each chunk of `changes` that has data.
fn stream_data(changes: &ChangeSet) -> BoxStream<'_, io::Result<(u64, Bytes)>> {
    stream::iter(changes.list_chunks().map(Ok)).try_filter_map(load_chunk).boxed()
}

impl Attempt {
    pub(super) fn new(state: &State, batch: &Batch, pattern: WritePattern) -> Self {
        Self {
            file: state.file.clone(),
            nodes: batch.writers.values().cloned().collect(),
            base: state.base.clone(),
            pending: state.commits.pending,
            kind: batch.kind,
            changes: batch.changes.clone(),
            attributes: batch.attributes,
            extended_attributes: batch.extended_attributes.clone(),
            base_time: state.base_time,
            commit_time: batch.commit_time.clone(),
            pattern,
            retention: batch.retention,
            continues_save: state.continues_save(batch),
            protection: state
                .find_protection(&batch.pids)
                .filter(|_| batch.kind != BatchKind::Attributes || batch.attributes.is_explicit()),
            has_verified_locks: false,
            start_time: Instant::now(),
            is_conditional: batch.kind != BatchKind::Attributes
                && (state.queue.is_positional()
                    || (state.exclusive_lease.is_some() && state.has_lease_holder())),
        }
    }

    /// Returns the contents that the attempt has turned into those of `result`. For an append that
    /// follows another client's change, they are unknown.
    async fn find_parent_contents(&self, result: &FileStatus) -> Option<ContentId> {
        if self.kind == BatchKind::Attributes {
            Some(result.content_id)
        } else if self.is_conditional || result.version == self.base.version.get_next() {
            Some(self.base.content_id)
        } else if result.size == self.changes.get_size() {
            Some(self.file.fetch_past_status(Version(result.version.0 - 1)).await.ok()?.content_id)
        } else {
            None
        }
    }

    /// Adds the batch's attributes to `edit`, with the time at which each proposal is built.
    fn add_attributes(&self, edit: Edit) -> Edit {
        let (change, base_time) = (self.attributes, self.base_time);
        let (commit_time, is_rewrite) =
            (self.commit_time.clone(), self.kind == BatchKind::Replacement);
        Attributes::update_in_edit(edit, move |attributes| {
            commit_time.advance_time(is_rewrite);
            commit_time.update_attributes(&change, attributes, base_time);
        })
    }

    /// Returns the edit, whose data is already on the servers if it is large.
    async fn build_edit(&mut self, write_back: &WriteBack) -> Result<Edit> {
        if let Some(edit) = std::mem::take(&mut self.pattern).finish_upload(&self.changes).await {
            return Ok(self.add_attributes(edit));
        }
        let (changes, edit) = (&*self.changes, self.add_attributes(Edit::new()));
        if self.kind == BatchKind::Attributes {
            return Ok(edit.ignore_leases().retry_on_conflict());
        }
        if !self.is_conditional {
            let append_chunk =
                |edit: Edit, (_, data): (u64, Bytes)| async { Ok(edit.append(data)) };
            let edit = edit.retry_on_conflict().skip_lease_queue();
            let edit = stream_data(changes).try_fold(edit, append_chunk);
            return edit.await.map_err(to_source_error);
        }
        let is_large = changes.is_full() || changes.get_byte_count() >= MIN_STREAMED_BYTES;
        // In an outage each holder takes a timeout to fail, for which a stop has no time.
        let acquire_permit =
            || write_back.shutdown.run_until_cancelled(write_back.streamed_commits.acquire());
        let _permit = if is_large { acquire_permit().await } else { None };
        if is_large {
            if self.kind == BatchKind::Replacement {
                let extents = stream_data(changes);
                return self.file.stage_replacement(changes.get_size(), extents, edit).await;
            }
            if let Some(offset) = changes.find_single_write(self.base.size) {
                let source =
                    StreamReader::new(stream_data(changes).map_ok(|(_, data)| data).boxed());
                return self.file.stage_stream(StreamPosition::Offset(offset), source, edit).await;
            }
        }
        if changes.exceeds_edit_bytes() {
            let base = self.file.fetch_latest_view().await?;
            let FileStatus { version: current, content_id, .. } = *base.get_status();
            if content_id != self.base.content_id {
                return Err(Error::Conflict { base: self.base.version, current });
            }
            let load_extent = async |chunk: Chunk| {
                Ok((chunk.range.clone(), load_chunk(chunk).await?.map(|(_, data)| data)))
            };
            let extents = stream::iter(changes.list_chunks()).then(load_extent).boxed();
            let pin = base.request_pin();
            return self
                .file
                .stage_extents(&pin.to_view(), changes.get_size(), extents, edit)
                .await;
        }
        changes.extend_edit(edit).map_err(to_source_error)
    }

    /// Commits the batch, unless the pending attempt proves to be applied.
    pub(super) async fn commit_batch(
        &mut self,
        write_back: &WriteBack,
    ) -> Result<Commit, AttemptError> {
        let mut receipt = None;
        if let Some((pending, was_conditional)) = self.pending {
            receipt = self.file.resolve_write_until(pending, Instant::now()).await?;
            if receipt.is_some() {
                (self.pending, self.is_conditional) = (None, was_conditional);
            }
        }
        let WriteReceipt { version, size, content_id, has_full_servers, .. } = match receipt {
            Some(receipt) => receipt,
            None => self.send_edit(write_back).await?,
        };
        let status = FileStatus { version, size, content_id, ..self.base.clone() };
        Ok(Commit { parent: self.find_parent_contents(&status).await, status, has_full_servers })
    }

    async fn send_edit(&mut self, write_back: &WriteBack) -> Result<WriteReceipt, AttemptError> {
        self.pending = None;
        let file = match self.is_conditional {
            true => self.file.to_content_exclusive(&self.base),
            false => self.file.clone(),
        };
        let edit = self.extended_attributes.clone().extend_edit(self.build_edit(write_back).await?);
        let edit = if self.continues_save { edit.continue_save() } else { edit };
        let result = loop {
            let mut edit = self.retention.extend_edit(edit.clone());
            if let Some(protection) = &self.protection {
                // The client renews the locks once it knows the version that it proposes.
                let result = protection.verify_locks(Renewal::IfInvalid).await;
                self.has_verified_locks = result.is_ok();
                result.map_err(AttemptError::Lock)?;
                edit = protection.require_valid_locks(edit);
            }
            let result = match self.kind {
                BatchKind::Attributes => {
                    Box::pin(write_back.directories.commit_attribute_edit(&file, edit)).await
                }
                kind => {
                    let edit = (edit, kind == BatchKind::Append);
                    commit_through_nodes(write_back, &file, edit, &self.nodes).await
                }
            };
            match result {
                Err(Error::Rejected { reason: INVALID_LOCK_REASON | Expiry::REASON }) => {}
                result => break result,
            }
        };
        if let Err(Error::Indeterminate { pending, .. }) = &result {
            self.pending = Some((*pending, self.is_conditional));
        }
        Ok(result?)
    }
}
