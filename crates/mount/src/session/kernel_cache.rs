//! Corrects the size that the kernel keeps for an inode.
//!
//! No name is cached, so a call looks up every component of its path. The mount could not validate
//! a cached directory later, because `chdir` and an `O_PATH` open send no further request.
//!
//! Attributes are not cached either, but the kernel keeps one size for each inode, which
//! `SEEK_END`, `sendfile` and mappings use. It takes that size from a reply only if nothing has
//! updated or invalidated the attributes since the request was sent. So an invalidation discards
//! the replies in flight to other threads, and can leave the old size in place.

use super::Session;
use crate::errno::Result;
use crate::inode::Node;
use crate::kernel::Kernel;

impl Node {
    /// Records that the kernel raises its size to `size` without a reply that has attributes.
    pub(crate) fn record_extension(&self, size: u64) {
        let mut state = self.state.lock();
        state.extended_size = state.extended_size.max(size);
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

    /// Gives the kernel the `size` to which another client has grown the file, for `SEEK_END`. An older
    /// reply to another thread could displace the reply that has it. The node has no cached pages.
    pub(crate) async fn report_growth(&self, session: &Session, size: u64) -> Result<()> {
        // The notification displaces that reply too, so the kernel's size must not be larger.
        let has_grown = {
            let state = self.state.lock();
            state.extended_size < size
                && state.recent_sizes.iter().max() == Some(&size)
                && state.recent_sizes.iter().any(|old_size| *old_size < size)
        };
        if has_grown {
            session.raise_kernel_size(self.number, size).await?;
            self.record_extension(size);
            session.invalidate_inodes([self.number]).await;
        }
        Ok(())
    }
}
