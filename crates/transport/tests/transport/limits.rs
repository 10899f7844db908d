//! Slow and malformed peers, written by hand from the frame layout in `docs/transport.md`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::{Instant, sleep};
use truckee_format::{NodeId, SegmentRange, Signature, Version, View, encode_to_vec};
use truckee_protocol::{
    FileRequest, HeadRequest, MAX_NODE_COUNT, MAX_ROOT_COUNT, Refusal, Reply, Request, Response,
    Role, ServerEntry,
};
use truckee_transport::*;

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const STREAM_BYTES: usize = 64 << 10;

fn encode_frame(tag: u8, fields: impl borsh::BorshSerialize) -> Vec<u8> {
    encode_to_vec(&encode_to_vec(&(tag, fields)))
}

fn encode_hello(wire_version: u16, key: u8) -> Vec<u8> {
    encode_frame(0, (wire_version, 1_u64, issue_credential(AUTHORITY, key, Role::Client)))
}

fn encode_request(id: u64, request: Request) -> Vec<u8> {
    encode_frame(6, (id, None::<Signature>, request))
}

/// Returns the body of the next frame that is not a heartbeat.
async fn read_frame(stream: &mut DuplexStream) -> io::Result<Vec<u8>> {
    loop {
        let mut body = vec![0; stream.read_u32_le().await? as usize];
        stream.read_exact(&mut body).await?;
        if body != [5] {
            return Ok(body);
        }
    }
}

async fn read_response(stream: &mut DuplexStream) -> Response {
    let mut body = &read_frame(stream).await.unwrap()[..];
    let (_, _, mut response): (u8, u64, Response) =
        borsh::BorshDeserialize::deserialize(&mut body).unwrap();
    match &mut response {
        Ok(Reply::Range(data)) if data.records.is_empty() => data.records = body.to_vec().into(),
        _ => assert!(body.is_empty(), "unexpected attachment"),
    }
    response
}

struct Server {
    handler: Arc<dyn Handler>,
    budget: ServeBudget,
}

impl Server {
    fn new(handler: Arc<dyn Handler>) -> Self {
        Self { handler, budget: ServeBudget::default() }
    }

    fn open_stream(&self, key: u8, binding: u8) -> DuplexStream {
        let (client_stream, server_stream) = duplex(STREAM_BYTES);
        let peer_key = create_key(key).get_public_key();
        let link =
            Link { stream: Box::new(server_stream), peer_key, channel_binding: [binding; 32] };
        let roster = create_cell(sign_roster(1, |_| {}));
        tokio::spawn(serve_link(link, roster, self.handler.clone(), self.budget.clone()));
        client_stream
    }

    async fn open_admitted_stream(&self, key: u8) -> DuplexStream {
        let mut stream = self.open_stream(key, 0);
        stream.write_all(&encode_hello(7, key)).await.unwrap();
        assert_eq!(read_frame(&mut stream).await.unwrap()[0], 2, "expected a welcome");
        stream
    }
}

/// Hands each connection's stream to a closure.
struct ScriptedNetwork<F>(F);

impl<F: Fn() -> DuplexStream + Send + Sync> Network for ScriptedNetwork<F> {
    fn connect(&self, server: &ServerEntry) -> BoxFuture<'static, io::Result<Link>> {
        let stream = Box::new(self.0());
        let link = Link { stream, peer_key: server.id.0, channel_binding: [0; 32] };
        async { Ok(link) }.boxed()
    }
}

fn create_pool(open_stream: impl Fn() -> DuplexStream + Send + Sync + 'static) -> Pool {
    let credential = issue_credential(AUTHORITY, CLIENT, Role::Client);
    let roster = create_cell(sign_roster(1, |_| {}));
    Pool::new(Arc::new(ScriptedNetwork(open_stream)), credential, roster, PoolOptions::default())
}

/// Returns a pool whose server sends a welcome, then one of `writes` each second, then nothing.
fn create_scripted_pool(writes: Vec<Vec<u8>>) -> Pool {
    create_pool(move || {
        let ((client_stream, mut stream), writes) = (duplex(STREAM_BYTES), writes.clone());
        tokio::spawn(async move {
            for bytes in [encode_frame(2, 1_u64)].into_iter().chain(writes) {
                let _ = stream.write_all(&bytes).await;
                sleep(SECOND).await;
            }
            sleep(1000 * SECOND).await;
        });
        client_stream
    })
}

#[tokio::test(start_paused = true)]
async fn malformed_replies_fail_the_connection() {
    let forged_roster = create_key(OTHER).sign_record(sign_roster(2, |_| {}).content);
    for bytes in [
        vec![0xff, 0xff, 0xff, 0xff, 7],
        vec![0, 0, 0, 0, 7],
        encode_frame(99, ()),
        encode_frame(7, (0_u64, 77_u8)),
        encode_frame(7, (1_u64, Response::Ok(Reply::Done))),
        encode_frame(4, forged_roster),
        encode_frame(4, sign_roster(1, |_| {})).repeat(2),
    ] {
        let response = create_scripted_pool(vec![bytes]).probe(get_server_id()).await;
        assert_eq!(response, Err(CallError::MalformedReply));
    }
}

#[tokio::test(start_paused = true)]
async fn silent_server_times_out_and_then_gets_a_short_queue() {
    let (pool, start_time) = (create_scripted_pool(Vec::new()), Instant::now());
    assert_eq!(pool.probe(get_server_id()).await, Err(CallError::TimedOut));
    assert_eq!(start_time.elapsed(), 5 * SECOND);
    let results = (0..100).map(|_| pool.probe(get_server_id()).now_or_never());
    assert_eq!(results.filter(Option::is_none).count(), 16);
    assert_eq!(pool.estimate_latency(get_server_id()), None);
}

#[tokio::test(start_paused = true)]
async fn stall_is_detected_after_an_idle_period() {
    let pool = create_scripted_pool(vec![encode_frame(7, (0_u64, Response::Ok(Reply::Done)))]);
    assert_eq!(pool.probe(get_server_id()).await, Ok(Ok(Reply::Done)));
    sleep(20 * SECOND).await;
    let start_time = Instant::now();
    assert_eq!(pool.probe(get_server_id()).await, Err(CallError::TimedOut));
    assert_eq!(start_time.elapsed(), 5 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn requests_expire_when_a_server_trickles_and_never_reads() {
    let frame = encode_frame(7, (0_u64, create_range_reply(500)));
    let pool = create_scripted_pool(frame.into_iter().map(|byte| vec![byte]).collect());
    let send = |_| pool.send(get_server_id(), Lane::Interactive, create_upload(1 << 20), None);
    let start_time = Instant::now();
    assert_eq!(join_all((0..3).map(send)).await, vec![Err(CallError::TimedOut); 3]);
    assert_eq!(start_time.elapsed(), 30 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn proof_for_another_channel_binding_is_invalid() {
    for (server_binding, expected) in [(0, true), (1, false)] {
        let handler = RecordingHandler::new(echo_request);
        let server = Server::new(handler.clone());
        let pool = create_pool(move || server.open_stream(CLIENT, server_binding));
        let response =
            pool.send(get_server_id(), Lane::Bulk, create_read(1), Some(&create_key(FILE)));
        response.await.unwrap().unwrap();
        assert_eq!(handler.calls.lock()[0].0.is_writer, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn server_closes_on_malformed_input() {
    let handler = RecordingHandler::new(echo_request);
    let server = Server::new(handler.clone());
    let request = encode_request(0, Request::GetStatus);
    for bytes in [request.clone(), vec![0, 0, 1, 0, 0], Vec::new()] {
        let mut stream = server.open_stream(CLIENT, 0);
        stream.write_all(&bytes).await.unwrap();
        assert!(read_frame(&mut stream).await.is_err());
    }
    for bytes in [vec![0, 1, 0x40, 0, 6], encode_frame(6, 1_u8), encode_hello(7, CLIENT)] {
        let (mut stream, start_time) = (server.open_admitted_stream(CLIENT).await, Instant::now());
        stream.write_all(&[bytes, request.clone()].concat()).await.unwrap();
        assert!(read_frame(&mut stream).await.is_err() && start_time.elapsed().is_zero());
    }
    assert_eq!(handler.count_calls(), 0);
}

#[tokio::test(start_paused = true)]
async fn server_rejects_each_lower_wire_version_and_names_its_own() {
    let server = Server::new(RecordingHandler::new(echo_request));
    let welcome = vec![2, 1, 0, 0, 0, 0, 0, 0, 0];
    for wire_version in 0..=8 {
        let expected_frame = if wire_version >= 7 { welcome.clone() } else { vec![1, 0, 7, 0] };
        let mut stream = server.open_stream(CLIENT, 0);
        stream.write_all(&encode_hello(wire_version, CLIENT)).await.unwrap();
        assert_eq!(read_frame(&mut stream).await.unwrap(), expected_frame);
    }
}

/// Returns a pool whose server admits only `server_version`.
fn create_exact_version_pool(server_version: u16) -> Pool {
    create_pool(move || {
        let (client_stream, mut stream) = duplex(STREAM_BYTES);
        tokio::spawn(async move {
            if read_frame(&mut stream).await? != encode_hello(server_version, CLIENT)[4..] {
                return stream.write_all(&encode_frame(1, (0_u8, server_version))).await;
            }
            stream.write_all(&encode_frame(2, 1_u64)).await?;
            assert_eq!(read_frame(&mut stream).await?, encode_request(0, Request::GetStatus)[4..]);
            stream.write_all(&encode_frame(7, (0_u64, Response::Ok(Reply::Done)))).await
        });
        client_stream
    })
}

#[tokio::test(start_paused = true)]
async fn caller_of_another_wire_version_reports_both_versions() {
    assert_eq!(create_exact_version_pool(8).probe(get_server_id()).await, Ok(Ok(Reply::Done)));
    for server_version in [1, 2, 3, 4, 5, 6, 7, 9] {
        let result = create_exact_version_pool(server_version).probe(get_server_id()).await;
        let expected = format!("the server uses wire version {server_version} and the caller 8");
        assert!(result.unwrap_err().to_string().contains(&expected));
    }
}

#[tokio::test(start_paused = true)]
async fn partial_frames_under_one_credential_do_not_delay_another() {
    let server = Server::new(RecordingHandler::new(|_| Outcome::Ready(Ok(Reply::Done))));
    let upload = encode_request(0, create_upload(4_000_000));
    let mut slow_streams = Vec::new();
    for _ in 0..100 {
        slow_streams.push(server.open_admitted_stream(OTHER).await);
        slow_streams.last_mut().unwrap().write_all(&upload[..100]).await.unwrap();
    }
    let (mut stream, start_time) = (server.open_admitted_stream(CLIENT).await, Instant::now());
    assert_eq!(server.budget.get_used_bytes(), 6 * upload.len());
    stream.write_all(&upload).await.unwrap();
    assert_eq!(read_response(&mut stream).await, Ok(Reply::Done));
    assert_eq!(start_time.elapsed(), Duration::ZERO);

    assert!(read_frame(&mut slow_streams[0]).await.is_err());
    assert!(start_time.elapsed() <= 4 * SECOND);
    sleep(120 * SECOND).await;
    assert_eq!(server.budget.get_used_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn unread_replies_are_bounded_and_do_not_starve_another_caller() {
    let server = Server::new(RecordingHandler::new(|_| {
        reply_after(Duration::from_millis(1), create_range_reply(1 << 20))
    }));
    let mut slow_streams = Vec::new();
    for _ in 0..10 {
        let mut stream = server.open_admitted_stream(OTHER).await;
        stream.write_all(&encode_request(0, create_read(1)).repeat(20)).await.unwrap();
        slow_streams.push(stream);
    }
    sleep(SECOND).await;
    assert!((20 << 20..=24 << 20).contains(&server.budget.get_used_bytes()));
    assert_eq!(
        read_response(&mut slow_streams[9]).await,
        Err(Refusal::Overloaded("24 MiB of unsent replies for one credential".into()))
    );

    let mut stream = server.open_admitted_stream(CLIENT).await;
    stream.write_all(&encode_request(0, create_read(256)).repeat(20)).await.unwrap();
    for _ in 0..20 {
        assert!(read_response(&mut stream).await == create_range_reply(1 << 20));
    }
    sleep(40 * SECOND).await;
    assert_eq!(server.budget.get_used_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn many_bulk_readers_get_backpressure_and_no_refusal() {
    let grid = Grid::new(|_| reply_after(Duration::from_millis(1), create_range_reply(400_000)));
    let pools: Vec<_> = (0..50).map(|_| grid.create_pool()).collect();
    let head = HeadRequest { range: Some(SegmentRange::new(0, 256)), ..HeadRequest::default() };
    let (view, nodes) = (View::Version(Version(1)), vec![NodeId::ROOT; MAX_NODE_COUNT]);
    for request in [
        create_read(256),
        create_file_request(FileRequest::ReadHead(head)),
        create_file_request(FileRequest::GetNodes { view, root: None, nodes }),
        create_file_request(FileRequest::GetRoots { newest: Version(1), count: MAX_ROOT_COUNT }),
        Request::ListShares { after: None },
    ] {
        let responses = pools.iter().cycle().take(500).map(|pool| {
            let response = pool.send(get_server_id(), Lane::Bulk, request.clone(), None);
            response.map(|response| matches!(response, Ok(Ok(Reply::Range(_)))))
        });
        assert!(join_all(responses).await.into_iter().all(|is_range| is_range));
    }
}

#[tokio::test(start_paused = true)]
async fn each_dispatch_waits_for_capacity() {
    struct ThrottledHandler;

    impl Handler for ThrottledHandler {
        fn handle_request(&self, _caller: &Caller, request: Request) -> Outcome {
            echo_request(&request)
        }

        fn admit_request(&self, _caller: &Caller, _request: &Request) -> Admission {
            Admission::Queued(sleep(40 * SECOND).map(|()| None).boxed())
        }
    }

    let server = Server::new(Arc::new(ThrottledHandler));
    let (pool, start_time) = (create_pool(move || server.open_stream(CLIENT, 0)), Instant::now());
    let responses =
        [1, 2].map(|_| pool.send(get_server_id(), Lane::Bulk, create_upload(1 << 20), None));
    for (response, expected_seconds) in responses.into_iter().zip([40, 80]) {
        assert!(response.await == Ok(create_range_reply(1 << 20)));
        assert_eq!(start_time.elapsed(), expected_seconds * SECOND);
    }
}
