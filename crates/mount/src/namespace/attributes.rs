//! `stat`, `chmod`, `chown`, `utimens` and `truncate`.

use std::cell::LazyCell;
use std::sync::Arc;
use std::time::SystemTime;

use fuser::{
    Errno, FileAttr, FileHandle, FileType, INodeNo, OpenAccMode, Owner, SetAttr, TimeOrNow,
};
use truckee_client::{Expiry, File, Version};
use truckee_directory::{Attributes, FileKind};

use crate::errno::Result;
use crate::inode::attributes::InodeAttributes;
use crate::inode::{EntryState, Node};
use crate::kernel::ThreadId;
use crate::namespace::permissions::ROOT_USER_ID;
use crate::open_file::OpenFile;
use crate::open_file::shown_sizes::ShownSize;
use crate::session::kernel_cache::MAX_PROBE_WAIT;
use crate::session::{Change, FlushScope, Session, SizeRequest};
use crate::volume::Volume;
use crate::write::attribute_change::{AttributeChange, SET_GROUP_ID, TimeChange, store_group};
use crate::write::changes::check_file_size;

/// `st_blksize`, by which programs size their buffers. Each read request costs a round trip.
const PREFERRED_IO_BYTES: u32 = 1 << 20;

pub(crate) fn to_file_type(kind: FileKind) -> FileType {
    match kind {
        FileKind::File => FileType::RegularFile,
        FileKind::Directory => FileType::Directory,
        FileKind::Symlink => FileType::Symlink,
    }
}

/// The mounting user's own identifier is not stored, since it differs between machines.
fn to_stored_id(id: u32, own_id: u32) -> Option<u32> {
    (id != own_id).then_some(id)
}

impl Volume {
    /// Returns the latest state of `file`, with this mount's buffered changes.
    pub(crate) async fn fetch_attributes(
        &self,
        file: &File,
    ) -> truckee_client::Result<InodeAttributes> {
        let result = match self.write_back.find_session(file.get_capability().get_file_id()) {
            Some(session) => Box::pin(session.fetch_attributes(file)).await,
            None => file.get_status().await.map(|status| InodeAttributes::from(&status)),
        };
        match result {
            Err(truckee_client::Error::Deleted) => {
                Ok(InodeAttributes { is_deleted: true, ..InodeAttributes::default() })
            }
            result => result,
        }
    }

    /// Returns the attributes of a linked inode without holes.
    pub(crate) fn convert_attributes(
        &self,
        number: INodeNo,
        kind: FileKind,
        InodeAttributes { size, attributes, .. }: InodeAttributes,
    ) -> FileAttr {
        FileAttr {
            ino: number,
            size,
            blocks: size.div_ceil(512),
            atime: attributes.access_time,
            mtime: attributes.modification_time,
            ctime: attributes.change_time,
            crtime: attributes.change_time,
            kind: to_file_type(kind),
            perm: attributes.mode,
            nlink: 1,
            uid: attributes.user_id.unwrap_or(self.user_id),
            gid: attributes.group_id.unwrap_or(self.group_id),
            rdev: 0,
            blksize: PREFERRED_IO_BYTES,
            flags: 0,
        }
    }

    pub(crate) fn build_file_attr(&self, node: &Node, snapshot: InodeAttributes) -> FileAttr {
        let (InodeAttributes { size, attributes, .. }, mut state) = (snapshot, node.state.lock());
        // The kernel's size limits the reads of a pinned inode.
        let size = state.pin.upgrade().map_or(size, |pin| pin.get_status().size);
        let snapshot = InodeAttributes { size, ..snapshot };
        state.attributes = attributes;
        if self.options.allows_other_users {
            state.shown_owner_ids.insert(attributes.user_id.unwrap_or(self.user_id));
        }
        state.adopted_attributes.get_or_insert(attributes);
        state.shown_versions = state.shown_versions.add_version(snapshot.version);
        state.record_size(size);
        state.kernel_size.initialize_size(size);
        // An older count could make a dense file look sparse, which `cp` reads in several steps.
        let data_bytes = snapshot.version.and_then(|version| node.file.get_data_bytes(version));
        let file_attr = FileAttr {
            blocks: data_bytes.unwrap_or(size).div_ceil(512),
            nlink: u32::from(!state.is_unlinked && state.entry_state != EntryState::Removed),
            ..self.convert_attributes(node.stat_number, node.kind, snapshot)
        };
        let Some(target) = node.find_virtual_target() else { return file_attr };
        let size = target.len() as u64;
        FileAttr { kind: FileType::Symlink, perm: 0o777, size, blocks: 0, ..file_attr }
    }

    /// Returns the attributes of a new entry of `parent`.
    pub(crate) fn build_new_attributes(
        &self,
        parent: &Node,
        kind: FileKind,
        mode: u16,
        owner: Owner,
    ) -> Attributes {
        let mut attributes = Attributes {
            mode,
            user_id: to_stored_id(owner.uid, self.user_id),
            group_id: to_stored_id(owner.gid, self.group_id),
            ..Attributes::new(kind)
        };
        let inherited = parent.state.lock().attributes;
        if inherited.mode & SET_GROUP_ID != 0 {
            attributes.group_id = inherited.group_id;
            attributes.mode |= if kind == FileKind::Directory { SET_GROUP_ID } else { 0 };
        }
        store_group(&mut attributes, Some(self.group_id));
        attributes
    }

    /// Returns the current attributes of inode `number`. The kernel passes `handle` only when it
    /// needs the size itself, as for `SEEK_END`.
    pub async fn get_attributes(
        &self,
        number: INodeNo,
        handle: Option<FileHandle>,
        caller: ThreadId,
    ) -> Result<FileAttr> {
        if let Some(node) = self.find_version_node(number) {
            let attributes = Box::pin(node.fetch_attributes()).await?;
            return Ok(self.convert_attributes(number, node.get_kind(), attributes));
        }
        let node = self.get_node(number)?;
        let follows_lookup =
            self.recent_paths.lock().take_lookup(caller, number) && handle.is_none();
        let epoch = self.write_back.barriers.get_epoch();
        let open_file = handle.and_then(|handle| self.open_files.get_handle(handle).ok());
        open_file.as_deref().map(OpenFile::check_pin).transpose()?;
        // The program may write at the end that `SEEK_END` has found.
        if let Some(open_file) = open_file
            && let Some(drop_flag) = open_file.find_rewrite_drop_flag()
            && open_file.can_write
            && !open_file.base.has_read_dropped_rewrite()
        {
            open_file.base.record_rewrite_read(u64::MAX, Some(drop_flag));
        }
        let fetch_snapshot = async {
            if let Some(pin) = node.get_pin() {
                return Ok(pin.get_status().into());
            }
            let file = node.file.to_cached();
            tokio::join!(biased; self.fetch_attributes(&file), self.renew_path(caller, &node, None))
                .0
        };
        let check_entry = async {
            let session = self.write_back.find_session(node.get_file_id());
            // An `fstat` after a `CREATE` of an existing file also directly follows a lookup.
            let has_locks = session.is_some_and(|it| it.inspect_state(|state| state.has_locks()));
            let is_fstat = has_locks || (!follows_lookup && node.get_pin().is_none());
            let is_linked_file = node.kind == FileKind::File && !node.state.lock().is_unlinked;
            match is_fstat && is_linked_file && handle.is_none() {
                true => Box::pin(node.refresh_entry_state()).await,
                false => Ok(()),
            }
        };
        let (snapshot, entry_result) = tokio::join!(biased; fetch_snapshot, check_entry);
        let mut snapshot: InodeAttributes = snapshot?;
        entry_result?;
        let session = self.write_back.find_session(node.get_file_id());
        let build_request = |size, version| SizeRequest {
            inode: number,
            size,
            version,
            caller,
            is_seek: handle.is_some(),
            follows_lookup,
            has_waited: false,
        };
        let mut has_waited = false;
        while let Some(session) = &session
            && session.wait_for_page_users(build_request(snapshot.size, snapshot.version)).await
        {
            has_waited = true;
            snapshot = Box::pin(self.fetch_attributes(&node.file)).await?;
        }
        // The kernel would adopt the size 0, and `sendfile` would report the end of the file.
        if snapshot.is_deleted && node.kind != FileKind::Directory {
            return Err(Errno::ESTALE.into());
        }
        let file_attr = self.build_file_attr(&node, snapshot);
        // An `open` may have pinned the inode meanwhile, and its reads end at the kernel's size.
        if let Some(pin) = node.get_pin()
            && Some(pin.get_status().version) != snapshot.version
        {
            return Ok(self.build_file_attr(&node, pin.get_status().into()));
        }
        let base_version = session.as_ref().map_or(Version(0), |it| it.get_base().version);
        let shown_size = ShownSize::new(&snapshot, base_version, epoch);
        if node.kind == FileKind::File && handle.is_none() {
            self.recent_paths.lock().record_status((caller, number), shown_size, follows_lookup);
        }
        if let Some(session) = session {
            let had_pages = session.has_pages(number);
            let size = file_attr.size;
            let is_sparse_status = !follows_lookup && file_attr.blocks < size / 512;
            let own_handles = session.inspect_state(|it| it.list_thread_handles(number, caller));
            let handles = session.inspect_state(|it| it.list_outdated_handles());
            for open_file in handles.iter().flat_map(|it| self.open_files.get_handle(*it)) {
                // An `fstat` names no descriptor.
                let is_same_inode = open_file.node.number == number;
                let is_own = handle == Some(open_file.handle)
                    || session.inspect_state(|state| state.is_opened_by(open_file.handle, caller))
                    || (is_same_inode
                        && !follows_lookup
                        && self.list_access_modes(&node).len() == 1);
                if is_own || is_same_inode {
                    open_file.observe_status(caller, snapshot.version, is_own);
                }
            }
            for open_file in own_handles.iter().flat_map(|it| self.open_files.get_handle(*it)) {
                if is_sparse_status
                    && let Some(view) = node.file.get_newest_view()
                    && Some(view.get_status().version) == snapshot.version
                {
                    open_file.passes.record_sparse_status(view, epoch);
                }
            }
            let request = SizeRequest { has_waited, ..build_request(size, snapshot.version) };
            let may_resize =
                request.is_seek || had_pages || self.find_pass_size(&node) <= Some(size);
            Box::pin(session.prepare_size_reply(&node, request, may_resize)).await?;
            session.record_known_size(request, handle);
            session.record_shown_size(request);
            for open_file in self.list_status_users(&node, request, handle) {
                open_file.record_shown_size(shown_size, !follows_lookup);
            }
            if !(request.is_seek || had_pages) {
                self.protect_pass_size(&node, size)?;
            }
        } else {
            let reply = (file_attr.size, !follows_lookup);
            Box::pin(node.prepare_reply(&*self.kernel, reply, MAX_PROBE_WAIT)).await?;
        }
        Ok(file_attr)
    }

    /// Follows the `open` of `handle` by `caller`, which may rely on the size of an `O_PATH` descriptor.
    pub(crate) fn inherit_shown_size(&self, handle: FileHandle, caller: ThreadId) {
        let Ok(open_file) = self.open_files.get_handle(handle) else { return };
        let sizes = self.recent_paths.lock().take_reopened_sizes(caller, open_file.node.number);
        sizes.into_iter().for_each(|size| open_file.record_reopened_size(size));
    }

    /// Returns the readable descriptors of `node` whose user gets the reply to `request`. An `fstat` names
    /// no `handle`, so those are the descriptors of its process, or else the only one.
    fn list_status_users(
        &self,
        node: &Node,
        SizeRequest { caller, follows_lookup, .. }: SizeRequest,
        handle: Option<FileHandle>,
    ) -> Vec<Arc<OpenFile>> {
        let modes = self.list_access_modes(node);
        let pid = LazyCell::new(|| self.kernel.get_process_id(caller).pid);
        let is_user = |it: &Arc<OpenFile>| match handle {
            Some(handle) => it.handle == handle,
            None => (modes.len() == 1 && !follows_lookup) || it.base.process.pid == *pid,
        };
        let readers = modes.iter().filter(|(_, can_read, _)| *can_read);
        readers.flat_map(|it| self.open_files.get_handle(it.0)).filter(is_user).collect()
    }

    fn build_attribute_change(&self, request: &SetAttr) -> AttributeChange {
        let now = SystemTime::now();
        let resolve_time = |time| match time {
            TimeOrNow::SpecificTime(time) => time,
            TimeOrNow::Now => now,
        };
        AttributeChange {
            // Linux adds a mode to a truncation only to clear the set-ID bits.
            mode: request.mode.map(|mode| mode.bits()).filter(|_| request.size.is_none()),
            drops_privileges: request.mode.is_some() && request.size.is_some(),
            own_group_id: request.uid.or(request.gid).map(|_| self.group_id),
            user_id: request.uid.map(|id| to_stored_id(id, self.user_id)),
            group_id: request.gid.map(|id| to_stored_id(id, self.group_id)),
            access_time: request.atime.map(resolve_time),
            modification_time: request.mtime.map(resolve_time).map(TimeChange::Explicit),
            change_time: Some(now),
            ..AttributeChange::default()
        }
    }

    /// Precedes an unbuffered change of the attributes of `node` by `caller`. It fails if a lock that may protect
    /// them is lost. Returns the change's expiry.
    pub(super) async fn check_attribute_locks(
        &self,
        node: &Node,
        caller: ThreadId,
    ) -> Result<Option<Expiry>> {
        let session = self.write_back.find_session(node.get_file_id());
        if session.is_some_and(|it| it.inspect_state(|state| state.is_exempt_from_locks())) {
            return Ok(None);
        }
        let location = node.get_location();
        let files = [(&*location.path, Some(node.get_file_id()))];
        self.write_back.check_lost_locks(self.kernel.get_process_id(caller), &files).await
    }

    /// Like [`Self::set_attributes_as_user`], for root.
    pub async fn set_attributes(
        &self,
        number: INodeNo,
        request: SetAttr,
        handle: Option<FileHandle>,
        caller: ThreadId,
    ) -> Result<FileAttr> {
        self.set_attributes_as_user(number, request, handle, (caller, ROOT_USER_ID)).await
    }

    /// Applies `request` of `user_id`. If the caller has the file open for writing, a change of the size or
    /// the times is buffered with the writes.
    pub async fn set_attributes_as_user(
        &self,
        number: INodeNo,
        request: SetAttr,
        handle: Option<FileHandle>,
        (caller, user_id): (ThreadId, u32),
    ) -> Result<FileAttr> {
        let (node, mut change) = (self.get_node(number)?, self.build_attribute_change(&request));
        if !node.is_writable() {
            return Err(Errno::EACCES.into());
        }
        if request.size.is_none() {
            change.required_user_id =
                Box::pin(self.check_permission(&node, user_id, &request)).await?;
        } else {
            // Linux has decided by its cached mode.
            change.drops_privileges |= user_id != ROOT_USER_ID;
        }
        let session = self.write_back.find_session(node.get_file_id());
        // The write-back of an earlier store would replace the time. During a truncation it would block.
        if let Some(session) = &session
            && request.mtime.is_some()
            && request.size.is_none()
        {
            Box::pin(session.write_back_mappings()).await;
        }
        let session = match (request.size.map(check_file_size).transpose()?, handle, session) {
            (Some(size), Some(handle), _) => {
                Some(self.open_files.get_handle(handle)?.truncate_file(caller, size, change).await?)
            }
            (Some(size), None, _) => Some(self.truncate_path(&node, caller, size, change).await?),
            (None, _, Some(session)) => match session.find_writer(caller).await? {
                Some(handle) if !change.changes_permissions() => {
                    session.apply_change((handle, caller), Change::Attributes(change)).await?;
                    Some(session)
                }
                _ => {
                    let expiry = Box::pin(self.check_attribute_locks(&node, caller)).await?;
                    session.commit_attributes(&node.file, change, expiry).await.map(|()| None)?
                }
            },
            (None, _, None) => {
                let expiry = Box::pin(self.check_attribute_locks(&node, caller)).await?;
                change.commit_alone(&self.directories, &node.file, expiry).await.map(|()| None)?
            }
        };
        let mut attributes = node.state.lock().attributes;
        change.update_attributes(&mut attributes, SystemTime::UNIX_EPOCH);
        let snapshot = match session {
            Some(session) => session.build_attributes(attributes),
            None => self.fetch_attributes(&node.file).await?,
        };
        let session = self.write_back.find_session(node.get_file_id());
        let size = session.map_or(snapshot.size, |it| it.get_kernel_size(number, snapshot.size));
        // The kernel adopts any size in this reply, and truncates the page cache in the caller's thread.
        let kept_size =
            node.state.lock().kernel_size.find_exact_size().filter(|_| request.size.is_none());
        let size = kept_size.unwrap_or(size);
        node.set_kernel_size(size);
        node.state.lock().adopted_attributes = Some(snapshot.attributes);
        node.state.lock().shown_owner_ids.clear();
        Ok(self.build_file_attr(&node, InodeAttributes { size, ..snapshot }))
    }

    /// Serves a `truncate` by path, which is durable when it returns.
    async fn truncate_path(
        &self,
        node: &Arc<Node>,
        caller: ThreadId,
        size: u64,
        change: AttributeChange,
    ) -> Result<Arc<Session>> {
        let open_file =
            self.register_open_file(node.clone(), OpenAccMode::O_WRONLY, caller, None).await?;
        let truncate = async {
            self.check_unpinned(node)?;
            open_file.apply_change(caller, Change::Claim(None)).await?;
            let session = open_file.truncate_file(caller, size, change).await?;
            session.flush_changes(FlushScope::All).await.map(|()| session)
        };
        let result = truncate.await;
        self.release_file(open_file.handle).await;
        result
    }
}

impl OpenFile {
    async fn truncate_file(
        &self,
        caller: ThreadId,
        size: u64,
        change: AttributeChange,
    ) -> Result<Arc<Session>> {
        if size > 0 {
            self.check_edit().await?;
        }
        let (old_size, has_locks) =
            (self.session.get_size(), self.session.inspect_state(|state| state.has_locks()));
        self.begin_save(caller, 0..0, self.base.classify_resize(old_size, size, has_locks)).await?;
        let result = self.apply_change(caller, Change::Truncate(size)).await;
        self.session.set_write_failure(self.handle, false);
        result?;
        self.apply_change(caller, Change::Attributes(change)).await.map(|()| self.session.clone())
    }
}
