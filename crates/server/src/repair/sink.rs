//! Collects a share's rebuilt records: in memory while they are few, then in a staging.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use truckee_format::{Change, Hash, NodeId, RecordRun, SegmentRange, StagingId, Version};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    MAX_INLINE_BYTES, MAX_NODE_COUNT, ServerStatus, get_max_range_segments, get_root_version,
};
use truckee_quorum::{FetchError, RebuiltRecords, RemoteFile, TreeSource, TreeWalk, group_leaves};
use truckee_store::{Share, StagingBase, StoreError};
use truckee_transport::Lane;

use super::difference::Difference;
use super::schedule::CopySchedule;
use super::space::SupersededRanges;
use super::{Repair, RepairError, RepairResult};
use crate::damage_record::RangeCover;

/// The fetches in flight when each has the full length.
const MIN_CONCURRENT_FETCHES: u64 = 4;
const MAX_CONCURRENT_FETCHES: u64 = 64;
/// If more groups differ, they are fetched whole. That sends more bytes, and reads fewer from disks.
const MAX_COMPARED_GROUPS: usize = 64;
/// Rebuilt pieces are joined into runs of about this size, which the store writes without logging them.
/// One full fetch of the default encoding reaches it.
const MIN_FLUSH_BYTES: usize = 370 << 10;
/// A copy on a busy server waits for a sync once it has staged this much, so short runs share one.
const MIN_SYNC_BYTES: u64 = 128 << 10;
/// The same for an urgent copy, which no pause follows.
const MIN_URGENT_SYNC_BYTES: u64 = 1 << 20;
/// How long a copy waits for the checkpoint that frees the ranges it has released.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(20);
/// The least time between two releases that are not needed yet. Each starts a checkpoint.
const RELEASE_INTERVAL: Duration = Duration::from_millis(250);

/// What a copy is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CopyPurpose {
    /// The changed subtrees of a proposal.
    Proposal,
    /// The replacement of the applied tree.
    LatestVersion,
    /// A listed version, in a staging that the caller creates. Only healing may use the disk's reserve.
    RetainedVersion { is_healing: bool },
}

pub(super) struct Sink<'a> {
    repair: &'a Repair<'a>,
    purpose: CopyPurpose,
    schedule: Arc<CopySchedule<'a>>,
    /// The subtrees that are not in the staging.
    pub(super) changes: Vec<Change>,
    /// Their records.
    pub(super) runs: Vec<RecordRun>,
    inline_bytes: usize,
    pub(super) staging_id: Option<StagingId>,
    small_copy_permit: Option<OwnedSemaphorePermit>,
    pub(super) staged_bytes: u64,
    /// The value of `staged_bytes` at the last sync.
    synced_bytes: u64,
    /// The applied version, if the copy is of a later one.
    pub(super) superseded_version: Option<Version>,
    /// Whether the later version retains it, so that none of it may be released.
    pub(super) retains_superseded_version: bool,
    superseded_ranges: SupersededRanges,
    release_time: Option<Instant>,
}

impl<'a> Sink<'a> {
    pub(super) async fn new(repair: &'a Repair<'a>, purpose: CopyPurpose) -> Self {
        let schedule = Arc::new(CopySchedule::new(repair, purpose));
        let small_copy_permit = schedule.admit_small_copy().await;
        Self {
            schedule,
            repair,
            purpose,
            changes: Vec::new(),
            runs: Vec::new(),
            inline_bytes: 0,
            staging_id: None,
            small_copy_permit,
            staged_bytes: 0,
            synced_bytes: 0,
            superseded_version: None,
            retains_superseded_version: false,
            superseded_ranges: SupersededRanges::default(),
            release_time: None,
        }
    }

    pub(super) fn get_share(&self) -> &'a Share {
        &self.repair.hosted.store_share
    }

    /// Fetches and rebuilds everything that `walk` yields, or only the `difference`.
    pub(super) async fn copy_tree(
        &mut self,
        remote: &RemoteFile,
        source: &TreeSource,
        walk: TreeWalk<'_>,
        mut difference: Option<Difference<'_>>,
    ) -> RepairResult {
        self.copy_subtrees(remote, source, walk, difference.as_mut()).await?;
        self.finish_copy().await
    }

    /// Like [`Self::copy_tree`], but further subtrees may follow, also after a failed fetch.
    pub(super) async fn copy_subtrees(
        &mut self,
        remote: &RemoteFile,
        source: &TreeSource,
        mut walk: TreeWalk<'_>,
        mut difference: Option<&mut Difference<'_>>,
    ) -> RepairResult {
        let encoding = remote.get_encoding();
        let group_length =
            self.get_share().get_group_length().min(get_max_range_segments(&encoding));
        let group_level = group_length.ilog2() as u8;
        walk.set_group_level(group_level);
        loop {
            let Some(batch) = walk.take_batch() else {
                let mut subtrees = walk.fetch_subtrees().await?;
                if let Some(difference) = &mut difference {
                    subtrees = difference.select_missing(self, &subtrees).await?;
                }
                let groups =
                    subtrees.iter().filter(|it| it.node.level == group_level && !it.hash.is_hole());
                if groups.count() > MAX_COMPARED_GROUPS {
                    walk.stop_at_groups();
                }
                walk.resume_with(subtrees);
                continue;
            };
            if batch.is_empty() {
                return Ok(());
            }
            let data_nodes = batch.iter().filter(|it| !it.hash.is_hole());
            let segment_count: u64 =
                data_nodes.map(|it| it.node.get_segments().count_segments()).sum();
            if segment_count as usize * encoding.record_bytes() > MAX_INLINE_BYTES {
                self.start_staging().await?;
            }
            self.copy_batch(remote, source, &batch).await?;
        }
    }

    /// Makes the copy ready for its installation.
    pub(super) async fn finish_copy(&mut self) -> RepairResult {
        if self.staging_id.is_none() {
            let (store, share) = (&self.repair.server.store, self.get_share());
            store.wait_for_log_space().await?;
            let check_space = || share.lock().check_install_space(&self.changes, &self.runs);
            if self.purpose == CopyPurpose::Proposal
                || (self.check_reserve(self.inline_bytes).is_ok() && check_space().is_ok())
            {
                return Ok(());
            }
        }
        // A staging can take several checkpoints, and free the applied version meanwhile.
        let staging_id = self.start_staging().await?;
        Ok(self.repair.hosted.store_share.seal_staging(staging_id).await?)
    }

    /// Fetches and rebuilds the holes and leaves in `batch`, in ascending order.
    async fn copy_batch(
        &mut self,
        remote: &RemoteFile,
        source: &TreeSource,
        batch: &[Change],
    ) -> RepairResult {
        let (schedule, index) = (&*self.schedule.clone(), self.get_share().get_share_index());
        let pacer = &self.repair.server.repair_limits.fetch_pacer;
        let max_length = get_max_range_segments(&remote.get_encoding());
        let groups = group_leaves(batch, max_length);
        let lengths =
            groups.iter().filter(|(_, hole)| hole.is_none()).map(|(run, _)| run.count_segments());
        // Many short fetches at once would use up the sources' I/Os.
        let delays_clients =
            self.staging_id.is_some() && self.repair.server.scheduler.has_foreground();
        let concurrency =
            if delays_clients { MIN_CONCURRENT_FETCHES } else { MAX_CONCURRENT_FETCHES }
                .min(MIN_CONCURRENT_FETCHES * max_length / lengths.max().unwrap_or(1));
        let replaces_data =
            self.purpose != CopyPurpose::Proposal && self.superseded_version != Some(Version(0));
        let runtime = &remote.get_pool().get_runtime(Lane::Bulk);
        let fetch_group = move |segments, hole: Option<NodeId>| async move {
            if let Some(node) = hole {
                return Ok(RebuiltRecords {
                    changes: vec![Change { node, hash: Hash::HOLE }],
                    runs: Vec::new(),
                });
            }
            let (remote, start_time) = (remote.clone(), Instant::now());
            let source = TreeSource { is_striped: pacer.allows_striping(), ..source.clone() };
            let task = AbortOnDropHandle::new(runtime.spawn(async move {
                (remote.rebuild_records(&source, segments, index).await, start_time.elapsed())
            }));
            let (mut result, duration) = match task.await {
                Ok(output) => output,
                // The runtime stops only with the server, which then drops this task too.
                Err(error) if error.is_cancelled() => std::future::pending().await,
                Err(error) => std::panic::resume_unwind(error.into_panic()),
            };
            pacer.record_fetch(duration);
            result.iter_mut().filter(|_| replaces_data).for_each(|it| it.add_holes(segments));
            result
        };
        let start_fetch = move |(segments, hole): (SegmentRange, Option<NodeId>)| async move {
            if hole.is_none() {
                schedule.wait_for_turn(segments).await;
            }
            Ok::<_, FetchError>(fetch_group(segments, hole))
        };
        let mut pieces =
            stream::iter(groups).then(start_fetch).try_buffered(concurrency as usize).boxed();
        while let Some(piece) = pieces.try_next().await? {
            self.add_piece(piece).await?;
        }
        Ok(())
    }

    async fn add_piece(
        &mut self,
        RebuiltRecords { changes, runs }: RebuiltRecords,
    ) -> RepairResult {
        let applied_version = self.get_share().lock().get_applied_version();
        if self.superseded_version.is_some_and(|version| version != applied_version) {
            return Err(RepairError::Outdated);
        }
        let byte_count: usize = runs.iter().map(|run| run.records.len()).sum();
        self.repair.server.repair_metrics.rebuilt_bytes.inc_by(byte_count as u64);
        self.repair.server.repair_metrics.rebuild_rate.add_bytes(byte_count);
        self.inline_bytes += byte_count;
        self.changes.extend(changes);
        self.runs.extend(runs);
        if self.inline_bytes > MAX_INLINE_BYTES || self.changes.len() > MAX_NODE_COUNT / 2 {
            self.start_staging().await?;
        } else if self.inline_bytes >= MIN_FLUSH_BYTES {
            self.flush_to_staging().await?;
        }
        Ok(())
    }

    async fn admit_large_copy(&mut self) {
        // Waiting for a long copy to end must not hold up the small ones.
        if self.small_copy_permit.take().is_some() {
            self.schedule.admit_large_copy().await;
        }
    }

    pub(super) fn create_staging(&mut self, base: StagingBase) -> RepairResult<StagingId> {
        let staging_id = StagingId(self.repair.server.entropy.generate_u128());
        self.get_share().lock().create_staging(staging_id, base)?;
        Ok(*self.staging_id.insert(staging_id))
    }

    async fn start_staging(&mut self) -> RepairResult<StagingId> {
        if self.staging_id.is_none() {
            if self.purpose == CopyPurpose::LatestVersion
                && !self.schedule.is_large_permit_available()
            {
                return Err(RepairError::NoLargeCopyPermit);
            }
            self.admit_large_copy().await;
            let is_proposal = self.purpose == CopyPurpose::Proposal;
            self.create_staging(if is_proposal {
                StagingBase::Empty
            } else {
                StagingBase::Applied
            })?;
        }
        self.flush_to_staging().await?;
        Ok(self.staging_id.expect("the staging has started"))
    }

    /// Returns the versions whose subtrees the copy may share, newest first.
    pub(super) fn list_local_versions(&self) -> Vec<Version> {
        let share = self.repair.hosted.lock(self.repair.server);
        let mut versions = share.build_retention_report().stored_versions;
        if self.purpose != CopyPurpose::LatestVersion && !share.is_behind() {
            versions.push(share.store.get_applied_version());
        }
        versions.into_iter().rev().collect()
    }

    /// Takes the ascending `nodes`, which are groups or larger, from the share's own `version`.
    pub(super) async fn share_subtrees(
        &mut self,
        version: Version,
        nodes: &[NodeId],
    ) -> RepairResult {
        let staging_id = self.start_staging().await?;
        self.repair.server.store.wait_for_log_space().await?;
        let prefetch = self.get_share().lock().prefetch_nodes(Some(staging_id), nodes.to_vec());
        Box::pin(prefetch).await;
        // A catch-up may have released parts of the applied version meanwhile.
        if !self.list_local_versions().contains(&version) {
            return Err(RepairError::Outdated);
        }
        Ok(self.get_share().lock().stage_subtrees(staging_id, version, nodes)?)
    }

    /// Makes the damaged `node` a hole in the staging, so that it can be refilled in pieces.
    pub(super) async fn clear_node(&mut self, node: NodeId) -> RepairResult {
        self.changes.push(Change { node, hash: Hash::HOLE });
        self.start_staging().await.map(drop)
    }

    /// Stages only the hash of `subtree`, which is damaged from then on.
    pub(super) async fn stage_lost_subtree(&mut self, subtree: Change) -> RepairResult {
        let staging_id = self.start_staging().await?;
        self.stage_hash(staging_id, subtree).await
    }

    /// Waits until replacing `range` in the staging neither blocks nor overfills the log.
    async fn prepare_range(&self, range: SegmentRange) -> RepairResult {
        self.repair.server.store.wait_for_log_space().await?;
        let prefetch =
            self.get_share().lock().prefetch_nodes(self.staging_id, range.list_covering_nodes());
        Box::pin(prefetch).await;
        Ok(())
    }

    async fn flush_to_staging(&mut self) -> RepairResult {
        let Some(staging_id) = self.staging_id else { return Ok(()) };
        for Change { node, hash } in std::mem::take(&mut self.changes) {
            if hash.is_hole() && self.purpose != CopyPurpose::Proposal {
                self.stage_hash(staging_id, Change { node, hash }).await?;
                self.superseded_ranges.add_range(self.get_share(), node.get_segments());
            }
        }
        let encoding = self.get_share().get_encoding();
        let chunk_length = (MIN_FLUSH_BYTES / encoding.record_bytes()).next_power_of_two() as u64;
        for adjacent in std::mem::take(&mut self.runs).chunk_by(|first, second| {
            first.get_segments(&encoding).is_some_and(|range| range.end == second.first_segment)
                && first.first_segment / chunk_length == second.first_segment / chunk_length
        }) {
            let mut run = adjacent[0].clone();
            if adjacent.len() > 1 {
                let parts: Vec<&[u8]> = adjacent.iter().map(|run| &run.records[..]).collect();
                run.records = parts.concat().into();
            }
            self.stage_run(staging_id, &run).await?;
        }
        self.inline_bytes = 0;
        if self.staged_bytes > MAX_INLINE_BYTES as u64 {
            self.admit_large_copy().await;
        }
        Ok(())
    }

    /// Fails if the copy's next `byte_count` bytes would take the reserve for freeing space.
    fn check_reserve(&self, byte_count: usize) -> Result<(), StoreError> {
        let Repair { server, hosted, .. } = self.repair;
        let is_exempt = || {
            let share = hosted.lock(server);
            let (latest, applied) = (share.store.get_latest_root(), share.store.get_applied_root());
            let [latest_size, applied_size] =
                [latest, applied].map(|it| it.map_or(0, |root| root.size));
            let growth_bytes = latest_size.saturating_sub(applied_size);
            self.staging_id.is_none()
                && share
                    .state
                    .space_refusals
                    .may_use_reserve(get_root_version(latest), growth_bytes)
        };
        let has_space = match self.purpose {
            CopyPurpose::RetainedVersion { is_healing } => is_healing || server.has_space(),
            _ => {
                self.superseded_version.is_none()
                    || server.leaves_reserve(byte_count)
                    || is_exempt()
            }
        };
        if has_space {
            return Ok(());
        }
        server.store.report_space_shortage();
        Err(StoreError::DiskFull)
    }

    /// Makes room after a step that began at `start_time` has failed with `error`, or returns it.
    async fn make_room(&mut self, error: StoreError, start_time: Instant) -> RepairResult {
        let store = &self.repair.server.store;
        match error {
            // Only a checkpoint or the root of another file's proposal is missing.
            StoreError::Busy(_) if start_time.elapsed() < RELEASE_TIMEOUT => {
                sleep(RELEASE_INTERVAL).await;
                return Ok(());
            }
            StoreError::DiskFull => self.release_superseded_ranges().await?,
            error => return Err(error.into()),
        }
        if self.release_time.is_none_or(|time| time.elapsed() >= RELEASE_TIMEOUT) {
            return Err(StoreError::DiskFull.into());
        }
        if timeout(RELEASE_INTERVAL, store.wait_until_checkpointed()).await.is_ok() {
            self.release_time = None;
        }
        Ok(())
    }

    async fn stage_hash(&mut self, staging_id: StagingId, change: Change) -> RepairResult {
        let start_time = Instant::now();
        loop {
            self.prepare_range(change.node.get_segments()).await?;
            let result = self.get_share().lock().stage_damage(staging_id, change);
            let Err(error) = result else { return Ok(()) };
            self.make_room(error, start_time).await?;
        }
    }

    async fn stage_run(&mut self, staging_id: StagingId, run: &RecordRun) -> RepairResult {
        let share = self.get_share();
        let range = run.get_segments(&share.get_encoding()).expect("a rebuilt run is valid");
        let ServerStatus { capacity_bytes, free_bytes, .. } = self.repair.server.get_status();
        if free_bytes < 2 * ServerStatus::compute_reserve(capacity_bytes)
            && self.release_time.is_none_or(|time| time.elapsed() >= RELEASE_INTERVAL)
        {
            self.release_superseded_ranges().await?;
        }
        let start_time = Instant::now();
        loop {
            self.prepare_range(range).await?;
            let permit = self.schedule.admit_write(run.records.len()).await;
            let result = self
                .check_reserve(run.records.len())
                .and_then(|()| share.lock().stage_records(staging_id, run));
            if let Err(error) = result {
                drop(permit);
                self.make_room(error, start_time).await?;
                continue;
            }
            self.staged_bytes += run.records.len() as u64;
            let sync_bytes =
                if self.schedule.is_urgent() { MIN_URGENT_SYNC_BYTES } else { MIN_SYNC_BYTES };
            if self.staged_bytes >= self.synced_bytes + sync_bytes
                && self.repair.server.scheduler.has_foreground()
            {
                // The scheduler's pause follows the time for which the permit is held.
                let position = share.lock().get_log_position();
                self.repair.server.store.wait_until_durable(position).await?;
                self.synced_bytes = self.staged_bytes;
            }
            self.superseded_ranges.add_range(share, range);
            return Ok(());
        }
    }

    pub(super) fn get_released_ranges(&self) -> RangeCover {
        self.repair.hosted.lock(self.repair.server).state.damage.get_released_ranges()
    }

    /// Frees the applied records whose successors are staged. It logs their ranges first, so that if
    /// the copy fails, the next one fetches them again even if their hashes match.
    async fn release_superseded_ranges(&mut self) -> RepairResult {
        let (share, ranges) = (self.get_share(), self.superseded_ranges.take_ranges());
        let Some(version) =
            self.superseded_version.filter(|it| it.0 > 0 && !self.retains_superseded_version)
        else {
            return Ok(());
        };
        if ranges.is_empty() || !self.repair.server.can_log_damage() {
            return Ok(());
        }
        {
            let mut share = self.repair.hosted.lock(self.repair.server);
            if share.store.get_applied_version() != version {
                return Err(RepairError::Outdated);
            }
            share.record_release(&ranges)?;
        }
        for range in ranges {
            self.repair.server.store.wait_for_log_space().await?;
            let prefetch = share.lock().prefetch_nodes(None, range.list_covering_nodes());
            Box::pin(prefetch).await;
            let mut guard = share.lock();
            if guard.get_applied_version() != version {
                return Err(RepairError::Outdated);
            }
            guard.release_range(range)?;
            self.release_time = Some(Instant::now());
        }
        Ok(())
    }
}

impl Drop for Sink<'_> {
    fn drop(&mut self) {
        if let Some(staging_id) = self.staging_id {
            self.repair.hosted.store_share.lock().discard_staging(staging_id);
        }
    }
}
