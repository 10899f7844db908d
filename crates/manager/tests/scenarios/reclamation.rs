//! Space comes back after deletion and after abandoned work, and rot heals in place.

use std::time::Duration;

use tokio::io::AsyncReadExt;
use tokio::time::sleep;
use truckee_client::{Edit, Encoding, Error, StreamPosition};
use truckee_protocol::{FileRequest, PIN_LIFETIME, ServerState};
use truckee_testkit::{GridOptions, SimulatedGrid, run_simulation};

use crate::failures::drop_manager_requests;
use crate::support::*;

fn count_all_layer_files(grid: &SimulatedGrid) -> usize {
    grid.list_servers().into_iter().map(|server| count_data_files(grid, server)).sum()
}

fn measure_all_disks(grid: &SimulatedGrid) -> u64 {
    grid.list_servers().into_iter().map(|server| grid.get_disk(server).get_allocated_bytes()).sum()
}

#[test]
fn deletion_frees_every_holder_and_never_resurrects() {
    run_simulation(async {
        let grid = start_grid(12, 12, 0);
        let (modeled, manager) =
            (ModeledFile::create(&grid, 512 * KIB).await, SimulatedManager::start(&grid));
        let original_holders = grid.list_holders(&modeled.file);
        sleep(3 * REPAIR_DELAY).await;
        // Two former holders and three members miss the deletion.
        original_holders[..2].iter().for_each(|server| grid.kill_server(*server));
        wait_until_healthy(&grid).await;
        original_holders[2..4].iter().for_each(|server| grid.kill_server(*server));
        let isolated = grid.get_node(original_holders[4]);
        grid.get_network().isolate_nodes(&[isolated]);
        modeled.file.delete().await.unwrap();
        sleep(10 * REPAIR_DELAY).await;
        assert!(original_holders[..5].iter().all(|server| count_data_files(&grid, *server) > 0));

        grid.get_network().reset_connections(isolated, 100);
        grid.get_network().heal_partitions();
        grid.start_stopped_servers();
        for _ in 0..30 {
            let file = grid.create_client().open_file(modeled.file.get_capability()).await.unwrap();
            assert!(matches!(file.read(0, 1).await, Err(Error::Deleted)));
            assert!(matches!(file.write(0, "again").await, Err(Error::Deleted)));
            sleep(Duration::from_millis(20)).await;
        }
        wait_until("no server holds data", async || count_all_layer_files(&grid) == 0).await;
        let counts = survey_grid(&grid).await.files;
        assert_eq!((counts.total, counts.deleted), (0, 1));
        assert!(manager.count_all_moves() >= 2);
    });
}

#[test]
fn deleted_file_stays_provably_deleted_after_its_holders_die() {
    run_simulation(async {
        let grid = start_grid(20, 20, 0);
        let (modeled, manager) =
            (ModeledFile::create(&grid, 4 * KIB).await, SimulatedManager::start(&grid));
        modeled.file.delete().await.unwrap();
        for (pair_count, pair) in (1..).zip(grid.list_holders(&modeled.file).chunks(2)) {
            pair.iter().for_each(|server| grid.kill_server(*server));
            wait_until("both have moved", async || manager.count_all_moves() == 2 * pair_count)
                .await;
        }
        let file = grid.create_client().open_file(modeled.file.get_capability()).await.unwrap();
        assert!(matches!(file.read(0, 1).await, Err(Error::Deleted)));
    });
}

#[test]
fn abandoned_target_and_creation_are_removed() {
    run_simulation(async {
        let grid = start_grid(11, 11, 0);
        let modeled = ModeledFile::create(&grid, 512 * KIB).await;
        grid.create_client().allocate_file(Encoding::default()).await.unwrap();
        let holders = grid.list_holders(&modeled.file);
        let target = (0..11).find(|server| !holders.contains(server)).unwrap();
        drop_manager_requests(&grid, &holders, |request| {
            matches!(request, FileRequest::PromisePlacement(_))
        });
        set_server_states(&grid, &holders[..1], ServerState::Draining).await;
        let manager = SimulatedManager::start(&grid);
        wait_until("the target has its copy", async || count_data_files(&grid, target) > 0).await;
        manager.client.process.kill_process();
        assert_eq!(survey_grid(&grid).await.files.unfinished, 1);

        // A running manager must not keep either of them alive.
        set_server_states(&grid, &holders[..1], ServerState::Active).await;
        let _manager = SimulatedManager::start_with_options(&grid, Default::default());
        sleep(GridOptions::default().server.abandonment_timeout + Duration::from_secs(1000)).await;
        assert_eq!(count_data_files(&grid, target), 0);
        let counts = survey_grid(&grid).await.files;
        assert_eq!((counts.total, counts.unfinished, counts.unconfirmed), (1, 0, 0));
        modeled.assert_intact(&grid).await;
    });
}

#[test]
fn staging_and_pin_of_a_dead_client_are_reclaimed() {
    run_simulation(async {
        let grid = SimulatedGrid::start(GridOptions::default());
        let mut modeled = ModeledFile::create(&grid, 1024 * KIB).await;
        sleep(3 * REPAIR_DELAY).await;
        let (base_bytes, client) = (measure_all_disks(&grid), grid.create_client());
        let file = client.open_file(modeled.file.get_capability()).await.unwrap();
        let _pin = file.pin_latest().await.unwrap();
        modeled.contents.reverse();
        modeled.file.write(0, modeled.contents.clone()).await.unwrap();
        sleep(3 * REPAIR_DELAY).await;
        let pinned_bytes = measure_all_disks(&grid);
        assert!(pinned_bytes > base_bytes + 3072 * KIB);

        let (_open_writer, stalled_reader) = tokio::io::duplex(1);
        let source = tokio::io::repeat(7).take(24 << 20).chain(stalled_reader);
        client.process.spawn_task(async move {
            file.write_stream(StreamPosition::Replace, source, Edit::new()).await
        });
        sleep(3 * REPAIR_DELAY).await;
        assert!(measure_all_disks(&grid) > pinned_bytes + (16 << 20));
        client.process.kill_process();
        sleep(GridOptions::default().server.store.staging_timeout + 2 * PIN_LIFETIME).await;
        assert!(measure_all_disks(&grid) < base_bytes + 512 * KIB);
        modeled.assert_intact(&grid).await;
    });
}

/// Flips bits in the data of `server`, and restarts it to empty its caches.
fn corrupt_data(grid: &SimulatedGrid, server: usize, bit_count: usize) {
    for _ in 0..bit_count {
        grid.get_disk(server).corrupt_random_byte(|path| path == "records.0").unwrap();
    }
    grid.start_server(server);
}

#[test]
fn background_scrubbing_heals_rot_without_a_manager() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let modeled = ModeledFile::create(&grid, 1024 * KIB).await;
        sleep(3 * REPAIR_DELAY).await;
        grid.list_servers()[..3].iter().for_each(|server| corrupt_data(&grid, *server, 20));
        sleep(GridOptions::default().server.scrub_interval + Duration::from_secs(60)).await;
        modeled.assert_intact(&grid).await;
    });
}

#[test]
fn audits_heal_rot_in_place_and_quarantine_nobody() {
    run_simulation(async {
        let grid = start_grid(12, 12, 0);
        let modeled = ModeledFile::create(&grid, 256 * KIB).await;
        sleep(3 * REPAIR_DELAY).await;
        grid.list_holders(&modeled.file)[..2]
            .iter()
            .for_each(|server| corrupt_data(&grid, *server, 30));
        let manager = SimulatedManager::start(&grid);
        wait_until("both have healed", async || manager.get_progress().healed_blocks >= 2).await;
        sleep(Duration::from_secs(120)).await;
        assert_eq!((manager.count_all_moves(), manager.list_quarantined_servers()), (0, vec![]));
        modeled.assert_intact(&grid).await;
    });
}
