//! Frees a former member's data once the new placement no longer needs it.
//!
//! The share may hold an acknowledged version only as its accepted proposal. Each honest voter of the
//! new placement has that version's root, or has adopted the proposal with its blocks. So the first
//! inspection learns every root that matters, and the second lets the members of a busy file apply it.

use truckee_format::Version;

use super::{InspectionMachine, RepairAction, RepairEvent, RepairMachine, RepairOutcome};
use crate::machine::share::{Control, ShareHost};
use crate::{MembershipState, ShareSet, get_root_version};

/// One attempt to release a retired share.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReleaseMachine {
    inspection: InspectionMachine,
    /// The share's latest version after the first inspection.
    required_version: Option<Version>,
}

impl ReleaseMachine {
    /// Starts an attempt. `live_shares` has the members that the roster does not mark lost.
    pub fn start(
        host: &impl ShareHost,
        live_shares: ShareSet,
        actions: &mut Vec<RepairAction>,
    ) -> Self {
        let inspection = InspectionMachine::start(host, live_shares, actions);
        Self { inspection, required_version: None }
    }

    fn evaluate_reports(
        &mut self,
        host: &impl ShareHost,
        actions: &mut Vec<RepairAction>,
    ) -> Option<RepairOutcome> {
        if host.get_membership_state() != MembershipState::Retired {
            return Some(RepairOutcome::Moved);
        }
        let (peers, control) = (self.inspection.get_round(), host.get_control());
        let (placement, voters) = (&control.placement, peers.select_voters());
        if !placement.quorums.is_write_quorum(voters) {
            return Some(RepairOutcome::TooFewPeers);
        }
        let Some(version) = self.required_version else {
            self.required_version = Some(get_root_version(host.get_acceptor().latest_root));
            self.inspection.restart_inspection(host, actions);
            return None;
        };
        let holders = peers.select_shares(|report| report.acceptor.applied_version >= version);
        let holders = holders.intersection(voters);
        let joiners =
            peers.select_shares(|report| report.membership_state == MembershipState::Joining);
        if !placement.quorums.is_write_quorum(holders)
            || !holders.contains(host.get_identity().1)
            || joiners.count_shares() > placement.encoding.tolerated_liars()
        {
            return Some(RepairOutcome::TooFewPeers);
        }
        let mut released = Control::new(placement.clone(), control.incarnation, host.get_boot_id());
        released.is_released = true;
        actions.push(RepairAction::Release(Box::new(released)));
        Some(RepairOutcome::Done)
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
