//! Keeps the cleanup after a refused `O_TRUNC` from removing the file that the refusal has protected.
//!
//! netCDF, pyarrow and `gcc` unlink their output if its `open` fails, which on a local disk it would not.

use fuser::Errno;

use crate::errno::{Failure, Result};
use crate::inode::{EntryKey, Location};
use crate::kernel::{ProcessId, ThreadId};
use crate::volume::Volume;

impl Volume {
    /// Follows the `failure` of an `O_TRUNC` of `entry` by `process`.
    pub(crate) fn record_refused_rewrite(
        &self,
        (process, entry): (ProcessId, &EntryKey),
        failure: Failure,
    ) {
        if ![Errno::ESTALE, Errno::EBUSY, Errno::EIO].contains(&failure.0) {
            return;
        }
        self.refused_rewrites.lock().put((process, entry.clone()), ());
        let parent_pid = self.kernel.get_parent_pid(process.pid).filter(|pid| *pid != 0);
        let parent = parent_pid.map(|pid| self.kernel.get_process_id(ThreadId(pid)));
        // A parent may remove the file much later, so it is refused only while the conflict lasts.
        if let Some(parent) = parent {
            self.backup_renames.lock().put((parent, entry.clone()), ());
        }
    }

    /// Follows a successful `open` of `entry` by `process`, after which its `unlink` is no cleanup.
    pub(crate) fn forget_refused_rewrite(&self, (process, entry): (ProcessId, &EntryKey)) {
        self.refused_rewrites.lock().pop(&(process, entry.clone()));
    }

    /// Fails the first `unlink` of `location` by `process` after its refused `O_TRUNC`. The error is `EBUSY`,
    /// because Linux would repeat the call after `ESTALE`.
    pub(crate) fn check_cleanup(&self, process: ProcessId, location: &Location) -> Result<()> {
        if self.refused_rewrites.lock().pop(&(process, location.entry.clone())).is_none() {
            return Ok(());
        }
        tracing::error!(
            "conflict: process {} removes {} after its save was refused; the file keeps its name",
            process.pid,
            location.path
        );
        Err(Errno::EBUSY.into())
    }
}
