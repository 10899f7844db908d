//! Corrects the size that the kernel keeps for an inode.
//!
//! No name is cached, so a call looks up every component of its path. The mount could not validate
//! a cached directory later, because `chdir` and an `O_PATH` open send no further request.
//!
//! Attributes are not cached either, but the kernel keeps one size for each inode, which
//! `SEEK_END`, `sendfile` and mappings use. It takes that size from a reply only if nothing has
//! updated or invalidated the attributes since the request was sent. So an invalidation discards
//! the replies in flight to other threads, and can leave the old size in place.

use tokio::time::timeout;
use truckee_directory::FileKind;

use super::page_reads::MAX_PROBE_WAIT;
use crate::errno::Result;
use crate::inode::Node;
use crate::kernel::Kernel;

/// The probes for one reply, each of which another thread's reply can overtake.
const MAX_RESIZE_ATTEMPT_COUNT: usize = 32;

impl Node {
    /// Records that the kernel raises its size to `size` without a reply that has attributes.
    pub(crate) fn record_extension(&self, size: u64) {
        let mut state = self.state.lock();
        state.extended_size = state.extended_size.max(size);
        state.kernel_size = state.kernel_size.max(Some(size));
    }

    /// Records that the kernel sets its size to `size`.
    pub(crate) fn set_kernel_size(&self, size: u64) {
        self.state.lock().kernel_size = Some(size);
    }

    /// Returns whether the node is a regular file, for which the kernel has a size other than `size`.
    pub(crate) fn has_other_size(&self, size: u64) -> bool {
        self.kind == FileKind::File && self.state.lock().kernel_size.is_some_and(|it| it != size)
    }

    /// Precedes a reply with `size` to a program's thread, and keeps it from changing the kernel's size.
    ///
    /// That thread would then truncate the page cache at an unknown time, and so zero a part of any later
    /// version. With `may_resize` a probe changes the size instead, because the mount sees its end.
    pub(crate) async fn prepare_reply(
        &self,
        kernel: &dyn Kernel,
        size: u64,
        may_resize: bool,
    ) -> Result<()> {
        let is_resizing = kernel.find_min_probed_size(self.number).is_some_and(|it| it != size);
        if !(is_resizing || self.has_other_size(size)) {
            return Ok(());
        }
        for _ in (0..MAX_RESIZE_ATTEMPT_COUNT).take_while(|_| may_resize) {
            if self.state.lock().kernel_size > Some(size) {
                // A pipe or socket may refer to the page that the truncation would zero.
                _ = kernel.invalidate_pages(self.number).await;
            }
            // The probe that has changed the size can then wait for a page read.
            let Ok(result) = timeout(MAX_PROBE_WAIT, kernel.refresh_size(self.number)).await else {
                break;
            };
            let Ok(Some(new_size)) = result else {
                // Without a probe, as after a lazy unmount, only the reply can change the size.
                self.set_kernel_size(size);
                return Ok(());
            };
            if new_size == size || Some(&new_size) == self.state.lock().recent_sizes.front() {
                break;
            }
        }
        Ok(kernel.invalidate_attributes(self.number)?)
    }

    /// Makes the kernel ignore the reply in flight that has `size`. Its record would otherwise displace
    /// that of the size which the kernel keeps.
    pub(crate) fn discard_size_reply(&self, kernel: &dyn Kernel, size: u64) -> Result<()> {
        kernel.invalidate_attributes(self.number)?;
        let sizes = &mut self.state.lock().recent_sizes;
        let index = sizes.iter().position(|it| *it == size).filter(|_| sizes.len() > 1);
        index.and_then(|index| sizes.remove(index));
        Ok(())
    }
}
