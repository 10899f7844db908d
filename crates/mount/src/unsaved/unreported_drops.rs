//! The files of a mount whose changes were dropped, and whose programs have not been told.
//!
//! A record outlives the file's session, because `sync FILE` or `mv` may follow the last `close`.

use std::num::NonZeroUsize;

use lru::LruCache;
use parking_lot::Mutex;
use truckee_client::FileId;

use crate::errno::Failure;

/// Past this, the oldest record is forgotten.
const MAX_FILE_COUNT: NonZeroUsize = NonZeroUsize::new(1 << 16).unwrap();

struct Records {
    failures: LruCache<FileId, Failure>,
    /// The last failure since the previous `syncfs`.
    volume_failure: Option<Failure>,
    /// Whether the mount is stopping. Its exit code reports every drop from then on.
    keeps_records: bool,
}

pub(crate) struct UnreportedDrops(Mutex<Records>);

impl UnreportedDrops {
    pub(crate) fn new() -> Self {
        let mut failures = LruCache::unbounded();
        failures.resize(MAX_FILE_COUNT);
        Self(Mutex::new(Records { failures, volume_failure: None, keeps_records: false }))
    }

    pub(crate) fn insert_file(&self, file_id: FileId, failure: Failure) {
        let records = &mut *self.0.lock();
        records.failures.put(file_id, failure);
        records.volume_failure = Some(failure);
    }

    /// Returns the failure of `file_id`, which the caller reports, or which no longer matters.
    pub(crate) fn remove_file(&self, file_id: FileId) -> Option<Failure> {
        let Records { failures, keeps_records, .. } = &mut *self.0.lock();
        if *keeps_records { failures.peek(&file_id).copied() } else { failures.pop(&file_id) }
    }

    /// Like [`Self::remove_file`], but keeps the record.
    pub(crate) fn find_failure(&self, file_id: FileId) -> Option<Failure> {
        self.0.lock().failures.peek(&file_id).copied()
    }

    pub(crate) fn take_volume_failure(&self) -> Option<Failure> {
        self.0.lock().volume_failure.take()
    }

    pub(crate) fn keep_records(&self) {
        self.0.lock().keeps_records = true;
    }

    pub(crate) fn count_files(&self) -> usize {
        self.0.lock().failures.len()
    }
}
