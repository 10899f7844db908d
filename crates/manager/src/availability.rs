//! Finds out whether a fork or an unfinished write keeps clients from using a file.

use std::time::Duration;

use tokio::time::Instant;
use truckee_protocol::{FileRequest, HeadRequest, Refusal};
use truckee_quorum::{Event, Failure, RemoteFile, Round};
use truckee_transport::Lane;

use crate::Manager;
use crate::file::{Availability, FileState, ShareCondition};
use crate::inspect::{INSPECTION_TIMEOUT, Inspection};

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
        let can_read = async || {
            Box::pin(remote.read_latest(None, Instant::now() + TRIAL_READ_TIMEOUT)).await.is_ok()
        };
        let has_write_quorum = file.placement.quorums.is_write_quorum(file.select_voters());
        // Reports do not show whether a joining member answers reads.
        if !has_write_quorum
            && !file.select_shares(&[ShareCondition::Joining]).is_empty()
            && !self.lacks_synced_read_quorum(remote, file).await
            && can_read().await
        {
            return Availability::ReadOnlyInHandover;
        }
        // Nor do they show whether a recovery gets its blocks and its space.
        if inspection.has_pending_proposal(remote) && !(has_write_quorum && can_read().await) {
            return Availability::Blocked;
        }
        match self.check_handover(remote, inspection).await {
            Ok(()) => Availability::Writable,
            Err(_) => Availability::ReadOnly,
        }
    }

    /// Returns whether the intact members are no read quorum without those that refuse a read until they
    /// have synced. It takes one round trip, where a trial read would retry until its timeout.
    async fn lacks_synced_read_quorum(&self, remote: &RemoteFile, file: &FileState) -> bool {
        let placement = &file.placement;
        let mut round = Round::new(remote, Lane::Interactive, Instant::now() + INSPECTION_TIMEOUT)
            .with_single_attempt(placement);
        let request = HeadRequest { epoch: placement.epoch, ..HeadRequest::default() };
        let joining = file.select_shares(&[ShareCondition::Joining]);
        round.send_to_shares(joining, &FileRequest::ReadHead(request));
        let mut candidates = file.select_voters().union(joining);
        while placement.quorums.is_read_quorum(candidates) {
            if round.get_outstanding_shares().is_empty() {
                return false;
            }
            match round.receive_event(None).await {
                Event::Failed(index, Failure::Refused(Refusal::Syncing)) => {
                    candidates.remove(index)
                }
                Event::Ended => return false,
                _ => {}
            }
        }
        true
    }
}
