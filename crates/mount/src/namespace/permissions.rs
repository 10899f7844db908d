//! The checks of permissions that Linux makes with outdated attributes, or leaves to the mount.

use fuser::{Errno, FileHandle, INodeNo, SetAttr, TimeOrNow};
use truckee_directory::Attributes;

use crate::errno::Result;
use crate::inode::{Node, get_permissions};
use crate::kernel::ThreadId;
use crate::session::Change;
use crate::volume::Volume;
use crate::write::attribute_change::{AttributeChange, SET_GROUP_ID, SET_USER_ID};

pub(super) const ROOT_USER_ID: u32 = 0;
const SET_ID_BITS: u16 = SET_USER_ID | SET_GROUP_ID;

/// Returns whether only an owner may make `request`, of a file with `current_mode`.
fn needs_owner(request: &SetAttr, current_mode: u16) -> bool {
    // Linux clears set-ID bits for any writer.
    let drops_privileges =
        |mode: u16| mode != current_mode && mode | (current_mode & SET_ID_BITS) == current_mode;
    request.mode.is_some_and(|mode| !drops_privileges(mode.bits()))
        || request.uid.or(request.gid).is_some()
        || [request.atime, request.mtime].iter().flatten().any(|time| *time != TimeOrNow::Now)
}

impl Volume {
    /// Precedes `request` of `user_id`, which Linux has permitted by the attributes that it has cached. If it
    /// may have done so because `user_id` is the owner, returns the stored owner that the commit requires.
    ///
    /// The mount does not know a caller's capabilities, so it refuses only what cached attributes explain.
    pub(super) async fn check_permission(
        &self,
        node: &Node,
        user_id: u32,
        request: &SetAttr,
    ) -> Result<Option<Option<u32>>> {
        let was_owner = node.state.lock().shown_owner_ids.contains(&user_id);
        let pin = node.get_pin();
        if user_id == ROOT_USER_ID
            || !self.options.allows_other_users
            || !(pin.is_some() || (was_owner && needs_owner(request, 0)))
        {
            return Ok(None);
        }
        let current = self.fetch_attributes(&node.file).await?.attributes;
        if current.user_id.unwrap_or(self.user_id) == user_id {
            return Ok(Some(current.user_id));
        }
        let pinned = pin.map(|pin| Attributes::from_metadata(&pin.get_status().metadata));
        if was_owner && needs_owner(request, current.mode) {
            Err(Errno::EPERM.into())
        } else if pinned.is_some_and(|it| get_permissions(it) != get_permissions(current)) {
            Err(Errno::EACCES.into())
        } else {
            Ok(None)
        }
    }

    /// Precedes a change by `user_id` of an extended attribute of inode `number`.
    pub async fn check_write_permission(&self, number: INodeNo, user_id: u32) -> Result<()> {
        let node = self.get_node(number)?;
        self.check_permission(&node, user_id, &SetAttr::default()).await.map(drop)
    }

    /// Follows a `fallocate` of `handle` by `user_id`. Linux clears only the set-ID bits that it has cached.
    pub async fn finish_allocation(
        &self,
        handle: FileHandle,
        (caller, user_id): (ThreadId, u32),
    ) -> Result<()> {
        if user_id == ROOT_USER_ID {
            return Ok(());
        }
        let change = Change::Attributes(AttributeChange::from_write(true));
        Box::pin(self.open_files.get_handle(handle)?.apply_change(caller, change)).await
    }

    /// Follows the `O_TRUNC` of `handle` by `user_id`, after which Linux does not clear the set-ID bits.
    pub async fn drop_privileges(&self, handle: FileHandle, (caller, user_id): (ThreadId, u32)) {
        if let Ok(open_file) = self.open_files.get_handle(handle)
            && user_id != ROOT_USER_ID
            && open_file.node.state.lock().attributes.mode & SET_ID_BITS != 0
        {
            // After a failure the descriptor commits nothing.
            let change = Change::Attributes(AttributeChange::from_write(true));
            _ = Box::pin(open_file.apply_change(caller, change)).await;
        }
    }
}
