//! Entries of files that the grid's authority has deleted.

use std::fs;

use crate::harness::{Mount, start_grid};

#[test]
#[should_panic(expected = "the entry of a tombstone cannot be removed")]
fn entry_of_a_tombstoned_file_can_be_removed() {
    let (grid, root) = start_grid();
    let target = format!("{root}/f");
    grid.run_with_input(&["put", "-", &target], b"data").expect_text();
    let capability = grid.run(&["cap", &target, "--verify"]).expect_text();
    grid.run(&["admin", "tombstone", &capability, "--force"]).expect_text();
    let mount = Mount::start(&grid, &root, &[]);
    fs::remove_file(mount.get_path("f")).expect("the entry of a tombstone cannot be removed");
}
