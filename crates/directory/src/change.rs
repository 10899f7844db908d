//! Creates and removes entries.

use bytes::Bytes;
use futures::future::BoxFuture;
use truckee_client::{Error as ClientError, File, FileStatus, WriteReceipt};

use crate::displacement::Displaced;
use crate::page::DirectoryState;
use crate::tree::{Tree, TreeResult};
use crate::{
    Attributes, Directory, Entry, Error, FileKind, NewEntry, Precondition, Result, validate_name,
};

/// How often a change starts again because an entry that it needs is being renamed.
pub(crate) const MAX_ATTEMPTS: u32 = 16;

/// The result of one attempt at a change.
pub(crate) enum Attempt<T> {
    Applied(T),
    /// The entry with this name is the source of a rename, which must be settled first.
    Blocked(Vec<u8>),
}

impl Directory {
    /// Creates a file, or a symbolic link whose target is `data`, unless `name` exists. It takes
    /// four or five round trips. For a larger file, call [`Directory::store_file`].
    pub async fn create_file(
        &self,
        name: &[u8],
        attributes: Attributes,
        data: impl Into<Bytes>,
    ) -> Result<(Entry, File, FileStatus)> {
        validate_name(name)?;
        self.get_sealer()?;
        if attributes.kind == FileKind::Directory {
            return Err(Error::IsDirectory(name.to_vec()));
        }
        let encoding = self.directories.get_options().encoding;
        let (file, status) =
            self.directories.create_unlinked_file(encoding, attributes, data.into()).await?;
        let entry = self.adopt_file(name, attributes.kind, &file, Precondition::Absent).await?;
        Ok((entry, file, status))
    }

    /// Allocates a file, lets `write` commit its first version, and makes `name` its owning entry.
    pub async fn store_file(
        &self,
        name: &[u8],
        kind: FileKind,
        precondition: Precondition,
        write: impl AsyncFnOnce(&File) -> Result<WriteReceipt, ClientError>,
    ) -> Result<(File, WriteReceipt)> {
        validate_name(name)?;
        self.get_sealer()?;
        let encoding = self.directories.get_options().encoding;
        let file = self.directories.get_client().allocate_file(encoding).await?;
        let receipt = write(&file).await.map_err(|error| Error::from(error).into_definite())?;
        self.adopt_file(name, kind, &file, precondition).await?;
        Ok((file, receipt))
    }

    /// Creates an empty subdirectory, unless `name` exists.
    pub async fn create_directory(
        &self,
        name: &[u8],
        attributes: Attributes,
    ) -> Result<(Entry, Self)> {
        validate_name(name)?;
        self.get_sealer()?;
        let child =
            self.directories.create_unlinked_directory(attributes, Some(&self.root)).await?;
        let (kind, file) = (FileKind::Directory, child.get_file());
        Ok((self.adopt_file(name, kind, file, Precondition::Absent).await?, child))
    }

    /// Makes `name` the owning entry of `file`, which was just created and has no entry. If that
    /// definitely fails, it deletes `file`.
    pub async fn adopt_file(
        &self,
        name: &[u8],
        kind: FileKind,
        file: &File,
        precondition: Precondition,
    ) -> Result<Entry> {
        let entry = NewEntry { kind, capability: file.get_capability().clone(), is_owner: true };
        let result = self.insert_entry(name, &entry, precondition).await;
        if let Err(error) = &result
            && !error.is_indeterminate()
            // During an outage the deletion would only add a second timeout.
            && !matches!(error, Error::Client(ClientError::Unavailable(_)))
        {
            let _ = file.delete().await;
        }
        result
    }

    /// Stores `entry` under `name`. A replaced owning entry goes to the trash.
    ///
    /// An entry that is not the owner is no POSIX hard link: it does not keep the file alive.
    pub async fn insert_entry(
        &self,
        name: &[u8],
        entry: &NewEntry,
        precondition: Precondition,
    ) -> Result<Entry> {
        let stored = entry.to_stored(self.get_sealer()?)?;
        let inserted = Entry::new(name, stored.clone(), Some(self.get_sealer()?.clone()));
        let is_directory = entry.kind == FileKind::Directory;
        let displacement =
            self.prepare_displacement(name, precondition, Some(is_directory)).await?;
        let change = move |tree: &mut Tree| {
            let current = tree.get_entry(&displacement.name)?;
            // Replacing the owner with a link to the same file would put a linked file in the trash.
            if current.is_some_and(|current| current.file_id == stored.file_id) {
                return Err(Error::AlreadyExists(displacement.name.clone()).into());
            }
            displacement.replace_entry(tree, &stored)
        };
        let displaced = self.apply_change(change).await?;
        if let Err((error, trash_id)) = self.confirm_displacement(displaced, precondition).await {
            let inserted_file = Precondition::File(entry.capability.get_file_id());
            self.undo_displacement(trash_id, name, inserted_file).await?;
            return Err(error);
        }
        inserted.inspect(|entry| self.record_location(entry))
    }

    /// Removes a file or a symbolic link. An owning entry goes to the trash, and is returned.
    pub async fn remove_file(
        &self,
        name: &[u8],
        precondition: Precondition,
    ) -> Result<Option<Entry>> {
        self.remove_checked_entry(name, precondition, false).await
    }

    /// Removes a subdirectory if it is empty. Returns the entry if it was the owner.
    pub async fn remove_directory(&self, name: &[u8]) -> Result<Option<Entry>> {
        self.remove_checked_entry(name, Precondition::Any, true).await
    }

    /// Removes an entry of any type. An owned subdirectory goes to the trash with all its contents.
    ///
    /// A version in `precondition` is only checked before the removal.
    pub async fn remove_tree(&self, name: &[u8], precondition: Precondition) -> Result<()> {
        let displacement = self.prepare_displacement(name, precondition, None).await?;
        match self.apply_change(move |tree| displacement.remove_entry(tree)).await? {
            Displaced::Nothing => return Err(Error::NotFound(name.to_vec())),
            Displaced::Link => {}
            Displaced::Owner(trashed) => {
                self.schedule_purge(trashed.id).await;
                // The removal is complete. This only stops open handles from adding to the trash.
                if let Err(error) =
                    self.set_subtree_state(&trashed.entry, DirectoryState::Removed).await
                {
                    tracing::warn!("cannot mark a removed directory: {error}");
                }
            }
        }
        Ok(())
    }

    async fn remove_checked_entry(
        &self,
        name: &[u8],
        precondition: Precondition,
        is_directory: bool,
    ) -> Result<Option<Entry>> {
        let displacement =
            self.prepare_displacement(name, precondition, Some(is_directory)).await?;
        let displaced = self.apply_change(move |tree| displacement.remove_entry(tree)).await?;
        let owner = match &displaced {
            Displaced::Nothing => return Err(Error::NotFound(name.to_vec())),
            Displaced::Link => None,
            Displaced::Owner(trashed) => Some(trashed.entry.clone()),
        };
        if let Err((error, trash_id)) = self.confirm_displacement(displaced, precondition).await {
            self.undo_displacement(trash_id, name, Precondition::Absent).await?;
            return Err(error);
        }
        Ok(owner)
    }

    /// Applies `change`, settling each rename that blocks it.
    pub(crate) async fn apply_change<T: Send + Sync + 'static>(
        &self,
        change: impl Fn(&mut Tree) -> TreeResult<Attempt<T>> + Clone + Send + Sync + 'static,
    ) -> Result<T> {
        for _ in 0..MAX_ATTEMPTS {
            match self.shared.store.change_tree(change.clone()).await {
                Ok(Attempt::Applied(output)) => return Ok(output),
                Ok(Attempt::Blocked(name)) => self.settle_move(&name, &self.get_root()).await?,
                Err(Error::Removed) => self.reactivate_directory().await?,
                Err(error) => return Err(error),
            }
        }
        Err(Error::Contended { attempt_count: MAX_ATTEMPTS })
    }

    /// Clears the removed state of a directory that an active directory owns. An interrupted restore
    /// leaves one, and so does a rename out of a subtree that is being removed.
    fn reactivate_directory(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let location = self.shared.location.lock().clone().ok_or(Error::Removed)?;
            let parent = self.with_shared(location.parent);
            let entry = parent.find_entry(&location.name).await?;
            if !entry.is_some_and(|entry| entry.is_owner && entry.file_id == self.get_file_id()) {
                return Err(Error::Removed);
            }
            if parent.shared.store.read_tree(|tree| tree.get_state()).await?
                != DirectoryState::Active
            {
                parent.reactivate_directory().await?;
            }
            let activate = |tree: &mut Tree| tree.set_state(DirectoryState::Active);
            self.shared.store.change_tree(activate).await.map_err(Error::into_definite)
        })
    }
}
