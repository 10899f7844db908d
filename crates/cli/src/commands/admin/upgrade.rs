//! `admin upgrade`: shows and raises the roster's feature level.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use serde::Serialize;
use truckee_protocol::{MAX_FEATURE_LEVEL, Roster, ServerState};

use super::session::AdminSession;
use crate::output::{print_json, print_line, print_message};

/// The most names in one line of text.
const MAX_PRINTED_NAMES: usize = 20;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Prints the grid's feature level, and the processes that do not support this release's
    Status {
        /// Prints JSON
        #[arg(long)]
        json: bool,
    },
    /// Raises the grid to this release's feature level. This cannot be undone
    Finalize {
        /// Continues although processes are silent or outdated. They are rejected until they are upgraded
        #[arg(long)]
        force: bool,
    },
}

#[derive(Default, Serialize)]
struct UpgradeStatus {
    feature_level: u32,
    /// That of this release.
    max_feature_level: u32,
    silent_servers: BTreeSet<String>,
    outdated_servers: BTreeSet<String>,
    outdated_credentials: BTreeSet<String>,
}

impl UpgradeStatus {
    async fn fetch_status(session: &AdminSession, roster: &Roster) -> Self {
        let (feature_level, max_feature_level) = (roster.feature_level, MAX_FEATURE_LEVEL);
        let mut status = Self { feature_level, max_feature_level, ..Self::default() };
        let live_servers = roster.servers.iter().filter(|entry| entry.state != ServerState::Lost);
        let mut reports = session.fetch_health_reports(live_servers.clone()).await;
        for entry in live_servers {
            match reports.remove(&entry.id) {
                None => _ = status.silent_servers.insert(entry.name.clone()),
                Some(report) if report.max_feature_level < max_feature_level => {
                    status.outdated_servers.insert(entry.name.clone());
                }
                Some(report) => status.outdated_credentials.extend(report.outdated_credentials),
            }
        }
        status
    }

    /// Returns one line for each kind of process that may not support `max_feature_level`.
    fn describe_blockers(&self) -> Vec<String> {
        let describe_names = |(label, names): (&str, &BTreeSet<String>)| {
            let printed = Vec::from_iter(names.iter().take(MAX_PRINTED_NAMES).map(String::as_str));
            (!names.is_empty())
                .then(|| format!("{label} ({}): {}", names.len(), printed.join(", ")))
        };
        let groups = [
            ("Servers that do not answer", &self.silent_servers),
            ("Servers with an older release", &self.outdated_servers),
            ("Credentials last used with an older release", &self.outdated_credentials),
        ];
        groups.into_iter().filter_map(describe_names).collect()
    }
}

impl Action {
    pub async fn run(self, session: &AdminSession) -> Result<()> {
        let base = session.fetch_roster().await?;
        let status = UpgradeStatus::fetch_status(session, &base).await;
        let (level, max_level) = (status.feature_level, status.max_feature_level);
        let blockers = status.describe_blockers();
        match self {
            Self::Status { json: true } => print_json(&status),
            Self::Status { json: false } => {
                print_line(format_args!(
                    "The grid has feature level {level}, and this release supports {max_level}."
                ))?;
                if level < max_level && blockers.is_empty() {
                    print_line(
                        "All processes support it. Raise it with `truckee admin upgrade finalize`.",
                    )?;
                }
                blockers.iter().try_for_each(print_line)
            }
            Self::Finalize { force } => {
                ensure!(
                    force || level == max_level || blockers.is_empty(),
                    "cannot raise the feature level to {max_level}; upgrade these processes, or pass --force to reject them\n{}",
                    blockers.join("\n")
                );
                session.commit_roster(
                    &base,
                    Roster { feature_level: max_level, ..Roster::clone(&base) },
                )?;
                print_message(format_args!("The grid has feature level {max_level}."));
                session.publish_roster().await
            }
        }
    }
}
