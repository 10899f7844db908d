//! Serves reads into the page cache, and sends the notifications that `pages` calls for.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, FileHandle, INodeNo};
use tokio::time::{Instant, sleep, timeout};
use truckee_client::{Prefetcher, VersionView};

use super::Session;
use super::event::Event;
use super::pages::{PageVerdict, SizeRequest};
use super::state::State;
use crate::errno::Result;
use crate::inode::Node;
use crate::inode::attributes::InodeAttributes;
use crate::inode::contents::Contents;
use crate::kernel::{ThreadId, list_ancestor_pids};

/// How often the first page is read while its version is replaced before the read returns.
const MAX_FIRST_READ_COUNT: usize = 4;
/// How long an invalidation of the attributes waits for short reads.
const MAX_SHORT_READ_WAIT: Duration = Duration::from_secs(5);
const SHORT_READ_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// How long a request for the size of an open file waits until the kernel has adopted it.
const MAX_RESIZE_WAIT: Duration = Duration::from_secs(10);

impl Session {
    /// Reads `bytes` into the page cache of the inode of `handle`, and returns them with the
    /// contents that they come from.
    pub(crate) async fn read_pages(
        self: &Arc<Self>,
        (handle, caller): (FileHandle, ThreadId),
        reader: &Prefetcher,
        bytes: Range<u64>,
    ) -> Result<(Contents, Bytes)> {
        let read =
            self.update_pages(|state| state.begin_page_read(handle, caller, bytes.clone()))?;
        let cached_size = self.inspect_state(|state| state.get_page_cache_size(read.inode));
        let _short_read = (cached_size < Some(bytes.end)).then(|| self.short_reads.clone());
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            if let Some((contents, reader)) = self.update_pages(|state| {
                state.record_mappings(read);
                let source = state.find_pinned_source(read);
                source.inspect(|_| state.reset_page_origins(read.inode, bytes.clone()))
            }) {
                match reader.read_range(bytes.clone()).await {
                    // Servers may have lost the pin, while a later version has the same contents.
                    Err(_) if attempt_count == 1 => {}
                    result => return Ok((contents, result?.1)),
                }
            }
            let (view, data, _) = match self.read_locked_pages(read.inode, bytes.clone()).await {
                Some(result) if attempt_count == 1 => result,
                _ => self.read_range(reader, bytes.clone()).await?,
            };
            let (status, may_retry) = (view.get_status(), attempt_count < MAX_FIRST_READ_COUNT);
            let verdict = self.update_pages(|state| {
                let verdict = state.finish_page_read(read, &view, may_retry);
                if matches!(verdict, PageVerdict::Serve) {
                    state.reset_page_origins(read.inode, bytes.clone());
                }
                verdict
            });
            match verdict {
                PageVerdict::Retry => continue,
                PageVerdict::Refuse => return Err(Errno::ESTALE.into()),
                PageVerdict::Serve => {}
            }
            if read.can_write {
                let view = view.clone();
                self.send_event(Event::Read { handle, bytes, view, is_explicit: false });
            }
            return Ok((Contents::new(self.file_id, status), data));
        }
    }

    /// Precedes the reply with a page of `inode`, which shows the rewrite of any `drop_flag`.
    pub(crate) fn set_page_drop_flag(
        self: &Arc<Self>,
        inode: INodeNo,
        drop_flag: Option<Arc<AtomicBool>>,
    ) {
        self.update_pages(|state| state.set_page_drop_flag(inode, drop_flag));
    }

    pub(crate) fn has_pages(&self, inode: INodeNo) -> bool {
        self.inspect_state(|state| state.pages.contains_key(&inode))
    }

    /// Makes the kernel write back and drop the pages of `inodes`.
    pub(crate) async fn invalidate_inodes(&self, inodes: impl IntoIterator<Item = INodeNo>) {
        for inode in inodes {
            self.invalidate_range(inode, None).await;
        }
    }

    /// Moves the pages of each inode to the version of `view`, if that has only grown the file.
    pub(super) async fn extend_pages(self: &Arc<Self>, view: &VersionView) {
        let list_pages = || self.inspect_state(|state| state.list_shorter_pages(view.get_status()));
        let mut shorter_pages = list_pages();
        while let Some((inode, old)) = shorter_pages.pop() {
            let (size, old_contents) = (old.get_status().size, old.get_status().content_id);
            if old.has_same_range(view, 0..size).await.unwrap_or(false) {
                self.update_pages(|state| state.extend_pages(inode, old_contents, view));
                // Another thread may have moved them to a version between the two.
                let is_moved = |(other, pinned): &(INodeNo, VersionView)| {
                    *other == inode && pinned.get_status().version > old.get_status().version
                };
                shorter_pages.extend(list_pages().into_iter().filter(is_moved));
            }
        }
    }

    /// Serves a lookup that has found `inode` with `snapshot`. Returns whether it must get a new inode.
    pub(crate) fn detach_stale_inode(
        self: &Arc<Self>,
        inode: INodeNo,
        snapshot: InodeAttributes,
    ) -> bool {
        self.update_pages(|state| state.detach_stale_inode(inode, snapshot))
    }

    /// Prepares the reply to `request`. If other threads still read pages of another version, the
    /// kernel passes the reply on without adopting it. A mapping of that size would then have the wrong
    /// length, so an `fstat` fails with `ESTALE`.
    pub(crate) async fn prepare_size_reply(
        self: &Arc<Self>,
        node: &Node,
        request: SizeRequest,
        may_change_size: bool,
    ) -> Result<()> {
        let (SizeRequest { inode, size, is_seek, .. }, kernel) = (request, &self.write_back.kernel);
        let (has_conflict, stale_inodes) = self.update_pages(|state| {
            if request.has_waited && state.meets_page_user(request) {
                return (true, Vec::new());
            }
            (state.has_size_conflict(request), state.take_caller_pages(request))
        });
        if has_conflict {
            let (path, pid) = (
                self.inspect_state(|state| state.path.clone()),
                kernel.get_process_id(request.caller).pid,
            );
            tracing::warn!(
                "{path} may be mapped at an older version; process {pid} must open it again"
            );
            return Err(Errno::ESTALE.into());
        }
        for (stale_inode, old_size) in stale_inodes {
            self.invalidate_inodes([stale_inode]).await;
            // `sendfile` sends no request for a page past the old size.
            if old_size < size && stale_inode != inode {
                let get_size = || self.get_kernel_size(stale_inode, self.get_size());
                let result = timeout(
                    MAX_RESIZE_WAIT,
                    Box::pin(self.probe_until_adopted(stale_inode, get_size)),
                )
                .await;
                self.reset_size_verification(stale_inode);
                result.ok().and_then(std::io::Result::ok).ok_or(Errno::ESTALE)?;
            }
        }
        if is_seek && self.inspect_state(|state| state.find_min_size(inode) > Some(size)) {
            return Err(Errno::ESTALE.into());
        }
        let keeps_other_version = |state: &State| {
            state.keeps_other_version(inode, size) && !state.has_requested_pages(request)
        };
        if !is_seek && self.inspect_state(keeps_other_version) {
            self.wait_for_short_reads().await;
            return node.discard_size_reply(&**kernel, size);
        }
        let may_resize =
            may_change_size && node.has_other_size(size) && self.needs_probe(node, size).await;
        match node.prepare_reply(&**kernel, (size, may_resize), MAX_RESIZE_WAIT).await? {
            true => Ok(()),
            // `SEEK_END` and `sendfile` would use the old size.
            false => Err(Errno::ESTALE.into()),
        }
    }

    async fn wait_for_short_reads(&self) {
        let deadline = Instant::now() + MAX_SHORT_READ_WAIT;
        // A second idle poll covers a reply that is being sent, and a request that is being read.
        let mut idle_count = 0;
        loop {
            idle_count = if Arc::strong_count(&self.short_reads) > 1 { 0 } else { idle_count + 1 };
            if idle_count == 2 || Instant::now() >= deadline {
                return;
            }
            sleep(SHORT_READ_POLL_INTERVAL).await;
        }
    }

    /// Drops the stale pages of `inode`, which has just been opened or written, unless it has only
    /// readers. The kernel may have kept their size too.
    pub(crate) async fn refresh_pages(self: &Arc<Self>, inode: INodeNo) {
        if self.update_pages(|state| state.take_stale_pages(inode)) {
            self.invalidate_inodes([inode]).await;
            // After a failure, the next `fstat` or lock corrects the size.
            _ = self.write_back.kernel.refresh_size(inode).await;
        }
    }

    /// Returns the size that the kernel must keep for `inode`, whose file has `size`.
    pub(crate) fn get_kernel_size(&self, inode: INodeNo, size: u64) -> u64 {
        self.inspect_state(|state| {
            let is_kept = state.has_stale_pages(inode) && state.keeps_other_version(inode, size);
            let kept_size = state.get_page_cache_size(inode).filter(|_| is_kept).unwrap_or(size);
            let min_size =
                state.is_revalidating(inode).then_some(size).max(state.find_min_size(inode));
            kept_size.max(min_size.unwrap_or(0))
        })
    }

    /// Follows a lock by process `pid` through `handle`, whose mappings may belong to other descriptors.
    pub(super) fn extend_lock_to_mappings(self: &Arc<Self>, handle: FileHandle, pid: u32) {
        self.update_pages(|state| {
            let opener_pid = state.get_descriptor(handle).map_or(pid, |locker| locker.process.pid);
            let kernel = &*self.write_back.kernel;
            let list_pids = || list_ancestor_pids(kernel, pid).chain([opener_pid]).collect();
            state.extend_lock_to_mappings(list_pids);
        });
    }

    /// Makes the mappings that follow a lock show the newest version, and lets them write.
    pub(super) async fn refresh_mappings(self: &Arc<Self>) {
        let inodes = self.update_pages(|state| state.take_locked_pages());
        self.invalidate_inodes(inodes.clone()).await;
        self.update_pages(|state| state.refresh_mappings(&inodes));
    }
}
