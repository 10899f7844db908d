//! Asks all members of the installed placement for their reports, and adopts what is newer.

use super::expiry::free_expired_versions;
use super::{PeerRound, RepairAction, RepairEvent, RepairMachine, RepairOutcome};
use crate::machine::Timer;
use crate::machine::share::ShareHost;
use crate::{FileRequest, MembershipState, ShareSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    AwaitingAll,
    AwaitingQuorum,
    /// A repeated inspection needs no quorum.
    AwaitingRoots,
    Locating,
}

/// One inspection. It ends as [`RepairOutcome::Done`] however few peers answer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct InspectionMachine {
    round: PeerRound,
    phase: Phase,
}

impl InspectionMachine {
    /// Starts an inspection. `live_shares` has the members that the roster does not mark lost.
    pub fn start(
        host: &impl ShareHost,
        live_shares: ShareSet,
        actions: &mut Vec<RepairAction>,
    ) -> Self {
        let mut round = PeerRound::new(host.get_control().placement.clone(), live_shares);
        round.ask_peers(host, FileRequest::Inspect, actions);
        actions.push(RepairAction::SetTimer(Timer::PeerStraggler));
        Self { round, phase: Phase::AwaitingAll }
    }

    /// Returns the answers so far.
    pub fn get_round(&self) -> &PeerRound {
        &self.round
    }

    /// Starts another inspection, which waits only for [`Timer::PeerStraggler`], and returns the
    /// answers of this one.
    pub(super) fn restart_inspection(
        &mut self,
        host: &impl ShareHost,
        actions: &mut Vec<RepairAction>,
    ) -> PeerRound {
        let round = Self::start(host, self.round.live_shares, actions).round;
        std::mem::replace(self, Self { round, phase: Phase::AwaitingRoots }).round
    }

    pub(super) fn has_moved(&self, host: &impl ShareHost) -> bool {
        host.get_control().placement.epoch != self.round.placement.epoch
    }

    /// Applies `event`, and returns the outcome once the inspection has ended.
    pub(super) fn advance_inspection<H: ShareHost>(
        &mut self,
        host: &mut H,
        event: RepairEvent,
        actions: &mut Vec<RepairAction>,
    ) -> Result<Option<RepairOutcome>, H::Error> {
        let is_located = event == RepairEvent::Completed;
        if event == RepairEvent::Timeout(Timer::PeerStraggler) {
            match self.phase {
                Phase::AwaitingAll => self.phase = Phase::AwaitingQuorum,
                Phase::AwaitingRoots => self.round.close_round(),
                Phase::AwaitingQuorum | Phase::Locating => {}
            }
        }
        self.round.record_event(host, event)?;
        free_expired_versions(host, &self.round)?;
        match self.phase {
            _ if self.has_moved(host) => return Ok(Some(RepairOutcome::Moved)),
            Phase::Locating => return Ok(is_located.then_some(RepairOutcome::Done)),
            Phase::AwaitingRoots => {
                return Ok(self.round.is_closed().then_some(RepairOutcome::Done));
            }
            _ if self.round.is_closed() => {}
            Phase::AwaitingQuorum if self.round.build_sync_round(host).has_quorum() => {
                self.round.close_round()
            }
            Phase::AwaitingAll | Phase::AwaitingQuorum => return Ok(None),
        }
        // Members that are still joining show as well as voters that the placement is in use.
        let placement = &self.round.placement;
        let joiners = self.round.select_shares(|report| {
            report.membership_state == MembershipState::Joining
                && report.placement.epoch == placement.epoch
        });
        if placement.quorums.is_sync_quorum(self.round.select_voters().union(joiners)) {
            return Ok(Some(RepairOutcome::Done));
        }
        // Peers that have just started count as rolled back for a second. A search would wait for the
        // silent member, and delay the next attempt. That member reports any move when it returns.
        let mut members =
            self.round.select_shares(|report| report.placement.epoch == placement.epoch);
        members = members.union(self.round.find_own_index(host).into_iter().collect());
        let answered_shares = members.union(self.round.get_answered_shares());
        if placement.quorums.is_write_quorum(members)
            && !self.round.live_shares.difference(answered_shares).is_empty()
        {
            return Ok(Some(RepairOutcome::Done));
        }
        // The file may have moved on while every known peer was replaced.
        self.phase = Phase::Locating;
        actions.push(RepairAction::LocatePlacement);
        Ok(None)
    }
}

impl RepairMachine for InspectionMachine {
    fn handle_event<H: ShareHost>(
        &mut self,
        host: &mut H,
        event: RepairEvent,
        actions: &mut Vec<RepairAction>,
    ) -> Result<(), H::Error> {
        let outcome = self.advance_inspection(host, event, actions)?;
        actions.extend(outcome.map(RepairAction::Finish));
        Ok(())
    }
}
