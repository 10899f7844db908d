//! Remembers the results of the waits for marked rewrites under each lock.

use std::num::NonZeroUsize;
use std::sync::{Arc, Weak};

use lru::LruCache;
use parking_lot::Mutex;
use truckee_client::{FileId, Lease};

use super::locked_files::LockedFile;

const MAX_CHECKED_FILE_COUNT: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum CheckResult {
    Unmarked,
    /// A `stat` has shown the attributes from before the rewrite.
    TimedOut,
}

type Check = (Weak<Lease>, CheckResult);

/// The recent pairs of a locked file and a checked one, each with the lock's lease at the listing.
pub(crate) struct CheckedFiles(Mutex<LruCache<(FileId, FileId), Check>>);

impl Default for CheckedFiles {
    fn default() -> Self {
        Self(Mutex::new(LruCache::sparse(MAX_CHECKED_FILE_COUNT)))
    }
}

impl CheckedFiles {
    /// Returns the result for `file_id` under the current lease of `lock`.
    pub(crate) fn find_result(&self, lock: &LockedFile, file_id: FileId) -> Option<CheckResult> {
        let checks = &mut *self.0.lock();
        let (lease, result) = checks.get(&(lock.file_id, file_id))?;
        (lease.as_ptr() == Arc::as_ptr(lock.lease.as_ref()?)).then_some(*result)
    }

    pub(crate) fn needs_check(&self, lock: &LockedFile, file_id: FileId) -> bool {
        lock.file_id != file_id
            && lock.lease.is_some()
            && self.find_result(lock, file_id) != Some(CheckResult::Unmarked)
    }

    /// It keeps a concurrent caller's timeout under the same lease.
    pub(crate) fn record_check(&self, lock_file_id: FileId, file_id: FileId, check: Check) {
        let (checks, key) = (&mut *self.0.lock(), (lock_file_id, file_id));
        if !checks
            .get(&key)
            .is_some_and(|it| it.0.ptr_eq(&check.0) && it.1 == CheckResult::TimedOut)
        {
            checks.put(key, check);
        }
    }

    pub(crate) fn remove_check(&self, lock_file_id: FileId, file_id: FileId) {
        self.0.lock().pop(&(lock_file_id, file_id));
    }
}
