//! Moves do not copy a pinned version that a write has replaced, so its holders' drain waits for it.

use truckee_protocol::ServerState;
use truckee_testkit::{SimulatedGrid, run_simulation};

use crate::support::{
    KIB, ModeledFile, SimulatedManager, set_server_states, start_grid, survey_grid, wait_until,
};

const FILE_BYTES: u64 = 2048 * KIB;

/// Returns the servers whose drain is reported as finished.
async fn select_drained_servers(grid: &SimulatedGrid, servers: &[usize]) -> Vec<usize> {
    let status = survey_grid(grid).await;
    servers.iter().copied().filter(|server| status.servers[*server].assigned_shares == 0).collect()
}

#[test]
fn pinned_version_outlasts_the_shutdown_of_its_drained_holders() {
    for is_replaced in [true, false] {
        run_simulation(async {
            let grid = start_grid(20, 20, 0);
            let ModeledFile { file, contents } = ModeledFile::create(&grid, FILE_BYTES).await;
            let manager = SimulatedManager::start(&grid);
            let reader = grid.create_client().open_file(file.get_capability()).await.unwrap();
            let pinned_reader = reader.pin_latest().await.unwrap();
            if is_replaced {
                file.write(0, vec![0; 4096]).await.unwrap();
            }
            let servers = grid.list_holders(&file);
            set_server_states(&grid, &servers, ServerState::Draining).await;
            wait_until("all shares have moved", async || manager.count_all_moves() == 10).await;
            tokio::time::sleep(truckee_protocol::PIN_LIFETIME).await;
            let drained_servers = select_drained_servers(&grid, &servers).await;
            drained_servers.iter().for_each(|server| grid.kill_server(*server));
            assert!(pinned_reader.read(0, FILE_BYTES).await.unwrap() == contents);
            // A pin that the new members have too delays no drain.
            assert_eq!(drained_servers.len(), if is_replaced { 0 } else { 10 });

            drop(pinned_reader);
            let is_drained = async || select_drained_servers(&grid, &servers).await == servers;
            wait_until("the drain has finished", is_drained).await;
        });
    }
}
