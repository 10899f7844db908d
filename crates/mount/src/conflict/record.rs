//! The base of one process for one name, and the rule for when it is stale.

use std::sync::Arc;

use parking_lot::Mutex;
use truckee_client::{FileId, FileStatus, Version};
use truckee_directory::Attributes;

use crate::inode::EntryKey;
use crate::inode::contents::Contents;
use crate::kernel::ProcessId;

/// How a process knows the contents of its base.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Read,
    /// It has saved them, and has never read the file.
    Save,
}

pub(crate) struct BaseState {
    pub(crate) contents: Contents,
    /// The origin of the first record. With `Read`, the contents derive from another client's.
    pub(crate) origin: Option<Origin>,
    /// Whether a process has read the contents since this mount's last save.
    pub(crate) has_new_reader: bool,
    /// A version of the directory in which the file still had the name.
    pub(crate) directory_version: Version,
    /// Whether this mount has removed the name, other than by a backup rename, and not reused it.
    pub(crate) is_removed: bool,
}

/// What must be under a name for a save to lose no change of another client. All processes that know
/// the same contents share one, and it follows this mount's own changes.
pub(crate) struct Base {
    pub(crate) entry: EntryKey,
    pub(crate) state: Mutex<BaseState>,
}

impl Base {
    /// Returns whether the next save may derive from another client's contents.
    pub(crate) fn has_foreign_reader(&self) -> bool {
        let state = self.state.lock();
        state.origin == Some(Origin::Read) && state.has_new_reader
    }

    pub(crate) fn get_contents(&self) -> Contents {
        self.state.lock().contents
    }
}

#[derive(Clone)]
pub(crate) struct Record {
    pub(crate) base: Arc<Base>,
    pub(crate) origin: Origin,
    /// Whether the process knows the whole file and has not been refused since. A read of only a part
    /// of other contents then sets `partial_base`, and does not replace the record.
    pub(crate) is_whole: bool,
    pub(crate) partial_base: Option<Arc<Base>>,
    /// Whether no read replaces the record before the next check, because the process is copying the
    /// file to a backup.
    pub(crate) is_frozen: bool,
    /// The table's count when the process opened the file.
    pub(crate) namespace_sequence_number: u64,
}

/// How much of a file a save changes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SaveKind {
    /// It keeps none of the bytes.
    Replacement,
    /// It overwrites the first byte, or shrinks the file.
    Overwrite,
    /// It overwrites bytes from this offset on, or extends the file. It may be an edit of one record.
    Edit(u64),
}

/// An extension depends on the size, so it counts as an edit of the first byte.
pub(crate) const EXTENSION: SaveKind = SaveKind::Edit(0);

/// The record that applies to one save.
#[derive(Clone)]
pub(crate) struct SaveBase {
    pub(crate) saver: ProcessId,
    pub(crate) key: EntryKey,
    pub(crate) record: Record,
}

impl SaveBase {
    pub(crate) fn get_contents(&self) -> Contents {
        self.record.base.get_contents()
    }

    pub(crate) fn is_read(&self) -> bool {
        self.record.origin == Origin::Read
    }

    /// Returns the version of the directory of `entry` from which on a backup is newer than the base.
    pub(crate) fn get_directory_version(&self, entry: &EntryKey) -> Version {
        match self.record.base.entry == *entry {
            true => self.record.base.state.lock().directory_version,
            false => Version(0),
        }
    }

    /// Returns whether a save of `kind` over the version `status` of `file_id` is stale.
    pub(crate) fn is_stale(&self, kind: SaveKind, file_id: FileId, status: &FileStatus) -> bool {
        let (base, current) = (self.get_contents(), Contents::new(file_id, status));
        if base == current {
            return false;
        }
        // Processes that never read a file may take turns at replacing it.
        let is_replaceable =
            status.size == 0 || Attributes::from_metadata(&status.metadata).is_blind_write;
        match (self.record.origin, kind) {
            (Origin::Save, _) if is_replaceable || base.size == 0 => false,
            // An extension can precede an overwrite, whose refusal would leave its zeros in the file.
            (Origin::Save, EXTENSION) if base.rewrite_time != current.rewrite_time => true,
            (Origin::Read, EXTENSION) => true,
            // The creator of a file with records must be able to edit its own beside other clients.
            (Origin::Save, SaveKind::Edit(offset)) => {
                offset < base.size && (base.file_id, base.size) != (file_id, status.size)
            }
            (Origin::Read, SaveKind::Edit(_)) => {
                self.record.partial_base.as_ref().is_none_or(|base| base.get_contents() != current)
            }
            (_, SaveKind::Replacement | SaveKind::Overwrite) => true,
        }
    }
}
