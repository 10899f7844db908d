//! The clock by which leases expire.

use std::ops::Add;
use std::time::Duration;

/// A reading of one machine's `CLOCK_BOOTTIME`.
///
/// Unlike the clock of `Instant` and of timers, it advances while the machine is suspended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BootTime(pub Duration);

impl BootTime {
    /// Returns the time from `earlier` to `self`, or zero if `earlier` is later.
    pub fn get_duration_since(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<Duration> for BootTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration)
    }
}
