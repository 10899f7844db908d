//! Answers a peer's comparison and a manager's searches from the digest table.

use std::collections::BTreeSet;

use truckee_format::FileId;
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    Bucket, BucketAnswer, MAX_COMPARED_SHARES, Refusal, Reply, Response, ServerId, ShareDigest,
    ShareFilter,
};
use truckee_store::StoreError;

use super::{Entry, ShareStatus};
use crate::Server;
use crate::error::convert_store_error;

/// The entries that are examined between two yields to the event loop.
const CHUNK_SHARE_COUNT: usize = 1024;

impl Server {
    pub(crate) async fn compare_shares(
        &self,
        caller: ServerId,
        digests: Vec<(Bucket, ShareDigest)>,
    ) -> Response {
        let buckets: Vec<_> = digests.iter().map(|(bucket, _)| *bucket).collect();
        if !buckets.iter().chain([&Bucket(Bucket::COUNT)]).is_sorted_by(|a, b| a < b) {
            return Err(Refusal::Invalid(format!(
                "the buckets must ascend below {}",
                Bucket::COUNT
            )));
        }
        self.failed_comparisons.record_request(caller);
        self.complete_digest_listing().await.map_err(convert_store_error)?;
        self.refresh_buckets(&buckets).await;
        let (mut answers, mut remaining_count, mut examined_count) =
            (Vec::new(), MAX_COMPARED_SHARES, 0);
        for (bucket, digest) in digests {
            let mut answer = self.compare_bucket(caller, bucket, digest);
            if let BucketAnswer::Shares(shares) = &mut answer {
                shares.truncate(remaining_count);
                remaining_count -= shares.len();
            }
            answers.push(answer);
            examined_count += self.digests.table.lock().get_entries(bucket).len();
            if examined_count >= CHUNK_SHARE_COUNT {
                examined_count = 0;
                tokio::task::yield_now().await;
            }
        }
        let positions = self.digests.table.lock().volatile_positions.clone();
        for position in positions {
            self.store.wait_until_durable(position).await.map_err(convert_store_error)?;
        }
        Ok(Reply::Comparison { answers, caller_position: self.witness_table.get_position(&caller) })
    }

    fn compare_bucket(
        &self,
        caller: ServerId,
        bucket: Bucket,
        digest: ShareDigest,
    ) -> BucketAnswer {
        let table = &mut *self.digests.table.lock();
        let Some((caller, summary)) =
            table.servers.find_index(&caller).zip(table.summarize_bucket(bucket))
        else {
            return BucketAnswer::Shares(Vec::new());
        };
        if summary.digests.binary_search(&(caller, digest)).is_ok() {
            let sync_keys = summary.sync_keys.clone();
            let mut states = sync_keys.into_iter().map(|key| self.get_entry_state(table, key));
            let state = states.next().expect("a digest has a share");
            if states.all(|other| other == state) {
                return BucketAnswer::Equal(state);
            }
        }
        let common = table.get_entries(bucket).iter().filter(|it| it.members.contains(&caller));
        let describe_entry =
            |it: &Entry| Some((it.get_digest()?, self.get_entry_state(table, it.sync_key)));
        BucketAnswer::Shares(common.filter_map(describe_entry).collect())
    }

    /// Answers [`truckee_protocol::Request::FindReadQuorum`].
    pub(crate) async fn find_read_quorum(
        &self,
        servers: &BTreeSet<ServerId>,
    ) -> Result<Reply, StoreError> {
        let (mut first, mut is_selected) = (Bucket(0), Vec::new());
        loop {
            let buckets = self.refresh_next_buckets(first, CHUNK_SHARE_COUNT).await?;
            let Some(last) = buckets.last() else { return Ok(Reply::Done) };
            first = Bucket(last.0 + 1);
            let file_ids = {
                let table = self.digests.table.lock();
                let new_servers = table.servers.get_values()[is_selected.len()..].iter();
                is_selected.extend(new_servers.map(|it| servers.contains(it)));
                let has_read_quorum = |entry: &&Entry| {
                    let members = entry.members.iter();
                    let selected =
                        members.filter(|it| is_selected.get(usize::from(**it)) == Some(&true));
                    !matches!(entry.status, ShareStatus::Unknown | ShareStatus::Released)
                        && selected.count() >= entry.read_quorum.into()
                };
                let entries = buckets.iter().flat_map(|bucket| table.get_entries(*bucket));
                Vec::from_iter(entries.filter(has_read_quorum).map(|entry| entry.file_id))
            };
            for file_id in file_ids {
                let Some(hosted) = self.load_share(file_id).await? else { continue };
                let placement = hosted.lock(self).get_control().placement.clone();
                if placement.has_read_quorum_in(servers) {
                    return Ok(Reply::Placement(placement));
                }
            }
            tokio::task::yield_now().await;
        }
    }

    /// Returns the first `limit` files above `after` that `filter` selects.
    pub(crate) async fn select_files(
        &self,
        after: Option<FileId>,
        filter: &ShareFilter,
        limit: usize,
    ) -> Result<Vec<FileId>, StoreError> {
        let (mut file_ids, mut is_selected) = (Vec::new(), Vec::new());
        let (mut first, roster) =
            (after.as_ref().map_or(Bucket(0), Bucket::from_file_id), self.pool.get_roster());
        while file_ids.len() < limit {
            let buckets = self.refresh_next_buckets(first, CHUNK_SHARE_COUNT).await?;
            let Some(last) = buckets.last() else { break };
            first = Bucket(last.0 + 1);
            {
                let table = self.digests.table.lock();
                let new_servers = table.servers.get_values()[is_selected.len()..].iter();
                is_selected.extend(
                    new_servers
                        .map(|it| filter.servers.contains(it) || roster.get_server(it).is_none()),
                );
                let is_listed = |entry: &&Entry| {
                    let members = entry.members.iter();
                    let selected =
                        members.filter(|it| is_selected.get(usize::from(**it)) != Some(&false));
                    let is_irregular = entry.has_mismatch
                        || self.digests.incomplete_files.lock().file_ids.contains(&entry.file_id)
                        || entry.is_crowded
                        || entry.status == ShareStatus::Unsettled;
                    Some(entry.file_id) > after
                        && (entry.status == ShareStatus::Unknown
                            || (filter.includes_irregular && is_irregular)
                            || (entry.status != ShareStatus::Released
                                && selected.count() >= filter.min_member_count.into()))
                };
                let entries = buckets.iter().flat_map(|bucket| table.get_entries(*bucket));
                file_ids.extend(entries.filter(is_listed).map(|entry| entry.file_id));
            }
            tokio::task::yield_now().await;
        }
        file_ids.truncate(limit);
        Ok(file_ids)
    }
}
