//! Saves whose requests are those of a legitimate save, so that the mount cannot refuse them. The
//! other client's version is retained.

use fuser::{Errno, LockType};
use libc::{O_CREAT, O_RDONLY, O_RDWR};
use tokio::time::sleep;

use crate::history::read_versions;
use crate::page_cache::{SECOND, run_with_page_cache, run_with_short_version_lists};
use crate::process::{Process, run_on_two_mounts};

#[test]
fn save_after_a_second_read_retains_the_remote_version() {
    run_with_page_cache(async |mounts| {
        let (local, remote) = (Process::new(&mounts.local, 2), Process::new(&mounts.remote, 3));
        assert_eq!(local.read_file("file").await, "old");
        remote.read_file("file").await;
        remote.write_file("file", "remote").await.unwrap();
        // A reload, or the read for a backup copy.
        local.read_file("file").await;
        let mut expected = vec!["remote", "old"];
        for contents in ["first", "second"] {
            local.write_file("file", contents).await.unwrap();
            assert_eq!(read_versions(mounts, "file").await, expected);
            expected.insert(0, contents);
        }
    });
}

#[test]
fn save_by_the_creator_retains_a_blind_write() {
    run_with_page_cache(async |mounts| {
        let (local, remote) = (Process::new(&mounts.local, 2), Process::new(&mounts.remote, 3));
        local.write_file("f", "base").await.unwrap();
        remote.write_file("f", "remote").await.unwrap();
        let mut expected = vec!["remote", "base"];
        for contents in ["first", "second"] {
            local.write_file("f", contents).await.unwrap();
            assert_eq!(read_versions(mounts, "f").await, expected);
            expected.insert(0, contents);
        }
    });
}

#[test]
fn updates_under_a_lock_retain_their_parents() {
    run_with_page_cache(async |mounts| {
        let (local, remote) = (Process::new(&mounts.local, 2), Process::new(&mounts.remote, 3));
        for (updater, contents) in [(local, "1"), (remote, "2"), (local, "3"), (remote, "4")] {
            let lock = updater.open_file("lock", O_RDWR | O_CREAT).await.unwrap();
            lock.lock_file().await;
            updater.read_file("file").await;
            updater.write_file("file", contents).await.unwrap();
            lock.unlock_file().await;
            lock.close_file().await.unwrap();
        }
        assert_eq!(read_versions(mounts, "file").await, ["3", "2", "1", "old"]);
    });
}

#[test]
fn export_succeeds_after_an_unrelated_read() {
    run_on_two_mounts(async |local, remote| {
        for exporter in [local, remote, local, remote] {
            exporter.write_file("status", "before").await.unwrap();
        }
        Process::new(local.volume, 3).read_file("status").await;
        local.write_file("status", "local").await.unwrap();
        assert_eq!(remote.write_file("status", "remote").await, Ok(()));
    });
}

#[test]
fn repeated_saves_after_reads_through_their_descriptors_retain_the_remote_version() {
    run_with_short_version_lists(async |mounts| {
        let editor = Process::new(&mounts.local, 2);
        editor.read_file("file").await;
        mounts.write_remotely("file", 0, "remote").await;
        let mut expected = vec!["remote", "old"];
        for contents in ["save 1", "save 2", "save 3", "save 4"] {
            let file = editor.open_file("file", O_RDWR).await.unwrap();
            file.read_bytes(0, 100).await.unwrap();
            file.write_bytes(0, contents).await.and(file.close_file().await).unwrap();
            assert_eq!(read_versions(mounts, "file").await, expected);
            expected.insert(0, contents);
            if expected.len() > 4 {
                expected.remove(2);
            }
        }
        Process::new(&mounts.remote, 3).write_file("file", "second").await.unwrap();
        editor.read_file("file").await;
        editor.write_file("file", "save 5").await.unwrap();
        assert_eq!(read_versions(mounts, "file").await, ["second", "save 4", "save 3", "remote"]);
    });
}

#[test]
fn another_processs_lock_does_not_prevent_the_retention() {
    run_with_page_cache(async |mounts| {
        let editor = Process::new(&mounts.local, 2);
        editor.read_file("file").await;
        mounts.write_remotely("file", 0, "remote").await;
        mounts.open_file("file", O_RDONLY).await.set_lock(1, LockType::Read).await.unwrap();
        let file = editor.open_file("file", O_RDWR).await.unwrap();
        file.read_bytes(0, 100).await.unwrap();
        file.write_bytes(0, "stale!").await.and(file.close_file().await).unwrap();
        assert_eq!(read_versions(mounts, "file").await, ["remote", "old"]);
    });
}

#[test]
fn header_edit_after_a_remote_edit_of_another_range_makes_no_copy() {
    run_with_page_cache(async |mounts| {
        let editor = Process::new(&mounts.local, 2);
        editor.write_file("f", &"o".repeat(1000)).await.unwrap();
        mounts.write_remotely("f", 500, "remote").await;
        let file = editor.open_file("f", O_RDWR).await.unwrap();
        file.read_bytes(0, 6).await.unwrap();
        file.write_bytes(0, "header").await.and(file.close_file().await).unwrap();
        let remote_contents = "o".repeat(500) + "remote" + &"o".repeat(494);
        assert_eq!(read_versions(mounts, "f").await, [remote_contents, "o".repeat(1000)]);
    });
}

#[test]
fn save_whose_body_has_its_own_descriptor_retains_the_remote_version() {
    run_with_page_cache(async |mounts| {
        let editor = Process::new(&mounts.local, 2);
        editor.write_file("f", &"o".repeat(1000)).await.unwrap();
        mounts.write_remotely("f", 994, "remote").await;
        let file = editor.open_file("f", O_RDWR).await.unwrap();
        file.read_bytes(0, 1000).await.unwrap();
        file.write_bytes(0, "header").await.and(file.close_file().await).unwrap();
        editor.write_at("f", O_RDWR, 6, &"n".repeat(994)).await.unwrap();
        assert_eq!(
            read_versions(mounts, "f").await,
            [
                "header".to_owned() + &"o".repeat(988) + "remote",
                "o".repeat(994) + "remote",
                "o".repeat(1000)
            ]
        );
    });
}

#[test]
fn own_versions_do_not_evict_the_remote_version() {
    run_with_short_version_lists(async |mounts| {
        let editor = Process::new(&mounts.local, 2);
        editor.read_file("file").await;
        mounts.write_remotely("file", 0, "remote").await;
        editor.read_file("file").await;
        for contents in ["1", "2", "3", "4", "5"] {
            editor.truncate_path("file").await.unwrap();
            editor.write_at("file", O_RDWR, 0, contents).await.unwrap();
        }
        sleep(SECOND).await;
        assert_eq!(read_versions(mounts, "file").await, ["4", "3", "remote", "old"]);
    });
}

#[test]
fn truncation_by_path_retains_the_remote_version_on_full_servers() {
    run_with_page_cache(async |mounts| {
        let editor = Process::new(&mounts.local, 2);
        editor.read_file("file").await;
        mounts.write_remotely("file", 0, "remote").await;
        editor.read_file("file").await;
        crate::rewrite_ends::fill_disks(mounts);
        editor.truncate_path("file").await.unwrap();
        assert_eq!(read_versions(mounts, "file").await, ["remote", "old"]);
    });
}

#[test]
fn repeated_partial_overwrites_retain_each_version() {
    run_with_page_cache(async |mounts| {
        let editor = Process::new(&mounts.local, 2);
        editor.read_file("file").await;
        mounts.write_remotely("file", 0, "remote").await;
        editor.read_file("file").await;
        let mut expected = vec!["remote".to_owned(), "old".into()];
        for contents in ["1", "2", "3", "4"] {
            editor.write_at("file", O_RDWR, 0, contents).await.unwrap();
            assert_eq!(read_versions(mounts, "file").await, expected);
            expected.insert(0, format!("{contents}emote"));
        }
    });
}

#[test]
fn one_descriptor_retains_each_remote_version_that_it_overwrites() {
    run_with_page_cache(async |mounts| {
        let editor = Process::new(&mounts.local, 2);
        editor.read_file("file").await;
        let file = editor.open_file("file", O_RDWR).await.unwrap();
        for (pid, contents) in [(3, "first"), (4, "second")] {
            Process::new(&mounts.remote, pid).write_file("file", contents).await.unwrap();
            // The lease ends with the lock of this other process.
            let holder = Process::new(&mounts.local, 1).open_file("file", O_RDWR).await.unwrap();
            holder.lock_file().await;
            file.read_bytes(0, 100).await.unwrap();
            if pid == 4 {
                assert_eq!(file.write_bytes(0, "stale!").await, Err(Errno::ESTALE));
                file.read_bytes(0, 100).await.unwrap();
            }
            file.write_bytes(0, "stale!").await.unwrap();
            holder.close_file().await.unwrap();
        }
        assert_eq!(read_versions(mounts, "file").await, ["second", "stale!", "first", "old"]);
    });
}

/// Overwrites the end of a remote version after a header read, and its start after `delay`.
fn assert_late_header_write_retains_the_remote_version(delay: std::time::Duration) {
    run_with_page_cache(async |mounts| {
        let editor = Process::new(&mounts.local, 2);
        editor.read_file("file").await;
        mounts.write_remotely("file", 0, "remote").await;
        editor.open_file("file", O_RDONLY).await.unwrap().read_bytes(0, 1).await.unwrap();
        let file = editor.open_file("file", O_RDWR).await.unwrap();
        file.write_bytes(3, "END").await.unwrap();
        sleep(delay).await;
        file.write_bytes(0, "TOP").await.and(file.close_file().await).unwrap();
        assert_eq!(read_versions(mounts, "file").await, ["remote", "old"]);
    });
}

#[test]
fn save_that_writes_its_header_last_retains_the_remote_version() {
    assert_late_header_write_retains_the_remote_version(SECOND / 10);
}

#[test]
fn slow_save_that_writes_its_header_last_retains_the_remote_version() {
    assert_late_header_write_retains_the_remote_version(3 * SECOND);
}

fn assert_save_after_a_partial_load_retains_the_remote_version(is_mapped: bool) {
    run_with_page_cache(async |mounts| {
        let editor = Process::new(&mounts.local, 2);
        let file = editor.open_file("file", O_RDONLY).await.unwrap();
        match is_mapped {
            true => mounts.local.read_pages(file.handle, 0, 1, editor.caller).await.unwrap(),
            false => file.read_bytes(0, 1).await.unwrap(),
        };
        mounts.write_remotely("file", 0, "remote").await;
        editor.read_file("file").await;
        editor.write_file("file", "stale").await.unwrap();
        assert_eq!(read_versions(mounts, "file").await, ["remote", "old"]);
    });
}

#[test]
fn save_of_a_mapped_document_after_a_second_read_retains_the_remote_version() {
    assert_save_after_a_partial_load_retains_the_remote_version(true);
}

#[test]
fn save_of_a_partly_read_document_after_a_second_read_retains_the_remote_version() {
    assert_save_after_a_partial_load_retains_the_remote_version(false);
}

#[test]
fn save_by_a_process_that_never_opened_the_file_keeps_a_remote_version() {
    run_with_page_cache(async |mounts| {
        Process::new(&mounts.local, 1).write_file("file", "new").await.unwrap();
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}
