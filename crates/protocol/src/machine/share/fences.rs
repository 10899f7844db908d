//! The fence that a share sets and reports when it grants a lease.

use std::sync::Arc;
use std::time::Duration;

use truckee_format::{FileId, SignedBallot, SignedProposal, Version};

use super::LeaseControl;
use crate::{ClientId, LeaseCaller, LeaseRequest, LeaseTable, Refusal, Reply};

/// The votes of one share that bound its fences.
#[derive(Clone, Debug)]
pub struct FenceBounds {
    /// The version of the latest root.
    pub latest_version: Version,
    /// The held proposal, if it has no root and changes the contents.
    pub open_change: Option<Arc<SignedProposal>>,
    /// Whether that may be decided although X shares lack it, because it is confirmed or legacy.
    pub is_confirmed: bool,
}

impl FenceBounds {
    /// Applies an acquisition, a renewal or an extension to `table`, and returns the fence version to report.
    /// It panics on any other `request`.
    pub fn grant_lease(
        &self,
        table: &mut LeaseTable,
        file_id: FileId,
        caller: LeaseCaller,
        request: &LeaseRequest,
        now: Duration,
    ) -> Result<Version, Refusal> {
        let known_version =
            self.open_change.as_ref().map_or(self.latest_version, |held| held.body.version);
        match request {
            LeaseRequest::Acquire(claim) => {
                table.acquire_lease(file_id, caller, (claim, known_version), now)
            }
            LeaseRequest::Renew(claim) => {
                table.renew_lease(file_id, caller, (claim, known_version), now)
            }
            LeaseRequest::Extend { claim, grant_count } => {
                let version = table.extend_lease(file_id, caller, (claim, *grant_count), now)?;
                Ok(version.max(if self.is_confirmed { known_version } else { self.latest_version }))
            }
            other => unreachable!("{other:?} grants no lease"),
        }
    }

    /// Returns the reply that grants `client_id` a lease with `fence_version`.
    pub fn build_reply(
        self,
        client_id: ClientId,
        fence_version: Version,
        promised: Option<&SignedBallot>,
        lease_control: &LeaseControl,
    ) -> Reply {
        Reply::LeaseUpdated {
            latest_version: self.latest_version,
            fence_version,
            rival_ballot: lease_control.displaced_ballots.find_rival(promised, client_id).cloned(),
            shared_ballot: lease_control.shared_ballot.as_ref().map(|ballot| ballot.content),
            // The others cannot affect the holder: they follow its fence, or it has none.
            open_proposal: self.open_change.filter(|held| held.body.version == fence_version),
        }
    }
}
