//! Checks a save against its base, unless a lock of this mount orders it.

use std::collections::BTreeSet;

use truckee_client::{FileId, FileStatus};

use super::write_back::WriteBack;
use crate::conflict::path::BasePath;
use crate::conflict::{SaveBase, SaveKind};
use crate::errno::Result;
use crate::kernel::{ProcessId, ThreadId};
use crate::lock::locked_files::ChangeScope;

/// SQLite overwrites these files beside a database without reading them, under the database's lock.
const DATABASE_SUFFIXES: [&str; 3] = ["-journal", "-wal", "-shm"];

impl WriteBack {
    /// Returns whether `saver` holds a lock that orders its save of `kind` at `path` with the changes
    /// of other clients. A lock that is taken just for a save does not make a stale document current.
    pub(crate) fn is_ordered_by_lock(&self, saver: ProcessId, path: &str, kind: SaveKind) -> bool {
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
