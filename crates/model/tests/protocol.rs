//! The protocol keeps every property, and the explorations reach the branches that they are for.

use clap::ValueEnum;
use truckee_model::Milestone::*;
use truckee_model::*;

const SEED_COUNT: u64 = 30_000;

fn check_exhaustively(name: &str, expected_milestones: &[Milestone]) {
    let (_, scenario) =
        list_exhaustive_scenarios().into_iter().find(|entry| entry.0 == name).unwrap();
    assert_reached(explore_all_states(&scenario).unwrap(), expected_milestones);
}

fn check_default_encoding(rack_count: u8) {
    let coverage =
        explore_random_runs(|seed| build_default_scenario(rack_count, seed), 0..SEED_COUNT);
    assert_reached(coverage.unwrap(), &list_milestones_without_restarts());
}

fn list_milestones_without_restarts() -> Vec<Milestone> {
    let milestones = Milestone::value_variants().iter().copied();
    milestones.filter(|milestone| !milestone.needs_restart()).collect()
}

fn assert_reached(coverage: Coverage, expected_milestones: &[Milestone]) {
    for milestone in expected_milestones {
        assert!(coverage.has_reached(*milestone), "no step reached {milestone:?}");
    }
}

#[test]
fn racing_writers_have_one_winner() {
    check_exhaustively("race", &[Conflict, Recovery]);
    check_exhaustively("race-with-liar", &[Conflict, Recovery]);
}

#[test]
fn creation_and_deletion_are_safe() {
    check_exhaustively("creation-and-deletion", &[Conflict, Recovery, Deletion]);
}

#[test]
fn reads_are_fresh() {
    check_exhaustively("read-with-liar", &[Acknowledgement, WriteBack]);
}

#[test]
fn wiped_and_lost_servers_are_safe() {
    check_exhaustively("wipe-and-loss", &[Conflict, Recovery]);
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
    check_exhaustively("managers-with-liar", &[RegisterRecovery]);
}

#[test]
fn default_encoding_is_safe_in_four_racks() {
    check_default_encoding(4);
}

#[test]
fn default_encoding_is_safe_in_five_racks() {
    check_default_encoding(5);
}

#[test]
fn default_encoding_is_safe_in_ten_racks() {
    check_default_encoding(10);
}

#[test]
fn small_grids_are_safe_with_all_faults_combined() {
    let coverage = explore_random_runs(build_small_scenario, 0..3 * SEED_COUNT);
    assert_reached(coverage.unwrap(), &list_milestones_without_restarts());
}

#[test]
fn more_than_f_old_disks_hide_no_write() {
    check_exhaustively("rollbacks-with-liar", &[Acknowledgement, SyncAfterRollback, SyncRecovery]);
}

#[test]
fn restarts_on_old_disks_are_safe_with_races_and_moves() {
    let coverage = explore_random_runs(build_restart_scenario, 0..SEED_COUNT).unwrap();
    let milestones = [SyncAfterRollback, SyncRecovery, AcknowledgementAfterMove, Deletion, Release];
    assert_reached(coverage, &milestones);
}
