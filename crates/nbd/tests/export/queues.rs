//! Requests that wait behind others.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;
use truckee_testkit::run_simulation;

use crate::fixture::*;

const MIB: u64 = 1 << 20;

#[test]
fn outage_timeout_runs_from_the_arrival_of_each_request() {
    run_simulation(async {
        let fixture = Fixture::start(256 * MIB).await;
        let mut client = fixture.connect_client(false).await;
        fixture.grid.get_network().isolate_nodes(&[fixture.export_node]);
        let start_time = Instant::now();
        for index in 0..4 {
            client.send_write(index << 16, &[1; 1 << 16]).await;
            client.send_bytes(&encode_request(READ, 0, !index, index * 32 * MIB, 32 << 20)).await;
        }
        for _ in 0..8 {
            assert_eq!(client.receive_reply(0).await.1, Err(EIO));
            let (elapsed, limit) = (start_time.elapsed(), Duration::from_secs(20));
            assert!((OUTAGE_TIMEOUT..OUTAGE_TIMEOUT + limit).contains(&elapsed), "{elapsed:?}");
        }
        fixture.grid.get_network().heal_partitions();
        client.write_range(0, b"after").await.unwrap();
    });
}

#[test]
fn writes_past_the_limit_of_the_write_queue_wait_without_an_error() {
    const WRITE_COUNT: u64 = 4000;
    run_simulation(async {
        let mut fixture = Fixture::start(MIB).await;
        fixture.socket_buffer_bytes = 1 << 20;
        // Without any retry, each refusal of the queue fails a request.
        fixture.reopen_with_timeout(Duration::ZERO).await;
        let send_writes = async |connection_index: u64| {
            let mut client = fixture.connect_client(false).await;
            for index in 0..WRITE_COUNT {
                client.send_write(connection_index * WRITE_COUNT + index, &[1]).await;
            }
            for _ in 0..WRITE_COUNT {
                assert_eq!(client.receive_reply(0).await.1, Ok(Vec::new()));
            }
        };
        join_all((0..8).map(send_writes)).await;
    });
}
