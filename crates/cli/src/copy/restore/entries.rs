//! Makes one name refer to the file that it has in the snapshot, or to a copy of it.

use std::path::Path;

use anyhow::Result;
use truckee_directory::{Directory, Entry, FileKind, NewEntry, Precondition};

use super::locations::ignore_absent_file;
use super::{Pair, Restorer};
use crate::copy::Node;
use crate::copy::node::GridOrigin;
use crate::directories::check_directory;
use crate::exit::ignore_deleted;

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

    async fn is_in_snapshot(&self, entry: &Entry) -> Result<bool> {
        let node = self.to_snapshot_node(entry);
        Ok(ignore_absent_file(Box::pin(node.fetch_description()).await)?.is_some())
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

    /// Frees the name of `pair`. An entry that another path may need gets a temporary name.
    async fn vacate_name(&self, pair: &Pair<'_>) -> Result<()> {
        self.steps.record_step();
        let Some(entry) = &pair.existing else { return Ok(()) };
        if !entry.is_link()
            && let Some(mut location) = self.locations.lock_location(entry.file_id).await
            && (entry.kind == FileKind::Directory
                || self.is_in_snapshot(entry).await?
                || self.successors.has_copy(entry.file_id))
        {
            if location.is_at(pair.parent, &entry.name) {
                location.displace_entry(entry.file_id).await?;
            }
            return Ok(());
        }
        self.remove_entry(&pair.path, pair.parent, entry).await
    }

    /// Returns whether the name of `pair` now owns the source's file. That may have been deleted.
    pub(super) async fn reuse_source(&self, pair: &Pair<'_>) -> Result<bool> {
        if self.find_restored_entry(pair).is_some() {
            return Ok(true);
        }
        let lock_location = || self.locations.lock_location(pair.source.file_id);
        match lock_location().await {
            Some(location) if location.is_movable().await? => {}
            _ => return Ok(false),
        }
        self.vacate_name(pair).await?;
        let mut location = lock_location().await.expect("no location is removed");
        location.move_to_source_path(pair).await?;
        self.report_change("move", &pair.path);
        Ok(true)
    }

    pub(super) async fn restore_directory(&self, pair: &Pair<'_>) -> Result<Directory> {
        let Pair { path, source, parent, .. } = pair;
        let open_directory = async |entry: &Entry| {
            let directory = parent.open_directory(entry).await?;
            check_directory(&directory).await.map(|()| directory)
        };
        if self.reuse_source(pair).await? {
            match ignore_deleted(open_directory(source).await)? {
                Some(directory) => return Ok(directory),
                None => self.remove_entry(path, parent, source).await?,
            }
        } else if let Some(entry) = self.find_possible_copy(pair).await?
            && let Some(copy) = ignore_deleted(open_directory(entry).await)?
        {
            self.copies.lock().insert(source.file_id, copy.get_capability().clone());
            return Ok(copy);
        } else {
            self.vacate_name(pair).await?;
        }
        let original = self.snapshot.open_root(&source.get_capability()?).await?;
        let copy = self.create_directory(&original, parent, &source.name).await?;
        self.copies.lock().insert(source.file_id, copy.get_capability().clone());
        self.report_change("create", &path.join(""));
        Ok(copy)
    }

    pub(super) async fn restore_file(&self, pair: &Pair<'_>) -> Result<()> {
        let Pair { path, source, parent, .. } = pair;
        let node = self.to_snapshot_node(source);
        let Some(description) = ignore_absent_file(node.fetch_description().await)? else {
            return Ok(());
        };
        let revert_entry = async |entry: &Entry| {
            let file = (parent.get_directories(), parent.open_file(entry).await?);
            Box::pin(self.revert_file(path, &description, file)).await
        };
        if let Some(entry) = Box::pin(self.reuse_successor(pair)).await? {
            return revert_entry(&entry).await;
        } else if self.reuse_source(pair).await? {
            match ignore_deleted(revert_entry(source).await)? {
                Some(()) => return Ok(()),
                None => self.remove_entry(path, parent, source).await?,
            }
        } else if let Some(entry) = self.find_possible_copy(pair).await?
            && ignore_deleted(Box::pin(self.has_source_bytes(pair, entry)).await)? == Some(true)
        {
            self.copies.lock().insert(source.file_id, entry.get_capability()?);
            return revert_entry(entry).await;
        } else {
            self.vacate_name(pair).await?;
        }
        Box::pin(self.copy_file(pair, description.size)).await?;
        let capability = parent.get_entry(&source.name).await?.get_capability()?;
        self.copies.lock().insert(source.file_id, capability);
        Ok(())
    }

    pub(super) async fn restore_link(&self, pair: &Pair<'_>) -> Result<()> {
        let Pair { path, source, parent, .. } = pair;
        let has_same_access = |entry: &Entry| entry.is_writable() == source.is_writable();
        if self.find_restored_entry(pair).is_some_and(has_same_access) {
            return Ok(());
        }
        let copy = self.copies.lock().get(&source.file_id).cloned();
        let capability = match copy {
            Some(copy) if source.is_writable() => copy,
            Some(copy) => copy.to_read().expect("a write capability has a read key"),
            None => source.get_capability()?,
        };
        if let Some(entry) = &pair.existing {
            self.remove_entry(path, parent, entry).await?;
        }
        self.steps.record_step();
        let link = NewEntry { kind: source.kind, capability, is_owner: false };
        Box::pin(parent.insert_entry(&source.name, &link, Precondition::Absent)).await?;
        self.report_change("link", path);
        Ok(())
    }
}
