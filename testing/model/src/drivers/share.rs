//! Dispatches a request to an honest server's share machine.

use std::sync::Arc;

use truckee_format::{ShareIndex, SignedProposal, Version};
use truckee_protocol::machine::share::{MemoryShare, ReadAccess, ShareHost};
use truckee_protocol::{
    Confirmation, Epoch, FileRequest, Finality, HeadReply, RecoveryRequest, RecoveryStep, Refusal,
    Reply, Response, SnapshotAccess, SyncState, VotePhase, get_root_version,
};

use crate::Mutation;
use crate::hashed::{Hashed, Message};
use crate::model::Model;
use crate::records::{SIGNATURE, build_server_id, sign_record};

#[derive(Clone)]
pub(crate) struct Answer {
    pub(crate) response: Message<Response>,
    /// The share after the request, if it has changed.
    pub(crate) share: Option<Hashed<MemoryShare>>,
}

/// What a server's store and peers contribute to an answer.
#[derive(Clone, Copy, Hash)]
pub(crate) struct StorageState {
    pub(crate) is_root_durable: bool,
    /// Whether the request carries the blocks of its proposal, or k peers can supply them.
    pub(crate) has_blocks: bool,
    /// Whether over f members hold the stale body of a recovery.
    pub(crate) has_honest_holder: bool,
}

/// Removes the identity of `share` and the fields that no longer apply, so that equivalent shares of
/// two servers have the same hash.
pub(crate) fn store_share(mut share: MemoryShare) -> Hashed<MemoryShare> {
    (share.server, share.index) = (build_server_id(0), ShareIndex(0));
    if share.is_synced() {
        share.boot_state = SyncState::Restarted;
        share.read_grant.take_if(|grant| Some(grant.epoch) <= share.control.voted_epoch);
    }
    Hashed::new(share)
}

impl Model {
    /// Runs `update` on a copy of the share of `server`, and also returns that copy if it has changed.
    pub(crate) fn update_share<T>(
        &self,
        server: usize,
        stored: &MemoryShare,
        update: impl FnOnce(&mut MemoryShare) -> T,
    ) -> (T, Option<Hashed<MemoryShare>>) {
        let mut share = stored.clone();
        (share.server, share.index) = (build_server_id(server), self.servers[server].index);
        let result = update(&mut share);
        if !self.scenario.has_audits {
            share.control.retained_votes.clear();
        }
        (share.server, share.index) = (stored.server, stored.index);
        (result, (share != *stored).then(|| store_share(share)))
    }

    pub(crate) fn compute_answer(
        &self,
        server: usize,
        stored: &Hashed<MemoryShare>,
        request: &Message<FileRequest>,
        storage: StorageState,
    ) -> Answer {
        self.answers.get_or_compute((server, stored, request, storage), || {
            let (response, share) = self.update_share(server, stored, |share| {
                let mut response = self.dispatch_request(share, request.get_content(), storage);
                if self.has_mutation(Mutation::HashHolderReportsNothing)
                    && let Ok(Reply::Promised { report, .. }) = &mut response
                    && report.lacks_blocks
                {
                    (report.accepted, report.fast_votes) = Default::default();
                }
                // Without full disks, the pinned parent would only multiply the states.
                if !self.has_full_disks() || self.has_mutation(Mutation::ParentIsNotRetained) {
                    share.pinned_parent = None;
                }
                response
            });
            Answer { response: Message::from_content(response), share }
        })
    }

    fn dispatch_request(
        &self,
        share: &mut MemoryShare,
        request: &FileRequest,
        storage: StorageState,
    ) -> Response {
        match request {
            FileRequest::Inspect => Ok(build_inspection_reply(share)),
            FileRequest::InstallPlacement { placement, previous } => {
                share.get_machine().install_placement(placement, previous.as_ref())?;
                Ok(build_inspection_reply(share))
            }
            FileRequest::Promise { epoch, ballot } => {
                let mut report = share.get_machine().promise_ballot(*epoch, ballot)?;
                if self.has_mutation(Mutation::RetentionWithoutParent) {
                    report.applied_version = get_root_version(report.latest_root.as_ref());
                    report.is_catch_up_blocked = false;
                }
                Ok(Reply::Promised {
                    report,
                    has_space: true,
                    is_nearly_full: false,
                    retained_list: None,
                    unix_ms: 0,
                })
            }
            FileRequest::Propose { epoch, parent, proposal, .. } => {
                parent.iter().try_for_each(|root| share.get_machine().record_root(root))?;
                self.accept_proposal(share, *epoch, proposal, storage.has_blocks)?;
                Ok(Reply::Accepted { proof: None, has_space: true })
            }
            FileRequest::ProposeHashes { .. }
            | FileRequest::Recover(RecoveryRequest {
                step: RecoveryStep::AcceptHashes { .. },
                ..
            }) if self.has_mutation(Mutation::NoHashVotes) => Err(Refusal::DiskFull),
            FileRequest::ProposeHashes { epoch, proposal } => {
                share.get_machine().accept_hashes(*epoch, proposal)?;
                Ok(Reply::Accepted { proof: None, has_space: true })
            }
            FileRequest::Confirm(subject) => {
                let confirmation = Confirmation::Writer(subject.clone());
                share.get_machine().confirm_proposal(&confirmation).map(|()| Reply::Done)
            }
            FileRequest::RetractConfirmation(version, ballot) => {
                share.get_machine().retract_confirmation(*version, *ballot).map(|()| Reply::Done)
            }
            FileRequest::PublishRoot { root, .. } => {
                share.get_machine().record_root(root).map(|()| Reply::Done)
            }
            FileRequest::Commit { epoch, root } => {
                share.get_machine().record_root(root)?;
                if self.has_mutation(Mutation::ReadOnlyShareCommits) {
                    return share.get_machine().check_read(*epoch).map(|_| Reply::Done);
                }
                share.get_machine().answer_commit(*epoch, root.version)
            }
            FileRequest::PublishFinality(statement) => {
                let finality = Finality::Signed(statement.clone());
                share.get_machine().record_finality(finality).map(|()| Reply::Done)
            }
            FileRequest::ReadHead(request) => {
                if let Some((root, _)) = &request.carried_root {
                    share.get_machine().record_root(root)?;
                }
                let access = share.get_machine().check_head_request(request)?;
                let mut report = share.build_acceptor_report();
                report.snapshot_fence =
                    share.get_machine().build_fence_report(request.snapshot_access, sign_record);
                // No reader uses these, so they would only multiply the states.
                (report.promised, report.fast_votes.acceptance, report.applied_version) =
                    Default::default();
                let version = get_root_version(report.latest_root.as_ref());
                let is_root_durable = share.control.get_finality(version).is_some()
                    || access == ReadAccess::Full
                        && (storage.is_root_durable
                            || matches!(request.snapshot_access, SnapshotAccess::Fence(_))
                            || self.has_mutation(Mutation::UnsyncedRootCounts));
                Ok(Reply::Head(Box::new(HeadReply {
                    ballot_counter: None,
                    grants_cache_lease: false,
                    boot_time_ms: 0,
                    segment_count: None,
                    version,
                    is_root_durable,
                    report,
                    data: None,
                })))
            }
            FileRequest::StoreFenceCertificate(certificate) => {
                share.get_machine().store_fence_certificate(certificate).map(|()| Reply::Done)
            }
            FileRequest::Recover(request) => {
                request.parent.iter().try_for_each(|root| share.get_machine().record_root(root))?;
                if share.get_machine().adds_stale_holder(request) && !storage.has_honest_holder {
                    share.get_machine().check_recovery(request)?;
                    return Err(Refusal::Behind);
                }
                self.vote_in_recovery(share, request, storage.has_blocks)
            }
            FileRequest::PromisePlacement(ballot) => {
                Ok(Reply::Register(Box::new(share.get_machine().promise_placement(ballot)?)))
            }
            FileRequest::ProposePlacement(proposal) => {
                Ok(Reply::Register(Box::new(share.get_machine().accept_placement(proposal)?)))
            }
            _ => unreachable!("no driver of the model sends {request:?}"),
        }
    }

    fn accept_proposal(
        &self,
        share: &mut MemoryShare,
        epoch: Epoch,
        proposal: &Arc<SignedProposal>,
        has_blocks: bool,
    ) -> Result<(), Refusal> {
        let (held, promised) = (share.accepted.clone(), share.control.promised.clone());
        // The store refuses a body without its blocks at the same step as one that does not fit.
        let lacks_blocks = !has_blocks
            && !proposal.body.discards_contents()
            && held.as_ref().is_none_or(|held| held.body != proposal.body);
        let full_version = share.full_version;
        share.full_version = if lacks_blocks { Some(Version(0)) } else { full_version };
        let catalog = share.catalog.clone();
        if self.has_mutation(Mutation::ShareAcceptsStaleBody) {
            share.catalog = Arc::default();
        }
        let result = match self.has_mutation(Mutation::ShareRefusesRepeatedStaleBody) {
            true if catalog.is_stale_body(&proposal.body) => Err(Refusal::StaleStamp),
            _ => share.get_machine().accept_proposal(epoch, proposal, &()),
        };
        (share.full_version, share.catalog) = (full_version, catalog);
        match (self.scenario.mutation, &result) {
            (Some(Mutation::AcceptWithoutPromise), Ok(())) => share.control.promised = promised,
            (Some(Mutation::AcceptWithoutParent), Err(Refusal::Behind)) => return Ok(()),
            (Some(Mutation::RetentionWithoutParent), Err(Refusal::Behind))
                if proposal.body.deleted || proposal.body.size == 0 =>
            {
                let (mut current, root) =
                    (share.clone(), share.latest_root.as_ref().ok_or(Refusal::Behind)?);
                current.apply_root(root, self.get_retained_list(root));
                current.get_machine().accept_hashes(epoch, proposal)?;
                share.control = current.control;
            }
            (Some(Mutation::AdoptionCountsAsAcceptance), Err(Refusal::Preempted(_)))
                if held.as_ref() == Some(proposal)
                    && share.control.fast_votes.acceptance.is_none() =>
            {
                return Ok(());
            }
            (_, Err(Refusal::DiskFull)) if lacks_blocks => return Err(Refusal::StagingUnavailable),
            _ => result?,
        }
        Ok(())
    }

    fn vote_in_recovery(
        &self,
        share: &mut MemoryShare,
        request: &RecoveryRequest,
        has_blocks: bool,
    ) -> Response {
        let body = &request.ballot.origin.body;
        let needs_blocks = request.build_vote().phase == VotePhase::Accept
            && !body.discards_contents()
            && !share.build_acceptor_report().holds_blocks(body);
        let has_wrong_staging =
            needs_blocks && !has_blocks && self.has_mutation(Mutation::StagingIsNotCompared);
        let payload =
            (!needs_blocks || share.has_space(body.version) && !has_wrong_staging).then_some(&());
        if needs_blocks && payload.is_some() && !has_blocks {
            share.get_machine().check_recovery(request)?;
            return Err(Refusal::Behind);
        }
        let hidden_proposal = share.accepted.take_if(|_| {
            request.step == RecoveryStep::Promise
                && self.has_mutation(Mutation::RecoveryIgnoresOrigin)
        });
        let mut request = request.clone();
        if let RecoveryStep::Accept(promises) = request.step.clone()
            && (self.has_mutation(Mutation::HashVoteWithoutBlockQuorum) || has_wrong_staging)
        {
            request.step = RecoveryStep::AcceptHashes { acceptances: promises.clone(), promises };
        }
        let result = share.get_machine().vote_in_recovery(&request, payload);
        share.accepted = hidden_proposal.or(share.accepted.take());
        result.map(|_| Reply::Vote(SIGNATURE))
    }
}

/// The reply names no share index, so that equal replies of two servers have the same hash.
fn build_inspection_reply(share: &MemoryShare) -> Reply {
    let mut report = Box::new(share.build_report());
    report.share_index = ShareIndex(0);
    Reply::PeerShare { report, sync_state: share.get_sync_state(), caller_position: None }
}
