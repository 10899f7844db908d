//! Exit codes 3, 4 and 5: racing writers, and too few servers.

mod common;

use std::io::Write;
use std::time::{Duration, Instant};

use common::{Grid, Outcome, Server, generate_data, wait_until};
use rustix::process::Signal;
use serde_json::Value;

const WRITER_COUNT: u8 = 6;
/// The documented limit for exit code 4 with the default `--timeout` of 7 s.
const UNAVAILABLE_LIMIT: Duration = Duration::from_secs(10);

/// Starts the writers, which each write their index, and then ends all their inputs at once.
fn race_writers(grid: &Grid, build_arguments: impl Fn(u8) -> String) -> Vec<Outcome> {
    let start_writer = |index| {
        let arguments = build_arguments(index);
        let arguments: Vec<_> = arguments.split(' ').collect();
        let mut child = grid.build_command(&arguments).spawn().unwrap();
        child.stdin.as_mut().unwrap().write_all(&[index]).unwrap();
        child
    };
    let mut children: Vec<_> = (0..WRITER_COUNT).map(start_writer).collect();
    children.iter_mut().for_each(|child| child.stdin = None);
    children.into_iter().map(Outcome::wait_for_child).collect()
}

#[test]
fn exactly_one_conditional_writer_wins_each_version() {
    let grid = Grid::start();
    let capability = &grid.put_data(b"x");
    for version in 1..=10 {
        let outcomes = race_writers(&grid, |_| {
            format!("write {capability} --offset 0 --if-version {version}")
        });
        let mut winners = Vec::new();
        for (index, outcome) in (0..).zip(outcomes) {
            if outcome.exit_code == Some(0) {
                assert_eq!(outcome.expect_text(), (version + 1).to_string());
                winners.push(index);
            } else {
                outcome.expect_failure(3, "conflict");
            }
        }
        assert_eq!(winners.len(), 1, "version {version}");
        grid.assert_contents(capability, &winners);
    }
}

#[test]
fn retrying_writers_all_succeed() {
    let grid = Grid::start();
    let capability = &grid.put_data(&[]);
    let outcomes =
        race_writers(&grid, |index| format!("write {capability} --offset {index} --retry"));
    let mut versions: Vec<_> = outcomes.into_iter().map(Outcome::expect_text).collect();
    versions.sort();
    assert_eq!(versions, ["2", "3", "4", "5", "6", "7"]);
    grid.assert_contents(capability, &[0, 1, 2, 3, 4, 5]);
}

/// Runs every kind of command at once, and asserts that each is unavailable within the limit.
fn assert_unavailable(grid: &Grid, capability: &str) {
    std::fs::write(grid.get_path("large"), generate_data(5 << 20)).unwrap();
    let commands: [&[&str]; 11] = [
        &["create"],
        &["put", "large"],
        &["put", "large", capability],
        &["put", "large", capability, "--if-version", "1"],
        &["get", capability, "output"],
        &["read", capability, "--offset", "0", "--length", "10"],
        &["write", capability, "--offset", "0"],
        &["truncate", capability, "--size", "0"],
        &["delete", capability],
        &["stat", capability],
        &["check", capability],
    ];
    std::thread::scope(|scope| {
        for arguments in commands {
            scope.spawn(move || {
                let start_time = Instant::now();
                grid.run_with_input(arguments, b"lost").expect_failure(4, "unavailable");
                let duration = start_time.elapsed();
                assert!(duration < UNAVAILABLE_LIMIT, "{arguments:?} took {duration:?}");
            });
        }
    });
    assert!(!grid.get_path("output").exists());
}

/// Disables the file's first `holder_count` servers and all servers without a share.
fn check_outage(holder_count: usize, signal: Signal) {
    let grid = Grid::start();
    let capability = &grid.put_data(b"original");
    let spared = grid.list_share_servers(capability).split_off(holder_count);
    let mut disabled = grid.list_servers();
    disabled.retain(|server| !spared.contains(server));
    if signal == Signal::KILL {
        grid.kill_servers(&disabled);
        assert_unavailable(&grid, capability);
        grid.restart_servers();
    } else {
        grid.signal_servers(&disabled, signal);
        assert_unavailable(&grid, capability);
        grid.signal_servers(&disabled, Signal::CONT);
    }
    // A write settles anything half finished, so version 2 shows that nothing was.
    assert_eq!(
        grid.run_with_input(&["write", capability, "--offset", "8"], b"!").expect_text(),
        "2"
    );
    grid.assert_contents(capability, b"original!");
}

#[test]
fn five_killed_holders_make_a_file_unavailable() {
    check_outage(5, Signal::KILL);
}

#[test]
fn five_paused_holders_make_a_file_unavailable() {
    check_outage(5, Signal::STOP);
}

#[test]
fn killed_grid_is_unavailable() {
    check_outage(10, Signal::KILL);
}

#[test]
fn paused_grid_is_unavailable() {
    check_outage(10, Signal::STOP);
}

#[test]
fn two_paused_holders_fail_only_the_check() {
    let grid = Grid::start();
    let capability = &grid.put_data(b"original");
    let servers = grid.list_share_servers(capability);
    grid.signal_servers(&servers[..2], Signal::STOP);
    grid.run_with_input(&["write", capability, "--offset", "0"], b"O").expect_text();
    grid.assert_contents(capability, b"Original");
    let outcome =
        grid.run_until(&["check", capability, "--json", "--timeout=3s"], 1, "2 of 10 shares");
    let report: Value = serde_json::from_slice(&outcome.stdout).unwrap();
    assert_eq!(report["shares"][1]["state"], "unreachable");
}

#[test]
fn check_waits_for_holders_that_stalled_during_the_write() {
    let grid = Grid::start_with_options(&["--no-manager"]);
    let capability = &grid.put_data(b"original");
    grid.wait_until_current(capability);
    let paused = &grid.list_share_servers(capability)[..2];
    for size in [1, 9 << 20] {
        grid.signal_servers(paused, Signal::STOP);
        grid.run_with_input(&["put", "-", capability], &generate_data(size)).expect_text();
        let check = grid.build_command(&["check", capability, "--verify"]).spawn().unwrap();
        // The pause outlasts the first connection attempt of `check`.
        std::thread::sleep(Duration::from_secs(5));
        grid.signal_servers(paused, Signal::CONT);
        Outcome::wait_for_child(check).expect_text();
    }
}

/// Returns the identifier of a write that is proposed while `servers` are paused.
async fn start_indeterminate_write(grid: &Grid, capability: &str, servers: &[Server]) -> String {
    let client = grid.connect_with_timeout(Duration::from_secs(30));
    let file = client.open_file(&capability.parse().unwrap()).await.unwrap();
    // After this write, the next one needs no promises and is proposed at once.
    file.write(0, vec![1; 4096]).await.unwrap();
    grid.signal_servers(servers, Signal::STOP);
    match file.write(0, vec![2; 4096]).await {
        Err(truckee_client::Error::Indeterminate { pending, .. }) => pending.to_string(),
        result => panic!("expected an indeterminate write, got {result:?}"),
    }
}

/// A takeover discards the write if it hears from all five other servers, and may repeat it otherwise.
#[test]
fn resolve_agrees_with_the_contents_after_a_write_to_half_of_the_servers() {
    let grid = Grid::start();
    let capability = &grid.put_data(&[]);
    let paused = grid.list_share_servers(capability).split_off(5);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let pending = &runtime.block_on(start_indeterminate_write(&grid, capability, &paused));
    drop(runtime);
    drop(grid.run_until(&["resolve", capability, pending, "--timeout", "1s"], 5, ""));

    grid.signal_servers(&paused, Signal::CONT);
    let outcome = grid.run(&["resolve", capability, pending]);
    assert!(matches!(outcome.exit_code, Some(0 | 3)), "{}", outcome.stderr);
    let is_applied = outcome.exit_code == Some(0);
    grid.assert_contents(capability, &[1 + u8::from(is_applied); 4096]);
    let repetition = grid.run(&["resolve", capability, pending]);
    match is_applied {
        true => assert_eq!(repetition.expect_text(), "3"),
        false => drop(repetition.expect_failure(3, "is not applied")),
    }
}

/// The takeover's only quorum includes all five servers that lack the write.
#[test]
fn resolve_discards_a_write_that_five_servers_deny() {
    let grid = Grid::start_with_options(&["--no-manager"]);
    let capability = &grid.put_data(&[]);
    let mut holders = grid.list_share_servers(capability);
    let others = holders.split_off(5);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let pending = &runtime.block_on(start_indeterminate_write(&grid, capability, &others));
    drop(runtime);
    drop(grid.run_until(&["resolve", capability, pending, "--timeout", "1s"], 5, ""));

    grid.signal_servers(&holders[..3], Signal::STOP);
    grid.signal_servers(&others, Signal::CONT);
    wait_until("all seven servers have answered", || {
        let outcome = grid.run(&["resolve", capability, pending]);
        let is_decided = outcome.exit_code != Some(5);
        if is_decided {
            outcome.expect_failure(3, "is not applied");
        }
        is_decided
    });
    grid.signal_servers(&holders[..3], Signal::CONT);
    grid.run(&["resolve", capability, pending]).expect_failure(3, "is not applied");
    grid.assert_contents(capability, &[1; 4096]);
}

#[test]
fn resolve_decides_an_indeterminate_write() {
    let grid = Grid::start();
    let capability = &grid.put_data(&[]);
    let paused = grid.list_share_servers(capability).split_off(6);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let pending = &runtime.block_on(start_indeterminate_write(&grid, capability, &paused));
    drop(runtime);
    grid.run_until(&["resolve", capability, pending, "--timeout", "1s"], 5, "")
        .expect_failure(5, &format!("truckee resolve TARGET {pending}"));

    // The resumed servers refuse the expired proposal. Six holders are too many for a takeover to discard it.
    grid.signal_servers(&paused, Signal::CONT);
    assert_eq!(grid.run(&["resolve", capability, pending]).expect_text(), "3");
    grid.assert_contents(capability, &[2; 4096]);
    for version in [3, 4] {
        let other = format!("{version}-{:032x}", 1);
        grid.run(&["resolve", capability, &other]).expect_failure(3, "is not applied");
    }
    grid.assert_contents(capability, &[2; 4096]);
}
