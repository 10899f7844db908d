//! Collects a share's rebuilt records: in memory while they are few, then in a staging.

use futures::TryStreamExt;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep_until};
use truckee_format::{Blob, Change, Hash, RecordRun, StagingId, compute_changes};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{MAX_INLINE_BYTES, MAX_NODE_COUNT, MembershipState};
use truckee_quorum::{Rebuilt, RemoteFile, TreeSource, TreeWalk};
use truckee_store::{StagingBase, StoreError};

use super::{Repair, RepairResult};

pub(super) struct Sink<'a> {
    repair: &'a Repair<'a>,
    base: StagingBase,
    /// The subtrees that are not in the staging.
    pub(super) changes: Vec<Change>,
    /// Their records.
    pub(super) runs: Vec<RecordRun>,
    inline_bytes: usize,
    pub(super) staging_id: Option<StagingId>,
    permit: Option<SemaphorePermit<'a>>,
}

impl<'a> Sink<'a> {
    pub(super) async fn new(repair: &'a Repair<'a>, base: StagingBase) -> Self {
        let permit = repair.server.repair_limits.small_copies.acquire().await.ok();
        Self {
            repair,
            base,
            changes: Vec::new(),
            runs: Vec::new(),
            inline_bytes: 0,
            staging_id: None,
            permit,
        }
    }

    /// Fetches and rebuilds everything that `walk` yields.
    pub(super) async fn copy_tree(
        &mut self,
        remote: &RemoteFile,
        source: &TreeSource,
        mut walk: TreeWalk<'_>,
        mut prune: impl FnMut(&mut Vec<Change>) -> Result<(), StoreError>,
    ) -> RepairResult {
        loop {
            let mut pruned = Ok(());
            let prune_or_stop = |subtrees: &mut Vec<Change>| {
                pruned =
                    pruned.clone().and_then(|()| prune(subtrees)).inspect_err(|_| subtrees.clear());
            };
            let batch = walk.fetch_next_batch(prune_or_stop).await?;
            pruned?;
            if batch.is_empty() {
                break;
            }
            if batch.len() * remote.get_encoding().record_bytes() > MAX_INLINE_BYTES {
                self.start_staging().await?;
            }
            let mut pieces = remote.rebuild_batch(source, &batch);
            while let Some(piece) = pieces.try_next().await? {
                self.add_piece(piece).await?;
            }
        }
        match self.staging_id {
            Some(staging_id) => Ok(self.repair.hosted.store_share.seal_staging(staging_id).await?),
            None => Ok(self.repair.server.store.wait_for_log_space().await?),
        }
    }

    async fn add_piece(&mut self, piece: Rebuilt) -> RepairResult {
        match piece {
            Rebuilt::Hole(node) => self.changes.push(Change { node, hash: Hash::HOLE }),
            Rebuilt::Segments { first_segment, encoded } => {
                // A copy, so that the other shares' records are freed.
                let records = Blob::from(
                    encoded.shares[self.repair.hosted.store_share.get_share_index().as_usize()]
                        .to_vec(),
                );
                self.repair.server.repair_metrics.rebuilt_bytes.inc_by(records.len() as u64);
                self.inline_bytes += records.len();
                self.changes.extend(compute_changes(first_segment, &encoded.leaves));
                self.limit_move_rate(records.len()).await;
                self.runs.push(RecordRun { first_segment, records });
            }
        }
        if self.inline_bytes > MAX_INLINE_BYTES || self.changes.len() > MAX_NODE_COUNT / 2 {
            self.start_staging().await?;
        }
        self.flush_to_staging()
    }

    /// Paces the copy of a move's target. A member catches up at full speed, since quorums need it.
    async fn limit_move_rate(&self, byte_count: usize) {
        let server = self.repair.server;
        if self.repair.hosted.lock(server).get_membership_state() != MembershipState::Target {
            return;
        }
        let start_time = server.repair_limits.move_pacer.reserve_bytes(byte_count, Instant::now());
        if start_time > Instant::now() {
            sleep_until(start_time).await;
        }
    }

    pub(super) async fn start_staging(&mut self) -> RepairResult {
        if self.staging_id.is_none() {
            // Waiting for a long copy to end must not hold up the small ones.
            self.permit = None;
            self.permit = self.repair.server.repair_limits.large_copies.acquire().await.ok();
            let staging_id = StagingId(self.repair.server.entropy.generate_u128());
            self.repair.hosted.store_share.lock().create_staging(staging_id, self.base)?;
            self.staging_id = Some(staging_id);
        }
        self.flush_to_staging()
    }

    fn flush_to_staging(&mut self) -> RepairResult {
        let Some(staging_id) = self.staging_id else { return Ok(()) };
        let mut share = self.repair.hosted.store_share.lock();
        for change in self
            .changes
            .drain(..)
            .filter(|change| change.hash.is_hole() && self.base == StagingBase::Applied)
        {
            share.stage_hole(staging_id, change.node)?;
        }
        Ok(self.runs.drain(..).try_for_each(|run| share.stage_records(staging_id, &run))?)
    }
}

impl Drop for Sink<'_> {
    fn drop(&mut self) {
        if let Some(staging_id) = self.staging_id {
            self.repair.hosted.store_share.lock().discard_staging(staging_id);
        }
    }
}
