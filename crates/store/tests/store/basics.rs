//! The rules of proposals, roots, retention, stagings and history.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use truckee_format::{
    Encoding, Hash, NodeId, Payload, RecordRun, SegmentRange, ShareIndex, SignedRoot, StagingId,
    Version, View,
};
use truckee_store::{MemoryDisk, StagingBase, StoreError, StoreOptions};

use crate::fixture::*;

const STAGING_ID: StagingId = StagingId(1);

#[tokio::test(start_paused = true)]
async fn accept_refuses_bad_payloads_and_keeps_the_accepted_proposal() {
    let (_disk, _running, share) = start_store();
    let first = Content::default().build_write(0, 3);
    let second = Content::default().build_write(4, 6);
    let mut guard = share.lock();
    guard.accept(first.proposal.clone(), &first.payload).unwrap();
    let run = second.payload.runs[0].clone();
    let shifted = RecordRun { first_segment: 5, ..run.clone() };
    let extra = RecordRun { first_segment: 9, ..run.clone() };
    for runs in [vec![], vec![shifted.clone()], vec![run.clone(), extra]] {
        let result = guard.accept(second.proposal.clone(), &Payload { staging: None, runs });
        assert!(matches!(result, Err(StoreError::PayloadMismatch { .. })), "{result:?}");
    }
    let partial = RecordRun { first_segment: 4, records: vec![1; 100].into() };
    let outside = RecordRun { first_segment: u64::MAX, ..run.clone() };
    for runs in [vec![partial], vec![outside], vec![run, shifted]] {
        let result = guard.accept(second.proposal.clone(), &Payload { staging: None, runs });
        assert!(matches!(result, Err(StoreError::InvalidArgument(_))), "{result:?}");
    }
    let grandchild = first.content.build_write(0, 1);
    let result = guard.accept(grandchild.proposal, &grandchild.payload);
    assert!(matches!(result, Err(StoreError::VersionMismatch { .. })), "{result:?}");
    assert_eq!(guard.get_accepted(), Some(&first.proposal));
}

#[tokio::test(start_paused = true)]
async fn roots_apply_only_the_matching_proposal() {
    let (_disk, _running, share) = start_store();
    let (winner, loser) =
        (Content::default().build_write(0, 2), Content::default().build_write(1, 2));
    let later = winner.content.build_write(5, 6);
    let mut guard = share.lock();
    guard.record_root(later.get_root()).unwrap();
    let root_position = guard.get_log_position();
    guard.accept(loser.proposal.clone(), &loser.payload).unwrap();
    assert!(guard.get_log_position() > root_position);
    assert_eq!(guard.get_root_log_position(), root_position);

    guard.record_root(winner.get_root()).unwrap();
    assert_eq!((guard.get_accepted(), guard.get_applied_root()), (None, None));
    guard.accept(winner.proposal.clone(), &winner.payload).unwrap();
    guard.record_root(winner.get_root()).unwrap();
    assert_eq!(guard.get_applied_root(), Some(&winner.get_root()));
    assert_eq!(guard.get_latest_root(), Some(&later.get_root()));

    let result = guard.install(later.get_root(), &[], &[]);
    assert!(matches!(result, Err(StoreError::PayloadMismatch { .. })), "{result:?}");
    let nodes = [NodeId::ROOT, NodeId { level: 7, index: 0 }, NodeId::from_segment(1)];
    let hashes = guard.get_node_hashes(View::Version(Version(1)), &nodes).unwrap();
    assert_eq!(hashes, nodes.map(|node| winner.content.compute_hash(node)));
    assert_eq!(guard.get_node_hashes(View::Version(Version(0)), &nodes).unwrap(), [Hash::HOLE; 3]);
}

#[tokio::test(start_paused = true)]
async fn replaced_version_is_retained_and_then_expires() {
    let (_disk, _running, share) = start_store();
    let old = apply_candidate(&share, Content::default().build_write(0, 4));
    sleep(Duration::from_secs(10)).await;
    let new = apply_candidate(&share, old.build_hole(0, 2));
    sleep(Duration::from_millis(1900)).await;
    old.verify_version(&share).unwrap();
    sleep(Duration::from_secs(10)).await;
    assert!(matches!(old.verify_version(&share), Err(StoreError::VersionUnavailable { .. })));
    new.verify_version(&share).unwrap();
}

#[tokio::test(start_paused = true)]
async fn deletion_frees_data_and_leaves_a_tombstone() {
    let (disk, running, share) = start_store();
    let content = apply_candidate(&share, Content::default().build_write(0, 100));
    share.lock().set_control(Bytes::from_static(b"placement")).unwrap();
    running.checkpoint_all().await;
    let next = content.build_write(0, 1);
    let mut root = SignedRoot::clone(&next.content.build_hole(0, 100).get_root());
    root.content.deleted = true;
    let root = Arc::new(root);
    share.lock().record_root(root.clone()).unwrap();
    sleep(Duration::from_secs(4)).await;
    assert_record_space(&disk, 0);

    let running = running.cycle_power(&disk).await;
    let share = running.get_share();
    let mut guard = share.lock();
    assert_eq!((guard.get_applied_root(), guard.get_latest_root()), (Some(&root), Some(&root)));
    assert_eq!(&guard.get_control()[..], b"placement");
    assert!(matches!(guard.accept(next.proposal, &next.payload), Err(StoreError::ShareRemoved)));
}

#[tokio::test(start_paused = true)]
async fn removed_share_can_be_created_with_another_index() {
    let (disk, running, share) = start_store();
    apply_candidate(&share, Content::default().build_write(0, 100));
    running.checkpoint_all().await;
    let create =
        || running.store.create_share(FILE_ID, Encoding::default(), ShareIndex(9), Bytes::new());
    assert!(matches!(create(), Err(StoreError::ShareExists)));
    running.store.remove_share(FILE_ID).unwrap();
    assert!(matches!(share.lock().set_control(Bytes::new()), Err(StoreError::ShareRemoved)));
    create().unwrap();
    running.checkpoint_all().await;
    let running = running.cycle_power(&disk).await;
    assert_eq!(running.get_share().get_share_index(), ShareIndex(9));
    assert_eq!(running.get_share().lock().get_applied_root(), None);
    assert_record_space(&disk, 0);
}

#[tokio::test(start_paused = true)]
async fn listing_pages_through_memory_and_disk_and_idle_shares_are_evicted() {
    let (_disk, running, held) = start_store();
    let first = Arc::downgrade(&running.create_share(build_file_id(10)));
    (11..60).for_each(|number| drop(running.create_share(build_file_id(number))));
    running.checkpoint_all().await;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(first.strong_count(), 0);
    assert!(Arc::ptr_eq(&held, &running.get_share()));
    running.create_share(build_file_id(60));
    running.store.remove_share(build_file_id(10)).unwrap();
    let mut listed = running.store.list_shares(None, 7).unwrap();
    assert_eq!(listed.len(), 7);
    listed.extend(running.store.list_shares(listed.last().copied(), 100).unwrap());
    assert_eq!(listed, [7].into_iter().chain(11..=60).map(build_file_id).collect::<Vec<_>>());
}

#[tokio::test(start_paused = true)]
async fn staging_outlives_a_lost_proposal_and_expires_only_when_unused() {
    let (disk, running, share) = start_store();
    let mut loser = Content::default().build_edit(FILE_ID, SegmentRange::new(10, 300), 10..300, 77);
    stage_candidate(&share, &mut loser, STAGING_ID).await.unwrap();
    share.lock().accept(loser.proposal.clone(), &loser.payload).unwrap();
    sleep(Duration::from_secs(3600)).await;
    let running = running.cycle_power(&disk).await;
    let share = running.get_share();
    let content = apply_candidate(&share, Content::default().build_write(0, 20));
    sleep(Duration::from_secs(60)).await;
    let mut retry = content.build_edit(FILE_ID, SegmentRange::new(10, 300), 10..300, 77);
    retry.payload = loser.payload;
    let content = apply_candidate(&share, retry);
    assert!(!share.lock().has_staging(STAGING_ID));

    let mut abandoned = content.build_write(0, 50);
    stage_candidate(&share, &mut abandoned, STAGING_ID).await.unwrap();
    sleep(Duration::from_secs(610)).await;
    let result = share.lock().accept(abandoned.proposal, &abandoned.payload);
    assert!(matches!(result, Err(StoreError::StagingNotFound)), "{result:?}");
    assert_record_space(&disk, 300);
    content.verify_version(&share).unwrap();
}

#[tokio::test(start_paused = true)]
async fn staging_must_be_sealed_complete_and_current() {
    let (_disk, _running, share) = start_store();
    let candidate = Content::default().build_write(0, 3);
    let payload = Payload { staging: Some(STAGING_ID), runs: Vec::new() };
    share.lock().create_staging(STAGING_ID, StagingBase::Applied).unwrap();
    share.lock().stage_records(STAGING_ID, &candidate.payload.runs[0]).unwrap();
    let result = share.lock().accept(candidate.proposal.clone(), &payload);
    assert!(matches!(result, Err(StoreError::InvalidArgument(_))), "{result:?}");
    share.seal_staging(STAGING_ID).await.unwrap();
    let result = share.lock().accept(candidate.proposal.clone(), &payload);
    assert!(matches!(result, Err(StoreError::PayloadMismatch { .. })), "{result:?}");
    let next_root = apply_candidate(&share, candidate).build_hole(2, 3).get_root();
    let result = share.lock().install_staging(next_root, STAGING_ID);
    assert!(matches!(result, Err(StoreError::VersionMismatch { .. })), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn history_keeps_recent_roots_and_reports_gaps() {
    let disk = MemoryDisk::new(1);
    let options = StoreOptions { history_length: 8, ..StoreOptions::build_small() };
    let running = RunningStore::open(Arc::new(disk), options).unwrap();
    let share = running.create_share(FILE_ID);
    let (mut content, mut roots) = (Content::default(), Vec::new());
    for version in 1..=12 {
        let candidate = content.build_hole(0, 1);
        roots.push(SignedRoot::clone(&candidate.get_root()));
        if ![7, 8, 10].contains(&version) {
            share.lock().install(candidate.get_root(), &[], &[]).unwrap();
        }
        content = candidate.content;
    }
    for _ in 0..2 {
        let get_gap = |before| share.lock().get_history_gap(Version(before)).unwrap();
        assert_eq!(get_gap(12), Some(Version(10)..=Version(10)));
        assert_eq!(get_gap(10), Some(Version(7)..=Version(8)));
        assert_eq!(get_gap(7), None);
        running.checkpoint_all().await;
    }
    share.lock().add_historic_roots(&roots).unwrap();
    running.checkpoint_all().await;
    assert_eq!(share.lock().get_history_gap(Version(12)).unwrap(), None);
    for root in &roots {
        let stored = share.lock().get_historic_root(root.version).unwrap();
        assert_eq!(stored.as_deref(), (root.version > Version(4)).then_some(root));
    }
}
