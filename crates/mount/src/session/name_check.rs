//! Refuses writes to a file that another client's save has moved to a backup name.

use std::sync::Arc;

use fuser::Errno;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio_util::sync::{CancellationToken, DropGuard};
use truckee_client::{Edit, Error, File, FileStatus, WriteReceipt};
use truckee_directory::{RenameId, find_rename_id};

use super::write_back::WriteBack;
use crate::errno::Result;
use crate::inode::{EntryKey, Node};

/// The entries that this mount is renaming, replacing or removing. A lookup can see such a change
/// before its node does.
#[derive(Default)]
pub(crate) struct EntryChanges(Mutex<Vec<(EntryKey, CancellationToken)>>);

impl EntryChanges {
    /// Registers a change of `key` until the result is dropped. It must wait for no session meanwhile.
    pub(crate) fn begin_change(&self, key: EntryKey) -> DropGuard {
        let (changes, end) = (&mut *self.0.lock(), CancellationToken::new());
        changes.retain(|(_, end)| !end.is_cancelled());
        changes.push((key, end.clone()));
        end.drop_guard()
    }

    /// Waits for the changes of `key` that have begun.
    pub(crate) fn wait_for_changes(&self, key: &EntryKey) -> impl Future + use<> {
        let changes = self.0.lock();
        let matches = changes.iter().filter(|(other_key, _)| other_key == key);
        join_all(matches.map(|(_, end)| end.clone().cancelled_owned()))
    }
}

/// Returns whether `suffix` is a number or a date after a separator, as in `log.1` and `log-20270108`.
pub(crate) fn is_rotation_suffix(suffix: &[u8]) -> bool {
    let is_separator = |byte: &u8| b".-_".contains(byte);
    // A temporary backup may be named by a process ID, which has up to 7 digits.
    !(3..=7).contains(&suffix.iter().filter(|byte| byte.is_ascii_digit()).count())
        && suffix.first().is_some_and(is_separator)
        && suffix.last().is_some_and(u8::is_ascii_digit)
        && suffix.iter().all(|byte| byte.is_ascii_digit() || is_separator(byte))
}

impl Node {
    /// Returns whether the file has the name under which this mount knows it, or was unlinked by this
    /// mount. It first decides any transaction on that name.
    async fn has_name(&self, changes: &EntryChanges) -> truckee_directory::Result<bool> {
        loop {
            let location = self.get_location();
            let Some(directory) =
                location.directory.as_ref().filter(|_| !self.state.lock().is_unlinked)
            else {
                return Ok(true);
            };
            let entry = Box::pin(directory.find_settled_entry(&location.entry.1)).await?;
            if entry.is_some_and(|entry| entry.file_id == self.get_file_id()) {
                return Ok(true);
            }
            // This mount may have renamed or unlinked the file during the lookup.
            changes.wait_for_changes(&location.entry).await;
            if self.get_location().entry == location.entry && !self.state.lock().is_unlinked {
                return Ok(false);
            }
        }
    }

    /// Returns whether the file has the name of a rotated log.
    async fn is_rotated(&self) -> truckee_directory::Result<bool> {
        let location = self.get_location();
        let (Some(directory), name) = (&location.directory, &location.entry.1) else {
            return Ok(false);
        };
        let (entries, _) = Box::pin(directory.list_extensions(name, None)).await?;
        Ok(entries.iter().any(|entry| {
            entry.file_id == self.get_file_id() && is_rotation_suffix(&entry.name[name.len()..])
        }))
    }

    /// Returns whether a write may follow the backup rename `id`. It looks up the name once for each, but
    /// for every append to a rotated log, which may have been removed since.
    async fn may_write_after(
        &self,
        changes: &EntryChanges,
        id: RenameId,
        is_append: bool,
    ) -> truckee_directory::Result<bool> {
        if self.state.lock().checked_rename_id == Some(id) {
            return Ok(true);
        }
        if self.has_name(changes).await? {
            self.state.lock().checked_rename_id = Some(id);
        } else if !(is_append && self.is_rotated().await?) {
            let path = &self.get_location().path;
            tracing::warn!("conflict: another client has renamed {path} in a save");
            return Ok(false);
        }
        Ok(true)
    }

    /// Fails with `ESTALE` if another client's save has moved the file to a backup name by the version
    /// of `status`.
    pub(crate) async fn check_name(
        &self,
        changes: &EntryChanges,
        status: &FileStatus,
        is_append: bool,
    ) -> Result<()> {
        match find_rename_id(status) {
            Some(id) if !self.may_write_after(changes, id, is_append).await? => {
                Err(Errno::ESTALE.into())
            }
            _ => Ok(()),
        }
    }
}

/// Commits `edit`, which was written through `nodes`. It fails with [`Error::Replaced`] if another
/// client's save has taken the name of any of them. Each backup rename costs one lookup for each node.
pub(crate) async fn commit_through_nodes(
    write_back: &WriteBack,
    file: &File,
    (edit, is_append): (Edit, bool),
    nodes: &[Arc<Node>],
) -> Result<WriteReceipt, Error> {
    let ids = nodes.iter().map(|node| node.state.lock().checked_rename_id);
    let checked_id = ids.reduce(|first, second| first.filter(|_| first == second)).flatten();
    let have_names = |id| async move {
        for node in nodes {
            if !node.may_write_after(&write_back.entry_changes, id, is_append).await? {
                return Ok(false);
            }
        }
        Ok(true)
    };
    write_back.directories.commit_edit_if_named(file, edit, checked_id, have_names).await
}
