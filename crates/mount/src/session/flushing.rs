//! Decides when batches are committed: in the background, and at `fsync`, `close` and shutdown.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileHandle};
use tokio::time::{Instant, sleep};

use super::Session;
use super::batch::Batch;
use super::leasing::LeasePoller;
use super::state::{Descriptor, State};
use crate::errno::Result;
use crate::kernel::ThreadId;

/// How long changes wait for a background commit, and the pause between failed attempts.
const COMMIT_DELAY: Duration = Duration::from_secs(1);
/// How long a series of maximal requests can delay its background commit.
const PARTIAL_WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// Which of the buffered changes a flush covers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FlushScope {
    /// All but an unfinished rewrite.
    Ready,
    /// All. It ends a rewrite.
    All,
}

impl Session {
    pub(super) fn start_background_task(self: &Arc<Self>, state: &mut State) -> Result<()> {
        let task = (!state.has_background_task).then(|| self.clone().commit_in_background());
        self.write_back.admit_change(task)?;
        state.has_background_task = true;
        Ok(())
    }

    async fn commit_in_background(self: Arc<Self>) {
        loop {
            tokio::select! {
                biased;
                () = self.write_back.shutdown.cancelled() => return self.commit_at_shutdown().await,
                () = self.commit_due.notified() => {}
                () = sleep(COMMIT_DELAY) => {}
            }
            self.complete_batch(|batch| {
                batch.partial_write.is_some_and(|time| time.elapsed() > PARTIAL_WRITE_TIMEOUT)
            });
            if let Ok(_writer) = self.writer.try_lock() {
                // After a failure the data stays in memory, and the next write reports it.
                _ = self.spill_if_needed().await;
            }
            // Each failure is logged, and is reported to the writers of its batch.
            _ = self.flush_until(FlushScope::Ready, LeasePoller::new(Duration::ZERO)).await;
            self.release_unused_leases().await;
            let mut state = self.state.lock();
            if state.queue.is_empty() {
                (state.has_background_task, state.is_in_outage) = (false, false);
                return;
            }
        }
    }

    /// An unfinished rewrite is not committed, because that would destroy the old contents.
    async fn commit_at_shutdown(&self) {
        let result = self.flush_changes(FlushScope::Ready).await;
        let committer = &mut *self.committer.lock().await;
        let is_empty = self.state.lock().queue.is_empty();
        if !is_empty {
            self.drop_batches(committer, Errno::ENOTCONN.into(), "the mount was stopped").await;
        }
        if result.is_err() || !is_empty {
            self.write_back.record_unsaved_file();
        }
    }

    /// Calls `update` on the incomplete batch, if there is one. It returns whether the batch's
    /// partial write has ended.
    fn complete_batch(&self, update: impl FnOnce(&mut Batch) -> bool) {
        let queue = &mut self.state.lock().queue;
        if queue.find_incomplete().is_some_and(update) {
            queue.end_partial_write();
        }
        self.queue_advanced.notify_waiters();
    }

    /// Like [`Self::complete_batch`], but first waits for a spill of the batch.
    async fn lock_and_complete_batch(&self, update: impl FnOnce(&mut Batch) -> bool) {
        if self.has_incomplete_batch() {
            let _writer = self.writer.lock().await;
            self.complete_batch(update);
        }
    }

    pub(crate) fn has_incomplete_batch(&self) -> bool {
        self.state.lock().queue.find_incomplete().is_some()
    }

    /// Returns once the grid has acknowledged each change in `scope` that was buffered before the
    /// call. After `EIO` or `EBUSY` the changes stay buffered, and the background task goes on.
    pub(crate) async fn flush_changes(&self, scope: FlushScope) -> Result<()> {
        self.complete_batch(|_| true);
        if scope == FlushScope::All {
            self.lock_and_complete_batch(|batch| {
                batch.rewrite = None;
                false
            })
            .await;
        }
        self.flush_until(scope, LeasePoller::for_write()).await
    }

    async fn flush_until(&self, scope: FlushScope, mut poller: LeasePoller) -> Result<()> {
        let start_time = Instant::now();
        let outcome = match (scope, &mut self.state.lock().queue) {
            (FlushScope::Ready, queue) => queue.find_last_ready().map(Batch::add_waiter),
            (FlushScope::All, queue) => queue.batches.back_mut().map(Batch::add_waiter),
        };
        let Some(mut outcome) = outcome else { return Ok(()) };
        loop {
            let queue_advanced = pin!(self.queue_advanced.notified());
            let mut committer = tokio::select! {
                biased;
                result = &mut outcome => return result.unwrap_or(Err(Errno::EIO.into())),
                committer = self.committer.lock() => committer,
            };
            if let Ok(result) = outcome.try_recv() {
                return result;
            }
            if self.state.lock().queue.find_last_ready().is_none() {
                drop(committer);
                queue_advanced.await;
                continue;
            }
            // A caller that waited out one timeout behind another does not wait for a second one.
            if let Some((time, failure)) = committer.last_failure
                && failure.0 == Errno::EIO
                && time > start_time + COMMIT_DELAY
            {
                return Err(failure);
            }
            committer.last_failure = None;
            if self.commit_batch(&mut committer).await.is_err()
                && let Some((_, failure)) = committer.last_failure
            {
                drop(committer);
                if failure.0 != Errno::EBUSY || !poller.wait_for_retry().await {
                    return Err(failure);
                }
            }
        }
    }

    /// Serves `fsync`, which covers the writes through every descriptor of the file.
    pub(crate) async fn sync_descriptor(&self, handle: FileHandle) -> Result<()> {
        self.flush_changes(FlushScope::All).await?;
        self.state.lock().check_writer(handle)
    }

    /// Serves a `close` of `handle`, which can write, by `caller`.
    pub(crate) async fn close_descriptor(
        &self,
        handle: FileHandle,
        caller: ThreadId,
    ) -> Result<()> {
        let process = self.write_back.kernel.get_process_id(caller);
        let record_close = |it: &mut Descriptor| it.is_closed_by_opener |= it.process == process;
        self.state.lock().get_descriptor(handle).map(record_close)?;
        self.acknowledge_writes(handle, process.pid).await?;
        self.state.lock().get_descriptor(handle)?.check_health()
    }

    /// Commits the ready changes, and the rewrite if process `pid` takes part in it through `handle`.
    pub(super) async fn acknowledge_writes(&self, handle: FileHandle, pid: u32) -> Result<()> {
        let is_opener = self.state.lock().get_descriptor(handle)?.process.pid == pid;
        self.lock_and_complete_batch(|batch| {
            let is_writer = batch.writers.contains(&handle);
            batch.rewrite.take_if(|it| is_writer && (is_opener || it.processes.contains(&pid)));
            false
        })
        .await;
        self.flush_changes(FlushScope::Ready).await
    }

    /// Forgets `handle`, and releases the locks and leases that only it needed.
    pub(crate) async fn release_descriptor(&self, handle: FileHandle) {
        // No caller waits for the result, and a failed commit is logged.
        _ = self.remove_locks(|locks| locks.remove_handle(handle)).await;
        self.state.lock().remove_descriptor(handle);
        self.lock_and_complete_batch(|batch| {
            batch.rewrite.take_if(|rewrite| rewrite.handle == handle);
            false
        })
        .await;
        if self.state.lock().queue.batches.iter().any(|batch| batch.writers.contains(&handle)) {
            self.commit_due.notify_one();
        }
        self.release_unused_leases().await;
    }
}
