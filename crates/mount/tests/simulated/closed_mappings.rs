//! Stores into a mapping whose descriptor is closed, so that no call could report their refusal.

use std::cell::Cell;
use std::sync::atomic::Ordering;

use fuser::{LockType, OpenFlags, WriteFlags};
use libc::{O_APPEND, O_RDONLY, O_RDWR, O_WRONLY};
use tokio::time::sleep;
use truckee_mount::ThreadId;

use crate::page_cache::{SECOND, TwoMounts, run_with_page_cache};
use crate::process::Process;
use crate::support::Descriptor;

/// Returns a closed descriptor of `file` whose mapping has changed the cached page to `page`.
async fn store_page<'a>(mounts: &'a TwoMounts, page: &'static str) -> Descriptor<'a> {
    let file = mounts.open_file("file", O_RDWR).await;
    file.close_file().await;
    mounts.pages.store_bytes(&file, 0, page).await;
    file
}

/// Returns the bytes of `file` from its second page on.
async fn read_second_page(mounts: &TwoMounts) -> bytes::Bytes {
    Descriptor::open_file(&mounts.remote, "file", O_RDONLY).await.read_bytes(4096, 4096).await
}

/// Serves `munmap`, and returns the stored contents once all commits have ended.
async fn unmap_file(mounts: &TwoMounts, file: Descriptor<'_>) -> bytes::Bytes {
    mounts.pages.write_back().await;
    file.release_file().await;
    sleep(3 * SECOND).await;
    mounts.read_remotely("file").await
}

#[test]
fn store_is_merged_with_a_remote_write_of_another_page() {
    for next_call in ["none", "stat", "open", "lock"] {
        run_with_page_cache(async |mounts| {
            let file = store_page(mounts, "Nld").await;
            mounts.write_remotely("file", 4096, "R").await;
            let process = Process::new(&mounts.local, 1);
            if next_call != "none" {
                let flags = if next_call == "stat" { O_RDONLY } else { O_RDWR };
                let other_file = process.open_file("file", flags).await.unwrap();
                if next_call == "lock" {
                    other_file.lock_file().await;
                }
                other_file.close_file().await.unwrap();
            }
            assert_eq!(unmap_file(mounts, file).await.slice(..3), "Nld", "{next_call}");
            assert_eq!(read_second_page(mounts).await, "R", "{next_call}");
            assert!(mounts.list_recovery_directories().is_empty());
        });
    }
}

/// The kernel pads the last page with zeros once it has the larger size.
#[test]
fn store_keeps_a_remote_append_to_its_page() {
    run_with_page_cache(async |mounts| {
        let file = store_page(mounts, "Nld\0").await;
        let appender = Process::new(&mounts.remote, 2);
        appender.write_at("file", O_WRONLY | O_APPEND, 0, "R").await.unwrap();
        mounts.local.look_up_entry(fuser::INodeNo::ROOT, b"file", ThreadId(1)).await.unwrap();
        assert_eq!(unmap_file(mounts, file).await, "oldR");
        assert_eq!(mounts.list_recovery_directories().len(), 1);
    });
}

#[test]
fn store_that_undoes_a_merged_one_is_committed() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_RDWR).await;
        file.close_file().await;
        mounts.local.read_pages(file.handle, 0, 4096, ThreadId(1)).await.unwrap();
        mounts.write_remotely("file", 4096, "R").await;
        // The invalidation that the first write-back starts finds the page dirty again.
        let guard = mounts.pages.invalidation_lock.lock().await;
        for page in ["Nld", "olX"] {
            let flags = (OpenFlags(0), WriteFlags::FUSE_WRITE_CACHE);
            let caller = ThreadId::UNMAPPED;
            mounts.local.write_file(file.handle, 0, page.into(), flags, caller).await.unwrap();
        }
        drop(guard);
        assert_eq!(unmap_file(mounts, file).await.slice(..3), "olX");
        assert_eq!(read_second_page(mounts).await, "R");
    });
}

#[test]
fn store_after_a_merge_replaces_the_remote_bytes_that_it_has_seen() {
    run_with_page_cache(async |mounts| {
        let file = store_page(mounts, "Nld").await;
        mounts.write_remotely("file", 4096, "R").await;
        mounts.pages.write_back().await;
        mounts.local.read_pages(file.handle, 4096, 4096, ThreadId(1)).await.unwrap();
        mounts.pages.store_bytes(&file, 4096, "N").await;
        assert_eq!(unmap_file(mounts, file).await.slice(..3), "Nld");
        assert_eq!(read_second_page(mounts).await, "N");
    });
}

/// The changed bytes may be parts of one number, and equal changes may be two increments.
#[test]
fn store_is_refused_after_a_remote_write_of_its_page() {
    for (page, remote_page) in [("Nld", "oRd"), ("Nld", "Nld"), ("old", "Rld")] {
        run_with_page_cache(async |mounts| {
            let file = store_page(mounts, page).await;
            mounts.write_remotely("file", 0, remote_page).await;
            assert_eq!(unmap_file(mounts, file).await, remote_page);
            assert_eq!(mounts.list_recovery_directories().len(), 1, "{page}, {remote_page}");
        });
    }
}

#[test]
fn store_reverts_no_remote_write_of_the_same_bytes_and_joins_no_rewrite() {
    for (is_rewrite, expected) in [(false, "Rld"), (true, "olR")] {
        run_with_page_cache(async |mounts| {
            let file = store_page(mounts, "Nld").await;
            match is_rewrite {
                true => Process::new(&mounts.remote, 2).write_file("file", "olR").await.unwrap(),
                false => mounts.write_remotely("file", 0, "R").await,
            }
            assert_eq!(unmap_file(mounts, file).await, expected);
            assert_eq!(mounts.list_recovery_directories().len(), 1);
        });
    }
}

#[test]
fn store_is_committed_once_a_remote_reader_has_unlocked() {
    run_with_page_cache(async |mounts| {
        let file = store_page(mounts, "new").await;
        let reader = Descriptor::open_file(&mounts.remote, "file", O_RDONLY).await;
        reader.set_lock(1, LockType::Read).await.unwrap();
        assert_eq!(unmap_file(mounts, file).await, "old");
        sleep(60 * SECOND).await;
        reader.set_lock(1, LockType::Unlock).await.unwrap();
        sleep(3 * SECOND).await;
        assert_eq!(mounts.read_remotely("file").await, "new");
    });
}

#[test]
fn store_is_committed_after_a_remote_writer_that_outlasts_the_busy_timeout() {
    run_with_page_cache(async |mounts| {
        let file = store_page(mounts, "Nld").await;
        let writer = Descriptor::open_file(&mounts.remote, "file", O_RDWR).await;
        writer.set_lock(1, LockType::Write).await.unwrap();
        unmap_file(mounts, file).await;
        writer.write_bytes(4096, "R").await.unwrap();
        writer.set_lock(1, LockType::Unlock).await.unwrap();
        sleep(3 * SECOND).await;
        let directories = mounts.list_recovery_directories();
        assert!(directories.is_empty(), "the store is in the recovery directory");
        assert_eq!(mounts.read_remotely("file").await.slice(..3), "Nld");
    });
}

#[test]
fn buffered_store_follows_only_remote_edits_of_other_pages() {
    for (is_read, change) in [(true, "other page"), (false, "same page"), (true, "rewrite")] {
        run_with_page_cache(async |mounts| {
            let file = store_page(mounts, "Nld").await;
            let writer = Descriptor::open_file(&mounts.remote, "file", O_RDWR).await;
            writer.set_lock(1, LockType::Write).await.unwrap();
            unmap_file(mounts, file).await;
            for data in ["R", "S"] {
                match change {
                    "other page" => writer.write_bytes(4096, data).await.unwrap(),
                    "same page" => writer.write_bytes(2, data).await.unwrap(),
                    _ => Process::new(&mounts.remote, 1).write_file("file", "old").await.unwrap(),
                }
                writer.sync_file().await.unwrap();
                if is_read {
                    let reader = mounts.open_file("file", O_RDONLY).await;
                    let expected = if change == "rewrite" { "old" } else { "Nld" };
                    assert_eq!(reader.read_bytes(0, 3).await, expected, "{change}");
                }
            }
            writer.set_lock(1, LockType::Unlock).await.unwrap();
            sleep(3 * SECOND).await;
            let contents = mounts.read_remotely("file").await.slice(..3);
            match change {
                "other page" => assert!(contents == "Nld" && read_second_page(mounts).await == "S"),
                _ => assert_eq!(contents, if change == "rewrite" { "old" } else { "olS" }),
            }
            let expected_count = usize::from(change != "other page");
            assert_eq!(mounts.list_recovery_directories().len(), expected_count, "{change}");
        });
    }
}

/// Increments the first byte of `file` each second through a closed mapping, `store_count` times. Linux reads the page
/// again only after an invalidation, and writes it back after each `write_back_interval` stores.
async fn increment_mapped_counter(mounts: &TwoMounts, store_count: u8, write_back_interval: u8) {
    let (file, pages) = (mounts.open_file("file", O_RDWR).await, &mounts.pages);
    file.close_file().await;
    let get_epoch = || Some(pages.invalidation_count.load(Ordering::Relaxed));
    let mut cached_epoch = None;
    for value in 0..store_count {
        pages.wait_for_invalidations().await;
        if cached_epoch != get_epoch() {
            let page = mounts.local.read_pages(file.handle, 0, 4096, ThreadId(1)).await;
            assert_eq!(page.unwrap()[0], value, "the mapping has lost a store");
            cached_epoch = get_epoch();
        }
        let mut page = vec![0; 4096];
        page[0] = value + 1;
        pages.store_cached_bytes(&file, 0, page.into());
        sleep(SECOND).await;
        if (value + 1) % write_back_interval == 0 {
            pages.write_dirty_pages(&mounts.local).await;
        }
    }
    pages.write_dirty_pages(&mounts.local).await;
    pages.wait_for_invalidations().await;
    unmap_file(mounts, file).await;
}

#[test]
fn repeated_stores_are_committed_beside_a_remote_writer_of_another_page() {
    // The writer keeps its lease, or takes one for each commit.
    for keeps_lease in [true, false] {
        for (commit_interval_ms, write_back_interval) in
            [0, 300, 2500, 7000].into_iter().flat_map(|it| [(it, 1), (it, 3)])
        {
            run_with_page_cache(async |mounts| {
                let case = format!("{keeps_lease}, {commit_interval_ms}, {write_back_interval}");
                let writer = Descriptor::open_file(&mounts.remote, "file", O_RDWR).await;
                writer.write_bytes(0, vec![0; 8192]).await.unwrap();
                writer.close_file().await;
                writer.set_lock(1, LockType::Write).await.unwrap();
                let is_unmapped = Cell::new(false);

                let store_values = async {
                    increment_mapped_counter(mounts, 12, write_back_interval).await;
                    is_unmapped.set(true);
                };
                let write_other_page = async {
                    while !is_unmapped.get() {
                        sleep(commit_interval_ms * SECOND / 1000).await;
                        writer.write_bytes(4096, "R").await.unwrap();
                        writer.sync_file().await.unwrap();
                        if !keeps_lease {
                            writer.set_lock(1, LockType::Unlock).await.unwrap();
                            sleep(SECOND / 10).await;
                            writer.set_lock(1, LockType::Write).await.unwrap();
                        }
                    }
                };
                // Each lookup shows the mount the latest version.
                let poll_attributes = async {
                    while !is_unmapped.get() {
                        sleep(3 * SECOND / 2).await;
                        let lookup =
                            mounts.local.look_up_entry(fuser::INodeNo::ROOT, b"file", ThreadId(3));
                        lookup.await.unwrap();
                    }
                };
                tokio::join!(store_values, write_other_page, poll_attributes);
                writer.release_file().await;
                sleep(5 * SECOND).await;
                assert_eq!(mounts.read_remotely("file").await[0], 12, "{case}");
                assert_eq!(read_second_page(mounts).await[0], b'R', "{case}");
                assert!(mounts.list_recovery_directories().is_empty(), "{case}");
            });
        }
    }
}

/// Bug 133: the mount cannot tell which bytes of a page were stored, so it refuses the page.
#[test]
#[should_panic(expected = "the store is dropped")]
fn store_is_committed_beside_a_remote_write_to_other_bytes_of_its_page() {
    run_with_page_cache(async |mounts| {
        let file = store_page(mounts, "Nld").await;
        mounts.write_remotely("file", 2, "R").await;
        let contents = unmap_file(mounts, file).await;
        assert_eq!(contents.slice(2..), "R");
        assert_eq!(contents, "NlR", "the store is dropped");
    });
}
