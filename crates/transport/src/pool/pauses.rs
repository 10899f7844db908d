//! Records when this process did not run, as after SIGSTOP, so that no timeout counts that time.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Weak;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{PAUSE_CHECK_INTERVAL, PauseDetector, Pool};

/// A deadline is postponed by at most this many pauses.
const MAX_PAUSE_COUNT: usize = 1024;
/// The least number of checks within one timeout.
const CHECKS_PER_TIMEOUT: u32 = 8;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const MAX_REPETITION_COUNT: usize = 4;

pub(super) struct PauseLog {
    timeout: Duration,
    check_time: Instant,
    /// In ascending order.
    pauses: VecDeque<Range<Instant>>,
}

impl PauseLog {
    fn get_check_interval(&self) -> Duration {
        (self.timeout / CHECKS_PER_TIMEOUT).clamp(MIN_CHECK_INTERVAL, PAUSE_CHECK_INTERVAL)
    }

    /// Records the time since the last check as a pause, if this check is over a quarter of an interval late.
    fn record_check(&mut self) {
        let now = Instant::now();
        let last_time = std::mem::replace(&mut self.check_time, now);
        if now - last_time > self.get_check_interval() * 5 / 4 {
            if self.pauses.len() == MAX_PAUSE_COUNT {
                self.pauses.pop_front();
            }
            self.pauses.push_back(last_time..now);
        }
    }

    /// A deadline that is set after a pause is at least one timeout after it, so the limit leaves it unchanged.
    fn postpone_deadline(&self, deadline: Instant) -> Instant {
        self.pauses.iter().fold(deadline, |deadline, pause| match deadline > pause.start {
            true => {
                (deadline + (pause.end - pause.start)).min(pause.end + self.timeout).max(deadline)
            }
            false => deadline,
        })
    }
}

/// Checks for pauses until `log` is dropped.
pub(super) async fn watch_pauses(log: Weak<Mutex<PauseLog>>) {
    while let Some(interval) = log.upgrade().map(|log| {
        let mut log = log.lock();
        log.record_check();
        log.get_check_interval()
    }) {
        sleep(interval).await;
    }
}

/// Runs `observe` again, up to four times, if this process was paused meanwhile. It is for a read-only
/// report on servers, in which any request that the pause has made expire would look like their fault.
pub async fn repeat_if_paused<F: Future>(observe: impl Fn() -> F) -> F::Output {
    for _ in 0..MAX_REPETITION_COUNT {
        let (mut pauses, mut observation) = (PauseDetector::default(), Box::pin(observe()));
        loop {
            let result = timeout(PAUSE_CHECK_INTERVAL, &mut observation).await;
            if !pauses.measure_pause(Instant::now()).is_zero() {
                break;
            } else if let Ok(output) = result {
                return output;
            }
        }
    }
    Box::pin(observe()).await
}

impl Pool {
    /// Enables [`Self::postpone_deadline`] for operations with this `timeout`. Only the first call counts.
    pub fn exclude_pauses_from(&self, timeout: Duration) {
        let log = PauseLog { timeout, check_time: Instant::now(), pauses: VecDeque::new() };
        self.0.pause_log.get_or_init(|| Mutex::new(log).into());
    }

    /// Starts the checks, unless they run or are disabled. Unlike the pool's creation, it needs a runtime.
    pub(super) fn start_pause_checks(&self) {
        if let Some(log) = self.0.pause_log.get() {
            let log = std::sync::Arc::downgrade(log);
            self.0.pause_checks.call_once(|| drop(self.spawn_task(watch_pauses(log))));
        }
    }

    /// Returns `deadline` plus the pauses of this process since it was set. The result is at most one
    /// timeout after the last pause, so a second call on it cannot postpone it without limit.
    pub fn postpone_deadline(&self, deadline: Instant) -> Instant {
        self.start_pause_checks();
        self.0.pause_log.get().map_or(deadline, |log| {
            let mut log = log.lock();
            log.record_check();
            log.postpone_deadline(deadline)
        })
    }

    /// Returns whether a pause of this process has ended after `time`.
    pub fn has_paused_since(&self, time: Instant) -> bool {
        self.0.pause_log.get().is_some_and(|log| {
            let mut log = log.lock();
            log.record_check();
            log.pauses.back().is_some_and(|pause| pause.end > time)
        })
    }

    /// Returns whether [`Self::postpone_deadline`] of `deadline` has passed.
    pub fn is_past_deadline(&self, deadline: Instant) -> bool {
        let now = Instant::now();
        now >= deadline && now >= self.postpone_deadline(deadline)
    }
}
