//! Refuses a save that would replace changes of another client that the saver has not read.
//!
//! A save is a truncation, a descriptor's first overwrite, or a rename over a file. Its base is what
//! the saving process last read or saved at that path. A process without a base has no conflict.

mod backups;
mod path;
mod record;
mod rewrite_reads;
mod table;
#[cfg(test)]
mod tests;
mod tracker;

use std::collections::BTreeSet;

use truckee_client::{FileId, FileStatus};

use self::path::BasePath;
pub(crate) use self::record::{Contents, SaveBase, SaveKind};
pub(crate) use self::table::{BaseTable, MAX_PENDING_SAVE_COUNT};
pub(crate) use self::tracker::BaseTracker;
use crate::errno::Result;
use crate::kernel::{ProcessId, ThreadId};
use crate::locked_files::ChangeScope;
use crate::nodes::Location;
use crate::volume::Volume;
use crate::write_back::WriteBack;

/// SQLite overwrites these files beside a database without reading them, under the database's lock.
const DATABASE_SUFFIXES: [&str; 3] = ["-journal", "-wal", "-shm"];

impl WriteBack {
    /// Returns whether `saver` holds a lock that orders its save of `kind` at `path` with the changes
    /// of other clients. A lock that is taken just for a save does not make a stale document current.
    fn is_ordered_by_lock(&self, saver: ProcessId, path: &str, kind: SaveKind) -> bool {
        let pids = &BTreeSet::from([saver.pid]);
        let files =
            self.locked_files.select_files(ChangeScope { pids, files: &[], own_file_id: None });
        files.iter().filter(|file| file.pids.contains(&saver.pid)).any(|file| {
            let suffix = path.strip_prefix(&file.path);
            suffix.is_some_and(|suffix| DATABASE_SUFFIXES.contains(&suffix))
                || (file.has_write_lock && matches!(kind, SaveKind::Edit(_)))
        })
    }

    /// Returns whether a save of `kind` at `path`, over the version `status` of `file_id`, would lose
    /// a change that another client has made after `base`.
    pub(crate) fn is_save_stale(
        &self,
        (base, path): (&SaveBase, &str),
        kind: SaveKind,
        (file_id, status): (FileId, &FileStatus),
    ) -> bool {
        // A creator that holds a lock may edit its first record like any other.
        let is_record = kind == SaveKind::Overwrite && !base.is_read();
        let locked_kind = if is_record { SaveKind::Edit(0) } else { kind };
        base.is_stale(kind, file_id, status)
            && !self.is_ordered_by_lock(base.saver, path, locked_kind)
    }

    /// Fails with `ESTALE` if a save by the unmapped process `saver` has passed its check only because
    /// another one has renewed the base that all of them share. With `was_missing`, it replaces no file.
    pub(crate) fn check_unmapped_saver(
        &self,
        saver: ProcessId,
        (path, display_path): (&BasePath, &str),
        was_missing: bool,
    ) -> Result<()> {
        let table = &mut self.bases.lock();
        let Some(base) = table.find_base(saver, path) else { return Ok(()) };
        let shared_base = table.find_base(self.kernel.get_process_id(ThreadId::UNMAPPED), path);
        if shared_base.is_none_or(|shared| shared.get_contents() == base.get_contents()) {
            return Ok(());
        }
        if (was_missing && table.find_backup_flag(&path.entry, &base) != Some(true))
            || self.is_ordered_by_lock(saver, display_path, SaveKind::Replacement)
        {
            table.remove_record(saver, path, None);
            return Ok(());
        }
        Err(table.refuse_save(&base, display_path, "the save is not applied"))
    }
}

impl Volume {
    /// Returns the base of a save by `saver` at `location`.
    pub(crate) fn find_save_base(&self, location: &Location, saver: ProcessId) -> Option<SaveBase> {
        let path = self.build_save_path(location, saver);
        self.write_back.bases.lock().find_base(saver, &path)
    }

    /// Returns whether a save by `saver` at `location` over `replaced` derives from no other client's
    /// contents.
    pub(crate) fn is_blind_save(
        &self,
        location: &Location,
        saver: ProcessId,
        replaced: Option<Contents>,
    ) -> bool {
        let path = self.build_save_path(location, saver);
        self.write_back.bases.lock().is_blind_save(saver, &path, replaced)
    }

    /// Records that `saver` has created or renamed a file with `contents` at `location`. With
    /// `is_own`, they become its base even if it has read nothing there.
    pub(crate) fn record_insertion(
        &self,
        location: &Location,
        saver: ProcessId,
        contents: Contents,
        is_own: bool,
    ) {
        let path = self.build_save_path(location, saver);
        let table = &mut self.write_back.bases.lock();
        table.record_insertion(&path, contents);
        table.record_save(saver, &path, contents, is_own);
    }

    /// Starts to cut the table, if it has passed its limit.
    fn evict_bases(&self) {
        let (table, kernel) = (self.write_back.bases.clone(), self.kernel.clone());
        let Some(mut exited) = table.lock().begin_eviction() else { return };
        tokio::spawn(async move {
            exited.retain(|id| kernel.get_process_id(ThreadId(id.pid)) != *id);
            table.lock().evict_records(&exited);
        });
    }
}
