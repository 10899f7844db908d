//! Rebuilds a share's blocks of a proposal from the shares that hold it.

use std::sync::Arc;

use truckee_format::{Payload, ProposalBody, SignedProposal};
use truckee_protocol::machine::repair::RepairEvent;
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    FastVotes, Refusal, ShareSet, SignedPlacement, SyncState, get_root_version,
};
use truckee_quorum::{RemoteFile, TreeSource, TreeWalk};
use truckee_store::{StagingBase, StoreError};
use truckee_transport::Lane;

use super::sink::Sink;
use super::{FETCH_TIMEOUT, Repair, RepairError, RepairResult};
use crate::Server;
use crate::hosted_share::HostedShare;

impl Repair<'_> {
    /// Makes the share a holder of `proposal`, and returns the event that reports the result.
    pub(super) async fn adopt_proposal(
        &self,
        source: &Arc<SignedPlacement>,
        proposal: &Arc<SignedProposal>,
        votes: &FastVotes,
        holders: ShareSet,
    ) -> RepairEvent {
        let result = match self.try_adopt_proposal(source, proposal, votes, holders).await {
            Err(RepairError::Store(StoreError::DiskFull)) => self.adopt_hashes(proposal, votes),
            result => result,
        };
        result.unwrap_or_else(|error| {
            tracing::debug!(file_id = %source.file_id, %error, "cannot adopt a proposal");
            RepairEvent::AdoptionFailed { denying_shares: ShareSet::default() }
        })
    }

    /// Adopts `proposal` without its blocks, unless the share may replace a holder of them: as the
    /// target of a move, or on an old disk.
    fn adopt_hashes(
        &self,
        proposal: &Arc<SignedProposal>,
        votes: &FastVotes,
    ) -> RepairResult<RepairEvent> {
        let mut share = self.hosted.lock(self.server);
        let open_version = get_root_version(share.store.get_latest_root()).get_next();
        if share.get_control().voted_epoch.is_none()
            || share.get_sync_state() > SyncState::Restarted
            || proposal.body.version > open_version
        {
            return Err(StoreError::DiskFull.into());
        }
        share.get_machine().adopt_proposal(proposal, votes, None)?;
        Ok(RepairEvent::Completed)
    }

    async fn try_adopt_proposal(
        &self,
        source: &Arc<SignedPlacement>,
        proposal: &Arc<SignedProposal>,
        votes: &FastVotes,
        holders: ShareSet,
    ) -> RepairResult<RepairEvent> {
        let (server, hosted) = (self.server, self.hosted);
        let build_report = || hosted.lock(server).build_acceptor_report();
        let is_covered = || build_report().covers_votes(proposal, votes);
        while !is_covered() && hosted.lock(server).is_behind() {
            self.catch_up_on_own_branch().await?;
        }
        if is_covered() {
            return Ok(RepairEvent::Completed);
        }
        let mut sink = Sink::new(self, StagingBase::Empty).await;
        if !build_report().holds_body(&proposal.body) {
            let remote =
                RemoteFile::new(server.pool.clone(), server.entropy.clone(), source.clone());
            match self.copy_proposal(&remote, &proposal.body, holders, &mut sink).await {
                _ if is_covered() => return Ok(RepairEvent::Completed),
                // In another epoch the same indexes name other servers, whose denials prove nothing.
                Err(RepairError::Fetch(error)) if remote.get_placement().epoch == source.epoch => {
                    return Ok(RepairEvent::AdoptionFailed {
                        denying_shares: error.denying_shares,
                    });
                }
                result => result?,
            }
        }
        let payload = Payload { staging: sink.staging_id, runs: sink.runs.clone() };
        hosted.lock(server).get_machine().adopt_proposal(proposal, votes, Some(&payload))?;
        Ok(RepairEvent::Completed)
    }

    /// Adds the blocks of `body` to `sink`. The share's applied root must be the body's parent.
    async fn copy_proposal(
        &self,
        remote: &RemoteFile,
        body: &ProposalBody,
        holders: ShareSet,
        sink: &mut Sink<'_>,
    ) -> RepairResult {
        let parent_root = self.hosted.store_share.lock().get_applied_root().cloned();
        let parent = TreeSource::from_root(parent_root.as_ref(), Lane::Interactive, FETCH_TIMEOUT);
        let result = match remote.build_accepted_source(&parent, body, holders).await {
            Ok(source) => {
                let walk = TreeWalk::new(remote, &source, body.changes.clone());
                sink.copy_tree(remote, &source, walk, None).await
            }
            Err(_) => Err(RepairError::TooFewPeers),
        };
        if let Some(root) = remote.get_highest_root() {
            self.hosted.lock(self.server).record_root(&root)?;
        }
        result
    }
}

/// Fetches the share's blocks of `proposal` from the other members, and passes them to `accept`. A
/// staging that the payload names is freed afterwards, unless the share has accepted it.
pub(crate) async fn fetch_proposal_blocks<T>(
    server: &Server,
    hosted: &Arc<HostedShare>,
    proposal: &SignedProposal,
    accept: impl FnOnce(&Payload) -> Result<T, Refusal>,
) -> Result<T, Refusal> {
    let placement = hosted.lock(server).get_control().placement.clone();
    let mut peers = placement.get_all_shares();
    peers.remove(hosted.store_share.get_share_index());
    let remote = RemoteFile::new(server.pool.clone(), server.entropy.clone(), placement);
    let repair = Repair { server, hosted, remote, large_passes: Default::default() };
    let mut sink = Sink::new(&repair, StagingBase::Empty).await;
    if let Err(error) =
        Box::pin(repair.copy_proposal(&repair.remote, &proposal.body, peers, &mut sink)).await
    {
        tracing::debug!(file_id = %hosted.get_file_id(), %error, "cannot fetch a proposal");
        return Err(match error {
            RepairError::Store(StoreError::DiskFull) => Refusal::DiskFull,
            _ => Refusal::Behind,
        });
    }
    accept(&Payload { staging: sink.staging_id, runs: sink.runs.clone() })
}
