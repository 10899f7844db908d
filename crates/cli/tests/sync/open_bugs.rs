//! Expected failures of `sync` and `snapshot restore`. `journal/bugs` has a file for each.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::UNIX_EPOCH;

use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;

use crate::common::{Grid, Outcome, wait_until};
use crate::harness::*;
use crate::leases::lock_during_removals;

/// Bug 155.
#[test]
#[should_panic(expected = "all entries beside the locked file are removed")]
fn lock_stops_the_removals_beside_it_that_have_not_begun() {
    let grid = start_grid();
    let _ = lock_during_removals(&grid, "sync -v --delete tree main:");
    assert_ne!(
        list_names(&grid, "main:"),
        "lock",
        "all entries beside the locked file are removed"
    );
}

/// A `bindfs` process. Dropping it unmounts.
struct Export {
    process: Child,
    mount_point: PathBuf,
}

impl Export {
    /// Mounts `source`, which has the entry `file`, at `mount_point`.
    fn mount_directory(source: &Path, mount_point: PathBuf) -> Self {
        fs::create_dir(&mount_point).unwrap();
        let mut command = Command::new("bindfs");
        command.args(["-f", "--no-allow-other", "-o", "attr_timeout=0,entry_timeout=0"]);
        let process = command.arg(source).arg(&mount_point).spawn().unwrap();
        let export = Self { process, mount_point };
        wait_until("bindfs has mounted", || export.mount_point.join("file").exists());
        export
    }

    fn send_signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.process.id() as i32), signal).unwrap();
    }
}

impl Drop for Export {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
        _ = Command::new("fusermount3").arg("-uz").arg(&self.mount_point).status();
    }
}

/// Bug 381. The source is an export of a tmpfs, as of a network file system. A write to that tmpfs has set
/// the file's times, and then waits for its buffer, which maps a file of a stopped `bindfs`.
#[test]
#[should_panic(expected = "a later sync has kept the old bytes")]
fn write_that_is_in_progress_behind_an_export_is_copied() {
    let (grid, directory) = (start_grid(), tempfile::tempdir_in("/dev/shm").unwrap());
    fs::write(directory.path().join("file"), "draft").unwrap();
    write_file(&grid, "tree/file", "final");
    let _source = Export::mount_directory(directory.path(), grid.get_path("source"));
    let input = Export::mount_directory(&grid.get_path("tree"), grid.get_path("input"));
    let input_file = fs::File::open(grid.get_path("input/file")).unwrap();
    #[expect(unsafe_code, reason = "a mapping has no safe constructor")]
    // SAFETY: no process writes the file.
    let mapping = unsafe { memmap2::Mmap::map(&input_file) }.unwrap();
    // A child that inherits the descriptor would wait for the stopped `bindfs` at its `exec`.
    drop(input_file);
    let file = fs::File::options().write(true).open(directory.path().join("file")).unwrap();
    file.set_modified(UNIX_EPOCH).unwrap();
    let line = ["sync", "source/file", "main:"];
    input.send_signal(Signal::SIGSTOP);
    // It returns once all threads have stopped.
    waitpid(Pid::from_raw(input.process.id() as i32), Some(WaitPidFlag::WUNTRACED)).unwrap();
    std::thread::scope(|scope| {
        // A panic drops it, which ends the write.
        let input = input;
        let writer = scope.spawn(|| file.write_all_at(&mapping, 0).unwrap());
        wait_until("the write has begun", || file.metadata().unwrap().mtime() != 0);
        grid.run(&line).expect_text();
        input.send_signal(Signal::SIGCONT);
        writer.join().unwrap();
    });
    assert_eq!(fs::read(grid.get_path("source/file")).unwrap(), b"final");
    grid.run(&line).expect_text();
    let contents = grid.run(&["get", "main:file", "-"]).expect_text();
    assert_ne!(contents, "draft", "a later sync has kept the old bytes");
    assert_eq!(contents, "final");
}

/// Syncs `main:show` to a new directory, whose subdirectory `work` becomes a link to `private` after the
/// status call of it with `call_index`. Returns whether the command has made that many.
fn replace_directory_after_status_call(grid: &Grid, call_index: usize) -> bool {
    let output = grid.get_directory().canonicalize().unwrap().join(format!("output{call_index}"));
    let subdirectory = output.join("work");
    fs::create_dir_all(&subdirectory).unwrap();
    let sync = grid.build_command(&["sync", "main:show", output.to_str().unwrap()]);
    // `timeout` kills its whole process group, which includes a stopped command.
    let mut command = Command::new("timeout");
    command.args(["--signal=KILL", "300", "strace", "-f", "-o", "/dev/stdout"]);
    command
        .args(["-e", "trace=statx", "-e", "inject=statx:signal=SIGSTOP", "-P"])
        .arg(&subdirectory);
    command.arg(sync.get_program()).args(sync.get_args()).current_dir(grid.get_directory());
    command.envs(sync.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut call_count, mut calling_thread) = (0, None);
    for line in BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap) {
        let Some(thread_id) = line.split(' ').next().and_then(|it| it.parse().ok()) else {
            continue;
        };
        if line.contains("statx(") {
            calling_thread = Some(thread_id);
        } else if line.contains("stopped by SIGSTOP")
            && calling_thread.take_if(|id| *id == thread_id).is_some()
        {
            if call_count == call_index {
                fs::rename(&subdirectory, grid.get_path(&format!("moved{call_index}"))).unwrap();
                symlink("../private", &subdirectory).unwrap();
            }
            call_count += 1;
            kill(Pid::from_raw(thread_id), Signal::SIGCONT).unwrap();
        }
    }
    let outcome = Outcome::wait_for_child(child);
    assert!(outcome.exit_code.is_some(), "the sync has timed out: {}", outcome.stderr);
    call_count > call_index
}

/// Bug 392. `strace` stops the command between each check of the directory and the change that follows.
#[test]
#[should_panic(expected = "the sync has written outside its destination")]
fn symbolic_link_that_replaces_a_checked_destination_directory_is_not_followed() {
    let grid = start_grid();
    run_lines(&grid, &["mkdir main:show", "mkdir main:show/work", "mkdir main:show/work/new"]);
    fs::create_dir(grid.get_path("private")).unwrap();
    for call_index in (0..).take_while(|index| replace_directory_after_status_call(&grid, *index)) {
        let entry_count = fs::read_dir(grid.get_path("private")).unwrap().count();
        assert_eq!(entry_count, 0, "the sync has written outside its destination at {call_index}");
    }
}
