//! A file's owning entry and a writable link to it. Linux skips a rename between two names of one inode.

use fuser::{FileType, INodeNo, OpenFlags};
use libc::{O_RDONLY, O_RDWR};
use truckee_directory::{Directories, FileKind, NewEntry, Precondition};
use truckee_mount::ThreadId;

use crate::page_cache::{TwoMounts, run_with_page_cache};
use crate::process::Process;

/// Links `link` to `file`, and returns the node IDs of both names.
async fn link_and_look_up(mounts: &TwoMounts) -> Vec<INodeNo> {
    link_and_look_up_as(mounts, ThreadId(1)).await
}

pub async fn link_and_look_up_as(mounts: &TwoMounts, caller: ThreadId) -> Vec<INodeNo> {
    let capability = mounts.open_with_library("file").await.get_capability().clone();
    let directories =
        Directories::new((*mounts.fixture.grid.create_client()).clone(), Default::default());
    let root = directories.open_root(&mounts.fixture.root).await.unwrap();
    let link = NewEntry { kind: FileKind::File, capability, is_owner: false };
    root.insert_entry(b"link", &link, Precondition::Absent).await.unwrap();
    let mut numbers = Vec::new();
    for name in [b"file", b"link"] {
        numbers.push(mounts.local.look_up_entry(INodeNo::ROOT, name, caller).await.unwrap().ino);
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

#[test]
fn rename_of_an_open_file_onto_its_link_reaches_the_mount() {
    run_with_page_cache(async |mounts| {
        let _file = mounts.open_file("file", O_RDONLY).await;
        let numbers = link_and_look_up(mounts).await;
        assert_ne!(numbers[0], numbers[1], "Linux skips the rename");
    });
}

#[test]
fn descriptors_of_a_file_and_its_link_share_one_inode() {
    run_with_page_cache(async |mounts| {
        let process = Process::new(&mounts.local, 1);
        let file = process.open_file("file", O_RDWR).await.unwrap();
        link_and_look_up(mounts).await;
        for name in ["link", "file", "link"] {
            assert_eq!(process.open_file(name, O_RDWR).await.unwrap().number, file.number);
        }
    });
}

#[test]
fn concurrent_opens_of_a_closed_file_and_its_link_share_one_inode() {
    run_with_page_cache(async |mounts| {
        link_and_look_up(mounts).await;
        let [first, second] = [1, 2].map(|pid| Process::new(&mounts.local, pid));
        first.open_file("file", O_RDWR).await.unwrap().close_file().await.unwrap();
        // The second process opens the link between the first one's lookup and its `open`.
        let found = mounts.local.look_up_entry(INodeNo::ROOT, b"file", first.caller).await.unwrap();
        let link = second.open_file("link", O_RDWR).await.unwrap();
        mounts.local.open_file(found.ino, OpenFlags(O_RDWR), first.caller).await.unwrap();
        assert_eq!(found.ino, link.number);
    });
}

#[test]
fn link_to_a_deleted_file_is_a_dangling_symbolic_link() {
    run_with_page_cache(async |mounts| {
        link_and_look_up(mounts).await;
        mounts.open_with_library("file").await.delete().await.unwrap();
        let (volume, caller) = (&mounts.local, ThreadId(1));
        let found = volume.look_up_entry(INodeNo::ROOT, b"link", caller).await.unwrap();
        let current = volume.get_attributes(found.ino, None, caller).await.unwrap();
        assert_eq!([found.kind, current.kind], [FileType::Symlink; 2]);
        assert_eq!(volume.read_link(found.ino).await.unwrap(), ".truckee-deleted/link");
        Process::new(volume, 1).remove_file("link").await.unwrap();
    });
}
