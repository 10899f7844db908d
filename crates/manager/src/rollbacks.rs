//! Keeps each server's signed position, and what the server reports of rollbacks and forks.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use truckee_protocol::{
    Fork, MAX_AWAITED_SERVERS, MAX_LISTED_FORKS, Reply, Request, ServerId, SyncStatus,
    VerifiedRoster,
};
use truckee_transport::Lane;

use crate::file::FileState;
use crate::probe::PROBE_TIMEOUT;
use crate::servers::ServerTable;
use crate::{Manager, ServerHealth};

/// How long a server is shown as rolled back after it has detected that.
const ROLLBACK_DISPLAY_SECONDS: u64 = 3600;

/// A file with two histories.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkedFile {
    /// Its identifier, which gives no access to its contents.
    pub file_id: String,
    /// The version at which they differ.
    pub version: u64,
    /// The names of the servers that report it.
    pub servers: Vec<String>,
}

/// Returns the age of the server's last rollback, while it is to be shown.
fn get_displayed_rollback_age(status: &SyncStatus) -> Option<u64> {
    let is_waiting = status.waiting_share_count > 0;
    status.rollback_age_seconds.filter(|age| *age < ROLLBACK_DISPLAY_SECONDS || is_waiting)
}

/// Returns the health that `status` implies.
pub(crate) fn assess_sync_status(status: &SyncStatus) -> ServerHealth {
    match get_displayed_rollback_age(status) {
        Some(_) => ServerHealth::RolledBack,
        None if status.waiting_share_count > 0 => ServerHealth::Waiting,
        None => ServerHealth::Up,
    }
}

/// Returns the cause of that health, unless the server is healthy.
pub(crate) fn describe_sync_problem(
    status: &SyncStatus,
    roster: &VerifiedRoster,
) -> Option<String> {
    let count = status.waiting_share_count;
    let mut waiting = format!("{count} shares wait for more peers before they vote");
    let awaited_servers = Vec::from_iter(
        status
            .awaited_servers
            .iter()
            .map(|(server, count)| format!("{} for {count}", roster.get_server_name(server))),
    );
    if !awaited_servers.is_empty() {
        waiting += &format!("; start {}", awaited_servers.join(", "));
    }
    match get_displayed_rollback_age(status) {
        Some(age) => Some(format!("found its disk rolled back or replaced {age} s ago; {waiting}")),
        None => (count > 0).then_some(waiting),
    }
}

impl Manager {
    /// Shows `server` its last position, from which it detects a rollback, and stores its answer.
    pub(crate) async fn probe_sync_status(&self, server: ServerId) {
        let old = self.state.lock().servers.get_record(&server).sync_status.clone();
        let request = Request::GetSyncStatus(old.position.clone());
        let reply = self.call_server(server, Lane::Interactive, request, PROBE_TIMEOUT).await;
        let Some(Reply::SyncStatus(mut status)) = reply else {
            let status = SyncStatus { position: old.position, ..SyncStatus::default() };
            self.state.lock().servers.get_record_mut(server).sync_status = status;
            return;
        };
        status.awaited_servers.truncate(MAX_AWAITED_SERVERS);
        status.forks.truncate(MAX_LISTED_FORKS);
        status.forks.retain(|it| {
            old.forks.contains(it) || it.is_valid_for(&self.pool.get_roster(), &it.get_file_id())
        });
        let roster = self.pool.get_roster();
        let name = roster.get_server_name(&server);
        if let (None, Some(cause)) =
            (describe_sync_problem(&old, &roster), describe_sync_problem(&status, &roster))
        {
            tracing::warn!(server = name, cause, "a server reports a rollback or unsynced shares");
        }
        if old.forks.is_empty() && !status.forks.is_empty() {
            tracing::error!(server = name, "a server reports that a file is forked");
        }
        status.position = status.position.or(old.position);
        self.state.lock().servers.get_record_mut(server).sync_status = *status;
    }
}

impl ServerTable {
    /// Returns whether a member of `file` has proved a fork of it, or over f members report one.
    pub(crate) fn has_reported_fork(&self, file: &FileState) -> bool {
        let forks = Vec::from_iter(file.placement.members.iter().filter_map(|member| {
            let mut forks = self.get_record(&member.server).sync_status.forks.iter();
            forks.find(|fork| fork.get_file_id() == file.placement.file_id)
        }));
        forks.iter().any(|fork| fork.is_proven())
            || forks.len() > file.placement.encoding.tolerated_liars()
    }

    /// Returns the forks that the live servers of `roster` have proved, or that over f of them report.
    pub(crate) fn list_forked_files(&self, roster: &VerifiedRoster) -> Vec<ForkedFile> {
        let mut files = BTreeMap::new();
        for entry in roster.servers.iter().filter_map(|entry| roster.get_live_server(&entry.id)) {
            for fork in &self.get_record(&entry.id).sync_status.forks {
                let encoding = match fork {
                    Fork::Roots([root, _]) => root.encoding,
                    Fork::OverriddenDecision { placement, .. }
                        if placement.find_share_index(&entry.id).is_some() =>
                    {
                        placement.encoding
                    }
                    Fork::OverriddenDecision { .. } => continue,
                };
                let (file_id, version) = (fork.get_file_id(), fork.get_version().0);
                let file =
                    ForkedFile { file_id: file_id.to_string(), version, servers: Vec::new() };
                let (file, is_certain) = files.entry(file_id).or_insert((file, false));
                file.servers.push(entry.name.clone());
                file.servers.dedup();
                *is_certain |= fork.is_proven() || file.servers.len() > encoding.tolerated_liars();
            }
        }
        files.into_values().filter_map(|(file, is_certain)| is_certain.then_some(file)).collect()
    }
}
