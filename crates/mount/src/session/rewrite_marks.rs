//! Marks the lease of a file whose unfinished rewrite precedes the unlock of another file.
//!
//! A complete and a half-written rewrite send the same requests, so the unlock can commit neither. The
//! next holder waits for the mark to end instead of reading the old contents.

use std::sync::Arc;

use truckee_client::LockedRanges;

use super::Session;
use super::batch::BatchKind;
use super::state::State;
use crate::errno::Result;

#[derive(Default)]
pub(super) struct RewriteMarks {
    pub(super) ranges: LockedRanges,
    /// Those of `ranges` that a quorum has.
    published_ranges: LockedRanges,
}

impl State {
    /// Returns whether the file has a rewrite that only a mark can announce. A file with a lock has its own unlock.
    fn needs_rewrite_marks(&self) -> bool {
        self.has_rewrite()
            && (self.base.size > 0 || self.get_size() > 0)
            && !self.has_locks()
            && self.file.supports_rewrite_marks()
    }

    /// Removes the marks once the rewrite is committed or dropped. A renewal or the release publishes that.
    pub(super) fn remove_rewrite_marks(&mut self) {
        if self.rewrite_marks.ranges.count_ranges() > 0
            && self.queue.batches.iter().all(|batch| batch.kind != BatchKind::Replacement)
        {
            self.rewrite_marks = RewriteMarks::default();
            self.update_locked_ranges(None);
        }
    }
}

impl Session {
    /// Precedes the end of the locks that `marks` stand for. Returns once a quorum has those for any rewrite.
    pub(super) async fn publish_rewrite_marks(
        self: &Arc<Self>,
        marks: &LockedRanges,
    ) -> Result<()> {
        let (lease, ranges) = {
            let state = &mut *self.state.lock();
            let is_needed = state.needs_rewrite_marks()
                && !state.rewrite_marks.published_ranges.contains_ranges(marks);
            let Some(lease) = state.exclusive_lease.clone().filter(|_| is_needed) else {
                return Ok(());
            };
            let ranges = &mut state.rewrite_marks.ranges;
            *ranges = ranges.list_ranges().chain(marks.list_ranges()).collect();
            state.update_locked_ranges(None);
            (lease, state.rewrite_marks.ranges.clone())
        };
        if !Box::pin(lease.verify_with_renewal()).await? {
            return Ok(self.verify_leases().await?);
        }
        let marks = &mut self.state.lock().rewrite_marks;
        if marks.ranges == ranges {
            marks.published_ranges = ranges;
        }
        Ok(())
    }
}
