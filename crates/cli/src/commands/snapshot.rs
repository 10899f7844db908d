//! `truckee snapshot`.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use serde_json::json;
use truckee_client::{Catalog, Snapshot};
use truckee_directory::{escape_name, format_time};
use truckee_manager::{Manager, ManagerOptions, SnapshotError, UnconfirmedServers};
use truckee_protocol::{CatalogError, SnapshotSchedule, validate_snapshot_name};

use super::status::find_manager_config;
use crate::copy::restore::restore_target;
use crate::directories::TrashOptions;
use crate::options::GlobalOptions;
use crate::output::{print_json, print_line, print_message, print_table};
use crate::runtime::{Threading, run_future};
use crate::session::{Workload, connect_manager, run_client};
use crate::target::Target;

/// Creates, lists, restores, deletes or schedules snapshots of the whole grid
///
/// Changing them needs a manager's credential: with a client's configuration, it uses the
/// manager.toml beside it.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Keeps the current state of every file until the snapshot is deleted
    Create {
        /// Up to 64 bytes, without a slash
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// Prints the snapshots, oldest first
    List {
        /// Prints JSON
        #[arg(long)]
        json: bool,
    },
    /// Makes a file or a tree what it is in a snapshot, and prints each change
    ///
    /// Overwritten contents stay as versions, and entries that the snapshot lacks go to the trash.
    /// Run it again to resume.
    Restore {
        /// A name from `snapshot list`
        name: String,
        /// A write capability, @FILE or ALIAS:path
        target: Target,
        /// Keeps the entries whose names the snapshot lacks
        #[arg(long)]
        keep_new: bool,
        /// Restores a file by its own capability without finding it below one of your aliases
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        trash: TrashOptions,
    },
    /// Frees the versions that only this snapshot shows
    Delete {
        /// A name from `snapshot list`
        name: String,
    },
    /// Makes the managers create snapshots. Without options, prints the schedule
    Schedule {
        /// Creates one in each hour, and keeps this many. 0 creates and deletes none
        #[arg(long, value_name = "COUNT")]
        hourly: Option<u8>,
        /// The same for each day, in UTC
        #[arg(long, value_name = "COUNT")]
        daily: Option<u8>,
    },
}

fn parse_name(name: &str) -> Result<String, CatalogError> {
    validate_snapshot_name(name).map(|()| name.into())
}

fn print_snapshots(catalog: &Catalog, is_json: bool) -> Result<()> {
    let get_time =
        |snapshot: &Snapshot| format_time(UNIX_EPOCH + Duration::from_millis(snapshot.unix_ms));
    let snapshots = catalog.snapshots.iter();
    if !is_json {
        return print_table(
            ["NAME", "TIME"],
            snapshots.map(|it| [escape_name(it.name.as_bytes()), get_time(it)]),
        );
    }
    let snapshots: Vec<_> =
        snapshots.map(|it| json!({ "name": it.name, "time": get_time(it) })).collect();
    print_json(&json!({ "snapshots": snapshots }))
}

fn fetch_catalog(options: &GlobalOptions) -> Result<std::sync::Arc<Catalog>> {
    run_client(options, Workload::Query, async |client| Ok(client.fetch_catalog().await?))
}

fn change_catalog(
    options: &GlobalOptions,
    change: impl AsyncFnOnce(&Manager) -> Result<UnconfirmedServers, SnapshotError>,
) -> Result<()> {
    let path = find_manager_config(options)?;
    let unconfirmed_servers = run_future(Threading::Multiple, async {
        Ok(change(&*connect_manager(&path, ManagerOptions::default())?).await?)
    })?;
    for (server, failure) in unconfirmed_servers {
        print_message(format_args!(
            "warning: {server} will learn the change from its peers: {failure}"
        ));
    }
    Ok(())
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        match self.action {
            Action::Create { name } => {
                change_catalog(options, async |manager| manager.create_snapshot(&name).await)
            }
            Action::Delete { name } => {
                change_catalog(options, async |manager| manager.delete_snapshot(&name).await)
            }
            Action::Restore { name, target, keep_new, force, trash } => {
                run_client(options, Workload::Transfer, async |client| {
                    let live = trash.build_directories(client);
                    restore_target(
                        &target,
                        (live.open_snapshot(&name).await?, live),
                        keep_new,
                        force,
                    )
                    .await
                })
            }
            Action::List { json } => print_snapshots(&*fetch_catalog(options)?, json),
            Action::Schedule { hourly: None, daily: None } => {
                let SnapshotSchedule { hourly_count, daily_count } =
                    fetch_catalog(options)?.schedule;
                print_line(format_args!("--hourly {hourly_count} --daily {daily_count}"))
            }
            Action::Schedule { hourly, daily } => change_catalog(options, async |manager| {
                manager.set_snapshot_schedule(hourly, daily).await
            }),
        }
    }
}
