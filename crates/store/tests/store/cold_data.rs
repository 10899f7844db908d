//! The disk requests of operations on uncached data, and reads that overlap a checkpoint.

use std::sync::Arc;
use std::time::Duration;

use truckee_format::{Hash, SegmentRange, StagingId, View};
use truckee_store::{IoPriority, MemoryDisk, Share, StoreError};

use crate::fixture::*;

const GROUP_BYTES: u64 = 16 * SLOT_BYTES;

/// Returns a share of 1,024 segments, of which only the tile is cached.
async fn start_cold_share() -> (MemoryDisk, RunningStore, Arc<Share>, Content) {
    let (disk, running, share) = start_store();
    let mut candidate = Content::default().build_write(0, 1024);
    stage_candidate(&share, &mut candidate, StagingId(1)).await.unwrap();
    let content = apply_candidate(&share, candidate);
    running.checkpoint_all().await;
    let running = running.cycle_power(&disk).await;
    let share = running.store.load_share(FILE_ID).await.unwrap().unwrap();
    let prefetch =
        share.lock().prefetch_nodes(None, SegmentRange::new(0, 16).list_covering_nodes());
    prefetch.await;
    (disk, running, share, content)
}

#[tokio::test(start_paused = true)]
async fn cold_read_takes_one_request_after_scattered_edits() {
    let (disk, running, share, mut content) = start_cold_share().await;
    for step in 0..100 {
        running.store.wait_for_log_space().await.unwrap();
        let start = step * 37 % 960;
        content = apply_candidate(&share, content.build_write(start, start + (1 << (step % 7))));
    }
    running.checkpoint_all().await;
    let running = running.cycle_power(&disk).await;
    let (share, view) = (running.get_share(), View::Version(content.get_version()));
    content.verify_range(&share.lock(), view, SegmentRange::new(0, 1)).unwrap();
    for start in (21..900).step_by(100) {
        let initial_count = running.store.get_usage().blocking_read_count;
        content.verify_range(&share.lock(), view, SegmentRange::new(start, start + 64)).unwrap();
        assert_eq!(running.store.get_usage().blocking_read_count, initial_count + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn edit_reads_its_group_only_without_correct_siblings_and_a_checkpoint_syncs_three_times() {
    let (disk, running, share, mut content) = start_cold_share().await;
    for (segment, is_correct, expected_bytes) in [(5, true, 0), (105, false, GROUP_BYTES)] {
        let (next, initial) = (content.build_write(segment, segment + 1), disk.get_counters());
        share.lock().accept(next.proposal.clone(), &next.payload).unwrap();
        share.lock().offer_siblings(next.proposal.body.compute_digest(), &[Hash([1; 32]); 4]);
        if is_correct {
            next.offer_siblings(&share);
        }
        content = apply_candidate(&share, next);
        running.sync_share(&share).await;
        let sync_count = disk.get_counters().sync_count;
        running.checkpoint_all().await;
        assert_eq!(disk.get_counters().sync_count - sync_count, 3);
        assert_eq!(disk.get_counters().read_bytes - initial.read_bytes, expected_bytes);
    }
    content.verify_version(&running.cycle_power(&disk).await.get_share()).unwrap();
}

#[tokio::test(start_paused = true)]
async fn prefetched_edit_does_not_block() {
    let (_disk, running, share, content) = start_cold_share().await;
    let next = content.build_write(30, 35);
    share.lock().accept(next.proposal.clone(), &next.payload).unwrap();
    let prefetch = share.lock().prefetch_accepted();
    prefetch.await;
    apply_candidate(&share, next);
    assert_eq!(running.store.get_usage().blocking_read_count, 0);
}

#[tokio::test(start_paused = true)]
async fn edit_with_siblings_needs_a_prefetch_exactly_while_a_tile_is_uncached() {
    let (disk, running, share) = start_store();
    // Each segment has its own lowest tile, and the last also its own tile above that.
    let (segments, mut content) = ([5, 1030, 3000, 70_000], Content::default());
    for segment in segments {
        content = apply_candidate(&share, content.build_write(segment, segment + 2));
    }
    running.checkpoint_all().await;
    let running = running.cycle_power(&disk).await;
    let share = running.store.load_share(FILE_ID).await.unwrap().unwrap();
    for (segment, is_cached) in segments.into_iter().flat_map(|it| [(it, false), (it + 1, true)]) {
        let next = content.build_write(segment, segment + 1);
        share.lock().accept(next.proposal.clone(), &next.payload).unwrap();
        next.offer_siblings(&share);
        assert_eq!(share.lock().needs_accepted_prefetch(), !is_cached, "segment {segment}");
        let prefetch = share.lock().prefetch_accepted_tiles();
        prefetch.await;
        assert!(!share.lock().needs_accepted_prefetch(), "segment {segment}");
        content = apply_candidate(&share, next);
    }
    assert_eq!(running.store.get_usage().blocking_read_count, 0);
}

#[tokio::test(start_paused = true)]
async fn view_that_overlaps_a_checkpoint_returns_its_version_or_fails() {
    for (delay_ms, is_readable) in [(900, true), (1100, false)] {
        let (_disk, running, share, old) = start_cold_share().await;
        let view = share.lock().get_view(View::Version(old.get_version()), IoPriority::Foreground);
        let (range, new) =
            (SegmentRange::new(3, 9), apply_candidate(&share, old.build_write(3, 9)));
        let read_range = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            view.unwrap().read_range(range, true).await
        };
        match tokio::join!(read_range, running.checkpoint_all()).0 {
            Ok(data) => assert!(is_readable && data.records == old.build_runs(range)[0].records),
            Err(error) => assert!(!is_readable && matches!(error, StoreError::Busy(_)), "{error}"),
        }
        new.verify_version(&share).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn version_that_is_pinned_after_the_cut_is_not_overwritten() {
    let (disk, running, share, old) = start_cold_share().await;
    // The checkpoint is cut 5 s after the first mutation, and then waits 2 s for the retention.
    share.lock().set_control(vec![1].into()).unwrap();
    tokio::time::sleep(Duration::from_millis(4900)).await;
    let new = apply_candidate(&share, old.build_write(3, 9));
    tokio::time::sleep(Duration::from_millis(500)).await;
    share.lock().pin(1, old.get_version(), Duration::from_secs(60)).unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(running.store.get_usage().checkpoint_count, 1);
    let share = running.cycle_power(&disk).await.get_share();
    [old, new].iter().for_each(|content| content.verify_version(&share).unwrap());
}
