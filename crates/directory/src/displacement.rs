//! Frees a name for a removal, a replacement or a rename, and undoes that if a precondition fails.

use truckee_client::{Edit, Error as ClientError, FileId, Version};

use crate::change::Attempt;
use crate::entry::{Sealer, StoredEntry};
use crate::page::DirectoryState;
use crate::trash::{TrashId, TrashedEntry};
use crate::tree::{Tree, TreeResult};
use crate::{Directory, Entry, Error, FileKind, Result, validate_name};

/// What a name must refer to, for a change to replace or remove it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precondition {
    /// Nothing, or the change fails with [`Error::AlreadyExists`].
    Absent,
    /// Anything or nothing.
    Any,
    /// This file, or the change fails with [`Error::EntryChanged`].
    File(FileId),
    /// This file at this version, or the change fails with [`Error::EntryChanged`].
    ///
    /// The displaced file then gets one more version, so that a writer who still has it open gets a
    /// conflict instead of writing to the trash. That includes exclusive handles in this process.
    Version(FileId, Version),
}

/// Frees a name inside a change: checks its entry, and moves an owning one to the trash.
#[derive(Clone)]
pub(crate) struct Displacement {
    pub(crate) name: Vec<u8>,
    precondition: Precondition,
    /// Whether the entry must be a directory, or must not be. `None` accepts both.
    expects_directory: Option<bool>,
    sealer: Sealer,
    trash_id: TrashId,
}

/// What a [`Displacement`] found.
pub(crate) enum Displaced {
    Nothing,
    Link,
    Owner(Box<TrashedEntry>),
}

impl Displacement {
    /// Removes the entry. If the result is `Blocked`, `tree` is unchanged.
    pub(crate) fn remove_entry(&self, tree: &mut Tree) -> TreeResult<Attempt<Displaced>> {
        let (name, stored) = (self.name.clone(), tree.get_entry(&self.name)?);
        let file_id = stored.as_ref().map(|stored| stored.file_id);
        match self.precondition {
            Precondition::Absent if file_id.is_some() => Err(Error::AlreadyExists(name.clone()))?,
            Precondition::File(expected) | Precondition::Version(expected, _)
                if file_id != Some(expected) =>
            {
                Err(Error::EntryChanged(name.clone()))?
            }
            _ => {}
        }
        let Some(stored) = stored else { return Ok(Attempt::Applied(Displaced::Nothing)) };
        match (self.expects_directory, stored.kind == FileKind::Directory) {
            (Some(true), false) => return Err(Error::NotDirectory.into()),
            (Some(false), true) => return Err(Error::IsDirectory(name).into()),
            _ if stored.marker.is_some() => return Ok(Attempt::Blocked(name)),
            _ => tree.remove_entry(&name)?,
        }
        if !stored.is_owner {
            return Ok(Attempt::Applied(Displaced::Link));
        }
        let entry = Entry::new(&name, stored, Some(self.sealer.clone()))?;
        let trashed = TrashedEntry::new(self.trash_id, entry);
        tree.put_trashed_entry(&trashed, &self.sealer)?;
        Ok(Attempt::Applied(Displaced::Owner(Box::new(trashed))))
    }

    /// Stores `entry` under the name. If the result is `Blocked`, `tree` is unchanged.
    pub(crate) fn replace_entry(
        &self,
        tree: &mut Tree,
        entry: &StoredEntry,
    ) -> TreeResult<Attempt<Displaced>> {
        if tree.get_state()? != DirectoryState::Active {
            return Err(Error::Removed.into());
        }
        let attempt = self.remove_entry(tree)?;
        if matches!(attempt, Attempt::Applied(_)) {
            tree.has_changed_names = true;
            tree.put_entry(&self.name, entry)?;
        }
        Ok(attempt)
    }
}

impl Directory {
    /// Checks the conditions that depend on the displaced file: its version, or that it is empty.
    pub(crate) async fn prepare_displacement(
        &self,
        name: &[u8],
        mut precondition: Precondition,
        expects_directory: Option<bool>,
    ) -> Result<Displacement> {
        validate_name(name)?;
        let sealer = self.get_sealer()?.clone();
        if let Precondition::Version(file_id, version) = precondition {
            let entry = self.find_entry(name).await?.filter(|entry| entry.file_id == file_id);
            let Some(entry) = entry else { return Err(Error::EntryChanged(name.to_vec())) };
            if self.open_file(&entry).await?.get_status().await?.version != version {
                return Err(Error::EntryChanged(name.to_vec()));
            }
        }
        if expects_directory == Some(true)
            && precondition != Precondition::Absent
            && let Some(entry) = self.find_entry(name).await?
        {
            let child = self.open_directory(&entry).await?;
            match child.shared.store.read_tree(|tree| tree.has_entries()).await {
                Ok(true) => return Err(Error::NotEmpty(name.to_vec())),
                Err(error) if !error.is_deleted() => return Err(error),
                _ if precondition == Precondition::Any => {
                    precondition = Precondition::File(entry.file_id);
                }
                _ => {}
            }
        }
        Ok(self.build_displacement(name, precondition, expects_directory, sealer))
    }

    pub(crate) fn build_displacement(
        &self,
        name: &[u8],
        precondition: Precondition,
        expects_directory: Option<bool>,
        sealer: Sealer,
    ) -> Displacement {
        let retention = self.directories.get_options().trash_retention;
        let trash_id = TrashId::generate(retention, self.get_entropy());
        Displacement { name: name.to_vec(), precondition, expects_directory, sealer, trash_id }
    }

    /// Fences the displaced file, because another client may have written to it since it was checked.
    ///
    /// On an error the caller must undo its change. If the grid cannot answer, the change stands,
    /// and any such write is in the trash.
    pub(crate) async fn confirm_displacement(
        &self,
        displaced: Displaced,
        precondition: Precondition,
    ) -> Result<(), (Error, TrashId)> {
        let Displaced::Owner(trashed) = displaced else { return Ok(()) };
        let name = trashed.entry.name.clone();
        let fence_file = async {
            if trashed.entry.kind == FileKind::Directory {
                let child = self.open_directory(&trashed.entry).await?;
                let close_directory = move |tree: &mut Tree| match tree.has_entries()? {
                    true => Err(Error::NotEmpty(name.clone()).into()),
                    false => tree.set_state(DirectoryState::Removed),
                };
                child.shared.store.change_tree(close_directory).await?;
            } else if let Precondition::Version(_, version) = precondition {
                let file = self.open_file(&trashed.entry).await?;
                match file.commit(Edit::new().if_version(version)).await {
                    Err(ClientError::Conflict { .. }) => return Err(Error::EntryChanged(name)),
                    result => result?,
                };
            }
            Ok(())
        };
        match tokio::join!(biased; fence_file, self.schedule_purge(trashed.id)).0 {
            Err(error @ (Error::NotEmpty(_) | Error::EntryChanged(_))) => Err((error, trashed.id)),
            _ => Ok(()),
        }
    }

    /// Puts a displaced entry back. If that fails, the change may stand, so the error says that.
    pub(crate) async fn undo_displacement(
        &self,
        trash_id: TrashId,
        name: &[u8],
        precondition: Precondition,
    ) -> Result<()> {
        let result = self.restore_record(trash_id, name, precondition).await;
        result.map(drop).map_err(|error| Error::Incomplete(Box::new(error)))
    }
}
