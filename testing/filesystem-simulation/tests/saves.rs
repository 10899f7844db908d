//! The first seeds of the simulation of saves.

use truckee_filesystem_simulation::simulation::run_save_seed;

#[test]
fn each_save_is_restorable_with_and_without_faults() {
    for seed in 0..12 {
        let retained_count =
            run_save_seed(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        assert!(retained_count > 16, "seed {seed} has evicted no version");
    }
}
