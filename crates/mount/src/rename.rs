//! Renames entries, and checks the renames of a save against its base version.
//!
//! A save replaces its file by a rename, or first moves the file to a backup name.

use std::num::NonZeroUsize;

use fuser::{Errno, INodeNo, RenameFlags};
use truckee_client::FileId;
use truckee_directory::{Directory, Entry, Error, FileKind, Precondition};

use crate::base_versions::{Contents, SaveBase};
use crate::errno::Result;
use crate::kernel::{ProcessId, ThreadId};
use crate::nodes::Node;
use crate::volume::Volume;

/// How often a rename starts again after a change to its target that is no conflict.
const MAX_ATTEMPT_COUNT: usize = 16;
pub(crate) const MAX_BACKUP_RENAME_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

/// Returns whether `entry` of `parent` has `contents`.
async fn has_contents(parent: &Node, entry: &Entry, contents: Contents) -> Result<bool> {
    if entry.file_id != contents.0 {
        return Ok(false);
    }
    let file = parent.get_directory()?.open_file(entry).await?;
    Ok(file.to_cached().get_status().await?.content_id == contents.1)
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
            caller: self.kernel.get_process_id(caller),
        };
        let key = (rename.caller, (rename.parent.get_file_id(), name.to_vec()));
        if rename.is_backup() {
            self.backup_renames.lock().put(key.clone(), ());
        }
        for _ in 0..MAX_ATTEMPT_COUNT {
            if rename.try_rename().await? {
                self.backup_renames.lock().pop(&key);
                return Ok(());
            }
        }
        Err(Errno::EBUSY.into())
    }

    /// Returns the precondition of an `unlink` by `thread_id`, whose process must have lost no lock.
    /// If that process has tried to move the entry to a backup name, it repeats the checks of that rename.
    pub(crate) async fn check_unlink(
        &self,
        parent: &Node,
        name: &[u8],
        thread_id: ThreadId,
    ) -> Result<Precondition> {
        let (caller, location) = (self.kernel.get_process_id(thread_id), parent.locate_child(name));
        self.write_back.check_lost_locks(caller, &[(&location.path, None)]).await?;
        let key = (caller, location.entry.clone());
        if !self.backup_renames.lock().contains(&key) {
            return Ok(Precondition::Any);
        }
        let entry = parent.get_directory()?.get_entry(name).await?;
        parent.get_directory()?.check_exclusive_lease(&entry).await?;
        let _pause = self.pause_commits(Some(entry.file_id)).await?;
        let contents = self.check_base(parent, &entry, caller).await?;
        self.backup_renames.lock().pop(&key);
        Ok(contents.map_or(Precondition::Any, |(file_id, id)| Precondition::Contents(file_id, id)))
    }

    /// Commits nothing to `file_id` until the result is dropped. Meanwhile, each change that is in the
    /// file and not in a base is another client's.
    async fn pause_commits(&self, file_id: Option<FileId>) -> Result<Option<impl Sized + use<>>> {
        match file_id.and_then(|file_id| self.write_back.find_session(file_id)) {
            Some(session) => Ok(Some(session.pause_commits().await?)),
            None => Ok(None),
        }
    }

    /// Returns the contents that `caller` has read under the name of `entry`, if any. It fails with
    /// `ESTALE` if another client has changed them.
    async fn check_base(
        &self,
        parent: &Node,
        entry: &Entry,
        caller: ProcessId,
    ) -> Result<Option<Contents>> {
        let location = parent.locate_child(&entry.name);
        let Some(save_base) = self.find_save_base(&location, caller) else { return Ok(None) };
        if !has_contents(parent, entry, save_base.get_contents()).await? {
            let outcome = "the file keeps its name";
            return Err(save_base.refuse_save(&self.write_back.bases, &location.path, outcome));
        }
        Ok(Some(save_base.get_contents()))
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
        // Otherwise a crash could leave the new name with an incomplete file.
        volume.write_back.flush_for_rename(source.file_id, self.caller.pid).await?;
        // Replacing a link to the same file is no save.
        if target.as_ref().is_some_and(|target| target.file_id == source.file_id) {
            let precondition = match self.may_replace {
                true => Precondition::File(source.file_id),
                false => Precondition::Absent,
            };
            return match Box::pin(directory.rename_entry(name, destination, new_name, precondition))
                .await
            {
                Err(Error::EntryChanged(_)) => Ok(false),
                result => Ok(result.map(|()| true)?),
            };
        }
        let location = parent.locate_child(name);
        let new_location = new_parent.locate_child(new_name);
        let target_id = target.as_ref().map(|entry| entry.file_id);
        let files = [(&*location.path, Some(source.file_id)), (&*new_location.path, target_id)];
        Box::pin(volume.write_back.check_lost_locks(self.caller, &files)).await?;
        // The fixed order keeps two renames from waiting for each other.
        let mut file_ids = [self.is_backup().then_some(source.file_id), target_id];
        file_ids.sort();
        let _first_pause = volume.pause_commits(file_ids[0]).await?;
        let _second_pause = volume.pause_commits(file_ids[1]).await?;
        let source_contents = match self.is_backup() {
            true => volume.check_base(parent, &source, self.caller).await?,
            false => None,
        };
        let save_base = volume.find_save_base(&new_location, self.caller);
        let precondition = match &save_base {
            _ if !self.may_replace => Precondition::Absent,
            None => Precondition::Any,
            Some(base) => Box::pin(self.check_target(target.as_ref(), base)).await?,
        };
        let rename =
            directory.rename_entry_if((name, source_contents), destination, new_name, precondition);
        match Box::pin(rename).await {
            Err(Error::EntryChanged(_)) => return Ok(false),
            Err(Error::AlreadyExists(_)) if self.may_replace => return Ok(false),
            result => result?,
        }
        target.inspect(|target| volume.record_removal(new_parent, target));
        if source.kind == FileKind::Directory {
            volume.write_back.bases.lock().record_placement(source.file_id);
        }
        if let Some(node) = volume.find_entry_node(parent, &source) {
            if let Some(contents) = node.get_newest_contents() {
                let mut table = volume.write_back.bases.lock();
                table.record_removal(&location.entry, contents, source_contents.is_some());
                table.record_insertion(&new_location.entry, contents, save_base);
            }
            node.record_location(new_location, source.is_owner);
        }
        Ok(true)
    }

    /// Returns the precondition under which replacing `target` loses no change that another client has
    /// made after `base`. It fails with `ESTALE` if there is such a change.
    async fn check_target(&self, target: Option<&Entry>, base: &SaveBase) -> Result<Precondition> {
        let (Self { volume, new_parent, new_name, .. }, contents) = (self, base.get_contents());
        match target {
            Some(target) if has_contents(new_parent, target, contents).await? => {
                Ok(Precondition::Contents(contents.0, contents.1))
            }
            None if !volume.is_superseded_by_backup(new_parent, new_name, base).await? => {
                Ok(Precondition::Absent)
            }
            _ => {
                let source_path = &self.parent.locate_child(self.name).path;
                let outcome = format!("unsaved data is in {source_path}");
                let path = &new_parent.locate_child(new_name).path;
                Err(base.refuse_save(&volume.write_back.bases, path, &outcome))
            }
        }
    }
}
