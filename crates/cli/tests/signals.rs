//! SIGHUP, which a closed terminal and reload scripts send.

mod common;

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use common::{Grid, Outcome, generate_data, send_signal};
use rustix::process::Signal;

#[test]
fn services_keep_running() {
    let grid = Grid::start();
    let (capability, servers) = (&grid.put_data(b"contents"), grid.list_servers());
    grid.signal_servers(&servers, Signal::HUP);
    grid.assert_contents(capability, b"contents");
    assert_eq!(grid.list_servers(), servers);

    let arguments = ["nbd", capability, "--listen", "127.0.0.1:0"];
    let mut export = grid.build_command(&arguments).spawn().unwrap();
    // Standard error closes after this line, as it does with its terminal.
    BufReader::new(export.stderr.take().unwrap()).read_line(&mut String::new()).unwrap();
    send_signal(export.id(), Signal::HUP);
    grid.assert_contents(capability, b"contents");
    assert_eq!(export.try_wait().unwrap(), None);
    send_signal(export.id(), Signal::TERM);
    assert_eq!(export.wait().unwrap().code(), Some(0));
}

/// Returns a command that starts with the disposition of SIGHUP that `env_option` sets.
fn build_with_disposition(grid: &Grid, env_option: &str, arguments: &[&str]) -> Command {
    let (inner, mut command) = (grid.build_command(arguments), Command::new("env"));
    command.arg(env_option).arg(inner.get_program()).args(inner.get_args());
    command.envs(inner.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.current_dir(grid.get_directory());
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

#[test]
fn transfer_cleans_up_unless_it_inherits_an_ignored_signal() {
    let grid = Grid::start();
    fs::write(grid.get_path("input"), generate_data(48 << 20)).unwrap();
    let capability = &grid.run(&["put", "input"]).expect_text();
    fs::create_dir(grid.get_path("output")).unwrap();
    let count_files = || fs::read_dir(grid.get_path("output")).unwrap().count();
    let arguments = ["get", capability, "output/file"];
    let build_command = || build_with_disposition(&grid, "--default-signal=HUP", &arguments);
    let child = common::start_paused_download(&grid.get_path("output"), build_command);
    send_signal(child.id(), Signal::HUP);
    send_signal(child.id(), Signal::CONT);
    Outcome::wait_for_child(child).expect_failure(129, "interrupted");
    assert_eq!(count_files(), 0);

    let (data, arguments) = (generate_data(1 << 20), ["put", "-", capability]);
    let mut child =
        build_with_disposition(&grid, "--ignore-signal=HUP", &arguments).spawn().unwrap();
    // The data exceeds the pipe's capacity, so the command is reading when this returns.
    child.stdin.as_mut().unwrap().write_all(&data).unwrap();
    send_signal(child.id(), Signal::HUP);
    Outcome::wait_for_child(child).expect_text();
    grid.assert_contents(capability, &data);
}
