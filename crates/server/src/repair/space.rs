//! Lets a share catch up without room for two versions, and stops it from repeating a copy that does
//! not fit.

use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{Hash, Root, SegmentRange};
use truckee_store::Share;

/// How long a copy that did not fit is not repeated, unless there is a reason to expect success.
const RETRY_INTERVAL: Duration = Duration::from_secs(3600);

/// The groups of the applied version whose successors are in the staging.
#[derive(Default)]
pub(super) struct SupersededRanges(Vec<SegmentRange>);

impl SupersededRanges {
    pub(super) fn add_range(&mut self, share: &Share, range: SegmentRange) {
        let group_length = share.get_group_length();
        let start = range.start - range.start % group_length;
        let end = range.end.next_multiple_of(group_length);
        match self.0.last_mut() {
            Some(last) if (last.start..=last.end).contains(&start) => last.end = last.end.max(end),
            _ => self.0.push(SegmentRange::new(start, end)),
        }
    }

    pub(super) fn take_ranges(&mut self) -> Vec<SegmentRange> {
        std::mem::take(&mut self.0)
    }
}

/// A copy that ran out of space.
#[derive(Clone, Copy)]
pub(crate) struct SpaceShortage {
    pub(super) time: Instant,
    /// The record bytes that the copy wrote in vain.
    pub(super) staged_bytes: u64,
    /// The server's free bytes when it began.
    pub(super) free_bytes: u64,
    /// The size of the version that it copied.
    pub(super) file_bytes: u64,
    /// The digest of that version's retained list. Another list may free space.
    pub(super) retained_digest: Hash,
    /// When the applied version expires, if the copy had to keep it.
    pub(super) expiry_unix_ms: Option<u64>,
}

impl SpaceShortage {
    /// Returns whether a copy of `root` would probably fail with `free_bytes` too.
    pub(super) fn is_persisting(&self, free_bytes: u64, root: &Root, unix_ms: u64) -> bool {
        self.time.elapsed() < RETRY_INTERVAL
            && root.size >= self.file_bytes
            && root.retained_digest == self.retained_digest
            && self.expiry_unix_ms.is_none_or(|expiry| unix_ms < expiry)
            && free_bytes < 2 * self.staged_bytes
            && free_bytes <= self.free_bytes + self.free_bytes / 16
    }
}
