//! Creates and removes entries.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FileAttr, INodeNo, Owner};
use truckee_client::{Error as ClientError, Expiry, Lease};
use truckee_directory::{Attributes, Directory, Entry, Error, FileKind, Precondition};

use crate::errno::Result;
use crate::inode::contents::Contents;
use crate::inode::directory_link::is_directory_link;
use crate::inode::{Content, Node};
use crate::kernel::ThreadId;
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
    pub(crate) fn find_entry_node(&self, parent: &Node, entry: &Entry) -> Option<Arc<Node>> {
        self.nodes.lock().find_node(&parent.build_child_key(entry))
    }

    /// Creates a directory, a regular file or a symbolic link to `data`, without opening it.
    pub async fn create_node(
        &self,
        creation: &Creation,
        kind: FileKind,
        data: Bytes,
    ) -> Result<FileAttr> {
        match kind {
            FileKind::Directory => self.create_directory(creation).await,
            _ => Ok(self.create_file(creation, kind, data, (Precondition::Absent, false)).await?.1),
        }
    }

    /// With `is_save`, the file becomes the caller's base, and this also returns the exclusive lease,
    /// which costs no round trip.
    pub(crate) async fn create_file(
        &self,
        creation: &Creation,
        kind: FileKind,
        data: Bytes,
        (precondition, is_save): (Precondition, bool),
    ) -> Result<(Arc<Node>, FileAttr, Option<Lease>)> {
        let (parent, name) = (self.get_node(creation.parent)?, &creation.name);
        let saver = self.kernel.get_process_id(creation.caller);
        let attributes = Attributes {
            is_blind_write: is_save && self.is_blind_save(&parent.locate_child(name), saver, None),
            ..self.build_new_attributes(&parent, kind, creation.mode, creation.owner)
        };
        let create_file = |directory: Directory| {
            let data = data.clone();
            async move {
                let pending = directory.begin_creation(name, kind, precondition).await?;
                let lease = is_save.then(|| pending.get_file().lease_new_file()).transpose()?;
                Ok((pending.write_and_link(attributes, data).await?, lease))
            }
        };
        let ((entry, file, status), lease) =
            self.create_under_locks(&parent, creation, create_file).await?;
        let contents = Contents::new(entry.file_id, &status);
        self.record_insertion(&parent.locate_child(name), saver, contents, is_save);
        let created = (entry, Content { kind, file, directory: None }, (&status).into());
        let (node, file_attr) = self.register_node((&parent, name), created, false);
        Ok((node, file_attr, lease))
    }

    /// Runs `create` on `parent`, so that a next holder of the locks that may protect `creation` can fence it.
    async fn create_under_locks<T, F: Future<Output = Result<T, Error>>>(
        &self,
        parent: &Node,
        creation: &Creation,
        create: impl Fn(Directory) -> F,
    ) -> Result<T> {
        let (process, path) = (
            self.kernel.get_process_id(creation.caller),
            &parent.locate_child(&creation.name).path,
        );
        let mut expiry = Box::pin(self.write_back.find_creation_expiry(process, path)).await;
        loop {
            let is_protected = expiry.is_some();
            match create(parent.get_directory()?.to_expiring(expiry.take())).await {
                // A lock is lost, which forbids no creation.
                Err(Error::Client(ClientError::Rejected { reason: Expiry::REASON }))
                    if is_protected => {}
                result => return Ok(result?),
            }
        }
    }

    /// Creates an empty directory.
    pub async fn create_directory(&self, creation: &Creation) -> Result<FileAttr> {
        let (parent, name) = (self.get_node(creation.parent)?, &creation.name);
        let attributes =
            self.build_new_attributes(&parent, FileKind::Directory, creation.mode, creation.owner);
        let create_directory = |directory: Directory| async move {
            directory.create_directory(name, attributes).await
        };
        let (entry, directory) =
            self.create_under_locks(&parent, creation, create_directory).await?;
        self.write_back.bases.lock().record_placement(entry.file_id);
        let view = directory.get_file().get_newest_view().ok_or(Errno::ESTALE)?;
        let created = (entry, directory.into(), view.get_status().into());
        Ok(self.register_node((&parent, name), created, false).1)
    }

    /// Records that this mount has removed or replaced `entry` of `parent`.
    pub(crate) fn record_removal(&self, parent: &Node, entry: &Entry) {
        let Some(node) = self.find_entry_node(parent, entry) else { return };
        node.state.lock().is_unlinked |= entry.is_owner;
        if let Some(contents) = node.get_newest_contents() {
            let key = (parent.get_file_id(), entry.name.clone());
            self.write_back.bases.lock().record_removal(&key, contents, false);
        }
    }

    /// Serves `rmdir` if `is_directory`, and `unlink` otherwise.
    pub async fn remove_entry(
        &self,
        parent: INodeNo,
        name: &[u8],
        is_directory: bool,
        caller: ThreadId,
    ) -> Result<()> {
        let parent = self.get_node(parent)?;
        let directory = parent.get_directory()?;
        let (process, path) =
            (self.kernel.get_process_id(caller), parent.locate_child(name).path.clone());
        let expiry = Box::pin(self.write_back.check_lost_locks(process, &[(&path, None)])).await?;
        let directory = &directory.to_expiring(expiry);
        let precondition = Box::pin(self.check_unlink(&parent, name, caller)).await?;
        let _change =
            self.write_back.entry_changes.begin_change((parent.get_file_id(), name.to_vec()));
        let locked_ids = self.write_back.locked_files.list_write_locked_ids(process.pid);
        let owner = match is_directory {
            true => directory.remove_directory(name).await?,
            false => match directory.remove_file_under_locks(name, precondition, &locked_ids).await
            {
                Err(Error::IsDirectory(_)) => {
                    let is_shown_as_link = |entry: &Entry| {
                        let deleted_key = parent.build_child_key(entry).to_deleted();
                        is_directory_link(entry)
                            || self.nodes.lock().find_node(&deleted_key).is_some()
                    };
                    let link = Some(directory.get_entry(name).await?)
                        .filter(is_shown_as_link)
                        .ok_or(Errno::EISDIR)?;
                    directory.remove_directory_if(name, Precondition::File(link.file_id)).await?
                }
                result => result?,
            },
        };
        owner.inspect(|entry| self.record_removal(&parent, entry));
        Ok(())
    }
}
