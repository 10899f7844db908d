//! The requests of a file's writer. The caller has proved the file's key, so its records are trusted.

use std::sync::Arc;

use tokio::time::Instant;
use truckee_format::{NodeId, Payload, Signed, SignedBallot, SignedProposal, StagingId, View};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    CacheLeaseId, ClientId, Confirmation, Epoch, MAX_INLINE_BYTES, MAX_NODE_COUNT, MembershipState,
    Priority, Refusal, Reply, StagingStep, TreeProof, VoteSubject,
};
use truckee_store::{StagingBase, StoreError};

use super::reads::{PendingRead, ReadSubject};
use super::{Answer, Answered};
use crate::error::convert_store_error;
use crate::hosted_share::LockedShare;

impl LockedShare<'_> {
    pub(super) fn promise_ballot(&mut self, epoch: Epoch, ballot: &SignedBallot) -> Answered {
        let result = self.get_machine().promise_ballot(epoch, ballot);
        let report = result.map_err(|refusal| self.report_priority(refusal))?;
        let priority = Priority(ballot.priority);
        self.state.recovery.turn = (priority > Priority(0))
            .then(|| (ballot.content, Instant::now() + priority.get_turn_duration()));
        self.state.recovery.last_promise_time = Some(Instant::now());
        // The releases then arrive together with the proposal.
        _ = self.recall_cache_leases(ClientId::from_ballot(ballot));
        Ok(self.answer_durably(Reply::Promised {
            report,
            has_space: self.server.has_space(),
            is_nearly_full: self.server.is_nearly_full(),
            retained_list: self.select_promised_list(),
            unix_ms: self.server.options.get_unix_ms(),
        }))
    }

    /// Tells a preempted writer if its rival's turn has not ended.
    fn report_priority(&self, refusal: Refusal) -> Refusal {
        match (refusal, self.state.recovery.turn) {
            (Refusal::Preempted(rival), Some((ballot, end_time)))
                if rival.content == ballot && Instant::now() < end_time =>
            {
                Refusal::PreemptedByPriority(rival)
            }
            (refusal, _) => refusal,
        }
    }

    pub(super) fn accept_proposal(
        &mut self,
        (epoch, cache_lease): (Epoch, Option<CacheLeaseId>),
        proposal: &Arc<SignedProposal>,
        payload: &Payload,
        proof_subtrees: &[NodeId],
    ) -> Answered {
        proposal.body.validate().map_err(|error| Refusal::Invalid(error.to_string()))?;
        if payload.count_record_bytes() > MAX_INLINE_BYTES {
            return Err(Refusal::Invalid(format!(
                "the inline records are over {MAX_INLINE_BYTES} bytes"
            )));
        }
        // A takeover may first repeat a rival's body.
        let is_new_body = self.get_open_proposal().is_none_or(|held| held.body != proposal.body);
        self.server.leases.record_proposal(proposal);
        if let Err(refusal) = self
            .get_machine()
            .with_cache_lease(cache_lease)
            .accept_proposal(epoch, proposal, payload)
        {
            if refusal == Refusal::StagingUnavailable
                && payload.staging == self.state.space_refusals.staging_id
            {
                return Err(Refusal::DiskFull);
            }
            self.defer_proposal(proposal.clone(), payload.clone(), &refusal);
            return Err(self.report_priority(refusal));
        }
        self.state.recovery.turn.take_if(|_| is_new_body);
        self.record_writer_activity();
        self.state.last_writer = Some((ClientId::from_ballot(&proposal.ballot), Instant::now()));
        let read = self.start_proof_read(proposal, proof_subtrees);
        if read.is_none() && !self.store.has_accepted_tiles() {
            // The request that carries the root must not wait for the disk. A proof loads the same tiles.
            self.server
                .request_queues
                .start_prefetch(Box::pin(self.store.prefetch_accepted_tiles()));
        }
        let reply = Reply::Accepted { proof: None, has_space: self.server.has_space() };
        Ok(Answer { read, ..self.answer_durably(reply) })
    }

    pub(super) fn accept_hashes(
        &mut self,
        epoch: Epoch,
        proposal: &Arc<SignedProposal>,
    ) -> Answered {
        proposal.body.validate().map_err(|error| Refusal::Invalid(error.to_string()))?;
        self.get_machine().accept_hashes(epoch, proposal)?;
        self.record_writer_activity();
        Ok(self.answer_durably(Reply::Accepted { proof: None, has_space: self.server.has_space() }))
    }

    pub(super) fn confirm_proposal(&mut self, subject: Arc<Signed<VoteSubject>>) -> Answered {
        let result = self.get_machine().confirm_proposal(&Confirmation::Writer(subject));
        result.map_err(|refusal| self.report_priority(refusal))?;
        self.record_writer_activity();
        Ok(self.answer_durably(Reply::Done))
    }

    /// Keeps a refused proposal that the other shares may commit. This is no vote.
    fn defer_proposal(
        &mut self,
        proposal: Arc<SignedProposal>,
        payload: Payload,
        refusal: &Refusal,
    ) {
        let may_be_needed = matches!(
            refusal,
            Refusal::Behind | Refusal::Syncing | Refusal::CacheLeased | Refusal::Superseded(_)
        );
        if may_be_needed && proposal.body.version > self.store.get_applied_version() {
            self.state.backlog.add_proposal(proposal, payload, &self.server.backlog_budget);
            if let Some(root) = self.store.get_latest_root() {
                self.state.backlog.add_root(root);
            }
            self.apply_backlog();
            self.start_repair();
        }
    }

    /// Proves the nodes that `proposal` changes within `subtrees` of the applied tree.
    fn start_proof_read(
        &mut self,
        proposal: &SignedProposal,
        subtrees: &[NodeId],
    ) -> Option<PendingRead> {
        if subtrees.is_empty() {
            return None;
        }
        let lists = TreeProof::list_nodes(&proposal.body.changes, subtrees);
        let (change_count, nodes) = (lists[0].len(), lists.concat());
        if nodes.len() > MAX_NODE_COUNT {
            return None;
        }
        let subject = ReadSubject::Proof { nodes, change_count };
        self.start_read(View::Version(self.store.get_applied_version()), subject).ok()
    }

    pub(super) fn update_staging(&mut self, staging_id: StagingId, step: StagingStep) -> Answered {
        let result = match step {
            StagingStep::Discard => {
                self.store.discard_staging(staging_id);
                return Ok(Reply::Done.into());
            }
            // The writer must bring the successor in while enough members have the staging.
            _ if self.get_membership_state() == MembershipState::Retired => {
                return Err(Refusal::Moved(self.get_control().placement.clone()));
            }
            StagingStep::Seal => self.store.close_staging(staging_id),
            StagingStep::BeginFromRetained(version) => {
                return self.stage_retained_version(staging_id, version);
            }
            _ if !self.server.has_space() => Err(StoreError::DiskFull),
            StagingStep::Begin => self.store.create_staging(staging_id, StagingBase::Empty),
            StagingStep::Append(run) => self.store.stage_records(staging_id, &run),
        };
        if matches!(result, Err(StoreError::DiskFull)) {
            self.state.space_refusals.staging_id = Some(staging_id);
        }
        // The uploader frees its copy of a step at the reply, and all servers may restart at once.
        result.map(|()| self.answer_durably(Reply::Done)).map_err(convert_store_error)
    }
}
