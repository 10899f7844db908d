//! Old disks lose a promise, so a higher ballot excludes a write that is acknowledged afterwards.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::TryStreamExt;
use tokio::time::sleep;
use truckee_client::Error;
use truckee_format::Version;
use truckee_protocol::{
    CastVote, Epoch, FileRequest, Fork, Rank, Refusal, Reply, Request, VersionVotes, VoteSubject,
};
use truckee_testkit::run_simulation;
use truckee_transport::{Caller, Handler, Outcome};

use crate::old_disks::{
    fetch_sync_status, kill_servers, restore_snapshots, start_servers, take_snapshots, trust_disks,
};
use crate::raw_writer::{FastEdit, RawWriter};
use crate::support::{drop_requests, reopen_file, wait_for_publication};

/// Covers a recovery attempt, an audit and one retry.
const AUDIT_TIME: Duration = Duration::from_secs(10);

/// Shares 4 to 9 accept a rival under ballot 21. Those below `voter_count` lose it, and the others stop.
/// The first `voter_count` shares then decide the returned edit under ballot 13.
async fn decide_below_lost_ballot(writer: &RawWriter, voter_count: usize) -> FastEdit {
    let (grid, old_disks) = (&writer.grid, &writer.holders[3..voter_count]);
    let snapshots = take_snapshots(grid, old_disks);
    writer.send_promise(3, 21).await.unwrap();
    writer.propose_edit(4..10, &writer.build_edit(1), 21).await;
    kill_servers(grid, &writer.holders[voter_count..]);
    restore_snapshots(grid, &snapshots);
    start_servers(grid, old_disks);
    sleep(Duration::from_secs(3)).await;
    trust_disks(grid, old_disks).await;
    sleep(Duration::from_secs(3)).await;
    // A recovery that precedes the return of the rival's holders would give the edit a root.
    drop_requests(grid, &writer.holders, |request| matches!(request, FileRequest::Recover(_)));
    let edit = writer.build_edit(2);
    writer.propose_edit(0..voter_count, &edit, 13).await;
    for index in (0..voter_count).filter(|_| voter_count < 8) {
        writer.send_confirmation(index, &edit, 13).await.unwrap();
    }
    edit
}

async fn assert_alarms(writer: &RawWriter, indexes: Range<usize>) {
    for (index, server) in writer.holders.iter().enumerate() {
        let alarm_count = fetch_sync_status(&writer.grid, *server, None).await.forks.len();
        assert_eq!(alarm_count, usize::from(indexes.contains(&index)), "share {index}");
    }
    let file = reopen_file(&writer.grid, &writer.file).await;
    for error in [file.read(0, 1).await.err(), file.write(0, vec![1; 4096]).await.err()] {
        assert!(matches!(error, Some(Error::Forked { version: Version(2) })), "{error:?}");
    }
}

async fn fetch_votes(writer: &RawWriter, index: usize) -> Vec<CastVote> {
    match writer.send_request(index, FileRequest::GetVotes(Version(2))).await {
        Ok(Reply::VersionVotes(answer)) => answer.votes,
        other => panic!("expected votes from share {index}, got {other:?}"),
    }
}

#[test]
fn excluded_decision_raises_a_durable_alarm_and_can_be_salvaged() {
    for voter_count in [7, 8] {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let (grid, edit) = (&writer.grid, decide_below_lost_ballot(&writer, voter_count).await);
            grid.start_stopped_servers();
            sleep(AUDIT_TIME).await;
            assert_alarms(&writer, 0..voter_count).await;

            drop_requests(grid, &writer.holders, |it| matches!(it, FileRequest::GetVotes(_)));
            start_servers(grid, &writer.holders);
            sleep(AUDIT_TIME).await;
            assert_alarms(&writer, 0..voter_count).await;
            let server = grid.get_server_id(writer.holders[0]);
            let salvaged = grid.create_client().salvage_branch(&writer.capability, server).await;
            let chunk = salvaged.unwrap().stream_contents().try_next().await.unwrap().unwrap();
            assert!(chunk.data == edit.contents);
        });
    }
}

#[test]
fn decision_that_a_write_overrides_raises_the_alarm_when_its_last_voters_return() {
    for (voter_count, write_count) in [(7, 1), (7, 5), (8, 1), (8, 5)] {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let (grid, _) = (&writer.grid, decide_below_lost_ballot(&writer, voter_count).await);
            grid.start_stopped_servers();
            kill_servers(grid, &writer.holders[..3]);
            let file = reopen_file(grid, &writer.file).await;
            for _ in 0..write_count {
                file.fence_writes().await.unwrap();
            }
            wait_for_publication().await;
            start_servers(grid, &writer.holders[3..]);
            sleep(6 * AUDIT_TIME).await;
            assert_ne!(file.read(0, 4096).await.unwrap().data, vec![2; 4096]);

            grid.start_stopped_servers();
            sleep(AUDIT_TIME).await;
            assert_alarms(&writer, 0..voter_count).await;
        });
    }
}

/// Five honest shares accept the proposal and three confirm it, which a takeover can still exclude.
#[test]
fn liars_cannot_raise_the_alarm_for_a_proposal_that_has_lost() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let (losing_edit, edit) = (writer.build_edit(1), writer.build_edit(2));
        let rank = Rank::from(&writer.sign_ballot(10));
        let subject = VoteSubject::new(Epoch(0), rank, &losing_edit.body);
        let placement = writer.placement.clone();
        let lie = move |_: &dyn Handler, _: &Caller, request: Request| {
            let (placement, version) = (placement.clone(), Version(2));
            let votes = vec![CastVote { subject, is_confirmed: true }];
            Outcome::Ready(match request {
                Request::File(_, FileRequest::GetVotes(_)) => {
                    Ok(Reply::VersionVotes(Box::new(VersionVotes { votes, ..Default::default() })))
                }
                _ => Err(Refusal::Forked(Fork::OverriddenDecision { placement, version })),
            })
        };
        for server in &writer.holders[8..] {
            writer.grid.set_interceptor(*server, Some(Arc::new(lie.clone())));
        }
        writer.propose_edit(0..5, &losing_edit, 10).await;
        for index in 0..3 {
            writer.send_confirmation(index, &losing_edit, 10).await.unwrap();
        }
        writer.propose_edit(0..8, &edit, 11).await;
        assert!(fetch_votes(&writer, 0).await.contains(&CastVote { subject, is_confirmed: true }));
        sleep(AUDIT_TIME).await;
        for index in 0..8 {
            assert_eq!(fetch_votes(&writer, index).await, [], "share {index}");
        }
        writer.assert_readable_and_writable(&edit.contents).await;
    });
}

#[test]
fn writers_that_do_not_race_cause_no_audit() {
    run_simulation(async {
        let (writer, request_count) = (RawWriter::start().await, Arc::new(AtomicUsize::new(0)));
        let counter = request_count.clone();
        let count_request = move |handler: &dyn Handler, caller: &Caller, request: Request| {
            let is_audit = matches!(request, Request::File(_, FileRequest::GetVotes(_)));
            counter.fetch_add(is_audit.into(), Ordering::Relaxed);
            handler.handle_request(caller, request)
        };
        for server in &writer.holders {
            writer.grid.set_interceptor(*server, Some(Arc::new(count_request.clone())));
        }
        for write_count in 1..10 {
            let file = reopen_file(&writer.grid, &writer.file).await;
            for _ in 0..write_count {
                file.write(0, vec![write_count; 4096]).await.unwrap();
            }
        }
        sleep(AUDIT_TIME).await;
        assert_eq!(request_count.load(Ordering::Relaxed), 0);
        assert_eq!(fetch_votes(&writer, 0).await, []);
        assert_eq!(request_count.load(Ordering::Relaxed), 1);
    });
}
