//! Commits one batch, and finds the outcome of an attempt that is in doubt.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use fuser::Errno;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tokio::time::Instant;
use tokio_util::io::StreamReader;
use truckee_client::{
    ContentId, Edit, Error, File, FileStatus, PendingWrite, Result, StreamPosition, Version,
};

use super::Session;
use super::batch::{Batch, BatchKind};
use super::local_disk::run_disk_operation;
use super::state::{Revision, State};
use crate::attribute_change::{AttributeChange, TimeChange};
use crate::changes::{ChangeSet, Chunk};
use crate::errno::Failure;
use crate::recovery::RecoveryFiles;

/// A contiguous batch of this size is streamed, which codes it on several threads.
const MIN_STREAMED_BYTES: usize = 4 << 20;

/// The state of whoever is committing.
#[derive(Default)]
pub(super) struct Committer {
    /// The attempt at the sealed batch whose outcome is unknown, and whether it was conditional.
    pending: Option<(PendingWrite, bool)>,
    /// The last failure that left the sealed batch in the queue.
    pub(super) last_failure: Option<(Instant, Failure)>,
    /// The files of the last permanent failure, which also take the mapped pages that follow it.
    pub(super) recovery: Option<RecoveryFiles>,
}

impl Committer {
    pub(super) fn take_pending(&mut self) -> Option<PendingWrite> {
        Some(self.pending.take()?.0)
    }
}

/// What a commit needs of a batch and its session.
pub(super) struct Attempt {
    file: File,
    base: FileStatus,
    kind: BatchKind,
    changes: Arc<ChangeSet>,
    attributes: AttributeChange,
    settings: Edit,
    /// Whether the commit requires the contents of `base`.
    is_conditional: bool,
}

pub(super) fn to_source_error(error: io::Error) -> Error {
    Error::Source(Arc::new(error))
}

/// Yields the offset and the bytes of each chunk of `changes` that has data.
fn stream_data(changes: &ChangeSet) -> BoxStream<'_, io::Result<(u64, Bytes)>> {
    let load_chunk = |chunk: Chunk| async move {
        let offset = chunk.range.start;
        let data = match chunk.is_spilled() {
            true => run_disk_operation(move || chunk.load_data()).await?,
            false => chunk.load_data()?,
        };
        Ok(data.map(|data| (offset, data)))
    };
    stream::iter(changes.list_chunks().map(Ok)).try_filter_map(load_chunk).boxed()
}

impl Attempt {
    pub(super) fn new(state: &State, batch: &Batch) -> Self {
        Self {
            file: state.file.clone(),
            base: state.base.clone(),
            kind: batch.kind,
            changes: batch.changes.clone(),
            attributes: batch.attributes,
            settings: batch.attributes.build_edit(state.base_time),
            is_conditional: batch.kind != BatchKind::Attributes
                && (state.queue.is_positional() || state.exclusive_lease.is_some()),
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

    /// Returns the edit, whose data is already on the servers if it is large.
    async fn build_edit(&self) -> Result<Edit> {
        let (changes, edit) = (&*self.changes, self.settings.clone());
        if self.kind == BatchKind::Attributes {
            return Ok(edit.ignore_leases().retry_on_conflict());
        }
        if !self.is_conditional {
            let append_chunk =
                |edit: Edit, (_, data): (u64, Bytes)| async { Ok(edit.append(data)) };
            let edit = stream_data(changes).try_fold(edit.retry_on_conflict(), append_chunk);
            return edit.await.map_err(to_source_error);
        }
        // Only a replacement and a single write can exceed the limits of an edit.
        if changes.is_full() || changes.get_byte_count() >= MIN_STREAMED_BYTES {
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
        changes.extend_edit(edit).map_err(to_source_error)
    }
}

impl Session {
    /// Makes sure that no version above the base has this mount's changes.
    pub(super) async fn resolve_pending(&self, committer: &mut Committer) -> Result<()> {
        if committer.pending.is_none() {
            return Ok(());
        }
        match self.commit_batch(committer).await {
            Err(error) if committer.pending.is_some() => Err(error),
            _ => Ok(()),
        }
    }

    /// Waits for the outcome of any commit, and starts no other until the result is dropped.
    pub(crate) async fn pause_commits(&self) -> Result<impl Drop> {
        let mut committer = self.committer.lock().await;
        self.resolve_pending(&mut committer).await?;
        Ok(committer)
    }

    /// Makes one attempt to commit the first batch, which is ready. After a permanent failure the
    /// queue is empty.
    pub(super) async fn commit_batch(&self, committer: &mut Committer) -> Result<()> {
        let mut attempt = {
            let mut state = self.state.lock();
            state.queue.batches[0].is_sealed = true;
            Attempt::new(&state, &state.queue.batches[0])
        };
        let error = match self.send_attempt(committer, &mut attempt).await {
            Ok(status) => {
                self.record_commit(committer, &attempt, status, true).await;
                return Ok(());
            }
            Err(error) => error,
        };
        let is_leased = matches!(error, Error::Leased { .. });
        if error.is_transient() || (is_leased && !attempt.is_conditional) {
            self.record_delay(committer, &error);
        } else if is_leased || matches!(error, Error::Conflict { .. }) {
            self.forfeit_leases(committer, &error.to_string()).await;
        } else {
            self.drop_batches(committer, error.clone().into(), &error.to_string()).await;
        }
        Err(error)
    }

    /// Records a failure after which the sealed batch is tried again.
    pub(super) fn record_delay(&self, committer: &mut Committer, error: &Error) -> Failure {
        let path = self.state.lock().path.clone();
        tracing::warn!("cannot commit {path} yet, and will try again: {error}");
        self.write_back.record_failure();
        self.state.lock().is_in_outage = error.is_transient();
        let failure = Failure(if error.is_transient() { Errno::EIO } else { Errno::EBUSY });
        committer.last_failure = Some((Instant::now(), failure));
        failure
    }

    /// Commits `attempt`, unless an earlier attempt at its batch proves to be applied. Returns the
    /// version that has the batch.
    pub(super) async fn send_attempt(
        &self,
        committer: &mut Committer,
        attempt: &mut Attempt,
    ) -> Result<FileStatus> {
        if let Some((pending, was_conditional)) = committer.pending {
            if attempt.file.resolve_write(pending).await? {
                let status = attempt.file.fetch_past_status(pending.version).await?;
                (committer.pending, attempt.is_conditional) = (None, was_conditional);
                return Ok(status);
            }
            committer.pending = None;
        }
        let file = match attempt.is_conditional {
            true => attempt.file.to_content_exclusive(&attempt.base),
            false => attempt.file.clone(),
        };
        let edit = attempt.build_edit().await?;
        let result = match attempt.kind {
            BatchKind::Attributes => file.commit(edit).await,
            _ => self.write_back.directories.commit_edit(&file, edit).await,
        };
        if let Err(Error::Indeterminate { pending, .. }) = &result {
            committer.pending = Some((*pending, attempt.is_conditional));
        }
        let receipt = result?;
        Ok(FileStatus {
            version: receipt.version,
            size: receipt.size,
            content_id: receipt.content_id,
            ..attempt.base.clone()
        })
    }

    /// Moves the base to `status`, the result of `attempt`. With `is_queued`, the attempt was at the
    /// first batch, which leaves the queue in the same step.
    pub(super) async fn record_commit(
        &self,
        committer: &mut Committer,
        attempt: &Attempt,
        status: FileStatus,
        is_queued: bool,
    ) {
        let parent = attempt.find_parent_contents(&status).await;
        if let Some(parent) = parent {
            self.write_back.base_versions.record_commit(self.file_id, parent, status.content_id);
        }
        let has_foreign_data = parent != Some(attempt.base.content_id);
        let (batch, is_conflict) = {
            let state = &mut *self.state.lock();
            let batch = state.queue.batches.pop_front_if(|_| is_queued);
            let is_conflict = has_foreign_data && state.queue.is_positional();
            if !has_foreign_data {
                state.advance_pages(&attempt.base, &status);
            } else {
                state.lineage_start = Revision::from(&status);
                if !is_conflict {
                    state.queue.rebase_appends(status.size);
                }
            }
            if let Some(TimeChange::Written(time) | TimeChange::Explicit(time)) =
                attempt.attributes.modification_time
            {
                state.base_time = time;
            }
            (state.base, state.is_in_outage) = (status, false);
            (batch, is_conflict)
        };
        committer.last_failure = None;
        batch.into_iter().for_each(|batch| batch.report_outcome(Ok(())));
        self.queue_advanced.notify_waiters();
        if is_conflict {
            self.forfeit_leases(committer, "conflict: another client has changed the file").await;
        }
    }
}
