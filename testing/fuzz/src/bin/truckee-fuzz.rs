//! Runs fuzz targets for a long time, or replays one input.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use parking_lot::Mutex;
use truckee_fuzz::{Failure, TARGETS, Target, Verdict, find_target};

/// An input that runs for longer than this counts as an infinite loop.
const INPUT_TIMEOUT: Duration = Duration::from_secs(60);

/// Fuzzes Truckee's parsers in process.
#[derive(Parser)]
enum Command {
    /// Runs consecutive seeds, and prints the first seed of each distinct failure.
    Run {
        /// The targets. The default is all.
        #[arg(value_parser = parse_target)]
        targets: Vec<&'static Target>,
        /// The time for each target.
        #[arg(long, default_value_t = 60)]
        seconds: u64,
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        /// The number of threads.
        #[arg(long, default_value_t = 4)]
        threads: usize,
    },
    /// Runs one input.
    Replay {
        #[arg(value_parser = parse_target)]
        target: &'static Target,
        /// A seed, or the path of a file that holds the input.
        input: String,
    },
    /// Writes valid and mutated inputs to a directory, as a corpus for libFuzzer.
    Corpus {
        #[arg(value_parser = parse_target)]
        target: &'static Target,
        output_directory: PathBuf,
    },
}

fn parse_target(name: &str) -> Result<&'static Target> {
    let names: Vec<_> = TARGETS.iter().map(|target| target.name).collect();
    find_target(name).with_context(|| format!("expected one of {}", names.join(", ")))
}

#[derive(Default)]
struct Progress {
    accepted_count: u64,
    peak_bytes: usize,
    /// The first seed and failure for each first line of a message.
    failures: BTreeMap<String, (u64, Failure)>,
    start_times: BTreeMap<u64, Instant>,
}

/// Returns the number of distinct failures.
fn run_target(target: &Target, duration: Duration, first_seed: u64, thread_count: usize) -> usize {
    let (corpus, deadline) = (target.build_corpus(), Instant::now() + duration);
    let (next_seed, progress) = (AtomicU64::new(first_seed), Mutex::new(Progress::default()));
    let run_seeds = || {
        while Instant::now() < deadline {
            let seed = next_seed.fetch_add(1, Ordering::Relaxed);
            progress.lock().start_times.insert(seed, Instant::now());
            let result = target.check_input(&target.generate_input(&corpus, seed), Some(seed));
            let mut progress = progress.lock();
            progress.start_times.remove(&seed);
            match result {
                Ok((verdict, peak_bytes)) => {
                    progress.accepted_count += u64::from(verdict == Verdict::Accepted);
                    progress.peak_bytes = progress.peak_bytes.max(peak_bytes);
                }
                Err(failure) => {
                    let key = match &failure {
                        Failure::Panic(message) => message.lines().next().unwrap_or_default(),
                        Failure::Allocation(_) => "allocation",
                    };
                    progress.failures.entry(key.into()).or_insert_with(|| {
                        println!("{} fails with seed {seed}: {failure:?}", target.name);
                        (seed, failure)
                    });
                }
            }
        }
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_seeds)).collect();
        while !threads.iter().all(|thread| thread.is_finished()) {
            std::thread::sleep(Duration::from_millis(100));
            if let Some((seed, start_time)) = progress.lock().start_times.first_key_value()
                && start_time.elapsed() > INPUT_TIMEOUT
            {
                println!("{} fails with seed {seed}: no result in {INPUT_TIMEOUT:?}", target.name);
                std::process::exit(1);
            }
        }
    });
    let Progress { accepted_count, peak_bytes, failures, .. } = progress.into_inner();
    println!(
        "{}: {} inputs, {accepted_count} accepted, peak heap {} KiB, {} distinct failures",
        target.name,
        next_seed.into_inner() - first_seed,
        peak_bytes >> 10,
        failures.len()
    );
    failures.len()
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Run { targets, seconds, first_seed, threads } => {
            let targets = if targets.is_empty() { TARGETS.iter().collect() } else { targets };
            let run =
                |target| run_target(target, Duration::from_secs(seconds), first_seed, threads);
            let failure_count: usize = targets.into_iter().map(run).sum();
            ensure!(failure_count == 0, "{failure_count} distinct failures");
        }
        Command::Replay { target, input } => {
            let bytes = match input.parse() {
                Ok(seed) => target.generate_input(&target.build_corpus(), seed),
                Err(_) => fs::read(&input).with_context(|| format!("cannot read {input}"))?,
            };
            match target.check_input(&bytes, input.parse().ok()) {
                Ok((verdict, peak_bytes)) => println!("{verdict:?}, peak heap {peak_bytes} bytes"),
                Err(failure) => bail!("{failure:?}"),
            }
        }
        Command::Corpus { target, output_directory } => {
            let corpus = target.build_corpus();
            fs::create_dir_all(&output_directory)?;
            let mutated = (0..200).map(|seed| target.generate_input(&corpus, seed));
            for (index, input) in corpus.iter().cloned().chain(mutated).enumerate() {
                fs::write(output_directory.join(format!("generated-{index}")), input)?;
            }
        }
    }
    Ok(())
}
