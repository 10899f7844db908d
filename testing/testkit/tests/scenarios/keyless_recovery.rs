//! Servers give a dead writer's fast proposal a root.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::sleep;
use truckee_client::Error;
use truckee_format::{SignedProposal, SignedRoot, Version};
use truckee_protocol::{
    Evidence, FileRequest, RecoveryRequest, RecoveryStep, Reply, Request, Response, Role,
};
use truckee_testkit::{PowerLoss, run_simulation};
use truckee_transport::{Caller, Handler, Outcome};

use crate::raw_writer::RawWriter;
use crate::support::{
    assert_contents, assert_shares_sound, drop_request, drop_requests, reopen_file,
};

/// Kills the servers of shares 0 and 1, and makes that of share 2 silent.
fn fail_two_racks_and_one_server(writer: &RawWriter) {
    writer.holders[..2].iter().for_each(|server| writer.grid.kill_server(*server));
    writer.grid.get_network().set_paused(writer.grid.get_node(writer.holders[2]), true);
}

/// Makes the share `index` report `claimed` to other servers as its proposal, and cast no recovery vote.
fn lie_to_servers(writer: &RawWriter, index: usize, claimed: Option<Arc<SignedProposal>>) {
    let intercept_request = move |handler: &dyn Handler, caller: &Caller, request: Request| {
        let claimed = claimed.clone();
        let falsify_response = move |mut response: Response| {
            if let Ok(Reply::PeerShare { report, .. }) = &mut response {
                (report.acceptor.accepted, report.acceptor.fast_votes) =
                    (claimed, Default::default());
            }
            response
        };
        if caller.role == Role::Server && !matches!(request, Request::File(_, FileRequest::Inspect))
        {
            return drop_request();
        }
        match handler.handle_request(caller, request) {
            Outcome::Ready(response) => Outcome::Ready(falsify_response(response)),
            Outcome::Pending(response) => Outcome::Pending(response.map(falsify_response).boxed()),
        }
    };
    writer.grid.set_interceptor(writer.holders[index], Some(Arc::new(intercept_request)));
}

/// Asks the share `index` to recover version 2, as a reader does, for up to five seconds.
async fn request_root(writer: &RawWriter, index: usize) -> Option<Arc<SignedRoot>> {
    for _ in 0..10 {
        let head = writer.read_head(index, Some(Version(2))).await;
        if head.version == Version(2) {
            return head.report.latest_root;
        }
    }
    None
}

#[test]
fn timer_certifies_an_acknowledged_version_with_the_writers_content() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let edit = writer.build_edit(1);
        let signed_root = writer.sign_root(&edit, &writer.propose_edit(2..10, &edit, 10).await);
        sleep(Duration::from_millis(900)).await;
        assert_eq!(writer.read_head(2, None).await.report.fast_votes.recovery_promise, None);
        sleep(Duration::from_secs(2)).await;
        for report in writer.collect_reports(0..10).await.into_values() {
            let root = report.latest_root.unwrap();
            assert!(root.is_certified() && report.fast_votes.is_empty());
            assert_eq!((&root.content, report.applied_version), (&signed_root.content, Version(2)));
        }
        // The certified head survives a checkpoint and a restart.
        sleep(Duration::from_secs(30)).await;
        writer
            .holders
            .iter()
            .for_each(|server| writer.grid.cut_power(*server, PowerLoss::DropUnsynced));
        writer.grid.start_stopped_servers();
        writer.assert_readable_and_writable(&edit.contents).await;
        assert_shares_sound(&reopen_file(&writer.grid, &writer.file).await).await;
        let history =
            writer.send_as_member(1, FileRequest::GetRoots { newest: Version(2), count: 2 }).await;
        assert_eq!(history, Ok(Reply::Roots(vec![signed_root, writer.parent.clone()])));
    });
}

#[test]
fn acknowledged_version_survives_power_loss_of_all_servers_before_its_root() {
    for (is_confirmed, mode) in [
        (false, PowerLoss::DropUnsynced),
        (true, PowerLoss::DropUnsynced),
        (false, PowerLoss::TearUnsynced),
    ] {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let edit = writer.build_edit(1);
            writer.propose_edit(0..if is_confirmed { 7 } else { 8 }, &edit, 10).await;
            for index in (0..7).filter(|_| is_confirmed) {
                writer.send_confirmation(index, &edit, 10).await.unwrap();
            }
            writer.holders.iter().for_each(|server| writer.grid.cut_power(*server, mode));
            // Two racks that hold the proposal stay down.
            writer.holders[2..].iter().for_each(|server| writer.grid.start_server(*server));
            writer.assert_readable_and_writable(&edit.contents).await;
        });
    }
}

#[test]
fn dead_writer_blocks_nothing_with_two_racks_down_and_one_silent_server() {
    // Each range of acceptors leaves another number of holders among the seven reachable shares.
    for acceptors in [0..3, 0..4, 0..5, 0..6, 0..7, 0..8, 3..8, 3..9, 0..10] {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let edit = writer.build_edit(1);
            writer.propose_edit(acceptors.clone(), &edit, 10).await;
            // A second writer dies after its promises.
            for index in 7..10 {
                writer.send_promise(index, 11).await.unwrap();
            }
            fail_two_racks_and_one_server(&writer);
            let expected = if acceptors.end <= 5 { &writer.old_contents } else { &edit.contents };
            writer.assert_readable_and_writable(expected).await;
        });
    }
}

#[test]
fn liars_that_deny_an_acknowledged_proposal_cannot_prevent_its_root() {
    for is_confirmed in [false, true] {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let edit = writer.build_edit(1);
            writer.propose_edit(0..if is_confirmed { 7 } else { 8 }, &edit, 10).await;
            for index in (0..7).filter(|_| is_confirmed) {
                writer.send_confirmation(index, &edit, 10).await.unwrap();
            }
            (0..2).for_each(|index| lie_to_servers(&writer, index, None));
            sleep(Duration::from_secs(5)).await;
            assert_eq!(writer.read_head(9, None).await.version, Version(2));
            writer.assert_readable_and_writable(&edit.contents).await;
        });
    }
}

#[test]
fn reader_gets_a_proposal_recovered_that_liars_deny_only_to_servers() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let edit = writer.build_edit(1);
        writer.propose_edit(0..6, &edit, 10).await;
        (0..2).for_each(|index| lie_to_servers(&writer, index, None));
        // The servers' own attempts fail until they leave the proposal excluded.
        let honest_servers = &writer.holders[2..];
        drop_requests(&writer.grid, honest_servers, |it| matches!(it, FileRequest::Recover(_)));
        sleep(Duration::from_secs(600)).await;
        honest_servers.iter().for_each(|server| writer.grid.set_interceptor(*server, None));
        sleep(Duration::from_secs(60)).await;
        let reports = writer.collect_reports(0..10).await;
        assert!(Evidence::new(&writer.placement, &reports, Version(2)).find_pending().is_some());
        // Share 9 coordinates although it does not hold the proposal.
        assert_eq!(request_root(&writer, 9).await.unwrap().write_id, edit.body.write_id);
    });
}

#[test]
fn reader_learns_a_higher_rival_that_a_liar_shows_only_to_servers() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        writer.propose_edit(0..6, &writer.build_edit(1), 10).await;
        lie_to_servers(&writer, 0, Some(writer.sign_proposal(&writer.build_edit(2), 11)));
        assert_eq!(request_root(&writer, 9).await, None);
        let reports = writer.collect_reports(0..6).await;
        assert_eq!(Evidence::new(&writer.placement, &reports, Version(2)).find_pending(), None);
        writer.assert_readable_and_writable(&writer.old_contents).await;
    });
}

#[test]
fn coordinator_that_stops_after_any_step_blocks_nothing() {
    for (step_count, voter_count) in
        (0..3).flat_map(|step_count| [(step_count, 2), (step_count, 7)])
    {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let edit = writer.build_edit(1);
            writer.propose_edit(0..8, &edit, 10).await;
            sleep(Duration::from_millis(600)).await;
            let mut request = writer.build_recovery(&edit, 500, 10);
            for build_step in
                [RecoveryStep::Accept, RecoveryStep::Confirm].into_iter().take(step_count)
            {
                let step = build_step(writer.collect_votes(3..10, &request).await);
                request = RecoveryRequest { step, ..request };
            }
            writer.collect_votes(10 - voter_count..10, &request).await;
            fail_two_racks_and_one_server(&writer);
            writer.assert_readable_and_writable(&edit.contents).await;
        });
    }
}

#[test]
fn shares_without_the_staging_fetch_a_large_proposal() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let mut edit = writer.build_long_edit(1, 8 << 20);
        writer.stage_edit(0..8, &mut edit).await;
        writer.propose_edit(0..8, &edit, 10).await;
        fail_two_racks_and_one_server(&writer);
        assert_contents(&reopen_file(&writer.grid, &writer.file).await, &edit.contents).await;
    });
}

#[test]
fn acknowledged_deletion_gets_a_root() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let mut edit = writer.build_edit(1);
        edit.body.deleted = true;
        writer.propose_edit(0..8, &edit, 10).await;
        assert!(matches!(writer.file.read(0, 1).await, Err(Error::Deleted)));
        assert!(request_root(&writer, 9).await.unwrap().deleted);
    });
}
