//! Refuses a source and a destination that overlap, before the first change.
//!
//! A second alias, a link or a mount can give one directory two unrelated paths. No directory records its
//! parent, so this searches both trees.

use std::collections::{BTreeMap, HashSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use truckee_directory::Directories;
use truckee_mount::{compute_file_inode_number, extract_file_bits};

use super::SyncOptions;
use super::export_probe::{Listings, check_exports};
use super::moved_entries::UnlistedEntries;
use crate::copy::mounts::{is_in_mount, is_placeholder};
use crate::copy::{Ancestors, Node, Walk};
use crate::exit::UsageError;
use crate::output::escape_path;
use crate::target::Target;

/// Identifies a file of a grid both there and in a mount. A directory has one inode number for each of its paths.
#[derive(PartialEq, Eq, Hash)]
enum FileKey {
    File { inode_number: u64 },
    Directory { file_bits: u64 },
}

fn compute_file_key(node: &Node) -> Option<FileKey> {
    let inode_number = match node {
        Node::Local(_, metadata) => metadata.ino(),
        Node::Grid(..) => compute_file_inode_number(node.get_file_id()?),
    };
    Some(match node.is_directory() {
        true => FileKey::Directory { file_bits: extract_file_bits(inode_number) },
        false => FileKey::File { inode_number },
    })
}

/// The nodes through which the source reaches files that other trees may own.
#[derive(Default)]
pub struct SourceNodes {
    /// The source's root, and a directory of each local file system below it.
    roots: BTreeMap<Option<u64>, Node>,
    /// The files and directories that its links lead to. A mount does not show which files are links, so it
    /// contributes all its files.
    linked_keys: HashSet<FileKey>,
    /// Whether each local device is a mount.
    devices: BTreeMap<u64, bool>,
    pub unlisted_entries: UnlistedEntries,
}

impl SourceNodes {
    /// Fails if the destination's `node` is a part of the source.
    pub fn check_not_source(&self, node: &Node) -> Result<()> {
        let is_source = self.roots.values().any(|root| node.is_same_file(root))
            || compute_file_key(node).is_some_and(|key| self.linked_keys.contains(&key));
        ensure!(!is_source || node.is_link(), "the destination's directory contains the source");
        Ok(())
    }

    fn record_node(&mut self, node: &Node) {
        match node {
            Node::Local(_, metadata) if metadata.is_dir() => {
                self.roots.entry(Some(metadata.dev())).or_insert_with(|| node.clone());
            }
            Node::Local(path, metadata)
                if *self.devices.entry(metadata.dev()).or_insert_with(|| is_in_mount(path)) =>
            {
                let target = is_placeholder(path, metadata)
                    .then(|| Node::from_local_path(path).ok())
                    .flatten();
                self.linked_keys.extend(compute_file_key(target.as_ref().unwrap_or(node)));
            }
            _ if node.is_link() => self.linked_keys.extend(compute_file_key(node)),
            _ => {}
        }
    }
}

/// Returns the nodes of `target` and of its ancestors as far as they exist, the deepest last, and
/// whether that is `target`.
async fn resolve_path(target: (&Target, &Directories)) -> Result<(Vec<Node>, bool)> {
    let (target, directories) = target;
    if let Some(path) = target.to_local_path() {
        let absolute_path = std::path::absolute(path)?;
        let existing_path = absolute_path.ancestors().find_map(|it| it.canonicalize().ok());
        let existing_path = existing_path.unwrap_or_default();
        let mut nodes = Vec::from_iter(existing_path.ancestors().flat_map(Node::from_local_path));
        nodes.reverse();
        return Ok((nodes, path.exists()));
    }
    let mut directory = target.open_names(directories, &[]).await?;
    let mut nodes = vec![Node::from_directory(&directory)];
    for name in target.list_names()? {
        let Some(entry) = directory.find_entry(&name).await? else { return Ok((nodes, false)) };
        directory = directory.open_directory(&entry).await?;
        nodes.push(Node::from_directory(&directory));
    }
    Ok((nodes, true))
}

/// Fails if the source leads to the directory `copy`. Returns its nodes, and the paths of its directories.
async fn search_source(
    root: &Node,
    copy: &Node,
    listings: &Listings,
) -> Result<(SourceNodes, HashSet<PathBuf>)> {
    let mut nodes = SourceNodes::default();
    nodes.roots.insert(None, root.clone());
    nodes.record_node(root);
    let (nodes, paths) = (Mutex::new(nodes), Mutex::new(HashSet::new()));
    let visited_ids = Mutex::new(HashSet::from([root.get_file_id()]));
    let linked_directories = Mutex::new(Vec::new());
    // The sync reports an entry that cannot be read.
    let visit_entry = |path: &Path, node: Result<&Node>| {
        let Ok(node) = node else { return Ok(false) };
        ensure!(
            !node.is_same_file(copy),
            "the source contains its copy, below '{}'",
            escape_path(path)
        );
        nodes.lock().record_node(node);
        nodes.lock().unlisted_entries.insert_entry(path, node);
        listings.record_entry(path, node, true);
        if !node.is_directory() {
            return Ok(false);
        }
        paths.lock().insert(path.to_owned());
        if node.is_link() {
            linked_directories.lock().push((path.to_owned(), node.clone()));
            return Ok(false);
        }
        Ok(node.get_file_id().is_none() || visited_ids.lock().insert(node.get_file_id()))
    };
    let mut next_root = Some((PathBuf::new(), root.clone()));
    while let Some((path, directory)) = next_root {
        Walk::default().scan_tree(&directory, &path, &Ancestors::default(), &visit_entry).await?;
        next_root = std::iter::from_fn(|| linked_directories.lock().pop())
            .find(|(_, link)| visited_ids.lock().insert(link.get_file_id()));
    }
    Ok((nodes.into_inner(), paths.into_inner()))
}

/// Fails if a sync of `source`, whose node is `source_root`, would change that source. Without
/// `--delete`, it enters only the destination's directories that the source has too.
pub async fn check_overlap(
    (source, source_root): ((&Target, &Directories), &Node),
    destination: (&Target, &Directories),
    options: &SyncOptions,
) -> Result<SourceNodes> {
    let (destination_path, destination_exists) = resolve_path(destination).await?;
    ensure!(
        !destination_path.iter().any(|node| node.is_same_file(source_root)),
        UsageError("the destination is the source, or is inside it".into())
    );
    if !source_root.is_directory() || source_root.is_in_snapshot() {
        return Ok(SourceNodes::default());
    }
    let copy = destination_path.last().context("the destination has no existing ancestor")?;
    if destination_exists {
        ensure!(
            !resolve_path(source).await?.0.iter().any(|node| node.is_same_file(copy)),
            UsageError("the source is inside the destination".into())
        );
    }
    let [source_listings, listings] = [source_root, copy].map(Listings::new);
    let (source_nodes, source_paths) = search_source(source_root, copy, &source_listings).await?;
    let visit_entry = |path: &Path, node: Result<&Node>| {
        let Ok(node) = node else { return Ok(false) };
        let is_listed = destination_exists
            && node.is_directory()
            && (options.delete || source_paths.contains(path));
        listings.record_entry(path, node, is_listed);
        if destination_exists && node.is_directory() {
            (source_nodes.check_not_source(node))
                .with_context(|| format!("cannot sync '{}'", escape_path(path)))?;
        }
        Ok(is_listed)
    };
    Walk::default().scan_tree(copy, Path::new(""), &Ancestors::default(), &visit_entry).await?;
    if !options.dry_run && source_root.get_file_id().is_none() != copy.get_file_id().is_none() {
        Box::pin(check_exports(&source_listings, &listings, destination_exists)).await?;
    }
    Ok(source_nodes)
}
