//! When a fence certificate ends an ordinary read's wait for a fast proposal.

use std::sync::Arc;

use truckee_format::{ShareIndex, Stamp, Version};
use truckee_protocol::machine::reader::{
    HeadAnswer, ReadGoal, ReadPlan, Reader, ReaderAction, ReaderEvent,
};
use truckee_protocol::{
    AcceptorReport, Catalog, Epoch, FenceCertificate, FenceReport, FenceVote, PlacementCertificate,
    Snapshot,
};

use crate::fast_proposals::sign_fast_proposal;
use crate::fixtures::{build_default_placement, create_file_key, get_file_id};

/// Returns whether a read ends after `answer_count` answers. Four claim the proposal, and the others report a
/// certificate of `signer_count` members. The reader's catalog lists its snapshot if `is_listed`.
fn is_read_finished(answer_count: u8, signer_count: usize, is_listed: bool) -> bool {
    let (placement, serial) = (build_default_placement(), Stamp(1));
    let vote = FenceVote { file_id: get_file_id(), epoch: Epoch(0), version: Version(1), serial };
    let signature = create_file_key().sign_record(vote).signature;
    let signatures = placement.members[..signer_count].iter().map(|it| (it.server, signature));
    let certificate = Arc::new(FenceCertificate { vote, signatures: signatures.collect() });
    let placement = PlacementCertificate { placement, manager: None };
    let mut reader = Reader::new(ReadPlan {
        placement: Arc::new(create_file_key().sign_record(placement)),
        share_order: (0..10).map(ShareIndex).collect(),
        known_root: None,
        own_proposal: None,
        is_active_writer: false,
        range: None,
        spare_count: 0,
        goal: ReadGoal::Version,
    });
    let mut actions = Vec::new();
    reader.handle_event(ReaderEvent::Start, &mut actions);
    for index in 0..answer_count {
        let report = AcceptorReport {
            accepted: (index < 4).then(|| sign_fast_proposal(1, 1)),
            snapshot_fence: (index >= 4)
                .then(|| Box::new(FenceReport::Certificate(certificate.clone()))),
            ..AcceptorReport::default()
        };
        let answer =
            HeadAnswer { version: Version(0), is_root_durable: true, report, has_data: false };
        reader.handle_event(ReaderEvent::Answer(ShareIndex(index), Box::new(answer)), &mut actions);
    }
    assert_eq!(reader.get_pending_version(), Some(Version(1)));
    let snapshot = Snapshot { serial, name: "cut".into(), unix_ms: 0, period: None };
    let snapshots = is_listed.then_some(snapshot).into_iter().collect();
    let catalog = Catalog { serial: Stamp(2), snapshots, ..Catalog::default() };
    reader.handle_event(ReaderEvent::Catalog(Arc::new(catalog)), &mut actions);
    actions.contains(&ReaderAction::Return(None))
}

#[test]
fn read_uses_only_a_complete_certificate_of_a_listed_snapshot() {
    assert!(is_read_finished(7, 8, true));
    assert!(!is_read_finished(7, 7, true));
    assert!(!is_read_finished(7, 8, false));
}

/// The four silent members may have learnt of the snapshot's deletion, and accepted the proposal since.
#[test]
fn read_quorum_is_too_small_for_a_certificate() {
    assert!(!is_read_finished(6, 8, true));
}
