//! Expected failures, in which a user finds no retained version to restore.

use libc::O_RDWR;

use crate::history::read_versions;
use crate::page_cache::run_with_page_cache;
use crate::process::Process;

/// Each failed save sends the requests of a complete one.
#[test]
#[should_panic(expected = "the last complete version was evicted")]
fn failed_saves_without_a_kill_keep_the_last_complete_version() {
    run_with_page_cache(async |mounts| {
        let saver = Process::new(&mounts.local, 1);
        for contents in ["a larger version", "complete"] {
            saver.write_file("f", contents).await.unwrap();
        }
        for index in 0..8 {
            saver.write_file("f", &format!("prefix {index}")).await.unwrap();
        }
        let versions = read_versions(mounts, "f").await;
        assert!(versions.contains(&"complete".into()), "the last complete version was evicted");
    });
}

#[test]
#[should_panic(expected = "the script's own save has evicted a listed version")]
fn listed_versions_survive_a_scripts_header() {
    run_with_page_cache(async |mounts| {
        let script = Process::new(&mounts.local, 1);
        for contents in ["A", "B", "C", "D", "E"] {
            script.write_file("f", contents).await.unwrap();
        }
        let listed = read_versions(mounts, "f").await;
        script.write_file("f", "#").await.unwrap();
        let remaining = read_versions(mounts, "f").await;
        let is_kept = listed.iter().all(|version| remaining.contains(version));
        assert!(is_kept, "the script's own save has evicted a listed version");
    });
}

/// A database commits its transactions with the same requests.
#[test]
#[should_panic(expected = "the second save has retained nothing")]
fn second_save_through_one_descriptor_retains_the_first() {
    run_with_page_cache(async |mounts| {
        let file = Process::new(&mounts.local, 1).open_file("file", O_RDWR).await.unwrap();
        for contents in ["one", "two"] {
            file.write_bytes(0, contents).await.unwrap();
            mounts.local.sync_file(file.handle).await.unwrap();
        }
        let versions = read_versions(mounts, "file").await;
        assert_ne!(versions, ["old"], "the second save has retained nothing");
        assert_eq!(versions, ["one", "old"]);
    });
}
