//! `truckee bench` on a grid of processes.
//!
//! A run ends by the clock. A test that must act during one either hooks into the run's clients, or
//! repeats it with a longer duration until the action has fallen within it.

mod common;

use std::collections::BTreeSet;
use std::fs;
use std::num::NonZeroUsize;
use std::os::unix::fs::PermissionsExt;
use std::process::Child;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use common::{Grid, Outcome, build_command, run_command, wait_until};
use parking_lot::Mutex;
use rustix::process::Signal;
use serde_json::{Value, json};
use truckee_bench::{Interface, Part, RunOptions, Workers, Workload, run_load};
use truckee_client::{Client, ClientOptions, Error, Observer, Operation};
use truckee_config::ClientConfig;
use truckee_format::Entropy;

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

fn get_version(grid: &Grid, capability: &str) -> u64 {
    get_number(&grid.run(&["stat", capability, "--json"]).expect_json(), "/version")
}

fn read_history(grid: &Grid) -> Vec<Value> {
    let text = fs::read_to_string(grid.get_path("history")).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Calls `attempt` with 1, 2, 4, ... seconds until it returns that it has reached its subject. Its
/// assertions must hold in every call.
fn double_duration_until(description: &str, mut attempt: impl FnMut(u64) -> bool) {
    assert!((0..8).any(|exponent| attempt(1 << exponent)), "no run in which {description}");
}

/// Runs an open loop of 100 operations a second on the manifest `files` in this process, and returns
/// its report. Every arrival is issued, however late. `prepare_client` receives the clients that
/// offer the load, after the run has loaded the files' models.
fn run_open_loop(
    grid: &Grid,
    (read_share, sizes): (f64, &str),
    (duration, timeout): (Duration, Duration),
    prepare_client: impl Fn(&Client) + Send + Sync + 'static,
) -> Value {
    let manifest = fs::read_to_string(grid.get_path("files")).unwrap();
    let config = ClientConfig::load(&grid.get_path("client.toml")).unwrap();
    let (file_count, client_count) = (manifest.lines().count(), AtomicUsize::new(0));
    let create_client = move || {
        let pool = config.connect_pool().unwrap();
        let client = Client::new(pool, Entropy::from_system(), ClientOptions { timeout });
        // Each file has one client for its model, one for the load and one for the final pass.
        if client_count.fetch_add(1, Ordering::Relaxed) / file_count == 1 {
            prepare_client(&client);
        }
        client
    };
    let workload = Workload {
        read_share,
        read_sizes: sizes.parse().unwrap(),
        write_sizes: sizes.parse().unwrap(),
        offset_skew: 1.1,
        rate: Some(100.0),
        file_skew: 0.0,
        depth: 1,
        shared_file_count: 0,
        writer_count: 1,
        reader_count: 0,
    };
    let options = RunOptions {
        workload,
        interface: Interface::Library,
        part: Part::WHOLE,
        start_time: None,
        warmup: Duration::ZERO,
        duration,
        request_timeout: timeout,
        has_final_pass: true,
        history_path: Some(grid.get_path("history")),
        state_directory: None,
    };
    let workers = Workers::start_threads(NonZeroUsize::MIN, create_client).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let report = runtime.block_on(run_load(&workers, &manifest.parse().unwrap(), &options));
    let mut json = Vec::new();
    report.unwrap().write_json(&mut json).unwrap();
    serde_json::from_slice(&json).unwrap()
}

struct CallbackObserver<F>(F);

impl<F: Fn(Operation, Option<&Error>) + Send + Sync + 'static> Observer for CallbackObserver<F> {
    fn record_operation(&self, operation: Operation, _latency: Duration, error: Option<&Error>) {
        self.0(operation, error);
    }
}

#[test]
fn closed_loop_verifies_every_byte_that_it_reports() {
    let grid = Grid::start();
    let options = "--files 3 --file-size 5MiB --depth 16 --read-percent 50 --warmup 0s \
                   --threads 2 --history history --json";
    let (mut report, mut read_bytes, mut write_bytes) = (Value::Null, 0, 0);
    double_duration_until("there were reads and writes", |seconds| {
        report = run_bench(&grid, &format!("{options} --duration {seconds}s")).expect_json();
        (read_bytes, write_bytes) =
            (get_number(&report, "/read/bytes"), get_number(&report, "/write/bytes"));
        read_bytes > 0 && write_bytes > 0
    });
    assert_eq!(get_number(&report, "/verification/verified_bytes"), read_bytes + (15 << 20));
    assert_eq!(get_number(&report, "/verification/rechecked_file_count"), 3);
    assert!(get_number(&report, "/usage/bytes_sent") > 2 * write_bytes);
    assert!(report["usage"]["cpu_seconds"].as_f64().unwrap() > 0.0);
    let timeline = report["timeline"].as_object().unwrap();
    assert_eq!(timeline.values().map(count_successes).sum::<u64>(), count_successes(&report));
    assert_eq!(read_history(&grid).len() as u64, count_successes(&report));
}

#[test]
fn racing_writers_and_readers_stay_correct_while_two_racks_are_killed() {
    let grid = Grid::start();
    let capabilities = prepare_files(&grid, "--files 2 --file-size 1MiB");
    double_duration_until("writers raced before and after the kill", |seconds| {
        grid.restart_servers();
        let servers = grid.list_share_servers(&capabilities[0]);
        let first_version = get_version(&grid, &capabilities[0]);
        let options = "--writers 3 --readers 2 --shared-files 1 --depth 2 --read-percent 50 \
                       --write-sizes 512/3:6k/1 --warmup 0s --timeout 60s --history history --json";
        let mut bench = start_bench(&grid, &format!("run files {options} --duration {seconds}s"));
        wait_until("the load has written or ended", || {
            get_version(&grid, &capabilities[0]) > first_version
                || bench.try_wait().unwrap().is_some()
        });
        grid.kill_servers(&servers[..2]);
        let kill_time_us = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
        let report: Value = Outcome::wait_for_child(bench).expect_json();
        assert_eq!(get_number(&report, "/client_count"), 6);
        assert_eq!(get_number(&report, "/read/failure_latency/count"), 0);
        let mut later_operations = read_history(&grid);
        for operation in &later_operations {
            let error = &operation["error"];
            assert!(error.is_null() || *error == "conflict", "{operation}");
        }
        later_operations
            .retain(|it| it["file"] == 0 && get_number(it, "/start_unix_us") > kill_time_us);
        [("read", Value::Null), ("write", Value::Null), ("write", json!("conflict"))].iter().all(
            |(kind, error)| {
                later_operations.iter().any(|it| it["kind"] == *kind && it["error"] == *error)
            },
        )
    });
}

#[test]
fn open_loop_charges_an_outage_to_latency_and_resolves_its_writes() {
    let grid = Arc::new(Grid::start());
    let capabilities = prepare_files(&grid, "--files 1 --file-size 1MiB");
    let servers = grid.list_share_servers(&capabilities[0])[..5].to_vec();
    let failures = Arc::new(Mutex::new(BTreeSet::<(&str, &str)>::new()));
    // The client's last step before the load is a status query. The outage starts after it.
    let observer_state = (Arc::downgrade(&grid), servers.clone(), failures.clone());
    let observe_client = move |client: &Client| {
        let (grid, servers, failures) = observer_state.clone();
        client.set_observer(CallbackObserver(
            move |operation: Operation, error: Option<&Error>| match error {
                Some(error) => _ = failures.lock().insert((operation.into(), error.into())),
                None if operation == Operation::Status => {
                    grid.upgrade().unwrap().signal_servers(&servers, Signal::STOP)
                }
                None => {}
            },
        ));
    };
    let times = (Duration::from_secs(6), Duration::from_secs(1));
    let report = std::thread::scope(|scope| {
        let run = scope.spawn(|| run_open_loop(&grid, (0.5, "4k"), times, observe_client));
        let expected =
            [("read", "unavailable"), ("write", "unavailable"), ("write", "indeterminate")];
        wait_until("reads and writes have failed", || {
            run.is_finished() || expected.iter().all(|it| failures.lock().contains(it))
        });
        std::thread::sleep(Duration::from_secs(2));
        grid.signal_servers(&servers, Signal::CONT);
        run.join().unwrap()
    });
    for kind in ["read", "write"] {
        assert!(get_number(&report[kind], "/errors/unavailable") > 0, "{kind}");
        assert!(get_number(&report[kind], "/longest_stall_us") > 2_000_000, "{kind}");
    }
    assert!(get_number(&report, "/write/errors/indeterminate") > 0);
    // The final pass can be judged only if every indeterminate write was resolved.
    for (field, expected) in
        [("violation_count", 0), ("unchecked_read_count", 0), ("rechecked_file_count", 1)]
    {
        assert_eq!(report["verification"][field], expected, "{field}");
    }
    // Arrivals go on during the outage. Their count has mean 600 and standard deviation 24.
    let arrival_count = read_history(&grid).len();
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
    let arguments = "run files --read-percent 0 --rate 200 --duration 200ms --warmup 0s";
    run_bench(&grid, arguments).expect_text();
    let mut reports = Vec::<Value>::new();
    double_duration_until("both parts were ready at the start time", |lead_seconds| {
        let start_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 1 + lead_seconds;
        let options =
            format!("--start-at {start_seconds} --rate 200 --file-skew 1 --duration 1s --json");
        let parts = [0, 1]
            .map(|index| start_bench(&grid, &format!("run files --part {index}/2 {options}")));
        let outcomes = parts.map(Outcome::wait_for_child);
        for outcome in &outcomes {
            assert!(!outcome.stderr.contains("verification failed"), "{}", outcome.stderr);
        }
        // The warning and the error of a late part both name the start time.
        if outcomes.iter().any(|outcome| outcome.stderr.contains("the start time")) {
            return false;
        }
        reports.extend(outcomes.map(Outcome::expect_json));
        for (name, report) in ["first", "second"].into_iter().zip(&reports) {
            assert_eq!(report["start_unix_seconds"], (start_seconds + 1) as f64);
            fs::write(grid.get_path(name), report.to_string()).unwrap();
        }
        true
    });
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
    let grid = Arc::new(Grid::start());
    let capabilities = prepare_files(&grid, "--files 2 --file-size 8KiB");
    let write_range = |grid: &Grid, capability: &str, data: &[u8]| {
        let arguments = ["write", capability, "--offset", "4096", "--timeout", "60s"];
        grid.run_with_input(&arguments, data).expect_text();
    };
    // The first file gets foreign bytes. The second gets intact sectors of another offset.
    let sectors = ["read", &capabilities[1], "--offset", "0", "--length", "4096"];
    let foreign_data = [vec![0x55; 4000], grid.run(&sectors).expect_bytes()];
    let writes = Mutex::new(capabilities.iter().cloned().zip(foreign_data).collect::<Vec<_>>());
    let shared_grid = Arc::downgrade(&grid);
    let write_foreign_data = move |_: &Client| {
        for (capability, data) in writes.lock().drain(..) {
            write_range(&shared_grid.upgrade().unwrap(), &capability, &data);
        }
    };
    let times = (Duration::from_secs(1), Duration::from_secs(60));
    let report = run_open_loop(&grid, (1.0, "8k"), times, write_foreign_data);
    // Every read of the load covers the foreign data, and so does the final pass of each file.
    let read_count = get_number(&report, "/read/latency/count");
    assert!(read_count > 0);
    assert_eq!(get_number(&report, "/verification/violation_count"), read_count + 2);
    assert_eq!(get_number(&report, "/verification/verified_bytes"), 0);

    fs::write(grid.get_path("report"), report.to_string()).unwrap();
    let summary = run_bench(&grid, "merge report --json").expect_failure(1, "verification failed");
    assert!(summary.contains("file 0: corrupt data") && summary.contains("file 1: wrong data"));
    run_bench(&grid, "run files --sizes 4k").expect_failure(1, "file 0: verification failed");
}

/// Runs `truckee bench run files`, with a log line for each file that it reads before the load.
fn run_with_debug_log(grid: &Grid, options: &str) -> Outcome {
    let mut command = grid.build_command(&["bench", "run", "files", "--warmup=0s", "--json"]);
    command.args(options.split(' ')).env("TRUCKEE_LOG", "truckee_bench=debug");
    run_command(command.env("TMPDIR", grid.get_directory()), &[])
}

fn check_interface(interface: &str) {
    let grid = Grid::start();
    // The files are small, so that the operations in flight overlap.
    let capabilities = prepare_files(&grid, "--files 2 --file-size 512KiB");
    let first_version = get_version(&grid, &capabilities[0]);
    let options = format!(
        "--interface {interface} --rate 3000 --duration 100ms --writers 2 --read-percent 50"
    );
    let report: Value = run_with_debug_log(&grid, &options).expect_json();
    let settings = report["runs"].as_object().unwrap().values().next().unwrap();
    assert_eq!(settings["interface"], interface);
    for kind in ["read", "write"] {
        assert_eq!(get_number(&report[kind], "/failure_latency/count"), 0, "{kind}");
    }
    let read_bytes = get_number(&report, "/read/bytes");
    assert_eq!(get_number(&report, "/verification/verified_bytes"), read_bytes + (1 << 20));
    assert_eq!(get_number(&report, "/usage/request_count"), 0, "requests of the library");
    assert!(read_bytes > 0 && get_version(&grid, &capabilities[0]) > first_version + 1);
    for entry in fs::read_dir(grid.get_directory()).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        assert!(!name.starts_with("truckee-bench-"), "{name} was not removed");
    }
    let outcome = run_with_debug_log(&grid, "--rate 200 --duration 200ms");
    assert!(!outcome.stderr.contains("reading file"), "{}", outcome.stderr);
    outcome.expect_text();
}

#[test]
fn load_through_a_mount_is_verified() {
    check_interface("mount");
}

#[test]
fn load_through_synchronous_descriptors_is_verified() {
    check_interface("mount-dsync");
}

#[test]
fn load_through_nbd_exports_is_verified() {
    check_interface("nbd");
}

#[test]
fn later_runs_verify_against_the_saved_state() {
    let grid = Grid::start();
    prepare_files(&grid, "--files 1 --file-size 8KiB");
    let run_load = |options: &str| {
        run_with_debug_log(&grid, &format!("--sizes 4k --rate 200 --duration 200ms {options}"))
    };
    let is_file_read_first = || {
        let outcome = run_load("--read-percent 0");
        assert_eq!(outcome.exit_code, Some(0), "{}", outcome.stderr);
        outcome.stderr.contains("reading file 0")
    };
    assert!(!is_file_read_first());
    let state_directory = grid.get_path("files.state");
    let state_path = fs::read_dir(&state_directory).unwrap().next().unwrap().unwrap().path();
    let outdated_state = fs::read(&state_path).unwrap();
    assert!(!is_file_read_first());
    for unusable_state in [&outdated_state[..], &outdated_state[..10]] {
        fs::write(&state_path, unusable_state).unwrap();
        assert!(is_file_read_first());
    }

    // The state now describes a write that the grid does not have.
    let mut state: Value = serde_json::from_slice(&fs::read(&state_path).unwrap()).unwrap();
    state["runs"] = json!([[{ "start": 0, "end": 8192 }, 1]]);
    fs::write(&state_path, state.to_string()).unwrap();
    for interface in ["library", "mount", "nbd"] {
        let outcome =
            run_load(&format!("--read-percent 100 --no-final-pass --interface {interface}"));
        assert!(outcome.expect_failure(1, "verification failed").contains("wrong data"));
    }
    state["version"] = json!(1 << 30);
    fs::write(&state_path, state.to_string()).unwrap();
    run_load("--read-percent 100").expect_failure(1, "had version 1073741824 earlier");

    run_bench(&grid, "delete files").expect_text();
    assert!(!state_directory.exists());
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
