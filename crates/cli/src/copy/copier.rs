//! The rules of `cp`: it writes every file anew, and stops at the first error.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use tokio::task::spawn_blocking;
use truckee_client::Edit;
use truckee_directory::{
    Attributes, Directory, Entry, FileKind, Precondition, Profile, is_read_only_mode,
};

use super::directory::{prepare_local_directory, restrict_grid_directory};
use super::extended_attributes::{add_extended_attributes, write_local_attributes};
use super::local_names::check_copied_names;
use super::node::{Description, NodeVersion};
use super::omissions::{Omissions, Property};
use super::open_file::{OpenFile, skip_holes};
use super::upload::find_custom_encoding;
use super::{Ancestors, Engine, Node, spawn_visit};
use crate::directories::{check_directory, ensure_directory};
use crate::exit::{AppliedSteps, ignore_deleted};
use crate::output::escape_path;
use crate::progress::Progress;
use crate::transfer::mode::SET_ID_BITS;
use crate::transfer::{AttributePolicy, LocalTarget, apply_attributes, sync_parent};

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

impl Slot {
    /// Returns the slot of a source with `name` in the local `directory`. A symbolic link from an earlier
    /// copy must not redirect this one out of its destination.
    pub fn join_local(directory: &Path, name: &[u8]) -> Self {
        let path = directory.join(OsStr::from_bytes(name));
        if path.is_symlink() { Self::LocalLink(path) } else { Self::Local(path) }
    }

    pub fn get_directory(&self) -> Option<&Directory> {
        match self {
            Self::Local(_) | Self::LocalLink(_) | Self::LocalRoot(_) => None,
            Self::Entry(directory, _) | Self::Root(directory) => Some(directory),
        }
    }
}

/// Returns the attributes of a copy on the grid. That of a local file has no owner.
fn get_grid_attributes(source: &Description) -> Attributes {
    match source.version {
        NodeVersion::Local(_) => Attributes { user_id: None, group_id: None, ..source.attributes },
        NodeVersion::Grid(..) => Attributes { change_time: SystemTime::now(), ..source.attributes },
    }
}

/// Applies the attributes of `source`, and makes the directory `path` durable.
fn finish_local_directory(path: &Path, source: &Description) -> io::Result<()> {
    let directory = fs::File::open(path)?;
    write_local_attributes(&directory, path, &source.extended_attributes)?;
    apply_attributes(&directory, &source.attributes)?;
    directory.sync_all()?;
    sync_parent(path)
}

/// Runs one `cp` command.
pub struct Copier {
    engine: Engine,
    replaces_read_only: bool,
    /// The changes on the grid of a copy of a tree.
    steps: AppliedSteps,
}

impl Copier {
    pub fn new(replaces_read_only: bool, profile: Option<Profile>) -> Arc<Self> {
        let engine = Engine::new(Progress::start("Copying", None), Omissions::default(), profile);
        Arc::new(Self { engine, replaces_read_only, steps: AppliedSteps::default() })
    }

    /// Copies `source` to `slot`. Each file is replaced atomically, but not a tree as a whole.
    pub async fn copy_node(self: Arc<Self>, source: Node, slot: Slot) -> Result<()> {
        let is_tree = source.is_directory();
        let result = self.copy_below(source, slot, &Ancestors::default()).await;
        self.engine.progress.hide_bar();
        self.engine.omissions.print_warnings();
        result.map_err(|error| self.steps.convert_error(error, is_tree))
    }

    async fn copy_below(
        self: &Arc<Self>,
        source: Node,
        slot: Slot,
        ancestors: &Ancestors,
    ) -> Result<()> {
        if let Node::Local(path, metadata) = &source {
            let omissions = &self.engine.omissions;
            omissions.record_owner(path, Some(metadata.uid()), Some(metadata.gid()));
            if !metadata.is_dir() && metadata.nlink() > 1 {
                omissions.record_omission(Property::HardLink, path);
            }
            omissions.record_local_attributes(path, metadata)?;
        }
        match slot {
            _ if source.is_directory() => {
                Box::pin(self.copy_directory(source, slot, ancestors)).await
            }
            Slot::Entry(parent, name) => {
                let copier = self.clone();
                spawn_visit(Box::pin(async move { copier.upload_file(source, parent, name).await }))
                    .await
            }
            // A download stays in this task, so that a signal removes its temporary file.
            Slot::Local(path) => Box::pin(self.download_file(source, path, false)).await,
            Slot::LocalLink(path) => Box::pin(self.download_file(source, path, true)).await,
            Slot::Root(_) | Slot::LocalRoot(_) => bail!("the destination needs a name"),
        }
    }

    /// Records what a download to the local `path` omits.
    fn record_download(&self, path: &Path, source: &Description) {
        let (omissions, attributes) = (&self.engine.omissions, &source.attributes);
        omissions.record_attribute_names(path, source.extended_attributes.keys());
        omissions.record_owner(path, attributes.user_id, attributes.group_id);
        if attributes.mode & SET_ID_BITS != 0 {
            omissions.record_omission(Property::SetIdBits, path);
        }
    }

    async fn download_file(&self, source: Node, path: PathBuf, replaces_link: bool) -> Result<()> {
        let live_id = source.get_file_id().filter(|_| !source.is_in_snapshot());
        let source = source.open_file(0).await?;
        let OpenFile { description, data } = &source;
        self.record_download(&path, description);
        if description.attributes.kind == FileKind::Symlink {
            let link_target = source.get_link_target()?;
            let create_link = |path: &Path| symlink(&link_target, path);
            match path.parent().filter(|_| replaces_link) {
                Some(parent) => {
                    let link = tempfile::Builder::new()
                        .prefix(".truckee-")
                        .make_in(parent, create_link)?;
                    link.persist(&path).map_err(|error| error.error)?;
                }
                None => create_link(&path)?,
            }
            return Ok(spawn_blocking(move || sync_parent(&path)).await??);
        }
        let _permit = self.engine.acquire_transfer_permit(description.size).await?;
        let target = match replaces_link {
            true => LocalTarget::from_replaced_link(&path)?,
            false => LocalTarget::open(&path).await?,
        };
        live_id.map_or(Ok(()), |file_id| target.check_not_source(file_id))?;
        let destination = target.into_destination(AttributePolicy::Preserve {
            attributes: description.attributes,
            replaces_read_only: self.replaces_read_only,
        })?;
        match destination.get_regular_file() {
            Some(file) => write_local_attributes(file, &path, &description.extended_attributes)?,
            // A bar would overwrite the data on a terminal.
            None => self.engine.progress.hide_bar(),
        }
        let extents = self.engine.track_extents(data.stream_range(0..description.size));
        destination.write_extents(skip_holes(extents), 0..description.size).await?;
        destination.finish().await
    }

    async fn upload_file(&self, node: Node, parent: Directory, name: Vec<u8>) -> Result<()> {
        let is_owned_file = |entry: &Entry| entry.kind != FileKind::Directory && !entry.is_link();
        let mut old_encoding = None;
        if let Some(entry) = parent.find_entry(&name).await?.filter(is_owned_file) {
            let old_node = Node::from_entry(&parent, entry);
            ensure!(
                !node.is_same_file(&old_node),
                "the source and the destination are the same file"
            );
            if let Some(old) = ignore_deleted(old_node.fetch_description().await)? {
                ensure!(
                    self.replaces_read_only || !is_read_only_mode(old.attributes.mode),
                    "the destination's mode is read-only; use --force"
                );
                old_encoding = find_custom_encoding(&old_node, &old);
            }
        }
        let source = node.open_file(0).await?;
        let description = &source.description;
        let _permit = self.engine.acquire_transfer_permit(description.size).await?;
        let custom_encoding = find_custom_encoding(&node, description).or(old_encoding);
        let path = Path::new(OsStr::from_bytes(&name));
        let encoding =
            self.engine.choose_encoding(&parent, path, description.size, custom_encoding).await?;
        let settings = Edit::new().set_metadata(get_grid_attributes(description).to_metadata());
        let settings = add_extended_attributes(settings, description.extended_attributes.clone());
        let slot = (&parent, &name[..], Precondition::Any);
        self.engine.create_file(slot, &source, encoding, settings, async |_| Ok(())).await.map(drop)
    }

    /// Creates the directory at `slot` if it is missing, and returns it as a `Root` or `LocalRoot`.
    async fn prepare_directory(&self, slot: Slot, source_mode: u16, is_top: bool) -> Result<Slot> {
        if let Slot::LocalLink(path) = &slot {
            fs::remove_file(path)?;
        }
        match slot {
            Slot::Entry(parent, name) => {
                let is_link = |entry: Entry| entry.is_link() && entry.kind == FileKind::Directory;
                ensure!(
                    is_top || !parent.find_entry(&name).await?.is_some_and(is_link),
                    "the destination is a link to a directory that others share; remove the link, or copy into it by name"
                );
                let directory = ensure_directory(&parent, &name, &self.steps).await?;
                if restrict_grid_directory(&directory, source_mode).await? {
                    self.steps.record_step();
                }
                Ok(Slot::Root(directory))
            }
            Slot::Local(path) | Slot::LocalLink(path) => {
                prepare_local_directory(&path, source_mode, self.replaces_read_only)?;
                Ok(Slot::LocalRoot(path))
            }
            Slot::Root(ref directory) => check_directory(directory).await.map(|()| slot),
            Slot::LocalRoot(_) => Ok(slot),
        }
    }

    async fn copy_directory(
        self: &Arc<Self>,
        node: Node,
        slot: Slot,
        ancestors: &Ancestors,
    ) -> Result<()> {
        let (source, children) = tokio::try_join!(node.fetch_description(), node.list_children())?;
        let is_top = ancestors.depth == 0;
        let is_merge = matches!(&slot, Slot::Root(_) | Slot::LocalRoot(_))
            || matches!(&slot, Slot::Local(path) if is_top && path.is_dir());
        let target = Box::pin(self.prepare_directory(slot, source.attributes.mode, is_top)).await?;
        let mut ancestors = ancestors.clone();
        match &target {
            Slot::Root(directory) if is_top => {
                ancestors.copy = Some(Node::from_directory(directory))
            }
            Slot::LocalRoot(path) if is_top => ancestors.copy = Some(Node::from_local_path(path)?),
            _ => {}
        }
        let ancestors = ancestors.enter_directory(&node)?;
        // A copy that a sibling's failure cancels may still be applied.
        if target.get_directory().is_some() {
            self.steps.record_step();
        }
        let copy_child = async |(name, child): (OsString, Node)| {
            if child.is_link() {
                self.engine.omissions.record_omission(Property::GridLink, name.as_ref());
            }
            let slot = match &target {
                Slot::Local(path) | Slot::LocalLink(path) | Slot::LocalRoot(path) => {
                    Slot::join_local(path, name.as_bytes())
                }
                Slot::Root(directory) | Slot::Entry(directory, _) => {
                    Slot::Entry(directory.clone(), name.as_bytes().into())
                }
            };
            let result = self.copy_below(child, slot, &ancestors).await;
            result.with_context(|| format!("cannot copy '{}'", escape_path(name.as_ref())))
        };
        let names = BTreeSet::from_iter(children.keys().cloned());
        let (subdirectories, files) = children.into_iter().partition(|(_, it)| it.is_directory());
        tokio::try_join!(
            self.engine.walk.visit_files(files, &copy_child),
            self.engine.walk.visit_directories(subdirectories, &copy_child)
        )?;
        if let Slot::LocalRoot(path) = &target {
            check_copied_names(path, &names)?;
        }
        match target {
            _ if is_merge => {}
            Slot::Local(path) | Slot::LocalLink(path) | Slot::LocalRoot(path) => {
                self.record_download(&path, &source);
                spawn_blocking(move || finish_local_directory(&path, &source)).await??;
            }
            Slot::Root(directory) | Slot::Entry(directory, _) => {
                let attributes =
                    Attributes { kind: FileKind::Directory, ..get_grid_attributes(&source) };
                let edit = Attributes::update_in_edit(Edit::new(), move |it| *it = attributes);
                let edit = add_extended_attributes(edit, source.extended_attributes);
                #[expect(
                    clippy::disallowed_methods,
                    reason = "a directory has no versions, and is never marked as replaced"
                )]
                Box::pin(directory.get_file().commit(edit.retry_on_conflict())).await?;
            }
        }
        Ok(())
    }
}
