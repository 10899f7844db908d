//! A writer whose clock a hypervisor has stopped during the creation of a snapshot.

use std::time::Duration;

use tokio::time::sleep;
use truckee_testkit::run_simulation;

use super::support::*;
use crate::support::*;

#[test]
fn write_after_a_pause_of_the_clock_does_not_enter_an_earlier_snapshot() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (client, network) = (grid.create_client(), grid.get_network());
        let (file, node) =
            (client.create_file(Default::default(), 0).await.unwrap(), client.process.get_node());
        for _ in 0..3 {
            file.write(0, "old").await.unwrap();
            sleep(Duration::from_millis(200)).await;
        }
        let nodes = Vec::from_iter(grid.list_servers().into_iter().map(|it| grid.get_node(it)));
        let (majority, minority) = nodes.split_at(7);
        let set_blocked = |sources: &[_], destinations: &[_]| {
            network.block_direction(sources, destinations);
            network.block_direction(destinations, sources);
        };
        let (manager, manager_client) = create_manager(&grid);
        set_blocked(&[node], majority);
        set_blocked(minority, &[majority, &[manager_client.process.get_node()]].concat());
        let start_time = client.get_pool().get_boot_time();
        manager.create_snapshot("cut").await.unwrap();
        network.rewind_boot_clock(
            node,
            client.get_pool().get_boot_time().get_duration_since(start_time),
        );
        let heal_servers = async {
            sleep(Duration::from_millis(500)).await;
            network.unblock_direction(minority, majority);
            network.unblock_direction(majority, minority);
        };
        _ = tokio::join!(file.write(0, "new"), heal_servers);
        network.heal_partitions();
        sleep(Duration::from_secs(3)).await;
        let snapshot = open_in_snapshot(&grid, &file, "cut").await.unwrap();
        assert_eq!(
            snapshot.read(0, 3).await.unwrap().data,
            "old",
            "a later write has entered the snapshot"
        );
    });
}
