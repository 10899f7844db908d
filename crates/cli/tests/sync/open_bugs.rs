//! Expected failures of `sync` and `snapshot restore`. `journal/bugs` has a file for each.

use std::fs;

use crate::harness::*;
use crate::leases::SharedLock;
use crate::restores::run_with_pause;

/// Bug 308. Both paths claim the copy of `scene`, so `draft` loses its own copy whichever is first.
#[test]
#[should_panic(expected = "the restore has replaced the recoded copy of 'draft'")]
fn original_and_its_successor_both_keep_their_recoded_copies() {
    let grid = start_grid();
    run_lines(&grid, &["create main:scene --size 1MiB", "recode main:scene --profile archive"]);
    run_lines(&grid, &["trash restore main:scene --as draft", "snapshot create first"]);
    run_lines(&grid, &["recode main:scene --profile default", "recode -r main: --profile archive"]);
    let get_file_id = |name| get_status(&grid, &format!("main:{name}"))["file_id"].clone();
    let expected_ids = ["draft", "scene"].map(|name| (name, get_file_id(name)));
    run_lines(&grid, &["snapshot restore first main:"]);
    for (name, expected_id) in expected_ids {
        let file_id = get_file_id(name);
        assert_eq!(file_id, expected_id, "the restore has replaced the recoded copy of '{name}'");
    }
}

/// Bug 309. No output marks the time at which the probe file exists, so `create` leaves it instead of a kill.
#[test]
#[should_panic(expected = "cannot sync '.truckee-partial-1f': conflict")]
fn sync_removes_the_probe_file_of_a_killed_run() {
    let grid = start_grid();
    write_file(&grid, "tree/scene", "scene");
    run_lines(&grid, &["create main:.truckee-partial-1f", "sync --delete tree main:"]);
    assert_eq!(list_names(&grid, "main:"), "scene");
}

/// Bug 314.
#[test]
#[should_panic(expected = "the directory above the locked link is removed")]
fn sync_deletes_no_directory_above_a_locked_link() {
    let grid = start_grid();
    write_file(&grid, "tree/library/db", "db");
    fs::create_dir(grid.get_path("tree/old")).unwrap();
    run_lines(&grid, &["sync tree main:"]);
    fs::hard_link(grid.get_path("tree/library/db"), grid.get_path("tree/old/db")).unwrap();
    run_lines(&grid, &["sync tree main:"]);
    assert!(run_line(&grid, "ls -l main:old").expect_text().contains(" link "));
    fs::remove_dir_all(grid.get_path("tree/old")).unwrap();
    let lock = SharedLock::acquire(&grid, "main:old/db");
    let _ = run_line(&grid, "sync --delete tree main:");
    lock.release();
    assert_eq!(
        list_names(&grid, "main:"),
        "library old",
        "the directory above the locked link is removed"
    );
}

/// Bug 314.
#[test]
#[should_panic(expected = "the restore has succeeded in the trash")]
fn restore_by_the_alias_of_a_removed_file_fails_or_outlasts_a_purge() {
    let grid = start_grid();
    run_lines(&grid, &["put - main:disk", "alias add disk main:disk", "snapshot create first"]);
    run_lines(&grid, &["rm main:disk"]);
    let is_restored = run_line(&grid, "snapshot restore first disk:").exit_code == Some(0);
    run_lines(&grid, &["get disk: -", "trash purge --all main:"]);
    let is_readable = run_line(&grid, "get disk: -").exit_code == Some(0);
    assert!(!is_restored || is_readable, "the restore has succeeded in the trash");
}

/// Bug 317. The restore pauses in its pass over directories, which follows the scan and precedes all files.
#[test]
#[should_panic(expected = "the restore has taken a file from outside its target")]
fn restore_takes_no_file_from_a_directory_that_has_left_the_target() {
    let grid = start_grid();
    run_lines(
        &grid,
        &["mkdir -p main:show/empty", "put - main:show/scene", "snapshot create first"],
    );
    run_lines(&grid, &["mkdir main:show/work", "mv main:show/scene main:show/work"]);
    run_lines(&grid, &["rm -r main:show/empty"]);
    let has_changed = || list_names(&grid, "main:show").contains("empty");
    let _ = run_with_pause(&grid, "snapshot restore first main:show", has_changed, || {
        run_lines(&grid, &["mv main:show/work main:moved"]);
        grid.assert_contents("main:moved/scene", b"input");
    });
    let names = list_names(&grid, "main:moved");
    assert_eq!(names, "scene", "the restore has taken a file from outside its target");
}
