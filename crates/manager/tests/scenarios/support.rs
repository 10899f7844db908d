//! Helpers that several scenarios share.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use truckee_client::{Encoding, File};
use truckee_format::FileId;
use truckee_manager::{GridStatus, Manager, ManagerOptions, MoveReason};
use truckee_protocol::{Epoch, FileRequest, Placement, Request, Role, Roster, ServerState};
use truckee_testkit::{DiskSnapshot, GridOptions, SimulatedClient, SimulatedGrid};
use truckee_transport::{Caller, Handler};

pub const KIB: u64 = 1 << 10;
pub const REPAIR_DELAY: Duration = Duration::from_secs(4);
/// In simulated time.
const WAIT_TIMEOUT: Duration = Duration::from_secs(300);

pub fn build_grid_options(rack_count: usize, server_count: usize, seed: u64) -> GridOptions {
    let mut options =
        GridOptions { seed, server_count, ..GridOptions::from_rack_count(rack_count) };
    options.server.store.log_bytes = 2 << 20;
    options
}

pub fn start_grid(rack_count: usize, server_count: usize, seed: u64) -> SimulatedGrid {
    SimulatedGrid::start(build_grid_options(rack_count, server_count, seed))
}

/// A manager on a node of its own.
pub struct SimulatedManager {
    pub client: SimulatedClient,
    manager: Arc<Manager>,
}

impl Deref for SimulatedManager {
    type Target = Manager;

    fn deref(&self) -> &Manager {
        &self.manager
    }
}

impl SimulatedManager {
    /// Creates a manager that does not run, for one-time operations.
    pub fn create(grid: &SimulatedGrid, options: ManagerOptions) -> Self {
        Self::from_client(grid.create_client_with_role(Role::Manager), options)
    }

    pub fn from_client(client: SimulatedClient, options: ManagerOptions) -> Self {
        let (pool, entropy) = (client.get_pool().clone(), client.get_entropy().clone());
        let manager =
            Manager::new(pool, client.key.clone(), client.credential.clone(), entropy, options);
        Self { client, manager: manager.unwrap() }
    }

    pub fn start_with_options(grid: &SimulatedGrid, options: ManagerOptions) -> Self {
        let created = Self::create(grid, options);
        let manager = created.manager.clone();
        created.client.process.spawn_task(async move { manager.run().await });
        created
    }

    pub fn start(grid: &SimulatedGrid) -> Self {
        Self::start_with_options(grid, build_manager_options())
    }

    pub fn get_manager(&self) -> Arc<Manager> {
        self.manager.clone()
    }

    pub fn count_moves(&self, reason: MoveReason) -> u64 {
        self.get_progress().moved_shares.get(&reason).copied().unwrap_or(0)
    }

    pub fn count_all_moves(&self) -> u64 {
        self.get_progress().moved_shares.values().sum()
    }

    pub fn list_quarantined_servers(&self) -> Vec<usize> {
        let servers = self.get_status().servers.into_iter().enumerate();
        servers.filter(|(_, server)| server.evidence.is_some()).map(|(index, _)| index).collect()
    }
}

pub fn build_manager_options() -> ManagerOptions {
    ManagerOptions { repair_delay: REPAIR_DELAY, ..ManagerOptions::default() }
}

/// Returns what `truckee status` would print.
pub async fn survey_grid(grid: &SimulatedGrid) -> GridStatus {
    let surveyor = SimulatedManager::create(grid, build_manager_options());
    let status = surveyor.survey_grid().await;
    surveyor.client.process.kill_process();
    status
}

/// Signs a new roster, and has a new process pass it to the servers.
pub async fn publish_roster(grid: &SimulatedGrid, edit: impl FnOnce(&mut Roster)) {
    grid.update_roster(edit);
    survey_grid(grid).await;
}

pub async fn set_server_states(grid: &SimulatedGrid, servers: &[usize], state: ServerState) {
    publish_roster(grid, |roster| {
        servers.iter().for_each(|index| roster.servers[*index].state = state)
    })
    .await;
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        sleep(Duration::from_secs(1)).await;
    }
}

pub async fn wait_until_healthy(grid: &SimulatedGrid) {
    wait_until("no file is degraded", async || survey_grid(grid).await.files.degraded == 0).await;
}

pub fn wipe_server(grid: &SimulatedGrid, server: usize) {
    grid.kill_server(server);
    grid.get_disk(server).restore_snapshot(&DiskSnapshot::default());
    grid.start_server(server);
}

/// A file and the bytes that it must hold.
pub struct ModeledFile {
    pub file: File,
    pub contents: Vec<u8>,
}

impl ModeledFile {
    pub async fn create_many(grid: &SimulatedGrid, file_count: usize, size: u64) -> Vec<Self> {
        let (client, mut files) = (grid.create_client(), Vec::new());
        for _ in 0..file_count {
            let contents = grid.fork_generator().generate_bytes(size as usize);
            let file = client.allocate_file(Encoding::THREE_OF_TEN).await.unwrap();
            file.write(0, contents.clone()).await.unwrap();
            files.push(Self { file, contents });
        }
        files
    }

    pub async fn create(grid: &SimulatedGrid, size: u64) -> Self {
        Self::create_many(grid, 1, size).await.remove(0)
    }

    /// Opens the file through a new client, which has the current placement.
    pub async fn reopen_file(&self, grid: &SimulatedGrid) -> File {
        let file = grid.create_client().open_file(self.file.get_capability()).await.unwrap();
        file.check().await.unwrap();
        file
    }

    pub async fn list_holders(&self, grid: &SimulatedGrid) -> Vec<usize> {
        grid.list_holders(&self.reopen_file(grid).await)
    }

    /// Asserts that the contents are right, and that every block of all N shares verifies.
    pub async fn assert_intact(&self, grid: &SimulatedGrid) {
        let file = self.reopen_file(grid).await;
        // A read of this length bypasses the client's cache.
        let actual =
            file.read(0, (self.contents.len() as u64 + 1).max(512 << 10)).await.unwrap().data;
        assert!(actual == self.contents, "the contents differ");
        let report = file.verify(|_, _| {}).await.unwrap();
        assert!(report.is_healthy(), "{report:?}");
    }
}

/// Returns the number of files in which `server` has records.
pub fn count_data_files(grid: &SimulatedGrid, server: usize) -> usize {
    let file = truckee_testkit::Disk::open_file(&grid.get_disk(server), "records.0");
    usize::from(file.is_ok_and(|file| file.get_allocated_bytes().unwrap() > 0))
}

/// Every placement that any server was asked to install.
#[derive(Clone, Default)]
pub struct PlacementLog(Arc<Mutex<BTreeMap<(FileId, Epoch), Placement>>>);

impl PlacementLog {
    /// Records from now on, and panics if one epoch of a file has two placements.
    pub fn install(grid: &SimulatedGrid) -> Self {
        let log = Self::default();
        for server in grid.list_servers() {
            let log = log.clone();
            let observe = move |handler: &dyn Handler, caller: &Caller, request: Request| {
                if let Request::File(_, FileRequest::InstallPlacement { placement, .. }) = &request
                {
                    let (mut placements, placement) = (log.0.lock(), &placement.placement);
                    let first = placements.entry((placement.file_id, placement.epoch));
                    assert_eq!(first.or_insert_with(|| placement.clone()), placement);
                }
                handler.handle_request(caller, request)
            };
            grid.set_interceptor(server, Some(Arc::new(observe)));
        }
        log
    }

    /// Asserts that each placement has ten servers, and at most `limit` in one rack of the roster.
    pub fn assert_rack_limit(&self, grid: &SimulatedGrid, limit: usize) {
        let (roster, placements) = (grid.get_roster(), self.0.lock());
        assert!(!placements.is_empty());
        for placement in placements.values() {
            let servers: BTreeSet<_> =
                placement.members.iter().map(|member| member.server).collect();
            assert_eq!(servers.len(), 10);
            let mut rack_sizes = BTreeMap::<&str, usize>::new();
            for entry in roster.servers.iter().filter(|entry| servers.contains(&entry.id)) {
                *rack_sizes.entry(&entry.rack).or_default() += 1;
            }
            assert!(rack_sizes.values().all(|size| *size <= limit), "{rack_sizes:?}");
        }
    }
}

/// Counts the requests to any server that a predicate selects.
#[derive(Clone, Default)]
pub struct RequestCounter(Arc<Mutex<usize>>);

impl RequestCounter {
    pub fn install(grid: &SimulatedGrid, predicate: fn(&Caller, &Request) -> bool) -> Self {
        let counter = Self::default();
        for server in grid.list_servers() {
            let counter = counter.clone();
            let count_request = move |handler: &dyn Handler, caller: &Caller, request: Request| {
                *counter.0.lock() += usize::from(predicate(caller, &request));
                handler.handle_request(caller, request)
            };
            grid.set_interceptor(server, Some(Arc::new(count_request)));
        }
        counter
    }

    pub fn take_count(&self) -> usize {
        std::mem::take(&mut self.0.lock())
    }
}

/// Makes `server` claim in every comparison that it is synced and has the asker's shares.
pub fn claim_equal_digests(grid: &SimulatedGrid, server: usize) {
    use truckee_protocol::{BucketAnswer, Reply, SyncState};
    let forge_reply = |handler: &dyn Handler, caller: &Caller, request: Request| match request {
        Request::CompareShares(digests) => {
            let answers = vec![BucketAnswer::Equal(SyncState::Synced); digests.len()];
            truckee_transport::Outcome::Ready(Ok(Reply::Comparison {
                answers,
                caller_position: None,
            }))
        }
        request => handler.handle_request(caller, request),
    };
    grid.set_interceptor(server, Some(Arc::new(forge_reply)));
}
