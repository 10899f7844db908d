//! The descriptors that Linux closes when their program ends.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use rustix::process::Signal;

use crate::common::{send_signal, wait_until};
use crate::harness::{Mount, start_grid};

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
        wait_until("the line is buffered", || {
            fs::read(mount.get_path(name)).unwrap() == b"partial\n"
        });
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
