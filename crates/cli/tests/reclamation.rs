//! Failed and killed uploads leave no file that nobody can free.

mod common;

use std::fs;
use std::io::{self, PipeReader, Write};
use std::process::Child;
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
    let (reader, mut writer) = io::pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(&[0; 4096]).is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    let mut child = grid.build_command(&["put", "large"]).stdout(writer).spawn().unwrap();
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
    assert_eq!(fs::read_dir(grids.next().unwrap().unwrap().path()).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn directory_frees_the_files_of_a_killed_put_and_a_killed_copy() {
    let grid = Grid::start();
    let root = grid.run(&["mkdir"]).expect_text();
    let directories = Directories::new(grid.connect_client(), Default::default());
    let directory = directories.open_root(&root.parse().unwrap()).await.unwrap();
    fs::create_dir(grid.get_path("tree")).unwrap();
    fs::File::create(grid.get_path("tree/large")).unwrap().set_len(64 << 30).unwrap();
    let target = format!("{root}/f");
    let commands = [&["put", "-", &target][..], &["cp", "-r", "tree/.", &root]];
    for (index, arguments) in commands.into_iter().enumerate() {
        let mut child = grid.build_command(arguments).spawn().unwrap();
        while directory.list_owned_files().await.unwrap().len() == index {
            assert!(child.try_wait().unwrap().is_none(), "{} has failed", arguments[0]);
        }
        child.kill().and_then(|()| child.wait()).unwrap();
    }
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
