//! Spaces the fetches of a server's copies, so that they take the network and CPU that clients leave.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A busy server starts a fetch once in this many durations of a fetch. Load on its sources, its
/// network or itself makes fetches longer, and so rarer.
const BUSY_INTERVAL_FACTOR: u32 = 8;
/// It does not slow down below this rate, which rebuilds 2 of 40 racks with 9.4 TB on each server in
/// under a day. See journal/repair-scheduling.md.
const MIN_BUSY_BYTES_PER_SECOND: u64 = 7 << 20;
/// A short fetch is charged at least this fraction of a full one, for its requests and disk reads.
const MIN_CHARGE_DIVISOR: usize = 6;
const SMOOTHING_DIVISOR: u32 = 8;

pub(crate) struct FetchPacer {
    /// The administrator's limit for moves.
    max_move_bytes_per_second: u64,
    state: Mutex<State>,
}

struct State {
    smoothed_fetch_duration: Duration,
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
            next_start_time: now,
            next_move_time: now,
        });
        Self { max_move_bytes_per_second, state }
    }

    pub(super) fn has_move_limit(&self) -> bool {
        self.max_move_bytes_per_second < u64::MAX
    }

    pub(super) fn record_fetch(&self, duration: Duration) {
        let smoothed = &mut self.state.lock().smoothed_fetch_duration;
        *smoothed = (*smoothed * (SMOOTHING_DIVISOR - 1) + duration) / SMOOTHING_DIVISOR;
    }

    /// Returns when a fetch that rebuilds `byte_count` bytes may start. A full one rebuilds `full_bytes`.
    /// `busy_rate_factor` multiplies the rate of a busy server, and is `None` on an idle one.
    pub(super) fn reserve_fetch(
        &self,
        byte_count: usize,
        full_bytes: usize,
        is_move: bool,
        busy_rate_factor: Option<u32>,
        now: Instant,
    ) -> Instant {
        let mut start_time = now;
        let state = &mut *self.state.lock();
        if let Some(rate_factor) = busy_rate_factor {
            let full_interval = (BUSY_INTERVAL_FACTOR * state.smoothed_fetch_duration)
                .min(compute_transfer_time(full_bytes, MIN_BUSY_BYTES_PER_SECOND));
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
        const FULL_BYTES: usize = MIN_BUSY_BYTES_PER_SECOND as usize / 8;
        for (busy_rate_factor, fetch_ms, is_move, expected_ms) in [
            (None, 5, false, 0),
            (Some(1), 5, false, 40),
            (Some(2), 5, false, 20),
            (Some(1), 500, false, 125),
            (None, 5, true, 1000),
        ] {
            let pacer = FetchPacer::new(FULL_BYTES as u64);
            let now = Instant::now();
            (0..200).for_each(|_| pacer.record_fetch(Duration::from_millis(fetch_ms)));
            let reserve_fetch = || {
                pacer.reserve_fetch(FULL_BYTES, FULL_BYTES, is_move, busy_rate_factor, now) - now
            };
            assert_eq!(
                [reserve_fetch(), reserve_fetch()].map(|it| it.as_millis()),
                [0, expected_ms]
            );
        }
    }
}
