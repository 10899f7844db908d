//! `fstat` shows whether another client has removed an open file.

use fuser::{INodeNo, RenameFlags};
use libc::{O_CREAT, O_RDONLY, O_RDWR};
use truckee_testkit::run_simulation;

use crate::process::{File, Process, run_on_two_mounts};
use crate::support::Fixture;

async fn get_link_count(process: Process<'_>, file: &File<'_>) -> u32 {
    let request = process.volume.get_attributes(file.number, None, process.caller);
    Box::pin(request).await.unwrap().nlink
}

#[test]
fn link_count_is_0_after_a_remote_removal_but_not_after_a_rename() {
    for (change, expected) in [("unlink", 0), ("recreation", 0), ("replacement", 0), ("rename", 1)]
    {
        for has_lock in [true, false] {
            run_on_two_mounts(async |local, remote| {
                remote.write_file("lock", "").await.unwrap();
                let file = local.open_file("lock", O_RDWR).await.unwrap();
                assert_eq!(get_link_count(local, &file).await, 1);
                match change {
                    "unlink" | "recreation" => remote.remove_file("lock").await.unwrap(),
                    "replacement" => {
                        remote.write_file("new", "").await.unwrap();
                        remote.rename_file("new", "lock").await.unwrap();
                    }
                    _ => remote.rename_file("lock", "moved").await.unwrap(),
                }
                if change == "recreation" {
                    remote.write_file("lock", "").await.unwrap();
                }
                if has_lock {
                    file.lock_file().await;
                }
                assert_eq!(get_link_count(local, &file).await, expected, "{change}");
            });
        }
    }
}

#[test]
fn lock_shows_the_removal_of_a_file_that_was_renamed_first() {
    run_on_two_mounts(async |local, remote| {
        let file = local.open_file("lock", O_RDWR | O_CREAT).await.unwrap();
        remote.rename_file("lock", "moved").await.unwrap();
        assert_eq!(get_link_count(local, &file).await, 1);
        remote.remove_file("moved").await.unwrap();
        file.lock_file().await;
        assert_eq!(get_link_count(local, &file).await, 0);
    });
}

/// Linux sends no permission check after `CREATE`, so the `fstat` is the first request after the lookup.
#[test]
fn lock_shows_the_removal_of_a_file_whose_creation_has_lost_a_race() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("lock", "").await.unwrap();
        let file = local.create_file("lock", O_RDWR | O_CREAT).await.unwrap();
        remote.remove_file("lock").await.unwrap();
        file.lock_file().await;
        assert_eq!(get_link_count(local, &file).await, 0);
    });
}

/// Bug 130: the first directory does not record where an entry went.
#[test]
#[should_panic(expected = "the removed file has a link")]
fn link_count_is_0_after_a_removal_from_another_directory() {
    run_on_two_mounts(async |local, remote| {
        let file = local.open_file("lock", O_RDWR | O_CREAT).await.unwrap();
        remote.create_directory("other").await.unwrap();
        let Process { volume, caller } = remote;
        let parent = volume.look_up_entry(INodeNo::ROOT, b"other", caller).await.unwrap().ino;
        let [source, target] = [INodeNo::ROOT, parent].map(|it| (it, &b"lock"[..]));
        Box::pin(volume.rename_entry(source, target, RenameFlags::empty(), caller)).await.unwrap();
        Box::pin(volume.remove_entry(parent, b"lock", false, caller)).await.unwrap();
        file.lock_file().await;
        assert_eq!(get_link_count(local, &file).await, 0, "the removed file has a link");
    });
}

/// Bug 130: a read capability cannot read the trash, which tells a removal from a rename.
#[test]
#[should_panic(expected = "the renamed file has no link")]
fn link_count_is_1_after_a_rename_on_a_mount_of_a_read_capability() {
    run_simulation(async {
        let mut fixture = Fixture::start().await;
        let writable_volume = fixture.start_volume().await;
        fixture.root = fixture.root.to_read().unwrap();
        let read_only_volume = fixture.start_volume().await;
        let [remote, local] = [&writable_volume, &read_only_volume].map(|it| Process::new(it, 1));
        remote.write_file("lock", "").await.unwrap();
        let file = local.open_file("lock", O_RDONLY).await.unwrap();
        assert_eq!(get_link_count(local, &file).await, 1);
        remote.rename_file("lock", "moved").await.unwrap();
        assert_eq!(get_link_count(local, &file).await, 1, "the renamed file has no link");
    });
}
