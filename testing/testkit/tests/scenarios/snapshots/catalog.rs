//! Managers agree on the catalog, servers keep it, and the schedule runs.

use std::time::{Duration, UNIX_EPOCH};

use futures::future::join_all;
use tokio::time::sleep;
use truckee_format::Ballot;
use truckee_manager::SnapshotError;
use truckee_protocol::{CatalogBallot, CatalogProposal, CatalogRequest, Refusal, Request};
use truckee_testkit::{DiskSnapshot, PowerLoss, Process, SimulatedGrid, WallClock, run_simulation};
use truckee_transport::Lane;

use super::support::*;
use crate::support::*;

#[test]
fn creation_with_two_silent_racks_takes_a_few_requests_for_each_server() {
    run_simulation(async {
        let grid = start_grid(40, 0);
        let (file, contents) = create_filled_file(&grid, 8 * KIB).await;
        create_snapshot(&grid, "first").await;
        let silent_servers = &grid.list_holders(&file)[..2];
        silent_servers.iter().for_each(|it| grid.cut_power(*it, PowerLoss::TearUnsynced));
        let (manager, client) = create_manager(&grid);
        assert_eq!(manager.create_snapshot("second").await.unwrap().len(), 2);
        assert!(client.get_pool().get_traffic().request_count <= 4 * 38);
        assert_eq!(create_snapshot(&grid, "third").await, 2);
        file.write(0, "after").await.unwrap();
        grid.start_stopped_servers();
        assert_shares_sound(&file).await;
        assert_snapshot_contents(&grid, &file, "third", &contents).await;
    });
}

#[test]
fn catalog_survives_a_power_loss_of_all_servers_and_three_wiped_disks() {
    run_simulation(async {
        let grid = start_grid(12, 0);
        create_snapshot(&grid, "first").await;
        grid.list_servers().into_iter().for_each(|it| grid.cut_power(it, PowerLoss::TearUnsynced));
        (0..3).for_each(|server| grid.get_disk(server).restore_snapshot(&DiskSnapshot::default()));
        grid.start_stopped_servers();
        create_snapshot(&grid, "second").await;
        assert_eq!(list_snapshot_names(&grid).await, ["first", "second"]);
    });
}

#[test]
fn racing_managers_lose_no_snapshot_and_give_a_name_once() {
    for seed in 0..20 {
        run_simulation(async {
            let grid = start_grid(12, seed);
            let create = async |name| create_manager(&grid).0.create_snapshot(name).await;
            let results = join_all(["a", "b", "c", "c"].map(create)).await;
            let errors: Vec<_> =
                results.iter().filter_map(|it| Some(it.as_ref().err()?.to_string())).collect();
            assert_eq!(errors, ["a snapshot named \"c\" already exists"], "seed {seed}");
            let mut names = list_snapshot_names(&grid).await;
            names.sort();
            assert_eq!(names, ["a", "b", "c"]);
        });
    }
}

#[test]
fn manager_that_dies_at_any_step_blocks_no_other() {
    for write_count in (10..60).step_by(2) {
        run_simulation(async {
            let grid = start_grid(10, write_count);
            create_snapshot(&grid, "first").await;
            let (manager, client) = create_manager(&grid);
            grid.get_network().kill_after_writes(client.process.get_node(), write_count);
            client.process.spawn_task(async move { manager.create_snapshot("unfinished").await });
            sleep(Duration::from_secs(1)).await;
            let earlier_names = list_snapshot_names(&grid).await;
            create_snapshot(&grid, "last").await;
            let names = list_snapshot_names(&grid).await;
            assert!(names.starts_with(&earlier_names), "{earlier_names:?} became {names:?}");
            assert!(names == ["first", "last"] || names == ["first", "unfinished", "last"]);
        });
    }
}

#[test]
fn change_needs_a_manager_and_a_quorum() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let client = grid.create_client();
        let ballot = Ballot { counter: 1, writer_id: 0 };
        let ballot = CatalogBallot { ballot, manager: client.credential.clone() };
        let ballot = std::sync::Arc::new(client.key.sign_record(ballot));
        let proposal = CatalogProposal { ballot: ballot.clone(), catalog: Default::default() };
        let proposal = client.key.sign_record(proposal).into();
        for request in [CatalogRequest::Promise(ballot), CatalogRequest::Propose(proposal)] {
            let (server, request) = (grid.get_server_id(0), Request::Catalog(request));
            let response = client.get_pool().send(server, Lane::Interactive, request, None);
            assert_eq!(response.await.unwrap(), Err(Refusal::Forbidden));
        }
        (0..4).for_each(|server| grid.kill_server(server));
        let result = create_manager(&grid).0.create_snapshot("refused").await;
        assert!(matches!(result, Err(SnapshotError::Unavailable(_))), "{result:?}");
        grid.start_stopped_servers();
        create_snapshot(&grid, "accepted").await;
        assert_eq!(list_snapshot_names(&grid).await, ["accepted"]);
    });
}

#[test]
fn new_manager_signs_the_catalog_of_a_revoked_one_and_no_write_precedes_that() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, contents) = create_filled_file(&grid, 8 * KIB).await;
        let (manager, client) = create_manager(&grid);
        manager.create_snapshot("before").await.unwrap();
        grid.update_roster(|roster| roster.revoked_keys.push(client.credential.key));
        reopen_file(&grid, &file).await.write(0, "early").await.unwrap_err();
        start_manager(&grid);
        sleep(Duration::from_secs(5)).await;
        reopen_file(&grid, &file).await.write(0, "after").await.unwrap();
        assert_snapshot_contents(&grid, &file, "before", &contents).await;
    });
}

#[test]
fn two_managers_run_one_schedule() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        create_snapshot(&grid, "manual").await;
        create_manager(&grid).0.set_snapshot_schedule(Some(2), Some(1)).await.unwrap();
        // 2097-01-15T22:59:30Z.
        let (clock, first_time) =
            (grid.get_wall_clock(), UNIX_EPOCH + Duration::from_secs(4_009_129_170));
        let mut managers = Vec::<Process>::new();
        for hour in 0..2 {
            managers.iter().for_each(Process::kill_process);
            let start_time = first_time + Duration::from_hours(hour);
            clock.advance_time(start_time.duration_since(clock.get_time()).unwrap());
            managers = vec![start_manager(&grid), start_manager(&grid)];
            sleep(Duration::from_mins(1)).await;
        }
        let expected =
            ["manual", "hourly-2097-01-15T23Z", "hourly-2097-01-16T00Z", "daily-2097-01-16"];
        assert_eq!(list_snapshot_names(&grid).await, expected);
        delete_snapshot(&grid, expected[3]).await;
        sleep(Duration::from_mins(1)).await;
        assert_eq!(list_snapshot_names(&grid).await, expected[..3]);
        let (manager, client) = create_manager(&grid);
        client.fetch_catalog().await.unwrap();
        let summary = manager.get_status().snapshots.to_string();
        assert!(summary.starts_with("3, the newest from 2097-01-16T00:00:"), "{summary}");
        assert!(summary.ends_with("the next is due at 2097-01-16T01:00:00Z"), "{summary}");
    });
}

/// Runs a new manager for a minute, while the clocks of `servers` are `day_count` days ahead.
async fn run_schedule(grid: &SimulatedGrid, servers: std::ops::Range<usize>, day_count: i64) {
    let set_offset = |seconds| {
        servers
            .clone()
            .for_each(|it| grid.get_network().set_clock_offset(grid.get_node(it), seconds))
    };
    set_offset(day_count * 86_400);
    let manager = start_manager(grid);
    sleep(Duration::from_mins(1)).await;
    manager.kill_process();
    set_offset(0);
}

#[test]
fn schedule_ignores_a_minority_of_clocks_and_skips_no_day_after_fast_ones() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        create_manager(&grid).0.set_snapshot_schedule(None, Some(7)).await.unwrap();
        grid.kill_server(9);
        grid.kill_server(8);
        for day_count in [0, 3, -3, 0] {
            run_schedule(&grid, 0..4, day_count).await;
            assert_eq!(list_snapshot_names(&grid).await, ["daily-2087-01-27"]);
        }
        for day_count in [1, 0, 1] {
            run_schedule(&grid, 0..10, day_count).await;
        }
        let expected = ["daily-2087-01-27", "daily-2087-01-28", "daily-2087-01-28.5"];
        assert_eq!(list_snapshot_names(&grid).await, expected);
    });
}
