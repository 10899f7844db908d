//! Writers that outrun the disk or the log.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_format::SegmentRange;
use truckee_store::{Disk, MemoryDisk, PowerLoss, StoreOptions};

use crate::fixture::*;

/// Returns the length of the ring in the first superblock.
fn read_ring_bytes(disk: &MemoryDisk) -> u64 {
    let mut bytes = [0; 8];
    disk.open_file("log").unwrap().read_at(21, &mut bytes).unwrap();
    u64::from_le_bytes(bytes)
}

/// Writers once waited for the end of a checkpoint, which takes about two seconds here.
#[tokio::test(start_paused = true)]
async fn writers_advance_with_the_checkpoint_of_a_saturated_disk() {
    let disk = MemoryDisk::new(1);
    let options = StoreOptions { overlay_bytes: 32 << 20, ..StoreOptions::build_small() };
    let running = RunningStore::open(Arc::new(disk.clone()), options).unwrap();
    let mut shares = Vec::new();
    for file_id in (0..40).map(build_file_id) {
        let share = running.create_share(file_id);
        let edit = Content::default().build_edit(file_id, SegmentRange::new(0, 256), 0..256, 0);
        shares.push((apply_candidate(&share, edit), share));
        running.checkpoint_all().await;
    }
    disk.set_write_interval(Duration::from_millis(2));
    let (start_time, mut max_wait) = (Instant::now(), Duration::ZERO);
    let initial_count = running.store.get_usage().checkpoint_count;
    for step in 0..5600 {
        let wait_time = Instant::now();
        running.store.wait_for_log_space().await.unwrap();
        let (content, share) = &mut shares[step as usize % 40];
        let start = step / 40 * 14 % 246;
        let range = SegmentRange::new(start, start + if step < 4800 { 1 } else { 10 });
        let edit = content.build_edit(share.get_file_id(), range, start..range.end, step + 1);
        *content = apply_candidate(share, edit);
        running.sync_share(share).await;
        max_wait = max_wait.max(wait_time.elapsed());
    }
    let checkpoint_count = running.store.get_usage().checkpoint_count - initial_count;
    assert!(
        start_time.elapsed() > Duration::from_secs(checkpoint_count),
        "the disk was not saturated"
    );
    assert!(max_wait < Duration::from_millis(250), "a writer waited for {max_wait:?}");
}

#[tokio::test(start_paused = true)]
async fn log_grows_under_load_and_survives_a_power_loss_at_any_step() {
    const MUTATION_COUNT: u8 = 120;
    let (log_bytes, max_log_bytes) = (64 << 10, 200 << 10);
    let options = StoreOptions { log_bytes, max_log_bytes, ..StoreOptions::build_small() };
    for operation_count in 0.. {
        let disk = MemoryDisk::new(operation_count);
        disk.set_max_delay(Duration::from_millis(operation_count % 3 * 2));
        let open = || RunningStore::open(Arc::new(disk.clone()), options.clone()).unwrap();
        let running = open();
        let (share, mut durable_number) = (running.create_share(FILE_ID), 0);
        running.sync_share(&share).await;
        disk.halt_after(operation_count);
        for number in 1..=MUTATION_COUNT {
            let result = share
                .lock()
                .set_control(vec![number; 1000 + operation_count as usize % 7 * 700].into());
            let position = share.lock().get_log_position();
            if result.and(running.store.wait_until_durable(position).await).is_err() {
                break;
            }
            durable_number = number;
            sleep(Duration::from_millis(1)).await;
        }
        running.kill_process().await;
        disk.lose_power(PowerLoss::TearUnsynced);
        let running = open();
        let number = running.get_share().lock().get_control().first().copied().unwrap_or(0);
        assert!(number >= durable_number, "mutation {durable_number} was lost");
        running.kill_process().await;
        if durable_number == MUTATION_COUNT {
            assert_eq!(read_ring_bytes(&disk), max_log_bytes - 8192);
            break;
        }
    }
}
