//! Creates and reads snapshots, each time through a new process.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_client::{File, Result};
use truckee_manager::{Manager, ManagerOptions};
use truckee_testkit::{Process, SimulatedClient, SimulatedGrid};

use crate::support::assert_contents;

pub fn create_manager(grid: &SimulatedGrid) -> (Arc<Manager>, SimulatedClient) {
    grid.create_custom_manager(ManagerOptions {
        repair_delay: Duration::from_secs(4),
        ..Default::default()
    })
}

pub fn start_manager(grid: &SimulatedGrid) -> Process {
    let (manager, client) = create_manager(grid);
    client.process.spawn_task(async move { manager.run().await });
    client.process
}

/// Returns the number of servers that have not confirmed the snapshot.
pub async fn create_snapshot(grid: &SimulatedGrid, name: &str) -> usize {
    let start_time = Instant::now();
    let unconfirmed_servers = create_manager(grid).0.create_snapshot(name).await.unwrap();
    assert!(start_time.elapsed() < Duration::from_secs(10), "{:?}", start_time.elapsed());
    unconfirmed_servers.len()
}

pub async fn delete_snapshot(grid: &SimulatedGrid, name: &str) {
    create_manager(grid).0.delete_snapshot(name).await.unwrap();
}

pub async fn list_snapshot_names(grid: &SimulatedGrid) -> Vec<String> {
    let catalog = grid.create_client().fetch_catalog().await.unwrap();
    catalog.snapshots.iter().map(|snapshot| snapshot.name.clone()).collect()
}

pub async fn open_in_snapshot(grid: &SimulatedGrid, file: &File, name: &str) -> Result<File> {
    grid.create_client().open_snapshot(name).await?.open_file(file.get_capability()).await
}

pub async fn assert_snapshot_contents(
    grid: &SimulatedGrid,
    file: &File,
    name: &str,
    expected: &[u8],
) {
    assert_contents(&open_in_snapshot(grid, file, name).await.unwrap(), expected).await;
}
