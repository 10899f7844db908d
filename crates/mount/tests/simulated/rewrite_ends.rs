//! Each call that ends a rewrite before its opener's last `close` keeps the old version in place or
//! in the trash.

use std::sync::Arc;

use fuser::{Errno, LockOwner, LockType};
use libc::{O_APPEND, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};
use tokio::time::sleep;
use truckee_mount::{LockKind, LockRequest, ThreadId, Volume};

use crate::killed_writers::{KillingKernel, SURVIVOR_PID};
use crate::page_cache::{SECOND, TwoMounts, run_with_page_cache};
use crate::process::{File, Process};
use crate::round_trips::count_round_trips;
use crate::trash::{count_trash_entries, read_trash};

async fn begin_rewrite(volume: &Volume, pid: u32) -> File<'_> {
    let output = Process::new(volume, pid).open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
    output.write_bytes(0, "prefix").await.unwrap();
    output
}

async fn open_with_lock(volume: &Volume, pid: u32, kind: LockKind) -> File<'_> {
    let file = Process::new(volume, pid).open_file("file", O_RDWR).await.unwrap();
    let lock = LockRequest::for_whole_file(kind, LockOwner(0), LockType::Write, pid);
    volume.set_lock(file.handle, lock, true, Default::default()).await.unwrap();
    file
}

fn fill_disks(mounts: &TwoMounts) {
    let grid = &mounts.fixture.grid;
    for disk in grid.list_servers().into_iter().map(|server| grid.get_disk(server)) {
        disk.set_capacity(disk.get_allocated_bytes());
    }
}

#[test]
fn killed_lock_holder_does_not_publish_its_childs_rewrite() {
    for kind in [LockKind::Posix, LockKind::Flock] {
        run_with_page_cache(async |mounts| {
            let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
            let locked = open_with_lock(&volume, 1, kind).await;
            let output = begin_rewrite(&volume, 2).await;
            _ = (locked.close_file().await, output.close_file().await);
            assert_eq!(mounts.read_remotely("file").await, "old");
        });
    }
}

#[test]
fn unlock_copies_the_old_version_before_it_publishes_a_childs_rewrite() {
    for kind in [LockKind::Posix, LockKind::Flock] {
        run_with_page_cache(async |mounts| {
            let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
            let locked = open_with_lock(&volume, SURVIVOR_PID, kind).await;
            let _output = begin_rewrite(&volume, SURVIVOR_PID + 1).await;
            locked.close_file().await.unwrap();
            volume.shut_down().await;
            assert_eq!(mounts.read_remotely("file").await, "prefix");
            assert_eq!(read_trash(mounts, "file").await, ["old"]);
        });
    }
}

#[test]
fn another_processs_acknowledgement_copies_the_old_version() {
    for flags in [O_RDONLY, O_WRONLY, O_WRONLY | O_APPEND] {
        run_with_page_cache(async |mounts| {
            let output = begin_rewrite(&mounts.local, 1).await;
            let other = Process::new(&mounts.local, 2).open_file("file", flags).await.unwrap();
            match flags {
                O_RDONLY => mounts.local.sync_file(other.handle).await.unwrap(),
                _ => other.write_bytes(6, "!").await.unwrap(),
            }
            other.close_file().await.and(output.close_file().await).unwrap();
            assert_eq!(read_trash(mounts, "file").await, ["old"], "flags {flags:#o}");
        });
    }
}

#[test]
fn close_of_a_descriptor_that_a_child_has_written_waits_for_the_copy() {
    run_with_page_cache(async |mounts| {
        let output = begin_rewrite(&mounts.local, 1).await;
        output.to_inherited(2).write_bytes(6, "!").await.unwrap();
        output.flush_file().await.unwrap();
        assert_eq!(count_trash_entries(mounts).await, 1);
    });
}

#[test]
fn kill_after_the_rewriters_fsync_leaves_the_old_version_in_the_trash() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        let output = begin_rewrite(&volume, 1).await;
        volume.sync_file(output.handle).await.unwrap();
        output.close_file().await.unwrap();
        sleep(SECOND).await;
        assert_eq!(read_trash(mounts, "file").await, ["old"]);
    });
}

#[test]
fn synced_rewrites_make_no_copy() {
    run_with_page_cache(async |mounts| {
        let output = begin_rewrite(&mounts.local, 1).await;
        mounts.local.sync_file(output.handle).await.unwrap();
        sleep(SECOND).await;
        output.close_file().await.unwrap();
        let file = Process::new(&mounts.local, 1).open_file("file", O_RDWR).await.unwrap();
        for contents in ["1", "2", "3"] {
            file.set_size(0).await.and(file.write_bytes(0, contents).await).unwrap();
            mounts.local.sync_file(file.handle).await.unwrap();
            sleep(SECOND).await;
        }
        assert_eq!(count_trash_entries(mounts).await, 0);
    });
}

#[test]
fn full_servers_refuse_a_redirection_and_keep_the_old_version() {
    run_with_page_cache(async |mounts| {
        fill_disks(mounts);
        let shell = Process::new(&mounts.local, 1);
        let output = shell.open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
        assert_eq!(output.close_file().await, Err(Errno::ENOSPC));
        assert_eq!(mounts.read_remotely("file").await, "old");
    });
}

#[test]
fn ftruncate_empties_a_file_on_full_servers() {
    for caller in [ThreadId(1), ThreadId::UNMAPPED] {
        run_with_page_cache(async |mounts| {
            fill_disks(mounts);
            let process = Process { volume: &mounts.local, caller };
            let file = process.open_file("file", O_WRONLY).await.unwrap();
            file.set_size(0).await.and(file.close_file().await).unwrap();
            assert_eq!(mounts.read_remotely("file").await, "");
        });
    }
}

#[test]
fn redirection_waits_for_a_copy_that_outlasts_the_busy_timeout() {
    run_with_page_cache(async |mounts| {
        let shell = Process::new(&mounts.local, 1);
        let output = shell.open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
        let close_and_count = async {
            output.close_file().await.unwrap();
            count_trash_entries(mounts).await
        };
        let outage = mounts.fixture.inject_outage(SECOND * 11 / 2);
        assert_eq!(tokio::join!(outage, close_and_count).1, 1);
    });
}

#[test]
fn trash_copy_of_a_small_file_has_bounded_round_trips() {
    run_with_page_cache(async |mounts| {
        let shell = Process::new(&mounts.local, 1);
        // The first copy locates the trash, and the fourth and fifth purge an earlier one.
        for max_count in [14, 8, 8, 8, 8] {
            let output = shell.open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
            let (count, result) = count_round_trips(output.flush_file()).await;
            result.unwrap();
            assert!(count <= max_count, "{count} round trips, expected at most {max_count}");
            output.write_bytes(0, "new").await.and(output.close_file().await).unwrap();
            sleep(SECOND).await;
        }
    });
}

#[test]
fn kill_after_a_durable_write_leaves_the_old_version_in_the_trash() {
    for flag in [O_APPEND, libc::O_SYNC] {
        run_with_page_cache(async |mounts| {
            let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
            let flags = O_WRONLY | O_TRUNC | flag;
            Process::new(&volume, 1).write_at("file", flags, 0, "prefix").await.unwrap();
            sleep(SECOND).await;
            assert_eq!(read_trash(mounts, "file").await, ["old"]);
        });
    }
}

#[test]
fn descriptor_that_has_read_a_dropped_rewrite_is_stale() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        let output = begin_rewrite(&volume, 1).await;
        let editor = Process::new(&volume, SURVIVOR_PID).open_file("file", O_RDWR).await.unwrap();
        assert_eq!(editor.read_bytes(0, 100).await.unwrap(), "prefix");
        _ = output.close_file().await;
        assert_eq!(editor.write_bytes(1, "X").await, Err(Errno::ESTALE));
    });
}

#[test]
fn overwrite_after_a_header_read_copies_the_remote_version() {
    run_with_page_cache(async |mounts| {
        let editor = Process::new(&mounts.local, 1);
        editor.read_file("file").await;
        mounts.write_remotely("file", 0, "remote").await;
        let file = editor.open_file("file", O_RDWR).await.unwrap();
        file.read_bytes(0, 1).await.unwrap();
        file.write_bytes(0, "stale!").await.and(file.close_file().await).unwrap();
        assert_eq!(read_trash(mounts, "file").await, ["remote"]);
    });
}

/// A known bug: a process's base does not record that it has read an unfinished rewrite.
#[test]
#[should_panic(expected = "the edit is applied to other contents")]
fn process_that_has_read_a_dropped_rewrite_cannot_edit_through_a_new_descriptor() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        let (output, editor) =
            (begin_rewrite(&volume, 1).await, Process::new(&volume, SURVIVOR_PID));
        assert_eq!(editor.read_file("file").await, "prefix");
        _ = output.close_file().await;
        let result = editor.write_at("file", O_RDWR, 1, "X").await;
        assert!(result.is_err(), "the edit is applied to other contents");
    });
}

/// A known bug: the first step sends the requests of a complete save.
#[test]
#[should_panic(expected = "the old version is lost")]
fn killed_save_that_has_reopened_its_file_leaves_the_old_version_in_the_trash() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        Process::new(&volume, SURVIVOR_PID).write_file("file", "header").await.unwrap();
        Process::new(&volume, 1).write_at("file", O_RDWR, 6, "prefix").await.unwrap();
        sleep(SECOND).await;
        assert!(read_trash(mounts, "file").await == ["old"], "the old version is lost");
    });
}

/// A known bug: a database that empties its log sends the same requests, and needs the truncation.
#[test]
#[should_panic(expected = "the prefix is published")]
fn killed_save_that_begins_with_ftruncate_keeps_the_old_contents_in_place() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        let file = Process::new(&volume, 1).open_file("file", O_RDWR).await.unwrap();
        file.set_size(0).await.and(file.write_bytes(0, "prefix").await).unwrap();
        _ = file.close_file().await;
        assert!(mounts.read_remotely("file").await == "old", "the prefix is published");
    });
}
