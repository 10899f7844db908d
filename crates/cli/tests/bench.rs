//! `truckee bench` on a grid of processes.

mod common;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Child;
use std::time::SystemTime;

use common::{Grid, Outcome, build_command, run_command, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};

/// Starts `truckee bench` with `arguments`, which are split at spaces.
fn start_bench(grid: &Grid, arguments: &str) -> Child {
    let arguments: Vec<_> = ["bench"].into_iter().chain(arguments.split_whitespace()).collect();
    grid.build_command(&arguments).spawn().unwrap()
}

fn run_bench(grid: &Grid, arguments: &str) -> Outcome {
    Outcome::wait_for_child(start_bench(grid, arguments))
}

/// Prepares the manifest `files`, and returns its capabilities.
fn prepare_files(grid: &Grid, options: &str) -> Vec<String> {
    run_bench(grid, &format!("prepare files {options}")).expect_text();
    let manifest = fs::read_to_string(grid.get_path("files")).unwrap();
    manifest.lines().map(|line| line.split(' ').next().unwrap().into()).collect()
}

fn get_number(report: &Value, pointer: &str) -> u64 {
    report.pointer(pointer).and_then(Value::as_u64).expect(pointer)
}

fn count_successes(period: &Value) -> u64 {
    get_number(period, "/read/latency/count") + get_number(period, "/write/latency/count")
}

fn wait_until_written(grid: &Grid, capability: &str) {
    wait_until("the load has written", || {
        get_number(&grid.run(&["stat", capability, "--json"]).expect_json(), "/version") > 3
    });
}

#[test]
fn closed_loop_verifies_every_byte_that_it_reports() {
    let grid = Grid::start();
    let arguments = "--files 3 --file-size 5MiB --depth 8 --duration 1s --warmup 0s --threads 2 \
                     --history history --json";
    let report: Value = run_bench(&grid, arguments).expect_json();
    let (read_bytes, write_bytes) =
        (get_number(&report, "/read/bytes"), get_number(&report, "/write/bytes"));
    assert!(read_bytes > 0 && write_bytes > 0);
    assert_eq!(get_number(&report, "/verification/verified_bytes"), read_bytes + (15 << 20));
    assert_eq!(get_number(&report, "/verification/rechecked_file_count"), 3);
    assert!(get_number(&report, "/usage/bytes_sent") > 2 * write_bytes);
    assert!(report["usage"]["cpu_seconds"].as_f64().unwrap() > 0.0);
    let timeline = report["timeline"].as_object().unwrap();
    assert_eq!(timeline.values().map(count_successes).sum::<u64>(), count_successes(&report));
    let history = fs::read_to_string(grid.get_path("history")).unwrap();
    assert_eq!(history.lines().count() as u64, count_successes(&report));
}

#[test]
fn racing_writers_and_readers_stay_correct_while_two_racks_are_killed() {
    let grid = Grid::start();
    let capabilities = prepare_files(&grid, "--files 2 --file-size 1MiB");
    let servers = grid.list_share_servers(&capabilities[0]);
    let arguments = "run files --writers 3 --readers 2 --shared-files 1 --depth 2 --json \
                     --read-percent 50 --write-sizes 512/3:6k/1 --duration 3s --warmup 0s";
    let bench = start_bench(&grid, arguments);
    wait_until_written(&grid, &capabilities[0]);
    grid.kill_servers(&servers[..2]);
    let report: Value = Outcome::wait_for_child(bench).expect_json();
    assert_eq!(get_number(&report, "/client_count"), 6);
    assert!(get_number(&report, "/write/errors/conflict") > 0);
    assert_eq!(get_number(&report, "/read/failure_latency/count"), 0);
}

#[test]
fn open_loop_charges_an_outage_to_latency_and_resolves_its_writes() {
    let grid = Grid::start();
    let capabilities = prepare_files(&grid, "--files 1 --file-size 1MiB");
    let servers = &grid.list_share_servers(&capabilities[0])[..5];
    let arguments = "run files --rate 100 --read-percent 50 --sizes 4k --duration 6s --warmup 0s \
                     --timeout 1s --history history --json";
    let bench = start_bench(&grid, arguments);
    wait_until_written(&grid, &capabilities[0]);
    grid.signal_servers(servers, Signal::STOP);
    grid.run(&["stat", &capabilities[0], "--timeout", "2500ms"]).expect_failure(4, "unavailable");
    grid.signal_servers(servers, Signal::CONT);
    let report: Value = Outcome::wait_for_child(bench).expect_json();
    for kind in ["read", "write"] {
        assert!(get_number(&report[kind], "/errors/unavailable") > 0, "{kind}");
        assert!(get_number(&report[kind], "/longest_stall_us") > 2_000_000, "{kind}");
    }
    // Arrivals go on during the outage. Their count has mean 600 and standard deviation 24.
    let arrival_count = fs::read_to_string(grid.get_path("history")).unwrap().lines().count();
    assert!((450..750).contains(&arrival_count), "{arrival_count}");
}

#[test]
fn parts_run_together_and_their_reports_merge() {
    let grid = Grid::start();
    let capabilities = prepare_files(&grid, "--files 3 --file-size 512KiB --segment-size 16KiB");
    let path = grid.get_path("files");
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    run_bench(&grid, "prepare files").expect_failure(1, "cannot create files");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n\r\n"))).unwrap();

    // The parts then start from files that this run has changed.
    run_bench(&grid, "run files --read-percent 0 --duration 200ms --warmup 0s").expect_text();
    let start_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 2;
    let options =
        format!("--start-at {start_seconds} --rate 200 --file-skew 1 --duration 3s --json");
    let parts =
        [0, 1].map(|index| start_bench(&grid, &format!("run files --part {index}/2 {options}")));
    let reports = parts.map(|part| Outcome::wait_for_child(part).expect_json::<Value>());
    for (name, report) in ["first", "second"].into_iter().zip(&reports) {
        assert!(report["start_unix_seconds"].as_f64().unwrap() >= (start_seconds + 1) as f64);
        fs::write(grid.get_path(name), report.to_string()).unwrap();
    }
    let merged: Value = run_bench(&grid, "merge first second --json").expect_json();
    assert_eq!(merged["file_count"], json!(3));
    for pointer in ["/read/latency/count", "/write/bytes", "/usage/bytes_received"] {
        let expected: u64 = reports.iter().map(|report| get_number(report, pointer)).sum();
        assert_eq!(get_number(&merged, pointer), expected, "{pointer}");
    }
    run_bench(&grid, "merge first first").expect_failure(1, "more than one report");
    run_bench(&grid, "merge first files").expect_failure(1, "cannot read files");
    run_bench(&grid, "run files --start-at 1000").expect_failure(1, "the run is over");

    run_bench(&grid, "delete files").expect_text();
    grid.run(&["stat", &capabilities[2]]).expect_failure(1, "deleted");
}

#[test]
fn foreign_data_fails_the_verification() {
    let grid = Grid::start();
    let capabilities = prepare_files(&grid, "--files 2 --file-size 8KiB");
    let write_range = |index: usize, data: &[u8]| {
        let arguments = ["write", &capabilities[index], "--offset", "4096", "--retry"];
        grid.run_with_input(&arguments, data).expect_text();
    };
    // The first file gets foreign bytes. The second gets intact sectors of another offset.
    let sectors = ["read", &capabilities[1], "--offset", "0", "--length", "4096"];
    let sectors = grid.run(&sectors).expect_bytes();
    let options = "--sizes 8k --write-sizes 512 --read-percent 90 --rate 400 --warmup 0s";
    let bench = start_bench(&grid, &format!("run files {options} --duration 5s --json"));
    wait_until_written(&grid, &capabilities[1]);
    write_range(0, &[0x55; 4000]);
    write_range(1, &sectors);
    let outcome = Outcome::wait_for_child(bench);
    let report: Value = serde_json::from_slice(&outcome.stdout).unwrap();
    let summary = outcome.expect_failure(1, "verification failed");
    assert!(summary.contains("file 0: corrupt data") && summary.contains("file 1: wrong data"));

    fs::write(grid.get_path("report"), report.to_string()).unwrap();
    run_bench(&grid, "merge report").expect_failure(1, "verification failed");
    write_range(0, b"x");
    run_bench(&grid, "run files --sizes 4k").expect_failure(1, "file 0: verification failed");
}

#[test]
fn invalid_options_are_usage_errors() {
    for (arguments, message) in [
        ("--sizes 100", "multiple of 512"),
        ("--read-percent 101", "from 0 to 100"),
        ("--rate nan", "expected a number"),
        ("--rate 5 --depth 2", "cannot be used with"),
        ("--file-skew 1", "--rate"),
        ("--file-size 4KiB", "below the operation size"),
        ("run files --part 2/2", "INDEX/COUNT"),
    ] {
        let arguments: Vec<_> = ["bench"].into_iter().chain(arguments.split(' ')).collect();
        run_command(&mut build_command(&arguments), &[]).expect_failure(2, message);
    }
}
