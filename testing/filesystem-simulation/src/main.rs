//! Runs seeds of the file system simulation.

use std::fmt;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::OnceLock;

use clap::Parser;
use tracing_subscriber::fmt::format::Writer;
use truckee_filesystem_simulation::simulation::{
    LargeFileScenario, check_seeds, run_large_file_seed, run_seeds,
};
use truckee_testkit::SeedFailure;

/// Runs seeds of the file system simulation, and exits with 1 if any fails.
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
    /// Runs the programs that share large files, instead of the workload on a tree.
    #[arg(long, value_name = "SCENARIO")]
    large_files: Option<LargeFileScenario>,
    /// Logs one seed: `info` for calls and faults, `trace` for requests.
    #[arg(long, value_name = "LEVEL", conflicts_with = "count")]
    log: Option<tracing::Level>,
}

fn write_simulated_time(writer: &mut Writer<'_>) -> fmt::Result {
    static START_TIME: OnceLock<tokio::time::Instant> = OnceLock::new();
    let elapsed = START_TIME.get_or_init(tokio::time::Instant::now).elapsed();
    write!(writer, "{:8.3}", elapsed.as_secs_f64())
}

fn main() -> anyhow::Result<ExitCode> {
    let Arguments { first, count, threads, large_files, log } = Arguments::parse();
    if let Some(level) = log {
        let timer: fn(&mut Writer<'_>) -> fmt::Result = write_simulated_time;
        let subscriber = tracing_subscriber::fmt().with_max_level(level).with_timer(timer);
        subscriber.with_target(false).with_ansi(false).init();
    }
    let thread_count = threads.map_or_else(std::thread::available_parallelism, Ok)?;
    let seeds = first..first.saturating_add(count);
    let report_failure = |it: &SeedFailure| println!("seed {} failed: {}", it.seed, it.message);
    let failures = if let Some(scenario) = large_files {
        let check_seed = |seed| run_large_file_seed(scenario, seed).map(drop);
        check_seeds(seeds, thread_count, check_seed, report_failure)
    } else {
        let summary = run_seeds(seeds, thread_count, report_failure);
        println!("{}faults: {:?}", summary.statistics, summary.fault_counts);
        println!(
            "{} forwarded changes, {} interrupted",
            summary.forwarded_count, summary.forwarding_fault_count
        );
        summary.failures
    };
    println!("{count} seeds, {} failed", failures.len());
    Ok(if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
