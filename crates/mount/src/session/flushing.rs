//! Decides when batches are committed: in the background, and at `fsync`, `close` and shutdown.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileHandle};
use tokio::time::{Instant, sleep, timeout};

use super::Session;
use super::batch::{Batch, PartialWrite};
use super::leasing::LeasePoller;
use super::local_disk::run_disk_operation;
use super::state::State;
use crate::errno::Result;
use crate::kernel::ThreadId;

/// How long changes wait for a background commit, and the pause between failed attempts.
const COMMIT_DELAY: Duration = Duration::from_secs(1);
/// A `write` call counts as complete if no request has continued it for this long.
const PARTIAL_WRITE_TIMEOUT: Duration = Duration::from_secs(5);
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(100);

/// Which of the buffered changes a flush covers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FlushScope {
    /// All but an unfinished rewrite or `write` call.
    Ready,
    /// All. It ends a rewrite, and waits for the end of a `write` call.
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
            self.end_finished_call().await;
            if let Ok(_writer) = self.writer.try_lock() {
                self.complete_batch(|batch| {
                    let partial_write = batch.partial_write;
                    partial_write.is_some_and(|write| {
                        write.reply_time.elapsed() > PARTIAL_WRITE_TIMEOUT
                            && !self.is_in_call(&write)
                    })
                });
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

    /// Ends the partial write if the counters of its thread show that the call has returned.
    pub(crate) async fn end_finished_call(&self) {
        let write = self.state.lock().queue.find_incomplete().and_then(|batch| batch.partial_write);
        let Some(write) = write.filter(|write| write.counters.is_some()) else { return };
        // The sample waits for an `execve` in that process, which may be closing a file of the mount.
        let kernel = self.write_back.kernel.clone();
        let sample = run_disk_operation(move || Ok(kernel.get_io_counters(write.thread)));
        if !matches!(timeout(SAMPLE_TIMEOUT, sample).await, Ok(Ok(current)) if current != write.counters)
        {
            return;
        }
        if let Ok(_writer) = self.writer.try_lock() {
            self.complete_batch(|batch| {
                batch.partial_write.is_some_and(|last| {
                    (last.thread, last.counters) == (write.thread, write.counters)
                })
            });
        }
    }

    fn is_in_call(&self, write: &PartialWrite) -> bool {
        write.is_certain && self.write_back.kernel.get_call_length(write.thread).is_some()
    }

    /// An unfinished rewrite is not committed, because that would destroy the old contents.
    async fn commit_at_shutdown(&self) {
        self.complete_batch(|batch| {
            batch.partial_write.is_some_and(|write| !self.is_in_call(&write))
        });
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
    /// partial write has ended. The caller holds `writer`.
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
        self.end_finished_call().await;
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
        // The kernel holds the inode's lock during `fsync`, so no `write` call is in progress.
        self.lock_and_complete_batch(|_| true).await;
        self.flush_changes(FlushScope::All).await?;
        self.state.lock().check_writer(handle)
    }

    /// Serves a `close` of `handle`, which can write, by `caller`.
    ///
    /// Two kinds of `close` do not end a rewrite: that of a process which has only inherited the
    /// descriptor, and that of a shell which has just duplicated it for a redirection.
    pub(crate) async fn close_descriptor(
        &self,
        handle: FileHandle,
        caller: ThreadId,
    ) -> Result<()> {
        if self.has_incomplete_batch() {
            let kernel = &self.write_back.kernel;
            let (process, is_redirection) =
                (kernel.find_pid(caller), self.is_redirection(handle, caller));
            self.lock_and_complete_batch(|batch| {
                let ends_rewrite = batch.writers.contains(&handle) && !is_redirection;
                batch
                    .rewrite
                    .take_if(|rewrite| ends_rewrite && rewrite.processes.contains(&process));
                batch.partial_write.is_some_and(|write| {
                    write.handle == handle && kernel.find_pid(write.thread).or(process) == process
                })
            })
            .await;
        }
        self.flush_changes(FlushScope::Ready).await?;
        self.state.lock().get_descriptor(handle)?.check_health()
    }

    /// Returns whether the file is empty, and `caller` keeps a duplicate of `handle` open.
    fn is_redirection(&self, handle: FileHandle, caller: ThreadId) -> bool {
        let (kernel, state) = (&self.write_back.kernel, self.state.lock());
        let Some(closed) = state.descriptors.get(&handle).filter(|_| state.get_size() == 0) else {
            return false;
        };
        let has_other_writer = state.descriptors.iter().any(|(other_handle, other)| {
            *other_handle != handle
                && other.can_write
                && other.close_time.is_none()
                && other.process == closed.process
        });
        !has_other_writer && kernel.has_writable_descriptor(caller, closed.inode)
    }

    /// Forgets `handle`, and releases the locks and leases that only it needed.
    pub(crate) async fn release_descriptor(&self, handle: FileHandle) {
        // No caller waits for the result, and a failed commit is logged.
        _ = self.remove_locks(|locks| locks.remove_handle(handle)).await;
        self.state.lock().remove_descriptor(handle);
        self.lock_and_complete_batch(|batch| {
            batch.rewrite.take_if(|rewrite| rewrite.handle == handle);
            batch.partial_write.is_some_and(|write| write.handle == handle)
        })
        .await;
        if self.state.lock().queue.batches.iter().any(|batch| batch.writers.contains(&handle)) {
            self.commit_due.notify_one();
        }
        self.release_unused_leases().await;
    }
}
