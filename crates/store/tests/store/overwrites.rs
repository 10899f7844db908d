//! The conditions under which a checkpoint must not overwrite or free a group.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_format::StagingId;
use truckee_store::{MemoryDisk, PowerLoss, Share, StoreError, StoreOptions};

use crate::fixture::*;

const PIN_TTL: Duration = Duration::from_secs(3600);

/// Applies an edit of `segment`, and waits until its checkpoint is cut and waits for the retention.
async fn edit_before_cut(share: &Share, content: &Content, segment: u64) -> Content {
    share.lock().set_control(vec![1].into()).unwrap();
    sleep(StoreOptions::build_small().checkpoint_interval - Duration::from_millis(100)).await;
    let content = apply_candidate(share, content.build_write(segment, segment + 1));
    sleep(Duration::from_millis(500)).await;
    content
}

/// Calls `mutate_share` on a checkpointed share of 72 segments, and cuts the power at each operation of
/// the next checkpoint. Each version that `mutate_share` returns must then be intact or unavailable.
async fn crash_at_each_operation(
    mutate_share: impl AsyncFn(&RunningStore, &Share, Content) -> Vec<Content>,
) {
    for operation_count in 0.. {
        let disk = MemoryDisk::new(1);
        let options = StoreOptions { log_bytes: 64 << 10, ..StoreOptions::build_small() };
        let running = RunningStore::open(Arc::new(disk.clone()), options).unwrap();
        let (share, mut first) =
            (running.create_share(FILE_ID), Content::default().build_write(0, 72));
        stage_candidate(&share, &mut first, StagingId(1)).await.unwrap();
        let first = apply_candidate(&share, first);
        running.checkpoint_all().await;
        let versions = mutate_share(&running, &share, first).await;
        disk.halt_after(operation_count);
        let is_complete = running.store.wait_until_checkpointed().await.is_ok();
        running.kill_process().await;
        disk.lose_power(PowerLoss::KeepUnsynced);
        let share = RunningStore::open_small(&disk).get_share();
        for result in versions.iter().map(|content| content.verify_version(&share)) {
            assert!(
                matches!(result, Ok(()) | Err(StoreError::VersionUnavailable { .. })),
                "{result:?}"
            );
        }
        if is_complete {
            return versions.last().unwrap().verify_version(&share).unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn edits_that_do_not_fit_in_the_log_overwrite_nothing() {
    crash_at_each_operation(async |_, share, first| {
        let mut versions = vec![first];
        for start in (0..72).step_by(2) {
            versions.push(apply_candidate(
                share,
                versions.last().unwrap().build_write(start, start + 2),
            ));
        }
        versions
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn group_that_two_new_versions_build_on_is_not_overwritten() {
    crash_at_each_operation(async |_, share, first| {
        let pinned = apply_candidate(share, first.build_write(1, 2));
        share.lock().pin(1, pinned.get_version(), PIN_TTL).unwrap();
        let latest = apply_candidate(share, pinned.build_write(5, 6));
        vec![first, pinned, latest]
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn edit_after_the_cut_follows_its_group_to_a_new_location() {
    crash_at_each_operation(async |_, share, first| {
        // Filling a hole lengthens the group, so the checkpoint moves it.
        let second = edit_before_cut(share, &first, 72).await;
        let third = apply_candidate(share, second.build_write(70, 71));
        vec![second, third]
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn pinned_version_is_not_overwritten_before_its_unpin_is_durable() {
    crash_at_each_operation(async |running, share, first| {
        let second = edit_before_cut(share, &first, 5).await;
        share.lock().pin(1, first.get_version(), PIN_TTL).unwrap();
        running.sync_share(share).await;
        share.lock().unpin(1);
        vec![first, second]
    })
    .await;
}
