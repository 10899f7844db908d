//! Records the writes that bypass cached pages, and makes the kernel drop those pages.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use fuser::INodeNo;
use rangemap::RangeMap;

use super::Session;
use super::event::Change;
use super::job::Job;
use super::state::State;
use crate::page_cache::overwrites::Overwrite;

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
            Change::Pages { offset, data, .. } => (*offset..offset + data.len() as u64, true),
            Change::Truncate(new_size) => (*new_size..size, true),
            Change::Rewrite => (0..size, true),
            Change::Claim(_) | Change::Attributes(_) => return,
        };
        let readers = self.descriptors.values().filter(|reader| reader.page_reader.is_some());
        let mut inodes: BTreeSet<_> =
            readers.map(|reader| reader.inode).chain(self.pages.keys().copied()).collect();
        // The kernel itself updates the pages of the inode that it truncates or writes back. But an `O_TRUNC`
        // holds back no write-back.
        let is_updated = is_conflict && !matches!(change, Change::Rewrite);
        inodes.retain(|inode| !(self.can_keep_pages(*inode) || (is_updated && *inode == source)));
        for inode in inodes.into_iter().filter(|_| !bytes.is_empty()) {
            let is_conflict = is_conflict && inode != source;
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
        let (kernel, _permit) =
            (&self.write_back.kernel, self.write_back.invalidations.acquire().await);
        let find_forgotten_version =
            |state: &State| Some(state.forgotten_pages.get(&inode)?.version);
        let is_complete = bytes.is_none();
        let dropped_version = self.inspect_state(find_forgotten_version).filter(|_| is_complete);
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
        // Linux need not wait for a write-back that another call has started.
        if is_complete && self.inspect_state(|state| state.page_origins.contains_key(&inode)) {
            drop(self.write_backs.write().await);
        }
        let state = &mut *self.state.lock();
        state.overwrites.remove_ranges(inode, sequence_number);
        if is_complete {
            state.remove_page_origins(inode, sequence_number);
        }
        if find_forgotten_version(state) == dropped_version {
            state.forgotten_pages.remove(&inode);
        }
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
