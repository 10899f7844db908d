//! Concurrent managers lose no snapshot, and each rule of the register is needed for that.

use std::ops::Range;

use clap::ValueEnum;
use truckee_model::{RegisterMutation, RegisterScenario};
use truckee_protocol::CatalogQuorums;

fn build_small_scenario(
    manager_count: usize,
    mutation: Option<RegisterMutation>,
) -> RegisterScenario {
    RegisterScenario {
        rosters: vec![(0..4, 3); manager_count],
        liars: vec![0],
        mutation,
        ..Default::default()
    }
}

/// Four managers alternate between two rosters with one server in each rack. Returns their decisions
/// in 2,000 runs, or `None` if a run loses a snapshot.
fn count_decisions(
    rosters: [Range<usize>; 2],
    liars: &[usize],
    rolled_back_servers: &[usize],
) -> Option<usize> {
    let add_quorum = |servers: Range<usize>| {
        let racks: Vec<_> = servers.clone().map(|server| server.to_string()).collect();
        (servers, CatalogQuorums::compute(racks.iter().map(String::as_str)).write)
    };
    let scenario = RegisterScenario {
        rosters: rosters.into_iter().cycle().take(4).map(add_quorum).collect(),
        liars: liars.into(),
        rolled_back_servers: rolled_back_servers.into(),
        ..Default::default()
    };
    (0..2000).map(|seed| scenario.explore_random_run(seed)).sum()
}

#[test]
fn concurrent_managers_decide_one_chain_of_catalogs() {
    let state_count = build_small_scenario(3, None).explore_all_states();
    assert!(state_count > Some(10_000), "{state_count:?}");
}

#[test]
fn each_mutation_of_the_register_loses_a_snapshot() {
    for &mutation in RegisterMutation::value_variants() {
        assert_eq!(
            build_small_scenario(2, Some(mutation)).explore_all_states(),
            None,
            "{mutation:?}"
        );
    }
}

#[test]
fn twelve_servers_tolerate_three_lying_wiped_or_old_disks() {
    assert!(count_decisions([0..12, 0..12], &[4, 5], &[6]) > Some(2000));
    assert!(count_decisions([0..12, 0..12], &[], &[5, 6, 7]) > Some(2000));
    assert_eq!(count_decisions([0..12, 0..12], &[4, 5], &[6, 7]), None);
}

#[test]
fn any_number_of_detected_rollbacks_loses_no_snapshot_if_each_server_syncs() {
    let racks: Vec<_> = (0..12).map(|server| server.to_string()).collect();
    let quorums = CatalogQuorums::compute(racks.iter().map(String::as_str));
    let count_decisions = |sync_quorum| -> Option<usize> {
        let scenario = RegisterScenario {
            rosters: vec![(0..12, quorums.write); 4],
            liars: vec![4, 5],
            syncing_servers: (vec![2, 3, 6, 7, 8, 9], sync_quorum),
            ..Default::default()
        };
        (0..2000).map(|seed| scenario.explore_random_run(seed)).sum()
    };
    assert!(count_decisions(quorums.read) > Some(2000));
    assert_eq!(count_decisions(0), None);
}

#[test]
fn roster_change_during_a_decision_counts_as_at_most_one_fault_for_each_server() {
    assert!(count_decisions([0..12, 0..13], &[4, 5], &[]) > Some(2000));
    assert!(count_decisions([0..12, 1..12], &[4, 5], &[]) > Some(2000));
    assert!(count_decisions([0..12, 0..15], &[5, 6], &[]) > Some(2000));
    assert!(count_decisions([0..12, 1..13], &[5], &[6]) > Some(2000));
    assert_eq!(count_decisions([0..12, 2..14], &[6, 7], &[]), None);
}
