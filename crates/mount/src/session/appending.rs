//! Serves an `O_APPEND` write, which takes no lease and goes to the end of the newest version.
//!
//! Without a lease, another client may lock or replace the file at any time. So the append is
//! committed within its call, which can then wait or report the refusal.

use std::sync::Arc;

use truckee_client::Error;

use super::batch::{Batch, BatchKind};
use super::committer::Attempt;
use super::leasing::LeasePoller;
use super::{FlushScope, Session, WriteRequest};
use crate::errno::Result;

impl Session {
    /// Serves an append. Returns `false` if it remains to be buffered. The
    /// caller holds `writer`.
    pub(super) async fn begin_append(self: &Arc<Self>, request: &WriteRequest) -> Result<bool> {
        self.verify_leases_for_write().await;
        {
            let mut state = self.state.lock();
            state.check_writer(request.handle)?;
            if state.exclusive_lease.is_some() {
                return Ok(false);
            }
        }
        match self.flush_changes(FlushScope::Ready).await {
            // In an outage a synchronous append joins the earlier ones, for the next `fsync`.
            Err(failure) if failure.0 == fuser::Errno::EIO && request.is_synchronous => Ok(false),
            Err(failure) => Err(failure),
            Ok(()) => self.commit_append(request).await,
        }
    }

    /// Commits `request` by itself. Its batch enters the queue only in an outage, so readers never
    /// see an append that is refused. Returns `false` if it remains to be buffered.
    async fn commit_append(self: &Arc<Self>, request: &WriteRequest) -> Result<bool> {
        let reserve = self.write_back.reserve_memory(request.data.len());
        let memory = self.write_back.wait_for_progress(reserve).await?;
        let mut poller = LeasePoller::for_write();
        loop {
            let mut committer = self.committer.lock().await;
            let (mut batch, mut attempt) = {
                let state = self.state.lock();
                if !state.queue.is_empty() {
                    return Ok(false);
                }
                let mut batch = Batch::new(state.base.size);
                request.extend_batch(&mut batch, BatchKind::Append)?;
                let attempt = Attempt::new(&state, &batch);
                (batch, attempt)
            };
            let error = match self.send_attempt(&mut committer, &mut attempt).await {
                Ok(status) => {
                    self.record_commit(&mut committer, &attempt, status, false).await;
                    return Ok(true);
                }
                Err(error) => error,
            };
            if matches!(error, Error::Indeterminate { .. })
                || (error.is_transient() && request.is_synchronous)
            {
                let failure = self.record_delay(&mut committer, &error);
                let state = &mut *self.state.lock();
                (batch.is_sealed, batch.memory) = (true, Some(memory));
                state.queue.batches.push_front(batch);
                state.queue.rebase_appends(state.base.size);
                self.start_background_task(state)?;
                return Err(failure);
            }
            drop(committer);
            if !(matches!(error, Error::Leased { .. }) && poller.wait_for_retry().await) {
                return Err(self.report_refusal("append to", error));
            }
        }
    }
}
