//! An entry that moves within the source during a sync is copied, and no other change repeats the walk.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::common::Outcome;
use crate::harness::*;
use crate::restores::run_with_pause;

/// The walk lists this directory long after it has created the marker.
fn build_deep_path() -> String {
    ["work"; 40].join("/")
}

#[test]
fn entries_that_move_during_a_backup_are_copied_to_their_new_paths() {
    let (grid, deep_path) = (start_grid(), build_deep_path());
    for name in ["final/reel", "notes", "obsolete"] {
        write_file(&grid, &format!("tree/{deep_path}/{name}"), name);
    }
    run_lines(&grid, &["sync tree main:show", "sync main:show output", "mkdir main:show/marker"]);
    run_lines(&grid, &[&format!("rm main:show/{deep_path}/obsolete")]);
    let has_marker = || grid.get_path("output/marker").exists();
    let outcome = run_with_pause(&grid, "sync -v --delete main:show output", has_marker, || {
        for name in ["final", "notes"] {
            run_lines(&grid, &[&format!("mv main:show/{deep_path}/{name} main:show/{name}")]);
        }
    });
    outcome.expect_failure(0, "walked again");
    for name in ["final/reel", "notes"] {
        assert_eq!(fs::read_to_string(grid.get_path("output").join(name)).unwrap(), name);
    }
    assert_eq!(fs::read_dir(grid.get_path("output").join(deep_path)).unwrap().count(), 0);
}

#[test]
fn local_directory_that_moves_during_an_upload_is_copied_to_its_new_path() {
    let (grid, deep_path) = (start_grid(), build_deep_path());
    write_file(&grid, &format!("tree/{deep_path}/final/reel"), "reel");
    run_lines(&grid, &["sync tree main:show"]);
    fs::create_dir(grid.get_path("tree/marker")).unwrap();
    let has_marker = || list_names(&grid, "main:show").contains("marker");
    let outcome = run_with_pause(&grid, "sync -v --delete tree main:show", has_marker, || {
        let old_path = grid.get_path(&format!("tree/{deep_path}/final"));
        fs::rename(old_path, grid.get_path("tree/final")).unwrap();
    });
    outcome.expect_failure(0, "walked again");
    grid.assert_contents("main:show/final/reel", b"reel");
}

#[test]
fn new_and_removed_entries_of_a_busy_source_neither_fail_nor_repeat_the_walk() {
    let (grid, deep_path) = (start_grid(), build_deep_path());
    write_file(&grid, &format!("tree/{deep_path}/removed"), "removed");
    write_file(&grid, "tree/slot", "file");
    run_lines(&grid, &["sync tree main:show"]);
    fs::remove_file(grid.get_path("tree/slot")).unwrap();
    write_file(&grid, "tree/slot/child", "child");
    fs::create_dir(grid.get_path("tree/marker")).unwrap();
    let has_marker = || list_names(&grid, "main:show").contains("marker");
    let outcome = run_with_pause(&grid, "sync -v --delete tree main:show", has_marker, || {
        write_file(&grid, "tree/new", "new");
        fs::remove_file(grid.get_path(&format!("tree/{deep_path}/removed"))).unwrap();
    });
    let errors = outcome.expect_failure(0, "changes");
    assert!(!errors.contains("walked again"), "{errors}");
    grid.assert_contents("main:show/slot/child", b"child");
    // The source had the file when the first run began.
    assert_eq!(list_names(&grid, &format!("main:show/{deep_path}")), "removed");
    run_lines(&grid, &["sync --delete tree main:show"]);
    assert_eq!(list_names(&grid, &format!("main:show/{deep_path}")), "");
}

/// The replacement has another identity, so the scan takes it for a new file.
#[test]
fn file_that_moves_and_is_replaced_during_an_upload_keeps_a_copy() {
    let (grid, deep_path) = (start_grid(), build_deep_path());
    write_file(&grid, &format!("tree/{deep_path}/notes"), "notes");
    run_lines(&grid, &["sync tree main:show"]);
    fs::create_dir(grid.get_path("tree/marker")).unwrap();
    let has_marker = || list_names(&grid, "main:show").contains("marker");
    let outcome = run_with_pause(&grid, "sync -v --delete tree main:show", has_marker, || {
        write_file(&grid, "replacement", "edited");
        for old_path in [&format!("tree/{deep_path}/notes"), "replacement"] {
            fs::rename(grid.get_path(old_path), grid.get_path("tree/notes")).unwrap();
        }
    });
    outcome.expect_failure(0, "changes");
    let directories = ["main:show", &format!("main:show/{deep_path}")];
    let has_copy = directories.iter().any(|it| list_names(&grid, it).contains("notes"));
    assert!(has_copy, "the file has no copy");
}

/// The walk has listed `tree` before it creates the marker, and reaches the deepest directory much later.
#[test]
fn symbolic_link_that_replaces_a_source_directory_is_not_followed() {
    let (grid, deep_path) = (start_grid(), build_deep_path());
    write_file(&grid, &format!("tree/{deep_path}/notes"), "notes");
    write_file(&grid, &format!("private/{deep_path}/salaries"), "salaries");
    run_lines(&grid, &["sync tree main:show"]);
    fs::create_dir(grid.get_path("tree/marker")).unwrap();
    let has_marker = || list_names(&grid, "main:show").contains("marker");
    let outcome = run_with_pause(&grid, "sync -v --delete tree main:show", has_marker, || {
        fs::rename(grid.get_path("tree/work"), grid.get_path("moved")).unwrap();
        std::os::unix::fs::symlink("../private/work", grid.get_path("tree/work")).unwrap();
    });
    assert_eq!(list_names(&grid, &format!("main:show/{deep_path}")), "notes");
    outcome.expect_failure(1, "a symbolic link has replaced");
}

#[test]
fn symbolic_link_that_replaces_a_destination_directory_is_not_followed() {
    let (grid, deep_path) = (start_grid(), build_deep_path());
    write_file(&grid, &format!("tree/{deep_path}/notes"), "notes");
    run_lines(&grid, &["sync tree main:show", "sync main:show output"]);
    run_lines(&grid, &["mkdir main:show/marker", &format!("put - main:show/{deep_path}/new")]);
    let outside_path = grid.get_path(&format!("private/{deep_path}"));
    fs::create_dir_all(&outside_path).unwrap();
    let has_marker = || grid.get_path("output/marker").exists();
    let outcome = run_with_pause(&grid, "sync -v main:show output", has_marker, || {
        fs::rename(grid.get_path("output"), grid.get_path("moved")).unwrap();
        std::os::unix::fs::symlink("private", grid.get_path("output")).unwrap();
    });
    let file_count = fs::read_dir(outside_path).unwrap().count();
    assert_eq!(file_count, 0, "the sync has written outside its destination");
    outcome.expect_failure(1, "a symbolic link has replaced");
}

/// Bug 288. `strace` stops the command whenever it has opened one of two directories, and the file moves to
/// the other one before the listing.
#[test]
#[should_panic(expected = "the file has no copy")]
fn file_that_moves_during_the_first_scan_and_the_walk_keeps_a_copy() {
    let grid = start_grid();
    write_file(&grid, "tree/work/notes", "notes");
    let root = grid.get_path("tree").canonicalize().unwrap();
    let (subdirectory, source) = (root.join("work"), root.to_str().unwrap());
    grid.run(&["sync", source, "main:show"]).expect_text();
    grid.assert_contents("main:show/work/notes", b"notes");
    let sync = grid.build_command(&["sync", "--delete", source, "main:show"]);
    // `timeout` kills its whole process group, which includes a stopped command.
    let mut command = Command::new("timeout");
    command.args(["--signal=KILL", "300", "strace"]);
    command.args(["-f", "-o", "/dev/stdout", "-e", "trace=openat"]);
    command.args(["-e", "inject=openat:signal=SIGSTOP", "-P", source, "-P"]).arg(&subdirectory);
    command.arg(sync.get_program()).args(sync.get_args()).current_dir(grid.get_directory());
    command.envs(sync.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();

    let (mut file_path, mut move_count) = (subdirectory.join("notes"), 0);
    let mut pending_move = None;
    for line in BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap) {
        let Some(thread_id) = line.split(' ').next().and_then(|it| it.parse().ok()) else {
            continue;
        };
        if line.contains("openat(") {
            let directory = if line.contains("tree/work\"") { &root } else { &subdirectory };
            pending_move = Some((thread_id, directory.join("notes")));
        } else if line.contains("stopped by SIGSTOP")
            && let Some((_, new_path)) = pending_move.take_if(|(id, _)| *id == thread_id)
        {
            move_count += usize::from(new_path != file_path);
            fs::rename(&file_path, &new_path).unwrap();
            file_path = new_path;
            kill(Pid::from_raw(thread_id), Signal::SIGCONT).unwrap();
        }
    }
    let outcome = Outcome::wait_for_child(child);
    assert!(outcome.exit_code.is_some(), "the sync has timed out: {}", outcome.stderr);
    assert!(move_count >= 3, "move_count={move_count}: {}", outcome.stderr);
    let has_copy =
        ["main:show", "main:show/work"].iter().any(|it| list_names(&grid, it).contains("notes"));
    assert!(has_copy || outcome.exit_code != Some(0), "the file has no copy");
    assert!(has_copy, "a failed run has removed the copy: {}", outcome.stderr);
}
