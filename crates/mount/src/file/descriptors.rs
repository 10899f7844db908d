//! Opens, locks, syncs and closes regular files.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use fuser::{Errno, FileHandle, LockOwner, LockType, OpenAccMode, OpenFlags};
use parking_lot::Mutex;
use rustix::fs::OFlags;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use truckee_client::{ExtentFinder, PinnedReader, Prefetcher, ReadSource};

use crate::errno::{Failure, Result};
use crate::inode::contents::Contents;
use crate::inode::{Node, ShownVersions};
use crate::kernel::ThreadId;
use crate::lock::table::LockRequest;
use crate::open_file::read_pass::PassTracker;
use crate::open_file::read_run::RunTracker;
use crate::open_file::{OpenFile, has_flag};
use crate::session::{Descriptor, EndedCalls, FlushScope, Session};
use crate::volume::Volume;

/// How long a pinning `open` waits for the release of a writer that was just closed.
const MAX_RELEASE_WAIT: Duration = Duration::from_millis(100);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(1);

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
        let hold = self.directories.hold_file(node.get_file_id());
        if node.state.lock().is_replaced_locally {
            hold.mark_replaced_locally();
        }
        let pin = match self.options.pins_open_files && !can_write {
            true => self.join_pin(&node).await?,
            false => None,
        };
        let source = pin.map_or_else(|| ReadSource::Latest(node.file.clone()), ReadSource::Pinned);
        if can_write || node.get_pin().is_none() {
            node.state.lock().shown_versions = ShownVersions::Several;
        }
        // The lookup of this call, or its validation, has found the latest version.
        let view = match node.file.get_newest_view() {
            Some(view) => view,
            None => node.file.fetch_latest_view().await?,
        };
        let (status, process) = (view.get_status().clone(), self.kernel.identify_process(caller)?);
        let base = self.track_base(&node, (caller, process), &status, max_depth);
        self.directories.check_not_recoded(&node.file, &status).await?;
        if can_write {
            // Otherwise the first commit would attribute a later plain rename to an old backup rename.
            node.check_name(&self.write_back.entry_changes, &status, true).await?;
        } else if status.size == 0 {
            // A program that finds a size of 0 may make no `read` call.
            base.record_contents(process, Contents::new(node.get_file_id(), &status), true);
        }
        let descriptor = Descriptor::new(node.clone(), (caller, process), access, view);
        let handle = self.open_files.allocate_handle();
        let session = Session::join_file(&self.write_back, handle, descriptor, status);
        if can_write
            && self.list_access_modes(&node).iter().filter(|(.., can_write)| *can_write).count()
                == 1
        {
            node.state.lock().kernel_size.record_first_writer();
        }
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
            _hold: hold,
            node,
            session,
            extents: ExtentFinder::new(source.clone()),
            reader: Prefetcher::new(source, self.write_back.prefetch_budget.clone()),
            runs: RunTracker::default(),
            passes: PassTracker::default(),
            range_copy: Default::default(),
            base,
            write_back: self.write_back.clone(),
            can_write,
            has_outdated_pin: AtomicBool::new(false),
            foreign_namespace_writers: Mutex::default(),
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
    /// becomes the node's pin unless other descriptors share its pages. Returns `None` during a rewrite on
    /// this mount, which no version has yet.
    async fn join_pin(&self, node: &Node) -> Result<Option<Arc<PinnedReader>>> {
        let find_session = || self.write_back.find_session(node.get_file_id());
        // The lookup cannot have seen the stores into a mapping of another inode.
        if find_session().is_some_and(|it| it.inspect_state(|state| state.has_writable_mapping())) {
            self.check_unpinned(node)?;
        }
        if let Some(pin) = node.get_pin() {
            return Ok(Some(pin));
        }
        if let Some(session) = find_session() {
            session.publish_changes(FlushScope::Ready).await?;
            if session.inspect_state(|state| state.has_rewrite()) {
                return self.check_unpinned(node).map(|()| None);
            }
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
        Ok(slot.upgrade().or(Some(pin)))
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
        let opener = (open_file.base.process, open_file.base.get_entry());
        let finish_open = async {
            if open_file.can_write {
                self.check_unpinned(node)?;
            }
            open_file.session.refresh_opened_pages(node.number, access).await;
            if has_flag(flags, OFlags::TRUNC) {
                let result = open_file.begin_rewrite(caller).await;
                result.inspect_err(|failure| self.record_refused_rewrite(opener, *failure))?;
                node.state.lock().kernel_size.record_truncating_open(open_file.handle);
            }
            self.forget_refused_rewrite(opener, has_flag(flags, OFlags::TRUNC));
            Ok(open_file.handle)
        };
        let result = finish_open.await;
        if result.is_err() {
            self.release_file(open_file.handle).await;
        }
        result
    }

    /// Like [`Self::set_thread_lock`], for the main thread of the process `request.pid`.
    pub async fn set_lock(
        &self,
        handle: FileHandle,
        request: LockRequest,
        waits: bool,
        interrupt: CancellationToken,
    ) -> Result<()> {
        self.set_thread_lock((handle, ThreadId(request.pid)), request, waits, interrupt).await
    }

    /// Sets or removes a lock for `caller`. With `waits`, it waits for other holders, and fails with
    /// `EINTR` once `interrupt` is cancelled.
    pub async fn set_thread_lock(
        &self,
        (handle, caller): (FileHandle, ThreadId),
        request: LockRequest,
        waits: bool,
        interrupt: CancellationToken,
    ) -> Result<()> {
        if self.is_version_handle(handle) {
            return Ok(());
        }
        let open_file = self.open_files.get_handle(handle)?;
        open_file.session.set_lock(handle, request, waits, &interrupt).await?;
        // An unlock names no PID. `flock(1)` locks on behalf of the shell that has opened its descriptor.
        let locker_pid = (request.lock_type != LockType::Unlock).then_some(request.pid);
        open_file
            .session
            .add_lock_barrier(caller, locker_pid.into_iter().chain([open_file.base.process.pid]));
        if request.lock_type != LockType::Unlock {
            open_file.node.forget_rename();
            self.expire_outdated_pins(&open_file, &request)?;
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
        if self.is_version_handle(handle) {
            return Ok(None);
        }
        self.open_files.get_handle(handle)?.session.find_lock(request).await
    }

    /// Precedes a write by a thread outside the mount's PID namespace. `owner` identifies its table of
    /// descriptors, which tells its `close` from that of a child.
    pub(crate) fn record_unmapped_writer(&self, handle: FileHandle, owner: LockOwner) {
        if let Ok(open_file) = self.open_files.get_handle(handle) {
            open_file.foreign_namespace_writers.lock().insert(owner);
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
        if self.is_version_handle(handle) {
            return Ok(());
        }
        let open_file = self.open_files.get_handle(handle)?;
        open_file.session.end_calls(EndedCalls::Thread(caller));
        // An `open` names no lock owner. So until a write, any unmapped process may be the opener.
        let may_be_user = caller != ThreadId::UNMAPPED || {
            let writers = &mut open_file.foreign_namespace_writers.lock();
            writers.is_empty() || writers.remove(&owner)
        };
        let process =
            (open_file.can_write && may_be_user).then(|| self.kernel.identify_process(caller));
        let process = process.transpose().map_err(Failure::from);
        if let Err(failure) = process {
            open_file.session.abandon_rewrite(handle, failure).await;
        }
        let (identification, process) = (process.map(drop), process.unwrap_or(None));
        process.inspect(|process| open_file.base.record_close(*process));
        let result = match caller {
            ThreadId::UNMAPPED => {
                identification.and(open_file.check_unmapped_caller(Some(owner)).await)
            }
            _ => identification,
        };
        let close_result =
            open_file.session.close_descriptor((handle, caller), process, owner).await;
        result.and(close_result).and(open_file.check_hidden_error())?;
        open_file.check_page_copy()
    }

    /// Ends `handle`. Writes from a mapping may follow the last `flush_handle`. They are committed in
    /// the background.
    pub async fn release_file(&self, handle: FileHandle) {
        self.version_readers.remove_handle(handle);
        if let Some(open_file) = self.open_files.remove_handle(handle) {
            open_file.node.state.lock().kernel_size.finish_open(handle);
            open_file.session.release_descriptor(handle).await;
        }
    }

    /// Serves `fsync`, which covers the writes through every descriptor of the file.
    pub async fn sync_file(&self, handle: FileHandle) -> Result<()> {
        if self.is_version_handle(handle) {
            return Ok(());
        }
        self.open_files.get_handle(handle)?.session.sync_descriptor(handle).await
    }

    /// Serves `syncfs` and `sync`.
    pub async fn sync_volume(&self) -> Result<()> {
        self.write_back.flush_sessions().await
    }
}
