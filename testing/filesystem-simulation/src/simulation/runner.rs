//! Runs and checks seeds.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use truckee_testkit::{SeedFailure, run_simulation};

use super::scenario::{Plan, Scenario};
use crate::checker::{Conditions, Operation, Outcome, Refusal, check_history};
use crate::workload::Statistics;

/// The share of the changes in a seed without faults that may fail with `EBUSY`.
const MAX_BUSY_PERCENT: usize = 10;

/// What a seed did. Every run of one seed gives an equal report.
#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    /// The calls of all clients.
    pub history: Vec<Operation>,
    /// The name of each injected fault.
    pub faults: Vec<&'static str>,
    /// The bytes that clients and servers sent.
    pub sent_bytes: u64,
    /// The snapshots whose trees were checked.
    pub snapshot_count: usize,
    /// The answers that committers sent to forwarded changes.
    pub forwarded_count: u64,
    /// The faults that were aimed at a forwarded change.
    pub forwarding_fault_count: usize,
}

/// The result of [`run_seeds`].
#[derive(Debug, Default)]
pub struct Summary {
    /// The seeds that failed.
    pub failures: Vec<SeedFailure>,
    /// The concurrent calls of the seeds that passed.
    pub statistics: Statistics,
    /// How often those seeds injected each fault.
    pub fault_counts: BTreeMap<&'static str, u64>,
    /// The snapshots that they checked.
    pub snapshot_count: usize,
    /// The sum of their [`Report::forwarded_count`].
    pub forwarded_count: u64,
    /// The sum of their [`Report::forwarding_fault_count`].
    pub forwarding_fault_count: usize,
}

/// The model accepts `EBUSY` from any concurrent call, so this limits how many there are.
fn check_progress(history: &[Operation]) -> anyhow::Result<()> {
    let changes = history.iter().filter(|operation| {
        operation.conditions == Conditions::Concurrent && !operation.call.is_read_only()
    });
    let change_count = changes.clone().count();
    let busy_count = changes.filter(|it| it.outcome == Outcome::Refused(Refusal::Busy)).count();
    ensure!(
        busy_count * 100 <= change_count * MAX_BUSY_PERCENT,
        "{busy_count} of {change_count} changes failed with EBUSY without a fault"
    );
    Ok(())
}

fn simulate_seed(seed: u64) -> anyhow::Result<Report> {
    let (report, result) = run_simulation(async {
        let mut scenario = Scenario::new(seed)?;
        let mut result = Box::pin(scenario.run_workload()).await;
        if result.is_ok() {
            result = Box::pin(scenario.audit_grid()).await;
        }
        let report = Report {
            history: scenario.recorder.get_history(),
            faults: scenario.faults.iter().map(Into::into).collect(),
            sent_bytes: scenario.grid.get_network().count_sent_bytes(),
            snapshot_count: scenario.checked_snapshot_count,
            forwarded_count: scenario.forwarding.count_answers(),
            forwarding_fault_count: scenario.forwarding_fault_count,
        };
        anyhow::Ok((report, result))
    })?;
    // A violation in the history is closer to its cause than a failed audit.
    check_history(&report.history)?;
    check_progress(&report.history)?;
    result.map(|()| report)
}

/// Runs `seed`, and checks its history, its progress and the files on the servers.
pub fn run_seed(seed: u64) -> anyhow::Result<Report> {
    let Plan { mix, has_faults, .. } = Plan::from_seed(seed);
    let suffix = if has_faults { "with faults" } else { "without faults" };
    simulate_seed(seed).with_context(|| format!("{mix:?} {suffix}"))
}

/// Runs `check_seed` for `seeds` on `thread_count` threads, and passes each failure to `report_failure` at once.
pub fn check_seeds(
    seeds: Range<u64>,
    thread_count: NonZeroUsize,
    check_seed: impl Fn(u64) -> anyhow::Result<()> + Sync,
    report_failure: impl Fn(&SeedFailure) + Sync,
) -> Vec<SeedFailure> {
    let (seeds, failures) = (Mutex::new(seeds), Mutex::new(Vec::new()));
    let take_seed = || seeds.lock().next();
    let run_worker = || {
        while let Some(seed) = take_seed() {
            let message = match catch_unwind(AssertUnwindSafe(|| check_seed(seed))) {
                Ok(Ok(())) => continue,
                Ok(Err(error)) => format!("{error:#}"),
                Err(payload) => payload.downcast().map_or("panicked".into(), |text| *text),
            };
            let failure = SeedFailure { seed, message };
            report_failure(&failure);
            failures.lock().push(failure);
        }
    };
    thread::scope(|scope| (0..thread_count.get()).for_each(|_| drop(scope.spawn(run_worker))));
    failures.into_inner()
}

/// Like [`check_seeds`] with [`run_seed`], and sums the reports.
pub fn run_seeds(
    seeds: Range<u64>,
    thread_count: NonZeroUsize,
    report_failure: impl Fn(&SeedFailure) + Sync,
) -> Summary {
    let summary = Mutex::new(Summary::default());
    let check_seed = |seed| {
        let Report {
            mut history,
            faults,
            snapshot_count,
            forwarded_count,
            forwarding_fault_count,
            ..
        } = run_seed(seed)?;
        history.retain(|operation| operation.conditions != Conditions::Sequential);
        let mut summary = summary.lock();
        summary.statistics.add_history(&history);
        summary.snapshot_count += snapshot_count;
        summary.forwarded_count += forwarded_count;
        summary.forwarding_fault_count += forwarding_fault_count;
        faults.iter().for_each(|it| *summary.fault_counts.entry(it).or_default() += 1);
        Ok(())
    };
    let failures = check_seeds(seeds, thread_count, check_seed, report_failure);
    Summary { failures, ..summary.into_inner() }
}
