//! A whole grid in one process.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_client::{Client, ClientOptions, File};
use truckee_format::{Entropy, SigningKey};
use truckee_manager::{Manager, ManagerOptions};
use truckee_protocol::machine::first_start::StoreStatus;
use truckee_protocol::{
    Credential, MAX_FEATURE_LEVEL, Role, Roster, ServerEntry, ServerId, ServerState,
    SignedCredential, SignedRoster, VerifiedRoster,
};
use truckee_server::{Server, ServerOptions};
use truckee_store::{Disk, MemoryDisk, PowerLoss, StoreOptions, StoreUsage};
use truckee_transport::{Pool, PoolOptions, RosterCell, ServeBudget, serve_link};

use crate::disk::Fenced;
use crate::rot::RotTracker;
use crate::{
    Interceptor, InterceptorSlot, Latency, Liar, Node, Process, Random, SimulatedNetwork,
    SimulatedWallClock,
};

/// The shape of a [`SimulatedGrid`].
#[derive(Clone, Debug)]
pub struct GridOptions {
    /// Decides every key, delay and fault.
    pub seed: u64,
    /// The number of racks. Server `index` is in rack `index % rack_count`.
    pub rack_count: usize,
    /// The number of servers.
    pub server_count: usize,
    /// The feature level of the first roster.
    pub feature_level: u32,
    /// The network's delay.
    pub latency: Latency,
    /// The longest time that a disk job takes.
    pub max_disk_delay: Duration,
    /// The options of every server.
    pub server: ServerOptions,
    /// The options of every client.
    pub client: ClientOptions,
}

impl GridOptions {
    /// Returns the smallest grid with `rack_count` equal racks that holds ten shares.
    pub fn from_rack_count(rack_count: usize) -> Self {
        Self {
            seed: 0,
            rack_count,
            server_count: 10_usize.next_multiple_of(rack_count),
            feature_level: MAX_FEATURE_LEVEL,
            latency: Latency::default(),
            max_disk_delay: Duration::from_millis(1),
            server: ServerOptions { store: StoreOptions::build_small(), ..Default::default() },
            client: ClientOptions::default(),
        }
    }
}

impl Default for GridOptions {
    /// Ten servers in ten racks.
    fn default() -> Self {
        Self::from_rack_count(10)
    }
}

/// A client or manager on a node of its own. It dereferences to its [`Client`].
#[derive(Clone)]
pub struct SimulatedClient {
    /// Its process. Run operations through [`Process::spawn_task`] if a kill must cancel them.
    pub process: Process,
    /// The key that its connections prove.
    pub key: Arc<SigningKey>,
    /// The authority's credential for `key`.
    pub credential: SignedCredential,
    client: Client,
}

impl Deref for SimulatedClient {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

#[derive(Clone)]
struct Machine {
    id: ServerId,
    key: Arc<SigningKey>,
    node: Node,
    disk: MemoryDisk,
    interceptor: InterceptorSlot,
    /// The pool of its last process.
    pool: Option<Pool>,
    instance: Weak<Server>,
    start_time: Instant,
    rot: RotTracker,
}

struct State {
    random: Random,
    roster: SignedRoster,
    machines: Vec<Machine>,
    exit_errors: Vec<(usize, String)>,
}

/// Production servers on memory disks and a simulated network. Servers are named by index.
///
/// It needs a current-thread runtime with a paused clock, such as [`crate::run_simulation`].
/// Dropping it kills every process.
pub struct SimulatedGrid {
    options: GridOptions,
    network: SimulatedNetwork,
    authority: SigningKey,
    wall_clock: Arc<SimulatedWallClock>,
    state: Arc<Mutex<State>>,
}

impl SimulatedGrid {
    /// Starts all servers on empty disks.
    pub fn start(options: GridOptions) -> Self {
        let mut random = Random::from_seed(options.seed);
        let network = SimulatedNetwork::new(random.fork_generator(), options.latency);
        let wall_clock = network.get_wall_clock();
        let authority = SigningKey::generate(&random.fork_entropy());
        let roster = Roster {
            serial: 0,
            servers: Vec::new(),
            revoked_keys: Vec::new(),
            feature_level: options.feature_level,
        };
        let roster = authority.sign_record(roster);
        let state = State { random, roster, machines: Vec::new(), exit_errors: Vec::new() };
        let grid =
            Self { options, network, authority, wall_clock, state: Arc::new(Mutex::new(state)) };
        let entries = (0..grid.options.server_count)
            .map(|index| grid.add_machine(index % grid.options.rack_count))
            .collect();
        grid.update_roster(|roster| roster.servers = entries);
        grid.list_servers().into_iter().for_each(|index| grid.start_server(index));
        grid
    }

    fn add_machine(&self, rack_index: usize) -> ServerEntry {
        let mut state = self.state.lock();
        let key = Arc::new(SigningKey::generate(&state.random.fork_entropy()));
        let id = ServerId(key.get_public_key());
        let disk = MemoryDisk::new(state.random.generate_seed());
        disk.set_max_delay(self.options.max_disk_delay);
        let (node, name) =
            (self.network.add_node(id.0), format!("server-{}", state.machines.len()));
        state.machines.push(Machine {
            id,
            key,
            node,
            disk,
            interceptor: Default::default(),
            pool: None,
            instance: Weak::new(),
            start_time: Instant::now(),
            rot: RotTracker::default(),
        });
        let (address, rack) = (format!("{name}.invalid:1"), format!("rack-{rack_index}"));
        ServerEntry { id, name, address, rack, state: ServerState::Active, weight: 1, host: None }
    }

    fn get_machine(&self, server: usize) -> Machine {
        self.state.lock().machines[server].clone()
    }

    fn create_pool(&self, process: &Process, credential: Option<SignedCredential>) -> Pool {
        let roster = VerifiedRoster::new(self.authority.get_public_key(), self.get_roster());
        let cell = RosterCell::new(roster.expect("the roster is valid"));
        Pool::new(Arc::new(process.clone()), credential, cell, PoolOptions::default())
    }

    /// Returns the network, for partitions, pauses and byte counts.
    pub fn get_network(&self) -> &SimulatedNetwork {
        &self.network
    }

    /// Returns the true wall clock, which each machine has unless it has an offset.
    pub fn get_wall_clock(&self) -> &Arc<SimulatedWallClock> {
        &self.wall_clock
    }

    /// Returns the grid authority's key.
    pub fn get_authority(&self) -> &SigningKey {
        &self.authority
    }

    /// Returns a generator that follows from the grid's seed.
    pub fn fork_generator(&self) -> Random {
        self.state.lock().random.fork_generator()
    }

    fn fork_entropy(&self) -> Entropy {
        self.state.lock().random.fork_entropy()
    }

    /// Returns the newest roster.
    pub fn get_roster(&self) -> SignedRoster {
        self.state.lock().roster.clone()
    }

    /// Signs the next roster. Processes that start later have it, and pass it on to the others.
    pub fn update_roster(&self, edit: impl FnOnce(&mut Roster)) -> SignedRoster {
        let previous = self.get_roster().content;
        let mut roster = Roster { serial: previous.serial + 1, ..previous.clone() };
        edit(&mut roster);
        assert!(
            roster.feature_level >= previous.feature_level,
            "feature_level cannot decrease; set GridOptions::feature_level"
        );
        // `admin remove` revokes a server's key.
        let ids = BTreeSet::from_iter(roster.servers.iter().map(|entry| entry.id));
        let removed = previous.servers.iter().filter(|entry| !ids.contains(&entry.id));
        roster.revoked_keys.extend(removed.map(|entry| entry.id.0));
        self.state.lock().roster = self.authority.sign_record(roster);
        self.get_roster()
    }

    /// Adds a server to the rack `rack_index` and to the roster, starts it and returns its index.
    pub fn add_server(&self, rack_index: usize) -> usize {
        let entry = self.add_machine(rack_index);
        self.update_roster(|roster| roster.servers.push(entry));
        let server = self.list_servers().len() - 1;
        self.start_server(server);
        server
    }

    /// Starts a client.
    pub fn create_client(&self) -> SimulatedClient {
        self.create_client_with_role(Role::Client)
    }

    /// Returns a manager that is not running, as a command has, and its process.
    pub fn create_manager(&self) -> (Arc<Manager>, SimulatedClient) {
        self.create_custom_manager(ManagerOptions::default())
    }

    /// Like [`Self::create_manager`], with `options`.
    pub fn create_custom_manager(
        &self,
        options: ManagerOptions,
    ) -> (Arc<Manager>, SimulatedClient) {
        let client = self.create_client_with_role(Role::Manager);
        let (pool, entropy) = (client.get_pool().clone(), client.get_entropy().clone());
        let manager =
            Manager::new(pool, client.key.clone(), client.credential.clone(), entropy, options);
        (manager.expect("the credential is a manager's"), client)
    }

    /// Starts a client whose credential grants `role`.
    pub fn create_client_with_role(&self, role: Role) -> SimulatedClient {
        self.create_custom_client(role, self.options.client.clone())
    }

    /// Starts a client with its own `options`.
    pub fn create_custom_client(&self, role: Role, options: ClientOptions) -> SimulatedClient {
        let key = Arc::new(SigningKey::generate(&self.fork_entropy()));
        let process = self.network.start_process(self.network.add_node(key.get_public_key()));
        let credential = Credential::new(key.get_public_key(), role, "simulated");
        let credential = self.authority.sign_record(credential);
        let pool = self.create_pool(&process, Some(credential.clone()));
        // The length of the host name affects the schedule, so it must not depend on the machine.
        let client = Client::with_host_name(pool, self.fork_entropy(), options, "vm");
        SimulatedClient { process, key, credential, client }
    }

    /// Returns the index of every server.
    pub fn list_servers(&self) -> Vec<usize> {
        (0..self.state.lock().machines.len()).collect()
    }

    /// Returns the server of each share of `file`, in the order of the shares.
    pub fn list_holders(&self, file: &File) -> Vec<usize> {
        let parse_index = |name: &str| name.strip_prefix("server-")?.parse().ok();
        let indexes = file.list_shares().into_iter().map(|share| parse_index(&share.server));
        indexes.collect::<Option<_>>().expect("the roster names every holder")
    }

    /// Returns the label of the rack of `server`.
    pub fn get_rack(&self, server: usize) -> String {
        let id = self.get_server_id(server);
        let entry = self.get_roster().content.servers.into_iter().find(|entry| entry.id == id);
        entry.expect("the roster lists the server").rack
    }

    /// Returns the servers in the rack with the label `rack`.
    pub fn list_rack_servers(&self, rack: &str) -> Vec<usize> {
        let state = self.state.lock();
        let entries = state.roster.servers.iter().filter(|entry| entry.rack == rack);
        entries.filter_map(|entry| state.machines.iter().position(|it| it.id == entry.id)).collect()
    }

    /// Returns the key of `server`.
    pub fn get_server_id(&self, server: usize) -> ServerId {
        self.get_machine(server).id
    }

    /// Returns the private key of `server`.
    pub fn get_server_key(&self, server: usize) -> Arc<SigningKey> {
        self.get_machine(server).key
    }

    /// Returns the node of `server`.
    pub fn get_node(&self, server: usize) -> Node {
        self.get_machine(server).node
    }

    /// Returns the disk of `server`. Stop the server before restoring a snapshot.
    pub fn get_disk(&self, server: usize) -> MemoryDisk {
        self.get_machine(server).disk
    }

    /// Returns the pool through which `server` calls its peers, if it runs.
    pub fn get_server_pool(&self, server: usize) -> Option<Pool> {
        self.get_machine(server).pool.filter(|_| self.is_running(server))
    }

    /// Returns the space and the counters of the store of `server`, which must be running.
    pub fn get_store_usage(&self, server: usize) -> StoreUsage {
        self.get_machine(server)
            .instance
            .upgrade()
            .expect("the server is running")
            .get_store_usage()
    }

    /// Returns when `server` was last started.
    pub(crate) fn get_start_time(&self, server: usize) -> Instant {
        self.get_machine(server).start_time
    }

    pub(crate) fn get_rot_tracker(&self, server: usize) -> RotTracker {
        self.get_machine(server).rot
    }

    /// Returns whether `server` has a process.
    pub fn is_running(&self, server: usize) -> bool {
        self.network.is_running(self.get_node(server))
    }

    /// Starts `server` on its disk, after killing any process that it has.
    ///
    /// A server that fails to open its store, or stops by itself, is listed by
    /// [`SimulatedGrid::take_exit_errors`].
    pub fn start_server(&self, server: usize) {
        self.start_process(server, false);
    }

    /// Like [`Self::start_server`], on a new or reinstalled host, which has no record of its store.
    pub fn start_unrecorded_server(&self, server: usize) {
        self.start_process(server, true);
    }

    fn start_process(&self, server: usize, is_first_start: bool) {
        let Machine { key, node, disk, interceptor, rot, .. } = self.get_machine(server);
        let process = self.network.start_process(node);
        let pool = self.create_pool(&process, None);
        self.state.lock().machines[server].pool = Some(pool.clone());
        self.state.lock().machines[server].start_time = Instant::now();
        let (inner, path) = (Arc::new(disk), String::new());
        let disk = Fenced::<dyn Disk> { process: process.clone(), inner, path, rot };
        let wall_clock = Arc::new(crate::wall_clock::MachineClock(process.clone()));
        let options = ServerOptions { wall_clock, ..self.options.server.clone() };
        let roster = pool.get_roster_cell();
        let (state, exiting_process) = (self.state.clone(), process.clone());
        let record_exit = move |error: String| {
            state.lock().exit_errors.push((server, error));
            exiting_process.kill_process();
        };
        let instance = match Server::open(key, Arc::new(disk), pool, self.fork_entropy(), options) {
            Ok(instance) => instance,
            Err(error) => return record_exit(error.to_string()),
        };
        self.state.lock().machines[server].instance = Arc::downgrade(&instance);
        if is_first_start {
            instance.mark_first_start();
            let (instance, record_exit) = (instance.clone(), record_exit.clone());
            process.spawn_task(async move {
                if instance.wait_for_store_status().await == StoreStatus::Rejected {
                    record_exit("a witness holds a position of another store".into());
                }
            });
        }
        let (handler, budget) =
            (interceptor.wrap_handler(instance.get_handler()), ServeBudget::default());
        process.accept_links(move |link| {
            let link = interceptor.wrap_link(link);
            serve_link(link, roster.clone(), handler.clone(), budget.clone())
        });
        process.spawn_task(async move { record_exit(format!("{:?}", instance.run().await)) });
    }

    /// Starts every server that has no process.
    pub fn start_stopped_servers(&self) {
        let stopped = self.list_servers().into_iter().filter(|server| !self.is_running(*server));
        stopped.for_each(|server| self.start_server(server));
    }

    /// Kills `server`. Its unsynced writes survive, and connections to it are refused.
    pub fn kill_server(&self, server: usize) {
        self.network.kill_process(self.get_node(server));
    }

    /// Stops `server` cleanly, as a termination signal does.
    pub async fn stop_server(&self, server: usize) {
        if let Some(instance) = self.get_machine(server).instance.upgrade() {
            instance.prepare_shutdown().await;
        }
        self.kill_server(server);
    }

    /// Cuts the power of `server`, which stays silent until it is started again.
    pub fn cut_power(&self, server: usize, mode: PowerLoss) {
        self.network.cut_power(self.get_node(server));
        self.get_disk(server).lose_power(mode);
    }

    /// Sets or removes the interceptor of `server`. It sees only the links that are opened later.
    pub fn set_interceptor(&self, server: usize, interceptor: Option<Arc<dyn Interceptor>>) {
        self.get_machine(server).interceptor.set_interceptor(interceptor);
    }

    /// Makes `server` lie. Until the server restarts, the liar can also call its peers.
    pub fn install_liar(&self, server: usize, liar: Arc<Liar>) {
        let Machine { key, pool, interceptor, .. } = self.get_machine(server);
        liar.set_server(key, pool.expect("every server has been started"));
        interceptor.set_interceptor(Some(liar));
    }

    /// Returns each server that has stopped by itself since the last call, with its error.
    pub fn take_exit_errors(&self) -> Vec<(usize, String)> {
        std::mem::take(&mut self.state.lock().exit_errors)
    }

    /// Returns the bytes written to all disks.
    pub fn count_written_bytes(&self) -> u64 {
        let machines = &self.state.lock().machines;
        machines.iter().map(|machine| machine.disk.get_counters().written_bytes).sum()
    }
}

impl Drop for SimulatedGrid {
    fn drop(&mut self) {
        self.network.list_nodes().into_iter().for_each(|node| self.network.kill_process(node));
    }
}
