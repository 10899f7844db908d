//! Tracks the ranges by which other clients have grown the file past the size that a descriptor knows.
//!
//! A program may have taken a write's offset or a truncation's size from that old size. So a change that
//! overlaps such a range needs a [`Comparison`](super::descriptor::Comparison), whatever it follows.

use fuser::{Errno, FileHandle};

use super::Session;
use super::event::Change;
use super::pages::SizeRequest;
use super::state::State;
use crate::errno::Result;
use crate::kernel::ThreadId;

/// The separate ranges that one descriptor remembers.
const MAX_RANGE_COUNT: usize = 65_536;

impl State {
    /// Precedes the buffering of `change`. Its bytes, and any past the end, are no other client's.
    pub(super) fn remove_unseen_growth(&mut self, change: &Change) {
        let (size, target) = match (change, change.get_target()) {
            (Change::Truncate(0) | Change::Rewrite, _) => (0, 0..0),
            (Change::Claim(_), _) | (_, None) => return,
            (_, Some(target)) => (self.get_size(), target),
        };
        for ranges in self.descriptors.values_mut().map(|it| &mut it.unseen_growth) {
            ranges.remove(size..u64::MAX);
            if !target.is_empty() {
                ranges.remove(target.clone());
            }
            // Joining two ranges can only refuse more.
            if ranges.len() > MAX_RANGE_COUNT {
                let starts = Vec::from_iter(ranges.iter().take(2).map(|range| range.start));
                ranges.insert(starts[0]..starts[1]);
            }
        }
    }

    /// Fails if `change` may be Linux's own truncation after a failed asynchronous write through `handle`.
    /// That has the kernel's cached size, which may lack another client's growth.
    pub(super) fn check_rollback(&self, handle: FileHandle, change: &Change) -> Result<()> {
        let (descriptor, version) =
            (self.get_descriptor(handle)?, self.last_foreign_change.version);
        if descriptor.has_failed_write
            && matches!(change, Change::Truncate(size) if *size < self.get_size())
            && descriptor.opened_version < version
            && self.size_versions.get(&descriptor.inode) != Some(&version)
        {
            tracing::warn!(
                "cannot truncate {} after a failed write: another client has changed it",
                self.path
            );
            return Err(Errno::ESTALE.into());
        }
        Ok(())
    }
}

impl Session {
    /// Follows a write or a truncation through `handle`.
    pub(crate) fn set_write_failure(&self, handle: FileHandle, has_failed_write: bool) {
        self.state
            .lock()
            .descriptors
            .entry(handle)
            .and_modify(|it| it.has_failed_write = has_failed_write);
    }

    /// Records the size that `request` shows: to `handle` for `SEEK_END`, and for `fstat` to each descriptor
    /// of the inode that its process has opened or written.
    pub(crate) fn record_known_size(&self, request: SizeRequest, handle: Option<FileHandle>) {
        let SizeRequest { inode, size, caller, follows_lookup, .. } = request;
        let pid = std::cell::LazyCell::new(|| self.write_back.kernel.get_process_id(caller).pid);
        let is_fstat = handle.is_none() && !follows_lookup && caller != ThreadId::UNMAPPED;
        let state = &mut *self.state.lock();
        let foreign_version = state.last_foreign_change.version;
        for (own_handle, it) in state.descriptors.iter_mut().filter(|(_, it)| it.can_write) {
            let has_shrunk = size < it.base.size && it.base.version < foreign_version;
            if (has_shrunk || !it.unseen_growth.is_empty())
                && (handle == Some(*own_handle)
                    || (is_fstat && it.inode == inode && it.is_used_by(*pid)))
            {
                if size > 0 {
                    it.unseen_growth.remove(0..size);
                }
                it.unseen_growth.extend(has_shrunk.then_some(size..it.base.size));
            }
        }
    }
}
