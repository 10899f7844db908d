//! Finds an overlap through an SMB or NFS export of a mount, whose inode numbers say nothing.
//!
//! Only directories with equal names can be the same. A temporary file in the destination's one decides.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use truckee_directory::{Attributes, Directory, FileKind};

use super::destination::TEMPORARY_PREFIX;
use crate::copy::Node;
use crate::output::escape_path;

/// The directories that a scan has listed, each with the sum of the hashes of its names.
pub struct Listings(Mutex<HashMap<PathBuf, (Node, u64)>>);

impl Listings {
    pub fn new(root: &Node) -> Self {
        Self(Mutex::new(HashMap::from([(PathBuf::new(), (root.clone(), 0))])))
    }

    /// Records the entry `node` at `path`. If `is_listed`, the scan continues with its entries.
    pub fn record_entry(&self, path: &Path, node: &Node, is_listed: bool) {
        let (mut directories, mut hasher) = (self.0.lock(), DefaultHasher::new());
        path.file_name().hash(&mut hasher);
        if let Some((_, sum)) = path.parent().and_then(|parent| directories.get_mut(parent)) {
            *sum = sum.wrapping_add(hasher.finish());
        }
        if is_listed && node.is_owned_directory() {
            directories.insert(path.into(), (node.clone(), 0));
        }
    }

    /// Returns the directories that have the names of the root of `other`. With `skips_copies`, it
    /// omits one if `other` has those names at its path too.
    fn list_candidates(&self, other: &Self, skips_copies: bool) -> Vec<(PathBuf, Node)> {
        let (directories, other) = (self.0.lock(), other.0.lock());
        let find_sum = |path: &Path| other.get(path).map(|(_, sum)| *sum);
        let candidates = directories.iter().filter(|(path, (_, sum))| {
            find_sum(Path::new("")) == Some(*sum) && !(skips_copies && find_sum(path) == Some(*sum))
        });
        candidates.map(|(path, (node, _))| (path.clone(), node.clone())).collect()
    }

    fn get_root(&self) -> Node {
        self.0.lock()[Path::new("")].0.clone()
    }
}

async fn open_grid_directory(node: &Node) -> Result<Directory> {
    let Node::Grid(directories, origin) = node else {
        unreachable!("the caller has matched the node")
    };
    Ok(directories.open_root(origin.open_file(directories).await?.get_capability()).await?)
}

/// Returns the path of the one of `sources` that is the directory `destination`. If that takes no
/// new file, the sync can add nothing to it either.
async fn find_same_directory(
    destination: &Node,
    sources: Vec<(PathBuf, Node)>,
) -> Result<Option<PathBuf>> {
    if sources.is_empty() {
        return Ok(None);
    }
    let name =
        format!("{TEMPORARY_PREFIX}{:x}", truckee_format::Entropy::from_system().generate_u128());
    let find_probe = async {
        for (path, source) in sources {
            let has_probe = match &source {
                Node::Local(directory, _) => directory.join(&name).symlink_metadata().is_ok(),
                Node::Grid(..) => {
                    open_grid_directory(&source).await?.find_entry(name.as_bytes()).await?.is_some()
                }
            };
            if has_probe {
                return Ok(Some(path));
            }
        }
        Ok(None)
    };
    if let Node::Local(directory, _) = destination {
        let mut builder = tempfile::Builder::new();
        let Ok(_probe) = builder.prefix(&name).rand_bytes(0).tempfile_in(directory) else {
            return Ok(None);
        };
        return find_probe.await;
    }
    let directory = open_grid_directory(destination).await?;
    let creation = directory.create_file(name.as_bytes(), Attributes::new(FileKind::File), "");
    let Ok((probe, ..)) = Box::pin(creation).await else { return Ok(None) };
    let result = find_probe.await;
    Box::pin(directory.delete_entry(&probe)).await?;
    result
}

/// Fails if either root is a directory of the other tree. Unless `destination_exists`, `destination` has
/// only its deepest existing ancestor.
pub async fn check_exports(
    source: &Listings,
    destination: &Listings,
    destination_exists: bool,
) -> Result<()> {
    let candidates = source.list_candidates(destination, destination_exists);
    let path = find_same_directory(&destination.get_root(), candidates).await?;
    ensure!(
        path.is_none(),
        "the source contains its copy, below '{}'",
        escape_path(&path.unwrap_or_default())
    );
    for (path, directory) in destination.list_candidates(source, true) {
        let same_path = find_same_directory(&directory, vec![(path, source.get_root())]).await?;
        ensure!(
            same_path.is_none(),
            "the destination contains the source, as '{}'",
            escape_path(&same_path.unwrap_or_default())
        );
    }
    Ok(())
}
