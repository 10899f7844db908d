//! Serves the calls that change or acknowledge data.

use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileHandle, LockType};
use tokio::time::{Instant, sleep, sleep_until};
use truckee_client::{Error, Expiry, File, FileStatus, Lease, LeaseMode};

use super::Session;
use super::admission::WaitingChange;
use super::descriptor::EmptyOpen;
use super::event::{Change, ChangeOutcome, Event, FlushScope, WriteRequest};
use super::state::State;
use crate::errno::Result;
use crate::interrupt::Arrival;
use crate::kernel::ThreadId;
use crate::lock::locked_files::Renewal;
use crate::write::attribute_change::AttributeChange;

/// How long the lease that came with a file's creation waits for a write or a lock.
const CREATION_LEASE_DURATION: Duration = Duration::from_millis(50);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long an append looks for a gap between other clients' leases, before it waits for a lease itself.
const MAX_APPEND_POLL_DURATION: Duration = Duration::from_secs(1);

impl Session {
    /// Returns how long a write waits for another client's lease before it fails with `EBUSY`.
    pub(super) fn get_busy_timeout(&self) -> Duration {
        self.write_back.directories.get_options().busy_timeout
    }

    /// Paces an append that has met another client's lease. Returns `false` at once after `timeout`.
    async fn wait_for_retry(start_time: Instant, timeout: Duration) -> bool {
        let (now, deadline) = (Instant::now(), start_time + timeout);
        let interval = ((now - start_time) / 2).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        sleep_until(deadline.min(now + interval)).await;
        now < deadline
    }

    /// Takes note of `status`, which a quorum has reported.
    pub(crate) async fn observe_status(self: &Arc<Self>, status: &FileStatus) -> Result<(), Error> {
        if self.inspect_state(|state| status.version <= state.base.version) {
            return Ok(());
        }
        self.send_request(|reply| Event::Observe(status.clone(), reply)).await
    }

    /// Waits for the outcome of any commit, and starts no other until the result is dropped.
    pub(crate) async fn pause_commits(self: &Arc<Self>) -> Result<impl Sized + use<>, Error> {
        self.send_request(Event::Pause).await
    }

    /// Finds out whether the session's leases are lost. It asks the servers only after a pause or an
    /// outage.
    pub(super) async fn verify_leases(self: &Arc<Self>) -> Result<(), Error> {
        match self.inspect_state(State::get_lease) {
            Some(lease) if !lease.verify_held().await? => {
                self.send_request(|reply| Event::LeaseLost(lease, reply)).await
            }
            _ => Ok(()),
        }
    }

    /// Like [`Self::verify_leases`], but an outage is no failure: the write is then buffered, and its
    /// commit tells.
    pub(super) async fn verify_leases_for_write(self: &Arc<Self>) {
        if !self.inspect_state(|state| state.commits.is_delayed) {
            _ = self.verify_leases().await;
        }
    }

    /// Follows the file's creation. Keeps any `lease` of it just long enough for the first write.
    pub(crate) fn record_creation(self: &Arc<Self>, lease: Option<Lease>) {
        let has_lease = lease.is_some();
        self.send_event(Event::Created(lease.map(Arc::new)));
        if !has_lease {
            return;
        }
        let session = Arc::downgrade(self);
        tokio::spawn(async move {
            sleep(CREATION_LEASE_DURATION).await;
            if let Some(session) = session.upgrade() {
                session.release_unused_leases().await;
            }
        });
    }

    pub(super) async fn release_unused_leases(self: &Arc<Self>) {
        let leases = self.send_request(Event::TakeUnusedLeases).await;
        // If another task is verifying a lease, it is released when that task drops it.
        for lease in leases.into_iter().filter_map(Arc::into_inner) {
            lease.release().await;
        }
    }

    async fn submit_change(
        self: &Arc<Self>,
        (handle, caller): (FileHandle, ThreadId),
        change: Change,
        (arrival, is_starved): (Arrival, bool),
        lease_error: Option<Error>,
    ) -> Result<ChangeOutcome> {
        let write_back = &self.write_back;
        let memory = match &change {
            Change::Pages { data, .. } => {
                write_back
                    .unmounting
                    .run_until_cancelled(write_back.reserve_memory(data.len()))
                    .await
            }
            Change::Write(WriteRequest { data, .. }) => Some(
                write_back
                    .wait_for_progress(&arrival, write_back.reserve_memory(data.len()))
                    .await?,
            ),
            _ => None,
        };
        if !matches!(change, Change::Pages { .. }) {
            self.verify_leases_for_write().await;
            let find_protection = |state: &State| {
                let has_lease = state.get_descriptor(handle).ok()?.holds_lease
                    || state.locks.needs_lease(LeaseMode::Exclusive);
                (change.needs_lease() && !has_lease)
                    .then(|| state.find_writer_protection(handle))?
            };
            // Admission then refuses the first write after a loss. The commit decides in any other case.
            if let Some(protection) = self.inspect_state(find_protection) {
                _ = Box::pin(protection.verify_locks(Renewal::IfInvalid)).await;
            }
        }
        self.send_request(|reply| {
            Event::Change(WaitingChange {
                handle,
                caller,
                change,
                memory,
                arrival,
                is_starved,
                lease_error,
                reply,
            })
        })
        .await
    }

    /// Buffers `change`, which `caller` makes through `handle`. Returns whether it is also committed.
    pub(crate) async fn apply_change(
        self: &Arc<Self>,
        (handle, caller): (FileHandle, ThreadId),
        change: Change,
    ) -> Result<bool> {
        let changes_contents = !matches!(change, Change::Attributes(_));
        let result = self.submit_until_admitted((handle, caller), change).await;
        if let Err(failure) = result
            && changes_contents
        {
            self.abandon_rewrite(handle, failure).await;
            _ = self.inspect_state(|state| state.report_writer_failure(handle));
        }
        result
    }

    /// Submits the write-back `pages`. No program gets its error, so a drop stays unreported. After a
    /// `lease_error` they do not wait for the lease again, since another change would then outdate their merge.
    pub(super) async fn submit_pages(
        self: &Arc<Self>,
        (handle, caller): (FileHandle, ThreadId),
        pages: Change,
        lease_error: Option<Error>,
    ) -> Result<ChangeOutcome> {
        let timing = (Arrival::from_current_request(), false);
        let result = self.submit_change((handle, caller), pages, timing, lease_error).await;
        if let Err(failure) = result {
            self.abandon_rewrite(handle, failure).await;
        }
        result
    }

    /// Submits `change` again for as long as it is an append that waits for another client's lease.
    async fn submit_until_admitted(
        self: &Arc<Self>,
        (handle, caller): (FileHandle, ThreadId),
        change: Change,
    ) -> Result<bool> {
        let arrival = Arrival::from_current_request();
        let get_timeout = |error: &Error| change.get_lease_timeout(error, self.get_busy_timeout());
        let mut is_refused = false;
        loop {
            let is_starved = is_refused && arrival.time.elapsed() > MAX_APPEND_POLL_DURATION;
            let timing = (arrival.clone(), is_starved);
            match self.submit_change((handle, caller), change.clone(), timing, None).await? {
                ChangeOutcome::Buffered => return Ok(false),
                ChangeOutcome::Committed => return Ok(true),
                ChangeOutcome::Stale(_) => return Err(Errno::ESTALE.into()),
                ChangeOutcome::Refused(Error::Leased { .. }) if arrival.is_interrupted() => {
                    return Err(Errno::EINTR.into());
                }
                ChangeOutcome::Refused(ref error @ Error::Leased { .. })
                    if Self::wait_for_retry(arrival.time, get_timeout(error)).await =>
                {
                    is_refused = true
                }
                ChangeOutcome::Refused(error) => {
                    return Err(
                        self.inspect_state(|state| state.report_refusal("append to", error))
                    );
                }
            }
        }
    }

    /// Makes the changes through `handle` replace all contents, until their first acknowledgement.
    pub(crate) fn record_empty_open(self: &Arc<Self>, handle: FileHandle, kind: EmptyOpen) {
        self.send_event(Event::OpenEmpty(handle, kind));
    }

    /// Makes the changes through `handle` mark the file as a blind write.
    pub(crate) fn mark_blind_writer(&self, handle: FileHandle) {
        self.state.lock().descriptors.entry(handle).and_modify(|it| it.is_blind_writer = true);
    }

    /// Makes the next extension through `handle` retain its parent.
    pub(crate) fn mark_stale_extension(&self, handle: FileHandle) {
        let descriptors = &mut self.state.lock().descriptors;
        descriptors.entry(handle).and_modify(|it| it.retention.has_stale_extension = true);
    }

    /// Serves a write, and commits it if its success acknowledges it.
    pub(crate) async fn write_data(
        self: &Arc<Self>,
        (handle, caller): (FileHandle, ThreadId),
        request: WriteRequest,
    ) -> Result<()> {
        let (is_append, is_partial) = (request.is_append, request.is_partial_append());
        self.throttle_write().await;
        let result = self.apply_write((handle, caller), request).await;
        if is_append {
            self.finish_append(handle, is_partial && result.is_ok()).await;
        }
        result
    }

    async fn apply_write(
        self: &Arc<Self>,
        (handle, caller): (FileHandle, ThreadId),
        request: WriteRequest,
    ) -> Result<()> {
        let has_exclusive_lock = |state: &State| {
            let pid =
                std::cell::LazyCell::new(|| self.write_back.kernel.get_process_id(caller).pid);
            let mut locks = state.locks.list_locks().map(|held| held.lock);
            locks.any(|lock| {
                lock.lock_type == LockType::Write && (lock.pid == caller.0 || lock.pid == *pid)
            })
        };
        let is_durable = request.is_synchronous
            || (request.is_append && !self.inspect_state(has_exclusive_lock));
        let may_be_refused = |state: &State| {
            !state.queue.is_empty() && (state.exclusive_lease.is_none() || state.commits.is_delayed)
        };
        if is_durable && request.is_append && self.inspect_state(may_be_refused) {
            match self.flush_under_inode_lock(handle, FlushScope::Ready).await {
                // In an outage a synchronous append joins the earlier ones, for the next `fsync`.
                Err(failure) if failure.0 == Errno::EIO && request.is_synchronous => {}
                result => result?,
            }
        }
        if !is_durable && self.inspect_state(|state| state.may_hide_write_error(handle)) {
            Box::pin(self.check_server_space(request.data.len())).await?;
        }
        if !self.apply_change((handle, caller), Change::Write(request)).await? && is_durable {
            let result = self.flush_under_inode_lock(handle, FlushScope::All).await;
            self.wait_for_unsaved_data().await;
            self.inspect_state(|state| {
                state.report_writer_failure(handle).and(result).and(state.check_writer(handle))
            })?;
        }
        Ok(())
    }

    /// Fails with `ENOSPC` if the file's servers report no space for the mount's buffered data and
    /// `request_bytes` more. A commit would give the exact answer, but would split the call.
    async fn check_server_space(&self, request_bytes: usize) -> Result<()> {
        let byte_count = (self.write_back.count_buffered_bytes() + request_bytes) as u64;
        if !self.write_back.directories.get_client().lacks_space(&self.get_file(), byte_count).await
        {
            return Ok(());
        }
        self.inspect_state(|state| {
            tracing::warn!(
                "cannot write {}: its servers lack space for {byte_count} bytes",
                state.path
            );
        });
        Err(Errno::ENOSPC.into())
    }

    /// Returns a descriptor through which the process of `caller` can write. It fails if all of them
    /// have failed, because the kernel does not say which descriptor an `fchmod` has used.
    pub(crate) async fn find_writer(
        self: &Arc<Self>,
        caller: ThreadId,
    ) -> Result<Option<FileHandle>> {
        self.verify_leases_for_write().await;
        let process = self.write_back.kernel.identify_process(caller)?;
        self.inspect_state(|state| {
            // The release of a closed descriptor may arrive after the process's next request.
            let writers = state.descriptors.iter().filter(|(_, descriptor)| {
                descriptor.can_write
                    && descriptor.process == process
                    && !descriptor.is_closed_by_opener
            });
            let results = writers.map(|(handle, writer)| writer.check_health().map(|()| *handle));
            results.reduce(Result::or).transpose()
        })
    }

    /// Commits `change` ahead of the buffered changes, which then no longer override it. The session's
    /// own file may lack the write capability that `file` has.
    pub(crate) async fn commit_attributes(
        self: &Arc<Self>,
        file: &File,
        change: AttributeChange,
        expiry: Option<Expiry>,
    ) -> Result<()> {
        let _pause = self.pause_commits().await?;
        change.commit_alone(&self.write_back.directories, file, expiry).await?;
        self.send_event(Event::AttributesCommitted(change));
        Ok(())
    }

    /// Returns once the grid has acknowledged each change in `scope` that was buffered before the
    /// call. After `EIO` or `EBUSY` the changes stay buffered, and are committed in the background.
    pub(crate) async fn flush_changes(self: &Arc<Self>, scope: FlushScope) -> Result<()> {
        self.run_flush(scope, None).await
    }

    /// Like [`Self::flush_changes`], which may wait for the kernel's lock of any inode of the file, for a
    /// call that holds the lock of the inode of `handle`.
    pub(crate) async fn flush_under_inode_lock(
        self: &Arc<Self>,
        handle: FileHandle,
        scope: FlushScope,
    ) -> Result<()> {
        self.run_flush(scope, Some(handle)).await
    }

    async fn run_flush(
        self: &Arc<Self>,
        scope: FlushScope,
        lock_holder: Option<FileHandle>,
    ) -> Result<()> {
        let start_time = Instant::now();
        let drop_count = self.inspect_state(|state| state.queue.drop_count);
        loop {
            let result = self.send_request(|reply| Event::Flush(scope, lock_holder, reply)).await;
            if !(result.is_err_and(|failure| failure.0 == Errno::EBUSY)
                && Self::wait_for_retry(start_time, self.get_busy_timeout()).await
                && self.inspect_state(|state| state.queue.drop_count == drop_count))
            {
                return result.inspect(|()| self.state.lock().finish_saves(scope));
            }
        }
    }

    /// Returns once all refused data is in the recovery directory.
    pub(crate) async fn wait_for_unsaved_data(self: &Arc<Self>) {
        self.send_request(Event::WaitForUnsavedData).await;
    }

    /// Moves the changes that are still buffered to the recovery directory, and releases the leases.
    pub(crate) async fn shut_down(self: &Arc<Self>) {
        self.send_request(Event::Stop).await;
        self.wait_for_unsaved_data().await;
        self.release_unused_leases().await;
    }
}
