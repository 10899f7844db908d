//! Keeps the requests of one large append together, by a lease that lasts from the first to the last.
//!
//! Linux marks no request as the last of its call, but only a maximal one can have a successor. A series
//! of them may also be many calls, so its duration is limited, and other clients then get a turn.

use std::sync::Arc;
use std::time::Duration;

use fuser::FileHandle;
use tokio::time::{Instant, sleep};

use super::Session;
use super::event::Event;
use super::state::State;
use super::writing::MAX_POLL_INTERVAL;

/// How long the lease waits for the next request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// A series of maximal appends through one descriptor.
pub(super) struct LargeAppend {
    handle: FileHandle,
    start_time: Instant,
    /// When it was last seen to have a request in the queue.
    activity_time: Instant,
}

impl State {
    /// Follows the buffering of a maximal append under the exclusive lease.
    pub(super) fn extend_large_append(&mut self, handle: FileHandle) {
        let activity_time = Instant::now();
        let start_time = self.large_append.as_ref().map_or(activity_time, |it| it.start_time);
        self.large_append = Some(LargeAppend { handle, start_time, activity_time });
    }

    pub(super) fn end_large_append(&mut self, handle: FileHandle) {
        self.large_append.take_if(|series| series.handle == handle);
    }

    pub(super) fn end_idle_append(&mut self) {
        if let Some(series) = self.large_append.as_mut().filter(|_| !self.queue.is_empty()) {
            series.activity_time = Instant::now();
        }
        self.large_append.take_if(|series| series.activity_time.elapsed() > IDLE_TIMEOUT);
    }
}

impl Session {
    /// Follows an append through `handle`. Releases the lease of its series, unless that `may_continue`
    /// and has lasted less than half of the busy timeout.
    pub(super) async fn finish_append(self: &Arc<Self>, handle: FileHandle, may_continue: bool) {
        let Some(start_time) = self.inspect_state(|state| {
            Some(state.large_append.as_ref().filter(|series| series.handle == handle)?.start_time)
        }) else {
            return;
        };
        if may_continue && start_time.elapsed() < self.get_busy_timeout() / 2 {
            return;
        }
        self.send_event(Event::EndLargeAppend(handle));
        self.release_unused_leases().await;
        // Small appends do not join the servers' queue of waiters.
        if may_continue && !self.inspect_state(State::has_lease) {
            sleep(2 * MAX_POLL_INTERVAL).await;
        }
    }
}
