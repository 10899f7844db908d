//! The state of one mount.

mod bases;
pub(crate) mod listing;
mod read_lease_hint;
pub(crate) mod recent_paths;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use fuser::{Errno, FileHandle, INodeNo};
use futures::future::join_all;
use lru::LruCache;
use parking_lot::Mutex;
use truckee_directory::{Directories, Directory, escape_name};

use crate::conflict::MAX_PENDING_SAVE_COUNT;
use crate::errno::Result;
use crate::inode::{EntryKey, Location, Node, NodeKey, NodeTable};
use crate::kernel::{Kernel, ProcessId};
use crate::open_file::OpenFile;
use crate::session::write_back::WriteBack;
use crate::versions::node::VersionNode;
use crate::versions::reader::VersionReader;
use crate::versions::snapshots::{SnapshotCache, SnapshotNode};
use crate::versions::table::{VersionNodeTable, is_version_number};
use crate::volume::listing::Listing;
use crate::volume::read_lease_hint::ReadLeaseHint;
use crate::volume::recent_paths::{MAX_THREAD_COUNT, RecentPaths, RefusedOpen};

/// Settings of a mount.
#[derive(Clone, Debug)]
pub struct MountOptions {
    /// Where changes that cannot be committed are kept. It is created when first needed.
    pub recovery_directory: PathBuf,
    /// Whether each open file stays at one version.
    pub pins_open_files: bool,
    /// Whether to refuse all changes. A directory without a write capability always does.
    pub is_read_only: bool,
    /// Whether other users get access, subject to the files' modes.
    pub allows_other_users: bool,
    /// Whether directories lack `.versions`, so that programs can create an entry of that name.
    pub hides_versions: bool,
}

/// The open descriptors of one type.
pub(crate) struct HandleTable<T> {
    handles: Mutex<BTreeMap<FileHandle, Arc<T>>>,
    next_number: AtomicU64,
}

impl<T> HandleTable<T> {
    fn new() -> Self {
        Self { handles: Mutex::default(), next_number: AtomicU64::new(1) }
    }

    pub(crate) fn allocate_handle(&self) -> FileHandle {
        FileHandle(self.next_number.fetch_add(1, Ordering::Relaxed))
    }

    pub(crate) fn assign_handle(&self, handle: FileHandle, value: Arc<T>) {
        self.handles.lock().insert(handle, value);
    }

    pub(crate) fn insert_handle(&self, value: T) -> FileHandle {
        let handle = self.allocate_handle();
        self.assign_handle(handle, Arc::new(value));
        handle
    }

    pub(crate) fn get_handle(&self, handle: FileHandle) -> Result<Arc<T>> {
        Ok(self.handles.lock().get(&handle).ok_or(Errno::EBADF)?.clone())
    }

    pub(crate) fn list_handles(&self) -> Vec<Arc<T>> {
        self.handles.lock().values().cloned().collect()
    }

    pub(crate) fn remove_handle(&self, handle: FileHandle) -> Option<Arc<T>> {
        self.handles.lock().remove(&handle)
    }
}

/// A mounted directory, with one method for each FUSE request. It runs on any tokio runtime, and
/// reaches the operating system only through its [`Kernel`] and its recovery directory.
pub struct Volume {
    pub(crate) options: MountOptions,
    pub(crate) directories: Directories,
    pub(crate) nodes: Mutex<NodeTable>,
    pub(crate) open_files: HandleTable<OpenFile>,
    pub(crate) version_nodes: Mutex<VersionNodeTable>,
    pub(crate) snapshot_cache: Arc<SnapshotCache>,
    /// Inode 1, if the mount shows a snapshot.
    snapshot_root: Option<Arc<VersionNode>>,
    /// `open_files` allocates their handles.
    pub(crate) version_readers: HandleTable<VersionReader>,
    pub(crate) listings: HandleTable<Listing>,
    /// The process and the source of each recent backup rename that has not succeeded. vim and Python's
    /// `shutil.move` then copy the file and `unlink` it, which would remove the other client's version.
    /// It also has the parent of each process whose `O_TRUNC` was refused.
    pub(crate) backup_renames: Mutex<LruCache<(ProcessId, EntryKey), ()>>,
    /// The entry of each recent `O_TRUNC` that was refused, with its process and with the parent of that.
    pub(crate) refused_rewrites: Mutex<LruCache<(ProcessId, EntryKey), ()>>,
    pub(crate) write_back: Arc<WriteBack>,
    pub(crate) recent_paths: Mutex<RecentPaths>,
    /// The regular file that each recent thread has last looked up, and under which name.
    pub(crate) file_lookups: Mutex<LruCache<u32, (INodeNo, Arc<Location>)>>,
    /// The `open` that each recent thread is repeating.
    pub(crate) refused_opens: Mutex<LruCache<u32, RefusedOpen>>,
    /// The recent threads whose next creation or rename may end a repeated walk.
    pub(crate) repeated_changes: Mutex<LruCache<u32, ()>>,
    /// Each directory below a moved one in which a process has created or renamed by a relative path,
    /// with the number of directories between the two.
    pub(crate) moved_depths: Mutex<LruCache<(ProcessId, INodeNo), usize>>,
    pub(crate) read_lease_hint: ReadLeaseHint,
    pub(crate) kernel: Arc<dyn Kernel>,
    /// The mounting user, who appears as the owner of files that have none.
    pub(crate) user_id: u32,
    pub(crate) group_id: u32,
}

impl Volume {
    /// Serves `root` as inode 1. `mount_point` appears only in messages and recovery files.
    pub fn new(
        root: Directory,
        mount_point: PathBuf,
        options: MountOptions,
        kernel: Arc<dyn Kernel>,
    ) -> Self {
        let (directories, mut nodes) = (root.get_directories().clone(), NodeTable::default());
        directories.get_client().restrict_cache_leases();
        let location = Location {
            directory: None,
            directory_version: root.get_newest_version(),
            entry: (root.get_file_id(), Vec::new()),
            parent: INodeNo::ROOT,
            path: escape_name(mount_point.as_os_str().as_encoded_bytes()),
        };
        let snapshot_root = (directories.get_client().get_snapshot())
            .map(|_| Arc::new(VersionNode::Snapshot(SnapshotNode::from_root(root.clone()))));
        nodes.register_lookup(NodeKey::from_root(&root), root.into(), &location.into(), false);
        let write_back = WriteBack::new(
            options.recovery_directory.clone(),
            directories.clone(),
            kernel.clone(),
            options.is_read_only,
        );
        Self {
            directories,
            nodes: Mutex::new(nodes),
            open_files: HandleTable::new(),
            read_lease_hint: ReadLeaseHint::default(),
            version_nodes: Mutex::default(),
            snapshot_cache: Arc::default(),
            snapshot_root,
            version_readers: HandleTable::new(),
            listings: HandleTable::new(),
            backup_renames: Mutex::new(LruCache::new(MAX_PENDING_SAVE_COUNT)),
            refused_rewrites: Mutex::new(LruCache::sparse(MAX_PENDING_SAVE_COUNT)),
            write_back: Arc::new(write_back),
            recent_paths: Mutex::new(RecentPaths::new()),
            file_lookups: Mutex::new(LruCache::new(MAX_THREAD_COUNT)),
            refused_opens: Mutex::new(LruCache::new(MAX_THREAD_COUNT)),
            repeated_changes: Mutex::new(LruCache::sparse(MAX_THREAD_COUNT)),
            moved_depths: Mutex::new(LruCache::sparse(MAX_THREAD_COUNT)),
            kernel,
            user_id: rustix::process::geteuid().as_raw(),
            group_id: rustix::process::getegid().as_raw(),
            options,
        }
    }

    /// Refuses further changes and commits the buffered ones. Returns the number of files whose
    /// changes went to the recovery directory instead.
    pub async fn shut_down(&self) -> usize {
        self.write_back.shut_down().await
    }

    /// Makes the kernel write back the dirty pages of shared mappings, and waits for those writes.
    pub(crate) async fn write_back_mappings(&self) {
        self.write_back.unmounting.cancel();
        let open_files = self.open_files.list_handles();
        let writers = open_files.iter().filter(|file| file.can_write);
        join_all(writers.map(|it| it.session.invalidate_inodes([it.node.number]))).await;
    }

    /// Returns whether the mount shows a snapshot, so that no name, attribute or byte ever changes.
    pub(crate) fn is_snapshot(&self) -> bool {
        self.snapshot_root.is_some()
    }

    pub(crate) fn find_version_node(&self, number: INodeNo) -> Option<Arc<VersionNode>> {
        if number == INodeNo::ROOT {
            return self.snapshot_root.clone();
        }
        is_version_number(number).then(|| self.version_nodes.lock().find_node(number))?
    }

    /// Returns the node of a stored entry. It fails with `EROFS` in `.versions`, and so does every change there.
    pub(crate) fn get_node(&self, number: INodeNo) -> Result<Arc<Node>> {
        if is_version_number(number) {
            return Err(Errno::EROFS.into());
        }
        self.nodes.lock().get_node(number)
    }

    /// Returns the bytes of file data that the grid can hold, and how many of them are free.
    pub async fn measure_capacity(&self) -> Result<(u64, u64)> {
        let (capacity, free) = self.directories.get_client().measure_capacity().await;
        if capacity == 0 {
            return Err(Errno::EIO.into());
        }
        let encoding = self.directories.get_options().encoding;
        let encoding = self.directories.get_client().resolve_encoding(encoding).unwrap_or(encoding);
        let stored_bytes = encoding.stored_segment_bytes() as u64;
        let to_file_bytes = |raw: u64| raw / stored_bytes * encoding.segment_bytes() as u64;
        Ok((to_file_bytes(capacity), to_file_bytes(free)))
    }
}
