//! Holds large transfers back in the client, so that small requests never wait long behind them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

/// A window holds the bytes that the link carries in this time.
const TARGET_DURATION: Duration = Duration::from_millis(1500);
/// After this time without progress the link is not the bottleneck, and every transfer starts. So an
/// unavailable file blocks no other, and an outage is reported at most this much later.
const MAX_STALL_DURATION: Duration = Duration::from_secs(2);

/// One direction of the caller's link.
#[derive(Clone, Copy, Debug)]
pub enum Direction {
    /// Its window counts the bytes for each server.
    Upload,
    /// Its window counts the bytes from all servers.
    Download,
}

struct Limits {
    /// A transfer of up to this size passes the window.
    max_exempt_bytes: u64,
    initial_bytes: u64,
    max_bytes: u64,
}

impl Direction {
    fn get_limits(self) -> Limits {
        match self {
            // With one more request, the maximum fits `PoolOptions::max_queued_bytes`.
            Self::Upload => {
                Limits { max_exempt_bytes: 8 << 10, initial_bytes: 1 << 20, max_bytes: 12 << 20 }
            }
            Self::Download => {
                Limits { max_exempt_bytes: 32 << 10, initial_bytes: 4 << 20, max_bytes: 256 << 20 }
            }
        }
    }
}

struct Waiter {
    byte_count: u64,
    arrival_time: Instant,
    sender: oneshot::Sender<WindowPermit>,
}

struct State {
    waiters: VecDeque<Waiter>,
    size_bytes: u64,
    in_flight_bytes: u64,
    completed_bytes: u64,
    /// When a transfer last advanced or completed, or entered the empty window.
    progress_time: Instant,
}

pub(super) struct Window {
    limits: Limits,
    state: Mutex<State>,
}

impl Window {
    pub(super) fn new(direction: Direction) -> Arc<Self> {
        let limits = direction.get_limits();
        let state = Mutex::new(State {
            waiters: VecDeque::new(),
            size_bytes: limits.initial_bytes,
            in_flight_bytes: 0,
            completed_bytes: 0,
            progress_time: Instant::now(),
        });
        Arc::new(Self { limits, state })
    }

    pub(super) fn record_progress(&self, time: Instant) {
        let mut state = self.state.lock();
        state.progress_time = state.progress_time.max(time);
    }

    pub(super) async fn acquire_permit(self: &Arc<Self>, byte_count: u64) -> WindowPermit {
        if byte_count <= self.limits.max_exempt_bytes {
            return WindowPermit::default();
        }
        let (sender, mut receiver) = oneshot::channel();
        self.state.lock().waiters.push_back(Waiter {
            byte_count,
            arrival_time: Instant::now(),
            sender,
        });
        loop {
            self.admit_waiters();
            let stall_end = self.state.lock().progress_time + MAX_STALL_DURATION;
            if let Ok(permit) = timeout_at(stall_end, &mut receiver).await {
                return permit.expect("a waiter leaves the queue with a permit");
            }
        }
    }

    /// Hands out permits in the order of arrival. A waiter that is not polled blocks no other.
    fn admit_waiters(self: &Arc<Self>) {
        while let Some((sender, permit)) = self.admit_first_waiter() {
            drop(sender.send(permit));
        }
    }

    fn admit_first_waiter(
        self: &Arc<Self>,
    ) -> Option<(oneshot::Sender<WindowPermit>, WindowPermit)> {
        let (start_time, mut state) = (Instant::now(), self.state.lock());
        while state.waiters.pop_front_if(|waiter| waiter.sender.is_closed()).is_some() {}
        let is_full = state.in_flight_bytes >= state.size_bytes.max(1);
        let is_stalled = is_full && start_time >= state.progress_time + MAX_STALL_DURATION;
        let Waiter { byte_count, arrival_time, sender } =
            state.waiters.pop_front_if(|_| !is_full || is_stalled)?;
        if state.in_flight_bytes == 0 {
            state.progress_time = start_time;
        }
        state.in_flight_bytes += byte_count;
        let stall_duration = match is_stalled {
            true => MAX_STALL_DURATION.min(start_time - arrival_time),
            false => Duration::ZERO,
        };
        let (window, earlier_bytes) = (self.clone(), state.completed_bytes);
        let admission = Some(Admission { window, byte_count, start_time, earlier_bytes });
        Some((sender, WindowPermit { admission, stall_duration }))
    }
}

struct Admission {
    window: Arc<Window>,
    byte_count: u64,
    start_time: Instant,
    /// The window's completed bytes at `start_time`.
    earlier_bytes: u64,
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.window.state.lock().in_flight_bytes -= self.byte_count;
        self.window.admit_waiters();
    }
}

/// A transfer's part of a window, which is free again on drop. The default one has none.
#[derive(Default)]
pub struct WindowPermit {
    admission: Option<Admission>,
    stall_duration: Duration,
}

impl WindowPermit {
    /// Returns for how much of the wait for this permit no earlier transfer made progress.
    pub fn get_stall_duration(&self) -> Duration {
        self.stall_duration
    }

    /// Sizes the window by the rate at which transfers have completed during this one.
    pub fn record_completion(self) {
        let Some(Admission { window, byte_count, start_time, earlier_bytes }) = &self.admission
        else {
            return;
        };
        let (now, mut state) = (Instant::now(), window.state.lock());
        state.progress_time = now;
        state.completed_bytes += byte_count;
        let (duration, byte_count) = (now - *start_time, state.completed_bytes - earlier_bytes);
        let size_bytes = (byte_count as f64 * TARGET_DURATION.div_duration_f64(duration)) as u64;
        // A fast transfer may have had the link to itself, so its rate is only a lower bound.
        let min_bytes = if duration < TARGET_DURATION { state.size_bytes } else { 0 };
        state.size_bytes = size_bytes.clamp(min_bytes, window.limits.max_bytes);
    }
}
