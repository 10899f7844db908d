//! Certificates of losing proposals, which the keys of former members sign.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use tokio::time::sleep;
use truckee_client::Error;
use truckee_format::{ShareIndex, SignedRoot, SigningKey, Version};
use truckee_protocol::{
    AcceptorReport, Epoch, FileRequest, Fork, HeadRequest, Placement, PlacementCertificate,
    RecoveryRequest, RecoveryStep, Refusal, Reply, Request, Response, Role, RootCertificate,
    ServerId, ServerState, ServerVote, VoteCertificate, VotePhase,
};
use truckee_testkit::run_simulation;
use truckee_transport::{Caller, Handler, Outcome};

use crate::old_disks::{fetch_sync_status, restore_snapshots, start_servers, take_snapshots};
use crate::pending_versions::{block_recoveries, move_shares};
use crate::raw_writer::{FastEdit, RawWriter};
use crate::support::{assert_contents, map_response, reopen_file, wait_until_current};

/// Signs a vote for `edit` under the recovery ballot (`counter`, 10) with the keys of shares 0 to 6.
fn forge_votes(
    writer: &RawWriter,
    edit: &FastEdit,
    counter: u64,
    phase: VotePhase,
) -> Arc<VoteCertificate> {
    let subject = writer.build_recovery(edit, counter, 10).build_vote().subject;
    let sign_vote = |index: u8| {
        let key = writer.grid.get_server_key(writer.holders[usize::from(index)]);
        (ShareIndex(index), key.sign_record(ServerVote { phase, subject }).signature)
    };
    let (placement, signatures) = (writer.placement.clone(), (0..7).map(sign_vote).collect());
    Arc::new(VoteCertificate { subject, placement, signatures })
}

/// Proposes `edit` to the shares in `indexes`, and returns a certified root for it.
async fn forge_root(writer: &RawWriter, indexes: Range<usize>, edit: &FastEdit) -> Arc<SignedRoot> {
    let certificate = RootCertificate {
        proposal: writer.sign_proposal(edit, 10),
        parent: Some(writer.parent.clone()),
        tree_proof: writer.propose_edit(indexes, edit, 10).await,
        confirmations: forge_votes(writer, edit, 10, VotePhase::Confirm),
    };
    Arc::new(certificate.build_root().unwrap())
}

/// Has shares 0 to 6 confirm `edit` in a recovery, blocks further recoveries, and returns the certified root.
async fn certify_root(writer: &RawWriter, edit: &FastEdit) -> Arc<SignedRoot> {
    let root = forge_root(writer, 0..10, edit).await;
    let mut request = writer.build_recovery(edit, 10, 10);
    sleep(Duration::from_millis(600)).await;
    for build_step in [RecoveryStep::Accept, RecoveryStep::Confirm] {
        let step = build_step(writer.collect_votes(0..7, &request).await);
        request = RecoveryRequest { step, ..request };
    }
    writer.collect_votes(0..7, &request).await;
    block_recoveries(writer);
    root
}

async fn commit_root(writer: &RawWriter, index: usize, root: &Arc<SignedRoot>) -> Response {
    let request = FileRequest::Commit { epoch: writer.placement.epoch, root: root.clone() };
    writer.send_as_member(index, request).await
}

/// Makes shares 8 and 9 apply `falsify` to each of their reports.
fn falsify_reports(
    writer: &RawWriter,
    falsify: impl Fn(&mut AcceptorReport) + Clone + Send + Sync + 'static,
) {
    let falsify_response = move |mut response: Response| {
        match &mut response {
            Ok(Reply::Share(report) | Reply::PeerShare { report, .. }) => {
                falsify(&mut report.acceptor)
            }
            Ok(Reply::Promised { report, .. }) => falsify(report),
            Ok(Reply::Head(head)) => {
                falsify(&mut head.report);
                head.version =
                    head.report.latest_root.as_ref().map_or(head.version, |root| root.version);
            }
            _ => {}
        }
        response
    };
    let intercept_request = move |handler: &dyn Handler, caller: &Caller, request: Request| {
        map_response(handler.handle_request(caller, request), falsify_response.clone())
    };
    for server in &writer.holders[8..] {
        writer.grid.set_interceptor(*server, Some(Arc::new(intercept_request.clone())));
    }
}

/// Makes shares 8 and 9 claim `edit` under the recovery ballot (11, 10).
fn claim_recovery_ballot(writer: &RawWriter, edit: &FastEdit, promises: Arc<VoteCertificate>) {
    let ballot = writer.build_recovery(edit, 11, 10).ballot;
    falsify_reports(writer, move |report| {
        report.accepted = Some(ballot.origin.clone());
        report.fast_votes = Default::default();
        report.fast_votes.recovery_promise = Some(ballot.clone());
        report.fast_votes.recovery_proposal = Some(promises.clone());
    });
}

async fn count_alarms(writer: &RawWriter, indexes: Range<usize>) -> usize {
    let mut alarm_count = 0;
    for server in &writer.holders[indexes] {
        alarm_count += fetch_sync_status(&writer.grid, *server, None).await.forks.len();
    }
    alarm_count
}

#[test]
fn former_members_cannot_certify_a_losing_proposal() {
    // The losing proposal's version is open, the latest, or in the history.
    for write_count in [0, 1, 5] {
        run_simulation(async {
            let mut writer = RawWriter::start().await;
            let root = forge_root(&writer, 7..8, &writer.build_edit(1)).await;
            let mut contents = writer.old_contents.clone();
            for _ in 0..write_count {
                contents.fill(2);
                reopen_file(&writer.grid, &writer.file)
                    .await
                    .write(0, contents.clone())
                    .await
                    .unwrap();
            }
            move_shares(&mut writer).await;
            let claimed = root.clone();
            falsify_reports(&writer, move |report| report.latest_root = Some(claimed.clone()));
            for index in 0..8 {
                assert!(commit_root(&writer, index, &root).await.is_err());
            }
            writer.grid.start_server(writer.holders[1]);
            sleep(Duration::from_secs(60)).await;
            assert_eq!(count_alarms(&writer, 0..10).await, 0);
            for _ in 0..10 {
                assert_contents(&reopen_file(&writer.grid, &writer.file).await, &contents).await;
            }
            writer.assert_readable_and_writable(&contents).await;
        });
    }
}

#[test]
fn read_request_plants_no_forged_root() {
    run_simulation(async {
        let mut writer = RawWriter::start().await;
        let root = forge_root(&writer, 7..8, &writer.build_edit(1)).await;
        move_shares(&mut writer).await;
        let (epoch, carried_root) = (writer.placement.epoch, Some((root, Arc::default())));
        let request = HeadRequest { epoch, carried_root, ..HeadRequest::default() };
        let response = writer.send_as_member(7, FileRequest::ReadHead(request)).await;
        assert_eq!(response, Err(Refusal::Syncing));
        assert_eq!(writer.read_head(7, None).await.version, Version(1));
    });
}

#[test]
fn writer_with_an_old_placement_does_not_sign_a_forged_root() {
    run_simulation(async {
        let mut writer = RawWriter::start().await;
        let root = forge_root(&writer, 9..10, &writer.build_edit(1)).await;
        let stale_file = reopen_file(&writer.grid, &writer.file).await;
        let former_holders = writer.holders.clone();
        move_shares(&mut writer).await;
        let refuse = move |_: &dyn Handler, _: &Caller, _: Request| {
            Outcome::Ready(Err(Refusal::Superseded(root.clone())))
        };
        writer.grid.set_interceptor(writer.holders[9], Some(Arc::new(refuse)));
        let set_paused = |is_paused| {
            for server in &former_holders[..9] {
                writer.grid.get_network().set_paused(writer.grid.get_node(*server), is_paused);
            }
        };
        set_paused(true);
        let resume_servers = async {
            sleep(Duration::from_millis(200)).await;
            assert_eq!(stale_file.get_newest_view().unwrap().get_status().version, Version(2));
            set_paused(false);
        };
        tokio::join!(stale_file.write(8192, vec![3; 4096]), resume_servers).0.unwrap();
        assert_contents(&stale_file, &[&writer.old_contents[..8192], &[3; 4096]].concat()).await;
    });
}

#[test]
fn recovery_ballot_of_former_members_does_not_exclude_an_acknowledged_proposal() {
    run_simulation(async {
        let mut writer = RawWriter::start().await;
        let (losing_edit, edit) = (writer.build_edit(1), writer.build_edit(2));
        let promises = forge_votes(&writer, &losing_edit, 11, VotePhase::Promise);
        move_shares(&mut writer).await;
        claim_recovery_ballot(&writer, &losing_edit, promises);
        writer.propose_edit(0..8, &edit, 11).await;
        writer.grid.kill_server(writer.holders[0]);
        writer.assert_readable_and_writable(&edit.contents).await;
    });
}

#[test]
fn recovery_ballot_of_a_revoked_managers_placement_does_not_exclude_an_acknowledged_proposal() {
    for epoch in [Epoch(1), Epoch(2)] {
        run_simulation(async {
            let mut writer = RawWriter::start().await;
            let (losing_edit, edit) = (writer.build_edit(1), writer.build_edit(2));
            move_shares(&mut writer).await;
            let manager = writer.grid.create_client_with_role(Role::Manager);
            writer.grid.update_roster(|it| it.revoked_keys.push(manager.key.get_public_key()));
            // A new client brings the roster to the servers.
            reopen_file(&writer.grid, &writer.file).await.check().await.unwrap();

            let subject = writer.build_recovery(&losing_edit, 11, 10).ballot.build_subject(epoch);
            let mut placement = Placement { epoch, ..writer.placement.placement.clone() };
            let mut signatures = Vec::new();
            for (index, member) in (0..7).zip(&mut placement.members) {
                let key = SigningKey::from_seed([index; 32]);
                member.server = ServerId(key.get_public_key());
                let vote = key.sign_record(ServerVote { phase: VotePhase::Promise, subject });
                signatures.push((ShareIndex(index), vote.signature));
            }
            let placement = Arc::new(manager.key.sign_record(PlacementCertificate {
                placement,
                manager: Some(manager.credential.clone()),
            }));
            let promises = Arc::new(VoteCertificate { subject, placement, signatures });
            claim_recovery_ballot(&writer, &losing_edit, promises);
            writer.propose_edit(0..8, &edit, 11).await;
            writer.grid.kill_server(writer.holders[0]);
            writer.assert_readable_and_writable(&edit.contents).await;
        });
    }
}

#[test]
fn certified_root_that_one_member_keeps_through_a_move_is_committed() {
    run_simulation(async {
        let mut writer = RawWriter::start().await;
        let edit = writer.build_edit(1);
        let root = certify_root(&writer, &edit).await;
        move_shares(&mut writer).await;
        assert_eq!(commit_root(&writer, 9, &root).await, Ok(Reply::Done));
        writer.holders[1..4].iter().for_each(|server| writer.grid.kill_server(*server));
        writer.assert_readable_and_writable(&edit.contents).await;
    });
}

#[test]
fn liars_and_two_stopped_servers_do_not_block_a_certified_root_after_a_move() {
    run_simulation(async {
        let mut writer = RawWriter::start().await;
        let edit = writer.build_edit(1);
        let root = certify_root(&writer, &edit).await;
        move_shares(&mut writer).await;
        for index in 6..8 {
            assert_eq!(commit_root(&writer, index, &root).await, Ok(Reply::Done));
        }
        falsify_reports(&writer, |report| {
            (report.accepted, report.fast_votes) = Default::default();
        });
        writer.holders[..2].iter().for_each(|server| writer.grid.kill_server(*server));
        writer.assert_readable_and_writable(&edit.contents).await;
    });
}

/// Gives the last `holder_count` shares a certified version 2, and the others a writer-signed one while
/// those are down. Returns the fork and the signed version's contents.
async fn create_certified_branch(writer: &RawWriter, holder_count: usize) -> (Fork, Vec<u8>) {
    let first_holder = 10 - holder_count;
    let certified_root = forge_root(writer, first_holder..10, &writer.build_edit(1)).await;
    for index in first_holder..10 {
        commit_root(writer, index, &certified_root).await.unwrap();
        writer.grid.kill_server(writer.holders[index]);
    }
    let edit = writer.build_edit(2);
    let signed_root =
        writer.sign_root(&edit, &writer.propose_edit(0..first_holder, &edit, 11).await);
    for index in 0..first_holder {
        commit_root(writer, index, &signed_root).await.unwrap();
    }
    (Fork::Roots([certified_root, signed_root]), edit.contents)
}

#[test]
fn certified_root_on_over_f_members_raises_an_alarm_until_they_are_removed() {
    for has_successor in [false, true] {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let (grid, (_, contents)) = (&writer.grid, create_certified_branch(&writer, 3).await);
            if has_successor {
                reopen_file(grid, &writer.file).await.write(0, contents.clone()).await.unwrap();
            }
            grid.start_stopped_servers();
            sleep(Duration::from_secs(30)).await;
            assert_eq!(count_alarms(&writer, 0..10).await, 10);
            let file = reopen_file(grid, &writer.file).await;
            let salvage_error = grid.create_client().salvage_file(&writer.capability).await.err();
            for error in [
                salvage_error,
                file.read(0, 1).await.err(),
                file.write(0, vec![1; 4096]).await.err(),
            ] {
                assert!(matches!(error, Some(Error::Forked { version: Version(2) })), "{error:?}");
            }

            let removed = grid.get_server_id(writer.holders[9]);
            grid.kill_server(writer.holders[9]);
            sleep(Duration::from_secs(30)).await;
            assert_eq!(count_alarms(&writer, 0..9).await, 9, "a silent member cleared the alarm");
            grid.update_roster(|roster| {
                let entry = roster.servers.iter_mut().find(|entry| entry.id == removed);
                entry.unwrap().state = ServerState::Lost;
            });
            // A new client brings the roster to the servers.
            drop(reopen_file(grid, &writer.file).await);
            sleep(Duration::from_secs(30)).await;
            assert_eq!(count_alarms(&writer, 0..9).await, 0);
            assert_contents(&file, &contents).await;
            writer.assert_readable_and_writable(&contents).await;
        });
    }
}

#[test]
fn certified_root_on_f_members_raises_no_alarm_and_is_replaced() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let (grid, (fork, contents)) = (&writer.grid, create_certified_branch(&writer, 2).await);
        grid.start_stopped_servers();
        sleep(Duration::from_secs(30)).await;
        for _ in 0..10 {
            assert_contents(&reopen_file(grid, &writer.file).await, &contents).await;
        }
        let salvaged = grid.create_client().salvage_file(&writer.capability).await.unwrap();
        assert!(salvaged.stream_contents().try_next().await.unwrap().unwrap().data == contents);
        writer.assert_readable_and_writable(&contents).await;
        wait_until_current(&writer.file).await;
        assert_eq!(count_alarms(&writer, 0..10).await, 0);

        let refuse = move |_: &dyn Handler, _: &Caller, _: Request| {
            Outcome::Ready(Err(Refusal::Forked(fork.clone())))
        };
        for server in &writer.holders[8..] {
            grid.set_interceptor(*server, Some(Arc::new(refuse.clone())));
        }
        writer.assert_readable_and_writable(&[&contents[..8192], &[0xee; 4096]].concat()).await;
    });
}

#[test]
fn share_without_a_root_of_the_forked_version_raises_the_alarm() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let snapshots = take_snapshots(&writer.grid, &writer.holders[..1]);
        let (grid, (_, contents)) = (&writer.grid, create_certified_branch(&writer, 3).await);
        for _ in 0..3 {
            reopen_file(grid, &writer.file).await.write(0, contents.clone()).await.unwrap();
        }
        sleep(Duration::from_secs(1)).await;
        restore_snapshots(grid, &snapshots);
        start_servers(grid, &writer.holders[7..]);
        sleep(Duration::from_secs(30)).await;
        assert_eq!(count_alarms(&writer, 1..10).await, 9);
        grid.start_stopped_servers();
        sleep(Duration::from_secs(12)).await;
        assert_eq!(count_alarms(&writer, 0..1).await, 1);
    });
}
