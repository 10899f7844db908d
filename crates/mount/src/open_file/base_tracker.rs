//! Records and checks the base for one open file, on behalf of the process that opened it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use fuser::{Errno, LockOwner};
use parking_lot::Mutex;
use truckee_client::{ContentId, File, FileId, FileStatus, VersionView};

use crate::conflict::path::BasePath;
use crate::conflict::record::{Base, EXTENSION, Origin, SaveKind};
use crate::conflict::table::BaseTable;
use crate::errno::Result;
use crate::inode::contents::Contents;
use crate::inode::{EntryKey, Node};
use crate::kernel::ProcessId;
use crate::session::write_back::WriteBack;

/// The reads of a descriptor since its last one at offset 0.
struct ReadPass {
    content_id: ContentId,
    /// The bytes that remain until it has read as many as those contents have.
    missing_bytes: u64,
}

#[derive(Default)]
struct TrackerState {
    read_pass: Option<ReadPass>,
    /// The flag of the uncommitted rewrite that its last read has seen.
    drop_flag: Option<Arc<AtomicBool>>,
    /// Whether it has created the file, or has passed the check of a save.
    is_saving: bool,
    /// Whether it has passed the check of an extension, which covers no overwrite from offset 0.
    has_extended: bool,
    has_written: bool,
    /// The kind of its last save, if that was refused. Each later change is checked as such a save, because
    /// `smbd` follows a failed `ftruncate` with a write past the end.
    refused_kind: Option<SaveKind>,
    /// Whether a write has needed no check. Refusing a later resize would leave half of a save.
    has_unchecked_write: bool,
    /// Whether it is a shell's redirection or has locked the file, so that its save is no base.
    is_scripted: bool,
    /// The process of the last read or write from outside the mount's PID namespace.
    unmapped_caller: Option<ProcessId>,
    /// Whether the next such process must have a current base too, since `open` names none.
    needs_caller_check: bool,
    has_created: bool,
}

/// What is known of a save that has passed its check.
#[derive(Default)]
pub(crate) struct SaveVerdict {
    /// Whether it replaces contents that its process has not read.
    pub(crate) is_blind: bool,
    /// Whether it is an extension after which an overwrite would be refused.
    pub(crate) is_stale_extension: bool,
}

pub(crate) struct BaseTracker {
    write_back: Arc<WriteBack>,
    pub(crate) process: ProcessId,
    file: File,
    file_id: FileId,
    path: BasePath,
    display_path: String,
    /// The table's count at the `open`.
    namespace_sequence_number: u64,
    /// The contents at the `open`, with all later changes by this mount to the file and to its name.
    opened_base: Arc<Base>,
    state: Mutex<TrackerState>,
}

impl BaseTracker {
    /// Starts to track a descriptor of `node` that `process` opens at the version `status`.
    pub(crate) fn new(
        write_back: &Arc<WriteBack>,
        process: ProcessId,
        node: &Node,
        (path, display_path): (BasePath, &str),
        status: &FileStatus,
    ) -> Self {
        let (table, file_id) = (&mut write_back.bases.lock(), node.get_file_id());
        // The lookup of this `open` has preceded that removal.
        let removed =
            table.find_removed_file(&path.entry, file_id).filter(|_| node.state.lock().is_unlinked);
        let (opened_base, namespace_sequence_number) = removed.unwrap_or_else(|| {
            (
                table.share_base(&path, Contents::new(file_id, status)),
                table.namespace_sequence_number,
            )
        });
        Self {
            write_back: write_back.clone(),
            process,
            file: node.file.clone(),
            file_id,
            namespace_sequence_number,
            opened_base,
            path,
            display_path: display_path.into(),
            state: Mutex::default(),
        }
    }

    /// Returns the entry through which the descriptor was opened.
    pub(crate) fn get_entry(&self) -> &EntryKey {
        &self.path.entry
    }

    /// Records a read of `length` bytes at `offset` from `contents`, of which this mount shows `size`
    /// bytes. Only a read from the start renews the descriptor's base: a program that loads one more
    /// part of a document still holds the older parts.
    pub(crate) fn record_read(&self, offset: u64, length: usize, contents: Contents, size: u64) {
        let (state, content_id) = (&mut *self.state.lock(), contents.content_id);
        state.read_pass.take_if(|_| offset == 0);
        let is_first = state.read_pass.is_none();
        let pass = state.read_pass.get_or_insert(ReadPass { content_id, missing_bytes: size });
        let is_whole =
            pass.content_id == content_id && (1..=length as u64).contains(&pass.missing_bytes);
        pass.missing_bytes = pass.missing_bytes.saturating_sub(length as u64);
        if is_first || is_whole {
            for reader in [Some(self.process), state.unmapped_caller].into_iter().flatten() {
                self.record_contents(reader, contents, is_whole || size == 0);
            }
        }
        if (length > 0 || size == 0) && offset.saturating_add(length as u64) >= size {
            let table = &mut self.write_back.bases.lock();
            let contents = self.follow_own_commits(table, contents);
            table.record_end_read(self.process, &self.path, contents);
        }
    }

    /// Records a read at `offset`. `drop_flag` is that of the uncommitted rewrite that it has seen.
    pub(crate) fn record_rewrite_read(&self, offset: u64, drop_flag: Option<Arc<AtomicBool>>) {
        self.state.lock().drop_flag.clone_from(&drop_flag);
        let reads = &mut self.write_back.bases.lock().rewrite_reads;
        reads.record_read((self.process, self.file_id), offset, drop_flag);
    }

    /// Returns whether the descriptor's last read has seen a rewrite that was then dropped.
    pub(crate) fn has_read_dropped_rewrite(&self) -> bool {
        self.state.lock().drop_flag.as_ref().is_some_and(|flag| flag.load(Ordering::Relaxed))
    }

    /// Follows a lock, after which the descriptor's reads continue no earlier ones.
    pub(crate) fn forget_rewrite_read(&self) {
        self.state.lock().drop_flag = None;
    }

    /// Fails with `ESTALE` if the process has read a rewrite of the file that was then dropped.
    pub(crate) fn check_rewrite_read(&self) -> Result<()> {
        if !self.write_back.bases.lock().rewrite_reads.refuse_edit(self.process, self.file_id) {
            return Ok(());
        }
        tracing::error!(
            "conflict: process {} has read an overwrite of {} that was then dropped; nothing was written",
            self.process.pid,
            self.display_path
        );
        Err(Errno::ESTALE.into())
    }

    /// Returns what this mount's commits have made of `contents` since a read has returned them.
    fn follow_own_commits(&self, table: &BaseTable, contents: Contents) -> Contents {
        // Another client may have restored those contents, as by a truncation to 0.
        let is_newest = |view: VersionView| view.get_status().content_id == contents.content_id;
        table
            .find_successor(contents)
            .filter(|_| !self.file.get_newest_view().is_some_and(is_newest))
            .unwrap_or(contents)
    }

    /// Records that the process may have seen a part of `contents` in the page cache. It may not have,
    /// so that renews no base.
    pub(crate) fn record_cached_pages(&self, contents: Contents) {
        if self.write_back.bases.lock().find_base(self.process, &self.path).is_none() {
            self.record_contents(self.process, contents, false);
        }
    }

    /// Returns whether the process has a base other than `contents`, or a backup, which only its reads renew.
    pub(crate) fn has_other_base(&self, contents: Contents) -> bool {
        let table = &mut self.write_back.bases.lock();
        let base = table.find_base(self.process, &self.path);
        base.is_some_and(|it| it.record.base.get_contents() != contents)
            || table.has_backup(self.process, &self.path.entry)
    }

    /// Records that the process may read all of `contents` from the page cache. That renews no base.
    pub(crate) fn record_cached_file(&self, contents: Contents) {
        if !self.has_other_base(contents) {
            self.record_contents(self.process, contents, true);
        }
    }

    /// Records that `reader` has seen `contents`, or a part of them unless `is_whole`.
    pub(crate) fn record_contents(&self, reader: ProcessId, contents: Contents, is_whole: bool) {
        let table = &mut self.write_back.bases.lock();
        let contents = self.follow_own_commits(table, contents);
        let base = match table.is_reassigned(
            &self.path.entry,
            self.file_id,
            self.namespace_sequence_number,
        ) {
            false => table.share_base(&self.path, contents),
            true if table.find_base(reader, &self.path).is_some() => return,
            true => self.opened_base.clone(),
        };
        table.record_read(reader, (&self.path, self.namespace_sequence_number), base, is_whole);
    }

    /// Returns the kind of save that a write of `start..end` begins in a file of `size` bytes, if it is
    /// the descriptor's first access that overwrites anything.
    pub(crate) fn classify_write(&self, start: u64, end: u64, size: u64) -> Option<SaveKind> {
        let state = &mut *self.state.lock();
        state.has_written = true;
        state.is_saving |= state.has_extended && (1..size).contains(&start);
        let kind = match start {
            _ if state.is_saving || state.read_pass.is_some() => None,
            0 if end >= size => Some(SaveKind::Replacement),
            0 => Some(SaveKind::Overwrite),
            _ => (start < size).then_some(SaveKind::Edit(start)),
        };
        let kind = kind.filter(|_| start == 0).or(state.refused_kind).or(kind);
        state.has_unchecked_write |= kind.is_none();
        kind
    }

    /// Returns the kind of save that a change of the size from `size` to `new_size` begins.
    pub(crate) fn classify_resize(
        &self,
        size: u64,
        new_size: u64,
        has_locks: bool,
    ) -> Option<SaveKind> {
        let state = self.state.lock();
        let has_read = state.read_pass.is_some();
        match new_size {
            0 => Some(SaveKind::Replacement),
            _ if state.refused_kind.is_some() => state.refused_kind,
            _ if state.is_saving || state.has_unchecked_write => None,
            _ if new_size < size => (!(has_read && has_locks)).then_some(SaveKind::Overwrite),
            _ => (new_size > size && !has_read && !state.has_extended).then_some(EXTENSION),
        }
    }

    /// Fails with `ESTALE` unless the process may begin a save of `kind` over the version `status`.
    pub(crate) fn check_save(&self, kind: SaveKind, status: &FileStatus) -> Result<SaveVerdict> {
        let (state, table) = (&mut *self.state.lock(), &mut self.write_back.bases.lock());
        state.refused_kind = None;
        if kind == SaveKind::Replacement {
            table.rewrite_reads.remove_read(self.process, self.file_id);
        }
        // The base of the name says nothing about a file that this mount has moved away from it.
        if table.is_reassigned(&self.path.entry, self.file_id, self.namespace_sequence_number) {
            state.is_saving = true;
            return Ok(SaveVerdict::default());
        }
        let (path, contents) = (&self.display_path, Contents::new(self.file_id, status));
        let mut verdict = SaveVerdict::default();
        if let Some(base) = table.find_base(self.process, &self.path)
            && self.write_back.is_save_stale((&base, path), kind, (self.file_id, status))
        {
            return Err(table.refuse_save(&base, path, "nothing was written"));
        }
        if kind == EXTENSION {
            state.has_extended = true;
            verdict.is_stale_extension =
                table.find_base(self.process, &self.path).is_some_and(|base| {
                    self.write_back.is_save_stale(
                        (&base, path),
                        SaveKind::Overwrite,
                        (self.file_id, status),
                    )
                });
            return Ok(verdict);
        }
        state.needs_caller_check |= !state.is_saving && !matches!(kind, SaveKind::Edit(_));
        state.is_saving = true;
        if kind != SaveKind::Replacement {
            return Ok(verdict);
        }
        verdict.is_blind = table.is_blind_save(self.process, &self.path, Some(contents));
        table.record_save(self.process, &self.path, contents, !state.is_scripted);
        Ok(verdict)
    }

    /// Follows any failure to begin a save of `kind`.
    pub(crate) fn record_refused_save(&self, kind: SaveKind) {
        // A later write replaces only a part.
        self.state.lock().refused_kind =
            Some(if kind == SaveKind::Replacement { SaveKind::Overwrite } else { kind });
    }

    /// Returns whether the file is the journal, log or index of a database that the process has locked.
    pub(crate) fn is_database_journal(&self) -> bool {
        self.write_back.is_ordered_by_lock(self.process, &self.display_path, SaveKind::Replacement)
    }

    /// Records that the descriptor has created its file.
    pub(crate) fn record_creation(&self) {
        let state = &mut *self.state.lock();
        (state.is_saving, state.needs_caller_check, state.has_created) = (true, true, true);
    }

    /// Records a `close` by `process`. A shell closes a duplicate before it writes.
    pub(crate) fn record_close(&self, process: ProcessId) {
        let state = self.state.lock();
        if process == self.process && state.is_saving && !state.has_written {
            drop(state);
            self.record_script();
        }
    }

    /// Keeps a save through the descriptor from becoming a base. A shell loads files through other
    /// processes, and each holder of a PID file overwrites it.
    pub(crate) fn record_script(&self) {
        let state = &mut *self.state.lock();
        if !std::mem::replace(&mut state.is_scripted, true) && state.is_saving {
            self.write_back.bases.lock().remove_record(
                self.process,
                &self.path,
                Some(Origin::Save),
            );
        }
    }

    /// Precedes a read or write from outside the mount's PID namespace.
    pub(crate) fn record_unmapped_caller(&self, owner: LockOwner) {
        self.state.lock().unmapped_caller = Some(identify_unmapped_process(owner));
    }

    /// Checks the unmapped process of the current write, or else that of a `close` by `closer`.
    pub(crate) fn check_unmapped_caller(&self, closer: Option<LockOwner>) -> Result<()> {
        let state = &mut *self.state.lock();
        let caller = closer.map(identify_unmapped_process).or(state.unmapped_caller);
        let Some(caller) = caller else { return Ok(()) };
        if state.needs_caller_check {
            let path = (&self.path, &*self.display_path);
            self.write_back.check_unmapped_saver(caller, path, state.has_created)?;
        }
        if closer.is_none() {
            state.needs_caller_check = false;
            self.write_back.bases.lock().foreign_namespace_writers.put(self.file_id, caller);
        }
        Ok(())
    }
}

/// `owner` is derived from the address of the caller's table of descriptors.
fn identify_unmapped_process(owner: LockOwner) -> ProcessId {
    ProcessId { pid: 0, generation: owner.0 }
}
