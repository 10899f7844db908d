//! The clients, and the threads that issue and record their operations.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{FairMutex, Mutex};
use rand::seq::IndexedRandom;
use rand::{random_bool, random_range};
use truckee_protocol::Role;

use crate::common::wait_until;
use crate::grid::{ProxiedGrid, get_client_node};
use crate::history::{
    Action, Operation, SECTOR_BYTES, Tag, WriteOutcome, decode_sectors, encode_sectors,
};
use crate::interfaces::{
    ClientSettings, CommandLine, HttpGateway, Interface, Library, NbdExport, WriteFailure,
    WriteRequest,
};

pub const FILE_COUNT: usize = 4;
pub const FILE_SECTOR_COUNT: usize = (5 << 20) / SECTOR_BYTES;
/// Half of the operations start within this many sectors, so that they overlap often.
const HOT_SECTOR_COUNT: usize = 256;
const CONTENDED_FILE_INDEX: usize = 0;
const NBD_FILE_INDEX: usize = 3;
/// Availability is asserted for the clients with this timeout, which no scheduling delay reaches.
pub const LONG_TIMEOUT: Duration = Duration::from_secs(30);
/// Clients with this timeout fail during an outage, and have writes to resolve.
const SHORT_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum InterfaceKind {
    Library,
    Http,
    CommandLine,
    KilledCommandLine,
    Nbd,
}

/// The threads of one client on one file.
pub struct Load {
    pub file_index: usize,
    thread_count: usize,
    pub write_ratio: f64,
    /// Each operation follows a random pause of up to this length.
    max_pause: Duration,
}

pub struct ClientSpec {
    pub kind: InterfaceKind,
    pub timeout: Duration,
    pub loads: &'static [Load],
}

const fn define_load(file_index: usize, threads: usize, write_ratio: f64, pause_ms: u64) -> Load {
    let max_pause = Duration::from_millis(pause_ms);
    Load { file_index, thread_count: threads, write_ratio, max_pause }
}

/// Five clients race on file 0. File 1 has one writer, whose ballot lasts until a fault. File 2 has
/// a gateway and killed commands as writers, and file 3 is the NBD export.
pub const CLIENTS: [ClientSpec; 9] = {
    use InterfaceKind::*;
    const fn define_client(
        kind: InterfaceKind,
        timeout: Duration,
        loads: &'static [Load],
    ) -> ClientSpec {
        ClientSpec { kind, timeout, loads }
    }
    [
        define_client(
            Library,
            LONG_TIMEOUT,
            &const {
                [define_load(0, 3, 0.6, 60), define_load(1, 2, 0.0, 20), define_load(3, 1, 0.0, 10)]
            },
        ),
        define_client(
            Library,
            SHORT_TIMEOUT,
            &const { [define_load(0, 1, 0.3, 40), define_load(1, 4, 0.7, 20)] },
        ),
        define_client(
            Http,
            LONG_TIMEOUT,
            &const { [define_load(0, 2, 0.6, 60), define_load(2, 1, 0.0, 20)] },
        ),
        define_client(Http, SHORT_TIMEOUT, &const { [define_load(2, 3, 0.6, 60)] }),
        define_client(
            CommandLine,
            LONG_TIMEOUT,
            &const { [define_load(0, 1, 0.8, 100), define_load(3, 1, 0.0, 200)] },
        ),
        define_client(CommandLine, SHORT_TIMEOUT, &const { [define_load(1, 1, 0.0, 200)] }),
        define_client(
            KilledCommandLine,
            SHORT_TIMEOUT,
            &const { [define_load(0, 1, 1.0, 300), define_load(2, 1, 1.0, 100)] },
        ),
        define_client(Library, LONG_TIMEOUT, &const { [define_load(0, 2, 0.0, 20)] }),
        define_client(Nbd, LONG_TIMEOUT, &const { [define_load(NBD_FILE_INDEX, 32, 0.5, 100)] }),
    ]
};

/// Returns a range of up to 8 KiB, up to 256 KiB or, rarely, over 4 MiB, which needs a staging or
/// a pin.
fn choose_sectors() -> Range<usize> {
    let count = match random_range(0..400) {
        0 => random_range((4 << 20) / SECTOR_BYTES + 1..=FILE_SECTOR_COUNT),
        1..80 => random_range(1..=512),
        _ => random_range(1..=16),
    };
    let limit = if random_bool(0.5) { HOT_SECTOR_COUNT } else { FILE_SECTOR_COUNT };
    let start = random_range(0..=limit.min(FILE_SECTOR_COUNT - count));
    start..start + count
}

/// Issues the operations of one client, and records them.
pub struct RecordingClient {
    pub client_index: usize,
    pub interface: Arc<dyn Interface>,
    pub history: Arc<Mutex<Vec<Operation>>>,
}

/// An indeterminate write. It enters the history when it is resolved.
struct UnresolvedWrite {
    operation: Operation,
    pending_write: String,
}

impl RecordingClient {
    /// The operation ends now.
    fn build_operation(
        &self,
        (file_index, sectors): (usize, Range<usize>),
        start_time: Instant,
        action: Action,
        failure: Option<String>,
    ) -> Operation {
        let (client_index, end_time) = (self.client_index, Instant::now());
        Operation { client_index, file_index, sectors, start_time, end_time, action, failure }
    }

    /// Returns the version, if the read succeeded and reported one.
    pub fn read_sectors(&self, file_index: usize, sectors: Range<usize>) -> Option<u64> {
        let (bytes, start_time) =
            (sectors.start * SECTOR_BYTES..sectors.end * SECTOR_BYTES, Instant::now());
        let result = self.interface.read_range(file_index, bytes);
        let mut operation =
            self.build_operation((file_index, sectors), start_time, Action::FailedRead, None);
        let version = result.as_ref().ok().and_then(|reply| reply.version);
        match result {
            Ok(reply) => {
                let runs = decode_sectors(operation.sectors.start, &reply.data);
                operation.action = Action::Read { version, runs };
            }
            Err(message) => operation.failure = Some(message),
        }
        self.history.lock().push(operation);
        version
    }

    fn write_sectors(
        &self,
        file_index: usize,
        sectors: Range<usize>,
        base_version: Option<u64>,
    ) -> Option<UnresolvedWrite> {
        let tag = random_range(1..=Tag::MAX);
        let (offset, data) = (sectors.start * SECTOR_BYTES, encode_sectors(tag, sectors.clone()));
        let (retries_conflicts, start_time) = (random_bool(0.5), Instant::now());
        let request = WriteRequest { file_index, offset, data, base_version, retries_conflicts };
        let (outcome, failure, pending_write) = match self.interface.write_range(request) {
            Ok(outcome) => (outcome, None, None),
            Err(WriteFailure::Unavailable { message }) => {
                (WriteOutcome::NotApplied, Some(message), None)
            }
            Err(WriteFailure::Indeterminate { pending_write, message }) => {
                (WriteOutcome::NotApplied, Some(message), Some(pending_write))
            }
        };
        let was_indeterminate = pending_write.is_some();
        let action = Action::Write { tag, base_version, outcome, was_indeterminate };
        let operation = self.build_operation((file_index, sectors), start_time, action, failure);
        let Some(pending_write) = pending_write else {
            self.history.lock().push(operation);
            return None;
        };
        Some(UnresolvedWrite { operation, pending_write })
    }

    /// Tries once to resolve the oldest of `writes` through `resolver`.
    fn resolve_oldest_write(
        &self,
        writes: &mut VecDeque<UnresolvedWrite>,
        resolver: &dyn Interface,
    ) {
        let Some(UnresolvedWrite { operation, pending_write }) = writes.front_mut() else { return };
        let Some(is_applied) = resolver.resolve_write(operation.file_index, pending_write) else {
            return;
        };
        operation.end_time = Instant::now();
        if is_applied && let Action::Write { outcome, .. } = &mut operation.action {
            let version = pending_write.split('-').next().unwrap().parse().unwrap();
            *outcome = WriteOutcome::Applied { version: Some(version) };
        }
        self.history.lock().extend(writes.pop_front().map(|write| write.operation));
    }

    /// Writes the first data of an empty file.
    pub fn fill_file(&self, file_index: usize) {
        let unresolved = self.write_sectors(file_index, 0..FILE_SECTOR_COUNT, None);
        let operation = self.history.lock().last().cloned();
        assert!(unresolved.is_none() && operation.as_ref().unwrap().is_success(), "{operation:?}");
    }
}

/// What the threads of one [`Load`] share.
struct Worker {
    client: RecordingClient,
    load: &'static Load,
    /// Resolves half of the indeterminate writes from another process.
    external_resolver: CommandLine,
    /// The writes in flight. They never overlap, so their order within a version is irrelevant.
    locked_ranges: Mutex<Vec<Range<usize>>>,
    /// Each write to the contended file holds one of these, which all clients share.
    racer_locks: Arc<Vec<FairMutex<()>>>,
    is_stopping: Arc<AtomicBool>,
}

impl Worker {
    fn write_random_range(&self) -> Option<UnresolvedWrite> {
        let (file_index, sectors) = (self.load.file_index, choose_sectors());
        let racer_lock = self.racer_locks.choose(&mut rand::rng()).unwrap();
        let _guard = (file_index == CONTENDED_FILE_INDEX).then(|| racer_lock.lock());
        let is_conditional = match CLIENTS[self.client.client_index].kind {
            InterfaceKind::Nbd => false,
            InterfaceKind::KilledCommandLine => true,
            _ => random_bool(0.25),
        };
        let base_version = match is_conditional {
            true => Some(self.client.read_sectors(file_index, 0..0)?),
            false => None,
        };
        {
            let mut ranges = self.locked_ranges.lock();
            if ranges.iter().any(|range| range.start < sectors.end && sectors.start < range.end) {
                return None;
            }
            ranges.push(sectors.clone());
        }
        let unresolved = self.client.write_sectors(file_index, sectors.clone(), base_version);
        self.locked_ranges.lock().retain(|range| *range != sectors);
        unresolved
    }

    fn run_operations(&self) {
        let mut unresolved = VecDeque::new();
        while !self.is_stopping.load(Ordering::Relaxed) {
            thread::sleep(self.load.max_pause.mul_f64(rand::random()));
            if !unresolved.is_empty() && random_bool(0.5) {
                let resolver: &dyn Interface = if random_bool(0.5) {
                    &self.external_resolver
                } else {
                    &*self.client.interface
                };
                self.client.resolve_oldest_write(&mut unresolved, resolver);
            } else if random_bool(self.load.write_ratio) {
                unresolved.extend(self.write_random_range());
            } else {
                self.client.read_sectors(self.load.file_index, choose_sectors());
            }
        }
        let settings =
            ClientSettings { timeout: LONG_TIMEOUT, ..self.external_resolver.settings.clone() };
        let resolver = CommandLine::new(settings, false);
        wait_until("every indeterminate write is resolved", || {
            self.client.resolve_oldest_write(&mut unresolved, &resolver);
            unresolved.is_empty()
        });
    }
}

/// The running threads of all [`CLIENTS`].
pub struct Workload {
    pub nbd_export: Arc<NbdExport>,
    /// The configuration of each client.
    pub config_paths: Vec<PathBuf>,
    interfaces: Vec<Arc<dyn Interface>>,
    threads: Vec<JoinHandle<()>>,
    is_stopping: Arc<AtomicBool>,
}

impl Workload {
    /// Up to `racer_count` writes to the contended file are in flight at once.
    pub fn start(
        grid: &ProxiedGrid,
        capabilities: &[String],
        history: &Arc<Mutex<Vec<Operation>>>,
        racer_count: usize,
    ) -> Self {
        let racer_locks = Arc::new((0..racer_count).map(|_| FairMutex::default()).collect());
        let (mut interfaces, mut threads, mut config_paths) = (Vec::new(), Vec::new(), Vec::new());
        let (mut nbd_export, is_stopping) = (None, Arc::default());
        for (client_index, spec) in CLIENTS.iter().enumerate() {
            let settings = ClientSettings {
                config_path: grid.create_node_config(get_client_node(client_index), Role::Client),
                capabilities: capabilities.to_vec(),
                timeout: spec.timeout,
            };
            let build_command_line =
                |kills_writers| CommandLine::new(settings.clone(), kills_writers);
            let interface: Arc<dyn Interface> = match spec.kind {
                InterfaceKind::Library => Arc::new(Library::connect(settings.clone())),
                InterfaceKind::Http => Arc::new(HttpGateway::start(settings.clone())),
                InterfaceKind::CommandLine => Arc::new(build_command_line(false)),
                InterfaceKind::KilledCommandLine => Arc::new(build_command_line(true)),
                InterfaceKind::Nbd => {
                    let export = NbdExport::start(settings.clone(), NBD_FILE_INDEX);
                    nbd_export.insert(Arc::new(export)).clone()
                }
            };
            for load in spec.loads {
                let (interface, history) = (interface.clone(), history.clone());
                let worker = Arc::new(Worker {
                    client: RecordingClient { client_index, interface, history },
                    load,
                    external_resolver: build_command_line(false),
                    locked_ranges: Mutex::default(),
                    racer_locks: Arc::clone(&racer_locks),
                    is_stopping: Arc::clone(&is_stopping),
                });
                let workers = std::iter::repeat_n(worker, load.thread_count);
                threads.extend(workers.map(|it| thread::spawn(move || it.run_operations())));
            }
            interfaces.push(interface);
            config_paths.push(settings.config_path);
        }
        let nbd_export = nbd_export.expect("a client is the NBD export");
        Self { nbd_export, config_paths, interfaces, threads, is_stopping }
    }

    pub fn assert_threads_running(&self) {
        assert!(!self.threads.iter().any(JoinHandle::is_finished), "a client thread has panicked");
    }

    /// Returns once every operation has ended and every indeterminate write is resolved.
    pub fn stop_threads(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        let panic_count = self.threads.drain(..).filter_map(|it| it.join().err()).count();
        assert_eq!(panic_count, 0, "client threads panicked");
    }
}

impl Drop for Workload {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.interfaces.iter().for_each(|interface| interface.kill_process());
    }
}
