//! A file or directory on a local disk or a grid.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use tokio::task::spawn_blocking;
use truckee_client::{Capability, ExtendedAttributes, File, FileId, VersionView};
use truckee_directory::{Attributes, Directories, Directory, Entry, FileKind};
use truckee_mount::{PARTIAL_LISTING_ATTRIBUTE, has_inode_number};

use super::extended_attributes::read_local_attributes;
use super::local_status::LocalStatus;
use crate::exit::ignore_deleted;
use crate::output::escape_path;
use crate::target::Target;

/// The entries of a directory, in byte order. Adjacent names share the pages of a grid's directory.
pub type Children = BTreeMap<OsString, Node>;

/// A file or directory, as its directory's listing describes it.
#[derive(Clone)]
pub enum Node {
    Local(PathBuf, LocalStatus),
    Grid(Directories, GridOrigin),
}

/// Where a grid node's capability comes from.
#[derive(Clone)]
pub enum GridOrigin {
    Argument(Arc<Capability>, FileKind),
    Entry(Arc<Entry>),
}

/// Everything of one version of a node but its data.
pub struct Description {
    pub attributes: Attributes,
    pub extended_attributes: ExtendedAttributes,
    pub size: u64,
    pub version: NodeVersion,
}

/// Identifies the version that a [`Description`] is of.
pub enum NodeVersion {
    Local(Metadata),
    Grid(File, VersionView),
}

fn get_local_kind(metadata: &Metadata) -> FileKind {
    match metadata {
        _ if metadata.is_dir() => FileKind::Directory,
        _ if metadata.is_symlink() => FileKind::Symlink,
        _ => FileKind::File,
    }
}

/// Converts the error for a missing file to `None`.
pub fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// The entries of a directory, and the error of each name that it lists but cannot look up.
#[derive(Default)]
pub struct Listing {
    pub children: Children,
    pub failures: BTreeMap<OsString, anyhow::Error>,
}

impl Listing {
    /// Fails if any entry has.
    pub fn into_children(mut self) -> Result<Children> {
        match self.failures.pop_first() {
            Some((name, error)) => {
                Err(error.context(format!("cannot read '{}'", escape_path(name.as_ref()))))
            }
            None => Ok(self.children),
        }
    }

    /// Lists the entries of the local directory `path`, which had `status`, whose names match `filter`.
    fn read_local_directory(
        path: &Path,
        status: &LocalStatus,
        filter: impl Fn(&OsString) -> bool,
    ) -> Result<Self> {
        let directory =
            fs::File::options().read(true).custom_flags(nix::libc::O_DIRECTORY).open(path)?;
        status.check_opened_inode(path, &directory.metadata()?)?;
        // `read_dir` takes only a path. Without `/proc`, it can reach another directory than the checked one.
        let descriptor_path = PathBuf::from(format!("/proc/self/fd/{}", directory.as_raw_fd()));
        let mut listing = Self::default();
        for entry in
            fs::read_dir(if descriptor_path.is_symlink() { &descriptor_path } else { path })?
        {
            let (name, entry) = entry.map(|entry| (entry.file_name(), entry))?;
            match filter(&name).then(|| entry.metadata()) {
                Some(Ok(metadata)) => {
                    let child = Node::Local(path.join(&name), status.build_child_status(metadata));
                    listing.children.insert(name, child);
                }
                Some(Err(error)) => {
                    let error = anyhow::Error::new(error);
                    listing.failures.insert(name, error.context("it is listed, but has no status"));
                }
                None => {}
            }
        }
        Ok(listing)
    }
}

async fn list_local_directory(path: PathBuf, status: LocalStatus) -> Result<Listing> {
    let list_entries = move || {
        let Listing { mut children, failures } =
            Listing::read_local_directory(&path, &status, |_| true)?;
        if failures.is_empty() {
            return Ok(Listing { children, failures });
        }
        // Only a name that a second listing lacks was removed during the first.
        let mut listing =
            Listing::read_local_directory(&path, &status, |name| failures.contains_key(name))?;
        listing.children.append(&mut children);
        Ok(listing)
    };
    spawn_blocking(list_entries).await?
}

pub async fn list_grid_directory(directory: &Directory) -> Result<Children> {
    let build_child =
        |entry: Entry| (OsString::from_vec(entry.name.clone()), Node::from_entry(directory, entry));
    let entries = directory.stream_entries().try_collect().await?;
    Ok(directory.omit_scratch_files(entries).await?.into_iter().map(build_child).collect())
}

impl GridOrigin {
    pub fn get_capability(&self) -> Result<Capability> {
        match self {
            Self::Argument(capability, _) => Ok(Capability::clone(capability)),
            Self::Entry(entry) => Ok(entry.get_capability()?),
        }
    }

    pub async fn open_file(&self, directories: &Directories) -> Result<File> {
        Ok(directories.get_client().open_file(&self.get_capability()?).await?)
    }
}

impl Node {
    /// Opens a command's argument, and returns its name if it has one.
    pub async fn open_argument(
        target: &Target,
        directories: &Directories,
    ) -> Result<(Self, Option<Vec<u8>>)> {
        if let Some(path) = target.to_local_path() {
            let metadata =
                fs::metadata(path).with_context(|| format!("cannot read {}", escape_path(path)))?;
            let name = path.file_name().filter(|_| !path.as_os_str().as_bytes().ends_with(b"/."));
            let name = name.map(|name| name.as_bytes().into());
            return Ok((Self::Local(path.into(), metadata.into()), name));
        }
        let client = directories.get_client();
        let capability = target.resolve_capability(client).await?;
        let status = client.open_file(&capability).await?.get_status().await?;
        let kind = Attributes::from_metadata(&status.metadata).kind;
        let origin = GridOrigin::Argument(capability.into(), kind);
        Ok((Self::Grid(directories.clone(), origin), target.list_names()?.pop()))
    }

    pub fn from_local_path(path: &Path) -> io::Result<Self> {
        Ok(Self::Local(path.into(), path.metadata()?.into()))
    }

    pub fn from_directory(directory: &Directory) -> Self {
        let capability = directory.get_capability().clone().into();
        let origin = GridOrigin::Argument(capability, FileKind::Directory);
        Self::Grid(directory.get_directories().clone(), origin)
    }

    pub fn from_entry(parent: &Directory, entry: Entry) -> Self {
        Self::Grid(parent.get_directories().clone(), GridOrigin::Entry(entry.into()))
    }

    pub fn get_kind(&self) -> FileKind {
        match self {
            Self::Local(_, metadata) => get_local_kind(metadata),
            Self::Grid(_, GridOrigin::Argument(_, kind)) => *kind,
            Self::Grid(_, GridOrigin::Entry(entry)) => entry.kind,
        }
    }

    pub fn is_directory(&self) -> bool {
        self.get_kind() == FileKind::Directory
    }

    /// Returns whether this is a grid's entry that does not own its file.
    pub fn is_link(&self) -> bool {
        matches!(self, Self::Grid(_, GridOrigin::Entry(entry)) if entry.is_link())
    }

    /// Returns whether this is a link that gives no write capability to the writers of its directory.
    pub fn is_read_only_link(&self) -> bool {
        matches!(self, Self::Grid(_, GridOrigin::Entry(entry)) if !entry.has_write_secret())
    }

    /// Returns whether this is a directory, and not a link to one.
    pub fn is_owned_directory(&self) -> bool {
        self.is_directory() && !self.is_link()
    }

    pub fn get_file_id(&self) -> Option<FileId> {
        match self {
            Self::Local(..) => None,
            Self::Grid(_, GridOrigin::Argument(capability, _)) => Some(capability.get_file_id()),
            Self::Grid(_, GridOrigin::Entry(entry)) => Some(entry.file_id),
        }
    }

    /// Returns whether this node is in a snapshot, which no copy can change.
    pub fn is_in_snapshot(&self) -> bool {
        matches!(self, Self::Grid(layer, _) if layer.get_client().get_snapshot().is_some())
    }

    /// Returns whether both nodes are one live file on a grid. Either may be a path in a mount.
    pub fn is_same_file(&self, other: &Self) -> bool {
        match (self, other) {
            _ if self.is_in_snapshot() || other.is_in_snapshot() => false,
            (Self::Local(_, metadata), node) | (node, Self::Local(_, metadata)) => {
                node.get_file_id().is_some_and(|id| has_inode_number(id, metadata.ino()))
            }
            _ => self.get_file_id() == other.get_file_id(),
        }
    }

    /// Returns whether this is a scratch file or a scratch directory.
    pub async fn is_scratch(&self) -> Result<bool> {
        Ok(match ignore_deleted(Box::pin(self.fetch_description()).await)? {
            Some(Description { attributes, version: NodeVersion::Grid(file, _), .. }) => {
                attributes.is_scratch_directory || file.is_scratch()
            }
            _ => false,
        })
    }

    /// Returns whether this is a scratch directory in a snapshot, and `child` is scratch data. The
    /// snapshot then does not show whether `child` should exist.
    pub async fn omits_child(&self, child: &Self) -> Result<bool> {
        Ok(self.is_in_snapshot()
            && !child.is_link()
            && self.is_scratch().await?
            && child.is_scratch().await?)
    }

    /// Returns whether this directory is in a snapshot and may have the entry `name`, which
    /// [`Self::list_children`] omits if it is a scratch file. A mount does not show which names it omits.
    pub async fn may_have_snapshot_entry(&self, name: &[u8]) -> Result<bool> {
        if let Self::Local(path, _) = self {
            return match xattr::get_deref(path, PARTIAL_LISTING_ATTRIBUTE) {
                Err(error) if error.kind() == ErrorKind::Unsupported => Ok(false),
                result => Ok(result?.is_some()),
            };
        }
        let (Self::Grid(directories, origin), true) = (self, self.is_in_snapshot()) else {
            return Ok(false);
        };
        let directory = directories.open_root(&origin.get_capability()?).await?;
        Ok(directory.find_entry(name).await?.is_some())
    }

    pub async fn list_children(&self) -> Result<Children> {
        self.fetch_listing().await?.into_children()
    }

    /// Like [`Self::list_children`], for a caller that continues after an entry has failed.
    pub async fn fetch_listing(&self) -> Result<Listing> {
        match self {
            Self::Local(path, status) => list_local_directory(path.clone(), status.clone()).await,
            Self::Grid(directories, origin) => {
                let directory = directories.open_root(&origin.get_capability()?).await?;
                Ok(Listing {
                    children: list_grid_directory(&directory).await?,
                    ..Listing::default()
                })
            }
        }
    }

    /// Describes the latest version on a grid, or the listed one of a local file.
    pub async fn fetch_description(&self) -> Result<Description> {
        match self {
            Self::Local(path, metadata) => Description::from_local(path, Metadata::clone(metadata)),
            Self::Grid(directories, origin) => {
                Description::fetch_latest(origin.open_file(directories).await?).await
            }
        }
    }
}

impl Description {
    pub fn from_local(path: &Path, metadata: Metadata) -> Result<Self> {
        let attributes = Attributes {
            mode: metadata.mode() as u16 & 0o7777,
            user_id: Some(metadata.uid()),
            group_id: Some(metadata.gid()),
            access_time: metadata.accessed()?,
            modification_time: metadata.modified()?,
            ..Attributes::new(get_local_kind(&metadata))
        };
        let extended_attributes = match metadata.is_symlink() {
            true => ExtendedAttributes::new(),
            false => read_local_attributes(path)?,
        };
        let (size, version) = (metadata.len(), NodeVersion::Local(metadata));
        Ok(Self { attributes, extended_attributes, size, version })
    }

    pub async fn fetch_latest(file: File) -> Result<Self> {
        let view = file.fetch_latest_view().await?;
        Self::from_view(file, view).await
    }

    pub async fn from_view(file: File, view: VersionView) -> Result<Self> {
        Ok(Self {
            attributes: Attributes::from_metadata(&view.get_status().metadata),
            extended_attributes: view.read_extended_attributes().await?,
            size: view.get_status().size,
            version: NodeVersion::Grid(file, view),
        })
    }
}
