//! Moves that even out the servers' fill.

use std::time::Duration;

use tokio::time::sleep;
use truckee_manager::{GridStatus, MoveReason};
use truckee_testkit::{SimulatedGrid, run_simulation};

use crate::support::*;

/// Longer than the stores' checkpoint interval, so that the data has left the logs.
const CHECKPOINT_TIME: Duration = Duration::from_secs(12);

/// Returns each disk's allocated bytes above `base_bytes`.
fn measure_disks(grid: &SimulatedGrid, base_bytes: u64) -> Vec<f64> {
    let measure_disk =
        |server| grid.get_disk(server).get_allocated_bytes().saturating_sub(base_bytes) as f64;
    grid.list_servers().into_iter().map(measure_disk).collect()
}

#[test]
fn fill_converges_to_within_ten_percent_after_a_rack_is_added() {
    for manager_count in [1, 3] {
        run_simulation(async {
            let grid = start_grid(10, 20, manager_count);
            let log_bytes = grid.get_disk(0).get_allocated_bytes();
            (0..20).for_each(|server| grid.get_disk(server).set_capacity(16 << 20));
            let mut files = ModeledFile::create_many(&grid, 30, 400 * KIB).await;
            files.extend(ModeledFile::create_many(&grid, 50, 200 * KIB).await);
            sleep(CHECKPOINT_TIME).await;
            let initial_peak = measure_disks(&grid, log_bytes).into_iter().fold(0.0, f64::max);
            let managers: Vec<_> =
                (0..manager_count).map(|_| SimulatedManager::start(&grid)).collect();
            let count_moves =
                || managers.iter().map(|manager| manager.count_all_moves()).sum::<u64>();
            (0..2).for_each(|_| _ = grid.add_server(10));
            let log = PlacementLog::install(&grid);
            publish_roster(&grid, |_| {}).await;
            let is_balanced = async || {
                let fills = measure_disks(&grid, log_bytes);
                assert!(fills.iter().all(|fill| *fill <= initial_peak * 1.05), "{fills:?}");
                let mean = fills.iter().sum::<f64>() / fills.len() as f64;
                fills.iter().all(|fill| (fill - mean).abs() <= 0.1 * mean)
            };
            wait_until("the fill is within 10% of the mean", is_balanced).await;
            sleep(Duration::from_secs(30)).await;
            let move_count = count_moves();
            sleep(Duration::from_secs(30)).await;
            assert_eq!(count_moves(), move_count, "the moves have not stopped");
            assert!(is_balanced().await);
            // The new servers need 73 shares.
            println!("{manager_count} managers moved {move_count} shares");
            assert!(move_count < 150, "{move_count} moves");
            log.assert_rack_limit(&grid, 1);
            files[0].assert_intact(&grid).await;
        });
    }
}

#[test]
fn nearly_empty_servers_are_not_rebalanced() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        ModeledFile::create_many(&grid, 20, 64 * KIB).await;
        grid.add_server(10);
        let manager = SimulatedManager::start(&grid);
        sleep(5 * CHECKPOINT_TIME).await;
        assert_eq!(manager.count_all_moves(), 0);
    });
}

#[test]
fn small_shares_do_not_move_to_offset_a_large_one() {
    run_simulation(async {
        let grid = start_grid(15, 15, 0);
        (0..15).for_each(|server| grid.get_disk(server).set_capacity(12 << 20));
        ModeledFile::create_many(&grid, 10, 16 * KIB).await;
        ModeledFile::create(&grid, 10 * 1024 * KIB).await;
        sleep(CHECKPOINT_TIME).await;
        let manager = SimulatedManager::start(&grid);
        sleep(5 * CHECKPOINT_TIME).await;
        assert_eq!(manager.count_all_moves(), 0);
    });
}

fn compute_fill(status: &GridStatus, server: usize) -> f64 {
    1.0 - status.servers[server].free_bytes as f64 / status.servers[server].capacity_bytes as f64
}

#[test]
fn overfull_server_sheds_shares() {
    run_simulation(async {
        let grid = start_grid(12, 12, 0);
        let files = ModeledFile::create_many(&grid, 12, 512 * KIB).await;
        sleep(CHECKPOINT_TIME).await;
        grid.get_disk(0).set_capacity(grid.get_disk(0).get_allocated_bytes() + 300 * KIB);
        sleep(REPAIR_DELAY).await;
        assert!(compute_fill(&survey_grid(&grid).await, 0) > 0.9);
        let manager = SimulatedManager::start(&grid);
        wait_until("it is below 90%", async || compute_fill(&survey_grid(&grid).await, 0) < 0.9)
            .await;
        assert!(manager.count_moves(MoveReason::Overfull) > 0);
        for modeled in &files {
            modeled.assert_intact(&grid).await;
        }
    });
}

#[test]
fn repair_stops_before_it_fills_the_only_target() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        ModeledFile::create_many(&grid, 12, 1024 * KIB).await;
        sleep(CHECKPOINT_TIME).await;
        let target = grid.add_server(10);
        grid.get_disk(target).set_capacity(5 << 20);
        grid.kill_server(0);
        let manager = SimulatedManager::start(&grid);
        sleep(Duration::from_secs(60)).await;
        let (status, move_count) = (survey_grid(&grid).await, manager.count_all_moves());
        assert!((2..12).contains(&move_count), "{move_count} moves");
        assert_eq!(manager.get_progress().blocked_files, 12 - move_count);
        assert!(compute_fill(&status, target) < 0.9, "{:?}", status.servers[target]);
    });
}

#[test]
fn full_server_sheds_shares_to_targets_that_are_nearly_full() {
    run_simulation(async {
        let grid = start_grid(12, 12, 0);
        ModeledFile::create_many(&grid, 12, 512 * KIB).await;
        sleep(CHECKPOINT_TIME).await;
        for server in grid.list_servers() {
            let disk = grid.get_disk(server);
            let free_bytes = if server == 0 { 0 } else { disk.get_allocated_bytes() / 6 };
            disk.set_capacity(disk.get_allocated_bytes() + free_bytes + 128 * KIB);
        }
        let status = survey_grid(&grid).await;
        assert!((1..12).all(|server| compute_fill(&status, server) > 0.85));
        let manager = SimulatedManager::start(&grid);
        wait_until("a share has moved", async || manager.count_moves(MoveReason::Overfull) > 0)
            .await;
    });
}
