//! Inspects the trash of the root directory.

use truckee_directory::{Directories, Directory};

use crate::page_cache::TwoMounts;

async fn open_root(mounts: &TwoMounts) -> Directory {
    let client = (*mounts.fixture.grid.create_client()).clone();
    Directories::new(client, Default::default()).open_root(&mounts.fixture.root).await.unwrap()
}

pub async fn count_trash_entries(mounts: &TwoMounts) -> usize {
    open_root(mounts).await.list_trash().await.unwrap().len()
}

/// Returns the contents of the trash entries with `name`, the newest first.
pub async fn read_trash(mounts: &TwoMounts, name: &str) -> Vec<String> {
    let (root, mut contents) = (open_root(mounts).await, Vec::new());
    for trashed in root.list_restorable_entries().await.unwrap() {
        if trashed.entry.name == name.as_bytes() {
            let file = root.open_file(&trashed.entry).await.unwrap();
            let data = file.read(0, 4096).await.unwrap().data;
            contents.push(String::from_utf8(data.into()).unwrap());
        }
    }
    contents
}
