//! Servers in a sandbox that refuses io_uring, as many container runtimes do.

mod common;

use std::process::{Command, Stdio};

use common::{Grid, generate_data, run_command, wait_until};

/// Returns a command in which `system_call` fails with `EPERM`, for its descendants too.
fn build_restricted_command(grid: &Grid, system_call: &str, arguments: &[&str]) -> Command {
    let mut command = Command::new("strace");
    command
        .args(["-f", "--seccomp-bpf", "-o", "trace", "-e", &format!("trace={system_call}")])
        .args(["-e", &format!("inject={system_call}:error=EPERM"), env!("CARGO_BIN_EXE_truckee")])
        .args(arguments)
        .current_dir(grid.get_directory());
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

#[test]
fn servers_run_without_io_uring_and_exit_if_it_fails() {
    let grid = Grid::start();
    let old_data = generate_data(1 << 20);
    let old_capability =
        run_command(&mut grid.build_command(&["put", "-"]), &old_data).expect_text();
    let holders = grid.list_share_servers(&old_capability);
    grid.kill_servers(&holders[..1]);
    // The missed version makes the server use its disk at once.
    grid.run_with_input(&["write", &old_capability, "--offset=0"], &old_data[..1]).expect_text();
    let arguments = ["server", &format!("--config=servers/{}/server.toml", holders[0].id)];
    run_command(&mut build_restricted_command(&grid, "io_uring_enter", &arguments), b"")
        .expect_failure(1, "io_uring");
    grid.run(&["local", "down", "."]).expect_text();

    let mut tracer =
        build_restricted_command(&grid, "io_uring_setup", &["local", "up", "."]).spawn().unwrap();
    wait_until("the restarted grid serves the file", || {
        grid.run(&["get", &old_capability, "-"]).stdout == old_data
    });
    let new_data = generate_data(1 << 20);
    let new_capability =
        run_command(&mut grid.build_command(&["put", "-"]), &new_data).expect_text();
    assert!(grid.run(&["get", &new_capability, "-"]).expect_bytes() == new_data);
    let read_trace = || std::fs::read_to_string(grid.get_path("trace")).unwrap();
    wait_until("`local up` has exited", || read_trace().contains("exited with 0"));
    grid.run(&["local", "down", "."]).expect_text();
    tracer.wait().unwrap();
    assert!(read_trace().contains("(INJECTED)"));
}
