//! The summary of a grid that `truckee status`, the status page and the metrics show.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use truckee_protocol::{ServerEntry, ServerState};

use crate::rollbacks::{assess_sync_status, describe_sync_problem};
use crate::servers::ServerTable;
use crate::{FileCounts, ForkedFile, Manager, MoveReason, SnapshotSummary};

/// A lower rate is the decaying average of repairs that have ended.
const MIN_REPAIR_BYTES_PER_SECOND: u64 = 4096;

/// The state of a grid as of the last probes and the last scan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GridStatus {
    /// Whether every file keeps its data and stays writable, whichever two racks fail now, and no
    /// retained version is unrecoverable.
    pub can_lose_two_racks: bool,
    /// Whether every file keeps its data and its recoverable versions, whichever two racks fail now.
    pub data_survives_two_racks: bool,
    /// Whether a scan has read the listings of more than half of the servers that are not lost.
    /// Otherwise whole files may be uncounted, and both answers above are no.
    pub is_inventory_complete: bool,
    /// The servers that are not marked lost and did not list their shares.
    pub unlisted_server_count: usize,
    /// Whether those servers could hold a read quorum of a file, which would then be unreadable and
    /// uncounted.
    pub may_have_unlisted_files: bool,
    /// Whether earlier scans do not rule that out. Both answers are then no.
    pub has_unexplained_servers: bool,
    /// Whether the counts are a manager's, and a server or the roster has changed since it began its
    /// scan. Both answers are then no.
    pub is_outdated: bool,
    /// The roster's serial.
    pub roster_serial: u64,
    /// The disk space of the servers that are up, as they report it.
    pub capacity_bytes: u64,
    /// The part of it that is free.
    pub free_bytes: u64,
    /// The rate at which those servers say that they rebuild records.
    pub repair_bytes_per_second: u64,
    /// The time that `files.unrepaired_bytes` take at that rate, or `None` if no repair runs.
    pub remaining_repair_seconds: Option<u64>,
    /// The files.
    pub files: FileCounts,
    /// The snapshots.
    pub snapshots: SnapshotSummary,
    /// Whether the signer of the snapshot catalog is revoked, so that new clients cannot write.
    #[serde(default)]
    pub has_revoked_catalog: bool,
    /// The files with two histories, up to eight from each server.
    pub forked_files: Vec<ForkedFile>,
    /// The roster's servers.
    pub servers: Vec<ServerSummary>,
    /// The names of the running managers.
    pub managers: Vec<String>,
    /// The duration of the last scan.
    pub scan_seconds: f64,
    /// The time since its end, or `None` before the first scan has ended.
    pub scan_age_seconds: Option<f64>,
}

/// How a server is doing. The first variant that applies is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServerHealth {
    /// The roster marks it lost.
    Lost,
    /// A manager has caught it dropping or altering data.
    Quarantined,
    /// Its disk hangs or fails a test write, or its store has stopped. It is treated as down.
    Hung,
    /// It has been down for the grace period.
    Dead,
    /// It did not answer the last probe.
    Down,
    /// It answered the probe, but not a request for a file that it lists.
    Unresponsive,
    /// Its checkpoints fail, so its log fills.
    Failing,
    /// Some of its shares cannot catch up.
    Behind,
    /// The roster marks it as draining.
    Draining,
    /// It takes no new shares.
    Full,
    /// It has found its disk rolled back or replaced within the last hour, or still waits since.
    RolledBack,
    /// Some of its shares lack the peers to sync.
    Waiting,
    /// None of the above.
    Up,
}

/// One server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerSummary {
    /// Its name in the roster.
    pub name: String,
    /// Its rack.
    pub rack: String,
    /// Its health.
    pub health: ServerHealth,
    /// The capacity that it last reported.
    pub capacity_bytes: u64,
    /// The free space that it last reported.
    pub free_bytes: u64,
    /// The disk space of the shares that placements assign to it.
    pub assigned_bytes: u64,
    /// The number of those shares, with those of deleted files and those that it keeps for pinned or
    /// retained versions. A draining server can be removed when it is 0.
    pub assigned_shares: u64,
    /// Those of them that it says are missing, do not vote, are not current or lack a retained version.
    pub lagging_shares: u64,
    /// Whether the scan lacks its listing, so that `lagging_shares` is unknown.
    #[serde(default)]
    pub has_failed_listing: bool,
    /// Why it is quarantined.
    pub evidence: Option<String>,
    /// Why it cannot checkpoint, catch up or vote, in its own words.
    pub problem: Option<String>,
}

impl ServerSummary {
    /// Returns the evidence or the problem behind its health.
    pub fn get_cause(&self) -> Option<&str> {
        self.evidence.as_deref().or(self.problem.as_deref())
    }
}

/// What one manager has done since it started.
#[derive(Clone, Debug, Default, Serialize)]
pub struct RepairProgress {
    /// The files that wait for a repair.
    pub queued_files: usize,
    /// The files that are being repaired.
    pub active_files: usize,
    /// The files that need a move which has no quorum or no target.
    pub blocked_files: u64,
    /// The shares that it has moved, by reason.
    pub moved_shares: BTreeMap<MoveReason, u64>,
    /// Their disk space.
    pub moved_bytes: u64,
    /// The repairs that ended with an error. A later scan queues them again.
    pub failed_repairs: u64,
    /// The blocks that random audits have asked for.
    pub audited_blocks: u64,
    /// Those that were wrong or withheld.
    pub failed_audits: u64,
    /// The failed blocks that were right after scrubbing.
    pub healed_blocks: u64,
}

/// Returns the name under which a unit variant is serialized.
pub(crate) fn format_variant(variant: impl Serialize) -> String {
    let value = serde_json::to_value(variant).expect("a unit variant serializes");
    value.as_str().expect("a unit variant serializes as a string").into()
}

impl std::fmt::Display for ServerHealth {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&format_variant(self))
    }
}

impl GridStatus {
    /// Returns whether a scan of most servers, in their present state, has made the counts.
    pub fn has_current_counts(&self) -> bool {
        self.is_inventory_complete && !self.is_outdated
    }

    /// Returns the JSON for scripts. An unknown count is `null` there, so that no wait for 0 ends.
    pub fn to_json(&self) -> Value {
        let mut json = serde_json::to_value(self).expect("a status serializes");
        for (index, server) in self.servers.iter().enumerate() {
            if self.is_outdated || server.has_failed_listing {
                json["servers"][index]["lagging_shares"] = Value::Null;
            }
            if !self.has_current_counts() {
                json["servers"][index]["assigned_shares"] = Value::Null;
            }
        }
        if !self.has_current_counts() {
            json["files"] = Value::Null;
        }
        json
    }

    /// Says how much is left to rebuild, and how long that takes at the current rate.
    pub fn describe_repair(&self) -> String {
        let size = ByteSize(self.files.unrepaired_bytes);
        match self.remaining_repair_seconds.map(|seconds| seconds.div_ceil(60)) {
            _ if size.0 == 0 => "nothing to rebuild".into(),
            None => format!("{size} to rebuild, and no copy is running"),
            Some(minutes) => format!(
                "{size} to rebuild, about {} h {} min at {}/s",
                minutes / 60,
                minutes % 60,
                ByteSize(self.repair_bytes_per_second)
            ),
        }
    }

    /// Says how much disk space the servers that are up have.
    pub fn describe_capacity(&self) -> String {
        format!("{} in total, {} free", ByteSize(self.capacity_bytes), ByteSize(self.free_bytes))
    }

    /// Answers "can I lose two racks right now?" in one sentence.
    pub fn describe_answer(&self) -> String {
        let FileCounts { total, lost_after_two_racks, unwritable_after_two_racks, .. } = self.files;
        let FileCounts { unreadable, unwritable, unopenable, unconfirmed, .. } = self.files;
        let versions = &self.files.versions;
        if self.scan_age_seconds.is_none() {
            "Unknown: the first scan has not ended.".into()
        } else if let Some(ForkedFile { file_id, version, .. }) = self.forked_files.first() {
            format!("No: file {file_id} is forked at version {version}.")
        } else if self.is_outdated {
            "Unknown: servers have changed, and the manager has yet to scan their files.".into()
        } else if unreadable + unopenable > 0 {
            format!(
                "No: {} of {} files are not readable now.",
                unreadable + unopenable,
                total + unopenable
            )
        } else if !self.is_inventory_complete || (self.has_unexplained_servers && total == 0) {
            format!("No: {} servers did not list their shares.", self.unlisted_server_count)
        } else if lost_after_two_racks > 0 {
            format!("No: {lost_after_two_racks} of {total} files could lose data.")
        } else if versions.lost_after_two_racks > 0 {
            format!(
                "No: {} of {} retained versions could be lost.",
                versions.lost_after_two_racks, versions.total
            )
        } else if self.has_unexplained_servers {
            format!(
                "No: {} servers did not list their shares, and may hold files that no other server has.",
                self.unlisted_server_count
            )
        } else if !self.data_survives_two_racks {
            format!(
                "No: {} deleted files could lose their last version, which a rename may need.",
                self.files.deleted_lost_after_two_racks
            )
        } else if self.has_revoked_catalog {
            "No: all data would survive, but new clients cannot write, because the signer of the \
             snapshot catalog is revoked. Run a manager, or repeat `admin credential revoke`."
                .into()
        } else if unwritable > 0 {
            format!(
                "No: all data would survive, but {unwritable} of {total} files are not writable now."
            )
        } else if unwritable_after_two_racks > 0 {
            format!(
                "No: all data would survive, but {unwritable_after_two_racks} of {total} files could refuse writes."
            )
        } else if self.files.deleted_unrepairable_after_two_racks > 0 {
            format!(
                "No: all data would survive, but {} deleted files could no longer be repaired.",
                self.files.deleted_unrepairable_after_two_racks
            )
        } else if !self.can_lose_two_racks {
            format!(
                "No: {} retained versions are unrecoverable. Two racks would destroy nothing else.",
                versions.unrecoverable
            )
        } else if unconfirmed > 0 {
            format!(
                "Yes for {total} files. At most two servers list {unconfirmed} more, which are lost or invented."
            )
        } else {
            "Yes: every file would stay readable and writable.".into()
        }
    }
}

impl ServerTable {
    pub(crate) fn get_health(&self, entry: &ServerEntry) -> ServerHealth {
        let record = self.get_record(&entry.id);
        match entry.state {
            ServerState::Lost => ServerHealth::Lost,
            _ if record.get_evidence().is_some() => ServerHealth::Quarantined,
            _ if record.health.disk_error.is_some() => ServerHealth::Hung,
            _ if self.is_dead(&entry.id) => ServerHealth::Dead,
            _ if !record.is_up() => ServerHealth::Down,
            _ if record.is_unresponsive => ServerHealth::Unresponsive,
            _ if record.health.checkpoint_error.is_some() => ServerHealth::Failing,
            _ if record.health.stalled_share_count > 0 => ServerHealth::Behind,
            ServerState::Draining => ServerHealth::Draining,
            _ if record.status.is_some_and(|status| !status.accepts_new_shares) => {
                ServerHealth::Full
            }
            ServerState::Active => assess_sync_status(&record.sync_status),
        }
    }
}

impl Manager {
    /// Returns what the last probes and the last scan have found.
    pub fn get_status(&self) -> GridStatus {
        let (roster, state) = (self.pool.get_roster(), self.state.lock());
        let summarize_server = |entry: &ServerEntry| {
            let record = state.servers.get_record(&entry.id);
            ServerSummary {
                name: entry.name.clone(),
                rack: entry.rack.clone(),
                health: state.servers.get_health(entry),
                capacity_bytes: record.status.map_or(0, |status| status.capacity_bytes),
                free_bytes: record.status.map_or(0, |status| status.free_bytes),
                assigned_bytes: record.assigned_bytes,
                assigned_shares: record.assigned_shares
                    + record.deleted_shares
                    + record.pinned_shares,
                lagging_shares: record.lagging_shares,
                has_failed_listing: record.has_failed_listing,
                evidence: record.get_evidence().cloned(),
                problem: record
                    .health
                    .describe_problem()
                    .or_else(|| describe_sync_problem(&record.sync_status, &roster)),
            }
        };
        let (scan, files) = state.select_scan(&roster).unzip();
        let files = files.unwrap_or_default();
        let live_count = roster.servers.iter().filter(|it| it.state != ServerState::Lost).count();
        let listed_count = scan.map_or(0, |scan| scan.listed_server_count);
        let is_inventory_complete = 2 * listed_count > live_count;
        let may_have_unlisted_files = scan.is_some_and(|scan| scan.gap.is_possible);
        let has_unexplained_servers = scan.is_some_and(|scan| scan.gap.is_unexplained);
        let data_survives_two_racks = is_inventory_complete
            && !has_unexplained_servers
            && files.lost_after_two_racks + files.deleted_lost_after_two_racks == 0
            && files.versions.lost_after_two_racks == 0;
        let forked_files = state.servers.list_forked_files(&roster);
        let up_records = (roster.servers.iter().filter(|entry| entry.state != ServerState::Lost))
            .map(|entry| state.servers.get_record(&entry.id))
            .filter(|record| record.is_up());
        let statuses = up_records.clone().filter_map(|record| record.status);
        let rate = up_records
            .map(|record| record.health.rebuilt_bytes_per_second)
            .fold(0, u64::saturating_add);
        let has_revoked_catalog = self.needs_catalog_renewal();
        let is_repairing = files.unrepaired_bytes > 0 && rate >= MIN_REPAIR_BYTES_PER_SECOND;
        GridStatus {
            capacity_bytes: statuses
                .clone()
                .map(|it| it.capacity_bytes)
                .fold(0, u64::saturating_add),
            free_bytes: statuses.map(|it| it.free_bytes).fold(0, u64::saturating_add),
            repair_bytes_per_second: rate,
            remaining_repair_seconds: is_repairing.then(|| files.unrepaired_bytes.div_ceil(rate)),
            can_lose_two_racks: data_survives_two_racks
                && forked_files.is_empty()
                && !has_revoked_catalog
                && files.deleted_unrepairable_after_two_racks + files.versions.unrecoverable == 0
                && files.unwritable_after_two_racks + files.unopenable == 0,
            may_have_unlisted_files,
            has_unexplained_servers,
            data_survives_two_racks,
            is_inventory_complete,
            unlisted_server_count: live_count.saturating_sub(listed_count),
            is_outdated: false,
            roster_serial: roster.serial,
            snapshots: SnapshotSummary::from_catalog(&self.pool.get_catalog_cell().get_catalog()),
            has_revoked_catalog,
            files,
            forked_files,
            servers: roster.servers.iter().map(summarize_server).collect(),
            managers: state.managers.values().cloned().collect(),
            scan_seconds: scan.map_or(0.0, |scan| scan.duration.as_secs_f64()),
            scan_age_seconds: scan.map(|scan| scan.end_time.elapsed().as_secs_f64()),
        }
    }

    /// Returns what this manager has done since it started.
    pub fn get_progress(&self) -> RepairProgress {
        let state = self.state.lock();
        RepairProgress {
            queued_files: state.queue.count_queued_files(),
            active_files: state.queue.count_active_files(),
            ..state.progress.clone()
        }
    }
}
