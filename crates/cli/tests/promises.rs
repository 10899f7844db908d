//! Checks the recorded results of racing commands against the four promises while servers fail.
//!
//! `TRUCKEE_PROMISE_ROUNDS` sets the number of fault rounds.

mod common;

use std::collections::BTreeMap;
use std::time::Instant;

use common::{Grid, wait_until};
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

fn write_file(grid: &Grid, capability: &str, parent_version: u64) -> Operation {
    let (id, start_time) = ((parent_version + 1, rand::random()), Instant::now());
    let parent = parent_version.to_string();
    let arguments = ["put", "-", capability, "--if-version", &parent, "--timeout", "1s"];
    let outcome = grid.run_with_input(&arguments, &build_contents(id));
    let (exit_code, end_time) = (outcome.exit_code, Instant::now());
    assert!(matches!(exit_code, Some(0 | 3 | 4 | 5)), "{}", outcome.stderr);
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
        let has_source = history
            .iter()
            .any(|it| it.is_write && it.id == success.id && matches!(it.exit_code, Some(0 | 5)));
        assert!(has_source || success.id == initial_id, "promise 4: rejected version {version}");
        for earlier in successes.iter().filter(|it| it.end_time < success.start_time) {
            let min_version = earlier.id.0 + u64::from(success.is_write);
            assert!(version >= min_version, "promise 1: version {version} < {min_version}");
        }
    }
}

#[test]
fn recorded_commands_keep_the_promises_while_racks_fail() {
    let round_count = std::env::var("TRUCKEE_PROMISE_ROUNDS").map_or(4, |it| it.parse().unwrap());
    let (grid, initial_id) = (&Grid::start(), (1, 0));
    let capability = &grid.put_data(&build_contents(initial_id));
    let mut history = Vec::new();
    for round_index in 0..round_count {
        let mut servers = grid.list_share_servers(capability);
        servers.shuffle(&mut rand::rng());
        let (is_outage, is_pause) = (round_index % 4 >= 2, round_index % 2 == 1);
        let servers = &servers[..if is_outage { 5 } else { 2 }];
        std::thread::scope(|scope| {
            let iteration_count = if is_outage { 3 } else { 15 };
            let clients = [(); 4]
                .map(|()| scope.spawn(move || run_client(grid, capability, iteration_count)));
            history.extend(run_client(grid, capability, 1));
            if is_pause {
                grid.signal_servers(servers, Signal::STOP);
            } else {
                grid.kill_servers(servers);
            }
            let read = read_file(grid, capability);
            assert!(!is_outage || read.exit_code == Some(4), "promise 4: read from 5 servers");
            history.push(read);
            clients.into_iter().for_each(|client| history.extend(client.join().unwrap()));
        });
        if is_pause {
            grid.signal_servers(servers, Signal::CONT);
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
    history.push(read_file(grid, capability));
    check_history(&history, initial_id);
    let mut counts = BTreeMap::new();
    for operation in &history {
        let kind = if operation.is_write { "write" } else { "read" };
        *counts.entry((kind, operation.exit_code)).or_insert(0) += 1;
    }
    println!("operations by kind and exit code: {counts:?}");
}
