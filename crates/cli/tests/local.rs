//! `truckee local` and `truckee demo`.

mod common;

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpListener;
use std::process::Command;

use common::{Grid, build_command, generate_data, run_command};
use rustix::process::Signal;

#[test]
fn demo_verifies_its_file_and_leaves_no_grid() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let output = run_command(build_command(&["demo"]).env("TMPDIR", directory.path()), &[]);
    let output = output.expect_text();
    assert_eq!(output.matches("every byte matches").count(), 2, "{output}");
    assert_eq!(output.matches("Killed rack").count(), 2, "{output}");
    let names = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(names.filter(|name| name.to_string_lossy().contains("demo")).count(), 0);
}

#[test]
fn up_restarts_only_stopped_servers_on_their_ports() {
    let grid = Grid::start();
    let data = generate_data(100_000);
    let capability = grid.put_data(&data);
    let before = grid.list_servers();
    assert_eq!(before.iter().map(|server| &server.rack).collect::<BTreeSet<_>>().len(), 12);

    grid.kill_servers(&before[..2]);
    assert_eq!(grid.list_servers()[0].pid, None);
    fs::remove_dir_all(&before[0].data_directory).unwrap();
    grid.restart_servers();
    let after = grid.list_servers();
    assert_eq!(after[2..], before[2..]);
    assert!(after[0].pid.is_some() && after[0].address == before[0].address);

    grid.signal_servers(&after[..1], Signal::STOP);
    grid.stop_servers();
    assert!(grid.list_servers().iter().all(|server| server.pid.is_none()));
    grid.restart_servers();
    grid.assert_contents(&capability, &data);
}

#[test]
fn stale_pid_file_never_signals_another_process() {
    let grid = Grid::start_with_options(&["--servers", "2"]);
    grid.stop_servers();
    let mut unrelated = Command::new("sleep").arg("600").spawn().unwrap();
    fs::write(grid.get_path("servers/server-01/server.pid"), unrelated.id().to_string()).unwrap();
    fs::write(grid.get_path("servers/server-02/server.pid"), "garbage").unwrap();
    assert!(grid.list_servers().iter().all(|server| server.pid.is_none()));
    grid.stop_servers();
    grid.restart_servers();
    let exit_status = unrelated.try_wait().unwrap();
    unrelated.kill().and_then(|()| unrelated.wait()).unwrap();
    assert_eq!(exit_status, None);
    assert!(grid.list_servers().iter().all(|server| server.pid.is_some()));
}

#[test]
fn grids_that_start_at_once_have_distinct_ports() {
    let grids = std::thread::scope(|scope| {
        let start_grid = || Grid::start_with_options(&["--servers", "3"]);
        [(); 6].map(|()| scope.spawn(start_grid)).map(|thread| thread.join().unwrap())
    });
    let servers = grids.iter().flat_map(Grid::list_servers);
    assert_eq!(servers.map(|server| server.address).collect::<BTreeSet<_>>().len(), 18);
}

#[test]
fn up_names_the_cause_when_it_cannot_start() {
    let grid = Grid::start_with_options(&["--servers", "2"]);
    grid.run(&["local", "up", ".", "--servers", "3"]).expect_failure(1, "has 2 servers");
    grid.run(&["local", "up", "other", "--racks", "13"]).expect_failure(2, "above --servers 12");
    grid.run(&["local", "status", "servers"]).expect_failure(1, "holds no grid");
    grid.stop_servers();
    let address = &grid.list_servers()[1].address;
    let _listener = TcpListener::bind(address).unwrap();
    grid.run(&["local", "up", "."]).expect_failure(1, address);
}
