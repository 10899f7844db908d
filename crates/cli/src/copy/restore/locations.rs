//! Finds the files of a tree that are not where the snapshot has them, and moves them.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use tokio::sync::{Mutex, OwnedMutexGuard};
use truckee_client::{Error, FileId};
use truckee_directory::{Directory, Entry, Error as DirectoryError, Precondition, TrashId};

use super::{Pair, Restorer, is_owned_directory, list_entries};
use crate::copy::{Ancestors, Node};
use crate::exit::{find_cause, ignore_deleted};

/// With its suffix, a temporary name fits the limit of 255 bytes.
const MAX_PREFIX_BYTES: usize = 160;

/// The owning entry of a file.
pub(super) struct Location {
    parent: Directory,
    name: Vec<u8>,
    trash_id: Option<TrashId>,
}

/// The files that are new, moved or in the trash. A task holds one's lock while it moves it, and no other.
#[derive(Default)]
pub(super) struct Locations(parking_lot::Mutex<HashMap<FileId, Arc<Mutex<Location>>>>);

/// Converts the error for a file that the snapshot lacks to `None`.
pub(super) fn ignore_absent_file<T>(result: Result<T>) -> Result<Option<T>> {
    let is_new = |error: &anyhow::Error| {
        matches!(find_cause(error), Some(Error::NotInSnapshot { .. }))
            || matches!(
                find_cause(error),
                Some(DirectoryError::Client(Error::NotInSnapshot { .. }))
            )
    };
    match result {
        Err(error) if is_new(&error) => Ok(None),
        result => ignore_deleted(result),
    }
}

impl Location {
    pub(super) fn is_at(&self, parent: &Directory, name: &[u8]) -> bool {
        self.parent.get_file_id() == parent.get_file_id()
            && self.name == name
            && self.trash_id.is_none()
    }

    /// Returns `false` if the entry's directory is in the trash.
    pub(super) async fn is_movable(&self) -> Result<bool> {
        match self.parent.check_active().await {
            Err(DirectoryError::Removed) => Ok(false),
            result => Ok(ignore_deleted(result.map_err(Into::into))?.is_some()),
        }
    }

    /// A trash entry can only move within its directory.
    async fn move_entry(&mut self, parent: &Directory, name: &[u8]) -> Result<()> {
        match self.trash_id {
            Some(trash_id) => _ = Box::pin(self.parent.restore_entry(trash_id, name)).await?,
            None => {
                Box::pin(self.parent.rename_entry(&self.name, parent, name, Precondition::Absent))
                    .await?
            }
        }
        *self = Self { parent: parent.clone(), name: name.into(), trash_id: None };
        Ok(())
    }

    /// Gives the file `file_id` a temporary name in its directory.
    pub(super) async fn displace_entry(&mut self, file_id: FileId) -> Result<()> {
        let prefix = &self.name[..self.name.len().min(MAX_PREFIX_BYTES)];
        let name = [prefix, format!(".displaced-{file_id}").as_bytes()].concat();
        self.move_entry(&self.parent.clone(), &name).await
    }

    pub(super) async fn move_to_source_path(&mut self, pair: &Pair<'_>) -> Result<()> {
        if self.trash_id.is_some() && self.parent.get_file_id() != pair.parent.get_file_id() {
            self.displace_entry(pair.source.file_id).await?;
        }
        self.move_entry(pair.parent, &pair.source.name).await
    }
}

impl Locations {
    fn record_entry(&self, parent: &Directory, entry: &Entry, trash_id: Option<TrashId>) {
        let location = Location { parent: parent.clone(), name: entry.name.clone(), trash_id };
        self.0.lock().insert(entry.file_id, Arc::new(location.into()));
    }

    /// Records and returns the restorable owning entries in the trash of `parent` that match `filter`.
    pub(super) async fn record_trash(
        &self,
        parent: &Directory,
        filter: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<Entry>> {
        let mut trash = parent.list_trash().await?;
        trash.retain(|it| !it.is_purging && !it.entry.is_link() && filter(&it.entry));
        trash.iter().for_each(|it| self.record_entry(parent, &it.entry, Some(it.id)));
        Ok(trash.into_iter().map(|trashed| trashed.entry).collect())
    }

    pub(super) async fn lock_location(&self, file_id: FileId) -> Option<OwnedMutexGuard<Location>> {
        let location = self.0.lock().get(&file_id).cloned()?;
        Some(location.lock_owned().await)
    }
}

impl Restorer {
    /// Records the entries below `directory`, with its trash, that their directories lack in the snapshot.
    pub(super) async fn scan_locations(
        &self,
        path: &Path,
        directory: &Directory,
        ancestors: &Ancestors,
    ) -> Result<()> {
        let ancestors = ancestors.enter_directory(&Node::from_directory(directory))?;
        let list_old_entries = async {
            list_entries(&self.snapshot.open_root(directory.get_capability()).await?).await
        };
        let (old_entries, entries, mut children) = tokio::try_join!(
            async { ignore_absent_file(list_old_entries.await) },
            list_entries(directory),
            self.locations.record_trash(directory, |_| true)
        )?;
        let old_entries: BTreeMap<_, _> = old_entries.unwrap_or_default();
        let mut recorded_entries = children.clone();
        for entry in entries.into_values().filter(|entry| !entry.is_link()) {
            let old_entry = old_entries.get(&entry.name);
            if old_entry.is_none_or(|old| old.file_id != entry.file_id || old.is_link()) {
                self.locations.record_entry(directory, &entry, None);
                recorded_entries.push(entry.clone());
            }
            children.push(entry);
        }
        let record_successor = async |entry: Entry| {
            self.successors.record_entry(directory, &entry).await;
            Ok(())
        };
        self.engine.walk.visit_files(recorded_entries, record_successor).await?;
        children.retain(is_owned_directory);
        let scan_child = async |entry: Entry| {
            let path = path.join(OsStr::from_bytes(&entry.name));
            let scan = async {
                let child = directory.open_directory(&entry).await?;
                Box::pin(self.scan_locations(&path, &child, &ancestors)).await
            };
            self.report_result(&path, directory, ignore_deleted(scan.await).map(drop)).await
        };
        self.engine.walk.visit_directories(children, scan_child).await
    }
}
