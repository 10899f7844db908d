//! `truckee sync`.

use std::path::PathBuf;

use anyhow::{Result, ensure};

use crate::copy::sync::{SyncOptions, sync_tree};
use crate::directories::TrashOptions;
use crate::exit::UsageError;
use crate::options::GlobalOptions;
use crate::session::{Workload, flush_client, load_client, run_client};
use crate::snapshot_options::SnapshotOptions;
use crate::target::Target;

/// Copies what differs from one tree to another, on a local disk, this grid or another grid
///
/// It keeps modes, times, owners, holes, links and extended attributes, and replaces each file
/// atomically. Run it again to resume. It names whatever it cannot copy, continues, and exits with 1.
/// An argument is a local path unless it is a capability, @FILE or ALIAS:path.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory whose contents are copied, or one file
    source: Target,
    /// The directory that receives them. It is created if needed
    destination: Target,
    /// The configuration of the destination's grid, if that is another one
    #[arg(long, value_name = "FILE")]
    destination_config: Option<PathBuf>,
    #[command(flatten)]
    sync: SyncOptions,
    #[command(flatten)]
    snapshot: SnapshotOptions,
    #[command(flatten)]
    trash: TrashOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        self.snapshot.check_source(&self.source)?;
        if self.destination.to_local_path().is_some() {
            let message = "both arguments are local paths; expected ALIAS:path or a capability";
            ensure!(self.source.to_local_path().is_none(), UsageError(message.into()));
            let message = "--destination-config and --profile need a destination on a grid";
            let has_grid_option = self.destination_config.is_some() || self.sync.profile.is_some();
            ensure!(!has_grid_option, UsageError(message.into()));
        }
        let (mut options, mut destination_config) = (options.clone(), self.destination_config);
        // A local source needs no configuration of its own.
        if let Some(path) = destination_config.take_if(|_| self.source.to_local_path().is_some()) {
            options.config = Some(path);
        }
        run_client(&options, Workload::Transfer, async |client| {
            let other_client =
                destination_config.map(|path| load_client(&path, &options)).transpose()?;
            let source = self.trash.build_directories(&self.snapshot.open_client(client).await?);
            let destination = self.trash.build_directories(other_client.as_ref().unwrap_or(client));
            let result =
                sync_tree((&self.source, &source), (&self.destination, &destination), self.sync)
                    .await;
            if let Some(other_client) = other_client {
                flush_client(&other_client, result.is_ok()).await;
            }
            result
        })
    }
}
