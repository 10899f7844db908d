//! Reads the wall-clock time from a file's servers, and extrapolates a recent reading.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_protocol::{BootTime, FileRequest, Placement, Reply, ShareSet};
use truckee_quorum::{Event, Failure, RemoteFile, Round};
use truckee_transport::{Lane, Pool};

use crate::{File, Result};

/// The age up to which a reading of the servers' clocks is extrapolated.
const MAX_READING_AGE: Duration = Duration::from_secs(90);

/// A source of the client's wall-clock time.
pub type Clock = Arc<dyn Fn() -> SystemTime + Send + Sync>;

/// The servers' time since 1970, and the client's clocks at its arrival.
#[derive(Clone, Copy)]
struct Reading {
    server_time: Duration,
    boot_time: BootTime,
    wall_time: SystemTime,
}

/// The last reading of the servers' median clock. The client's clocks only measure its age.
pub struct GridClock {
    pool: Pool,
    wall_clock: Clock,
    reading: Mutex<Option<Reading>>,
}

impl GridClock {
    /// Returns a clock without a reading.
    pub fn new(pool: Pool, wall_clock: Clock) -> Self {
        Self { pool, wall_clock, reading: Mutex::default() }
    }

    /// Stores `server_time`, which has just been read.
    pub fn record_time(&self, server_time: Duration) {
        let (boot_time, wall_time) = (self.pool.get_boot_time(), (self.wall_clock)());
        *self.reading.lock() = Some(Reading { server_time, boot_time, wall_time });
    }

    /// Returns the servers' time since 1970, if the reading is recent.
    pub fn extrapolate_time(&self) -> Option<Duration> {
        self.extrapolate_within(MAX_READING_AGE)
    }

    /// Returns [`Self::extrapolate_time`], and a reading of the boot clock that is no later.
    pub fn read_both_clocks(&self) -> Option<(Duration, BootTime)> {
        let boot_time = self.pool.get_boot_time();
        Some((self.extrapolate_time()?, boot_time))
    }

    /// Returns whether there is no reading, or half of its lifetime has passed.
    pub(crate) fn needs_refresh(&self) -> bool {
        self.extrapolate_within(MAX_READING_AGE / 2).is_none()
    }

    /// Both clocks must show an age below `max_age`, because a hypervisor can stop the boot clock.
    fn extrapolate_within(&self, max_age: Duration) -> Option<Duration> {
        let reading = (*self.reading.lock())?;
        let age = self.pool.get_boot_time().get_duration_since(reading.boot_time);
        let wall_age = (self.wall_clock)().duration_since(reading.wall_time).ok()?;
        (age.max(wall_age) < max_age).then_some(reading.server_time + age)
    }
}

/// It is over 2f, so that their median lies between two honest clocks.
fn count_needed_clocks(placement: &Placement) -> usize {
    usize::from(placement.quorums.read).max(2 * placement.encoding.tolerated_liars() + 1)
}

/// Returns the median of `times_ms`, which are from distinct shares, if they are enough.
pub(crate) fn compute_median_time(
    placement: &Placement,
    mut times_ms: Vec<u64>,
) -> Option<Duration> {
    times_ms.sort_unstable();
    (times_ms.len() >= count_needed_clocks(placement))
        .then(|| Duration::from_millis(times_ms[times_ms.len() / 2]))
}

pub(crate) async fn fetch_median_time(remote: &RemoteFile, deadline: Instant) -> Result<Duration> {
    'placement: loop {
        let mut round = Round::new(remote, Lane::Interactive, deadline);
        let placement = round.get_placement();
        round.send_to_shares(placement.get_all_shares(), &FileRequest::GetTime);
        let (mut answered, mut times_ms) = (ShareSet::default(), Vec::new());
        loop {
            match round.receive_event(None).await {
                Event::Reply(index, Reply::Time { unix_ms }) => {
                    answered.insert(index);
                    times_ms.push(unix_ms);
                    if let Some(time) = compute_median_time(&placement, times_ms.clone()) {
                        return Ok(time);
                    }
                }
                Event::Reply(index, _) => round.record_failure(index, Failure::InvalidReply),
                Event::Failed(..) => {}
                Event::Moved => continue 'placement,
                Event::Timer | Event::Ended => {
                    let (operation, needed_count) =
                        ("reading the servers' clocks", count_needed_clocks(&placement));
                    return Err(round.build_error(operation, needed_count, answered).into());
                }
            }
        }
    }
}

impl File {
    /// Returns the time since 1970 by the median clock of a read quorum of the file's servers.
    pub async fn fetch_server_time(&self) -> Result<Duration> {
        fetch_median_time(&self.shared.remote, self.get_deadline()).await
    }
}
