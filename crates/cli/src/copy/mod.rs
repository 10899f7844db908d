//! Copies trees between local directories and the grid.

mod extended_attributes;
mod file;
mod omissions;

use std::ffi::OsStr;
use std::fs::{self, Permissions};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::spawn_blocking;
use truckee_client::{Capability, Edit, ExtendedAttributes, FileId};
use truckee_directory::{Attributes, Directories, Directory, Entry, FileKind, escape_name};

use self::extended_attributes::{
    add_extended_attributes, read_local_attributes, write_local_attributes,
};
use self::omissions::{Omissions, Property};
use crate::directories::{check_directory, ensure_directory};
use crate::exit::AppliedSteps;
use crate::output::escape_path;
use crate::target::Target;
use crate::transfer::mode::{OWNER_BITS, PERMISSION_BITS, restrict_mode};
use crate::transfer::{apply_attributes, sync_parent};

/// The files that are copied at once, in all directories together.
const MAX_CONCURRENT_FILES: usize = 64;
/// The subdirectories that are copied at once, besides one for each directory in progress.
const MAX_EXTRA_DIRECTORIES: usize = 32;
/// A file over [`MAX_SMALL_FILE_BYTES`] buffers tens of MiB, so fewer are copied at once.
const MAX_CONCURRENT_LARGE_FILES: usize = 2;
const MAX_SMALL_FILE_BYTES: u64 = 1 << 20;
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
    /// A local symbolic link, which is replaced and not followed.
    LocalLink(PathBuf),
    Entry(Directory, Vec<u8>),
    /// An existing directory, into which a directory is merged. It keeps its attributes.
    Root(Directory),
    /// Like `Root`, for a local directory.
    LocalRoot(PathBuf),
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
            Self::Local(_) | Self::LocalLink(_) | Self::LocalRoot(_) => None,
            Self::Entry(directory, _) | Self::Root(directory) => Some(directory),
        }
    }
}

/// Creates the directory `path` or restricts an existing one, so that nothing copied into it is
/// readable by users whom `source_mode` excludes. `is_forced` makes an existing one writable.
fn prepare_local_directory(path: &Path, source_mode: u16, is_forced: bool) -> io::Result<()> {
    if !path.is_dir() {
        let mode = source_mode & PERMISSION_BITS | OWNER_BITS;
        return fs::DirBuilder::new().mode(mode.into()).create(path);
    }
    let old_mode = fs::metadata(path)?.mode() as u16;
    match restrict_mode(old_mode, source_mode) | if is_forced { OWNER_BITS } else { 0 } {
        mode if mode == old_mode => Ok(()),
        mode => fs::set_permissions(path, Permissions::from_mode(mode.into())),
    }
}

/// Like [`prepare_local_directory`], for the subdirectory `name` on the grid.
async fn prepare_grid_directory(
    parent: &Directory,
    name: &[u8],
    source_mode: u16,
    steps: &AppliedSteps,
) -> Result<Directory> {
    let directory = ensure_directory(parent, name, steps).await?;
    if restrict_mode(PERMISSION_BITS, source_mode) != PERMISSION_BITS {
        let restrict =
            move |stored: &mut Attributes| stored.mode = restrict_mode(stored.mode, source_mode);
        update_attributes(&directory, ExtendedAttributes::new(), restrict).await?;
        steps.record_step();
    }
    Ok(directory)
}

async fn update_attributes(
    directory: &Directory,
    extended_attributes: ExtendedAttributes,
    update: impl Fn(&mut Attributes) + Send + Sync + 'static,
) -> Result<()> {
    let edit = Attributes::update_in_edit(Edit::new().retry_on_conflict(), update);
    directory.get_file().commit(add_extended_attributes(edit, extended_attributes)).await?;
    Ok(())
}

/// Applies `attributes`, and makes the directory `path` durable.
fn finish_local_directory(
    path: &Path,
    attributes: &Attributes,
    extended_attributes: &ExtendedAttributes,
) -> io::Result<()> {
    let directory = fs::File::open(path)?;
    write_local_attributes(&directory, path, extended_attributes)?;
    apply_attributes(&directory, attributes)?;
    directory.sync_all()?;
    sync_parent(path)
}

/// Runs one `cp` command.
pub struct Copier {
    directories: Directories,
    replaces_read_only: bool,
    file_permits: Semaphore,
    large_file_permits: Semaphore,
    directory_permits: Semaphore,
    /// The changes on the grid of a copy of a tree.
    steps: AppliedSteps,
    omissions: Omissions,
}

impl Copier {
    pub fn new(directories: Directories, replaces_read_only: bool) -> Self {
        Self {
            directories,
            replaces_read_only,
            file_permits: Semaphore::new(MAX_CONCURRENT_FILES),
            large_file_permits: Semaphore::new(MAX_CONCURRENT_LARGE_FILES),
            directory_permits: Semaphore::new(MAX_EXTRA_DIRECTORIES),
            steps: AppliedSteps::default(),
            omissions: Omissions::default(),
        }
    }

    /// Copies `source` to `slot`. Each file is replaced atomically, but not a tree as a whole.
    pub async fn copy_node(&self, source: Node, slot: Slot) -> Result<()> {
        let is_tree = source.get_kind() == FileKind::Directory;
        let result = self.copy_at_depth(source, slot, 0, &[]).await;
        self.omissions.print_warnings();
        result.map_err(|error| self.steps.convert_error(error, is_tree))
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
        let slot = match slot {
            Slot::Local(path) if depth > 0 && path.is_symlink() => Slot::LocalLink(path),
            slot => slot,
        };
        if let Node::Local(path, metadata) = &source {
            let result = self.omissions.record_upload(path, metadata);
            result.context("cannot list its extended attributes")?;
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

    async fn list_children(
        &self,
        source: &Node,
    ) -> Result<(Attributes, ExtendedAttributes, Vec<(Vec<u8>, Node)>)> {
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
                Ok((
                    source.build_local_attributes(metadata)?,
                    read_local_attributes(path)?,
                    children,
                ))
            }
            Node::Grid(capability, _) => {
                let directory = self.directories.open_root(capability).await?;
                let mut entries = directory.stream_entries();
                while let Some(entry) = entries.try_next().await? {
                    if entry.is_link() {
                        let name = Path::new(OsStr::from_bytes(&entry.name));
                        self.omissions.record_omission(Property::GridLink, name);
                    }
                    children.push((
                        entry.name.clone(),
                        Node::Grid(entry.get_capability()?, entry.kind),
                    ));
                }
                let view = directory.get_file().fetch_latest_view().await?;
                let attributes = Attributes::from_metadata(&view.get_status().metadata);
                Ok((attributes, view.read_extended_attributes().await?, children))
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
        let (attributes, extended_attributes, children) = self.list_children(&source).await?;
        let is_merge = matches!(&slot, Slot::Root(_) | Slot::LocalRoot(_))
            || matches!(&slot, Slot::Local(path) if depth == 0 && path.is_dir());
        if let Slot::LocalLink(path) = &slot {
            fs::remove_file(path)?;
        }
        let target = match slot {
            Slot::Entry(parent, name) => {
                let is_link = |entry: Entry| entry.is_link() && entry.kind == FileKind::Directory;
                ensure!(
                    depth == 0 || !parent.find_entry(&name).await?.is_some_and(is_link),
                    "the destination is a link to a directory that others share; remove the link, or copy into it by name"
                );
                Slot::Root(
                    prepare_grid_directory(&parent, &name, attributes.mode, &self.steps).await?,
                )
            }
            Slot::Local(path) | Slot::LocalLink(path) => {
                let result =
                    prepare_local_directory(&path, attributes.mode, self.replaces_read_only);
                result.with_context(|| format!("cannot write to {}", escape_path(&path)))?;
                Slot::LocalRoot(path)
            }
            slot => slot,
        };
        if let Some(directory) = target.get_directory().filter(|_| is_merge) {
            check_directory(directory).await?;
        }
        let mut ancestors = ancestors.to_vec();
        ancestors.extend(target.get_directory().filter(|_| depth == 0).map(Directory::get_file_id));
        if let Node::Grid(capability, _) = &source {
            let file_id = capability.get_file_id();
            ensure!(!ancestors.contains(&file_id), "the directory contains itself or its copy");
            ancestors.push(file_id);
        }
        // A copy that a sibling's failure cancels may still be applied.
        if target.get_directory().is_some() {
            self.steps.record_step();
        }
        let copy_child = async |(name, child): (Vec<u8>, Node)| {
            let slot = match &target {
                Slot::Local(path) | Slot::LocalLink(path) | Slot::LocalRoot(path) => {
                    Slot::Local(Slot::join_local(path, &name))
                }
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
            Slot::Local(path) | Slot::LocalLink(path) | Slot::LocalRoot(path) => {
                self.omissions.record_download(&path, &attributes, &extended_attributes);
                spawn_blocking(move || {
                    finish_local_directory(&path, &attributes, &extended_attributes)
                })
                .await??;
            }
            Slot::Root(directory) | Slot::Entry(directory, _) => {
                let attributes = Attributes { kind: FileKind::Directory, ..attributes };
                update_attributes(&directory, extended_attributes, move |stored| {
                    *stored = attributes
                })
                .await?;
            }
        }
        Ok(())
    }
}
