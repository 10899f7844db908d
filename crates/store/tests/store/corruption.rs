//! Rot in layers, headers and the log, and failed syncs.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use truckee_format::{FileId, NodeId, SegmentRange, StagingId, View};
use truckee_store::{
    BlockKind, Disk, MemoryDisk, PowerLoss, StagingBase, Store, StoreError, StoreOptions,
};

use crate::fixture::*;

const OTHER_FILE_ID: FileId = build_file_id(8);
/// The file offset of the first batch.
const RING_OFFSET: u64 = 8192;

fn is_lost(running: &RunningStore, file_id: FileId) -> bool {
    matches!(running.store.get_share(file_id), Err(StoreError::StateLost { .. }))
}

#[tokio::test(start_paused = true)]
async fn scrubbing_finds_rot_and_installing_heals_it() {
    let mut damaged_levels = std::collections::BTreeSet::new();
    for seed in 0..200 {
        let disk = MemoryDisk::new(seed);
        let running = RunningStore::open_small(&disk);
        let share = running.create_share(FILE_ID);
        let mut content = Content::default();
        for start in [60, 4090, 1 << 20, 1 << 25, 1 << 29] {
            content = apply_candidate(&share, content.build_write(start, start + 8));
        }
        running.checkpoint_all().await;
        // This edit stays in the overlay, above tiles that may rot.
        if seed < 120 {
            content = apply_candidate(&share, content.build_write(61, 62));
        }
        let [lower, upper] =
            [BlockKind::Tile, BlockKind::UpperTile].map(|kind| list_blocks(&disk, kind));
        let tiles: Vec<_> = lower.chunks(1).chain(upper.chunks(2)).collect();
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..3 {
            match tiles.get(random.random_range(0..2 * tiles.len())) {
                Some(copies) => copies.iter().for_each(|copy| corrupt_block(&disk, copy)),
                None => drop(disk.corrupt_random_byte(|path| path == RECORDS_PATH).unwrap()),
            }
        }
        let everything = NodeId::ROOT.get_segments();
        let mut damaged = share.lock().find_damage(everything).unwrap();
        if seed % 3 == 0 {
            running.checkpoint_all().await;
            damaged = share.lock().find_damage(everything).unwrap();
        }
        damaged_levels.extend(damaged.iter().map(|node| node.level));
        let view = View::Version(content.get_version());
        let (changes, runs) = content.build_changes(&damaged);
        let hashes = share.lock().get_node_hashes(view, &damaged).unwrap();
        assert!(hashes.iter().eq(changes.iter().map(|change| &change.hash)));

        let (root, staging_id) = (content.root.clone().unwrap(), StagingId(1));
        if seed % 2 == 0 {
            share.lock().install(root, &changes, &runs).unwrap();
        } else {
            share.lock().create_staging(staging_id, StagingBase::Applied).unwrap();
            damaged.iter().for_each(|node| share.lock().stage_hole(staging_id, *node).unwrap());
            runs.iter().for_each(|run| share.lock().stage_records(staging_id, run).unwrap());
            share.seal_staging(staging_id).await.unwrap();
            share.lock().install_staging(root, staging_id).unwrap();
        }
        content.verify_version(&share).unwrap();
        running.checkpoint_all().await;
        let running = running.cycle_power(&disk).await;
        assert_eq!(running.get_share().lock().find_damage(everything).unwrap(), []);
        content.verify_version(&running.get_share()).unwrap();
    }
    assert!(damaged_levels.into_iter().eq([0, 4, 10, 16, 22, 28, 30]));
}

#[tokio::test(start_paused = true)]
async fn failed_checksum_of_every_structure_is_counted() {
    let corruptions: [fn(&MemoryDisk); 5] = [
        |_| {},
        |disk| corrupt_block(disk, &list_blocks(disk, BlockKind::Header)[0]),
        |disk| corrupt_block(disk, &list_blocks(disk, BlockKind::Checkpoint)[0]),
        |disk| {
            list_blocks(disk, BlockKind::IndexPage)
                .iter()
                .step_by(2)
                .for_each(|it| corrupt_block(disk, it))
        },
        |disk| disk.open_file("log").unwrap().write_at(0, &[0xff; 512]).unwrap(),
    ];
    for (index, corrupt_disk) in corruptions.into_iter().enumerate() {
        let (disk, running, share) = start_store();
        apply_candidate(&share, Content::default().build_write(0, 2));
        running.checkpoint_all().await;
        corrupt_disk(&disk);
        disk.open_file("log").unwrap().sync_data().unwrap();
        let running = running.cycle_power(&disk).await;
        drop(running.store.get_share(FILE_ID));
        assert_eq!(running.store.get_usage().failed_checksum_count > 0, index > 0, "index={index}");
    }
}

#[tokio::test(start_paused = true)]
async fn read_reports_a_rotten_tile() {
    let (disk, running, share) = start_store();
    let content = apply_candidate(&share, Content::default().build_write(0, 20));
    running.checkpoint_all().await;
    corrupt_block(&disk, &list_blocks(&disk, BlockKind::Tile)[0]);
    let running = running.cycle_power(&disk).await;
    let view = View::Version(content.get_version());
    let result = running.get_share().lock().read_range(view, SegmentRange::new(0, 1), true);
    assert!(
        matches!(result, Err(StoreError::Damaged { node: NodeId { level: 10, index: 0 } })),
        "{result:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn tiles_of_every_tier_are_traced_to_their_file() {
    let (disk, running, _share) = start_store();
    let file_ids = [1, 2].map(build_file_id);
    for (tag, file_id) in (1..).zip(file_ids) {
        let range = SegmentRange::new(0, 1 << 20);
        let edit = Content::default().build_edit(file_id, range, [0, range.end - 1], tag);
        apply_candidate(&running.create_share(file_id), edit);
    }
    running.checkpoint_all().await;
    let file = disk.open_file(METADATA_PATH).unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    for (kind, tile_count) in [(BlockKind::Tile, 4), (BlockKind::UpperTile, 2)] {
        let tiles = list_blocks(&disk, kind).into_iter();
        let mut owners: Vec<_> =
            tiles.map(|tile| truckee_store::find_block_owner(&bytes, tile)).collect();
        owners.sort();
        assert_eq!(owners, file_ids.map(|file_id| vec![Some(file_id); tile_count]).concat());
    }
}

#[tokio::test(start_paused = true)]
async fn corrupt_header_is_lost_state_until_removal() {
    let (disk, mut running, share) = start_store();
    apply_candidate(&share, Content::default().build_write(0, 2));
    running.checkpoint_all().await;
    corrupt_block(&disk, &list_blocks(&disk, BlockKind::Header)[0]);
    for _ in 0..2 {
        running = running.cycle_power(&disk).await;
        assert!(is_lost(&running, FILE_ID));
        assert_eq!(running.store.list_shares(None, 9).unwrap(), [FILE_ID]);
        running.checkpoint_all().await;
    }
    running.store.remove_share(FILE_ID).unwrap();
    running.checkpoint_all().await;
    assert_record_space(&disk, 0);
}

#[tokio::test(start_paused = true)]
async fn committed_data_survives_an_unreadable_header() {
    let (disk, running, share) = start_store();
    let content = apply_candidate(&share, Content::default().build_write(0, 2));
    running.checkpoint_all().await;
    running.kill_process().await;
    let header = list_blocks(&disk, BlockKind::Header)[0];
    corrupt_block(&disk, &header);
    let running = RunningStore::open_small(&disk);
    assert!(is_lost(&running, FILE_ID));
    let other = Content::default().build_edit(OTHER_FILE_ID, SegmentRange::new(0, 2), 0..2, 5);
    apply_candidate(&running.create_share(OTHER_FILE_ID), other);
    running.checkpoint_all().await;
    running.kill_process().await;
    corrupt_block(&disk, &header);
    content.verify_version(&RunningStore::open_small(&disk).get_share()).unwrap();
}

#[tokio::test(start_paused = true)]
async fn one_rotten_copy_of_any_index_page_loses_nothing() {
    let disk = MemoryDisk::new(1);
    let running = RunningStore::open_small(&disk);
    let file_ids: Vec<_> = (0..200).map(build_file_id).collect();
    file_ids.iter().for_each(|file_id| drop(running.create_share(*file_id)));
    let content = apply_candidate(
        &running.get_share(),
        Content::default().build_write(1 << 20, 1 + (1 << 20)),
    );
    running.checkpoint_all().await;
    running.kill_process().await;
    let kinds = [BlockKind::Checkpoint, BlockKind::IndexPage, BlockKind::UpperTile];
    let copies = kinds.map(|kind| list_blocks(&disk, kind)).concat();
    assert!(copies.len() >= 12, "the index has a single page");
    let snapshot = disk.take_snapshot();
    for copy in &copies {
        corrupt_block(&disk, copy);
        let running = RunningStore::open_small(&disk);
        assert_eq!(running.store.list_shares(None, 1000).unwrap(), file_ids);
        content.verify_version(&running.get_share()).unwrap();
        running.kill_process().await;
        disk.restore_snapshot(&snapshot);
    }
    list_blocks(&disk, BlockKind::IndexPage)[..2]
        .iter()
        .for_each(|copy| corrupt_block(&disk, copy));
    let running = RunningStore::open_small(&disk);
    assert!(matches!(running.store.list_shares(None, 1000), Err(StoreError::Corrupt(_))));
    assert!(matches!(running.task.await.unwrap(), StoreError::Corrupt(_)));
}

#[tokio::test(start_paused = true)]
async fn root_is_recorded_when_damage_keeps_its_proposal_from_being_applied() {
    let (disk, running, share) = start_store();
    let content = apply_candidate(&share, Content::default().build_write(0, 16));
    running.checkpoint_all().await;
    assert!(disk.corrupt_byte(RECORDS_PATH, 4096));
    let running = running.cycle_power(&disk).await;
    let (share, next) = (running.get_share(), content.build_write(5, 6));
    let group = NodeId { level: 4, index: 0 };
    share.lock().accept(next.proposal.clone(), &next.payload).unwrap();
    let result = share.lock().record_root(next.get_root());
    assert!(matches!(result, Err(StoreError::Damaged { node }) if node == group), "{result:?}");
    running.sync_share(&share).await;
    let share = running.cycle_power(&disk).await.get_share();
    assert_eq!(share.lock().get_latest_root(), Some(&next.get_root()));
    let (changes, runs) = next.content.build_changes(&[group]);
    share.lock().install(next.get_root(), &changes, &runs).unwrap();
    next.content.verify_version(&share).unwrap();
}

/// Flips a bit at many offsets of a log whose batches are all acknowledged.
#[tokio::test(start_paused = true)]
async fn log_corruption_never_rolls_a_share_back_silently() {
    let (disk, running, share) = start_store();
    running.create_share(OTHER_FILE_ID);
    running.checkpoint_all().await;
    let mut content = Content::default();
    for segment in 0..3 {
        content = apply_candidate(&share, content.build_write(segment, segment + 1));
        running.sync_share(&share).await;
    }
    // The idle store syncs its end mark, which vouches for the last batch.
    tokio::time::sleep(Duration::from_millis(1500)).await;
    let log_end = RING_OFFSET + running.store.get_usage().log_written_bytes;
    running.kill_process().await;
    disk.lose_power(PowerLoss::DropUnsynced);
    let snapshot = disk.take_snapshot();
    let mut outcome_counts = [0; 3];
    for offset in (0..64).chain(4096..4160).step_by(5).chain((RING_OFFSET..log_end).step_by(23)) {
        disk.restore_snapshot(&snapshot);
        assert!(disk.corrupt_byte("log", offset));
        let running = RunningStore::open_small(&disk);
        let outcome = [FILE_ID, OTHER_FILE_ID].map(|file_id| is_lost(&running, file_id));
        outcome_counts[usize::from(outcome[0]) + usize::from(outcome[1])] += 1;
        assert!(running.store.get_usage().failed_checksum_count > 0 || outcome == [false; 2]);
        if !outcome[0] {
            content.verify_version(&running.get_share()).unwrap();
        }
        let new_file_id = running.create_share(build_file_id(9)).get_file_id();
        running.checkpoint_all().await;
        let running = running.cycle_power(&disk).await;
        assert_eq!([FILE_ID, OTHER_FILE_ID].map(|file_id| is_lost(&running, file_id)), outcome);
        assert!(running.store.get_share(new_file_id).unwrap().is_some());
        running.kill_process().await;
    }
    let [harmless_count, one_share_count, all_shares_count] = outcome_counts;
    assert!(harmless_count > 0 && one_share_count > 0 && all_shares_count == 0);
}

#[tokio::test(start_paused = true)]
async fn store_without_a_valid_log_does_not_open() {
    let (disk, running, _share) = start_store();
    running.checkpoint_all().await;
    running.kill_process().await;
    let open = || Store::open(Arc::new(disk.clone()), StoreOptions::build_small());
    assert!(disk.corrupt_byte("log", 20) && disk.corrupt_byte("log", 4096 + 20));
    assert!(matches!(open(), Err(StoreError::Corrupt(_))));
    disk.remove_file("log").unwrap();
    assert!(matches!(open(), Err(StoreError::Corrupt(_))));
}

#[tokio::test(start_paused = true)]
async fn failed_sync_stops_the_store() {
    let (disk, running, share) = start_store();
    running.sync_share(&share).await;
    disk.fail_sync_after(0);
    // The batch spans several pages, so writing the next end mark does not dirty all of it again.
    let content = apply_candidate(&share, Content::default().build_write(0, 20));
    let position = share.lock().get_log_position();
    assert!(matches!(running.store.wait_until_durable(position).await, Err(StoreError::Failed(_))));
    assert!(matches!(running.task.await.unwrap(), StoreError::Failed(_)));
    assert!(!running.store.is_durable(position));
    assert!(matches!(share.lock().set_control(Default::default()), Err(StoreError::Failed(_))));

    // The page cache still shows the batch, so a new process must make it durable.
    let running = RunningStore::open_small(&disk);
    content.verify_version(&running.get_share()).unwrap();
    content.verify_version(&running.cycle_power(&disk).await.get_share()).unwrap();
}

/// A burst overfills the log, so checkpoints run while later mutations are not yet durable.
#[tokio::test(start_paused = true)]
async fn crash_at_every_operation_keeps_a_prefix_of_the_log() {
    const MUTATION_COUNT: u8 = 40;
    let options = StoreOptions { log_bytes: 64 << 10, ..StoreOptions::build_small() };
    for operation_count in 0.. {
        let disk = MemoryDisk::new(operation_count);
        let open = || RunningStore::open(Arc::new(disk.clone()), options.clone()).unwrap();
        let running = open();
        let shares = [FILE_ID, OTHER_FILE_ID].map(|file_id| running.create_share(file_id));
        running.sync_share(&shares[1]).await;
        disk.halt_after(operation_count);
        for number in 1..=MUTATION_COUNT {
            let control = vec![number; 5000].into();
            shares[usize::from(number % 2)].lock().set_control(control).unwrap();
        }
        let is_complete = running.store.wait_until_checkpointed().await.is_ok();
        running.kill_process().await;
        disk.lose_power(PowerLoss::TearUnsynced);
        let running = open();
        let [even, odd] = [FILE_ID, OTHER_FILE_ID].map(|file_id| {
            let share = running.store.get_share(file_id).unwrap().unwrap();
            share.lock().get_control().first().copied().unwrap_or(0)
        });
        assert!(even.abs_diff(odd) <= 1, "mutations {even} and {odd} are not a prefix");
        if is_complete {
            assert_eq!(even, MUTATION_COUNT);
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn scrubbing_evicts_a_corrupt_cached_copy_of_an_intact_group() {
    /// A byte of the first record, after the volume's unused page and the segment hash.
    const RECORD_OFFSET: u64 = 4096 + 32;
    let (disk, running, share) = start_store();
    let content = apply_candidate(&share, Content::default().build_write(0, 1));
    running.checkpoint_all().await;
    let running = running.cycle_power(&disk).await;
    let (share, range) = (running.get_share(), SegmentRange::new(0, 1));
    let view = View::Version(content.get_version());
    let read_records = || share.lock().read_range(view, range, true).unwrap().records;
    disk.corrupt_byte(RECORDS_PATH, RECORD_OFFSET);
    let corrupt_records = read_records();
    disk.corrupt_byte(RECORDS_PATH, RECORD_OFFSET);
    assert_eq!(read_records(), corrupt_records);
    assert_eq!(share.lock().find_damage(range).unwrap(), []);
    assert_ne!(read_records(), corrupt_records);
    content.verify_version(&share).unwrap();
}
