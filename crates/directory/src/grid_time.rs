//! The time by which trash and unfinished creations expire.
//!
//! It is the median of the servers' clocks, so no single wrong clock shortens a retention period.
//! The client's clocks only measure the age of the last reading.

use std::time::{Duration, SystemTime};

use crate::{Directory, Result};

/// The last millisecond of the year 9999, to which times are cut.
pub(crate) const MAX_TIME_MS: u64 = 253_402_300_799_999;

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
        let time = match self.directories.get_clock().extrapolate_time() {
            Some(time) => time,
            None => Box::pin(self.read_server_clocks()).await?,
        };
        Ok(time.as_millis().min(MAX_TIME_MS.into()) as u64)
    }

    pub(crate) async fn read_server_clocks(&self) -> Result<Duration> {
        let server_time = self.get_file().fetch_server_time().await?;
        self.directories.get_clock().record_time(server_time);
        Ok(server_time)
    }
}
