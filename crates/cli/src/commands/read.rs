//! `truckee read`.

use anyhow::Result;

use crate::options::{GlobalOptions, VersionOptions};
use crate::session::{Workload, check_regular_file, open_target, run_client};
use crate::snapshot_options::SnapshotOptions;
use crate::target::Target;
use crate::transfer::Destination;
use crate::units::parse_size;

/// A range up to this length is read without a pin, which saves a round trip.
const MAX_BUFFERED_BYTES: u64 = 4 << 20;

/// Writes a range of one version to standard output
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("history").args(["at_version", "snapshot"]))]
pub struct Arguments {
    /// A capability, @FILE or ALIAS:path
    target: Target,
    /// The first byte
    #[arg(long, value_name = "SIZE", default_value = "0", value_parser = parse_size)]
    offset: u64,
    /// The byte count, cut at the end of the file [default: to the end]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    length: Option<u64>,
    #[command(flatten)]
    version: VersionOptions,
    #[command(flatten)]
    snapshot: SnapshotOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let length = self.length.unwrap_or(u64::MAX);
        let is_small = length <= MAX_BUFFERED_BYTES;
        let workload = if is_small { Workload::Query } else { Workload::Transfer };
        run_client(options, workload, async |client| {
            let client = &self.snapshot.open_client(client).await?;
            let file = open_target(client, &self.target).await?;
            let destination = Destination::open_standard_output()?;
            let reader = match self.version.open_version(&file).await? {
                Some(reader) => reader,
                None if is_small => {
                    let (view, data) = file.read_with_view(self.offset, length).await?;
                    check_regular_file(&view.get_status().metadata)?;
                    return destination.write_bytes(data).await;
                }
                None => file.pin_latest().await?,
            };
            check_regular_file(&reader.get_status().metadata)?;
            destination.write_range(&reader, self.offset, length).await
        })
    }
}
