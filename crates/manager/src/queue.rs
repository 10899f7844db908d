//! The files that wait for a repair, the most endangered first.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{Entropy, FileId};

use crate::file::{FileState, LARGE_SHARE_BYTES};

/// The least urgent files beyond this many are dropped. A later scan finds them again.
const MAX_QUEUED_FILES: usize = 16384;
/// The longest pause between two moves, so that a small backlog ends long before the window does.
const MAX_MOVE_INTERVAL: Duration = Duration::from_millis(500);
/// The longest time for which earlier moves delay the next file.
const MAX_PACING_DELAY: Duration = Duration::from_secs(5);
/// From this many required repairs on, throughput matters more than smoothness.
const LONG_BACKLOG_FILES: usize = 256;
/// In a long backlog, the move of a tiny share takes this part of a slot.
const MIN_SLOT_BYTES: u64 = LARGE_SHARE_BYTES / 16;
/// The longest time for which the start of a partial repair delays the less urgent files.
const MAX_PARTIAL_REPAIR_DELAY: Duration = Duration::from_secs(60);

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

struct ActiveFile {
    /// The part of a slot that it takes, out of `LARGE_SHARE_BYTES`.
    slot_bytes: u64,
    is_partial: bool,
}

impl FileState {
    /// Returns whether the file first gets only the shares that let its edits skip one slow member.
    pub(crate) fn needs_partial_repair(&self) -> bool {
        let voter_count = self.select_voters().count_shares();
        self.has_large_shares()
            && voter_count > self.placement.quorums.write.into()
            && (1..self.conditions.len() - voter_count).contains(&self.count_missing_fast_voters())
    }
}

#[derive(Default)]
pub(crate) struct RepairQueue {
    files: BTreeMap<QueueKey, FileState>,
    keys: BTreeMap<FileId, QueueKey>,
    active_files: BTreeMap<FileId, ActiveFile>,
    active_slot_bytes: u64,
    partial_repair_count: usize,
    last_partial_start_time: Option<Instant>,
    /// The most queued and active files since the queue was last empty. It is `u32::MAX` if any
    /// were dropped.
    peak_file_count: u32,
    /// Whether a file has found no room since the last evacuation began.
    pub(crate) has_overflowed: bool,
    /// No file starts before this time.
    next_move_time: Option<Instant>,
}

impl RepairQueue {
    pub(crate) fn count_queued_files(&self) -> usize {
        self.files.len()
    }

    /// Returns whether the queue is full of files that can lose no more than `spare_count` shares.
    pub(crate) fn is_full_for(&self, spare_count: i32) -> bool {
        let last = self.files.keys().next_back().filter(|_| self.files.len() >= MAX_QUEUED_FILES);
        last.is_some_and(|(urgency, ..)| match urgency {
            Urgency::Critical { spare_count: last_count }
            | Urgency::Required { spare_count: last_count } => *last_count <= spare_count,
            Urgency::Optional => false,
        })
    }

    pub(crate) fn count_active_files(&self) -> usize {
        self.active_files.len()
    }

    pub(crate) fn has_long_backlog(&self) -> bool {
        self.files.len() >= LONG_BACKLOG_FILES
            && self.files.keys().next().is_some_and(|(urgency, ..)| *urgency != Urgency::Optional)
    }

    pub(crate) fn count_used_slots(&self) -> usize {
        (self.active_slot_bytes / LARGE_SHARE_BYTES) as usize
    }

    /// Returns the time before which the most urgent file does not start.
    pub(crate) fn get_next_start_time(&self) -> Option<Instant> {
        // Its copy would share targets and sources with those of the partial repairs.
        let must_yield = self.partial_repair_count > 0
            && (self.files.values().next()).is_some_and(|file| {
                file.has_large_shares() && file.count_missing_fast_voters() == 0
            });
        let start_time = self.last_partial_start_time.filter(|_| must_yield);
        let end_time = start_time.map(|time| time + MAX_PARTIAL_REPAIR_DELAY);
        self.next_move_time.max(end_time).filter(|_| !self.has_critical_file())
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
        let key = (urgency, !file.has_data(), entropy.generate_u128());
        let is_queued = self.keys.contains_key(&file_id);
        if self.active_files.contains_key(&file_id) || (is_queued && urgency == Urgency::Optional) {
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
            self.record_overflow();
        }
    }

    /// Records that the backlog exceeds the queue.
    pub(crate) fn record_overflow(&mut self) {
        (self.peak_file_count, self.has_overflowed) = (u32::MAX, true);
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
        let min_bytes = if self.has_long_backlog() { MIN_SLOT_BYTES } else { LARGE_SHARE_BYTES };
        let slot_bytes = file.stored_bytes.clamp(min_bytes, LARGE_SHARE_BYTES);
        let is_partial = file.needs_partial_repair();
        self.active_files.insert(file.placement.file_id, ActiveFile { slot_bytes, is_partial });
        self.active_slot_bytes += slot_bytes;
        if is_partial {
            self.partial_repair_count += 1;
            self.last_partial_start_time = Some(Instant::now());
        }
        Some((urgency, file))
    }

    pub(crate) fn finish_file(&mut self, file_id: &FileId) {
        let file = self.active_files.remove(file_id).expect("the file has been started");
        self.active_slot_bytes -= file.slot_bytes;
        self.partial_repair_count -= usize::from(file.is_partial);
    }
}
