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

use fuser::Errno;
use futures::{StreamExt, TryStreamExt};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use truckee_client::{ContentId, Edit, File, FileId, FileStatus, PinnedReader};
use truckee_directory::{Attributes, Directory, Error, TrashId};

use crate::errno::Result;
use crate::inode::{Location, Node};
use crate::kernel::{CloseCause, ThreadId};
use crate::lock::contention::RELEASE_DELAY;
use crate::open_file::OpenFile;
use crate::session::FlushScope;
use crate::session::write_back::WriteBack;
use crate::volume::Volume;

/// The copies of one file that stay in the trash, besides as many foreign ones. A further one purges the oldest.
const MAX_COPIES_PER_FILE: usize = 3;
/// The most recently copied files whose copies are counted. The others' stay until they expire.
const MAX_FILE_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// The failed reads of the old version after which a save that waits for its copy is refused.
const MAX_READ_FAILURE_COUNT: usize = 3;
/// The attempts in an outage at a copy that follows the commit.
const MAX_ATTEMPT_COUNT: usize = 64;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The attempts at a copy that precedes the first change of a save.
const MAX_INITIAL_ATTEMPT_COUNT: usize = 3;
/// A file up to this size may be no larger than the header of its next version.
const MAX_HEADER_BYTES: u64 = 4096;
/// An optional copy of this size first asks the servers for their free space.
const MIN_CAPACITY_CHECK_BYTES: u64 = 4 << 20;
/// How long a copy whose size exceeds the free space may scan the hash tree for holes.
const HOLE_SCAN_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a replaced version without a copy stays pinned after a release, for the save's next step.
const REOPEN_TIMEOUT: Duration = Duration::from_secs(5);
/// The most recently rewritten files that keep such a pin.
const MAX_PINNED_FILE_COUNT: NonZeroUsize = NonZeroUsize::new(256).unwrap();
/// The later descriptors of one such file that can wait for the release of an earlier one.
const MAX_QUEUED_STEP_COUNT: usize = 16;

/// Connects later descriptors of a file to the task that pins its replaced version.
struct PinnedVersion {
    step_sender: mpsc::Sender<Arc<CopyState>>,
    /// It is cancelled when another rewrite replaces data of the file.
    next_save: CancellationToken,
}

struct FinishedCopy {
    saver_pid: u32,
    content_id: ContentId,
    /// Whether it has another client's changes that the save may lack.
    is_foreign: bool,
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
    pinned_versions: Mutex<LruCache<FileId, PinnedVersion>>,
}

impl TrashCopies {
    pub(crate) fn new() -> Self {
        Self {
            tasks: TaskTracker::new(),
            by_file: LruCache::sparse(MAX_FILE_COUNT).into(),
            pinned_versions: LruCache::sparse(MAX_PINNED_FILE_COUNT).into(),
        }
    }

    pub(crate) async fn wait_for_copies(&self) {
        self.tasks.close();
        self.tasks.wait().await;
    }

    /// Treats the descriptor of `state` as a further step of the last save of `file_id`, if that is recent.
    pub(crate) fn continue_save(&self, file_id: FileId, state: &Arc<CopyState>) {
        let sender = self.pinned_versions.lock().get(&file_id).map(|it| it.step_sender.clone());
        if sender.is_some_and(|sender| sender.try_send(state.clone()).is_ok()) {
            state.progress.lock().has_request = true;
        }
    }

    /// Returns `has_killed_writer` of the last copy of `file_id`, if a save by process `pid` has caused it.
    fn find_kill_flag(&self, file_id: FileId, pid: u32) -> Option<Arc<AtomicBool>> {
        let by_file = self.by_file.lock();
        let copy = by_file.peek(&file_id)?.back().filter(|copy| copy.saver_pid == pid)?;
        Some(copy.has_killed_writer.clone())
    }

    /// Adds `copy` of `file_id`, and returns the one to purge.
    fn add_copy(&self, file_id: FileId, copy: FinishedCopy) -> Option<FinishedCopy> {
        let mut by_file = self.by_file.lock();
        let copies = by_file.get_or_insert_mut(file_id, VecDeque::new);
        copies.push_back(copy);
        copies.retain(|copy| !copy.has_killed_writer.load(Ordering::Relaxed));
        // The copies of a save that keeps being refused must not displace those of other versions.
        let last_id = copies.back()?.content_id;
        let indexes: Vec<_> =
            (0..copies.len()).filter(|index| !copies[*index].is_foreign).collect();
        let earlier = &indexes.get(..=MAX_COPIES_PER_FILE)?[..MAX_COPIES_PER_FILE];
        let duplicate = earlier.iter().find(|index| copies[**index].content_id == last_id);
        copies.remove(*duplicate.unwrap_or(&earlier[0]))
    }

    /// Marks the last copy of `file_id` with `content_id` as foreign, and returns the one to purge.
    fn mark_foreign_copy(
        &self,
        file_id: FileId,
        content_id: Option<ContentId>,
    ) -> Option<FinishedCopy> {
        let mut by_file = self.by_file.lock();
        let copies = by_file.get_mut(&file_id)?;
        copies.iter_mut().rfind(|copy| Some(copy.content_id) == content_id)?.is_foreign = true;
        copies.retain(|copy| !copy.has_killed_writer.load(Ordering::Relaxed));
        copies.iter().filter(|copy| copy.is_foreign).nth(MAX_COPIES_PER_FILE)?;
        copies.remove(copies.iter().position(|copy| copy.is_foreign)?)
    }

    fn start_purge(&self, copy: Option<FinishedCopy>) {
        let Some(FinishedCopy { directory, id, .. }) = copy else { return };
        self.tasks.spawn(async move {
            if let Err(error) = Box::pin(directory.purge_entry(id)).await {
                tracing::debug!("cannot purge an earlier trash copy: {error}");
            }
        });
    }
}

/// When the version that a rewrite replaces is copied.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CopyTiming {
    /// From a pin, at a later `close` by a process that may have been killed.
    AfterKill,
    /// After the commit, from a pin, unless the release of the descriptor follows.
    AfterCommit,
    /// Like `BeforeCommit`, but full servers or an unreadable version do not stop the commit, which
    /// frees space.
    BeforeTruncation,
    /// The commit waits for the copy, and fails with it.
    BeforeCommit,
}

impl CopyTiming {
    /// Returns the least that a rewrite with `data_bytes` needs over `old_size` bytes. The first step of
    /// a save sends the requests of a whole one, but it has only a small part of the data.
    pub(crate) fn choose_for_save(old_size: u64, data_bytes: u64) -> Self {
        match old_size > MAX_HEADER_BYTES && data_bytes <= old_size / 2 {
            true => Self::BeforeTruncation,
            false => Self::AfterKill,
        }
    }
}

#[derive(Default)]
struct CopyProgress {
    /// What the closes since the start of the unfinished rewrite have requested.
    requested_timing: Option<CopyTiming>,
    has_request: bool,
    /// The contents of the last copy that is complete, or has begun after its commit.
    copied_id: Option<ContentId>,
    read_failure_count: usize,
    /// Whether a `close` has left the empty rewrite unfinished, because full servers refused its copy.
    lacks_space: bool,
    /// Whether the last `close` or the release has followed that.
    is_closed: bool,
    /// Whether a process other than the opener has closed the descriptor.
    is_inherited: bool,
    has_ended_rewrite: bool,
    /// Whether the descriptor was opened with `O_APPEND`.
    is_appending: bool,
}

/// One descriptor's part in the copies.
#[derive(Default)]
pub(crate) struct CopyState {
    opener_pid: u32,
    progress: Mutex<CopyProgress>,
    has_killed_writer: Arc<AtomicBool>,
    /// It is cancelled at a `close` by a process that may have been killed.
    possible_kill: CancellationToken,
    cancellation: CancellationToken,
}

impl CopyState {
    pub(crate) fn new(opener_pid: u32) -> Self {
        Self { opener_pid, ..Self::default() }
    }

    pub(crate) fn mark_appending(&self) {
        self.progress.lock().is_appending = true;
    }

    /// Follows the end of the descriptor's rewrite of `node`, at `size` bytes, by a call that requires
    /// `min_timing`.
    pub(crate) fn request_copy(
        self: &Arc<Self>,
        node: &Arc<Node>,
        size: u64,
        min_timing: Option<CopyTiming>,
    ) -> Option<CopyRequest> {
        let progress = &mut *self.progress.lock();
        // A log's truncations would each keep a pin until the release.
        let is_first = !std::mem::replace(&mut progress.has_ended_rewrite, true);
        let needs_pin = is_first && !progress.is_appending;
        let min_timing = min_timing.or(needs_pin.then_some(CopyTiming::AfterKill));
        let timing = progress.requested_timing.take().max(min_timing)?;
        progress.has_request = true;
        // The program has only emptied the file, which frees space.
        if std::mem::take(&mut progress.lacks_space)
            && progress.is_closed
            && size == 0
            && !self.has_killed_writer.load(Ordering::Relaxed)
        {
            return None;
        }
        Some(CopyRequest { state: self.clone(), node: node.clone(), timing })
    }

    /// Follows the release. It cancels a copy for which nothing but a late release has given a reason.
    pub(crate) fn cancel_unneeded_copies(&self) {
        self.progress.lock().is_closed = true;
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

fn is_disk_full(error: &Error) -> bool {
    matches!(error, Error::Client(truckee_client::Error::DiskFull { .. }))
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
        let earlier = write_back.trash_copies.pinned_versions.lock().pop(&self.node.get_file_id());
        earlier.inspect(|version| version.next_save.cancel());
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
            // A failed copy fills the servers for some seconds, which would fail the save's next step.
            CopyTiming::BeforeTruncation if Box::pin(copy.exceeds_free_space(file)).await => {
                tracing::warn!(
                    "the servers have no room for a trash copy of {}",
                    copy.location.path
                );
                return Ok(None);
            }
            timing => {
                match Box::pin(copy.store_copy()).await {
                    Ok(id) => copy.record_copy(id),
                    // The file is in the trash with its directory.
                    Err(Error::Removed) => {}
                    Err(error) => {
                        let error = self.classify_error(error);
                        if error.is_transient || timing == CopyTiming::BeforeCommit {
                            return Err(error);
                        }
                        copy.log_failure(&error.cause);
                        return Ok(None);
                    }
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
    /// Returns whether the servers report some free space, but too little for this copy of `file`.
    async fn exceeds_free_space(&self, file: &File) -> bool {
        let (status, encoding) = (self.reader.get_status(), file.get_encoding());
        let data_bytes = file.get_data_bytes(status.version).unwrap_or(status.size);
        if data_bytes < MIN_CAPACITY_CHECK_BYTES {
            return false;
        }
        let (_, free_bytes) = self.write_back.directories.get_client().measure_capacity().await;
        let free_segment_count = free_bytes / encoding.stored_segment_bytes() as u64;
        let is_too_large =
            |bytes: u64| free_segment_count < bytes / encoding.segment_bytes() as u64;
        if free_bytes == 0 || !is_too_large(data_bytes) {
            return false;
        }
        if data_bytes < status.size {
            return true;
        }
        // After this mount's own commit, `data_bytes` includes the holes.
        let ranges = self.reader.list_data_ranges(0, status.size, usize::MAX);
        let Ok(Ok(ranges)) = timeout(HOLE_SCAN_TIMEOUT, ranges).await else { return true };
        is_too_large(ranges.iter().map(|range| range.end - range.start).sum())
    }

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
        let content_id = self.reader.get_status().content_id;
        let Self { write_back, file_id, directory, state, .. } = self;
        let has_killed_writer = state.has_killed_writer.clone();
        let copy = FinishedCopy {
            saver_pid: state.opener_pid,
            content_id,
            is_foreign: false,
            directory,
            id,
            has_killed_writer,
        };
        write_back.trash_copies.start_purge(write_back.trash_copies.add_copy(file_id, copy));
    }

    fn log_failure(&self, error: &Error) {
        tracing::warn!("cannot copy the old {} to the trash: {error}", self.location.path);
    }

    /// Stores the copy at its `timing`. Returns `None` if the release of the descriptor cancels it, or if
    /// `next_save` precedes a kill.
    async fn store_unless_released(
        &self,
        next_save: &CancellationToken,
    ) -> Option<Result<TrashId, Error>> {
        if self.timing == CopyTiming::AfterKill {
            tokio::select! {
                biased;
                () = self.state.possible_kill.cancelled() => {}
                () = self.state.cancellation.cancelled() => return None,
                () = next_save.cancelled() => return None,
                // The program can no longer finish the file.
                () = self.write_back.unmounting.cancelled() => {}
            }
        }
        self.state.cancellation.run_until_cancelled(Box::pin(self.store_with_retries())).await
    }

    /// Stores the copy if a process is killed that has one of the descriptors from `step_receiver`.
    async fn watch_later_steps(
        &mut self,
        mut step_receiver: mpsc::Receiver<Arc<CopyState>>,
        next_save: &CancellationToken,
    ) -> Option<Result<TrashId, Error>> {
        self.timing = CopyTiming::AfterKill;
        loop {
            let step = timeout(REOPEN_TIMEOUT, step_receiver.recv());
            self.state = tokio::select! {
                biased;
                state = step => state.ok()??,
                () = self.write_back.unmounting.cancelled() => return None,
            };
            if let Some(result) = self.store_unless_released(next_save).await {
                return Some(result);
            }
        }
    }

    /// Starts the copy unless the release of the descriptor follows the commit that has just ended, and
    /// no later step of the save is killed.
    pub(crate) fn run_unless_released(mut self) {
        let (step_sender, step_receiver) = mpsc::channel(MAX_QUEUED_STEP_COUNT);
        let (write_back, next_save) = (self.write_back.clone(), CancellationToken::new());
        let version = PinnedVersion { step_sender, next_save: next_save.clone() };
        write_back.trash_copies.pinned_versions.lock().put(self.file_id, version);
        write_back.trash_copies.tasks.spawn(async move {
            let mut result = self.store_unless_released(&CancellationToken::new()).await;
            if result.is_none() {
                result = self.watch_later_steps(step_receiver, &next_save).await;
            }
            match result {
                Some(Ok(id)) => self.record_copy(id),
                Some(Err(error)) => self.log_failure(&error),
                None => {}
            }
        });
    }
}

impl OpenFile {
    /// Makes one attempt to copy the stored version. `timing` must not defer the copy.
    async fn copy_stored_version(&self, timing: CopyTiming) -> Result<(), CopyError> {
        let request =
            CopyRequest { state: self.copy_state.clone(), node: self.node.clone(), timing };
        let base = self.session.get_base();
        Box::pin(request.preserve_version(&self.write_back, &self.node.file, &base)).await.map(drop)
    }

    /// Copies the stored version before the first change of a save. That is the version which the save
    /// replaces if the session holds the exclusive lease.
    pub(crate) async fn copy_before_save(&self, timing: CopyTiming) -> Result<()> {
        let mut result = self.copy_stored_version(timing).await;
        for _ in 1..MAX_INITIAL_ATTEMPT_COUNT {
            if !result.as_ref().is_err_and(|error| error.is_transient)
                || self.write_back.unmounting.is_cancelled()
            {
                break;
            }
            sleep(RETRY_INTERVAL).await;
            result = self.copy_stored_version(timing).await;
        }
        result.map_err(|CopyError { cause, .. }| {
            let path = &self.node.get_location().path;
            tracing::error!(
                "cannot save {path}: cannot copy the old version to the trash: {cause}"
            );
            cause.into()
        })
    }

    /// Copies another client's version before a save over it. The session must hold the exclusive lease.
    pub(crate) async fn copy_foreign_version(&self) -> Result<()> {
        self.copy_before_save(CopyTiming::BeforeCommit).await?;
        self.base.record_copy(&self.session.get_base());
        let (copies, content_id) =
            (&self.write_back.trash_copies, self.copy_state.progress.lock().copied_id);
        copies.start_purge(copies.mark_foreign_copy(self.node.get_file_id(), content_id));
        Ok(())
    }

    /// Copies the version that the descriptor's empty rewrite replaces. Returns `false` if the servers are
    /// full. After any other failure the commit repeats the copy.
    async fn copy_before_empty_rewrite(&self) -> bool {
        if self.copy_state.progress.lock().lacks_space {
            return false;
        }
        let lacks_space = self.session.flush_changes(FlushScope::Ready).await.is_ok()
            && (self.copy_stored_version(CopyTiming::BeforeCommit).await)
                .is_err_and(|error| is_disk_full(&error.cause));
        let progress = &mut *self.copy_state.progress.lock();
        // Another call may have ended the rewrite in the meantime.
        progress.lacks_space = lacks_space && progress.requested_timing.is_some();
        progress.has_request = true;
        !progress.lacks_space
    }

    /// Precedes a change that adds data. It drops a rewrite whose copy full servers have refused, because
    /// a shell would ignore the failure of the last `close`.
    pub(crate) async fn check_copy_space(&self) -> Result<()> {
        if !self.copy_state.progress.lock().lacks_space {
            return Ok(());
        }
        self.session.abandon_rewrite(self.handle, Errno::ENOSPC.into()).await;
        Err(Errno::ENOSPC.into())
    }
}

impl Volume {
    /// Precedes a `close` of `closed` by `caller`. `user_pid` is its process, if that may have written the
    /// descriptor. Records what that shows about a rewrite of the file.
    ///
    /// It fails if the `close` must not end the rewrite: on full servers, only the descriptor's next
    /// request tells `: > file` from `command > file`.
    pub(crate) async fn prepare_close(
        &self,
        closed: &Arc<OpenFile>,
        caller: ThreadId,
        user_pid: Option<u32>,
    ) -> Result<()> {
        let (session, may_be_user) = (&closed.session, user_pid.is_some());
        let (takes_part, rewriter, has_locks) = session.inspect_state(|state| {
            (state.is_rewritten_through(closed.handle), state.find_rewriter(), state.has_locks())
        });
        let has_copy = may_be_user && closed.copy_state.progress.lock().has_request;
        closed.copy_state.progress.lock().is_inherited |=
            user_pid.is_some_and(|pid| pid != closed.copy_state.opener_pid);
        let copies = &self.write_back.trash_copies;
        let kill_flag =
            user_pid.and_then(|pid| copies.find_kill_flag(closed.node.get_file_id(), pid));
        // The `close` of any descriptor removes its process's `fcntl` locks, which ends the rewrite.
        let rewriter = rewriter.filter(|_| has_locks || (may_be_user && takes_part));
        if !has_copy && kill_flag.is_none() && rewriter.is_none() {
            return Ok(());
        }
        let cause = match caller {
            ThreadId::UNMAPPED => CloseCause::Unknown,
            _ => self.kernel.find_close_cause(caller),
        };
        if let Some(kill_flag) = kill_flag {
            kill_flag.fetch_or(cause == CloseCause::Signal, Ordering::Relaxed);
        }
        if has_copy {
            closed.copy_state.record_close(cause, None);
        }
        let Some(rewriter) = rewriter.and_then(|it| self.open_files.get_handle(it).ok()) else {
            return Ok(());
        };
        let pid = self.kernel.get_process_id(caller).pid;
        if matches!(cause, CloseCause::Signal | CloseCause::PossibleSignal) {
            session.record_killed_holder(pid);
        }
        if !session.inspect_state(|state| state.is_descriptor_used_by(rewriter.handle, pid)) {
            return Ok(());
        }
        if cause == CloseCause::Signal {
            session.record_kill(rewriter.handle, pid);
        }
        let is_empty = session.get_size() == 0;
        let (is_from_open, is_shared, other_count) = session.inspect_state(|state| {
            let other_count = state.count_other_writers(rewriter.handle, pid);
            (
                state.has_rewrite_from_open(),
                state.is_descriptor_shared(rewriter.handle),
                other_count,
            )
        });
        let is_last = matches!(cause, CloseCause::Call | CloseCause::Exit)
            && !self.kernel.may_have_duplicate(caller, closed.node.stat_number, other_count).await;
        // A redirection closes the original descriptor before its first write. Any other process that has
        // used the descriptor still has it, because its `close` would have ended the rewrite.
        let timing = if is_from_open && (is_empty || is_shared) {
            CopyTiming::BeforeCommit
        } else if is_last {
            CopyTiming::AfterCommit
        } else if is_empty && !matches!(cause, CloseCause::Signal | CloseCause::PossibleSignal) {
            CopyTiming::BeforeTruncation
        } else {
            CopyTiming::BeforeCommit
        };
        rewriter.copy_state.record_close(cause, Some(timing));
        if is_from_open
            && is_empty
            && rewriter.handle == closed.handle
            && !Box::pin(rewriter.copy_before_empty_rewrite()).await
        {
            let progress = &mut *rewriter.copy_state.progress.lock();
            progress.is_closed = is_last && !progress.is_inherited;
            if !progress.is_closed {
                return Err(Errno::ENOSPC.into());
            }
        }
        Ok(())
    }
}
