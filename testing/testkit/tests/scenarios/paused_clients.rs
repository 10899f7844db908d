//! Clients that are paused during an operation or a lease.

use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Client, Edit, Encoding, Error, LeaseMode};
use truckee_testkit::run_simulation;

use crate::old_disks::start_servers;
use crate::support::{create_filled_file, start_grid, wait_until_current};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn applied_write_is_not_reported_as_deleted() {
    // With 5 versions, the write's root stays in the history.
    for version_count in [5, 200] {
        run_simulation(async {
            let grid = start_grid(10, 3);
            let ((rival, _), client) = (create_filled_file(&grid, 3).await, grid.create_client());
            let (network, node) = (grid.get_network(), client.process.get_node());
            let file = client.open_file(rival.get_capability()).await.unwrap();
            file.write(0, "old").await.unwrap();
            sleep(SECOND / 10).await;
            let servers = grid.list_servers().into_iter().map(|server| grid.get_node(server));
            network.block_direction(&servers.collect::<Vec<_>>(), &[node]);
            let write = client.process.spawn_task(async move { file.write(0, "new").await });
            sleep(SECOND / 10).await;
            network.set_paused(node, true);
            sleep(SECOND).await;
            assert_eq!(rival.read(0, 3).await.unwrap().data, "new");
            for _ in 0..version_count {
                rival.commit(Edit::new().set_metadata([1])).await.unwrap();
            }
            rival.delete().await.unwrap();
            sleep(SECOND).await;
            network.reset_connections(node, 100);
            network.heal_partitions();
            network.set_paused(node, false);
            match write.await.unwrap() {
                Ok(_) | Err(Error::Indeterminate { .. } | Error::OutcomeUnknown { .. }) => {}
                Err(Error::Deleted) => panic!(
                    "an applied write failed with Error::Deleted (version_count = {version_count})"
                ),
                Err(error) => panic!("unexpected error: {error}"),
            }
        });
    }
}

#[test]
fn lease_of_a_paused_holder_outlasts_a_restart() {
    for should_restart in [false, true] {
        run_simulation(async {
            let grid = start_grid(10, 4);
            let ((rival, _), client) = (create_filled_file(&grid, 3).await, grid.create_client());
            wait_until_current(&rival).await;
            let holder = client.open_file(rival.get_capability()).await.unwrap();
            let _lease = holder.acquire_lease(LeaseMode::Exclusive).await.unwrap();
            grid.get_network().set_paused(client.process.get_node(), true);
            if should_restart {
                start_servers(&grid, &grid.list_holders(&rival));
            }
            // This is a third of the lease's lifetime.
            sleep(4 * SECOND).await;
            match rival.acquire_lease(LeaseMode::Exclusive).await {
                Err(Error::Leased { .. }) => {}
                Err(error) => panic!("unexpected error: {error}"),
                Ok(_) => panic!(
                    "a rival acquired an unexpired exclusive lease (should_restart = {should_restart})"
                ),
            }
        });
    }
}

#[test]
fn creation_that_is_paused_at_any_time_has_all_shares() {
    for pause_start_ms in 0..60 {
        run_simulation(async {
            let grid = start_grid(10, pause_start_ms);
            sleep(SECOND).await;
            let (client, network) = (grid.create_client(), grid.get_network());
            // These servers are the last to finish their handshakes.
            for server in 0..=pause_start_ms as usize % 3 {
                network.set_extra_delay(grid.get_node(server), Duration::from_millis(4));
            }
            let creator = Client::clone(&client);
            let creation = client.process.spawn_task(async move {
                let file = creator.create_file(Encoding::default(), 1).await.unwrap();
                creator.flush_requests().await;
                file.get_capability().clone()
            });
            sleep(Duration::from_millis(pause_start_ms)).await;
            // No task runs during the jump.
            tokio::time::advance(12 * SECOND).await;
            let capability = creation.await.unwrap();
            client.process.kill_process();
            let file = grid.create_client().open_file(&capability).await.unwrap();
            let report = file.check().await.unwrap();
            assert!(report.is_healthy(), "pause_start_ms = {pause_start_ms}: {report:?}");
        });
    }
}
