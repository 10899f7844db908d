//! The wall clock of all simulated clients.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use tokio::time::Instant;

const START_UNIX_TIME: Duration = Duration::from_secs(1_800_000_000);

/// Follows tokio's clock, and can skip hours or days. Clones share it.
#[derive(Clone)]
pub(super) struct WallClock {
    start_time: Instant,
    offset: Arc<Mutex<Duration>>,
}

impl WallClock {
    pub(super) fn new() -> Self {
        Self { start_time: Instant::now(), offset: Arc::new(START_UNIX_TIME.into()) }
    }

    pub(super) fn get_time(&self) -> SystemTime {
        UNIX_EPOCH + *self.offset.lock() + self.start_time.elapsed()
    }

    /// Advances the clock past the expiry of every unfinished creation.
    pub(super) fn expire_creations(&self) {
        *self.offset.lock() += Duration::from_hours(2);
    }

    /// Advances the clock past the expiry of every trash entry.
    pub(super) fn expire_trash(&self) {
        *self.offset.lock() += Duration::from_hours(7 * 24);
    }
}
