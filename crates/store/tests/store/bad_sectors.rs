//! Unreadable pages, and the repair of what damage leaves behind.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_format::{FileId, NodeId, SegmentRange, View};
use truckee_store::{
    BlockKind, Disk, IoPriority, MemoryDisk, PowerLoss, Store, StoreError, StoreOptions,
};

use crate::fixture::*;

const PAGE_BYTES: u64 = 4096;
/// The file offset of the first batch.
const RING_OFFSET: u64 = 2 * PAGE_BYTES;

/// Returns the length of the share's control record, or `None` if the share is lost.
fn read_control_length(running: &RunningStore, file_id: FileId) -> Option<usize> {
    match running.store.get_share(file_id) {
        Err(StoreError::StateLost { .. }) => None,
        result => Some(result.unwrap().unwrap().lock().get_control().len()),
    }
}

#[tokio::test(start_paused = true)]
async fn lost_log_page_loses_only_the_shares_with_entries_in_it() {
    const CONTROL_LENGTHS: [usize; 12] = [9, 9000, 20, 700, 3000, 1, 2, 3, 5000, 40, 1200, 7];
    let (disk, running, _idle_share) = start_store();
    let shares: Vec<_> =
        (10..22).map(|number| running.create_share(build_file_id(number))).collect();
    running.checkpoint_all().await;
    let get_log_end = || RING_OFFSET + running.store.get_usage().log_written_bytes;
    let mut batches = Vec::new();
    for (share, length) in shares.iter().zip(CONTROL_LENGTHS) {
        let start = get_log_end();
        share.lock().set_control(vec![1; length].into()).unwrap();
        running.sync_share(share).await;
        batches.push((share.get_file_id(), length, start..get_log_end()));
    }
    sleep(Duration::from_millis(1500)).await;
    let pages = (0..get_log_end() + 4 * PAGE_BYTES).step_by(PAGE_BYTES as usize);
    running.kill_process().await;
    let (snapshot, mut lost_count) = (disk.take_snapshot(), 0);
    for (page, is_unreadable) in pages.flat_map(|page| [(page, true), (page, false)]) {
        disk.restore_snapshot(&snapshot);
        if is_unreadable {
            disk.mark_unreadable("log", page);
        } else {
            disk.open_file("log").unwrap().write_at(page, &[0; PAGE_BYTES as usize]).unwrap();
        }
        let mut running = RunningStore::open_small(&disk);
        for restart_count in 0..3 {
            assert!(!running.store.is_rolled_back(), "page {page}");
            assert_eq!(read_control_length(&running, FILE_ID), Some(restart_count), "page {page}");
            for (file_id, length, batch) in &batches {
                let actual_length = read_control_length(&running, *file_id);
                let may_be_lost = batch.start < page + PAGE_BYTES && page < batch.end;
                assert_eq!(actual_length.or(may_be_lost.then_some(*length)), Some(*length));
                lost_count += usize::from(actual_length.is_none());
            }
            running.get_share().lock().set_control(vec![1; restart_count + 1].into()).unwrap();
            running.sync_share(&running.get_share()).await;
            if restart_count == 1 {
                running.checkpoint_all().await;
            }
            running = running.cycle_power(&disk).await;
        }
        running.kill_process().await;
    }
    assert!(lost_count > 0);
}

#[tokio::test(start_paused = true)]
async fn unreadable_last_batch_without_an_end_mark_is_not_a_torn_tail() {
    for offset in [RING_OFFSET, RING_OFFSET + PAGE_BYTES] {
        let (disk, running, share) = start_store();
        running.checkpoint_all().await;
        share.lock().set_control(vec![1; 20_000].into()).unwrap();
        running.sync_share(&share).await;
        disk.mark_unreadable("log", offset);
        let running = running.cycle_power(&disk).await.cycle_power(&disk).await;
        assert!(running.store.is_rolled_back());
        assert_eq!(read_control_length(&running, FILE_ID), Some(0));
    }
}

#[tokio::test(start_paused = true)]
async fn damage_to_several_batches_rolls_back_and_keeps_every_share() {
    let disk = MemoryDisk::new(1);
    let running = RunningStore::open(Arc::new(disk.clone()), StoreOptions::default()).unwrap();
    let share = running.create_share(FILE_ID);
    let content = apply_candidate(&share, Content::default().build_write(0, 200));
    running.checkpoint_all().await;
    let mut batch_offsets = Vec::new();
    for length in 9000..9008 {
        batch_offsets.push(RING_OFFSET + running.store.get_usage().log_written_bytes);
        running.create_share(build_file_id(length as u8));
        share.lock().set_control(vec![1; length].into()).unwrap();
        running.sync_share(&share).await;
    }
    apply_candidate(&share, content.build_write(0, 200));
    sleep(Duration::from_millis(2500)).await;
    running.kill_process().await;
    assert!(batch_offsets[2..5].iter().all(|offset| disk.corrupt_byte("log", *offset)));
    let snapshot = disk.take_snapshot();
    for operation_count in (0..10).cycle().take(100) {
        disk.restore_snapshot(&snapshot);
        disk.halt_after(operation_count);
        drop(Store::open(Arc::new(disk.clone()), StoreOptions::build_small()));
        disk.lose_power(PowerLoss::TearUnsynced);
        let running = RunningStore::open_small(&disk);
        assert!(running.store.is_rolled_back());
        assert_eq!(read_control_length(&running, FILE_ID), Some(9001));
        running.store.clear_rollback().unwrap();
        running.get_share().lock().set_control(vec![1; 5].into()).unwrap();
        running.sync_share(&running.get_share()).await;
        let running = running.cycle_power(&disk).await;
        assert!(!running.store.is_rolled_back());
        assert_eq!(read_control_length(&running, FILE_ID), Some(5));
        content.verify_version(&running.get_share()).unwrap();
        assert_record_space(&disk, 200);
        running.kill_process().await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_log_page_matters_after_a_clean_stop() {
    let (disk, running, share) = start_store();
    share.lock().set_control(vec![1; 5000].into()).unwrap();
    running.store.prepare_shutdown().await.unwrap();
    running.kill_process().await;
    let snapshot = disk.take_snapshot();
    for page_index in 0..8 {
        disk.restore_snapshot(&snapshot);
        disk.mark_unreadable("log", page_index * PAGE_BYTES);
        let running = RunningStore::open_small(&disk);
        assert!(!running.store.is_rolled_back(), "page {page_index}");
        assert_eq!(read_control_length(&running, FILE_ID), Some(5000), "page {page_index}");
        running.kill_process().await;
    }
}

#[tokio::test(start_paused = true)]
async fn store_with_a_mostly_unreadable_log_does_not_open() {
    let (disk, running, _share) = start_store();
    running.kill_process().await;
    (2..2000).for_each(|page_index| disk.mark_unreadable("log", page_index * PAGE_BYTES));
    let result = RunningStore::open(Arc::new(disk), StoreOptions::build_small());
    assert!(matches!(result, Err(StoreError::Io(_))));
}

#[tokio::test(start_paused = true)]
async fn unreadable_record_heals_and_does_not_fail_checkpoints() {
    let (disk, running, share) = start_store();
    let content = apply_candidate(&share, Content::default().build_write(0, 1));
    running.checkpoint_all().await;
    disk.mark_unreadable(RECORDS_PATH, PAGE_BYTES);
    let damaged = share.lock().find_damage(SegmentRange::new(0, 1)).unwrap();
    assert_eq!(damaged, [NodeId { level: 4, index: 0 }]);
    let (changes, runs) = content.build_changes(&damaged);
    share.lock().install(content.root.clone().unwrap(), &changes, &runs).unwrap();
    running.checkpoint_all().await;
    content.verify_version(&running.cycle_power(&disk).await.get_share()).unwrap();
}

#[tokio::test(start_paused = true)]
async fn scrubbing_repairs_either_copy_of_every_mirrored_structure() {
    let disk = MemoryDisk::new(1);
    let running = RunningStore::open_small(&disk);
    (0..200).for_each(|number| drop(running.create_share(build_file_id(number))));
    let share = running.get_share();
    let pinned = apply_candidate(&share, Content::default().build_write(1 << 20, 1 + (1 << 20)));
    share.lock().pin(1, pinned.get_version(), Duration::from_secs(3600)).unwrap();
    apply_candidate(&share, pinned.build_write(0, 1));
    running.checkpoint_all().await;
    let expected = read_file(&disk, METADATA_PATH);
    let kinds = [BlockKind::Checkpoint, BlockKind::IndexPage, BlockKind::UpperTile];
    for copy in kinds.map(|kind| list_blocks(&disk, kind)).concat() {
        corrupt_block(&disk, &copy);
        running.store.scrub_tables().await.unwrap();
        let view = share.lock().get_view(View::Version(pinned.get_version()), IoPriority::Bulk);
        assert_eq!(view.unwrap().find_damage(NodeId::ROOT.get_segments()).await.unwrap(), []);
        assert_eq!(share.lock().find_damage(NodeId::ROOT.get_segments()).unwrap(), []);
        assert!(read_file(&disk, METADATA_PATH) == expected, "{copy:?}");
    }
    for offset in [20, PAGE_BYTES + 20] {
        assert!(disk.corrupt_byte("log", offset));
        running.store.scrub_tables().await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    pinned.verify_version(&running.cycle_power(&disk).await.get_share()).unwrap();
}

#[tokio::test(start_paused = true)]
async fn space_under_any_damaged_tile_is_freed_and_shared_subtrees_survive() {
    const SEGMENT_COUNT: u64 = 2500;
    let (disk, running, share) = start_store();
    let pinned = apply_candidate(&share, Content::default().build_write(0, SEGMENT_COUNT));
    share.lock().pin(1, pinned.get_version(), Duration::from_secs(3600)).unwrap();
    let content = apply_candidate(&share, pinned.build_write(1000, 1050));
    running.checkpoint_all().await;
    running.kill_process().await;
    let (snapshot, tiles) = (disk.take_snapshot(), list_blocks(&disk, BlockKind::Tile));
    assert_eq!(tiles.len(), 7);
    for (tile, heals) in tiles.iter().flat_map(|tile| [(tile, true), (tile, false)]) {
        disk.restore_snapshot(&snapshot);
        corrupt_block(&disk, tile);
        let mut running = RunningStore::open_small(&disk);
        if heals {
            let share = running.get_share();
            let damaged = share.lock().find_damage(NodeId::ROOT.get_segments()).unwrap();
            let (changes, runs) = content.build_changes(&damaged);
            share.lock().install(content.root.clone().unwrap(), &changes, &runs).unwrap();
            share.lock().unpin(1);
            running.checkpoint_all().await;
            running = running.cycle_power(&disk).await;
            sleep(Duration::from_secs(60)).await;
            assert_eq!(running.store.get_usage().record_bytes, SEGMENT_COUNT * SLOT_BYTES);
            content.verify_version(&running.get_share()).unwrap();
        }
        running.store.remove_share(FILE_ID).unwrap();
        sleep(Duration::from_secs(60)).await;
        assert_record_space(&disk, 0);
        assert!(!running.store.collect_leaks().await.unwrap());
        running.kill_process().await;
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_freed_under_a_damaged_tile_that_is_still_in_use() {
    let (disk, running, share) = start_store();
    let content = apply_candidate(&share, Content::default().build_write(0, 100));
    running.checkpoint_all().await;
    let tile = list_blocks(&disk, BlockKind::Tile)[0];
    corrupt_block(&disk, &tile);
    assert!(running.store.collect_leaks().await.is_err());
    running.checkpoint_all().await;
    corrupt_block(&disk, &tile);
    content.verify_version(&running.cycle_power(&disk).await.get_share()).unwrap();
}
