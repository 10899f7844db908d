//! Counts the time that a call has waited for the kernel's lock of its inode toward its busy timeout.
//!
//! Linux sends an append, an extending write or a truncation only once the previous one has returned,
//! and does not say when it was called. So while one waits, the mount joins the queue of that lock at
//! intervals. A call that gets the lock before such a *marker* has arrived before it.

use std::collections::BTreeMap;
use std::sync::Arc;

use fuser::{FileHandle, INodeNo};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::write_back::WriteBack;
use crate::interrupt::run_with_arrival_time;
use crate::kernel::ThreadId;

/// The markers in one busy timeout, and the most that one call adds.
const MARKER_COUNT: u32 = 5;
/// The most markers of one mount, each of which takes threads. Past that, a call's busy timeout starts
/// only when it has the lock.
const MAX_MOUNT_MARKER_COUNT: usize = 128;

/// A request whose call holds the lock of inode `number`.
pub(crate) struct InodeCall {
    pub(crate) number: INodeNo,
    pub(crate) caller: ThreadId,
    pub(crate) handle: Option<FileHandle>,
    /// Whether it keeps all other such calls waiting.
    pub(crate) is_exclusive: bool,
}

struct InodeQueue {
    marker_times: Vec<Instant>,
    /// The last holder of the lock. It is running when it unlocks, so its next call can pass the queue.
    last_holder: (ThreadId, Option<FileHandle>),
}

/// The inodes that have a marker.
#[derive(Clone, Default)]
pub(crate) struct InodeQueues(Arc<Mutex<BTreeMap<INodeNo, InodeQueue>>>);

impl InodeQueues {
    /// Records that `call` has the lock. Returns a time at which it was already waiting, if one is known.
    fn record_holder(&self, call: &InodeCall) -> Option<Instant> {
        let (queues, holder) = (&mut *self.0.lock(), (call.caller, call.handle));
        let queue = queues.get_mut(&call.number)?;
        let is_other = std::mem::replace(&mut queue.last_holder, holder) != holder;
        queue.marker_times.first().copied().filter(|_| is_other)
    }

    /// Returns `false` if the mount has [`MAX_MOUNT_MARKER_COUNT`] markers.
    fn add_marker(&self, call: &InodeCall, time: Instant) -> bool {
        let queues = &mut *self.0.lock();
        if queues.values().map(|it| it.marker_times.len()).sum::<usize>() >= MAX_MOUNT_MARKER_COUNT
        {
            return false;
        }
        let queue =
            InodeQueue { marker_times: Vec::new(), last_holder: (call.caller, call.handle) };
        queues.entry(call.number).or_insert(queue).marker_times.push(time);
        true
    }

    fn remove_marker(&self, number: INodeNo, time: Instant) {
        let queues = &mut *self.0.lock();
        queues.entry(number).and_modify(|queue| queue.marker_times.retain(|other| *other != time));
        queues.retain(|_, queue| !queue.marker_times.is_empty());
    }
}

impl WriteBack {
    /// Runs `request`, which serves `call`.
    pub(crate) async fn run_inode_call<F: Future>(&self, call: InodeCall, request: F) -> F::Output {
        let arrival_time = self.inode_queues.record_holder(&call);
        let add_markers = async {
            for _ in (0..MARKER_COUNT).filter(|_| call.is_exclusive) {
                sleep(self.directories.get_options().busy_timeout / MARKER_COUNT).await;
                let (queues, number, time) =
                    (self.inode_queues.clone(), call.number, Instant::now());
                if !queues.add_marker(&call, time) {
                    continue;
                }
                let lock = self.kernel.lock_inode(number);
                tokio::spawn(async move {
                    let _guard = lock.await;
                    queues.remove_marker(number, time);
                });
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            output = run_with_arrival_time(arrival_time, request) => output,
            output = add_markers => output,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn markers_of_all_inodes_share_one_limit() {
        let (queues, time) = (InodeQueues::default(), Instant::now());
        let add_marker = |number| {
            let (number, caller) = (INodeNo(number), ThreadId(1));
            queues.add_marker(&InodeCall { number, caller, handle: None, is_exclusive: true }, time)
        };
        assert_eq!(
            (0..18_000).filter(|number| add_marker(*number)).count(),
            MAX_MOUNT_MARKER_COUNT
        );
        queues.remove_marker(INodeNo(0), time);
        assert!(add_marker(0));
    }
}
