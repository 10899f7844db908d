//! The closes that the mount cannot tell from the last close of a rewrite. Each acknowledges its data,
//! and the replaced version is retained.

use libc::{O_TRUNC, O_WRONLY};
use tokio::time::sleep;
use truckee_mount::ThreadId;

use crate::history::read_versions;
use crate::lost_locks::isolate_local_mount;
use crate::page_cache::{SECOND, run_with_page_cache, run_with_short_version_lists};
use crate::process::Process;

#[test]
fn close_before_the_first_write_retains_the_old_contents() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY | O_TRUNC).await;
        file.close_file().await;
        assert_eq!(mounts.read_remotely("file").await, "");
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}

#[test]
fn close_of_a_duplicate_descriptor_retains_the_old_contents() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY | O_TRUNC).await;
        file.write_bytes(0, "first").await.unwrap();
        file.close_file().await;
        assert_eq!(mounts.read_remotely("file").await, "first");
        file.write_bytes(5, "second").await.unwrap();
        sleep(SECOND).await;
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}

#[test]
fn stop_after_the_close_of_a_duplicate_descriptor_keeps_the_retained_version() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY | O_TRUNC).await;
        file.write_bytes(0, "first").await.unwrap();
        file.close_file().await;
        mounts.local.shut_down().await;
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}

#[test]
fn retained_version_outlasts_an_outage() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY | O_TRUNC).await;
        file.write_bytes(0, "first").await.unwrap();
        file.close_file().await;
        mounts.fixture.inject_outage(10 * SECOND).await;
        sleep(15 * SECOND).await;
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}

#[test]
fn rewrite_outside_the_pid_namespace_retains_the_last_three_versions() {
    run_with_short_version_lists(async |mounts| {
        let saver = Process { volume: &mounts.local, caller: ThreadId::UNMAPPED };
        // The mount cannot see whether the process of this `close` was killed.
        saver.write_file("file", "1").await.unwrap();
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
        for contents in ["2", "3", "4", "5"] {
            saver.write_file("file", contents).await.unwrap();
        }
        sleep(SECOND).await;
        assert_eq!(read_versions(mounts, "file").await, ["4", "3", "2", "old"]);
    });
}

#[test]
fn complete_rewrite_and_explicit_truncation_retain_their_parents() {
    run_with_page_cache(async |mounts| {
        let saver = Process::new(&mounts.local, 1);
        saver.write_file("file", "new").await.unwrap();
        let file = saver.open_file("file", O_WRONLY).await.unwrap();
        file.set_size(0).await.and(file.close_file().await).unwrap();
        sleep(5 * SECOND).await;
        assert_eq!(read_versions(mounts, "file").await, ["new", "old"]);
    });
}

#[test]
fn release_of_a_delayed_redirection_keeps_the_retained_version() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY | O_TRUNC).await;
        tokio::join!(mounts.fixture.inject_outage(SECOND * 11 / 2), file.close_file());
        file.release_file().await;
        sleep(15 * SECOND).await;
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}

#[test]
fn close_with_a_duplicate_in_an_unrelated_process_retains_the_old_version() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY | O_TRUNC).await;
        file.write_bytes(0, "first").await.unwrap();
        file.close_file().await;
        isolate_local_mount(mounts);
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}
