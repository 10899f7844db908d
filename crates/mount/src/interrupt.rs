//! Tells the waits of a request that its caller is being killed.
//!
//! Linux passes `EINTR` on without a restart, and few programs repeat a write. So no other signal counts.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::caller::has_fatal_signal;
use crate::kernel::ThreadId;

const SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A shorter wait is taken for a normal round trip.
const MIN_WAIT_DURATION: Duration = Duration::from_secs(1);

tokio::task_local! {
    static INTERRUPT: CancellationToken;
    static ARRIVAL_TIME: Option<Instant>;
}

/// Runs `request`, whose call was already waiting at `time` if that is given.
pub(crate) fn run_with_arrival_time<F: Future>(
    time: Option<Instant>,
    request: F,
) -> impl Future<Output = F::Output> {
    ARRIVAL_TIME.scope(time, request)
}

/// Runs `request`, a call of a [`Volume`](crate::Volume). Once `interrupt` is cancelled, a change that
/// waits for another client's lease or through an outage fails with `EINTR`.
pub fn run_with_interrupt<F: Future>(
    interrupt: CancellationToken,
    request: F,
) -> impl Future<Output = F::Output> {
    INTERRUPT.scope(interrupt, request)
}

/// Runs `request` of `caller`, and interrupts it if `signal` is or is followed by a fatal one. Linux
/// reports only the first.
pub(crate) async fn run_until_killed(
    caller: ThreadId,
    signal: CancellationToken,
    request: impl Future<Output = ()>,
) {
    let interrupt = CancellationToken::new();
    let watch_caller = async {
        signal.cancelled().await;
        while !has_fatal_signal(caller) {
            sleep(SIGNAL_POLL_INTERVAL).await;
        }
        interrupt.cancel();
        std::future::pending().await
    };
    tokio::select! {
        biased;
        () = run_with_interrupt(interrupt.clone(), request) => {}
        () = watch_caller => {}
    }
}

/// When the current request has arrived, and whether it was interrupted.
#[derive(Clone)]
pub(crate) struct Arrival {
    pub(crate) time: Instant,
    interrupt: Option<CancellationToken>,
}

impl Arrival {
    pub(crate) fn from_current_request() -> Self {
        let time = ARRIVAL_TIME.try_with(Clone::clone).ok().flatten().unwrap_or_else(Instant::now);
        Self { time, interrupt: INTERRUPT.try_with(Clone::clone).ok() }
    }

    pub(crate) fn is_interrupted(&self) -> bool {
        self.interrupt.as_ref().is_some_and(CancellationToken::is_cancelled)
            && self.time.elapsed() >= MIN_WAIT_DURATION
    }
}
