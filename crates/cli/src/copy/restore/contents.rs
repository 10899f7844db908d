//! Restores the bytes and attributes of one file.

use std::path::Path;
use std::time::SystemTime;

use anyhow::Result;
use truckee_client::{Capability, Edit, File, Retention};
use truckee_directory::{
    Attributes, Directories, Directory, Entry, FileKind, Precondition, mark_rewritten,
};

use super::locations::build_displaced_prefix;
use super::{Pair, Restorer};
use crate::copy::Node;
use crate::copy::differences::list_differences;
use crate::copy::extended_attributes::add_extended_attributes;
use crate::copy::node::{Description, NodeVersion};
use crate::copy::upload::find_custom_encoding;
use crate::exit::AppliedSteps;

/// Returns `current` with the mode, owner and modification time of `source`.
fn merge_attributes(current: Attributes, source: Attributes) -> Attributes {
    let Attributes { mode, user_id, group_id, modification_time, .. } = source;
    Attributes { mode, user_id, group_id, modification_time, ..current }
}

/// Puts the extended attributes of `current` in the trash of `parent`, on an empty file whose name
/// extends `name`, unless `source` has them all.
pub(in crate::copy) async fn trash_dropped_attributes(
    (parent, name): (&Directory, &[u8]),
    current: &Description,
    source: &Description,
    steps: &AppliedSteps,
) -> Result<()> {
    let attributes = &current.extended_attributes;
    if attributes.iter().all(|(name, value)| source.extended_attributes.get(name) == Some(value)) {
        return Ok(());
    }
    let name = [&build_displaced_prefix(name), &b"attributes"[..]].concat();
    let metadata = Attributes { mode: 0o600, ..Attributes::new(FileKind::File) }.to_metadata();
    let edit = add_extended_attributes(Edit::new().set_metadata(metadata), attributes.clone());
    let directories = parent.get_directories();
    let write_attributes = async |file: &File| directories.commit_edit(file, edit).await;
    steps.record_step();
    let (file, _) =
        parent.store_file(&name, FileKind::File, Precondition::Any, write_attributes).await?;
    parent.remove_file(&name, Precondition::File(file.get_capability().get_file_id())).await?;
    Ok(())
}

impl Restorer {
    /// Gives `file` the attributes of `source`. If that is an earlier version of it, the servers also
    /// restore its bytes, except those of a directory. It fails if `file` has left its `slot`.
    pub(super) async fn revert_file(
        &self,
        path: &Path,
        source: &Description,
        (directories, file): (&Directories, File),
        slot: Option<(&Directory, &Entry)>,
    ) -> Result<()> {
        let current = Description::fetch_latest(file).await?;
        let (NodeVersion::Grid(source_file, source_view), NodeVersion::Grid(file, view)) =
            (&source.version, &current.version)
        else {
            unreachable!("both files are on the grid");
        };
        let (attributes, source_status) = (source.attributes, source_view.get_status());
        let has_other_bytes = attributes.kind != FileKind::Directory
            && source_file.get_capability().get_file_id() == file.get_capability().get_file_id()
            && source_status.content_id != view.get_status().content_id;
        let edit = Attributes::update_in_edit(Edit::new().retry_on_conflict(), move |current| {
            *current = merge_attributes(*current, attributes);
            current.change_time = SystemTime::now();
        });
        let edit = if has_other_bytes {
            Box::pin(file.stage_restore(source_status.version, mark_rewritten(edit))).await?
        } else if current.extended_attributes != source.extended_attributes {
            let extended_attributes = source.extended_attributes.clone();
            edit.update_extended_attributes(move |stored| {
                stored.clone_from(&extended_attributes);
                Ok(())
            })
        } else if current.attributes != merge_attributes(current.attributes, attributes) {
            edit
        } else {
            return Ok(());
        };
        let is_directory = attributes.kind == FileKind::Directory;
        // Neither a directory nor an empty file gets a version.
        if let Some((parent, entry)) = slot.filter(|_| current.size == 0) {
            Box::pin(trash_dropped_attributes(
                (parent, &entry.name),
                &current,
                source,
                &self.steps,
            ))
            .await?;
        }
        let edit = if is_directory { edit.retain_parent(Retention::Never) } else { edit };
        match slot {
            Some(slot) => self.commit_to_entry(path, slot, edit).await?,
            None => {
                self.steps.record_step();
                Box::pin(directories.commit_edit(file, edit)).await?;
            }
        }
        self.report_change(if has_other_bytes { "update" } else { "attributes" }, path);
        Ok(())
    }

    /// Commits `edit` to the file of `entry`, unless that has left `parent`, or `parent` is no longer that of `path`.
    pub(super) async fn commit_to_entry(
        &self,
        path: &Path,
        (parent, entry): (&Directory, &Entry),
        edit: Edit,
    ) -> Result<()> {
        let names = self.list_directory_names(path.parent().unwrap_or(path));
        self.steps.record_step();
        Box::pin(parent.commit_to_entry(&names, entry, edit)).await?;
        Ok(())
    }

    /// Returns whether the file of `entry` has the bytes of the source of `pair`.
    pub(super) async fn has_source_bytes(&self, pair: &Pair<'_>, entry: &Entry) -> Result<bool> {
        let nodes =
            [self.to_snapshot_node(&pair.source), Node::from_entry(pair.parent, entry.clone())];
        let (source, existing) = tokio::try_join!(nodes[0].open_file(0), nodes[1].open_file(0))?;
        let size = source.description.size;
        if size != existing.description.size {
            return Ok(false);
        }
        let (_permit, range) = (self.engine.acquire_transfer_permit(size).await?, 0..size);
        Ok(list_differences(&source, &existing, &[range], false, |_| {}).await?.is_empty())
    }

    /// Stores the source of `pair`, which has `size` bytes, as a new file under `name`.
    pub(super) async fn copy_file(
        &self,
        pair: &Pair<'_>,
        (name, precondition): (&[u8], Precondition),
        size: u64,
    ) -> Result<Capability> {
        let Pair { path, parent, .. } = pair;
        let _permit = self.engine.acquire_transfer_permit(size).await?;
        let node = self.to_snapshot_node(&pair.source);
        let source = node.open_file(size).await?;
        let description = &source.description;
        let custom_encoding = find_custom_encoding(&node, description);
        let encoding = self.engine.choose_encoding(parent, path, size, custom_encoding).await?;
        let attributes = Attributes { change_time: SystemTime::now(), ..description.attributes };
        let settings = Edit::new().set_metadata(attributes.to_metadata());
        let settings = add_extended_attributes(settings, description.extended_attributes.clone());
        let slot = (*parent, name, precondition);
        // A file in a snapshot is no scratch file, whatever its directory is.
        let prepare_commit = async |file: &File| {
            file.set_scratch(false);
            Ok(())
        };
        let creation = self.engine.create_file(slot, &source, encoding, settings, prepare_commit);
        Ok(Box::pin(creation).await?.get_capability().clone())
    }
}
