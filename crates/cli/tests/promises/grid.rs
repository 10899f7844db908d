//! Server and manager processes whose connections all pass through the [`Proxy`].
//!
//! Each node has its own signed roster, with the addresses of its own routes. The rosters have the
//! same serial, so no node replaces another's.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use tokio::net::TcpSocket;
use truckee_config::{
    Authority, ClientConfig, GridDirectory, ServerConfig, ServerSpec, create_grid, load_roster,
    save_roster,
};
use truckee_format::Entropy;
use truckee_protocol::Role;

use crate::common::{build_command, wait_until};
use crate::process::Process;
use crate::proxy::{Node, Proxy};

/// The servers are the nodes below this number.
pub const SERVER_COUNT: usize = 12;
pub const MANAGER_NODE: Node = SERVER_COUNT;

pub fn get_client_node(client_index: usize) -> Node {
    MANAGER_NODE + 1 + client_index
}

pub fn get_server_name(server: Node) -> String {
    format!("server-{server:02}")
}

/// Binds a port without listening, so that it stays free while its server is down.
fn reserve_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    socket
}

pub struct ProxiedGrid {
    servers: BTreeMap<Node, Process>,
    liars: Option<Process>,
    manager: Option<Process>,
    /// The shares that managers moved before they were killed, by reason.
    pub move_counts: BTreeMap<String, usize>,
    /// Whether a killed manager had quarantined a server. The servers remember that until they restart.
    pub has_quarantine: bool,
    pub proxy: Proxy,
    pub layout: GridDirectory,
    ports: Vec<TcpSocket>,
    directory: TempDir,
}

impl ProxiedGrid {
    /// Server `i` is in rack `i % rack_count`.
    pub fn start(rack_count: usize) -> Self {
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
        let directory = TempDir::with_prefix_in("promises-", env!("CARGO_TARGET_TMPDIR")).unwrap();
        let ports: Vec<_> = (0..SERVER_COUNT).map(|_| reserve_port()).collect();
        let build_spec = |(server, port): (Node, &TcpSocket)| ServerSpec {
            name: get_server_name(server),
            address: port.local_addr().unwrap().to_string(),
            rack: format!("rack-{:02}", server % rack_count),
            weight: 1,
            disk: None,
        };
        let specs: Vec<_> = ports.iter().enumerate().map(build_spec).collect();
        let layout = create_grid(directory.path(), &specs, &Entropy::from_system()).unwrap();
        let (servers, liars, manager, move_counts, has_quarantine) = Default::default();
        let proxy = Proxy::start();
        let mut grid = Self {
            servers,
            liars,
            manager,
            move_counts,
            has_quarantine,
            proxy,
            layout,
            ports,
            directory,
        };
        for (server, spec) in specs.iter().enumerate() {
            grid.save_node_roster(server, &grid.layout.get_server_roster_path(&spec.name));
            // At the default rate, a target needs several passes to overtake the workload.
            let path = grid.get_server_config_path(server);
            let mut config = ServerConfig::load(&path).unwrap();
            config.maintenance.move_bytes_per_second = Some(1 << 30);
            config.save(&path).unwrap();
        }
        grid.create_node_config(MANAGER_NODE, Role::Manager);
        grid.start_stopped_servers();
        grid.restart_manager();
        grid
    }

    fn load_authority(&self) -> Authority {
        Authority::load(&self.layout.get_authority_path()).unwrap()
    }

    fn save_node_roster(&self, node: Node, path: &Path) {
        let authority = self.load_authority();
        let roster = load_roster(&self.layout.get_roster_path(), authority.get_public_key());
        let mut roster = roster.unwrap().get_signed().content.clone();
        for entry in &mut roster.servers {
            let server = (0..SERVER_COUNT).find(|it| get_server_name(*it) == entry.name).unwrap();
            let address = self.ports[server].local_addr().unwrap();
            entry.address = self.proxy.add_route(node, server, address).to_string();
        }
        save_roster(path, &authority.sign_roster(roster).unwrap()).unwrap();
    }

    fn get_node_config_path(&self, node: Node) -> PathBuf {
        self.directory.path().join(format!("node-{node}.toml"))
    }

    /// Issues a credential and routes for a client or a manager, and returns its configuration file.
    pub fn create_node_config(&self, node: Node, role: Role) -> PathBuf {
        let path = self.get_node_config_path(node);
        let (name, roster_path) = (format!("node-{node}"), path.with_extension("roster"));
        self.save_node_roster(node, &roster_path);
        let entropy = Entropy::from_system();
        let config: ClientConfig =
            self.load_authority().issue_client_config(role, &name, roster_path, &entropy);
        config.save(&path).unwrap();
        path
    }

    fn get_server_config_path(&self, server: Node) -> PathBuf {
        self.layout.get_server_path(&get_server_name(server))
    }

    pub fn get_data_directory(&self, server: Node) -> PathBuf {
        self.get_server_config_path(server).with_file_name("data")
    }

    /// Gives the stopped `server` an empty disk, and confirms that as an operator does.
    pub fn replace_disk(&self, server: Node) {
        fs::remove_dir_all(self.get_data_directory(server)).unwrap();
        let mut command = build_command(&["server", "--confirm-replaced-disk", "--config"]);
        let output = command.arg(self.get_server_config_path(server)).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }

    pub fn get_server(&self, server: Node) -> &Process {
        &self.servers[&server]
    }

    /// Also ends the liars, whose servers restart as honest ones on the same disks.
    pub fn start_stopped_servers(&mut self) {
        self.liars.take().iter_mut().for_each(Process::send_kill_signal);
        for server in 0..SERVER_COUNT {
            let path = self.get_server_config_path(server);
            self.servers.entry(server).or_insert_with(|| {
                let log_path = self.directory.path().join(get_server_name(server) + ".log");
                Process::start(build_command(&["server", "--config"]).arg(path), log_path)
            });
        }
    }

    /// Signals all of `servers` before it waits for any.
    pub fn kill_servers(&mut self, servers: &[Node]) {
        let mut processes: Vec<_> =
            servers.iter().map(|server| self.servers.remove(server).unwrap()).collect();
        processes.iter_mut().for_each(Process::send_kill_signal);
    }

    pub fn resume_servers(&self) {
        self.servers.values().for_each(Process::resume_threads);
    }

    /// Replaces `servers` with one `truckee-lying-server` process that has these `arguments`.
    pub fn start_liars(&mut self, servers: &[Node], arguments: &str) {
        let program =
            Path::new(env!("CARGO_BIN_EXE_truckee")).with_file_name("truckee-lying-server");
        assert!(program.exists(), "{program:?} is missing; run the tests with --workspace");
        self.kill_servers(servers);
        let mut command = Command::new(program);
        for server in servers {
            command.arg("--config").arg(self.get_server_config_path(*server));
        }
        command.args(arguments.split(' ')).arg(format!("--seed={}", rand::random::<u64>()));
        let mut process = Process::start(&mut command, self.directory.path().join("liars.log"));
        process.wait_for_address();
        self.liars = Some(process);
    }

    /// Panics if a process has ended that the test did not kill.
    pub fn assert_processes_running(&mut self) {
        let processes = self.servers.values_mut().chain(&mut self.liars).chain(&mut self.manager);
        processes.for_each(Process::assert_running);
    }

    fn get_manager_address_path(&self) -> PathBuf {
        self.directory.path().join("manager.address")
    }

    fn fetch_manager_metrics(&self) -> String {
        let read_address = || fs::read_to_string(self.get_manager_address_path()).unwrap();
        wait_until("the manager listens", || read_address().ends_with('\n'));
        let mut stream = TcpStream::connect(read_address().trim()).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        io::read_to_string(stream).unwrap()
    }

    /// Adds the manager's finished moves to `move_counts`, and kills it in the midst of any others.
    pub fn kill_manager(&mut self) {
        let Some(mut manager) = self.manager.take() else { return };
        manager.assert_running();
        for line in self.fetch_manager_metrics().lines() {
            let sample = line.strip_prefix("truckee_manager_moved_shares_total{reason=\"");
            let Some((reason, count)) = sample.and_then(|it| it.split_once("\"} ")) else {
                continue;
            };
            *self.move_counts.entry(reason.into()).or_default() +=
                count.parse::<f64>().unwrap() as usize;
        }
        manager.pause_threads();
        self.has_quarantine |= manager.read_log().contains("quarantined a server");
    }

    pub fn restart_manager(&mut self) {
        self.kill_manager();
        fs::write(self.get_manager_address_path(), "").unwrap();
        let mut command = build_command(&["manager", "--listen=127.0.0.1:0"]);
        command.args(["--repair-delay=1s", "--repair-window=0s"]);
        command.arg("--config").arg(self.get_node_config_path(MANAGER_NODE));
        command.arg("--address-file").arg(self.get_manager_address_path());
        self.manager =
            Some(Process::start(&mut command, self.directory.path().join("manager.log")));
    }
}

impl Drop for ProxiedGrid {
    fn drop(&mut self) {
        (self.servers, self.liars, self.manager) = Default::default();
        if std::thread::panicking() {
            let _ = fs::remove_dir_all(self.directory.path().join("servers"));
            self.directory.disable_cleanup(true);
            eprintln!("the logs are in {}", self.directory.path().display());
        }
    }
}
