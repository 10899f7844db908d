//! Makes one name refer to the file that it has in the snapshot, or to a copy of it.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use truckee_client::{Error as ClientError, FileId};
use truckee_directory::{Directory, Entry, Error, FileKind, Precondition};

use super::locations::{build_displaced_name, ignore_absent_file};
use super::{LostFile, Pair, Restorer};
use crate::copy::Node;
use crate::copy::node::{Description, GridOrigin};
use crate::directories::check_directory;
use crate::exit::{find_cause, ignore_deleted};

impl Restorer {
    pub(super) fn to_snapshot_node(&self, entry: &Entry) -> Node {
        Node::Grid(self.snapshot.clone(), GridOrigin::Entry(entry.clone().into()))
    }

    /// Returns the existing entry of `pair`, if it refers to the source's file or to its copy.
    pub(super) fn find_restored_entry<'a>(&self, pair: &'a Pair) -> Option<&'a Entry> {
        let copy_id = self.copies.lock().get(&pair.source.file_id).map(|it| it.get_file_id());
        let expected = (copy_id.unwrap_or(pair.source.file_id), pair.source.is_link());
        pair.existing.as_ref().filter(|entry| (entry.file_id, entry.is_link()) == expected)
    }

    /// Returns whether the file of `entry` existed in the snapshot, and `recode` had not replaced it.
    pub(super) async fn is_in_snapshot(&self, entry: &Entry) -> Result<bool> {
        let node = self.to_snapshot_node(entry);
        match Box::pin(node.fetch_description()).await {
            Err(error) if matches!(find_cause(&error), Some(ClientError::Replaced)) => Ok(false),
            result => Ok(ignore_absent_file(result)?.is_some()),
        }
    }

    /// Returns the existing entry of `pair`, if an interrupted restore may have created it.
    async fn find_possible_copy<'a>(&self, pair: &'a Pair<'_>) -> Result<Option<&'a Entry>> {
        let Pair { source, existing: Some(entry), .. } = pair else { return Ok(None) };
        let is_similar =
            entry.kind == source.kind && !entry.is_link() && entry.file_id != source.file_id;
        if !is_similar || self.is_in_snapshot(entry).await? {
            return Ok(None);
        }
        let nodes = [self.to_snapshot_node(source), Node::from_entry(pair.parent, entry.clone())];
        let (was_scratch, is_scratch) =
            tokio::try_join!(nodes[0].is_scratch(), nodes[1].is_scratch())?;
        Ok((is_scratch == was_scratch).then_some(entry))
    }

    pub(super) async fn remove_entry(
        &self,
        path: &Path,
        parent: &Directory,
        entry: &Entry,
    ) -> Result<()> {
        self.steps.record_step();
        Box::pin(parent.remove_tree(&entry.name, Precondition::File(entry.file_id))).await?;
        self.report_change("delete", path);
        Ok(())
    }

    /// Returns whether `entry` may own a file that another path needs.
    async fn may_be_needed(&self, entry: &Entry) -> Result<bool> {
        if entry.is_link() || entry.kind == FileKind::Directory {
            return Ok(!entry.is_link());
        }
        Ok(self.linked_ids.lock().contains(&entry.file_id)
            || !self.locations.is_complete()
            || (self.locations.has_location(entry.file_id)
                && (self.successors.has_copy(entry.file_id) || self.is_in_snapshot(entry).await?)))
    }

    /// Returns the precondition with which the source takes the name of `pair`. An entry that another path
    /// may need gets a temporary name, and any other file is replaced in the same transaction.
    pub(super) async fn vacate_name(&self, pair: &Pair<'_>) -> Result<Precondition> {
        self.steps.record_step();
        let Some(entry) = &pair.existing else { return Ok(Precondition::Absent) };
        if self.may_be_needed(entry).await? {
            let mut location = self.locations.lock_or_record_location(pair.parent, entry).await;
            if location.is_at(pair.parent, &entry.name) {
                location.displace_entry(&self.locations).await?;
            }
        } else if pair.source.kind == FileKind::Directory {
            self.remove_entry(&pair.path, pair.parent, entry).await?;
        } else {
            return Ok(Precondition::File(entry.file_id));
        }
        Ok(Precondition::Absent)
    }

    /// Gives the file `file_id`, which has a location, the name of `pair`.
    async fn replace_with_file(&self, pair: &Pair<'_>, file_id: FileId) -> Result<()> {
        let precondition = self.vacate_name(pair).await?;
        self.locations.move_file(file_id, (pair.parent, &pair.source.name), precondition).await
    }

    /// Returns whether the file of `entry` still exists, and can be moved back.
    async fn is_reusable(&self, parent: &Directory, entry: &Entry) -> Result<bool> {
        if !self.locations.has_location(entry.file_id) {
            return Ok(false);
        }
        let fetch_status = async { Ok(parent.open_file(entry).await?.get_status().await?) };
        Ok(ignore_deleted(fetch_status.await)?.is_some()
            && Box::pin(self.make_movable(entry.file_id)).await?)
    }

    pub(super) async fn restore_directory(&self, pair: &Pair<'_>) -> Result<Directory> {
        let Pair { path, source, parent, .. } = pair;
        let open_directory = async |entry: &Entry| {
            let directory = parent.open_directory(entry).await?;
            check_directory(&directory).await.map(|()| directory)
        };
        if let Some(entry) = self.find_restored_entry(pair) {
            if let Some(directory) = ignore_deleted(open_directory(entry).await)? {
                return Ok(directory);
            }
        } else if self.is_reusable(parent, source).await? {
            self.replace_with_file(pair, source.file_id).await?;
            self.report_change("move", path);
            return open_directory(source).await;
        } else if let Some(entry) = self.find_possible_copy(pair).await?
            && let Some(copy) = ignore_deleted(open_directory(entry).await)?
        {
            self.copies.lock().insert(source.file_id, copy.get_capability().clone());
            return Ok(copy);
        }
        self.locations.check_complete()?;
        self.vacate_name(pair).await?;
        let original = self.snapshot.open_root(&source.get_capability()?).await?;
        let copy = self.create_directory(&original, parent, &source.name).await?;
        self.copies.lock().insert(source.file_id, copy.get_capability().clone());
        self.report_change("create", &path.join(""));
        Ok(copy)
    }

    /// Gives the file of `entry`, which is in `pair.parent`, the source's contents and attributes.
    async fn revert_entry(
        &self,
        pair: &Pair<'_>,
        entry: &Entry,
        source: &Description,
    ) -> Result<()> {
        if entry.file_id != pair.source.file_id {
            self.copies.lock().insert(pair.source.file_id, entry.get_capability()?);
            Box::pin(self.write_source_bytes(pair, entry)).await?;
        }
        let file = (pair.parent.get_directories(), pair.parent.open_file(entry).await?);
        Box::pin(self.revert_file(&pair.path, source, file, Some((pair.parent, entry)))).await
    }

    /// Returns the name under which the source of `pair` is prepared. A name that another file has changes
    /// only once the source is ready.
    fn choose_staging_name(pair: &Pair<'_>, file_id: FileId) -> Vec<u8> {
        match pair.existing {
            Some(_) => build_displaced_name(&pair.source.name, file_id),
            None => pair.source.name.clone(),
        }
    }

    /// Moves the file of `entry` to the name of `pair`, and reverts it.
    async fn move_file_back(
        &self,
        pair: &Pair<'_>,
        mut entry: Entry,
        source: &Description,
    ) -> Result<()> {
        entry.name = Self::choose_staging_name(pair, entry.file_id);
        self.steps.record_step();
        let slot = (pair.parent, &entry.name[..]);
        self.locations.move_file(entry.file_id, slot, Precondition::Absent).await?;
        self.report_change("move", &pair.path);
        self.revert_entry(pair, &entry, source).await?;
        match pair.existing {
            Some(_) => self.replace_with_file(pair, entry.file_id).await,
            None => Ok(()),
        }
    }

    /// Replaces the existing entry of `pair` with a copy of the source, which has `size` bytes.
    async fn replace_with_copy(&self, pair: &Pair<'_>, size: u64) -> Result<()> {
        let Pair { source, parent, .. } = pair;
        self.locations.check_complete()?;
        self.steps.record_step();
        let copy = match &pair.existing {
            Some(entry) if self.may_be_needed(entry).await? => {
                let name = Self::choose_staging_name(pair, source.file_id);
                let copy = self.copy_file(pair, (&name, Precondition::Any), size).await?;
                let entry = parent.get_entry(&name).await?;
                ensure!(entry.file_id == copy.get_file_id(), Error::EntryChanged(name));
                drop(self.locations.lock_or_record_location(parent, &entry).await);
                self.replace_with_file(pair, entry.file_id).await?;
                copy
            }
            _ => self.copy_file(pair, (&source.name, self.vacate_name(pair).await?), size).await?,
        };
        self.copies.lock().insert(source.file_id, copy);
        self.report_change("copy", &pair.path);
        Ok(())
    }

    /// Describes the source of `pair`, unless the snapshot never had its contents.
    async fn describe_source(&self, pair: &Pair<'_>) -> Result<Option<Description>> {
        let node = self.to_snapshot_node(&pair.source);
        let description = ignore_absent_file(node.fetch_description().await)?;
        // Only a tombstone leaves no final version.
        let fetch_final_version =
            async { Ok(pair.parent.open_file(&pair.source).await?.get_final_metadata().await?) };
        if description.is_none() && ignore_deleted(fetch_final_version.await)?.is_none() {
            bail!(LostFile(
                "the grid's administrator has deleted the file, also from snapshots".into()
            ));
        }
        Ok(description)
    }

    pub(super) async fn restore_file(&self, pair: &Pair<'_>) -> Result<()> {
        let Pair { source, parent, existing, .. } = pair;
        let Some(description) = self.describe_source(pair).await? else { return Ok(()) };
        let successor = match self.find_restored_entry(pair) {
            Some(_) => None,
            None => Box::pin(self.choose_successor(pair)).await?,
        };
        let has_successor = |entry: &&Entry| {
            !entry.is_link() && successor.as_ref().is_some_and(|it| it.file_id == entry.file_id)
        };
        if let Some(entry) =
            self.find_restored_entry(pair).or(existing.as_ref().filter(has_successor))
            && ignore_deleted(self.revert_entry(pair, entry, &description).await)?.is_some()
        {
            return Ok(());
        }
        if let Some(entry) = existing.as_ref().filter(|entry| entry.kind == FileKind::File) {
            // Its replacement checks this too, but only after the source has been moved or copied.
            Box::pin(parent.check_unused(entry)).await?;
        }
        for entry in successor.iter().chain([source]) {
            if self.is_reusable(parent, entry).await? {
                if successor.is_none() && self.locations.is_in_trash(entry.file_id).await {
                    // A file that the scan could not read may be its copy by `recode`.
                    self.locations.check_complete()?;
                }
                return Box::pin(self.move_file_back(pair, entry.clone(), &description)).await;
            }
        }
        if let Some(entry) = self.find_possible_copy(pair).await?
            && ignore_deleted(Box::pin(self.has_source_bytes(pair, entry)).await)? == Some(true)
        {
            self.copies.lock().insert(source.file_id, entry.get_capability()?);
            let file = (parent.get_directories(), parent.open_file(entry).await?);
            return Box::pin(self.revert_file(
                &pair.path,
                &description,
                file,
                Some((parent, entry)),
            ))
            .await;
        }
        Box::pin(self.replace_with_copy(pair, description.size)).await
    }
}
