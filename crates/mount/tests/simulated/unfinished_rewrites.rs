//! The closes that the mount cannot tell from the last close of a rewrite. Each acknowledges its data,
//! and the replaced version stays in the trash.

use libc::{O_TRUNC, O_WRONLY};
use tokio::time::sleep;
use truckee_mount::ThreadId;

use crate::page_cache::{SECOND, run_with_page_cache};
use crate::process::Process;
use crate::trash::{count_trash_entries, read_trash};

#[test]
fn close_before_the_first_write_keeps_the_old_contents_in_the_trash() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY | O_TRUNC).await;
        file.close_file().await;
        assert_eq!(count_trash_entries(mounts).await, 1, "the copy must precede the commit");
        assert_eq!(mounts.read_remotely("file").await, "");
        assert_eq!(read_trash(mounts, "file").await, ["old"]);
    });
}

#[test]
fn close_of_a_duplicate_descriptor_keeps_the_old_contents_in_the_trash() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY | O_TRUNC).await;
        file.write_bytes(0, "first").await.unwrap();
        file.close_file().await;
        assert_eq!(mounts.read_remotely("file").await, "first");
        file.write_bytes(5, "second").await.unwrap();
        sleep(SECOND).await;
        assert_eq!(read_trash(mounts, "file").await, ["old"]);
    });
}

#[test]
fn stop_after_the_close_of_a_duplicate_descriptor_finishes_the_copy() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY | O_TRUNC).await;
        file.write_bytes(0, "first").await.unwrap();
        file.close_file().await;
        mounts.local.shut_down().await;
        assert_eq!(count_trash_entries(mounts).await, 1);
    });
}

#[test]
fn copy_of_the_old_contents_outlasts_an_outage() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY | O_TRUNC).await;
        file.write_bytes(0, "first").await.unwrap();
        file.close_file().await;
        mounts.fixture.inject_outage(10 * SECOND).await;
        sleep(15 * SECOND).await;
        assert_eq!(read_trash(mounts, "file").await, ["old"]);
    });
}

#[test]
fn rewrite_outside_the_pid_namespace_keeps_the_last_three_versions_in_the_trash() {
    run_with_page_cache(async |mounts| {
        let saver = Process { volume: &mounts.local, caller: ThreadId::UNMAPPED };
        // The mount cannot see whether the process of this `close` was killed.
        saver.write_file("file", "1").await.unwrap();
        assert_eq!(read_trash(mounts, "file").await, ["old"]);
        for contents in ["2", "3", "4", "5"] {
            saver.write_file("file", contents).await.unwrap();
        }
        sleep(SECOND).await;
        assert_eq!(read_trash(mounts, "file").await, ["4", "3", "2"]);
    });
}

#[test]
fn complete_rewrite_and_explicit_truncation_leave_no_trash() {
    run_with_page_cache(async |mounts| {
        let saver = Process::new(&mounts.local, 1);
        saver.write_file("file", "new").await.unwrap();
        let file = saver.open_file("file", O_WRONLY).await.unwrap();
        file.set_size(0).await.and(file.close_file().await).unwrap();
        sleep(5 * SECOND).await;
        assert_eq!(count_trash_entries(mounts).await, 0);
    });
}

#[test]
fn release_of_a_redirection_does_not_cancel_a_slow_copy() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY | O_TRUNC).await;
        // The outage outlasts the wait of the `close` for the copy.
        tokio::join!(mounts.fixture.inject_outage(SECOND * 11 / 2), file.close_file());
        file.release_file().await;
        sleep(15 * SECOND).await;
        assert_eq!(read_trash(mounts, "file").await, ["old"]);
    });
}
