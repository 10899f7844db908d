//! Finds out whether a fork or an unfinished write keeps clients from using a file.

use std::time::Duration;

use tokio::time::Instant;
use truckee_quorum::RemoteFile;

use crate::Manager;
use crate::file::{Availability, FileState};
use crate::inspect::Inspection;

/// Covers the second for which servers wait for a silent writer, and two attempts at a recovery.
const TRIAL_READ_TIMEOUT: Duration = Duration::from_secs(4);

impl Manager {
    /// Assesses `file`, which `inspection` has updated.
    pub(crate) async fn assess_availability(
        &self,
        remote: &RemoteFile,
        file: &FileState,
        inspection: &Inspection,
    ) -> Availability {
        if remote.get_fork().is_some() || self.state.lock().servers.has_reported_fork(file) {
            return Availability::Blocked;
        }
        if inspection.has_pending_proposal(remote) {
            // Reports cannot show whether a recovery gets its blocks and its space. A read does.
            let deadline = Instant::now() + TRIAL_READ_TIMEOUT;
            if !file.placement.quorums.is_write_quorum(file.select_voters())
                || Box::pin(remote.read_latest(None, deadline)).await.is_err()
            {
                return Availability::Blocked;
            }
        }
        match self.check_handover(remote, inspection).await {
            Ok(()) => Availability::Writable,
            Err(_) => Availability::ReadOnly,
        }
    }
}
