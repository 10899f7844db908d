//! Restores a file that `recode` has replaced since the snapshot. Its copy stays, because links outside
//! the target now lead to that.

use std::collections::HashMap;
use std::time::SystemTime;

use anyhow::Result;
use parking_lot::Mutex;
use truckee_client::{Edit, FileId, Retention};
use truckee_directory::{Attributes, Directory, Entry, FileKind, mark_rewritten};

use super::{Pair, Restorer};
use crate::copy::Node;
use crate::copy::differences::list_differences;
use crate::copy::node::NodeVersion;
use crate::copy::predecessors::{Predecessors, fetch_predecessors, find_lineage, get_id_prefix};
use crate::exit::is_outage;

/// A prefix of a replaced file's identifier, or the family of a [`truckee_directory::Lineage`].
type IndexKey = [u8; 8];

/// The files in the target and its trash that may be copies by `recode`.
#[derive(Default)]
pub(super) struct Successors {
    files: Mutex<HashMap<FileId, (Entry, Predecessors)>>,
    index: Mutex<HashMap<IndexKey, Vec<FileId>>>,
    /// The file of the snapshot whose path each copy takes.
    originals: Mutex<HashMap<FileId, FileId>>,
}

impl Successors {
    /// Records the files that the file of `entry` has replaced. It fails only if that is unknown for now:
    /// a file that is deleted or damaged counts as a new one, so that it cannot prevent a restore.
    pub(super) async fn record_entry(&self, parent: &Directory, entry: &Entry) -> Result<()> {
        if entry.kind != FileKind::File || entry.is_link() {
            return Ok(());
        }
        let fetch = async { fetch_predecessors(&parent.open_file(entry).await?).await };
        let predecessors = match Box::pin(fetch).await {
            Err(error) if is_outage(&error) => return Err(error),
            result => result.unwrap_or_default(),
        };
        let family_id = predecessors.lineage.map(|lineage| lineage.family_id);
        let keys = Vec::from_iter(predecessors.prefixes.iter().copied().chain(family_id));
        if !keys.is_empty() {
            self.files.lock().insert(entry.file_id, (entry.clone(), predecessors));
        }
        let mut index = self.index.lock();
        keys.into_iter().for_each(|key| index.entry(key).or_default().push(entry.file_id));
        Ok(())
    }

    /// Returns the last copy of the file of `original`.
    pub(super) fn find_entry(&self, original: &Entry) -> Option<Entry> {
        let (index, files) = (self.index.lock(), self.files.lock());
        if files.is_empty() {
            return None;
        }
        let family_id = find_lineage(original).map(|lineage| lineage.family_id);
        let keys = family_id.into_iter().chain([get_id_prefix(original.file_id)]);
        let candidates =
            keys.filter_map(|key| index.get(&key)).flatten().map(|file_id| &files[file_id]);
        let copies = candidates
            .filter_map(|(entry, it)| Some((it.count_conversions_since(original)?, entry)));
        copies.max_by_key(|(count, _)| *count).map(|(_, entry)| entry.clone())
    }

    /// Returns whether `copy` takes the path of `original`. Several files of a snapshot can precede one copy.
    fn claim_copy(&self, copy: &Entry, original: &Entry) -> bool {
        *self.originals.lock().entry(copy.file_id).or_insert(original.file_id) == original.file_id
    }

    pub(super) fn has_copy(&self, file_id: FileId) -> bool {
        self.files.lock().contains_key(&file_id)
    }
}

impl Restorer {
    /// Returns the copy that takes the place of `original`. One that the snapshot has keeps its own path.
    pub(super) async fn choose_successor(&self, original: &Entry) -> Result<Option<Entry>> {
        let Some(copy) = self.successors.find_entry(original) else { return Ok(None) };
        let is_free =
            !self.is_in_snapshot(&copy).await? && self.successors.claim_copy(&copy, original);
        Ok(is_free.then_some(copy))
    }

    /// Writes the ranges in which the file of `entry` differs from the source of `pair`.
    pub(super) async fn write_source_bytes(&self, pair: &Pair<'_>, entry: &Entry) -> Result<()> {
        let nodes =
            [self.to_snapshot_node(&pair.source), Node::from_entry(pair.parent, entry.clone())];
        let size = nodes[0].fetch_description().await?.size;
        let _permit = self.engine.acquire_transfer_permit(size).await?;
        let (source, existing) =
            tokio::try_join!(nodes[0].open_file(size), nodes[1].open_file(size))?;
        let candidates = Vec::from_iter(Some(0..size));
        let ranges = list_differences(&source, &existing, &candidates, true, |_| {}).await?;
        if ranges.is_empty() && existing.description.size == size {
            return Ok(());
        }
        let NodeVersion::Grid(file, view) = &existing.description.version else {
            unreachable!("the file is on the grid");
        };
        let settings =
            Edit::new().if_version(view.get_status().version).retain_parent(Retention::Always);
        let settings =
            Attributes::update_in_edit(settings, |it| it.change_time = SystemTime::now());
        let edit = self
            .engine
            .stage_ranges((file, Some(view)), &source, &ranges, mark_rewritten(settings))
            .await?;
        self.commit_to_entry(&pair.path, (pair.parent, entry), edit).await?;
        self.report_change("update", &pair.path);
        Ok(())
    }
}
