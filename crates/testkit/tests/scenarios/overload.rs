//! A client's conduct when its callers offer more than the servers answer.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use truckee_client::{Encoding, Error};
use truckee_testkit::{GridOptions, Latency, SimulatedGrid, run_simulation};

const READ_COUNT: usize = 200;

/// Issues many reads at once. Returns how many succeeded, and how many requests they sent.
async fn offer_reads(round_trip: Duration) -> (usize, u64) {
    let grid = SimulatedGrid::start(GridOptions {
        latency: Latency { base: round_trip / 2, jitter: Duration::ZERO },
        ..GridOptions::from_rack_count(10)
    });
    let client = grid.create_client();
    let file = client.allocate_file(Encoding::default()).await.unwrap();
    file.write(0, vec![7; 4096]).await.unwrap();
    sleep(2 * round_trip).await;
    let count_before = client.get_pool().get_traffic().request_count;
    let mut success_count = 0;
    for result in join_all((0..READ_COUNT).map(|_| file.read(0, 4096))).await {
        match result {
            Ok(read) => {
                assert!(read.data == vec![7; 4096]);
                success_count += 1;
            }
            Err(Error::Unavailable(cause)) => assert!(cause.may_be_transient(), "{cause}"),
            Err(error) => panic!("expected a transient error, got: {error}"),
        }
    }
    let request_count = client.get_pool().get_traffic().request_count - count_before;
    assert!(file.read(0, 4096).await.unwrap().data == vec![7; 4096]);
    (success_count, request_count)
}

#[test]
fn reads_of_overloaded_servers_are_refused_without_sending() {
    let (success_count, request_count) = run_simulation(offer_reads(Duration::from_millis(500)));
    // Four reads are admitted for each round trip, during half of the 7 s timeout.
    assert!((28..=32).contains(&success_count), "{success_count} reads succeeded");
    assert!(request_count <= 10 * success_count as u64, "{request_count} requests");
}

#[test]
fn distant_servers_get_every_read_at_once() {
    assert_eq!(run_simulation(offer_reads(Duration::from_millis(300))).0, READ_COUNT);
}
