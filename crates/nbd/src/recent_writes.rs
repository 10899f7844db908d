//! The ranges that were reserved within the last [`PROOF_LIFETIME`].

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use tokio::time::Instant;

use crate::liveness::PROOF_LIFETIME;
use crate::write_order::ConnectionId;

pub(crate) struct RecentWrite {
    pub(crate) connection: ConnectionId,
    pub(crate) range: Range<u64>,
    pub(crate) sequence_number: u64,
    pub(crate) read_time: Instant,
}

#[derive(Default)]
pub(crate) struct RecentWrites {
    /// The key is a write's first byte and a unique number.
    writes: BTreeMap<(u64, u64), RecentWrite>,
    /// The keys of `writes`, oldest first.
    keys: VecDeque<(u64, u64)>,
    /// The lengths and read times of the writes that are longer than all later ones, oldest first.
    max_lengths: VecDeque<(u64, Instant)>,
    write_count: u64,
}

impl RecentWrites {
    /// Adds `write`. Returns when the last preceding, overlapping write of another connection was read.
    pub(crate) fn add_write(&mut self, write: RecentWrite) -> Option<Instant> {
        let is_expired = |time: Instant| time + PROOF_LIFETIME < write.read_time;
        while let Some(key) = self.keys.pop_front_if(|key| is_expired(self.writes[key].read_time)) {
            self.writes.remove(&key);
        }
        while self.max_lengths.pop_front_if(|(_, time)| is_expired(*time)).is_some() {}
        let Range { start, end } = write.range;
        let max_length = self.max_lengths.front().map_or(0, |(length, _)| *length);
        let candidates = self.writes.range((start.saturating_sub(max_length), 0)..(end, 0));
        let overlaps = candidates.map(|(_, other)| other).filter(|other| {
            other.connection != write.connection
                && start < other.range.end
                && other.sequence_number < write.sequence_number
        });
        let overlap_time = overlaps.map(|other| other.read_time).max();
        while self.max_lengths.pop_back_if(|(length, _)| *length <= end - start).is_some() {}
        self.max_lengths.push_back((end - start, write.read_time));
        self.write_count += 1;
        self.keys.push_back((start, self.write_count));
        self.writes.insert((start, self.write_count), write);
        overlap_time
    }
}
