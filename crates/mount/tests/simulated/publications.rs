//! An unlock or a rename returns only once the changes that it publishes are committed.

use fuser::LockType::{Read, Unlock, Write};
use fuser::{INodeNo, OpenFlags, Owner};
use libc::{O_CREAT, O_RDWR, O_TRUNC, O_WRONLY};
use truckee_mount::LockKind::{Flock, Posix};
use truckee_mount::{Creation, ThreadId};

use crate::page_cache::{TwoMounts, run_with_page_cache, set_lock};
use crate::process::Process;
use crate::support::Descriptor;

async fn open_lock_file(mounts: &TwoMounts) -> Descriptor<'_> {
    mounts.create_file("lock", "").await;
    mounts.open_file("lock", O_RDWR).await
}

#[test]
fn unlock_commits_the_rewrite_of_a_holder_that_has_also_written_outside_a_lock() {
    run_with_page_cache(async |mounts| {
        let process = Process::new(&mounts.local, 1);
        let locked = process.open_file("file", O_RDWR).await.unwrap();
        locked.write_bytes(0, "O").await.unwrap();
        locked.lock_file().await;
        let writer = process.open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
        writer.write_bytes(0, "new").await.unwrap();
        locked.unlock_file().await;
        assert_eq!(mounts.read_remotely("file").await, "new");
    });
}

#[test]
fn end_of_a_write_lock_commits_the_other_files_of_its_holder() {
    for change in ["write", "store", "rewrite"] {
        for end in ["unlock", "downgrade", "close", "release"] {
            run_with_page_cache(async |mounts| {
                let lock_file = open_lock_file(mounts).await;
                let owner = (if end == "close" { Posix } else { Flock }, 0);
                set_lock(&lock_file, owner, Write).await.unwrap();
                let flags = if change == "rewrite" { O_RDWR | O_TRUNC } else { O_RDWR };
                let file = mounts.open_file("file", flags).await;
                match change {
                    "store" => mounts.pages.store_bytes(&file, 0, "new").await,
                    _ => file.write_bytes(0, "new").await.unwrap(),
                }
                match end {
                    "unlock" => set_lock(&lock_file, owner, Unlock).await.unwrap(),
                    "downgrade" => set_lock(&lock_file, owner, Read).await.unwrap(),
                    _ => lock_file.close_file().await,
                }
                if end == "release" {
                    lock_file.release_file().await;
                }
                assert_eq!(mounts.read_remotely("file").await, "new", "{change}, {end}");
            });
        }
    }
}

#[test]
fn unlock_leaves_a_rewrite_of_another_file_that_its_lock_does_not_protect() {
    for case in ["earlier rewrite", "other process", "release without close"] {
        run_with_page_cache(async |mounts| {
            let lock_file = open_lock_file(mounts).await;
            if case != "earlier rewrite" {
                set_lock(&lock_file, (Flock, 1), Write).await.unwrap();
            }
            let writer = Process::new(&mounts.local, if case == "other process" { 2 } else { 1 });
            let file = writer.open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
            set_lock(&lock_file, (Flock, 1), Write).await.unwrap();
            file.write_bytes(0, "part").await.unwrap();
            match case {
                "release without close" => lock_file.release_file().await,
                _ => set_lock(&lock_file, (Flock, 1), Unlock).await.unwrap(),
            }
            assert_eq!(mounts.read_remotely("file").await, "old", "{case}");
        });
    }
}

#[test]
fn rename_commits_stores_into_a_mapping() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_RDWR).await;
        mounts.pages.store_bytes(&file, 0, "new").await;
        Process::new(&mounts.local, 1).rename_file("file", "result").await.unwrap();
        assert_eq!(mounts.read_remotely("result").await, "new");
    });
}

#[test]
fn rename_of_a_directory_commits_the_files_below_it() {
    run_with_page_cache(async |mounts| {
        let (process, caller) = (Process::new(&mounts.local, 1), ThreadId(1));
        process.create_directory("draft").await.unwrap();
        let parent = mounts.local.look_up_entry(INodeNo::ROOT, b"draft", caller).await.unwrap().ino;
        let owner = Owner { uid: 0, gid: 0, supplementary_gid: None };
        let creation = Creation { parent, name: "frame".into(), mode: 0o644, owner, caller };
        let flags = (OpenFlags(O_RDWR | O_CREAT), fuser::WriteFlags::empty());
        let handle = mounts.local.create_open_file(&creation, flags.0).await.unwrap().1;
        mounts.local.write_file(handle, 0, "new".into(), flags, caller).await.unwrap();
        process.rename_file("draft", "result").await.unwrap();
        let parent = mounts.remote.look_up_entry(INodeNo::ROOT, b"result", caller).await.unwrap();
        let frame = mounts.remote.look_up_entry(parent.ino, b"frame", caller).await.unwrap();
        assert_eq!(frame.size, 3);
    });
}
