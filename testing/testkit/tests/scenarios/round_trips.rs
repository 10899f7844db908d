//! The round trips, requests and delays of small operations, in simulated time.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use truckee_client::File;
use truckee_protocol::Reply;
use truckee_testkit::{GridOptions, Latency, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler};

use crate::support::{
    KIB, MIB, RACK_COUNTS, create_filled_file, map_response, reopen_file, start_grid,
    wait_for_publication,
};

pub const ROUND_TRIP: Duration = Duration::from_millis(20);

/// Starts a grid in which only the network takes time.
pub fn start_uniform_grid(rack_count: usize) -> SimulatedGrid {
    SimulatedGrid::start(GridOptions {
        latency: Latency { base: ROUND_TRIP / 2, jitter: Duration::ZERO },
        max_disk_delay: Duration::ZERO,
        ..GridOptions::from_rack_count(rack_count)
    })
}

pub async fn count_round_trips(operation: impl Future<Output = ()>) -> u128 {
    let start_time = Instant::now();
    operation.await;
    (start_time.elapsed() + ROUND_TRIP / 2).as_millis() / ROUND_TRIP.as_millis()
}

async fn write_segment(file: &File, byte: u8) {
    file.write(8 * KIB, vec![byte; 4096]).await.unwrap();
}

async fn assert_segment(file: &File, expected_byte: u8) {
    assert!(file.read(8 * KIB, 4096).await.unwrap().data == vec![expected_byte; 4096]);
}

#[test]
fn aligned_edit_takes_one_round_trip_from_ten_racks_and_read_takes_one() {
    for rack_count in RACK_COUNTS {
        run_simulation(async {
            let grid = start_uniform_grid(rack_count);
            let (writer, _) = create_filled_file(&grid, MIB).await;
            let reader = reopen_file(&grid, &writer).await;
            // This opens the reader's connections.
            reader.check().await.unwrap();
            for byte in 1..=4 {
                let expected = if rack_count >= 10 { 1 } else { 3 };
                assert_eq!(count_round_trips(write_segment(&writer, byte)).await, expected);
                wait_for_publication().await;
                // Each first read meets a new version, and follows reads that met none.
                for file in [&reader, &reader, &reader, &writer] {
                    let round_trip_count = count_round_trips(assert_segment(file, byte)).await;
                    assert_eq!(round_trip_count, 1, "rack_count {rack_count}, byte {byte}");
                }
            }
        });
    }
}

#[test]
fn previous_writer_reads_another_clients_version_in_one_round_trip() {
    run_simulation(async {
        let grid = start_uniform_grid(10);
        let (first, _) = create_filled_file(&grid, MIB).await;
        write_segment(&reopen_file(&grid, &first).await, 7).await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(count_round_trips(assert_segment(&first, 7)).await, 1);
    });
}

#[test]
fn read_directly_after_an_edit_takes_one_round_trip_for_its_writer_and_two_for_others() {
    for rack_count in RACK_COUNTS {
        run_simulation(async {
            let grid = start_uniform_grid(rack_count);
            let (writer, _) = create_filled_file(&grid, MIB).await;
            let reader = reopen_file(&grid, &writer).await;
            reader.check().await.unwrap();
            let max_reader_count = if rack_count >= 10 { 2 } else { 1 };
            for (byte, file, max_count) in [(1, &writer, 1), (2, &reader, max_reader_count)] {
                write_segment(&writer, byte).await;
                let count = count_round_trips(assert_segment(file, byte)).await;
                assert!(count <= max_count, "{count} round trips with rack_count {rack_count}");
            }
        });
    }
}

#[test]
fn active_writer_reads_another_clients_version_in_two_round_trips() {
    run_simulation(async {
        let grid = start_uniform_grid(10);
        let (first, _) = create_filled_file(&grid, MIB).await;
        write_segment(&reopen_file(&grid, &first).await, 7).await;
        assert!(count_round_trips(assert_segment(&first, 7)).await <= 2);
        // Only a read that overtakes the root needs the second round trip.
        write_segment(&reopen_file(&grid, &first).await, 8).await;
        wait_for_publication().await;
        assert_eq!(count_round_trips(assert_segment(&first, 8)).await, 1);
    });
}

#[test]
fn stalled_server_delays_one_read_by_one_hedge() {
    run_simulation(async {
        let grid = start_uniform_grid(10);
        let (file, _) = create_filled_file(&grid, MIB).await;
        write_segment(&file, 1).await;
        let mut delayed_count = 0;
        for server in grid.list_servers() {
            grid.get_network().set_paused(grid.get_node(server), true);
            let start_time = Instant::now();
            assert_segment(&file, 1).await;
            let duration = start_time.elapsed();
            // The hedge leaves after 1.5 measured round trips, which exceed `ROUND_TRIP` slightly.
            assert!(duration < 3 * ROUND_TRIP, "server {server}: {duration:?}");
            delayed_count += usize::from(duration > 2 * ROUND_TRIP);
            assert_eq!(count_round_trips(assert_segment(&file, 1)).await, 1, "server {server}");
            grid.get_network().set_paused(grid.get_node(server), false);
            sleep(Duration::from_secs(2)).await;
        }
        assert!(delayed_count > 0, "no read asked the stalled server");
    });
}

#[test]
fn readers_of_hot_file_spread_over_all_shares() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, contents) = create_filled_file(&grid, MIB).await;
        wait_for_publication().await;
        let readers = join_all((0..100).map(|_| reopen_file(&grid, &file))).await;
        let count_sent_bytes =
            |server| grid.get_network().get_traffic(grid.get_node(server)).sent_bytes;
        let holders = grid.list_holders(&file);
        let bytes_before: Vec<_> = holders.iter().copied().map(count_sent_bytes).collect();
        let read_repeatedly = async |reader: &File| {
            for _ in 0..5 {
                assert!(reader.read(0, 16 * KIB).await.unwrap().data == contents[..16 << 10]);
            }
        };
        join_all(readers.iter().map(read_repeatedly)).await;
        let bytes_after = holders.iter().copied().map(count_sent_bytes);
        let loads: Vec<_> = bytes_after.zip(bytes_before).map(|(end, start)| end - start).collect();
        let mean = loads.iter().sum::<u64>() / 10;
        assert!(loads.iter().all(|load| (mean / 2..=mean * 3 / 2).contains(load)), "{loads:?}");
    });
}

/// Returns the longest operation of a load during which the racks of two shares become silent.
async fn measure_longest_operation(rack_count: usize, first_share: usize) -> Duration {
    let grid = start_grid(rack_count, first_share as u64);
    let (writer, _) = create_filled_file(&grid, 64 * KIB).await;
    let reader = reopen_file(&grid, &writer).await;
    // The load outlasts the stall timeout, so it also covers the attempts to reconnect.
    let (end_time, longest) = (Instant::now() + Duration::from_secs(12), Cell::new(Duration::ZERO));
    let run_load = async |(file, is_write, length): (&File, bool, u64)| {
        while Instant::now() < end_time {
            let start_time = Instant::now();
            if is_write {
                file.write(0, vec![1; length as usize]).await.unwrap();
            } else {
                file.read(0, length).await.unwrap();
            }
            longest.set(longest.get().max(start_time.elapsed()));
            sleep(Duration::from_millis(20)).await;
        }
    };
    let isolate_racks = async {
        sleep(Duration::from_secs(1)).await;
        let holders = &grid.list_holders(&writer)[first_share..][..2];
        let servers = holders.iter().flat_map(|it| grid.list_rack_servers(&grid.get_rack(*it)));
        let nodes: Vec<_> = servers.map(|server| grid.get_node(server)).collect();
        grid.get_network().isolate_nodes(&nodes);
    };
    let loads = [
        (&writer, true, 4096),
        (&writer, true, 512),
        (&writer, false, 4096),
        (&reader, false, 4096),
        (&reader, false, 16 * KIB),
    ];
    tokio::join!(join_all(loads.map(run_load)), isolate_racks);
    longest.get()
}

#[test]
fn two_silent_racks_delay_no_operation_beyond_250_ms() {
    for (rack_count, first_share) in [(10, 0), (10, 2), (10, 4), (10, 6), (10, 8), (40, 3)] {
        let longest = run_simulation(measure_longest_operation(rack_count, first_share));
        println!("rack_count {rack_count}, first_share {first_share}: {longest:?}");
        assert!(longest <= Duration::from_millis(250));
    }
}

/// Returns the mean round trips of uncached 512-byte edits that start 7 ms apart.
async fn measure_unaligned_edits(cache_bytes: usize) -> f64 {
    const EDIT_COUNT: u32 = 400;
    let grid = start_uniform_grid(10);
    let (creator, mut contents) = create_filled_file(&grid, 2 * MIB).await;
    let client = grid.create_client();
    client.set_cache_capacity(cache_bytes);
    let file = client.open_file(creator.get_capability()).await.unwrap();
    file.write(0, contents[..4096].to_vec()).await.unwrap();
    let compute_offset = |index: u32| (1 + index as usize * 37 % 511) * 4096 + 512;
    let measure_edit = async |index: u32| {
        sleep(index * Duration::from_millis(7)).await;
        let start_time = Instant::now();
        file.write(compute_offset(index) as u64, vec![1; 512]).await.unwrap();
        start_time.elapsed().div_duration_f64(ROUND_TRIP)
    };
    let round_trip_counts = join_all((0..EDIT_COUNT).map(measure_edit)).await;
    (0..EDIT_COUNT).for_each(|index| contents[compute_offset(index)..][..512].fill(1));
    assert!(creator.read(0, 2 * MIB).await.unwrap().data == contents);
    round_trip_counts.iter().sum::<f64>() / f64::from(EDIT_COUNT)
}

/// An edit takes its fetch, on average half of the previous proposal, and its own proposal.
#[test]
fn queued_unaligned_edits_fetch_their_segments_during_the_previous_proposal() {
    // The edits overfill the smaller cache.
    for cache_bytes in [32 << 20, 512 << 10] {
        let round_trip_count = run_simulation(measure_unaligned_edits(cache_bytes));
        assert!(round_trip_count < 2.6, "{round_trip_count} with cache_bytes {cache_bytes}");
    }
}

#[test]
fn read_reveals_the_rivals_ballot_and_liars_cannot_exhaust_the_counter() {
    run_simulation(async {
        let grid = start_uniform_grid(10);
        let (first, _) = create_filled_file(&grid, MIB).await;
        let second = reopen_file(&grid, &first).await;
        second.check().await.unwrap();
        let holders = grid.list_holders(&first);
        for (byte, liars) in (1..).zip(holders.chunks(2)) {
            for server in &holders {
                let is_liar = liars.contains(server);
                let forge_counter = move |handler: &dyn Handler, caller: &Caller, request| {
                    map_response(handler.handle_request(caller, request), move |mut response| {
                        if is_liar && let Ok(Reply::Head(head)) = &mut response {
                            head.ballot_counter = Some(u64::MAX);
                        }
                        response
                    })
                };
                grid.set_interceptor(*server, Some(Arc::new(forge_counter)));
            }
            for file in [&second, &first] {
                wait_for_publication().await;
                file.get_status().await.unwrap();
                assert_eq!(count_round_trips(write_segment(file, byte)).await, 2, "byte {byte}");
            }
        }
    });
}
