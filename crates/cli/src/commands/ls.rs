//! `truckee ls`.

use std::io::{BufWriter, Write};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use truckee_client::{Error as ClientError, FileStatus};
use truckee_directory::{Attributes, Directory, Entry, Error, FileKind, escape_name};

use crate::directories::{build_directories, purge_expired_trash};
use crate::options::GlobalOptions;
use crate::output::format_time;
use crate::session::{Workload, run_client};
use crate::snapshot_options::SnapshotOptions;
use crate::standard_streams::get_standard_output;
use crate::target::Target;

const MAX_CONCURRENT_STATUSES: usize = 64;

/// Lists a directory in byte order
#[derive(clap::Args)]
pub struct Arguments {
    /// A capability, @FILE or ALIAS:path
    target: Target,
    /// Also prints the type, mode, role, size and modification time, which asks each file's servers
    #[arg(long, short)]
    long: bool,
    /// Prints JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    snapshot: SnapshotOptions,
}

/// What `--long` adds to an entry.
struct Details {
    /// It is `None` for a deleted file, and for a scratch file in a snapshot.
    status: Option<FileStatus>,
    is_scratch: bool,
}

async fn fetch_details(directory: &Directory, entry: &Entry) -> Result<Details, Error> {
    let fetch = async {
        let file = directory.open_file(entry).await?;
        let status = file.get_status().await?;
        let is_scratch =
            file.is_scratch() || Attributes::from_metadata(&status.metadata).is_scratch_directory;
        Ok(Details { status: Some(status), is_scratch })
    };
    match fetch.await {
        Err(Error::Client(ClientError::Deleted)) => Ok(Details { status: None, is_scratch: false }),
        Err(Error::Client(ClientError::NotInSnapshot { .. })) => {
            Ok(Details { status: None, is_scratch: true })
        }
        result => result,
    }
}

fn format_long_row(entry: &Entry, Details { status, is_scratch }: Details) -> String {
    let kind = match entry.kind {
        FileKind::File => '-',
        FileKind::Directory => 'd',
        FileKind::Symlink => 'l',
    };
    let (role, name) = (if entry.is_owner { "owner" } else { "link" }, escape_name(&entry.name));
    let Some(FileStatus { size, metadata, .. }) = status else {
        let state = if is_scratch { "scratch" } else { "deleted" };
        return format!("{kind}????????? {role:5} {state:>13} {:20} {name}", "");
    };
    let attributes = Attributes::from_metadata(&metadata);
    let format_bit = |(index, letter): (usize, char)| {
        if attributes.mode & (0o400 >> index) == 0 { '-' } else { letter }
    };
    let mode: String = "rwxrwxrwx".char_indices().map(format_bit).collect();
    let (time, suffix) =
        (format_time(attributes.modification_time), if is_scratch { "  (scratch)" } else { "" });
    format!("{kind}{mode} {role:5} {size:13} {time} {name}{suffix}")
}

fn add_status_fields(summary: &mut Value, Details { status, is_scratch }: Details) {
    summary["is_deleted"] = (status.is_none() && !is_scratch).into();
    summary["is_scratch"] = is_scratch.into();
    if let Some(FileStatus { version, size, metadata, .. }) = status {
        let attributes = Attributes::from_metadata(&metadata);
        summary["version"] = version.0.into();
        summary["size"] = size.into();
        summary["mode"] = attributes.mode.into();
        summary["modification_time"] = format_time(attributes.modification_time).into();
    }
}

impl Arguments {
    async fn format_entry(&self, directory: &Directory, entry: Entry) -> Result<String, Error> {
        let status = if self.long { Some(fetch_details(directory, &entry).await?) } else { None };
        if self.json {
            let mut summary = json!(entry.to_summary());
            status.into_iter().for_each(|status| add_status_fields(&mut summary, status));
            return Ok(summary.to_string());
        }
        Ok(status
            .map_or_else(|| escape_name(&entry.name), |status| format_long_row(&entry, status)))
    }

    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_client(options, Workload::Edit, async |client| {
            let client = &self.snapshot.open_client(client).await?;
            let directories = build_directories(client);
            let (mut directory, mut file_entry) = (None, None);
            if let Some((parent, name)) = self.target.open_parent(&directories).await? {
                let entry = parent.get_entry(&name).await?;
                (directory, file_entry) = match entry.kind {
                    FileKind::Directory => (Some(parent.open_directory(&entry).await?), None),
                    _ => (Some(parent), Some(entry)),
                };
            }
            let directory = match directory {
                Some(directory) => directory,
                None => self.target.open_directory(&directories).await?,
            };
            let entries = match file_entry {
                Some(entry) => stream::iter([Ok(entry)]).boxed(),
                None => directory.stream_entries(),
            };
            let rows = entries.map_ok(|entry| self.format_entry(&directory, entry));
            let mut rows = std::pin::pin!(rows.try_buffered(MAX_CONCURRENT_STATUSES));
            let [opening, separator, closing] = match self.json {
                true => ["{\"entries\":[", ",", "]}\n"],
                false => ["", "\n", "\n"],
            };
            let (mut output, mut row_count) = (BufWriter::new(get_standard_output()?), 0);
            let context = "cannot write to standard output";
            while let Some(row) = rows.try_next().await? {
                let prefix = if row_count == 0 { opening } else { separator };
                write!(output, "{prefix}{row}").context(context)?;
                row_count += 1;
            }
            if row_count > 0 || self.json {
                let prefix = if row_count == 0 { opening } else { "" };
                write!(output, "{prefix}{closing}")
                    .and_then(|()| output.flush())
                    .context(context)?;
            }
            purge_expired_trash(&directory).await;
            Ok(())
        })
    }
}
