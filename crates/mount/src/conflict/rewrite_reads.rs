//! Keeps a process that has read a dropped rewrite from applying its edit to the old contents.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lru::LruCache;
use truckee_client::FileId;

use super::table::MAX_PENDING_SAVE_COUNT;
use crate::kernel::ProcessId;

struct RewriteRead {
    is_dropped: Arc<AtomicBool>,
    has_refused_edit: bool,
}

/// The most recent reads of uncommitted rewrites, by process and file.
pub(crate) struct RewriteReads(LruCache<(ProcessId, FileId), RewriteRead>);

impl RewriteReads {
    pub(crate) fn new() -> Self {
        Self(LruCache::sparse(MAX_PENDING_SAVE_COUNT))
    }

    /// Records a read at `offset`, which has seen the rewrite of any `drop_flag`. After a drop, only a
    /// read from the start or after a refusal is a reload.
    pub(crate) fn record_read(
        &mut self,
        key: (ProcessId, FileId),
        offset: u64,
        drop_flag: Option<Arc<AtomicBool>>,
    ) {
        let is_unreported =
            |read: &RewriteRead| read.is_dropped.load(Ordering::Relaxed) && !read.has_refused_edit;
        if offset > 0 && self.0.peek(&key).is_some_and(is_unreported) {
            return;
        }
        match drop_flag {
            Some(is_dropped) => {
                self.0.put(key, RewriteRead { is_dropped, has_refused_edit: false })
            }
            None => self.0.pop(&key),
        };
    }

    /// Precedes a replacement of all contents of `file_id` by `process`.
    pub(crate) fn remove_read(&mut self, process: ProcessId, file_id: FileId) {
        self.0.pop(&(process, file_id));
    }

    /// Returns whether an edit of `file_id` by `process` is refused.
    pub(crate) fn refuse_edit(&mut self, process: ProcessId, file_id: FileId) -> bool {
        self.0.peek_mut(&(process, file_id)).is_some_and(|read| {
            read.has_refused_edit = read.is_dropped.load(Ordering::Relaxed);
            read.has_refused_edit
        })
    }
}
