//! Reads directories as a snapshot shows them.
//!
//! A transaction is in a snapshot only if its decision is. Each intent is acknowledged before the decision,
//! and is applied after it, so a snapshot shows all of a transaction or none of it.

use truckee_client::{Client, Error as ClientError, Snapshot};

use crate::decision::{DECISION_TIMEOUT, Outcome, StoredDecision};
use crate::{Directories, Directory, Error, Result};

impl Directories {
    /// Returns a read-only directory layer for the snapshot `name`. See [`Client::open_snapshot`].
    pub async fn open_snapshot(&self, name: &str) -> Result<Self> {
        Ok(Self::new(self.get_client().open_snapshot(name).await?, self.get_options().clone()))
    }

    /// Like [`Self::open_snapshot`], for a `snapshot` of the client's catalog.
    pub fn to_snapshot_directories(&self, snapshot: Snapshot) -> Self {
        Self::new(self.get_client().to_snapshot_client(snapshot), self.get_options().clone())
    }
}

impl Directory {
    /// Returns the outcome of the transaction of `stored` in this handle's snapshot. `live_client` reads
    /// the latest versions.
    pub(crate) async fn read_snapshot_outcome(
        &self,
        stored: &StoredDecision,
        live_client: &Client,
    ) -> Result<Outcome> {
        // Both outcomes of a write to a path leave its entry unchanged.
        if !stored.has_record() {
            return Ok(Outcome::Aborted);
        }
        // A commit that is in flight could otherwise enter the snapshot between the reads of two directories.
        if self.is_writable()
            && let Some(decision) = stored.open_decision_with(self, live_client).await?
        {
            match decision.force_outcome(&self.directories, DECISION_TIMEOUT).await {
                Err(error) if !error.is_transient() => return Err(error.into()),
                _ => {}
            }
        }
        // The client keeps the version that it first finds, so all directories get the same answer.
        match stored.open_decision(self).await {
            Ok(Some(decision)) => Ok(decision.read_outcome().await?.unwrap_or(Outcome::Aborted)),
            Ok(None) | Err(Error::Client(ClientError::NotInSnapshot { .. })) => {
                Ok(Outcome::Aborted)
            }
            Err(error) => Err(error),
        }
    }
}
