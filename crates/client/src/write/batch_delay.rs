//! Decides when a batch waits for the next edits of the callers that were just acknowledged.
//!
//! Callers that keep a fixed number of edits in flight otherwise settle into two groups, each of which
//! waits for the other's round before its own. Independent callers send nothing in return, so each failed
//! wait makes the next one rarer. See journal/one-busy-file.md.

use std::time::Duration;

/// A smaller batch is followed by no wait.
const MIN_EDIT_COUNT: usize = 4;
/// The batches without a wait when a queue becomes busy, so that a short burst has none.
const INITIAL_SKIP_COUNT: u32 = 4;
const MAX_SKIP_COUNT: u32 = 256;
const MAX_TIMEOUT: Duration = Duration::from_millis(4);

pub(super) struct BatchDelay {
    remaining_skip_count: u32,
    /// The batches to skip after the next failed wait.
    next_skip_count: u32,
}

impl BatchDelay {
    pub(super) fn new() -> Self {
        Self { remaining_skip_count: INITIAL_SKIP_COUNT, next_skip_count: 1 }
    }

    /// Returns how long to wait for `edit_count` new edits, after a batch of as many took `duration`.
    pub(super) fn choose_timeout(
        &mut self,
        edit_count: usize,
        duration: Duration,
    ) -> Option<Duration> {
        if edit_count < MIN_EDIT_COUNT {
            return None;
        }
        let is_skipped = self.remaining_skip_count > 0;
        self.remaining_skip_count -= u32::from(is_skipped);
        (!is_skipped).then_some(MAX_TIMEOUT.min(duration / 2))
    }

    /// Records that `arrived_count` edits arrived during a wait for `edit_count`.
    pub(super) fn record_wait(&mut self, edit_count: usize, arrived_count: usize) {
        if 4 * arrived_count > 3 * edit_count {
            self.next_skip_count = self.next_skip_count.div_ceil(2);
        } else {
            self.remaining_skip_count = self.next_skip_count;
            self.next_skip_count = MAX_SKIP_COUNT.min(4 * self.next_skip_count);
        }
    }
}
