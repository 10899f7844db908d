//! On a large grid, repairs and `status` do not wait for a full scan.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use truckee_client::Encoding;
use truckee_manager::{GridStatus, ManagerOptions};
use truckee_protocol::{FileRequest, Refusal, Request};
use truckee_testkit::{SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Outcome};

use crate::support::*;

const FILE_COUNT: usize = 40;

fn build_options() -> ManagerOptions {
    // One full scan at this rate is followed by a pause of hours.
    ManagerOptions {
        large_grid_shares: 0,
        full_scan_entry_pause: Duration::from_secs(600),
        ..build_manager_options()
    }
}

async fn fetch_status(grid: &SimulatedGrid) -> GridStatus {
    let command = SimulatedManager::create(grid, build_options());
    let status = command.fetch_grid_status().await;
    command.client.process.kill_process();
    status
}

async fn start_managed_grid() -> (SimulatedGrid, Vec<ModeledFile>, SimulatedManager) {
    let grid = start_grid(14, 14, 0);
    let files = ModeledFile::create_many(&grid, FILE_COUNT, 100).await;
    let manager = SimulatedManager::start_with_options(&grid, build_options());
    sleep(Duration::from_secs(20)).await;
    (grid, files, manager)
}

#[test]
fn status_scans_only_without_a_manager() {
    run_simulation(async {
        let (grid, _files, manager) = start_managed_grid().await;
        let counter =
            RequestCounter::install(&grid, |_, it| matches!(it, Request::ListShares { .. }));
        for has_manager in [true, false] {
            let status = fetch_status(&grid).await;
            assert!(status.can_lose_two_racks, "{}", status.describe_answer());
            assert_eq!(status.files.by_survivable_failures, [(7, FILE_COUNT as u64)].into());
            assert_eq!(counter.take_count() == 0, has_manager);
            manager.client.process.kill_process();
            sleep(Duration::from_secs(21)).await;
        }
    });
}

#[test]
fn dead_servers_are_repaired_and_status_never_says_yes_too_early() {
    run_simulation(async {
        let (grid, files, manager) = start_managed_grid().await;
        // Two relays keep returning the status from before the failure.
        for server in 0..2 {
            let first_response = Mutex::new(None);
            let replay_status = move |handler: &dyn Handler, caller: &Caller, request: Request| {
                let is_status = matches!(request, Request::GetPublishedStatus);
                match handler.handle_request(caller, request) {
                    Outcome::Ready(response) if is_status => {
                        Outcome::Ready(first_response.lock().get_or_insert(response).clone())
                    }
                    outcome => outcome,
                }
            };
            grid.set_interceptor(server, Some(Arc::new(replay_status)));
        }
        assert!(fetch_status(&grid).await.can_lose_two_racks);
        (12..14).for_each(|server| grid.kill_server(server));
        assert!(
            fetch_status(&grid)
                .await
                .describe_answer()
                .starts_with("Unknown: servers have changed")
        );
        sleep(REPAIR_DELAY + Duration::from_secs(3)).await;
        assert!(manager.count_all_moves() > 0);
        wait_until("status says yes", async || fetch_status(&grid).await.can_lose_two_racks).await;
        assert!(survey_grid(&grid).await.can_lose_two_racks);
        wait_until("no file is degraded", async || fetch_status(&grid).await.files.degraded == 0)
            .await;
        assert_eq!(fetch_status(&grid).await.files.total, FILE_COUNT as u64);
        for modeled in &files {
            modeled.assert_intact(&grid).await;
        }
    });
}

#[test]
fn digests_of_liars_hide_no_share_that_a_creation_missed() {
    run_simulation(async {
        let (grid, _files, manager) = start_managed_grid().await;
        let refuse_files = |handler: &dyn Handler, caller: &Caller, request: Request| match request
        {
            Request::File(..) if caller.is_writer => Outcome::Ready(Err(Refusal::Forbidden)),
            request => handler.handle_request(caller, request),
        };
        set_server_states(&grid, &[10, 11, 12, 13], truckee_protocol::ServerState::Draining).await;
        sleep(Duration::from_secs(100)).await;
        let move_count = manager.count_all_moves();
        grid.set_interceptor(0, Some(Arc::new(refuse_files)));
        // Without the creator's report, only digests show the missing share.
        let drop_reports = |handler: &dyn Handler, caller: &Caller, request: Request| match request
        {
            Request::File(_, FileRequest::ReportMissingShares) => {
                Outcome::Ready(Err(Refusal::Forbidden))
            }
            request => handler.handle_request(caller, request),
        };
        (1..14).for_each(|server| grid.set_interceptor(server, Some(Arc::new(drop_reports))));
        let modeled = ModeledFile::create(&grid, 100).await;
        sleep(Duration::from_secs(60)).await;
        grid.set_interceptor(0, None);
        (1..3).for_each(|server| claim_equal_digests(&grid, server));
        assert_eq!(survey_grid(&grid).await.files.degraded, 1);
        sleep(Duration::from_secs(400)).await;
        assert_eq!(manager.count_all_moves(), move_count + 1);
        modeled.assert_intact(&grid).await;
    });
}

#[test]
fn status_is_unknown_after_an_outage_that_no_scan_has_covered() {
    run_simulation(async {
        let (grid, _files, _manager) = start_managed_grid().await;
        let delay_listing = |handler: &dyn Handler, caller: &Caller, request: Request| match request
        {
            Request::ListFilteredShares { .. } => {
                Outcome::Pending(Box::pin(std::future::pending()))
            }
            request => handler.handle_request(caller, request),
        };
        grid.set_interceptor(0, Some(Arc::new(delay_listing)));
        (12..14).for_each(|server| grid.kill_server(server));
        sleep(Duration::from_secs(2)).await;
        grid.start_stopped_servers();
        sleep(Duration::from_secs(5)).await;
        let status = fetch_status(&grid).await;
        assert!(status.servers.iter().all(|it| it.health == truckee_manager::ServerHealth::Up));
        assert!(status.is_outdated && !status.can_lose_two_racks);
    });
}

#[test]
fn runbook_conditions_hold_only_once_a_replaced_disk_is_rebuilt() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let _files = ModeledFile::create_many(&grid, FILE_COUNT, 100).await;
        let options = ManagerOptions { large_grid_shares: 0, ..build_manager_options() };
        let _manager = SimulatedManager::start_with_options(&grid, options);
        sleep(Duration::from_secs(21)).await;
        assert_eq!(fetch_status(&grid).await.to_json()["files"]["degraded"], 0);
        wipe_server(&grid, 0);
        let is_rebuilt = async || {
            let json = fetch_status(&grid).await.to_json();
            let is_current = json["servers"][0]["lagging_shares"] == 0;
            is_current || json["files"]["degraded"] == 0
        };
        assert!(!is_rebuilt().await, "the counts precede the replacement");
        wait_until("the disk is rebuilt", is_rebuilt).await;
        assert_eq!(survey_grid(&grid).await.files.degraded, 0);
    });
}

#[test]
fn status_covers_an_outage_that_takes_the_grid_below_large_grid_shares() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let _files = ModeledFile::create_many(&grid, FILE_COUNT, 100).await;
        let options =
            ManagerOptions { large_grid_shares: 9 * FILE_COUNT as u64, ..Default::default() };
        let _manager = SimulatedManager::start_with_options(&grid, options.clone());
        let fetch_status =
            async || SimulatedManager::create(&grid, options.clone()).fetch_grid_status().await;
        sleep(Duration::from_secs(21)).await;
        assert!(fetch_status().await.can_lose_two_racks);
        (0..2).for_each(|server| grid.kill_server(server));
        let _degraded_file = ModeledFile::create(&grid, 100).await;
        sleep(Duration::from_secs(10)).await;
        grid.start_stopped_servers();
        sleep(Duration::from_secs(1)).await;
        let status = fetch_status().await;
        assert!(status.servers.iter().all(|it| it.health == truckee_manager::ServerHealth::Up));
        assert!(!status.can_lose_two_racks, "{}", status.describe_answer());
    });
}

#[test]
fn scan_age_includes_the_time_since_publication() {
    run_simulation(async {
        let (grid, _files, manager) = start_managed_grid().await;
        manager.client.process.kill_process();
        sleep(Duration::from_secs(1)).await;
        let first_age = fetch_status(&grid).await.scan_age_seconds.unwrap();
        sleep(Duration::from_secs(10)).await;
        let increase = fetch_status(&grid).await.scan_age_seconds.unwrap() - first_age;
        assert!((9.0..12.0).contains(&increase), "scan_age_seconds increased by {increase}");
    });
}

#[test]
fn status_covers_a_restart_that_no_probe_has_detected() {
    for is_manager_killed in [true, false] {
        run_simulation(async {
            let grid = start_grid(10, 10, 0);
            let _files = ModeledFile::create_many(&grid, FILE_COUNT, 100).await;
            let options = ManagerOptions { large_grid_shares: 0, ..Default::default() };
            let manager = SimulatedManager::start_with_options(&grid, options);
            sleep(Duration::from_secs(21)).await;
            assert!(fetch_status(&grid).await.can_lose_two_racks);
            if is_manager_killed {
                manager.client.process.kill_process();
            }
            (0..2).for_each(|server| grid.kill_server(server));
            let _degraded_file = ModeledFile::create(&grid, 100).await;
            grid.start_stopped_servers();
            for _ in 0..10 {
                sleep(Duration::from_secs(1)).await;
                let status = fetch_status(&grid).await;
                assert!(!status.can_lose_two_racks || survey_grid(&grid).await.can_lose_two_racks);
            }
            assert_eq!(fetch_status(&grid).await.is_outdated, is_manager_killed);
        });
    }
}

#[test]
fn long_backlog_of_small_files_is_repaired() {
    run_simulation(async {
        let grid = start_grid(12, 12, 0);
        let files = ModeledFile::create_many(&grid, 600, 100).await;
        (0..2).for_each(|server| grid.kill_server(server));
        let options = ManagerOptions { repair_window: Duration::ZERO, ..build_options() };
        let manager = SimulatedManager::start_with_options(&grid, options);
        sleep(4 * REPAIR_DELAY).await;
        wait_until_healthy(&grid).await;
        assert_eq!(manager.get_progress().failed_repairs, 0);
        for modeled in files.iter().step_by(10) {
            modeled.assert_intact(&grid).await;
        }
    });
}

#[test]
fn status_covers_a_partition_that_no_probe_has_detected() {
    for is_manager_killed in [true, false] {
        run_simulation(async {
            let grid = start_grid(10, 10, 0);
            let _files = ModeledFile::create_many(&grid, FILE_COUNT, 100).await;
            let manager = SimulatedManager::start_with_options(&grid, build_options());
            sleep(Duration::from_secs(21)).await;
            assert!(fetch_status(&grid).await.can_lose_two_racks);
            if is_manager_killed {
                manager.client.process.kill_process();
            }
            let ignore_writers =
                |handler: &dyn Handler, caller: &Caller, request: Request| match caller.is_writer {
                    true => Outcome::Pending(Box::pin(std::future::pending())),
                    false => handler.handle_request(caller, request),
                };
            (0..2).for_each(|server| grid.set_interceptor(server, Some(Arc::new(ignore_writers))));
            let _degraded_file = ModeledFile::create(&grid, 100).await;
            // The creator waits 1 s for its stragglers.
            sleep(Duration::from_millis(1100)).await;
            let mut degraded_count = 0;
            for _ in 0..10 {
                let status = fetch_status(&grid).await;
                let is_degraded = !survey_grid(&grid).await.can_lose_two_racks;
                assert!(!(status.can_lose_two_racks && is_degraded));
                degraded_count += usize::from(is_degraded);
                sleep(Duration::from_secs(1)).await;
            }
            // A running manager adds the shares as soon as it has the report.
            assert!(degraded_count > 0 || !is_manager_killed);
            if !is_manager_killed {
                wait_until("status says yes", async || {
                    fetch_status(&grid).await.can_lose_two_racks
                })
                .await;
                assert!(survey_grid(&grid).await.can_lose_two_racks);
            }
        });
    }
}

/// Returns the status after a process has created a file without two servers, and has ended at once.
async fn fetch_status_after_incomplete_creation(is_flushed: bool) -> GridStatus {
    let grid = start_grid(10, 10, 0);
    let _files = ModeledFile::create_many(&grid, FILE_COUNT, 100).await;
    let manager = SimulatedManager::start_with_options(&grid, build_options());
    sleep(Duration::from_secs(21)).await;
    assert!(fetch_status(&grid).await.can_lose_two_racks);
    manager.client.process.kill_process();
    let ignore_writers =
        |handler: &dyn Handler, caller: &Caller, request: Request| match caller.is_writer {
            true => Outcome::Pending(Box::pin(std::future::pending())),
            false => handler.handle_request(caller, request),
        };
    (0..2).for_each(|server| grid.set_interceptor(server, Some(Arc::new(ignore_writers))));
    let creator = grid.create_client();
    creator.create_file(Encoding::THREE_OF_TEN, 0).await.unwrap();
    if is_flushed {
        creator.flush_requests().await;
    }
    creator.process.kill_process();
    sleep(Duration::from_secs(2)).await;
    assert!(!survey_grid(&grid).await.can_lose_two_racks);
    fetch_status(&grid).await
}

#[test]
fn slow_member_of_a_creation_does_not_outdate_the_status() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let _files = ModeledFile::create_many(&grid, FILE_COUNT, 100).await;
        let manager = SimulatedManager::start_with_options(&grid, build_options());
        sleep(Duration::from_secs(21)).await;
        manager.client.process.kill_process();
        let delay_reply = |handler: &dyn Handler, caller: &Caller, request: Request| {
            let is_creation = matches!(request, Request::File(_, FileRequest::Create { .. }));
            match handler.handle_request(caller, request) {
                Outcome::Pending(response) if is_creation => Outcome::Pending(Box::pin(async {
                    sleep(Duration::from_millis(500)).await;
                    response.await
                })),
                outcome => outcome,
            }
        };
        let counter = Arc::new(Mutex::new(0));
        let count_lookup = {
            let counter = counter.clone();
            move |handler: &dyn Handler, caller: &Caller, request: Request| {
                if matches!(request, Request::File(_, FileRequest::Locate)) {
                    *counter.lock() += 1;
                }
                delay_reply(handler, caller, request)
            }
        };
        grid.set_interceptor(0, Some(Arc::new(count_lookup)));
        let creator = grid.create_client();
        let _file = creator.create_file(Encoding::THREE_OF_TEN, 0).await.unwrap();
        sleep(Duration::from_secs(4)).await;
        assert_eq!(*counter.lock(), 3, "f + 1 members check the slow one");
        let status = fetch_status(&grid).await;
        assert!(status.can_lose_two_racks, "{status:?}");
    });
}

#[test]
fn status_covers_a_creator_that_exits_before_its_stragglers_time_out() {
    run_simulation(async {
        assert!(!fetch_status_after_incomplete_creation(true).await.can_lose_two_racks);
    });
}

#[test]
fn status_covers_a_creator_that_is_killed_before_its_stragglers_time_out() {
    run_simulation(async {
        let status = fetch_status_after_incomplete_creation(false).await;
        assert!(!status.can_lose_two_racks, "the answer is yes although a file lacks two servers");
    });
}

/// Bug 180: only the writer knows which servers have missed its edit, for a second.
#[test]
#[should_panic(expected = "the answer is yes although an edit lacks two servers")]
fn status_covers_an_editor_that_is_killed_before_it_forwards_its_root() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let files = ModeledFile::create_many(&grid, FILE_COUNT, 100).await;
        let manager = SimulatedManager::start_with_options(&grid, build_options());
        sleep(Duration::from_secs(21)).await;
        assert!(fetch_status(&grid).await.can_lose_two_racks);
        manager.client.process.kill_process();
        let editor = grid.create_client();
        let server_nodes = [0, 1].map(|server| grid.get_node(server));
        grid.get_network().block_direction(&[editor.process.get_node()], &server_nodes);
        let file = editor.open_file(files[0].file.get_capability()).await.unwrap();
        file.write(0, "edit").await.unwrap();
        sleep(Duration::from_millis(500)).await;
        editor.process.kill_process();
        sleep(Duration::from_secs(4)).await;
        let status = fetch_status(&grid).await;
        assert!(!survey_grid(&grid).await.can_lose_two_racks, "a scan finds no lagging share");
        assert!(!status.can_lose_two_racks, "the answer is yes although an edit lacks two servers");
    });
}
