//! Reads of single slots, and the sizes of the caches.

use std::sync::Arc;

use truckee_format::{SegmentRange, View};
use truckee_store::{IoPriority, MemoryDisk, Share, StoreOptions};

use crate::fixture::*;

const TILE_SEGMENT_COUNT: u64 = 1024;

/// Checks the segments `start..end`, and returns the bytes that their read took from the disk.
async fn measure_read(
    disk: &MemoryDisk,
    share: &Share,
    content: &Content,
    start: u64,
    end: u64,
) -> u64 {
    let (initial_bytes, range) = (disk.get_counters().read_bytes, SegmentRange::new(start, end));
    let view = share.lock().get_view(View::Version(content.get_version()), IoPriority::Foreground);
    let data = view.unwrap().read_records(range).await.unwrap();
    assert!(data.records == content.build_runs(range)[0].records, "wrong records of {range:?}");
    disk.get_counters().read_bytes - initial_bytes
}

#[tokio::test(start_paused = true)]
async fn read_takes_only_its_slots_and_a_checkpoint_updates_the_cached_ones() {
    let (disk, running, share) = start_store();
    let content = apply_candidate(&share, Content::default().build_write(0, 128));
    running.checkpoint_all().await;
    assert_eq!(measure_read(&disk, &share, &content, 14, 18).await, 4 * SLOT_BYTES);
    assert_eq!(measure_read(&disk, &share, &content, 20, 21).await, 5 * SLOT_BYTES);
    let content = apply_candidate(&share, content.build_write(19, 24));
    running.checkpoint_all().await;
    assert_eq!(measure_read(&disk, &share, &content, 14, 21).await, 0);
}

#[tokio::test(start_paused = true)]
async fn read_needs_no_evicted_tile_and_the_budget_bounds_the_caches() {
    const TILE_COUNT: u64 = 16;
    let (disk, metadata_cache_bytes) = (MemoryDisk::new(1), 16 << 10);
    let options = StoreOptions { metadata_cache_bytes, ..StoreOptions::build_small() };
    let min_bytes = metadata_cache_bytes + options.record_cache_bytes;
    let running = RunningStore::open(Arc::new(disk.clone()), options).unwrap();
    let (share, mut content) = (running.create_share(FILE_ID), Content::default());
    let starts = (0..TILE_COUNT).map(|index| index * TILE_SEGMENT_COUNT);
    for start in starts.clone() {
        content = apply_candidate(&share, content.build_write(start, start + 1000));
        running.checkpoint_all().await;
    }
    for start in starts {
        assert_eq!(
            measure_read(&disk, &share, &content, start + 900, start + 903).await,
            3 * SLOT_BYTES
        );
    }
    assert!(running.store.get_cached_bytes() <= min_bytes && running.store.is_cache_budget_used());
    for _ in 0..2 {
        content.verify_version(&share).unwrap();
        running.store.set_cache_budget(4 << 20);
    }
    assert!((3 << 20..=4 << 20).contains(&running.store.get_cached_bytes()));
    running.store.set_cache_budget(0);
    assert!(running.store.get_cached_bytes() <= min_bytes);
}

#[tokio::test(start_paused = true)]
async fn limit_overrides_the_least_cache_sizes() {
    const MAX_BYTES: u64 = 512 << 10;
    let options = StoreOptions::default().limit_caches(MAX_BYTES);
    let running = RunningStore::open(Arc::new(MemoryDisk::new(1)), options).unwrap();
    let share = running.create_share(FILE_ID);
    let content = apply_candidate(&share, Content::default().build_write(0, 1000));
    running.checkpoint_all().await;
    running.store.set_cache_budget(MAX_BYTES);
    content.verify_version(&share).unwrap();
    assert!(
        (MAX_BYTES / 2..=MAX_BYTES + MAX_BYTES / 8).contains(&running.store.get_cached_bytes())
    );
    running.store.set_cache_budget(MAX_BYTES);
    assert!(running.store.get_cached_bytes() <= MAX_BYTES);
}

/// Like [`measure_read`], with a proof.
fn measure_proof(disk: &MemoryDisk, share: &Share, content: &Content, start: u64, end: u64) -> u64 {
    let (initial_bytes, view) =
        (disk.get_counters().read_bytes, View::Version(content.get_version()));
    content.verify_range(&share.lock(), view, SegmentRange::new(start, end)).unwrap();
    disk.get_counters().read_bytes - initial_bytes
}

#[tokio::test(start_paused = true)]
async fn proof_reads_only_its_slots_while_the_leaves_are_cached_even_after_an_edit() {
    let (disk, running, share) = start_store();
    let content = apply_candidate(&share, Content::default().build_write(0, 256));
    running.checkpoint_all().await;
    for start in (0..256).step_by(16) {
        assert_eq!(measure_proof(&disk, &share, &content, start, start + 1), 16 * SLOT_BYTES);
    }
    assert_eq!(measure_proof(&disk, &share, &content, 15, 17), 2 * SLOT_BYTES);
    let initial_bytes = disk.get_counters().read_bytes;
    let content = apply_candidate(&share, content.build_write(47, 49));
    assert_eq!(disk.get_counters().read_bytes, initial_bytes);
    assert_eq!(measure_proof(&disk, &share, &content, 40, 41), SLOT_BYTES);
    running.checkpoint_all().await;
    assert_eq!(measure_proof(&disk, &share, &content, 48, 50), 2 * SLOT_BYTES);
}

#[tokio::test(start_paused = true)]
async fn transfers_are_cached_within_the_budget_and_displace_no_short_read() {
    const BUDGET_BYTES: u64 = 8 << 20;
    let (disk, running, share) = start_store();
    let mut content = apply_candidate(&share, Content::default().build_write(0, 512));
    running.checkpoint_all().await;
    assert!(running.store.is_cache_budget_used());
    running.store.set_cache_budget(BUDGET_BYTES);
    assert_eq!(measure_read(&disk, &share, &content, 3, 4).await, SLOT_BYTES);
    assert_eq!(measure_read(&disk, &share, &content, 256, 512).await, 256 * SLOT_BYTES);
    assert_eq!(measure_read(&disk, &share, &content, 256, 512).await, 0);
    for start in (512..4096).step_by(512) {
        content = apply_candidate(&share, content.build_write(start, start + 512));
        running.checkpoint_all().await;
        assert_eq!(measure_proof(&disk, &share, &content, start, start + 512), 0);
    }
    assert!(running.store.get_cached_bytes() < BUDGET_BYTES / 6);
    assert_eq!(measure_read(&disk, &share, &content, 3, 4).await, 0);
    assert_eq!(measure_proof(&disk, &share, &content, 600, 601), SLOT_BYTES);
}
