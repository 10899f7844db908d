//! Measures the CPU time of a request over TLS on the loopback interface, and the memory of an idle
//! connection. The client and the server each have one thread.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use futures::StreamExt;
use rustix::time::{ClockId, clock_gettime};
use truckee_format::{
    Blob, Entropy, FileId, RangeData, RecordRun, SegmentRange, SigningKey, StagingId, Version, View,
};
use truckee_protocol::{
    Credential, FileRequest, Reply, Request, Role, Roster, ServerEntry, ServerId, ServerState,
    StagingStep, VerifiedRoster,
};
use truckee_transport::*;

const RUN_TIME: Duration = Duration::from_millis(500);
const RUN_COUNT: usize = 5;
const IDLE_CONNECTION_COUNT: usize = 400;
/// About one share's record of a 4 KiB segment.
const RECORD_BYTES: usize = 1536;

struct RecordHandler(Blob);

impl RecordHandler {
    fn get_records(&self, segment_count: u64) -> Blob {
        Blob(self.0.0.slice(..segment_count as usize * RECORD_BYTES))
    }
}

impl Handler for RecordHandler {
    fn handle_request(&self, caller: &Caller, request: Request) -> Outcome {
        match request {
            Request::File(_, FileRequest::ReadRange { range, .. }) => {
                let records = self.get_records(range.count_segments());
                Outcome::Ready(Ok(Reply::Range(RangeData { records, ..RangeData::default() })))
            }
            Request::File(..) => {
                assert!(caller.is_writer);
                Outcome::Pending(Box::pin(async { Ok(Reply::Done) }))
            }
            _ => Outcome::Ready(Ok(Reply::Done)),
        }
    }
}

fn read_cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

fn read_resident_kibibytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

/// Returns the microseconds of CPU for each request: of both sides, and of the client.
async fn measure_cpu(
    send: impl Fn() -> PendingResponse,
    expected: &Reply,
    depth: usize,
) -> (f64, f64) {
    let clocks = [ClockId::ProcessCPUTime, ClockId::ThreadCPUTime];
    let (start_time, start_cpu_times) = (Instant::now(), clocks.map(read_cpu_time));
    let requests = std::iter::repeat_with(send).take_while(|_| start_time.elapsed() < RUN_TIME);
    let responses = futures::stream::iter(requests).buffered(depth);
    let request_count =
        responses.map(|response| assert!(response.unwrap().unwrap() == *expected)).count().await;
    let [total, client] = [0, 1].map(|index| {
        (read_cpu_time(clocks[index]) - start_cpu_times[index]).as_secs_f64() * 1e6
            / request_count as f64
    });
    (total, client)
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let entropy = Entropy::from_system();
    let [authority, server_key, client_key, file_key] =
        [(); 4].map(|()| Arc::new(SigningKey::generate(&entropy)));
    let server = ServerId(server_key.get_public_key());
    let mut records = vec![0; 256 * RECORD_BYTES];
    entropy.fill_bytes(&mut records);
    let handler = Arc::new(RecordHandler(records.into()));

    let (roster_sender, roster_receiver) = mpsc::channel();
    let (signer, server_handler) = (authority.clone(), handler.clone());
    let serve = async move {
        let listener = TlsListener::bind("127.0.0.1:0", server_key).await.unwrap();
        let entry = ServerEntry {
            id: server,
            name: "server".into(),
            address: listener.local_address().to_string(),
            rack: "rack".into(),
            state: ServerState::Active,
            weight: 1,
            host: None,
        };
        let signed = signer.sign_record(Roster {
            serial: 1,
            servers: vec![entry],
            revoked_keys: Vec::new(),
            feature_level: 0,
        });
        let roster = RosterCell::new(VerifiedRoster::new(signer.get_public_key(), signed).unwrap());
        roster_sender.send(roster.clone()).unwrap();
        listener.serve(roster, server_handler).await;
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    std::thread::spawn(move || runtime.block_on(serve));

    let roster = roster_receiver.recv().unwrap();
    let key = client_key.get_public_key();
    let credential = authority.sign_record(Credential::new(key, Role::Client, "client"));
    let network = Arc::new(TlsNetwork::new(client_key));
    let open_pool = async || {
        let options = PoolOptions::default();
        let pool = Pool::new(network.clone(), Some(credential.clone()), roster.clone(), options);
        pool.probe(server).await.unwrap().unwrap();
        pool
    };
    let pool = open_pool().await;

    let (start_kibibytes, start_cpu_time) =
        (read_resident_kibibytes(), read_cpu_time(ClockId::ProcessCPUTime));
    let mut idle_pools = Vec::new();
    for _ in 0..IDLE_CONNECTION_COUNT {
        idle_pools.push(open_pool().await);
    }
    println!(
        "connection, both sides: {} us of CPU to open, {} KiB while idle",
        (read_cpu_time(ClockId::ProcessCPUTime) - start_cpu_time).as_micros()
            / IDLE_CONNECTION_COUNT as u128,
        (read_resident_kibibytes() - start_kibibytes) / IDLE_CONNECTION_COUNT,
    );
    drop(idle_pools);

    let file_id = FileId(file_key.get_public_key());
    let create_read = |segment_count| {
        let (view, range) = (View::Version(Version(1)), SegmentRange::new(0, segment_count));
        let data =
            RangeData { records: handler.get_records(segment_count), ..RangeData::default() };
        (
            Request::File(
                file_id,
                FileRequest::ReadRange { view, root: None, range, omissions: Default::default() },
            ),
            Reply::Range(data),
        )
    };
    let create_write = |segment_count| {
        let step = StagingStep::Append(RecordRun {
            first_segment: 0,
            records: handler.get_records(segment_count),
        });
        (Request::File(file_id, FileRequest::Stage { staging_id: StagingId(1), step }), Reply::Done)
    };
    for (name, (request, expected), writer_key) in [
        ("empty", (Request::GetStatus, Reply::Done), None),
        ("read 1.5 KiB", create_read(1), None),
        ("write 1.5 KiB", create_write(1), Some(&file_key)),
        ("read 384 KiB", create_read(256), None),
        ("write 384 KiB", create_write(256), Some(&file_key)),
    ] {
        for depth in [1, 32] {
            let send = || pool.send(server, Lane::Interactive, request.clone(), writer_key);
            let mut samples = Vec::new();
            for _ in 0..RUN_COUNT {
                samples.push(measure_cpu(send, &expected, depth).await);
            }
            samples.sort_by(|left, right| left.0.total_cmp(&right.0));
            let (total, client) = samples[RUN_COUNT / 2];
            println!(
                "{name:13} depth {depth:2}: {total:6.1} us of CPU, {client:6.1} in the client"
            );
        }
    }
}
