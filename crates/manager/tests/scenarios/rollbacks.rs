//! A manager as a witness of rollbacks, and the forks in its status.

use truckee_client::Encoding;
use truckee_manager::ServerHealth;
use truckee_testkit::{DiskSnapshot, SimulatedGrid, run_simulation};

use crate::support::{REPAIR_DELAY, SimulatedManager, start_grid, survey_grid, wait_until};

fn take_snapshots(grid: &SimulatedGrid) -> Vec<DiskSnapshot> {
    grid.list_servers().into_iter().map(|server| grid.get_disk(server).take_snapshot()).collect()
}

/// Restarts the first servers on `snapshots`.
fn restore_snapshots(grid: &SimulatedGrid, snapshots: &[DiskSnapshot]) {
    for (server, snapshot) in snapshots.iter().enumerate() {
        grid.kill_server(server);
        grid.get_disk(server).restore_snapshot(snapshot);
        grid.start_server(server);
    }
}

#[test]
fn manager_exposes_a_rollback_of_every_server() {
    run_simulation(async {
        let grid = start_grid(10, 10, 1);
        let manager = SimulatedManager::start(&grid);
        let file = grid.create_client().create_file(Encoding::default(), 0).await.unwrap();
        tokio::time::sleep(REPAIR_DELAY).await;
        let snapshots = take_snapshots(&grid);
        file.write(0, &b"lost"[..]).await.unwrap();
        tokio::time::sleep(4 * REPAIR_DELAY).await;
        restore_snapshots(&grid, &snapshots);

        wait_until("every server is rolled back", async || {
            manager.get_status().servers.iter().all(|it| it.health == ServerHealth::RolledBack)
        })
        .await;
        let reopened = grid.create_client().open_file(file.get_capability()).await.unwrap();
        assert!(reopened.get_status().await.is_err());
        assert!(!survey_grid(&grid).await.can_lose_two_racks);
    });
}

#[test]
fn fork_is_reported_and_neither_repaired_nor_blamed_on_a_server() {
    run_simulation(async {
        let grid = start_grid(10, 10, 2);
        let file = grid.create_client().create_file(Encoding::default(), 0).await.unwrap();
        tokio::time::sleep(REPAIR_DELAY).await;
        let (base, mut branches) = (take_snapshots(&grid), Vec::new());
        for contents in [b"first", b"other"] {
            // No witness outlives a rollback of the whole grid.
            restore_snapshots(&grid, &base);
            let writer = grid.create_client().open_file(file.get_capability()).await.unwrap();
            writer.write(0, &contents[..]).await.unwrap();
            tokio::time::sleep(REPAIR_DELAY).await;
            branches.push(take_snapshots(&grid));
        }
        let manager = SimulatedManager::start(&grid);
        restore_snapshots(&grid, &branches[0][..3]);
        tokio::time::sleep(30 * REPAIR_DELAY).await;

        let status = survey_grid(&grid).await;
        let [forked] = &status.forked_files[..] else { panic!("{:?}", status.forked_files) };
        assert_eq!(forked.file_id, file.get_capability().get_file_id().to_string());
        assert_eq!((forked.version, forked.servers.len()), (2, 10));
        assert!(!status.can_lose_two_racks);
        assert_eq!((status.files.unreadable, status.files.unwritable), (1, 1));
        assert_eq!((manager.count_all_moves(), manager.list_quarantined_servers()), (0, vec![]));
    });
}
