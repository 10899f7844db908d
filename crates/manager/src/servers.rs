//! What a manager knows of each server: liveness, space, load and misbehavior.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{Entropy, FileId};
use truckee_protocol::{
    Incarnation, MAX_EVIDENCE_BYTES, Member, Quarantine, ServerEntry, ServerId, ServerState,
    ServerStatus, VerifiedRoster,
};

use crate::inventory::select_credible;

/// How long a server that lost or failed to copy a share is the last choice of target.
const DEMOTION_TIME: Duration = Duration::from_secs(24 * 3600);
/// How long a server that missed a probe is a later choice of target.
const FLAPPING_TIME: Duration = Duration::from_secs(600);
/// How long a target that failed gets no share. It doubles with each consecutive failure.
const FIRST_TARGET_BACKOFF: Duration = Duration::from_secs(4);
const MAX_BACKOFF_DOUBLINGS: u32 = 10;
/// The size of the random sample of shares moved to a server, in which losses are counted.
const MAX_TRACKED_COPIES: usize = 32;
/// The number of separate losses that a replaced disk no longer explains.
const MAX_EXCUSED_LOSSES: u32 = 2;
/// The moves that a target works on at once. A server with more is a later choice.
const MAX_INBOUND_MOVES: usize = 3;
/// The fill above which a server's shares move away.
const OVERFULL_FRACTION: f64 = 0.9;
/// The fill up to which a server takes shares that could also stay where they are.
const MAX_OPTIONAL_FILL_FRACTION: f64 = 0.85;
/// The space that no repair takes, so that the target's other files stay writable. It is at most an
/// eighth of the capacity.
const MAX_RESERVED_BYTES: u64 = 1 << 30;
/// The relative distance from the mean load at which rebalancing starts.
pub(crate) const BALANCE_TOLERANCE: f64 = 0.05;
/// The fill below which a server sheds no share to even out the load. Space is not scarce there,
/// and evening out bytes would make the numbers of shares, and so of requests, uneven.
const MIN_REBALANCED_FILL_FRACTION: f64 = 0.2;

#[derive(Default)]
pub(crate) struct ServerRecord {
    /// Its last answer to a probe.
    pub(crate) status: Option<ServerStatus>,
    down_since: Option<Instant>,
    pub(crate) last_probe_failure: Option<Instant>,
    /// The disk space of the shares that placements assign to it. It does not rest on its own word.
    pub(crate) assigned_bytes: u64,
    pub(crate) assigned_shares: u64,
    pub(crate) inbound_move_count: usize,
    pub(crate) inbound_bytes: u64,
    pub(crate) outbound_bytes: u64,
    /// The end of this manager's quarantine, and the evidence.
    quarantine: Option<(Instant, String)>,
    /// The evidence that another running manager announces.
    pub(crate) announced_evidence: Option<String>,
    demoted_until: Option<Instant>,
    backoff_until: Option<Instant>,
    target_failure_count: u32,
    loss_count: u32,
    tracked_copies: Vec<Incarnation>,
}

fn is_pending(deadline: Option<Instant>) -> bool {
    deadline.is_some_and(|time| Instant::now() < time)
}

fn compute_backoff(first: Duration, doubling_count: u32) -> Duration {
    first.saturating_mul(1 << doubling_count.min(MAX_BACKOFF_DOUBLINGS))
}

impl ServerRecord {
    pub(crate) fn record_probe(&mut self, status: Option<ServerStatus>) {
        if status.is_some() {
            (self.status, self.down_since) = (status, None);
        } else {
            self.down_since.get_or_insert_with(Instant::now);
            self.last_probe_failure = Some(Instant::now());
        }
    }

    pub(crate) fn is_up(&self) -> bool {
        self.status.is_some() && self.down_since.is_none()
    }

    pub(crate) fn get_own_evidence(&self) -> Option<&String> {
        let quarantine = self.quarantine.as_ref().filter(|(end, _)| is_pending(Some(*end)));
        quarantine.map(|(_, evidence)| evidence)
    }

    /// Returns this manager's quarantine of `server`, whose record this is.
    pub(crate) fn describe_quarantine(&self, server: ServerId) -> Option<Quarantine> {
        let (end, evidence) = self.quarantine.clone().filter(|(end, _)| is_pending(Some(*end)))?;
        let remaining_seconds = (end - Instant::now()).as_secs().try_into().unwrap_or(u32::MAX);
        Some(Quarantine { server, remaining_seconds, evidence })
    }

    /// Returns the evidence for which any running manager has quarantined the server.
    pub(crate) fn get_evidence(&self) -> Option<&String> {
        self.get_own_evidence().or(self.announced_evidence.as_ref())
    }

    pub(crate) fn is_demoted(&self) -> bool {
        is_pending(self.demoted_until)
    }

    pub(crate) fn is_flapping(&self) -> bool {
        self.last_probe_failure.is_some_and(|time| time.elapsed() < FLAPPING_TIME)
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.inbound_move_count >= MAX_INBOUND_MOVES
    }

    pub(crate) fn demote_server(&mut self) {
        self.demoted_until = Some(Instant::now() + DEMOTION_TIME);
    }

    pub(crate) fn record_target_failure(&mut self) {
        // Concurrent moves fail together, which is one failure.
        if !is_pending(self.backoff_until) {
            let backoff = compute_backoff(FIRST_TARGET_BACKOFF, self.target_failure_count);
            self.backoff_until = Some(Instant::now() + backoff);
            self.target_failure_count += 1;
        }
    }

    /// Records that the server has become a member with a copy of `stored_bytes`.
    pub(crate) fn record_copy(&mut self, copy: Incarnation, stored_bytes: u64, entropy: &Entropy) {
        self.target_failure_count = 0;
        if let Some(status) = &mut self.status {
            status.free_bytes = status.free_bytes.saturating_sub(stored_bytes);
        }
        if self.tracked_copies.len() == MAX_TRACKED_COPIES {
            let index = entropy.generate_below(MAX_TRACKED_COPIES as u64);
            self.tracked_copies.swap_remove(index as usize);
        }
        self.tracked_copies.push(copy);
    }
}

pub(crate) struct ServerTable {
    records: BTreeMap<ServerId, ServerRecord>,
    /// The record of a server that has never been probed.
    unknown: ServerRecord,
    repair_delay: Duration,
    /// The number of running managers. Each sees only its own moves, and assumes that the others
    /// make the same ones.
    pub(crate) manager_count: u64,
    /// The racks with a server that takes shares.
    pub(crate) target_racks: BTreeSet<String>,
    mean_load: f64,
    /// The load at `MIN_REBALANCED_FILL_FRACTION` of the median capacity.
    pub(crate) min_rebalanced_load: f64,
    /// The mean disk space of the shares on servers that take shares.
    pub(crate) mean_share_bytes: f64,
    imbalanced_since: Option<Instant>,
}

impl ServerTable {
    pub(crate) fn new(repair_delay: Duration) -> Self {
        Self {
            records: BTreeMap::new(),
            unknown: ServerRecord::default(),
            repair_delay,
            manager_count: 1,
            target_racks: BTreeSet::new(),
            mean_load: 0.0,
            min_rebalanced_load: 0.0,
            mean_share_bytes: 0.0,
            imbalanced_since: None,
        }
    }

    pub(crate) fn get_record(&self, server: &ServerId) -> &ServerRecord {
        self.records.get(server).unwrap_or(&self.unknown)
    }

    pub(crate) fn get_record_mut(&mut self, server: ServerId) -> &mut ServerRecord {
        self.records.entry(server).or_default()
    }

    /// Returns whether `server` has been down for the whole grace period.
    pub(crate) fn is_dead(&self, server: &ServerId) -> bool {
        self.get_record(server).down_since.is_some_and(|time| time.elapsed() >= self.repair_delay)
    }

    pub(crate) fn is_usable_target(&self, entry: &ServerEntry) -> bool {
        let record = self.get_record(&entry.id);
        entry.state == ServerState::Active
            && record.is_up()
            && record.status.is_some_and(|status| status.accepts_new_shares)
            && record.get_evidence().is_none()
            && !is_pending(record.backoff_until)
    }

    /// Returns whether `server` can take `stored_bytes` more after the moves in progress.
    pub(crate) fn has_room(&self, server: &ServerId, stored_bytes: u64, is_optional: bool) -> bool {
        let record = self.get_record(server);
        let Some(ServerStatus { capacity_bytes, free_bytes, .. }) = record.status else {
            return false;
        };
        let reserved_bytes = match is_optional {
            true => (capacity_bytes as f64 * (1.0 - MAX_OPTIONAL_FILL_FRACTION)) as u64,
            false => MAX_RESERVED_BYTES.min(capacity_bytes / 8),
        };
        let inbound_bytes = record.inbound_bytes.saturating_mul(self.manager_count);
        free_bytes >= reserved_bytes.saturating_add(inbound_bytes).saturating_add(stored_bytes)
    }

    /// Returns whether `server` says that it is nearly full, after the moves in progress.
    pub(crate) fn is_overfull(&self, server: &ServerId) -> bool {
        let record = self.get_record(server);
        record.status.is_some_and(|status| {
            let outbound_bytes = record.outbound_bytes.saturating_mul(self.manager_count);
            let free_bytes = status.free_bytes.saturating_add(outbound_bytes);
            (free_bytes as f64) < status.capacity_bytes as f64 * (1.0 - OVERFULL_FRACTION)
        })
    }

    /// Returns the assigned bytes for each unit of weight, after the moves in progress.
    pub(crate) fn compute_load(&self, entry: &ServerEntry) -> f64 {
        let record = self.get_record(&entry.id);
        let moving_bytes = record.inbound_bytes as f64 - record.outbound_bytes as f64;
        (record.assigned_bytes as f64 + moving_bytes * self.manager_count as f64)
            / f64::from(entry.weight)
    }

    /// Returns the mean load, if some server has been too far from it for the grace period.
    pub(crate) fn get_rebalancing_mean(&self) -> Option<f64> {
        let is_due = self.imbalanced_since.is_some_and(|time| time.elapsed() >= self.repair_delay);
        is_due.then_some(self.mean_load)
    }

    /// Returns the `count` least loaded servers that take shares and are not demoted.
    pub(crate) fn list_emptiest_targets<'a>(
        &self,
        roster: &'a VerifiedRoster,
        count: usize,
    ) -> Vec<&'a ServerEntry> {
        let is_target = |entry: &&ServerEntry| {
            self.is_usable_target(entry)
                && !self.get_record(&entry.id).is_demoted()
                && self.has_room(&entry.id, 0, true)
        };
        let mut targets: Vec<_> = roster.servers.iter().filter(is_target).collect();
        targets.sort_by(|a, b| self.compute_load(a).total_cmp(&self.compute_load(b)));
        targets.truncate(count);
        targets
    }

    /// Recomputes what depends on all servers. Call it after a round of probes and after a scan.
    pub(crate) fn update_totals(&mut self, roster: &VerifiedRoster) {
        self.records.retain(|server, _| roster.get_server(server).is_some());
        let targets: Vec<_> =
            roster.servers.iter().filter(|entry| self.is_usable_target(entry)).collect();
        self.target_racks = targets.iter().map(|entry| entry.rack.clone()).collect();
        let total_weight: f64 = targets.iter().map(|entry| f64::from(entry.weight)).sum();
        let get_bytes = |entry: &&ServerEntry| self.get_record(&entry.id).assigned_bytes as f64;
        let total_bytes: f64 = targets.iter().map(get_bytes).sum();
        let mean_load = total_bytes / total_weight.max(1.0);
        let share_count: u64 =
            targets.iter().map(|entry| self.get_record(&entry.id).assigned_shares).sum();
        let get_capacity = |entry: &&ServerEntry| {
            Some(self.get_record(&entry.id).status?.capacity_bytes / u64::from(entry.weight))
        };
        let median_capacity =
            select_credible(targets.iter().filter_map(get_capacity), targets.len() / 2);
        let is_imbalanced = targets.iter().any(|entry| {
            (self.compute_load(entry) - mean_load).abs() > mean_load * BALANCE_TOLERANCE
        });
        self.mean_load = mean_load;
        self.min_rebalanced_load = median_capacity as f64 * MIN_REBALANCED_FILL_FRACTION;
        self.mean_share_bytes = total_bytes / share_count.max(1) as f64;
        self.imbalanced_since =
            is_imbalanced.then(|| self.imbalanced_since.unwrap_or_else(Instant::now));
    }

    pub(crate) fn quarantine_server(
        &mut self,
        roster: &VerifiedRoster,
        server: ServerId,
        duration: Duration,
        mut evidence: String,
    ) {
        evidence.truncate(evidence.floor_char_boundary(MAX_EVIDENCE_BYTES));
        tracing::warn!(server = roster.get_server_name(&server), evidence, "quarantined a server");
        self.get_record_mut(server).quarantine = Some((Instant::now() + duration, evidence));
    }

    /// Records that `member` has no intact share of `file_id`.
    ///
    /// One wiped disk is one loss, however many shares it held. A server that keeps losing what is
    /// moved to it is quarantined for twice as long each time, so it cannot cause endless moves.
    pub(crate) fn record_loss(
        &mut self,
        roster: &VerifiedRoster,
        file_id: FileId,
        member: &Member,
    ) {
        // The creator may never have reached the server.
        if member.incarnation == Incarnation::CREATED {
            return;
        }
        let repair_delay = self.repair_delay.clamp(FIRST_TARGET_BACKOFF, DEMOTION_TIME);
        let record = self.get_record_mut(member.server);
        record.demote_server();
        if !record.tracked_copies.contains(&member.incarnation) {
            return;
        }
        record.tracked_copies.clear();
        record.loss_count += 1;
        let loss_count = record.loss_count;
        if loss_count > MAX_EXCUSED_LOSSES && record.get_own_evidence().is_none() {
            let evidence =
                format!("file {file_id}: dropped its share, in loss number {loss_count}");
            let duration = compute_backoff(repair_delay, loss_count);
            self.quarantine_server(roster, member.server, duration, evidence);
        }
    }
}
