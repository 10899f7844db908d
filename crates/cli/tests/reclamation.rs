//! Failed and killed uploads leave no file that nobody can free.

mod common;

use std::fs;
use std::io::{self, PipeReader, Write};
use std::process::{Child, Command};
use std::time::UNIX_EPOCH;

use common::{Grid, Outcome, generate_data, wait_until};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::Signal;
use truckee_client::Error;
use truckee_directory::{Directories, Owner};

/// Starts a grid that has room for the local file `large` once, but not twice.
fn start_small_grid() -> Grid {
    let grid = Grid::start_with_options(&["--servers", "10", "--capacity", "80MiB"]);
    fs::write(grid.get_path("large"), generate_data(24 << 20)).unwrap();
    grid
}

/// Starts a `put` without a target, and returns once it blocks on printing its capability.
fn start_blocked_put(grid: &Grid) -> (Child, PipeReader) {
    start_blocked_command(grid.build_command(&["put", "large"]))
}

fn start_blocked_command(mut command: Command) -> (Child, PipeReader) {
    let (reader, mut writer) = io::pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(&[0; 4096]).is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    let mut child = command.stdout(writer).spawn().unwrap();
    wait_until("put prints", || {
        assert!(child.try_wait().unwrap().is_none(), "put has failed");
        fs::read_to_string(format!("/proc/{}/wchan", child.id())).unwrap().contains("pipe_w")
    });
    (child, reader)
}

#[test]
fn put_deletes_a_file_whose_capability_it_cannot_print() {
    let grid = start_small_grid();
    let (child, reader) = start_blocked_put(&grid);
    grid.run(&["put", "large"]).expect_failure(1, "no space");
    drop(reader);
    Outcome::wait_for_child(child).expect_failure(1, "cannot print the capability");
    wait_until("the space is free", || grid.run(&["put", "large"]).exit_code == Some(0));
}

#[test]
fn put_that_is_killed_after_its_commit_leaves_a_file_that_the_user_can_free() {
    let grid = start_small_grid();
    let (mut child, _reader) = start_blocked_put(&grid);
    child.kill().and_then(|()| child.wait()).unwrap();
    let mut grids = fs::read_dir(grid.get_path("user-config/truckee/unconfirmed")).unwrap();
    let directory = grids.next().unwrap().unwrap().path();
    let path = fs::read_dir(&directory).unwrap().next().unwrap().unwrap().path();
    fs::File::open(&path).unwrap().set_modified(UNIX_EPOCH).unwrap();
    let target = format!("@{}", path.display());
    grid.run(&["mkdir"]).expect_failure(0, &format!("truckee delete {target}"));
    grid.run(&["delete", &target]).expect_text();
    wait_until("the space is free", || grid.run(&["put", "large"]).exit_code == Some(0));
    assert_eq!(fs::read_dir(directory).unwrap().count(), 1);
}

#[test]
fn next_put_repeats_a_deletion_that_an_outage_prevented() {
    let grid = start_small_grid();
    let ((child, reader), servers) = (start_blocked_put(&grid), grid.list_servers());
    grid.signal_servers(&servers, Signal::STOP);
    drop(reader);
    let outcome = Outcome::wait_for_child(child);
    grid.signal_servers(&servers, Signal::CONT);
    outcome.expect_failure(1, "cannot print the capability");
    wait_until("the space is free", || grid.run(&["put", "large"]).exit_code == Some(0));
    let mut grids = fs::read_dir(grid.get_path("user-config/truckee/abandoned")).unwrap();
    let directory = grids.next().unwrap().unwrap().path();
    // A deletion can take effect after its command has stopped waiting for it.
    wait_until("the record of the file is removed", || {
        drop(grid.run(&["put", "large"]));
        fs::read_dir(&directory).unwrap().count() == 0
    });
}

fn kill_copy_at_first_read(grid: &Grid, root: &str, source_bytes: usize) {
    fs::create_dir_all(grid.get_path("tree")).unwrap();
    fs::write(grid.get_path("tree/source"), generate_data(source_bytes)).unwrap();
    let (copy, mut tracer) =
        (grid.build_command(&["cp", "-r", "tree/.", root]), Command::new("strace"));
    tracer.args(["-f", "-P", "tree/source", "-e", "inject=read:signal=KILL"]);
    tracer.arg(copy.get_program()).args(copy.get_args()).current_dir(grid.get_directory());
    tracer.envs(copy.get_envs().filter_map(|(name, value)| Some((name, value?))));
    assert_eq!(tracer.output().unwrap().status.code(), None, "cp was not killed");
}

#[tokio::test(flavor = "multi_thread")]
async fn directory_frees_the_files_of_a_killed_put_and_a_killed_copy() {
    let grid = Grid::start();
    let root = grid.run(&["mkdir"]).expect_text();
    let directories = Directories::new(grid.connect_client(), Default::default());
    let directory = directories.open_root(&root.parse().unwrap()).await.unwrap();
    let mut child = grid.build_command(&["put", "-", &format!("{root}/f")]).spawn().unwrap();
    while directory.list_owned_files().await.unwrap().is_empty() {
        assert!(child.try_wait().unwrap().is_none(), "put has failed");
    }
    child.kill().and_then(|()| child.wait()).unwrap();
    // A source of up to 256 KiB is read before its file is created, and a larger one afterwards.
    let count_files = || {
        let listing: serde_json::Value = grid.run(&["admin", "files", "--json"]).expect_json();
        listing["files"].as_array().unwrap().len()
    };
    kill_copy_at_first_read(&grid, &root, 1 << 20);
    let file_count = count_files();
    kill_copy_at_first_read(&grid, &root, 1 << 16);
    assert_eq!(count_files(), file_count, "the small copy has left a file");
    let files = directory.list_owned_files().await.unwrap();
    assert_eq!(directory.reclaim_creations().await.unwrap(), 2);
    for owned in files {
        let file = directories.get_client().open_file(&owned.capability).await.unwrap();
        assert!(
            owned.owner == Owner::Creation
                && matches!(file.get_status().await, Err(Error::Deleted))
        );
    }
}

#[test]
fn put_that_cannot_record_its_capability_prints_it_before_the_commit() {
    let grid = Grid::start();
    fs::write(grid.get_path("small"), "contents").unwrap();
    let build_command = || {
        let mut command = grid.build_command(&["put", "small"]);
        command.env("XDG_CONFIG_HOME", grid.get_path("small"));
        command
    };
    let (mut child, _reader) = start_blocked_command(build_command());
    child.kill().and_then(|()| child.wait()).unwrap();
    let listing: serde_json::Value = grid.run(&["admin", "files", "--json"]).expect_json();
    let files = listing["files"].as_array().unwrap();
    assert!(files.iter().all(|file| file["version"].as_u64() < Some(1)), "{listing}");
    grid.assert_contents(
        &common::run_command(&mut build_command(), &[]).expect_text(),
        b"contents",
    );
}
