//! A server with a new or old disk counts in no quorum of the catalog until it has synced.

use std::time::Duration;

use tokio::time::sleep;
use truckee_client::Error;
use truckee_format::{Hash, encode_to_vec, hash_record};
use truckee_manager::SnapshotError;
use truckee_protocol::{BootHistory, CatalogRequest, Request, ServerState};
use truckee_store::Disk;
use truckee_testkit::{DiskSnapshot, SimulatedGrid, run_simulation};
use truckee_transport::Lane;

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
fn new_roster_during_a_sync_causes_no_refusal() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        sleep(Duration::from_secs(5)).await;
        // The sync waits 100 ms for this server.
        grid.kill_server(9);
        let (client, server) = (grid.create_client(), grid.get_server_id(0));
        let request = Request::Catalog(CatalogRequest::Store);
        let response = client.get_pool().send(server, Lane::Interactive, request, None);
        sleep(Duration::from_millis(50)).await;
        grid.update_roster(|_| {});
        grid.create_client().get_pool().probe(server).await.unwrap().unwrap();
        response.await.unwrap().unwrap();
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

/// Records in the boot history of the stopped `server` that its disk is a copy. A real server infers that from
/// the creation times of its files, which a simulated disk lacks.
fn mark_disk_as_copy(grid: &SimulatedGrid, server: usize) {
    const PATH: &str = "boot-history";
    let file = grid.get_disk(server).open_file(PATH).unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    let (_, mut state): (Hash, (u8, BootHistory, Option<u128>)) =
        borsh::from_slice(&bytes).unwrap();
    state.1.record_copy();
    let content = encode_to_vec(&state);
    file.write_at(0, &[&hash_record(PATH, &content).0[..], &content].concat()).unwrap();
    file.sync_data().unwrap();
}

/// Seven trusted servers are on backups that lack the snapshot "before", and its other holders are stopped.
async fn start_grid_with_trusted_backups() -> SimulatedGrid {
    let grid = start_grid(10, 0);
    create_snapshot(&grid, "oldest").await;
    let restored_servers = [0, 1, 2, 3, 4, 5, 6];
    let backups = restored_servers.map(|it| (it, grid.get_disk(it).take_snapshot()));
    create_snapshot(&grid, "before").await;
    (7..10).for_each(|server| grid.kill_server(server));
    restore_snapshots(&grid, &backups);
    restored_servers.into_iter().for_each(|server| mark_disk_as_copy(&grid, server));
    restored_servers.into_iter().for_each(|server| grid.start_server(server));
    sleep(Duration::from_secs(2)).await;
    trust_disks(&grid, &restored_servers).await;
    grid
}

#[test]
fn copied_disks_sync_the_catalog_before_an_outage_needs_them() {
    run_simulation(async {
        let grid = start_grid(11, 0);
        create_snapshot(&grid, "first").await;
        for server in 0..4 {
            grid.kill_server(server);
            mark_disk_as_copy(&grid, server);
            grid.start_server(server);
            sleep(Duration::from_secs(30)).await;
        }
        (9..11).for_each(|server| grid.kill_server(server));
        create_snapshot(&grid, "second").await;
        assert_eq!(list_snapshot_names(&grid).await, ["first", "second"]);
    });
}

#[test]
fn trusted_old_disks_decide_no_catalog_without_its_holders() {
    run_simulation(async {
        let grid = start_grid_with_trusted_backups().await;
        assert_catalog_unavailable(&grid).await;
        grid.start_stopped_servers();
        create_snapshot(&grid, "newest").await;
        assert_eq!(list_snapshot_names(&grid).await, ["oldest", "before", "newest"]);
    });
}

#[test]
fn trusted_old_disks_decide_the_catalog_once_its_holders_are_marked_lost() {
    run_simulation(async {
        let grid = start_grid_with_trusted_backups().await;
        grid.update_roster(|roster| {
            roster.servers[7..].iter_mut().for_each(|entry| entry.state = ServerState::Lost)
        });
        create_snapshot(&grid, "newest").await;
        assert_eq!(list_snapshot_names(&grid).await, ["oldest", "newest"]);
    });
}
