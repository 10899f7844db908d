//! The time by which trash and unfinished creations expire.
//!
//! It is the median of the servers' clocks, so no single wrong clock shortens a retention period.
//! The client's clocks only measure the age of the last reading.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

use crate::{Directory, Result};

/// The age up to which a reading of the servers' clocks is extrapolated.
const MAX_READING_AGE: Duration = Duration::from_secs(90);
/// The last millisecond of the year 9999, to which times are cut.
pub(crate) const MAX_TIME_MS: u64 = 253_402_300_799_999;

/// A source of the client's wall-clock time.
pub type Clock = Arc<dyn Fn() -> SystemTime + Send + Sync>;

/// The servers' time since 1970, and the client's clocks at its arrival.
#[derive(Clone, Copy)]
struct Reading {
    server_time: Duration,
    boot_time: Duration,
    wall_time: SystemTime,
}

pub(crate) struct GridClock {
    wall_clock: Clock,
    reading: Mutex<Option<Reading>>,
}

impl GridClock {
    pub(crate) fn new(wall_clock: Clock) -> Self {
        Self { wall_clock, reading: Mutex::default() }
    }

    /// Returns `None` unless both clocks show a recent reading: a hypervisor can stop the boot clock.
    fn extrapolate_time(&self, boot_time: Duration) -> Option<Duration> {
        let reading = (*self.reading.lock())?;
        let age = boot_time.saturating_sub(reading.boot_time);
        let wall_age = (self.wall_clock)().duration_since(reading.wall_time).ok()?;
        (age.max(wall_age) < MAX_READING_AGE).then_some(reading.server_time + age)
    }
}

pub(crate) fn convert_time(time_ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(time_ms.min(MAX_TIME_MS))
}

impl Directory {
    /// Returns the time by which trash expires: the median of the servers' clocks.
    pub async fn fetch_grid_time(&self) -> Result<SystemTime> {
        self.fetch_time_ms().await.map(convert_time)
    }

    /// Returns that time in milliseconds since 1970. With a recent reading it takes no round trip.
    pub(crate) async fn fetch_time_ms(&self) -> Result<u64> {
        let time = match self.directories.get_clock().extrapolate_time(self.get_boot_time()) {
            Some(time) => time,
            None => Box::pin(self.read_server_clocks()).await?,
        };
        Ok(time.as_millis().min(MAX_TIME_MS.into()) as u64)
    }

    pub(crate) async fn read_server_clocks(&self) -> Result<Duration> {
        let server_time = self.get_file().fetch_server_time().await?;
        let clock = self.directories.get_clock();
        let (boot_time, wall_time) = (self.get_boot_time(), (clock.wall_clock)());
        *clock.reading.lock() = Some(Reading { server_time, boot_time, wall_time });
        Ok(server_time)
    }

    fn get_boot_time(&self) -> Duration {
        self.directories.get_client().get_pool().get_boot_time().0
    }
}
