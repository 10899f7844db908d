//! `truckee status`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use truckee_config::{ClientConfig, GridDirectory};
use truckee_manager::{GridStatus, ManagerOptions, ServerHealth};
use truckee_protocol::Role;
use truckee_transport::repeat_if_paused;

use super::admin::print_spelling_warnings;
use crate::options::GlobalOptions;
use crate::output::{print_json, print_line, print_table};
use crate::runtime::{Threading, run_future};
use crate::session::connect_manager;

/// Answers "can I lose two racks right now?", and exits with 1 if the answer is no
///
/// It scans every server, unless the grid has over 100,000 shares and a running manager, whose
/// counts it then shows. Both need a manager's
/// credential: with a client's configuration, it uses the manager.toml beside it.
#[derive(clap::Args)]
pub struct Arguments {
    /// Prints JSON
    #[arg(long)]
    json: bool,
    /// Scans every server even if a manager has counts
    #[arg(long)]
    scan: bool,
}

pub(super) fn find_manager_config(options: &GlobalOptions) -> Result<PathBuf> {
    let path = ClientConfig::find_path(options.config.as_deref())?;
    let sibling = GridDirectory::new(path.with_file_name("")).get_manager_path();
    let is_manager = ClientConfig::load(&path)?.credential.role == Role::Manager;
    Ok(if is_manager || !sibling.exists() { path } else { sibling })
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let path = find_manager_config(options)?;
        let survey_grid = || async {
            let manager = connect_manager(&path, ManagerOptions::default())?;
            let status = if self.scan {
                manager.survey_grid().await
            } else {
                manager.fetch_grid_status().await
            };
            print_spelling_warnings(&manager.get_roster());
            Ok(status)
        };
        let status = run_future(Threading::Multiple, repeat_if_paused(survey_grid))?;
        if self.json {
            print_json(&status.to_json())?;
        } else {
            print_status(&status)?;
        }
        ensure!(status.can_lose_two_racks, "the grid cannot lose two racks now");
        Ok(())
    }
}

fn print_status(status: &GridStatus) -> Result<()> {
    let files = &status.files;
    print_line(format_args!("Can I lose two racks right now? {}\n", status.describe_answer()))?;
    let mut server_counts = BTreeMap::<ServerHealth, usize>::new();
    for server in &status.servers {
        *server_counts.entry(server.health).or_default() += 1;
    }
    let counts = server_counts.iter().rev().map(|(health, count)| format!("{count} {health}"));
    print_line(format_args!("Servers:  {}", counts.collect::<Vec<_>>().join(", ")))?;
    let managers: Vec<_> =
        status.managers.iter().map(|name| name.escape_debug().to_string()).collect();
    let managers = if managers.is_empty() { "none running".into() } else { managers.join(", ") };
    print_line(format_args!("Managers: {managers}"))?;
    print_line(format_args!("Capacity: {}", status.describe_capacity()))?;
    if !status.has_current_counts() {
        print_line("\nThe counts below are outdated or incomplete.")?;
    }
    print_line(format_args!("Repair:   {}", status.describe_repair()))?;
    print_line(format_args!(
        "Files:    {} in total, {} degraded, {} not readable now, {} not writable now",
        files.total, files.degraded, files.unreadable, files.unwritable
    ))?;
    if let Some(age_seconds) = status.scan_age_seconds.filter(|seconds| *seconds >= 1.0) {
        print_line(format_args!("          as a manager counted them {age_seconds:.0} s ago"))?;
    }
    if files.unconfirmed > 0 {
        let count = files.unconfirmed;
        print_line(format_args!("          {count} more that at most two servers know of"))?;
    }
    if files.unopenable > 0 {
        let count = files.unopenable;
        print_line(format_args!("          {count} more whose placement has a revoked signer"))?;
    }
    if files.versions.total > 0 || files.versions.stored_bytes > 0 {
        print_line(format_args!("Versions: {}", files.versions.describe_totals()))?;
    }
    if status.snapshots.total > 0 || status.snapshots.due_unix_ms.is_some() {
        print_line(format_args!("Snapshots: {}", status.snapshots))?;
    }
    if files.total > 0 {
        print_line("")?;
        let rows = files.by_durability.iter().map(|class| {
            [class.encoding.clone(), class.describe_survival(), class.file_count.to_string()]
        });
        print_table(["ENCODING", "EVERY WRITE SURVIVES", "FILES"], rows)?;
        print_line("")?;
        let rows = files.by_survivable_failures.iter().map(|(failures, count)| match failures {
            0.. => [failures.to_string(), count.to_string()],
            _ => [format!("none, and {} too few shares to read", -failures), count.to_string()],
        });
        print_table(["FURTHER FAILURES SURVIVED", "FILES"], rows)?;
    }
    let unhealthy = status.servers.iter().filter(|server| server.health != ServerHealth::Up);
    let rows: Vec<_> = unhealthy
        .map(|server| {
            let (health, shares) = (server.health.to_string(), server.assigned_shares.to_string());
            let cause = server.get_cause().unwrap_or_default().into();
            [server.name.clone(), server.rack.clone(), health, shares, cause]
        })
        .collect();
    if !rows.is_empty() {
        print_line("")?;
        print_table(["SERVER", "RACK", "HEALTH", "SHARES", "CAUSE"], rows)?;
    }
    if files.versions.unrecoverable > 0 {
        print_line("")?;
        let versions = files.versions.unrecoverable_examples.iter();
        let rows = versions.map(|it| [it.file_id.clone(), it.version.to_string()]);
        print_table(["FILE", "UNRECOVERABLE VERSION"], rows)?;
    }
    if !status.forked_files.is_empty() {
        print_line("")?;
        let files = status.forked_files.iter();
        let rows =
            files.map(|it| [it.file_id.clone(), it.version.to_string(), it.servers.join(" ")]);
        print_table(["FORKED FILE", "VERSION", "SERVERS"], rows)?;
    }
    Ok(())
}
