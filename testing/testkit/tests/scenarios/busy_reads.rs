//! The cost of reads while the file is being edited, and while servers are silent.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use truckee_client::File;
use truckee_testkit::{GridOptions, Latency, SimulatedGrid, run_simulation};

use crate::support::{MIB, create_filled_file, reopen_file, start_grid};

const FILE_BYTES: u64 = 4 * MIB;
const LOAD_MILLISECONDS: u64 = 2000;

fn start_jittery_grid() -> SimulatedGrid {
    SimulatedGrid::start(GridOptions {
        latency: Latency { base: Duration::from_millis(5), jitter: Duration::from_millis(1) },
        max_disk_delay: Duration::from_millis(1),
        ..GridOptions::from_rack_count(10)
    })
}

/// Starts `operation_count` operations at random times and offsets, and returns their mean latency.
async fn measure_latency(
    grid: &SimulatedGrid,
    operation_count: u32,
    operation: impl AsyncFn(u64),
) -> Duration {
    let run_operation = async |_| {
        let mut random = grid.fork_generator();
        sleep(Duration::from_millis(random.generate_in(0..=LOAD_MILLISECONDS))).await;
        let start_time = Instant::now();
        operation(random.generate_in(0..=FILE_BYTES / 4096 - 1) * 4096).await;
        start_time.elapsed()
    };
    let latencies = join_all((0..operation_count).map(run_operation)).await;
    latencies.into_iter().sum::<Duration>() / operation_count
}

async fn measure_edits(grid: &SimulatedGrid, file: &File, edit_count: u32) -> Duration {
    let write_segment = async |offset| _ = file.write(offset, vec![7; 4096]).await.unwrap();
    measure_latency(grid, edit_count, write_segment).await
}

#[test]
fn read_of_an_idle_file_sends_six_requests() {
    run_simulation(async {
        let grid = start_jittery_grid();
        let (file, contents) = create_filled_file(&grid, MIB).await;
        file.write(0, contents[..4096].to_vec()).await.unwrap();
        let client = grid.create_client();
        let reader = client.open_file(file.get_capability()).await.unwrap();
        reader.check().await.unwrap();
        reader.get_status().await.unwrap();
        for byte in 1..=4 {
            file.write(0, vec![byte; 4096]).await.unwrap();
            sleep(Duration::from_millis(100)).await;
            let request_count = client.get_pool().get_traffic().request_count;
            assert!(reader.read(0, 4096).await.unwrap().data == vec![byte; 4096]);
            assert_eq!(client.get_pool().get_traffic().request_count - request_count, 6);
        }
    });
}

#[test]
fn reads_beside_a_thousand_edits_a_second_average_under_1_2_round_trips() {
    run_simulation(async {
        let grid = start_jittery_grid();
        let (writer, _) = create_filled_file(&grid, FILE_BYTES).await;
        let reader = reopen_file(&grid, &writer).await;
        reader.check().await.unwrap();
        let read_bytes = async |offset| _ = reader.read_bytes(offset, 4096).await.unwrap();
        let round_trip = measure_latency(&grid, 200, read_bytes).await;
        let (_, latency) = tokio::join!(
            measure_edits(&grid, &writer, 2000),
            measure_latency(&grid, 200, read_bytes)
        );
        let round_trip_count = latency.div_duration_f64(round_trip);
        println!("round trips for bytes: {round_trip_count:.2}");
        assert!(round_trip_count < 1.2, "{round_trip_count}");

        // A read that reports its version must learn the outcome of the proposal that it has met.
        let read_version = async |offset| _ = reader.read(offset, 4096).await.unwrap();
        let (_, latency) = tokio::join!(
            measure_edits(&grid, &writer, 2000),
            measure_latency(&grid, 200, read_version)
        );
        let round_trip_count = latency.div_duration_f64(round_trip);
        println!("round trips for a version: {round_trip_count:.2}");
        assert!(round_trip_count < 1.6, "{round_trip_count}");
    });
}

#[test]
fn own_edits_do_not_delay_reads() {
    for edit_count in [20, 2000] {
        run_simulation(async {
            let grid = start_jittery_grid();
            let (file, _) = create_filled_file(&grid, FILE_BYTES).await;
            let client = grid.create_client();
            let file = client.open_file(file.get_capability()).await.unwrap();
            measure_edits(&grid, &file, 4).await;
            let read_segment = async |offset| _ = file.read(offset, 4096).await.unwrap();
            let round_trip = measure_latency(&grid, 100, read_segment).await;
            let before = client.get_pool().get_traffic();
            let (_, latency) = tokio::join!(
                measure_edits(&grid, &file, edit_count),
                measure_latency(&grid, 400, read_segment)
            );
            let (after, round_trip_count) =
                (client.get_pool().get_traffic(), latency.div_duration_f64(round_trip));
            println!(
                "{edit_count} edits: {round_trip_count:.2} round trips a read, {} requests, {} bytes received",
                after.request_count - before.request_count,
                after.bytes_received - before.bytes_received,
            );
            assert!(round_trip_count < 1.2, "{round_trip_count}");
        });
    }
}

#[test]
fn concurrent_first_reads_succeed_with_two_of_five_racks_silent() {
    run_simulation(async {
        let grid = start_grid(5, 0);
        let (file, contents) = create_filled_file(&grid, MIB).await;
        let reader = reopen_file(&grid, &file).await;
        let mut racks: Vec<_> = file.list_shares().into_iter().map(|share| share.rack).collect();
        racks.sort();
        racks.dedup();
        for server in racks[..2].iter().flat_map(|rack| grid.list_rack_servers(rack)) {
            grid.get_network().set_paused(grid.get_node(server), true);
        }
        let read_segment = async |index: usize| {
            sleep(Duration::from_millis(index as u64)).await;
            let data = reader.read(index as u64 * 4096, 4096).await.unwrap().data;
            assert!(data == contents[index * 4096..][..4096]);
        };
        join_all((0..50).map(read_segment)).await;
    });
}
