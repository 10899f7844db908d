//! The inodes in `.snapshots/NAME/`, and those of a mount of one snapshot.

use std::num::NonZeroUsize;
use std::sync::Arc;

use bytes::Bytes;
use fuser::Errno;
use lru::LruCache;
use parking_lot::Mutex;
use truckee_client::{Capability, Error as ClientError, File, FileId, Snapshot};
use truckee_directory::{
    Attributes, Directories, Directory, Entry, Error as DirectoryError, FileKind, MAX_LIST_ENTRIES,
};

use super::ancestors::{Ancestor, was_reachable};
use super::node::NamePage;
use crate::errno::Result;
use crate::inode::attributes::InodeAttributes;

/// The snapshots whose placements, roots and pages stay cached while no inode uses them.
const MAX_CACHED_SNAPSHOTS: NonZeroUsize = NonZeroUsize::new(8).expect("the count is not 0");

/// The directory layers of the snapshots that were last looked up.
pub(crate) struct SnapshotCache(Mutex<LruCache<Snapshot, Directories>>);

impl Default for SnapshotCache {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_CACHED_SNAPSHOTS)))
    }
}

/// The `.snapshots` of `directory`. It follows that directory, whatever its path was in a snapshot.
pub(crate) struct SnapshotList {
    pub(crate) directory: Directory,
    /// The path to `directory`. It is `None` if the mount has no other users.
    pub(crate) ancestors: Option<Vec<Ancestor>>,
    pub(crate) cache: Arc<SnapshotCache>,
}

impl SnapshotList {
    /// Returns the grid's snapshots, oldest first. The replies of a freshness round deliver the catalog.
    async fn fetch_snapshots(&self) -> Result<Vec<Snapshot>> {
        self.directory.get_file().get_status().await?;
        let pool = self.directory.get_directories().get_client().get_pool();
        Ok(pool.get_catalog_cell().get_catalog().snapshots.clone())
    }

    async fn find_directory(&self, snapshot: &Snapshot) -> Result<Option<Directory>> {
        let build_layer =
            || self.directory.get_directories().to_snapshot_directories(snapshot.clone());
        let directories = self.cache.0.lock().get_or_insert(snapshot.clone(), build_layer).clone();
        match directories.open_root(self.directory.get_capability()).await {
            Err(DirectoryError::Client(ClientError::NotInSnapshot { .. })) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    pub(super) async fn find_child(&self, name: &[u8]) -> Result<SnapshotNode> {
        let snapshots = self.fetch_snapshots().await?;
        let snapshot =
            snapshots.iter().find(|it| it.name.as_bytes() == name).ok_or(Errno::ENOENT)?;
        let directory = self.find_directory(snapshot).await?.ok_or(Errno::ENOENT)?;
        let mut node = SnapshotNode::from_root(directory);
        node.enforces_current_mode = true;
        if let Some(ancestors) = &self.ancestors {
            let directory_id = self.directory.get_file_id();
            node.is_private = !was_reachable(&node.directories, directory_id, ancestors).await?;
            node.live_directories = Some(self.directory.get_directories().clone());
        }
        Ok(node)
    }

    /// Lists the snapshots that were created after the directory.
    pub(super) async fn list_names(&self) -> Result<NamePage> {
        let snapshots = self.fetch_snapshots().await?;
        let (mut start, mut end) = (0, snapshots.len());
        while start < end {
            let middle = start.midpoint(end);
            match self.find_directory(&snapshots[middle]).await? {
                Some(_) => end = middle,
                None => start = middle + 1,
            }
        }
        let names = snapshots.into_iter().skip(start).map(|snapshot| snapshot.name.into_bytes());
        Ok(NamePage::from_kind(FileKind::Directory, names, true))
    }
}

enum Target {
    Directory(Directory),
    File(FileKind),
    /// A link to the directory this many levels above its own, which appears as a symbolic link.
    Ancestor(usize),
}

/// A file, a directory or a symbolic link as a snapshot shows it.
pub(crate) struct SnapshotNode {
    pub(crate) file: File,
    pub(super) directories: Directories,
    target: Target,
    /// The directories from the top one to this node.
    path_ids: Vec<FileId>,
    enforces_current_mode: bool,
    /// Whether only its owner has access.
    is_private: bool,
    /// It is set if the file that now has the name of `entry` restricts the mode too.
    live_directories: Option<Directories>,
    /// Its parent and its name, unless it is the top directory.
    entry: Option<(Capability, Vec<u8>)>,
}

impl SnapshotNode {
    pub(crate) fn from_root(directory: Directory) -> Self {
        Self {
            file: directory.get_file().clone(),
            directories: directory.get_directories().clone(),
            path_ids: vec![directory.get_file_id()],
            target: Target::Directory(directory),
            enforces_current_mode: false,
            is_private: false,
            live_directories: None,
            entry: None,
        }
    }

    pub(super) fn get_kind(&self) -> FileKind {
        match self.target {
            Target::Directory(_) => FileKind::Directory,
            Target::File(kind) => kind,
            Target::Ancestor(_) => FileKind::Symlink,
        }
    }

    fn get_directory(&self) -> Result<&Directory> {
        let Target::Directory(directory) = &self.target else { return Err(Errno::ENOTDIR.into()) };
        Ok(directory)
    }

    /// Returns whether this is a scratch directory, whose listing omits its scratch files.
    pub(crate) async fn has_partial_listing(&self) -> Result<bool> {
        let Target::Directory(directory) = &self.target else { return Ok(false) };
        Ok(directory.is_scratch().await?)
    }

    fn find_ancestor_distance(&self, entry: &Entry) -> Option<usize> {
        self.path_ids.iter().rev().position(|file_id| *file_id == entry.file_id)
    }

    pub(super) async fn find_child(&self, name: &[u8]) -> Result<Self> {
        let parent = self.get_directory()?;
        let entry = parent.get_entry(name).await?;
        let (file, mut path_ids) = (parent.open_file(&entry).await?, Vec::new());
        let target = match (self.find_ancestor_distance(&entry), entry.kind) {
            (Some(distance), _) => Target::Ancestor(distance),
            (None, FileKind::Directory) => {
                path_ids = [&self.path_ids[..], &[entry.file_id]].concat();
                Target::Directory(parent.open_directory(&entry).await?)
            }
            (None, kind) => Target::File(kind),
        };
        Ok(Self {
            file,
            directories: self.directories.clone(),
            target,
            path_ids,
            is_private: false,
            live_directories: self.live_directories.clone(),
            entry: Some((parent.get_capability().clone(), entry.name)),
            ..*self
        })
    }

    pub(super) async fn list_names(&self, after: &[u8]) -> Result<NamePage> {
        let (directory, mut after) = (self.get_directory()?, after.to_vec());
        let describe_entry = |entry: Entry| {
            (
                self.find_ancestor_distance(&entry).map_or(entry.kind, |_| FileKind::Symlink),
                entry.name,
            )
        };
        loop {
            let entries = directory.list_entries(&after, MAX_LIST_ENTRIES).await?;
            let is_last = entries.len() < MAX_LIST_ENTRIES;
            after = entries.last().map_or(after, |entry| entry.name.clone());
            let entries = directory.omit_scratch_files(entries).await?;
            if is_last || !entries.is_empty() {
                let names = entries.into_iter().map(describe_entry).collect();
                return Ok(NamePage { names, is_last });
            }
        }
    }

    /// Returns the attributes of another file that has taken its name, as after a save by rename.
    async fn fetch_successor_attributes(&self) -> Result<Option<Attributes>> {
        let (Some(directories), Some((parent, name))) = (&self.live_directories, &self.entry)
        else {
            return Ok(None);
        };
        let fetch_attributes = async {
            let parent = directories.open_root(parent).await?.to_cached();
            let entry = parent.get_entry(name).await?;
            if entry.file_id == self.file.get_capability().get_file_id()
                || entry.kind != self.get_kind()
            {
                return Ok::<_, DirectoryError>(None);
            }
            let status = parent.open_file(&entry).await?.to_cached().get_status().await?;
            Ok(Some(Attributes::from_metadata(&status.metadata)))
        };
        match Box::pin(fetch_attributes).await {
            Err(DirectoryError::NotFound(_) | DirectoryError::Removed) => Ok(None),
            Err(error) if error.is_deleted() => Ok(None),
            result => Ok(result?),
        }
    }

    /// Returns the metadata of the file's latest version, which may be its deletion.
    async fn fetch_current_metadata(&self) -> Result<Option<Vec<u8>>> {
        let live_client = self.directories.get_client().get_live_client();
        let Some(client) = live_client.filter(|_| self.enforces_current_mode) else {
            return Ok(None);
        };
        let file = client.open_file(self.file.get_capability()).await?;
        match file.get_status().await {
            Err(ClientError::Deleted) => Ok(file.get_final_metadata().await?),
            status => Ok(Some(status?.metadata)),
        }
    }

    /// In `.snapshots`, the owner is the current one, and the mode grants only what it still grants.
    pub(super) async fn fetch_attributes(&self) -> Result<InodeAttributes> {
        let mut result = InodeAttributes::from(&self.file.get_status().await?);
        if let Some(target) = self.find_virtual_target() {
            (result.size, result.attributes.mode) = (target.len() as u64, 0o777);
        } else if let Some(metadata) = self.fetch_current_metadata().await? {
            let Attributes { mode, user_id, group_id, .. } = Attributes::from_metadata(&metadata);
            let mode = mode & result.attributes.mode;
            result.attributes = Attributes { mode, user_id, group_id, ..result.attributes };
        }
        let attributes = &mut result.attributes;
        if let Some(successor) = self.fetch_successor_attributes().await? {
            let other_bits = successor.mode & 0o007;
            let group_bits = match successor.group_id == attributes.group_id {
                true => successor.mode & 0o070,
                false => other_bits << 3,
            };
            attributes.mode &= 0o7700 | group_bits | other_bits;
        }
        if self.is_private {
            attributes.mode &= 0o7700;
        }
        Ok(result)
    }

    /// Returns the target of a link that would close a cycle.
    pub(crate) fn find_virtual_target(&self) -> Option<Bytes> {
        let Target::Ancestor(distance) = self.target else { return None };
        Some(if distance == 0 { ".".into() } else { vec![".."; distance].join("/").into() })
    }
}
