//! Spaces the fetches of a server's copies, so that they take the network and CPU that clients leave.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::scheduler::MIN_REPAIR_BYTES_PER_SECOND;

/// A busy server copies at this rate while that delays none of its clients.
const MAX_BUSY_BYTES_PER_SECOND: u64 = 32 << 20;
/// A short fetch is charged at least this fraction of a full one, for its requests and disk reads.
const MIN_CHARGE_DIVISOR: usize = 6;
/// On a link that makes a fetch take longer, further sources would starve each other and cause hedges.
const MAX_STRIPED_FETCH_DURATION: Duration = Duration::from_millis(100);
const SMOOTHING_DIVISOR: u32 = 8;

pub(crate) struct FetchPacer {
    /// The administrator's limit for moves.
    max_move_bytes_per_second: u64,
    state: Mutex<State>,
}

struct State {
    smoothed_fetch_duration: Duration,
    allows_striping: bool,
    next_start_time: Instant,
    /// The time until which moves have used up their limit.
    next_move_time: Instant,
}

fn compute_transfer_time(byte_count: usize, bytes_per_second: u64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / bytes_per_second.max(1) as f64)
}

/// Returns the start of the next free `interval` after `next_time`, and occupies it.
fn reserve_interval(next_time: &mut Instant, interval: Duration, now: Instant) -> Instant {
    let start_time = now.max(*next_time);
    *next_time = start_time + interval;
    start_time
}

impl FetchPacer {
    pub(crate) fn new(max_move_bytes_per_second: u64) -> Self {
        let now = Instant::now();
        let state = Mutex::new(State {
            smoothed_fetch_duration: Duration::from_millis(10),
            allows_striping: false,
            next_start_time: now,
            next_move_time: now,
        });
        Self { max_move_bytes_per_second, state }
    }

    pub(super) fn has_move_limit(&self) -> bool {
        self.max_move_bytes_per_second < u64::MAX
    }

    /// Returns whether the next fetch may go to other sources than the last.
    pub(super) fn allows_striping(&self) -> bool {
        self.state.lock().allows_striping
    }

    pub(super) fn record_fetch(&self, duration: Duration) {
        let state = &mut *self.state.lock();
        state.allows_striping = duration <= MAX_STRIPED_FETCH_DURATION;
        let smoothed = &mut state.smoothed_fetch_duration;
        *smoothed = (*smoothed * (SMOOTHING_DIVISOR - 1) + duration) / SMOOTHING_DIVISOR;
    }

    /// Returns when a fetch that rebuilds `byte_count` bytes may start. A full one rebuilds `full_bytes`.
    /// `busy_slowdown` divides the rate of a busy server, and is `None` on an idle one.
    /// `rate_factor` multiplies the result.
    pub(super) fn reserve_fetch(
        &self,
        byte_count: usize,
        full_bytes: usize,
        is_move: bool,
        busy_slowdown: Option<f64>,
        rate_factor: u32,
        now: Instant,
    ) -> Instant {
        let mut start_time = now;
        let state = &mut *self.state.lock();
        if let Some(slowdown) = busy_slowdown {
            // Load on the sources or the network makes fetches longer, and so rarer.
            let full_interval = compute_transfer_time(full_bytes, MAX_BUSY_BYTES_PER_SECOND)
                .max(state.smoothed_fetch_duration)
                .mul_f64(slowdown)
                .min(compute_transfer_time(full_bytes, MIN_REPAIR_BYTES_PER_SECOND));
            let fraction =
                byte_count.max(full_bytes / MIN_CHARGE_DIVISOR) as f64 / full_bytes as f64;
            start_time = reserve_interval(
                &mut state.next_start_time,
                full_interval.mul_f64(fraction) / rate_factor,
                now,
            );
        }
        if is_move {
            let interval = compute_transfer_time(byte_count, self.max_move_bytes_per_second);
            start_time = start_time.max(reserve_interval(&mut state.next_move_time, interval, now));
        }
        start_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_follows_the_load_the_fetch_duration_and_the_limit_for_moves() {
        const FULL_BYTES: usize = MIN_REPAIR_BYTES_PER_SECOND as usize / 8;
        for (busy_slowdown, rate_factor, fetch_ms, is_move, expected_ms) in [
            (None, 1, 5, false, 0),
            (Some(1.0), 1, 5, false, 27),
            (Some(1.0), 1, 40, false, 40),
            (Some(2.0), 1, 5, false, 55),
            (Some(1.0), 2, 5, false, 14),
            (Some(7.0), 1, 5, false, 125),
            (Some(1.0), 1, 500, false, 125),
            (None, 1, 5, true, 1000),
        ] {
            let pacer = FetchPacer::new(FULL_BYTES as u64);
            let now = Instant::now();
            (0..200).for_each(|_| pacer.record_fetch(Duration::from_millis(fetch_ms)));
            let reserve_fetch = || {
                pacer.reserve_fetch(
                    FULL_BYTES,
                    FULL_BYTES,
                    is_move,
                    busy_slowdown,
                    rate_factor,
                    now,
                ) - now
            };
            assert_eq!(
                [reserve_fetch(), reserve_fetch()].map(|it| (it.as_micros() + 500) / 1000),
                [0, expected_ms]
            );
        }
    }
}
