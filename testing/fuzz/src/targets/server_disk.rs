//! A grid in which one server starts on mutated files, or with an arbitrary control record.

use std::sync::Arc;

use tokio::time::sleep;
use truckee_protocol::{FileRequest, Reply, Request};
use truckee_store::Store;
use truckee_testkit::SimulatedGrid;
use truckee_transport::Lane;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Verdict;
use crate::choices::Choices;
use crate::damage::{FILE_DISKS, build_damaged_disk};
use crate::fixture::{
    CHECKPOINT_DELAY, FILES, build_fixtures, build_grid_options, run_with_timeout,
};
use crate::workload::{assert_readable, run_operation};

/// Starts the servers and uses the file. One bad disk is within the file's tolerance, so the file
/// must stay readable and no other server may stop. Accepted if the holder still has its share.
async fn use_grid(grid: &SimulatedGrid, choices: &mut Choices<'_>) -> Verdict {
    grid.start_stopped_servers();
    let client = grid.create_client();
    let request = Request::File(FILES.capability.get_file_id(), FileRequest::Inspect);
    let holder = grid.get_server_id(FILES.holder);
    let response = client.get_pool().send(holder, Lane::Interactive, request, None).await;
    let file = client.open_file(&FILES.capability).await.expect("the file does not open");
    for _ in 0..2 {
        let _may_fail = run_operation(grid, &file, choices).await;
        sleep(CHECKPOINT_DELAY).await;
        if choices.choose_one_in(4) {
            grid.start_server(FILES.holder);
        }
    }
    assert_readable(grid, &FILES.capability).await;
    let exits = grid.take_exit_errors();
    assert!(exits.iter().all(|(server, _)| *server == FILES.holder), "{exits:?}");
    matches!(response, Ok(Ok(Reply::Share(_)))).into()
}

pub(super) fn start_on_damaged_disk(script: &[u8]) -> Verdict {
    run_with_timeout(async {
        let mut choices = Choices(script);
        let (image, disk) = build_damaged_disk(&FILE_DISKS, &mut choices);
        let grid = image.restore_grid();
        grid.get_disk(FILES.holder).restore_snapshot(&disk.take_snapshot());
        use_grid(&grid, &mut choices).await
    })
}

fn open_store(grid: &SimulatedGrid) -> Store {
    Store::open(Arc::new(grid.get_disk(FILES.holder)), build_grid_options().server.store).unwrap()
}

pub(super) fn build_control_corpus() -> Vec<Vec<u8>> {
    build_fixtures();
    run_with_timeout(async {
        let store = open_store(&FILES.image.restore_grid());
        let share = store.get_share(FILES.capability.get_file_id()).unwrap().unwrap();
        vec![share.lock().get_control().to_vec()]
    })
}

/// Stores `control` as the holder's control record.
pub(super) fn load_control(control: &[u8]) -> Verdict {
    run_with_timeout(async {
        let grid = FILES.image.restore_grid();
        {
            let store = open_store(&grid);
            let share = store.get_share(FILES.capability.get_file_id()).unwrap().unwrap();
            if share.lock().set_control(control.to_vec().into()).is_err() {
                return Verdict::Rejected;
            }
            let position = share.lock().get_log_position();
            tokio::select! {
                biased;
                result = store.wait_until_durable(position) => result.unwrap(),
                error = store.run() => panic!("the store stopped: {error}"),
            }
        }
        use_grid(&grid, &mut Choices(&xxh3_64_with_seed(control, 0).to_le_bytes())).await
    })
}
