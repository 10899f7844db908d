//! Keeps a saver from discarding the appends that have followed its backup.
//!
//! A save's rename to `f.1` equals a log rotation, so other clients' appends follow it. Only the removal
//! of that backup would lose them.

use std::sync::Arc;

use lru::LruCache;
use truckee_client::FileId;

use super::path::BasePath;
use super::record::Base;
use super::table::{BaseTable, MAX_PENDING_SAVE_COUNT};
use crate::inode::EntryKey;
use crate::inode::contents::Contents;
use crate::kernel::ProcessId;

struct Backup {
    saver: ProcessId,
    entry: EntryKey,
    /// The contents at the rename, or at the saver's last read of the end of the file.
    base: Arc<Base>,
    has_refused_removal: bool,
}

/// The most recent backups that appends may follow, by file.
pub(crate) struct BackupTable(LruCache<FileId, Backup>);

impl BackupTable {
    pub(crate) fn new() -> Self {
        Self(LruCache::sparse(MAX_PENDING_SAVE_COUNT))
    }
}

impl BaseTable {
    /// Records that `saver` has renamed `contents` to the backup name `path`.
    pub(crate) fn record_backup(&mut self, saver: ProcessId, path: &BasePath, contents: Contents) {
        let (entry, base) = (path.entry.clone(), self.share_base(path, contents));
        let backup = Backup { saver, entry, base, has_refused_removal: false };
        self.backups.0.put(contents.file_id, backup);
    }

    /// Records that `reader` has read the end of `contents`, which it has opened at `path`.
    pub(crate) fn record_end_read(
        &mut self,
        reader: ProcessId,
        path: &BasePath,
        contents: Contents,
    ) {
        if self.backups.0.peek(&contents.file_id).is_some_and(|backup| backup.saver == reader) {
            let base = self.share_base(path, contents);
            self.backups.0.get_mut(&contents.file_id).expect("the backup exists").base = base;
        }
    }

    /// Returns whether `saver` has renamed a file to the backup name `entry`.
    pub(crate) fn has_backup(&self, saver: ProcessId, entry: &EntryKey) -> bool {
        self.backups.0.iter().any(|(_, backup)| backup.saver == saver && backup.entry == *entry)
    }

    /// Returns the contents that `file_id` must have for `saver` to remove it, if it is its backup.
    /// With `is_replacement` that holds only after a refused removal: a rotation replaces an old log.
    pub(crate) fn find_backup_contents(
        &self,
        saver: ProcessId,
        file_id: FileId,
        is_replacement: bool,
    ) -> Option<Contents> {
        let backup = self.backups.0.peek(&file_id).filter(|backup| backup.saver == saver)?;
        (!is_replacement || backup.has_refused_removal).then(|| backup.base.get_contents())
    }

    pub(crate) fn record_refused_removal(&mut self, file_id: FileId) {
        if let Some(backup) = self.backups.0.get_mut(&file_id) {
            backup.has_refused_removal = true;
        }
    }
}
