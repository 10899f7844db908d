//! Corrects the size that the kernel keeps for an inode.
//!
//! No name is cached, so a call looks up every component of its path. The mount could not validate
//! a cached directory later, because `chdir` and an `O_PATH` open send no further request.
//!
//! Attributes are not cached either, but the kernel keeps one size for each inode, which
//! `SEEK_END`, `sendfile` and mappings use. It takes that size from a reply only if nothing has
//! updated or invalidated the attributes since the request was sent. So an invalidation discards
//! the replies in flight to other threads, and can leave the old size in place.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use truckee_directory::FileKind;

use crate::errno::Result;
use crate::inode::Node;
use crate::kernel::Kernel;

/// The pause after a probe whose reply the kernel has ignored.
const RESIZE_RETRY_DELAY: Duration = Duration::from_millis(1);
/// How long a request waits for one probe. Its caller may hold the lock of the root, which the probe needs.
pub(crate) const MAX_PROBE_WAIT: Duration = Duration::from_secs(1);

impl Node {
    /// Runs `write`, after whose success the kernel raises any smaller size to `end_offset`.
    pub(crate) async fn track_extension(
        &self,
        end_offset: u64,
        write: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        {
            let mut state = self.state.lock();
            state.extended_size = state.extended_size.max(end_offset);
            state.kernel_size.begin_write(end_offset);
        }
        let result = write.await;
        self.state.lock().kernel_size.finish_write(end_offset, result.is_ok());
        result
    }

    /// Records that the kernel sets its size to `size`.
    pub(crate) fn set_kernel_size(&self, size: u64) {
        self.state.lock().kernel_size.set_size(size);
    }

    /// Returns whether the node is a regular file, for which the kernel may have a size other than `size`.
    pub(crate) fn has_other_size(&self, size: u64) -> bool {
        self.kind == FileKind::File && self.state.lock().kernel_size.find_exact_size() != Some(size)
    }

    /// Precedes a reply with `size` to a program's thread, and keeps it from changing the kernel's size.
    ///
    /// That thread would then truncate the page cache at an unknown time, and so zero a part of any later
    /// version. With `may_resize` a probe changes the size instead, because the mount sees its end. Returns
    /// `false` if that has not happened within `max_wait`.
    pub(crate) async fn prepare_reply(
        &self,
        kernel: &dyn Kernel,
        (size, may_resize): (u64, bool),
        max_wait: Duration,
    ) -> Result<bool> {
        if !self.has_other_size(size) {
            return Ok(true);
        }
        let (deadline, mut is_resized) = (Instant::now() + max_wait, !may_resize);
        // Any later probe gets a size that is at least as new as `size`.
        let probe_count = self.state.lock().kernel_size.probe_count;
        while !is_resized && Instant::now() < deadline {
            if self.state.lock().kernel_size.find_max_size() > Some(size) {
                // A pipe or socket may refer to the page that the truncation would zero.
                _ = kernel.invalidate_pages(self.number).await;
            }
            // The probe that has changed the size can then wait for a page read. The next one reports it.
            is_resized = match timeout(MAX_PROBE_WAIT, kernel.refresh_size(self.number)).await {
                Err(_) => false,
                Ok(Ok(Some(new_size))) => {
                    new_size == size || self.state.lock().kernel_size.last_adopted_id > probe_count
                }
                // The kernel has no such inode, and so no pages.
                Ok(Ok(None)) => {
                    self.set_kernel_size(size);
                    return Ok(true);
                }
                // After a lazy unmount only the reply can change the size, and no later page is returned past it.
                Ok(Err(_)) => {
                    self.state.lock().kernel_size.set_unprobed_size(size);
                    return Ok(true);
                }
            };
            if !is_resized {
                sleep(RESIZE_RETRY_DELAY).await;
            }
        }
        kernel.invalidate_attributes(self.number)?;
        Ok(is_resized)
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
