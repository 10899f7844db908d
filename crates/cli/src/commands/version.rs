//! `truckee version`.

use anyhow::{Result, ensure};
use serde_json::json;
use truckee_client::{Client, RetainedVersion};
use truckee_directory::{Attributes, FileKind, VersionSummary, mark_rewritten};

use crate::directories::{TrashOptions, build_directories};
use crate::options::{ConflictOptions, GlobalOptions};
use crate::output::{print_json, print_table, print_version};
use crate::session::{Workload, open_target, run_client};
use crate::target::Target;
use crate::units::format_size;
use crate::version_tag::VersionTag;

/// Lists, names, restores or deletes the earlier versions of a file
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Prints a file's retained versions, newest first
    List {
        /// A capability, @FILE or ALIAS:path
        target: Target,
        /// Prints JSON
        #[arg(long)]
        json: bool,
    },
    /// Retains the current version until it is deleted, and prints its number
    Keep {
        /// A write capability, @FILE or ALIAS:path
        target: Target,
        /// A label of up to 64 bytes
        #[arg(long)]
        name: String,
    },
    /// Makes a version's contents a new version, retains the ones that it replaces, and prints its number
    Restore {
        /// A write capability, @FILE or ALIAS:path
        target: Target,
        /// A number from `version list`
        #[arg(id = "number", value_name = "VERSION")]
        version: VersionTag,
        #[command(flatten)]
        conflict: ConflictOptions,
        #[command(flatten)]
        trash: TrashOptions,
    },
    /// Frees retained versions
    Delete {
        /// A write capability, @FILE or ALIAS:path
        target: Target,
        /// A number from `version list`
        #[arg(id = "number", value_name = "VERSION", required_unless_present = "all")]
        version: Option<VersionTag>,
        /// Frees all automatic and named versions
        #[arg(long, conflicts_with = "number")]
        all: bool,
    },
}

fn print_versions(versions: Vec<RetainedVersion>, is_json: bool) -> Result<()> {
    let versions: Vec<_> = versions.into_iter().map(VersionSummary::from).collect();
    if is_json {
        return print_json(&json!({ "versions": versions }));
    }
    let format_text = |text: Option<String>| {
        text.map_or("-".into(), |text| truckee_directory::escape_name(text.as_bytes()))
    };
    let build_row = |summary: VersionSummary| {
        [
            summary.version.to_string(),
            format_size(summary.size),
            summary.replaced_time,
            summary.expiry_time.unwrap_or("never".into()),
            format_text(summary.writer),
            format_text(summary.name),
        ]
    };
    let header = ["VERSION", "SIZE", "REPLACED", "EXPIRES", "WRITER", "NAME"];
    print_table(header, versions.into_iter().map(build_row))
}

impl Action {
    async fn run(self, client: &Client) -> Result<()> {
        match self {
            Self::List { target, json } => {
                print_versions(open_target(client, &target).await?.list_versions().await?, json)?
            }
            Self::Keep { target, name } => {
                let file = open_target(client, &target).await?;
                let kind = Attributes::from_metadata(&file.get_status().await?.metadata).kind;
                ensure!(kind == FileKind::File, "the target is not a regular file");
                print_version(build_directories(client).keep_version(&file, &name).await?);
            }
            Self::Restore { target, version: tag, conflict, trash } => {
                let file = conflict.open_target(client, &target).await?;
                let (directories, settings) =
                    (trash.build_directories(client), mark_rewritten(conflict.to_edit()));
                let edit = file.stage_restore(tag.get_version_of(&file)?, settings).await?;
                print_version(directories.commit_edit(&file, edit).await?.version);
            }
            Self::Delete { target, version: tag, .. } => {
                let file = open_target(client, &target).await?;
                let version = tag.map(|tag| tag.get_version_of(&file)).transpose()?;
                build_directories(client).delete_versions(&file, version).await?;
            }
        }
        Ok(())
    }
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let is_query = matches!(self.action, Action::List { .. });
        let workload = if is_query { Workload::Query } else { Workload::Edit };
        run_client(options, workload, async |client| self.action.run(client).await)
    }
}
