//! Finds the files of a tree that are not where the snapshot has them, and moves them.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tokio::sync::{Mutex, OwnedMutexGuard, RwLock};
use truckee_client::{Error, FileId};
use truckee_directory::{Directory, Entry, Error as DirectoryError, Precondition, TrashId};

use super::{Restorer, is_owned_directory, list_entries};
use crate::copy::{Ancestors, Node};
use crate::exit::{find_cause, ignore_deleted};

/// With its suffix, a temporary name fits the limit of 255 bytes.
const MAX_PREFIX_BYTES: usize = 160;

/// The owning entry of a file.
pub(super) struct Location {
    parent: Directory,
    entry: Entry,
    trash_id: Option<TrashId>,
    /// The directories above it during the scan, from the top.
    ancestor_ids: Arc<[FileId]>,
}

/// The files that are new, moved or in the trash. A task holds one's lock while it moves it, and no other.
#[derive(Default)]
pub(super) struct Locations {
    files: parking_lot::Mutex<HashMap<FileId, Arc<Mutex<Location>>>>,
    /// The parent and the name of each scanned directory, as the scan or the restore's own move has left them.
    directory_entries: parking_lot::Mutex<HashMap<FileId, (Directory, Vec<u8>)>>,
    /// Each move shares it until it has updated `directory_entries`.
    move_lock: RwLock<()>,
    has_scan_failure: AtomicBool,
}

/// Returns the start of the temporary names for `name`.
pub(super) fn build_displaced_prefix(name: &[u8]) -> Vec<u8> {
    [&name[..name.len().min(MAX_PREFIX_BYTES)], b".displaced-"].concat()
}

pub(super) fn build_displaced_name(name: &[u8], file_id: FileId) -> Vec<u8> {
    [build_displaced_prefix(name), file_id.to_string().into()].concat()
}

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
            && self.entry.name == name
            && self.trash_id.is_none()
    }

    /// Returns `false` if the entry's directory is in the trash.
    async fn is_movable(&self) -> Result<bool> {
        match self.parent.check_active().await {
            Err(DirectoryError::Removed) => Ok(false),
            result => Ok(ignore_deleted(result.map_err(Into::into))?.is_some()),
        }
    }

    /// A trash entry can only move to a free name within its directory.
    async fn move_entry(
        &mut self,
        locations: &Locations,
        (parent, name): (&Directory, &[u8]),
        precondition: Precondition,
    ) -> Result<()> {
        if self.is_at(parent, name) {
            return Ok(());
        }
        Box::pin(locations.check_in_target(&self.parent)).await?;
        let _guard = locations.move_lock.read().await;
        match self.trash_id {
            Some(trash_id) => _ = Box::pin(self.parent.restore_entry(trash_id, name)).await?,
            None => {
                Box::pin(self.parent.rename_listed_entry(&self.entry, parent, name, precondition))
                    .await?
            }
        }
        (self.parent, self.entry.name, self.trash_id) = (parent.clone(), name.into(), None);
        locations.record_directory_entry(parent, &self.entry);
        Ok(())
    }

    /// Gives the file a temporary name in its directory.
    pub(super) async fn displace_entry(&mut self, locations: &Locations) -> Result<()> {
        let name = build_displaced_name(&self.entry.name, self.entry.file_id);
        self.move_entry(locations, (&self.parent.clone(), &name), Precondition::Absent).await
    }
}

impl Locations {
    fn record_directory_entry(&self, parent: &Directory, entry: &Entry) {
        if is_owned_directory(entry) {
            let slot = (parent.clone(), entry.name.clone());
            self.directory_entries.lock().insert(entry.file_id, slot);
        }
    }

    /// Fails if another client has moved `directory` or one above it since the scan.
    async fn check_in_target(&self, directory: &Directory) -> Result<()> {
        match self.check_directory_entries(directory).await {
            // One of the restore's own moves may have committed, and not be recorded yet.
            Err(DirectoryError::EntryChanged(_)) => {
                let _guard = self.move_lock.write().await;
                Ok(self.check_directory_entries(directory).await?)
            }
            result => Ok(result?),
        }
    }

    async fn check_directory_entries(&self, directory: &Directory) -> Result<(), DirectoryError> {
        let (mut top, mut slots) = (directory.clone(), HashMap::new());
        // A scan beside other clients' moves can record a cycle.
        while let Some(slot) = self.directory_entries.lock().get(&top.get_file_id())
            && slots.insert(top.get_file_id(), slot.clone()).is_none()
        {
            top = slot.0.clone();
        }
        let check_slot = async |(file_id, (parent, name)): (FileId, (Directory, Vec<u8>))| {
            let is_current =
                parent.find_entry(&name).await?.is_some_and(|it| it.file_id == file_id);
            is_current.then_some(()).ok_or(DirectoryError::EntryChanged(name))
        };
        let check_slots = try_join_all(slots.into_iter().map(check_slot));
        tokio::try_join!(check_slots, top.check_required_path()).map(drop)
    }

    fn record_entry(
        &self,
        (parent, entry): (&Directory, &Entry),
        trash_id: Option<TrashId>,
        ancestor_ids: Arc<[FileId]>,
    ) {
        let location =
            Location { parent: parent.clone(), entry: entry.clone(), trash_id, ancestor_ids };
        self.files.lock().insert(entry.file_id, Arc::new(location.into()));
    }

    pub(super) fn has_location(&self, file_id: FileId) -> bool {
        self.files.lock().contains_key(&file_id)
    }

    async fn lock_location(&self, file_id: FileId) -> Option<OwnedMutexGuard<Location>> {
        let location = self.files.lock().get(&file_id).cloned()?;
        Some(location.lock_owned().await)
    }

    /// Locks the location of the file of `entry`. If the scan has found none, that is `entry` itself.
    pub(super) async fn lock_or_record_location(
        &self,
        parent: &Directory,
        entry: &Entry,
    ) -> OwnedMutexGuard<Location> {
        if !self.has_location(entry.file_id) {
            self.record_entry((parent, entry), None, Arc::default());
        }
        self.lock_location(entry.file_id).await.expect("no location is removed")
    }

    pub(super) async fn is_in_trash(&self, file_id: FileId) -> bool {
        self.lock_location(file_id).await.is_some_and(|location| location.trash_id.is_some())
    }

    pub(super) async fn is_in_directory(&self, file_id: FileId, directory: &Directory) -> bool {
        let location = self.lock_location(file_id).await;
        location.is_some_and(|it| it.parent.get_file_id() == directory.get_file_id())
    }

    /// Moves the file `file_id`, which has a location, to `slot`.
    pub(super) async fn move_file(
        &self,
        file_id: FileId,
        slot: (&Directory, &[u8]),
        precondition: Precondition,
    ) -> Result<()> {
        let mut location = self.lock_location(file_id).await.expect("no location is removed");
        let is_direct = location.parent.get_file_id() == slot.0.get_file_id()
            && precondition == Precondition::Absent;
        if location.trash_id.is_some() && !is_direct {
            location.displace_entry(self).await?;
        }
        location.move_entry(self, slot, precondition).await
    }

    /// Returns whether the scan has read all directories and all new files.
    pub(super) fn is_complete(&self) -> bool {
        !self.has_scan_failure.load(Ordering::Relaxed)
    }

    /// Fails unless a file without a location is known to have left the target.
    pub(super) fn check_complete(&self) -> Result<()> {
        ensure!(self.is_complete(), "its file may be among the entries that could not be read");
        Ok(())
    }
}

impl Restorer {
    /// Returns whether the file `file_id` can leave its directory. That needs the directories above it out of
    /// the trash, so those that the snapshot has get temporary names until their own turn.
    pub(super) async fn make_movable(&self, file_id: FileId) -> Result<bool> {
        let lock_location = async |file_id| self.locations.lock_location(file_id).await;
        let ancestor_ids = match lock_location(file_id).await {
            Some(location) => location.ancestor_ids.clone(),
            None => return Ok(false),
        };
        for ancestor_id in ancestor_ids.iter() {
            if let Some(mut ancestor) = lock_location(*ancestor_id).await
                && ancestor.trash_id.is_some()
            {
                if !ancestor.is_movable().await? || !self.is_in_snapshot(&ancestor.entry).await? {
                    return Ok(false);
                }
                self.steps.record_step();
                ancestor.displace_entry(&self.locations).await?;
            }
        }
        lock_location(file_id).await.expect("no location is removed").is_movable().await
    }

    async fn report_scan(&self, path: &Path, parent: &Directory, result: Result<()>) -> Result<()> {
        let result = ignore_deleted(result).map(drop);
        self.locations.has_scan_failure.fetch_or(result.is_err(), Ordering::Relaxed);
        self.report_result(path, parent, result).await
    }

    /// Records `entries` of `directory`, whose path is `path`, and the owning entries in its trash that match
    /// `filter`. Returns the latter.
    pub(super) async fn record_entries(
        &self,
        (path, directory): (&Path, &Directory),
        mut entries: Vec<Entry>,
        filter: impl Fn(&Entry) -> bool,
        ancestors: &Ancestors,
    ) -> Result<Vec<Entry>> {
        let mut trash = directory.list_trash().await?;
        trash.retain(|it| !it.is_purging && !it.entry.is_link() && filter(&it.entry));
        let ancestor_ids = Arc::<[FileId]>::from(&ancestors.file_ids[..]);
        let trashed_entries = trash.iter().map(|trashed| (&trashed.entry, Some(trashed.id)));
        for (entry, trash_id) in trashed_entries.chain(entries.iter().map(|entry| (entry, None))) {
            self.locations.record_entry((directory, entry), trash_id, ancestor_ids.clone());
        }
        let trash = Vec::from_iter(trash.into_iter().map(|trashed| trashed.entry));
        entries.extend(trash.iter().cloned());
        let record_successor = async |entry: Entry| {
            let result = self.successors.record_entry(directory, &entry).await;
            self.report_scan(&path.join(OsStr::from_bytes(&entry.name)), directory, result).await
        };
        self.engine.walk.visit_files(entries, record_successor).await?;
        Ok(trash)
    }

    /// Calls [`Self::scan_locations`] for each directory that one of the `entries` of `parent` owns.
    pub(super) async fn scan_subdirectories(
        &self,
        (path, parent): (&Path, &Directory),
        mut entries: Vec<Entry>,
        ancestors: &Ancestors,
    ) -> Result<()> {
        entries.retain(is_owned_directory);
        entries.iter().for_each(|entry| self.locations.record_directory_entry(parent, entry));
        let scan_child = async |entry: Entry| {
            let path = path.join(OsStr::from_bytes(&entry.name));
            let scan = async {
                let child = parent.open_directory(&entry).await?;
                Box::pin(self.scan_locations(&path, &child, ancestors)).await
            };
            self.report_scan(&path, parent, scan.await).await
        };
        self.engine.walk.visit_directories(entries, scan_child).await
    }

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
        let (old_entries, entries) = tokio::try_join!(
            async { ignore_absent_file(list_old_entries.await) },
            list_entries(directory)
        )?;
        let old_entries: BTreeMap<_, _> = old_entries.unwrap_or_default();
        let is_new = |entry: &&Entry| {
            let old_entry = old_entries.get(&entry.name);
            !entry.is_link()
                && old_entry.is_none_or(|old| old.file_id != entry.file_id || old.is_link())
        };
        let new_entries = entries.values().filter(is_new).cloned().collect();
        let mut children =
            self.record_entries((path, directory), new_entries, |_| true, &ancestors).await?;
        children.extend(entries.into_values());
        self.scan_subdirectories((path, directory), children, &ancestors).await
    }
}
