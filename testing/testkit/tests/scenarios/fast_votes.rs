//! Each voting rule for fast proposals and recovery ballots, exercised with raw requests.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use truckee_format::{Hash, ShareIndex, Version};
use truckee_protocol::{
    Epoch, Evidence, FileRequest, RecoveryRequest, RecoveryStep, Refusal, Reply, RootCertificate,
    ServerVote, VoteCertificate, VotePhase,
};
use truckee_testkit::run_simulation;

use crate::raw_writer::RawWriter;
use crate::support::drop_requests;

/// Longer than the silence that a recovery vote needs, and shorter than the servers' own timers.
const WRITER_SILENCE: Duration = Duration::from_millis(600);

#[test]
fn confirmation_needs_an_acceptance_under_the_highest_promised_ballot() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let (edit, rival) = (writer.build_edit(1), writer.build_edit(2));
        writer.propose_edit(0..2, &edit, 10).await;
        writer.send_promise(1, 11).await.unwrap();
        assert_eq!(writer.send_confirmation(0, &rival, 10).await, Err(Refusal::Behind));
        assert_eq!(writer.send_confirmation(0, &edit, 11).await, Err(Refusal::Behind));
        assert_eq!(writer.send_confirmation(2, &edit, 10).await, Err(Refusal::Behind));
        assert_eq!(
            writer.send_confirmation(1, &edit, 10).await,
            Err(Refusal::Preempted(writer.sign_ballot(11)))
        );
        assert_eq!(writer.send_confirmation(0, &edit, 10).await, Ok(Reply::Done));

        writer.propose_edit(0..1, &edit, 12).await;
        assert!(writer.read_head(0, None).await.report.fast_votes.confirmation.is_some());
        writer.propose_edit(0..1, &rival, 13).await;
        assert_eq!(writer.read_head(0, None).await.report.fast_votes.confirmation, None);
    });
}

#[test]
fn six_heads_with_one_holder_exclude_a_proposal_until_it_is_confirmed() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let edit = writer.build_edit(1);
        let is_pending = async |indexes| {
            let reports = writer.collect_reports(indexes).await;
            Evidence::new(&writer.placement, &reports, Version(2)).find_pending().is_some()
        };
        writer.propose_edit(0..5, &edit, 10).await;
        assert!(is_pending(3..9).await);
        assert!(!is_pending(4..10).await);
        writer.send_confirmation(4, &edit, 10).await.unwrap();
        assert!(is_pending(4..10).await);
    });
}

#[test]
fn published_root_answers_the_reads_that_wait_for_it() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let edit = writer.build_edit(1);
        let root = writer.sign_root(&edit, &writer.propose_edit(0..8, &edit, 10).await);
        let publish_root = async {
            sleep(Duration::from_millis(200)).await;
            let request = FileRequest::PublishRoot {
                epoch: Epoch(0),
                root: root.clone(),
                siblings: Arc::default(),
            };
            writer.send_request(0, request).await.unwrap();
        };
        let reads =
            async { tokio::join!(biased; writer.read_head(0, Some(Version(2))), publish_root) };
        let (head, ()) = timeout(Duration::from_millis(300), reads).await.unwrap();
        assert_eq!((head.report.latest_root, head.report.accepted), (Some(root), None));
    });
}

#[test]
fn recovery_promise_needs_a_member_a_silent_writer_and_the_highest_origin() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let (edit, rival) = (writer.build_edit(1), writer.build_edit(2));
        writer.propose_edit(1..2, &edit, 11).await;
        writer.send_promise(1, 13).await.unwrap();
        let build_request = |edit, promised, origin| {
            FileRequest::Recover(writer.build_recovery(edit, promised, origin))
        };
        let response = writer.send_as_member(1, build_request(&edit, 13, 11)).await;
        assert!(matches!(response, Err(Refusal::Invalid(_))), "{response:?}");
        sleep(WRITER_SILENCE).await;
        assert_eq!(
            writer.send_request(1, build_request(&edit, 13, 11)).await,
            Err(Refusal::Forbidden)
        );
        for (request, expected) in [
            (build_request(&edit, 12, 11), Refusal::Preempted(writer.sign_ballot(13))),
            (build_request(&edit, 13, 10), Refusal::Recovering),
            (build_request(&rival, 13, 10), Refusal::Recovering),
        ] {
            assert_eq!(writer.send_as_member(1, request).await, Err(expected));
        }
        writer.collect_votes(1..2, &writer.build_recovery(&edit, 13, 11)).await;

        // (13, 11) sorts after ballot 13, before (13, 12), and before ballot 14.
        assert_eq!(writer.send_proposal(1, &rival, 13).await, Err(Refusal::Recovering));
        writer.collect_votes(1..2, &writer.build_recovery(&rival, 13, 12)).await;
        assert_eq!(
            writer.send_as_member(1, build_request(&edit, 13, 11)).await,
            Err(Refusal::Recovering)
        );
        writer.propose_edit(1..2, &rival, 14).await;
    });
}

#[test]
fn recovery_step_needs_seven_distinct_votes_of_the_step_before() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let (edit, rival) = (writer.build_edit(1), writer.build_edit(2));
        // The servers' own recovery would give the edit a root.
        drop_requests(&writer.grid, &writer.holders, |it| matches!(it, FileRequest::Inspect));
        writer.propose_edit(0..5, &edit, 10).await;
        sleep(WRITER_SILENCE).await;
        let request = writer.build_recovery(&edit, 12, 10);
        let with_step = |step| RecoveryRequest { step, ..request.clone() };
        let lower_promises =
            writer.collect_votes(0..7, &writer.build_recovery(&edit, 11, 10)).await;
        for index in 0..7 {
            writer.send_promise(index, 12).await.unwrap();
        }
        sleep(WRITER_SILENCE).await;
        let promises = writer.collect_votes(0..7, &request).await;
        let change_promises = |change: fn(&mut VoteCertificate)| {
            let mut certificate = VoteCertificate::clone(&promises);
            change(&mut certificate);
            RecoveryStep::Accept(Arc::new(certificate))
        };
        for step in [
            change_promises(|votes| votes.signatures.truncate(6)),
            change_promises(|votes| votes.signatures[1] = votes.signatures[0]),
            change_promises(|votes| votes.signatures[6].0 = ShareIndex(9)),
            change_promises(|votes| votes.signatures[6].0 = ShareIndex(200)),
            RecoveryStep::Accept(lower_promises),
            RecoveryStep::Confirm(promises.clone()),
        ] {
            let response = writer.send_as_member(1, FileRequest::Recover(with_step(step))).await;
            assert!(matches!(response, Err(Refusal::Invalid(_))), "{response:?}");
        }
        writer.holders.iter().for_each(|server| writer.grid.set_interceptor(*server, None));
        // Share 9 fetches its blocks, and then holds the body above the rival's ballot.
        writer.collect_votes(9..10, &with_step(RecoveryStep::Accept(promises))).await;
        let rival_request = FileRequest::Recover(writer.build_recovery(&rival, 12, 11));
        assert_eq!(writer.send_as_member(9, rival_request).await, Err(Refusal::Recovering));
        writer.send_promise(9, 13).await.unwrap();
    });
}

#[test]
fn all_servers_together_cannot_certify_data_that_no_writer_signed() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let edit = writer.build_edit(1);
        let tree_proof = writer.propose_edit(0..8, &edit, 10).await;
        let certify_proposal = |request: RecoveryRequest, phase| {
            let subject = request.build_vote().subject;
            let sign_vote = |index: u8| {
                let key = writer.grid.get_server_key(writer.holders[usize::from(index)]);
                (ShareIndex(index), key.sign_record(ServerVote { phase, subject }).signature)
            };
            let (placement, signatures) =
                (writer.placement.clone(), (0..7).map(sign_vote).collect());
            let certificate = RootCertificate {
                proposal: request.ballot.origin.clone(),
                parent: request.parent,
                tree_proof: tree_proof.clone(),
                confirmations: Arc::new(VoteCertificate { subject, placement, signatures }),
            };
            certificate.build_root().unwrap()
        };
        let request = writer.build_recovery(&edit, 10, 10);
        let valid_root = certify_proposal(request.clone(), VotePhase::Confirm);
        let (mut forged_request, mut forged_tree, mut forged_size) =
            (request.clone(), valid_root.clone(), valid_root.clone());
        Arc::make_mut(&mut Arc::make_mut(&mut forged_request.ballot).origin).content.body.changes
            [0]
        .hash = Hash::HOLE;
        forged_tree.content.tree_root = Hash::HOLE;
        forged_size.content.size -= 1;
        let commit_root = |root| {
            writer.send_as_member(1, FileRequest::Commit { epoch: Epoch(0), root: Arc::new(root) })
        };
        for root in [
            certify_proposal(forged_request, VotePhase::Confirm),
            certify_proposal(request, VotePhase::Accept),
            forged_tree,
            forged_size,
        ] {
            let response = commit_root(root).await;
            assert!(matches!(response, Err(Refusal::Invalid(_))), "{response:?}");
        }
        assert_eq!(commit_root(valid_root).await, Ok(Reply::Done));

        // A signed root with other content is refused. One holder of the certified one raises no alarm.
        let rival_root = writer.sign_root(&writer.build_edit(2), &tree_proof);
        let response = commit_root(Arc::unwrap_or_clone(rival_root)).await;
        assert!(matches!(response, Err(Refusal::Invalid(_))), "{response:?}");
    });
}

#[test]
fn liar_that_overtakes_a_proposal_cannot_preempt_its_writer() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let edit = writer.build_edit(1);
        writer.send_promise(1, 10).await.unwrap();
        let request = FileRequest::Recover(writer.build_recovery(&edit, 10, 10));
        assert!(writer.send_as_member(1, request).await.is_err());
        writer.propose_edit(1..2, &edit, 10).await;
        // A later ballot without a proposal does not postpone the recovery.
        writer.send_promise(2, 11).await.unwrap();
        writer.collect_votes(2..3, &writer.build_recovery(&edit, 11, 10)).await;
    });
}
