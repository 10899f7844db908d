//! Measures how long requests have waited for one resource without any of them finishing.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
struct State {
    waiter_count: usize,
    progress_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct StallTimer(Arc<Mutex<State>>);

/// Counts as a waiter until it is dropped.
pub(crate) struct WaitGuard(Arc<Mutex<State>>);

impl StallTimer {
    pub(super) fn start_wait(&self) -> WaitGuard {
        let mut state = self.0.lock();
        state.waiter_count += 1;
        state.progress_time.get_or_insert_with(Instant::now);
        WaitGuard(self.0.clone())
    }

    /// Returns when a wait last ended, or the first one began. It is `None` without waiters.
    pub(super) fn get_progress_time(&self) -> Option<Instant> {
        self.0.lock().progress_time
    }
}

impl Drop for WaitGuard {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        state.waiter_count -= 1;
        state.progress_time = (state.waiter_count > 0).then(Instant::now);
    }
}
