//! Queues a truncating `open` behind another mount's write lock, as `exec 9>FILE; flock 9` needs.
//!
//! The shell closes a copy of the descriptor before it locks, which acknowledges the truncation, and
//! it ignores the result. So the truncation cannot be deferred, and the `open` itself has to wait.

use fuser::{Errno, FileHandle, INodeNo, OpenFlags};
use rustix::fs::OFlags;
use tokio_util::sync::CancellationToken;
use truckee_client::{Error, LeaseHolder, LeaseMode, LeasePurpose};

use crate::errno::Result;
use crate::kernel::ThreadId;
use crate::open_file::has_flag;
use crate::volume::Volume;

fn has_write_lock(holder: &LeaseHolder) -> bool {
    holder.mode == LeaseMode::Exclusive && holder.ranges.has_lock()
}

impl Volume {
    /// Like [`Self::open_file`], but a truncation waits for another mount's write lock without a
    /// timeout, and fails with `EINTR` once `interrupt` is cancelled.
    pub async fn open_file_until(
        &self,
        number: INodeNo,
        flags: OpenFlags,
        caller: ThreadId,
        interrupt: CancellationToken,
    ) -> Result<FileHandle> {
        let result = self.open_file(number, flags, caller).await;
        if has_flag(flags, OFlags::NONBLOCK)
            || !has_flag(flags, OFlags::TRUNC)
            || !result.is_err_and(|failure| failure.0 == Errno::EBUSY)
        {
            return result;
        }
        Box::pin(async {
            let node = self.get_node(number)?;
            // There is no holder while the lock passes from one waiter to the next.
            if !node.file.list_leases().await?.iter().all(has_write_lock) {
                return result;
            }
            let stop = interrupt.cancelled();
            let file = node.file.to_lease_purpose(LeasePurpose::OpenWriter);
            let _lease = match file.wait_for_lease_until(LeaseMode::Exclusive, false, stop).await {
                Err(Error::Leased { .. }) => return Err(Errno::EINTR.into()),
                result => result?,
            };
            self.open_file(number, flags, caller).await
        })
        .await
    }
}
