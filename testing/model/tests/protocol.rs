//! The protocol keeps every property, and the explorations reach the branches that they are for.

use clap::ValueEnum;
use truckee_model::Milestone::*;
use truckee_model::*;

/// The milestones that need a placement with fast proposals.
const FAST_MILESTONES: [Milestone; 7] = [
    FastAcknowledgement,
    ConfirmedDecision,
    BlockedRead,
    CertifiedRoot,
    CertifiedRead,
    CertifiedRootSigned,
    ReadNeededRecovery,
];

fn assert_reached(name: &str, coverage: Coverage, expected_milestones: &[Milestone]) {
    let missing: Vec<_> =
        expected_milestones.iter().filter(|it| !coverage.has_reached(**it)).collect();
    assert!(missing.is_empty(), "no step of {name} reached {missing:?}");
}

fn check_exhaustively(name: &str, expected_milestones: &[Milestone]) {
    let (_, scenario) =
        list_exhaustive_scenarios().into_iter().find(|entry| entry.0 == name).unwrap();
    assert_reached(name, explore_all_states(&scenario).unwrap(), expected_milestones);
}

fn check_randomly(name: &str, seed_count: u64, expected_milestones: &[Milestone]) {
    let (_, build_scenario) = RANDOM_FAMILIES.into_iter().find(|entry| entry.0 == name).unwrap();
    let coverage = explore_random_runs(build_scenario, 0..seed_count).unwrap();
    assert_reached(name, coverage, expected_milestones);
}

/// Returns the milestones that need no restart, retention, false holder, forgery or withdrawal, except `excluded`.
fn list_milestones_except(excluded: &[Milestone]) -> Vec<Milestone> {
    let milestones = Milestone::value_variants().iter().copied();
    milestones
        .filter(|milestone| {
            !milestone.needs_restart()
                && !milestone.needs_retention()
                && ![ReadAwaitedServers, FalseHolder, ForgedCertificate, Withdrawal]
                    .contains(milestone)
                && !excluded.contains(milestone)
        })
        .collect()
}

#[test]
fn racing_writers_have_one_winner() {
    check_exhaustively("classic-race", &[Conflict, Recovery, SecondVersion]);
    check_exhaustively("race", &[Conflict, Recovery, SecondVersion, ConfirmedDecision]);
    check_exhaustively("mixed-race", &[Recovery, SecondVersion, ConfirmedDecision]);
    check_exhaustively("race-1-of-6", &[Recovery, SecondVersion, FastAcknowledgement]);
}

#[test]
fn empty_version_in_place_of_an_expired_write_keeps_one_winner() {
    for (name, build_scenario) in &RANDOM_FAMILIES[..4] {
        let add_expiry = |seed| Scenario { has_expiring_writes: true, ..build_scenario(seed) };
        assert_reached(
            name,
            explore_random_runs(add_expiry, 0..500).unwrap(),
            &[Conflict, Recovery],
        );
    }
}

#[test]
fn creation_and_deletion_are_safe() {
    check_exhaustively("deletion", &[Conflict, Recovery, Deletion]);
}

#[test]
fn reads_are_fresh() {
    check_exhaustively("classic-read", &[Acknowledgement, WriteBack]);
    check_exhaustively("read", &[SecondVersion, ConfirmedDecision, BlockedRead, Read]);
    check_exhaustively("write-2-of-8", &[SecondVersion, ConfirmedDecision]);
}

#[test]
fn reads_may_ignore_their_own_clients_first_proposal() {
    check_exhaustively("own-read", &[Recovery, BlockedRead, Read]);
}

#[test]
fn recovery_without_the_key_keeps_one_winner() {
    check_exhaustively("honest-recovery", &[CertifiedRoot, ConfirmedDecision]);
    check_exhaustively("forged-recovery", &[CertifiedRoot, CertifiedRootSigned, Recovery]);
}

#[test]
fn wiped_servers_are_safe() {
    check_exhaustively("wipe", &[Conflict, Recovery]);
}

#[test]
fn move_keeps_a_concurrent_write() {
    check_exhaustively(
        "move",
        &[AcknowledgementAfterMove, HandoverRecovery, LateHandover, Release],
    );
}

#[test]
fn racing_managers_decide_one_placement() {
    check_exhaustively("managers", &[RegisterRecovery]);
}

#[test]
fn power_loss_of_an_unsynced_root_hides_no_write() {
    check_exhaustively("power-loss", &[LostRoot, SecondVersion, SyncRecovery]);
}

#[test]
fn more_than_f_old_disks_hide_no_write() {
    check_exhaustively("classic-rollback", &[Acknowledgement, SyncAfterRollback, SyncRecovery]);
    check_exhaustively("rollback-1-of-6", &[FastAcknowledgement, SyncAfterRollback, SyncRecovery]);
}

#[test]
fn default_encoding_is_safe_in_four_racks() {
    check_randomly("4-racks", 2000, &list_milestones_except(&FAST_MILESTONES));
}

#[test]
fn default_encoding_is_safe_in_five_racks() {
    check_randomly("5-racks", 2000, &list_milestones_except(&FAST_MILESTONES));
}

#[test]
fn default_encoding_is_safe_in_ten_racks() {
    check_randomly(
        "10-racks",
        4000,
        &list_milestones_except(&[SignedFinality, ObservedFinality, Retraction]),
    );
}

#[test]
fn small_grids_are_safe_with_all_faults_combined() {
    check_randomly("small-grids", 6000, &list_milestones_except(&[]));
}

#[test]
fn power_losses_are_safe_with_races_and_moves() {
    let milestones = [LostRoot, SyncRecovery, CertifiedRead, AcknowledgementAfterMove, FinalWrite];
    check_randomly("power-losses", 3000, &milestones);
}

#[test]
fn restarts_on_old_disks_are_safe_with_races_and_moves() {
    let milestones = [SyncAfterRollback, SyncRecovery, AcknowledgementAfterMove, Deletion, Release];
    check_randomly("rollbacks", 3000, &milestones);
}

#[test]
fn dead_writer_blocks_nothing_with_two_racks_down_and_a_silent_server() {
    check_randomly("dead-writers", 4000, &[ReadNeededRecovery, Recovery, FinishedMove, FinalWrite]);
}

#[test]
fn false_holders_block_nothing_with_two_racks_down() {
    check_randomly("false-holders", 2000, &[FalseHolder, ReadNeededRecovery, FinalWrite]);
}

#[test]
fn former_members_cannot_certify_a_body_that_one_honest_server_holds() {
    check_randomly("forged-certificates", 2000, &[ForgedCertificate, Conflict, FinalWrite]);
}

#[test]
fn file_stays_readable_when_two_racks_fail_during_a_drain() {
    check_randomly(
        "drains",
        2000,
        &[Handover, Release, WriteBack, SignedFinality, ObservedFinality, ReadAwaitedServers],
    );
}

#[test]
fn file_with_three_round_writes_stays_readable_when_two_racks_fail_during_a_drain() {
    check_randomly(
        "three-round-drains",
        2000,
        &[Handover, Release, Retraction, ReadAwaitedServers],
    );
}

/// Only the retired member has the root, so the members of the new placement wait for their confirmation.
#[test]
fn read_waits_for_a_confirmation_whose_root_reached_only_a_former_member() {
    replay_seed("three-round-drains", 102_466);
}

#[test]
fn target_may_replace_a_retired_share_before_its_successor_has_joined() {
    check_randomly("replacements", 3000, &[Release, SurvivorHandover, SecondMove, Deletion]);
}

#[test]
fn restarts_with_three_silent_servers_need_one_of_them_only_for_a_proposal_with_two_holders() {
    check_randomly(
        "restarts",
        2000,
        &[LostRoot, SyncRecovery, SyncAwaitedServer, FinishedMove, FinalWrite],
    );
}

#[test]
fn witnessed_old_disks_within_their_bound_hide_no_write() {
    check_randomly("witnessed-old-disks", 2000, &[SyncRecovery, Read, AcknowledgementAfterMove]);
}

#[test]
fn four_old_disks_hide_no_write_while_shares_wait_for_silent_members() {
    check_randomly("volatile-caches", 2000, &[SyncRecovery, LostRoot, CertifiedRoot, Read]);
}

#[test]
fn full_disks_leave_a_file_readable_and_deletable() {
    check_exhaustively("full-disks", &[CertifiedRoot, SecondVersion]);
    let milestones = [ReadNeededRecovery, Recovery, HandoverRecovery, SyncRecovery, FinalWrite];
    check_randomly("full-disks", 4000, &milestones);
}

#[test]
fn truncation_may_follow_a_version_that_full_disks_lack() {
    check_randomly("truncations", 3000, &[Recovery, Conflict, FinalWrite]);
}

#[test]
fn retained_versions_stay_durable_until_they_are_dropped_or_expire() {
    check_exhaustively("retention", &[Recovery, Deletion, RetainedVersionFetched]);
    let milestones = [
        RetainedVersionFetched,
        RetainedVersionExpired,
        RetainedVersionReleased,
        Deletion,
        CertifiedRoot,
        SecondMove,
        FinalWrite,
    ];
    check_randomly("retained-versions", 6000, &milestones);
}

#[test]
fn withdrawals_keep_one_winner_and_raise_no_alarm() {
    check_randomly("withdrawals", 4000, &[Withdrawal, Recovery, Conflict, FinalWrite]);
}

#[test]
fn recovery_from_stagings_keeps_one_winner() {
    check_randomly("stagings", 3000, &[CertifiedRead, Conflict, AcknowledgementAfterMove]);
}

#[test]
fn audits_raise_no_false_alarm() {
    check_randomly("audits", 3000, &[Conflict, Recovery, ConfirmedDecision, SyncAfterRollback]);
}

#[test]
fn snapshots_show_one_listed_version() {
    check_randomly(
        "snapshots",
        6000,
        &[Restamp, FinalSnapshotRead, SnapshotVersionFreed, CertifiedRoot, Handover, FinalWrite],
    );
}

#[test]
fn snapshot_reads_agree_beside_liars_and_unfinished_writes() {
    check_randomly(
        "unfinished-snapshot-writes",
        10_000,
        &[FinalSnapshotRead, FenceCertificate, Handover, FinalWrite],
    );
}

#[test]
fn legacy_proposals_keep_one_winner() {
    check_randomly(
        "legacy-proposals",
        3000,
        &[Recovery, CertifiedRoot, HandoverRecovery, FinalWrite],
    );
}

/// At most f members of the new placement have the root, and liars withhold its corroboration.
#[test]
fn certified_root_of_an_earlier_epoch_blocks_no_read() {
    replay_seed("rollbacks", 22_977);
}

fn replay_seed(family: &str, seed: u64) {
    let (_, build_scenario) = RANDOM_FAMILIES.into_iter().find(|it| it.0 == family).unwrap();
    explore_random_runs(build_scenario, seed..seed + 1).unwrap();
}

/// Open: journal/bugs/new-certified-root-lacked-corroboration.md.
#[test]
#[should_panic(expected = "ReadProgress is violated")]
fn certified_root_of_an_earlier_epoch_blocks_no_read_with_fewer_than_r_honest_members() {
    replay_seed("small-grids", 1_003_539);
}

/// Open: journal/bugs/new-second-move-outran-the-data.md.
#[test]
#[should_panic(expected = "MoveProgress is violated")]
fn second_move_finishes_before_the_first_has_copied_the_data() {
    replay_seed("rollbacks", 5846);
}

#[test]
fn holder_that_is_rolled_back_after_its_report_hides_no_write() {
    replay_seed("rollbacks", 58_855);
}

/// With 2-of-7, two racks leave exactly T members.
#[test]
fn restart_without_two_of_seven_racks_needs_one_of_them_for_a_proposal_with_one_holder() {
    replay_seed("power-losses", 3_000_478);
}

/// Two peers hold the share's body under a higher ballot, and three members are silent.
#[test]
fn restarted_holder_adopts_a_higher_ballot_without_a_fetch() {
    replay_seed("restarts", 32_219);
}

/// The same wait, when one of the two absent members is lost or wiped.
#[test]
fn restart_awaits_a_silent_server_beside_a_lost_or_wiped_one() {
    for (family, seed) in [("audits", 12_451), ("audits", 3667), ("rollbacks", 37_882)] {
        replay_seed(family, seed);
    }
}

/// Joiners answer reads before their handover adopts a stale classic proposal.
#[test]
fn joiner_answers_no_snapshot_read() {
    replay_seed("snapshots", 68_262);
}
