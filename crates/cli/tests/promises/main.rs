//! The independent promise check: records what clients send and receive while server processes fail
//! under load, and checks the record against each promise. See `journal/promise-check.md`.
//!
//! Each test injects its listed faults once. With `TRUCKEE_PROMISE_DURATION`, such as `3m`, it
//! injects every fault in random order, and continues until that time has passed.

#[path = "../mount/aio.rs"]
mod aio;
mod availability;
mod checker;
#[path = "../common/mod.rs"]
mod common;
mod faults;
mod grid;
mod history;
mod interfaces;
mod mount_calls;
mod mount_workload;
mod process;
mod proxy;
mod scenario;
mod snapshot_workload;
mod workload;

use std::time::Instant;

use faults::Fault;
use mount_workload::MountWorkload;
use rand::seq::SliceRandom;
use scenario::{Scenario, Topology};
use snapshot_workload::SnapshotWorkload;
use strum::VariantArray;

/// The writes that race on one file at once. On an overloaded machine, their latency grows steeply
/// with this number.
const SHORT_FORM_RACER_COUNT: usize = 2;
const LONG_FORM_RACER_COUNT: usize = 4;

const TWELVE_RACKS: Topology =
    Topology { rack_count: 12, share_count: 10, write_quorum: 7, read_quorum: 6 };

const DURATION_VARIABLE: &str = "TRUCKEE_PROMISE_DURATION";

fn run_faults(short_form_faults: &[Fault], run_round: impl FnMut(Fault)) {
    let Ok(text) = std::env::var(DURATION_VARIABLE) else {
        return short_form_faults.iter().copied().for_each(run_round);
    };
    let duration =
        humantime::parse_duration(&text).expect("TRUCKEE_PROMISE_DURATION is a duration");
    let end_time = Instant::now() + duration;
    let shuffle_faults = || {
        let mut faults = Fault::VARIANTS.to_vec();
        faults.shuffle(&mut rand::rng());
        faults
    };
    let further_faults = std::iter::repeat_with(shuffle_faults).flatten();
    let further_faults = further_faults.take_while(|_| Instant::now() < end_time);
    shuffle_faults().into_iter().chain(further_faults).for_each(run_round);
}

fn check_promises(topology: Topology, short_form_faults: &[Fault]) {
    let racer_count = std::env::var_os(DURATION_VARIABLE)
        .map_or(SHORT_FORM_RACER_COUNT, |_| LONG_FORM_RACER_COUNT);
    let mut scenario = Scenario::start(topology, racer_count);
    run_faults(short_form_faults, |fault| scenario.run_round(fault));
    scenario.finish_and_check();
}

#[test]
fn promises_hold_on_twelve_racks() {
    use Fault::*;
    let faults = [
        KilledServers,
        OneWayPartitions,
        BlockedReplies,
        MixedFaults,
        SplitNetwork,
        LiarsAndDestroyedServers,
        KilledGrid,
    ];
    check_promises(TWELVE_RACKS, &faults);
}

#[test]
fn promises_hold_on_six_racks() {
    use Fault::*;
    let topology = Topology { rack_count: 6, share_count: 11, write_quorum: 9, read_quorum: 5 };
    let faults = [
        KilledRacks,
        KilledRacksDuringCommits,
        KilledRacksDuringCommits,
        NoWriteQuorum,
        PausedServers,
        CorruptDisks,
        BlockedReplies,
        KilledNbdExport,
        EmptyDisks,
    ];
    check_promises(topology, &faults);
}

#[test]
fn mount_rules_hold_for_large_asynchronous_and_cached_reads() {
    use Fault::*;
    let mut scenario = Scenario::start(TWELVE_RACKS, SHORT_FORM_RACER_COUNT);
    let mut mounts = MountWorkload::start(&scenario.workload.config_paths);
    run_faults(
        &[KilledServers, PausedServers, BlockedReplies, SplitNetwork, KilledGrid],
        |fault| {
            scenario.run_round(fault);
            mounts.wait_for_progress();
        },
    );
    mounts.finish_and_check();
    scenario.finish_and_check();
}

#[test]
fn snapshots_and_retained_versions_keep_their_contents() {
    use Fault::*;
    let mut scenario = Scenario::start(TWELVE_RACKS, SHORT_FORM_RACER_COUNT);
    let direct_config_path = scenario.grid.layout.get_client_path();
    let snapshots = SnapshotWorkload::start(direct_config_path, &scenario.workload.config_paths);
    snapshots.wait_for_progress();
    let faults = [KilledServers, BlockedReplies, SplitNetwork, OldDisks, Liars, KilledGrid];
    run_faults(&faults, |fault| {
        scenario.run_round(fault);
        snapshots.wait_for_progress();
    });
    snapshots.finish_and_check();
    scenario.finish_and_check();
}
