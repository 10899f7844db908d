//! Deletes the files of expired trash entries.
//!
//! A root keeps a schedule of the directories below it that have trash, so finding the work costs
//! one lookup and no walk. Each step can be repeated, so any client may resume an interrupted purge.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::time::sleep;
use truckee_client::{Error as ClientError, File};

use crate::entry::KeySpace;
use crate::page::{DirectoryState, Record};
use crate::trash::get_current_time_ms;
use crate::tree::Tree;
use crate::{Directory, Entry, Error, FileKind, Result, TrashId};

pub(crate) const MAX_CONCURRENT_FILES: usize = 32;
const PURGE_PAGE_ENTRIES: usize = 256;
const MIN_COLLECTOR_INTERVAL: Duration = Duration::from_secs(1);
const MAX_COLLECTOR_INTERVAL: Duration = Duration::from_secs(60);

/// What a purge did.
#[derive(Debug, Default)]
pub struct PurgeReport {
    /// The trash entries that are gone. A directory with its contents counts as one.
    pub purged_count: usize,
    /// The first failure. Its entry stays in the trash, and the purge went on with the others.
    pub first_error: Option<Error>,
}

impl PurgeReport {
    fn record_result(&mut self, result: Result<usize>) {
        match result {
            Ok(count) => self.purged_count += count,
            Err(error) => _ = self.first_error.get_or_insert(error),
        }
    }
}

async fn delete_file(file: &File) -> Result<()> {
    match file.delete().await {
        Ok(_) | Err(ClientError::Deleted) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

impl Directory {
    /// Purges expired trash periodically, for ever. It returns at once on a read-only directory.
    pub async fn run_trash_collector(self) {
        let retention = self.directories.get_options().trash_retention;
        while self.is_writable() {
            if let Some(error) = self.purge_expired_trash().await.first_error {
                tracing::debug!("cannot purge the trash yet: {error}");
            }
            sleep(retention.clamp(MIN_COLLECTOR_INTERVAL, MAX_COLLECTOR_INTERVAL)).await;
        }
    }

    /// Purges the expired trash of this directory, and of those that were changed through it as
    /// their root. With nothing to do it takes two round trips.
    pub async fn purge_expired_trash(&self) -> PurgeReport {
        let (mut report, now_ms) = (PurgeReport::default(), get_current_time_ms());
        let mut result = self.purge_own_trash(now_ms, &mut report).await.map(drop);
        if result.is_ok() {
            result = self.run_purge_schedule(now_ms, &mut report).await;
        }
        report.record_result(result.map(|()| 0));
        report
    }

    /// Deletes the files of one trash entry now, expired or not. Returns whether it was still there.
    pub async fn purge_entry(&self, id: TrashId) -> Result<bool> {
        let (sealer, directories) = (self.get_sealer()?.clone(), self.directories.clone());
        // The claim and a restore exclude each other, so a restored file is never deleted.
        let claim_entry = move |tree: &mut Tree| {
            let Some(mut trashed) = tree.get_trashed_entry(id, &sealer)? else { return Ok(None) };
            if directories.is_held(&trashed.entry.file_id) {
                return Err(Error::InUse.into());
            }
            if !std::mem::replace(&mut trashed.is_purging, true) {
                tree.put_trashed_entry(&trashed, &sealer)?;
            }
            Ok(Some(trashed.entry))
        };
        let Some(entry) = self.shared.store.change_tree(claim_entry).await? else {
            return Ok(false);
        };
        self.destroy_tree(entry).await?;
        self.shared.store.change_tree(move |tree| tree.remove_value(&id.to_key())).await?;
        Ok(true)
    }

    /// Deletes the file of `entry` and all that it owns, children before their parents.
    async fn destroy_tree(&self, entry: Entry) -> Result<()> {
        let (mut visited, mut directories) = (BTreeSet::new(), Vec::new());
        let mut pending = vec![vec![entry]];
        while let Some(entries) = pending.pop() {
            let (subdirectories, files): (Vec<_>, Vec<_>) =
                entries.into_iter().partition(|entry| entry.kind == FileKind::Directory);
            let destroy_file = |entry: Entry| async move {
                if self.directories.is_held(&entry.file_id) {
                    return Err(Error::InUse);
                }
                delete_file(&self.open_file(&entry).await?).await
            };
            let deletions = stream::iter(files).map(destroy_file).buffered(MAX_CONCURRENT_FILES);
            deletions.try_collect::<()>().await?;
            for entry in subdirectories.into_iter().filter(|entry| visited.insert(entry.file_id)) {
                let directory = self.directories.open_root(&entry.get_capability()?).await?;
                match directory.freeze_directory().await {
                    Err(error) if error.is_deleted() => {}
                    result => pending.push(result?),
                }
                directories.push(directory.get_file().clone());
            }
        }
        for file in directories.iter().rev() {
            delete_file(file).await?;
        }
        Ok(())
    }

    /// Stops all changes, so that no entry can be renamed away, and returns the owned entries.
    async fn freeze_directory(&self) -> Result<Vec<Entry>> {
        self.shared.store.change_tree(|tree| tree.set_state(DirectoryState::Purging)).await?;
        let mut entries: Vec<Entry> = self.stream_entries().try_collect().await?;
        entries.retain(|entry| entry.is_owner);
        entries.extend(self.list_trash().await?.into_iter().map(|trashed| trashed.entry));
        Ok(entries)
    }

    /// Purges the entries that expire by `now_ms`, and returns the earliest expiry that remains.
    async fn purge_own_trash(&self, now_ms: u64, report: &mut PurgeReport) -> Result<Option<u64>> {
        let (mut after, mut limit, mut retry_ms) = (TrashId::default(), 1, None);
        loop {
            let page = self.list_trash_page(after, limit).await?;
            let ids: Vec<TrashId> = page.iter().map(|trashed| trashed.id).collect();
            let (expired, retained) =
                ids.split_at(ids.partition_point(|id| id.get_expiry_ms() <= now_ms));
            let purges = stream::iter(expired.to_vec()).map(|id| self.purge_entry(id));
            for result in purges.buffered(MAX_CONCURRENT_FILES).collect::<Vec<_>>().await {
                retry_ms = retry_ms.or(result.is_err().then_some(now_ms + 1));
                report.record_result(result.map(usize::from));
            }
            if expired.len() < limit {
                return Ok(retry_ms.or(retained.first().map(|id| id.get_expiry_ms())));
            }
            (after, limit) = (ids[limit - 1], PURGE_PAGE_ENTRIES);
        }
    }

    async fn run_purge_schedule(&self, now_ms: u64, report: &mut PurgeReport) -> Result<()> {
        let end_key = KeySpace::PurgeSchedule.build_key(&(now_ms + 1).to_be_bytes());
        let mut after = KeySpace::PurgeSchedule.build_key(&[]);
        loop {
            let records = self.shared.store.read_tree(|tree| tree.scan_records(&after, 1)).await?;
            let Some(record) = records.into_iter().find(|record| record.key < end_key) else {
                return Ok(());
            };
            after = record.key.to_vec();
            let result = self.run_scheduled_purge(record, now_ms, report).await;
            report.record_result(result.map(|()| 0));
        }
    }

    async fn run_scheduled_purge(
        &self,
        record: Record,
        now_ms: u64,
        report: &mut PurgeReport,
    ) -> Result<()> {
        let capability = self.get_sealer()?.unseal_capability(&record.value)?;
        let directory = self.directories.open_below_root(&capability, Some(&self.shared)).await?;
        let next_ms = match directory.purge_own_trash(now_ms, report).await {
            Err(error) if error.is_deleted() => None,
            result => result?,
        };
        let next_key = next_ms.map(|time_ms| directory.build_schedule_key(time_ms));
        let reschedule = move |tree: &mut Tree| {
            if let Some(key) = &next_key {
                tree.put_value(key, record.value.to_vec())?;
            }
            tree.remove_value(&record.key)
        };
        self.shared.store.change_tree(reschedule).await
    }

    /// The random part keeps a purge from removing a record that was added while it ran.
    fn build_schedule_key(&self, time_ms: u64) -> Vec<u8> {
        let suffix = [time_ms.to_be_bytes(), self.get_entropy().generate_bytes()].concat();
        KeySpace::PurgeSchedule.build_key(&suffix)
    }

    /// Makes the root's schedule cover the trash entry `id` of this directory.
    ///
    /// A purge that is still in the future covers it, since that purge schedules the next one.
    pub(crate) async fn schedule_purge(&self, id: TrashId) {
        let (root, scheduled_ms) = (self.get_root(), &self.shared.scheduled_purge_ms);
        if Arc::ptr_eq(&self.shared, &self.root)
            || get_current_time_ms() < scheduled_ms.load(Ordering::Relaxed)
        {
            return;
        }
        let (Ok(sealer), Some(write_key)) =
            (root.get_sealer(), self.get_capability().get_write_key())
        else {
            return;
        };
        scheduled_ms.store(id.get_expiry_ms(), Ordering::Relaxed);
        let key = self.build_schedule_key(id.get_expiry_ms());
        let value = sealer.seal_value(write_key.expose_secret());
        let result = root.shared.store.change_tree(move |tree| tree.put_value(&key, value.clone()));
        if let Err(error) = result.await {
            scheduled_ms.store(0, Ordering::Relaxed);
            tracing::warn!("cannot schedule the purge of a removed file: {error}");
        }
    }
}
