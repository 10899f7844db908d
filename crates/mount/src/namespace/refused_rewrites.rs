//! Keeps the cleanup after a refused `O_TRUNC` from removing the file that the refusal has protected.
//!
//! netCDF, pyarrow and `gcc` unlink their output if its `open` fails, which on a local disk it would not.

use fuser::Errno;

use crate::errno::{Failure, Result};
use crate::inode::{EntryKey, Location};
use crate::kernel::{ProcessId, ThreadId};
use crate::volume::Volume;

impl Volume {
    /// Returns the parent of `process`. That of `gcc` removes the output of its child.
    fn find_parent_process(&self, process: ProcessId) -> Option<ProcessId> {
        let parent_pid = self.kernel.get_parent_pid(process.pid).filter(|pid| *pid != 0)?;
        Some(self.kernel.get_process_id(ThreadId(parent_pid)))
    }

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
        if let Some(parent) = self.find_parent_process(process) {
            self.refused_rewrites.lock().put((parent, entry.clone()), ());
            // Its later removals are refused too, while the conflict lasts.
            self.backup_renames.lock().put((parent, entry.clone()), ());
        }
    }

    /// Follows a successful `open` of `entry` by `process`, after which its `unlink` is no cleanup. With
    /// `is_rewrite`, neither is that of its parent.
    pub(crate) fn forget_refused_rewrite(
        &self,
        (process, entry): (ProcessId, &EntryKey),
        is_rewrite: bool,
    ) {
        let needs_parent = is_rewrite && !self.refused_rewrites.lock().is_empty();
        let parent = needs_parent.then(|| self.find_parent_process(process)).flatten();
        self.refused_rewrites.lock().pop(&(process, entry.clone()));
        if let Some(key) = parent.map(|parent| (parent, entry.clone()))
            && self.refused_rewrites.lock().pop(&key).is_some()
        {
            self.backup_renames.lock().pop(&key);
        }
    }

    /// Fails the first `unlink` of `location` by `process` after its own or a child's refused `O_TRUNC`. The error
    /// is `EBUSY`, because Linux would repeat the call after `ESTALE`.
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
