//! Whatever a store has accepted, its next checkpoint succeeds.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;
use truckee_format::{Change, Hash, NodeId, SEGMENT_LIMIT, SegmentRange, SignedRoot, StagingId};
use truckee_store::{
    MemoryDisk, PowerLoss, Result, Share, ShareGuard, StagingBase, Store, StoreError, StoreOptions,
};

use crate::fixture::*;

pub const HEADROOM_BYTES: u64 = 1 << 20;
const GROUP_COUNT: u64 = 200;
const STAGING_ID: StagingId = StagingId(1);

/// Only a lack of space starts a checkpoint.
fn build_options() -> StoreOptions {
    StoreOptions {
        headroom_bytes: HEADROOM_BYTES,
        log_bytes: 32 << 20,
        overlay_bytes: 1 << 40,
        checkpoint_interval: Duration::from_secs(3600),
        ..StoreOptions::build_small()
    }
}

pub fn open_store(disk: &MemoryDisk) -> RunningStore {
    RunningStore::open(Arc::new(disk.clone()), build_options()).unwrap()
}

fn get_reserve_file_bytes(disk: &MemoryDisk) -> u64 {
    truckee_store::Disk::open_file(disk, "reserve").unwrap().get_allocated_bytes().unwrap()
}

/// Leaves the store only its headroom, five eighths of which are in the reserve file.
pub async fn fill_disk(disk: &MemoryDisk, running: &RunningStore) {
    running.checkpoint_all().await;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(get_reserve_file_bytes(disk), HEADROOM_BYTES / 8 * 5);
    disk.set_capacity(disk.get_allocated_bytes() + HEADROOM_BYTES / 8 * 3);
    assert_eq!(running.store.get_usage().free_bytes, 0);
}

/// Returns a store whose share has [`GROUP_COUNT`] whole groups.
pub async fn start_with_image() -> (MemoryDisk, RunningStore, Arc<Share>, Content) {
    let disk = MemoryDisk::new(1);
    let running = open_store(&disk);
    let share = running.create_share(FILE_ID);
    let mut candidate = Content::default().build_write(0, 16 * GROUP_COUNT);
    stage_candidate(&share, &mut candidate, STAGING_ID).await.unwrap();
    let content = apply_candidate(&share, candidate);
    running.checkpoint_all().await;
    (disk, running, share, content)
}

/// Runs `mutate` as a server does: it waits for the fill, and repeats a delayed mutation.
pub async fn submit_mutation(
    store: &Store,
    share: &Share,
    mutate: impl Fn(&mut ShareGuard) -> Result<()>,
) -> Result<()> {
    for _ in 0..100 {
        store.wait_for_log_space().await.unwrap();
        assert!(store.get_checkpoint_error().is_none(), "{:?}", store.get_checkpoint_error());
        let result = mutate(&mut share.lock());
        if !matches!(result, Err(StoreError::Busy(_))) {
            return result;
        }
        sleep(Duration::from_millis(100)).await;
    }
    panic!("the mutation was delayed for 10 s");
}

async fn accept_candidate(store: &Store, share: &Share, candidate: &Candidate) -> Result<()> {
    let Candidate { proposal, payload, .. } = candidate;
    submit_mutation(store, share, |guard| guard.accept_using_reserve(proposal.clone(), payload))
        .await
}

pub async fn commit_candidate(
    store: &Store,
    share: &Share,
    candidate: Candidate,
) -> Result<Content> {
    accept_candidate(store, share, &candidate).await?;
    share.lock().record_root(candidate.get_root()).unwrap();
    Ok(candidate.content)
}

/// Builds one proposal with a hole in each of `groups`.
pub fn build_trims(
    content: &Content,
    share: &Share,
    groups: impl Iterator<Item = u64>,
) -> Candidate {
    let ranges: Vec<_> = groups.map(|it| SegmentRange::new(16 * it + 5, 16 * it + 6)).collect();
    content.build_edits(share.get_file_id(), &ranges, [], 0)
}

#[tokio::test(start_paused = true)]
async fn trims_on_a_full_disk_wait_for_checkpoints() {
    for batch_length in [1, 25] {
        let (disk, running, share, mut content) = start_with_image().await;
        fill_disk(&disk, &running).await;
        for start in (0..GROUP_COUNT).step_by(batch_length) {
            let trims = build_trims(&content, &share, (start..).take(batch_length));
            content = commit_candidate(&running.store, &share, trims).await.unwrap();
        }
        running.checkpoint_all().await;
        content.verify_version(&share).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn trims_that_no_checkpoint_can_hold_are_refused() {
    let (disk, running, share, content) = start_with_image().await;
    fill_disk(&disk, &running).await;
    let trims = build_trims(&content, &share, 0..GROUP_COUNT);
    let result = accept_candidate(&running.store, &share, &trims).await;
    assert!(matches!(result, Err(StoreError::DiskFull)), "{result:?}");
    let (changes, root) = (&trims.proposal.body.changes, trims.get_root());
    let result = share.lock().install(root, changes, &[]);
    assert!(matches!(result, Err(StoreError::DiskFull)), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn accepted_trims_keep_their_reservation_until_their_root_arrives() {
    let disk = MemoryDisk::new(1);
    let (running, mut files) = (open_store(&disk), Vec::new());
    for file_id in (0..8).map(build_file_id) {
        let (share, range) = (running.create_share(file_id), SegmentRange::new(0, 160));
        let write = Content::default().build_edit(file_id, range, 0..160, 0);
        files.push((build_trims(&apply_candidate(&share, write), &share, 0..10), share));
    }
    fill_disk(&disk, &running).await;
    let accept_trims = |(trims, share): &&(Candidate, Arc<Share>)| {
        share.lock().accept_using_reserve(trims.proposal.clone(), &trims.payload).is_ok()
    };
    let mut accepted = Vec::new();
    for file in &files {
        accepted.extend(Some(file).filter(accept_trims));
        running.checkpoint_all().await;
    }
    assert!(!accepted.is_empty());
    accepted.iter().for_each(|(trims, share)| share.lock().record_root(trims.get_root()).unwrap());
    running.checkpoint_all().await;
}

#[tokio::test(start_paused = true)]
async fn staged_holes_of_a_catch_up_stop_before_the_disk_is_full() {
    let (disk, running, share, _) = start_with_image().await;
    share.lock().create_staging(STAGING_ID, StagingBase::Applied).unwrap();
    fill_disk(&disk, &running).await;
    let mut refusal_count = 0;
    for index in 0..GROUP_COUNT {
        let node = NodeId::from_segment(16 * index + 5);
        let stage_hole = |guard: &mut ShareGuard| guard.stage_hole(STAGING_ID, node);
        while let Err(error) = submit_mutation(&running.store, &share, stage_hole).await {
            assert!(matches!(error, StoreError::DiskFull) && refusal_count < index, "{error}");
            refusal_count += 1;
            share.lock().release_range(SegmentRange::new(0, 16 * index)).unwrap();
            running.checkpoint_all().await;
        }
    }
    running.checkpoint_all().await;
    assert!(refusal_count > 0);
}

#[tokio::test(start_paused = true)]
async fn history_does_not_grow_into_the_headroom() {
    for is_applied in [true, false] {
        let disk = MemoryDisk::new(1);
        let running = open_store(&disk);
        let (share, mut content) = (running.create_share(FILE_ID), Content::default());
        fill_disk(&disk, &running).await;
        for _ in 0..8000 {
            let candidate = content.build_hole(0, 0);
            if is_applied {
                accept_candidate(&running.store, &share, &candidate).await.unwrap();
            }
            let record_root = |guard: &mut ShareGuard| guard.record_root(candidate.get_root());
            submit_mutation(&running.store, &share, record_root).await.unwrap();
            content = candidate.content;
        }
        running.checkpoint_all().await;
        let free_bytes = truckee_store::Disk::get_space(&disk).unwrap().free_bytes;
        let available_bytes = free_bytes + get_reserve_file_bytes(&disk);
        assert!(available_bytes > HEADROOM_BYTES / 2 + HEADROOM_BYTES / 3, "{available_bytes}");
        let recent_version = truckee_format::Version(content.get_version().0 - 64);
        assert!(share.lock().get_historic_root(recent_version).unwrap().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn votes_on_many_shares_of_a_full_disk_wait_for_checkpoints() {
    let disk = MemoryDisk::new(1);
    let running = open_store(&disk);
    let shares: Vec<_> = (0..=255).map(|it| running.create_share(build_file_id(it))).collect();
    for value in [1, 2] {
        for share in &shares {
            let set_control = |guard: &mut ShareGuard| guard.set_control(vec![value; 8000].into());
            submit_mutation(&running.store, share, set_control).await.unwrap();
        }
        if value == 1 {
            fill_disk(&disk, &running).await;
        }
    }
    running.checkpoint_all().await;
}

/// The list of garbage would have 189,000 entries of 48 bytes, and a block holds 8 MiB.
#[tokio::test(start_paused = true)]
async fn holes_over_many_tiles_do_not_overflow_the_checkpoint_block() {
    const REGION_COUNT: u64 = 3000;
    let disk = MemoryDisk::new(1);
    let running = open_store(&disk);
    let share = running.create_share(FILE_ID);
    running.checkpoint_all().await;
    let initial_bytes = running.store.get_usage().used_bytes;
    share.lock().create_staging(STAGING_ID, StagingBase::Empty).unwrap();
    // A group without content gives a tile that needs no record.
    for index in 0..64 * REGION_COUNT {
        let change = Change { node: NodeId { level: 4, index: 64 * index }, hash: Hash([1; 32]) };
        share.lock().stage_damage(STAGING_ID, change).unwrap();
        if index % 8192 == 0 {
            running.checkpoint_all().await;
        }
    }
    running.checkpoint_all().await;
    let full_bytes = running.store.get_usage().used_bytes - initial_bytes;
    for start in (0..REGION_COUNT).map(|index| index << 16) {
        for node in SegmentRange::new(start + 1024, start + (1 << 16)).list_covering_nodes() {
            share.lock().stage_hole(STAGING_ID, node).unwrap();
        }
    }
    // The holes are only in the log, as in a store whose checkpoints have failed.
    running.sync_share(&share).await;
    running.kill_process().await;
    let running = open_store(&disk);
    running.checkpoint_all().await;
    assert!(running.store.get_usage().used_bytes - initial_bytes < full_bytes / 10);
    assert!(!running.store.collect_leaks().await.unwrap());
}

/// Earlier releases accepted such a log on a full disk.
#[tokio::test(start_paused = true)]
async fn start_checkpoints_a_log_that_does_not_fit_in_parts_despite_a_power_loss() {
    let (disk, running, share, mut content) = start_with_image().await;
    let (mut pinned, mut versions) = (Vec::new(), Vec::new());
    for index in 0..GROUP_COUNT {
        content = apply_candidate(&share, build_trims(&content, &share, index..index + 1));
        if index % 40 == 39 {
            // One edit is written in place, and one directly to new extents.
            let start = 16 * (index - 30);
            content = apply_candidate(&share, content.build_write(start + 700, start + 701));
            content = apply_candidate(&share, content.build_write(start, start + 96));
        }
        versions.push(content.clone());
    }
    // The pins follow the cuts of the parts that replace their versions.
    for version in versions.drain(GROUP_COUNT as usize - 12..) {
        let pin_id = version.get_version().0.into();
        share.lock().pin(pin_id, version.get_version(), Duration::from_secs(3600)).unwrap();
        pinned.push(version);
    }
    running.sync_share(&share).await;
    running.kill_process().await;
    let reserve = truckee_store::Disk::open_file(&disk, "reserve").unwrap();
    reserve.resize_allocation(0).unwrap();
    reserve.sync_data().unwrap();
    let (snapshot, capacity_bytes) =
        (disk.take_snapshot(), disk.get_allocated_bytes() + HEADROOM_BYTES);
    disk.set_capacity(capacity_bytes);
    for step in (0..).step_by(23) {
        disk.restore_snapshot(&snapshot);
        disk.halt_after(step);
        let store = Store::open(Arc::new(disk.clone()), build_options());
        let is_complete = !matches!(
            store.and_then(|store| store.flush_blocking()),
            Err(StoreError::Io(_) | StoreError::Failed(_))
        );
        disk.lose_power(PowerLoss::TearUnsynced);
        disk.set_capacity(capacity_bytes);
        let running = open_store(&disk);
        running.checkpoint_all().await;
        pinned.iter().for_each(|content| content.verify_version(&running.get_share()).unwrap());
        assert!(!running.store.collect_leaks().await.unwrap(), "step {step}");
        running.kill_process().await;
        if is_complete {
            break;
        }
    }
}

/// Runs random writes, trims, pins, deletions and restarts on a disk that they soon fill.
async fn run_random_mutations(seed: u64) -> [u64; 2] {
    const FILE_COUNT: usize = 4;
    let (disk, mut random) = (MemoryDisk::new(seed), ChaCha8Rng::seed_from_u64(seed));
    let mut running = open_store(&disk);
    disk.set_capacity(disk.get_allocated_bytes() + random.random_range(2..6) * HEADROOM_BYTES);
    let mut contents: [Content; FILE_COUNT] = Default::default();
    let [mut trim_count, mut refusal_count] = [0; 2];
    (0..FILE_COUNT).for_each(|number| drop(running.create_share(build_file_id(number as u8))));
    for step in 0..400 {
        let number = random.random_range(0..FILE_COUNT);
        let (file_id, content) = (build_file_id(number as u8), &mut contents[number]);
        let (store, start) = (running.store.clone(), random.random_range(0..1200));
        let share = store.get_share(file_id).unwrap().unwrap();
        let build_edit = |length: u64, written_count: u64| {
            let range = SegmentRange::new(start, (start + length).min(SEGMENT_LIMIT));
            content.build_edit(file_id, range, start..start + written_count, step)
        };
        let candidate = match random.random_range(0..100) {
            0..25 => build_edit(300, 300),
            25..40 => build_edit(2, 2),
            40..42 => build_edit(SEGMENT_LIMIT, 0),
            42..85 => {
                trim_count += 1;
                build_trims(content, &share, (start / 16..).take(random.random_range(1..30)))
            }
            85..95 => {
                let (pin_id, ttl) = (random.random_range(0..4), Duration::from_secs(3600));
                share.lock().pin(pin_id, content.get_version(), ttl).unwrap();
                continue;
            }
            95..97 => {
                let mut root = SignedRoot::clone(&build_edit(0, 0).get_root());
                root.content.deleted = true;
                share.lock().record_root(root.into()).unwrap();
                running.checkpoint_all().await;
                store.remove_share(file_id).unwrap();
                running.checkpoint_all().await;
                *content = Content::default();
                if let Err(error) = store.create_share(
                    file_id,
                    share.get_encoding(),
                    SHARE_INDEX,
                    Default::default(),
                ) {
                    assert!(matches!(error, StoreError::DiskFull), "seed {seed}: {error}");
                    return [trim_count, refusal_count];
                }
                continue;
            }
            97..99 => {
                sleep(Duration::from_secs(2)).await;
                continue;
            }
            _ => {
                sleep(Duration::from_secs(2)).await;
                running.kill_process().await;
                running = open_store(&disk);
                continue;
            }
        };
        match commit_candidate(&store, &share, candidate).await {
            Ok(next) => *content = next,
            Err(StoreError::DiskFull) => refusal_count += 1,
            Err(error) => panic!("seed {seed}: {error}"),
        }
    }
    running.checkpoint_all().await;
    for (number, content) in contents.iter().enumerate() {
        let share = running.store.get_share(build_file_id(number as u8)).unwrap().unwrap();
        content.verify_version(&share).unwrap();
    }
    [trim_count, refusal_count]
}

#[tokio::test(start_paused = true)]
async fn no_checkpoint_fails_under_random_pins_trims_and_deletions_on_a_full_disk() {
    let [mut trim_count, mut refusal_count] = [0; 2];
    for seed in 0..24 {
        let counts = run_random_mutations(seed).await;
        (trim_count, refusal_count) = (trim_count + counts[0], refusal_count + counts[1]);
    }
    assert!(trim_count > 2000 && refusal_count > 200, "{trim_count}, {refusal_count}");
}

#[tokio::test(start_paused = true)]
async fn overlay_stays_bounded_while_checkpoints_fail() {
    const OVERLAY_BYTES: u64 = 1 << 20;
    let disk = MemoryDisk::new(1);
    let (overlay_bytes, data_file_bytes) = (OVERLAY_BYTES, 1 << 20);
    let options = StoreOptions { overlay_bytes, data_file_bytes, ..build_options() };
    let running = RunningStore::open(Arc::new(disk.clone()), options).unwrap();
    let (share, mut content) = (running.create_share(FILE_ID), Content::default());
    // No second records file can be created.
    disk.set_file_limit(0);
    for start in (0..4000).step_by(16) {
        let candidate = content.build_write(start, start + 16);
        drop(running.store.wait_for_log_space().await);
        if share.lock().accept(candidate.proposal.clone(), &candidate.payload).is_ok() {
            share.lock().record_root(candidate.get_root()).unwrap();
            content = candidate.content;
        }
        assert!(running.store.get_usage().overlay_bytes < OVERLAY_BYTES * 5 / 4);
    }
    assert!(running.store.get_checkpoint_error().is_some());
    disk.set_file_limit(usize::MAX);
    running.checkpoint_all().await;
    content.verify_version(&share).unwrap();
}
