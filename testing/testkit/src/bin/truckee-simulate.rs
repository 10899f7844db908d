//! Runs seeds of the randomized simulation.

use std::fmt;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::OnceLock;

use clap::Parser;
use tracing_subscriber::fmt::format::Writer;
use truckee_testkit::{
    SeedFailure, Summary, run_managed_old_disk_seed, run_managed_seed, run_old_disk_seed, run_seed,
    run_seeds_with, run_unbounded_old_disk_seed,
};

const PROGRESS_INTERVAL_SEEDS: u64 = 50_000;

/// Runs seeds of the deterministic simulation, and exits with 1 if any fails.
///
/// Build it without --release, which keeps assertions on and lets a panic fail only its own seed.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// The number of seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of threads. The default is one for each core.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Adds managers, which move shares amid the faults.
    #[arg(long)]
    managed: bool,
    /// Replaces the liars with more than f honest servers that restart on old disks.
    #[arg(long)]
    old_disks: bool,
    /// Lets the old disks exceed their documented bound. Past it, a fork must raise the alarm.
    #[arg(long, requires = "old_disks", conflicts_with = "managed")]
    unbounded: bool,
    /// Logs one seed: `info` for operations and faults, `debug` for repairs, `trace` for requests.
    #[arg(long, value_name = "LEVEL", conflicts_with = "count")]
    log: Option<tracing::Level>,
}

fn write_simulated_time(writer: &mut Writer<'_>) -> fmt::Result {
    static START_TIME: OnceLock<tokio::time::Instant> = OnceLock::new();
    let elapsed = START_TIME.get_or_init(tokio::time::Instant::now).elapsed();
    write!(writer, "{:8.3}", elapsed.as_secs_f64())
}

fn print_progress(summary: &Summary, failure: Option<&SeedFailure>) {
    if let Some(SeedFailure { seed, message }) = failure {
        println!("seed {seed} failed: {message}");
    }
    if summary.seed_count.is_multiple_of(PROGRESS_INTERVAL_SEEDS) {
        eprintln!("{} seeds finished", summary.seed_count);
    }
}

fn main() -> anyhow::Result<ExitCode> {
    let Arguments { first, count, threads, managed, old_disks, unbounded, log } =
        Arguments::parse();
    if let Some(level) = log {
        let timer: fn(&mut Writer<'_>) -> fmt::Result = write_simulated_time;
        let subscriber = tracing_subscriber::fmt().with_max_level(level).with_timer(timer);
        subscriber.with_target(false).with_ansi(false).init();
    }
    let thread_count = threads.map_or_else(std::thread::available_parallelism, Ok)?;
    let start_time = std::time::Instant::now();
    let simulation = match (managed, old_disks) {
        (false, false) => run_seed,
        (false, true) if unbounded => run_unbounded_old_disk_seed,
        (false, true) => run_old_disk_seed,
        (true, false) => run_managed_seed,
        (true, true) => run_managed_old_disk_seed,
    };
    let summary = run_seeds_with(
        simulation,
        first..first.saturating_add(count),
        thread_count,
        print_progress,
    );
    println!(
        "{}{} seeds, {} failed, {:.1} s on {thread_count} threads",
        summary.coverage,
        summary.seed_count,
        summary.failures.len(),
        start_time.elapsed().as_secs_f64()
    );
    Ok(if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
