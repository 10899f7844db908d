//! A handle to one directory, and the operations that only read it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use truckee_client::{Capability, Client, Expiry, File, FileId, GridClock, Version};
use truckee_format::Entropy;

use crate::entry::{KeySpace, Sealer, StoredEntry};
use crate::page::Record;
use crate::reservation::CreationSeries;
use crate::store::PageStore;
use crate::tree::{Tree, TreeResult};
use crate::{Directories, Entry, Error, FileKind, Result, validate_name};

/// The most entries that one call of [`Directory::list_entries`] returns.
pub const MAX_LIST_ENTRIES: usize = 2048;

/// The entry under which this process last saw a directory. It may be out of date.
#[derive(Clone)]
pub(crate) struct Location {
    pub(crate) parent: Arc<SharedDirectory>,
    pub(crate) name: Vec<u8>,
    is_owner: bool,
}

/// What all handles to one directory below one root have in common.
pub(crate) struct SharedDirectory {
    pub(crate) store: Arc<PageStore>,
    sealer: Option<Sealer>,
    pub(crate) location: Mutex<Option<Location>>,
    /// The time of the last purge that this process scheduled, in milliseconds since 1970.
    pub(crate) scheduled_purge_ms: AtomicU64,
    /// The same for the reclamation of unfinished creations.
    pub(crate) scheduled_reclamation_ms: AtomicU64,
    pub(crate) creation_series: CreationSeries,
    pub(crate) schedule_file: OnceCell<Arc<Self>>,
}

impl SharedDirectory {
    pub(crate) fn new(file: File, client: &Client, clock: Arc<GridClock>) -> Arc<Self> {
        let write_key = file.get_capability().get_write_key();
        let sealer = write_key.map(|key| Sealer::new(key, client.get_entropy().clone()));
        let (location, scheduled_purge_ms, scheduled_reclamation_ms, schedule_file) =
            Default::default();
        let store = PageStore::new(file, client, clock);
        Arc::new(Self {
            store,
            sealer,
            location,
            scheduled_purge_ms,
            scheduled_reclamation_ms,
            creation_series: CreationSeries::default(),
            schedule_file,
        })
    }

    pub(crate) fn get_file_id(&self) -> FileId {
        self.store.file.get_capability().get_file_id()
    }

    fn is_located_below(self: &Arc<Self>, ancestor: &Arc<Self>) -> bool {
        let get_parent = |shared: &Arc<Self>| Some(shared.location.lock().as_ref()?.parent.clone());
        std::iter::successors(Some(self.clone()), get_parent)
            .take(crate::ancestry::MAX_PATH_DEPTH)
            .any(|shared| Arc::ptr_eq(&shared, ancestor))
    }
}

impl Drop for SharedDirectory {
    /// Releases the ancestors in a loop, because recursion overflows the stack in a deep tree.
    fn drop(&mut self) {
        let mut location = self.location.get_mut().take();
        while let Some(mut parent) = location.and_then(|location| Arc::into_inner(location.parent))
        {
            location = parent.location.get_mut().take();
        }
    }
}

/// An open directory. Clones are cheap, and the handle stays valid when the directory is renamed.
#[derive(Clone)]
pub struct Directory {
    pub(crate) directories: Directories,
    pub(crate) shared: Arc<SharedDirectory>,
    /// The directory whose capability led to this one.
    pub(crate) root: Arc<SharedDirectory>,
    pub(crate) uses_cache_leases: bool,
    pub(crate) expiry: Option<Expiry>,
    /// Whether its changes apply during the directory's purge too.
    pub(crate) ignores_freeze: bool,
    pub(crate) required_path: Option<Arc<[Vec<u8>]>>,
}

impl Directory {
    /// Returns the directory's file, for its status and attributes. Do not write its bytes.
    pub fn get_file(&self) -> &File {
        &self.shared.store.file
    }

    /// Returns a handle whose lookups and listings of this directory use its cache lease, as those of
    /// [`File::to_cached`] do. They still ask the servers for the outcome of each intent. Make changes
    /// through an ordinary handle.
    pub fn to_cached(&self) -> Self {
        Self { uses_cache_leases: true, ..self.clone() }
    }

    /// Returns a handle whose insertions, removals and incoming renames have `expiry`, as in
    /// [`truckee_client::Edit::set_expiry`].
    pub fn to_expiring(&self, expiry: Option<Expiry>) -> Self {
        Self { expiry, ..self.clone() }
    }

    /// Returns a handle whose insertions, removals and incoming renames first pass [`Self::check_path`] for `names`.
    pub fn to_path_bound(&self, names: &[Vec<u8>]) -> Self {
        Self { required_path: Some(names.into()), ..self.clone() }
    }

    /// Fails if the handle is from [`Self::to_path_bound`], and the directory has left that path.
    pub async fn check_required_path(&self) -> Result<()> {
        match self.required_path.as_ref().filter(|names| !names.is_empty()) {
            Some(names) => Box::pin(self.check_path(names)).await,
            None => Ok(()),
        }
    }

    /// Returns the entry `name` of the version that this process last read, if its pages are cached
    /// and no transaction involves it. It may be stale.
    pub fn find_last_seen_entry(&self, name: &[u8]) -> Option<Entry> {
        let stored = self.shared.store.read_cached_tree(|tree| tree.get_entry(name))?.1?;
        Entry::new(name, stored, self.shared.sealer.clone()).ok()
    }

    /// Returns the capability with which the directory was opened.
    pub fn get_capability(&self) -> &Capability {
        self.get_file().get_capability()
    }

    /// Returns the directory's identifier.
    pub fn get_file_id(&self) -> FileId {
        self.shared.get_file_id()
    }

    /// Returns the directory layer that opened this handle.
    pub fn get_directories(&self) -> &Directories {
        &self.directories
    }

    /// Returns the directory whose capability led to this one.
    pub fn get_root(&self) -> Self {
        self.with_shared(self.root.clone())
    }

    pub(crate) fn is_root(&self) -> bool {
        Arc::ptr_eq(&self.shared, &self.root)
    }

    /// Returns whether the handle has a write capability.
    pub fn is_writable(&self) -> bool {
        self.shared.sealer.is_some()
    }

    /// Returns the newest version of the directory that this client has seen, with no round trip.
    pub fn get_newest_version(&self) -> Version {
        self.get_file().get_newest_view().map_or(Version(0), |view| view.get_status().version)
    }

    pub(crate) fn with_shared(&self, shared: Arc<SharedDirectory>) -> Self {
        Self {
            directories: self.directories.clone(),
            shared,
            root: self.root.clone(),
            uses_cache_leases: false,
            expiry: None,
            ignores_freeze: false,
            required_path: None,
        }
    }

    pub(crate) fn get_entropy(&self) -> &Entropy {
        self.directories.get_client().get_entropy()
    }

    pub(crate) fn get_sealer(&self) -> Result<&Sealer> {
        let error = truckee_client::Error::PermissionDenied { required: "write" };
        self.shared.sealer.as_ref().ok_or(error.into())
    }

    /// Returns the entry with `name`. It takes one round trip if the directory has not changed.
    pub async fn find_entry(&self, name: &[u8]) -> Result<Option<Entry>> {
        validate_name(name)?;
        let stored = self.read_tree(|tree| tree.get_entry(name)).await?;
        stored.map(|stored| self.build_found_entry(name, stored)).transpose()
    }

    /// Like [`Directory::find_entry`], but first decides any transaction that involves `name`.
    pub async fn find_settled_entry(&self, name: &[u8]) -> Result<Option<Entry>> {
        validate_name(name)?;
        let stored = self.read_settled_tree(None, |tree| tree.get_entry(name)).await?;
        stored.map(|stored| self.build_found_entry(name, stored)).transpose()
    }

    pub(crate) fn build_found_entry(&self, name: &[u8], stored: StoredEntry) -> Result<Entry> {
        Entry::new(name, stored, self.shared.sealer.clone())
            .inspect(|entry| self.record_location(entry))
    }

    /// Like [`Directory::find_entry`], but a missing entry is [`Error::NotFound`].
    pub async fn get_entry(&self, name: &[u8]) -> Result<Entry> {
        self.find_entry(name).await?.ok_or_else(|| Error::NotFound(name.to_vec()))
    }

    /// Returns the first `limit` entries whose names follow `after` in byte order, from one version.
    ///
    /// Pass an empty `after` to start. `limit` is cut to [`MAX_LIST_ENTRIES`], and a result shorter
    /// than that ends the listing.
    pub async fn list_entries(&self, after: &[u8], limit: usize) -> Result<Vec<Entry>> {
        let (after, limit) = (KeySpace::Name.build_key(after), limit.min(MAX_LIST_ENTRIES));
        self.read_tree(|tree| {
            let records = tree.scan_values(&after, limit)?;
            records.iter().map(|record| self.decode_listed_entry(tree, record)).collect()
        })
        .await
    }

    /// Returns whether a transaction involves a name in the range of [`Directory::list_entries`]. If
    /// not, that listing cannot change without a new version of the directory.
    pub async fn has_intents(&self, after: &[u8], limit: usize) -> Result<bool> {
        let (after, limit) = (KeySpace::Name.build_key(after), limit.min(MAX_LIST_ENTRIES));
        let records = self.read_tree(|tree| tree.scan_records(&after, limit)).await?;
        Ok(records.iter().any(|record| record.is_intent))
    }

    pub(crate) fn decode_listed_entry(&self, tree: &Tree, record: &Record) -> TreeResult<Entry> {
        let name = &record.key[1..];
        Ok(Entry::new(name, tree.decode_entry(name, &record.value)?, self.shared.sealer.clone())?)
    }

    /// Streams all entries in byte order. One that exists throughout appears exactly once.
    pub fn stream_entries(&self) -> BoxStream<'static, Result<Entry>> {
        let fetch_page = |(directory, after): (Self, Option<Vec<u8>>)| async move {
            let Some(after) = after else { return Ok::<_, Error>(None) };
            let entries = directory.list_entries(&after, MAX_LIST_ENTRIES).await?;
            let next = entries.get(MAX_LIST_ENTRIES - 1).map(|entry| entry.name.clone());
            Ok(Some((stream::iter(entries).map(Ok), (directory, next))))
        };
        stream::try_unfold((self.clone(), Some(Vec::new())), fetch_page).try_flatten().boxed()
    }

    /// Opens the file of `entry`.
    pub async fn open_file(&self, entry: &Entry) -> Result<File> {
        Ok(self.directories.get_client().open_file(&entry.get_capability()?).await?)
    }

    /// Opens the subdirectory of `entry`, which came from this directory.
    pub async fn open_directory(&self, entry: &Entry) -> Result<Self> {
        if entry.kind != FileKind::Directory {
            return Err(Error::NotDirectory);
        }
        let capability = entry.get_capability()?;
        let child = self.directories.open_below_root(&capability, Some(&self.root)).await?;
        self.record_location(entry);
        Ok(child)
    }

    /// Remembers that `entry` is in this directory, if it is an open subdirectory.
    pub(crate) fn record_location(&self, entry: &Entry) {
        let root_id = self.root.get_file_id();
        if entry.kind == FileKind::Directory
            && let Some(child) =
                self.directories.find_cached_directory(root_id, entry.file_id, entry.is_writable())
            && !self.shared.is_located_below(&child)
        {
            let mut location = child.location.lock();
            if entry.is_owner || location.as_ref().is_none_or(|location| !location.is_owner) {
                let (parent, name) = (self.shared.clone(), entry.name.clone());
                *location = Some(Location { parent, name, is_owner: entry.is_owner });
            }
        }
    }
}
