//! The wall clock of a simulated grid.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_server::WallClock;

/// It is 2087-01-27, decades after the real clock, so each real time in a file's attributes is old in a simulation.
const START_UNIX_TIME: Duration = Duration::from_secs(3_694_492_800);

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

/// The wall clock of one process's machine, with its offset.
pub(crate) struct MachineClock(pub(crate) crate::Process);

impl std::fmt::Debug for MachineClock {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("MachineClock").field(&self.0.get_node()).finish()
    }
}

impl WallClock for MachineClock {
    fn get_time(&self) -> SystemTime {
        truckee_transport::Network::get_wall_time(&self.0)
    }
}
