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
        let Err(found) = explore_random_runs(|_| scenario.clone(), 0..MAX_SEED_COUNT) else {
            panic!("{mutation:?} is not caught")
        };
        assert_ne!(found.property, Property::Assertions, "{mutation:?} only fails an assertion");
        // Without the mutation, the scenario is safe on twice as many seeds.
        let seeds = 0..2 * (found.seed.unwrap() + 1);
        explore_random_runs(|_| Scenario { mutation: None, ..scenario.clone() }, seeds).unwrap();
    }
}

#[test]
fn each_retention_rule_is_needed_for_durability() {
    use Mutation::*;
    for mutation in [
        RetentionWithoutParent,
        CatchUpDropsAppliedVersion,
        CatchUpDropsAcceptedVersion,
        ReleaseIgnoresRetainedVersions,
        ReleaseAtDeletion,
        MissingVersionIsUnrecoverable,
        ExpiryByOwnClock,
        ExpiryByPeerClocks,
    ] {
        let property = find_property(|_| build_mutated_scenario(mutation));
        assert_eq!(property, Some(Property::RetainedDurability), "{mutation:?}");
    }
}

#[test]
fn exhaustive_search_catches_mutations() {
    for (name, mutation) in [
        ("classic-race", Mutation::TakeoverDiscardsEarly),
        ("wipe", Mutation::WipedHolderDenies),
        ("classic-read", Mutation::NoWriteBack),
        ("move", Mutation::ReleaseAtAppliedVersion),
        ("managers", Mutation::ManagerIgnoresRegister),
        ("classic-rollback", Mutation::RolledBackShareCounts),
        ("write-2-of-8", Mutation::SmallerFastQuorum),
        ("write-2-of-8", Mutation::SmallerFastReadQuorum),
        ("read", Mutation::ReadChecksOnlyFirstSegment),
        ("read", Mutation::RefusalProvesLie),
        ("forged-recovery", Mutation::RecoveryIgnoresOrigin),
        ("own-read", Mutation::OwnReadsIgnoreRepeatedBody),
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

fn build_lost_server_scenario(loss_count: u8) -> Scenario {
    Scenario {
        needed_shares: 3,
        tolerated_liars: 2,
        racks: (0..10).collect(),
        liars: vec![0, 1],
        writers: vec![(1, 3), (1, 3)],
        bodies: Bodies::Fast,
        loss_count,
        ..Scenario::default()
    }
}

#[test]
fn three_lost_and_two_lying_servers_give_no_version_two_winners() {
    explore_random_runs(|_| build_lost_server_scenario(3), 0..20_000).unwrap();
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
    assert!(matches!(
        find_property(build_scenario),
        Some(Property::Durability | Property::SingleWinner)
    ));
}

/// Two undetected old disks of 2-of-7, the smallest placement in which R shares remain without three racks.
fn build_old_disk_scenario() -> Scenario {
    Scenario {
        needed_shares: 2,
        tolerated_liars: 1,
        racks: (0..7).collect(),
        writers: vec![(1, 0)],
        has_creator: true,
        rollback_count: 2,
        rollbacks: Rollbacks::Undetected,
        ..Scenario::default()
    }
}

/// With two racks silent, W - L undetected old disks equal a grid that has only lost power.
#[test]
fn undetected_old_disks_in_all_but_two_racks_break_freshness() {
    let scenario = build_old_disk_scenario();
    let build_scenario = |_| Scenario { rollback_count: 3, ..scenario.clone() };
    assert_eq!(find_property(build_scenario), Some(Property::Freshness));
}

/// The bound is T + W - N = 3, whether or not the write has a root.
#[test]
fn hiding_a_fast_write_without_a_root_takes_as_many_undetected_old_disks() {
    let scenario = Scenario { bodies: Bodies::Fast, ..build_old_disk_scenario() };
    assert_eq!(find_property(|_| scenario.clone()), None);
    let build_scenario = |_| Scenario { rollback_count: 3, ..scenario.clone() };
    assert_eq!(find_property(build_scenario), Some(Property::Freshness));
}

/// With three servers silent, they equal a grid that has only lost power.
#[test]
fn witnessed_old_disks_that_number_2w_minus_n_break_freshness() {
    let scenario = build_mutated_scenario(Mutation::WitnessedPeerCountsAsSynced);
    let build_scenario = |_| Scenario { rollback_count: 4, mutation: None, ..scenario.clone() };
    assert_eq!(find_property(build_scenario), Some(Property::Freshness));
}

/// Open: journal/bugs/new-rollback-within-a-round.md.
#[test]
#[should_panic(expected = "Freshness is violated")]
fn rollback_within_a_round_hides_no_write() {
    let scenario = build_mutated_scenario(Mutation::SyncSkipsProposal);
    let scenario = Scenario { allows_rollbacks_within_rounds: true, mutation: None, ..scenario };
    explore_random_runs(|_| scenario.clone(), 0..1000).unwrap();
}

/// Open: journal/bugs/new-rollback-within-a-round.md. The rollback occurs between rounds.
#[test]
#[should_panic(expected = "Freshness is violated")]
fn rollback_with_restored_memory_hides_no_write() {
    let scenario = build_mutated_scenario(Mutation::SyncSkipsProposal);
    let scenario = Scenario { rollbacks: Rollbacks::WithMemory, mutation: None, ..scenario };
    explore_random_runs(|_| scenario.clone(), 0..1000).unwrap();
}

/// A confirmation that a handover has carried is no vote, and no higher threshold keeps a file available
/// with W servers.
#[test]
#[should_panic(expected = "a losing body is certified")]
fn former_members_cannot_certify_a_losing_body_that_w_members_claim() {
    let scenario = build_mutated_scenario(Mutation::ObsoleteBallotExcludes);
    let scenario = Scenario { max_forged_holder_count: Some(4), mutation: None, ..scenario };
    // Some seeds end with a blocked read instead.
    let property = (0..MAX_SEED_COUNT)
        .filter_map(|seed| explore_random_runs(|_| scenario.clone(), seed..seed + 1).err())
        .map(|found| found.property)
        .find(|property| *property != Property::ReadProgress);
    assert!(
        !matches!(property, Some(Property::SingleWinner | Property::RejectionIsFinal)),
        "a losing body is certified: {property:?}"
    );
    assert_eq!(property, None);
}

#[test]
fn snapshot_read_is_final_without_liars_only_if_it_counts_its_silent_members() {
    let scenario = build_mutated_scenario(Mutation::SnapshotReadIgnoresSilentMembers);
    assert_eq!(find_property(|_| scenario.clone()), Some(Property::SnapshotIsFinal));
    let default_grid = Scenario {
        needed_shares: 3,
        tolerated_liars: 2,
        racks: (0..10).collect(),
        quorums: None,
        ..scenario.clone()
    };
    for scenario in [scenario, default_grid] {
        explore_random_runs(|_| Scenario { mutation: None, ..scenario.clone() }, 0..5000).unwrap();
    }
}
