//! Lets servers refuse a proposal whose snapshot stamp rests on an old round.
//!
//! A write needs no round of its own if an earlier one is recent. A hypervisor can stop the clock that says so,
//! so that write's first proposal expires with the round, by each server's clock. After a refusal, the writer
//! runs a new round and repeats the proposal.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use truckee_format::ShareIndex;
use truckee_protocol::{
    BootTime, FileRequest, Placement, Reply, Request, STAMP_WINDOW, ServerId, ShareSet, TimeBounds,
};
use truckee_transport::{Lane, Pool};

/// How often a client that writes reads each server's clock.
const READING_INTERVAL: Duration = Duration::from_secs(60);
/// After a refusal, which a slow link may cause again, each write has its own round for this long.
const OWN_ROUND_DURATION: Duration = Duration::from_secs(60);
/// A larger proposal may expire on a slow link, so it has its own round unless earlier ones have been fast.
const MIN_TRANSIT_BYTES: u64 = 256 << 10;
/// A proposal that is decided within this time shows that the link carries twice its size before an expiry.
const FAST_DECISION_DURATION: Duration = Duration::from_millis(350);

fn convert_to_ms(time: BootTime) -> i128 {
    time.0.as_millis() as i128
}

fn clamp_time(time_ms: i128) -> u64 {
    time_ms.clamp(0, u64::MAX.into()) as u64
}

#[derive(Default)]
struct ServerReadings {
    /// When a reading was last requested or received.
    update_time: Option<BootTime>,
    /// The last two, newest first: each one's arrival, and a lower bound of the server's lead over the boot clock.
    offsets_ms: [Option<(BootTime, i128)>; 2],
}

/// One client's readings of the servers' wall clocks.
#[derive(Default)]
pub(crate) struct ServerOffsets(Mutex<BTreeMap<ServerId, ServerReadings>>);

impl ServerOffsets {
    pub(super) fn record_reading(&self, server: ServerId, unix_ms: u64, now: BootTime) {
        let servers = &mut *self.0.lock();
        let ServerReadings { update_time, offsets_ms } = servers.entry(server).or_default();
        *update_time = Some(now);
        *offsets_ms = [Some((now, i128::from(unix_ms) - convert_to_ms(now))), offsets_ms[0]];
    }

    /// Reads the clocks of the members without a recent reading, in the background.
    pub(super) fn request_readings(self: &Arc<Self>, pool: &Pool, placement: &Placement) {
        let pause_time = pool.get_server_clocks().lock().get_last_pause_time();
        let (servers, now) = (&mut *self.0.lock(), pool.get_boot_time());
        for server in placement.members.iter().map(|member| member.server) {
            let update_time = &mut servers.entry(server).or_default().update_time;
            if update_time
                .is_some_and(|time| now < time + READING_INTERVAL && Some(time) >= pause_time)
            {
                continue;
            }
            *update_time = Some(now);
            let request = Request::File(placement.file_id, FileRequest::GetTime);
            let response = pool.send(server, Lane::Interactive, request, None);
            let (offsets, clock) = (self.clone(), pool.clone());
            pool.spawn_task(async move {
                if let Ok(Ok(Reply::Time { unix_ms })) = response.await {
                    offsets.record_reading(server, unix_ms, clock.get_boot_time());
                }
            });
        }
    }

    /// Returns the bounds of the members' time, if a read quorum has readings since the last stop of the
    /// client's clocks.
    pub(crate) fn estimate_time(&self, pool: &Pool, placement: &Placement) -> Option<TimeBounds> {
        let pause_time = pool.get_server_clocks().lock().get_last_pause_time();
        let (servers, now) = (self.0.lock(), pool.get_boot_time());
        let times_ms = Vec::from_iter(placement.members.iter().filter_map(|member| {
            let (arrival, offset_ms) = servers.get(&member.server)?.offsets_ms[0]?;
            (Some(arrival) > pause_time).then(|| clamp_time(convert_to_ms(now) + offset_ms))
        }));
        let has_quorum = times_ms.len() >= placement.quorums.read.into();
        TimeBounds::from_clocks(
            times_ms,
            placement.members.len(),
            placement.encoding.tolerated_liars(),
        )
        .filter(|_| has_quorum)
    }

    /// Returns each member's offset from before `time`. A later reading would hide a pause since then.
    fn list_offsets(&self, placement: &Placement, time: BootTime) -> Vec<Option<i128>> {
        let servers = self.0.lock();
        let find_offset = |server| {
            let mut offsets_ms = servers.get(server)?.offsets_ms.iter().flatten();
            offsets_ms.find(|(arrival, _)| *arrival <= time).map(|(_, offset_ms)| *offset_ms)
        };
        placement.members.iter().map(|member| find_offset(&member.server)).collect()
    }
}

/// The expiry of the round on which a writer's running write rests.
pub(super) struct RoundExpiry {
    pool: Pool,
    pub(super) offsets: Arc<ServerOffsets>,
    /// The lead of the client's own wall clock, which stands for the servers' until it has read those.
    own_offset_ms: i128,
    /// The start of the round, unless that followed the start of the write.
    round_time: Option<BootTime>,
    refusing_shares: ShareSet,
    last_refusal_time: Option<BootTime>,
    /// The size of the largest proposal that may rest on an earlier round.
    max_transit_bytes: u64,
}

fn read_own_offset(pool: &Pool) -> i128 {
    let wall_time = pool.get_wall_time().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    wall_time.as_millis() as i128 - convert_to_ms(pool.get_boot_time())
}

impl RoundExpiry {
    pub(super) fn new(pool: Pool, offsets: Arc<ServerOffsets>) -> Self {
        let (own_offset_ms, refusing_shares) = (read_own_offset(&pool), ShareSet::default());
        Self {
            pool,
            offsets,
            own_offset_ms,
            round_time: None,
            refusing_shares,
            last_refusal_time: None,
            max_transit_bytes: MIN_TRANSIT_BYTES,
        }
    }

    /// Returns whether a proposal of `byte_count` must not rest on a round that began before its write.
    pub(super) fn needs_own_round(&self, byte_count: u64) -> bool {
        byte_count > self.max_transit_bytes
            || self
                .last_refusal_time
                .is_some_and(|time| self.pool.get_boot_time() < time + OWN_ROUND_DURATION)
    }

    /// Records that a proposal of `byte_count` has ended after `duration`.
    pub(super) fn finish_write(&mut self, byte_count: u64, duration: Duration) {
        self.round_time = None;
        self.max_transit_bytes = match duration < FAST_DECISION_DURATION {
            true => self.max_transit_bytes.max(2 * byte_count),
            false => MIN_TRANSIT_BYTES,
        };
    }

    /// Sets the start of the round on which the next proposal rests, or `None` if it needs no expiry.
    pub(super) fn set_round_time(&mut self, round_time: Option<BootTime>) {
        (self.round_time, self.refusing_shares) = (round_time, ShareSet::default());
    }

    /// Returns whether the running write still rests on a round that preceded it.
    pub(super) fn has_old_round(&self) -> bool {
        self.round_time.is_some()
    }

    /// Records that a round which began after the running write has succeeded.
    pub(super) fn record_new_round(&mut self) {
        self.round_time = None;
    }

    /// Returns the expiry of a first proposal by each member's clock, or nothing if it has none. A member without
    /// a reading gets the median.
    pub(super) fn list_expiries(&self, placement: &Placement) -> Vec<u64> {
        let Some(round_time) = self.round_time else { return Vec::new() };
        self.offsets.request_readings(&self.pool, placement);
        let offsets_ms = self.offsets.list_offsets(placement, round_time);
        let mut known_offsets_ms = Vec::from_iter(offsets_ms.iter().flatten().copied());
        known_offsets_ms.sort_unstable();
        let default_ms = match known_offsets_ms.len() > 2 * placement.encoding.tolerated_liars() {
            true => known_offsets_ms[known_offsets_ms.len() / 2],
            false => self.own_offset_ms,
        };
        let time_ms = convert_to_ms(round_time + STAMP_WINDOW);
        let convert_time =
            |offset_ms: Option<i128>| clamp_time(time_ms + offset_ms.unwrap_or(default_ms));
        offsets_ms.into_iter().map(convert_time).collect()
    }

    /// Records that share `index` has refused the proposal for its round.
    pub(super) fn record_refusal(&mut self, placement: &Placement, index: ShareIndex) {
        self.offsets.0.lock().entry(placement.get_member(index).server).or_default().update_time =
            None;
        self.refusing_shares.insert(index);
        if self.refusing_shares.count_shares() > placement.encoding.tolerated_liars() {
            self.own_offset_ms = read_own_offset(&self.pool);
            self.last_refusal_time = Some(self.pool.get_boot_time());
        }
    }
}
