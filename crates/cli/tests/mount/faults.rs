//! A mount while the grid has no quorum.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use rustix::io::Errno;
use rustix::process::Signal;

use crate::common::wait_until;
use crate::harness::{Mount, assert_errno, close_file, read_range, start_grid};

/// Opens or creates `name`, and returns it with a lock.
fn open_locked_file(mount: &Mount, name: &str) -> File {
    let file = mount.open_or_create(name);
    file.lock().unwrap();
    file
}

#[test]
fn calls_fail_during_an_outage_and_succeed_after_it() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    for (name, contents) in [("file", "before"), ("idle", "")] {
        grid.run_with_input(&["put", "-", &format!("{root}/{name}")], contents.as_bytes())
            .expect_text();
    }
    let [file, other, idle] = ["file", "file", "idle"].map(|name| mount.open_or_create(name));
    file.write_all_at(b"leased", 0).unwrap();
    grid.kill_servers(&grid.list_servers()[..8]);

    assert_errno(read_range(&file, 0, 100), Errno::IO);
    assert_errno(idle.write_all_at(b"needs a lease", 0), Errno::IO);
    file.write_all_at(b"during", 0).unwrap();
    assert_errno(file.sync_all(), Errno::IO);
    assert_errno(close_file(other), Errno::IO);
    assert_errno(File::create(mount.get_path("new")), Errno::IO);

    grid.restart_servers();
    wait_until("fsync succeeds", || file.sync_all().is_ok());
    wait_until("creation succeeds", || fs::write(mount.get_path("new"), "after").is_ok());
    let observer = Mount::start(&grid, &root, &[]);
    assert_eq!(fs::read(observer.get_path("file")).unwrap(), b"during");
    assert_eq!(fs::read(observer.get_path("new")).unwrap(), b"after");
}

#[test]
fn indeterminate_commit_is_resolved_without_a_conflict() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    let file = open_locked_file(&mount, "file");
    // Paused servers keep their connections, so the proposal is sent and gets too few replies.
    let servers = grid.list_servers();
    // After a stall the mount may have closed them, and then sends nothing.
    wait_until("a commit is indeterminate", || {
        file.sync_all().unwrap();
        grid.signal_servers(&servers[..7], Signal::STOP);
        file.write_all_at(b"in doubt", 0).unwrap();
        let result = file.sync_all();
        grid.signal_servers(&servers[..7], Signal::CONT);
        assert_errno(result, Errno::IO);
        mount.read_log().contains("indeterminate")
    });

    file.write_all_at(b"no", 0).unwrap();
    wait_until("fsync succeeds", || file.sync_all().is_ok());
    assert_eq!(fs::read(Mount::start(&grid, &root, &[]).get_path("file")).unwrap(), b"no doubt");
}

#[test]
fn sigterm_during_an_outage_keeps_the_data_and_fails() {
    let (grid, root) = start_grid();
    let mut mount = Mount::start(&grid, &root, &[]);
    let file = open_locked_file(&mount, "file");
    grid.stop_servers();
    file.write_all_at(b"unsaved", 0).unwrap();
    assert_eq!(mount.stop_process(Signal::TERM), Some(1));
    assert!(!mount.is_mounted());
    assert_eq!(fs::read(mount.find_unsaved_path().join("data")).unwrap(), b"unsaved");
}

#[test]
#[ignore = "Linux may withhold the call, so `environments` runs it where that is certain"]
fn syncfs_fails_during_an_outage() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    let file = mount.open_or_create("file");
    file.write_all_at(b"leased", 0).and_then(|()| file.sync_all()).unwrap();
    grid.kill_servers(&grid.list_servers()[..8]);
    file.write_all_at(b"during", 0).unwrap();
    let result = rustix::fs::syncfs(&file);
    grid.restart_servers();
    wait_until("fsync succeeds", || file.sync_all().is_ok());
    assert_ne!(result, Ok(()), "syncfs has succeeded without a commit");
    assert_eq!(result, Err(Errno::IO));
}
