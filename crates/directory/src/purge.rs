//! Deletes the files of expired trash entries.
//!
//! Each step can be repeated, so any client may resume an interrupted purge.

use std::time::Duration;

use futures::stream::{self, StreamExt};
use tokio::time::sleep;
use truckee_client::{Error as ClientError, File, FileStatus, Lease, LeaseMode};

use crate::grid_time::Confirmer;
use crate::tree::Tree;
use crate::tree_purge::{Pass, TreeWalk};
use crate::{Attributes, Directory, Entry, Error, FileKind, Precondition, Result, TrashId};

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
    pub(crate) fn add_report(&mut self, other: Self) {
        self.purged_count += other.purged_count;
        self.first_error = self.first_error.take().or(other.first_error);
    }

    pub(crate) fn record_result(&mut self, result: Result<usize>) {
        match result {
            Ok(count) => self.purged_count += count,
            Err(error) => _ = self.first_error.get_or_insert(error),
        }
    }
}

pub(crate) async fn delete_file(file: &File) -> Result<()> {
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
            // A recent reading spares changes a round trip. After a failure, they report the error.
            let _ = self.read_server_clocks().await;
            if let Some(error) = self.purge_expired_trash().await.first_error {
                tracing::debug!("cannot purge the trash yet: {error}");
            }
            sleep(retention.clamp(MIN_COLLECTOR_INTERVAL, MAX_COLLECTOR_INTERVAL)).await;
        }
    }

    /// Frees the expired trash and creations of this directory, and of those that were changed
    /// through it as their root. With nothing to do it takes two round trips.
    pub async fn purge_expired_trash(&self) -> PurgeReport {
        let mut report = PurgeReport::default();
        let purge = async {
            let now_ms = self.fetch_cutoff_ms().await?;
            self.free_expired_files(now_ms, &mut report).await?;
            self.run_purge_schedule(now_ms, &mut report).await
        };
        let result = purge.await;
        report.record_result(result.map(|()| 0));
        report
    }

    /// Deletes the files of one trash entry now, expired or not. Returns whether it was still there.
    pub async fn purge_entry(&self, id: TrashId) -> Result<bool> {
        self.purge_after_check(id, Pass::CheckAll, false).await
    }

    /// Like [`Self::purge_entry`] for an entry that has expired. It fails with [`Error::InUse`] at a
    /// file that has changed within the entry's retention period. If the remover has not confirmed the
    /// entry's stamp, it starts the period again and returns `false`.
    pub async fn purge_expired_entry(&self, id: TrashId) -> Result<bool> {
        self.purge_after_check(id, Pass::CheckAll, true).await
    }

    async fn purge_after_check(
        &self,
        id: TrashId,
        check: Pass,
        keeps_recent_changes: bool,
    ) -> Result<bool> {
        let (sealer, directories) = (self.get_sealer()?.clone(), self.directories.clone());
        let Some(trashed) = self.read_tree(|tree| tree.get_trashed_entry(id, &sealer)).await?
        else {
            return Ok(false);
        };
        let retention = if keeps_recent_changes { trashed.get_retention() } else { Duration::ZERO };
        if keeps_recent_changes && trashed.is_unconfirmed && !trashed.is_purging {
            let new_id = Box::pin(self.confirm_trashed_entry(&trashed, Confirmer::Purge)).await?;
            if new_id != id {
                return Box::pin(self.schedule_purge(new_id)).await.map(|()| false);
            }
        }
        let build_walk = |pass| TreeWalk::new(self, id, pass, retention);
        let is_tree = trashed.entry.kind == FileKind::Directory && trashed.entry.is_owner;
        let _lease = match is_tree && trashed.is_purging && !retention.is_zero() {
            // The deletion checks each file too, and splits off those that are in use.
            true => None,
            false => Box::pin(self.check_trashed_files(&trashed.entry, build_walk(check))).await?,
        };
        let excludes_splits = is_tree && retention != trashed.get_retention();
        // The claim and a restore exclude each other, so a restored file is never deleted.
        let claim_entry = move |tree: &mut Tree| {
            let Some(mut trashed) = tree.get_trashed_entry(id, &sealer)? else { return Ok(None) };
            if directories.is_held(&trashed.entry.file_id) {
                return Err(Error::InUse.into());
            }
            if !std::mem::replace(&mut trashed.is_purging, true) {
                tree.put_trashed_entry(&trashed, &sealer)?;
            }
            if excludes_splits {
                tree.put_value(&id.to_forced_key(), Vec::new())?;
            }
            Ok(Some(trashed.entry))
        };
        let Some(entry) = self.apply_change(claim_entry).await? else {
            return Ok(false);
        };
        let finish_purge = async {
            if entry.is_owner {
                Box::pin(build_walk(Pass::Delete).visit_tree(&entry)).await?;
            }
            let remove_entry = move |tree: &mut Tree| {
                if is_tree {
                    tree.remove_value(&id.to_forced_key())?;
                }
                tree.remove_value(&id.to_key())
            };
            self.apply_change(remove_entry).await
        };
        finish_purge.await.map(|()| true).map_err(Error::into_incomplete)
    }

    /// Fails if a client is using a file of `entry`, which can then still be restored. The result
    /// excludes other clients from a regular file.
    async fn check_trashed_files(
        &self,
        entry: &Entry,
        walk: TreeWalk<'_>,
    ) -> Result<Option<Lease>> {
        if entry.kind == FileKind::Directory && entry.is_owner {
            return walk.visit_tree(entry).await.map(|()| None);
        }
        if self.directories.is_held(&entry.file_id) {
            return Err(Error::InUse);
        }
        let lease = self.lease_owned_file(entry).await?;
        if let Some(lease) = &lease {
            self.check_change_time(lease.get_status(), walk.retention).await?;
        }
        Ok(lease)
    }

    /// Fails with [`Error::InUse`] until `retention` has passed since the change time in `status`.
    /// A descriptor can write a removed file, and that write gets a whole retention period too.
    pub(crate) async fn check_change_time(
        &self,
        status: &FileStatus,
        retention: Duration,
    ) -> Result<()> {
        let change_time = Attributes::from_metadata(&status.metadata).change_time;
        let age = self.fetch_grid_time().await?.duration_since(change_time);
        (age.unwrap_or_default() >= retention).then_some(()).ok_or(Error::InUse)
    }

    async fn lease_owned_file(&self, entry: &Entry) -> Result<Option<Lease>> {
        if entry.kind != FileKind::File || !entry.is_owner {
            return Ok(None);
        }
        let acquire = async {
            Ok::<_, Error>(self.open_file(entry).await?.acquire_lease(LeaseMode::Exclusive).await?)
        };
        match acquire.await {
            Err(error) if error.is_deleted() => Ok(None),
            result => result.map(Some),
        }
    }

    /// Removes `entry`, which is not a directory, and purges it at once. If another client holds a
    /// lease on its file, nothing changes.
    pub async fn delete_entry(&self, entry: &Entry) -> Result<()> {
        let _lease = self.lease_owned_file(entry).await?;
        self.remove_file(&entry.name, Precondition::File(entry.file_id)).await?;
        for trashed in self.list_trash().await.map_err(Error::into_incomplete)? {
            if trashed.entry.file_id == entry.file_id {
                self.purge_entry(trashed.id).await.map_err(Error::into_incomplete)?;
            }
        }
        Ok(())
    }

    /// Frees the trash and the creations that expire by `now_ms`, and returns the next expiry time.
    pub(crate) async fn free_expired_files(
        &self,
        now_ms: u64,
        report: &mut PurgeReport,
    ) -> Result<Option<u64>> {
        let (trash, creations) = tokio::join!(
            biased;
            Box::pin(self.purge_own_trash(now_ms, report)),
            Box::pin(self.reclaim_expired_creations(now_ms))
        );
        Ok(trash?.into_iter().chain(creations?.1).min())
    }

    /// Purges the entries that expire by `now_ms`, and returns the earliest expiry that remains.
    async fn purge_own_trash(&self, now_ms: u64, report: &mut PurgeReport) -> Result<Option<u64>> {
        let (mut after, mut limit, mut retry_ms) = (TrashId::default(), 1, None);
        loop {
            let page = self.list_trash_page(after, limit).await?;
            let ids: Vec<TrashId> = page.iter().map(|trashed| trashed.id).collect();
            let (expired, retained) =
                ids.split_at(ids.partition_point(|id| id.get_expiry_ms() <= now_ms));
            let purges = stream::iter(expired.to_vec())
                .map(|id| self.purge_after_check(id, Pass::CheckRemaining, true));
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
}
