//! Creates snapshots amid the programs and the faults, and checks the trees that they show.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::time::sleep;
use truckee_client::{Capability, Error, FileId};
use truckee_directory::{Directories, Directory, Entry, FileKind};
use truckee_testkit::SimulatedGrid;

use super::faults::read_without_servers;
use crate::checker::Name;
use crate::workload::Random;

/// Lower seeds create no snapshot.
pub const FIRST_SNAPSHOT_SEED: u64 = 1_000_000_000;

/// An owned file or directory.
#[derive(Clone, Debug, PartialEq)]
struct TreeFile {
    path: String,
    /// It is `None` for a directory, and for a file whose purge has begun.
    data: Option<Bytes>,
}

type Tree = BTreeMap<FileId, TreeFile>;

/// The snapshots of one seed.
#[derive(Default)]
pub(super) struct Snapshots {
    /// The tree that each acknowledged snapshot must show, if that is known.
    expected_trees: Mutex<BTreeMap<String, Option<Tree>>>,
}

/// Returns the owning entries of `directory`, each with its path and whether its purge has begun.
async fn list_owners(directory: &Directory, path: &str) -> Result<Vec<(Entry, String, bool)>> {
    let entries: Vec<Entry> = directory.stream_entries().try_collect().await?;
    let trash = directory.list_trash().await?.into_iter();
    let owners = (entries.into_iter().map(|entry| (entry, "", false)))
        .chain(trash.map(|trashed| (trashed.entry, " (trash)", trashed.is_purging)))
        .filter(|(entry, ..)| !entry.is_link());
    let add_path = |(entry, suffix, is_purging): (Entry, _, _)| {
        let path = format!("{path}/{}{suffix}", Name::from_bytes(&entry.name));
        (entry, path, is_purging)
    };
    Ok(owners.map(add_path).collect())
}

/// Reads everything that `roots` own. It fails if a file has two owners, or is missing before its purge.
async fn read_tree(directories: &Directories, roots: &[Capability]) -> Result<Tree> {
    let (mut tree, mut pending) = (Tree::new(), Vec::new());
    for (index, root) in roots.iter().enumerate() {
        pending.push((root.clone(), FileKind::Directory, format!("{index}:"), false));
    }
    while let Some((capability, kind, path, is_purging)) = pending.pop() {
        let read =
            async { directories.get_client().open_file(&capability).await?.read(0, 1 << 20).await };
        let data = match read.await {
            Err(Error::Deleted) if is_purging => None,
            Err(error) => bail!("cannot read {path}: {error}"),
            Ok(_) if kind == FileKind::Directory => {
                let owners = list_owners(&directories.open_root(&capability).await?, &path).await;
                for (entry, path, is_child_purging) in owners.context(path.clone())? {
                    let is_purging = is_purging || is_child_purging;
                    pending.push((entry.get_capability()?, entry.kind, path, is_purging));
                }
                None
            }
            Ok(read) => Some(read.data).filter(|_| !is_purging),
        };
        if let Some(other) = tree.get(&capability.get_file_id()) {
            bail!("a file has two owners: {} and {path}", other.path);
        }
        tree.insert(capability.get_file_id(), TreeFile { path, data });
    }
    Ok(tree)
}

fn connect_client(grid: &SimulatedGrid) -> Directories {
    Directories::new((*grid.create_client()).clone(), Default::default())
}

async fn read_snapshot(grid: &SimulatedGrid, roots: &[Capability], name: &str) -> Result<Tree> {
    let read = async { read_tree(&connect_client(grid).open_snapshot(name).await?, roots).await };
    read.await.with_context(|| format!("snapshot {name}"))
}

fn check_tree(name: &str, actual: &Tree, expected: &Tree) -> Result<()> {
    for file_id in actual.keys().chain(expected.keys()) {
        let (actual, expected) = (actual.get(file_id), expected.get(file_id));
        ensure!(actual == expected, "snapshot {name} has {actual:?}, expected {expected:?}");
    }
    Ok(())
}

impl Snapshots {
    /// Creates the snapshot `name` at a random time during a round.
    pub(super) async fn create_concurrent_snapshot(
        &self,
        grid: &SimulatedGrid,
        name: String,
        mut random: Random,
    ) {
        sleep(Duration::from_millis(random.generate_in(0..=700))).await;
        let result = grid.create_manager().0.create_snapshot(&name).await;
        tracing::info!("snapshot {name}: {result:?}");
        self.expected_trees.lock().extend(result.is_ok().then_some((name, None)));
    }

    /// Creates a snapshot while no program runs, so it must show the live tree. Also records what the
    /// earlier ones show.
    pub(super) async fn create_sequential_snapshot(
        &self,
        grid: &SimulatedGrid,
        roots: &[Capability],
    ) -> Result<()> {
        let names: Vec<_> = self.expected_trees.lock().keys().cloned().collect();
        for name in names {
            let tree = read_snapshot(grid, roots, &name).await?;
            self.expected_trees.lock().insert(name, Some(tree));
        }
        let tree = read_tree(&connect_client(grid), roots).await?;
        grid.create_manager().0.create_snapshot("sequential").await?;
        self.expected_trees.lock().insert("sequential".into(), Some(tree));
        Ok(())
    }

    /// Reads all snapshots without two racks, once the trash is purged. Returns their number.
    pub(super) async fn check_snapshots(
        &self,
        grid: &SimulatedGrid,
        roots: &[Capability],
    ) -> Result<usize> {
        let servers = grid.fork_generator().choose_subset(&grid.list_servers(), 2);
        read_without_servers(grid, &servers, || self.compare_snapshots(grid, roots)).await
    }

    async fn compare_snapshots(&self, grid: &SimulatedGrid, roots: &[Capability]) -> Result<usize> {
        let (live, mut trees) = (connect_client(grid), Vec::new());
        let mut expected_trees = self.expected_trees.lock().clone();
        for snapshot in &live.get_client().fetch_catalog().await?.snapshots {
            let tree = read_snapshot(grid, roots, &snapshot.name).await?;
            if let Some(Some(expected)) = expected_trees.remove(&snapshot.name) {
                check_tree(&snapshot.name, &tree, &expected)?;
            }
            trees.push((snapshot.name.clone(), tree));
        }
        ensure!(expected_trees.is_empty(), "snapshots are missing: {:?}", expected_trees.keys());
        // A file has an owner from its creation until its purge.
        let mut last_indexes = BTreeMap::new();
        for (index, (_, tree)) in trees.iter().enumerate() {
            for (file_id, TreeFile { path, .. }) in tree {
                if let Some(last_index) = last_indexes.insert(file_id, index) {
                    let name = &trees[last_index + 1].0;
                    ensure!(last_index + 1 == index, "snapshot {name} has no owner of {path}");
                }
            }
        }
        Ok(trees.len())
    }
}
