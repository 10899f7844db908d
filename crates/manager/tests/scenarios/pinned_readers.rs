//! Readers whose pinned version outlasts the moves of its shares.

use std::time::Duration;

use tokio::time::sleep;
use truckee_protocol::{PIN_LIFETIME, ServerState};
use truckee_testkit::run_simulation;

use crate::support::{
    KIB, ModeledFile, SimulatedManager, count_data_files, set_server_states, start_grid, wait_until,
};

const FILE_BYTES: u64 = 2048 * KIB;

#[test]
fn former_members_serve_a_replaced_version_until_its_pin_ends() {
    run_simulation(async {
        let grid = start_grid(20, 20, 0);
        let (file, manager) =
            (ModeledFile::create(&grid, FILE_BYTES).await.file, SimulatedManager::start(&grid));
        let expected = file.read(0, FILE_BYTES).await.unwrap().data;
        let client = grid.create_client();
        let reader = client.open_file(file.get_capability()).await.unwrap();
        let pinned_reader = reader.pin_latest().await.unwrap();
        file.write(0, vec![0; 4096]).await.unwrap();
        let servers = grid.list_holders(&file);
        for (move_count, server) in (1..).zip(&servers) {
            set_server_states(&grid, &[*server], ServerState::Draining).await;
            wait_until("the share has moved", async || manager.count_all_moves() == move_count)
                .await;
            reader.get_status().await.unwrap();
        }
        sleep(3 * PIN_LIFETIME).await;
        grid.kill_server(servers[0]);
        assert!(pinned_reader.read(0, FILE_BYTES).await.unwrap() == expected);

        drop(pinned_reader);
        sleep(Duration::from_secs(20)).await;
        assert!(servers[1..].iter().all(|server| count_data_files(&grid, *server) == 0));
    });
}

#[test]
fn pin_of_an_idle_reader_reaches_the_new_members() {
    run_simulation(async {
        let grid = start_grid(20, 20, 0);
        let (file, manager) =
            (ModeledFile::create(&grid, FILE_BYTES).await.file, SimulatedManager::start(&grid));
        let expected = file.read(0, FILE_BYTES).await.unwrap().data;
        let reader = grid.create_client().open_file(file.get_capability()).await.unwrap();
        let pinned_reader = reader.pin_latest().await.unwrap();
        let servers = grid.list_holders(&file);
        set_server_states(&grid, &servers, ServerState::Draining).await;
        wait_until("all shares have moved", async || manager.count_all_moves() == 10).await;
        sleep(PIN_LIFETIME).await;
        file.write(0, vec![0; 4096]).await.unwrap();
        servers.iter().for_each(|server| grid.kill_server(*server));
        sleep(3 * PIN_LIFETIME).await;
        assert!(pinned_reader.read(0, FILE_BYTES).await.unwrap() == expected);
    });
}

#[test]
fn drain_back_to_former_members_waits_for_their_pins_and_a_repair_does_not() {
    run_simulation(async {
        let grid = start_grid(20, 20, 0);
        let (file, manager) =
            (ModeledFile::create(&grid, FILE_BYTES).await.file, SimulatedManager::start(&grid));
        let expected = file.read(0, FILE_BYTES).await.unwrap().data;
        let reader = grid.create_client().open_file(file.get_capability()).await.unwrap();
        let pinned_reader = reader.pin_latest().await.unwrap();
        file.write(0, vec![0; 4096]).await.unwrap();
        let wait_for_moves = async |move_count| {
            wait_until("the shares have moved", async || manager.count_all_moves() >= move_count)
                .await
        };
        let old_servers = grid.list_holders(&file);
        let new_servers = Vec::from_iter((0..20).filter(|server| !old_servers.contains(server)));
        set_server_states(&grid, &old_servers, ServerState::Draining).await;
        wait_for_moves(10).await;
        set_server_states(&grid, &old_servers, ServerState::Active).await;
        set_server_states(&grid, &new_servers, ServerState::Draining).await;
        set_server_states(&grid, &new_servers[..1], ServerState::Lost).await;
        wait_for_moves(11).await;
        sleep(2 * PIN_LIFETIME).await;
        assert!(pinned_reader.read(0, FILE_BYTES).await.unwrap() == expected);

        drop(pinned_reader);
        wait_for_moves(20).await;
    });
}
