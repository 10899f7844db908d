//! A file's owning entry and a writable link to it. Linux skips a rename between two names of one inode.

use fuser::INodeNo;
use libc::O_RDONLY;
use truckee_directory::{Directories, FileKind, NewEntry, Precondition};
use truckee_mount::ThreadId;

use crate::page_cache::{TwoMounts, run_with_page_cache};

/// Links `link` to `file`, and returns the node IDs of both names.
async fn link_and_look_up(mounts: &TwoMounts) -> Vec<INodeNo> {
    let capability = mounts.open_with_library("file").await.get_capability().clone();
    let directories =
        Directories::new((*mounts.fixture.grid.create_client()).clone(), Default::default());
    let root = directories.open_root(&mounts.fixture.root).await.unwrap();
    let link = NewEntry { kind: FileKind::File, capability, is_owner: false };
    root.insert_entry(b"link", &link, Precondition::Absent).await.unwrap();
    let mut numbers = Vec::new();
    for name in [b"file", b"link"] {
        numbers
            .push(mounts.local.look_up_entry(INodeNo::ROOT, name, ThreadId(1)).await.unwrap().ino);
    }
    numbers
}

#[test]
fn rename_of_a_closed_file_onto_its_link_reaches_the_mount() {
    run_with_page_cache(async |mounts| {
        let numbers = link_and_look_up(mounts).await;
        assert_ne!(numbers[0], numbers[1]);
    });
}

/// A known bug: the descriptors of an open file must share one page cache.
#[test]
#[should_panic(expected = "Linux skips the rename")]
fn rename_of_an_open_file_onto_its_link_reaches_the_mount() {
    run_with_page_cache(async |mounts| {
        let _file = mounts.open_file("file", O_RDONLY).await;
        let numbers = link_and_look_up(mounts).await;
        assert_ne!(numbers[0], numbers[1], "Linux skips the rename");
    });
}
