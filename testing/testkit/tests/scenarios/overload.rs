//! A client's conduct when its callers offer more than the servers answer.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};
use truckee_client::{Encoding, Error, File};
use truckee_testkit::{GridOptions, Latency, SimulatedClient, SimulatedGrid, run_simulation};

const READ_COUNT: usize = 1000;
/// The smallest window, and the reads that may always wait for it.
const ADMITTED_READ_COUNT: usize = 4 + 512;

/// Issues many reads at once. Returns how many succeeded, and the time that all took.
async fn offer_reads(file: &File) -> (usize, Duration) {
    let start_time = Instant::now();
    let run_read = async |_| match file.read(0, 4096).await {
        Ok(read) => {
            assert!(read.data == vec![7; 4096]);
            1
        }
        Err(Error::Unavailable(cause)) => {
            assert!(
                cause.may_be_transient() && cause.to_string().contains("reads of one file"),
                "{cause}"
            );
            assert_eq!(start_time.elapsed(), Duration::ZERO);
            0
        }
        Err(error) => panic!("expected a transient error, got: {error}"),
    };
    let success_count = join_all((0..READ_COUNT).map(run_read)).await.into_iter().sum();
    (success_count, start_time.elapsed())
}

async fn create_file(round_trip: Duration) -> (SimulatedGrid, SimulatedClient, File) {
    let grid = SimulatedGrid::start(GridOptions {
        latency: Latency { base: round_trip / 2, jitter: Duration::ZERO },
        ..GridOptions::from_rack_count(10)
    });
    let client = grid.create_client();
    let file = client.allocate_file(Encoding::default()).await.unwrap();
    file.write(0, vec![7; 4096]).await.unwrap();
    file.read(0, 4096).await.unwrap();
    (grid, client, file)
}

#[test]
fn excess_reads_of_overloaded_servers_are_refused_at_once_until_they_recover() {
    run_simulation(async {
        let (grid, client, file) = create_file(Duration::from_millis(2)).await;
        let set_delay =
            |delay| grid.get_network().set_extra_delay(client.process.get_node(), delay);
        set_delay(Duration::from_millis(250));
        assert_eq!(offer_reads(&file).await.0, READ_COUNT);
        let count_before = client.get_pool().get_traffic().request_count;
        let (success_count, _) = offer_reads(&file).await;
        assert_eq!(success_count, ADMITTED_READ_COUNT);
        let request_count = client.get_pool().get_traffic().request_count - count_before;
        assert!(request_count <= 10 * success_count as u64, "{request_count} requests");

        set_delay(Duration::ZERO);
        sleep(Duration::from_secs(3)).await;
        file.read(0, 4096).await.unwrap();
        assert_eq!(offer_reads(&file).await.0, READ_COUNT);
    });
}

/// One slow round made a mount return `EIO` to all but 20 of its threads.
#[test]
fn reads_of_hundreds_of_threads_wait_and_succeed() {
    run_simulation(async {
        let (grid, client, file) = create_file(Duration::from_millis(2)).await;
        grid.get_network().set_extra_delay(client.process.get_node(), Duration::from_millis(250));
        for _ in 0..3 {
            try_join_all((0..500).map(|_| file.read(0, 4096))).await.unwrap();
        }
    });
}

#[test]
fn distant_servers_get_every_read_at_once() {
    run_simulation(async {
        let round_trip = Duration::from_millis(500);
        let (_grid, _client, file) = create_file(round_trip).await;
        for _ in 0..2 {
            let (success_count, elapsed) = offer_reads(&file).await;
            assert!(success_count == READ_COUNT && elapsed < 2 * round_trip, "{elapsed:?}");
        }
    });
}

#[test]
fn long_queue_of_reads_fails_within_the_timeout_in_an_outage() {
    run_simulation(async {
        let (grid, client, file) = create_file(Duration::from_millis(2)).await;
        grid.get_network().set_extra_delay(client.process.get_node(), Duration::from_millis(60));
        assert_eq!(offer_reads(&file).await.0, READ_COUNT);
        grid.get_network().isolate_nodes(&[client.process.get_node()]);
        let start_time = Instant::now();
        let results = join_all((0..READ_COUNT).map(|_| file.read(0, 4096))).await;
        assert!(results.iter().all(|result| matches!(result, Err(Error::Unavailable(_)))));
        assert!(start_time.elapsed() < Duration::from_secs(8), "{:?}", start_time.elapsed());
    });
}

#[test]
fn long_queue_of_reads_is_served_or_refused_at_once_if_the_servers_slow_down_further() {
    run_simulation(async {
        let (grid, client, file) = create_file(Duration::from_millis(2)).await;
        let set_delay =
            |delay| grid.get_network().set_extra_delay(client.process.get_node(), delay);
        set_delay(Duration::from_millis(60));
        assert_eq!(offer_reads(&file).await.0, READ_COUNT);
        set_delay(Duration::from_millis(400));
        let (success_count, duration) = offer_reads(&file).await;
        assert_eq!(success_count, ADMITTED_READ_COUNT);
        // After a third of the timeout, 36 reads complete in each round trip of 0.8 s.
        assert!(duration < Duration::from_secs(15), "{duration:?}");
    });
}
