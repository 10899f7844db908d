//! Proposes one body under one ballot, and signs its root once it is decided.

use std::sync::Arc;

use truckee_format::{Hash, Proposal, ProposalKind, ShareIndex, SignedProposal, SignedRoot};

use super::round::Wait;
use super::{Action, Event, Job, Operation, Phase, RecordSource, Session, Transition, WriterHost};
use crate::machine::Timer;
use crate::{FileRequest, Quorums, Rank, Refusal, ShareSet, SignedPlacement, VoteSubject};

/// Why a body is proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Purpose {
    /// The operation's write leaves for the first time.
    FirstAttempt,
    /// A takeover has found the write's version free.
    Retry,
    /// A takeover has found that the body may be decided.
    Recovery,
}

/// One signed proposal, and its votes in the current epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct ProposalRound {
    placement: Arc<SignedPlacement>,
    session: Session,
    proposal: Arc<SignedProposal>,
    records: RecordSource,
    purpose: Purpose,
    tree_root: Option<Hash>,
    /// Whether an earlier ballot may have given the body a root. This one's confirmation then replaces
    /// those for which readers wait, so the writer cannot retract it.
    may_have_root: bool,
    /// Whether readers wait for a confirmation that has left in any epoch, and the writer may retract it.
    has_retractable_confirmation: bool,
    tally: Tally,
}

/// The replies of one epoch's members. No quorum mixes epochs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Tally {
    acceptors: ShareSet,
    /// The acceptors that have been sent the confirmation.
    asked_confirmers: ShareSet,
    confirmers: ShareSet,
    /// The shares that have not answered, and are not known to be slow.
    awaited_shares: ShareSet,
    /// The shares that were slow or unreachable, and have not voted since.
    delayed_shares: ShareSet,
    /// The shares that have refused transiently, and so are up.
    postponing_shares: ShareSet,
    /// The shares that will cast no further vote.
    failed_shares: ShareSet,
    /// The shares whose unproven refusal a new ballot may overcome.
    objectors: ShareSet,
    lacks_staging: bool,
    /// The failed shares that have no space for the blocks.
    full_shares: ShareSet,
    /// Whether k + f shares had accepted before, so that the votes need no blocks.
    is_hashes_only: bool,
    /// The wait for acceptances with blocks, before full shares are asked to vote without them.
    block_wait: Wait,
    /// The wait for F acceptances.
    fast_quorum_wait: Wait,
    /// The time that the other shares get once an honest share has refused the ballot.
    preemption_wait: Wait,
    /// The same while all objectors may be liars, or only a late share could replace full ones.
    objection_wait: Wait,
    proof_wait: Wait,
}

impl ProposalRound {
    /// Votes without blocks decide only through confirmations, which outlast a handover.
    fn is_fast_quorum(&self, shares: ShareSet) -> bool {
        self.proposal.body.kind != ProposalKind::Confirmed
            && !self.tally.is_hashes_only
            && self.placement.quorums.is_fast_quorum(&self.placement.encoding, shares)
    }

    fn is_write_quorum(&self, shares: ShareSet) -> bool {
        self.placement.quorums.is_write_quorum(shares)
    }

    fn is_decided(&self) -> bool {
        let Tally { acceptors, confirmers, .. } = self.tally;
        self.is_fast_quorum(acceptors) || self.is_write_quorum(confirmers)
    }

    fn is_quorum_unreachable(&self) -> bool {
        let voters = self.placement.get_all_shares().difference(self.tally.failed_shares);
        !self.is_write_quorum(voters)
            && !self.is_fast_quorum(voters.union(self.tally.acceptors))
            && !self.allows_hash_votes(voters)
    }

    /// Returns whether readers wait for confirmations that too few reachable shares can complete.
    fn is_blocking_readers(&self) -> bool {
        let Tally { failed_shares, delayed_shares, asked_confirmers, .. } = self.tally;
        let voters =
            self.placement.get_all_shares().difference(failed_shares.union(delayed_shares));
        self.has_retractable_confirmation
            && !asked_confirmers.is_empty()
            && !self.is_write_quorum(voters)
    }

    /// Returns whether the full shares may complete a write quorum once `acceptors` have the blocks.
    /// That is only for a body that can no longer be excluded.
    fn allows_hash_votes(&self, acceptors: ShareSet) -> bool {
        self.purpose == Purpose::Recovery
            && !self.tally.is_hashes_only
            && acceptors.count_shares() >= Quorums::get_block_quorum(&self.placement.encoding)
            && self.is_write_quorum(acceptors.union(self.tally.full_shares))
    }

    /// Returns whether an honest share is full, and only shares that are down or late could replace it.
    fn awaits_replacement_of_full_shares(&self) -> bool {
        let Tally { acceptors, awaited_shares, postponing_shares, full_shares, .. } = self.tally;
        self.purpose != Purpose::Recovery
            && full_shares.count_shares() > self.placement.encoding.tolerated_liars()
            && self.is_write_quorum(acceptors.union(full_shares))
            && !self.is_write_quorum(acceptors.union(awaited_shares).union(postponing_shares))
    }

    /// Returns whether W promisers claimed the body, so that it travels without records.
    fn is_reacceptance(&self) -> bool {
        (self.purpose, self.records) == (Purpose::Recovery, RecordSource::Omitted)
    }
}

impl<H: WriterHost> Transition<'_, H> {
    pub(super) fn start_proposal(
        &mut self,
        session: Session,
        proposal: Proposal,
        records: RecordSource,
        purpose: Purpose,
        may_have_root: bool,
    ) -> Phase {
        let (head, body) = (session.head.as_ref(), &proposal.body);
        assert_eq!(body.version, session.get_open_version(), "the body does not follow the head");
        assert!(
            head.is_none_or(|head| !head.deleted && !head.is_certified()),
            "a deletion or a certified root is no parent"
        );
        let parent_tree_root = head.map_or(Hash::HOLE, |head| head.tree_root);
        let tree_root = body.changes.is_empty().then_some(parent_tree_root);
        let proposal = Arc::new(self.host.sign_record(proposal));
        self.machine.committer.mark_published();
        let (placement, tally) = (self.host.get_placement(), Tally::default());
        let round = ProposalRound {
            placement,
            session,
            proposal,
            records,
            purpose,
            tree_root,
            may_have_root,
            has_retractable_confirmation: false,
            tally,
        };
        self.send_proposal(Box::new(round), records)
    }

    fn send_proposal(&mut self, mut round: Box<ProposalRound>, records: RecordSource) -> Phase {
        round.tally = Tally {
            awaited_shares: round.placement.get_all_shares(),
            is_hashes_only: records == RecordSource::HashesOnly,
            ..Tally::default()
        };
        self.actions.push(Action::StartRound(round.placement.clone()));
        let (write, head) = (self.machine.operation.write.as_ref(), round.session.head.as_ref());
        self.actions.push(Action::SendProposal {
            parent: round.session.head.clone(),
            proposal: round.proposal.clone(),
            records,
            is_new_body: round.purpose == Purpose::FirstAttempt,
            uses_reserve: round.purpose == Purpose::Recovery
                || write.is_none_or(|write| write.uses_reserve(head)),
        });
        if round.is_reacceptance() {
            self.set_timer(Timer::Reacceptance);
        }
        Phase::Proposing(round)
    }

    pub(super) fn handle_proposal_event(
        &mut self,
        mut round: Box<ProposalRound>,
        event: Event,
    ) -> Phase {
        let is_decided = round.is_decided();
        match event {
            Event::Accepted { index, tree_root, has_space } => {
                round.tree_root = round.tree_root.or(tree_root);
                let has_refused_write = self.machine.operation.full_shares.contains(index);
                let is_withdrawal = self.machine.operation.withdrawn_ballot.is_some();
                round
                    .session
                    .record_space(index, has_space && !(is_withdrawal && has_refused_write));
                self.record_acceptance(&mut round, index);
            }
            Event::Confirmed(index) if round.tally.asked_confirmers.contains(index) => {
                round.tally.delayed_shares.remove(index);
                round.tally.confirmers.insert(index)
            }
            Event::Confirmed(index) => {
                self.actions.push(Action::RejectReply(index));
                return self.handle_proposal_event(round, Event::Failed(index));
            }
            Event::Refused(_, Refusal::Superseded(root))
                if root.version >= round.proposal.body.version && !is_decided =>
            {
                return self.handle_foreign_root(*round, root);
            }
            Event::Refused(index, refusal) => self.record_refusal(&mut round, index, &refusal),
            Event::Delayed(index) => {
                round.tally.awaited_shares.remove(index);
                if round.proposal.body.kind == ProposalKind::Confirmed {
                    round.tally.delayed_shares.insert(index);
                }
            }
            Event::Failed(index) => {
                round.tally.awaited_shares.remove(index);
                round.tally.failed_shares.insert(index);
            }
            Event::Timer(Timer::Confirm) => round.tally.fast_quorum_wait.record_expiry(),
            Event::Timer(Timer::Hedge) => round.tally.preemption_wait.record_expiry(),
            Event::Timer(Timer::UnprovenRefusal | Timer::Withdrawal) => {
                round.tally.objection_wait.record_expiry()
            }
            Event::Timer(Timer::Straggler) => round.tally.block_wait.record_expiry(),
            Event::Timer(Timer::Proof) => round.tally.proof_wait.record_expiry(),
            // Without records, no other share can replace a holder that fails to accept or confirm.
            Event::Timer(Timer::Reacceptance) if round.is_reacceptance() && !is_decided => {
                return self.abandon_proposal(&round);
            }
            Event::RoundEnded | Event::Abort if is_decided => {
                round.tally.proof_wait = Wait::Expired
            }
            Event::RoundEnded if self.has_moved(&round.placement) => {
                round.placement = self.host.get_placement();
                let records = round.records;
                return self.send_proposal(round, records);
            }
            Event::RoundEnded => return self.abandon_proposal(&round),
            Event::Abort => {
                self.describe_failure(&round);
                self.retract_confirmation(&round);
                return self.fail_operation();
            }
            _ => {}
        }
        self.advance_proposal(round)
    }

    fn record_acceptance(&mut self, round: &mut ProposalRound, index: ShareIndex) {
        let (quorums, tally) = (round.placement.quorums, &mut round.tally);
        tally.awaited_shares.remove(index);
        tally.delayed_shares.remove(index);
        tally.acceptors.insert(index);
        let Some(parent) = &round.session.head else { return };
        // Each acceptance also made the parent root durable.
        if quorums.is_write_quorum(tally.acceptors) {
            self.machine.committer.mark_committed(parent, self.actions);
        }
    }

    fn record_refusal(&mut self, round: &mut ProposalRound, index: ShareIndex, refusal: &Refusal) {
        let tally = &mut round.tally;
        tally.awaited_shares.remove(index);
        if refusal.is_transient() {
            tally.postponing_shares.insert(index);
        } else {
            tally.failed_shares.insert(index);
        }
        // Only a fence refuses an exempt ballot. The driver waits for that of a dead client to expire.
        if round.session.is_exempt {
            self.machine.lease_refusals.record_refusal(index, refusal);
            self.machine.operation.has_met_fence |=
                self.machine.lease_refusals.is_credible(&round.placement.encoding);
        }
        let mut is_preempted = false;
        match refusal {
            Refusal::Preempted(rival) => {
                is_preempted = self.record_rival(&round.session.ballot, rival)
            }
            // The catalog that proves the refusal has preceded it.
            Refusal::StaleStamp => is_preempted = self.needs_new_stamp(&round.proposal),
            Refusal::Leased(_)
            | Refusal::LeaseUnproven(_)
            | Refusal::LeaseRevoked
            | Refusal::Expired
            | Refusal::Recovering => tally.objectors.insert(index),
            // The share no longer has its acceptance, so it will never record the confirmation.
            Refusal::Behind if tally.acceptors.contains(index) => tally.objectors.insert(index),
            Refusal::DiskFull => tally.full_shares.insert(index),
            Refusal::StagingUnavailable => tally.lacks_staging = true,
            _ => {}
        }
        // The other shares may still decide the proposal, and liars must not cut a slow round short.
        let liar_count = round.placement.encoding.tolerated_liars();
        if is_preempted || tally.objectors.count_shares() > liar_count {
            self.start_wait(&mut tally.preemption_wait, Timer::Hedge);
        } else if !tally.objectors.is_empty() {
            self.start_wait(&mut tally.objection_wait, Timer::UnprovenRefusal);
        }
    }

    /// Returns whether every share that has this process's catalog refuses `proposal` as stale.
    fn needs_new_stamp(&self, proposal: &Proposal) -> bool {
        !proposal.is_repeated && self.host.get_stamper().catalog.is_stale_body(&proposal.body)
    }

    /// Takes the step that the votes so far allow.
    fn advance_proposal(&mut self, mut round: Box<ProposalRound>) -> Phase {
        if round.is_decided() {
            if let Some(tree_root) = round.tree_root {
                return self.sign_decided_root(*round, tree_root);
            }
            if !round.tally.awaited_shares.is_empty()
                && self.start_wait(&mut round.tally.proof_wait, Timer::Proof)
            {
                return Phase::Proposing(round);
            }
            self.actions.push(Action::StartJob(Job::FetchTreeRoot));
            return Phase::FetchingTreeRoot(round);
        }
        let Tally { acceptors, awaited_shares, preemption_wait, objection_wait, .. } = round.tally;
        if round.is_quorum_unreachable()
            || round.is_blocking_readers()
            || [preemption_wait, objection_wait].contains(&Wait::Expired)
        {
            return self.abandon_proposal(&round);
        }
        if round.is_write_quorum(acceptors) {
            let awaits_fast_quorum = preemption_wait == Wait::Unstarted
                && round.is_fast_quorum(acceptors.union(awaited_shares))
                && self.start_wait(&mut round.tally.fast_quorum_wait, Timer::Confirm);
            if !awaits_fast_quorum {
                self.request_confirmations(&mut round);
            }
        } else if round.allows_hash_votes(acceptors) {
            let awaits_blocks = round.is_write_quorum(acceptors.union(awaited_shares))
                && self.start_wait(&mut round.tally.block_wait, Timer::Straggler);
            if !awaits_blocks {
                return self.send_proposal(round, RecordSource::HashesOnly);
            }
        } else if round.awaits_replacement_of_full_shares() {
            self.start_wait(&mut round.tally.objection_wait, Timer::Withdrawal);
        }
        Phase::Proposing(round)
    }

    fn request_confirmations(&mut self, round: &mut ProposalRound) {
        let (Proposal { ballot, body, .. }, acceptors) =
            (&round.proposal.content, round.tally.acceptors);
        assert!(round.is_write_quorum(acceptors), "a confirmation needs W acceptances");
        let shares = acceptors.difference(round.tally.asked_confirmers);
        if !shares.is_empty() {
            let subject = VoteSubject::new(round.placement.epoch, Rank::from(ballot), body);
            let request = FileRequest::Confirm(Arc::new(self.host.sign_record(subject)));
            self.actions.push(Action::Send(shares, request));
            round.tally.asked_confirmers = acceptors;
            round.has_retractable_confirmation =
                !round.may_have_root && round.proposal.body.kind == ProposalKind::Confirmed;
            if round.is_reacceptance() {
                self.set_timer(Timer::Reacceptance);
            }
        }
    }

    /// Lets readers return the parent. The caller ends `round` without signing its root.
    pub(super) fn retract_confirmation(&mut self, round: &ProposalRound) {
        if round.has_retractable_confirmation {
            let Proposal { ballot, body, .. } = &round.proposal.content;
            let request = FileRequest::RetractConfirmation(body.version, ballot.content);
            self.actions.push(Action::Send(round.placement.get_all_shares(), request));
        }
    }

    pub(super) fn sign_decided_root(&mut self, round: ProposalRound, tree_root: Hash) -> Phase {
        let body = &round.proposal.body;
        assert!(round.is_decided(), "the proposal for version {} is not decided", body.version);
        let root = self.host.sign_root(body.build_root(round.placement.encoding, tree_root));
        self.machine.committer.add_own_root(&root, self.actions);
        if round.tally.is_hashes_only {
            return self.resume_operation();
        }
        self.mark_stored(root.version);
        let mut session = round.session;
        (session.head, session.is_deletion_only) = (Some(root), false);
        self.continue_with_session(session)
    }

    /// Ends a round whose version a share has shown to be decided.
    fn handle_foreign_root(&mut self, mut round: ProposalRound, root: Arc<SignedRoot>) -> Phase {
        if !round.is_reacceptance()
            || root.needs_commit()
            || root.proposal_digest != round.proposal.body.compute_digest()
        {
            return self.abandon_proposal(&round);
        }
        // The body's writer was alive, and has published the root that this round would have signed.
        self.commit_root(&root);
        (round.session.head, round.session.is_deletion_only) = (Some(root), false);
        self.continue_with_session(round.session)
    }

    fn describe_failure(&mut self, round: &ProposalRound) {
        let Tally { acceptors, confirmers, asked_confirmers, .. } = round.tally;
        let needed_count = round.placement.quorums.write.into();
        if asked_confirmers.is_empty() {
            self.abandon_round("proposing the write", needed_count, acceptors);
        } else {
            self.abandon_round("confirming the write", needed_count, confirmers);
        }
    }

    fn abandon_proposal(&mut self, round: &ProposalRound) -> Phase {
        self.describe_failure(round);
        self.retry_proposal(round)
    }

    /// Continues under a new ballot. A rival may commit this body, so preemption alone is no conflict.
    pub(super) fn retry_proposal(&mut self, round: &ProposalRound) -> Phase {
        self.retract_confirmation(round);
        let operation = &mut self.machine.operation;
        if round.purpose != Purpose::Recovery {
            let (placement, mut full_shares) = (&round.placement, round.tally.full_shares);
            if round.tally.objection_wait == Wait::Expired
                && round.awaits_replacement_of_full_shares()
            {
                full_shares = placement.get_all_shares().difference(round.tally.acceptors);
            }
            let lacks_space = operation.write.as_ref().is_some_and(|write| {
                write.body == round.proposal.body
                    && !write.uses_reserve(round.session.head.as_ref())
                    && !round.is_write_quorum(placement.get_all_shares().difference(full_shares))
            });
            *operation = Operation {
                write: operation.write.take(),
                full_shares,
                withdrawn_ballot: lacks_space.then_some(round.proposal.ballot.content),
                ..Operation::default()
            };
            // A snapshot is no rival, so it needs no backoff.
            let is_stale = self.needs_new_stamp(&round.proposal);
            return if is_stale { self.resume_operation() } else { self.back_off() };
        }
        let is_preempted = round.tally.preemption_wait != Wait::Unstarted
            || self.host.get_highest_version() >= round.proposal.body.version;
        // A holder has lied, or a member that joined after the upload has no staging.
        operation.must_fetch_records =
            !is_preempted && (round.is_reacceptance() || round.tally.lacks_staging);
        self.retry_ballot()
    }
}
