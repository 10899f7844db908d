//! A recovery directory has all dropped data, and names the version that it was based on.

use std::fs;

use fuser::Errno;
use libc::{O_RDWR, O_TRUNC};
use tokio::time::sleep;
use truckee_client::Edit;
use truckee_format::HISTORY_LENGTH;
use truckee_mount::{BaseComparison, UnsavedChanges};

use crate::lost_locks::isolate_local_mount;
use crate::page_cache::{SECOND, run_with_page_cache, try_close};

#[test]
fn refused_pages_name_the_version_that_they_were_read_from() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_RDWR).await;
        mounts.pages.store_bytes(&file, 0, "A").await;
        mounts.write_remotely("file", 2, "B").await;
        mounts.pages.write_back().await;
        let changes = UnsavedChanges::load(&mounts.list_recovery_directories()[0]).unwrap();
        let target = mounts.open_with_library("file").await;
        let (file_id, status) = (target.get_capability().get_file_id(), target.get_status().await);
        assert_eq!(changes.compare_base(file_id, &status.unwrap()), BaseComparison::Changed);
    });
}

#[test]
fn later_refused_pages_neither_replace_earlier_ones_nor_go_to_a_removed_directory() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_RDWR).await;
        let refuse_store = async |offset, data| {
            mounts.pages.store_bytes(&file, offset, data).await;
            mounts.write_remotely("file", 2, data).await;
            mounts.pages.write_back().await;
            let directories = mounts.list_recovery_directories().into_iter();
            let mut saved: Vec<_> =
                directories.map(|path| fs::read_to_string(path.join("data")).unwrap()).collect();
            saved.sort();
            saved
        };
        assert_eq!(refuse_store(0, "1").await, ["1"]);
        assert_eq!(refuse_store(0, "2").await, ["1", "2"]);
        assert_eq!(refuse_store(1, "3").await, ["1", "23"]);
        mounts
            .list_recovery_directories()
            .iter()
            .for_each(|path| fs::remove_dir_all(path).unwrap());
        assert_eq!(refuse_store(2, "4").await, ["\x00\x004"]);
    });
}

#[test]
fn sparse_rewrite_replaces_the_whole_target() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_RDWR | O_TRUNC).await;
        file.write_bytes(100, "tail").await.unwrap();
        mounts.open_with_library("file").await.break_leases().await.unwrap();
        mounts.write_remotely("file", 200, "B").await;
        assert_eq!(try_close(&file).await, Err(Errno::ESTALE));
        let changes = UnsavedChanges::load(&mounts.list_recovery_directories()[0]).unwrap();
        assert!(changes.is_whole_file());
        assert_eq!(changes.list_extents(201).last().unwrap().0, 100..104);
    });
}

#[test]
fn commit_whose_outcome_is_older_than_the_history_frees_its_file() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_RDWR).await;
        file.write_bytes(0, "A").await.and(file.sync_file().await).unwrap();
        file.write_bytes(1, "A").await.unwrap();
        isolate_local_mount(mounts);
        assert_eq!(file.sync_file().await, Err(Errno::EIO));
        let rival = mounts.open_with_library("file").await;
        rival.break_leases().await.unwrap();
        for _ in 0..HISTORY_LENGTH + 100 {
            rival.commit(Edit::new().set_size(2)).await.unwrap();
        }
        mounts.fixture.grid.get_network().heal_partitions();
        sleep(30 * SECOND).await;
        assert_eq!(try_close(&file).await, Err(Errno::ESTALE));
        assert_eq!(mounts.list_recovery_directories().len(), 1);
        assert_eq!(mounts.open_file("file", O_RDWR).await.read_bytes(0, 9).await, "Al");
    });
}
