//! Recreates local hard links and a grid's links.
//!
//! Of the names that one file has in the source, only its *primary* name gets a copy. The others become
//! links to that copy after the walk.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use truckee_client::FileId;
use truckee_directory::{Directory, NewEntry, Precondition, SourceFingerprint};

use super::destination::{DestinationDirectory, LocalDirectory, Location};
use super::local_records::LocalRecords;
use super::report::Action;
use super::{Pair, Synchronizer};
use crate::copy::node::{Description, GridOrigin};
use crate::copy::{Ancestors, Node, Walk};
use crate::output::escape_path;

/// The source in the record of a local hard link.
pub const LINK_FINGERPRINT: SourceFingerprint = [0; _];

/// What all names of one file have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Identity {
    Local { device: u64, inode: u64 },
    Grid(Option<FileId>),
}

fn get_identity(node: &Node) -> Identity {
    match node {
        Node::Local(_, metadata) => {
            Identity::Local { device: metadata.dev(), inode: metadata.ino() }
        }
        Node::Grid(..) => Identity::Grid(node.get_file_id()),
    }
}

fn may_be_secondary_name(node: &Node) -> bool {
    node.is_link() || matches!(node, Node::Local(_, it) if !it.is_dir() && it.nlink() > 1)
}

/// A directory that is complete except for its links, each with the path of its primary name.
struct DeferredDirectory {
    directory: Arc<DestinationDirectory>,
    source: Description,
    links: Vec<(Pair, PathBuf)>,
}

#[derive(Default)]
pub struct Links {
    /// The primary name of each linked file, if it has one in the source. The first link causes its scan.
    primary_paths: OnceCell<BTreeMap<Identity, Option<PathBuf>>>,
    deferred_directories: Mutex<Vec<DeferredDirectory>>,
}

impl Links {
    pub fn defer_directory(
        &self,
        directory: Arc<DestinationDirectory>,
        source: Description,
        links: Vec<(Pair, PathBuf)>,
    ) {
        self.deferred_directories.lock().push(DeferredDirectory { directory, source, links });
    }
}

/// Finds the owning entry of each linked file below `root`, or the lowest path of a local one.
async fn find_primary_paths(root: &Node) -> Result<BTreeMap<Identity, Option<PathBuf>>> {
    let paths = Mutex::new(BTreeMap::from([(get_identity(root), Some(PathBuf::new()))]));
    // The sync reports a directory that cannot be listed.
    let visit_entry = |path: &Path, node: Result<&Node>| {
        let (mut paths, Ok(node)) = (paths.lock(), node) else { return Ok(()) };
        if may_be_secondary_name(node) {
            paths.entry(get_identity(node)).or_default();
        }
        if let Some(primary) = paths.get_mut(&get_identity(node)).filter(|_| !node.is_link())
            && primary.as_deref().is_none_or(|primary| path < primary)
        {
            *primary = Some(path.into());
        }
        Ok(())
    };
    // An owning entry does not show that it has links, and may precede them.
    let scan_count = if matches!(root, Node::Grid(..)) { 2 } else { 1 };
    for _ in 0..scan_count {
        Walk::default().scan_tree(root, Path::new(""), &Ancestors::default(), &visit_entry).await?;
    }
    Ok(paths.into_inner())
}

/// Returns the entry at `path` below the grid's directory `root`.
async fn find_grid_node(root: &Directory, path: &Path) -> Result<Node> {
    let mut names = Vec::from_iter(path.iter().map(|name| name.as_bytes().to_vec()));
    let name = names.pop().context("the path is empty")?;
    let parent = root.open_path(&names).await?;
    Ok(Node::from_entry(&parent, parent.get_entry(&name).await?))
}

/// Returns the node at `path` below `root`.
pub(super) async fn find_node(root: &Node, path: &Path) -> Result<Node> {
    match root {
        _ if path.as_os_str().is_empty() => Ok(root.clone()),
        Node::Local(root, _) => {
            Ok(Node::Local(root.join(path), root.join(path).symlink_metadata()?.into()))
        }
        Node::Grid(directories, origin) => {
            find_grid_node(&directories.open_root(&origin.get_capability()?).await?, path).await
        }
    }
}

/// Renews the records of the local files at `paths`, whose new links have changed their change times.
async fn record_linked_files(paths: impl Iterator<Item = PathBuf>) -> Result<()> {
    let mut directories = BTreeMap::<_, Vec<_>>::new();
    for path in paths {
        if let (Some(parent), Some(name), Ok(metadata)) =
            (path.parent(), path.file_name(), path.symlink_metadata())
        {
            directories.entry(parent.to_owned()).or_default().push((name.to_owned(), metadata));
        }
    }
    for (path, files) in directories {
        let directory = LocalDirectory { records: LocalRecords::open(&path, false)?.into(), path };
        for (name, metadata) in files {
            directory.fetch_history(&name, &metadata).await?;
        }
    }
    Ok(())
}

fn is_read_only_link(node: &Node) -> bool {
    matches!(node, Node::Grid(_, GridOrigin::Entry(entry)) if !entry.has_write_secret())
}

impl Synchronizer {
    /// Returns the path of the primary name, if `pair` is to become a link.
    pub(super) async fn find_link_target(
        &self,
        parent: &DestinationDirectory,
        pair: &Pair,
    ) -> Result<Option<PathBuf>> {
        if !may_be_secondary_name(&pair.source) || (parent.is_local && pair.source.is_directory()) {
            return Ok(None);
        }
        let scan_source = || Box::pin(find_primary_paths(&self.source_root));
        let paths = self.links.primary_paths.get_or_try_init(scan_source).await?;
        let primary = paths.get(&get_identity(&pair.source)).cloned().flatten();
        Ok(primary.filter(|primary| *primary != parent.path.join(&pair.name)))
    }

    async fn sync_link(
        &self,
        parent: &DestinationDirectory,
        mut pair: Pair,
        primary: &Path,
    ) -> Result<Option<Action>> {
        let describe_failure =
            || format!("it is a link to '{}', which has failed or changed", escape_path(primary));
        let source = find_node(&self.source_root, primary).await.with_context(describe_failure)?;
        let is_same_source = get_identity(&source) == get_identity(&pair.source);
        ensure!(is_same_source && !self.report.has_failed(primary), describe_failure());
        let find_target = async {
            find_node(
                &self.destination_root.to_node()?.context("the destination is missing")?,
                primary,
            )
            .await
        };
        let target = match find_target.await {
            // The plan creates it.
            Err(_) if self.options.dry_run => None,
            result => Some(result?),
        };
        let is_up_to_date = |existing: &&Node| {
            Some(get_identity(existing)) == target.as_ref().map(get_identity)
                && (parent.is_local
                    || is_read_only_link(existing) == is_read_only_link(&pair.source))
        };
        if let Some(existing) = pair.existing.as_ref().filter(is_up_to_date) {
            if let (Location::Local(directory), Node::Local(path, _)) = (&parent.location, existing)
            {
                let metadata = path.symlink_metadata()?;
                let contents = directory.fetch_content_digest(&pair.name, &metadata).await;
                directory.records.lock().record_file(
                    &pair.name,
                    &metadata,
                    (LINK_FINGERPRINT, contents),
                    false,
                )?;
            }
            return Ok(None);
        }
        self.remove_blocking_directory(parent, &mut pair).await?;
        let precondition = match &pair.existing {
            Some(existing) => {
                let precondition = self.check_replaceable(parent, &pair.name, existing).await?;
                Box::pin(self.detach_links_before_replacement(existing)).await?;
                precondition
            }
            None => Precondition::Absent,
        };
        match (&parent.location, target.filter(|_| !self.options.dry_run)) {
            (Location::Local(directory), Some(Node::Local(target_path, _))) => {
                let ((), link) =
                    directory.create_temporary(|path| fs::hard_link(&target_path, path))?;
                let temporary_name = link.file_name().unwrap_or_default();
                let contents =
                    directory.fetch_content_digest(temporary_name, &link.symlink_metadata()?).await;
                let slot = (pair.name.as_os_str(), pair.existing.as_ref());
                directory.install_file(link, slot, (LINK_FINGERPRINT, contents)).await?;
            }
            (Location::Grid(directory), Some(Node::Grid(_, origin))) => {
                let capability = origin.get_capability()?;
                let read_capability =
                    capability.to_read().filter(|_| is_read_only_link(&pair.source));
                let capability = read_capability.unwrap_or(capability);
                let entry = NewEntry { kind: source.get_kind(), capability, is_owner: false };
                self.report.steps.record_step();
                directory.insert_entry(pair.name.as_bytes(), &entry, precondition).await?;
            }
            _ => {}
        }
        Ok(Some(Action::Link))
    }

    /// Makes the links, and finishes their directories. It fails only if the command must end.
    pub(super) async fn sync_deferred_links(&self) -> Result<()> {
        let finish_directory = async |DeferredDirectory { directory, source, links }| {
            let visit_link = async |(pair, primary): (Pair, PathBuf)| {
                let path = directory.path.join(&pair.name);
                self.report_entry(&path, self.sync_link(&directory, pair, &primary).await).await
            };
            self.engine.walk.visit_files(links, visit_link).await?;
            match self.finish_directory(&directory, &source).await {
                Ok(()) => Ok(()),
                Err(error) => self.report_entry(&directory.path, Err(error)).await,
            }
        };
        let directories = std::mem::take(&mut *self.links.deferred_directories.lock());
        let links = directories.iter().flat_map(|directory| &directory.links);
        let primary_paths = BTreeSet::from_iter(links.map(|(_, primary)| primary.clone()));
        self.engine.walk.visit_directories(directories, finish_directory).await?;
        match &self.destination_root.location {
            Location::Local(root) if !self.options.dry_run => {
                record_linked_files(primary_paths.iter().map(|path| root.path.join(path))).await
            }
            _ => Ok(()),
        }
    }
}
