//! The randomized simulation: one seed decides a grid, a workload and its faults.
//!
//! `plan` draws the parameters, `workload` runs the clients and records their history, `faults`
//! disturbs them, and `recovery` heals the grid and demands that it works again.

mod coverage;
mod exclusive_writes;
mod faults;
mod ledger;
mod losses;
mod managed;
mod observer;
mod old_disks;
mod plan;
mod recovery;
mod retention;
mod rollback_bound;
mod runner;
mod snapshots;
mod workload;
mod world;

use std::sync::Arc;

use anyhow::Context;
pub use coverage::{Coverage, Event};
use futures::future::try_join_all;
pub use managed::{run_managed_old_disk_seed, run_managed_seed};
pub use plan::{
    FIRST_ARCHIVE_SEED, FIRST_COMPARISON_SEED, FIRST_REMOVAL_RESERVE_SEED, FIRST_RETENTION_SEED,
    FIRST_SCRATCH_SEED, FIRST_SNAPSHOT_SEED,
};
use plan::{Plan, Profile};
pub use runner::{SeedFailure, Summary, run_seeds, run_seeds_with};
use truckee_checker::check_history;
use world::World;

use crate::run_simulation;

/// What one passing seed did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The digest of all network writes. Equal seeds give equal digests.
    pub trace_digest: u64,
    /// The events that it reached.
    pub coverage: Coverage,
}

async fn run_plan(plan: Plan) -> anyhow::Result<Report> {
    tracing::info!(?plan);
    let world = World::create(plan).await.context("creating the files")?;
    if matches!(world.plan.profile, Profile::MinimalQuorums | Profile::Tolerable) {
        faults::install_liars(&world, &mut world.grid.fork_generator());
    }
    let workload =
        try_join_all((0..world.plan.client_count).map(|_| workload::run_clients(&world)));
    let liveness = match workload.await {
        Ok(_) => recovery::check_recovery(&world).await,
        Err(error) => Err(error),
    };
    // A safety violation is reported first, because it can explain a loss of liveness.
    check_history(&world.build_history(), world.get_level())?;
    world.observer.check_invariants(world.get_level())?;
    world.check_snapshot_reads()?;
    liveness?;
    let coverage = Arc::as_ref(&world.coverage).lock().clone();
    Ok(Report { trace_digest: world.grid.get_network().get_trace_digest(), coverage })
}

/// Simulates `seed`, and fails if a promise is broken or the healed grid makes no progress.
///
/// # Panics
///
/// If the production code panics.
pub fn run_seed(seed: u64) -> anyhow::Result<Report> {
    run_simulation(run_plan(Plan::generate(seed)))
}

/// Like [`run_seed`], with more than f old disks in place of the liars.
pub fn run_old_disk_seed(seed: u64) -> anyhow::Result<Report> {
    run_simulation(run_plan(Plan::generate(seed).add_old_disks(seed)))
}

/// Like [`run_old_disk_seed`], and the faults may exceed the limits of docs/rollbacks.md. Every promise
/// is checked until they do. From then on reads must keep their integrity, and a fork must raise the alarm.
pub fn run_unbounded_old_disk_seed(seed: u64) -> anyhow::Result<Report> {
    let plan = Plan { may_exceed_rollback_bound: true, ..Plan::generate(seed) };
    run_simulation(run_plan(plan.add_old_disks(seed)))
}
