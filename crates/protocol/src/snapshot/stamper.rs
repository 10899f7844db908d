//! Gives a new body its stamp, and the retained entries that snapshots need.

use std::sync::Arc;

use truckee_format::{
    MAX_SNAPSHOT_VERSIONS, ProposalBody, RetainedEntry, RetainedList, RetainedUpdate, SignedRoot,
    Stamp, StampRange,
};

use crate::Catalog;

/// What a writer's process knows of snapshots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stamper {
    /// Its newest catalog.
    pub catalog: Arc<Catalog>,
    /// The highest stamp that it has seen in a root of any file.
    observed_stamp: Stamp,
}

impl Stamper {
    /// Records the `stamp` of a root, so that no snapshot without that root shows a later write.
    ///
    /// Any client can sign a root of its own file with any stamp, so it counts for at most the next serial.
    pub fn observe_stamp(&mut self, stamp: Stamp) {
        let next_serial = Stamp(self.catalog.serial.0.saturating_add(1));
        if stamp != Stamp::SCRATCH {
            self.observed_stamp = self.observed_stamp.max(stamp.min(next_serial));
        }
    }

    /// Returns the least stamp of a new body.
    pub fn get_stamp(&self) -> Stamp {
        self.catalog.serial.max(self.observed_stamp)
    }

    /// Returns whether a new body that follows `parent` must retain it.
    pub fn must_retain(&self, parent: &SignedRoot) -> bool {
        let (after, through) = (parent.stamp, self.get_stamp());
        after < through && self.catalog.needs_range(StampRange { after, through })
    }

    /// Raises the stamp of `body`, retains its `parent` if a snapshot shows that, and drops the entries
    /// of deleted snapshots. `list` is the retained list of `body`.
    pub fn stamp_body(
        &self,
        body: &mut ProposalBody,
        parent: Option<&SignedRoot>,
        list: &RetainedList,
    ) {
        let prune_entry = |entry| self.catalog.prune_entry(entry);
        let mut entries: Vec<_> = list.get_entries().iter().filter_map(prune_entry).collect();
        entries.retain(|entry| entry.version < body.version);
        let parent_entry = entries.pop_if(|entry| entry.version.get_next() == body.version);
        // The list has no entry to spare for a snapshot that only a later catalog may hold.
        let has_spare_entry =
            entries.iter().filter(|entry| entry.stamps.is_some()).count() < MAX_SNAPSHOT_VERSIONS;
        body.stamp =
            body.stamp.max(if has_spare_entry { self.get_stamp() } else { self.catalog.serial });
        if let Some(parent) = parent {
            let newest_unix_ms = self.catalog.snapshots.last().map_or(0, |newest| newest.unix_ms);
            let mut entry =
                parent_entry.unwrap_or_else(|| RetainedEntry::from_root(parent, newest_unix_ms));
            entry.stamps = (parent.stamp < body.stamp)
                .then_some(StampRange { after: parent.stamp, through: body.stamp });
            entries.extend(self.catalog.prune_entry(&entry));
        }
        if entries != list.get_entries() {
            // Only a modified client's list has overlapping ranges, and so can exceed the limit.
            let ranges = entries.iter_mut().rev().filter(|entry| entry.stamps.is_some());
            ranges.skip(MAX_SNAPSHOT_VERSIONS).for_each(|entry| entry.stamps = None);
            entries.retain(RetainedEntry::has_reason);
            let list = RetainedList::new(entries).expect("each reason is within its limit");
            body.retained = RetainedUpdate::Replaced(Arc::new(list));
        }
    }
}
