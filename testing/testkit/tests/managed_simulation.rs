//! A sample of the randomized simulation with managers. `truckee-simulate --managed` runs more.

use truckee_testkit::{run_managed_seed, run_seeds_with};

const SEED_COUNT: u64 = 200;

#[test]
fn seeds_keep_the_promises_while_shares_move() {
    let thread_count = std::thread::available_parallelism().unwrap();
    let summary = run_seeds_with(run_managed_seed, 0..SEED_COUNT, thread_count, |_, _| {});
    assert_eq!(summary.failures, []);
    for (event, count) in summary.coverage.list_counts().filter(|(event, _)| event.needs_manager())
    {
        assert!(count > 0, "{event:?} never happened:\n{}", summary.coverage);
    }
}

#[test]
fn equal_seeds_give_equal_traces() {
    let run_sample = || (0..5).map(|seed| run_managed_seed(seed).unwrap()).collect::<Vec<_>>();
    let other_thread = std::thread::spawn(run_sample);
    assert_eq!(run_sample(), other_thread.join().unwrap());
}
