//! Keeps a digest of each share in memory, so that background work loads only the shares that changed.
//!
//! No request pays for that. A share changes only while it is loaded, so the entry of an unloaded share is
//! current or [`ShareStatus::Unknown`], and that of a loaded one is checked when it is needed.

mod answers;
mod incomplete_files;
mod member_checks;
mod table;

use std::sync::Arc;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
pub(crate) use table::{DigestTable, Entry, ShareStatus};
use truckee_format::FileId;
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{Bucket, MembershipState, SyncState};
use truckee_store::StoreError;

use crate::Server;
use crate::hosted_share::{HostedShare, LockedShare};

const LISTED_SHARE_COUNT: usize = 1024;
const CONCURRENT_LOAD_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct Digests {
    /// It is locked after a share, never before one.
    pub(crate) table: Mutex<DigestTable>,
    /// It is locked after the table, never before it.
    pub(crate) incomplete_files: Mutex<incomplete_files::IncompleteFiles>,
    member_checks: member_checks::MemberChecks,
    /// How far the table has the shares that the store had at the start.
    listing: tokio::sync::Mutex<Listing>,
}

#[derive(Default)]
struct Listing {
    last_file_id: Option<FileId>,
    is_complete: bool,
}

impl Digests {
    /// Records that the share of `file_id` is being created, removed, or unloaded after a change.
    pub(crate) fn invalidate_entry(&self, file_id: FileId) {
        self.table
            .lock()
            .set_entry(file_id, Some(Entry::from_status(file_id, ShareStatus::Unknown)));
    }
}

impl LockedShare<'_> {
    /// Returns whether the share may differ from its digest.
    pub(crate) fn has_outdated_digest(&self) -> bool {
        self.state.digest_position != self.store.get_log_position() || self.check_fork().is_err()
// A lease that the control record still names can be granted again without a log entry.
|| self.build_lease_record().has_entries()
    }

    /// Returns the time from which a settled share has work of its own.
    fn compute_due_time(&self) -> u32 {
        if self.lacks_finality()
            || self.has_pinned_parent()
            || !self.get_control().retained_votes.is_empty()
        {
            return 0;
        }
        let versions = self.build_retention_report().stored_versions.into_iter();
        let entries = versions.filter_map(|version| self.get_retained_list().find_entry(version));
        let catalog = self.get_catalog();
        let times = entries
            .filter_map(|it| catalog.prune_entry(it).map_or(Some(0), |it| it.get_expiry_unix_ms()));
        times.min().map_or(u32::MAX, |unix_ms| (unix_ms / 1000).try_into().unwrap_or(u32::MAX))
    }

    pub(crate) fn update_digest(&mut self) {
        let (report, roster) = (self.build_report(), self.server.pool.get_roster());
        let (placement, due_unix_seconds) = (&report.placement, self.compute_due_time());
        let status = match report.compute_digest() {
            _ if self.hosted.store_share.is_removed() => return,
            _ if self.check_fork().is_err() => ShareStatus::Unsettled,
            Some(digest) => ShareStatus::Settled(digest),
            None if report.membership_state == MembershipState::Released => ShareStatus::Released,
            None => ShareStatus::Unsettled,
        };
        self.state.digest_position = self.store.get_log_position();
        let table = &mut *self.server.digests.table.lock();
        table.volatile_positions.push(self.state.digest_position);
        table.volatile_positions.retain(|position| !self.server.store.is_durable(*position));
        let members =
            placement.members.iter().map(|member| match roster.get_server(&member.server) {
                Some(_) => table.servers.intern_value(member.server),
                None => table::UNKNOWN_INDEX,
            });
        let sync_key = (self.get_control().synced_boot_id, placement.encoding.tolerated_liars());
        let entry = Entry {
            members: members.collect(),
            sync_key: table.sync_keys.intern_value(sync_key),
            read_quorum: placement.quorums.read,
            due_unix_seconds,
            is_crowded: placement.can_two_racks_block_writes(),
            ..Entry::from_status(placement.file_id, status)
        };
        table.set_entry(placement.file_id, Some(entry));
    }
}

impl Server {
    pub(crate) fn get_entry_state(&self, table: &DigestTable, sync_key: u16) -> SyncState {
        table
            .sync_keys
            .get_value(sync_key)
            .map_or(SyncState::RolledBack, |(boot_id, liar_count)| {
                self.rollback_detector.get_sync_state(boot_id, liar_count)
            })
    }

    async fn complete_digest_listing(&self) -> Result<(), StoreError> {
        let mut listing = self.digests.listing.lock().await;
        while !listing.is_complete {
            let page = self.store.load_share_list(listing.last_file_id, LISTED_SHARE_COUNT).await?;
            page.iter().for_each(|file_id| self.digests.invalidate_entry(*file_id));
            *listing = Listing { last_file_id: page.last().copied(), is_complete: page.is_empty() };
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Returns the non-empty buckets from `first` on that have about `share_count` shares, refreshed.
    pub(crate) async fn refresh_next_buckets(
        &self,
        first: Bucket,
        share_count: usize,
    ) -> Result<Vec<Bucket>, StoreError> {
        self.complete_digest_listing().await?;
        let buckets = self.digests.table.lock().list_buckets(first, share_count);
        self.refresh_buckets(&buckets).await;
        Ok(buckets)
    }

    /// Makes each digest in `buckets` one that its share has had since this call began.
    async fn refresh_buckets(&self, buckets: &[Bucket]) {
        let mut unknown_files = Vec::new();
        for bucket in buckets {
            for hosted in self.list_loaded_shares(bucket.get_file_ids()) {
                if self.refresh_loaded_share(&hosted) {
                    tokio::task::yield_now().await;
                }
            }
        }
        for bucket in buckets {
            unknown_files.extend(self.digests.table.lock().list_unknown_files(*bucket));
        }
        let loads = stream::iter(unknown_files);
        loads.for_each_concurrent(CONCURRENT_LOAD_COUNT, |it| self.load_digest(it)).await;
    }

    /// Returns whether the digest was outdated.
    fn refresh_loaded_share(&self, hosted: &Arc<HostedShare>) -> bool {
        let mut share = hosted.lock(self);
        // Damage changes a share's report without a log entry.
        let is_outdated = share.has_outdated_digest() || !share.state.damage.is_empty();
        if is_outdated {
            share.update_digest();
        }
        is_outdated
    }

    async fn load_digest(&self, file_id: FileId) {
        if self.digests.table.lock().get_status(file_id) != Some(ShareStatus::Unknown) {
            return;
        }
        // After an error, the entry stays unknown and a sweep visits the share.
        match self.load_share(file_id).await {
            Ok(Some(hosted)) => hosted.lock(self).update_digest(),
            Ok(None) if matches!(self.has_lost_share(file_id), Ok(false)) => {
                self.digests.table.lock().set_entry(file_id, None)
            }
            Ok(None) | Err(_) => {}
        }
        tokio::task::yield_now().await;
    }
}
