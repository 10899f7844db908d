//! Finds the trash below a directory.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::TryStreamExt;
use truckee_directory::{Directory, Entry, FileKind, TrashedEntry, escape_name};

/// A trash entry, with the directory that holds it and that directory's path.
pub struct Item {
    pub directory: Directory,
    pub prefix: Vec<u8>,
    pub trashed: TrashedEntry,
}

impl Item {
    pub fn format_path(&self) -> String {
        escape_name(&[&self.prefix[..], &self.trashed.entry.name].concat())
    }
}

pub async fn list_owned_directories(directory: &Directory) -> Result<Vec<Entry>> {
    let is_owned =
        |entry: &Entry| std::future::ready(entry.kind == FileKind::Directory && entry.is_owner);
    Ok(directory.stream_entries().try_filter(is_owned).try_collect().await?)
}

/// Opens the subdirectory of `entry`, unless it is deleted.
pub async fn open_child(directory: &Directory, entry: &Entry) -> Result<Option<Directory>> {
    match directory.open_directory(entry).await {
        Err(error) if error.is_deleted() => Ok(None),
        result => Ok(Some(result?)),
    }
}

/// Returns the trash below `root`, and the directories that were visited. With `enters_trash`, it
/// also visits removed directories.
pub async fn collect_trash(
    root: Directory,
    enters_trash: bool,
) -> Result<(Vec<Item>, Vec<Directory>)> {
    let (mut items, mut directories) = (Vec::new(), Vec::new());
    let (mut visited, mut pending) =
        (BTreeSet::from([root.get_file_id()]), vec![(root, Vec::new())]);
    while let Some((directory, prefix)) = pending.pop() {
        let trash = match directory.list_trash().await {
            Err(error) if error.is_deleted() && !prefix.is_empty() => continue,
            result => result?,
        };
        let mut children = list_owned_directories(&directory).await?;
        let removed = trash.iter().filter(|trashed| enters_trash && !trashed.is_purging);
        children.extend(removed.map(|trashed| trashed.entry.clone()));
        for entry in children {
            if entry.kind == FileKind::Directory && entry.is_owner && visited.insert(entry.file_id)
            {
                let prefix = [&prefix[..], &entry.name, b"/"].concat();
                pending.extend(open_child(&directory, &entry).await?.map(|child| (child, prefix)));
            }
        }
        let build_item =
            |trashed| Item { directory: directory.clone(), prefix: prefix.clone(), trashed };
        items.extend(trash.into_iter().map(build_item));
        directories.push(directory);
    }
    Ok((items, directories))
}
