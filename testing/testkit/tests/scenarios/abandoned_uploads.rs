//! The limits on uploads, and uploads whose clients have died.

use std::time::Duration;

use tokio::io::{AsyncReadExt, duplex};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use truckee_client::{Edit, Encoding, Error, File, StreamPosition, WriteReceipt};
use truckee_testkit::{GridOptions, SimulatedClient, SimulatedGrid, run_simulation};

use crate::support::{MIB, assert_contents, assert_shares_sound, create_filled_file};

/// A stream of this length goes to a staging.
const STAGED_BYTES: u64 = 5 * MIB;

fn start_grid(staging_count: usize) -> SimulatedGrid {
    let mut options = GridOptions::default();
    options.server.store.staging_count = staging_count;
    SimulatedGrid::start(options)
}

/// Starts an upload to `file`, or to a new file, whose input never ends.
async fn start_upload(
    client: &SimulatedClient,
    file: Option<&File>,
) -> JoinHandle<Result<WriteReceipt, Error>> {
    let file = match file {
        Some(file) => client.open_file(file.get_capability()).await.unwrap(),
        None => client.create_file(Encoding::default(), 0).await.unwrap(),
    };
    let task = client.process.spawn_task(async move {
        let (_writer, endless_reader) = duplex(1);
        let input = tokio::io::repeat(1).take(STAGED_BYTES).chain(endless_reader);
        file.write_stream(StreamPosition::Replace, input, Edit::new()).await
    });
    sleep(Duration::from_secs(1)).await;
    task
}

async fn assert_refused(client: &SimulatedClient, file: Option<&File>, expected_limit: &str) {
    let error = start_upload(client, file).await.await.unwrap().unwrap_err();
    assert!(error.to_string().contains(expected_limit), "{error}");
}

async fn assert_upload_succeeds(file: &File) {
    let data = vec![2; 2 * STAGED_BYTES as usize];
    file.write_stream(StreamPosition::Replace, &data[..], Edit::new()).await.unwrap();
    assert_contents(file, &data).await;
}

#[test]
fn killed_uploads_block_no_other_upload() {
    for (staging_count, shares_file) in [(4, false), (1024, true)] {
        run_simulation(async {
            let grid = start_grid(staging_count);
            let (file, _) = create_filled_file(&grid, 1).await;
            for _ in 0..13 {
                let client = grid.create_client();
                assert!(!start_upload(&client, shares_file.then_some(&file)).await.is_finished());
                client.process.kill_process();
            }
            assert_upload_succeeds(&file).await;
        });
    }
}

#[test]
fn live_uploads_meet_named_limits_and_leave_a_reserve_for_repair() {
    run_simulation(async {
        let grid = start_grid(4);
        let (file, _) = create_filled_file(&grid, 1).await;
        let [first, second] = [(); 2].map(|()| grid.create_client());
        // Server 0 misses a large write, and reaches no peer until all uploads have begun.
        grid.kill_server(0);
        assert_upload_succeeds(&file).await;
        let peers: Vec<_> = (1..10).map(|server| grid.get_node(server)).collect();
        grid.get_network().block_direction(&peers, &[grid.get_node(0)]);
        grid.start_server(0);

        start_upload(&first, None).await;
        start_upload(&first, None).await;
        assert_refused(&first, None, "2 uploads for one credential").await;
        assert!(!start_upload(&second, None).await.is_finished());
        assert_refused(&second, None, "3 uploads for one server").await;
        grid.get_network().heal_partitions();
        assert_shares_sound(&file).await;
    });
}

#[test]
fn cancelled_uploads_leave_no_staging_behind_a_full_link() {
    run_simulation(async {
        let grid = start_grid(1024);
        let (file, _) = create_filled_file(&grid, 1).await;
        let client = grid.create_client();
        let cancelled_file = client.open_file(file.get_capability()).await.unwrap();
        let other_file = client.create_file(Encoding::default(), 0).await.unwrap();
        grid.get_network().set_link_rate(client.process.get_node(), Some(20_000_000));
        let data = vec![1; 4 * STAGED_BYTES as usize];
        let cancel_uploads = async {
            sleep(Duration::from_secs(1)).await;
            for _ in 0..20 {
                let upload =
                    cancelled_file.write_stream(StreamPosition::Replace, &data[..], Edit::new());
                assert!(timeout(Duration::from_millis(300), upload).await.is_err());
            }
        };
        let upload = other_file.write_stream(StreamPosition::Replace, &data[..], Edit::new());
        tokio::join!(upload, cancel_uploads).0.unwrap();
        assert_upload_succeeds(&file).await;
    });
}
