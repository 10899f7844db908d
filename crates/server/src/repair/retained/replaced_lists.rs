//! Keeps the retained lists that roots have recently replaced. Every save changes a file's list, so a peer
//! that learns a root of a busy file would otherwise always ask for its list too late.

use std::num::NonZeroUsize;
use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;
use truckee_format::{Hash, RetainedList};

/// The lists of all shares. One of 16 entries takes about 4 KiB, and the longest 75 KiB.
const MAX_LIST_COUNT: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

pub(crate) struct ReplacedLists(Mutex<LruCache<Hash, Arc<RetainedList>>>);

impl ReplacedLists {
    pub(crate) fn new() -> Self {
        Self(Mutex::new(LruCache::sparse(MAX_LIST_COUNT)))
    }

    pub(crate) fn insert_list(&self, digest: Hash, list: Arc<RetainedList>) {
        self.0.lock().put(digest, list);
    }

    pub(crate) fn find_list(&self, digest: &Hash) -> Option<Arc<RetainedList>> {
        self.0.lock().peek(digest).cloned()
    }
}
