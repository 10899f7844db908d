//! Runs the `truckee` binary and grids of its processes.

#![allow(dead_code, reason = "each test binary uses a part of this module")]

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tempfile::TempDir;
use truckee_client::{Client, ClientOptions};
use truckee_config::ClientConfig;
use truckee_format::Entropy;

/// Far above what any awaited condition takes on a loaded machine.
const WAIT_TIMEOUT: Duration = Duration::from_secs(300);

/// Returns a command for the binary, with piped streams and no grid configured.
pub fn build_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_truckee"));
    command.args(arguments).env_remove("TRUCKEE_CONFIG").env_remove("TRUCKEE_LOG");
    command.env_remove("TRUCKEE_TIMEOUT");
    command.env_remove("TRUCKEE_CACHE_SIZE").env_remove("TRUCKEE_CACHE_DIRECTORY");
    command.env("XDG_CACHE_HOME", concat!(env!("CARGO_TARGET_TMPDIR"), "/user-cache"));
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Runs `command` to its end with `input` on standard input.
pub fn run_command(command: &mut Command, input: &[u8]) -> Outcome {
    let mut child = command.spawn().expect("the command starts");
    let mut stdin = child.stdin.take().expect("standard input is piped");
    std::thread::scope(|scope| {
        // A command that fails does not read all of its input.
        scope.spawn(move || stdin.write_all(input));
        Outcome::wait_for_child(child)
    })
}

/// Sends `signal` to the process `pid`, which the test has started.
pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).expect("the process exists");
}

/// Polls `condition`, and panics with `description` after a timeout.
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Returns incompressible bytes.
pub fn generate_data(byte_count: usize) -> Vec<u8> {
    let mut data = vec![0; byte_count];
    rand::fill(&mut data[..]);
    data
}

/// The result of a finished command.
#[must_use]
#[derive(Debug)]
pub struct Outcome {
    /// It is `None` if a signal killed the process.
    pub exit_code: Option<i32>,
    pub stdout: Vec<u8>,
    pub stderr: String,
}

impl Outcome {
    /// Closes the standard input of `child` and collects its output.
    pub fn wait_for_child(child: Child) -> Self {
        let Output { status, stdout, stderr } = child.wait_with_output().unwrap();
        Self { exit_code: status.code(), stdout, stderr: String::from_utf8_lossy(&stderr).into() }
    }

    /// Asserts success, and returns standard output.
    #[track_caller]
    pub fn expect_bytes(self) -> Vec<u8> {
        assert_eq!(self.exit_code, Some(0), "{}", self.stderr);
        self.stdout
    }

    /// Asserts success, and returns standard output without its last newline.
    #[track_caller]
    pub fn expect_text(self) -> String {
        String::from_utf8(self.expect_bytes()).unwrap().trim_end().into()
    }

    /// Asserts success, and parses standard output.
    #[track_caller]
    pub fn expect_json<T: serde::de::DeserializeOwned>(self) -> T {
        serde_json::from_slice(&self.expect_bytes()).unwrap()
    }

    /// Asserts `exit_code` and that standard error contains `message`. Returns standard error.
    #[track_caller]
    pub fn expect_failure(self, exit_code: i32, message: &str) -> String {
        assert_eq!(self.exit_code, Some(exit_code), "{}", self.stderr);
        assert!(self.stderr.contains(message), "expected {message:?} in: {}", self.stderr);
        self.stderr
    }
}

/// One server in the output of `local status --json`.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Server {
    pub id: String,
    pub rack: String,
    pub address: String,
    pub pid: Option<u32>,
    pub data_directory: PathBuf,
}

/// A grid from `truckee local up` in a temporary directory. Dropping it stops and deletes it.
pub struct Grid {
    directory: TempDir,
}

impl Grid {
    /// Starts 12 servers in 12 racks.
    pub fn start() -> Self {
        Self::start_with_options(&[])
    }

    /// Starts a grid with `options` for `local up`.
    pub fn start_with_options(options: &[&str]) -> Self {
        let directory = TempDir::with_prefix_in("grid-", env!("CARGO_TARGET_TMPDIR")).unwrap();
        let grid = Self { directory };
        grid.run(&[&["local", "up", "."], options].concat()).expect_text();
        grid
    }

    /// Returns the grid's directory. It is the working directory of commands, and may hold a
    /// test's own files.
    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Returns the path of `name` in the grid's directory.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.get_directory().join(name)
    }

    /// Returns a command that uses this grid, with piped streams.
    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = build_command(arguments);
        command
            .current_dir(self.get_directory())
            .env("XDG_CONFIG_HOME", self.get_path("user-config"))
            .env("XDG_CACHE_HOME", self.get_path("user-cache"))
            .env("XDG_CACHE_HOME", self.get_path("user-cache"))
            .env_remove("TRUCKEE_TRASH_RETENTION")
            .env("TRUCKEE_CONFIG", self.get_path("client.toml"));
        command
    }

    /// Runs a command with empty standard input.
    pub fn run(&self, arguments: &[&str]) -> Outcome {
        self.run_with_input(arguments, &[])
    }

    /// Runs a command with `input` on standard input.
    pub fn run_with_input(&self, arguments: &[&str], input: &[u8]) -> Outcome {
        run_command(&mut self.build_command(arguments), input)
    }

    /// Stores `data` in a new file, and returns its write capability.
    #[track_caller]
    pub fn put_data(&self, data: &[u8]) -> String {
        self.run_with_input(&["put", "-"], data).expect_text()
    }

    /// Asserts that the latest version of `target` equals `expected`.
    #[track_caller]
    pub fn assert_contents(&self, target: &str, expected: &[u8]) {
        let actual = self.run(&["get", target, "-"]).expect_bytes();
        assert_eq!(actual.len(), expected.len(), "the size differs");
        assert!(actual == expected, "the contents differ");
    }

    /// Returns a library client of this grid. It needs a tokio runtime.
    pub fn connect_client(&self) -> Client {
        self.connect_with_timeout(ClientOptions::default().timeout)
    }

    /// Like [`Grid::connect_client`], for a test that waits for `timeout` to expire.
    pub fn connect_with_timeout(&self, timeout: Duration) -> Client {
        let pool = ClientConfig::load(&self.get_path("client.toml")).unwrap().connect_pool();
        Client::new(pool.unwrap(), Entropy::from_system(), ClientOptions { timeout })
    }

    /// Waits until all shares of `target` are current.
    #[track_caller]
    pub fn wait_until_current(&self, target: &str) {
        self.run_until(&["check", target], 0, "").expect_text();
    }

    /// Repeats a command until it has `exit_code`, and `message` on standard error. Use it for a report
    /// that rightly differs while a server stalls.
    #[track_caller]
    pub fn run_until(&self, arguments: &[&str], exit_code: i32, message: &str) -> Outcome {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        loop {
            let outcome = self.run(arguments);
            if outcome.exit_code == Some(exit_code) && outcome.stderr.contains(message) {
                return outcome;
            }
            let (stdout, stderr) = (String::from_utf8_lossy(&outcome.stdout), &outcome.stderr);
            assert!(
                Instant::now() < deadline,
                "expected {exit_code}, {message:?}: {stdout}{stderr}"
            );
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Runs `admin credential ACTION ana --expires EXPIRY`, and makes that the credential of later commands.
    #[track_caller]
    pub fn install_credential(&self, action: &str, expiry: &str) {
        let outcome = self.run(&["admin", "credential", action, "ana", "--expires", expiry]);
        fs::copy(self.get_path(&outcome.expect_text()), self.get_path("client.toml")).unwrap();
    }

    /// Returns all servers.
    pub fn list_servers(&self) -> Vec<Server> {
        let mut status: serde_json::Value =
            self.run(&["local", "status", ".", "--json"]).expect_json();
        serde_json::from_value(status["servers"].take()).unwrap()
    }

    /// Returns the servers of `target`, by share index.
    pub fn list_share_servers(&self, target: &str) -> Vec<Server> {
        let status: serde_json::Value = self.run(&["stat", target, "--json"]).expect_json();
        let servers = self.list_servers();
        let find_server = |share: &serde_json::Value| {
            servers.iter().find(|server| share["server"] == server.id).unwrap().clone()
        };
        status["shares"].as_array().unwrap().iter().map(find_server).collect()
    }

    /// Sends `signal` to each of `servers`, which must be running with the pids that they list.
    pub fn signal_servers(&self, servers: &[Server], signal: Signal) {
        servers.iter().for_each(|server| send_signal(server.pid.unwrap(), signal));
    }

    /// Sends SIGKILL to `servers`, and waits until they have exited.
    pub fn kill_servers(&self, servers: &[Server]) {
        self.signal_servers(servers, Signal::KILL);
        wait_until("the servers have exited", || {
            let running = self.list_servers();
            !servers.iter().any(|server| running.contains(server))
        });
    }

    /// Restarts the processes that are stopped.
    #[track_caller]
    pub fn restart_servers(&self) {
        self.run(&["local", "up", "."]).expect_text();
    }

    /// Stops all processes and keeps the data.
    #[track_caller]
    pub fn stop_servers(&self) {
        self.run(&["local", "down", "."]).expect_text();
    }

    fn print_log_tails(&self) {
        for entry in fs::read_dir(self.get_path("servers")).into_iter().flatten().flatten() {
            let log = fs::read_to_string(entry.path().join("server.log")).unwrap_or_default();
            for line in log.lines().skip(log.lines().count().saturating_sub(5)) {
                eprintln!("{}: {line}", entry.file_name().display());
            }
        }
    }
}

impl Drop for Grid {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_log_tails();
            let _ = self.run(&["local", "down", "."]);
        } else {
            self.stop_servers();
        }
    }
}

/// Returns a download into `output_directory` that SIGSTOP has paused within its first 8 MiB.
pub fn start_paused_download(
    output_directory: &Path,
    build_command: impl Fn() -> Command,
) -> Child {
    let is_partial = |entry: fs::DirEntry| {
        entry.file_name().to_string_lossy().starts_with(".truckee-")
            && entry.metadata().is_ok_and(|metadata| metadata.len() < 8 << 20)
    };
    loop {
        let mut child = build_command().spawn().unwrap();
        while child.try_wait().unwrap().is_none() {
            send_signal(child.id(), Signal::STOP);
            // A recursive copy creates `output_directory` itself.
            if fs::read_dir(output_directory).into_iter().flatten().flatten().any(is_partial) {
                return child;
            }
            send_signal(child.id(), Signal::CONT);
            std::thread::sleep(Duration::from_millis(1));
        }
        Outcome::wait_for_child(child).expect_text();
    }
}
