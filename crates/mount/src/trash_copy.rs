//! Copies a version to the trash if a save that the mount cannot refuse or delay may destroy it.
//!
//! Each `close` acknowledges its data, but Linux does not say whether it is the last of a rewrite. And
//! some stale saves send the same requests as a legitimate one. Files cannot share segments, so the
//! replaced version stays restorable only as a copy. The batch of a rewrite carries its [`CopyRequest`],
//! so every call that ends a rewrite is covered.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use truckee_client::{ContentId, Edit, File, FileId, FileStatus, PinnedReader};
use truckee_directory::{Attributes, Directory, Error, TrashId};

use crate::errno::Result;
use crate::kernel::{CloseCause, ThreadId};
use crate::nodes::{Location, Node};
use crate::open_file::OpenFile;
use crate::session::RELEASE_DELAY;
use crate::volume::Volume;
use crate::write_back::WriteBack;

/// The copies of one file that stay in the trash. A further one purges the oldest.
const MAX_COPIES_PER_FILE: usize = 3;
/// The most recently copied files whose copies are counted. The others' stay until they expire.
const MAX_FILE_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// The failed reads of the old version after which a save that waits for its copy is refused.
const MAX_READ_FAILURE_COUNT: usize = 3;
/// The attempts in an outage at a copy that follows the commit.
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

/// When the version that a rewrite replaces is copied.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CopyTiming {
    /// From a pin, at a later `close` by a process that may have been killed.
    AfterKill,
    /// After the commit, from a pin, unless the release of the descriptor follows.
    AfterCommit,
    /// Like `BeforeCommit`, but full servers do not stop the commit, which frees space.
    BeforeTruncation,
    /// The commit waits for the copy, and fails with it.
    BeforeCommit,
}

#[derive(Default)]
struct CopyProgress {
    /// What the closes since the start of the unfinished rewrite have requested.
    requested_timing: Option<CopyTiming>,
    has_request: bool,
    /// The contents of the last copy that is complete, or has begun after its commit.
    copied_id: Option<ContentId>,
    read_failure_count: usize,
}

/// One descriptor's part in the copies.
#[derive(Default)]
pub(crate) struct CopyState {
    progress: Mutex<CopyProgress>,
    has_killed_writer: Arc<AtomicBool>,
    /// It is cancelled at a `close` by a process that may have been killed.
    possible_kill: CancellationToken,
    cancellation: CancellationToken,
}

impl CopyState {
    /// Follows the end of the descriptor's rewrite of `node` by a call that requires `min_timing`.
    pub(crate) fn request_copy(
        self: &Arc<Self>,
        node: &Arc<Node>,
        min_timing: Option<CopyTiming>,
    ) -> Option<CopyRequest> {
        let progress = &mut *self.progress.lock();
        let timing = progress.requested_timing.take().max(min_timing)?;
        progress.has_request = true;
        Some(CopyRequest { state: self.clone(), node: node.clone(), timing })
    }

    /// Follows the release. It cancels a copy for which nothing but a late release has given a reason.
    pub(crate) fn cancel_unneeded_copies(&self) {
        if !self.possible_kill.is_cancelled() {
            self.cancellation.cancel();
        }
    }

    /// Precedes a `close` for `cause`. `timing` is what it needs, if it may end the descriptor's rewrite.
    fn record_close(&self, cause: CloseCause, timing: Option<CopyTiming>) {
        self.has_killed_writer.fetch_or(cause == CloseCause::Signal, Ordering::Relaxed);
        if !matches!(cause, CloseCause::Call | CloseCause::Exit) {
            self.possible_kill.cancel();
        }
        let progress = &mut *self.progress.lock();
        progress.requested_timing = progress.requested_timing.max(timing);
    }
}

/// Why the copy that must precede a commit has failed.
pub(crate) struct CopyError {
    pub(crate) cause: Error,
    pub(crate) is_transient: bool,
}

/// A failed read of the pinned version is an error of the source.
fn is_read_failure(error: &Error) -> bool {
    matches!(error, Error::Client(truckee_client::Error::Source(_)))
}

fn is_transient(error: &Error) -> bool {
    is_read_failure(error)
        || matches!(error, Error::Contended { .. })
        || matches!(error, Error::Client(error) if error.is_transient())
}

/// Requests a copy of the version that a commit replaces.
#[derive(Clone)]
pub(crate) struct CopyRequest {
    state: Arc<CopyState>,
    node: Arc<Node>,
    pub(crate) timing: CopyTiming,
}

impl CopyRequest {
    /// Precedes a commit to `file` that replaces `base`. Returns any copy that must follow the commit.
    /// It copies nothing if `base` is empty, unlinked or already copied.
    pub(crate) async fn preserve_version(
        &self,
        write_back: &Arc<WriteBack>,
        file: &File,
        base: &FileStatus,
    ) -> Result<Option<PendingCopy>, CopyError> {
        let (location, is_unlinked) =
            (self.node.get_location(), self.node.state.lock().is_unlinked);
        let is_copied = self.state.progress.lock().copied_id == Some(base.content_id);
        let is_needed = base.size > 0 && !is_unlinked && !is_copied;
        let Some(directory) = location.directory.clone().filter(|_| is_needed) else {
            return Ok(None);
        };
        let view = match file.get_newest_view() {
            Some(view) if view.get_status().version >= base.version => view,
            _ => {
                file.fetch_latest_view().await.map_err(|error| self.classify_error(error.into()))?
            }
        };
        let copy = PendingCopy {
            write_back: write_back.clone(),
            file_id: self.node.get_file_id(),
            reader: view.request_pin(),
            directory,
            location,
            state: self.state.clone(),
            timing: self.timing,
        };
        let deferred_copy = match self.timing {
            CopyTiming::AfterKill | CopyTiming::AfterCommit => Some(copy),
            timing => {
                match Box::pin(copy.store_copy()).await {
                    Ok(id) => copy.record_copy(id),
                    // The file is in the trash with its directory.
                    Err(Error::Removed) => {}
                    Err(Error::Client(truckee_client::Error::DiskFull { .. }))
                        if timing == CopyTiming::BeforeTruncation => {}
                    Err(error) => return Err(self.classify_error(error)),
                }
                None
            }
        };
        self.state.progress.lock().copied_id = Some(base.content_id);
        Ok(deferred_copy)
    }

    /// A version that stays unreadable must not delay the file's commits for good.
    fn classify_error(&self, cause: Error) -> CopyError {
        let count = &mut self.state.progress.lock().read_failure_count;
        *count += usize::from(is_read_failure(&cause));
        CopyError { is_transient: is_transient(&cause) && *count < MAX_READ_FAILURE_COUNT, cause }
    }
}

/// A pinned version, and the entry under which it goes to the trash.
pub(crate) struct PendingCopy {
    write_back: Arc<WriteBack>,
    file_id: FileId,
    reader: PinnedReader,
    directory: Directory,
    location: Arc<Location>,
    state: Arc<CopyState>,
    timing: CopyTiming,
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

    /// Calls [`Self::store_copy`] after [`RELEASE_DELAY`], and again in an outage.
    async fn store_with_retries(&self) -> Result<TrashId, Error> {
        sleep(RELEASE_DELAY).await;
        let mut result = self.store_copy().await;
        for _ in 1..MAX_ATTEMPT_COUNT {
            if !result.as_ref().is_err_and(is_transient) || self.write_back.shutdown.is_cancelled()
            {
                break;
            }
            sleep(RETRY_INTERVAL).await;
            result = self.store_copy().await;
        }
        result
    }

    /// Counts the copy, which is stored as `id`, and starts to purge the file's oldest past the limit.
    fn record_copy(self, id: TrashId) {
        let Self { write_back, file_id, directory, location, state, .. } = self;
        let has_killed_writer = state.has_killed_writer.clone();
        let copy = FinishedCopy { directory, id, has_killed_writer };
        let Some(old) = write_back.trash_copies.add_copy(file_id, copy) else { return };
        write_back.trash_copies.tasks.spawn(async move {
            if let Err(error) = Box::pin(old.directory.purge_entry(old.id)).await {
                tracing::debug!("cannot purge an earlier copy of {}: {error}", location.path);
            }
        });
    }

    /// Starts the copy unless the release of the descriptor follows the commit that has just ended.
    pub(crate) fn run_unless_released(self) {
        self.write_back.clone().trash_copies.tasks.spawn(async move {
            if self.timing == CopyTiming::AfterKill {
                tokio::select! {
                    biased;
                    () = self.state.possible_kill.cancelled() => {}
                    () = self.state.cancellation.cancelled() => return,
                    // The program can no longer finish the file.
                    () = self.write_back.unmounting.cancelled() => {}
                }
            }
            let copy = Box::pin(self.store_with_retries());
            let result = self.state.cancellation.run_until_cancelled(copy).await;
            match result {
                Some(Ok(id)) => self.record_copy(id),
                Some(Err(error)) => {
                    let path = &self.location.path;
                    tracing::warn!("cannot copy the old {path} to the trash: {error}");
                }
                None => {}
            }
        });
    }
}

impl OpenFile {
    /// Copies the stored version. The session must hold the exclusive lease.
    pub(crate) async fn copy_before_save(&self) -> Result<()> {
        let (state, node) = (self.copy_state.clone(), self.node.clone());
        let request = CopyRequest { state, node, timing: CopyTiming::BeforeCommit };
        let base = self.session.get_base();
        let result = request.preserve_version(&self.write_back, &self.node.file, &base).await;
        result.map(drop).map_err(|CopyError { cause, .. }| {
            let path = &self.node.get_location().path;
            tracing::error!(
                "cannot save {path}: cannot copy the old version to the trash: {cause}"
            );
            cause.into()
        })
    }
}

impl Volume {
    /// Precedes a `close` of `closed` by `caller`, which `may_be_user` of it. Records what that
    /// shows about a rewrite of the file.
    pub(crate) fn prepare_close(
        &self,
        closed: &Arc<OpenFile>,
        caller: ThreadId,
        may_be_user: bool,
    ) {
        let session = &closed.session;
        let (takes_part, rewriter, has_locks) = session.inspect_state(|state| {
            (state.is_rewritten_through(closed.handle), state.find_rewriter(), state.has_locks())
        });
        let has_copy = may_be_user && closed.copy_state.progress.lock().has_request;
        // The `close` of any descriptor removes its process's `fcntl` locks, which ends the rewrite.
        let rewriter = rewriter.filter(|_| has_locks || (may_be_user && takes_part));
        if !has_copy && rewriter.is_none() {
            return;
        }
        let cause = match caller {
            ThreadId::UNMAPPED => CloseCause::Unknown,
            _ => self.kernel.find_close_cause(caller),
        };
        if has_copy {
            closed.copy_state.record_close(cause, None);
        }
        let Some(rewriter) = rewriter.and_then(|it| self.open_files.get_handle(it).ok()) else {
            return;
        };
        let pid = self.kernel.get_process_id(caller).pid;
        if matches!(cause, CloseCause::Signal | CloseCause::PossibleSignal) {
            session.record_killed_holder(pid);
        }
        if !session.inspect_state(|state| state.is_descriptor_used_by(rewriter.handle, pid)) {
            return;
        }
        if cause == CloseCause::Signal {
            session.record_kill(rewriter.handle, pid);
        }
        let is_empty = session.get_size() == 0;
        // A redirection closes the original descriptor before its first write. Any other process that has
        // used the descriptor still has it, because its `close` would have ended the rewrite.
        let may_continue = session.inspect_state(|state| {
            state.has_rewrite_from_open()
                && (is_empty || state.is_descriptor_shared(rewriter.handle))
        });
        let timing = match cause {
            _ if may_continue => CopyTiming::BeforeCommit,
            CloseCause::Call | CloseCause::Exit => CopyTiming::AfterCommit,
            CloseCause::Unknown if is_empty => CopyTiming::BeforeTruncation,
            _ => CopyTiming::BeforeCommit,
        };
        rewriter.copy_state.record_close(cause, Some(timing));
    }
}
