//! The descriptors that Linux closes when their program ends.

use std::fs;
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::Signal;

use crate::common::{Grid, send_signal, wait_until};
use crate::harness::{Mount, close_file, start_grid};
use crate::shell::{build_script, run_script};

/// A read of the old size gets `ESTALE` if a larger rewrite has followed its `fstat`.
fn has_contents(path: &Path, expected: &[u8]) -> bool {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::StaleNetworkFileHandle => false,
        result => result.unwrap() == expected,
    }
}

#[test]
fn only_a_normal_exit_completes_a_rewrite() {
    let (grid, root) = start_grid();
    let mount = Mount::start_in_shared_namespace(&grid, &root);
    for (name, signal) in
        [("kill", Some(Signal::KILL)), ("term", Some(Signal::TERM)), ("exit", None)]
    {
        fs::write(mount.get_path(name), "saved").unwrap();
        // `tee` opens the file itself, and copies each line to it after standard output.
        let mut command = Command::new("tee");
        command.arg(mount.get_path(name)).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        child.stdin.as_mut().unwrap().write_all(b"partial\n").unwrap();
        BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        wait_until("the line is buffered", || has_contents(&mount.get_path(name), b"partial\n"));
        signal.inspect(|signal| send_signal(child.id(), *signal));
        child.wait().unwrap();
        if signal.is_none() {
            grid.assert_contents(&format!("{root}/{name}"), b"partial\n");
            continue;
        }
        grid.assert_contents(&format!("{root}/{name}"), b"saved");
        assert_eq!(fs::read(mount.find_unsaved_path().join("data")).unwrap(), b"partial\n");
        fs::rename(mount.get_path(name), mount.get_path(&format!("{name}.moved"))).unwrap();
    }
}

#[test]
fn killed_child_leaves_the_rewrite_to_its_parent() {
    let (grid, root) = start_grid();
    let mount = Mount::start_in_shared_namespace(&grid, &root);
    fs::write(mount.get_path("log"), "saved").unwrap();
    let mut log = fs::File::create(mount.get_path("log")).unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", "echo child; kill -9 $$"]).stdout(log.try_clone().unwrap());
    assert!(!command.status().unwrap().success());
    log.write_all(b"parent").and_then(|()| log.sync_all()).unwrap();
    grid.assert_contents(&format!("{root}/log"), b"child\nparent");
}

/// `/proc/TID/stat` shows an exit status of 0 to a mount that may not trace the process.
fn assert_hidden_signal_keeps_the_old_contents(signal: Signal) {
    let (grid, root) = start_grid();
    let (mount, mut command) = if rustix::process::geteuid().is_root() {
        let mut command = Command::new("tee");
        command.uid(65534).gid(65534);
        (Mount::start_without_ptrace_capability(&grid, &root), command)
    } else {
        // Only root can change the user. Linux also hides the status of an execute-only program.
        let program_path = grid.get_path("tee");
        let mut install = Command::new("sh");
        install.args(["-c", r#"install -m 111 "$(command -v tee)" "$0""#]).arg(&program_path);
        assert!(install.status().unwrap().success());
        (Mount::start_in_shared_namespace(&grid, &root), Command::new(program_path))
    };
    assert_signal_keeps_the_old_contents((&grid, &root, &mount), &mut command, signal);
}

#[test]
fn killed_save_of_another_user_keeps_the_old_contents() {
    assert_hidden_signal_keeps_the_old_contents(Signal::KILL);
}

/// A known bug: Linux dequeues a signal that can dump core, so the crash looks like another thread's `exit`.
#[test]
#[should_panic(expected = "the prefix of a killed save was published")]
fn crashed_save_of_another_user_keeps_the_old_contents() {
    assert_hidden_signal_keeps_the_old_contents(Signal::ABORT);
}

/// Restores the newest retained version of `target`, and checks that it has the `expected` contents.
#[track_caller]
pub fn assert_newest_version_is_restorable(grid: &Grid, target: &str, expected: &[u8]) {
    let listing: serde_json::Value = grid.run(&["version", "list", target, "--json"]).expect_json();
    let version = listing["versions"][0]["version"].to_string();
    wait_until("the mount's lease has ended", || {
        grid.run(&["version", "restore", target, &version]).exit_code == Some(0)
    });
    grid.assert_contents(target, expected);
}

/// Runs `script`, which overwrites `file` and is killed, and checks that the old contents are retained.
#[track_caller]
fn assert_killed_save_is_restorable(grid: &Grid, root: &str, mount: &Mount, script: &str) {
    fs::write(mount.get_path("file"), script).unwrap();
    fs::set_permissions(mount.get_path("file"), fs::Permissions::from_mode(0o640)).unwrap();
    assert!(!build_script("bash", &mount.get_path(""), script).status().unwrap().success());
    assert_newest_version_is_restorable(grid, &format!("{root}/file"), script.as_bytes());
    assert_eq!(fs::metadata(mount.get_path("file")).unwrap().permissions().mode(), 0o100640);
    assert_eq!(fs::read(mount.get_path("file")).unwrap(), script.as_bytes());
}

#[test]
fn killed_save_that_a_close_has_published_retains_the_old_contents() {
    let (grid, root) = start_grid();
    let mount = Mount::start_in_shared_namespace(&grid, &root);
    assert_killed_save_is_restorable(&grid, &root, &mount, "exec > file; echo partial; kill -9 $$");
    let mount = Mount::start_in_own_namespace(&grid, &root);
    assert_killed_save_is_restorable(&grid, &root, &mount, "exec > file; /bin/true; kill -9 $$");
    // `tee` closes no duplicate, so only its exit ends the rewrite.
    let script = "coproc { exec tee file; }; echo partial >&${COPROC[1]}; read -u ${COPROC[0]}; \
        kill -9 $COPROC_PID; wait; false";
    assert_killed_save_is_restorable(&grid, &root, &mount, script);
}

#[test]
fn restored_tree_keeps_its_retained_versions() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    let script =
        "mkdir queue; cd queue; echo 1 > job; echo 2 > job; mv job done; cd ..; rm -r queue";
    run_script(&mount.get_path(""), script);
    for options in [&[][..], &["--recursive"]] {
        grid.run(&[&["trash", "restore", &format!("{root}/queue")], options].concat())
            .expect_text();
        assert_eq!(run_script(&mount.get_path("queue"), "ls; cat done"), "done\n2");
    }
    assert_newest_version_is_restorable(&grid, &format!("{root}/queue/done"), b"1\n");
}

#[test]
fn close_retains_the_old_contents_if_its_process_or_a_child_has_a_duplicate() {
    let (grid, root) = start_grid();
    for name in ["own", "child"] {
        let mut mount = Mount::start_in_shared_namespace(&grid, &root);
        fs::write(mount.get_path(name), "saved").unwrap();
        let mut output = fs::File::create(mount.get_path(name)).unwrap();
        output.write_all(b"partial").unwrap();
        let (mut child, mut _duplicate) = (None, None);
        if name == "child" {
            child = Some(Command::new("cat").stdin(Stdio::piped()).stdout(output).spawn().unwrap());
        } else {
            _duplicate = Some(output.try_clone().unwrap());
            close_file(output).unwrap();
        }
        mount.stop_process(Signal::KILL);
        if let Some(mut child) = child {
            child.wait().unwrap();
        }
        assert_newest_version_is_restorable(&grid, &format!("{root}/{name}"), b"saved");
    }
}

/// Lets `command`, a `tee`, begin to overwrite a file, and ends it with `signal`.
fn assert_signal_keeps_the_old_contents(
    (grid, root, mount): (&Grid, &str, &Mount),
    command: &mut Command,
    signal: Signal,
) {
    let (path, target) = (mount.get_path("file"), format!("{root}/file"));
    fs::write(&path, "saved").unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o666)).unwrap();
    let mut child = command.arg(&path).stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    child.stdin.as_mut().unwrap().write_all(b"partial").unwrap();
    wait_until("the prefix is buffered", || has_contents(&path, b"partial"));
    grid.assert_contents(&target, b"saved");
    // `wait` would close the pipe, and let the program end by itself.
    let _input = child.stdin.take();
    send_signal(child.id(), signal);
    assert_eq!(child.wait().unwrap().signal(), Some(signal.as_raw()));
    if grid.run(&["get", &target, "-"]).expect_bytes() == b"partial" {
        assert_newest_version_is_restorable(grid, &target, b"saved");
        panic!("the prefix of a killed save was published");
    }
    grid.assert_contents(&target, b"saved");
}

/// A known bug: the `close` names no thread whose exit status the mount could read.
#[test]
#[should_panic(expected = "the prefix of a killed save was published")]
fn killed_save_outside_the_pid_namespace_keeps_the_old_contents() {
    let (grid, root) = start_grid();
    let mount = Mount::start_in_own_namespace(&grid, &root);
    assert_signal_keeps_the_old_contents(
        (&grid, &root, &mount),
        &mut Command::new("tee"),
        Signal::KILL,
    );
}

#[test]
fn child_does_not_publish_the_rewrite_of_many_threads() {
    let (grid, root) = start_grid();
    let mount = Mount::start_in_shared_namespace(&grid, &root);
    fs::write(mount.get_path("file"), "saved").unwrap();
    let output = fs::File::create(mount.get_path("file")).unwrap();
    for _ in 0..1100 {
        std::thread::scope(|scope| {
            scope.spawn(|| (&output).write_all(b"x")).join().unwrap().unwrap()
        });
    }
    assert!(Command::new("true").status().unwrap().success());
    grid.assert_contents(&format!("{root}/file"), b"saved");
}
