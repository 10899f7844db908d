//! Applies a [barrier](super::barriers) to the sizes and pages that the kernel caches.
//!
//! The kernel sends no request for the size that limits `sendfile` and mappings, or from which it takes
//! the offset of an append.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use fuser::{Errno, FileHandle, INodeNo};
use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use truckee_client::FileId;

use super::Session;
use super::descriptor::Descriptor;
use super::state::State;
use super::write_back::STALL_TIMEOUT;
use crate::errno::Result;
use crate::kernel::{Kernel, ThreadId, list_ancestor_pids};

/// The pauses while other requests make the kernel ignore the size.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(50);

impl Descriptor {
    /// Returns whether one of the processes `pids` has opened it, or was the first to read its pages.
    pub(super) fn is_held_by(&self, kernel: &dyn Kernel, pids: &[u32]) -> bool {
        let other_reader = self.page_reader.filter(|reader| *reader != self.thread);
        pids.contains(&self.process.pid)
            || other_reader.is_some_and(|it| pids.contains(&kernel.get_process_id(it).pid))
    }
}

impl State {
    /// Follows the open of `descriptor`. Records whether the kernel has the current size, or gets it from this
    /// mount's writes.
    pub(super) fn record_opened_size(&mut self, descriptor: &Descriptor) {
        let (node_state, size) = (descriptor.node.state.lock(), self.get_size());
        if node_state.kernel_size.is_set_by_writes(size) {
            self.size_versions.entry(descriptor.inode).or_insert(self.last_foreign_change.version);
        }
    }

    /// Returns the inodes without pages that must follow a change through `handle`, and were last told another
    /// size. The kernel updates only the size of the inode that it writes.
    fn list_resized_inodes(&self, handle: FileHandle) -> BTreeSet<INodeNo> {
        let written = self.get_descriptor(handle).map(|it| it.inode).ok();
        let is_resized = |it: &&Descriptor| {
            Some(it.inode) != written
                && it.can_read
                && !(self.pages.contains_key(&it.inode) || self.can_keep_pages(it.inode))
                && it.node.get_pin().is_none()
                && it.node.state.lock().recent_sizes.front() != Some(&self.get_size())
        };
        self.descriptors.values().filter(is_resized).map(|it| it.inode).collect()
    }

    /// Returns the inodes of the descriptors that `is_selected` accepts whose size may be out of date. One
    /// that stays at an older version keeps its size.
    fn list_stale_sizes(&self, is_selected: impl Fn(&Descriptor) -> bool) -> BTreeSet<INodeNo> {
        let is_stale = |descriptor: &Descriptor| {
            self.size_versions.get(&descriptor.inode) != Some(&self.last_foreign_change.version)
                && descriptor.node.get_pin().is_none()
                && !self.keeps_other_version(descriptor.inode, self.get_size())
        };
        self.descriptors
            .values()
            .filter(|it| is_stale(it) && is_selected(it))
            .map(|it| it.inode)
            .collect()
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
                _ = self.raise_locked_size(inode, new_size).await;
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

    /// Raises the kernel's size of `inode` to `size`, by storing the last byte. It does so only under a lease and
    /// without older pages, so that no cached page can have another version.
    async fn raise_locked_size(&self, inode: INodeNo, size: u64) -> Result<()> {
        let find_node = |state: &State| {
            let is_current = state.has_lease()
                && state.queue.is_empty()
                && !(state.has_stale_pages(inode) || state.has_revoked_pages(inode));
            Some(state.list_descriptors(inode).next().filter(|_| is_current)?.node.clone())
        };
        let last_byte = self.get_file().read(size - 1, 1).await?.data.first().copied();
        if let Some((node, last_byte)) = self.inspect_state(find_node).zip(last_byte) {
            self.invalidate_inodes([inode]).await;
            let store =
                async { Ok(self.write_back.kernel.extend_size(inode, size, last_byte).await?) };
            node.track_extension(size, store).await?;
        }
        Ok(())
    }

    /// Follows the grant of a first lock to process `pid` through `handle`. The lock may protect any file
    /// of that process.
    pub(super) async fn refresh_holder(
        self: &Arc<Self>,
        handle: FileHandle,
        pid: u32,
        interrupt: Option<&CancellationToken>,
    ) -> Result<()> {
        let kernel = &*self.write_back.kernel;
        let (inode, opener_pid) = self.inspect_state(|state| {
            state.get_descriptor(handle).map(|it| (it.inode, it.process.pid))
        })?;
        let pids =
            LazyLock::new(|| Vec::from_iter(list_ancestor_pids(kernel, pid).chain([opener_pid])));
        let is_held = |it: &Descriptor| it.is_held_by(kernel, &pids);
        self.refresh_sizes(|it| it.has_locked || is_held(it), Some(inode), interrupt).await?;
        let is_reader = |it: &Descriptor| it.can_read && it.node.get_pin().is_none() && is_held(it);
        let mut others = self.write_back.list_sessions();
        others.retain(|other| {
            !Arc::ptr_eq(other, self)
                && other.inspect_state(|it| it.descriptors.values().any(is_reader))
        });
        join_all(
            others.iter().map(|other| other.refresh_readers(is_reader, self.file_id, interrupt)),
        )
        .await
        .into_iter()
        .collect()
    }

    /// Gives the descriptors that `is_selected` accepts the latest pages and size, after a lock on `lock_file_id`.
    async fn refresh_readers(
        self: &Arc<Self>,
        is_selected: impl Fn(&Descriptor) -> bool,
        lock_file_id: FileId,
        interrupt: Option<&CancellationToken>,
    ) -> Result<()> {
        if !self.inspect_state(State::has_lease) {
            match self.fetch_attributes(&self.get_file().to_cached()).await {
                Err(truckee_client::Error::Deleted) => return Ok(()),
                result => result?,
            };
        }
        let version = self.inspect_state(|state| state.last_foreign_change.version);
        let inodes =
            self.update_pages(|state| state.take_selected_pages(&is_selected, Some(lock_file_id)));
        self.invalidate_inodes(inodes.clone()).await;
        self.update_pages(|state| state.refresh_mappings(&inodes));
        self.refresh_sizes(|it| it.opened_version < version && is_selected(it), None, interrupt)
            .await
    }

    /// Follows a change by `caller` through `handle`. Drops the stale pages of that process's other inodes,
    /// and updates the sizes of the inodes that were opened beside a writer.
    pub(crate) async fn refresh_writer_pages(
        self: &Arc<Self>,
        handle: FileHandle,
        caller: ThreadId,
    ) {
        let kernel = &*self.write_back.kernel;
        let pids = LazyLock::new(|| {
            Vec::from_iter(list_ancestor_pids(kernel, kernel.get_process_id(caller).pid))
        });
        let inodes = self.update_pages(|state| {
            let written =
                state.get_descriptor(handle).ok().filter(|_| !state.pages.is_empty())?.inode;
            Some(state.take_selected_pages(
                |it| it.inode != written && it.is_held_by(kernel, &pids),
                None,
            ))
        });
        for inode in inodes.into_iter().flatten() {
            Box::pin(self.invalidate_inodes([inode])).await;
            // After a failure, the next page read corrects the size.
            _ = kernel.refresh_size(inode).await;
        }
        for inode in self.inspect_state(|state| state.list_resized_inodes(handle)) {
            _ = kernel.refresh_size(inode).await;
        }
    }

    /// Updates the sizes of the descriptors that `is_selected` accepts. That of `locked_inode` must succeed.
    async fn refresh_sizes(
        self: &Arc<Self>,
        is_selected: impl Fn(&Descriptor) -> bool,
        locked_inode: Option<INodeNo>,
        interrupt: Option<&CancellationToken>,
    ) -> Result<()> {
        let (inodes, version) = self.inspect_state(|state| {
            (state.list_stale_sizes(is_selected), state.last_foreign_change.version)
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
                Err(_) if locked_inode != Some(inode) => {}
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
