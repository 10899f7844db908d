//! The bytes that one small edit moves and writes, counted at the network and the disks.

use std::time::Duration;

use tokio::time::sleep;
use truckee_client::Encoding;
use truckee_server::ServerOptions;
use truckee_testkit::{GridOptions, SimulatedGrid, run_simulation};

use crate::support::{KIB, MIB, assert_shares_sound};

const EDIT_COUNT: u64 = 32;

/// The most that any one edit cost, over all ten servers.
#[derive(Debug, Default)]
struct EditCost {
    /// Requests and replies between all nodes.
    network_bytes: u64,
    /// Disk writes up to the acknowledgement.
    logged_bytes: u64,
    /// Disk writes including a checkpoint that this edit has to itself.
    written_bytes: u64,
}

/// Overwrites single 4 KiB segments, spread over a file of `size` bytes that has 64 data regions.
async fn measure_edit_cost(size: u64) -> EditCost {
    let server = ServerOptions::default();
    let checkpoint_interval = server.store.checkpoint_interval;
    let grid = SimulatedGrid::start(GridOptions { server, ..GridOptions::default() });
    let file = grid.create_client().create_file(Encoding::default(), size).await.unwrap();
    let (mut random, mut cost) = (grid.fork_generator(), EditCost::default());
    for region in 0..64 {
        file.write(region * size / 64, random.generate_bytes(64 << 10)).await.unwrap();
    }
    sleep(2 * checkpoint_interval).await;
    for _ in 0..EDIT_COUNT {
        let offset = random.generate_in(0..=63) * size / 64 + random.generate_in(0..=15) * 4 * KIB;
        let data = random.generate_bytes(4096);
        let (sent_before, written_before) =
            (grid.get_network().count_sent_bytes(), grid.count_written_bytes());
        file.write(offset, data.clone()).await.unwrap();
        // The servers outside the write quorum finish too.
        sleep(Duration::from_millis(500)).await;
        let sent_bytes = grid.get_network().count_sent_bytes() - sent_before;
        cost.network_bytes = cost.network_bytes.max(sent_bytes);
        cost.logged_bytes = cost.logged_bytes.max(grid.count_written_bytes() - written_before);
        sleep(2 * checkpoint_interval).await;
        cost.written_bytes = cost.written_bytes.max(grid.count_written_bytes() - written_before);
        assert_eq!(file.read(offset, 4096).await.unwrap().data, data);
    }
    assert_shares_sound(&file).await;
    cost
}

#[test]
fn edit_cost_does_not_grow_with_file_size() {
    let small = run_simulation(measure_edit_cost(64 * MIB));
    let large = run_simulation(measure_edit_cost(60 << 30));
    println!("64 MiB: {small:?}\n60 GiB: {large:?}");
    // Ten records alone are 15,040 bytes, so a lower count would mean a broken counter.
    assert!(small.network_bytes > 15_040 && small.logged_bytes > 15_040);
    assert!(small.network_bytes <= 48 * KIB && large.network_bytes <= 48 * KIB);
    assert!(2 * large.network_bytes <= 3 * small.network_bytes);
    assert!(2 * large.logged_bytes <= 3 * small.logged_bytes);
    assert!(2 * large.written_bytes <= 3 * small.written_bytes);
}
