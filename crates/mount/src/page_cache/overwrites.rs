//! Keeps the write-back of a cached page from reverting a write that has bypassed that page.
//!
//! The kernel drops the pages of a `write` before it sends the request. A fault can read the old bytes
//! again until the write is buffered, and a write-back sends the whole page. So the written bytes are left
//! out of each write-back until the mount has dropped the pages once more. That is before the `write`
//! returns, so any store to those bytes in the meantime is concurrent with it and may be ordered first.

use std::collections::BTreeMap;
use std::ops::Range;

use fuser::INodeNo;
use rangemap::RangeMap;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Overwrite {
    pub(crate) sequence_number: u64,
    /// Whether it is another inode's write-back or truncation. Which bytes of a page were stored to is
    /// then unknown.
    pub(crate) is_conflict: bool,
}

/// The bytes that may be outdated in each inode's pages. Each range lasts until one invalidation ends.
#[derive(Default)]
pub(crate) struct Overwrites {
    pub(crate) ranges: BTreeMap<INodeNo, RangeMap<u64, Overwrite>>,
    pub(crate) sequence_number: u64,
}

impl Overwrites {
    /// The kernel has no page in `bytes`, and the read gets every buffered write.
    pub(crate) fn record_page_read(&mut self, inode: INodeNo, bytes: Range<u64>) {
        if let Some(ranges) = self.ranges.get_mut(&inode).filter(|_| !bytes.is_empty()) {
            ranges.remove(bytes);
        }
    }

    /// Removes the ranges of `inode` up to `sequence_number`.
    pub(crate) fn remove_ranges(&mut self, inode: INodeNo, sequence_number: u64) {
        let ranges = self.ranges.remove(&inode).into_iter().flatten();
        let later: RangeMap<_, _> =
            ranges.filter(|(_, it)| it.sequence_number > sequence_number).collect();
        if !later.is_empty() {
            self.ranges.insert(inode, later);
        }
    }

    /// Returns whether a write-back of `bytes` from `inode` could revert another inode's change.
    pub(crate) fn has_conflict(&self, inode: INodeNo, bytes: Range<u64>) -> bool {
        let ranges = self.ranges.get(&inode);
        ranges.is_some_and(|ranges| ranges.overlapping(bytes).any(|(_, it)| it.is_conflict))
    }

    /// Returns the parts of `bytes` that a write-back from `inode` applies.
    pub(crate) fn list_current_ranges(&self, inode: INodeNo, bytes: Range<u64>) -> Vec<Range<u64>> {
        match self.ranges.get(&inode) {
            Some(ranges) => ranges.gaps(&bytes).collect(),
            None => vec![bytes],
        }
    }
}
