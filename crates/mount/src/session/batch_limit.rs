//! Shrinks batches while the servers' disks are saturated, because a write waits for a whole commit.

use std::time::Duration;

/// The time in which busy servers should commit one batch.
const TARGET_COMMIT_DURATION: Duration = Duration::from_millis(500);
/// About seven scattered writes, or 192 KiB.
const MIN_FILL: f64 = 1.0 / 256.0;

/// The `ChangeSet::get_fill` at which a batch takes no further change.
#[derive(Clone, Copy)]
pub(super) struct BatchLimit(pub(super) f64);

impl Default for BatchLimit {
    fn default() -> Self {
        Self(1.0)
    }
}

impl BatchLimit {
    /// Adapts to a batch of `fill` whose commit has taken `duration`.
    pub(super) fn record_commit(&mut self, fill: f64, duration: Duration, are_servers_busy: bool) {
        let max_fill = (2.0 * self.0).min(1.0);
        self.0 = match are_servers_busy && duration > TARGET_COMMIT_DURATION / 2 {
            true => {
                (fill * TARGET_COMMIT_DURATION.div_duration_f64(duration)).clamp(MIN_FILL, max_fill)
            }
            false => max_fill,
        };
    }
}
