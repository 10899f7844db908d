//! Wins a ballot, and finds the proposal that an earlier writer may have left unfinished.

use std::sync::Arc;

use truckee_format::{Hash, Proposal, ProposalKind, ShareIndex, SignedProposal, SignedRoot};

use super::round::Wait;
use super::{
    Action, Event, Job, LeasePolicy, Operation, Outcome, Phase, Purpose, RecordSource, Session,
    Transition, Write, WriterHost,
};
use crate::machine::Timer;
use crate::{
    AcceptorReport, FileRequest, LeaseClaim, LeaseRefusals, Refusal, ShareSet, SignedPlacement,
    Takeover, TakeoverStep, changes_contents, get_root_version,
};

/// The base-2 logarithm of the largest step between the counters of two consecutive ballots.
const MAX_COUNTER_STEP_EXPONENT: u32 = 16;

/// The promises of one ballot in one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct PromiseRound {
    placement: Arc<SignedPlacement>,
    /// The session that results if the round succeeds.
    session: Session,
    takeover: Takeover,
    /// The shares that have neither answered nor failed.
    awaited_shares: ShareSet,
    /// The shares to ask again when [`Timer::PromisePoll`] expires.
    polled_shares: ShareSet,
    /// The reporters that have been asked again, or are about to be.
    reasked_shares: ShareSet,
    /// The lagging shares that have been sent a root.
    notified_shares: ShareSet,
    straggler_wait: Wait,
    lease_wait: Wait,
    /// Starts when a share reports a lease while the operation's write is undecided, or when an exempt
    /// ballot meets a proposal.
    exemption_wait: Wait,
    /// Starts when a share claims a higher recovery ballot.
    recovery_wait: Wait,
}

/// A promise round that waits for the records of `candidate`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct RecordFetch {
    round: Box<PromiseRound>,
    candidate: Arc<SignedProposal>,
    holders: ShareSet,
}

impl RecordFetch {
    /// Returns whether the reports that are still awaited may exclude the candidate.
    fn may_be_excluded(&self) -> bool {
        let PromiseRound { placement, takeover, awaited_shares, .. } = &*self.round;
        let non_holders = takeover.get_reporters().difference(self.holders).union(*awaited_shares);
        let is_legacy = self.candidate.body.kind == ProposalKind::Legacy;
        !awaited_shares.is_empty()
            && non_holders.count_shares()
                >= placement.quorums.get_exclusion_threshold(&placement.encoding, is_legacy)
    }
}

impl PromiseRound {
    /// Returns the reporters that can accept a proposal that follows the head.
    ///
    /// If the head needs a write-back, they also have it durably. Otherwise it suffices that they hold
    /// its body, since a proposal carries its parent.
    fn get_ready_shares(&self) -> ShareSet {
        let Some(head) = self.takeover.get_head() else { return self.takeover.get_reporters() };
        let other_shares = self.takeover.select_shares(|report| {
            let has_root = get_root_version(report.latest_root.as_ref()) >= head.version;
            (self.session.is_deletion_only && has_root)
                || (!head.needs_commit() && report.stores_version(head))
        });
        self.takeover.get_current_shares().union(other_shares)
    }
}

impl<H: WriterHost> Transition<'_, H> {
    /// Asks all shares to promise a new ballot.
    pub(super) fn start_ballot(&mut self) -> Phase {
        let machine = &mut *self.machine;
        machine.committer.publish_root(self.actions);
        machine.committer.start_write_back(self.actions);
        machine.lease_refusals = LeaseRefusals::default();
        // Rivals raise the counter during a backoff, so a step of 1 would be preempted forever.
        let exponent = machine.operation.failed_ballot_count.min(MAX_COUNTER_STEP_EXPONENT);
        let step = self.host.get_counter_step().max(1 << exponent);
        machine.highest_counter = machine.highest_counter.saturating_add(step);
        let rival_lease = machine.operation.rival_lease.clone();
        let is_exempt = rival_lease.is_some() || self.host.prefers_exempt_ballot();
        let ballot = self.host.generate_ballot(machine.highest_counter, is_exempt);
        let placement = self.host.get_placement();
        let round = Box::new(PromiseRound {
            session: Session {
                is_exempt,
                ..Session::new(self.host.sign_record(ballot).into(), rival_lease)
            },
            takeover: Takeover::new(&placement, self.host.get_live_shares(&placement)),
            awaited_shares: placement.get_all_shares(),
            polled_shares: ShareSet::default(),
            reasked_shares: ShareSet::default(),
            notified_shares: ShareSet::default(),
            straggler_wait: Wait::Unstarted,
            lease_wait: Wait::Unstarted,
            exemption_wait: Wait::Unstarted,
            recovery_wait: Wait::Unstarted,
            placement: placement.clone(),
        });
        self.actions.push(Action::StartRound(placement));
        self.request_promises(&round, round.awaited_shares);
        Phase::Promising(round)
    }

    fn request_promises(&mut self, round: &PromiseRound, shares: ShareSet) {
        if shares.is_empty() {
            return;
        }
        let (epoch, ballot) = (round.placement.epoch, round.session.ballot.clone());
        let request = match &self.machine.operation.lease_policy {
            LeasePolicy::Acquire(claim) => {
                let mut claim = claim.clone();
                // A waiter that only a minority has queued would wait for the other shares' grants.
                if self.machine.lease_refusals.is_blocked_by_minority(&round.placement) {
                    Arc::make_mut(&mut claim).ticket = LeaseClaim::FIRST_TICKET;
                }
                FileRequest::PromiseWithLease { epoch, ballot, claim }
            }
            LeasePolicy::Respect | LeasePolicy::Override => FileRequest::Promise { epoch, ballot },
        };
        self.actions.push(Action::Send(shares, request));
    }

    pub(super) fn handle_promise_event(
        &mut self,
        mut round: Box<PromiseRound>,
        event: Event,
    ) -> Phase {
        match event {
            Event::Promised { index, report, has_space } => {
                self.record_promise(&mut round, index, *report, has_space)
            }
            Event::Refused(index, Refusal::Preempted(rival))
                if self.record_rival(&round.session.ballot, &rival) =>
            {
                // A new ballot would restart the wait for a release. A liar could cause that for ever,
                // with the ballots of other writers that wait too.
                self.machine.lease_refusals.remove_refusal(index);
                if round.lease_wait != Wait::Running
                    || self.machine.operation.lease_policy != LeasePolicy::Respect
                    || !self.machine.lease_refusals.is_credible(&round.placement.encoding)
                {
                    return self.abandon_ballot(&round, true);
                }
                round.awaited_shares.remove(index);
                self.poll_shares(&mut round, ShareSet::from_iter([index]));
            }
            Event::Refused(index, refusal) => {
                round.awaited_shares.remove(index);
                if refusal == Refusal::Recovering {
                    self.start_wait(&mut round.recovery_wait, Timer::UnprovenRefusal);
                } else if self.machine.lease_refusals.record_refusal(index, &refusal) {
                    if self.machine.lease_refusals.is_revoked(&round.placement.encoding) {
                        return self.abandon_ballot(&round, false);
                    }
                    self.poll_shares(&mut round, ShareSet::from_iter([index]));
                }
            }
            Event::Delayed(index) | Event::Failed(index) => round.awaited_shares.remove(index),
            Event::Timer(Timer::PromisePoll) => {
                let shares = std::mem::take(&mut round.polled_shares);
                self.request_promises(&round, shares);
            }
            Event::Timer(Timer::Straggler | Timer::FenceStraggler) => {
                round.straggler_wait.record_expiry()
            }
            Event::Timer(Timer::LeaseRelease | Timer::Hedge) => round.lease_wait.record_expiry(),
            Event::Timer(Timer::UnprovenRefusal) if round.recovery_wait == Wait::Running => {
                return self.abandon_ballot(&round, true);
            }
            Event::Timer(Timer::UnprovenRefusal) => round.exemption_wait.record_expiry(),
            Event::RoundEnded => {
                let is_preempted =
                    round.recovery_wait == Wait::Running || self.has_moved(&round.placement);
                return self.abandon_ballot(&round, is_preempted);
            }
            Event::Abort => return self.abort_ballot(&round),
            _ => {}
        }
        self.advance_takeover(round)
    }

    fn record_promise(
        &mut self,
        round: &mut PromiseRound,
        index: ShareIndex,
        report: AcceptorReport,
        has_space: bool,
    ) {
        round.awaited_shares.remove(index);
        let ballot = &round.session.ballot;
        if report.promised.as_ref() != Some(ballot)
            || report.accepted.as_ref().is_some_and(|held| held.ballot.content > ballot.content)
        {
            return self.actions.push(Action::RejectReply(index));
        }
        round.reasked_shares.remove(index);
        round.takeover.add_report(index, report);
        let has_refused_write = self.machine.operation.full_shares.contains(index);
        round.session.record_space(index, has_space && !has_refused_write);
        round.session.head = round.takeover.get_head().cloned();
        self.machine.lease_refusals.record_grant(index);
    }

    fn poll_shares(&mut self, round: &mut PromiseRound, shares: ShareSet) {
        if round.polled_shares.is_empty() && !shares.is_empty() {
            self.set_timer(Timer::PromisePoll);
        }
        round.polled_shares = round.polled_shares.union(shares);
    }

    /// Ends `round` at the operation's deadline, which may precede [`Timer::LeaseRelease`].
    fn abort_ballot(&mut self, round: &PromiseRound) -> Phase {
        let awaits_release = round.lease_wait == Wait::Running
            && self.machine.operation.lease_policy == LeasePolicy::Respect
            && !self.machine.has_undecided_write();
        match self.machine.lease_refusals.find_holder(&round.placement.encoding).cloned() {
            Some(claim) if awaits_release => self.finish_operation(None, Outcome::Leased(claim)),
            _ => self.abandon_ballot(round, false),
        }
    }

    fn abandon_ballot(&mut self, round: &PromiseRound, is_preempted: bool) -> Phase {
        let (quorums, ready_shares) = (round.placement.quorums, round.get_ready_shares());
        if quorums.is_write_quorum(ready_shares) {
            let reporters = round.takeover.get_reporters();
            let needed_count = reporters.count_shares() + 1;
            self.abandon_round("settling an earlier write", needed_count, reporters);
        } else {
            self.abandon_round("preparing the write", quorums.write.into(), ready_shares);
        }
        if is_preempted { self.retry_ballot() } else { self.fail_operation() }
    }

    /// Takes the step that the reports so far allow.
    fn advance_takeover(&mut self, mut round: Box<PromiseRound>) -> Phase {
        let (quorums, reporters) = (round.placement.quorums, round.takeover.get_reporters());
        // A lagging reporter is asked again, and another client may have leased the file by then.
        let refusing_shares = self.machine.lease_refusals.get_refusing_shares();
        if !quorums.is_write_quorum(reporters.difference(refusing_shares)) {
            return self.check_leases(round);
        }
        round.takeover.reject_fenced_proposals(&round.placement, &self.host.get_stamper().catalog);
        let head_version = get_root_version(round.session.head.as_ref());
        if let Some(root) = self.host.get_highest_root().filter(|root| root.version > head_version)
        {
            // Only this process, or a share outside the quorum, has the newest root.
            return self.update_lagging_shares(round, reporters, root);
        }
        round.session.is_deletion_only = false;
        if quorums.is_write_quorum(round.get_ready_shares()) {
            self.mark_stored(head_version);
        } else {
            round.session.is_deletion_only = self.proposes_deletion(&round);
        }
        let ready_shares = round.get_ready_shares();
        let full_shares = round.takeover.select_shares(|report| report.is_catch_up_blocked);
        let full_count = full_shares.difference(ready_shares).count_shares();
        match round.session.head.clone() {
            Some(head) if quorums.is_write_quorum(ready_shares) => {
                self.machine.committer.mark_committed(&head, self.actions)
            }
            Some(head) if head.deleted => self.commit_root(&head),
            Some(_)
                if !quorums.is_writable_without(&round.placement.encoding, full_count)
                    && (!self.machine.operation.prepares_deletion
                        || self.must_retain_head(&round.session))
                    && !self.machine.has_undecided_write()
                    && round.takeover.decide_step() == TakeoverStep::Proceed =>
            {
                return self.finish_operation(None, Outcome::DiskFull { full_count });
            }
            // No proposal leaves before a write quorum is able to accept it.
            Some(head) => {
                return self.update_lagging_shares(round, reporters.difference(ready_shares), head);
            }
            None => {}
        }
        if round.session.is_deleted() {
            return self.continue_with_session(round.session);
        }
        if let Some(digest) = self.find_withdrawn_digest(&round) {
            return self.propose_withdrawal(*round, digest);
        }
        let step = self.decide_unfenced_step(&round);
        if step != TakeoverStep::Wait
            && matches!(self.machine.operation.lease_policy, LeasePolicy::Acquire(_))
        {
            let needs_fence = match step {
                TakeoverStep::Proceed => round.takeover.may_hide_proposal(),
                // The candidate's writer may have sent its successor to a share that has not reported.
                _ => round.takeover.may_miss_proposal(),
            };
            // The last promises may spare a new holder its fencing version.
            if needs_fence
                && !round.awaited_shares.is_empty()
                && self.start_wait(&mut round.straggler_wait, Timer::FenceStraggler)
            {
                return Phase::Promising(round);
            }
            self.machine.operation.needs_fence = needs_fence;
            self.machine.lease_ballot = Some(round.session.ballot.content);
        }
        match step {
            TakeoverStep::Wait => self.wait_for_reports(round),
            TakeoverStep::Proceed => {
                let withdrawn_digest = round.takeover.find_withdrawn_digest();
                let session = self.open_session(*round);
                match withdrawn_digest.filter(|_| !session.is_deletion_only) {
                    // Liars can complete the votes of the withdrawn proposal, so any other body
                    // would look like a fork to an audit.
                    Some(digest) => {
                        let body =
                            self.host.generate_empty_body(session.head.as_ref(), Some(digest));
                        self.propose_new_body(
                            session,
                            body,
                            RecordSource::Omitted,
                            Purpose::Recovery,
                        )
                    }
                    None => self.continue_with_session(session),
                }
            }
            TakeoverStep::Recover { candidate, holders } => {
                self.recover_candidate(RecordFetch { round, candidate, holders })
            }
        }
    }

    /// Returns the takeover's step. Shares let a holder's ballot pass its own fence, so it waits for
    /// the reports that exclude another client's change instead of repeating that.
    fn decide_unfenced_step(&self, round: &PromiseRound) -> TakeoverStep {
        let parent = round.session.head.as_ref().map(|head| &head.content);
        match round.takeover.decide_step() {
            TakeoverStep::Recover { candidate, .. }
                if changes_contents(&candidate.body, parent)
                    && self.host.is_fenced(&candidate)
                    && self
                        .machine
                        .operation
                        .write
                        .iter()
                        .all(|it| it.body.write_id != candidate.body.write_id) =>
            {
                TakeoverStep::Wait
            }
            step => step,
        }
    }

    /// Returns the digest of the operation's write if an empty version may replace it.
    ///
    /// Only this writer can sign a root from the votes under its own ballot, and it never will. Anyone
    /// else needs a higher ballot, whose decision W promises show.
    fn find_withdrawn_digest(&self, round: &PromiseRound) -> Option<Hash> {
        let Operation { write, withdrawn_ballot, .. } = &self.machine.operation;
        let body = &write.as_ref()?.body;
        (!round.takeover.has_proposal_above((*withdrawn_ballot)?)
            && body.version == round.session.get_open_version()
            && !round.session.is_deletion_only)
            .then(|| body.compute_digest())
    }

    /// Replaces a write that full shares could only finish without its blocks, which blocks the file.
    fn propose_withdrawal(&mut self, round: PromiseRound, digest: Hash) -> Phase {
        let mut session = self.open_session(round);
        for index in self.machine.operation.full_shares.iter() {
            session.record_space(index, false);
        }
        let body = self.host.generate_empty_body(session.head.as_ref(), Some(digest));
        self.propose_new_body(session, body, RecordSource::Omitted, Purpose::Retry)
    }

    /// Returns whether the first proposal under the round's ballot will discard the contents.
    fn proposes_deletion(&self, round: &PromiseRound) -> bool {
        let operation = &self.machine.operation;
        match round.takeover.decide_step() {
            TakeoverStep::Recover { candidate, .. } => candidate.body.discards_contents(),
            _ if self.must_retain_head(&round.session) => false,
            TakeoverStep::Proceed | TakeoverStep::Wait => {
                // A ballot that is exempt from a lease proposes an empty version instead.
                let is_admitted = |write: &Write| {
                    (write.ignores_leases || round.session.rival_lease.is_none())
                        && !self.host.is_write_expired()
                };
                operation.prepares_deletion
                    || operation
                        .write
                        .iter()
                        .any(|it| it.body.discards_contents() && is_admitted(it))
            }
        }
    }

    fn wait_for_stragglers(&mut self, round: &mut PromiseRound) -> bool {
        !round.awaited_shares.is_empty()
            && self.start_wait(&mut round.straggler_wait, Timer::Straggler)
    }

    /// Ends a round that lacks a quorum because of another client's lease.
    fn check_leases(&mut self, mut round: Box<PromiseRound>) -> Phase {
        let holder = self.machine.lease_refusals.find_holder(&round.placement.encoding);
        let Some(claim) = holder.cloned() else { return self.check_unproven_lease(round) };
        let possible_shares = round.takeover.get_reporters().union(round.awaited_shares);
        let keeps_waiting = match self.machine.operation.lease_policy {
            LeasePolicy::Respect => self.start_wait(&mut round.lease_wait, Timer::LeaseRelease),
            LeasePolicy::Override | LeasePolicy::Acquire(_) => {
                round.placement.quorums.is_write_quorum(possible_shares)
                    && self.start_wait(&mut round.lease_wait, Timer::Hedge)
            }
        };
        let operation = &mut self.machine.operation;
        if keeps_waiting {
            Phase::Promising(round)
        } else if operation.lease_policy != LeasePolicy::Override {
            self.finish_operation(None, Outcome::Leased(claim))
        } else if operation.rival_lease.replace(claim).is_none() {
            self.start_ballot()
        } else {
            self.abandon_ballot(&round, false)
        }
    }

    /// Takes an exempt ballot if a lease on at most f shares keeps the operation's write undecided.
    fn check_unproven_lease(&mut self, mut round: Box<PromiseRound>) -> Phase {
        // The lease may have reached the promisers after their promises.
        if self.machine.lease_refusals.is_blocked_by_minority(&round.placement) {
            let refusing_shares = self.machine.lease_refusals.get_refusing_shares();
            let promisers = round.takeover.get_reporters().difference(refusing_shares);
            let shares = promisers.difference(round.reasked_shares);
            self.poll_shares(&mut round, shares);
            round.reasked_shares = round.reasked_shares.union(shares);
        }
        let claim = self.machine.lease_refusals.find_reported_lease().cloned();
        if claim.is_none()
            || !self.machine.has_undecided_write()
            || self.machine.operation.rival_lease.is_some()
            || self.start_wait(&mut round.exemption_wait, Timer::UnprovenRefusal)
        {
            return Phase::Promising(round);
        }
        self.machine.operation.rival_lease = claim;
        self.machine.operation.is_lease_unproven = true;
        self.start_ballot()
    }

    /// Sends `root` to `shares`, and asks them again: at once the first time, since the root alone may
    /// bring a share up to date, and then at intervals while it catches up.
    fn update_lagging_shares(
        &mut self,
        mut round: Box<PromiseRound>,
        shares: ShareSet,
        root: Arc<SignedRoot>,
    ) -> Phase {
        self.machine.lease_refusals.set_lagging_shares(shares);
        let (shares, notified) = (shares.difference(round.reasked_shares), round.notified_shares);
        if !shares.is_empty() {
            self.actions.push(Action::ForwardRoot(shares, root));
            self.request_promises(&round, shares.difference(notified));
            self.poll_shares(&mut round, shares.intersection(notified));
            round.reasked_shares = round.reasked_shares.union(shares);
            round.notified_shares = notified.union(shares);
        }
        self.wait_for_reports(round)
    }

    /// Continues a round whose W promises do not suffice. Liars among them may never report more, so a
    /// credible lease on the other shares applies as if the round had no quorum.
    fn wait_for_reports(&mut self, round: Box<PromiseRound>) -> Phase {
        if self.machine.lease_refusals.find_holder(&round.placement.encoding).is_some() {
            return self.check_leases(round);
        }
        Phase::Promising(round)
    }

    /// Ends a successful round. A certified root is nobody's parent, so the writer signs its content.
    fn open_session(&mut self, round: PromiseRound) -> Session {
        let ready_shares = round.get_ready_shares();
        assert!(round.placement.quorums.is_write_quorum(ready_shares), "fewer than W promises");
        let mut session = round.session;
        if let Some(head) = session.head.as_mut().filter(|head| head.is_certified()) {
            assert!(
                self.machine.get_committed_version() >= head.version,
                "the signed form needs no write-back, so the certified root must be committed first"
            );
            *head = self.host.sign_root(head.content.clone());
            self.machine.committer.add_own_root(head, self.actions);
        }
        session
    }

    /// Proposes the body that may be decided, after fetching its records if shares need them.
    fn recover_candidate(&mut self, mut fetch: RecordFetch) -> Phase {
        // Under an exempt ballot the candidate would pass another client's lease.
        if fetch.round.session.is_exempt
            && fetch.may_be_excluded()
            && self.start_wait(&mut fetch.round.exemption_wait, Timer::UnprovenRefusal)
        {
            return Phase::Promising(fetch.round);
        }
        let (operation, body) = (&self.machine.operation, &fetch.candidate.body);
        if !operation.must_fetch_records {
            if operation.write.as_ref().is_some_and(|write| write.body == *body) {
                return self.propose_candidate(fetch, RecordSource::Own);
            }
            if fetch.round.placement.quorums.is_write_quorum(fetch.holders) {
                return self.propose_candidate(fetch, RecordSource::Omitted);
            }
        }
        // More promises may make the fetch unnecessary, or exclude the candidate.
        if self.wait_for_stragglers(&mut fetch.round) {
            return Phase::Promising(fetch.round);
        }
        self.actions.push(Action::StartJob(Job::FetchRecords {
            parent: fetch.round.session.head.clone(),
            proposal: fetch.candidate.clone(),
            holders: fetch.holders,
        }));
        Phase::FetchingRecords(fetch)
    }

    fn propose_candidate(&mut self, fetch: RecordFetch, records: RecordSource) -> Phase {
        let may_have_root =
            fetch.round.takeover.get_evidence().may_be_visible(&fetch.candidate.body);
        let session = self.open_session(*fetch.round);
        let (ballot, body) = (session.ballot.clone(), fetch.candidate.body.clone());
        self.start_proposal(
            session,
            Proposal { ballot, body, is_repeated: true },
            records,
            Purpose::Recovery,
            may_have_root,
        )
    }

    pub(super) fn handle_fetch_event(&mut self, mut fetch: RecordFetch, event: Event) -> Phase {
        match event {
            Event::RecordsFetched => self.propose_candidate(fetch, RecordSource::Fetched),
            Event::FetchFailed { denying_shares } => {
                // A holder that has applied the candidate answers with its root. In another epoch
                // the holders' indexes name other servers.
                if self.host.get_highest_version() >= fetch.candidate.body.version
                    || self.has_moved(&fetch.round.placement)
                    || denying_shares.intersection(fetch.holders).is_empty()
                {
                    return self.retry_ballot();
                }
                fetch.round.takeover.reject_holders(&fetch.candidate, denying_shares);
                self.advance_takeover(fetch.round)
            }
            Event::Abort => self.fail_operation(),
            _ => Phase::FetchingRecords(fetch),
        }
    }
}
