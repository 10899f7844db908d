//! Adapts the pauses between bulk writes to the delay that they cause to small requests.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::class::WorkClass;

/// A pause is this many times as long as the write before it. The minimum is for the event loop, where
/// a request waits before the scheduler can time it.
const PAUSE_FACTORS: RangeInclusive<f64> = 1.0..=7.0;
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// A request is delayed if it takes this many times as long as usual, plus [`DELAY_ALLOWANCE`].
const DELAY_FACTOR: u32 = 3;
const DELAY_ALLOWANCE: Duration = Duration::from_millis(1);
/// What a delayed request adds to the pause factor.
const FACTOR_STEP: f64 = 0.1;
/// The pause factor is stable when this fraction of the requests is delayed. It is below 1% because
/// most requests are reads, and most delayed ones are edits.
const TARGET_DELAYED_FRACTION: f64 = 0.0025;
/// The usual duration moves this fraction of the way to each sample.
const SMOOTHING_DIVISOR: u32 = 64;

pub(super) struct BulkPacer {
    pause_factor: f64,
    /// The mean duration of a small read, and of a small write, beside no bulk write.
    usual_durations: [Option<Duration>; 2],
}

impl Default for BulkPacer {
    fn default() -> Self {
        Self { pause_factor: *PAUSE_FACTORS.start(), usual_durations: [None; 2] }
    }
}

impl BulkPacer {
    /// Records a finished small request of `class`.
    pub(super) fn record_request(
        &mut self,
        class: WorkClass,
        duration: Duration,
        overlaps_bulk_write: bool,
    ) {
        let usual = &mut self.usual_durations[usize::from(class.writes_records())];
        let is_delayed = overlaps_bulk_write
            && usual.is_some_and(|usual| duration > DELAY_FACTOR * usual + DELAY_ALLOWANCE);
        if !overlaps_bulk_write {
            let weighted_duration = usual.unwrap_or(duration) * (SMOOTHING_DIVISOR - 1);
            *usual = Some((weighted_duration + duration) / SMOOTHING_DIVISOR);
        }
        let change = FACTOR_STEP * (f64::from(is_delayed) - TARGET_DELAYED_FRACTION);
        self.pause_factor =
            (self.pause_factor + change).clamp(*PAUSE_FACTORS.start(), *PAUSE_FACTORS.end());
    }

    pub(super) fn get_pause_factor(&self) -> f64 {
        self.pause_factor
    }

    /// Returns the pause after a bulk write that took `service_time`.
    pub(super) fn compute_pause(&self, service_time: Duration) -> Duration {
        service_time.mul_f64(self.pause_factor).min(MAX_PAUSE)
    }
}
