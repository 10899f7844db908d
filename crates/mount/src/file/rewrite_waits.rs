//! Keeps the holder of a lock from reading a file whose rewrite an earlier holder has left unfinished.
//!
//! That holder has marked the file's lease before its unlock. So one listing serves for as long as this mount's
//! lease of the lock lasts.

use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileAttr, FileHandle, INodeNo};
use tokio::time::sleep;
use truckee_client::{Error, LeaseHolder, LockedRanges};
use truckee_directory::FileKind;

use crate::errno::{Failure, Result};
use crate::inode::Node;
use crate::interrupt::Arrival;
use crate::kernel::{ThreadId, list_ancestor_pids};
use crate::lock::checked_files::CheckResult;
use crate::volume::Volume;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq)]
enum Access {
    Attributes,
    Contents,
}

impl Volume {
    /// Like [`Self::get_attributes`], but a lock's holder first waits for a marked rewrite. Past the
    /// busy timeout it gets the committed attributes, because programs take a failed `stat` for a missing file.
    pub async fn get_attributes_under_locks(
        &self,
        number: INodeNo,
        handle: Option<FileHandle>,
        caller: ThreadId,
    ) -> Result<FileAttr> {
        if let Ok(node) = self.get_node(number) {
            self.check_marks(&node, caller, Access::Attributes).await?;
        }
        self.get_attributes(number, handle, caller).await
    }

    /// Precedes an `open` for reading or a read of `node` by `caller`. If that or an ancestor has a lock, it waits for the end of
    /// a marked rewrite, and fails with `EBUSY` after the busy timeout. The first one after a `stat` has timed out
    /// fails at once, because its program may use the old size for the new contents.
    pub(crate) async fn wait_for_marked_rewrite(
        &self,
        node: &Node,
        caller: ThreadId,
    ) -> Result<()> {
        self.check_marks(node, caller, Access::Contents).await
    }

    async fn check_marks(&self, node: &Node, caller: ThreadId, access: Access) -> Result<()> {
        let (file_id, checked_files) = (node.get_file_id(), &self.write_back.locked_files.checked);
        if node.kind != FileKind::File {
            return Ok(());
        }
        let mut locks = self.write_back.locked_files.list_files();
        locks.retain(|lock| checked_files.needs_check(lock, file_id));
        let session = || self.write_back.find_session(file_id);
        if locks.is_empty()
            || node.get_pin().is_some()
            || !node.file.supports_rewrite_marks()
            || session().is_some_and(|it| it.inspect_state(|state| state.has_lease()))
        {
            return Ok(());
        }
        let pid = self.kernel.get_process_id(caller).pid;
        let pids = Vec::from_iter(list_ancestor_pids(&*self.kernel, pid));
        locks.retain(|lock| pids.iter().any(|pid| lock.pids.contains(pid)));
        if locks.is_empty() {
            return Ok(());
        }
        let find_result = |lock: &Arc<_>| checked_files.find_result(lock, file_id);
        if locks.iter().any(|lock| find_result(lock) == Some(CheckResult::TimedOut)) {
            if access == Access::Attributes {
                return Ok(());
            }
            locks.iter().for_each(|lock| checked_files.remove_check(lock.file_id, file_id));
            return Err(Errno::EBUSY.into());
        }
        let marks = Vec::from_iter(locks.iter().map(|lock| lock.compute_marks()));
        // The wait must not keep the lease of a lock that ends meanwhile.
        let leases = Vec::from_iter(locks.into_iter().map(|lock| {
            (lock.file_id, lock.lease.as_ref().map(Arc::downgrade).unwrap_or_default())
        }));
        let result = match Box::pin(self.wait_for_marks(node, &marks)).await {
            Err(Failure(Errno::EBUSY)) if access == Access::Attributes => CheckResult::TimedOut,
            result => result.map(|()| CheckResult::Unmarked)?,
        };
        for (lock_file_id, lease) in leases {
            checked_files.record_check(lock_file_id, file_id, (lease, result));
        }
        Ok(())
    }

    /// Returns once no other client's lease of `node` has one of `marks`.
    async fn wait_for_marks(&self, node: &Node, marks: &[LockedRanges]) -> Result<()> {
        let arrival = Arrival::from_current_request();
        let is_marked = |holder: &LeaseHolder| {
            let mut ranges = marks.iter().flat_map(LockedRanges::list_ranges);
            !holder.is_own && ranges.any(|range| holder.ranges.has_overlap(&range))
        };
        loop {
            let holders = match node.file.list_leases().await {
                Err(Error::Deleted) => return Ok(()),
                result => result?,
            };
            let Some(holder) = holders.into_iter().find(is_marked) else { return Ok(()) };
            let duration = arrival.time.elapsed();
            if arrival.is_interrupted() {
                return Err(Errno::EINTR.into());
            } else if duration >= self.directories.get_options().busy_timeout {
                tracing::warn!(
                    "cannot read {} under a lock: {holder} has rewritten it before an unlock, and has \
                     not closed it or called fsync",
                    node.get_location().path
                );
                return Err(Errno::EBUSY.into());
            }
            sleep((duration / 2).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
        }
    }
}
