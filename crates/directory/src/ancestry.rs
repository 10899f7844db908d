//! Finds a directory's ancestors and descendants, so that no rename creates a cycle.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use truckee_client::FileId;

use crate::{Directory, Entry, Error, FileKind, Result};

/// The most ancestors of a directory that is the destination of a directory rename.
pub(crate) const MAX_PATH_DEPTH: usize = 4096;

/// How the recorded path from the root to a directory compares with the grid.
enum PathState {
    Owned,
    ThroughLink,
    Stale,
    ThroughMovedDirectory,
    /// This entry of this ancestor has a marker.
    Blocked(Directory, Vec<u8>),
}

impl Directory {
    /// Fails if `destination` is inside the directory of `entry`, which is marked. Returns `false` if
    /// the move must start again.
    ///
    /// Each rename marks its source before it checks its destination's path. So of several renames
    /// that would form a cycle, the last to set its marker finds another's marker or a stale path.
    pub(crate) async fn check_for_cycle(&self, entry: &Entry, destination: &Self) -> Result<bool> {
        // A link may point at its own ancestor, and only ownership has to form a tree.
        let moved_id = entry.is_owner.then_some(entry.file_id);
        let is_path_owned = match destination.verify_path(moved_id, (self, &entry.name)).await? {
            PathState::ThroughMovedDirectory => return Err(Error::IntoOwnSubtree),
            PathState::Stale => return Err(Error::StalePath),
            PathState::Blocked(parent, name) => {
                parent.settle_move(&name, &parent.get_root()).await?;
                return Ok(false);
            }
            state => matches!(state, PathState::Owned),
        };
        let is_proven = !entry.is_owner
            || (is_path_owned
                && Arc::ptr_eq(&self.root, &destination.root)
                && matches!(self.verify_path(None, (self, &entry.name)).await?, PathState::Owned));
        // A link or a second root may lead into the subtree without passing its top.
        if !is_proven && self.list_subtree(entry).await?.0.contains(&destination.get_file_id()) {
            return Err(Error::IntoOwnSubtree);
        }
        Ok(true)
    }

    /// Checks each entry from this directory up to its root against the moved directory and the
    /// `source` entry.
    async fn verify_path(
        &self,
        moved_id: Option<FileId>,
        source: (&Self, &[u8]),
    ) -> Result<PathState> {
        let (mut directory, mut state) = (self.clone(), PathState::Owned);
        for _ in 0..MAX_PATH_DEPTH {
            let file_id = directory.get_file_id();
            if Some(file_id) == moved_id {
                return Ok(PathState::ThroughMovedDirectory);
            }
            if file_id == self.root.get_file_id() {
                return Ok(state);
            }
            let Some(location) = directory.shared.location.lock().clone() else { break };
            directory = self.with_shared(location.parent);
            if (directory.get_file_id(), &location.name[..]) == (source.0.get_file_id(), source.1) {
                return Ok(PathState::ThroughMovedDirectory);
            }
            match directory.find_entry(&location.name).await? {
                Some(entry) if entry.file_id != file_id => break,
                Some(entry) if entry.stored.marker.is_some() => {
                    return Ok(PathState::Blocked(directory, location.name));
                }
                Some(entry) if !entry.is_owner => state = PathState::ThroughLink,
                Some(_) => {}
                None => break,
            }
        }
        Ok(PathState::Stale)
    }

    /// Opens the directory of `entry` and all that it owns, parents first, with their identifiers.
    pub(crate) async fn list_subtree(
        &self,
        entry: &Entry,
    ) -> Result<(BTreeSet<FileId>, Vec<Self>)> {
        let mut file_ids = BTreeSet::from([entry.file_id]);
        let mut directories = vec![self.open_directory(entry).await?];
        let mut index = 0;
        while let Some(directory) = directories.get(index).cloned() {
            let mut entries = directory.stream_entries();
            while let Some(entry) = match entries.try_next().await {
                Err(error) if error.is_deleted() => None,
                result => result?,
            } {
                let is_owned_directory = entry.kind == FileKind::Directory && entry.stored.is_owner;
                if is_owned_directory && file_ids.insert(entry.file_id) {
                    directories.push(directory.open_directory(&entry).await?);
                }
            }
            index += 1;
        }
        Ok((file_ids, directories))
    }
}
