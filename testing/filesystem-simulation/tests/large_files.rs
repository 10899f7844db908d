//! The first seeds of the programs that share large files. `TRUCKEE_LONG_TESTS` runs more.

use std::collections::BTreeMap;

use truckee_filesystem_simulation::large_files::{Ledger, Role};
use truckee_filesystem_simulation::simulation::{LargeFileScenario, run_large_file_seed};

/// Runs the seeds of `scenario`, and returns the number of categories of checked reads. At most
/// `max_refusal_percent` of all reads may be refused.
fn check_seeds(
    scenario: LargeFileScenario,
    short_seed_count: u64,
    max_refusal_percent: usize,
) -> usize {
    let seed_count =
        if std::env::var_os("TRUCKEE_LONG_TESTS").is_some() { 100 } else { short_seed_count };
    let (mut check_counts, mut failures) = (BTreeMap::<_, usize>::new(), Vec::new());
    for seed in 0..seed_count {
        match run_large_file_seed(scenario, seed) {
            Ok(counts) => counts
                .into_iter()
                .for_each(|(key, count)| *check_counts.entry(key).or_default() += count),
            Err(error) => failures.push(format!("seed {seed}: {error:#}")),
        }
    }
    println!("{check_counts:?}");
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    let read_count: usize = check_counts.values().sum();
    let refusal_count = check_counts.remove(Ledger::REFUSAL_CATEGORY).unwrap_or(0);
    assert!(
        100 * refusal_count <= max_refusal_percent * read_count,
        "{refusal_count} of {read_count} reads were refused"
    );
    check_counts.len()
}

#[test]
fn reads_of_large_files_have_one_fresh_version() {
    assert_eq!(check_seeds(LargeFileScenario::AllPrograms, 4, 6), Role::CATEGORY_COUNT);
}

#[test]
fn copies_by_preempted_threads_have_one_fresh_version() {
    assert_eq!(check_seeds(LargeFileScenario::PreemptedCopies, 12, 10), 6);
}

#[test]
fn copies_by_stalled_threads_have_one_fresh_version() {
    assert_eq!(check_seeds(LargeFileScenario::StalledCopies, 12, 6), 4);
}

#[test]
fn reads_on_servers_without_room_for_a_replaced_version_have_one_fresh_version() {
    assert_eq!(check_seeds(LargeFileScenario::SmallOverlay, 4, 6), Role::CATEGORY_COUNT);
}
