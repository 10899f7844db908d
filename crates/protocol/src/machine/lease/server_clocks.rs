//! Compares the servers' boot clocks with a client's, which a hypervisor may have stopped.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crate::{BootTime, ServerId};

/// How far a server's clock may move against the client's. It is half of a cache lease's drift margin.
const TOLERANCE_MS: i128 = 100;

#[derive(Clone, Debug)]
struct ServerClock {
    /// The bounds of its lead over the client's clock, from all readings.
    min_offset_ms: i128,
    max_offset_ms: i128,
    first_reply_time: BootTime,
    /// The lower bound from the first reading alone.
    first_min_offset_ms: i128,
    /// When the last request left, if its reading shows no pause since the first.
    confirmed_time: Option<BootTime>,
}

impl ServerClock {
    fn has_jumped(&self) -> bool {
        self.min_offset_ms - self.max_offset_ms > TOLERANCE_MS
    }
}

/// What one client has seen of the servers' clocks since its last pause. They need not be synchronized.
#[derive(Clone, Debug, Default)]
pub struct ServerClocks {
    clocks: BTreeMap<ServerId, ServerClock>,
    last_pause_time: Option<BootTime>,
}

impl ServerClocks {
    /// Records that `server` has read `boot_time_ms` during `round_trip`. Jumps of the clocks of over
    /// `tolerated_liars` servers count as a pause. So does their accumulated drift, which costs only a round.
    pub fn record_reading(
        &mut self,
        server: ServerId,
        boot_time_ms: u64,
        round_trip: RangeInclusive<BootTime>,
        tolerated_liars: usize,
    ) {
        let (request_time, reply_time) = round_trip.into_inner();
        let [max_offset_ms, min_offset_ms] = [request_time, reply_time]
            .map(|time| i128::from(boot_time_ms) - time.0.as_millis() as i128);
        let reading = ServerClock {
            min_offset_ms,
            max_offset_ms,
            first_reply_time: reply_time,
            first_min_offset_ms: min_offset_ms,
            confirmed_time: None,
        };
        let clock = self.clocks.entry(server).or_insert(reading);
        if clock.has_jumped() {
            return;
        }
        clock.min_offset_ms = clock.min_offset_ms.max(min_offset_ms);
        clock.max_offset_ms = clock.max_offset_ms.min(max_offset_ms);
        let excludes_pause = max_offset_ms - clock.first_min_offset_ms <= TOLERANCE_MS;
        clock.confirmed_time =
            clock.confirmed_time.max(Some(request_time)).filter(|_| excludes_pause);
        if clock.has_jumped()
            && self.clocks.values().filter(|it| it.has_jumped()).count() > tolerated_liars
        {
            // The other servers would report the same pause again.
            *self = Self { clocks: BTreeMap::new(), last_pause_time: Some(reply_time) };
        }
    }

    /// Returns when the last pause was detected.
    pub fn get_last_pause_time(&self) -> Option<BootTime> {
        self.last_pause_time
    }

    /// Returns the time until which the clock of `server` shows no pause since `start_time`.
    pub fn find_confirmed_time(&self, server: &ServerId, start_time: BootTime) -> Option<BootTime> {
        let clock = self.clocks.get(server)?;
        clock.confirmed_time.filter(|_| clock.first_reply_time <= start_time && !clock.has_jumped())
    }

    /// Returns whether over `tolerated_liars` of `servers` show that the client's clock ran during `period`.
    pub fn is_confirmed(
        &self,
        period: RangeInclusive<BootTime>,
        servers: impl Iterator<Item = ServerId>,
        tolerated_liars: usize,
    ) -> bool {
        let times = servers.filter_map(|it| self.find_confirmed_time(&it, *period.start()));
        times.filter(|time| time >= period.end()).count() > tolerated_liars
    }
}
