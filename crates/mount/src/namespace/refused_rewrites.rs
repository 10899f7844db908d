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
        if [Errno::ESTALE, Errno::EBUSY, Errno::EIO].contains(&failure.0) {
            for remover in [Some(process), self.find_parent_process(process)].into_iter().flatten()
            {
                self.refused_rewrites.lock().put((remover, entry.clone()), ());
            }
        }
    }

    /// Follows the `failure` of a step in a path walk by `caller`, which names neither the call nor its file.
    pub(crate) fn record_failed_walk(&self, caller: ThreadId, failure: Failure) {
        if failure.0 == Errno::EIO && caller != ThreadId::UNMAPPED {
            self.failed_walks.lock().put(caller.0, ());
        }
    }

    /// Follows a successful `open` of `entry` by the thread `caller` of `process`, after which its `unlink` is
    /// no cleanup. With `is_rewrite`, neither is that of its parent.
    pub(crate) fn forget_refused_rewrite(
        &self,
        (process, entry): (ProcessId, &EntryKey),
        caller: ThreadId,
        is_rewrite: bool,
    ) {
        self.failed_walks.lock().pop(&caller.0);
        let needs_parent = is_rewrite && !self.refused_rewrites.lock().is_empty();
        let parent = needs_parent.then(|| self.find_parent_process(process)).flatten();
        for remover in [Some(process), parent].into_iter().flatten() {
            self.refused_rewrites.lock().pop(&(remover, entry.clone()));
        }
    }

    /// Returns whether `process` has read the file at `location`, and this mount has not created it. A program
    /// must be able to remove its own lock file or temporary file after an error.
    fn has_read_foreign_file(&self, process: ProcessId, location: &Location) -> bool {
        let path = self.build_save_path(location, process);
        let table = self.write_back.bases.lock();
        table.find_base(process, &path).is_some() && !table.has_saved(process, &path)
    }

    /// Fails the first `unlink` of `location` by the thread `caller` of `process` after a failed save.
    pub(crate) fn check_cleanup(
        &self,
        (process, caller): (ProcessId, ThreadId),
        location: &Location,
    ) -> Result<()> {
        let has_failed_walk = self.failed_walks.lock().pop(&caller.0).is_some();
        let errno =
            if self.refused_rewrites.lock().pop(&(process, location.entry.clone())).is_some() {
                // Linux would repeat the call after `ESTALE`.
                Errno::EBUSY
            } else if has_failed_walk && self.has_read_foreign_file(process, location) {
                // If the failed call was itself an `unlink`, its program repeats it after this error too.
                Errno::EIO
            } else {
                return Ok(());
            };
        tracing::error!(
            "process {} removes {} after a call that may have been its save has failed; the file keeps its name",
            process.pid,
            location.path
        );
        Err(errno.into())
    }
}
