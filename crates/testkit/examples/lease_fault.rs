//! Pauses a lease holder while a rival writes. Run it with `TRUCKEE_LEASE_MS=200`, with and without
//! `TRUCKEE_CACHE_MIB=8`.

use std::time::Duration;

use tokio::time::Instant;
use truckee_client::Encoding;
use truckee_testkit::{GridOptions, SimulatedGrid, run_simulation};

async fn is_read_stale(seed: u64, is_clock_stopped: bool) -> bool {
    let grid = SimulatedGrid::start(GridOptions { seed, ..GridOptions::default() });
    let holder = grid.create_client();
    let file = holder.create_file(Encoding::default(), 0).await.unwrap();
    file.write(0, vec![1; 4096]).await.unwrap();
    let pause_time = Instant::now();
    grid.get_network().set_paused(holder.process.get_node(), true);
    let rival = grid.create_client().open_file(file.get_capability()).await.unwrap();
    rival.write(0, vec![2; 4096]).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    grid.get_network().set_paused(holder.process.get_node(), false);
    if is_clock_stopped {
        file.simulate_stopped_clock(pause_time.elapsed());
    }
    file.read(0, 4096).await.unwrap().data[0] != 2
}

fn main() {
    for is_clock_stopped in [false, true] {
        let stale_count =
            (0..50).filter(|seed| run_simulation(is_read_stale(*seed, is_clock_stopped))).count();
        println!("is_clock_stopped = {is_clock_stopped}: {stale_count} of 50 reads are stale");
    }
}
