//! Renames entries, and checks a save by rename against its base version.

use std::sync::Arc;

use fuser::{Errno, INodeNo, RenameFlags};
use truckee_directory::{Entry, Error, FileKind, Precondition};

use crate::base_versions::{Caller, SaveBase};
use crate::errno::Result;
use crate::kernel::ThreadId;
use crate::nodes::Node;
use crate::session::Session;
use crate::volume::Volume;

/// How often a rename starts again after a change to its target that is no conflict.
const MAX_ATTEMPT_COUNT: usize = 16;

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
    let status = parent.get_directory()?.open_file(entry).await?.get_status().await?;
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
            thread_id: caller,
            caller: Caller::from_thread(&*self.kernel, caller).await,
        };
        for _ in 0..MAX_ATTEMPT_COUNT {
            if rename.try_rename().await? {
                return Ok(());
            }
        }
        Err(Errno::EBUSY.into())
    }
}

struct Rename<'a> {
    volume: &'a Volume,
    parent: &'a Node,
    name: &'a [u8],
    new_parent: &'a Node,
    new_name: &'a [u8],
    may_replace: bool,
    thread_id: ThreadId,
    caller: Caller,
}

impl Rename<'_> {
    /// Makes one attempt. Returns `false` if the target changed after it was checked.
    async fn try_rename(&self) -> Result<bool> {
        let Self { volume, parent, name, new_parent, new_name, .. } = *self;
        let (directory, destination) = (parent.get_directory()?, new_parent.get_directory()?);
        let (source, target) =
            tokio::try_join!(biased; directory.get_entry(name), destination.find_entry(new_name))?;
        // Otherwise a crash could leave the new name with an incomplete file.
        volume.flush_file(source.file_id).await?;
        if target.as_ref().is_some_and(|target| target.file_id == source.file_id) {
            // Nothing changes, unless the two lookups have straddled another client's rename.
            let precondition = if self.may_replace {
                Precondition::File(source.file_id)
            } else {
                Precondition::Absent
            };
            return self.commit_rename(precondition).await;
        }
        self.check_backup(&source).await?;
        if target.is_some() {
            let path = new_parent.locate_child(new_name).path;
            Box::pin(volume.write_back.check_lost_locks(self.thread_id, &path)).await?;
        }
        let session =
            target.as_ref().and_then(|target| volume.write_back.find_session(target.file_id));
        run_without_commits(session, Box::pin(self.replace_target(&source, target.as_ref()))).await
    }

    /// Returns `false` if `target` is out of date.
    async fn replace_target(&self, source: &Entry, target: Option<&Entry>) -> Result<bool> {
        let Self { volume, parent, name, new_parent, new_name, .. } = *self;
        let (base_versions, location) =
            (&volume.write_back.base_versions, new_parent.locate_child(new_name));
        let path = volume.build_base_path(&location);
        let save_base =
            base_versions.lock_table().find_base(&self.caller, &path, Some(source.file_id));
        let precondition = match (&save_base, target) {
            _ if !self.may_replace => Precondition::Absent,
            (None, _) => Precondition::Any,
            (Some(_), None) => Precondition::Absent,
            (Some(save_base), Some(target)) => {
                compare_with_base(new_parent, target, save_base).await?.ok_or_else(|| {
                    let outcome = format!("unsaved data is in {}", parent.locate_child(name).path);
                    base_versions.refuse_save(save_base, &location.path, &outcome)
                })?
            }
        };
        if !self.commit_rename(precondition).await? {
            return Ok(false);
        }
        self.record_rename(source, target, save_base);
        Ok(true)
    }

    /// Returns `false` if `precondition` fails for a rename that may replace its target.
    async fn commit_rename(&self, precondition: Precondition) -> Result<bool> {
        let (directory, destination) =
            (self.parent.get_directory()?, self.new_parent.get_directory()?);
        match Box::pin(directory.rename_entry(self.name, destination, self.new_name, precondition))
            .await
        {
            Err(Error::EntryChanged(_) | Error::AlreadyExists(_)) if self.may_replace => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }

    /// Checks a rename such as `f` to `f~` or `f.blend` to `f.blend1`, with which a program that
    /// keeps a backup starts to save. Refusing its next step would leave the name missing.
    async fn check_backup(&self, source: &Entry) -> Result<()> {
        if self.parent.number != self.new_parent.number || !self.new_name.starts_with(self.name) {
            return Ok(());
        }
        let (base_versions, location) =
            (&self.volume.write_back.base_versions, self.parent.locate_child(self.name));
        let path = self.volume.build_base_path(&location);
        let save_base = base_versions.lock_table().find_base(&self.caller, &path, None);
        let Some(save_base) = save_base else { return Ok(()) };
        let session = self.volume.write_back.find_session(source.file_id);
        let comparison = compare_with_base(self.parent, source, &save_base);
        if run_without_commits(session, comparison).await?.is_none() {
            return Err(base_versions.refuse_save(
                &save_base,
                &location.path,
                "the file was not renamed",
            ));
        }
        Ok(())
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
            let old_path = volume.build_base_path(&old_location);
            let mut table = volume.write_back.base_versions.lock_table();
            table.forget_savers(source.file_id, &old_path);
            if let Some(target) = target.filter(|_| save_base.is_some()) {
                table.inherit_writers(source.file_id, target.file_id);
            }
            table.record_removal(&old_location.entry, contents);
            table.record_insertion(&location.entry, contents, save_base);
        }
        node.state.lock().location = location;
    }
}
