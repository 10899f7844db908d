//! Runs a range of seeds on several threads.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::thread;

use parking_lot::Mutex;

use super::{Coverage, Report, run_seed};

/// A seed that broke a promise, made no progress or panicked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeedFailure {
    /// The seed.
    pub seed: u64,
    /// What went wrong.
    pub message: String,
}

/// The result of [`run_seeds`].
#[derive(Debug, Default)]
pub struct Summary {
    /// The number of seeds that have finished.
    pub seed_count: u64,
    /// The seeds that failed, in the order in which they finished.
    pub failures: Vec<SeedFailure>,
    /// The totals of the seeds that passed.
    pub coverage: Coverage,
}

/// Runs `seeds` on `thread_count` threads. `report_progress` receives the summary so far and any
/// new failure after each seed.
pub fn run_seeds(
    seeds: Range<u64>,
    thread_count: NonZeroUsize,
    report_progress: impl Fn(&Summary, Option<&SeedFailure>) + Sync,
) -> Summary {
    run_seeds_with(run_seed, seeds, thread_count, report_progress)
}

/// Like [`run_seeds`], with `run_seed` as the simulation.
pub fn run_seeds_with(
    run_seed: fn(u64) -> anyhow::Result<Report>,
    seeds: Range<u64>,
    thread_count: NonZeroUsize,
    report_progress: impl Fn(&Summary, Option<&SeedFailure>) + Sync,
) -> Summary {
    let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let take_seed = || seeds.lock().next();
    let run_worker = || {
        while let Some(seed) = take_seed() {
            // The name identifies a seed that aborts the process.
            let builder = thread::Builder::new().name(format!("seed {seed}"));
            let handle = builder.spawn(move || run_seed(seed)).expect("cannot start a thread");
            let result = match handle.join() {
                Ok(result) => result.map_err(|error| format!("{error:#}")),
                Err(payload) => Err(payload.downcast().map_or("panicked".into(), |text| *text)),
            };
            let mut summary = summary.lock();
            summary.seed_count += 1;
            let result = result.map(|report| summary.coverage.add_coverage(&report.coverage));
            let failure = result.err().map(|message| SeedFailure { seed, message });
            report_progress(&summary, failure.as_ref());
            summary.failures.extend(failure);
        }
    };
    thread::scope(|scope| (0..thread_count.get()).for_each(|_| drop(scope.spawn(run_worker))));
    summary.into_inner()
}
