//! Buffers the changes that all processes on this mount make to one file.
//!
//! A session starts at one version, and its commits succeed only while it has made every later one.
//! Changes collect in the `open` batch. A commit moves that batch to `sealed`, where it stays
//! unchanged until its outcome is final, so at most one version is in doubt at a time.

mod committer;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use truckee_client::{File, FileId, FileStatus, Version, WriteReceipt};
use truckee_directory::Attributes;

use self::committer::Committer;
use crate::changes::ChangeSet;
use crate::errno::{Failure, Result};
use crate::prefetch::Prefetcher;
use crate::write_back::WriteBack;

/// The buffered data that starts a background commit at once.
const COMMIT_THRESHOLD_BYTES: usize = 8 << 20;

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
                base: WriteReceipt {
                    version: status.version,
                    size: status.size,
                    content_id: status.content_id,
                },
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

    pub(crate) fn get_base_content_id(&self) -> truckee_client::ContentId {
        self.state.lock().base.content_id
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
