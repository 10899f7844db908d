//! Prints the simulated latency of reads when two of ten servers go silent or lie.
//!
//! One client runs an open loop of 4 KiB operations on 20 files, a fifth of them edits. Each row adds
//! two runs, in which the fault starts after 5 s. Arguments are the one-way delay in milliseconds,
//! and parts of the names of the faults to run.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use truckee_client::{Encoding, File};
use truckee_testkit::{
    Coalition, GridOptions, Latency, Liar, Lie, SimulatedGrid, Strategy, run_simulation,
};

const FILE_COUNT: usize = 20;
const SEGMENT_COUNT: u64 = 256;
const OPERATION_COUNT: u32 = 4000;
const OPERATION_INTERVAL: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    Silent,
    Lying(Lie),
}

async fn inject_fault(grid: &SimulatedGrid, fault: Fault) {
    sleep(Duration::from_secs(5)).await;
    let coalition = Coalition::default();
    for server in 0..2 {
        match fault {
            Fault::None => {}
            Fault::Silent => grid.get_network().set_paused(grid.get_node(server), true),
            Fault::Lying(lie) => {
                let liar = Liar::new(Strategy::from_lie(lie), &coalition, grid.fork_generator());
                grid.install_liar(server, liar);
                grid.get_network().reset_connections(grid.get_node(server), 100);
            }
        }
    }
}

/// Returns the latency of a read.
async fn run_operation(file: &File, offset: u64, is_read: bool) -> Option<Duration> {
    let start_time = Instant::now();
    if !is_read {
        file.write(offset, vec![1; 4096]).await.unwrap();
        return None;
    }
    assert_eq!(file.read(offset, 4096).await.unwrap().data, vec![1; 4096]);
    Some(start_time.elapsed())
}

async fn measure_reads(fault: Fault, latency: Latency, seed: u64) -> Vec<Duration> {
    let grid =
        SimulatedGrid::start(GridOptions { latency, seed, ..GridOptions::from_rack_count(10) });
    let (client, mut files, mut random) = (grid.create_client(), Vec::new(), grid.fork_generator());
    for _ in 0..FILE_COUNT {
        let file = client.allocate_file(Encoding::default()).await.unwrap();
        file.write(0, vec![1; 4096 * SEGMENT_COUNT as usize]).await.unwrap();
        files.push(file);
    }
    let operations = (0..OPERATION_COUNT).map(|index| {
        let file = &files[random.generate_in(0..=FILE_COUNT as u64 - 1) as usize];
        let (offset, is_read) =
            (4096 * random.generate_in(0..=SEGMENT_COUNT - 1), random.generate_bool(80));
        async move {
            sleep(OPERATION_INTERVAL * index).await;
            run_operation(file, offset, is_read).await
        }
    });
    let (latencies, ()) = tokio::join!(join_all(operations), inject_fault(&grid, fault));
    latencies.into_iter().flatten().collect()
}

fn main() {
    let delay = std::env::args().nth(1).map_or(1, |text| text.parse().expect("a delay in ms"));
    let latency = Latency { base: Duration::from_millis(delay), ..Latency::default() };
    let (names, mut healthy_max) = (Vec::from_iter(std::env::args().skip(2)), None);
    println!("fault | percent over the healthy maximum | ms: p50 p99 max");
    let lies = Lie::list_all().iter().copied().map(Fault::Lying);
    for fault in [Fault::None, Fault::Silent].into_iter().chain(lies) {
        let label = format!("{fault:?}");
        if healthy_max.is_some()
            && !names.is_empty()
            && !names.iter().any(|name| label.contains(name))
        {
            continue;
        }
        let runs = (0..2).flat_map(|seed| run_simulation(measure_reads(fault, latency, seed)));
        let mut latencies = Vec::from_iter(runs);
        latencies.sort_unstable();
        let max_round_trip = *healthy_max.get_or_insert(latencies[latencies.len() - 1]);
        let slow_count = latencies.iter().filter(|latency| **latency > max_round_trip).count();
        let slow_percent = 100.0 * slow_count as f64 / latencies.len() as f64;
        let [p50, p99, max] = [50, 99, 100]
            .map(|percent| latencies[(latencies.len() - 1) * percent / 100].as_millis());
        println!("{label:34} | {slow_percent:5.2} | {p50:3} {p99:3} {max:4}");
    }
}
