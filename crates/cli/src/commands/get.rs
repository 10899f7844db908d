//! `truckee get`.

use std::path::PathBuf;

use anyhow::Result;
use truckee_directory::Attributes;

use crate::options::{GlobalOptions, VersionOptions};
use crate::session::{Workload, check_regular_file, open_target, run_client};
use crate::snapshot_options::SnapshotOptions;
use crate::target::Target;
use crate::transfer::{AttributePolicy, LocalTarget, OpenVersion};

/// Downloads one version of a file
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("history").args(["at_version", "snapshot"]))]
pub struct Arguments {
    /// A capability, @FILE or ALIAS:path
    target: Target,
    /// The local file, or - for standard output. A failure leaves a regular file unchanged
    file: PathBuf,
    #[command(flatten)]
    version: VersionOptions,
    #[command(flatten)]
    snapshot: SnapshotOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_client(options, Workload::Transfer, async |client| {
            let client = &self.snapshot.open_client(client).await?;
            let local_target = LocalTarget::open(&self.file).await?;
            let file = open_target(client, &self.target).await?;
            // The current mode applies to earlier versions too.
            let (status, version) = match self.version.open_version(&file).await? {
                Some(reader) => (file.get_status().await?, OpenVersion::Pinned(reader)),
                None => {
                    if client.get_snapshot().is_none() {
                        local_target.check_not_source(file.get_capability().get_file_id())?;
                    }
                    let version = OpenVersion::open_latest(&file).await?;
                    (version.get_status().clone(), version)
                }
            };
            check_regular_file(&status.metadata)?;
            let source_mode = Attributes::from_metadata(&status.metadata).mode;
            let destination =
                local_target.into_destination(AttributePolicy::Restrict { source_mode })?;
            destination.write_version(&version).await?;
            destination.finish().await
        })
    }
}
