//! Probes every server, and exchanges announcements with the other managers through a few of them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, join3};
use tokio::time::{Instant, sleep, timeout};
use truckee_format::PublicKey;
use truckee_protocol::{
    Announcement, MAX_MANAGER_COUNT, MAX_QUARANTINE_COUNT, ProbePadding, Quarantine,
    RelayedAnnouncement, Reply, Request, ServerId, ServerStatus, SignedAnnouncement,
    VerifiedRoster,
};
use truckee_quorum::Failure;
use truckee_transport::{CallError, Lane};

use crate::{Manager, ServerHealth};

pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// The servers that relay announcements. A majority must agree, so that a liar can neither hide a
/// running manager nor replay a dead one's announcement.
pub(crate) const RELAY_SERVER_COUNT: usize = 9;
/// Covers the longest probe interval and two timeouts, so a running manager announces itself within it.
const MANAGER_WATCH_TIME: Duration = Duration::from_secs(12);
const MANAGER_WATCH_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the quarantines that over half of `reply_count` relays report in their `copies` of one
/// manager's announcement, each with its median remaining time.
fn select_agreed_quarantines(
    copies: &[RelayedAnnouncement],
    reply_count: usize,
) -> Vec<Quarantine> {
    let mut mentions: Vec<_> = copies.iter().flat_map(|copy| copy.list_quarantines()).collect();
    mentions.sort_by_key(|(quarantine, remaining_seconds)| (quarantine.server, *remaining_seconds));
    let groups = mentions.chunk_by(|a, b| a.0.server == b.0.server);
    let agreed = groups.filter(|group| 2 * group.len() > reply_count);
    let medians = agreed.map(|group| group[group.len() / 2]);
    medians.map(|(it, remaining_seconds)| Quarantine { remaining_seconds, ..it.clone() }).collect()
}

impl Manager {
    /// Sends one request, and returns the reply unless it is a refusal or comes after `limit`.
    pub(crate) async fn call_server(
        &self,
        server: ServerId,
        lane: Lane,
        request: Request,
        limit: Duration,
    ) -> Option<Reply> {
        timeout(limit, self.pool.send(server, lane, request, None)).await.ok()?.ok()?.ok()
    }

    pub(crate) async fn run_probes(&self, is_announced: bool) -> Infallible {
        let get_state =
            || (self.describe_grid(), self.list_boot_ids(), self.list_incomplete_creation_counts());
        let mut previous = get_state();
        let mut is_publishing = false;
        loop {
            sleep(self.options.get_probe_interval()).await;
            self.probe_grid(is_announced).await;
            let current = get_state();
            if current != previous {
                self.request_scans();
            }
            previous = current;
            // An outage can take the grid below `large_grid_shares` while relays hold a status.
            is_publishing |= is_announced && self.is_large_grid();
            if is_publishing {
                self.publish_status();
            }
        }
    }

    /// Returns whether the manager with `key` has run within the last 20 s, or announces itself
    /// within the next 12 s. Relays that have just restarted or changed know of no manager.
    pub async fn is_manager_running(&self, key: PublicKey) -> bool {
        let deadline = Instant::now() + MANAGER_WATCH_TIME;
        loop {
            let is_last_probe = Instant::now() >= deadline;
            let is_running = self.is_manager_announced(key).await;
            if is_running || is_last_probe {
                return is_running;
            }
            sleep(MANAGER_WATCH_INTERVAL).await;
        }
    }

    /// Like [`Self::is_manager_running`] with one probe, which misses a manager after a restart of the servers.
    pub async fn is_manager_announced(&self, key: PublicKey) -> bool {
        self.probe_grid(false).await;
        self.state.lock().managers.contains_key(&key)
    }

    /// Returns the facts whose change calls for a new scan.
    fn describe_grid(&self) -> (u64, Vec<ServerHealth>, Vec<PublicKey>) {
        let (roster, state) = (self.pool.get_roster(), self.state.lock());
        let healths = roster.servers.iter().map(|entry| state.servers.get_health(entry)).collect();
        (roster.serial, healths, state.managers.keys().copied().collect())
    }

    /// Probes all servers and learns the running managers. With `is_announced`, this is one of them.
    pub(crate) async fn probe_grid(&self, is_announced: bool) {
        let roster = loop {
            let roster = self.pool.get_roster();
            let live = roster.servers.iter().filter_map(|entry| roster.get_live_server(&entry.id));
            join_all(live.map(|entry| self.probe_server(entry.id))).await;
            if self.pool.get_roster().serial == roster.serial {
                break roster;
            }
        };
        self.exchange_announcements(&roster, is_announced).await;
        let (servers, mut state) = (self.list_up_servers(&roster), self.state.lock());
        state.servers.update_totals(&roster);
        state.has_clients =
            servers.iter().any(|it| state.servers.get_record(it).health.has_clients);
    }

    async fn fetch_server_status(&self, server: ServerId, is_padded: bool) -> Option<ServerStatus> {
        let request =
            if is_padded { Request::GetPaddedStatus(ProbePadding) } else { Request::GetStatus };
        match self.call_server(server, Lane::Interactive, request, PROBE_TIMEOUT).await? {
            Reply::Status(status) | Reply::PaddedStatus(status, _) => Some(status),
            _ => None,
        }
    }

    pub(crate) async fn probe_server(&self, server: ServerId) {
        let is_padded = self.state.lock().servers.get_record_mut(server).begin_probe();
        let (status, health, ()) = join3(
            self.fetch_server_status(server, is_padded),
            self.call_server(server, Lane::Interactive, Request::GetHealth, PROBE_TIMEOUT),
            self.probe_sync_status(server),
        )
        .await;
        let health = match health {
            Some(Reply::Health(health)) => Some(health.escape_texts()),
            _ => None,
        };
        // A server whose disk is hung answers probes from memory, and casts no vote.
        let is_hung = health.as_ref().is_some_and(|health| health.disk_error.is_some());
        let status = status.filter(|_| !is_hung);
        let mut state = self.state.lock();
        if status.is_some() {
            state.baseline.stopped_servers.remove(&server);
            state.stopped_in_scan.remove(&server);
        }
        let record = state.servers.get_record_mut(server);
        if record.is_up() != status.is_some() && record.status.is_some() {
            let (server, is_up) =
                (self.pool.get_roster().get_server_name(&server), !record.is_up());
            tracing::info!(server, is_up, "a server's reachability changed");
        }
        if let Some(health) = &health {
            record.record_boot_id(health.boot_id);
            if health.incomplete_creation_count != record.health.incomplete_creation_count {
                record.last_incomplete_creation = Some(Instant::now());
            }
        }
        record.record_probe(status);
        let had_problem = record.health.describe_problem().is_some();
        record.health = health.unwrap_or_default();
        if let Some(problem) = record.health.describe_problem().filter(|_| !had_problem) {
            let server = self.pool.get_roster().get_server_name(&server);
            tracing::warn!(server, problem, "a server reports a problem");
        }
    }

    /// Returns whether `failure` shows only that `server` is down or out of reach.
    pub(crate) async fn is_outage(&self, server: ServerId, failure: &Failure) -> bool {
        match failure {
            Failure::Refused(_)
            | Failure::InvalidReply
            | Failure::Uncorroborated
            | Failure::UnsavedRoster
            | Failure::Call(CallError::MalformedReply) => false,
            // A server that drops one request and answers the next has withheld its reply.
            Failure::Silent | Failure::Call(CallError::ConnectionLost | CallError::TimedOut) => {
                self.fetch_server_status(server, true).await.is_none()
            }
            Failure::Call(_) => true,
        }
    }

    fn build_announcement(&self, roster: &VerifiedRoster) -> Arc<SignedAnnouncement> {
        let state = self.state.lock();
        let quarantines = roster
            .servers
            .iter()
            .filter_map(|entry| state.servers.get_record(&entry.id).describe_quarantine(entry.id));
        let quarantines = quarantines.take(MAX_QUARANTINE_COUNT).collect();
        Arc::new(
            self.key.sign_record(Announcement { manager: self.credential.clone(), quarantines }),
        )
    }

    pub(crate) async fn exchange_announcements(&self, roster: &VerifiedRoster, is_announced: bool) {
        // An announcement replaces the one from which this process has to restore its quarantines.
        let may_announce = is_announced && self.state.lock().has_restored_quarantines;
        let own = may_announce.then(|| self.build_announcement(roster));
        let has_quarantines = own.as_ref().is_some_and(|own| !own.quarantines.is_empty());
        let (servers, request) =
            (self.list_up_servers(roster), Request::ExchangeAnnouncements(own));
        for server in servers.iter().skip(RELAY_SERVER_COUNT).filter(|_| has_quarantines) {
            drop(self.pool.send(*server, Lane::Interactive, request.clone(), None));
        }
        let replies = join_all(servers.iter().take(RELAY_SERVER_COUNT).map(|server| {
            self.call_server(*server, Lane::Interactive, request.clone(), PROBE_TIMEOUT)
        }));
        let mut reply_count = 0;
        let mut copies = BTreeMap::<PublicKey, Vec<RelayedAnnouncement>>::new();
        for reply in replies.await {
            let Some(Reply::Announcements(announcements)) = reply else { continue };
            reply_count += 1;
            let valid = announcements.into_iter().take(MAX_MANAGER_COUNT);
            let valid = valid.filter(|it| roster.is_valid_announcement(&it.announcement));
            for (key, announcement) in
                BTreeMap::from_iter(valid.map(|it| (it.announcement.manager.key, it)))
            {
                copies.entry(key).or_default().push(announcement);
            }
        }

        let (mut state, mut evidence_by_server) = (self.state.lock(), BTreeMap::new());
        for (key, copies) in &copies {
            for Quarantine { server, remaining_seconds, evidence } in
                select_agreed_quarantines(copies, reply_count)
            {
                if !is_announced || *key != self.credential.key {
                    evidence_by_server.insert(server, evidence);
                } else if !state.has_restored_quarantines {
                    let duration = Duration::from_secs(remaining_seconds.into());
                    state.servers.quarantine_server(roster, server, duration, evidence);
                }
            }
        }
        state.has_restored_quarantines |= is_announced && reply_count > 0;
        for entry in &roster.servers {
            state.servers.get_record_mut(entry.id).announced_evidence =
                evidence_by_server.remove(&entry.id);
        }
        copies.retain(|_, copies| {
            2 * copies.iter().filter(|it| it.is_current()).count() > reply_count
        });
        let managers =
            copies.iter().map(|(key, copies)| (*key, copies[0].announcement.manager.name.clone()));
        let managers: BTreeMap<_, _> = managers.collect();
        if is_announced && managers != state.managers {
            tracing::info!(managers = ?managers.values(), "the set of running managers changed");
        }
        state.servers.manager_count = managers.len().max(1) as u64;
        state.managers = managers;
    }

    /// Returns the servers that are not lost and answered their last probe, in the roster's order.
    pub(crate) fn list_up_servers(&self, roster: &VerifiedRoster) -> Vec<ServerId> {
        let state = self.state.lock();
        let live = roster.servers.iter().filter_map(|entry| roster.get_live_server(&entry.id));
        live.map(|entry| entry.id).filter(|id| state.servers.get_record(id).is_up()).collect()
    }
}
