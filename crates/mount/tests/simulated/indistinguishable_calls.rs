//! Expected failures. Each sends the same requests as a program that needs the opposite result.

use fuser::Errno;
use libc::{O_APPEND, O_CREAT, O_RDONLY, O_TRUNC, O_WRONLY};
use truckee_mount::ThreadId;

use crate::links::link_and_look_up_as;
use crate::moved_directories::{create_shot, look_up_shot, open_file, replace_shot};
use crate::page_cache::run_with_page_cache;
use crate::process::{Process, run_on_two_mounts};

/// The last `close` must commit.
#[test]
#[should_panic(expected = "the rewrite is published before its end")]
fn close_of_a_duplicate_descriptor_keeps_the_old_contents_in_place() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY | O_TRUNC).await;
        file.write_bytes(0, "first").await.unwrap();
        file.close_file().await;
        file.write_bytes(5, "second").await.unwrap();
        let contents = mounts.read_remotely("file").await;
        assert!(!contents.starts_with(b"first"), "the rewrite is published before its end");
        assert_eq!(contents, "old");
    });
}

/// `: > file` must commit.
#[test]
#[should_panic(expected = "the truncation is published by a child")]
fn child_outside_the_pid_namespace_keeps_the_old_contents_in_place() {
    run_with_page_cache(async |mounts| {
        let saver = Process { volume: &mounts.local, caller: ThreadId::UNMAPPED };
        saver.open_file("file", O_WRONLY | O_TRUNC).await.unwrap().flush_file().await.unwrap();
        let contents = mounts.read_remotely("file").await;
        assert!(!contents.is_empty(), "the truncation is published by a child");
        assert_eq!(contents, "old");
    });
}

/// A script's `sed` and `mv` must be protected from the file's creator.
#[test]
#[should_panic(expected = "an unrelated read has caused ESTALE")]
fn export_succeeds_after_an_unrelated_read_and_a_new_exporters_save() {
    run_on_two_mounts(async |local, remote| {
        local.write_file("status", "local").await.unwrap();
        Process::new(remote.volume, 3).read_file("status").await;
        remote.write_file("status", "remote").await.unwrap();
        let result = local.write_file("status", "local").await;
        assert!(result != Err(Errno::ESTALE), "an unrelated read has caused ESTALE");
        result.unwrap();
    });
}

/// Two unmapped opens by both names must share their pages.
#[test]
#[should_panic(expected = "Linux skips the rename")]
fn unmapped_rename_of_an_open_file_onto_its_link_reaches_the_mount() {
    run_with_page_cache(async |mounts| {
        let _file = mounts.open_file("file", O_RDONLY).await;
        let numbers = link_and_look_up_as(mounts, ThreadId::UNMAPPED).await;
        assert_ne!(numbers[0], numbers[1], "Linux skips the rename");
    });
}

/// An absolute walk that the rename has overtaken must set a base.
#[test]
#[should_panic(expected = "a file that was never read is refused")]
fn unmapped_read_in_a_renamed_directory_is_no_base_for_its_old_path() {
    run_on_two_mounts(async |local, remote| {
        let local = Process { caller: ThreadId::UNMAPPED, ..local };
        create_shot(remote).await;
        let parent = look_up_shot(local).await;
        replace_shot(remote, "old").await;
        open_file(local, parent, O_RDONLY).await.unwrap();
        let result = open_file(local, look_up_shot(local).await, O_WRONLY | O_TRUNC).await;
        assert!(result != Err(Errno::ESTALE), "a file that was never read is refused");
        result.unwrap();
    });
}

/// A known bug: the read for the copy counts as a reload, and renews the process's base version.
#[test]
#[should_panic(expected = "the save after a backup copy has overwritten the remote version")]
fn stale_save_after_a_backup_copy_is_refused() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("f", "base").await.unwrap();
        assert_eq!(local.read_file("f").await, "base");
        assert_eq!(remote.read_file("f").await, "base");
        remote.write_file("f", "remote").await.unwrap();

        let contents = local.read_file("f").await;
        local.write_file("f.bak", str::from_utf8(&contents).unwrap()).await.unwrap();
        let result = local.write_file("f", "stale").await;
        assert!(
            remote.read_file("f").await != "stale",
            "the save after a backup copy has overwritten the remote version, with {result:?}"
        );
        assert_eq!(result, Err(Errno::ESTALE));
    });
}

/// A known bug: contents from a blind write refuse no process that has not read the file either.
#[test]
#[should_panic(expected = "the creator's save has overwritten the remote version")]
fn stale_save_by_the_creator_after_a_blind_write_is_refused() {
    run_on_two_mounts(async |local, remote| {
        local.write_file("f", "base").await.unwrap();
        remote.write_file("f", "remote").await.unwrap();

        let result = local.write_file("f", "stale").await;
        assert!(
            remote.read_file("f").await != "stale",
            "the creator's save has overwritten the remote version, with {result:?}"
        );
        assert_eq!(result, Err(Errno::ESTALE));
    });
}

/// An administrator's `rm` of a rotated log must succeed.
#[test]
#[should_panic(expected = "the append has gone to the trash")]
fn another_processs_removal_of_a_numbered_backup_keeps_remote_appends() {
    run_on_two_mounts(async |local, remote| {
        let log = local.open_file("f", O_WRONLY | O_CREAT | O_APPEND).await.unwrap();
        remote.read_file("f").await;
        remote.rename_file("f", "f.1").await.and(remote.write_file("f", "saved").await).unwrap();
        let append = log.write_bytes(0, "record").await;
        let removal = Process::new(remote.volume, 3).remove_file("f.1").await;
        assert!(append.is_err() || removal.is_err(), "the append has gone to the trash");
    });
}

/// A program that loads the file sends the same request as one whose buffer reads ahead of a header.
#[test]
#[should_panic(expected = "the save after a buffered read of the header has succeeded")]
fn stale_save_after_a_buffered_read_of_the_header_is_refused() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("f", "head: base").await.unwrap();
        local.read_file("f").await;
        remote.write_file("f", "head: remote").await.unwrap();
        assert!(local.read_file("f").await.starts_with(b"head"));
        let result = local.write_file("f", "head: stale").await;
        assert!(result.is_err(), "the save after a buffered read of the header has succeeded");
    });
}

/// The servers reserve nothing, and lose all their free space within the lifetime of their status.
#[test]
#[should_panic(expected = "only the ignored close has failed")]
fn redirection_gets_the_error_of_servers_that_fill_meanwhile() {
    run_with_page_cache(async |mounts| {
        let output = mounts.open_file("file", O_WRONLY | O_TRUNC).await;
        output.close_file().await;
        output.write_bytes(0, "first").await.unwrap();
        mounts.fill_disks();
        let data = mounts.fixture.grid.fork_generator().generate_bytes(1 << 20);
        let result = output.write_bytes(0, data).await;
        assert_eq!(crate::page_cache::try_close(&output).await, Err(Errno::ENOSPC));
        assert!(result.is_err(), "only the ignored close has failed");
    });
}

/// git needs the time that its `fstat` before the `close` has returned.
#[test]
#[should_panic(expected = "the edit is older than a build that has not seen it")]
fn edit_in_place_has_the_time_of_its_commit_after_a_stat() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY).await;
        file.write_bytes(0, "new").await.unwrap();
        mounts.local.look_up_entry(fuser::INodeNo::ROOT, b"file", ThreadId(1)).await.unwrap();
        let build_time = std::time::SystemTime::now();
        file.close_file().await;
        let status = mounts.open_with_library("file").await.get_status().await.unwrap();
        let time = truckee_directory::Attributes::from_metadata(&status.metadata).modification_time;
        assert!(time > build_time, "the edit is older than a build that has not seen it");
    });
}

/// Asserts that `save` is refused after its process has read `f` and another has saved it.
fn assert_stale_save_is_refused(
    is_local: bool,
    save: impl AsyncFnOnce(Process) -> crate::process::Result,
) {
    run_on_two_mounts(async |local, remote| {
        let colleague = if is_local { Process::new(local.volume, 7) } else { remote };
        colleague.write_file("f", "old").await.unwrap();
        local.read_file("f").await;
        colleague.write_file("f", "new").await.unwrap();
        let result = Box::pin(save(local)).await;
        assert_ne!(result, Ok(()), "the stale save has succeeded");
        assert_eq!(result, Err(Errno::ESTALE));
    });
}

/// A program must be able to save what its own helper process has changed, as on a local file system.
#[test]
#[should_panic(expected = "the stale save has succeeded")]
fn stale_save_between_two_clients_of_one_gateway_is_refused() {
    assert_stale_save_is_refused(true, async |saver| saver.write_file("f", "stale").await);
}

/// A database updates its header after it has read it.
#[test]
#[should_panic(expected = "the stale save has succeeded")]
fn stale_write_at_offset_0_after_a_header_read_is_refused() {
    assert_stale_save_is_refused(false, async |saver| {
        let file = saver.open_file("f", libc::O_RDWR).await?;
        file.read_bytes(0, 1).await?;
        file.write_bytes(0, "stale").await.and(file.close_file().await)
    });
}

/// A lock file may order the edits of any other file.
#[test]
#[should_panic(expected = "the stale save has succeeded")]
fn stale_edit_under_a_write_lock_on_another_file_is_refused() {
    assert_stale_save_is_refused(false, async |saver| {
        saver.open_file("other", O_WRONLY | O_CREAT).await?.lock_file().await;
        saver.write_at("f", O_WRONLY, 1, "stale").await
    });
}

/// A sequence of frames extends a name like a backup does, and the check of all of them has no bound.
#[test]
#[should_panic(expected = "the stale save has succeeded")]
fn stale_save_is_refused_if_64_names_precede_the_backup() {
    run_on_two_mounts(async |local, remote| {
        for index in 0..64 {
            remote.write_file(&format!("f.{index:04}"), "frame").await.unwrap();
        }
        remote.write_file("f", "old").await.unwrap();
        local.read_file("f").await;
        remote.write_file("f", "new").await.and(remote.rename_file("f", "f~").await).unwrap();
        let result = local.write_file("f", "stale").await;
        assert_ne!(result, Ok(()), "the stale save has succeeded");
        assert_eq!(result, Err(Errno::ESTALE));
    });
}

/// A program keeps using a scratch file that a cleanup has removed, as on a local file system.
#[test]
#[should_panic(expected = "the write has gone to the trash")]
fn write_fails_after_another_mounts_removal() {
    run_on_two_mounts(async |local, remote| {
        local.write_file("f", "old").await.unwrap();
        let file = local.open_file("f", O_WRONLY).await.unwrap();
        remote.remove_file("f").await.unwrap();
        let result = file.write_bytes(0, "new").await.and(file.close_file().await);
        assert!(result.is_err(), "the write has gone to the trash");
    });
}

/// A program that reads records at any offset must get the latest version.
#[test]
#[should_panic(expected = "the copy has mixed two versions")]
fn copy_that_reads_out_of_order_has_one_version() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("f", "aaaa").await.unwrap();
        let file = local.open_file("f", O_RDONLY).await.unwrap();
        let tail = file.read_bytes(2, 2).await;
        remote.write_file("f", "bbbb").await.unwrap();
        let head = file.read_bytes(0, 2).await;
        assert!(head.is_err() || head == tail, "the copy has mixed two versions");
    });
}
