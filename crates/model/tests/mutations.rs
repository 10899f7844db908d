//! The checks can fail: each unsafe variant, and each broken assumption, violates a property.

use clap::ValueEnum;
use truckee_model::*;

const MAX_SEED_COUNT: u64 = 200_000;

fn find_property(build_scenario: impl Fn(u64) -> Scenario + Sync) -> Option<Property> {
    explore_random_runs(build_scenario, 0..MAX_SEED_COUNT).err().map(|found| found.property)
}

#[test]
fn random_runs_catch_every_mutation() {
    for &mutation in Mutation::value_variants() {
        let scenario = build_mutated_scenario(mutation);
        let found = explore_random_runs(|_| scenario.clone(), 0..MAX_SEED_COUNT).err();
        let seed = found
            .and_then(|found| found.seed)
            .unwrap_or_else(|| panic!("{mutation:?} is not caught"));
        // Without the mutation, the scenario is safe on several times as many seeds.
        explore_random_runs(|_| Scenario { mutation: None, ..scenario.clone() }, 0..4 * (seed + 1))
            .unwrap();
    }
}

#[test]
fn exhaustive_search_catches_mutations() {
    for (name, mutation) in [
        ("race-with-liar", Mutation::TakeoverDiscardsEarly),
        ("wipe-and-loss", Mutation::WipedHolderDenies),
        ("read-with-liar", Mutation::NoWriteBack),
        ("move", Mutation::ReleaseAtAppliedVersion),
        ("managers-with-liar", Mutation::ManagerIgnoresRegister),
        ("rollbacks-with-liar", Mutation::RolledBackShareCounts),
    ] {
        let (_, scenario) =
            list_exhaustive_scenarios().into_iter().find(|entry| entry.0 == name).unwrap();
        let result = explore_all_states(&Scenario { mutation: Some(mutation), ..scenario });
        assert!(result.is_err(), "{name} does not catch {mutation:?}");
    }
}

#[test]
fn three_liars_break_freshness() {
    let build_scenario =
        |seed| Scenario { liars: vec![0, 1, 2], loss_count: 0, ..build_default_scenario(10, seed) };
    assert_eq!(find_property(build_scenario), Some(Property::Freshness));
}

/// With every survivor's answer, a takeover discards a proposal that has fewer than k holders.
#[test]
fn lost_and_lying_servers_beyond_the_margin_lose_a_write() {
    let build_scenario = |_| Scenario {
        needed_shares: 3,
        tolerated_liars: 2,
        racks: (0..10).collect(),
        liars: vec![0, 1],
        writers: vec![(1, 3), (1, 3)],
        loss_count: 3,
        ..Scenario::default()
    };
    assert_eq!(find_property(build_scenario), Some(Property::Durability));
}

/// With two racks silent, W - L undetected old disks equal a grid that has only lost power.
#[test]
fn undetected_old_disks_in_all_but_two_racks_break_freshness() {
    let scenario = build_mutated_scenario(Mutation::RestartedPeerCountsAsSynced);
    let build_scenario = |_| Scenario { restart_count: 3, mutation: None, ..scenario.clone() };
    assert_eq!(find_property(build_scenario), Some(Property::Freshness));
}
