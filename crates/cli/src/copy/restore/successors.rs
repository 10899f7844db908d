//! Restores a file that `recode` has replaced since the snapshot. Its copy stays, because links outside
//! the target now lead to that.

use std::cmp::Reverse;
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
use crate::copy::predecessors::{
    Predecessors, fetch_predecessors, find_lineage, get_id_prefix, is_same_family,
};
use crate::exit::is_outage;

/// A prefix of a replaced file's identifier, or the family of a [`truckee_directory::Lineage`].
type IndexKey = [u8; 8];

/// The files in the target and its trash that may be copies by `recode`.
#[derive(Default)]
pub(super) struct Successors {
    files: Mutex<HashMap<FileId, (Entry, Predecessors)>>,
    index: Mutex<HashMap<IndexKey, Vec<FileId>>>,
    /// Each copy's nearest predecessor in the snapshot, whose path it takes, after the number of conversions.
    originals: Mutex<HashMap<FileId, (usize, FileId)>>,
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

    /// Returns the copies of the file of `original`, each after its number of conversions, the highest first.
    pub(super) fn list_copies(&self, original: &Entry) -> Vec<(usize, Entry)> {
        let (index, files) = (self.index.lock(), self.files.lock());
        if files.is_empty() {
            return Vec::new();
        }
        let family_id = find_lineage(original).map(|lineage| lineage.family_id);
        let keys = family_id.into_iter().chain([get_id_prefix(original.file_id)]);
        let candidates =
            keys.filter_map(|key| index.get(&key)).flatten().map(|file_id| &files[file_id]);
        let mut copies = Vec::from_iter(candidates.filter_map(|(entry, it)| {
            Some((it.count_conversions_since(original)?, entry.clone()))
        }));
        copies.sort_by_key(|(count, _)| Reverse(*count));
        copies
    }

    /// Records that the snapshot has `original`. Several of its files can precede one copy.
    pub(super) fn record_original(&self, original: &Entry) {
        for (count, copy) in self.list_copies(original) {
            let (mut originals, claim) = (self.originals.lock(), (count, original.file_id));
            let nearest = originals.entry(copy.file_id).or_insert(claim);
            *nearest = claim.min(*nearest);
        }
    }

    pub(super) fn has_copy(&self, file_id: FileId) -> bool {
        self.files.lock().contains_key(&file_id)
    }
}

impl Restorer {
    /// Keeps the files that only claim to be copies of `original` out of the trash. Any of them may be a copy by
    /// release 0.3.0, which links outside the target lead to.
    pub(super) fn protect_unverified_copies(&self, original: &Entry) {
        let copies = self.successors.list_copies(original).into_iter().map(|(_, copy)| copy);
        let unverified_copies = copies.filter(|copy| !is_same_family(copy, original));
        self.linked_ids.lock().extend(unverified_copies.map(|copy| copy.file_id));
    }

    /// Returns the copy that takes the place of `pair.source`. One that the snapshot has keeps its own path.
    pub(super) async fn choose_successor(&self, pair: &Pair<'_>) -> Result<Option<Entry>> {
        let original = &pair.source;
        // A target that is one file has no pass over directories.
        self.successors.record_original(original);
        for (count, copy) in self.successors.list_copies(original) {
            let nearest = self.successors.originals.lock()[&copy.file_id];
            // A copy by release 0.3.0 has no family, but a writer of this directory could write the original.
            let is_trusted = is_same_family(&copy, original)
                || self.locations.is_in_directory(copy.file_id, pair.parent).await;
            if is_trusted
                && nearest == (count, original.file_id)
                && !self.is_in_snapshot(&copy).await?
            {
                return Ok(Some(copy));
            }
        }
        Ok(None)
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
