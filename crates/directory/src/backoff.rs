//! Spaces out the attempts of a change that competes with other clients.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_format::Entropy;

use crate::{Error, Result};

/// How long a change retries while other clients win.
pub(crate) const CONTENTION_TIMEOUT: Duration = Duration::from_secs(600);
/// A change that has lost for this long asks the other clients to wait.
pub(crate) const STARVATION_DURATION: Duration = Duration::from_secs(2);
const MIN_WINDOW: Duration = Duration::from_millis(1);
const MAX_WINDOW: Duration = Duration::from_secs(20);

/// The delay is random in a window that starts at the duration of a lost attempt and doubles, so it
/// adapts to the grid's latency and to the number of competitors.
pub(crate) struct Backoff {
    entropy: Entropy,
    deadline: Instant,
    attempt_start: Instant,
    attempt_count: u32,
    shortest_attempt: Duration,
}

impl Backoff {
    pub(crate) fn new(entropy: &Entropy) -> Self {
        let now = Instant::now();
        Self {
            entropy: entropy.clone(),
            deadline: now + CONTENTION_TIMEOUT,
            attempt_start: now,
            attempt_count: 0,
            shortest_attempt: MAX_WINDOW,
        }
    }

    pub(crate) fn has_retried(&self) -> bool {
        self.attempt_count > 0
    }

    /// Returns whether the change has lost repeatedly for [`STARVATION_DURATION`].
    pub(crate) fn is_starving(&self) -> bool {
        self.attempt_count > 1
            && Instant::now() + CONTENTION_TIMEOUT >= self.deadline + STARVATION_DURATION
    }

    /// Returns the time to reserve for the next attempt, or zero before the second. It grows with each
    /// lost attempt, because the shortest one may have ended early.
    pub(crate) fn get_attempt_duration(&self) -> Duration {
        self.shortest_attempt * self.attempt_count.saturating_sub(1)
    }

    /// Sleeps after a lost attempt, or fails with [`Error::Contended`] after the deadline.
    pub(crate) async fn wait_for_retry(&mut self) -> Result<()> {
        self.shortest_attempt = self.shortest_attempt.min(self.attempt_start.elapsed());
        let window = self.shortest_attempt * (1 << self.attempt_count.min(16));
        self.attempt_count += 1;
        if Instant::now() >= self.deadline {
            return Err(Error::Contended { attempt_count: self.attempt_count });
        }
        let window_us = window.clamp(MIN_WINDOW, MAX_WINDOW).as_micros() as u64;
        sleep(Duration::from_micros(self.entropy.generate_below(window_us))).await;
        self.attempt_start = Instant::now();
        Ok(())
    }
}
