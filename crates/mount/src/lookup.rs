//! Resolves names to inodes.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use fuser::{Errno, FileAttr, INodeNo};
use truckee_directory::{Directory, Entry, Error, FileKind, MAX_NAME_BYTES};

use crate::attributes::Snapshot;
use crate::directory_link::{build_target_name, is_directory_link, parse_target_name};
use crate::errno::Result;
use crate::kernel_cache::{Ttls, add_entry_ttls};
use crate::nodes::{Content, Location, Node, NodeKey};
use crate::volume::Volume;

/// The longest target of a symbolic link that the kernel accepts.
const MAX_LINK_TARGET_BYTES: u64 = 4095;

impl Volume {
    /// Counts one lookup of the node of `key`. The `ino` of the result is the node's number.
    pub(crate) fn register_node(
        &self,
        (key, is_owner): (NodeKey, bool),
        content: Content,
        location: Location,
        snapshot: Snapshot,
    ) -> (Arc<Node>, FileAttr) {
        let mut nodes = self.nodes.lock();
        if let Some(node) = nodes.find_node(&key) {
            let session = self.write_back.find_session(node.get_file_id());
            if node.is_renamed_to(&location.entry, is_owner) {
                nodes.detach_node(&node);
            } else if node
                .get_pin()
                .is_some_and(|pin| Some(pin.get_status().version) != snapshot.version)
                || session
                    .is_some_and(|session| session.detach_stale_inode(node.number, snapshot.size))
            {
                // The kernel keeps one size and one page cache for an inode, so each version in use
                // needs its own.
                nodes.detach_node(&node);
            }
        }
        let entry = location.entry.clone();
        let node = nodes.register_lookup(key, content, location);
        node.record_entry(entry, is_owner);
        let file_attr = FileAttr { ino: node.number, ..self.build_file_attr(&node, snapshot) };
        (node, file_attr)
    }

    /// Reads the entry `name` and the status of its file, in one round trip if the entry is cached.
    async fn fetch_entry(
        &self,
        directory: &Directory,
        name: &[u8],
    ) -> Result<(Entry, Content, Snapshot), Error> {
        let fetch_content = |entry: Entry| async move {
            let content = match entry.kind {
                FileKind::Directory => Content::Directory(directory.open_directory(&entry).await?),
                kind => Content::File(kind, directory.open_file(&entry).await?),
            };
            let snapshot = self.fetch_snapshot(content.get_file()).await?;
            Ok((entry, content, snapshot))
        };
        directory.follow_entry(name, fetch_content).await
    }

    /// Like [`Self::fetch_entry`], but also finds the unlisted target of a directory link.
    async fn fetch_child(
        &self,
        parent: &Node,
        name: &[u8],
    ) -> Result<((NodeKey, bool), Content, Snapshot)> {
        let directory = parent.get_directory()?;
        if let Some(link_name) = parse_target_name(name) {
            match self.fetch_entry(directory, link_name).await {
                Ok((link, content, snapshot)) if is_directory_link(&link) => {
                    return Ok((
                        (parent.build_child_key(&link).to_link_target(), false),
                        content,
                        snapshot,
                    ));
                }
                Ok(_) | Err(Error::NotFound(_)) if name.len() <= MAX_NAME_BYTES => {}
                Ok(_) => return Err(Errno::ENOENT.into()),
                Err(error) => return Err(error.into()),
            }
        }
        let (entry, content, snapshot) = self.fetch_entry(directory, name).await?;
        Ok(((parent.build_child_key(&entry), entry.is_owner), content, snapshot))
    }

    /// Resolves `name` in `parent`. The kernel then holds one more reference to the inode.
    pub async fn look_up_entry(&self, parent: INodeNo, name: &[u8]) -> Result<(FileAttr, Ttls)> {
        let sequence_number = self.lookup_count.fetch_add(1, Ordering::SeqCst);
        let parent = self.get_node(parent)?;
        self.locate_listed_files(&parent);
        let (key, content, snapshot) = self.fetch_child(&parent, name).await?;
        // A working directory may be in a tree that went to the trash with all its entries.
        parent.get_directory()?.check_active().await?;
        let (node, file_attr) =
            self.register_node(key, content, parent.locate_child(name), snapshot);
        self.record_lookup(&node, sequence_number, file_attr)?;
        Ok(add_entry_ttls(file_attr))
    }

    /// Drops `count` of the kernel's references to inode `number`.
    pub fn forget_lookups(&self, number: INodeNo, count: u64) {
        self.nodes.lock().forget_lookups(number, count);
    }

    /// Returns the target of the symbolic link `number`.
    pub async fn read_link(&self, number: INodeNo) -> Result<Bytes> {
        let node = self.get_node(number)?;
        if node.is_directory_link() {
            return Ok(build_target_name(&node.get_location().entry.1).into());
        }
        let result = node.file.read(0, MAX_LINK_TARGET_BYTES).await?;
        if result.size > MAX_LINK_TARGET_BYTES {
            return Err(Errno::ENAMETOOLONG.into());
        }
        Ok(result.data)
    }
}
