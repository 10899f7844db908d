//! Restarts and sweeps compare digests, and inspect only the shares that differ.

use std::time::Duration;

use tokio::time::sleep;
use truckee_format::Version;
use truckee_protocol::{FileRequest, MembershipState, Reply, Request, Role, ShareSummary};
use truckee_testkit::{SimulatedGrid, run_simulation};
use truckee_transport::Lane;

use crate::support::*;

const SETTLING_TIME: Duration = Duration::from_secs(20);
const SWEEP_TIME: Duration = Duration::from_secs(400);

async fn start_filled_grid(file_count: usize) -> (SimulatedGrid, Vec<ModeledFile>) {
    let grid = start_grid(10, 10, 0);
    let files = ModeledFile::create_many(&grid, file_count, 100).await;
    sleep(SETTLING_TIME).await;
    (grid, files)
}

fn count_peer_requests(grid: &SimulatedGrid) -> RequestCounter {
    RequestCounter::install(grid, |caller, request| {
        caller.role == Role::Server
            && matches!(request, Request::CompareShares(_) | Request::File(_, FileRequest::Inspect))
    })
}

/// Unlike an inspection, a listing starts no sync.
async fn count_shares(
    grid: &SimulatedGrid,
    server: usize,
    predicate: fn(&ShareSummary) -> bool,
) -> usize {
    let (client, mut after, mut share_count) =
        (grid.create_client_with_role(Role::Manager), None, 0);
    loop {
        let request = Request::ListShares { after };
        let response =
            client.get_pool().send(grid.get_server_id(server), Lane::Bulk, request, None);
        let Ok(Ok(Reply::Shares(page))) = response.await else { panic!("the listing failed") };
        let Some(last) = page.last() else { return share_count };
        after = Some(last.placement.file_id);
        share_count += page.iter().filter(|summary| predicate(summary)).count();
    }
}

fn is_voting(summary: &ShareSummary) -> bool {
    summary.membership_state == MembershipState::Voting
}

fn has_second_version(summary: &ShareSummary) -> bool {
    summary.applied_version == Version(2)
}

#[test]
fn requests_of_a_restart_and_a_sweep_follow_the_changed_shares() {
    // A server keeps fewer shares loaded.
    const FILE_COUNT: usize = 2500;
    run_simulation(async {
        let (grid, files) = start_filled_grid(FILE_COUNT).await;
        let counter = count_peer_requests(&grid);
        sleep(SWEEP_TIME).await;
        assert!((90..FILE_COUNT / 2).contains(&counter.take_count()), "ten sweeps");

        grid.kill_server(0);
        for modeled in &files[..10] {
            modeled.file.write(0, "second").await.unwrap();
        }
        sleep(SETTLING_TIME).await;
        // These reads unload the changed shares, whose earlier digests the peers have cached.
        for modeled in &files[10..] {
            modeled.file.verify(|_, _| {}).await.unwrap();
        }
        counter.take_count();
        grid.start_server(0);
        sleep(SETTLING_TIME).await;
        assert!((90..FILE_COUNT / 10).contains(&counter.take_count()));
        assert_eq!(count_shares(&grid, 0, is_voting).await, FILE_COUNT);
        assert_eq!(count_shares(&grid, 0, has_second_version).await, 10);
    });
}

#[test]
fn whole_grid_syncs_without_an_inspection() {
    run_simulation(async {
        let (grid, files) = start_filled_grid(40).await;
        (0..10).for_each(|server| grid.kill_server(server));
        let counter = RequestCounter::install(&grid, |_, it| matches!(it, Request::File(..)));
        (0..5).for_each(|server| grid.start_server(server));
        // By then the first servers retry rarely.
        sleep(SWEEP_TIME).await;
        assert_eq!(count_shares(&grid, 0, is_voting).await, 0);
        counter.take_count();
        grid.start_stopped_servers();
        sleep(SETTLING_TIME).await;
        for server in 0..10 {
            assert_eq!(count_shares(&grid, server, is_voting).await, files.len());
        }
        assert_eq!(counter.take_count(), 0);
    });
}

#[test]
fn equal_digests_of_old_disks_and_liars_end_no_sync() {
    run_simulation(async {
        let (grid, files) = start_filled_grid(40).await;
        let snapshots = [0, 1, 2, 3].map(|server| grid.get_disk(server).take_snapshot());
        for modeled in &files {
            modeled.file.write(0, "second").await.unwrap();
        }
        sleep(SETTLING_TIME).await;
        (0..8).for_each(|server| grid.kill_server(server));
        (8..10).for_each(|server| claim_equal_digests(&grid, server));
        for (server, snapshot) in snapshots.iter().enumerate() {
            grid.get_disk(server).restore_snapshot(snapshot);
            grid.start_server(server);
        }
        sleep(2 * SWEEP_TIME).await;
        assert_eq!(count_shares(&grid, 0, is_voting).await, 0);

        grid.start_stopped_servers();
        sleep(SETTLING_TIME).await;
        assert_eq!(
            count_shares(&grid, 0, |it| is_voting(it) && has_second_version(it)).await,
            files.len()
        );
    });
}

#[test]
fn sweep_finds_the_versions_that_a_running_server_missed() {
    run_simulation(async {
        let (grid, files) = start_filled_grid(40).await;
        sleep(SWEEP_TIME).await;
        let refuse_request =
            |_: &dyn truckee_transport::Handler, _: &truckee_transport::Caller, _: Request| {
                truckee_transport::Outcome::Ready(Err(truckee_protocol::Refusal::Forbidden))
            };
        grid.set_interceptor(0, Some(std::sync::Arc::new(refuse_request)));
        files[0].file.write(0, "second").await.unwrap();
        sleep(SETTLING_TIME).await;
        grid.set_interceptor(0, None);
        (8..10).for_each(|server| claim_equal_digests(&grid, server));
        assert_eq!(count_shares(&grid, 0, has_second_version).await, 0);
        sleep(SWEEP_TIME).await;
        assert_eq!(count_shares(&grid, 0, has_second_version).await, 1);
    });
}
