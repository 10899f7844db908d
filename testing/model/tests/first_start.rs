//! A reinstalled host never uses a second store, and each rule of the first start is needed for that.

use clap::ValueEnum;
use truckee_model::{FirstStartMutation, FirstStartScenario};

#[test]
fn second_store_is_refused_while_the_quorums_share_an_honest_witness() {
    for (witness_count, faulty_count) in [(3, 0), (5, 0), (6, 1)] {
        let scenario = FirstStartScenario { witness_count, faulty_count, mutation: None };
        assert!(scenario.explore_all_states() > Some(0), "{scenario:?}");
        let scenario = FirstStartScenario { faulty_count: faulty_count + 1, ..scenario };
        assert_eq!(scenario.explore_all_states(), None, "{scenario:?}");
    }
}

#[test]
fn each_mutation_of_the_first_start_admits_a_second_store() {
    for &mutation in FirstStartMutation::value_variants() {
        let scenario =
            FirstStartScenario { witness_count: 6, faulty_count: 0, mutation: Some(mutation) };
        assert_eq!(scenario.explore_all_states(), None, "{mutation:?}");
    }
}
