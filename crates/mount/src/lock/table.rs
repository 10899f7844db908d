//! The `flock`, `fcntl` and open file description locks that one mount holds on one file.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use fuser::{FileHandle, LockOwner, LockType};
use rangemap::RangeMap;
use truckee_client::{LeaseMode, LockedRanges};

/// The locked ranges of one file, past which a request fails with `ENOLCK`.
pub(crate) const MAX_LOCK_COUNT: usize = 1 << 16;

/// Within one mount, locks of different kinds do not conflict, as on a local file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockKind {
    /// An `fcntl` lock, of a process or of an open file description.
    Posix,
    /// A `flock` lock.
    Flock,
}

/// A lock, or a request to set, remove or test one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LockRequest {
    /// The system call.
    pub kind: LockKind,
    /// The process or open file description.
    pub owner: LockOwner,
    /// Shared, exclusive, or a removal.
    pub lock_type: LockType,
    /// The first byte.
    pub start: u64,
    /// The last byte.
    pub end: u64,
    /// The process that `F_GETLK` reports. It is 0 for the lock of another client.
    pub pid: u32,
}

impl LockRequest {
    /// Returns a request for all bytes of the file.
    pub fn for_whole_file(kind: LockKind, owner: LockOwner, lock_type: LockType, pid: u32) -> Self {
        Self { kind, owner, lock_type, start: 0, end: i64::MAX as u64, pid }
    }

    pub(crate) fn is_whole_file(&self) -> bool {
        self.start == 0 && self.end >= i64::MAX as u64
    }

    fn get_range(&self) -> Range<u64> {
        self.start..self.end.saturating_add(1)
    }
}

/// The locks that a call removes.
#[derive(Clone, Copy)]
pub(crate) enum LockRemoval {
    /// Those of the request's owner in its range.
    Range(LockRequest),
    /// Those that were set through a descriptor. The owner of a `flock` or an open file description
    /// lock is a kernel address, which a later descriptor may already have reused.
    Descriptor(FileHandle),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct HeldLock {
    pub(crate) lock: LockRequest,
    /// The descriptor through which it was set.
    pub(crate) handle: FileHandle,
    /// The lease that excludes the locks of other clients.
    pub(crate) lease_mode: LeaseMode,
}

impl HeldLock {
    fn is_exclusive_range(self) -> bool {
        (self.lock.kind, self.lease_mode) == (LockKind::Posix, LeaseMode::Exclusive)
    }
}

fn attach_range((bytes, held): (&Range<u64>, &HeldLock)) -> HeldLock {
    HeldLock { lock: LockRequest { start: bytes.start, end: bytes.end - 1, ..held.lock }, ..*held }
}

#[derive(Clone, Default)]
pub(crate) struct LockTable {
    /// In each value `start` and `end` are 0, so that equal neighbours join.
    locks: BTreeMap<(LockKind, LockOwner), RangeMap<u64, HeldLock>>,
    /// Each change replaces it.
    revision: Arc<()>,
}

impl LockTable {
    pub(crate) fn list_locks(&self) -> impl Iterator<Item = HeldLock> {
        self.locks.values().flat_map(RangeMap::iter).map(attach_range)
    }

    pub(crate) fn count_locks(&self) -> usize {
        self.locks.values().map(RangeMap::len).sum()
    }

    pub(crate) fn has_owner(&self, owner: (LockKind, LockOwner)) -> bool {
        self.locks.contains_key(&owner)
    }

    /// Returns any lock of the owner of `request`.
    pub(crate) fn find_owner_lock(&self, request: &LockRequest) -> Option<LockRequest> {
        let entry = self.locks.get(&(request.kind, request.owner))?.iter().next()?;
        Some(attach_range(entry).lock)
    }

    pub(crate) fn needs_lease(&self, mode: LeaseMode) -> bool {
        self.list_locks().any(|held| held.lease_mode == mode)
    }

    /// Returns whether an `fcntl` write lock has existed since the file last had no `fcntl` lock.
    ///
    /// Its holder may have initialized shared memory and kept a read lock, as SQLite's WAL mode does,
    /// so the lease stays exclusive.
    pub(crate) fn has_exclusive_range(&self) -> bool {
        self.list_locks().any(HeldLock::is_exclusive_range)
    }

    /// Returns a reference that is alive until the table changes.
    pub(crate) fn get_revision(&self) -> Weak<()> {
        Arc::downgrade(&self.revision)
    }

    /// Returns the locked bytes, including those of `pending`.
    pub(crate) fn list_ranges(&self, pending: Option<LockRequest>) -> LockedRanges {
        let locks = self.list_locks().map(|held| held.lock).chain(pending);
        locks.map(|lock| lock.start..=lock.end).collect()
    }

    /// Returns the locks that the owner of `request` has in its range.
    pub(crate) fn list_own_locks(&self, request: &LockRequest) -> Vec<LockRequest> {
        let ranges = self.locks.get(&(request.kind, request.owner)).into_iter();
        let overlaps = ranges.flat_map(|ranges| ranges.overlapping(request.get_range()));
        overlaps.map(|entry| attach_range(entry).lock).collect()
    }

    /// Returns the requests that carry out `removal`. There are none if it changes nothing.
    pub(crate) fn plan_removal(&self, removal: LockRemoval) -> Vec<LockRequest> {
        match removal {
            LockRemoval::Range(request) if self.list_own_locks(&request).is_empty() => Vec::new(),
            LockRemoval::Range(request) => vec![request],
            LockRemoval::Descriptor(handle) => {
                let locks = self.list_locks().filter(|held| held.handle == handle);
                locks.map(|held| held.lock).collect()
            }
        }
    }

    /// Returns whether `removal` ends a write lock.
    pub(crate) fn has_write_lock(&self, removal: LockRemoval) -> bool {
        let locks = match removal {
            LockRemoval::Range(request) => self.list_own_locks(&request),
            LockRemoval::Descriptor(_) => self.plan_removal(removal),
        };
        locks.iter().any(|lock| lock.lock_type == LockType::Write)
    }

    pub(crate) fn find_conflict(&self, request: &LockRequest) -> Option<HeldLock> {
        let is_rival = |&(kind, owner)| kind == request.kind && owner != request.owner;
        let rivals = self.locks.iter().filter(|(key, _)| is_rival(key));
        let overlaps = rivals.flat_map(|(_, ranges)| ranges.overlapping(request.get_range()));
        let is_write = |lock: &LockRequest| lock.lock_type == LockType::Write;
        overlaps.map(attach_range).find(|held| is_write(&held.lock) || is_write(request))
    }

    /// Replaces the owner's locks in the range of `new`.
    pub(crate) fn insert_lock(&mut self, new: HeldLock) {
        let is_upgrade = new.is_exclusive_range() && !self.has_exclusive_range();
        let ranges =
            self.list_locks().take_while(|held| is_upgrade && held.lock.kind == LockKind::Posix);
        let upgraded = ranges.map(|held| HeldLock { lease_mode: new.lease_mode, ..held });
        for held in upgraded.chain([new]).collect::<Vec<_>>() {
            let ranges = self.locks.entry((held.lock.kind, held.lock.owner)).or_default();
            ranges.insert(held.lock.get_range(), attach_range((&(0..1), &held)));
        }
        self.revision = Arc::default();
    }

    /// Removes the range of each request from the locks of its owner. Returns whether that ends the last
    /// lock that needs the exclusive lease.
    pub(crate) fn remove_locks(&mut self, requests: &[LockRequest]) -> bool {
        let was_exclusive = self.needs_lease(LeaseMode::Exclusive);
        for request in requests {
            let entry = self.locks.entry((request.kind, request.owner));
            entry.and_modify(|ranges| ranges.remove(request.get_range()));
        }
        self.locks.retain(|_, ranges| !ranges.is_empty());
        self.revision = Arc::default();
        was_exclusive && !self.needs_lease(LeaseMode::Exclusive)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const TYPES: [LockType; 3] = [LockType::Unlock, LockType::Read, LockType::Write];

    proptest! {
        #[test]
        fn table_matches_a_lock_for_each_byte(
            requests in prop::collection::vec((0..3usize, 0..3usize, 0..12usize, 0..6usize), 0..40),
        ) {
            // Each model entry is an index into `TYPES`.
            let (mut table, mut model) = (LockTable::default(), [[0; 18]; 3]);
            for (owner, type_index, start, length) in requests {
                let (bytes, owner_id) = (start..=start + length, LockOwner(owner as u64));
                let lock = LockRequest {
                    start: start as u64,
                    end: (start + length) as u64,
                    ..LockRequest::for_whole_file(LockKind::Posix, owner_id, TYPES[type_index], 1)
                };
                let has_conflict = (0..3).any(|other| {
                    other != owner && bytes.clone().any(|byte| model[other][byte] + type_index > 2)
                });
                if type_index == 0 {
                    table.remove_locks(&[lock]);
                } else {
                    prop_assert_eq!(table.find_conflict(&lock).is_some(), has_conflict);
                    if has_conflict {
                        continue;
                    }
                    let (handle, lease_mode) = (FileHandle(1), LeaseMode::Exclusive);
                    table.insert_lock(HeldLock { lock, handle, lease_mode });
                }
                model[owner][bytes].fill(type_index);
                let runs = model.iter().flat_map(|bytes| bytes.chunk_by(|left, right| left == right));
                prop_assert_eq!(table.count_locks(), runs.filter(|run| run[0] != 0).count());
            }
        }
    }
}
