//! Tells the waits of a request that its caller has received a signal.

use std::time::Duration;

use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Many programs do not repeat a write after `EINTR`, so a signal ends only a wait that has lasted this long.
const MIN_WAIT_DURATION: Duration = Duration::from_secs(1);

tokio::task_local! {
    static INTERRUPT: CancellationToken;
}

/// Runs `request`, a call of a [`Volume`](crate::Volume). Once `interrupt` is cancelled, a change that
/// waits for another client's lease or through an outage fails with `EINTR`.
pub fn run_with_interrupt<F: Future>(
    interrupt: CancellationToken,
    request: F,
) -> impl Future<Output = F::Output> {
    INTERRUPT.scope(interrupt, request)
}

/// When the current request has arrived, and whether it was interrupted.
#[derive(Clone)]
pub(crate) struct Arrival {
    pub(crate) time: Instant,
    interrupt: Option<CancellationToken>,
}

impl Arrival {
    pub(crate) fn from_current_request() -> Self {
        Self { time: Instant::now(), interrupt: INTERRUPT.try_with(Clone::clone).ok() }
    }

    pub(crate) fn is_interrupted(&self) -> bool {
        self.interrupt.as_ref().is_some_and(CancellationToken::is_cancelled)
            && self.time.elapsed() >= MIN_WAIT_DURATION
    }
}
