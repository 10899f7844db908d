//! Expected failures of `sync` and `snapshot restore`. `journal/bugs` has a file for each.

use crate::harness::*;
use crate::leases::lock_during_removals;

/// Bug 314. No alias leads to the trash that has the file.
#[test]
#[should_panic(expected = "the restore has succeeded in the trash")]
fn restore_by_the_alias_of_a_removed_file_fails_or_outlasts_a_purge() {
    let grid = start_grid();
    run_lines(&grid, &["put - main:disk", "alias add disk main:disk", "snapshot create first"]);
    let root = run_line(&grid, "cap main: --write").expect_text();
    run_lines(&grid, &["rm main:disk", "alias remove main"]);
    let is_restored = run_line(&grid, "snapshot restore first disk:").exit_code == Some(0);
    run_lines(&grid, &["get disk: -", &format!("trash purge --all {root}")]);
    let is_readable = run_line(&grid, "get disk: -").exit_code == Some(0);
    assert!(!is_restored || is_readable, "the restore has succeeded in the trash");
}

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
