//! Slow copies and listings delay nothing else, and end only for a lack of progress.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep};
use truckee_manager::ManagerOptions;
use truckee_protocol::{FileRequest, Refusal, Reply, Request, Role, ServerState};
use truckee_testkit::{SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Outcome};

use crate::support::*;

/// Drains one share of a 24 MiB file, of which it holds 8 MiB. All servers have the `move_rate`, and
/// report it if `is_rate_reported`. Returns the duration and the targets that got data.
fn measure_slow_drain(move_rate: u64, is_rate_reported: bool) -> (Duration, usize) {
    run_simulation(async {
        let mut options = build_grid_options(10, 10, 0);
        options.server.store.log_bytes = 8 << 20;
        options.server.move_bytes_per_second = move_rate;
        let grid = SimulatedGrid::start(options);
        let modeled = ModeledFile::create(&grid, 24 << 20).await;
        sleep(Duration::from_secs(60)).await;
        let targets = Vec::from_iter((10..40).map(|rack_index| grid.add_server(rack_index)));
        for server in grid.list_servers().into_iter().filter(|_| !is_rate_reported) {
            grid.set_interceptor(server, Some(Arc::new(hide_move_rate)));
        }
        set_server_states(&grid, &[0], ServerState::Draining).await;
        let (manager, start_time) = (SimulatedManager::start(&grid), Instant::now());
        while manager.count_all_moves() == 0 && start_time.elapsed() < Duration::from_secs(1000) {
            sleep(Duration::from_secs(1)).await;
        }
        let duration = start_time.elapsed();
        modeled.assert_intact(&grid).await;
        (duration, targets.iter().filter(|server| count_data_files(&grid, **server) > 0).count())
    })
}

fn hide_move_rate(handler: &dyn Handler, caller: &Caller, request: Request) -> Outcome {
    match handler.handle_request(caller, request) {
        Outcome::Ready(Ok(Reply::Health(mut health))) => {
            health.move_bytes_per_second = u64::MAX;
            Outcome::Ready(Ok(Reply::Health(health)))
        }
        outcome => outcome,
    }
}

#[test]
fn target_that_copies_at_a_low_move_rate_is_kept() {
    let (duration, target_count) = measure_slow_drain(16 << 10, true);
    assert!(
        duration < Duration::from_secs(600) && target_count == 1,
        "{duration:?}, {target_count}"
    );
}

#[test]
fn target_that_copies_at_the_pace_of_scattered_extents_is_kept() {
    let (duration, target_count) = measure_slow_drain(150 << 10, false);
    assert!(
        duration < Duration::from_secs(70) && target_count == 1,
        "{duration:?}, {target_count}"
    );
}

#[test]
fn target_that_overload_slows_to_a_third_of_that_pace_is_kept() {
    assert_eq!(measure_slow_drain(50 << 10, false).1, 1);
}

#[test]
fn copy_that_is_slower_than_any_estimate_gets_a_longer_timeout() {
    let (duration, target_count) = measure_slow_drain(20 << 10, false);
    assert!(
        duration < Duration::from_secs(800) && target_count <= 3,
        "{duration:?}, {target_count}"
    );
}

#[test]
fn slow_listings_of_two_liars_delay_a_scan_by_one_timeout() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        ModeledFile::create_many(&grid, 20, KIB).await;
        let list_slowly = |handler: &dyn Handler, caller: &Caller, request: Request| {
            if !matches!(request, Request::ListShares { .. }) {
                return handler.handle_request(caller, request);
            }
            let outcome = handler.handle_request(caller, request);
            let respond = async move {
                sleep(Duration::from_secs(9)).await;
                let mut response = match outcome {
                    Outcome::Ready(response) => response,
                    Outcome::Pending(response) => response.await,
                };
                if let Ok(Reply::Shares(page)) = &mut response {
                    page.truncate(1);
                }
                response
            };
            Outcome::Pending(respond.boxed())
        };
        (0..2).for_each(|server| grid.set_interceptor(server, Some(Arc::new(list_slowly))));
        let status = survey_grid(&grid).await;
        assert!(status.scan_seconds < 15.0, "{}", status.scan_seconds);
        assert_eq!((status.files.total, status.unlisted_server_count), (20, 2));
    });
}

#[test]
fn waiting_catch_ups_keep_no_share_from_syncing() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let unchanged = ModeledFile::create_many(&grid, 20, KIB).await;
        let changed = ModeledFile::create_many(&grid, 600, KIB).await;
        sleep(Duration::from_secs(1)).await;
        grid.kill_server(0);
        for modeled in &changed {
            modeled.file.write(0, "next").await.unwrap();
        }
        sleep(Duration::from_secs(5)).await;
        let changed_ids =
            BTreeSet::from_iter(changed.iter().map(|it| it.file.get_capability().get_file_id()));
        let stall_copies =
            Arc::new(move |handler: &dyn Handler, caller: &Caller, request| match request {
                Request::File(file_id, FileRequest::ReadRange { .. })
                    if caller.role == Role::Server && changed_ids.contains(&file_id) =>
                {
                    Outcome::Ready(Err(Refusal::Overloaded("requests".into())))
                }
                _ => handler.handle_request(caller, request),
            });
        (1..10).for_each(|server| grid.set_interceptor(server, Some(stall_copies.clone())));
        grid.start_server(0);
        // The reads ask every remaining server, which starts the catch-ups.
        (1..3).for_each(|server| grid.kill_server(server));
        let reads = changed.iter().map(|modeled| modeled.file.get_status());
        futures::future::join_all(reads).await;
        grid.kill_server(3);
        for modeled in &unchanged {
            modeled.file.write(0, "next").await.unwrap();
        }

        grid.start_stopped_servers();
        (1..10).for_each(|server| grid.set_interceptor(server, None));
        wait_until_healthy(&grid).await;
    });
}

#[test]
fn shares_that_a_restart_missed_are_lagging_and_refilled_at_once() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        (0..2).for_each(|server| grid.kill_server(server));
        ModeledFile::create_many(&grid, 100, KIB).await;
        sleep(Duration::from_secs(60)).await;
        (0..2).for_each(|server| wipe_server(&grid, server));
        assert_eq!(survey_grid(&grid).await.servers[0].lagging_shares, 100);
        let _manager = SimulatedManager::start_with_options(&grid, ManagerOptions::default());
        sleep(Duration::from_secs(5)).await;
        assert_eq!(survey_grid(&grid).await.files.degraded, 0);
    });
}
