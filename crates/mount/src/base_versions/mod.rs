//! Refuses a save that would replace changes of another client that the saver has not read.
//!
//! A save is a truncation to 0 bytes, or a rename over a file. Its base is what the saving process
//! last read under that name. A process that has read nothing there has no base, and no conflict.

mod caller;
mod table;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use fuser::{Errno, OpenAccMode, OpenFlags};
use parking_lot::{Mutex, MutexGuard};
use truckee_client::{ContentId, FileId};

pub(crate) use self::caller::Caller;
use self::table::BaseTable;
pub(crate) use self::table::{Contents, SaveBase};
use crate::errno::{Failure, Result};
use crate::kernel::{Kernel, ThreadId};
use crate::nodes::{Location, Node};
use crate::volume::Volume;

pub(crate) struct BaseVersions {
    table: Mutex<BaseTable>,
    eviction_lock: tokio::sync::Mutex<()>,
}

impl BaseVersions {
    pub(crate) fn new() -> Arc<Self> {
        Arc::new(Self { table: Mutex::new(BaseTable::new()), eviction_lock: Default::default() })
    }

    pub(crate) fn lock_table(&self) -> MutexGuard<'_, BaseTable> {
        self.table.lock()
    }

    /// Records that this mount has changed `file_id` from `parent` to `content_id`, which is no
    /// conflict for its processes.
    pub(crate) fn record_commit(&self, file_id: FileId, parent: ContentId, content_id: ContentId) {
        self.lock_table().record_commit(file_id, parent, content_id);
    }

    /// Logs the conflict of a save of `path` with its `outcome`, and returns the saver's error.
    pub(crate) fn refuse_save(&self, save_base: &SaveBase, path: &str, outcome: &str) -> Failure {
        self.lock_table().record_refusal(save_base);
        tracing::error!(
            "conflict: another client has changed or replaced {path} since it was read for process {}; {outcome}",
            save_base.saver.pid
        );
        Errno::ESTALE.into()
    }

    /// Evicts records if the table is over its limit.
    async fn evict_records(&self, kernel: &dyn Kernel) {
        let Ok(_guard) = self.eviction_lock.try_lock() else { return };
        let Some(candidates) = self.lock_table().list_eviction_candidates() else { return };
        let mut exited = BTreeSet::new();
        for id in candidates {
            if kernel.find_process(ThreadId(id.pid)).await.is_none_or(|process| process.id != id) {
                exited.insert(id);
            }
        }
        self.lock_table().evict_records(&exited);
    }
}

/// Records and checks the base for one open file, on behalf of the process that opened it.
pub(crate) struct BaseTracker {
    base_versions: Arc<BaseVersions>,
    caller: Arc<Caller>,
    file_id: FileId,
    location: Location,
    has_read: AtomicBool,
}

impl BaseTracker {
    /// Records a read at `offset`. Only a read from the start renews the descriptor's base: a
    /// program that loads one more part of a document still holds the older parts.
    pub(crate) fn record_read(&self, offset: u64, content_id: ContentId) {
        if !self.has_read.swap(true, Ordering::Relaxed) || offset == 0 {
            let mut table = self.base_versions.lock_table();
            table.record_read(&self.caller, &self.location.entry, (self.file_id, content_id));
        }
    }

    /// Fails with `ESTALE` unless the process may truncate the file, which has `content_id`, to 0 bytes.
    pub(crate) fn check_rewrite(&self, content_id: ContentId) -> Result<()> {
        let Location { entry, path, .. } = &self.location;
        let save_base = self.base_versions.lock_table().find_base(&self.caller, entry, None);
        if let Some(stale) =
            save_base.filter(|base| base.get_contents() != (self.file_id, content_id))
        {
            return Err(self.base_versions.refuse_save(&stale, path, "the file was not truncated"));
        }
        self.base_versions.lock_table().record_writer(self.file_id, &self.caller, true);
        Ok(())
    }
}

impl Volume {
    /// Returns the tracker for a descriptor of `node` that `thread_id` opens with `flags`.
    pub(crate) async fn track_base(
        &self,
        node: &Node,
        flags: OpenFlags,
        thread_id: ThreadId,
    ) -> BaseTracker {
        let (base_versions, file_id) = (self.write_back.base_versions.clone(), node.get_file_id());
        let (location, has_read) = (node.get_location(), AtomicBool::new(false));
        let caller = Arc::new(Caller::from_thread(&*self.kernel, thread_id).await);
        let mut table = base_versions.lock_table();
        if flags.acc_mode() != OpenAccMode::O_RDONLY {
            table.record_writer(file_id, &caller, false);
        } else if let Some(view) = node.file.get_newest_view()
            && view.get_status().size == 0
        {
            // A program that finds a size of 0 may make no `read` call.
            table.record_read(&caller, &location.entry, (file_id, view.get_status().content_id));
        }
        if table.is_over_limit() {
            let (base_versions, kernel) = (base_versions.clone(), self.kernel.clone());
            tokio::spawn(async move { base_versions.evict_records(&*kernel).await });
        }
        drop(table);
        BaseTracker { base_versions, caller, file_id, location, has_read }
    }
}
