//! Simulation seeds that exposed product faults.

use truckee_testkit::{run_managed_seed, run_seed};

/// Direct writes fail on a full disk after a checkpoint's snapshot, and their records fill the overlay.
#[test]
fn failed_direct_write_schedules_a_checkpoint() {
    run_seed(3_434_008).unwrap();
}

/// Seven servers refuse a ballot with a lease less than 500 ms before the write's deadline.
#[test]
fn deadline_during_the_wait_for_a_lease_release_reports_the_lease() {
    run_seed(3_323_334).unwrap();
}

/// A share moves away while its sync catches up to the parent of a proposal.
#[test]
fn retired_share_ends_its_adoption_of_a_proposal() {
    run_managed_seed(3_071_001_701).unwrap();
}

/// The roster changes during the first sync of the snapshot catalog on several servers.
#[test]
fn catalog_sync_continues_with_a_new_roster() {
    run_managed_seed(3_100_100_178).unwrap();
    run_managed_seed(3_100_100_705).unwrap();
}
