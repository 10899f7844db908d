//! Looks up, creates, removes and renames entries.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FileAttr, INodeNo, Owner, RenameFlags};
use truckee_client::FileStatus;
use truckee_directory::{Entry, Error, FileKind, Precondition};

use crate::directory_link::is_directory_link;
use crate::errno::Result;
use crate::kernel::ThreadId;
use crate::kernel_cache::{Ttls, add_entry_ttls};
use crate::nodes::{Content, Location, Node};
use crate::volume::Volume;

/// The arguments that all creating requests have.
pub struct Creation {
    /// The directory that gets the entry.
    pub parent: INodeNo,
    /// The name of the entry.
    pub name: Vec<u8>,
    /// The permission bits, with the umask applied.
    pub mode: u16,
    /// The caller's user and group.
    pub owner: Owner,
    /// The calling thread.
    pub caller: ThreadId,
}

impl Volume {
    fn find_entry_node(&self, parent: &Node, entry: &Entry) -> Option<Arc<Node>> {
        self.nodes.lock().find_node(&parent.build_child_key(entry))
    }

    /// Creates a regular file, or a symbolic link to `data`, without opening it.
    pub async fn create_node(
        &self,
        creation: &Creation,
        kind: FileKind,
        data: Bytes,
    ) -> Result<(FileAttr, Ttls)> {
        Ok(add_entry_ttls(self.create_file(creation, kind, data).await?.1))
    }

    pub(crate) async fn create_file(
        &self,
        creation: &Creation,
        kind: FileKind,
        data: Bytes,
    ) -> Result<(Arc<Node>, FileAttr, FileStatus)> {
        let (parent, name) = (self.get_node(creation.parent)?, &creation.name);
        let attributes = self.build_new_attributes(&parent, kind, creation.mode, creation.owner);
        let (entry, file, status) =
            parent.get_directory()?.create_file(name, attributes, data).await?;
        let (content, location) = (Content::File(kind, file), parent.locate_child(name));
        self.write_back.open_history.record_removal(&location.entry);
        let (node, file_attr) =
            self.register_node(parent.build_child_key(&entry), content, location, (&status).into());
        Ok((node, file_attr, status))
    }

    /// Creates an empty directory.
    pub async fn create_directory(&self, creation: &Creation) -> Result<(FileAttr, Ttls)> {
        let (parent, name) = (self.get_node(creation.parent)?, &creation.name);
        let attributes =
            self.build_new_attributes(&parent, FileKind::Directory, creation.mode, creation.owner);
        let (entry, directory) = parent.get_directory()?.create_directory(name, attributes).await?;
        let view = directory.get_file().get_newest_view().ok_or(Errno::ESTALE)?;
        let (content, location) = (Content::Directory(directory), parent.locate_child(name));
        Ok(add_entry_ttls(
            self.register_node(
                parent.build_child_key(&entry),
                content,
                location,
                view.get_status().into(),
            )
            .1,
        ))
    }

    fn mark_unlinked(&self, parent: &Node, entry: &Entry) {
        if let Some(node) = self.find_entry_node(parent, entry).filter(|_| entry.is_owner) {
            node.state.lock().is_unlinked = true;
        }
    }

    /// Serves `rmdir` if `is_directory`, and `unlink` otherwise.
    pub async fn remove_entry(
        &self,
        parent: INodeNo,
        name: &[u8],
        is_directory: bool,
        _caller: ThreadId,
    ) -> Result<()> {
        let parent = self.get_node(parent)?;
        let directory = parent.get_directory()?;
        let owner = match is_directory {
            true => directory.remove_directory(name).await?,
            false => match directory.remove_file(name, Precondition::Any).await {
                Err(Error::IsDirectory(_))
                    if is_directory_link(&directory.get_entry(name).await?) =>
                {
                    directory.remove_directory(name).await?
                }
                result => result?,
            },
        };
        self.write_back.open_history.record_removal(&(directory.get_file_id(), name.to_vec()));
        owner.inspect(|entry| self.mark_unlinked(&parent, entry));
        Ok(())
    }

    /// Returns what a rename must find at `location`, where a lookup has just found `target`.
    async fn choose_precondition(
        &self,
        location: &Location,
        target: Option<&Entry>,
    ) -> Result<Precondition> {
        let history = &self.write_back.open_history;
        let Some(file_id) = history.find_file(&location.entry) else {
            return Ok(Precondition::Any);
        };
        let Some(target) = target else { return Ok(Precondition::Absent) };
        if target.file_id != file_id {
            return Ok(Precondition::File(file_id));
        }
        self.flush_file(file_id).await?;
        let Some(version) = history.find_version(file_id) else {
            return Ok(Precondition::File(file_id));
        };
        // A version precondition fences the replaced file, which would fail this mount's writers.
        if let Some(session) = self.write_back.find_session(file_id)
            && session.has_writers()
            && let Some(node) = self.find_entry_node(&*self.get_node(location.parent)?, target)
            && session.confirm_version(node.file.get_status().await?.version).await?
        {
            return Ok(Precondition::File(file_id));
        }
        Ok(Precondition::Version(file_id, version))
    }

    /// Moves the entry `name` of `parent` to `new_name` in `new_parent`.
    pub async fn rename_entry(
        &self,
        (parent, name): (INodeNo, &[u8]),
        (new_parent, new_name): (INodeNo, &[u8]),
        flags: RenameFlags,
        _caller: ThreadId,
    ) -> Result<()> {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return Err(Errno::EINVAL.into());
        }
        let (parent, new_parent) = (self.get_node(parent)?, self.get_node(new_parent)?);
        let (directory, destination) = (parent.get_directory()?, new_parent.get_directory()?);
        let (source, target) =
            tokio::try_join!(directory.get_entry(name), destination.find_entry(new_name))?;
        // Otherwise a crash could leave the new name with an incomplete file.
        self.flush_file(source.file_id).await?;
        let location = new_parent.locate_child(new_name);
        let precondition = match flags.is_empty() {
            true => self.choose_precondition(&location, target.as_ref()).await?,
            false => Precondition::Absent,
        };
        match directory.rename_entry(name, destination, new_name, precondition).await {
            Err(Error::EntryChanged(_) | Error::AlreadyExists(_)) if flags.is_empty() => {
                tracing::error!(
                    "conflict: another client has changed or replaced {} since this mount last \
                     opened it; unsaved data is in {}",
                    location.path,
                    parent.locate_child(name).path
                );
                return Err(Errno::ESTALE.into());
            }
            result => result?,
        }
        let source_key = (directory.get_file_id(), name.to_vec());
        let history = &self.write_back.open_history;
        history.record_rename(&source_key, location.entry.clone(), source.file_id);
        if let Some(target) = target.filter(|target| target.file_id != source.file_id) {
            self.mark_unlinked(&new_parent, &target);
        }
        if let Some(node) = self.find_entry_node(&parent, &source) {
            node.state.lock().location = location;
        }
        Ok(())
    }
}
