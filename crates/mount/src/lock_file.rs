//! Lets `exec 9>FILE; flock 9` wait for a holder on another mount that has written its PID there.
//!
//! The shell closes a copy of the descriptor before it locks, which acknowledges the truncation, and
//! it ignores the result. So the truncation cannot be deferred, and the `open` itself has to wait.

use fuser::{Errno, FileHandle, INodeNo, OpenAccMode, OpenFlags};
use rustix::fs::OFlags;
use tokio_util::sync::CancellationToken;
use truckee_client::{Error, LeaseHolder, LeaseMode};

use crate::errno::Result;
use crate::kernel::ThreadId;
use crate::open_file::has_flag;
use crate::volume::Volume;

/// A larger file counts as a document, whose save should fail with `EBUSY` and not hang.
const MAX_LOCK_FILE_BYTES: u64 = 512;

fn has_write_lock(holder: &LeaseHolder) -> bool {
    holder.mode == LeaseMode::Exclusive && holder.ranges.count_ranges() > 0
}

impl Volume {
    /// Like [`Self::open_file`], but the truncation of a lock file waits until another mount unlocks
    /// it, and fails with `EINTR` once `interrupt` is cancelled.
    pub async fn open_file_until(
        &self,
        number: INodeNo,
        flags: OpenFlags,
        caller: ThreadId,
        interrupt: CancellationToken,
    ) -> Result<FileHandle> {
        let result = self.open_file(number, flags, caller).await;
        let may_wait =
            flags.acc_mode() == OpenAccMode::O_WRONLY && !has_flag(flags, OFlags::NONBLOCK);
        if !may_wait || !result.is_err_and(|failure| failure.0 == Errno::EBUSY) {
            return result;
        }
        Box::pin(async {
            let file = &self.get_node(number)?.file;
            let (status, holders) = tokio::try_join!(file.get_status(), file.list_leases())?;
            // There is no holder while the lock passes from one waiter to the next.
            if status.size > MAX_LOCK_FILE_BYTES || !holders.iter().all(has_write_lock) {
                return result;
            }
            let stop = interrupt.cancelled();
            let _lease = match file.wait_for_lease_until(LeaseMode::Exclusive, false, stop).await {
                Err(Error::Leased { .. }) => return Err(Errno::EINTR.into()),
                result => result?,
            };
            self.open_file(number, flags, caller).await
        })
        .await
    }
}
