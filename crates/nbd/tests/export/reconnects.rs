//! Connections that end with unanswered writes.

use std::time::Duration;

use tokio::time::sleep;
use truckee_testkit::run_simulation;

use crate::fixture::*;

const BLOCK_BYTES: u64 = 512;
/// Counts below and above the requests that a connection runs at once.
const BLOCK_COUNTS: [u64; 3] = [200, 600, 5000];

/// Starts an export whose sockets hold all of a test's requests, as the kernel's do.
async fn start_fixture(is_shared: bool) -> Fixture {
    let mut fixture = Fixture::start_with_sharing(4 << 20, is_shared).await;
    fixture.socket_buffer_bytes = 4 << 20;
    fixture
}

async fn send_blocks(client: &mut RawClient, block_count: u64, value: u8) {
    for index in 0..block_count {
        client.send_write(index * BLOCK_BYTES, &[value; BLOCK_BYTES as usize]).await;
    }
}

async fn count_blocks(fixture: &Fixture, value: u8) -> u64 {
    let data = fixture.file.read(0, 4 << 20).await.unwrap().data;
    data.chunks(BLOCK_BYTES as usize).filter(|block| block[0] == value).count() as u64
}

#[test]
fn disconnect_request_applies_all_writes_although_the_socket_is_closed() {
    run_simulation(async {
        let fixture = start_fixture(false).await;
        for (value, block_count) in (1..).zip(BLOCK_COUNTS) {
            let mut client = fixture.connect_client(false).await;
            send_blocks(&mut client, block_count, value).await;
            client.send_bytes(&encode_request(DISCONNECT, 0, 0, 0, 0)).await;
            drop(client);
            sleep(Duration::from_secs(10)).await;
            assert_eq!(count_blocks(&fixture, value).await, block_count);
        }
    });
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Close,
    DisconnectRequest,
    /// The export never learns that the client has left.
    HalfOpen,
}

/// The outages end at different phases of the two connections' retries.
fn check_reconnect_during_outage(ending: Ending, is_flow_controlled: bool) {
    check_reconnect_with_sharing(ending, is_flow_controlled, true);
}

fn check_reconnect_with_sharing(ending: Ending, is_flow_controlled: bool, is_shared: bool) {
    run_simulation(async move {
        let mut fixture = start_fixture(is_shared).await;
        fixture.is_flow_controlled = is_flow_controlled;
        let network = fixture.grid.get_network();
        for block_count in BLOCK_COUNTS {
            for (old_seconds, new_seconds) in [(1, 1), (6, 2), (3, 6), (13, 2)] {
                let mut old_client = fixture.connect_client(false).await;
                network.isolate_nodes(&[fixture.export_node]);
                send_blocks(&mut old_client, block_count, 1).await;
                sleep(Duration::from_secs(old_seconds)).await;
                if ending == Ending::DisconnectRequest {
                    old_client.send_bytes(&encode_request(DISCONNECT, 0, 0, 0, 0)).await;
                }
                let _open_client = (ending == Ending::HalfOpen).then_some(old_client);

                let mut new_client = fixture.connect_client(false).await;
                for index in (0..block_count).rev() {
                    new_client.send_write(index * BLOCK_BYTES, &[2; BLOCK_BYTES as usize]).await;
                }
                sleep(Duration::from_secs(new_seconds)).await;
                network.heal_partitions();
                for _ in 0..block_count {
                    assert_eq!(new_client.receive_reply(0).await.1, Ok(vec![]));
                }
                sleep(Duration::from_secs(5)).await;
                let new_count = count_blocks(&fixture, 2).await;
                assert_eq!(new_count, block_count, "after {old_seconds} s and {new_seconds} s");
            }
        }
    });
}

#[test]
fn writes_of_a_lost_connection_overwrite_no_later_write_of_a_single_writer() {
    check_reconnect_with_sharing(Ending::Close, true, false);
    check_reconnect_with_sharing(Ending::DisconnectRequest, false, false);
    check_reconnect_with_sharing(Ending::HalfOpen, true, false);
}

#[test]
fn writes_of_a_closed_connection_overwrite_no_later_write() {
    check_reconnect_during_outage(Ending::Close, false);
    check_reconnect_during_outage(Ending::Close, true);
}

#[test]
fn writes_before_a_disconnect_request_overwrite_no_later_write() {
    check_reconnect_during_outage(Ending::DisconnectRequest, false);
    check_reconnect_during_outage(Ending::DisconnectRequest, true);
}

#[test]
fn writes_of_a_half_open_connection_overwrite_no_later_write() {
    check_reconnect_during_outage(Ending::HalfOpen, false);
    check_reconnect_during_outage(Ending::HalfOpen, true);
}

/// Linux repeats a dead connection's requests on another one that is already open.
#[test]
fn unread_writes_precede_those_of_a_connection_that_was_already_open() {
    check_failover_to_open_connection(false);
    check_failover_to_open_connection(true);
}

fn check_failover_to_open_connection(is_flow_controlled: bool) {
    run_simulation(async move {
        let mut fixture = start_fixture(true).await;
        fixture.is_flow_controlled = is_flow_controlled;
        let mut spare_client = fixture.connect_client(false).await;
        let mut client = fixture.connect_client(false).await;
        fixture.grid.get_network().set_extra_delay(fixture.export_node, Duration::from_millis(50));
        send_blocks(&mut client, 8000, 1).await;
        client.send_bytes(&encode_request(DISCONNECT, 0, 0, 0, 0)).await;
        drop(client);
        sleep(Duration::from_millis(1)).await;
        spare_client.write_range(7999 * BLOCK_BYTES, &[2]).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        assert_eq!((count_blocks(&fixture, 1).await, count_blocks(&fixture, 2).await), (7999, 1));
    });
}

/// Two connections send `block_counts` writes during an outage. The one at `old_index` then writes
/// "old" and disconnects, before the other one writes "new".
fn check_order_behind_backlogs(block_counts: [u64; 2], old_index: usize, is_flow_controlled: bool) {
    const OFFSET: u64 = 3 << 20;
    run_simulation(async move {
        let mut fixture = start_fixture(true).await;
        fixture.is_flow_controlled = is_flow_controlled;
        let mut clients =
            vec![fixture.connect_client(false).await, fixture.connect_client(false).await];
        fixture.grid.get_network().isolate_nodes(&[fixture.export_node]);
        for (client, block_count) in clients.iter_mut().zip(block_counts) {
            send_blocks(client, block_count, 1).await;
            sleep(Duration::from_millis(100)).await;
        }
        let (mut old_client, mut new_client) = (clients.remove(old_index), clients.remove(0));
        old_client.send_write(OFFSET, b"old").await;
        old_client.send_bytes(&encode_request(DISCONNECT, 0, 0, 0, 0)).await;
        drop(old_client);
        sleep(Duration::from_millis(5)).await;
        new_client.send_write(OFFSET, b"new").await;
        fixture.grid.get_network().heal_partitions();
        for _ in 0..=block_counts[1 - old_index] {
            assert_eq!(new_client.receive_reply(0).await.1, Ok(vec![]));
        }
        sleep(Duration::from_secs(10)).await;
        let data = new_client.read_range(OFFSET, 3).await.unwrap();
        assert_eq!(data, b"new", "the older write replaced the newer one");
    });
}

#[test]
fn write_behind_one_backlog_is_ordered_by_its_own_arrival() {
    check_order_behind_backlogs([5000, 0], 0, false);
    check_order_behind_backlogs([5000, 0], 1, false);
}

#[test]
fn writes_behind_two_backlogs_are_ordered_by_their_own_arrival() {
    check_order_behind_backlogs([5000, 5000], 0, false);
    check_order_behind_backlogs([5000, 5000], 1, false);
}

#[test]
fn write_behind_a_closed_tcp_window_is_ordered_by_its_send_time() {
    check_order_behind_backlogs([5000, 0], 1, true);
}

#[test]
fn backlog_of_a_client_that_reads_no_replies_blocks_no_write() {
    run_simulation(async {
        let fixture = start_fixture(true).await;
        let mut stalled_client = fixture.connect_client(false).await;
        let reads = encode_request(READ, 0, 0, 0, 4 << 20).repeat(3000);
        stalled_client.send_bytes(&reads).await;
        stalled_client.send_write(0, b"old").await;
        stalled_client.send_bytes(&reads).await;
        let mut client = fixture.connect_client(false).await;
        assert_eq!(client.write_range(0, b"new").await, Ok(()));
        assert_eq!(client.read_range(0, 3).await.unwrap(), b"new");
    });
}

/// A 3-byte write passes a 6-byte write in a suspended backlog. With `has_passing_read`, a read does too.
fn check_passed_write_atomicity(has_passing_read: bool) {
    const READ_COUNT: usize = 5000;
    run_simulation(async move {
        let mut fixture = start_fixture(true).await;
        fixture.socket_buffer_bytes = 256 << 10;
        let mut stalled_client = fixture.connect_client(true).await;
        stalled_client.send_bytes(&encode_request(READ, 0, 0, 0, 4096).repeat(READ_COUNT)).await;
        sleep(Duration::from_secs(1)).await;
        stalled_client.send_write(0, b"oldold").await;
        let mut client = fixture.connect_client(false).await;
        client.write_range(0, b"new").await.unwrap();
        let mut reads = Vec::new();
        if has_passing_read {
            reads.push(client.read_range(0, 6).await.unwrap());
        }
        for _ in 0..=READ_COUNT {
            stalled_client.receive_reply(0).await.1.unwrap();
        }
        reads.push(client.read_range(0, 6).await.unwrap());
        let is_ordered_first = reads.iter().all(|data| data == b"newold");
        let is_ordered_last = reads.last().unwrap() == b"oldold";
        assert!(is_ordered_first || is_ordered_last, "the passed write is not atomic: {reads:?}");
    });
}

#[test]
fn write_that_only_a_write_has_passed_is_atomic() {
    check_passed_write_atomicity(false);
}

#[test]
fn write_that_a_write_and_a_read_have_passed_is_atomic() {
    check_passed_write_atomicity(true);
}
