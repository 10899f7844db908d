//! A server starts only on the store that it last used, unless the operator confirms a replaced disk.

mod common;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::{Duration, Instant};

use common::{Grid, Outcome, wait_until};
use rustix::process::Signal;

fn spawn_server(grid: &Grid, server: &common::Server) -> Child {
    let config_path = server.data_directory.with_file_name("server.toml");
    grid.build_command(&["server", "--config", config_path.to_str().unwrap()]).spawn().unwrap()
}

fn remove_store_id(directory: &Path) {
    let mut entries = fs::read_dir(directory).unwrap().flatten();
    let entry = entries.find(|it| it.file_name().to_string_lossy().starts_with("store-id"));
    fs::remove_file(entry.unwrap().path()).unwrap();
}

/// Starts ten servers, and waits until each has saved the positions of the nine others.
fn start_witnessed_grid() -> Grid {
    const POSITION_BYTES: u64 = 32 + 40 + 64;
    let grid = Grid::start_with_options(&["--servers", "10", "--racks", "10"]);
    for server in grid.list_servers() {
        wait_until("the server has saved nine positions", || {
            fs::metadata(server.data_directory.join("peer-positions"))
                .is_ok_and(|metadata| metadata.len() > 9 * POSITION_BYTES)
        });
    }
    grid
}

/// Leaves only the configuration of the stopped `server`, and moves its data directory to `disk_path`.
fn reinstall_host(server: &common::Server, disk_path: &Path) {
    remove_store_id(server.data_directory.parent().unwrap());
    fs::rename(&server.data_directory, disk_path).unwrap();
}

/// A stopped server of a running grid.
struct StoppedServer {
    grid: Grid,
    server: common::Server,
    config_path: PathBuf,
}

impl StoppedServer {
    fn create() -> Self {
        Self::from_grid(Grid::start())
    }

    fn from_grid(grid: Grid) -> Self {
        let server = grid.list_servers().remove(0);
        grid.kill_servers(std::slice::from_ref(&server));
        Self { config_path: server.data_directory.with_file_name("server.toml"), grid, server }
    }

    fn detach_disk(&self, name: &str) {
        fs::rename(&self.server.data_directory, self.grid.get_path(name)).unwrap();
    }

    fn attach_disk(&self, name: &str) {
        fs::rename(self.grid.get_path(name), &self.server.data_directory).unwrap();
    }

    /// Runs the server until it listens or exits.
    fn run_server(&self) -> Outcome {
        let mut child = spawn_server(&self.grid, &self.server);
        wait_until("the server listens or has exited", || {
            let is_listening = std::net::TcpStream::connect(&self.server.address).is_ok();
            if is_listening {
                common::send_signal(child.id(), Signal::TERM);
            }
            is_listening || child.try_wait().unwrap().is_some()
        });
        Outcome::wait_for_child(child)
    }

    #[track_caller]
    fn expect_refusal(&self, message: &str) {
        let stderr = self.run_server().expect_failure(1, message);
        assert!(stderr.contains(self.server.data_directory.to_str().unwrap()), "{stderr}");
    }

    fn confirm_disk(&self) {
        let path = self.config_path.to_str().unwrap();
        self.grid.run(&["server", "--config", path, "--confirm-replaced-disk"]).expect_text();
    }
}

#[test]
fn server_refuses_a_missing_disk_and_continues_on_the_real_one() {
    let stopped = StoppedServer::create();
    let data_directory = &stopped.server.data_directory;
    // A needless confirmation admits no later disk.
    stopped.confirm_disk();
    stopped.detach_disk("disk");
    stopped.expect_refusal("has no store");
    fs::create_dir(data_directory).unwrap();
    stopped.expect_refusal("has no store");
    assert_eq!(fs::read_dir(data_directory).unwrap().count(), 0);
    stopped.attach_disk("disk");
    stopped.run_server().expect_text();
}

#[test]
fn confirmation_admits_one_replaced_disk() {
    let stopped = StoppedServer::create();
    stopped.detach_disk("old");
    stopped.confirm_disk();
    stopped.run_server().expect_text();
    stopped.run_server().expect_text();
    stopped.detach_disk("new");
    stopped.expect_refusal("has no store");
    stopped.attach_disk("old");
    stopped.expect_refusal("another store");
    stopped.grid.restart_servers();
}

#[test]
fn server_of_an_earlier_release_refuses_a_missing_disk() {
    let stopped = StoppedServer::create();
    let text = fs::read_to_string(&stopped.config_path).unwrap();
    let (head, tail) = text.split_once("initialize_at_first_start = true\n").unwrap();
    fs::write(&stopped.config_path, [head, tail].concat()).unwrap();
    for directory in [stopped.config_path.parent().unwrap(), &stopped.server.data_directory] {
        remove_store_id(directory);
    }
    for _ in 0..2 {
        stopped.detach_disk("disk");
        stopped.expect_refusal("has no store");
        stopped.attach_disk("disk");
        stopped.run_server().expect_text();
    }
}

#[test]
fn reinstalled_host_refuses_a_missing_disk_until_it_is_confirmed() {
    let stopped = StoppedServer::from_grid(start_witnessed_grid());
    reinstall_host(&stopped.server, &stopped.grid.get_path("disk"));
    stopped.expect_refusal("has no store");
    assert!(!stopped.server.data_directory.exists());
    stopped.attach_disk("disk");
    stopped.run_server().expect_text();
    reinstall_host(&stopped.server, &stopped.grid.get_path("disk"));
    stopped.confirm_disk();
    stopped.run_server().expect_text();
}

#[test]
fn reinstalled_host_refuses_a_missing_disk_after_a_new_grid_is_killed() {
    let grid = Grid::start_with_options(&["--servers", "10", "--racks", "10"]);
    let target = grid.put_data(b"old");
    grid.wait_until_current(&target);
    let mut servers = grid.list_servers();
    grid.kill_servers(&servers);
    let server = servers.remove(0);
    reinstall_host(&server, &grid.get_path("disk"));
    let witnesses = Vec::from_iter(servers.iter().map(|server| spawn_server(&grid, server)));
    for server in &servers {
        wait_until("the server listens", || std::net::TcpStream::connect(&server.address).is_ok());
    }
    let config_path = server.data_directory.with_file_name("server.toml");
    let stopped = StoppedServer { grid, server, config_path };
    let outcome = stopped.run_server();
    for witness in witnesses {
        common::send_signal(witness.id(), Signal::TERM);
        Outcome::wait_for_child(witness).expect_text();
    }
    outcome.expect_failure(1, "has no store");
    stopped.attach_disk("disk");
    stopped.grid.restart_servers();
    stopped.grid.assert_contents(&target, b"old");
}

#[test]
fn reinstalled_hosts_store_nothing_while_their_witnesses_are_down() {
    let grid = start_witnessed_grid();
    let target = grid.put_data(b"old");
    grid.wait_until_current(&target);
    let servers = grid.list_servers();
    grid.stop_servers();
    let (reinstalled_servers, intact_server) = (&servers[..6], &servers[6]);
    let mut children = Vec::new();
    for server in reinstalled_servers {
        reinstall_host(server, &server.data_directory.with_file_name("disk"));
        children.push(spawn_server(&grid, server));
        wait_until("the server listens", || std::net::TcpStream::connect(&server.address).is_ok());
    }
    // Six servers are a write quorum of this encoding.
    let put_outcome = grid.run_with_input(&["put", "-", "-k", "2", "-n", "7"], b"new");
    let witness = spawn_server(&grid, intact_server);
    let deadline = Instant::now() + Duration::from_secs(60);
    for child in &mut children {
        while child.try_wait().unwrap().is_none() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(20));
        }
        child.kill().unwrap();
    }
    common::send_signal(witness.id(), Signal::TERM);
    Outcome::wait_for_child(witness).expect_text();
    put_outcome.expect_failure(4, "");
    for (server, child) in reinstalled_servers.iter().zip(children) {
        Outcome::wait_for_child(child).expect_failure(1, "another store");
        fs::remove_dir_all(&server.data_directory).unwrap();
        fs::rename(server.data_directory.with_file_name("disk"), &server.data_directory).unwrap();
        let config_path = server.data_directory.with_file_name("server.toml");
        let config = truckee_config::ServerConfig::load(&config_path).unwrap();
        assert!(!truckee_server::confirm_replaced_disk(&config).unwrap());
    }
    grid.restart_servers();
    grid.wait_until_current(&target);
    grid.assert_contents(&target, b"old");
}
