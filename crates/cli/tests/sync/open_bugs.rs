//! Expected failures of `sync` and `snapshot restore`. `journal/bugs` has a file for each.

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
