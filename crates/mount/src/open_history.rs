//! What this mount last opened under each name, which a rename over that name must still find.

use hashlink::LruCache;
use parking_lot::Mutex;
use truckee_client::{FileId, Version};

/// The most recently used names and files that a mount remembers.
const MAX_RECORD_COUNT: usize = 1 << 18;

/// A directory and a name in it.
pub(crate) type EntryKey = (FileId, Vec<u8>);

pub(crate) struct OpenHistory {
    files: Mutex<LruCache<EntryKey, FileId>>,
    /// The newest version that has no change of another client since the last open.
    versions: Mutex<LruCache<FileId, Version>>,
}

impl OpenHistory {
    pub(crate) fn new() -> Self {
        Self {
            files: Mutex::new(LruCache::new(MAX_RECORD_COUNT)),
            versions: Mutex::new(LruCache::new(MAX_RECORD_COUNT)),
        }
    }

    pub(crate) fn record_open(&self, key: EntryKey, file_id: FileId, version: Version) {
        self.files.lock().insert(key, file_id);
        let mut versions = self.versions.lock();
        let newest = versions.get(&file_id).map_or(version, |known| version.max(*known));
        versions.insert(file_id, newest);
    }

    /// Records that this mount made every version after `base` up to `version`.
    pub(crate) fn record_commit(&self, file_id: FileId, base: Version, version: Version) {
        if let Some(known) = self.versions.lock().get_mut(&file_id).filter(|known| **known >= base)
        {
            *known = version.max(*known);
        }
    }

    pub(crate) fn record_removal(&self, key: &EntryKey) {
        self.files.lock().remove(key);
    }

    pub(crate) fn record_rename(&self, source: &EntryKey, target: EntryKey, file_id: FileId) {
        let mut files = self.files.lock();
        if files.remove(source) == Some(file_id) {
            files.insert(target, file_id);
        } else {
            files.remove(&target);
        }
    }

    pub(crate) fn find_file(&self, key: &EntryKey) -> Option<FileId> {
        self.files.lock().get(key).copied()
    }

    pub(crate) fn find_version(&self, file_id: FileId) -> Option<Version> {
        self.versions.lock().get(&file_id).copied()
    }
}
