//! Applies overlapping writes of different connections in the order of their arrival.
//!
//! A client that loses a connection continues on another one, and cannot learn when the first
//! one's writes end. Retries reorder writes, so an old one could otherwise overwrite a newer one
//! that is already answered. Within one connection, the client orders writes by their replies.
//!
//! Flow control can keep old writes in a client's send buffer. So the writes of a flow-controlled backlog
//! have *precedence*: they are applied before writes that arrived earlier. They may also be newer than
//! those, so each such *inversion* is recorded.
//!
//! A backlog is *suspended* while its client reads no replies. Later writes then pass it, and are recorded too.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::receive_queue::ReceiveQueue;
use crate::recent_writes::{RecentWrite, RecentWrites};

/// A flow-controlled backlog loses its precedence after this much data, which is more than socket
/// buffers hold. Otherwise a client that is always at a limit would starve the other connections.
const MAX_BACKLOG_BYTES: usize = 64 << 20;
/// The least that one request counts towards [`MAX_BACKLOG_BYTES`].
const MIN_BACKLOG_REQUEST_BYTES: usize = 512;
/// Obsolete inversions are removed each time this many have been recorded.
const INVERSION_SWEEP_INTERVAL: u64 = 1024;
/// Past this many inversions, each write of a suspended backlog counts as overlapped.
const MAX_INVERSION_COUNT: usize = 1 << 18;
/// The second part of the key of a backlog's entry.
const BACKLOG_INDEX: u64 = 0;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ConnectionId(u64);

/// The unfinished writes of one export.
#[derive(Default)]
pub(crate) struct WriteOrder(Mutex<State>);

#[derive(Default)]
struct State {
    /// The second part of a key is unique, or [`BACKLOG_INDEX`].
    entries: BTreeMap<(ConnectionId, u64), Entry>,
    backlogs: BTreeMap<ConnectionId, BacklogState>,
    /// The key is the write's first byte and the second part of its entry's key.
    inversions: BTreeMap<(u64, u64), Inversion>,
    inversion_count: u64,
    /// No inversion has a higher arrival number.
    max_inversion_number: u64,
    /// The number of reservations whose sequence number is above their arrival number.
    deferred_count: usize,
    /// The inversions of such a reservation are forgotten if its arrival number is below this.
    min_deferred_number: u64,
    /// No range in `inversions` is longer.
    max_inversion_bytes: u64,
    recent_writes: RecentWrites,
    counter: u64,
    /// The newest connection that has reserved a range.
    newest_writer: Option<ConnectionId>,
    /// The last two connections that have reserved a range, and when. The later one is first.
    last_writers: [Option<(ConnectionId, Instant)>; 2],
}

struct BacklogState {
    receive_queue: Arc<ReceiveQueue>,
    /// Both fields ascend.
    arrivals: VecDeque<Arrival>,
    /// The sequence number from which flow control may have delayed requests.
    precedence_number: Option<u64>,
    is_suspended: bool,
    /// The unread arrivals up to the end of the last suspension. They delay no write.
    deferred_arrivals: VecDeque<Arrival>,
}

/// An applied write that may have passed an earlier arrival.
struct Inversion {
    connection: ConnectionId,
    range: Range<u64>,
    sequence_number: u64,
    arrival_number: u64,
    read_time: Instant,
}

/// The requests up to the stream offset `end_offset` had arrived when `sequence_number` was assigned.
struct Arrival {
    end_offset: u64,
    sequence_number: u64,
}

/// The requests that a connection has no room to read. They may be the last ones of a client that has
/// reconnected, so they delay all later writes of other connections, until this is dropped.
pub(crate) struct Backlog<'a> {
    order: &'a WriteOrder,
    connection: ConnectionId,
    /// The data that was read under the current `precedence_number`.
    read_bytes: usize,
}

struct Entry {
    sequence_number: u64,
    arrival_number: u64,
    range: Range<u64>,
    /// The first waiter creates it, and the entry's removal cancels it.
    removal: Option<CancellationToken>,
}

/// Delays the later writes of other connections to a range, until it is dropped.
pub(crate) struct Reservation<'a> {
    order: &'a WriteOrder,
    key: (ConnectionId, u64),
    sequence_number: u64,
    /// The sequence number that the write would have without precedence.
    arrival_number: u64,
    read_time: Instant,
    /// The result of [`RecentWrites::add_write`].
    pub(crate) overlap_time: Option<Instant>,
}

/// How applied writes of other connections have passed a write.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Passing {
    /// One newer write covers its whole range. It counts as applied immediately before that one.
    Overwritten,
    /// They may overlap it. None was read after `read_time`.
    Overlapped { read_time: Instant },
}

impl State {
    fn increment_counter(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    /// Assigns a sequence number to the bytes that each backlog has received since the last call.
    fn record_arrivals(&mut self) {
        for (&connection, backlog) in &mut self.backlogs {
            let last_offset = backlog.arrivals.back().map_or(0, |arrival| arrival.end_offset);
            let (end_offset, is_flow_controlled) = backlog.receive_queue.count_received_bytes();
            if backlog.is_suspended {
                self.counter += 1;
                backlog.defer_arrival(Arrival { end_offset, sequence_number: self.counter });
                continue;
            }
            let gains_precedence = is_flow_controlled && backlog.precedence_number.is_none();
            if end_offset > last_offset || gains_precedence {
                self.counter += 1;
                let sequence_number = self.counter;
                backlog.arrivals.push_back(Arrival { end_offset, sequence_number });
                if gains_precedence {
                    backlog.precedence_number = Some(sequence_number);
                }
                let entry = self.entries.entry((connection, BACKLOG_INDEX));
                entry.or_insert(Entry::from_backlog(sequence_number));
            }
        }
    }

    /// Removes the inversions that no unfinished or unread write needs.
    fn sweep_inversions(&mut self) {
        if self.inversions.len() > MAX_INVERSION_COUNT {
            self.min_deferred_number = self.counter;
        }
        let arrivals = self.backlogs.values().flat_map(|backlog| &backlog.deferred_arrivals);
        let first_number = (arrivals.map(|arrival| arrival.sequence_number))
            .chain(self.entries.values().map(|entry| entry.arrival_number))
            .filter(|number| *number >= self.min_deferred_number)
            .chain(self.entries.values().map(|entry| entry.sequence_number))
            .min();
        self.inversions.retain(|_, it| Some(it.arrival_number) > first_number);
        let lengths = self.inversions.values().map(|it| it.range.end - it.range.start);
        self.max_inversion_bytes = lengths.max().unwrap_or(0);
    }

    fn remove_entry(&mut self, key: (ConnectionId, u64)) {
        if let Some(removal) = self.entries.remove(&key).and_then(|entry| entry.removal) {
            removal.cancel();
        }
    }
}

impl BacklogState {
    fn defer_arrival(&mut self, arrival: Arrival) {
        if self.deferred_arrivals.back().is_none_or(|last| last.end_offset < arrival.end_offset) {
            self.deferred_arrivals.push_back(arrival);
        }
    }
}

impl Entry {
    /// The ranges of unread requests are unknown, so the entry covers all bytes.
    fn from_backlog(sequence_number: u64) -> Self {
        Self { sequence_number, arrival_number: sequence_number, range: 0..u64::MAX, removal: None }
    }
}

impl WriteOrder {
    pub(crate) fn register_connection(&self) -> ConnectionId {
        ConnectionId(self.0.lock().increment_counter())
    }

    /// Returns when the last write of another connection than `connection` has arrived.
    pub(crate) fn find_rival_time(&self, connection: ConnectionId) -> Option<Instant> {
        let mut writers = self.0.lock().last_writers.into_iter().flatten();
        writers.find(|(writer, _)| *writer != connection).map(|(_, time)| time)
    }

    /// Reserves all bytes for the requests that `connection` has no room to read yet.
    pub(crate) fn reserve_backlog(
        &self,
        connection: ConnectionId,
        receive_queue: Arc<ReceiveQueue>,
    ) -> Backlog<'_> {
        let mut state = self.0.lock();
        // The existing backlogs precede the new one.
        state.record_arrivals();
        state.backlogs.insert(
            connection,
            BacklogState {
                receive_queue,
                arrivals: VecDeque::new(),
                precedence_number: None,
                is_suspended: false,
                deferred_arrivals: VecDeque::new(),
            },
        );
        state.record_arrivals();
        Backlog { order: self, connection, read_bytes: 0 }
    }

    pub(crate) fn count_backlogs(&self) -> usize {
        self.0.lock().backlogs.values().filter(|backlog| !backlog.is_suspended).count()
    }

    /// Like [`State::record_arrivals`].
    pub(crate) fn record_arrivals(&self) {
        self.0.lock().record_arrivals();
    }

    /// Reserves `range` for the write whose header ends at the stream offset `end_offset`.
    pub(crate) fn reserve_range(
        &self,
        connection: ConnectionId,
        range: Range<u64>,
        end_offset: u64,
    ) -> Reservation<'_> {
        let mut state = self.0.lock();
        let arrival_number = state.backlogs.get(&connection).and_then(|backlog| {
            let arrival =
                backlog.arrivals.iter().find(|arrival| arrival.end_offset >= end_offset)?;
            Some(arrival.sequence_number)
        });
        if arrival_number.is_none() {
            state.record_arrivals();
        }
        let key = (connection, state.increment_counter());
        if state.last_writers[0].is_some_and(|(last, _)| last != connection) {
            state.last_writers.swap(0, 1);
        }
        state.newest_writer = state.newest_writer.max(Some(connection));
        let read_time = Instant::now();
        state.last_writers[0] = Some((connection, read_time));
        let arrival_number = arrival_number.unwrap_or(key.1);
        let precedence_number = state.backlogs.get(&connection).and_then(|it| it.precedence_number);
        let sequence_number = arrival_number.min(precedence_number.unwrap_or(u64::MAX));
        let backlog = state.backlogs.get(&connection);
        let arrival_number = (backlog.iter().flat_map(|backlog| &backlog.deferred_arrivals))
            .find(|arrival| arrival.end_offset >= end_offset)
            .map_or(arrival_number, |arrival| arrival.sequence_number);
        state.deferred_count += usize::from(sequence_number > arrival_number);
        let write = RecentWrite { connection, range: range.clone(), sequence_number, read_time };
        let overlap_time = state.recent_writes.add_write(write);
        state.entries.insert(key, Entry { sequence_number, arrival_number, range, removal: None });
        Reservation { order: self, key, sequence_number, arrival_number, read_time, overlap_time }
    }
}

impl Backlog<'_> {
    pub(crate) fn set_suspended(&self, is_suspended: bool) {
        let mut state = self.order.0.lock();
        let backlog = state.backlogs.get_mut(&self.connection);
        let Some(backlog) = backlog.filter(|it| it.is_suspended != is_suspended) else { return };
        (backlog.is_suspended, backlog.precedence_number) = (is_suspended, None);
        for arrival in std::mem::take(&mut backlog.arrivals) {
            backlog.defer_arrival(arrival);
        }
        state.remove_entry((self.connection, BACKLOG_INDEX));
        state.record_arrivals();
    }

    /// Removes the request that ends at the stream offset `end_offset`, after its range is reserved.
    pub(crate) fn release_request(&mut self, end_offset: u64, payload_bytes: usize) {
        let mut state = self.order.0.lock();
        let Some(backlog) = state.backlogs.get_mut(&self.connection) else { return };
        while backlog.deferred_arrivals.pop_front_if(|it| it.end_offset <= end_offset).is_some() {}
        while backlog.arrivals.pop_front_if(|arrival| arrival.end_offset <= end_offset).is_some() {}
        let arrival_number = backlog.arrivals.front().map(|arrival| arrival.sequence_number);
        if backlog.precedence_number.is_some_and(|it| it <= arrival_number.unwrap_or(u64::MAX)) {
            self.read_bytes += payload_bytes.max(MIN_BACKLOG_REQUEST_BYTES);
            if self.read_bytes > MAX_BACKLOG_BYTES {
                (backlog.precedence_number, self.read_bytes) = (None, 0);
            }
        }
        let next_number = arrival_number.into_iter().chain(backlog.precedence_number).min();
        let key = (self.connection, BACKLOG_INDEX);
        if state.entries.get(&key).map(|entry| entry.sequence_number) != next_number {
            state.remove_entry(key);
            state.entries.extend(next_number.map(|number| (key, Entry::from_backlog(number))));
        }
    }
}

impl Drop for Backlog<'_> {
    fn drop(&mut self) {
        let mut state = self.order.0.lock();
        state.backlogs.remove(&self.connection);
        state.remove_entry((self.connection, BACKLOG_INDEX));
    }
}

impl Reservation<'_> {
    /// Waits until no other connection has an earlier reservation that overlaps this one.
    pub(crate) async fn wait_for_predecessors(&self) {
        while let Some(removal) = self.find_predecessor() {
            removal.cancelled().await;
        }
    }

    /// Returns whether a connection that was accepted later has sent a write.
    pub(crate) fn has_newer_writer(&self) -> bool {
        self.order.0.lock().newest_writer > Some(self.key.0)
    }

    /// Records that the write is applied.
    pub(crate) fn record_success(self) {
        let Self { key, sequence_number, arrival_number, read_time, .. } = self;
        let state = &mut *self.order.0.lock();
        if sequence_number == arrival_number
            && state.deferred_count == 0
            && state.backlogs.values().all(|backlog| backlog.deferred_arrivals.is_empty())
        {
            return;
        }
        state.max_inversion_number = state.max_inversion_number.max(arrival_number);
        let (connection, range) = (key.0, state.entries[&key].range.clone());
        state.max_inversion_bytes = state.max_inversion_bytes.max(range.end - range.start);
        let inversion = Inversion { connection, range, sequence_number, arrival_number, read_time };
        state.inversions.insert((inversion.range.start, key.1), inversion);
        state.inversion_count += 1;
        if state.inversion_count.is_multiple_of(INVERSION_SWEEP_INTERVAL) {
            state.sweep_inversions();
        }
    }

    /// Looks for overlapping writes of other connections that arrived after this one and are applied.
    pub(crate) fn find_passing(&self) -> Option<Passing> {
        let state = self.order.0.lock();
        if self.is_deferred() && self.arrival_number < state.min_deferred_number {
            // The ranges of the writes that have passed this one are forgotten.
            return Some(Passing::Overlapped { read_time: self.read_time });
        }
        if state.max_inversion_number <= self.arrival_number {
            return None;
        }
        let Range { start, end } = state.entries[&self.key].range;
        let keys = (start.saturating_sub(state.max_inversion_bytes), 0)..(end, 0);
        let is_inverted = |other: &&Inversion| {
            other.connection != self.key.0
                && other.range.start.max(start) < other.range.end.min(end)
                && other.sequence_number < self.sequence_number
                && other.arrival_number > self.arrival_number
        };
        let mut read_time = None;
        for other in state.inversions.range(keys).map(|(_, other)| other).filter(is_inverted) {
            // A write with precedence may have been sent before this one.
            let is_newer = other.sequence_number > self.arrival_number;
            if is_newer && other.range.start <= start && end <= other.range.end {
                return Some(Passing::Overwritten);
            }
            read_time = read_time.max(Some(other.read_time));
        }
        Some(Passing::Overlapped { read_time: read_time? })
    }

    fn is_deferred(&self) -> bool {
        self.sequence_number > self.arrival_number
    }

    fn find_predecessor(&self) -> Option<CancellationToken> {
        let entries = &mut self.order.0.lock().entries;
        let (connection, range) = (self.key.0, &entries[&self.key].range);
        let (lower, higher) = (..(connection, 0), (connection, u64::MAX)..);
        let (&key, _) = entries.range(lower).chain(entries.range(higher)).rfind(|(_, other)| {
            other.sequence_number < self.sequence_number
                && other.range.start < range.end
                && range.start < other.range.end
        })?;
        Some(entries.get_mut(&key)?.removal.get_or_insert_default().clone())
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let mut state = self.order.0.lock();
        state.deferred_count -= usize::from(self.is_deferred());
        state.remove_entry(self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ReceiveStatus;

    fn suspend_backlog(order: &WriteOrder, connection: ConnectionId) -> Backlog<'_> {
        let status = ReceiveStatus { unread_bytes: 100, is_flow_controlled: false };
        let queue = Arc::new(ReceiveQueue::new(Box::new(move || Some(status))));
        let backlog = order.reserve_backlog(connection, queue);
        backlog.set_suspended(true);
        backlog
    }

    #[test]
    fn suspended_backlog_expires_before_its_inversions_exceed_their_limit() {
        let order = WriteOrder::default();
        let (stalled, busy) = (order.register_connection(), order.register_connection());
        let _backlog = suspend_backlog(&order, stalled);
        assert_eq!(order.reserve_range(stalled, 0..1, 50).find_passing(), None);
        for offset in 0..MAX_INVERSION_COUNT as u64 + INVERSION_SWEEP_INTERVAL {
            order.reserve_range(busy, offset..offset + 1, offset).record_success();
        }
        assert_eq!(order.0.lock().inversions.len(), 0);
        let passing = order.reserve_range(stalled, 0..1, 100).find_passing();
        assert!(matches!(passing, Some(Passing::Overlapped { .. })), "{passing:?}");
    }

    #[test]
    fn no_inversion_is_recorded_after_the_last_deferred_write() {
        let order = WriteOrder::default();
        let (stalled, busy) = (order.register_connection(), order.register_connection());
        let backlog = suspend_backlog(&order, stalled);
        let reservation = order.reserve_range(stalled, 0..1, 50);
        assert!(reservation.is_deferred());
        drop((backlog, reservation));
        order.reserve_range(busy, 0..1, 0).record_success();
        assert_eq!(order.0.lock().inversion_count, 0);
    }
}
