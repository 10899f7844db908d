//! What each reader last read under each name.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::{Arc, Weak};

use fuser::Errno;
use lru::LruCache;
use parking_lot::Mutex;
use truckee_client::{Capability, ContentId, FileId};

use super::path::BasePath;
use crate::errno::Failure;
use crate::kernel::ProcessId;
use crate::nodes::EntryKey;

/// The pairs of a reader and a name, past which the table is cut to half.
const MAX_RECORD_COUNT: usize = 1 << 18;
/// The most recently removed names whose bases are remembered.
const MAX_REMOVAL_COUNT: NonZeroUsize = NonZeroUsize::new(1 << 14).unwrap();
/// The most recently opened files, and created or renamed directories, that are remembered.
const MAX_FILE_COUNT: NonZeroUsize = NonZeroUsize::new(MAX_RECORD_COUNT).unwrap();
/// The most recently read bases of one file that follow this mount's changes.
const MAX_BASES_PER_FILE: usize = 16;

/// Identifies the bytes of one file. Versions that differ only in their attributes are equal.
pub(crate) type Contents = (FileId, ContentId);

/// What must be under a name for a save to lose no change of another client. All readers of the
/// same contents share one, and it follows this mount's own changes.
struct Base {
    entry: EntryKey,
    contents: Mutex<Contents>,
}

struct Record {
    base: Arc<Base>,
    /// Whether the reader has loaded the whole file and has not been refused since. A read of only a
    /// part of other contents then does not replace the record.
    is_whole: bool,
    /// The table's count at the time of the read.
    placement_count: u64,
}

/// The record that applies to one save.
pub(crate) struct SaveBase {
    saver: ProcessId,
    key: EntryKey,
    base: Arc<Base>,
}

impl SaveBase {
    pub(crate) fn get_contents(&self) -> Contents {
        *self.base.contents.lock()
    }

    /// Logs the conflict of the save of `path` with its `outcome`, and returns the saver's error.
    pub(crate) fn refuse_save(
        &self,
        table: &Mutex<BaseTable>,
        path: &str,
        outcome: &str,
    ) -> Failure {
        if let Some(record) = table.lock().find_record(self) {
            // Otherwise a program that reloads only the parts that it needs could never save again.
            record.is_whole = false;
        }
        tracing::error!(
            "conflict: another client has changed or replaced {path} since it was read for process {}; {outcome}",
            self.saver.pid
        );
        Errno::ESTALE.into()
    }
}

/// This mount's last removal of a name.
struct Removal {
    /// The table's count after it.
    placement_count: u64,
    /// The bases that were current. They follow this mount's next file of that name.
    bases: Vec<Arc<Base>>,
    /// Whether it was the backup rename of a save.
    is_backup: bool,
}

pub(crate) struct BaseTable {
    /// Each reader's records, in the order of its reads.
    records: BTreeMap<ProcessId, LruCache<EntryKey, Record>>,
    record_count: usize,
    is_evicting: bool,
    by_file: BTreeMap<FileId, Vec<Weak<Base>>>,
    removals: LruCache<EntryKey, Removal>,
    /// The most recently opened files, so that a base can be checked after it has lost its name.
    pub(crate) capabilities: LruCache<FileId, Capability>,
    /// How often this mount has created or renamed a directory, or removed a name.
    placement_count: u64,
    /// That count after the last such change to each directory.
    placements: LruCache<FileId, u64>,
}

impl BaseTable {
    pub(crate) fn new() -> Self {
        Self {
            records: BTreeMap::new(),
            record_count: 0,
            is_evicting: false,
            by_file: BTreeMap::new(),
            removals: LruCache::sparse(MAX_REMOVAL_COUNT),
            capabilities: LruCache::sparse(MAX_FILE_COUNT),
            placement_count: 0,
            placements: LruCache::sparse(MAX_FILE_COUNT),
        }
    }

    /// Returns the bases that have `contents`.
    fn list_bases(&self, contents: Contents) -> impl Iterator<Item = Arc<Base>> {
        let bases = self.by_file.get(&contents.0).into_iter().flatten().filter_map(Weak::upgrade);
        bases.filter(move |base| *base.contents.lock() == contents)
    }

    fn index_base(&mut self, file_id: FileId, base: Weak<Base>) {
        // Each live base has a record, so this removes about half of the keys.
        if self.by_file.len() > 2 * MAX_RECORD_COUNT {
            self.by_file.retain(|file_id, bases| {
                bases
                    .iter()
                    .filter_map(Weak::upgrade)
                    .any(|base| base.contents.lock().0 == *file_id)
            });
        }
        let bases = self.by_file.entry(file_id).or_default();
        bases.retain(|other| other.strong_count() > 0 && !other.ptr_eq(&base));
        bases.truncate(MAX_BASES_PER_FILE - 1);
        bases.insert(0, base);
    }

    pub(super) fn record_read(
        &mut self,
        reader: ProcessId,
        path: &BasePath,
        contents: Contents,
        is_whole: bool,
    ) {
        let entry = &path.entry;
        let base = self.list_bases(contents).find(|base| base.entry == *entry);
        let base = base
            .unwrap_or_else(|| Arc::new(Base { entry: entry.clone(), contents: contents.into() }));
        let loaded_contents = (self.find_path_record(reader, path))
            .filter(|(_, record)| record.is_whole)
            .map(|(_, record)| *record.base.contents.lock());
        if !is_whole && loaded_contents.is_some_and(|loaded| loaded != contents) {
            return;
        }
        for key in path.list_read_keys() {
            let record = Record {
                base: base.clone(),
                is_whole: (is_whole || loaded_contents.is_some()) && contents.1 != ContentId::EMPTY,
                placement_count: self.placement_count,
            };
            let records = self.records.entry(reader).or_insert_with(LruCache::unbounded);
            self.record_count += usize::from(records.put(key.clone(), record).is_none());
        }
        self.index_base(contents.0, Arc::downgrade(&base));
    }

    /// Records that this mount has changed `file_id` from `parent` to `content_id`.
    pub(crate) fn record_commit(&self, file_id: FileId, parent: ContentId, content_id: ContentId) {
        self.list_bases((file_id, parent)).for_each(|base| base.contents.lock().1 = content_id);
    }

    /// Records that this mount has removed or replaced `contents` under `entry`.
    pub(crate) fn record_removal(&mut self, entry: &EntryKey, contents: Contents, is_backup: bool) {
        self.placement_count += 1;
        let removal = Removal {
            placement_count: self.placement_count,
            bases: self.list_bases(contents).filter(|base| base.entry == *entry).collect(),
            is_backup,
        };
        self.removals.put(entry.clone(), removal);
    }

    /// Returns whether this mount has removed `entry` since the read of `save_base`, except by a
    /// backup rename. After that, other clients may have saved the name and moved it to a backup again.
    pub(crate) fn is_removed_locally(&mut self, entry: &EntryKey, save_base: &SaveBase) -> bool {
        let read_count = self.find_record(save_base).map_or(0, |record| record.placement_count);
        self.removals
            .peek(entry)
            .is_some_and(|removal| removal.placement_count > read_count && !removal.is_backup)
    }

    /// Records that this mount has put `contents` under `entry`, in a save that `save_base` applied to.
    pub(crate) fn record_insertion(
        &mut self,
        entry: &EntryKey,
        contents: Contents,
        save_base: Option<SaveBase>,
    ) {
        let removal = self.removals.peek_mut(entry);
        let mut bases = removal.map_or(Vec::new(), |removal| std::mem::take(&mut removal.bases));
        // The saver's base is stale if another client had removed the name. Other readers may share it.
        if let Some(record) = save_base.and_then(|save_base| self.find_record(&save_base)) {
            if bases.is_empty() {
                bases.push(Arc::new(Base { entry: entry.clone(), contents: contents.into() }));
            }
            record.base = bases[0].clone();
        }
        for base in bases {
            *base.contents.lock() = contents;
            self.index_base(contents.0, Arc::downgrade(&base));
        }
    }

    /// Records that this mount has created or renamed `directory_id`.
    pub(crate) fn record_placement(&mut self, directory_id: FileId) {
        self.placement_count += 1;
        self.placements.put(directory_id, self.placement_count);
    }

    /// Returns the record of `reader` for the entry of `path`, or else for a file that had this path
    /// until another client replaced a directory on it.
    fn find_path_record<'a>(
        &self,
        reader: ProcessId,
        path: &'a BasePath,
    ) -> Option<(&'a EntryKey, &Record)> {
        let (records, mut last_placement) = (self.records.get(&reader)?, 0);
        if let Some(record) = records.peek(&path.entry) {
            return Some((&path.entry, record));
        }
        path.ancestors.iter().find_map(|ancestor| {
            let placement = self.placements.peek(&ancestor.child_id);
            last_placement = last_placement.max(placement.copied().unwrap_or(0));
            let record = records.peek(&ancestor.key)?;
            (record.placement_count >= last_placement).then_some((&ancestor.key, record))
        })
    }

    fn find_record(&mut self, save_base: &SaveBase) -> Option<&mut Record> {
        self.records.get_mut(&save_base.saver)?.peek_mut(&save_base.key)
    }

    /// Returns the base of a save by `saver` at `path`.
    pub(crate) fn find_base(&self, saver: ProcessId, path: &BasePath) -> Option<SaveBase> {
        let (key, record) = self.find_path_record(saver, path)?;
        Some(SaveBase { saver, key: key.clone(), base: record.base.clone() })
    }

    /// Returns the processes that have records, if [`Self::evict_records`] must now be called.
    pub(super) fn begin_eviction(&mut self) -> Option<Vec<ProcessId>> {
        let is_due = self.record_count > MAX_RECORD_COUNT && !self.is_evicting;
        self.is_evicting |= is_due;
        is_due.then(|| self.records.keys().copied().collect())
    }

    /// Removes the records of `exited`, and cuts the table to half its limit. The readers with the most
    /// records lose their oldest, so that a scan of many files evicts nothing of an editor.
    pub(super) fn evict_records(&mut self, exited: &[ProcessId]) {
        let removed = exited.iter().filter_map(|reader| self.records.remove(reader));
        self.record_count -= removed.map(|records| records.len()).sum::<usize>();
        let mut max_per_reader = MAX_RECORD_COUNT;
        while self.record_count > MAX_RECORD_COUNT / 2 {
            max_per_reader /= 2;
            self.records.retain(|_, records| {
                while records.len() > max_per_reader {
                    records.pop_lru();
                    self.record_count -= 1;
                }
                !records.is_empty()
            });
        }
        self.is_evicting = false;
    }
}
