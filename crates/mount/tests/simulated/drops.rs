//! No call acknowledges data that the mount has dropped.

use std::sync::atomic::Ordering;

use fuser::LockType::{Read, Unlock, Write};
use fuser::{Errno, INodeNo, RenameFlags, SetAttr};
use libc::{O_RDONLY, O_RDWR, O_TRUNC};
use tokio::join;
use tokio::time::sleep;
use truckee_client::{Edit, MAX_FILE_BYTES};
use truckee_mount::LockKind::{Flock, Posix};
use truckee_mount::ThreadId;

use crate::page_cache::{SECOND, TwoMounts, run_with_page_cache, set_lock, try_close};
use crate::support::Descriptor;

/// Writes through `file`, and waits until the background commit has failed with `ENOSPC`.
async fn write_to_full_grid(mounts: &TwoMounts, file: &Descriptor<'_>) {
    mounts.fill_disks();
    file.write_bytes(0, vec![1; 512 << 10]).await.unwrap();
    sleep(5 * SECOND).await;
    assert_eq!(mounts.list_recovery_directories().len(), 1);
    let grid = &mounts.fixture.grid;
    grid.list_servers().into_iter().for_each(|server| grid.get_disk(server).set_capacity(1 << 40));
    sleep(5 * SECOND).await;
}

#[test]
fn unlock_and_downgrade_report_a_drop_under_the_lock() {
    for (kind, lock_type) in [(Flock, Unlock), (Flock, Read), (Posix, Unlock), (Posix, Read)] {
        run_with_page_cache(async |mounts| {
            let locker = mounts.open_file("file", O_RDWR).await;
            set_lock(&locker, (kind, 1), Write).await.unwrap();
            write_to_full_grid(mounts, &mounts.open_file("file", O_RDWR).await).await;
            assert_eq!(set_lock(&locker, (kind, 1), lock_type).await, Err(Errno::ENOSPC));
            set_lock(&locker, (kind, 1), Write).await.unwrap();
            assert_eq!(set_lock(&locker, (kind, 1), lock_type).await, Ok(()));
        });
    }
}

#[test]
fn sync_reports_a_drop_once_through_each_open_descriptor_and_the_first_new_one() {
    run_with_page_cache(async |mounts| {
        let earlier = mounts.open_file("file", O_RDONLY).await;
        write_to_full_grid(mounts, &mounts.open_file("file", O_RDWR).await).await;
        for file in [mounts.open_file("file", O_RDONLY).await, earlier] {
            assert_eq!(file.sync_file().await, Err(Errno::ENOSPC));
            assert_eq!(file.sync_file().await, Ok(()));
        }
        assert_eq!(mounts.open_file("file", O_RDONLY).await.sync_file().await, Ok(()));
        assert!(mounts.local.sync_volume().await.is_err());
        assert!(mounts.local.sync_volume().await.is_ok());
    });
}

#[test]
fn rename_reports_a_drop_of_its_source() {
    for is_released in [false, true] {
        run_with_page_cache(async |mounts| {
            let file = Descriptor::create_file(&mounts.local, "temporary", O_RDWR).await;
            write_to_full_grid(mounts, &file).await;
            if is_released {
                file.release_file().await;
            }
            let (source, target) =
                ((INodeNo::ROOT, &b"temporary"[..]), (INodeNo::ROOT, &b"file"[..]));
            let rename =
                mounts.local.rename_entry(source, target, RenameFlags::empty(), ThreadId(1));
            assert_eq!(rename.await.map_err(|failure| failure.0), Err(Errno::ENOSPC));
            assert_eq!(mounts.read_remotely("file").await, "old");
        });
    }
}

#[test]
fn unlock_reports_refused_pages() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_RDWR).await;
        mounts.pages.store_bytes(&file, 0, "1").await;
        mounts.write_remotely("file", 2, "B").await;
        mounts.pages.write_back().await;
        let locker = mounts.open_file("file", O_RDONLY).await;
        set_lock(&locker, (Flock, 1), Write).await.unwrap();
        mounts.pages.store_bytes(&file, 0, "2").await;
        assert_eq!(set_lock(&locker, (Flock, 1), Unlock).await, Err(Errno::ESTALE));
    });
}

#[test]
fn shutdown_counts_refused_pages() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_RDWR).await;
        mounts.pages.store_bytes(&file, 0, "1").await;
        mounts.write_remotely("file", 2, "B").await;
        mounts.pages.write_back().await;
        assert_eq!(mounts.local.shut_down().await, 1);
    });
}

#[test]
fn rewrite_with_a_refused_write_is_not_committed() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_RDWR | O_TRUNC).await;
        file.write_bytes(0, "prefix").await.unwrap();
        assert_eq!(file.write_bytes(MAX_FILE_BYTES, "x").await, Err(Errno::EFBIG));
        assert_eq!(try_close(&file).await, Err(Errno::EFBIG));
        file.release_file().await;
        sleep(5 * SECOND).await;
        assert_eq!(mounts.read_remotely("file").await, "old");
    });
}

#[test]
fn close_during_shutdown_commits_no_rewrite() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_RDWR).await;
        // The shutdown waits for the commit of this write.
        file.write_bytes(0, "OLD").await.unwrap();
        let rewriter = mounts.open_file("file", O_RDWR | O_TRUNC).await;
        rewriter.write_bytes(0, "prefix").await.unwrap();
        let results = join!(biased; mounts.local.shut_down(), try_close(&rewriter));
        assert_eq!(mounts.read_remotely("file").await, "OLD");
        assert_eq!(results, (1, Err(Errno::ENOTCONN)));
    });
}

#[test]
fn dropped_bytes_leave_the_page_cache_with_their_writer() {
    run_with_page_cache(async |mounts| {
        let _viewer = mounts.open_file("file", O_RDONLY).await;
        let file = mounts.open_file("file", O_RDWR).await;
        mounts.pages.store_bytes(&file, 0, "new").await;
        mounts.fill_disks();
        mounts.pages.write_back().await;
        assert_eq!(file.sync_file().await, Err(Errno::ENOSPC));
        let count_invalidations = || mounts.pages.invalidation_count.load(Ordering::Relaxed);
        let previous_count = count_invalidations();
        file.release_file().await;
        sleep(SECOND).await;
        assert_eq!(count_invalidations(), previous_count + 1);
    });
}

#[test]
fn only_an_unretained_truncation_empties_a_file_whose_lease_full_disks_refuse() {
    for is_by_path in [false, true] {
        run_with_page_cache(async |mounts| {
            let (grid, stored) = (&mounts.fixture.grid, mounts.open_with_library("file").await);
            sleep(10 * SECOND).await;
            for disk in grid.list_holders(&stored)[..4].iter().map(|it| grid.get_disk(*it)) {
                disk.set_capacity(disk.get_allocated_bytes());
            }
            stored.commit(Edit::new().write(0, vec![7; 64 << 10]).use_reserve()).await.unwrap_err();
            sleep(60 * SECOND).await;
            let file = mounts.open_file("file", O_RDWR).await;
            assert_eq!(file.read_bytes(0, 1 << 17).await.len(), 64 << 10);
            assert_eq!(file.write_bytes(1, "new").await, Err(Errno::ENOSPC));
            let mut request = SetAttr::default();
            request.size = Some(0);
            let number =
                mounts.local.look_up_entry(INodeNo::ROOT, b"file", ThreadId(1)).await.unwrap().ino;
            let handle = (!is_by_path).then_some(file.handle);
            let result = mounts.local.set_attributes(number, request, handle, ThreadId(1)).await;
            let result = result.map_err(|failure| failure.0).and(try_close(&file).await);
            assert_eq!(result, Err(Errno::ENOSPC));
            assert_eq!(mounts.read_remotely("file").await, [7; 4096][..]);
            stored.commit(Edit::new().set_size(0).retry_on_conflict()).await.unwrap();
            assert_eq!(mounts.read_remotely("file").await, "");
        });
    }
}
