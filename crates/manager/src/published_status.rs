//! Passes a running manager's status to `truckee status`, which then need not scan a large grid.

use std::sync::Arc;

use futures::future::join_all;
use truckee_protocol::{PublishedStatus, Reply, Request, VerifiedRoster};
use truckee_transport::Lane;

use crate::inventory::MAX_COLLUDING_SERVERS;
use crate::probe::{PROBE_TIMEOUT, RELAY_SERVER_COUNT};
use crate::{GridStatus, Manager, ServerHealth};

/// The facts from probes on which the counts of a scan depend.
#[derive(PartialEq)]
pub(crate) struct GridState {
    roster_serial: u64,
    healths: Vec<ServerHealth>,
}

impl GridState {
    fn new(roster_serial: u64, healths: impl Iterator<Item = ServerHealth>) -> Self {
        // Only a running manager knows for how long a server has been down.
        let healths =
            healths.map(|it| if it == ServerHealth::Dead { ServerHealth::Down } else { it });
        Self { roster_serial, healths: healths.collect() }
    }
}

impl GridStatus {
    pub(crate) fn get_grid_state(&self) -> GridState {
        GridState::new(self.roster_serial, self.servers.iter().map(|server| server.health))
    }

    pub(crate) fn mark_outdated(&mut self) {
        (self.is_outdated, self.can_lose_two_racks, self.data_survives_two_racks) =
            (true, false, false);
    }
}

impl Manager {
    pub(crate) fn get_grid_state(&self) -> GridState {
        let (roster, state) = (self.pool.get_roster(), self.state.lock());
        GridState::new(roster.serial, roster.servers.iter().map(|it| state.servers.get_health(it)))
    }

    pub(crate) fn list_boot_ids(&self) -> Vec<Option<u128>> {
        let (servers, state) = (self.list_up_servers(&self.pool.get_roster()), self.state.lock());
        servers.iter().map(|it| state.servers.get_record(it).boot_id).collect()
    }

    pub(crate) fn list_incomplete_creation_counts(&self) -> Vec<u64> {
        let (servers, state) = (self.list_up_servers(&self.pool.get_roster()), self.state.lock());
        servers
            .iter()
            .map(|it| state.servers.get_record(it).health.incomplete_creation_count)
            .collect()
    }

    fn has_current_scan(&self, roster: &VerifiedRoster, status: &GridStatus) -> bool {
        let state = self.state.lock();
        state.select_scan(roster).is_some_and(|(scan, _)| {
            // A server that has failed and returned since may have missed creations.
            let mut records =
                roster.servers.iter().map(|entry| state.servers.get_record(&entry.id));
            let start_time = Some(scan.end_time - scan.duration);
            scan.grid_state == status.get_grid_state()
                && !records.any(|record| {
                    let has_uncounted_files =
                        status.can_lose_two_racks && record.last_incomplete_creation > start_time;
                    record.is_up()
                        && (record.last_probe_failure > start_time || has_uncounted_files)
                })
        })
    }

    /// Like [`Self::get_status`], but it is marked as outdated if a probe has found a change since the
    /// scan began. A running manager exports only this status.
    pub fn get_exported_status(&self) -> GridStatus {
        let (roster, mut status) = (self.pool.get_roster(), self.get_status());
        if !self.has_current_scan(&roster, &status) {
            status.mark_outdated();
        }
        status
    }

    pub(crate) fn publish_status(&self) {
        let (roster, status) = (self.pool.get_roster(), self.get_exported_status());
        let json = serde_json::to_string(&status).expect("a status serializes");
        let status = PublishedStatus {
            manager: self.credential.clone(),
            is_outdated: status.is_outdated,
            boot_ids: self.list_boot_ids(),
            incomplete_creation_counts: self.list_incomplete_creation_counts(),
            json,
        };
        let request = Request::PublishStatus(Arc::new(self.key.sign_record(status)));
        for server in self.list_up_servers(&roster).into_iter().take(RELAY_SERVER_COUNT) {
            drop(self.pool.send(server, Lane::Interactive, request.clone(), None));
        }
    }

    /// Returns a status that more relays hold than can collude, so that it is no replay.
    async fn fetch_published_status(&self) -> Option<GridStatus> {
        let roster = self.pool.get_roster();
        let relays = self.list_up_servers(&roster).into_iter().take(RELAY_SERVER_COUNT);
        let replies = join_all(relays.map(|it| {
            self.call_server(it, Lane::Interactive, Request::GetPublishedStatus, PROBE_TIMEOUT)
        }));
        let get_status =
            |reply| if let Some(Reply::PublishedStatus(status)) = reply { status } else { None };
        let statuses: Vec<_> = replies.await.into_iter().filter_map(get_status).collect();
        let (status, _) = statuses.iter().find(|(status, _)| {
            statuses.iter().filter(|(other, _)| other == status).count() > MAX_COLLUDING_SERVERS
                && roster.is_valid_status(status)
        })?;
        let copies = statuses.iter().filter(|(other, _)| other == status);
        let mut ages: Vec<_> = copies.map(|(_, age_seconds)| *age_seconds).collect();
        ages.sort_unstable();
        let mut grid_status: GridStatus = serde_json::from_str(&status.json).ok()?;
        if let Some(age_seconds) = &mut grid_status.scan_age_seconds {
            *age_seconds += ages[ages.len() / 2] as f64;
        }
        // A missing share cannot change a "No", and an outage can make every creation incomplete.
        let has_uncounted_files = grid_status.can_lose_two_racks
            && status.incomplete_creation_counts != self.list_incomplete_creation_counts();
        if status.boot_ids != self.list_boot_ids() || has_uncounted_files {
            grid_status.mark_outdated();
        }
        Some(grid_status)
    }

    /// Like [`Self::survey_grid`], but on a large grid it takes the counts from a running manager.
    /// They are outdated if this probe finds the servers in another state than the manager's scan did.
    pub async fn fetch_grid_status(&self) -> GridStatus {
        self.run_survey(async || {
            if !self.is_large_grid() {
                return None;
            }
            let (mut status, mut probed) =
                (self.fetch_published_status().await?, self.get_status());
            if status.get_grid_state() != probed.get_grid_state()
                || status.forked_files != probed.forked_files
            {
                status.mark_outdated();
                for server in &mut probed.servers {
                    if let Some(old) = status.servers.iter().find(|it| it.name == server.name) {
                        (server.assigned_bytes, server.assigned_shares) =
                            (old.assigned_bytes, old.assigned_shares);
                    }
                }
                (status.roster_serial, status.servers) = (probed.roster_serial, probed.servers);
                status.forked_files = probed.forked_files;
            }
            Some(status)
        })
        .await
    }
}
