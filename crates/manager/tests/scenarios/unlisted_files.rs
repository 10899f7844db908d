//! Files with a small read quorum, which a few stopped servers can hide from a scan.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Encoding, Error};
use truckee_manager::GridStatus;
use truckee_protocol::{Refusal, Reply, Request, ServerState};
use truckee_testkit::{Disk, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Outcome};

use crate::support::*;

fn build_small_encoding() -> Encoding {
    Encoding::new(1, 4, 0, 4 * KIB).unwrap()
}

fn refuse_reports(grid: &SimulatedGrid) {
    let intercept = |handler: &dyn Handler, caller: &Caller, request| match request {
        Request::KeepReadQuorum(_) => Outcome::Ready(Err(Refusal::Syncing)),
        _ => handler.handle_request(caller, request),
    };
    for server in grid.list_servers() {
        grid.set_interceptor(server, Some(Arc::new(intercept)));
    }
}

#[test]
fn only_the_holders_of_a_new_file_hide_it() {
    run_simulation(async {
        let grid = start_grid(12, 12, 0);
        ModeledFile::create(&grid, 4 * KIB).await;
        sleep(Duration::from_secs(5)).await;
        let file = grid.create_client().create_file(build_small_encoding(), 0).await.unwrap();
        let holders = grid.list_holders(&file);
        grid.list_servers().into_iter().for_each(|server| grid.kill_server(server));
        let mut others = grid.list_servers();
        others.retain(|server| !holders.contains(server));
        others.iter().for_each(|server| grid.start_server(*server));
        let status = survey_grid(&grid).await;
        assert!(status.may_have_unlisted_files && !status.can_lose_two_racks);

        grid.start_stopped_servers();
        others[..4].iter().for_each(|server| grid.kill_server(*server));
        assert!(!survey_grid(&grid).await.may_have_unlisted_files);
    });
}

#[test]
fn share_is_refused_until_its_read_quorum_is_reported() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        refuse_reports(&grid);
        let result = grid.create_client().create_file(build_small_encoding(), 0).await;
        assert!(matches!(result, Err(Error::Unavailable(_))));
        grid.create_client().create_file(Encoding::default(), 0).await.unwrap();
    });
}

/// An earlier release has saved positions and no reports.
#[test]
fn shares_of_an_earlier_release_are_reported_after_the_upgrade() {
    run_simulation(async {
        let grid = start_grid(12, 12, 0);
        let file = grid.create_client().create_file(build_small_encoding(), 0).await.unwrap();
        let (holders, mut others) = (grid.list_holders(&file), grid.list_servers());
        others.retain(|server| !holders.contains(server));
        sleep(Duration::from_secs(20)).await;
        for server in grid.list_servers() {
            grid.kill_server(server);
            grid.get_disk(server).remove_file("peer-quorums").unwrap();
        }
        others.iter().for_each(|server| grid.start_server(*server));
        assert!(survey_grid(&grid).await.may_have_unlisted_files);

        for (stopped, is_hidden) in [(&holders[..], true), (&others[..4], false)] {
            grid.start_stopped_servers();
            sleep(Duration::from_secs(10)).await;
            stopped.iter().for_each(|server| grid.kill_server(*server));
            assert_eq!(survey_grid(&grid).await.may_have_unlisted_files, is_hidden);
        }
    });
}

#[test]
fn status_answers_yes_for_dead_servers_until_they_have_run_again() {
    run_simulation(async {
        let grid = start_grid(25, 25, 0);
        ModeledFile::create_many(&grid, 5, 4 * KIB).await;
        let manager = SimulatedManager::start(&grid);
        for pair in Vec::from_iter(0..10).chunks(2) {
            sleep(Duration::from_secs(5)).await;
            pair.iter().for_each(|server| grid.kill_server(*server));
            wait_until_healthy(&grid).await;
        }
        sleep(Duration::from_secs(120)).await;
        manager.client.process.kill_process();
        (10..25).for_each(|server| grid.start_server(server));
        sleep(Duration::from_secs(10)).await;
        let status = survey_grid(&grid).await;
        assert!(status.may_have_unlisted_files && status.can_lose_two_racks, "{status:?}");

        // Only the returned servers get the new file.
        grid.start_stopped_servers();
        let others = Vec::from_iter(10..25);
        set_server_states(&grid, &others, ServerState::Draining).await;
        ModeledFile::create(&grid, 4 * KIB).await;
        set_server_states(&grid, &others, ServerState::Active).await;
        (0..10).for_each(|server| grid.kill_server(server));
        let status = survey_grid(&grid).await;
        assert!(status.files.total == 5 && !status.can_lose_two_racks, "{status:?}");
    });
}

#[test]
fn manager_notices_a_file_whose_servers_stop_one_by_one() {
    run_simulation(async {
        let grid = start_grid(25, 25, 0);
        let holders = ModeledFile::create(&grid, 4 * KIB).await.list_holders(&grid).await;
        let manager = SimulatedManager::start_with_options(&grid, Default::default());
        for server in holders {
            grid.kill_server(server);
            sleep(Duration::from_secs(30)).await;
        }
        sleep(Duration::from_secs(120)).await;
        for status in [manager.get_status(), survey_grid(&grid).await] {
            assert!(status.files.total == 0 && !status.can_lose_two_racks, "{status:?}");
        }
    });
}

/// Stops five of 25 servers between two scans, and returns the status once the listed files are repaired.
/// With `has_hidden_file`, a file was just created on those five and on two servers that do not list it.
async fn survey_after_five_stops(has_hidden_file: bool) -> GridStatus {
    let grid = start_grid(25, 25, 0);
    ModeledFile::create_many(&grid, 3, 4 * KIB).await;
    let _manager = SimulatedManager::start(&grid);
    sleep(Duration::from_secs(30)).await;
    let file = grid.create_client().allocate_file(Encoding::THREE_OF_TEN).await.unwrap();
    let (holders, file_id) = (grid.list_holders(&file), file.get_capability().get_file_id());
    // Three members miss the write. Without it, the file has no version, and nothing needs it.
    let (hiding_servers, stopped_servers) = holders.split_at(5);
    for (position, server) in hiding_servers.iter().enumerate() {
        let intercept = move |handler: &dyn Handler, caller: &Caller, request| match request {
            Request::File(id, _) if id == file_id && position < 3 => {
                Outcome::Ready(Err(Refusal::NoSuchShare))
            }
            Request::ListShares { .. } => match handler.handle_request(caller, request) {
                Outcome::Ready(Ok(Reply::Shares(mut page))) => {
                    page.retain(|summary| summary.placement.file_id != file_id);
                    Outcome::Ready(Ok(Reply::Shares(page)))
                }
                outcome => outcome,
            },
            _ => handler.handle_request(caller, request),
        };
        grid.set_interceptor(*server, Some(Arc::new(intercept)));
    }
    if has_hidden_file {
        file.write(0, "acknowledged").await.unwrap();
    }
    stopped_servers.iter().for_each(|server| grid.kill_server(*server));
    wait_until_healthy(&grid).await;
    sleep(Duration::from_secs(120)).await;
    let status = survey_grid(&grid).await;
    assert!(status.files.total == 3 && status.files.degraded == 0, "{status:?}");
    status
}

#[test]
fn status_answers_no_if_five_stopped_servers_and_two_liars_hide_a_file() {
    run_simulation(async { assert!(!survey_after_five_stops(true).await.can_lose_two_racks) });
}

/// The running servers list the same files as in the test above.
#[test]
#[should_panic(expected = "the answer is no although every file is healthy")]
fn status_answers_yes_after_five_servers_have_stopped_between_two_scans() {
    run_simulation(async {
        let status = survey_after_five_stops(false).await;
        assert!(status.can_lose_two_racks, "the answer is no although every file is healthy");
    });
}
