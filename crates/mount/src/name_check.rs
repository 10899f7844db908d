//! Refuses writes to, and stale saves of, a file that another client's save has moved to a backup name.

use std::sync::Arc;

use fuser::Errno;
use truckee_client::{Edit, Error, File, FileStatus, WriteReceipt};
use truckee_directory::{Directories, FileKind, RenameId, find_rename_id};

use crate::base_versions::SaveBase;
use crate::errno::Result;
use crate::namespace::Creation;
use crate::nodes::Node;
use crate::volume::Volume;

/// The entries after a missing name that are searched for its backup.
const MAX_BACKUP_CANDIDATE_COUNT: usize = 64;

impl Volume {
    /// Fails with `ESTALE` if `creation` is a stale save of a file that is missing during a backup save.
    pub(crate) async fn check_creating_save(&self, creation: &Creation) -> Result<()> {
        let (parent, name) = (self.get_node(creation.parent)?, &creation.name);
        let location = parent.locate_child(name);
        match self.find_save_base(&location, self.kernel.get_process_id(creation.caller)) {
            Some(base) if self.is_superseded_by_backup(&parent, name, &base).await? => {
                Err(base.refuse_save(&self.write_back.bases, &location.path, "nothing was written"))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the missing entry `name` of `parent` has a backup, so that a save may be between
    /// its two renames, and `save_base` is stale. A file that was only removed can be saved again.
    pub(crate) async fn is_superseded_by_backup(
        &self,
        parent: &Node,
        name: &[u8],
        save_base: &SaveBase,
    ) -> Result<bool> {
        let location = parent.locate_child(name);
        if self.write_back.bases.lock().is_removed_locally(&location.entry, save_base) {
            return Ok(false);
        }
        let directory = parent.get_directory()?;
        for entry in directory.list_entries(name, MAX_BACKUP_CANDIDATE_COUNT).await? {
            if entry.kind != FileKind::File || !entry.name.starts_with(name) {
                continue;
            }
            let status: truckee_directory::Result<_> =
                async { Ok(directory.open_file(&entry).await?.get_status().await?) }.await;
            match status {
                Ok(status) if find_rename_id(&status).is_some() => {
                    return self.is_base_stale(save_base).await;
                }
                Err(error) if !error.is_deleted() => return Err(error.into()),
                _ => {}
            }
        }
        Ok(false)
    }

    /// Returns whether the file of `save_base` may have been written or replaced.
    async fn is_base_stale(&self, save_base: &SaveBase) -> Result<bool> {
        let (file_id, content_id) = save_base.get_contents();
        let capability = self.write_back.bases.lock().capabilities.peek(&file_id).cloned();
        let Some(capability) = capability else { return Ok(true) };
        let comparison = async {
            let file = self.directories.get_client().open_file(&capability).await?;
            let status = file.get_status().await?;
            self.directories.check_writable(&file, &status).await?;
            Ok(status.content_id != content_id)
        };
        match comparison.await {
            Err(Error::Replaced | Error::Deleted) => Ok(true),
            result => Ok(result?),
        }
    }
}

impl Node {
    /// Returns whether the file has the name under which this mount knows it, or was unlinked by this
    /// mount. It first decides any transaction on that name.
    async fn has_name(&self) -> truckee_directory::Result<bool> {
        loop {
            let location = self.get_location();
            let Some(directory) =
                location.directory.as_ref().filter(|_| !self.state.lock().is_unlinked)
            else {
                return Ok(true);
            };
            let entry = Box::pin(directory.find_settled_entry(&location.entry.1)).await?;
            if entry.is_some_and(|entry| entry.file_id == self.get_file_id())
                || self.state.lock().is_unlinked
            {
                return Ok(true);
            }
            // This mount may have renamed the file during the lookup.
            if self.get_location().entry == location.entry {
                tracing::warn!("conflict: another client has renamed {} in a save", location.path);
                return Ok(false);
            }
        }
    }

    /// Like [`Self::has_name`], with one lookup for each backup rename `id`.
    async fn has_name_after(&self, id: RenameId) -> truckee_directory::Result<bool> {
        if self.state.lock().checked_rename_id != Some(id) && !self.has_name().await? {
            return Ok(false);
        }
        self.state.lock().checked_rename_id = Some(id);
        Ok(true)
    }

    /// Fails with `ESTALE` if another client's save has moved the file to a backup name by the version
    /// of `status`.
    pub(crate) async fn check_name(&self, status: &FileStatus) -> Result<()> {
        match find_rename_id(status) {
            Some(id) if !self.has_name_after(id).await? => Err(Errno::ESTALE.into()),
            _ => Ok(()),
        }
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
            if !node.has_name_after(id).await? {
                return Ok(false);
            }
        }
        Ok(true)
    };
    directories.commit_edit_if_named(file, edit, checked_id, have_names).await
}
