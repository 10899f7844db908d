//! Bounds on disk space, memory and I/O.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use truckee_format::{SEGMENT_LIMIT, SegmentRange, StagingId};
use truckee_store::{Disk, MemoryDisk, StagingBase, StoreError, StoreOptions};

use crate::fixture::*;

async fn verify_refusal_when_full(disk: MemoryDisk, options: StoreOptions) {
    let running = RunningStore::open(Arc::new(disk.clone()), options).unwrap();
    let share = running.create_share(FILE_ID);
    let mut content = Content::default();
    let refused = loop {
        let start = content.segments.len() as u64;
        let candidate = content.build_write(start, start + 64);
        let result = share.lock().accept(candidate.proposal.clone(), &candidate.payload);
        match result {
            Ok(()) => content = apply_candidate(&share, candidate),
            Err(StoreError::DiskFull) => break candidate,
            Err(error) => panic!("{error}"),
        }
    };
    assert!(content.segments.len() > 500);
    running.checkpoint_all().await;
    content.verify_version(&share).unwrap();
    let usage = running.store.get_usage();
    assert!(usage.used_bytes <= usage.capacity_bytes);
    share.lock().set_control(Bytes::from_static(b"ballot")).unwrap();
    content = apply_candidate(&share, content.build_hole(10, SEGMENT_LIMIT));
    running.checkpoint_all().await;
    assert!(running.store.get_usage().free_bytes > usage.free_bytes + 700_000);
    let start = refused.payload.runs[0].first_segment;
    apply_candidate(&share, content.build_write(start, start + 64)).verify_version(&share).unwrap();
}

#[tokio::test(start_paused = true)]
async fn full_disk_refuses_records_until_a_hole_frees_space() {
    let disk = MemoryDisk::new(1);
    disk.set_capacity(11 << 20);
    verify_refusal_when_full(disk, StoreOptions::build_small()).await;
}

#[tokio::test(start_paused = true)]
async fn full_quota_refuses_records_until_a_hole_frees_space() {
    let options = StoreOptions { capacity_bytes: Some(11 << 20), ..StoreOptions::build_small() };
    verify_refusal_when_full(MemoryDisk::new(1), options).await;
}

#[tokio::test(start_paused = true)]
async fn overlapping_pins_under_writes_keep_memory_and_space_bounded() {
    let (_disk, running, share) = start_store();
    let first = apply_candidate(&share, Content::default().build_write(0, 300));
    share.lock().pin(0, first.get_version(), Duration::from_secs(86400)).unwrap();
    let mut content = first.clone();
    for step in 0..1500 {
        running.store.wait_for_log_space().await.unwrap();
        assert!(
            running.store.get_usage().overlay_bytes <= StoreOptions::build_small().overlay_bytes
        );
        let start = step * 37 % 290;
        content = apply_candidate(&share, content.build_write(start, start + 1 + step % 4));
        if step % 10 == 0 {
            let pin_id = u128::from(1 + step / 10 % 2);
            share.lock().pin(pin_id, content.get_version(), Duration::from_secs(60)).unwrap();
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    first.verify_version(&share).unwrap();
    share.lock().unpin(0);
    tokio::time::sleep(Duration::from_secs(100)).await;
    assert_eq!(running.store.get_usage().record_bytes, 300 * SLOT_BYTES);
    content.verify_version(&share).unwrap();
}

#[tokio::test(start_paused = true)]
async fn pin_is_dropped_past_its_quota() {
    let options = StoreOptions { pin_quota_bytes: 100_000, ..StoreOptions::build_small() };
    let running = RunningStore::open(Arc::new(MemoryDisk::new(1)), options).unwrap();
    let share = running.create_share(FILE_ID);
    let pinned = apply_candidate(&share, Content::default().build_write(0, 200));
    share.lock().pin(0, pinned.get_version(), Duration::from_secs(3600)).unwrap();
    let mut content = pinned.clone();
    for (end, is_readable) in [(1, true), (60, true), (10, false)] {
        content = apply_candidate(&share, content.build_write(0, end));
        running.checkpoint_all().await;
        assert_eq!(pinned.verify_version(&share).is_ok(), is_readable);
    }
}

#[tokio::test(start_paused = true)]
async fn staged_writes_in_a_row_are_never_refused() {
    let (_disk, running, share) = start_store();
    let mut content = Content::default();
    for step in 0..200 {
        let mut candidate = content.build_write(step * 3, step * 3 + 3);
        stage_candidate(&share, &mut candidate, StagingId(step.into())).await.unwrap();
        content = apply_candidate(&share, candidate);
        running.sync_share(&share).await;
    }
    content.verify_version(&share).unwrap();
}

#[tokio::test(start_paused = true)]
async fn large_staging_is_written_once_and_a_restart_does_not_read_it() {
    let (disk, running, share) = start_store();
    let content = apply_candidate(&share, Content::default().build_write(0, 1));
    running.checkpoint_all().await;
    let mut candidate = content.build_write(0, 8192);
    let record_bytes = candidate.payload.runs[0].records.len() as u64;
    stage_candidate(&share, &mut candidate, StagingId(1)).await.unwrap();
    let content = apply_candidate(&share, candidate);
    running.checkpoint_all().await;
    assert!(disk.get_counters().written_bytes < record_bytes * 11 / 10);

    let read_bytes = disk.get_counters().read_bytes;
    let running = running.cycle_power(&disk).await;
    running.checkpoint_all().await;
    let log_bytes = StoreOptions::build_small().log_bytes;
    assert!(disk.get_counters().read_bytes - read_bytes < log_bytes + 16384);
    content.verify_version(&running.get_share()).unwrap();
}

#[tokio::test(start_paused = true)]
async fn edit_writes_the_same_bytes_anywhere_in_a_file() {
    let (disk, running, share) = start_store();
    let mut content = Content::default();
    for segment in [0, 15_000_000, SEGMENT_LIMIT - 1] {
        running.checkpoint_all().await;
        let before =
            (disk.get_counters().written_bytes, running.store.get_usage().log_written_bytes);
        content = apply_candidate(&share, content.build_write(segment, segment + 1));
        running.checkpoint_all().await;
        assert_eq!(running.store.get_usage().log_written_bytes - before.1, 2560);
        let written_bytes = disk.get_counters().written_bytes - before.0;
        assert!(written_bytes < 28 << 10, "{written_bytes} bytes for segment {segment}");
    }
}

#[tokio::test(start_paused = true)]
async fn thousand_pinned_versions_survive_a_restart_and_cost_only_their_changes() {
    let (disk, running, share) = start_store();
    let mut versions = vec![apply_candidate(&share, Content::default().build_write(0, 160))];
    for step in 0..1000 {
        running.store.wait_for_log_space().await.unwrap();
        let (latest, start) = (versions.last().unwrap(), step * 37 % 160);
        share.lock().pin(step.into(), latest.get_version(), Duration::from_secs(3600)).unwrap();
        versions.push(apply_candidate(&share, latest.build_write(start, start + 1)));
    }
    running.sync_share(&share).await;
    let running = running.cycle_power(&disk).await;
    running.checkpoint_all().await;
    let share = running.get_share();
    versions.iter().for_each(|content| content.verify_version(&share).unwrap());
    assert_record_space(&disk, 160 + 1000 * 16);
    tokio::time::sleep(Duration::from_secs(3700)).await;
    assert_eq!(running.store.get_usage().record_bytes, 160 * SLOT_BYTES);
    versions[1000].verify_version(&share).unwrap();
}

#[tokio::test(start_paused = true)]
async fn released_ranges_let_a_share_catch_up_in_less_than_twice_its_space() {
    const SEGMENT_COUNT: u64 = 4096;
    let (disk, running, share) = start_store();
    let mut old = Content::default().build_write(0, SEGMENT_COUNT);
    stage_candidate(&share, &mut old, StagingId(1)).await.unwrap();
    let new = apply_candidate(&share, old).build_write(0, SEGMENT_COUNT).content;
    running.checkpoint_all().await;
    disk.set_capacity(disk.get_allocated_bytes() + SEGMENT_COUNT * SLOT_BYTES / 4);
    share.lock().create_staging(StagingId(2), StagingBase::Applied).unwrap();
    for range in SegmentRange::new(0, SEGMENT_COUNT).split_into_chunks(384) {
        share.lock().stage_records(StagingId(2), &new.build_runs(range)[0]).unwrap();
        share.lock().release_range(range).unwrap();
        running.checkpoint_all().await;
    }
    let share = running.cycle_power(&disk).await.get_share();
    let damaged = share.lock().find_damage(SegmentRange::new(0, SEGMENT_LIMIT)).unwrap();
    assert_eq!(damaged.iter().map(|node| 1u64 << node.level).sum::<u64>(), SEGMENT_COUNT);
    share.seal_staging(StagingId(2)).await.unwrap();
    share.lock().install_staging(new.root.clone().unwrap(), StagingId(2)).unwrap();
    new.verify_version(&share).unwrap();
}

#[tokio::test(start_paused = true)]
async fn small_files_need_no_inodes_and_little_space() {
    let (disk, running, _share) = start_store();
    disk.set_file_limit(0);
    let initial_bytes = disk.get_allocated_bytes();
    for file_id in (8..208).map(build_file_id) {
        let share = running.create_share(file_id);
        share.lock().set_control(vec![1; 1300].into()).unwrap();
        apply_candidate(
            &share,
            Content::default().build_edit(file_id, SegmentRange::new(0, 1), [0], 1),
        );
    }
    running.checkpoint_all().await;
    assert!((disk.get_allocated_bytes() - initial_bytes) / 200 < 4400);
}

#[tokio::test(start_paused = true)]
async fn quiet_store_spreads_a_checkpoint_over_batches_of_32_writes() {
    const EDIT_COUNT: usize = 96;
    let disk = MemoryDisk::new(1);
    let options = StoreOptions { overlay_bytes: 8 << 20, ..StoreOptions::build_small() };
    let running = RunningStore::open(Arc::new(disk.clone()), options).unwrap();
    let share = running.create_share(FILE_ID);
    let mut content = apply_candidate(&share, Content::default().build_write(0, 320));
    running.checkpoint_all().await;
    for segment in (0..).step_by(2).take(EDIT_COUNT) {
        content = apply_candidate(&share, content.build_write(segment, segment + 1));
    }
    running.sync_share(&share).await;
    // The log's end mark is written meanwhile.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let mut bytes_per_millisecond = Vec::new();
    for _ in 0..10_000 {
        let initial_bytes = disk.get_counters().written_bytes;
        tokio::time::sleep(Duration::from_millis(1)).await;
        bytes_per_millisecond.push(disk.get_counters().written_bytes - initial_bytes);
    }
    // The checkpoint writes its slots before its blocks.
    bytes_per_millisecond.retain(|bytes| *bytes >= SLOT_BYTES);
    assert!(
        bytes_per_millisecond.starts_with(&[32 * SLOT_BYTES; EDIT_COUNT / 32]),
        "{bytes_per_millisecond:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn removal_frees_space_after_another_program_has_filled_the_disk() {
    let (disk, running, share) = start_store();
    let removed_id = build_file_id(8);
    let edit = Content::default().build_edit(removed_id, SegmentRange::new(0, 2000), 0..2000, 1);
    apply_candidate(&running.create_share(removed_id), edit);
    running.checkpoint_all().await;
    // These records exceed half of the headroom, and are only in the log.
    let append_records = |content: Content, index: u64| {
        apply_candidate(&share, content.build_write(index * 32, index * 32 + 32))
    };
    let mut content = (0..4).fold(Content::default(), append_records);
    tokio::time::sleep(Duration::from_secs(2)).await;
    disk.set_capacity(disk.get_allocated_bytes());
    // Overwrites use up the 32 KiB of `removal_reserve_bytes`, and get no other space.
    let mut accepted_count = 0;
    let refused = loop {
        let write = content.build_write(0, 1);
        let result = share.lock().accept_using_reserve(write.proposal.clone(), &write.payload);
        if matches!(result, Err(StoreError::DiskFull)) {
            break write;
        }
        result.unwrap();
        share.lock().record_root(write.get_root()).unwrap();
        (content, accepted_count) = (write.content, accepted_count + 1);
    };
    assert!((1..=(32 << 10) / SLOT_BYTES).contains(&accepted_count), "{accepted_count}");
    running.sync_share(&share).await;
    let running = running.cycle_power(&disk).await;
    running.store.remove_share(removed_id).unwrap();
    running.checkpoint_all().await;
    assert_record_space(&disk, 128);
    apply_candidate(&running.get_share(), refused).verify_version(&running.get_share()).unwrap();
}

#[tokio::test(start_paused = true)]
async fn pages_that_span_two_free_extents_are_punched() {
    const GROUP_COUNT: u64 = 150;
    let (disk, running, share) = start_store();
    // The later groups are not aligned to pages.
    let mut content = apply_candidate(&share, Content::default().build_write(0, 2));
    running.checkpoint_all().await;
    content = apply_candidate(&share, content.build_write(16, 16 * GROUP_COUNT));
    for first_index in [1, 2] {
        for index in (first_index..GROUP_COUNT).step_by(3) {
            content = apply_candidate(&share, content.build_hole(16 * index, 16 * index + 16));
        }
        running.checkpoint_all().await;
    }
    running.store.remove_share(FILE_ID).unwrap();
    running.checkpoint_all().await;
    assert_record_space(&disk, 0);
}

#[tokio::test(start_paused = true)]
async fn reservations_leave_most_free_space_to_other_servers() {
    const FREE_BYTES: u64 = 100 << 20;
    let disk = MemoryDisk::new(1);
    let options = StoreOptions { headroom_bytes: 1 << 20, ..StoreOptions::default() };
    let running = RunningStore::open(Arc::new(disk.clone()), options).unwrap();
    let share = running.create_share(FILE_ID);
    let mut content = apply_candidate(&share, Content::default().build_write(0, 16));
    disk.set_capacity(disk.get_allocated_bytes() + FREE_BYTES);
    for _ in 0..3000 {
        content = apply_candidate(&share, content.build_write(0, 1));
        tokio::time::sleep(Duration::from_millis(10)).await;
        let free_bytes = disk.get_space().unwrap().free_bytes;
        assert!(free_bytes > FREE_BYTES / 8 * 7, "only {free_bytes} bytes are free");
    }
}

#[tokio::test(start_paused = true)]
async fn refused_punch_is_repeated() {
    let (disk, running, share) = start_store();
    apply_candidate(&share, Content::default().build_write(0, 2000));
    running.checkpoint_all().await;
    disk.set_punch_refusal(true);
    running.store.remove_share(FILE_ID).unwrap();
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert_record_space(&disk, 2000);
    disk.set_punch_refusal(false);
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_record_space(&disk, 0);
}

#[tokio::test(start_paused = true)]
async fn store_above_a_lowered_quota_keeps_its_reserve_for_removals() {
    let (disk, running, share) = start_store();
    let content = apply_candidate(&share, Content::default().build_write(0, 1000));
    running.checkpoint_all().await;
    running.kill_process().await;
    let options = StoreOptions { capacity_bytes: Some(1), ..StoreOptions::build_small() };
    let running = RunningStore::open(Arc::new(disk), options).unwrap();
    let (share, small) = (running.get_share(), content.build_write(0, 1));
    let result = share.lock().accept(small.proposal.clone(), &small.payload);
    assert!(matches!(result, Err(StoreError::DiskFull)), "{result:?}");
    let large = content.build_write(1000, 1200);
    let result = share.lock().accept_using_reserve(large.proposal, &large.payload);
    assert!(matches!(result, Err(StoreError::DiskFull)), "{result:?}");
    share.lock().accept_using_reserve(small.proposal, &small.payload).unwrap();
}

#[tokio::test(start_paused = true)]
async fn metadata_that_is_freed_in_short_extents_returns_to_the_file_system() {
    let disk = MemoryDisk::new(1);
    let running = RunningStore::open(Arc::new(disk.clone()), StoreOptions::default()).unwrap();
    for number in 0..200 {
        let share = running.create_share(build_file_id(number));
        share.lock().set_control(vec![1; 20_000].into()).unwrap();
    }
    running.checkpoint_all().await;
    for remainder in 0..2 {
        for number in (0..200).filter(|number| number % 2 == remainder) {
            running.store.remove_share(build_file_id(number)).unwrap();
        }
        running.checkpoint_all().await;
    }
    let allocated_bytes = disk.open_file(METADATA_PATH).unwrap().get_allocated_bytes().unwrap();
    assert!(allocated_bytes < 512 << 10, "{allocated_bytes}");
}

#[tokio::test(start_paused = true)]
async fn upload_keeps_its_whole_timeout_after_a_restart() {
    let (disk, running, share) = start_store();
    share.lock().create_staging(StagingId(1), StagingBase::Empty).unwrap();
    share.lock().create_staging(StagingId(2), StagingBase::Applied).unwrap();
    running.checkpoint_all().await;
    let running = running.cycle_power(&disk).await;
    let share = running.get_share();
    for expected in [[true, false], [false, false]] {
        tokio::time::sleep(StoreOptions::build_small().staging_timeout * 2 / 3).await;
        assert_eq!([1, 2].map(|id| share.lock().has_staging(StagingId(id))), expected);
    }
}
