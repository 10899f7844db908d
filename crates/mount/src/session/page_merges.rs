//! Merges the stores into a stale mapping with other clients' edits of other pages, once its opener has closed the descriptor.
//!
//! Linux sends whole pages, in which a store of an unchanged byte cannot be seen. So a page is accepted only if the
//! latest version still has its *origin*: its contents when it was read, or last written back.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{FileHandle, INodeNo};
use truckee_client::{Prefetcher, ReadSource, Version};

use super::Session;
use super::descriptor::{Descriptor, Revision};
use super::event::{Change, ChangeOutcome};
use super::state::State;
use crate::errno::Result;
use crate::kernel::ThreadId;

/// How often a write-back is merged while other clients keep changing the file.
const MAX_MERGE_COUNT: usize = 16;

/// What is known about the other clients' changes in the range of a write-back.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum PageMerge {
    Pending,
    /// They have left the range unchanged up to this version.
    Complete(Version),
    Failed,
}

enum OriginSource {
    /// The reader is `None` if the version has no pin.
    Version(Revision, Option<Arc<Prefetcher>>),
    WriteBack {
        offset: u64,
        data: Bytes,
    },
}

/// The origin of pages that may still be cached, although the inode's record of its pages has moved on.
#[derive(Clone)]
pub(super) struct PageOrigin {
    /// An invalidation that starts at this number drops the pages.
    sequence_number: u64,
    source: Arc<OriginSource>,
}

impl PartialEq for PageOrigin {
    fn eq(&self, other: &Self) -> bool {
        self.sequence_number == other.sequence_number && Arc::ptr_eq(&self.source, &other.source)
    }
}

impl Eq for PageOrigin {}

/// The parts of a write-back whose origins lack another client's change.
type StaleRanges = Vec<(Range<u64>, PageOrigin)>;

impl Descriptor {
    /// Returns whether its stores are merged instead of refused.
    pub(super) fn is_closed_mapping(&self) -> bool {
        self.has_writable_mapping() && self.is_closed_by_opener && !self.is_mapped_base_rewritten
    }
}

impl State {
    /// Precedes a change of the record of the pages of `inode`, which an invalidation must follow. Returns
    /// whether any of them may be dirty.
    pub(super) fn record_page_origins(&mut self, inode: INodeNo) -> bool {
        let may_be_dirty = self.list_descriptors(inode).any(Descriptor::has_writable_mapping);
        let Some(pages) = self.pages.get(&inode).filter(|_| may_be_dirty) else { return false };
        let source = Arc::new(OriginSource::Version(pages.revision, pages.pinned_reader.clone()));
        self.overwrites.sequence_number += 1;
        let origin = PageOrigin { sequence_number: self.overwrites.sequence_number, source };
        let origins = self.page_origins.entry(inode).or_default();
        for gap in Vec::from_iter(origins.gaps(&(0..u64::MAX))) {
            origins.insert(gap, origin.clone());
        }
        true
    }

    /// Follows a read of `bytes` into the page cache, from the version in the record of `inode`.
    pub(super) fn reset_page_origins(&mut self, inode: INodeNo, bytes: Range<u64>) {
        if let Some(origins) = self.page_origins.get_mut(&inode).filter(|_| !bytes.is_empty()) {
            origins.remove(bytes);
        }
    }

    /// Follows an invalidation of all pages of `inode` that has started at `sequence_number`.
    pub(super) fn remove_page_origins(&mut self, inode: INodeNo, sequence_number: u64) {
        let origins = self.page_origins.remove(&inode).into_iter().flatten();
        for (bytes, origin) in origins.filter(|(_, it)| it.sequence_number > sequence_number) {
            self.page_origins.entry(inode).or_default().insert(bytes, origin);
        }
    }

    /// Returns whether a write-back in the state `merge` may lack another client's change.
    pub(super) fn needs_merge(&self, merge: PageMerge) -> bool {
        let is_stale = |it: &Descriptor| it.mapped_base.is_some_and(|base| !self.is_current(base));
        !matches!(merge, PageMerge::Complete(version) if version >= self.last_foreign_change.version)
            && self.descriptors.values().any(|it| it.is_closed_mapping() && is_stale(it))
    }

    /// Returns whether `reader` has a version that no other client has since replaced as a whole.
    fn can_merge_from(&self, reader: Option<&Prefetcher>) -> bool {
        matches!(reader.map(Prefetcher::get_source), Some(ReadSource::Pinned(pin)) if !self.is_rewritten(pin.get_status()))
    }

    /// Moves the pages of `inode` to the latest version, since a later page read must have the written bytes.
    /// Returns `None` if `bytes` cannot be merged.
    fn begin_merge(&mut self, inode: INodeNo, bytes: Range<u64>) -> Option<StaleRanges> {
        if self.has_stale_pages(inode) {
            if !self.can_merge_from(self.pages[&inode].pinned_reader.as_deref()) {
                return None;
            }
            self.drop_pages_in_background(inode);
        }
        let mut stale_ranges = Vec::new();
        let origins = self.page_origins.get(&inode).into_iter();
        for (range, origin) in origins.flat_map(|origins| origins.overlapping(&bytes)) {
            match &*origin.source {
                OriginSource::Version(revision, _) if self.is_current(*revision) => continue,
                OriginSource::Version(_, reader) if !self.can_merge_from(reader.as_deref()) => {
                    return None;
                }
                _ => {}
            }
            stale_ranges
                .push((range.start.max(bytes.start)..range.end.min(bytes.end), origin.clone()));
        }
        Some(stale_ranges)
    }

    /// Makes the write-back of `data` at `offset` the origin of each page that has an older one.
    pub(super) fn finish_merge(&mut self, inode: INodeNo, offset: u64, data: Bytes) {
        let bytes = offset..offset + data.len() as u64;
        let source = Arc::new(OriginSource::WriteBack { offset, data });
        let Some(origins) = self.page_origins.get_mut(&inode) else { return };
        let overlaps =
            origins.overlapping(&bytes).map(|(range, it)| (range.clone(), it.sequence_number));
        for (range, sequence_number) in Vec::from_iter(overlaps) {
            let range = range.start.max(bytes.start)..range.end.min(bytes.end);
            origins.insert(range, PageOrigin { sequence_number, source: source.clone() });
        }
    }
}

/// Returns whether `origin` and `latest` are equal, if both count as zeros past their end.
fn has_equal_bytes(origin: &[u8], latest: &[u8]) -> bool {
    let length = origin.len().min(latest.len());
    origin[..length] == latest[..length]
        && origin[length..].iter().chain(&latest[length..]).all(|byte| *byte == 0)
}

impl Session {
    /// Returns the change for `data`, a write-back of `inode` at `offset`, unless another client has changed that range.
    async fn merge_pages(
        self: &Arc<Self>,
        inode: INodeNo,
        offset: u64,
        data: &Bytes,
    ) -> Option<Change> {
        let bytes = offset..offset + data.len() as u64;
        let (stale_ranges, mut version) = self.update_pages(|state| {
            let stale_ranges = state.begin_merge(inode, bytes.clone())?;
            Some((stale_ranges, state.last_foreign_change.version))
        })?;
        let mut origins = Vec::new();
        for (bytes, origin) in stale_ranges {
            let data = match &*origin.source {
                OriginSource::Version(_, reader) => {
                    reader.as_ref()?.read_range(bytes.clone()).await.ok()?.1
                }
                OriginSource::WriteBack { offset, data } => {
                    data.slice((bytes.start - offset) as usize..(bytes.end - offset) as usize)
                }
            };
            origins.push(((bytes.start - offset) as usize..(bytes.end - offset) as usize, data));
        }
        let mut view = None;
        if !origins.is_empty() {
            // A rebase compares all buffered pages with any later version, and would overtake a read of the latest.
            let source = match self.inspect_state(State::find_page_base) {
                Some(base) => ReadSource::Pinned(Arc::new(base.request_pin())),
                None => ReadSource::Latest(self.get_file()),
            };
            let reader = Prefetcher::new(source, self.get_prefetch_budget());
            let (latest_view, latest, _) = self.read_range(&reader, bytes).await.ok()?;
            let is_unchanged = origins.iter().all(|(Range { start, end }, origin)| {
                has_equal_bytes(origin, &latest[latest.len().min(*start)..latest.len().min(*end)])
            });
            if !is_unchanged {
                // A pinned base lacks the pages that this mount has committed since, so the merge starts again.
                let is_replaced = latest_view.get_status().version < self.get_base().version;
                let (data, merge) = (data.clone(), PageMerge::Pending);
                return is_replaced.then_some(Change::Pages { offset, data, merge, view: None });
            }
            if origins.iter().map(|(indexes, _)| indexes.len()).sum::<usize>() == data.len() {
                version = latest_view.get_status().version;
            }
            view = Some(Box::new(latest_view));
        }
        Some(Change::Pages {
            offset,
            data: data.clone(),
            merge: PageMerge::Complete(version),
            view,
        })
    }

    /// Buffers the dirty pages `data` at `offset`, which Linux writes back through `handle`.
    pub(crate) async fn write_pages(
        self: &Arc<Self>,
        (handle, caller): (FileHandle, ThreadId),
        offset: u64,
        data: Bytes,
    ) -> Result<()> {
        let inode = self.inspect_state(|state| state.get_descriptor(handle).map(|it| it.inode))?;
        let _write_back = self.write_backs.read().await;
        let view = self.inspect_state(|state| state.find_page_view(inode)).map(Box::new);
        let build_change = |merge, view| Change::Pages { offset, data: data.clone(), merge, view };
        let mut change = build_change(PageMerge::Pending, view);
        let (mut merge_count, mut lease_error) = (0, None);
        while let ChangeOutcome::Stale(error) =
            self.submit_pages((handle, caller), change, lease_error).await?
        {
            lease_error = error;
            merge_count += 1;
            let merged = match merge_count <= MAX_MERGE_COUNT {
                true => Box::pin(self.merge_pages(inode, offset, &data)).await,
                false => None,
            };
            change = merged.unwrap_or_else(|| build_change(PageMerge::Failed, None));
        }
        self.state.lock().finish_merge(inode, offset, data);
        Ok(())
    }
}
