//! Each call that ends a rewrite before its opener's last `close` keeps the old version in place or
//! retains it.

use std::sync::Arc;

use fuser::{Errno, FallocateFlags, LockOwner, LockType, OpenFlags, SetAttr, WriteFlags};
use libc::{O_APPEND, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};
use tokio::time::sleep;
use truckee_mount::{LockKind, LockRequest, ThreadId, Volume};

use crate::history::read_versions;
use crate::killed_writers::{KillingKernel, SURVIVOR_PID};
use crate::lost_locks::isolate_local_mount;
use crate::page_cache::{SECOND, TwoMounts, run_with_page_cache, run_with_short_version_lists};
use crate::process::{File, Process};
use crate::round_trips::count_round_trips;
use crate::support::ROUND_TRIP;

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

pub fn fill_disks(mounts: &TwoMounts) {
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
fn unlock_that_publishes_a_childs_rewrite_retains_the_old_version() {
    for kind in [LockKind::Posix, LockKind::Flock] {
        run_with_page_cache(async |mounts| {
            let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
            let locked = open_with_lock(&volume, SURVIVOR_PID, kind).await;
            let _output = begin_rewrite(&volume, SURVIVOR_PID + 1).await;
            locked.close_file().await.unwrap();
            volume.shut_down().await;
            assert_eq!(mounts.read_remotely("file").await, "prefix");
            assert_eq!(read_versions(mounts, "file").await, ["old"]);
        });
    }
}

#[test]
fn another_processs_acknowledgement_retains_the_old_version() {
    for flags in [O_RDONLY, O_WRONLY, O_WRONLY | O_APPEND] {
        run_with_page_cache(async |mounts| {
            let output = begin_rewrite(&mounts.local, 1).await;
            let other = Process::new(&mounts.local, 2).open_file("file", flags).await.unwrap();
            match flags {
                O_RDONLY => mounts.local.sync_file(other.handle).await.unwrap(),
                _ => other.write_bytes(6, "!").await.unwrap(),
            }
            other.close_file().await.and(output.close_file().await).unwrap();
            assert_eq!(read_versions(mounts, "file").await, ["old"], "flags {flags:#o}");
        });
    }
}

#[test]
fn close_of_a_descriptor_that_a_child_has_written_retains_the_old_version() {
    run_with_page_cache(async |mounts| {
        let output = begin_rewrite(&mounts.local, 1).await;
        output.to_inherited(2).write_bytes(6, "!").await.unwrap();
        output.flush_file().await.unwrap();
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}

#[test]
fn kill_after_the_rewriters_fsync_retains_the_old_version() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        let output = begin_rewrite(&volume, 1).await;
        volume.sync_file(output.handle).await.unwrap();
        output.close_file().await.unwrap();
        sleep(SECOND).await;
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}

#[test]
fn each_synced_rewrite_of_one_descriptor_retains_the_previous_one() {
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
        assert_eq!(read_versions(mounts, "file").await, ["2", "1", "prefix", "old"]);
    });
}

#[test]
fn redirection_that_fails_on_full_servers_retains_the_old_version() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        fill_disks(mounts);
        let shell = Process::new(&volume, SURVIVOR_PID);
        let output = shell.open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
        output.flush_file().await.unwrap();
        assert_eq!(output.write_bytes(0, "new").await, Err(Errno::ENOSPC));
        output.close_file().await.unwrap();
        sleep(5 * SECOND).await;
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}

#[test]
fn redirection_without_a_write_retains_the_old_version_on_full_servers() {
    for (pid, is_child_killed) in
        [(SURVIVOR_PID, false), (ThreadId::UNMAPPED.0, false), (SURVIVOR_PID, true)]
    {
        run_with_page_cache(async |mounts| {
            let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
            fill_disks(mounts);
            let output =
                Process::new(&volume, pid).open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
            // A shell ignores the result of each `close`.
            _ = output.flush_file().await;
            if is_child_killed {
                _ = output.to_inherited(1).flush_file().await;
            }
            _ = output.close_file().await;
            sleep(SECOND).await;
            assert_eq!(mounts.read_remotely("file").await, "", "pid {pid}");
            assert_eq!(read_versions(mounts, "file").await, ["old"], "pid {pid}");
        });
    }
}

#[test]
fn truncation_by_path_empties_a_file_on_full_servers() {
    run_with_page_cache(async |mounts| {
        fill_disks(mounts);
        Process::new(&mounts.local, 1).truncate_path("file").await.unwrap();
        assert_eq!(mounts.read_remotely("file").await, "");
    });
}

#[test]
fn repeated_save_retains_the_remote_version_after_a_failure() {
    // Only a truncation may use the reserve, so it is sent, and stays buffered.
    for (contents, errno, expected) in [
        (Some("longer save"), Errno::ENOSPC, &["remote", "old"][..]),
        (Some("stale"), Errno::ENOSPC, &["remote", "old"]),
        (None, Errno::EIO, &["rem", "remote", "old"]),
    ] {
        run_with_page_cache(async |mounts| {
            let (editor, grid) = (Process::new(&mounts.local, 1), &mounts.fixture.grid);
            editor.read_file("file").await;
            mounts.write_remotely("file", 0, "remote").await;
            editor.read_file("file").await;
            fill_disks(mounts);
            let result = match contents {
                Some(contents) => editor.write_file("file", contents).await,
                None => {
                    let file = editor.open_file("file", O_WRONLY).await.unwrap();
                    file.set_size(3).await.and(file.close_file().await)
                }
            };
            assert_eq!(result, Err(errno));
            grid.list_servers()
                .into_iter()
                .for_each(|server| grid.get_disk(server).set_capacity(1 << 40));
            sleep(60 * SECOND).await;
            editor.write_file("file", "stale").await.unwrap();
            assert_eq!(read_versions(mounts, "file").await, expected);
        });
    }
}

#[test]
fn save_retains_the_remote_version_through_an_outage() {
    run_with_page_cache(async |mounts| {
        let editor = Process::new(&mounts.local, 1);
        editor.read_file("file").await;
        mounts.write_remotely("file", 0, "remote").await;
        editor.read_file("file").await;
        let interrupt_save = async {
            sleep(3 * ROUND_TRIP).await;
            mounts.fixture.inject_outage(8 * SECOND).await;
        };
        assert_eq!(tokio::join!(editor.write_file("file", "stale"), interrupt_save).0, Ok(()));
        assert_eq!(read_versions(mounts, "file").await, ["remote", "old"]);
    });
}

#[test]
fn close_of_a_duplicate_descriptor_retains_the_old_version_at_once() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        begin_rewrite(&volume, SURVIVOR_PID).await.flush_file().await.unwrap();
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}

#[test]
fn first_step_of_a_save_retains_the_old_version() {
    for first_step in ["truncation", "header", "sparse file", "synced header"] {
        run_with_page_cache(async |mounts| {
            let (saver, contents) = (Process::new(&mounts.local, 1), "o".repeat(8192));
            saver.write_file("array", &contents).await.unwrap();
            if first_step == "truncation" {
                saver.truncate_path("array").await.unwrap();
            } else {
                let output = saver.open_file("array", O_WRONLY | O_TRUNC).await.unwrap();
                output.write_bytes(0, "header").await.unwrap();
                match first_step {
                    "sparse file" => output.set_size(8192).await.unwrap(),
                    "synced header" => mounts.local.sync_file(output.handle).await.unwrap(),
                    _ => {}
                }
                output.close_file().await.unwrap();
            }
            isolate_local_mount(mounts);
            assert!(read_versions(mounts, "array").await == [&contents[..4096]], "{first_step}");
        });
    }
}

#[test]
fn repeated_killed_second_steps_keep_the_complete_version() {
    run_with_short_version_lists(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        for saver in (1..6).map(|pid| Process::new(&volume, pid)) {
            saver.truncate_path("file").await.unwrap();
            saver.write_at("file", O_RDWR, 0, &saver.caller.0.to_string()).await.unwrap();
        }
        sleep(SECOND).await;
        assert_eq!(read_versions(mounts, "file").await, ["4", "3", "2", "old"]);
    });
}

#[test]
fn complete_save_and_edit_each_retain_one_version() {
    run_with_page_cache(async |mounts| {
        let saver = Process::new(&mounts.local, 1);
        for size in [8192, 4097, 8192] {
            saver.write_file("file", &"n".repeat(size)).await.unwrap();
            saver.write_at("file", O_RDWR, 1, "X").await.unwrap();
        }
        sleep(10 * SECOND).await;
        mounts.local.shut_down().await;
        let versions = read_versions(mounts, "file").await;
        let prefixes = Vec::from_iter(versions.iter().map(|contents| &contents[..3]));
        assert_eq!(prefixes, ["nnn", "nXn", "nnn", "nXn", "nnn", "old"]);
    });
}

#[test]
fn refused_truncations_do_not_displace_an_earlier_version() {
    run_with_page_cache(async |mounts| {
        let saver = Process::new(&mounts.local, 1);
        saver.read_file("file").await;
        saver.truncate_path("file").await.unwrap();
        mounts.write_remotely("file", 0, "remote").await;
        for _ in 0..4 {
            assert_eq!(saver.truncate_path("file").await, Err(Errno::ESTALE));
        }
        sleep(SECOND).await;
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
        assert_eq!(mounts.read_remotely("file").await, "remote");
    });
}

#[test]
fn ftruncate_retains_the_old_contents_on_full_servers() {
    for caller in [ThreadId(1), ThreadId::UNMAPPED] {
        run_with_page_cache(async |mounts| {
            fill_disks(mounts);
            let process = Process { volume: &mounts.local, caller };
            let file = process.open_file("file", O_WRONLY).await.unwrap();
            file.set_size(0).await.and(file.close_file().await).unwrap();
            assert_eq!(mounts.read_remotely("file").await, "");
            assert_eq!(read_versions(mounts, "file").await, ["old"]);
        });
    }
}

#[test]
fn redirection_retains_the_old_version_through_an_outage() {
    run_with_page_cache(async |mounts| {
        let shell = Process::new(&mounts.local, 1);
        let output = shell.open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
        let close_and_list = async {
            output.close_file().await.unwrap();
            read_versions(mounts, "file").await
        };
        let outage = mounts.fixture.inject_outage(SECOND * 11 / 2);
        assert_eq!(tokio::join!(outage, close_and_list).1, ["old"]);
    });
}

#[test]
fn retaining_commit_takes_one_round_trip() {
    run_with_page_cache(async |mounts| {
        let shell = Process::new(&mounts.local, 1);
        // The last commits also evict a version.
        for _ in 0..6 {
            let output = shell.open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
            let (count, result) = count_round_trips(output.flush_file()).await;
            result.unwrap();
            assert_eq!(count, 1);
            output.write_bytes(0, "new").await.and(output.close_file().await).unwrap();
            sleep(SECOND).await;
        }
    });
}

#[test]
fn kill_after_a_durable_write_retains_the_old_version() {
    for flag in [O_APPEND, libc::O_SYNC] {
        run_with_page_cache(async |mounts| {
            let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
            let flags = O_WRONLY | O_TRUNC | flag;
            Process::new(&volume, 1).write_at("file", flags, 0, "prefix").await.unwrap();
            sleep(SECOND).await;
            assert_eq!(read_versions(mounts, "file").await, ["old"]);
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
fn read_of_a_dropped_rewrite_does_not_continue_in_the_old_contents() {
    for (flags, is_page_read) in [(O_RDONLY, false), (O_RDWR, false), (O_RDONLY, true)] {
        run_with_page_cache(async |mounts| {
            let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
            let (output, reader) =
                (begin_rewrite(&volume, 1).await, Process::new(&volume, SURVIVOR_PID));
            let file = reader.open_file("file", flags).await.unwrap();
            let read_byte = async |offset| match is_page_read {
                true => volume
                    .read_pages(file.handle, offset, 1, reader.caller)
                    .await
                    .map_err(|it| it.0),
                false => file.read_bytes(offset, 1).await,
            };
            assert_eq!(read_byte(0).await.unwrap(), "p");
            _ = output.close_file().await;
            for _ in 0..2 {
                assert_eq!(read_byte(1).await, Err(Errno::ESTALE));
            }
            if is_page_read {
                assert_eq!(read_byte(0).await, Err(Errno::ESTALE));
                file.read_bytes(0, 1).await.unwrap();
            }
            assert_eq!([read_byte(0).await.unwrap(), read_byte(1).await.unwrap()], ["o", "l"]);
        });
    }
}

#[test]
fn store_into_a_mapping_of_a_dropped_rewrite_is_refused() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        let (output, editor) =
            (begin_rewrite(&volume, 1).await, Process::new(&volume, SURVIVOR_PID));
        let file = editor.open_file("file", O_RDWR).await.unwrap();
        let page = volume.read_pages(file.handle, 0, 2, editor.caller).await.unwrap();
        _ = output.close_file().await;
        let flags = (OpenFlags(0), WriteFlags::FUSE_WRITE_CACHE);
        let result = volume.write_file(file.handle, 0, page, flags, ThreadId::UNMAPPED).await;
        assert_eq!(result.map_err(|failure| failure.0), Err(Errno::ESTALE));
        assert_eq!(file.close_file().await, Err(Errno::ESTALE));
        assert_eq!(mounts.read_remotely("file").await, "old");
    });
}

#[test]
fn overwrite_after_a_header_read_retains_the_remote_version() {
    run_with_page_cache(async |mounts| {
        let editor = Process::new(&mounts.local, 1);
        editor.read_file("file").await;
        mounts.write_remotely("file", 0, "remote").await;
        let file = editor.open_file("file", O_RDWR).await.unwrap();
        file.read_bytes(0, 1).await.unwrap();
        file.write_bytes(0, "stale!").await.and(file.close_file().await).unwrap();
        assert_eq!(read_versions(mounts, "file").await, ["remote", "old"]);
    });
}

#[test]
fn process_that_has_read_a_dropped_rewrite_cannot_edit_through_a_new_descriptor() {
    for should_reload in [true, false] {
        run_with_page_cache(async |mounts| {
            let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
            let (output, editor) =
                (begin_rewrite(&volume, 1).await, Process::new(&volume, SURVIVOR_PID));
            assert_eq!(editor.read_file("file").await, "prefix");
            _ = output.close_file().await;
            for offset in [0, 1, 6] {
                assert_eq!(editor.write_at("file", O_RDWR, offset, "X").await, Err(Errno::ESTALE));
            }
            let file = editor.open_file("file", O_RDWR).await.unwrap();
            assert_eq!(file.set_size(2).await, Err(Errno::ESTALE));
            let flags = FallocateFlags::FALLOC_FL_ZERO_RANGE;
            let result = volume.allocate_range(file.handle, 1, 1, flags, editor.caller).await;
            assert_eq!(result.map_err(|failure| failure.0), Err(Errno::ESTALE));
            file.close_file().await.unwrap();
            assert_eq!(mounts.read_remotely("file").await, "old");
            match should_reload {
                true => assert_eq!(editor.read_file("file").await, "old"),
                false => editor.write_file("file", "old").await.unwrap(),
            }
            editor.write_at("file", O_RDWR, 1, "X").await.unwrap();
            assert_eq!(mounts.read_remotely("file").await, "oXd");
        });
    }
}

#[test]
fn killed_save_that_has_reopened_its_file_retains_the_old_version() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        Process::new(&volume, SURVIVOR_PID).write_file("file", "header").await.unwrap();
        Process::new(&volume, 1).write_at("file", O_RDWR, 6, "prefix").await.unwrap();
        sleep(SECOND).await;
        assert!(read_versions(mounts, "file").await == ["old"], "the old version is lost");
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
        let contents = mounts.read_remotely("file").await;
        assert!(contents != "prefix", "the prefix is published");
        assert_eq!(contents, "old");
    });
}

#[test]
fn killed_save_that_reopens_a_small_file_late_retains_the_old_version() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        Process::new(&volume, SURVIVOR_PID).write_file("file", "header").await.unwrap();
        sleep(6 * SECOND).await;
        Process::new(&volume, 1).write_at("file", O_RDWR, 6, "prefix").await.unwrap();
        sleep(SECOND).await;
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}

#[test]
fn remote_append_waits_for_no_copy_of_a_redirection() {
    run_with_page_cache(async |mounts| {
        let log =
            Process::new(&mounts.remote, 2).open_file("file", O_WRONLY | O_APPEND).await.unwrap();
        let output =
            Process::new(&mounts.local, 1).open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
        // A redirection that still had the lease at this time would make the append fail with `EBUSY`.
        let isolate_later = async {
            sleep(2 * ROUND_TRIP).await;
            isolate_local_mount(mounts);
            sleep(SECOND * 11 / 2).await;
            mounts.fixture.grid.get_network().heal_partitions();
        };
        let (close, (), append) =
            tokio::join!(output.close_file(), isolate_later, log.write_bytes(0, "!"));
        close.and(append).unwrap();
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}

#[test]
fn full_servers_retain_the_old_version_under_two_redirections() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        fill_disks(mounts);
        for _ in 0..2 {
            let shell = Process::new(&volume, SURVIVOR_PID);
            _ = shell.open_file("file", O_WRONLY | O_TRUNC).await.unwrap().flush_file().await;
        }
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}

#[test]
fn kill_after_a_synced_ftruncate_retains_the_old_version() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        let file = Process::new(&volume, 1).open_file("file", O_RDWR).await.unwrap();
        file.set_size(0).await.and(file.write_bytes(0, "header").await).unwrap();
        volume.sync_file(file.handle).await.unwrap();
        file.close_file().await.unwrap();
        sleep(SECOND).await;
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}

#[test]
fn next_save_keeps_the_version_before_a_killed_second_step() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        Process::new(&volume, SURVIVOR_PID).write_file("file", "header").await.unwrap();
        Process::new(&volume, 1).write_at("file", O_RDWR, 6, "prefix").await.unwrap();
        Process::new(&volume, SURVIVOR_PID).write_file("file", "header").await.unwrap();
        sleep(SECOND).await;
        assert_eq!(read_versions(mounts, "file").await, ["headerprefix", "old"]);
    });
}

#[test]
fn write_at_the_end_of_a_dropped_rewrite_is_refused() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        let (output, editor) =
            (begin_rewrite(&volume, 1).await, Process::new(&volume, SURVIVOR_PID));
        let file = editor.open_file("file", O_WRONLY).await.unwrap();
        let status = volume.get_attributes(file.number, Some(file.handle), editor.caller).await;
        _ = output.close_file().await;
        assert_eq!(file.write_bytes(status.unwrap().size, "!").await, Err(Errno::ESTALE));
    });
}

#[test]
fn process_that_has_read_a_dropped_rewrite_cannot_edit_through_a_new_mapping() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        let (output, editor) =
            (begin_rewrite(&volume, 1).await, Process::new(&volume, SURVIVOR_PID));
        assert_eq!(editor.read_file("file").await, "prefix");
        _ = output.close_file().await;
        let file = editor.open_file("file", O_RDWR).await.unwrap();
        volume.read_pages(file.handle, 0, 3, editor.caller).await.unwrap();
        let flags = (OpenFlags(0), WriteFlags::FUSE_WRITE_CACHE);
        _ = volume.write_file(file.handle, 0, "oXd".into(), flags, ThreadId::UNMAPPED).await;
        _ = file.close_file().await;
        assert!(
            mounts.read_remotely("file").await != "oXd",
            "the store is applied to other contents"
        );
    });
}

#[test]
fn killed_appender_of_an_emptied_log_retains_no_further_version() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        let file = Process::new(&volume, SURVIVOR_PID).open_file("file", O_WRONLY).await.unwrap();
        file.set_size(0).await.and(file.close_file().await).unwrap();
        Process::new(&volume, 1).write_at("file", O_WRONLY | O_APPEND, 0, "line").await.unwrap();
        sleep(SECOND).await;
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}

#[test]
fn synced_ftruncate_with_o_append_retains_the_old_contents() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        let log = Process::new(&volume, 1).open_file("file", O_WRONLY | O_APPEND).await.unwrap();
        log.set_size(0).await.unwrap();
        volume.sync_file(log.handle).await.unwrap();
        log.write_bytes(0, "line").await.and(log.close_file().await).unwrap();
        sleep(SECOND).await;
        assert_eq!(mounts.read_remotely("file").await, "line");
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}

#[test]
fn sparse_file_that_is_larger_than_the_free_space_is_retained() {
    run_with_page_cache(async |mounts| {
        let (saver, grid) = (Process::new(&mounts.local, 1), &mounts.fixture.grid);
        for disk in grid.list_servers().into_iter().map(|server| grid.get_disk(server)) {
            disk.set_capacity(disk.get_allocated_bytes() + (1 << 30));
        }
        let file = saver.open_file("file", O_WRONLY).await.unwrap();
        let inode = file.number;
        file.set_size(20 << 30).await.and(file.close_file().await).unwrap();
        // A lookup would fetch the segment count, but the kernel has cached the entry.
        let mut request = SetAttr::default();
        request.size = Some(0);
        Box::pin(mounts.local.set_attributes(inode, request, None, saver.caller)).await.unwrap();
        assert_eq!(read_versions(mounts, "file").await.len(), 1);
        assert_eq!(read_versions(mounts, "file").await[0].trim_end_matches('\0'), "old");
    });
}

/// A known bug: Linux reports no `mmap`, so a new mapping's page read equals that of the earlier one.
#[test]
#[should_panic(expected = "the new mapping raises SIGBUS")]
fn new_mapping_of_a_descriptor_that_has_mapped_a_dropped_rewrite_reads_the_old_contents() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        let (output, reader) =
            (begin_rewrite(&volume, 1).await, Process::new(&volume, SURVIVOR_PID));
        let file = reader.open_file("file", O_RDONLY).await.unwrap();
        let read_mapping = async || {
            volume.get_attributes(file.number, Some(file.handle), reader.caller).await.unwrap();
            volume.read_pages(file.handle, 0, 3, reader.caller).await.map_err(|it| it.0)
        };
        assert_eq!(read_mapping().await.unwrap(), "pre");
        _ = output.close_file().await;
        let result = read_mapping().await;
        assert!(result != Err(Errno::ESTALE), "the new mapping raises SIGBUS");
        assert_eq!(result.unwrap(), "old");
    });
}

#[test]
fn rewrite_has_the_time_of_its_commit() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY | O_TRUNC).await;
        file.write_bytes(0, "new").await.unwrap();
        assert_eq!(mounts.read_remotely("file").await, "old");
        let build_time = std::time::SystemTime::now();
        file.close_file().await;
        let status = mounts.open_with_library("file").await.get_status().await.unwrap();
        let attributes = truckee_directory::Attributes::from_metadata(&status.metadata);
        assert!(attributes.modification_time > build_time);
    });
}
