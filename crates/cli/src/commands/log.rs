//! `truckee log`.

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use truckee_client::VersionRecord;
use truckee_directory::{Attributes, escape_name};

use crate::options::GlobalOptions;
use crate::output::{format_time, print_json, print_message, print_table};
use crate::session::{Workload, open_target, run_client};
use crate::target::Target;
use crate::units::{format_size, format_version_range};

/// Shows who saved a file, newest first
///
/// A row has the consecutive versions that one writer saved in one minute. Writers state their own
/// names and times; `truckee audit` shows the credentials that servers have verified.
#[derive(clap::Args)]
pub struct Arguments {
    /// A read or write capability, @FILE or ALIAS:path
    target: Target,
    /// Prints a row for each version that changed the contents
    #[arg(long)]
    all: bool,
    /// Prints JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Save {
    versions: [u64; 2],
    time: String,
    size: u64,
    writer: Option<String>,
}

/// Returns the versions among `records`, newest first, that changed the contents.
fn list_saves(records: &[VersionRecord]) -> Vec<Save> {
    let changes = records.chunk_by(|newer, older| newer.content_id == older.content_id);
    let describe_save = |record: &VersionRecord| Save {
        versions: [record.version.0; 2],
        time: format_time(Attributes::from_metadata(&record.metadata).change_time),
        size: record.size,
        writer: record.writer.clone(),
    };
    changes.filter_map(<[_]>::last).map(describe_save).collect()
}

fn merge_saves(saves: &mut Vec<Save>) {
    let minute_bytes = "2027-01-01T00:00".len();
    saves.dedup_by(|older, newer| {
        let is_merged = older.writer == newer.writer
            && older.time[..minute_bytes] == newer.time[..minute_bytes];
        if is_merged {
            newer.versions[0] = older.versions[0];
        }
        is_merged
    });
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let records = run_client(options, Workload::Query, async |client| {
            Ok(open_target(client, &self.target).await?.list_version_records().await?)
        })?;
        let (mut saves, oldest_version) =
            (list_saves(&records), records.last().map_or(1, |it| it.version.0));
        if !self.all {
            merge_saves(&mut saves);
        }
        if self.json {
            return print_json(&json!({ "saves": saves, "oldest_version": oldest_version }));
        }
        let format_row = |save: Save| {
            let writer = save.writer.map_or("-".into(), |name| escape_name(name.as_bytes()));
            [format_version_range(save.versions), save.time, format_size(save.size), writer]
        };
        print_table(["VERSIONS", "TIME", "SIZE", "WRITER"], saves.into_iter().map(format_row))?;
        if oldest_version > 1 {
            print_message(format_args!(
                "The servers keep no record before version {oldest_version}."
            ));
        }
        Ok(())
    }
}
