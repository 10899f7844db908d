//! Tests the metrics and logs of servers and gateways.

mod common;

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use common::{Grid, Server, generate_data, wait_until};
use serde_json::Value;

/// A process with JSON logs at the most verbose level, and a metrics listener. Dropping it kills it.
struct Daemon {
    process: Child,
    log_path: PathBuf,
    metrics_address: String,
}

impl Daemon {
    fn start(grid: &Grid, arguments: &[&str]) -> Self {
        let log_path = grid.get_path(&format!("{}.log", arguments[0]));
        let mut command = grid.build_command(arguments);
        command.env("TRUCKEE_LOG", "trace").env("TRUCKEE_LOG_FORMAT", "json");
        let process = command.stderr(File::create(&log_path).unwrap()).spawn().unwrap();
        let mut daemon = Self { process, log_path, metrics_address: String::new() };
        wait_until("the process listens", || {
            let log = daemon.read_log();
            log.contains("listening") && log.contains("serving metrics") && log.ends_with('\n')
        });
        let log = daemon.read_log();
        let event = log.lines().find(|line| line.contains("serving metrics")).unwrap();
        let event: Value = serde_json::from_str(event).unwrap();
        daemon.metrics_address = event["address"].as_str().unwrap().into();
        daemon
    }

    /// Starts the stopped `server` with `settings` added to its configuration.
    fn start_server(grid: &Grid, server: &Server, settings: &str) -> Self {
        let path = get_config_path(server);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, format!("{text}metrics_address = \"127.0.0.1:0\"\n{settings}")).unwrap();
        Self::start(grid, &["server", "--config", path.to_str().unwrap()])
    }

    fn read_log(&self) -> String {
        fs::read_to_string(&self.log_path).unwrap()
    }

    fn fetch_metrics(&self) -> String {
        fetch_page(&self.metrics_address, "/metrics")
    }

    /// Waits until `series` is at least `minimum`.
    #[track_caller]
    fn wait_for_metric(&self, series: &str, minimum: f64) {
        let parse_value =
            |line: &str| line.strip_prefix(series)?.strip_prefix(' ')?.parse::<f64>().ok();
        wait_until(series, || self.fetch_metrics().lines().find_map(parse_value) >= Some(minimum));
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn fetch_page(address: &str, path: &str) -> String {
    let (mut stream, mut text) = (TcpStream::connect(address).unwrap(), String::new());
    let request = format!("GET {path} HTTP/1.0\r\nHost: {address}\r\n\r\n");
    stream.write_all(request.as_bytes()).unwrap();
    stream.read_to_string(&mut text).unwrap();
    text
}

fn get_config_path(server: &Server) -> PathBuf {
    server.data_directory.with_file_name("server.toml")
}

fn read_private_key(path: &Path) -> String {
    let text = fs::read_to_string(path).unwrap();
    let line = text.lines().find(|line| line.contains("private_key")).unwrap();
    line.split('"').nth(1).unwrap().into()
}

/// Inverts one byte near the end of the server's records file.
fn corrupt_record(server: &Server) {
    let path = server.data_directory.join("records.0");
    let file = File::options().read(true).write(true).open(path).unwrap();
    let (offset, mut byte) = (file.metadata().unwrap().len() - 10_000, [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[!byte[0]], offset).unwrap();
}

#[test]
fn configured_scrubber_heals_damage_and_counts_it() {
    let grid = Grid::start();
    let target = grid.put_data(&generate_data(8 << 20));
    grid.wait_until_current(&target);
    let servers = grid.list_share_servers(&target);
    grid.kill_servers(&servers[..1]);
    corrupt_record(&servers[0]);
    let settings = "scrub_interval = \"100ms\"\nscrub_rate = \"1 GiB\"";
    let server = Daemon::start_server(&grid, &servers[0], settings);
    for name in
        ["damaged_ranges", "healed_ranges", "rebuilt_bytes", "scrub_passes", "scrubbed_bytes"]
    {
        server.wait_for_metric(&format!("truckee_server_{name}_total"), 1.0);
    }
    grid.run(&["check", &target, "--verify"]).expect_text();
}

#[test]
fn verification_finds_damage_behind_the_server_cache() {
    let grid = Grid::start();
    let target = grid.put_data(&generate_data(8 << 20));
    grid.wait_until_current(&target);
    grid.run(&["check", &target, "--verify"]).expect_text();
    corrupt_record(&grid.list_share_servers(&target)[0]);
    let _failure = grid.run_until(&["check", &target, "--verify"], 1, "");
    grid.run_until(&["check", &target, "--verify"], 0, "").expect_text();
}

#[test]
fn stalled_catch_up_appears_in_the_log_the_metrics_and_the_status() {
    let grid = Grid::start_with_options(&["--servers", "10", "--no-manager"]);
    let (target, servers) = (grid.put_data(b"first"), grid.list_servers());
    grid.wait_until_current(&target);
    grid.kill_servers(&servers[..1]);
    grid.run_with_input(&["put", "-", &target], &generate_data(8 << 20)).expect_text();
    // The log takes 64 MiB.
    let server = Daemon::start_server(&grid, &servers[0], "capacity = \"65 MiB\"");
    server.wait_for_metric("truckee_server_stalled_shares", 1.0);
    assert!(server.read_log().contains("a share cannot catch up"));
    wait_until("the status names the cause", || {
        let status = String::from_utf8(grid.run(&["status"]).stdout).unwrap();
        status.contains("1 shares cannot catch up: the disk or the storage quota")
    });
}

#[test]
fn alert_rules_use_only_metrics_that_a_healthy_grid_serves() {
    let grid = Grid::start_with_options(&["--servers", "1"]);
    let servers = grid.list_servers();
    grid.kill_servers(&servers);
    let server = Daemon::start_server(&grid, &servers[0], "");
    let status: Value = grid.run(&["local", "status", ".", "--json"]).expect_json();
    let manager_address = status["managers"][0]["address"].as_str().unwrap();
    let fetch_metrics = || server.fetch_metrics() + &fetch_page(manager_address, "/metrics");
    let rules = include_str!("../../../packaging/prometheus/alerts.yml");
    let words = rules.split(|character: char| !character.is_alphanumeric() && character != '_');
    let names: Vec<_> = words.filter(|word| word.starts_with("truckee_")).collect();
    assert!(names.len() >= 10);
    for name in names {
        wait_until(&format!("{name} is served"), || fetch_metrics().contains(&format!("\n{name}")));
    }
}

#[test]
fn metrics_count_operations_and_nothing_reveals_a_key() {
    let grid = Grid::start();
    let target = grid.put_data(&generate_data(1 << 16));
    grid.wait_until_current(&target);
    let servers = grid.list_share_servers(&target);
    grid.kill_servers(&servers[..1]);
    grid.run_with_input(&["write", &target, "--offset", "0"], b"missed").expect_text();
    let server = Daemon::start_server(&grid, &servers[0], "");
    server.wait_for_metric("truckee_server_catch_ups_total", 1.0);
    // With three others stopped, every quorum includes this server.
    grid.kill_servers(&servers[1..4]);

    let arguments = ["nbd", &target, "--listen", "./nbd.socket", "--metrics-listen", "127.0.0.1:0"];
    let gateway = Daemon::start(&grid, &arguments);
    fs::write(grid.get_path("input"), generate_data(1 << 16)).unwrap();
    let uri = "nbd+unix:///?socket=nbd.socket";
    let copy_data = |arguments: [&str; 2]| {
        let mut command = Command::new("nbdcopy");
        command
            .arg("--flush")
            .args(arguments)
            .current_dir(grid.get_directory())
            .output()
            .unwrap()
            .status
    };
    assert!(copy_data(["input", uri]).success() && copy_data([uri, "output"]).success());
    grid.run(&["check", &target, "--verify"]).expect_failure(1, "");
    for series in [
        "requests_total{kind=\"propose\"}",
        "requests_total{kind=\"read_range\"}",
        "durable_reply_seconds_count",
        "received_bytes_total",
        "sent_bytes_total",
        "group_commits_total",
        "capacity_bytes",
        "shares",
    ] {
        server.wait_for_metric(&format!("truckee_server_{series}"), 1.0);
    }
    grid.run(&["lock", "break", &target]).expect_text();
    grid.run(&["delete", &target]).expect_text();
    assert!(!copy_data([uri, "output"]).success());
    grid.run(&["admin", "tombstone", &"0".repeat(64), "--force"]).expect_failure(1, "no reachable");
    server.wait_for_metric("truckee_server_refusals_total{kind=\"no_such_share\"}", 1.0);
    for series in [
        "operations_total{operation=\"write\",outcome=\"success\"}",
        "operation_seconds_count{operation=\"read\"}",
        "sent_bytes_total",
    ] {
        gateway.wait_for_metric(&format!("truckee_client_{series}"), 1.0);
    }
    assert!(gateway.fetch_metrics().contains("outcome=\"deleted\""));

    let http = Daemon::start(
        &grid,
        &[
            "http",
            "--listen",
            "127.0.0.1:0",
            "--token-file",
            "token",
            "--metrics-listen",
            "127.0.0.1:0",
        ],
    );
    let log = http.read_log();
    let address = log.split("listening on http://").nth(1).unwrap().split(' ').next().unwrap();
    fetch_page(address, &format!("/cap/{target}"));
    http.wait_for_metric(
        "truckee_client_operations_total{operation=\"locate\",outcome=\"success\"}",
        1.0,
    );

    assert!(server.read_log().lines().all(|line| serde_json::from_str::<Value>(line).is_ok()));
    let output = [&server, &gateway, &http]
        .map(|daemon| daemon.read_log() + &daemon.fetch_metrics())
        .concat();
    let secrets = [
        grid.run(&["cap", &target, "--read"]).expect_text(),
        target,
        read_private_key(&get_config_path(&servers[0])),
        read_private_key(&grid.get_path("client.toml")),
    ];
    assert!(!output.contains("tk1"), "the output has a capability's prefix");
    for secret in &secrets {
        let mut windows =
            secret.as_bytes().windows(16).map(|window| str::from_utf8(window).unwrap());
        assert!(!windows.any(|window| output.contains(window)), "the output has part of a secret");
    }
}

#[test]
fn metrics_name_only_the_ten_busiest_credentials() {
    let grid = Grid::start_with_options(&["--servers", "10", "--no-manager"]);
    let (target, servers) = (grid.put_data(b"first"), grid.list_servers());
    grid.wait_until_current(&target);
    grid.kill_servers(&servers[..1]);
    let server = Daemon::start_server(&grid, &servers[0], "");
    // With three others stopped, every quorum includes this server.
    grid.kill_servers(&servers[1..4]);
    for index in 0..12 {
        let name = format!("machine-{index}");
        let config =
            grid.run(&["admin", "--grid", ".", "credential", "issue", &name]).expect_text();
        let data = generate_data(if index == 0 { 4 << 20 } else { 100 });
        grid.run_with_input(&["--config", config.trim(), "put", "-", &target], &data).expect_text();
    }
    let prefix = "truckee_server_credential_written_bytes_total{credential=\"machine-";
    wait_until("ten credentials are listed", || {
        server.fetch_metrics().matches(prefix).count() >= 10
    });
    let metrics = server.fetch_metrics();
    let series: Vec<_> = metrics.lines().filter_map(|line| line.strip_prefix(prefix)).collect();
    assert_eq!(series.len(), 10);
    let heaviest = series.iter().find(|line| line.starts_with("0\"")).unwrap();
    assert!(heaviest.rsplit(' ').next().unwrap().parse::<f64>().unwrap() > 1e6, "{heaviest}");
}
