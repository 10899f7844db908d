//! Keeps a program that calls `fstat` and then tries to lock from relying on the size of that `fstat`.
//!
//! HDF5 and GDBM format a file that it has shown as empty. On a local disk the lock directly follows the
//! `fstat`, and so fails if a writer is active. Here that writer's changes are invisible until its unlock,
//! and the lock arrives a round trip later.

use fuser::FileHandle;

use super::Session;
use super::pages::SizeRequest;
use super::state::State;
use crate::lock::table::LockRequest;

impl State {
    /// Returns the size that the last `fstat` has shown, if `lock` covers the whole file and is the first
    /// through `handle`.
    pub(super) fn find_size_before_lock(
        &self,
        handle: FileHandle,
        lock: &LockRequest,
    ) -> Option<u64> {
        let descriptor = self.descriptors.get(&handle).filter(|it| !it.has_locked)?;
        descriptor.shown_size.filter(|_| lock.is_whole_file())
    }

    /// Returns whether another client may have changed the size since `handle` was shown `size`.
    pub(super) fn is_size_outdated(&self, handle: FileHandle, size: u64) -> bool {
        let version = self.last_foreign_change.version;
        size != self.get_size()
            && self.descriptors.get(&handle).is_some_and(|it| it.opened_version < version)
    }
}

impl Session {
    /// Follows the reply to `request`, for each descriptor of its inode that its thread has opened.
    pub(crate) fn record_shown_size(&self, SizeRequest { inode, size, caller, .. }: SizeRequest) {
        for descriptor in self.state.lock().descriptors.values_mut() {
            if (descriptor.inode, descriptor.thread) == (inode, caller) {
                descriptor.shown_size = Some(size);
            }
        }
    }
}
