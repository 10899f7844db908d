//! Ordinary operations of the production client and manager, for a grid in any state.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use tokio::time::timeout;
use truckee_client::{Capability, Edit, Error, File};
use truckee_manager::{Manager, ManagerOptions};
use truckee_protocol::Role;
use truckee_testkit::{SimulatedClient, SimulatedGrid};

use crate::choices::Choices;
use crate::fixture::CONTENTS;

/// In simulated time. It is long enough for a scan, a move and some audits.
const MANAGER_RUN_TIME: Duration = Duration::from_secs(6);

/// Returns the first bytes of the file, through a new client.
pub(crate) async fn read_contents(
    grid: &SimulatedGrid,
    capability: &Capability,
) -> Result<Vec<u8>, Error> {
    let file = grid.create_client().open_file(capability).await?;
    Ok(file.read(0, CONTENTS.len() as u64).await?.data.into())
}

pub(crate) async fn assert_readable(grid: &SimulatedGrid, capability: &Capability) {
    let contents = read_contents(grid, capability).await.expect("the file is unreadable");
    assert!(contents == CONTENTS, "a read returned wrong data");
}

pub(crate) fn assert_servers_running(grid: &SimulatedGrid) {
    assert_eq!(grid.take_exit_errors(), [], "a server stopped");
}

/// Returns a manager that is not running, and the client that owns its process.
pub(crate) fn create_manager(grid: &SimulatedGrid) -> (Arc<Manager>, SimulatedClient) {
    let client = grid.create_client_with_role(Role::Manager);
    let (pool, entropy) = (client.get_pool().clone(), client.get_entropy().clone());
    let options = ManagerOptions { repair_delay: Duration::from_secs(2), ..Default::default() };
    let manager =
        Manager::new(pool, client.key.clone(), client.credential.clone(), entropy, options)
            .unwrap();
    (manager, client)
}

pub(crate) async fn run_manager(grid: &SimulatedGrid) {
    let (manager, client) = create_manager(grid);
    let _elapsed = timeout(MANAGER_RUN_TIME, manager.run()).await;
    manager.visit_files(drop).await;
    client.process.kill_process();
}

/// Runs one operation on `file`. It writes only past [`CONTENTS`].
pub(crate) async fn run_operation(
    grid: &SimulatedGrid,
    file: &File,
    choices: &mut Choices<'_>,
) -> Result<(), Error> {
    let offset = choices.choose_item(&[30_000, 300 << 10, 4 << 20, 20 << 20]);
    match choices.choose_index(14) {
        0 | 1 => drop(file.write(offset, &CONTENTS[..6000]).await?),
        2 => drop(file.append(&CONTENTS[..100]).await?),
        3 => drop(file.commit(Edit::new().zero(offset, 1 << 20).set_size(offset + 1)).await?),
        4 => drop(file.read(offset, 20_000).await?),
        5 => {
            let reader = file.pin_latest().await?;
            reader.list_data_ranges(0, reader.get_status().size, 16).await?;
            reader.read(offset, 20_000).await?;
        }
        6 => drop(file.check().await?),
        7 => drop(file.verify(|_, _| {}).await?),
        8 => {
            let salvaged = grid.create_client().salvage_file(file.get_capability()).await?;
            salvaged.stream_contents().take(1).try_for_each(async |_| Ok(())).await?;
        }
        9 => drop(grid.create_client().create_file(file.get_encoding(), offset).await?),
        10 => drop(file.settle_writes().await?),
        11 => _ = grid.create_client().measure_capacity().await,
        _ => run_manager(grid).await,
    }
    Ok(())
}
