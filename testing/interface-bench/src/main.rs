//! Times the same operations through each interface of the grid that `TRUCKEE_CONFIG` names, and
//! prints a Markdown table. `scripts/benchmark-interfaces` starts the grid and runs this.

mod bursts;
mod command_line;
mod export;
mod fixtures;
mod gateway;
mod interface;
mod jobs;
mod library;
mod mount;
mod process;

use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::fixtures::Fixtures;
use crate::interface::{Interface, Unsupported};
use crate::jobs::{JOBS, Run};
use crate::process::{Environment, run_command};

type StartFunction = fn(&Environment) -> Result<Box<dyn Interface>>;

const INTERFACES: [(&str, StartFunction); 5] = [
    ("library", |environment| Ok(Box::new(library::Library::start(environment)?))),
    ("cli", |environment| Ok(Box::new(command_line::CommandLine::start(environment)))),
    ("nbd", |environment| Ok(Box::new(export::Export::start(environment)?))),
    ("mount", |environment| Ok(Box::new(mount::Mount::start(environment)?))),
    ("http", |environment| Ok(Box::new(gateway::Gateway::start(environment)?))),
];

/// Returns the items that `names` has, or all if it has none of them.
fn select_items<T: Copy>(items: &[(&'static str, T)], names: &[String]) -> Vec<(&'static str, T)> {
    let mut selected = items.to_vec();
    selected.retain(|(name, _)| names.iter().any(|other| other == name));
    if selected.is_empty() { items.to_vec() } else { selected }
}

fn format_figure(figure: f64) -> String {
    let decimal_count = usize::from(figure < 100.0) + usize::from(figure < 10.0);
    format!("{figure:.decimal_count$}")
}

fn print_row(label: &str, cells: impl IntoIterator<Item = String>) {
    let cells: String = cells.into_iter().map(|cell| format!(" {cell:>7} |")).collect();
    println!("| {label:23} |{cells}");
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let binary = arguments.next().context("expected TRUCKEE_BINARY [JOB...] [INTERFACE...]")?;
    let names: Vec<_> = arguments.collect();
    let known_names =
        [&JOBS.map(|job| job.0)[..], &INTERFACES.map(|interface| interface.0)].concat();
    for name in &names {
        ensure!(
            known_names.contains(&&**name),
            "'{name}' is not one of {}",
            known_names.join(", ")
        );
    }
    let output = String::from_utf8(run_command(Command::new(&binary).arg("mkdir"), b"")?)?;
    let environment = Environment { binary: binary.into(), root_capability: output.trim().into() };
    let (mut fixtures, interfaces) =
        (Fixtures::new(&environment)?, select_items(&INTERFACES, &names));
    print_row("ms, unless stated", interfaces.iter().map(|(name, _)| name.to_string()));
    print_row("---", interfaces.iter().map(|_| "---:".into()));
    for (job_name, job) in select_items(&JOBS, &names) {
        let mut columns = vec![Vec::new(); interfaces.len()];
        for ((name, start), figures) in interfaces.iter().zip(&mut columns) {
            let (fixtures, start_interface) = (&mut fixtures, &|| start(&environment));
            let directory = format!("{job_name}-{name}");
            match job(&mut Run { fixtures, start_interface, directory, figures }) {
                // The job's later rows stay empty.
                Err(error) if error.is::<Unsupported>() => {}
                result => result.with_context(|| format!("{job_name} failed through {name}"))?,
            }
        }
        let longest = columns.iter().max_by_key(|column| column.len());
        for (index, (label, _)) in longest.into_iter().flatten().enumerate() {
            let cells = columns.iter().map(|column| column.get(index));
            print_row(
                label,
                cells.map(|cell| cell.map_or("-".into(), |cell| format_figure(cell.1))),
            );
        }
    }
    Ok(())
}
