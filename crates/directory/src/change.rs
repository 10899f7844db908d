//! Inserts and removes entries.

use truckee_client::FileId;

use crate::backoff::Backoff;
use crate::displacement::{Displacement, Purpose};
use crate::page::DirectoryState;
use crate::tree::{Tree, TreeResult};
use crate::{Directory, Entry, Error, NewEntry, Precondition, Result, TreePreconditions};

impl Directory {
    /// Stores `entry` under `name`. A replaced entry goes to the trash.
    ///
    /// An entry that is not the owner is no POSIX hard link: it does not keep the file alive.
    pub async fn insert_entry(
        &self,
        name: &[u8],
        entry: &NewEntry,
        precondition: Precondition,
    ) -> Result<Entry> {
        self.store_entry(name, entry, precondition, &[], |_| Ok(())).await
    }

    /// Like [`Self::insert_entry`], and in the same change points `links` at the file and applies `other_step`.
    pub(crate) async fn store_entry(
        &self,
        name: &[u8],
        entry: &NewEntry,
        precondition: Precondition,
        links: &[(Self, Entry)],
        other_step: impl Fn(&mut Tree) -> TreeResult<()> + Clone + Send + Sync + 'static,
    ) -> Result<Entry> {
        let mut displacement =
            Displacement::new(self, name, precondition, Purpose::Replace(entry.kind))?;
        let stored = entry.to_stored(self.get_sealer()?)?;
        let mut backoff = Backoff::new(self.get_entropy());
        loop {
            let target = displacement.find_target().await?;
            let mut transaction = displacement.plan_transaction(target).await?;
            let (plan, new_entry, other_step) =
                (displacement.clone(), stored.clone(), other_step.clone());
            transaction.add_step(self, move |tree| {
                // Replacing the owner with a link to the same file would put a linked file in the trash.
                if tree.get_entry(&plan.name)?.is_some_and(|old| {
                    old.file_id == new_entry.file_id && (old.is_owner || new_entry.is_owner)
                }) {
                    return Err(Error::AlreadyExists(plan.name.clone()).into());
                }
                plan.replace_entry(tree, &new_entry)?;
                other_step(tree)
            });
            for (directory, link) in links {
                let read_capability =
                    entry.capability.to_read().filter(|_| !link.has_write_secret());
                let capability = read_capability.unwrap_or_else(|| entry.capability.clone());
                let new_link = NewEntry { kind: entry.kind, capability, is_owner: false };
                let (link, new_link) = (link.clone(), new_link.to_stored(directory.get_sealer()?)?);
                transaction.add_step(directory, move |tree| {
                    if tree.get_entry(&link.name)?.as_ref() != Some(&link.stored) {
                        return Err(Error::EntryChanged(link.name.clone()).into());
                    }
                    tree.put_entry(&link.name, &new_link)
                });
            }
            if displacement.commit_transaction(transaction).await? {
                return self.build_found_entry(name, stored);
            }
            backoff.wait_for_retry().await?;
        }
    }

    /// Removes a file or a symbolic link. The entry goes to the trash, and is returned if it is the
    /// owner.
    pub async fn remove_file(
        &self,
        name: &[u8],
        precondition: Precondition,
    ) -> Result<Option<Entry>> {
        self.remove_entry(Displacement::new(self, name, precondition, Purpose::RemoveFile)?).await
    }

    /// Like [`Self::remove_file`], for a process that holds write locks on the files `locked_ids`. If `name` is
    /// the journal of one, [`Self::restore_tree`] will skip it.
    pub async fn remove_file_under_locks(
        &self,
        name: &[u8],
        precondition: Precondition,
        locked_ids: &[FileId],
    ) -> Result<Option<Entry>> {
        let mut displacement = Displacement::new(self, name, precondition, Purpose::RemoveFile)?;
        displacement.is_finished_journal =
            Box::pin(self.is_journal_of_own_lock(name, locked_ids)).await?;
        self.remove_entry(displacement).await
    }

    /// Removes an empty subdirectory, or a link to any directory. Returns the entry if it was the
    /// owner.
    pub async fn remove_directory(&self, name: &[u8]) -> Result<Option<Entry>> {
        self.remove_directory_if(name, Precondition::Any).await
    }

    /// Like [`Directory::remove_directory`], with a precondition.
    pub async fn remove_directory_if(
        &self,
        name: &[u8],
        precondition: Precondition,
    ) -> Result<Option<Entry>> {
        self.remove_entry(Displacement::new(
            self,
            name,
            precondition,
            Purpose::RemoveEmptyDirectory,
        )?)
        .await
    }

    /// Removes an entry of any type. An owned subdirectory goes to the trash with all its contents.
    pub async fn remove_tree(&self, name: &[u8], precondition: Precondition) -> Result<()> {
        self.remove_tree_if(name, precondition, None).await
    }

    /// Like [`Directory::remove_tree`]. In a bulk command from feature level 1 on, it fails with
    /// [`Error::EntryChanged`] at an entry below `name` that `descendants` lacks or does not accept.
    pub async fn remove_tree_if(
        &self,
        name: &[u8],
        precondition: Precondition,
        descendants: Option<TreePreconditions>,
    ) -> Result<()> {
        let mut displacement = Displacement::new(self, name, precondition, Purpose::RemoveTree)?;
        displacement.descendants = descendants.map(Into::into);
        if let Some(entry) = self.remove_entry(displacement).await? {
            self.propagate_state(&entry, DirectoryState::Removed).await;
        }
        Ok(())
    }

    async fn remove_entry(&self, mut displacement: Displacement) -> Result<Option<Entry>> {
        let mut backoff = Backoff::new(self.get_entropy());
        loop {
            let target = displacement.find_target().await?;
            let mut transaction = displacement.plan_transaction(target).await?;
            let plan = displacement.clone();
            transaction.add_step(self, move |tree| plan.remove_entry(tree));
            if displacement.commit_transaction(transaction).await? {
                return Ok(displacement.get_trashed_owner());
            }
            backoff.wait_for_retry().await?;
        }
    }
}
