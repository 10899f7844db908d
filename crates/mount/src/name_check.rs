//! Refuses writes to a file that another client's save has moved to a backup name.

use std::sync::Arc;

use fuser::Errno;
use truckee_client::{Edit, Error, File, FileStatus, WriteReceipt};
use truckee_directory::{Directories, is_rename_source};

use crate::errno::Result;
use crate::nodes::Node;

impl Node {
    /// Returns whether the file has the name under which this mount knows it, or was unlinked by this
    /// mount. It first decides any transaction on that name.
    async fn has_name(&self) -> truckee_directory::Result<bool> {
        loop {
            let location = self.get_location();
            let Some(directory) = location.directory.filter(|_| !self.state.lock().is_unlinked)
            else {
                return Ok(true);
            };
            let entry = Box::pin(directory.find_settled_entry(&location.entry.1)).await?;
            if entry.is_some_and(|entry| entry.file_id == self.get_file_id()) {
                return Ok(true);
            }
            // This mount may have renamed or unlinked the file during the lookup.
            let state = self.state.lock();
            if !state.is_unlinked && state.location.entry == location.entry {
                tracing::warn!("conflict: another client has renamed {} in a save", location.path);
                return Ok(false);
            }
        }
    }

    /// Fails with `ESTALE` if another client's save has moved the file to a backup name by the version
    /// of `status`.
    pub(crate) async fn check_name(&self, status: &FileStatus) -> Result<()> {
        if is_rename_source(status) && !self.has_name().await? {
            return Err(Errno::ESTALE.into());
        }
        Ok(())
    }
}

/// Commits `edit`, which was written through `nodes`. It fails with [`Error::Replaced`] if another
/// client's save has taken the name of any of them. Each backup rename costs one lookup for each node.
pub(crate) async fn commit_through_nodes(
    directories: &Directories,
    file: &File,
    edit: Edit,
    nodes: &[Arc<Node>],
) -> Result<WriteReceipt, Error> {
    let ids = nodes.iter().map(|node| node.state.lock().checked_rename_id);
    let checked_id = ids.reduce(|first, second| first.filter(|_| first == second)).flatten();
    let have_names = |id| async move {
        for node in nodes {
            if node.state.lock().checked_rename_id != Some(id) && !node.has_name().await? {
                return Ok(false);
            }
            node.state.lock().checked_rename_id = Some(id);
        }
        Ok(true)
    };
    directories.commit_edit_if_named(file, edit, checked_id, have_names).await
}
