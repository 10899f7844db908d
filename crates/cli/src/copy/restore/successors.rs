//! Restores a file that `recode` has replaced since the snapshot. Its copy stays, because links outside
//! the target now lead to that.

use std::collections::{HashMap, HashSet};
use std::time::SystemTime;

use anyhow::Result;
use parking_lot::Mutex;
use truckee_client::{Edit, FileId, Retention};
use truckee_directory::{Attributes, Directory, Entry, FileKind, mark_rewritten};

use super::{Pair, Restorer};
use crate::copy::Node;
use crate::copy::differences::list_differences;
use crate::copy::node::NodeVersion;
use crate::copy::predecessors::{IdPrefix, fetch_predecessors, get_id_prefix};
use crate::exit::is_outage;

/// The copies by `recode` in the target and its trash.
#[derive(Default)]
pub(super) struct Successors {
    /// For each replaced file, the number of copies before its last one, and that one.
    entries: Mutex<HashMap<IdPrefix, (usize, Entry)>>,
    copy_ids: Mutex<HashSet<FileId>>,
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
        self.copy_ids.lock().extend((!predecessors.is_empty()).then_some(entry.file_id));
        let mut successors = self.entries.lock();
        for (distance, prefix) in predecessors.into_iter().enumerate() {
            if successors.get(&prefix).is_none_or(|(known, _)| *known < distance) {
                successors.insert(prefix, (distance, entry.clone()));
            }
        }
        Ok(())
    }

    pub(super) fn find_entry(&self, file_id: FileId) -> Option<Entry> {
        self.entries.lock().get(&get_id_prefix(file_id)).map(|(_, entry)| entry.clone())
    }

    pub(super) fn has_copy(&self, file_id: FileId) -> bool {
        self.copy_ids.lock().contains(&file_id)
    }
}

impl Restorer {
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
