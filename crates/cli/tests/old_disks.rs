//! Restarts server processes on restored copies of their data directories.

mod common;

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use common::{Grid, Server, wait_until};
use serde_json::Value;

fn count_servers(grid: &Grid, health: &str) -> usize {
    let status: Value = serde_json::from_slice(&grid.run(&["status", "--json"]).stdout).unwrap();
    status["servers"].as_array().unwrap().iter().filter(|it| it["health"] == health).count()
}

fn back_up_disks(servers: &[Server]) {
    for Server { data_directory, .. } in servers {
        let backup_directory = data_directory.with_extension("backup");
        let status =
            Command::new("cp").arg("-a").args([data_directory, &backup_directory]).status();
        assert!(status.unwrap().success());
    }
}

fn restore_disks(servers: &[Server]) {
    for Server { data_directory, .. } in servers {
        fs::remove_dir_all(data_directory).unwrap();
        fs::rename(data_directory.with_extension("backup"), data_directory).unwrap();
    }
}

#[test]
fn restored_servers_detect_the_rollback_and_wait_for_the_operator() {
    let grid = Grid::start_with_options(&["--servers", "10", "--racks", "10", "--no-manager"]);
    let target = grid.put_data(b"original");
    grid.wait_until_current(&target);
    let old_servers = &grid.list_servers()[..6];
    grid.kill_servers(old_servers);
    back_up_disks(old_servers);
    grid.restart_servers();
    grid.run_with_input(&["put", "-", &target], b"replaced").expect_text();
    grid.wait_until_current(&target);
    grid.kill_servers(&grid.list_servers()[..6]);
    restore_disks(old_servers);
    grid.restart_servers();

    wait_until("status shows the rollbacks", || count_servers(&grid, "rolled_back") == 6);
    let log = fs::read_to_string(old_servers[0].data_directory.with_file_name("server.log"));
    assert!(log.unwrap().contains("disk was rolled back"));
    wait_until("a restored server answers within the timeout", || {
        let outcome = grid.run(&["get", &target, "-", "--timeout", "1s"]);
        outcome.expect_failure(4, "unavailable").contains("is syncing")
    });
    grid.run_with_input(&["put", "-", &target, "--timeout", "1s"], b"rival")
        .expect_failure(4, "unavailable");

    let mut arguments = vec!["admin", "trust-disks"];
    arguments.extend(old_servers.iter().map(|server| server.id.as_str()));
    grid.run(&arguments).expect_failure(1, "--force");
    arguments.push("--force");
    grid.run(&arguments).expect_text();
    grid.assert_contents(&target, b"replaced");
    let branch = grid.run(&["salvage", &target, "-", "--branch-of", &grid.list_servers()[9].id]);
    assert_eq!(branch.expect_text(), "replaced");
    grid.run(&["salvage", &target, "-", "--branch-of", "absent"]).expect_failure(1, "no server");
}

/// A server that the test has started by itself. Dropping it kills the process.
struct ServerProcess(Child);

impl Drop for ServerProcess {
    fn drop(&mut self) {
        drop(self.0.kill().and_then(|()| self.0.wait()));
    }
}

#[test]
fn seven_servers_wait_only_after_an_unclean_stop_and_status_names_the_other_three() {
    let grid = Grid::start_with_options(&["--servers", "10", "--racks", "10", "--no-manager"]);
    let target = grid.put_data(b"contents");
    grid.wait_until_current(&target);
    let servers = grid.list_servers();
    grid.stop_servers();
    let get_config_path = |server: &Server| server.data_directory.with_file_name("server.toml");
    for path in servers.iter().map(get_config_path) {
        let config = fs::read_to_string(&path).unwrap();
        fs::write(path, config + "member_wait_timeout = \"1h\"\n").unwrap();
    }
    let start_server = |server| {
        let mut command = grid.build_command(&["server", "--config"]);
        ServerProcess(
            command.arg(get_config_path(server)).stderr(Stdio::inherit()).spawn().unwrap(),
        )
    };
    let is_readable = || grid.run(&["get", &target, "-"]).stdout == b"contents";
    let mut processes = Vec::from_iter(servers[..7].iter().map(start_server));
    wait_until("seven servers serve after a clean stop", is_readable);
    // W acknowledgements show that each of the seven has durably synced in this boot.
    grid.run_with_input(&["put", "-", &target], b"contents").expect_text();

    processes.clear();
    processes.extend(servers[..7].iter().map(start_server));
    wait_until("status names the awaited servers", || {
        let status = String::from_utf8(grid.run(&["status"]).stdout).unwrap();
        servers[7..].iter().all(|server| status.contains(&format!(" {} for ", server.id)))
    });
    grid.run(&["get", &target, "-"]).expect_failure(4, "unavailable");
    processes.push(start_server(&servers[7]));
    wait_until("eight servers serve after an unclean stop", is_readable);
}

#[test]
fn restore_over_the_existing_files_is_detected_once() {
    let grid = Grid::start_with_options(&["--servers", "10", "--racks", "10", "--no-manager"]);
    let target = grid.put_data(b"original");
    grid.wait_until_current(&target);
    // The servers do not restart before the restore, so the backup has their latest boot history.
    back_up_disks(&grid.list_servers()[..2]);
    grid.run_with_input(&["put", "-", &target], b"replaced").expect_text();
    std::thread::sleep(Duration::from_millis(200));
    let servers = grid.list_servers();
    grid.kill_servers(&servers[..3]);
    for (Server { data_directory, .. }, option) in servers.iter().zip(["-a", "-r"]) {
        let source = data_directory.with_extension("backup").join(".");
        assert!(
            Command::new("cp")
                .arg(option)
                .args([&source, data_directory])
                .status()
                .unwrap()
                .success()
        );
    }
    let count_detections = |server: &Server| {
        let log = fs::read_to_string(server.data_directory.with_file_name("server.log")).unwrap();
        log.matches("the data directory is a copy").count()
    };
    for _ in 0..2 {
        grid.restart_servers();
        assert_eq!(Vec::from_iter(servers[..3].iter().map(count_detections)), [1, 1, 0]);
        grid.assert_contents(&target, b"replaced");
        grid.kill_servers(&grid.list_servers()[..3]);
    }
}

#[test]
fn change_of_owner_is_no_restore() {
    let grid = Grid::start_with_options(&["--servers", "10", "--racks", "10", "--no-manager"]);
    grid.wait_until_current(&grid.put_data(b"contents"));
    let servers = grid.list_servers();
    grid.kill_servers(&servers[..1]);
    std::thread::sleep(Duration::from_millis(200));
    let (directory, user_id) = (&servers[0].data_directory, rustix::process::geteuid().as_raw());
    std::os::unix::fs::chown(directory.join("log"), Some(user_id), None).unwrap();
    grid.restart_servers();
    let log = fs::read_to_string(directory.with_file_name("server.log")).unwrap();
    assert!(!log.contains("is a copy"), "a change of the owner counts as a restore");
}

fn run_program(program: &str, options: &str, paths: &[&Path]) {
    assert!(Command::new(program).args(options.split(' ')).args(paths).status().unwrap().success());
}

/// Kills a server, removes the files that no earlier release writes, and calls `change_directory`
/// with its data directory and a backup from before its last write. Returns whether its next start
/// reports a restore.
fn detect_restore_at_upgrade(change_directory: impl Fn(&Path, &Path)) -> bool {
    let grid = Grid::start_with_options(&["--servers", "10", "--racks", "10", "--no-manager"]);
    let target = grid.put_data(b"original");
    grid.wait_until_current(&target);
    let servers = &grid.list_servers()[..1];
    back_up_disks(servers);
    grid.run_with_input(&["put", "-", &target], b"replaced").expect_text();
    grid.wait_until_current(&target);
    grid.kill_servers(servers);
    let directory = &servers[0].data_directory;
    let backup_directory = directory.with_extension("backup");
    for name in ["log-end", "write-stamp", "server-id"] {
        fs::remove_file(directory.join(name)).unwrap();
        fs::remove_file(backup_directory.join(name)).unwrap();
    }
    std::thread::sleep(Duration::from_millis(200));
    change_directory(directory, &backup_directory);
    grid.restart_servers();
    fs::read_to_string(directory.with_file_name("server.log")).unwrap().contains("is a copy")
}

#[test]
fn restore_in_place_before_an_upgrade_is_detected() {
    assert!(detect_restore_at_upgrade(|directory, backup_directory| {
        run_program("cp", "-a --sparse=never", &[&backup_directory.join("."), directory]);
    }));
}

/// The restore in the test above leaves the same times and allocations.
#[test]
#[should_panic(expected = "a change of the owner counts as a restore")]
fn change_of_owner_before_an_upgrade_is_no_restore() {
    let is_restore = detect_restore_at_upgrade(|directory, _| {
        run_program("chown", &format!("-R {}", rustix::process::geteuid().as_raw()), &[directory]);
    });
    assert!(!is_restore, "a change of the owner counts as a restore");
}
