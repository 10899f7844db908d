//! Applies overlapping writes of different connections in the order of their arrival.
//!
//! A client that loses a connection continues on another one, and cannot learn when the first
//! one's writes end. Retries reorder writes, so an old one could otherwise overwrite a newer one
//! that is already answered. Within one connection, the client orders writes by their replies.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::receive_queue::ReceiveQueue;

/// An arrival of unknown length loses its precedence after this much data, which is more than socket
/// buffers hold. Otherwise a client that is always at a limit would starve the other connections.
const MAX_BACKLOG_BYTES: usize = 64 << 20;
/// The least that one request counts towards [`MAX_BACKLOG_BYTES`].
const MIN_BACKLOG_REQUEST_BYTES: usize = 512;
/// The `end_offset` of an arrival of unknown length.
const UNKNOWN_OFFSET: u64 = u64::MAX;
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
    counter: u64,
    /// The last two connections that have reserved a range, and when. The later one is first.
    last_writers: [Option<(ConnectionId, Instant)>; 2],
}

struct BacklogState {
    receive_queue: Arc<ReceiveQueue>,
    /// Both fields ascend. The backlog's entry has the first sequence number.
    arrivals: VecDeque<Arrival>,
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
    /// The data that was read from an arrival of unknown length.
    read_bytes: usize,
}

struct Entry {
    sequence_number: u64,
    range: Range<u64>,
    /// The first waiter creates it, and the entry's removal cancels it.
    removal: Option<CancellationToken>,
}

/// Delays the later writes of other connections to a range, until it is dropped.
pub(crate) struct Reservation<'a> {
    order: &'a WriteOrder,
    key: (ConnectionId, u64),
    sequence_number: u64,
}

impl State {
    fn increment_counter(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    /// Assigns a sequence number to the bytes that each backlog has received since the last call.
    fn record_arrivals(&mut self) {
        for (&connection, BacklogState { receive_queue, arrivals }) in &mut self.backlogs {
            let last_offset = arrivals.back().map_or(0, |arrival| arrival.end_offset);
            if last_offset == UNKNOWN_OFFSET {
                continue;
            }
            let end_offset = receive_queue.count_received_bytes().unwrap_or(UNKNOWN_OFFSET);
            if end_offset > last_offset {
                self.counter += 1;
                let sequence_number = self.counter;
                arrivals.push_back(Arrival { end_offset, sequence_number });
                let entry = self.entries.entry((connection, BACKLOG_INDEX));
                entry.or_insert(Entry::from_backlog(sequence_number));
            }
        }
    }

    fn remove_entry(&mut self, key: (ConnectionId, u64)) {
        if let Some(removal) = self.entries.remove(&key).and_then(|entry| entry.removal) {
            removal.cancel();
        }
    }
}

impl Entry {
    /// The ranges of unread requests are unknown, so the entry covers all bytes.
    fn from_backlog(sequence_number: u64) -> Self {
        Self { sequence_number, range: 0..u64::MAX, removal: None }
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
        state
            .backlogs
            .insert(connection, BacklogState { receive_queue, arrivals: VecDeque::new() });
        state.record_arrivals();
        Backlog { order: self, connection, read_bytes: 0 }
    }

    pub(crate) fn count_backlogs(&self) -> usize {
        self.0.lock().backlogs.len()
    }

    /// Like [`State::record_arrivals`].
    pub(crate) fn record_arrivals(&self) {
        self.0.lock().record_arrivals();
    }

    /// Reserves `range` for the write that ends at the stream offset `end_offset`. A write from a
    /// backlog has the sequence number of its last byte's arrival.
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
        state.last_writers[0] = Some((connection, Instant::now()));
        let sequence_number = arrival_number.unwrap_or(key.1);
        state.entries.insert(key, Entry { sequence_number, range, removal: None });
        Reservation { order: self, key, sequence_number }
    }
}

impl Backlog<'_> {
    /// Removes the request that ends at the stream offset `end_offset`, after its range is reserved.
    pub(crate) fn release_request(&mut self, end_offset: u64, payload_bytes: usize) {
        let mut state = self.order.0.lock();
        let Some(BacklogState { arrivals, .. }) = state.backlogs.get_mut(&self.connection) else {
            return;
        };
        let Some(first) = arrivals.front_mut() else { return };
        if first.end_offset == UNKNOWN_OFFSET {
            self.read_bytes += payload_bytes.max(MIN_BACKLOG_REQUEST_BYTES);
            if self.read_bytes > MAX_BACKLOG_BYTES {
                (first.end_offset, self.read_bytes) = (end_offset, 0);
            }
        }
        if first.end_offset > end_offset {
            return;
        }
        while arrivals.pop_front_if(|arrival| arrival.end_offset <= end_offset).is_some() {}
        let key = (self.connection, BACKLOG_INDEX);
        let next = arrivals.front().map(|next| (key, Entry::from_backlog(next.sequence_number)));
        state.remove_entry(key);
        state.entries.extend(next);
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
        self.order.0.lock().remove_entry(self.key);
    }
}
