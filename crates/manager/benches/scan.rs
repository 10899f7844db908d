//! Measures one manager's scan of a synthetic grid: `cargo bench -p truckee-manager --bench scan`.
//!
//! The servers are handlers in this process that hold a compact table of signed placements. The
//! manager runs unchanged: it decodes every page and checks every file's signature. Two racks are
//! down, so it also plans and queues repairs. Pass a number to change the count of files.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use truckee_format::{Encoding, Entropy, FileId, Signature, Signed, SigningKey, Version};
use truckee_manager::{Manager, ManagerOptions};
use truckee_protocol::{
    Credential, Epoch, Incarnation, MAX_LISTED_SHARES, Member, MembershipState, Placement,
    PlacementCertificate, Refusal, Reply, Request, Role, Roster, ServerEntry, ServerId,
    ServerState, ServerStatus, ShareSummary, VerifiedRoster,
};
use truckee_transport::{Caller, Handler, MemoryNetwork, Outcome, Pool, PoolOptions, RosterCell};

const SERVER_COUNT: usize = 1000;
const RACK_COUNT: usize = 50;
const DOWN_RACK_COUNT: usize = 2;
const DEFAULT_FILE_COUNT: usize = 1_000_000;
const GENERATOR_THREAD_COUNT: usize = 8;

struct SyntheticFile {
    file_id: FileId,
    signature: Signature,
    holders: [u16; 10],
}

fn build_certificate(roster: &Roster, file_id: FileId, holders: [u16; 10]) -> PlacementCertificate {
    let build_member =
        |index| Member::new(&roster.servers[usize::from(index)], Incarnation::CREATED);
    let members = holders.map(build_member).into();
    let placement = Placement::new(file_id, Epoch(0), Encoding::default(), roster.serial, members);
    PlacementCertificate { placement: placement.expect("the racks differ"), manager: None }
}

fn generate_file(roster: &Roster, entropy: &Entropy) -> SyntheticFile {
    let (key, mut racks) = (SigningKey::generate(entropy), Vec::from_iter(0..RACK_COUNT));
    let holders = std::array::from_fn(|_| {
        let rack = racks.swap_remove(entropy.generate_below(racks.len() as u64) as usize);
        (entropy.generate_below((SERVER_COUNT / RACK_COUNT) as u64) as usize * RACK_COUNT + rack)
            as u16
    });
    let file_id = FileId(key.get_public_key());
    let signature = key.sign_record(build_certificate(roster, file_id, holders)).signature;
    SyntheticFile { file_id, signature, holders }
}

struct SyntheticServer {
    roster: Arc<VerifiedRoster>,
    files: Arc<[SyntheticFile]>,
    file_indexes: Vec<u32>,
}

impl SyntheticServer {
    fn list_shares(&self, after: Option<FileId>) -> Vec<ShareSummary> {
        let get_file = |index: &u32| &self.files[*index as usize];
        let start =
            self.file_indexes.partition_point(|index| Some(get_file(index).file_id) <= after);
        let files =
            self.file_indexes[start..].iter().take(MAX_LISTED_SHARES as usize).map(get_file);
        let build_summary = |file: &SyntheticFile| {
            let certificate = build_certificate(&self.roster, file.file_id, file.holders);
            ShareSummary {
                placement: Arc::new(Signed::from_parts(certificate, file.signature)),
                membership_state: MembershipState::Voting,
                latest_version: Version(1),
                applied_version: Version(1),
                size: 1 << 30,
                stored_bytes: 400 << 20,
                deleted: false,
                needs_write_back: false,
                has_finality: false,
                has_open_proposal: false,
                retained_bytes: 0,
                retention: Default::default(),
                is_uploading: false,
                pinned_versions: Vec::new(),
            }
        };
        files.map(build_summary).collect()
    }
}

impl Handler for SyntheticServer {
    fn handle_request(&self, _caller: &Caller, request: Request) -> Outcome {
        Outcome::Ready(match request {
            Request::GetPaddedStatus(padding) => Ok(Reply::PaddedStatus(
                ServerStatus {
                    capacity_bytes: 16 << 40,
                    free_bytes: 12 << 40,
                    share_count: self.file_indexes.len() as u64,
                    has_quarantines: false,
                    accepts_new_shares: true,
                },
                padding,
            )),
            Request::ListShares { after } => Ok(Reply::Shares(self.list_shares(after))),
            _ => Err(Refusal::Overloaded("requests".into())),
        })
    }
}

/// Returns a size from Linux's `/proc/self/status`.
fn read_memory_bytes(field: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("the system is Linux");
    let line = status.lines().find(|line| line.starts_with(field)).expect("the field exists");
    1024 * line
        .split_whitespace()
        .nth(1)
        .and_then(|text| text.parse::<u64>().ok())
        .expect("it is a size")
}

/// Returns the CPU time of the calling thread.
fn read_thread_cpu_time() -> Duration {
    let statistics =
        std::fs::read_to_string("/proc/thread-self/schedstat").expect("the system is Linux");
    Duration::from_nanos(
        statistics.split(' ').next().and_then(|text| text.parse().ok()).expect("it is a time"),
    )
}

fn build_roster(authority: &SigningKey, entropy: &Entropy) -> VerifiedRoster {
    let build_entry = |index| ServerEntry {
        id: ServerId(SigningKey::generate(entropy).get_public_key()),
        name: format!("server-{index}"),
        address: format!("server-{index}.invalid:1"),
        rack: format!("rack-{}", index % RACK_COUNT),
        state: ServerState::Active,
        weight: 1,
        host: None,
    };
    let servers = (0..SERVER_COUNT).map(build_entry).collect();
    let roster = authority.sign_record(Roster {
        serial: 1,
        servers,
        revoked_keys: Vec::new(),
        feature_level: 0,
    });
    VerifiedRoster::new(authority.get_public_key(), roster).expect("the roster is valid")
}

fn generate_files(roster: &Roster, file_count: usize) -> Arc<[SyntheticFile]> {
    let generate_part = |index: usize| {
        let entropy = Entropy::from_system();
        let indexes = (index..file_count).step_by(GENERATOR_THREAD_COUNT);
        indexes.map(|_| generate_file(roster, &entropy)).collect::<Vec<_>>()
    };
    let mut files: Vec<_> = std::thread::scope(|scope| {
        let threads =
            (0..GENERATOR_THREAD_COUNT).map(|index| scope.spawn(move || generate_part(index)));
        Vec::from_iter(threads).into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    files.sort_unstable_by_key(|file| file.file_id);
    files.into()
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let file_count =
        std::env::args().find_map(|text| text.parse().ok()).unwrap_or(DEFAULT_FILE_COUNT);
    let entropy = Entropy::from_system();
    let (authority, key) =
        (SigningKey::generate(&entropy), Arc::new(SigningKey::generate(&entropy)));
    let cell = RosterCell::new(build_roster(&authority, &entropy));
    let (roster, network) = (cell.get(), MemoryNetwork::new());
    let (files, mut file_indexes) =
        (generate_files(&roster, file_count), vec![Vec::new(); SERVER_COUNT]);
    for (index, file) in files.iter().enumerate() {
        file.holders
            .iter()
            .for_each(|holder| file_indexes[usize::from(*holder)].push(index as u32));
    }
    for (index, file_indexes) in file_indexes.into_iter().enumerate() {
        if index % RACK_COUNT >= DOWN_RACK_COUNT {
            let server =
                SyntheticServer { roster: roster.clone(), files: files.clone(), file_indexes };
            network.add_server(roster.servers[index].id, cell.clone(), Arc::new(server));
        }
    }
    let credential = Credential::new(key.get_public_key(), Role::Manager, "bench");
    let (credential, endpoint) =
        (authority.sign_record(credential), network.create_endpoint(key.get_public_key()));
    let pool = Pool::new(endpoint, Some(credential.clone()), cell, PoolOptions::default());
    // Repairs fail against these servers, so one slot keeps them from draining the queue.
    let options = ManagerOptions {
        repair_delay: Duration::ZERO,
        max_concurrent_moves: 1,
        max_moves_per_second: 1,
        ..ManagerOptions::default()
    };
    let manager = Manager::new(pool.clone(), key, credential, entropy, options).unwrap();

    std::fs::write("/proc/self/clear_refs", "5").expect("the peak resident size can be reset");
    let (base_bytes, start_cpu_time, start_time) =
        (read_memory_bytes("VmRSS"), read_thread_cpu_time(), Instant::now());
    let wait_for_scan = async {
        while manager.get_status().scan_age_seconds.is_none() {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        () = wait_for_scan => {}
        never = manager.run() => match never {},
    }
    let status = manager.get_status();
    assert_eq!(status.files.total, file_count as u64);
    println!("servers: {SERVER_COUNT}, files: {file_count}, degraded: {}", status.files.degraded);
    println!("queued for repair: {}", manager.get_progress().queued_files);
    println!("scan time: {:.1?}", start_time.elapsed());
    println!("CPU time of the manager's loops: {:.1?}", read_thread_cpu_time() - start_cpu_time);
    println!("listings received: {}", ByteSize(pool.get_traffic().bytes_received));
    let growth = ByteSize(read_memory_bytes("VmHWM") - base_bytes);
    println!(
        "peak memory above the synthetic tables, with both ends of every connection: {growth}"
    );
}
