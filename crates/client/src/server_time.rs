//! Reads the clocks of a file's servers, and extrapolates a recent reading.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_format::ShareIndex;
use truckee_protocol::{
    BootTime, FileRequest, GridTime, Placement, Reply, TimeBounds, count_clock_majority,
};
use truckee_quorum::{Event, Failure, RemoteFile, Round};
use truckee_transport::{Lane, Pool};

use crate::client::SharedFile;
use crate::versions::{HistoryCache, convert_to_ms};
use crate::write::ServerOffsets;
use crate::{File, Result};

/// The age up to which a reading of the servers' clocks is extrapolated.
const MAX_READING_AGE: Duration = Duration::from_secs(90);
/// Clocks that differ by no more than this agree.
const CLOCK_TOLERANCE_MS: u64 = 1000;
/// The wait for the servers beyond a read quorum, if the clocks disagree.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(200);

/// A source of the client's wall-clock time.
pub type Clock = Arc<dyn Fn() -> SystemTime + Send + Sync>;

/// The result of one round that has read the servers' clocks.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    bounds: TimeBounds,
    /// Whether further answers would not improve `bounds`.
    is_conclusive: bool,
    start_instant: Instant,
    /// Each server has read its clock between these times, however long the client was paused.
    start_time: BootTime,
    end_time: BootTime,
}

/// The clocks that one round has collected.
pub(crate) struct ClockRound {
    times_ms: BTreeMap<ShareIndex, u64>,
    start_instant: Instant,
    start_time: BootTime,
}

impl ClockRound {
    /// Call it before sending the round's requests.
    pub(crate) fn new(pool: &Pool) -> Self {
        let (start_instant, start_time) = (Instant::now(), pool.get_boot_time());
        Self { times_ms: BTreeMap::new(), start_instant, start_time }
    }

    /// Adds the clock of the share `index`. Returns a reading once a read quorum has answered.
    pub(crate) fn add_clock(
        &mut self,
        placement: &Placement,
        index: ShareIndex,
        unix_ms: u64,
        now: BootTime,
    ) -> Option<ClockReading> {
        self.times_ms.insert(index, unix_ms);
        if self.times_ms.len() < placement.quorums.read.into() {
            return None;
        }
        let mut times_ms: Vec<_> = self.times_ms.values().copied().collect();
        times_ms.sort_unstable();
        let (member_count, liar_count) =
            (placement.members.len(), placement.encoding.tolerated_liars());
        let majority_count = count_clock_majority(member_count);
        let has_agreement = (times_ms.windows(majority_count))
            .any(|times_ms| times_ms[majority_count - 1] - times_ms[0] <= CLOCK_TOLERANCE_MS);
        Some(ClockReading {
            is_conclusive: has_agreement || times_ms.len() == member_count,
            bounds: TimeBounds::from_clocks(times_ms, member_count, liar_count)?,
            start_instant: self.start_instant,
            start_time: self.start_time,
            end_time: now,
        })
    }
}

fn read_client_ms(pool: &Pool) -> u64 {
    convert_to_ms(pool.get_wall_time().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
}

/// The last reading of the servers' clocks, which the client's boot clock extrapolates.
pub struct GridClock {
    pool: Pool,
    wall_clock: Clock,
    /// With the client's wall-clock time at its arrival.
    reading: Mutex<Option<(ClockReading, SystemTime)>>,
}

impl GridClock {
    /// Returns a clock without a reading. `wall_clock` only measures a reading's age.
    pub fn new(pool: Pool, wall_clock: Clock) -> Self {
        Self { pool, wall_clock, reading: Mutex::default() }
    }

    /// Stores `reading`, which has just been taken, and returns the current time by it.
    pub fn record_reading(&self, reading: ClockReading) -> GridTime {
        *self.reading.lock() = Some((reading, (self.wall_clock)()));
        self.extrapolate_reading(&reading)
    }

    pub(crate) fn extrapolate_reading(&self, reading: &ClockReading) -> GridTime {
        let now = self.pool.get_boot_time();
        let advance = |time_ms: u64, since| {
            time_ms.saturating_add(convert_to_ms(now.get_duration_since(since)))
        };
        let servers = TimeBounds {
            earliest_ms: advance(reading.bounds.earliest_ms, reading.end_time),
            latest_ms: advance(reading.bounds.latest_ms, reading.start_time),
        };
        GridTime { servers, client_ms: read_client_ms(&self.pool) }
    }

    /// Returns the time by the last reading, of any age.
    pub fn estimate_time(&self) -> Option<GridTime> {
        let (reading, _) = (*self.reading.lock())?;
        Some(self.extrapolate_reading(&reading))
    }

    /// Returns whether the client's reads have shown a stop of its clocks since the last reading.
    fn has_stopped_since_reading(&self) -> bool {
        let pause_time = self.pool.get_server_clocks().lock().get_last_pause_time();
        self.reading.lock().is_some_and(|(reading, _)| Some(reading.start_time) < pause_time)
    }

    /// Both clocks must show that the reading is recent, because a hypervisor can stop the boot clock.
    fn find_recent_reading(&self) -> Option<ClockReading> {
        if self.has_stopped_since_reading() {
            return None;
        }
        let (reading, wall_time) = (*self.reading.lock())?;
        let age = self.pool.get_boot_time().get_duration_since(reading.end_time);
        let wall_age = (self.wall_clock)().duration_since(wall_time).ok()?;
        (age.max(wall_age) < MAX_READING_AGE).then_some(reading)
    }

    /// Returns the time, if the reading is recent. After a pause that has stopped both of the client's
    /// clocks, its stamp is too early, so a stamp that protects data needs a later check.
    pub fn extrapolate_time(&self) -> Option<GridTime> {
        self.find_recent_reading().map(|reading| self.extrapolate_reading(&reading))
    }

    /// Returns the time since 1970 on which clients agree, since only the servers' clocks decide it, and
    /// a reading of the boot clock that is no later. It needs a recent reading.
    pub fn read_both_clocks(&self) -> Option<(Duration, BootTime)> {
        let (boot_time, reading) = (self.pool.get_boot_time(), self.find_recent_reading()?);
        let age = self.pool.get_boot_time().get_duration_since(reading.end_time);
        Some((Duration::from_millis(reading.bounds.latest_ms) + age, boot_time))
    }

    /// Returns the instant before which a reading has used half of its lifetime.
    pub(crate) fn get_refresh_instant(&self) -> Instant {
        let now = Instant::now();
        now.checked_sub(MAX_READING_AGE / 2).unwrap_or(now)
    }

    /// Returns the reading, if its round began at `instant` or later.
    pub(crate) fn find_reading_since(&self, instant: Instant) -> Option<ClockReading> {
        self.find_recent_reading().filter(|it| it.start_instant >= instant)
    }
}

/// How far the client's wall clock is behind those of a file's servers. The file's creator has no reading of its
/// own, and uses the client's offsets instead.
#[derive(Clone)]
pub(crate) struct ClockLag {
    remote: RemoteFile,
    history: Arc<HistoryCache>,
    offsets: Arc<ServerOffsets>,
}

impl ClockLag {
    pub(crate) fn new(shared: &SharedFile) -> Self {
        let (remote, history) = (shared.remote.clone(), shared.history.clone());
        Self { remote, history, offsets: shared.server_offsets.clone() }
    }

    fn estimate_server_time(&self) -> Option<TimeBounds> {
        (self.history.clock.estimate_time().map(|time| time.servers)).or_else(|| {
            self.offsets.estimate_time(self.remote.get_pool(), &self.remote.get_placement())
        })
    }

    /// Returns whether the client's reads have shown a stop of its clocks since the servers' were read.
    pub(crate) fn has_stopped_since_reading(&self) -> bool {
        let pause_time = self.remote.get_pool().get_server_clocks().lock().get_last_pause_time();
        pause_time.is_some()
            && (self.history.clock.has_stopped_since_reading()
                || self.estimate_server_time().is_none())
    }

    /// Returns the bounds of the lag in milliseconds. After a stop that has ended all offsets, no time is
    /// corrected, as with a lag of 0.
    pub(crate) fn estimate_lag(&self) -> Option<RangeInclusive<u64>> {
        let Some(servers) = self.estimate_server_time() else {
            return self.has_stopped_since_reading().then_some(0..=0);
        };
        let client_ms = read_client_ms(self.remote.get_pool());
        Some(
            servers.earliest_ms.saturating_sub(client_ms)
                ..=servers.latest_ms.saturating_sub(client_ms),
        )
    }

    /// Returns whether the client has fallen behind since it has estimated `lag_ms`, so that the times which it
    /// took then are too early.
    pub(crate) fn has_fallen_behind(&self, lag_ms: &RangeInclusive<u64>) -> bool {
        self.estimate_lag()
            .is_some_and(|new| new.start().saturating_sub(*lag_ms.end()) > 2 * CLOCK_TOLERANCE_MS)
    }
}

pub(crate) async fn fetch_reading(remote: &RemoteFile, deadline: Instant) -> Result<ClockReading> {
    'placement: loop {
        let mut clocks = ClockRound::new(remote.get_pool());
        let mut round = Round::new(remote, Lane::Interactive, deadline);
        let (placement, mut reading, mut timer) = (round.get_placement(), None, None);
        round.send_to_shares(placement.get_all_shares(), &FileRequest::GetTime);
        loop {
            let event = round.receive_event(timer).await;
            let has_ended = matches!(event, Event::Timer | Event::Ended);
            match event {
                Event::Reply(index, Reply::Time { unix_ms }) => {
                    let now = remote.get_pool().get_boot_time();
                    reading = clocks.add_clock(&placement, index, unix_ms, now);
                }
                Event::Reply(index, _) => round.record_failure(index, Failure::InvalidReply),
                Event::Moved => continue 'placement,
                Event::Failed(..) | Event::Timer | Event::Ended => {}
            }
            match reading {
                Some(it)
                    if it.is_conclusive || has_ended || round.get_awaited_shares().is_empty() =>
                {
                    return Ok(it);
                }
                Some(_) => timer = timer.or(Some(Instant::now() + STRAGGLER_TIMEOUT)),
                None if has_ended => {
                    let (operation, needed_count) =
                        ("reading the servers' clocks", placement.quorums.read.into());
                    let answered = clocks.times_ms.into_keys().collect();
                    return Err(round.build_error(operation, needed_count, answered).into());
                }
                None => {}
            }
        }
    }
}

impl File {
    /// Reads the clocks of the file's servers, in a round that begins after the call. Concurrent calls
    /// share one.
    pub async fn read_server_clocks(&self) -> Result<ClockReading> {
        self.shared.history.read_clocks_since(Instant::now()).await
    }

    /// Returns the time since 1970 by the clocks of the file's servers.
    pub async fn fetch_server_time(&self) -> Result<Duration> {
        Ok(Duration::from_millis(self.read_server_clocks().await?.bounds.latest_ms))
    }

    /// Returns a function that gives the servers' time if this machine's clock is behind it. It sends
    /// nothing, and has the clocks from the start of an edit's commit on.
    pub fn build_clock_correction(
        &self,
    ) -> impl Fn() -> Option<SystemTime> + Clone + Send + Sync + use<> {
        let lag = ClockLag::new(&self.shared);
        move || {
            let servers = lag.estimate_server_time()?;
            let client_ms = read_client_ms(lag.remote.get_pool());
            (servers.latest_ms.saturating_sub(client_ms) > 2 * CLOCK_TOLERANCE_MS)
                .then(|| SystemTime::UNIX_EPOCH + Duration::from_millis(servers.latest_ms))
        }
    }
}
