//! Logs that have lost their last durable batches.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_store::{
    Disk, FileSystemDisk, MemoryDisk, PowerLoss, StoreOptions, is_log_end_current,
};

use crate::fixture::*;

const RING_OFFSET: u64 = 8192;

/// Commits `batch_count` batches of `batch_bytes`, and returns the log's bytes before the last.
async fn commit_batches(
    disk: &MemoryDisk,
    batch_count: u8,
    batch_bytes: usize,
) -> (RunningStore, Vec<u8>) {
    let options = StoreOptions { log_bytes: 128 << 20, ..StoreOptions::default() };
    let running = RunningStore::open(Arc::new(disk.clone()), options).unwrap();
    let (share, mut old_log) = (running.create_share(FILE_ID), vec![0; 1 << 20]);
    for value in 0..batch_count {
        disk.open_file("log").unwrap().read_at(0, &mut old_log).unwrap();
        share.lock().set_control(vec![value; batch_bytes].into()).unwrap();
        running.sync_share(&share).await;
    }
    (running, old_log)
}

/// Returns whether a start records a rollback. The next start must not record another.
async fn detect_rollback(disk: &MemoryDisk) -> bool {
    let running = RunningStore::open_small(disk);
    let is_rolled_back = running.store.is_rolled_back();
    running.store.clear_rollback().unwrap();
    running.kill_process().await;
    disk.lose_power(PowerLoss::DropUnsynced);
    assert!(!RunningStore::open_small(disk).store.is_rolled_back());
    is_rolled_back
}

#[tokio::test(start_paused = true)]
async fn loss_of_the_last_batch_is_a_rollback() {
    for fault in ["none", "zeros", "one zeroed sector", "old content", "zeros in both files"] {
        for loses_power in [false, true] {
            let disk = MemoryDisk::new(1);
            let (running, old_log) = commit_batches(&disk, 3, 2000).await;
            let end = RING_OFFSET + running.store.get_usage().log_written_bytes;
            if loses_power {
                sleep(Duration::from_millis(150)).await;
            }
            running.kill_process().await;
            if loses_power {
                disk.lose_power(PowerLoss::DropUnsynced);
            }
            let write_file = |path, offset, bytes: &[u8]| {
                let file = disk.open_file(path).unwrap();
                file.write_at(offset, bytes).and_then(|()| file.sync_data()).unwrap();
            };
            match fault {
                "none" => {}
                "one zeroed sector" => write_file("log", end - 1024, &[0; 512]),
                "old content" => write_file("log", 0, &old_log),
                _ => write_file("log", end - 2560, &[0; 2560]),
            }
            if fault == "zeros in both files" {
                write_file("log-end", 0, &[0; 512]);
            }
            assert_eq!(detect_rollback(&disk).await, fault != "none", "{fault}, {loses_power}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn power_loss_at_any_step_of_a_commit_is_no_rollback() {
    for seed in 0..48 {
        let disk = MemoryDisk::new(seed);
        let (running, _) = commit_batches(&disk, 2, 2000).await;
        disk.halt_after(seed % 6);
        let share = running.store.get_share(FILE_ID).unwrap().unwrap();
        share.lock().set_control(vec![9; 2000].into()).unwrap();
        sleep(Duration::from_millis(500)).await;
        drop((share, running));
        tokio::task::yield_now().await;
        disk.lose_power(PowerLoss::TearUnsynced);
        assert!(!detect_rollback(&disk).await, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn long_gap_is_a_rollback_if_the_record_is_unsynced_or_absent() {
    for has_record in [true, false] {
        let disk = MemoryDisk::new(1);
        commit_batches(&disk, 115, 200_000).await.0.kill_process().await;
        disk.lose_power(PowerLoss::DropUnsynced);
        if !has_record {
            disk.remove_file("log-end").unwrap();
        }
        disk.open_file("log").unwrap().write_at(1 << 20, &vec![0; 20 << 20]).unwrap();
        assert!(detect_rollback(&disk).await, "has_record = {has_record}");
    }
}

#[tokio::test]
async fn restored_record_is_not_current() {
    for can_replace_stamp in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(FileSystemDisk::open(directory.path()).unwrap());
        let running = RunningStore::open(disk.clone(), StoreOptions::default()).unwrap();
        let record_path = directory.path().join("log-end");
        let backup = std::fs::read(&record_path).unwrap();
        if !can_replace_stamp {
            disk.create_directory("write-stamp.new").unwrap();
        }
        sleep(Duration::from_millis(50)).await;
        running.sync_share(&running.create_share(FILE_ID)).await;
        running.kill_process().await;
        std::fs::write(&record_path, backup).unwrap();
        assert!(!is_log_end_current(&*disk), "can_replace_stamp = {can_replace_stamp}");
    }
}

/// The disk holds the same bytes as after a power loss just before the write.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the start has not noticed the lost write")]
async fn synced_write_that_the_disk_drops_in_a_power_loss_is_a_rollback() {
    let disk = MemoryDisk::new(1);
    let (running, _) = commit_batches(&disk, 2, 2000).await;
    sleep(Duration::from_millis(150)).await;
    let (share, mut old_log) =
        (running.store.get_share(FILE_ID).unwrap().unwrap(), vec![0; 1 << 20]);
    disk.open_file("log").unwrap().read_at(0, &mut old_log).unwrap();
    share.lock().set_control(vec![9; 2000].into()).unwrap();
    running.sync_share(&share).await;
    drop(share);
    sleep(Duration::from_millis(50)).await;
    running.kill_process().await;
    disk.lose_power(PowerLoss::DropUnsynced);
    let log = disk.open_file("log").unwrap();
    log.write_at(0, &old_log).and_then(|()| log.sync_data()).unwrap();
    assert!(detect_rollback(&disk).await, "the start has not noticed the lost write");
}

#[tokio::test(start_paused = true)]
async fn record_is_synced_once_in_100_ms_and_once_for_8_mib() {
    // The first case commits for 1 s. The second writes 23 MB without a pause.
    for (batch_count, batch_bytes, interval_ms, expected_counts) in
        [(1000, 100, 1, 9..=11), (115, 200_000, 0, 2..=3)]
    {
        let disk = MemoryDisk::new(1);
        let (running, _) = commit_batches(&disk, 1, 100).await;
        let share = running.store.get_share(FILE_ID).unwrap().unwrap();
        sleep(Duration::from_secs(2)).await;
        let initial_count = disk.count_file_syncs("log-end");
        for value in 0..batch_count {
            share.lock().set_control(vec![value as u8; batch_bytes].into()).unwrap();
            running.sync_share(&share).await;
            if interval_ms > 0 {
                sleep(Duration::from_millis(interval_ms)).await;
            }
        }
        sleep(Duration::from_millis(200)).await;
        let sync_count = disk.count_file_syncs("log-end") - initial_count;
        assert!(
            expected_counts.contains(&sync_count),
            "{sync_count} syncs for {batch_count} batches"
        );
        sleep(Duration::from_secs(5)).await;
        assert_eq!(
            disk.count_file_syncs("log-end") - initial_count,
            sync_count,
            "an idle store syncs"
        );
    }
}
