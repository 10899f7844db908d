//! No client's clock, and no minority of the servers' clocks, ends a retained version early.

use std::time::Duration;

use truckee_client::{DEFAULT_VERSION_RETENTION, Edit, File, Retention, Version};
use truckee_testkit::{SimulatedGrid, run_simulation};

use crate::support::*;

const MONTH_SECONDS: i64 = 30 * 86_400;

async fn save_version(file: &File) {
    file.commit(Edit::new().write(0, "saved").retain_parent(Retention::Always)).await.unwrap();
}

async fn list_numbers(grid: &SimulatedGrid, file: &File) -> Vec<u64> {
    let versions = reopen_file(grid, file).await.list_versions().await.unwrap();
    versions.iter().map(|it| it.version.0).collect()
}

#[test]
fn wrong_clocks_shorten_no_version() {
    let cases = [(4, 1, 1), (4, -1, -1), (4, 1, -1), (4, -1, 1), (10, -1, 0)];
    for (seed, (server_count, server_sign, client_sign)) in (0..20).zip(cases.into_iter().cycle()) {
        run_simulation(async {
            let grid = start_grid(10, seed);
            let (file, _) = create_filled_file(&grid, 8 * KIB).await;
            save_version(&file).await;
            let (network, client) = (grid.get_network(), grid.create_client());
            network.set_clock_offset(client.process.get_node(), client_sign * MONTH_SECONDS);
            // The wrong clocks answer first.
            (4..10).for_each(|it| {
                network.set_extra_delay(grid.get_node(it), Duration::from_millis(5))
            });
            let nodes = (0..server_count).map(|server| grid.get_node(server));
            nodes.clone().for_each(|it| network.set_clock_offset(it, server_sign * MONTH_SECONDS));
            let skewed_file = client.open_file(file.get_capability()).await.unwrap();
            save_version(&skewed_file).await;
            assert_eq!(skewed_file.list_versions().await.unwrap().len(), 2, "seed {seed}");
            nodes.for_each(|node| network.set_clock_offset(node, 0));
            grid.get_wall_clock().advance_time(DEFAULT_VERSION_RETENTION - Duration::from_mins(1));
            assert_eq!(list_numbers(&grid, &file).await, [2, 1], "seed {seed}");
        });
    }
}

#[test]
fn save_after_a_pause_that_stopped_the_clients_clocks_retains_its_parent() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let client = grid.create_client();
        let file = client.create_file(Default::default(), 8 * KIB).await.unwrap();
        save_version(&file).await;
        grid.get_wall_clock().advance_time(Duration::from_secs(MONTH_SECONDS as u64));
        grid.get_network().set_clock_offset(client.process.get_node(), -MONTH_SECONDS);
        let edit = Edit::new().write(0, "later").retain_parent(Retention::Always);
        let replaced_version = file.commit(edit).await.unwrap().version.0 - 1;
        assert_eq!(list_numbers(&grid, &file).await, [replaced_version]);
    });
}

#[test]
fn versions_are_readable_on_two_of_four_racks() {
    run_simulation(async {
        let options = truckee_testkit::GridOptions::from_rack_count(4);
        let grid =
            SimulatedGrid::start(truckee_testkit::GridOptions { server_count: 8, ..options });
        let encoding = truckee_client::Encoding::default();
        let file = grid.create_client().allocate_file(encoding).await.unwrap();
        file.write(0, "first").await.unwrap();
        save_version(&file).await;
        wait_until_current(&file).await;
        [0, 1, 4, 5].into_iter().for_each(|server| grid.kill_server(server));
        assert_eq!(list_numbers(&grid, &file).await, [1]);
        let reader = reopen_file(&grid, &file).await.open_version(Version(1)).await.unwrap();
        assert_eq!(reader.read(0, 9).await.unwrap(), "first");
    });
}

/// The proposal expires with its stamp, so the writer commits an empty version first.
#[test]
fn slow_conditional_save_with_a_short_retention_succeeds() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let ((created, _), client) =
            (create_filled_file(&grid, 8 * KIB).await, grid.create_client());
        client.set_version_retention(Duration::from_hours(1));
        let file = client.open_file(created.get_capability()).await.unwrap();
        let version = file.get_status().await.unwrap().version;
        grid.get_network().set_link_rate(client.process.get_node(), Some(1_000_000));
        let edit = Edit::new().write(0, vec![1; 200 << 10]).retain_parent(Retention::Always);
        match file.commit(edit.if_version(version)).await {
            Err(truckee_client::Error::Conflict { .. }) => panic!("a lone writer gets a conflict"),
            result => _ = result.unwrap(),
        }
    });
}
