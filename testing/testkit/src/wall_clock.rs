//! The wall clock of a simulated grid.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_server::WallClock;

/// It is years before the real clock, so no real time in a file's attributes is recent in a simulation.
const START_UNIX_TIME: Duration = Duration::from_secs(1_485_504_000);

/// Starts at a fixed date, follows tokio's clock, and can skip hours or days.
#[derive(Debug)]
pub struct SimulatedWallClock {
    start_time: Instant,
    offset: Mutex<Duration>,
}

impl SimulatedWallClock {
    pub(crate) fn new() -> Self {
        Self { start_time: Instant::now(), offset: START_UNIX_TIME.into() }
    }

    /// Sets the clock forward by `duration`. Timers and boot clocks do not change.
    pub fn advance_time(&self, duration: Duration) {
        *self.offset.lock() += duration;
    }
}

impl WallClock for SimulatedWallClock {
    fn get_time(&self) -> SystemTime {
        UNIX_EPOCH + *self.offset.lock() + self.start_time.elapsed()
    }
}
