//! Concurrent reads that share a freshness round, and what happens when its leader disappears.

use std::pin::Pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep};
use truckee_client::{Encoding, Error, File, ReadResult};
use truckee_testkit::{SimulatedGrid, run_simulation};

use crate::support::{KIB, create_filled_file, reopen_file, start_grid};

type PendingRead<'a> = Pin<Box<dyn Future<Output = Result<ReadResult, Error>> + 'a>>;

/// Issues a read of the first segment, and polls it once.
async fn start_read(file: &File) -> PendingRead<'_> {
    let mut read: PendingRead<'_> = Box::pin(file.read(0, 4096));
    assert!(read.as_mut().now_or_never().is_none());
    read
}

/// Returns a reader whose file was overwritten with sevens after its last read.
async fn create_outdated_reader(grid: &SimulatedGrid) -> File {
    let (writer, _) = create_filled_file(grid, 4 * KIB).await;
    let reader = reopen_file(grid, &writer).await;
    reader.read(0, 4096).await.unwrap();
    writer.write(0, vec![7; 4096]).await.unwrap();
    reader
}

/// Returns the requests of 16 concurrent reads that start `idle_duration` after the client's write.
async fn count_read_requests(idle_duration: Duration, is_classic: bool) -> u64 {
    let grid = start_grid(10, 0);
    let client = grid.create_client();
    client.set_cache_capacity(0);
    let file = client.allocate_file(Encoding::default()).await.unwrap();
    file.force_classic_proposals(is_classic);
    let contents = grid.fork_generator().generate_bytes(64 << 10);
    file.write(0, contents.clone()).await.unwrap();
    sleep(idle_duration).await;
    let count_before = client.get_pool().get_traffic().request_count;
    let reads = join_all((0..16).map(|index| file.read(index * 4096, 4096))).await;
    for (read, expected) in reads.into_iter().zip(contents.chunks(4096)) {
        assert!(read.unwrap().data == expected);
    }
    client.get_pool().get_traffic().request_count - count_before
}

#[test]
fn followers_ask_only_k_shares() {
    // A round asks R shares of a fast version or within a second of the client's own write, and else W.
    for (idle_ms, is_classic, round_request_count) in
        [(500, false, 6), (1000, false, 6), (500, true, 6), (1000, true, 7)]
    {
        let request_count =
            run_simulation(count_read_requests(Duration::from_millis(idle_ms), is_classic));
        // The first read is alone and does not wait. The second leads the other 14.
        assert_eq!(request_count, 2 * round_request_count + 14 * 3, "idle_ms {idle_ms}");
    }
}

#[test]
fn follower_survives_cancelled_or_suspended_leader() {
    for (has_sent_requests, is_dropped) in
        [(false, true), (true, true), (false, false), (true, false)]
    {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let reader = create_outdated_reader(&grid).await;
            let _lone_read = start_read(&reader).await;
            let (mut leader, follower) = (start_read(&reader).await, start_read(&reader).await);
            if has_sent_requests {
                assert!(leader.as_mut().now_or_never().is_none());
            }
            let _suspended_leader = (!is_dropped).then_some(leader);
            let start_time = Instant::now();
            assert!(follower.await.unwrap().data == vec![7; 4096]);
            let limit = Duration::from_millis(if is_dropped { 20 } else { 1020 });
            assert!(start_time.elapsed() <= limit, "{:?}", start_time.elapsed());
            // A leader that is never polled again does not delay the later reads.
            let start_time = Instant::now();
            reader.read(0, 4096).await.unwrap();
            assert!(start_time.elapsed() <= Duration::from_millis(20));
        });
    }
}

#[test]
fn followers_fail_without_read_quorum() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let reader = create_outdated_reader(&grid).await;
        // Five shares can supply the data, but cannot show that it is the latest.
        (0..5).for_each(|server| grid.kill_server(server));
        for result in join_all((0..8).map(|_| reader.read(0, 4096))).await {
            assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        }
    });
}

/// In one of these cases, the three shares that a follower asks all miss the write.
#[test]
fn read_does_not_join_round_that_has_sent_requests() {
    for first_share in 0..10 {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let client = grid.create_client();
            let writer = client.allocate_file(Encoding::default()).await.unwrap();
            writer.write(0, vec![1; 4096]).await.unwrap();
            let reader = reopen_file(&grid, &writer).await;
            reader.check().await.unwrap();
            sleep(Duration::from_secs(1)).await;
            let _lone_read = start_read(&reader).await;
            let mut leader = start_read(&reader).await;
            assert!(leader.as_mut().now_or_never().is_none());
            sleep(Duration::from_millis(20)).await;

            let holders = grid.list_holders(&writer);
            let lagging = [0, 1, 2].map(|step| grid.get_node(holders[(first_share + step) % 10]));
            grid.get_network().block_direction(&[client.process.get_node()], &lagging);
            writer.write(0, vec![2; 4096]).await.unwrap();
            let later_read = start_read(&reader).await;
            assert!(leader.await.unwrap().data == vec![1; 4096]);
            assert!(later_read.await.unwrap().data == vec![2; 4096]);
        });
    }
}
