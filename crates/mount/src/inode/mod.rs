//! The inodes that the kernel knows.

pub(crate) mod attributes;
pub(crate) mod contents;
pub(crate) mod directory_link;
mod eviction;
pub(crate) mod kernel_size;
pub(crate) mod number;
pub(crate) mod scan;

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::{Arc, Weak};

use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use truckee_client::{File, FileId, PinnedReader, Version};
use truckee_directory::{Attributes, Directory, Entry, FileKind, RenameId, escape_name};

use crate::errno::Result;
use crate::inode::contents::Contents;
use crate::inode::directory_link::{build_target_name, is_directory_link};
use crate::inode::eviction::EvictionOrder;
use crate::inode::kernel_size::KernelSize;
use crate::inode::number::compute_inode_number;
use crate::inode::scan::Scan;

/// The target of a deleted file's link is in this missing directory, so that no `open` creates it.
const DELETED_TARGET_PREFIX: &[u8] = b".truckee-deleted/";
const RECENT_SIZE_COUNT: usize = 16;

/// A directory and a name in it.
pub(crate) type EntryKey = (FileId, Vec<u8>);

/// Identifies an inode.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct NodeKey {
    file_id: FileId,
    /// Links of different authority are different inodes.
    is_writable: bool,
    /// For a directory, the hash of the last directory link on its path. The kernel allows a
    /// directory only one parent, so each path needs its own inode. A file has one inode on all
    /// paths, so that its mappings are coherent.
    link_hash: Option<u64>,
    /// Whether the inode is the symbolic link that stands for a directory link.
    is_directory_link: bool,
    /// Whether the inode is the dangling symbolic link that stands for a deleted file.
    is_deleted: bool,
}

pub(crate) fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

impl NodeKey {
    pub(crate) fn from_root(root: &Directory) -> Self {
        let (file_id, is_writable) = (root.get_file_id(), root.is_writable());
        Self { file_id, is_writable, link_hash: None, is_directory_link: false, is_deleted: false }
    }

    /// Returns the key of the directory that this directory link points at.
    pub(crate) fn to_link_target(self) -> Self {
        Self { is_directory_link: false, ..self }
    }

    /// Returns the key of the symbolic link that stands for this file after its deletion.
    pub(crate) fn to_deleted(self) -> Self {
        Self { is_writable: false, is_directory_link: false, is_deleted: true, ..self }
    }

    /// Returns an inode number that is the same on every mount. A file has one for every authority,
    /// because programs compare it to recognize their own source and to share their locks.
    pub(crate) fn compute_stable_number(&self) -> INodeNo {
        INodeNo(compute_inode_number(self.file_id, self.link_hash.map(|_| compute_hash(self))))
    }
}

/// The entry under which a node was last seen.
pub(crate) struct Location {
    pub(crate) entry: EntryKey,
    pub(crate) parent: INodeNo,
    /// The directory of `parent`, which the kernel may forget first. The root has none.
    pub(crate) directory: Option<Directory>,
    /// The newest version of that directory that this mount had seen at the time.
    pub(crate) directory_version: Version,
    /// The escaped path, for messages.
    pub(crate) path: String,
}

/// The versions whose size or pages the kernel may have for an inode.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum ShownVersions {
    #[default]
    Zero,
    One(Version),
    Several,
}

impl ShownVersions {
    /// Adds `version`. `None` stands for contents that may change.
    pub(crate) fn add_version(self, version: Option<Version>) -> Self {
        let added = version.map_or(Self::Several, Self::One);
        if self == Self::Zero || self == added { added } else { Self::Several }
    }
}

/// What has become of the entry at a node's [`Location`].
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum EntryState {
    #[default]
    Present,
    Renamed,
    Removed,
}

#[derive(Default)]
pub(crate) struct NodeState {
    /// The last link and the last owning entry under which the node was found.
    entries: [Option<EntryKey>; 2],
    /// The attributes that the kernel was last told.
    pub(crate) attributes: Attributes,
    /// The attributes of its first reply or its last `SETATTR`. The kernel may have ignored all others.
    pub(crate) adopted_attributes: Option<Attributes>,
    /// With other users, each owner that the kernel was told since that reply, any of which it may have.
    pub(crate) shown_owner_ids: BTreeSet<u32>,
    /// The last sizes that the kernel was told, any of which it may have.
    pub(crate) recent_sizes: VecDeque<u64>,
    /// The largest size to which a write has raised the kernel's.
    pub(crate) extended_size: u64,
    pub(crate) kernel_size: KernelSize,
    pub(crate) shown_versions: ShownVersions,
    /// Whether the kernel has read a page of a pinned version.
    pub(crate) has_pinned_pages: bool,
    /// Whether the reads of any descriptor fail because of its pin, so that no attributes may be cached.
    pub(crate) has_outdated_reader: bool,
    pub(crate) scan: Option<Scan>,
    /// Whether the last request for a cache lease failed, as it does while another client edits the file.
    pub(crate) is_lease_declined: bool,
    /// Whether the last lookup may have relied on a cache lease.
    pub(crate) is_lookup_cached: bool,
    /// Whether this mount has removed or replaced its entry.
    pub(crate) is_unlinked: bool,
    /// Whether this mount has replaced the file. An `open` whose lookup has preceded that may still write it.
    pub(crate) is_replaced_locally: bool,
    pub(crate) entry_state: EntryState,
    /// The last backup rename after which the file was still found at `location`.
    pub(crate) checked_rename_id: Option<RenameId>,
    /// The version that the node's attributes and page cache show while pinned descriptors are open.
    pub(crate) pin: Weak<PinnedReader>,
}

/// Returns the attributes by which the kernel checks permissions.
pub(crate) fn get_permissions(attributes: Attributes) -> (u16, Option<u32>, Option<u32>) {
    (attributes.mode & 0o777, attributes.user_id, attributes.group_id)
}

impl NodeState {
    /// Returns whether the kernel may check permissions by another mode or owner than those of `attributes`.
    pub(crate) fn has_other_permissions(&self, attributes: Attributes) -> bool {
        self.adopted_attributes.is_some_and(|it| get_permissions(it) != get_permissions(attributes))
    }

    /// Records that a reply tells the kernel `size`.
    pub(crate) fn record_size(&mut self, size: u64) {
        self.recent_sizes.truncate(RECENT_SIZE_COUNT - 1);
        self.recent_sizes.push_front(size);
    }
}

pub(crate) struct Node {
    /// The node ID in the kernel's requests.
    pub(crate) number: INodeNo,
    /// `st_ino`, which all nodes of a regular file share.
    pub(crate) stat_number: INodeNo,
    key: NodeKey,
    /// Whether it stands for a file under another of its entries. An `open` goes to the shared node instead.
    pub(crate) is_alias: bool,
    pub(crate) kind: FileKind,
    /// For a deleted file, which may have no handle, it is the parent directory.
    pub(crate) file: File,
    directory: Option<Directory>,
    pub(crate) state: Mutex<NodeState>,
    location: Mutex<Arc<Location>>,
}

impl Node {
    pub(crate) fn get_file_id(&self) -> FileId {
        self.file.get_capability().get_file_id()
    }

    pub(crate) fn is_writable(&self) -> bool {
        self.key.is_writable
    }

    /// Returns the target, if the node is a symbolic link that only the mount shows.
    pub(crate) fn find_virtual_target(&self) -> Option<Vec<u8>> {
        match self.key {
            NodeKey { is_deleted: true, .. } => {
                Some([DELETED_TARGET_PREFIX, &self.get_location().entry.1].concat())
            }
            key => key.is_directory_link.then(|| build_target_name(&self.get_location().entry.1)),
        }
    }

    /// Returns the key of `entry`, which is in this directory.
    pub(crate) fn build_child_key(&self, entry: &Entry) -> NodeKey {
        let is_directory_link = is_directory_link(entry);
        let link_hash = match is_directory_link {
            true => Some(compute_hash((self.key, &entry.name))),
            false => self.key.link_hash.filter(|_| entry.kind == FileKind::Directory),
        };
        NodeKey {
            file_id: entry.file_id,
            is_writable: entry.is_writable(),
            link_hash,
            is_directory_link,
            is_deleted: false,
        }
    }

    pub(crate) fn get_directory(&self) -> Result<&Directory> {
        Ok(self.directory.as_ref().ok_or(Errno::ENOTDIR)?)
    }

    /// Returns the newest contents of a regular file that this mount has seen, with no round trip.
    pub(crate) fn get_newest_contents(&self) -> Option<Contents> {
        let view = self.file.get_newest_view().filter(|_| self.kind == FileKind::File)?;
        Some(Contents::new(self.get_file_id(), view.get_status()))
    }

    pub(crate) fn get_location(&self) -> Arc<Location> {
        self.location.lock().clone()
    }

    /// Records that the entry at `location` names the node's file, as its owner or as a link.
    pub(crate) fn record_location(&self, location: Arc<Location>, is_owner: bool) {
        let mut state = self.state.lock();
        state.entries[usize::from(is_owner)] = Some(location.entry.clone());
        if self.number != INodeNo::ROOT {
            (*self.location.lock(), state.is_unlinked) = (location, false);
            state.entry_state = EntryState::Present;
        }
    }

    /// Returns whether the file needs a new node at `location`, to which another client may have
    /// renamed it.
    ///
    /// Linux looks up both names of a rename, and reports success without a request if it finds one
    /// inode. The loser of two equal renames would thus succeed too. A lookup that finds a directory
    /// under a second parent inode fails with `ESTALE` during any rename across directories.
    pub(crate) fn is_renamed_to(&self, location: &Location, is_owner: bool) -> bool {
        let state = self.state.lock();
        state.entries[usize::from(is_owner)].as_ref().is_some_and(|old| *old != location.entry)
            || (self.kind == FileKind::Directory && self.get_location().parent != location.parent)
    }

    /// Returns whether the node is no directory, and was last found under another entry than `location`.
    pub(crate) fn has_other_entry(&self, location: &Location) -> bool {
        self.kind != FileKind::Directory && self.get_location().entry != location.entry
    }

    pub(crate) fn get_pin(&self) -> Option<Arc<PinnedReader>> {
        self.state.lock().pin.upgrade()
    }

    /// Returns the location of the entry `name` of this directory.
    pub(crate) fn locate_child(&self, name: &[u8]) -> Arc<Location> {
        let path = format!("{}/{}", self.get_location().path, escape_name(name));
        let entry = (self.get_file_id(), name.to_vec());
        let (parent, directory) = (self.number, self.directory.clone());
        let directory_version =
            directory.as_ref().map_or(Version(0), Directory::get_newest_version);
        Arc::new(Location { entry, parent, directory, directory_version, path })
    }
}

/// What a node refers to.
pub(crate) struct Content {
    pub(crate) kind: FileKind,
    pub(crate) file: File,
    pub(crate) directory: Option<Directory>,
}

impl From<Directory> for Content {
    fn from(directory: Directory) -> Self {
        let file = directory.get_file().clone();
        Self { kind: FileKind::Directory, file, directory: Some(directory) }
    }
}

#[derive(Default)]
pub(crate) struct NodeTable {
    /// Each node with the kernel's lookup count.
    by_number: HashMap<INodeNo, (Arc<Node>, u64)>,
    by_key: HashMap<NodeKey, Arc<Node>>,
    pub(crate) eviction_order: EvictionOrder,
}

impl NodeTable {
    pub(crate) fn get_node(&self, number: INodeNo) -> Result<Arc<Node>> {
        Ok(self.by_number.get(&number).ok_or(Errno::ESTALE)?.0.clone())
    }

    pub(crate) fn count_nodes(&self) -> usize {
        self.by_number.len()
    }

    pub(crate) fn find_node(&self, key: &NodeKey) -> Option<Arc<Node>> {
        self.by_key.get(key).cloned()
    }

    /// Returns the node that the descriptors of the file of `node` share.
    pub(crate) fn find_shared_node(&self, node: &Node) -> Option<Arc<Node>> {
        self.find_node(&node.key)
    }

    /// Returns the number that the node of `key` has or would get.
    fn compute_number(&self, key: &NodeKey) -> INodeNo {
        if let Some(node) = self.by_key.get(key) {
            return node.number;
        }
        if self.by_number.is_empty() {
            return INodeNo::ROOT;
        }
        self.find_free_number(key)
    }

    fn find_free_number(&self, key: &NodeKey) -> INodeNo {
        let mut numbers = (key.compute_stable_number().0..).map(INodeNo);
        numbers.find(|number| !self.by_number.contains_key(number)).expect("a number is free")
    }

    /// Counts one lookup of the node of `content`, which it creates if needed. The first node is the
    /// root. With `is_alias`, it creates one that no other lookup returns.
    pub(crate) fn register_lookup(
        &mut self,
        key: NodeKey,
        Content { kind, file, directory }: Content,
        location: &Arc<Location>,
        is_alias: bool,
    ) -> Arc<Node> {
        let number = if is_alias { self.find_free_number(&key) } else { self.compute_number(&key) };
        self.eviction_order.record_lookup(number);
        if let Some((node, lookup_count)) = self.by_number.get_mut(&number) {
            *lookup_count += 1;
            return node.clone();
        }
        let (stat_number, state) = (key.compute_stable_number(), Mutex::default());
        let location = Mutex::new(location.clone());
        let node = Arc::new(Node {
            number,
            stat_number,
            key,
            is_alias,
            kind,
            // Only `open` refuses a recoded file.
            file: file.to_recode_exempt(),
            directory,
            state,
            location,
        });
        self.by_number.insert(number, (node.clone(), 1));
        if !is_alias {
            self.by_key.insert(key, node.clone());
        }
        node
    }

    /// Counts one more lookup of the node `number`.
    pub(crate) fn count_lookup(&mut self, number: INodeNo) -> Result<()> {
        self.by_number.get_mut(&number).ok_or(Errno::ESTALE)?.1 += 1;
        Ok(())
    }

    /// Makes later lookups of the file of `node` create another node.
    pub(crate) fn detach_node(&mut self, node: &Node) {
        if self.by_key.get(&node.key).is_some_and(|current| current.number == node.number) {
            self.by_key.remove(&node.key);
        }
    }

    /// Makes later lookups of the file of `node` return it again. Returns `false` if the kernel has
    /// forgotten it.
    pub(crate) fn attach_node(&mut self, node: &Arc<Node>) -> bool {
        let is_known = self.by_number.get(&node.number).is_some_and(|it| Arc::ptr_eq(&it.0, node));
        if is_known {
            self.by_key.insert(node.key, node.clone());
        }
        is_known
    }

    pub(crate) fn forget_lookups(&mut self, number: INodeNo, count: u64) {
        let Some((node, lookup_count)) = self.by_number.get_mut(&number) else { return };
        *lookup_count = lookup_count.saturating_sub(count);
        if *lookup_count == 0 && number != INodeNo::ROOT {
            let node = node.clone();
            self.by_number.remove(&number);
            self.eviction_order.remove_node(number);
            self.detach_node(&node);
        }
    }
}
