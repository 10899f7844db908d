//! Recreates local hard links and a grid's links.
//!
//! Of the names that one file has in the source, only its *primary* name gets a copy. The others become
//! links to that copy after the walk.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use truckee_client::FileId;
use truckee_directory::{Directory, NewEntry, Precondition, SourceFingerprint};

use super::destination::{DestinationDirectory, LocalDirectory, Location};
use super::extra_links::is_missing_entry;
use super::file::compute_local_fingerprint;
use super::local_records::LocalRecords;
use super::report::Action;
use super::{Pair, Synchronizer};
use crate::copy::{Ancestors, Node, Walk};
use crate::exit::ignore_deleted;
use crate::output::escape_path;

/// The source in the record of a local hard link.
pub const LINK_FINGERPRINT: SourceFingerprint = [0; _];

/// What all names of one file have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Identity {
    Local { device: u64, inode: u64 },
    Grid(Option<FileId>),
}

pub(super) fn get_identity(node: &Node) -> Identity {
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

/// The names that may be the primary one of each linked file, the preferred first.
pub type PrimaryPaths = BTreeMap<Identity, Vec<PathBuf>>;

/// The first link causes the scan.
pub type Links = OnceCell<PrimaryPaths>;

/// Finds the owning entry of each linked file below `root`, or all names of a local one.
pub(super) async fn find_primary_paths(root: &Node) -> Result<PrimaryPaths> {
    let root_paths = BTreeSet::from([PathBuf::new()]);
    let paths = Mutex::new(BTreeMap::from([(get_identity(root), root_paths)]));
    // The sync reports a directory that cannot be listed.
    let visit_entry = |path: &Path, node: Result<&Node>| {
        let (mut paths, Ok(node)) = (paths.lock(), node) else { return Ok(false) };
        if may_be_secondary_name(node) {
            paths.entry(get_identity(node)).or_default();
        }
        if let Some(names) = paths.get_mut(&get_identity(node)).filter(|_| !node.is_link()) {
            names.insert(path.into());
        }
        Ok(true)
    };
    // An owning entry does not show that it has links, and may precede them.
    let scan_count = if matches!(root, Node::Grid(..)) { 2 } else { 1 };
    for _ in 0..scan_count {
        Walk::default().scan_tree(root, Path::new(""), &Ancestors::default(), &visit_entry).await?;
    }
    Ok(paths.into_inner().into_iter().map(|(key, names)| (key, Vec::from_iter(names))).collect())
}

/// Sorts the `paths` of one local file by their entries below the grid's directory `root`. Their owner
/// stays the primary name, and so keeps its file, with its versions and its links from other trees.
async fn sort_by_ownership(root: &Directory, paths: &mut Vec<PathBuf>) -> Result<()> {
    let mut entries = Vec::new();
    for path in paths.drain(..) {
        let node = match find_grid_node(root, &path).await {
            Err(error) if is_missing_entry(&error) => None,
            result => ignore_deleted(result)?.filter(|node| !node.is_directory()),
        };
        entries.push((path, node));
    }
    let links = entries.iter().flat_map(|(_, node)| node).filter(|node| node.is_link());
    let linked_ids = BTreeSet::from_iter(links.map(Node::get_file_id));
    entries.sort_by_key(|(_, node)| match node {
        Some(node) if !node.is_link() => u8::from(!linked_ids.contains(&node.get_file_id())),
        // As the owner, it would give write access to the file of all names.
        Some(node) if node.is_read_only_link() => 3,
        _ => 2,
    });
    paths.extend(entries.into_iter().map(|(path, _)| path));
    Ok(())
}

/// Returns whether two local paths with equal device and inode numbers are different files, as they can
/// be in an export of several file systems.
fn is_other_file(first_path: &Path, second_path: &Path) -> bool {
    let read_fingerprint =
        |path: &Path| path.symlink_metadata().ok().map(|it| compute_local_fingerprint(&it));
    // A write between the reads makes one file differ from itself.
    let (before, second, after) =
        (read_fingerprint(first_path), read_fingerprint(second_path), read_fingerprint(first_path));
    before == after && before != second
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
pub(super) async fn record_linked_files(paths: impl Iterator<Item = PathBuf>) -> Result<()> {
    let mut directories = BTreeMap::<_, Vec<_>>::new();
    for path in paths {
        if let (Some(parent), Some(name), Ok(metadata)) =
            (path.parent(), path.file_name(), path.symlink_metadata())
        {
            directories.entry(parent.to_owned()).or_default().push((name.to_owned(), metadata));
        }
    }
    for (path, files) in directories {
        let records = LocalRecords::open(&path, false)?;
        let directory = LocalDirectory::new(path, records)?;
        for (name, metadata) in files {
            directory.fetch_history(&name, &metadata).await?;
        }
    }
    Ok(())
}

impl Synchronizer {
    /// Returns the path of the primary name, if `pair` is to become a link.
    pub(super) async fn find_link_target(
        &self,
        parent: &DestinationDirectory,
        pair: &Pair,
    ) -> Result<Option<PathBuf>> {
        let source = &pair.source;
        // A local disk has no links to directories, and each hard link gives write access.
        let needs_copy = parent.is_local && (source.is_directory() || source.is_read_only_link());
        if !may_be_secondary_name(source) || needs_copy {
            return Ok(None);
        }
        let paths = self.links.get_or_try_init(|| Box::pin(self.choose_primary_paths())).await?;
        let is_same_file = |primary: &&PathBuf| match (&self.source_root, source) {
            (Node::Local(root, _), Node::Local(path, _)) => {
                !is_other_file(&root.join(primary), path)
            }
            _ => true,
        };
        let primary = paths.get(&get_identity(source)).into_iter().flatten().find(is_same_file);
        Ok(primary.filter(|primary| **primary != parent.path.join(&pair.name)).cloned())
    }

    async fn choose_primary_paths(&self) -> Result<PrimaryPaths> {
        let mut paths = find_primary_paths(&self.source_root).await?;
        if let Some(root) = self.destination_root.get_grid_directory() {
            let groups = paths.values_mut().filter(|paths| paths.len() > 1).collect();
            Walk::default()
                .visit_files(groups, async |it| sort_by_ownership(root, it).await)
                .await?;
        }
        Ok(paths)
    }

    pub(super) async fn sync_link(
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
        // The update of its former file may have replaced a link with a copy.
        pair.existing = parent.refresh_child(&pair.name, pair.existing.as_ref()).await?;
        // A hard link does not state its access, so an existing link keeps its own.
        let is_read_only = match &pair.source {
            Node::Local(..) => pair.existing.as_ref().is_some_and(Node::is_read_only_link),
            Node::Grid(..) => pair.source.is_read_only_link(),
        };
        let is_up_to_date = |existing: &&Node| {
            Some(get_identity(existing)) == target.as_ref().map(get_identity)
                && existing.is_read_only_link() == is_read_only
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
            // No entry of a directory can replace that of a file in one change.
            Some(existing) if pair.source.is_directory() => {
                self.remove_blocking_file(parent, &pair, existing).await?;
                Precondition::Absent
            }
            Some(existing) => {
                let precondition = self.check_replaceable(parent, &pair.name, existing).await?;
                Box::pin(self.detach_links_before_replacement(existing, Some(&pair.source)))
                    .await?;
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
                let read_capability = capability.to_read().filter(|_| is_read_only);
                let capability = read_capability.unwrap_or(capability);
                let entry = NewEntry { kind: source.get_kind(), capability, is_owner: false };
                self.report.steps.record_step();
                directory.insert_entry(pair.name.as_bytes(), &entry, precondition).await?;
            }
            _ => {}
        }
        Ok(Some(Action::Link))
    }
}
