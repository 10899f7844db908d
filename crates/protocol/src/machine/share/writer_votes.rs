//! Promises, acceptances and confirmations.

use std::sync::Arc;

use truckee_format::{Ballot, SignedBallot, SignedProposal, Version};

use super::{ShareHost, ShareMachine};
use crate::{AcceptorReport, Confirmation, Epoch, Rank, Refusal, get_root_version};

impl<H: ShareHost> ShareMachine<'_, H> {
    /// Fails if the share has promised a writer's ballot or a recovery ballot above `rank`.
    pub(super) fn check_rank(&self, rank: Rank) -> Result<(), Refusal> {
        let acceptor = self.host.get_acceptor();
        acceptor.check_promise(&rank.ballot)?;
        let recovery_promise = self.host.get_control().fast_votes.recovery_promise.as_ref();
        if recovery_promise.is_some_and(|ballot| {
            ballot.origin.body.version > get_root_version(acceptor.latest_root)
                && ballot.get_rank() > rank
        }) {
            return Err(Refusal::Recovering);
        }
        Ok(())
    }

    /// Promises `ballot` for all future versions, and returns the share's votes.
    pub fn promise_ballot(
        &mut self,
        epoch: Epoch,
        ballot: &SignedBallot,
    ) -> Result<AcceptorReport, Refusal> {
        self.check_vote(epoch)?;
        self.host.admit_writer(ballot)?;
        self.check_rank(ballot.into())?;
        self.log_vote(|control| control.raise_promised(ballot))?;
        if self.host.is_behind() {
            self.host.request_repair(false);
        }
        Ok(self.host.build_acceptor_report())
    }

    /// Accepts a writer's proposal. Record its parent root first.
    pub fn accept_proposal(
        &mut self,
        epoch: Epoch,
        proposal: &Arc<SignedProposal>,
        payload: &H::Payload,
    ) -> Result<(), Refusal> {
        self.log_acceptance(epoch, proposal, Some(payload))
    }

    /// Accepts a writer's proposal that k + f shares have accepted, with or without its blocks.
    pub fn accept_hashes(
        &mut self,
        epoch: Epoch,
        proposal: &Arc<SignedProposal>,
    ) -> Result<(), Refusal> {
        self.log_acceptance(epoch, proposal, None)?;
        self.pin_parent(proposal.body.version).map_err(|error| self.host.convert_error(error))
    }

    fn log_acceptance(
        &mut self,
        epoch: Epoch,
        proposal: &Arc<SignedProposal>,
        payload: Option<&H::Payload>,
    ) -> Result<(), Refusal> {
        self.check_vote(epoch)?;
        let raises_promised = self.host.get_acceptor().check_proposal(proposal)?;
        if let Some(list) = proposal.body.get_new_retained_list().filter(|_| !self.host.is_behind())
        {
            let result = self
                .host
                .get_retained_list()
                .check_successor(list, get_root_version(self.host.get_acceptor().applied_root));
            result.map_err(|error| Refusal::Invalid(error.to_string()))?;
        }
        let rank = Rank::from(&proposal.ballot);
        self.check_rank(rank)?;
        if self.host.is_healing() {
            return Err(Refusal::Behind);
        }
        self.host.admit_writer(&proposal.ballot)?;
        self.check_lease_fences(proposal)?;
        if !proposal.is_repeated && self.host.get_catalog().is_stale_body(&proposal.body) {
            return Err(Refusal::StaleStamp);
        }
        self.check_snapshot_fence(&proposal.body)?;
        self.check_cache_leases()?;
        self.retain_vote_before_proposal(proposal)
            .map_err(|error| self.host.convert_error(error))?;
        // `acceptance` names no version, so a writer's consecutive edits do not change the record.
        let logged = self.host.get_control().fast_votes.acceptance;
        let acceptance = Some((epoch, rank));
        if raises_promised || acceptance != logged {
            self.log_vote(|control| {
                control.raise_promised(&proposal.ballot);
                control.fast_votes.acceptance = acceptance;
            })?;
        }
        self.hold_proposal(proposal, payload).map_err(|error| self.host.convert_error(error))
    }

    /// Logs `proposal`, unless the share holds its body under a higher writer ballot. Without a
    /// `payload`, it keeps any blocks that it has of that body.
    pub(super) fn hold_proposal(
        &mut self,
        proposal: &Arc<SignedProposal>,
        payload: Option<&H::Payload>,
    ) -> Result<(), H::Error> {
        let (acceptor, ballot) = (self.host.get_acceptor(), proposal.ballot.content);
        assert!(
            acceptor.promised.is_some_and(|promised| promised.content >= ballot),
            "the proposal's ballot must be logged as promised first"
        );
        let held = acceptor.accepted.filter(|held| held.body == proposal.body);
        let was_hash_only = self.host.get_hash_only_proposal().is_some();
        let is_stored = held.is_some() && !was_hash_only;
        let proposal = held.filter(|held| held.ballot.content > ballot).unwrap_or(proposal).clone();
        // The store takes only a proposal that follows its data, which one that discards it need not.
        match payload.filter(|_| !(proposal.body.discards_contents() && self.host.is_behind())) {
            Some(payload) => self.host.log_proposal(&proposal, payload)?,
            None if is_stored => self.host.log_proposal(&proposal, &H::Payload::default())?,
            None => {
                return self.update_control(|control| control.hash_only_proposal = Some(proposal));
            }
        }
        if was_hash_only {
            self.update_control(|control| control.hash_only_proposal = None)?;
        }
        Ok(())
    }

    /// Records a confirmation, if the share accepted that proposal and has promised nothing higher.
    pub fn confirm_proposal(&mut self, confirmation: &Confirmation) -> Result<(), Refusal> {
        let subject = confirmation.get_subject();
        self.check_vote(subject.epoch)?;
        self.host.get_acceptor().check_undecided(subject.version)?;
        self.check_rank(subject.rank)?;
        let report = self.host.build_acceptor_report();
        let held = report.accepted.filter(|held| {
            report.fast_votes.acceptance == Some((subject.epoch, subject.rank))
                && held.body.compute_digest() == subject.digest
        });
        self.check_lease_fences(held.as_ref().ok_or(Refusal::Behind)?)?;
        self.log_vote(|control| control.fast_votes.confirmation = Some(confirmation.clone()))
    }

    /// Discards the confirmation of `version` under the writer's `ballot`, in any epoch. Only that writer
    /// could sign a root from it, so readers need not wait for one.
    pub fn retract_confirmation(
        &mut self,
        version: Version,
        ballot: Ballot,
    ) -> Result<(), Refusal> {
        let rank = Rank { ballot, origin: None };
        self.log_vote(|control| {
            control.fast_votes.remove_subjects(|it| (it.version, it.rank) == (version, rank))
        })
    }
}
