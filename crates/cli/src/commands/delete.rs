//! `truckee delete`.

use anyhow::Result;

use crate::options::GlobalOptions;
use crate::session::{Workload, open_target, run_client};
use crate::target::Target;

/// Deletes a file permanently and frees its space
#[derive(clap::Args)]
pub struct Arguments {
    /// A write capability, or @FILE
    target: Target,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_client(options, Workload::Edit, async |client| {
            open_target(client, &self.target).await?.delete().await?;
            Ok(())
        })
    }
}
