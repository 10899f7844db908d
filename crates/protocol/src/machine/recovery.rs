//! One member's attempt to give a proposal a root without the file's key.
//!
//! The coordinator is not trusted: each share checks every step. Concurrent coordinators derive the
//! same ballot from the same reports, so they do not preempt each other.

use std::collections::BTreeMap;
use std::sync::Arc;

use truckee_format::{ShareIndex, Signature, SignedProposal, SignedRoot};

use super::Timer;
use crate::{
    AcceptorReport, Evidence, FalseHolders, Quorums, RecoveryBallot, RecoveryRequest, RecoveryStep,
    ShareSet, SignedPlacement, VoteCertificate, VoteSubject, get_root_version,
};

/// An input. The driver delivers only responses to the last request that the machine sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RecoveryEvent {
    /// The report of a synced voter of the placement.
    Report(ShareIndex, Box<AcceptorReport>),
    /// These members served invalid blocks for the proposal after an earlier attempt.
    FalseHolders(Arc<SignedProposal>, ShareSet),
    /// A member's verified signature on the requested vote.
    Vote(ShareIndex, Signature),
    /// A member has made the root durable.
    Committed(ShareIndex),
    /// A member has no space for the blocks.
    DiskFull(ShareIndex),
    /// A member refused, was unreachable, or sent an invalid reply.
    Failed(ShareIndex),
    /// A root from a refusal, or the result of [`RecoveryAction::BuildRoot`].
    Root(Arc<SignedRoot>),
    /// A timer has expired.
    Timeout(Timer),
}

/// An output. Every request goes to all members, the coordinator included.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RecoveryAction {
    /// Asks for the members' reports.
    Inspect,
    /// If the attempt fails, verifies these holders' blocks of the proposal, and gives the next attempt
    /// [`RecoveryEvent::FalseHolders`].
    AuditHolders(Arc<SignedProposal>, ShareSet),
    /// Makes the coordinator's own share discard these obsolete votes.
    DiscardVotes(VoteSubject),
    /// Asks for the members' votes.
    RequestVotes(RecoveryRequest),
    /// Proves the changed nodes in the parent's tree, and builds the certified root.
    BuildRoot {
        /// The decided proposal.
        proposal: Arc<SignedProposal>,
        /// The signed confirmations.
        confirmations: Arc<VoteCertificate>,
    },
    /// Asks the members to make the root durable.
    Commit(Arc<SignedRoot>),
    /// Starts or restarts a timer.
    SetTimer(Timer),
    /// Ends the attempt.
    Finish(RecoveryOutcome),
}

/// How an attempt ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RecoveryOutcome {
    /// This root supersedes the parent.
    Root(Arc<SignedRoot>),
    /// No client can have acknowledged or read a proposal of the version.
    Excluded,
    /// Too few members answered or voted.
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Inspecting { reports: BTreeMap<ShareIndex, AcceptorReport>, is_excluded: bool },
    Voting { request: RecoveryRequest, signatures: BTreeMap<ShareIndex, Signature> },
    BuildingRoot,
    Committing { root: Arc<SignedRoot>, holders: ShareSet },
    Finished,
}

/// The coordinator of one attempt.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RecoveryMachine {
    placement: Arc<SignedPlacement>,
    parent: Option<Arc<SignedRoot>>,
    is_forced: bool,
    /// Whether the attempt finishes an excluded proposal that k members hold.
    finishes_excluded: bool,
    /// The members that have failed in the current phase.
    failed_shares: ShareSet,
    false_holders: FalseHolders,
    /// The members that have refused the accept step for lack of space.
    full_shares: ShareSet,
    phase: Phase,
}

impl RecoveryMachine {
    /// Starts an attempt for the version after `parent`.
    ///
    /// With `is_forced` it also recovers a proposal that its own reports exclude. A reader needs that,
    /// because liars can deny to the coordinator what they claim to the reader. So does a shared lease
    /// that meets a classic proposal, for which no read waits.
    pub fn start(
        placement: Arc<SignedPlacement>,
        parent: Option<Arc<SignedRoot>>,
        is_forced: bool,
        actions: &mut Vec<RecoveryAction>,
    ) -> Self {
        actions.extend([RecoveryAction::SetTimer(Timer::RecoveryRound), RecoveryAction::Inspect]);
        let phase = Phase::Inspecting { reports: BTreeMap::new(), is_excluded: false };
        Self {
            placement,
            parent,
            is_forced,
            finishes_excluded: false,
            failed_shares: ShareSet::default(),
            false_holders: FalseHolders::default(),
            full_shares: ShareSet::default(),
            phase,
        }
    }

    /// Makes the attempt recover an excluded proposal that k members hold. Otherwise other reports
    /// could end that exclusion later: under a lock's next holder, or after the writer's staging has expired.
    pub fn include_excluded_proposal(&mut self) {
        self.finishes_excluded = true;
    }

    /// Applies `event`, and appends what the driver must do to `actions`.
    pub fn handle_event(&mut self, event: RecoveryEvent, actions: &mut Vec<RecoveryAction>) {
        match (event, &mut self.phase) {
            (_, Phase::Finished) => return,
            (RecoveryEvent::Report(index, report), Phase::Inspecting { reports, .. }) => {
                let root = report.latest_root.clone();
                reports.insert(index, *report);
                root.into_iter().for_each(|root| self.receive_root(root, actions));
                self.evaluate_reports(actions);
            }
            (RecoveryEvent::Vote(index, signature), Phase::Voting { signatures, .. }) => {
                signatures.insert(index, signature);
                self.evaluate_votes(actions);
            }
            (RecoveryEvent::Committed(index), Phase::Committing { root, holders }) => {
                holders.insert(index);
                if self.placement.quorums.is_write_quorum(*holders) {
                    let outcome = RecoveryOutcome::Root(root.clone());
                    self.finish_attempt(outcome, actions);
                }
            }
            (RecoveryEvent::FalseHolders(proposal, shares), _) => {
                self.false_holders.add_shares(&proposal.body, shares)
            }
            (RecoveryEvent::DiskFull(index), Phase::Voting { request, .. })
                if matches!(request.step, RecoveryStep::Accept(_)) =>
            {
                self.full_shares.insert(index);
                self.evaluate_votes(actions);
            }
            (RecoveryEvent::Failed(index) | RecoveryEvent::DiskFull(index), _) => {
                self.failed_shares.insert(index)
            }
            (RecoveryEvent::Root(_), Phase::Committing { .. }) => {}
            (RecoveryEvent::Root(root), _) => self.receive_root(root, actions),
            (RecoveryEvent::Timeout(Timer::RecoveryStraggler), _) => self.start_ballot(actions),
            (RecoveryEvent::Timeout(_), _) => self.finish_attempt(RecoveryOutcome::Failed, actions),
            (
                RecoveryEvent::Report(..) | RecoveryEvent::Vote(..) | RecoveryEvent::Committed(_),
                _,
            ) => {}
        }
        let usable_shares = self.placement.get_all_shares().difference(self.failed_shares);
        match &self.phase {
            Phase::Inspecting { reports, .. } if reports.len() >= usable_shares.count_shares() => {
                self.start_ballot(actions)
            }
            Phase::Voting { .. } | Phase::Committing { .. }
                if !self.placement.quorums.is_write_quorum(usable_shares) =>
            {
                self.finish_attempt(RecoveryOutcome::Failed, actions)
            }
            _ => {}
        }
    }

    fn enter_phase(
        &mut self,
        phase: Phase,
        action: RecoveryAction,
        actions: &mut Vec<RecoveryAction>,
    ) {
        (self.phase, self.failed_shares) = (phase, ShareSet::default());
        actions.extend([RecoveryAction::SetTimer(Timer::RecoveryRound), action]);
    }

    fn finish_attempt(&mut self, outcome: RecoveryOutcome, actions: &mut Vec<RecoveryAction>) {
        self.phase = Phase::Finished;
        actions.push(RecoveryAction::Finish(outcome));
    }

    fn receive_root(&mut self, root: Arc<SignedRoot>, actions: &mut Vec<RecoveryAction>) {
        if !root.supersedes_root(self.parent.as_deref()) {
            return;
        }
        if root.is_certified() {
            let phase = Phase::Committing { root: root.clone(), holders: ShareSet::default() };
            self.enter_phase(phase, RecoveryAction::Commit(root), actions);
        } else {
            self.finish_attempt(RecoveryOutcome::Root(root), actions);
        }
    }

    fn evaluate_reports(&mut self, actions: &mut Vec<RecoveryAction>) {
        let Phase::Inspecting { reports, is_excluded } = &mut self.phase else { return };
        let (quorums, version) =
            (self.placement.quorums, get_root_version(self.parent.as_ref()).get_next());
        if !*is_excluded
            && reports.len() >= usize::from(quorums.read)
            && Evidence::new(&self.placement, reports, version)
                .find_pending_without(&self.false_holders)
                .is_none()
        {
            *is_excluded = true;
            if !self.is_forced && !self.finishes_excluded {
                return self.finish_attempt(RecoveryOutcome::Excluded, actions);
            }
        }
        if reports.len() == usize::from(quorums.write) {
            actions.push(RecoveryAction::SetTimer(Timer::RecoveryStraggler));
        }
    }

    fn start_ballot(&mut self, actions: &mut Vec<RecoveryAction>) {
        let Phase::Inspecting { reports, is_excluded } = &self.phase else { return };
        let version = get_root_version(self.parent.as_ref()).get_next();
        let evidence = Evidence::new(&self.placement, reports, version);
        if let Some(pending) = evidence.find_pending_without(&self.false_holders) {
            let holders = evidence.select_holders_to_audit(pending);
            actions.push(RecoveryAction::AuditHolders(pending.clone(), holders));
        }
        actions.extend(
            evidence.list_obsolete_subjects().into_iter().map(RecoveryAction::DiscardVotes),
        );
        // The promise is useful even if this origin cannot be recovered: it makes the members show
        // readers a proposal that excludes all lower ones, which only a liar may have held so far.
        let origin =
            evidence.list_signed_proposals().max_by_key(|proposal| proposal.ballot.content);
        let (encoding, write_quorum) =
            (&self.placement.encoding, usize::from(self.placement.quorums.write));
        // A rival on W - f members may be decided, so its blocks must remain for the audit.
        let may_finish_excluded = |origin: &SignedProposal| {
            let holders = evidence.select_holders(&origin.body);
            let count_rival_holders = |rival: &Arc<SignedProposal>| {
                evidence.select_holders(&rival.body).difference(holders).count_shares()
            };
            holders.difference(self.false_holders.get_shares(&origin.body)).count_shares()
                >= encoding.needed_shares()
                && evidence.list_signed_proposals().all(|rival| {
                    count_rival_holders(rival) + encoding.tolerated_liars() < write_quorum
                })
        };
        let Some(origin) = origin.filter(|origin| {
            reports.len() >= write_quorum
                && (self.is_forced || !*is_excluded || may_finish_excluded(origin))
        }) else {
            let outcome =
                if *is_excluded { RecoveryOutcome::Excluded } else { RecoveryOutcome::Failed };
            return self.finish_attempt(outcome, actions);
        };
        let promised = reports.values().filter_map(|report| report.promised.as_ref());
        let promised = promised.fold(&origin.ballot, |highest, ballot| {
            std::cmp::max_by_key(highest, ballot, |ballot| ballot.content)
        });
        let request = RecoveryRequest {
            epoch: self.placement.epoch,
            parent: self.parent.clone(),
            ballot: Arc::new(RecoveryBallot { promised: promised.clone(), origin: origin.clone() }),
            step: RecoveryStep::Promise,
        };
        self.request_votes(request, actions);
    }

    fn request_votes(&mut self, request: RecoveryRequest, actions: &mut Vec<RecoveryAction>) {
        let phase = Phase::Voting { request: request.clone(), signatures: BTreeMap::new() };
        self.enter_phase(phase, RecoveryAction::RequestVotes(request), actions);
    }

    fn evaluate_votes(&mut self, actions: &mut Vec<RecoveryAction>) {
        let Phase::Voting { request, signatures } = &self.phase else { return };
        let write_quorum = usize::from(self.placement.quorums.write);
        let build_certificate = |vote_count| {
            Arc::new(VoteCertificate {
                subject: request.build_vote().subject,
                placement: self.placement.clone(),
                signatures: signatures.clone().into_iter().take(vote_count).collect(),
            })
        };
        if signatures.len() < write_quorum {
            let block_quorum = Quorums::get_block_quorum(&self.placement.encoding);
            if let RecoveryStep::Accept(promises) = request.step.clone()
                && signatures.len() >= block_quorum
                && signatures.len() + self.full_shares.count_shares() >= write_quorum
            {
                let acceptances = build_certificate(block_quorum);
                let step = RecoveryStep::AcceptHashes { promises, acceptances };
                self.request_votes(RecoveryRequest { step, ..request.clone() }, actions);
            }
            return;
        }
        assert_eq!(signatures.len(), write_quorum, "a phase ends at its W-th vote");
        let certificate = build_certificate(write_quorum);
        let proposal = request.ballot.origin.clone();
        let step = match request.step {
            RecoveryStep::Promise => RecoveryStep::Accept(certificate),
            RecoveryStep::Accept(_) | RecoveryStep::AcceptHashes { .. } => {
                RecoveryStep::Confirm(certificate)
            }
            RecoveryStep::Confirm(_) => {
                let action = RecoveryAction::BuildRoot { proposal, confirmations: certificate };
                return self.enter_phase(Phase::BuildingRoot, action, actions);
            }
        };
        self.request_votes(RecoveryRequest { step, ..request.clone() }, actions);
    }
}
