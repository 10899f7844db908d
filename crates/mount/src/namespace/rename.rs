//! Renames entries, and checks the renames of a save against its base version.
//!
//! A save replaces its file by a rename, or first moves the file to a backup name.

use fuser::{Errno, INodeNo, RenameFlags};
use futures::future::join_all;
use truckee_client::FileId;
use truckee_directory::{
    Directory, Entry, Error, FileHold, FileKind, Precondition, find_rename_id,
};

use crate::conflict::{SaveBase, SaveKind};
use crate::errno::Result;
use crate::inode::contents::Contents;
use crate::inode::directory_link::{is_directory_link, parse_target_name};
use crate::inode::{Location, Node};
use crate::kernel::{ProcessId, ThreadId};
use crate::session::FlushScope;
use crate::session::name_check::is_rotation_suffix;
use crate::volume::Volume;
use crate::write::attribute_change::AttributeChange;

/// How often a rename or a creation starts again after a change to its target that is no conflict.
pub(crate) const MAX_ATTEMPT_COUNT: usize = 16;

fn require_contents(contents: Contents) -> Precondition {
    Precondition::Contents(contents.file_id, contents.content_id)
}

/// Returns whether a rename of `source` may be part of a save. A directory replaces no file.
fn can_be_saved(source: &Entry) -> bool {
    source.kind != FileKind::Directory || is_directory_link(source)
}

impl Volume {
    /// Moves the entry `name` of `parent` to `new_name` in `new_parent`.
    pub async fn rename_entry(
        &self,
        (parent, name): (INodeNo, &[u8]),
        (new_parent, new_name): (INodeNo, &[u8]),
        flags: RenameFlags,
        caller: ThreadId,
    ) -> Result<()> {
        let change =
            self.rename_with_retries((parent, name), (new_parent, new_name), flags, caller);
        self.run_entry_change([parent, new_parent], caller, Box::pin(change)).await
    }

    async fn rename_with_retries(
        &self,
        (parent, name): (INodeNo, &[u8]),
        (new_parent, new_name): (INodeNo, &[u8]),
        flags: RenameFlags,
        caller: ThreadId,
    ) -> Result<()> {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return Err(Errno::EINVAL.into());
        }
        let rename = Rename {
            volume: self,
            parent: &*self.get_node(parent)?,
            name,
            new_parent: &*self.get_node(new_parent)?,
            new_name,
            may_replace: flags.is_empty(),
            caller: self.kernel.identify_process(caller)?,
        };
        let key = (rename.caller, (rename.parent.get_file_id(), name.to_vec()));
        let mut source_base = None;
        if rename.is_backup() {
            self.backup_renames.lock().put(key.clone(), ());
            source_base = self.find_save_base(&rename.parent.locate_child(name), rename.caller);
        }
        let record_outcome = |has_failed| {
            let Some(source) = source_base.clone() else { return };
            let destination = (rename.new_parent.get_file_id(), new_name.to_vec());
            self.write_back.bases.lock().record_backup_outcome(source, destination, has_failed);
        };
        record_outcome(false);
        for _ in 0..MAX_ATTEMPT_COUNT {
            if rename.try_rename().await.inspect_err(|_| record_outcome(true))? {
                self.backup_renames.lock().pop(&key);
                return Ok(());
            }
        }
        record_outcome(true);
        Err(Errno::EBUSY.into())
    }

    /// Commits the open files below the directory `directory_id`, which `caller` is about to rename.
    /// It ends no rewrite, which may be half written.
    async fn flush_files_below(&self, directory_id: FileId, caller: ProcessId) -> Result<()> {
        let mut writers = self.open_files.list_handles();
        writers.retain(|file| {
            let list_ancestors = || self.list_ancestors(&file.node.get_location());
            file.can_write && list_ancestors().iter().any(|it| it.get_file_id() == directory_id)
        });
        let flushes =
            writers.iter().map(|file| file.session.flush_for_rename(caller.pid, FlushScope::Ready));
        join_all(flushes).await.into_iter().collect()
    }

    /// Returns the precondition of an `unlink` by `thread_id`.
    /// If that process has tried to move the entry to a backup name, it repeats the checks of that rename.
    /// If the entry is its backup, it must have seen all appends to it.
    pub(crate) async fn check_unlink(
        &self,
        parent: &Node,
        name: &[u8],
        thread_id: ThreadId,
    ) -> Result<Precondition> {
        let (caller, location) =
            (self.kernel.identify_process(thread_id)?, parent.locate_child(name));
        self.check_cleanup(caller, &location)?;
        let key = (caller, location.entry.clone());
        if !self.backup_renames.lock().contains(&key) {
            if !self.write_back.bases.lock().has_backup(caller, &location.entry) {
                return Ok(Precondition::Any);
            }
            let entry = parent.get_directory()?.get_entry(name).await?;
            let _pause = self.pause_commits(Some(entry.file_id)).await?;
            let contents = self.check_backup_removal((parent, &entry), caller, false).await?;
            return Ok(contents.map_or(Precondition::Any, require_contents));
        }
        let entry = parent.get_directory()?.get_entry(name).await?;
        parent.get_directory()?.check_exclusive_lease(&entry).await?;
        let _pause = self.pause_commits(Some(entry.file_id)).await?;
        let contents = self.check_base(parent, &entry, caller).await?;
        self.backup_renames.lock().pop(&key);
        Ok(contents.map_or(Precondition::Any, require_contents))
    }

    /// Returns the contents of `entry` of `parent`, if it is a backup whose removal by `caller` is
    /// conditional on them. It fails with `ESTALE` if another client has appended to it.
    async fn check_backup_removal(
        &self,
        (parent, entry): (&Node, &Entry),
        caller: ProcessId,
        is_replacement: bool,
    ) -> Result<Option<Contents>> {
        let bases = &self.write_back.bases;
        let expected = bases.lock().find_backup_contents(caller, entry.file_id, is_replacement);
        let Some(expected) = expected else { return Ok(None) };
        let status = parent.get_directory()?.open_file(entry).await?.get_status().await?;
        if Contents::new(entry.file_id, &status) == expected {
            return Ok(Some(expected));
        }
        bases.lock().record_refused_removal(entry.file_id);
        tracing::error!(
            "conflict: another client has written {} since process {} made it a backup; the file keeps its name",
            parent.locate_child(&entry.name).path,
            caller.pid
        );
        Err(Errno::ESTALE.into())
    }

    /// Commits nothing to `file_id` until the result is dropped. Meanwhile, each change that is in the
    /// file and not in a base is another client's.
    async fn pause_commits(&self, file_id: Option<FileId>) -> Result<Option<impl Sized + use<>>> {
        match file_id.and_then(|file_id| self.write_back.find_session(file_id)) {
            Some(session) => Ok(Some(session.pause_commits().await?)),
            None => Ok(None),
        }
    }

    /// Returns the contents of `entry` of `parent`, unless a save with `base` must not replace them.
    async fn fetch_replaceable_contents(
        &self,
        (parent, entry): (&Node, &Entry),
        base: &SaveBase,
    ) -> Result<Option<Contents>> {
        let file = parent.get_directory()?.open_file(entry).await?;
        let (status, location) =
            (file.to_cached().get_status().await?, parent.locate_child(&entry.name));
        let (save, current) = ((base, &*location.path), (entry.file_id, &status));
        let is_stale = self.write_back.is_save_stale(save, SaveKind::Replacement, current);
        Ok((!is_stale).then(|| Contents::new(entry.file_id, &status)))
    }

    /// Returns the contents of `entry`, if `caller` has a base under its name. It fails with `ESTALE`
    /// if that is stale.
    async fn check_base(
        &self,
        parent: &Node,
        entry: &Entry,
        caller: ProcessId,
    ) -> Result<Option<Contents>> {
        let location = parent.locate_child(&entry.name);
        let Some(base) = self.find_save_base(&location, caller) else { return Ok(None) };
        let contents = Box::pin(self.fetch_replaceable_contents((parent, entry), &base)).await?;
        contents.map(Some).ok_or_else(|| {
            self.write_back.bases.lock().refuse_save(
                &base,
                &location.path,
                "the file keeps its name",
            )
        })
    }
}

struct Rename<'a> {
    volume: &'a Volume,
    parent: &'a Node,
    name: &'a [u8],
    new_parent: &'a Node,
    new_name: &'a [u8],
    may_replace: bool,
    caller: ProcessId,
}

impl Rename<'_> {
    /// Returns whether this is a rename such as `f` to `f~` or `f.blend` to `f.blend1`, with which a
    /// program that keeps a backup starts to save. Refusing its next step would leave `f` missing.
    fn is_backup(&self) -> bool {
        self.parent.get_file_id() == self.new_parent.get_file_id()
            && self.new_name.starts_with(self.name)
    }

    /// Makes one attempt. Returns `false` if either file changed after it was checked.
    async fn try_rename(&self) -> Result<bool> {
        let Self { volume, parent, name, new_parent, new_name, .. } = *self;
        let (directory, destination) = (parent.get_directory()?, new_parent.get_directory()?);
        // The directory layer repeats these lookups without cache leases.
        let cached = [directory, destination].map(Directory::to_cached);
        let (source, target) =
            tokio::try_join!(biased; cached[0].get_entry(name), cached[1].find_entry(new_name))?;
        // A directory link's target would hide the entry.
        if let Some(link_name) = parse_target_name(new_name)
            && cached[1].find_entry(link_name).await?.is_some_and(|link| is_directory_link(&link))
        {
            return Err(Errno::EBUSY.into());
        }
        if let Some(session) = volume.write_back.find_session(source.file_id) {
            let entries = [parent.locate_child(name), new_parent.locate_child(new_name)];
            session
                .end_renamed_calls(|location| entries.iter().any(|it| it.entry == location.entry));
        }
        // Otherwise a crash could leave the new name with an incomplete file.
        volume.write_back.flush_for_rename(source.file_id, self.caller.pid).await?;
        if source.kind == FileKind::Directory {
            Box::pin(volume.flush_files_below(source.file_id, self.caller)).await?;
        }
        // Replacing a link to the same file is no save.
        if target.as_ref().is_some_and(|target| target.file_id == source.file_id) {
            // The two lookups may have seen one entry, before and after another client's rename.
            if cached[0].get_entry(name).await?.file_id != source.file_id {
                return Ok(false);
            }
            let precondition = match self.may_replace {
                true => Precondition::File(source.file_id),
                false => Precondition::Absent,
            };
            match Box::pin(directory.rename_entry(name, destination, new_name, precondition)).await
            {
                Err(Error::EntryChanged(_)) => return Ok(false),
                result => result?,
            }
            if let Some(node) = volume.find_entry_node(parent, &source) {
                node.record_location(new_parent.locate_child(new_name), source.is_owner);
            }
            return Ok(true);
        }
        let location = parent.locate_child(name);
        let new_location = new_parent.locate_child(new_name);
        let target_id = target.as_ref().map(|entry| entry.file_id);
        let files = [(&*location.path, Some(source.file_id)), (&*new_location.path, target_id)];
        let expiry = Box::pin(volume.write_back.check_lost_locks(self.caller, &files)).await?;
        let destination = &destination.to_expiring(expiry);
        // The fixed order keeps two renames from waiting for each other.
        let mut file_ids = [self.is_backup().then_some(source.file_id), target_id];
        file_ids.sort();
        let _first_pause = volume.pause_commits(file_ids[0]).await?;
        let _second_pause = volume.pause_commits(file_ids[1]).await?;
        let source_contents = match self.is_backup() && can_be_saved(&source) {
            true => volume.check_base(parent, &source, self.caller).await?,
            false => None,
        };
        let save_base =
            volume.find_save_base(&new_location, self.caller).filter(|_| can_be_saved(&source));
        let backup_contents = match target.as_ref().filter(|_| self.may_replace) {
            Some(target) => {
                Box::pin(volume.check_backup_removal((new_parent, target), self.caller, true))
                    .await?
            }
            None => None,
        };
        let precondition = match &save_base {
            _ if !self.may_replace => Precondition::Absent,
            None if let Some(contents) = backup_contents => require_contents(contents),
            // To Linux, a link to a directory is a symbolic link, which any file can replace.
            None => (target.as_ref().filter(|target| is_directory_link(target)))
                .map_or(Precondition::Any, |link| Precondition::File(link.file_id)),
            Some(base) => Box::pin(self.check_target(&source, target.as_ref(), base)).await?,
        };
        Box::pin(self.prepare_source(&source, target.as_ref(), &new_location)).await?;
        let _changes = [&location, &new_location]
            .map(|changed| volume.write_back.entry_changes.begin_change(changed.entry.clone()));
        // An `open` of the target may be between its lookup and its own hold.
        let target_hold = target_id.map(|file_id| volume.directories.hold_file(file_id));
        let source_ids = source_contents.map(Contents::to_ids);
        let rename =
            directory.rename_entry_if((name, source_ids), destination, new_name, precondition);
        match Box::pin(rename).await {
            Err(Error::EntryChanged(_)) => return Ok(false),
            Err(Error::AlreadyExists(_)) if self.may_replace => return Ok(false),
            result => result?,
        }
        if let Some(node) = target.as_ref().and_then(|it| volume.find_entry_node(new_parent, it)) {
            node.state.lock().is_replaced_locally =
                target_hold.as_ref().is_some_and(FileHold::is_replaced_locally);
        }
        drop(target_hold);
        target.inspect(|target| volume.record_removal(new_parent, target));
        if let Some(contents) = source_contents
            && is_rotation_suffix(&new_name[name.len()..])
        {
            let path = volume.build_base_path(&new_location);
            volume.write_back.bases.lock().record_backup(self.caller, &path, contents);
        }
        if source.kind == FileKind::Directory {
            volume.write_back.bases.lock().record_placement(source.file_id);
        }
        if let Some(node) = volume.find_entry_node(parent, &source) {
            if let Some(contents) = node.get_newest_contents() {
                let path = volume.build_save_path(&location, self.caller);
                let mut table = volume.write_back.bases.lock();
                let is_own = !self.is_backup() && table.has_saved(self.caller, &path);
                if source_contents.is_some() {
                    // The check may have accepted a blind write that is newer than the base.
                    table.record_save(self.caller, &path, contents, true);
                }
                table.record_removal(&location.entry, contents, source_contents.is_some());
                drop(table);
                volume.record_insertion(
                    &new_parent.locate_child(new_name),
                    self.caller,
                    contents,
                    is_own,
                );
            }
            node.record_location(new_location, source.is_owner);
            Box::pin(self.end_undone_backup(&node)).await;
        }
        Ok(true)
    }

    /// Checks the process that has written `source` if the caller is unmapped, and records in the file
    /// if this save of it derives from another client's contents.
    async fn prepare_source(
        &self,
        source: &Entry,
        target: Option<&Entry>,
        new_location: &Location,
    ) -> Result<()> {
        let Self { volume, parent, new_parent, caller, .. } = *self;
        let writer =
            volume.write_back.bases.lock().foreign_namespace_writers.peek(&source.file_id).copied();
        if let Some(writer) = writer.filter(|_| caller.pid == 0) {
            let path = (&volume.build_base_path(new_location), &*new_location.path);
            volume.write_back.check_unmapped_saver(writer, path, target.is_none())?;
        }
        let target = target.and_then(|target| volume.find_entry_node(new_parent, target));
        let replaced = target.and_then(|node| node.get_newest_contents());
        if let Some(node) = volume.find_entry_node(parent, source)
            && node.is_writable()
            && node.state.lock().attributes.is_blind_write
            && !volume.is_blind_save(new_location, caller, replaced)
        {
            let change = AttributeChange { is_blind_write: Some(false), ..Default::default() };
            match change.commit_alone(&volume.directories, &node.file, None).await {
                // A link to a deleted or displaced file can still be renamed.
                Ok(_) | Err(truckee_client::Error::Deleted | truckee_client::Error::Replaced) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// If `node` is back under the name of its last backup rename, writers may follow its next rename.
    async fn end_undone_backup(&self, node: &Node) {
        let id = node.file.get_newest_view().and_then(|view| find_rename_id(view.get_status()));
        if let Some(id) = id
            && id.find_directory_version(self.new_parent.get_file_id(), self.new_name).is_some()
            && let Err(error) = id.remove_from_file(&node.file).await
        {
            // The rename itself has succeeded.
            tracing::warn!("{} still counts as a backup: {error}", node.get_location().path);
        }
    }

    /// Returns the precondition under which `source` replaces `target` and loses no change that another
    /// client has made after `base`. It fails with `ESTALE` if there is such a change.
    async fn check_target(
        &self,
        source: &Entry,
        target: Option<&Entry>,
        base: &SaveBase,
    ) -> Result<Precondition> {
        let Self { volume, new_parent, new_name, caller, .. } = *self;
        let precondition = match target {
            Some(target) => volume
                .fetch_replaceable_contents((new_parent, target), base)
                .await?
                .map(require_contents),
            None => {
                let incoming_id = Some(source.file_id);
                volume
                    .plan_missing_save((new_parent, new_name), (caller, base), incoming_id)
                    .await?
            }
        };
        precondition.ok_or_else(|| {
            let outcome =
                format!("unsaved data is in {}", self.parent.locate_child(self.name).path);
            let path = &new_parent.locate_child(new_name).path;
            volume.write_back.bases.lock().refuse_save(base, path, &outcome)
        })
    }
}
