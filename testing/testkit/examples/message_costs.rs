//! Prints the requests, bytes, CPU time and simulated latency of several workloads on one file.
//!
//! Each one-way trip takes 1 or 2 ms, and each server stalls for 10 to 20 ms about once a second.
//! Bandwidth and CPU time cost no simulated time. Arguments select workloads by name.

use std::cell::RefCell;
use std::time::Duration;

use futures::future::join_all;
use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;
use rand_distr::{Distribution, Zipf};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, sleep};
use truckee_client::{Encoding, File};
use truckee_server::ServerOptions;
use truckee_testkit::{GridOptions, Random, SimulatedGrid, run_simulation};

const SEGMENT_BYTES: u64 = 4096;
const SEGMENT_COUNT: u64 = 16384;
const OPERATION_COUNT: usize = 12_000;
/// The studio mix: segment counts, and their percentages.
const SIZE_MIX: [(u64, u64); 7] = [(1, 30), (2, 20), (4, 15), (8, 12), (16, 10), (32, 8), (64, 5)];
/// It is odd, so it permutes the segments, and it keeps adjacent Zipf ranks far apart.
const RANK_STRIDE: u64 = 10_125;

struct Workload {
    name: &'static str,
    /// The writer's percentage of reads.
    read_percent: u64,
    offset_skew: f64,
    /// The operations that each client keeps in flight.
    depth: usize,
    /// The other clients, which only read.
    reader_count: usize,
    asks_spare_share: bool,
}

const STUDIO: Workload = Workload {
    name: "studio-1",
    read_percent: 80,
    offset_skew: 1.1,
    depth: 1,
    reader_count: 0,
    asks_spare_share: false,
};
const WORKLOADS: [Workload; 6] = [
    STUDIO,
    Workload { name: "studio-16", depth: 16, ..STUDIO },
    Workload { name: "uniform-1", offset_skew: 0.0, ..STUDIO },
    Workload { name: "spare-1", offset_skew: 0.0, asks_spare_share: true, ..STUDIO },
    Workload { name: "half-writes-1", read_percent: 50, ..STUDIO },
    Workload { name: "four-readers-1", reader_count: 4, ..STUDIO },
];

#[derive(Default)]
struct Latencies {
    reads: Vec<Duration>,
    writes: Vec<Duration>,
}

fn describe_latencies(latencies: &mut [Duration]) -> String {
    latencies.sort_unstable();
    let mean = latencies.iter().sum::<Duration>().as_secs_f64() * 1e3 / latencies.len() as f64;
    let [p50, p99, p999] =
        [500, 990, 999].map(|per_mille| latencies[latencies.len() * per_mille / 1000].as_millis());
    format!("{mean:5.2} {p50:2} {p99:2} {p999:2}")
}

fn draw_segment_count(random: &mut Random) -> u64 {
    let mut percentile = random.generate_in(0..=99);
    for (segment_count, percent) in SIZE_MIX {
        if percentile < percent {
            return segment_count;
        }
        percentile -= percent;
    }
    unreachable!("the percentages add up to 100")
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

async fn inject_stalls(grid: &SimulatedGrid, server: usize) {
    let mut random = grid.fork_generator();
    loop {
        sleep(Duration::from_millis(random.generate_in(0..=2000))).await;
        grid.get_network().set_paused(grid.get_node(server), true);
        sleep(Duration::from_millis(random.generate_in(10..=20))).await;
        grid.get_network().set_paused(grid.get_node(server), false);
    }
}

/// Runs a closed loop. Each segment starts with its own index, which every read checks.
async fn run_operations(
    file: &File,
    read_percent: u64,
    offset_skew: f64,
    mut random: Random,
    latencies: &RefCell<Latencies>,
) {
    let ranks = Zipf::new(SEGMENT_COUNT as f64, offset_skew).expect("the parameters are valid");
    let mut generator = ChaCha8Rng::seed_from_u64(random.generate_seed());
    while latencies.borrow().reads.len() + latencies.borrow().writes.len() < OPERATION_COUNT {
        let segment_count = draw_segment_count(&mut random);
        let position = ranks.sample(&mut generator) as u64 * RANK_STRIDE % SEGMENT_COUNT;
        let first_segment = position.min(SEGMENT_COUNT - segment_count);
        let (offset, start_time) = (first_segment * SEGMENT_BYTES, Instant::now());
        if random.generate_bool(read_percent) {
            let data = file.read(offset, segment_count * SEGMENT_BYTES).await.unwrap().data;
            for (index, segment) in (first_segment..).zip(data.chunks(SEGMENT_BYTES as usize)) {
                assert_eq!(segment[..8], index.to_le_bytes());
            }
            latencies.borrow_mut().reads.push(start_time.elapsed());
        } else {
            let data = generate_segments(&mut random, first_segment, segment_count);
            file.write(offset, data).await.unwrap();
            latencies.borrow_mut().writes.push(start_time.elapsed());
        }
    }
}

fn generate_segments(random: &mut Random, first_segment: u64, segment_count: u64) -> Vec<u8> {
    let mut data = random.generate_bytes((segment_count * SEGMENT_BYTES) as usize);
    for (index, segment) in (first_segment..).zip(data.chunks_mut(SEGMENT_BYTES as usize)) {
        segment[..8].copy_from_slice(&index.to_le_bytes());
    }
    data
}

async fn measure_workload(workload: &Workload) {
    let options = GridOptions { server: ServerOptions::default(), ..GridOptions::default() };
    let grid = SimulatedGrid::start(options);
    let clients: Vec<_> = (0..=workload.reader_count).map(|_| grid.create_client()).collect();
    clients.iter().for_each(|client| client.set_spare_share(workload.asks_spare_share));
    let mut files = vec![clients[0].allocate_file(Encoding::default()).await.unwrap()];
    let contents = generate_segments(&mut grid.fork_generator(), 0, SEGMENT_COUNT);
    files[0].write(0, contents).await.unwrap();
    for client in &clients[1..] {
        files.push(client.open_file(files[0].get_capability()).await.unwrap());
    }
    sleep(Duration::from_secs(5)).await;

    let read_counters = || {
        let traffic = clients.iter().map(|client| client.get_pool().get_traffic());
        let request_count: u64 = traffic.map(|traffic| traffic.request_count).sum();
        let cpu_microseconds = get_cpu_time().as_micros() as u64;
        [request_count, grid.get_network().count_sent_bytes(), cpu_microseconds]
    };
    let (counters_before, latencies) = (read_counters(), RefCell::default());
    let loops = (0..files.len() * workload.depth).map(|loop_index| {
        let client_index = loop_index / workload.depth;
        let read_percent = if client_index == 0 { workload.read_percent } else { 100 };
        let (file, random) = (&files[client_index], grid.fork_generator());
        run_operations(file, read_percent, workload.offset_skew, random, &latencies)
    });
    let stalls = grid.list_servers().into_iter().map(|server| inject_stalls(&grid, server));
    tokio::select! {
        biased;
        _ = join_all(loops) => {}
        _ = join_all(stalls) => {}
    }
    let (counters, Latencies { mut reads, mut writes }) = (read_counters(), latencies.take());
    let [request_count, byte_count, cpu_microseconds] = std::array::from_fn(|index| {
        (counters[index] - counters_before[index]) as f64 / (reads.len() + writes.len()) as f64
    });
    println!(
        "{:14} | {request_count:5.2} | {:5.1} | {cpu_microseconds:4.0} | {} | {}",
        workload.name,
        byte_count / 1024.0,
        describe_latencies(&mut reads),
        describe_latencies(&mut writes),
    );
}

fn main() {
    let names: Vec<String> = std::env::args().skip(1).collect();
    println!("workload | requests | KiB | CPU us | read ms: mean p50 p99 p99.9 | write ms");
    for workload in &WORKLOADS {
        if names.is_empty() || names.iter().any(|name| name == workload.name) {
            run_simulation(measure_workload(workload));
        }
    }
}
