//! Refuses a save that would replace changes of another client that the saver has not read.
//!
//! A save is a truncation to 0 bytes, an overwrite from the first byte, or a rename over a file. Its
//! base is what the saving process last read at that path. A process that has read nothing there has
//! no base, and no conflict.

mod path;
mod table;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use fuser::{Errno, OpenAccMode, OpenFlags};
use parking_lot::{Mutex, MutexGuard};
use truckee_client::{ContentId, FileId};

use self::path::BasePath;
use self::table::BaseTable;
pub(crate) use self::table::{Contents, SaveBase};
use crate::errno::{Failure, Result};
use crate::kernel::{Kernel, ProcessId, ThreadId};
use crate::nodes::Node;
use crate::session::Session;
use crate::volume::Volume;

pub(crate) struct BaseVersions {
    table: Mutex<BaseTable>,
    eviction_lock: Mutex<()>,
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
    fn evict_records(&self, kernel: &dyn Kernel) {
        let Some(_guard) = self.eviction_lock.try_lock() else { return };
        let Some(mut exited) = self.lock_table().list_eviction_candidates() else { return };
        exited.retain(|id| kernel.get_process_id(ThreadId(id.pid)) != *id);
        self.lock_table().evict_records(&exited);
    }
}

/// The reads of a descriptor since its last one at offset 0.
struct ReadPass {
    content_id: ContentId,
    /// The bytes that remain until it has read as many as those contents have.
    missing_bytes: u64,
}

/// Records and checks the base for one open file, on behalf of the process that opened it.
pub(crate) struct BaseTracker {
    base_versions: Arc<BaseVersions>,
    process: ProcessId,
    file_id: FileId,
    path: BasePath,
    display_path: String,
    read_pass: Mutex<Option<ReadPass>>,
    has_written: AtomicBool,
}

impl BaseTracker {
    /// Records a read of `length` bytes at `offset`, in a file of `size` bytes. Only a read from the
    /// start renews the descriptor's base: a program that loads one more part of a document still
    /// holds the older parts.
    pub(crate) fn record_read(&self, offset: u64, length: usize, content_id: ContentId, size: u64) {
        let mut slot = self.read_pass.lock();
        slot.take_if(|_| offset == 0);
        let is_first = slot.is_none();
        let pass = slot.get_or_insert(ReadPass { content_id, missing_bytes: size });
        let is_whole =
            pass.content_id == content_id && (1..=length as u64).contains(&pass.missing_bytes);
        pass.missing_bytes = pass.missing_bytes.saturating_sub(length as u64);
        if is_first || is_whole {
            let mut table = self.base_versions.lock_table();
            table.record_read(
                self.process,
                &self.path,
                (self.file_id, content_id),
                is_whole || size == 0,
            );
        }
    }

    /// Records a write at `offset`, and returns whether it begins a save: it is the descriptor's
    /// first access, and overwrites the start of the file.
    pub(crate) fn begin_write(&self, offset: u64) -> bool {
        let has_written = self.has_written.fetch_or(offset > 0, Ordering::Relaxed);
        offset == 0 && !has_written && self.read_pass.lock().is_none()
    }

    /// Fails with `ESTALE` unless the process may save over the file, which has `content_id`.
    fn check_contents(&self, content_id: ContentId) -> Result<()> {
        let save_base = self.base_versions.lock_table().find_base(self.process, &self.path);
        if let Some(stale) =
            save_base.filter(|base| base.get_contents() != (self.file_id, content_id))
        {
            return Err(self.base_versions.refuse_save(
                &stale,
                &self.display_path,
                "nothing was written",
            ));
        }
        self.has_written.store(true, Ordering::Relaxed);
        Ok(())
    }
}

impl Volume {
    /// Fails with `ESTALE` unless the process of `base` may begin a save in place.
    pub(crate) async fn check_save(
        &self,
        node: &Node,
        session: &Session,
        base: &BaseTracker,
    ) -> Result<()> {
        node.check_name(&session.get_base()).await?;
        base.check_contents(session.get_base().content_id)
    }

    /// Returns the tracker for a descriptor of `node` that `process` opens with `flags`.
    pub(crate) fn track_base(
        &self,
        node: &Node,
        flags: OpenFlags,
        process: ProcessId,
    ) -> BaseTracker {
        let (base_versions, file_id) = (self.write_back.base_versions.clone(), node.get_file_id());
        let (location, (read_pass, has_written)) = (node.get_location(), Default::default());
        let (path, display_path) = (self.build_base_path(&location), location.path);
        let mut table = base_versions.lock_table();
        table.capabilities.insert(file_id, node.file.get_capability().clone());
        if flags.acc_mode() == OpenAccMode::O_RDONLY
            && let Some(view) = node.file.get_newest_view()
            && view.get_status().size == 0
        {
            // A program that finds a size of 0 may make no `read` call.
            table.record_read(process, &path, (file_id, view.get_status().content_id), true);
        }
        if table.is_over_limit() {
            let (base_versions, kernel) = (base_versions.clone(), self.kernel.clone());
            tokio::spawn(async move { base_versions.evict_records(&*kernel) });
        }
        drop(table);
        BaseTracker { base_versions, process, file_id, path, display_path, read_pass, has_written }
    }
}
