//! Carries the voting state of one epoch into the next.
//!
//! Every member of a new placement, continuing or not, votes only after it holds whatever the
//! previous placement may have decided.

use std::sync::Arc;

use truckee_format::SignedProposal;

use super::read_access::{has_synced_roots, judge_current_members, judge_previous_members};
use super::sync::SyncAdoption;
use super::{PeerRound, RepairAction, RepairEvent, RepairMachine, RepairOutcome};
use crate::machine::Timer;
use crate::machine::share::{ReadAccess, ReadGrant, ShareHost};
use crate::{
    FileRequest, MembershipState, Placement, ShareReport, ShareSet, SyncStep, Takeover,
    TakeoverStep,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// The share's own report counts only if no crash can take its installation back.
    AwaitingDurability,
    Collecting {
        has_straggler_timer: bool,
    },
    Adopting {
        takeover: Takeover,
        candidate: Arc<SignedProposal>,
        holders: ShareSet,
    },
    Syncing(SyncAdoption),
}

/// One attempt of a joining share to become a voter.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HandoverMachine {
    /// The share's report at the start.
    own_report: ShareReport,
    boot_id: u128,
    /// What the rounds so far allow, provided that the share has lost no root of its own epoch.
    read_access: Option<ReadAccess>,
    /// The members whose state the share adopts.
    round: PeerRound,
    /// A late joiner may find the previous members gone. Those that vote now have their state.
    fallback_round: Option<PeerRound>,
    phase: Phase,
}

impl HandoverMachine {
    /// Starts an attempt. `get_live_shares` returns the members that the roster does not mark lost.
    pub fn start(
        host: &impl ShareHost,
        get_live_shares: impl Fn(&Placement) -> ShareSet,
        actions: &mut Vec<RepairAction>,
    ) -> Self {
        let control = host.get_control();
        let sources = control.previous_placement.iter().chain([&control.placement]);
        let mut rounds = sources.map(|it| PeerRound::new(it.clone(), get_live_shares(it)));
        actions.push(RepairAction::WaitUntilDurable);
        Self {
            own_report: host.build_report(),
            boot_id: host.get_boot_id(),
            read_access: None,
            round: rounds.next().expect("the installed placement is a source"),
            fallback_round: rounds.next(),
            phase: Phase::AwaitingDurability,
        }
    }

    fn ask_peers(&mut self, host: &impl ShareHost, actions: &mut Vec<RepairAction>) {
        let request = FileRequest::InstallPlacement {
            placement: self.own_report.placement.clone(),
            previous: self.own_report.previous_placement.clone(),
        };
        self.round.ask_peers(host, request, actions);
        self.phase = Phase::Collecting { has_straggler_timer: false };
    }

    /// Feeds the reports of the members that have installed the new placement to the takeover rule.
    fn build_takeover(&self, host: &impl ShareHost) -> Takeover {
        let source = &self.round.placement;
        let mut takeover = Takeover::new(source, self.round.live_shares);
        let [mut abstainers, mut non_voters] = [ShareSet::default(); 2];
        let own_report = self.round.find_own_index(host).map(|index| (index, &self.own_report));
        for (index, report) in self.round.list_reports().chain(own_report) {
            if report.placement.epoch < self.own_report.placement.epoch {
                continue;
            }
            if report.has_voted_in(source, index) {
                takeover.add_report(index, report.acceptor.clone());
            } else {
                abstainers.insert(index);
            }
            if report.is_non_voter_in(source, index) {
                non_voters.insert(index);
            }
        }
        // Abstainers count only at the end, so that every voter that answers in time is heard.
        if self.round.is_closed() {
            takeover.set_abstainers(abstainers, non_voters);
            if source.epoch == self.own_report.placement.epoch {
                takeover.allow_late_join();
            }
        }
        takeover.reject_fenced_proposals(source, &host.get_catalog());
        takeover.discard_undecided_withdrawals();
        takeover
    }

    /// Returns whether the sync rule can reach no verdict on the reports so far.
    fn needs_sync_reports(&self, host: &mut impl ShareHost) -> bool {
        match self.round.build_sync_round(host).decide_step(&host.build_acceptor_report()) {
            SyncStep::Wait => true,
            SyncStep::Adopt { candidate, .. } => host.get_machine().is_fenced_body(&candidate.body),
            SyncStep::Vote => false,
        }
    }

    fn evaluate_reports<H: ShareHost>(
        &mut self,
        host: &mut H,
        actions: &mut Vec<RepairAction>,
    ) -> Result<Option<RepairOutcome>, H::Error> {
        if !self.round.is_closed() {
            if self.round.has_unsynced_share(host) && self.needs_sync_reports(host) {
                return Ok(None);
            }
            let needs_reports = match self.build_takeover(host).decide_step() {
                TakeoverStep::Wait => return Ok(None),
                TakeoverStep::Recover { candidate, .. }
                    if host.get_machine().is_fenced_body(&candidate.body) =>
                {
                    return Ok(None);
                }
                // A false holder is known only after the fetch, and more reports may then be needed.
                TakeoverStep::Recover { candidate, .. } => {
                    !host.build_acceptor_report().covers_proposal(&candidate)
                }
                TakeoverStep::Proceed => false,
            };
            // They may also disprove a lease.
            if needs_reports
                || self.round.merge_lease_records().leases.iter().any(|it| !it.is_proven)
            {
                if let Phase::Collecting { has_straggler_timer: false } = self.phase {
                    self.phase = Phase::Collecting { has_straggler_timer: true };
                    actions.push(RepairAction::SetTimer(Timer::Straggler));
                }
                return Ok(None);
            }
            self.round.close_round();
        }
        let takeover = self.build_takeover(host);
        self.grant_reads(host, &takeover);
        self.apply_takeover(host, takeover, actions)
    }

    /// Lets the share answer reads if the closed round allows it, whether or not the handover succeeds.
    fn grant_reads(&mut self, host: &mut impl ShareHost, takeover: &Takeover) {
        let epoch = self.own_report.placement.epoch;
        let is_current = self.round.placement.epoch == epoch;
        self.read_access = self.read_access.max(match is_current {
            true => judge_current_members(&self.round, takeover),
            false => judge_previous_members(host, &self.round, takeover),
        });
        if let Some(access) = self.read_access
            && (host.is_synced() || (is_current && has_synced_roots(host, &self.round)))
        {
            host.set_read_grant(ReadGrant { epoch, boot_id: self.boot_id, access });
        }
    }

    fn apply_takeover<H: ShareHost>(
        &mut self,
        host: &mut H,
        takeover: Takeover,
        actions: &mut Vec<RepairAction>,
    ) -> Result<Option<RepairOutcome>, H::Error> {
        match takeover.decide_step() {
            TakeoverStep::Wait => Ok(Some(RepairOutcome::TooFewPeers)),
            TakeoverStep::Proceed => self.apply_sync_rule(host, actions),
            TakeoverStep::Recover { candidate, .. }
                if host.get_machine().is_fenced_body(&candidate.body) =>
            {
                Ok(Some(RepairOutcome::TooFewPeers))
            }
            TakeoverStep::Recover { candidate, holders } => {
                actions.push(RepairAction::AdoptProposal {
                    source: self.round.placement.clone(),
                    proposal: candidate.clone(),
                    votes: Box::new(takeover.get_evidence().collect_votes(&candidate.body)),
                    holders,
                });
                self.phase = Phase::Adopting { takeover, candidate, holders };
                Ok(None)
            }
        }
    }

    fn apply_sync_rule<H: ShareHost>(
        &mut self,
        host: &mut H,
        actions: &mut Vec<RepairAction>,
    ) -> Result<Option<RepairOutcome>, H::Error> {
        if !self.round.has_unsynced_share(host) {
            return Ok(Some(RepairOutcome::Done));
        }
        self.phase = Phase::Syncing(SyncAdoption::default());
        self.advance_round(host, RepairEvent::Completed, actions)
    }

    fn has_moved(&self, host: &impl ShareHost) -> bool {
        host.get_control().placement.epoch != self.own_report.placement.epoch
    }

    /// Applies `event`, and returns the outcome of the current round once it has one.
    fn advance_round<H: ShareHost>(
        &mut self,
        host: &mut H,
        event: RepairEvent,
        actions: &mut Vec<RepairAction>,
    ) -> Result<Option<RepairOutcome>, H::Error> {
        if self.has_moved(host) {
            return Ok(Some(RepairOutcome::Moved));
        }
        match (&mut self.phase, event) {
            (Phase::AwaitingDurability, RepairEvent::Completed) => {
                self.ask_peers(host, actions);
                Ok(None)
            }
            (Phase::Collecting { .. }, event) => {
                if event == RepairEvent::Timeout(Timer::Straggler) {
                    self.round.close_round();
                }
                self.round.record_event(host, event)?;
                if self.has_moved(host) {
                    return Ok(Some(RepairOutcome::Moved));
                }
                self.evaluate_reports(host, actions)
            }
            (Phase::Adopting { .. }, RepairEvent::Completed) => self.apply_sync_rule(host, actions),
            (
                Phase::Adopting { takeover, candidate, holders },
                RepairEvent::AdoptionFailed { denying_shares },
            ) => {
                if denying_shares.intersection(*holders).is_empty() {
                    return Ok(Some(RepairOutcome::TooFewPeers));
                }
                let mut takeover = takeover.clone();
                takeover.reject_holders(candidate, denying_shares);
                self.apply_takeover(host, takeover, actions)
            }
            (
                Phase::Syncing(adoption),
                event @ (RepairEvent::Completed | RepairEvent::AdoptionFailed { .. }),
            ) => adoption.adopt_next_proposal(host, &self.round, event, actions),
            _ => Ok(None),
        }
    }
}

impl RepairMachine for HandoverMachine {
    fn handle_event<H: ShareHost>(
        &mut self,
        host: &mut H,
        event: RepairEvent,
        actions: &mut Vec<RepairAction>,
    ) -> Result<(), H::Error> {
        let Some(outcome) = self.advance_round(host, event, actions)? else { return Ok(()) };
        if outcome == RepairOutcome::TooFewPeers
            && let Some(round) = self.fallback_round.take()
        {
            self.round = round;
            self.ask_peers(host, actions);
            return Ok(());
        }
        if outcome == RepairOutcome::Done {
            assert!(self.round.is_closed(), "the handover ended before its round");
            if !self.has_moved(host) && host.get_membership_state() == MembershipState::Joining {
                host.get_machine().inherit_after_handover(self.round.merge_lease_records())?;
            }
            // An unsynced share must still sync: it may have voted in this epoch before a rollback,
            // which the previous members cannot know.
            host.get_machine().finish_handover(self.own_report.placement.epoch)?;
        }
        actions.push(RepairAction::Finish(outcome));
        Ok(())
    }
}
