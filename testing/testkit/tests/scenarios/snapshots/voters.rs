//! A server with a new or old disk counts in no quorum of the catalog until it has synced.

use std::time::Duration;

use tokio::time::sleep;
use truckee_client::Error;
use truckee_manager::SnapshotError;
use truckee_testkit::{DiskSnapshot, SimulatedGrid, run_simulation};

use super::support::*;
use crate::old_disks::{restore_snapshots, trust_disks};
use crate::support::*;

async fn assert_catalog_unavailable(grid: &SimulatedGrid) {
    let listing = grid.create_client().fetch_catalog().await;
    assert!(matches!(listing, Err(Error::Unavailable(_))), "{listing:?}");
    let creation = create_manager(grid).0.create_snapshot("refused").await;
    assert!(matches!(creation, Err(SnapshotError::Unavailable(_))), "{creation:?}");
}

#[test]
fn added_servers_decide_no_catalog_without_the_old_ones() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        create_snapshot(&grid, "first").await;
        (0..10).for_each(|server| grid.kill_server(server));
        (10..30).for_each(|rack_index| _ = grid.add_server(rack_index));
        assert_catalog_unavailable(&grid).await;
        grid.start_stopped_servers();
        create_snapshot(&grid, "second").await;
        assert_eq!(list_snapshot_names(&grid).await, ["first", "second"]);
    });
}

#[test]
fn added_servers_that_have_not_started_block_no_listing() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        create_snapshot(&grid, "first").await;
        (10..30).for_each(|rack_index| grid.kill_server(grid.add_server(rack_index)));
        (0..2).for_each(|server| grid.kill_server(server));
        assert_eq!(list_snapshot_names(&grid).await, ["first"]);
    });
}

#[test]
fn restored_and_wiped_servers_decide_no_catalog_without_its_holders() {
    for is_wiped in [false, true] {
        run_simulation(async {
            let grid = start_grid(10, 0);
            create_snapshot(&grid, "first").await;
            let back_up = |server| match is_wiped {
                true => (server, DiskSnapshot::default()),
                false => (server, grid.get_disk(server).take_snapshot()),
            };
            let backups = [3, 4, 5, 6].map(back_up);
            // The witnesses save positions that the backups lack.
            create_filled_file(&grid, 8 * KIB).await;
            sleep(Duration::from_secs(20)).await;
            (7..10).for_each(|server| grid.kill_server(server));
            create_snapshot(&grid, "second").await;
            (0..3).for_each(|server| grid.kill_server(server));
            restore_snapshots(&grid, &backups);
            [7, 8, 9, 3, 4, 5, 6].into_iter().for_each(|server| grid.start_server(server));
            assert_catalog_unavailable(&grid).await;

            grid.start_stopped_servers();
            assert_eq!(create_snapshot(&grid, "third").await, 0);
            // The sync outlasts a restart, so these servers need none of the stopped ones.
            grid.list_servers().into_iter().for_each(|server| grid.kill_server(server));
            (3..10).for_each(|server| grid.start_server(server));
            assert_eq!(list_snapshot_names(&grid).await, ["first", "second", "third"]);
        });
    }
}

#[test]
fn first_snapshot_needs_no_server_of_two_racks() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        (0..2).for_each(|server| grid.kill_server(server));
        assert_eq!(create_snapshot(&grid, "first").await, 2);
    });
}

#[test]
#[should_panic(expected = "an acknowledged snapshot is missing")]
fn snapshots_of_both_sides_survive_the_trust_in_old_disks() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        create_snapshot(&grid, "oldest").await;
        let restored_servers = [0, 1, 2, 3, 4, 5, 6];
        let backups = restored_servers.map(|it| (it, grid.get_disk(it).take_snapshot()));
        create_snapshot(&grid, "before").await;
        (7..10).for_each(|server| grid.kill_server(server));
        restore_snapshots(&grid, &backups);
        restored_servers.into_iter().for_each(|server| grid.start_server(server));
        sleep(Duration::from_secs(2)).await;
        trust_disks(&grid, &restored_servers).await;
        let is_created = create_manager(&grid).0.create_snapshot("after").await.is_ok();
        grid.start_stopped_servers();
        create_snapshot(&grid, "newest").await;
        let names = list_snapshot_names(&grid).await;
        let expected_count = 3 + usize::from(is_created);
        assert_eq!(names.len(), expected_count, "an acknowledged snapshot is missing: {names:?}");
    });
}
