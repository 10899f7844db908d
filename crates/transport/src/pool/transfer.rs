//! Tells a wait for the caller's own network link from a wait for servers.
//!
//! A request *advances* while its connection carries bytes of it, of an earlier request, or of the reply
//! to either. A liar can fake that, so it counts only while over f servers of one transfer show it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use truckee_protocol::ServerId;

use super::WindowPermit;

/// A task that wakes this often while it waits can use a [`PauseDetector`].
pub const PAUSE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The most that the slowest servers of a transfer may lag behind the others before a hedge.
pub(super) const MAX_HEDGE_POSTPONEMENT: Duration = Duration::from_millis(1500);

/// Measures the time for which a waiting task did not run, as after SIGSTOP.
pub struct PauseDetector {
    check_time: Instant,
}

impl Default for PauseDetector {
    fn default() -> Self {
        Self { check_time: Instant::now() }
    }
}

impl PauseDetector {
    /// Returns the time since the last call if it is over twice [`PAUSE_CHECK_INTERVAL`], or else zero.
    pub fn measure_pause(&mut self, now: Instant) -> Duration {
        let gap = now - std::mem::replace(&mut self.check_time, now);
        if gap > 2 * PAUSE_CHECK_INTERVAL { gap } else { Duration::ZERO }
    }
}

struct State {
    start_time: Instant,
    tolerated_liars: usize,
    /// When each server's requests last advanced, the latest first.
    advance_times: Vec<(ServerId, Instant)>,
    /// A permit, and the number of further responses or errors that release it.
    permit: Option<(WindowPermit, usize)>,
}

impl State {
    fn get_progress_time(&self) -> Option<Instant> {
        self.advance_times.get(self.tolerated_liars).map(|(_, time)| *time)
    }
}

/// The requests of one step to several servers. Clones share what the connections record.
#[derive(Clone)]
pub struct Transfer(Arc<Mutex<State>>);

impl Transfer {
    /// Starts a transfer of whose servers `tolerated_liars` may lie.
    pub fn new(tolerated_liars: usize) -> Self {
        let (start_time, advance_times) = (Instant::now(), Vec::new());
        let state = State { start_time, tolerated_liars, advance_times, permit: None };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Releases `permit` once `call_count` requests have ended, even if nobody polls their results.
    pub fn hold_permit(&self, permit: WindowPermit, call_count: usize) {
        self.0.lock().permit = Some((permit, call_count));
    }

    /// Returns when the requests to an honest server last advanced.
    pub fn get_progress_time(&self) -> Option<Instant> {
        self.0.lock().get_progress_time()
    }

    /// Returns when the requests to `server` last advanced. It may lie.
    pub fn get_advance_time(&self, server: ServerId) -> Option<Instant> {
        let state = self.0.lock();
        state.advance_times.iter().find(|(other, _)| *other == server).map(|(_, time)| *time)
    }

    /// Returns when the transfer last waited for the link, or its start if it never has. TCP shares a
    /// link unequally, so the last f servers count for as long again as the others have taken.
    pub fn get_link_wait_end(&self) -> Instant {
        let state = self.0.lock();
        state.get_progress_time().map_or(state.start_time, |time| {
            state.advance_times[0].1.min(time + (time - state.start_time))
        })
    }

    /// Returns the time that a deadline must not count.
    pub fn get_link_wait(&self) -> Duration {
        let end_time = self.get_link_wait_end();
        end_time - self.0.lock().start_time
    }

    /// Returns the time before which a hedge would only add to the load of a full link.
    pub fn get_min_hedge_time(&self, hedge_delay: Duration) -> Option<Instant> {
        let state = self.0.lock();
        let time = state.get_progress_time()?;
        Some(time + hedge_delay + MAX_HEDGE_POSTPONEMENT.min(time - state.start_time))
    }

    /// Awaits `future` until `deadline`, which further waits for the link and pauses of the process move.
    pub async fn wait_until<T>(
        &self,
        deadline: &mut Instant,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut future, mut pauses) = (pin!(future), PauseDetector::default());
        let (start_time, mut counted_end) = (Instant::now(), self.get_link_wait_end());
        loop {
            let wake_time = (*deadline).min(Instant::now() + PAUSE_CHECK_INTERVAL);
            let result = timeout_at(wake_time, &mut future).await;
            let (now, wait_end) = (Instant::now(), self.get_link_wait_end());
            let link_wait =
                wait_end - std::mem::replace(&mut counted_end, wait_end).max(start_time);
            *deadline += link_wait.max(pauses.measure_pause(now));
            if result.is_ok() || now >= *deadline {
                return result.ok();
            }
        }
    }

    /// Records that a request to `server` has advanced, and returns [`Self::get_progress_time`].
    pub(super) fn record_advance(&self, server: ServerId, now: Instant) -> Option<Instant> {
        let mut state = self.0.lock();
        state.advance_times.retain(|(other, _)| *other != server);
        state.advance_times.insert(0, (server, now));
        state.get_progress_time()
    }

    pub(super) fn record_call_end(&self) {
        let released = self.0.lock().permit.take_if(|(_, call_count)| {
            *call_count = call_count.saturating_sub(1);
            *call_count == 0
        });
        if let Some((permit, _)) = released {
            permit.record_completion();
        }
    }
}
