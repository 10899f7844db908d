//! A share's votes in a recovery without the file's key.

use std::sync::Arc;

use super::{ShareHost, ShareMachine};
use crate::acceptor::check_parent_root;
use crate::{
    Confirmation, Epoch, Rank, RecoveryBallot, RecoveryRequest, RecoveryStep, Refusal, ServerVote,
    VoteCertificate, VotePhase, VoteSubject, get_root_version,
};

impl<H: ShareHost> ShareMachine<'_, H> {
    /// Casts the vote that `request` asks for, and returns it for signing. Record the request's parent
    /// root first. Only an accept step on a share without the body's blocks uses `payload`, which is
    /// `None` if they do not fit on the disk.
    pub fn vote_in_recovery(
        &mut self,
        request: &RecoveryRequest,
        payload: Option<&H::Payload>,
    ) -> Result<ServerVote, Refusal> {
        self.check_recovery(request)?;
        match &request.step {
            RecoveryStep::Promise => self.promise_recovery(&request.ballot)?,
            RecoveryStep::Accept(_) if payload.is_none() => return Err(Refusal::DiskFull),
            RecoveryStep::Accept(promises) | RecoveryStep::AcceptHashes { promises, .. } => {
                self.accept_recovery(request.epoch, &request.ballot, promises, payload)?
            }
            RecoveryStep::Confirm(acceptances) => {
                self.confirm_proposal(&Confirmation::Servers(acceptances.clone()))?
            }
        }
        Ok(request.build_vote())
    }

    /// Makes the checks that all steps share. A driver also calls it before it fetches blocks.
    pub fn check_recovery(&mut self, request: &RecoveryRequest) -> Result<(), Refusal> {
        self.check_vote(request.epoch)?;
        let (acceptor, version) = (self.host.get_acceptor(), request.ballot.origin.body.version);
        acceptor.check_undecided(version)?;
        if get_root_version(acceptor.latest_root).get_next() != version {
            return Err(Refusal::Behind);
        }
        let subject = request.build_vote().subject;
        if request.step.get_certificate().is_some_and(|(_, votes)| votes.subject != subject)
            || matches!(&request.step, RecoveryStep::AcceptHashes { acceptances, .. }
                if acceptances.subject != subject)
        {
            return Err(Refusal::Invalid("the certificate is for another recovery ballot".into()));
        }
        self.check_rank(subject.rank)?;
        match request.build_vote().phase {
            VotePhase::Accept => self.check_snapshot_fence(&request.ballot.origin.body),
            VotePhase::Promise | VotePhase::Confirm => Ok(()),
        }
    }

    /// Returns whether `request` would make the share a holder of a stale body. The driver must then first
    /// find over f members that hold it, or liars could add a write to a snapshot that has been read.
    pub fn adds_stale_holder(&self, request: &RecoveryRequest) -> bool {
        let body = &request.ballot.origin.body;
        request.build_vote().phase == VotePhase::Accept
            && self.host.get_catalog().is_stale_body(body)
            && self.host.get_acceptor().accepted.is_none_or(|held| held.body != *body)
    }

    /// Forgets the recovery ballot of `subject`, once this share's own inspection has shown that its
    /// epoch did not decide the body. Readers ignore that ballot, so it must not block a rival's recovery.
    pub fn discard_obsolete_votes(&mut self, subject: &VoteSubject) -> Result<(), H::Error> {
        self.update_control(|control| control.fast_votes.remove_subjects(|other| other == subject))
    }

    /// W such promises prove that no ballot between the origin and the recovery ballot decides
    /// another body, and that no writer ballot above the origin has decided this one.
    fn promise_recovery(&mut self, ballot: &Arc<RecoveryBallot>) -> Result<(), Refusal> {
        let (report, origin) = (self.host.build_acceptor_report(), &ballot.origin);
        let has_higher_origin =
            report.accepted.iter().any(|held| held.ballot.content > origin.ballot.content);
        let has_higher_rival = !report.holds_body(&origin.body)
            && report.get_held_rank() > Some(Rank::from(&origin.ballot));
        if has_higher_origin || has_higher_rival {
            return Err(Refusal::Recovering);
        }
        self.log_vote(|control| {
            control.raise_promised(&ballot.promised);
            control.fast_votes.recovery_promise = Some(ballot.clone());
        })
    }

    fn accept_recovery(
        &mut self,
        epoch: Epoch,
        ballot: &Arc<RecoveryBallot>,
        promises: &Arc<VoteCertificate>,
        payload: Option<&H::Payload>,
    ) -> Result<(), Refusal> {
        let (acceptor, body) = (self.host.get_acceptor(), &ballot.origin.body);
        match payload {
            Some(_) if self.host.is_healing() => return Err(Refusal::Behind),
            Some(_) => acceptor.check_parent(body)?,
            None => check_parent_root(acceptor.latest_root, body)?,
        }
        self.check_lease_fences(&ballot.origin)?;
        self.check_cache_leases()?;
        self.retain_current_vote().map_err(|error| self.host.convert_error(error))?;
        self.log_vote(|control| {
            control.raise_promised(&ballot.promised);
            control.fast_votes.recovery_promise = Some(ballot.clone());
            control.fast_votes.recovery_proposal = Some(promises.clone());
            control.fast_votes.acceptance = Some((epoch, ballot.get_rank()));
        })?;
        self.hold_proposal(&ballot.origin, payload).map_err(|error| self.host.convert_error(error))
    }
}
