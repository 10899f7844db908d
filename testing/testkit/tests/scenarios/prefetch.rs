//! The bytes and round trips of prefetching, and its chunks while a file changes.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use futures::future::poll_immediate;
use tokio::time::{Instant, sleep};
use truckee_client::{Edit, Encoding, File, PrefetchBudget, Prefetcher, ReadSource};
use truckee_testkit::{GridOptions, Latency, SimulatedGrid, run_simulation};

use crate::support::{MIB, create_filled_file, reopen_file, start_grid};

const KIB: u64 = 1 << 10;
const NEAR_ROUND_TRIP: Duration = Duration::from_millis(2);
const DISTANT_ROUND_TRIP: Duration = Duration::from_millis(30);

struct Fixture {
    grid: SimulatedGrid,
    round_trip: Duration,
    writer: File,
    contents: Vec<u8>,
}

#[derive(Debug)]
struct Cost {
    /// The network bytes for each requested byte.
    amplification: f64,
    round_trip_count: u128,
}

impl Fixture {
    async fn start(round_trip: Duration, size: u64) -> Self {
        let grid = SimulatedGrid::start(GridOptions {
            latency: Latency { base: round_trip / 2, jitter: Duration::ZERO },
            max_disk_delay: Duration::ZERO,
            ..GridOptions::default()
        });
        let (writer, contents) = create_filled_file(&grid, size).await;
        sleep(Duration::from_secs(5)).await;
        Self { grid, round_trip, writer, contents }
    }

    /// Reads `ranges` in turn through a new client, and verifies them.
    async fn measure_reads(&self, has_read_leases: bool, ranges: &[Range<u64>]) -> Cost {
        let client = (*self.grid.create_client()).clone().with_read_leases(has_read_leases);
        let file = client.open_file(self.writer.get_capability()).await.unwrap();
        file.check().await.unwrap();
        file.fetch_latest_view().await.unwrap().prefetch_range(0, MIB).await.unwrap();
        let prefetcher = Prefetcher::new(ReadSource::Latest(file), PrefetchBudget::default());
        let count_bytes = || {
            let traffic = client.get_pool().get_traffic();
            traffic.bytes_sent + traffic.bytes_received
        };
        let (start_time, first_byte_count) = (Instant::now(), count_bytes());
        for bytes in ranges {
            let data = prefetcher.read_range(bytes.clone()).await.unwrap().1;
            assert!(data == self.contents[bytes.start as usize..bytes.end as usize], "{bytes:?}");
        }
        let round_trip_count = start_time.elapsed().as_millis() / self.round_trip.as_millis();
        sleep(Duration::from_secs(1)).await;
        let requested_bytes: u64 = ranges.iter().map(|it| it.end - it.start).sum();
        let amplification = (count_bytes() - first_byte_count) as f64 / requested_bytes as f64;
        Cost { amplification, round_trip_count }
    }
}

/// Returns `count` ranges of `length` bytes from `start` on, which are `stride` bytes apart.
fn build_ranges(start: u64, count: u64, length: u64, stride: u64) -> Vec<Range<u64>> {
    (0..count).map(|index| start + index * stride).map(|start| start..start + length).collect()
}

#[test]
fn scattered_reads_transfer_at_most_twice_their_bytes() {
    run_simulation(async {
        let fixture = Fixture::start(NEAR_ROUND_TRIP, 16 * MIB).await;
        let scatter_runs = |build_run: &dyn Fn(u64) -> Vec<Range<u64>>| {
            [9, 3, 12, 0, 6].map(|index| build_run(index * (MIB + 4 * KIB))).concat()
        };
        let follow_header = |ranges| [build_ranges(0, 4, 64 * KIB, 64 * KIB), ranges].concat();
        let split_call = |start| vec![start..start + MIB - 32, start + MIB - 32..start + MIB];
        for (name, ranges) in [
            ("short runs", scatter_runs(&|start| build_ranges(start, 24, 4 * KIB, 4 * KIB))),
            ("runs", scatter_runs(&|start| build_ranges(start, 4, 64 * KIB, 64 * KIB))),
            ("long runs", scatter_runs(&|start| build_ranges(start, 30, 64 * KIB, 64 * KIB))),
            ("split calls", scatter_runs(&split_call)),
            ("long strides", follow_header(build_ranges(MIB, 15, 4 * KIB, MIB))),
            ("short strides", follow_header(build_ranges(256 * KIB, 200, 4 * KIB, 12 * KIB))),
        ] {
            for has_read_leases in [false, true] {
                let cost = fixture.measure_reads(has_read_leases, &ranges).await;
                println!("{name}, has_read_leases={has_read_leases}: {cost:?}");
                assert!(cost.amplification <= 2.0);
            }
        }
    });
}

#[test]
fn interleaved_and_reordered_runs_are_prefetched() {
    run_simulation(async {
        let fixture = Fixture::start(NEAR_ROUND_TRIP, 8 * MIB).await;
        let ranges = build_ranges(0, 512, 16 * KIB, 16 * KIB);
        let orders: [fn(usize) -> usize; 3] = [
            |index| index,
            |index| index / 2 + index % 2 * 256,
            |index| if index < 16 { index } else { index ^ 3 },
        ];
        for order in orders {
            let ranges = Vec::from_iter((0..512).map(|index| ranges[order(index)].clone()));
            let cost = fixture.measure_reads(true, &ranges).await;
            println!("{cost:?}");
            assert!(cost.round_trip_count <= 25 && cost.amplification <= 1.5);
        }
    });
}

#[test]
fn distant_reader_with_leases_fetches_around_its_misses() {
    run_simulation(async {
        let fixture = Fixture::start(DISTANT_ROUND_TRIP, 8 * MIB).await;
        let read_dataset = |index: u64| {
            let start = index * 37 % 64 * 128 * KIB;
            [build_ranges(start + 600, 2, 500, 700), build_ranges(start + 4000, 4, 30_000, 30_000)]
        };
        let ranges = Vec::from_iter((0..64).flat_map(read_dataset).flatten());
        let cost = fixture.measure_reads(true, &ranges).await;
        assert!(cost.round_trip_count <= 15 && cost.amplification <= 1.5, "{cost:?}");
        let cost = fixture.measure_reads(false, &ranges[..60]).await;
        assert!(cost.amplification <= 2.0, "{cost:?} without leases");
    });
}

#[test]
fn scattered_long_reads_use_all_servers() {
    run_simulation(async {
        let fixture = Fixture::start(NEAR_ROUND_TRIP, 10 * MIB).await;
        let (grid, file) = (&fixture.grid, reopen_file(&fixture.grid, &fixture.writer).await);
        let get_sent_bytes =
            |server| grid.get_network().get_traffic(grid.get_node(server)).sent_bytes;
        let first_counts =
            Vec::from_iter(grid.list_servers().into_iter().map(|it| (it, get_sent_bytes(it))));
        for index in (0..10).rev() {
            file.read(index * MIB, MIB).await.unwrap();
        }
        for (server, first_count) in first_counts {
            let byte_count = get_sent_bytes(server) - first_count;
            assert!(byte_count < 2 * MIB, "a server has sent {byte_count} bytes");
        }
    });
}

#[test]
fn fetched_bytes_do_not_hide_a_write() {
    run_simulation(async {
        let fixture = Fixture::start(DISTANT_ROUND_TRIP, MIB).await;
        for (has_read_leases, value) in [(false, 1), (true, 2)] {
            let client = (*fixture.grid.create_client()).clone().with_read_leases(has_read_leases);
            let file = client.open_file(fixture.writer.get_capability()).await.unwrap();
            let prefetcher = Prefetcher::new(ReadSource::Latest(file), PrefetchBudget::default());
            for bytes in build_ranges(0, 8, 64 * KIB, 64 * KIB) {
                prefetcher.read_range(bytes).await.unwrap();
            }
            fixture.writer.write(512 * KIB, vec![value; 100]).await.unwrap();
            let data = prefetcher.read_range(512 * KIB..512 * KIB + 100).await.unwrap().1;
            assert_eq!(data, vec![value; 100]);
        }
    });
}

/// The file consists of holes, so equal sizes have equal content identifiers.
#[test]
fn read_is_not_cut_at_the_size_of_an_earlier_version() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let file = grid.create_client().allocate_file(Encoding::THREE_OF_TEN).await.unwrap();
        file.commit(Edit::new().set_size(16 * MIB)).await.unwrap();
        let prefetcher =
            Prefetcher::new(ReadSource::Latest(file.clone()), PrefetchBudget::default())
                .with_max_distance(MIB);
        let read_mebibyte = |index: u64| prefetcher.read_range(index * MIB..(index + 1) * MIB);
        read_mebibyte(0).await.unwrap();
        let mut delayed_read = pin!(read_mebibyte(1));
        assert!(poll_immediate(&mut delayed_read).await.is_none());
        sleep(Duration::from_millis(100)).await;

        file.commit(Edit::new().set_size(8 * MIB)).await.unwrap();
        for index in 2..6 {
            read_mebibyte(index).await.unwrap();
        }
        assert!(poll_immediate(read_mebibyte(6)).await.is_none());
        // It prefetches the eighth mebibyte of the larger version.
        assert_eq!(delayed_read.await.unwrap().0.get_status().size, 16 * MIB);

        reopen_file(&grid, &file).await.commit(Edit::new().set_size(16 * MIB)).await.unwrap();
        let (view, data) = prefetcher.read_range(7 * MIB..9 * MIB).await.unwrap();
        assert_eq!((view.get_status().size, data.len() as u64), (16 * MIB, 2 * MIB));
    });
}
