//! Requests for data that servers have not cached, also after restarts.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use truckee_server::ServerOptions;
use truckee_testkit::{GridOptions, PowerLoss, SimulatedGrid, run_simulation};

use crate::support::{
    KIB, MIB, assert_contents, assert_shares_sound, create_filled_file, reopen_file,
    wait_until_current, write_random_bytes,
};

const FILE_BYTES: u64 = 16 * MIB;
/// Above the default checkpoint interval.
const CHECKPOINT_DELAY: Duration = Duration::from_secs(60);

fn start_default_grid() -> SimulatedGrid {
    SimulatedGrid::start(GridOptions { server: ServerOptions::default(), ..GridOptions::default() })
}

fn count_read_bytes(grid: &SimulatedGrid) -> u64 {
    let servers = grid.list_servers().into_iter();
    servers.map(|server| grid.get_disk(server).get_counters().read_bytes).sum()
}

fn assert_no_blocking_reads(grid: &SimulatedGrid, activity: &str) {
    for server in grid.list_servers() {
        assert_eq!(grid.get_store_usage(server).blocking_read_count, 0, "{activity}");
    }
}

/// Runs `operation` after emptying all caches, and asserts that it reads the disks without blocking.
async fn run_cold(grid: &SimulatedGrid, activity: &str, operation: impl Future<Output = ()>) {
    sleep(CHECKPOINT_DELAY).await;
    grid.list_servers().into_iter().for_each(|server| grid.start_server(server));
    let initial_read_bytes = count_read_bytes(grid);
    Box::pin(operation).await;
    sleep(Duration::from_secs(5)).await;
    assert!(count_read_bytes(grid) > initial_read_bytes + 64 * KIB, "{activity} read nothing");
    assert_no_blocking_reads(grid, activity);
}

#[test]
fn no_request_or_repair_reads_the_disk_on_the_event_loop() {
    run_simulation(async {
        let grid = &start_default_grid();
        let (file, mut model) = create_filled_file(grid, FILE_BYTES).await;
        run_cold(grid, "reading", assert_contents(&file, &model)).await;
        run_cold(grid, "verifying", assert_shares_sound(&file)).await;
        for length in [100, 4 * KIB, 300 * KIB, 9 * MIB] {
            let edit_file = async {
                let file = reopen_file(grid, &file).await;
                for index in 1..4 {
                    write_random_bytes(grid, &file, &mut model, index * 2004 * KIB, length).await;
                }
            };
            run_cold(grid, &format!("writing {length} bytes"), edit_file).await;
        }
        for (length, edit_count) in [(4 * KIB, 150), (9 * MIB, 1)] {
            grid.kill_server(0);
            for index in 1..=edit_count {
                write_random_bytes(grid, &file, &mut model, index * 100 * KIB, length).await;
            }
            run_cold(grid, "catching up", wait_until_current(&file)).await;
        }
        let wait_for_scrub = async { sleep(ServerOptions::default().scrub_interval).await };
        run_cold(grid, "scrubbing", wait_for_scrub).await;
        assert_contents(&file, &model).await;
    });
}

/// Returns the 99th percentile of 1000 reads that start 1 ms apart, and the bytes read from disks.
async fn measure_read_latency(is_cold: bool) -> (Duration, u64) {
    let mut server = ServerOptions::default();
    if is_cold {
        server.store.record_cache_bytes = 0;
    }
    let options = GridOptions { server, max_disk_delay: Duration::ZERO, ..GridOptions::default() };
    let grid = SimulatedGrid::start(options);
    let (file, model) = &create_filled_file(&grid, FILE_BYTES).await;
    let client = grid.create_client();
    client.set_cache_capacity(0);
    let file = &client.open_file(file.get_capability()).await.unwrap();
    wait_until_current(file).await;
    sleep(CHECKPOINT_DELAY).await;
    if is_cold {
        for server in grid.list_servers() {
            grid.get_disk(server).set_read_latency(Duration::from_millis(1));
        }
    }
    let mut random = grid.fork_generator();
    let reads = (0..1000).map(|index| {
        let length = [4 * KIB, 64 * KIB, 256 * KIB][index % 3];
        let offset = random.generate_in(0..=FILE_BYTES - length);
        async move {
            sleep(Duration::from_millis(index as u64)).await;
            let start_time = Instant::now();
            let data = file.read(offset, length).await.unwrap().data;
            assert!(data == model[offset as usize..][..length as usize]);
            start_time.elapsed()
        }
    });
    let mut latencies = join_all(reads).await;
    assert_no_blocking_reads(&grid, "reading");
    latencies.sort_unstable();
    (latencies[989], count_read_bytes(&grid))
}

#[test]
fn one_millisecond_of_disk_latency_adds_at_most_three_to_cold_reads() {
    let (warm_latency, _) = run_simulation(measure_read_latency(false));
    let (cold_latency, read_bytes) = run_simulation(measure_read_latency(true));
    println!("p99 in simulated time: warm {warm_latency:?}, cold {cold_latency:?}");
    assert!(read_bytes > 100 * MIB, "the disks read only {read_bytes} bytes");
    assert!(cold_latency > warm_latency);
    assert!(cold_latency <= warm_latency + Duration::from_millis(3));
}

#[test]
fn readers_of_many_versions_survive_a_rolling_restart() {
    run_simulation(async {
        let grid = start_default_grid();
        let (file, mut model) = create_filled_file(&grid, 256 * KIB).await;
        let (other_handle, mut readers) = (reopen_file(&grid, &file).await, Vec::new());
        for index in 0..100 {
            readers.push((other_handle.pin_latest().await.unwrap(), model.clone()));
            write_random_bytes(&grid, &file, &mut model, index * KIB, 64 * KIB).await;
        }
        for server in grid.list_servers() {
            grid.cut_power(server, PowerLoss::DropUnsynced);
            grid.start_server(server);
            write_random_bytes(&grid, &file, &mut model, 0, 256 * KIB).await;
            sleep(Duration::from_secs(10)).await;
        }
        for (reader, expected) in readers {
            assert!(reader.read(0, 256 * KIB).await.unwrap() == expected);
        }
    });
}
