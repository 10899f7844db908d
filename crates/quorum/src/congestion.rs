//! Holds a file's reads back in the client while they would only queue at its servers.
//!
//! Callers that do not slow down would otherwise fill the connections with requests that time out
//! before they are answered, and writes would wait behind all of them.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};
use truckee_protocol::{Member, Refusal};

use crate::busy::MAX_BUSY_WAIT;
use crate::{Failure, RemoteFile, Unavailable};

const MIN_WINDOW_READS: usize = 4;
/// The window of a file whose reads do not queue.
const MAX_WINDOW_READS: usize = 1 << 20;
/// A read has queued if it takes this much longer than twice the fastest one.
const QUEUEING_ALLOWANCE: Duration = Duration::from_millis(50);
/// So has any that takes this long, since a handle may never have seen idle servers.
const MAX_UNQUEUED_DURATION: Duration = Duration::from_secs(1);
/// The window opens fully after this time without a queued read.
const RECOVERY_TIME: Duration = Duration::from_secs(2);
/// This many reads may wait however slow the servers are, which covers the kernel's readahead.
const MIN_WAITING_READS: usize = 16;

struct WindowState {
    refuses_excess_reads: bool,
    size: usize,
    waiting_count: usize,
    success_count: u64,
    min_duration: Duration,
    smoothed_duration: Duration,
    last_queueing_time: Option<Instant>,
}

/// Limits the reads in flight. It halves in a round trip of queued reads, and doubles in any other.
pub(crate) struct ReadWindow {
    permits: Semaphore,
    state: Mutex<WindowState>,
}

/// Counts a read as waiting until it is dropped.
struct WaitingRead<'a>(&'a ReadWindow);

impl Drop for WaitingRead<'_> {
    fn drop(&mut self) {
        self.0.state.lock().waiting_count -= 1;
    }
}

impl Default for ReadWindow {
    fn default() -> Self {
        let state = WindowState {
            refuses_excess_reads: true,
            size: MAX_WINDOW_READS,
            waiting_count: 0,
            success_count: 0,
            min_duration: MAX_UNQUEUED_DURATION,
            smoothed_duration: Duration::ZERO,
            last_queueing_time: None,
        };
        Self { permits: Semaphore::new(state.size), state: Mutex::new(state) }
    }
}

impl ReadWindow {
    fn record_success(&self, permit: SemaphorePermit<'_>, start_time: Instant) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        let duration = now - start_time;
        state.success_count += 1;
        state.min_duration = state.min_duration.min(duration);
        state.smoothed_duration = (3 * state.smoothed_duration + duration) / 4;
        if duration > MAX_UNQUEUED_DURATION.min(2 * state.min_duration + QUEUEING_ALLOWANCE) {
            state.last_queueing_time = Some(now);
            state.size -= self.permits.forget_permits(state.size - MIN_WINDOW_READS);
            if state.size > MIN_WINDOW_READS && state.success_count.is_multiple_of(2) {
                state.size -= 1;
                permit.forget();
            }
        } else if state.size < MAX_WINDOW_READS {
            let has_recovered =
                state.last_queueing_time.is_none_or(|time| now > time + RECOVERY_TIME);
            let increase = if has_recovered { MAX_WINDOW_READS - state.size } else { 1 };
            state.size += increase;
            self.permits.add_permits(increase);
        }
    }

    /// Returns `None` if a further read would wait for over `max_wait`.
    fn join_queue(&self, max_wait: Duration) -> Option<WaitingRead<'_>> {
        let mut state = self.state.lock();
        let expected_wait = state.smoothed_duration * (state.waiting_count / state.size) as u32;
        if state.waiting_count >= MIN_WAITING_READS && expected_wait > max_wait {
            return None;
        }
        state.waiting_count += 1;
        Some(WaitingRead(self))
    }
}

impl RemoteFile {
    /// Sets whether a read that cannot enter the window in time is refused, or is sent anyway.
    pub fn set_load_shedding(&self, is_enabled: bool) {
        self.0.read_window.state.lock().refuses_excess_reads = is_enabled;
    }

    /// Runs `read` once the window admits it. The wait does not count against the deadline that it gets.
    pub(crate) async fn run_in_window<T, F: Future<Output = Result<T, Unavailable>>>(
        &self,
        deadline: Instant,
        read: impl FnOnce(Instant) -> F,
    ) -> Result<T, Unavailable> {
        let (window, arrival_time) = (&self.0.read_window, Instant::now());
        let (permit, start_time) = match window.permits.try_acquire() {
            Ok(permit) => (permit, arrival_time),
            Err(_) if !window.state.lock().refuses_excess_reads => {
                let acquisition = timeout((deadline - arrival_time) / 3, window.permits.acquire());
                let Ok(Ok(permit)) = Box::pin(acquisition).await else {
                    return Box::pin(read(deadline + arrival_time.elapsed())).await;
                };
                (permit, Instant::now())
            }
            Err(_) => {
                (Box::pin(self.wait_for_window(deadline - arrival_time)).await?, Instant::now())
            }
        };
        let output = read(deadline + (start_time - arrival_time)).await?;
        window.record_success(permit, start_time);
        Ok(output)
    }

    /// Fails at once if the queue is too long, and after half of `read_timeout` in a long queue or an outage.
    async fn wait_for_window(
        &self,
        read_timeout: Duration,
    ) -> Result<SemaphorePermit<'_>, Unavailable> {
        let (window, start_time) = (&self.0.read_window, Instant::now());
        let waiting_count = window.state.lock().waiting_count;
        let build_refusal = || {
            let limit = format!("{waiting_count} reads of one file waiting in this client");
            self.build_window_error(Failure::Refused(Refusal::Overloaded(limit)))
        };
        let _waiting_read = window.join_queue(read_timeout / 3).ok_or_else(build_refusal)?;
        let mut acquisition = std::pin::pin!(window.permits.acquire());
        loop {
            let success_count = window.state.lock().success_count;
            if let Ok(permit) = timeout(read_timeout / 2, &mut acquisition).await {
                return Ok(permit.expect("the semaphore is never closed"));
            }
            // The servers have slowed down since the read's wait was estimated.
            if waiting_count >= MIN_WAITING_READS {
                return Err(build_refusal());
            }
            let has_progress = window.state.lock().success_count > success_count;
            if !(has_progress || self.are_servers_busy())
                || read_timeout.is_zero()
                || start_time.elapsed() > MAX_BUSY_WAIT
            {
                return Err(self.build_window_error(Failure::Silent));
            }
        }
    }

    fn build_window_error(&self, failure: Failure) -> Unavailable {
        let (placement, roster) = (self.get_placement(), self.0.pool.get_roster());
        let describe_member =
            |member: &Member| (roster.get_server_name(&member.server), failure.clone());
        Unavailable {
            operation: "waiting behind earlier reads",
            needed_count: placement.quorums.read.into(),
            usable_count: 0,
            failures: placement.members.iter().map(describe_member).collect(),
        }
    }
}
