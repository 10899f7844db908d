//! Renames entries, and checks the renames of a save against its base version.
//!
//! A save replaces its file by a rename, or first moves the file to a backup name.

use std::sync::Arc;

use fuser::{Errno, INodeNo, RenameFlags};
use hashlink::LruCache;
use parking_lot::Mutex;
use truckee_directory::{Directory, Entry, Error, FileKind, Precondition};

use crate::base_versions::{Contents, SaveBase};
use crate::errno::Result;
use crate::kernel::{ProcessId, ThreadId};
use crate::nodes::{EntryKey, Node};
use crate::session::Session;
use crate::volume::Volume;

/// How often a rename starts again after a change to its target that is no conflict.
const MAX_ATTEMPT_COUNT: usize = 16;

const MAX_BACKUP_RENAME_COUNT: usize = 4096;

/// The process and the source of each recent rename to a backup name that has not succeeded.
///
/// When such a save is refused, vim and Python's `shutil.move` fall back on a copy and an `unlink`,
/// which would remove the other client's version.
pub(crate) struct BackupRenames(Mutex<LruCache<(ProcessId, EntryKey), ()>>);

impl BackupRenames {
    pub(crate) fn new() -> Self {
        Self(Mutex::new(LruCache::new(MAX_BACKUP_RENAME_COUNT)))
    }
}

/// Runs `operation` while `session` commits nothing, so that each change that it finds in the
/// session's file, and not in a base, is another client's.
async fn run_without_commits<T>(
    session: Option<Arc<Session>>,
    operation: impl Future<Output = Result<T>>,
) -> Result<T> {
    let Some(session) = session else { return operation.await };
    let _pause = session.pause_commits().await?;
    operation.await
}

/// Returns the precondition under which replacing `entry` of `parent` loses no change that another
/// client made after `save_base`, or `None` if there is such a change.
async fn compare_with_base(
    parent: &Node,
    entry: &Entry,
    save_base: &SaveBase,
) -> Result<Option<Precondition>> {
    let (file_id, content_id) = save_base.get_contents();
    if file_id != entry.file_id {
        return Ok(None);
    }
    let status = parent.get_directory()?.open_file(entry).await?.to_cached().get_status().await?;
    Ok((status.content_id == content_id).then_some(Precondition::Contents(file_id, content_id)))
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
        let key = (self.kernel.get_process_id(caller), rename.parent.locate_child(name).entry);
        if rename.is_backup() {
            self.backup_renames.0.lock().insert(key.clone(), ());
        }
        for _ in 0..MAX_ATTEMPT_COUNT {
            if rename.try_rename().await? {
                self.backup_renames.0.lock().remove(&key);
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
        let key = (caller, location.entry);
        if !self.backup_renames.0.lock().contains_key(&key) {
            return Ok(Precondition::Any);
        }
        let entry = parent.get_directory()?.get_entry(name).await?;
        parent.get_directory()?.check_exclusive_lease(&entry).await?;
        let session = self.write_back.find_session(entry.file_id);
        let contents =
            run_without_commits(session, self.check_base(parent, &entry, caller)).await?;
        self.backup_renames.0.lock().remove(&key);
        Ok(contents.map_or(Precondition::Any, |(file_id, id)| Precondition::Contents(file_id, id)))
    }

    /// Returns the contents that `caller` has read under the name of `entry`, if any. It fails with
    /// `ESTALE` if another client has changed them.
    async fn check_base(
        &self,
        parent: &Node,
        entry: &Entry,
        caller: ProcessId,
    ) -> Result<Option<Contents>> {
        let (base_versions, location) =
            (&self.write_back.base_versions, parent.locate_child(&entry.name));
        let path = self.build_base_path(&location);
        let save_base = base_versions.lock_table().find_base(caller, &path);
        let Some(save_base) = save_base else { return Ok(None) };
        if compare_with_base(parent, entry, &save_base).await?.is_none() {
            let outcome = "the file keeps its name";
            return Err(base_versions.refuse_save(&save_base, &location.path, outcome));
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
        volume.flush_file(source.file_id, self.caller).await?;
        if let Some(target) = target.as_ref().filter(|target| target.file_id == source.file_id) {
            return match directory.have_coexisted(&source, destination, target).await? {
                true if !self.may_replace => Err(Errno::EEXIST.into()),
                have_coexisted => Ok(have_coexisted),
            };
        }
        let path = parent.locate_child(name).path;
        let new_path = new_parent.locate_child(new_name).path;
        let target_id = target.as_ref().map(|entry| entry.file_id);
        let files = [(&*path, Some(source.file_id)), (&*new_path, target_id)];
        Box::pin(volume.write_back.check_lost_locks(self.caller, &files)).await?;
        // The fixed order keeps two renames from waiting for each other.
        let mut file_ids = [self.is_backup().then_some(source.file_id), target_id];
        file_ids.sort();
        let [first, second] = file_ids.map(|file_id| volume.write_back.find_session(file_id?));
        let replacement = Box::pin(self.replace_target(&source, target.as_ref()));
        run_without_commits(first, run_without_commits(second, replacement)).await
    }

    /// Returns `false` if `source` or `target` is out of date.
    async fn replace_target(&self, source: &Entry, target: Option<&Entry>) -> Result<bool> {
        let Self { volume, parent, name, new_parent, new_name, .. } = *self;
        let source_contents = match self.is_backup() {
            true => volume.check_base(parent, source, self.caller).await?,
            false => None,
        };
        let (base_versions, location) =
            (&volume.write_back.base_versions, new_parent.locate_child(new_name));
        let path = volume.build_base_path(&location);
        let save_base = base_versions.lock_table().find_base(self.caller, &path);
        let refuse_save = |save_base| {
            let outcome = format!("unsaved data is in {}", parent.locate_child(name).path);
            base_versions.refuse_save(save_base, &location.path, &outcome)
        };
        let precondition = match (&save_base, target) {
            _ if !self.may_replace => Precondition::Absent,
            (None, _) => Precondition::Any,
            (Some(save_base), None) => {
                if Box::pin(volume.is_superseded_by_backup(new_parent, new_name, save_base)).await?
                {
                    return Err(refuse_save(save_base));
                }
                Precondition::Absent
            }
            (Some(save_base), Some(target)) => compare_with_base(new_parent, target, save_base)
                .await?
                .ok_or_else(|| refuse_save(save_base))?,
        };
        if !self.commit_rename(source_contents, precondition).await? {
            return Ok(false);
        }
        let source_key = parent.locate_child(name).entry;
        self.record_rename(source, target, save_base);
        base_versions.lock_table().record_name_removal(&source_key, source_contents);
        Ok(true)
    }

    /// Returns `false` if the source lacks `source_contents`, or if `precondition` fails for a rename
    /// that may replace its target.
    async fn commit_rename(
        &self,
        source_contents: Option<Contents>,
        precondition: Precondition,
    ) -> Result<bool> {
        let (directory, destination) =
            (self.parent.get_directory()?, self.new_parent.get_directory()?);
        let source = (self.name, source_contents);
        let rename = directory.rename_entry_if(source, destination, self.new_name, precondition);
        match Box::pin(rename).await {
            Err(Error::EntryChanged(_)) => Ok(false),
            Err(Error::AlreadyExists(_)) if self.may_replace => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }

    /// Updates the base versions and the nodes after `source` has replaced `target`.
    fn record_rename(&self, source: &Entry, target: Option<&Entry>, save_base: Option<SaveBase>) {
        let (volume, location) = (self.volume, self.new_parent.locate_child(self.new_name));
        if let Some(target) = target {
            volume.record_removal(self.new_parent, target);
        }
        if source.kind == FileKind::Directory {
            volume.write_back.base_versions.lock_table().record_placement(source.file_id);
        }
        let Some(node) = volume.find_entry_node(self.parent, source) else { return };
        if let Some(contents) = node.get_newest_contents() {
            let old_location = self.parent.locate_child(self.name);
            let mut table = volume.write_back.base_versions.lock_table();
            table.record_removal(&old_location.entry, contents);
            table.record_insertion(&location.entry, contents, save_base);
        }
        node.record_entry(location.entry.clone(), source.is_owner);
        node.state.lock().location = location;
    }
}
