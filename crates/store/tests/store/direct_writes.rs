//! Commits that overtake the direct writes of other shares.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_format::{FileId, SegmentRange};
use truckee_store::{Disk, MemoryDisk, PowerLoss, StoreOptions};

use crate::fixture::*;

const SMALL_FILE_ID: FileId = build_file_id(8);

fn build_small_edit(parent: &Content) -> Candidate {
    parent.build_edit(SMALL_FILE_ID, SegmentRange::new(0, 4), 0..4, parent.get_version().0)
}

#[tokio::test(start_paused = true)]
async fn small_edit_waits_neither_for_direct_writes_nor_for_their_checkpoint() {
    let (disk, running, large_share) = start_store();
    let (small_share, mut content) = (running.create_share(SMALL_FILE_ID), Content::default());
    disk.set_write_interval(Duration::from_secs(3600));
    apply_candidate(&large_share, Content::default().build_write(0, 256));
    for _ in 0..2 * StoreOptions::build_small().checkpoint_interval.as_secs() {
        sleep(Duration::from_secs(1)).await;
        let start_time = Instant::now();
        content = apply_candidate(&small_share, build_small_edit(&content));
        running.sync_share(&small_share).await;
        assert_eq!(start_time.elapsed(), Duration::ZERO);
        assert!(!running.store.is_durable(large_share.lock().get_log_position()));
    }
    let running = running.cycle_power(&disk).await;
    content.verify_version(&running.store.get_share(SMALL_FILE_ID).unwrap().unwrap()).unwrap();
    assert_eq!(running.get_share().lock().get_latest_root(), None);
}

/// A witness proves a rollback only with a position above the recovered one.
#[tokio::test(start_paused = true)]
async fn recovered_position_reveals_the_loss_of_an_overtaken_entry() {
    let (disk, running, large_share) = start_store();
    let small_share = running.create_share(SMALL_FILE_ID);
    disk.set_write_interval(Duration::from_millis(100));
    apply_candidate(&large_share, Content::default().build_write(0, 256));
    apply_candidate(&small_share, build_small_edit(&Content::default()));
    running.sync_share(&small_share).await;
    assert!(!running.store.is_durable(large_share.lock().get_log_position()));
    let mut snapshots = vec![(disk.take_snapshot(), running.store.get_durable_position())];
    running.sync_share(&large_share).await;
    snapshots.push((disk.take_snapshot(), running.store.get_durable_position()));
    assert!(snapshots[0].1 < snapshots[1].1);
    running.kill_process().await;
    for (snapshot, durable_position) in snapshots {
        disk.restore_snapshot(&snapshot);
        let running = RunningStore::open_small(&disk);
        assert_eq!(running.store.get_recovered_position(), durable_position);
        running.kill_process().await;
    }
}

/// Checkpoints cut between overtaken and overtaking entries. Bursts also fill the ring.
#[tokio::test(start_paused = true)]
async fn reordered_entries_survive_a_power_loss_at_every_operation() {
    const EDIT_COUNT: u64 = 48;
    let options =
        StoreOptions { log_bytes: 64 << 10, direct_write_bytes: 1, ..StoreOptions::build_small() };
    for burst_length in [1, 12] {
        for operation_count in 0.. {
            let disk = MemoryDisk::new(operation_count);
            disk.set_max_delay(Duration::from_millis(2));
            disk.set_write_interval(Duration::from_millis(7));
            let running = RunningStore::open(Arc::new(disk.clone()), options.clone()).unwrap();
            let shares = [FILE_ID, SMALL_FILE_ID].map(|file_id| running.create_share(file_id));
            running.sync_share(&shares[1]).await;
            disk.halt_after(operation_count);
            let mut versions = [(); 2].map(|()| vec![(Default::default(), Content::default())]);
            let mut edit_count = 0;
            while edit_count < EDIT_COUNT && running.store.get_failure().is_none() {
                let index = usize::from(edit_count % 4 > 0);
                let parent = &versions[index].last().unwrap().1;
                let edit =
                    if index == 0 { parent.build_write(0, 16) } else { build_small_edit(parent) };
                let content = apply_candidate(&shares[index], edit);
                let position = shares[index].lock().get_log_position();
                versions[index].push((position, content));
                edit_count += 1;
                if index == 1 && edit_count % burst_length == 0 {
                    drop(running.store.wait_until_durable(position).await);
                }
                for versions in &mut versions {
                    let durable =
                        versions.iter().rposition(|next| running.store.is_durable(next.0));
                    versions.drain(..durable.unwrap_or(0));
                }
            }
            let is_complete = running.store.wait_until_checkpointed().await.is_ok();
            running.kill_process().await;
            disk.lose_power(PowerLoss::TearUnsynced);
            let running = RunningStore::open_small(&disk);
            for (file_id, versions) in [FILE_ID, SMALL_FILE_ID].into_iter().zip(versions) {
                let share = running.store.get_share(file_id).unwrap().unwrap();
                let version = share.lock().get_applied_version();
                let expected = versions.iter().find(|next| next.1.get_version() == version);
                expected.expect("a durable version was lost").1.verify_version(&share).unwrap();
            }
            running.checkpoint_all().await;
            assert!(!running.store.collect_leaks().await.unwrap());
            running.kill_process().await;
            if is_complete {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn freed_extents_are_punched_later_beside_small_edits_unless_space_is_short() {
    for (capacity_bytes, is_deferred) in [(4 << 30, true), (64 << 20, false)] {
        let (disk, running, large_share) = start_store();
        disk.set_capacity(capacity_bytes);
        let (small_share, mut small) = (running.create_share(SMALL_FILE_ID), Content::default());
        let mut large = Content::default();
        // The later writes reuse extents whose punches are pending.
        for _ in 0..4 {
            small = apply_candidate(&small_share, build_small_edit(&small));
            large = apply_candidate(&large_share, large.build_write(0, 1024));
            running.store.wait_until_checkpointed().await.unwrap();
        }
        let allocated_bytes = disk.get_allocated_bytes();
        sleep(Duration::from_secs(10)).await;
        let punched_bytes = allocated_bytes.saturating_sub(disk.get_allocated_bytes());
        assert_eq!(punched_bytes > 1 << 20, is_deferred, "{punched_bytes} bytes");
        large.verify_version(&running.cycle_power(&disk).await.get_share()).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn sustained_overwrite_reuses_its_extents() {
    let disk = MemoryDisk::new(1);
    let running = RunningStore::open(Arc::new(disk.clone()), StoreOptions::default()).unwrap();
    let (share, mut content) = (running.create_share(FILE_ID), Content::default());
    for _ in 0..200 {
        content = apply_candidate(&share, content.build_write(0, 1024));
        running.sync_share(&share).await;
        sleep(Duration::from_millis(100)).await;
    }
    assert!(running.store.get_usage().data_written_bytes >= 300 << 20);
    let file_bytes = disk.open_file(RECORDS_PATH).unwrap().get_length().unwrap();
    assert!(file_bytes < 200 << 20, "the records file has {file_bytes} bytes");
    content.verify_version(&running.cycle_power(&disk).await.get_share()).unwrap();
}
