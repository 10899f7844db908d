//! `stat`, `chmod`, `chown`, `utimens` and `truncate`.

use std::time::SystemTime;

use fuser::{Errno, FileAttr, FileHandle, FileType, INodeNo, Owner, SetAttr, TimeOrNow};
use truckee_client::{Edit, File, FileStatus, MAX_FILE_BYTES, Version};
use truckee_directory::{Attributes, FileKind};

use crate::errno::Result;
use crate::nodes::Node;
use crate::volume::Volume;

/// `st_blksize`, by which programs size their buffers. Each read request costs a round trip.
const PREFERRED_IO_BYTES: u32 = 1 << 20;
const SET_USER_ID: u16 = 0o4000;
const SET_GROUP_ID: u16 = 0o2000;
const GROUP_EXECUTE: u16 = 0o010;

/// A file's size and attributes, as programs on this mount see them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Snapshot {
    /// It is `None` if the snapshot includes buffered changes.
    pub(crate) version: Option<Version>,
    pub(crate) size: u64,
    pub(crate) attributes: Attributes,
}

impl From<&FileStatus> for Snapshot {
    fn from(status: &FileStatus) -> Self {
        let attributes = Attributes::from_metadata(&status.metadata);
        Self { version: Some(status.version), size: status.size, attributes }
    }
}

impl From<(u64, Attributes)> for Snapshot {
    fn from((size, attributes): (u64, Attributes)) -> Self {
        Self { version: None, size, attributes }
    }
}

pub(crate) fn to_file_type(kind: FileKind) -> FileType {
    match kind {
        FileKind::File => FileType::RegularFile,
        FileKind::Directory => FileType::Directory,
        FileKind::Symlink => FileType::Symlink,
    }
}

/// Clears the bits that a write by an unprivileged user clears.
pub(crate) fn drop_privileges(attributes: &mut Attributes) {
    let group_bit = if attributes.mode & GROUP_EXECUTE == 0 { 0 } else { SET_GROUP_ID };
    attributes.mode &= !(SET_USER_ID | group_bit);
}

pub(crate) fn check_file_size(size: u64) -> Result<u64> {
    if size > MAX_FILE_BYTES { Err(Errno::EFBIG.into()) } else { Ok(size) }
}

/// The mounting user's own identifier is not stored, since it differs between machines.
fn to_stored_id(id: u32, own_id: u32) -> Option<u32> {
    (id != own_id).then_some(id)
}

impl Volume {
    /// Returns the latest state of `file`, with this mount's buffered changes.
    pub(crate) async fn fetch_snapshot(&self, file: &File) -> truckee_client::Result<Snapshot> {
        match self.write_back.find_session(file.get_capability().get_file_id()) {
            Some(session) if session.has_visible_changes() => {
                Ok(session.get_buffered_state().into())
            }
            _ => match file.get_status().await {
                // A link to a deleted file must stay visible, so that it can be removed.
                Err(truckee_client::Error::Deleted) => Ok(Snapshot::default()),
                result => Ok(Snapshot::from(&result?)),
            },
        }
    }

    pub(crate) fn build_file_attr(&self, node: &Node, snapshot: Snapshot) -> FileAttr {
        let (Snapshot { version, size, attributes }, mut state) = (snapshot, node.state.lock());
        (state.attributes, state.version) = (attributes, version.and(version.max(state.version)));
        let file_attr = FileAttr {
            ino: node.number,
            size,
            blocks: size.div_ceil(512),
            atime: attributes.access_time,
            mtime: attributes.modification_time,
            ctime: attributes.change_time,
            crtime: attributes.change_time,
            kind: to_file_type(node.kind),
            perm: attributes.mode,
            nlink: u32::from(!state.is_unlinked),
            uid: attributes.user_id.unwrap_or(self.user_id),
            gid: attributes.group_id.unwrap_or(self.group_id),
            rdev: 0,
            blksize: PREFERRED_IO_BYTES,
            flags: 0,
        };
        node.present_attributes(&state, file_attr)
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
        attributes
    }

    /// Returns the current attributes of inode `number`.
    pub async fn get_attributes(&self, number: INodeNo) -> Result<FileAttr> {
        let node = self.get_node(number)?;
        if let Some(file_attr) = node.find_recent_attributes() {
            return Ok(file_attr);
        }
        let snapshot = match node.get_pin() {
            Some(pin) => pin.get_status().into(),
            None => self.fetch_snapshot(&node.file).await?,
        };
        Ok(self.build_file_attr(&node, snapshot))
    }

    /// Applies `request`. While the file is open for writing, it is buffered with the writes.
    pub async fn set_attributes(
        &self,
        number: INodeNo,
        request: SetAttr,
        handle: Option<FileHandle>,
    ) -> Result<FileAttr> {
        let (node, user_id, group_id) = (self.get_node(number)?, self.user_id, self.group_id);
        let update_attributes = move |attributes: &mut Attributes| {
            let now = SystemTime::now();
            let resolve_time = |time| match time {
                TimeOrNow::SpecificTime(time) => time,
                TimeOrNow::Now => now,
            };
            let modification_time = request.mtime.map(resolve_time).or(request.size.map(|_| now));
            *attributes = Attributes {
                kind: attributes.kind,
                mode: request.mode.map_or(attributes.mode, |mode| mode.bits()),
                user_id: request.uid.map_or(attributes.user_id, |id| to_stored_id(id, user_id)),
                group_id: request.gid.map_or(attributes.group_id, |id| to_stored_id(id, group_id)),
                access_time: request.atime.map_or(attributes.access_time, resolve_time),
                modification_time: modification_time.unwrap_or(attributes.modification_time),
                change_time: now,
            };
        };
        if node.kind == FileKind::Directory {
            let edit =
                Attributes::update_in_edit(Edit::new().retry_on_conflict(), update_attributes);
            node.file.commit(edit).await?;
            return self.get_attributes(number).await;
        }
        let size = request.size.map(check_file_size).transpose()?;
        let open_file = handle.map(|handle| self.open_files.get_handle(handle)).transpose()?;
        let session = match open_file.as_ref().and_then(|open_file| open_file.session.clone()) {
            Some(session) => session,
            None => self.join_session(&node).await?,
        };
        if let (Some(open_file), Some(0)) = (open_file, size) {
            open_file.base.check_rewrite(session.get_base_content_id())?;
        }
        let result = session.apply_change(0, |changes, attributes| {
            size.inspect(|size| changes.set_size(*size));
            update_attributes(attributes);
            Ok(())
        });
        result.await?;
        if !session.has_writers() {
            session.flush_changes().await?;
        }
        Ok(self.build_file_attr(&node, session.get_buffered_state().into()))
    }
}
