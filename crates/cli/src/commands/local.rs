//! `truckee local`.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::builder::RangedU64ValueParser;
use serde_json::json;
use truckee_config::{ClientConfig, MAX_SITE_CACHE_COUNT, ServerTemplate};

use super::admin::print_rack_report;
use crate::exit::UsageError;
use crate::local::{LocalGrid, ServerStatus};
use crate::options::GlobalOptions;
use crate::output::{print_json, print_message, print_table};
use crate::runtime::{Threading, run_future};
use crate::units::{parse_interval, parse_size};

const DEFAULT_SERVER_COUNT: usize = 12;
const DEFAULT_RACK_COUNT: usize = 12;
/// `local up` connects to every server, within the usual limit of 1,024 descriptors.
const MAX_SERVER_COUNT: u64 = 800;

/// Runs a grid of processes on this machine
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Creates a grid or restarts its stopped processes, and returns when every server answers
    Up(UpArguments),
    /// Lists the processes
    Status {
        /// The grid's directory
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// Prints JSON
        #[arg(long)]
        json: bool,
    },
    /// Stops the processes and keeps the data
    Down {
        /// The grid's directory
        #[arg(value_name = "DIR")]
        directory: PathBuf,
    },
}

#[derive(clap::Args)]
struct UpArguments {
    /// The directory for keys, logs and data. Clients use DIR/client.toml
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The number of servers in a new grid [default: 12]
    #[arg(long, value_name = "COUNT", value_parser = build_count_parser())]
    servers: Option<usize>,
    /// The number of racks in a new grid [default: 12, or one for each server if there are fewer]
    #[arg(long, value_name = "COUNT", value_parser = build_count_parser())]
    racks: Option<usize>,
    /// The most bytes that each server stores. A change restarts the servers
    #[arg(long, value_name = "SIZE", value_parser = parse_capacity)]
    capacity: Option<u64>,
    /// How long a server may be down before the manager moves its shares. Later runs keep it
    /// [default: 10m]
    #[arg(long, value_name = "DURATION", value_parser = parse_interval)]
    repair_delay: Option<Duration>,
    /// Does not start the manager
    #[arg(long)]
    no_manager: bool,
    /// The number of site caches, which DIR/client.toml then names. Later runs keep them
    #[arg(long, value_name = "COUNT")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(..=MAX_SITE_CACHE_COUNT as u64))]
    site_caches: Option<usize>,
}

fn build_count_parser() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=MAX_SERVER_COUNT)
}

fn parse_capacity(text: &str) -> Result<u64, String> {
    let capacity_bytes = parse_size(text)?;
    let template = ServerTemplate { capacity_bytes: Some(capacity_bytes), ..Default::default() };
    template.check_values().map(|()| capacity_bytes)
}

impl Arguments {
    pub fn run(self, _options: &GlobalOptions) -> Result<()> {
        match self.action {
            Action::Up(arguments) => arguments.start_grid(),
            Action::Status { directory, json } => print_status(&directory, json),
            Action::Down { directory } => LocalGrid::open(&directory)?.stop_processes(),
        }
    }
}

impl UpArguments {
    fn start_grid(&self) -> Result<()> {
        fs::create_dir_all(&self.directory)
            .with_context(|| format!("cannot create {}", self.directory.display()))?;
        let grid = LocalGrid::lock_directory(&self.directory)?;
        if grid.is_created() {
            self.check_counts(&grid)?;
        } else {
            let server_count = self.servers.unwrap_or(DEFAULT_SERVER_COUNT);
            let rack_count = self.racks.unwrap_or(DEFAULT_RACK_COUNT.min(server_count));
            ensure!(
                rack_count <= server_count,
                UsageError(format!("--racks {rack_count} is above --servers {server_count}"))
            );
            grid.create_files(server_count, rack_count)?;
            let roster = ClientConfig::load(&grid.layout.get_client_path())?.load_roster()?;
            print_rack_report(&roster);
        }
        if let Some(capacity_bytes) = self.capacity {
            grid.set_capacity(capacity_bytes)?;
        }
        run_future(Threading::Single, grid.start_servers())?;
        if let Some(cache_count) = self.site_caches {
            grid.add_site_caches(cache_count)?;
        }
        run_future(Threading::Single, grid.start_site_caches())?;
        if let Some(repair_delay) = self.repair_delay {
            grid.set_repair_delay(repair_delay)?;
        }
        if !self.no_manager {
            print_message(format_args!("The status page is at http://{}/", grid.start_manager()?));
        }
        let client_path = grid.layout.get_client_path();
        print_message(format_args!(
            "The grid is up. Set TRUCKEE_CONFIG to {}",
            client_path.display()
        ));
        Ok(())
    }

    /// Fails if `--servers` or `--racks` contradicts the existing `grid`.
    fn check_counts(&self, grid: &LocalGrid) -> Result<()> {
        let servers = grid.list_servers()?;
        let racks: BTreeSet<_> = servers.iter().map(|entry| &entry.rack).collect();
        for (subject, requested, actual) in
            [("servers", self.servers, servers.len()), ("racks", self.racks, racks.len())]
        {
            ensure!(
                requested.is_none_or(|count| count == actual),
                "the grid in {} has {actual} {subject}, and --{subject} cannot change that",
                self.directory.display()
            );
        }
        Ok(())
    }
}

fn print_status(directory: &Path, is_json: bool) -> Result<()> {
    let grid = LocalGrid::open(directory)?;
    let statuses = grid.list_servers()?.into_iter().map(|entry| grid.get_server_status(entry));
    let servers = statuses.collect::<Result<Vec<_>>>()?;
    let (manager, site_caches) = (grid.get_manager_status()?, grid.list_site_cache_statuses()?);
    if is_json {
        return print_json(
            &json!({ "servers": serde_json::to_value(servers)?, "managers": [manager], "site_caches": site_caches }),
        );
    }
    let format_pid = |pid: Option<i32>| pid.map_or("stopped".into(), |pid| pid.to_string());
    let build_row =
        |ServerStatus { id, rack, address, pid, .. }| [id, rack, address, format_pid(pid)];
    let address = manager.address.map_or("-".into(), |address| address.to_string());
    let manager_row = ["manager".into(), "-".into(), address, format_pid(manager.pid)];
    let cache_rows = site_caches
        .into_iter()
        .map(|cache| [cache.id, "-".into(), cache.address.to_string(), format_pid(cache.pid)]);
    let rows = servers.into_iter().map(build_row).chain([manager_row]).chain(cache_rows);
    print_table(["SERVER", "RACK", "ADDRESS", "PID"], rows)
}
