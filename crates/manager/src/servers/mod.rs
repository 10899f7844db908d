//! Compares the servers: which of them take shares, have room, or are out of balance.

mod record;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::FileId;
use truckee_protocol::{
    Incarnation, MAX_EVIDENCE_BYTES, Member, ServerEntry, ServerId, ServerState, ServerStatus,
    VerifiedRoster,
};

use self::record::ServerRecord;
use crate::inventory::select_credible;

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
/// A server that reports no progress has failed when its copy is slower than this.
const MIN_COPY_BYTES_PER_SECOND: u64 = 1 << 20;
/// The same for one that does. A busy server fetches 114 scattered records of 1.5 KiB in a second,
/// and fewer when it is overloaded.
const MIN_PACED_BYTES_PER_SECOND: u64 = 32 << 10;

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
    /// The median `move_rate` of the servers that take shares, which no liar can lower.
    median_move_rate: u64,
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
            median_move_rate: u64::MAX,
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
        self.get_record(server).is_down_for(self.repair_delay)
    }

    pub(crate) fn is_usable_target(&self, entry: &ServerEntry) -> bool {
        let record = self.get_record(&entry.id);
        entry.state == ServerState::Active
            && record.is_up()
            && record.status.is_some_and(|status| status.accepts_new_shares)
            && record.get_evidence().is_none()
            && !record.is_in_backoff()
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
        let inbound_bytes = inbound_bytes.saturating_add(record.unfetched_bytes);
        free_bytes >= reserved_bytes.saturating_add(inbound_bytes).saturating_add(stored_bytes)
    }

    /// Returns the longest time that `server` may take to copy `byte_count` bytes.
    ///
    /// Only the server itself can say that it makes progress, so that extends the time to a limit.
    pub(crate) fn estimate_copy_time(&self, server: &ServerId, byte_count: u64) -> Duration {
        let bytes_per_second = match self.get_record(server).is_rebuilding() {
            true => MIN_PACED_BYTES_PER_SECOND.min(self.median_move_rate / 2).max(1),
            false => MIN_COPY_BYTES_PER_SECOND,
        };
        Duration::from_secs(byte_count / bytes_per_second)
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

    /// Returns whether `target` keeps a larger part of its disk free than `source`, and still accepts
    /// writes, after the moves in progress and one of `stored_bytes`.
    pub(crate) fn stays_emptier(
        &self,
        target: &ServerId,
        source: &ServerId,
        stored_bytes: u64,
    ) -> bool {
        let (target, source) = (self.get_record(target), self.get_record(source));
        let Some((target_status, source_status)) = target.status.zip(source.status) else {
            return false;
        };
        let count_moved_bytes =
            |bytes: u64| bytes as f64 * self.manager_count as f64 + stored_bytes as f64;
        let target_free_bytes = target_status.free_bytes as f64
            - count_moved_bytes(target.inbound_bytes)
            - target.unfetched_bytes as f64;
        let source_free_bytes =
            source_status.free_bytes as f64 + count_moved_bytes(source.outbound_bytes);
        target_free_bytes > ServerStatus::compute_reserve(target_status.capacity_bytes) as f64
            && target_free_bytes / target_status.capacity_bytes as f64
                >= source_free_bytes / source_status.capacity_bytes as f64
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

    /// Returns the `count` least loaded servers that take shares and are not demoted. Nearly full ones come last.
    pub(crate) fn list_emptiest_targets<'a>(
        &self,
        roster: &'a VerifiedRoster,
        count: usize,
    ) -> Vec<&'a ServerEntry> {
        let is_target = |entry: &&ServerEntry| {
            self.is_usable_target(entry) && !self.get_record(&entry.id).is_demoted()
        };
        let mut targets: Vec<_> = roster.servers.iter().filter(is_target).collect();
        targets.sort_by(|a, b| self.compute_load(a).total_cmp(&self.compute_load(b)));
        targets.sort_by_key(|entry| !self.has_room(&entry.id, 0, true));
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
        let move_rates =
            targets.iter().map(|it| self.get_record(&it.id).health.move_bytes_per_second);
        self.median_move_rate = match targets.is_empty() {
            true => u64::MAX,
            false => select_credible(move_rates, targets.len() / 2),
        };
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
        self.get_record_mut(server).start_quarantine(duration, evidence);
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
        let repair_delay = self.repair_delay;
        let record = self.get_record_mut(member.server);
        if let Some((loss_count, duration)) = record.record_loss(member.incarnation, repair_delay) {
            let evidence =
                format!("file {file_id}: dropped its share, in loss number {loss_count}");
            self.quarantine_server(roster, member.server, duration, evidence);
        }
    }
}
