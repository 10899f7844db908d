//! Tolerable faults that win a race against a client must not fail its operation.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_client::{Error, LeaseMode};
use truckee_format::Version;
use truckee_protocol::{FileRequest, Refusal, Reply, Request};
use truckee_quorum::{RemoteFile, VersionPin};
use truckee_testkit::run_simulation;
use truckee_transport::{Caller, Handler, Outcome};

use crate::raw_writer::RawWriter;
use crate::support::{
    drop_request, drop_requests, map_response, reopen_file, start_grid_without_member_wait,
};

/// Makes the promises of four shares show `version` as applied, for one second.
fn report_lagging_shares(writer: &RawWriter, version: Version) {
    let catch_up_time = Instant::now() + Duration::from_secs(1);
    let report_lag = move |handler: &dyn Handler, caller: &Caller, request: Request| {
        map_response(handler.handle_request(caller, request), move |mut response| {
            if let Ok(Reply::Promised { report, .. }) = &mut response
                && Instant::now() < catch_up_time
            {
                report.applied_version = version;
            }
            response
        })
    };
    for server in &writer.holders[..4] {
        writer.grid.set_interceptor(*server, Some(Arc::new(report_lag)));
    }
}

#[test]
fn pin_of_a_dropped_version_needs_k_honest_holders() {
    for (holder_count, silent_count) in [(4, 0), (5, 0), (4, 2), (5, 2)] {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let edit = writer.build_edit(1);
            let root = writer.sign_root(&edit, &writer.propose_edit(0..10, &edit, 1).await);
            let refuse = move |_: &dyn Handler, _: &Caller, _: Request| {
                Outcome::Ready(Err(Refusal::ViewUnavailable(Some(root.clone()))))
            };
            for server in &writer.holders[holder_count..] {
                writer.grid.set_interceptor(*server, Some(Arc::new(refuse.clone())));
            }
            let ignore_request = |_: &dyn Handler, _: &Caller, _: Request| {
                Outcome::Pending(Box::pin(std::future::pending()))
            };
            for server in &writer.holders[10 - silent_count..] {
                writer.grid.set_interceptor(*server, Some(Arc::new(ignore_request)));
            }
            let client = &writer.manager.client;
            let (pool, entropy) = (client.get_pool().clone(), client.get_entropy().clone());
            let remote = RemoteFile::new(pool, entropy, writer.placement.clone());
            let deadline = Instant::now() + Duration::from_secs(7);
            let pin = VersionPin::acquire(&remote, &writer.parent, deadline).await;
            assert_eq!(pin.is_ok(), holder_count == 5);
            // The caller needs time to pin the newer version.
            assert!(deadline - Instant::now() > Duration::from_secs(5));
        });
    }
}

#[test]
fn coordinator_preempts_a_second_ballot_only_after_half_a_second() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let edit = writer.build_edit(1);
        let preempt_ballot = async |counter| {
            let request = FileRequest::Recover(writer.build_recovery(&edit, counter, 1));
            writer.send_as_member(1, request).await.is_ok()
        };
        assert!(preempt_ballot(2).await);
        assert!(!preempt_ballot(3).await);
        writer.send_promise(1, 3).await.unwrap();
        assert!(!preempt_ballot(3).await);
        sleep(Duration::from_millis(500)).await;
        // Further ballots without a proposal postpone no recovery.
        writer.send_promise(1, 4).await.unwrap();
        assert!(preempt_ballot(4).await);
    });
}

#[test]
fn deletion_that_meets_a_lease_and_lagging_shares_fails_definitely() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        writer.file.write(0, vec![1; 4096]).await.unwrap();
        let holder = reopen_file(&writer.grid, &writer.file).await;
        let _lease = holder.acquire_lease(LeaseMode::Shared).await.unwrap();
        report_lagging_shares(&writer, Version(1));
        let result = writer.file.delete().await;
        assert!(matches!(result, Err(Error::Leased { .. })), "{result:?}");
        assert_eq!(holder.get_status().await.unwrap().version, Version(3), "the empty version");
    });
}

#[test]
fn write_that_recovers_a_deletion_beside_lagging_shares_reports_the_deletion() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let mut deletion = writer.build_edit(1);
        (deletion.body.deleted, deletion.body.size, deletion.body.changes) = (true, 0, Vec::new());
        deletion.body.metadata = Default::default();
        for index in 0..10 {
            let (epoch, proposal) = (writer.placement.epoch, writer.sign_proposal(&deletion, 1));
            writer
                .send_request(index, FileRequest::ProposeHashes { epoch, proposal })
                .await
                .unwrap();
        }
        report_lagging_shares(&writer, Version(0));
        let result = writer.file.write(0, vec![1; 4096]).await;
        assert!(matches!(result, Err(Error::Deleted)), "{result:?}");
    });
}

#[test]
fn write_outlasts_the_fences_of_a_dead_client_while_two_servers_are_down() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let (grid, client) = (&writer.grid, writer.grid.create_client());
        writer.file.write(0, vec![1; 4096]).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        drop_requests(grid, &writer.holders[3..], |it| matches!(it, FileRequest::Lease { .. }));
        let file = client.open_file(&writer.capability).await.unwrap();
        client.process.spawn_task(async move { drop(file.acquire_lease(LeaseMode::Shared).await) });
        sleep(Duration::from_millis(100)).await;
        client.process.kill_process();
        writer.holders[8..].iter().for_each(|server| grid.kill_server(*server));
        let contents = vec![2; writer.old_contents.len()];
        writer.file.write(0, contents.clone()).await.unwrap();
        writer.assert_readable_and_writable(&contents).await;
    });
}

#[test]
fn truncation_that_hash_votes_have_decided_survives_three_other_acceptors() {
    run_simulation(async {
        let writer = RawWriter::from_grid(start_grid_without_member_wait(16, 0)).await;
        let (grid, client) = (&writer.grid, writer.grid.create_client());
        for (index, server) in writer.holders.iter().enumerate() {
            let refuse_request =
                move |handler: &dyn Handler, caller: &Caller, request| match request {
                    Request::File(_, FileRequest::Propose { .. }) if index >= 5 => {
                        Outcome::Ready(Err(Refusal::DiskFull))
                    }
                    Request::File(
                        _,
                        FileRequest::PublishRoot { .. } | FileRequest::Commit { .. },
                    ) => drop_request(),
                    request => handler.handle_request(caller, request),
                };
            grid.set_interceptor(*server, Some(Arc::new(refuse_request)));
        }
        client.open_file(&writer.capability).await.unwrap().set_size(0).await.unwrap();
        client.process.kill_process();
        writer.holders.iter().for_each(|server| grid.kill_server(*server));
        for server in &writer.holders[3..] {
            grid.set_interceptor(*server, None);
            grid.start_server(*server);
        }
        sleep(Duration::from_secs(10)).await;
        assert_eq!(reopen_file(grid, &writer.file).await.get_status().await.unwrap().size, 0);
    });
}
