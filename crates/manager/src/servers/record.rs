//! What a manager knows of one server: liveness, space, load and misbehavior.

use std::time::Duration;

use tokio::time::Instant;
use truckee_format::Entropy;
use truckee_protocol::{HealthReport, Incarnation, Quarantine, ServerId, ServerStatus, SyncStatus};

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
/// A lower rate is the decaying average of copies that have ended or stalled.
const MIN_PROGRESS_BYTES_PER_SECOND: u64 = 256;
/// Padding each probe of 600 servers would cost a manager 1 MiB/s in each direction.
const PADDED_PROBE_INTERVAL: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct ServerRecord {
    /// Its last answer to a probe.
    pub(crate) status: Option<ServerStatus>,
    /// Its last account of its own failures.
    pub(crate) health: HealthReport,
    /// Its last account of rollbacks and forks. The position in it outlasts an outage.
    pub(crate) sync_status: SyncStatus,
    /// Whether it answered probes, but not a survey's request for a file.
    pub(crate) is_unresponsive: bool,
    /// Whether the last scan did not read its listing to the end.
    pub(crate) has_failed_listing: bool,
    down_since: Option<Instant>,
    pub(crate) last_probe_failure: Option<Instant>,
    /// The last one that it has reported.
    pub(crate) boot_id: Option<u128>,
    /// When a probe last found a new [`HealthReport::incomplete_creation_count`].
    pub(crate) last_incomplete_creation: Option<Instant>,
    next_padded_probe_time: Option<Instant>,
    /// The disk space of the shares that placements assign to it. It does not rest on its own word.
    pub(crate) assigned_bytes: u64,
    pub(crate) assigned_shares: u64,
    /// Its shares of deleted files, which `assigned_shares` omits.
    pub(crate) deleted_shares: u64,
    /// Its former shares that a pinned or retained version still needs.
    pub(crate) pinned_shares: u64,
    pub(crate) lagging_shares: u64,
    pub(crate) inbound_move_count: usize,
    pub(crate) inbound_bytes: u64,
    /// The most disk space of the retained versions that its shares have yet to fetch.
    pub(crate) unfetched_bytes: u64,
    pub(crate) outbound_bytes: u64,
    /// The end of this manager's quarantine, and the evidence.
    quarantine: Option<(Instant, String)>,
    /// The evidence that another manager has announced.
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
    /// Returns whether the probe that starts now must be padded. Only such a probe ends an outage.
    pub(crate) fn begin_probe(&mut self) -> bool {
        let is_padded = !self.is_up() || !is_pending(self.next_padded_probe_time);
        if is_padded {
            self.next_padded_probe_time = Some(Instant::now() + PADDED_PROBE_INTERVAL);
        }
        is_padded
    }

    pub(crate) fn record_probe(&mut self, status: Option<ServerStatus>) {
        if status.is_some() {
            (self.status, self.down_since) = (status, None);
        } else {
            self.down_since.get_or_insert_with(Instant::now);
            self.last_probe_failure = Some(Instant::now());
        }
    }

    /// Counts a change of `boot_id` between two successful probes as a failed probe.
    pub(crate) fn record_boot_id(&mut self, boot_id: u128) {
        if self.boot_id.replace(boot_id).is_some_and(|old| old != boot_id) && self.is_up() {
            self.last_probe_failure = Some(Instant::now());
        }
    }

    pub(crate) fn is_up(&self) -> bool {
        self.status.is_some() && self.down_since.is_none()
    }

    pub(super) fn is_down_for(&self, duration: Duration) -> bool {
        self.down_since.is_some_and(|time| time.elapsed() >= duration)
    }

    pub(super) fn is_in_backoff(&self) -> bool {
        is_pending(self.backoff_until)
    }

    pub(super) fn start_quarantine(&mut self, duration: Duration, evidence: String) {
        self.quarantine = Some((Instant::now() + duration, evidence));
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

    /// Returns the evidence for which any manager has quarantined the server.
    pub(crate) fn get_evidence(&self) -> Option<&String> {
        self.get_own_evidence().or(self.announced_evidence.as_ref())
    }

    pub(crate) fn is_demoted(&self) -> bool {
        is_pending(self.demoted_until)
    }

    /// Returns whether it says that it has rebuilt records within about the last minute.
    pub(crate) fn is_rebuilding(&self) -> bool {
        self.health.rebuilt_bytes_per_second >= MIN_PROGRESS_BYTES_PER_SECOND
    }

    pub(crate) fn is_flapping(&self) -> bool {
        self.last_probe_failure.is_some_and(|time| time.elapsed() < FLAPPING_TIME)
    }

    pub(crate) fn demote_server(&mut self) {
        self.demoted_until = Some(Instant::now() + DEMOTION_TIME);
    }

    pub(crate) fn record_target_failure(&mut self) {
        // Concurrent moves fail together, which is one failure.
        if !self.is_in_backoff() {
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

    /// Records the loss of `copy`. If that calls for a quarantine, returns the loss count and the
    /// quarantine's duration.
    pub(super) fn record_loss(
        &mut self,
        copy: Incarnation,
        repair_delay: Duration,
    ) -> Option<(u32, Duration)> {
        self.demote_server();
        if !self.tracked_copies.contains(&copy) {
            return None;
        }
        self.tracked_copies.clear();
        self.loss_count += 1;
        let first_duration = repair_delay.clamp(FIRST_TARGET_BACKOFF, DEMOTION_TIME);
        (self.loss_count > MAX_EXCUSED_LOSSES && self.get_own_evidence().is_none())
            .then(|| (self.loss_count, compute_backoff(first_duration, self.loss_count)))
    }
}
