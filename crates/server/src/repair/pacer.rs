//! Limits the rate at which a server copies shares as the target of moves.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A server that gets at least this many reads and proposals a second is busy.
const BUSY_REQUESTS_PER_SECOND: f64 = 100.0;
/// A busy server divides its move rate by this. See journal/separate-machines.md.
const BUSY_RATE_DIVISOR: u64 = 4;
/// It does not slow down below this, since managers give up on a copy at half of it.
const MIN_BUSY_BYTES_PER_SECOND: u64 = 2 << 20;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct MovePacer {
    bytes_per_second: u64,
    /// The clients' requests since `sample_time`.
    request_count: AtomicU64,
    state: Mutex<State>,
}

struct State {
    sample_time: Instant,
    is_busy: bool,
    /// The time until which moves have used up their rate.
    next_start_time: Instant,
}

impl MovePacer {
    pub(crate) fn new(bytes_per_second: u64) -> Self {
        let now = Instant::now();
        let state = State { sample_time: now, is_busy: false, next_start_time: now };
        Self { bytes_per_second, request_count: AtomicU64::new(0), state: Mutex::new(state) }
    }

    pub(crate) fn count_client_request(&self) {
        self.request_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Charges `byte_count` to the rate, and returns when the copy may go on.
    pub(super) fn reserve_bytes(&self, byte_count: usize, now: Instant) -> Instant {
        let mut state = self.state.lock();
        let elapsed = now - state.sample_time;
        if elapsed >= SAMPLE_INTERVAL {
            let request_count = self.request_count.swap(0, Ordering::Relaxed);
            state.is_busy =
                request_count as f64 >= BUSY_REQUESTS_PER_SECOND * elapsed.as_secs_f64();
            state.sample_time = now;
        }
        let busy_rate = MIN_BUSY_BYTES_PER_SECOND.max(self.bytes_per_second / BUSY_RATE_DIVISOR);
        let rate = self.bytes_per_second.min(if state.is_busy { busy_rate } else { u64::MAX });
        let start_time = state.next_start_time.max(now);
        state.next_start_time =
            start_time + Duration::from_secs_f64(byte_count as f64 / rate.max(1) as f64);
        start_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_is_a_quarter_while_clients_keep_the_server_busy() {
        let (pacer, mut now) = (MovePacer::new(16 << 20), Instant::now());
        for (request_count, expected_ms) in [(0, 250), (1000, 1000), (500, 250)] {
            now += Duration::from_secs(9);
            (0..request_count).for_each(|_| pacer.count_client_request());
            assert_eq!(pacer.reserve_bytes(4 << 20, now), now);
            assert_eq!((pacer.reserve_bytes(0, now) - now).as_millis(), expected_ms);
        }
    }
}
