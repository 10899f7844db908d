//! Moves entries out of the trash.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use crate::backoff::Backoff;
use crate::file_intent::FileState;
use crate::intent::check_plan;
use crate::page::DirectoryState;
use crate::transaction::{Attempt, FileStep, Transaction};
use crate::{
    BulkOperation, Directory, Entry, Error, FileKind, Precondition, Result, TrashId, TrashedEntry,
    validate_name,
};

/// The longest pause between two removals that count as one recursive removal.
const MAX_REMOVAL_GAP: Duration = Duration::from_secs(60);

impl Directory {
    /// Moves an entry out of this directory's trash, to `name`, which must be free.
    pub async fn restore_entry(&self, id: TrashId, name: &[u8]) -> Result<Entry> {
        validate_name(name)?;
        let entry = self.get_restorable_entry(id, name).await?.entry;
        let target = self.find_entry(name).await?;
        Precondition::Absent.check_entry(name, target.as_ref().map(|target| &target.stored))?;
        self.check_active().await?;
        self.check_bulk_change(name, None).await?;
        Box::pin(self.clear_tree_marks(&entry)).await?;
        self.activate_descendants(&entry).await;
        let result = self.commit_restoration(id, name).await;
        // Either pass only copies the state that the top directory has now.
        match &result {
            Ok(_) => self.propagate_state(&entry, DirectoryState::Active).await,
            Err(error) if error.is_indeterminate() || error.is_unavailable() => {}
            Err(_) => self.propagate_state(&entry, DirectoryState::Removed).await,
        }
        result
    }

    async fn commit_restoration(&self, id: TrashId, name: &[u8]) -> Result<Entry> {
        let (sealer, mut backoff) = (self.get_sealer()?, Backoff::new(self.get_entropy()));
        loop {
            let entry = self.get_restorable_entry(id, name).await?.entry;
            let mut transaction = Transaction::new(self);
            match self.add_restored_file(&mut transaction, &entry).await {
                Err(error) if error.is_deleted() => {}
                result => result?,
            }
            let (sealer, new_name) = (sealer.clone(), name.to_vec());
            let (stored, arrival_id) = (entry.stored.clone(), self.get_entropy().generate_u128());
            transaction.add_step(self, move |tree| {
                let trashed = tree.get_trashed_entry(id, &sealer)?;
                check_plan(trashed.is_some_and(|trashed| !trashed.is_purging))?;
                tree.check_active()?;
                Precondition::Absent.check_entry(&new_name, tree.get_entry(&new_name)?.as_ref())?;
                tree.remove_value(&id.to_key())?;
                tree.put_entry(&new_name, &stored)?;
                tree.record_arrival(&stored, arrival_id)
            });
            match transaction.commit().await {
                Ok(Attempt::Committed) => return self.build_found_entry(name, entry.stored),
                // The next attempt finds that a purge has claimed the entry.
                Err(error) if error.is_deleted() => {}
                result => _ = result?,
            }
            backoff.wait_for_retry().await?;
        }
    }

    /// Returns the trash entry `id` unless its purge has begun. `name` is for the error.
    pub async fn get_restorable_entry(&self, id: TrashId, name: &[u8]) -> Result<TrashedEntry> {
        let sealer = self.get_sealer()?;
        let trashed = self.read_tree(|tree| tree.get_trashed_entry(id, sealer)).await?;
        trashed.filter(|trashed| !trashed.is_purging).ok_or_else(|| Error::NotFound(name.to_vec()))
    }

    /// Adds the step after which the file of `entry` accepts changes again.
    async fn add_restored_file(&self, transaction: &mut Transaction, entry: &Entry) -> Result<()> {
        if entry.is_link() {
            return Ok(());
        }
        let file = self.open_file(entry).await?;
        let state = FileState::split_metadata(&file.get_status().await?.metadata).1;
        if entry.kind == FileKind::Directory {
            transaction.add_step(&self.open_directory(entry).await?, |tree| {
                check_plan(tree.get_state()? != DirectoryState::Purging)?;
                tree.clear_removal_id()?;
                tree.set_state(DirectoryState::Active)
            });
        } else if !state.is_live() {
            transaction.restores_recoded_file =
                state.find_bulk_operation() == Some(BulkOperation::Recode);
            let name = entry.name.clone();
            transaction.file_step =
                Some(FileStep { file, name, expected_version: None, is_replaced: false });
        }
        Ok(())
    }

    /// Returns the trash entries that can be restored, the last removed first.
    pub async fn list_restorable_entries(&self) -> Result<Vec<TrashedEntry>> {
        let mut trash = self.list_trash().await?;
        trash.retain(|trashed| !trashed.is_purging);
        trash.sort_by_key(|trashed| Reverse(trashed.get_removal_order()));
        Ok(trash)
    }

    /// Like [`Directory::list_restorable_entries`], without the copies of overwritten contents, and without
    /// the names of journals that their databases have last removed or that would return with a later database.
    pub async fn list_removed_entries(&self) -> Result<Vec<TrashedEntry>> {
        let mut trash = self.list_restorable_entries().await?;
        let mut finished_names = BTreeSet::new();
        trash.retain(|trashed| {
            finished_names.extend(trashed.is_finished_journal.then(|| trashed.entry.name.clone()));
            !trashed.is_copy && !finished_names.contains(&trashed.entry.name)
        });
        self.remove_superseded_journals(&mut trash).await?;
        Ok(trash)
    }

    /// Returns the last trash entry of `name` that matches any `id`. If `name` is free, a removed file
    /// precedes the copies of its earlier contents.
    pub async fn find_restorable_entry(
        &self,
        name: &[u8],
        id: Option<TrashId>,
    ) -> Result<Option<TrashedEntry>> {
        let mut trash = self.list_restorable_entries().await?;
        // The copy of an earlier version may have been finished after the file's removal.
        if self.find_entry(name).await?.is_none() {
            trash.sort_by_key(|trashed| trashed.is_copy);
        }
        Ok(trash.into_iter().find(|it| it.entry.name == name && id.is_none_or(|id| id == it.id)))
    }

    /// Like [`Directory::restore_entry`], and also undoes a bottom-up removal such as `rm -r` through
    /// a mount.
    ///
    /// In a directory that was removed empty, it restores the last entry of each name, going back in
    /// time until the removals in the tree pause for more than 60 s.
    pub async fn restore_tree(&self, id: TrashId, name: &[u8]) -> Result<Entry> {
        let removal_time = self.get_restorable_entry(id, name).await?.get_removal_time();
        let entry = self.restore_entry(id, name).await?;
        self.restore_children(&entry, removal_time).await.map_err(Error::into_incomplete)?;
        Ok(entry)
    }

    /// Restores what was removed below `entry` in the recursive removal that ended at `earliest_time`.
    async fn restore_children(&self, entry: &Entry, mut earliest_time: SystemTime) -> Result<()> {
        let mut pending = self.list_removed_children(entry).await?;
        while let Some((_, (directory, trashed))) = pending.pop_last() {
            if trashed.get_removal_time() + MAX_REMOVAL_GAP < earliest_time {
                continue;
            }
            earliest_time = earliest_time.min(trashed.get_removal_time());
            match directory.restore_entry(trashed.id, &trashed.entry.name).await {
                Err(Error::AlreadyExists(_) | Error::NotFound(_)) => {}
                child => pending.extend(directory.list_removed_children(&child?).await?),
            }
        }
        Ok(())
    }

    /// If `entry` is an empty directory, returns the last trash entry of each name, by removal time.
    async fn list_removed_children(
        &self,
        entry: &Entry,
    ) -> Result<BTreeMap<(SystemTime, TrashId), (Self, TrashedEntry)>> {
        if entry.kind != FileKind::Directory || entry.is_link() {
            return Ok(BTreeMap::new());
        }
        let directory = self.open_directory(entry).await?;
        if directory.read_tree(|tree| tree.has_entries()).await? {
            return Ok(BTreeMap::new());
        }
        let (mut trash, mut names) = (directory.list_removed_entries().await?, BTreeSet::new());
        trash.retain(|trashed| names.insert(trashed.entry.name.clone()));
        let build_item = |trashed: TrashedEntry| {
            ((trashed.get_removal_time(), trashed.id), (directory.clone(), trashed))
        };
        Ok(trash.into_iter().map(build_item).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use truckee_testkit::{SimulatedGrid, run_simulation};

    use crate::tree::Tree;
    use crate::{Attributes, Directories, FileKind, Precondition};

    /// Only mounts of earlier releases have stored copies.
    #[test]
    fn restored_tree_leaves_a_copy_in_the_trash() {
        run_simulation(Box::pin(async {
            let grid = SimulatedGrid::start(Default::default());
            let directories = Directories::new((*grid.create_client()).clone(), Default::default());
            let attributes = Attributes::new(FileKind::Directory);
            let root = directories.create_root(attributes).await.unwrap();
            let (_, queue) = root.create_directory(b"queue", attributes).await.unwrap();
            for name in [b"done", b"copy"] {
                queue.create_file(name, Attributes::new(FileKind::File), "1").await.unwrap();
                queue.remove_file(name, Precondition::Any).await.unwrap();
            }
            let mut trashed = queue
                .list_trash()
                .await
                .unwrap()
                .into_iter()
                .find(|it| it.entry.name == b"copy")
                .unwrap();
            let (id, sealer) = (trashed.id, queue.get_sealer().unwrap().clone());
            trashed.is_copy = true;
            let mark_as_copy = move |tree: &mut Tree| tree.put_trashed_entry(&trashed, &sealer);
            queue.apply_change(mark_as_copy).await.unwrap();
            root.remove_directory(b"queue").await.unwrap();

            root.restore_tree(root.list_trash().await.unwrap()[0].id, b"queue").await.unwrap();
            let entries = queue.list_entries(b"", 9).await.unwrap();
            assert_eq!(Vec::from_iter(entries.into_iter().map(|entry| entry.name)), [b"done"]);
            queue.restore_entry(id, b"copy").await.unwrap();
        }));
    }

    #[test]
    fn removed_file_precedes_a_later_copy_only_if_its_name_is_free() {
        run_simulation(Box::pin(async {
            let grid = SimulatedGrid::start(Default::default());
            let directories = Directories::new((*grid.create_client()).clone(), Default::default());
            let root = directories.create_root(Attributes::new(FileKind::Directory)).await.unwrap();
            let attributes = Attributes::new(FileKind::File);
            for _ in 0..2 {
                root.create_file(b"file", attributes, "1").await.unwrap();
                root.remove_file(b"file", Precondition::Any).await.unwrap();
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            let mut trash = root.list_restorable_entries().await.unwrap();
            let mut copy = trash.remove(0);
            let (copy_id, sealer) = (copy.id, root.get_sealer().unwrap().clone());
            copy.is_copy = true;
            let mark_as_copy = move |tree: &mut Tree| tree.put_trashed_entry(&copy, &sealer);
            root.apply_change(mark_as_copy).await.unwrap();

            let find_id =
                async |id| root.find_restorable_entry(b"file", id).await.unwrap().unwrap().id;
            assert_eq!(find_id(None).await, trash[0].id);
            assert_eq!(find_id(Some(copy_id)).await, copy_id);
            root.create_file(b"file", attributes, "1").await.unwrap();
            assert_eq!(find_id(None).await, copy_id);
        }));
    }
}
