//! Applies overlapping writes of different connections in the order of their arrival.
//!
//! A client that loses a connection continues on another one, and cannot learn when the first
//! one's writes end. Retries reorder writes, so an old one could otherwise overwrite a newer one
//! that is already answered. Within one connection, the client orders writes by their replies.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ConnectionId(u64);

/// The unfinished writes of one export.
#[derive(Default)]
pub(crate) struct WriteOrder(Mutex<State>);

#[derive(Default)]
struct State {
    /// The second part of a key is unique.
    entries: BTreeMap<(ConnectionId, u64), Entry>,
    counter: u64,
    /// The last two connections that have reserved a range, and when. The later one is first.
    last_writers: [Option<(ConnectionId, Instant)>; 2],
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
    pub(crate) fn reserve_backlog(&self, connection: ConnectionId) -> Reservation<'_> {
        self.reserve_range(connection, 0..u64::MAX, None)
    }

    /// Reserves `range` for one write. A write from a `backlog` has that backlog's sequence number.
    pub(crate) fn reserve_range(
        &self,
        connection: ConnectionId,
        range: Range<u64>,
        backlog: Option<&Reservation>,
    ) -> Reservation<'_> {
        let mut state = self.0.lock();
        let key = (connection, state.increment_counter());
        if state.last_writers[0].is_some_and(|(last, _)| last != connection) {
            state.last_writers.swap(0, 1);
        }
        state.last_writers[0] = Some((connection, Instant::now()));
        let sequence_number = backlog.map_or(key.1, |backlog| backlog.sequence_number);
        state.entries.insert(key, Entry { sequence_number, range, removal: None });
        Reservation { order: self, key, sequence_number }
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
        let entry = self.order.0.lock().entries.remove(&self.key);
        if let Some(removal) = entry.and_then(|entry| entry.removal) {
            removal.cancel();
        }
    }
}
