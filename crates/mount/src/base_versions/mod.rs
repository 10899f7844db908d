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

use parking_lot::Mutex;
use truckee_client::{ContentId, FileId};

use self::path::BasePath;
pub(crate) use self::table::{BaseTable, Contents, SaveBase};
use crate::errno::Result;
use crate::kernel::{ProcessId, ThreadId};
use crate::nodes::{Location, Node};
use crate::volume::Volume;

/// The reads of a descriptor since its last one at offset 0.
struct ReadPass {
    content_id: ContentId,
    /// The bytes that remain until it has read as many as those contents have.
    missing_bytes: u64,
}

/// Records and checks the base for one open file, on behalf of the process that opened it.
pub(crate) struct BaseTracker {
    table: Arc<Mutex<BaseTable>>,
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
            self.record_contents(content_id, is_whole || size == 0);
        }
    }

    /// Records that the process has seen `content_id`, or a part of it unless `is_whole`.
    pub(crate) fn record_contents(&self, content_id: ContentId, is_whole: bool) {
        let contents = (self.file_id, content_id);
        self.table.lock().record_read(self.process, &self.path, contents, is_whole);
    }

    /// Records a write at `offset`, and returns whether it begins a save: it is the descriptor's
    /// first access, and overwrites the start of the file.
    pub(crate) fn begin_write(&self, offset: u64) -> bool {
        let has_written = self.has_written.fetch_or(offset > 0, Ordering::Relaxed);
        offset == 0 && !has_written && self.read_pass.lock().is_none()
    }

    /// Fails with `ESTALE` unless the process may save over the file, which has `content_id`.
    pub(crate) fn check_contents(&self, content_id: ContentId) -> Result<()> {
        let save_base = self.table.lock().find_base(self.process, &self.path);
        if let Some(base) = save_base
            && base.get_contents() != (self.file_id, content_id)
        {
            return Err(base.refuse_save(&self.table, &self.display_path, "nothing was written"));
        }
        self.has_written.store(true, Ordering::Relaxed);
        Ok(())
    }
}

impl Volume {
    /// Returns the base of a save by `saver` at `location`.
    pub(crate) fn find_save_base(&self, location: &Location, saver: ProcessId) -> Option<SaveBase> {
        let path = self.build_base_path(location);
        self.write_back.bases.lock().find_base(saver, &path)
    }

    /// Returns the tracker for a descriptor of `node` that `thread` of `process` opens.
    pub(crate) fn track_base(
        &self,
        node: &Node,
        thread: ThreadId,
        process: ProcessId,
    ) -> BaseTracker {
        // Since the lookup of this call, a rename or another lookup may have changed the node's location.
        let location = match self.file_lookups.lock().pop(&thread.0) {
            Some((number, location)) if number == node.number => location,
            _ => node.get_location(),
        };
        let (table, file_id) = (self.write_back.bases.clone(), node.get_file_id());
        let (read_pass, has_written) = Default::default();
        let (path, display_path) = (self.build_base_path(&location), location.path.clone());
        table.lock().capabilities.put(file_id, node.file.get_capability().clone());
        if let Some(mut exited) = table.lock().begin_eviction() {
            let (table, kernel) = (table.clone(), self.kernel.clone());
            tokio::spawn(async move {
                exited.retain(|id| kernel.get_process_id(ThreadId(id.pid)) != *id);
                table.lock().evict_records(&exited);
            });
        }
        BaseTracker { table, process, file_id, path, display_path, read_pass, has_written }
    }
}
