//! Scrubbing, healing and leak collection of nodes that several versions share.

use std::sync::Arc;

use truckee_format::{NodeId, SegmentRange, Version, View};
use truckee_store::{BlockKind, IoPriority, MemoryDisk, Share, StoreError, StoreOptions};

use crate::fixture::*;
use crate::retained::*;

/// Returns the sorted damage of all versions, and the number of records that were read.
async fn scrub_share(share: &Share) -> (Vec<(Version, NodeId)>, u64) {
    let (mut damage, mut record_count, mut next_segment) = (Vec::new(), 0, Some(0));
    while let Some(start_segment) = next_segment {
        let view = share.lock().get_version_set_view(IoPriority::Background).unwrap();
        let step = view.scrub_from(start_segment, 100).await.unwrap();
        damage.extend(step.damage);
        (record_count, next_segment) = (record_count + step.record_count, step.next_segment);
    }
    damage.sort();
    damage.dedup();
    (damage, record_count)
}

/// Flips a bit of the record that `content` has in `segment`.
fn corrupt_record(disk: &MemoryDisk, content: &Content, segment: u64) {
    let (bytes, (_, leaf)) = (read_file(disk, RECORDS_PATH), content.segments[&segment]);
    let sector_index = bytes.chunks(512).position(|sector| sector.starts_with(&leaf.0)).unwrap();
    assert!(disk.corrupt_byte(RECORDS_PATH, sector_index as u64 * 512 + 100));
}

fn heal_applied_node(share: &Share, content: &Content, node: NodeId) {
    let (changes, runs) = content.build_changes(&[node]);
    share.lock().install(content.root.clone().unwrap(), &changes, &runs).unwrap();
}

#[tokio::test(start_paused = true)]
async fn scrub_reads_a_shared_group_once_and_one_healed_copy_serves_every_version() {
    let (disk, running, share, first) = start_with_file().await;
    let second = apply_candidate(&share, build_save(&first, 5));
    let third = apply_candidate(&share, build_save(&second, 1500));
    running.checkpoint_all().await;
    assert_eq!(scrub_share(&share).await, (Vec::new(), SEGMENT_COUNT + 2 * 16));

    corrupt_record(&disk, &first, 5);
    corrupt_record(&disk, &first, 160);
    let [own_leaf, shared_leaf] = [5, 160].map(NodeId::from_segment);
    let expected = [(1, own_leaf), (1, shared_leaf), (2, shared_leaf), (3, shared_leaf)];
    assert_eq!(scrub_share(&share).await.0, expected.map(|(it, node)| (Version(it), node)));

    heal_applied_node(&share, &third, shared_leaf);
    for target in [Version(1), Version(2)] {
        share.lock().heal_subtrees(target, Version(3), &[NodeId { level: 4, index: 10 }]).unwrap();
    }
    let result =
        share.lock().heal_subtrees(Version(1), Version(3), &[NodeId { level: 4, index: 0 }]);
    assert!(matches!(result, Err(StoreError::PayloadMismatch { .. })));
    running.sync_share(&share).await;
    let running = running.cycle_power(&disk).await;
    running.checkpoint_all().await;
    let expected = (vec![(Version(1), own_leaf)], SEGMENT_COUNT + 2 * 16);
    assert_eq!(scrub_share(&running.get_share()).await, expected);
    assert_eq!(running.store.get_usage().record_bytes, expected.1 * SLOT_BYTES);
}

#[tokio::test(start_paused = true)]
async fn leaks_under_a_damaged_tile_are_freed_with_any_number_of_shared_groups() {
    let (disk, running, share, first) = start_with_file().await;
    let ranges = [5, 1500, 2300].map(|segment| SegmentRange::new(segment, segment + 1));
    let save = first.build_edits(FILE_ID, &ranges, ranges.map(|range| range.start), 1);
    let second = apply_candidate(&share, save.retain_parent(&first));
    running.checkpoint_all().await;
    running.kill_process().await;
    let (snapshot, mut damaged_count) = (disk.take_snapshot(), 0);
    for tile in list_blocks(&disk, BlockKind::Tile) {
        for leak_search_group_count in [1, 10, 1000] {
            disk.restore_snapshot(&snapshot);
            corrupt_block(&disk, &tile);
            let options = StoreOptions { leak_search_group_count, ..StoreOptions::build_small() };
            let running = RunningStore::open(Arc::new(disk.clone()), options).unwrap();
            let share = running.get_share();
            if let [(Version(1), _)] = scrub_share(&share).await.0[..] {
                damaged_count += 1;
                let result = first.verify_view(&share.lock(), View::Retained(Version(1)));
                assert!(matches!(result, Err(StoreError::Damaged { .. })));
                let third =
                    apply_candidate(&share, second.build_hole(0, 0).drop_version(Version(1)));
                tokio::time::sleep(std::time::Duration::from_secs(60)).await;
                assert_eq!(running.store.get_usage().record_bytes, SEGMENT_COUNT * SLOT_BYTES);
                third.verify_version(&share).unwrap();
                assert!(!running.store.collect_leaks().await.unwrap());
                running.store.remove_share(FILE_ID).unwrap();
                running.checkpoint_all().await;
                assert_eq!(running.store.get_usage().record_bytes, 0);
            }
            running.kill_process().await;
        }
    }
    assert_eq!(damaged_count, 3 * 4, "version 1 has four tiles");
}
