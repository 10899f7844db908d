//! `truckee manager`, `truckee status` and the manager of `truckee local`, on real processes.

mod common;

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use common::{Grid, generate_data, send_signal, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};

fn get_manager(grid: &Grid) -> Value {
    grid.run(&["local", "status", ".", "--json"]).expect_json::<Value>()["managers"][0].take()
}

fn fetch_page(grid: &Grid, path: &str) -> String {
    let mut stream = TcpStream::connect(get_manager(grid)["address"].as_str().unwrap()).unwrap();
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

fn wait_until_repaired(grid: &Grid, target: &str) {
    wait_until("all shares are sound", || {
        grid.run(&["check", target, "--verify"]).exit_code == Some(0)
    });
}

#[test]
fn local_grid_outlives_every_original_holder() {
    let grid = Grid::start_with_options(&["--servers=21", "--racks=21", "--repair-delay=1s"]);
    let mut data = generate_data(1 << 20);
    let target = grid.put_data(&data);
    for (offset, pair) in grid.list_share_servers(&target).chunks(2).enumerate() {
        grid.kill_servers(pair);
        data[offset] = b'x';
        grid.run_with_input(&["write", &target, "--offset", &offset.to_string()], b"x")
            .expect_text();
        wait_until_repaired(&grid, &target);
    }
    grid.assert_contents(&target, &data);
    assert!(grid.run_until(&["status"], 0, "").expect_text().contains("Yes: every file"));
}

#[test]
fn local_up_restarts_the_manager_and_a_wiped_server_is_refilled() {
    let grid = Grid::start_with_options(&["--servers=10", "--repair-delay=1s"]);
    let data = generate_data(300_000);
    let (target, old_pid) = (grid.put_data(&data), get_manager(&grid)["pid"].take());
    grid.wait_until_current(&target);
    send_signal(old_pid.as_u64().unwrap() as u32, Signal::KILL);
    wait_until("the manager has exited", || get_manager(&grid)["pid"].is_null());
    let servers = &grid.list_servers()[..2];
    grid.kill_servers(servers);
    servers.iter().for_each(|server| fs::remove_dir_all(&server.data_directory).unwrap());

    let mut status = Value::Null;
    wait_until("all running servers answer", || {
        let outcome = grid.run(&["status", "--json"]);
        status = serde_json::from_slice(&outcome.stdout).unwrap();
        outcome.expect_failure(1, "cannot lose two racks");
        status["files"]["by_survivable_failures"] == json!({ "5": 1 })
    });
    assert_eq!([&status["can_lose_two_racks"], &status["data_survives_two_racks"]], [false, true]);

    grid.restart_servers();
    assert!(get_manager(&grid)["pid"].is_u64());
    wait_until_repaired(&grid, &target);
    grid.assert_contents(&target, &data);
    let log = fs::read_to_string(grid.get_path("manager.log")).unwrap();
    assert_eq!(log.matches("repair_delay=1s").count(), 2, "{log}");
    let sample = "truckee_manager_moved_shares_total{reason=\"missing\"} 2.0";
    wait_until("the metrics count both moves", || fetch_page(&grid, "/metrics").contains(sample));
    grid.stop_servers();
    assert_eq!(get_manager(&grid), json!({ "pid": null, "address": null }));
}

#[test]
fn names_stay_text_on_the_status_page_and_in_metrics() {
    let grid = Grid::start_with_options(&["--repair-delay=1s"]);
    let rack = "<script>\"a\"</script>";
    let layout = truckee_config::GridDirectory::new(grid.get_directory());
    let authority = truckee_config::Authority::load(&layout.get_authority_path()).unwrap();
    let roster = truckee_config::load_roster(&layout.get_roster_path(), authority.get_public_key());
    let mut roster = roster.unwrap().get_signed().content.clone();
    (roster.serial, roster.servers[0].rack) = (roster.serial + 1, rack.into());
    truckee_config::save_roster(&layout.get_roster_path(), &authority.sign_roster(roster).unwrap())
        .unwrap();
    grid.run_until(&["status"], 0, "").expect_text();

    let escaped = "&lt;script&gt;&quot;a&quot;&lt;/script&gt;";
    wait_until("the page shows the new rack", || fetch_page(&grid, "/").contains(escaped));
    assert!(!fetch_page(&grid, "/").contains("<script"));
    assert!(fetch_page(&grid, "/metrics").contains(r#"rack="<script>\"a\"</script>""#));
}

#[test]
fn manager_and_status_explain_what_they_lack() {
    let grid = Grid::start_with_options(&["--no-manager"]);
    assert!(get_manager(&grid)["pid"].is_null());
    grid.run(&["manager"]).expect_failure(1, "does not have the manager role");
    grid.run(&["manager", "--repair-delay=soon"]).expect_failure(2, "--repair-delay");
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    grid.run(&["manager", "--config=manager.toml", "--listen", &address])
        .expect_failure(1, "cannot listen on");

    grid.stop_servers();
    let outcome = grid.run(&["status"]);
    assert!(String::from_utf8_lossy(&outcome.stdout).contains("No: 12 servers did not list"));
    outcome.expect_failure(1, "cannot lose two racks");
    fs::remove_file(grid.get_path("manager.toml")).unwrap();
    grid.run(&["status"]).expect_failure(1, "pass --config with a manager's configuration");
}
