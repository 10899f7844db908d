//! Remembers which files had no mark of an unfinished rewrite under each lock.

use std::num::NonZeroUsize;
use std::sync::{Arc, Weak};

use lru::LruCache;
use parking_lot::Mutex;
use truckee_client::{FileId, Lease};

use super::locked_files::LockedFile;

const MAX_CHECKED_FILE_COUNT: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();

/// The recent pairs of a locked file and a file without its mark, each with the lock's lease at the listing.
pub(crate) struct CheckedFiles(Mutex<LruCache<(FileId, FileId), Weak<Lease>>>);

impl Default for CheckedFiles {
    fn default() -> Self {
        Self(Mutex::new(LruCache::sparse(MAX_CHECKED_FILE_COUNT)))
    }
}

impl CheckedFiles {
    pub(crate) fn needs_check(&self, lock: &LockedFile, file_id: FileId) -> bool {
        let checked_lease = self.0.lock().get(&(lock.file_id, file_id)).map(Weak::as_ptr);
        lock.file_id != file_id
            && lock.lease.as_ref().is_some_and(|lease| checked_lease != Some(Arc::as_ptr(lease)))
    }

    pub(crate) fn record_check(&self, lock_file_id: FileId, file_id: FileId, lease: Weak<Lease>) {
        self.0.lock().put((lock_file_id, file_id), lease);
    }
}
