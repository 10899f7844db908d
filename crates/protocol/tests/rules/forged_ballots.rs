//! Two liars show an earlier epoch's recovery ballot for a proposal that has lost to a decided one.

use std::sync::Arc;

use truckee_format::{Encoding, ShareIndex};
use truckee_protocol::{
    AcceptorReport, Corroboration, Epoch, Placement, PlacementCertificate, RecoveryBallot,
    SyncRound, SyncState, SyncStep, Takeover, TakeoverStep, VoteCertificate,
};

use crate::fast_proposals::{sign_confirmation, sign_fast_proposal};
use crate::fixtures::{
    build_default_placement, collect_shares, create_file_key, sign_ballot, sign_root,
};

/// Returns the reports of a holder of the decided proposal, a holder of the losing one, and a liar.
fn build_reports() -> [AcceptorReport; 3] {
    let [decided, losing] = [2, 1].map(|counter| AcceptorReport {
        accepted: Some(sign_fast_proposal(counter, counter.into())),
        ..AcceptorReport::default()
    });
    let ballot = RecoveryBallot { promised: sign_ballot(2), origin: sign_fast_proposal(1, 1) };
    let placement = PlacementCertificate { placement: build_default_placement(), manager: None };
    let mut forged = losing.clone();
    forged.fast_votes.recovery_proposal = Some(Arc::new(VoteCertificate {
        subject: ballot.build_subject(Epoch(0)),
        placement: Arc::new(create_file_key().sign_record(placement)),
        signatures: Vec::new(),
    }));
    forged.fast_votes.recovery_promise = Some(Arc::new(ballot));
    [decided, losing, forged]
}

#[test]
fn late_joiner_waits_until_over_f_members_hold_or_lack_the_body() {
    let encoding = Encoding::new(2, 10, 2, 4096).unwrap();
    let placement = Placement { epoch: Epoch(1), encoding, ..build_default_placement() };
    let [decided, _, forged] = build_reports();
    let mut takeover = Takeover::new(&placement, placement.get_all_shares());
    takeover.allow_late_join();
    for (index, report) in (0..).zip([&forged, &forged, &decided, &decided, &decided]) {
        assert_eq!(takeover.decide_step(), TakeoverStep::Wait, "after {index} reports");
        takeover.add_report(ShareIndex(index), report.clone());
    }
    let (candidate, holders) = (decided.accepted.unwrap(), collect_shares(2..5));
    assert_eq!(takeover.decide_step(), TakeoverStep::Recover { candidate, holders });
}

#[test]
fn restarted_share_keeps_the_decided_proposal() {
    let placement = Placement { epoch: Epoch(1), ..build_default_placement() };
    let [decided, losing, forged] = build_reports();
    let mut round = SyncRound::new(&placement, placement.get_all_shares(), SyncState::Restarted);
    round.add_own_share(ShareIndex(0));
    let reports = [&forged, &forged, &losing].into_iter().chain([&decided; 6]);
    for (index, report) in (1..).map(ShareIndex).zip(reports) {
        round.add_report(index, SyncState::Restarted, report.accepted.clone());
        round.add_fast_votes(index, report.fast_votes.clone());
    }
    assert_eq!(round.decide_step(&decided), SyncStep::Vote);
}

/// Two liars and the three other members can still exclude a body that seven members claim.
#[test]
fn write_quorum_of_holders_corroborates_a_root_only_with_confirmations() {
    let (placement, proposal) = (build_default_placement(), sign_fast_proposal(1, 1));
    let root = sign_root(&proposal.body);
    for confirmer_count in [0, 2, 6, 7] {
        let mut corroboration = Corroboration::default();
        for index in 0..7 {
            let mut report =
                AcceptorReport { accepted: Some(proposal.clone()), ..Default::default() };
            report.fast_votes.confirmation =
                (index < confirmer_count).then(|| sign_confirmation(&proposal));
            corroboration.add_report(&root, ShareIndex(index), &report);
        }
        let is_sufficient = corroboration.is_sufficient(&placement, placement.get_all_shares());
        assert_eq!(is_sufficient, confirmer_count == 7, "confirmer_count = {confirmer_count}");
    }
}
