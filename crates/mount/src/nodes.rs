//! The inodes that the kernel knows.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Weak};

use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_client::{File, FileId, PinnedReader, Version};
use truckee_directory::{Attributes, Directory, FileKind, escape_name};

use crate::errno::Result;
use crate::listing::ListedPage;
use crate::open_history::EntryKey;

/// A file, and whether its capability can write. Links of different authority are different inodes.
pub(crate) type NodeKey = (FileId, bool);

/// The entry under which a node was last seen.
#[derive(Clone)]
pub(crate) struct Location {
    pub(crate) entry: EntryKey,
    pub(crate) parent: INodeNo,
    /// The escaped path, for messages.
    pub(crate) path: String,
}

pub(crate) struct NodeState {
    pub(crate) location: Location,
    /// The attributes that the kernel was last told.
    pub(crate) attributes: Attributes,
    /// The newest version that the kernel was told, or `None` if its last attributes had none.
    pub(crate) version: Option<Version>,
    /// The thread whose lookup the kernel may have cached, and the time of that reply.
    pub(crate) cached_lookup: Option<(u32, Instant)>,
    pub(crate) listed_page: Option<ListedPage>,
    pub(crate) is_unlinked: bool,
    /// The open descriptors of a regular file.
    pub(crate) open_count: usize,
    /// The version that the node's attributes and page cache show while pinned descriptors are open.
    pub(crate) pin: Weak<PinnedReader>,
}

pub(crate) struct Node {
    pub(crate) number: INodeNo,
    pub(crate) kind: FileKind,
    pub(crate) file: File,
    directory: Option<Directory>,
    pub(crate) state: Mutex<NodeState>,
    /// Held while a write session or a pin is started, so that the node gets only one.
    pub(crate) open_lock: tokio::sync::Mutex<()>,
}

fn get_node_key(file: &File) -> NodeKey {
    let capability = file.get_capability();
    (capability.get_file_id(), capability.get_write_key().is_some())
}

impl Node {
    pub(crate) fn get_file_id(&self) -> FileId {
        self.file.get_capability().get_file_id()
    }

    pub(crate) fn is_writable(&self) -> bool {
        get_node_key(&self.file).1
    }

    pub(crate) fn get_directory(&self) -> Result<&Directory> {
        Ok(self.directory.as_ref().ok_or(Errno::ENOTDIR)?)
    }

    pub(crate) fn get_location(&self) -> Location {
        self.state.lock().location.clone()
    }

    pub(crate) fn get_pin(&self) -> Option<Arc<PinnedReader>> {
        self.state.lock().pin.upgrade()
    }

    /// Returns the location of the entry `name` of this directory.
    pub(crate) fn locate_child(&self, name: &[u8]) -> Location {
        let path = format!("{}/{}", self.state.lock().location.path, escape_name(name));
        Location { entry: (self.get_file_id(), name.to_vec()), parent: self.number, path }
    }
}

/// A file or directory that is about to become a node.
pub(crate) enum Content {
    File(FileKind, File),
    Directory(Directory),
}

impl Content {
    pub(crate) fn get_file(&self) -> &File {
        match self {
            Self::File(_, file) => file,
            Self::Directory(directory) => directory.get_file(),
        }
    }

    pub(crate) fn get_key(&self) -> NodeKey {
        get_node_key(self.get_file())
    }
}

#[derive(Default)]
pub(crate) struct NodeTable {
    /// Each node with the kernel's lookup count.
    by_number: HashMap<INodeNo, (Arc<Node>, u64)>,
    by_key: HashMap<NodeKey, Arc<Node>>,
}

impl NodeTable {
    pub(crate) fn get_node(&self, number: INodeNo) -> Result<Arc<Node>> {
        Ok(self.by_number.get(&number).ok_or(Errno::ESTALE)?.0.clone())
    }

    pub(crate) fn find_node(&self, key: &NodeKey) -> Option<Arc<Node>> {
        self.by_key.get(key).cloned()
    }

    /// Returns the number that the node of `key` has or would get. Barring collisions, it is the
    /// same on every mount.
    pub(crate) fn compute_number(&self, key: &NodeKey) -> INodeNo {
        if let Some(node) = self.by_key.get(key) {
            return node.number;
        }
        if self.by_number.is_empty() {
            return INodeNo::ROOT;
        }
        let mut hasher = DefaultHasher::new();
        key.hash(&mut hasher);
        // Some programs keep inode numbers in signed integers.
        let mut numbers = ((hasher.finish() >> 2) + 2..).map(INodeNo);
        numbers.find(|number| !self.by_number.contains_key(number)).expect("a number is free")
    }

    /// Counts one lookup of the node of `content`, which it creates if needed. The first node is the
    /// root.
    pub(crate) fn register_lookup(&mut self, content: Content, location: Location) -> Arc<Node> {
        let key = content.get_key();
        let number = self.compute_number(&key);
        if let Some((node, lookup_count)) = self.by_number.get_mut(&number) {
            *lookup_count += 1;
            if number != INodeNo::ROOT {
                let mut state = node.state.lock();
                (state.location, state.is_unlinked) = (location, false);
            }
            return node.clone();
        }
        let (kind, file, directory) = match content {
            Content::File(kind, file) => (kind, file, None),
            Content::Directory(directory) => {
                (FileKind::Directory, directory.get_file().clone(), Some(directory))
            }
        };
        let state = Mutex::new(NodeState {
            location,
            attributes: Attributes::default(),
            version: None,
            cached_lookup: None,
            listed_page: None,
            is_unlinked: false,
            open_count: 0,
            pin: Weak::new(),
        });
        let open_lock = Default::default();
        let node = Arc::new(Node { number, kind, file, directory, state, open_lock });
        self.by_number.insert(number, (node.clone(), 1));
        self.by_key.insert(key, node.clone());
        node
    }

    /// Makes later lookups of the file of `node` create another node.
    pub(crate) fn detach_node(&mut self, node: &Node) {
        let key = get_node_key(&node.file);
        if self.by_key.get(&key).is_some_and(|current| current.number == node.number) {
            self.by_key.remove(&key);
        }
    }

    pub(crate) fn forget_lookups(&mut self, number: INodeNo, count: u64) {
        let Some((node, lookup_count)) = self.by_number.get_mut(&number) else { return };
        *lookup_count = lookup_count.saturating_sub(count);
        if *lookup_count == 0 && number != INodeNo::ROOT {
            let node = node.clone();
            self.by_number.remove(&number);
            self.detach_node(&node);
        }
    }
}
