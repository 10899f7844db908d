//! Renames an entry, within a directory or across two.

use truckee_client::{ContentId, FileId, FileStatus};

use crate::ancestry::DirectoryMove;
use crate::backoff::Backoff;
use crate::displacement::{Displacement, Purpose, fetch_status_for_plan};
use crate::file_intent::build_rename_label;
use crate::file_leases::LeaseWait;
use crate::intent::check_plan;
use crate::transaction::ContentCheck;
use crate::{Directory, Entry, Error, FileKind, NewEntry, Precondition, Result};

impl Directory {
    /// Gives the entry `name` the name `new_name` in `destination`, atomically, as POSIX `rename` does.
    ///
    /// `precondition` applies to the entry that is replaced, which goes to the trash. A directory
    /// replaces only an empty directory or a directory link. Unlike in POSIX, an entry replaces a link
    /// to its own file, because a link does not keep the file alive.
    ///
    /// # Errors
    ///
    /// [`truckee_client::Error::Leased`] if another client holds an exclusive lease on either file
    /// for [`crate::DirectoryOptions::busy_timeout`]. [`Error::OntoOwner`] if the source is a link
    /// to the file that `new_name` owns.
    pub async fn rename_entry(
        &self,
        name: &[u8],
        destination: &Self,
        new_name: &[u8],
        precondition: Precondition,
    ) -> Result<()> {
        self.rename_entry_if((name, None), destination, new_name, precondition).await
    }

    /// Like [`Directory::rename_entry`], but with `source_contents` it fails with
    /// [`Error::EntryChanged`] unless `name` refers to that regular file with those bytes.
    pub async fn rename_entry_if(
        &self,
        (name, source_contents): (&[u8], Option<(FileId, ContentId)>),
        destination: &Self,
        new_name: &[u8],
        precondition: Precondition,
    ) -> Result<()> {
        let source = (name, source_contents.map(|(file_id, _)| file_id), source_contents);
        self.rename_checked_entry(source, destination, new_name, precondition).await
    }

    /// Like [`Directory::rename_entry`], but fails with [`Error::EntryChanged`] unless the name of `entry`
    /// still refers to its file.
    pub async fn rename_listed_entry(
        &self,
        entry: &Entry,
        destination: &Self,
        new_name: &[u8],
        precondition: Precondition,
    ) -> Result<()> {
        let source = (&entry.name[..], Some(entry.file_id), None);
        self.rename_checked_entry(source, destination, new_name, precondition).await
    }

    async fn rename_checked_entry(
        &self,
        (name, source_id, source_contents): (&[u8], Option<FileId>, Option<(FileId, ContentId)>),
        destination: &Self,
        new_name: &[u8],
        precondition: Precondition,
    ) -> Result<()> {
        self.get_sealer()?;
        let purpose = Purpose::Replace(FileKind::File);
        let mut displacement = Displacement::new(destination, new_name, precondition, purpose)?;
        let (mut backoff, mut lease_wait) =
            (Backoff::new(self.get_entropy()), LeaseWait::new(self));
        loop {
            let check_source = |entry: Entry| async move {
                let result = match self.directories.get_bulk_operation() {
                    Some(_) => Box::pin(self.check_any_lease(name, Some(&entry))).await,
                    None => Box::pin(self.check_exclusive_lease(&entry)).await,
                };
                Ok::<_, Error>((result, entry))
            };
            let source = self.follow_entry(name, check_source);
            let ((lease_result, source), target) =
                tokio::try_join!(biased; source, destination.find_entry(new_name))?;
            if let Some(marker) = &source.stored.marker {
                Box::pin(self.settle_marker(name, marker, &destination.get_root())).await?;
            } else if (self.get_file_id(), name) == (destination.get_file_id(), new_name) {
                return precondition.check_entry(name, Some(&source.stored));
            } else if target
                .as_ref()
                .is_some_and(|old| old.file_id == source.file_id && old.is_owner)
            {
                // Two owners are one entry, which the lookups saw before and after a rename.
                if !source.is_owner {
                    precondition.check_entry(new_name, Some(&source.stored))?;
                    return Err(Error::OntoOwner(new_name.to_vec()));
                }
            } else {
                let attempt = async {
                    lease_result?;
                    let source_condition = source_id.map_or(Precondition::Any, Precondition::File);
                    source_condition.check_entry(name, Some(&source.stored))?;
                    Box::pin(self.check_scratch_move(&source, destination)).await?;
                    // The transaction checks the target's leases too, but polling costs less.
                    if let Some(target) = target.as_ref().filter(|_| lease_wait.has_started()) {
                        destination.check_exclusive_lease(target).await?;
                    }
                    let check = self.plan_content_check(&source, source_contents).await?;
                    self.move_entry((source, check), destination, target, &mut displacement).await
                };
                match Box::pin(attempt).await {
                    Ok(true) => return Ok(()),
                    Ok(false) => {}
                    Err(error) => {
                        lease_wait.wait_for_retry(error).await?;
                        continue;
                    }
                }
            }
            backoff.wait_for_retry().await?;
        }
    }

    /// Fails unless `source` has `contents`, and returns the step that repeats this check.
    async fn plan_content_check(
        &self,
        source: &Entry,
        contents: Option<(FileId, ContentId)>,
    ) -> Result<Option<ContentCheck>> {
        let Some(contents) = contents else { return Ok(None) };
        let (file, name) = (self.open_file(source).await?, source.name.clone());
        let is_expected = |status: &FileStatus| (source.file_id, status.content_id) == contents;
        let status = fetch_status_for_plan(&file, source, is_expected).await?;
        if !is_expected(&status) {
            return Err(Error::EntryChanged(name));
        }
        // The file of a link keeps its owner, so no write to it can be lost.
        let label = build_rename_label(self.get_file_id(), &name, self.get_newest_version());
        let check = ContentCheck { file: file.to_content_exclusive(&status), name, label };
        Ok((!source.is_link()).then_some(check))
    }

    /// Returns `false` if `source` or `target` is out of date, or another client aborted the move.
    async fn move_entry(
        &self,
        (source, content_check): (Entry, Option<ContentCheck>),
        destination: &Self,
        target: Option<Entry>,
        displacement: &mut Displacement,
    ) -> Result<bool> {
        let (kind, is_owner) = (source.kind, source.is_owner);
        let moved = NewEntry { kind, capability: source.get_capability()?, is_owner };
        let moved = moved.to_stored(destination.get_sealer()?)?;
        displacement.purpose = Purpose::Replace(kind);
        let mut transaction = displacement.plan_transaction(target).await?;
        transaction.content_check = content_check;
        if kind == FileKind::Directory && self.get_file_id() != destination.get_file_id() {
            let (parent, entry, destination) = (self.clone(), source.clone(), destination.clone());
            transaction.directory_move = Some(DirectoryMove { parent, entry, destination });
        }
        transaction.add_step(self, move |tree| {
            check_plan(tree.get_entry(&source.name)?.as_ref() == Some(&source.stored))?;
            tree.check_active()?;
            tree.remove_entry(&source.name)
        });
        let (plan, entry) = (displacement.clone(), moved.clone());
        let arrival_id = self.get_entropy().generate_u128();
        transaction.add_step(destination, move |tree| {
            let old = tree.get_entry(&plan.name)?;
            check_plan(!old.is_some_and(|old| old.file_id == entry.file_id && old.is_owner))?;
            plan.replace_entry(tree, &entry)?;
            tree.record_arrival(&entry, arrival_id)
        });
        let is_committed = displacement.commit_transaction(transaction).await?;
        if is_committed {
            destination.build_found_entry(&displacement.name, moved)?;
        }
        Ok(is_committed)
    }
}
