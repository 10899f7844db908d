//! Real TLS connections on the loopback interface.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use truckee_protocol::{MAX_MESSAGE_BYTES, Reply, Role};
use truckee_transport::*;

use crate::support::*;

async fn start_server(
    address: &str,
    key: u8,
) -> (SocketAddr, Arc<RecordingHandler>, JoinHandle<()>) {
    let listener = TlsListener::bind(address, create_key(key)).await.unwrap();
    let (address, handler) = (listener.local_address(), RecordingHandler::new(echo_request));
    let task = tokio::spawn(listener.serve(create_roster_cell(address), handler.clone()));
    (address, handler, task)
}

fn create_roster_cell(address: SocketAddr) -> RosterCell {
    create_cell(sign_roster(1, |roster| roster.servers[0].address = address.to_string()))
}

fn create_pool(address: SocketAddr, credential_holder: u8) -> Pool {
    let network = Arc::new(TlsNetwork::new(create_key(CLIENT)));
    let credential = issue_credential(AUTHORITY, credential_holder, Role::Client);
    Pool::new(network, credential, create_roster_cell(address), create_options())
}

fn create_options() -> PoolOptions {
    let timeout = Duration::from_secs(300);
    PoolOptions { connect_timeout: timeout, stall_timeout: timeout, ..PoolOptions::default() }
}

#[tokio::test]
async fn carries_every_frame_size_with_a_writer_proof() {
    let (address, handler, _task) = start_server("127.0.0.1:0", SERVER).await;
    let (pool, writer_key) = (create_pool(address, CLIENT), create_key(FILE));
    let sizes = (16_200..16_400).chain([0, 1, 65_536, 1 << 20, MAX_MESSAGE_BYTES - 100, 7]);
    let send =
        |size| pool.send(get_server_id(), Lane::Bulk, create_upload(size), Some(&writer_key));
    for (size, response) in sizes.map(|size| (size, send(size))).collect::<Vec<_>>() {
        assert!(response.await == Ok(create_range_reply(size)), "size {size}");
    }
    let key = create_key(CLIENT).get_public_key();
    let expected =
        Caller { role: Role::Client, key, connection_id: Default::default(), is_writer: true };
    assert!(handler.calls.lock().iter().all(|(caller, _)| *caller == expected));
    assert_eq!(handler.count_calls(), 206);
}

#[tokio::test]
async fn replaced_connections_fail_and_reorder_no_request() {
    let (address, handler, _task) = start_server("127.0.0.1:0", SERVER).await;
    let (network, writer_key) = (Arc::new(TlsNetwork::new(create_key(CLIENT))), create_key(FILE));
    let options = PoolOptions { replacement_bytes: 1 << 20, ..create_options() };
    let credential = issue_credential(AUTHORITY, CLIENT, Role::Client);
    let pool = Pool::new(network, credential, create_roster_cell(address), options);
    let sizes = 50_000..50_200;
    // At depth 200 the connection is never without a written request until it stops sending.
    for depth in [1, 200] {
        let send =
            |size| pool.send(get_server_id(), Lane::Bulk, create_upload(size), Some(&writer_key));
        for batch in Vec::from_iter(sizes.clone()).chunks(depth) {
            for (size, response) in
                batch.iter().zip(join_all(batch.iter().copied().map(send)).await)
            {
                assert!(response == Ok(create_range_reply(*size)), "size {size}");
            }
        }
        let (callers, requests): (Vec<_>, Vec<_>) = handler.calls.lock().drain(..).unzip();
        assert!(requests.into_iter().eq(sizes.clone().map(create_upload)));
        assert!(callers.iter().all(|caller| caller.is_writer));
        // Requests alone fill 2 MiB after 42 of them, and one chunk of three may be queued by then.
        let mut connections = callers.chunk_by(|a, b| a.connection_id == b.connection_id);
        assert!(connections.all(|calls| calls.len() <= if depth == 1 { 11 } else { 45 }));
    }
}

#[tokio::test]
async fn server_with_another_key_receives_no_request() {
    let (address, handler, _task) = start_server("127.0.0.1:0", OTHER).await;
    let response = create_pool(address, CLIENT).probe(get_server_id()).await;
    assert_eq!(response, Err(CallError::WrongServerKey));
    assert_eq!(handler.count_calls(), 0);
}

#[tokio::test]
async fn credential_for_another_key_is_rejected() {
    let (address, _, _task) = start_server("127.0.0.1:0", SERVER).await;
    let response = create_pool(address, OTHER).probe(get_server_id()).await;
    assert_eq!(response, Err(CallError::Rejected(Rejection::WrongKey)));
}

#[tokio::test]
async fn listener_survives_plaintext_and_silent_connections() {
    let (address, _, _task) = start_server("127.0.0.1:0", SERVER).await;
    let _silent = TcpStream::connect(address).await.unwrap();
    let mut plaintext = TcpStream::connect(address).await.unwrap();
    plaintext.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    let _ = plaintext.read_to_end(&mut Vec::new()).await;
    assert_eq!(create_pool(address, CLIENT).probe(get_server_id()).await, Ok(Ok(Reply::Done)));
}

#[tokio::test]
async fn dropping_the_serve_future_closes_connections() {
    let (address, _, task) = start_server("127.0.0.1:0", SERVER).await;
    let pool = create_pool(address, CLIENT);
    assert_eq!(pool.probe(get_server_id()).await, Ok(Ok(Reply::Done)));
    task.abort();
    while pool.estimate_latency(get_server_id()).is_some() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

#[tokio::test]
async fn listener_on_all_interfaces_is_reached_by_host_name_and_by_ipv4() {
    let (address, _, _task) = start_server("[::]:0", SERVER).await;
    for host in ["localhost", "127.0.0.1"] {
        let pool = create_pool(address, CLIENT);
        let address = format!("{host}:{}", address.port());
        let roster = sign_roster(2, |roster| roster.servers[0].address = address);
        assert!(pool.get_roster_cell().offer_roster(roster).unwrap());
        assert_eq!(pool.probe(get_server_id()).await, Ok(Ok(Reply::Done)));
    }
}

#[tokio::test]
async fn connections_move_between_event_loops_in_the_middle_of_transfers() {
    const POOL_COUNT: usize = 6;
    let listener = TlsListener::bind("127.0.0.1:0", create_key(SERVER)).await.unwrap();
    let (address, event_loops) = (listener.local_address(), listener.get_event_loops());
    let thread_ids = Arc::new(Mutex::new(HashSet::new()));
    let handler_thread_ids = thread_ids.clone();
    let handler = RecordingHandler::new(move |request| {
        handler_thread_ids.lock().insert(std::thread::current().id());
        echo_request(request)
    });
    let link_count = Arc::new(Mutex::new(0));
    let shared_count = link_count.clone();
    let count_link = move |link| {
        *shared_count.lock() += 1;
        link
    };
    let task = tokio::spawn(listener.serve_adapted(
        create_roster_cell(address),
        handler.clone(),
        count_link,
    ));
    let pools = [(); POOL_COUNT].map(|()| create_pool(address, CLIENT));
    let send_requests = |size| {
        pools
            .each_ref()
            .map(|pool| pool.send(get_server_id(), Lane::Bulk, create_upload(size), None))
    };
    for loop_count in [1, 3, 2, 3, 1, 2] {
        let call_count = handler.count_calls();
        let transfers = [7, 3 << 20].map(|size| (size, send_requests(size)));
        while handler.count_calls() == call_count {
            tokio::task::yield_now().await;
        }
        event_loops.set_loop_count(loop_count).unwrap();
        for (size, responses) in transfers {
            assert!(join_all(responses).await == vec![Ok(create_range_reply(size)); POOL_COUNT]);
        }
        thread_ids.lock().clear();
        join_all(send_requests(1)).await;
        assert_eq!(thread_ids.lock().len(), loop_count);
    }
    assert_eq!(*link_count.lock(), POOL_COUNT);
    task.abort();
    while join_all(send_requests(1)).await.iter().any(Result::is_ok) {}
}

/// Returns whether a client connects beside `stream_count` stalled handshakes of each of
/// `address_count` other addresses, within `timeout` of real time. The clock stands still, so no
/// handshake times out.
async fn connects_beside_stalled_handshakes(
    address_count: u8,
    stream_count: usize,
    timeout: Duration,
) -> bool {
    let limit = rustix::process::getrlimit(Resource::Nofile);
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })
        .unwrap();
    let (address, _handler, _task) = start_server("127.0.0.1:0", SERVER).await;
    // A running blocking task keeps a paused clock from advancing.
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    let mut watchdog = tokio::task::spawn_blocking(move || receiver.recv_timeout(timeout));
    tokio::time::pause();
    let connect_clients = async {
        let mut streams = Vec::new();
        for index in 0..address_count {
            for _ in 0..stream_count {
                let socket = tokio::net::TcpSocket::new_v4().unwrap();
                socket.bind(([127, 0, 0, 2 + index], 0).into()).unwrap();
                streams.push(socket.connect(address).await.unwrap());
            }
        }
        let roster = create_roster_cell(address).get();
        TlsNetwork::new(create_key(CLIENT)).connect(&roster.servers[0]).await.unwrap();
        if stream_count > 1024 {
            assert_eq!(streams[1024].read(&mut [0]).await.unwrap(), 0, "the last one stays open");
        }
    };
    tokio::select! {
        () = connect_clients => true,
        _ = &mut watchdog => false,
    }
}

#[tokio::test]
async fn stalled_handshakes_of_one_address_delay_no_other_address() {
    let is_connected = connects_beside_stalled_handshakes(1, 1025, Duration::from_secs(120)).await;
    assert!(is_connected, "the stalled handshakes block another address");
}

/// Open: journal/bugs/267-handshakes-of-one-address.md.
#[tokio::test]
#[should_panic(expected = "the stalled handshakes block another address")]
async fn stalled_handshakes_of_four_addresses_delay_no_other_address() {
    let is_connected = connects_beside_stalled_handshakes(4, 1024, Duration::from_secs(10)).await;
    assert!(is_connected, "the stalled handshakes block another address");
}
