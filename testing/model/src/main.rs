//! The long mode of the model check.

use std::ops::Range;
use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, ValueEnum};
use rayon::prelude::*;
use truckee_model::{
    Counterexample, Coverage, Milestone, Mutation, RANDOM_FAMILIES, Scenario,
    build_mutated_scenario, explore_all_states, explore_random_runs, list_exhaustive_scenarios,
    list_large_exhaustive_scenarios,
};

/// Checks the protocol on more and larger scenarios than the tests do. RAYON_NUM_THREADS limits the
/// threads.
#[derive(Parser)]
enum Command {
    /// Visits every state of the small scenarios, each on one thread.
    Exhaustive {
        /// The scenarios to run. The default is all of them.
        names: Vec<String>,
    },
    /// Runs families of scenarios with up to ten shares on random schedules.
    Random {
        /// The families to run. The default is all of them.
        names: Vec<String>,
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        /// The number of seeds for each family.
        #[arg(long, default_value_t = 100_000)]
        seed_count: u64,
        /// An unsafe variant to run in place of the protocol.
        #[arg(long)]
        mutation: Option<Mutation>,
        /// Continues a family after a counterexample, so that every seed is checked.
        #[arg(long)]
        keep_going: bool,
    },
    /// Prints the property that catches each unsafe variant.
    Mutations {
        /// Prints the counterexample of this variant.
        mutation: Option<Mutation>,
        /// The most seeds for each variant.
        #[arg(long, default_value_t = 200_000)]
        seed_count: u64,
    },
}

/// Returns the entries with the given `names`, or all of them if there are no names.
fn select_entries<T>(
    mut entries: Vec<(&'static str, T)>,
    names: &[String],
) -> Result<Vec<(&'static str, T)>, String> {
    let known_names: Vec<_> = entries.iter().map(|(name, _)| *name).collect();
    if let Some(name) = names.iter().find(|name| !known_names.contains(&name.as_str())) {
        return Err(format!("unknown scenario {name:?}: expected one of {known_names:?}"));
    }
    entries.retain(|(name, _)| names.is_empty() || names.iter().any(|selected| selected == name));
    Ok(entries)
}

/// Prints the result of `explore`, and returns whether every property held.
fn report_exploration(
    name: &str,
    explore: impl FnOnce() -> Result<Coverage, Counterexample>,
) -> bool {
    let start_time = Instant::now();
    let result = explore();
    match &result {
        Ok(coverage) => {
            let milestones = Milestone::value_variants().iter();
            let reached: Vec<_> = milestones.filter(|it| coverage.has_reached(**it)).collect();
            let (count, duration) = (coverage.state_count, start_time.elapsed());
            println!("{name}: {count} states in {duration:.1?}, reaching {reached:?}");
        }
        Err(counterexample) => println!("{name}: {counterexample:?}"),
    }
    result.is_ok()
}

/// Prints the results of a family's `seeds`, and returns whether every property held.
fn report_family(
    name: &str,
    build_scenario: impl Fn(u64) -> Scenario + Sync,
    mut seeds: Range<u64>,
    keep_going: bool,
) -> bool {
    let mut has_passed = true;
    while !report_exploration(name, || {
        explore_random_runs(&build_scenario, seeds.clone())
            .inspect_err(|found| seeds.start = found.seed.map_or(seeds.end, |seed| seed + 1))
    }) {
        has_passed = false;
        if !keep_going {
            break;
        }
    }
    has_passed
}

/// Prints how `mutation` is caught, and returns whether it is.
fn report_mutation(mutation: Mutation, seed_count: u64, prints_steps: bool) -> bool {
    let result = explore_random_runs(|_| build_mutated_scenario(mutation), 0..seed_count);
    match &result {
        Ok(_) => println!("{mutation:?}: not caught"),
        Err(found) if prints_steps => println!("{mutation:?}: {found:?}"),
        Err(found) => {
            println!("{mutation:?}: {:?} at seed {}", found.property, found.seed.unwrap_or(0))
        }
    }
    result.is_err()
}

/// Returns whether each check of `command` passed.
fn run_command(command: Command) -> Result<Vec<bool>, String> {
    Ok(match command {
        Command::Exhaustive { names } => {
            let scenarios =
                [list_exhaustive_scenarios(), list_large_exhaustive_scenarios()].concat();
            let scenarios = select_entries(scenarios, &names)?.into_iter().par_bridge();
            scenarios
                .map(|(name, scenario)| report_exploration(name, || explore_all_states(&scenario)))
                .collect()
        }
        Command::Random { names, first_seed, seed_count, mutation, keep_going } => {
            let seeds = first_seed..first_seed.saturating_add(seed_count);
            let families = select_entries(RANDOM_FAMILIES.into(), &names)?.into_iter();
            families
                .map(|(name, build_scenario)| {
                    let build_mutated = |seed| Scenario { mutation, ..build_scenario(seed) };
                    report_family(name, build_mutated, seeds.clone(), keep_going)
                })
                .collect()
        }
        Command::Mutations { mutation: Some(mutation), seed_count } => {
            vec![report_mutation(mutation, seed_count, true)]
        }
        Command::Mutations { mutation: None, seed_count } => {
            let mutations = Mutation::value_variants().iter();
            mutations.map(|mutation| report_mutation(*mutation, seed_count, false)).collect()
        }
    })
}

fn main() -> ExitCode {
    match run_command(Command::parse()).inspect_err(|message| eprintln!("{message}")) {
        Ok(results) if !results.contains(&false) => ExitCode::SUCCESS,
        _ => ExitCode::FAILURE,
    }
}
