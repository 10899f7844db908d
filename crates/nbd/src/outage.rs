//! Decides how long a request is retried while too few servers answer.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use truckee_client::Error;

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The current outage of an export's reads, or of its writes.
pub(crate) struct OutageClock {
    timeout: Duration,
    /// When the first attempt began that has failed since the last success, and the latest failure.
    outage: Mutex<Option<(Instant, Error)>>,
}

/// The attempts of one request.
pub(crate) struct Attempts<'a> {
    clock: &'a OutageClock,
    start_time: Instant,
    pub(crate) deadline: Instant,
}

impl OutageClock {
    pub(crate) fn new(timeout: Duration) -> Self {
        Self { timeout, outage: Mutex::default() }
    }

    /// Begins a request that has waited behind others since `arrival_time`. That wait counts towards
    /// its timeout only as far as it was in an outage, and may have used it up.
    pub(crate) fn begin_attempts(&self, arrival_time: Instant) -> Result<Attempts<'_>, Error> {
        let (start_time, outage) = (Instant::now(), self.outage.lock());
        let outage_time = outage.as_ref().map_or(start_time, |(time, _)| *time);
        let deadline = arrival_time.max(outage_time) + self.timeout;
        match &*outage {
            Some((_, error)) if start_time > deadline => Err(error.clone()),
            _ => Ok(Attempts { clock: self, start_time, deadline }),
        }
    }
}

impl Attempts<'_> {
    pub(crate) fn record_success(self) {
        *self.clock.outage.lock() = None;
    }

    /// Records that an attempt has failed for lack of servers.
    pub(crate) fn record_failure(&self, error: Error) {
        let mut outage = self.clock.outage.lock();
        *outage = Some((outage.as_ref().map_or(self.start_time, |(time, _)| *time), error));
    }

    /// Sleeps if another attempt may succeed before the deadline, and returns `error` otherwise.
    pub(crate) async fn wait_before_retry(&self, error: Error) -> Result<(), Error> {
        if !error.is_transient() {
            return Err(error);
        }
        self.record_failure(error.clone());
        if Instant::now() >= self.deadline {
            return Err(error);
        }
        tracing::debug!(%error, "retrying a request");
        sleep(RETRY_DELAY).await;
        Ok(())
    }
}
