//! The `flock`, `fcntl` and open file description locks that one mount holds on one file.

use std::sync::{Arc, Weak};

use fuser::{FileHandle, LockOwner, LockType};
use truckee_client::{LeaseMode, LockedRanges};

/// The locked ranges of one file, past which a request fails with `ENOLCK`.
pub(crate) const MAX_LOCK_COUNT: usize = 1 << 16;

/// Within one mount, locks of different kinds do not conflict, as on a local file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

    fn has_overlap(&self, other: &Self) -> bool {
        self.kind == other.kind && self.start <= other.end && other.start <= self.end
    }
}

#[derive(Clone, Copy)]
pub(crate) struct HeldLock {
    pub(crate) lock: LockRequest,
    /// The descriptor through which it was set.
    pub(crate) handle: FileHandle,
    /// The lease that excludes the locks of other clients.
    pub(crate) lease_mode: LeaseMode,
}

impl HeldLock {
    fn is_exclusive_range(&self) -> bool {
        (self.lock.kind, self.lease_mode) == (LockKind::Posix, LeaseMode::Exclusive)
    }
}

#[derive(Clone, Default)]
pub(crate) struct LockTable {
    locks: Vec<HeldLock>,
    /// Each change replaces it.
    revision: Arc<()>,
}

impl LockTable {
    pub(crate) fn list_locks(&self) -> &[HeldLock] {
        &self.locks
    }

    pub(crate) fn needs_lease(&self, mode: LeaseMode) -> bool {
        self.locks.iter().any(|held| held.lease_mode == mode)
    }

    /// Returns whether an `fcntl` write lock has existed since the file last had no `fcntl` lock.
    ///
    /// Its holder may have initialized shared memory and kept a read lock, as SQLite's WAL mode does,
    /// so the lease stays exclusive.
    pub(crate) fn has_exclusive_range(&self) -> bool {
        self.locks.iter().any(HeldLock::is_exclusive_range)
    }

    /// Returns a reference that is alive until the table changes.
    pub(crate) fn get_revision(&self) -> Weak<()> {
        Arc::downgrade(&self.revision)
    }

    /// Returns the locked bytes, including those of `pending`.
    pub(crate) fn list_ranges(&self, pending: Option<LockRequest>) -> LockedRanges {
        let locks = self.locks.iter().map(|held| held.lock).chain(pending);
        locks.map(|lock| lock.start..=lock.end).collect()
    }

    pub(crate) fn find_conflict(&self, request: &LockRequest) -> Option<HeldLock> {
        self.locks.iter().copied().find(|HeldLock { lock, .. }| {
            lock.owner != request.owner
                && lock.has_overlap(request)
                && [lock.lock_type, request.lock_type].contains(&LockType::Write)
        })
    }

    /// Replaces the owner's locks in the range of `new`, and joins it with equal neighbours.
    pub(crate) fn insert_lock(&mut self, mut new: HeldLock) {
        self.remove_range(&new.lock);
        if new.is_exclusive_range() {
            let ranges = self.locks.iter_mut().filter(|held| held.lock.kind == LockKind::Posix);
            ranges.for_each(|held| held.lease_mode = LeaseMode::Exclusive);
        }
        self.locks.retain(|HeldLock { lock, lease_mode, .. }| {
            let is_neighbour = (lock.kind, lock.owner, lock.lock_type, *lease_mode)
                == (new.lock.kind, new.lock.owner, new.lock.lock_type, new.lease_mode)
                && lock.start <= new.lock.end.saturating_add(1)
                && new.lock.start <= lock.end.saturating_add(1);
            if is_neighbour {
                new.lock.start = new.lock.start.min(lock.start);
                new.lock.end = new.lock.end.max(lock.end);
            }
            !is_neighbour
        });
        self.locks.push(new);
    }

    /// Removes the range of `request` from the locks of its owner.
    pub(crate) fn remove_range(&mut self, request: &LockRequest) {
        self.revision = Arc::default();
        let is_affected = |held: &mut HeldLock| {
            held.lock.owner == request.owner && held.lock.has_overlap(request)
        };
        for held in self.locks.extract_if(.., is_affected).collect::<Vec<_>>() {
            if held.lock.start < request.start {
                let lock = LockRequest { end: request.start - 1, ..held.lock };
                self.locks.push(HeldLock { lock, ..held });
            }
            if held.lock.end > request.end {
                let lock = LockRequest { start: request.end + 1, ..held.lock };
                self.locks.push(HeldLock { lock, ..held });
            }
        }
    }

    /// Removes the locks that were set through `handle`. The kernel sends no request to unlock an
    /// open file description that it releases.
    pub(crate) fn remove_handle(&mut self, handle: FileHandle) {
        self.revision = Arc::default();
        self.locks.retain(|held| held.handle != handle);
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
                    table.remove_range(&lock);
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
                prop_assert_eq!(table.list_locks().len(), runs.filter(|run| run[0] != 0).count());
            }
        }
    }
}
