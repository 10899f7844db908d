//! Keeps the pages that the kernel caches for an inode at one version.
//!
//! Mappings use those pages, and so do `sendfile`, `splice` and `copy_file_range` in most kernels.
//! The first page fixes the version. After another client's change, an inode that has only readers
//! keeps that version, and later lookups get a new inode. Any other inode drops its pages.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fuser::{FileHandle, INodeNo};
use tokio::time::Instant;
use truckee_client::{ContentId, FileStatus, Prefetcher, ReadSource, VersionView};

use super::batch::Batch;
use super::descriptor::{Descriptor, Revision};
use super::job::Job;
use super::locking::RELEASE_DELAY;
use super::state::State;
use crate::base_versions::Contents;
use crate::errno::Result;
use crate::kernel::{ProcessId, ThreadId};

/// How long a reply may stay in flight to its thread, and then displace a newer one.
const MAX_REPLY_DELAY: Duration = Duration::from_secs(1);

pub(super) struct CachedPages {
    revision: Revision,
    /// It reads `revision` after another client has replaced it.
    pinned_reader: Option<Arc<Prefetcher>>,
    /// Whether lookups no longer return the inode.
    is_detached: bool,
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
    /// They are the first of an inode that has only readers, so the kernel's size may be older.
    ServeAndFixSize,
}

/// A `getattr` by `caller` that has found `inode` with `size`.
#[derive(Clone, Copy)]
pub(crate) struct SizeRequest {
    pub(crate) inode: INodeNo,
    pub(crate) size: u64,
    pub(crate) caller: ThreadId,
    pub(crate) is_seek: bool,
    /// Whether it may belong to a call by path.
    pub(crate) follows_lookup: bool,
}

impl State {
    /// Returns the size of the version whose pages `inode` caches.
    pub(crate) fn get_page_cache_size(&self, inode: INodeNo) -> Option<u64> {
        Some(self.pages.get(&inode)?.revision.size)
    }

    fn is_changing(&self) -> bool {
        self.exclusive_lease.is_some() || !self.queue.is_empty()
    }

    pub(super) fn has_stale_pages(&self, inode: INodeNo) -> bool {
        self.pages.get(&inode).is_some_and(|pages| pages.revision.is_superseded(&self.base))
    }

    /// Returns whether the pages of `inode` may stay at an old version. Writers and holders of locks
    /// need the latest one, and must share one page cache.
    pub(super) fn can_keep_pages(&self, inode: INodeNo) -> bool {
        self.list_descriptors(inode)
            .all(|descriptor| !descriptor.can_write && !descriptor.has_locked)
    }

    /// Returns whether `inode` keeps the pages of a version other than the newest, or than one with
    /// `size`.
    pub(super) fn keeps_other_version(&self, inode: INodeNo, size: u64) -> bool {
        let has_other_size = self.get_page_cache_size(inode).is_some_and(|cached| cached != size);
        (self.has_stale_pages(inode) || (has_other_size && !self.is_changing()))
            && self.can_keep_pages(inode)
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

    fn drop_pages_in_background(&mut self, inode: INodeNo) {
        self.pages.remove(&inode);
        self.jobs.push(Job::InvalidatePages(inode));
    }

    pub(super) fn begin_page_read(
        &mut self,
        handle: FileHandle,
        caller: ThreadId,
        bytes: Range<u64>,
    ) -> Result<PageRead> {
        let Descriptor { inode, can_write, ref mut page_reader, .. } =
            *self.edit_descriptor(handle)?;
        page_reader.get_or_insert(caller);
        if !self.commits.has_unqueued_append() {
            self.overwrites.record_page_read(inode, bytes);
        }
        Ok(PageRead { handle, inode, can_write })
    }

    /// The kernel does not say which descriptors are mapped, so each that can be counts.
    pub(super) fn record_mappings(&mut self, read: PageRead) {
        let Some(pages) = self.pages.get(&read.inode) else { return };
        for (handle, descriptor) in &mut self.descriptors {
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
        // A process must see what its own mount has written through the same inode.
        let needs_latest = self.is_changing() && !self.can_keep_pages(read.inode);
        let reader = pages.pinned_reader.clone().filter(|_| !needs_latest)?;
        let is_fixed = !self.is_changing() && self.can_keep_pages(read.inode);
        let Revision { content_id, size, .. } = pages.revision;
        let contents = Contents { file_id: self.get_file_id(), content_id, size };
        (is_fixed || self.has_stale_pages(read.inode)).then_some((contents, reader))
    }

    pub(super) fn finish_page_read(
        &mut self,
        read: PageRead,
        view: &VersionView,
        may_retry: bool,
    ) -> PageVerdict {
        let (inode, status) = (read.inode, view.get_status());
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
        self.pages.insert(inode, CachedPages { revision, pinned_reader, is_detached: false });
        self.record_mappings(read);
        let has_only_readers = !self.is_changing() && self.can_keep_pages(inode);
        if has_only_readers { PageVerdict::ServeAndFixSize } else { PageVerdict::Serve }
    }

    fn pin_view(&self, view: &VersionView) -> Arc<Prefetcher> {
        let source = ReadSource::Pinned(Arc::new(view.request_pin()));
        Arc::new(Prefetcher::new(source, self.write_back.prefetch_budget.clone()))
    }

    /// Pins the version of the pages that were read or advanced during this mount's changes, before
    /// the lease is released. Descriptors that lock get a new version with each lock.
    pub(super) fn pin_pages(&mut self) {
        let needs_pin = |(inode, pages): &(&INodeNo, &CachedPages)| {
            pages.pinned_reader.is_none() && self.list_descriptors(**inode).any(|it| !it.has_locked)
        };
        if self.is_changing() {
            return;
        }
        for inode in Vec::from_iter(self.pages.iter().filter(needs_pin).map(|(inode, _)| *inode)) {
            let content_id = self.pages[&inode].revision.content_id;
            let view = self.file.get_newest_view();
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
            && self.can_keep_pages(inode)
        {
            let (revision, pinned_reader) = (view.get_status().into(), Some(self.pin_view(view)));
            self.pages.insert(inode, CachedPages { revision, pinned_reader, ..*pages });
        }
    }

    pub(super) fn detach_stale_inode(&mut self, inode: INodeNo, size: u64) -> bool {
        let keeps_pages = self.keeps_other_version(inode, size);
        if keeps_pages {
            self.pages.entry(inode).and_modify(|pages| pages.is_detached = true);
        } else if self.has_stale_pages(inode) {
            self.drop_pages_in_background(inode);
        }
        keeps_pages
    }

    /// Forgets the stale pages that the caller has been reading, through any inode of the file. It has
    /// asked for the attributes, so it is not in the middle of a copy. Another process may be.
    pub(super) fn take_caller_pages(&mut self, request: SizeRequest) -> Vec<(INodeNo, u64)> {
        let SizeRequest { inode: target, size, caller, is_seek, .. } = request;
        self.size_replies
            .retain(|(thread, time)| *thread != caller && time.elapsed() < MAX_REPLY_DELAY);
        self.size_replies.truncate(1);
        self.size_replies.insert(0, (caller, Instant::now()));
        let mut old_sizes: Vec<_> =
            self.pages.iter().map(|(inode, pages)| (*inode, pages.revision.size)).collect();
        // All threads outside the mount's PID namespace share one ID, so another may be copying.
        let is_caller = |thread| thread == caller && caller != ThreadId::UNMAPPED;
        let inodes = self.remove_pages(|state, descriptor| {
            let Descriptor { inode, close_time, page_reader, process, .. } = *descriptor;
            if !state.has_stale_pages(inode) {
                return false;
            }
            // The caller's previous copy may not have been released yet.
            let is_closing = close_time.is_some_and(|time| time.elapsed() < RELEASE_DELAY);
            // Readahead in flight delays that release without a bound.
            let belongs_to_other_thread = close_time.is_some()
                && state.list_descriptors(inode).any(|other| other.thread != descriptor.thread);
            let has_other_reader = (state.list_descriptors(inode))
                .any(|other| other.page_reader.is_some() && other.process != process);
            let is_reader = page_reader.is_some_and(is_caller)
                && !(belongs_to_other_thread || has_other_reader)
                && !(is_closing && state.list_descriptors(inode).count() > 1);
            let needs_latest = is_seek
                || !state.can_keep_pages(inode)
                || state.list_descriptors(inode).all(|other| is_caller(other.thread));
            is_reader || (inode == target && needs_latest)
        });
        // A notification would discard the reply, whose new size makes the kernel drop the pages.
        let is_adopted =
            |inode, old_size| inode == target && old_size != size && self.size_replies.len() == 1;
        old_sizes
            .retain(|(inode, old_size)| inodes.contains(inode) && !is_adopted(*inode, *old_size));
        old_sizes
    }

    /// Returns whether `process` has read pages of `inode`, which keeps a size other than `size`.
    pub(super) fn has_pages_of_other_size(
        &self,
        inode: INodeNo,
        size: u64,
        process: ProcessId,
    ) -> bool {
        self.get_page_cache_size(inode) != Some(size)
            && self
                .list_descriptors(inode)
                .any(|it| it.page_reader.is_some() && it.process == process)
    }

    /// Makes the stale pages of each descriptor that one of `pids` has opened follow a lock, which was
    /// set through another. So do those of an exited process, whose children may have its mappings.
    pub(super) fn extend_lock_to_mappings(&mut self, pids: impl Fn() -> Vec<u32>) {
        let is_kept = |inode: &INodeNo| self.has_stale_pages(*inode) && self.can_keep_pages(*inode);
        let inodes: BTreeSet<_> = self.pages.keys().copied().filter(is_kept).collect();
        let (pids, kernel) = (LazyCell::new(pids), &self.write_back.kernel);
        for descriptor in self.descriptors.values_mut().filter(|it| inodes.contains(&it.inode)) {
            let opener = descriptor.process;
            descriptor.has_locked =
                pids.contains(&opener.pid) || kernel.get_process_id(ThreadId(opener.pid)) != opener;
        }
    }

    pub(super) fn take_stale_pages(&mut self, target: Option<INodeNo>) -> BTreeSet<INodeNo> {
        self.remove_pages(|state, &Descriptor { inode, mapped_base, .. }| {
            let is_stale = match target {
                Some(target) => inode == target && state.has_stale_pages(inode),
                None => {
                    state.has_stale_pages(inode)
                        || mapped_base.is_some_and(|base| !state.is_current(base))
                }
            };
            is_stale && !state.can_keep_pages(inode)
        })
    }

    pub(super) fn refresh_mappings(&mut self, inodes: &BTreeSet<INodeNo>) {
        for descriptor in self.descriptors.values_mut() {
            if inodes.contains(&descriptor.inode) && descriptor.mapped_base.is_some() {
                descriptor.mapped_base = Some((&self.base).into());
            }
        }
    }
}
