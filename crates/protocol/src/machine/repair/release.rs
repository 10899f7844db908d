//! Frees a former member's data once the new placement no longer needs it.

use truckee_format::Version;

use super::{
    FreeingReason, InspectionMachine, RedundancyCheck, RedundancyVerdict, RepairAction,
    RepairEvent, RepairMachine, RepairOutcome,
};
use crate::machine::share::{Control, ShareHost};
use crate::{MembershipState, ShareSet, get_root_version};

/// One attempt to release a retired share.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReleaseMachine {
    inspection: InspectionMachine,
    check: RedundancyCheck,
}

impl ReleaseMachine {
    /// Starts an attempt. `live_shares` has the members that the roster does not mark lost.
    pub fn start(
        host: &impl ShareHost,
        live_shares: ShareSet,
        reason: FreeingReason,
        actions: &mut Vec<RepairAction>,
    ) -> Self {
        Self {
            inspection: InspectionMachine::start(host, live_shares, actions),
            check: RedundancyCheck::new(host.get_control().placement.clone(), live_shares, reason),
        }
    }

    /// Returns the members whose last reports have no root of `version` or a later one.
    pub fn select_members_behind(&self, version: Version) -> ShareSet {
        let round = self.inspection.get_round();
        round.select_shares(|it| get_root_version(it.acceptor.latest_root.as_ref()) < version)
    }

    fn evaluate_reports(
        &mut self,
        host: &impl ShareHost,
        actions: &mut Vec<RepairAction>,
    ) -> Option<RepairOutcome> {
        if host.get_membership_state() != MembershipState::Retired {
            return Some(RepairOutcome::Moved);
        }
        let reports = &self.inspection.get_round().reports;
        match self.check.judge_round(host.get_acceptor().latest_root, reports) {
            RedundancyVerdict::Needed => Some(RepairOutcome::TooFewPeers),
            RedundancyVerdict::Repeat => {
                self.inspection.restart_inspection(host, actions);
                None
            }
            RedundancyVerdict::Redundant => {
                let Control { placement, incarnation, .. } = host.get_control();
                let mut released =
                    Control::new(placement.clone(), *incarnation, host.get_boot_id());
                released.is_released = true;
                actions.push(RepairAction::Release(Box::new(released)));
                Some(RepairOutcome::Done)
            }
        }
    }
}

impl RepairMachine for ReleaseMachine {
    fn handle_event<H: ShareHost>(
        &mut self,
        host: &mut H,
        event: RepairEvent,
        actions: &mut Vec<RepairAction>,
    ) -> Result<(), H::Error> {
        let outcome = match self.inspection.advance_inspection(host, event, actions)? {
            Some(RepairOutcome::Done) => self.evaluate_reports(host, actions),
            outcome => outcome,
        };
        actions.extend(outcome.map(RepairAction::Finish));
        Ok(())
    }
}
