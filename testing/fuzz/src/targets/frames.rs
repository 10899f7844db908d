//! Both ends of a connection, from the hello on. The corpus is recorded from the real peer.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use data_encoding::HEXLOWER;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all, ready};
use parking_lot::Mutex;
use tokio::io::{AsyncWriteExt, DuplexStream, duplex};
use tokio::time::sleep;
use tokio_util::io::{InspectReader, InspectWriter};
use truckee_format::SigningKey;
use truckee_protocol::{
    Credential, Request, Response, Role, Roster, ServerEntry, ServerId, ServerState, VerifiedRoster,
};
use truckee_transport::{
    Caller, Handler, Lane, Link, Network, Outcome, Pool, PoolOptions, RosterCell, ServeBudget,
    Stream, serve_link,
};

use super::{STREAM_BUFFER_BYTES, exchange_bytes};
use crate::Verdict;
use crate::fixture::{FILES, run_with_timeout};

/// The bytes of which the three keys' seeds consist.
const AUTHORITY: u8 = 1;
const SERVER: u8 = 2;
const CALLER: u8 = 3;
const REQUESTS_PER_STREAM: usize = 3;
/// A length, a tag and a roster serial.
const WELCOME_BYTES: usize = 13;
/// The serial from which the roster lists the caller as a server.
const CALLER_SERIAL: u64 = 3;

fn create_key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

fn create_roster(serial: u64) -> RosterCell {
    let create_entry = |seed: &u8| ServerEntry {
        id: ServerId(create_key(*seed).get_public_key()),
        name: format!("server-{seed}"),
        address: format!("server-{seed}.invalid:1"),
        rack: "rack".into(),
        state: ServerState::Active,
        weight: 1,
        host: None,
    };
    let seeds = if serial < CALLER_SERIAL { &[SERVER][..] } else { &[SERVER, CALLER] };
    let servers = seeds.iter().map(create_entry).collect();
    let authority = create_key(AUTHORITY);
    let signed = authority.sign_record(Roster {
        serial,
        servers,
        revoked_keys: Vec::new(),
        feature_level: 0,
    });
    RosterCell::new(VerifiedRoster::new(authority.get_public_key(), signed).unwrap())
}

fn create_link(stream: impl Stream + 'static, peer: u8) -> Link {
    let peer_key = create_key(peer).get_public_key();
    Link { stream: Box::new(stream), peer_key, channel_binding: [0; 32] }
}

/// Answers each request with its recorded response.
#[derive(Default)]
struct ReplayingHandler {
    request_count: AtomicUsize,
}

impl Handler for ReplayingHandler {
    fn handle_request(&self, _: &Caller, request: Request) -> Outcome {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        let exchange = FILES.exchanges.iter().find(|exchange| exchange.0 == request);
        Outcome::Ready(exchange.unwrap_or(&FILES.exchanges[0]).1.clone())
    }
}

/// Returns the number of requests that reached the handler.
async fn run_server(stream: impl Stream + 'static, serial: u64) -> usize {
    let (link, handler) = (create_link(stream, CALLER), Arc::new(ReplayingHandler::default()));
    serve_link(link, create_roster(serial), handler.clone(), ServeBudget::default()).await;
    handler.request_count.load(Ordering::Relaxed)
}

/// A network on which only the first connection succeeds.
struct SingleLink(Mutex<Option<DuplexStream>>);

impl Network for SingleLink {
    fn connect(&self, _: &ServerEntry) -> BoxFuture<'static, io::Result<Link>> {
        let link = self.0.lock().take().map(|stream| create_link(stream, SERVER));
        ready(link.ok_or(io::ErrorKind::ConnectionRefused.into())).boxed()
    }
}

/// Sends the requests of `exchanges`, and returns whether all were answered.
async fn run_caller(stream: DuplexStream, serial: u64, exchanges: &[(Request, Response)]) -> bool {
    let key = create_key(CALLER).get_public_key();
    let credential = Credential::new(key, Role::Client, "caller");
    let credential =
        (serial < CALLER_SERIAL).then(|| create_key(AUTHORITY).sign_record(credential));
    let network = Arc::new(SingleLink(Mutex::new(Some(stream))));
    let pool = Pool::new(network, credential, create_roster(serial), PoolOptions::default());
    let server = ServerId(create_key(SERVER).get_public_key());
    let writer_key = FILES.capability.get_write_key().map(|key| key.get_signing_key());
    let send = |(request, _): &(Request, _)| {
        pool.send(server, Lane::Interactive, request.clone(), writer_key)
    };
    join_all(exchanges.iter().map(send)).await.iter().all(Result::is_ok)
}

/// Returns the bytes of the caller and of the server, for connections with each pair of rosters.
fn record_streams(
    exchanges: &[(Request, Response)],
    serial_pairs: &[(u64, u64)],
) -> Vec<[Vec<u8>; 2]> {
    let record_stream = |(exchanges, &(caller_serial, server_serial))| {
        let recorded: [Arc<Mutex<Vec<u8>>>; 2] = Default::default();
        let [received, sent] = recorded.clone();
        let (caller_stream, server_stream) = duplex(STREAM_BUFFER_BYTES);
        let stream = InspectReader::new(server_stream, move |bytes| received.lock().extend(bytes));
        let stream = InspectWriter::new(stream, move |bytes| sent.lock().extend(bytes));
        run_with_timeout(async {
            tokio::spawn(run_server(stream, server_serial));
            assert!(run_caller(caller_stream, caller_serial, exchanges).await);
        });
        recorded.map(|bytes| bytes.lock().clone())
    };
    let groups = exchanges.chunks_exact(REQUESTS_PER_STREAM);
    groups.zip(serial_pairs.iter().cycle()).map(record_stream).collect()
}

pub(super) fn build_client_streams() -> Vec<Vec<u8>> {
    let streams = record_streams(&FILES.exchanges, &[(1, 1), (2, 1), (CALLER_SERIAL, 1)]);
    streams.into_iter().map(|[from_caller, _]| from_caller).collect()
}

pub(super) fn build_server_streams() -> Vec<Vec<u8>> {
    let mut exchanges = FILES.exchanges.clone();
    exchanges.retain(|(request, _)| request.expects_response());
    record_streams(&exchanges, &[(1, 1), (1, 2)])
        .into_iter()
        .map(|[_, from_server]| from_server)
        .collect()
}

pub(super) fn serve_stream(bytes: &[u8]) -> Verdict {
    run_with_timeout(async {
        let (peer, stream) = duplex(STREAM_BUFFER_BYTES);
        let (request_count, _) =
            tokio::join!(biased; run_server(stream, 1), exchange_bytes(peer, bytes));
        (request_count >= REQUESTS_PER_STREAM).into()
    })
}

pub(super) fn receive_stream(bytes: &[u8]) -> Verdict {
    run_with_timeout(async {
        let (mut peer, stream) = duplex(STREAM_BUFFER_BYTES);
        let bytes = bytes.to_vec();
        tokio::spawn(async move {
            // The caller sends its requests after the welcome, and rejects an earlier response.
            let (welcome, responses) = bytes.split_at(bytes.len().min(WELCOME_BYTES));
            let _is_closed = peer.write_all(welcome).await;
            sleep(Duration::from_millis(1)).await;
            exchange_bytes(peer, responses).await
        });
        run_caller(stream, 1, &FILES.exchanges[..REQUESTS_PER_STREAM]).await.into()
    })
}

/// Returns a frame of each variant. A delta follows the proposal that it needs as a reference.
pub(super) fn build_released_frames() -> Vec<Vec<u8>> {
    let parse_line = |line: &'static str| {
        let (hexadecimal, text) = line.split_once('\t').unwrap();
        (HEXLOWER.decode(hexadecimal.as_bytes()).unwrap(), text)
    };
    let lines = include_str!("../../../../crates/transport/tests/wire_7.txt").lines();
    let frames = Vec::from_iter(lines.map(parse_line));
    let (proposal, _) = frames.iter().find(|(_, text)| text.contains(" Propose {")).unwrap();
    let build_input = |(bytes, text): &(Vec<u8>, &str)| match text.starts_with("RequestDelta") {
        true => [&proposal[..], bytes].concat(),
        false => bytes.clone(),
    };
    frames.iter().map(build_input).collect()
}

/// Returns the length of the first frame in `bytes`, if it has a length prefix.
fn get_frame_length(bytes: &[u8]) -> Option<usize> {
    bytes.first_chunk().map(|prefix| prefix.len() + u32::from_le_bytes(*prefix) as usize)
}

/// A caller's hello and a server's welcome. The first call must be outside a simulation.
static GREETINGS: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
    let streams = record_streams(&FILES.exchanges[..REQUESTS_PER_STREAM], &[(1, 1)]).remove(0);
    streams.map(|stream| stream[..get_frame_length(&stream).unwrap()].to_vec())
});

/// Sends `frames` to both ends of an open connection. Accepted if its length prefixes add up.
pub(super) fn send_to_both_ends(mut frames: &[u8]) -> Verdict {
    serve_stream(&[&GREETINGS[0], frames].concat());
    receive_stream(&[&GREETINGS[1], frames].concat());
    while let Some(rest) = get_frame_length(frames).and_then(|length| frames.get(length..)) {
        frames = rest;
    }
    frames.is_empty().into()
}
