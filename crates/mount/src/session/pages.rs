//! Keeps the pages that the kernel caches for an inode at one version.
//!
//! Mappings use those pages, and so do `sendfile`, `splice` and `copy_file_range` in most kernels.
//! The first page fixes the version. After another client's change the inode keeps that version, and
//! later lookups get a new inode. It drops its pages at a lock, at a write through it, and at a request
//! for its size that a new mapping may follow.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use fuser::{Errno, FileHandle, INodeNo};
use tokio::sync::OnceCell;
use truckee_client::{ContentId, FileId, FileStatus, Prefetcher, ReadSource, Version, VersionView};
use truckee_directory::Attributes;

use super::batch::Batch;
use super::descriptor::{Descriptor, Revision};
use super::job::Job;
use super::state::State;
use crate::errno::Result;
use crate::inode::attributes::InodeAttributes;
use crate::inode::contents::Contents;
use crate::kernel::{ProcessId, ThreadId};
use crate::lock::contention::RELEASE_DELAY;

/// How long after an `open` the first `fstat` of its thread counts as a part of it.
const MAX_FIRST_STATUS_DELAY: Duration = Duration::from_secs(5);

pub(super) struct CachedPages {
    pub(super) revision: Revision,
    /// It reads `revision` after another client has replaced it.
    pub(super) pinned_reader: Option<Arc<Prefetcher>>,
    /// Whether lookups no longer return the inode.
    is_detached: bool,
    /// The reader that has since asked for the file's attributes by path. Unless that was part of an
    /// `open`, it revalidates its descriptor, and its next page read starts the latest version.
    revalidating_thread: Option<ThreadId>,
    /// It is set once the kernel is known to have their size.
    size_verification: Arc<OnceCell<()>>,
    /// The flag that a drop of the uncommitted rewrite which they show sets.
    drop_flag: Option<Arc<AtomicBool>>,
}

impl CachedPages {
    fn new(revision: Revision, pinned_reader: Option<Arc<Prefetcher>>) -> Self {
        Self {
            revision,
            pinned_reader,
            is_detached: false,
            revalidating_thread: None,
            size_verification: Arc::default(),
            drop_flag: None,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct PageRead {
    handle: FileHandle,
    pub(super) inode: INodeNo,
    pub(super) can_write: bool,
}

/// Pinned contents, and their reader.
pub(super) type PageSource = (Contents, Arc<Prefetcher>);

/// What becomes of pages that were read from the latest version.
pub(super) enum PageVerdict {
    Retry,
    /// The inode's other pages have a version that is no longer readable.
    Refuse,
    Serve,
}

/// A `getattr` by `caller` that has found `inode` with `size`.
#[derive(Clone, Copy)]
pub(crate) struct SizeRequest {
    pub(crate) inode: INodeNo,
    pub(crate) size: u64,
    /// The version that has `size`, unless buffered changes follow it.
    pub(crate) version: Option<Version>,
    pub(crate) caller: ThreadId,
    pub(crate) is_seek: bool,
    /// Whether it belongs to a call by path.
    pub(crate) follows_lookup: bool,
    /// Whether it has waited for other users of the pages.
    pub(crate) has_waited: bool,
}

impl State {
    /// Returns the size of the version whose pages `inode` caches.
    pub(crate) fn get_page_cache_size(&self, inode: INodeNo) -> Option<u64> {
        Some(self.pages.get(&inode)?.revision.size)
    }

    pub(super) fn find_size_verification(&self, inode: INodeNo) -> Option<Arc<OnceCell<()>>> {
        Some(self.pages.get(&inode)?.size_verification.clone())
    }

    /// Returns whether the last pages of `inode` have shown a rewrite that was then dropped.
    pub(crate) fn has_dropped_pages(&self, inode: INodeNo) -> bool {
        let flag = self.pages.get(&inode).and_then(|pages| pages.drop_flag.as_ref());
        flag.is_some_and(|flag| flag.load(Ordering::Relaxed))
    }

    /// Precedes the reply with a page of `inode`, which shows the rewrite of any `drop_flag`.
    pub(super) fn set_page_drop_flag(
        &mut self,
        inode: INodeNo,
        drop_flag: Option<Arc<AtomicBool>>,
    ) {
        let was_dropped = self.has_dropped_pages(inode);
        self.pages.entry(inode).and_modify(|pages| pages.drop_flag = drop_flag);
        if was_dropped {
            self.reset_size_verification(inode);
        }
    }

    /// Records that the kernel may have a size for `inode` other than that of its pages, or of the base.
    pub(super) fn reset_size_verification(&mut self, inode: INodeNo) {
        self.size_versions.remove(&inode);
        self.pages.entry(inode).and_modify(|pages| pages.size_verification = Arc::default());
    }

    /// Returns the pinned version of the pages of `inode`.
    pub(crate) fn find_page_view(&self, inode: INodeNo) -> Option<VersionView> {
        match self.pages.get(&inode)?.pinned_reader.as_ref()?.get_source() {
            ReadSource::Pinned(pin) => Some(pin.to_view()),
            ReadSource::Latest(_) => None,
        }
    }

    /// Returns whether a descriptor of `inode` may be copying pages that have been dropped for a rewrite.
    ///
    /// Until it is released, the inode gets no page and no smaller size, so the copy's next call fails.
    pub(crate) fn has_revoked_pages(&self, inode: INodeNo) -> bool {
        self.list_descriptors(inode).any(|it| it.has_revoked_pages)
    }

    fn is_changing(&self) -> bool {
        self.exclusive_lease.is_some() || !self.queue.is_empty()
    }

    pub(super) fn has_stale_pages(&self, inode: INodeNo) -> bool {
        self.pages.get(&inode).is_some_and(|pages| pages.revision.is_superseded(&self.base))
    }

    fn follows_lock(&self, inode: INodeNo) -> bool {
        let mut followers = self.lock_followers.iter().filter_map(|it| self.descriptors.get(it));
        followers.any(|descriptor| descriptor.inode == inode)
    }

    /// Returns whether the pages of `inode` need not follow this mount's changes. Those of writers and
    /// of holders of locks must, and so must those that were opened beside a writer in another inode.
    pub(super) fn can_keep_pages(&self, inode: INodeNo) -> bool {
        // Handles ascend in the order of their opens.
        let descriptors = self.descriptors.values().rev();
        !self.follows_lock(inode)
            && descriptors.skip_while(|it| it.inode != inode).all(|it| !it.can_write)
    }

    /// Returns whether the pages of `inode` may stay at a version that another client has replaced.
    pub(super) fn can_keep_stale_pages(&self, inode: INodeNo) -> bool {
        let has_pin = self.pages.get(&inode).is_some_and(|pages| pages.pinned_reader.is_some());
        let is_awaited = self.redirected_opens.values().any(|target| *target == Some(inode));
        self.can_keep_pages(inode) || (has_pin && !is_awaited && !self.follows_lock(inode))
    }

    /// Returns the size below which the kernel's must not fall, if `inode` has revoked pages.
    pub(super) fn find_min_size(&self, inode: INodeNo) -> Option<u64> {
        let descriptor = self.list_descriptors(inode).find(|it| it.has_revoked_pages)?;
        descriptor.node.state.lock().kernel_size.find_max_size()
    }

    /// Returns whether `inode` keeps the pages of a version other than the newest, or than one with
    /// `size`.
    pub(super) fn keeps_other_version(&self, inode: INodeNo, size: u64) -> bool {
        let has_other_size = self.get_page_cache_size(inode).is_some_and(|cached| cached != size);
        (self.has_stale_pages(inode) && self.can_keep_stale_pages(inode))
            || (has_other_size && !self.is_changing() && self.can_keep_pages(inode))
            || self.find_min_size(inode) > Some(size)
    }

    /// Forgets the pages of the inodes of the descriptors that `predicate` selects, and returns
    /// those inodes.
    fn remove_pages(
        &mut self,
        predicate: impl Fn(&Self, &Descriptor) -> bool,
        is_follower: impl Fn(&Self, FileHandle, &Descriptor) -> bool,
    ) -> BTreeSet<INodeNo> {
        let selected = self.descriptors.values().filter(|descriptor| predicate(self, descriptor));
        let inodes: BTreeSet<_> = selected.map(|descriptor| descriptor.inode).collect();
        let followers =
            self.descriptors.iter().filter(|(handle, it)| is_follower(self, **handle, it));
        let processes = Vec::from_iter(followers.map(|(_, it)| it.process));
        inodes.iter().for_each(|inode| self.forget_pages_for(*inode, None, &processes));
        inodes
    }

    /// Forgets the pages of `inode`, at a call of `caller` if that is known. If another client has rewritten
    /// their version, it marks the descriptors through which others may be copying them.
    fn forget_pages(&mut self, inode: INodeNo, caller: Option<ThreadId>) {
        self.forget_pages_for(inode, caller, &[]);
    }

    /// Like [`Self::forget_pages`], for a barrier that the processes `followers` have set.
    fn forget_pages_for(
        &mut self,
        inode: INodeNo,
        caller: Option<ThreadId>,
        followers: &[ProcessId],
    ) {
        let is_rewritten =
            self.find_page_view(inode).is_some_and(|view| self.is_rewritten(view.get_status()));
        self.record_page_origins(inode);
        self.forgotten_pages.extend(self.pages.remove(&inode).map(|pages| (inode, pages.revision)));
        if !is_rewritten {
            return;
        }
        let writers = self
            .descriptors
            .values()
            .filter(|it| it.can_write || it.has_locked)
            .map(|it| it.process);
        // A thread that has opened none may be using any descriptor of its process.
        let borrower =
            caller.filter(|caller| self.list_descriptors(inode).all(|it| it.thread != *caller));
        let borrower = borrower.map(|thread| self.write_back.kernel.get_process_id(thread));
        let participants =
            BTreeSet::from_iter(writers.chain(borrower).chain(followers.iter().copied()));
        for it in self.descriptors.values_mut().filter(|it| it.inode == inode) {
            let is_bystander = it.may_share_pages
                && Some(it.thread) != caller
                && !participants.contains(&it.process);
            it.may_mix_pages |= is_bystander;
            it.is_mapped_base_rewritten = it.mapped_base.is_some();
            // An idle descriptor must not fail the mappings of the others.
            it.has_revoked_pages |= is_bystander && it.page_reader.is_some();
        }
    }

    /// Returns whether another client is known to have rewritten the file since `status`.
    pub(crate) fn is_rewritten(&self, status: &FileStatus) -> bool {
        if self.is_current(status.into()) {
            return false;
        }
        // After an append to another client's version, `base` has the earlier metadata.
        let view =
            self.file.get_newest_view().filter(|it| it.get_status().version >= self.base.version);
        let get_rewrite_time =
            |it: &FileStatus| Attributes::from_metadata(&it.metadata).rewrite_time;
        get_rewrite_time(view.as_ref().map_or(&self.base, VersionView::get_status))
            != get_rewrite_time(status)
    }

    /// Returns whether a copy of cached pages through `handle` may have continued in another client's rewrite.
    pub(crate) fn may_mix_pages(&self, handle: FileHandle) -> bool {
        self.get_descriptor(handle).is_ok_and(|it| it.may_mix_pages)
    }

    pub(super) fn drop_pages_in_background(&mut self, inode: INodeNo) {
        self.forget_pages(inode, None);
        self.jobs.push(Job::InvalidatePages(inode));
    }

    /// Returns whether the next page read of `inode` may start the latest version.
    pub(super) fn is_revalidating(&self, inode: INodeNo) -> bool {
        self.pages.get(&inode).is_some_and(|pages| pages.revalidating_thread.is_some())
    }

    /// Precedes a page read of `inode` by `caller`. Another thread's read shows that the old version
    /// is still in use.
    fn finish_revalidation(&mut self, inode: INodeNo, caller: ThreadId) {
        let pages = self.pages.get_mut(&inode);
        if pages.and_then(|pages| pages.revalidating_thread.take()) == Some(caller) {
            self.forget_pages(inode, Some(caller));
        }
    }

    /// Follows an `open` by `thread`, whose request for the attributes thus revalidated no descriptor.
    pub(super) fn cancel_revalidations(&mut self, thread: ThreadId) {
        for pages in self.pages.values_mut() {
            pages.revalidating_thread.take_if(|revalidating| *revalidating == thread);
        }
    }

    pub(super) fn begin_page_read(
        &mut self,
        handle: FileHandle,
        caller: ThreadId,
        bytes: Range<u64>,
    ) -> Result<PageRead> {
        let descriptor = self.edit_descriptor(handle)?;
        descriptor.has_lost_pages &= bytes.start > 0 && !descriptor.has_locked;
        if descriptor.has_lost_pages {
            return Err(Errno::ESTALE.into());
        }
        let Descriptor { inode, can_write, ref mut page_reader, .. } =
            *self.edit_descriptor(handle)?;
        page_reader.get_or_insert(caller);
        self.finish_revalidation(inode, caller);
        if self.has_revoked_pages(inode) {
            return Err(Errno::ESTALE.into());
        }
        if !self.commits.has_unqueued_append() {
            self.overwrites.record_page_read(inode, bytes);
        }
        Ok(PageRead { handle, inode, can_write })
    }

    /// The kernel does not say which descriptors are mapped, so each that can be counts.
    pub(super) fn record_mappings(&mut self, read: PageRead) {
        let Some(pages) = self.pages.get(&read.inode) else { return };
        for (handle, descriptor) in &mut self.descriptors {
            descriptor.may_share_pages |= descriptor.inode == read.inode && descriptor.can_read;
            let can_map_for_writing = descriptor.can_read && descriptor.can_write;
            if descriptor.inode == read.inode && (*handle == read.handle || can_map_for_writing) {
                descriptor.mapped_base.get_or_insert(pages.revision);
            }
        }
    }

    /// Returns the pinned version that `read` must come from, if any. An inode that can keep its pages
    /// gets theirs whichever is the latest, so it needs no freshness round. That holds for a page that
    /// the kernel reads again too, since an eviction looks like a new mapping.
    pub(super) fn find_pinned_source(&self, read: PageRead) -> Option<PageSource> {
        let pages = self.pages.get(&read.inode)?;
        let needs_latest = self.is_changing() && !self.can_keep_stale_pages(read.inode);
        let reader = pages.pinned_reader.clone().filter(|_| !needs_latest)?;
        let is_fixed = !self.is_changing() && self.can_keep_pages(read.inode);
        let Revision { content_id, size, .. } = pages.revision;
        let contents =
            Contents { content_id, size, ..Contents::new(self.get_file_id(), &self.base) };
        (is_fixed || self.has_stale_pages(read.inode)).then_some((contents, reader))
    }

    pub(super) fn finish_page_read(
        &mut self,
        read: PageRead,
        view: &VersionView,
        may_retry: bool,
    ) -> PageVerdict {
        let (inode, status) = (read.inode, view.get_status());
        if self.has_revoked_pages(inode) {
            return PageVerdict::Refuse;
        }
        let is_current = self.is_current(status.into());
        match self.pages.get(&inode).map(|pages| pages.revision) {
            // The kernel may already have the size of a newer version.
            None if !is_current && may_retry => return PageVerdict::Retry,
            None => {}
            Some(cached) if cached.content_id == status.content_id => return PageVerdict::Serve,
            Some(_) if is_current && !self.has_stale_pages(inode) => return PageVerdict::Serve,
            Some(cached) if cached.version > status.version => return PageVerdict::Retry,
            Some(_) if self.find_pinned_source(read).is_some() => return PageVerdict::Retry,
            Some(cached) if !self.is_current(cached) && self.can_keep_pages(inode) => {
                return PageVerdict::Refuse;
            }
            Some(_) => self.drop_pages_in_background(inode),
        }
        // This mount may have committed since the read.
        let revision = Revision::from(if is_current { &self.base } else { status });
        let needs_pin = !self.is_changing() && revision.content_id == status.content_id;
        let pinned_reader = needs_pin.then(|| self.pin_view(view));
        self.pages.insert(inode, CachedPages::new(revision, pinned_reader));
        self.record_mappings(read);
        PageVerdict::Serve
    }

    fn pin_view(&self, view: &VersionView) -> Arc<Prefetcher> {
        let source = ReadSource::Pinned(Arc::new(view.request_pin()));
        Arc::new(Prefetcher::new(source, self.write_back.prefetch_budget.clone()))
    }

    /// Pins the version of the pages that were read or advanced during this mount's changes, before
    /// the lease is released, or at once if those are pages without a lease.
    pub(super) fn pin_pages(&mut self) {
        let needs_pin = |(_, pages): &(&INodeNo, &CachedPages)| pages.pinned_reader.is_none();
        let base_view = self.page_base.as_ref().map(|pin| pin.to_view());
        if self.is_changing() && base_view.is_none() {
            return;
        }
        for inode in Vec::from_iter(self.pages.iter().filter(needs_pin).map(|(inode, _)| *inode)) {
            let content_id = self.pages[&inode].revision.content_id;
            let view = base_view.clone().or_else(|| self.file.get_newest_view());
            let view = view.filter(|view| view.get_status().content_id == content_id);
            let pinned_reader = view.map(|view| self.pin_view(&view));
            self.pages.entry(inode).and_modify(|pages| pages.pinned_reader = pinned_reader);
        }
    }

    /// Follows the commit of `batch` onto `parent`. The kernel has dropped the pages that it changed,
    /// but only of the inode through which it was written.
    pub(super) fn advance_pages(&mut self, parent: ContentId, batch: &Batch) {
        for inode in Vec::from_iter(self.pages.keys().copied()) {
            let is_only_writer = batch.writers.values().all(|written| written.number == inode);
            if parent == self.base.content_id || self.pages[&inode].revision.content_id != parent {
                continue;
            } else if let Some(pages) = self.pages.get_mut(&inode).filter(|_| is_only_writer) {
                (pages.revision, pages.pinned_reader) = ((&self.base).into(), None);
            } else if !self.can_keep_pages(inode) {
                if self.pages[&inode].revision.size != self.base.size {
                    self.jobs.push(Job::RefreshSize(inode));
                }
                self.drop_pages_in_background(inode);
            }
        }
    }

    /// Returns the pinned versions that are older and shorter than `status`, with their inodes.
    pub(super) fn list_shorter_pages(&self, status: &FileStatus) -> Vec<(INodeNo, VersionView)> {
        let find_view = |(inode, pages): (&INodeNo, &CachedPages)| {
            let ReadSource::Pinned(pin) = pages.pinned_reader.as_ref()?.get_source() else {
                return None;
            };
            let is_shorter =
                pages.revision.is_superseded(status) && pages.revision.size < status.size;
            (is_shorter && !pages.is_detached).then(|| (*inode, pin.to_view()))
        };
        self.pages.iter().filter_map(find_view).collect()
    }

    pub(super) fn extend_pages(
        &mut self,
        inode: INodeNo,
        old_contents: ContentId,
        view: &VersionView,
    ) {
        if let Some(pages) = self.pages.get(&inode)
            && pages.revision.content_id == old_contents
            && (self.can_keep_pages(inode) || !self.is_changing())
        {
            // The last page has zeros in place of the new bytes.
            if self.record_page_origins(inode) {
                self.jobs.push(Job::InvalidatePages(inode));
            }
            let (revision, pinned_reader) = (view.get_status().into(), Some(self.pin_view(view)));
            self.pages
                .entry(inode)
                .and_modify(|it| (it.revision, it.pinned_reader) = (revision, pinned_reader));
        }
    }

    pub(super) fn detach_stale_inode(&mut self, inode: INodeNo, snapshot: InodeAttributes) -> bool {
        // If only this mount's changes have overtaken the lookup, the kernel ignores its size.
        let is_overtaken = snapshot.version.is_some_and(|it| it < self.last_foreign_change.version);
        // A new descriptor's pages would continue another's copy of a dropped rewrite.
        let keeps_pages = self.has_dropped_pages(inode)
            || self.has_revoked_pages(inode)
            || ((is_overtaken || self.has_stale_pages(inode))
                && self.keeps_other_version(inode, snapshot.size));
        if keeps_pages {
            self.pages.entry(inode).and_modify(|pages| pages.is_detached = true);
        } else if self.has_stale_pages(inode) {
            self.drop_pages_in_background(inode);
        }
        keeps_pages
    }

    /// Returns whether `caller` is the only user of the pages of `inode`, through a descriptor that is
    /// still open.
    fn is_only_page_reader(&self, inode: INodeNo, caller: ThreadId, is_target: bool) -> bool {
        // All threads outside the mount's PID namespace share one ID, so another may be copying.
        let readers = self.list_descriptors(inode).filter(|it| it.page_reader == Some(caller));
        readers.filter(|_| caller != ThreadId::UNMAPPED).any(|reader| {
            let mut descriptors = self.list_descriptors(inode);
            // Only a mapping or a duplicate outlives the opener's `close`.
            if reader.is_closed_by_opener && !is_target {
                return false;
            }
            // The caller's previous copy may not have been released yet.
            let is_closing = reader.close_time.is_some_and(|time| time.elapsed() < RELEASE_DELAY);
            if is_closing && self.list_descriptors(inode).count() > 1 {
                return false;
            }
            descriptors.all(|other| {
                // Readahead in flight delays that release without a bound.
                (reader.close_time.is_none() || other.thread == reader.thread)
                    && (other.page_reader.is_none() || other.process == reader.process)
            })
        })
    }

    /// Returns whether `request` moves the stale pages of its inode to the latest version. Its caller
    /// may map the file next, and Linux reports neither that nor the end of the earlier mappings.
    fn needs_latest_pages(&self, request: SizeRequest) -> bool {
        let SizeRequest { inode, caller, is_seek, follows_lookup, .. } = request;
        let process = LazyCell::new(|| self.write_back.kernel.get_process_id(caller));
        let is_opener = |it: &Descriptor| it.thread == caller && caller != ThreadId::UNMAPPED;
        if is_seek || !self.can_keep_stale_pages(inode) {
            return true;
        }
        // A call by path, such as the permission check of an `open`, uses no descriptor's pages.
        let may_be_copied = |it: &Descriptor| it.may_share_pages && it.thread != caller;
        if follows_lookup && self.list_descriptors(inode).any(may_be_copied) {
            return false;
        }
        self.is_only_page_reader(inode, caller, true)
            || self.list_descriptors(inode).all(is_opener)
            || self.list_descriptors(inode).all(|it| it.page_reader.is_none())
            || (!follows_lookup
                && self.list_descriptors(inode).any(|it| it.can_write && it.process == *process))
    }

    /// Returns the descriptor whose `open` `request` directly follows.
    fn find_opened_handle(&self, request: SizeRequest) -> Option<FileHandle> {
        let is_own = |it: &Descriptor| (it.inode, it.thread) == (request.inode, request.caller);
        let recent =
            self.open_times.iter().filter(|(_, time)| time.elapsed() < MAX_FIRST_STATUS_DELAY);
        recent.map(|it| *it.0).rfind(|handle| self.descriptors.get(handle).is_some_and(is_own))
    }

    /// Returns whether the pages of the inode of `request` have at least its version and size. Another thread's
    /// later round may have found them stale.
    pub(super) fn has_requested_pages(&self, request: SizeRequest) -> bool {
        self.pages.get(&request.inode).zip(request.version).is_some_and(|(pages, version)| {
            !request.is_seek
                && pages.revision.version >= version
                && pages.revision.size >= request.size
        })
    }

    /// Returns whether `request` is an `fstat` of an inode whose stale pages have another size.
    fn meets_other_size(&self, request: SizeRequest) -> bool {
        !(request.is_seek || request.follows_lookup)
            && self.has_stale_pages(request.inode)
            && !self.has_requested_pages(request)
            && self.get_page_cache_size(request.inode) != Some(request.size)
    }

    /// Returns whether a mapping or a copy of the size from `request` would get the bytes of another version.
    pub(super) fn has_size_conflict(&self, request: SizeRequest) -> bool {
        self.meets_other_size(request) && !self.needs_latest_pages(request)
    }

    /// Returns whether `request` is the first after an `open`, and waits for other users of the pages.
    pub(super) fn should_delay_status(&self, request: SizeRequest) -> bool {
        self.meets_page_user(request) && self.find_opened_handle(request).is_some()
    }

    /// Returns whether `request` is an `fstat` that has a size conflict, or would move pages that another
    /// descriptor may be copying.
    pub(super) fn meets_page_user(&self, request: SizeRequest) -> bool {
        !(request.is_seek || request.follows_lookup)
            && self.has_stale_pages(request.inode)
            && !self.has_requested_pages(request)
            && (self.has_size_conflict(request)
                || (self.may_have_copier(request) && self.needs_latest_pages(request)))
    }

    /// Returns whether another thread's descriptor may be copying the cached pages of the inode of `request`.
    fn may_have_copier(&self, request: SizeRequest) -> bool {
        self.descriptors.iter().any(|(handle, it)| {
            it.inode == request.inode
                && it.thread != request.caller
                && it.may_share_pages
                && !it.can_write
                && !self.open_times.contains_key(handle)
        })
    }

    /// Serves `request`. Returns the inodes whose pages the kernel must drop, with their old sizes.
    pub(super) fn take_caller_pages(&mut self, request: SizeRequest) -> Vec<(INodeNo, u64)> {
        let SizeRequest { inode: target, size, caller, follows_lookup, .. } = request;
        if !follows_lookup
            && caller != ThreadId::UNMAPPED
            && let Some(handle) = self.find_opened_handle(request)
        {
            self.open_times.remove(&handle);
        }
        for it in self.descriptors.values_mut().filter(|it| it.thread == caller) {
            it.has_lost_pages = false;
            it.may_mix_pages &= follows_lookup || it.inode != target;
            it.has_revoked_pages &= it.may_mix_pages;
        }
        let mut old_sizes = Vec::new();
        let stale_inodes = self.pages.keys().copied().filter(|inode| self.has_stale_pages(*inode));
        let has_requested_pages = self.has_requested_pages(request);
        for inode in Vec::from_iter(stale_inodes.filter(|it| *it != target || !has_requested_pages))
        {
            if inode == target && self.needs_latest_pages(request) {
                let process = self.write_back.kernel.get_process_id(caller);
                self.forget_pages(inode, Some(caller));
                for it in self
                    .descriptors
                    .values_mut()
                    .filter(|it| it.inode == inode && it.process != process)
                {
                    it.has_lost_pages |= std::mem::take(&mut it.may_share_pages)
                        && !it.can_write
                        && it.page_reader.is_none();
                }
            } else if follows_lookup && self.is_only_page_reader(inode, caller, false) {
                self.pages.entry(inode).and_modify(|it| it.revalidating_thread = Some(caller));
                old_sizes.push((inode, self.pages[&inode].revision.size));
            }
        }
        // A reply with another size would drop the pages too, but the kernel may ignore any reply.
        if let Some(revision) = self.forgotten_pages.get(&target) {
            old_sizes.push((
                target,
                if self.pages.contains_key(&target) { size } else { revision.size },
            ));
        }
        old_sizes
    }

    /// Makes the stale pages of each descriptor that one of `pids` has opened follow a lock, which was
    /// set through another. So do those of an exited process, whose children may have its mappings, and
    /// under the exclusive lease those of writers, since one stale writable mapping refuses all stores.
    pub(super) fn extend_lock_to_mappings(&mut self, pids: impl Fn() -> Vec<u32>) {
        let (pids, kernel) = (LazyCell::new(pids), &self.write_back.kernel);
        let is_follower = |(_, descriptor): &(&FileHandle, &Descriptor)| {
            let opener = descriptor.process;
            self.needs_refresh(descriptor)
                && !self.follows_lock(descriptor.inode)
                && ((descriptor.can_write && self.exclusive_lease.is_some())
                    || descriptor.is_held_by(&**kernel, &pids)
                    || kernel.get_process_id(ThreadId(opener.pid)) != opener)
        };
        let handles = Vec::from_iter(self.descriptors.iter().filter(is_follower).map(|it| *it.0));
        self.lock_followers.extend(handles);
    }

    fn needs_refresh(&self, descriptor: &Descriptor) -> bool {
        let has_stale_base = descriptor.mapped_base.is_some_and(|base| !self.is_current(base));
        self.has_stale_pages(descriptor.inode) || (descriptor.can_write && has_stale_base)
    }

    /// Forgets the stale pages of the descriptors that `predicate` selects, and returns their inodes. One that has
    /// sent no page read may still use the pages that another has cached. A process that has ever locked
    /// `lock_file_id` uses them only under that lock.
    pub(super) fn take_selected_pages(
        &mut self,
        predicate: impl Fn(&Descriptor) -> bool,
        lock_file_id: Option<FileId>,
    ) -> BTreeSet<INodeNo> {
        self.remove_pages(
            |state, it| state.has_stale_pages(it.inode) && predicate(it),
            |state, _, it| {
                let has_locked = |id| state.write_back.barriers.has_locked_file(it.process.pid, id);
                predicate(it) || lock_file_id.is_some_and(has_locked)
            },
        )
    }

    /// Forgets the stale pages that follow a lock, and returns their inodes.
    pub(super) fn take_locked_pages(&mut self) -> BTreeSet<INodeNo> {
        self.remove_pages(
            |state, it| state.needs_refresh(it) && state.follows_lock(it.inode),
            |state, handle, _| state.lock_followers.contains(&handle),
        )
    }

    /// Forgets the pages of `inode` if they are stale and it has a writer or a lock. Returns whether it did.
    pub(super) fn take_stale_pages(&mut self, inode: INodeNo) -> bool {
        let is_due = self.has_stale_pages(inode) && !self.can_keep_pages(inode);
        if is_due {
            self.forget_pages(inode, None);
        }
        is_due
    }

    pub(super) fn refresh_mappings(&mut self, inodes: &BTreeSet<INodeNo>) {
        for descriptor in self.descriptors.values_mut() {
            if inodes.contains(&descriptor.inode) && descriptor.mapped_base.is_some() {
                descriptor.mapped_base = Some((&self.base).into());
                descriptor.is_mapped_base_rewritten = false;
            }
        }
    }
}
