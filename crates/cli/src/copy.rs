//! Copies trees between local directories and the grid.

use std::ffi::OsStr;
use std::fs::{self, Permissions};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::io::AsyncRead;
use tokio::sync::{Mutex, Semaphore};
use tokio_util::io::StreamReader;
use truckee_client::{Capability, Edit, File, FileId, StreamPosition};
use truckee_directory::{
    Attributes, Directories, Directory, Error, FileKind, Precondition, escape_name,
};

use crate::directories::ensure_directory;
use crate::target::Target;
use crate::transfer::{Destination, LatestVersion};

/// The files that are copied at once, in all directories together.
const MAX_CONCURRENT_FILES: usize = 64;
/// The subdirectories that are copied at once, besides one for each directory in progress.
const MAX_EXTRA_DIRECTORIES: usize = 32;
/// A file over [`MAX_SMALL_FILE_BYTES`] buffers tens of MiB, so fewer are copied at once.
const MAX_CONCURRENT_LARGE_FILES: usize = 2;
const MAX_SMALL_FILE_BYTES: u64 = 1 << 20;
const MAX_SYMLINK_BYTES: u64 = 4096;
/// Bounds the recursion, which a directory that another user wrote could make endless.
const MAX_DEPTH: usize = 256;

/// What is copied.
pub enum Node {
    Local(PathBuf, fs::Metadata),
    Grid(Capability, FileKind),
}

/// Where a copy goes.
pub enum Slot {
    Local(PathBuf),
    Entry(Directory, Vec<u8>),
    /// An existing directory, into which a directory is merged.
    Root(Directory),
}

impl Node {
    /// Opens a command's argument, and returns its name if it has one.
    pub async fn open_argument(
        target: &Target,
        directories: &Directories,
    ) -> Result<(Self, Option<Vec<u8>>)> {
        if let Some(path) = target.to_local_path() {
            let metadata =
                fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
            let name = path.file_name().filter(|_| !path.as_os_str().as_bytes().ends_with(b"/."));
            return Ok((
                Self::Local(path.into(), metadata),
                name.map(|name| name.as_bytes().into()),
            ));
        }
        let client = directories.get_client();
        let capability = target.resolve_capability(client).await?;
        let status = client.open_file(&capability).await?.get_status().await?;
        let kind = Attributes::from_metadata(&status.metadata).kind;
        Ok((Self::Grid(capability, kind), target.list_names()?.pop()))
    }

    pub fn get_kind(&self) -> FileKind {
        match self {
            Self::Local(_, metadata) if metadata.is_dir() => FileKind::Directory,
            Self::Local(_, metadata) if metadata.is_symlink() => FileKind::Symlink,
            Self::Local(..) => FileKind::File,
            Self::Grid(_, kind) => *kind,
        }
    }

    fn build_local_attributes(&self, metadata: &fs::Metadata) -> Result<Attributes> {
        let (mode, modification_time) = (metadata.mode() as u16 & 0o7777, metadata.modified()?);
        Ok(Attributes { mode, modification_time, ..Attributes::new(self.get_kind()) })
    }
}

impl Slot {
    pub fn join_local(directory: &Path, name: &[u8]) -> PathBuf {
        directory.join(OsStr::from_bytes(name))
    }

    pub fn get_directory(&self) -> Option<&Directory> {
        match self {
            Self::Local(_) => None,
            Self::Entry(directory, _) | Self::Root(directory) => Some(directory),
        }
    }
}

/// Sets the mode and the modification time. Set-ID bits from the grid are dropped.
fn apply_local_attributes(path: &Path, attributes: &Attributes) -> io::Result<()> {
    let file = fs::File::open(path)?;
    file.set_modified(attributes.modification_time)?;
    file.set_permissions(Permissions::from_mode(u32::from(attributes.mode) & 0o777))
}

/// Runs one `cp` command.
pub struct Copier {
    directories: Directories,
    file_permits: Semaphore,
    large_file_permits: Semaphore,
    directory_permits: Semaphore,
}

impl Copier {
    pub fn new(directories: Directories) -> Self {
        Self {
            directories,
            file_permits: Semaphore::new(MAX_CONCURRENT_FILES),
            large_file_permits: Semaphore::new(MAX_CONCURRENT_LARGE_FILES),
            directory_permits: Semaphore::new(MAX_EXTRA_DIRECTORIES),
        }
    }

    /// Copies `source` to `slot`. Each file is replaced atomically, but not a tree as a whole.
    pub async fn copy_node(&self, source: Node, slot: Slot) -> Result<()> {
        self.copy_at_depth(source, slot, 0, &[]).await
    }

    /// `ancestors` has the top directory of the copy, and the source directories above `source`.
    async fn copy_at_depth(
        &self,
        source: Node,
        slot: Slot,
        depth: usize,
        ancestors: &[FileId],
    ) -> Result<()> {
        ensure!(depth <= MAX_DEPTH, "the tree is over {MAX_DEPTH} directories deep");
        // A link from an earlier copy must not redirect this one out of its destination.
        if let Slot::Local(path) = &slot
            && depth > 0
            && path.is_symlink()
        {
            fs::remove_file(path)?;
        }
        match source.get_kind() {
            FileKind::Directory => {
                Box::pin(self.copy_directory(source, slot, depth, ancestors)).await
            }
            _ => {
                let _permit = self.file_permits.acquire().await?;
                Box::pin(self.copy_file(source, slot)).await
            }
        }
    }

    async fn list_children(&self, source: &Node) -> Result<(Attributes, Vec<(Vec<u8>, Node)>)> {
        let mut children = Vec::new();
        match source {
            Node::Local(path, metadata) => {
                for entry in fs::read_dir(path)? {
                    let entry = entry?;
                    children.push((
                        entry.file_name().into_vec(),
                        Node::Local(entry.path(), entry.metadata()?),
                    ));
                }
                // Names that are adjacent in a directory share its pages.
                children.sort_by(|left, right| left.0.cmp(&right.0));
                Ok((source.build_local_attributes(metadata)?, children))
            }
            Node::Grid(capability, _) => {
                let directory = self.directories.open_root(capability).await?;
                let mut entries = directory.stream_entries();
                while let Some(entry) = entries.try_next().await? {
                    children.push((
                        entry.name.clone(),
                        Node::Grid(entry.get_capability()?, entry.kind),
                    ));
                }
                let status = directory.get_file().get_status().await?;
                Ok((Attributes::from_metadata(&status.metadata), children))
            }
        }
    }

    async fn copy_directory(
        &self,
        source: Node,
        slot: Slot,
        depth: usize,
        ancestors: &[FileId],
    ) -> Result<()> {
        let (attributes, children) = self.list_children(&source).await?;
        let is_merge = matches!(&slot, Slot::Root(_))
            || matches!(&slot, Slot::Local(path) if depth == 0 && path.is_dir());
        let target = match slot {
            Slot::Entry(parent, name) => Slot::Root(ensure_directory(&parent, &name).await?),
            Slot::Local(path) if !path.is_dir() => {
                fs::create_dir(&path).map(|()| Slot::Local(path))?
            }
            slot => slot,
        };
        let mut ancestors = ancestors.to_vec();
        ancestors.extend(target.get_directory().filter(|_| depth == 0).map(Directory::get_file_id));
        if let Node::Grid(capability, _) = &source {
            let file_id = capability.get_file_id();
            ensure!(!ancestors.contains(&file_id), "the directory contains itself or its copy");
            ancestors.push(file_id);
        }
        let copy_child = async |(name, child): (Vec<u8>, Node)| {
            let slot = match &target {
                Slot::Local(path) => Slot::Local(Slot::join_local(path, &name)),
                Slot::Root(directory) | Slot::Entry(directory, _) => {
                    Slot::Entry(directory.clone(), name.clone())
                }
            };
            let result = self.copy_at_depth(child, slot, depth + 1, &ancestors).await;
            result.with_context(|| format!("cannot copy '{}'", escape_name(&name)))
        };
        let (subdirectories, files): (Vec<_>, Vec<_>) =
            children.into_iter().partition(|(_, child)| child.get_kind() == FileKind::Directory);
        // A parent holds its permit while it waits, so one child must be able to run without any.
        let reserved_slot = Mutex::new(());
        let copy_subdirectory = async |subdirectory| {
            let _guards = tokio::select! {
                biased;
                guard = reserved_slot.lock() => (Some(guard), None),
                permit = self.directory_permits.acquire() => (None, Some(permit?)),
            };
            copy_child(subdirectory).await
        };
        let file_copies =
            stream::iter(files).map(&copy_child).buffer_unordered(MAX_CONCURRENT_FILES);
        let directory_copies = stream::iter(subdirectories)
            .map(copy_subdirectory)
            .buffer_unordered(MAX_EXTRA_DIRECTORIES);
        tokio::try_join!(file_copies.try_collect::<()>(), directory_copies.try_collect::<()>())?;
        match target {
            _ if is_merge => {}
            Slot::Local(path) => apply_local_attributes(&path, &attributes)?,
            Slot::Root(directory) | Slot::Entry(directory, _) => {
                let metadata = Attributes { kind: FileKind::Directory, ..attributes }.to_metadata();
                directory
                    .get_file()
                    .commit(Edit::new().set_metadata(metadata).retry_on_conflict())
                    .await?;
            }
        }
        Ok(())
    }

    async fn copy_file(&self, source: Node, slot: Slot) -> Result<()> {
        let acquire_permit = async |size| match size > MAX_SMALL_FILE_BYTES {
            true => self.large_file_permits.acquire().await.ok(),
            false => None,
        };
        let capability = match &source {
            Node::Grid(capability, _) => capability,
            Node::Local(path, metadata) => {
                let attributes = source.build_local_attributes(metadata)?;
                if metadata.is_symlink() {
                    let text = fs::read_link(path)?.into_os_string().into_vec();
                    return self.upload_file(&text[..], attributes, slot).await;
                }
                ensure!(metadata.is_file(), "it is not a regular file, directory or symbolic link");
                let _permit = acquire_permit(metadata.len()).await;
                return self
                    .upload_file(tokio::fs::File::open(path).await?, attributes, slot)
                    .await;
            }
        };
        let file = self.directories.get_client().open_file(capability).await?;
        let version = LatestVersion::open(&file).await?;
        let (attributes, size) =
            (Attributes::from_metadata(&version.get_status().metadata), version.get_status().size);
        ensure!(
            attributes.kind != FileKind::Directory,
            "its entry and its attributes differ in type"
        );
        let _permit = acquire_permit(size).await;
        let Slot::Local(path) = slot else {
            let chunks = version.stream_bytes().map_err(io::Error::other);
            return self.upload_file(StreamReader::new(chunks), attributes, slot).await;
        };
        if attributes.kind == FileKind::Symlink {
            ensure!(
                size <= MAX_SYMLINK_BYTES,
                "the link's target is over {MAX_SYMLINK_BYTES} bytes"
            );
            let text = version.stream_bytes().try_collect::<Vec<_>>().await?.concat();
            return Ok(symlink(OsStr::from_bytes(&text), &path)?);
        }
        let destination = Destination::open(&path).await?;
        destination.write_version(&version).await?;
        destination.finish().await?;
        if path.is_file() && !path.is_symlink() {
            apply_local_attributes(&path, &attributes)?;
        }
        Ok(())
    }

    async fn upload_file(
        &self,
        data: impl AsyncRead + Unpin,
        attributes: Attributes,
        slot: Slot,
    ) -> Result<()> {
        let Slot::Entry(parent, name) = slot else { bail!("the destination needs a name") };
        let write_data = async |file: &File| {
            let settings = Edit::new().set_metadata(attributes.to_metadata());
            file.write_stream(StreamPosition::Replace, data, settings).await
        };
        parent
            .store_file(&name, attributes.kind, Precondition::Any, write_data)
            .await
            .map(drop)
            .map_err(Error::into)
    }
}
