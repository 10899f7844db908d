//! Frees a name: checks its entry, moves it to the trash, and makes the displaced file a
//! participant of the transaction.

use std::sync::Arc;

use parking_lot::Mutex;
use truckee_client::{ContentId, File, FileId, FileStatus, Version};

use crate::entry::{Sealer, StoredEntry};
use crate::extensions::ExtensionDigest;
use crate::intent::check_plan;
use crate::journals::find_database_name;
use crate::page::DirectoryState;
use crate::transaction::{Attempt, FileStep, Transaction};
use crate::trash::{TrashId, TrashedEntry};
use crate::tree::{Tree, TreeResult};
use crate::tree_removal::{TreePreconditions, TreeStep};
use crate::{Directory, Entry, Error, FileKind, Result, validate_name};

/// What a name must refer to, for a change to replace or remove it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precondition {
    /// Nothing, or the change fails with [`Error::AlreadyExists`].
    Absent,
    /// Like [`Self::Absent`], and the change fails with [`Error::EntryChanged`] unless the entries
    /// that extend the name are those that [`Directory::list_extensions`] has returned.
    AbsentWithExtensions(ExtensionDigest),
    /// Anything or nothing.
    Any,
    /// This file, or the change fails with [`Error::EntryChanged`]. If the entry is a link to a
    /// directory, one of any type may replace it.
    File(FileId),
    /// This file at this version, or the change fails with [`Error::EntryChanged`].
    ///
    /// Of the change and a racing [`crate::Directories::commit_edit`], only one succeeds.
    Version(FileId, Version),
    /// Like [`Self::Version`], for any version with these bytes, whatever its attributes.
    Contents(FileId, ContentId),
}

impl Precondition {
    /// Checks all but the file's status.
    pub(crate) fn check_entry(self, name: &[u8], stored: Option<&StoredEntry>) -> Result<()> {
        let file_id = stored.map(|stored| stored.file_id);
        match self {
            Self::Absent | Self::AbsentWithExtensions(_) if file_id.is_some() => {
                Err(Error::AlreadyExists(name.to_vec()))
            }
            Self::File(expected) | Self::Version(expected, _) | Self::Contents(expected, _)
                if file_id != Some(expected) =>
            {
                Err(Error::EntryChanged(name.to_vec()))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the precondition depends on the file's status.
    fn needs_status(self) -> bool {
        matches!(self, Self::Version(..) | Self::Contents(..))
    }

    fn accepts_status(self, status: &FileStatus) -> bool {
        match self {
            Self::Version(_, version) => status.version == version,
            Self::Contents(_, content_id) => status.content_id == content_id,
            _ => true,
        }
    }
}

/// Returns the status of `file` with which a transaction is planned. If `entry` owns the file, a
/// conditional write repeats the check, so the newest known status suffices if it `is_expected`.
pub(crate) async fn fetch_status_for_plan(
    file: &File,
    entry: &Entry,
    is_expected: impl Fn(&FileStatus) -> bool,
) -> Result<FileStatus> {
    match file.get_newest_view() {
        Some(view) if !entry.is_link() && is_expected(view.get_status()) => {
            Ok(view.get_status().clone())
        }
        _ => Ok(file.get_status().await?),
    }
}

impl FileStep {
    /// Returns the step that marks the file of `target` in `parent`, if its status satisfies `precondition`.
    pub(crate) async fn plan_displacement(
        parent: &Directory,
        target: &Entry,
        precondition: Precondition,
    ) -> Result<Self> {
        let (name, mut expected_version) = (target.name.clone(), None);
        let mut file = parent.open_file(target).await?;
        if precondition.needs_status() {
            let is_expected = |status: &FileStatus| precondition.accepts_status(status);
            let status = fetch_status_for_plan(&file, target, is_expected).await?;
            if !precondition.accepts_status(&status) {
                return Err(Error::EntryChanged(name));
            }
            match precondition {
                Precondition::Contents(..) if target.kind != FileKind::Directory => {
                    file = file.to_content_exclusive(&status);
                }
                _ => expected_version = Some(status.version),
            }
        }
        Ok(Self { file, name, expected_version, is_replaced: true })
    }
}

/// Why a name is freed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// An entry of this type takes the name.
    Replace(FileKind),
    RemoveFile,
    RemoveEmptyDirectory,
    RemoveTree,
}

/// The plan to free one name. Clones share the result.
#[derive(Clone)]
pub(crate) struct Displacement {
    directory: Directory,
    sealer: Sealer,
    pub(crate) name: Vec<u8>,
    precondition: Precondition,
    pub(crate) purpose: Purpose,
    pub(crate) descendants: Option<Arc<TreePreconditions>>,
    pub(crate) is_finished_journal: bool,
    removal_time_ms: u64,
    trash_id: TrashId,
    /// The entry whose file the transaction has checked or has a step for.
    participant: Option<StoredEntry>,
    /// The entry that the last run of the step moved to the trash.
    trashed: Arc<Mutex<Option<TrashedEntry>>>,
}

impl Displacement {
    pub(crate) fn new(
        directory: &Directory,
        name: &[u8],
        precondition: Precondition,
        purpose: Purpose,
    ) -> Result<Self> {
        validate_name(name)?;
        let (sealer, name) = (directory.get_sealer()?.clone(), name.to_vec());
        let (directory, (trash_id, participant, trashed)) = (directory.clone(), Default::default());
        Ok(Self {
            directory,
            sealer,
            name,
            precondition,
            purpose,
            descendants: None,
            is_finished_journal: false,
            removal_time_ms: 0,
            trash_id,
            participant,
            trashed,
        })
    }

    /// Looks up the entry, unless the plan cannot depend on it.
    pub(crate) async fn find_target(&self) -> Result<Option<Entry>> {
        let is_unlink = self.purpose == Purpose::RemoveFile
            && !self.precondition.needs_status()
            && !self.is_bulk();
        let must_be_absent = matches!(
            self.precondition,
            Precondition::Absent | Precondition::AbsentWithExtensions(_)
        );
        if is_unlink || must_be_absent {
            return Ok(None);
        }
        self.directory.find_entry(&self.name).await
    }

    fn is_bulk(&self) -> bool {
        self.directory.directories.get_bulk_operation().is_some()
    }

    fn check_entry(&self, stored: Option<&StoredEntry>) -> Result<()> {
        self.precondition.check_entry(&self.name, stored)?;
        let is_directory = stored.map(|stored| stored.kind == FileKind::Directory);
        let is_named_link = matches!(self.precondition, Precondition::File(_))
            && stored.is_some_and(|stored| !stored.is_owner);
        match (self.purpose, is_directory) {
            (Purpose::Replace(_), None) | (Purpose::RemoveTree, Some(_)) => Ok(()),
            (_, None) => Err(Error::NotFound(self.name.clone())),
            (Purpose::Replace(_), Some(true)) if is_named_link => Ok(()),
            (
                Purpose::Replace(FileKind::Directory) | Purpose::RemoveEmptyDirectory,
                Some(value),
            ) => value.then_some(()).ok_or(Error::NotDirectory),
            (_, Some(true)) => Err(Error::IsDirectory(self.name.clone())),
            (_, Some(false)) => Ok(()),
        }
    }

    /// Returns whether the file of `stored` must learn of its removal in the same transaction. An
    /// unlinked file need not: as in POSIX, it stays writable for those who have it open.
    fn needs_participant(&self, stored: &StoredEntry) -> bool {
        let is_replaced_file = stored.kind == FileKind::File
            && (matches!(self.purpose, Purpose::Replace(_)) || self.is_bulk());
        self.precondition.needs_status()
            || (stored.is_owner && (stored.kind == FileKind::Directory || is_replaced_file))
    }

    /// Starts a transaction for `target`, the entry that a lookup has found. The caller adds a step
    /// that calls [`Self::remove_entry`] or [`Self::replace_entry`] on a clone made afterwards.
    pub(crate) async fn plan_transaction(&mut self, target: Option<Entry>) -> Result<Transaction> {
        self.directory.check_bulk_change(&self.name, target.as_ref()).await?;
        self.directory.check_required_path().await?;
        let mut transaction = Transaction::new(&self.directory);
        // Only a removal leads to freeing space.
        transaction.uses_reserve = !matches!(self.purpose, Purpose::Replace(_));
        (self.removal_time_ms, self.trash_id) = self.directory.stamp_removal().await?;
        self.participant = None;
        if let Some(target) = &target {
            self.check_entry(Some(&target.stored))?;
            if self.needs_participant(&target.stored) {
                self.participant = Some(target.stored.clone());
                match Box::pin(self.add_participant(&mut transaction, target)).await {
                    Err(error) if error.is_deleted() && !self.precondition.needs_status() => {}
                    result => result?,
                }
            }
        }
        if target.is_some() || self.purpose == Purpose::RemoveFile {
            self.directory.schedule_purge(self.trash_id).await?;
        }
        Ok(transaction)
    }

    async fn add_participant(&self, transaction: &mut Transaction, target: &Entry) -> Result<()> {
        let step = FileStep::plan_displacement(&self.directory, target, self.precondition).await?;
        // The file of a link keeps its owner, so no write to it can be lost.
        if target.is_link() {
            return Ok(());
        }
        if target.kind != FileKind::Directory {
            transaction.file_step = Some(step);
            return Ok(());
        }
        let FileStep { name, expected_version, .. } = step;
        let child = self.directory.open_directory(target).await?;
        let must_be_empty = self.purpose != Purpose::RemoveTree;
        if child.read_tree(|tree| Ok(must_be_empty && tree.has_entries()?)).await? {
            return Err(Error::NotEmpty(name));
        }
        if !must_be_empty {
            // Earlier releases would not clear the marks of a restored tree.
            if self.is_bulk() && self.directory.directories.get_feature_level() >= 1 {
                transaction.tree_step =
                    Some(TreeStep { top: child.clone(), preconditions: self.descendants.clone() });
            } else {
                child.schedule_closure().await?;
            }
        }
        transaction.add_step(&child, move |tree| {
            check_plan(expected_version.is_none_or(|version| tree.is_at_version(version)))?;
            check_plan(!(must_be_empty && tree.has_entries()?))?;
            tree.set_state(DirectoryState::Removed)
        });
        Ok(())
    }

    pub(crate) fn remove_entry(&self, tree: &mut Tree) -> TreeResult<()> {
        *self.trashed.lock() = None;
        let stored = tree.get_entry(&self.name)?;
        self.check_entry(stored.as_ref())?;
        let participant = stored.as_ref().filter(|stored| self.needs_participant(stored));
        check_plan(participant == self.participant.as_ref())?;
        let Some(stored) = stored else { return Ok(()) };
        tree.remove_entry(&self.name)?;
        let entry = Entry::new(&self.name, stored, Some(self.sealer.clone()))?;
        let remover = self.directory.directories.describe_client();
        let mut trashed = TrashedEntry::new(self.trash_id, entry, remover, self.removal_time_ms);
        trashed.directory_version = (self.directory.directories.get_feature_level() >= 1)
            .then(|| tree.get_planning_version());
        trashed.is_finished_journal = self.is_finished_journal;
        // A finished journal has no data to restore, and each transaction of its database removes one.
        trashed.is_unconfirmed = trashed.directory_version.is_some()
            && !trashed.get_retention().is_zero()
            && !self.is_finished_journal;
        if let Some(database_name) = trashed.directory_version.and(find_database_name(&self.name)) {
            trashed.is_orphaned_journal = tree.get_entry(database_name)?.is_none();
        }
        tree.put_trashed_entry(&trashed, &self.sealer)?;
        *self.trashed.lock() = Some(trashed);
        Ok(())
    }

    pub(crate) fn replace_entry(&self, tree: &mut Tree, entry: &StoredEntry) -> TreeResult<()> {
        tree.check_active()?;
        self.remove_entry(tree)?;
        if let Precondition::AbsentWithExtensions(digest) = self.precondition {
            digest.check_tree(tree, &self.name, entry.file_id)?;
        }
        tree.put_entry(&self.name, entry)
    }

    /// Commits `transaction`. Returns `false` if the caller must plan again.
    pub(crate) async fn commit_transaction(&mut self, transaction: Transaction) -> Result<bool> {
        let Attempt::Aborted { file_version } = transaction.commit().await? else {
            let trashed = self.trashed.lock().clone().map(Box::new);
            if let Some(trashed) = trashed {
                let confirmation = Box::pin(self.directory.confirm_removal(&trashed));
                self.trash_id = confirmation.await.map_err(Error::into_incomplete)?;
                // With a short retention, the purge that was scheduled first may already have run.
                let _ = self.directory.schedule_purge(self.trash_id).await;
            }
            return Ok(true);
        };
        if let (Precondition::Version(_, expected), Some(version)) =
            (&mut self.precondition, file_version)
        {
            *expected = version;
        }
        Ok(false)
    }

    /// Returns the owning entry that the committed change moved to the trash.
    pub(crate) fn get_trashed_owner(&self) -> Option<Entry> {
        self.trashed.lock().clone().map(|trashed| trashed.entry).filter(|entry| entry.is_owner)
    }
}
