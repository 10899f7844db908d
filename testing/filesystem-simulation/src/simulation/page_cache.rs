//! The sizes and pages that Linux caches, for the inodes that [`super::data_calls`] opens.
//!
//! It ignores every short read, as Linux does if another reply has overtaken it. The thread that adopts a size
//! truncates the pages in a later step, which waits for the page reads in flight.

use std::collections::BTreeMap;
use std::sync::Arc;

use fuser::INodeNo;
use parking_lot::Mutex;
use tokio::sync::RwLock;

pub(super) const READAHEAD_BYTES: u64 = 128 << 10;
const PAGE_BYTES: u64 = 4096;
/// Stands for the zeros of a truncation, which a hole in the correct version would hide.
const TRUNCATED_BYTE: u8 = 0xee;

/// The pages of one readahead. A copy refers to them, even after they have left the cache.
pub(super) type Window = Arc<Mutex<Vec<u8>>>;

#[derive(Default)]
pub(super) struct CachedInode {
    pub(super) size: u64,
    /// The [`PageCache::attribute_version`] of the last change of its attributes.
    attribute_version: u64,
    /// Readahead windows, by offset.
    pub(super) windows: BTreeMap<u64, Window>,
    /// Each page read shares it until its pages are cached.
    pub(super) page_lock: Arc<RwLock<()>>,
    pub(super) invalidation_count: u64,
}

impl CachedInode {
    pub(super) fn drop_pages(&mut self) {
        self.windows.clear();
        self.invalidation_count += 1;
    }

    /// Overwrites the rest of the page at `size` in place, and drops all pages.
    pub(super) fn truncate_pages(&mut self, size: u64) {
        let offset = size % READAHEAD_BYTES;
        if let Some(window) = self.windows.get(&(size - offset)) {
            let bytes = offset as usize..offset.next_multiple_of(PAGE_BYTES) as usize;
            window.lock()[bytes].fill(TRUNCATED_BYTE);
        }
        self.drop_pages();
    }
}

#[derive(Default)]
pub(super) struct PageCache {
    pub(super) inodes: BTreeMap<INodeNo, CachedInode>,
    pub(super) attribute_version: u64,
}

impl PageCache {
    /// Makes the kernel ignore the replies in flight for inode `number`, and returns that if it is cached.
    pub(super) fn invalidate_attributes(&mut self, number: INodeNo) -> Option<&mut CachedInode> {
        let inode = self.inodes.get_mut(&number)?;
        self.attribute_version += 1;
        inode.attribute_version = self.attribute_version;
        Some(inode)
    }

    /// Follows a reply with `size`, to a request that was sent at `attribute_version`. Returns whether that has
    /// changed the size.
    pub(super) fn store_size(
        &mut self,
        number: INodeNo,
        size: u64,
        attribute_version: u64,
    ) -> bool {
        // A new inode starts with the size of its first reply, and needs no truncation.
        let inode =
            self.inodes.entry(number).or_insert_with(|| CachedInode { size, ..Default::default() });
        let is_adopted = inode.attribute_version <= attribute_version;
        tracing::info!(is_adopted, "a reply has the size {size} for {number}");
        is_adopted
            && (self.invalidate_attributes(number))
                .is_some_and(|inode| std::mem::replace(&mut inode.size, size) != size)
    }
}

/// Applies a reply as [`PageCache::store_size`] does, in a thread that is then preempted for `delay`.
pub(super) async fn adopt_size(
    cache: &Mutex<PageCache>,
    (number, size, attribute_version): (INodeNo, u64, u64),
    delay: impl Future<Output = ()>,
) {
    if !cache.lock().store_size(number, size, attribute_version) {
        return;
    }
    delay.await;
    let page_lock = cache.lock().inodes[&number].page_lock.clone();
    let _guard = page_lock.write().await;
    tracing::info!("the pages of {number} are truncated to {size}");
    cache.lock().inodes.entry(number).or_default().truncate_pages(size);
}
