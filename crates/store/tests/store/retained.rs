//! Retained versions: what creates and frees them, and the space that they share.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_format::{NodeId, SEGMENT_LIMIT, StagingId, Version, View};
use truckee_store::{MemoryDisk, RetainedState, Share, StagingBase, StoreError};

use crate::fixture::*;

pub const SEGMENT_COUNT: u64 = 2400;
const GROUP_BYTES: u64 = 16 * SLOT_BYTES;
const FILE_BYTES: u64 = SEGMENT_COUNT * SLOT_BYTES;

/// Returns a store whose share has [`SEGMENT_COUNT`] checkpointed records in version 1.
pub async fn start_with_file() -> (MemoryDisk, RunningStore, Arc<Share>, Content) {
    let (disk, running, share) = start_store();
    let content = apply_candidate(&share, Content::default().build_write(0, SEGMENT_COUNT));
    running.checkpoint_all().await;
    (disk, running, share, content)
}

/// Builds an edit of `segment` that retains `parent`.
pub fn build_save(parent: &Content, segment: u64) -> Candidate {
    parent.build_write(segment, segment + 1).retain_parent(parent)
}

pub fn verify_all_versions(share: &Share, content: &Content) {
    content.verify_version(share).unwrap();
    assert_eq!(*share.lock().get_retained_list(), content.build_retained_list());
    content.listed.values().for_each(|listed| listed.verify_retained(share));
}

/// Waits for the space measurement, and asserts the bytes of the applied and the retained records.
async fn assert_space(running: &RunningStore, applied_bytes: u64, retained_bytes: u64) {
    sleep(Duration::from_secs(10)).await;
    running.checkpoint_all().await;
    assert_eq!(running.store.get_usage().record_bytes, applied_bytes + retained_bytes);
    assert_eq!(running.get_share().lock().get_retained_bytes(), retained_bytes);
    assert_eq!(running.get_share().lock().measure_stored_bytes(), applied_bytes + retained_bytes);
}

#[tokio::test(start_paused = true)]
async fn edit_truncation_and_deletion_retain_their_parents_across_power_losses() {
    for is_checkpointed in [false, true] {
        let (disk, mut running, _, mut content) = start_with_file().await;
        for step in 0..3 {
            let candidate = match step {
                0 => content.build_write(5, 6),
                1 => content.build_hole(100, SEGMENT_LIMIT),
                _ => content.build_deletion(FILE_ID),
            };
            content = apply_candidate(&running.get_share(), candidate.retain_parent(&content));
            running.sync_share(&running.get_share()).await;
            if is_checkpointed {
                running.checkpoint_all().await;
            }
            running = running.cycle_power(&disk).await;
            verify_all_versions(&running.get_share(), &content);
        }
        running.store.report_space_shortage();
        sleep(Duration::from_secs(30 * 24 * 3600)).await;
        verify_all_versions(&running.get_share(), &content);
        assert_space(&running, 0, FILE_BYTES + GROUP_BYTES + 4 * SLOT_BYTES).await;
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_retained_view_resolves_a_retained_version() {
    let (_, running, share, content) = start_with_file().await;
    apply_candidate(&share, build_save(&content, 5));
    running.checkpoint_all().await;
    assert!(matches!(content.verify_version(&share), Err(StoreError::VersionUnavailable { .. })));
    let result = share.lock().pin(1, Version(1), Duration::from_secs(1));
    assert!(matches!(result, Err(StoreError::VersionUnavailable { .. })));
}

#[tokio::test(start_paused = true)]
async fn deletion_with_an_unknown_list_frees_nothing() {
    let (disk, running, share, first) = start_with_file().await;
    let second = build_save(&first, 5).content;
    let deletion = second.build_deletion(FILE_ID).retain_parent(&second);
    share.lock().record_root(deletion.get_root()).unwrap();
    assert_eq!(share.lock().get_latest_root(), Some(&deletion.get_root()));
    share.lock().offer_retained_list(deletion.content.build_retained_list()).unwrap();
    running.checkpoint_all().await;
    let running = running.cycle_power(&disk).await;
    let share = running.get_share();
    first.verify_version(&share).unwrap();
    share.lock().record_root(deletion.get_root()).unwrap();
    assert_eq!(share.lock().list_retained_versions(RetainedState::Missing), [Version(2)]);
    install_difference(&share, &second, &first).unwrap();
    verify_all_versions(&share, &deletion.content);
    assert_space(&running, 0, FILE_BYTES + GROUP_BYTES).await;
}

#[tokio::test(start_paused = true)]
async fn catch_up_retains_the_applied_tree_and_installs_skipped_versions_as_differences() {
    let (disk, running, share, first) = start_with_file().await;
    let second = build_save(&first, 5).content;
    let third = build_save(&second, 1500).content;
    let (changes, runs) = third.build_changes(&third.list_differences(&first, 0));
    let install_third = || share.lock().install(third.root.clone().unwrap(), &changes, &runs);
    assert!(matches!(install_third(), Err(StoreError::InvalidArgument(_))));
    share.lock().offer_retained_list(third.build_retained_list()).unwrap();
    install_third().unwrap();
    assert_eq!(share.lock().get_retained_state(Version(1)), Some(RetainedState::Stored));
    assert_eq!(share.lock().get_retained_state(Version(2)), Some(RetainedState::Missing));
    let result = second.verify_view(&share.lock(), View::Retained(Version(2)));
    assert!(matches!(result, Err(StoreError::VersionUnavailable { .. })));

    let result = install_difference(&share, &build_save(&first, 6).content, &first);
    assert!(matches!(result, Err(StoreError::VersionUnavailable { .. })), "an unlisted root");
    let result =
        install_difference(&share, &Content { root: second.root.clone(), ..third.clone() }, &first);
    assert!(matches!(result, Err(StoreError::PayloadMismatch { .. })), "another version's tree");

    // Each group of version 2 is in one of its neighbours.
    let staging_id = StagingId(8);
    share.lock().create_staging(staging_id, StagingBase::Retained(Version(1))).unwrap();
    share.lock().stage_subtrees(staging_id, Version(3), &[NodeId { level: 4, index: 0 }]).unwrap();
    share.lock().close_staging(staging_id).unwrap();
    share.lock().install_retained(second.root.clone().unwrap(), staging_id).unwrap();
    running.sync_share(&share).await;
    let running = running.cycle_power(&disk).await;
    verify_all_versions(&running.get_share(), &third);
    assert_space(&running, FILE_BYTES, 2 * GROUP_BYTES).await;
}

#[tokio::test(start_paused = true)]
async fn restore_writes_no_records() {
    let (_, running, share, first) = start_with_file().await;
    let emptied = apply_candidate(&share, first.build_hole(0, SEGMENT_LIMIT).retain_parent(&first));
    running.checkpoint_all().await;
    let get_written_bytes = || {
        let usage = running.store.get_usage();
        usage.data_written_bytes + usage.log_written_bytes
    };
    let initial_bytes = get_written_bytes();
    let restored = apply_candidate(&share, stage_restore(&share, &emptied, &first).unwrap());
    assert_space(&running, FILE_BYTES, 0).await;
    assert!(get_written_bytes() - initial_bytes < GROUP_BYTES);
    let edited = apply_candidate(&share, restored.build_write(5, 6));
    assert_space(&running, FILE_BYTES, GROUP_BYTES).await;
    verify_all_versions(&share, &edited);
}

#[tokio::test(start_paused = true)]
async fn repeated_edits_of_one_segment_keep_one_group() {
    let (_, running, share, first) = start_with_file().await;
    let mut content = apply_candidate(&share, build_save(&first, 5));
    assert_eq!(share.lock().get_retained_bytes(), GROUP_BYTES);
    for _ in 0..20 {
        content = apply_candidate(&share, content.build_write(5, 6));
    }
    assert_space(&running, FILE_BYTES, GROUP_BYTES).await;
}

#[tokio::test(start_paused = true)]
async fn space_returns_after_each_removal_in_every_order() {
    for order_index in 0..24 {
        let (_, running, share, mut content) = start_with_file().await;
        // Every version has its own copy of group 0, and two share each copy of group 70.
        for segments in [&[0][..], &[1, 1120], &[2], &[3, 1121]] {
            let ranges: Vec<_> =
                segments.iter().map(|it| NodeId::from_segment(*it).get_segments()).collect();
            let edit = content.build_edits(FILE_ID, &ranges, segments.iter().copied(), 9);
            content = apply_candidate(&share, edit.retain_parent(&content));
        }
        let (mut stored, mut remainder) = (content.listed.clone(), order_index);
        while !stored.is_empty() {
            let version = *stored.keys().nth(remainder % stored.len()).unwrap();
            remainder /= stored.len();
            stored.remove(&version);
            if version.0.is_multiple_of(2) {
                content = apply_candidate(&share, content.build_hole(0, 0).drop_version(version));
            } else {
                share.lock().expire_retained(version).unwrap();
            }
            let has_pair = |pair: &u64| stored.keys().any(|it| it.0.div_ceil(2) == *pair);
            let group_count = stored.len() + [1, 2].into_iter().filter(has_pair).count();
            assert_space(&running, FILE_BYTES, group_count as u64 * GROUP_BYTES).await;
            stored.values().for_each(|listed| listed.verify_retained(&share));
        }
        let expired_versions = share.lock().list_retained_versions(RetainedState::Expired);
        assert_eq!(expired_versions, [Version(1), Version(3)]);
        content.verify_version(&share).unwrap();
        assert!(!running.store.collect_leaks().await.unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn share_with_128_versions_restarts_and_its_removal_frees_all() {
    let (disk, running, share, mut content) = start_with_file().await;
    for index in 0..128 {
        running.store.wait_for_log_space().await.unwrap();
        content = apply_candidate(&share, build_save(&content, 16 * index));
    }
    assert_space(&running, FILE_BYTES, 128 * GROUP_BYTES).await;
    let running = running.cycle_power(&disk).await;
    verify_all_versions(&running.get_share(), &content);
    running.store.remove_share(FILE_ID).unwrap();
    running.checkpoint_all().await;
    assert_eq!(running.store.get_usage().record_bytes, 0);
}
