//! Commits a session's batches, and saves them to the recovery directory if that fails permanently.

use std::io::Cursor;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::Errno;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tokio_util::io::StreamReader;
use truckee_client::{Edit, Error, PendingWrite, StreamPosition, Version};

use super::{Batch, State, WriteSession};
use crate::errno::{Failure, Result};
use crate::recovery::{RecoveryFiles, RecoveryOrigin};

/// How long changes wait for a background commit, and the pause between failed attempts.
const COMMIT_DELAY: Duration = Duration::from_secs(1);
/// A contiguous batch of this size is streamed, which codes it on several threads.
const MIN_STREAMED_BYTES: usize = 4 << 20;

/// The state of whoever is committing.
#[derive(Default)]
pub(super) struct Committer {
    /// The attempt at the sealed batch whose outcome is unknown.
    pending: Option<PendingWrite>,
    last_failure: Option<(Instant, Failure)>,
    recovery: Option<RecoveryFiles>,
}

impl WriteSession {
    /// Makes sure that no version above the base is the session's own.
    pub(super) async fn settle_before_comparing(&self, committer: &mut Committer) -> Result<()> {
        if committer.pending.is_some()
            && let Err(failure) = self.commit_batch(committer).await
            && self.is_current()
        {
            return Err(failure);
        }
        Ok(())
    }

    pub(super) fn start_background_task(self: &Arc<Self>, state: &mut State) -> Result<()> {
        // The lock orders this with the shutdown, which then waits for the task.
        let _sessions = self.write_back.sessions.lock();
        if self.write_back.shutdown.is_cancelled() {
            return Err(Errno::ENOTCONN.into());
        }
        if !std::mem::replace(&mut state.has_background_task, true) {
            self.write_back.tasks.spawn(self.clone().commit_in_background());
        }
        Ok(())
    }

    async fn commit_in_background(self: Arc<Self>) {
        loop {
            let is_last_attempt = tokio::select! {
                biased;
                () = self.write_back.shutdown.cancelled() => true,
                () = self.threshold_reached.notified() => false,
                () = sleep(COMMIT_DELAY) => false,
            };
            let had_changes = self.state.lock().has_uncommitted_changes();
            if let Err(failure) = self.flush_changes().await
                && had_changes
                && self.write_back.shutdown.is_cancelled()
            {
                let mut committer = self.committer.lock().await;
                self.end_session(&mut committer, failure, "the mount was stopped").await;
                self.write_back.unsaved_count.fetch_add(1, Ordering::Relaxed);
            }
            let mut state = self.state.lock();
            if is_last_attempt || !state.has_uncommitted_changes() {
                state.has_background_task = false;
                return;
            }
        }
    }

    /// Returns once the grid has acknowledged every change that was buffered before the call.
    ///
    /// After `EIO` the changes stay buffered, and the background task goes on trying.
    pub(crate) async fn flush_changes(&self) -> Result<()> {
        let change_count = self.state.lock().open.change_count;
        self.commit_until(change_count).await
    }

    pub(super) async fn commit_until(&self, change_count: u64) -> Result<()> {
        let start_time = Instant::now();
        if self.is_current() && self.state.lock().committed_count >= change_count {
            return Ok(());
        }
        loop {
            let mut committer = self.committer.lock().await;
            {
                let state = self.state.lock();
                if let Some(failure) = state.final_failure {
                    return Err(failure);
                }
                if state.committed_count >= change_count {
                    return Ok(());
                }
            }
            // A caller that waited out one timeout behind another does not wait for a second one.
            if let Some((time, failure)) = committer.last_failure
                && time > start_time + COMMIT_DELAY
            {
                return Err(failure);
            }
            self.commit_batch(&mut committer).await?;
            if self.state.lock().committed_count >= change_count {
                return Ok(());
            }
        }
    }

    /// Makes one attempt to commit the oldest batch.
    async fn commit_batch(&self, committer: &mut Committer) -> Result<()> {
        let batch = Self::seal_batch(&mut self.state.lock());
        let error = match self.send_batch(&batch, &mut committer.pending).await {
            Ok(version) => {
                let mut state = self.state.lock();
                self.advance_base(&mut state, version);
                (state.base.size, state.committed_count) =
                    (batch.changes.get_size(), batch.change_count);
                (state.sealed, committer.last_failure) = (None, None);
                return Ok(());
            }
            Err(error) => error,
        };
        let reason = error.to_string();
        if error.is_transient() {
            tracing::warn!("cannot commit {} yet, and will try again: {reason}", self.path);
            self.write_back.failure_count.fetch_add(1, Ordering::Relaxed);
            committer.last_failure = Some((Instant::now(), Errno::EIO.into()));
            return Err(Errno::EIO.into());
        }
        let failure = Failure::from(error);
        self.end_session(committer, failure, &reason).await;
        Err(failure)
    }

    fn advance_base(&self, state: &mut State, version: Version) {
        state.base.version = version;
    }

    /// Commits `batch`, unless `pending`, an earlier attempt at it, proves to be applied. Returns
    /// the session's newest version.
    async fn send_batch(
        &self,
        batch: &Batch,
        pending: &mut Option<PendingWrite>,
    ) -> Result<Version, Error> {
        if let Some(attempt) = *pending {
            // `resolve_write` alone may decide the version with an empty one, which the exclusive
            // handle would take for another client's.
            let barrier = match self.file.commit(Edit::new()).await {
                Ok(receipt) => Ok(receipt.version),
                Err(conflict @ Error::Conflict { .. }) => Err(conflict),
                Err(error) => return Err(error),
            };
            let is_applied = match self.file.resolve_write(attempt).await {
                Err(_) if barrier.is_err() => return barrier,
                result => result?,
            };
            *pending = None;
            if is_applied {
                return Ok(barrier.unwrap_or(attempt.version));
            }
            self.advance_base(&mut self.state.lock(), barrier?);
        }
        let (changes, metadata) = (&batch.changes, batch.attributes.to_metadata());
        let base_size = self.state.lock().base.size;
        let is_large = changes.get_byte_count() >= MIN_STREAMED_BYTES;
        let result = match is_large.then(|| changes.to_single_write(base_size)).flatten() {
            Some((offset, chunks)) => {
                let chunks = chunks.into_iter().map(Cursor::new).map(Ok::<_, std::io::Error>);
                let source = StreamReader::new(futures::stream::iter(chunks.collect::<Vec<_>>()));
                let settings = Edit::new().set_metadata(metadata);
                self.file.write_stream(StreamPosition::Offset(offset), source, settings).await
            }
            None => self.file.commit(changes.build_edit().set_metadata(metadata)).await,
        };
        if let Err(Error::Indeterminate { pending: attempt, .. }) = &result {
            *pending = Some(*attempt);
        }
        let receipt = result?;
        let parent = std::mem::replace(&mut self.state.lock().base.content_id, receipt.content_id);
        self.write_back.base_versions.record_commit(self.get_file_id(), parent, receipt.content_id);
        Ok(receipt.version)
    }

    async fn end_session(&self, committer: &mut Committer, failure: Failure, reason: &str) {
        if self.state.lock().final_failure.replace(failure).is_some() {
            return;
        }
        let reason = match committer.pending.take() {
            Some(pending) => format!("{reason}; the earlier write {pending} may be applied"),
            None => reason.into(),
        };
        self.save_batches(committer, &reason).await;
    }

    /// Moves the batches of an ended session to the recovery directory.
    pub(super) async fn save_batches(&self, committer: &mut Committer, reason: &str) {
        let (batches, base) = {
            let state = &mut *self.state.lock();
            let sealed = state.sealed.take();
            Self::seal_batch(state);
            ([sealed, state.sealed.take()], state.base)
        };
        let origin = RecoveryOrigin {
            path: self.path.clone(),
            file_id: self.get_file_id(),
            version: base.version,
            content_id: base.content_id,
        };
        let (parent, existing) =
            (self.write_back.recovery_directory.clone(), committer.recovery.take());
        let is_first = existing.is_none();
        let save = move || {
            let mut files = existing.map_or_else(|| RecoveryFiles::create(&parent, &origin), Ok)?;
            batches.iter().flatten().try_for_each(|batch| files.save_changes(&batch.changes))?;
            Ok::<_, std::io::Error>(files)
        };
        let path = &self.path;
        match spawn_blocking(save).await.expect("saving does not panic") {
            Ok(files) => {
                if is_first {
                    let directory = files.get_directory().display();
                    tracing::error!(
                        "cannot commit {path}: {reason}; unsaved data is in {directory}"
                    );
                }
                committer.recovery = Some(files);
            }
            Err(error) => tracing::error!(
                "cannot commit {path}: {reason}; cannot keep the unsaved data in {}: {error}",
                self.write_back.recovery_directory.display()
            ),
        }
    }
}
