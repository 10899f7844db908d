//! With retained versions too, every checkpoint succeeds, and a full disk can be emptied.

use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;
use truckee_format::{NodeId, SEGMENT_LIMIT, SegmentRange, StagingId, Version};
use truckee_store::{MemoryDisk, StagingBase, StoreError};

use crate::checkpoint_space::*;
use crate::fixture::*;
use crate::retained::verify_all_versions;

#[tokio::test(start_paused = true)]
async fn trims_of_retained_groups_leave_half_of_the_headroom() {
    let (disk, running, share, first) = start_with_image().await;
    let mut content = apply_candidate(&share, first.build_hole(0, 0).retain_parent(&first));
    fill_disk(&disk, &running).await;
    let initial_bytes = running.store.get_usage().record_bytes;
    for index in 0..100 {
        let trim = build_trims(&content, &share, index..index + 1);
        match commit_candidate(&running.store, &share, trim).await {
            Ok(next) => content = next,
            Err(error) => assert!(matches!(error, StoreError::DiskFull), "{error}"),
        }
        running.checkpoint_all().await;
    }
    assert!(running.store.get_usage().record_bytes - initial_bytes <= HEADROOM_BYTES / 2);
    verify_all_versions(&share, &content);
}

/// The counts of each tile's groups are in 64 pages, so copying three tiles rewrites 2 MiB.
#[tokio::test(start_paused = true)]
async fn edit_whose_reference_counts_do_not_fit_is_refused_and_versions_can_be_freed() {
    const TILE_COUNT: u64 = 1000;
    let disk = MemoryDisk::new(1);
    let running = open_store(&disk);
    let (share, staging_id) = (running.create_share(FILE_ID), StagingId(1));
    let segments = (0..64 * TILE_COUNT).map(|group_index| 16 * group_index);
    let first = Content::default().build_edit(FILE_ID, NodeId::ROOT.get_segments(), segments, 0);
    share.lock().create_staging(staging_id, StagingBase::Empty).unwrap();
    for child_index in 0..64 {
        for run in first.payload.runs.iter().skip(child_index).step_by(64) {
            share.lock().stage_records(staging_id, run).unwrap();
        }
        running.checkpoint_all().await;
    }
    share.lock().close_staging(staging_id).unwrap();
    share.lock().install_staging(first.get_root(), staging_id).unwrap();
    let build_save = |parent: &Content, tile_step| {
        let segments = (0..TILE_COUNT).step_by(tile_step).map(|tile_index| tile_index << 10);
        let ranges: Vec<_> = segments.clone().map(|it| SegmentRange::new(it, it + 1)).collect();
        parent.build_edits(FILE_ID, &ranges, segments, tile_step as u64).retain_parent(parent)
    };
    let second = apply_candidate(&share, build_save(&first.content, 1));
    fill_disk(&disk, &running).await;

    let result = commit_candidate(&running.store, &share, build_save(&second, 340)).await;
    running.checkpoint_all().await;
    assert!(matches!(result, Err(StoreError::DiskFull)));

    let removal = second.build_hole(0, 0).drop_version(Version(1));
    commit_candidate(&running.store, &share, removal).await.unwrap();
    sleep(Duration::from_secs(600)).await;
    running.checkpoint_all().await;
    assert_eq!(running.store.get_usage().record_bytes, 64 * TILE_COUNT * SLOT_BYTES);
}

/// Runs random saves, trims, restores, removals and restarts on a disk that they soon fill, and then
/// removes all versions in random order. Returns the number of refusals.
async fn run_random_saves(seed: u64) -> u64 {
    const FILE_COUNT: u8 = 3;
    let (disk, mut random) = (MemoryDisk::new(seed), ChaCha8Rng::seed_from_u64(seed));
    let mut running = open_store(&disk);
    disk.set_capacity(disk.get_allocated_bytes() + random.random_range(2..8) * HEADROOM_BYTES);
    let mut contents: [Content; FILE_COUNT as usize] = Default::default();
    (0..FILE_COUNT).for_each(|number| drop(running.create_share(build_file_id(number))));
    let mut refusal_count = 0;
    for step in 0..300 {
        let number = random.random_range(0..FILE_COUNT);
        let (file_id, content) = (build_file_id(number), &mut contents[usize::from(number)]);
        let (store, start) = (running.store.clone(), random.random_range(0..1200));
        let share = store.get_share(file_id).unwrap().unwrap();
        let build_edit = |length: u64, written_count: u64| {
            let range = SegmentRange::new(start, (start + length).min(SEGMENT_LIMIT));
            content.build_edit(file_id, range, start..start + written_count, step)
        };
        let listed = content.listed.values().choose(&mut random).cloned();
        let mut candidate = match (random.random_range(0..100), listed) {
            (0..10, Some(listed)) => {
                let removal = build_edit(0, 0).drop_version(listed.get_version());
                *content = commit_candidate(&store, &share, removal).await.unwrap();
                continue;
            }
            (10..15, Some(listed)) => stage_restore(&share, content, &listed).unwrap(),
            (0..35, _) => build_edit(300, 300),
            (35..60, _) => build_edit(2, 2),
            (60..63, _) => build_edit(SEGMENT_LIMIT, 0),
            (63..75, _) => build_edit(0, 0),
            (75..98, _) => {
                build_trims(content, &share, (start / 16..).take(random.random_range(1..30)))
            }
            _ => {
                sleep(Duration::from_secs(2)).await;
                running.kill_process().await;
                running = open_store(&disk);
                continue;
            }
        };
        if content.root.is_some() && random.random() {
            candidate = candidate.retain_parent(content);
        }
        match commit_candidate(&store, &share, candidate).await {
            Ok(next) => *content = next,
            Err(StoreError::DiskFull) => refusal_count += 1,
            Err(error) => panic!("seed {seed}: {error}"),
        }
    }
    for (file_id, mut content) in (0..FILE_COUNT).map(build_file_id).zip(contents) {
        let (store, share) = (&running.store, running.store.get_share(file_id).unwrap().unwrap());
        verify_all_versions(&share, &content);
        content = commit_candidate(store, &share, content.build_deletion(file_id)).await.unwrap();
        while let Some(&version) = content.listed.keys().choose(&mut random) {
            content.listed.remove(&version).unwrap().verify_retained(&share);
            submit_mutation(store, &share, |guard| guard.expire_retained(version)).await.unwrap();
            sleep(Duration::from_secs(random.random_range(0..3))).await;
        }
    }
    running.checkpoint_all().await;
    assert_eq!(running.store.get_usage().record_bytes, 0, "seed {seed}");
    assert_eq!(measure_record_space(&disk), 0, "seed {seed}");
    assert!(!running.store.collect_leaks().await.unwrap(), "seed {seed}");
    refusal_count
}

#[tokio::test(start_paused = true)]
async fn no_checkpoint_fails_and_all_space_returns_under_random_saves_on_a_full_disk() {
    let mut refusal_count = 0;
    for seed in 0..24 {
        refusal_count += run_random_saves(seed).await;
    }
    assert!(refusal_count > 500, "{refusal_count}");
}
