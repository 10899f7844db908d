//! The I/O of a new store, of a restart, and of the log's first lap.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_store::{Disk, MemoryDisk, PowerLoss, StoreOptions};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn start_neither_writes_nor_reads_the_whole_log() {
    let disk = MemoryDisk::new(1);
    let open_store =
        || RunningStore::open(Arc::new(disk.clone()), StoreOptions::default()).unwrap();
    let running = open_store();
    running.sync_share(&running.create_share(FILE_ID)).await;
    sleep(Duration::from_secs(60)).await;
    running.kill_process().await;
    let before = disk.get_counters();
    assert!(before.written_bytes < 32 << 10, "{before:?}");
    let _running = open_store();
    let after = disk.get_counters();
    assert!(after.read_bytes - before.read_bytes < 17 << 20, "{after:?}");
    assert_eq!(after.sync_count - before.sync_count, 3);
}

#[tokio::test(start_paused = true)]
async fn zeroed_gap_of_any_length_before_a_batch_is_a_rollback() {
    let disk = MemoryDisk::new(1);
    let options = StoreOptions { log_bytes: 128 << 20, ..StoreOptions::default() };
    let running = RunningStore::open(Arc::new(disk.clone()), options).unwrap();
    let share = running.create_share(FILE_ID);
    for value in 0..128 {
        share.lock().set_control(vec![value; 200_000].into()).unwrap();
        running.sync_share(&share).await;
    }
    running.kill_process().await;
    disk.open_file("log").unwrap().write_at(1 << 20, &vec![0; 20 << 20]).unwrap();
    assert!(RunningStore::open_small(&disk).store.is_rolled_back());
}

/// Long batches reach the zeros that a slow write has claimed.
#[tokio::test(start_paused = true)]
async fn zeros_ahead_of_the_log_never_overwrite_a_batch() {
    for (seed, mutation_count) in (0..).zip(4..40) {
        let disk = MemoryDisk::new(seed);
        disk.set_max_delay(Duration::from_millis(20));
        disk.set_write_interval(Duration::from_millis(seed % 4 * 50));
        let running = RunningStore::open(Arc::new(disk.clone()), StoreOptions::default()).unwrap();
        let shares: Vec<_> =
            (0..mutation_count).map(|number| running.create_share(build_file_id(number))).collect();
        for share in &shares {
            share.lock().set_control(vec![1; 100_000].into()).unwrap();
            running.sync_share(share).await;
        }
        sleep(Duration::from_secs(2)).await;
        let zero_bytes =
            disk.get_counters().written_bytes - running.store.get_usage().log_written_bytes;
        assert!(zero_bytes >= 128 << 10, "no zeros were written");
        running.kill_process().await;
        disk.lose_power(PowerLoss::KeepUnsynced);
        let running = RunningStore::open_small(&disk);
        for file_id in (0..mutation_count).map(build_file_id) {
            let share = running.store.get_share(file_id).unwrap().unwrap();
            assert_eq!(share.lock().get_control().len(), 100_000);
        }
        running.kill_process().await;
    }
}
