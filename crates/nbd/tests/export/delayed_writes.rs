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
        let fixture = Fixture::start_shared(4096).await;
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
        let fixture = Fixture::start_shared(4096).await;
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
        let fixture = Fixture::start_shared(4096).await;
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
        let mut fixture = Fixture::start_shared(WRITE_COUNT).await;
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
        let fixture = Fixture::start_shared(4096).await;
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

/// The export cannot tell a write that the network has delayed from one that was sent late.
#[test]
fn late_write_of_a_connection_that_stays_open_is_ordered_by_its_arrival() {
    run_simulation(async {
        let fixture = Fixture::start_shared(4096).await;
        let (mut old_client, _) = connect_over_tcp(&fixture, false).await;
        let (mut client, _) = connect_over_tcp(&fixture, false).await;
        sleep(RETRANSMISSION_DELAY).await;
        client.write_range(0, b"first").await.unwrap();
        old_client.write_range(0, b"later").await.unwrap();
        assert_eq!(client.read_range(0, 5).await.unwrap(), b"later");
    });
}

/// No reply leaves during the outage, so the connections use up the bytes that can prove them open.
#[test]
fn outage_closes_no_live_connection() {
    const WRITE_COUNT: u64 = 26;
    run_simulation(async {
        let fixture = Fixture::start_shared(4096).await;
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

/// An older write of 9 bytes waits for a flow-controlled backlog, whose client then writes 3 of them.
/// The older connection sends `backlog_count` other writes first. Returns the final bytes and its client.
async fn run_inversion(peer_state: Peer, backlog_count: u64) -> (Vec<u8>, RawClient) {
    const WRITE_COUNT: u64 = 10_000;
    let mut fixture = Fixture::start_shared(1 << 20).await;
    (fixture.socket_buffer_bytes, fixture.is_flow_controlled) = (1 << 20, true);
    let (mut client, _) = connect_over_tcp(&fixture, false).await;
    fixture.is_flow_controlled = false;
    let (mut old_client, peer) = connect_over_tcp(&fixture, false).await;
    fixture.grid.get_network().isolate_nodes(&[fixture.export_node]);
    for (client, write_count) in [(&mut client, WRITE_COUNT), (&mut old_client, backlog_count)] {
        for index in 0..write_count {
            client.send_write(2 * write_count + index, &[7]).await;
        }
        sleep(Duration::from_millis(50)).await;
    }
    old_client.send_write(0, b"oldoldold").await;
    sleep(Duration::from_millis(50)).await;
    *peer.lock() = peer_state;
    if matches!(peer_state, Peer::Reset) {
        old_client.send_bytes(&encode_request(DISCONNECT, 0, 0, 0, 0)).await;
    }
    sleep(Duration::from_secs(1)).await;
    client.send_write(3, b"new").await;
    fixture.grid.get_network().heal_partitions();
    for _ in 0..=WRITE_COUNT {
        assert_eq!(client.receive_reply(0).await.1, Ok(Vec::new()));
    }
    sleep(Duration::from_secs(10)).await;
    (client.read_range(0, 9).await.unwrap(), old_client)
}

#[test]
fn write_of_an_ended_connection_keeps_a_later_write_of_a_flow_controlled_one() {
    for (peer_state, backlog_count) in
        [(Peer::Reset, 0), (Peer::Reset, 5000), (Peer::Unreachable, 0)]
    {
        run_simulation(async move {
            let (data, mut old_client) = run_inversion(peer_state, backlog_count).await;
            assert_eq!(data, b"\0\0\0new\0\0\0", "backlog_count = {backlog_count}");
            let mut error_count = 0;
            for _ in 0..=backlog_count {
                error_count += usize::from(old_client.receive_reply(0).await.1.is_err());
            }
            assert_eq!(error_count, 1);
        });
    }
}

#[test]
fn write_of_an_open_connection_follows_a_flow_controlled_backlog() {
    run_simulation(async {
        let (data, mut old_client) = run_inversion(Peer::Open, 0).await;
        assert_eq!(data, b"oldoldold");
        assert_eq!(old_client.receive_reply(0).await.1, Ok(Vec::new()));
    });
}

/// The held writes use up their early bytes before the passed write needs its proof.
#[test]
fn passed_write_succeeds_after_many_proofs_without_a_reply() {
    const WRITE_COUNT: u64 = 10_000;
    run_simulation(async {
        let mut fixture = Fixture::start_shared(1 << 20).await;
        (fixture.socket_buffer_bytes, fixture.is_flow_controlled) = (1 << 20, true);
        let (mut busy_client, _) = connect_over_tcp(&fixture, false).await;
        let mut clients =
            [connect_over_tcp(&fixture, false).await.0, connect_over_tcp(&fixture, true).await.0];
        fixture.grid.get_network().isolate_nodes(&[fixture.export_node]);
        for index in 0..WRITE_COUNT {
            busy_client.send_write(WRITE_COUNT - index, &[7]).await;
        }
        for index in 0..12 {
            sleep(Duration::from_millis(300)).await;
            clients[index % 2].send_write(0, b"live").await;
        }
        fixture.grid.get_network().heal_partitions();
        for index in 0..12 {
            assert_eq!(clients[index % 2].receive_reply(0).await.1, Ok(Vec::new()));
        }
    });
}

/// The end of a payload is still in the closed socket's send buffer when the newer write arrives.
#[test]
fn large_write_is_ordered_by_its_header() {
    const WRITE_BYTES: usize = 256 << 10;
    for sends_disconnect in [false, true] {
        run_simulation(async move {
            let fixture = Fixture::start_shared(WRITE_BYTES as u64).await;
            let (mut old_client, peer) = connect_over_tcp(&fixture, false).await;
            let (mut client, _) = connect_over_tcp(&fixture, false).await;
            old_client.send_bytes(&encode_request(WRITE, 0, 0, 0, WRITE_BYTES as u32)).await;
            *peer.lock() = Peer::Reset;
            sleep(Duration::from_millis(10)).await;
            client.send_write(0, b"newer").await;
            sleep(Duration::from_millis(50)).await;
            old_client.send_bytes(&vec![7; WRITE_BYTES]).await;
            sleep(Duration::from_millis(1)).await;
            if sends_disconnect {
                old_client.send_bytes(&encode_request(DISCONNECT, 0, 0, 0, 0)).await;
            }
            drop(old_client);
            assert_eq!(client.receive_reply(0).await.1, Ok(Vec::new()));
            sleep(RETRANSMISSION_DELAY).await;
            assert_eq!(client.read_range(0, 5).await.unwrap(), b"newer");
        });
    }
}

#[test]
fn incomplete_payload_delays_an_overlapping_write_only_briefly() {
    run_simulation(async {
        let fixture = Fixture::start_shared(4096).await;
        let (mut old_client, peer) = connect_over_tcp(&fixture, false).await;
        let (mut client, _) = connect_over_tcp(&fixture, false).await;
        old_client.send_bytes(&encode_request(WRITE, 0, 0, 0, 5)).await;
        sleep(Duration::from_secs(1)).await;
        timeout(Duration::from_secs(4), client.write_range(0, b"newer")).await.unwrap().unwrap();
        *peer.lock() = Peer::Reset;
        old_client.send_bytes(b"older").await;
        sleep(RETRANSMISSION_DELAY).await;
        assert_eq!(client.read_range(0, 5).await.unwrap(), b"newer");
    });
}

#[test]
fn stall_of_the_export_closes_no_live_connection() {
    run_simulation(async {
        let fixture = Fixture::start_shared(4096).await;
        let (mut client, peer) = connect_over_tcp(&fixture, false).await;
        let (mut other_client, _) = connect_over_tcp(&fixture, false).await;
        sleep(RETRANSMISSION_DELAY).await;
        other_client.write_range(100, b"first").await.unwrap();
        *peer.lock() = Peer::Unreachable;
        client.send_write(0, b"held").await;
        sleep(Duration::from_millis(1)).await;
        other_client.write_range(100, b"later").await.unwrap();
        // The export stalls before it sends its byte, so the acknowledgement follows the stall.
        tokio::time::advance(Duration::from_secs(5)).await;
        sleep(Duration::from_millis(40)).await;
        *peer.lock() = Peer::Open;
        assert_eq!(client.receive_reply(0).await.1, Ok(Vec::new()));
    });
}

/// The older write is in the closed socket's send buffer, and is not retransmitted.
#[test]
fn briefly_delayed_write_of_a_closed_connection_does_not_replace_a_newer_one() {
    run_simulation(async {
        let fixture = Fixture::start_shared(4096).await;
        let (mut old_client, peer) = connect_over_tcp(&fixture, false).await;
        let (mut client, _) = connect_over_tcp(&fixture, false).await;
        sleep(Duration::from_millis(1)).await;
        *peer.lock() = Peer::Reset;
        client.write_range(0, b"newer").await.unwrap();
        old_client.send_write(0, b"older").await;
        sleep(RETRANSMISSION_DELAY).await;
        assert_eq!(client.read_range(0, 5).await.unwrap(), b"newer");
    });
}

#[test]
fn connections_alternate_on_one_block_without_pauses() {
    run_simulation(async {
        let fixture = Fixture::start_shared(4096).await;
        let mut clients =
            [connect_over_tcp(&fixture, false).await.0, connect_over_tcp(&fixture, true).await.0];
        for value in 0..100 {
            let (client, data) = (&mut clients[usize::from(value % 2)], [value]);
            timeout(Duration::from_secs(1), client.write_range(0, &data)).await.unwrap().unwrap();
            assert_eq!(client.read_range(0, 1).await.unwrap(), data);
        }
    });
}
