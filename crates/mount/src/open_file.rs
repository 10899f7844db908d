//! Opens, locks, syncs and closes regular files.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FileAttr, FileHandle, INodeNo, LockOwner, OpenAccMode, OpenFlags};
use parking_lot::Mutex;
use rustix::fs::OFlags;
use tokio_util::sync::CancellationToken;
use truckee_client::{ExtentFinder, PinnedReader, Prefetcher, ReadSource};
use truckee_directory::{FileHold, FileKind};

use crate::attribute_change::AttributeChange;
use crate::base_versions::BaseTracker;
use crate::errno::Result;
use crate::kernel::ThreadId;
use crate::lock_table::LockRequest;
use crate::namespace::Creation;
use crate::nodes::Node;
use crate::read_run::RunTracker;
use crate::session::{Change, Descriptor, FlushScope, Session};
use crate::volume::Volume;

pub(crate) struct OpenFile {
    pub(crate) handle: FileHandle,
    pub(crate) node: Arc<Node>,
    pub(crate) session: Arc<Session>,
    pub(crate) reader: Prefetcher,
    pub(crate) extents: ExtentFinder,
    pub(crate) runs: RunTracker,
    pub(crate) base: BaseTracker,
    pub(crate) can_write: bool,
    /// The lock owners of the unmapped processes that have written it since their last `close`.
    unmapped_writers: Mutex<BTreeSet<LockOwner>>,
    _hold: FileHold,
}

impl OpenFile {
    pub(crate) async fn apply_change(&self, caller: ThreadId, change: Change) -> Result<()> {
        self.session.apply_change((self.handle, caller), change).await.map(drop)
    }

    /// Fails with `ESTALE` unless the opening process may begin a save in place.
    pub(crate) async fn check_save(&self) -> Result<()> {
        self.node.check_name(&self.session.get_base()).await?;
        self.base.check_contents(self.session.get_base().content_id)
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
        self.check_save().await?;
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
        let base = self.track_base(&node, caller, process);
        if can_write {
            // Otherwise the first commit would attribute a later plain rename to an old backup rename.
            node.check_name(&status).await?;
        } else if status.size == 0 {
            // A program that finds a size of 0 may make no `read` call.
            base.record_contents(status.content_id, true);
        }
        let descriptor = Descriptor::new(node.clone(), (caller, process), access, view);
        let handle = self.open_files.allocate_handle();
        let session = Session::join_file(&self.write_back, handle, descriptor, status);
        let open_file = Arc::new(OpenFile {
            handle,
            _hold: self.directories.hold_file(node.get_file_id()),
            node,
            session,
            extents: ExtentFinder::new(source.clone()),
            reader: Prefetcher::new(source, self.write_back.prefetch_budget.clone()),
            runs: RunTracker::default(),
            base,
            can_write,
            unmapped_writers: Mutex::default(),
        });
        self.open_files.assign_handle(handle, open_file.clone());
        Ok(open_file)
    }

    /// Returns the pin of `node`, whose lookup has just found it current, or else a new one.
    async fn join_pin(&self, node: &Node) -> Result<Arc<PinnedReader>> {
        if let Some(pin) = node.get_pin() {
            return Ok(pin);
        }
        let find_session = || self.write_back.find_session(node.get_file_id());
        if let Some(session) = find_session() {
            session.flush_changes(FlushScope::Ready).await?;
        }
        let pin = Arc::new(node.file.pin_latest().await?);
        let has_writers = find_session()
            .is_some_and(|session| session.inspect_state(|state| state.has_writers()));
        let slot = &mut node.state.lock().pin;
        // A concurrent open may have pinned the node first.
        if slot.strong_count() == 0 && !has_writers {
            *slot = Arc::downgrade(&pin);
        }
        Ok(slot.upgrade().unwrap_or(pin))
    }

    /// Opens the regular file `number`.
    pub async fn open_file(
        &self,
        number: INodeNo,
        flags: OpenFlags,
        caller: ThreadId,
    ) -> Result<FileHandle> {
        let node = self.get_node(number)?;
        Box::pin(self.validate_lookup(&node)).await?;
        let access = match flags.acc_mode() {
            OpenAccMode::O_RDONLY if has_flag(flags, OFlags::TRUNC) => OpenAccMode::O_RDWR,
            access => access,
        };
        let open_file = self.register_open_file(node.clone(), access, caller).await?;
        let finish_open = async {
            if open_file.can_write && node.get_pin().is_some() {
                // On ESTALE the kernel repeats the lookup, which gives the writer its own inode.
                self.nodes.lock().detach_node(&node);
                return Err(Errno::ESTALE.into());
            }
            open_file.session.refresh_pages(number).await;
            if has_flag(flags, OFlags::TRUNC) {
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

    /// Creates a regular file and opens it.
    pub async fn create_open_file(
        &self,
        creation: &Creation,
        flags: OpenFlags,
    ) -> Result<(FileAttr, FileHandle)> {
        let needs_lease =
            flags.acc_mode() != OpenAccMode::O_RDONLY && !has_flag(flags, OFlags::APPEND);
        if needs_lease && !has_flag(flags, OFlags::EXCL) {
            Box::pin(self.check_creating_save(creation)).await?;
        }
        let (node, file_attr, lease) =
            match self.create_file(creation, FileKind::File, Bytes::new(), needs_lease).await {
                // Another client has just created it. On ESTALE the kernel repeats the lookup, and
                // opens that file with the usual permission check.
                Err(failure) if failure.0 == Errno::EEXIST && !has_flag(flags, OFlags::EXCL) => {
                    return Err(Errno::ESTALE.into());
                }
                result => result?,
            };
        let open_file = self.register_open_file(node, flags.acc_mode(), creation.caller).await?;
        open_file.session.record_creation(lease);
        Ok((file_attr, open_file.handle))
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
        // An `open` names no lock owner. So until a write, any unmapped process may be the opener.
        let may_be_user = caller != ThreadId::UNMAPPED || {
            let writers = &mut open_file.unmapped_writers.lock();
            writers.is_empty() || writers.remove(&owner)
        };
        let process =
            (open_file.can_write && may_be_user).then(|| self.kernel.get_process_id(caller));
        open_file.session.close_descriptor((handle, caller), process, owner).await
    }

    /// Ends `handle`. Writes from a mapping may follow the last `flush_handle`. They are committed in
    /// the background.
    pub async fn release_file(&self, handle: FileHandle) {
        if let Some(open_file) = self.open_files.remove_handle(handle) {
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
