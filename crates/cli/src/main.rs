//! The `truckee` command. `docs/cli.md` is its manual.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod commands;
mod copy;
mod directories;
mod disk_cache;
mod exit;
mod local;
mod log_queue;
mod logging;
mod metrics;
mod options;
mod output;
mod profile;
mod progress;
mod read_leases;
mod runtime;
mod session;
mod signals;
mod snapshot_options;
mod standard_streams;
mod transfer;
mod units;
mod unnamed;
mod version_tag;

use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use truckee_target::{aliases, redact, target};

use crate::commands::Command;
use crate::options::GlobalOptions;

/// Large transfers use less CPU than with glibc's allocator: see journal/cpu-per-operation.md.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A storage grid for editing very large files on untrusted servers.
#[derive(Parser)]
#[command(name = "truckee", version, after_help = exit::EXIT_CODE_HELP)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: GlobalOptions,
}

/// Raises the soft limit of open descriptors, usually 1,024, to the hard limit. A server has two
/// connections to each client, and several commands connect to every server.
fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        output::print_message(format_args!(
            "warning: cannot raise the limit of open files: {error}"
        ));
    }
}

fn main() -> ExitCode {
    let Arguments { command, options } = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) => return exit::report_usage(&error),
    };
    raise_open_file_limit();
    use Command::{Cache, Http, Manager, Mount, Nbd, Server};
    let is_service =
        matches!(command, Mount(_) | Nbd(_) | Http(_) | Server(_) | Manager(_) | Cache(_));
    match logging::run_with_logging(options.log_format, is_service, || command.run(&options)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => exit::report_error(&error),
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn argument_definitions_are_consistent() {
        super::Arguments::command().debug_assert();
    }
}
