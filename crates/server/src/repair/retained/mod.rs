//! Fetches and heals the retained versions of shares.
//!
//! This work has its own tasks and memory, so that a copy of hours delays no sync, handover or catch-up.

mod copy;
mod healing;
mod holders;
mod intact_ranges;
mod list;
mod replaced_lists;
mod state;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use replaced_lists::ReplacedLists;
pub(crate) use state::RetentionState;
use tokio::sync::mpsc;
use tokio::time::sleep;
use truckee_format::{FileId, NodeId, Version};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{CopyState, MembershipState};
use truckee_store::RetainedState;

use super::{GIVE_UP_TIME, Repair};
use crate::Server;
use crate::hosted_share::{HostedShare, LockedShare};

const MAX_TASK_COUNT: usize = 256;
/// A request or a sweep finds the shares beyond this many again.
const MAX_QUEUED_SHARES: usize = 16384;
/// Further shares still retry, and are not counted in the alarm.
const MAX_FAILED_SHARES: usize = 4096;

/// The shares of one server that lack retained versions, and the lists that its peers may lack.
pub(crate) struct RetainedRepairs {
    sender: mpsc::Sender<Arc<HostedShare>>,
    receiver: Mutex<mpsc::Receiver<Arc<HostedShare>>>,
    /// The shares whose last pass failed. Holding them keeps their [`RetentionState`] in memory.
    failed_shares: Mutex<BTreeMap<FileId, Arc<HostedShare>>>,
    replaced_lists: ReplacedLists,
}

impl RetainedRepairs {
    pub(crate) fn new() -> Self {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_SHARES);
        Self {
            sender,
            receiver: Mutex::new(receiver),
            failed_shares: Mutex::default(),
            replaced_lists: ReplacedLists::new(),
        }
    }

    pub(crate) fn get_replaced_lists(&self) -> &ReplacedLists {
        &self.replaced_lists
    }

    /// Runs one task for each queued share.
    pub(crate) async fn run_tasks(&self, server: &Server) {
        let shares = stream::poll_fn(|context| self.receiver.lock().poll_recv(context));
        shares
            .for_each_concurrent(MAX_TASK_COUNT, |hosted| async move {
                self.repair_share(server, &hosted).await;
                hosted.lock(server).state.retention.is_queued = false;
            })
            .await;
    }

    /// Repeats passes until no version is missing, or the next pass is so late that a sweep starts it.
    async fn repair_share(&self, server: &Server, hosted: &Arc<HostedShare>) {
        while !hosted.lock(server).list_versions_to_fetch().is_empty() {
            if Box::pin(run_pass(server, hosted)).await {
                hosted.lock(server).state.retention.record_successful_pass();
                continue;
            }
            self.add_failed_share(hosted);
            let delay = hosted.lock(server).state.retention.record_failed_pass();
            if 2 * delay > GIVE_UP_TIME {
                return;
            }
            sleep(delay).await;
        }
        self.failed_shares.lock().remove(&hosted.get_file_id());
    }

    fn add_failed_share(&self, hosted: &Arc<HostedShare>) {
        let (mut shares, file_id) = (self.failed_shares.lock(), hosted.get_file_id());
        if shares.len() < MAX_FAILED_SHARES || shares.contains_key(&file_id) {
            shares.insert(file_id, hosted.clone());
        }
    }

    /// Returns the versions that raise the alarm. No share may be locked.
    pub(crate) fn list_unrecoverable_versions(&self, server: &Server) -> Vec<(FileId, Version)> {
        let mut versions = Vec::new();
        self.failed_shares.lock().retain(|file_id, hosted| {
            let share = hosted.lock(server);
            if !share.needs_retained_versions() {
                return false;
            }
            let report = share.build_retention_report();
            versions.extend(report.unrecoverable_versions.iter().map(|it| (*file_id, *it)));
            !report.missing_versions.is_empty()
        });
        versions
    }
}

/// Tries each missing version once, newest first, and returns whether all copies succeeded.
async fn run_pass(server: &Server, hosted: &Arc<HostedShare>) -> bool {
    let repair = Repair::new(server, hosted);
    repair.skip_expired_versions().await;
    let (versions, mut is_complete) = (hosted.lock(server).list_versions_to_fetch(), true);
    for version in versions.into_iter().rev() {
        let result = repair.fetch_retained_version(version).await;
        repair.end_large_passes();
        if let Err(error) = result.and(repair.adopt_findings()) {
            server.repair_metrics.failed_steps.inc();
            tracing::debug!(file_id = %hosted.get_file_id(), version = version.0, %error, "cannot fetch a retained version");
            is_complete = false;
        }
    }
    let mut share = hosted.lock(server);
    let list = share.store.get_retained_list().clone();
    share.state.retention.remove_unlisted_versions(&list);
    if is_complete {
        share.request_damage_scan();
    }
    is_complete
}

impl LockedShare<'_> {
    /// Returns whether the share is a member or a target of a file that has one history.
    fn needs_retained_versions(&self) -> bool {
        use MembershipState::{Joining, Target, Voting};
        matches!(self.get_membership_state(), Voting | Joining | Target)
            && !self.hosted.store_share.is_removed()
            && self.check_fork().is_ok()
    }

    /// Returns the state of the listed `version`, apart from damage that no scan has located yet.
    pub(crate) fn get_copy_state(&self, version: Version) -> CopyState {
        let stored = self.store.get_retained_state(version).expect("the version is listed");
        self.state.retention.get_copy_state(version, stored)
    }

    pub(super) fn has_retained_damage(&mut self) -> bool {
        self.state.retention.remove_unlisted_versions(self.store.get_retained_list());
        self.state.retention.has_damage()
    }

    /// Returns the missing versions. A share first catches up, since its list may be old, and heals its
    /// applied tree, which they share.
    fn list_versions_to_fetch(&self) -> Vec<Version> {
        let mut versions = self.build_retention_report().missing_versions;
        versions.retain(|version| self.get_copy_state(*version) != CopyState::Stored);
        let must_wait = || {
            self.is_behind()
                || !self.state.damaged_nodes.is_empty()
                || !self.needs_retained_versions()
        };
        if versions.is_empty() || must_wait() { Vec::new() } else { versions }
    }

    /// Makes sure that a task fetches the listed versions that the share lacks.
    pub(crate) fn start_retained_repair(&mut self) {
        if !self.state.retention.is_queued
            && !self.list_versions_to_fetch().is_empty()
            && self.state.retention.is_retry_due()
        {
            let result = self.server.retained_repairs.sender.try_send(self.hosted.clone());
            self.state.retention.is_queued = result.is_ok();
        }
    }

    /// Schedules the replacement of damaged subtrees of the retained `version`.
    pub(crate) fn report_retained_damage(
        &mut self,
        version: Version,
        nodes: impl IntoIterator<Item = NodeId>,
    ) {
        if self.store.get_retained_state(version) != Some(RetainedState::Stored) {
            return;
        }
        for node in nodes {
            self.record_damage(node.get_segments());
            if self.state.retention.add_damage(version, node) {
                tracing::warn!(file_id = %self.hosted.get_file_id(), version = version.0, level = node.level, index = node.index, "found damaged data in a retained version");
                self.server.repair_metrics.damaged_ranges.inc();
            }
        }
        self.start_retained_repair();
    }
}
