//! Finds the files that a purge below a root will delete.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::bail;
use futures::{StreamExt, stream};
use truckee_client::FileId;
use truckee_directory::{Directories, Directory, Entry};

use super::{is_owned_directory, list_entries};
use crate::aliases::AliasStore;
use crate::copy::{Ancestors, Node, Walk};
use crate::directories::check_live_directory;
use crate::output::escape_path;

const MAX_CONCURRENT_DIRECTORIES: usize = 32;

/// An entry below the root.
struct Item {
    parent: Directory,
    entry: Entry,
    path: PathBuf,
    /// The path of the first trash entry on the way to it.
    removed_path: Option<PathBuf>,
}

async fn list_items(
    directory: Directory,
    path: PathBuf,
    removed_path: Option<PathBuf>,
) -> anyhow::Result<Vec<Item>> {
    let entries = list_entries(&directory).await?.into_values().map(|entry| (entry, false));
    let trash = directory.list_trash().await?.into_iter().map(|trashed| (trashed.entry, true));
    let build_item = |(entry, is_trashed): (Entry, bool)| {
        let path = path.join(OsStr::from_bytes(&entry.name));
        let removed_path = removed_path.clone().or(is_trashed.then(|| path.clone()));
        Item { parent: directory.clone(), entry, path, removed_path }
    };
    Ok(entries.chain(trash).filter(|(entry, _)| !entry.is_link()).map(build_item).collect())
}

/// Returns the path of the trash entry that has each such file. It skips the directories that it cannot read.
pub(super) async fn find_trashed_files(root: Directory) -> HashMap<FileId, PathBuf> {
    scan_items(list_items(root, PathBuf::new(), None).await.unwrap_or_default()).await
}

/// Fails if the file `file_id` is in a trash that the schedule of one of the user's aliases lists. No file
/// records its directory, and a removal does not mark it. It skips the directories that it cannot read.
pub(super) async fn check_alias_trash(live: &Directories, file_id: FileId) -> anyhow::Result<()> {
    let aliases = AliasStore::open(live.get_client())?;
    for name in aliases.list_aliases()? {
        let root = aliases.load_alias(&name)?;
        let list_directories =
            async { live.open_root(&root).await?.list_scheduled_directories().await };
        let Ok(capabilities) = Box::pin(list_directories).await else { continue };
        let list_trash = async |capability| -> anyhow::Result<Vec<Item>> {
            let parent = live.open_root(&capability).await?;
            let build_item = |entry: Entry| {
                let path = PathBuf::from(OsStr::from_bytes(&entry.name));
                Item { parent: parent.clone(), entry, removed_path: Some(path.clone()), path }
            };
            let entries = parent.list_trash().await?.into_iter().map(|trashed| trashed.entry);
            Ok(entries.filter(|entry| !entry.is_link()).map(build_item).collect())
        };
        let listings = stream::iter(capabilities.into_iter().chain([root])).map(list_trash);
        let items = listings.buffered(MAX_CONCURRENT_DIRECTORIES).map(Result::unwrap_or_default);
        if let Some(path) = scan_items(items.concat().await).await.get(&file_id) {
            bail!(
                "the file is in the trash below '{name}:', with the entry '{}'; restore it by its path",
                escape_path(path)
            );
        }
    }
    Ok(())
}

/// Fails unless a directory below one of the user's aliases owns the file `file_id`. Nothing else shows that the
/// file is in no trash. It skips the directories that it cannot read.
pub(super) async fn check_alias_owner(live: &Directories, file_id: FileId) -> anyhow::Result<()> {
    let (aliases, has_owner) = (AliasStore::open(live.get_client())?, AtomicBool::new(false));
    let visit_entry = |_: &Path, node: anyhow::Result<&Node>| {
        let is_owner = node.is_ok_and(|it| !it.is_link() && it.get_file_id() == Some(file_id));
        Ok(!has_owner.fetch_or(is_owner, Ordering::Relaxed))
    };
    for name in aliases.list_aliases()? {
        let Ok(root) = live.open_root(&aliases.load_alias(&name)?).await else { continue };
        if check_live_directory(&root).await.is_ok() {
            let (node, ancestors) = (Node::from_directory(&root), Ancestors::default());
            Walk::default().scan_tree(&node, Path::new(""), &ancestors, &visit_entry).await?;
        }
        if has_owner.load(Ordering::Relaxed) {
            return Ok(());
        }
    }
    bail!(
        "the file was not found below any of your aliases, so it may be in a trash whose purge will delete it; \
         restore it by its path, or use --force if it has no directory or you know that it is not removed"
    )
}

/// Returns the `removed_path` of each file among and below `items` that has one.
async fn scan_items(mut items: Vec<Item>) -> HashMap<FileId, PathBuf> {
    let (mut paths, mut visited) = (HashMap::new(), HashSet::new());
    while !items.is_empty() {
        paths.extend(
            items.iter().filter_map(|it| Some((it.entry.file_id, it.removed_path.clone()?))),
        );
        items.retain(|it| is_owned_directory(&it.entry) && visited.insert(it.entry.file_id));
        let listings =
            stream::iter(items).map(async |Item { parent, entry, path, removed_path }| {
                list_items(parent.open_directory(&entry).await?, path, removed_path).await
            });
        items = listings
            .buffered(MAX_CONCURRENT_DIRECTORIES)
            .map(Result::unwrap_or_default)
            .concat()
            .await;
    }
    paths
}
