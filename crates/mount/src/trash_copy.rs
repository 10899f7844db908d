//! Copies a version to the trash if a save that the mount cannot refuse or delay may destroy it.
//!
//! Each `close` acknowledges its data, but Linux does not say whether it is the last of a rewrite. And
//! some stale saves send the same requests as a legitimate one. Files cannot share segments, so the
//! replaced version stays restorable only as a copy.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use truckee_client::{ContentId, Edit, File, FileId, PinnedReader};
use truckee_directory::{Attributes, Directory, Error, TrashId};

use crate::kernel::{CloseCause, ThreadId};
use crate::nodes::Location;
use crate::open_file::OpenFile;
use crate::session::RELEASE_DELAY;
use crate::volume::Volume;
use crate::write_back::WriteBack;

/// The copies of one file that stay in the trash. A further one purges the oldest.
const MAX_COPIES_PER_FILE: usize = 3;
/// The most recently copied files whose copies are counted. The others' stay until they expire.
const MAX_FILE_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// The attempts at one copy in an outage.
const MAX_ATTEMPT_COUNT: usize = 64;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

struct FinishedCopy {
    directory: Directory,
    id: TrashId,
    /// Whether the save that replaced it is known to be unfinished. It then stays until it expires.
    has_killed_writer: Arc<AtomicBool>,
}

/// The copies of one mount.
pub(crate) struct TrashCopies {
    tasks: TaskTracker,
    /// The finished copies of each file, the oldest first.
    by_file: Mutex<LruCache<FileId, VecDeque<FinishedCopy>>>,
}

impl TrashCopies {
    pub(crate) fn new() -> Self {
        Self { tasks: TaskTracker::new(), by_file: LruCache::sparse(MAX_FILE_COUNT).into() }
    }

    pub(crate) async fn wait_for_copies(&self) {
        self.tasks.close();
        self.tasks.wait().await;
    }

    /// Adds `copy` of `file_id`, and returns the one to purge.
    fn add_copy(&self, file_id: FileId, copy: FinishedCopy) -> Option<FinishedCopy> {
        let mut by_file = self.by_file.lock();
        let copies = by_file.get_or_insert_mut(file_id, VecDeque::new);
        copies.push_back(copy);
        copies.retain(|copy| !copy.has_killed_writer.load(Ordering::Relaxed));
        (copies.len() > MAX_COPIES_PER_FILE).then(|| copies.pop_front())?
    }
}

/// One descriptor's part in the copies.
#[derive(Default)]
pub(crate) struct CopyState {
    /// Whether the replaced version is needed even after the descriptor's release.
    is_required: bool,
    has_killed_writer: Arc<AtomicBool>,
    /// The contents of the last copy, and its [`PendingCopy::first_attempt`].
    last_copy: Option<(ContentId, CancellationToken)>,
    cancellation: CancellationToken,
}

/// A pinned version, and the entry under which it goes to the trash.
pub(crate) struct PendingCopy {
    write_back: Arc<WriteBack>,
    file_id: FileId,
    reader: PinnedReader,
    directory: Directory,
    location: Arc<Location>,
    has_killed_writer: Arc<AtomicBool>,
    cancellation: CancellationToken,
    /// It is cancelled when the first attempt has ended.
    first_attempt: CancellationToken,
}

impl PendingCopy {
    async fn store_copy(&self) -> Result<TrashId, Error> {
        let status = self.reader.get_status();
        let settings =
            Edit::new().set_metadata(Attributes::from_metadata(&status.metadata).to_metadata());
        let (reader, size) = (self.reader.clone(), status.size);
        let write_copy = async move |file: &File| {
            let extents = reader.stream_extents(0, size).map_err(std::io::Error::other).boxed();
            file.commit(file.stage_replacement(size, extents, settings).await?).await
        };
        self.directory.store_trashed_file(&self.location.entry.1, write_copy).await
    }

    /// Calls [`Self::store_copy`] after `delay`, and again in an outage.
    async fn store_with_retries(&self, delay: Duration) -> Result<TrashId, Error> {
        sleep(delay).await;
        let mut result = self.store_copy().await;
        self.first_attempt.cancel();
        for _ in 1..MAX_ATTEMPT_COUNT {
            let is_transient = match &result {
                // A failed read of the pinned version is an error of the source.
                Err(Error::Client(truckee_client::Error::Source(_)) | Error::Contended { .. }) => {
                    true
                }
                Err(Error::Client(error)) => error.is_transient(),
                _ => false,
            };
            if !is_transient || self.write_back.shutdown.is_cancelled() {
                break;
            }
            sleep(RETRY_INTERVAL).await;
            result = self.store_copy().await;
        }
        result
    }

    /// Starts the copy after `delay`.
    fn spawn_task(self, delay: Duration) {
        self.write_back.clone().trash_copies.tasks.spawn(async move {
            let copy = Box::pin(self.store_with_retries(delay));
            let Some(result) = self.cancellation.run_until_cancelled(copy).await else { return };
            let Self {
                write_back, file_id, reader, directory, location, has_killed_writer, ..
            } = self;
            drop(reader);
            let path = &location.path;
            let id = match result {
                Ok(id) => id,
                Err(error) => {
                    return tracing::warn!("cannot copy the old {path} to the trash: {error}");
                }
            };
            let copy = FinishedCopy { directory, id, has_killed_writer };
            if let Some(old) = write_back.trash_copies.add_copy(file_id, copy)
                && let Err(error) = Box::pin(old.directory.purge_entry(old.id)).await
            {
                tracing::debug!("cannot purge an earlier copy of {path}: {error}");
            }
        });
    }

    /// Starts the copy unless the release of the descriptor follows the `close` that has just ended.
    pub(crate) fn run_unless_released(self) {
        self.spawn_task(RELEASE_DELAY);
    }
}

impl OpenFile {
    /// Pins the stored version for a copy, unless it is empty, unlinked or already being copied. The
    /// session must hold the exclusive lease, which makes the newest known version the latest.
    fn plan_copy(&self) -> Option<PendingCopy> {
        let view = self.node.file.get_newest_view().filter(|view| view.get_status().size > 0)?;
        let (location, is_unlinked) =
            (self.node.get_location(), self.node.state.lock().is_unlinked);
        let directory = location.directory.clone().filter(|_| !is_unlinked)?;
        let (state, content_id) = (&mut *self.copy_state.lock(), view.get_status().content_id);
        if state.last_copy.as_ref().is_some_and(|(copied_id, _)| *copied_id == content_id) {
            return None;
        }
        let first_attempt = CancellationToken::new();
        state.last_copy = Some((content_id, first_attempt.clone()));
        Some(PendingCopy {
            first_attempt,
            write_back: self.write_back.clone(),
            file_id: self.node.get_file_id(),
            reader: view.request_pin(),
            directory,
            location,
            has_killed_writer: state.has_killed_writer.clone(),
            cancellation: state.cancellation.clone(),
        })
    }

    /// Copies the stored version, and waits up to the busy timeout for that. A longer copy continues
    /// from its pin.
    pub(crate) async fn copy_before_commit(&self) {
        self.copy_state.lock().is_required = true;
        if let Some(copy) = self.plan_copy() {
            copy.spawn_task(Duration::ZERO);
        }
        let Some((_, first_attempt)) = self.copy_state.lock().last_copy.clone() else { return };
        let busy_timeout = self.write_back.directories.get_options().busy_timeout;
        _ = timeout(busy_timeout, first_attempt.cancelled()).await;
    }

    /// Precedes a `close` by `caller`, a thread of process `pid`, that may end this descriptor's rewrite.
    /// If that may be unfinished, it copies the stored version. If only a late release would show that,
    /// it returns the copy.
    async fn prepare_rewrite_end(&self, caller: ThreadId, pid: u32) -> Option<PendingCopy> {
        let Self { session, handle, .. } = self;
        let is_user = session.inspect_state(|state| state.is_descriptor_used_by(*handle, pid));
        let cause = match caller {
            ThreadId::UNMAPPED => CloseCause::Unknown,
            _ => self.write_back.kernel.find_close_cause(caller),
        };
        if cause == CloseCause::Signal {
            self.copy_state.lock().has_killed_writer.store(true, Ordering::Relaxed);
            if is_user {
                session.record_kill(*handle, pid);
            }
        }
        let is_required = {
            let state = &mut *self.copy_state.lock();
            state.is_required |= !matches!(cause, CloseCause::Call | CloseCause::Exit);
            state.is_required
        };
        if !(is_user && session.inspect_state(|state| state.is_rewritten_through(*handle))) {
            return None;
        }
        // A redirection closes the original descriptor before its first write.
        let is_redirection =
            session.get_size() == 0 && session.inspect_state(|state| state.has_rewrite_from_open());
        if !(is_required || is_redirection) {
            return self.plan_copy();
        }
        self.copy_before_commit().await;
        None
    }

    /// Follows the release. It cancels a copy for which nothing but a late release has given a reason.
    pub(crate) fn cancel_unneeded_copies(&self) {
        let state = self.copy_state.lock();
        if !state.is_required {
            state.cancellation.cancel();
        }
    }
}

impl Volume {
    /// Precedes a `close` of `closed` by `caller`, which `may_be_user` of it. Returns any copy that
    /// must follow the `close`.
    pub(crate) async fn prepare_close(
        &self,
        closed: &Arc<OpenFile>,
        caller: ThreadId,
        may_be_user: bool,
    ) -> Option<PendingCopy> {
        let (takes_part, locked_rewriter) = closed.session.inspect_state(|state| {
            (
                state.is_rewritten_through(closed.handle),
                state.find_rewriter().filter(|_| state.has_locks()),
            )
        });
        let has_copy = closed.copy_state.lock().last_copy.is_some();
        let writer = match locked_rewriter {
            _ if may_be_user && (takes_part || has_copy) => closed.clone(),
            // The `close` of any descriptor removes its process's `fcntl` locks, which ends the rewrite.
            Some(handle) => self.open_files.get_handle(handle).ok()?,
            None => return None,
        };
        Box::pin(writer.prepare_rewrite_end(caller, self.kernel.get_process_id(caller).pid)).await
    }
}
