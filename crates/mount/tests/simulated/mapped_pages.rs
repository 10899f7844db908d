//! Cached pages beside writes, locks and saves of other descriptors.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use fuser::{Errno, OpenFlags, Whence, WriteFlags};
use libc::{O_APPEND, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};
use truckee_mount::ThreadId;

use crate::page_cache::{SECOND, TwoMounts, run_with_page_cache};
use crate::process::{File, Process};

async fn read_page(reader: Process<'_>, file: &File<'_>) -> Bytes {
    reader.volume.read_pages(file.handle, 0, 4096, reader.caller).await.unwrap()
}

#[test]
fn page_that_was_read_before_a_write_does_not_revert_it() {
    for (flags, page, expected) in
        [(O_WRONLY, "olX", "NlX"), (O_WRONLY | O_APPEND, "olX\0", "olXN")]
    {
        run_with_page_cache(async |mounts| {
            let mapped = mounts.open_file("file", O_RDWR).await;
            let writer = mounts.open_file("file", flags).await;
            // The fault falls between the kernel's invalidation and the arrival of the write.
            mounts.pages.store_bytes(&mapped, 0, page).await;
            writer.write_bytes(0, "N").await.and(writer.sync_file().await).unwrap();
            mounts.pages.write_back().await;
            mapped.sync_file().await.unwrap();
            assert_eq!(mounts.read_remotely("file").await, expected);

            mounts.pages.store_bytes(&mapped, 0, "oldo").await;
            mounts.pages.write_back().await;
            mapped.sync_file().await.unwrap();
            assert_eq!(mounts.read_remotely("file").await, "oldo");
        });
    }
}

#[test]
fn page_of_an_older_inode_does_not_revert_a_store_through_the_newer_one() {
    run_with_page_cache(async |mounts| {
        let local = Process::new(&mounts.local, 1);
        let older = local.open_file("file", O_RDWR).await.unwrap();
        Process::new(&mounts.remote, 2).rename_file("file", "moved").await.unwrap();
        let newer = local.open_file("moved", O_RDWR).await.unwrap();
        let write_back = async |file: &File<'_>, page: &'static str| {
            let flags = (OpenFlags(0), WriteFlags::FUSE_WRITE_CACHE);
            let result = local.volume.write_file(file.handle, 0, page.into(), flags, local.caller);
            result.await.map_err(|failure| failure.0)
        };
        for file in [&older, &newer] {
            read_page(local, file).await;
        }
        write_back(&newer, "Nld").await.unwrap();
        assert_eq!(write_back(&older, "olX").await, Err(Errno::ESTALE));
        _ = newer.flush_file().await;
        assert_eq!(mounts.read_remotely("moved").await, "Nld");
    });
}

#[test]
fn lock_through_a_new_descriptor_refreshes_only_the_pages_of_its_process() {
    run_with_page_cache(async |mounts| {
        let [locker, copier] = [1, 2].map(|pid| Process::new(&mounts.local, pid));
        let own_file = locker.open_file("file", O_RDONLY).await.unwrap();
        read_page(locker, &own_file).await;
        mounts.write_remotely("file", 0, "2nd").await;
        let other_file = copier.open_file("file", O_RDONLY).await.unwrap();
        read_page(copier, &other_file).await;
        mounts.write_remotely("file", 0, "3rd").await;
        locker.open_file("file", O_RDONLY).await.unwrap().lock_file().await;
        assert_eq!(read_page(locker, &own_file).await, "3rd");
        assert_eq!(read_page(copier, &other_file).await, "2nd");
    });
}

/// Returns the result of the `fstat` with `index` of a descriptor, after the file has grown from 3 to 6
/// bytes while another process keeps its pages.
async fn get_size_beside_old_pages(mounts: &TwoMounts, index: usize) -> Result<u64, Errno> {
    let [viewer, mapper] = [1, 2].map(|pid| Process::new(&mounts.local, pid));
    read_page(viewer, &viewer.open_file("file", O_RDONLY).await.unwrap()).await;
    let file = mapper.open_file("file", O_RDONLY).await.unwrap();
    let get_size = async || {
        let result = mapper.volume.get_attributes(file.number, None, mapper.caller).await;
        result.map(|attributes| attributes.size).map_err(|failure| failure.0)
    };
    // The first request stands for the permission check of the `open`.
    for _ in 0..=index {
        assert_eq!(get_size().await, Ok(3));
    }
    mounts.write_remotely("file", 0, "longer").await;
    let size = get_size().await;
    assert_eq!(read_page(mapper, &file).await, "old");
    size
}

#[test]
fn fstat_gives_no_size_that_a_mapping_would_lack() {
    run_with_page_cache(async |mounts| {
        assert_eq!(get_size_beside_old_pages(mounts, 1).await, Err(Errno::ESTALE));
    });
}

#[test]
fn first_fstat_after_an_open_gives_no_size_that_a_mapping_would_lack() {
    run_with_page_cache(async |mounts| {
        let size = get_size_beside_old_pages(mounts, 0).await;
        assert_eq!(size, Err(Errno::ESTALE));
    });
}

#[test]
fn first_fstat_after_an_open_waits_for_a_copy_of_the_old_pages() {
    run_with_page_cache(async |mounts| {
        let [copier, mapper] = [1, 2].map(|pid| Process::new(&mounts.local, pid));
        let copied = copier.open_file("file", O_RDONLY).await.unwrap();
        read_page(copier, &copied).await;
        let file = mapper.open_file("file", O_RDONLY).await.unwrap();
        // This request stands for the permission check of the `open`.
        file.get_size().await.unwrap();
        mounts.write_remotely("file", 0, "longer").await;
        let finish_copy = async {
            tokio::time::sleep(SECOND).await;
            assert_eq!(read_page(copier, &copied).await, "old");
            copied.close_file().await.unwrap();
        };
        assert_eq!(tokio::join!(file.get_size(), finish_copy).0, Ok(6));
        assert_eq!(read_page(mapper, &file).await, "longer");
    });
}

#[test]
fn first_fstat_after_an_open_fails_beside_a_stalled_copy_of_cached_pages() {
    for contents in ["new", "longer"] {
        run_with_page_cache(async |mounts| {
            let [copier, other] = [1, 2].map(|pid| Process::new(&mounts.local, pid));
            let copied = copier.open_file("file", O_RDONLY).await.unwrap();
            // The first request stands for the permission check of the `open`.
            copied.get_size().await.and(copied.get_size().await).unwrap();
            let earlier = other.open_file("file", O_RDONLY).await.unwrap();
            read_page(other, &earlier).await;
            earlier.close_file().await.unwrap();
            let later = other.open_file("file", O_RDONLY).await.unwrap();
            later.get_size().await.unwrap();
            mounts.write_remotely("file", 0, contents).await;
            assert_eq!(later.get_size().await, Err(Errno::ESTALE));
            assert_eq!(copied.read_pages(1, 4096).await.unwrap(), "ld");
        });
    }
}

#[test]
fn extents_of_a_rewrite_are_not_listed_beside_older_pages() {
    run_with_page_cache(async |mounts| {
        let [copier, other] = [1, 2].map(|pid| Process::new(&mounts.local, pid));
        let copied = copier.open_file("file", O_RDONLY).await.unwrap();
        let cached = other.open_file("file", O_RDONLY).await.unwrap();
        read_page(other, &cached).await;
        mounts.write_remotely("file", 1, "x").await;
        assert_eq!(cached.seek_extent(0, Whence::Data).await, Ok(0));
        Process::new(&mounts.remote, 3).write_file("file", "longer").await.unwrap();
        assert_eq!(copied.seek_extent(0, Whence::Hole).await, Err(Errno::ESTALE));
        let reopened = copier.open_file("file", O_RDONLY).await.unwrap();
        assert_eq!(reopened.seek_extent(0, Whence::Hole).await, Ok(6));
    });
}

#[test]
fn pages_that_another_process_has_cached_are_the_base_of_a_save() {
    run_with_page_cache(async |mounts| {
        let [editor, viewer] = [1, 2].map(|pid| Process::new(&mounts.local, pid));
        let _mapped_file = editor.open_file("file", O_RDONLY).await.unwrap();
        read_page(viewer, &viewer.open_file("file", O_RDONLY).await.unwrap()).await;
        mounts.write_remotely("file", 0, "new").await;
        assert_eq!(editor.write_file("file", "stale").await, Err(Errno::ESTALE));
    });
}

#[test]
fn truncating_open_discards_the_earlier_stores_into_a_mapping() {
    run_with_page_cache(async |mounts| {
        let mapped = mounts.open_file("file", O_RDWR).await;
        mounts.pages.store_bytes(&mapped, 0, "olX").await;
        let writer = mounts.open_file("file", O_WRONLY | O_TRUNC).await;
        mounts.pages.write_back().await;
        tokio::time::sleep(3 * SECOND).await;
        assert_eq!(mounts.read_remotely("file").await, "olX", "the store precedes the rewrite");
        writer.write_bytes(0, "N").await.unwrap();
        // Linux sends a write-back that it has queued before the truncation.
        let flags = (OpenFlags(0), WriteFlags::FUSE_WRITE_CACHE);
        let caller = truckee_mount::ThreadId::UNMAPPED;
        mounts.local.write_file(mapped.handle, 1, "lY".into(), flags, caller).await.unwrap();
        writer.close_file().await;
        assert_eq!(mounts.read_remotely("file").await, "N");
    });
}

/// Each invalidation occupies one of 512 blocking threads, and may wait for a job that needs another.
#[test]
fn lock_invalidates_a_limited_number_of_stale_mappings_at_once() {
    const FILE_COUNT: usize = 140;
    run_with_page_cache(async |mounts| {
        let process = Process::new(&mounts.local, 1);
        let map_stale_file = async |index: usize| {
            let name = index.to_string();
            mounts.create_file(&name, "old").await;
            let file = process.open_file(&name, O_RDWR).await.unwrap();
            read_page(process, &file).await;
            mounts.write_remotely(&name, 0, "new").await;
            file
        };
        let mut files = Vec::new();
        for index in 0..FILE_COUNT {
            files.push(Box::pin(map_stale_file(index)).await);
        }
        process.open_file("file", O_RDWR).await.unwrap().lock_file().await;
        let max_count = mounts.pages.max_running_invalidation_count.load(Ordering::Relaxed);
        assert!((1..=128).contains(&max_count), "{max_count} invalidations ran at once");
        assert_eq!(read_page(process, &files[FILE_COUNT - 1]).await, "new");
    });
}

#[test]
fn concurrent_fstat_calls_follow_a_file_that_only_grows() {
    run_with_page_cache(async |mounts| {
        let follow_file = async |pid: u32| {
            let file = Process::new(&mounts.local, pid).open_file("file", O_RDONLY).await.unwrap();
            for _ in 0..50 {
                tokio::time::sleep(SECOND / 300 * pid).await;
                let size = file.get_size().await.unwrap();
                assert_eq!(file.read_pages(size - 1, 1).await.unwrap().len(), 1, "size={size}");
            }
        };
        let append_bytes = async {
            let remote = Process::new(&mounts.remote, 9);
            let file = remote.open_file("file", O_WRONLY | O_APPEND).await.unwrap();
            loop {
                file.write_bytes(0, &"record".repeat(600)).await.unwrap();
            }
        };
        tokio::select! {
            biased;
            _ = futures::future::join_all((1..=4).map(|pid| Box::pin(follow_file(pid)))) => {}
            () = append_bytes => {}
        }
    });
}

/// Bug 243: the next append waits for the pages of the read, which waits for a probe.
#[test]
#[should_panic(expected = "the page read has failed")]
fn page_read_succeeds_during_an_append_to_a_log_that_another_machine_has_extended() {
    run_with_page_cache(async |mounts| {
        let reader = mounts.open_file("file", O_RDONLY).await;
        let log = mounts.open_file("file", O_WRONLY | O_APPEND).await;
        mounts.write_remotely("file", 3, "remote").await;
        log.write_bytes(3, "local").await.unwrap();
        *mounts.pages.fixed_size.lock() = Some(8);
        let result = mounts.local.read_pages(reader.handle, 0, 4096, ThreadId(1)).await;
        let result = result.map_err(|failure| failure.0);
        assert_ne!(result, Err(Errno::ESTALE), "the page read has failed");
        assert_eq!(result.unwrap(), "oldremotelocal");
    });
}

/// A copy of that page would end at the kernel's size of 8, which no version has had.
#[test]
fn waiting_append_does_not_verify_a_size_that_an_earlier_append_has_raised() {
    run_with_page_cache(async |mounts| {
        let reader = mounts.open_file("file", O_RDONLY).await;
        let log = mounts.open_file("file", O_WRONLY | O_APPEND).await;
        mounts.write_remotely("file", 3, "remote").await;
        log.write_bytes(3, "local").await.unwrap();
        *mounts.pages.fixed_size.lock() = Some(8);
        let holder = Process::new(&mounts.remote, 2).open_file("file", O_RDWR).await.unwrap();
        holder.lock_file().await;
        let read_later = async {
            tokio::time::sleep(SECOND / 10).await;
            mounts.local.read_pages(reader.handle, 0, 4096, ThreadId(1)).await
        };
        // Linux expects this append to end at the file's size.
        let (_, result) = tokio::join!(log.write_bytes(8, "second"), read_later);
        assert_eq!(result.map_err(|failure| failure.0), Err(Errno::ESTALE));
    });
}
