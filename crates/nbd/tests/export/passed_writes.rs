//! Unread writes of a client that reads no replies, after other connections' writes have passed them.

use std::time::Duration;

use tokio::time::sleep;
use truckee_testkit::run_simulation;

use crate::fixture::*;

/// It is above the requests that a connection runs at once.
const READ_COUNT: usize = 5000;

async fn start_fixture() -> Fixture {
    let mut fixture = Fixture::start_shared(1 << 30).await;
    fixture.socket_buffer_bytes = 256 << 10;
    fixture
}

/// Sends so many reads that the export reads no further request until `client` reads replies.
async fn fill_request_limit(client: &mut RawClient) {
    client.send_bytes(&encode_request(READ, 0, 0, 0, 4096).repeat(READ_COUNT)).await;
    sleep(Duration::from_secs(1)).await;
}

async fn expect_successes(client: &mut RawClient, reply_count: usize) {
    for _ in 0..reply_count {
        client.receive_reply(0).await.1.unwrap();
    }
}

#[test]
fn passed_write_of_an_open_connection_is_applied_whole() {
    for sends_disconnect in [false, true] {
        run_simulation(async move {
            let fixture = start_fixture().await;
            let mut stalled_client = fixture.connect_client(true).await;
            fill_request_limit(&mut stalled_client).await;
            stalled_client.send_write(0, b"oldoldold").await;
            stalled_client.send_write(200, b"old").await;
            let mut client = fixture.connect_client(false).await;
            client.write_range(3, b"new").await.unwrap();
            assert_eq!(client.read_range(0, 9).await.unwrap(), b"\0\0\0new\0\0\0");
            client.write_range(200, b"new").await.unwrap();
            client.write_range(100, b"old").await.unwrap();
            stalled_client.send_write(100, b"new").await;
            if sends_disconnect {
                stalled_client.send_bytes(&encode_request(DISCONNECT, 0, 0, 0, 0)).await;
            }
            sleep(Duration::from_secs(60)).await;
            expect_successes(&mut stalled_client, READ_COUNT + 3).await;
            assert_eq!(client.read_range(0, 9).await.unwrap(), b"oldoldold");
            assert_eq!(client.read_range(100, 3).await.unwrap(), b"new");
            assert_eq!(client.read_range(200, 3).await.unwrap(), b"new");
        });
    }
}

#[test]
fn passed_write_of_a_closed_connection_changes_nothing() {
    for sends_disconnect in [false, true] {
        run_simulation(async move {
            let fixture = start_fixture().await;
            let mut stalled_client = fixture.connect_client(true).await;
            fill_request_limit(&mut stalled_client).await;
            stalled_client.send_write(0, b"oldoldold").await;
            stalled_client.send_write(100, b"disjoint").await;
            // The export starts the writes before it reads the end of the stream.
            fill_request_limit(&mut stalled_client).await;
            if sends_disconnect {
                stalled_client.send_bytes(&encode_request(DISCONNECT, 0, 0, 0, 0)).await;
            }
            let mut client = fixture.connect_client(false).await;
            client.write_range(3, b"new").await.unwrap();
            drop(stalled_client);
            sleep(Duration::from_secs(60)).await;
            assert_eq!(client.read_range(0, 9).await.unwrap(), b"\0\0\0new\0\0\0");
            if sends_disconnect {
                assert_eq!(client.read_range(100, 8).await.unwrap(), b"disjoint");
            }
        });
    }
}

#[test]
fn trim_succeeds_after_scattered_writes_have_passed_it() {
    const WRITE_COUNT: u64 = 300;
    const STRIDE_BYTES: u64 = 873 * 4096;
    run_simulation(async {
        let fixture = start_fixture().await;
        let mut stalled_client = fixture.connect_client(true).await;
        fill_request_limit(&mut stalled_client).await;
        stalled_client.send_bytes(&encode_request(TRIM, 0, 0, 0, 1 << 30)).await;
        let mut client = fixture.connect_client(false).await;
        for index in 0..WRITE_COUNT {
            client.send_write(index * STRIDE_BYTES, &[7; 4096]).await;
        }
        expect_successes(&mut client, WRITE_COUNT as usize).await;
        expect_successes(&mut stalled_client, READ_COUNT + 1).await;
        for index in 0..WRITE_COUNT {
            assert_eq!(client.read_range(index * STRIDE_BYTES, 1).await.unwrap(), [0]);
        }
    });
}

/// The connection has no reply to send, so only an early byte can prove that it is open.
#[test]
fn passed_write_of_an_idle_local_connection_is_applied_whole() {
    const WRITE_COUNT: usize = 5000;
    run_simulation(async {
        let mut fixture = start_fixture().await;
        let mut idle_client = fixture.connect_client(false).await;
        fixture.is_flow_controlled = true;
        let mut busy_client = fixture.connect_client(false).await;
        fixture.grid.get_network().isolate_nodes(&[fixture.export_node]);
        for _ in 0..WRITE_COUNT {
            busy_client.send_write(100, &[7]).await;
        }
        sleep(Duration::from_millis(100)).await;
        idle_client.send_write(0, b"oldoldold").await;
        sleep(Duration::from_millis(100)).await;
        busy_client.send_write(3, b"new").await;
        fixture.grid.get_network().heal_partitions();
        expect_successes(&mut busy_client, WRITE_COUNT + 1).await;
        expect_successes(&mut idle_client, 1).await;
        assert_eq!(idle_client.read_range(0, 9).await.unwrap(), b"oldoldold");
    });
}
