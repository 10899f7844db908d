//! What each process last read or saved under each name.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroUsize;
use std::sync::{Arc, Weak};

use fuser::Errno;
use lru::LruCache;
use truckee_client::{ContentId, FileId, Version};

use super::backups::BackupTable;
use super::path::BasePath;
use super::record::{Base, BaseState, Origin, Record, SaveBase};
use super::rewrite_reads::RewriteReads;
use crate::errno::Failure;
use crate::inode::EntryKey;
use crate::inode::contents::Contents;
use crate::kernel::ProcessId;

/// The pairs of a reader and a name, past which the table is cut to half.
const MAX_RECORD_COUNT: usize = 1 << 18;
/// The new files between two sweeps of the index. A dead base keeps its memory until then.
const SWEEP_INTERVAL: usize = 1 << 15;
/// The most recently removed names whose bases are remembered.
const MAX_REMOVAL_COUNT: NonZeroUsize = NonZeroUsize::new(1 << 14).unwrap();
/// The most recently created or renamed directories that are remembered.
const MAX_PLACEMENT_COUNT: NonZeroUsize = NonZeroUsize::new(MAX_RECORD_COUNT).unwrap();
/// The most recent failed backup renames, removed files, and files with an unmapped writer, that are remembered.
pub(crate) const MAX_PENDING_SAVE_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// The most recently written files, and the last commits of each, that a read can be moved past.
const MAX_CHAIN_COUNT: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
const MAX_CHAIN_LENGTH: usize = 256;
/// The most recently read bases of one file that follow this mount's changes.
const MAX_BASES_PER_FILE: usize = 16;

/// This mount's last removal of a name.
struct Removal {
    /// The table's count after it.
    namespace_sequence_number: u64,
    /// The bases that were current. They follow this mount's next file of that name.
    bases: Vec<Arc<Base>>,
    /// Whether it was the backup rename of a save.
    is_backup: bool,
    /// The file to which this mount has given the name since.
    successor_id: Option<FileId>,
}

pub(crate) struct BaseTable {
    /// Each reader's records, in the order of its reads.
    records: BTreeMap<ProcessId, LruCache<EntryKey, Record>>,
    record_count: usize,
    is_evicting: bool,
    by_file: BTreeMap<FileId, Vec<Weak<Base>>>,
    /// The length of `by_file` above which its files without a live base are removed.
    sweep_threshold: usize,
    /// The parents of this mount's last consecutive commits to each file, and the result of the last.
    commit_chains: LruCache<FileId, (VecDeque<ContentId>, Contents)>,
    removals: LruCache<EntryKey, Removal>,
    /// For each file that this mount has last removed, a base that follows its name, and the count before that.
    removed_files: LruCache<FileId, (Arc<Base>, u64)>,
    /// The base of each failed backup rename, by its process and destination.
    failed_backups: LruCache<(ProcessId, EntryKey), SaveBase>,
    pub(crate) backups: BackupTable,
    pub(crate) rewrite_reads: RewriteReads,
    /// The process outside the mount's PID namespace that has last written each file.
    pub(crate) foreign_namespace_writers: LruCache<FileId, ProcessId>,
    /// How often this mount has created or renamed a directory, or removed a name.
    pub(crate) namespace_sequence_number: u64,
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
            sweep_threshold: SWEEP_INTERVAL,
            commit_chains: LruCache::sparse(MAX_CHAIN_COUNT),
            removals: LruCache::sparse(MAX_REMOVAL_COUNT),
            removed_files: LruCache::sparse(MAX_PENDING_SAVE_COUNT),
            failed_backups: LruCache::sparse(MAX_PENDING_SAVE_COUNT),
            backups: BackupTable::new(),
            rewrite_reads: RewriteReads::new(),
            foreign_namespace_writers: LruCache::sparse(MAX_PENDING_SAVE_COUNT),
            namespace_sequence_number: 0,
            placements: LruCache::sparse(MAX_PLACEMENT_COUNT),
        }
    }

    /// Returns the bases that have `content_id` in `file_id`.
    fn list_bases(&self, ids: (FileId, ContentId)) -> impl Iterator<Item = Arc<Base>> {
        let bases = self.by_file.get(&ids.0).into_iter().flatten().filter_map(Weak::upgrade);
        bases.filter(move |base| base.get_contents().to_ids() == ids)
    }

    fn index_base(&mut self, file_id: FileId, base: Weak<Base>) {
        if self.by_file.len() > self.sweep_threshold {
            self.by_file.retain(|file_id, bases| {
                bases
                    .iter()
                    .filter_map(Weak::upgrade)
                    .any(|base| base.get_contents().file_id == *file_id)
            });
            self.sweep_threshold = self.by_file.len() + SWEEP_INTERVAL;
        }
        let bases = self.by_file.entry(file_id).or_default();
        bases.retain(|other| other.strong_count() > 0 && !other.ptr_eq(&base));
        bases.truncate(MAX_BASES_PER_FILE - 1);
        bases.insert(0, base);
    }

    /// Returns the shared base of `contents` at `path`, and creates it if there is none.
    pub(crate) fn share_base(&mut self, path: &BasePath, contents: Contents) -> Arc<Base> {
        let base = self.find_or_create_base(&path.entry, contents);
        let mut state = base.state.lock();
        state.directory_version = state.directory_version.max(path.directory_version);
        drop(state);
        base
    }

    fn find_or_create_base(&mut self, entry: &EntryKey, contents: Contents) -> Arc<Base> {
        let base = self.list_bases(contents.to_ids()).find(|base| base.entry == *entry);
        let base = base.unwrap_or_else(|| {
            let state = BaseState {
                contents,
                origin: None,
                has_new_reader: false,
                directory_version: Version(0),
                is_removed: false,
            };
            Arc::new(Base { entry: entry.clone(), state: state.into() })
        });
        self.index_base(contents.file_id, Arc::downgrade(&base));
        base
    }

    fn insert_record(&mut self, process: ProcessId, path: &BasePath, record: Record) {
        record.base.state.lock().origin.get_or_insert(record.origin);
        let records = self.records.entry(process).or_insert_with(LruCache::unbounded);
        for key in path.list_read_keys() {
            self.record_count += usize::from(records.put(key.clone(), record.clone()).is_none());
        }
    }

    /// Removes the record of `process` for `path`, if it has `origin` or that is `None`.
    pub(crate) fn remove_record(
        &mut self,
        process: ProcessId,
        path: &BasePath,
        origin: Option<Origin>,
    ) {
        let Some(records) = self.records.get_mut(&process) else { return };
        for key in path.list_read_keys() {
            if records.peek(key).is_some_and(|old| origin.is_none_or(|it| it == old.origin)) {
                records.pop(key);
                self.record_count -= 1;
            }
        }
    }

    /// Records that `reader` has seen `base`, or a part of it unless `is_whole`, through a descriptor
    /// that it opened at `namespace_sequence_number`.
    pub(crate) fn record_read(
        &mut self,
        reader: ProcessId,
        (path, namespace_sequence_number): (&BasePath, u64),
        base: Arc<Base>,
        is_whole: bool,
    ) {
        base.state.lock().has_new_reader = true;
        let (contents, origin) = (base.get_contents(), Origin::Read);
        let old = self.find_base(reader, path).map(|old| old.record);
        let is_loaded = |old: &Record| old.is_whole && old.base.get_contents().size > 0;
        let record = match old.filter(|old| is_loaded(old) || old.is_frozen) {
            Some(old) if old.is_frozen => return,
            Some(old) if !is_whole && old.base.get_contents() != contents => {
                Record { origin, partial_base: Some(base), ..old }
            }
            old => {
                let is_whole = is_whole || old.is_some();
                Record {
                    base,
                    origin,
                    is_whole,
                    partial_base: None,
                    is_frozen: false,
                    namespace_sequence_number,
                }
            }
        };
        self.insert_record(reader, path, record);
    }

    /// Renews the base of `saver` with `contents`, which it has put at `path` or is about to rewrite.
    /// With `is_own`, they become its base even if it has read nothing there.
    pub(crate) fn record_save(
        &mut self,
        saver: ProcessId,
        path: &BasePath,
        contents: Contents,
        is_own: bool,
    ) {
        self.list_bases(contents.to_ids()).for_each(|it| it.state.lock().has_new_reader = false);
        // vim and Python's `shutil.move` copy a file that they cannot rename. That is no reload.
        if let Some(source) = self.failed_backups.pop(&(saver, path.entry.clone()))
            && let Some(record) = self.find_record(&source)
        {
            *record = Record { is_frozen: true, ..source.record };
        }
        let origin = self.find_base(saver, path).map_or(Origin::Save, |old| old.record.origin);
        // The base of one unmapped process must not refuse the saves of all others.
        if origin == Origin::Save && !(is_own && saver.pid != 0) {
            self.remove_record(saver, path, None);
        } else {
            let (base, namespace_sequence_number) =
                (self.share_base(path, contents), self.namespace_sequence_number);
            let (is_whole, partial_base, is_frozen) = (true, None, false);
            let record = Record {
                base,
                origin,
                is_whole,
                partial_base,
                is_frozen,
                namespace_sequence_number,
            };
            self.insert_record(saver, path, record);
        }
    }

    /// Returns whether a save by `saver` at `path` over `replaced` derives from no other client's
    /// contents. Unless `saver` has a base, another process on this mount may have read them for it.
    pub(crate) fn is_blind_save(
        &self,
        saver: ProcessId,
        path: &BasePath,
        replaced: Option<Contents>,
    ) -> bool {
        let current = replaced.into_iter().flat_map(|replaced| self.list_bases(replaced.to_ids()));
        let removed = self.removals.peek(&path.entry).into_iter().flat_map(|it| it.bases.clone());
        match self.find_base(saver, path) {
            Some(base) => !base.is_read(),
            None => !current.chain(removed).any(|base| base.has_foreign_reader()),
        }
    }

    /// Returns whether `process` knows the file at `path` because this mount has saved it.
    pub(crate) fn has_saved(&self, process: ProcessId, path: &BasePath) -> bool {
        let base = self.find_base(process, path);
        base.is_some_and(|base| base.record.base.state.lock().origin == Some(Origin::Save))
    }

    /// Records whether the backup rename to `destination` by the saver of `source` has failed.
    pub(crate) fn record_backup_outcome(
        &mut self,
        source: SaveBase,
        destination: EntryKey,
        has_failed: bool,
    ) {
        match has_failed {
            true => _ = self.failed_backups.put((source.saver, destination), source),
            false => _ = self.failed_backups.pop(&(source.saver, destination)),
        }
    }

    /// Logs the conflict of the save of `path` with its `outcome`, and returns the saver's error.
    pub(crate) fn refuse_save(&mut self, base: &SaveBase, path: &str, outcome: &str) -> Failure {
        if let Some(record) = self.find_record(base) {
            // Otherwise a program that reloads only the parts that it needs could never save again.
            (record.is_whole, record.is_frozen) = (false, false);
        }
        tracing::error!(
            "conflict: another client has changed or replaced {path} since process {} read or saved it; {outcome}",
            base.saver.pid
        );
        Errno::ESTALE.into()
    }

    /// Records that this mount has changed a file from `parent` to `contents`.
    pub(crate) fn record_commit(&mut self, parent: ContentId, contents: Contents) {
        let (parents, latest) =
            self.commit_chains.get_or_insert_mut(contents.file_id, || (VecDeque::new(), contents));
        parents.truncate(if latest.content_id == parent { MAX_CHAIN_LENGTH - 1 } else { 0 });
        parents.push_front(parent);
        *latest = contents;
        let bases = self.list_bases((contents.file_id, parent));
        bases.for_each(|base| base.state.lock().contents = contents);
    }

    /// Returns the result of this mount's last commit, if only its own commits lead there from `contents`.
    pub(crate) fn find_successor(&self, contents: Contents) -> Option<Contents> {
        let (parents, latest) = self.commit_chains.peek(&contents.file_id)?;
        parents.contains(&contents.content_id).then_some(*latest)
    }

    /// Records that this mount has removed or replaced `contents` under `entry`.
    pub(crate) fn record_removal(&mut self, entry: &EntryKey, contents: Contents, is_backup: bool) {
        let base = self.find_or_create_base(entry, contents);
        self.removed_files.put(contents.file_id, (base, self.namespace_sequence_number));
        self.namespace_sequence_number += 1;
        let bases: Vec<_> =
            self.list_bases(contents.to_ids()).filter(|base| base.entry == *entry).collect();
        bases.iter().for_each(|base| base.state.lock().is_removed = !is_backup);
        let (namespace_sequence_number, successor_id) = (self.namespace_sequence_number, None);
        self.removals.put(
            entry.clone(),
            Removal { namespace_sequence_number, bases, is_backup, successor_id },
        );
    }

    /// Returns the base and the count that an `open` of `file_id` under `entry` would have got just before this
    /// mount removed it.
    pub(crate) fn find_removed_file(
        &self,
        entry: &EntryKey,
        file_id: FileId,
    ) -> Option<(Arc<Base>, u64)> {
        self.removed_files.peek(&file_id).filter(|(base, _)| base.entry == *entry).cloned()
    }

    /// Returns whether this mount's last removal of `entry` was a backup rename, or `None` if
    /// there was no removal since the record of `base`.
    pub(crate) fn find_backup_flag(&self, entry: &EntryKey, base: &SaveBase) -> Option<bool> {
        let removal = self.removals.peek(entry)?;
        (removal.namespace_sequence_number > base.record.namespace_sequence_number)
            .then_some(removal.is_backup)
    }

    /// Returns whether this mount has taken `entry` from `file_id` after `namespace_sequence_number`.
    pub(crate) fn is_reassigned(
        &self,
        entry: &EntryKey,
        file_id: FileId,
        namespace_sequence_number: u64,
    ) -> bool {
        self.removals.peek(entry).is_some_and(|removal| {
            removal.namespace_sequence_number > namespace_sequence_number
                && removal.successor_id != Some(file_id)
        })
    }

    /// Records that this mount has put `contents` at `path`.
    pub(crate) fn record_insertion(&mut self, path: &BasePath, contents: Contents) {
        let Some(removal) = self.removals.peek_mut(&path.entry) else { return };
        removal.successor_id = Some(contents.file_id);
        for base in std::mem::take(&mut removal.bases) {
            let mut state = base.state.lock();
            (state.contents, state.is_removed) = (contents, false);
            state.directory_version = path.directory_version;
            drop(state);
            self.index_base(contents.file_id, Arc::downgrade(&base));
        }
    }

    /// Records that this mount has created or renamed `directory_id`.
    pub(crate) fn record_placement(&mut self, directory_id: FileId) {
        self.namespace_sequence_number += 1;
        self.placements.put(directory_id, self.namespace_sequence_number);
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
            (record.namespace_sequence_number >= last_placement).then_some((&ancestor.key, record))
        })
    }

    fn find_record(&mut self, save_base: &SaveBase) -> Option<&mut Record> {
        self.records.get_mut(&save_base.saver)?.peek_mut(&save_base.key)
    }

    /// Returns the base of a save by `saver` at `path`.
    pub(crate) fn find_base(&self, saver: ProcessId, path: &BasePath) -> Option<SaveBase> {
        let (key, record) = self.find_path_record(saver, path)?;
        // Several clients may use one temporary name.
        let is_obsolete = record.origin == Origin::Save && record.base.state.lock().is_removed;
        (!is_obsolete).then(|| SaveBase { saver, key: key.clone(), record: record.clone() })
    }

    /// Returns the processes that have records, if [`Self::evict_records`] must now be called.
    pub(crate) fn begin_eviction(&mut self) -> Option<Vec<ProcessId>> {
        let is_due = self.record_count > MAX_RECORD_COUNT && !self.is_evicting;
        self.is_evicting |= is_due;
        is_due.then(|| self.records.keys().copied().collect())
    }

    /// Removes the records of `exited`, and cuts the table to half its limit. The readers with the most
    /// records lose their oldest, so that a scan of many files evicts nothing of an editor.
    pub(crate) fn evict_records(&mut self, exited: &[ProcessId]) {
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
