//! A steady writer's root travels with its next request, unless another client needs it.
//! Its proofs come from its cache.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use truckee_client::{Edit, File};
use truckee_testkit::{GridOptions, Latency, SimulatedClient, SimulatedGrid, run_simulation};

use crate::support::{MIB, RawManager, reopen_file};

const FILE_BYTES: u64 = 4 * MIB;
const ROUND_TRIP: Duration = Duration::from_millis(10);
const LOAD_SECONDS: u64 = 100;

async fn start_steady_writer() -> (SimulatedGrid, SimulatedClient, File) {
    let latency = Latency { base: ROUND_TRIP / 2, jitter: Duration::ZERO };
    let options =
        GridOptions { latency, max_disk_delay: Duration::ZERO, ..GridOptions::from_rack_count(10) };
    let grid = SimulatedGrid::start(options);
    let client = grid.create_client();
    let file = client.allocate_file(Default::default()).await.unwrap();
    file.write(0, vec![1; FILE_BYTES as usize]).await.unwrap();
    for _ in 0..4 {
        file.write(0, vec![2; 4096]).await.unwrap();
    }
    (grid, client, file)
}

/// Starts `operation` at random times and offsets, and returns the longest latency.
async fn run_load(grid: &SimulatedGrid, rate: u64, operation: impl AsyncFn(u64)) -> Duration {
    let run_operation = async |_| {
        let mut random = grid.fork_generator();
        sleep(Duration::from_millis(random.generate_in(0..=1000 * LOAD_SECONDS))).await;
        let start_time = Instant::now();
        operation(random.generate_in(0..=FILE_BYTES / 4096 - 1) * 4096).await;
        start_time.elapsed()
    };
    join_all((0..rate * LOAD_SECONDS).map(run_operation))
        .await
        .into_iter()
        .max()
        .unwrap_or_default()
}

async fn run_edits(grid: &SimulatedGrid, file: &File, rate: u64) -> Duration {
    run_load(grid, rate, async |offset| _ = file.write(offset, vec![3; 4096]).await.unwrap()).await
}

async fn run_reads(grid: &SimulatedGrid, file: &File, rate: u64) -> Duration {
    run_load(grid, rate, async |offset| _ = file.read(offset, 4096).await.unwrap()).await
}

#[test]
fn edit_takes_under_twelve_requests_and_20_kb_at_five_edits_a_second() {
    for read_rate in [0, 20] {
        run_simulation(async {
            let (grid, client, file) = start_steady_writer().await;
            let before = client.get_pool().get_traffic();
            tokio::join!(run_edits(&grid, &file, 5), run_reads(&grid, &file, read_rate));
            let after = client.get_pool().get_traffic();
            run_reads(&grid, &file, read_rate).await;
            let read_request_count =
                client.get_pool().get_traffic().request_count - after.request_count;
            let request_count = after.request_count - before.request_count - read_request_count;
            let byte_count =
                after.bytes_sent + after.bytes_received - before.bytes_sent - before.bytes_received;
            let edit_count = 5 * LOAD_SECONDS;
            println!(
                "{edit_count} edits: {request_count} requests, {byte_count} bytes with the reads"
            );
            assert!((10 * edit_count..12 * edit_count).contains(&request_count), "{request_count}");
            assert!(read_rate > 0 || byte_count < 20_000 * edit_count, "{byte_count} bytes");
        });
    }
}

#[test]
fn only_the_first_read_of_another_client_waits_for_a_deferred_root() {
    run_simulation(async {
        let (grid, _client, file) = start_steady_writer().await;
        let reader = reopen_file(&grid, &file).await;
        reader.check().await.unwrap();
        run_edits(&grid, &file, 5).await;
        let receipt = file.write(0, vec![4; 4096]).await.unwrap();
        let start_time = Instant::now();
        let result = reader.read(0, 4096).await.unwrap();
        assert!(result.version == receipt.version && result.data == vec![4; 4096]);
        assert_eq!(start_time.elapsed(), 2 * ROUND_TRIP);
        for _ in 0..1000 {
            file.write(0, vec![5; 4096]).await.unwrap();
            sleep(Duration::from_millis(150)).await;
            let start_time = Instant::now();
            reader.read(0, 4096).await.unwrap();
            assert_eq!(start_time.elapsed(), ROUND_TRIP);
        }
    });
}

#[test]
fn read_of_a_manager_leaves_roots_deferred() {
    run_simulation(async {
        let (grid, _client, file) = start_steady_writer().await;
        let manager = RawManager::create(&grid, &file);
        manager.client.open_file(file.get_capability()).await.unwrap().read(0, 1).await.unwrap();
        for _ in 0..4 {
            file.write(0, vec![4; 4096]).await.unwrap();
        }
        let receipt = file.write(0, vec![5; 4096]).await.unwrap();
        sleep(ROUND_TRIP).await;
        let root = manager.inspect_share(&grid, 0).await.acceptor.latest_root.unwrap();
        assert_eq!(root.version.get_next(), receipt.version);
    });
}

#[test]
fn last_deferred_root_leaves_before_any_recovery() {
    run_simulation(async {
        let (grid, _client, file) = start_steady_writer().await;
        let manager = RawManager::create(&grid, &file);
        for (delay_millis, expected_version) in [(0, 4), (2000, 5)] {
            sleep(Duration::from_millis(delay_millis)).await;
            let root = manager.inspect_share(&grid, 0).await.acceptor.latest_root.unwrap();
            assert_eq!((root.version.0, root.is_certified()), (expected_version, false));
        }
    });
}

#[test]
fn writer_asks_for_no_proof_that_it_has_cached() {
    run_simulation(async {
        let (grid, client, file) = start_steady_writer().await;
        let mut received_bytes = Vec::new();
        for byte in [6, 7] {
            sleep(ROUND_TRIP).await;
            let initial_bytes = client.get_pool().get_traffic().bytes_received;
            let edit = Edit::new().write(MIB, vec![byte; 12_288]).write(3 * MIB, vec![byte; 4096]);
            file.commit(edit).await.unwrap();
            sleep(ROUND_TRIP).await;
            received_bytes.push(client.get_pool().get_traffic().bytes_received - initial_bytes);
        }
        // Two shares prove the changes within the uncached second MiB (9 hashes) and second half (10).
        let proof_bytes = 2 * (8 + 19 * 32);
        assert_eq!(received_bytes[0], received_bytes[1] + proof_bytes);
        assert!(received_bytes[1] < 500, "{received_bytes:?}");
        let result = reopen_file(&grid, &file).await.read(MIB, 12_288).await.unwrap();
        assert!(result.data == vec![7; 12_288]);
    });
}

#[test]
fn edit_does_not_wait_for_the_cold_tiles_of_its_deferred_parent() {
    run_simulation(async {
        let (grid, _client, file) = start_steady_writer().await;
        let edit_region = async |index: u64| {
            sleep(Duration::from_millis(100)).await;
            let start_time = Instant::now();
            file.write(index * 64 * MIB, vec![8; 4096]).await.unwrap();
            start_time.elapsed()
        };
        for index in 0..20 {
            edit_region(index).await;
        }
        sleep(Duration::from_secs(60)).await;
        grid.list_servers().into_iter().for_each(|server| grid.start_server(server));
        sleep(Duration::from_secs(10)).await;
        for index in 0..10 {
            edit_region(index).await;
        }
        let initial_read_bytes = grid.get_disk(0).get_counters().read_bytes;
        for server in grid.list_servers() {
            grid.get_disk(server).set_read_latency(Duration::from_millis(5));
        }
        for index in 10..20 {
            assert_eq!(edit_region(index).await, ROUND_TRIP, "region {index}");
        }
        assert!(grid.get_disk(0).get_counters().read_bytes > initial_read_bytes);
    });
}
