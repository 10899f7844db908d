//! Buffers and commits the changes that all processes on this mount make to one file.
//!
//! A session starts at one version, and its commits succeed only while it has made every later one.
//! Changes collect in the `open` batch. A commit moves that batch to `sealed`, where it stays
//! unchanged until its outcome is final, so at most one version is in doubt at a time.

use std::io::Cursor;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use fuser::Errno;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tokio_util::io::StreamReader;
use truckee_client::{
    Edit, Error, File, FileId, FileStatus, PendingWrite, StreamPosition, Version, WriteReceipt,
};
use truckee_directory::Attributes;

use crate::changes::ChangeSet;
use crate::errno::{Failure, Result};
use crate::prefetch::Prefetcher;
use crate::recovery::RecoveryFiles;
use crate::write_back::WriteBack;

/// How long changes wait for a background commit, and the pause between failed attempts.
const COMMIT_DELAY: Duration = Duration::from_secs(1);
/// The buffered data that starts a background commit at once.
const COMMIT_THRESHOLD_BYTES: usize = 8 << 20;
/// A contiguous batch of this size is streamed, which codes it on several threads.
const MIN_STREAMED_BYTES: usize = 4 << 20;

/// The changes of one future version.
struct Batch {
    changes: ChangeSet,
    attributes: Attributes,
    /// The session's change count after the batch's last change.
    change_count: u64,
    memory: Option<OwnedSemaphorePermit>,
}

impl Batch {
    /// Starts the batch that follows this one.
    fn build_successor(&self) -> Self {
        Self { changes: ChangeSet::new(self.changes.get_size()), memory: None, ..*self }
    }
}

struct State {
    /// The newest version that the session knows to be its own, and its size.
    base: WriteReceipt,
    /// The change count that `base` includes.
    committed_count: u64,
    sealed: Option<Arc<Batch>>,
    open: Batch,
    has_background_task: bool,
    /// Another client has committed, so readers no longer see the batches.
    is_superseded: bool,
    /// The session has ended, and its batches went to the recovery directory.
    final_failure: Option<Failure>,
}

impl State {
    fn has_uncommitted_changes(&self) -> bool {
        self.final_failure.is_none() && self.committed_count < self.open.change_count
    }

    fn is_current(&self) -> bool {
        !self.is_superseded && self.final_failure.is_none()
    }
}

/// The state of whoever is committing.
#[derive(Default)]
struct Committer {
    /// The attempt at the sealed batch whose outcome is unknown.
    pending: Option<PendingWrite>,
    last_failure: Option<(Instant, Failure)>,
    recovery: Option<RecoveryFiles>,
}

pub(crate) struct WriteSession {
    write_back: Arc<WriteBack>,
    /// An exclusive handle.
    file: File,
    /// The file's path, for messages.
    path: String,
    state: Mutex<State>,
    committer: tokio::sync::Mutex<Committer>,
    threshold_reached: Notify,
    /// The open descriptors that write through this session.
    pub(crate) writer_count: AtomicUsize,
}

impl WriteSession {
    /// Starts a session at `status`, and makes it the file's newest.
    pub(crate) fn start(
        write_back: &Arc<WriteBack>,
        file: &File,
        status: &FileStatus,
        path: String,
    ) -> Arc<Self> {
        let open = Batch {
            changes: ChangeSet::new(status.size),
            attributes: Attributes::from_metadata(&status.metadata),
            change_count: 0,
            memory: None,
        };
        let session = Arc::new(Self {
            write_back: write_back.clone(),
            file: file.to_exclusive(status.version),
            path,
            state: Mutex::new(State {
                base: WriteReceipt { version: status.version, size: status.size },
                committed_count: 0,
                sealed: None,
                open,
                has_background_task: false,
                is_superseded: false,
                final_failure: None,
            }),
            committer: Default::default(),
            threshold_reached: Notify::new(),
            writer_count: AtomicUsize::new(0),
        });
        write_back.sessions.lock().insert(session.get_file_id(), Arc::downgrade(&session));
        session
    }

    fn get_file_id(&self) -> FileId {
        self.file.get_capability().get_file_id()
    }

    pub(crate) fn get_base_version(&self) -> Version {
        self.state.lock().base.version
    }

    /// Returns whether, as far as is known, the session's next commit can succeed.
    pub(crate) fn is_current(&self) -> bool {
        self.state.lock().is_current()
    }

    pub(crate) fn has_writers(&self) -> bool {
        self.writer_count.load(Ordering::Relaxed) > 0
    }

    /// Returns the size and attributes with all buffered changes.
    pub(crate) fn get_buffered_state(&self) -> (u64, Attributes) {
        let state = self.state.lock();
        (state.open.changes.get_size(), state.open.attributes)
    }

    /// Returns whether readers on this mount see changes that the grid does not have yet.
    pub(crate) fn has_visible_changes(&self) -> bool {
        let state = self.state.lock();
        state.is_current() && state.has_uncommitted_changes()
    }

    /// Returns whether the session has made every version from its start up to `version`.
    pub(crate) async fn confirm_version(&self, version: Version) -> Result<bool> {
        if version > self.get_base_version() && self.is_current() {
            let mut committer = self.committer.lock().await;
            self.settle_before_comparing(&mut committer).await?;
            let mut state = self.state.lock();
            state.is_superseded |= version > state.base.version;
        }
        Ok(self.is_current())
    }

    /// Makes sure that no version above the base is the session's own.
    async fn settle_before_comparing(&self, committer: &mut Committer) -> Result<()> {
        if committer.pending.is_some()
            && let Err(failure) = self.commit_batch(committer).await
            && self.is_current()
        {
            return Err(failure);
        }
        Ok(())
    }

    /// Buffers one change, which adds `byte_count` bytes of data.
    pub(crate) async fn apply_change(
        self: &Arc<Self>,
        byte_count: usize,
        change: impl FnOnce(&mut ChangeSet, &mut Attributes) -> Result<()>,
    ) -> Result<()> {
        let memory = self.write_back.reserve_memory(byte_count).await?;
        let failure = loop {
            let sealed_count = {
                let state = &mut *self.state.lock();
                if let Some(failure) = state.final_failure {
                    change(&mut state.open.changes, &mut state.open.attributes)?;
                    break failure;
                }
                if !state.open.changes.is_full() {
                    self.start_background_task(state)?;
                    let open = &mut state.open;
                    change(&mut open.changes, &mut open.attributes)?;
                    open.change_count += 1;
                    match &mut open.memory {
                        Some(reserved) => reserved.merge(memory),
                        None => open.memory = Some(memory),
                    }
                    if open.changes.get_byte_count() >= COMMIT_THRESHOLD_BYTES
                        || open.changes.is_full()
                    {
                        self.threshold_reached.notify_one();
                    }
                    return Ok(());
                }
                state.sealed.as_ref().map_or(0, |sealed| sealed.change_count)
            };
            // The open batch has room again once the background task has sealed it.
            if let Err(failure) = self.wait_for_room(sealed_count).await
                && self.state.lock().final_failure.is_none()
            {
                return Err(failure);
            }
        };
        // A write from a memory mapping has no caller to take the data back.
        self.save_batches(&mut *self.committer.lock().await, "an earlier commit failed").await;
        Err(failure)
    }

    /// Waits for the sealed batch, which ends at `sealed_count`, and seals the full one after it.
    async fn wait_for_room(&self, sealed_count: u64) -> Result<()> {
        self.commit_until(sealed_count).await?;
        let state = &mut *self.state.lock();
        if state.open.changes.is_full() {
            Self::seal_batch(state);
        }
        Ok(())
    }

    fn seal_batch(state: &mut State) -> Arc<Batch> {
        let State { sealed, open, .. } = state;
        let replace_open = || Arc::new(std::mem::replace(open, open.build_successor()));
        sealed.get_or_insert_with(replace_open).clone()
    }

    fn start_background_task(self: &Arc<Self>, state: &mut State) -> Result<()> {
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

    async fn commit_until(&self, change_count: u64) -> Result<()> {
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
        let is_transient = matches!(
            error,
            Error::Unavailable(_) | Error::Indeterminate { .. } | Error::Overloaded
        );
        if is_transient {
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
        self.write_back.open_history.record_commit(self.get_file_id(), state.base.version, version);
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
        Ok(result?.version)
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
    async fn save_batches(&self, committer: &mut Committer, reason: &str) {
        let (batches, base) = {
            let state = &mut *self.state.lock();
            let sealed = state.sealed.take();
            Self::seal_batch(state);
            ([sealed, state.sealed.take()], state.base.version)
        };
        let header = format!("changes to version {base} of {}", self.path);
        let (parent, existing) =
            (self.write_back.recovery_directory.clone(), committer.recovery.take());
        let is_first = existing.is_none();
        let save = move || {
            let mut files = existing.map_or_else(|| RecoveryFiles::create(&parent, &header), Ok)?;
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

    /// Reads `bytes` with the buffered changes. Returns `None` if another client has committed.
    pub(crate) async fn read_range(
        &self,
        reader: &Prefetcher,
        bytes: Range<u64>,
    ) -> Result<Option<bytes::Bytes>> {
        let mut committer = None;
        loop {
            let (base, overlays) = {
                let state = self.state.lock();
                if !state.is_current() {
                    return Ok(None);
                }
                let batches = state.sealed.as_deref().into_iter().chain([&state.open]);
                let overlays: Vec<_> = (batches.filter(|_| state.has_uncommitted_changes()))
                    .map(|batch| batch.changes.select_range(bytes.clone()))
                    .collect();
                (state.base.version, overlays)
            };
            let result = reader.read_range(bytes.clone()).await?;
            if result.version == base {
                if overlays.is_empty() {
                    return Ok(Some(result.data));
                }
                let mut buffer = Vec::from(result.data);
                overlays.iter().for_each(|changes| changes.patch_buffer(&bytes, &mut buffer));
                return Ok(Some(buffer.into()));
            }
            if committer.is_some() {
                self.state.lock().is_superseded = true;
                return Ok(None);
            }
            // The version may be this session's. With commits held off, a second read tells.
            let guard = committer.insert(self.committer.lock().await);
            self.settle_before_comparing(guard).await?;
        }
    }
}

impl Drop for WriteSession {
    fn drop(&mut self) {
        let (file_id, mut sessions) = (self.get_file_id(), self.write_back.sessions.lock());
        if sessions.get(&file_id).is_some_and(|newest| newest.strong_count() == 0) {
            sessions.remove(&file_id);
        }
    }
}
