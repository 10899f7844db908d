//! The tail latency and the requests of reads on a network whose delays have a long tail.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use truckee_testkit::{GridOptions, Latency, SimulatedGrid, run_simulation};

use crate::support::{MIB, create_filled_file};

const READ_COUNT: usize = 3000;

/// Pauses `server` for about 15% of the time, with exponentially distributed durations.
async fn run_pauses(grid: &SimulatedGrid, server: usize) {
    let (mut random, node) = (grid.fork_generator(), grid.get_node(server));
    loop {
        sleep(Duration::from_millis(random.generate_in(0..=200))).await;
        grid.get_network().set_paused(node, true);
        while random.generate_in(0..=9) > 0 {
            sleep(Duration::from_millis(2)).await;
        }
        grid.get_network().set_paused(node, false);
    }
}

#[test]
fn few_hedges_cut_the_tail_when_most_rounds_meet_a_pause() {
    run_simulation(async {
        let grid = SimulatedGrid::start(GridOptions {
            latency: Latency { base: Duration::from_millis(9), jitter: Duration::from_millis(5) },
            ..GridOptions::from_rack_count(10)
        });
        let (file, contents) = create_filled_file(&grid, MIB).await;
        file.write(0, contents[..4096].to_vec()).await.unwrap();
        let client = grid.create_client();
        let reader = client.open_file(file.get_capability()).await.unwrap();
        reader.check().await.unwrap();
        let (initial_count, mut latencies) =
            (client.get_pool().get_traffic().request_count, Vec::new());
        let run_reads = async {
            for offset in (0..contents.len()).step_by(4096).cycle().take(READ_COUNT) {
                let start_time = Instant::now();
                let data = reader.read(offset as u64, 4096).await.unwrap().data;
                latencies.push(start_time.elapsed());
                assert!(data == contents[offset..][..4096]);
                sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::select! {
            biased;
            () = run_reads => {}
            _ = join_all((0..10).map(|server| run_pauses(&grid, server))) => unreachable!(),
        }
        latencies.sort();
        let [median, p99] = [50, 99].map(|percent| latencies[READ_COUNT * percent / 100]);
        let request_count = client.get_pool().get_traffic().request_count - initial_count;
        let requests_per_read = request_count as f64 / READ_COUNT as f64;
        println!("p50 {median:?}, p99 {p99:?}, {requests_per_read:.2} requests");
        assert!(p99 < Duration::from_millis(95) && requests_per_read < 6.3);
    });
}
