//! The long mode of the model check.

use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, ValueEnum};
use truckee_model::{
    Counterexample, Coverage, Milestone, Mutation, Scenario, build_default_scenario,
    build_mutated_scenario, build_restart_scenario, build_small_scenario, explore_all_states,
    explore_random_runs, list_exhaustive_scenarios, list_large_exhaustive_scenarios,
};

/// Checks the protocol on more and larger scenarios than the tests do.
#[derive(Parser)]
enum Command {
    /// Visits every state of the small scenarios.
    Exhaustive {
        /// The scenarios to run. The default is all of them.
        names: Vec<String>,
    },
    /// Runs restarts, small grids, and 3-of-10 in 4, 5 and 10 racks, on random schedules.
    Random {
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        /// The number of seeds for each grid.
        #[arg(long, default_value_t = 1_000_000)]
        seed_count: u64,
        /// An unsafe variant to run in place of the protocol.
        #[arg(long)]
        mutation: Option<Mutation>,
    },
    /// Prints the property that catches each unsafe variant.
    Mutations {
        /// Prints the counterexample of this variant.
        mutation: Option<Mutation>,
    },
}

/// Prints the result of `explore`, and returns whether every property held.
fn report_exploration(
    name: &str,
    explore: impl FnOnce() -> Result<Coverage, Counterexample>,
) -> bool {
    let start_time = Instant::now();
    match explore() {
        Ok(coverage) => {
            let milestones: Vec<_> = Milestone::value_variants()
                .iter()
                .filter(|milestone| coverage.has_reached(**milestone))
                .collect();
            println!(
                "{name}: {} states in {:.1?}, reaching {milestones:?}",
                coverage.state_count,
                start_time.elapsed()
            );
            true
        }
        Err(counterexample) => {
            println!("{name}: {counterexample:?}");
            false
        }
    }
}

fn report_mutation(mutation: Mutation, prints_steps: bool) -> bool {
    let result = explore_random_runs(|_| build_mutated_scenario(mutation), 0..1_000_000);
    match &result {
        Ok(_) => println!("{mutation:?}: not caught"),
        Err(found) if prints_steps => println!("{mutation:?}: {found:?}"),
        Err(found) => {
            println!("{mutation:?}: {:?} at seed {}", found.property, found.seed.unwrap_or(0))
        }
    }
    result.is_err()
}

fn main() -> ExitCode {
    let results: Vec<bool> = match Command::parse() {
        Command::Exhaustive { names } => {
            let mut scenarios =
                [list_exhaustive_scenarios(), list_large_exhaustive_scenarios()].concat();
            let known_names: Vec<_> = scenarios.iter().map(|(name, _)| *name).collect();
            if let Some(name) = names.iter().find(|name| !known_names.contains(&name.as_str())) {
                eprintln!("unknown scenario {name:?}: expected one of {known_names:?}");
                return ExitCode::FAILURE;
            }
            scenarios.retain(|(name, _)| {
                names.is_empty() || names.iter().any(|selected| selected == name)
            });
            scenarios
                .iter()
                .map(|(name, scenario)| report_exploration(name, || explore_all_states(scenario)))
                .collect()
        }
        Command::Random { first_seed, seed_count, mutation } => {
            let check_grid = |name: &str, build_scenario: fn(u64) -> Scenario| {
                let seeds = first_seed..first_seed.saturating_add(seed_count);
                report_exploration(name, || {
                    explore_random_runs(|seed| Scenario { mutation, ..build_scenario(seed) }, seeds)
                })
            };
            vec![
                check_grid("restarts", build_restart_scenario),
                check_grid("small grids", build_small_scenario),
                check_grid("4 racks", |seed| build_default_scenario(4, seed)),
                check_grid("5 racks", |seed| build_default_scenario(5, seed)),
                check_grid("10 racks", |seed| build_default_scenario(10, seed)),
            ]
        }
        Command::Mutations { mutation: Some(mutation) } => vec![report_mutation(mutation, true)],
        Command::Mutations { mutation: None } => Mutation::value_variants()
            .iter()
            .map(|mutation| report_mutation(*mutation, false))
            .collect(),
    };
    if results.contains(&false) { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}
