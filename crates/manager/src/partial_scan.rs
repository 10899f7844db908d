//! Finds the files of a large grid that need attention, without listing the others.
//!
//! A full scan of such a grid takes hours. It still runs, and supplies the totals.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;
use truckee_protocol::{ServerEntry, ServerId, ShareFilter, VerifiedRoster};

use crate::inventory::{Inventory, MAX_COLLUDING_SERVERS, select_credible};
use crate::scan::{ENTRY_PAUSE, ScanSummary};
use crate::servers::ServerTable;
use crate::state::State;
use crate::{FileCounts, Manager, ServerHealth};

/// An evacuation first lists the files with this many shares to move, and then those with fewer.
const MAX_DISTINGUISHED_LOSSES: usize = 3;
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns whether the server's shares may count for less than those of a healthy one. After an outage,
/// that lasts until its peers' sweeps have found the shares that it missed.
fn is_suspect(servers: &ServerTable, entry: &ServerEntry) -> bool {
    let record = servers.get_record(&entry.id);
    servers.get_health(entry) != ServerHealth::Up
        || record.is_flapping()
        || record.has_failed_listing
}

fn needs_evacuation(servers: &ServerTable, entry: &ServerEntry) -> bool {
    use ServerHealth::{Draining, Lost, Quarantined, RolledBack};
    servers.is_dead(&entry.id)
        || matches!(servers.get_health(entry), Lost | Quarantined | Draining | RolledBack)
}

impl Manager {
    /// Returns whether the servers that are up report over `large_grid_shares`.
    pub(crate) fn is_large_grid(&self) -> bool {
        let (servers, state) = (self.list_up_servers(&self.pool.get_roster()), self.state.lock());
        let counts =
            servers.iter().filter_map(|it| Some(state.servers.get_record(it).status?.share_count));
        let max_count = select_credible(counts.clone(), MAX_COLLUDING_SERVERS);
        counts.map(|count| count.min(max_count)).fold(0, u64::saturating_add)
            > self.options.large_grid_shares
    }

    fn select_servers(&self, predicate: fn(&ServerTable, &ServerEntry) -> bool) -> Vec<ServerId> {
        let (roster, state) = (self.pool.get_roster(), self.state.lock());
        roster.servers.iter().filter(|it| predicate(&state.servers, it)).map(|it| it.id).collect()
    }

    /// Counts and queues the files that a server finds irregular, or that have a suspect member.
    pub(crate) async fn run_partial_scans(&self) -> Infallible {
        loop {
            if !self.is_large_grid() {
                sleep(self.options.get_probe_interval()).await;
                continue;
            }
            let servers = self.select_servers(is_suspect);
            let filter = ShareFilter { servers, min_member_count: 1, includes_irregular: true };
            let summary =
                self.scan_files(Some(filter), false, |file| _ = self.queue_if_needed(&file)).await;
            let entry_count = summary.entry_count;
            self.state.lock().last_partial_scan = Some(summary);
            self.wait_for_next_scan(
                ENTRY_PAUSE.mul_f64(entry_count as f64),
                &self.partial_scan_request,
            )
            .await;
        }
    }

    /// Lists the shares of each server that must lose them as soon as that is known, and as fast as the
    /// queue takes them.
    pub(crate) async fn run_evacuations(&self) -> Infallible {
        let mut servers = Vec::new();
        loop {
            let has_change = || self.select_servers(needs_evacuation) != servers;
            while !(self.is_large_grid()
                && (has_change() || self.state.lock().queue.has_overflowed))
            {
                sleep(self.options.get_probe_interval()).await;
            }
            servers = self.select_servers(needs_evacuation);
            self.state.lock().queue.has_overflowed = false;
            let wait_for_change = async {
                while self.select_servers(needs_evacuation) == servers {
                    sleep(self.options.get_probe_interval()).await;
                }
            };
            self.state.lock().is_evacuating = true;
            tokio::select! {
                biased;
                () = wait_for_change => {}
                () = self.evacuate_servers(&servers) => {}
            }
            self.state.lock().is_evacuating = false;
        }
    }

    async fn evacuate_servers(&self, servers: &[ServerId]) {
        for min_member_count in (1..=servers.len().min(MAX_DISTINGUISHED_LOSSES) as u8).rev() {
            let filter = ShareFilter {
                servers: servers.to_vec(),
                min_member_count,
                includes_irregular: false,
            };
            let mut inventory = Inventory::new(self, Some(filter));
            while let Some(files) = inventory.fetch_next_files().await {
                for file in files {
                    let must_wait = || {
                        let State { queue, servers, .. } = &mut *self.state.lock();
                        queue
                            .is_full_for(file.count_spare_shares(servers))
                            .then(|| queue.record_overflow())
                            .is_some()
                    };
                    while must_wait() {
                        sleep(QUEUE_POLL_INTERVAL).await;
                    }
                    self.queue_if_needed(&file);
                }
            }
        }
    }
}

impl State {
    /// Returns the scan that describes the grid best, and the counts that follow from it.
    pub(crate) fn select_scan(
        &self,
        roster: &VerifiedRoster,
    ) -> Option<(&ScanSummary, FileCounts)> {
        // Servers select no file for a changed rack or a revoked signer.
        let has_same_layout = |old: &VerifiedRoster| {
            old.revoked_keys == roster.revoked_keys
                && old
                    .servers
                    .iter()
                    .all(|old| roster.get_server(&old.id).is_none_or(|it| it.rack == old.rack))
        };
        let full = self.last_scan.as_ref()?;
        let partial = self.last_partial_scan.as_ref().filter(|partial| {
            partial.end_time - partial.duration > full.end_time - full.duration
                && partial.matching_roster.is_some()
                && full.matching_roster.as_deref().is_some_and(has_same_layout)
        });
        Some(match partial {
            Some(partial) => (partial, partial.files.clone().add_unlisted_files(&full.files)),
            None => (full, full.files.clone()),
        })
    }
}

impl FileCounts {
    /// Adds the healthy files that a partial scan has not listed, from the totals of a `full` one.
    fn add_unlisted_files(mut self, full: &Self) -> Self {
        for (failure_count, full_count) in &full.by_max_survivable_failures {
            let listed_count =
                self.by_max_survivable_failures.get(failure_count).copied().unwrap_or(0);
            if *full_count > listed_count {
                *self.by_survivable_failures.entry(*failure_count).or_default() +=
                    full_count - listed_count;
                self.total += full_count - listed_count;
            }
        }
        (self.weak, self.by_durability) = (self.weak.max(full.weak), full.by_durability.clone());
        self.deleted = self.deleted.max(full.deleted);
        self.versions.total = self.versions.total.max(full.versions.total);
        self.versions.stored_bytes = self.versions.stored_bytes.max(full.versions.stored_bytes);
        self
    }
}
