//! Orders the overlapping operations on a file, for interfaces that report no versions.
//!
//! While an operation holds its range, no other write to that range is in flight. So the order in
//! which writes end determines the content, and every read has exactly one correct result.

use std::ops::Range;

use parking_lot::Mutex;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::workload::OperationKind;

struct LockRequest {
    kind: OperationKind,
    range: Range<u64>,
    released: CancellationToken,
}

/// A readers-writer lock on byte ranges, granted in the order of the requests.
#[derive(Default)]
pub(crate) struct RangeLock(Mutex<Vec<LockRequest>>);

impl RangeLock {
    /// Waits for the earlier requests that overlap `range`, unless both are reads.
    pub(crate) async fn lock_range(&self, kind: OperationKind, range: Range<u64>) -> DropGuard {
        let released = CancellationToken::new();
        let guard = released.clone().drop_guard();
        let predecessors: Vec<_> = {
            let mut requests = self.0.lock();
            requests.retain(|request| !request.released.is_cancelled());
            let conflicts = requests.iter().filter(|other| {
                (other.range.start < range.end && range.start < other.range.end)
                    && [kind, other.kind].contains(&OperationKind::Write)
            });
            let predecessors = conflicts.map(|other| other.released.clone()).collect();
            requests.push(LockRequest { kind, range, released });
            predecessors
        };
        for predecessor in predecessors {
            predecessor.cancelled().await;
        }
        guard
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::OperationKind::{Read, Write};
    use super::*;

    #[test]
    fn only_conflicting_requests_wait_and_they_keep_their_order() {
        let lock = RangeLock::default();
        let readers =
            [0..8, 4..12].map(|range| lock.lock_range(Read, range).now_or_never().unwrap());
        assert!(lock.lock_range(Write, 12..16).now_or_never().is_some());
        let mut write = Box::pin(lock.lock_range(Write, 7..9));
        let mut later_read = Box::pin(lock.lock_range(Read, 8..9));
        assert!(write.as_mut().now_or_never().is_none());
        assert!(later_read.as_mut().now_or_never().is_none());
        drop(readers);
        assert!(later_read.as_mut().now_or_never().is_none());
        assert!(write.now_or_never().is_some());
        assert!(later_read.now_or_never().is_some());
    }
}
