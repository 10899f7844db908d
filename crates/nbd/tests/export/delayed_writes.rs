//! Writes that TCP delivers after their client has moved to another connection.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use truckee_testkit::run_simulation;

use crate::fixture::*;

const RETRANSMISSION_DELAY: Duration = Duration::from_secs(3);

/// How the client's kernel treats the export's output.
#[derive(Clone, Copy)]
enum Peer {
    Open,
    Unreachable,
    Reset,
}

async fn connect_over_tcp(fixture: &Fixture, is_structured: bool) -> (RawClient, Arc<Mutex<Peer>>) {
    let peer = Arc::new(Mutex::new(Peer::Open));
    let state = peer.clone();
    fixture.probe.set(Some(Box::new(move || match *state.lock() {
        Peer::Open => Ok(0),
        Peer::Unreachable => Ok(1),
        Peer::Reset => Err(io::ErrorKind::ConnectionReset.into()),
    })));
    (fixture.connect_client(is_structured).await, peer)
}

#[test]
fn write_of_a_closed_connection_does_not_replace_a_newer_one() {
    run_simulation(async {
        let fixture = Fixture::start(4096).await;
        // Linux repeats a request on a connection that is already open.
        let (mut new_client, _) = connect_over_tcp(&fixture, false).await;
        let (mut old_client, old_peer) = connect_over_tcp(&fixture, false).await;
        old_client.write_range(0, b"first").await.unwrap();
        sleep(RETRANSMISSION_DELAY).await;
        *old_peer.lock() = Peer::Unreachable;
        new_client.write_range(0, b"newer").await.unwrap();
        sleep(RETRANSMISSION_DELAY).await;
        for _ in 0..6 {
            old_client.send_write(0, b"older").await;
            sleep(RETRANSMISSION_DELAY).await;
        }
        *old_peer.lock() = Peer::Reset;
        sleep(RETRANSMISSION_DELAY).await;
        assert_eq!(new_client.read_range(0, 5).await.unwrap(), b"newer");
        new_client.write_range(0, b"again").await.unwrap();
    });
}

#[test]
fn idle_connections_take_turns_with_valid_replies() {
    run_simulation(async {
        let fixture = Fixture::start(4096).await;
        let mut clients =
            [connect_over_tcp(&fixture, false).await.0, connect_over_tcp(&fixture, true).await.0];
        for value in 0..12 {
            sleep(RETRANSMISSION_DELAY).await;
            let client = &mut clients[usize::from(value % 2)];
            client.write_range(0, &[value]).await.unwrap();
            assert_eq!(client.read_range(0, 1).await.unwrap(), [value]);
        }
    });
}

#[test]
fn write_before_a_disconnect_request_needs_no_proof() {
    run_simulation(async {
        let fixture = Fixture::start(4096).await;
        let (mut leaving_client, peer) = connect_over_tcp(&fixture, false).await;
        let (mut client, _) = connect_over_tcp(&fixture, false).await;
        sleep(RETRANSMISSION_DELAY).await;
        client.write_range(0, b"first").await.unwrap();
        *peer.lock() = Peer::Unreachable;
        leaving_client.send_write(0, b"final").await;
        leaving_client.send_bytes(&encode_request(DISCONNECT, 0, 0, 0, 0)).await;
        sleep(RETRANSMISSION_DELAY).await;
        assert_eq!(client.read_range(0, 5).await.unwrap(), b"final");
    });
}

#[test]
fn disconnect_request_is_found_behind_the_limit_of_requests() {
    const WRITE_COUNT: u64 = 4500;
    run_simulation(async {
        let mut fixture = Fixture::start(WRITE_COUNT).await;
        fixture.socket_buffer_bytes = 1 << 20;
        let (mut leaving_client, peer) = connect_over_tcp(&fixture, false).await;
        let (mut client, _) = connect_over_tcp(&fixture, false).await;
        sleep(RETRANSMISSION_DELAY).await;
        client.write_range(0, b"first").await.unwrap();
        *peer.lock() = Peer::Unreachable;
        for offset in 0..WRITE_COUNT {
            leaving_client.send_write(offset, &[7]).await;
        }
        leaving_client.send_bytes(&encode_request(DISCONNECT, 0, 0, 0, 0)).await;
        sleep(Duration::from_secs(1)).await;
        *peer.lock() = Peer::Reset;
        drop(leaving_client);
        sleep(Duration::from_secs(10)).await;
        assert!(
            client.read_range(0, WRITE_COUNT as u32).await.unwrap() == [7; WRITE_COUNT as usize]
        );
    });
}

#[test]
fn held_write_of_a_vanished_client_delays_its_retry_only_briefly() {
    run_simulation(async {
        let fixture = Fixture::start(4096).await;
        let (mut old_client, peer) = connect_over_tcp(&fixture, false).await;
        let (mut client, _) = connect_over_tcp(&fixture, false).await;
        sleep(RETRANSMISSION_DELAY).await;
        client.write_range(0, b"first").await.unwrap();
        *peer.lock() = Peer::Unreachable;
        old_client.send_write(0, b"older").await;
        sleep(Duration::from_secs(1)).await;
        timeout(Duration::from_secs(4), client.write_range(0, b"newer")).await.unwrap().unwrap();
        *peer.lock() = Peer::Open;
        sleep(RETRANSMISSION_DELAY).await;
        assert_eq!(client.read_range(0, 5).await.unwrap(), b"newer");
    });
}

#[test]
#[should_panic(expected = "the late write has replaced the newer one")]
fn late_write_of_a_connection_that_stays_open_does_not_replace_a_newer_one() {
    run_simulation(async {
        let fixture = Fixture::start(4096).await;
        let (mut old_client, _) = connect_over_tcp(&fixture, false).await;
        let (mut client, _) = connect_over_tcp(&fixture, false).await;
        sleep(RETRANSMISSION_DELAY).await;
        client.write_range(0, b"newer").await.unwrap();
        // The client has sent this before its newer write, and the network delivers it only now.
        old_client.send_write(0, b"older").await;
        sleep(RETRANSMISSION_DELAY).await;
        let data = client.read_range(0, 5).await.unwrap();
        assert!(data == b"newer", "the late write has replaced the newer one");
    });
}

/// No reply leaves during the outage, so the connections use up the bytes that can prove them open.
#[test]
fn outage_closes_no_live_connection() {
    const WRITE_COUNT: u64 = 26;
    run_simulation(async {
        let fixture = Fixture::start(4096).await;
        let mut clients =
            [connect_over_tcp(&fixture, false).await.0, connect_over_tcp(&fixture, true).await.0];
        fixture.grid.get_network().isolate_nodes(&[fixture.export_node]);
        for offset in 0..WRITE_COUNT {
            for client in &mut clients {
                client.send_write(offset, &[7]).await;
            }
            sleep(Duration::from_millis(300)).await;
        }
        fixture.grid.get_network().heal_partitions();
        for client in &mut clients {
            for _ in 0..WRITE_COUNT {
                assert_eq!(client.receive_reply(0).await.1, Ok(Vec::new()));
            }
        }
    });
}
