//! Keeps the write-back of a cached page from reverting a write that has bypassed that page.
//!
//! The kernel drops the pages of a `write` before it sends the request. A fault can read the old bytes
//! again until the write is buffered, and a write-back sends the whole page. So the written bytes are left
//! out of each write-back until the mount has dropped the pages once more. That is before the `write`
//! returns, so any store to those bytes in the meantime is concurrent with it and may be ordered first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use fuser::INodeNo;
use rangemap::RangeMap;

use super::Session;
use super::event::Change;
use super::job::Job;
use super::state::State;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Overwrite {
    sequence_number: u64,
    /// Whether it is another inode's write-back or truncation. Which bytes of a page were stored to is
    /// then unknown.
    is_conflict: bool,
}

/// The bytes that may be outdated in each inode's pages. Each range lasts until one invalidation ends.
#[derive(Default)]
pub(super) struct Overwrites {
    ranges: BTreeMap<INodeNo, RangeMap<u64, Overwrite>>,
    sequence_number: u64,
}

impl Overwrites {
    /// The kernel has no page in `bytes`, and the read gets every buffered write.
    pub(super) fn record_page_read(&mut self, inode: INodeNo, bytes: Range<u64>) {
        if let Some(ranges) = self.ranges.get_mut(&inode).filter(|_| !bytes.is_empty()) {
            ranges.remove(bytes);
        }
    }

    /// Removes the ranges of `inode` up to `sequence_number`.
    pub(super) fn remove_ranges(&mut self, inode: INodeNo, sequence_number: u64) {
        let ranges = self.ranges.remove(&inode).into_iter().flatten();
        let later: RangeMap<_, _> =
            ranges.filter(|(_, it)| it.sequence_number > sequence_number).collect();
        if !later.is_empty() {
            self.ranges.insert(inode, later);
        }
    }

    /// Returns whether a write-back of `bytes` from `inode` could revert another inode's change.
    pub(super) fn has_conflict(&self, inode: INodeNo, bytes: Range<u64>) -> bool {
        let ranges = self.ranges.get(&inode);
        ranges.is_some_and(|ranges| ranges.overlapping(bytes).any(|(_, it)| it.is_conflict))
    }

    /// Returns the parts of `bytes` that a write-back from `inode` applies.
    pub(super) fn list_current_ranges(&self, inode: INodeNo, bytes: Range<u64>) -> Vec<Range<u64>> {
        match self.ranges.get(&inode) {
            Some(ranges) => ranges.gaps(&bytes).collect(),
            None => vec![bytes],
        }
    }
}

impl State {
    /// Records the bytes that `change` through `source` replaces in a file of `size` bytes, for each inode
    /// whose pages follow this mount's changes.
    pub(super) fn record_overwrite(&mut self, source: INodeNo, change: &Change, size: u64) {
        let (bytes, is_conflict) = match change {
            Change::Write(request) => {
                let start = if request.is_append { size } else { request.offset };
                (start..start + request.data.len() as u64, false)
            }
            Change::Allocate { zeros, .. } => (zeros.clone(), false),
            Change::Pages { offset, data } => (*offset..offset + data.len() as u64, true),
            Change::Truncate(new_size) => (*new_size..size, true),
            Change::Rewrite => (0..size, true),
            Change::Claim(_) | Change::Attributes(_) => return,
        };
        let readers = self.descriptors.values().filter(|reader| reader.page_reader.is_some());
        let mut inodes: BTreeSet<_> =
            readers.map(|reader| reader.inode).chain(self.pages.keys().copied()).collect();
        // The kernel itself updates the pages of the inode that it truncates or writes back.
        inodes.retain(|inode| !(self.can_keep_pages(*inode) || (is_conflict && *inode == source)));
        for inode in inodes.into_iter().filter(|_| !bytes.is_empty()) {
            self.overwrites.sequence_number += 1;
            let overwrite =
                Overwrite { sequence_number: self.overwrites.sequence_number, is_conflict };
            self.overwrites.ranges.entry(inode).or_default().insert(bytes.clone(), overwrite);
            if is_conflict {
                self.jobs.push(Job::InvalidatePages(inode));
            }
        }
    }
}

impl Session {
    /// Makes the kernel write back and drop the pages of `inode` in `bytes`, or all of them. `bytes`
    /// must cover the overwrites up to its sequence number.
    pub(super) async fn invalidate_range(&self, inode: INodeNo, bytes: Option<(Range<u64>, u64)>) {
        let kernel = &self.write_back.kernel;
        let (sequence_number, invalidation) = match bytes {
            Some((bytes, number)) => (number, kernel.invalidate_range(inode, bytes)),
            None => {
                let number = self.inspect_state(|state| state.overwrites.sequence_number);
                (number, kernel.invalidate_pages(inode))
            }
        };
        if let Err(error) = invalidation.await {
            tracing::debug!("cannot invalidate inode {inode}: {error}");
        }
        self.state.lock().overwrites.remove_ranges(inode, sequence_number);
    }

    /// Drops the pages that the writes so far have bypassed. It precedes the reply to each write.
    pub(crate) async fn invalidate_overwrites(self: &Arc<Self>) {
        let targets: Vec<_> = self.inspect_state(|State { overwrites, .. }| {
            let find_bounds = |(inode, ranges): (&INodeNo, &RangeMap<u64, Overwrite>)| {
                let bytes = ranges.first_range_value()?.0.start..ranges.last_range_value()?.0.end;
                Some((*inode, (bytes, overwrites.sequence_number)))
            };
            overwrites.ranges.iter().filter_map(find_bounds).collect()
        });
        for (inode, bytes) in targets {
            Box::pin(self.invalidate_range(inode, Some(bytes))).await;
        }
    }
}
