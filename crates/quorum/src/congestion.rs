//! Holds a file's reads back in the client while they would only queue at its servers.
//!
//! Callers that do not slow down would otherwise fill the connections with requests that time out
//! before they are answered, and writes would wait behind all of them.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout_at};
use truckee_format::SegmentRange;
use truckee_protocol::{Member, Refusal};
use truckee_transport::{PAUSE_CHECK_INTERVAL, PauseDetector, WindowPermit};

use crate::busy::{MAX_BUSY_WAIT, STALL_TIMEOUT};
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
/// This many reads may wait however slow the servers are. That covers the threads and the readahead of
/// a mount, whose programs do not retry.
const MIN_WAITING_READS: usize = 512;
/// This many reads that have waited for a third of their timeout may be in flight beside the window.
const MAX_OVERDUE_READS: usize = 32;

struct WindowState {
    size: usize,
    waiting_count: usize,
    success_count: u64,
    /// When a read last succeeded, or a round of the file advanced on a slow link.
    progress_time: Option<Instant>,
    min_duration: Duration,
    smoothed_duration: Duration,
    last_queueing_time: Option<Instant>,
}

/// Limits the reads in flight. It halves in a round trip of queued reads, and doubles in any other.
pub(crate) struct ReadWindow {
    permits: Semaphore,
    overdue_permits: Semaphore,
    state: Mutex<WindowState>,
}

enum ReadPermit<'a> {
    Window(SemaphorePermit<'a>),
    Overdue { _permit: SemaphorePermit<'a> },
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
            size: MAX_WINDOW_READS,
            waiting_count: 0,
            success_count: 0,
            progress_time: None,
            min_duration: MAX_UNQUEUED_DURATION,
            smoothed_duration: Duration::ZERO,
            last_queueing_time: None,
        };
        Self {
            permits: Semaphore::new(state.size),
            overdue_permits: Semaphore::new(MAX_OVERDUE_READS),
            state: Mutex::new(state),
        }
    }
}

impl ReadWindow {
    pub(crate) fn record_progress(&self, time: Option<Instant>) {
        let mut state = self.state.lock();
        state.progress_time = state.progress_time.max(time);
    }

    fn record_success(&self, permit: ReadPermit<'_>, start_time: Instant) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        state.progress_time = Some(now);
        let ReadPermit::Window(permit) = permit else { return };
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

    async fn acquire_permit(&self, overdue_delay: Duration) -> ReadPermit<'_> {
        let acquire_overdue = async {
            sleep(overdue_delay).await;
            self.overdue_permits.acquire().await
        };
        let result = tokio::select! {
            biased;
            result = self.permits.acquire() => result.map(ReadPermit::Window),
            result = acquire_overdue => result.map(|_permit| ReadPermit::Overdue { _permit }),
        };
        result.expect("the semaphores are never closed")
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
    /// Runs `read` once the window admits it, and the link has room for `range`. Its timeout counts from the last progress of earlier reads.
    pub(crate) async fn run_in_window<T, F: Future<Output = Result<T, Unavailable>>>(
        &self,
        range: Option<SegmentRange>,
        mut deadline: Instant,
        read: impl FnOnce(Instant) -> F,
    ) -> Result<T, Unavailable> {
        let (window, mut link_permit) = (&self.0.read_window, WindowPermit::default());
        if let Some(range) = range {
            let arrival_time = Instant::now();
            link_permit = self.acquire_range_permit(range).await;
            deadline += arrival_time.elapsed() - link_permit.get_stall_duration();
        }
        let (permit, deadline) = match window.permits.try_acquire() {
            Ok(permit) => (ReadPermit::Window(permit), deadline),
            Err(_) => Box::pin(self.wait_for_window(deadline)).await?,
        };
        let start_time = Instant::now();
        let output = read(deadline).await?;
        window.record_success(permit, start_time);
        link_permit.record_completion();
        Ok(output)
    }

    /// Returns a permit and the read's new deadline. It fails at once if the queue is too long, and
    /// otherwise once neither earlier reads nor busy servers have made progress for a whole timeout.
    async fn wait_for_window(
        &self,
        mut deadline: Instant,
    ) -> Result<(ReadPermit<'_>, Instant), Unavailable> {
        let (window, read_timeout) =
            (&self.0.read_window, self.get_pool().postpone_deadline(deadline) - Instant::now());
        let _waiting_read = window.join_queue(read_timeout / 3).ok_or_else(|| {
            let limit = format!("{MIN_WAITING_READS} reads of one file waiting in this client");
            self.build_window_error(Failure::Refused(Refusal::Overloaded(limit)))
        })?;
        let max_deadline = deadline + MAX_BUSY_WAIT;
        let mut acquisition = std::pin::pin!(window.acquire_permit(read_timeout / 3));
        let mut pauses = PauseDetector::default();
        loop {
            let wake_time = deadline.min(Instant::now() + PAUSE_CHECK_INTERVAL);
            let result = timeout_at(wake_time, &mut acquisition).await;
            deadline += pauses.measure_pause(Instant::now());
            let (placement, progress_time) =
                (self.get_placement(), window.state.lock().progress_time);
            let shares = self.get_reachable_shares(&placement);
            let busy_deadline = (self.get_last_busy_deadline(&placement, shares, STALL_TIMEOUT))
                .filter(|_| placement.quorums.is_read_quorum(shares));
            let extensions = [progress_time.map(|time| time + read_timeout), busy_deadline];
            deadline = extensions.into_iter().flatten().fold(deadline, Ord::max).min(max_deadline);
            match result {
                Ok(permit) => return Ok((permit, deadline)),
                Err(_) if Instant::now() < deadline => {}
                Err(_) if !self.get_pool().is_past_deadline(deadline) => {
                    deadline = self.get_pool().postpone_deadline(deadline)
                }
                Err(_) => return Err(self.build_window_error(Failure::Silent)),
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
