//! A directory that `sync` writes to, with the records of what earlier syncs wrote there.

use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tempfile::{NamedTempFile, TempPath};
use tokio::task::spawn_blocking;
use truckee_directory::{Directories, Directory, Error, SourceFingerprint};

use super::content_digest::{ContentDigest, compute_content_digest};
use super::directory_records::{
    build_initial_record, compute_unknown_entry_digest, ensure_grid_record, find_grid_record,
    has_legacy_tag, write_grid_record,
};
use super::file::compute_local_fingerprint;
use super::grid_records::{compute_entry_digest, fetch_grid_history};
use super::local_records::LocalRecords;
use crate::copy::directory::{prepare_local_directory, restrict_grid_directory};
use crate::copy::local_names::check_new_name;
use crate::copy::mounts::lock_mounted_file;
use crate::copy::node::{
    Children, Description, GridOrigin, Node, NodeVersion, ignore_not_found, list_grid_directory,
};
use crate::directories::{check_live_directory, ensure_directory};
use crate::exit::{AppliedSteps, ChangedDestination};
use crate::output::escape_path;
use crate::target::Target;
use crate::transfer::sync_parent;

pub const TEMPORARY_PREFIX: &str = ".truckee-partial-";

/// Returns whether the entry `name`, which is `node`, is a local temporary file of a sync.
pub fn is_temporary_file(name: &OsStr, node: &Node) -> bool {
    matches!(node, Node::Local(..))
        && !node.is_directory()
        && name.as_bytes().starts_with(TEMPORARY_PREFIX.as_bytes())
}

/// What has happened to a file of the destination since a sync wrote it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum History {
    /// No sync wrote it.
    Unrecorded,
    /// Someone else has changed its contents or attributes.
    Modified,
    /// It is still a copy of this source.
    Unmodified(SourceFingerprint),
}

pub struct LocalDirectory {
    /// The canonical path.
    pub path: PathBuf,
    pub records: Mutex<LocalRecords>,
    /// The device and the inode number at `path` when it was opened.
    inode: (u64, u64),
}

pub enum Location {
    Local(LocalDirectory),
    Grid(Directory),
    /// A dry run has not created the directory.
    Missing,
}

pub struct DestinationDirectory {
    /// The path below the root of the destination.
    pub path: PathBuf,
    pub location: Location,
    pub is_local: bool,
    /// The names that lead to it from the capability of a destination on a grid.
    pub names: Vec<Vec<u8>>,
    /// The digest of its own entry on a grid, without a salt.
    pub entry_digest: u32,
    /// See [`super::directory_records`].
    pub salt: u32,
    /// The salt of the root. The user has named that, so its tags from before a move count too.
    root_salt: u32,
    steps: Arc<AppliedSteps>,
    /// Whether this sync creates the directory.
    is_new: bool,
    /// Its state before this sync, unless it is new.
    pub initial_state: Option<Description>,
    is_dry_run: bool,
}

impl LocalDirectory {
    pub fn new(path: PathBuf, records: LocalRecords) -> io::Result<Self> {
        let metadata = path.symlink_metadata()?;
        Ok(Self { path, records: records.into(), inode: (metadata.dev(), metadata.ino()) })
    }

    /// Fails if a symbolic link now redirects `path`. It precedes each change of the directory or its entries.
    pub fn check_path(&self) -> io::Result<()> {
        let metadata = self.path.symlink_metadata()?;
        // Some file systems renumber their inodes.
        let is_same_inode = metadata.is_dir() && (metadata.dev(), metadata.ino()) == self.inode;
        match is_same_inode || self.path.canonicalize()? == self.path {
            true => Ok(()),
            false => {
                Err(io::Error::other("a symbolic link has replaced a directory of the destination"))
            }
        }
    }

    /// Calls `create` with an unused path in this directory. A later sync removes it after a kill.
    pub fn create_temporary<T>(
        &self,
        create: impl FnMut(&Path) -> io::Result<T>,
    ) -> io::Result<(T, TempPath)> {
        self.check_path()?;
        let result = tempfile::Builder::new().prefix(TEMPORARY_PREFIX).make_in(&self.path, create);
        result.map(NamedTempFile::into_parts)
    }

    /// Returns the digest of the file `name`, which has `metadata`, or `None` if it is unreadable. It
    /// reads the file unless its record is current.
    pub async fn fetch_content_digest(
        &self,
        name: &OsStr,
        metadata: &Metadata,
    ) -> Option<ContentDigest> {
        if let Some(digest) = self.records.lock().find_content_digest(name, metadata) {
            return Some(digest);
        }
        let node = Node::Local(self.path.join(name), metadata.clone().into());
        let file = Box::pin(node.open_file(metadata.len())).await.ok()?;
        compute_content_digest(&file).await.ok()
    }

    /// Returns the history of the file `name`, which has `metadata`. A new or removed hard link changes
    /// the change time as a write does, so it then compares the contents, and renews the record.
    pub async fn fetch_history(&self, name: &OsStr, metadata: &Metadata) -> Result<History> {
        if let Some(history) = self.records.lock().find_history(name, metadata, None) {
            return Ok(history);
        }
        let contents = self.fetch_content_digest(name, metadata).await;
        let mut records = self.records.lock();
        let history = records.find_history(name, metadata, contents).unwrap_or(History::Modified);
        if let History::Unmodified(source) = history {
            records.record_file(name, metadata, (source, contents), false)?;
        }
        Ok(history)
    }

    /// Renames `temporary_path` to `name`, unless that is no longer `existing`. `copy` has the fingerprint
    /// of its source and the digest of its contents.
    pub async fn install_file(
        &self,
        temporary_path: TempPath,
        (name, existing): (&OsStr, Option<&Node>),
        copy: (SourceFingerprint, Option<ContentDigest>),
    ) -> Result<()> {
        let path = self.path.join(name);
        if existing.is_none() {
            check_new_name(&self.path, name)?;
        }
        if let Some(current) = ignore_not_found(path.symlink_metadata())? {
            // This sync changes the change time of a file when it replaces one of its hard links.
            let is_unchanged = matches!(existing, Some(Node::Local(_, listed))
                    if compute_local_fingerprint(listed) == compute_local_fingerprint(&current))
                || matches!(self.fetch_history(name, &current).await?, History::Unmodified(_));
            ensure!(is_unchanged, ChangedDestination { is_concurrent: true });
        }
        let _lock = lock_mounted_file(&path)?;
        let mut records = self.records.lock();
        records.record_file(name, &temporary_path.symlink_metadata()?, copy, true)?;
        temporary_path.persist(&path)?;
        let metadata = path.symlink_metadata()?;
        if records
            .find_history(name, &metadata, copy.1)
            .is_none_or(|it| it == History::Unmodified(copy.0))
        {
            records.record_file(name, &metadata, copy, false)?;
        }
        Ok(())
    }
}

/// Fails if `path` leads through a symbolic link that a sync has written, whose target any writer of that
/// sync's source could choose.
async fn check_no_copied_link(path: &Path) -> Result<()> {
    for link in std::path::absolute(path)?.components().as_path().ancestors() {
        let (Some(parent), Some(name), true) = (link.parent(), link.file_name(), link.is_symlink())
        else {
            continue;
        };
        let path = parent.canonicalize()?;
        let records = LocalRecords::open(&path, true)?;
        let directory = LocalDirectory::new(path, records)?;
        let history = directory.fetch_history(name, &link.symlink_metadata()?).await?;
        ensure!(
            !matches!(history, History::Unmodified(_)),
            "an earlier sync has copied the symbolic link '{}'; remove it, or name its target",
            escape_path(link)
        );
    }
    Ok(())
}

/// Returns the salt of a directory without a record. The parent of a link is not that of its directory.
fn inherit_salt(entry_digest: u32, parent_salt: u32) -> u32 {
    if entry_digest == compute_unknown_entry_digest() { 0 } else { parent_salt }
}

impl DestinationDirectory {
    /// Opens or creates the directory that `target` names. `source_mode` is as for [`Self::open_child`].
    pub async fn open_root(
        (target, directories): (&Target, &Directories),
        source_mode: Option<u16>,
        is_dry_run: bool,
        steps: Arc<AppliedSteps>,
    ) -> Result<Self> {
        let mut root = Self {
            path: PathBuf::new(),
            location: Location::Missing,
            is_local: target.to_local_path().is_some(),
            names: Vec::new(),
            entry_digest: compute_unknown_entry_digest(),
            salt: 0,
            root_salt: 0,
            steps,
            is_new: false,
            initial_state: None,
            is_dry_run,
        };
        if let Some(path) = target.to_local_path() {
            let describe_failure = || format!("cannot write to '{}'", escape_path(path));
            check_no_copied_link(path).await.with_context(describe_failure)?;
            let metadata = ignore_not_found(path.metadata()).with_context(describe_failure)?;
            root.is_new = metadata.is_none();
            ensure!(
                metadata.is_none_or(|it| it.is_dir()),
                "{}: not a directory",
                describe_failure()
            );
            if root.is_new && !is_dry_run {
                let parent = path.parent().filter(|_| source_mode.is_some());
                fs::create_dir_all(parent.unwrap_or(path)).with_context(describe_failure)?;
            }
            return root.open_local(path, source_mode);
        }
        let mut directory = target.open_names(directories, &[]).await?;
        root.names = target.list_names()?;
        let mut ancestors = Vec::new();
        for name in root.names.clone() {
            ancestors.push((directory.clone(), root.entry_digest));
            root.entry_digest = compute_entry_digest(Some(&directory), &name);
            directory = match directory.find_entry(&name).await? {
                Some(entry) => {
                    let child = directory.open_directory(&entry).await?;
                    if Node::from_entry(&directory, entry).is_link() {
                        root.entry_digest = compute_unknown_entry_digest();
                    }
                    child
                }
                None if is_dry_run => return Ok(Self { is_new: true, ..root }),
                None => {
                    root.is_new = true;
                    ensure_directory(&directory, &name, &root.steps).await?
                }
            };
        }
        check_live_directory(&directory).await?;
        let denial = truckee_client::Error::PermissionDenied { required: "write" };
        ensure!(directory.is_writable() || is_dry_run, Error::Client(denial));
        // Otherwise a move of one into another destination would leave the tags below it valid.
        for (ancestor, entry_digest) in ancestors {
            let entry = (entry_digest, inherit_salt(entry_digest, root.salt));
            root.salt = Box::pin(ensure_grid_record(&ancestor, entry, is_dry_run)).await?;
        }
        root.salt = inherit_salt(root.entry_digest, root.salt);
        let root = root.open_grid(directory, source_mode).await?;
        Ok(Self { root_salt: root.salt, ..root })
    }

    /// Opens the subdirectory `name`, or creates it if `existing` is `None`. With `source_mode`, it
    /// becomes writable, and unreadable for those whom that mode excludes.
    pub async fn open_child(
        &self,
        name: &OsStr,
        existing: Option<&Node>,
        source_mode: Option<u16>,
    ) -> Result<Self> {
        let (path, is_new) = (self.path.join(name), existing.is_none());
        let child = Self {
            path,
            location: Location::Missing,
            names: [&self.names[..], &[name.as_bytes().into()]].concat(),
            entry_digest: compute_entry_digest(self.get_grid_directory(), name.as_bytes()),
            steps: self.steps.clone(),
            is_new,
            initial_state: None,
            ..*self
        };
        match (&self.location, existing) {
            (Location::Local(parent), _) => {
                parent.check_path()?;
                let path = parent.path.join(name);
                ensure!(!path.is_symlink(), ChangedDestination { is_concurrent: true });
                if is_new {
                    check_new_name(&parent.path, name)?;
                }
                child.open_local(&path, source_mode)
            }
            (Location::Grid(parent), Some(Node::Grid(_, GridOrigin::Entry(entry)))) => {
                Box::pin(child.open_grid(parent.open_directory(entry).await?, source_mode)).await
            }
            (Location::Grid(parent), _) if !self.is_dry_run => {
                let directory =
                    Box::pin(ensure_directory(parent, name.as_bytes(), &self.steps)).await?;
                Box::pin(child.open_grid(directory, source_mode)).await
            }
            _ => Ok(child),
        }
    }

    fn open_local(mut self, path: &Path, source_mode: Option<u16>) -> Result<Self> {
        if !self.is_new {
            self.initial_state = Some(Description::from_local(path, path.metadata()?)?);
        }
        match source_mode {
            _ if self.is_dry_run && self.is_new => return Ok(self),
            Some(mode) if !self.is_dry_run => prepare_local_directory(path, mode, true)?,
            _ => {}
        }
        let path = fs::canonicalize(path)?;
        let mut records = LocalRecords::open(&path, self.is_dry_run)?;
        if let (Some(record), Some(mode)) = (records.find_directory_properties(), source_mode)
            && !self.is_dry_run
            && record.restrict_mode(mode) != record
        {
            records.record_directory_properties(record.restrict_mode(mode))?;
        }
        let location = Location::Local(LocalDirectory::new(path, records)?);
        Ok(Self { location, ..self })
    }

    async fn open_grid(self, directory: Directory, source_mode: Option<u16>) -> Result<Self> {
        let view = directory.get_file().fetch_latest_view().await?;
        let state = Description::from_view(directory.get_file().clone(), view).await?;
        let mut record = find_grid_record(&state);
        let is_root = self.path.as_os_str().is_empty();
        // Otherwise the source lacks the directory, and an unknown entry counts as a move.
        let is_written = source_mode.is_some() || is_root;
        if is_written && !has_legacy_tag(&state) {
            let initial_record =
                build_initial_record(&state, (self.entry_digest, self.salt), is_root, source_mode);
            if record != Some(initial_record) && !self.is_dry_run {
                Box::pin(write_grid_record(&directory, initial_record)).await?;
            }
            record = Some(initial_record);
        }
        if let Some(mode) =
            source_mode.filter(|it| *it != state.attributes.mode && !self.is_dry_run)
            && restrict_grid_directory(&directory, mode).await?
        {
            self.steps.record_step();
        }
        let salt = match record {
            Some(record) if is_written => record.salt,
            _ => self.salt ^ record.map_or(0, |it| it.entry_digest ^ self.entry_digest),
        };
        let (initial_state, directory) =
            ((!self.is_new).then_some(state), directory.to_path_bound(&self.names));
        Ok(Self { location: Location::Grid(directory), initial_state, salt, ..self })
    }

    /// Frees the descriptor of the records until [`Self::reopen_directory`].
    pub fn close_records(&self) {
        if let Location::Local(directory) = &self.location {
            *directory.records.lock() = LocalRecords::default();
        }
    }

    /// Loads the records again. It fails if the directory has left its path.
    pub async fn reopen_directory(&self) -> Result<()> {
        match &self.location {
            Location::Local(LocalDirectory { path, records, .. }) => {
                ensure!(path.canonicalize()? == *path, ChangedDestination { is_concurrent: true });
                *records.lock() = LocalRecords::open(path, self.is_dry_run)?;
            }
            Location::Grid(directory) => Box::pin(directory.check_path(&self.names)).await?,
            Location::Missing => {}
        }
        Ok(())
    }

    /// Like [`Self::find_child`], for a `name` under which an earlier lookup has found `previous`.
    pub async fn refresh_child(
        &self,
        name: &OsStr,
        previous: Option<&Node>,
    ) -> Result<Option<Node>> {
        if let (Location::Local(directory), None) = (&self.location, previous) {
            check_new_name(&directory.path, name)?;
        }
        self.find_child(name).await
    }

    pub fn get_grid_directory(&self) -> Option<&Directory> {
        match &self.location {
            Location::Grid(directory) => Some(directory),
            _ => None,
        }
    }

    pub fn to_node(&self) -> Result<Option<Node>> {
        Ok(match &self.location {
            Location::Local(LocalDirectory { path, .. }) => Some(Node::from_local_path(path)?),
            Location::Grid(directory) => Some(Node::from_directory(directory)),
            Location::Missing => None,
        })
    }

    pub async fn list_children(&self) -> Result<Children> {
        match &self.location {
            Location::Local(directory) => {
                directory.check_path()?;
                Node::from_local_path(&directory.path)?.list_children().await
            }
            Location::Grid(directory) => list_grid_directory(directory).await,
            Location::Missing => Ok(Children::new()),
        }
    }

    pub async fn find_child(&self, name: &OsStr) -> Result<Option<Node>> {
        Ok(match &self.location {
            Location::Local(directory) => {
                ignore_not_found(directory.check_path())?;
                let path = directory.path.join(name);
                ignore_not_found(path.symlink_metadata())?.map(|it| Node::Local(path, it.into()))
            }
            Location::Grid(directory) => {
                let entry = directory.find_entry(name.as_bytes()).await?;
                entry.map(|entry| Node::from_entry(directory, entry))
            }
            Location::Missing => None,
        })
    }

    /// Removes the temporary files of killed syncs from the disk and from `children`, except
    /// copies of `source_children`.
    pub fn remove_temporary_files(
        &self,
        children: &mut Children,
        source_children: &Children,
    ) -> Result<()> {
        let temporary_files = children.extract_if(.., |name, child| {
            is_temporary_file(name, child) && !source_children.contains_key(name)
        });
        for (_, child) in temporary_files {
            if let (Node::Local(path, _), false) = (child, self.is_dry_run) {
                ignore_not_found(fs::remove_file(path))?;
            }
        }
        Ok(())
    }

    /// Returns the value that binds a [`SyncTag`] to the entry `name`.
    pub fn compute_entry_digest(&self, name: &OsStr) -> u32 {
        compute_entry_digest(self.get_grid_directory(), name.as_bytes()) ^ self.salt
    }

    /// Returns the history of the file `name`, whose current state is `description`.
    pub async fn fetch_history(&self, name: &OsStr, description: &Description) -> Result<History> {
        let (file, status) = match (&description.version, &self.location) {
            (NodeVersion::Grid(file, view), _) => (file, view.get_status()),
            (NodeVersion::Local(metadata), Location::Local(directory)) => {
                return directory.fetch_history(name, metadata).await;
            }
            (NodeVersion::Local(_), _) => return Ok(History::Unrecorded),
        };
        // A killed sync may leave the empty file of its export probe, which has no tag.
        let is_probe = status.size == 0 && name.as_bytes().starts_with(TEMPORARY_PREFIX.as_bytes());
        let entry_digest = self.compute_entry_digest(name);
        Ok(match fetch_grid_history(file, status, entry_digest).await? {
            History::Modified if self.root_salt != 0 => {
                fetch_grid_history(file, status, entry_digest ^ self.root_salt).await?
            }
            History::Unrecorded if is_probe => History::Unmodified(SourceFingerprint::default()),
            history => history,
        })
    }

    /// Makes the entries of a local directory durable, and the entry of the root.
    pub async fn flush_directory(&self) -> Result<()> {
        let Location::Local(directory) = &self.location else { return Ok(()) };
        let (path, is_new_root) =
            (directory.path.clone(), self.is_new && self.path.as_os_str().is_empty());
        let flush = move || {
            sync_parent(&path.join("entry"))?;
            // The command may have created any of the root's ancestors on its file system.
            let device = path.metadata()?.dev();
            let is_on_device = |path: &&Path| path.metadata().is_ok_and(|it| it.dev() == device);
            path.ancestors()
                .filter(|_| is_new_root)
                .take_while(is_on_device)
                .try_for_each(sync_parent)
        };
        Ok(spawn_blocking(flush).await??)
    }
}
