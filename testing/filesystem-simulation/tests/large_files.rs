//! The first seeds of the programs that share large files. `TRUCKEE_LONG_TESTS` runs more.

use std::collections::BTreeMap;

use truckee_filesystem_simulation::large_files::Role;
use truckee_filesystem_simulation::simulation::run_large_file_seed;

#[test]
fn reads_of_large_files_have_one_fresh_version() {
    let seed_count = if std::env::var_os("TRUCKEE_LONG_TESTS").is_some() { 100 } else { 4 };
    let (mut check_counts, mut failures) = (BTreeMap::<_, usize>::new(), Vec::new());
    for seed in 0..seed_count {
        match run_large_file_seed(seed) {
            Ok(counts) => counts
                .into_iter()
                .for_each(|(key, count)| *check_counts.entry(key).or_default() += count),
            Err(error) => failures.push(format!("seed {seed}: {error:#}")),
        }
    }
    println!("{check_counts:?}");
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert_eq!(check_counts.len(), Role::CATEGORY_COUNT);
}
