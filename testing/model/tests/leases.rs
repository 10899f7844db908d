//! The lease machines are safe in random runs, and the same runs catch each unsafe variant.

use std::fmt::Debug;

use clap::ValueEnum;
use rayon::prelude::*;
use truckee_model::{
    LeaseRunResult, check_cache_leases, check_lock_fences, check_lock_leases,
    check_paused_cache_leases, check_paused_lock_leases, check_renewals_as_stamp_rounds,
};

const SEED_COUNT: u64 = 50_000;

fn check_machines_and_mutations<M: ValueEnum + Copy + Debug + Sync>(
    run_seed: fn(u64, Option<M>) -> LeaseRunResult,
) {
    let count_uses =
        |seed| run_seed(seed, None).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    let leased_count = (0..SEED_COUNT).into_par_iter().filter(|seed| count_uses(*seed) > 0).count();
    assert!(leased_count as u64 > SEED_COUNT / 2, "only {leased_count} runs used a lease");
    let is_missed = |mutation: &&M| {
        let seeds = (0..SEED_COUNT).into_par_iter();
        let seed = seeds.find_first(|seed| run_seed(*seed, Some(**mutation)).is_err());
        println!("{mutation:?}: first failing seed {seed:?}");
        seed.is_none()
    };
    let missed: Vec<_> = M::value_variants().iter().filter(is_missed).collect();
    assert!(missed.is_empty(), "{missed:?} are not caught");
}

#[test]
fn shared_and_exclusive_leases_exclude_each_other() {
    check_machines_and_mutations(check_lock_leases);
}

#[test]
fn cache_leases_are_never_stale() {
    check_machines_and_mutations(check_cache_leases);
}

#[test]
fn cache_leases_that_clocks_confirm_after_a_pause_are_never_stale() {
    check_machines_and_mutations(check_paused_cache_leases);
}

#[test]
fn writer_that_only_renews_its_lease_knows_every_created_snapshot() {
    check_machines_and_mutations(check_renewals_as_stamp_rounds);
}

#[test]
fn renewal_after_a_stop_of_the_clock_finds_every_rival() {
    check_machines_and_mutations(check_paused_lock_leases);
}

#[test]
fn earlier_holders_change_never_applies_after_a_read_under_the_lock() {
    check_machines_and_mutations(check_lock_fences);
}
