//! The option of the commands that can read a snapshot.

use anyhow::{Result, ensure};
use truckee_client::Client;

use crate::exit::UsageError;
use crate::target::Target;

/// The snapshot that a command reads.
#[derive(clap::Args)]
pub struct SnapshotOptions {
    /// Reads this snapshot instead of the latest state. `snapshot list` prints the names
    #[arg(long, value_name = "NAME")]
    snapshot: Option<String>,
}

impl SnapshotOptions {
    pub fn has_snapshot(&self) -> bool {
        self.snapshot.is_some()
    }

    /// Fails if a snapshot is selected and `source` is a local path.
    pub fn check_source(&self, source: &Target) -> Result<()> {
        let message = "--snapshot needs a source on the grid; expected ALIAS:path or a capability";
        ensure!(
            !self.has_snapshot() || source.to_local_path().is_none(),
            UsageError(message.into())
        );
        Ok(())
    }

    /// Returns a client of the selected snapshot, or else `client`.
    pub async fn open_client(&self, client: &Client) -> Result<Client> {
        let Some(name) = &self.snapshot else { return Ok(client.clone()) };
        Ok(client.open_snapshot(name).await?)
    }
}
