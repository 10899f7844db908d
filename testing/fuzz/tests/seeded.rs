//! Runs the first seeds of every target.

use std::collections::BTreeSet;

use truckee_fuzz::{TARGETS, Verdict, find_target};

fn run_seeds(name: &str, seed_count: u64) {
    let target = find_target(name).unwrap();
    let corpus = target.build_corpus();
    for (index, input) in corpus.iter().enumerate() {
        let verdict = target.check_input(input, None).map(|(verdict, _)| verdict);
        assert_eq!(verdict, Ok(Verdict::Accepted), "valid input {index}");
    }
    let mut accepted_count = 0;
    for seed in 0..seed_count {
        match target.check_input(&target.generate_input(&corpus, seed), Some(seed)) {
            Ok((verdict, _)) => accepted_count += u64::from(verdict == Verdict::Accepted),
            Err(failure) => panic!("{failure:?}; run `truckee-fuzz replay {name} {seed}`"),
        }
    }
    assert!((1..seed_count).contains(&accepted_count), "all inputs have the same verdict");
    if name == "directory_pages" {
        assert!(accepted_count >= seed_count / 60, "only {accepted_count} inputs are accepted");
    }
}

macro_rules! define_tests {
    ($($name:ident: $seed_count:literal),*) => {
        $(
            #[test]
            fn $name() {
                run_seeds(stringify!($name), $seed_count);
            }
        )*

        #[test]
        fn every_target_has_a_test() {
            let names: BTreeSet<_> = TARGETS.iter().map(|target| target.name).collect();
            assert_eq!(names, BTreeSet::from([$(stringify!($name)),*]));
        }
    };
}

define_tests! {
    server_frames: 2000,
    client_frames: 2000,
    released_frames: 2000,
    messages: 10_000,
    requests: 100,
    replies: 80,
    store_files: 2000,
    server_files: 50,
    control_record: 40,
    directory_pages: 240,
    change_sets: 100,
    history_requests: 60,
    history_replies: 60,
    history_files: 50,
    caches: 60,
    reports: 3000,
    nbd: 200,
    http: 200,
    capabilities: 10_000,
    names: 10_000,
    config: 1000,
    inventory: 3000,
    bench: 5000
}
