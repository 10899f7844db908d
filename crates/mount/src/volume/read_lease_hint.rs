//! Tells the user once that read leases would spare many round trips.

use std::sync::atomic::{AtomicU64, Ordering};

const MAX_SMALL_READ_BYTES: usize = 128 << 10;
const HINT_READ_COUNT: u64 = 500;

#[derive(Default)]
pub(crate) struct ReadLeaseHint {
    small_read_count: AtomicU64,
}

impl ReadLeaseHint {
    /// Counts a read that has waited for a freshness round, and returned `byte_count` bytes.
    pub(crate) fn record_read(&self, byte_count: usize) {
        if byte_count <= MAX_SMALL_READ_BYTES
            && self.small_read_count.fetch_add(1, Ordering::Relaxed) + 1 == HINT_READ_COUNT
        {
            tracing::info!(
                "{HINT_READ_COUNT} small reads have each waited for the servers; mount with \
                 --read-leases to avoid that, unless this is a virtual machine that may be paused"
            );
        }
    }
}
