//! The calls that release 0.1.0 ran to write `format_1.tar.xz`. Never change them or the archive.

use bytes::Bytes;
use truckee_format::{FileId, NodeId, SegmentRange, SignedRoot, StagingId};
use truckee_store::{Share, StagingBase};

use crate::fixture::*;

/// Spans three regions of 4096 segments, in several layers.
pub const LARGE_FILE_ID: FileId = build_file_id(20);
/// Has 200 segments, and no entry in the log.
pub const IDLE_FILE_ID: FileId = build_file_id(30);

fn build_write(share: &Share, content: &Content, start: u64, end: u64) -> Candidate {
    let (range, tag) = (SegmentRange::new(start, end), content.get_version().0);
    content.build_edit(share.get_file_id(), range, start..end, tag)
}

fn write_inline(share: &Share, content: &Content, start: u64, end: u64) -> Content {
    apply_candidate(share, build_write(share, content, start, end))
}

async fn stage_write(share: &Share, content: &Content, start: u64, end: u64) -> Candidate {
    let mut candidate = build_write(share, content, start, end);
    stage_candidate(share, &mut candidate, StagingId(start.into())).await.unwrap();
    candidate
}

/// Creates shares in every state, numbered from `first_number` on.
async fn create_small_shares(running: &RunningStore, first_number: u8) {
    let mut numbers = first_number..;
    running.create_share(build_file_id(numbers.next().unwrap()));
    let mut create_share = || {
        let share = running.create_share(build_file_id(numbers.next().unwrap()));
        let content = write_inline(&share, &Content::default(), 0, 3);
        (share, content)
    };

    let (share, content) = create_share();
    let candidate = build_write(&share, &content, 2, 5);
    share.lock().set_control(Bytes::from_static(b"promise")).unwrap();
    share.lock().accept(candidate.proposal.clone(), &candidate.payload).unwrap();
    share.lock().accept(candidate.build_with_ballot(7), &candidate.payload).unwrap();

    // The root arrives before its proposal, which stays unapplied.
    let (share, content) = create_share();
    let candidate = stage_write(&share, &content, 0, 70).await;
    share.lock().record_root(candidate.get_root()).unwrap();
    share.lock().accept(candidate.proposal.clone(), &candidate.payload).unwrap();

    // Catch-up skips versions 2 and 3, and the history lacks version 3.
    let (share, content) = create_share();
    let second = build_write(&share, &content, 1, 2).content;
    let third = build_write(&share, &second, 5, 6).content;
    let fourth = build_write(&share, &third, 7, 8);
    let (changes, runs) = fourth.content.build_changes(&[NodeId { level: 3, index: 0 }]);
    share.lock().install(fourth.get_root(), &changes, &runs).unwrap();
    share.lock().add_historic_roots(&[SignedRoot::clone(&second.root.unwrap())]).unwrap();

    let (share, content) = create_share();
    let mut root = SignedRoot::clone(&build_write(&share, &content, 0, 1).get_root());
    root.content.deleted = true;
    share.lock().record_root(root.into()).unwrap();

    running.store.remove_share(create_share().0.get_file_id()).unwrap();
}

/// Ends with all mutations durable, and the later ones only in the log.
pub async fn run_scenario(running: &RunningStore) {
    create_small_shares(running, 1).await;
    for number in [30, 31, 32] {
        write_inline(&running.create_share(build_file_id(number)), &Content::default(), 0, 200);
    }
    let large = running.create_share(LARGE_FILE_ID);
    let mut content = Content::default();
    for start in [0, 3400, 6800] {
        content = apply_candidate(&large, stage_write(&large, &content, start, start + 3400).await);
    }
    content = write_inline(&large, &content, 5_000_000, 5_000_002);
    running.checkpoint_all().await;

    let candidate = build_write(&large, &content, 4090, 4100);
    large.lock().create_staging(StagingId(1), StagingBase::Applied).unwrap();
    for run in &candidate.payload.runs {
        large.lock().stage_records(StagingId(1), run).unwrap();
    }
    large.seal_staging(StagingId(1)).await.unwrap();
    large.lock().install_staging(candidate.get_root(), StagingId(1)).unwrap();
    content = candidate.content;
    for start in [10, 11, 5000, 9000] {
        content = write_inline(&large, &content, start, start + 2);
    }
    content = apply_candidate(&large, stage_write(&large, &content, 1001, 1203).await);
    let hole = content.build_edit(LARGE_FILE_ID, SegmentRange::new(2003, 2300), [], 0);
    content = apply_candidate(&large, hole);
    let candidate = stage_write(&large, &content, 4000, 4201).await;
    large.lock().accept(candidate.proposal.clone(), &candidate.payload).unwrap();
    create_small_shares(running, 101).await;
    for number in [31, 32] {
        running.store.remove_share(build_file_id(number)).unwrap();
    }
    let replacement = running.create_share(build_file_id(32));
    write_inline(&replacement, &Content::default(), 7, 8);
    running.sync_share(&replacement).await;
}
