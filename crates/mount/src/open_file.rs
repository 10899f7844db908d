//! Opens, locks, syncs and closes regular files.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use fuser::{Errno, FileHandle, LockOwner, OpenAccMode, OpenFlags};
use parking_lot::Mutex;
use rustix::fs::OFlags;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use truckee_client::{ExtentFinder, PinnedReader, Prefetcher, ReadSource};
use truckee_directory::FileHold;

use crate::attribute_change::AttributeChange;
use crate::base_versions::{BaseTracker, Contents, SaveKind};
use crate::errno::Result;
use crate::kernel::ThreadId;
use crate::lock_table::LockRequest;
use crate::nodes::Node;
use crate::read_pass::PassTracker;
use crate::read_run::RunTracker;
use crate::session::{Change, Descriptor, EndedCalls, FlushScope, Session};
use crate::trash_copy::CopyState;
use crate::volume::Volume;
use crate::write_back::WriteBack;

/// How long a pinning `open` waits for the release of a writer that was just closed.
const MAX_RELEASE_WAIT: Duration = Duration::from_millis(100);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(crate) struct OpenFile {
    pub(crate) handle: FileHandle,
    pub(crate) write_back: Arc<WriteBack>,
    pub(crate) node: Arc<Node>,
    pub(crate) session: Arc<Session>,
    pub(crate) reader: Prefetcher,
    /// It fills the page cache instead of `reader`, if that has a pin which the inode lacks.
    pub(crate) page_reader: Option<Prefetcher>,
    pub(crate) extents: ExtentFinder,
    pub(crate) runs: RunTracker,
    pub(crate) passes: PassTracker,
    pub(crate) base: BaseTracker,
    pub(crate) copy_state: Arc<CopyState>,
    pub(crate) can_write: bool,
    /// The lock owners of the unmapped processes that have written it since their last `close`.
    unmapped_writers: Mutex<BTreeSet<LockOwner>>,
    _hold: FileHold,
}

impl OpenFile {
    pub(crate) async fn apply_change(&self, caller: ThreadId, change: Change) -> Result<()> {
        if matches!(change, Change::Truncate(_) | Change::Rewrite | Change::Allocate { .. }) {
            self.end_reads();
        }
        let is_emptied = matches!(change, Change::Truncate(0));
        if is_emptied {
            self.session.record_truncation(self.handle, false);
        }
        self.session.apply_change((self.handle, caller), change).await?;
        // SQLite commits by emptying its journal. Held back as a rewrite, the old journal would make the
        // next holder of the database's lock undo that commit.
        if is_emptied && self.base.is_database_journal() {
            Box::pin(self.session.flush_changes(FlushScope::AllThrough(self.handle))).await?;
        }
        Ok(())
    }

    /// Fails with `ESTALE` unless the opening process may begin a save of `kind` in place.
    pub(crate) async fn check_save(&self, kind: SaveKind) -> Result<()> {
        self.node
            .check_name(&self.write_back.entry_changes, &self.session.get_base(), false)
            .await?;
        let mut verdict = self.base.check_save(kind, &self.session.get_base(), false)?;
        if verdict.needs_copy {
            Box::pin(self.copy_foreign_version()).await?;
            verdict = self.base.check_save(kind, &self.session.get_base(), true)?;
        }
        if verdict.is_blind {
            self.session.mark_blind_writer(self.handle);
        }
        Ok(())
    }

    pub(crate) fn find_rewrite_drop_flag(&self) -> Option<Arc<AtomicBool>> {
        self.session.inspect_state(|state| state.find_rewrite_drop_flag())
    }

    /// Fails with `ESTALE` if a read or seek at `offset` would continue the reads of a dropped rewrite.
    pub(crate) fn check_read_offset(&self, offset: u64) -> Result<()> {
        // The writer of dropped data has its own error, and may read what is stored instead.
        if offset == 0
            || !self.base.has_read_dropped_rewrite()
            || self.session.inspect_state(|state| state.has_failed(self.handle))
        {
            return Ok(());
        }
        let (pid, path) = (self.base.process.pid, &self.node.get_location().path);
        tracing::warn!("process {pid} must read {path} again: it has read a dropped overwrite");
        Err(Errno::ESTALE.into())
    }

    /// Precedes a change at an offset, or of the size to more than 0.
    pub(crate) async fn check_edit(&self) -> Result<()> {
        self.check_copy_space().await?;
        // A descriptor that has failed reports its own error.
        match self.session.inspect_state(|state| state.has_failed(self.handle)) {
            true => Ok(()),
            false => self.base.check_rewrite_read(),
        }
    }

    /// Takes the lease for a change of `target`, and checks the save that it begins, if any.
    pub(crate) async fn begin_save(
        &self,
        caller: ThreadId,
        target: Range<u64>,
        kind: Option<SaveKind>,
    ) -> Result<()> {
        let Some(kind) = kind else { return Ok(()) };
        self.apply_change(caller, Change::Claim(Some(target))).await?;
        self.check_save(kind).await
    }

    /// Drops the descriptor's rewrite if the unmapped process that writes or closes it has a stale base.
    pub(crate) async fn check_unmapped_caller(&self, closer: Option<LockOwner>) -> Result<()> {
        let result = self.base.check_unmapped_caller(closer);
        if let Err(failure) = result {
            self.session.abandon_rewrite(self.handle, failure).await;
        }
        result
    }

    /// Precedes a change of the contents, which the next read through any descriptor must get.
    pub(crate) fn end_reads(&self) {
        self.runs.end_runs();
        self.session.write_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Serves `O_TRUNC`.
    async fn begin_rewrite(&self, caller: ThreadId) -> Result<()> {
        // An empty file needs no lease, so a lock file can be opened while another client locks it.
        let stored_size = self.node.file.get_newest_view().map(|view| view.get_status().size);
        let change = if stored_size == Some(0) && self.session.get_size() == 0 {
            self.session.defer_rewrite(self.handle);
            Change::Attributes(AttributeChange::from_write(false))
        } else {
            self.apply_change(caller, Change::Claim(None)).await?;
            Change::Rewrite
        };
        self.session.record_truncation(self.handle, true);
        self.check_save(SaveKind::Replacement).await?;
        self.apply_change(caller, change).await
    }
}

/// `O_SYNC` includes the bit of `O_DSYNC`, so any common bit counts.
pub(crate) fn has_flag(flags: OpenFlags, flag: OFlags) -> bool {
    flags.0 as u32 & flag.bits() != 0
}

impl Volume {
    /// Adds a descriptor to the session of `node`.
    pub(crate) async fn register_open_file(
        &self,
        node: Arc<Node>,
        access: OpenAccMode,
        caller: ThreadId,
        max_depth: Option<usize>,
    ) -> Result<Arc<OpenFile>> {
        let can_write = access != OpenAccMode::O_RDONLY;
        if can_write && !node.is_writable() {
            return Err(Errno::EACCES.into());
        }
        let source = match self.options.pins_open_files && !can_write {
            true => ReadSource::Pinned(self.join_pin(&node).await?),
            false => ReadSource::Latest(node.file.clone()),
        };
        // The lookup of this call, or its validation, has found the latest version.
        let view = match node.file.get_newest_view() {
            Some(view) => view,
            None => node.file.fetch_latest_view().await?,
        };
        let (status, process) = (view.get_status().clone(), self.kernel.get_process_id(caller));
        let base = self.track_base(&node, (caller, process), &status, max_depth);
        if can_write {
            // Otherwise the first commit would attribute a later plain rename to an old backup rename.
            node.check_name(&self.write_back.entry_changes, &status, true).await?;
        } else if status.size == 0 {
            // A program that finds a size of 0 may make no `read` call.
            base.record_contents(process, Contents::new(node.get_file_id(), &status), true);
        }
        let descriptor = Descriptor::new(node.clone(), (caller, process), access, view);
        let (handle, copy_state) =
            (self.open_files.allocate_handle(), descriptor.copy_state.clone());
        let session = Session::join_file(&self.write_back, handle, descriptor, status);
        let has_own_pin = matches!(source, ReadSource::Pinned(_)) && node.get_pin().is_none();
        let page_reader = has_own_pin.then(|| {
            Prefetcher::new(
                ReadSource::Latest(node.file.clone()),
                self.write_back.prefetch_budget.clone(),
            )
        });
        let open_file = Arc::new(OpenFile {
            page_reader,
            handle,
            _hold: self.directories.hold_file(node.get_file_id()),
            node,
            session,
            extents: ExtentFinder::new(source.clone()),
            reader: Prefetcher::new(source, self.write_back.prefetch_budget.clone()),
            runs: RunTracker::default(),
            passes: PassTracker::default(),
            base,
            write_back: self.write_back.clone(),
            copy_state,
            can_write,
            unmapped_writers: Mutex::default(),
        });
        self.open_files.assign_handle(handle, open_file.clone());
        Ok(open_file)
    }

    /// Returns the descriptors of `node`, each with whether it can read and whether it can write.
    pub(crate) fn list_access_modes(&self, node: &Node) -> Vec<(FileHandle, bool, bool)> {
        let session = self.write_back.find_session(node.get_file_id());
        session
            .map_or(Vec::new(), |it| it.inspect_state(|state| state.list_access_modes(node.number)))
    }

    /// Fails with `ESTALE` if `node` is pinned. The kernel then repeats the lookup, which gives a writer
    /// its own inode.
    pub(crate) fn check_unpinned(&self, node: &Node) -> Result<()> {
        if node.get_pin().is_some() {
            self.nodes.lock().detach_node(node);
            return Err(Errno::ESTALE.into());
        }
        Ok(())
    }

    /// Returns the pin of `node`, whose lookup has just found it current, or else a new one. That
    /// becomes the node's pin unless other descriptors share its pages.
    async fn join_pin(&self, node: &Node) -> Result<Arc<PinnedReader>> {
        if let Some(pin) = node.get_pin() {
            return Ok(pin);
        }
        let find_session = || self.write_back.find_session(node.get_file_id());
        if let Some(session) = find_session() {
            session.flush_changes(FlushScope::Ready).await?;
            let deadline = Instant::now() + MAX_RELEASE_WAIT;
            while session.inspect_state(|state| state.has_closing_writer())
                && Instant::now() < deadline
            {
                sleep(RELEASE_POLL_INTERVAL).await;
            }
        }
        let pin = Arc::new(node.file.pin_latest().await?);
        let is_shared = !self.list_access_modes(node).is_empty()
            || find_session()
                .is_some_and(|session| session.inspect_state(|state| state.has_writers()));
        let slot = &mut node.state.lock().pin;
        // A concurrent open may have pinned the node first.
        if slot.strong_count() == 0 && !is_shared {
            *slot = Arc::downgrade(&pin);
        }
        Ok(slot.upgrade().unwrap_or(pin))
    }

    /// Opens `node`, whose lookup is current. `max_depth` is as for [`Self::track_base`].
    pub(crate) async fn open_node(
        &self,
        node: &Arc<Node>,
        (flags, access): (OpenFlags, OpenAccMode),
        caller: ThreadId,
        max_depth: Option<usize>,
    ) -> Result<FileHandle> {
        let open_file = self.register_open_file(node.clone(), access, caller, max_depth).await?;
        let finish_open = async {
            if open_file.can_write {
                self.check_unpinned(node)?;
            }
            open_file.session.refresh_pages(node.number).await;
            let is_truncating = has_flag(flags, OFlags::TRUNC);
            // A logger would keep an emptied log's space in use.
            if has_flag(flags, OFlags::APPEND) {
                open_file.copy_state.mark_appending();
            } else if open_file.can_write && !(is_truncating && open_file.session.get_size() > 0) {
                self.write_back
                    .trash_copies
                    .continue_save(node.get_file_id(), &open_file.copy_state);
            }
            if is_truncating {
                open_file.begin_rewrite(caller).await?;
            }
            Ok(open_file.handle)
        };
        let result = finish_open.await;
        if result.is_err() {
            self.release_file(open_file.handle).await;
        }
        result
    }

    /// Sets or removes a lock. With `waits`, it waits for other holders, and fails with `EINTR` once
    /// `interrupt` is cancelled.
    pub async fn set_lock(
        &self,
        handle: FileHandle,
        request: LockRequest,
        waits: bool,
        interrupt: CancellationToken,
    ) -> Result<()> {
        let open_file = self.open_files.get_handle(handle)?;
        open_file.session.set_lock(handle, request, waits, &interrupt).await?;
        // The holder must see what the previous one has written.
        open_file.runs.end_runs();
        // The lock may protect any file that its process is reading.
        for other in self.open_files.list_handles() {
            if other.base.process == open_file.base.process || other.base.process.pid == request.pid
            {
                other.passes.end_pass();
            }
        }
        open_file.base.record_script();
        open_file.base.forget_rewrite_read();
        Ok(())
    }

    /// Returns a lock that conflicts with `request`, on this mount or on another client.
    pub async fn get_lock(
        &self,
        handle: FileHandle,
        request: LockRequest,
    ) -> Result<Option<LockRequest>> {
        self.open_files.get_handle(handle)?.session.find_lock(request).await
    }

    /// Precedes a write by a thread outside the mount's PID namespace. `owner` identifies its table of
    /// descriptors, which tells its `close` from that of a child.
    pub(crate) fn record_unmapped_writer(&self, handle: FileHandle, owner: LockOwner) {
        if let Ok(open_file) = self.open_files.get_handle(handle) {
            open_file.unmapped_writers.lock().insert(owner);
            open_file.base.record_unmapped_caller(owner);
        }
    }

    /// Precedes a read by a thread outside the mount's PID namespace.
    pub(crate) fn record_unmapped_reader(&self, handle: FileHandle, owner: LockOwner) {
        if let Ok(open_file) = self.open_files.get_handle(handle) {
            open_file.base.record_unmapped_caller(owner);
        }
    }

    /// Serves `close`, which commits only through a descriptor that can write, and removes the
    /// `fcntl` locks of `owner`.
    pub async fn flush_handle(
        &self,
        handle: FileHandle,
        owner: LockOwner,
        caller: ThreadId,
    ) -> Result<()> {
        let open_file = self.open_files.get_handle(handle)?;
        open_file.session.end_calls(EndedCalls::Thread(caller));
        // An `open` names no lock owner. So until a write, any unmapped process may be the opener.
        let may_be_user = caller != ThreadId::UNMAPPED || {
            let writers = &mut open_file.unmapped_writers.lock();
            writers.is_empty() || writers.remove(&owner)
        };
        let process =
            (open_file.can_write && may_be_user).then(|| self.kernel.get_process_id(caller));
        process.inspect(|process| open_file.base.record_close(*process));
        let result = match caller {
            ThreadId::UNMAPPED => open_file.check_unmapped_caller(Some(owner)).await,
            _ => Ok(()),
        };
        let preparation = self.prepare_close(&open_file, caller, process.map(|it| it.pid)).await;
        let process = process.filter(|_| preparation.is_ok());
        let close_result =
            open_file.session.close_descriptor((handle, caller), process, owner).await;
        result.and(preparation).and(close_result)
    }

    /// Ends `handle`. Writes from a mapping may follow the last `flush_handle`. They are committed in
    /// the background.
    pub async fn release_file(&self, handle: FileHandle) {
        if let Some(open_file) = self.open_files.remove_handle(handle) {
            open_file.copy_state.cancel_unneeded_copies();
            open_file.session.release_descriptor(handle).await;
        }
    }

    /// Serves `fsync`, which covers the writes through every descriptor of the file.
    pub async fn sync_file(&self, handle: FileHandle) -> Result<()> {
        self.open_files.get_handle(handle)?.session.sync_descriptor(handle).await
    }

    /// Serves `syncfs` and `sync`.
    pub async fn sync_volume(&self) -> Result<()> {
        self.write_back.flush_sessions().await
    }
}
