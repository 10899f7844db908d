//! Brings a share's data to its latest root, and replaces damaged subtrees, with no key.
//!
//! The cost follows the difference: only subtrees whose hashes differ from the peers' are visited.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{NodeId, RetainedEntry, SignedRoot, Version, View};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{Fork, MAX_ROOT_COUNT, MembershipState};
use truckee_quorum::{RemoteFile, TreeSource, TreeWalk, VersionPin};
use truckee_store::StoreError;
use truckee_transport::Lane;

use super::difference::Difference;
use super::schedule::{CopySchedule, TINY_FILE_BYTES};
use super::sink::{CopyPurpose, Sink};
use super::{FETCH_TIMEOUT, Repair, RepairError, RepairResult, SpaceShortage};
use crate::backlog::Backlog;

const MAX_PIN_ATTEMPT_COUNT: usize = 8;
/// The pause after a copy that did not fit because the peers did not confirm an expiry.
const EXPIRY_RETRY_MS: u64 = 60_000;
const PIN_TIMEOUT: Duration = Duration::from_millis(500);

impl Repair<'_> {
    /// Catches up, and records the outcome for the server's health report.
    pub(super) async fn catch_up(&self) -> RepairResult {
        let start_version = self.get_applied_version();
        self.hosted.lock(self.server).state.space_refusals.is_retry_requested = false;
        let result = loop {
            match self.copy_latest_version().await {
                // Returning would release the permit, unless the share's next step is a catch-up too.
                Err(RepairError::NoLargeCopyPermit) => {
                    Box::pin(self.wait_for_large_copy_permit()).await
                }
                result => break result,
            }
        };
        let is_full = matches!(result, Err(RepairError::Store(StoreError::DiskFull)));
        let free_bytes = is_full.then(|| self.server.get_status().free_bytes);
        self.hosted.lock(self.server).state.space_refusals.record_catch_up(free_bytes);
        let (failures, file_id) = (&self.server.catch_up_failures, self.hosted.get_file_id());
        let is_voting =
            self.hosted.lock(self.server).get_membership_state() == MembershipState::Voting;
        if let Err(RepairError::Fetch(error)) = &result
            && let Some(fork @ Fork::OverriddenDecision { .. }) = error.cause.get_fork()
        {
            // Over f members have reported it, and they serve no blocks.
            self.hosted.lock(self.server).record_fork(fork);
        }
        match &result {
            // The manager reports a move's target that fails, and chooses another.
            Err(error) if is_voting && self.get_applied_version() == start_version => {
                let is_disk_error =
                    matches!(error, RepairError::Store(StoreError::DiskFull | StoreError::Io(_)));
                failures.record_failure(file_id, error.to_string(), is_disk_error);
            }
            _ => failures.clear_failure(&file_id),
        }
        result
    }

    /// The wait can take hours. So the share holds no pin and no backlog meanwhile, and its next copy
    /// is of the version that is then the latest.
    async fn wait_for_large_copy_permit(&self) {
        self.hosted.lock(self.server).state.backlog = Backlog::create_suspended();
        CopySchedule::new(self, CopyPurpose::LatestVersion).acquire_large_permit().await;
        self.hosted.lock(self.server).state.backlog = Backlog::default();
    }

    async fn copy_latest_version(&self) -> RepairResult {
        let sink = Sink::new(self, CopyPurpose::LatestVersion).await;
        let _pin = self.pin_version_for_move().await?;
        let (root, applied_version, damaged_nodes) = {
            let mut share = self.hosted.lock(self.server);
            let Some(root) = share.store.get_latest_root().filter(|root| !root.deleted).cloned()
            else {
                share.state.damaged_nodes.clear();
                return Ok(());
            };
            if !share.is_behind() && share.state.damaged_nodes.is_empty() {
                return Ok(());
            }
            let free_bytes = self.server.get_status().free_bytes;
            if share.state.space_shortage.is_some_and(|last| {
                last.is_persisting(free_bytes, &root, self.server.options.get_unix_ms())
            }) {
                return Err(StoreError::DiskFull.into());
            }
            share.state.space_shortage = None;
            share.state.is_healing = !share.state.damaged_nodes.is_empty();
            (root, share.store.get_applied_version(), share.state.damaged_nodes.clone())
        };
        let mut result =
            self.copy_version(&self.remote, sink, &root, applied_version, &damaged_nodes).await;
        if let Err(RepairError::Fetch(_)) = &result
            && self.remote.get_highest_version() == root.version
            && let Some(former) = self.open_previous_placement()
        {
            let sink = Sink::new(self, CopyPurpose::LatestVersion).await;
            result = self.copy_version(&former, sink, &root, applied_version, &damaged_nodes).await;
        }
        if result.is_ok() && !damaged_nodes.is_empty() {
            self.hosted
                .lock(self.server)
                .report_retained_damage(applied_version, damaged_nodes.clone());
            Box::pin(self.share_healed_subtrees(root.version, &damaged_nodes)).await;
        }
        {
            let mut share = self.hosted.lock(self.server);
            share.state.is_healing = false;
            match &result {
                Ok(()) => {
                    share.finish_release(applied_version);
                    if !damaged_nodes.is_empty() {
                        share.state.damaged_nodes.retain(|node| !damaged_nodes.contains(node));
                        share.request_damage_scan();
                    }
                }
                Err(RepairError::Store(StoreError::Damaged { node })) => {
                    share.report_damage([*node])
                }
                Err(_) => {}
            }
            share.apply_backlog();
        }
        result?;
        let metrics = &self.server.repair_metrics;
        metrics.catch_ups.inc_by(u64::from(root.version > applied_version));
        metrics.healed_ranges.inc_by(damaged_nodes.len() as u64);
        tracing::debug!(file_id = %root.file_id, from = applied_version.0, to = root.version.0, "caught up");
        if !self.hosted.lock(self.server).is_behind() {
            // The history only resolves old indeterminate writes, so a gap is left to the scrubber.
            let _ = self.fill_history(root.version).await;
        }
        Ok(())
    }

    /// Members keep a replaced version for longer than the copy of a tiny file normally takes.
    fn needs_pin(&self, root: &SignedRoot) -> bool {
        root.size > TINY_FILE_BYTES || self.has_failed
    }

    /// Advances a move's target to a root that the members have pinned. A target receives no commits,
    /// so the members of a busy file may have dropped the version that it knows.
    async fn pin_version_for_move(&self) -> RepairResult<Option<VersionPin>> {
        for _ in 0..MAX_PIN_ATTEMPT_COUNT {
            let root = {
                let share = self.hosted.lock(self.server);
                let is_target = share.get_membership_state() == MembershipState::Target;
                share
                    .store
                    .get_latest_root()
                    .filter(|root| is_target && !root.deleted && self.needs_pin(root))
                    .cloned()
            };
            let Some(root) = root else { break };
            match VersionPin::acquire(&self.remote, &root, Instant::now() + PIN_TIMEOUT).await {
                Ok(pin) => return Ok(Some(pin)),
                Err(_) if self.remote.get_highest_version() > root.version => {
                    self.adopt_findings()?
                }
                Err(_) => break,
            }
        }
        Ok(None)
    }

    async fn copy_version(
        &self,
        remote: &RemoteFile,
        mut sink: Sink<'_>,
        root: &Arc<SignedRoot>,
        applied_version: Version,
        damaged_nodes: &[NodeId],
    ) -> RepairResult {
        remote.remember_root(root);
        // A member falls behind when its file is busy.
        let is_member =
            self.hosted.lock(self.server).get_membership_state() != MembershipState::Target;
        let _pin = (is_member || self.needs_pin(root)).then(|| VersionPin::request(remote, root));
        let list = self.prepare_retained_list(remote, root).await?;
        let mut source = TreeSource::from_root(Some(root), Lane::Bulk, FETCH_TIMEOUT);
        source.excluded =
            remote.get_placement().find_share_index(&self.server.id).into_iter().collect();
        let store_share = &self.hosted.store_share;
        sink.superseded_version = (root.version > applied_version).then_some(applied_version);
        let unix_ms = self.server.options.get_unix_ms();
        let has_expired = Box::pin(self.confirm_expiry(&list, applied_version)).await;
        let kept_entry = list.find_entry(applied_version).filter(|_| !has_expired);
        sink.retains_superseded_version = kept_entry.is_some();
        let expiry_unix_ms = kept_entry
            .and_then(RetainedEntry::get_expiry_unix_ms)
            .map(|expiry| if expiry > unix_ms { expiry } else { unix_ms + EXPIRY_RETRY_MS });
        let difference =
            Difference::new(&mut sink, View::Version(applied_version), damaged_nodes).await?;
        let walk = TreeWalk::from_root(remote, &source);
        let free_bytes = self.server.get_status().free_bytes;
        let result = sink.copy_tree(remote, &source, walk, Some(difference)).await;
        if matches!(result, Err(RepairError::Store(StoreError::DiskFull))) && sink.staged_bytes > 0
        {
            let (time, staged_bytes) = (Instant::now(), sink.staged_bytes);
            tracing::warn!(file_id = %root.file_id, staged_bytes, "no space to catch up; retrying when there is more");
            self.hosted.lock(self.server).state.space_shortage = Some(SpaceShortage {
                time,
                staged_bytes,
                free_bytes,
                file_bytes: root.size,
                retained_digest: root.retained_digest,
                expiry_unix_ms,
            });
        }
        result?;
        let nodes = sink.changes.iter().map(|change| change.node).collect();
        let prefetch = store_share.lock().prefetch_nodes(None, nodes);
        prefetch.await;
        let reserve_version = self.hosted.lock(self.server).state.space_refusals.reserve_version;
        let mut share = store_share.lock();
        if share.get_applied_version() != applied_version {
            return Err(RepairError::Outdated);
        }
        share.offer_retained_list(list)?;
        match sink.staging_id {
            Some(staging_id) => share.install_staging(root.clone(), staging_id),
            None if root.version <= reserve_version => {
                share.install_using_reserve(root.clone(), &sink.changes, &sink.runs)
            }
            None => share.install(root.clone(), &sink.changes, &sink.runs),
        }?;
        if has_expired {
            share.expire_retained(applied_version)?;
        }
        Ok(())
    }

    /// Like [`Self::fill_history_within`] for the repair task. A member must soon catch up again, whereas
    /// a move's target may replace the last holder of those roots.
    pub(super) async fn fill_history(&self, before: Version) -> RepairResult {
        let has_voted = self.hosted.lock(self.server).get_control().voted_epoch.is_some();
        self.fill_history_within(before, if has_voted { FETCH_TIMEOUT / 10 } else { FETCH_TIMEOUT })
            .await
    }

    /// Copies the roots that the share has missed, newest first. `timeout` applies to each request.
    pub(super) async fn fill_history_within(
        &self,
        mut before: Version,
        timeout: Duration,
    ) -> RepairResult {
        loop {
            let prefetch = self.hosted.store_share.lock().prefetch_history(Version(0)..=before);
            prefetch.await;
            let gap = self.hosted.store_share.lock().get_history_gap(before)?;
            let Some(gap) = gap else { return Ok(()) };
            let count = u64::from(MAX_ROOT_COUNT).min(gap.end().0 - gap.start().0 + 1);
            let roots = self.remote.fetch_roots(*gap.end(), count as u32, timeout).await?;
            let roots: Vec<_> =
                roots.into_iter().take(count as usize).map(Arc::unwrap_or_clone).collect();
            before = Version(gap.end().0 + 1 - roots.len() as u64);
            self.hosted.store_share.lock().add_historic_roots(&roots)?;
        }
    }
}
