//! The files that wait for a repair, the most endangered first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{Entropy, FileId};

use crate::file::{FileKind, FileState};

/// The least urgent files beyond this many are dropped. A later scan finds them again.
const MAX_QUEUED_FILES: usize = 16384;
/// The longest pause between two moves, so that a small backlog ends long before the window does.
const MAX_MOVE_INTERVAL: Duration = Duration::from_millis(500);
/// The longest time for which earlier moves delay the next file.
const MAX_PACING_DELAY: Duration = Duration::from_secs(5);

/// A lower value is more urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// One more failure stops the file's writes. It waits for neither pacing nor other moves.
    Critical {
        /// How many more shares the file can lose.
        spare_count: i32,
    },
    Required {
        /// How many more shares the file can lose.
        spare_count: i32,
    },
    /// A healthy file whose move would even out the servers' fill.
    Optional,
}

/// The flag puts a deleted file after the equally urgent live ones. Other ties are broken at random,
/// so that files which keep failing cannot starve the others.
type QueueKey = (Urgency, bool, u128);

#[derive(Default)]
pub(crate) struct RepairQueue {
    files: BTreeMap<QueueKey, FileState>,
    keys: BTreeMap<FileId, QueueKey>,
    active_files: BTreeSet<FileId>,
    /// The most queued and active files since the queue was last empty. It is `u32::MAX` if any
    /// were dropped.
    peak_file_count: u32,
    /// No file starts before this time.
    pub(crate) next_move_time: Option<Instant>,
}

impl RepairQueue {
    pub(crate) fn count_queued_files(&self) -> usize {
        self.files.len()
    }

    pub(crate) fn count_active_files(&self) -> usize {
        self.active_files.len()
    }

    pub(crate) fn has_critical_file(&self) -> bool {
        self.files
            .keys()
            .next()
            .is_some_and(|(urgency, ..)| matches!(urgency, Urgency::Critical { .. }))
    }

    /// Adds `file` or updates its entry, unless it is being repaired.
    pub(crate) fn push_file(&mut self, urgency: Urgency, file: FileState, entropy: &Entropy) {
        let file_id = file.placement.file_id;
        let key = (urgency, file.kind == FileKind::Deleted, entropy.generate_u128());
        let is_queued = self.keys.contains_key(&file_id);
        if self.active_files.contains(&file_id) || (is_queued && urgency == Urgency::Optional) {
            return;
        }
        if let Some(old_key) = self.keys.insert(file_id, key) {
            self.files.remove(&old_key);
        }
        if self.files.is_empty() && !is_queued {
            self.peak_file_count = 0;
        }
        self.files.insert(key, file);
        let file_count = (self.files.len() + self.active_files.len()) as u32;
        self.peak_file_count = self.peak_file_count.max(file_count);
        if self.files.len() > MAX_QUEUED_FILES
            && let Some((_, dropped)) = self.files.pop_last()
        {
            self.keys.remove(&dropped.placement.file_id);
            self.peak_file_count = u32::MAX;
        }
    }

    /// Delays the next file by one move's part of `repair_window`. A file that turns out to need no
    /// move delays none.
    pub(crate) fn record_move_start(&mut self, repair_window: Duration) {
        let interval = MAX_MOVE_INTERVAL.min(repair_window / self.peak_file_count.max(1));
        let now = Instant::now();
        let next_time = self.next_move_time.map_or(now, |time| time.max(now)) + interval;
        self.next_move_time = Some(next_time.min(now + MAX_PACING_DELAY));
    }

    /// Removes the most urgent file, which is active until [`RepairQueue::finish_file`].
    pub(crate) fn start_next_file(
        &mut self,
        allows_optional: bool,
    ) -> Option<(Urgency, FileState)> {
        let entry = self.files.first_entry()?;
        let urgency = entry.key().0;
        if urgency == Urgency::Optional && !allows_optional {
            return None;
        }
        let file = entry.remove();
        self.keys.remove(&file.placement.file_id);
        self.active_files.insert(file.placement.file_id);
        Some((urgency, file))
    }

    pub(crate) fn finish_file(&mut self, file_id: &FileId) {
        self.active_files.remove(file_id);
    }
}
