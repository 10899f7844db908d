//! A grid whose file has retained versions, snapshots and extended attributes, and the operations on them.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Edit, Error, ExtendedAttributes, File, LeaseMode};
use truckee_format::ShareIndex;
use truckee_testkit::{SimulatedGrid, run_simulation};

use crate::choices::Choices;
use crate::fixture::{
    CHECKPOINT_DELAY, CONTENTS, FileFixture, Image, build_grid_options, create_filled_file,
    record_exchanges,
};
use crate::workload::{create_manager, run_manager};

const SNAPSHOT_NAME: &str = "first";
const OPERATION_COUNT: u8 = 13;

pub(crate) static HISTORY: LazyLock<FileFixture> =
    LazyLock::new(|| run_simulation(build_history()));

async fn set_attribute(file: &File, value_bytes: usize) -> Result<(), Error> {
    let update = move |attributes: &mut ExtendedAttributes| {
        attributes.insert(b"user.take".into(), vec![1; value_bytes]);
        Ok(())
    };
    file.commit(Edit::new().update_extended_attributes(update)).await.map(drop)
}

async fn build_history() -> FileFixture {
    let grid = SimulatedGrid::start(build_grid_options());
    let (exchanges, (manager, _client)) = (record_exchanges(&grid), create_manager(&grid));
    let file = create_filled_file(&grid).await;
    let add_version = async |name: &str, offset: u64| {
        set_attribute(&file, name.len()).await.unwrap();
        file.write(offset, &CONTENTS[..5000]).await.unwrap();
        file.keep_version(name).await.unwrap();
        file.write(offset, &CONTENTS[..100]).await.unwrap();
        manager.create_snapshot(name).await.unwrap();
        file.write(offset + 4096, &CONTENTS[..100]).await.unwrap();
    };
    add_version(SNAPSHOT_NAME, 300 << 10).await;
    sleep(CHECKPOINT_DELAY).await;
    let checkpointed_image = Image::from_grid(&grid);
    add_version("second", 20 << 20).await;
    let other_capability = create_filled_file(&grid).await.get_capability().clone();
    sleep(Duration::from_millis(100)).await;
    let (image, holder) = (Image::from_grid(&grid), grid.list_holders(&file)[0]);

    let capability = file.get_capability().clone();
    for operation in 0..OPERATION_COUNT {
        let file = grid.create_client().open_file(&capability).await.unwrap();
        run_history_operation(&grid, &file, &mut Choices(&[operation])).await.unwrap();
    }
    let exchanges = exchanges.lock().values().cloned().collect();
    FileFixture { image, checkpointed_image, capability, other_capability, holder, exchanges }
}

/// Runs one operation on `file`. Returns the first bytes of the earlier version that it has read, if any.
/// They equal [`CONTENTS`] unless a writer has changed those.
pub(crate) async fn run_history_operation(
    grid: &SimulatedGrid,
    file: &File,
    choices: &mut Choices<'_>,
) -> Result<Option<Vec<u8>>, Error> {
    let find_named_version = async || {
        let mut versions = file.list_versions().await?.into_iter();
        let reason = "the file has no named version";
        versions.find(|it| it.name.is_some()).map(|it| it.version).ok_or(Error::Rejected { reason })
    };
    let length = CONTENTS.len() as u64;
    match choices.choose_index(OPERATION_COUNT.into()) {
        0 => {
            let reader = file.open_version(find_named_version().await?).await?;
            return Ok(Some(reader.read(0, length).await?.into()));
        }
        1 => {
            let client = grid.create_client().open_snapshot(SNAPSHOT_NAME).await?;
            let past_file = client.open_file(file.get_capability()).await?;
            return Ok(Some(past_file.read(0, length).await?.data.into()));
        }
        2 => drop(file.read_extended_attributes().await?),
        3 => set_attribute(file, choices.choose_item(&[1, 5000, 64 << 10])).await?,
        4 => drop(file.list_version_records().await?),
        5 => drop(file.keep_version("third").await?),
        6 => drop(file.restore_version(find_named_version().await?, Edit::new()).await?),
        7 => file.delete_version(find_named_version().await?).await?,
        8 => drop(file.verify(|_, _| {}).await?),
        9 => drop(file.acquire_lease(LeaseMode::Exclusive).await?),
        10 => {
            file.announce_committer();
            file.submit_message(ShareIndex(0), vec![1; 40]).await;
        }
        11 => {
            let (manager, client) = create_manager(grid);
            let _may_fail = manager.create_snapshot("third").await;
            let _may_fail = manager.delete_snapshot("second").await;
            manager.fetch_grid_status().await;
            client.process.kill_process();
        }
        _ => run_manager(grid).await,
    }
    Ok(None)
}
