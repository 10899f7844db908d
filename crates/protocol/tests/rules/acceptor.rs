//! The rules by which one share promises and accepts.

use truckee_format::{Ballot, Hash, ProposalBody};
use truckee_protocol::{Acceptor, Refusal};

use crate::fixtures::*;

const EMPTY: Acceptor =
    Acceptor { promised: None, accepted: None, latest_root: None, applied_root: None };

#[test]
fn promise_orders_by_counter_then_writer_id() {
    let promised = sign_ballot(5);
    let acceptor = Acceptor { promised: Some(&promised), ..EMPTY };
    let check_promise = |counter, writer_id| acceptor.check_promise(&Ballot { counter, writer_id });
    assert_eq!(EMPTY.check_promise(&promised), Ok(true));
    assert_eq!(check_promise(5, 1), Ok(false));
    for (counter, writer_id) in [(5, 2), (6, 0)] {
        assert_eq!(check_promise(counter, writer_id), Ok(true));
    }
    for (counter, writer_id) in [(5, 0), (4, u128::MAX)] {
        assert_eq!(check_promise(counter, writer_id), Err(Refusal::Preempted(promised.clone())));
    }
}

#[test]
fn proposal_respects_and_raises_the_promise() {
    let promised = sign_ballot(5);
    let acceptor = Acceptor { promised: Some(&promised), ..EMPTY };
    let check_counter =
        |counter| acceptor.check_proposal(&sign_proposal(counter, build_body(None, 1)));
    assert_eq!(check_counter(4), Err(Refusal::Preempted(promised.clone())));
    assert_eq!(check_counter(5), Ok(false));
    assert_eq!(check_counter(6), Ok(true));
}

#[test]
fn one_ballot_proposes_one_body_per_version() {
    let held = sign_proposal(5, build_body(None, 1));
    let acceptor = Acceptor { promised: Some(&held.ballot), accepted: Some(&held), ..EMPTY };
    assert_eq!(acceptor.check_proposal(&held), Ok(false));
    let result = acceptor.check_proposal(&sign_proposal(5, build_body(None, 2)));
    assert!(matches!(result, Err(Refusal::Invalid(_))), "{result:?}");
    assert_eq!(acceptor.check_proposal(&sign_proposal(6, build_body(None, 2))), Ok(true));
}

#[test]
fn proposal_must_extend_the_applied_root() {
    let root = sign_root(&build_body(None, 1));
    let body = build_body(Some(&root), 2);
    let behind = Acceptor { latest_root: Some(&root), ..EMPTY };
    let current = Acceptor { applied_root: Some(&root), ..behind };
    assert_eq!(behind.check_proposal(&sign_proposal(1, body.clone())), Err(Refusal::Behind));
    assert_eq!(current.check_proposal(&sign_proposal(1, body.clone())), Ok(true));
    let result =
        current.check_proposal(&sign_proposal(1, ProposalBody { parent: Hash::HOLE, ..body }));
    assert!(matches!(result, Err(Refusal::Invalid(_))), "{result:?}");
}

#[test]
fn decided_versions_and_deleted_files_accept_nothing() {
    let root = sign_root(&build_body(None, 1));
    let acceptor = Acceptor { latest_root: Some(&root), ..EMPTY };
    let result = acceptor.check_proposal(&sign_proposal(9, build_body(None, 2)));
    assert_eq!(result, Err(Refusal::Superseded(root.clone())));

    let root = sign_root(&ProposalBody { deleted: true, ..build_body(None, 1) });
    let acceptor = Acceptor { latest_root: Some(&root), applied_root: Some(&root), ..EMPTY };
    let result = acceptor.check_proposal(&sign_proposal(9, build_body(Some(&root), 2)));
    assert_eq!(result, Err(Refusal::Superseded(root.clone())));
}
