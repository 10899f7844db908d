//! Rebuilds a share's blocks of a proposal from the shares that hold it.

use std::sync::Arc;

use truckee_format::{Change, Payload, ProposalBody, SignedProposal, StagingId, View};
use truckee_protocol::machine::repair::RepairEvent;
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    FastVotes, MAX_INLINE_BYTES, MAX_NODE_COUNT, Refusal, ShareSet, SignedPlacement, SyncState,
    get_root_version,
};
use truckee_quorum::{RemoteFile, TreeSource, TreeWalk};
use truckee_store::{IoPriority, StoreError};
use truckee_transport::Lane;

use super::sink::{CopyPurpose, Sink};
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
            // Such a catch-up returns at once, and leaves the share behind.
            if hosted.lock(server).is_copy_obsolete() {
                return Err(RepairError::Outdated);
            }
            self.catch_up_on_own_branch().await?;
        }
        if is_covered() {
            return Ok(RepairEvent::Completed);
        }
        let (mut sink, mut payload) =
            (Sink::new(self, CopyPurpose::Proposal).await, Payload::default());
        if !build_report().holds_body(&proposal.body) {
            let remote = server.open_remote_file(source.clone());
            match self.copy_proposal(&remote, &proposal.body, holders, &mut sink).await {
                _ if is_covered() => return Ok(RepairEvent::Completed),
                // In another epoch the same indexes name other servers, whose denials prove nothing.
                Err(RepairError::Fetch(error)) if remote.get_placement().epoch == source.epoch => {
                    return Ok(RepairEvent::AdoptionFailed {
                        denying_shares: error.denying_shares,
                    });
                }
                result => payload = result?,
            }
        }
        hosted.lock(server).get_machine().adopt_proposal(proposal, votes, Some(&payload))?;
        Ok(RepairEvent::Completed)
    }

    /// Returns the changes of `body` that have blocks and that the sealed staging `staging_id` lacks.
    async fn list_unstaged_changes(
        &self,
        staging_id: StagingId,
        body: &ProposalBody,
    ) -> Result<Vec<Change>, StoreError> {
        let mut unstaged = Vec::new();
        for changes in body.changes.chunks(MAX_NODE_COUNT) {
            let nodes: Vec<_> = changes.iter().map(|change| change.node).collect();
            let view = View::Staged(staging_id);
            let view = self.hosted.store_share.lock().get_view(view, IoPriority::Foreground)?;
            let hashes = changes.iter().zip(view.get_node_hashes(&nodes).await?);
            let missing =
                hashes.filter(|(change, hash)| !change.hash.is_hole() && change.hash != *hash);
            unstaged.extend(missing.map(|(change, _)| *change));
        }
        Ok(unstaged)
    }

    /// Returns the sealed staging that the writer of `body` has left on this share, if any, and the
    /// changes that travelled with the proposal instead.
    async fn find_writer_staging(&self, body: &ProposalBody) -> Option<(StagingId, Vec<Change>)> {
        let staging_ids = self.hosted.store_share.lock().list_sealed_stagings();
        let max_segment_count = MAX_INLINE_BYTES / self.remote.get_encoding().record_bytes();
        for staging_id in staging_ids {
            let Ok(unstaged) = self.list_unstaged_changes(staging_id, body).await else { continue };
            let segment_count: u64 =
                unstaged.iter().map(|change| change.node.get_segments().count_segments()).sum();
            if segment_count <= max_segment_count as u64 {
                return Some((staging_id, unstaged));
            }
        }
        None
    }

    /// Returns the share's blocks of `body`, which are valid while `sink` lives. It fetches only those
    /// that the writer has not staged here. The share's applied root must be the body's parent.
    async fn copy_proposal(
        &self,
        remote: &RemoteFile,
        body: &ProposalBody,
        holders: ShareSet,
        sink: &mut Sink<'_>,
    ) -> RepairResult<Payload> {
        let (staging_id, changes) = self.find_writer_staging(body).await.unzip();
        let parent_root = self.hosted.store_share.lock().get_applied_root().cloned();
        let parent = TreeSource::from_root(parent_root.as_ref(), Lane::Interactive, FETCH_TIMEOUT);
        let result = match remote.build_accepted_source(&parent, body, holders).await {
            Ok(source) => {
                let walk =
                    TreeWalk::new(remote, &source, changes.unwrap_or_else(|| body.changes.clone()));
                sink.copy_tree(remote, &source, walk, None).await
            }
            Err(error) => Err(error.into()),
        };
        if let Some(root) = remote.get_highest_root() {
            self.hosted.lock(self.server).record_root(&root)?;
        }
        result
            .map(|()| Payload { staging: staging_id.or(sink.staging_id), runs: sink.runs.clone() })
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
    let repair = Repair::new(server, hosted);
    let mut peers = repair.remote.get_placement().get_all_shares();
    peers.remove(hosted.store_share.get_share_index());
    let mut sink = Sink::new(&repair, CopyPurpose::Proposal).await;
    let copy = Box::pin(repair.copy_proposal(&repair.remote, &proposal.body, peers, &mut sink));
    let payload = copy.await.map_err(|error| {
        tracing::debug!(file_id = %hosted.get_file_id(), %error, "cannot fetch a proposal");
        match error {
            RepairError::Store(StoreError::DiskFull) => Refusal::DiskFull,
            _ => Refusal::Behind,
        }
    })?;
    accept(&payload)
}
