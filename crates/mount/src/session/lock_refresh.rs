//! Gives the new holder of a lock the current size and pages.
//!
//! The kernel sends no request for the size that limits `sendfile` and mappings, or from which it takes
//! the offset of an append.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileHandle, INodeNo};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::Session;
use super::descriptor::Descriptor;
use super::state::State;
use super::write_back::STALL_TIMEOUT;
use crate::errno::Result;

/// The pauses while other requests make the kernel ignore the size.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(50);

impl State {
    /// Follows the open of `descriptor`. A kernel that has been told only the current size has it.
    pub(super) fn record_opened_size(&mut self, descriptor: &Descriptor) {
        let (node_state, size) = (descriptor.node.state.lock(), self.get_size());
        if node_state.extended_size <= size && node_state.recent_sizes.iter().all(|it| *it == size)
        {
            self.size_versions.entry(descriptor.inode).or_insert(self.last_foreign_change.version);
        }
    }

    /// Returns the inodes of `handle`, of process `pid` and of earlier locks whose size may be out of
    /// date. One that stays at an older version keeps its size.
    fn list_stale_sizes(&self, handle: FileHandle, pid: u32) -> BTreeSet<INodeNo> {
        let is_stale = |descriptor: &Descriptor| {
            self.size_versions.get(&descriptor.inode) != Some(&self.last_foreign_change.version)
                && descriptor.node.get_pin().is_none()
                && !self.keeps_other_version(descriptor.inode, self.get_size())
        };
        let descriptors = self.descriptors.iter().filter(|(other_handle, descriptor)| {
            (**other_handle == handle || descriptor.process.pid == pid || descriptor.has_locked)
                && is_stale(descriptor)
        });
        descriptors.map(|(_, descriptor)| descriptor.inode).collect()
    }
}

impl Session {
    /// Returns once the kernel has the current size of `inode`. Adopting a reply makes it ignore those
    /// to all earlier requests, and later ones are current. It ignores all during a truncation, which may
    /// wait for another client. A notification can then still raise the size. If it must be lowered, a call
    /// without `interrupt` fails with `EAGAIN`.
    async fn refresh_size(
        &self,
        inode: INodeNo,
        interrupt: Option<&CancellationToken>,
    ) -> std::io::Result<Result<()>> {
        let kernel = &self.write_back.kernel;
        // The size may be right already, while an older reply is in flight.
        kernel.invalidate_attributes(inode)?;
        let deadline = Instant::now() + self.get_busy_timeout() + STALL_TIMEOUT;
        let mut retry_delay = MIN_RETRY_DELAY;
        while Instant::now() < deadline {
            let old_size = self.get_size();
            let Some(kernel_size) = kernel.refresh_size(inode).await? else { return Ok(Ok(())) };
            // Another process of this mount may be writing.
            let new_size = self.get_size();
            if (old_size.min(new_size)..=old_size.max(new_size)).contains(&kernel_size) {
                return Ok(Ok(()));
            }
            let is_blocked = |state: &State| state.is_preparing && state.exclusive_lease.is_none();
            if kernel_size < new_size && self.inspect_state(is_blocked) {
                // The next probe shows whether this has failed.
                _ = self.raise_kernel_size(inode, new_size).await;
                if kernel.refresh_size(inode).await? == Some(new_size) {
                    return Ok(Ok(()));
                }
            }
            match interrupt {
                _ if retry_delay < MAX_RETRY_DELAY => {}
                Some(interrupt) if interrupt.is_cancelled() => return Ok(Err(Errno::EINTR.into())),
                None if self.inspect_state(is_blocked) => return Ok(Err(Errno::EAGAIN.into())),
                _ => {}
            }
            sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
        }
        Err(std::io::Error::other("the kernel has ignored every reply"))
    }

    /// Follows the grant of a first lock to process `pid` through `handle`.
    pub(super) async fn refresh_sizes(
        self: &Arc<Self>,
        handle: FileHandle,
        pid: u32,
        interrupt: Option<&CancellationToken>,
    ) -> Result<()> {
        let (inodes, version) = self.inspect_state(|state| {
            (state.list_stale_sizes(handle, pid), state.last_foreign_change.version)
        });
        for inode in inodes {
            let result = self.refresh_size(inode, interrupt).await;
            // Another thread's invalidation of older pages may not have finished.
            self.invalidate_inodes([inode]).await;
            let state = &mut *self.state.lock();
            match result {
                _ if state.list_descriptors(inode).next().is_none() => {}
                Ok(Err(failure)) => return Err(failure),
                Ok(Ok(())) => _ = state.size_versions.insert(inode, version),
                // The kernel may have forgotten the inode of a descriptor that is being released.
                Err(_) if state.get_descriptor(handle)?.inode != inode => {}
                Err(error) => {
                    let path = &state.path;
                    tracing::error!(
                        "cannot lock {path}: cannot update its size through the mount point: {error}"
                    );
                    return Err(Errno::ENOLCK.into());
                }
            }
        }
        Ok(())
    }
}
