//! Limits the requests in flight, so that a foreground request finds a short device queue.
//!
//! Rented disks serve requests in order of arrival and ignore I/O priorities. A request therefore
//! waits for everything in flight, and only what has not been submitted can be overtaken.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::IoPriority;

/// A request takes one permit, and one more for each multiple of this length.
const PERMIT_BYTES: usize = 64 << 10;
const FOREGROUND_PERMIT_COUNT: usize = 64;
const BULK_PERMIT_COUNT: usize = 64;
const BACKGROUND_PERMIT_COUNT: usize = 16;
/// Other requests take this many times their permits while a foreground request is in flight.
const CONTENTION_FACTOR: usize = 4;

fn count_permits(length: usize) -> usize {
    1 + length / PERMIT_BYTES
}

/// Each priority has its own permits, so none starves.
#[derive(Debug)]
pub(super) struct Scheduler {
    foreground: Arc<Semaphore>,
    bulk: Arc<Semaphore>,
    background: Arc<Semaphore>,
    /// Each commit in flight holds a clone.
    commit_token: Arc<()>,
}

impl Scheduler {
    pub fn new() -> Self {
        Self {
            foreground: Arc::new(Semaphore::new(FOREGROUND_PERMIT_COUNT)),
            bulk: Arc::new(Semaphore::new(BULK_PERMIT_COUNT)),
            background: Arc::new(Semaphore::new(BACKGROUND_PERMIT_COUNT)),
            commit_token: Arc::default(),
        }
    }

    /// Counts a commit as a foreground request until the result is dropped. A commit never waits.
    pub fn admit_commit(&self) -> Arc<()> {
        self.commit_token.clone()
    }

    fn is_contended(&self) -> bool {
        self.foreground.available_permits() < FOREGROUND_PERMIT_COUNT
            || Arc::strong_count(&self.commit_token) > 1
    }

    /// Returns the semaphore of `priority`, its total count, and the current factor on a request's permits.
    fn select_class(&self, priority: IoPriority) -> (&Arc<Semaphore>, usize, usize) {
        let factor = if self.is_contended() { CONTENTION_FACTOR } else { 1 };
        match priority {
            IoPriority::Foreground => (&self.foreground, FOREGROUND_PERMIT_COUNT, 1),
            IoPriority::Bulk => (&self.bulk, BULK_PERMIT_COUNT, factor),
            IoPriority::Background => (&self.background, BACKGROUND_PERMIT_COUNT, factor),
        }
    }

    /// Waits until a request of `length` bytes may be submitted.
    pub async fn admit_request(&self, priority: IoPriority, length: usize) -> OwnedSemaphorePermit {
        self.acquire_permits(priority, count_permits(length)).await
    }

    /// Waits until a job may start writes of `lengths`, in steps of [`Self::count_concurrent_writes`].
    pub fn admit_writes<I: Iterator<Item = usize>>(
        &self,
        priority: IoPriority,
        lengths: I,
    ) -> impl Future<Output = OwnedSemaphorePermit> {
        self.acquire_permits(priority, lengths.map(count_permits).sum())
    }

    /// Returns how many of the next writes, which have `lengths`, a job may submit at once. That is at
    /// most half of the permits, because a foreground request may arrive at any moment.
    pub fn count_concurrent_writes(
        &self,
        priority: IoPriority,
        lengths: impl Iterator<Item = usize>,
    ) -> usize {
        let ((_, total_count, factor), mut used_count) = (self.select_class(priority), 0);
        let fits = |length: &usize| {
            used_count += count_permits(*length) * factor.max(2);
            used_count <= total_count
        };
        lengths.take_while(fits).count().max(1)
    }

    async fn acquire_permits(&self, priority: IoPriority, count: usize) -> OwnedSemaphorePermit {
        let (semaphore, total_count, factor) = self.select_class(priority);
        let permit_count = (count * factor).min(total_count);
        let permits = semaphore.clone().acquire_many_owned(permit_count as u32).await;
        permits.expect("the semaphore is never closed")
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn admit_all(
        scheduler: &Scheduler,
        priority: IoPriority,
        length: usize,
    ) -> Vec<OwnedSemaphorePermit> {
        std::iter::from_fn(|| scheduler.admit_request(priority, length).now_or_never()).collect()
    }

    #[test]
    fn reads_and_commits_reduce_the_background_queue_depth() {
        let scheduler = Scheduler::new();
        let count_background = || admit_all(&scheduler, IoPriority::Background, 1536).len();
        let commit = scheduler.admit_commit();
        assert_eq!(count_background(), 4);
        drop(commit);
        let reads = admit_all(&scheduler, IoPriority::Foreground, 1536);
        assert_eq!(count_background(), 4);
        drop(reads);
        assert_eq!(count_background(), 16);
    }

    #[test]
    fn oversized_requests_run_one_at_a_time_and_do_not_delay_foreground_admission() {
        let scheduler = Scheduler::new();
        let permits = [IoPriority::Bulk, IoPriority::Background]
            .map(|priority| admit_all(&scheduler, priority, 16 << 20));
        assert_eq!(permits.each_ref().map(Vec::len), [1, 1]);
        assert_eq!(admit_all(&scheduler, IoPriority::Foreground, 24 << 10).len(), 64);
    }
}
