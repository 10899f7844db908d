//! Checks that moving a directory creates no cycle.
//!
//! A move checks after it has written its intents, and decides every other transaction that it
//! meets. So of several moves that would form a cycle, the last to write its intents sees the others.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use truckee_client::FileId;

use crate::decision::TransactionId;
use crate::entry::{KeySpace, StoredEntry};
use crate::tree::{Tree, TreeResult};
use crate::{Directory, Entry, Error, FileKind, Result};

/// The most ancestors of a directory that is the destination of a directory rename.
pub(crate) const MAX_PATH_DEPTH: usize = 4096;

/// How the recorded path from the root to a directory compares with the grid.
#[derive(PartialEq, Eq)]
enum PathState {
    Owned,
    ThroughLink,
    Stale,
    ThroughMovedDirectory,
}

/// The move of the subdirectory `entry` from `parent` to another directory.
pub(crate) struct DirectoryMove {
    pub(crate) parent: Directory,
    pub(crate) entry: Entry,
    pub(crate) destination: Directory,
}

impl Tree<'_> {
    /// Notes that `entry` was renamed or restored to here, so a concurrent search may have missed it.
    pub(crate) fn record_arrival(&mut self, entry: &StoredEntry, id: u128) -> TreeResult<()> {
        if entry.kind != FileKind::Directory || !entry.is_owner {
            return Ok(());
        }
        self.put_value(&KeySpace::LastArrival.build_key(&[]), id.to_le_bytes().to_vec())
    }

    fn get_last_arrival(&self) -> TreeResult<Option<Bytes>> {
        self.get_value(&KeySpace::LastArrival.build_key(&[]))
    }
}

impl DirectoryMove {
    /// Fails if the destination is inside the moved directory. Returns `false` if the transaction
    /// `id` must start again.
    pub(crate) async fn check_for_cycle(&self, id: TransactionId) -> Result<bool> {
        // A link may point at its own ancestor, and only ownership has to form a tree.
        let moved_id = self.entry.is_owner.then_some(self.entry.file_id);
        let is_path_owned = match self.verify_path(&self.destination, moved_id, id).await? {
            PathState::ThroughMovedDirectory => return Err(Error::IntoOwnSubtree),
            state => state == PathState::Owned,
        };
        let is_proven = !self.entry.is_owner
            || (is_path_owned
                && Arc::ptr_eq(&self.parent.root, &self.destination.root)
                && self.verify_path(&self.parent, None, id).await? == PathState::Owned);
        // A link, a second root or a stale path may lead into the subtree without passing its top.
        Ok(is_proven || self.search_subtree(id).await?)
    }

    /// Checks each entry from `start` up to its root against the moved directory and its entry.
    async fn verify_path(
        &self,
        start: &Directory,
        moved_id: Option<FileId>,
        id: TransactionId,
    ) -> Result<PathState> {
        let (mut directory, mut state) = (start.clone(), PathState::Owned);
        for _ in 0..MAX_PATH_DEPTH {
            let file_id = directory.get_file_id();
            if Some(file_id) == moved_id {
                return Ok(PathState::ThroughMovedDirectory);
            }
            if file_id == start.root.get_file_id() {
                return Ok(state);
            }
            let Some(location) = directory.shared.location.lock().clone() else { break };
            directory = start.with_shared(location.parent);
            let entry =
                directory.read_settled_tree(Some(id), |tree| tree.get_entry(&location.name));
            let entry = match entry.await {
                // The directory has left a parent that is purged since.
                Err(error) if error.is_deleted() => None,
                result => result?,
            };
            let Some(entry) = entry.filter(|entry| entry.file_id == file_id) else { break };
            if directory.get_file_id() == self.parent.get_file_id()
                && location.name == self.entry.name
            {
                return Ok(PathState::ThroughMovedDirectory);
            }
            if !entry.is_owner || entry.marker.is_some() {
                state = PathState::ThroughLink;
            }
        }
        Ok(PathState::Stale)
    }

    /// Fails if the moved directory owns the destination. Returns `false` if a directory moved within
    /// the subtree during the search.
    async fn search_subtree(&self, id: TransactionId) -> Result<bool> {
        let (directories, root) = (&self.parent.directories, Some(&self.parent.root));
        let (mut visited, mut arrivals) = (BTreeSet::new(), Vec::new());
        let mut pending = vec![self.entry.get_capability()?];
        while let Some(capability) = pending.pop() {
            if capability.get_file_id() == self.destination.get_file_id() {
                return Err(Error::IntoOwnSubtree);
            }
            if !visited.insert(capability.get_file_id()) {
                continue;
            }
            let list_directory = async {
                let directory = directories.open_below_root(&capability, root).await?;
                let arrival = read_last_arrival(&directory, id).await?;
                let files = directory.collect_owned_files(Some(id)).await?;
                arrivals.push((directory, arrival));
                Ok::<_, Error>(files)
            };
            let mut files = match list_directory.await {
                Err(error) if error.is_deleted() => continue,
                result => result?,
            };
            files.retain(|file| file.kind == FileKind::Directory);
            pending.extend(files.into_iter().map(|file| file.capability));
        }
        for (directory, arrival) in arrivals {
            match read_last_arrival(&directory, id).await {
                Ok(current) if current == arrival => {}
                Err(error) if !error.is_deleted() => return Err(error),
                _ => return Ok(false),
            }
        }
        Ok(true)
    }
}

async fn read_last_arrival(directory: &Directory, id: TransactionId) -> Result<Option<Bytes>> {
    directory.read_settled_tree(Some(id), |tree| tree.get_last_arrival()).await
}
