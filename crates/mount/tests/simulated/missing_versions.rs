//! Sequences of saves after which a user must still find the version to restore.

use std::time::Duration;

use libc::{O_DSYNC, O_RDWR};
use tokio::time::sleep;
use truckee_client::MAX_WHOLE_REPLACEMENTS;

use crate::history::read_versions;
use crate::page_cache::{SECOND, run_with_page_cache};
use crate::process::Process;

/// Each failed save sends the requests of a complete one.
#[test]
fn failed_saves_without_a_kill_keep_the_last_complete_version() {
    run_with_page_cache(async |mounts| {
        let saver = Process::new(&mounts.local, 1);
        for contents in ["a larger version", "complete"] {
            saver.write_file("f", contents).await.unwrap();
        }
        for index in 1..MAX_WHOLE_REPLACEMENTS {
            saver.write_file("f", &format!("prefix {index}")).await.unwrap();
        }
        let versions = read_versions(mounts, "f").await;
        assert!(versions.contains(&"complete".into()), "the last complete version was evicted");
    });
}

#[test]
#[should_panic(expected = "a whole replacement was evicted")]
fn whole_replacements_past_the_limit_stay_until_they_expire() {
    run_with_page_cache(async |mounts| {
        for index in 0..=MAX_WHOLE_REPLACEMENTS {
            Process::new(&mounts.local, 1).write_file("file", &index.to_string()).await.unwrap();
        }
        let version_count = read_versions(mounts, "file").await.len();
        assert!(version_count > MAX_WHOLE_REPLACEMENTS, "a whole replacement was evicted");
    });
}

#[test]
fn listed_versions_survive_a_scripts_header() {
    run_with_page_cache(async |mounts| {
        let script = Process::new(&mounts.local, 1);
        for contents in 'A'..='Z' {
            script.write_file("f", &contents.to_string()).await.unwrap();
        }
        let listed = read_versions(mounts, "f").await;
        script.write_file("f", "#").await.unwrap();
        let remaining = read_versions(mounts, "f").await;
        let is_kept = listed.iter().all(|version| remaining.contains(version));
        assert!(is_kept, "the script's own save has evicted a listed version");
    });
}

#[test]
fn second_save_through_one_descriptor_retains_the_first() {
    run_with_page_cache(async |mounts| {
        let file = Process::new(&mounts.local, 1).open_file("file", O_RDWR).await.unwrap();
        for contents in ["one", "two"] {
            file.write_bytes(0, contents).await.unwrap();
            mounts.local.sync_file(file.handle).await.unwrap();
        }
        assert_eq!(read_versions(mounts, "file").await, ["one", "old"]);
    });
}

#[test]
fn steady_overwrites_stop_retaining_until_a_pause() {
    run_with_page_cache(async |mounts| {
        let database = Process::new(&mounts.local, 1);
        let file = database.open_file("file", O_RDWR | O_DSYNC).await.unwrap();
        for index in 0..100 {
            file.write_bytes(0, &format!("{index:03}")).await.unwrap();
            sleep(Duration::from_millis(200)).await;
        }
        let versions = read_versions(mounts, "file").await;
        assert_eq!((versions.len(), &versions[0][..]), (16, "014"));
        sleep(SECOND).await;
        file.write_bytes(0, "new").await.unwrap();
        assert_eq!(read_versions(mounts, "file").await[0], "099");
    });
}

/// A known bug: the requests equal those of a database, whose steady edits must not copy their segments.
#[test]
#[should_panic(expected = "a save has retained no version")]
fn rapid_save_past_the_limit_of_its_descriptor_retains_its_parent() {
    run_with_page_cache(async |mounts| {
        let file = Process::new(&mounts.local, 1).open_file("file", O_RDWR).await.unwrap();
        for index in 0..=16 {
            file.write_bytes(0, &format!("{index:03}")).await.unwrap();
            mounts.local.sync_file(file.handle).await.unwrap();
        }
        let versions = read_versions(mounts, "file").await;
        assert_ne!(versions[0], "014", "a save has retained no version");
        assert_eq!(versions[0], "015");
    });
}

/// Overwrites `file` twice, each time under a lock of process `locker_pid` on another file that lasts
/// for `lock_duration`, and asserts that `expected` is retained.
fn assert_versions_under_a_lock_file(locker_pid: u32, lock_duration: Duration, expected: &[&str]) {
    run_with_page_cache(async |mounts| {
        let locker = Process::new(&mounts.local, locker_pid);
        let lock = locker.create_file("lock", O_RDWR).await.unwrap();
        let file = Process::new(&mounts.local, 1).open_file("file", O_RDWR).await.unwrap();
        for contents in ["one", "two"] {
            lock.lock_file().await;
            file.write_bytes(0, contents).await.unwrap();
            sleep(lock_duration).await;
            lock.unlock_file().await;
            sleep(3 * SECOND).await;
        }
        assert_eq!(read_versions(mounts, "file").await, expected);
    });
}

#[test]
fn second_save_under_a_lock_file_retains_the_first() {
    assert_versions_under_a_lock_file(1, Duration::ZERO, &["one", "old"]);
}

#[test]
fn unlock_of_a_lock_file_ends_a_save_that_is_already_committed() {
    assert_versions_under_a_lock_file(1, 3 * SECOND, &["one", "old"]);
}

#[test]
fn unlock_by_an_unrelated_process_ends_no_save() {
    assert_versions_under_a_lock_file(2, Duration::ZERO, &["old"]);
}
