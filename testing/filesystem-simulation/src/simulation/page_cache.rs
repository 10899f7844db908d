//! The sizes and pages that Linux caches, for the inodes that [`super::data_calls`] opens.
//!
//! It ignores every short read, as Linux does if another reply has overtaken it.

use std::collections::BTreeMap;

use bytes::Bytes;
use fuser::INodeNo;

#[derive(Default)]
pub(super) struct CachedInode {
    pub(super) size: u64,
    /// The [`PageCache::attribute_version`] of the last change of its attributes.
    attribute_version: u64,
    /// Readahead windows, by offset.
    pub(super) windows: BTreeMap<u64, Bytes>,
    pub(super) invalidation_count: u64,
}

impl CachedInode {
    pub(super) fn drop_pages(&mut self) {
        self.windows.clear();
        self.invalidation_count += 1;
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

    /// Follows a reply with `size`, to a request that was sent at `attribute_version`.
    pub(super) fn adopt_size(&mut self, number: INodeNo, size: u64, attribute_version: u64) {
        let is_adopted =
            self.inodes.entry(number).or_default().attribute_version <= attribute_version;
        tracing::info!(is_adopted, "a reply has the size {size} for {number}");
        if is_adopted
            && let Some(inode) = self.invalidate_attributes(number)
            && std::mem::replace(&mut inode.size, size) != size
        {
            inode.drop_pages();
        }
    }
}
