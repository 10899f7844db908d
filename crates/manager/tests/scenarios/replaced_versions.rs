//! An expected failure: moves do not copy a pinned version that a write has replaced.

use truckee_client::Error;
use truckee_protocol::ServerState;
use truckee_testkit::run_simulation;

use crate::support::{
    KIB, ModeledFile, SimulatedManager, set_server_states, start_grid, wait_until,
};

const FILE_BYTES: u64 = 2048 * KIB;

#[test]
#[should_panic(expected = "the pinned version is unavailable (stopped_count = 10)")]
fn pinned_version_outlasts_the_shutdown_of_its_drained_holders() {
    for stopped_count in [0, 10] {
        run_simulation(async {
            let grid = start_grid(20, 20, 0);
            let ModeledFile { file, contents } = ModeledFile::create(&grid, FILE_BYTES).await;
            let manager = SimulatedManager::start(&grid);
            let reader = grid.create_client().open_file(file.get_capability()).await.unwrap();
            let pinned_reader = reader.pin_latest().await.unwrap();
            file.write(0, vec![0; 4096]).await.unwrap();
            let servers = grid.list_holders(&file);
            set_server_states(&grid, &servers, ServerState::Draining).await;
            wait_until("all shares have moved", async || manager.count_all_moves() == 10).await;
            reader.get_status().await.unwrap();
            servers[..stopped_count].iter().for_each(|server| grid.kill_server(*server));
            match pinned_reader.read(0, FILE_BYTES).await {
                Err(Error::Unavailable(cause)) => panic!(
                    "the pinned version is unavailable (stopped_count = {stopped_count}): {cause}"
                ),
                result => assert!(result.unwrap() == contents),
            }
        });
    }
}
