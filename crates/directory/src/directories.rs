//! The entry point: creates and opens directories, and keeps what their handles share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use parking_lot::Mutex;
use truckee_cache::HandleCache;
use truckee_client::{
    Capability, Client, Clock, Edit, Encoding, File, FileId, FileStatus, GridClock,
};

use crate::allocator::Allocator;
use crate::directory::SharedDirectory;
use crate::page::{PAGE_BYTES, Page};
use crate::tree::Pages;
use crate::{Attributes, BulkOperation, Directory, Error, FileKind, Result};

/// The directories without a handle whose pages stay cached.
const MAX_CLOSED_DIRECTORIES: usize = 256;

/// Settings of [`Directories`].
#[derive(Clone, Debug)]
pub struct DirectoryOptions {
    /// The encoding of new files. New directories use its share counts, with 4 KiB segments.
    pub encoding: Encoding,
    /// How long a file that this client removes or replaces stays in the trash.
    pub trash_retention: Duration,
    /// How long a rename, or a write through a mount, waits for another client's lease.
    pub busy_timeout: Duration,
}

impl Default for DirectoryOptions {
    fn default() -> Self {
        Self {
            encoding: Encoding::default(),
            trash_retention: Duration::from_secs(7 * 24 * 3600),
            busy_timeout: Duration::from_secs(5),
        }
    }
}

/// Handles share state only if they have the same root and authority.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct CacheKey {
    root_id: FileId,
    file_id: FileId,
    is_writable: bool,
}

#[derive(Default)]
struct HoldState {
    count: usize,
    /// Whether this process replaced the file, so that it may still write to it.
    is_replaced_locally: bool,
}

struct State {
    clock: Arc<GridClock>,
    client: Client,
    options: DirectoryOptions,
    allocator: Allocator,
    cache: Mutex<HandleCache<CacheKey, SharedDirectory>>,
    holds: Mutex<BTreeMap<FileId, HoldState>>,
}

/// A client's access to directories. Clones share page caches and batch their changes.
#[derive(Clone)]
pub struct Directories(Arc<State>, Option<BulkOperation>);

/// Keeps this process from purging a file, such as one that is unlinked but still open.
pub struct FileHold {
    directories: Directories,
    file_id: FileId,
}

impl FileHold {
    /// Returns whether these `Directories` have replaced the file while it had a hold.
    pub fn is_replaced_locally(&self) -> bool {
        self.directories.is_replaced_locally(&self.file_id)
    }

    /// Restores that state, which an earlier hold of the file has had.
    pub fn mark_replaced_locally(&self) {
        self.directories.set_replaced_locally(&self.file_id, true);
    }
}

impl Drop for FileHold {
    fn drop(&mut self) {
        let mut holds = self.directories.0.holds.lock();
        if let Some(hold) = holds.remove(&self.file_id).filter(|hold| hold.count > 1) {
            holds.insert(self.file_id, HoldState { count: hold.count - 1, ..hold });
        }
    }
}

impl Directories {
    /// Builds the directory layer on `client`.
    pub fn new(client: Client, options: DirectoryOptions) -> Self {
        Self::with_clock(client, options, Arc::new(SystemTime::now))
    }

    /// Like [`Directories::new`], with a simulated wall clock. A jump of `clock` only makes the client
    /// read the servers' clocks again.
    pub fn with_clock(client: Client, options: DirectoryOptions, clock: Clock) -> Self {
        let (allocator, holds) = Default::default();
        Self(
            Arc::new(State {
                clock: GridClock::new(client.get_pool().clone(), clock).into(),
                client,
                options,
                allocator,
                cache: Mutex::new(HandleCache::new(MAX_CLOSED_DIRECTORIES)),
                holds,
            }),
            None,
        )
    }

    /// Returns a handle for a command that changes many files. Its directories refuse to remove, replace
    /// or move an entry that fails [`Directory::check_unused`], and a displaced file refuses writes and locks.
    pub fn to_bulk(&self, operation: BulkOperation) -> Self {
        Self(self.0.clone(), Some(operation))
    }

    pub(crate) fn get_bulk_operation(&self) -> Option<BulkOperation> {
        self.1
    }

    /// Returns the client, which opens the capabilities of entries.
    pub fn get_client(&self) -> &Client {
        &self.0.client
    }

    /// Returns the settings.
    pub fn get_options(&self) -> &DirectoryOptions {
        &self.0.options
    }

    /// Places a file that has no version yet, like [`Client::allocate_file`]. A series of calls
    /// allocates one file ahead, which saves each a round trip.
    pub async fn allocate_file(&self) -> Result<File, truckee_client::Error> {
        self.allocate_with_encoding(self.0.options.encoding).await
    }

    pub(crate) async fn allocate_with_encoding(
        &self,
        encoding: Encoding,
    ) -> Result<File, truckee_client::Error> {
        self.0.allocator.allocate_file(&self.0.client, encoding).await
    }

    /// Creates an empty directory that has no parent.
    pub async fn create_root(&self, attributes: Attributes) -> Result<Directory> {
        let file = self.allocate_with_encoding(self.get_directory_encoding()).await?;
        self.format_directory(file, attributes, None).await
    }

    /// Like [`Self::create_root`], but returns the file with the edit that the caller must commit.
    pub async fn stage_root(&self, attributes: Attributes) -> Result<(File, Edit)> {
        let file = self.allocate_with_encoding(self.get_directory_encoding()).await?;
        let metadata = Attributes { kind: FileKind::Directory, ..attributes }.to_metadata();
        Ok((file, Edit::new().write(0, Page::default().encode()).set_metadata(metadata)))
    }

    /// Opens the directory that `capability` names. If the file is not a directory, operations on
    /// the handle fail with [`Error::NotDirectory`].
    pub async fn open_root(&self, capability: &Capability) -> Result<Directory> {
        self.open_below_root(capability, None).await
    }

    /// Protects `file_id` from purges by this process until the result is dropped.
    pub fn hold_file(&self, file_id: FileId) -> FileHold {
        self.0.holds.lock().entry(file_id).or_default().count += 1;
        FileHold { directories: self.clone(), file_id }
    }

    pub(crate) fn get_feature_level(&self) -> u32 {
        self.0.client.get_pool().get_roster().feature_level
    }

    pub(crate) fn get_clock(&self) -> &GridClock {
        &self.0.clock
    }

    pub(crate) fn is_held(&self, file_id: &FileId) -> bool {
        self.0.holds.lock().contains_key(file_id)
    }

    pub(crate) fn is_replaced_locally(&self, file_id: &FileId) -> bool {
        self.0.holds.lock().get(file_id).is_some_and(|hold| hold.is_replaced_locally)
    }

    pub(crate) fn set_replaced_locally(&self, file_id: &FileId, is_replaced: bool) {
        if let Some(hold) = self.0.holds.lock().get_mut(file_id) {
            hold.is_replaced_locally = is_replaced;
        }
    }

    /// Returns the text that names this client in the trash.
    pub(crate) fn describe_client(&self) -> Option<String> {
        let holder = self.0.client.describe_self().ok()?;
        Some(format!("{}@{}", holder.credential, holder.host))
    }

    pub(crate) fn get_directory_encoding(&self) -> Encoding {
        let encoding = self.0.options.encoding.with_segment_bytes(PAGE_BYTES as u64);
        encoding.expect("a page is a valid segment")
    }

    /// Commits an empty directory as version 1 of `file`.
    pub(crate) async fn format_directory(
        &self,
        file: File,
        attributes: Attributes,
        root: Option<&Arc<SharedDirectory>>,
    ) -> Result<Directory> {
        let (page, attributes) =
            (Page::default(), Attributes { kind: FileKind::Directory, ..attributes });
        let status = write_first_version(&file, attributes, page.encode()).await?;
        let directory = self.register_directory(file, root);
        directory.shared.store.cache_own_version(status.version, Pages::from([(0, page.into())]));
        Ok(directory)
    }

    pub(crate) async fn open_below_root(
        &self,
        capability: &Capability,
        root: Option<&Arc<SharedDirectory>>,
    ) -> Result<Directory> {
        if capability.get_read_key().is_none() {
            return Err(truckee_client::Error::PermissionDenied { required: "read" }.into());
        }
        Ok(self.register_directory(self.0.client.open_file(capability).await?, root))
    }

    pub(crate) fn find_cached_directory(
        &self,
        root_id: FileId,
        file_id: FileId,
        is_writable: bool,
    ) -> Option<Arc<SharedDirectory>> {
        self.0.cache.lock().get_value(&CacheKey { root_id, file_id, is_writable })
    }

    fn register_directory(&self, file: File, root: Option<&Arc<SharedDirectory>>) -> Directory {
        let capability = file.get_capability();
        let (file_id, is_writable) =
            (capability.get_file_id(), capability.get_write_key().is_some());
        let root_id = root.map_or(file_id, |root| root.get_file_id());
        let mut cache = self.0.cache.lock();
        let key = CacheKey { root_id, file_id, is_writable };
        // A read capability with the right identifier and a wrong key must not get the cached key.
        let shared = match cache.get_value(&key) {
            Some(shared) if shared.store.file.get_capability() == capability => shared,
            _ => cache.insert_value(
                key,
                SharedDirectory::new(file, &self.0.client, self.0.clock.clone()),
            ),
        };
        Directory {
            directories: self.clone(),
            root: root.unwrap_or(&shared).clone(),
            shared,
            uses_cache_leases: false,
            expiry: None,
            ignores_freeze: false,
            required_path: None,
        }
    }
}

/// Commits `attributes` and `data` to a file that has no version and no name.
pub(crate) async fn write_first_version(
    file: &File,
    attributes: Attributes,
    data: Bytes,
) -> Result<FileStatus> {
    let metadata = attributes.to_metadata();
    let result = file.commit(Edit::new().write(0, data).set_metadata(metadata.clone())).await;
    let receipt = result.map_err(|error| Error::from(error).into_definite())?;
    Ok(FileStatus {
        version: receipt.version,
        size: receipt.size,
        metadata,
        content_id: receipt.content_id,
    })
}
