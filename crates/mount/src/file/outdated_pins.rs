//! Fails the reads under a lock that a pin would answer from a replaced version.
//!
//! That version may be from the middle of the last holder's transaction. The pin cannot move, because other
//! descriptors share its pages. The lock itself succeeds, since `flock(1)` opens its file only for reading.

use std::sync::atomic::Ordering;

use fuser::Errno;
use truckee_client::ReadSource;

use crate::errno::Result;
use crate::lock::table::{LockKind, LockRequest};
use crate::open_file::OpenFile;
use crate::volume::Volume;

impl Volume {
    /// Follows the grant of `lock` through `locked`. An `fcntl` lock covers all descriptors of its process.
    pub(super) fn expire_outdated_pins(&self, locked: &OpenFile, lock: &LockRequest) -> Result<()> {
        if !self.options.pins_open_files {
            return Ok(());
        }
        let mut handles = vec![locked.handle];
        if lock.kind == LockKind::Posix {
            handles.extend(locked.session.inspect_state(|it| it.list_process_handles(lock.pid)));
        }
        for file in handles.into_iter().flat_map(|handle| self.open_files.get_handle(handle)) {
            if let ReadSource::Pinned(pin) = file.reader.get_source()
                && !file.session.inspect_state(|state| state.has_contents(pin.get_status()))
            {
                file.has_outdated_pin.store(true, Ordering::Relaxed);
                // Linux then asks for the size, with the handle, before each `read` of cached pages.
                file.node.state.lock().has_outdated_reader = true;
                self.kernel.invalidate_attributes(file.node.number)?;
            }
        }
        Ok(())
    }
}

impl OpenFile {
    /// Fails with `ESTALE` if a lock has found its pin outdated.
    pub(crate) fn check_pin(&self) -> Result<()> {
        if !self.has_outdated_pin.load(Ordering::Relaxed) {
            return Ok(());
        }
        let (pid, path) = (self.base.process.pid, &self.node.get_location().path);
        tracing::warn!("process {pid} must open {path} again: it has locked an outdated pin");
        Err(Errno::ESTALE.into())
    }
}
