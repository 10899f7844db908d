//! `truckee get`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use truckee_directory::{Attributes, FileKind};

use crate::options::GlobalOptions;
use crate::session::{Workload, open_target, run_client};
use crate::target::Target;
use crate::transfer::{AttributePolicy, LatestVersion, LocalTarget};

/// Downloads one version of a file
#[derive(clap::Args)]
pub struct Arguments {
    /// A capability, @FILE or ALIAS:path
    target: Target,
    /// The local file, or - for standard output. A failure leaves a regular file unchanged
    file: PathBuf,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_client(options, Workload::Transfer, async |client| {
            let local_target = LocalTarget::open(&self.file).await?;
            let version = LatestVersion::open(&open_target(client, &self.target).await?).await?;
            let Attributes { kind, mode: source_mode, .. } =
                Attributes::from_metadata(&version.get_status().metadata);
            ensure!(
                kind != FileKind::Directory,
                "the target is a directory; copy it with `truckee cp -r`"
            );
            let destination =
                local_target.into_destination(AttributePolicy::Restrict { source_mode })?;
            destination.write_version(&version).await?;
            destination.finish().await
        })
    }
}
