//! What a program does after its save was refused must leave the other client's version intact.

use fuser::{Errno, INodeNo, OpenFlags};
use libc::{O_RDWR, O_TRUNC, O_WRONLY};
use tokio::join;
use tokio::time::sleep;

use crate::history::read_versions;
use crate::page_cache::{SECOND, run_with_page_cache};
use crate::process::{Process, run_on_two_mounts};
use crate::support::{CHILD_PID_OFFSET, Fixture};

/// Leaves `local` with a stale base for `f`, which then has "newer".
async fn make_base_stale(local: Process<'_>, remote: Process<'_>) {
    remote.write_file("f", "old").await.unwrap();
    local.read_file("f").await;
    remote.write_file("f", "newer").await.unwrap();
}

#[test]
fn cleanup_after_a_stale_save_keeps_the_file() {
    run_on_two_mounts(async |local, remote| {
        make_base_stale(local, remote).await;
        for _ in 0..2 {
            assert_eq!(local.write_file("f", "stale").await, Err(Errno::ESTALE));
            assert_eq!(local.remove_file("f").await, Err(Errno::EBUSY));
            assert_eq!(remote.read_file("f").await, "newer");
        }
        assert_eq!(local.remove_file("f").await, Ok(()));
    });
}

#[test]
fn cleanup_after_a_busy_save_keeps_the_file() {
    run_on_two_mounts(async |local, remote| {
        let child = Process::new(local.volume, local.caller.0 + CHILD_PID_OFFSET);
        remote.write_file("f", "old").await.unwrap();
        let output = remote.open_file("f", O_WRONLY | O_TRUNC).await.unwrap();
        output.write_bytes(0, "newer").await.unwrap();
        assert_eq!(child.write_file("f", "late").await, Err(Errno::EBUSY));
        assert_eq!(local.remove_file("f").await, Err(Errno::EBUSY));
        output.close_file().await.unwrap();
        assert_eq!(child.remove_file("f").await, Err(Errno::EBUSY));
        assert_eq!(remote.read_file("f").await, "newer");
        assert_eq!(local.remove_file("f").await, Ok(()));
    });
}

#[test]
fn removal_after_a_refused_save_succeeds_after_a_read_or_in_another_process() {
    for is_other_process in [false, true] {
        run_on_two_mounts(async |local, remote| {
            make_base_stale(local, remote).await;
            assert_eq!(local.write_file("f", "stale").await, Err(Errno::ESTALE));
            let remover = if is_other_process { Process::new(local.volume, 7) } else { local };
            if !is_other_process {
                local.read_file("f").await;
            }
            assert_eq!(remover.remove_file("f").await, Ok(()));
        });
    }
}

#[test]
fn busy_save_is_not_continued_past_the_end() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("f", "old").await.unwrap();
        local.read_file("f").await;
        let output = remote.open_file("f", O_WRONLY | O_TRUNC).await.unwrap();
        output.write_bytes(0, "newer").await.unwrap();
        let file = local.open_file("f", O_RDWR).await.unwrap();
        assert_eq!(file.set_size(20).await, Err(Errno::EBUSY));
        output.close_file().await.unwrap();
        assert_eq!(file.write_bytes(19, "\0").await, Err(Errno::ESTALE));
        _ = file.close_file().await;
        assert_eq!(remote.read_file("f").await, "newer");
    });
}

#[test]
fn open_by_a_child_keeps_the_guard_of_its_parents_backup_rename() {
    run_on_two_mounts(async |local, remote| {
        let child = Process::new(local.volume, local.caller.0 + CHILD_PID_OFFSET);
        remote.write_file("f", "old").await.unwrap();
        let output = remote.open_file("f", O_WRONLY | O_TRUNC).await.unwrap();
        output.write_bytes(0, "newer").await.unwrap();
        assert_eq!(local.rename_file("f", "f~").await, Err(Errno::EBUSY));
        assert_eq!(child.write_file("f", "late").await, Err(Errno::EBUSY));
        child.read_file("f").await;
        assert_eq!(local.remove_file("f").await, Err(Errno::EBUSY));
        output.close_file().await.unwrap();
        assert_eq!(remote.read_file("f").await, "newer");
    });
}

#[test]
fn cleanup_by_a_parent_keeps_a_file_that_was_closed_after_the_refusal() {
    run_on_two_mounts(async |local, remote| {
        let child = Process::new(local.volume, local.caller.0 + CHILD_PID_OFFSET);
        remote.write_file("f", "old").await.unwrap();
        let output = remote.open_file("f", O_WRONLY | O_TRUNC).await.unwrap();
        output.write_bytes(0, "newer").await.unwrap();
        assert_eq!(child.write_file("f", "late").await, Err(Errno::EBUSY));
        output.close_file().await.unwrap();
        sleep(SECOND).await;
        let result = local.remove_file("f").await;
        assert_ne!(result, Ok(()), "the parent has removed the other client's file");
        assert_eq!(result, Err(Errno::EBUSY));
        assert_eq!(local.remove_file("f").await, Ok(()));
    });
}

#[test]
fn parent_removes_a_file_after_a_child_has_repeated_its_refused_save() {
    remove_file_after_repeated_save(false);
}

/// Bug 416: that `open` ends the guard by which the child's save would find the other one.
#[test]
#[should_panic(expected = "the parent's removal is refused")]
fn parent_removes_a_file_that_it_has_opened_before_a_repeated_save() {
    remove_file_after_repeated_save(true);
}

fn remove_file_after_repeated_save(has_parent_open: bool) {
    run_on_two_mounts(async |local, remote| {
        let child = Process::new(local.volume, local.caller.0 + CHILD_PID_OFFSET);
        remote.write_file("f", "old").await.unwrap();
        local.read_file("f").await;
        child.read_file("f").await;
        remote.write_file("f", "newer").await.unwrap();
        assert_eq!(child.write_file("f", "late").await, Err(Errno::ESTALE));
        if has_parent_open {
            local.open_file("f", libc::O_RDONLY).await.unwrap().close_file().await.unwrap();
        }
        child.read_file("f").await;
        child.write_file("f", "merged").await.unwrap();
        let result = local.remove_file("f").await;
        assert_ne!(result, Err(Errno::ESTALE), "the parent's removal is refused");
        result.unwrap();
    });
}

#[test]
fn parent_removes_no_file_that_another_client_is_still_writing() {
    run_on_two_mounts(async |local, remote| {
        let child = Process::new(local.volume, local.caller.0 + CHILD_PID_OFFSET);
        remote.write_file("f", "old").await.unwrap();
        let output = remote.open_file("f", O_WRONLY | O_TRUNC).await.unwrap();
        output.write_bytes(0, "newer").await.unwrap();
        assert_eq!(child.write_file("f", "late").await, Err(Errno::EBUSY));
        for _ in 0..2 {
            assert_eq!(local.remove_file("f").await, Err(Errno::EBUSY));
        }
        local.read_file("f").await;
        assert_eq!(local.remove_file("f").await, Err(Errno::EBUSY));
        output.close_file().await.unwrap();
        assert_eq!(remote.read_file("f").await, "newer");
    });
}

#[test]
fn removal_by_a_parent_succeeds_after_its_child_has_repeated_the_save() {
    run_on_two_mounts(async |local, remote| {
        let child = Process::new(local.volume, local.caller.0 + CHILD_PID_OFFSET);
        remote.write_file("f", "old").await.unwrap();
        let output = remote.open_file("f", O_WRONLY | O_TRUNC).await.unwrap();
        assert_eq!(child.write_file("f", "late").await, Err(Errno::EBUSY));
        output.write_bytes(0, "newer").await.and(output.close_file().await).unwrap();
        child.write_file("f", "latest").await.unwrap();
        assert_eq!(local.remove_file("f").await, Ok(()));
    });
}

/// Leaves `local` with a stale base for `f`, and with a read of the first byte of "newer".
async fn preview_remote_version(local: Process<'_>, remote: Process<'_>) {
    make_base_stale(local, remote).await;
    let preview = local.open_file("f", libc::O_RDONLY).await.unwrap();
    preview.read_bytes(0, 1).await.and(preview.close_file().await).unwrap();
}

/// Makes `local` the creator of `f`, which `remote` then reads and overwrites with "newer" through `flags`.
async fn overwrite_created_file(local: Process<'_>, remote: Process<'_>, flags: i32) {
    local.write_file("f", "older").await.unwrap();
    remote.read_file("f").await;
    remote.write_at("f", flags, 0, "newer").await.unwrap();
}

/// Sets the size of `f` and then overwrites it, as an SMB client does.
async fn check_extension_refusal(local: Process<'_>, remote: Process<'_>) {
    let file = local.open_file("f", O_RDWR).await.unwrap();
    let result = file.set_size(7).await.and(file.write_bytes(0, "stale!!").await);
    assert_eq!(result, Err(Errno::ESTALE));
    assert_eq!(file.write_bytes(6, "\0").await, Err(Errno::ESTALE));
    file.close_file().await.unwrap();
    let contents = remote.read_file("f").await;
    assert_ne!(contents, "newer\0\0", "the refused save has appended zeros");
    assert_eq!(contents, "newer");
}

#[test]
fn refused_save_keeps_the_extension_and_the_appends_before_it() {
    for has_append in [false, true] {
        run_on_two_mounts(async |local, remote| {
            overwrite_created_file(local, remote, O_WRONLY).await;
            let file = local.open_file("f", O_RDWR).await.unwrap();
            file.set_size(6).await.and(file.set_size(7).await).unwrap();
            if has_append {
                let appender = Process::new(local.volume, 7);
                appender.write_at("f", O_WRONLY | libc::O_APPEND, 7, "!").await.unwrap();
            }
            assert_eq!(file.write_bytes(0, "stale!!").await, Err(Errno::ESTALE));
            file.close_file().await.unwrap();
            let expected = if has_append { "newer\0\0!" } else { "newer\0\0" };
            assert_eq!(remote.read_file("f").await, expected);
        });
    }
}

#[test]
fn extension_retains_its_parent_only_if_an_overwrite_would_be_refused() {
    for is_stale in [true, false] {
        run_with_page_cache(async |mounts| {
            let saver = Process::new(&mounts.local, 7);
            let lock = saver.open_file("lock", O_RDWR | libc::O_CREAT).await.unwrap();
            saver.read_file("file").await;
            mounts.write_remotely("file", 0, "newer").await;
            let preview = saver.open_file("file", libc::O_RDONLY).await.unwrap();
            let length = if is_stale { 1 } else { 5 };
            preview.read_bytes(0, length).await.and(preview.close_file().await).unwrap();
            lock.lock_file().await;
            let file = saver.open_file("file", O_RDWR).await.unwrap();
            file.set_size(7).await.unwrap();
            if is_stale {
                assert_eq!(file.write_bytes(0, "stale!!").await, Err(Errno::ESTALE));
            }
            file.close_file().await.unwrap();
            let expected: &[&str] = if is_stale { &["newer", "old"] } else { &["old"] };
            assert_eq!(read_versions(mounts, "file").await, expected);
        });
    }
}

#[test]
fn extension_after_a_preview_of_the_remote_version_is_refused() {
    run_on_two_mounts(async |local, remote| {
        preview_remote_version(local, remote).await;
        check_extension_refusal(local, remote).await;
    });
}

#[test]
fn extension_succeeds_after_a_read_of_the_header_through_its_descriptor() {
    run_on_two_mounts(async |local, remote| {
        make_base_stale(local, remote).await;
        let file = local.open_file("f", O_RDWR).await.unwrap();
        file.read_bytes(0, 1).await.unwrap();
        file.set_size(6).await.and(file.write_bytes(5, "!").await).unwrap();
        file.close_file().await.unwrap();
        assert_eq!(remote.read_file("f").await, "newer!");
    });
}

#[test]
fn extension_by_the_creator_after_a_remote_rewrite_is_refused() {
    run_on_two_mounts(async |local, remote| {
        overwrite_created_file(local, remote, O_WRONLY | O_TRUNC).await;
        check_extension_refusal(local, remote).await;
    });
}

#[test]
fn extension_succeeds_after_its_own_rewrite_and_a_remote_edit() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("f", "previous").await.unwrap();
        local.write_file("f", "aaaa").await.unwrap();
        remote.write_at("f", O_WRONLY, 2, "b").await.unwrap();
        let file = local.open_file("f", O_RDWR).await.unwrap();
        assert_eq!(file.set_size(5).await, Ok(()));
        file.close_file().await.unwrap();
        assert_eq!(remote.read_file("f").await, "aaba\0");
    });
}

/// A known bug: the extension equals that of a creator that grows a shared file of records.
#[test]
#[should_panic(expected = "the refused save has appended zeros")]
fn extension_by_the_creator_after_a_remote_save_in_place_is_refused() {
    run_on_two_mounts(async |local, remote| {
        overwrite_created_file(local, remote, O_WRONLY).await;
        check_extension_refusal(local, remote).await;
    });
}

/// Makes a save of `file` by `saver` fail in an outage, and returns after its end.
async fn save_in_outage(fixture: &Fixture, saver: Process<'_>) {
    let save_file = async {
        sleep(SECOND).await;
        assert_eq!(saver.write_file("file", "new").await, Err(Errno::EIO));
    };
    join!(fixture.inject_outage(60 * SECOND), save_file);
    sleep(10 * SECOND).await;
}

#[test]
fn cleanup_keeps_the_file_after_an_outage_that_has_begun_after_the_lookup() {
    run_with_page_cache(async |mounts| {
        let saver = Process::new(&mounts.local, 7);
        let lookup = mounts.local.look_up_entry(INodeNo::ROOT, b"file", saver.caller);
        let number = Box::pin(lookup).await.unwrap().ino;
        let open_file = async {
            sleep(SECOND).await;
            let flags = OpenFlags(O_WRONLY | O_TRUNC);
            let result = Box::pin(mounts.local.open_file(number, flags, saver.caller)).await;
            assert_eq!(result.unwrap_err().0, Errno::EIO);
        };
        join!(mounts.fixture.inject_outage(60 * SECOND), open_file);
        sleep(10 * SECOND).await;
        assert_eq!(saver.remove_file("file").await, Err(Errno::EBUSY));
    });
}

/// A known bug: the requests equal those of a program that removes its lock file after an error.
#[test]
#[should_panic(expected = "the cleanup has removed the file")]
fn cleanup_after_a_save_in_an_outage_keeps_the_file() {
    run_with_page_cache(async |mounts| {
        let saver = Process::new(&mounts.local, 7);
        save_in_outage(&mounts.fixture, saver).await;
        let result = saver.remove_file("file").await;
        assert_ne!(result, Ok(()), "the cleanup has removed the file");
        assert_eq!(result, Err(Errno::EBUSY));
    });
}
