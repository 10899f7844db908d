//! Keeps the pages that the kernel caches for an inode at one version.
//!
//! Mappings use those pages, and so do `sendfile`, `splice` and `copy_file_range` in most kernels.
//! The first page fixes the version. After another client's change, an inode that has only readers
//! keeps that version, and later lookups get a new inode. Any other inode drops its pages.
//!
//! The kernel's size of the inode must match that version. The mount can raise it. The kernel lowers
//! it at a short read, but only if the attributes were not invalidated while that read was in flight.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, FileHandle, INodeNo};
use tokio::time::{Instant, sleep, timeout};
use truckee_client::{ContentId, FileStatus, VersionView};

use super::Session;
use super::locking::RELEASE_DELAY;
use super::state::{Descriptor, Revision, State};
use crate::errno::Result;
use crate::kernel::ThreadId;
use crate::prefetch::{Prefetcher, Source};

/// How often the first page is read while its version is replaced before the read returns.
const MAX_FIRST_READ_COUNT: usize = 4;
/// How long an invalidation of the attributes waits for short reads.
const MAX_SHORT_READ_WAIT: Duration = Duration::from_secs(5);
const SHORT_READ_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The kernel raises the size at once, but may then wait for the very read that is being served.
const EXTENSION_TIMEOUT: Duration = Duration::from_millis(50);
/// How long a reply may stay in flight to its thread, and then displace a newer one.
const MAX_REPLY_DELAY: Duration = Duration::from_secs(1);

pub(super) struct CachedPages {
    revision: Revision,
    /// It reads `revision` after another client has replaced it.
    pinned_reader: Option<Arc<Prefetcher>>,
}

impl Descriptor {
    pub(super) fn has_writable_mapping(&self) -> bool {
        self.can_write && self.mapped_base.is_some()
    }
}

impl State {
    fn list_descriptors(&self, inode: INodeNo) -> impl Iterator<Item = &Descriptor> {
        self.descriptors.values().filter(move |descriptor| descriptor.inode == inode)
    }

    pub(super) fn remove_descriptor(&mut self, handle: FileHandle) {
        // The kernel drops the pages at the next open.
        if let Some(Descriptor { inode, .. }) = self.descriptors.remove(&handle)
            && self.list_descriptors(inode).next().is_none()
        {
            self.pages.remove(&inode);
            self.detached_inodes.remove(&inode);
        }
    }

    /// Forgets the pages of the inodes of the descriptors that `predicate` selects, and returns
    /// those inodes.
    fn remove_pages(
        &mut self,
        predicate: impl Fn(&Self, &Descriptor) -> bool,
    ) -> BTreeSet<INodeNo> {
        let selected = self.descriptors.values().filter(|descriptor| predicate(self, descriptor));
        let inodes: BTreeSet<_> = selected.map(|descriptor| descriptor.inode).collect();
        self.pages.retain(|inode, _| !inodes.contains(inode));
        inodes
    }

    /// Returns the inodes that may have dirty pages.
    pub(super) fn list_writable_mappings(&self) -> BTreeSet<INodeNo> {
        let mapped =
            self.descriptors.values().filter(|descriptor| descriptor.has_writable_mapping());
        mapped.map(|descriptor| descriptor.inode).collect()
    }

    /// Follows a commit of this mount. The kernel has dropped the pages that it changed.
    pub(super) fn advance_pages(&mut self, old: &FileStatus, new: &FileStatus) {
        for (inode, pages) in &mut self.pages {
            if !self.detached_inodes.contains(inode)
                && pages.revision.content_id == old.content_id
                && old.content_id != new.content_id
            {
                (pages.revision, pages.pinned_reader) = (new.into(), None);
            }
        }
    }

    fn is_changing(&self) -> bool {
        self.exclusive_lease.is_some() || !self.queue.is_empty()
    }

    fn has_stale_pages(&self, inode: INodeNo) -> bool {
        self.pages.get(&inode).is_some_and(|pages| pages.revision.is_superseded(&self.base))
    }

    /// Returns whether the pages of `inode` may stay at an old version. Writers and holders of locks
    /// need the latest one, and must share one page cache.
    fn can_keep_pages(&self, inode: INodeNo) -> bool {
        self.list_descriptors(inode)
            .all(|descriptor| !descriptor.can_write && !descriptor.has_locked)
    }

    /// Returns whether `inode` keeps the pages of a version other than the newest, or than one with
    /// `size`.
    fn keeps_other_version(&self, inode: INodeNo, size: u64) -> bool {
        let has_other_size = self.pages.get(&inode).is_some_and(|it| it.revision.size != size);
        self.can_keep_pages(inode)
            && (self.has_stale_pages(inode) || (has_other_size && !self.is_changing()))
    }

    /// Records a page read, and returns whether it repeats the descriptor's first. The kernel has
    /// then dropped the pages, as it does for each new mapping.
    fn record_page_read(
        &mut self,
        handle: FileHandle,
        caller: ThreadId,
        offset: u64,
    ) -> Result<bool> {
        let first_read = &mut self.get_descriptor(handle)?.first_page_read;
        let is_repeated = first_read.is_some_and(|(_, first_offset)| first_offset == offset);
        first_read.get_or_insert((caller, offset));
        Ok(is_repeated)
    }
}

impl Session {
    /// Reads `bytes` into the page cache of the inode of `handle`, and returns them with the
    /// contents that they come from. The kernel's size is at least `min_size`.
    pub(crate) async fn read_pages(
        self: &Arc<Self>,
        (handle, caller): (FileHandle, ThreadId),
        reader: &Prefetcher,
        bytes: Range<u64>,
        min_size: u64,
    ) -> Result<(ContentId, Bytes)> {
        let (inode, is_remapped, _short_read) = {
            let mut state = self.state.lock();
            let inode = state.get_descriptor(handle)?.inode;
            let is_repeated = state.record_page_read(handle, caller, bytes.start)?;
            let may_be_short =
                state.pages.get(&inode).is_none_or(|pages| bytes.end > pages.revision.size);
            let is_remapped = is_repeated && state.list_descriptors(inode).count() == 1;
            (inode, is_remapped, may_be_short.then(|| self.short_reads.clone()))
        };
        let find_old_version = |state: &State| {
            let pages = state.pages.get(&inode)?;
            // A process must see what its own mount has written through the same inode.
            let needs_latest = is_remapped || (state.is_changing() && !state.can_keep_pages(inode));
            let reader = pages.pinned_reader.clone().filter(|_| !needs_latest)?;
            state.has_stale_pages(inode).then_some((pages.revision.content_id, reader))
        };
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let old_version = {
                let state = &mut *self.state.lock();
                Self::record_mappings(state, inode, handle);
                find_old_version(state)
            };
            if let Some((content_id, reader)) = old_version {
                return Ok((content_id, reader.read_range(bytes).await?.1));
            }
            let (view, data, _) = self.read_range(reader, bytes.clone()).await?;
            let status = view.get_status();
            let needs_extension = {
                let state = &mut *self.state.lock();
                let cached = state.pages.get(&inode).map(|pages| pages.revision);
                let is_current = state.is_current(status.into());
                match cached {
                    // The kernel may already have the size of a newer version.
                    None if !is_current && attempt_count < MAX_FIRST_READ_COUNT => continue,
                    None => {}
                    Some(cached)
                        if cached.content_id == status.content_id
                            || (is_current && !state.has_stale_pages(inode)) =>
                    {
                        return Ok((status.content_id, data));
                    }
                    Some(cached) if cached.version > status.version => continue,
                    Some(_) if find_old_version(state).is_some() => continue,
                    Some(_) => self.drop_pages_in_background(state, inode),
                }
                Self::start_pages(state, (inode, handle), reader, &view);
                min_size < status.size && !state.is_changing() && state.can_keep_pages(inode)
            };
            if needs_extension {
                self.extend_kernel_size(inode, &view).await?;
            }
            return Ok((status.content_id, data));
        }
    }

    async fn extend_kernel_size(&self, inode: INodeNo, view: &VersionView) -> Result<()> {
        let size = view.get_status().size;
        let extension =
            self.write_back.kernel.extend_size(inode, size, view.read(size - 1, 1).await?[0]);
        Ok(timeout(EXTENSION_TIMEOUT, extension).await.unwrap_or(Ok(())).map_err(Errno::from)?)
    }

    /// Records that the first cached page of `inode` comes from `view`.
    fn start_pages(
        state: &mut State,
        (inode, handle): (INodeNo, FileHandle),
        reader: &Prefetcher,
        view: &VersionView,
    ) {
        let status = view.get_status();
        // This mount may have committed since the read.
        let is_current = state.is_current(status.into());
        let revision = Revision::from(if is_current { &state.base } else { status });
        let needs_pin = !state.is_changing() && revision.content_id == status.content_id;
        let pinned_reader = needs_pin.then(|| reader.pin_view(view));
        state.pages.insert(inode, CachedPages { revision, pinned_reader });
        Self::record_mappings(state, inode, handle);
    }

    /// The kernel does not say which descriptors are mapped, so each that can be counts.
    fn record_mappings(state: &mut State, inode: INodeNo, reader: FileHandle) {
        let Some(revision) = state.pages.get(&inode).map(|pages| pages.revision) else { return };
        for (handle, descriptor) in &mut state.descriptors {
            let can_map_for_writing = descriptor.can_read && descriptor.can_write;
            if descriptor.inode == inode && (*handle == reader || can_map_for_writing) {
                descriptor.mapped_base.get_or_insert(revision);
            }
        }
    }

    /// Makes the kernel write back and drop the pages of `inodes`.
    pub(super) async fn invalidate_inodes(&self, inodes: impl IntoIterator<Item = INodeNo>) {
        for inode in inodes {
            if let Err(error) = self.write_back.kernel.invalidate_pages(inode).await {
                tracing::debug!("cannot invalidate inode {inode}: {error}");
            }
        }
    }

    fn drop_pages_in_background(self: &Arc<Self>, state: &mut State, inode: INodeNo) {
        state.pages.remove(&inode);
        let session = self.clone();
        tokio::spawn(async move { session.invalidate_inodes([inode]).await });
    }

    /// Moves the pages of each inode to the version of `view`, if that has only grown the file.
    pub(super) async fn extend_pages(&self, view: &VersionView) {
        let status = view.get_status();
        let readers: Vec<_> = {
            let state = self.state.lock();
            let find_pin = |(inode, pages): (&INodeNo, &CachedPages)| {
                let reader = pages.pinned_reader.clone()?;
                (!state.detached_inodes.contains(inode) && pages.revision.is_superseded(status))
                    .then_some((*inode, reader))
            };
            state.pages.iter().filter_map(find_pin).collect()
        };
        for (inode, reader) in readers {
            let Source::Pinned(pin) = reader.get_source() else { continue };
            let old = pin.get_status();
            if old.size < status.size
                && pin.to_view().has_same_range(view, 0..old.size).await.unwrap_or(false)
                && let state = &mut *self.state.lock()
                && state.can_keep_pages(inode)
                && let Some(pages) = state.pages.get_mut(&inode)
                && pages.revision.content_id == old.content_id
            {
                (pages.revision, pages.pinned_reader) =
                    (status.into(), Some(reader.pin_view(view)));
            }
        }
    }

    /// Serves a lookup that has found `inode` with `size`. Returns whether it must get a new inode.
    pub(crate) fn detach_stale_inode(self: &Arc<Self>, inode: INodeNo, size: u64) -> bool {
        let state = &mut *self.state.lock();
        let keeps_pages = state.keeps_other_version(inode, size);
        if keeps_pages {
            state.detached_inodes.insert(inode);
        } else if state.has_stale_pages(inode) {
            self.drop_pages_in_background(state, inode);
        }
        keeps_pages
    }

    /// Records that later lookups get another inode, whose writes do not reach the pages of `inode`.
    pub(crate) fn detach_inode(&self, inode: INodeNo) {
        let state = &mut *self.state.lock();
        if state.list_descriptors(inode).next().is_some() {
            state.detached_inodes.insert(inode);
        }
    }

    /// Prepares a reply to `caller` with the `size` of `inode`, for an `lseek` if `is_seek`. If other
    /// threads still read pages of another version, the kernel passes the reply on without adopting it.
    pub(crate) async fn prepare_size_reply(
        &self,
        inode: INodeNo,
        size: u64,
        caller: ThreadId,
        is_seek: bool,
    ) -> Result<()> {
        let (file, old_sizes, is_contended) = {
            let state = &mut *self.state.lock();
            state.size_replies.retain(|it| it.0 != caller && it.1.elapsed() < MAX_REPLY_DELAY);
            state.size_replies.truncate(1);
            state.size_replies.insert(0, (caller, Instant::now()));
            let mut old_sizes: Vec<_> =
                state.pages.iter().map(|(inode, pages)| (*inode, pages.revision.size)).collect();
            let inodes = state.remove_pages(|state, descriptor| {
                let (is_target, other) = (descriptor.inode == inode, descriptor.inode);
                // The caller's previous copy may not have been released yet.
                let is_closing =
                    descriptor.close_time.is_some_and(|time| time.elapsed() < RELEASE_DELAY);
                let is_reader = descriptor.first_page_read.is_some_and(|it| it.0 == caller)
                    && (is_target || caller != ThreadId::UNMAPPED)
                    && !(is_closing && state.list_descriptors(other).count() > 1);
                let needs_latest = is_seek
                    || !state.can_keep_pages(other)
                    || state.list_descriptors(other).all(|it| it.thread == caller);
                state.has_stale_pages(other) && (is_reader || (is_target && needs_latest))
            });
            old_sizes.retain(|(inode, _)| inodes.contains(inode));
            (state.file.clone(), old_sizes, state.size_replies.len() > 1)
        };
        for (stale_inode, old_size) in old_sizes {
            // A notification would discard this reply, whose new size makes the kernel drop the pages.
            if stale_inode == inode && old_size != size && !is_contended {
                continue;
            }
            if old_size < size
                && let Some(last_byte) = file.read(size - 1, 1).await?.data.first()
            {
                let extension = self.write_back.kernel.extend_size(stale_inode, size, *last_byte);
                extension.await.map_err(Errno::from)?;
            }
            self.invalidate_inodes([stale_inode]).await;
        }
        if !is_seek && self.state.lock().keeps_other_version(inode, size) {
            self.wait_for_short_reads().await;
            self.write_back.kernel.invalidate_attributes(inode).map_err(Errno::from)?;
        }
        Ok(())
    }

    pub(crate) async fn wait_for_short_reads(&self) {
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

    /// Keeps the repetition of a failed first read from counting as a new mapping.
    pub(crate) fn forget_page_read(&self, handle: FileHandle) -> Result<()> {
        self.state.lock().get_descriptor(handle)?.first_page_read = None;
        Ok(())
    }

    /// Returns the size of the version whose pages `inode` caches.
    pub(crate) fn get_page_cache_size(&self, inode: INodeNo) -> Option<u64> {
        Some(self.state.lock().pages.get(&inode)?.revision.size)
    }

    pub(crate) fn has_pages(&self, inode: INodeNo) -> bool {
        self.state.lock().pages.contains_key(&inode)
    }

    /// Drops the stale pages of `inode`, which has just been opened, unless it has only readers.
    pub(crate) async fn refresh_pages(&self, inode: INodeNo) {
        let is_dropped = {
            let mut state = self.state.lock();
            state.has_stale_pages(inode)
                && !state.can_keep_pages(inode)
                && state.pages.remove(&inode).is_some()
        };
        self.invalidate_inodes(is_dropped.then_some(inode)).await;
    }

    /// Makes the mappings of writers and lock holders show the newest version, and lets them write.
    pub(super) async fn refresh_mappings(&self) {
        let inodes = self.state.lock().remove_pages(|state, descriptor| {
            (state.has_stale_pages(descriptor.inode)
                || descriptor.mapped_base.is_some_and(|base| !state.is_current(base)))
                && !state.can_keep_pages(descriptor.inode)
        });
        self.invalidate_inodes(inodes.clone()).await;
        let state = &mut *self.state.lock();
        for descriptor in state.descriptors.values_mut() {
            if inodes.contains(&descriptor.inode) && descriptor.mapped_base.is_some() {
                descriptor.mapped_base = Some((&state.base).into());
            }
        }
    }
}
