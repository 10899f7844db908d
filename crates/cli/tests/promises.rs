//! Checks the recorded results of racing commands against the four promises while servers fail.
//!
//! `TRUCKEE_PROMISE_ROUNDS` sets the number of fault rounds. The test with liars needs the path of
//! `truckee-lying-server` in `TRUCKEE_LYING_SERVER`, and `--include-ignored`.

mod common;

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use common::{Grid, Outcome, Server, wait_until};
use rand::seq::SliceRandom;
use rustix::process::Signal;

/// The version that a write claims, and its unique tag.
type WriteId = (u64, u64);

struct Operation {
    is_write: bool,
    id: WriteId,
    exit_code: Option<i32>,
    start_time: Instant,
    end_time: Instant,
}

/// Returns several segments in which every 24-byte record names the write and its own index.
fn build_contents((version, tag): WriteId) -> Vec<u8> {
    (0..1000).flat_map(|index| [version, tag, index]).flat_map(u64::to_le_bytes).collect()
}

fn read_file(grid: &Grid, capability: &str) -> Operation {
    let start_time = Instant::now();
    let outcome = grid.run(&["get", capability, "-", "--timeout", "1s"]);
    let mut id = (0, 0);
    if outcome.exit_code == Some(0) {
        let parse_field =
            |offset: usize| u64::from_le_bytes(outcome.stdout[offset..][..8].try_into().unwrap());
        id = (parse_field(0), parse_field(8));
        assert!(outcome.stdout == build_contents(id), "promise 2: mixed contents in {id:?}");
    } else {
        assert_eq!(outcome.exit_code, Some(4), "{}", outcome.stderr);
    }
    let (exit_code, end_time) = (outcome.exit_code, Instant::now());
    Operation { is_write: false, id, exit_code, start_time, end_time }
}

/// Sends SIGKILL to one writer in three, after a random delay.
fn write_file(grid: &Grid, capability: &str, parent_version: u64) -> Operation {
    let (id, start_time) = ((parent_version + 1, rand::random()), Instant::now());
    let parent = parent_version.to_string();
    let arguments = ["put", "-", capability, "--if-version", &parent, "--timeout", "1s"];
    let mut child = grid.build_command(&arguments).spawn().unwrap();
    child.stdin.take().unwrap().write_all(&build_contents(id)).unwrap();
    let is_killed = rand::random_ratio(1, 3);
    if is_killed {
        std::thread::sleep(Duration::from_micros(rand::random_range(0..40_000)));
        child.kill().unwrap();
    }
    let outcome = Outcome::wait_for_child(child);
    let (exit_code, end_time) = (outcome.exit_code, Instant::now());
    assert!(exit_code.map_or(is_killed, |it| matches!(it, 0 | 3 | 4 | 5)), "{}", outcome.stderr);
    if exit_code == Some(0) {
        assert_eq!(outcome.expect_text(), id.0.to_string(), "promise 3: acknowledged version");
    }
    Operation { is_write: true, id, exit_code, start_time, end_time }
}

fn run_client(grid: &Grid, capability: &str, iteration_count: usize) -> Vec<Operation> {
    let mut history = Vec::new();
    for _ in 0..iteration_count {
        let read = read_file(grid, capability);
        if read.exit_code == Some(0) {
            history.push(write_file(grid, capability, read.id.0));
        }
        history.push(read);
    }
    history
}

fn check_history(history: &[Operation], initial_id: WriteId) {
    let successes: Vec<_> = history.iter().filter(|it| it.exit_code == Some(0)).collect();
    let mut winners = BTreeMap::new();
    for success in &successes {
        let (version, tag) = success.id;
        assert_eq!(*winners.entry(version).or_insert(tag), tag, "promise 3: version {version}");
        let has_source = history.iter().any(|it| {
            it.is_write && it.id == success.id && matches!(it.exit_code, None | Some(0 | 5))
        });
        assert!(has_source || success.id == initial_id, "promise 4: rejected version {version}");
        for earlier in successes.iter().filter(|it| it.end_time < success.start_time) {
            let min_version = earlier.id.0 + u64::from(success.is_write);
            assert!(version >= min_version, "promise 1: version {version} < {min_version}");
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Kill,
    Pause,
    Outage,
    EmptyDisk,
    OldDisk,
    CorruptRecords,
    Liars,
}

/// Kills the process on drop.
struct LiarProcess(Child);

impl Drop for LiarProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn start_liars(servers: &[Server]) -> LiarProcess {
    let mut command = Command::new(std::env::var("TRUCKEE_LYING_SERVER").unwrap());
    for server in servers {
        command.arg("--config").arg(server.data_directory.with_file_name("server.toml"));
    }
    command.args(["--seed", &rand::random::<u64>().to_string()]).stdout(Stdio::piped());
    let mut process = LiarProcess(command.spawn().unwrap());
    let lines = BufReader::new(process.0.stdout.as_mut().unwrap()).lines();
    assert_eq!(lines.take(servers.len()).count(), servers.len(), "the liars did not start");
    process
}

/// Inverts one byte in 256 of the last 4096 nonzero bytes of each layer. Returns the layer count.
fn corrupt_layers(server: &Server) -> usize {
    let paths = list_layers(server);
    for path in &paths {
        let mut bytes = fs::read(path).unwrap();
        bytes
            .iter_mut()
            .rev()
            .filter(|byte| **byte != 0)
            .take(4096)
            .step_by(256)
            .for_each(|byte| *byte = !*byte);
        fs::write(path, bytes).unwrap();
    }
    paths.len()
}

fn list_layers(server: &Server) -> Vec<std::path::PathBuf> {
    let directories = fs::read_dir(server.data_directory.join("shares")).unwrap().flatten();
    let paths = directories.flat_map(|it| fs::read_dir(it.path()).unwrap().flatten());
    paths.map(|it| it.path()).filter(|it| it.extension().is_some_and(|it| it == "layer")).collect()
}

/// Returns whether a header is as new as its layer. Until then, replay replaces the layer.
fn has_checkpoint(server: &Server) -> bool {
    let get_modified_time = |path: &std::path::Path| fs::metadata(path).ok()?.modified().ok();
    list_layers(server).iter().any(|layer| {
        let header = layer.with_extension("").with_extension("").with_extension("header");
        get_modified_time(layer).is_some_and(|time| get_modified_time(&header) >= Some(time))
    })
}

fn run_fault_rounds(fault: Fault) {
    let round_count = std::env::var("TRUCKEE_PROMISE_ROUNDS").map_or(1, |it| it.parse().unwrap());
    let has_manager = !matches!(fault, Fault::Outage | Fault::CorruptRecords);
    let option = if has_manager { "--repair-delay=1s" } else { "--no-manager" };
    let (grid, initial_id) = (&Grid::start_with_options(&[option]), (1, 0));
    let capability = &grid.put_data(&build_contents(initial_id));
    // The same servers fail in every round, so that at most two ever count as liars.
    wait_until("all shares are current", || grid.run(&["check", capability]).exit_code == Some(0));
    let mut targets = grid.list_share_servers(capability);
    if fault != Fault::CorruptRecords {
        targets.shuffle(&mut rand::rng());
    }
    targets.truncate(if fault == Fault::Outage { 5 } else { 2 });
    let get_backup_path = |server: &Server| server.data_directory.with_file_name("backup");
    let mut history = Vec::new();
    for _ in 0..round_count {
        let mut servers = grid.list_servers();
        servers.retain(|server| targets.iter().any(|it| it.id == server.id));
        if fault == Fault::OldDisk {
            grid.kill_servers(&servers);
            for server in &servers {
                let paths = [server.data_directory.clone(), get_backup_path(server)];
                assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
            }
            grid.restart_servers();
            servers = grid.list_servers();
            servers.retain(|server| targets.iter().any(|it| it.id == server.id));
        } else if fault == Fault::CorruptRecords {
            wait_until("a checkpoint is complete", || servers.iter().all(has_checkpoint));
            grid.kill_servers(&servers);
            servers.iter().for_each(|server| assert!(corrupt_layers(server) > 0));
            grid.restart_servers();
            history.extend((0..10).map(|_| read_file(grid, capability)));
            let report = grid.run(&["check", capability, "--verify"]).stdout;
            println!(
                "corrupt shares: {}",
                String::from_utf8_lossy(&report).matches("corrupt").count()
            );
        }
        std::thread::scope(|scope| {
            let iteration_count = if fault == Fault::Outage { 5 } else { 20 };
            let clients = [(); 4]
                .map(|()| scope.spawn(move || run_client(grid, capability, iteration_count)));
            history.extend(run_client(grid, capability, 2));
            match fault {
                Fault::Pause => grid.signal_servers(&servers, Signal::STOP),
                Fault::CorruptRecords => {}
                _ => grid.kill_servers(&servers),
            }
            let _liars = (fault == Fault::Liars).then(|| start_liars(&servers));
            if matches!(fault, Fault::EmptyDisk | Fault::OldDisk) {
                for server in &servers {
                    fs::remove_dir_all(&server.data_directory).unwrap();
                    if fault == Fault::OldDisk {
                        fs::rename(get_backup_path(server), &server.data_directory).unwrap();
                    }
                }
                grid.restart_servers();
            } else if fault == Fault::Outage {
                let version = history.iter().map(|it| it.id.0).max().unwrap();
                let (read, write) =
                    (read_file(grid, capability), write_file(grid, capability, version));
                assert_eq!(read.exit_code, Some(4), "promise 4: read from 5 servers");
                assert_ne!(write.exit_code, Some(0), "promise 4: write to 5 servers");
                history.extend([read, write]);
            }
            clients.into_iter().for_each(|client| history.extend(client.join().unwrap()));
        });
        if fault == Fault::Pause {
            grid.signal_servers(&servers, Signal::CONT);
        }
        grid.restart_servers();
        wait_until("a write is acknowledged", || {
            let operations = run_client(grid, capability, 1);
            let is_acknowledged =
                operations.iter().any(|it| it.is_write && it.exit_code == Some(0));
            history.extend(operations);
            is_acknowledged
        });
    }
    wait_until("the final read succeeds", || {
        history.push(read_file(grid, capability));
        history.last().unwrap().exit_code == Some(0)
    });
    let mut counts = BTreeMap::new();
    for operation in &history {
        let kind = if operation.is_write { "write" } else { "read" };
        *counts.entry((kind, operation.exit_code)).or_insert(0) += 1;
    }
    println!("{fault:?}: operations by kind and exit code: {counts:?}");
    check_history(&history, initial_id);
}

#[test]
fn check_promises_with_killed_servers() {
    run_fault_rounds(Fault::Kill);
}

#[test]
fn check_promises_with_paused_servers() {
    run_fault_rounds(Fault::Pause);
}

#[test]
fn check_promises_with_too_few_servers() {
    run_fault_rounds(Fault::Outage);
}

#[test]
fn check_promises_with_empty_disks() {
    run_fault_rounds(Fault::EmptyDisk);
}

#[test]
fn check_promises_with_old_disks() {
    run_fault_rounds(Fault::OldDisk);
}

#[test]
fn check_promises_with_corrupt_records() {
    run_fault_rounds(Fault::CorruptRecords);
}

#[test]
#[ignore = "needs TRUCKEE_LYING_SERVER"]
fn check_promises_with_lying_servers() {
    run_fault_rounds(Fault::Liars);
}
