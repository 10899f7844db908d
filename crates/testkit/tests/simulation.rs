//! A sample of the randomized simulation. `truckee-simulate` runs more seeds and replays one.

use truckee_testkit::{run_seed, run_seeds};

const SEED_COUNT: u64 = 5000;

#[test]
fn seeds_keep_the_promises_and_reach_every_rare_branch() {
    let summary =
        run_seeds(0..SEED_COUNT, std::thread::available_parallelism().unwrap(), |_, _| {});
    assert_eq!(summary.failures, []);
    assert_eq!(summary.seed_count, SEED_COUNT);
    for (event, count) in summary.coverage.list_counts().filter(|(event, _)| !event.needs_manager())
    {
        assert!(count >= 10, "{event:?} happened only {count} times:\n{}", summary.coverage);
    }
}

#[test]
fn equal_seeds_give_equal_traces() {
    let run_sample = || (0..100).map(|seed| run_seed(seed).unwrap()).collect::<Vec<_>>();
    // Another thread has other hash seeds, heap addresses and thread-local generators.
    let other_thread = std::thread::spawn(run_sample);
    let reports = run_sample();
    for (seed, (first, second)) in reports.iter().zip(other_thread.join().unwrap()).enumerate() {
        assert_eq!(*first, second, "seed {seed}");
    }
    assert!(reports.windows(2).all(|pair| pair[0].trace_digest != pair[1].trace_digest));
}
