//! The first seeds of the simulation. `truckee-simulate-filesystem` runs more.

use std::num::NonZeroUsize;

use truckee_filesystem_simulation::simulation::{
    FIRST_FORWARDING_FAULT_SEED, FIRST_SNAPSHOT_SEED, run_seed, run_seeds,
};

#[test]
fn every_mix_is_linearizable_with_and_without_faults() {
    let summary = run_seeds(0..27, NonZeroUsize::new(2).unwrap(), |_| {});
    assert_eq!(summary.failures, []);
    let mut statistics = summary.statistics;
    // It needs a link that is removed first, which few seeds have.
    statistics.0.remove("RestoreLink");
    let successful = statistics.0.values().filter(|counts| counts.success_count > 0);
    assert_eq!(successful.count(), 24, "a category of calls never succeeded:\n{statistics}");
    assert_eq!(summary.fault_counts.len(), 9, "a fault is missing: {:?}", summary.fault_counts);
}

#[test]
fn snapshots_show_whole_renames_and_one_owner_of_each_file() {
    let seeds = FIRST_SNAPSHOT_SEED..FIRST_SNAPSHOT_SEED + 18;
    let summary = run_seeds(seeds, NonZeroUsize::new(2).unwrap(), |_| {});
    assert_eq!(summary.failures, []);
    assert!(summary.snapshot_count >= 18 * 7, "{} snapshots", summary.snapshot_count);
}

#[test]
fn forwarded_changes_are_linearizable_under_faults_of_their_clients() {
    let seeds = FIRST_FORWARDING_FAULT_SEED..FIRST_FORWARDING_FAULT_SEED + 27;
    let summary = run_seeds(seeds, NonZeroUsize::new(2).unwrap(), |_| {});
    assert_eq!(summary.failures, []);
    assert!(summary.forwarded_count >= 100, "{} forwarded changes", summary.forwarded_count);
    assert!(summary.forwarding_fault_count >= 10, "{} faults", summary.forwarding_fault_count);
}

#[test]
fn seed_replays_exactly() {
    for seed in [11, 15] {
        assert!(run_seed(seed).unwrap() == run_seed(seed).unwrap(), "seed {seed} diverges");
    }
}

#[test]
fn backup_renames_of_seed_142_cause_no_conflict() {
    run_seed(142).unwrap();
}

#[test]
fn saves_of_seed_62_leave_no_unowned_file() {
    run_seed(62).unwrap();
}

#[test]
fn rename_of_a_link_succeeds_during_the_purge_of_its_file() {
    run_seed(7401024).unwrap();
}
