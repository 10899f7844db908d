//! Tracks the shares that cannot catch up, and reports them together with failing checkpoints.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_format::FileId;
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{HealthReport, MAX_FEATURE_LEVEL, MembershipState};
use truckee_store::StoreError;

use crate::Server;

/// How long a catch-up may fail for lack of peers, or because of newer writes, before it counts as
/// stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Further shares still retry, and are not counted.
const MAX_TRACKED_SHARES: usize = 1024;
const RATE_SMOOTHING_TIME: Duration = Duration::from_secs(15);
const MIN_WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// An exponentially weighted rate.
#[derive(Default)]
pub(crate) struct RateMeter(Mutex<Option<(Instant, f64)>>);

impl RateMeter {
    /// Counts `byte_count` bytes, and returns the bytes per second.
    pub(crate) fn add_bytes(&self, byte_count: usize) -> u64 {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let (time, rate) = state.unwrap_or((now, 0.0));
        let decay = (-(now - time).div_duration_f64(RATE_SMOOTHING_TIME)).exp();
        let rate = rate * decay + byte_count as f64 / RATE_SMOOTHING_TIME.as_secs_f64();
        *state = Some((now, rate));
        rate as u64
    }
}

struct CatchUpFailure {
    first_time: Instant,
    /// The latest error, once the share counts as stalled.
    stall_error: Option<String>,
}

#[derive(Default)]
struct FailureTable {
    failures: BTreeMap<FileId, CatchUpFailure>,
    last_warning_time: Option<Instant>,
}

/// The voting shares whose last catch-up failed.
#[derive(Default)]
pub(crate) struct CatchUpFailures(Mutex<FailureTable>);

impl CatchUpFailures {
    /// Records a failed catch-up. With `is_disk_error`, the share is stalled at once.
    pub(crate) fn record_failure(&self, file_id: FileId, error: String, is_disk_error: bool) {
        let FailureTable { failures, last_warning_time } = &mut *self.0.lock();
        if failures.len() >= MAX_TRACKED_SHARES && !failures.contains_key(&file_id) {
            return;
        }
        let failure = failures
            .entry(file_id)
            .or_insert_with(|| CatchUpFailure { first_time: Instant::now(), stall_error: None });
        if !is_disk_error && failure.first_time.elapsed() < STALL_TIMEOUT {
            return;
        }
        if last_warning_time.is_none_or(|time| time.elapsed() >= MIN_WARNING_INTERVAL) {
            *last_warning_time = Some(Instant::now());
            tracing::warn!(%file_id, error, "a share cannot catch up");
        }
        failure.stall_error = Some(error);
    }

    pub(crate) fn clear_failure(&self, file_id: &FileId) {
        self.0.lock().failures.remove(file_id);
    }
}

impl Server {
    /// Forgets the failures of shares that have since moved away, or caught up from their backlog.
    fn prune_catch_up_failures(&self) {
        let file_ids: Vec<_> = self.catch_up_failures.0.lock().failures.keys().copied().collect();
        for file_id in file_ids {
            let Ok(hosted) = self.find_share(file_id) else { continue };
            let needs_catch_up = hosted.is_some_and(|hosted| {
                let share = hosted.lock(self);
                share.get_membership_state() == MembershipState::Voting
                    && (share.is_behind() || !share.state.damaged_nodes.is_empty())
            });
            if !needs_catch_up {
                self.catch_up_failures.clear_failure(&file_id);
            }
        }
    }

    /// Returns the server's account of the writes, checkpoints and catch-ups that fail.
    pub(crate) fn get_health(&self) -> HealthReport {
        self.prune_catch_up_failures();
        let is_disk_test_pending = self.disk_watchdog.request_probe();
        let checkpoint_error = self.store.get_checkpoint_error().map(|error| match error {
            // Checkpoints ignore the quota, and ENOSPC has both meanings.
            StoreError::DiskFull => "the file system has no free blocks or no free inodes".into(),
            error => error.to_string(),
        });
        let unrecoverable_versions = self.retained_repairs.list_unrecoverable_versions(self);
        let table = self.catch_up_failures.0.lock();
        let mut errors = table.failures.values().filter_map(|failure| failure.stall_error.as_ref());
        HealthReport {
            boot_id: self.rollback_detector.get_boot_id(),
            incomplete_creation_count: self.digests.incomplete_files.lock().report_count,
            has_clients: self.scheduler.has_foreground(),
            software_version: env!("CARGO_PKG_VERSION").into(),
            max_feature_level: MAX_FEATURE_LEVEL,
            outdated_credentials: (self.pool.get_roster_cell().get_caller_levels())
                .list_callers_below(MAX_FEATURE_LEVEL, HealthReport::MAX_OUTDATED_CREDENTIALS),
            saved_roster_serial: self.pool.get_roster_cell().get_saved_serial(),
            rebuilt_bytes_per_second: self.repair_metrics.rebuild_rate.add_bytes(0),
            move_bytes_per_second: self.options.move_bytes_per_second,
            is_disk_test_pending,
            disk_error: self.disk_watchdog.get_error(&self.store),
            is_log_full: checkpoint_error.is_some() && !self.store.has_log_space(),
            checkpoint_error,
            stalled_share_count: errors.clone().count() as u64,
            catch_up_error: errors.next().cloned(),
            unrecoverable_version_count: unrecoverable_versions.len() as u64,
            unrecoverable_version: unrecoverable_versions.first().copied(),
        }
    }
}
