//! Inspects the retained versions of the root directory's files, through a new client.

use truckee_directory::{Directories, Directory};

use crate::page_cache::TwoMounts;

pub async fn open_root(mounts: &TwoMounts) -> Directory {
    let client = (*mounts.fixture.grid.create_client()).clone();
    Directories::new(client, Default::default()).open_root(&mounts.fixture.root).await.unwrap()
}

/// Returns the first 4 KiB of each retained version of `name`, the newest first. It also checks that no
/// save has copied a file to the trash.
pub async fn read_versions(mounts: &TwoMounts, name: &str) -> Vec<String> {
    let (root, mut contents) = (open_root(mounts).await, Vec::new());
    assert_eq!(root.list_trash().await.unwrap().len(), 0);
    let file = root.open_file(&root.get_entry(name.as_bytes()).await.unwrap()).await.unwrap();
    for retained in file.list_versions().await.unwrap() {
        let reader = Box::pin(file.open_version(retained.version)).await.unwrap();
        contents.push(String::from_utf8(reader.read(0, 4096).await.unwrap().into()).unwrap());
    }
    contents
}
