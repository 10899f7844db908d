//! A new grid loses power, and hosts return reinstalled and without their disks.

use std::time::Duration;

use tokio::time::sleep;
use truckee_client::Encoding;
use truckee_store::MemoryDisk;
use truckee_testkit::{GridOptions, PowerLoss, SimulatedGrid, run_simulation};

use crate::support::{
    KIB, RACK_COUNTS, assert_contents, assert_shares_sound, create_filled_file, reopen_file,
};

/// Returns a grid whose servers have not run yet.
fn create_stopped_grid(rack_count: usize, seed: u64) -> SimulatedGrid {
    let max_disk_delay = Duration::from_millis(1 + seed % 3 * 10);
    let options = GridOptions { seed, max_disk_delay, ..GridOptions::from_rack_count(rack_count) };
    let grid = SimulatedGrid::start(options);
    grid.list_servers().into_iter().for_each(|server| grid.kill_server(server));
    grid
}

async fn reinstall_hosts_after_power_loss(rack_count: usize, seed: u64) {
    let grid = create_stopped_grid(rack_count, seed);
    let (servers, mut random) = (grid.list_servers(), grid.fork_generator());
    // Some servers restart during their first start.
    for server in [servers.clone(), random.choose_subset(&servers, 3)].concat() {
        grid.start_unrecorded_server(server);
        sleep(random.generate_delay(30)).await;
    }
    let (file, contents) = create_filled_file(&grid, 20 * KIB).await;
    sleep(random.generate_delay(3000)).await;
    servers.iter().for_each(|server| grid.cut_power(*server, PowerLoss::DropUnsynced));

    let reinstalled_servers =
        random.choose_subset(&grid.list_holders(&file), 1 + seed as usize % 3);
    let mut real_disks = Vec::new();
    for &server in &reinstalled_servers {
        real_disks.push(grid.get_disk(server).take_snapshot());
        grid.get_disk(server).restore_snapshot(&MemoryDisk::new(0).take_snapshot());
        grid.start_unrecorded_server(server);
    }
    sleep(random.generate_delay(5000)).await;
    grid.start_stopped_servers();
    sleep(Duration::from_secs(20)).await;
    let exit_errors = grid.take_exit_errors();
    assert_eq!(exit_errors.len(), reinstalled_servers.len(), "seed {seed}: {exit_errors:?}");

    for (&server, disk) in reinstalled_servers.iter().zip(&real_disks) {
        assert!(!grid.is_running(server), "seed {seed}");
        grid.get_disk(server).restore_snapshot(disk);
        grid.start_unrecorded_server(server);
    }
    assert_contents(&reopen_file(&grid, &file).await, &contents).await;
    assert_shares_sound(&file).await;
    assert_eq!(grid.take_exit_errors(), []);
}

#[test]
fn reinstalled_host_of_a_new_grid_refuses_an_empty_disk() {
    for (seed, rack_count) in RACK_COUNTS.into_iter().cycle().take(48).enumerate() {
        run_simulation(reinstall_hosts_after_power_loss(rack_count, seed as u64));
    }
}

#[test]
fn new_grid_serves_while_two_racks_have_never_started() {
    run_simulation(async {
        let grid = create_stopped_grid(10, 0);
        (0..8).for_each(|server| grid.start_unrecorded_server(server));
        (8..10).for_each(|server| grid.cut_power(server, PowerLoss::DropUnsynced));
        let (file, contents) = create_filled_file(&grid, 20 * KIB).await;
        assert_contents(&reopen_file(&grid, &file).await, &contents).await;
    });
}

/// Restarts the first `reinstalled_count` of ten hosts without their disks, while the others are down.
async fn assert_reinstalled_hosts_take_no_file(reinstalled_count: usize) {
    let grid = SimulatedGrid::start(GridOptions::default());
    create_filled_file(&grid, 20 * KIB).await;
    sleep(Duration::from_secs(20)).await;
    grid.list_servers().into_iter().for_each(|server| grid.kill_server(server));
    for server in 0..reinstalled_count {
        grid.get_disk(server).restore_snapshot(&MemoryDisk::new(0).take_snapshot());
        grid.start_unrecorded_server(server);
    }
    sleep(Duration::from_secs(20)).await;
    let result = grid.create_client().allocate_file(Encoding::THREE_OF_TEN).await;
    assert!(result.is_err(), "reinstalled hosts have stored a file");
}

#[test]
fn reinstalled_hosts_wait_while_three_racks_are_silent() {
    run_simulation(assert_reinstalled_hosts_take_no_file(7));
}

/// They hold exactly what the servers in `new_grid_serves_while_two_racks_have_never_started` do.
#[test]
#[should_panic(expected = "reinstalled hosts have stored a file")]
fn reinstalled_hosts_wait_while_two_racks_are_silent() {
    run_simulation(assert_reinstalled_hosts_take_no_file(8));
}
