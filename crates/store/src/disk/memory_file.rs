//! The bytes of one file of a `MemoryDisk`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use super::{PAGE_BYTES, SECTOR_BYTES};

type Page = Arc<[u8; PAGE_BYTES]>;

/// The durable content of a page that has been changed since.
#[derive(Clone)]
struct SyncedPage {
    content: Option<Page>,
    /// A failed sync clears this, as Linux does: a later sync skips the page.
    is_dirty: bool,
}

#[derive(Clone, Default)]
pub(super) struct FileContent {
    pages: BTreeMap<u64, Page>,
    synced_pages: BTreeMap<u64, SyncedPage>,
    pub length: u64,
    synced_length: u64,
    /// The pages below this index count as allocated even if they are absent from `pages`.
    preallocated_page_count: u64,
    /// The indexes of the pages that fail until they are overwritten whole.
    pub unreadable_pages: BTreeSet<u64>,
    /// The number of next reads that fail.
    pub failing_read_count: u64,
}

/// Splits a byte range into page index, range within the page and range within the buffer.
fn split_into_pages(
    offset: u64,
    length: usize,
) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let position = offset + done as u64;
        let start = position as usize % PAGE_BYTES;
        let count = (length - done).min(PAGE_BYTES - start);
        done += count;
        (count > 0)
            .then(|| (position / PAGE_BYTES as u64, start..start + count, done - count..done))
    })
}

impl FileContent {
    pub fn get_allocated_bytes(&self) -> u64 {
        let page_count = match self.preallocated_page_count {
            0 => self.pages.len() as u64,
            count => count + self.pages.range(count..).count() as u64,
        };
        page_count * PAGE_BYTES as u64
    }

    /// Returns the space that a write would newly allocate.
    pub fn compute_growth(&self, offset: u64, length: usize) -> u64 {
        let new_pages = split_into_pages(offset, length).filter(|(index, ..)| {
            *index >= self.preallocated_page_count && !self.pages.contains_key(index)
        });
        (new_pages.count() * PAGE_BYTES) as u64
    }

    pub fn preallocate_zeros(&mut self, length: u64) {
        self.length = length;
        self.preallocated_page_count = length.div_ceil(PAGE_BYTES as u64);
    }

    /// Fails with `EIO` if the page cache would have to read an unreadable page.
    pub fn check_access(&self, offset: u64, length: usize, is_write: bool) -> io::Result<()> {
        let fails = split_into_pages(offset, length).any(|(index, range, _)| {
            self.unreadable_pages.contains(&index) && (!is_write || range.len() < PAGE_BYTES)
        });
        if fails && (is_write || offset < self.length) {
            Err(rustix::io::Errno::IO.into())
        } else {
            Ok(())
        }
    }

    pub fn read_bytes(&self, offset: u64, buffer: &mut [u8]) {
        buffer.fill(0);
        let end = offset + buffer.len() as u64;
        let page_bytes = PAGE_BYTES as u64;
        for (index, page) in self.pages.range(offset / page_bytes..end.div_ceil(page_bytes)) {
            let page_start = index * page_bytes;
            let start = page_start.max(offset);
            let count = ((page_start + page_bytes).min(end) - start) as usize;
            buffer[(start - offset) as usize..][..count]
                .copy_from_slice(&page[(start - page_start) as usize..][..count]);
        }
    }

    fn mark_dirty(&mut self, index: u64) {
        self.unreadable_pages.remove(&index);
        let content = || self.pages.get(&index).cloned();
        let synced = self.synced_pages.entry(index);
        synced.or_insert_with(|| SyncedPage { content: content(), is_dirty: true }).is_dirty = true;
    }

    fn modify_page(&mut self, index: u64) -> &mut [u8; PAGE_BYTES] {
        self.mark_dirty(index);
        Arc::make_mut(self.pages.entry(index).or_insert_with(|| Arc::new([0; PAGE_BYTES])))
    }

    pub fn write_bytes(&mut self, offset: u64, bytes: &[u8]) {
        for (index, page_range, buffer_range) in split_into_pages(offset, bytes.len()) {
            self.modify_page(index)[page_range].copy_from_slice(&bytes[buffer_range]);
        }
        self.length = self.length.max(offset + bytes.len() as u64);
    }

    pub fn punch_hole(&mut self, offset: u64, length: u64) {
        let (end, page_bytes) = (offset + length, PAGE_BYTES as u64);
        let pages = self.pages.range(offset / page_bytes..end.div_ceil(page_bytes));
        for index in pages.map(|(index, _)| *index).collect::<Vec<_>>() {
            let start = offset.saturating_sub(index * page_bytes) as usize;
            let stop = (end - index * page_bytes).min(page_bytes) as usize;
            if stop - start == PAGE_BYTES {
                self.mark_dirty(index);
                self.pages.remove(&index);
            } else {
                self.modify_page(index)[start..stop].fill(0);
            }
        }
    }

    pub fn sync_pages(&mut self) {
        self.synced_pages.retain(|_, page| !page.is_dirty);
        self.synced_length = self.length;
    }

    pub fn fail_sync(&mut self) {
        self.synced_pages.values_mut().for_each(|page| page.is_dirty = false);
    }

    /// Reverts each unsynced sector, and the length, unless `keeps_change` returns true for it.
    pub fn lose_power(&mut self, keeps_change: &mut impl FnMut() -> bool) {
        let zeros = [0; PAGE_BYTES];
        for (index, synced) in std::mem::take(&mut self.synced_pages) {
            let current = self.pages.remove(&index);
            let mut page = *synced.content.as_deref().unwrap_or(&zeros);
            let sectors = current.as_deref().unwrap_or(&zeros).chunks(SECTOR_BYTES);
            for (sector, changed) in page.chunks_mut(SECTOR_BYTES).zip(sectors) {
                if synced.is_dirty && keeps_change() {
                    sector.copy_from_slice(changed);
                }
            }
            if page != zeros {
                self.pages.insert(index, Arc::new(page));
            }
        }
        if !keeps_change() {
            self.punch_hole(self.synced_length, self.length.saturating_sub(self.synced_length));
            self.length = self.synced_length;
        }
        self.sync_pages();
    }

    /// Iterates over the indexes of the pages that have been written.
    pub fn list_pages(&self) -> impl Iterator<Item = u64> {
        self.pages.keys().copied()
    }

    /// Flips one bit of the byte at `offset`, in both the current and the durable content.
    pub fn corrupt_byte(&mut self, offset: u64) -> bool {
        let index = offset / PAGE_BYTES as u64;
        let synced = self.synced_pages.get_mut(&index).and_then(|page| page.content.as_mut());
        let Some(current) = self.pages.get_mut(&index) else { return false };
        for page in synced.into_iter().chain([current]) {
            Arc::make_mut(page)[offset as usize % PAGE_BYTES] ^= 1;
        }
        true
    }
}
