//! Entries that join a batch only after a direct write. The entries of other files overtake them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tokio::sync::Notify;
use truckee_format::FileId;

use super::batch::PendingEntry;
use super::{Log, LogPosition};
use crate::share::DirectWrite;

/// The direct writes of one entry.
#[derive(Clone)]
pub(crate) struct EntryWrites {
    file_id: FileId,
    position: LogPosition,
    pub writes: Vec<Arc<DirectWrite>>,
}

#[derive(Default)]
pub(super) struct DeferredEntries {
    /// The entries of each file, from the first whose direct writes have not finished.
    queues: BTreeMap<FileId, VecDeque<PendingEntry>>,
    unstarted_writes: VecDeque<EntryWrites>,
    /// The entries whose direct writes have not finished.
    unwritten_positions: BTreeSet<LogPosition>,
    /// The entries that are or were in `queues` and are not durable, each with the signal that it is.
    pub volatile_positions: BTreeMap<LogPosition, Arc<Notify>>,
}

impl DeferredEntries {
    /// Takes `entry` if it must wait for a direct write. Returns it otherwise.
    pub fn defer_entry(&mut self, entry: PendingEntry) -> Option<PendingEntry> {
        let (file_id, position) = (entry.file_id, entry.position);
        let writes: Vec<_> = entry.logged.entry.list_direct_writes().cloned().collect();
        if !writes.is_empty() {
            self.unwritten_positions.insert(position);
            self.unstarted_writes.push_back(EntryWrites { file_id, position, writes });
        } else if !self.queues.contains_key(&file_id) {
            return Some(entry);
        }
        self.volatile_positions.insert(position, Arc::default());
        self.queues.entry(file_id).or_default().push_back(entry);
        None
    }

    /// Returns whether a direct write of an entry up to `position` has not finished.
    pub fn has_unwritten_entry(&self, position: LogPosition) -> bool {
        self.unwritten_positions.first().is_some_and(|first| *first <= position)
    }

    /// Records that `writes` have finished. Returns the entries that no longer wait, in order.
    fn release_entries(&mut self, writes: &EntryWrites) -> Vec<PendingEntry> {
        self.unwritten_positions.remove(&writes.position);
        let mut queue = self.queues.remove(&writes.file_id).expect("the entry is deferred");
        let is_written =
            |entry: &&PendingEntry| !self.unwritten_positions.contains(&entry.position);
        let released = queue.drain(..queue.iter().take_while(is_written).count()).collect();
        if !queue.is_empty() {
            self.queues.insert(writes.file_id, queue);
        }
        released
    }
}

impl Log {
    /// Returns the oldest direct writes: those of one entry, or up to `max_bytes`. Attempt them, and
    /// pass them to [`Log::finish_direct_writes`].
    pub fn take_direct_writes(&self, max_bytes: usize) -> Vec<EntryWrites> {
        let (unstarted, mut byte_count) = (&mut self.state.lock().deferred.unstarted_writes, 0);
        let fits = |entry: &&EntryWrites| {
            let is_first = byte_count == 0;
            byte_count += entry.writes.iter().map(|write| write.get_length()).sum::<usize>();
            is_first || byte_count <= max_bytes
        };
        unstarted.drain(..unstarted.iter().take_while(fits).count()).collect()
    }

    /// Commits the entries that have waited for `finished`.
    pub fn finish_direct_writes(&self, finished: &[EntryWrites]) {
        let mut state = self.state.lock();
        for writes in finished {
            for entry in state.deferred.release_entries(writes) {
                state.push_pending(entry.measure_bytes(), entry);
                state.requested_position = state.next_position.get_previous();
            }
        }
        let may_be_stalled = !state.can_write_batch();
        drop(state);
        self.work_added.notify_one();
        if may_be_stalled {
            self.durability_changed.notify_waiters();
        }
    }
}
