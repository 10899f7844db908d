//! The takeover rule at k = 3, N = 10, f = 2, W = 7 and R = 6.

use std::ops::Range;
use std::sync::Arc;

use truckee_format::{ProposalBody, ProposalKind, ShareIndex, SignedProposal};
use truckee_protocol::{AcceptorReport, Epoch, FastVotes, Rank, Takeover, TakeoverStep};

use crate::fast_proposals::{sign_confirmation, sign_fast_proposal};
use crate::fixtures::*;

fn start_takeover(live: Range<u8>) -> Takeover {
    Takeover::new(&build_default_placement(), collect_shares(live))
}

fn add_reports(takeover: &mut Takeover, shares: Range<u8>, accepted: Option<&Arc<SignedProposal>>) {
    for index in shares {
        let report = AcceptorReport { accepted: accepted.cloned(), ..Default::default() };
        takeover.add_report(ShareIndex(index), report);
    }
}

fn build_recovery(candidate: &Arc<SignedProposal>, holders: Range<u8>) -> TakeoverStep {
    TakeoverStep::Recover { candidate: candidate.clone(), holders: collect_shares(holders) }
}

#[test]
fn decision_follows_the_counts_of_holders_and_non_holders() {
    let (empty, proposal) = (start_takeover(0..10), sign_proposal(1, build_body(None, 1)));
    for report_count in 0..=10 {
        for holder_count in 0..=report_count {
            let mut takeover = empty.clone();
            add_reports(&mut takeover, 0..holder_count, Some(&proposal));
            add_reports(&mut takeover, holder_count..report_count, None);
            let expected = match (report_count, holder_count) {
                (..7, _) => TakeoverStep::Wait,
                _ if report_count - holder_count >= 5 => TakeoverStep::Proceed,
                _ => build_recovery(&proposal, 0..holder_count),
            };
            assert_eq!(
                takeover.decide_step(),
                expected,
                "{holder_count} of {report_count} hold it"
            );
        }
    }
}

#[test]
fn complete_proposal_survives_any_replies_with_two_liars() {
    check_survival(build_body(None, 1), 6, 7);
}

/// An earlier release has signed its root after seven acceptances.
#[test]
fn complete_legacy_proposal_survives_any_replies_with_two_liars() {
    check_survival(ProposalBody { kind: ProposalKind::Legacy, ..build_body(None, 1) }, 5, 8);
}

fn check_survival(body: ProposalBody, honest_holder_count: u8, sufficient_report_count: usize) {
    let complete = sign_proposal(2, body);
    let older = sign_proposal(1, build_body(None, 2));
    let (empty, mut recovery_count) = (start_takeover(0..10), 0);
    // The two shares after the honest holders accepted `complete` and deny it. The rest never received it.
    for denial in [None, Some(&older)] {
        for reply_mask in 0..1024 {
            let mut takeover = empty.clone();
            for index in (0..10).filter(|index| reply_mask >> index & 1 == 1) {
                let accepted = if index < honest_holder_count { Some(&complete) } else { denial };
                add_reports(&mut takeover, index..index + 1, accepted);
            }
            match takeover.decide_step() {
                TakeoverStep::Wait => {
                    assert!(takeover.get_reporters().count_shares() < sufficient_report_count)
                }
                TakeoverStep::Proceed => panic!("replies {reply_mask:#b} discard the proposal"),
                TakeoverStep::Recover { candidate, .. } => {
                    assert_eq!(candidate, complete);
                    recovery_count += 1;
                }
            }
        }
    }
    assert!(recovery_count > 0);
}

/// An earlier release has signed its root after seven acceptances. Two liars deny it, and three holders are silent.
#[test]
fn legacy_proposal_that_a_write_quorum_has_accepted_is_not_excluded() {
    let body = ProposalBody { kind: ProposalKind::Legacy, ..build_body(None, 1) };
    let (mut takeover, proposal) = (start_takeover(0..10), sign_proposal(1, body));
    add_reports(&mut takeover, 0..2, Some(&proposal));
    add_reports(&mut takeover, 2..7, None);
    assert_eq!(takeover.decide_step(), TakeoverStep::Wait);
    add_reports(&mut takeover, 7..8, Some(&proposal));
    assert!(matches!(takeover.decide_step(), TakeoverStep::Recover { .. }));
}

/// Seven confirm it. Three of them are lost, and two deny it.
#[test]
fn confirmed_proposal_is_not_discarded_beside_lost_and_lying_servers() {
    let (mut takeover, proposal) = (start_takeover(0..7), sign_fast_proposal(1, 1));
    let mut report = AcceptorReport { accepted: Some(proposal.clone()), ..Default::default() };
    report.fast_votes.confirmation = Some(sign_confirmation(&proposal));
    (0..2).for_each(|index| takeover.add_report(ShareIndex(index), report.clone()));
    add_reports(&mut takeover, 2..7, None);
    assert_eq!(takeover.decide_step(), TakeoverStep::Wait);
}

/// Bug 266. Eight accept it, which acknowledges it. Four of them are lost, and two deny it.
#[test]
#[should_panic(expected = "the takeover discards the acknowledged proposal")]
fn acknowledged_proposal_is_not_discarded_beside_four_lost_and_two_lying_servers() {
    let (mut takeover, proposal) = (start_takeover(0..6), sign_fast_proposal(1, 1));
    add_reports(&mut takeover, 0..2, Some(&proposal));
    add_reports(&mut takeover, 2..6, None);
    let step = takeover.decide_step();
    assert_ne!(step, TakeoverStep::Proceed, "the takeover discards the acknowledged proposal");
}

/// Two shares have the blocks, a third that had them is lost, and three full ones have the hashes.
#[test]
fn adopted_hashes_do_not_block_a_takeover_beside_a_lost_holder() {
    let proposal = sign_fast_proposal(1, 1);
    let acceptance = Some((Epoch(0), Rank::from(&proposal.ballot)));
    for (fast_votes, expected) in [
        (FastVotes::default(), TakeoverStep::Proceed),
        (FastVotes { acceptance, ..Default::default() }, TakeoverStep::Wait),
        (
            FastVotes { confirmation: Some(sign_confirmation(&proposal)), ..Default::default() },
            TakeoverStep::Wait,
        ),
    ] {
        let (mut takeover, accepted) = (start_takeover(0..9), Some(proposal.clone()));
        let report =
            AcceptorReport { accepted, lacks_blocks: true, fast_votes, ..Default::default() };
        add_reports(&mut takeover, 0..2, Some(&proposal));
        (2..5).for_each(|index| takeover.add_report(ShareIndex(index), report.clone()));
        add_reports(&mut takeover, 5..8, None);
        assert_eq!(takeover.decide_step(), TakeoverStep::Wait);
        add_reports(&mut takeover, 8..9, None);
        assert_eq!(takeover.decide_step(), expected);
    }
}

#[test]
fn holders_count_under_any_ballot() {
    let [low, high] = [1, 3].map(|counter| sign_proposal(counter, build_body(None, 1)));
    let mut takeover = start_takeover(0..10);
    add_reports(&mut takeover, 0..1, Some(&high));
    add_reports(&mut takeover, 1..3, Some(&low));
    add_reports(&mut takeover, 3..7, Some(&sign_proposal(2, build_body(None, 2))));
    assert_eq!(takeover.decide_step(), build_recovery(&high, 0..3));
}

#[test]
fn rejected_holders_count_as_non_holders() {
    let (mut takeover, proposal) = (start_takeover(0..10), sign_proposal(1, build_body(None, 1)));
    add_reports(&mut takeover, 0..4, Some(&proposal));
    add_reports(&mut takeover, 4..7, None);
    takeover.reject_holders(&proposal, collect_shares([0]));
    assert_eq!(takeover.decide_step(), build_recovery(&proposal, 1..4));
    takeover.reject_holders(&proposal, collect_shares([1]));
    assert_eq!(takeover.decide_step(), TakeoverStep::Proceed);
}

#[test]
fn one_root_settles_its_version() {
    let (mut takeover, proposal) = (start_takeover(0..10), sign_proposal(1, build_body(None, 1)));
    add_reports(&mut takeover, 0..7, Some(&proposal));
    let root = sign_root(&proposal.body);
    let (latest_root, applied_version) = (Some(root.clone()), root.version);
    let report = AcceptorReport { latest_root, applied_version, ..Default::default() };
    takeover.add_report(ShareIndex(0), report);
    assert_eq!(takeover.decide_step(), TakeoverStep::Proceed);
    assert_eq!(takeover.get_head(), Some(&root));
    assert_eq!(takeover.get_current_shares(), collect_shares([0]));
}

#[test]
fn lost_servers_do_not_vote_and_are_not_awaited() {
    let (mut takeover, proposal) = (start_takeover(0..6), sign_proposal(1, build_body(None, 1)));
    add_reports(&mut takeover, 0..2, Some(&proposal));
    add_reports(&mut takeover, 3..10, None);
    assert_eq!(takeover.decide_step(), TakeoverStep::Wait);
    add_reports(&mut takeover, 2..3, None);
    assert_eq!(takeover.decide_step(), TakeoverStep::Proceed);
}

#[test]
fn abstainers_count_toward_the_write_quorum_only() {
    for voter_count in 0..=10 {
        for installer_count in voter_count..=10 {
            let mut takeover = start_takeover(0..10);
            add_reports(&mut takeover, 0..voter_count, None);
            takeover
                .set_abstainers(collect_shares(voter_count..installer_count), collect_shares(0..0));
            let is_decided = takeover.decide_step() == TakeoverStep::Proceed;
            let expected = voter_count >= 6 && installer_count >= 7;
            assert_eq!(is_decided, expected, "{voter_count} of {installer_count} have voted");
        }
    }
}

#[test]
fn intact_non_voters_count_toward_the_read_quorum_beside_over_f_voters() {
    for voter_count in 0..=6 {
        for intact_count in voter_count..=10 {
            let mut takeover = start_takeover(0..10);
            add_reports(&mut takeover, 0..voter_count, None);
            takeover.set_abstainers(
                collect_shares(voter_count..10),
                collect_shares(voter_count..intact_count),
            );
            assert_eq!(
                takeover.decide_step() == TakeoverStep::Proceed,
                voter_count >= 3 && intact_count >= 6,
                "voter_count = {voter_count}, intact_count = {intact_count}"
            );
        }
    }
}

#[test]
fn five_voters_and_three_non_voters_exclude_only_a_proposal_that_over_f_voters_lack() {
    let proposal = sign_proposal(1, build_body(None, 1));
    for holder_count in 1..=5 {
        let mut takeover = start_takeover(0..10);
        add_reports(&mut takeover, 0..holder_count, Some(&proposal));
        add_reports(&mut takeover, holder_count..5, None);
        takeover.set_abstainers(collect_shares(5..8), collect_shares(5..8));
        let expected = match holder_count {
            ..3 => TakeoverStep::Proceed,
            _ => build_recovery(&proposal, 0..holder_count),
        };
        assert_eq!(takeover.decide_step(), expected, "holder_count = {holder_count}");
    }
}

#[test]
fn abstainer_is_a_non_holder_only_if_it_never_voted() {
    let (mut takeover, proposal) = (start_takeover(0..10), sign_proposal(1, build_body(None, 1)));
    add_reports(&mut takeover, 0..2, Some(&proposal));
    add_reports(&mut takeover, 2..6, None);
    takeover.set_abstainers(collect_shares(7..10), collect_shares(0..0));
    assert_eq!(takeover.decide_step(), TakeoverStep::Wait);
    takeover.set_abstainers(collect_shares(7..10), collect_shares(7..8));
    assert_eq!(takeover.decide_step(), TakeoverStep::Proceed);
}

/// The previous epoch may have completed it, which a non-voter cannot know.
#[test]
fn non_voters_and_two_liars_do_not_discard_a_proposal() {
    let (mut takeover, proposal) = (start_takeover(0..10), sign_proposal(1, build_body(None, 1)));
    add_reports(&mut takeover, 0..4, Some(&proposal));
    add_reports(&mut takeover, 4..6, None);
    takeover.set_abstainers(collect_shares(6..10), collect_shares(6..10));
    assert_eq!(takeover.decide_step(), build_recovery(&proposal, 0..4));
}

#[test]
fn late_joiner_needs_only_over_f_voters_of_its_own_epoch() {
    let proposal = sign_proposal(1, build_body(None, 1));
    for (report_count, holder_count, expected) in [
        (2, 0, TakeoverStep::Wait),
        (3, 0, TakeoverStep::Proceed),
        (4, 2, TakeoverStep::Wait),
        (5, 2, TakeoverStep::Proceed),
        (5, 4, build_recovery(&proposal, 0..4)),
    ] {
        let mut takeover = start_takeover(0..10);
        add_reports(&mut takeover, 0..holder_count, Some(&proposal));
        add_reports(&mut takeover, holder_count..report_count, None);
        assert_eq!(takeover.decide_step(), TakeoverStep::Wait);
        takeover.allow_late_join();
        assert_eq!(takeover.decide_step(), expected, "{holder_count} of {report_count} hold it");
    }
}

#[test]
fn hash_holders_prevent_exclusion_only_while_k_members_may_have_the_blocks() {
    let proposal = sign_proposal(1, build_body(None, 1));
    for (supplier_count, report_count, expected) in [
        (3, 10, build_recovery(&proposal, 4..7)),
        (2, 9, TakeoverStep::Wait),
        (2, 10, TakeoverStep::Proceed),
    ] {
        let mut takeover = start_takeover(0..10);
        for index in 0..4 {
            let accepted = Some(proposal.clone());
            let report = AcceptorReport { accepted, lacks_blocks: true, ..Default::default() };
            takeover.add_report(ShareIndex(index), report);
        }
        add_reports(&mut takeover, 4..4 + supplier_count, Some(&proposal));
        add_reports(&mut takeover, 4 + supplier_count..report_count, None);
        assert_eq!(takeover.decide_step(), expected, "{supplier_count} of {report_count}");
    }
}
