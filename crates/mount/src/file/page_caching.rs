//! Lets the kernel answer `read` calls from its page cache, for an inode that only ever shows one version.
//!
//! That is a retained version, or a file that `--pin` has pinned. Any other inode's pages would need an
//! invalidation at another client's write, which a stopped mount cannot send.

use std::time::Duration;

use fuser::{FileHandle, FopenFlags};

use crate::inode::ShownVersions;
use crate::inode::contents::Contents;
use crate::kernel::ThreadId;
use crate::volume::Volume;

/// After this time the kernel asks for such an inode's size again before a `read`.
const FIXED_ATTRIBUTE_TIMEOUT: Duration = Duration::from_secs(1);

impl Volume {
    /// Returns the flags for the reply to the `open` of `handle` by `caller`, if its inode has one version.
    pub(crate) fn select_cache_flags(
        &self,
        handle: FileHandle,
        caller: ThreadId,
    ) -> Option<FopenFlags> {
        if let Ok(reader) = self.version_readers.get_handle(handle) {
            return reader.is_immutable.then_some(FopenFlags::FOPEN_KEEP_CACHE);
        }
        let open_file = self.open_files.get_handle(handle).ok()?;
        let (node, pin) = (&open_file.node, open_file.node.get_pin()?);
        if node.state.lock().shown_versions != ShownVersions::One(pin.get_status().version) {
            return None;
        }
        let contents = Contents::new(node.get_file_id(), pin.get_status());
        // The check for a stale save must see the reads of an unmapped caller, and those that renew a base.
        let needs_requests = !self.options.is_read_only
            && (caller == ThreadId::UNMAPPED || open_file.base.has_other_base(contents));
        if !needs_requests && node.state.lock().has_pinned_pages {
            open_file.base.record_cached_file(contents);
        }
        let mut flags = FopenFlags::FOPEN_KEEP_CACHE;
        flags.set(FopenFlags::FOPEN_DIRECT_IO, needs_requests);
        Some(flags)
    }

    /// Returns how long the kernel may keep the attributes for which it asks through `handle`. Each lookup
    /// ends that time.
    pub(crate) fn get_attribute_timeout(&self, handle: Option<FileHandle>) -> Duration {
        let is_fixed = handle.is_some_and(|handle| match self.version_readers.get_handle(handle) {
            Ok(reader) => reader.is_immutable,
            Err(_) => self.open_files.get_handle(handle).is_ok_and(|it| {
                it.node.get_pin().is_some() && !it.node.state.lock().has_outdated_reader
            }),
        });
        if is_fixed { FIXED_ATTRIBUTE_TIMEOUT } else { Duration::ZERO }
    }
}
