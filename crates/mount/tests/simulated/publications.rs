//! An unlock or a rename returns only once the changes that it publishes are committed.

use fuser::LockType::{Read, Unlock, Write};
use fuser::{Errno, INodeNo, OpenFlags, Owner};
use libc::{O_CREAT, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};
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
    for change in ["write", "store"] {
        for end in ["unlock", "downgrade", "close", "release"] {
            run_with_page_cache(async |mounts| {
                let lock_file = open_lock_file(mounts).await;
                let owner = (if end == "close" { Posix } else { Flock }, 0);
                set_lock(&lock_file, owner, Write).await.unwrap();
                let file = mounts.open_file("file", O_RDWR).await;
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
fn unlock_leaves_a_rewrite_that_began_under_the_lock_of_another_process() {
    for is_child in [false, true] {
        run_with_page_cache(async |mounts| {
            let lock_file = open_lock_file(mounts).await;
            mounts.pages.parent_pids.lock().extend(is_child.then_some((2, 1)));
            set_lock(&lock_file, (Flock, 1), Write).await.unwrap();
            let writer = Process::new(&mounts.local, 2);
            let file = writer.open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
            set_lock(&lock_file, (Flock, 1), Unlock).await.unwrap();
            file.write_bytes(0, "part").await.unwrap();
            let writer_lock = writer.open_file("lock", O_RDWR).await.unwrap();
            writer_lock.lock_file().await;
            writer_lock.unlock_file().await;
            assert_eq!(mounts.read_remotely("file").await, "old", "{is_child}");
            file.close_file().await.unwrap();
            assert_eq!(mounts.read_remotely("file").await, "part", "{is_child}");
        });
    }
}

#[test]
fn unlock_reports_a_refused_store_into_another_file() {
    run_with_page_cache(async |mounts| {
        let lock_file = open_lock_file(mounts).await;
        set_lock(&lock_file, (Flock, 1), Write).await.unwrap();
        let file = mounts.open_file("file", O_RDWR).await;
        mounts.pages.store_bytes(&file, 0, "new").await;
        mounts.write_remotely("file", 0, "R").await;
        assert_eq!(set_lock(&lock_file, (Flock, 1), Unlock).await, Err(Errno::ESTALE));
        assert_eq!(mounts.list_recovery_directories().len(), 1);
    });
}

/// Returns the result of an unlock by process `pid`, which is 1 or its child. Process 1 has earlier stored into a
/// mapping of a file that another machine has locked.
async fn unlock_beside_mapping(mounts: &TwoMounts, pid: u32) -> Result<(), Errno> {
    mounts.pages.parent_pids.lock().insert(2, 1);
    mounts.create_file("lock", "").await;
    let reader = Descriptor::open_file(&mounts.remote, "file", O_RDONLY).await;
    reader.set_lock(1, Read).await.unwrap();
    let file = mounts.open_file("file", O_RDWR).await;
    mounts.pages.store_bytes(&file, 0, "new").await;
    let lock_file = Process::new(&mounts.local, pid).open_file("lock", O_RDWR).await.unwrap();
    lock_file.lock_file().await;
    let owner = fuser::LockOwner(lock_file.handle.0);
    let request = truckee_mount::LockRequest::for_whole_file(Flock, owner, Unlock, pid);
    let result = mounts.local.set_lock(lock_file.handle, request, true, Default::default()).await;
    result.map_err(|failure| failure.0)
}

#[test]
fn unlock_ignores_the_mappings_of_an_ancestor() {
    run_with_page_cache(async |mounts| assert_eq!(unlock_beside_mapping(mounts, 2).await, Ok(())));
}

/// Bug 132: that write-back would delay or fail the unlocks of every child, as in bug 241.
#[test]
#[should_panic(expected = "the next holder reads the old contents")]
fn unlock_commits_the_mappings_of_an_ancestor() {
    run_with_page_cache(async |mounts| {
        mounts.pages.parent_pids.lock().insert(2, 1);
        mounts.create_file("lock", "").await;
        let lock_file = Process::new(&mounts.local, 2).open_file("lock", O_RDWR).await.unwrap();
        lock_file.lock_file().await;
        mounts.pages.store_bytes(&mounts.open_file("file", O_RDWR).await, 0, "new").await;
        lock_file.unlock_file().await;
        let contents = mounts.read_remotely("file").await;
        assert_ne!(contents, "old", "the next holder reads the old contents");
        assert_eq!(contents, "new");
    });
}

/// Stores into a mapping of `file` under a lock of `lock`. `file` has earlier had a lock, last set to `lock_type`.
async fn assert_store_is_published(mounts: &TwoMounts, lock_type: fuser::LockType) {
    let (lock_file, file) = (open_lock_file(mounts).await, mounts.open_file("file", O_RDWR).await);
    set_lock(&file, (Flock, 1), Write).await.unwrap();
    set_lock(&file, (Flock, 1), lock_type).await.unwrap();
    set_lock(&lock_file, (Flock, 1), Write).await.unwrap();
    mounts.pages.store_bytes(&file, 0, "new").await;
    set_lock(&lock_file, (Flock, 1), Unlock).await.unwrap();
    let contents = mounts.read_remotely("file").await;
    assert_ne!(contents, "old", "the next holder reads the old contents");
    assert_eq!(contents, "new");
}

#[test]
fn unlock_commits_a_mapped_file_whose_own_lock_has_ended() {
    run_with_page_cache(async |mounts| assert_store_is_published(mounts, Unlock).await);
}

/// Bug 132: each unlock of a program with many locked mappings would commit all of them.
#[test]
#[should_panic(expected = "the next holder reads the old contents")]
fn unlock_commits_a_mapped_file_that_is_still_locked() {
    run_with_page_cache(async |mounts| assert_store_is_published(mounts, Write).await);
}

/// A known bug: the mount cannot tell which of the holder's mappings a lock protects.
#[test]
#[should_panic(expected = "the unlock has failed")]
fn unlock_ignores_a_store_from_before_its_lock() {
    run_with_page_cache(async |mounts| {
        assert_eq!(unlock_beside_mapping(mounts, 1).await, Ok(()), "the unlock has failed");
    });
}

#[test]
fn unlock_reports_another_clients_lease_once_for_the_same_stores() {
    run_with_page_cache(async |mounts| {
        assert_eq!(unlock_beside_mapping(mounts, 1).await, Err(Errno::EBUSY));
        let lock_file = mounts.open_file("lock", O_RDWR).await;
        set_lock(&lock_file, (Flock, 1), Write).await.unwrap();
        assert_eq!(set_lock(&lock_file, (Flock, 1), Unlock).await, Ok(()));
        set_lock(&lock_file, (Flock, 1), Write).await.unwrap();
        mounts.pages.store_bytes(&mounts.open_file("file", O_RDWR).await, 0, "NEW").await;
        assert_eq!(set_lock(&lock_file, (Flock, 1), Unlock).await, Err(Errno::EBUSY));
    });
}

#[test]
fn unlock_reports_a_store_that_an_earlier_write_back_has_lost() {
    run_with_page_cache(async |mounts| {
        let lock_file = open_lock_file(mounts).await;
        set_lock(&lock_file, (Flock, 1), Write).await.unwrap();
        let file = mounts.open_file("file", O_RDWR).await;
        mounts.pages.store_bytes(&file, 0, "new").await;
        mounts.write_remotely("file", 0, "R").await;
        mounts.pages.write_back().await;
        assert_eq!(set_lock(&lock_file, (Flock, 1), Unlock).await, Err(Errno::ESTALE));
        set_lock(&lock_file, (Flock, 1), Write).await.unwrap();
        assert_eq!(set_lock(&lock_file, (Flock, 1), Unlock).await, Ok(()));
    });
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
fn rename_of_a_directory_commits_the_files_below_it_but_ends_no_rewrite() {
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

        let flags = (OpenFlags(O_WRONLY | O_TRUNC), flags.1);
        process.rename_file("result", "draft").await.unwrap();
        let parent = mounts.local.look_up_entry(INodeNo::ROOT, b"draft", caller).await.unwrap();
        let local_frame = mounts.local.look_up_entry(parent.ino, b"frame", caller).await.unwrap();
        let handle = mounts.local.open_file(local_frame.ino, flags.0, caller).await.unwrap();
        mounts.local.write_file(handle, 0, "N".into(), flags, caller).await.unwrap();
        process.rename_file("draft", "final").await.unwrap();
        let parent = mounts.remote.look_up_entry(INodeNo::ROOT, b"final", caller).await.unwrap();
        let frame = mounts.remote.look_up_entry(parent.ino, b"frame", caller).await.unwrap();
        assert_eq!(frame.size, 3, "the rename has committed an unfinished rewrite");
    });
}

#[test]
fn rewrite_under_a_lock_file_is_committed_whole_at_its_own_close() {
    for end in ["unlock", "downgrade", "close", "release"] {
        run_with_page_cache(async |mounts| {
            let lock_file = open_lock_file(mounts).await;
            let owner = (if end == "close" { Posix } else { Flock }, 0);
            set_lock(&lock_file, owner, Write).await.unwrap();
            let writer = Process::new(&mounts.local, 1);
            let file = writer.open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
            file.write_bytes(0, "n").await.unwrap();
            match end {
                "unlock" => set_lock(&lock_file, owner, Unlock).await.unwrap(),
                "downgrade" => set_lock(&lock_file, owner, Read).await.unwrap(),
                _ => lock_file.close_file().await,
            }
            if end == "release" {
                lock_file.release_file().await;
            }
            assert_eq!(mounts.read_remotely("file").await, "old", "{end}");
            file.write_bytes(1, "ew").await.and(file.close_file().await).unwrap();
            assert_eq!(mounts.read_remotely("file").await, "new", "{end}");
        });
    }
}
